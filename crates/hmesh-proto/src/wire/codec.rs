//! The compact encoding of pieces and facts on one ordered stream.
//!
//! Both ends keep dictionaries of the logs and contribution shapes seen so far. A value is sent as
//! its index; an index one past the end introduces a new value. Sequence numbers and times are
//! differences. A contribution to an IPv4 entity takes about 11 bytes.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use hmesh_correlate::{Fact, MAX_ENTITY_BYTES, RuleId};
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::compression::{Compressor, Decompressor};
use crate::encoding::encode_into;
use crate::log::{
    CHUNK_ENTRIES, ChunkId, ContributionView, Entries, LogId, Piece, Position, decode_fact,
};
use crate::varint::{put_signed_varint, put_varint, take_bytes, take_signed_varint, take_varint};

/// At this size a dictionary starts again.
const MAX_DICTIONARY_SIZE: usize = 4096;
const USUAL_SHAPES_PER_CHUNK: usize = 28;
const HAS_HEAD: u64 = 1;
const HAS_CERTIFICATE: u64 = 2;
const IS_COMPRESSED: u64 = 4;
const FLAG_BITS: u32 = 3;

/// The parts of a contribution that repeat.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shape {
    rule: RuleId,
    matched_rule: u32,
    value_length: u16,
    /// The entity's first byte, which is a type tag.
    entity_tag: Option<u8>,
    entity_tail_length: u16,
}

impl Shape {
    /// Returns a distinct key for each shape, which is cheap to hash and compare.
    #[inline]
    fn pack_fields(self) -> (u64, u64) {
        let tag = self.entity_tag.map_or(256, u64::from);
        (
            u64::from(self.rule.0) << 32 | u64::from(self.matched_rule),
            tag << 32 | u64::from(self.value_length) << 16 | u64::from(self.entity_tail_length),
        )
    }
}

#[inline]
fn take_value<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (value, remainder) = postcard::take_from_bytes(input).ok()?;
    *input = remainder;
    Some(value)
}

/// Writes the reference to `value` and returns the state that the dictionary keeps for its `key`.
#[inline]
fn put_reference<'a, Key: Eq + Hash, State: Default>(
    dictionary: &'a mut FxHashMap<Key, (usize, State)>,
    key: Key,
    value: impl Serialize,
    output: &mut Vec<u8>,
) -> &'a mut State {
    let end_index = dictionary.len();
    if end_index == MAX_DICTIONARY_SIZE && !dictionary.contains_key(&key) {
        dictionary.clear();
    }
    let new_index = dictionary.len();
    match dictionary.entry(key) {
        Entry::Occupied(entry) => {
            put_varint(entry.get().0 as u64, output);
            &mut entry.into_mut().1
        }
        Entry::Vacant(entry) => {
            encode_into(&(end_index, value), output);
            &mut entry.insert((new_index, State::default())).1
        }
    }
}

#[inline]
fn take_reference<'a, T: DeserializeOwned, State: Default>(
    dictionary: &'a mut Vec<(T, State)>,
    input: &mut &[u8],
) -> Option<&'a mut (T, State)> {
    let index = usize::try_from(take_varint(input)?).ok()?;
    if index != dictionary.len() {
        return dictionary.get_mut(index);
    }
    if dictionary.len() == MAX_DICTIONARY_SIZE {
        dictionary.clear();
    }
    dictionary.push((take_value(input)?, State::default()));
    dictionary.last_mut()
}

#[derive(Default)]
pub struct Encoder {
    /// Set where bytes cost more than the compressor's memory.
    pub compresses_verdicts: bool,
    compressor: Option<Box<Compressor>>,
    /// The state is the sequence number after the last entry sent.
    logs: FxHashMap<LogId, (usize, u64)>,
    shapes: FxHashMap<(u64, u64), (usize, ())>,
    time_ms: i64,
}

