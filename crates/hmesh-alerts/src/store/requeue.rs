//! Queues alerts again for the outputs, after a change that may call for a message.

use std::collections::BTreeSet;

use rusqlite::{Connection, params};

use super::StoredAlert;
use super::annotations::list_entity_mutes;
use super::columns::{Json, get_document};
use super::mutes::is_episode_muted;
use crate::incident::Entity;

/// Queues the alert with `sequence`, as a new entry, for each output that has passed it. A receiver that
/// refused one message about it may accept the next.
pub fn requeue_alert(transaction: &Connection, sequence: i64) -> rusqlite::Result<()> {
    transaction
        .prepare_cached(
            "REPLACE INTO outbox SELECT name, 0, ?1 FROM outputs WHERE last_sequence >= ?1",
        )?
        .execute([sequence])
        .map(drop)
}

/// Queues the alerts of the messages `keys`, whose delivery is no longer trusted.
pub fn requeue_messages(transaction: &Connection, keys: &[String]) -> rusqlite::Result<()> {
    let mut select = transaction.prepare_cached("SELECT sequence FROM alerts WHERE id = ?")?;
    for id in keys.iter().filter_map(|key| key.split('-').next()) {
        for sequence in select.query_map([id], |row| row.get(0))? {
            requeue_alert(transaction, sequence?)?;
        }
    }
    Ok(())
}

/// Decides again which alerts of `entity` go to the outputs. A mute or its end may arrive after the
/// alerts that it concerns, from another console or in a refill.
pub fn apply_mutes(transaction: &Connection, entity: &Entity) -> rusqlite::Result<()> {
    let mutes = list_entity_mutes(transaction, entity)?;
    let alerts = transaction
        .prepare_cached(
            "SELECT document, is_forwarded FROM alerts
             WHERE incident IN (SELECT id FROM incidents WHERE entity = ?) AND withdrawn_sequence = 0",
        )?
        .query_map([Json(entity)], |row| Ok((get_document(row)?, row.get(1)?)))?
        .collect::<rusqlite::Result<Vec<(StoredAlert, bool)>>>()?;
    for (stored, was_forwarded) in alerts {
        let is_forwarded = !is_episode_muted(&mutes, &stored);
        if is_forwarded != was_forwarded {
            set_forwarded(transaction, stored.sequence, is_forwarded)?;
        }
    }
    Ok(())
}

/// Sets whether the alert with `sequence` goes to the outputs.
pub fn set_forwarded(
    transaction: &Connection,
    sequence: i64,
    is_forwarded: bool,
) -> rusqlite::Result<()> {
    let sql = "UPDATE alerts SET is_forwarded = ? WHERE sequence = ?";
    transaction.execute(sql, params![is_forwarded, sequence])?;
    requeue_alert(transaction, sequence)
}

/// Forwards each alert that no mute covers. In a backup of release 0.2.2 the flag has no second copy.
pub fn forward_unmuted_alerts(transaction: &Connection) -> rusqlite::Result<()> {
    let entities = transaction
        .prepare("SELECT document FROM alerts WHERE NOT is_forwarded")?
        .query_map([], get_document::<StoredAlert>)?
        .map(|stored| stored.map(|stored| stored.alert.entity))
        .collect::<rusqlite::Result<BTreeSet<Entity>>>()?;
    (entities.iter()).try_for_each(|entity| apply_mutes(transaction, entity))
}
