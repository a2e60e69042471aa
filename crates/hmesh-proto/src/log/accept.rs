//! Admission of pieces from peers into the log store.

use hmesh_identity::{NodeId, Role, SiteId};
use hmesh_verdict::trust::may_write_log;

use super::{
    ANNOTATION_SCOPE, Appended, Chunk, ChunkId, Coverage, LogId, LogStore, MAX_CONTROL_BYTES,
    MAX_ENTRY_BYTES, Piece, Stream,
};

/// The sealed chunks that are checked and stored together, in about 3 ms.
const CHUNKS_PER_BATCH: usize = 64;
/// Outside the core, this many sealed chunks wait, so that each origin has several in one batch.
const MAX_UNCHECKED_CHUNKS: usize = 1024;
/// Chunks beyond this number arrive with the next subscription instead.
const MAX_REFUSED_CHUNKS: usize = 65_536;
/// Control records reach every site and never expire, so one node's total at most 2 MiB, and
/// [`ANSWERS_PER_REVOKED_KEY`] more records for each key that an operator has revoked.
const MAX_NODE_CONTROL_RECORDS: usize = 256;
/// A node answers a revocation again when the holder that had answered it is revoked.
const ANSWERS_PER_REVOKED_KEY: usize = 4;
const MAX_NODE_CONTROL_BYTES: usize = 8 << 10;

/// The most entries that a process keeps in its own response logs of one scope. It bounds the disk space
/// that a compromised node can take on all others.
pub const MAX_RESPONSE_ENTRIES: u64 = 10_000;

pub fn is_response_log(log: LogId) -> bool {
    log.stream == Stream::Annotation && log.site != ANNOTATION_SCOPE
}

/// Why a piece was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The piece starts after the end of the held prefix, which has this many entries.
    Gap(u8),
    MissingCertificate,
    Malformed,
    Unauthorized,
    Revoked,
    InvalidSignature,
    /// A verified entry differs from the piece's entry at the same position.
    Conflict,
    Expired,
    /// The disk budget has no room.
    OverBudget,
    /// Storage has more entries of the chunk than the piece, but cannot read them at present.
    Unreadable,
}

impl Refusal {
    pub fn get_reason(self) -> &'static str {
        match self {
            Refusal::Gap(_) => "record_gap",
            Refusal::MissingCertificate => "record_missing_certificate",
            Refusal::Malformed => "record_malformed",
            Refusal::Unauthorized => "record_unauthorized",
            Refusal::Revoked => "record_revoked",
            Refusal::InvalidSignature => "record_false_signature",
            Refusal::Conflict => "record_conflict",
            Refusal::Expired => "record_expired",
            Refusal::OverBudget => "record_over_budget",
            Refusal::Unreadable => "record_unreadable",
        }
    }
}

fn is_well_formed(piece: &Piece) -> bool {
    let end = u64::from(piece.offset) + piece.entries.count();
    let signed_count = piece.head.map(|head| u64::from(head.entry_count));
    let is_within = |limit| piece.entries.iter().all(|entry| entry.len() <= limit);
    let fits_stream = match piece.chunk.log.stream {
        Stream::Evidence | Stream::Flood => {
            signed_count.is_none_or(|count| (1..=end).contains(&count))
        }
        Stream::Control => signed_count == Some(end) && is_within(MAX_CONTROL_BYTES),
        Stream::Withheld => false,
        _ => signed_count == Some(end) && is_within(MAX_ENTRY_BYTES),
    };
    fits_stream
        && (1..=piece.chunk.log.get_chunk_length().into()).contains(&end)
        && piece.chunk.index < ChunkId::INDEX_LIMIT
}

impl LogStore {
    /// Adds what is new in `piece`. `get_time` returns the time from which an entry's retention
    /// period runs.
    pub fn accept_piece(
        &mut self,
        piece: &Piece,
        get_time: impl Fn(Stream, &[u8]) -> i64,
    ) -> Result<Appended, Refusal> {
        self.admit_piece(piece, false, get_time)
    }

