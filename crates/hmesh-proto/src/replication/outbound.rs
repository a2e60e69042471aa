//! What a server still has to send on one subscription.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_correlate::{Rate, TokenBucket};
use hmesh_identity::SiteId;
use rustc_hash::FxHashMap;

use super::duplicate_verdicts::DuplicateVerdicts;
use super::is_within_range_limit;
use crate::fleet::PresenceCursor;
use crate::link::Urgency;
use crate::log::{Appended, ChunkId, Coverage, LogId, LogStore, Position, Stream};
use crate::wire::{Priority, Purpose};

/// Live chunks beyond this many join the backlog, which is stored as ranges.
const MAX_LIVE_CHUNKS: usize = 2048;
/// More missing verdicts than this are a backlog.
const MAX_LIVE_VERDICTS: u64 = 16;
/// A gateway sends the heads of significant contributions at once, up to 12 a second on average
/// (6 kbit/s) in bursts of 64.
const EAGER_HEAD_RATE: Rate = Rate {
    interval_ms: 83,
    burst: 64,
};

/// On an uplink, verdicts of old events beyond this rate join the backlog. A heal yields hundreds
/// at once, and on the live channel they would precede all evidence.
const LATE_VERDICT_RATE: Rate = Rate {
    interval_ms: 500,
    burst: 8,
};

/// Significant changes beyond this rate wait for the next batch. The core decides without that delay.
const UNBATCHED_CHANGE_RATE: Rate = Rate {
    interval_ms: 1000,
    burst: 16,
};

/// A chunk that is to be sent from `offset` to its end.
#[derive(Clone, Copy)]
pub struct PendingChunk {
    pub offset: u8,
    pub with_head: bool,
}

pub struct Outbound {
    pub purpose: Purpose,
    pub presence: PresenceCursor,
    /// How long the head of an open evidence chunk may lag behind its entries. A head is five
    /// times the size of a contribution.
    pub head_deferral_ms: i64,
    /// The interval between batches of routine evidence; with 0, every message takes all of it.
    pub batch_interval_ms: i64,
    last_batch_ms: i64,
    /// The logs that the peer may not know, for each priority: the channels overtake each other.
    pub(super) unknown_logs: [BTreeSet<LogId>; 2],
    /// The next `EvidenceFollows`, which precedes all further live pieces.
    pub(super) unannounced: Coverage,
    /// The same for the next `EvidenceStalled`.
    pub(super) unannounced_stalled: Coverage,
    pub is_caught_up: [bool; 2],
    to_dialler: bool,
    live: BTreeMap<ChunkId, PendingChunk>,
    /// The chunks of `live` that precede its other evidence.
    urgent: BTreeSet<ChunkId>,
    /// The logs in `urgent` take turns. Otherwise a congested link would serve only the first few.
    last_urgent: Option<ChunkId>,
    /// The due time of each deferred head.
    deferred_heads_ms: FxHashMap<ChunkId, i64>,
    /// The same in order of time, including heads that have been sent since.
    head_queue: VecDeque<(i64, ChunkId)>,
    backlog: Coverage,
    pub(super) duplicate_verdicts: DuplicateVerdicts,
    /// Positions that the peer held at the subscription and this node lacked. They are not relayed.
    held_by_peer: Coverage,
    /// Positions that the peer takes from another neighbour. They do not join `backlog`.
    omitted: Coverage,
    last_backlog_log: Option<LogId>,
    eager_heads: TokenBucket,
    unbatched_changes: TokenBucket,
    late_verdicts: TokenBucket,
}

/// Returns the chunks of `missing` that a new subscription sends on the live channel: the last of
/// each active evidence log, and the verdicts if they are few.
fn select_recent_chunks(missing: &Coverage, logs: &LogStore) -> Vec<ChunkId> {
    let evidence_logs = missing.iter_logs().filter(|log| log.stream.is_evidence());
    let mut chunks: Vec<ChunkId> = evidence_logs
        .filter_map(|log| {
            let sequence = missing.get_last_range(log)?.end - 1;
            Some(Position { log, sequence }.get_chunk()).filter(|chunk| logs.is_cached(*chunk))
        })
        .collect();
    let mut verdicts: Coverage = (missing.iter())
        .filter(|(log, _)| log.stream.is_verdict())
        .collect();
    if verdicts.count_entries() <= MAX_LIVE_VERDICTS {
        chunks.extend(std::iter::from_fn(|| verdicts.pop_chunk()).map(|(chunk, _)| chunk));
    }
    chunks
}

