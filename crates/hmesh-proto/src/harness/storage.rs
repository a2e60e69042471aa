//! A [`Storage`] in memory that never fails. Clones share their content, which survives a restart.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use hmesh_correlate::{EvidenceIndex, MemoryIndex};
use hmesh_identity::Certificate;

use crate::log::{Coverage, LogId};
use crate::storage::{Discarded, IndexName, Record, Storage, StorageStatus, SyncToken};

#[derive(Default)]
pub struct Content {
    pub chunks: BTreeMap<(LogId, u64), Record>,
    pub pending_sync: Option<SyncToken>,
    /// The space that each evidence entry is reported to use.
    pub bytes_per_entry: u64,
    certificates: BTreeMap<LogId, Certificate>,
    states: BTreeMap<String, Vec<u8>>,
}

#[derive(Clone, Default)]
pub struct MemoryStorage(Arc<Mutex<Content>>);

impl MemoryStorage {
    pub fn lock_content(&self) -> MutexGuard<'_, Content> {
        self.0.lock().unwrap()
    }
}

fn get_positions(record: &Record) -> (LogId, std::ops::Range<u64>) {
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

    fn load_certificate(&mut self, log: LogId) -> Option<Certificate> {
        self.lock_content().certificates.get(&log).cloned()
    }

    fn append(&mut self, mut record: Record) {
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

    fn read_chunk(&mut self, log: LogId, chunk_index: u64) -> Option<Record> {
        self.lock_content().chunks.get(&(log, chunk_index)).cloned()
    }

    fn remove_chunk(&mut self, log: LogId, chunk_index: u64) {
        self.lock_content().chunks.remove(&(log, chunk_index));
    }

    fn remove_log(&mut self, log: LogId) {
        self.lock_content().chunks.retain(|key, _| key.0 != log);
    }

    fn expire(&mut self, before_ms: i64, evidence_before_ms: i64) -> Discarded {
        let chunks = &mut self.lock_content().chunks;
        let expired = chunks.extract_if(.., |(log, _), record| {
            record.times.newest_ms
                < if log.stream.is_evidence() {
                    evidence_before_ms
                } else {
                    before_ms
                }
        });
        Discarded {
            expired: expired.map(|(_, record)| get_positions(&record)).collect(),
            ..Discarded::default()
        }
    }

    fn store_state(&mut self, name: &str, value: Vec<u8>) {
        self.lock_content().states.insert(name.to_owned(), value);
    }

    fn load_state(&mut self, name: &str) -> Option<Vec<u8>> {
        self.lock_content().states.get(name).cloned()
    }

    fn begin_sync(&mut self, token: SyncToken) {
        self.lock_content().pending_sync = Some(token);
    }

    fn open_index(&mut self, _: IndexName) -> Box<dyn EvidenceIndex> {
        Box::new(MemoryIndex::default())
    }

    fn get_status(&self) -> StorageStatus {
        let content = self.lock_content();
        let evidence = content
            .chunks
            .values()
            .filter(|record| record.log.stream.is_evidence());
        let entry_count: u64 = evidence.clone().map(|record| record.entries.count()).sum();
        StorageStatus {
            used_bytes: entry_count * content.bytes_per_entry,
            oldest_evidence_ms: evidence.map(|record| record.times.oldest_ms).min(),
            ..StorageStatus::default()
        }
    }
}
