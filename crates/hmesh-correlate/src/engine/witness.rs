//! Selects the facts that prove a crossing, and the sources of a score.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::partial::Crossing;
use super::reader::KeyReader;
use crate::counter::Precision;
use crate::evaluator::{
    Evaluator, KeyFact, evaluate_entries, find_host_pair, split_by_event, split_by_time,
};
use crate::plan::Plan;
use crate::sources::HostCopy;
use crate::versions::{SECOND_MS, round_down_to_second};
use crate::{Direction, Score, Witness};

/// Evidence of up to this many events is listed in full.
const MAX_COMPLETE_EVENTS: usize = 32;
/// Minimizing a witness may evaluate this many entries, beyond twice its own.
const MINIMIZATION_BUDGET: usize = 1 << 15;

/// Returns `None` if the visible facts no longer prove `crossing`.
pub(super) fn build_witness(reader: &mut KeyReader<'_>, crossing: Crossing) -> Option<Witness> {
    let (plan, time_ms) = (reader.plan, crossing.time_ms);
    let entries = match load_small_evidence(reader, time_ms) {
        Some(entries) => entries,
        None => load_support(reader, crossing)?,
    };
    let entries = remove_unneeded_flood_markers(plan, time_ms, entries);
    // All known copies take part in the two-source test. Afterwards one copy of each is enough.
    let score = evaluate_entries(plan, time_ms, &entries)?;
    let pair = find_host_pair(plan, time_ms, &entries);
    let is_in_pair = |entry: &&KeyFact| {
        (pair.zip(HostCopy::new(entry))).is_some_and(|(pair, copy)| pair.contains(&copy))
    };
    let mut cover = SourceCover::default();
    cover.add_entries(&entries);
    cover.add_pair(pair);
    let nodes = cover.select_nodes();
    let contributions = split_by_event(&entries).flat_map(|event| {
        event.chunk_by(|left, right| (left.leaf, &left.value) == (right.leaf, &right.value))
    });
    let mut selected = Vec::with_capacity(entries.len());
    selected.extend(contributions.map(|copies| {
        (copies.iter().find(is_in_pair))
            .or_else(|| copies.iter().find(|copy| nodes.contains(&copy.source.node)))
            .unwrap_or(&copies[0])
            .clone()
    }));
    // Without the other copies, the aliases of one host would pass for two hosts.
    if pair.is_none()
        && selected.len() < entries.len()
        && find_host_pair(plan, time_ms, &selected).is_some()
    {
        selected = entries;
    }
    let facts = (selected.iter().rev())
        .map(|entry| reader.build_fact(entry))
        .collect();
    Some(Witness {
        time_ms,
        score,
        facts,
    })
}

/// Returns few entries that prove `crossing`.
fn load_support(reader: &mut KeyReader<'_>, crossing: Crossing) -> Option<Vec<KeyFact>> {
    let (plan, time_ms, origin_ms) = (reader.plan, crossing.time_ms, crossing.origin_ms);
    let origin_ms = origin_ms.max(time_ms + 1 - plan.root().horizon_ms);
    let mut times = expand_support(reader, crossing);
    times.retain(|&time_ms| time_ms >= origin_ms);
    // Where two releases overlap, an event may count only after the earlier events of its second.
    let entries = [1, SECOND_MS].into_iter().find_map(|lookback_ms| {
        let mut entries = Vec::with_capacity(times.len());
        visit_near_times(
            reader,
            &times,
            lookback_ms,
            origin_ms,
            |entries_at_time, _| entries.extend_from_slice(entries_at_time),
        );
        evaluate_entries(plan, time_ms, &entries).map(|_| entries)
    })?;
    let target_count = MAX_COMPLETE_EVENTS.max(2 * times.len());
    Some(minimize_entries(plan, time_ms, entries, target_count))
}

/// Returns `entries` without their flood markers, unless the proof needs one.
fn remove_unneeded_flood_markers(plan: &Plan, time_ms: i64, entries: Vec<KeyFact>) -> Vec<KeyFact> {
    if !entries.iter().any(KeyFact::is_flood_marker) {
        return entries;
    }
    let mut events = entries.clone();
    events.retain(|entry| !entry.is_flood_marker());
    evaluate_entries(plan, time_ms, &events).map_or(entries, |_| events)
}

/// Evaluates all the evidence at `time_ms`.
pub(super) fn compute_score(reader: &mut KeyReader<'_>, time_ms: i64) -> Score {
    let plan = reader.plan;
    let mut evaluator = Evaluator::new(plan, Precision::Score);
    let mut cover = SourceCover::default();
    let mut is_episode = false;
    visit_near_times(
        reader,
        &[time_ms],
        time_ms + 1 - round_down_to_second(time_ms + 1 - plan.root().horizon_ms),
        i64::MIN,
        |entries, is_at_time| {
            is_episode = evaluator.add_entries(plan, entries) && is_at_time;
            if entries[0].time_ms > time_ms - plan.root().timespan_ms {
                cover.add_entries(entries);
            }
        },
    );
    evaluator.advance_to(plan, time_ms);
    let pair = evaluator.find_host_pair(plan);
    cover.add_pair(pair.filter(|pair| pair[0].time_ms > time_ms - plan.root().timespan_ms));
    let aliases = cover.select_nodes().into_iter();
    let mut sources = Vec::from_iter(aliases.map(|alias| reader.store.aliases.get_node(alias)));
    sources.sort_unstable();
    Score {
        score: evaluator.get_score(plan),
        sources,
        is_episode,
    }
}

