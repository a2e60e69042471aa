//! The compact encoding of evidence entries, on a link and in a segment. Segments store it, so it
//! must not change.
//!
//! After its header, an observation is a sequence of strings: its layout, its host and its values.
//! It is encoded as:
//!
//! 1. a reference to its *template*, which is all but its time, fingerprint, host and values;
//! 2. one varint with the time difference, a bit for each value that the dictionary has, and two flags;
//! 3. the fingerprint;
//! 4. a reference to the host, unless the log's previous entry had the same;
//! 5. each value, as an index or literally.
//!
//! With [`LARGE_CAPACITY`], which segments never use, a literal omits the suffix that it shares with
//! the previous value that is no IPv4 address: a DNS name and its domain are adjacent.

use std::cell::RefCell;

use smallvec::SmallVec;

use super::contribution::{ContributionDecoder, ContributionEncoder};
use super::dictionary::{StringIndex, Strings};
use crate::encoding::{
    put_bytes, put_signed_varint, put_varint, take_bytes, take_signed_varint, take_varint,
};
use crate::evidence::{Header, OBSERVATION_KIND};
use crate::{CHUNK_ENTRIES, ContributionView, Entries, get_event_time};

// The first varint of an entry.
const LITERAL_ENTRY: u64 = 0;
const CONTRIBUTION: u64 = 1;
const FIRST_TEMPLATE: u64 = 2;

const IS_IN_SECONDS: i64 = 1;
const IS_HOST_REPEATED: i64 = 2;
const FLAG_BITS: usize = 2;
/// Only this many values of an entry use the dictionary.
const MAX_CODED_VALUES: usize = u8::BITS as usize;
/// The first byte of an IPv4 value. The template marks such values, so they take only 4 bytes.
const IPV4_TAG: u8 = 0;

/// The capacity of each dictionary where memory costs more than bytes: at most 40 kB each.
pub const SMALL_CAPACITY: usize = 1024;
/// The capacity on a satellite link. Indexes still take 2 bytes.
pub const LARGE_CAPACITY: usize = 16_384;

/// Appends `value` without the suffix that it shares with `previous`.
fn put_literal(value: &[u8], previous: &[u8], output: &mut Vec<u8>) {
    let byte_pairs = value.iter().rev().zip(previous.iter().rev());
    let suffix_length = byte_pairs.take_while(|(left, right)| left == right).count();
    let prefix = &value[..value.len() - suffix_length];
    put_varint(
        (prefix.len() as u64) << 1 | u64::from(suffix_length > 0),
        output,
    );
    output.extend_from_slice(prefix);
    if suffix_length > 0 {
        put_varint(suffix_length as u64, output);
    }
}

/// Reverses [`put_literal`].
fn take_literal(input: &mut &[u8], previous: &[u8]) -> Option<SmallVec<[u8; 64]>> {
    let word = take_varint(input)?;
    let mut value = SmallVec::from_slice(input.split_off(..usize::try_from(word >> 1).ok()?)?);
    if word & 1 == 1 {
        let suffix_length = usize::try_from(take_varint(input)?).ok()?;
        value.extend_from_slice(&previous[previous.len().checked_sub(suffix_length)?..]);
    }
    Some(value)
}

/// Returns the strings in the `body` of an observation, if encoding them again yields `body`.
#[inline]
fn split_strings(mut body: &[u8]) -> Option<SmallVec<[&[u8]; 8]>> {
    let mut strings = SmallVec::new();
    while !body.is_empty() {
        let start = body;
        let string = take_bytes(&mut body)?;
        if let [_, .., 0] = start[..start.len() - body.len() - string.len()] {
            return None;
        }
        strings.push(string);
    }
    Some(strings)
}

#[derive(Default)]
pub struct EvidenceEncoder {
    pub contributions: ContributionEncoder,
    templates: StringIndex,
    hosts: StringIndex,
    values: StringIndex,
    time_ms: i64,
    previous_value: Vec<u8>,
    /// A reused buffer.
    template: Vec<u8>,
}

impl EvidenceEncoder {
    /// Returns to the default state, but keeps the memory.
    fn reset_state(&mut self) {
        (self.contributions, self.time_ms) = Default::default();
        self.previous_value.clear();
        for dictionary in [&mut self.templates, &mut self.hosts, &mut self.values] {
            dictionary.clear();
        }
    }

