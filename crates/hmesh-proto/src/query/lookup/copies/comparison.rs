//! Finding a withheld event that the apparent single source of an episode lacks.
//!
//! The published facts of such an episode show no witness, so no request for copies starts. Its first
//! decider therefore compares the events of the nodes that share some, in rounds: it requests a digest
//! of each slice of time, divides the slices that differ, and compares the lists of the small ones.
//! If a node that lacks an event has one that another node lacks, it is asked to publish that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_api::{EventSummary, SummaryQuery};
use hmesh_correlate::{Episode, EventId};

use super::suspects::SiteNode;
use crate::encoding::compute_hash;

/// A slice is divided into this many.
const SLICE_FAN_OUT: i64 = 32;
/// The time between rounds, in which a copy of the former round's newest event reaches its collectors.
const ROUND_INTERVAL_MS: i64 = 6000;
/// A round reads all events of a flood, so the next one waits a millisecond more for this many.
const EVENTS_PER_DELAY_MS: u64 = 50;
const MAX_RANGES_PER_ROUND: usize = 24;
/// A comparison ends after this long without a change. It exceeds the longest gap of a thinned flood.
const IDLE_TIMEOUT_MS: i64 = 45_000;
/// While a node does not answer, the next round waits this share of the time since the first failure more.
const FAILURE_BACKOFF_DIVISOR: i64 = 32;
const MAX_COMPARED_SLICES: usize = 4096;

/// The next requests of a comparison.
#[derive(Default)]
pub struct Requests {
    /// For each of [`Comparison::nodes`].
    pub summary: Option<SummaryQuery>,
    /// The events that each node is to publish.
    pub publications: BTreeMap<SiteNode, BTreeSet<EventId>>,
}

#[derive(Default)]
pub struct Comparison {
    pub nodes: Vec<SiteNode>,
    /// `None` during a round.
    pub due_ms: Option<i64>,
    /// The last time that the episode was reported, or a round had work.
    pub changed_ms: i64,
    /// Since when the rounds have lacked the answer of a node. The comparison lasts until it has one.
    pub failed_ms: Option<i64>,
    /// The newest event time of the former round, and of this one.
    settled_ms: Option<i64>,
    newest_ms: Option<i64>,
    event_count: u64,
    /// The ranges that this round has yet to compare, each with the hash of its digests. The last one is requested.
    ranges: Vec<(Range<i64>, Option<u64>)>,
    range_count: usize,
    summaries: BTreeMap<SiteNode, Option<EventSummary>>,
    /// The hashes of the slices whose lists were compared.
    compared: BTreeSet<u64>,
    /// The nodes that lack an event. No event of another node can change the episode.
    lacking: BTreeSet<SiteNode>,
    /// For a holder, a node that lacks some of its events and a window: the oldest and newest that were
    /// requested. A timespan covers an end of each window that it touches, so no other can matter.
    requested: BTreeMap<(SiteNode, SiteNode, i64), (EventId, EventId)>,
}

fn compute_slice_ms(times: &Range<i64>) -> i64 {
    let mut slice_ms = 1;
    while slice_ms * SLICE_FAN_OUT < times.end - times.start {
        slice_ms *= SLICE_FAN_OUT;
    }
    slice_ms
}

impl Comparison {
    pub fn new(clock_ms: i64) -> Self {
        Self {
            due_ms: Some(clock_ms),
            changed_ms: clock_ms,
            ..Self::default()
        }
    }

    pub fn is_idle(&self, clock_ms: i64) -> bool {
        (self.due_ms).is_some_and(|due_ms| due_ms <= clock_ms)
            && clock_ms > self.changed_ms + IDLE_TIMEOUT_MS
    }

    /// Starts a round over the events of `nodes` in `times`.
    pub fn start_round(&mut self, nodes: Vec<SiteNode>, times: Range<i64>) -> Requests {
        (self.nodes, self.due_ms, self.range_count) = (nodes, None, 0);
        (self.settled_ms, self.ranges) = (self.newest_ms, vec![(times, None)]);
        Requests {
            summary: self.build_query(),
            ..Requests::default()
        }
    }

    fn build_query(&self) -> Option<SummaryQuery> {
        let (times, hash) = self.ranges.last()?;
        Some(SummaryQuery {
            times: times.clone(),
            slice_ms: compute_slice_ms(times),
            settled_ms: self.settled_ms,
            is_listed: hash.is_some(),
        })
    }

