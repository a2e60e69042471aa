//! What a server still has to send on one subscription.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_identity::SiteId;
use rustc_hash::FxHashMap;

use super::deferred_backlog::DeferredBacklog;
use super::duplicate_verdicts::DuplicateVerdicts;
use super::filter::LeafFilter;
use super::urgent_upload::UrgentUpload;
use super::verdict_queue::{VerdictClass, VerdictQueue};
use super::verdict_relay::VerdictRelay;
use super::{ChangeClass, is_within_range_limit};
use crate::link::{Link, Shares, SiteStatusCursor};
use crate::log::{Appended, ChunkId, Coverage, LogId, LogStore, Piece, Position, Stream};
use crate::wire::{Priority, Purpose};

/// Live chunks beyond this many join the backlog, which is stored as ranges.
const MAX_LIVE_CHUNKS: usize = 2048;
/// More missing verdicts than this are a backlog.
const MAX_LIVE_VERDICTS: u64 = 16;
/// A log with this many full chunks behind an uplink's window is diverted to the backlog.
const MAX_WAITING_CHUNKS: usize = 4;
/// With this many in all, every log that has one is.
const MAX_TOTAL_WAITING_CHUNKS: usize = 16;
/// During a storm, no log is diverted below this many: 3 s of a 512 kbit/s link, which covers the
/// growth of the window.
const MAX_STORM_WAITING_CHUNKS: usize = 256;
/// A diverted log returns to the live channel once it fills no chunk for this long.
const DIVERSION_MS: i64 = 4000;
/// During a preview, live evidence is sent only while less than this part of the window is in flight: about
/// a round trip, so that it builds no queue.
const PREVIEW_WINDOW_DIVISOR: u64 = 4;
/// The weights of the live classes: control, verdicts, and urgent, ordinary and flooded evidence.
const LIVE_WEIGHTS: [u64; 5] = [16, 16, 16, 4, 1];
const VERDICT_CLASS: usize = 1;
const URGENT_CLASS: usize = 2;
/// The weights of verdicts and evidence in the backlog.
const BACKLOG_WEIGHTS: [u64; 2] = [8, 1];
/// The weight of a diverted log's evidence. It is live, and a fifteenth of the size of a storm's verdicts.
const DIVERTED_WEIGHT: usize = 32;

fn get_first_log(site: SiteId, stream: Stream) -> LogId {
    LogId {
        site,
        stream,
        origin: Default::default(),
        epoch: 0,
    }
}

/// Returns the oldest chunk of the log that follows `last` among the logs of its stream, so that the
/// logs take turns and the peer sees no gap. `find_first` returns the first chunk from a given one on.
fn select_next_chunk(
    last: LogId,
    find_first: impl Fn(ChunkId) -> Option<ChunkId>,
) -> Option<ChunkId> {
    let first_log = get_first_log(last.site, last.stream);
    let mut starts = [(last, u64::MAX), (first_log, 0)].into_iter();
    starts.find_map(|(log, index)| {
        find_first(ChunkId { log, index }).filter(|chunk| chunk.log.stream == last.stream)
    })
}

/// A chunk that is to be sent from `offset` to its end.
#[derive(Clone, Copy)]
pub struct PendingChunk {
    pub offset: u8,
    pub with_head: bool,
}

impl PendingChunk {
    const WHOLE: Self = PendingChunk {
        offset: 0,
        with_head: true,
    };
}

