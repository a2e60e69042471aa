//! The tests for two source nodes, by host and by node, over the events of one key in time order.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::HostId;
use crate::evaluator::KeyFact;
use crate::plan::Plan;

/// Calls `visit` with the entries of each event that `entries`, which share a time and a fingerprint,
/// stand for. A sender may give one id to events with different counted values or inner entities.
#[inline]
pub(crate) fn visit_distinct_events(
    plan: &Plan,
    entries: &[KeyFact],
    mut visit: impl FnMut(&[KeyFact]),
) {
    if (entries[1..].iter()).all(|entry| entry.value == entries[0].value) {
        return visit(entries);
    }
    // Only the values of one stage are comparable.
    let get_stage =
        |entry: &KeyFact| Some(plan.leaves.get(entry.leaf as usize)?.path.last()?.stage);
    let mut sorted = entries.to_vec();
    sorted.sort_by_key(|entry| (get_stage(entry), entry.value.clone()));
    let events = sorted
        .chunk_by(|left, right| (get_stage(left), &left.value) == (get_stage(right), &right.value));
    let stages = sorted.chunk_by(|left, right| get_stage(left) == get_stage(right));
    match events.clone().count() > stages.count() {
        true => events.for_each(visit),
        false => visit(entries),
    }
}

/// The host hash of every [`crate::FactUse::Aliased`] fact. It is outside the 28-bit range of real hosts.
const ALIASED_HOST_HASH: u32 = u32::MAX;

/// One node's copy of one event that names a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HostCopy {
    pub time_ms: i64,
    pub fingerprint: u32,
    pub node: u64,
    pub host: HostId,
}

impl HostCopy {
    pub fn new(entry: &KeyFact) -> Option<Self> {
        (!entry.is_supplement).then_some(())?;
        let mut host = entry.provenance.get_host()?;
        if entry.is_aliased {
            host.hash = ALIASED_HOST_HASH;
        }
        Some(Self {
            time_ms: entry.time_ms,
            fingerprint: entry.fingerprint,
            node: entry.source.node,
            host,
        })
    }

    fn get_origin(&self) -> (HostId, u64) {
        (self.host, self.node)
    }
}

/// The retained copies include the partner of every later event that has at most this many hosts.
const MAX_ALIAS_COUNT: usize = 3;
/// A later event shares each of its hosts with at most two retained copies.
const MAX_RETAINED_COPIES: usize = 2 * MAX_ALIAS_COUNT + 1;
/// The limit of [`HostTest::aliased_events`].
const MAX_ALIASED_EVENTS: usize = 8;

/// Whether `copies` name a host that none of `others` names. Both are sorted by host.
fn has_own_host(copies: &[HostCopy], others: &[HostCopy]) -> bool {
    (copies.iter())
        .any(|copy| (others.binary_search_by_key(&copy.host, |other| other.host)).is_err())
}

/// Returns a copy of each of two events that pass the test by host. The copies are sorted by host.
#[inline]
fn find_differing_copies(older: &[HostCopy], newer: &[HostCopy]) -> Option<[HostCopy; 2]> {
    if !has_own_host(older, newer) || !has_own_host(newer, older) {
        return None;
    }
    let mut pairs = (older.iter()).flat_map(|older| newer.iter().map(|newer| [*older, *newer]));
    pairs.find(|[older, newer]| {
        older.node != newer.node
            && older.host != newer.host
            && older.host.is_address == newer.host.is_address
    })
}

/// The test by host: two copies that differ in their event, node and host.
///
/// Relays can give the copies of one event different hosts, which are then aliases. So each of the
/// two events must also name a host that no copy of the other names.
///
/// The evidence of an alert is a pair by itself: it has two sources, and no copy can refute that.
#[derive(Clone, Debug, Default)]
pub(crate) struct HostTest {
    /// For names and for addresses, newest first: the copies that can be the newest to differ from
    /// a later event. Their events have one host.
    retained: [SmallVec<[HostCopy; 5]>; 2],
    /// The copies of the events that have several hosts, newest first. Of events with equal nodes
    /// and hosts, it keeps the newest.
    aliased_events: Vec<Arc<[HostCopy]>>,
    /// The differing copies whose older one, which comes first, is newest.
    pair: Option<[HostCopy; 2]>,
}

impl HostTest {
    /// Adds all `entries` of the next time and fingerprint.
    #[inline]
    pub fn add_event(&mut self, plan: &Plan, entries: &[KeyFact]) {
        visit_distinct_events(plan, entries, |event| self.add_copies(event));
        let is_alert_evidence = |entry: &&KeyFact| {
            (plan.leaves.get(entry.leaf as usize)).is_some_and(|leaf| leaf.is_alert_evidence)
        };
        if plan.lists_alert_evidence
            && let Some(entry) = entries.iter().find(is_alert_evidence)
        {
            let copy = HostCopy {
                time_ms: entry.time_ms,
                fingerprint: entry.fingerprint,
                node: entry.source.node,
                host: entry.provenance.get_host().unwrap_or_default(),
            };
            self.pair = Some([copy; 2]);
        }
    }

