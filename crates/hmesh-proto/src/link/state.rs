//! The state and timing of one link.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_identity::{Identity, NodeId, SiteId};

use super::delivery_window::DeliveryWindow;
use super::is_dialled;
use super::repeats::Repeats;
use super::urgent::UrgentFlow;
use crate::timing::SATELLITE_ROUND_TRIP_MS;
use crate::wire::{Decoder, Encoder, Message, Packer, Priority, Reach, Sketch, Unpacker};

const STREAM_TIMEOUT_MS: i64 = 10_000;
const SLOWEST_BYTES_PER_MS: i64 = 8;
/// Less than the duration of a mirror's frequent heartbeats.
const ACKNOWLEDGING_MS: i64 = 2400;
/// How long a gateway waits for a reply or an acknowledgement, in addition to one round trip.
const GATEWAY_REPLY_TIMEOUT_MS: i64 = 2 * SATELLITE_ROUND_TRIP_MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkKind {
    Site,
    Shore,
    Satellite,
}

/// The timing and sizes of one kind of link.
pub(super) struct LinkTiming {
    pub(super) dial_timeout_ms: i64,
    /// How long a failed address is passed over.
    pub(super) backoff_ms: i64,
    /// The heartbeat interval and silence timeout while the link carries a subscription.
    pub(super) active_ms: (i64, i64),
    /// The same while it carries none.
    pub(super) standby_ms: (i64, i64),
    /// The average interval between live messages; it bounds the packet rate under any load.
    pub(super) linger_ms: i64,
    /// By [`Priority`].
    pub(super) window_bytes: [u64; 2],
    pub(super) message_bytes: usize,
}

impl LinkKind {
    pub fn get_dial_timeout_ms(self) -> i64 {
        self.get_profile().dial_timeout_ms
    }

    pub(super) fn get_profile(self) -> LinkTiming {
        let terrestrial = LinkTiming {
            dial_timeout_ms: 3000,
            backoff_ms: 300,
            active_ms: (240, 900),
            standby_ms: (4000, 15_000),
            linger_ms: 30,
            window_bytes: [512 << 10, 128 << 10],
            message_bytes: 16 << 10,
        };
        match self {
            LinkKind::Site => terrestrial,
            // At a round trip of 40 ms, this backlog window carries a million feed facts a second.
            LinkKind::Shore => LinkTiming {
                window_bytes: [512 << 10, 768 << 10],
                backoff_ms: 2000,
                standby_ms: (1500, 5000),
                linger_ms: 80,
                ..terrestrial
            },
            // The window is five bandwidth-delay products at 512 kbit/s, so that the stall behind
            // a lost packet does not idle the link. A message is of use only once it is complete,
            // which takes 130 ms at 64 kbit/s.
            LinkKind::Satellite => LinkTiming {
                dial_timeout_ms: 5000,
                backoff_ms: 15_000,
                active_ms: (1500, 5000),
                standby_ms: (10_000, 35_000),
                linger_ms: 300,
                window_bytes: [256 << 10; 2],
                message_bytes: 1 << 10,
            },
        }
    }
}

/// Whether a message waits for a link's pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Routine,
    /// An urgent fact or a head. It skips the pace.
    Urgent,
    /// A verdict, or something that a peer waits for.
    Immediate,
}

/// One direction and priority of a link.
#[derive(Default)]
pub struct Flow {
    pub encoder: Encoder,
    pub decoder: Decoder,
    pub(super) packer: Option<Box<Packer>>,
    pub(super) unpacker: Option<Box<Unpacker>>,
    pub(super) sent_bytes: u64,
    pub(super) acknowledged_bytes: u64,
    pub(super) received_bytes: u64,
}

impl Flow {
    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn get_acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes
    }
}