    /// Records the answer of `node`. `None` means that it gave none.
    pub fn handle_summary(
        &mut self,
        episode: &Episode,
        node: SiteNode,
        summary: Option<EventSummary>,
        clock_ms: i64,
    ) -> Requests {
        let mut requests = Requests::default();
        self.summaries.insert(node, summary);
        if self.summaries.len() < self.nodes.len() {
            return requests;
        }
        let summaries = std::mem::take(&mut self.summaries).into_iter();
        let summaries =
            BTreeMap::from_iter(summaries.filter_map(|(node, summary)| Some((node, summary?))));
        let Some((times, hash)) = self.ranges.pop() else {
            return requests;
        };
        let is_complete = summaries.len() == self.nodes.len();
        if self.range_count == 0 {
            let counts = summaries.values().map(|summary| summary.event_count);
            let event_count = counts.fold(0, u64::saturating_add);
            if std::mem::replace(&mut self.event_count, event_count) != event_count {
                self.changed_ms = clock_ms;
            }
            self.newest_ms = summaries
                .values()
                .filter_map(|summary| summary.newest_ms)
                .max();
        }
        if !is_complete {
            self.failed_ms.get_or_insert(clock_ms);
            self.changed_ms = clock_ms;
        } else if self.failed_ms.take().is_some() {
            self.changed_ms = clock_ms;
        }
        self.range_count += 1;
        let lists =
            (summaries.iter()).map(|(node, summary)| Some((*node, summary.events.as_ref()?)));
        match lists.collect::<Option<Vec<_>>>() {
            Some(lists) => {
                requests.publications = self.compare_lists(episode, &lists);
                if self.compared.len() >= MAX_COMPARED_SLICES {
                    self.compared.pop_first();
                }
                self.compared.extend(hash.filter(|_| is_complete));
                self.changed_ms = clock_ms;
            }
            None if times.end - times.start > 1 => self.divide_range(&times, &summaries),
            None => {}
        }
        if self.range_count >= MAX_RANGES_PER_ROUND || summaries.len() < 2 {
            self.ranges.clear();
        }
        requests.summary = self.build_query();
        if requests.summary.is_none() {
            let delay_ms = (self.event_count / EVENTS_PER_DELAY_MS).min(600_000) as i64
                + (self.failed_ms)
                    .map_or(0, |time_ms| (clock_ms - time_ms) / FAILURE_BACKOFF_DIVISOR);
            self.due_ms = Some(clock_ms + ROUND_INTERVAL_MS + delay_ms);
            self.changed_ms += delay_ms;
        }
        requests
    }

    /// Queues the slices of `times` in which `summaries` differ, the newest last.
    fn divide_range(&mut self, times: &Range<i64>, summaries: &BTreeMap<SiteNode, EventSummary>) {
        let slice_ms = compute_slice_ms(times);
        for index in times.start.div_euclid(slice_ms)..=(times.end - 1).div_euclid(slice_ms) {
            let digests = Vec::from_iter(
                summaries
                    .values()
                    .map(|summary| summary.digests.get(&index)),
            );
            let (holders, others): (Vec<_>, Vec<_>) =
                (summaries.iter()).partition(|(_, summary)| summary.digests.contains_key(&index));
            if digests.iter().all(|digest| *digest == digests[0]) {
                continue;
            }
            self.lacking.extend(others.iter().map(|(node, _)| **node));
            let hash = compute_hash(&(index, slice_ms, &digests, self.lacking.len()));
            if (holders.len() > 1 || self.lacking.contains(holders[0].0))
                && !self.compared.contains(&hash)
            {
                let slice =
                    times.start.max(index * slice_ms)..times.end.min((index + 1) * slice_ms);
                self.ranges.push((slice, Some(hash)));
            }
        }
    }

    /// Returns the events of `lists` that their holders must publish.
    fn compare_lists(
        &mut self,
        episode: &Episode,
        lists: &[(SiteNode, &BTreeSet<EventId>)],
    ) -> BTreeMap<SiteNode, BTreeSet<EventId>> {
        let pairs =
            (lists.iter()).flat_map(|holder| lists.iter().map(move |other| (holder, other)));
        let pairs = Vec::from_iter(pairs.filter(|((_, held), (_, other))| !held.is_subset(other)));
        self.lacking
            .extend(pairs.iter().map(|(_, (other, _))| *other));
        let mut publications = BTreeMap::<_, BTreeSet<_>>::new();
        for ((holder, held), (other, other_held)) in pairs {
            let events = Vec::from_iter(
                held.difference(other_held)
                    .filter(|_| self.lacking.contains(holder)),
            );
            let get_window = |event: &EventId| event.time_ms.div_euclid(episode.timespan_ms);
            for events in events.chunk_by(|left, right| get_window(left) == get_window(right)) {
                let (oldest, newest) = (*events[0], *events[events.len() - 1]);
                let key = (*holder, *other, get_window(&oldest));
                let bounds = self.requested.entry(key).or_insert((oldest, newest));
                *bounds = (bounds.0.min(oldest), bounds.1.max(newest));
                let is_bound = |event: &EventId| *event == bounds.0 || *event == bounds.1;
                for event in [oldest, newest].into_iter().filter(is_bound) {
                    publications.entry(*holder).or_default().insert(event);
                }
            }
        }
        publications
    }
}
