//! A node's `unverified_verdicts` table: the positions of each alert's unverified verdicts. They are
//! not in the coverage, so every start reports them, until the deletion of their alert adds them to it.
//!
//! Its first row creates it, so the store of an earlier release opens on a full disk.

use hmesh_proto::Position;
use rusqlite::{Connection, Result, params};

use super::columns::{Postcard, get_postcard};

const SCHEMA: &str = "
    CREATE TABLE unverified_verdicts (
        sequence INTEGER NOT NULL,
        position BLOB NOT NULL,
        PRIMARY KEY (sequence, position)
    ) STRICT, WITHOUT ROWID";

fn has_table(connection: &Connection) -> Result<bool> {
    connection
        .prepare_cached("SELECT 1 FROM sqlite_schema WHERE name = 'unverified_verdicts'")?
        .exists([])
}

/// Records the verdict at `position` for the alert `alert_id`, if that is listed.
pub fn insert_position(transaction: &Connection, alert_id: &str, position: Position) -> Result<()> {
    if !has_table(transaction)? {
        transaction.execute_batch(SCHEMA)?;
    }
    transaction
        .prepare_cached(
            "INSERT OR IGNORE INTO unverified_verdicts
             SELECT sequence, ? FROM alerts WHERE id = ? AND withdrawn_sequence = 0",
        )?
        .execute(params![Postcard(position), alert_id])
        .map(drop)
}

/// Deletes the rows of the alerts of `incident_id`. Returns their positions, except those of withdrawn
/// alerts, because another verdict of such an episode must still be listed.
pub fn take_positions(transaction: &Connection, incident_id: i64) -> Result<Vec<Position>> {
    if !has_table(transaction)? {
        return Ok(Vec::new());
    }
    let positions = transaction
        .prepare_cached(
            "SELECT position FROM alerts CROSS JOIN unverified_verdicts USING (sequence)
             WHERE incident = ? AND withdrawn_sequence = 0",
        )?
        .query_map([incident_id], get_postcard)?
        .collect::<Result<_>>()?;
    transaction
        .prepare_cached(
            "DELETE FROM unverified_verdicts
             WHERE sequence IN (SELECT sequence FROM alerts WHERE incident = ?)",
        )?
        .execute([incident_id])?;
    Ok(positions)
}
