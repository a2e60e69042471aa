//! Plumtree's lazy repair.
//!
//! It covers a tree that is split by differing views, a relay that drops or alters entries, and
//! damage on the local disk: each node compares summaries with one random peer, and grafts that
//! peer into the tree for [`GRAFT_DURATION_MS`] if entries stay missing.

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;
use rand::seq::IndexedRandom;

use super::members::{compare_members, request_addresses};
use super::{Tree, get_batch_delay_ms, require_member_link};
use crate::context::Context;
use crate::log::Coverage;
use crate::site::replication::{BACKOFF_DURATION_MS, Replicator};
use crate::timing::BATCH_INTERVAL_MS;
use crate::wire::{Message, Purpose, SiteMessage};

const SUMMARY_INTERVAL_MS: i64 = 2 * BATCH_INTERVAL_MS;
/// Longer than the tree needs to replace a dead node; a shorter timeout causes constant grafts.
const PULL_TIMEOUT_MS: i64 = 1700;
const GRAFT_DURATION_MS: i64 = 3 * SUMMARY_INTERVAL_MS;
/// How long a neighbour that announces evidence can postpone a graft for it.
const MAX_GRAFT_DEFERRAL_MS: i64 = 20_000;
const LAZY_PEER_LIFETIME_MS: i64 = 10 * SUMMARY_INTERVAL_MS;

pub(super) struct LazyPeer {
    node: NodeId,
    chosen_ms: i64,
    connection: Option<ConnectionId>,
    next_summary_ms: i64,
    next_address_request_ms: i64,
    /// What the peer had and this node lacked, with the time at which to pull it.
    missing: Option<(Coverage, i64)>,
    /// The same from later summaries. Their timeout starts when that of `missing` ends.
    newly_missing: Coverage,
    grafted_until_ms: i64,
}

/// Sends the signed positions of the logs that changed since the last summary on `connection`.
pub fn handle_summary_request(context: &mut Context, connection: ConnectionId) {
    let Some(link) = context.links.get_mut(connection) else {
        return;
    };
    let mut summary =
        context
            .logs
            .select_changed(context.identity.site, &mut link.summary_cursor, |log| {
                Purpose::Tree.carries_stream(log.stream, true)
            });
    summary.subtract(&context.logs.select_below_floor(link.peer_floor_ms));
    context.logs.subtract_known_expired(&mut summary);
    if !summary.is_empty() {
        context
            .links
            .send(connection, Message::Site(SiteMessage::Summary(summary)));
    }
}

impl Tree {
    fn choose_lazy_peer(&mut self, context: &mut Context) -> Option<LazyPeer> {
        let view = &context.membership.view;
        let kept = self.lazy_peer.take().filter(|peer| {
            let is_busy = peer.missing.is_some() || peer.grafted_until_ms > context.clock_ms;
            let lifetime_ms = if is_busy {
                3 * LAZY_PEER_LIFETIME_MS
            } else {
                LAZY_PEER_LIFETIME_MS
            };
            context.clock_ms - peer.chosen_ms < lifetime_ms
                && context.membership.is_responsive(peer.node)
        });
        kept.or_else(|| {
            let parent = self.parent.map(|(parent, _)| parent);
            let drawn = view.order.choose_multiple(&mut context.random, 3).copied();
            let node = drawn
                .filter(|node| *node != context.identity.node)
                .min_by_key(|node| Some(*node) == parent)?;
            let chosen_ms = context.clock_ms;
            Some(LazyPeer {
                node,
                chosen_ms,
                connection: None,
                next_summary_ms: 0,
                next_address_request_ms: 0,
                missing: None,
                newly_missing: Coverage::default(),
                grafted_until_ms: 0,
            })
        })
    }

    /// A graft does not speed up a backlog, and doubles the live traffic of both ends.
    fn needs_graft(
        &mut self,
        context: &Context,
        replicator: &Replicator,
        missing: &Coverage,
    ) -> bool {
        let deferred_ms = self.graft_deferred_ms.unwrap_or(context.clock_ms);
        let backoff_ms = i64::from(!context.membership.is_in_core()) * BACKOFF_DURATION_MS;
        let is_deferred = replicator.is_any_evidence_in_transit()
            && replicator.is_evidence_announced(missing)
            && context.clock_ms - deferred_ms
                < MAX_GRAFT_DEFERRAL_MS + backoff_ms + context.links.slack_ms;
        self.graft_deferred_ms = is_deferred.then_some(deferred_ms);
        !is_deferred && !missing.is_empty()
    }

    pub(super) fn reconcile_lazy_peer(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
    ) {
        let Some(mut peer) = self.choose_lazy_peer(context) else {
            return;
        };
        if let Some(connection) = require_member_link(context, peer.node) {
            if peer.connection.replace(connection) != Some(connection) {
                compare_members(context, connection);
            }
            if context.clock_ms >= peer.next_address_request_ms {
                peer.next_address_request_ms = context.clock_ms + SUMMARY_INTERVAL_MS;
                request_addresses(context, connection);
            }
            if let Some((mut missing, _)) = peer
                .missing
                .take_if(|(_, pull_ms)| *pull_ms <= context.clock_ms)
            {
                context.logs.retain_missing(&mut missing);
                if self.needs_graft(context, replicator, &missing) {
                    context.counters.grafts += 1;
                    peer.grafted_until_ms = context.clock_ms + GRAFT_DURATION_MS;
                }
            }
            if peer.missing.is_none() && !peer.newly_missing.is_empty() {
                let batch_delay_ms = get_batch_delay_ms(context);
                let pull_ms =
                    context.clock_ms + PULL_TIMEOUT_MS + batch_delay_ms + context.links.slack_ms;
                peer.missing = Some((std::mem::take(&mut peer.newly_missing), pull_ms));
            }
            if peer.grafted_until_ms > context.clock_ms {
                let key = (context.identity.site, connection);
                // In a site of two, the lazy peer is the parent; only a new exchange repairs.
                if peer.grafted_until_ms == context.clock_ms + GRAFT_DURATION_MS {
                    replicator.start_subscription(context, key, Purpose::Tree);
                }
                replicator.require_subscription(context, key, Purpose::Tree);
            }
            if context.clock_ms >= peer.next_summary_ms
                && context.membership.is_ready()
                && !context.logs.history.is_exhausted
            {
                context.announce_floor(connection);
                peer.next_summary_ms = context.clock_ms + SUMMARY_INTERVAL_MS;
                context
                    .links
                    .send(connection, Message::Site(SiteMessage::RequestSummary));
            }
        }
        self.lazy_peer = Some(peer);
    }

    /// Records the positions of `summary` that this node lacks, if the sender is the lazy peer.
    pub fn handle_summary(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        mut summary: Coverage,
    ) {
        context.logs.retain_missing(&mut summary);
        let peer = self
            .lazy_peer
            .as_mut()
            .filter(|peer| peer.connection == Some(connection));
        if let Some(peer) = peer {
            peer.newly_missing.extend(summary.iter());
        }
    }
}
