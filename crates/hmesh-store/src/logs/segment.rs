//! The format of segment files: compressed chunks and, once the file is sealed, a footer.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;

use hmesh_identity::{Certificate, NodeId, SiteId};
use hmesh_log::{
    CHUNK_ENTRIES, Entries, LogId, MAX_CONTROL_BYTES, StoredPiece, Stream, TimeRange,
    pack_evidence, unpack_contributions, unpack_evidence,
};
use serde::{Deserialize, Serialize};

use super::frame::{FrameReader, FrameWriter, HEADER_BYTES};
use super::{FileId, get_chunk_indexes};
use crate::FileSystem;

/// The largest chunk is one rule pack with its length.
const MAX_CHUNK_BYTES: usize = MAX_CONTROL_BYTES + size_of::<u32>();
/// Larger packed entries hold texts, which are worth compressing. Of addresses and ports, zstd saves
/// only a tenth, and takes longer than packing them.
const MAX_PACKED_ENTRY_BYTES: u64 = 17;
const COMPRESSION_LEVEL: i32 = 1;
pub const TABLE_ITEM_BYTES: u64 = 4;
const TRAILER_BYTES: u64 = HEADER_BYTES as u64 + 5;
/// How long the newest tenth of a segment's chunks may delay its expiry. Without a limit, one
/// origin whose clock is years ahead would keep every segment of its site from expiring.
const MAX_EXPIRY_DELAY_MS: i64 = 2 * 86_400_000;

/// Streams whose chunks have similar lifetimes. A segment holds one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Control,
    Decision,
    /// Evidence of the other origins of one site. Release 0.1 mixed all evidence.
    Replica(SiteId),
    OwnEvidence,
    Withheld,
}

impl Class {
    pub fn of_log(log: LogId, own_node: NodeId) -> Self {
        match log.stream {
            Stream::Control | Stream::Annotation => Class::Control,
            Stream::Withheld => Class::Withheld,
            stream if !stream.is_evidence() => Class::Decision,
            _ if log.origin == own_node => Class::OwnEvidence,
            _ => Class::Replica(log.site),
        }
    }
}

/// Where a frame starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location {
    pub segment: FileId,
    pub offset: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Compression {
    /// Only release 0.1 wrote this.
    Contributions,
    Zstd {
        uncompressed_bytes: u32,
    },
    /// See [`pack_evidence`]. It is several times faster than zstd, but leaves new values as they are.
    Packed,
    /// zstd of the result of `Packed`.
    PackedZstd {
        packed_bytes: u32,
    },
}

/// A whole chunk, or a part of a chunk that was flushed before it was full.
#[derive(Clone, Serialize, Deserialize)]
pub struct CompressedPiece {
    /// Its `entries` are compressed.
    pub record: StoredPiece,
    pub entry_count: u8,
    compression: Compression,
    /// The piece that holds the preceding entries of the chunk.
    pub previous: Option<Location>,
}

thread_local! {
    /// Creating a context costs more than coding a chunk.
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

fn compress_bytes(bytes: &[u8]) -> io::Result<Vec<u8>> {
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_compression_level(COMPRESSION_LEVEL)?;
        compressor.compress(bytes)
    })
}

impl CompressedPiece {
    pub fn compress(record: &StoredPiece, previous: Option<Location>) -> io::Result<Self> {
        let bytes = record.entries.as_bytes();
        let (compression, compressed) = match (record.log.get_chunk_length() > 1)
            .then(|| pack_evidence(&record.entries))
            .flatten()
        {
            Some(packed) if packed.len() as u64 <= MAX_PACKED_ENTRY_BYTES * CHUNK_ENTRIES => {
                (Compression::Packed, packed)
            }
            Some(packed) => {
                let packed_bytes = packed.len() as u32;
                (
                    Compression::PackedZstd { packed_bytes },
                    compress_bytes(&packed)?,
                )
            }
            None => {
                let uncompressed_bytes = bytes.len() as u32;
                (
                    Compression::Zstd { uncompressed_bytes },
                    compress_bytes(bytes)?,
                )
            }
        };
        Ok(CompressedPiece {
            record: StoredPiece {
                entries: Entries::from_bytes(compressed),
                ..*record
            },
            entry_count: record.entries.count() as u8,
            compression,
            previous,
        })
    }