impl Outbound {
    pub fn new(
        purpose: Purpose,
        to_dialler: bool,
        site: SiteId,
        covered: &Coverage,
        logs: &LogStore,
    ) -> Self {
        let mut missing =
            logs.select_held(site, |log| purpose.carries_stream(log.stream, to_dialler));
        missing.subtract(covered);
        let unknown: BTreeSet<LogId> = missing
            .iter_logs()
            .filter(|log| covered.get_last_range(*log).is_none())
            .collect();
        let mut held_by_peer = covered.clone();
        logs.retain_missing(&mut held_by_peer);
        let recent_chunks = select_recent_chunks(&missing, logs);
        let mut outbound = Outbound {
            purpose,
            presence: PresenceCursor::default(),
            head_deferral_ms: 0,
            batch_interval_ms: 0,
            last_batch_ms: 0,
            deferred_heads_ms: FxHashMap::default(),
            head_queue: VecDeque::new(),
            unknown_logs: [unknown.clone(), unknown],
            unannounced: Coverage::default(),
            unannounced_stalled: Coverage::default(),
            is_caught_up: [false; 2],
            to_dialler,
            live: BTreeMap::new(),
            urgent: BTreeSet::new(),
            last_urgent: None,
            backlog: missing,
            duplicate_verdicts: DuplicateVerdicts::default(),
            held_by_peer,
            omitted: Coverage::default(),
            last_backlog_log: None,
            eager_heads: TokenBucket::default(),
            unbatched_changes: TokenBucket::default(),
            late_verdicts: TokenBucket::default(),
        };
        for chunk in recent_chunks {
            outbound.queue_head(chunk);
        }
        outbound
    }

    /// Whether this is a gateway's subscription toward the shore.
    pub fn is_satellite_upload(&self) -> bool {
        self.purpose == Purpose::Uplink && !self.to_dialler
    }

    /// Whether the peer refuses entries that no head covers: heads are not deferred up the tree.
    pub fn needs_heads(&self) -> bool {
        self.purpose == Purpose::Tree && !self.to_dialler
    }

    pub fn count_backlog_entries(&self) -> u64 {
        // Only the last chunk of a log can be open; earlier ones are full.
        let chunks = self.live.iter().zip(self.live.keys().skip(1));
        let full_chunks = chunks.filter(|((chunk, _), next)| chunk.log == next.log);
        self.backlog.count_entries()
            + self.duplicate_verdicts.postponed.len() as u64
            + full_chunks
                .map(|((chunk, pending), _)| {
                    u64::from(chunk.log.get_chunk_length() - pending.offset)
                })
                .sum::<u64>()
    }

    pub fn has_pending(&self, priority: Priority) -> bool {
        match priority {
            Priority::Live => !self.live.is_empty(),
            Priority::Backlog => {
                !self.backlog.is_empty() || !self.duplicate_verdicts.postponed.is_empty()
            }
        }
    }

    /// Returns the time of the next batch if routine evidence has to wait for it. Batches are
    /// aligned, so that one wake-up serves all subscriptions.
    pub fn find_next_batch_ms(&self, clock_ms: i64) -> Option<i64> {
        let batch_number = self.last_batch_ms.checked_div(self.batch_interval_ms)?;
        let due_ms = (batch_number + 1) * self.batch_interval_ms;
        let may_wait =
            self.is_caught_up[Priority::Live as usize] && self.live.len() < MAX_LIVE_CHUNKS / 2;
        (may_wait && due_ms > clock_ms).then_some(due_ms)
    }

    /// Records that all live evidence has been sent.
    pub fn record_batch(&mut self, clock_ms: i64) {
        self.last_batch_ms = clock_ms;
    }

    /// Returns the channel for a change to `stream` that arrived with `priority`. On an uplink, it
    /// also depends on whether the change has a recent event time.
    pub fn select_priority(
        &mut self,
        stream: Stream,
        priority: Priority,
        is_recent: bool,
        clock_ms: i64,
    ) -> Priority {
        match priority {
            _ if self.purpose != Purpose::Uplink => priority,
            _ if is_recent => Priority::Live,
            Priority::Live
                if stream.is_verdict()
                    && !self.late_verdicts.take_token(LATE_VERDICT_RATE, clock_ms) =>
            {
                Priority::Backlog
            }
            _ => priority,
        }
    }

