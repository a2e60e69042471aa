//! A node's files: the write-ahead log, segments of signed chunks, and the evidence index.

pub mod file_system;
mod logs;

pub use file_system::{DiskFileSystem, FileSystem, MemoryFileSystem, SyncHandle};
pub use logs::{Store, StoreOptions};
