//! Keeps a witness from counting an event under two identities, which its entries' marks connect.

use std::collections::BTreeMap;
use std::task::{Poll, ready};

use hmesh_correlate::{Finding, Source, SurplusSearch};

use super::candidate::{Candidate, CandidateKey};
use super::get_engine;
use super::prover::Proving;
use super::steps::Parts;
use crate::log::decode_observation;

/// Starts with the marks in the proof, so that a feed cannot hide those, and with what other sites have answered.
fn start_surplus_search(
    (_, episode): &CandidateKey,
    candidate: &Candidate,
    proving: &Proving,
) -> SurplusSearch {
    let entries = BTreeMap::from_iter(proving.proof.iter_entries());
    let mut marks = proving.copy_check.paired_facts.clone();
    if let Some(attempts) = &candidate.attempts {
        marks.retain(|fact| !attempts.surplus.contains(&fact.source));
    }
    for fact in &proving.witness.facts {
        let entry = entries.get(&fact.source.into());
        if let Some(observation) = entry.and_then(|entry| decode_observation(entry)) {
            marks.extend(observation.derive_marks(fact));
        }
    }
    let (window, horizon_ms) = (episode.get_time_range(), proving.rule.horizon_ms());
    let times = window.start + 1 - horizon_ms..window.end;
    let witness_end_ms = proving.witness.time_ms + 1;
    let marked_times = witness_end_ms - horizon_ms..witness_end_ms;
    SurplusSearch::new(&episode.key, times, marked_times, marks)
}

/// Adds the entries that the proven witness counts twice to those that `candidate` ignores. Returns
/// whether there were new ones, so that it needs another witness.
pub(super) fn poll_surplus_exclusion(
    parts: &mut Parts<'_>,
    key: &CandidateKey,
    candidate: &mut Candidate,
    proving: &mut Proving,
) -> Poll<bool> {
    let Some(engine) = get_engine(parts.context, parts.replicas, parts.ring, key.0) else {
        return Poll::Ready(false);
    };
    let search = (proving.surplus_search.take())
        .unwrap_or_else(|| start_surplus_search(key, candidate, proving).into());
    let logs = &parts.context.logs;
    let is_valid = |source: &Source| {
        !logs.is_invalid_or_revoked((*source).into()) && candidate.is_provable(source)
    };
    let mut surplus = ready!(engine.poll_surplus(proving.surplus_search.insert(search), &is_valid));
    proving.surplus_search = None;
    let is_affected = (proving.witness.facts.iter()).any(|fact| surplus.contains(&fact.source));
    if is_affected {
        candidate.get_attempts().surplus.append(&mut surplus);
    }
    Poll::Ready(is_affected)
}

/// Whether the episode of `candidate` exists only with its surplus entries, whatever this node reaches.
pub(super) fn needs_surplus_entries(
    parts: &mut Parts<'_>,
    (tier, episode): &CandidateKey,
    candidate: &Candidate,
) -> bool {
    let surplus = (candidate.attempts.as_ref()).map(|attempts| &attempts.surplus);
    let engine = get_engine(parts.context, parts.replicas, parts.ring, *tier);
    (surplus.filter(|surplus| !surplus.is_empty()).zip(engine)).is_some_and(|(surplus, engine)| {
        let finding = engine.find_witness(episode, &|source| !surplus.excludes(source));
        !matches!(finding, Finding::Found(_))
    })
}
