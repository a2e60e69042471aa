//! Replacement of a corrupt database.
//!
//! SQLite finds a damaged page only when a statement reads it, and an open database must not be
//! renamed. So a commit that finds damage leaves a marker file, and the next start renames the database.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::Path;

use super::read_clock;

const MARKER_EXTENSION: &str = "replace";

/// Makes the next [`rename_if_marked`] rename the database at `path`.
pub fn mark_database(path: &Path) -> io::Result<()> {
    fs::write(path.with_added_extension(MARKER_EXTENSION), [])
}

/// Renames the database at `path` and removes its marker, if it has one.
pub fn rename_if_marked(path: &Path) -> io::Result<()> {
    let marker_path = path.with_added_extension(MARKER_EXTENSION);
    if marker_path.try_exists()? {
        rename_database(path)?;
        fs::remove_file(marker_path)?;
    }
    Ok(())
}

/// Renames the closed database at `path` with its WAL, which SQLite would otherwise delete.
pub fn rename_database(path: &Path) -> io::Result<()> {
    let new_path = path.with_added_extension(format!("corrupt-{}", read_clock().0));
    tracing::error!(?new_path, "renaming the corrupt alert store");
    for suffix in ["", "-wal", "-shm"] {
        let add_suffix = |path: &Path| {
            [path.as_os_str(), suffix.as_ref()]
                .into_iter()
                .collect::<OsString>()
        };
        match fs::rename(add_suffix(path), add_suffix(&new_path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}
