//! Finds the undecided episodes that the withheld events of a flooded window could complete.
//!
//! An episode of the next window may need them for its condition, at the times of that window's
//! events. An episode of either window may need them for the two-source test, if one node has a
//! copy of everything that another has published.

use std::ops::Range;

use super::Engine;
use super::reader::KeyReader;
use super::watch::Status;
use crate::evaluator::{Entry, split_by_event};
use crate::thinner::{FLOOD_EVENT_COUNT, is_thinnable};
use crate::{Demand, Direction, Episode, Key, Source};

const PAGE_SIZE: usize = 128;
/// The most pages read from each end of a window.
const MAX_PAGE_COUNT: usize = 8;

impl Engine {
    /// Returns what the origins must release of the window `flooded`. Events of `ignored_site` in
    /// the next window cause no demand.
    pub fn find_demand(
        &mut self,
        flooded: &Episode,
        ignored_site: Option<u32>,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Option<Demand> {
        let plan = self.find_bounds(flooded)?.rule.plan.clone();
        if !is_thinnable(&plan) {
            return None;
        }
        let [is_decided, is_next_decided] =
            [0, 1].map(|offset| self.is_decided(&flooded.key, flooded.window + offset));
        let reader = &mut KeyReader {
            store: &mut self.store,
            plan: &plan,
            key: &flooded.key,
            is_visible: &mut |source| is_visible(source),
        };
        let times = flooded.get_time_range();
        let has_copies = !is_decided
            && has_sole_source_with_copies(reader, &times, Direction::Ascending, FLOOD_EVENT_COUNT);
        let own_demand = has_copies.then_some(Demand {
            first_start_ms: times.start,
            last_start_ms: times.start,
            has_copies,
        });
        let next_demand = (!is_next_decided)
            .then(|| find_next_window_demand(reader, flooded, ignored_site))
            .flatten();
        (own_demand.into_iter().chain(next_demand)).reduce(Demand::merge)
    }

    fn is_decided(&mut self, key: &Key, window: i64) -> bool {
        (self.watches.get_watches(key).iter())
            .any(|watch| watch.window == window && watch.status == Status::Decided)
    }
}

fn find_next_window_demand(
    reader: &mut KeyReader<'_>,
    flooded: &Episode,
    ignored_site: Option<u32>,
) -> Option<Demand> {
    let times = flooded.get_time_range();
    let mut find_start_ms = |direction| {
        let next_times = times.end..times.end + flooded.timespan_ms;
        let time_ms = find_outermost_time(reader, next_times, direction, ignored_site)?;
        Some(time_ms + 1 - flooded.timespan_ms)
    };
    Some(Demand {
        first_start_ms: find_start_ms(Direction::Ascending)?,
        last_start_ms: find_start_ms(Direction::Descending)?,
        has_copies: has_sole_source_with_copies(reader, &times, Direction::Descending, 1),
    })
}

/// Returns the time of the first event in `direction` that is not of `ignored_site`, or the time
/// reached after [`MAX_PAGE_COUNT`] pages.
fn find_outermost_time(
    reader: &mut KeyReader<'_>,
    mut unread: Range<i64>,
    direction: Direction,
    ignored_site: Option<u32>,
) -> Option<i64> {
    for _ in 0..MAX_PAGE_COUNT {
        let mut page = read_ordered_page(reader, &mut unread, direction).into_iter();
        if let Some(entry) = page.find(|entry| Some(entry.source.site) != ignored_site) {
            return Some(entry.time_ms);
        }
    }
    match direction {
        Direction::Ascending => unread.next(),
        Direction::Descending => unread.next_back(),
    }
}

/// Returns whether one node has the first `min_event_count` or more events in `direction`, and
/// another node has a copy of one of those.
fn has_sole_source_with_copies(
    reader: &mut KeyReader<'_>,
    times: &Range<i64>,
    direction: Direction,
    min_event_count: usize,
) -> bool {
    let (mut unread, mut event_count, mut has_copies) = (times.clone(), 0, false);
    let mut sole_sources: Option<Vec<u64>> = None;
    for _ in 0..MAX_PAGE_COUNT {
        for copies in split_by_event(&read_ordered_page(reader, &mut unread, direction)) {
            let iter_nodes = || copies.iter().map(|copy| copy.source.node);
            let sole_sources = sole_sources.get_or_insert_with(|| iter_nodes().collect());
            sole_sources.retain(|sole_source| iter_nodes().any(|node| node == *sole_source));
            let Some(&sole_source) = sole_sources.first() else {
                return false;
            };
            event_count += 1;
            has_copies |= iter_nodes().any(|node| node != sole_source);
            if has_copies && event_count >= min_event_count {
                return true;
            }
        }
    }
    false
}

fn read_ordered_page(
    reader: &mut KeyReader<'_>,
    unread: &mut Range<i64>,
    direction: Direction,
) -> Vec<Entry> {
    let mut entries = reader.read_entries(unread, direction, PAGE_SIZE);
    if direction == Direction::Descending {
        entries.reverse();
    }
    entries
}
