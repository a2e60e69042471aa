//! The one primitive that moves log entries: subscribe with the ranges already covered.
//!
//! A server keeps, per subscription, only the positions that it still has to send, and reads the
//! entries and the latest head when the link has room. So a slow peer costs no buffer, and heads
//! coalesce by themselves. A subscriber's coverage is what its own store holds; no server ever
//! vouches for a range, so none can hide a gap.

mod announcement;
mod backlog_source;
mod change;
mod digests;
mod duplicate_verdicts;
mod expected;
mod hot_keys;
mod outbound;
mod receive;
mod recent;
mod send;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hmesh_identity::{Role, SiteId, Uplink};

use self::announcement::AnnouncedEvidence;
use self::backlog_source::{BacklogOffer, BacklogSource};
use self::hot_keys::HotKeys;
pub use self::outbound::Outbound;
pub use self::receive::get_retention_time;
use self::recent::RecentChunks;
use crate::api::ConnectionId;
use crate::link::{Urgency, is_dialled};
use crate::log::{ChunkId, Coverage, FLEET_SCOPE, Stream};
use crate::mesh::Mesh;
use crate::wire::{Message, Priority, Purpose, SyncMessage};

/// The limit of a coverage that a peer can extend: about 4 MB, and over 100 logs for each node of
/// the largest site.
const MAX_PEER_RANGES: usize = 65_536;
/// How long a subscription outlives its need, so that its replacement can start first.
const LEASE_MS: i64 = 1500;

/// Whether a peer may extend `coverage` with `positions`.
fn is_within_range_limit(coverage: &Coverage, positions: &Coverage) -> bool {
    coverage.iter().chain(positions.iter()).count() <= MAX_PEER_RANGES
}

impl Purpose {
    /// Whether `stream` flows toward the dialling end (`to_dialler`) or away from it.
    pub fn carries_stream(self, stream: Stream, to_dialler: bool) -> bool {
        match (self, stream) {
            (_, Stream::Withheld) => false,
            (Purpose::Control, _) | (_, Stream::Control) => {
                self == Purpose::Control && stream == Stream::Control
            }
            (Purpose::Tree | Purpose::Mirror, _) => true,
            (Purpose::Handoff, _) => !to_dialler,
            // A vessel may hold the last copy of an alert that was decided ashore.
            (Purpose::Uplink, Stream::Notice) => true,
            // Settlements never travel ashore: if the shore lost them, it also lost the evidence,
            // and must evaluate that again.
            (Purpose::Uplink, _) => to_dialler == (stream == Stream::Settlement),
            (Purpose::Verdicts, _) => to_dialler && stream.is_verdict(),
        }
    }

    fn is_mutual(self) -> bool {
        !matches!(self, Purpose::Verdicts | Purpose::Control)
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
    offer: BacklogOffer,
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
            offer: BacklogOffer::default(),
            required_ms: clock_ms,
            caught_up: [false; 2],
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up == [true; 2] && self.offer.is_unrestricted()
    }
}

/// Identifies a subscription or a feed.
pub type SubscriptionKey = (SiteId, ConnectionId);

/// Returns the keys of all subscriptions to `site`.
pub fn get_site_keys(site: SiteId) -> RangeInclusive<SubscriptionKey> {
    (site, ConnectionId(0))..=(site, ConnectionId(u64::MAX))
}

#[derive(Default)]
pub struct Subscriptions {
    pub inbound: BTreeMap<SubscriptionKey, Inbound>,
    pub outbound: BTreeMap<SubscriptionKey, Outbound>,
    /// For each vessel, the mirrors whose backlog its gateway was told to omit.
    backlog_senders: BTreeMap<SiteId, Vec<ConnectionId>>,
    announced: AnnouncedEvidence,
    backlog_source: BacklogSource,
    hot_keys: HotKeys,
    recent_chunks: RecentChunks,
    /// When each chunk was last asked for again.
    resends_ms: BTreeMap<(ChunkId, ConnectionId), i64>,
}

impl Subscriptions {
    /// Returns the connections on which this process subscribes to `site` for `purpose`.
    pub fn find_inbound(&self, site: SiteId, purpose: Purpose) -> Vec<ConnectionId> {
        let subscriptions = self.inbound.range(get_site_keys(site));
        subscriptions
            .filter(|(_, inbound)| inbound.purpose == purpose)
            .map(|(key, _)| key.1)
            .collect()
    }
}

