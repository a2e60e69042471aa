//! Keeps a storm of one rule's verdicts from delaying those of other rules.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use hmesh_correlate::{Rate, RuleId, TokenBucket};
use hmesh_identity::SiteId;
use hmesh_verdict::VerdictHeader;
use rustc_hash::FxHashMap;

use super::Replicator;
use crate::context::Context;
use crate::link::Shares;
use crate::log::{ChunkId, LogId, Stream};
use crate::timing::RECENT_EVENT_MS;

/// From `informational` to `critical`.
const LEVEL_WEIGHTS: [u64; 5] = [1, 2, 4, 8, 16];
/// About 300 kB. Above it, only a rule with a short queue is admitted, up to twice as many.
const MAX_QUEUED_VERDICTS: usize = 8192;
const SHORT_QUEUE_LENGTH: usize = 16;
const MAX_TRACKED_RULES: usize = 4096;
/// About a third of a 64 kbit/s link.
const VESSEL_RATE: Rate = Rate {
    interval_ms: 250,
    burst: 32,
};
/// A heal yields hundreds of late verdicts at once, of every rule.
const LATE_VESSEL_RATE: Rate = Rate {
    interval_ms: 2000,
    burst: 4,
};
const SHORE_RATE: Rate = Rate {
    interval_ms: 50,
    burst: 64,
};
/// A rule that exceeds its rate by more than this loses that rate too, because its evidence needs the link.
const MAX_EXCESS_RATE: Rate = Rate {
    interval_ms: 20,
    burst: 32,
};
const MIN_STORM_MS: i64 = 2000;

#[derive(Clone, Copy)]
pub struct VerdictClass {
    pub level: u8,
    pub rule: RuleId,
    /// Whether the rule exceeds its rate in the verdict's site. Such a verdict is reported, and
    /// crosses a satellite, with the backlog.
    pub is_storm: bool,
}

/// The verdict rates by site, stream, rule and lateness.
#[derive(Default)]
pub struct StormDetector(FxHashMap<(SiteId, Stream, RuleId, bool), RuleRate>);

#[derive(Default)]
struct RuleRate {
    live: TokenBucket,
    /// Charged with the verdicts that exceed the rate.
    excess: TokenBucket,
    /// Until then, no verdict of the rule is live.
    storm_end_ms: i64,
}

impl RuleRate {
    /// Records a verdict, and returns whether it belongs to a storm.
    fn record_verdict(&mut self, rate: Rate, clock_ms: i64) -> bool {
        let is_storm = clock_ms < self.storm_end_ms || !self.live.take_token(rate, clock_ms);
        if is_storm && !self.excess.take_token(MAX_EXCESS_RATE, clock_ms) {
            self.storm_end_ms = clock_ms + MIN_STORM_MS;
        }
        is_storm
    }
}

impl Replicator {
    /// Returns the class of the unchecked, new `verdict` in `log`.
    pub fn classify_verdict(
        &mut self,
        context: &Context,
        log: LogId,
        verdict: &[u8],
    ) -> Option<VerdictClass> {
        let header = VerdictHeader::decode(verdict)?;
        let class = self.storms.classify_header(context, log, &header);
        if !class.is_storm {
            self.urgency_filter.record_alert(log.site, &header.key);
        }
        Some(class)
    }
}

impl StormDetector {
    fn classify_header(
        &mut self,
        context: &Context,
        LogId { site, stream, .. }: LogId,
        header: &VerdictHeader,
    ) -> VerdictClass {
        let is_late = header.time_ms.abs_diff(context.unix_ms) >= RECENT_EVENT_MS.unsigned_abs();
        let rate = match (context.directory.is_vessel(site), is_late) {
            (true, false) => VESSEL_RATE,
            (true, true) => LATE_VESSEL_RATE,
            (false, _) => SHORE_RATE,
        };
        if self.0.len() >= MAX_TRACKED_RULES {
            self.0.clear();
        }
        let rule_rate = self
            .0
            .entry((site, stream, header.key.rule, is_late))
            .or_default();
        VerdictClass {
            level: header.level,
            rule: header.key.rule,
            is_storm: rule_rate.record_verdict(rate, context.clock_ms),
        }
    }
}

#[derive(Default)]
struct RuleQueue {
    chunks: VecDeque<ChunkId>,
    /// Whether the newest verdict belongs to a storm.
    is_storm: bool,
}

