//! The state and timing of one link.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_identity::{Identity, NodeId, SiteId};

use super::delivery_window::DeliveryWindow;
use super::is_dialled;
use crate::api::ConnectionId;
use crate::wire::{Decoder, Encoder, Message, Priority};

const STREAM_TIMEOUT_MS: i64 = 10_000;
/// A heal changes the tree several times, and each change discards a window on most links.
const PERIPHERAL_BACKLOG_WINDOW_BYTES: u64 = 32 << 10;
const SLOWEST_BYTES_PER_MS: i64 = 8;
/// How long a gateway waits for a reply or an acknowledgement, in addition to one round trip.
const GATEWAY_REPLY_TIMEOUT_MS: i64 = 1400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkKind {
    Site,
    Shore,
    Satellite,
}

/// The timing and sizes of one kind of link.
pub(super) struct Profile {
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
    pub(super) fn get_profile(self) -> Profile {
        let terrestrial = Profile {
            dial_timeout_ms: 3000,
            backoff_ms: 300,
            active_ms: (240, 900),
            standby_ms: (4000, 15_000),
            linger_ms: 100,
            window_bytes: [512 << 10, 128 << 10],
            message_bytes: 16 << 10,
        };
        match self {
            LinkKind::Site => terrestrial,
            LinkKind::Shore => Profile {
                backoff_ms: 2000,
                standby_ms: (1500, 5000),
                linger_ms: 150,
                ..terrestrial
            },
            // The window is five bandwidth-delay products at 512 kbit/s, so that the stall behind
            // a lost packet does not idle the link. A message is of use only once it is complete,
            // which takes 130 ms at 64 kbit/s.
            LinkKind::Satellite => Profile {
                dial_timeout_ms: 5000,
                backoff_ms: 15_000,
                active_ms: (1500, 5000),
                standby_ms: (10_000, 35_000),
                linger_ms: 200,
                window_bytes: [256 << 10; 2],
                message_bytes: 1 << 10,
            },
        }
    }
}

/// How far a message may run ahead of a link's pace. Later messages repay the advance, so urgency
/// lowers latency without raising the average packet rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Routine = 0,
    /// A contribution that is a large share of its threshold.
    Significant = 4,
    /// A verdict, or something that a peer waits for.
    Immediate = 32,
}

/// One direction and priority of a link.
#[derive(Default)]
pub struct Flow {
    pub encoder: Encoder,
    pub decoder: Decoder,
    pub(super) sent_bytes: u64,
    pub(super) acknowledged_bytes: u64,
    pub(super) received_bytes: u64,
}

