//! Tells a whole site that a backlog has entered its tree.
//!
//! A new subscription sends the last chunk of each log on the live channel. Nodes beyond the
//! subscriber would otherwise take those chunks for complete logs until the backlog reaches them.
//!
//! `EvidenceFollows` names the positions, since no gap reveals a log of which a node has received
//! nothing.

use hmesh_identity::SiteId;

use super::{SubscriptionKey, get_site_keys, is_within_range_limit};
use crate::api::ConnectionId;
use crate::link::{Urgency, is_dialled};
use crate::log::{Coverage, Stream};
use crate::mesh::{MAX_BACKOFF_MS, Mesh, take_timer};
use crate::wire::Purpose;

/// Announced positions count as stalled if no backlog arrives for this long.
const ANNOUNCEMENT_TIMEOUT_MS: i64 = 3000;
/// How long stalled positions are announced on new links. Without a limit, positions that no member
/// holds would return after every change of the tree.
const STALLED_ANNOUNCEMENT_MS: i64 = 300_000;
const PRUNING_INTERVAL_MS: i64 = 500;

/// The evidence of this node's site that tree neighbours have announced.
#[derive(Default)]
pub struct AnnouncedEvidence {
    /// Includes the positions that have arrived since the last pruning.
    positions: Coverage,
    /// Positions whose backlog has stopped. Nothing waits for them, but they may hold copies.
    stalled: Coverage,
    /// When `stalled` last grew.
    stalled_ms: i64,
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
            if self.clock_ms - announced.stalled_ms < STALLED_ANNOUNCEMENT_MS {
                positions.extend(announced.stalled.iter());
            }
            positions.subtract(covered);
            outbound.unannounced = positions;
        }
    }

    pub(super) fn handle_announced_positions(&mut self, key: SubscriptionKey, positions: Coverage) {
        let inbound = self.subscriptions.inbound.get(&key);
        if inbound.is_some_and(|inbound| inbound.purpose == Purpose::Tree) {
            self.announce_positions(positions, Some(key.1));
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
        for (key, outbound) in self.subscriptions.outbound.range_mut(get_site_keys(site)) {
            if Some(key.1) != source && outbound.purpose == Purpose::Tree {
                outbound.unannounced.extend(positions.iter());
                self.links.schedule_flush(key.1, Urgency::Routine);
            }
        }
    }

    pub(super) fn expire_announced_positions(&mut self) {
        let next_pruning_ms = &mut self.subscriptions.announced.next_pruning_ms;
        if take_timer(next_pruning_ms, self.clock_ms, PRUNING_INTERVAL_MS) {
            self.logs
                .retain_missing(&mut self.subscriptions.announced.positions);
            self.prune_stalled_positions();
        }
        let backoff_ms = i64::from(!self.membership.is_in_core()) * 2 * MAX_BACKOFF_MS;
        let timeout_ms = ANNOUNCEMENT_TIMEOUT_MS + backoff_ms + self.links.slack_ms;
        if self.is_any_evidence_in_transit()
            && !self.is_receiving_backlog(self.identity.site, timeout_ms)
        {
            let announced = &mut self.subscriptions.announced;
            let positions = std::mem::take(&mut announced.positions);
            if !is_within_range_limit(&announced.stalled, &positions) {
                return self.count_drop("announcement_over_limit");
            }
            if !announced.stalled.is_superset(&positions) {
                announced.stalled.extend(positions.iter());
                announced.stalled_ms = self.clock_ms;
            }
        }
    }

    /// Drops the stalled positions of dead origins, which announce them again when they return.
    /// Announces the others again if their backlog has resumed.
    fn prune_stalled_positions(&mut self) {
        let alive = &self.membership.view.alive;
        let stalled = &mut self.subscriptions.announced.stalled;
        *stalled = (stalled.iter())
            .filter(|(log, _)| alive.binary_search(&log.origin).is_ok())
            .collect();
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
