//! A node's files: the write-ahead log, segments of signed chunks, and the evidence index.

pub mod file_system;
mod index;
mod logs;

pub use file_system::{DiskFileSystem, FileSystem, MemoryFileSystem, SyncHandle, SyncKind};
pub use index::DiskIndex;
pub use logs::{Store, StoreOptions};
