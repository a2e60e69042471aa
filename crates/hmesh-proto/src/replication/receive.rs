//! Receiving pieces from peers, and requesting the resend of incomplete chunks.

use super::{SubscriptionKey, get_site_keys};
use crate::api::ConnectionId;
use crate::link::is_dialled;
use crate::log::{ChunkId, Coverage, Entries, Piece, Refusal, Stream, get_contribution_time};
use crate::mesh::Mesh;
use crate::placement::TREE_FANOUT;
use crate::ring::Settlement;
use crate::verdict::Verdict;
use crate::wire::{Message, Priority, SyncMessage};

/// The shortest interval between two requests for one chunk on one link.
pub const RESEND_INTERVAL_MS: i64 = 1500;
/// With more than this waiting for the disk, peers' entries are refused.
const MAX_BUFFERED_BYTES: u64 = 96 << 20;

/// Returns the time from which an entry's retention period runs.
pub fn get_retention_time(stream: Stream, entry: &[u8], unix_ms: i64) -> i64 {
    let time_ms = match stream {
        Stream::Control => Some(i64::MAX),
        Stream::Verdict | Stream::Notice => {
            Verdict::decode(entry).map(|verdict| verdict.body.time_ms)
        }
        Stream::Settlement => {
            Settlement::decode(entry).map(|settlement| settlement.retained_from_ms)
        }
        Stream::Evidence | Stream::Flood | Stream::Withheld => get_contribution_time(entry),
    };
    time_ms.unwrap_or(unix_ms)
}

impl Mesh {
    pub(crate) fn handle_pieces(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        mut batch: &[u8],
    ) {
        if self.logs.storage.get_status().buffered_bytes > MAX_BUFFERED_BYTES {
            return self.reject_link(connection, "disk_backlog");
        }
        if priority == Priority::Backlog {
            self.tree.backlog_received_ms = self.clock_ms;
        }
        let mut entries = Entries::default();
        while !batch.is_empty()
            && let Some(link) = self.links.get_mut(connection)
        {
            let decoder = &mut link.flows[priority as usize].decoder;
            let Some(mut piece) = decoder.take_piece_into(&mut batch, entries) else {
                self.index_pending_facts();
                return self.reject_link(connection, "message_malformed");
            };
            self.handle_piece(connection, priority, &mut piece);
            entries = piece.entries;
            if self.logs.is_cache_full() {
                self.logs.evict_chunks(self.clock_ms);
                self.schedule_sync(100);
            }
        }
        self.index_pending_facts();
    }

    fn handle_piece(&mut self, connection: ConnectionId, priority: Priority, piece: &mut Piece) {
        let log = piece.chunk.log;
        let key = (log.site, connection);
        let inbound = self.subscriptions.inbound.get(&key);
        if !inbound.is_some_and(|inbound| {
            inbound
                .purpose
                .carries_stream(log.stream, is_dialled(connection))
        }) {
            return self.count_drop("record_unsolicited");
        }
        // Inside a site, heads are deferred only downward, and only beyond the core.
        let may_lack_head = !self.is_own_site(log.site)
            || is_dialled(connection) && self.membership.view.enrolled_count > 1 + TREE_FANOUT;
        let signed_count = piece
            .head
            .and_then(|head| head.entry_count.checked_sub(piece.offset));
        match signed_count {
            _ if may_lack_head => {}
            Some(signed_count) => piece.entries.truncate(signed_count.into()),
            None => return self.count_drop("record_unsigned"),
        }
        let unix_ms = self.unix_ms;
        match self.logs.accept_piece(piece, |stream, entry| {
            get_retention_time(stream, entry, unix_ms)
        }) {
            Ok(change) if change.offsets.is_empty() && !change.has_new_head => {
                self.counters.duplicate_records += 1
            }
            Ok(change) => self.apply_change(&change, Some(connection), priority),
            Err(refusal) => {
                self.count_drop(refusal.get_reason());
                match refusal {
                    Refusal::Gap(offset) => self.request_resend(key, piece.chunk, offset),
                    Refusal::MissingCertificate => self.request_resend(key, piece.chunk, 0),
                    _ => {}
                }
            }
        }
    }

    /// Asks every server for the chunks that failed a check, which they take for delivered.
    pub(crate) fn request_truncated_chunks(&mut self) {
        for chunk in std::mem::take(&mut self.logs.truncated_chunks) {
            let servers = self
                .subscriptions
                .inbound
                .range(get_site_keys(chunk.log.site));
            for key in servers.map(|(key, _)| *key).collect::<Vec<_>>() {
                self.request_resend(key, chunk, 0);
            }
        }
    }

    /// Asks for the chunks of `omitted` that still lack a head. A gateway whose copy of a chunk is
    /// shorter than the mirror's has sent nothing of it.
    pub(super) fn request_missing_heads(&mut self, key: SubscriptionKey, mut omitted: Coverage) {
        while let Some((chunk, offsets)) = omitted.pop_chunk() {
            let last = chunk.get_position(offsets.end - 1);
            if self.logs.is_unsigned(last) || !self.logs.held.contains(last) {
                self.request_resend(key, chunk, offsets.start);
            }
        }
    }

    fn request_resend(&mut self, (site, connection): SubscriptionKey, chunk: ChunkId, offset: u8) {
        self.subscriptions
            .resends_ms
            .entry((chunk, connection))
            .or_insert_with(|| {
                self.links.send(
                    connection,
                    Message::Sync(site, SyncMessage::Resend { chunk, offset }),
                );
                self.clock_ms
            });
    }
}