impl Encoder {
    pub fn put_piece(&mut self, piece: &Piece, output: &mut Vec<u8>) {
        let entry_count = piece.entries.count();
        let is_compressed = self.compresses_verdicts && piece.chunk.log.stream.is_verdict();
        let flags = piece.head.map_or(0, |_| HAS_HEAD)
            | piece.certificate.as_ref().map_or(0, |_| HAS_CERTIFICATE)
            | if is_compressed { IS_COMPRESSED } else { 0 };
        encode_into(&(entry_count << FLAG_BITS | flags), output);
        self.put_position(piece.chunk.get_position(piece.offset), entry_count, output);
        for entry in piece.entries.iter() {
            match ContributionView::decode(entry).filter(|_| piece.chunk.log.stream.is_evidence()) {
                Some(contribution) => self.put_contribution(contribution, output),
                None if is_compressed => {
                    let compressed = self
                        .compressor
                        .get_or_insert_default()
                        .compress_entry(entry);
                    encode_into(serde_bytes::Bytes::new(&compressed), output)
                }
                None => encode_into(serde_bytes::Bytes::new(entry), output),
            }
        }
        if let Some(head) = &piece.head {
            output.push(head.entry_count);
            output.extend_from_slice(&head.signature.0);
        }
        if let Some(certificate) = &piece.certificate {
            encode_into(certificate, output);
        }
    }

    pub fn put_fact(&mut self, fact: &Fact, output: &mut Vec<u8>) {
        self.put_position(fact.source.into(), 1, output);
        self.put_contribution((&fact.contribution).into(), output);
    }

    fn put_position(&mut self, position: Position, entry_count: u64, output: &mut Vec<u8>) {
        let expected = put_reference(&mut self.logs, position.log, position.log, output);
        encode_into(&(position.sequence.wrapping_sub(*expected) as i64), output);
        *expected = position.sequence + entry_count;
    }

    #[inline(always)]
    fn put_contribution(&mut self, contribution: ContributionView, output: &mut Vec<u8>) {
        let entity_tail = contribution.entity.get(1..).unwrap_or_default();
        let shape = Shape {
            rule: contribution.rule,
            matched_rule: contribution.matched_rule,
            value_length: contribution.value.len() as u16,
            entity_tag: contribution.entity.first().copied(),
            entity_tail_length: entity_tail.len() as u16,
        };
        match self.shapes.get(&shape.pack_fields()) {
            Some(&(index, ())) => put_varint(index as u64, output),
            None => *put_reference(&mut self.shapes, shape.pack_fields(), shape, output),
        }
        put_signed_varint(contribution.time_ms.wrapping_sub(self.time_ms), output);
        self.time_ms = contribution.time_ms;
        output.extend_from_slice(&contribution.fingerprint.to_le_bytes());
        if !contribution.value.is_empty() {
            output.extend_from_slice(contribution.value);
        }
        output.extend_from_slice(entity_tail);
    }
}

/// After a method returns `None`, the dictionaries are undefined and the stream must be closed.
#[derive(Default)]
pub struct Decoder {
    decompressor: Option<Decompressor>,
    logs: Vec<(LogId, u64)>,
    shapes: Vec<(Shape, ())>,
    time_ms: i64,
    /// A reused buffer for the entry of one fact.
    fact_entry: Entries,
}

impl Decoder {
    pub fn take_piece(&mut self, input: &mut &[u8]) -> Option<Piece> {
        self.take_piece_into(input, Entries::default())
    }

    /// Like [`Self::take_piece`], but reuses the memory of `entries`.
    pub fn take_piece_into(&mut self, input: &mut &[u8], mut entries: Entries) -> Option<Piece> {
        let header: u64 = take_value(input)?;
        let entry_count = header >> FLAG_BITS;
        let first = self.take_position(entry_count, input)?;
        entries.truncate(0);
        for _ in 0..entry_count {
            if first.log.stream.is_evidence() {
                self.take_contribution(input, &mut entries)?;
            } else {
                let bytes = take_bytes(input)?;
                if header & IS_COMPRESSED == 0 {
                    entries.push(bytes);
                } else {
                    entries.push(
                        &self
                            .decompressor
                            .get_or_insert_default()
                            .decompress_entry(bytes)?,
                    );
                }
            }
        }
        let mut piece = Piece {
            chunk: first.get_chunk(),
            offset: first.get_offset(),
            entries,
            head: None,
            certificate: None,
        };
        if header & HAS_HEAD != 0 {
            let entry_count = *input.split_off_first()?;
            let signature = hmesh_identity::Signature(input.split_off(..64)?.try_into().ok()?);
            piece.head = Some(crate::log::Head {
                entry_count,
                signature,
            });
        }
        if header & HAS_CERTIFICATE != 0 {
            piece.certificate = Some(take_value(input)?);
        }
        Some(piece)
    }