pub struct Link {
    pub address: SocketAddr,
    pub kind: LinkKind,
    /// `None` until the handshake completes.
    pub peer: Option<Arc<Identity>>,
    pub opened_ms: i64,
    pub last_received_ms: i64,
    /// The start of the last handshake or ping that has completed.
    pub round_trip_started_ms: Option<i64>,
    pub(super) pinged_ms: Option<i64>,
    pub flows: [Flow; 2],
    /// Whether the peer has sent `AcceptsPacked`.
    pub accepts_packed: bool,
    /// The peer's last `StateHashes::control`, until a transfer is requested.
    pub control_hash: Option<u64>,
    /// Whether a transfer has ended because the peer had no further control record.
    pub has_sent_all_records: bool,
    /// Whether the peer's last `BlocksAwaited` was `Some`.
    pub is_peer_awaiting_blocks: bool,
    /// The peer's last `StateHashes::sites`.
    pub sites_hash: u64,
    /// The sites whose certificates have been sent, so that repeated requests cost nothing.
    pub sent_sites: Vec<SiteId>,
    pub summary_cursor: u64,
    /// The peer keeps no evidence of other origins from before this time.
    pub peer_floor_ms: i64,
    pub announced_floor_ms: i64,
    pub peer_filter: crate::wire::TreeFilter,
    pub announced_filter: crate::wire::TreeFilter,
    /// The peer's last `Servers`.
    pub servers: Vec<(NodeId, SocketAddr)>,
    pub is_peer_exhausted: bool,
    /// Whether the peer has reported that none of the members that it reaches accepts dials.
    pub is_peer_side_closed: bool,
    /// The peer's last `ServerList::lacks_history`.
    pub is_peer_side_incomplete: bool,
    /// `None` until the peer's first `Servers`.
    pub peer_reach: Option<Reach>,
    pub has_peer_console: bool,
    /// Whether this link is closed because a shore node has sent `MirrorSilent` for its peer.
    pub is_reported_silent: bool,
    /// The last `ReachedSites` that the shore end of a satellite link has sent.
    pub reached_sites: Option<Vec<SiteId>>,
    /// A gateway's last `OfferSketch`, until it unsubscribes.
    pub offered_sketch: Option<Sketch>,
    /// Whether the answer to the gateway's `Subscribe` waits for a larger sketch.
    pub is_sketch_requested: bool,
    /// Set on the links that a vessel dials.
    pub(super) delivery_window: Option<DeliveryWindow>,
    /// Since when a satellite link has been silent. Roles treat it as failed until it is heard.
    pub(super) stalled_ms: Option<i64>,
    pub urgent_flow: Option<Box<UrgentFlow>>,
    pub(super) repeats: Option<Box<Repeats>>,
    pub(super) required_ms: i64,
    pub(super) sent_ms: i64,
    pub(super) heartbeat_ms: i64,
    pub(super) received_data_ms: i64,
    pub(super) unacknowledged_bytes: u64,
    pub handshake_ms: i64,
    pub(super) peer_slack_ms: i64,
    /// The factor of its timeouts, which the vessel's end measures.
    pub time_scale: i64,
    /// Since when a reply or an acknowledgement has been due.
    pub(super) awaiting_ms: Option<i64>,
    /// When an acknowledgement last covered new live data.
    pub(super) acknowledged_ms: Option<i64>,
    /// When live data was last acknowledged, or first sent after all earlier data had been.
    pub(super) progress_ms: i64,
    /// When a `Proof` or a `ProofProgress` last arrived.
    pub(super) proof_progress_ms: i64,
    pub(super) paced_until_ms: i64,
    pub(super) flush_ms: Option<i64>,
    pub(super) queued: Vec<Message>,
    /// Received backlog messages with their sizes.
    pub(super) deferred: VecDeque<(Message, usize)>,
    pub(super) deferred_bytes: usize,
}

impl Link {
    pub(super) fn new(address: SocketAddr, kind: LinkKind, clock_ms: i64) -> Link {
        Link {
            address,
            kind,
            peer: None,
            opened_ms: clock_ms,
            last_received_ms: clock_ms,
            round_trip_started_ms: None,
            pinged_ms: None,
            flows: Default::default(),
            control_hash: None,
            has_sent_all_records: false,
            is_peer_awaiting_blocks: false,
            sites_hash: 0,
            sent_sites: Vec::new(),
            summary_cursor: 0,
            peer_floor_ms: i64::MIN,
            announced_floor_ms: i64::MIN,
            peer_filter: Default::default(),
            announced_filter: Default::default(),
            servers: Vec::new(),
            is_peer_exhausted: false,
            is_peer_side_closed: false,
            is_peer_side_incomplete: false,
            peer_reach: None,
            has_peer_console: false,
            is_reported_silent: false,
            reached_sites: None,
            offered_sketch: None,
            is_sketch_requested: false,
            delivery_window: None,
            stalled_ms: None,
            urgent_flow: None,
            repeats: None,
            required_ms: clock_ms,
            sent_ms: clock_ms,
            heartbeat_ms: clock_ms,
            received_data_ms: clock_ms,
            unacknowledged_bytes: 0,
            handshake_ms: 0,
            peer_slack_ms: 0,
            time_scale: 1,
            awaiting_ms: None,
            acknowledged_ms: None,
            progress_ms: clock_ms,
            proof_progress_ms: clock_ms,
            accepts_packed: false,
            paced_until_ms: clock_ms,
            flush_ms: None,
            queued: Vec::new(),
            deferred: VecDeque::new(),
            deferred_bytes: 0,
        }
    }

    /// Whether the peer has reported that it reaches at most half of its site.
    pub fn is_peer_in_minority(&self) -> bool {
        self.peer_reach == Some(Reach::SiteMinority)
    }

    pub fn count_bytes_in_flight(&self, priority: Priority) -> u64 {
        let flow = &self.flows[priority as usize];
        flow.sent_bytes - flow.acknowledged_bytes
    }

