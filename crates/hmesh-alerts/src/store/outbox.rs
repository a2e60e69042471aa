//! Durable queues of the alerts that outputs have yet to deliver.

use rusqlite::params;

use super::database::get_json;
use super::{AlertStore, StoreError, StoredAlert};

/// The undelivered alerts of one output.
#[derive(Clone)]
pub struct Outbox {
    store: AlertStore,
    name: String,
}

/// An undelivered alert.
#[derive(Clone, Debug)]
pub struct OutboxEntry {
    /// The alert.
    pub stored: StoredAlert,
    /// The number of failed deliveries.
    pub failure_count: u32,
}

impl Outbox {
    /// Returns the outbox with `name`. A new name starts at the store's first alert.
    pub fn new(store: AlertStore, name: String) -> Self {
        Self { store, name }
    }

    /// Returns up to `limit` entries, ordered by failure count and then by sequence, so that a
    /// refused alert blocks no other.
    pub async fn load_entries(&self, limit: u32) -> Result<Vec<OutboxEntry>, StoreError> {
        let name = self.name.clone();
        self.store
            .write(move |transaction| {
                let enqueued_count = transaction.execute(
                    "INSERT INTO outbox SELECT ?1, 0, sequence FROM alerts
                 WHERE sequence > ifnull((SELECT last_sequence FROM outputs WHERE name = ?1), 0)
                 AND NOT EXISTS (SELECT 1 FROM outbox WHERE output = ?1 AND failure_count = 0)
                 ORDER BY sequence LIMIT ?2",
                    params![name, limit],
                )?;
                if enqueued_count > 0 {
                    transaction.execute(
                        "REPLACE INTO outputs
                     SELECT ?1, max(sequence) FROM outbox WHERE output = ?1 AND failure_count = 0",
                        [&name],
                    )?;
                }
                transaction
                    .prepare_cached(
                        "SELECT document, failure_count FROM outbox JOIN alerts USING (sequence)
                     WHERE output = ? ORDER BY failure_count, outbox.sequence LIMIT ?",
                    )?
                    .query_map(params![name, limit], |row| {
                        Ok(OutboxEntry {
                            stored: get_json(row)?,
                            failure_count: row.get(1)?,
                        })
                    })?
                    .collect()
            })
            .await
    }

    /// Removes the `delivered` entries, and counts one more failure for the `failed` ones.
    pub async fn record_results(
        &self,
        delivered: Vec<OutboxEntry>,
        failed: Vec<OutboxEntry>,
    ) -> Result<(), StoreError> {
        let name = self.name.clone();
        self.store
            .write(move |transaction| {
                for (action, entries) in [
                    ("DELETE FROM outbox", delivered),
                    (
                        "UPDATE outbox SET failure_count = failure_count + 1",
                        failed,
                    ),
                ] {
                    let sql =
                        format!("{action} WHERE output = ? AND failure_count = ? AND sequence = ?");
                    let mut statement = transaction.prepare_cached(&sql)?;
                    for entry in entries {
                        statement.execute(params![
                            name,
                            entry.failure_count,
                            entry.stored.sequence
                        ])?;
                    }
                }
                Ok(())
            })
            .await
    }

    /// Returns the number of undelivered alerts.
    pub async fn count_entries(&self) -> Result<i64, StoreError> {
        let name = self.name.clone();
        let sql = "SELECT last_sequence
                   - ifnull((SELECT last_sequence FROM outputs WHERE name = ?1), 0)
                   + (SELECT count(*) FROM outbox WHERE output = ?1) FROM metadata";
        self.store
            .read(move |connection| connection.query_row(sql, [name], |row| row.get(0)))
            .await
    }
}
