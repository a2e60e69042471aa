//! Dialling, establishing and removing links, with the dial rate limits and the backoff.

use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_api::{ConnectionId, NetworkCommand, Scope};
use hmesh_correlate::Rate;
use hmesh_identity::Identity;

use super::delivery_window::DeliveryWindow;
use super::{Link, LinkKind, Links, MAX_LINKS, is_dialled};
use crate::timing::{SATELLITE_HANDSHAKE_MS, SATELLITE_ROUND_TRIP_MS};

/// A handshake costs as much CPU as a hundred messages. The burst covers a new delegate's links.
const SHORE_DIAL_RATE: Rate = Rate {
    interval_ms: 100,
    burst: 128,
};
const SEARCH_DIAL_RATE: Rate = Rate {
    interval_ms: 100,
    burst: 64,
};
/// Ten times the nodes of the largest fleet.
const MAX_CONTACTED_ADDRESSES: usize = 65_536;
const RECENT_DIAL_MS: i64 = 350;
/// A longer handshake was repeated, and so does not measure the round trip.
const MAX_SATELLITE_HANDSHAKE_MS: i64 = SATELLITE_ROUND_TRIP_MS + SATELLITE_HANDSHAKE_MS / 2;

/// After this much silence, a vessel dials only once a route test has been answered.
const CUT_OFF_MS: i64 = 10_000;
/// Longer than the interval between the dials of one address in a search.
const DIAL_FAILURE_LIFETIME_MS: i64 = 60_000;

/// The consecutive failed dials of one address.
#[derive(Default)]
pub struct DialFailure {
    pub last_ms: i64,
    /// Whether the last dial was refused, as opposed to unanswered.
    pub is_refused: bool,
    /// How many of them were followed by an answered route test.
    pub answered_test_count: u32,
    /// Whether the last dial has yet to be followed by one.
    pub needs_test: bool,
    /// Whether no test has been answered since the last dial.
    pub awaits_answer: bool,
}

impl Links {
    /// Whether nothing has arrived from another site lately.
    pub fn is_cut_off(&self) -> bool {
        self.clock_ms - self.wan_received_ms.unwrap_or(0) > self.scale_delay(CUT_OFF_MS)
    }

    pub(super) fn expire_dial_failures(&mut self) {
        self.dial_failures
            .retain(|_, failure| self.clock_ms - failure.last_ms < DIAL_FAILURE_LIFETIME_MS);
    }

    pub fn send_wan_probe(&mut self, address: SocketAddr, payload: Vec<u8>) {
        self.commands.push_back(NetworkCommand::Probe {
            address,
            scope: Scope::Wan,
            payload,
        });
    }

    pub fn record_outbound(&mut self, address: SocketAddr) {
        if self.contacted_addresses.len() < MAX_CONTACTED_ADDRESSES {
            self.contacted_addresses.insert(address);
        }
    }

    /// Whether a firewall may have taken a dial from `address` for a reply. Dials use the listening
    /// port, so such a dial does not show that others can reach this process. There is no time limit,
    /// because the peer's own packets keep the flow alive.
    pub fn has_sent_to(&self, address: SocketAddr) -> bool {
        self.has_dialled(address) || self.contacted_addresses.contains(&address)
    }

    /// Returns the established link that this process dialled to `address`.
    pub fn find_dialled(&self, address: SocketAddr) -> Option<ConnectionId> {
        self.dialled
            .get(&address)
            .copied()
            .filter(|connection| self.get_peer(*connection).is_some())
    }

    /// Whether this process has a dialled link to `address`, established or not.
    pub fn has_dialled(&self, address: SocketAddr) -> bool {
        self.dialled.contains_key(&address)
    }

    /// Whether a dial to `address` is young enough to be waited for before another is tried.
    pub fn is_dial_recent(&self, address: SocketAddr) -> bool {
        let link = self
            .dialled
            .get(&address)
            .and_then(|connection| self.links.get(connection));
        link.is_some_and(|link| self.clock_ms - link.opened_ms < RECENT_DIAL_MS + self.slack_ms)
    }

    /// Whether a dial to `address` has failed after `since_ms`, or is unanswered and no longer recent.
    pub fn is_dial_unanswered(&self, address: SocketAddr, since_ms: i64) -> bool {
        self.find_dialled(address).is_none()
            && (self.has_dialled(address) && !self.is_dial_recent(address)
                || (self.dial_failures.get(&address)).is_some_and(|dial| dial.last_ms > since_ms))
    }

