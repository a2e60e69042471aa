//! Broadcast inside a site: Plumtree's eager push and lazy repair, on a computed tree.
//!
//! Every node subscribes, in both directions, to the parent that its view gives it. Those links
//! are reliable streams that begin with an exchange of coverage, so a changed tree repairs itself.
//! The `repair` module covers the remaining losses.

mod repair;

use hmesh_identity::NodeId;

use self::repair::LazyPeer;
use crate::api::ConnectionId;
use crate::link::{LinkKind, Urgency, is_dialled};
use crate::mesh::Mesh;
use crate::placement::find_parent;
use crate::replication::{Inbound, get_site_keys};
use crate::wire::Purpose;

const HEAD_DEFERRAL_MS: i64 = 4000;
/// Most of the cost of evidence is per origin and message (journal/replication-cost.md).
const BATCH_INTERVAL_MS: i64 = 1000;
/// A parent that does not complete a handshake in this time is checked by probes.
const SLOW_DIAL_MS: i64 = 100;
/// A starting node that finds no ready peer in this time continues with the peers that it has.
const DISCOVERY_TIMEOUT_MS: i64 = 2500;
/// Replaces [`DISCOVERY_TIMEOUT_MS`] for a node that has a parent, so that the root becomes ready
/// first.
const CHILD_DISCOVERY_TIMEOUT_MS: i64 = 3 * DISCOVERY_TIMEOUT_MS;
/// A cold start completes only after no backlog has arrived for this long.
const BACKLOG_IDLE_TIMEOUT_MS: i64 = 500;

#[derive(Default)]
pub struct Tree {
    /// The parent, and when the link to it was last established or first needed.
    parent: Option<(NodeId, i64)>,
    lazy_peer: Option<LazyPeer>,
    /// Since when grafts have waited for an announced backlog.
    graft_deferred_ms: Option<i64>,
    /// Whether this run has ever caught up with a ready peer. A node that started alone has not.
    pub has_synchronized: bool,
    /// When a backlog last arrived.
    pub backlog_received_ms: i64,
    /// When a backlog that nobody had announced last brought evidence of this site.
    pub unannounced_backlog_ms: Option<i64>,
}

impl Mesh {
    fn require_member_link(&mut self, node: NodeId) -> Option<ConnectionId> {
        let connection = self
            .links
            .require_link(self.membership.get_address(node)?, LinkKind::Site)?;
        (self.links.get_peer(connection)?.node == node).then_some(connection)
    }

    /// Returns how long routine evidence may wait for a batch on its way to this node.
    pub(crate) fn get_batch_delay_ms(&self) -> i64 {
        i64::from(!self.membership.is_in_core()) * BATCH_INTERVAL_MS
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
        self.review_backlog_source();
        self.tree.has_synchronized |= self.has_caught_up_with_ready_peer();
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

    fn iter_tree_subscriptions(&self) -> impl Iterator<Item = &Inbound> {
        (self.subscriptions.inbound)
            .range(get_site_keys(self.identity.site))
            .map(|(_, inbound)| inbound)
            .filter(|inbound| inbound.purpose == Purpose::Tree)
    }

    fn has_caught_up_with_ready_peer(&self) -> bool {
        self.iter_tree_subscriptions()
            .any(|inbound| inbound.is_server_ready && inbound.is_caught_up())
    }

    fn has_caught_up(&self) -> bool {
        let is_cold_start = self.membership.view.ready_count == 0
            && self.clock_ms >= DISCOVERY_TIMEOUT_MS
            && self.clock_ms - self.tree.backlog_received_ms >= BACKLOG_IDLE_TIMEOUT_MS
            && (self.tree.parent.is_none() || self.clock_ms >= CHILD_DISCOVERY_TIMEOUT_MS);
        self.is_indexed(self.identity.site)
            && self.iter_tree_subscriptions().all(Inbound::is_caught_up)
            && (is_cold_start || self.has_caught_up_with_ready_peer())
    }
}
