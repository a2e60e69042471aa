//! Turning pending positions into messages.

use std::ops::Bound;

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;
use hmesh_verdict::list_repeated_strings;

use super::Replicator;
use super::expired::send_expired_positions;
use super::filter::is_below_floor;
use super::outbound::{LiveAdmission, Outbound};
use super::urgency::MIN_URGENT_LEVEL;
use super::verdict_queue::VerdictClass;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{LinkKind, SubscriptionKey, Urgency, is_dialled};
use crate::log::{Appended, ChunkId, Coverage, LogStore, MAX_EXPIRED_READS, Piece, RESPONSE_SCOPE};
use crate::wire::{Message, Priority, Purpose, SyncMessage};

const SCAN_POLL_MS: i64 = 250;
/// From a former mirror, through two mirrors and the holder of the uplink, to the gateway.
const MAX_HEAD_REQUEST_HOPS: u8 = 4;

/// What determines the channel and the urgency of a change on each subscription.
#[derive(Clone, Copy)]
pub struct ChangeClass {
    /// The channel on which the change arrived.
    pub priority: Priority,
    pub verdict: Option<VerdictClass>,
    /// For the nodes of the log's site.
    pub site_urgency: Urgency,
    /// For other sites, to which a site-local key does not matter.
    pub fleet_urgency: Urgency,
    /// Whether it has a fact that is no part of a flood and may matter to other sites.
    pub has_ranked_fact: bool,
}

/// The expired chunks that one flush has skipped.
#[derive(Default)]
struct SkippedChunks {
    positions: Coverage,
    chunk_count: usize,
}

/// Returns the next piece of `outbound`, or `None` when nothing is pending or `skipped` has
/// [`MAX_EXPIRED_READS`] chunks.
fn take_piece(
    outbound: &mut Outbound,
    priority: Priority,
    admission: LiveAdmission,
    logs: &mut LogStore,
    skipped: &mut SkippedChunks,
) -> Option<Piece> {
    if priority == Priority::Backlog && outbound.verdict_relay.has_pieces() {
        return outbound.verdict_relay.pop_piece();
    }
    while skipped.chunk_count < MAX_EXPIRED_READS {
        let duplicate = outbound.pop_duplicate_verdict(priority);
        let (id, pending) = duplicate.or_else(|| outbound.pop_chunk(priority, admission))?;
        let expiry_ms = logs.get_retention_start_ms();
        // A node would store an expired verdict beside new ones, and so for another retention period.
        let ignores_expiry = id.log.stream.is_verdict()
            && (outbound.purpose == Purpose::Verdicts
                || !logs.history.delivered.contains(id.get_position(0)));
        let (entry_count, piece) = logs.read_chunk(id, |chunk| {
            let is_sent =
                chunk.entry_count > 0 && (chunk.times.newest_ms >= expiry_ms || ignores_expiry);
            (
                chunk.entry_count,
                is_sent.then(|| chunk.build_piece(id, pending.offset)),
            )
        });
        let Some(mut piece) = piece else {
            if entry_count > 0 {
                logs.record_stored_expired(id, entry_count);
                skipped.chunk_count += 1;
                if id.log.stream.is_evidence() {
                    (skipped.positions).insert(id.log, id.get_range(0..entry_count));
                }
            } else if id.log.stream.is_verdict() {
                outbound.verdict_relay.record_deleted(id);
            }
            continue;
        };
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
        if id.log.stream.is_verdict() && outbound.purpose != Purpose::Tree {
            outbound.verdict_relay.record_sent(id);
        }
        return Some(piece);
    }
    None
}

/// Asks the gateway of `site` for deferred heads, back along the path of its live evidence.
pub fn request_heads(
    context: &mut Context,
    replicas: &Replicas,
    site: SiteId,
    chunks: Vec<ChunkId>,
    hop_count: u8,
) {
    let upstream = replicas
        .get_replica(&site)
        .and_then(|replica| replica.upstream);
    if let Some(connection) = upstream.filter(|_| hop_count < MAX_HEAD_REQUEST_HOPS) {
        let request = SyncMessage::RequestHeads {
            chunks,
            hop_count: hop_count + 1,
        };
        context.links.send(connection, Message::Sync(site, request));
    }
}

