//! Which deciders of the first rank are working through a queue, so that their standbys wait.
//!
//! A standby that went by its fixed wait would repeat the work of a decider that is only busy. So such a
//! decider reports its progress, and its standbys *hold* their episodes until the reports stop, or until it
//! has passed over one for [`ANSWER_TIMEOUT_MS`] (journal/design/request-windows.md).

use std::collections::BTreeMap;

use hmesh_correlate::RuleId;
use hmesh_identity::{NodeId, SiteId};

use crate::timing::ANSWER_TIMEOUT_MS;
use crate::wire::{DeciderLoad, DeciderProgress, PartitionSet};

/// Over two of a decider's longest intervals between reports. With a rank's wait, a dead one costs under a second.
const REPORT_TIMEOUT_MS: i64 = 550;
/// A standby believes in a queue only if it has this many episodes of the rule too, which takes about 20
/// a second. So a false report delays no alert outside a storm.
const MIN_HELD_EPISODES: usize = 8;
/// Further reports are ignored, which costs only duplicate verdicts.
const MAX_REPORTS: usize = 4096;

/// The queue of one rule at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueId {
    pub rule: RuleId,
    pub node: NodeId,
}

struct Report {
    site: SiteId,
    partitions: PartitionSet,
    load: DeciderLoad,
    received_ms: i64,
    /// When held episodes were last decided, by the time at which they became candidates. Both times rise.
    decided_ms: BTreeMap<i64, i64>,
}

#[derive(Default)]
pub struct BusyDeciders {
    reports: BTreeMap<QueueId, Report>,
    /// The last report of each member that this node has passed on.
    relayed: BTreeMap<NodeId, (u64, i64)>,
}

impl BusyDeciders {
    /// Whether `progress`, which is from this node's site, arrives for the first time.
    pub fn register_broadcast(&mut self, progress: &DeciderProgress, clock_ms: i64) -> bool {
        let is_new = match self.relayed.get(&progress.node) {
            Some((sequence, _)) => *sequence < progress.sequence,
            None => self.relayed.len() < MAX_REPORTS,
        };
        if is_new {
            (self.relayed).insert(progress.node, (progress.sequence, clock_ms));
        }
        is_new
    }

    pub fn record_progress(&mut self, site: SiteId, progress: &DeciderProgress, clock_ms: i64) {
        let node = progress.node;
        for &(rule, load) in &progress.queues {
            let id = QueueId { rule, node };
            let former = self.reports.remove(&id);
            if self.reports.len() < MAX_REPORTS {
                let report = Report {
                    site,
                    partitions: progress.partitions.clone(),
                    load,
                    received_ms: clock_ms,
                    decided_ms: former.map(|former| former.decided_ms).unwrap_or_default(),
                };
                self.reports.insert(id, report);
            }
        }
    }

    /// Notes the verdict of an episode that was held for `id`, and has been a candidate since `created_ms`.
    /// The verdicts of a queue can arrive long after its last report.
    pub fn record_verdict(&mut self, id: QueueId, created_ms: i64, clock_ms: i64) {
        if let Some(report) = self.reports.get_mut(&id) {
            report.received_ms = clock_ms;
            let second_ms = created_ms - created_ms.rem_euclid(1000);
            report.decided_ms.split_off(&second_ms);
            report.decided_ms.insert(second_ms, clock_ms);
        }
    }

    /// Iterates over the reported queues of `rule`, each with its site and its node's first partitions.
    pub fn iter_queues(
        &self,
        rule: RuleId,
    ) -> impl Iterator<Item = (QueueId, SiteId, &PartitionSet)> {
        let [first, last] = [0, u64::MAX].map(|node| QueueId {
            rule,
            node: NodeId(node),
        });
        (self.reports.range(first..=last))
            .map(|(id, report)| (*id, report.site, &report.partitions))
    }

    /// Returns when `id` will have passed over an episode that has been a candidate since `created_ms`.
    /// This node has `slack_ms`, and `episode_count` undecided episodes of the rule.
    pub fn find_hold_end_ms(
        &self,
        id: QueueId,
        created_ms: i64,
        (slack_ms, episode_count): (i64, usize),
    ) -> Option<i64> {
        let report = self.reports.get(&id)?;
        if report.load == DeciderLoad::Overloaded || episode_count < MIN_HELD_EPISODES {
            // A standby that is not overloaded itself decides sooner than that node.
            return Some(created_ms + slack_ms);
        }
        let earlier = report.decided_ms.range(..=created_ms).next_back();
        Some(created_ms.max(earlier.map_or(created_ms, |(_, ms)| *ms)) + ANSWER_TIMEOUT_MS)
    }

    pub fn poll_timeout(&self, slack_ms: i64) -> Option<i64> {
        let received_ms = self.reports.values().map(|report| report.received_ms);
        Some(received_ms.min()? + REPORT_TIMEOUT_MS + slack_ms)
    }

    /// Removes and returns the queues whose reports have stopped.
    pub fn take_expired_queues(&mut self, clock_ms: i64, slack_ms: i64) -> Vec<QueueId> {
        let is_expired = |received_ms: i64| received_ms + REPORT_TIMEOUT_MS + slack_ms <= clock_ms;
        (self.relayed).retain(|_, (_, received_ms)| !is_expired(*received_ms));
        (self.reports)
            .extract_if(.., |_, report| is_expired(report.received_ms))
            .map(|(id, _)| id)
            .collect()
    }
}

impl super::Context {
    /// Returns `queue` and the end of the hold, if an episode must wait for it. See [`BusyDeciders::find_hold_end_ms`].
    pub fn find_hold(
        &self,
        queue: QueueId,
        created_ms: i64,
        episode_count: usize,
    ) -> Option<(QueueId, i64)> {
        let load = (self.links.slack_ms, episode_count);
        let end_ms = (self.busy_deciders).find_hold_end_ms(queue, created_ms, load)?;
        (end_ms > self.clock_ms).then_some((queue, end_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_verdicts_of_earlier_episodes_extend_a_hold() {
        let progress = DeciderProgress {
            node: NodeId(1),
            sequence: 1,
            partitions: PartitionSet::default(),
            queues: vec![(RuleId(1), DeciderLoad::Queue)],
        };
        let mut deciders = BusyDeciders::default();
        deciders.record_progress(SiteId(1), &progress, 0);
        let (id, ..) = deciders.iter_queues(RuleId(1)).next().unwrap();
        deciders.record_verdict(id, 5000, 20_000);
        deciders.record_verdict(id, 9000, 25_000);
        let end_times_ms = [1000, 6000, 9500].map(|ms| deciders.find_hold_end_ms(id, ms, (0, 8)));
        assert_eq!(end_times_ms, [31_000, 50_000, 55_000].map(Some));
        assert_eq!(deciders.find_hold_end_ms(id, 1000, (0, 7)), Some(1000));
        assert_eq!(deciders.take_expired_queues(25_500, 0), []);
        assert_eq!(deciders.take_expired_queues(25_600, 0), [id]);
    }
}
