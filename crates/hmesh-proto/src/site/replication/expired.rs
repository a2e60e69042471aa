//! Ends the wait for announced evidence that has expired, and will therefore never be sent.
//!
//! Storage deletes whole segments, so only a read shows that a chunk has expired. A server names the
//! chunks that it skips for that reason, and each node that awaited them tells its other neighbours.

use hmesh_identity::Uplink;

use super::{Replicator, is_within_range_limit};
use crate::context::Context;
use crate::link::{SubscriptionKey, get_site_keys};
use crate::log::Coverage;
use crate::wire::{Message, Purpose, SyncMessage};

pub(super) fn send_expired_positions(
    context: &mut Context,
    (site, connection): SubscriptionKey,
    positions: Coverage,
) {
    if !positions.is_empty() {
        let message = Message::Sync(site, SyncMessage::Expired(positions));
        context.links.send(connection, message);
    }
}

/// Removes `positions` from `coverage` unless that could exceed the limit of ranges. Returns the removed part.
pub(super) fn extract_positions(coverage: &mut Coverage, positions: &Coverage) -> Coverage {
    if !is_within_range_limit(coverage, positions) {
        return Coverage::default();
    }
    let extracted = coverage.select_common(positions);
    coverage.subtract(&extracted);
    extracted
}

impl Replicator {
    /// Stops awaiting `positions` if `key` is a subscription of the tree or of a refill.
    pub(super) fn handle_expired_positions(
        &mut self,
        context: &mut Context,
        key @ (site, source): SubscriptionKey,
        positions: &Coverage,
    ) {
        let Some(inbound) = self.inbound.get_mut(&key) else {
            return;
        };
        if let Some(awaited) = &mut inbound.refill {
            extract_positions(awaited, positions);
        } else if inbound.purpose != Purpose::Tree {
            return;
        }
        let mut withdrawn = self.withdraw_announcement(positions);
        if context.identity.uplink == Uplink::Satellite {
            withdrawn.extend(self.record_expired_refill(context, positions).iter());
        }
        for (key, outbound) in self.outbound.range_mut(get_site_keys(site)) {
            if key.1 != source && outbound.is_to_holder() {
                outbound.unannounced.subtract(&withdrawn);
                send_expired_positions(context, *key, withdrawn.clone());
            }
        }
    }
}