    /// Whether `address` failed recently and has not answered since.
    pub fn is_backed_off(&self, address: SocketAddr) -> bool {
        self.backoff_until_ms
            .get(&address)
            .is_some_and(|until_ms| *until_ms > self.clock_ms)
    }

    pub fn clear_backoff(&mut self, address: SocketAddr) {
        self.backoff_until_ms.remove(&address);
    }

    /// Keeps or starts a dialled link to `address`, and returns it even if it is not established.
    pub fn dial_link(&mut self, address: SocketAddr, kind: LinkKind) -> ConnectionId {
        if let Some(connection) = self.dialled.get(&address).copied() {
            self.keep_link(connection);
            return connection;
        }
        self.last_id += 2;
        let connection = ConnectionId(self.last_id);
        self.links
            .insert(connection, Link::new(address, kind, self.clock_ms));
        self.dialled.insert(address, connection);
        let scope = if kind == LinkKind::Site {
            Scope::Site
        } else {
            Scope::Wan
        };
        self.commands.push_back(NetworkCommand::Dial {
            connection,
            address,
            scope,
            is_slow: kind == LinkKind::Satellite && self.time_scale.get_factor() > 1,
        });
        connection
    }

    /// Like [`Links::dial_link`], but respects the backoff and returns only an established link.
    pub fn require_link(&mut self, address: SocketAddr, kind: LinkKind) -> Option<ConnectionId> {
        let needs_token = kind == LinkKind::Shore && !self.has_dialled(address);
        if self.is_backed_off(address)
            || needs_token && !self.shore_dials.take_token(SHORE_DIAL_RATE, self.clock_ms)
        {
            return None;
        }
        Some(self.dial_link(address, kind))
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
        kind: LinkKind,
    ) -> bool {
        if !is_dialled(connection) && self.links.len() < MAX_LINKS {
            self.links
                .insert(connection, Link::new(address, kind, self.clock_ms));
        }
        let max_handshake_ms = self.scale_delay(MAX_SATELLITE_HANDSHAKE_MS);
        let Some(link) = self.links.get_mut(&connection) else {
            return false;
        };
        link.peer = Some(peer);
        link.kind = kind;
        link.delivery_window =
            (kind == LinkKind::Satellite && is_dialled(connection)).then(DeliveryWindow::default);
        for flow in &mut link.flows {
            flow.encoder.compresses_verdicts = kind == LinkKind::Satellite;
        }
        link.last_received_ms = self.clock_ms;
        link.round_trip_started_ms = Some(link.opened_ms);
        link.required_ms = self.clock_ms;
        link.handshake_ms = self.clock_ms - link.opened_ms;
        if kind != LinkKind::Satellite {
            // Until its first heartbeat, a slow handshake is the only sign of an overloaded peer.
            link.peer_slack_ms = 2 * link.handshake_ms;
        } else {
            link.handshake_ms = link.handshake_ms.min(max_handshake_ms);
        }
        self.backoff_until_ms.remove(&link.address);
        if is_dialled(connection) {
            self.dial_failures.remove(&link.address);
        }
        for message in std::mem::take(&mut link.queued) {
            self.send(connection, message);
        }
        if kind == LinkKind::Satellite && self.time_scale.get_factor() > 1 {
            self.send_heartbeat(connection);
        }
        true
    }

    /// Forgets a link. With `has_failed`, its address is passed over for a while.
    pub fn remove_link(&mut self, connection: ConnectionId, has_failed: bool) -> Option<Link> {
        let link = self.links.remove(&connection)?;
        if is_dialled(connection) {
            self.dialled.remove(&link.address);
            if link.kind != LinkKind::Site {
                self.record_outbound(link.address);
            }
            if has_failed && link.peer.is_none() && link.kind != LinkKind::Site {
                let failure = self.dial_failures.entry(link.address).or_default();
                failure.last_ms = self.clock_ms;
                failure.is_refused =
                    self.clock_ms - link.opened_ms < link.kind.get_profile().dial_timeout_ms;
                (failure.needs_test, failure.awaits_answer) = (!failure.is_refused, true);
            }
            if has_failed {
                let until_ms = self.clock_ms + link.kind.get_profile().backoff_ms;
                self.backoff_until_ms.insert(link.address, until_ms);
            }
        }
        Some(link)
    }
}