pub struct Link {
    pub address: SocketAddr,
    pub kind: LinkKind,
    /// `None` until the handshake completes.
    pub peer: Option<Arc<Identity>>,
    pub opened_ms: i64,
    pub last_received_ms: i64,
    pub flows: [Flow; 2],
    /// The peer's last `Digests::control`, until a transfer is requested.
    pub control_digest: Option<u64>,
    /// The peer's last `Digests::sites`.
    pub sites_digest: u64,
    /// The sites whose certificates have been sent, so that repeated requests cost nothing.
    pub sent_sites: Vec<SiteId>,
    pub summary_cursor: u64,
    /// Doubles the linger and reduces the backlog window. Set on tree links outside the site's core.
    pub is_peripheral: bool,
    /// The peer's last `Delegates`.
    pub delegates: Vec<(NodeId, SocketAddr)>,
    /// A gateway's `OfferDigests`, until its `Subscribe` is answered.
    pub offered_digests: Option<Vec<[u8; 8]>>,
    /// Set on the links that a vessel dials.
    pub(super) delivery_window: Option<DeliveryWindow>,
    /// Since when a satellite link has been silent. Roles treat it as failed until it is heard.
    pub(super) stalled_ms: Option<i64>,
    pub(super) required_ms: i64,
    pub(super) sent_ms: i64,
    pub(super) heartbeat_ms: i64,
    pub(super) received_data_ms: i64,
    pub(super) unacknowledged_bytes: u64,
    pub(super) handshake_ms: i64,
    pub(super) peer_slack_ms: i64,
    /// Since when a reply or an acknowledgement has been due.
    pub(super) awaiting_ms: Option<i64>,
    /// When live data was last acknowledged, or first sent after all earlier data had been.
    pub(super) progress_ms: i64,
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
            flows: Default::default(),
            control_digest: None,
            sites_digest: 0,
            sent_sites: Vec::new(),
            summary_cursor: 0,
            is_peripheral: false,
            delegates: Vec::new(),
            offered_digests: None,
            delivery_window: None,
            stalled_ms: None,
            required_ms: clock_ms,
            sent_ms: clock_ms,
            heartbeat_ms: clock_ms,
            received_data_ms: clock_ms,
            unacknowledged_bytes: 0,
            handshake_ms: 0,
            peer_slack_ms: 0,
            awaiting_ms: None,
            progress_ms: clock_ms,
            paced_until_ms: clock_ms,
            flush_ms: None,
            queued: Vec::new(),
            deferred: VecDeque::new(),
            deferred_bytes: 0,
        }
    }

    pub fn count_bytes_in_flight(&self, priority: Priority) -> u64 {
        let flow = &self.flows[priority as usize];
        flow.sent_bytes - flow.acknowledged_bytes
    }

    pub fn has_window(&self, priority: Priority) -> bool {
        let byte_count = self.count_bytes_in_flight(priority);
        // Twice as much backlog keeps the link busy while a lost packet is repaired.
        let factor = if priority == Priority::Live { 1 } else { 2 };
        let window_bytes = match priority {
            Priority::Backlog if self.is_peripheral => PERIPHERAL_BACKLOG_WINDOW_BYTES,
            _ => self.kind.get_profile().window_bytes[priority as usize],
        };
        byte_count < window_bytes
            && (self.delivery_window.as_ref())
                .is_none_or(|window| byte_count < factor * window.get_window_bytes())
    }

    /// Whether the live data in flight fills over half of a gateway's measured window.
    pub fn is_live_congested(&self) -> bool {
        (self.delivery_window.as_ref()).is_some_and(|window| {
            2 * self.count_bytes_in_flight(Priority::Live) > window.get_measured_bytes()
        })
    }

    /// Whether the last flush may have stopped at a window, which may have been smaller then.
    pub(super) fn may_await_window(&self) -> bool {
        !self.has_window(Priority::Live)
            || !self.has_window(Priority::Backlog)
            || self.kind == LinkKind::Site
                && self.count_bytes_in_flight(Priority::Backlog) >= PERIPHERAL_BACKLOG_WINDOW_BYTES
    }

    /// Returns the size at which a batch is sent as one message.
    pub fn get_message_bytes(&self) -> usize {
        self.kind.get_profile().message_bytes
    }

    pub(super) fn get_linger_ms(&self) -> i64 {
        self.kind.get_profile().linger_ms << u8::from(self.is_peripheral)
    }

    /// Heartbeats can pass while a stream does not, for example on a path that drops large packets.
    pub(super) fn is_stream_blocked(&self, clock_ms: i64) -> bool {
        let pending_bytes = self.count_bytes_in_flight(Priority::Live) as i64;
        pending_bytes > 0
            && clock_ms - self.progress_ms
                > STREAM_TIMEOUT_MS + pending_bytes / SLOWEST_BYTES_PER_MS
    }

    pub(super) fn is_silent(
        &self,
        connection: ConnectionId,
        subscribed_since_ms: Option<i64>,
        clock_ms: i64,
    ) -> bool {
        let profile = self.kind.get_profile();
        if self.peer.is_none() {
            return clock_ms - self.opened_ms > profile.dial_timeout_ms;
        }
        let Some(subscribed_since_ms) = subscribed_since_ms else {
            return clock_ms - self.last_received_ms > profile.standby_ms.1;
        };
        // Satellite heartbeats are too rare for a quick failover, so a gateway also times the
        // acknowledgement of its data.
        let is_gateway = self.kind == LinkKind::Satellite && is_dialled(connection);
        let is_reply_overdue = self.awaiting_ms.is_some_and(|since_ms| {
            clock_ms - since_ms.max(subscribed_since_ms)
                > self.handshake_ms + GATEWAY_REPLY_TIMEOUT_MS
        });
        clock_ms
            - self
                .last_received_ms
                .max(subscribed_since_ms + self.handshake_ms)
            > profile.active_ms.1
            || (is_gateway && is_reply_overdue)
    }
}
