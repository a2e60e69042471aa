//! Connections: dialling, liveness, flow control and pacing.
//!
//! Roles state on every pass which addresses they need ([`Links::require_link`]); a dialled link
//! that nobody needs is closed. Only the dialling end starts subscriptions on a link.

mod deferral;
mod delivery_window;
mod dialling;
mod heartbeat;
mod pacing;
mod packing;
mod ping;
mod repeats;
mod request_window;
mod shares;
mod site_status_cursor;
mod state;
mod time_scale;
mod urgent;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use hmesh_api::{ConnectionId, MAX_MESSAGE_BYTES, NetworkCommand};
use hmesh_correlate::TokenBucket;
use hmesh_identity::{Identity, SiteId};

pub use self::dialling::DialFailure;
pub use self::request_window::RequestWindow;
pub use self::shares::Shares;
pub use self::site_status_cursor::{SiteStatusCursor, TRANSIT_MS};
pub use self::state::{Link, LinkKind, Urgency};
use self::time_scale::TimeScale;
#[cfg(any(test, feature = "fuzzing"))]
pub use self::urgent::UrgentFlow;
use crate::timing::PROGRESS_TIMEOUT_MS;
use crate::wire::{Message, Priority};

/// Several times the links of a delegate in a fleet of 55 sites.
pub const MAX_LINKS: usize = 2048;
const MAX_QUEUED_MESSAGES: usize = 64;
/// The link from a node to itself, on which an owner takes the feeds of the sites that it holds.
pub const LOOPBACK: ConnectionId = ConnectionId(0);

/// Whether this process dialled `connection`.
pub fn is_dialled(connection: ConnectionId) -> bool {
    connection.0.is_multiple_of(2)
}

#[derive(Default)]
pub struct Links {
    pub commands: VecDeque<NetworkCommand>,
    pub clock_ms: i64,
    /// Added to every timeout while this node sees delay.
    pub slack_ms: i64,
    /// How long a received message may have waited behind this node's own work.
    pub saturation_ms: i64,
    /// Measured only on a vessel.
    pub time_scale: TimeScale,
    pub oversized_count: u64,
    /// When a message or the answer to a probe last arrived from outside the site.
    pub wan_received_ms: Option<i64>,
    /// The addresses outside the site to which this process has sent unasked.
    contacted_addresses: BTreeSet<SocketAddr>,
    /// The addresses outside the site whose last dial has failed.
    pub dial_failures: BTreeMap<SocketAddr, DialFailure>,
    /// When a shore node last refused this process because its key is revoked.
    pub shore_rejection_ms: Option<i64>,
    links: BTreeMap<ConnectionId, Link>,
    dialled: BTreeMap<SocketAddr, ConnectionId>,
    backoff_until_ms: BTreeMap<SocketAddr, i64>,
    /// The links that have deferred messages, in the order of their turns.
    deferring: VecDeque<ConnectionId>,
    last_id: u64,
    shore_dials: TokenBucket,
    search_dials: TokenBucket,
    next_flush_ms: Option<i64>,
}

