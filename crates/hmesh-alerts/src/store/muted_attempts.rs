//! A console's `muted_attempts` table: the outputs that may have received an unverified alert before
//! a mute covered it. The mute removes the alert from the outboxes, but its withdrawal is still due.
//!
//! Its first row creates it, so the store of an earlier release opens on a full disk.

use rusqlite::{Connection, Result};

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS muted_attempts (
        sequence INTEGER NOT NULL,
        output   TEXT NOT NULL,
        PRIMARY KEY (sequence, output)
    ) STRICT, WITHOUT ROWID";

/// Records the outputs that have attempted the forwarded alert with `sequence`.
pub fn record_outputs(transaction: &Connection, sequence: i64) -> Result<()> {
    transaction.execute_batch(SCHEMA)?;
    transaction
        .execute(
            "INSERT OR IGNORE INTO muted_attempts SELECT ?1, name FROM outputs
             WHERE last_sequence >= ?1
             AND name NOT IN (SELECT output FROM outbox WHERE sequence = ?1 AND failure_count = 0)",
            [sequence],
        )
        .map(drop)
}

/// Deletes the rows of the alert with `sequence`, and returns their outputs.
pub fn take_outputs(transaction: &Connection, sequence: i64) -> Result<Vec<String>> {
    let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'muted_attempts'";
    if !transaction.prepare_cached(sql)?.exists([])? {
        return Ok(Vec::new());
    }
    transaction
        .prepare_cached("DELETE FROM muted_attempts WHERE sequence = ? RETURNING output")?
        .query_map([sequence], |row| row.get(0))?
        .collect()
}