pub struct Outbound {
    pub purpose: Purpose,
    pub site_status: SiteStatusCursor,
    /// How long the head of an open evidence chunk may lag behind its entries. A head is five
    /// times the size of a contribution.
    pub head_deferral_ms: i64,
    /// Whether evidence stays in the backlog unless the peer asks for it.
    pub(super) is_evidence_paused: bool,
    /// Whether the gateway sends the summaries of what waits on this upload.
    pub(super) has_preview: bool,
    /// Whether the last flush has left something in the live queue.
    pub(super) is_live_behind: bool,
    /// The logs that the peer may not know, for each priority: the channels overtake each other.
    pub(super) unknown_logs: [BTreeSet<LogId>; 2],
    /// The next `EvidenceFollows`, which precedes all further live pieces.
    pub(super) unannounced: Coverage,
    /// The logs that a refill has offered. The gateway may request their chunks again.
    refilled_logs: BTreeSet<LogId>,
    pub is_caught_up: [bool; 2],
    to_dialler: bool,
    /// Set if the peer is a leaf.
    pub(super) leaf: Option<LeafFilter>,
    live: BTreeMap<ChunkId, PendingChunk>,
    /// The chunks of `live` that precede its other evidence.
    urgent: BTreeSet<ChunkId>,
    /// The logs that had the last turn as urgent, ordinary and flooded evidence.
    last_live_logs: [LogId; 3],
    /// New verdicts, by [`Priority`].
    verdicts: [VerdictQueue; 2],
    is_new_verdict_due: bool,
    live_shares: Shares<5>,
    backlog_shares: Shares<2>,
    /// The class of the last chunk that was removed, by [`Priority`].
    last_classes: [usize; 2],
    /// The logs whose new entries join the backlog unless they have a ranked fact, and when each
    /// last filled a chunk.
    diverted_logs: BTreeMap<LogId, i64>,
    /// The due time of each deferred head.
    deferred_heads_ms: FxHashMap<ChunkId, i64>,
    /// The same in order of time, including heads that have been sent since.
    head_queue: VecDeque<(i64, ChunkId)>,
    pub(super) backlog: Coverage,
    pub(super) deferred: DeferredBacklog,
    pub(super) duplicate_verdicts: DuplicateVerdicts,
    /// Positions that the peer held at the subscription and this node lacked. They are not relayed.
    held_by_peer: Coverage,
    pub(super) verdict_relay: VerdictRelay,
    /// A gateway's `RequestRefill`, until this mirror can serve it.
    pub(super) refill_request: Option<(Coverage, i64)>,
    /// Positions that the peer takes from another neighbour. They do not join `backlog`.
    omitted: Coverage,
    /// The logs that had the last turn in each class of the backlog.
    last_backlog_logs: [Option<LogId>; 2],
    pub(super) urgent_upload: UrgentUpload,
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

/// What the next live message may carry, besides control entries, urgent evidence and other verdicts.
#[derive(Clone, Copy)]
pub struct LiveAdmission {
    pub includes_routine: bool,
    pub includes_storms: bool,
}

impl Outbound {
    pub fn new(
        purpose: Purpose,
        to_dialler: bool,
        site: SiteId,
        covered: &Coverage,
        leaf: Option<LeafFilter>,
        logs: &LogStore,
    ) -> Self {
        let mut missing = logs.select_held(site, |log| {
            purpose.carries_stream(log.stream, to_dialler)
                && leaf.as_ref().is_none_or(|leaf| leaf.includes_log(log))
        });
        missing.subtract(covered);
        // `covered` never has these, and the peer would refuse them.
        missing.subtract(&logs.revoked);
        let unknown: BTreeSet<LogId> = missing
            .iter_logs()
            .filter(|log| covered.get_last_range(*log).is_none())
            .collect();
        let mut held_by_peer = covered.clone();
        logs.retain_missing(&mut held_by_peer);
        let recent_chunks = select_recent_chunks(&missing, logs);
        let mut outbound = Outbound {
            purpose,
            site_status: SiteStatusCursor::default(),
            head_deferral_ms: 0,
            is_evidence_paused: false,
            has_preview: false,
            is_live_behind: false,
            deferred_heads_ms: FxHashMap::default(),
            head_queue: VecDeque::new(),
            unknown_logs: [unknown.clone(), unknown],
            unannounced: Coverage::default(),
            refilled_logs: BTreeSet::new(),
            is_caught_up: [false; 2],
            to_dialler,
            leaf,
            live: BTreeMap::new(),
            urgent: BTreeSet::new(),
            last_live_logs: [Stream::Evidence, Stream::Evidence, Stream::Flood]
                .map(|stream| get_first_log(site, stream)),
            verdicts: Default::default(),
            is_new_verdict_due: false,
            live_shares: Shares::new(LIVE_WEIGHTS),
            backlog_shares: Shares::new(BACKLOG_WEIGHTS),
            last_classes: [0; 2],
            diverted_logs: BTreeMap::new(),
            backlog: missing,
            deferred: DeferredBacklog::default(),
            duplicate_verdicts: DuplicateVerdicts::default(),
            held_by_peer,
            verdict_relay: VerdictRelay::new(site, covered),
            refill_request: None,
            omitted: Coverage::default(),
            last_backlog_logs: [None; 2],
            urgent_upload: UrgentUpload::default(),
        };
        for chunk in recent_chunks {
            outbound.queue_head(chunk);
        }
        outbound
    }

