//! Keeps a syslog summary's repeats and their full copies from counting twice.
//!
//! The summary's origin gives its repeats the identities of the copies that it has, and marks the other
//! repeats. Copies that arrive later or in another site are paired here, from the marked entries.

use std::collections::BTreeSet;

use hmesh_correlate::{Engine, Fact, Finding, Key, MarkedRepeat, Rule, Source};

use super::candidate::{Candidate, CandidateKey};
use super::get_engine;
use super::prover::Proving;
use super::steps::Parts;
use crate::log::{LogStore, decode_observation};

/// A score of a key with more facts is not corrected, because each costs a read of its entry.
const MAX_SCORED_FACTS: usize = 512;

/// Lines count at the start of their second, so no other fact is a repeat.
fn may_be_repeat(fact: &Fact) -> bool {
    fact.contribution.time_ms % 1000 == 0
}

/// Adds the entries that the proven witness counts twice to those that `candidate` ignores. Returns
/// whether there were new ones, so that it needs another witness.
pub(super) fn exclude_surplus_entries(
    parts: &mut Parts<'_>,
    (tier, episode): &CandidateKey,
    candidate: &mut Candidate,
    proving: &Proving,
) -> bool {
    let facts = &proving.witness.facts;
    if !facts.iter().any(may_be_repeat) {
        return false;
    }
    let marked = Vec::from_iter(
        proving
            .proof
            .iter_entries()
            .filter_map(|(position, entry)| {
                MarkedRepeat::new(position.into(), &decode_observation(entry)?)
            }),
    );
    let Some(engine) =
        get_engine(parts.context, parts.replicas, parts.ring, *tier).filter(|_| !marked.is_empty())
    else {
        return false;
    };
    let logs = &parts.context.logs;
    let is_valid = |source: &Source| {
        !logs.is_invalid_or_revoked((*source).into()) && candidate.is_provable(source)
    };
    let window = episode.get_time_range();
    let times = window.start + 1 - proving.rule.horizon_ms()..window.end;
    let mut surplus = engine.find_surplus_entries(&episode.key, times, marked, &is_valid);
    let is_affected = facts.iter().any(|fact| surplus.contains(&fact.source));
    if is_affected {
        (candidate.get_attempts().surplus_sources).append(&mut surplus);
    }
    is_affected
}

/// Whether the episode of `candidate` exists only with its surplus entries, whatever this node reaches.
pub(super) fn needs_surplus_entries(
    parts: &mut Parts<'_>,
    (tier, episode): &CandidateKey,
    candidate: &Candidate,
) -> bool {
    let surplus = (candidate.attempts.as_ref()).map(|attempts| &attempts.surplus_sources);
    let engine = get_engine(parts.context, parts.replicas, parts.ring, *tier);
    (surplus.filter(|surplus| !surplus.is_empty()).zip(engine)).is_some_and(|(surplus, engine)| {
        let finding = engine.find_witness(episode, &|source| !surplus.contains(source));
        !matches!(finding, Finding::Found(_))
    })
}

/// Returns the entries in `logs` that the score of `key` at `at_ms` would count twice.
pub fn find_scored_surplus(
    logs: &mut LogStore,
    engine: &mut Engine,
    (rule, key): (&Rule, &Key),
    at_ms: i64,
    is_visible: &dyn Fn(&Source) -> bool,
) -> BTreeSet<Source> {
    let times = at_ms + 1 - rule.horizon_ms()..at_ms + 1;
    let mut facts = engine.load_facts(key, times.clone(), MAX_SCORED_FACTS + 1);
    let is_small = facts.len() <= MAX_SCORED_FACTS;
    facts.retain(|fact| is_small && may_be_repeat(fact) && is_visible(&fact.source));
    let marked = facts.iter().filter_map(|fact| {
        let observation = decode_observation(&logs.read_entry(fact.source.into())?)?;
        MarkedRepeat::new(fact.source, &observation)
    });
    engine.find_surplus_entries(key, times, marked.collect(), is_visible)
}
