//! Summarizing the events that this node has acknowledged for one key, whether published or withheld.

use std::collections::BTreeSet;

use hmesh_api::{EventSummary, SummaryQuery};
use hmesh_correlate::EventId;

use crate::encoding::compute_hash;

const MAX_LISTED_EVENTS: usize = 512;
/// The limit for one millisecond, which cannot be divided. Many logs date their events in whole seconds.
const MAX_SIMULTANEOUS_EVENTS: usize = 8192;

pub struct SummaryBuilder {
    pub query: SummaryQuery,
    pub summary: EventSummary,
    published: BTreeSet<EventId>,
}

impl SummaryBuilder {
    pub fn new(query: SummaryQuery, published: BTreeSet<EventId>) -> Self {
        let mut builder = Self {
            summary: EventSummary {
                events: query.is_listed.then(BTreeSet::new),
                ..EventSummary::default()
            },
            query,
            published: BTreeSet::new(),
        };
        published.iter().for_each(|event| builder.add_event(*event));
        builder.published = published;
        builder
    }

    /// Adds `event`, unless it is outside the query's times or among the published ones.
    pub fn add_event(&mut self, event: EventId) {
        let (query, summary) = (&self.query, &mut self.summary);
        if !query.times.contains(&event.time_ms) || self.published.contains(&event) {
            return;
        }
        summary.event_count += 1;
        summary.newest_ms = summary.newest_ms.max(Some(event.time_ms));
        if Some(event.time_ms) > query.settled_ms {
            return;
        }
        let digest = (summary
            .digests
            .entry(event.time_ms.div_euclid(query.slice_ms)))
        .or_default();
        *digest = digest.wrapping_add(compute_hash(&event));
        let limit = match query.times.end - query.times.start {
            1 => MAX_SIMULTANEOUS_EVENTS,
            _ => MAX_LISTED_EVENTS,
        };
        (summary.events).take_if(|events| events.insert(event) && events.len() > limit);
    }
}
