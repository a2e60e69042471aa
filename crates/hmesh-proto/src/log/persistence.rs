//! Passing cached chunks to storage, evicting them, and expiring stored ones.

use std::collections::BTreeSet;

use hmesh_identity::{NodeId, SiteId};

use super::{Chunk, ChunkId, LogId, LogStore};
use crate::storage::{Discarded, Storage, StoredPiece};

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

/// Whether the site's core holds the durable replicas of `log`, and this node is outside it.
fn is_replaceable(log: LogId, peripheral_node: Option<(SiteId, NodeId)>) -> bool {
    log.stream.is_evidence()
        && peripheral_node.is_some_and(|(site, node)| log.site == site && log.origin != node)
}

#[inline]
fn append_piece(
    storage: &mut dyn Storage,
    peripheral_node: Option<(SiteId, NodeId)>,
    piece: StoredPiece,
) {
    if is_replaceable(piece.log, peripheral_node) {
        storage.append_replaceable(piece);
    } else {
        storage.append(piece);
    }
}

impl LogStore {
    /// Passes all signed entries to storage, except peers' evidence. With `is_sole_holder`, it passes
    /// whole chunks: undetected damage in a stored prefix would also cost the entries that continue it.
    pub fn store_pending(&mut self, is_sole_holder: bool) {
        let mut ids = std::mem::take(&mut self.unstored);
        ids.retain(|id| self.is_cached(*id));
        self.verify_chunks(ids.iter().copied());
        for id in ids {
            let chunk = self.open_chunk(id);
            if is_sole_holder && chunk.stored_count < chunk.get_signed_count() {
                chunk.stored_count = 0;
            }
            if let Some(piece) = chunk.take_unstored(id) {
                append_piece(&mut *self.storage, self.peripheral_node, piece);
            }
        }
    }

    /// Checks the `chunk_count` oldest of the newly sealed chunks, and passes them to storage. A sync
    /// that did this for all of them would delay acknowledgements.
    pub(super) fn store_sealed_chunks(&mut self, chunk_count: usize) {
        for id in self.verify_with_sealed_chunks(self.newly_sealed[..chunk_count].to_vec()) {
            if let Some(piece) =
                (self.chunks.get_mut(&id)).and_then(|chunk| chunk.take_unstored(id))
            {
                append_piece(&mut *self.storage, self.peripheral_node, piece);
            }
        }
    }

