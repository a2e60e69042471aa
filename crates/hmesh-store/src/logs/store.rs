//! The implementation of [`Storage`].

use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use hmesh_correlate::EvidenceIndex;
use hmesh_identity::Certificate;
use hmesh_log::{
    Coverage, Discarded, Floors, IndexName, LogId, Storage, StorageStatus, StoredPiece, SyncToken,
};

use super::catalog::{self, Catalog};
use super::expiry::ExpiryLimits;
use super::flush::Flush;
use super::memtable::Memtable;
use super::wal::{Manifest, Wal, WalFrame};
use super::{ChunkKey, format_file_name, list_file_ids, set_chunk_end, widen_to_chunks};
use crate::FileSystem;
use crate::index::{DiskIndex, INDEX_PREFIX, MEMTABLE_FACTS, RING_INDEX_PREFIX};

/// The approximate memory that a record takes in addition to its entries.
const RECORD_OVERHEAD_BYTES: u64 = 128;

/// Size thresholds. Tests lower them to exercise flushes and expiry with little data.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// The volume of records that starts a flush. More costs memory; less rewrites the open
    /// chunks more often, and splits more chunks of slow logs into separately signed pieces.
    pub flush_bytes: u64,
    /// The size below which no segment is sealed.
    pub min_segment_bytes: u64,
    /// The number of facts at which an index writes a run.
    pub index_memtable_facts: usize,
    /// The largest input of one merge in a site's index. Its output needs as much space again.
    pub max_merge_bytes: u64,
}

impl StoreOptions {
    /// Limits each kind of temporary copy to a sixteenth of `budget_bytes`, so that they fit in the
    /// fifth of its budget that a node keeps free.
    pub fn with_budget(self, budget_bytes: u64) -> Self {
        let limit_bytes = budget_bytes / 16;
        StoreOptions {
            // The WAL holds up to two flushes that segments hold too.
            flush_bytes: self.flush_bytes.min(limit_bytes / 2),
            min_segment_bytes: self.min_segment_bytes.min(limit_bytes / 2),
            max_merge_bytes: self.max_merge_bytes.min(limit_bytes),
            ..self
        }
    }

    /// Scales the flush thresholds by 75 to 125%, depending on `seed`. All nodes of a site store the
    /// same records, so with equal thresholds they would all flush and merge at the same moment.
    pub fn with_jitter(self, seed: u64) -> Self {
        let percent = 75 + seed % 51;
        StoreOptions {
            flush_bytes: self.flush_bytes * percent / 100,
            // The opposite deviation keeps the total memory the same.
            index_memtable_facts: self.index_memtable_facts * (200 - percent as usize) / 100,
            ..self
        }
    }
}

impl Default for StoreOptions {
    fn default() -> Self {
        StoreOptions {
            flush_bytes: 2 << 20,
            min_segment_bytes: 1 << 20,
            index_memtable_facts: MEMTABLE_FACTS,
            max_merge_bytes: u64::MAX,
        }
    }
}

type SyncListener = dyn Fn(SyncToken, Result<(), String>) + Send + Sync;

struct PendingSync {
    error: Arc<OnceLock<Option<io::ErrorKind>>>,
    accepted_bytes: u64,
}

/// The logs, state values and indexes of one node or console.
pub struct Store {
    options: StoreOptions,
    pub(super) memtable: Memtable,
    pub(super) wal: Wal,
    pub(super) catalog: Catalog,
    pub(super) flush: Option<Flush>,
    /// Every stored position.
    pub(super) coverage: Coverage,
    /// Positions that expired or were damaged, until `expire` returns them.
    pub(super) discarded: Discarded,
    on_synced: Arc<SyncListener>,
    pending_sync: Option<PendingSync>,
    /// Why the last sync failed.
    pub(super) sync_error: Option<io::ErrorKind>,
    /// The volume of all records so far, and its value at the last durable sync and the last flush.
    accepted_bytes: u64,
    synced_bytes: u64,
    flushed_bytes: u64,
    index_bytes: u64,
    ring_index_bytes: u64,
}

