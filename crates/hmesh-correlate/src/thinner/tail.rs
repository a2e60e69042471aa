//! What the two-source test needs to know about a window's withheld events.
//!
//! Another node may hold a copy of every published event. It is then the sole source unless it
//! lacks a withheld one. So the origin publishes its newest withheld events, and a *digest* of the
//! older ones: a contribution without weight, which another node has only if it dropped the same
//! events. Wherever a digest is evidence, so are more than [`FLOOD_EVENT_COUNT`] events. A sole
//! source that lacks only the digest is therefore flooded, and the alert is permitted.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{EventId, FLOOD_EVENT_COUNT, get_event_id};
use crate::{Contribution, DIGEST_MATCHED_RULE, Key};

/// The events that left the tail unpublished since the last release.
struct Dropped {
    /// A sum, so that the order of arrival has no effect.
    hash_sum: u32,
    oldest_ms: i64,
    newest_ms: i64,
}

#[derive(Default)]
pub(super) struct Tail {
    /// The newest withheld events, each with one of its contributions until that is released.
    events: BTreeMap<EventId, Option<Box<Contribution>>>,
    dropped: Option<Dropped>,
}

impl Tail {
    pub fn record_withheld(&mut self, contribution: &Contribution) {
        self.events
            .entry(get_event_id(contribution))
            .or_insert_with(|| Some(Box::new(contribution.clone())));
        if self.events.len() > FLOOD_EVENT_COUNT
            && let Some(((time_ms, fingerprint), Some(_))) = self.events.pop_first()
        {
            let dropped = self.dropped.get_or_insert(Dropped {
                hash_sum: 0,
                oldest_ms: time_ms,
                newest_ms: time_ms,
            });
            let hash = xxh3_64_with_seed(&time_ms.to_le_bytes(), fingerprint.into());
            dropped.hash_sum = dropped.hash_sum.wrapping_add(hash as u32);
            dropped.oldest_ms = dropped.oldest_ms.min(time_ms);
            dropped.newest_ms = dropped.newest_ms.max(time_ms);
        }
    }

    /// Returns whether an unpublished event has a time of at least `start_ms`.
    pub fn has_unpublished_from(&self, start_ms: i64) -> bool {
        (self.events.range((start_ms, 0)..)).any(|(_, withheld)| withheld.is_some())
            || (self.dropped.as_ref()).is_some_and(|dropped| dropped.newest_ms >= start_ms)
    }

    /// Returns the unpublished events, and the digest at the oldest and the newest dropped time:
    /// every timespan that contains a dropped event contains one of those two.
    pub fn release_contributions(&mut self, key: &Key) -> impl Iterator<Item = Contribution> {
        let digests = self.dropped.take().map(|dropped| {
            [dropped.oldest_ms, dropped.newest_ms].map(|time_ms| Contribution {
                key: key.clone(),
                matched_rule: DIGEST_MATCHED_RULE,
                time_ms,
                fingerprint: dropped.hash_sum,
                value: Default::default(),
            })
        });
        (self.events.values_mut().filter_map(Option::take))
            .map(|contribution| *contribution)
            .chain(digests.into_iter().flatten())
    }
}
