//! Which held entries are authentic: checks of heads, revocations and proofs.
//!
//! Signatures of evidence are checked lazily, in batches: before a sealed chunk is stored, when a
//! chunk leaves the cache, when a proof is built from it, and on [`LogStore::verify_pending`]. A
//! check that fails cuts the chunk back to its last verified head, which reopens the range for
//! repair, and makes every later piece of that log subject to a check on arrival.

use std::collections::BTreeMap;

use hmesh_identity::{PublicKey, SIGNATURES_PER_BATCH, SignedMessage};
use rustc_hash::FxHashSet;

use super::{ChunkId, Coverage, LogStore, Position, Proof};

const MAX_INVALID_POSITIONS: usize = 65_536;

impl LogStore {
    /// Checks the head of a chunk, and cuts the chunk back if it is false.
    pub(super) fn verify_chunk(&mut self, id: ChunkId) -> bool {
        let origin = self.get_origin(id.log);
        let chunk = self.open_chunk(id);
        if chunk.is_head_verified() {
            return true;
        }
        let is_valid = origin.is_some_and(|origin| chunk.verify_head(id, &origin.public_key));
        self.signature_check_count += 1;
        if !is_valid {
            self.invalid_signature_count += 1;
            self.discard_provisional(id);
        }
        is_valid
    }

    /// Whether a valid head covers the whole chunk. Unlike [`Self::verify_chunk`], this caches nothing.
    pub fn is_chunk_signed_by(&mut self, id: ChunkId, key: PublicKey) -> bool {
        self.read_chunk(id, |chunk| {
            chunk.get_unsigned_offsets().is_empty()
                && (chunk.build_signed_message(id, key)).is_some_and(|message| message.verify())
        })
    }

    /// Has the effect of [`Self::verify_chunk`] on each of `ids`.
    pub(super) fn verify_chunks(&mut self, ids: impl IntoIterator<Item = ChunkId>) {
        let is_unverified = |id: &ChunkId| !self.open_chunk(*id).is_head_verified();
        let mut unverified: Vec<_> = ids.into_iter().filter(is_unverified).collect();
        // A batch decompresses and multiplies each distinct key only once.
        unverified.sort_unstable();
        unverified.dedup();
        for batch in unverified.chunks(SIGNATURES_PER_BATCH) {
            let build_message = |id: &ChunkId| {
                let key = self.get_origin(id.log)?.public_key;
                self.open_chunk(*id).build_signed_message(*id, key)
            };
            let messages = batch.iter().map(build_message).collect();
            self.verify_heads(batch, messages);
        }
    }

    /// Checks the heads of `ids`: together if their `messages` are known, and singly if that fails.
    /// Returns whether they have passed together.
    fn verify_heads(&mut self, ids: &[ChunkId], messages: Option<Vec<SignedMessage>>) -> bool {
        let is_valid = messages.is_some_and(|messages| self.trust.verify_signatures(messages));
        for &id in ids {
            if is_valid {
                let chunk = self.open_chunk(id);
                chunk.verified_head = chunk.head;
                self.signature_check_count += 1;
            } else {
                self.verify_chunk(id);
            }
        }
        is_valid
    }

    pub(super) fn verify_sealed_chunks(&mut self) {
        let ids = std::mem::take(&mut self.newly_sealed);
        self.verify_with_sealed_chunks(ids);
    }

    /// Checks `ids`, and the sealed chunks of their logs, which cost less in the same batch. Returns
    /// those of both that are cached.
    pub(super) fn verify_with_sealed_chunks(&mut self, mut ids: Vec<ChunkId>) -> Vec<ChunkId> {
        let logs: FxHashSet<_> = ids.iter().map(|id| id.log).collect();
        ids.extend(
            self.newly_sealed
                .extract_if(.., |id| logs.contains(&id.log)),
        );
        ids.retain(|id| self.is_cached(*id));
        self.verify_chunks(ids.iter().copied());
        ids
    }

    pub(super) fn discard_provisional(&mut self, id: ChunkId) {
        let kept_count = self.open_chunk(id).get_verified_count();
        let discarded = kept_count..id.log.get_chunk_length();
        for (position, entry) in self.read_entries(id, discarded.clone()) {
            if self.held.contains(position) && self.invalid_positions.len() < MAX_INVALID_POSITIONS
            {
                self.invalid_positions.insert(position);
                self.discarded_entries
                    .extend(id.log.stream.is_evidence().then_some((position, entry)));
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
            self.logs_with_invalid_head.insert(id.log);
            self.truncated_chunks.insert(id);
        }
        self.held.remove(id.log, id.get_range(discarded));
    }

    /// Checks every unchecked head.
    pub fn verify_pending(&mut self) {
        self.verify_chunks(self.find_chunks(|_, chunk| !chunk.is_head_verified()));
    }

    /// Whether the entry at `position` is revoked, or failed its check and has not been replaced.
    pub fn is_invalid_or_revoked(&self, position: Position) -> bool {
        self.invalid_positions.contains(&position) || self.revoked.contains(position)
    }

    /// Proves those of `positions` that a valid head covers.
    pub fn build_proof(&mut self, positions: impl IntoIterator<Item = Position>) -> Proof {
        let mut selections = BTreeMap::<ChunkId, u64>::new();
        for position in positions {
            if position.log.stream.is_evidence() && self.held.contains(position) {
                *selections.entry(position.get_chunk()).or_default() |= 1 << position.get_offset();
            }
        }
        let (proof, unchecked) = self.build_unchecked_proof(&selections);
        let (ids, messages) = unchecked.into_iter().unzip::<_, _, Vec<_>, _>();
        match self.verify_heads(&ids, Some(messages)) {
            true => proof,
            // The chunks with a false head have been cut back to their last valid one.
            false => self.build_unchecked_proof(&selections).0,
        }
    }

    /// Returns the proof of `selections`, and the signatures in it that have yet to be checked.
    fn build_unchecked_proof(
        &mut self,
        selections: &BTreeMap<ChunkId, u64>,
    ) -> (Proof, Vec<(ChunkId, SignedMessage)>) {
        let (mut proof, mut unchecked) = (Proof::default(), Vec::new());
        for (&id, &selection) in selections {
            let Some(origin) = self.get_origin(id.log) else {
                continue;
            };
            let chunk = self.open_chunk(id);
            if let Some(root) = proof.add_entries(id, chunk, selection, &origin.certificate)
                && let Some(head) = chunk.head.filter(|_| !chunk.is_head_verified())
            {
                unchecked.push((id, head.to_signed_message(origin.public_key, id, root)));
            }
        }
        (proof, unchecked)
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

    /// Applies a change of the revocations, and returns the held positions that stop counting. They
    /// stay stored until they expire, so that the index, which still has their facts, is filtered
    /// after a restart too.
    pub fn apply_revocations(&mut self) -> Coverage {
        self.truncated_chunks
            .extend(std::mem::take(&mut self.refused_chunks));
        self.refused_positions = Coverage::default();
        let mut newly_revoked = self.find_revoked();
        let formerly_revoked = std::mem::replace(&mut self.revoked, newly_revoked.clone());
        for (log, range) in formerly_revoked.iter() {
            (self.newly_retained).extend(self.held.intersect(log, range).map(|held| (log, held)));
        }
        self.newly_retained.subtract(&self.revoked);
        newly_revoked.subtract(&formerly_revoked);
        newly_revoked
    }
}
