//! Writing the backups of this node's unreleased observations, and sending them to their holders.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Episode, UnreleasedHandle};
use hmesh_identity::NodeId;
use rand::Rng;

use super::filters::FilterSender;
use super::{UPDATE_INTERVAL_MS, rank_holders};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::merkle::{Head, hash_leaves};
use crate::log::{CHUNK_ENTRIES, ChunkId, LogId, Piece, Stream, encode_observation};
use crate::placement::REPLICA_COUNT;
use crate::site::origin::Origin;
use crate::site::tree::{require_member_link, select_parent};
use crate::wire::{Encoder, Message, SiteMessage};

/// A replaced backup ends after this time, in which the release or its successor reaches other disks.
const END_DELAY_MS: i64 = 2 * UPDATE_INTERVAL_MS;
/// A backup is replaced once it has this many more obsolete bytes than unreleased ones.
const OBSOLETE_SLACK_BYTES: usize = 2048;
/// A backup of this size takes no more entries, so it fits one message and is cheap to replace.
const FULL_BACKUP_BYTES: usize = 256 << 10;
/// One reconciliation sends a holder no further backup after this many bytes.
const MAX_BURST_BYTES: usize = 1 << 20;
const MAX_ASKED_EPISODES: usize = 16;
const DECIDED_LIFETIME_MS: i64 = 8 * UPDATE_INTERVAL_MS;

struct Backup {
    log: LogId,
    entries: Vec<Vec<u8>>,
    /// One for each of `entries`.
    handles: Vec<UnreleasedHandle>,
    total_bytes: usize,
    /// The connection to each holder, and the number of entries sent on it.
    sent_counts: BTreeMap<NodeId, (ConnectionId, usize)>,
}

#[derive(Default)]
pub struct BackupWriter {
    /// Oldest first. Only the last one grows.
    backups: Vec<Backup>,
    /// The replaced backups, each with the time at which it ends.
    replaced: Vec<(LogId, i64)>,
    filters: FilterSender,
    holders: Vec<NodeId>,
    next_update_ms: i64,
    /// Until this time, a leaf relies on its parent's answer that one of its floods has a verdict.
    decided_until_ms: i64,
}

fn is_any_decided<'a>(
    context: &Context,
    replicas: &mut Replicas,
    mut episodes: impl Iterator<Item = &'a Episode>,
) -> bool {
    (replicas.get_engine(&context.identity.site))
        .is_some_and(|engine| episodes.any(|episode| engine.is_marked_decided(episode)))
}

/// Tells a leaf whether one of `episodes` has a verdict.
pub fn handle_decided_request(
    context: &mut Context,
    replicas: &mut Replicas,
    connection: ConnectionId,
    episodes: &[Episode],
) {
    let is_decided = is_any_decided(context, replicas, episodes.iter().take(MAX_ASKED_EPISODES));
    (context.links).send(connection, Message::Site(SiteMessage::Decided(is_decided)));
}

impl Backup {
    fn new(context: &mut Context) -> Self {
        Backup {
            log: LogId {
                site: context.identity.site,
                stream: Stream::Flood,
                origin: context.identity.node,
                epoch: context.random.random_range(0..LogId::EPOCH_LIMIT),
            },
            entries: Vec::new(),
            handles: Vec::new(),
            total_bytes: 0,
            sent_counts: BTreeMap::new(),
        }
    }

    fn is_mostly_obsolete(&self) -> bool {
        let entries = self.entries.iter().zip(&self.handles);
        let unreleased = entries.filter(|(_, handle)| handle.is_unreleased());
        let unreleased_bytes: usize = unreleased.map(|(entry, _)| entry.len()).sum();
        unreleased_bytes == 0 || self.total_bytes > 2 * unreleased_bytes + OBSOLETE_SLACK_BYTES
    }

    /// Returns the message that carries the entries from `first_sequence` on, signed.
    fn build_message(&self, context: &Context, first_sequence: usize) -> Message {
        let (mut encoder, mut pieces) = (Encoder::default(), Vec::new());
        for (index, entries) in (0..).zip(self.entries.chunks(CHUNK_ENTRIES as usize)) {
            let offset = first_sequence.saturating_sub((index * CHUNK_ENTRIES) as usize);
            if offset < entries.len() {
                let chunk = ChunkId {
                    log: self.log,
                    index,
                };
                let leaves = hash_leaves(entries.iter().map(Vec::as_slice));
                let piece = Piece {
                    chunk,
                    offset: offset as u8,
                    entries: entries[offset..].iter().map(Vec::as_slice).collect(),
                    head: Some(Head::sign(&context.credentials, chunk, &leaves)),
                    certificate: (index == 0 && offset == 0)
                        .then(|| context.identity.certificate.clone()),
                };
                encoder.put_piece(&piece, &mut pieces);
            }
        }
        Message::Site(SiteMessage::FloodBackup {
            epoch: self.log.epoch,
            first_sequence: first_sequence as u64,
            pieces: pieces.into(),
        })
    }
}

