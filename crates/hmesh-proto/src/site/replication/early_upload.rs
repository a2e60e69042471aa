//! What a gateway sends on a new uplink before the mirror has answered.
//!
//! The answer takes a round trip. Meanwhile the urgent entries of the last seconds, which the failed
//! uplink has probably lost, follow the `Subscribe` (journal/design/uplink-failover.md).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::ConnectionId;

use super::Replicator;
use crate::context::{Context, get_uplink_site_status, is_site_status_fresh};
use crate::fleet::directory::is_vessel_node;
use crate::log::{Appended, ChunkId, LogId, Stream};
use crate::wire::{Message, Priority};

/// From the last entry that a failed mirror has passed on until its replacement.
const LOSS_PERIOD_MS: i64 = 3000;
/// The changes of that period at ten times the reference load.
const MAX_CHANGES: usize = 4096;
/// The subscription repeats the upload. So that is limited to what the failed uplink delivered in
/// [`LOSS_PERIOD_MS`], or to these bytes, which take 1.5 s at 64 kbit/s.
const MIN_BUDGET_BYTES: usize = 12 << 10;

struct Change {
    time_ms: i64,
    chunk: ChunkId,
    offset: u8,
    is_urgent: bool,
}

/// The live changes of this node's vessel within [`LOSS_PERIOD_MS`], the oldest first.
#[derive(Default)]
pub(super) struct LiveChanges(VecDeque<Change>);

impl LiveChanges {
    pub(super) fn record_change(&mut self, context: &Context, change: &Appended, is_urgent: bool) {
        let stream = change.chunk.log.stream;
        if !matches!(stream, Stream::Evidence | Stream::Verdict)
            || !is_vessel_node(&context.identity)
            || !context.membership.is_in_core()
        {
            return;
        }
        self.remove_expired(context.clock_ms);
        self.0.push_back(Change {
            time_ms: context.clock_ms,
            chunk: change.chunk,
            offset: change.offsets.start,
            is_urgent,
        });
    }

    fn remove_expired(&mut self, clock_ms: i64) {
        let expired_count =
            (self.0).partition_point(|change| clock_ms - change.time_ms > LOSS_PERIOD_MS);
        self.0
            .drain(..expired_count.max(self.0.len().saturating_sub(MAX_CHANGES)));
    }
}

/// The progress of one early upload.
pub struct EarlyUpload {
    /// Whether the peer is likely to hold nothing of the vessel, and so needs whole chunks and
    /// their certificates.
    is_peer_empty: bool,
    /// Earlier changes have probably reached the shore.
    since_ms: i64,
    /// The end of what has been sent of each chunk.
    sent_ends: BTreeMap<ChunkId, u8>,
    certified_logs: BTreeSet<LogId>,
    remaining_bytes: usize,
}

impl EarlyUpload {
    /// Starts `connection` at the rate of the failed uplink, since a standby link has measured none.
    pub fn start(
        context: &mut Context,
        connection: ConnectionId,
        is_peer_empty: bool,
        since_ms: i64,
    ) -> Self {
        let bytes_per_second = get_uplink_site_status(context)
            .filter(|(_, time_ms)| is_site_status_fresh(context, *time_ms))
            .map_or(0, |(site_status, _)| site_status.uplink_bytes_per_second);
        (context.links).inherit_rate(connection, bytes_per_second.into());
        Self {
            is_peer_empty,
            since_ms,
            sent_ends: BTreeMap::new(),
            certified_logs: BTreeSet::new(),
            remaining_bytes: MIN_BUDGET_BYTES
                .max(bytes_per_second as usize * LOSS_PERIOD_MS as usize / 1000),
        }
    }

    /// Sends the chunks that have changed urgently, each from its first recent change on.
    pub fn send_changes(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        connection: ConnectionId,
    ) {
        replicator.live_changes.remove_expired(context.clock_ms);
        let changes = &replicator.live_changes.0;
        let first_offsets = BTreeMap::from_iter(
            changes
                .iter()
                .rev()
                .map(|change| (change.chunk, change.offset)),
        );
        let is_lost = |change: &&Change| change.is_urgent && change.time_ms >= self.since_ms;
        for &Change { chunk, offset, .. } in changes.iter().filter(is_lost) {
            let sent_end = self.sent_ends.get(&chunk).copied();
            if self.remaining_bytes == 0 || sent_end.is_some_and(|end| offset < end) {
                continue;
            }
            let start = sent_end.unwrap_or(if self.is_peer_empty {
                0
            } else {
                first_offsets[&chunk]
            });
            let mut piece = (context.logs).read_chunk(chunk, |held| held.build_piece(chunk, start));
            // A log that has just begun is unknown to any mirror.
            let is_log_unknown = self.is_peer_empty || (chunk.index, start) == (0, 0);
            if is_log_unknown && self.certified_logs.insert(chunk.log) {
                piece.certificate =
                    (context.logs.get_origin(chunk.log)).map(|origin| origin.certificate.clone());
            }
            let Some(link) = context.links.get_mut(connection) else {
                return;
            };
            let mut batch = Vec::new();
            link.flows[Priority::Live as usize]
                .encoder
                .put_piece(&piece, &mut batch);
            self.remaining_bytes = self.remaining_bytes.saturating_sub(batch.len());
            let end = piece.offset + piece.entries.iter().count() as u8;
            self.sent_ends
                .insert(chunk, end.max(offset.saturating_add(1)));
            context
                .links
                .send(connection, Message::Pieces(Priority::Live, batch.into()));
        }
    }
}
