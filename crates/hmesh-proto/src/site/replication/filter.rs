//! Limits a tree subscription to what its subscriber keeps: a leaf's own logs, the entries that a stand-in
//! must protect, or the evidence above a floor.

use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

use super::Replicator;
use crate::context::Context;
use crate::link::{Urgency, is_dialled};
use crate::log::{ChunkId, Coverage, Extent, LogId, Stream};
use crate::wire::Purpose;

/// Selects the logs that a leaf takes from its parent.
pub struct LeafFilter {
    pub(super) node: NodeId,
    pub(super) needs_verdicts: bool,
    /// The origins of the logs that the leaf held at its subscription.
    held_origins: BTreeSet<NodeId>,
}

impl LeafFilter {
    /// Returns the filter of the peer on `connection`, which holds `covered`, if it is a leaf.
    fn from_link(context: &Context, connection: ConnectionId, covered: &Coverage) -> Option<Self> {
        let link = context.links.get(connection)?;
        let node = link.peer.as_ref()?.node;
        (link.peer_filter.extent == Extent::OwnLogs && !is_dialled(connection)).then(|| Self {
            node,
            needs_verdicts: link.peer_filter.needs_verdicts,
            held_origins: covered.iter_logs().map(|log| log.origin).collect(),
        })
    }

    pub fn includes_log(&self, log: LogId) -> bool {
        // A verdict expires only with its receipt, which is in a settlement log.
        log.origin == self.node
            || log.stream == Stream::Settlement
            || self.needs_verdicts && log.stream.is_verdict()
    }

    /// Whether the leaf may send entries of `log`, so that it needs its parent's coverage of it.
    pub(super) fn may_hold_log(&self, log: LogId) -> bool {
        self.includes_log(log) || self.held_origins.contains(&log.origin)
    }
}

/// Returns the filter of a subscription for `purpose` on `connection`, if the subscriber is a leaf.
pub fn find_leaf_filter(
    context: &Context,
    connection: ConnectionId,
    purpose: Purpose,
    covered: &Coverage,
) -> Option<LeafFilter> {
    LeafFilter::from_link(context, connection, covered).filter(|_| purpose == Purpose::Tree)
}

/// Returns the positions that the tree neighbour on `connection` does not take in a backlog.
pub fn select_unneeded_positions(context: &Context, connection: ConnectionId) -> Coverage {
    let Some(link) = context.links.get(connection) else {
        return Coverage::default();
    };
    let mut unneeded = context.logs.select_below_floor(link.peer_floor_ms);
    if link.peer_filter.extent == Extent::Unarchived {
        let archived = context.logs.select_archived_chunks(context.identity.site);
        let is_needed = |stream: Stream| {
            stream == Stream::Settlement || link.peer_filter.needs_verdicts && stream.is_verdict()
        };
        // A stand-in may have lost its disk, and gets its own logs back like a leaf.
        let peer_node = link.peer.as_ref().map(|peer| peer.node);
        unneeded.extend(
            (archived.iter())
                .filter(|(log, _)| !is_needed(log.stream) && Some(log.origin) != peer_node),
        );
    }
    unneeded
}

/// Whether the peer on `connection` keeps nothing as old as `chunk`.
pub(super) fn is_below_floor(
    context: &mut Context,
    connection: ConnectionId,
    chunk: ChunkId,
) -> bool {
    chunk.log.stream.is_evidence()
        && context.links.get(connection).is_some_and(|link| {
            link.peer_floor_ms > i64::MIN
                && (context.logs)
                    .read_chunk(chunk, |chunk| chunk.times.newest_ms < link.peer_floor_ms)
        })
}

impl Replicator {
    pub fn handle_floor(&mut self, context: &mut Context, connection: ConnectionId, floor_ms: i64) {
        if let Some(link) = context.links.get_mut(connection) {
            link.peer_floor_ms = floor_ms;
            self.apply_filter(context, connection);
            context.links.schedule_flush(connection, Urgency::Routine);
        }
    }

    /// Removes [`select_unneeded_positions`] from the tree subscription on `connection`.
    pub(super) fn apply_filter(&mut self, context: &Context, connection: ConnectionId) {
        if let Some(outbound) = self.outbound.get_mut(&(context.identity.site, connection)) {
            outbound.cancel_positions(&select_unneeded_positions(context, connection));
        }
    }

    /// Subscribes again to every tree neighbour, with this node's present filter.
    pub fn restart_tree_subscriptions(&mut self, context: &mut Context) {
        let site = context.identity.site;
        for connection in self.find_inbound(site, Purpose::Tree) {
            self.start_subscription(context, (site, connection), Purpose::Tree);
        }
    }

    /// Asks every server of evidence again for all that this node lacks.
    pub fn restart_subscriptions(&mut self, context: &mut Context) {
        let subscriptions = (self.inbound.iter()).map(|(key, inbound)| (*key, inbound.purpose));
        for (key, purpose) in subscriptions.collect::<Vec<_>>() {
            if matches!(
                purpose,
                Purpose::Tree | Purpose::Mirror | Purpose::Handoff | Purpose::Uplink
            ) {
                self.start_subscription(context, key, purpose);
            }
        }
    }
}
