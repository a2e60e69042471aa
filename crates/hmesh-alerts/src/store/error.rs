//! Errors of the alert store.

use std::path::PathBuf;

use rusqlite::ErrorCode;

use super::{FILE_NAME, MAX_PENDING_VERDICTS};

/// A failure of the alert store.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The file cannot be used.
    #[error("cannot open {}: {cause}", path.display())]
    Open {
        /// The database file.
        path: PathBuf,
        /// Why it cannot be used.
        cause: Box<StoreError>,
    },
    /// A statement failed.
    #[error(transparent)]
    Database(#[from] rusqlite::Error),
    /// A file operation failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// Another version of hmesh wrote the file.
    #[error("schema version is {found}, but this build supports {supported}")]
    SchemaVersion {
        /// The version in the file.
        found: i64,
        /// The version of this build.
        supported: i64,
    },
    /// A repair has failed, and will be tried again.
    #[error("{FILE_NAME} is damaged, and not yet repaired")]
    Damaged,
    /// Verdicts were dropped. They are not in the coverage, so a restart recovers them.
    #[error("more than {MAX_PENDING_VERDICTS} verdicts wait for a commit to {FILE_NAME}")]
    Overflow,
}

impl StoreError {
    /// Whether the database file is damaged, so that a retry cannot succeed.
    pub(super) fn is_corruption(&self) -> bool {
        use rusqlite::Error::{FromSqlConversionFailure, SqlInputError, SqliteFailure};
        match self {
            // FTS5 reports a damaged `incident_search_config` as `SQLITE_ERROR`.
            Self::Database(
                SqliteFailure(_, Some(message)) | SqlInputError { msg: message, .. },
            ) if message.starts_with("invalid fts5 file format") => true,
            Self::Database(SqliteFailure(error, _)) => matches!(
                error.code,
                ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase
            ),
            Self::Database(FromSqlConversionFailure(..)) | Self::Damaged => true,
            _ => false,
        }
    }
}
