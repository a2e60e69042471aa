//! The one primitive that moves log entries: subscribe with the ranges already covered.
//!
//! A server keeps, per subscription, only the positions that it still has to send, and reads the
//! entries and the latest head when the link has room. So a slow peer costs no buffer, and heads
//! coalesce by themselves. A subscriber's coverage is what its own store holds; no server ever
//! vouches for a range, so none can hide a gap.

mod announcement;
mod backlog_source;
mod deferred_backlog;
mod duplicate_verdicts;
mod early_upload;
mod expected;
mod expired;
mod filter;
mod outbound;
mod partial_expiry;
mod receive;
mod recent;
mod recipients;
mod refill;
mod resumption;
mod send;
mod subscriptions;
mod superseded;
mod urgency;
mod urgent_upload;
mod verdict_queue;
mod verdict_relay;
mod waiting;

use std::collections::{BTreeMap, VecDeque};

use hmesh_api::ConnectionId;
use hmesh_identity::{Role, SiteId, Uplink};

use self::announcement::AnnouncedEvidence;
use self::backlog_source::{BacklogOffer, BacklogSource};
pub use self::early_upload::EarlyUpload;
use self::early_upload::LiveChanges;
pub use self::filter::{find_leaf_filter, select_unneeded_positions};
pub use self::outbound::Outbound;
pub use self::partial_expiry::{
    EXPIRED_STATE_NAME, ExpiredArrivals, review_partial_expiries, send_partial_expiry,
};
use self::recent::RecentChunks;
use self::resumption::build_sketch_answer;
pub use self::send::{ChangeClass, request_heads};
use self::urgency::UrgencyFilter;
use self::verdict_queue::StormDetector;
pub use self::verdict_relay::handle_page_request;
use crate::context::Context;
use crate::detect::replicas::{Replicas, may_hold_site};
use crate::fleet::directory::is_shore_node;
use crate::link::{SubscriptionKey, Urgency, is_dialled};
use crate::log::{
    ANNOTATION_SCOPE, ChunkId, Coverage, RESPONSE_SCOPE, Stream, toggle_vessel_scope,
};
use crate::wire::{Message, Priority, Purpose, SyncMessage};

/// The limit of a coverage that a peer can extend: about 4 MB, and over 100 logs for each node of
/// the largest site.
const MAX_PEER_RANGES: usize = 65_536;
/// How long a subscription outlives its need, so that its replacement can start first.
const LEASE_MS: i64 = 1500;
/// An upload that ends with over a second of its measured rate in flight closes its link, whose queue would compete
/// with the next upload. These bound that amount: the smallest window, and a round trip of a 512 kbit/s link.
const MIN_ABANDONED_BYTES: u64 = 12 << 10;
const MAX_ABANDONED_BYTES: u64 = 48 << 10;
/// Sending this many chunks takes at most 4 s at 64 kbit/s.
const MAX_URGENT_CHUNKS: usize = 32;

/// Whether a peer may extend `coverage` with `positions`.
fn is_within_range_limit(coverage: &Coverage, positions: &Coverage) -> bool {
    coverage.iter().chain(positions.iter()).count() <= MAX_PEER_RANGES
}

/// Logs the start of the subscription `key` for `purpose`, or its end, at the dialling end.
fn log_subscription(context: &Context, key: SubscriptionKey, purpose: Option<Purpose>) {
    if is_dialled(key.1) {
        tracing::debug!(
            site = (context.directory.sites.get(&key.0)).map(|site| &site.config.name),
            peer = context.links.get_peer(key.1).map(|peer| &peer.name),
            ?purpose,
            "a subscription changes"
        );
    }
}

impl Purpose {
    /// Whether `stream` flows toward the dialling end (`to_dialler`) or away from it.
    pub fn carries_stream(self, stream: Stream, to_dialler: bool) -> bool {
        match (self, stream) {
            (_, Stream::Withheld | Stream::Control) => false,
            (Purpose::Annotations | Purpose::Responses, _) => stream == Stream::Annotation,
            (_, Stream::Annotation) => false,
            (Purpose::Tree | Purpose::Mirror, _) => true,
            (Purpose::Handoff, _) => !to_dialler,
            // A vessel may hold the last copy of an alert that was decided ashore.
            (Purpose::Uplink, Stream::Notice) => true,
            // Receipts are logged ashore, so they travel only to the vessel.
            (Purpose::Uplink, _) => to_dialler == (stream == Stream::Settlement),
            (Purpose::Archive, _) => !to_dialler && stream.is_verdict(),
            (Purpose::Verdicts, _) => to_dialler && stream.is_verdict(),
        }
    }

