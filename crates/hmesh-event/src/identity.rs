//! Event identity: which lines describe the same event.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Event, Field, ValueKind};

/// Distinct lines in one generation of an [`OccurrenceCounter`].
const GENERATION_LINE_COUNT: usize = 1 << 15;

/// Numbers the equal lines of one file. Equal lines have equal timestamps and are therefore close
/// together, so two generations of recent lines suffice. Eviction can only undercount.
#[derive(Default)]
pub(crate) struct OccurrenceCounter {
    current: BTreeMap<u64, u32>,
    previous: BTreeMap<u64, u32>,
}

impl OccurrenceCounter {
    /// Counts `line`, and returns how often it occurred before.
    pub fn count_line(&mut self, line: &str) -> u32 {
        if self.current.len() >= GENERATION_LINE_COUNT {
            self.previous = std::mem::take(&mut self.current);
        }
        let hash = xxh3_64(line.as_bytes());
        let count = self
            .current
            .entry(hash)
            .or_insert_with(|| self.previous.remove(&hash).unwrap_or(0));
        std::mem::replace(count, count.saturating_add(1))
    }
}

/// What identifies an event that has no `event.id`.
#[derive(Clone, Copy)]
pub(crate) enum Content<'a> {
    /// The fields, in any order.
    Fields,
    /// The original log line, and the host that an envelope names if the line itself names none.
    Line { line: &'a str, host: &'a str },
}

/// Hashes what makes `event` the same event wherever it is sent.
pub(crate) fn hash_event(event: &Event<'_>) -> u64 {
    if let Some(id) = event.get_event_id() {
        let seed = xxh3_64_with_seed(id.as_bytes(), event.time_ms.unwrap_or(0) as u64);
        return xxh3_64_with_seed(event.get("host.name").unwrap_or("").as_bytes(), seed);
    }
    match event.content {
        Content::Line { line, host } => {
            xxh3_64_with_seed(host.as_bytes(), xxh3_64(line.as_bytes()))
        }
        // A sum does not depend on key order.
        Content::Fields => event.fields().map(hash_field).fold(0, u64::wrapping_add),
    }
}

fn hash_field(field: Field<'_>) -> u64 {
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

/// Derives the identity of one repeat of one occurrence of the event with `event_hash`.
pub(crate) fn derive_identity(event_hash: u64, occurrence: u32, repeat_index: u32) -> u64 {
    let ordinal = u64::from(occurrence) << 32 | u64::from(repeat_index);
    xxh3_64(&(u128::from(ordinal) << 64 | u128::from(event_hash)).to_le_bytes())
}
