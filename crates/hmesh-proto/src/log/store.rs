//! The logs that this process holds: a cache of chunks over [`Storage`].

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use hmesh_correlate::{Fact, Observation, ObservationOrigin, RuleSet};
use hmesh_identity::{Certificate, Credentials, Identity, NodeId, SiteId};
use hmesh_verdict::trust::Trust;
use rustc_hash::{FxHashMap, FxHashSet};

use super::history::RetainedHistory;
use super::merkle::Head;
use super::read_retry::UnreadableChunks;
use super::{Chunk, ChunkId, Coverage, LogId, Position, Stream, derive_facts, is_unknown_kind};
use crate::storage::Storage;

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
    /// Provisional entries that were discarded, and whose facts the site index has yet to retract.
    pub discarded_entries: Vec<(Position, Vec<u8>)>,
    /// The evidence that only a later release can evaluate, as far as it has been read.
    pub unknown_entries: Coverage,
    /// The chunks that were cut back, until peers have been asked for them again.
    pub truncated_chunks: BTreeSet<ChunkId>,
    /// New facts of one site that wait to be indexed together. Empty between messages.
    pub pending_facts: Vec<Fact>,
    /// This node and its site, while the site's core holds the replicas that durability relies on.
    pub peripheral_node: Option<(SiteId, NodeId)>,
    pub signature_check_count: u64,
    pub invalid_signature_count: u64,
    pub(super) unreadable: UnreadableChunks,
    /// The identity of this process, whose certificate can replace a lost copy.
    pub own_identity: Option<Identity>,
    pub(super) clock_ms: i64,
    pub(super) chunks: FxHashMap<ChunkId, Box<Chunk>>,
    pub(super) origins: FxHashMap<LogId, Arc<Identity>>,
    /// Positions refused as expired, which are not asked for again.
    pub(super) expired: Coverage,
    /// Held positions that were found to precede the retention period. Storage deletes whole segments.
    pub(super) stored_expired: Coverage,
    /// Positions whose entries were discarded after a failed check, until they are filled again.
    pub(super) invalid_positions: BTreeSet<Position>,
    pub revoked: Coverage,
    /// Held positions that have left `revoked`, until they are queued for the subscribers.
    pub newly_retained: Coverage,
    /// Chunks refused as revoked. They are requested again when more history is retained.
    pub(super) refused_chunks: BTreeSet<ChunkId>,
    /// The revoked part of their logs. Only the first piece of a log has the certificate that shows it.
    pub(super) refused_positions: Coverage,
    pub(super) logs_with_invalid_head: FxHashSet<LogId>,
    /// The chunks that were sealed since the last batch of checks.
    pub(super) newly_sealed: Vec<ChunkId>,
    /// The cached chunks that the next sync stores. Peers' evidence waits for [`Self::store_replicas`].
    pub(super) unstored: BTreeSet<ChunkId>,
    pub has_unstored_replicas: bool,
    pub(super) retention_start_ms: i64,
    pub history: RetainedHistory,
    pub(super) version: u64,
    pub(super) log_versions: FxHashMap<LogId, u64>,
}

impl LogStore {
    pub fn new(mut storage: Box<dyn Storage>, trust: Trust) -> Self {
        LogStore {
            held: storage.load_coverage(),
            storage,
            trust,
            unreadable: UnreadableChunks::default(),
            own_identity: None,
            retention_start_ms: i64::MIN,
            history: RetainedHistory::default(),
            discarded_entries: Vec::new(),
            unknown_entries: Coverage::default(),
            truncated_chunks: BTreeSet::new(),
            pending_facts: Vec::new(),
            peripheral_node: None,
            signature_check_count: 0,
            invalid_signature_count: 0,
            clock_ms: 0,
            chunks: FxHashMap::default(),
            origins: FxHashMap::default(),
            expired: Coverage::default(),
            stored_expired: Coverage::default(),
            invalid_positions: BTreeSet::new(),
            revoked: Coverage::default(),
            newly_retained: Coverage::default(),
            refused_chunks: BTreeSet::new(),
            refused_positions: Coverage::default(),
            logs_with_invalid_head: FxHashSet::default(),
            newly_sealed: Vec::new(),
            unstored: BTreeSet::new(),
            has_unstored_replicas: false,
            version: 1,
            log_versions: FxHashMap::default(),
        }
    }

    /// Returns the identity that signs `log`. Without its certificate, a log can be neither
    /// evaluated nor proven, so it is unreadable until the disk or a peer supplies that.
    pub fn get_origin(&mut self, log: LogId) -> Option<Arc<Identity>> {
        if let Some(origin) = self.origins.get(&log) {
            return Some(origin.clone());
        }
        let certificate = match self.storage.load_certificate(log) {
            Ok(certificate) => (certificate.or_else(|| self.restore_own_certificate(log)))
                .ok_or_else(|| io::Error::other("the log's certificate is lost")),
            Err(error) => Err(error),
        };
        let certificate = certificate.inspect_err(|error| {
            if self.held.get_last_range(log).is_some() {
                self.mark_unreadable(log, 0..u64::MAX, error);
                self.chunks.retain(|id, _| id.log != log);
            }
        });
        let origin = self.trust.verify_certificate(&certificate.ok()?)?;
        self.origins.insert(log, origin.clone());
        Some(origin)
    }

