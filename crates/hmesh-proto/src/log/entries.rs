//! Consecutive log entries in one buffer.

use serde::{Deserialize, Serialize};

const USUAL_CONTRIBUTION_BYTES: usize = 36;

/// A sequence of opaque entries, each prefixed with its length as a varint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries(#[serde(with = "serde_bytes")] Vec<u8>);

impl Entries {
    /// Returns an empty sequence with room for `contribution_count` contributions of the usual size.
    pub(crate) fn with_capacity(contribution_count: u64) -> Self {
        Entries(Vec::with_capacity(
            contribution_count as usize * USUAL_CONTRIBUTION_BYTES,
        ))
    }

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
        self.push_parts([entry]);
    }

    /// Appends the concatenation of `parts` as one entry.
    #[inline]
    pub(crate) fn push_parts<const PART_COUNT: usize>(&mut self, parts: [&[u8]; PART_COUNT]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        crate::encoding::encode_into(&length, &mut self.0);
        for part in parts {
            if !part.is_empty() {
                self.0.extend_from_slice(part);
            }
        }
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
        self.0.truncate(self.get_byte_offset(entry_count));
    }

    /// Returns a copy without the first `entry_count` entries.
    pub fn copy_from(&self, entry_count: u64) -> Entries {
        Entries(self.0[self.get_byte_offset(entry_count)..].to_vec())
    }

    fn get_byte_offset(&self, entry_count: u64) -> usize {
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
#[inline]
pub(super) fn split_entries(mut remainder: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let entry;
        (entry, remainder) = match remainder {
            [length @ ..0x80, rest @ ..] => rest.split_at_checked(usize::from(*length))?,
            _ => postcard::take_from_bytes(remainder).ok()?,
        };
        Some((entry, remainder))
    })
}
