//! Broadcast inside a site: Plumtree's eager push and lazy repair, on a computed tree.
//!
//! Every node subscribes, in both directions, to the parent that its view gives it. Those links
//! are reliable streams that begin with an exchange of coverage, so a changed tree repairs itself.
//! What remains for the lazy path is a tree that is split by differing views, a relay that drops
//! or alters entries, and damage on the local disk: each node compares summaries with one random
//! peer, and grafts that peer into the tree for a while if entries stay missing.

use hmesh_identity::NodeId;
use rand::seq::IndexedRandom;

use crate::api::ConnectionId;
use crate::link::{Distance, Urgency, is_dialled};
use crate::log::Coverage;
use crate::mesh::Mesh;
use crate::placement::find_parent;
use crate::sync::get_site_keys;
use crate::wire::{Message, Purpose, SiteMessage};

const SUMMARY_INTERVAL_MS: i64 = 2000;
/// Longer than the tree needs to replace a dead node; a shorter timeout causes constant grafts.
const PULL_TIMEOUT_MS: i64 = 1700;
const HEAD_DEFERRAL_MS: i64 = 4000;
/// Most of the cost of evidence is per origin and message (journal/replication-cost.md).
const BATCH_INTERVAL_MS: i64 = 1000;
const GRAFT_MS: i64 = 6000;
const LAZY_PEER_MS: i64 = 20_000;
/// A parent that does not complete a handshake in this time is checked by probes.
const SLOW_DIAL_MS: i64 = 100;
/// A starting node that finds no ready peer in this time continues with the peers that it has.
const DISCOVERY_MS: i64 = 2500;

struct LazyPeer {
    node: NodeId,
    chosen_ms: i64,
    connection: Option<ConnectionId>,
    next_summary_ms: i64,
    /// What the peer had and this node lacked, with the time at which to pull it.
    missing: Option<(Coverage, i64)>,
    /// The same from later summaries. Their timeout starts when that of `missing` ends.
    newly_missing: Coverage,
    grafted_until_ms: i64,
}

#[derive(Default)]
pub struct Tree {
    /// The parent, and when the link to it was last established or first needed.
    parent: Option<(NodeId, i64)>,
    lazy_peer: Option<LazyPeer>,
    /// Whether this run has ever caught up with a ready peer. A node that started alone has not.
    pub has_synchronized: bool,
    /// When a backlog last arrived.
    pub backlog_received_ms: i64,
}

impl Mesh {
    fn require_member_link(&mut self, node: NodeId) -> Option<ConnectionId> {
        let connection = self
            .links
            .require_link(self.membership.get_address(node)?, Distance::Site)?;
        (self.links.get_peer(connection)?.node == node).then_some(connection)
    }

    pub(crate) fn get_role_index(&self) -> usize {
        self.membership
            .view
            .order
            .iter()
            .position(|node| *node == self.identity.node)
            .unwrap_or(0)
    }

    pub(crate) fn reconcile_tree(&mut self) {
        let site = self.identity.site;
        let parent = find_parent(&self.membership.view.order, self.get_role_index());
        let unchanged = self
            .tree
            .parent
            .filter(|(former, _)| Some(*former) == parent);
        self.tree.parent = unchanged.or(parent.map(|parent| (parent, self.clock_ms)));
        if let Some((parent, linked_ms)) = self.tree.parent {
            if let Some(connection) = self.require_member_link(parent) {
                self.tree.parent = Some((parent, self.clock_ms));
                self.require_subscription((site, connection), Purpose::Tree);
                let is_leaf = self.subscriptions.outbound.len() == 1;
                if let Some(link) = self.links.get_mut(connection) {
                    link.is_peripheral = is_leaf;
                }
            } else if self.clock_ms - linked_ms >= SLOW_DIAL_MS {
                self.membership.check_member(parent, true);
            }
        }
        self.pace_children();
        self.reconcile_lazy_peer();
        if !self.membership.is_ready() && self.has_caught_up() {
            tracing::info!("caught up with the site");
            self.membership.announce_ready();
            // Subscribers that caught up earlier wait for a `CaughtUp` from a ready server.
            for (key, outbound) in self.subscriptions.outbound.range_mut(get_site_keys(site)) {
                outbound.is_caught_up = [false; 2];
                self.links.schedule_flush(key.1, Urgency::Immediate);
            }
        }
    }

