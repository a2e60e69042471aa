//! Inputs from the transport: admitting peers, receiving probes and closing links.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_identity::{Identity, Role};

use super::Mesh;
use crate::api::{ConnectionId, NetworkCommand, Now};
use crate::fleet::{is_shore_node, is_vessel_node};
use crate::link::{LinkKind, is_dialled};
use crate::wire::Purpose;

impl Mesh {
    /// Reports a completed handshake, dialled or accepted.
    pub fn handle_connected(
        &mut self,
        now: Now,
        connection: ConnectionId,
        peer: Identity,
        address: SocketAddr,
    ) {
        self.advance_clock(now);
        let kind = if peer.role == Role::Node && self.is_own_site(peer.site) {
            LinkKind::Site
        } else if is_vessel_node(&peer) || is_vessel_node(&self.identity) {
            LinkKind::Satellite
        } else {
            LinkKind::Shore
        };
        // Between sites, only a shore node accepts connections.
        let acceptor = if is_dialled(connection) {
            &peer
        } else {
            &*self.identity
        };
        let is_permitted = (kind == LinkKind::Site || is_shore_node(acceptor))
            && peer.role != Role::Operator
            && peer.node != self.identity.node;
        if self.logs.trust.is_revoked(&peer) {
            self.reject_link(connection, "peer_revoked");
        } else if is_permitted
            && self
                .links
                .establish_link(connection, Arc::new(peer), address, kind)
        {
            self.send_initial_messages(connection);
            self.request_reconciliation();
        } else {
            self.reject_link(connection, "connection_refused");
        }
    }

    /// Reports that a connection has ended or a dial has failed.
    pub fn handle_closed(&mut self, now: Now, connection: ConnectionId) {
        self.advance_clock(now);
        // An accepting end closes only for cause; a dialling end also when it has no more need.
        self.remove_link_state(connection, is_dialled(connection));
    }

    /// Passes a datagram that arrived outside any connection.
    pub fn handle_probe(&mut self, now: Now, address: SocketAddr, payload: &[u8]) {
        self.advance_clock(now);
        let result = match self.identity.role {
            Role::Node => self
                .membership
                .handle_probe(address, payload, &mut self.logs.trust),
            _ => Err("probe_unauthorized"),
        };
        if let Err(reason) = result {
            self.count_drop(reason);
        }
    }

    /// Closes a link because of what the peer sent, and counts `reason`.
    pub(crate) fn reject_link(&mut self, connection: ConnectionId, reason: &'static str) {
        self.count_drop(reason);
        self.close_link(connection, true);
    }

    pub(crate) fn close_link(&mut self, connection: ConnectionId, has_failed: bool) {
        self.links
            .commands
            .push_back(NetworkCommand::Close { connection });
        self.remove_link_state(connection, has_failed);
    }

    fn remove_link_state(&mut self, connection: ConnectionId, has_failed: bool) {
        let Some(link) = self.links.remove_link(connection, has_failed) else {
            return;
        };
        if has_failed {
            self.counters.link_failures += 1;
            tracing::debug!(address = %link.address, peer = link.peer.as_ref().map(|peer| &peer.name), "link failed");
            match (link.kind, &link.peer) {
                (LinkKind::Satellite, _) if is_dialled(connection) => {
                    self.record_uplink_failure(&link)
                }
                (LinkKind::Site, Some(peer)) => self.membership.check_member(peer.node, true),
                (LinkKind::Shore, Some(peer)) if is_shore_node(peer) => {
                    if let Some(site) = self.directory.sites.get_mut(&peer.site) {
                        site.suspected_since_ms.get_or_insert(self.clock_ms);
                    }
                }
                _ => {}
            }
            if let Some(peer) = &link.peer {
                self.report_silent_mirror(connection, peer.node);
                self.restore_delegates(peer.site);
            }
        }
        self.subscriptions
            .inbound
            .retain(|key, _| key.1 != connection);
        self.subscriptions
            .outbound
            .retain(|key, _| key.1 != connection);
        self.feeds.retain(|key, _| key.1 != connection);
        if let Some(owner) = &mut self.owner {
            owner.remove_link_state(connection);
        }
        self.request_reconciliation();
    }

    pub(super) fn close_expired_links(&mut self) {
        let inbound = self
            .subscriptions
            .inbound
            .iter()
            .filter(|(_, inbound)| inbound.purpose != Purpose::Control);
        let feeds = self.owner.iter().flat_map(|owner| owner.iter_feed_links());
        let mut subscribed_since_ms = BTreeMap::new();
        for (connection, since_ms) in inbound
            .map(|(key, inbound)| (key.1, inbound.started_ms))
            .chain(feeds)
        {
            let earliest_ms = subscribed_since_ms.entry(connection).or_insert(since_ms);
            *earliest_ms = since_ms.min(*earliest_ms);
        }
        for (connection, has_failed) in self.links.find_expired(&subscribed_since_ms) {
            // Missed heartbeats are first-hand evidence, so no further check is needed.
            if let Some(peer) = self
                .links
                .get_peer(connection)
                .filter(|_| has_failed && subscribed_since_ms.contains_key(&connection))
            {
                self.membership.suspect_member(peer.node, true);
            }
            self.close_link(connection, has_failed);
        }
    }

    pub(super) fn send_heartbeats(&mut self) {
        let serving: BTreeSet<ConnectionId> = self
            .subscriptions
            .outbound
            .keys()
            .chain(self.feeds.keys())
            .map(|key| key.1)
            .collect();
        self.links
            .send_heartbeats(|connection| serving.contains(&connection));
    }
}
