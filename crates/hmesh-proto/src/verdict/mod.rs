//! Verdicts: deciding them, proving them, checking them and reporting them as alerts.

mod arrivals;
mod audit;
mod candidate;
mod completion;
mod copy_budget;
mod copy_lookup;
mod copy_server;
mod decider;
mod delivery;
mod format;
mod proof_server;
mod prover;
mod reader;
mod report;
mod silent_nodes;
mod sole_source;
mod table;
mod writer;

pub use self::audit::Audits;
pub use self::candidate::{Decider, Level};
pub use self::completion::Completions;
pub use self::delivery::Deliveries;
pub use self::format::{CheckedVerdict, Verdict, VerdictBody, VerdictError, verify_proof};
pub use self::proof_server::DeferredProof;
pub use self::prover::MAX_PROVEN_FACTS;
pub use self::table::VerdictTable;