    /// Returns `urgency`, or `Routine` for a change that exceeds [`UNBATCHED_CHANGE_RATE`].
    pub fn limit_urgency(&mut self, urgency: Urgency, clock_ms: i64) -> Urgency {
        let is_batched = urgency == Urgency::Significant
            && self.batch_interval_ms > 0
            && !(self.unbatched_changes).take_token(UNBATCHED_CHANGE_RATE, clock_ms);
        if is_batched {
            Urgency::Routine
        } else {
            urgency
        }
    }

    /// Queues a change. Returns whether this subscription carries it.
    pub fn queue_change(&mut self, change: &Appended, priority: Priority, clock_ms: i64) -> bool {
        let log = change.chunk.log;
        let range = change.chunk.get_range(change.offsets.clone());
        if !self.purpose.carries_stream(log.stream, self.to_dialler)
            || self.held_by_peer.contains_range(log, &range)
        {
            return false;
        }
        if change.is_new_log {
            for logs in &mut self.unknown_logs {
                logs.insert(log);
            }
        }
        let is_live = priority == Priority::Live && self.live.len() < MAX_LIVE_CHUNKS;
        if is_live || change.offsets.is_empty() || self.live.contains_key(&change.chunk) {
            let is_deferred = self.head_deferral_ms > 0
                && log.stream.is_evidence()
                && change.offsets.end < log.get_chunk_length();
            if change.has_new_head && is_deferred {
                self.deferred_heads_ms
                    .entry(change.chunk)
                    .or_insert_with(|| {
                        let due_ms = clock_ms + self.head_deferral_ms;
                        self.head_queue.push_back((due_ms, change.chunk));
                        due_ms
                    });
            }
            let offset = if self.needs_heads() {
                change.former_signed_count
            } else {
                change.offsets.start
            };
            self.queue_live(change.chunk, offset, change.has_new_head && !is_deferred);
        } else if self.omitted.contains_range(log, &range) {
            return false;
        } else {
            // Newer entries will overtake live evidence that overflows into the backlog.
            if (priority, self.purpose, log.stream)
                == (Priority::Live, Purpose::Tree, Stream::Evidence)
            {
                self.unannounced.insert(log, range.clone());
            }
            self.backlog.insert(log, range);
        }
        true
    }

    /// Keeps `positions` out of the backlog. Returns false if they exceed the limit.
    pub fn omit_positions(&mut self, positions: &Coverage) -> bool {
        self.backlog.subtract(positions);
        let is_within_limit = is_within_range_limit(&self.omitted, positions);
        if is_within_limit {
            self.omitted.extend(positions.iter());
        }
        is_within_limit
    }

    /// Ends the omission of `positions`, and queues those of `site` that are held.
    pub fn restore_positions(&mut self, site: SiteId, positions: &Coverage, logs: &LogStore) {
        for (log, range) in positions.iter_site(site) {
            // Removing only `range` would let a peer split the ranges without limit.
            self.omitted.remove(log, 0..u64::MAX);
            if self.purpose.carries_stream(log.stream, self.to_dialler) {
                self.backlog
                    .extend(logs.held.intersect(log, range).map(|held| (log, held)));
            }
        }
        self.is_caught_up[Priority::Backlog as usize] = false;
    }

    /// Queues a chunk on the live channel, with any part of it that waits in the backlog: a
    /// receiver takes a chunk only in order.
    fn queue_live(&mut self, chunk: ChunkId, mut offset: u8, with_head: bool) {
        let range = chunk.get_range_from(0);
        let waiting = self.backlog.intersect(chunk.log, range.clone()).next();
        if let Some(waiting) = waiting {
            offset = offset.min((waiting.start - range.start) as u8);
            self.backlog.remove(chunk.log, range);
        }
        let pending = self
            .live
            .entry(chunk)
            .or_insert(PendingChunk { offset, with_head });
        pending.offset = pending.offset.min(offset);
        pending.with_head |= with_head;
        if with_head {
            self.deferred_heads_ms.remove(&chunk);
        }
    }

    /// Queues the head of `chunk` for the next message.
    pub fn queue_head(&mut self, chunk: ChunkId) {
        if self
            .purpose
            .carries_stream(chunk.log.stream, self.to_dialler)
        {
            self.queue_live(chunk, chunk.log.get_chunk_length(), true);
        }
    }

