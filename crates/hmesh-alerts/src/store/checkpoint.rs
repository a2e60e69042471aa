//! Checkpoints that no commit waits for. One writes hundreds of scattered pages, which takes
//! seconds on a busy disk.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rusqlite::Connection;

use super::{AlertStore, StoreError, connection};

const CHECKPOINT_DELAY: Duration = Duration::from_secs(2);
/// A checkpoint does not use the page cache of its connection.
const CACHE_KIB: i64 = 64;
/// A WAL of this many pages, 32 MiB, has not started again for a while.
const LONG_WAL_PAGE_COUNT: i64 = 8192;
/// Commits wait only for a checkpoint that follows one of at most this many pages.
const MAX_BLOCKING_PAGE_COUNT: i64 = 1024;
/// How often a checkpoint follows the commits that have overtaken the previous one.
const MAX_CATCH_UP_COUNT: usize = 4;

/// The result of a checkpoint, in pages.
pub(crate) struct WalProgress {
    page_count: i64,
    copied_count: i64,
}

impl AlertStore {
    /// Copies the WAL into the database shortly after each change. It never completes.
    pub async fn run_checkpoints(self) {
        let mut revision = self.watch_revision();
        while revision.changed().await.is_ok() {
            tokio::time::sleep(CHECKPOINT_DELAY).await;
            let result = self.limit_wal(LONG_WAL_PAGE_COUNT).await;
            self.0.is_wal_draining.store(false, Relaxed);
            self.0.pause_changes.notify_one();
            if let Err(error) = result {
                tracing::warn!(%error, path = ?self.0.path, "cannot checkpoint the alert store");
            }
        }
    }

    /// Runs a checkpoint. The WAL starts again only after one that no commit has overtaken. So beyond
    /// `max_page_count` ever shorter ones follow, and the commits wait for the last. While they do not get
    /// short, as in a storm, the store reports congestion.
    async fn limit_wal(&self, max_page_count: i64) -> Result<(), StoreError> {
        let mut progress = self.run_checkpoint().await?;
        if progress.page_count < max_page_count {
            return Ok(());
        }
        for _ in 0..MAX_CATCH_UP_COUNT {
            let former = std::mem::replace(&mut progress, self.run_checkpoint().await?);
            if progress.page_count < former.page_count {
                break;
            } else if progress.page_count - former.copied_count <= MAX_BLOCKING_PAGE_COUNT {
                let job = self.run_blocking(|shared, database| {
                    let connection = connection::open_connection(&shared.path, CACHE_KIB)?;
                    let _writer = database.writer.lock();
                    copy_wal(&connection)
                });
                progress = job.await?;
                // Otherwise a reader has an older snapshot.
                if progress.copied_count == progress.page_count {
                    break;
                }
            } else {
                self.0.is_wal_draining.store(true, Relaxed);
            }
        }
        Ok(())
    }

    pub(crate) async fn run_checkpoint(&self) -> Result<WalProgress, StoreError> {
        self.run_blocking(|shared, _| {
            copy_wal(&connection::open_connection(&shared.path, CACHE_KIB)?)
        })
        .await
    }
}

fn copy_wal(connection: &Connection) -> rusqlite::Result<WalProgress> {
    connection.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| {
        let (page_count, copied_count) = (row.get(1)?, row.get(2)?);
        Ok(WalProgress {
            page_count,
            copied_count,
        })
    })
}

#[cfg(test)]
mod tests {
    use hmesh_api::ReportPause;

    use super::*;
    use crate::AlertStoreOptions;
    use crate::testing::{build_alert, submit_alert};

    /// Stores alerts that take more than [`MAX_BLOCKING_PAGE_COUNT`] pages of the WAL.
    async fn store_alerts(store: &AlertStore, first_index: u64) {
        for index in first_index..first_index + 100 {
            submit_alert(store, index, build_alert(&index.to_string(), 1));
            store.flush().await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_long_wal_holds_back_a_storm_only_if_checkpoints_lag_and_then_starts_again() {
        for is_lagging in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let store =
                AlertStore::open(directory.path(), AlertStoreOptions::for_console()).unwrap();
            // No checkpoint passes the snapshot of this reader.
            let reader = connection::open_connection(&store.0.path, CACHE_KIB).unwrap();
            if is_lagging {
                reader
                    .execute_batch("BEGIN; SELECT * FROM metadata")
                    .unwrap();
            }
            store_alerts(&store, 0).await;
            store.limit_wal(LONG_WAL_PAGE_COUNT).await.unwrap();
            assert_eq!(store.get_report_pause(), ReportPause::None);
            store_alerts(&store, 100).await;
            store.limit_wal(1).await.unwrap();
            assert_eq!(store.get_report_pause() == ReportPause::Backlog, is_lagging);
            drop(reader);
            let page_count = store.run_checkpoint().await.unwrap().page_count;
            submit_alert(&store, 1000, build_alert("last", 1));
            store.flush().await.unwrap();
            assert!(store.run_checkpoint().await.unwrap().page_count < page_count / 2);
        }
    }
}