impl Store {
    /// Recovers the store in `file_system`. `on_synced` receives the result of each
    /// [`Storage::begin_sync`], possibly on another thread.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: StoreOptions,
        on_synced: impl Fn(SyncToken, Result<(), String>) + Send + Sync + 'static,
    ) -> io::Result<Store> {
        let (wal, recovered) = Wal::open(file_system.clone())?;
        let mut store = Store {
            options,
            memtable: Memtable::default(),
            wal,
            catalog: Catalog::new(file_system),
            flush: None,
            coverage: Coverage::default(),
            discarded: Discarded::default(),
            on_synced: Arc::new(on_synced),
            pending_sync: None,
            sync_error: None,
            accepted_bytes: 0,
            synced_bytes: 0,
            flushed_bytes: 0,
            index_bytes: 0,
            ring_index_bytes: 0,
        };
        store.catalog.corrupt_frame_count = recovered.corrupt_frame_count;
        store.load_segments(recovered.manifest)?;
        for frame in recovered.frames {
            store.replay_frame(frame);
        }
        store.discarded = Discarded::default();
        store.measure_indexes()?;
        Ok(store)
    }

    /// Loads the segments of `manifest`, or all segment files if the manifest is damaged.
    fn load_segments(&mut self, manifest: Option<Manifest>) -> io::Result<()> {
        let file_system = self.catalog.file_system.clone();
        let ids = list_file_ids(&*file_system, catalog::PREFIX)?;
        self.catalog.last_id = ids
            .iter()
            .chain(manifest.iter().flat_map(Manifest::keys))
            .copied()
            .max()
            .unwrap_or(0);
        let expired_ids = list_file_ids(&*file_system, catalog::EXPIRED_PREFIX)?;
        for &id in &expired_ids {
            (self.wal).request_rotation([format_file_name(catalog::EXPIRED_PREFIX, id)]);
        }
        // A flush starts only after a manifest is durable.
        if manifest.is_none() && !ids.is_empty() && self.catalog.corrupt_frame_count == 0 {
            tracing::error!("segment files exist, but the wal- file is missing or truncated");
            self.catalog.corrupt_frame_count += 1;
        }
        for id in manifest.iter().flat_map(Manifest::keys) {
            if ids.binary_search(id).is_err() && expired_ids.binary_search(id).is_err() {
                let file = format_file_name(catalog::PREFIX, *id);
                tracing::error!(file, "a segment is missing");
                self.catalog.corrupt_frame_count += 1;
            }
        }
        for id in ids {
            let file = format_file_name(catalog::PREFIX, id);
            let file_length = file_system.get_length(&file)?;
            let Some(&length) =
                (manifest.as_ref()).map_or(Some(&file_length), |manifest| manifest.get(&id))
            else {
                self.wal.request_rotation([file]);
                continue;
            };
            if file_length < length {
                tracing::error!(file, file_length, length, "a segment is truncated");
                self.catalog.corrupt_frame_count += 1;
            }
            (self.catalog).load_segment(id, length.min(file_length), &mut self.coverage)?;
        }
        Ok(())
    }

    fn replay_frame(&mut self, frame: WalFrame) {
        match frame {
            WalFrame::Certificate(log, certificate) => {
                self.memtable.insert_certificate(log, certificate)
            }
            WalFrame::Record(record) => self.insert_record(record),
            WalFrame::Removal(removed) => removed.iter().for_each(|(log, sequences)| {
                self.remove_chunks(log, widen_to_chunks(log, &sequences))
            }),
            WalFrame::State { name, value } => self.memtable.insert_state(&name, value),
            WalFrame::Header { .. } | WalFrame::Manifest(_) | WalFrame::Synced => {}
        }
    }

    /// Returns the end of the stored prefix of the chunk that contains `sequence`.
    fn get_stored_end(&self, log: LogId, sequence: u64) -> Option<u64> {
        self.coverage
            .intersect(log, log.get_chunk_range(sequence))
            .next()
            .map(|prefix| prefix.end)
    }

    /// Copies the certificate of `log` to the memtable, which writes it with the log's next chunks.
    pub(super) fn cache_certificate(&mut self, log: LogId) -> io::Result<()> {
        if self.memtable.get_certificate(log).is_none()
            && let Some(certificate) = self.catalog.read_certificate(log)?
        {
            self.memtable.insert_certificate(log, certificate);
        }
        Ok(())
    }

    pub(super) fn insert_record(&mut self, record: StoredPiece) {
        let StoredPiece {
            log,
            first_sequence,
            ..
        } = record;
        let entry_count = record.entries.count();
        if record.starts_chunk() {
            self.discarded
                .damaged
                .remove(log, log.get_chunk_range(first_sequence));
        } else if self.get_stored_end(log, first_sequence) < Some(first_sequence) {
            // The prefix was damaged, and `expire` has not reported that yet.
            self.discarded.damaged.insert(
                log,
                first_sequence..first_sequence.saturating_add(entry_count),
            );
            return;
        }
        let Some(end_sequence) =
            set_chunk_end(&mut self.coverage, log, first_sequence, entry_count)
        else {
            return;
        };
        // After an error, an older segment still has the certificate, and its expiry copies it.
        _ = self.cache_certificate(log);
        // An origin replaces its open chunk at each sync, which adds only the growth to the memtable.
        let replaced_length = (self.memtable.get_record((log, record.get_chunk_index())))
            .filter(|_| record.starts_chunk())
            .map_or(0, |replaced| replaced.entries.as_bytes().len());
        let added_length = (record.entries.as_bytes().len()).saturating_sub(replaced_length);
        self.accepted_bytes += added_length as u64 + RECORD_OVERHEAD_BYTES;
        self.memtable.insert_record(record, end_sequence);
    }

    /// Returns the stored prefix of a chunk, and forgets the chunk if it is damaged.
    pub(super) fn try_read_chunk(
        &mut self,
        id @ (log, index): ChunkKey,
    ) -> io::Result<Option<StoredPiece>> {
        let sequences = log.get_chunk_sequences(index);
        let Some(stored_end) = self.get_stored_end(log, sequences.start) else {
            return Ok(None);
        };
        let suffix = self.memtable.get_record(id).cloned();
        if suffix
            .as_ref()
            .is_some_and(|record| record.first_sequence == sequences.start)
        {
            return Ok(suffix);
        }
        let record = self.catalog.read_chunk(id, suffix)?;
        let record = record.filter(|record| record.entries.count() == stored_end - sequences.start);
        if record.is_none() {
            self.discarded
                .damaged
                .insert(log, sequences.start..stored_end);
            self.remove_chunks(log, sequences);
        }
        Ok(record)
    }

    /// Returns whether segments hold a readable copy of the whole chunk `record`, and its certificate.
    fn is_intact_in_segments(&mut self, record: &StoredPiece) -> bool {
        let id @ (log, _) = (record.log, record.get_chunk_index());
        record.starts_chunk()
            && self.memtable.get_record(id).is_none()
            && self.get_stored_end(log, record.first_sequence)
                == record.first_sequence.checked_add(record.entries.count())
            && matches!(self.try_read_chunk(id), Ok(Some(stored)) if stored == *record)
            && matches!(self.catalog.read_certificate(log), Ok(Some(_)))
    }

    pub(super) fn remove_chunks(&mut self, log: LogId, sequences: Range<u64>) {
        self.coverage.remove(log, sequences.clone());
        self.memtable.remove_chunks(log, sequences);
    }

    /// Applies the results of the sync and the flush that have finished since the last call.
    fn finish_pending_writes(&mut self) {
        if let Some(sync) = &self.pending_sync
            && let Some(&error) = sync.error.get()
        {
            self.synced_bytes = self.get_synced_bytes();
            self.wal.finish_sync(error.is_none());
            (self.pending_sync, self.sync_error) = (None, error);
        }
        if let Some(flush) = self.flush.take_if(|flush| flush.is_finished()) {
            flush.commit(&mut self.memtable, &mut self.catalog, &mut self.wal);
        }
    }

    fn get_synced_bytes(&self) -> u64 {
        let durable = self
            .pending_sync
            .as_ref()
            .filter(|sync| sync.error.get() == Some(&None));
        durable.map_or(self.synced_bytes, |sync| sync.accepted_bytes)
    }

    fn start_flush_if_due(&mut self) {
        if self.accepted_bytes - self.flushed_bytes >= self.options.flush_bytes
            // Without a durable manifest, recovery would trust unsynced segment bytes.
            && self.synced_bytes > 0
            && self.flush.is_none()
            && self.sync_error.is_none()
        {
            self.flushed_bytes = self.accepted_bytes;
            self.flush = Some(Flush::start(
                &self.memtable,
                &mut self.catalog,
                self.options.min_segment_bytes,
            ));
        }
    }

    fn scrub_segments(&mut self) -> io::Result<()> {
        for id @ (log, index) in self.catalog.scrub_segments()? {
            if self.try_read_chunk(id).is_err() {
                (self.discarded.unreadable).insert(log, log.get_chunk_sequences(index));
            }
        }
        Ok(())
    }

    fn measure_indexes(&mut self) -> io::Result<()> {
        let file_system = &self.catalog.file_system;
        self.index_bytes = file_system.measure_files(INDEX_PREFIX)?;
        self.ring_index_bytes = file_system.measure_files(RING_INDEX_PREFIX)?;
        Ok(())
    }
}

