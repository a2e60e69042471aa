//! Keeps a node from copying a site's history for a role as its mirror that may last only seconds.
//!
//! A restart, a cut and each step of a heal give that role to other nodes. Such a node takes the new and the
//! recent evidence at once, and tells its partner to omit the rest. It takes that too once it has had the role
//! for as long as the copy would take, or as soon as another process relies on it. So it wastes no copy that
//! would outlast the role, and the history lacks a mirror for at most twice as long as otherwise.

use hmesh_identity::SiteId;

use super::{Inbound, Replicator};
use crate::context::Context;
use crate::link::{SubscriptionKey, get_site_keys};
use crate::log::{ChunkId, Coverage};
use crate::timing::{MAX_HISTORY_DELAY_MS, RECENT_EVENT_MS};
use crate::wire::{Message, SyncMessage};

/// The rate of a copy that shares the thread with live evidence and other copies.
const COPIED_ENTRIES_PER_MS: u64 = 5;

/// Why this node holds another site.
#[derive(Clone, Copy, Debug)]
pub enum HistoryNeed {
    /// A process relies on its history.
    Used,
    /// It is a mirror in its own view.
    Mirror,
    /// It has been one until lately, or is one only in the view of the site or of a mirror.
    Relay,
}

/// The history that one subscription may postpone.
pub(super) struct PostponedHistory {
    /// What the partner held at the subscription and this node lacked, except what it has been told to omit.
    offered: Coverage,
    /// Older chunks are history. The former mirror may lack the others.
    recent_start_ms: i64,
    /// The time that its copy would take.
    copy_ms: i64,
}

impl Replicator {
    /// Tells the partner to omit the entries before `chunk`, which has arrived, if that is history.
    pub(super) fn omit_history(
        &mut self,
        context: &mut Context,
        (site, connection): SubscriptionKey,
        chunk: ChunkId,
    ) {
        let Some(Inbound {
            history: Some(history),
            offer,
            ..
        }) = self.inbound.get_mut(&(site, connection))
        else {
            return;
        };
        let (log, earlier) = (chunk.log, 0..chunk.get_position(0).sequence);
        let ranges = history.offered.intersect(log, earlier.clone());
        let omitted: Coverage = ranges.map(|range| (log, range)).collect();
        if !omitted.is_empty()
            && (context.logs).read_chunk(chunk, |chunk| chunk.times.newest_ms)
                < history.recent_start_ms
        {
            history.offered.remove(log, earlier);
            offer.omitted.extend(omitted.iter());
            let message = Message::Sync(site, SyncMessage::Omit(omitted));
            context.links.send(connection, message);
        }
    }

    /// Records that the partner of this mirror's subscription `key` holds `held`.
    pub(super) fn offer_history(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        held: &Coverage,
    ) {
        let Some(inbound) = self.inbound.get_mut(&key) else {
            return;
        };
        let mut offered: Coverage = (held.iter_site(key.0))
            .filter(|(log, _)| log.stream.is_evidence())
            .collect();
        context.logs.retain_missing(&mut offered);
        let copy_ms = (offered.count_entries() / COPIED_ENTRIES_PER_MS) as i64;
        inbound.history = Some(PostponedHistory {
            offered,
            recent_start_ms: context.unix_ms - RECENT_EVENT_MS,
            copy_ms,
        });
        context.request_reconciliation();
    }

    /// Requests the postponed history of `site` that is due. This node has held the site for `held_ms`.
    pub fn reconcile_history(
        &mut self,
        context: &mut Context,
        site: SiteId,
        need: HistoryNeed,
        held_ms: i64,
    ) {
        for (key, inbound) in self.inbound.range_mut(get_site_keys(site)) {
            let is_due = |history: &mut PostponedHistory| {
                held_ms
                    >= match need {
                        HistoryNeed::Used => 0,
                        HistoryNeed::Mirror => history.copy_ms.min(MAX_HISTORY_DELAY_MS),
                        HistoryNeed::Relay => MAX_HISTORY_DELAY_MS,
                    }
            };
            if inbound.history.take_if(is_due).is_some() {
                let omitted = std::mem::take(&mut inbound.offer.omitted);
                if !omitted.is_empty() {
                    let entry_count = omitted.count_entries();
                    tracing::debug!(?need, held_ms, entry_count, "a mirror requests the history");
                }
                inbound.offer.request_restoration(context, *key, omitted);
            }
        }
    }

    /// Whether a partner has been told to omit a part of the history of `site`.
    pub fn has_postponed_history(&self, site: SiteId) -> bool {
        (self.inbound.range(get_site_keys(site)))
            .any(|(_, inbound)| inbound.history.is_some() && !inbound.offer.omitted.is_empty())
    }
}
