//! Durable storage of signed logs. `docs/formats.md` specifies the files.
//!
//! New records enter a memtable, and each sync appends the changes to the WAL. A flush copies full
//! and idle chunks to segments, compressed and with one signature each. By the next expiry pass, a
//! new WAL file starts with a snapshot of the remainder.
//!
//! Invariants:
//!
//! 1. One WAL file and the segment prefixes in its manifest hold everything that was synced.
//! 2. A manifest lists only bytes whose sync succeeded, and a chunk leaves memory only after that.
//! 3. A file is removed only after a durable snapshot has superseded it. The exception is a
//!    segment on a full disk whose chunks have all expired.
//! 4. Each chunk is stored as a prefix. Damage costs the chunk that it is in, and no other.

mod catalog;
mod expiry;
mod flush;
mod frame;
mod memtable;
mod segment;
mod store;
#[cfg(test)]
mod tests;
mod wal;

use std::io;
use std::ops::Range;

use hmesh_log::{Coverage, LogId};
pub use store::{Store, StoreOptions};

use crate::FileSystem;

/// A log and a chunk index.
type ChunkKey = (LogId, u64);
/// The number in the name of a WAL or segment file.
type FileId = u32;

fn format_file_name(prefix: &str, id: FileId) -> String {
    format!("{prefix}{id:010}")
}

/// Returns the ids of the files that `format_file_name` named with `prefix`, in ascending order.
fn list_file_ids(file_system: &dyn FileSystem, prefix: &str) -> io::Result<Vec<FileId>> {
    let parse_id = |name: &String| {
        name[prefix.len()..]
            .parse()
            .ok()
            .filter(|&id| format_file_name(prefix, id) == *name)
    };
    Ok(file_system
        .list_files(prefix)?
        .iter()
        .filter_map(parse_id)
        .collect())
}

/// Removes a file that nothing refers to. After a failure, the next start tries again.
fn remove_obsolete_file(file_system: &dyn FileSystem, name: &str) {
    if let Err(error) = file_system.remove_file(name) {
        tracing::warn!(%error, file = name, "cannot remove an obsolete file");
    }
}

/// Returns the indexes of the chunks that overlap `sequences`.
fn get_chunk_indexes(log: LogId, sequences: &Range<u64>) -> Range<u64> {
    log.get_chunk_index(sequences.start)..sequences.end.div_ceil(log.get_chunk_length().into())
}

/// Returns the sequence numbers of the chunks that overlap `sequences`.
fn widen_to_chunks(log: LogId, sequences: &Range<u64>) -> Range<u64> {
    let indexes = get_chunk_indexes(log, sequences);
    log.get_chunk_sequences(indexes.start).start..log.get_chunk_sequences(indexes.end).start
}

/// Makes a chunk's prefix in `coverage` end after `entry_count` entries from `first_sequence`.
/// Returns that end, or `None` unless the entries are a non-empty part of one chunk.
fn set_chunk_end(
    coverage: &mut Coverage,
    log: LogId,
    first_sequence: u64,
    entry_count: u64,
) -> Option<u64> {
    let chunk = log.get_chunk_range(first_sequence);
    let end = first_sequence
        .checked_add(entry_count)
        .filter(|&end| entry_count > 0 && end <= chunk.end)?;
    coverage.insert(log, chunk.start..end);
    if first_sequence == chunk.start {
        coverage.remove(log, end..chunk.end);
    }
    Some(end)
}
