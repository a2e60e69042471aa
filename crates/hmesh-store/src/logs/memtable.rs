//! The in-memory copy of everything that is in no segment yet. The WAL is its durable form.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;

use hmesh_identity::Certificate;
use hmesh_log::{Coverage, LogId, StoredPiece};

use super::frame::FrameWriter;
use super::segment::CompressedPiece;
use super::wal::WalFrame;
use super::{ChunkKey, get_chunk_indexes};

/// A larger chunk is flushed although it still grows. This bounds the size of a WAL snapshot.
const MAX_CARRIED_BYTES: usize = 6144;

/// A suffix of the stored prefix of a chunk. Earlier entries are in segments.
struct OpenChunk {
    record: StoredPiece,
    /// The form of `record` in a segment, if it is a whole chunk.
    compressed: Option<Box<CompressedPiece>>,
    end_sequence: u64,
    /// The first sequence number that is not in the WAL, if any.
    unlogged_sequence: Option<u64>,
    /// Whether only a flush makes the chunk durable.
    is_excluded_from_wal: bool,
    revision: u64,
}

struct OpenLog {
    certificate: Certificate,
    is_in_wal: bool,
    /// The revision of the last flush that took a chunk of the log.
    flushed_revision: Option<u64>,
}

#[derive(Default)]
pub struct Memtable {
    chunks: BTreeMap<ChunkKey, OpenChunk>,
    logs: BTreeMap<LogId, OpenLog>,
    states: BTreeMap<String, Vec<u8>>,
    /// Removed chunks that a segment may still contain.
    pub tombstones: Coverage,
    unlogged_chunks: Vec<ChunkKey>,
    unlogged_states: BTreeSet<String>,
    unlogged_removals: Coverage,
    /// The number of records inserted so far.
    pub revision: u64,
    flushed_revision: u64,
    /// The revision at the last [`Self::end_old_exclusions`].
    exclusion_revision: u64,
    pub oldest_evidence_ms: Option<i64>,
}

impl Memtable {
    pub fn insert_certificate(&mut self, log: LogId, certificate: Certificate) {
        self.logs.insert(
            log,
            OpenLog {
                certificate,
                is_in_wal: false,
                flushed_revision: None,
            },
        );
    }

    pub fn get_certificate(&self, log: LogId) -> Option<&Certificate> {
        self.logs.get(&log).map(|open_log| &open_log.certificate)
    }

    /// Adds `record`, which continues or replaces its chunk and ends before `end_sequence`.
    pub fn insert_record(&mut self, record: StoredPiece, end_sequence: u64) {
        let StoredPiece {
            log,
            first_sequence,
            ..
        } = record;
        let id = (log, record.get_chunk_index());
        self.revision += 1;
        self.oldest_evidence_ms = self
            .oldest_evidence_ms
            .into_iter()
            .chain(get_evidence_time(&record))
            .min();
        if let Some(chunk) = self
            .chunks
            .get_mut(&id)
            .filter(|chunk| chunk.end_sequence == first_sequence)
        {
            chunk.record.entries.append(&record.entries);
            (chunk.record.signature, chunk.record.times) = (record.signature, record.times);
            (chunk.end_sequence, chunk.revision) = (end_sequence, self.revision);
            if chunk.unlogged_sequence.is_some() {
                return;
            }
            chunk.unlogged_sequence = Some(first_sequence);
        } else {
            self.tombstones
                .remove(log, log.get_chunk_range(first_sequence));
            let unlogged_sequence = Some(first_sequence);
            self.chunks.insert(
                id,
                OpenChunk {
                    record,
                    compressed: None,
                    end_sequence,
                    unlogged_sequence,
                    is_excluded_from_wal: false,
                    revision: self.revision,
                },
            );
        }
        self.unlogged_chunks.push(id);
    }

    /// Compresses a chunk if it is whole. Its entries are then still in the processor's cache, and
    /// no flush has hundreds to compress at once. After an error, the flush tries again.
    pub fn compress_whole_chunk(&mut self, id @ (log, index): ChunkKey) {
        if let Some(chunk) = self.chunks.get_mut(&id)
            && (chunk.record.first_sequence..chunk.end_sequence) == log.get_chunk_sequences(index)
        {
            chunk.compressed = CompressedPiece::compress(&chunk.record, None)
                .ok()
                .map(Box::new);
        }
    }

    pub fn get_compressed(&self, id: ChunkKey) -> Option<&CompressedPiece> {
        self.chunks.get(&id)?.compressed.as_deref()
    }

    /// Keeps a chunk out of the WAL if it is full, so that no logged record can continue it.
    pub fn exclude_from_wal(&mut self, id @ (log, index): ChunkKey) {
        if let Some(chunk) = self.chunks.get_mut(&id) {
            chunk.is_excluded_from_wal = chunk.end_sequence == log.get_chunk_sequences(index).end;
        }
    }

    /// Logs the excluded chunks that no flush has taken since the previous call.
    pub fn end_old_exclusions(&mut self) {
        let revision = std::mem::replace(&mut self.exclusion_revision, self.revision);
        self.end_exclusions(revision);
    }

    /// Logs the excluded chunks up to `revision`.
    pub fn end_exclusions(&mut self, revision: u64) {
        for (id, chunk) in &mut self.chunks {
            if chunk.revision <= revision && take(&mut chunk.is_excluded_from_wal) {
                self.unlogged_chunks.push(*id);
            }
        }
    }

