//! Receiving pieces from peers, and requesting the resend of incomplete chunks.

use hmesh_api::ConnectionId;

use super::Replicator;
use crate::context::{Context, get_retention_time};
use crate::link::{SubscriptionKey, get_site_keys, is_dialled};
use crate::log::{Appended, ChunkId, Coverage, Piece, Position, Refusal};
use crate::wire::{Message, SyncMessage};

/// The shortest interval between two requests for one chunk on one link.
const RESEND_INTERVAL_MS: i64 = 1500;

/// A request of the last [`RESEND_INTERVAL_MS`].
pub(super) struct ResendRequest {
    sent_ms: i64,
    /// The last offset of the pieces refused since. They may have overtaken the answer on another
    /// channel, and then it lacks their entries.
    refused_offset: Option<u8>,
}

fn lacks_signed_entry(context: &Context, position: Position) -> bool {
    context.logs.is_unsigned(position) || !context.logs.held.contains(position)
}

impl Replicator {
    /// Logs what is new in `piece`, and returns that change.
    pub fn handle_piece(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        piece: &mut Piece,
    ) -> Option<Appended> {
        let log = piece.chunk.log;
        let key = (log.site, connection);
        let is_carried = (self.inbound.get(&key)).is_some_and(|inbound| {
            inbound
                .purpose
                .carries_stream(log.stream, is_dialled(connection))
        });
        if !is_carried && !self.take_refilled_piece(key, piece) {
            context.count_drop("record_unsolicited");
            return None;
        }
        // Only an uplink defers heads.
        let may_lack_head = !context.is_own_site(log.site);
        let signed_count = piece
            .head
            .and_then(|head| head.entry_count.checked_sub(piece.offset));
        match signed_count {
            _ if may_lack_head => {}
            Some(signed_count) => piece.entries.truncate(signed_count.into()),
            None => {
                context.count_drop("record_unsigned");
                return None;
            }
        }
        let unix_ms = context.unix_ms;
        match context.logs.accept_piece(piece, |stream, entry| {
            get_retention_time(stream, entry, unix_ms)
        }) {
            Ok(change) if change.offsets.is_empty() && !change.has_new_head => {
                context.counters.duplicate_records += 1;
                self.omit_superseded(context, key);
            }
            Ok(change) => {
                if context.directory.is_vessel(log.site) && !context.is_own_site(log.site) {
                    self.record_superseded(key, piece, &change);
                }
                return Some(change);
            }
            Err(refusal) => {
                context.count_drop(refusal.get_reason());
                let offset = match refusal {
                    Refusal::Gap(offset) => offset,
                    Refusal::MissingCertificate => 0,
                    Refusal::Expired => {
                        let positions =
                            [(log, piece.chunk.get_range_from(0))].into_iter().collect();
                        let refused = context.logs.get_deleted().select_common(&positions);
                        self.handle_expired_positions(context, key, &refused);
                        return None;
                    }
                    _ => return None,
                };
                if let Some(request) = self.resend_requests.get_mut(&(piece.chunk, connection)) {
                    let end = piece.offset + piece.entries.iter().count() as u8;
                    request.refused_offset = request.refused_offset.max(end.checked_sub(1));
                }
                self.request_resend(context, key, piece.chunk, offset);
            }
        }
        None
    }

    /// Asks every server for the chunks that failed a check, which they take for delivered.
    pub fn request_truncated_chunks(&mut self, context: &mut Context) {
        for chunk in std::mem::take(&mut context.logs.truncated_chunks) {
            let servers = self.inbound.range(get_site_keys(chunk.log.site));
            let servers: Vec<_> = servers.map(|(key, _)| *key).collect();
            // The answer to a recent request may have been refused already.
            if (servers.iter()).any(|key| self.resend_requests.contains_key(&(chunk, key.1))) {
                context.logs.truncated_chunks.insert(chunk);
                continue;
            }
            for key in servers {
                self.request_resend(context, key, chunk, 0);
            }
        }
    }

    /// Asks for the chunks of `omitted` that still lack a head. A gateway whose copy of a chunk is
    /// shorter than the mirror's has sent nothing of it.
    pub(super) fn request_missing_heads(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        mut omitted: Coverage,
    ) {
        while let Some((chunk, offsets)) = omitted.pop_chunk() {
            if lacks_signed_entry(context, chunk.get_position(offsets.end - 1)) {
                self.request_resend(context, key, chunk, offsets.start);
            }
        }
    }

    /// Forgets old requests, and repeats those that have not replaced the pieces refused since.
    pub(super) fn expire_resend_requests(&mut self, context: &mut Context) {
        let expired = self.resend_requests.extract_if(.., |_, request| {
            context.clock_ms - request.sent_ms >= RESEND_INTERVAL_MS
        });
        for ((chunk, connection), request) in Vec::from_iter(expired) {
            if let Some(offset) = request.refused_offset
                && lacks_signed_entry(context, chunk.get_position(offset))
            {
                self.request_resend(context, (chunk.log.site, connection), chunk, 0);
            }
        }
    }

    fn request_resend(
        &mut self,
        context: &mut Context,
        (site, connection): SubscriptionKey,
        chunk: ChunkId,
        offset: u8,
    ) {
        self.resend_requests
            .entry((chunk, connection))
            .or_insert_with(|| {
                context.links.send(
                    connection,
                    Message::Sync(site, SyncMessage::Resend { chunk, offset }),
                );
                ResendRequest {
                    sent_ms: context.clock_ms,
                    refused_offset: None,
                }
            });
    }
}
