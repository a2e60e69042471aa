//! Recognises a log's content under any name, inode and compression.
//!
//! The registry stores these hashes, so their definitions are frozen.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// This many bytes before an offset give its signature.
pub const SIGNATURE_BYTES: u64 = 1024;
/// The first line with a time is sought in this many bytes.
const MAX_HEADER_BYTES: usize = 64 << 10;
/// The last id covers this many bytes after that line, because two logs may start with one message.
const BODY_SAMPLE_BYTES: usize = 1024;
/// No later byte changes an [`Identity`].
pub const HEAD_BYTES: u64 = (MAX_HEADER_BYTES + BODY_SAMPLE_BYTES) as u64;

/// The hash of a prefix of a file.
pub type ContentId = u64;

/// An offset, and the hash of the bytes just before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Checkpoint(pub u64, pub u64);

impl Checkpoint {
    /// Returns the checkpoint of `offset`, at which `bytes` end.
    pub fn new(offset: u64, bytes: &[u8]) -> Self {
        let start = bytes.len().saturating_sub(SIGNATURE_BYTES as usize);
        Self(offset, xxh3_64(&bytes[start..]))
    }

    pub fn get_offset(self) -> u64 {
        self.0
    }
}

impl Default for Checkpoint {
    fn default() -> Self {
        Self::new(0, &[])
    }
}

/// The length and the id of each prefix that a file has so far, the shortest first: its first
/// line, its lines through the first with a time, and [`BODY_SAMPLE_BYTES`] more.
///
/// A line belongs to the longest prefix that ends no later than it does. So its id depends on no
/// later byte, and is the same in every copy that has the line.
#[derive(Clone, Default, PartialEq)]
pub struct Identity {
    prefixes: Vec<(u64, ContentId)>,
}

impl Identity {
    /// `head` is the first [`HEAD_BYTES`] of a file, or all of it.
    pub fn from_head(head: &[u8]) -> Self {
        let header = &head[..head.len().min(MAX_HEADER_BYTES)];
        let max_length = (header.len() == MAX_HEADER_BYTES).then_some(MAX_HEADER_BYTES);
        let mut line_ends = memchr::memchr_iter(b'\n', header).map(|index| index + 1);
        let first_end = line_ends.clone().next().or(max_length);
        let mut line_start = 0;
        let dated_end = line_ends
            .find(|&end| has_time(&header[std::mem::replace(&mut line_start, end)..end]))
            .or(max_length);
        let body_end = dated_end.map(|end| end + BODY_SAMPLE_BYTES);
        let lengths = [first_end, dated_end, body_end].into_iter();
        let prefixes = lengths.map_while(|length| head.get(..length?));
        Self {
            prefixes: Vec::from_iter(prefixes.map(|prefix| (prefix.len() as u64, xxh3_64(prefix)))),
        }
    }

    /// Returns whether no growth of the file can change this.
    pub fn is_complete(&self) -> bool {
        self.prefixes.len() == 3
    }

    pub fn starts_with(&self, earlier: &Self) -> bool {
        self.prefixes.starts_with(&earlier.prefixes)
    }

    pub fn list_ids(&self) -> impl DoubleEndedIterator<Item = ContentId> {
        self.prefixes.iter().map(|(_, id)| *id)
    }

    /// Returns the ids that cover a time. Every rotation of a log may start with the same header.
    pub fn list_dated_ids(&self) -> impl DoubleEndedIterator<Item = ContentId> {
        self.prefixes.iter().skip(1).map(|(_, id)| *id)
    }

    /// Returns the id of the line that ends at `line_end`, and the last offset with that id.
    pub fn find_id(&self, line_end: u64) -> Option<(ContentId, u64)> {
        let count = (self.prefixes).partition_point(|(length, _)| *length <= line_end);
        let last_offset = (self.prefixes.get(count)).map_or(u64::MAX, |(length, _)| length - 1);
        Some((self.prefixes[..count].last()?.1, last_offset))
    }
}

/// Returns whether `line` has a time of day or a Unix time. The parser cannot decide this, because
/// its answer changes with the format and the release. A wrong answer makes logs share an id.
fn has_time(line: &[u8]) -> bool {
    const MIN_EPOCH_DIGITS: usize = 10;
    let is_time_of_day = |bytes: &[u8]| {
        [0, 2, 3, 5, 6].map(|index| bytes[index].is_ascii_digit()) == [true; 5]
            && matches!([bytes[1], bytes[4]], [b':', b':'] | [b'-', b'-'])
    };
    line.windows(7).any(is_time_of_day)
        || (line.split(|byte| !byte.is_ascii_digit()))
            .any(|digits| digits.len() >= MIN_EPOCH_DIGITS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_has_the_same_id_in_every_copy_that_has_it() {
        for start in ["", "#fields a\n#types b\n", &"no time\n".repeat(9000)] {
            let text = format!("{start}{}", "Jan  8 10:00:00 a b: c\n".repeat(100));
            let whole = Identity::from_head(text.as_bytes());
            assert!(whole.is_complete());
            for end in (text.match_indices('\n')).map(|(index, _)| index + 1) {
                let copy = Identity::from_head(&text.as_bytes()[..end]);
                let [actual, expected] = [&copy, &whole].map(|of| of.find_id(end as u64).unwrap());
                assert!(whole.starts_with(&copy) && actual.0 == expected.0, "{end}");
            }
        }
    }

    #[test]
    fn the_ids_of_stored_registries_do_not_change() {
        let text = format!("#v 10.0.19041\n1736330400.5 a\n{:1024}", "");
        let expected = [14, 29, 1053].map(|length| xxh3_64(&text.as_bytes()[..length]));
        assert!(Identity::from_head(text.as_bytes()).list_ids().eq(expected));
        assert!(has_time(b"#open 2027-01-08-10-00-00") && has_time(b"[8/Jan/2027:9:00:00]"));
    }
}
