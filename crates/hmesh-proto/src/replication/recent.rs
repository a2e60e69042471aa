//! Keeps a vessel's recent entries on the live channel of its uplink.
//!
//! A heal or a change of gateway puts them into a backlog. There they would wait behind the late
//! verdicts of the heal, which can occupy a satellite link for over 10 s (journal/uplink.md).

use std::collections::VecDeque;

use crate::log::{Appended, ChunkId, Stream};
use crate::mesh::Mesh;
use crate::wire::Priority;

/// Covers a change of gateway that is followed by a change of mirror.
const RECENT_MS: i64 = 10_000;
/// Twice the verdicts and sealed chunks of [`RECENT_MS`] at the reference load.
const MAX_RECENT_CHUNKS: usize = 80;

/// The latest verdicts and sealed evidence chunks of this node's vessel, with their arrival times.
#[derive(Default)]
pub(super) struct RecentChunks(VecDeque<(i64, ChunkId)>);

impl RecentChunks {
    pub(super) fn iter(&self, clock_ms: i64) -> impl Iterator<Item = ChunkId> {
        (self.0.iter())
            .take_while(move |(arrived_ms, _)| clock_ms - arrived_ms < RECENT_MS)
            .map(|(_, chunk)| *chunk)
    }
}

impl Mesh {
    /// Returns whether `change` is a verdict, or a sealed or backlog chunk of evidence, of a vessel
    /// and with a recent event time. If so, a node of that vessel records it for its next uplink.
    pub(super) fn record_if_recent(&mut self, change: &Appended, priority: Priority) -> bool {
        let log = change.chunk.log;
        let is_sealed = change.offsets.end == log.get_chunk_length();
        let is_eligible = log.stream.is_verdict()
            || log.stream == Stream::Evidence && (is_sealed || priority == Priority::Backlog);
        if !is_eligible || !self.directory.is_vessel(log.site) {
            return false;
        }
        let newest_ms = (self.logs).read_chunk(change.chunk, |chunk| chunk.times.newest_ms);
        let is_recent = newest_ms.abs_diff(self.unix_ms) < RECENT_MS.unsigned_abs();
        if is_recent && is_sealed && log.stream != Stream::Notice && self.is_own_site(log.site) {
            let RecentChunks(chunks) = &mut self.subscriptions.recent_chunks;
            chunks.push_front((self.clock_ms, change.chunk));
            chunks.truncate(MAX_RECENT_CHUNKS);
        }
        is_recent
    }
}