fn load_small_evidence(reader: &mut KeyReader<'_>, time_ms: i64) -> Option<Vec<KeyFact>> {
    let mut times = time_ms + 1 - reader.plan.root().horizon_ms..time_ms + 1;
    let mut entries = Vec::new();
    while !times.is_empty() {
        entries.splice(
            ..0,
            reader.read_entries(&mut times, Direction::Descending, MAX_COMPLETE_EVENTS),
        );
        if split_by_event(&entries).count() > MAX_COMPLETE_EVENTS {
            return None;
        }
    }
    Some(entries)
}

/// Adds the times on which the nested matches rest, one level of nesting per pass. Returns all times
/// in ascending order.
fn expand_support(reader: &mut KeyReader<'_>, crossing: Crossing) -> Vec<i64> {
    let plan = reader.plan;
    let mut times = crossing.support_times;
    for depth in 1.. {
        times.sort_unstable();
        times.dedup();
        let stages = plan.stages.iter().filter(|stage| stage.depth == depth);
        let Some(lookback_ms) = stages.map(|stage| stage.horizon_ms).max() else {
            break;
        };
        let mut evaluator = Evaluator::new(plan, Precision::Condition);
        let mut nested_times = BTreeSet::new();
        visit_near_times(
            reader,
            &times,
            lookback_ms,
            crossing.origin_ms,
            |entries, is_listed| {
                evaluator.add_entries(plan, entries);
                if is_listed {
                    let mut support_times = Vec::new();
                    evaluator.append_support(plan, depth, &mut support_times);
                    nested_times.extend(support_times);
                }
            },
        );
        times.extend(nested_times);
    }
    times
}

/// Visits, in order, each millisecond from `origin_ms` that lies in `(time - lookback_ms, time]` for
/// one of the ascending `times`, and tells whether it is one of `times` itself.
fn visit_near_times(
    reader: &mut KeyReader<'_>,
    mut times: &[i64],
    lookback_ms: i64,
    origin_ms: i64,
    mut visit: impl FnMut(&[KeyFact], bool),
) {
    let mut unread = origin_ms..times[times.len() - 1] + 1;
    while !unread.is_empty() {
        let mut find_next_time = |from_ms| {
            while times[0] < from_ms {
                times = &times[1..];
            }
            times[0]
        };
        unread.start = unread
            .start
            .max(find_next_time(unread.start) + 1 - lookback_ms);
        let page = reader.read_entries(
            &mut unread,
            Direction::Ascending,
            reader.store.page_size / 4,
        );
        for entries in split_by_time(&page) {
            let distance_ms = find_next_time(entries[0].time_ms) - entries[0].time_ms;
            if distance_ms < lookback_ms {
                visit(entries, distance_ms == 0);
            }
        }
    }
}

/// Drops runs of events that the proof does not need, oldest first, until at most `target_count`
/// remain. That matters when a burst shares a timestamp, as syslog's whole seconds do.
fn minimize_entries(
    plan: &Plan,
    time_ms: i64,
    entries: Vec<KeyFact>,
    target_count: usize,
) -> Vec<KeyFact> {
    if split_by_event(&entries).count() <= target_count {
        return entries;
    }
    let mut events: Vec<_> = split_by_event(&entries).collect();
    // A decider need not wait for copies if the witness has two hosts.
    let has_pair = |entries: &[KeyFact]| find_host_pair(plan, time_ms, entries).is_some();
    let needs_pair = has_pair(&entries);
    let mut budget = MINIMIZATION_BUDGET + 2 * entries.len();
    let mut run_length = events.len();
    while run_length > 1 && events.len() > target_count {
        run_length = run_length.div_ceil(2);
        let mut start = 0;
        while start < events.len() && budget > 0 {
            let end = events.len().min(start + run_length);
            let remaining = [&events[..start], &events[end..]].concat();
            let trial = remaining.concat();
            budget = budget.saturating_sub(trial.len());
            match evaluate_entries(plan, time_ms, &trial)
                .filter(|_| !needs_pair || has_pair(&trial))
            {
                Some(_) => events = remaining,
                None => start = end,
            }
        }
    }
    events.concat()
}

/// Finds few nodes that together hold every event, so that a copy of an event adds no source.
#[derive(Default)]
struct SourceCover {
    /// The nodes that hold the only copy of some event.
    nodes: BTreeSet<u64>,
    /// The holders of each other event.
    holder_sets: BTreeSet<SmallVec<[u64; 2]>>,
}

impl SourceCover {
    fn add_entries(&mut self, entries: &[KeyFact]) {
        for event in split_by_event(entries) {
            let mut holders: SmallVec<_> = event.iter().map(|entry| entry.source.node).collect();
            holders.sort_unstable();
            holders.dedup();
            match holders[..] {
                [node] => self.nodes.insert(node),
                _ => self.holder_sets.insert(holders),
            };
        }
    }

    /// Adds the nodes that are sources by host.
    fn add_pair(&mut self, pair: Option<[HostCopy; 2]>) {
        self.nodes
            .extend(pair.iter().flatten().map(|copy| copy.node));
    }

    fn select_nodes(mut self) -> BTreeSet<u64> {
        let mut set_counts = BTreeMap::<u64, usize>::new();
        for node in self.holder_sets.iter().flatten() {
            *set_counts.entry(*node).or_default() += 1;
        }
        for holders in &self.holder_sets {
            if !holders.iter().any(|node| self.nodes.contains(node)) {
                self.nodes
                    .extend(holders.iter().min_by_key(|node| Reverse(set_counts[node])));
            }
        }
        self.nodes
    }
}
