//! The verdicts that failed their check.
//!
//! Each release checks them once, because an earlier one may have refused a true verdict. An entry's key `release` names the last
//! one that did. If the verdict passed, the entry gets `is_accepted`. It stays, because the highest id is a counter.

use hmesh_log::{Coverage, Position};
use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde_json::value::RawValue;

use super::columns::{Json, Postcard, get_postcard, parse_json};

/// The most quarantine entries kept. A compromised node can write any number.
const MAX_QUARANTINE_ENTRIES: i64 = 10_000;
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Records that the verdict at `position`, which arrived at `received_at`, has failed its check.
pub fn insert_entry(
    transaction: &Connection,
    position: Position,
    received_at: Timestamp,
    origin: &str,
    reason: &str,
) -> Result<()> {
    let position = Postcard(position);
    let entry = serde_json::json!({"origin": origin, "reason": reason, "received_at": received_at});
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
