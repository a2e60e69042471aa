//! The logs that this process holds. [`hmesh_log`] defines their formats.

mod accept;
mod history;
mod persistence;
mod read_retry;
mod selection;
mod settlement;
mod store;
mod verification;

pub use accept::{MAX_RESPONSE_ENTRIES, Refusal, is_response_log};
pub use hmesh_log::*;
pub use hmesh_verdict::proof::{Proof, ProvenFact};
pub use store::{Appended, LogStore};

pub use self::history::{Completeness, Extent, MAX_EXPIRED_READS, PartialExpiry};
pub use self::settlement::*;
