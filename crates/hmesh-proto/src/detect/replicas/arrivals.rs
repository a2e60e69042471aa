//! When late contributions reached this node, for the explanation of the alerts that use them.
//! No decision depends on this, and a contribution that arrives on time costs no memory.

use std::collections::BTreeMap;

use hmesh_correlate::Fact;

use super::Replicas;
use crate::context::Context;
use crate::log::{ChunkId, Position};
use crate::wire::Priority;

/// Far above the mesh's latency plus a log shipper's usual batching.
const LATE_THRESHOLD_MS: i64 = 60_000;
/// About 400 KB.
const MAX_ARRIVALS: usize = 4096;

#[derive(Default)]
pub struct LateArrivals {
    /// For each chunk and Unix second, the offsets that arrived: one bit set for each [`Priority`].
    offsets: BTreeMap<(ChunkId, i64), [u64; 2]>,
    /// Arrivals before this Unix time may have been evicted.
    evicted_before_ms: i64,
}

impl LateArrivals {
    /// Records the late ones of `facts`, which are all in one chunk.
    pub fn record_arrivals(&mut self, facts: &[Fact], priority: Priority, unix_ms: i64) {
        let late_offsets = (facts.iter())
            .filter(|fact| unix_ms.saturating_sub(fact.contribution.time_ms) > LATE_THRESHOLD_MS)
            .fold(0u64, |bits, fact| {
                bits | 1 << Position::from(fact.source).get_offset()
            });
        if late_offsets == 0 {
            return;
        }
        if self.offsets.len() >= MAX_ARRIVALS {
            self.evict_older_half();
        }
        let chunk = Position::from(facts[0].source).get_chunk();
        self.offsets.entry((chunk, unix_ms / 1000)).or_default()[priority as usize] |= late_offsets;
    }

    fn evict_older_half(&mut self) {
        let mut seconds: Vec<i64> = self.offsets.keys().map(|key| key.1).collect();
        let median_second = *seconds.select_nth_unstable(MAX_ARRIVALS / 2).1;
        self.offsets.retain(|key, _| key.1 > median_second);
        self.evicted_before_ms = self.evicted_before_ms.max((median_second + 1) * 1000);
    }

    /// Returns by how many seconds the contribution at `position` with the event time `time_ms` was
    /// late: 0 if it was on time, and `None` if that is unknown. This node has received such
    /// contributions since `subscribed_ms`, so the backlog of earlier events says nothing.
    fn get_delay_seconds(
        &self,
        position: Position,
        time_ms: i64,
        subscribed_ms: i64,
    ) -> Option<u32> {
        let (chunk, bit) = (position.get_chunk(), 1 << position.get_offset());
        let was_subscribed = time_ms >= subscribed_ms;
        let mut arrivals = self.offsets.range((chunk, i64::MIN)..=(chunk, i64::MAX));
        match arrivals.find(|(_, offsets)| offsets.iter().any(|offsets| offsets & bit != 0)) {
            Some((&(_, second), offsets)) => {
                let is_live = offsets[Priority::Live as usize] & bit != 0;
                let is_backlog = offsets[Priority::Backlog as usize] & bit != 0;
                u32::try_from(second - time_ms / 1000)
                    .ok()
                    .filter(|_| is_live || is_backlog && was_subscribed)
            }
            None => (was_subscribed && time_ms + LATE_THRESHOLD_MS >= self.evicted_before_ms)
                .then_some(0),
        }
    }
}

impl Replicas {
    /// Returns by how many seconds the entry at `position`, whose event time is `time_ms`, reached this
    /// node late: 0 if it was on time, and `None` if that is unknown.
    pub fn get_delay_seconds(
        &self,
        context: &Context,
        (position, time_ms): (Position, i64),
    ) -> Option<u32> {
        let elapsed_ms = context.clock_ms - self.sites.get(&position.log.site)?.opened_ms;
        (self.late_arrivals).get_delay_seconds(position, time_ms, context.unix_ms - elapsed_ms)
    }
}

#[cfg(test)]
mod tests {
    use hmesh_correlate::Source;

    use super::*;
    use crate::harness::{SMALL_RULE, START_MS, build_contributions, build_key};

    fn build_fact(sequence: u64) -> Fact {
        Fact {
            contribution: build_contributions(&build_key(SMALL_RULE, "target"), [0]).remove(0),
            source: Source {
                site: 1,
                node: 2,
                log: 3,
                sequence,
            },
        }
    }

    #[test]
    fn the_backlog_from_before_a_subscription_has_no_known_delay() {
        let mut arrivals = LateArrivals::default();
        arrivals.record_arrivals(
            &[build_fact(0)],
            Priority::Live,
            START_MS + LATE_THRESHOLD_MS,
        );
        arrivals.record_arrivals(&[build_fact(1)], Priority::Live, START_MS + 90_000);
        arrivals.record_arrivals(&[build_fact(2)], Priority::Backlog, START_MS + 120_000);
        let list_delays = |subscribed_ms| {
            [0, 1, 2].map(|sequence| {
                arrivals.get_delay_seconds(
                    build_fact(sequence).source.into(),
                    START_MS,
                    subscribed_ms,
                )
            })
        };
        assert_eq!(list_delays(START_MS), [Some(0), Some(90), Some(120)]);
        assert_eq!(list_delays(START_MS + 1), [None, Some(90), None]);
    }

    #[test]
    fn an_evicted_arrival_is_unknown_and_not_on_time() {
        let mut arrivals = LateArrivals::default();
        for index in 0..10_000 {
            arrivals.record_arrivals(
                &[build_fact(index as u64)],
                Priority::Live,
                START_MS + (100 + index) * 1000,
            );
        }
        assert!(arrivals.offsets.len() <= MAX_ARRIVALS);
        let get_delay =
            |sequence| arrivals.get_delay_seconds(build_fact(sequence).source.into(), START_MS, 0);
        assert_eq!([0, 9999].map(get_delay), [None, Some(10_099)]);
    }
}
