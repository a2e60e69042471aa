//! The previews that an owner follows, and what their defaults add to every entity.
//!
//! The highest default of all vessels counts, once. Their sum would make every ordinary key a candidate
//! when several vessels return together.

use std::collections::BTreeMap;
use std::ops::Range;

use super::bound::{Item, compute_share};
use super::fleet_table::{FeedId, FleetTable};
use super::plan::StageBound;
use super::preview::PreviewDefaults;
use super::record::{Content, DAY_MS};
use crate::VALID_TIMES_MS;

/// The feed that carries a preview, and the number of the preview on it.
pub type PreviewId = (FeedId, u64);

/// A holder relays no more, so the oldest of a feed beyond this has ended.
const MAX_FEED_PREVIEWS: usize = 4;

/// The records of a preview have a feed of their own, so that they can be dropped at its end.
#[derive(Default)]
pub(super) struct OpenPreviews {
    record_feeds: BTreeMap<PreviewId, FeedId>,
    /// Only those that bound something.
    defaults: BTreeMap<PreviewId, PreviewDefaults>,
    next_generation: u32,
}

fn get_times(defaults: &PreviewDefaults) -> Range<i64> {
    i64::from(defaults.days.start) * DAY_MS..i64::from(defaults.days.end) * DAY_MS
}

impl FleetTable {
    fn open_preview(&mut self, id: PreviewId) -> FeedId {
        if let Some(feed) = self.previews.record_feeds.get(&id) {
            return *feed;
        }
        let others = self.previews.list_previews(id.0);
        if others.len() >= MAX_FEED_PREVIEWS {
            self.end_preview(others[0]);
        }
        let feed = self.open_feed();
        self.previews.record_feeds.insert(id, feed);
        feed
    }

    /// Stops counting the records and the defaults of a preview.
    pub fn end_preview(&mut self, id: PreviewId) {
        self.previews.defaults.remove(&id);
        if let Some(feed) = self.previews.record_feeds.remove(&id) {
            self.open_feeds.remove(&feed);
        }
    }

    /// Like [`Self::merge_batch`], for the increments of a [`super::PreviewQueue`]. Each comes once.
    pub fn add_preview_batch(
        &mut self,
        id: PreviewId,
        batch: &[u8],
        is_live: bool,
    ) -> Option<usize> {
        let (feed, generation) = (self.open_preview(id), self.previews.next_generation);
        let record_count = self.insert_batch(feed, batch, is_live, Some(generation))?;
        self.previews.next_generation = generation.wrapping_add(record_count as u32);
        Some(record_count)
    }

    /// Returns the feeds whose previews have defaults, sorted.
    pub fn list_default_feeds(&self) -> Vec<FeedId> {
        self.previews.defaults.keys().map(|id| id.0).collect()
    }

    /// Replaces the defaults of a preview. Every entity is evaluated again under those that have risen.
    pub fn set_preview_defaults(&mut self, id: PreviewId, mut defaults: PreviewDefaults) {
        self.open_preview(id);
        let former = self.previews.defaults.remove(&id).unwrap_or_default();
        let counter_count = self.plan.counters.len();
        (defaults.amounts).retain(|counter, amount| *counter < counter_count && *amount > 0.0);
        let times = get_times(&defaults);
        let is_valid = [times.start, times.end]
            .iter()
            .all(|time_ms| VALID_TIMES_MS.contains(time_ms));
        if is_valid && !times.is_empty() && !defaults.amounts.is_empty() {
            for (counter, amount) in &defaults.amounts {
                if former.days != defaults.days || former.amounts.get(counter) < Some(amount) {
                    self.defer_counter(*counter, &times);
                }
            }
            self.previews.defaults.insert(id, defaults);
        }
    }
}

impl OpenPreviews {
    /// Returns the previews on `feed`, the oldest first.
    pub fn list_previews(&self, feed: FeedId) -> Vec<PreviewId> {
        let previews = self.record_feeds.range((feed, 0)..=(feed, u64::MAX));
        previews.map(|(id, _)| *id).collect()
    }

    /// Returns the feed that carries the records of `feed`.
    pub fn find_carrier(&self, feed: FeedId) -> FeedId {
        let mut previews = self.record_feeds.iter();
        (previews.find(|(_, record_feed)| **record_feed == feed)).map_or(feed, |(id, _)| id.0)
    }

    /// Iterates over the defaults of the counters of `stage` that overlap `times`, with their feeds.
    pub fn iter_items(
        &self,
        stage: &StageBound,
        times: &Range<i64>,
    ) -> impl Iterator<Item = (FeedId, Item)> {
        self.defaults.iter().flat_map(move |(id, defaults)| {
            let Range { start, end } = get_times(defaults);
            stage.counters.iter().filter_map(move |&counter| {
                let amount = *defaults.amounts.get(&counter)?;
                let item = Item {
                    counter,
                    start_ms: start,
                    end_ms: end,
                    content: Content::from_amount(amount),
                };
                item.overlaps(times).then_some((id.0, item))
            })
        })
    }

    /// Returns one item for each counter of `stages` that has a default in `times`. There are none if they
    /// alone are at most one event short of the condition, since every entity would be a candidate.
    pub fn select_items(&self, stages: &[StageBound], times: &Range<i64>) -> Vec<Item> {
        let mut items = Vec::from_iter(self.iter_items(&stages[0], times).map(|(_, item)| item));
        let Some(counter_count) = items
            .first()
            .and(stages[0].counters.last())
            .map(|last| last + 1)
        else {
            return items;
        };
        items.sort_unstable();
        items.dedup_by(|item, kept| {
            if item.counter == kept.counter {
                (kept.end_ms, kept.content) =
                    (kept.end_ms.max(item.end_ms), kept.content.max(item.content));
            }
            item.counter == kept.counter
        });
        let mut totals = vec![None; counter_count];
        (items.iter()).for_each(|item| totals[item.counter] = item.content.get_amount());
        if compute_share(stages, 0, &totals, true) >= 1.0 {
            items.clear();
        }
        items
    }
}

/// Adds `defaults` to the sorted `items` of an entity. Empty items mark where each of its own stops
/// counting, so that only the windows near those are candidates.
pub(super) fn add_default_items(items: &mut Vec<Item>, defaults: &[Item], horizon_ms: i64) {
    let ends_ms = std::collections::BTreeSet::from_iter(items.iter().map(|item| item.end_ms));
    for default in defaults {
        let marks = ends_ms.iter().map(|end_ms| Item {
            start_ms: *end_ms,
            end_ms: (end_ms + horizon_ms).min(default.end_ms),
            content: Content::from_amount(0.0),
            ..*default
        });
        items.extend(
            marks.filter(|mark| default.start_ms < mark.end_ms && mark.start_ms < mark.end_ms),
        );
        items.push(*default);
    }
    items.sort_unstable();
}
