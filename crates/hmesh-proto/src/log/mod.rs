//! Signed append-only logs, the source of truth for everything that a node derives.
//!
//! A log is cut into chunks, each a Merkle tree whose head the origin signs again as the chunk
//! grows. A later head replaces the earlier ones, so a stored chunk needs one signature, and any
//! holder can prove single entries to a node that does not hold the log.

mod accept;
mod block_hash;
mod chunk;
mod contribution;
mod coverage;
mod entries;
mod id;
mod merkle;
mod proof;
mod selection;
mod store;
mod verification;

pub use accept::{MAX_CONTROL_BYTES, MAX_ENTRY_BYTES, Refusal};
pub use chunk::{Chunk, Piece};
pub use contribution::{ContributionView, decode_fact, get_contribution_time, is_valid_time};
pub use coverage::Coverage;
pub use entries::Entries;
pub use id::{CHUNK_ENTRIES, ChunkId, FLEET_SCOPE, LogId, Position, Stream};
pub use merkle::{Head, hash_leaf};
pub use proof::{Proof, ProvenFact};
pub use store::{Appended, LogStore};
