//! The `findings` table. It has its own sequences, and no part in incidents, tombstones of alerts or outboxes.
//!
//! Invariants:
//! - An episode id has at most one row, which keeps its sequence and outlasts a deleted finding.
//! - `superseded` is not stored. It is derived from the alerts at each read.

use std::sync::Arc;

use hmesh_log::Position;
use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, OptionalExtension, Params, Result, params};

use super::StoredAlert;
use super::alerts::{AlertRow, ProofLocation};
use super::columns::{Document, Json, Postcard, get_document};
use super::expiry::ExpiryLimits;
use super::listings::{Cursor, find_table_cursor};
use super::search_terms::parse_search;
use crate::incident::Incident;

/// The space that a finding typically takes.
const FINDING_BYTES: u64 = 1024;
/// A node keeps the findings that typically fill one part in this many of its store, and as many deleted
/// rows. So a storm of findings displaces few alerts.
const SHARE_DIVISOR: u64 = 4;
const MAX_SEARCHED_COUNT: u32 = 5000;
const SEARCH_PAGE_SIZE: u32 = 250;

const IS_SUPERSEDED: &str =
    "(EXISTS (SELECT 1 FROM alerts WHERE alerts.id = findings.id AND withdrawn_sequence = 0)
    OR EXISTS (SELECT 1 FROM listings WHERE deleted_id = findings.id))";
const DELETE: &str =
    "UPDATE findings SET document = NULL, proof = NULL, unverified_position = NULL, is_listed = 0";

/// Returns the listed findings that the SQL `clauses` select.
fn select_findings(
    connection: &Connection,
    clauses: &str,
    parameters: impl Params,
) -> Result<Vec<StoredAlert>> {
    connection
        .prepare_cached(&format!(
            "SELECT document, {IS_SUPERSEDED} FROM findings WHERE is_listed AND {clauses}"
        ))?
        .query_map(parameters, |row| {
            Ok(StoredAlert {
                superseded: row.get(1)?,
                ..get_document(row)?
            })
        })?
        .collect()
}

/// Returns the findings with a sequence above `after`, in order.
pub fn list_findings(connection: &Connection, after: i64, limit: u32) -> Result<Vec<StoredAlert>> {
    select_findings(
        connection,
        "sequence > ? ORDER BY sequence LIMIT ?",
        (after, limit),
    )
}

/// Returns the findings with a sequence below `before`, the newest first.
pub fn list_newest_findings(
    connection: &Connection,
    before: i64,
    includes_superseded: bool,
    limit: u32,
) -> Result<Vec<StoredAlert>> {
    let clauses =
        format!("sequence < ? AND (? OR NOT {IS_SUPERSEDED}) ORDER BY sequence DESC LIMIT ?");
    select_findings(connection, &clauses, (before, includes_superseded, limit))
}

/// Like [`list_newest_findings`], for those that match `search` as an incident would. They have no
/// index, so it reads about [`MAX_SEARCHED_COUNT`], and then also returns the `before` that continues.
pub fn search_findings(
    connection: &Connection,
    search: &str,
    mut before: i64,
    includes_superseded: bool,
    limit: u32,
) -> Result<(Vec<StoredAlert>, Option<i64>)> {
    let (terms, mut matches) = (parse_search(search), Vec::new());
    for _ in 0..MAX_SEARCHED_COUNT / SEARCH_PAGE_SIZE {
        let page = list_newest_findings(connection, before, includes_superseded, SEARCH_PAGE_SIZE)?;
        let next_before = page
            .get(SEARCH_PAGE_SIZE as usize - 1)
            .map(|last| last.sequence);
        matches.extend(page.into_iter().filter(|stored| {
            let incident = Incident::from_alert(stored);
            (terms.iter())
                .all(|term| term.value == stored.alert.id || term.matches_incident(&incident))
        }));
        match next_before {
            Some(sequence) if matches.len() < limit as usize => before = sequence,
            _ => {
                matches.truncate(limit as usize);
                return Ok((matches, None));
            }
        }
    }
    Ok((matches, Some(before)))
}

/// Returns the finding of the episode `id`.
pub fn find_finding(connection: &Connection, id: &str) -> Result<Option<StoredAlert>> {
    Ok(select_findings(connection, "id = ? AND id != ''", [id])?.pop())
}

/// Returns the location of the signed finding of the episode `id`.
pub fn find_proof(connection: &Connection, id: &str) -> Result<Option<ProofLocation>> {
    connection
        .prepare_cached("SELECT proof FROM findings WHERE id = ? AND id != '' AND is_listed")?
        .query_row([id], |row| {
            ProofLocation::decode(row.get_ref(0)?.as_bytes()?)
        })
        .optional()
}

/// Returns the cursor after the last finding whose sequence is at most `max_sequence`.
pub fn find_cursor(connection: &Connection, max_sequence: i64) -> Result<Cursor> {
    find_table_cursor(connection, "findings", max_sequence)
}

