//! A node's files: the write-ahead log, segments of signed chunks, and the evidence index.

pub mod file_system;

pub use file_system::{DiskFileSystem, FileSystem, MemoryFileSystem, SyncHandle};
