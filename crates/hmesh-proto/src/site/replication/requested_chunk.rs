//! Sending one chunk of a backlog out of turn.

use super::Replicator;
use crate::context::Context;
use crate::link::SubscriptionKey;
use crate::log::ChunkId;
use crate::wire::{Message, Priority};

impl Replicator {
    /// Sends `id` on the backlog channel now, if it is still in the backlog of the subscription.
    pub fn send_backlog_chunk(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        id: ChunkId,
    ) -> Option<()> {
        let outbound = self
            .outbound
            .get_mut(&key)
            .filter(|_| id.index < ChunkId::INDEX_LIMIT)?;
        let range = id.get_range_from(0);
        let offset = outbound
            .backlog
            .intersect(id.log, range.clone())
            .next()?
            .start
            - range.start;
        let mut piece = context.logs.read_chunk(id, |chunk| {
            (chunk.entry_count > 0).then(|| chunk.build_piece(id, offset as u8))
        })?;
        if piece.head.is_some() && outbound.unknown_logs[Priority::Backlog as usize].remove(&id.log)
        {
            piece.certificate =
                (context.logs.get_origin(id.log)).map(|origin| origin.certificate.clone());
        }
        outbound.backlog.remove(id.log, range);
        let mut batch = Vec::new();
        let flow = &mut context.links.get_mut(key.1)?.flows[Priority::Backlog as usize];
        flow.encoder.put_piece(&piece, &mut batch);
        context
            .links
            .send(key.1, Message::Pieces(Priority::Backlog, batch.into()));
        Some(())
    }
}
