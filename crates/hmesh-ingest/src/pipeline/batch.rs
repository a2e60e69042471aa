//! A buffer of records, and the ways of finding their boundaries.

use std::net::IpAddr;
use std::ops::Range;

use bytes::Bytes;
use hmesh_event::Parser;
use hmesh_runtime::driver::get_unix_ms;
use serde::de::IgnoredAny;
use xxhash_rust::xxh3::xxh3_64;

/// Bounds the index of an array. 16 MiB hold fewer events that have a timestamp.
const MAX_ARRAY_ELEMENTS: usize = 1 << 20;

/// Records that are acknowledged together.
#[derive(Clone)]
pub struct Batch {
    /// When the batch was complete, in Unix time.
    pub received_ms: i64,
    bytes: Bytes,
    framing: Framing,
    /// The sender of each record. It is empty if they all have one.
    senders: std::vec::IntoIter<u64>,
}

#[derive(Clone)]
enum Framing {
    /// A JSON array or lines. The first read decides, so that a worker does the scan.
    Undetermined,
    Lines {
        offset: usize,
    },
    Ranges(std::vec::IntoIter<Range<u32>>),
}

impl Batch {
    fn new(bytes: Bytes, framing: Framing) -> Self {
        Self {
            received_ms: get_unix_ms(),
            bytes,
            framing,
            senders: Default::default(),
        }
    }

    /// Each line is a record.
    pub fn from_lines(bytes: Bytes) -> Self {
        Self::new(bytes, Framing::Lines { offset: 0 })
    }

    /// If all of `bytes` is one JSON array that starts with an object, each element is a record.
    /// Otherwise each line is.
    pub fn from_request_body(bytes: Bytes) -> Self {
        Self::new(bytes, Framing::Undetermined)
    }

    /// Returns the size of the whole buffer.
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the whole buffer. Except in a JSON array, a newline follows each record.
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Previews the remaining records for `parser`. See [`Parser::create_preview`].
    pub fn preview_records(&self, parser: &Parser) {
        if let Some(mut preview) = parser.create_preview(&self.bytes) {
            self.clone().replay_records(&mut preview);
        }
    }

    /// Updates the state of `parser` with the remaining records, and discards their events.
    pub fn replay_records(mut self, parser: &mut Parser) {
        while let Some(record) = self.read_record(parser) {
            parser.replay_line(record);
        }
    }

    /// Returns the next record, which may be blank, and gives `parser` its sender.
    #[inline]
    pub fn read_record(&mut self, parser: &mut Parser) -> Option<&[u8]> {
        if let Some(sender) = self.senders.next() {
            parser.set_sender(sender);
        }
        self.next_record()
    }

    /// Returns the next record, which may be blank.
    fn next_record(&mut self) -> Option<&[u8]> {
        match &mut self.framing {
            Framing::Undetermined => {
                self.framing = match split_json_array(&self.bytes) {
                    Some(ranges) => Framing::Ranges(ranges.into_iter()),
                    None => Framing::Lines { offset: 0 },
                };
                self.next_record()
            }
            Framing::Lines { offset } => {
                let rest = self.bytes.get(*offset..).filter(|rest| !rest.is_empty())?;
                let length = memchr::memchr(b'\n', rest).unwrap_or(rest.len());
                *offset += length + 1;
                Some(&rest[..length])
            }
            Framing::Ranges(ranges) => ranges
                .next()
                .map(|range| &self.bytes[range.start as usize..range.end as usize]),
        }
    }
}

/// Collects records that may contain newlines.
#[derive(Default)]
pub struct BatchBuilder {
    bytes: Vec<u8>,
    ranges: Vec<Range<u32>>,
    senders: Vec<u64>,
}

impl BatchBuilder {
    /// Makes room for further records of `byte_count` bytes in all.
    pub fn reserve_bytes(&mut self, byte_count: usize) {
        self.bytes.reserve(byte_count);
    }

    pub fn push_record(&mut self, record: &[u8]) {
        if !record.is_empty() {
            let start = self.bytes.len() as u32;
            self.bytes.extend_from_slice(record);
            self.ranges.push(start..self.bytes.len() as u32);
            self.bytes.push(b'\n');
        }
    }

    /// Adds `record` to a batch in which every record has its own `sender`.
    pub fn push_datagram(&mut self, record: &[u8], sender: IpAddr) {
        self.push_record(record);
        let hash = match sender {
            IpAddr::V4(address) => xxh3_64(&address.octets()),
            IpAddr::V6(address) => xxh3_64(&address.octets()),
        };
        self.senders.resize(self.ranges.len(), hash);
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_record_count(&self) -> usize {
        self.ranges.len()
    }

    /// Returns the records so far, and leaves the builder empty.
    pub fn take_batch(&mut self) -> Batch {
        let Self {
            bytes,
            ranges,
            senders,
        } = std::mem::take(self);
        Batch {
            senders: senders.into_iter(),
            ..Batch::new(bytes.into(), Framing::Ranges(ranges.into_iter()))
        }
    }
}

fn split_json_array(body: &[u8]) -> Option<Vec<Range<u32>>> {
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let mut rest = text
        .trim_ascii_start()
        .strip_prefix(b"[")?
        .trim_ascii_start();
    let mut ranges = Vec::new();
    if !rest.starts_with(b"{") {
        return (rest.trim_ascii_end() == b"]").then_some(ranges);
    }
    while ranges.len() < MAX_ARRAY_ELEMENTS {
        let mut values = serde_json::Deserializer::from_slice(rest).into_iter::<IgnoredAny>();
        values.next()?.ok()?;
        let (start, length) = (body.len() - rest.len(), values.byte_offset());
        ranges.push(start as u32..(start + length) as u32);
        match rest[length..].trim_ascii_start() {
            [b',', tail @ ..] => rest = tail.trim_ascii_start(),
            tail => return (tail.trim_ascii_end() == b"]").then_some(ranges),
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_body(body: &'static str) -> Vec<String> {
        let mut batch = Batch::from_request_body(body.into());
        std::iter::from_fn(|| Some(String::from_utf8_lossy(batch.next_record()?).into_owned()))
            .collect()
    }

    #[test]
    fn an_array_is_split_into_its_elements() {
        assert_eq!(
            split_body("\u{feff}[\r\n {\"a\":\n\"],\"} , 7,{}]\n"),
            ["{\"a\":\n\"],\"}", "7", "{}"]
        );
        assert!(split_body("[ ]\n").is_empty());
    }

    #[test]
    fn a_body_that_only_starts_like_an_array_is_split_into_lines() {
        assert_eq!(split_body("[{}]\n{}"), ["[{}]", "{}"]);
        assert_eq!(
            split_body("[12.5] kernel\n\nlast\n"),
            ["[12.5] kernel", "", "last"]
        );
        assert_eq!(split_body("[{},\n{}"), ["[{},", "{}"]);
    }
}