    pub fn decompress(self) -> Option<StoredPiece> {
        let compressed = self.record.entries.as_bytes();
        let expand_zstd = |length: u32| {
            let capacity = (length as usize).min(MAX_CHUNK_BYTES);
            DECOMPRESSOR
                .with_borrow_mut(|decompressor| decompressor.decompress(compressed, capacity).ok())
        };
        let entries = match self.compression {
            Compression::Contributions => unpack_contributions(compressed)?,
            Compression::Zstd { uncompressed_bytes } => {
                Entries::from_bytes(expand_zstd(uncompressed_bytes)?)
            }
            Compression::Packed => unpack_evidence(compressed)?,
            Compression::PackedZstd { packed_bytes } => {
                unpack_evidence(&expand_zstd(packed_bytes)?)?
            }
        };
        Some(StoredPiece {
            entries,
            ..self.record
        })
    }
}

#[derive(Serialize, Deserialize)]
pub enum SegmentFrame {
    Header {
        version: u32,
    },
    Certificate(LogId, Certificate),
    Piece(CompressedPiece),
    /// The offset of the last piece of each chunk of each run, as little-endian `u32`s.
    Table(#[serde(with = "serde_bytes")] Vec<u8>),
    Summary(Summary),
    Trailer {
        #[serde(with = "postcard::fixint::le")]
        summary_offset: u32,
    },
}

/// Consecutive chunks of one log, of which only the last may be incomplete.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub log: LogId,
    pub sequences: Range<u64>,
    /// The times of all chunks of `log` in the segment.
    pub times: TimeRange,
    /// 0 if the segment has no certificate for `log`.
    pub certificate_offset: u32,
}

impl Run {
    pub fn count_chunks(&self) -> u32 {
        let indexes = get_chunk_indexes(self.log, &self.sequences);
        indexes.end.saturating_sub(indexes.start) as u32
    }
}

/// What a start-up needs to know of a segment.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub runs: Vec<Run>,
    /// The offset of the table's first item.
    pub table_offset: u32,
    /// The end of the last piece. Bytes of a failed flush may lie between it and the table.
    pub data_length: u64,
}

impl Summary {
    /// Returns the summary of a file of `length` bytes, unless it is unsealed or the footer is damaged.
    pub fn read(file_system: &dyn FileSystem, name: &str, length: u64) -> io::Result<Option<Self>> {
        let read_frame = |offset| FrameReader::new(file_system, name, offset..length).read_frame();
        if let Some(SegmentFrame::Trailer { summary_offset }) =
            read_frame(length.saturating_sub(TRAILER_BYTES))?
            && let Some(SegmentFrame::Summary(summary)) = read_frame(summary_offset.into())?
            && summary.runs.iter().all(|run| {
                !run.sequences.is_empty()
                    && run
                        .log
                        .get_chunk_index(run.sequences.end - run.sequences.start)
                        < length / TABLE_ITEM_BYTES
            })
        {
            return Ok(Some(summary));
        }
        Ok(None)
    }

    /// Returns the time after which the segment is deleted, and its unexpired chunks are rewritten.
    pub fn compute_expiry_ms(&self) -> i64 {
        let mut runs: Vec<_> = self
            .runs
            .iter()
            .map(|run| (run.times.newest_ms, u64::from(run.count_chunks())))
            .collect();
        runs.sort_unstable_by(|left, right| right.cmp(left));
        let mut remaining_count = runs.iter().map(|run| run.1).sum::<u64>() / 10;
        for &(newest_ms, chunk_count) in &runs {
            if chunk_count > remaining_count {
                return runs[0].0.min(newest_ms.saturating_add(MAX_EXPIRY_DELAY_MS));
            }
            remaining_count -= chunk_count;
        }
        i64::MIN
    }
}

/// The last piece of one chunk.
struct ChunkSlot {
    chunk_index: u64,
    entry_count: u8,
    offset: u32,
}

