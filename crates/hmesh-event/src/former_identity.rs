//! The identity that a line had before its own time was read.

use crate::fingerprint::{Content, compute_fingerprint};

/// What dated and identified a line without a pack's parser, or in release 0.1.
#[derive(Clone, Copy)]
pub(crate) struct FormerDating<'a> {
    pub time_ms: i64,
    /// `None` if only the time has changed.
    pub content: Option<Content<'a>>,
}

/// The time and the fingerprints under which an event may have been logged already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FormerIdentity {
    /// The time of the line's header or shipper.
    pub time_ms: i64,
    pub(crate) content_hash: u64,
    /// The event's number among the equal lines of its present time. Those may have had different
    /// times, so its former number can be lower.
    pub occurrence: u32,
}

impl FormerIdentity {
    /// Returns the fingerprint that the equal line number `occurrence` had.
    pub fn get_fingerprint(&self, occurrence: u32) -> u32 {
        compute_fingerprint(self.content_hash, occurrence.into())
    }

    /// Returns the text that the event's log entry carries: the time, the hash of the content and the
    /// occurrence, in hexadecimal. The format is frozen.
    pub fn encode_mark(&self) -> String {
        let (time_ms, occurrence) = (self.time_ms, self.occurrence);
        format!("{time_ms:x} {:x} {occurrence:x}", self.content_hash)
    }

    /// Reverses [`Self::encode_mark`].
    pub fn decode_mark(mark: &str) -> Option<Self> {
        let mut numbers = (mark.split(' ')).map(|text| u64::from_str_radix(text, 16).ok());
        Some(Self {
            time_ms: numbers.next()??.cast_signed(),
            content_hash: numbers.next()??,
            occurrence: numbers.next()??.try_into().ok()?,
        })
    }
}
