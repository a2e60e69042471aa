//! Durable queues of the alerts that outputs have yet to deliver.

use std::sync::atomic::Ordering::Relaxed;

use rusqlite::{Connection, OptionalExtension, params};

use super::annotations::list_entity_mutes;
use super::columns::{Json, get_document};
use super::triage::is_muted;
use super::verdicts::get_last_sequence;
use super::{AlertStore, StoreError, StoredAlert, muted_attempts};
use crate::incident::Entity;

/// The inclusive ranges of the stored failure counts of failed and of refused alerts.
const FAILED_COUNTS: (u32, u32) = (1, REFUSED_COUNTS.0 - 1);
const REFUSED_COUNTS: (u32, u32) = (1 << 30, u32::MAX);

/// The undelivered alerts of one output.
#[derive(Clone)]
pub struct Outbox {
    store: AlertStore,
    name: String,
}

/// An undelivered alert.
#[derive(Clone, Debug)]
pub struct OutboxEntry {
    /// The alert.
    pub stored: StoredAlert,
    /// 0 before the first attempt. A failure raises it above those of the other failed entries.
    pub failure_count: u32,
    /// Whether the receiver has rejected the alert itself. The output sets it on a failed entry.
    pub is_refused: bool,
}

impl AlertStore {
    /// Keeps the alerts that are stored from now on out of the outboxes.
    pub(crate) fn hold_outputs(&self) {
        (self.0.output_limit).store(self.0.alert_count.load(Relaxed), Relaxed);
    }

    pub(crate) fn has_held_alerts(&self) -> bool {
        self.0.alert_count.load(Relaxed) > self.0.output_limit.load(Relaxed)
    }

    pub(crate) fn release_outputs(&self) {
        let limit = self.0.output_limit.swap(i64::MAX, Relaxed);
        if limit != i64::MAX {
            self.advance_revision();
        }
    }
}

impl Outbox {
    /// Returns the outbox with `name`. A new name starts at the store's first alert.
    pub fn new(store: AlertStore, name: String) -> Self {
        Self { store, name }
    }

    /// Returns up to `limit` each of the new, the failed and the refused entries, in that order, so
    /// that no group hides another. Within a group, the entry that has waited longest is first.
    pub async fn load_entries(&self, limit: u32) -> Result<Vec<OutboxEntry>, StoreError> {
        let name = self.name.clone();
        let max_sequence = self.store.0.output_limit.load(Relaxed);
        self.store
            .write(move |transaction| {
                enqueue_alerts(transaction, &name, limit, max_sequence)?;
                let mut statement = transaction.prepare_cached(
                    "SELECT document, failure_count FROM outbox JOIN alerts USING (sequence)
                     WHERE output = ? AND failure_count BETWEEN ? AND ?
                     ORDER BY failure_count, outbox.sequence LIMIT ?",
                )?;
                let mut entries = Vec::new();
                for (min_count, max_count) in [(0, 0), FAILED_COUNTS, REFUSED_COUNTS] {
                    let mut rows = statement.query(params![name, min_count, max_count, limit])?;
                    while let Some(row) = rows.next()? {
                        entries.push(OutboxEntry {
                            stored: get_document(row)?,
                            failure_count: row.get(1)?,
                            is_refused: min_count == REFUSED_COUNTS.0,
                        });
                    }
                }
                Ok(entries)
            })
            .await
    }

    /// Records that the receiver may get the unverified alerts among `entries`, so that their
    /// withdrawal is sent even after a crash. Returns `entries` without those withdrawn meanwhile.
    pub async fn record_attempts(
        &self,
        entries: Vec<OutboxEntry>,
    ) -> Result<Vec<OutboxEntry>, StoreError> {
        if entries.iter().all(|entry| entry.stored.alert.verified) {
            return Ok(entries);
        }
        let name = self.name.clone();
        self.store
            .write(move |transaction| {
                let mut statement = transaction.prepare_cached(
                    "UPDATE outbox SET failure_count = max(failure_count, 1)
                     WHERE output = ? AND sequence = ?",
                )?;
                let mut queued = Vec::new();
                for entry in entries {
                    if entry.stored.alert.verified
                        || statement.execute(params![name, entry.stored.sequence])? > 0
                    {
                        queued.push(entry);
                    }
                }
                Ok(queued)
            })
            .await
    }

    /// Removes the `delivered` entries, and moves the `failed` ones to the end of their group. An
    /// alert that was verified or withdrawn during its delivery stays queued.
    pub async fn record_results(
        &self,
        delivered: Vec<OutboxEntry>,
        failed: Vec<OutboxEntry>,
    ) -> Result<(), StoreError> {
        let name = self.name.clone();
        self.store
            .write(move |transaction| {
                for entry in delivered {
                    if !is_outdated(transaction, &entry.stored)? {
                        transaction
                            .prepare_cached("DELETE FROM outbox WHERE output = ? AND sequence = ?")?
                            .execute(params![name, entry.stored.sequence])?;
                    }
                }
                let mut statement = transaction.prepare_cached(
                    "UPDATE outbox SET failure_count = (
                         SELECT min(ifnull(max(failure_count) + 1, ?3), ?4) FROM outbox
                         WHERE output = ?1 AND failure_count BETWEEN ?3 AND ?4
                     ) WHERE output = ?1 AND sequence = ?2",
                )?;
                for entry in failed {
                    let (min_count, max_count) = match entry.is_refused {
                        true => REFUSED_COUNTS,
                        false => FAILED_COUNTS,
                    };
                    let sequence = entry.stored.sequence;
                    statement.execute(params![name, sequence, min_count, max_count])?;
                }
                Ok(())
            })
            .await
    }

    /// Returns the number of undelivered alerts.
    pub async fn count_entries(&self) -> Result<i64, StoreError> {
        let name = self.name.clone();
        let sql = "SELECT last_sequence
                   - ifnull((SELECT last_sequence FROM outputs WHERE name = ?1), 0)
                   + (SELECT count(*) FROM outbox WHERE output = ?1) FROM metadata";
        self.store
            .read(move |connection| connection.query_row(sql, [name], |row| row.get(0)))
            .await
    }
}

