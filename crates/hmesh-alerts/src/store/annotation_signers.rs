//! The `annotation_signers` table: the keys under which each annotation was logged. It lets a console
//! that was restored without its logs recognise voided annotations.
//!
//! Its first row creates it, so the store of an earlier release opens on a full disk.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_identity::PublicKey;
use rusqlite::{Connection, Result, params};

use super::columns::{Postcard, get_postcard};

/// `keys` has the signer's key, and that of its site authority if it has one.
const SCHEMA: &str = "
    CREATE TABLE annotation_signers (
        id   BLOB NOT NULL,
        keys BLOB NOT NULL,
        PRIMARY KEY (id, keys)
    ) STRICT, WITHOUT ROWID";

pub fn has_table(connection: &Connection) -> Result<bool> {
    connection
        .prepare_cached("SELECT 1 FROM sqlite_schema WHERE name = 'annotation_signers'")?
        .exists([])
}

/// Records that the annotation `id` was logged under `keys`.
pub fn insert_signer(transaction: &Connection, id: [u8; 16], keys: &[PublicKey]) -> Result<usize> {
    if !has_table(transaction)? {
        transaction.execute_batch(SCHEMA)?;
    }
    transaction
        .prepare_cached("INSERT OR IGNORE INTO annotation_signers VALUES (?, ?)")?
        .execute(params![id, Postcard(keys)])
}

/// Returns the ids of the annotations that no log is known to hold, and whose signers all have one of `voided_keys`.
pub fn list_voided(
    connection: &Connection,
    voided_keys: &BTreeSet<PublicKey>,
) -> Result<Vec<[u8; 16]>> {
    let mut is_voided_by_id = BTreeMap::new();
    if !voided_keys.is_empty() && has_table(connection)? {
        let mut select = connection.prepare_cached(
            "SELECT keys, id FROM annotations INDEXED BY annotations_unlogged
             CROSS JOIN annotation_signers USING (id) WHERE NOT is_logged",
        )?;
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            let keys: Vec<PublicKey> = get_postcard(row)?;
            *is_voided_by_id.entry(row.get(1)?).or_insert(true) &=
                keys.iter().any(|key| voided_keys.contains(key));
        }
    }
    is_voided_by_id.retain(|_, is_voided| *is_voided);
    Ok(is_voided_by_id.into_keys().collect())
}