/// Caches count as a part of the indexes.
fn format_cache_name(name: &str) -> String {
    format!("{INDEX_PREFIX}cache-{name}")
}

impl Storage for Store {
    fn load_coverage(&mut self) -> Coverage {
        self.coverage.clone()
    }

    fn store_certificate(&mut self, log: LogId, certificate: &Certificate) {
        self.memtable.insert_certificate(log, certificate.clone());
    }

    fn load_certificate(&mut self, log: LogId) -> io::Result<Option<Certificate>> {
        match self.memtable.get_certificate(log) {
            Some(certificate) => Ok(Some(certificate.clone())),
            None => self.catalog.read_certificate(log),
        }
    }

    fn append(&mut self, record: StoredPiece) {
        self.finish_pending_writes();
        // An origin stores a chunk again for each repeat of its events, which must not fill the disk.
        if self.is_intact_in_segments(&record) {
            return self.wal.refresh_manifest();
        }
        let id = (record.log, record.get_chunk_index());
        self.insert_record(record);
        // An acknowledgement or an alert may wait for the records of other streams.
        if id.0.stream.is_evidence() {
            self.memtable.compress_whole_chunk(id);
        }
        self.start_flush_if_due();
    }

    fn append_replaceable(&mut self, record: StoredPiece) {
        let id @ (log, index) = (record.log, record.get_chunk_index());
        // A replacement must be logged, or a crash would restore what it replaced.
        let is_new = [&self.coverage, &self.memtable.tombstones]
            .iter()
            .all(|known| {
                known
                    .intersect(log, log.get_chunk_sequences(index))
                    .next()
                    .is_none()
            });
        self.append(record);
        if is_new {
            self.memtable.exclude_from_wal(id);
        }
    }