/// Returns the highest sequence ever assigned to a finding.
pub fn get_last_sequence(connection: &Connection) -> Result<i64> {
    connection
        .prepare_cached("SELECT last_finding_sequence FROM metadata")?
        .query_row([], |row| row.get(0))
}

/// Adds `row`, unless its sequence is in use, or its episode has or had a finding.
pub fn insert_finding(transaction: &Connection, row: &AlertRow) -> Result<()> {
    let (sequence, finding) = (row.stored.sequence, &row.stored.alert);
    let cursor = find_cursor(transaction, sequence)?.advance(sequence, &finding.id);
    let row_count = transaction
        .prepare_cached(
            "INSERT OR IGNORE INTO findings VALUES (?, ?, ?, ?, (SELECT uptime_ms FROM metadata), ?, ?, ?, 1)",
        )?
        .execute(params![
            sequence,
            finding.id,
            cursor.running_hash,
            finding.window.end.0,
            row.unverified_position.map(Postcard),
            Document(&row.stored),
            row.proof.encode()?,
        ])?;
    if row_count > 0 {
        transaction
            .prepare_cached(
                "UPDATE metadata SET last_finding_sequence = max(last_finding_sequence, ?)",
            )?
            .execute([sequence])?;
    }
    Ok(())
}

/// Replaces the listed finding that has the sequence of `row`.
pub fn replace_finding(transaction: &Connection, row: &AlertRow) -> Result<()> {
    let (document, proof) = (Document(&row.stored), row.proof.encode()?);
    transaction
        .prepare_cached("UPDATE findings SET unverified_position = NULL, document = ?, proof = ? WHERE sequence = ?")?
        .execute(params![document, proof, row.stored.sequence])
        .map(drop)
}

/// Records that the decider or a source of the listed finding `stored` has been revoked since.
pub fn mark_revoked(transaction: &Connection, mut stored: StoredAlert) -> Result<()> {
    (stored.alert.revoked, stored.superseded) = (true, false);
    transaction
        .prepare_cached("UPDATE findings SET document = ? WHERE sequence = ?")?
        .execute(params![Document(&stored), stored.sequence])
        .map(drop)
}

/// Withdraws the unverified finding that came from the verdict at `position`, if any. Its id becomes free.
pub fn withdraw_finding(transaction: &Connection, position: Position) -> Result<()> {
    transaction
        .prepare_cached(&format!("{DELETE}, id = '' WHERE unverified_position = ?"))?
        .execute([Postcard(position)])
        .map(drop)
}

/// Whether an outbox whose name is in the JSON array `?1` has yet to deliver the finding.
const IS_PENDING: &str = "EXISTS (SELECT 1 FROM json_each(?1) WHERE
    findings.sequence > ifnull((SELECT last_sequence FROM outputs WHERE name = value), 0)
    OR EXISTS (SELECT 1 FROM outbox WHERE output = value AND outbox.sequence = findings.sequence))";

/// Deletes up to `max_count` of a node's oldest findings, if they are older than the retention period or
/// exceed their share of the store. The age is measured like that of incidents. One that waits in one of
/// `outboxes` may exceed the share until the store `is_full`. Returns how many of those it has deleted.
pub fn delete_old_findings(
    transaction: &Connection,
    limits: ExpiryLimits,
    is_full: bool,
    outboxes: &[Arc<str>],
    now: Timestamp,
    max_count: usize,
) -> Result<i64> {
    let kept_count = (limits.max_bytes / SHARE_DIVISOR / FINDING_BYTES).cast_signed();
    let last_sequence = get_last_sequence(transaction)?;
    let names = Json(Vec::from_iter(outboxes.iter().map(|name| &**name)));
    let mut select = transaction.prepare_cached(&format!(
        "SELECT sequence, {IS_PENDING}, uptime_ms < (SELECT uptime_ms FROM metadata) - ?2 AND end_ms < ?3 - ?2
         FROM findings WHERE is_listed ORDER BY sequence LIMIT ?4"
    ))?;
    let oldest = select
        .query_map(
            params![names, limits.retention_ms, now.0, max_count as i64],
            |row| row.try_into(),
        )?
        .collect::<Result<Vec<(i64, bool, bool)>>>()?;
    let mut delete = transaction.prepare_cached(&format!("{DELETE} WHERE sequence = ?"))?;
    let mut pending_count = 0;
    for (sequence, is_pending, is_expired) in oldest {
        if is_expired || sequence <= last_sequence - kept_count && (is_full || !is_pending) {
            delete.execute([sequence])?;
            pending_count += i64::from(is_pending);
        }
    }
    transaction
        .prepare_cached("DELETE FROM findings WHERE sequence < ? AND NOT is_listed")?
        .execute([last_sequence - 2 * kept_count])?;
    Ok(pending_count)
}