    pub fn take_fact(&mut self, input: &mut &[u8]) -> Option<Fact> {
        let position = self.take_position(1, input)?;
        let mut entry = std::mem::take(&mut self.fact_entry);
        entry.truncate(0);
        self.take_contribution(input, &mut entry)?;
        let fact = decode_fact(position, entry.iter().next()?);
        self.fact_entry = entry;
        fact
    }

    fn take_position(&mut self, entry_count: u64, input: &mut &[u8]) -> Option<Position> {
        let (log, expected) = take_reference(&mut self.logs, input)?;
        let sequence = expected.checked_add_signed(take_value(input)?)?;
        if entry_count > log.get_chunk_length().into()
            || log.get_chunk_index(sequence) >= ChunkId::INDEX_LIMIT
            || log.epoch >= LogId::EPOCH_LIMIT
        {
            return None;
        }
        *expected = sequence + entry_count;
        Some(Position {
            log: *log,
            sequence,
        })
    }

    /// Appends the signed form of the next contribution to `entries`.
    fn take_contribution(&mut self, input: &mut &[u8], entries: &mut Entries) -> Option<()> {
        let (shape, ()) = *take_reference(&mut self.shapes, input)?;
        self.time_ms = self.time_ms.wrapping_add(take_signed_varint(input)?);
        let fingerprint = u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?);
        let value = input.split_off(..usize::from(shape.value_length))?;
        let entity_tail = input.split_off(..usize::from(shape.entity_tail_length))?;
        let prefix = ContributionView {
            rule: shape.rule,
            matched_rule: shape.matched_rule,
            fingerprint,
            time_ms: self.time_ms,
            value,
            entity: shape.entity_tag.as_slice(),
        };
        let is_valid =
            prefix.is_valid() && prefix.entity.len() + entity_tail.len() <= MAX_ENTITY_BYTES;
        is_valid.then(|| {
            entries.push_parts([
                &prefix.encode_fixed_fields(),
                value,
                prefix.entity,
                entity_tail,
            ])
        })
    }
}

/// Encodes `entries` with a dictionary of their own, unless one of them is no contribution. Segment
/// files store the result, so a change of the encoding is a change of their format.
pub fn pack_contributions(entries: &Entries) -> Option<Vec<u8>> {
    let mut encoder = Encoder::default();
    encoder.shapes.reserve(USUAL_SHAPES_PER_CHUNK);
    let mut output = Vec::with_capacity(entries.as_bytes().len());
    for entry in entries.iter() {
        encoder.put_contribution(ContributionView::decode(entry)?, &mut output);
    }
    Some(output)
}

/// Reverses [`pack_contributions`]. Returns `None` if `input` is malformed.
pub fn unpack_contributions(mut input: &[u8]) -> Option<Entries> {
    let (mut decoder, mut entries) = (Decoder::default(), Entries::with_capacity(CHUNK_ENTRIES));
    while !input.is_empty() {
        decoder.take_contribution(&mut input, &mut entries)?;
    }
    Some(entries)
}

#[cfg(test)]
mod tests {
    use hmesh_correlate::{Contribution, Key};
    use hmesh_identity::{NodeId, SiteId};
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::log::Stream;

    #[test]
    fn facts_survive_encoding_across_dictionary_restarts() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(3);
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        for _ in 0..4 * MAX_DICTIONARY_SIZE {
            let origin = NodeId(random.random_range(0..2 * MAX_DICTIONARY_SIZE as u64));
            let log = LogId {
                site: SiteId(9),
                stream: Stream::Evidence,
                origin,
                epoch: 5,
            };
            let bytes: [u8; 24] = random.random();
            let rule = RuleId(random.random_range(0..100));
            let contribution = Contribution {
                matched_rule: 7,
                fingerprint: random.random(),
                time_ms: random.random_range(0..1 << 42),
                value: bytes[..random.random_range(0..9)].into(),
                key: Key {
                    rule,
                    entity: bytes[random.random_range(0..=24)..].into(),
                },
            };
            let source = Position {
                log,
                sequence: random.random_range(0..10_000),
            }
            .into();
            let fact = Fact {
                contribution,
                source,
            };
            let mut encoded = Vec::new();
            encoder.put_fact(&fact, &mut encoded);
            let mut input = &encoded[..];
            assert_eq!(decoder.take_fact(&mut input), Some(fact));
            assert!(input.is_empty());
        }
    }
}
