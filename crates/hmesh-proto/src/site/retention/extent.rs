//! Promotion and demotion: how much of its site's logs a node takes, and when it has all of them.

use hmesh_identity::NodeId;

use super::budget::{Budget, PRESSURE_PERCENT, get_share_bytes};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::is_dialled;
use crate::log::{Coverage, Extent};
use crate::placement::REPLICA_COUNT;
use crate::routing::{
    get_role_index, list_complete_holders, partition_other_archives, serves_history,
};
use crate::site::replication::Replicator;
use crate::site::tree::{is_index_current, require_member_link};
use crate::wire::{HistoryState, Purpose};

/// A node keeps the history for as long as it had its role, up to this time. A role often returns.
pub(super) const ROLE_LINGER_MS: i64 = 120_000;
/// It fetches the history only after it has had the role this long. While a site starts, many nodes
/// have one briefly.
const ROLE_DELAY_MS: i64 = 15_000;
/// The leaves have chosen a holder that copies the history as their parent within this time.
const ATTACHMENT_MS: i64 = 5000;
/// An entry takes about 40 bytes in the logs and the index, and more until those are merged.
const ENTRY_BYTES: u64 = 64;

#[derive(Default)]
pub struct ExtentSelector {
    /// Since when this node has been an archive or has served history, without a break.
    role_start_ms: Option<i64>,
    /// It keeps the history until this time even without a role.
    role_end_ms: i64,
    /// Since when it has been ready and has lacked history.
    copy_start_ms: Option<i64>,
    /// The holders that have supplied everything above the present floor.
    finished_sources: Vec<NodeId>,
    /// Whether the history does not fit, and the archives that would permit a floor are missing.
    is_history_too_large: bool,
    /// Whether the logs count entries as deleted that this node has left to other stand-ins.
    has_omitted_entries: bool,
}

/// Whether a parent of this starting node may lack entries that this node has missed.
fn has_incomplete_parent(context: &Context, replicator: &Replicator) -> bool {
    let neighbours = replicator.find_inbound(context.identity.site, Purpose::Tree);
    let parents = neighbours
        .into_iter()
        .filter(|connection| is_dialled(*connection));
    parents
        .filter_map(|connection| context.links.get(connection))
        .any(|link| {
            link.peer_filter.extent != Extent::WholeSite
                || link.peer_floor_ms > context.logs.history.floor_ms
                || (link.peer.as_ref()).is_some_and(|peer| {
                    context.membership.view.get_ready().contains(&peer.node)
                        && context.membership.lacks_history(peer.node)
                })
        })
}

/// Keeps a subscription with the member `source`. Returns whether both directions have caught up.
fn exchange_logs(context: &mut Context, replicator: &mut Replicator, source: NodeId) -> bool {
    let site = context.identity.site;
    // A second subscription with a child would bring its backlog twice.
    let child = (replicator.find_inbound(site, Purpose::Tree).into_iter()).find(|connection| {
        !is_dialled(*connection)
            && (context.links.get_peer(*connection)).is_some_and(|peer| peer.node == source)
    });
    let Some(connection) = child.or_else(|| require_member_link(context, source)) else {
        return false;
    };
    let key = (site, connection);
    replicator.require_subscription(context, key, Purpose::Tree);
    (replicator.get_inbound(&key)).is_some_and(|inbound| inbound.is_caught_up())
        && replicator.has_delivered_backlog(context, key)
}

impl ExtentSelector {
    /// `had_history` says whether the node had the whole history when it stopped. It may have been a
    /// server, which it is again only after another site has dialled it.
    pub fn new(had_history: bool) -> Self {
        ExtentSelector {
            role_end_ms: i64::from(had_history) * ROLE_LINGER_MS,
            ..Self::default()
        }
    }

    pub fn is_lingering(&self, clock_ms: i64) -> bool {
        clock_ms < self.role_end_ms
    }

    /// Gives up the copy of the history if that would fill the disk while nothing may be deleted.
    pub(super) fn check_history_size(
        &mut self,
        context: &Context,
        replicator: &Replicator,
        budget: &Budget,
    ) {
        let (membership, history) = (&context.membership, &context.logs.history);
        if membership.is_required_archive() || !membership.view.lacks_archives() {
            self.is_history_too_large = false;
            return;
        }
        if self.is_history_too_large
            || !membership.is_ready()
            || history.complete_ms <= history.floor_ms
        {
            return;
        }
        let missing_count = if history.extent == Extent::WholeSite {
            self.is_history_too_large = history.is_exhausted;
            replicator.count_announced_entries()
        } else if serves_history(context) {
            // This node's budget is no larger than theirs.
            self.is_history_too_large = membership.view.are_archives_full;
            // A backlog can fill the disk between two reviews. The members' logs are about as large as its own.
            let own = context.logs.select_held(context.identity.site, |log| {
                log.stream.is_evidence() && log.origin == context.identity.node
            });
            own.count_entries() * (membership.view.order.len() as u64 - 1)
        } else {
            0
        };
        self.is_history_too_large |= missing_count > 0
            && budget.used_bytes + missing_count * ENTRY_BYTES
                >= get_share_bytes(context, PRESSURE_PERCENT);
    }

