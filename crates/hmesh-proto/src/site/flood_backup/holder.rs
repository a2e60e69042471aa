//! Storing other members' backups, and publishing those whose origins have fallen silent.

use std::collections::BTreeMap;

use hmesh_correlate::MAX_UNRELEASED_BYTES;
use hmesh_identity::{Identity, NodeId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{SYNC_DELAY_MS, UPDATE_INTERVAL_MS};
use crate::context::{Context, Signal, get_retention_time};
use crate::log::{LogId, Stream};
use crate::wire::Decoder;

/// A backup is published after this time without an update.
const SILENCE_TIMEOUT_MS: i64 = 5 * UPDATE_INTERVAL_MS;
/// A published backup stays until a node outside the core has stored its peers' evidence.
const PUBLISHED_LIFETIME_MS: i64 = 180_000;
/// The limits of one origin's updates. They cover its backups, of which half may be obsolete, and as
/// many replaced ones.
const MAX_ORIGIN_BYTES: usize = 4 * MAX_UNRELEASED_BYTES;
const MAX_ORIGIN_UPDATES: usize = 1024;

/// One stored message. Each is its own state value, so that none is written twice.
#[derive(Serialize, Deserialize)]
struct Update {
    log: LogId,
    first_sequence: u64,
    pieces: ByteBuf,
}

#[derive(Default)]
struct HeldBackup {
    /// The index of each update's state value and the size of its pieces, by first sequence number.
    updates: BTreeMap<u64, (usize, usize)>,
    updated_ms: i64,
    published_ms: Option<i64>,
}

#[derive(Default)]
pub struct BackupHolder {
    backups: BTreeMap<LogId, HeldBackup>,
    /// The state values are numbered from 0 without a gap, because storage cannot list them.
    state_count: usize,
    free_indexes: Vec<usize>,
}

fn format_state_name(index: usize) -> String {
    format!("flood-backup-{index}")
}

fn load_update(context: &mut Context, index: usize) -> Option<Update> {
    context.load_state(&format_state_name(index))
}

fn get_backup_log(origin: &Identity, epoch: u64) -> LogId {
    LogId {
        site: origin.site,
        stream: Stream::Flood,
        origin: origin.node,
        epoch,
    }
}

/// Adds the signed pieces of `update` to the held logs.
fn publish_update(context: &mut Context, update: &Update) {
    let (mut decoder, mut input) = (Decoder::default(), &update.pieces[..]);
    let unix_ms = context.unix_ms;
    while !input.is_empty() {
        let Some(piece) = decoder.take_piece(&mut input).filter(|piece| {
            let end = u64::from(piece.offset) + piece.entries.count();
            piece.chunk.log == update.log
                && (piece.head).is_some_and(|head| u64::from(head.entry_count) == end)
        }) else {
            return context.count_drop("record_malformed");
        };
        let get_time = |stream, entry: &[u8]| get_retention_time(stream, entry, unix_ms);
        match context.logs.accept_piece(&piece, get_time) {
            Ok(change) if change.offsets.is_empty() && !change.has_new_head => {}
            Ok(change) => context.signals.push_back(Signal::Appended(change)),
            Err(refusal) => context.count_drop(refusal.get_reason()),
        }
    }
}

impl HeldBackup {
    fn publish(&mut self, context: &mut Context) {
        self.published_ms = Some(context.clock_ms);
        for (index, _) in self.updates.values() {
            if let Some(update) = load_update(context, *index) {
                publish_update(context, &update);
            }
        }
    }
}

impl BackupHolder {
    pub fn load(context: &mut Context) -> Self {
        let mut holder = Self::default();
        while (context.logs.storage)
            .load_state(&format_state_name(holder.state_count))
            .is_some()
        {
            let index = holder.state_count;
            holder.state_count += 1;
            match load_update(context, index) {
                // The data directory may come from another site.
                Some(update) if context.is_own_site(update.log.site) => {
                    holder.record_update(context, &update, index)
                }
                _ => holder.free_indexes.push(index),
            }
        }
        holder
    }

    /// Stores the encoded `pieces` that continue the backup `epoch` of `origin` at `first_sequence`.
    pub fn handle_update(
        &mut self,
        context: &mut Context,
        origin: &Identity,
        epoch: u64,
        first_sequence: u64,
        pieces: ByteBuf,
    ) {
        let log = get_backup_log(origin, epoch);
        if let Some(backup) = self.backups.get_mut(&log) {
            (backup.updated_ms, backup.published_ms) = (context.clock_ms, None);
        }
        if pieces.is_empty() {
            return;
        }
        // An origin sends its whole backup again on a new connection.
        if first_sequence == 0 {
            self.remove_backup(context, log);
        }
        let sizes = (self.backups.iter())
            .filter(|(log, _)| log.origin == origin.node)
            .flat_map(|(_, backup)| backup.updates.values().map(|(_, size)| *size));
        if sizes.clone().count() >= MAX_ORIGIN_UPDATES
            || sizes.sum::<usize>() + pieces.len() > MAX_ORIGIN_BYTES
        {
            return context.count_drop("record_over_budget");
        }
        let index = self.free_indexes.pop().unwrap_or(self.state_count);
        self.state_count = self.state_count.max(index + 1);
        let update = Update {
            log,
            first_sequence,
            pieces,
        };
        context.store_state(&format_state_name(index), &Some(&update));
        context.schedule_sync(SYNC_DELAY_MS);
        self.record_update(context, &update, index);
    }

    pub fn handle_end(&mut self, context: &mut Context, origin: &Identity, epoch: u64) {
        self.remove_backup(context, get_backup_log(origin, epoch));
    }

    /// Publishes the backups that have timed out, and removes those that were published long ago.
    pub fn publish_silent_backups(&mut self, context: &mut Context) {
        let mut expired_logs = Vec::new();
        for (log, backup) in &mut self.backups {
            if let Some(published_ms) = backup.published_ms {
                expired_logs.extend(
                    (context.clock_ms - published_ms >= PUBLISHED_LIFETIME_MS).then_some(*log),
                );
            } else if context.clock_ms - backup.updated_ms
                >= SILENCE_TIMEOUT_MS + context.links.slack_ms
            {
                backup.publish(context);
            }
        }
        for log in expired_logs {
            self.remove_backup(context, log);
        }
    }

    /// Publishes the backups of `origins` without waiting for their timeout.
    pub fn publish_backups_of(&mut self, context: &mut Context, origins: &[NodeId]) {
        for (log, backup) in &mut self.backups {
            if backup.published_ms.is_none() && origins.contains(&log.origin) {
                backup.publish(context);
            }
        }
    }

    fn record_update(&mut self, context: &mut Context, update: &Update, index: usize) {
        let backup = self.backups.entry(update.log).or_default();
        backup.updated_ms = context.clock_ms;
        let former = (backup.updates).insert(update.first_sequence, (index, update.pieces.len()));
        if let Some((index, _)) = former {
            self.free_state(context, index);
        }
    }

    fn remove_backup(&mut self, context: &mut Context, log: LogId) {
        let backup = self.backups.remove(&log).unwrap_or_default();
        for (index, _) in backup.updates.into_values() {
            self.free_state(context, index);
        }
    }

    fn free_state(&mut self, context: &mut Context, index: usize) {
        context.store_state(&format_state_name(index), &None::<Update>);
        self.free_indexes.push(index);
    }
}
