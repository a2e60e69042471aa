//! The mesh protocol, without I/O: time, randomness and storage are passed in, so that the node and
//! the simulator run the same code. docs/architecture.md explains the design and its terms.
//!
//! # Modules
//!
//! Each uses only those in its own or an earlier row; `src/tests/parts/layers.rs` has the exact order.
//!
//! | module | job |
//! | --- | --- |
//! | `timing`, `timer`, `address`, `config`, `placement` | durations, settings, and pure functions from a view to roles |
//! | `alert`, `trust`, `log`, `verdict` | the held logs, and the checks of entries, proofs and verdicts |
//! | `api`, `wire` | the types that the driver sees, and those that peers see |
//! | `membership`, `link`, `directory` | the site's members, the connections, and the known sites |
//! | `context`, `routing` | `Context`, which owns the state above and the group commit; this node's roles |
//! | `replicas` | the index of each held site |
//! | `origin` | appending and thinning this node's observations |
//! | `replication` | subscriptions, which move log entries |
//! | `tree` | the subscriptions inside a site |
//! | `backpressure` | holds inputs back while the site's peers lack this node's recent evidence |
//! | `flood_backup` | copies of unreleased observations at two members |
//! | `control`, `annotations` | operators' commands, and analysts' actions |
//! | `route_check`, `uplink` | whether other sites answer; a vessel's gateway |
//! | `ring` | owners, feeds and settlement |
//! | `fleet`, `site_status` | links to shore sites, the subscriptions of mirrors and consoles, and sites' reports |
//! | `outline` | the order of a vessel's long backlog |
//! | `proof_server`, `decider`, `reporter` | from a candidate to a verdict, and from a verdict to an alert |
//! | `retention` | expiry, floors and the disk budget |
//! | `lookup`, `diagnosis`, `health`, `host_search` | analysts' questions, deciders' requests for copies, and problems for operators |
//! | `mesh` | [`Mesh`], which routes between all of them |
//!
//! A *part* is a field of [`Mesh`], such as `Replicator`. Its methods take the `Context` and the lower
//! parts that they use. It sends with `context.links.send`, and reaches a higher part by queueing a
//! `Signal`. Several times a second, `Mesh::reconcile_roles` calls the `reconcile_*` methods, which
//! state the links and subscriptions that they need; the others expire.
//!
//! # Adding a message
//!
//! 1. Append a variant to `Message`, or to the enum of its topic, in `wire/message.rs`. An earlier
//!    release skips and counts it. It travels on `Channel::Control`, unless `Message::get_priority`
//!    gives it the live or the backlog channel. Messages on different channels can overtake each other.
//! 2. Write a `handle_*` method on the part that owns the state.
//! 3. Call that from `route_message` in `mesh/dispatch.rs`, with a guard that says which peers may
//!    send it. A message that matches no arm closes its link.
//! 4. Generate it in `fuzzing/generator.rs`.
//!
//! A periodic task is a variant of `Timer` and an arm of `Mesh::handle_timer`. A test of one part goes
//! in `src/tests/parts/`, and a scenario of several nodes in `src/tests/`.

mod address;
mod alert;
mod annotations;
mod api;
mod backpressure;
mod config;
mod context;
mod control;
mod decider;
mod diagnosis;
mod directory;
mod fleet;
mod flood_backup;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
#[cfg(any(test, feature = "fuzzing"))]
#[cfg_attr(not(test), expect(dead_code, reason = "fuzzing uses only a part"))]
mod harness;
mod health;
mod host_search;
mod link;
mod log;
mod lookup;
mod membership;
mod mesh;
mod origin;
mod outline;
mod placement;
mod proof_server;
mod replicas;
mod replication;
mod reporter;
mod retention;
mod ring;
mod route_check;
mod routing;
mod site_status;
#[cfg(test)]
mod tests;
mod timer;
mod timing;
mod tree;
mod trust;
mod uplink;
mod verdict;
mod wire;

pub use address::Address;
pub use alert::*;
pub use api::*;
pub use config::*;
pub use control::{
    ControlCommand, ControlError, ControlStatus, SignedPack, import_pack, import_revocations,
    sign_control,
};
pub use hmesh_log::encoding;
use hmesh_log::storage;
pub use log::{CHUNK_ENTRIES, Coverage, Entries, FLEET_SCOPE, LogId, Position, Stream};
pub use mesh::Mesh;
pub use storage::*;
pub use trust::Trust;
pub use verdict::{
    MAX_EXPORTED_BYTES, UNKNOWN_RULE_REASON, VerdictError, find_decider_certificate, verify_proof,
};
