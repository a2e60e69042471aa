//! Checkpoints that no commit waits for. One writes hundreds of scattered pages, which takes
//! seconds on a busy disk.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{AlertStore, StoreError, connection};

const CHECKPOINT_DELAY: Duration = Duration::from_secs(5);
/// A checkpoint does not use the page cache of its connection.
const CACHE_KIB: i64 = 64;
/// A WAL of this many pages, 64 MiB, has not started again for a while.
const LONG_WAL_PAGE_COUNT: i64 = 16_384;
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

    /// Runs a checkpoint. The WAL starts again only after one that no commit has overtaken, which a
    /// storm never permits. So beyond `max_page_count` the store reports congestion until then.
    async fn limit_wal(&self, max_page_count: i64) -> Result<(), StoreError> {
        if self.run_checkpoint().await?.page_count < max_page_count {
            return Ok(());
        }
        self.0.is_wal_draining.store(true, Relaxed);
        for _ in 0..MAX_CATCH_UP_COUNT {
            self.flush().await?;
            let sequence = self.0.alert_count.load(Relaxed);
            let progress = self.run_checkpoint().await?;
            if progress.copied_count == progress.page_count
                && sequence == self.0.alert_count.load(Relaxed)
            {
                break;
            }
        }
        Ok(())
    }

    pub(crate) async fn run_checkpoint(&self) -> Result<WalProgress, StoreError> {
        self.run_blocking(|shared, _| {
            let connection = connection::open_connection(&shared.path, CACHE_KIB)?;
            connection.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| {
                let (page_count, copied_count) = (row.get(1)?, row.get(2)?);
                Ok(WalProgress {
                    page_count,
                    copied_count,
                })
            })
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use hmesh_api::ReportPause;

    use super::*;
    use crate::AlertStoreOptions;
    use crate::testing::{build_alert, submit_alert};

    #[tokio::test]
    async fn a_long_wal_holds_back_a_storm_and_then_starts_again() {
        let directory = tempfile::tempdir().unwrap();
        let store = AlertStore::open(directory.path(), AlertStoreOptions::for_console()).unwrap();
        for index in 0..1000 {
            submit_alert(&store, index, build_alert(&index.to_string(), 1));
        }
        store.flush().await.unwrap();
        store.limit_wal(LONG_WAL_PAGE_COUNT).await.unwrap();
        assert_eq!(store.get_report_pause(), ReportPause::None);
        store.limit_wal(1).await.unwrap();
        assert_eq!(store.get_report_pause(), ReportPause::Backlog);
        let page_count = store.run_checkpoint().await.unwrap().page_count;
        submit_alert(&store, 1000, build_alert("last", 1));
        store.flush().await.unwrap();
        assert!(store.run_checkpoint().await.unwrap().page_count < page_count / 2);
    }
}
