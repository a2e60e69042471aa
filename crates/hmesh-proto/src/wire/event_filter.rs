//! A Bloom filter of some of the flooded events that one node has acknowledged.

use std::collections::BTreeSet;

use hmesh_correlate::EventId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAX_HASH_COUNT: usize = 16;

/// A random number for each run of the origin, and the index of the filter in that run.
pub type FilterId = (u32, u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventFilter {
    pub id: FilterId,
    oldest_ms: i64,
    newest_ms: i64,
    /// With 0, the filter matches every event in its time range.
    hash_count: u8,
    bits: ByteBuf,
}

impl EventFilter {
    /// The limit of the bit array.
    pub const MAX_BIT_BYTES: usize = 3072;
    /// An upper bound of the encoded size of the other fields.
    const HEADER_BYTES: usize = 40;

    /// Returns a filter that matches every event from `oldest_ms` to `newest_ms`.
    pub fn from_times(id: FilterId, oldest_ms: i64, newest_ms: i64) -> Self {
        Self {
            id,
            oldest_ms,
            newest_ms,
            hash_count: 0,
            bits: ByteBuf::new(),
        }
    }

    /// Returns a filter of `events`, which are sorted and not empty, with at most `byte_count` bytes of bits.
    pub fn from_events(id: FilterId, events: &[EventId], byte_count: usize) -> Self {
        let mut filter = Self::from_times(id, events[0].time_ms, events[events.len() - 1].time_ms);
        // The optimum is ln 2 times the bits per event.
        filter.hash_count = (byte_count * 8 * 7 / 10 / events.len()).min(MAX_HASH_COUNT) as u8;
        if filter.hash_count > 0 {
            filter.bits.resize(byte_count, 0);
            for event in events {
                for index in filter.iter_bit_indexes(*event) {
                    filter.bits[index / 8] |= 1 << (index % 8);
                }
            }
        }
        filter
    }

    pub fn is_valid(&self) -> bool {
        self.oldest_ms <= self.newest_ms
            && usize::from(self.hash_count) <= MAX_HASH_COUNT
            && (usize::from(self.hash_count > 0)..=Self::MAX_BIT_BYTES).contains(&self.bits.len())
    }

    pub fn get_size_bytes(&self) -> usize {
        Self::HEADER_BYTES + self.bits.len()
    }

    fn iter_bit_indexes(&self, event: EventId) -> impl Iterator<Item = usize> + use<> {
        let bytes = ((event.time_ms as u128) << 32 | u128::from(event.fingerprint)).to_le_bytes();
        let bit_count = 8 * self.bits.len() as u64;
        (0..u64::from(self.hash_count))
            .map(move |seed| (xxh3_64_with_seed(&bytes, seed) % bit_count) as usize)
    }

    /// Iterates over the `events` that this valid filter may contain.
    pub fn iter_matches(&self, events: &BTreeSet<EventId>) -> impl Iterator<Item = EventId> {
        let [first, last] =
            [(self.oldest_ms, 0), (self.newest_ms, u32::MAX)].map(|(time_ms, fingerprint)| {
                EventId {
                    time_ms,
                    fingerprint,
                }
            });
        events.range(first..=last).copied().filter(|event| {
            (self.iter_bit_indexes(*event))
                .all(|index| self.bits[index / 8] >> (index % 8) & 1 == 1)
        })
    }
}
