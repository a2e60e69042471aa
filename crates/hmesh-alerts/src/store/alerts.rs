//! Reads the `alerts` table.

use hmesh_log::Position;
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::StoredAlert;
use super::columns::{Postcard, compress_proof, decompress_bytes, get_document, parse_postcard};

/// The columns of `alerts` or `findings` from which the others derive.
pub struct AlertRow {
    pub stored: StoredAlert,
    pub proof: ProofLocation,
    pub unverified_position: Option<Position>,
}

/// Where the signed verdict of an alert is.
#[derive(Serialize, Deserialize)]
pub enum ProofLocation {
    /// In the store, which on a console outlives the verdict logs.
    Stored(#[serde(with = "serde_bytes")] Vec<u8>),
    /// In this node's copy of a verdict log.
    Logged(Position),
}

impl ProofLocation {
    pub(super) fn encode(&self) -> Result<Vec<u8>> {
        compress_proof(&Postcard(self).encode()?)
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        parse_postcard(&decompress_bytes(bytes)?)
    }
}

/// Returns the sequence and the JSON of each alert with a sequence above `after`, in order.
pub fn list_alerts(
    connection: &Connection,
    after: i64,
    limit: u32,
) -> Result<Vec<(i64, Box<RawValue>)>> {
    connection
        .prepare_cached(
            "SELECT document, sequence FROM alerts NOT INDEXED
             WHERE sequence > ? AND withdrawn_sequence = 0 ORDER BY sequence LIMIT ?",
        )?
        .query_map(params![after, limit], |row| {
            Ok((row.get(1)?, get_document(row)?))
        })?
        .collect()
}

/// Returns the alert of the episode `id`.
pub fn find_alert(connection: &Connection, id: &str) -> Result<Option<StoredAlert>> {
    connection
        .prepare_cached("SELECT document FROM alerts WHERE id = ? AND withdrawn_sequence = 0")?
        .query_row([id], get_document)
        .optional()
}

/// Returns the location of the signed verdict of the episode `id`.
pub fn find_proof(connection: &Connection, id: &str) -> Result<Option<ProofLocation>> {
    connection
        .prepare_cached("SELECT proof FROM alerts WHERE id = ? AND withdrawn_sequence = 0")?
        .query_row([id], |row| {
            ProofLocation::decode(row.get_ref(0)?.as_bytes()?)
        })
        .optional()
}