/// The chunks of one log in an unsealed segment.
pub struct LogTable {
    pub certificate_offset: u32,
    times: TimeRange,
    /// Sorted. A backlog arrives in descending order, hence the deque.
    slots: VecDeque<ChunkSlot>,
}

impl Default for LogTable {
    fn default() -> Self {
        LogTable {
            certificate_offset: 0,
            times: TimeRange::EMPTY,
            slots: VecDeque::new(),
        }
    }
}

impl LogTable {
    /// Records the piece at `offset`, whose `record` ends before `end_sequence`.
    pub fn insert_piece(&mut self, record: &StoredPiece, end_sequence: u64, offset: u32) {
        self.times = self.times.merge(record.times);
        let chunk_index = record.get_chunk_index();
        let slot = ChunkSlot {
            chunk_index,
            entry_count: (end_sequence - record.log.get_chunk_sequences(chunk_index).start) as u8,
            offset,
        };
        match self
            .slots
            .binary_search_by_key(&chunk_index, |slot| slot.chunk_index)
        {
            Ok(index) => self.slots[index] = slot,
            Err(index) => self.slots.insert(index, slot),
        }
    }

    /// Returns the index and the piece offset of each chunk in `chunk_indexes`.
    pub fn find_chunks(&self, chunk_indexes: Range<u64>) -> impl Iterator<Item = (u64, u32)> {
        let first = self
            .slots
            .partition_point(|slot| slot.chunk_index < chunk_indexes.start);
        let chunks = self
            .slots
            .range(first..)
            .map(|slot| (slot.chunk_index, slot.offset));
        chunks.take_while(move |chunk| chunk.0 < chunk_indexes.end)
    }
}

/// The in-memory equivalent of the footer, for a segment that has none.
#[derive(Default)]
pub struct ChunkTable(pub BTreeMap<LogId, LogTable>);

impl ChunkTable {
    pub fn summarize(&self) -> Summary {
        let mut runs: Vec<Run> = Vec::new();
        for (
            &log,
            &LogTable {
                certificate_offset,
                times,
                ref slots,
            },
        ) in &self.0
        {
            for slot in slots {
                let start = log.get_chunk_sequences(slot.chunk_index).start;
                let sequences = start..start + u64::from(slot.entry_count);
                match runs
                    .last_mut()
                    .filter(|run| run.log == log && run.sequences.end == sequences.start)
                {
                    Some(run) => run.sequences.end = sequences.end,
                    None => runs.push(Run {
                        log,
                        sequences,
                        times,
                        certificate_offset,
                    }),
                }
            }
        }
        Summary {
            runs,
            table_offset: 0,
            data_length: u64::MAX,
        }
    }

    pub fn write_footer(&self, data_length: u64, writer: &mut FrameWriter) {
        let slots = self.0.values().flat_map(|table| &table.slots);
        let table: Vec<u8> = slots.flat_map(|slot| slot.offset.to_le_bytes()).collect();
        let table_bytes = table.len() as u32;
        writer.push_frame(&SegmentFrame::Table(table));
        let summary_offset = writer.get_offset() as u32;
        let summary = Summary {
            table_offset: summary_offset - table_bytes,
            data_length,
            ..self.summarize()
        };
        writer.push_frame(&SegmentFrame::Summary(summary));
        writer.push_frame(&SegmentFrame::Trailer { summary_offset });
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{create_chunk, create_log};
    use super::*;

    #[test]
    fn contributions_are_packed_unless_their_entities_are_long() {
        for (entity_bytes, expected_packed) in [(0, true), (5, true), (200, false)] {
            let mut record = create_chunk(create_log(0, Stream::Evidence), 0, 1);
            record.entries = Entries::default();
            for time_ms in 0..64i64 {
                let (hashes, value, entity) = ([9; 12], [1, 7], vec![3; entity_bytes]);
                record
                    .entries
                    .push(&[&hashes[..], &time_ms.to_le_bytes(), &value, &entity].concat());
            }
            let piece = CompressedPiece::compress(&record, None).unwrap();
            assert_eq!(
                matches!(piece.compression, Compression::Packed),
                expected_packed
            );
            assert!(piece.record.entries.as_bytes().len() < 64 * 13);
            assert_eq!(piece.decompress(), Some(record));
        }
    }
}
