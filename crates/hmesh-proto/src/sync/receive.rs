//! Taking pieces from peers, and passing new entries to the roles that use them.

use super::{SubscriptionKey, get_site_keys};
use crate::api::ConnectionId;
use crate::link::{Urgency, is_dialled};
use crate::log::{Appended, ChunkId, Coverage, Piece, Refusal, Stream, get_contribution_time};
use crate::mesh::Mesh;
use crate::placement::TREE_FANOUT;
use crate::ring::Settlement;
use crate::verdict::Verdict;
use crate::wire::{Message, Priority, SyncMessage};

/// The shortest interval between two requests for one chunk on one link.
pub const RESEND_INTERVAL_MS: i64 = 1500;
/// With more than this waiting for the disk, peers' entries are refused.
const MAX_BUFFERED_BYTES: u64 = 96 << 20;
/// A contribution with at least this share of its threshold travels ahead of the pace: few of them
/// make an episode.
const SIGNIFICANT_SHARE: f64 = 1.0 / 32.0;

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
        while !batch.is_empty() {
            let Some(link) = self.links.get_mut(connection) else {
                return;
            };
            match link.flows[priority as usize].decoder.take_piece(&mut batch) {
                Some(piece) => self.handle_piece(connection, priority, piece),
                None => return self.reject_link(connection, "message_malformed"),
            }
            if self.logs.is_cache_full() {
                self.logs.evict_chunks(self.clock_ms);
                self.schedule_sync(100);
            }
        }
    }

    fn handle_piece(&mut self, connection: ConnectionId, priority: Priority, mut piece: Piece) {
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
        match self.logs.accept_piece(&piece, |stream, entry| {
            get_retention_time(stream, entry, unix_ms)
        }) {
            Ok(change) if change.offsets.is_empty() && !change.has_new_head => {
                self.counters.duplicate_records += 1
            }
            Ok(change) => self.handle_change(&change, Some(connection), priority),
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

    /// Applies and forwards a change to a log, made by this node or received from `source`.
    pub(crate) fn handle_change(
        &mut self,
        change: &Appended,
        source: Option<ConnectionId>,
        priority: Priority,
    ) {
        let stream = change.chunk.log.stream;
        let mut urgency = Urgency::Routine;
        if let Some(holding) = self.holdings.get_mut(&change.chunk.log.site) {
            match priority {
                Priority::Backlog => holding.backlog_active_ms = self.clock_ms,
                Priority::Live if stream.is_evidence() => holding.upstream = source,
                Priority::Live => {}
            }
        }
        if stream.is_evidence() {
            let mut facts = std::mem::take(&mut self.logs.fact_buffer);
            self.logs
                .read_facts_into(change.chunk, change.offsets.clone(), &mut facts);
            for fact in facts.drain(..) {
                let rule = self.rules.get_rule(fact.contribution.key.rule);
                if stream == Stream::Evidence
                    && priority == Priority::Live
                    && rule.is_some_and(|rule| {
                        let share = rule.get_significance(&fact.contribution);
                        share >= SIGNIFICANT_SHARE
                            && self.gateway.admit_urgent_share(
                                &fact.contribution.key,
                                share,
                                self.clock_ms,
                            )
                    })
                {
                    urgency = Urgency::Significant;
                }
                self.feed_fact(
                    &fact,
                    if stream == Stream::Flood {
                        Priority::Backlog
                    } else {
                        priority
                    },
                    urgency,
                );
                if self.is_own_site(change.chunk.log.site) {
                    self.decider
                        .late_arrivals
                        .record_arrival(&fact, priority, self.unix_ms);
                }
                self.index_fact(fact);
            }
            self.logs.fact_buffer = facts;
            if urgency == Urgency::Significant && crate::fleet::is_vessel_node(&self.identity) {
                self.gateway.record_urgent_chunk(change.chunk);
            }
            if change.offsets.is_empty() && !self.is_own_site(change.chunk.log.site) {
                // A head that arrives alone may be one that another mirror waits for.
                urgency = Urgency::Significant;
            }
        } else if stream != Stream::Withheld {
            urgency = Urgency::Immediate;
            for (position, entry) in self.logs.read_entries(change.chunk, change.offsets.clone()) {
                match stream {
                    Stream::Control => self.handle_control_entry(position, &entry),
                    Stream::Settlement => self.handle_settlement_entry(position.log.site, &entry),
                    _ => self.handle_verdict_entry(position, &entry, priority),
                }
            }
        }
        self.forward_change(change, source, priority, urgency);
        self.schedule_sync(crate::durability::REPLICA_SYNC_MS);
    }
}
