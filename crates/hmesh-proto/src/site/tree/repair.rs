//! Plumtree's lazy repair.
//!
//! It covers a tree that is split by differing views, a relay that drops or alters entries, and
//! damage on the local disk: each holder compares summaries with a random other one, and grafts that
//! peer into the tree for [`GRAFT_DURATION_MS`] if entries stay missing. A leaf's lazy peer is the holder
//! that would replace its parent. It grafts that one if its own entries do not arrive there.

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;
use rand::seq::IndexedRandom;

use super::archived::{is_peer_evidence, select_unarchived};
use super::members::{compare_members, request_addresses};
use super::{Tree, require_member_link};
use crate::context::Context;
use crate::link::{get_site_keys, is_dialled};
use crate::log::Coverage;
use crate::site::replication::{Replicator, find_leaf_filter, select_unneeded_positions};
use crate::wire::{Message, Priority, Purpose, SiteMessage};

const SUMMARY_INTERVAL_MS: i64 = 2000;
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
    /// What a leaf has last asked the peer about.
    requested: Coverage,
    /// The part of an earlier request that the peer lacked, with the time at which to push it.
    undelivered: Option<(Coverage, i64)>,
    is_push_due: bool,
}

/// Sends the signed positions of the logs that changed since the last summary on `connection`.
pub fn handle_summary_request(context: &mut Context, connection: ConnectionId) {
    let leaf = find_leaf_filter(context, connection, Purpose::Tree, &Coverage::default());
    let Some(link) = context.links.get_mut(connection) else {
        return;
    };
    let mut summary =
        context
            .logs
            .select_changed(context.identity.site, &mut link.summary_cursor, |log| {
                Purpose::Tree.carries_stream(log.stream, true)
                    && leaf.as_ref().is_none_or(|leaf| leaf.includes_log(log))
            });
    summary.subtract(&select_unneeded_positions(context, connection));
    context.logs.subtract_known_expired(&mut summary);
    if !summary.is_empty() {
        context
            .links
            .send(connection, Message::Site(SiteMessage::Summary(summary)));
    }
}

/// Whether this node is sending a backlog to its parent.
fn is_uploading_backlog(context: &Context, replicator: &Replicator) -> bool {
    (replicator.iter_outbound(get_site_keys(context.identity.site))).any(|(key, outbound)| {
        outbound.purpose == Purpose::Tree
            && is_dialled(key.1)
            && outbound.has_pending(Priority::Backlog)
    })
}

impl Tree {
    /// On a leaf, applies the answer to `RequestArchived` if the sender is the lazy peer.
    pub fn handle_standby_answer(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        (held, archived): (&Coverage, &Coverage),
        is_receiving_backlog: bool,
    ) {
        let Some(peer) =
            (self.lazy_peer.as_mut()).filter(|peer| peer.connection == Some(connection))
        else {
            return;
        };
        let mut lacking = std::mem::take(&mut peer.requested);
        let archived = lacking.select_common(archived);
        context.logs.history.archived.extend(archived.iter());
        lacking.subtract(held);
        if let Some((undelivered, _)) =
            (peer.undelivered).take_if(|(_, push_ms)| *push_ms <= context.clock_ms)
        {
            peer.is_push_due =
                !is_receiving_backlog && !lacking.select_common(&undelivered).is_empty();
        }
        if peer.undelivered.is_none() && !lacking.is_empty() {
            let push_ms =
                context.clock_ms + PULL_TIMEOUT_MS + context.links.find_highest_slack_ms();
            peer.undelivered = Some((lacking, push_ms));
            peer.next_summary_ms = peer.next_summary_ms.min(push_ms);
        }
    }

    fn choose_lazy_peer(&mut self, context: &mut Context) -> Option<LazyPeer> {
        let view = &context.membership.view;
        let parent = self.parent.map(|(parent, _)| parent);
        let is_other = |node: &NodeId| *node != context.identity.node && Some(*node) != parent;
        let standby = (context.is_leaf())
            .then(|| {
                view.rank_core(context.identity.node.0)
                    .into_iter()
                    .find(is_other)
            })
            .flatten();
        let kept = self.lazy_peer.take().filter(|peer| {
            if let Some(standby) = standby {
                return peer.node == standby;
            }
            let is_busy = peer.missing.is_some() || peer.grafted_until_ms > context.clock_ms;
            let lifetime_ms = if is_busy {
                3 * LAZY_PEER_LIFETIME_MS
            } else {
                LAZY_PEER_LIFETIME_MS
            };
            context.clock_ms - peer.chosen_ms < lifetime_ms
                && context.membership.is_responsive(peer.node)
                && view.holders.contains(&peer.node)
        });
        kept.or_else(|| {
            let drawn = view
                .holders
                .choose_multiple(&mut context.random, 3)
                .copied();
            let node = (standby.into_iter().chain(drawn))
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
                requested: Coverage::default(),
                undelivered: None,
                is_push_due: false,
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
        let is_deferred = replicator.is_any_evidence_in_transit()
            && replicator.is_evidence_announced(missing)
            && context.clock_ms - deferred_ms < MAX_GRAFT_DEFERRAL_MS + context.links.slack_ms;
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
            if std::mem::take(&mut peer.is_push_due) && !is_uploading_backlog(context, replicator) {
                context.counters.grafts += 1;
                peer.grafted_until_ms = context.clock_ms + GRAFT_DURATION_MS;
            }
            if peer.missing.is_none() && !peer.newly_missing.is_empty() {
                let pull_ms = context.clock_ms + PULL_TIMEOUT_MS + context.links.slack_ms;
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
                context.announce_filter(connection);
                peer.next_summary_ms = context.clock_ms + SUMMARY_INTERVAL_MS;
                if context.is_leaf() {
                    peer.requested =
                        select_unarchived(context, |log| !is_peer_evidence(context, log));
                    if !peer.requested.is_empty() {
                        let request = SiteMessage::RequestArchived(peer.requested.clone());
                        context.links.send(connection, Message::Site(request));
                    }
                }
                if !context.is_leaf() || context.lists_verdicts() || context.has_verdict_subscriber
                {
                    (context.links).send(connection, Message::Site(SiteMessage::RequestSummary));
                }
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
