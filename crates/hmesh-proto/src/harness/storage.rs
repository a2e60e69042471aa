//! A [`Storage`] in memory. Clones share their content, which survives a restart.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, MutexGuard};

use hmesh_correlate::{EvidenceIndex, MemoryIndex};
use hmesh_identity::{Certificate, NodeId};

use super::saved_index::SavedIndex;
use crate::log::{Coverage, LogId, Stream};
use crate::storage::{
    Discarded, Floors, IndexName, Storage, StorageStatus, StoredPiece, SyncToken,
};

type ChunkMap = BTreeMap<(LogId, u64), StoredPiece>;

/// The totals of the evidence of one origin.
struct EvidenceTotals {
    entry_count: u64,
    oldest_ms: i64,
    newest_ms: i64,
}

/// The stored chunks. The mesh reads their totals after every input, so those are cached until the next write.
#[derive(Default)]
pub struct Chunks {
    map: ChunkMap,
    evidence_totals: OnceCell<BTreeMap<NodeId, EvidenceTotals>>,
}

impl Chunks {
    fn compute_evidence_totals(&self) -> BTreeMap<NodeId, EvidenceTotals> {
        let mut totals = BTreeMap::new();
        let mut records = self.map.range(..);
        while let Some(((log, _), record)) = records.next() {
            if !log.stream.is_evidence() {
                // A log of another stream has a chunk for each entry, so it is skipped as a whole.
                records = self.map.range((*log, u64::MAX)..);
                continue;
            }
            let total = totals.entry(log.origin).or_insert(EvidenceTotals {
                entry_count: 0,
                oldest_ms: i64::MAX,
                newest_ms: i64::MIN,
            });
            total.entry_count += record.entries.count();
            total.oldest_ms = total.oldest_ms.min(record.times.oldest_ms);
            total.newest_ms = total.newest_ms.max(record.times.newest_ms);
        }
        totals
    }
}

impl Deref for Chunks {
    type Target = ChunkMap;

    fn deref(&self) -> &ChunkMap {
        &self.map
    }
}

impl DerefMut for Chunks {
    fn deref_mut(&mut self) -> &mut ChunkMap {
        self.evidence_totals.take();
        &mut self.map
    }
}

#[derive(Default)]
pub struct Content {
    pub chunks: Chunks,
    pub pending_sync: Option<SyncToken>,
    /// The space that each evidence entry is reported to use.
    pub bytes_per_entry: u64,
    pub buffered_bytes: u64,
    /// Makes each read of a chunk or certificate fail.
    pub is_unreadable: bool,
    pub chunk_read_count: usize,
    /// Keeps expired evidence and verdicts, and omits them from `select_older`, as a segment with newer chunks does.
    pub has_mixed_segments: bool,
    /// If set, the indexes as of their last commits. Otherwise each start rebuilds them.
    pub indexes: Option<BTreeMap<IndexName, Arc<Mutex<MemoryIndex>>>>,
    /// The chunks lost since the last expiry pass.
    damaged: Coverage,
    corrupt_record_count: u64,
    floors: Option<Floors>,
    pub certificates: BTreeMap<LogId, Certificate>,
    states: BTreeMap<String, Vec<u8>>,
    pub caches: BTreeMap<String, Vec<u8>>,
}

#[derive(Clone, Default)]
pub struct MemoryStorage(Arc<Mutex<Content>>);

impl MemoryStorage {
    pub fn lock_content(&self) -> MutexGuard<'_, Content> {
        self.0.lock().unwrap()
    }

    fn lock_for_read(&self) -> io::Result<MutexGuard<'_, Content>> {
        Some(self.lock_content())
            .filter(|content| !content.is_unreadable)
            .ok_or_else(|| io::Error::other("injected read failure"))
    }

    /// Loses every chunk of evidence, as if a read had found it corrupt.
    pub fn damage_evidence(&self) {
        let content = &mut *self.lock_content();
        for (_, record) in (content.chunks).extract_if(.., |(log, _), _| log.stream.is_evidence()) {
            content.damaged.extend([get_positions(&record)]);
            content.corrupt_record_count += 1;
        }
    }
}

fn get_positions(record: &StoredPiece) -> (LogId, std::ops::Range<u64>) {
    let start = record.first_sequence;
    (record.log, start..start + record.entries.count())
}

impl Storage for MemoryStorage {
    fn load_coverage(&mut self) -> Coverage {
        self.lock_content()
            .chunks
            .values()
            .map(get_positions)
            .collect()
    }

    fn store_certificate(&mut self, log: LogId, certificate: &Certificate) {
        self.lock_content()
            .certificates
            .insert(log, certificate.clone());
    }

    fn load_certificate(&mut self, log: LogId) -> io::Result<Option<Certificate>> {
        Ok(self.lock_for_read()?.certificates.get(&log).cloned())
    }

    fn append(&mut self, mut record: StoredPiece) {
        let chunks = &mut self.lock_content().chunks;
        let key = (record.log, record.get_chunk_index());
        if !record.starts_chunk() {
            let mut prefix = chunks.remove(&key).expect("a continued chunk is stored");
            assert_eq!(get_positions(&prefix).1.end, record.first_sequence);
            prefix.entries.append(&record.entries);
            (record.first_sequence, record.entries) = (prefix.first_sequence, prefix.entries);
        }
        chunks.insert(key, record);
    }

