//! The fleet ring, which finds the episodes whose evidence lies in several sites.
//!
//! Entities hash to 1,024 partitions, each with three owners among the shore's delegates. An owner
//! takes a *feed* of its partitions from one holder of every site; see `fleet::summaries`. Its state
//! is only a cache, so a dead owner hands over nothing. Its successor loads the summaries of the whole
//! retention period, which also covers late events, a heal, a revocation and a change of rules.

mod holder_choice;
mod notifier;
mod owner;
mod proof_requests;

pub use self::notifier::Notifier;
pub use self::owner::RingOwner;
pub use self::proof_requests::{ProofHandle, ProofPurpose};