    /// Slows the links toward children outside the core, which decide only if all of the core
    /// fails to. Heads and routine evidence are deferred once, on the hop that leaves the core.
    fn pace_children(&mut self) {
        let core = self.membership.view.get_core();
        let is_in_core = self.membership.is_in_core();
        for (key, outbound) in self
            .subscriptions
            .outbound
            .range_mut(get_site_keys(self.identity.site))
        {
            if outbound.purpose == Purpose::Tree
                && !is_dialled(key.1)
                && let Some(link) = self.links.get_mut(key.1)
            {
                link.is_peripheral = link
                    .peer
                    .as_ref()
                    .is_some_and(|peer| !core.contains(&peer.node));
                (outbound.head_deferral_ms, outbound.batch_interval_ms) =
                    if is_in_core && link.is_peripheral {
                        (HEAD_DEFERRAL_MS, BATCH_INTERVAL_MS)
                    } else {
                        (0, 0)
                    };
            }
        }
    }

    fn has_caught_up(&self) -> bool {
        let site = self.identity.site;
        let mut tree_links = (self.subscriptions.inbound.range(get_site_keys(site)))
            .map(|(_, inbound)| inbound)
            .filter(|inbound| inbound.purpose == Purpose::Tree);
        let is_cold_start = self.membership.view.ready_count == 0
            && self.clock_ms >= DISCOVERY_MS
            && self.clock_ms - self.tree.backlog_received_ms >= 500
            && (self.tree.parent.is_none() || self.clock_ms >= 3 * DISCOVERY_MS);
        self.is_indexed(site)
            && tree_links.clone().all(|inbound| inbound.is_caught_up())
            && (is_cold_start || tree_links.any(|inbound| inbound.is_server_ready))
    }

    fn choose_lazy_peer(&mut self) -> Option<LazyPeer> {
        let view = &self.membership.view;
        let kept = self.tree.lazy_peer.take().filter(|peer| {
            let is_busy = peer.missing.is_some() || peer.grafted_until_ms > self.clock_ms;
            let lifetime_ms = if is_busy {
                3 * LAZY_PEER_MS
            } else {
                LAZY_PEER_MS
            };
            self.clock_ms - peer.chosen_ms < lifetime_ms && view.order.contains(&peer.node)
        });
        kept.or_else(|| {
            let parent = self.tree.parent.map(|(parent, _)| parent);
            let drawn = view.order.choose_multiple(&mut self.random, 3).copied();
            let node = drawn
                .filter(|node| *node != self.identity.node)
                .min_by_key(|node| Some(*node) == parent)?;
            let chosen_ms = self.clock_ms;
            Some(LazyPeer {
                node,
                chosen_ms,
                connection: None,
                next_summary_ms: 0,
                missing: None,
                newly_missing: Coverage::default(),
                grafted_until_ms: 0,
            })
        })
    }

