//! Keeps a vessel's recent entries on the live channel of its uplink.
//!
//! A heal or a change of gateway puts them into a backlog. There they would wait behind the late
//! verdicts of the heal, which can occupy a satellite link for over 10 s (journal/design/uplink.md).

use std::collections::VecDeque;

use super::Replicator;
use crate::context::Context;
use crate::log::{Appended, CHUNK_ENTRIES, ChunkId, Coverage, Stream};
use crate::timing::RECENT_EVENT_MS;
use crate::wire::Priority;

/// Twice the verdicts and sealed chunks of [`RECENT_EVENT_MS`] at the reference load.
const MAX_LIVE_CHUNKS: usize = 80;
/// What a 512 kbit/s link carries in [`RECENT_EVENT_MS`].
const MAX_RECENT_CHUNKS: usize = 640;
/// What a sealed chunk of the smallest contributions costs a busy uplink, headers included.
const UPLOADED_CHUNK_BYTES: u64 = 16 * CHUNK_ENTRIES;

/// The latest verdicts and sealed evidence chunks of this node's vessel, with their arrival times.
#[derive(Default)]
pub(super) struct RecentChunks(VecDeque<(i64, ChunkId)>);

impl RecentChunks {
    /// Iterates over the chunks that a new uplink sends first.
    pub(super) fn iter_live(&self, clock_ms: i64) -> impl Iterator<Item = ChunkId> {
        self.iter(clock_ms).take(MAX_LIVE_CHUNKS)
    }

    /// Returns the bytes per second that the previous uplink needed to deliver the recent evidence
    /// in a mirror's coverage `covered`.
    pub(super) fn estimate_upload_rate(&self, covered: &Coverage, clock_ms: i64) -> u64 {
        let uploaded = self.iter(clock_ms).filter(|chunk| {
            chunk.log.stream.is_evidence()
                && covered.contains_range(chunk.log, &chunk.get_range_from(0))
        });
        uploaded.count() as u64 * UPLOADED_CHUNK_BYTES * 1000 / RECENT_EVENT_MS.unsigned_abs()
    }

    fn iter(&self, clock_ms: i64) -> impl Iterator<Item = ChunkId> {
        (self.0.iter())
            .take_while(move |(arrived_ms, _)| clock_ms - arrived_ms < RECENT_EVENT_MS)
            .map(|(_, chunk)| *chunk)
    }
}

impl Replicator {
    /// Returns whether `change` is a verdict, or a sealed or backlog chunk of evidence, of a vessel
    /// and with a recent event time. If so, a node of that vessel records it for its next uplink.
    pub(super) fn record_if_recent(
        &mut self,
        context: &mut Context,
        change: &Appended,
        priority: Priority,
    ) -> bool {
        let log = change.chunk.log;
        let is_sealed = change.offsets.end == log.get_chunk_length();
        let is_eligible = log.stream.is_verdict()
            || log.stream == Stream::Evidence && (is_sealed || priority == Priority::Backlog);
        if !is_eligible || !context.directory.is_vessel(log.site) {
            return false;
        }
        let newest_ms = (context.logs).read_chunk(change.chunk, |chunk| chunk.times.newest_ms);
        let is_recent = newest_ms.abs_diff(context.unix_ms) < RECENT_EVENT_MS.unsigned_abs();
        if is_recent && is_sealed && log.stream != Stream::Notice && context.is_own_site(log.site) {
            let RecentChunks(chunks) = &mut self.recent_chunks;
            chunks.push_front((context.clock_ms, change.chunk));
            chunks.truncate(MAX_RECENT_CHUNKS);
        }
        is_recent
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::LogId;

    #[test]
    fn the_upload_rate_counts_only_recent_chunks_that_the_mirror_holds() {
        let log = LogId {
            site: Default::default(),
            stream: Stream::Evidence,
            origin: Default::default(),
            epoch: 1,
        };
        let arrivals = (0..400)
            .rev()
            .map(|index| (index as i64 * 50, ChunkId { log, index }));
        let chunks = RecentChunks(arrivals.collect());
        let covered: Coverage = [(log, 0..351 * CHUNK_ENTRIES + 1)].into_iter().collect();
        assert_eq!(
            chunks.estimate_upload_rate(&covered, 20_000),
            15 * UPLOADED_CHUNK_BYTES
        );
        assert_eq!(chunks.estimate_upload_rate(&covered, 28_000), 0);
    }
}