    #[inline]
    fn add_copies(&mut self, event: &[KeyFact]) {
        let mut copies: SmallVec<[_; 2]> = event.iter().filter_map(HostCopy::new).collect();
        if copies.is_empty() {
            return;
        }
        copies.sort_unstable_by_key(HostCopy::get_origin);
        copies.dedup();
        let find_pair = |older: &[HostCopy]| find_differing_copies(older, &copies);
        let pairs = (self.retained.iter())
            .map(|retained| retained.chunks(1).find_map(find_pair))
            .chain([(self.aliased_events.iter()).find_map(|older| find_pair(older))]);
        for pair in pairs.flatten() {
            if (self.pair).is_none_or(|newest| newest[0].time_ms < pair[0].time_ms) {
                self.pair = Some(pair);
            }
        }
        if copies[0].host == copies[copies.len() - 1].host {
            copies.iter().for_each(|copy| self.retain_copy(*copy));
        } else {
            let origins = copies.iter().map(HostCopy::get_origin);
            (self.aliased_events)
                .retain(|older| older.iter().map(HostCopy::get_origin).ne(origins.clone()));
            self.aliased_events.truncate(MAX_ALIASED_EVENTS - 1);
            self.aliased_events.insert(0, copies[..].into());
        }
    }

    #[inline]
    fn retain_copy(&mut self, copy: HostCopy) {
        let retained = &mut self.retained[usize::from(copy.host.is_address)];
        let (mut node_count, mut host_count) = (0, 0);
        retained.retain(|older| older.get_origin() != copy.get_origin());
        retained.retain(|older| {
            node_count += usize::from(older.node == copy.node);
            host_count += usize::from(older.host == copy.host);
            (older.node != copy.node || node_count <= MAX_ALIAS_COUNT)
                && (older.host != copy.host || host_count == 1)
        });
        retained.truncate(MAX_RETAINED_COPIES - 1);
        retained.insert(0, copy);
    }

    pub fn get_heap_bytes(&self) -> usize {
        (self.aliased_events.iter())
            .map(|copies| size_of_val(&**copies))
            .sum()
    }

    /// Returns two copies after `after_ms` that pass the test.
    pub fn find_pair(&self, after_ms: i64) -> Option<[HostCopy; 2]> {
        self.pair.filter(|pair| pair[0].time_ms > after_ms)
    }
}

/// The test by node: no single node holds every event.
#[derive(Clone, Debug)]
pub(crate) struct NodeTest {
    /// The nodes that hold the newest event, each with the time of the newest event that it lacks.
    nodes: SmallVec<[(u64, i64); 2]>,
    newest_ms: i64,
}

impl Default for NodeTest {
    fn default() -> Self {
        Self {
            nodes: SmallVec::new(),
            newest_ms: i64::MIN,
        }
    }
}

impl NodeTest {
    fn get_lacked_ms(&self, node: u64) -> i64 {
        let index = self.nodes.binary_search_by_key(&node, |holder| holder.0);
        index.map_or(self.newest_ms, |index| self.nodes[index].1)
    }

    fn list_lacked_times(
        nodes: impl Iterator<Item = u64>,
        get_lacked_ms: impl Fn(u64) -> i64,
    ) -> SmallVec<[(u64, i64); 2]> {
        let mut holders: SmallVec<[_; 2]> = nodes.map(|node| (node, get_lacked_ms(node))).collect();
        holders.sort_unstable();
        holders.dedup();
        holders
    }

    /// Adds all `entries` of the next time and fingerprint.
    #[inline]
    pub fn add_event(&mut self, plan: &Plan, entries: &[KeyFact]) {
        visit_distinct_events(plan, entries, |event| self.add_copies(event));
    }

    #[inline]
    fn add_copies(&mut self, event: &[KeyFact]) {
        if event
            .iter()
            .any(|entry| entry.is_in_gap || entry.is_supplement)
        {
            return;
        }
        if let ([entry], [holder]) = (event, &mut self.nodes[..]) {
            if holder.0 != entry.source.node {
                *holder = (entry.source.node, self.newest_ms);
            }
        } else {
            let nodes = event.iter().map(|entry| entry.source.node);
            self.nodes = Self::list_lacked_times(nodes, |node| self.get_lacked_ms(node));
        }
        self.newest_ms = event[0].time_ms;
    }

    /// Combines two tests of the same history. `select_time` is `i64::min` if their last events may
    /// be the same, and `i64::max` if a sole source must hold those of both.
    pub fn merge(&self, other: &Self, select_time: fn(i64, i64) -> i64) -> Self {
        let nodes = self.nodes.iter().chain(&other.nodes).map(|holder| holder.0);
        Self {
            nodes: Self::list_lacked_times(nodes, |node| {
                select_time(self.get_lacked_ms(node), other.get_lacked_ms(node))
            }),
            newest_ms: select_time(self.newest_ms, other.newest_ms),
        }
    }

    /// Returns whether there are events after `after_ms`, and no node holds all of them.
    pub fn has_two_nodes(&self, after_ms: i64) -> bool {
        self.newest_ms > after_ms && (self.nodes.iter()).all(|(_, lacked_ms)| *lacked_ms > after_ms)
    }

    /// Appends the times of events that no single node holds.
    pub fn append_support(&self, after_ms: i64, times: &mut Vec<i64>) {
        let lacked_times = self.nodes.iter().map(|holder| holder.1);
        let support = lacked_times.chain([self.newest_ms]);
        times.extend(support.filter(|&time_ms| time_ms > after_ms));
    }
}
