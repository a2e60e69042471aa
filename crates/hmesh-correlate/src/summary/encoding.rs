//! The bytes of summaries: on the wire, in a holder's files, and in an owner's memory.
//!
//! All integers are varints.
//!
//! | unit | fields |
//! | --- | --- |
//! | batch | any number of records |
//! | record | entity length × 4 + whether the generation differs from the previous record's × 2 + whether the day does; that day; that generation; the entity; body length; body |
//! | body | entries in ascending order |
//! | entry | difference of its counter × 8 + whether its slice differs × 4 + kind; that slice; content |
//!
//! The content of kind 0 is an integer amount, and that of kind 1 a value. Kind 2 has the reversed
//! bytes of an `f64`, and kind 3, a saturated cell, has none.

use super::record::{Content, Entry, MAX_LEVEL, Record, Slice};
use crate::MAX_ENTITY_BYTES;

const INTEGER_KIND: u64 = 0;
const VALUE_KIND: u64 = 1;
const FRACTION_KIND: u64 = 2;
const SATURATED_KIND: u64 = 3;
const SLICE_FLAG: u64 = 4;
const COUNTER_SHIFT: u32 = 3;

/// Names one of the records that a holder has of an entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Period {
    pub day: i32,
    /// Records of different generations count disjoint facts. A record with a day starts from 0.
    pub generation: u32,
}

#[inline]
fn put_varint(mut number: u64, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

/// Postcard's decoder is not inlined here, and took 6% of an owner's time.
#[inline]
fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Appends the body of the sorted `entries`.
pub(super) fn put_body(entries: &[Entry], output: &mut Vec<u8>) {
    let (mut counter, mut slice) = (0, Slice::WHOLE_DAY);
    for entry in entries {
        let (kind, number) = match entry.content.get_amount() {
            None => (VALUE_KIND, entry.content.get_value()),
            Some(f64::INFINITY) => (SATURATED_KIND, None),
            Some(amount) if amount == f64::from(amount as u32) => {
                (INTEGER_KIND, Some(amount as u64))
            }
            Some(amount) => (FRACTION_KIND, Some(amount.to_bits().swap_bytes())),
        };
        let has_slice = entry.slice != slice;
        let flags = kind | if has_slice { SLICE_FLAG } else { 0 };
        put_varint(
            u64::from(entry.counter - counter) << COUNTER_SHIFT | flags,
            output,
        );
        if has_slice {
            put_varint(entry.slice.0.into(), output);
        }
        if let Some(number) = number {
            put_varint(number, output);
        }
        (counter, slice) = entry.get_cell();
    }
}

/// Visits the entries of `body`. Returns `None` at the first malformed one.
#[inline]
pub(super) fn visit_entries(mut body: &[u8], mut visit: impl FnMut(Entry)) -> Option<()> {
    let (mut counter, mut slice) = (0_u32, Slice::WHOLE_DAY);
    while !body.is_empty() {
        let header = take_varint(&mut body)?;
        counter = counter.checked_add((header >> COUNTER_SHIFT).try_into().ok()?)?;
        if header & SLICE_FLAG != 0 {
            let number = take_varint(&mut body)?;
            slice = (1..2 << MAX_LEVEL)
                .contains(&number)
                .then_some(Slice(number as u32))?;
        }
        let content = match header % SLICE_FLAG {
            INTEGER_KIND => Content::from_amount(take_varint(&mut body)? as f64),
            VALUE_KIND => Content::from_value(take_varint(&mut body)?),
            FRACTION_KIND => {
                let amount = f64::from_bits(take_varint(&mut body)?.swap_bytes());
                (amount > 0.0).then(|| Content::from_amount(amount))?
            }
            _ => Content::from_amount(f64::INFINITY),
        };
        visit(Entry {
            counter,
            slice,
            content,
        });
    }
    Some(())
}

/// Appends records to a batch.
#[derive(Default)]
pub(super) struct BatchWriter {
    pub output: Vec<u8>,
    period: Option<Period>,
    body: Vec<u8>,
}

impl BatchWriter {
    /// Continues the batch in `output`.
    pub fn new(output: Vec<u8>) -> Self {
        Self {
            output,
            ..Self::default()
        }
    }

    /// Skips an empty `record`.
    pub fn put_record(&mut self, period: Period, entity: &[u8], record: &Record) {
        if record.0.is_empty() {
            return;
        }
        let previous = (self.period.replace(period)).filter(|previous| previous.day == period.day);
        let has_generation =
            previous.map_or(0, |previous| previous.generation) != period.generation;
        let flags = 2 * u64::from(has_generation) + u64::from(previous.is_none());
        put_varint(4 * entity.len() as u64 + flags, &mut self.output);
        if previous.is_none() {
            put_varint(period.day.cast_unsigned().into(), &mut self.output);
        }
        if has_generation {
            put_varint(period.generation.into(), &mut self.output);
        }
        self.output.extend_from_slice(entity);
        self.body.clear();
        put_body(&record.0, &mut self.body);
        put_varint(self.body.len() as u64, &mut self.output);
        self.output.extend_from_slice(&self.body);
    }
}

/// Visits the period, the entity and the body of each record of `batch`. Returns `None` at the first
/// malformed one, or when `visit` does.
pub(super) fn visit_records<'a>(
    mut batch: &'a [u8],
    mut visit: impl FnMut(Period, &'a [u8], &'a [u8]) -> Option<()>,
) -> Option<()> {
    let mut period = None;
    while !batch.is_empty() {
        let header = take_varint(&mut batch)?;
        if header & 1 != 0 {
            let day = u32::try_from(take_varint(&mut batch)?).ok()?.cast_signed();
            period = Some(Period { day, generation: 0 });
        }
        if header & 2 != 0 {
            period.as_mut()?.generation = take_varint(&mut batch)?.try_into().ok()?;
        }
        let entity_length = usize::try_from(header / 4).ok();
        let entity =
            batch.split_off(..entity_length.filter(|length| *length <= MAX_ENTITY_BYTES)?)?;
        let body_length = take_varint(&mut batch)?.try_into().ok()?;
        visit(period?, entity, batch.split_off(..body_length)?)?;
    }
    Some(())
}
