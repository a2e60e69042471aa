//! The tree inside a site: Plumtree's eager push and lazy repair, on a computed tree.
//!
//! The first member is the root, the other holders are its children, and each leaf is the child of a
//! holder. Every node subscribes, in both directions, to the parent that its view gives it, and a filter
//! keeps other members' evidence from a leaf. Those links are reliable streams that begin with an exchange
//! of coverage, so a changed tree repairs itself. The `repair` module covers the remaining losses.

mod archived;
mod bridge;
mod members;
mod repair;

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

pub use self::archived::{handle_archived_request, select_replicated};
pub use self::members::{
    broadcast_suspicion, handle_addresses_request, handle_members_hash, handle_members_request,
    request_members,
};
use self::repair::LazyPeer;
pub use self::repair::handle_summary_request;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{LinkKind, get_site_keys, is_dialled};
use crate::site::replication::{Inbound, Replicator};
use crate::wire::Purpose;

/// A parent that does not complete a handshake in this time is checked by probes.
const SLOW_DIAL_MS: i64 = 100;
/// A starting node that finds no ready peer in this time continues with the peers that it has.
const DISCOVERY_TIMEOUT_MS: i64 = 2500;
/// Replaces [`DISCOVERY_TIMEOUT_MS`] for a node that has a parent, so that the root becomes ready
/// first.
const CHILD_DISCOVERY_TIMEOUT_MS: i64 = 3 * DISCOVERY_TIMEOUT_MS;
/// A cold start completes only after no backlog has arrived for this long.
const BACKLOG_IDLE_TIMEOUT_MS: i64 = 500;
/// A copy of the history that pauses for longer leaves the time to the index.
const COPY_IDLE_TIMEOUT_MS: i64 = 100;

#[derive(Default)]
pub struct Tree {
    /// The parent, and when the link to it was last established or first needed.
    parent: Option<(NodeId, i64)>,
    lazy_peer: Option<LazyPeer>,
    roster_relay: members::RosterRelay,
    archive_poll: archived::ArchivePoll,
    pub bridge: bridge::Bridge,
    /// Since when grafts have waited for an announced backlog.
    graft_deferred_ms: Option<i64>,
    /// Whether this run has ever caught up with a ready peer. A node that started alone has not.
    has_synchronized: bool,
    /// Whether it has also received that peer's backlog, for which a leaf does not wait.
    has_restored_own_logs: bool,
    /// When a backlog last arrived.
    backlog_received_ms: i64,
    copying_until_ms: i64,
}

pub fn require_member_link(context: &mut Context, node: NodeId) -> Option<ConnectionId> {
    let connection = context
        .links
        .require_link(context.membership.get_address(node)?, LinkKind::Site)?;
    (context.links.get_peer(connection)?.node == node).then_some(connection)
}

/// Returns the root for a holder, and for a leaf the holder that it prefers.
pub fn select_parent(context: &Context) -> Option<NodeId> {
    let (view, node) = (&context.membership.view, context.identity.node);
    let parents = match context.is_leaf() {
        true => view.rank_core(node.0),
        false => view.order[..view.own_index.min(1)].to_vec(),
    };
    parents.into_iter().find(|parent| *parent != node)
}

/// On a root, returns the first of its children in its own view that does not subscribe to it.
fn find_absent_child(context: &Context, replicator: &Replicator) -> Option<NodeId> {
    let subscriptions = replicator.iter_outbound(get_site_keys(context.identity.site));
    let subscribers: Vec<NodeId> = subscriptions
        .filter(|(key, outbound)| outbound.purpose == Purpose::Tree && !is_dialled(key.1))
        .filter_map(|(key, _)| Some(context.links.get_peer(key.1)?.node))
        .collect();
    let mut children = context.membership.view.holders.iter().skip(1);
    children.find(|node| !subscribers.contains(node)).copied()
}

fn iter_tree_subscriptions<'a>(
    context: &Context,
    replicator: &'a Replicator,
) -> impl Iterator<Item = &'a Inbound> {
    replicator
        .iter_inbound(get_site_keys(context.identity.site))
        .map(|(_, inbound)| inbound)
        .filter(|inbound| inbound.purpose == Purpose::Tree)
}