impl Mesh {
    /// Keeps or starts a subscription on a dialled link.
    pub(crate) fn require_subscription(&mut self, key: SubscriptionKey, purpose: Purpose) {
        self.links.keep_link(key.1);
        match self.subscriptions.inbound.get_mut(&key) {
            Some(inbound) if inbound.purpose == purpose => inbound.required_ms = self.clock_ms,
            _ => self.start_subscription(key, purpose),
        }
    }

    pub(crate) fn start_subscription(
        &mut self,
        (site, connection): SubscriptionKey,
        purpose: Purpose,
    ) {
        let mut covered = self.logs.select_covered(site, |log| {
            purpose.carries_stream(log.stream, is_dialled(connection))
        });
        self.replay_release_requests((site, connection), purpose);
        let mut inbound = Inbound::new(purpose, self.clock_ms);
        let mut answer = None;
        if purpose == Purpose::Uplink {
            if !is_dialled(connection) {
                inbound
                    .omitted
                    .extend(self.logs.iter_unsigned_prefixes(site));
                covered.extend(inbound.omitted.iter());
                self.subscriptions.add_expected(site, &mut inbound.claimed);
                covered.extend(inbound.claimed.iter());
                answer = self.build_digest_answer((site, connection), &covered);
            } else if let Some(offer) = self.build_digest_offer((site, connection)) {
                self.links.send(connection, Message::Sync(site, offer));
            }
        }
        self.subscriptions
            .inbound
            .insert((site, connection), inbound);
        let message = answer.unwrap_or(SyncMessage::Subscribe { purpose, covered });
        self.links.send(connection, Message::Sync(site, message));
        if purpose == Purpose::Tree && is_dialled(connection) {
            self.send_omissions();
        }
    }

    pub(crate) fn end_subscription(&mut self, key: SubscriptionKey) {
        self.subscriptions.inbound.remove(&key);
        self.subscriptions.outbound.remove(&key);
        self.links
            .send(key.1, Message::Sync(key.0, SyncMessage::Unsubscribe));
    }

    pub(crate) fn expire_subscriptions(&mut self) {
        self.expire_announced_positions();
        let expired: Vec<SubscriptionKey> = (self.subscriptions.inbound.iter())
            .filter(|(key, inbound)| is_dialled(key.1) && inbound.purpose != Purpose::Control)
            .filter(|(_, inbound)| self.clock_ms - inbound.required_ms > LEASE_MS)
            .map(|(key, _)| *key)
            .collect();
        for key in expired {
            self.end_subscription(key);
        }
        self.subscriptions
            .resends_ms
            .retain(|_, time_ms| self.clock_ms - *time_ms < receive::RESEND_INTERVAL_MS);
    }

    fn may_subscribe(&self, (site, connection): SubscriptionKey, purpose: Purpose) -> bool {
        let Some(peer) = self.links.get_peer(connection) else {
            return false;
        };
        if purpose == Purpose::Control {
            return site == FLEET_SCOPE;
        }
        if is_dialled(connection) {
            let inbound = self.subscriptions.inbound.get(&(site, connection));
            return purpose.is_mutual()
                && inbound.is_some_and(|inbound| inbound.purpose == purpose);
        }
        let is_peer_eligible = match purpose {
            Purpose::Tree => {
                peer.role == Role::Node && peer.site == site && self.identity.site == site
            }
            Purpose::Uplink => {
                peer.role == Role::Node && peer.site == site && peer.uplink == Uplink::Satellite
            }
            Purpose::Mirror | Purpose::Handoff => crate::fleet::is_shore_node(peer),
            Purpose::Verdicts | Purpose::Control => peer.role == Role::Console,
        };
        is_peer_eligible && self.may_hold_site(site)
    }