    fn reconcile_lazy_peer(&mut self) {
        let Some(mut peer) = self.choose_lazy_peer() else {
            return;
        };
        if let Some(connection) = self.require_member_link(peer.node) {
            if peer.connection.replace(connection) != Some(connection) {
                let known = self
                    .membership
                    .list_members()
                    .map(|(node, _)| node)
                    .chain([self.identity.node])
                    .collect();
                self.links.send(
                    connection,
                    Message::Site(SiteMessage::RequestMembers { known }),
                );
            }
            if let Some((mut missing, _)) = peer
                .missing
                .take_if(|(_, pull_ms)| *pull_ms <= self.clock_ms)
            {
                self.logs.retain_missing(&mut missing);
                if !missing.is_empty() {
                    self.counters.grafts += 1;
                    peer.grafted_until_ms = self.clock_ms + GRAFT_MS;
                }
            }
            if peer.missing.is_none() && !peer.newly_missing.is_empty() {
                let batch_delay_ms = i64::from(!self.membership.is_in_core()) * BATCH_INTERVAL_MS;
                let pull_ms =
                    self.clock_ms + PULL_TIMEOUT_MS + batch_delay_ms + self.links.slack_ms;
                peer.missing = Some((std::mem::take(&mut peer.newly_missing), pull_ms));
            }
            if peer.grafted_until_ms > self.clock_ms {
                let key = (self.identity.site, connection);
                // In a site of two, the lazy peer is the parent; only a new exchange repairs.
                if peer.grafted_until_ms == self.clock_ms + GRAFT_MS {
                    self.start_subscription(key, Purpose::Tree);
                }
                self.require_subscription(key, Purpose::Tree);
            }
            if self.clock_ms >= peer.next_summary_ms && self.membership.is_ready() {
                peer.next_summary_ms = self.clock_ms + SUMMARY_INTERVAL_MS;
                self.links
                    .send(connection, Message::Site(SiteMessage::RequestSummary));
            }
        }
        self.tree.lazy_peer = Some(peer);
    }

    /// Sends a suspicion along the tree, except back to `source`.
    pub(crate) fn broadcast_suspicion(
        &mut self,
        suspect: NodeId,
        accuser: NodeId,
        source: Option<ConnectionId>,
    ) {
        if !self.membership.handle_accusation(suspect, accuser) {
            return;
        }
        for connection in self
            .subscriptions
            .find_inbound(self.identity.site, Purpose::Tree)
        {
            if Some(connection) != source {
                self.links.send(
                    connection,
                    Message::Site(SiteMessage::Suspect { suspect, accuser }),
                );
            }
        }
    }

    pub(crate) fn handle_site_message(&mut self, connection: ConnectionId, message: SiteMessage) {
        let Some(link) = self
            .links
            .get_mut(connection)
            .filter(|link| link.distance == Distance::Site)
        else {
            return self.reject_link(connection, "message_unauthorized");
        };
        match message {
            SiteMessage::Suspect { suspect, accuser } => {
                self.broadcast_suspicion(suspect, accuser, Some(connection))
            }
            SiteMessage::RequestMembers { mut known } => {
                // Each new choice of this node as a lazy peer starts with a whole summary.
                link.summary_cursor = 0;
                known.sort();
                let unknown = self
                    .membership
                    .list_members()
                    .filter(|(node, _)| known.binary_search(node).is_err());
                let members: Vec<_> = unknown.map(|(_, member)| member).collect();
                if !members.is_empty() {
                    self.links
                        .send(connection, Message::Site(SiteMessage::Members(members)));
                }
            }
            SiteMessage::Members(members) => {
                self.membership.merge_members(members, &mut self.logs.trust)
            }
            SiteMessage::RequestSummary => {
                let summary =
                    self.logs
                        .select_changed(self.identity.site, &mut link.summary_cursor, |log| {
                            Purpose::Tree.carries_stream(log.stream, true)
                        });
                if !summary.is_empty() {
                    self.links
                        .send(connection, Message::Site(SiteMessage::Summary(summary)));
                }
            }
            SiteMessage::Summary(mut summary) => {
                self.logs.retain_missing(&mut summary);
                let peer = self
                    .tree
                    .lazy_peer
                    .as_mut()
                    .filter(|peer| peer.connection == Some(connection));
                if let Some(peer) = peer {
                    peer.newly_missing.extend(summary.iter());
                }
            }
        }
    }
}
