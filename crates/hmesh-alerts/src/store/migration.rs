//! Creates the schema, or migrates it from version 2 or 3 in one transaction. `rebuild` migrates version 1.

use rusqlite::{Connection, Result};

use super::columns::get_document;
use super::connection::{Transaction, run_transaction};
use super::metadata::generate_store_id;
use super::verdicts::update_document;
use super::{StoreError, StoredAlert, listings, read_clock};
use crate::incident::MAX_LIST_LENGTH;

const SCHEMA_VERSION: i64 = 5;
const ALERTS_PER_READ: u32 = 256;

/// Brings the database of `connection` to the current schema version.
pub fn initialize_schema(connection: &mut Connection) -> Result<(), StoreError> {
    run_transaction(connection, migrate_schema)
}

fn migrate_schema(transaction: &Transaction) -> Result<(), StoreError> {
    let mut created_ms = 0;
    let version = transaction.pragma_query_value(None, "user_version", |row| row.get(0))?;
    match version {
        0 => {
            transaction.execute_batch(include_str!("schema.sql"))?;
            let sql = "INSERT INTO metadata VALUES (?, 0, 0)";
            transaction.execute(sql, [generate_store_id()])?;
            created_ms = read_clock().0;
        }
        2..SCHEMA_VERSION => {
            tracing::info!("migrating the alert store from schema version {version}")
        }
        SCHEMA_VERSION => return Ok(()),
        found => {
            let supported = SCHEMA_VERSION;
            return Err(StoreError::SchemaVersion { found, supported });
        }
    }
    if version < 3 {
        transaction.execute_batch(include_str!("schema_3.sql"))?;
        transaction.execute(
            "UPDATE metadata SET max_sequence_id = last_sequence, created_ms = ?",
            [created_ms],
        )?;
        migrate_alerts(transaction)?;
    }
    if version < 4 {
        transaction.execute_batch(include_str!("schema_4.sql"))?;
    }
    transaction.execute_batch(include_str!("schema_5.sql"))?;
    Ok(transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?)
}

/// Gives each alert a listing, and one item of evidence for each event. Merging a large alert into its
/// incident again makes its unlisted values searchable.
fn migrate_alerts(transaction: &Transaction) -> Result<()> {
    let mut select = transaction
        .prepare("SELECT document FROM alerts WHERE sequence > ? ORDER BY sequence LIMIT ?")?;
    let mut last_sequence = 0;
    loop {
        let page = (select.query_map((last_sequence, ALERTS_PER_READ), get_document)?)
            .collect::<Result<Vec<StoredAlert>>>()?;
        let Some(last) = page.last() else {
            return Ok(());
        };
        last_sequence = last.sequence;
        for mut stored in page {
            listings::insert_listing(transaction, stored.sequence, &stored.alert.id)?;
            let item_count = stored.alert.evidence.len();
            stored.alert = stored.alert.group_evidence();
            if stored.alert.evidence.len() < item_count || item_count > MAX_LIST_LENGTH {
                update_document(transaction, &stored)?;
            }
        }
    }
}
