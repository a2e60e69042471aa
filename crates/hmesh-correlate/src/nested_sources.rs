//! The tests for two sources over the events of each correlation that the root lists. They reach
//! further back than the root's timespan, and count for as long as the match that they belong to.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::evaluator::{KeyFact, split_by_event};
use crate::plan::Plan;
use crate::sources::{HostCopy, HostTest};
use crate::versions::VersionDeduplicator;

#[derive(Clone, Debug, Default)]
pub(crate) struct NestedSources {
    /// By the index of the listed correlation's stage.
    tests: BTreeMap<usize, Box<(HostTest, VersionDeduplicator)>>,
    /// The time of the newest match whose events pass the test by host, and two copies that do.
    by_host: Option<(i64, [HostCopy; 2])>,
    /// The time of the newest match whose events pass the test by node, and the times that show it.
    by_node: Option<(i64, Vec<i64>)>,
}

fn find_listed_stage(plan: &Plan, entry: &KeyFact) -> Option<usize> {
    Some(plan.leaves.get(entry.leaf as usize)?.path.get(1)?.stage)
}

impl NestedSources {
    /// Adds all the sorted `entries` of the next millisecond.
    pub fn add_entries(&mut self, plan: &Plan, entries: &[KeyFact]) {
        let find_stage = |entry: &KeyFact| find_listed_stage(plan, entry);
        for event in split_by_event(entries) {
            let mut sorted = SmallVec::<[KeyFact; 2]>::new();
            let event = if event.is_sorted_by_key(find_stage) {
                event
            } else {
                sorted.extend(event.iter().cloned());
                sorted.sort_by_key(find_stage);
                &sorted
            };
            for copies in event.chunk_by(|left, right| find_stage(left) == find_stage(right)) {
                if let Some(stage) = find_stage(&copies[0]) {
                    let (hosts, repeats) = &mut **self.tests.entry(stage).or_default();
                    hosts.add_event(plan, copies);
                    repeats.add_event(plan, copies, copies);
                }
            }
        }
    }

    /// Records that the listed correlation `stage` matches at `time_ms`, whose entries have been added.
    pub fn record_match(&mut self, plan: &Plan, stage: usize, time_ms: i64) {
        let (hosts, repeats) = &*self.tests[&stage];
        let after_ms = time_ms - plan.stages[stage].horizon_ms;
        if let Some(pair) = hosts.find_pair(after_ms) {
            self.by_host = Some((time_ms, pair));
            return;
        }
        let test = repeats.get_node_test();
        if test.has_two_nodes(after_ms) {
            let (match_ms, times) = self.by_node.get_or_insert_default();
            *match_ms = time_ms;
            times.clear();
            test.append_support(after_ms, times);
        }
    }

    /// Returns two copies that pass the test by host for a match after `after_ms`.
    pub fn find_pair(&self, after_ms: i64) -> Option<[HostCopy; 2]> {
        let (match_ms, pair) = self.by_host?;
        (match_ms > after_ms).then_some(pair)
    }

    /// Returns whether the events of a match after `after_ms` pass the test by node.
    pub fn has_two_nodes(&self, after_ms: i64) -> bool {
        (self.by_node.as_ref()).is_some_and(|(match_ms, _)| *match_ms > after_ms)
    }

    /// Appends the times of matches after `after_ms` that have two sources, and of those sources.
    pub fn append_support(&self, after_ms: i64, times: &mut Vec<i64>) {
        if let Some((match_ms, pair)) = self.by_host.filter(|found| found.0 > after_ms) {
            return times.extend([match_ms, pair[0].time_ms, pair[1].time_ms]);
        }
        if let Some((match_ms, support)) = &self.by_node
            && *match_ms > after_ms
        {
            times.push(*match_ms);
            times.extend(support);
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        let tests = self.tests.values();
        (tests.map(|test| size_of_val(&**test) + test.0.get_heap_bytes() + test.1.get_heap_bytes()))
            .sum()
    }
}