    pub(super) fn carries_log(&self, log: LogId) -> bool {
        self.purpose.carries_stream(log.stream, self.to_dialler)
            && (self.leaf.as_ref()).is_none_or(|leaf| leaf.includes_log(log))
    }

    /// Whether the peer is a tree neighbour that takes other members' evidence.
    pub fn is_to_holder(&self) -> bool {
        self.purpose == Purpose::Tree && self.leaf.is_none()
    }

    /// Whether this is a gateway's subscription toward the shore.
    pub fn is_satellite_upload(&self) -> bool {
        self.purpose == Purpose::Uplink && !self.to_dialler
    }

    /// Whether the peer refuses entries that no head covers: heads are not deferred in the tree.
    pub fn needs_heads(&self) -> bool {
        self.purpose == Purpose::Tree
    }

    /// Returns the evidence of the backlog, and of the live queue unless that leaves with each flush. A range
    /// may reach beyond the entries of an open chunk.
    pub(super) fn list_unsent_evidence(&self) -> Coverage {
        let live = (self.live.iter().filter(|_| self.is_live_behind))
            .map(|(chunk, pending)| (chunk.log, chunk.get_range_from(pending.offset)));
        (self.backlog.iter().chain(live))
            .filter(|(log, _)| log.stream.is_evidence())
            .collect()
    }

    pub(super) fn has_unsent_part(&self, chunk: ChunkId) -> bool {
        self.live.contains_key(&chunk)
            || (self.backlog.intersect(chunk.log, chunk.get_range_from(0)))
                .next()
                .is_some()
    }

    pub(super) fn get_held_by_peer(&self) -> &Coverage {
        &self.held_by_peer
    }

    /// Adds `positions` to those that the peer holds and this node lacks. Returns whether any is new.
    pub(super) fn extend_held_by_peer(&mut self, positions: &Coverage) -> bool {
        let is_new = !self.held_by_peer.is_superset(positions)
            && is_within_range_limit(&self.held_by_peer, positions);
        if is_new {
            self.held_by_peer.extend(positions.iter());
        }
        is_new
    }

    pub fn count_backlog_entries(&self) -> u64 {
        // Only the last chunk of a log can be open; earlier ones are full.
        let chunks = self.live.iter().zip(self.live.keys().skip(1));
        let full_chunks = chunks.filter(|((chunk, _), next)| chunk.log == next.log);
        self.backlog.count_entries()
            + self.deferred.positions.count_entries()
            + self.duplicate_verdicts.postponed.len() as u64
            + self.verdicts[Priority::Backlog as usize].len() as u64
            + full_chunks
                .map(|((chunk, pending), _)| {
                    u64::from(chunk.log.get_chunk_length() - pending.offset)
                })
                .sum::<u64>()
    }

    /// Whether a storm's verdicts are waiting. They get only what live evidence leaves of the link,
    /// because the shore can decide from that evidence, and other rules need it too.
    pub fn has_storm(&self) -> bool {
        !self.verdicts[Priority::Backlog as usize].is_empty()
    }