fn has_caught_up_with_ready_peer(context: &Context, replicator: &Replicator) -> bool {
    iter_tree_subscriptions(context, replicator)
        .any(|inbound| inbound.is_server_ready && is_current(context, inbound))
}

/// Whether `inbound` has brought what this node needs to be ready. A leaf's backlog only restores its logs.
fn is_current(context: &Context, inbound: &Inbound) -> bool {
    inbound.is_caught_up() || context.is_leaf() && inbound.is_live()
}

/// Whether the site's index has all that the present tree subscriptions offered.
pub fn is_index_current(context: &Context, replicas: &Replicas, replicator: &Replicator) -> bool {
    replicas.is_serving(context.identity.site)
        && iter_tree_subscriptions(context, replicator).all(|inbound| is_current(context, inbound))
}

impl Tree {
    pub fn has_synchronized(&self) -> bool {
        self.has_synchronized
    }

    pub fn record_backlog(&mut self, clock_ms: i64) {
        self.backlog_received_ms = clock_ms;
    }

    /// Records that evidence has arrived whose indexing is postponed.
    pub fn record_history(&mut self, clock_ms: i64) {
        self.copying_until_ms = clock_ms + COPY_IDLE_TIMEOUT_MS;
    }

    /// Whether this node is catching up and its backlog is arriving. It then restores its copy of the
    /// logs first, and indexes and reports them afterwards.
    pub fn is_receiving_history(&self, context: &Context) -> bool {
        context.clock_ms < self.copying_until_ms
    }

    pub fn reconcile_tree(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        replicator: &mut Replicator,
    ) {
        let site = context.identity.site;
        let parent = select_parent(context);
        let unchanged = self.parent.filter(|(former, _)| Some(*former) == parent);
        self.parent = unchanged.or(parent.map(|parent| (parent, context.clock_ms)));
        if let Some((parent, linked_ms)) = self.parent {
            if let Some(connection) = require_member_link(context, parent) {
                self.parent = Some((parent, context.clock_ms));
                replicator.require_subscription(context, (site, connection), Purpose::Tree);
            } else if context.clock_ms - linked_ms >= SLOW_DIAL_MS {
                context.membership.check_member(parent, true);
            }
        }
        // If the others still follow the suspected root, they do not take this node as their parent.
        if parent.is_none()
            && context.membership.view.is_first_suspected
            && let Some(successor) = find_absent_child(context, replicator)
            && let Some(connection) = require_member_link(context, successor)
        {
            replicator.require_subscription(context, (site, connection), Purpose::Tree);
        }
        self.bridge.reconcile_bridge(context, replicator);
        self.archive_poll.poll_archives(context);
        self.roster_relay.send_changes(context, replicator);
        self.reconcile_lazy_peer(context, replicator);
        self.has_synchronized |= has_caught_up_with_ready_peer(context, replicator);
        self.has_restored_own_logs |= iter_tree_subscriptions(context, replicator)
            .any(|inbound| inbound.is_server_ready && inbound.is_caught_up());
        context.logs.history.is_restoring_own_logs =
            context.is_leaf() && !self.has_restored_own_logs;
        if !context.membership.is_ready() && self.has_caught_up(context, replicas, replicator) {
            tracing::info!("caught up with the site");
            context.membership.announce_ready();
            // Subscribers that caught up earlier wait for a `CaughtUp` from a ready server.
            replicator.repeat_caught_up(context, site);
        }
    }

    fn has_caught_up(
        &self,
        context: &Context,
        replicas: &Replicas,
        replicator: &Replicator,
    ) -> bool {
        let is_cold_start = context.membership.view.ready_count == 0
            && context.clock_ms >= DISCOVERY_TIMEOUT_MS
            && context.clock_ms - self.backlog_received_ms >= BACKLOG_IDLE_TIMEOUT_MS
            && (self.parent.is_none() || context.clock_ms >= CHILD_DISCOVERY_TIMEOUT_MS);
        // A peer's backlog can arrive before the view lists the peer, whose evidence is masked until then.
        let has_joined = context.membership.view.ready_count > 0
            && has_caught_up_with_ready_peer(context, replicator);
        is_index_current(context, replicas, replicator) && (is_cold_start || has_joined)
    }
}