/// Moves up to `limit` alerts between the cursor of output `name` and `max_sequence` into its outbox, unless that still
/// has as many entries without an attempt.
fn enqueue_alerts(
    transaction: &Connection,
    name: &str,
    limit: u32,
    max_sequence: i64,
) -> rusqlite::Result<()> {
    let (cursor, free_count): (i64, u32) = transaction
        .prepare_cached(
            "SELECT ifnull((SELECT last_sequence FROM outputs WHERE name = ?1), 0),
             max(0, ?2 - (SELECT count(*) FROM outbox WHERE output = ?1 AND failure_count = 0))",
        )?
        .query_row(params![name, limit], |row| row.try_into())?;
    let last_sequence = get_last_sequence(transaction)?.min(max_sequence);
    if free_count == 0 || cursor >= last_sequence {
        return Ok(());
    }
    let sequences = transaction
        .prepare_cached(
            "INSERT INTO outbox SELECT ?, 0, sequence FROM alerts
             WHERE sequence > ? AND sequence <= ? AND is_forwarded AND withdrawn_sequence = 0
             ORDER BY sequence LIMIT ? RETURNING sequence",
        )?
        .query_map(params![name, cursor, last_sequence, free_count], |row| {
            row.get(0)
        })?
        .collect::<rusqlite::Result<Vec<i64>>>()?;
    let is_full = sequences.len() == free_count as usize;
    let new_cursor = sequences.into_iter().max().filter(|_| is_full);
    transaction
        .prepare_cached("REPLACE INTO outputs VALUES (?, ?)")?
        .execute(params![name, new_cursor.unwrap_or(last_sequence)])?;
    Ok(())
}

/// Returns whether the alert `sent` has been verified or withdrawn since it was loaded.
fn is_outdated(transaction: &Connection, sent: &StoredAlert) -> rusqlite::Result<bool> {
    if sent.alert.verified || sent.withdrawn {
        return Ok(false);
    }
    let current = transaction
        .prepare_cached("SELECT document FROM alerts WHERE sequence = ?")?
        .query_row([sent.sequence], get_document::<StoredAlert>)
        .optional()?;
    Ok(current.is_some_and(|current| current.alert.verified || current.withdrawn))
}

/// Queues the withdrawal of the alert with `sequence` for each output that may have received the
/// alert, and removes the alert from the other outboxes.
pub fn queue_withdrawal(transaction: &Connection, sequence: i64) -> rusqlite::Result<()> {
    let sql = "DELETE FROM outbox WHERE sequence = ? AND failure_count = 0 RETURNING output";
    let unsent_outputs = (transaction.prepare(sql)?)
        .query_map([sequence], |row| row.get(0))?
        .collect::<rusqlite::Result<Vec<String>>>()?;
    // The receiver may have refused the alert, but the withdrawal starts without a failure.
    transaction.execute(
        "REPLACE INTO outbox SELECT name, 0, sequence FROM outputs, alerts
         WHERE sequence = ? AND is_forwarded AND last_sequence >= sequence
         AND name NOT IN (SELECT value FROM json_each(?))",
        params![sequence, Json(unsent_outputs)],
    )?;
    for output in muted_attempts::take_outputs(transaction, sequence)? {
        let sql = "REPLACE INTO outbox VALUES (?, 0, ?)";
        transaction.execute(sql, params![output, sequence])?;
    }
    Ok(())
}

/// Queues the alert with `sequence` again for each output that has passed it.
pub fn requeue_alert(transaction: &Connection, sequence: i64) -> rusqlite::Result<usize> {
    transaction.execute(
        "INSERT OR IGNORE INTO outbox SELECT name, 0, sequence FROM outputs, alerts
         WHERE sequence = ? AND is_forwarded AND last_sequence >= sequence",
        [sequence],
    )
}

/// Decides again which alerts of `entity` go to the outputs. A mute or its end may arrive after the
/// alerts that it concerns, from another console or in a refill.
pub fn apply_mutes(transaction: &Connection, entity: &Entity) -> rusqlite::Result<()> {
    let mutes = list_entity_mutes(transaction, entity)?;
    let alerts = transaction
        .prepare_cached(
            "SELECT document, is_forwarded, incident = sequence FROM alerts
             WHERE incident IN (SELECT id FROM incidents WHERE entity = ?)
             AND withdrawn_sequence = 0",
        )?
        .query_map([Json(entity)], |row| {
            Ok((get_document(row)?, row.get(1)?, row.get(2)?))
        })?
        .collect::<rusqlite::Result<Vec<(StoredAlert, bool, bool)>>>()?;
    for (stored, was_forwarded, is_first) in alerts {
        let is_forwarded = !is_muted(&mutes, &stored.alert)
            && (was_forwarded || is_first || !stored.alert.retroactive);
        if is_forwarded != was_forwarded {
            if was_forwarded && !stored.alert.verified {
                muted_attempts::record_outputs(transaction, stored.sequence)?;
            }
            let sql = "UPDATE alerts SET is_forwarded = ? WHERE sequence = ?";
            transaction.execute(sql, params![is_forwarded, stored.sequence])?;
            transaction.execute("DELETE FROM outbox WHERE sequence = ?", [stored.sequence])?;
            requeue_alert(transaction, stored.sequence)?;
        }
    }
    Ok(())
}