    /// Whether the backlog has a storm's verdicts and no evidence. Holding live evidence for a preview
    /// would then give its bandwidth to those verdicts.
    pub(super) fn has_only_storm_backlog(&self) -> bool {
        self.has_storm() && !(self.backlog.iter_logs()).any(|log| log.stream.is_evidence())
    }

    pub fn has_pending(&self, priority: Priority) -> bool {
        !self.verdicts[priority as usize].is_empty()
            || match priority {
                Priority::Live => !self.live.is_empty(),
                Priority::Backlog => {
                    !self.backlog.is_empty()
                        || !self.duplicate_verdicts.postponed.is_empty()
                        || self.verdict_relay.has_pieces()
                }
            }
    }

    /// Returns the channel for a change that arrived with `priority`. On an uplink, it also depends
    /// on whether the change has a recent event time, and on the rate of its rule or log.
    pub fn select_priority(
        &mut self,
        change: &Appended,
        class: ChangeClass,
        is_recent: bool,
        clock_ms: i64,
    ) -> Priority {
        let log = change.chunk.log;
        if self.is_evidence_paused && log.stream.is_evidence() {
            return Priority::Backlog;
        }
        if let Some(filled_ms) = self.diverted_logs.get_mut(&log) {
            if clock_ms - *filled_ms < DIVERSION_MS && self.backlog.get_last_range(log).is_some() {
                if change.offsets.end == log.get_chunk_length() {
                    *filled_ms = clock_ms;
                }
                return if class.has_ranked_fact {
                    class.priority
                } else {
                    Priority::Backlog
                };
            }
            self.diverted_logs.remove(&log);
        }
        match class.verdict {
            _ if self.purpose != Purpose::Uplink => class.priority,
            Some(VerdictClass { is_storm: true, .. }) => Priority::Backlog,
            _ if is_recent => Priority::Live,
            _ => class.priority,
        }
    }

    /// Moves the logs that an uplink cannot carry live to the backlog. Otherwise they would keep
    /// the live channel's window full, and everything else would wait behind that.
    pub fn divert_busy_logs(&mut self, clock_ms: i64) {
        let waiting: Vec<ChunkId> = (self.live.keys())
            .filter(|chunk| chunk.log.stream.is_evidence() && !self.urgent.contains(chunk))
            .copied()
            .collect();
        let logs = waiting.chunk_by(|left, right| left.log == right.log);
        let full_count = waiting.len() - logs.clone().count();
        if self.has_storm() && full_count < MAX_STORM_WAITING_CHUNKS {
            return;
        }
        let limit = if full_count < MAX_TOTAL_WAITING_CHUNKS {
            MAX_WAITING_CHUNKS
        } else {
            1
        };
        for chunk in logs.filter(|chunks| chunks.len() > limit).flatten() {
            // The backlog takes a chunk's end from the store, and always sends its head.
            let last_offset = chunk.log.get_chunk_length() - 1;
            let offset = self.live.remove(chunk).map_or(0, |pending| pending.offset);
            (self.backlog).insert(chunk.log, chunk.get_range_from(offset.min(last_offset)));
            self.diverted_logs.insert(chunk.log, clock_ms);
        }
    }

    /// Moves the entries of the live evidence that the peer has not asked for to the backlog. The heads of
    /// entries that it has still follow.
    pub fn withhold_live_evidence(&mut self, held: &Coverage) {
        self.live.retain(|chunk, pending| {
            let mut unsent = held
                .intersect(chunk.log, chunk.get_range_from(pending.offset))
                .peekable();
            let is_kept = !chunk.log.stream.is_evidence()
                || self.urgent.contains(chunk)
                || unsent.peek().is_none();
            (self.backlog).extend(unsent.filter(|_| !is_kept).map(|range| (chunk.log, range)));
            is_kept
        });
    }

