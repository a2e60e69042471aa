//! Checkpoints that no commit waits for. One writes hundreds of scattered pages, which takes
//! seconds on a busy disk.

use std::time::Duration;

use rusqlite::{Connection, ffi};

use super::{AlertStore, StoreError, connection};

const CHECKPOINT_DELAY: Duration = Duration::from_secs(5);
/// Commits without a pause never let the WAL start again, so one of them runs a checkpoint itself when
/// the WAL reaches its limit. This leaves it only the pages of the last commit or two.
const BUSY_CHECKPOINT_DELAY: Duration = Duration::from_millis(250);
/// A checkpoint does not use the page cache of its connection.
const CACHE_KIB: i64 = 64;

/// SQLite syncs the database only after a checkpoint that no commit has overtaken, so in a storm one commit
/// would sync the pages of all earlier checkpoints. Closing a descriptor of our own would release SQLite's locks.
fn sync_database_file(connection: &Connection) -> rusqlite::Result<()> {
    let mut file: *mut ffi::sqlite3_file = std::ptr::null_mut();
    // SAFETY: the control stores the open main file of `connection`, which no other thread uses, and
    // every VFS implements `xSync`.
    let code = unsafe {
        let (name, control) = (c"main".as_ptr(), ffi::SQLITE_FCNTL_FILE_POINTER);
        match ffi::sqlite3_file_control(connection.handle(), name, control, (&raw mut file).cast())
        {
            ffi::SQLITE_OK => (*(*file).pMethods).xSync.unwrap()(file, ffi::SQLITE_SYNC_NORMAL),
            code => code,
        }
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

impl AlertStore {
    /// Copies the WAL into the database shortly after each change. It never completes.
    pub async fn run_checkpoints(self) {
        let mut revision = self.watch_revision();
        while revision.changed().await.is_ok() {
            let delay = match self.0.queue.lock().is_behind {
                true => BUSY_CHECKPOINT_DELAY,
                false => CHECKPOINT_DELAY,
            };
            tokio::time::sleep(delay).await;
            if let Err(error) = self.run_checkpoint().await {
                tracing::warn!(%error, path = ?self.0.path, "cannot checkpoint the alert store");
            }
        }
    }

    pub(crate) async fn run_checkpoint(&self) -> Result<(), StoreError> {
        self.run_blocking(|shared, _| {
            let connection = connection::open_connection(&shared.path, CACHE_KIB)?;
            connection.pragma_update(None, "wal_checkpoint", "PASSIVE")?;
            sync_database_file(&connection)
        })
        .await
    }
}