    /// Makes the next sync store the chunk `id` of this node's own log again, since the stored copy
    /// may have undetected damage. Returns false, and does not, unless an intact copy has `entry`
    /// at a position that is not revoked.
    pub fn rewrite_entry(&mut self, id: ChunkId, entry: &[u8]) -> bool {
        if !self.holds_chunk(id) || !self.verify_chunk(id) {
            return false;
        }
        let offset = (self.open_chunk(id).iter_from(0)).position(|held| held == entry);
        let has_entry =
            offset.is_some_and(|offset| !self.revoked.contains(id.get_position(offset as u8)));
        if has_entry {
            self.open_chunk(id).stored_count = 0;
            self.unstored.insert(id);
        }
        has_entry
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
            } else if let Some(piece) = chunk.take_unstored(*id) {
                append_piece(&mut *self.storage, self.peripheral_node, piece);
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
            let Some(chunk) = self.chunks.remove(&id) else {
                continue;
            };
            self.held
                .remove(id.log, id.get_range(chunk.get_unsigned_offsets()));
            if let Some(piece) = chunk.into_unstored(id) {
                append_piece(&mut *self.storage, self.peripheral_node, piece);
            }
        }
    }

    /// Deletes chunks older than `expiry_ms` or the floors, and forgets the chunks that storage found
    /// damaged. Verdicts from `undelivered_ms` on do not expire. Returns the number of deleted entries.
    pub fn expire_chunks(&mut self, expiry_ms: i64, undelivered_ms: i64) -> u64 {
        self.set_retention_start(expiry_ms);
        self.store_replicas_opened_before(self.clock_ms - CHUNK_FILL_MS);
        // Nobody can tell whether an unreadable verdict has been delivered.
        let undelivered_ms = match self.has_unreadable(|log| log.stream.is_verdict()) {
            true => i64::MIN,
            false => undelivered_ms,
        };
        let oldest_ms = self.storage.get_status().oldest_evidence_ms;
        let Discarded {
            expired,
            newest_evidence_ms,
            newest_verdict_ms,
            damaged: mut lost,
            mut unreadable,
        } = self
            .storage
            .expire(expiry_ms.min(undelivered_ms), expiry_ms);
        // `expiry_ms` alone would stay in the future after a wrong clock has been corrected.
        if let Some(newest_ms) = newest_evidence_ms {
            let bound_ms = expiry_ms.min(newest_ms.saturating_add(1));
            self.history.expired_ms = self.history.expired_ms.max(bound_ms);
        }
        // A subscription may last for months, and only a site's own tree compares summaries.
        let mut damaged = lost.clone();
        while let Some((chunk, _)) = damaged.pop_chunk() {
            self.truncated_chunks.insert(chunk);
        }
        // A verdict can outlast its evidence, so the age of the oldest evidence does not bound its age.
        let is_early = |log: &LogId| match log.stream.is_verdict() {
            true => {
                oldest_ms >= Some(expiry_ms)
                    && newest_verdict_ms >= Some(expiry_ms.min(undelivered_ms))
            }
            false => oldest_ms >= Some(expiry_ms),
        };
        self.history.deleted_early = expired.iter().filter(|(log, _)| is_early(log)).collect();
        self.expired.extend(expired.iter());
        lost.extend(expired.iter());
        self.held.subtract(&lost);
        self.stored_expired.subtract(&lost);
        self.unreadable.positions.subtract(&lost);
        while let Some((chunk, _)) = unreadable.pop_chunk() {
            // A read that fails again starts the retries.
            self.read_chunk(chunk, |_| ());
        }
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
        expired.count_entries()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::*;

    #[test]
    fn a_log_whose_certificate_is_lost_is_accepted_again() {
        let mut fleet = Fleet::start(&[("port", 2)]);
        let origin = fleet.hosts[1].credentials.clone();
        let piece = sign_events(&origin, &build_key(LARGE_RULE, "target"), 0..5);
        let logs = &mut fleet.get_mesh(0).context.logs;
        assert!(logs.accept_piece(&piece, |_, _| START_MS).is_ok());
        logs.store_replicas();
        let record = logs
            .storage
            .read_chunk(piece.chunk.log, 0)
            .unwrap()
            .unwrap();
        logs.storage = Box::new(MemoryStorage::default());
        logs.storage.append(record);
        logs.origins.clear();

        assert!(logs.get_origin(piece.chunk.log).is_none());
        assert!(!logs.holds_chunk(piece.chunk));
        let appended = logs.accept_piece(&piece, |_, _| START_MS).unwrap();
        assert_eq!(appended.offsets, 0..5);
        assert!(
            logs.storage
                .load_certificate(piece.chunk.log)
                .unwrap()
                .is_some()
        );
    }

    #[test]
    fn expiry_stores_the_certificate_of_a_log_whose_last_chunk_is_only_cached() {
        let mut fleet = Fleet::start(&[("port", 2)]);
        let origin = fleet.hosts[1].credentials.clone();
        let old_piece = sign_events(&origin, &build_key(LARGE_RULE, "target"), 0..64);
        let log = old_piece.chunk.log;
        let new_chunk = ChunkId { log, index: 1 };
        let new_piece = sign_chunk(&origin, new_chunk, old_piece.entries.clone());
        let mesh = fleet.get_mesh(0);
        let logs = &mut mesh.context.logs;
        logs.peripheral_node = Some((mesh.context.identity.site, mesh.context.identity.node));
        assert!(logs.accept_piece(&old_piece, |_, _| START_MS - 1).is_ok());
        logs.evict_chunks(logs.clock_ms + OPEN_CACHE_MS);
        // A disk store deletes the certificate with the log's last segment. `MemoryStorage` does not.
        let old_record = logs.storage.read_chunk(log, 0).unwrap().unwrap();
        logs.storage = Box::new(MemoryStorage::default());
        logs.storage.append(old_record);

        assert!(logs.accept_piece(&new_piece, |_, _| START_MS).is_ok());
        logs.expire_chunks(START_MS, START_MS);
        assert!(!logs.holds_chunk(old_piece.chunk) && logs.holds_chunk(new_chunk));
        assert!(logs.storage.load_certificate(log).unwrap().is_some());
    }
}
