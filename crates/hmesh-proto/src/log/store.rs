//! The logs that this process holds: a cache of chunks over [`Storage`].

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use hmesh_correlate::Fact;
use hmesh_identity::{Credentials, Identity, NodeId, SiteId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::contribution::decode_fact;
use super::merkle::Head;
use super::{Chunk, ChunkId, Coverage, LogId, Position};
use crate::storage::{Discarded, Record, Storage};
use crate::trust::Trust;

/// Twice the open chunks of a full site and several mirrors.
const MAX_CACHED_CHUNKS: usize = 4096;
/// Longer than any link's linger, so that forwarding never reads the disk.
const SEALED_CACHE_MS: i64 = 2000;
/// A busy origin seals several chunks in this time, whose heads are cheaper to check together.
const UNCHECKED_CACHE_MS: i64 = 7000;
const OPEN_CACHE_MS: i64 = 120_000;
/// A busy origin fills a chunk in this time. A checkpoint leaves younger replaceable chunks in the
/// cache, because only a whole chunk can bypass the WAL.
const CHUNK_FILL_MS: i64 = 3000;

/// A change to one chunk.
pub struct Appended {
    pub chunk: ChunkId,
    /// The new entries. Empty if only the head is new.
    pub offsets: Range<u8>,
    pub has_new_head: bool,
    /// The number of entries that a head covered before this change.
    pub former_signed_count: u8,
    pub is_new_log: bool,
}

pub struct LogStore {
    pub storage: Box<dyn Storage>,
    pub trust: Trust,
    /// Every held position, provisional ones included.
    pub held: Coverage,
    /// Provisional facts that were discarded, and that the site index has yet to retract.
    pub discarded_facts: Vec<Fact>,
    /// The chunks that were cut back, until peers have been asked for them again.
    pub truncated_chunks: BTreeSet<ChunkId>,
    /// An empty vector to reuse for the facts of one message.
    pub fact_buffer: Vec<Fact>,
    /// New facts of one site that wait to be indexed together. Empty between messages.
    pub pending_facts: Vec<Fact>,
    /// This node and its site, while the site's core holds the replicas that durability relies on.
    pub peripheral_node: Option<(SiteId, NodeId)>,
    pub signature_check_count: u64,
    pub false_signature_count: u64,
    pub(super) clock_ms: i64,
    pub(super) chunks: FxHashMap<ChunkId, Box<Chunk>>,
    pub(super) origins: FxHashMap<LogId, Arc<Identity>>,
    /// Positions refused as expired, which are not asked for again.
    pub(super) expired: Coverage,
    /// Positions whose entries were discarded after a failed check, until they are filled again.
    pub(super) disputed: BTreeSet<Position>,
    pub revoked: Coverage,
    pub(super) distrusted_logs: FxHashSet<LogId>,
    /// The chunks that were sealed since the last batch of checks.
    pub(super) newly_sealed: Vec<ChunkId>,
    /// The cached chunks that the next sync stores. Peers' evidence waits for [`Self::store_replicas`].
    pub(super) unstored: BTreeSet<ChunkId>,
    pub has_unstored_replicas: bool,
    retention_start_ms: i64,
    pub evidence_expiry_ms: i64,
    pub(super) version: u64,
    pub(super) log_versions: FxHashMap<LogId, u64>,
}

impl LogStore {
    pub fn new(mut storage: Box<dyn Storage>, trust: Trust) -> Self {
        LogStore {
            held: storage.load_coverage(),
            storage,
            trust,
            retention_start_ms: i64::MIN,
            evidence_expiry_ms: i64::MIN,
            discarded_facts: Vec::new(),
            truncated_chunks: BTreeSet::new(),
            fact_buffer: Vec::new(),
            pending_facts: Vec::new(),
            peripheral_node: None,
            signature_check_count: 0,
            false_signature_count: 0,
            clock_ms: 0,
            chunks: FxHashMap::default(),
            origins: FxHashMap::default(),
            expired: Coverage::default(),
            disputed: BTreeSet::new(),
            revoked: Coverage::default(),
            distrusted_logs: FxHashSet::default(),
            newly_sealed: Vec::new(),
            unstored: BTreeSet::new(),
            has_unstored_replicas: false,
            version: 1,
            log_versions: FxHashMap::default(),
        }
    }

    pub fn get_origin(&mut self, log: LogId) -> Option<Arc<Identity>> {
        if let Some(origin) = self.origins.get(&log) {
            return Some(origin.clone());
        }
        let origin = self
            .trust
            .verify_certificate(&self.storage.load_certificate(log)?)?;
        self.origins.insert(log, origin.clone());
        Some(origin)
    }

    /// Reads a chunk from storage. Positions that turn out to be lost leave `held`.
    fn load_chunk(&mut self, id: ChunkId) -> Chunk {
        let is_held = self.held.contains(id.get_position(0));
        let record = is_held
            .then(|| self.storage.read_chunk(id.log, id.index))
            .flatten();
        let chunk = Chunk::from_record(record);
        self.held
            .remove(id.log, id.get_range_from(chunk.entry_count));
        chunk
    }

    /// Returns a chunk, empty if it is not held, and keeps it in the cache.
    pub(super) fn open_chunk(&mut self, id: ChunkId) -> &mut Chunk {
        if !self.chunks.contains_key(&id) {
            let mut chunk = self.load_chunk(id);
            chunk.opened_ms = self.clock_ms;
            self.chunks.insert(id, Box::new(chunk));
        }
        let chunk = self
            .chunks
            .get_mut(&id)
            .expect("the chunk was just inserted");
        chunk.last_use_ms = self.clock_ms;
        chunk
    }

    /// Calls `read` with a chunk, empty if it is not held, without adding it to the cache.
    pub fn read_chunk<T>(&mut self, id: ChunkId, read: impl FnOnce(&Chunk) -> T) -> T {
        match self.chunks.get(&id) {
            Some(chunk) => read(chunk),
            None => read(&self.load_chunk(id)),
        }
    }

    /// Whether a chunk was used recently.
    pub fn is_cached(&self, id: ChunkId) -> bool {
        self.chunks.contains_key(&id)
    }

    /// Whether any entry of a chunk, whose index may come from a peer, is held.
    pub fn holds_chunk(&self, id: ChunkId) -> bool {
        id.index < ChunkId::INDEX_LIMIT && self.held.contains(id.get_position(0))
    }

    /// Whether `change` starts a chunk whose predecessor is not held completely.
    pub fn follows_gap(&self, change: &Appended) -> bool {
        let Position { log, sequence } = change.chunk.get_position(0);
        change.offsets.contains(&0)
            && (sequence.checked_sub(1))
                .is_some_and(|sequence| !self.held.contains(Position { log, sequence }))
    }

    pub fn read_entry(&mut self, position: Position) -> Option<Vec<u8>> {
        self.read_chunk(position.get_chunk(), |chunk| {
            chunk
                .iter_from(position.get_offset())
                .next()
                .map(<[u8]>::to_vec)
        })
    }

    /// Calls `visit` with each held entry of `id` at `offsets`.
    pub fn visit_entries(
        &mut self,
        id: ChunkId,
        offsets: Range<u8>,
        mut visit: impl FnMut(Position, &[u8]),
    ) {
        self.read_chunk(id, |chunk| {
            for (offset, entry) in offsets.clone().zip(chunk.iter_from(offsets.start)) {
                visit(id.get_position(offset), entry);
            }
        });
    }

    pub fn read_entries(&mut self, id: ChunkId, offsets: Range<u8>) -> Vec<(Position, Vec<u8>)> {
        let mut entries = Vec::new();
        self.visit_entries(id, offsets, |position, entry| {
            entries.push((position, entry.to_vec()))
        });
        entries
    }

    pub fn read_facts(&mut self, id: ChunkId, offsets: Range<u8>) -> Vec<Fact> {
        let mut facts = Vec::with_capacity(offsets.len());
        self.read_facts_into(id, offsets, &mut facts);
        facts
    }

    pub fn read_facts_into(&mut self, id: ChunkId, offsets: Range<u8>, facts: &mut Vec<Fact>) {
        self.visit_entries(id, offsets, |position, entry| {
            if let Some(fact) = decode_fact(position, entry) {
                facts.push(fact);
            }
        });
    }

    /// Whether an origin may continue its log at `end`: the open chunk is still whole.
    pub fn can_append_at(&mut self, end: Position) -> bool {
        let is_log_held = end.sequence == 0 || self.held.get_last_range(end.log).is_some();
        let expiry_ms = self.evidence_expiry_ms;
        let chunk = self.open_chunk(end.get_chunk());
        is_log_held
            && chunk.entry_count == end.get_offset()
            && (chunk.entry_count == 0 || chunk.times.newest_ms >= expiry_ms)
    }

    /// Appends entries with their times at `end` of this node's own log, as many as the chunk
    /// takes, and signs the chunk. `entries` must not be empty.
    pub fn append_own(
        &mut self,
        credentials: &Credentials,
        end: Position,
        entries: &mut impl Iterator<Item = (Vec<u8>, i64)>,
    ) -> Appended {
        let is_new_log = end.sequence == 0;
        if is_new_log {
            self.storage
                .store_certificate(end.log, &credentials.identity().certificate);
        }
        let id = end.get_chunk();
        let chunk = self.open_chunk(id);
        for (entry, time_ms) in
            entries.take(usize::from(id.log.get_chunk_length() - end.get_offset()))
        {
            chunk.push_entry(&entry, time_ms);
        }
        chunk.head = Some(Head::sign(
            credentials,
            id,
            &chunk.hash_leaves(chunk.entry_count),
        ));
        chunk.verified_head = chunk.head;
        let offsets = end.get_offset()..chunk.entry_count;
        self.record_growth(id, offsets.clone());
        self.unstored.insert(id);
        Appended {
            chunk: id,
            offsets,
            has_new_head: true,
            former_signed_count: end.get_offset(),
            is_new_log,
        }
    }

    pub(super) fn record_growth(&mut self, id: ChunkId, offsets: Range<u8>) {
        self.held.insert(id.log, id.get_range(offsets));
        self.log_versions.insert(id.log, self.version);
    }

    pub(super) fn find_chunks(&self, predicate: impl Fn(ChunkId, &Chunk) -> bool) -> Vec<ChunkId> {
        self.chunks
            .iter()
            .filter(|(id, chunk)| predicate(**id, chunk))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Whether `position` is held but its head is still deferred.
    pub fn is_unsigned(&self, position: Position) -> bool {
        self.chunks.get(&position.get_chunk()).is_some_and(|chunk| {
            chunk
                .get_unsigned_offsets()
                .contains(&position.get_offset())
        })
    }

    /// Passes all signed entries to storage, except peers' evidence.
    pub fn store_pending(&mut self) {
        let mut ids = std::mem::take(&mut self.unstored);
        ids.retain(|id| self.is_cached(*id));
        self.verify_chunks(ids.iter().copied());
        for id in ids {
            if let Some(record) = self.open_chunk(id).take_unstored(id) {
                append_record(&mut *self.storage, self.peripheral_node, record);
            }
        }
    }

    /// Passes all signed entries to storage, peers' evidence included.
    pub fn store_replicas(&mut self) {
        self.store_replicas_opened_before(i64::MAX);
    }

    /// Like [`Self::store_replicas`], but omits the open replaceable chunks from `opened_ms` on.
    fn store_replicas_opened_before(&mut self, opened_ms: i64) {
        self.verify_sealed_chunks();
        // Every change that leaves a chunk unstored is recorded in one of the two.
        if !std::mem::take(&mut self.has_unstored_replicas) && self.unstored.is_empty() {
            return;
        }
        for (id, chunk) in &mut self.chunks {
            if chunk.opened_ms >= opened_ms
                && !chunk.is_sealed(*id)
                && is_replaceable(id.log, self.peripheral_node)
            {
                self.has_unstored_replicas = true;
            } else if let Some(record) = chunk.take_unstored(*id) {
                append_record(&mut *self.storage, self.peripheral_node, record);
            }
        }
    }

    pub fn is_cache_full(&self) -> bool {
        self.chunks.len() > MAX_CACHED_CHUNKS
    }

    /// Stores and evicts idle chunks; when the cache is full, every signed chunk.
    pub fn evict_chunks(&mut self, clock_ms: i64) {
        self.clock_ms = clock_ms;
        let is_full = self.is_cache_full();
        let is_signed = |chunk: &Chunk| chunk.get_signed_count() == chunk.entry_count;
        let has_too_many_unsigned = is_full
            && self
                .chunks
                .values()
                .filter(|chunk| !is_signed(chunk))
                .count()
                > MAX_CACHED_CHUNKS / 2;
        let mut idle = self.find_chunks(|id, chunk| {
            let is_open = !chunk.is_sealed(id) && chunk.entry_count > 0;
            let lifetime_ms = if is_open {
                OPEN_CACHE_MS
            } else if chunk.is_head_verified() {
                SEALED_CACHE_MS
            } else {
                UNCHECKED_CACHE_MS
            };
            clock_ms - chunk.last_use_ms > lifetime_ms
                || (is_full && is_signed(chunk))
                || has_too_many_unsigned
        });
        // Storage inserts faster in this order.
        idle.sort_unstable();
        let unverified = idle.iter().filter(|id| !self.chunks[id].is_head_verified());
        self.verify_with_sealed_chunks(unverified.copied().collect());
        for id in idle {
            let chunk = self
                .chunks
                .remove(&id)
                .expect("verification keeps the chunk cached");
            self.held
                .remove(id.log, id.get_range(chunk.get_unsigned_offsets()));
            if let Some(record) = chunk.into_unstored(id) {
                append_record(&mut *self.storage, self.peripheral_node, record);
            }
        }
    }

    pub fn remove_log(&mut self, log: LogId) {
        self.chunks.retain(|id, _| id.log != log);
        self.storage.remove_log(log);
        self.held.remove(log, 0..u64::MAX);
    }

    /// Returns the start of the retention period. Of older chunks, only verdicts travel.
    pub fn get_retention_start_ms(&self) -> i64 {
        self.retention_start_ms
    }

    /// Deletes chunks older than `expiry_ms` and evidence older than `evidence_expiry_ms`, and
    /// forgets the chunks that storage found damaged. Verdicts from `undelivered_ms` on are kept.
    pub fn expire_chunks(&mut self, expiry_ms: i64, evidence_expiry_ms: i64, undelivered_ms: i64) {
        self.evidence_expiry_ms = evidence_expiry_ms;
        self.retention_start_ms = expiry_ms;
        self.store_replicas_opened_before(self.clock_ms - CHUNK_FILL_MS);
        let Discarded {
            expired,
            damaged: mut lost,
        } = self
            .storage
            .expire(expiry_ms.min(undelivered_ms), evidence_expiry_ms);
        self.expired.extend(expired.iter());
        lost.extend(expired.iter());
        self.held.subtract(&lost);
        let mut cached_logs = BTreeSet::new();
        for (id, chunk) in &mut self.chunks {
            let range = id.get_range(0..chunk.entry_count);
            if lost.intersect(id.log, range.clone()).next().is_some() {
                // The cached copy is whole, so it is stored again.
                chunk.stored_count = 0;
                self.held.insert(id.log, range);
                self.unstored.insert(*id);
            }
            // Storage deletes a certificate with the last stored chunk of its log.
            if lost.get_last_range(id.log).is_some() {
                cached_logs.insert(id.log);
            }
        }
        for (log, origin) in self
            .origins
            .iter()
            .filter(|(log, _)| cached_logs.contains(log))
        {
            self.storage.store_certificate(*log, &origin.certificate);
        }
        let is_held = |log: &LogId| self.held.get_last_range(*log).is_some();
        self.origins.retain(|log, _| is_held(log));
        self.log_versions.retain(|log, _| is_held(log));
    }
}

/// Whether the site's core holds the durable replicas of `log`, and this node is outside it.
fn is_replaceable(log: LogId, peripheral_node: Option<(SiteId, NodeId)>) -> bool {
    log.stream.is_evidence()
        && peripheral_node.is_some_and(|(site, node)| log.site == site && log.origin != node)
}

#[inline]
fn append_record(
    storage: &mut dyn Storage,
    peripheral_node: Option<(SiteId, NodeId)>,
    record: Record,
) {
    if is_replaceable(record.log, peripheral_node) {
        storage.append_replaceable(record);
    } else {
        storage.append(record);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::*;

    #[test]
    fn expiry_stores_the_certificate_of_a_log_whose_last_chunk_is_only_cached() {
        let mut fleet = Fleet::start(&[("port", 2)]);
        let origin = fleet.hosts[1].credentials.clone();
        let old_piece = sign_events(&origin, &build_key(LARGE_RULE, "target"), 0..64);
        let log = old_piece.chunk.log;
        let new_chunk = ChunkId { log, index: 1 };
        let new_piece = sign_chunk(&origin, new_chunk, old_piece.entries.clone());
        let mesh = fleet.get_mesh(0);
        let logs = &mut mesh.logs;
        logs.peripheral_node = Some((mesh.identity.site, mesh.identity.node));
        assert!(logs.accept_piece(&old_piece, |_, _| START_MS - 1).is_ok());
        logs.evict_chunks(logs.clock_ms + OPEN_CACHE_MS);
        // A disk store deletes the certificate with the log's last segment. `MemoryStorage` does not.
        let old_record = logs.storage.read_chunk(log, 0).unwrap();
        logs.storage = Box::new(MemoryStorage::default());
        logs.storage.append(old_record);

        assert!(logs.accept_piece(&new_piece, |_, _| START_MS).is_ok());
        logs.expire_chunks(START_MS, START_MS, START_MS);
        assert!(!logs.holds_chunk(old_piece.chunk) && logs.holds_chunk(new_chunk));
        assert!(logs.storage.load_certificate(log).is_some());
    }
}
