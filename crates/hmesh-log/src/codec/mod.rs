//! The compact encoding of pieces and facts on one ordered stream.
//!
//! Both ends keep dictionaries of the logs, hosts and values seen so far. Sequence numbers and times
//! are differences. The signed bytes of an entry are restored exactly.

mod compression;
mod contribution;
mod dictionary;
mod evidence;
mod packing;
#[cfg(test)]
mod tests;

use hmesh_correlate::Fact;
use rustc_hash::FxHashMap;

use self::compression::{Compressor, Decompressor};
pub use self::contribution::unpack_contributions;
use self::dictionary::{put_reference, take_reference};
use self::evidence::{EvidenceDecoder, EvidenceEncoder, LARGE_CAPACITY, SMALL_CAPACITY};
pub use self::evidence::{pack_evidence, unpack_evidence};
pub use self::packing::{Packer, Unpacker};
use crate::encoding::{encode_into, put_bytes, take_bytes, take_value};
use crate::{ChunkId, Entries, LogId, Piece, Position, decode_fact};

const HAS_HEAD: u64 = 1;
const HAS_CERTIFICATE: u64 = 2;
const IS_COMPRESSED: u64 = 4;
/// The piece follows the last one of its log, so its sequence number is omitted.
const IS_CONTIGUOUS: u64 = 8;
const FLAG_BITS: u32 = 4;

/// What both ends remember of the last entry of one log.
#[derive(Default)]
struct LogState {
    next_sequence: u64,
    host_index: usize,
    provenance: u32,
}

fn get_dictionary_capacity(flags: u64) -> usize {
    match flags & IS_COMPRESSED {
        0 => SMALL_CAPACITY,
        _ => LARGE_CAPACITY,
    }
}

/// The sending end of one stream.
#[derive(Default)]
pub struct Encoder {
    /// Set where bytes cost more than memory. It compresses verdicts, and enlarges the dictionaries.
    pub compresses_verdicts: bool,
    compressor: Option<Box<Compressor>>,
    logs: FxHashMap<LogId, (usize, LogState)>,
    evidence: EvidenceEncoder,
}

impl Encoder {
    /// Appends the encoding of `piece` to `output`.
    pub fn put_piece(&mut self, piece: &Piece, output: &mut Vec<u8>) {
        let (stream, entry_count) = (piece.chunk.log.stream, piece.entries.count());
        let is_compressed =
            self.compresses_verdicts && (stream.is_verdict() || stream.is_evidence());
        let first = piece.chunk.get_position(piece.offset);
        let is_contiguous = (self.logs.get(&first.log))
            .is_some_and(|(_, state)| state.next_sequence == first.sequence);
        let flags = piece.head.map_or(0, |_| HAS_HEAD)
            | piece.certificate.as_ref().map_or(0, |_| HAS_CERTIFICATE)
            | if is_compressed { IS_COMPRESSED } else { 0 }
            | if is_contiguous { IS_CONTIGUOUS } else { 0 };
        encode_into(&(entry_count << FLAG_BITS | flags), output);
        let state = put_position(&mut self.logs, first, entry_count, is_contiguous, output);
        for entry in piece.entries.iter() {
            if stream.is_evidence() {
                let capacity = get_dictionary_capacity(flags);
                (self.evidence).put_entry(entry, &mut state.host_index, capacity, output);
            } else if is_compressed {
                let compressor = self.compressor.get_or_insert_default();
                put_bytes(&compressor.compress_entry(entry), output);
            } else {
                put_bytes(entry, output);
            }
        }
        if let Some(head) = &piece.head {
            encode_into(head, output);
        }
        if let Some(certificate) = &piece.certificate {
            encode_into(certificate, output);
        }
    }

