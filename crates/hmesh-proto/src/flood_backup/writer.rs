//! Writing the backup of this node's unreleased observations, and sending it to its holders.

use std::collections::BTreeMap;

use hmesh_identity::NodeId;
use rand::Rng;

use super::{MAX_UNRELEASED_BYTES, UPDATE_INTERVAL_MS};
use crate::api::ConnectionId;
use crate::context::Context;
use crate::log::merkle::{Head, hash_leaves};
use crate::log::{CHUNK_ENTRIES, ChunkId, LogId, Piece, Stream};
use crate::origin::Origin;
use crate::placement::REPLICA_COUNT;
use crate::tree::require_member_link;
use crate::wire::{Encoder, Message, SiteMessage};

/// A replaced backup ends after this time, in which the release or its successor reaches other disks.
const END_DELAY_MS: i64 = 2 * UPDATE_INTERVAL_MS;
/// A backup is replaced once it has this many more obsolete bytes than unreleased ones.
const OBSOLETE_SLACK_BYTES: usize = 2048;

struct Backup {
    log: LogId,
    entries: Vec<Vec<u8>>,
    /// The connection to each holder, and the number of entries sent on it.
    sent_counts: BTreeMap<NodeId, (ConnectionId, usize)>,
}

#[derive(Default)]
pub struct BackupWriter {
    current: Option<Backup>,
    /// The previous backup, and the time at which it ends.
    replaced: Option<(LogId, i64)>,
    holders: Vec<NodeId>,
    next_update_ms: i64,
}

fn count_bytes<'a>(entries: impl IntoIterator<Item = &'a Vec<u8>>) -> usize {
    entries.into_iter().map(Vec::len).sum()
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
            sent_counts: BTreeMap::new(),
        }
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
    pub fn reconcile_backup(&mut self, context: &mut Context, origin: &Origin) {
        if context.membership.view.enrolled_count < 2 {
            return;
        }
        if self.current.is_none() && !origin.is_withholding() {
            // A short burst is released by then, and needs no backup.
            self.next_update_ms = context.clock_ms + UPDATE_INTERVAL_MS;
        }
        let is_update_due = context.clock_ms >= self.next_update_ms;
        let ended = (self.replaced).take_if(|(_, end_ms)| *end_ms <= context.clock_ms);
        if is_update_due {
            self.next_update_ms = context.clock_ms + UPDATE_INTERVAL_MS;
            self.update_backup(context, origin);
        }
        if self.current.is_none() && self.replaced.is_none() && ended.is_none() {
            return self.holders.clear();
        }
        self.select_holders(context);
        for &holder in &self.holders {
            let Some(connection) = require_member_link(context, holder) else {
                continue;
            };
            if let Some(backup) = &mut self.current {
                let sent = (backup.sent_counts).insert(holder, (connection, backup.entries.len()));
                let sent_count = sent.filter(|sent| sent.0 == connection).map(|sent| sent.1);
                // An update without entries shows that this node still runs.
                if is_update_due || sent_count.is_none() {
                    let message = backup.build_message(context, sent_count.unwrap_or(0));
                    context.links.send(connection, message);
                }
            }
            if let Some((log, _)) = ended {
                let message = SiteMessage::EndFloodBackup { epoch: log.epoch };
                context.links.send(connection, Message::Site(message));
            }
        }
    }

    /// Adds the unreleased entries that the backup lacks, or replaces it if it is mostly obsolete.
    fn update_backup(&mut self, context: &mut Context, origin: &Origin) {
        let mut unreleased = origin.encode_unreleased(MAX_UNRELEASED_BYTES);
        let is_obsolete = |backup: &mut Backup| {
            let obsolete = (backup.entries.iter()).filter(|entry| !unreleased.contains(*entry));
            unreleased.is_empty()
                || count_bytes(obsolete) > count_bytes(&unreleased) + OBSOLETE_SLACK_BYTES
        };
        if self.replaced.is_none() {
            self.replaced = (self.current.take_if(is_obsolete))
                .map(|backup| (backup.log, context.clock_ms + END_DELAY_MS));
        }
        if !unreleased.is_empty() {
            let backup = self.current.get_or_insert_with(|| Backup::new(context));
            for entry in &backup.entries {
                unreleased.remove(entry);
            }
            backup.entries.extend(unreleased);
        }
    }

    /// Replaces dead holders by the members that follow this node's id, which spreads the backups evenly.
    fn select_holders(&mut self, context: &Context) {
        let (view, own_node) = (&context.membership.view, context.identity.node);
        (self.holders).retain(|holder| view.alive.binary_search(holder).is_ok());
        while self.holders.len() < REPLICA_COUNT - 1
            && let Some((_, node)) = (view.order.iter().enumerate())
                .filter(|(_, node)| **node != own_node && !self.holders.contains(node))
                .min_by_key(|(index, node)| {
                    (
                        *index >= view.capable_count,
                        node.0.wrapping_sub(own_node.0),
                    )
                })
        {
            self.holders.push(*node);
        }
    }
}