    /// Returns those of `positions` whose chunks have been refused as revoked.
    pub fn select_refused(&self, positions: &Coverage) -> Coverage {
        positions.select_common(&self.refused_positions)
    }

    /// Adds a control record although its position is revoked. The caller limits their size.
    pub fn accept_revoked_record(&mut self, piece: &Piece) -> Result<Appended, Refusal> {
        self.admit_piece(piece, true, |_, _| i64::MAX)
    }

    /// Counts the entries that `origin` has in the response logs of `scope`.
    pub fn count_response_entries(&self, scope: SiteId, origin: NodeId) -> u64 {
        (self.select_held(scope, |log| log.origin == origin)).count_entries()
    }

    /// The limit is twice the writer's, because the writer may delete old logs first.
    fn exceeds_response_limit(&self, piece: &Piece) -> bool {
        let log = piece.chunk.log;
        is_response_log(log)
            && self.count_response_entries(log.site, log.origin) >= 2 * MAX_RESPONSE_ENTRIES
    }

    fn admit_piece(
        &mut self,
        piece: &Piece,
        is_revoked_record: bool,
        get_time: impl Fn(Stream, &[u8]) -> i64,
    ) -> Result<Appended, Refusal> {
        if !is_well_formed(piece) {
            return Err(Refusal::Malformed);
        }
        if self.history.is_exhausted && piece.chunk.log.stream.is_evidence() {
            return Err(Refusal::OverBudget);
        }
        if self.exceeds_response_limit(piece) {
            return Err(Refusal::Unauthorized);
        }
        let is_prompt = self.peripheral_node.is_none();
        if self.newly_sealed.len()
            >= if is_prompt {
                CHUNKS_PER_BATCH
            } else {
                MAX_UNCHECKED_CHUNKS
            }
        {
            self.store_sealed_chunks(CHUNKS_PER_BATCH);
        }
        // The usual piece belongs to a log that has been admitted already.
        if !self.trust.has_revocations() && self.origins.contains_key(&piece.chunk.log) {
            return self.extend_chunk(piece, false, get_time);
        }
        let log = piece.chunk.log;
        let known_origin = self.get_origin(log);
        let is_new_log = known_origin.is_none();
        let origin = match (known_origin, &piece.certificate) {
            (Some(origin), _) => origin,
            // The first head must be checked at once, or a peer could bind the log to another
            // certificate of the same node.
            (None, Some(certificate)) if piece.head.is_some() => {
                let origin = self.trust.verify_certificate(certificate);
                origin
                    .filter(|origin| may_write_log(origin, log))
                    .ok_or(Refusal::Unauthorized)?
            }
            (None, _) => return Err(Refusal::MissingCertificate),
        };
        if let Some(start) = self.trust.find_revoked_start(&origin, log) {
            if start <= piece.chunk.get_position(0).sequence && !is_revoked_record {
                if self.refused_chunks.len() < MAX_REFUSED_CHUNKS {
                    self.refused_chunks.insert(piece.chunk);
                    self.refused_positions.insert(log, start..u64::MAX);
                }
                return Err(Refusal::Revoked);
            }
            // The head of the last valid chunk may also cover revoked entries.
            self.revoked.insert(log, start..u64::MAX);
        }
        if !is_new_log {
            return self.extend_chunk(piece, false, get_time);
        }
        if log.stream == Stream::Control && origin.role != Role::Operator {
            let held = self.select_held(log.site, |held| held.origin == log.origin);
            let extra_count = match origin.role {
                Role::Node => ANSWERS_PER_REVOKED_KEY * self.trust.revocations.len(),
                _ => hmesh_api::MAX_BLOCK_RECORDS,
            };
            if held.iter_logs().count() >= MAX_NODE_CONTROL_RECORDS + extra_count
                || piece
                    .entries
                    .iter()
                    .any(|entry| entry.len() > MAX_NODE_CONTROL_BYTES)
            {
                return Err(Refusal::Unauthorized);
            }
        }
        self.origins.insert(log, origin.clone());
        let result = self.extend_chunk(piece, true, get_time);
        match result {
            Ok(_) => self.storage.store_certificate(log, &origin.certificate),
            Err(_) => drop(self.origins.remove(&log)),
        }
        result
    }

