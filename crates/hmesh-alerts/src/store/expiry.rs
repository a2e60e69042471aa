//! A node's deletion of old incidents.
//!
//! An incident's age is the store's *uptime* since its last alert: monotonic time, summed over all
//! runs of the process. No setting of the wall clock, at any moment, can make it expire early.

use std::time::Duration;

use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, OptionalExtension, Result};

use super::columns::get_document;
use super::connection::Transaction;
use super::incident_updates::delete_incident;
use super::listings::delete_oldest_tombstones;
use super::search::merge_segments;
use crate::incident::Incident;

/// The space that an alert typically takes with its incident and their indexes.
const ALERT_BYTES: u64 = 2048;

/// When incidents are deleted.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryLimits {
    pub retention_ms: i64,
    /// Bounds the database's pages in use. Its WAL is extra.
    pub max_bytes: u64,
}

/// Adds `elapsed` to the uptime.
pub fn advance_uptime(transaction: &Connection, elapsed: Duration) -> Result<usize> {
    transaction
        .prepare_cached("UPDATE metadata SET uptime_ms = uptime_ms + ?")?
        .execute([elapsed.as_millis() as i64])
}

/// Deletes up to `max_count` incidents that are older than the retention period.
pub fn delete_expired(
    transaction: &Transaction,
    limits: ExpiryLimits,
    now: Timestamp,
    max_count: usize,
) -> Result<()> {
    // Uptime ascends with last_sequence, so only the first incidents can be old enough.
    let expired = transaction
        .prepare_cached(
            "SELECT document FROM (SELECT * FROM incidents ORDER BY last_sequence LIMIT ?3)
             WHERE uptime_ms < (SELECT uptime_ms FROM metadata) - ?1 AND end_ms < ?2 - ?1",
        )?
        .query_map([limits.retention_ms, now.0, max_count as i64], get_document)?
        .collect::<Result<Vec<Incident>>>()?;
    for incident in &expired {
        delete_incident(transaction, incident)?;
    }
    delete_oldest_tombstones(transaction, limits.max_bytes).map(drop)
}

/// Returns whether `verdict_count` more alerts would exceed `limits`.
pub fn is_full(
    transaction: &Connection,
    limits: ExpiryLimits,
    verdict_count: usize,
) -> Result<bool> {
    let used_bytes: i64 = transaction
        .prepare_cached(
            "SELECT (page_count - freelist_count) * page_size
             FROM pragma_page_count, pragma_freelist_count, pragma_page_size",
        )?
        .query_row([], |row| row.get(0))?;
    Ok(used_bytes as u64 + verdict_count as u64 * ALERT_BYTES > limits.max_bytes)
}

/// Deletes the oldest incidents if `verdict_count` more alerts would exceed `limits`, so that those
/// reuse their pages. Returns the number of deleted alerts.
pub fn evict_oldest(
    transaction: &Transaction,
    limits: ExpiryLimits,
    verdict_count: usize,
) -> Result<i64> {
    if !is_full(transaction, limits, verdict_count)? {
        return Ok(0);
    }
    merge_segments(transaction, 2 * verdict_count)?;
    let mut evicted_count = 0;
    for _ in 0..2 * verdict_count {
        let oldest: Option<Incident> = transaction
            .prepare_cached(
                "SELECT document FROM incidents
                 WHERE uptime_ms < (SELECT uptime_ms FROM metadata) ORDER BY last_sequence",
            )?
            .query_row([], get_document)
            .optional()?;
        let Some(incident) = oldest else { break };
        delete_incident(transaction, &incident)?;
        evicted_count += incident.alert_count as i64;
    }
    Ok(evicted_count)
}