/// The verdicts that wait for one channel. Levels share it by weight, and their rules take turns.
pub struct VerdictQueue {
    levels: [BTreeMap<RuleId, RuleQueue>; LEVEL_WEIGHTS.len()],
    last_rules: [RuleId; LEVEL_WEIGHTS.len()],
    shares: Shares<{ LEVEL_WEIGHTS.len() }>,
    verdict_count: usize,
}

impl Default for VerdictQueue {
    fn default() -> Self {
        VerdictQueue {
            levels: Default::default(),
            last_rules: Default::default(),
            shares: Shares::new(LEVEL_WEIGHTS),
            verdict_count: 0,
        }
    }
}

impl VerdictQueue {
    pub fn len(&self) -> usize {
        self.verdict_count
    }

    pub fn is_empty(&self) -> bool {
        self.verdict_count == 0
    }

    /// Returns false if there is no room for the verdict in `chunk`.
    pub fn push_verdict(&mut self, class: VerdictClass, chunk: ChunkId) -> bool {
        let rules = &mut self.levels[usize::from(class.level).min(LEVEL_WEIGHTS.len() - 1)];
        let is_short =
            rules.get(&class.rule).map_or(0, |queue| queue.chunks.len()) < SHORT_QUEUE_LENGTH;
        let has_room = self.verdict_count < MAX_QUEUED_VERDICTS << u8::from(is_short);
        if has_room {
            let queue = rules.entry(class.rule).or_default();
            queue.chunks.push_back(chunk);
            queue.is_storm = class.is_storm;
            self.verdict_count += 1;
        }
        has_room
    }

    /// Whether [`Self::pop_verdict`] would return a verdict.
    pub fn has_verdict(&self, includes_storms: bool) -> bool {
        (0..LEVEL_WEIGHTS.len()).any(|level| self.find_next_rule(level, includes_storms).is_some())
    }

    fn find_next_rule(&self, level: usize, includes_storms: bool) -> Option<RuleId> {
        let (rules, last_rule) = (&self.levels[level], self.last_rules[level]);
        (rules.range((Excluded(last_rule), Unbounded)))
            .chain(rules.range(..=last_rule))
            .find(|(_, queue)| includes_storms || !queue.is_storm)
            .map(|(rule, _)| *rule)
    }

    /// Removes the next verdict. Unless `includes_storms`, it skips the rules that have a storm.
    pub fn pop_verdict(&mut self, includes_storms: bool) -> Option<ChunkId> {
        let next_rules = std::array::from_fn(|level| self.find_next_rule(level, includes_storms));
        let level = (self.shares).select_class(next_rules.map(|rule| rule.is_some()))?;
        self.shares.charge_cost(level, 1);
        let (rules, rule) = (&mut self.levels[level], next_rules[level]?);
        self.last_rules[level] = rule;
        let queue = rules.get_mut(&rule)?;
        let chunk = queue.chunks.pop_front();
        if queue.chunks.is_empty() {
            rules.remove(&rule);
        }
        self.verdict_count -= 1;
        chunk
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rule_keeps_its_live_rate_unless_it_exceeds_it_by_far() {
        for (interval_ms, expected_count) in [(50, 40), (2, 0)] {
            let mut rule_rate = RuleRate::default();
            let live_times_ms = (0..20_000)
                .step_by(interval_ms)
                .filter(|clock_ms| !rule_rate.record_verdict(VESSEL_RATE, *clock_ms));
            assert_eq!(
                live_times_ms.filter(|clock_ms| *clock_ms >= 10_000).count(),
                expected_count
            );
            assert!(!rule_rate.record_verdict(VESSEL_RATE, 20_000 + MIN_STORM_MS));
        }
    }

    #[test]
    fn levels_share_by_weight_and_a_full_queue_admits_other_rules() {
        let log = LogId {
            site: Default::default(),
            stream: Stream::Verdict,
            origin: Default::default(),
            epoch: 1,
        };
        let mut queue = VerdictQueue::default();
        let mut push_verdicts = |level, rule: u32, count| {
            let class = VerdictClass {
                level,
                rule: RuleId(rule),
                is_storm: false,
            };
            let index = rule.into();
            (0..count)
                .filter(|_| queue.push_verdict(class, ChunkId { log, index }))
                .count()
        };
        assert_eq!(push_verdicts(3, 0, 100_000), MAX_QUEUED_VERDICTS);
        assert_eq!(push_verdicts(3, 1, 16) + push_verdicts(1, 2, 16), 32);
        let mut counts = [0; 3];
        for _ in 0..20 {
            counts[queue.pop_verdict(true).unwrap().index as usize] += 1;
        }
        assert_eq!(counts, [8, 8, 4]);
    }
}