    /// Returns whether this subscription carries `change`, and if so records a log that the peer may not know.
    fn accept_change(&mut self, change: &Appended) -> bool {
        let log = change.chunk.log;
        let range = change.chunk.get_range(change.offsets.clone());
        let is_carried = self.carries_log(log) && !self.held_by_peer.contains_range(log, &range);
        if is_carried && change.is_new_log {
            for logs in &mut self.unknown_logs {
                logs.insert(log);
            }
        }
        is_carried
    }

    /// Queues a change with new entries for the end of the deferral.
    pub(super) fn defer_change(&mut self, change: &Appended) {
        let (log, range) = (
            change.chunk.log,
            change.chunk.get_range(change.offsets.clone()),
        );
        if self.accept_change(change) && !self.omitted.contains_range(log, &range) {
            self.deferred.positions.insert(log, range);
        }
    }

    /// Queues a change. Returns whether this subscription carries it.
    pub fn queue_change(
        &mut self,
        change: &Appended,
        verdict: Option<VerdictClass>,
        priority: Priority,
        clock_ms: i64,
    ) -> bool {
        let log = change.chunk.log;
        let range = change.chunk.get_range(change.offsets.clone());
        if !self.accept_change(change) {
            return false;
        }
        self.deferred.release_chunk(change.chunk, &mut self.backlog);
        if let Some(class) = verdict
            && self.verdicts[priority as usize].push_verdict(class, change.chunk)
        {
            return true;
        }
        let is_live =
            priority == Priority::Live && verdict.is_none() && self.live.len() < MAX_LIVE_CHUNKS;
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
            if self.is_to_holder() && (priority, log.stream) == (Priority::Live, Stream::Evidence) {
                self.unannounced.insert(log, range.clone());
            }
            self.backlog.insert(log, range);
        }
        true
    }

    /// Removes `positions` from the backlog and from the next announcement.
    pub(super) fn cancel_positions(&mut self, positions: &Coverage) {
        self.backlog.subtract(positions);
        self.unannounced.subtract(positions);
    }

