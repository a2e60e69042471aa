//! A flat directory of append-only files, on a real disk or in memory.

mod direct;
mod disk;
mod memory;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::{Arc, OnceLock};

pub use disk::DiskFileSystem;
pub use memory::{MemoryFileSystem, Snapshot, UnsyncedWrites};

/// Receives the result of [`FileSystem::sync`], possibly on another thread.
pub type SyncCallback = Box<dyn FnOnce(io::Result<()>) + Send>;

/// The priority and scope of a [`FileSystem::sync`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncKind {
    /// An acknowledgement waits for it, so it never queues behind a background sync.
    Urgent,
    /// Urgent, and omits the directory, because the entries of its files are durable already.
    UrgentContent,
    /// May write megabytes.
    Background,
}

/// A flat directory of append-only files. No method waits for a write to reach the device.
///
/// A power loss may drop, truncate or damage any bytes, and undo any subset of the creations,
/// renames and removals, that no successful [`sync`](Self::sync) covers.
pub trait FileSystem: Send + Sync {
    /// Returns the file names that start with `prefix`, sorted.
    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>>;

    /// Creates the empty file `name`. Fails if it exists.
    fn create_file(&self, name: &str) -> io::Result<()>;

    /// Creates the empty file `name` for frequent, small, urgent syncs. Only a later process may read
    /// it. That may find zeros after the content, and lack the unsynced appends after a mere crash.
    fn create_wal_file(&self, name: &str) -> io::Result<()> {
        self.create_file(name)
    }

    /// Appends `bytes` to `name`. After an error, a prefix of `bytes` may have been appended.
    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Fills `buffer` from `offset`. Fails with `UnexpectedEof` if the file is too short.
    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Returns the length of `name` in bytes.
    fn get_length(&self, name: &str) -> io::Result<u64>;

    /// Returns the total length of the files whose names start with `prefix`. It may ignore what
    /// other programs have changed.
    fn measure_files(&self, prefix: &str) -> io::Result<u64> {
        let names = self.list_files(prefix)?;
        names.iter().map(|name| self.get_length(name)).sum()
    }

    /// Returns the size of the aligned units that a power loss leaves either written or unwritten.
    /// Unwritten bytes read as zeros.
    fn get_sector_bytes(&self) -> u64;

    /// Atomically renames `from` to `to`, replacing `to` if it exists.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes `name`.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Makes the current content of `names` durable, and all earlier directory changes unless `kind`
    /// is [`SyncKind::UrgentContent`].
    ///
    /// Callbacks never run inside this call. Urgent syncs complete in call order, as do background
    /// syncs, but either may overtake the other. After an error the unsynced bytes of `names` may be
    /// lost even if they are still readable and a later sync succeeds: write them to a new file.
    fn sync(&self, kind: SyncKind, names: &[String], on_complete: SyncCallback);

    /// Starts a background [`sync`](Self::sync), for callers that poll for the result.
    fn start_sync(&self, names: &[String]) -> SyncHandle {
        let result = Arc::new(OnceLock::new());
        let handle = SyncHandle(result.clone());
        let on_complete = move |outcome| drop(result.set(outcome));
        self.sync(SyncKind::Background, names, Box::new(on_complete));
        handle
    }

    /// Replaces `name` with `bytes`, or removes it if they are empty. Errors are ignored, so the reader
    /// must check the content.
    fn replace_cache_file(&self, name: &str, bytes: &[u8]) {
        let _ = self.remove_file(name);
        if !bytes.is_empty() && self.create_file(name).is_ok() {
            let _ = self.append(name, bytes);
            self.start_sync(&[name.to_owned()]);
        }
    }

    /// Returns the whole content of `name`.
    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut content = vec![0; self.get_length(name)? as usize];
        self.read_at(name, 0, &mut content)?;
        Ok(content)
    }
}

/// The pending result of [`FileSystem::start_sync`].
#[derive(Clone, Debug)]
pub struct SyncHandle(Arc<OnceLock<io::Result<()>>>);

impl SyncHandle {
    /// Returns `None` while the sync is in progress.
    pub fn get_result(&self) -> Option<&io::Result<()>> {
        self.0.get()
    }
}
