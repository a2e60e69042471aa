//! The logs that this process holds: a cache of chunks over [`Storage`].
//!
//! Signatures of evidence are checked lazily, in batches: before a sealed chunk is stored, when a
//! chunk leaves the cache, when a proof is built from it, and on [`LogStore::verify_pending`]. A
//! check that fails cuts the chunk back to its last verified head, which reopens the range for
//! repair, and makes every later piece of that log subject to a check on arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use hmesh_correlate::Fact;
use hmesh_identity::{Credentials, Identity, NodeId, SIGNATURES_PER_BATCH, SiteId, verify_batch};
use rustc_hash::{FxHashMap, FxHashSet};

use super::merkle::Head;
use super::{Chunk, ChunkId, ContributionView, Coverage, LogId, Position, Proof};
use crate::storage::{Discarded, Record, Storage};
use crate::trust::Trust;

/// Twice the open chunks of a full site and several mirrors.
const MAX_CACHED_CHUNKS: usize = 4096;
/// Longer than any link's linger, so that forwarding never reads the disk.
const SEALED_CACHE_MS: i64 = 2000;
const OPEN_CACHE_MS: i64 = 120_000;
const MAX_DISPUTED_ENTRIES: usize = 65_536;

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
    /// An empty vector to reuse for [`Self::read_facts_into`].
    pub fact_buffer: Vec<Fact>,
    /// This node and its site, while the site's core holds the replicas that durability relies on.
    pub peripheral_node: Option<(SiteId, NodeId)>,
    pub signature_check_count: u64,
    pub false_signature_count: u64,
    pub(super) clock_ms: i64,
    pub(super) chunks: FxHashMap<ChunkId, Chunk>,
    pub(super) origins: FxHashMap<LogId, Arc<Identity>>,
    /// Positions refused as expired, which are not asked for again.
    pub(super) expired: Coverage,
    /// Positions whose entries were discarded after a failed check, until they are filled again.
    pub(super) disputed: BTreeSet<Position>,
    pub revoked: Coverage,
    pub(super) distrusted_logs: FxHashSet<LogId>,
    /// The chunks that were sealed since the last batch of checks.
    pub(super) newly_sealed: Vec<ChunkId>,
    /// The cached chunks that may have signed entries which storage lacks.
    unstored: FxHashSet<ChunkId>,
    expiry_ms: i64,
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
            expiry_ms: i64::MIN,
            evidence_expiry_ms: i64::MIN,
            discarded_facts: Vec::new(),
            truncated_chunks: BTreeSet::new(),
            fact_buffer: Vec::new(),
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
            unstored: FxHashSet::default(),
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
            let chunk = self.load_chunk(id);
            self.chunks.insert(id, chunk);
        }
        let chunk = self
            .chunks
            .get_mut(&id)
            .expect("the chunk was just inserted");
        chunk.used_ms = self.clock_ms;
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
        self.unstored.insert(id);
    }

    /// Checks the head of a chunk, and cuts the chunk back if it is false.
    pub(super) fn verify_chunk(&mut self, id: ChunkId) -> bool {
        let origin = self.get_origin(id.log);
        let chunk = self.open_chunk(id);
        if chunk.head == chunk.verified_head {
            return true;
        }
        let is_valid = origin.is_some_and(|origin| chunk.verify_head(id, &origin.public_key));
        self.signature_check_count += 1;
        if !is_valid {
            self.false_signature_count += 1;
            self.discard_provisional(id);
        }
        is_valid
    }

    /// Has the effect of [`Self::verify_chunk`] on each of `ids`.
    fn verify_chunks(&mut self, ids: impl IntoIterator<Item = ChunkId>) {
        let is_unverified = |id: &ChunkId| {
            let chunk = self.open_chunk(*id);
            chunk.head != chunk.verified_head
        };
        let unverified: Vec<_> = ids.into_iter().filter(is_unverified).collect();
        for batch in unverified.chunks(SIGNATURES_PER_BATCH) {
            let build_message = |id: &ChunkId| {
                let key = self.get_origin(id.log)?.public_key;
                self.open_chunk(*id).build_signed_message(*id, key)
            };
            let messages: Option<Vec<_>> = batch.iter().map(build_message).collect();
            let is_valid = messages.is_some_and(|messages| verify_batch(&messages));
            for &id in batch {
                if is_valid {
                    let chunk = self.open_chunk(id);
                    chunk.verified_head = chunk.head;
                    self.signature_check_count += 1;
                } else {
                    self.verify_chunk(id);
                }
            }
        }
    }

    pub(super) fn verify_sealed_chunks(&mut self) {
        let mut ids = std::mem::take(&mut self.newly_sealed);
        ids.retain(|id| self.is_cached(*id));
        self.verify_chunks(ids);
    }

    pub(super) fn discard_provisional(&mut self, id: ChunkId) {
        let kept_count = self.open_chunk(id).get_verified_count();
        let discarded = kept_count..id.log.get_chunk_length();
        for (position, entry) in self.read_entries(id, discarded.clone()) {
            if self.held.contains(position) && self.disputed.len() < MAX_DISPUTED_ENTRIES {
                self.disputed.insert(position);
                self.discarded_facts.extend(decode_fact(position, &entry));
            }
        }
        let chunk = self.open_chunk(id);
        chunk.entries.truncate(kept_count.into());
        chunk.entry_count = kept_count;
        chunk.head = chunk.verified_head;
        if chunk.stored_count > kept_count {
            chunk.stored_count = 0;
            self.storage.remove_chunk(id.log, id.index);
            self.unstored.insert(id);
        }
        if self.held.get_last_range(id.log).is_some() {
            self.distrusted_logs.insert(id.log);
            self.truncated_chunks.insert(id);
        }
        self.held.remove(id.log, id.get_range(discarded));
    }

    /// Checks every unchecked head.
    pub fn verify_pending(&mut self) {
        self.verify_chunks(self.find_chunks(|_, chunk| chunk.head != chunk.verified_head));
    }

    fn find_chunks(&self, predicate: impl Fn(ChunkId, &Chunk) -> bool) -> Vec<ChunkId> {
        self.chunks
            .iter()
            .filter(|(id, chunk)| predicate(**id, chunk))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Whether the entry at `position` is revoked, or failed its check and has not been replaced.
    pub fn is_discredited(&self, position: Position) -> bool {
        self.disputed.contains(&position) || self.revoked.contains(position)
    }

    /// Whether `position` is held but its head is still deferred.
    pub fn is_unsigned(&self, position: Position) -> bool {
        self.chunks.get(&position.get_chunk()).is_some_and(|chunk| {
            (chunk.get_signed_count()..chunk.entry_count).contains(&position.get_offset())
        })
    }

    /// Proves those of `positions` that a valid head covers.
    pub fn build_proof(&mut self, positions: impl IntoIterator<Item = Position>) -> Proof {
        let mut selections = BTreeMap::<ChunkId, u64>::new();
        for position in positions {
            if position.log.stream.is_evidence() && self.held.contains(position) {
                *selections.entry(position.get_chunk()).or_default() |= 1 << position.get_offset();
            }
        }
        let mut proof = Proof::default();
        self.verify_sealed_chunks();
        self.verify_chunks(selections.keys().copied());
        for (id, selection) in selections {
            if let Some(origin) = self.get_origin(id.log) {
                proof.add_entries(id, self.open_chunk(id), selection, &origin.certificate);
            }
        }
        proof
    }

    /// Passes the signed entries of the selected logs to storage. Returns whether none remain.
    pub fn store_pending(&mut self, is_selected: impl Fn(LogId) -> bool) -> bool {
        if self.newly_sealed.iter().any(|id| is_selected(id.log)) {
            self.verify_sealed_chunks();
        }
        self.unstored.retain(|id| {
            let chunk = is_selected(id.log)
                .then(|| self.chunks.get_mut(id))
                .flatten();
            if let Some(record) = chunk.and_then(|chunk| chunk.take_unstored(*id)) {
                append_record(&mut *self.storage, self.peripheral_node, record);
            }
            !is_selected(id.log)
        });
        self.unstored.is_empty()
    }

    pub fn is_cache_full(&self) -> bool {
        self.chunks.len() > MAX_CACHED_CHUNKS
    }

    /// Stores and evicts idle chunks; when the cache is full, every signed chunk.
    pub fn evict_chunks(&mut self, clock_ms: i64) {
        self.clock_ms = clock_ms;
        let is_full = self.is_cache_full();
        let is_signed = |chunk: &Chunk| chunk.get_signed_count() == chunk.entry_count;
        let is_overrun = is_full
            && self
                .chunks
                .values()
                .filter(|chunk| !is_signed(chunk))
                .count()
                > MAX_CACHED_CHUNKS / 2;
        let idle = self.find_chunks(|id, chunk| {
            let is_open = !chunk.is_sealed(id) && chunk.entry_count > 0;
            let lifetime_ms = if is_open {
                OPEN_CACHE_MS
            } else {
                SEALED_CACHE_MS
            };
            clock_ms - chunk.used_ms > lifetime_ms || (is_full && is_signed(chunk)) || is_overrun
        });
        self.verify_chunks(idle.iter().copied());
        for id in idle {
            let mut chunk = self
                .chunks
                .remove(&id)
                .expect("verification keeps the chunk cached");
            self.held.remove(
                id.log,
                id.get_range(chunk.get_signed_count()..chunk.entry_count),
            );
            if let Some(record) = chunk.take_unstored(id) {
                append_record(&mut *self.storage, self.peripheral_node, record);
            }
        }
    }

    /// Returns the held positions that a revocation covers.
    pub fn find_revoked(&mut self) -> Coverage {
        let mut revoked = Coverage::default();
        for log in self.held.iter_logs().collect::<Vec<_>>() {
            if let Some(start) = self
                .get_origin(log)
                .and_then(|origin| self.trust.find_revoked_start(&origin, log))
            {
                revoked.extend(
                    self.held
                        .intersect(log, start..u64::MAX)
                        .map(|range| (log, range)),
                );
            }
        }
        revoked
    }

    /// Stops counting `revoked`. The entries stay stored until they expire, so that the index,
    /// which still has their facts, is filtered after a restart too.
    pub fn discredit_positions(&mut self, revoked: &Coverage) {
        self.revoked.extend(revoked.iter());
    }

    pub fn remove_log(&mut self, log: LogId) {
        self.chunks.retain(|id, _| id.log != log);
        self.storage.remove_log(log);
        self.held.remove(log, 0..u64::MAX);
    }

    /// Returns the start of the retention period. Of older chunks, only verdicts travel.
    pub fn get_retention_start_ms(&self) -> i64 {
        self.expiry_ms
    }

    /// Deletes chunks older than `expiry_ms` and evidence older than `evidence_expiry_ms`, and
    /// forgets the chunks that storage found damaged. Verdicts from `undelivered_ms` on are kept.
    pub fn expire_chunks(&mut self, expiry_ms: i64, evidence_expiry_ms: i64, undelivered_ms: i64) {
        self.evidence_expiry_ms = evidence_expiry_ms;
        self.expiry_ms = expiry_ms;
        self.store_pending(|_| true);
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

#[inline]
fn append_record(
    storage: &mut dyn Storage,
    peripheral_node: Option<(SiteId, NodeId)>,
    record: Record,
) {
    let log = record.log;
    if log.stream.is_evidence()
        && peripheral_node.is_some_and(|(site, node)| log.site == site && log.origin != node)
    {
        storage.append_replaceable(record);
    } else {
        storage.append(record);
    }
}

pub(super) fn decode_fact(position: Position, entry: &[u8]) -> Option<Fact> {
    Some(Fact {
        contribution: ContributionView::decode(entry)?.into(),
        source: position.into(),
    })
}
