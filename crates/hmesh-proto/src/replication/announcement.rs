//! Tells a whole site that a backlog has entered its tree.
//!
//! A new subscription sends the last chunk of each log on the live channel. Nodes beyond the
//! subscriber would otherwise take those chunks for complete logs until the backlog reaches them.
//!
//! `EvidenceFollows` names the positions, since no gap reveals a log of which a node has received
//! nothing. If their backlog stops, they stay known as *stalled* until they arrive, their origin
//! dies, or a copy lookup finds no holder. `EvidenceStalled` passes them on, and starts no wait.

use std::collections::BTreeSet;

use hmesh_identity::{NodeId, SiteId};

use super::{Outbound, SubscriptionKey, get_site_keys, is_within_range_limit};
use crate::api::ConnectionId;
use crate::link::{Urgency, is_dialled};
use crate::log::{Coverage, Stream};
use crate::mesh::{MAX_BACKOFF_MS, Mesh, take_timer};
use crate::wire::{Message, Purpose, SyncMessage};

/// Announced positions count as stalled if no backlog arrives for this long.
const ANNOUNCEMENT_TIMEOUT_MS: i64 = 3000;
const PRUNING_INTERVAL_MS: i64 = 500;
/// How long new stalled positions are kept although their origin seems dead.
const VIEW_LAG_MS: i64 = 2000;

/// The evidence of this node's site that tree neighbours have announced.
#[derive(Default)]
pub struct AnnouncedEvidence {
    /// Includes the positions that have arrived since the last pruning.
    positions: Coverage,
    /// Positions whose backlog has stopped. Nothing waits for them, but they may hold copies.
    stalled: Coverage,
    /// When `stalled` last grew.
    stalled_ms: i64,
    /// The dead members whose stalled positions this node has dropped.
    dead_origins: BTreeSet<NodeId>,
    next_pruning_ms: i64,
}

impl Mesh {
    /// Whether announced evidence is in transit or stalled.
    pub(crate) fn lacks_announced_evidence(&self) -> bool {
        self.is_any_evidence_in_transit() || !self.subscriptions.announced.stalled.is_empty()
    }

    /// Returns the evidence that is in transit or stalled.
    pub(crate) fn select_announced_evidence(&self) -> Coverage {
        let announced = &self.subscriptions.announced;
        (announced.positions.iter().chain(announced.stalled.iter())).collect()
    }

    pub(crate) fn forget_stalled_evidence(&mut self, positions: &Coverage) {
        self.subscriptions.announced.stalled.subtract(positions);
    }

    /// Whether tree neighbours have announced all unflooded evidence of `positions`.
    pub(crate) fn is_evidence_announced(&self, positions: &Coverage) -> bool {
        let evidence = (positions.iter()).filter(|(log, _)| log.stream == Stream::Evidence);
        (self.subscriptions.announced.positions).is_superset(&evidence.collect())
    }

    /// Whether any announced evidence has yet to arrive.
    pub(crate) fn is_any_evidence_in_transit(&self) -> bool {
        !self.subscriptions.announced.positions.is_empty()
    }

    /// Queues the announcement of what the new tree neighbour of `key` lacks beyond `covered`.
    pub(super) fn queue_missing_positions(&mut self, key: SubscriptionKey, covered: &Coverage) {
        if let Some(outbound) = self.subscriptions.outbound.get_mut(&key) {
            let mut positions = self
                .logs
                .select_held(key.0, |log| log.stream == Stream::Evidence);
            let announced = &self.subscriptions.announced;
            positions.extend(announced.positions.iter());
            positions.subtract(covered);
            outbound.unannounced = positions;
            outbound.unannounced_stalled = announced.stalled.clone();
        }
    }

    fn is_tree_subscription(&self, key: SubscriptionKey) -> bool {
        (self.subscriptions.inbound.get(&key))
            .is_some_and(|inbound| inbound.purpose == Purpose::Tree)
    }

    pub(super) fn handle_announced_positions(&mut self, key: SubscriptionKey, positions: Coverage) {
        if self.is_tree_subscription(key) {
            self.announce_positions(positions, Some(key.1));
        }
    }

    pub(super) fn handle_stalled_positions(
        &mut self,
        key: SubscriptionKey,
        mut positions: Coverage,
    ) {
        self.logs.retain_missing(&mut positions);
        positions.subtract(&self.subscriptions.announced.positions);
        positions.subtract(&self.subscriptions.announced.stalled);
        if self.is_tree_subscription(key) && self.add_stalled_positions(&positions) {
            self.relay_positions(&positions, Some(key.1), |outbound| {
                &mut outbound.unannounced_stalled
            });
        }
    }

    pub(super) fn handle_stalled_request(&mut self, key: SubscriptionKey) {
        // Next to the stall, the positions are still in transit.
        let positions = self.select_announced_evidence();
        if let Some(outbound) = self.subscriptions.outbound.get_mut(&key)
            && outbound.purpose == Purpose::Tree
        {
            outbound.unannounced_stalled = positions;
            self.links.schedule_flush(key.1, Urgency::Routine);
        }
    }