impl BackupWriter {
    pub fn reconcile_backup(
        &mut self,
        context: &mut Context,
        origin: &mut Origin,
        replicas: &mut Replicas,
    ) {
        if context.membership.view.enrolled_count < 2 {
            return;
        }
        if self.backups.is_empty() && !origin.is_withholding() && origin.flooded.events.is_empty() {
            // A short burst is released by then, and needs no backup.
            self.next_update_ms = context.clock_ms + UPDATE_INTERVAL_MS;
        }
        let is_update_due = context.clock_ms >= self.next_update_ms;
        if is_update_due {
            self.next_update_ms = context.clock_ms + UPDATE_INTERVAL_MS;
            self.update_backups(context, origin.take_new_unreleased());
            // A scanner floods every node and has an alert, and its floods must add no packets.
            let has_alert = context.clock_ms < self.decided_until_ms
                || is_any_decided(context, replicas, origin.iter_withholding_episodes());
            self.request_decided(context, origin);
            (self.filters).add_events(context, std::mem::take(&mut origin.flooded), !has_alert);
        }
        if self.backups.is_empty() && self.replaced.is_empty() && self.filters.is_empty() {
            return self.holders.clear();
        }
        self.select_holders(context);
        let links = Vec::from_iter(
            (self.holders.iter())
                .filter_map(|holder| Some((*holder, require_member_link(context, *holder)?))),
        );
        self.filters.send_filters(context, &links);
        let mut has_sent_all = true;
        for link in &links {
            has_sent_all &= self.send_updates(context, *link, is_update_due);
        }
        let clock_ms = context.clock_ms;
        let is_ended = |(_, end_ms): &mut (LogId, i64)| has_sent_all && *end_ms <= clock_ms;
        for (log, _) in self.replaced.extract_if(.., is_ended) {
            for (_, connection) in &links {
                let message = SiteMessage::EndFloodBackup { epoch: log.epoch };
                context.links.send(*connection, Message::Site(message));
            }
        }
    }

    /// On a leaf, which gets no verdicts, asks the parent whether a flood has one.
    fn request_decided(&self, context: &mut Context, origin: &Origin) {
        if context.is_leaf()
            && origin.is_withholding()
            && self.decided_until_ms <= context.clock_ms + 2 * UPDATE_INTERVAL_MS
            && let Some(connection) =
                select_parent(context).and_then(|parent| require_member_link(context, parent))
        {
            let episodes = origin.iter_withholding_episodes().take(MAX_ASKED_EPISODES);
            let request = SiteMessage::RequestDecided(episodes.cloned().collect());
            context.links.send(connection, Message::Site(request));
        }
    }

    pub fn handle_decided(&mut self, is_decided: bool, clock_ms: i64) {
        self.decided_until_ms = clock_ms + i64::from(is_decided) * DECIDED_LIFETIME_MS;
    }

    /// Sends `holder` some of the entries that it lacks. Returns whether that was all.
    fn send_updates(
        &mut self,
        context: &mut Context,
        (holder, connection): (NodeId, ConnectionId),
        is_update_due: bool,
    ) -> bool {
        let mut sent_bytes = 0;
        for backup in &mut self.backups {
            let sent = backup
                .sent_counts
                .get(&holder)
                .filter(|sent| sent.0 == connection);
            let sent_count = sent.map_or(0, |(_, count)| *count);
            if sent_count < backup.entries.len() && sent_bytes >= MAX_BURST_BYTES {
                return false;
            }
            // An update without entries shows that this node still runs.
            if is_update_due || sent_count < backup.entries.len() {
                sent_bytes += backup.entries[sent_count..]
                    .iter()
                    .map(Vec::len)
                    .sum::<usize>();
                let message = backup.build_message(context, sent_count);
                context.links.send(connection, message);
                (backup.sent_counts).insert(holder, (connection, backup.entries.len()));
            }
        }
        true
    }

    /// Appends the unreleased entries of `handles`, and those of the backups that are mostly obsolete.
    fn update_backups(&mut self, context: &mut Context, handles: Vec<UnreleasedHandle>) {
        self.append_entries(context, handles);
        let mut moved = Vec::new();
        for mut backup in (self.backups).extract_if(.., |backup| backup.is_mostly_obsolete()) {
            (self.replaced).push((backup.log, context.clock_ms + END_DELAY_MS));
            moved.append(&mut backup.handles);
        }
        self.append_entries(context, moved);
    }

    fn append_entries(&mut self, context: &mut Context, handles: Vec<UnreleasedHandle>) {
        for handle in handles {
            let Some(entry) = handle.read_observation(encode_observation) else {
                continue;
            };
            let open = (self.backups).pop_if(|backup| backup.total_bytes < FULL_BACKUP_BYTES);
            let mut backup = open.unwrap_or_else(|| Backup::new(context));
            backup.total_bytes += entry.len();
            backup.entries.push(entry);
            backup.handles.push(handle);
            self.backups.push(backup);
        }
    }

    /// Replaces dead holders.
    fn select_holders(&mut self, context: &Context) {
        let alive = &context.membership.view.alive;
        (self.holders).retain(|holder| alive.binary_search(holder).is_ok());
        if self.holders.len() < REPLICA_COUNT - 1 {
            let mut members = rank_holders(context, true);
            members.retain(|node| !self.holders.contains(node));
            self.holders.extend(members);
            self.holders.truncate(REPLICA_COUNT - 1);
        }
    }
}