    fn is_mutual(self) -> bool {
        self != Purpose::Verdicts
    }
}

/// A subscription of this process.
pub struct Inbound {
    pub purpose: Purpose,
    pub started_ms: i64,
    /// Whether the server was ready when it finished.
    pub is_server_ready: bool,
    /// What another mirror held at the subscription and is yet to send, if that is much. A gateway
    /// is not asked for it.
    expected: Option<Coverage>,
    /// The unsigned entries that a gateway was told to omit, until its live channel has caught up.
    omitted: Coverage,
    /// What a gateway was told to omit because other mirrors were sending it.
    claimed: Coverage,
    /// Whether the gateway's `Subscribe` is yet to be answered.
    is_answer_deferred: bool,
    /// The hash of this gateway's last `OfferSketch`, and the positions that it described.
    sketched: Option<(u64, Coverage)>,
    offer: BacklogOffer,
    /// What has arrived from others since a gateway was last told what this mirror holds.
    superseded: Coverage,
    /// When a part of `superseded` was last reported during a backlog.
    superseded_report_ms: i64,
    /// Whether `superseded` has a new log or a backlog of another mirror, which the vessel may have lost.
    has_unreported_history: bool,
    /// What the mirror has yet to send, once this gateway has considered a refill on this subscription.
    refill: Option<Coverage>,
    /// Whether the mirror has since named more positions that this gateway lacks.
    is_refill_outdated: bool,
    /// Whether the mirror has answered the last request for a refill.
    is_refill_answered: bool,
    required_ms: i64,
    caught_up: [bool; 2],
}

impl Inbound {
    fn new(purpose: Purpose, clock_ms: i64) -> Self {
        Inbound {
            purpose,
            started_ms: clock_ms,
            is_server_ready: false,
            expected: None,
            omitted: Coverage::default(),
            claimed: Coverage::default(),
            is_answer_deferred: false,
            sketched: None,
            offer: BacklogOffer::default(),
            superseded: Coverage::default(),
            superseded_report_ms: i64::MIN / 2,
            has_unreported_history: false,
            refill: None,
            is_refill_outdated: false,
            is_refill_answered: false,
            required_ms: clock_ms,
            caught_up: [false; 2],
        }
    }

    /// Whether the server has sent the latest chunk of each of its active logs.
    pub fn is_live(&self) -> bool {
        self.caught_up[Priority::Live as usize]
    }

    /// Whether the reconciliation at `clock_ms` has required this subscription.
    pub fn is_required(&self, clock_ms: i64) -> bool {
        self.required_ms == clock_ms
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up == [true; 2] && self.offer.is_unrestricted()
    }
}

#[derive(Default)]
pub struct Replicator {
    inbound: BTreeMap<SubscriptionKey, Inbound>,
    outbound: BTreeMap<SubscriptionKey, Outbound>,
    recipients: recipients::Recipients,
    /// For each vessel, the mirrors whose backlog its gateway was told to omit.
    backlog_senders: BTreeMap<SiteId, Vec<ConnectionId>>,
    announced: AnnouncedEvidence,
    /// The evidence of this vessel's refill, until all of it has arrived.
    refill_positions: Coverage,
    /// An upper bound of the event times in `refill_positions`, unless release 0.2.1 recorded those.
    refill_newest_ms: Option<i64>,
    /// On a vessel, the evidence that a peer has named as expired. No refill awaits it.
    expired_positions: Coverage,
    backlog_source: BacklogSource,
    urgency_filter: UrgencyFilter,
    storms: StormDetector,
    /// The size of sketch that a mirror has asked for, until one has answered.
    requested_cell_count: usize,
    /// The latest chunks with an urgent contribution. A new uplink sends what the mirror lacks of
    /// them first.
    urgent_chunks: VecDeque<ChunkId>,