    /// Appends the encoding of `entry` to `output`. `host_index` is the state of the entry's log.
    pub fn put_entry(
        &mut self,
        entry: &[u8],
        host_index: &mut usize,
        capacity: usize,
        output: &mut Vec<u8>,
    ) {
        if let Some((header, body)) = Header::split(entry)
            && header.kind >= OBSERVATION_KIND
            && let Some([layout, host, values @ ..]) = split_strings(body).as_deref()
        {
            self.put_template(header, layout, values, capacity, output);
            self.put_variable_parts(header, host, values, host_index, capacity, output);
        } else if let Some(contribution) = ContributionView::decode(entry) {
            put_varint(CONTRIBUTION, output);
            self.contributions.put_contribution(contribution, output);
        } else {
            put_varint(LITERAL_ENTRY, output);
            put_bytes(entry, output);
        }
    }

    #[inline]
    fn put_template(
        &mut self,
        header: Header,
        layout: &[u8],
        values: &[&[u8]],
        capacity: usize,
        output: &mut Vec<u8>,
    ) {
        let ipv4_mask = (values.iter().take(MAX_CODED_VALUES).rev()).fold(0, |mask, value| {
            mask << 1 | u8::from(matches!(value, [IPV4_TAG, _, _, _, _]))
        });
        let template = &mut self.template;
        template.clear();
        template.extend_from_slice(&header.prefix);
        template.extend([header.kind, ipv4_mask]);
        put_varint(values.len() as u64, template);
        template.extend_from_slice(layout);
        (self.templates).put_string(template, FIRST_TEMPLATE, capacity, output);
    }

    #[inline]
    fn put_variable_parts(
        &mut self,
        header: Header,
        host: &[u8],
        values: &[&[u8]],
        host_index: &mut usize,
        capacity: usize,
        output: &mut Vec<u8>,
    ) {
        let (coded_values, other_values) = values.split_at(values.len().min(MAX_CODED_VALUES));
        let mut indexes = [None; MAX_CODED_VALUES];
        let mut known_mask = 0;
        for (bit, value) in coded_values.iter().enumerate() {
            indexes[bit] = self.values.find_or_push(value, capacity).ok();
            known_mask |= i64::from(indexes[bit].is_some()) << bit;
        }
        let difference_ms = header.time_ms - std::mem::replace(&mut self.time_ms, header.time_ms);
        let (difference, mut flags) = match difference_ms % 1000 {
            0 => (difference_ms / 1000, IS_IN_SECONDS),
            _ => (difference_ms, 0),
        };
        if self.hosts.get(*host_index) == Some(host) {
            flags |= IS_HOST_REPEATED;
        }
        let word = difference << coded_values.len() | known_mask;
        put_signed_varint(word << FLAG_BITS | flags, output);
        output.extend_from_slice(&header.fingerprint.to_le_bytes());
        if flags & IS_HOST_REPEATED == 0 {
            *host_index = self.hosts.put_string(host, 0, capacity, output);
        }
        let shares_suffixes = capacity == LARGE_CAPACITY;
        for (value, index) in coded_values.iter().zip(indexes) {
            match (index, value) {
                (Some(index), _) => put_varint(index as u64, output),
                (None, [IPV4_TAG, _, _, _, _]) => output.extend_from_slice(&value[1..]),
                (None, _) if shares_suffixes => put_literal(value, &self.previous_value, output),
                (None, _) => put_bytes(value, output),
            }
            if shares_suffixes && value.first() != Some(&IPV4_TAG) {
                (*value).clone_into(&mut self.previous_value);
            }
        }
        other_values
            .iter()
            .for_each(|value| put_bytes(value, output));
    }
}

#[derive(Default)]
pub struct EvidenceDecoder {
    pub contributions: ContributionDecoder,
    templates: Strings,
    hosts: Strings,
    values: Strings,
    time_ms: i64,
    previous_value: Vec<u8>,
    /// A reused buffer.
    entry: Vec<u8>,
}

impl EvidenceDecoder {
    /// Returns to the default state, but keeps the memory.
    fn reset_state(&mut self) {
        (self.contributions, self.time_ms) = Default::default();
        self.previous_value.clear();
        for dictionary in [&mut self.templates, &mut self.hosts, &mut self.values] {
            dictionary.clear();
        }
    }

