//! Tells a whole site that a backlog has entered its tree.
//!
//! A new subscription sends the last chunk of each log on the live channel. Nodes beyond the
//! subscriber would otherwise take those chunks for complete logs until the backlog reaches them.

use super::{SubscriptionKey, get_site_keys};
use crate::log::Coverage;
use crate::mesh::Mesh;
use crate::wire::{Message, Purpose, SyncMessage};

/// Bounds the message rate, and ends an announcement that a graft leads in a cycle.
const MIN_INTERVAL_MS: i64 = 500;

impl Mesh {
    /// Announces a backlog if the tree neighbour of `key`, which holds `held`, has new evidence.
    pub(super) fn announce_missing_evidence(&mut self, key: SubscriptionKey, mut held: Coverage) {
        self.logs.retain_missing(&mut held);
        if held.iter_logs().any(|log| log.stream.is_evidence()) {
            self.announce_backlog(key);
        }
    }

    /// Records that a backlog follows on the subscription `key`, and tells the other neighbours.
    pub(super) fn announce_backlog(&mut self, key: SubscriptionKey) {
        let subscriptions = &mut self.subscriptions;
        let inbound = subscriptions.inbound.get(&key);
        let is_tree = inbound.is_some_and(|inbound| inbound.purpose == Purpose::Tree);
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