    /// Keeps `positions` out of the backlog. Returns false if they exceed the limit.
    pub fn omit_positions(&mut self, positions: &Coverage) -> bool {
        self.backlog.subtract(positions);
        self.deferred.positions.subtract(positions);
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
            if self.carries_log(log) {
                self.backlog
                    .extend(logs.held.intersect(log, range).map(|held| (log, held)));
            }
        }
        self.is_caught_up[Priority::Backlog as usize] = false;
    }

    /// Queues the held `positions` of `site`, which were revoked and are retained now.
    pub(super) fn queue_retained(&mut self, site: SiteId, positions: &Coverage) {
        for (log, range) in positions.iter_site(site) {
            if self.carries_log(log) {
                for logs in &mut self.unknown_logs {
                    logs.insert(log);
                }
                self.backlog.insert(log, range);
            }
        }
    }

    /// Announces and queues `positions` for a gateway, although an uplink does not carry them downward.
    pub(super) fn queue_refill(&mut self, positions: Coverage) {
        self.unknown_logs[Priority::Backlog as usize].extend(positions.iter_logs());
        self.backlog.extend(positions.iter());
        self.refilled_logs.extend(positions.iter_logs());
        self.unannounced = positions;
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
        if self.carries_log(chunk.log) {
            self.queue_live(chunk, chunk.log.get_chunk_length(), true);
        }
    }

    /// Moves what the backlog has of `chunk` to the live channel.
    fn promote_chunk(&mut self, chunk: ChunkId) {
        self.deferred.release_chunk(chunk, &mut self.backlog);
        let range = chunk.get_range_from(0);
        if self.backlog.intersect(chunk.log, range).next().is_some() {
            self.queue_head(chunk);
        }
    }

    /// On an uplink, sends what is pending of `chunk` ahead of other evidence.
    pub fn prioritize_chunk(&mut self, chunk: ChunkId) {
        if !self.is_satellite_upload() || self.urgent.len() >= MAX_LIVE_CHUNKS {
            return;
        }
        self.promote_chunk(chunk);
        if self.live.contains_key(&chunk) && chunk.log.stream.is_evidence() {
            self.urgent.insert(chunk);
        }
    }

    pub fn queue_deferred_head(&mut self, chunk: ChunkId) {
        if self.deferred_heads_ms.contains_key(&chunk) {
            self.queue_head(chunk);
        }
    }

    /// Sends what the peer lacks of `chunk`, with its head, ahead of other evidence.
    pub fn expedite_chunk(&mut self, chunk: ChunkId) {
        self.queue_deferred_head(chunk);
        self.prioritize_chunk(chunk);
    }

    /// Removes what is pending of `chunk`, and returns it with the head and with the entries from
    /// `unacknowledged_offset` on.
    pub fn take_urgent_piece(
        &mut self,
        chunk: ChunkId,
        unacknowledged_offset: Option<u8>,
        logs: &mut LogStore,
    ) -> Option<Piece> {
        self.queue_deferred_head(chunk);
        self.promote_chunk(chunk);
        self.urgent.remove(&chunk);
        let pending_offset = self.live.remove(&chunk).map(|pending| pending.offset);
        let offset = pending_offset
            .into_iter()
            .chain(unacknowledged_offset)
            .min()?;
        let mut piece = logs.read_chunk(chunk, |held| {
            (held.entry_count > 0).then(|| held.build_piece(chunk, offset))
        })?;
        if piece.head.is_some()
            && (self.unknown_logs[Priority::Live as usize].remove(&chunk.log)
                || self.urgent_upload.take_certificate_in_flight(chunk.log))
        {
            piece.certificate =
                (logs.get_origin(chunk.log)).map(|origin| origin.certificate.clone());
        }
        Some(piece)
    }

    pub fn queue_resend(&mut self, chunk: ChunkId, offset: u8) {
        if self
            .purpose
            .carries_stream(chunk.log.stream, self.to_dialler)
            || self.refilled_logs.contains(&chunk.log)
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

    /// Whether live evidence must leave the channel to the preview, whose exchange takes three round trips.
    /// The backlog channel uses what remains of the link.
    pub(super) fn yields_to_preview(&self, link: &Link) -> bool {
        self.is_evidence_paused
            || self.has_preview
                && (self.is_live_behind || self.has_backlog(link))
                && link.exceeds_live_share(PREVIEW_WINDOW_DIVISOR)
    }

    /// Whether the backlog channel of `link` has something to send or in flight.
    pub(super) fn has_backlog(&self, link: &Link) -> bool {
        self.has_pending(Priority::Backlog) || link.count_bytes_in_flight(Priority::Backlog) > 0
    }

    /// Whether verdicts wait for the backlog channel, other than duplicates.
    pub fn has_backlog_verdicts(&self) -> bool {
        !self.verdicts[Priority::Backlog as usize].is_empty()
            || (self.backlog.iter_logs().next()).is_some_and(|log| log.stream.is_verdict())
    }

    /// Removes a postponed verdict if one is due on the channel of `priority`.
    pub fn pop_duplicate_verdict(&mut self, priority: Priority) -> Option<(ChunkId, PendingChunk)> {
        if priority != Priority::Backlog {
            return None;
        }
        let has_other_verdicts = self.has_backlog_verdicts();
        let chunk = self.duplicate_verdicts.pop_due_chunk(has_other_verdicts)?;
        self.last_classes[priority as usize] = 0;
        Some((chunk, PendingChunk::WHOLE))
    }

    /// Removes the next chunk to send. The caller reports its size to [`Self::charge_bytes`].
    pub fn pop_chunk(
        &mut self,
        priority: Priority,
        admission: LiveAdmission,
    ) -> Option<(ChunkId, PendingChunk)> {
        match priority {
            Priority::Live => self.pop_live_chunk(admission),
            Priority::Backlog => self.pop_backlog_chunk(),
        }
    }

    /// Charges the class of the last chunk of `priority`.
    pub fn charge_bytes(&mut self, priority: Priority, byte_count: usize) {
        let class = self.last_classes[priority as usize];
        match priority {
            Priority::Live => self.live_shares.charge_cost(class, byte_count),
            Priority::Backlog => {
                let is_diverted = (self.last_backlog_logs[class])
                    .is_some_and(|log| self.diverted_logs.contains_key(&log));
                let weight = if is_diverted { DIVERTED_WEIGHT } else { 1 };
                (self.backlog_shares).charge_cost(class, byte_count.div_ceil(weight));
            }
        }
    }

    fn pop_live_chunk(&mut self, admission: LiveAdmission) -> Option<(ChunkId, PendingChunk)> {
        let [last_urgent, last_evidence, last_flood] = self.last_live_logs;
        let find_urgent = |start| self.urgent.range(start..).next().copied();
        let find_routine = |start| {
            let first = self
                .live
                .range(start..)
                .next()
                .filter(|_| admission.includes_routine);
            first.map(|(chunk, _)| *chunk)
        };
        let chunks = [
            (self.live.keys().next().copied()).filter(|chunk| !chunk.log.stream.is_evidence()),
            None,
            select_next_chunk(last_urgent, find_urgent).or(self.urgent.first().copied()),
            select_next_chunk(last_evidence, find_routine),
            select_next_chunk(last_flood, find_routine),
        ];
        let verdicts = &mut self.verdicts[Priority::Live as usize];
        let mut is_pending = chunks.map(|chunk| chunk.is_some());
        is_pending[VERDICT_CLASS] = verdicts.has_verdict(admission.includes_storms);
        let class = self.live_shares.select_class(is_pending)?;
        self.last_classes[Priority::Live as usize] = class;
        let Some(chunk) = chunks[class] else {
            return Some((
                verdicts.pop_verdict(admission.includes_storms)?,
                PendingChunk::WHOLE,
            ));
        };
        if let Some(index) = class.checked_sub(URGENT_CLASS) {
            self.last_live_logs[index] = chunk.log;
        }
        self.urgent.remove(&chunk);
        self.live.remove_entry(&chunk)
    }

    /// Within a class, the backlog goes stream by stream, and takes the newest chunk of each log
    /// in turn.
    fn pop_backlog_chunk(&mut self) -> Option<(ChunkId, PendingChunk)> {
        let first_logs = [
            (self.backlog.iter_logs().next()).filter(|log| !log.stream.is_evidence()),
            (self
                .backlog
                .iter_from(get_first_log(self.last_live_logs[0].site, Stream::Evidence)))
            .map(|(log, _)| log)
            .next()
            .filter(|_| !self.is_evidence_paused),
        ];
        let verdicts = &mut self.verdicts[Priority::Backlog as usize];
        let mut is_pending = first_logs.map(|log| log.is_some());
        is_pending[0] |= !verdicts.is_empty();
        let class = self.backlog_shares.select_class(is_pending)?;
        self.last_classes[Priority::Backlog as usize] = class;
        // New verdicts alternate with those that the peer lacked at the subscription.
        self.is_new_verdict_due ^= class == 0;
        let prefers_new_verdict = class == 0 && self.is_new_verdict_due && !verdicts.is_empty();
        let Some(first) = first_logs[class].filter(|_| !prefers_new_verdict) else {
            return Some((verdicts.pop_verdict(true)?, PendingChunk::WHOLE));
        };
        let next = self.last_backlog_logs[class].and_then(|last| {
            self.backlog
                .iter_from(last)
                .map(|(log, _)| log)
                .find(|log| *log != last)
        });
        let log = next
            .filter(|log| log.stream == first.stream)
            .unwrap_or(first);
        self.last_backlog_logs[class] = Some(log);
        let (chunk, offsets) = self.backlog.pop_chunk_of(log)?;
        let offset = offsets.start;
        Some((
            chunk,
            PendingChunk {
                offset,
                with_head: true,
            },
        ))
    }
}