    /// Stores the certificate of this process as that of `log`, if its key has signed that log.
    fn restore_own_certificate(&mut self, log: LogId) -> Option<Certificate> {
        let identity =
            (self.own_identity.as_ref()).filter(|identity| identity.node == log.origin)?;
        let stored = (self.held.get_last_range(log))
            .or_else(|| self.unreadable.positions.get_last_range(log))?;
        let index = log.get_chunk_index(stored.end - 1);
        let record = self.storage.read_chunk(log, index).ok()??;
        Chunk::from_record(Some(record.clone()))
            .build_signed_message(ChunkId { log, index }, identity.public_key)
            .filter(|message| message.verify())?;
        // Storage writes a certificate only together with a record.
        self.storage.store_certificate(log, &identity.certificate);
        self.storage.append(record);
        Some(identity.certificate.clone())
    }

    /// Reads a chunk from storage. Positions that turn out to be lost or unreadable leave `held`.
    fn load_chunk(&mut self, id: ChunkId) -> Chunk {
        let mut record = None;
        if self.held.contains(id.get_position(0)) {
            match self.storage.read_chunk(id.log, id.index) {
                Ok(stored) => record = stored,
                Err(error) => self.mark_unreadable(id.log, id.get_range_from(0), &error),
            }
        }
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

    /// Calls `visit` with each encoded verdict in `positions`, reading one chunk at a time.
    pub fn visit_verdict_entries(
        &mut self,
        positions: &Coverage,
        mut visit: impl FnMut(&mut Trust, &[u8]),
    ) {
        let mut verdicts: Coverage = positions
            .iter()
            .filter(|(log, _)| log.stream.is_verdict())
            .collect();
        while let Some((chunk, offsets)) = verdicts.pop_chunk() {
            for (_, entry) in self.read_entries(chunk, offsets) {
                visit(&mut self.trust, &entry);
            }
        }
    }

    /// Appends the facts that the entries of `id` at `offsets` have under `rules`.
    pub fn read_facts(
        &mut self,
        rules: &RuleSet,
        id: ChunkId,
        offsets: Range<u8>,
        facts: &mut Vec<Fact>,
    ) {
        self.derive_facts(id, offsets, facts, |observation, origin, facts| {
            rules.derive_indexed_facts(observation, origin, facts)
        });
    }

    /// Like [`Self::read_facts`], with `derive` in place of a rule set.
    pub fn derive_facts(
        &mut self,
        id: ChunkId,
        offsets: Range<u8>,
        facts: &mut Vec<Fact>,
        derive: impl Fn(&Observation, &ObservationOrigin, &mut Vec<Fact>),
    ) {
        let Some(origin) = self.get_origin(id.log) else {
            return;
        };
        let mut unknown_entries = std::mem::take(&mut self.unknown_entries);
        self.visit_entries(id, offsets, |position, entry| {
            if is_unknown_kind(entry) {
                unknown_entries.insert_position(position);
            }
            derive_facts(entry, position, &origin, &derive, facts);
        });
        self.unknown_entries = unknown_entries;
    }

    /// Whether an origin may continue its log at `end`: the open chunk is still whole.
    pub fn can_append_at(&mut self, end: Position) -> bool {
        let is_log_held = end.sequence == 0 || self.held.get_last_range(end.log).is_some();
        let expiry_ms = self.retention_start_ms;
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
            let certificate = &credentials.identity().certificate;
            self.storage.store_certificate(end.log, certificate);
            // A failed read of the certificate would drop the log's unstored entries from the cache.
            let origin = self.trust.verify_certificate(certificate);
            self.origins.extend(origin.map(|origin| (end.log, origin)));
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
        // Undetected damage in a stored prefix would also cost the events that continue it, and no
        // peer may have those when they are acknowledged.
        if id.log.stream.is_evidence() || id.log.stream == Stream::Withheld {
            chunk.stored_count = 0;
        }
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

    pub fn remove_log(&mut self, log: LogId) {
        self.chunks.retain(|id, _| id.log != log);
        self.storage.remove_log(log);
        self.origins.remove(&log);
        self.held.remove(log, 0..u64::MAX);
        self.unreadable.positions.remove(log, 0..u64::MAX);
    }

    /// Returns the start of the retention period. Of older chunks, only verdicts travel.
    pub fn get_retention_start_ms(&self) -> i64 {
        self.retention_start_ms
    }
}
