//! The open, checked SQLite file.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rusqlite::{Connection, Result};

use super::connection::{check_pages, open_connection, run_transaction};
use super::metadata::get_store_id;
use super::migration::initialize_schema;
use super::page_checksums::classify_errors;
use super::unchecked_pages::{add_checksums, check_content, count_unchecked_pages};
use super::{AlertStoreOptions, StoreError};

/// A console's second copies of the values that have no checksum of their own. The check of a restored
/// backup compares each with its table. The negated time keeps the query planner from choosing that index.
const COPY_INDEXES: &str = "
    CREATE INDEX IF NOT EXISTS outputs_copy ON outputs (name, last_sequence, destination);
    CREATE INDEX IF NOT EXISTS metadata_copy ON metadata (last_sequence);
    CREATE INDEX IF NOT EXISTS coverage_copy ON coverage (log, ranges);
    CREATE INDEX IF NOT EXISTS alerts_copy ON alerts (sequence) WHERE NOT is_forwarded;
    CREATE INDEX IF NOT EXISTS annotations_copy ON annotations (-time_ms);
    CREATE INDEX IF NOT EXISTS quarantine_copy ON quarantine (document)";

/// SQLite visits every cached page at each commit that has split one. This holds the inner pages of a million
/// alerts' indexes, and the leaves are read from the kernel's cache.
const MAX_WRITER_CACHE_KIB: i64 = 4096;

/// An open, checked database.
pub struct Database {
    pub path: PathBuf,
    pub options: AlertStoreOptions,
    /// The identifier of the numbering that clients see.
    pub store_id: String,
    /// Whether `store_id` is the stored one. A full disk may have refused it.
    pub is_store_id_durable: bool,
    pub writer: Mutex<Connection>,
    idle_readers: Mutex<Vec<Connection>>,
}

impl Database {
    /// Opens or creates the database at `path`, and reads every page that is in use.
    pub fn open(path: &Path, options: AlertStoreOptions) -> Result<Self, StoreError> {
        create_private_file(path)?;
        // `check_pages` reads single pages in tree order, so fill a cold page cache sequentially first.
        // It also reports any read error.
        if let Ok(page_count @ 1..) = count_unchecked_pages(path) {
            tracing::info!(?path, page_count, "checking pages without checksums");
            let mut writer = Self::connect(path, options)?.writer.into_inner();
            let result = classify_errors(|| check_content(&mut writer));
            drop(writer);
            match result.and_then(|()| Ok(add_checksums(path)?)) {
                Err(error) if error.is_corruption() => return Err(error),
                // A full disk must not prevent the start.
                Err(error) => tracing::warn!(%error, ?path, "cannot add page checksums"),
                Ok(()) => {}
            }
        }
        Self::connect(path, options)
    }

    fn connect(path: &Path, options: AlertStoreOptions) -> Result<Self, StoreError> {
        let mut writer = open_connection(path, options.cache_kib.min(MAX_WRITER_CACHE_KIB))?;
        writer.pragma_update(None, "wal_autocheckpoint", options.checkpoint_page_count)?;
        // The file that a storm has grown shrinks to this when the WAL starts again.
        writer.pragma_update(None, "journal_size_limit", 64 << 20)?;
        // SQLite recovers a commit that a killed process wrote but did not sync. A checkpoint syncs
        // the WAL first, so it has that effect even if it then fails on a full disk.
        if let Err(error) = writer.pragma_update(None, "wal_checkpoint", "PASSIVE") {
            tracing::warn!(%error, ?path, "cannot checkpoint the alert store");
        }
        check_pages(&writer)?;
        initialize_schema(&mut writer)?;
        // A full disk must not prevent the start.
        if options.has_outputs
            && let Err(error) = writer.execute_batch(COPY_INDEXES)
        {
            tracing::warn!(%error, ?path, "cannot create the indexes that hold second copies");
        }
        Ok(Self {
            store_id: get_store_id(&writer)?,
            is_store_id_durable: true,
            path: path.to_owned(),
            options,
            writer: Mutex::new(writer),
            idle_readers: Mutex::default(),
        })
    }

    /// Runs `query` on a snapshot.
    pub fn read<T>(&self, query: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        if self.options.max_idle_readers == 0 {
            return query(&self.writer.lock());
        }
        let idle_reader = self.idle_readers.lock().pop();
        let mut reader = match idle_reader {
            Some(reader) => reader,
            None => open_connection(&self.path, self.options.cache_kib)?,
        };
        let result = run_transaction(&mut reader, |snapshot| query(snapshot));
        let mut idle_readers = self.idle_readers.lock();
        if idle_readers.len() < self.options.max_idle_readers {
            idle_readers.push(reader);
        }
        result
    }
}

/// Returns the paths of the database at `path`, its WAL and its WAL index.
pub fn list_files(path: &Path) -> [PathBuf; 3] {
    ["", "-wal", "-shm"].map(|suffix| {
        let mut file_path = path.to_owned();
        file_path.as_mut_os_string().push(suffix);
        file_path
    })
}

/// Creates an empty database with mode 600 unless `path` exists. SQLite would use 644, and gives the
/// WAL the database's mode.
fn create_private_file(path: &Path) -> io::Result<()> {
    match File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
    {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}
