//! Connections: dialling, liveness, flow control and pacing.
//!
//! Roles state on every pass which addresses they need ([`Links::require_link`]); a dialled link
//! that nobody needs is closed. Only the dialling end starts subscriptions on a link.

mod deferral;
mod delivery_window;
mod state;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_identity::Identity;

use self::delivery_window::DeliveryWindow;
pub use self::state::{Distance, Link, Urgency};
use crate::api::{ConnectionId, MAX_MESSAGE_BYTES, NetworkCommand, Scope};
use crate::membership::MAX_SLACK_MS;
use crate::token_bucket::{Rate, TokenBucket};
use crate::wire::{Message, Priority};

/// Several times the links of a delegate in a fleet of 55 sites.
pub const MAX_LINKS: usize = 2048;
/// A handshake costs as much CPU as a hundred messages. The burst covers a new delegate's links.
const SHORE_DIAL_RATE: Rate = Rate {
    interval_ms: 100,
    burst: 128,
};
const SEARCH_DIAL_RATE: Rate = Rate {
    interval_ms: 100,
    burst: 64,
};
const RECENT_DIAL_MS: i64 = 350;
const UNUSED_TIMEOUT_MS: i64 = 4000;
/// A receiver acknowledges at once after this many bytes.
const ACKNOWLEDGEMENT_BYTES: u64 = 24 << 10;
/// A gateway keeps the live data of one round trip and this much more in flight, which covers the
/// interval between acknowledgements and lets the window grow (journal/uplink.md).
const LIVE_QUEUE_MS: i64 = 1500;
/// A silent satellite link stays open this long, because replacing all of a vessel's connections
/// after a short cut takes about 15 s of the spare capacity of a 64 kbit/s link.
const STALL_TIMEOUT_MS: i64 = 12_000;
/// A longer handshake was repeated, and so does not measure the round trip.
const MAX_SATELLITE_HANDSHAKE_MS: i64 = 1200;
const STALLED_HEARTBEAT_MS: i64 = 500;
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
    pub oversized_count: u64,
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
                ..Link::new(address, Distance::Site, self.clock_ms)
            }
        });
        self.keep_link(LOOPBACK);
    }

    /// Returns the established link that this process dialled to `address`.
    pub fn find_dialled(&self, address: SocketAddr) -> Option<ConnectionId> {
        self.dialled
            .get(&address)
            .copied()
            .filter(|connection| self.get_peer(*connection).is_some())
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

    pub fn len(&self) -> usize {
        self.links.len()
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

    /// Whether a dial to `address` is young enough to be waited for before another is tried.
    pub fn is_dial_recent(&self, address: SocketAddr) -> bool {
        let link = self
            .dialled
            .get(&address)
            .and_then(|connection| self.links.get(connection));
        link.is_some_and(|link| self.clock_ms - link.opened_ms < RECENT_DIAL_MS + self.slack_ms)
    }

    /// Whether `address` failed recently and has not answered since.
    pub fn is_backed_off(&self, address: SocketAddr) -> bool {
        self.backoff_until_ms
            .get(&address)
            .is_some_and(|until_ms| *until_ms > self.clock_ms)
    }

    /// Keeps or starts a dialled link to `address`, and returns it even if it is not established.
    pub fn dial_link(&mut self, address: SocketAddr, distance: Distance) -> ConnectionId {
        if let Some(connection) = self.dialled.get(&address).copied() {
            self.keep_link(connection);
            return connection;
        }
        self.last_id += 2;
        let connection = ConnectionId(self.last_id);
        self.links
            .insert(connection, Link::new(address, distance, self.clock_ms));
        self.dialled.insert(address, connection);
        let scope = if distance == Distance::Site {
            Scope::Site
        } else {
            Scope::Wan
        };
        self.commands.push_back(NetworkCommand::Dial {
            connection,
            address,
            scope,
        });
        connection
    }

    /// Like [`Links::dial_link`], but respects the backoff and returns only an established link.
    pub fn require_link(
        &mut self,
        address: SocketAddr,
        distance: Distance,
    ) -> Option<ConnectionId> {
        let needs_token = distance == Distance::Shore && !self.dialled.contains_key(&address);
        if self.is_backed_off(address)
            || needs_token && !self.shore_dials.take_token(SHORE_DIAL_RATE, self.clock_ms)
        {
            return None;
        }
        Some(self.dial_link(address, distance))
            .filter(|connection| self.get_peer(*connection).is_some())
    }

    /// Whether one more dial may be spent on looking for a shore site that does not answer.
    pub fn take_search_token(&mut self) -> bool {
        self.search_dials
            .take_token(SEARCH_DIAL_RATE, self.clock_ms)
    }

    pub fn keep_link(&mut self, connection: ConnectionId) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.required_ms = self.clock_ms;
        }
    }

    /// Records a completed handshake. Returns false if the link is not needed.
    pub fn establish_link(
        &mut self,
        connection: ConnectionId,
        peer: Arc<Identity>,
        address: SocketAddr,
        distance: Distance,
    ) -> bool {
        if !is_dialled(connection) && self.links.len() < MAX_LINKS {
            self.links
                .insert(connection, Link::new(address, distance, self.clock_ms));
        }
        let Some(link) = self.links.get_mut(&connection) else {
            return false;
        };
        link.peer = Some(peer);
        link.distance = distance;
        link.delivery_window = (distance == Distance::Satellite && is_dialled(connection))
            .then(DeliveryWindow::default);
        for flow in &mut link.flows {
            flow.encoder.compresses_verdicts = distance == Distance::Satellite;
        }
        link.heard_ms = self.clock_ms;
        link.required_ms = self.clock_ms;
        link.handshake_ms = self.clock_ms - link.opened_ms;
        if distance != Distance::Satellite {
            // Until its first heartbeat, a slow handshake is the only sign of an overloaded peer.
            link.peer_slack_ms = 2 * link.handshake_ms;
        } else {
            link.handshake_ms = link.handshake_ms.min(MAX_SATELLITE_HANDSHAKE_MS);
        }
        self.backoff_until_ms.remove(&link.address);
        for message in std::mem::take(&mut link.queued) {
            self.send(connection, message);
        }
        true
    }

    /// Forgets a link. With `has_failed`, its address is passed over for a while.
    pub fn remove_link(&mut self, connection: ConnectionId, has_failed: bool) -> Option<Link> {
        let link = self.links.remove(&connection)?;
        if is_dialled(connection) {
            self.dialled.remove(&link.address);
            if has_failed {
                let until_ms = self.clock_ms + link.distance.get_profile().backoff_ms;
                self.backoff_until_ms.insert(link.address, until_ms);
            }
        }
        Some(link)
    }

    pub fn send(&mut self, connection: ConnectionId, message: Message) {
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
        if let Some(priority) = message.get_priority() {
            if link.count_bytes_in_flight(Priority::Live) == 0 {
                link.progress_ms = self.clock_ms;
            }
            link.flows[priority as usize].sent_bytes += payload.len() as u64;
        }
        if matches!(message, Message::Pieces(..) | Message::Sync(..)) {
            link.awaiting_ms.get_or_insert(self.clock_ms);
        }
        link.sent_ms = self.clock_ms;
        self.commands.push_back(NetworkCommand::Send {
            connection,
            channel: message.get_channel(),
            payload,
        });
    }

    /// Accounts for a received message of `byte_count` bytes.
    pub fn record_receipt(
        &mut self,
        connection: ConnectionId,
        message: &Message,
        byte_count: usize,
    ) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        link.heard_ms = self.clock_ms;
        let has_resumed = link.stalled_ms.take().is_some();
        if has_resumed {
            link.progress_ms = self.clock_ms;
        }
        let mut has_window_opened = false;
        if let Message::Heartbeat {
            received_bytes,
            slack_ms,
        } = message
        {
            link.peer_slack_ms = i64::from(*slack_ms).min(MAX_SLACK_MS);
            has_window_opened =
                !link.has_window(Priority::Live) || !link.has_window(Priority::Backlog);
            if received_bytes[Priority::Live as usize]
                > link.flows[Priority::Live as usize].acknowledged_bytes
            {
                link.progress_ms = self.clock_ms;
            }
            for (flow, received) in link.flows.iter_mut().zip(received_bytes) {
                flow.acknowledged_bytes =
                    (*received).clamp(flow.acknowledged_bytes, flow.sent_bytes);
            }
            if let Some(window) = &mut link.delivery_window {
                let total_bytes = link.flows.iter().map(|flow| flow.acknowledged_bytes).sum();
                window.record_acknowledgement(
                    total_bytes,
                    self.clock_ms,
                    link.handshake_ms + LIVE_QUEUE_MS,
                );
            }
        }
        link.awaiting_ms =
            (link.count_bytes_in_flight(Priority::Live) > 0).then_some(self.clock_ms);
        if has_resumed {
            self.send_heartbeat(connection);
        }
        if message.get_priority() == Some(Priority::Live) {
            self.acknowledge_bytes(connection, Priority::Live, byte_count);
        }
        if has_window_opened {
            self.schedule_flush(connection, Urgency::Immediate);
        }
    }

    fn acknowledge_bytes(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        byte_count: usize,
    ) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        link.flows[priority as usize].received_bytes += byte_count as u64;
        link.unacknowledged_bytes += byte_count as u64;
        link.received_data_ms = self.clock_ms;
        if link.unacknowledged_bytes >= ACKNOWLEDGEMENT_BYTES {
            self.send_heartbeat(connection);
        }
    }

    fn send_heartbeat(&mut self, connection: ConnectionId) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        link.unacknowledged_bytes = 0;
        link.heartbeat_ms = self.clock_ms;
        let received_bytes = link.flows.each_ref().map(|flow| flow.received_bytes);
        self.send(
            connection,
            Message::Heartbeat {
                received_bytes,
                slack_ms: self.slack_ms as u16,
            },
        );
    }

    /// Sends due heartbeats. `is_serving` says whether the peer subscribes to anything.
    pub fn send_heartbeats(&mut self, is_serving: impl Fn(ConnectionId) -> bool) {
        let is_due = |connection: ConnectionId, link: &Link| {
            let profile = link.distance.get_profile();
            let is_mirror = link.distance == Distance::Satellite && !is_dialled(connection);
            // A mirror that hears nothing stays silent, so that the gateway notices a one-way cut.
            if link.stalled_ms.is_some() {
                return !is_mirror && self.clock_ms - link.heartbeat_ms >= STALLED_HEARTBEAT_MS;
            }
            let interval_ms = if is_mirror && self.clock_ms - link.received_data_ms < 3000 {
                400
            } else if is_serving(connection) {
                profile.active_ms.0
            } else {
                profile.standby_ms.0
            };
            // Other messages carry no acknowledgement, and a lost one must be repeated.
            let is_receiving = self.clock_ms - link.received_data_ms < 5000;
            let repeat_ms = if is_receiving {
                1500
            } else {
                profile.standby_ms.0
            };
            let is_acknowledgement_due = self.clock_ms - link.heartbeat_ms >= repeat_ms;
            link.peer.is_some()
                && (self.clock_ms - link.sent_ms >= interval_ms || is_acknowledgement_due)
        };
        let due: Vec<_> = self
            .links
            .iter()
            .filter(|(id, link)| is_due(**id, link))
            .map(|(id, _)| *id)
            .collect();
        for connection in due {
            self.send_heartbeat(connection);
        }
    }

    /// Returns the links to close, each with whether it failed. `watched_ms` gives the links on
    /// which this process subscribes, and since when.
    pub fn find_expired(
        &mut self,
        watched_ms: &BTreeMap<ConnectionId, i64>,
    ) -> Vec<(ConnectionId, bool)> {
        self.backoff_until_ms
            .retain(|_, until_ms| *until_ms > self.clock_ms);
        let mut expired = Vec::new();
        for (connection, link) in self
            .links
            .iter_mut()
            .filter(|(connection, _)| **connection != LOOPBACK)
        {
            let judged_ms = self.clock_ms - self.slack_ms.max(link.peer_slack_ms);
            let watched_ms = watched_ms.get(connection).copied();
            let is_silent = link.is_silent(*connection, watched_ms, judged_ms);
            if is_silent && watched_ms.is_some() && link.distance == Distance::Satellite {
                link.stalled_ms.get_or_insert(self.clock_ms);
            }
            let has_failed = match link.stalled_ms {
                Some(stalled_ms) => self.clock_ms - stalled_ms > STALL_TIMEOUT_MS,
                None => is_silent || link.is_stream_blocked(judged_ms),
            };
            let is_unused =
                link.peer.is_some() && self.clock_ms - link.required_ms > UNUSED_TIMEOUT_MS;
            if has_failed || (is_dialled(*connection) && is_unused) {
                expired.push((*connection, has_failed));
            }
        }
        expired
    }

    pub fn schedule_flush(&mut self, connection: ConnectionId, urgency: Urgency) {
        let Some(link) = self.links.get(&connection) else {
            return;
        };
        self.schedule_flush_at(
            connection,
            link.paced_until_ms - urgency as i64 * link.get_linger_ms(),
        );
    }

    pub fn schedule_flush_at(&mut self, connection: ConnectionId, due_ms: i64) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        for deadline in [&mut link.flush_ms, &mut self.next_flush_ms] {
            *deadline = Some(deadline.map_or(due_ms, |earlier_ms| earlier_ms.min(due_ms)));
        }
    }

    /// Charges one live message to the link's pace.
    pub fn advance_pace(&mut self, connection: ConnectionId) {
        if let Some(link) = self.links.get_mut(&connection) {
            let linger_ms = link.get_linger_ms();
            let limit_ms = self.clock_ms + (Urgency::Significant as i64 + 1) * linger_ms;
            link.paced_until_ms =
                (link.paced_until_ms.max(self.clock_ms) + linger_ms).min(limit_ms);
        }
    }

    pub fn get_next_flush_ms(&self) -> Option<i64> {
        self.next_flush_ms
    }

    /// Returns the links whose flush is due. Those due within a quarter of their linger are
    /// included, which merges wake-ups.
    pub fn take_due_flushes(&mut self) -> Vec<ConnectionId> {
        if self
            .next_flush_ms
            .is_none_or(|due_ms| due_ms > self.clock_ms)
        {
            return Vec::new();
        }
        let mut due = Vec::new();
        for (connection, link) in &mut self.links {
            let limit_ms = self.clock_ms + link.get_linger_ms() / 4;
            if link
                .flush_ms
                .take_if(|due_ms| *due_ms <= limit_ms)
                .is_some()
            {
                due.push(*connection);
            }
        }
        self.next_flush_ms = self.links.values().filter_map(|link| link.flush_ms).min();
        due
    }
}