impl Links {
    pub fn open_loopback(&mut self, identity: Arc<Identity>) {
        self.links.entry(LOOPBACK).or_insert_with(|| {
            let address = (std::net::Ipv4Addr::UNSPECIFIED, 0).into();
            Link {
                peer: Some(identity),
                ..Link::new(address, LinkKind::Site, self.clock_ms)
            }
        });
        self.keep_link(LOOPBACK);
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Link> {
        self.links.get(&connection)
    }

    pub fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Link> {
        self.links.get_mut(&connection)
    }

    pub fn get_peer(&self, connection: ConnectionId) -> Option<&Arc<Identity>> {
        self.links.get(&connection)?.peer.as_ref()
    }

    /// Whether `connection` is open, and not a satellite link that has gone silent.
    pub fn is_active(&self, connection: ConnectionId) -> bool {
        self.get(connection)
            .is_some_and(|link| link.stalled_ms.is_none())
    }

    /// Returns a timeout or interval of this vessel's link, given its value for VSAT.
    pub fn scale_delay(&self, delay_ms: i64) -> i64 {
        delay_ms * i64::from(self.time_scale.get_factor())
    }

    pub fn len(&self) -> usize {
        self.links.len()
    }

    /// Returns the highest slack of this node and its peers.
    pub fn find_highest_slack_ms(&self) -> i64 {
        let peer_slacks_ms = self.links.values().map(|link| link.peer_slack_ms);
        peer_slacks_ms.fold(self.slack_ms, i64::max)
    }

    /// Returns when the holder on `connection` will have shown no progress on proofs for too long, if one
    /// has been awaited since `since_ms`.
    pub fn find_proof_timeout_ms(&self, connection: ConnectionId, since_ms: i64) -> i64 {
        let start_ms = self.get(connection).map_or(since_ms, |link| {
            link.proof_progress_ms.max(since_ms) + self.slack_ms.max(link.peer_slack_ms)
        });
        start_ms + PROGRESS_TIMEOUT_MS
    }

    /// Returns the established links that satisfy `predicate`.
    pub fn find_links(&self, predicate: impl Fn(&Link, &Identity) -> bool) -> Vec<ConnectionId> {
        let is_selected =
            |link: &Link| link.peer.as_ref().is_some_and(|peer| predicate(link, peer));
        self.links
            .iter()
            .filter(|(_, link)| is_selected(link))
            .map(|(connection, _)| *connection)
            .collect()
    }

    /// Sends `message` on a connection that is about to be closed, and need not be a link.
    pub fn send_last(&mut self, connection: ConnectionId, message: &Message) {
        self.commands.push_back(NetworkCommand::Send {
            connection,
            channel: message.get_channel(),
            payload: message.encode(),
        });
    }

    /// Whether a message that is sent on `connection` now is kept until the handshake, if that has yet to end.
    pub fn has_queue_room(&self, connection: ConnectionId) -> bool {
        (self.links.get(&connection)).is_some_and(|link| link.queued.len() < MAX_QUEUED_MESSAGES)
    }

    pub fn send(&mut self, connection: ConnectionId, message: Message) {
        self.send_with_strings(connection, message, Vec::new())
    }

    /// Like [`Self::send`], for a batch whose verdicts have the [`hmesh_verdict::list_repeated_strings`] `strings`.
    pub fn send_with_strings(
        &mut self,
        connection: ConnectionId,
        message: Message,
        strings: Vec<Vec<u8>>,
    ) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        if link.peer.is_none() {
            link.queued.truncate(MAX_QUEUED_MESSAGES);
            link.queued.push(message);
            return;
        }
        let payload = message.encode();
        if payload.len() > MAX_MESSAGE_BYTES {
            self.oversized_count += 1;
            return;
        }
        let payload = link.pack_payload((&message, payload), strings);
        if let Some(priority) = message.get_priority() {
            if link.count_bytes_in_flight(Priority::Live) == 0 {
                link.progress_ms = self.clock_ms;
            }
            link.flows[priority as usize].sent_bytes += payload.len() as u64;
        }
        if matches!(
            message,
            Message::Pieces(..)
                | Message::PreviewReply(..)
                | Message::Sync(..)
                | Message::Urgent { .. }
        ) {
            link.awaiting_ms.get_or_insert(self.clock_ms);
        }
        link.sent_ms = self.clock_ms;
        self.schedule_repeat(connection, &message, &payload);
        self.commands.push_back(NetworkCommand::Send {
            connection,
            channel: message.get_channel(),
            payload,
        });
    }
}

/// Identifies a subscription or a feed.
pub type SubscriptionKey = (SiteId, ConnectionId);

/// Returns the keys of all subscriptions to `site`.
pub fn get_site_keys(site: SiteId) -> RangeInclusive<SubscriptionKey> {
    (site, ConnectionId(0))..=(site, ConnectionId(u64::MAX))
}
