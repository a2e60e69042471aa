//! Plumtree's lazy repair.
//!
//! It covers a tree that is split by differing views, a relay that drops or alters entries, and
//! damage on the local disk: each node compares summaries with one random peer, and grafts that
//! peer into the tree for [`GRAFT_DURATION_MS`] if entries stay missing.

use hmesh_identity::NodeId;
use rand::seq::IndexedRandom;

use crate::api::ConnectionId;
use crate::log::Coverage;
use crate::mesh::{BACKOFF_DURATION_MS, Mesh};
use crate::wire::{Message, Purpose, SiteMessage};

const SUMMARY_INTERVAL_MS: i64 = 2000;
/// Longer than the tree needs to replace a dead node; a shorter timeout causes constant grafts.
const PULL_TIMEOUT_MS: i64 = 1700;
const GRAFT_DURATION_MS: i64 = 6000;
/// How long a neighbour that announces evidence can postpone a graft for it.
const MAX_GRAFT_DEFERRAL_MS: i64 = 20_000;
const LAZY_PEER_LIFETIME_MS: i64 = 20_000;

pub(super) struct LazyPeer {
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

impl Mesh {
    fn choose_lazy_peer(&mut self) -> Option<LazyPeer> {
        let view = &self.membership.view;
        let kept = self.tree.lazy_peer.take().filter(|peer| {
            let is_busy = peer.missing.is_some() || peer.grafted_until_ms > self.clock_ms;
            let lifetime_ms = if is_busy {
                3 * LAZY_PEER_LIFETIME_MS
            } else {
                LAZY_PEER_LIFETIME_MS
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

    /// A graft does not speed up a backlog, and doubles the live traffic of both ends.
    fn needs_graft(&mut self, missing: &Coverage) -> bool {
        let deferred_ms = self.tree.graft_deferred_ms.unwrap_or(self.clock_ms);
        let backoff_ms = i64::from(!self.membership.is_in_core()) * BACKOFF_DURATION_MS;
        let is_deferred = self.is_any_evidence_in_transit()
            && self.is_evidence_announced(missing)
            && self.clock_ms - deferred_ms
                < MAX_GRAFT_DEFERRAL_MS + backoff_ms + self.links.slack_ms;
        self.tree.graft_deferred_ms = is_deferred.then_some(deferred_ms);
        !is_deferred && !missing.is_empty()
    }

    pub(super) fn reconcile_lazy_peer(&mut self) {
        let Some(mut peer) = self.choose_lazy_peer() else {
            return;
        };
        if let Some(connection) = self.require_member_link(peer.node) {
            if peer.connection.replace(connection) != Some(connection) {
                self.request_members(connection);
            }
            if let Some((mut missing, _)) = peer
                .missing
                .take_if(|(_, pull_ms)| *pull_ms <= self.clock_ms)
            {
                self.logs.retain_missing(&mut missing);
                if self.needs_graft(&missing) {
                    self.counters.grafts += 1;
                    peer.grafted_until_ms = self.clock_ms + GRAFT_DURATION_MS;
                }
            }
            if peer.missing.is_none() && !peer.newly_missing.is_empty() {
                let batch_delay_ms = self.get_batch_delay_ms();
                let pull_ms =
                    self.clock_ms + PULL_TIMEOUT_MS + batch_delay_ms + self.links.slack_ms;
                peer.missing = Some((std::mem::take(&mut peer.newly_missing), pull_ms));
            }
            if peer.grafted_until_ms > self.clock_ms {
                let key = (self.identity.site, connection);
                // In a site of two, the lazy peer is the parent; only a new exchange repairs.
                if peer.grafted_until_ms == self.clock_ms + GRAFT_DURATION_MS {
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

    /// Sends the signed positions of the logs that changed since the last summary on `connection`.
    pub(crate) fn handle_summary_request(&mut self, connection: ConnectionId) {
        let Some(link) = self.links.get_mut(connection) else {
            return;
        };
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

    /// Records the positions of `summary` that this node lacks, if the sender is the lazy peer.
    pub(crate) fn handle_summary(&mut self, connection: ConnectionId, mut summary: Coverage) {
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
