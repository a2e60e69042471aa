//! Orders an uplink's backlog so that one verdict of every episode precedes the second of any.
//!
//! Overloaded nodes decide an episode several times (journal/uplink.md). The duplicates still
//! precede the evidence, because the first verdict has not been checked and may be false.

use std::collections::BTreeSet;

use crate::log::{ChunkId, Piece, Stream};
use crate::verdict::Verdict;

/// About 400 kB.
const MAX_SENT_EPISODES: usize = 16_384;
/// Also bounds the chunks that one flush reads without sending them.
const MAX_POSTPONED_CHUNKS: usize = 2048;

#[derive(Default)]
pub(super) struct DuplicateVerdicts {
    sent_episodes: BTreeSet<[u8; 16]>,
    pub(super) postponed: Vec<ChunkId>,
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
        let verdict = piece.entries.iter().next().and_then(Verdict::decode);
        let is_duplicate = verdict.is_some_and(|verdict| {
            !self
                .sent_episodes
                .insert(verdict.body.get_episode().get_id())
        });
        self.postponed.extend(is_duplicate.then_some(piece.chunk));
        is_duplicate
    }
}
