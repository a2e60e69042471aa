//! The mesh protocol, without I/O: time, randomness and storage are passed in, so that the node and
//! the simulator run the same code. docs/architecture.md explains the design and its terms.
//!
//! # Modules
//!
//! Each uses only those below it in the order of `src/tests/parts/layers.rs`. `hmesh-api` has the types
//! that the driver sees, and `hmesh-verdict` the checks of proofs and verdicts.
//!
//! | module | job |
//! | --- | --- |
//! | `timing`, `timer`, `address`, `config`, `placement` | durations, settings, and pure functions from a view to roles |
//! | `log`, `wire`, `link` | the held logs, the messages, and the connections |
//! | `context`, `routing` | `Context`, which owns the state above and the group commit; this node's roles |
//! | `site::membership` | the site's members |
//! | `site::origin`, `site::flood_backup` | appending and thinning this node's observations; copies of the unreleased ones |
//! | `site::replication`, `site::tree` | subscriptions, which move log entries; those inside a site |
//! | `site::backpressure` | holds inputs back while the site's peers lack this node's recent evidence |
//! | `site::lag` | finds the members whose evidence has not arrived although they answer probes |
//! | `site::retention` | expiry, floors and the disk budget |
//! | `fleet`, `fleet::directory`, `fleet::site_status` | links to shore sites, and the subscriptions of mirrors and consoles; the known sites and their reports |
//! | `fleet::route_check`, `fleet::uplink` | whether other sites answer; a vessel's gateway |
//! | `fleet::preview` | the summaries that a gateway sends ahead of its waiting evidence |
//! | `fleet::summaries` | feeds of summaries, and watches of single keys |
//! | `fleet::ring` | which partitions a node owns, and which holders feed it |
//! | `detect::replicas` | the index of each held site; on a side without a complete holder, a partial one |
//! | `detect::proof_server`, `detect::decider`, `detect::reporter` | from a candidate to a verdict, and from a verdict to an alert |
//! | `detect::attestation` | a second holder's signature that a feed server's own verdict is logged |
//! | `detect::alert_evidence` | from an alert to evidence, for `evidence-of` |
//! | `detect::abandoned_searches` | reports the searches that have exhausted their budget |
//! | `control` | operators' commands, and analysts' actions |
//! | `control::responses` | automatic blocks, and the annotations that reach nodes |
//! | `query` | analysts' questions, deciders' requests for copies, and problems for operators; announcements between outputs |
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
mod config;
mod context;
mod control;
mod detect;
mod fleet;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
#[cfg(any(test, feature = "fuzzing"))]
#[cfg_attr(not(test), expect(dead_code, reason = "fuzzing uses only a part"))]
mod harness;
mod link;
mod log;
mod mesh;
mod placement;
mod query;
mod routing;
mod site;
#[cfg(test)]
mod tests;
mod timer;
mod timing;
mod wire;

pub use address::Address;
pub use config::*;
pub use control::responses::SuppressionParser;
pub use control::{
    BlockList, BlockRecord, BlockSnapshot, BlockTable, ControlCommand, ControlError, ControlStatus,
    Renewal, ReportedRecords, Retirements, SignedPack, Unblocks, canonicalize_block_field,
    canonicalize_block_value, import_pack, import_revocations, parse_network, sign_control,
};
pub use hmesh_api::*;
pub use hmesh_log::encoding;
use hmesh_log::storage;
pub use hmesh_verdict::alert::*;
pub use hmesh_verdict::trust::Trust;
pub use hmesh_verdict::{
    MAX_EXPORTED_BYTES, UNKNOWN_RULE_REASON, VerdictError, find_decider_certificate, verify_proof,
};
pub use log::{CHUNK_ENTRIES, Coverage, Entries, FLEET_SCOPE, LogId, Position, Stream};
pub use mesh::Mesh;
pub use placement::choose_archives;
pub use storage::*;
