//! The messages of a partial replica.

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

use super::Mesh;
use crate::context::get_retention_time;
use crate::wire::{Decoder, HistoryReply, HistoryRequest, Message, Priority, SiteMessage};

impl Mesh {
    pub(super) fn handle_history_request(
        &mut self,
        connection: ConnectionId,
        request: HistoryRequest,
    ) {
        match (self.replicas).answer_history_request(&mut self.context, request) {
            Some(reply) => {
                (self.context.links).send(connection, Message::Site(SiteMessage::History(reply)))
            }
            None => self.context.reject_link(connection, "message_malformed"),
        }
    }

    pub(super) fn handle_history_reply(
        &mut self,
        (node, connection): (NodeId, ConnectionId),
        reply: HistoryReply,
    ) {
        if !self.replicas.partial.awaits_reply(node, connection) {
            return;
        }
        let (mut decoder, mut bytes) = (Decoder::default(), &reply.pieces[..]);
        while let Some(piece) = decoder.take_piece(&mut bytes) {
            let (log, unix_ms) = (piece.chunk.log, self.context.unix_ms);
            let is_signed = (piece.head)
                .is_some_and(|head| u64::from(head.entry_count) == piece.entries.count());
            if (log.site, log.origin) != (self.context.identity.site, node)
                || !(log.stream.is_evidence() && piece.offset == 0 && is_signed)
            {
                self.context.count_drop("record_unsolicited");
                continue;
            }
            let get_time = |stream, entry: &[u8]| get_retention_time(stream, entry, unix_ms);
            match self.context.logs.accept_piece(&piece, get_time) {
                Ok(change) if change.offsets.is_empty() && !change.has_new_head => {}
                Ok(change) => self.handle_change(&change, Some(connection), Priority::Live),
                Err(refusal) => self.context.count_drop(refusal.get_reason()),
            }
        }
        if (self
            .replicas
            .handle_history_reply(&mut self.context, node, reply))
        .is_none()
        {
            self.context.reject_link(connection, "message_malformed");
        }
    }
}