    fn persist_replaceable(&mut self) {
        self.memtable.end_exclusions(u64::MAX);
        self.wal.refresh_manifest();
    }

    fn read_chunk(&mut self, log: LogId, chunk_index: u64) -> io::Result<Option<StoredPiece>> {
        self.try_read_chunk((log, chunk_index))
    }

    fn select_older(&self, time_ms: i64) -> Coverage {
        self.catalog.select_older(time_ms)
    }

    fn select_newer(&self, time_ms: i64) -> Coverage {
        self.catalog.select_newer(time_ms)
    }

    fn set_floors(&mut self, floors: Floors) {
        self.catalog.set_floors(floors);
    }

    fn remove_chunk(&mut self, log: LogId, chunk_index: u64) {
        self.remove_chunks(log, log.get_chunk_sequences(chunk_index));
    }

    fn remove_log(&mut self, log: LogId) {
        self.remove_chunks(log, 0..u64::MAX);
        self.memtable.remove_certificate(log);
    }

    fn expire(&mut self, before_ms: i64, evidence_before_ms: i64) -> Discarded {
        let limits = ExpiryLimits {
            before_ms,
            evidence_before_ms,
            floors: self.catalog.floors.clone(),
        };
        self.finish_pending_writes();
        self.memtable.end_old_exclusions();
        self.wal.refresh_manifest();
        for result in [
            self.expire_chunks(&limits),
            self.scrub_segments(),
            self.measure_indexes(),
        ] {
            if let Err(error) = result {
                tracing::error!(%error, "cannot read the data directory");
            }
        }
        take(&mut self.discarded)
    }