    /// Whether the vessel has used its daily budget.
    is_evidence_paused: bool,
    recent_chunks: RecentChunks,
    live_changes: LiveChanges,
    other_uplinks: deferred_backlog::OtherUplinks,
    resend_requests: BTreeMap<(ChunkId, ConnectionId), receive::ResendRequest>,
}

impl Replicator {
    /// Whether the subscriber of `key` has acknowledged its whole backlog.
    pub fn has_delivered_backlog(&self, context: &Context, key: SubscriptionKey) -> bool {
        (self.get_outbound(&key)).is_some_and(|outbound| !outbound.has_pending(Priority::Backlog))
            && (context.links.get(key.1))
                .is_some_and(|link| link.count_bytes_in_flight(Priority::Backlog) == 0)
    }

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        self.inbound.retain(|key, _| key.1 != connection);
        self.outbound.retain(|key, _| key.1 != connection);
        self.recipients.remove_link(connection);
    }

    pub fn record_urgent_chunk(&mut self, chunk: ChunkId) {
        if !self.urgent_chunks.contains(&chunk) {
            self.urgent_chunks.push_front(chunk);
            self.urgent_chunks.truncate(MAX_URGENT_CHUNKS);
        }
    }

    /// Keeps or starts a subscription on a dialled link.
    pub fn require_subscription(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        purpose: Purpose,
    ) {
        context.links.keep_link(key.1);
        match self.inbound.get_mut(&key) {
            Some(inbound) if inbound.purpose == purpose => inbound.required_ms = context.clock_ms,
            _ => self.start_subscription(context, key, purpose),
        }
    }

    pub fn start_subscription(
        &mut self,
        context: &mut Context,
        (site, connection): SubscriptionKey,
        purpose: Purpose,
    ) {
        let leaf =
            (self.outbound.get(&(site, connection))).and_then(|outbound| outbound.leaf.as_ref());
        let mut covered = context.logs.select_covered(site, |log| {
            purpose.carries_stream(log.stream, is_dialled(connection))
                && leaf.is_none_or(|leaf| leaf.may_hold_log(log))
        });
        log_subscription(context, (site, connection), Some(purpose));
        let mut inbound = Inbound::new(purpose, context.clock_ms);
        let mut answer = None;
        if purpose == Purpose::Tree {
            context.announce_filter(connection);
        }
        if purpose == Purpose::Uplink {
            if !is_dialled(connection) {
                inbound
                    .omitted
                    .extend(context.logs.iter_unsigned_prefixes(site));
                covered.extend(inbound.omitted.iter());
                self.add_expected(site, &mut inbound.claimed);
                covered.extend(inbound.claimed.iter());
                answer = build_sketch_answer(context, (site, connection), &covered);
            } else {
                inbound.sketched = self.send_sketch(context, (site, connection), false);
            }
        }
        self.inbound.insert((site, connection), inbound);
        let message = answer.unwrap_or(SyncMessage::Subscribe { purpose, covered });
        context.links.send(connection, Message::Sync(site, message));
        if purpose == Purpose::Tree && is_dialled(connection) {
            self.send_omissions(context);
        }
    }

    pub fn end_subscription(&mut self, context: &mut Context, key: SubscriptionKey) {
        log_subscription(context, key, None);
        self.inbound.remove(&key);
        let was_upload =
            (self.outbound.remove(&key)).is_some_and(|outbound| outbound.is_satellite_upload());
        let has_long_queue = (context.links.get(key.1)).is_some_and(|link| {
            let limit_bytes = u64::from(link.get_delivered_bytes_per_second())
                .clamp(MIN_ABANDONED_BYTES, MAX_ABANDONED_BYTES);
            link.count_bytes_in_flight(Priority::Live)
                + link.count_bytes_in_flight(Priority::Backlog)
                > limit_bytes
        });
        if was_upload && has_long_queue {
            return context.close_link(key.1, false);
        }
        context
            .links
            .send(key.1, Message::Sync(key.0, SyncMessage::Unsubscribe));
    }

    pub fn expire_subscriptions(&mut self, context: &mut Context, replicas: &Replicas) {
        self.detect_stalled_announcement(context, replicas);
        let expired: Vec<SubscriptionKey> = (self.inbound.iter())
            .filter(|(key, _)| is_dialled(key.1))
            .filter(|(_, inbound)| context.clock_ms - inbound.required_ms > LEASE_MS)
            .map(|(key, _)| *key)
            .collect();
        for key in expired {
            self.end_subscription(context, key);
        }
        self.expire_resend_requests(context);
        self.send_retained_positions(context);
    }

    /// Sends the entries that the subscriptions have left out as revoked, and that are retained now.
    fn send_retained_positions(&mut self, context: &mut Context) {
        let positions = std::mem::take(&mut context.logs.newly_retained);
        for (&(site, connection), outbound) in &mut self.outbound {
            if positions.iter_site(site).next().is_some() {
                outbound.queue_retained(site, &positions);
                context.links.schedule_flush(connection, Urgency::Routine);
            }
        }
    }

    fn may_subscribe(
        &self,
        context: &Context,
        (site, connection): SubscriptionKey,
        purpose: Purpose,
    ) -> bool {
        let Some(peer) = context.links.get_peer(connection) else {
            return false;
        };
        if is_dialled(connection) {
            let inbound = self.inbound.get(&(site, connection));
            return purpose.is_mutual()
                && inbound.is_some_and(|inbound| inbound.purpose == purpose);
        }
        let is_peer_eligible = match purpose {
            Purpose::Tree => {
                peer.role == Role::Node && peer.site == site && context.identity.site == site
            }
            Purpose::Uplink => {
                peer.role == Role::Node && peer.site == site && peer.uplink == Uplink::Satellite
            }
            Purpose::Mirror | Purpose::Handoff => is_shore_node(peer),
            Purpose::Annotations => {
                return site == ANNOTATION_SCOPE
                    && is_shore_node(&context.identity)
                    && (peer.role == Role::Console || context.is_own_site(peer.site));
            }
            Purpose::Responses => {
                let vessel = toggle_vessel_scope(site);
                let is_ashore = peer.role == Role::Console || is_shore_node(peer);
                return site == RESPONSE_SCOPE
                    || may_hold_site(context, vessel) && (is_ashore || peer.site == vessel);
            }
            Purpose::Archive => peer.role == Role::Node && context.is_own_site(peer.site),
            Purpose::Verdicts => peer.role == Role::Console,
        };
        is_peer_eligible && may_hold_site(context, site)
    }

    pub fn handle_sync_message(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
        message: SyncMessage,
    ) {
        let (site, connection) = key;
        match message {
            SyncMessage::Subscribe { purpose, .. }
                if !self.may_subscribe(context, key, purpose) =>
            {
                // On a dialled link, this is the answer to a subscription that has ended since.
                if !is_dialled(connection) {
                    context.reject_link(connection, "subscription_unauthorized");
                }
            }
            SyncMessage::Subscribe { purpose, covered } => {
                let mut outbound = Outbound::new(
                    purpose,
                    !is_dialled(connection),
                    site,
                    &covered,
                    find_leaf_filter(context, connection, purpose, &covered),
                    &context.logs,
                );
                if outbound.is_satellite_upload() {
                    self.restart_refill(key);
                    outbound.head_deferral_ms = context.config.uplink_signature_interval_ms.into();
                    let recent_chunks = &self.recent_chunks;
                    let bytes_per_second =
                        recent_chunks.estimate_upload_rate(&covered, context.clock_ms);
                    context.links.inherit_rate(connection, bytes_per_second);
                    outbound.is_evidence_paused = self.is_evidence_paused;
                    (recent_chunks.iter_live(context.clock_ms))
                        .chain(self.urgent_chunks.iter().copied())
                        .filter(|chunk| {
                            !(self.is_evidence_paused && chunk.log.stream.is_evidence())
                        })
                        .for_each(|chunk| outbound.prioritize_chunk(chunk));
                }
                let is_to_holder = outbound.is_to_holder();
                self.recipients
                    .add_subscription(key, outbound.leaf.as_ref());
                self.outbound.insert(key, outbound);
                context.links.schedule_flush(connection, Urgency::Immediate);
                if !is_dialled(connection) {
                    if !matches!(
                        purpose,
                        Purpose::Annotations | Purpose::Responses | Purpose::Archive
                    ) {
                        replicas.open_replica(context, site);
                    }
                    context.request_reconciliation();
                    if purpose == Purpose::Uplink {
                        self.answer_gateway(context, replicas, key);
                    } else if purpose.is_mutual() {
                        self.start_subscription(context, key, purpose);
                    }
                }
                if purpose.carries_stream(Stream::Evidence, !is_dialled(connection)) {
                    send_partial_expiry(context, key, &covered);
                }
                if purpose == Purpose::Mirror && context.directory.is_vessel(site) {
                    self.expect_backlog(context, key, covered);
                } else if purpose == Purpose::Tree && !is_to_holder {
                    self.apply_filter(context, connection);
                } else if purpose == Purpose::Tree {
                    self.send_refill_positions(context, key);
                    self.queue_missing_positions(context, key, &covered);
                    self.apply_filter(context, connection);
                    let mut missing: Coverage = (covered.iter_site(site))
                        .filter(|(log, _)| log.stream.is_evidence())
                        .collect();
                    context.logs.retain_missing(&mut missing);
                    self.record_backlog_offer(context, key, &missing);
                }
            }
            SyncMessage::Omit(positions) => {
                self.handle_omission(context, key, &positions);
                self.record_mirrored_positions(context, key, positions);
            }
            SyncMessage::Restore(positions) => self.handle_restoration(context, key, &positions),
            SyncMessage::Restored => self.confirm_restoration(key),
            SyncMessage::RequestRefill {
                positions,
                since_ms,
            } => self.handle_refill_request(key, positions, since_ms),
            SyncMessage::RefillFollows(positions, newest_ms) => {
                self.handle_refill_positions(context, key, &positions, newest_ms)
            }
            SyncMessage::Expired(positions) => {
                self.handle_expired_positions(context, key, &positions)
            }
            // `Mesh` routes this, since it also concerns feeds.
            SyncMessage::PartlyExpired(_) => {}
            SyncMessage::EvidenceFollows(positions, newest_ms) => {
                self.handle_announced_positions(context, replicas, key, positions, newest_ms)
            }
            SyncMessage::Unsubscribe => {
                if let Some(link) = context.links.get_mut(connection) {
                    link.offered_sketch = None;
                }
                self.inbound.remove(&key);
                self.outbound.remove(&key);
            }
            SyncMessage::CaughtUp { priority, is_ready } => {
                let Some(inbound) = self.inbound.get_mut(&key) else {
                    return;
                };
                inbound.caught_up[priority as usize] = true;
                inbound.is_server_ready = is_ready;
                if inbound.is_caught_up() {
                    inbound.expected = None;
                }
                let omitted =
                    (priority == Priority::Live).then(|| std::mem::take(&mut inbound.omitted));
                if let Some(omitted) = omitted {
                    self.request_missing_heads(context, key, omitted);
                }
                context.request_reconciliation();
            }
            SyncMessage::Resend { chunk, offset } => {
                if context.logs.holds_chunk(chunk)
                    && chunk.log.site == site
                    && let Some(outbound) = self.outbound.get_mut(&key)
                {
                    outbound.queue_resend(chunk, offset);
                    if self.urgent_chunks.contains(&chunk) || outbound.is_evidence_paused {
                        outbound.prioritize_chunk(chunk);
                    }
                    context.links.schedule_flush(connection, Urgency::Immediate);
                }
            }
            SyncMessage::OfferSketch(sketch) => self.handle_sketch(context, key, sketch),
            SyncMessage::RequestSketch { cell_count } => {
                self.handle_sketch_request(context, key, cell_count)
            }
            SyncMessage::SubscribeBySketch {
                sketch_hash,
                uncovered,
                covered,
            } => self.handle_sketch_answer(context, replicas, key, sketch_hash, uncovered, covered),
            SyncMessage::RequestHeads { chunks, hop_count } => {
                self.handle_head_request(context, replicas, key, chunks, hop_count)
            }
        }
    }
}
