//! Consecutive log entries in one buffer.

use serde::{Deserialize, Serialize};

/// A sequence of opaque entries, each prefixed with its length as a varint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries(#[serde(with = "serde_bytes")] Vec<u8>);

impl Entries {
    /// Wraps the result of [`Entries::as_bytes`]. Iteration ends at the first malformed entry.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Entries(bytes)
    }

    /// Returns the encoded entries. Concatenating two encodings concatenates their entries.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Appends one entry.
    pub fn push(&mut self, entry: &[u8]) {
        crate::encoding::encode_into(serde_bytes::Bytes::new(entry), &mut self.0);
    }

    /// Appends all entries of `other`.
    pub fn append(&mut self, other: &Entries) {
        self.0.extend_from_slice(&other.0);
    }

    /// Iterates over the entries.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        split_entries(&self.0).map(|(entry, _)| entry)
    }

    /// Counts the entries, in linear time.
    pub fn count(&self) -> u64 {
        self.iter().count() as u64
    }

    /// Keeps the first `entry_count` entries.
    pub fn truncate(&mut self, entry_count: u64) {
        self.0.truncate(self.get_offset(entry_count));
    }

    /// Returns a copy without the first `entry_count` entries.
    pub fn copy_from(&self, entry_count: u64) -> Entries {
        Entries(self.0[self.get_offset(entry_count)..].to_vec())
    }

    fn get_offset(&self, entry_count: u64) -> usize {
        self.iter_ends()
            .take(entry_count as usize)
            .last()
            .unwrap_or(0)
    }

    /// Iterates over the byte offset at which each entry ends.
    pub(super) fn iter_ends(&self) -> impl Iterator<Item = usize> {
        split_entries(&self.0).map(|(_, remainder)| self.0.len() - remainder.len())
    }
}

/// Iterates over encoded entries, each with the bytes that follow it.
pub(super) fn split_entries(mut remainder: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let entry;
        (entry, remainder) = postcard::take_from_bytes(remainder).ok()?;
        Some((entry, remainder))
    })
}