    pub fn get_record(&self, id: ChunkKey) -> Option<&StoredPiece> {
        self.chunks.get(&id).map(|chunk| &chunk.record)
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &StoredPiece> {
        self.chunks.values().map(|chunk| &chunk.record)
    }

    /// Returns those of `chunk_indexes` of `log` that are in the memtable.
    pub fn find_chunks(&self, log: LogId, chunk_indexes: Range<u64>) -> impl Iterator<Item = u64> {
        self.chunks
            .range((log, chunk_indexes.start)..(log, chunk_indexes.end))
            .map(|(id, _)| id.1)
    }

    /// Removes `sequences` of `log`, which are whole chunks.
    pub fn remove_chunks(&mut self, log: LogId, sequences: Range<u64>) {
        let indexes = get_chunk_indexes(log, &sequences);
        self.chunks
            .extract_if((log, indexes.start)..(log, indexes.end), |_, _| true)
            .for_each(drop);
        self.tombstones.insert(log, sequences.clone());
        self.unlogged_removals.insert(log, sequences);
    }

    pub fn remove_certificate(&mut self, log: LogId) {
        self.logs.remove(&log);
    }

    pub fn insert_state(&mut self, name: &str, value: Vec<u8>) {
        if self.get_state(name) != Some(&value) {
            self.states.insert(name.to_owned(), value);
            self.unlogged_states.insert(name.to_owned());
        }
    }

    pub fn get_state(&self, name: &str) -> Option<&Vec<u8>> {
        self.states.get(name)
    }

    /// Returns the chunks that are full, large, or unchanged since the last flush began.
    pub fn select_flushable(&self) -> impl Iterator<Item = (ChunkKey, &StoredPiece)> {
        let flushable = self.chunks.iter().filter(|((log, index), chunk)| {
            chunk.end_sequence == log.get_chunk_sequences(*index).end
                || chunk.record.entries.as_bytes().len() > MAX_CARRIED_BYTES
                || chunk.revision <= self.flushed_revision
        });
        flushable.map(|(id, chunk)| (*id, &chunk.record))
    }

    /// Drops those of the `flushed` chunks that have not changed since `revision`. Returns whether
    /// the next WAL batch would have held one of them.
    pub fn drop_flushed(&mut self, flushed: &[ChunkKey], revision: u64) -> bool {
        let mut has_unlogged_chunk = false;
        for &id in flushed {
            if let Entry::Occupied(entry) = self.chunks.entry(id)
                && entry.get().revision <= revision
            {
                let chunk = entry.remove();
                has_unlogged_chunk |=
                    chunk.unlogged_sequence.is_some() && !chunk.is_excluded_from_wal;
                self.logs
                    .entry(id.0)
                    .and_modify(|open_log| open_log.flushed_revision = Some(revision));
            }
        }
        // A log in this flush is probably still growing, and would load its certificate again.
        self.logs.retain(|&log, open_log| {
            open_log
                .flushed_revision
                .is_none_or(|flushed| flushed == revision)
                || self
                    .chunks
                    .range((log, 0)..(log, u64::MAX))
                    .next()
                    .is_some()
        });
        self.flushed_revision = revision;
        self.update_oldest_evidence();
        has_unlogged_chunk
    }

    pub fn update_oldest_evidence(&mut self) {
        self.oldest_evidence_ms = self.iter_records().filter_map(get_evidence_time).min();
    }

    /// Makes the next `write_changes` write everything, for a new WAL file.
    pub fn mark_all_unlogged(&mut self) {
        self.unlogged_removals = self.tombstones.clone();
        self.unlogged_states = self.states.keys().cloned().collect();
        self.unlogged_chunks = self.chunks.keys().copied().collect();
        for chunk in self.chunks.values_mut() {
            chunk.unlogged_sequence = Some(chunk.record.first_sequence);
        }
        for open_log in self.logs.values_mut() {
            open_log.is_in_wal = false;
        }
    }

    /// Encodes what changed since the last call, with one record per chunk.
    pub fn write_changes(&mut self, writer: &mut FrameWriter) {
        if !self.unlogged_removals.is_empty() {
            writer.push_frame(&WalFrame::Removal(take(&mut self.unlogged_removals)));
        }
        for id in self.unlogged_chunks.drain(..) {
            let Some(chunk) = self.chunks.get_mut(&id) else {
                continue;
            };
            let Some(first_sequence) = chunk
                .unlogged_sequence
                .take_if(|_| !chunk.is_excluded_from_wal)
            else {
                continue;
            };
            if let Some(open_log) = self
                .logs
                .get_mut(&id.0)
                .filter(|open_log| !open_log.is_in_wal)
            {
                open_log.is_in_wal = true;
                writer.push_frame(&WalFrame::Certificate(id.0, open_log.certificate.clone()));
            }
            let entries = chunk
                .record
                .entries
                .copy_from(first_sequence - chunk.record.first_sequence);
            writer.push_frame(&WalFrame::Record(StoredPiece {
                first_sequence,
                entries,
                ..chunk.record
            }));
        }
        for name in take(&mut self.unlogged_states) {
            let value = self.states[&name].clone();
            writer.push_frame(&WalFrame::State { name, value });
        }
    }
}

fn get_evidence_time(record: &StoredPiece) -> Option<i64> {
    record
        .log
        .stream
        .is_evidence()
        .then_some(record.times.oldest_ms)
}
