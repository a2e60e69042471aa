//! Contributions, partials, decay and episodes. This crate does no I/O.
//!
//! An [`Extractor`] turns events into [`Contribution`]s, and the origin's [`Thinner`] decides which
//! of them are published. Each receiver inserts them into an [`Engine`], which stores them in an
//! [`EvidenceIndex`] and finds the [`Episode`]s. A [`Witness`] proves an episode to anyone who has
//! the [`Rule`].

mod counter;
mod decay;
mod decimal;
mod encoding;
mod engine;
mod evaluator;
mod evidence;
mod extractor;
mod index;
mod plan;
mod prefetch;
mod rule;
mod rule_set;
mod thinner;
mod token_bucket;

pub use engine::{Engine, Limits, ScanCursor, ScanQuery, Statistics};
pub use evidence::*;
pub use extractor::Extractor;
pub use hmesh_rules::RuleSource;
pub use index::{
    Direction, EvidenceIndex, Extent, IndexUsage, MAX_SPILLED_VALUES, MemoryIndex, Position,
    Selection,
};
pub use plan::PlanError;
pub use prefetch::prefetch_value;
pub use rule::{KeyError, Rule};
pub use rule_set::{RuleSet, RuleSetError};
pub use thinner::{Admission, DEMAND_LEASE_MS, Demand, Thinner};
pub use token_bucket::{Rate, TokenBucket};