    /// Reverses [`EvidenceEncoder::put_entry`], and appends the entry to `entries`. Refuses an entry
    /// whose header or size is invalid.
    pub fn take_entry(
        &mut self,
        input: &mut &[u8],
        host_index: &mut usize,
        capacity: usize,
        entries: &mut Entries,
    ) -> Option<()> {
        let entry = match take_varint(input)? {
            CONTRIBUTION => return self.contributions.take_contribution(input, entries),
            LITERAL_ENTRY => take_bytes(input)?,
            reference => {
                self.take_observation(reference - FIRST_TEMPLATE, input, host_index, capacity)?
            }
        };
        get_event_time(entry).map(|_| entries.push(entry))
    }

    #[inline]
    fn take_observation(
        &mut self,
        reference: u64,
        input: &mut &[u8],
        host_index: &mut usize,
        capacity: usize,
    ) -> Option<&[u8]> {
        let template_index = self
            .templates
            .resolve_reference(reference, input, capacity)?;
        let (&[prefix @ .., kind, ipv4_mask], mut layout) = self
            .templates
            .get(template_index)?
            .split_first_chunk::<10>()?;
        let value_count = usize::try_from(take_varint(&mut layout)?).ok()?;
        let coded_count = value_count.min(MAX_CODED_VALUES);
        let word = take_signed_varint(input)?;
        let unit_ms = if word & IS_IN_SECONDS == 0 { 1 } else { 1000 };
        let difference_ms = (word >> (FLAG_BITS + coded_count)).checked_mul(unit_ms)?;
        self.time_ms = self.time_ms.checked_add(difference_ms)?;
        let header = Header {
            prefix,
            fingerprint: u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?),
            time_ms: self.time_ms,
            kind,
        };
        if word & IS_HOST_REPEATED == 0 {
            *host_index = (self.hosts).resolve_reference(take_varint(input)?, input, capacity)?;
        }
        let entry = &mut self.entry;
        entry.clear();
        entry.extend_from_slice(&header.encode());
        put_bytes(layout, entry);
        put_bytes(self.hosts.get(*host_index)?, entry);
        let shares_suffixes = capacity == LARGE_CAPACITY;
        for bit in 0..coded_count {
            let index = if word >> (FLAG_BITS + bit) & 1 == 1 {
                usize::try_from(take_varint(input)?).ok()?
            } else if ipv4_mask >> bit & 1 == 1 {
                let mut value = [IPV4_TAG; 5];
                value[1..].copy_from_slice(input.split_off(..4)?);
                self.values.push(&value, capacity)
            } else if shares_suffixes {
                (self.values).push(&take_literal(input, &self.previous_value)?, capacity)
            } else {
                self.values.push(take_bytes(input)?, capacity)
            };
            let value = self.values.get(index)?;
            put_bytes(value, entry);
            if shares_suffixes && value.first() != Some(&IPV4_TAG) {
                value.clone_into(&mut self.previous_value);
            }
        }
        for _ in coded_count..value_count {
            put_bytes(take_bytes(input)?, entry);
        }
        Some(entry)
    }
}

thread_local! {
    /// Growing new dictionaries would cost as much as coding a chunk.
    static CHUNK_ENCODER: RefCell<EvidenceEncoder> = RefCell::default();
    static CHUNK_DECODER: RefCell<EvidenceDecoder> = RefCell::default();
}

/// Encodes `entries` with dictionaries of their own, unless one of them has no valid header.
pub fn pack_evidence(entries: &Entries) -> Option<Vec<u8>> {
    CHUNK_ENCODER.with_borrow_mut(|encoder| {
        encoder.reset_state();
        let mut host_index = 0;
        let mut output = Vec::with_capacity(entries.as_bytes().len());
        for entry in entries.iter() {
            get_event_time(entry)?;
            encoder.put_entry(entry, &mut host_index, SMALL_CAPACITY, &mut output);
        }
        Some(output)
    })
}

/// Reverses [`pack_evidence`] for one chunk. Returns `None` if `input` is malformed.
pub fn unpack_evidence(mut input: &[u8]) -> Option<Entries> {
    CHUNK_DECODER.with_borrow_mut(|decoder| {
        decoder.reset_state();
        let (mut entries, mut host_index) = (Entries::with_capacity(CHUNK_ENTRIES), 0);
        while !input.is_empty() && entries.count() < CHUNK_ENTRIES {
            decoder.take_entry(&mut input, &mut host_index, SMALL_CAPACITY, &mut entries)?;
        }
        input.is_empty().then_some(entries)
    })
}
