//! Signed append-only logs, the source of truth for everything that a node derives.

mod coverage;
mod entries;
mod id;

pub use coverage::Coverage;
pub use entries::Entries;
pub use id::{CHUNK_ENTRIES, FLEET_SCOPE, LogId, Position, Stream, get_chunk_range};