    /// Moves what the backlog has of `chunk` to the live channel.
    fn promote_chunk(&mut self, chunk: ChunkId) {
        let range = chunk.get_range_from(0);
        if self.backlog.intersect(chunk.log, range).next().is_some() {
            self.queue_head(chunk);
        }
    }

    /// On an uplink or between batches, sends what is pending of `chunk` ahead of other evidence.
    pub fn prioritize_chunk(&mut self, chunk: ChunkId) {
        let has_queue = self.is_satellite_upload() || self.batch_interval_ms > 0;
        if !has_queue || self.urgent.len() >= MAX_LIVE_CHUNKS {
            return;
        }
        self.promote_chunk(chunk);
        if self.live.contains_key(&chunk) {
            self.urgent.insert(chunk);
        }
    }

    pub fn is_head_deferred(&self, chunk: ChunkId) -> bool {
        self.deferred_heads_ms.contains_key(&chunk)
    }

    /// Queues a deferred head; over a satellite, only if the budget for eager heads allows.
    pub fn queue_eager_head(&mut self, chunk: ChunkId, clock_ms: i64) {
        if self.is_head_deferred(chunk)
            && (!self.is_satellite_upload()
                || self.eager_heads.take_token(EAGER_HEAD_RATE, clock_ms))
        {
            self.queue_head(chunk);
        }
    }

    pub fn queue_resend(&mut self, chunk: ChunkId, offset: u8) {
        if self
            .purpose
            .carries_stream(chunk.log.stream, self.to_dialler)
        {
            self.queue_live(chunk, offset.min(chunk.log.get_chunk_length()), true);
            self.unknown_logs[Priority::Live as usize].extend((offset == 0).then_some(chunk.log));
        }
    }

    /// Queues the deferred heads that are due. Returns whether there were any.
    pub fn queue_due_heads(&mut self, clock_ms: i64) -> bool {
        let mut has_queued = false;
        while let Some((due_ms, chunk)) = self
            .head_queue
            .pop_front_if(|(due_ms, _)| *due_ms <= clock_ms)
        {
            if self.deferred_heads_ms.get(&chunk) == Some(&due_ms) {
                self.queue_head(chunk);
                has_queued = true;
            }
        }
        has_queued
    }

    fn select_urgent_chunk(&mut self) -> Option<ChunkId> {
        // A log's turn goes to its oldest chunk, so that the peer sees no gap.
        let next = (self.last_urgent).and_then(|last| {
            self.urgent
                .range(last..)
                .find(|chunk| chunk.log != last.log)
        });
        self.last_urgent = next.or(self.urgent.first()).copied();
        self.last_urgent
    }

    /// Removes a postponed verdict if one is due on the channel of `priority`.
    pub fn pop_duplicate_verdict(&mut self, priority: Priority) -> Option<(ChunkId, PendingChunk)> {
        if priority != Priority::Backlog {
            return None;
        }
        let has_other_verdicts =
            (self.backlog.iter_logs().next()).is_some_and(|log| log.stream.is_verdict());
        let chunk = self.duplicate_verdicts.pop_due_chunk(has_other_verdicts)?;
        Some((
            chunk,
            PendingChunk {
                offset: 0,
                with_head: true,
            },
        ))
    }

    /// Removes the next chunk to send. The backlog goes stream by stream,
    /// and within a stream takes the newest chunk of each log in turn.
    pub fn pop_chunk(
        &mut self,
        priority: Priority,
        is_batch_due: bool,
    ) -> Option<(ChunkId, PendingChunk)> {
        if priority == Priority::Live {
            let first = *self.live.keys().next()?;
            let chunk = if first.log.stream.is_evidence() {
                self.select_urgent_chunk()
                    .or(is_batch_due.then_some(first))?
            } else {
                first
            };
            self.urgent.remove(&chunk);
            return self.live.remove_entry(&chunk);
        }
        let first = self.backlog.iter_logs().next()?;
        let next = self.last_backlog_log.and_then(|last| {
            self.backlog
                .iter_from(last)
                .map(|(log, _)| log)
                .find(|log| *log != last)
        });
        let log = next
            .filter(|log| log.stream == first.stream)
            .unwrap_or(first);
        self.last_backlog_log = Some(log);
        self.backlog.pop_chunk_of(log).map(|(chunk, offsets)| {
            (
                chunk,
                PendingChunk {
                    offset: offsets.start,
                    with_head: true,
                },
            )
        })
    }
}
