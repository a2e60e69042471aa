//! The `metadata` table.

use rusqlite::{Connection, Result};

/// Returns the identifier of the store's numbering.
pub fn get_store_id(connection: &Connection) -> Result<String> {
    connection
        .prepare_cached("SELECT store_id FROM metadata")?
        .query_row([], |row| row.get(0))
}

/// Returns the highest sequence ever assigned.
pub fn get_last_sequence(connection: &Connection) -> Result<i64> {
    connection
        .prepare_cached("SELECT last_sequence FROM metadata")?
        .query_row([], |row| row.get(0))
}

/// Returns the Unix time at which the store was created, or 0 if it was migrated or repaired.
pub fn get_created_ms(connection: &Connection) -> Result<i64> {
    connection
        .prepare_cached("SELECT created_ms FROM metadata")?
        .query_row([], |row| row.get(0))
}

pub fn generate_store_id() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}
