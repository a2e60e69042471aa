//! The header of every entry of an evidence log, in all releases.
//!
//! Little-endian: 8 bytes that depend on the kind, the fingerprint (4), the event time (8) and the
//! kind (1). Kinds up to 128 are the contributions of release 0.1.

/// The size limit of an entry of an evidence log.
pub const MAX_EVIDENCE_BYTES: usize = hmesh_correlate::MAX_OBSERVATION_BYTES;
pub(crate) const HEADER_BYTES: usize = 21;
pub(crate) const OBSERVATION_KIND: u8 = 129;
/// An observation with a [`hmesh_correlate::AlertLink`]. Earlier releases must not take it for an event of its origin.
pub(crate) const ALERT_EVIDENCE_KIND: u8 = 130;
/// Times from a peer must lie within this distance of 1970 (about 4,400 years).
const TIME_LIMIT_MS: i64 = 1 << 47;

/// Whether `time_ms` is small enough for all time arithmetic.
pub fn is_valid_time(time_ms: i64) -> bool {
    (-TIME_LIMIT_MS..TIME_LIMIT_MS).contains(&time_ms)
}

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub prefix: [u8; 8],
    pub fingerprint: u32,
    pub time_ms: i64,
    pub kind: u8,
}

impl Header {
    /// Returns the header of `entry`, and the bytes that follow it.
    #[inline]
    pub fn split(entry: &[u8]) -> Option<(Header, &[u8])> {
        let (prefix, body) = entry.split_first_chunk()?;
        let (fingerprint, body) = body.split_first_chunk()?;
        let (time, body) = body.split_first_chunk()?;
        let (kind, body) = body.split_first()?;
        let header = Header {
            prefix: *prefix,
            fingerprint: u32::from_le_bytes(*fingerprint),
            time_ms: i64::from_le_bytes(*time),
            kind: *kind,
        };
        (is_valid_time(header.time_ms) && entry.len() <= MAX_EVIDENCE_BYTES)
            .then_some((header, body))
    }

    #[inline]
    pub fn encode(self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; _];
        bytes[..8].copy_from_slice(&self.prefix);
        bytes[8..12].copy_from_slice(&self.fingerprint.to_le_bytes());
        bytes[12..20].copy_from_slice(&self.time_ms.to_le_bytes());
        bytes[20] = self.kind;
        bytes
    }
}

/// Returns the event time of an evidence entry of any kind, or `None` if its header is invalid.
#[inline]
pub fn get_event_time(entry: &[u8]) -> Option<i64> {
    Header::split(entry).map(|(header, _)| header.time_ms)
}

/// Whether only a later release can derive facts from `entry`.
#[inline]
pub fn is_unknown_kind(entry: &[u8]) -> bool {
    Header::split(entry).is_some_and(|(header, _)| header.kind > ALERT_EVIDENCE_KIND)
}
