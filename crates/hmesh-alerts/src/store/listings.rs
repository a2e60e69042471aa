//! The `listings` table: one row for each sequence, which outlasts its alert.
//!
//! A row has a running hash of the alerts up to it, so a [`Cursor`] is valid in exactly those stores
//! that have listed the same alerts. The row of a deleted alert is its episode's tombstone.

use std::str::FromStr;

use rusqlite::{Connection, OptionalExtension, Result, params};

/// A tombstone's row and its index entry.
const TOMBSTONE_BYTES: u64 = 100;
/// Tombstones take at most one part in this many of a node's store.
const TOMBSTONE_SHARE_DIVISOR: u64 = 16;

/// The position after one alert. The default precedes all alerts.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cursor {
    pub sequence: i64,
    pub(super) running_hash: i64,
}

impl Cursor {
    /// Returns the cursor after the item `id`, which follows this one with `sequence`.
    pub(super) fn advance(self, sequence: i64, id: &str) -> Self {
        let (text, seed) = (
            format!("{sequence} {id}"),
            self.running_hash.cast_unsigned(),
        );
        let running_hash = xxhash_rust::xxh3::xxh3_64_with_seed(text.as_bytes(), seed);
        Self {
            sequence,
            running_hash: running_hash.cast_signed(),
        }
    }
}

impl std::fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}-{:016x}", self.sequence, self.running_hash)
    }
}

impl FromStr for Cursor {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (sequence, running_hash) = text.split_once('-').unwrap_or_default();
        Ok(Self {
            sequence: sequence.parse()?,
            running_hash: u64::from_str_radix(running_hash, 16)?.cast_signed(),
        })
    }
}

/// Returns the cursor after the last listing whose sequence is at most `max_sequence`.
pub fn find_cursor(connection: &Connection, max_sequence: i64) -> Result<Cursor> {
    find_table_cursor(connection, "listings", max_sequence)
}

/// Like [`find_cursor`], in a `table` that has the columns `sequence` and `running_hash`.
pub(super) fn find_table_cursor(
    connection: &Connection,
    table: &str,
    max_sequence: i64,
) -> Result<Cursor> {
    let cursor = connection
        .prepare_cached(&format!(
            "SELECT sequence, running_hash FROM {table} WHERE sequence <= ? ORDER BY sequence DESC"
        ))?
        .query_row([max_sequence], |row| {
            let (sequence, running_hash) = row.try_into()?;
            Ok(Cursor {
                sequence,
                running_hash,
            })
        });
    Ok(cursor.optional()?.unwrap_or_default())
}

/// Appends the listing of the alert `id`.
pub fn insert_listing(transaction: &Connection, sequence: i64, id: &str) -> Result<()> {
    let cursor = find_cursor(transaction, sequence)?.advance(sequence, id);
    transaction
        .prepare_cached("INSERT INTO listings VALUES (?, ?, NULL)")?
        .execute(params![sequence, cursor.running_hash])
        .map(drop)
}

/// Makes tombstones of the listings of incident `incident_id`. A withdrawn alert leaves none, because
/// another verdict of its episode must still be listed.
pub fn insert_tombstones(transaction: &Connection, incident_id: i64) -> Result<usize> {
    transaction
        .prepare_cached(
            "UPDATE listings SET deleted_id = iif(withdrawn_sequence = 0, alerts.id, '')
             FROM alerts WHERE incident = ? AND alerts.sequence = listings.sequence",
        )?
        .execute([incident_id])
}

/// Whether the alert of the episode `id` has been deleted.
pub fn has_tombstone(connection: &Connection, id: &str) -> Result<bool> {
    connection
        .prepare_cached("SELECT 1 FROM listings WHERE deleted_id = ?")?
        .exists([id])
}

/// Deletes the tombstones that exceed their share of `max_store_bytes`. The last listing always stays.
pub fn delete_oldest_tombstones(transaction: &Connection, max_store_bytes: u64) -> Result<usize> {
    let max_count = max_store_bytes / TOMBSTONE_SHARE_DIVISOR / TOMBSTONE_BYTES;
    transaction
        .prepare_cached(
            "DELETE FROM listings NOT INDEXED
             WHERE sequence < (SELECT max(sequence) FROM listings) - ? AND deleted_id NOT NULL",
        )?
        .execute([max_count.cast_signed()])
}
