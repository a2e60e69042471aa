//! The `deliveries` and `attempts` tables, which index the annotations of outputs.
//!
//! A *destination* is a hash that names an output and its receiver on every console. A *message key*
//! is a [`StoredAlert::format_message_key`](super::StoredAlert::format_message_key).

use hmesh_log::Position;
use hmesh_verdict::alert::{Alert, Timestamp};
use rusqlite::{Connection, OptionalExtension, Result, params};

use super::columns::{Postcard, get_document};
use crate::annotation::{Action, Annotation};

/// Indexes the annotation `annotation_id`, if an output wrote it.
pub fn insert_rows(
    transaction: &Connection,
    annotation_id: [u8; 16],
    action: &Action,
) -> Result<()> {
    match action {
        Action::Deliver {
            destination, keys, ..
        } => {
            let sql = "INSERT OR IGNORE INTO deliveries VALUES (?, ?, ?)";
            let mut insert = transaction.prepare_cached(sql)?;
            for key in keys {
                insert.execute(params![destination, key, annotation_id])?;
            }
        }
        Action::Attempt {
            destination,
            key,
            position,
            ..
        } => {
            transaction
                .prepare_cached("INSERT INTO attempts VALUES (?, ?, ?, ?)")?
                .execute(params![
                    destination,
                    key,
                    annotation_id,
                    position.map(Postcard)
                ])?;
        }
        _ => {}
    }
    Ok(())
}

/// Reverses [`insert_rows`].
pub fn delete_rows(
    transaction: &Connection,
    annotation_id: [u8; 16],
    action: &Action,
) -> Result<()> {
    let (table, destination, keys) = match action {
        Action::Deliver {
            destination, keys, ..
        } => ("deliveries", destination, &keys[..]),
        Action::Attempt {
            destination, key, ..
        } => ("attempts", destination, std::slice::from_ref(key)),
        _ => return Ok(()),
    };
    let mut delete = transaction.prepare_cached(&format!(
        "DELETE FROM {table} WHERE destination = ? AND message_key = ? AND annotation_id = ?"
    ))?;
    (keys.iter()).try_for_each(|key| {
        delete
            .execute(params![destination, key, annotation_id])
            .map(drop)
    })
}

/// Whether some console has delivered the message `key` to `destination`.
pub fn is_delivered(connection: &Connection, destination: &str, key: &str) -> Result<bool> {
    connection
        .prepare_cached("SELECT 1 FROM deliveries WHERE destination = ? AND message_key = ?")?
        .exists([destination, key])
}

/// Whether some console has delivered the message `key` to any destination.
pub fn is_delivered_anywhere(connection: &Connection, key: &str) -> Result<bool> {
    // The primary key starts with the destination, so this steps from each to the next.
    connection
        .prepare_cached(
            "WITH RECURSIVE known(name) AS (
                 SELECT min(destination) FROM deliveries UNION ALL
                 SELECT (SELECT min(destination) FROM deliveries WHERE destination > name)
                 FROM known WHERE name NOT NULL
             ) SELECT 1 FROM deliveries WHERE destination IN known AND message_key = ?",
        )?
        .exists([key])
}

/// Whether `destination` may have received the unverified alert with the message `key`.
pub fn is_attempted(connection: &Connection, destination: &str, key: &str) -> Result<bool> {
    connection
        .prepare_cached("SELECT 1 FROM attempts WHERE destination = ? AND message_key = ?")?
        .exists([destination, key])
}

/// Selects the attempts that no delivery of their verified alert has superseded.
const SELECT_OPEN_ATTEMPTS: &str = "
    WITH named AS (
        SELECT *, substr(message_key, 1, instr(message_key, '-') - 1) AS episode_id FROM attempts
    )
    SELECT document FROM named CROSS JOIN annotations ON id = annotation_id WHERE NOT EXISTS (
        SELECT 1 FROM deliveries WHERE destination = named.destination
        AND message_key IN (episode_id, episode_id || '-single-source')
    )";

/// Returns the alert of the verdict at `position` as an output attempted it, and the attempt's time.
pub fn find_attempted_alert(
    connection: &Connection,
    position: Position,
) -> Result<Option<(Alert, Timestamp)>> {
    let annotation = connection
        .prepare_cached(&format!("{SELECT_OPEN_ATTEMPTS} AND position = ?"))?
        .query_row([Postcard(position)], get_document::<Annotation>)
        .optional()?;
    Ok(annotation.and_then(|annotation| match annotation.action {
        Action::Attempt { alert, .. } => Some((*alert, annotation.time)),
        _ => None,
    }))
}

/// Returns the attempts that may still need a withdrawal, and whose verdicts are not quarantined.
pub fn list_open_attempts(connection: &Connection) -> Result<Vec<Annotation>> {
    connection
        .prepare(&format!(
            "{SELECT_OPEN_ATTEMPTS} AND position NOT IN (SELECT position FROM quarantine)"
        ))?
        .query_map([], get_document)?
        .collect()
}
