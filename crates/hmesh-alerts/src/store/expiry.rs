//! A node's deletion of old incidents.
//!
//! An incident's age is the store's *uptime* since its last alert: monotonic time, summed over all
//! runs of the process. No setting of the wall clock, at any moment, can make it expire early.

use std::time::Duration;

use hmesh_proto::Timestamp;
use rusqlite::{Connection, OptionalExtension, Result};

use super::columns::get_document;
use super::incidents::delete_incident;
use super::{coverage, quarantine, unverified_verdicts};
use crate::incident::Incident;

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

/// Deletes `incident`, and makes the unverified verdicts of its alerts final, so that no start reports them again.
fn expire_incident(transaction: &Connection, incident: &Incident) -> Result<()> {
    let positions = unverified_verdicts::take_positions(transaction, incident.id)?;
    for position in &positions {
        quarantine::mark_listed(transaction, *position)?;
    }
    coverage::insert_positions(transaction, positions.into_iter())?;
    delete_incident(transaction, incident)
}

/// Deletes up to `max_count` incidents that exceed `limits`. Returns the number of alerts that were
/// deleted for lack of space.
pub fn delete_oldest(
    transaction: &Connection,
    limits: ExpiryLimits,
    now: Timestamp,
    max_count: usize,
) -> Result<i64> {
    // Uptime ascends with last_sequence, so only the first incidents can be old enough.
    let expired = transaction
        .prepare_cached(
            "SELECT document FROM (SELECT * FROM incidents ORDER BY last_sequence LIMIT ?3)
             WHERE uptime_ms < (SELECT uptime_ms FROM metadata) - ?1 AND end_ms < ?2 - ?1",
        )?
        .query_map([limits.retention_ms, now.0, max_count as i64], get_document)?
        .collect::<Result<Vec<Incident>>>()?;
    for incident in &expired {
        expire_incident(transaction, incident)?;
    }
    let used_bytes: i64 = transaction
        .prepare_cached(
            "SELECT (page_count - freelist_count) * page_size
             FROM pragma_page_count, pragma_freelist_count, pragma_page_size",
        )?
        .query_row([], |row| row.get(0))?;
    if used_bytes as u64 <= limits.max_bytes {
        return Ok(0);
    }
    let mut evicted_count = 0;
    for _ in 0..max_count {
        let oldest: Option<Incident> = transaction
            .prepare_cached(
                "SELECT document FROM incidents
                 WHERE uptime_ms < (SELECT uptime_ms FROM metadata) ORDER BY last_sequence",
            )?
            .query_row([], get_document)
            .optional()?;
        let Some(incident) = oldest else { break };
        expire_incident(transaction, &incident)?;
        evicted_count += incident.alert_count as i64;
    }
    Ok(evicted_count)
}
