//! Keeps a gateway from uploading what another one has uploaded meanwhile.
//!
//! A gateway that was paused or cut off for seconds resumes with the backlog that it had, although
//! its successor has sent much of that. Its mirror notices the duplicates, and names what to omit. After
//! the heal of a split shore it names what the other side's mirrors supply, while that arrives.

use super::Replicator;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{SubscriptionKey, get_site_keys, is_dialled};
use crate::log::{Appended, Piece};
use crate::timing::BACKLOG_PAUSE_MS;
use crate::wire::{Message, Purpose, SyncMessage};

/// Fewer entries cost the uplink less than half a second.
const MIN_OMITTED_ENTRIES: u64 = 1024;
/// A report takes about 30 bytes for each log.
const REPORT_INTERVAL_MS: i64 = 500;

impl Replicator {
    /// Records what `piece` has newly signed for every gateway of its site but the one of `source`.
    pub(super) fn record_superseded(
        &mut self,
        source: SubscriptionKey,
        piece: &Piece,
        change: &Appended,
    ) {
        let Some(head) = piece.head.filter(|_| change.has_new_head) else {
            return;
        };
        let is_history = self.inbound.get(&source).is_some_and(|inbound| {
            inbound.purpose != Purpose::Uplink && (change.is_new_log || !inbound.is_caught_up())
        });
        for (key, inbound) in self.inbound.range_mut(get_site_keys(source.0)) {
            if inbound.purpose == Purpose::Uplink && *key != source && !is_dialled(key.1) {
                let range = change.chunk.get_range(0..head.entry_count);
                inbound.superseded.insert(change.chunk.log, range);
                inbound.has_unreported_history |= is_history;
            }
        }
    }

    /// Tells each gateway what others have supplied: what it was not told to omit while a backlog
    /// arrives, and the rest once that has ended.
    pub(super) fn report_mirrored_history(&mut self, context: &mut Context, replicas: &Replicas) {
        for (&(site, connection), inbound) in &mut self.inbound {
            let is_due = !inbound.superseded.is_empty()
                && !inbound.is_answer_deferred
                && context.clock_ms - inbound.superseded_report_ms >= REPORT_INTERVAL_MS
                && (replicas.get_replica(&site)).is_some_and(|replica| {
                    replica.backlog_active_ms
                        >= inbound.superseded_report_ms.max(inbound.started_ms)
                });
            if !is_due {
                continue;
            }
            inbound.superseded_report_ms = context.clock_ms;
            let mut positions = std::mem::take(&mut inbound.superseded);
            inbound.superseded = positions.select_common(&inbound.claimed);
            positions.subtract(&inbound.claimed);
            if !positions.is_empty() {
                let message = Message::Sync(site, SyncMessage::Omit(positions));
                context.links.send(connection, message);
            }
        }
        let due_keys = self.inbound.iter().filter(|(key, inbound)| {
            inbound.has_unreported_history
                && !self.is_receiving_backlog(context, replicas, key.0, BACKLOG_PAUSE_MS)
        });
        for key in Vec::from_iter(due_keys.map(|(key, _)| *key)) {
            self.send_superseded(context, key);
        }
    }

    fn send_superseded(&mut self, context: &mut Context, key: SubscriptionKey) {
        if let Some(inbound) = self.inbound.get_mut(&key) {
            inbound.has_unreported_history = false;
            let message = SyncMessage::Omit(std::mem::take(&mut inbound.superseded));
            context.links.send(key.1, Message::Sync(key.0, message));
        }
    }

    /// Handles a duplicate piece on the subscription `key`.
    pub(super) fn omit_superseded(&mut self, context: &mut Context, key: SubscriptionKey) {
        if let Some(inbound) = self.inbound.get(&key)
            && inbound.superseded.count_entries() >= MIN_OMITTED_ENTRIES
        {
            self.send_superseded(context, key);
        }
    }
}
