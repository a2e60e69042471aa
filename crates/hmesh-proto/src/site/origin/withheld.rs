//! The logs of withheld observations, and thinning them again.
//!
//! A log is *closed* once everything that the rules need of it has been published. It stays for the
//! longest timespan, because a new rule may need more. If the disk has room, it also stays for the
//! retention period, which is the longest time that such a rule may take to arrive. A crash loses
//! the record of what was released from the open log, so the next run thins that log again too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use hmesh_api::Problem;
use hmesh_correlate::{Admission, ObservationThinner, Rule};
use hmesh_verdict::{RuleDigest, compute_rule_digest};
use serde::{Deserialize, Serialize};

use super::{create_thinner, publish_released};
use crate::context::Context;
use crate::log::{ChunkId, LogId, Position, Stream, decode_observation, derive_facts};

const STATE_NAME: &str = "withheld";
const DELETION_STATE_NAME: &str = "withheld-deleted";
const CHUNKS_PER_SLICE: usize = 16;
/// Below this share of the disk budget, closed logs stay for the retention period. It is just below
/// the range in which a node raises its floor.
const KEPT_PERCENT: u64 = 75;
const PROBLEM_DURATION_MS: i64 = 86_400_000;

#[derive(Default, Serialize, Deserialize)]
struct ThinningCheckpoint {
    /// For each closed log, the later of the wall time at its closing and its newest event time.
    closed_ms: BTreeMap<LogId, i64>,
    /// The rules under which all closed logs have been thinned.
    thinned_rules: BTreeSet<RuleDigest>,
    /// The publication of the last pack whose rules all were among them.
    published_ms: Option<i64>,
    /// The closed logs that have yet to be thinned under the other rules of the pack `rule_version`.
    outdated: BTreeSet<LogId>,
    rule_version: u64,
}

/// One pass over stored logs, oldest first.
struct Pass {
    thinner: ObservationThinner,
    /// The rules outside `thinned_rules`.
    new_rules: Vec<Arc<Rule>>,
    /// The remaining chunk indexes of each log.
    unread: VecDeque<(LogId, Range<u64>)>,
    /// The logs that have been read since the last checkpoint.
    finished: Vec<LogId>,
}

#[derive(Default)]
pub struct WithheldLogs {
    checkpoint: ThinningCheckpoint,
    /// The rules of the thinners in use.
    rule_digests: BTreeSet<RuleDigest>,
    /// The publication of their pack.
    published_ms: Option<i64>,
    pass: Option<Pass>,
    /// The newest event time in the logs that are not closed.
    newest_unclosed_ms: i64,
    /// The latest closing time of a deleted log.
    pub deleted_until_ms: Option<i64>,
    /// When a new rule last needed a deleted log.
    missed_ms: Option<i64>,
}

impl WithheldLogs {
    /// Records that the open log has an event dated `time_ms`.
    pub fn record_event_time(&mut self, time_ms: i64) {
        self.newest_unclosed_ms = self.newest_unclosed_ms.max(time_ms);
    }

    pub fn load(context: &mut Context) -> Self {
        let mut logs = WithheldLogs {
            checkpoint: context.load_state(STATE_NAME),
            deleted_until_ms: context.load_state(DELETION_STATE_NAME),
            ..Self::default()
        };
        logs.start_pass(context);
        logs
    }

    /// Starts thinning whatever the current rules may need more of. No withheld log may be open.
    pub fn start_pass(&mut self, context: &mut Context) {
        let checkpoint = &mut self.checkpoint;
        self.rule_digests = context
            .rules
            .rules()
            .iter()
            .map(|rule| compute_rule_digest(rule))
            .collect();
        self.published_ms = context.rules.pack().get_published_ms();
        checkpoint
            .thinned_rules
            .retain(|digest| self.rule_digests.contains(digest));
        if std::mem::replace(&mut checkpoint.rule_version, context.rules.version())
            != context.rules.version()
        {
            checkpoint.outdated = checkpoint.closed_ms.keys().copied().collect();
        }
        let new_rules: Vec<_> = (context.rules.rules().iter())
            .filter(|rule| {
                !checkpoint
                    .thinned_rules
                    .contains(&compute_rule_digest(rule))
            })
            .cloned()
            .collect();
        // A required episode of a new rule uses no log that was closed before this time.
        let oldest_ms = (new_rules.iter())
            .map(|rule| {
                (context.rules)
                    .find_evaluation_start_ms(rule.id(), checkpoint.published_ms, i64::MIN)
                    .unwrap_or(context.unix_ms - rule.timespan_ms())
                    .saturating_sub(rule.horizon_ms())
            })
            .min()
            .unwrap_or(i64::MAX);
        if self.deleted_until_ms >= Some(oldest_ms) {
            self.missed_ms = Some(context.clock_ms);
        }
        // A data directory may come from another node, whose events this one must not sign.
        let is_own = |log: LogId| log.origin == context.identity.node;
        checkpoint
            .outdated
            .retain(|log| is_own(*log) && checkpoint.closed_ms.get(log) >= Some(&oldest_ms));
        let held = context.logs.select_held(context.identity.site, |log| {
            log.stream == Stream::Withheld
                && is_own(log)
                && (checkpoint.outdated.contains(&log) || !checkpoint.closed_ms.contains_key(&log))
        });
        let mut unread: Vec<_> = (held.iter_logs())
            .filter_map(|log| {
                Some((
                    log,
                    0..log.get_chunk_index(held.get_last_range(log)?.end - 1) + 1,
                ))
            })
            .collect();
        unread.sort_by_key(|(log, _)| checkpoint.closed_ms.get(log).copied().unwrap_or(i64::MAX));
        self.pass = Some(Pass {
            thinner: create_thinner(context),
            new_rules,
            unread: unread.into(),
            finished: Vec::new(),
        });
    }