    fn store_state(&mut self, name: &str, value: Vec<u8>) {
        self.memtable.insert_state(name, value);
    }

    fn load_state(&mut self, name: &str) -> Option<Vec<u8>> {
        self.memtable.get_state(name).cloned()
    }

    fn store_cache(&mut self, name: &str, bytes: &[u8]) {
        (self.catalog.file_system).replace_cache_file(&format_cache_name(name), bytes);
    }

    fn load_cache(&mut self, name: &str) -> Option<Vec<u8>> {
        (self.catalog.file_system.read_file(&format_cache_name(name))).ok()
    }

    fn begin_sync(&mut self, token: SyncToken) {
        self.finish_pending_writes();
        assert!(
            self.pending_sync.is_none(),
            "begin_sync({token:?}) while a sync is in progress"
        );
        if self.wal.get_reclaimable_bytes() > 2 * self.options.flush_bytes {
            self.wal.request_rotation([]);
        }
        let written = self
            .wal
            .write_batch(&mut self.memtable, || self.catalog.get_manifest());
        let names: Vec<String> = written
            .iter()
            .flatten()
            .map(|marker| marker.file_name.clone())
            .collect();
        let (error, on_synced) = (Arc::new(OnceLock::new()), self.on_synced.clone());
        self.pending_sync = Some(PendingSync {
            error: error.clone(),
            accepted_bytes: self.accepted_bytes,
        });
        let on_complete = move |synced: io::Result<()>| {
            let result = written.and_then(|marker| synced.map(|()| marker));
            error.get_or_init(|| result.as_ref().err().map(io::Error::kind));
            on_synced(
                token,
                result.as_ref().map(|_| ()).map_err(io::Error::to_string),
            );
            // After `on_synced`, so that the acknowledgement does not wait for this write.
            if let Ok(Some(marker)) = result {
                marker.append_once();
            }
        };
        self.catalog
            .file_system
            .sync(self.wal.get_sync_kind(), &names, Box::new(on_complete));
    }

    fn open_index(&mut self, name: IndexName) -> Box<dyn EvidenceIndex> {
        let mut index = DiskIndex::open(self.catalog.file_system.clone(), name);
        index.memtable_capacity = self.options.index_memtable_facts;
        // The ring's index may exceed the budget, and would then have too many runs.
        if matches!(name, IndexName::Site(_)) {
            index.max_merge_bytes = self.options.max_merge_bytes;
        }
        Box::new(index)
    }

    fn refresh_status(&mut self) {
        if let Err(error) = self.measure_indexes() {
            tracing::error!(%error, "cannot read the data directory");
        }
    }

    fn get_status(&self) -> StorageStatus {
        let totals = self.catalog.get_totals();
        StorageStatus {
            replica_expiry_ms: totals.replica_expiry_ms,
            used_bytes: totals.byte_count + self.wal.get_length() + self.index_bytes,
            ring_index_bytes: self.ring_index_bytes,
            buffered_bytes: self.accepted_bytes - self.get_synced_bytes(),
            corrupt_record_count: self.catalog.corrupt_frame_count,
            oldest_evidence_ms: (totals.oldest_evidence_ms.into_iter())
                .chain(self.memtable.oldest_evidence_ms)
                .min(),
        }
    }
}
