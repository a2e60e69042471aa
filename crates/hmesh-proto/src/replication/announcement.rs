//! Tells a whole site that a backlog has entered its tree.
//!
//! A new subscription sends the last chunk of each log on the live channel. Nodes beyond the
//! subscriber would otherwise take those chunks for complete logs until the backlog reaches them.
//!
//! `BacklogFollows` says at once that there is a backlog. `EvidenceFollows` names its positions, at
//! the pace of each link: no gap reveals a log of which a node has received nothing.

use hmesh_identity::SiteId;

use super::{SubscriptionKey, get_site_keys, is_within_range_limit};
use crate::link::{Urgency, is_dialled};
use crate::log::{Coverage, LogId, Stream};
use crate::mesh::{MAX_BACKOFF_MS, Mesh, take_timer};
use crate::wire::{Message, Purpose, SyncMessage};

/// Bounds the message rate, and ends an announcement that a graft leads in a cycle.
const MIN_INTERVAL_MS: i64 = 500;
/// Announced positions are forgotten if no backlog arrives for this long.
const ANNOUNCEMENT_TIMEOUT_MS: i64 = 3000;
const PRUNING_INTERVAL_MS: i64 = 500;

/// The evidence of this node's site that tree neighbours have announced.
#[derive(Default)]
pub struct AnnouncedEvidence {
    /// Includes the positions that have arrived since the last pruning.
    positions: Coverage,
    extended_ms: i64,
    next_pruning_ms: i64,
}

impl Mesh {
    /// Whether announced evidence of any epoch of `log` has yet to arrive.
    pub(crate) fn is_evidence_in_transit(&self, log: LogId) -> bool {
        let mut positions = self
            .subscriptions
            .announced
            .positions
            .iter_epochs(log)
            .collect();
        self.logs.retain_missing(&mut positions);
        !positions.is_empty()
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
            positions.extend(self.subscriptions.announced.positions.iter());
            positions.subtract(covered);
            outbound.unannounced = positions;
        }
    }

    /// Records and relays those of `positions` that are new to this node.
    pub(super) fn handle_announced_positions(
        &mut self,
        key: SubscriptionKey,
        mut positions: Coverage,
    ) {
        if !self.is_tree_subscription(key) {
            return;
        }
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
        announced.extended_ms = self.clock_ms;
        for (other, outbound) in self.subscriptions.outbound.range_mut(get_site_keys(key.0)) {
            if *other != key && outbound.purpose == Purpose::Tree {
                outbound.unannounced.extend(positions.iter());
                self.links.schedule_flush(other.1, Urgency::Routine);
            }
        }
    }

    pub(super) fn expire_announced_positions(&mut self) {
        let announced = &mut self.subscriptions.announced;
        if take_timer(
            &mut announced.next_pruning_ms,
            self.clock_ms,
            PRUNING_INTERVAL_MS,
        ) {
            self.logs.retain_missing(&mut announced.positions);
        }
        let backoff_ms = i64::from(!self.membership.is_in_core()) * 2 * MAX_BACKOFF_MS;
        let timeout_ms = ANNOUNCEMENT_TIMEOUT_MS + backoff_ms + self.links.slack_ms;
        if self.clock_ms - self.subscriptions.announced.extended_ms > timeout_ms
            && !self.is_receiving_backlog(self.identity.site, timeout_ms)
        {
            self.subscriptions.announced.positions = Coverage::default();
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

    fn is_tree_subscription(&self, key: SubscriptionKey) -> bool {
        let inbound = self.subscriptions.inbound.get(&key);
        inbound.is_some_and(|inbound| inbound.purpose == Purpose::Tree)
    }

    /// Announces a backlog if the tree neighbour of `key` holds `missing` evidence that nobody has
    /// announced.
    pub(super) fn announce_missing_evidence(&mut self, key: SubscriptionKey, missing: Coverage) {
        if !self.is_evidence_announced(&missing) {
            self.announce_backlog(key);
        }
    }

    /// Records that a backlog follows on the subscription `key`, and tells the other neighbours.
    pub(super) fn announce_backlog(&mut self, key: SubscriptionKey) {
        let is_tree = self.is_tree_subscription(key);
        let subscriptions = &mut self.subscriptions;
        let Some(holding) = self.holdings.get_mut(&key.0).filter(|_| is_tree) else {
            return;
        };
        holding.backlog_active_ms = self.clock_ms;
        if self.clock_ms < subscriptions.next_announcement_ms {
            return;
        }
        subscriptions.next_announcement_ms = self.clock_ms + MIN_INTERVAL_MS;
        for (other, outbound) in subscriptions.outbound.range(get_site_keys(key.0)) {
            if *other != key && outbound.purpose == Purpose::Tree {
                self.links
                    .send(other.1, Message::Sync(key.0, SyncMessage::BacklogFollows));
            }
        }
    }
}
