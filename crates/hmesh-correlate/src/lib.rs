//! Contributions, partials, decay and episodes. This crate does no I/O.
//!
//! An [`Extractor`] turns events into [`Observation`]s, and the origin's [`ObservationThinner`]
//! decides which of them are published. Each receiver derives [`Fact`]s from them and inserts those
//! into an [`Engine`], which stores them in an [`EvidenceIndex`] and finds the [`Episode`]s. A
//! [`Witness`] proves an episode to anyone who has the [`Rule`].

mod alert_evidence;
mod busy_keys;
mod counter;
mod decay;
mod decimal;
mod derivation;
mod encoding;
mod engine;
mod entity_map;
mod evaluator;
mod evidence;
mod extractor;
mod floods;
mod group;
mod index;
mod key_score;
mod marks;
mod nested_sources;
mod observation;
mod pairing;
mod plan;
mod prefetch;
mod provenance;
mod ranking;
mod rule;
mod rule_set;
mod scope;
mod site_local_cache;
mod sources;
mod summary;
mod surplus;
mod terms;
mod thinning;
mod token_bucket;
mod verbatim;
mod versions;

pub use alert_evidence::AlertLink;
pub use busy_keys::BusyKeys;
pub use derivation::remove_domain;
pub use engine::{
    Engine, FactUse, Limits, RepeatQuery, ScanCursor, ScanQuery, ScopedSearch, ScoreQuery,
    Statistics, SurplusSearch, TopKeysQuery, select_marks_of_events,
};
pub use evidence::*;
pub use extractor::Extractor;
pub use hmesh_event::RepeatSummary;
pub use hmesh_rules::{Correlation, RuleSource};
pub use index::{
    Direction, EvidenceIndex, Extent, IndexPosition, IndexUsage, MAX_POSTING_TERMS, MemoryIndex,
    PostedEvent, Posting, Selection, Term, TermId,
};
pub use key_score::KeyScore;
pub use marks::{find_surplus_entries, find_surplus_events, mark_repeats};
pub use observation::*;
pub use plan::PlanError;
pub use prefetch::prefetch_value;
pub use provenance::{HostId, Provenance};
pub use rule::{KeyError, Rule};
pub use rule_set::{RuleSet, RuleSetError};
pub use scope::{EpisodeEvidence, RuleVersions, Timing};
pub use summary::*;
pub use surplus::{Surplus, remove_surplus_facts};
pub use thinning::{
    Admission, FLOOD_EVENT_COUNT, MAX_UNRELEASED_BYTES, ObservationThinner, UnreleasedHandle,
};
pub use token_bucket::{Rate, TokenBucket};
