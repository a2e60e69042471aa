//! Event identity: which lines describe the same event.
//!
//! Fingerprints are stored in signed logs and compared across releases, so these hashes are frozen.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bumpalo::Bump;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::event::find_values;
use crate::history::hash_key;
use crate::syslog::skip_uptime;
use crate::{Field, ValueKind};

/// Relays truncate long messages at different lengths, so only this many bytes are compared.
const MAX_COMPARED_BYTES: usize = 512;
/// Distinct lines in one generation of an [`OccurrenceCounter`].
const GENERATION_LINE_COUNT: usize = 1 << 15;

/// What identifies an event, together with its time.
#[derive(Clone, Copy)]
pub(crate) enum Content<'a> {
    /// The fields of a JSON document as they were sent.
    Document(&'a [Field<'a>]),
    /// A log line without its headers. `pid` is empty unless the program is sshd.
    Message { text: &'a str, pid: &'a str },
    /// A record of the Windows event log. `computer` is a first label, and both names are in lower case.
    WindowsEvent {
        computer: &'a str,
        channel: &'a str,
        record_id: u64,
    },
}

impl<'a> Content<'a> {
    /// Returns the document whose only field is `name`.
    pub fn from_field(name: &'a str, value: &'a str, arena: &'a Bump) -> Self {
        Self::Document(arena.alloc([Field {
            name,
            value,
            kind: ValueKind::String,
            array_path: 0,
        }]))
    }

    /// Returns the `event.id` of a document, unless it is missing or empty.
    fn get_event_id(self) -> Option<&'a str> {
        let Self::Document(fields) = self else {
            return None;
        };
        find_values(fields, "event.id")
            .next()
            .filter(|id| !id.is_empty())
    }

    /// Returns whether the event has an id, so that an equal line of one file is a copy.
    pub fn has_id(self) -> bool {
        matches!(self, Self::WindowsEvent { .. }) || self.get_event_id().is_some()
    }

    pub fn compute_hash(self) -> u64 {
        match (self, self.get_event_id()) {
            (Self::Document(fields), Some(id)) => {
                let host = find_values(fields, "host.name").next().unwrap_or("");
                xxh3_64_with_seed(host.as_bytes(), xxh3_64(id.as_bytes()))
            }
            // A sum does not depend on key order.
            (Self::Document(fields), None) => {
                // A Windows record is complete under `winlog`. The rest describes the shipper.
                let is_winlog = find_values(fields, "winlog.record_id").next().is_some();
                let is_content = |field: &&Field<'_>| match is_winlog {
                    true => field.name.starts_with("winlog."),
                    false => !is_shipper_field(field.name),
                };
                let hashes = fields.iter().filter(is_content).map(hash_field);
                hashes.fold(0, u64::wrapping_add)
            }
            (
                Self::WindowsEvent {
                    computer,
                    channel,
                    record_id,
                },
                _,
            ) => combine_hash(hash_key(&[computer, channel]), record_id),
            (Self::Message { text, pid }, _) => {
                xxh3_64_with_seed(pid.as_bytes(), hash_message(text))
            }
        }
    }
}

/// Returns whether a shipper may give the field `name` another value when it reads a record again.
fn is_shipper_field(name: &str) -> bool {
    matches!(
        name,
        "event.created"
            | "event.ingested"
            | "agent.ephemeral_id"
            | "agent.version"
            | "beat.version"
            | "ecs.version"
            | "@metadata.version"
            | "EventReceivedTime"
            | crate::OBSERVED_TIME_FIELD
    )
}

fn hash_field(field: &Field<'_>) -> u64 {
    let seed = xxh3_64_with_seed(
        field.name.as_bytes(),
        u64::from(field.array_path) << 8 | field.kind as u64,
    );
    // A relay may write 1.0 as 1. Above 2^53, different integers share one f64.
    if field.kind == ValueKind::Number
        && let Ok(number) = field.value.parse::<f64>()
        && number.abs() < (1u64 << 53) as f64
    {
        return xxh3_64_with_seed(&number.to_le_bytes(), seed);
    }
    xxh3_64_with_seed(field.value.as_bytes(), seed)
}

/// Hashes `message` without the characters that shippers add, remove or escape.
fn hash_message(message: &str) -> u64 {
    let (mut normalized, mut length) = ([0; MAX_COMPARED_BYTES], 0);
    let mut bytes = skip_uptime(message).as_bytes();
    while length < MAX_COMPARED_BYTES {
        bytes = match bytes {
            [] => break,
            [..=b' ' | b':' | 0x7f, rest @ ..]
            | [b'#', b'0', b'0'..=b'9', b'0'..=b'9', rest @ ..]
            // A C1 control character and the byte order mark, in UTF-8.
            | [0xc2, 0x80..=0x9f, rest @ ..]
            | [0xef, 0xbb, 0xbf, rest @ ..] => rest,
            [byte, rest @ ..] => {
                normalized[length] = *byte;
                length += 1;
                rest
            }
        };
    }
    xxh3_64(&normalized[..length])
}

/// Hashes `content_hash` together with `number`, which is a time or an occurrence number.
pub(crate) fn combine_hash(content_hash: u64, number: u64) -> u64 {
    xxh3_64(&(u128::from(number) << 64 | u128::from(content_hash)).to_le_bytes())
}

/// Returns the fingerprint of the equal line number `occurrence` of one second.
pub(crate) fn compute_fingerprint(content_hash: u64, occurrence: u64) -> u32 {
    combine_hash(content_hash, occurrence) as u32
}

/// The identity of a line's first event within its second.
#[derive(Clone, Copy)]
pub(crate) struct Occurrence {
    pub content_hash: u64,
    /// The number of equal events that precede it in its log.
    pub number: u32,
    /// Whether `number` may be too low, because other lines of that time have been evicted.
    pub follows_eviction: bool,
}

#[derive(Default)]
struct Generation {
    counts: BTreeMap<u64, u32>,
    times_ms: Option<RangeInclusive<i64>>,
}

/// Numbers the equal lines of one file. Equal lines have equal timestamps and are therefore close
/// together, so two generations of recent lines suffice. Eviction can only undercount.
#[derive(Default)]
pub(crate) struct OccurrenceCounter {
    current: Generation,
    previous: Generation,
    /// The times of the generation that was evicted last.
    evicted_times_ms: Option<RangeInclusive<i64>>,
}

impl OccurrenceCounter {
    /// Counts `repeat_count` occurrences of `hash` at `time_ms`, and returns how many preceded them.
    pub fn add_occurrences(&mut self, hash: u64, time_ms: i64, repeat_count: u32) -> u32 {
        if self.current.counts.len() >= GENERATION_LINE_COUNT {
            let evicted = std::mem::replace(&mut self.previous, std::mem::take(&mut self.current));
            self.evicted_times_ms = evicted.times_ms;
        }
        let Generation { counts, times_ms } = &mut self.current;
        let (oldest_ms, newest_ms) =
            (times_ms.take()).map_or((time_ms, time_ms), RangeInclusive::into_inner);
        *times_ms = Some(oldest_ms.min(time_ms)..=newest_ms.max(time_ms));
        let count =
            (counts.entry(hash)).or_insert_with(|| self.previous.counts.remove(&hash).unwrap_or(0));
        std::mem::replace(count, count.saturating_add(repeat_count))
    }

    /// Returns whether the last eviction may have removed a line of `time_ms`.
    pub fn has_evicted(&self, time_ms: i64) -> bool {
        (self.evicted_times_ms.as_ref()).is_some_and(|times_ms| times_ms.contains(&time_ms))
    }
}