impl Replicator {
    /// Queues a change on every subscription except the one of `source`.
    pub fn forward_change(
        &mut self,
        context: &mut Context,
        change: &Appended,
        source: Option<ConnectionId>,
        class: ChangeClass,
    ) {
        let ChangeClass {
            priority, verdict, ..
        } = class;
        let is_recent = !verdict.is_some_and(|class| class.is_storm)
            && self.record_if_recent(context, change, priority);
        if priority == Priority::Live {
            let is_urgent = verdict.map_or(class.fleet_urgency == Urgency::Urgent, |_| is_recent);
            self.live_changes.record_change(context, change, is_urgent);
        }
        let is_old = priority == Priority::Backlog || verdict.is_some() && !is_recent;
        for connection in self.recipients.iter_connections(change.chunk.log) {
            let Some(outbound) = self.outbound.get_mut(&(change.chunk.log.site, connection)) else {
                continue;
            };
            if Some(connection) == source
                || !outbound.carries_log(change.chunk.log)
                || priority == Priority::Backlog
                    && outbound.purpose == Purpose::Tree
                    && is_below_floor(context, connection, change.chunk)
            {
                continue;
            }
            if is_old
                && outbound.is_satellite_upload()
                && !change.offsets.is_empty()
                && self.other_uplinks.may_carry(change.chunk.log.origin)
                && outbound.deferred.admit_change(context)
            {
                outbound.defer_change(change);
                continue;
            }
            // The copies of a storm's verdicts must delay no alert.
            let priority = if change.chunk.log.site == RESPONSE_SCOPE
                && (context.links.get(connection))
                    .is_some_and(|link| link.kind == LinkKind::Satellite)
            {
                Priority::Backlog
            } else {
                outbound.select_priority(change, class, is_recent, context.clock_ms)
            };
            let urgency = match outbound.purpose {
                Purpose::Tree => class.site_urgency,
                _ if change.chunk.log.stream.is_evidence()
                    && (context.links.get(connection))
                        .is_some_and(|link| outbound.yields_to_preview(link)) =>
                {
                    Urgency::Routine
                }
                _ => class.fleet_urgency,
            };
            let is_urgent_upload = outbound.is_satellite_upload()
                && priority == Priority::Live
                && match verdict {
                    Some(VerdictClass { level, .. }) => {
                        is_recent
                            && level >= MIN_URGENT_LEVEL
                            && (context.links.get(connection)).is_some_and(|link| {
                                outbound
                                    .urgent_upload
                                    .has_budget(link, true, context.clock_ms)
                            })
                    }
                    None => urgency == Urgency::Urgent,
                };
            let verdict = verdict.filter(|_| !is_urgent_upload);
            if !outbound.queue_change(change, verdict, priority, context.clock_ms) {
                continue;
            }
            if is_urgent_upload {
                outbound.urgent_upload.chunks.insert(change.chunk);
                continue;
            }
            if urgency != Urgency::Routine && priority == Priority::Live {
                outbound.prioritize_chunk(change.chunk);
            }
            if urgency == Urgency::Urgent && priority == Priority::Live {
                outbound.queue_deferred_head(change.chunk);
            }
            context.links.schedule_flush(connection, urgency);
        }
    }

    /// Sends what the subscriptions on `connection` have pending, as far as the window allows.
    pub fn flush_subscriptions(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        priority: Priority,
        is_feed_scanning: bool,
    ) -> bool {
        // A holder has many subscriptions, but to few sites.
        let (mut has_sent, mut next_key) = (false, self.outbound.keys().next().copied());
        while let Some((site, _)) = next_key {
            has_sent |=
                self.flush_subscription(context, (site, connection), priority, is_feed_scanning);
            let later = (
                Bound::Excluded((site, ConnectionId(u64::MAX))),
                Bound::Unbounded,
            );
            next_key = self.outbound.range(later).next().map(|(key, _)| *key);
        }
        has_sent
    }

