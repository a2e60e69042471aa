//! Keeps a gateway from uploading what another one has uploaded meanwhile.
//!
//! A gateway that was paused or cut off for seconds resumes with the backlog that it had, although
//! its successor has sent much of that. Its mirror notices the duplicates, and names what to omit.

use super::Replicator;
use crate::context::Context;
use crate::link::{SubscriptionKey, get_site_keys, is_dialled};
use crate::log::{Appended, Piece};
use crate::wire::{Message, Purpose, SyncMessage};

/// Fewer entries cost the uplink less than half a second.
const MIN_OMITTED_ENTRIES: u64 = 1024;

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
        for (key, inbound) in self.inbound.range_mut(get_site_keys(source.0)) {
            if inbound.purpose == Purpose::Uplink && *key != source && !is_dialled(key.1) {
                let range = change.chunk.get_range(0..head.entry_count);
                inbound.superseded.insert(change.chunk.log, range);
            }
        }
    }

    /// Handles a duplicate piece on the subscription `key`.
    pub(super) fn omit_superseded(&mut self, context: &mut Context, key: SubscriptionKey) {
        if let Some(inbound) = self.inbound.get_mut(&key)
            && inbound.superseded.count_entries() >= MIN_OMITTED_ENTRIES
        {
            let message = SyncMessage::Omit(std::mem::take(&mut inbound.superseded));
            context.links.send(key.1, Message::Sync(key.0, message));
        }
    }
}
