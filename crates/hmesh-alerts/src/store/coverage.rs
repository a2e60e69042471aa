//! The positions of the verdicts whose final outcome is stored.

use std::collections::BTreeMap;

use hmesh_log::{Coverage, LogId, Position};
use rusqlite::{Connection, OptionalExtension, Result, params};

use super::columns::{Postcard, get_postcard};

/// Adds `positions` to the stored coverage.
pub fn insert_positions(
    transaction: &Connection,
    positions: impl Iterator<Item = Position>,
) -> Result<()> {
    let mut positions_by_log = BTreeMap::<LogId, Vec<Position>>::new();
    for position in positions {
        positions_by_log
            .entry(position.log)
            .or_default()
            .push(position);
    }
    for (log, positions) in positions_by_log {
        let mut coverage = load_log_coverage(transaction, log)?;
        for position in positions {
            coverage.insert_position(position);
        }
        transaction
            .prepare_cached("REPLACE INTO coverage VALUES (?, ?, unixepoch())")?
            .execute(params![Postcard(log), Postcard(coverage)])?;
    }
    Ok(())
}

fn load_log_coverage(connection: &Connection, log: LogId) -> Result<Coverage> {
    let coverage = connection
        .prepare_cached("SELECT ranges FROM coverage WHERE log = ?")?
        .query_row([Postcard(log)], get_postcard)
        .optional()?;
    Ok(coverage.unwrap_or_default())
}

/// Returns those of `positions` that are in the stored coverage.
pub fn select_covered(
    connection: &Connection,
    positions: impl Iterator<Item = Position>,
) -> Result<Coverage> {
    let (mut requested, mut covered) = (Coverage::default(), Coverage::default());
    positions.for_each(|position| requested.insert_position(position));
    for log in requested.iter_logs() {
        let stored = load_log_coverage(connection, log)?;
        covered.extend(stored.select_common(&requested).iter());
    }
    Ok(covered)
}

/// Returns the positions of all verdicts whose final outcome is stored.
pub fn load_coverage(connection: &Connection) -> Result<Coverage> {
    let mut coverage = Coverage::default();
    let mut select = connection.prepare("SELECT ranges FROM coverage")?;
    for log_coverage in select.query_map([], get_postcard::<Coverage>)? {
        for (log, range) in log_coverage?.iter() {
            coverage.insert(log, range);
        }
    }
    Ok(coverage)
}

/// Forgets the logs that have been inactive for 90 days more than `retention_ms`; every restart of a node
/// begins a new one. If the mesh still holds such a log, its verdicts are reported again and deduplicated.
pub fn delete_inactive_coverage(connection: &Connection, retention_ms: i64) -> Result<usize> {
    connection.execute(
        "DELETE FROM coverage WHERE updated_at < unixepoch('now', '-90 days') - ?",
        [retention_ms / 1000],
    )
}
