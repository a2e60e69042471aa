//! Summarizing the events that this node has acknowledged for one key, whether published or withheld.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use hmesh_api::{EventSummary, SummaryQuery};
use hmesh_correlate::EventId;

use crate::encoding::compute_hash;

const MAX_LISTED_EVENTS: usize = 512;
/// A range is divided into at most this many slices.
const SLICE_FAN_OUT: i64 = 32;

/// Returns the length of the slices of a range of `range_length` milliseconds or fingerprints.
pub fn compute_slice_length(range_length: i64) -> i64 {
    let mut slice_length = 1;
    while slice_length * SLICE_FAN_OUT < range_length {
        slice_length *= SLICE_FAN_OUT;
    }
    slice_length
}

pub struct SummaryBuilder {
    pub query: SummaryQuery,
    pub summary: EventSummary,
    published: BTreeSet<EventId>,
    fingerprints: RangeInclusive<u32>,
}

impl SummaryBuilder {
    /// The first and last of `bounds`, if any, limit the fingerprints of a query of one millisecond.
    pub fn new(
        query: SummaryQuery,
        bounds: &BTreeSet<EventId>,
        published: BTreeSet<EventId>,
    ) -> Self {
        let fingerprints = bounds.iter().map(|event| event.fingerprint);
        let fingerprints =
            fingerprints.clone().min().unwrap_or(0)..=fingerprints.max().unwrap_or(u32::MAX);
        let mut builder = Self {
            summary: EventSummary {
                events: query.is_listed.then(BTreeSet::new),
                ..EventSummary::default()
            },
            query,
            published: BTreeSet::new(),
            fingerprints,
        };
        published.iter().for_each(|event| builder.add_event(*event));
        builder.published = published;
        builder
    }

    /// Adds `event`, unless it is outside the query's ranges or among the published ones.
    pub fn add_event(&mut self, event: EventId) {
        let (query, summary) = (&self.query, &mut self.summary);
        if !query.times.contains(&event.time_ms)
            || !self.fingerprints.contains(&event.fingerprint)
            || self.published.contains(&event)
        {
            return;
        }
        summary.event_count += 1;
        summary.newest_ms = summary.newest_ms.max(Some(event.time_ms));
        if Some(event.time_ms) > query.settled_ms {
            return;
        }
        // Many logs date their events in whole seconds, so one millisecond is divided by fingerprint.
        let index = match query.times.end - query.times.start {
            1 => {
                i64::from(event.fingerprint)
                    / compute_slice_length(
                        i64::from(self.fingerprints.end() - self.fingerprints.start()) + 1,
                    )
            }
            _ => event.time_ms.div_euclid(query.slice_ms),
        };
        let digest = summary.digests.entry(index).or_default();
        *digest = digest.wrapping_add(compute_hash(&event));
        (summary.events).take_if(|events| events.insert(event) && events.len() > MAX_LISTED_EVENTS);
    }
}
