//! The evidence that waits for a gateway's uplink: listing it, pausing it, and sending a part out of turn.

use hmesh_api::ConnectionId;

use super::Replicator;
use crate::context::Context;
use crate::link::{SubscriptionKey, Urgency};
use crate::log::{ChunkId, Coverage};
use crate::wire::{Message, Priority};

impl Replicator {
    /// Returns the evidence that waits for the link, or `None` unless this gateway uploads on `connection`.
    pub fn find_waiting_evidence(
        &self,
        context: &Context,
        connection: ConnectionId,
    ) -> Option<Coverage> {
        let outbound = self.outbound.get(&(context.identity.site, connection))?;
        let mut unsent = outbound.list_unsent_evidence();
        let queued = (outbound.urgent_upload).iter_queued_backlog(context.links.get(connection)?);
        unsent.extend(
            (queued.filter(|(chunk, _)| chunk.log.stream.is_evidence()))
                .map(|(chunk, offsets)| (chunk.log, chunk.get_range(offsets))),
        );
        (outbound.is_satellite_upload()).then(|| context.logs.held.select_common(&unsent))
    }

    /// Records the upload that has a preview.
    pub fn set_preview_link(&mut self, connection: Option<ConnectionId>) {
        for (key, outbound) in &mut self.outbound {
            outbound.has_preview = Some(key.1) == connection && outbound.is_satellite_upload();
        }
    }

    /// Whether uploads carry only the evidence that the shore requests.
    pub fn is_evidence_paused(&self) -> bool {
        self.is_evidence_paused
    }

    pub fn set_evidence_paused(&mut self, context: &mut Context, is_paused: bool) {
        if std::mem::replace(&mut self.is_evidence_paused, is_paused) == is_paused {
            return;
        }
        for ((_, connection), outbound) in &mut self.outbound {
            if outbound.is_satellite_upload() {
                tracing::info!(
                    is_exhausted = is_paused,
                    "the uplink's daily budget changes the upload"
                );
                outbound.is_evidence_paused = is_paused;
                context.links.schedule_flush(*connection, Urgency::Routine);
            }
        }
    }

    /// Sends `chunk` with its head on the live channel now, if a part of it still waits.
    pub fn send_requested_chunk(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        chunk: ChunkId,
    ) -> Option<()> {
        let link = context.links.get(key.1)?;
        let outbound = self.outbound.get_mut(&key).filter(|outbound| {
            outbound.has_unsent_part(chunk)
                || (outbound.urgent_upload.iter_queued_backlog(link))
                    .any(|queued| queued.0 == chunk)
        })?;
        // The mirror takes a chunk only in order, and the backlog channel may still hold its start.
        let offset = outbound.urgent_upload.find_unacknowledged_offset(chunk);
        outbound.queue_head(chunk);
        let piece = outbound.take_urgent_piece(chunk, offset, &mut context.logs)?;
        let (link, mut batch) = (context.links.get_mut(key.1)?, Vec::new());
        outbound.urgent_upload.forget_pieces(chunk);
        (outbound.urgent_upload).record_piece(link, Priority::Live, &piece);
        (link.flows[Priority::Live as usize].encoder).put_piece(&piece, &mut batch);
        context.counters.requested_chunks += 1;
        (context.links).send(key.1, Message::Pieces(Priority::Live, batch.into()));
        Some(())
    }
}