    fn read_chunk(&mut self, log: LogId, chunk_index: u64) -> io::Result<Option<StoredPiece>> {
        self.lock_content().chunk_read_count += 1;
        Ok(self
            .lock_for_read()?
            .chunks
            .get(&(log, chunk_index))
            .cloned())
    }

    fn remove_chunk(&mut self, log: LogId, chunk_index: u64) {
        self.lock_content().chunks.remove(&(log, chunk_index));
    }

    fn remove_log(&mut self, log: LogId) {
        self.lock_content().chunks.retain(|key, _| key.0 != log);
    }

    fn select_older(&self, time_ms: i64) -> Coverage {
        let content = self.lock_content();
        let older = (content.chunks.values())
            .filter(|record| record.times.newest_ms < time_ms && !content.has_mixed_segments);
        older.map(get_positions).collect()
    }

    fn select_newer(&self, time_ms: i64) -> Coverage {
        let content = self.lock_content();
        let newer = (content.chunks.values()).filter(|record| record.times.oldest_ms >= time_ms);
        newer.map(get_positions).collect()
    }

    fn set_floors(&mut self, floors: Floors) {
        self.lock_content().floors = Some(floors);
    }

    fn expire(&mut self, before_ms: i64, evidence_before_ms: i64) -> Discarded {
        let mut content = self.lock_content();
        let floors = content
            .floors
            .clone()
            .unwrap_or(Floors::keep_all(NodeId(0)));
        let has_mixed_segments = content.has_mixed_segments;
        let expired = content.chunks.extract_if(.., |(log, _), record| {
            let (_, sequences) = get_positions(record);
            let is_deletable = floors.deletable.contains_range(*log, &sequences);
            record.times.newest_ms
                < match log.stream {
                    Stream::Control | Stream::Annotation | Stream::Withheld => before_ms,
                    _ if has_mixed_segments => i64::MIN,
                    Stream::Verdict | Stream::Notice | Stream::Settlement if is_deletable => {
                        before_ms.max(floors.decision_ms)
                    }
                    Stream::Verdict | Stream::Notice | Stream::Settlement => before_ms,
                    _ if log.origin == floors.own_node || !is_deletable => evidence_before_ms,
                    _ => evidence_before_ms.max(floors.get_replica_ms(log.site)),
                }
        });
        let expired = Vec::from_iter(expired.map(|(_, record)| record));
        let evidence = (expired.iter()).filter(|record| record.log.stream.is_evidence());
        let verdicts = (expired.iter()).filter(|record| record.log.stream.is_verdict());
        Discarded {
            newest_verdict_ms: verdicts.map(|record| record.times.newest_ms).max(),
            newest_evidence_ms: evidence.map(|record| record.times.newest_ms).max(),
            expired: expired.iter().map(get_positions).collect(),
            damaged: std::mem::take(&mut content.damaged),
            unreadable: Coverage::default(),
        }
    }

    fn store_state(&mut self, name: &str, value: Vec<u8>) {
        self.lock_content().states.insert(name.to_owned(), value);
    }

    fn load_state(&mut self, name: &str) -> Option<Vec<u8>> {
        self.lock_content().states.get(name).cloned()
    }

    fn store_cache(&mut self, name: &str, bytes: &[u8]) {
        let caches = &mut self.lock_content().caches;
        caches.remove(name);
        caches.extend((!bytes.is_empty()).then(|| (name.to_owned(), bytes.to_vec())));
    }

    fn load_cache(&mut self, name: &str) -> Option<Vec<u8>> {
        self.lock_content().caches.get(name).cloned()
    }

    fn begin_sync(&mut self, token: SyncToken) {
        self.lock_content().pending_sync = Some(token);
    }

    fn open_index(&mut self, name: IndexName) -> Box<dyn EvidenceIndex> {
        match &mut self.lock_content().indexes {
            Some(indexes) => Box::new(SavedIndex::open(indexes.entry(name).or_default().clone())),
            None => Box::new(MemoryIndex::default()),
        }
    }

    fn get_status(&self) -> StorageStatus {
        let content = self.lock_content();
        let chunks = &content.chunks;
        let totals = (chunks.evidence_totals).get_or_init(|| chunks.compute_evidence_totals());
        let entry_count: u64 = totals.values().map(|total| total.entry_count).sum();
        let own_node = content.floors.as_ref().map(|floors| floors.own_node);
        let replicas = (totals.iter()).filter(|(origin, _)| Some(**origin) != own_node);
        StorageStatus {
            replica_expiry_ms: replicas.map(|(_, total)| total.newest_ms).max(),
            corrupt_record_count: content.corrupt_record_count,
            used_bytes: entry_count * content.bytes_per_entry,
            oldest_evidence_ms: totals.values().map(|total| total.oldest_ms).min(),
            buffered_bytes: content.buffered_bytes,
            ..StorageStatus::default()
        }
    }
}
