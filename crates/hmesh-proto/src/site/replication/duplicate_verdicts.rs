//! Orders an uplink's backlog so that the first alert of each episode has priority over its duplicates and over findings.
//!
//! Overloaded nodes decide an episode several times (journal/design/uplink.md). The duplicates still
//! precede the evidence, because the first verdict has not been checked and may be false.

use std::collections::{BTreeSet, VecDeque};

use hmesh_verdict::{VerdictHeader, is_finding};

use crate::log::{ChunkId, Piece, Stream};

/// About 400 kB.
const MAX_SENT_EPISODES: usize = 16_384;
/// Also bounds the chunks that one flush reads without sending them.
const MAX_POSTPONED_CHUNKS: usize = 2048;
/// Without this limit, a false verdict followed by a stream of others would block the true one.
const MAX_OVERTAKING_CHUNKS: usize = 32;

#[derive(Default)]
pub(super) struct DuplicateVerdicts {
    sent_episodes: BTreeSet<[u8; 16]>,
    pub(super) postponed: VecDeque<ChunkId>,
    /// The chunks that have overtaken the front of `postponed`.
    overtaking_count: usize,
}

impl DuplicateVerdicts {
    /// Returns whether `piece` was postponed. Otherwise the caller must send it.
    pub(super) fn postpone_if_duplicate(&mut self, piece: &Piece) -> bool {
        if piece.chunk.log.stream != Stream::Verdict || self.postponed.len() >= MAX_POSTPONED_CHUNKS
        {
            return false;
        }
        if self.sent_episodes.len() >= MAX_SENT_EPISODES {
            self.sent_episodes.clear();
        }
        let verdict = piece.entries.iter().next().and_then(VerdictHeader::decode);
        let is_postponed = piece.entries.iter().any(is_finding)
            || verdict
                .is_some_and(|verdict| !self.sent_episodes.insert(verdict.into_episode().get_id()));
        self.postponed.extend(is_postponed.then_some(piece.chunk));
        is_postponed
    }

    /// Removes the oldest postponed verdict if it is due. Call it once for each backlog chunk.
    pub(super) fn pop_due_chunk(&mut self, has_other_verdicts: bool) -> Option<ChunkId> {
        self.postponed.front()?;
        if has_other_verdicts && self.overtaking_count < MAX_OVERTAKING_CHUNKS {
            self.overtaking_count += 1;
            return None;
        }
        self.overtaking_count = 0;
        self.postponed.pop_front()
    }
}
