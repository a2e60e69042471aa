//! Finding a withheld event that the apparent single source of an episode lacks.
//!
//! The published facts of such an episode show no witness, so no request for copies starts. Its first
//! decider therefore compares the events of the nodes that share some, in rounds: it requests a digest
//! of each slice of time, divides the slices that differ, and compares the lists of the small ones.
//! If a node that lacks an event has one that another node lacks, it is asked to publish that.
//!
//! If the nodes are many, each round compares a group of them with one that is not known to lack an event.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_api::{EventSummary, SummaryQuery};
use hmesh_correlate::{Episode, EventId};

use super::suspects::{NodeScan, SiteNode};
use super::task::MAX_ASKED_NODES;
use crate::encoding::compute_hash;
use crate::site::origin::compute_slice_length;

const ALL_FINGERPRINTS: Range<i64> = 0..1 << u32::BITS;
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
    /// For each of [`Comparison::nodes`], with the first and last event of a part of a millisecond.
    pub summary: Option<(SummaryQuery, BTreeSet<EventId>)>,
    /// The events that each node is to publish.
    pub publications: BTreeMap<SiteNode, BTreeSet<EventId>>,
}

#[derive(Default)]
pub struct Comparison {
    /// Those of this round.
    pub nodes: Vec<SiteNode>,
    pub scan: NodeScan,
    group_index: usize,
    /// `None` during a round.
    pub due_ms: Option<i64>,
    /// The last time that the episode was reported, or a round had work.
    pub changed_ms: i64,
    /// Since when the rounds have lacked the answer of a node. The comparison lasts until it has one.
    pub failed_ms: Option<i64>,
    /// The newest event time of the former round, and of this one.
    settled_ms: Option<i64>,
    newest_ms: Option<i64>,
    /// For each group, the sum of its nodes' events in its last round.
    event_counts: Vec<u64>,
    /// The ranges that this round has yet to compare. The last one is requested.
    ranges: Vec<EventRange>,
    range_count: usize,
    summaries: BTreeMap<SiteNode, Option<EventSummary>>,
    /// The hashes of the slices that were compared completely.
    compared: BTreeSet<u64>,
    /// The nodes that lack an event. No event of another node can change the episode.
    lacking: BTreeSet<SiteNode>,
    /// For a holder, a node that lacks some of its events and a window: the oldest and newest that were
    /// requested. A timespan covers an end of each window that it touches, so no other can matter.
    requested: BTreeMap<(SiteNode, SiteNode, i64), (EventId, EventId)>,
}

/// The events that one request summarizes.
#[derive(Clone)]
struct EventRange {
    times: Range<i64>,
    fingerprints: Range<i64>,
    /// The hash of its digests in the enclosing range.
    hash: Option<u64>,
}

impl EventRange {
    /// Returns the range that its slices divide: the times, or the fingerprints of one millisecond.
    fn get_divided_range(&mut self) -> &mut Range<i64> {
        match self.times.end - self.times.start {
            1 => &mut self.fingerprints,
            _ => &mut self.times,
        }
    }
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
            && clock_ms
                > self.changed_ms
                    + IDLE_TIMEOUT_MS
                    + self.event_counts.len().saturating_sub(1) as i64 * 2 * ROUND_INTERVAL_MS
    }

    /// Starts a round over the events in `times` of the next group of `nodes`, which are not empty.
    pub fn start_round(&mut self, mut nodes: Vec<SiteNode>, times: Range<i64>) -> Requests {
        // The episode exists once every node lacks an event, so each is the pivot until it does.
        let pivot_index = nodes.iter().position(|node| !self.lacking.contains(node));
        let pivot = nodes.remove(pivot_index.unwrap_or(0));
        nodes.sort();
        let groups = Vec::from_iter(nodes.chunks(MAX_ASKED_NODES - 1));
        self.event_counts.resize(groups.len().max(1), 0);
        self.group_index = (self.group_index + 1) % self.event_counts.len();
        self.nodes = [
            &[pivot],
            groups.get(self.group_index).copied().unwrap_or_default(),
        ]
        .concat();
        (self.due_ms, self.range_count, self.settled_ms) = (None, 0, self.newest_ms);
        self.ranges = vec![EventRange {
            times,
            fingerprints: ALL_FINGERPRINTS,
            hash: None,
        }];
        Requests {
            summary: self.build_query(),
            ..Requests::default()
        }
    }

    fn build_query(&self) -> Option<(SummaryQuery, BTreeSet<EventId>)> {
        let EventRange {
            times,
            fingerprints,
            hash,
        } = self.ranges.last()?;
        let query = SummaryQuery {
            times: times.clone(),
            slice_ms: compute_slice_length(times.end - times.start),
            settled_ms: self.settled_ms,
            is_listed: hash.is_some(),
        };
        let bounds = [fingerprints.start, fingerprints.end - 1].into_iter();
        let bounds = bounds
            .filter(|_| *fingerprints != ALL_FINGERPRINTS)
            .map(|fingerprint| EventId {
                time_ms: times.start,
                fingerprint: fingerprint as u32,
            });
        Some((query, bounds.collect()))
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
        let Some(range) = self.ranges.pop() else {
            return requests;
        };
        let is_complete = summaries.len() == self.nodes.len();
        if self.range_count == 0 {
            let counts = summaries.values().map(|summary| summary.event_count);
            let event_count = counts.fold(0, u64::saturating_add);
            if std::mem::replace(&mut self.event_counts[self.group_index], event_count)
                != event_count
            {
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
        let queued_count = self.ranges.len();
        match lists.collect::<Option<Vec<_>>>() {
            Some(lists) => {
                requests.publications = self.compare_lists(episode, &lists);
                self.changed_ms = clock_ms;
            }
            None => self.divide_range(range.clone(), &summaries),
        }
        if is_complete && self.ranges.len() == queued_count {
            if self.compared.len() >= MAX_COMPARED_SLICES {
                self.compared.pop_first();
            }
            self.compared.extend(range.hash);
        }
        if self.range_count >= MAX_RANGES_PER_ROUND || summaries.len() < 2 {
            self.ranges.clear();
        }
        requests.summary = self.build_query();
        if requests.summary.is_none() {
            let delay_ms = (self.event_counts[self.group_index] / EVENTS_PER_DELAY_MS).min(600_000)
                as i64
                + (self.failed_ms)
                    .map_or(0, |time_ms| (clock_ms - time_ms) / FAILURE_BACKOFF_DIVISOR);
            self.due_ms = Some(clock_ms + ROUND_INTERVAL_MS + delay_ms);
            self.changed_ms += delay_ms;
        }
        requests
    }

    /// Queues the slices of `range` in which `summaries` differ, the newest last.
    fn divide_range(
        &mut self,
        mut range: EventRange,
        summaries: &BTreeMap<SiteNode, EventSummary>,
    ) {
        let Range { start, end } = range.get_divided_range().clone();
        if end - start == 1 {
            return;
        }
        let length = compute_slice_length(end - start);
        for index in start.div_euclid(length)..=(end - 1).div_euclid(length) {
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
            let mut slice = range.clone();
            *slice.get_divided_range() = start.max(index * length)..end.min((index + 1) * length);
            let hash = compute_hash(&(
                &slice.times,
                &slice.fingerprints,
                &digests,
                &self.nodes,
                self.lacking.len(),
            ));
            if (holders.len() > 1 || self.lacking.contains(holders[0].0))
                && !self.compared.contains(&hash)
            {
                slice.hash = Some(hash);
                self.ranges.push(slice);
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
