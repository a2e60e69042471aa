//! The changes that one transaction makes to the search index and the facet counts.
//!
//! FTS5 writes a segment whenever a rowid descends, and before each statement that has a savepoint. So the
//! changes are collected, and their net effect is written in ascending order before the commit.

use std::collections::BTreeMap;

use rusqlite::{Connection, Result, params};

/// Bounds the memory of a transaction that changes many incidents.
const MAX_TERM_BYTES: usize = 1 << 20;

/// The terms of one row of the index.
#[derive(Default)]
struct RowChange {
    removed: Option<String>,
    added: Option<String>,
}

#[derive(Default)]
pub struct IndexChanges {
    rows_by_sort_key: BTreeMap<i64, RowChange>,
    term_bytes: usize,
    count_changes: BTreeMap<&'static str, BTreeMap<String, i64>>,
}

impl IndexChanges {
    pub fn add_row(&mut self, sort_key: i64, terms: String) {
        self.term_bytes += terms.len();
        self.rows_by_sort_key.entry(sort_key).or_default().added = Some(terms);
    }

    /// Calls `build_terms` unless this transaction has added the row.
    pub fn remove_row(&mut self, sort_key: i64, build_terms: impl FnOnce() -> String) {
        let row = self.rows_by_sort_key.entry(sort_key).or_default();
        if row.added.take().is_none() {
            self.term_bytes += row.removed.insert(build_terms()).len();
        }
    }

    pub fn change_count(&mut self, facet: &'static str, value: &str, change: i64) {
        let changes = self.count_changes.entry(facet).or_default();
        match changes.get_mut(value) {
            Some(sum) => *sum += change,
            None => _ = changes.insert(value.to_owned(), change),
        }
    }

    pub fn is_full(&self) -> bool {
        self.term_bytes >= MAX_TERM_BYTES
    }

    /// Writes and forgets the changes.
    pub fn write_changes(&mut self, connection: &Connection) -> Result<()> {
        let changes = std::mem::take(self);
        for (facet, values) in changes.count_changes {
            let mut upsert = connection.prepare_cached(
                "INSERT INTO facet_counts VALUES (?1, ?2, ?3)
                 ON CONFLICT DO UPDATE SET incident_count = incident_count + ?3",
            )?;
            for (value, change) in values.into_iter().filter(|(_, change)| *change != 0) {
                upsert.execute(params![facet, value, change])?;
            }
        }
        let rows = changes.rows_by_sort_key.into_iter();
        for (sort_key, row) in rows.filter(|(_, row)| row.removed != row.added) {
            let sql =
                "INSERT INTO incident_search (incident_search, rowid, terms) VALUES (?, ?, ?)";
            for (command, terms) in [(Some("delete"), row.removed), (None, row.added)] {
                if let Some(terms) = terms {
                    (connection.prepare_cached(sql)?).execute(params![command, sort_key, terms])?;
                }
            }
        }
        Ok(())
    }
}
