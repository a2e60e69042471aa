//! The mesh protocol, without I/O: time, randomness and storage are passed in, so that the node and
//! the simulator run the same code. Start at [`Mesh`].
//!
//! An acknowledged contribution takes this path:
//!
//! 1. `origin` appends it to the node's signed log (`log`), and `durability` syncs it.
//! 2. `replication` carries it along the `tree`, which follows from `membership`, to every node of
//!    the site.
//! 3. `fleet` carries it to the site's mirrors, and `ring` from a holder to its key's three owners.
//! 4. Wherever it completes an episode, `verdict` proves it, logs a verdict and reports an alert.

mod alert;
mod api;
mod config;
mod control;
mod durability;
pub mod encoding;
mod fleet;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
#[cfg(any(test, feature = "fuzzing"))]
#[cfg_attr(not(test), expect(dead_code, reason = "fuzzing uses only a part"))]
mod harness;
mod lines;
mod link;
mod log;
mod membership;
mod mesh;
mod origin;
mod placement;
mod repeat_filter;
mod replication;
mod retention;
mod ring;
mod status;
mod storage;
#[cfg(test)]
mod tests;
mod tree;
mod trust;
pub mod varint;
mod verdict;
mod wire;

pub use alert::*;
pub use api::*;
pub use config::*;
pub use control::{ControlCommand, ControlError, sign_control};
pub use log::{CHUNK_ENTRIES, Coverage, Entries, FLEET_SCOPE, LogId, Position, Stream};
pub use mesh::Mesh;
pub use status::*;
pub use storage::*;
pub use verdict::{VerdictError, verify_proof};
pub use wire::{pack_contributions, unpack_contributions};
