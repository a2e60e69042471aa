//! Turning pending positions into messages.

use hmesh_identity::SiteId;

use super::{Outbound, SubscriptionKey, get_site_keys};
use crate::api::ConnectionId;
use crate::link::{Links, Urgency};
use crate::log::{Appended, ChunkId, LogStore, Piece};
use crate::mesh::Mesh;
use crate::wire::{Message, Priority, Purpose, SyncMessage};

const SCAN_POLL_MS: i64 = 250;
/// From a former mirror, through two mirrors and the holder of the uplink, to the gateway.
const MAX_HEAD_REQUEST_HOPS: u8 = 4;

/// Returns the next piece of `outbound`, or `None` when nothing is pending.
fn take_piece(
    outbound: &mut Outbound,
    priority: Priority,
    is_batch_due: bool,
    logs: &mut LogStore,
) -> Option<Piece> {
    loop {
        let duplicate = outbound.pop_duplicate_verdict(priority);
        let (id, pending) = duplicate.or_else(|| outbound.pop_chunk(priority, is_batch_due))?;
        let expiry_ms = logs.get_retention_start_ms();
        let piece = logs.read_chunk(id, |chunk| {
            (chunk.entry_count > 0
                && (chunk.times.newest_ms >= expiry_ms || id.log.stream.is_verdict()))
            .then(|| chunk.build_piece(id, pending.offset))
        });
        let Some(mut piece) = piece else { continue };
        let may_postpone =
            priority == Priority::Backlog && duplicate.is_none() && outbound.is_satellite_upload();
        if may_postpone && outbound.duplicate_verdicts.postpone_if_duplicate(&piece) {
            continue;
        }
        if piece.head.is_some() && outbound.unknown_logs[priority as usize].remove(&id.log) {
            piece.certificate = logs
                .get_origin(id.log)
                .map(|origin| origin.certificate.clone());
        } else if !pending.with_head {
            piece.head = None;
        }
        if outbound.needs_heads()
            && piece
                .head
                .is_none_or(|head| head.entry_count < piece.offset)
        {
            continue;
        }
        return Some(piece);
    }
}

fn schedule_flush(
    links: &mut Links,
    connection: ConnectionId,
    outbound: &Outbound,
    urgency: Urgency,
) {
    let may_wait = urgency == Urgency::Routine && !outbound.has_pending(Priority::Backlog);
    match outbound.find_next_batch_ms(links.clock_ms) {
        Some(due_ms) if may_wait => links.schedule_flush_at(connection, due_ms),
        _ => links.schedule_flush(connection, urgency),
    }
}

impl Mesh {
    /// Queues a change on every subscription except the one of `source`.
    pub(crate) fn forward_change(
        &mut self,
        change: &Appended,
        source: Option<ConnectionId>,
        priority: Priority,
        urgency: Urgency,
    ) {
        let is_recent = self.record_if_recent(change, priority);
        for ((_, connection), outbound) in self
            .subscriptions
            .outbound
            .range_mut(get_site_keys(change.chunk.log.site))
        {
            if Some(*connection) == source {
                continue;
            }
            let stream = change.chunk.log.stream;
            let priority = outbound.select_priority(stream, priority, is_recent, self.clock_ms);
            if outbound.queue_change(change, priority, self.clock_ms) {
                let granted = outbound.limit_urgency(urgency, self.clock_ms);
                if granted != Urgency::Routine && priority == Priority::Live {
                    outbound.prioritize_chunk(change.chunk);
                }
                if urgency == Urgency::Significant {
                    outbound.queue_eager_head(change.chunk, self.clock_ms);
                }
                schedule_flush(&mut self.links, *connection, outbound, granted);
            }
        }
    }

    /// Sends what the subscriptions on `connection` have pending, as far as the window allows.
    pub(crate) fn flush_subscriptions(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
    ) -> bool {
        let keys: Vec<SubscriptionKey> = self
            .subscriptions
            .outbound
            .keys()
            .filter(|key| key.1 == connection)
            .copied()
            .collect();
        keys.into_iter().fold(false, |has_sent, key| {
            self.flush_subscription(key, priority) | has_sent
        })
    }

