//! Signed append-only logs, the source of truth for everything that a node derives. This crate has
//! their formats and the [`Storage`] trait, and does no I/O.
//!
//! A log is cut into chunks, each a Merkle tree whose head the origin signs again as the chunk
//! grows. A later head replaces the earlier ones, so a stored chunk needs one signature, and any
//! holder can prove single entries to a node that does not hold the log.

mod chunk;
mod codec;
pub mod contribution;
mod coverage;
pub mod encoding;
mod entries;
mod evidence;
mod hash_lanes;
mod id;
pub mod merkle;
mod observation;
pub mod storage;

pub use chunk::{Chunk, Piece};
pub use codec::{
    Decoder, Encoder, Packer, Unpacker, pack_evidence, unpack_contributions, unpack_evidence,
};
pub use contribution::{ContributionView, decode_fact};
pub use coverage::Coverage;
pub use entries::{Entries, MAX_CONTROL_BYTES, MAX_ENTRY_BYTES};
pub use evidence::{MAX_EVIDENCE_BYTES, get_event_time, is_unknown_kind, is_valid_time};
pub use id::{
    ANNOTATION_SCOPE, CHUNK_ENTRIES, ChunkId, FLEET_SCOPE, LogId, Position, RESPONSE_SCOPE, Stream,
    toggle_vessel_scope,
};
pub use merkle::{Head, compute_root, hash_leaf};
pub use observation::{decode_observation, derive_facts, encode_observation};
pub use storage::*;