    pub(crate) fn handle_sync_message(&mut self, key: SubscriptionKey, message: SyncMessage) {
        let (site, connection) = key;
        match message {
            SyncMessage::Subscribe { purpose, .. } if !self.may_subscribe(key, purpose) => {
                // On a dialled link, this is the answer to a subscription that has ended since.
                if !is_dialled(connection) {
                    self.reject_link(connection, "subscription_unauthorized");
                }
            }
            SyncMessage::Subscribe { purpose, covered } => {
                let mut outbound =
                    Outbound::new(purpose, !is_dialled(connection), site, &covered, &self.logs);
                if outbound.is_satellite_upload() {
                    outbound.head_deferral_ms = self.config.uplink_signature_interval_ms.into();
                    let recent_chunks = &self.subscriptions.recent_chunks;
                    let bytes_per_second =
                        recent_chunks.estimate_upload_rate(&covered, self.clock_ms);
                    self.links.inherit_rate(connection, bytes_per_second);
                    for chunk in recent_chunks.iter_live(self.clock_ms) {
                        outbound.prioritize_chunk(chunk);
                    }
                    for chunk in &self.gateway.urgent_chunks {
                        outbound.prioritize_chunk(*chunk);
                    }
                }
                self.subscriptions.outbound.insert(key, outbound);
                self.links.schedule_flush(connection, Urgency::Immediate);
                if !is_dialled(connection) && purpose != Purpose::Control {
                    self.open_holding(site);
                    self.request_reconciliation();
                    if purpose == Purpose::Uplink {
                        self.answer_gateway(key);
                    } else if purpose.is_mutual() {
                        self.start_subscription(key, purpose);
                    }
                }
                if purpose == Purpose::Mirror && self.directory.is_vessel(site) {
                    self.expect_backlog(key, covered);
                } else if purpose == Purpose::Tree {
                    self.queue_missing_positions(key, &covered);
                    let mut missing: Coverage = (covered.iter_site(site))
                        .filter(|(log, _)| log.stream.is_evidence())
                        .collect();
                    self.logs.retain_missing(&mut missing);
                    self.record_backlog_offer(key, &missing);
                }
            }
            SyncMessage::Omit(positions) => self.handle_omission(key, &positions),
            SyncMessage::Restore(positions) => self.handle_restoration(key, &positions),
            SyncMessage::Restored => self.confirm_restoration(key),
            SyncMessage::EvidenceFollows(positions) => {
                self.handle_announced_positions(key, positions)
            }
            SyncMessage::EvidenceStalled(positions) => {
                self.handle_stalled_positions(key, positions)
            }
            SyncMessage::RequestStalled => self.handle_stalled_request(key),
            SyncMessage::Unsubscribe => {
                self.subscriptions.inbound.remove(&key);
                self.subscriptions.outbound.remove(&key);
            }
            SyncMessage::CaughtUp { priority, is_ready } => {
                let Some(inbound) = self.subscriptions.inbound.get_mut(&key) else {
                    return;
                };
                inbound.caught_up[priority as usize] = true;
                inbound.is_server_ready = is_ready;
                if inbound.is_caught_up() {
                    inbound.expected = None;
                }
                let omitted =
                    (priority == Priority::Live).then(|| std::mem::take(&mut inbound.omitted));
                if inbound.purpose == Purpose::Control && inbound.is_caught_up() {
                    self.subscriptions.inbound.remove(&key);
                }
                if let Some(omitted) = omitted {
                    self.request_missing_heads(key, omitted);
                }
                self.request_reconciliation();
            }
            SyncMessage::Resend { chunk, offset } => {
                if self.logs.holds_chunk(chunk)
                    && chunk.log.site == site
                    && let Some(outbound) = self.subscriptions.outbound.get_mut(&key)
                {
                    outbound.queue_resend(chunk, offset);
                    if self.gateway.urgent_chunks.contains(&chunk) {
                        outbound.prioritize_chunk(chunk);
                    }
                    self.links.schedule_flush(connection, Urgency::Immediate);
                }
            }
            SyncMessage::OfferDigests(digests) => self.handle_digest_offer(key, digests),
            SyncMessage::SubscribeByDigests {
                offer_digest,
                is_equal,
                covered,
            } => self.handle_digest_answer(key, offer_digest, &is_equal, covered),
            SyncMessage::RequestHeads { chunks, hop_count } => {
                self.handle_head_request(key, chunks, hop_count)
            }
        }
    }
}