    /// Returns how long the bytes in flight on the channel of `priority` take on the slowest link.
    pub fn get_max_transit_ms(&self, priority: Priority) -> i64 {
        self.count_bytes_in_flight(priority) as i64 / SLOWEST_BYTES_PER_MS
    }

    pub fn has_window(&self, priority: Priority) -> bool {
        self.has_window_with_reserve(priority, 0)
    }

    /// Whether a storm's verdicts may use the live channel. They get a quarter of its window, so that
    /// they starve no other subscription or feed of this link, and little waits behind them.
    pub fn has_storm_window(&self) -> bool {
        let window_bytes = self.kind.get_profile().window_bytes[Priority::Live as usize];
        self.count_bytes_in_flight(Priority::Live) < window_bytes / 4
    }

    /// Whether the bytes in flight are fewer than the window and `reserve_bytes`.
    pub fn has_window_with_reserve(&self, priority: Priority, reserve_bytes: u64) -> bool {
        let byte_count = self
            .count_bytes_in_flight(priority)
            .saturating_sub(reserve_bytes);
        // Twice as much backlog keeps the link busy while a lost packet is repaired.
        let factor = if priority == Priority::Live { 1 } else { 2 };
        let window_bytes = self.kind.get_profile().window_bytes[priority as usize];
        byte_count < window_bytes
            && (self.delivery_window.as_ref())
                .is_none_or(|window| byte_count < factor * window.get_window_bytes())
    }

    /// Returns the highest recent rate of a gateway's acknowledged data.
    pub fn get_delivered_bytes_per_second(&self) -> u32 {
        let window = self.delivery_window.as_ref();
        window.map_or(0, |window| window.get_bytes_per_second(self.handshake_ms))
    }

    /// Whether the live data in flight fills over half of a gateway's measured window.
    pub fn is_live_congested(&self) -> bool {
        self.exceeds_live_share(2)
    }

    /// Whether the live data in flight exceeds a gateway's measured window divided by `divisor`.
    pub fn exceeds_live_share(&self, divisor: u64) -> bool {
        (self.delivery_window.as_ref()).is_some_and(|window| {
            divisor * self.count_bytes_in_flight(Priority::Live) > window.get_measured_bytes()
        })
    }

    /// Whether the last flush may have stopped at a window, which may have been smaller then.
    pub(super) fn may_await_window(&self) -> bool {
        !self.has_storm_window()
            || !self.has_window(Priority::Live)
            || self.is_live_congested()
            || !self.has_window(Priority::Backlog)
    }

    /// Returns the size at which a batch is sent as one message.
    pub fn get_message_bytes(&self) -> usize {
        self.kind.get_profile().message_bytes
    }

    pub(super) fn get_linger_ms(&self) -> i64 {
        self.kind.get_profile().linger_ms
    }

    /// Heartbeats can pass while a stream does not, for example on a path that drops large packets.
    pub(super) fn is_stream_blocked(&self, clock_ms: i64) -> bool {
        let pending_bytes = self.count_bytes_in_flight(Priority::Live) as i64;
        pending_bytes > 0
            && clock_ms - self.progress_ms
                > (STREAM_TIMEOUT_MS + pending_bytes / SLOWEST_BYTES_PER_MS) * self.time_scale
    }

    pub(super) fn is_silent(
        &self,
        connection: ConnectionId,
        subscribed_since_ms: Option<i64>,
        clock_ms: i64,
    ) -> bool {
        let profile = self.kind.get_profile();
        if self.peer.is_none() {
            return clock_ms - self.opened_ms > profile.dial_timeout_ms * self.time_scale;
        }
        let Some(subscribed_since_ms) = subscribed_since_ms else {
            return clock_ms - self.last_received_ms > profile.standby_ms.1 * self.time_scale;
        };
        // Satellite heartbeats are too rare for a quick failover, so a gateway also times the
        // acknowledgement of its data.
        let is_gateway = self.kind == LinkKind::Satellite && is_dialled(connection);
        // A mirror that has just received data sends heartbeats unasked.
        let is_acknowledging =
            (self.acknowledged_ms).is_some_and(|time_ms| clock_ms - time_ms < ACKNOWLEDGING_MS);
        let round_trip_ms = if is_acknowledging {
            0
        } else {
            self.handshake_ms
        };
        let is_reply_overdue = self.awaiting_ms.is_some_and(|since_ms| {
            clock_ms - since_ms.max(subscribed_since_ms)
                > round_trip_ms + GATEWAY_REPLY_TIMEOUT_MS * self.time_scale
        });
        clock_ms
            - self
                .last_received_ms
                .max(subscribed_since_ms + self.handshake_ms)
            > profile.active_ms.1 * self.time_scale
            || (is_gateway && is_reply_overdue)
    }
}
