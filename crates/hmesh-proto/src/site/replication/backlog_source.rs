//! Takes a large backlog from one tree neighbour at a time.
//!
//! After the heal of a split site, about half of a node's neighbours hold the evidence that it
//! lacks, and the others would relay it. The node chooses one holder as the source, and tells the
//! others to omit what that holds. Only a holder is chosen, so two nodes never wait for each other.

use hmesh_api::ConnectionId;

use super::Replicator;
use crate::context::Context;
use crate::link::{SubscriptionKey, Urgency, get_site_keys};
use crate::log::Coverage;
use crate::wire::{Message, Priority, Purpose, SyncMessage};

/// Fewer entries fit into one window, which is in flight before an omission arrives.
const MIN_BACKLOG_ENTRIES: u64 = 4096;
/// How long a source is exclusive, without the slack for overload.
const EXCLUSIVE_MS: i64 = 10_000;
/// How long all neighbours send after that, so that a source cannot withhold what it claims to hold.
const SHARED_MS: i64 = 2000;

/// The state of one inbound subscription to this node's site.
#[derive(Default)]
pub struct BacklogOffer {
    /// The evidence that the neighbour held at its subscription and this node lacked, if that is much.
    offered: Coverage,
    /// What the neighbour was told to omit.
    omitted: Coverage,
    /// The `Restore` messages that the neighbour has yet to confirm.
    restore_count: usize,
}

impl BacklogOffer {
    /// Whether the neighbour's `CaughtUp` covers all that it holds.
    pub(super) fn is_unrestricted(&self) -> bool {
        self.omitted.is_empty() && self.restore_count == 0
    }
}

#[derive(Default)]
pub struct BacklogSource {
    /// The source, and its offer.
    current: Option<(ConnectionId, Coverage)>,
    /// The end of the current or last exclusive period. A change of source does not extend it.
    exclusive_until_ms: Option<i64>,
}

impl Replicator {
    /// Records that the tree neighbour of `key` holds the evidence `missing`, which this node lacks.
    pub(super) fn record_backlog_offer(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        missing: &Coverage,
    ) {
        if missing.count_entries() >= MIN_BACKLOG_ENTRIES
            && let Some(inbound) = self.inbound.get_mut(&key)
        {
            inbound.offer.offered = missing.clone();
            if self.backlog_source.current.is_none() {
                self.backlog_source.current = self.choose_backlog_source(context);
            }
        }
        self.send_omissions(context);
    }

    pub fn review_backlog_source(&mut self, context: &mut Context) {
        self.backlog_source.current = self.choose_backlog_source(context);
        self.send_omissions(context);
    }

    /// Keeps the source until it has sent its offer, and then takes the largest offer.
    fn choose_backlog_source(&mut self, context: &Context) -> Option<(ConnectionId, Coverage)> {
        let source = &mut self.backlog_source;
        let former = source.current.take().map(|(connection, _)| connection);
        let inbounds = (self.inbound).range_mut(get_site_keys(context.identity.site));
        let (_, connection, offered) = inbounds
            .filter_map(|((_, connection), inbound)| {
                let is_former = former == Some(*connection);
                let min_count = if is_former { 1 } else { MIN_BACKLOG_ENTRIES };
                let entry_count = context.logs.count_missing(&inbound.offer.offered);
                if entry_count < min_count || inbound.is_caught_up() {
                    inbound.offer.offered = Coverage::default();
                    return None;
                }
                Some((
                    (is_former, entry_count),
                    *connection,
                    &inbound.offer.offered,
                ))
            })
            .max_by_key(|(preference, ..)| *preference)?;
        (source.exclusive_until_ms).take_if(|until_ms| *until_ms + SHARED_MS <= context.clock_ms);
        let until_ms = context.clock_ms + EXCLUSIVE_MS + context.links.slack_ms;
        (context.clock_ms < *source.exclusive_until_ms.get_or_insert(until_ms))
            .then(|| (connection, offered.clone()))
    }

    /// Tells each tree neighbour and mirror how the positions that it should omit have changed.
    pub(super) fn send_omissions(&mut self, context: &mut Context) {
        let site = context.identity.site;
        let nothing = Coverage::default();
        for ((_, connection), inbound) in self.inbound.range_mut(get_site_keys(site)) {
            let omitted = match &self.backlog_source.current {
                Some((source, offered)) if source != connection => offered,
                _ => &nothing,
            };
            // A leaf has no entries in common with the source.
            let is_leaf = (self.outbound.get(&(site, *connection)))
                .is_some_and(|outbound| outbound.leaf.is_some());
            if is_leaf || inbound.purpose == Purpose::Uplink || inbound.offer.omitted == *omitted {
                continue;
            }
            let mut restored = std::mem::replace(&mut inbound.offer.omitted, omitted.clone());
            restored.subtract(omitted);
            context.logs.retain_missing(&mut restored);
            if !omitted.is_empty() {
                let message = SyncMessage::Omit(omitted.clone());
                context
                    .links
                    .send(*connection, Message::Sync(site, message));
            }
            if !restored.is_empty() {
                inbound.offer.restore_count += 1;
                let message = SyncMessage::Restore(restored);
                context
                    .links
                    .send(*connection, Message::Sync(site, message));
            }
        }
    }

    pub(super) fn handle_omission(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        positions: &Coverage,
    ) {
        if let Some(outbound) = self.outbound.get_mut(&key)
            && !outbound.omit_positions(positions)
        {
            context.count_drop("omission_over_limit");
        }
    }

    pub(super) fn handle_restoration(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        positions: &Coverage,
    ) {
        if let Some(outbound) = self.outbound.get_mut(&key) {
            outbound.restore_positions(key.0, positions, &context.logs);
            self.apply_filter(context, key.1);
            context
                .links
                .send(key.1, Message::Sync(key.0, SyncMessage::Restored));
            context.links.schedule_flush(key.1, Urgency::Immediate);
        }
    }

    /// Discards the neighbour's earlier `CaughtUp`, which did not cover the restored positions.
    pub(super) fn confirm_restoration(&mut self, key: SubscriptionKey) {
        if let Some(inbound) = self.inbound.get_mut(&key)
            && inbound.offer.restore_count > 0
        {
            inbound.offer.restore_count -= 1;
            inbound.caught_up[Priority::Backlog as usize] = false;
        }
    }
}
