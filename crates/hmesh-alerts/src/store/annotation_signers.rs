//! The `annotation_signers` table: the keys under which each annotation was logged. It lets a console
//! that was restored without its logs recognise voided annotations.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_identity::PublicKey;
use rusqlite::{Connection, Result, params};

use super::columns::{Postcard, get_postcard};

/// Records that the annotation `id` was logged under `keys`.
pub fn insert_signer(transaction: &Connection, id: [u8; 16], keys: &[PublicKey]) -> Result<usize> {
    transaction
        .prepare_cached("INSERT OR IGNORE INTO annotation_signers VALUES (?, ?)")?
        .execute(params![id, Postcard(keys)])
}

/// Whether the annotation `id` was logged only under other keys than `key`.
pub fn is_foreign(connection: &Connection, id: [u8; 16], key: PublicKey) -> Result<bool> {
    let signers = connection
        .prepare_cached("SELECT keys FROM annotation_signers WHERE id = ?")?
        .query_map([id], get_postcard::<Vec<PublicKey>>)?
        .collect::<Result<Vec<_>>>()?;
    Ok(!signers.is_empty() && signers.iter().all(|keys| !keys.contains(&key)))
}

/// Returns the ids of the annotations that no log is known to hold, and whose signers all have one of `voided_keys`.
pub fn list_voided(
    connection: &Connection,
    voided_keys: &BTreeSet<PublicKey>,
) -> Result<Vec<[u8; 16]>> {
    let mut is_voided_by_id = BTreeMap::new();
    if !voided_keys.is_empty() {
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