    /// Appends the encoding of `fact` to `output`.
    pub fn put_fact(&mut self, fact: &Fact, output: &mut Vec<u8>) {
        let state = put_position(&mut self.logs, fact.source.into(), 1, false, output);
        let provenance = fact.contribution.provenance.0;
        encode_into(
            &(provenance ^ std::mem::replace(&mut state.provenance, provenance)),
            output,
        );
        (self.evidence.contributions).put_contribution((&fact.contribution).into(), output);
    }
}

fn put_position<'a>(
    logs: &'a mut FxHashMap<LogId, (usize, LogState)>,
    position: Position,
    entry_count: u64,
    is_contiguous: bool,
    output: &mut Vec<u8>,
) -> &'a mut LogState {
    let state = put_reference(logs, position.log, position.log, output);
    if !is_contiguous {
        encode_into(
            &(position.sequence.wrapping_sub(state.next_sequence) as i64),
            output,
        );
    }
    state.next_sequence = position.sequence + entry_count;
    state
}

fn take_position<'a>(
    logs: &'a mut Vec<(LogId, LogState)>,
    entry_count: u64,
    is_contiguous: bool,
    input: &mut &[u8],
) -> Option<(Position, &'a mut LogState)> {
    let (log, state) = take_reference(logs, input)?;
    let difference = if is_contiguous { 0 } else { take_value(input)? };
    let sequence = state.next_sequence.checked_add_signed(difference)?;
    if entry_count > log.get_chunk_length().into()
        || log.get_chunk_index(sequence) >= ChunkId::INDEX_LIMIT
        || log.epoch >= LogId::EPOCH_LIMIT
    {
        return None;
    }
    state.next_sequence = sequence + entry_count;
    Some((
        Position {
            log: *log,
            sequence,
        },
        state,
    ))
}

/// The receiving end of one stream. After a method returns `None`, the dictionaries are undefined
/// and the stream must be closed.
#[derive(Default)]
pub struct Decoder {
    decompressor: Option<Decompressor>,
    logs: Vec<(LogId, LogState)>,
    evidence: EvidenceDecoder,
    /// A reused buffer for the entry of one fact.
    fact_entry: Entries,
}

impl Decoder {
    /// Reverses [`Encoder::put_piece`], and advances `input`.
    pub fn take_piece(&mut self, input: &mut &[u8]) -> Option<Piece> {
        self.take_piece_into(input, Entries::default())
    }

    /// Like [`Self::take_piece`], but reuses the memory of `entries`.
    pub fn take_piece_into(&mut self, input: &mut &[u8], mut entries: Entries) -> Option<Piece> {
        let header: u64 = take_value(input)?;
        let entry_count = header >> FLAG_BITS;
        let (first, state) = take_position(
            &mut self.logs,
            entry_count,
            header & IS_CONTIGUOUS != 0,
            input,
        )?;
        entries.truncate(0);
        for _ in 0..entry_count {
            if first.log.stream.is_evidence() {
                let capacity = get_dictionary_capacity(header);
                (self.evidence).take_entry(input, &mut state.host_index, capacity, &mut entries)?;
            } else if header & IS_COMPRESSED != 0 {
                let decompressor = self.decompressor.get_or_insert_default();
                entries.push(&decompressor.decompress_entry(take_bytes(input)?)?);
            } else {
                entries.push(take_bytes(input)?);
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
            piece.head = Some(take_value(input)?);
        }
        if header & HAS_CERTIFICATE != 0 {
            piece.certificate = Some(take_value(input)?);
        }
        Some(piece)
    }

    /// Reverses [`Encoder::put_fact`], and advances `input`.
    pub fn take_fact(&mut self, input: &mut &[u8]) -> Option<Fact> {
        let (position, state) = take_position(&mut self.logs, 1, false, input)?;
        state.provenance ^= take_value::<u32>(input)?;
        self.fact_entry.truncate(0);
        (self.evidence.contributions).take_contribution(input, &mut self.fact_entry)?;
        let mut fact = decode_fact(position, self.fact_entry.iter().next()?)?;
        fact.contribution.provenance.0 = state.provenance;
        Some(fact)
    }
}
