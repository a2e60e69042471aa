//! The verdicts that failed their check.
//!
//! Each release checks them once, because an earlier one may have refused a true verdict. An entry's key `release` names the last
//! one that did. If the verdict passed, the entry gets `is_accepted`. It stays, because the highest id is a counter.
//! On a node, an entry has `was_listed` if its verdict had been accepted before, so that a deleted alert is not inserted again.

use hmesh_proto::{Coverage, Position};
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde_json::value::RawValue;

use super::columns::{Document, Json, Postcard, get_document, get_postcard, parse_json};
use super::outbox::queue_withdrawal;
use super::verdicts::{PendingVerdict, StoredAlert};

/// The most quarantine entries kept. A compromised node can write any number.
const MAX_QUARANTINE_ENTRIES: i64 = 10_000;
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Records `verdict`, and withdraws the unverified alert that came from it, if any.
pub fn quarantine_verdict(
    transaction: &Connection,
    verdict: &PendingVerdict,
    origin: &str,
    reason: &str,
) -> Result<()> {
    let position = Postcard(verdict.position);
    let entry =
        serde_json::json!({"origin": origin, "reason": reason, "received_at": verdict.received_at});
    transaction.execute(
        "INSERT INTO quarantine (position, document) VALUES (?1, json_set(?2, '$.release', ?3))
         ON CONFLICT (position) DO UPDATE
         SET document = json_set(iif(document ->> 'is_accepted', ?2, document), '$.release', ?3)",
        params![position, Json(entry), RELEASE],
    )?;
    transaction.execute(
        "DELETE FROM quarantine WHERE id <= (SELECT max(id) FROM quarantine) - ?",
        [MAX_QUARANTINE_ENTRIES],
    )?;
    let unverified = transaction
        .query_row(
            "SELECT document FROM alerts WHERE unverified_position = ?",
            [position],
            get_document::<StoredAlert>,
        )
        .optional()?;
    if let Some(mut stored) = unverified {
        stored.withdrawn = true;
        stored.alert.unverified_reason = Some(reason.to_owned());
        // The id becomes free, so a genuine verdict for the episode reaches followers as a new alert.
        transaction.execute(
            "UPDATE alerts SET withdrawn_sequence = sequence, unverified_position = NULL,
             document = ? WHERE sequence = ?",
            params![Document(&stored), stored.sequence],
        )?;
        queue_withdrawal(transaction, stored.sequence)?;
    }
    Ok(())
}

/// Ends the quarantine of the verdict at `position`, if it has one.
pub fn mark_accepted(transaction: &Connection, position: Position) -> Result<usize> {
    transaction
        .prepare_cached(
            "UPDATE quarantine SET document = json_set(document, '$.is_accepted', 1) WHERE position = ?",
        )?
        .execute([Postcard(position)])
}

/// Records that the episode of the verdict at `position` has been listed, if that verdict has an entry.
pub fn mark_listed(transaction: &Connection, position: Position) -> Result<usize> {
    transaction
        .prepare_cached(
            "UPDATE quarantine SET document = json_set(document, '$.was_listed', 1) WHERE position = ?",
        )?
        .execute([Postcard(position)])
}

/// Whether a quarantine may have kept the covered verdict at `position` from ever being listed. For a
/// verdict without an entry, that is so once any entry has been evicted.
pub fn may_be_unlisted(connection: &Connection, position: Position) -> Result<bool> {
    connection
        .prepare_cached(
            "SELECT coalesce(
                 (SELECT coalesce(document ->> 'is_accepted', document ->> 'was_listed') IS NULL
                  FROM quarantine WHERE position = ?),
                 (SELECT min(id) FROM quarantine) > 1,
                 0)",
        )?
        .query_row([Postcard(position)], |row| row.get(0))
}

/// Returns the positions of the verdicts that another release has quarantined.
pub fn load_unchecked_positions(connection: &Connection) -> Result<Coverage> {
    let mut positions = Coverage::default();
    let mut select = connection.prepare(
        "SELECT position FROM quarantine
         WHERE document ->> 'is_accepted' IS NULL AND document ->> 'release' IS NOT ?",
    )?;
    for position in select.query_map([RELEASE], get_postcard)? {
        positions.insert_position(position?);
    }
    Ok(positions)
}

/// Returns the number of verdicts ever quarantined.
pub fn count_quarantined(connection: &Connection) -> Result<i64> {
    connection
        .prepare_cached("SELECT ifnull(max(id), 0) FROM quarantine")?
        .query_row([], |row| row.get(0))
}

/// Returns the JSON of the last `limit` quarantine entries, the newest first.
pub fn list_quarantined(connection: &Connection, limit: u32) -> Result<Vec<Box<RawValue>>> {
    connection
        .prepare(
            "SELECT json_remove(document, '$.release', '$.was_listed') FROM quarantine
             WHERE document ->> 'is_accepted' IS NULL ORDER BY id DESC LIMIT ?",
        )?
        .query_map([limit], |row| parse_json(row.get_ref(0)?.as_bytes()?))?
        .collect()
}
