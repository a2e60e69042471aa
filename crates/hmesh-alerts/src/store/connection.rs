//! Opens SQLite connections, and runs their transactions and checks.

use std::cell::RefCell;
use std::ffi::CStr;
use std::ops::Deref;
use std::path::Path;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, FileControl, MAIN_DB, OpenFlags, Result, ffi};

use super::index_changes::IndexChanges;
use super::page_checksums::{CHECKED_VFS, CHECKSUM_BYTES, PAGE_BYTES, register_vfs};

/// Opens a connection without changing any setting of the file.
pub fn open_with_vfs(path: &Path, vfs: &CStr) -> Result<Connection> {
    register_vfs();
    Connection::open_with_flags_and_vfs(path, OpenFlags::default(), vfs)
}

/// Opens a connection whose commits are synced before any other connection sees them.
pub fn open_connection(path: &Path, cache_kib: i64) -> Result<Connection> {
    let connection = open_with_vfs(path, CHECKED_VFS)?;
    connection.pragma_update(None, "page_size", PAGE_BYTES as i64)?;
    let reserved_bytes = &mut (CHECKSUM_BYTES as i32);
    connection.file_control(Some(MAIN_DB), FileControl::ReserveBytes(reserved_bytes))?;
    connection.pragma_update(None, "journal_mode", "WAL")?;
    connection.pragma_update(None, "synchronous", "FULL")?;
    connection.pragma_update(None, "temp_store", "MEMORY")?;
    connection.pragma_update(None, "cache_size", -cache_kib)?;
    // Otherwise a statement with a bound `LIMIT` is compiled again whenever it runs.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    connection.set_prepared_statement_cache_capacity(128);
    Ok(connection)
}

/// Fails with `SQLITE_CORRUPT` if a page that is in use is damaged.
pub fn check_pages(connection: &Connection) -> Result<()> {
    check_pages_with(connection, "quick_check")
}

/// Fails with `SQLITE_CORRUPT` if `pragma`, which is `quick_check` or `integrity_check`, reports an error.
pub fn check_pages_with(connection: &Connection, pragma: &str) -> Result<()> {
    let report: String =
        connection.query_row(&format!("PRAGMA {pragma}(1)"), [], |row| row.get(0))?;
    if report == "ok" {
        return Ok(());
    }
    Err(build_corruption_error(report))
}

/// Returns an error that makes the store repair itself.
pub fn build_corruption_error(message: String) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(message))
}

/// An open transaction. Its searches do not see its own changes.
pub struct Transaction<'a> {
    inner: rusqlite::Transaction<'a>,
    pub(super) index_changes: RefCell<IndexChanges>,
}

impl Deref for Transaction<'_> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.inner
    }
}

/// Commits the effects of `body` if it succeeds.
pub fn run_transaction<T, E: From<rusqlite::Error>>(
    connection: &mut Connection,
    body: impl FnOnce(&Transaction) -> Result<T, E>,
) -> Result<T, E> {
    let transaction = Transaction {
        inner: connection.transaction()?,
        index_changes: RefCell::default(),
    };
    let result = body(&transaction)?;
    (transaction.index_changes.take()).write_changes(&transaction)?;
    transaction.inner.commit()?;
    Ok(result)
}