    fn flush_subscription(&mut self, key: SubscriptionKey, priority: Priority) -> bool {
        let (site, connection) = key;
        let Some(outbound) = self.subscriptions.outbound.get_mut(&key) else {
            return false;
        };

        // A shore site's backlog only adds a replica, whereas late alerts wait for its scans.
        let mut feeds = self.feeds.values();
        if priority == Priority::Backlog
            && matches!(outbound.purpose, Purpose::Mirror | Purpose::Handoff)
            && outbound.has_pending(priority)
            && !self.directory.is_vessel(site)
            && feeds.any(|feed| feed.is_scan_recent(self.clock_ms))
        {
            self.links
                .schedule_flush_at(connection, self.clock_ms + SCAN_POLL_MS);
            return false;
        }
        let mut has_sent = !outbound.unannounced.is_empty();
        if has_sent {
            let message = SyncMessage::EvidenceFollows(std::mem::take(&mut outbound.unannounced));
            self.links.send(connection, Message::Sync(site, message));
        }
        if !outbound.unannounced_stalled.is_empty() {
            let positions = std::mem::take(&mut outbound.unannounced_stalled);
            let message = SyncMessage::EvidenceStalled(positions);
            self.links.send(connection, Message::Sync(site, message));
            has_sent = true;
        }
        let next_batch_ms = outbound.find_next_batch_ms(self.clock_ms);
        while let Some(link) = self
            .links
            .get_mut(connection)
            .filter(|link| link.has_window(priority))
        {
            let mut batch = Vec::new();
            while batch.len() < link.get_message_bytes()
                && let Some(piece) =
                    take_piece(outbound, priority, next_batch_ms.is_none(), &mut self.logs)
            {
                link.flows[priority as usize]
                    .encoder
                    .put_piece(&piece, &mut batch);
            }
            if batch.is_empty() {
                break;
            }
            self.links
                .send(connection, Message::Pieces(priority, batch.into()));
            has_sent = true;
        }
        if priority == Priority::Live {
            match (next_batch_ms, outbound.has_pending(priority)) {
                (Some(due_ms), true) => self.links.schedule_flush_at(connection, due_ms),
                (None, false) if has_sent => outbound.record_batch(self.clock_ms),
                _ => {}
            }
        }
        if !outbound.has_pending(priority)
            && !std::mem::replace(&mut outbound.is_caught_up[priority as usize], true)
        {
            let caught_up = SyncMessage::CaughtUp {
                priority,
                is_ready: self.membership.is_ready(),
            };
            self.links.send(connection, Message::Sync(site, caught_up));
            if outbound.purpose == Purpose::Control && outbound.is_caught_up == [true; 2] {
                self.subscriptions.outbound.remove(&key);
            }
        }
        has_sent
    }

    pub(crate) fn send_due_heads(&mut self) {
        for ((_, connection), outbound) in &mut self.subscriptions.outbound {
            if outbound.queue_due_heads(self.clock_ms) {
                schedule_flush(&mut self.links, *connection, outbound, Urgency::Routine);
            }
        }
    }

    /// Asks the gateway of `site` for deferred heads, back along the path of its live evidence.
    pub(crate) fn request_heads(&mut self, site: SiteId, chunks: Vec<ChunkId>, hop_count: u8) {
        let upstream = self
            .holdings
            .get(&site)
            .and_then(|holding| holding.upstream);
        if let Some(connection) = upstream.filter(|_| hop_count < MAX_HEAD_REQUEST_HOPS) {
            let request = SyncMessage::RequestHeads {
                chunks,
                hop_count: hop_count + 1,
            };
            self.links.send(connection, Message::Sync(site, request));
        }
    }

    pub(super) fn handle_head_request(
        &mut self,
        key: SubscriptionKey,
        mut chunks: Vec<ChunkId>,
        hop_count: u8,
    ) {
        let Some(outbound) = self.subscriptions.outbound.get_mut(&key) else {
            return;
        };
        chunks.truncate(crate::verdict::MAX_PROVEN_FACTS);
        if outbound.is_satellite_upload() {
            // A head that is no longer deferred may be stuck behind a lost packet of the same
            // stream, so sending it again would gain nothing.
            for chunk in chunks {
                if outbound.is_head_deferred(chunk) {
                    outbound.queue_head(chunk);
                }
                outbound.prioritize_chunk(chunk);
            }
            self.links.schedule_flush(key.1, Urgency::Immediate);
        } else if outbound.purpose == Purpose::Mirror {
            self.request_heads(key.0, chunks, hop_count);
        }
    }
}
