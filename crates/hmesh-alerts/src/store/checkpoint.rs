//! Checkpoints that no commit waits for. One writes hundreds of scattered pages, which takes
//! seconds on a busy disk.

use std::time::Duration;

use super::{AlertStore, StoreError, connection};

const CHECKPOINT_DELAY: Duration = Duration::from_secs(5);
/// A checkpoint does not use the page cache of its connection.
const CACHE_KIB: i64 = 64;

impl AlertStore {
    /// Copies the WAL into the database shortly after each change. It never completes.
    pub async fn run_checkpoints(self) {
        let mut revision = self.watch_revision();
        while revision.changed().await.is_ok() {
            tokio::time::sleep(CHECKPOINT_DELAY).await;
            if let Err(error) = self.run_checkpoint().await {
                tracing::warn!(%error, path = ?self.0.path, "cannot checkpoint the alert store");
            }
        }
    }

    pub(crate) async fn run_checkpoint(&self) -> Result<(), StoreError> {
        self.run_blocking(|shared, _| {
            let connection = connection::open_connection(&shared.path, CACHE_KIB)?;
            connection.pragma_update(None, "wal_checkpoint", "PASSIVE")
        })
        .await
    }
}