    fn flush_subscription(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        priority: Priority,
        is_feed_scanning: bool,
    ) -> bool {
        let (site, connection) = key;
        let Some(outbound) = self.outbound.get_mut(&key) else {
            return false;
        };

        // A shore site's backlog only adds a replica, whereas late alerts wait for its scans.
        if priority == Priority::Backlog
            && matches!(outbound.purpose, Purpose::Mirror | Purpose::Handoff)
            && outbound.has_pending(priority)
            && !context.directory.is_vessel(site)
            && is_feed_scanning
        {
            context
                .links
                .schedule_flush_at(connection, context.clock_ms + SCAN_POLL_MS);
            return false;
        }
        let mut has_sent = !outbound.unannounced.is_empty();
        if has_sent {
            let positions = std::mem::take(&mut outbound.unannounced);
            let message = self.announced.build_message(context, site, positions);
            context.links.send(connection, Message::Sync(site, message));
        }
        if outbound.is_evidence_paused {
            outbound.withhold_live_evidence(&context.logs.held);
        }
        let mut skipped = SkippedChunks::default();
        while let Some(link) = context
            .links
            .get_mut(connection)
            .filter(|link| link.has_window(priority))
        {
            // The transport serves the live channel first, so routine evidence must leave room.
            let is_routine_held = priority == Priority::Live
                && outbound.has_backlog(link)
                && (!outbound.has_storm() && link.is_live_congested()
                    || !outbound.is_evidence_paused
                        && !outbound.has_only_storm_backlog()
                        && outbound.yields_to_preview(link));
            let admission = LiveAdmission {
                includes_routine: !is_routine_held,
                includes_storms: link.has_storm_window(),
            };
            let (mut batch, mut strings) = (Vec::new(), Vec::new());
            while batch.len() < link.get_message_bytes()
                && let Some(piece) = take_piece(
                    outbound,
                    priority,
                    admission,
                    &mut context.logs,
                    &mut skipped,
                )
            {
                if outbound.is_satellite_upload() {
                    outbound.urgent_upload.record_piece(link, priority, &piece);
                }
                if link.accepts_packed && piece.chunk.log.stream.is_verdict() {
                    strings.extend(piece.entries.iter().flat_map(list_repeated_strings));
                }
                let start = batch.len();
                link.flows[priority as usize]
                    .encoder
                    .put_piece(&piece, &mut batch);
                outbound.charge_bytes(priority, batch.len() - start);
            }
            if batch.is_empty() {
                break;
            }
            let message = Message::Pieces(priority, batch.into());
            (context.links).send_with_strings(connection, message, strings);
            has_sent = true;
        }
        if skipped.chunk_count == MAX_EXPIRED_READS {
            (context.links).schedule_flush_at(connection, context.clock_ms + 1);
        }
        // Only the tree and a refill announce their evidence.
        if outbound.purpose == Purpose::Tree
            || outbound.purpose == Purpose::Uplink && !is_dialled(connection)
        {
            send_expired_positions(context, key, skipped.positions);
        }
        if priority == Priority::Live && outbound.is_satellite_upload() {
            outbound.is_live_behind = outbound.has_pending(Priority::Live);
            outbound.divert_busy_logs(context.clock_ms);
        }
        if !outbound.has_pending(priority)
            && !std::mem::replace(&mut outbound.is_caught_up[priority as usize], true)
        {
            let is_ready = match outbound.purpose {
                Purpose::Responses => !context.directory.awaits_shore_blocks,
                _ => context.membership.is_ready(),
            };
            let caught_up = SyncMessage::CaughtUp { priority, is_ready };
            context
                .links
                .send(connection, Message::Sync(site, caught_up));
        }
        has_sent
    }

    pub fn send_due_heads(&mut self, context: &mut Context) {
        for ((_, connection), outbound) in &mut self.outbound {
            // Unsigned entries ashore prove nothing if the vessel loses its disks, so an uplink with
            // spare capacity halves the deferral.
            let has_spare_capacity = outbound.is_satellite_upload()
                && !outbound.has_pending(Priority::Backlog)
                && context.links.time_scale.get_factor() == 1
                && (context.links.get(*connection)).is_some_and(|link| !link.is_live_congested());
            let advance_ms = i64::from(has_spare_capacity) * outbound.head_deferral_ms / 2;
            if outbound.queue_due_heads(context.clock_ms + advance_ms) {
                context.links.schedule_flush(*connection, Urgency::Routine);
            }
        }
    }

    pub(super) fn handle_head_request(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        key: SubscriptionKey,
        mut chunks: Vec<ChunkId>,
        hop_count: u8,
    ) {
        let Some(outbound) = self.outbound.get_mut(&key) else {
            return;
        };
        chunks.truncate(hmesh_verdict::MAX_PROVEN_FACTS);
        if outbound.is_satellite_upload() {
            chunks.retain(|chunk| chunk.log.site == key.0);
            outbound.urgent_upload.chunks.extend(chunks);
        } else if outbound.purpose == Purpose::Mirror {
            request_heads(context, replicas, key.0, chunks, hop_count);
        }
    }

    pub fn count_uplink_backlog(&self) -> u64 {
        let uploads = self
            .outbound
            .values()
            .filter(|outbound| outbound.is_satellite_upload());
        uploads
            .map(|outbound| outbound.count_backlog_entries())
            .sum()
    }
}