    fn extend_chunk(
        &mut self,
        piece: &Piece,
        is_new_log: bool,
        get_time: impl Fn(Stream, &[u8]) -> i64,
    ) -> Result<Appended, Refusal> {
        let id = piece.chunk;
        let stream = id.log.stream;
        if self.open_chunk(id).conflicts_with(piece) {
            self.verify_chunk(id);
            self.discard_provisional(id);
            if self.open_chunk(id).conflicts_with(piece) {
                return Err(Refusal::Conflict);
            }
        }
        let had_invalid_head = self.logs_with_invalid_head.contains(&id.log);
        let expiry_ms = self.get_retention_start_ms();
        let would_shorten = self.would_shorten_unreadable(piece);
        let chunk = self.open_chunk(id);
        let old_count = chunk.entry_count;
        let former_signed_count = chunk.get_signed_count();
        if piece.offset > old_count {
            return Err(Refusal::Gap(old_count));
        }
        if would_shorten {
            return Err(Refusal::Unreadable);
        }
        // An old verdict may be undelivered, and would stay so without the settlement that names it.
        if old_count == 0
            && !stream.is_verdict()
            && stream != Stream::Settlement
            && piece
                .entries
                .iter()
                .all(|entry| get_time(stream, entry) < expiry_ms)
        {
            return Err(self.refuse_expired(piece));
        }
        chunk.append_entries(&piece.entries, old_count - piece.offset, |entry| {
            get_time(stream, entry)
        });
        let new_head = piece
            .head
            .filter(|head| head.entry_count > chunk.get_signed_count());
        chunk.head = new_head.or(chunk.head);
        let offsets = old_count..chunk.entry_count;
        // An unreadable chunk is replaced only by entries whose signature holds.
        let is_replacement = self.unreadable.positions.contains(id.get_position(0));
        let chunk = self.open_chunk(id);
        if is_new_log
            || is_replacement
            || new_head.is_some() && (had_invalid_head || !stream.is_evidence())
        {
            if !self.verify_chunk(id) {
                return Err(Refusal::InvalidSignature);
            }
        } else if new_head.is_some() && chunk.is_sealed(id) {
            self.newly_sealed.push(id);
        }
        if is_replacement {
            (self.unreadable.positions).remove(id.log, id.get_range_from(0));
        }
        if !offsets.is_empty() || new_head.is_some() {
            self.record_growth(id, offsets.clone());
            if stream.is_evidence() {
                self.has_unstored_replicas = true;
            } else {
                self.unstored.insert(id);
            }
        }
        if had_invalid_head {
            self.clear_invalid_positions(id, offsets.clone());
        }
        Ok(Appended {
            chunk: id,
            offsets,
            has_new_head: new_head.is_some(),
            former_signed_count,
            is_new_log,
        })
    }

    /// Stops asking for the entries that start a chunk, if their origin signed their times.
    fn refuse_expired(&mut self, piece: &Piece) -> Refusal {
        let id = piece.chunk;
        let mut chunk = Chunk::from_piece(piece);
        let origin = self.get_origin(id.log);
        if !origin.is_some_and(|origin| chunk.verify_head(id, &origin.public_key)) {
            return Refusal::InvalidSignature;
        }
        self.expired
            .insert(id.log, id.get_range(0..chunk.get_verified_count()));
        Refusal::Expired
    }

    fn clear_invalid_positions(&mut self, id: ChunkId, offsets: std::ops::Range<u8>) {
        for offset in offsets {
            self.invalid_positions.remove(&id.get_position(offset));
        }
    }
}
