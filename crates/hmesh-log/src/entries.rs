//! Consecutive log entries in one buffer.

use hmesh_correlate::prefetch_value;
use serde::{Deserialize, Deserializer, Serialize};

use crate::encoding::{put_varint, take_bytes};

/// The size limit of a rule pack entry.
pub const MAX_CONTROL_BYTES: usize = 6 << 20;
/// The size limit of any other entry.
pub const MAX_ENTRY_BYTES: usize = 96 << 10;
const USUAL_OBSERVATION_BYTES: usize = 96;
const CACHE_LINE_BYTES: usize = 64;

/// A sequence of opaque entries, each prefixed with its length as a varint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Entries {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    #[serde(skip)]
    entry_count: u64,
}

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        serde_bytes::deserialize(deserializer).map(Entries::from_bytes)
    }
}

impl<Entry: AsRef<[u8]>> FromIterator<Entry> for Entries {
    fn from_iter<I: IntoIterator<Item = Entry>>(source: I) -> Self {
        let mut entries = Entries::default();
        (source.into_iter()).for_each(|entry| entries.push(entry.as_ref()));
        entries
    }
}

impl Entries {
    /// Returns an empty sequence with room for `observation_count` observations of the usual size.
    pub(crate) fn with_capacity(observation_count: u64) -> Self {
        Entries::from_bytes(Vec::with_capacity(
            observation_count as usize * USUAL_OBSERVATION_BYTES,
        ))
    }

    /// Wraps the result of [`Entries::as_bytes`]. Iteration ends at the first malformed entry.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Entries {
            entry_count: split_entries(&bytes).count() as u64,
            bytes,
        }
    }

    /// Returns the encoded entries. Concatenating two encodings concatenates their entries.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Appends one entry.
    pub fn push(&mut self, entry: &[u8]) {
        self.push_parts([entry]);
    }

    /// Appends the concatenation of `parts` as one entry.
    #[inline]
    pub(crate) fn push_parts<const PART_COUNT: usize>(&mut self, parts: [&[u8]; PART_COUNT]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        put_varint(length as u64, &mut self.bytes);
        self.entry_count += 1;
        for part in parts {
            if !part.is_empty() {
                self.bytes.extend_from_slice(part);
            }
        }
    }

    /// Appends all entries of `other`.
    pub fn append(&mut self, other: &Entries) {
        self.append_encoded(&other.bytes, other.entry_count);
    }

    /// Appends `bytes`, which encode exactly `entry_count` entries.
    pub(crate) fn append_encoded(&mut self, bytes: &[u8], entry_count: u64) {
        self.bytes.extend_from_slice(bytes);
        self.entry_count += entry_count;
    }

    /// Frees the capacity that exceeds the length by more than a quarter.
    pub(crate) fn trim_capacity(&mut self) {
        self.bytes
            .shrink_to(self.bytes.len() + self.bytes.len() / 4);
    }

    /// Starts loading the entries into the processor's cache.
    pub fn prefetch_bytes(&self) {
        self.bytes
            .iter()
            .step_by(CACHE_LINE_BYTES)
            .for_each(prefetch_value);
    }

    /// Iterates over the entries.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        split_entries(&self.bytes).map(|(entry, _)| entry)
    }

    /// Returns the number of entries.
    pub fn count(&self) -> u64 {
        self.entry_count
    }

    /// Keeps the first `entry_count` entries.
    pub fn truncate(&mut self, entry_count: u64) {
        if entry_count < self.entry_count {
            self.bytes.truncate(self.get_byte_offset(entry_count));
            self.entry_count = entry_count;
        }
    }

    /// Returns a copy without the first `entry_count` entries.
    pub fn copy_from(&self, entry_count: u64) -> Entries {
        Entries {
            bytes: self.bytes[self.get_byte_offset(entry_count)..].to_vec(),
            entry_count: self.entry_count.saturating_sub(entry_count),
        }
    }

    pub(crate) fn get_byte_offset(&self, entry_count: u64) -> usize {
        self.iter_ends()
            .take(entry_count as usize)
            .last()
            .unwrap_or(0)
    }

    /// Iterates over the byte offset at which each entry ends.
    pub(crate) fn iter_ends(&self) -> impl Iterator<Item = usize> {
        split_entries(&self.bytes).map(|(_, remainder)| self.bytes.len() - remainder.len())
    }
}

/// Iterates over encoded entries, each with the bytes that follow it.
#[inline]
pub(crate) fn split_entries(mut remainder: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let entry = take_bytes(&mut remainder)?;
        Some((entry, remainder))
    })
}
