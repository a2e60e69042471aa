//! The verdicts that failed their check.
//!
//! Each release checks them once, because an earlier one may have refused a true verdict. An entry's key `release` names the last
//! one that did. If the verdict passed, the entry gets `is_accepted`. It stays, because the highest id is a counter.

use hmesh_proto::{Coverage, Position};
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde_json::value::RawValue;

use super::StoredAlert;
use super::columns::{Document, Json, Postcard, get_document, get_postcard, parse_json};
use super::deliveries::find_attempted_alert;
use super::outbox::requeue_alert;
use super::verdicts::{
    AlertRow, PendingVerdict, ProofLocation, find_alert, get_last_sequence, insert_alert,
};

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
        requeue_alert(transaction, stored.sequence)?;
    }
    restore_withdrawn_alert(transaction, verdict.position)
}

/// Queues the withdrawal of the alert that an output has attempted for the verdict at `position`, if
/// that is quarantined. A console that never listed the alert takes it from the attempt's annotation.
pub fn restore_withdrawn_alert(transaction: &Connection, position: Position) -> Result<()> {
    let Some(reason) = find_reason(transaction, position)? else {
        return Ok(());
    };
    let Some((mut alert, attempted_at)) = find_attempted_alert(transaction, position)? else {
        return Ok(());
    };
    let withdrawn = transaction
        .prepare_cached("SELECT document FROM alerts WHERE id = ? AND withdrawn_sequence > 0")?
        .query_map([&alert.id], get_document)?
        .collect::<Result<Vec<StoredAlert>>>()?;
    if let Some(stored) =
        (withdrawn.iter()).find(|stored| stored.alert.detected_at == alert.detected_at)
    {
        return requeue_alert(transaction, stored.sequence);
    }
    // Its verification has superseded the unverified alert.
    if find_alert(transaction, &alert.id)?.is_some_and(|listed| listed.alert.verified) {
        return Ok(());
    }
    (alert.verified, alert.unverified_reason) = (false, Some(reason));
    let stored = StoredAlert {
        withdrawn: true,
        ..StoredAlert::new(get_last_sequence(transaction)? + 1, alert, attempted_at)
    };
    let row = AlertRow {
        stored,
        proof: ProofLocation::Stored(Vec::new()),
        unverified_position: None,
    };
    insert_alert(transaction, &row).map(drop)
}

/// Ends the quarantine of the verdict at `position`, if it has one.
pub fn mark_accepted(transaction: &Connection, position: Position) -> Result<usize> {
    transaction
        .prepare_cached(
            "UPDATE quarantine SET document = json_set(document, '$.is_accepted', 1) WHERE position = ?",
        )?
        .execute([Postcard(position)])
}

/// Returns why the verdict at `position` is quarantined, if it is.
pub fn find_reason(connection: &Connection, position: Position) -> Result<Option<String>> {
    connection
        .prepare_cached(
            "SELECT document ->> 'reason' FROM quarantine
             WHERE position = ? AND document ->> 'is_accepted' IS NULL",
        )?
        .query_row([Postcard(position)], |row| row.get(0))
        .optional()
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