    /// Makes this node, which may become a stand-in, not ask for `positions`.
    pub(super) fn omit_entries(&mut self, context: &mut Context, mut positions: Coverage) {
        context.logs.retain_missing(&mut positions);
        if !positions.is_empty() {
            context.logs.record_deleted(&positions);
            (self.has_omitted_entries, self.is_history_too_large) = (true, true);
        }
    }

    fn select_extent(&mut self, context: &Context, has_feeds: bool) -> Extent {
        let (membership, clock_ms) = (&context.membership, context.clock_ms);
        let has_role =
            membership.is_ready() && (membership.is_archive() || serves_history(context));
        self.role_start_ms = has_role.then(|| self.role_start_ms.unwrap_or(clock_ms));
        let role_duration_ms = self.role_start_ms.map_or(0, |start_ms| clock_ms - start_ms);
        let is_role_lasting = role_duration_ms >= ROLE_DELAY_MS;
        // After a heal, the holders of a minority would otherwise copy the history of the whole site.
        if is_role_lasting && membership.view.has_responsive_majority {
            self.role_end_ms =
                (self.role_end_ms).max(clock_ms + role_duration_ms.min(ROLE_LINGER_MS));
        }
        let needs_history =
            membership.is_archive() || is_role_lasting || self.is_lingering(clock_ms);
        if needs_history && !self.is_history_too_large {
            Extent::WholeSite
        } else if get_role_index(context) < REPLICA_COUNT
            || serves_history(context)
            || membership.is_archive()
            || has_feeds
            || context.logs.history.is_bridge
        {
            Extent::Unarchived
        } else {
            Extent::OwnLogs
        }
    }

    /// Makes the next copy of the history ask every source again.
    pub fn restart_copy(&mut self) {
        self.finished_sources.clear();
        self.copy_start_ms = None;
    }

    /// Returns whether this node has all that the members in reach can supply.
    fn continue_copy(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        replicator: &mut Replicator,
    ) -> bool {
        let start_ms = *self.copy_start_ms.get_or_insert(context.clock_ms);
        let mut sources = list_complete_holders(context);
        let has_complete_source = !sources.is_empty();
        // An exhausted archive may have the only copy of the history.
        sources.extend(partition_other_archives(context).0);
        // One at a time, or each would send everything.
        while let Some(&source) =
            (sources.iter()).find(|node| !self.finished_sources.contains(node))
        {
            if !exchange_logs(context, replicator, source) {
                return false;
            }
            self.finished_sources.push(source);
        }
        // Without a complete holder, the leaves send their logs.
        has_complete_source
            || context.clock_ms - start_ms >= ATTACHMENT_MS + context.links.slack_ms
                && is_index_current(context, replicas, replicator)
                && !replicator.is_any_evidence_in_transit()
    }

    /// Applies the extent that this node's roles need, and copies the history if that includes it.
    /// `has_feeds` says whether a ring owner still takes the site's summaries from this node.
    pub fn reconcile_extent(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        replicator: &mut Replicator,
        has_feeds: bool,
    ) {
        let extent = self.select_extent(context, has_feeds);
        if std::mem::replace(&mut context.logs.history.extent, extent) != extent {
            tracing::debug!(
                ?extent,
                "the extent of the site's logs on this node has changed"
            );
            if extent == Extent::WholeSite && std::mem::take(&mut self.has_omitted_entries) {
                context.logs.forget_deleted_sites(&[context.identity.site]);
            }
            self.restart_copy();
            replicator.restart_tree_subscriptions(context);
        }
        let is_ready = context.membership.is_ready();
        if extent != Extent::WholeSite || !is_ready && has_incomplete_parent(context, replicator) {
            context.logs.history.complete_ms = i64::MAX;
        }
        let history = &context.logs.history;
        if extent == Extent::WholeSite
            && history.complete_ms > history.floor_ms
            && is_ready
            && !history.is_exhausted
            && self.continue_copy(context, replicas, replicator)
            && replicas.is_indexed(context.identity.site)
        {
            context.logs.history.complete_ms = context.logs.history.floor_ms;
        }
        let history = &context.logs.history;
        let state = match extent {
            Extent::OwnLogs | Extent::Unarchived => HistoryState::Partial,
            Extent::WholeSite if history.complete_ms > history.floor_ms => HistoryState::Copying,
            Extent::WholeSite => HistoryState::Complete,
        };
        context.membership.announce_history(state);
    }
}
