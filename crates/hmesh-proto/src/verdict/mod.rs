//! Verdicts: deciding them, proving them, checking them and reporting them as alerts.

mod arrivals;
mod audit;
mod completion;
mod decider;
mod delivery;
mod format;
mod prover;
mod report;
mod sole_source;
mod table;

pub use self::audit::Audits;
pub use self::completion::Completions;
pub use self::decider::{Decider, Level};
pub use self::delivery::Deliveries;
pub use self::format::{CheckedVerdict, Verdict, VerdictBody, VerdictError, verify_proof};
pub use self::prover::{DeferredProof, MAX_PROVEN_FACTS};
pub use self::table::VerdictTable;