    /// Returns the problem that a new rule has recently needed events that the disk had no room for.
    pub fn find_problem(&self, context: &Context) -> Option<Problem> {
        (self.missed_ms).filter(|missed_ms| context.clock_ms - missed_ms < PROBLEM_DURATION_MS)?;
        Some(Problem {
            kind: "withheld_deleted".to_owned(),
            node: context.identity.name.clone(),
            value: (context.unix_ms - self.deleted_until_ms?) / 1000,
            ..Problem::default()
        })
    }

    /// Thins some stored chunks. Returns whether a pass was running.
    pub fn run_slice(&mut self, context: &mut Context) -> bool {
        let Some(pass) = &mut self.pass else {
            return false;
        };
        let Some((log, mut indexes)) = pass.unread.pop_front() else {
            self.store_checkpoint(context, None);
            self.pass = None;
            return true;
        };
        // A former key of this name is another source, so this one must not sign its events.
        let own_key = context.identity.public_key;
        if (context.logs.get_origin(log)).is_some_and(|origin| origin.public_key != own_key) {
            pass.finished.push(log);
            return true;
        }
        let is_closed = self.checkpoint.closed_ms.contains_key(&log);
        let mut published = Vec::new();
        for index in indexes.by_ref().take(CHUNKS_PER_SLICE) {
            let entries = context
                .logs
                .read_entries(ChunkId { log, index }, 0..log.get_chunk_length());
            for (position, entry) in entries {
                if is_closed && !pass.affects_new_rule(context, position, &entry) {
                    continue;
                }
                // Entries of other releases cannot be thinned.
                let admission = decode_observation(&entry).map(|observation| {
                    if !is_closed {
                        self.newest_unclosed_ms = self.newest_unclosed_ms.max(observation.time_ms);
                    }
                    pass.thinner
                        .offer_observation(&observation, context.clock_ms)
                });
                if admission != Some(Admission::Withhold) {
                    published.push(entry);
                }
            }
        }
        context.append_entries(context.identity.site, Stream::Flood, published);
        publish_released(
            context,
            &pass.thinner.poll_release(context.clock_ms, context.unix_ms),
        );
        if !indexes.is_empty() {
            pass.unread.push_front((log, indexes));
        } else if !context.logs.has_unreadable(|unreadable| unreadable == log) {
            pass.finished.push(log);
        }
        true
    }

    /// Closes `released_log` and the logs that the pass has finished, and deletes expired logs.
    pub fn store_checkpoint(&mut self, context: &mut Context, released_log: Option<LogId>) {
        let checkpoint = &mut self.checkpoint;
        let mut finished = Vec::from_iter(released_log);
        if let Some(pass) = &mut self.pass {
            publish_released(context, &pass.thinner.release_all());
            finished.append(&mut pass.finished);
        }
        let closed_ms = context.unix_ms.max(self.newest_unclosed_ms);
        for log in finished {
            checkpoint.closed_ms.entry(log).or_insert(closed_ms);
            checkpoint.outdated.remove(&log);
        }
        if self.pass.is_none() && released_log.is_some() {
            self.newest_unclosed_ms = 0;
        }
        if checkpoint.closed_ms.is_empty() {
            return;
        }
        let horizons_ms = context.rules.rules().iter().map(|rule| rule.horizon_ms());
        let has_room = context.logs.storage.get_status().used_bytes
            + context.logs.history.external_bytes
            < context.config.get_disk_budget_bytes() / 100 * KEPT_PERCENT;
        // A wall clock that jumps or starts ahead must not delete anything. Only a lack of room cannot
        // wait for a first confirmation.
        let wall_ms = context.unix_ms.min(context.clock.estimate_unix_ms());
        let unconfirmed_ms = if has_room { 0 } else { wall_ms };
        let now_ms = wall_ms.min(context.logs.history.confirmed_ms.unwrap_or(unconfirmed_ms));
        let outage_ms = i64::from(has_room) * context.config.get_retention_ms();
        let expiry_ms = match checkpoint.rule_version == context.rules.version() {
            true => now_ms - horizons_ms.max().unwrap_or(0) - outage_ms,
            // The next pass has yet to find the logs that the new pack needs.
            false => i64::MIN,
        };
        for (log, closed_ms) in checkpoint
            .closed_ms
            .extract_if(.., |log, closed_ms| {
                let is_held = context.logs.held.get_last_range(*log).is_some()
                    || context.logs.has_unreadable(|unreadable| unreadable == *log);
                !is_held || *closed_ms < expiry_ms && !checkpoint.outdated.contains(log)
            })
            .collect::<Vec<_>>()
        {
            checkpoint.outdated.remove(&log);
            self.deleted_until_ms = self.deleted_until_ms.max(Some(closed_ms));
            context.store_state(DELETION_STATE_NAME, &self.deleted_until_ms);
            context.logs.remove_log(log);
        }
        if checkpoint.outdated.is_empty() {
            checkpoint.thinned_rules.clone_from(&self.rule_digests);
            checkpoint.published_ms = self.published_ms;
        }
        context.store_state_after_sync(STATE_NAME, checkpoint);
    }
}

impl Pass {
    fn affects_new_rule(&self, context: &Context, position: Position, entry: &[u8]) -> bool {
        self.new_rules.iter().any(|rule| {
            let mut facts = Vec::new();
            derive_facts(
                entry,
                position,
                &context.identity,
                |observation, origin, facts| rule.derive_facts(observation, origin, facts),
                &mut facts,
            );
            (facts.first()).is_some_and(|fact| fact.contribution.key.rule == rule.id())
        })
    }
}