    /// Records those of `positions` that are new to this node, and relays them except to `source`.
    fn announce_positions(&mut self, mut positions: Coverage, source: Option<ConnectionId>) {
        let site = self.identity.site;
        let announced = &mut self.subscriptions.announced;
        self.logs.retain_missing(&mut positions);
        positions.subtract(&announced.positions);
        if positions.is_empty() {
            return;
        }
        if !is_within_range_limit(&announced.positions, &positions) {
            return self.count_drop("announcement_over_limit");
        }
        announced.positions.extend(positions.iter());
        if let Some(holding) = self.holdings.get_mut(&site) {
            holding.backlog_active_ms = self.clock_ms;
        }
        self.relay_positions(&positions, source, |outbound| &mut outbound.unannounced);
    }

    /// Adds `positions` to the queue that `get_queue` selects, on each tree link except `source`.
    fn relay_positions(
        &mut self,
        positions: &Coverage,
        source: Option<ConnectionId>,
        get_queue: fn(&mut Outbound) -> &mut Coverage,
    ) {
        let keys = get_site_keys(self.identity.site);
        for (key, outbound) in self.subscriptions.outbound.range_mut(keys) {
            if Some(key.1) != source && outbound.purpose == Purpose::Tree {
                get_queue(outbound).extend(positions.iter());
                self.links.schedule_flush(key.1, Urgency::Routine);
            }
        }
    }

    /// Returns whether the stalled positions have grown.
    fn add_stalled_positions(&mut self, positions: &Coverage) -> bool {
        let announced = &mut self.subscriptions.announced;
        if announced.stalled.is_superset(positions) {
            return false;
        }
        if !is_within_range_limit(&announced.stalled, positions) {
            self.count_drop("announcement_over_limit");
            return false;
        }
        announced.stalled.extend(positions.iter());
        announced.stalled_ms = self.clock_ms;
        true
    }

    pub(super) fn expire_announced_positions(&mut self) {
        let next_pruning_ms = &mut self.subscriptions.announced.next_pruning_ms;
        if take_timer(next_pruning_ms, self.clock_ms, PRUNING_INTERVAL_MS) {
            self.logs
                .retain_missing(&mut self.subscriptions.announced.positions);
            self.review_stalled_origins();
            self.resume_stalled_positions();
        }
        let backoff_ms = i64::from(!self.membership.is_in_core()) * 2 * MAX_BACKOFF_MS;
        let timeout_ms = ANNOUNCEMENT_TIMEOUT_MS + backoff_ms + self.links.slack_ms;
        if self.is_any_evidence_in_transit()
            && !self.is_receiving_backlog(self.identity.site, timeout_ms)
        {
            let positions = std::mem::take(&mut self.subscriptions.announced.positions);
            self.add_stalled_positions(&positions);
        }
    }

    /// Drops the stalled positions of dead origins. Asks the tree neighbours for theirs when such an
    /// origin returns, because it announces nothing if only this node could not reach it.
    fn review_stalled_origins(&mut self) {
        let membership = &self.membership;
        let is_alive = |node: &NodeId| membership.view.alive.binary_search(node).is_ok();
        let announced = &mut self.subscriptions.announced;
        // Just after a start or a heal, the view lacks nodes that are reachable.
        if self.clock_ms - announced.stalled_ms >= VIEW_LAG_MS + self.links.slack_ms {
            let origins = announced.stalled.iter_logs().map(|log| log.origin);
            (announced.dead_origins).extend(
                origins.filter(|node| !is_alive(node) && membership.get_address(*node).is_some()),
            );
            announced.stalled = (announced.stalled.iter())
                .filter(|(log, _)| is_alive(&log.origin))
                .collect();
        }
        if announced.dead_origins.extract_if(.., is_alive).count() > 0 {
            let site = self.identity.site;
            for connection in self.subscriptions.find_inbound(site, Purpose::Tree) {
                (self.links).send(connection, Message::Sync(site, SyncMessage::RequestStalled));
            }
        }
    }

    /// Announces the stalled positions again if their backlog has resumed.
    fn resume_stalled_positions(&mut self) {
        let stalled = &mut self.subscriptions.announced.stalled;
        let held = &self.logs.held;
        if (stalled.iter()).any(|(log, range)| held.intersect(log, range).next().is_some()) {
            let positions = std::mem::take(stalled);
            self.announce_positions(positions, None);
        }
    }

    /// Whether evidence of `site` is arriving in a backlog that has paused for less than `pause_ms`.
    pub(crate) fn is_receiving_backlog(&self, site: SiteId, pause_ms: i64) -> bool {
        let mut subscriptions = self.subscriptions.inbound.range(get_site_keys(site));
        subscriptions.any(|(key, inbound)| {
            !inbound.is_caught_up()
                && inbound
                    .purpose
                    .carries_stream(Stream::Evidence, is_dialled(key.1))
        }) || (self.holdings.get(&site))
            .is_some_and(|holding| self.clock_ms - holding.backlog_active_ms < pause_ms)
    }
}
