//! An entity's events over time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hmesh_correlate::Fact;
use hmesh_log::{Position, Stream};
use hmesh_verdict::alert::Timestamp;
use serde::{Deserialize, Serialize};

const BUCKET_COUNT: i64 = 60;
/// A node may withhold a key's events once it has had this many within a timespan.
const FLOOD_EVENT_COUNT: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Timeline {
    start: Timestamp,
    bucket_ms: i64,
    event_counts: Vec<u64>,
    /// Whether each bucket may have events that a flooded node has withheld. Its count is then no rate.
    #[serde(default)]
    thinned: Vec<bool>,
}

impl Timeline {
    /// Counts the ascending `times_ms` in buckets of whole seconds.
    pub fn build(times_ms: &[i64], thinned_periods: &[RangeInclusive<i64>]) -> Option<Self> {
        let (first_ms, last_ms) = (*times_ms.first()?, *times_ms.last()?);
        let bucket_ms = ((last_ms - first_ms) / BUCKET_COUNT / 1000 + 1) * 1000;
        let start_ms = last_ms + 1 - bucket_ms * BUCKET_COUNT;
        let get_index =
            |time_ms: i64| ((time_ms.clamp(first_ms, last_ms) - start_ms) / bucket_ms) as usize;
        let mut timeline = Self {
            start: Timestamp(start_ms),
            bucket_ms,
            event_counts: vec![0; BUCKET_COUNT as usize],
            thinned: vec![false; BUCKET_COUNT as usize],
        };
        for time_ms in times_ms {
            timeline.event_counts[get_index(*time_ms)] += 1;
        }
        for period in thinned_periods {
            timeline.thinned[get_index(*period.start())..=get_index(*period.end())].fill(true);
        }
        Some(timeline)
    }
}

/// Returns the periods in which a node may have withheld events between the `facts` of one key.
pub fn find_thinned_periods(facts: &[Fact], timespan_ms: i64) -> Vec<RangeInclusive<i64>> {
    // Whether each event was published from a flood, by node and event.
    let mut events_by_node = BTreeMap::<_, BTreeMap<(i64, u32), bool>>::new();
    for fact in facts {
        let events = events_by_node.entry(fact.source.node).or_default();
        let event = (fact.contribution.time_ms, fact.contribution.fingerprint);
        *events.entry(event).or_default() |=
            Position::from(fact.source).log.stream == Stream::Flood;
    }
    let mut periods = Vec::new();
    for events in events_by_node.into_values() {
        let times_ms = Vec::from_iter(events.keys().map(|event| event.0));
        for (index, is_flooded) in events.into_values().enumerate() {
            let time_ms = times_ms[index];
            let find_recent = |distance| {
                Some(times_ms[index.checked_sub(distance)?])
                    .filter(|earlier_ms| time_ms - earlier_ms < timespan_ms)
            };
            if is_flooded || find_recent(FLOOD_EVENT_COUNT - 1).is_some() {
                periods.push(find_recent(1).unwrap_or(time_ms)..=time_ms);
            }
        }
    }
    periods
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::build_position;

    #[test]
    fn the_gaps_between_a_flood_s_published_events_are_thinned_and_a_later_pause_is_not() {
        let build_fact = |time_seconds: i64, stream| {
            let (mut fact, mut position) = (Fact::default(), build_position(0));
            position.log.stream = stream;
            (fact.source, fact.contribution.time_ms) = (position.into(), time_seconds * 1000);
            fact
        };
        let mut facts = Vec::from_iter((0..64).map(|second| build_fact(second, Stream::Evidence)));
        facts.extend([300, 600].map(|second| build_fact(second, Stream::Flood)));
        facts.push(build_fact(3599, Stream::Evidence));
        let times_ms = Vec::from_iter(facts.iter().map(|fact| fact.contribution.time_ms));
        let timeline = Timeline::build(&times_ms, &find_thinned_periods(&facts, 600_000)).unwrap();
        let indexes = (0..60).filter(|index| timeline.thinned[*index]);
        assert_eq!(Vec::from_iter(indexes), Vec::from_iter(1..=10));
        assert!(find_thinned_periods(&facts[..63], 600_000).is_empty());
    }
}
