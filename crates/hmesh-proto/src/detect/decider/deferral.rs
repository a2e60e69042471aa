//! Candidates that have a witness, and that this node cannot decide now.
//!
//! Only a verdict, expiry, the rule's scope or a search without a witness ends a candidate. Any other is
//! deferred, and searched again in turn with the masked ones, so a missing trigger costs only a delay.
//! A retry keeps the refutations of other sites. Asking again could only succeed while those are unreachable.

use std::collections::BTreeMap;
use std::ops::Bound;

use hmesh_correlate::Episode;

use super::candidate::{Candidate, CandidateKey, Decider, Refutations, State, Tier};
use super::gaps::GapCause;
use super::steps::Next;
use crate::context::Context;
use crate::encoding::compute_hash;

const STATE_NAME: &str = "refuted-witnesses";
/// The interval between two retries of one pass.
const RETRY_INTERVAL_MS: i64 = 250;
/// The pause between two passes: a third of the deadline of P6.
const PASS_INTERVAL_MS: i64 = 10_000;

#[derive(Default)]
pub(super) struct Deferrals {
    /// The last candidate that the running pass has retried.
    cursor: Option<CandidateKey>,
    next_retry_ms: i64,
    /// The content of [`STATE_NAME`].
    stored: BTreeMap<Episode, Refutations>,
    /// What that had at the start, until the episode is a candidate at a checkpoint. An index may be rebuilt first.
    recovered: BTreeMap<Episode, Refutations>,
    /// Whether a candidate has ended although its last search had a witness.
    pub has_dropped_candidate: bool,
}

/// Forgets the refutations of `candidate` if a revocation may have voided their copies.
pub(super) fn expire_refutations(context: &Context, candidate: &mut Candidate) {
    if let Some(attempts) = &mut candidate.attempts
        && !attempts.refutations.witness_hashes.is_empty()
        && attempts.refutations.revocations_hash != compute_hash(&context.logs.trust.revocations)
    {
        attempts.refutations = Refutations::default();
    }
}

/// Defers `candidate`, whose witness lies in a gap with `cause`, unless `episode` has expired.
pub(super) fn defer_candidate(
    context: &Context,
    episode: &Episode,
    candidate: &mut Candidate,
    cause: GapCause,
) -> Next {
    if episode.get_time_range().end <= context.logs.get_retention_start_ms() {
        candidate.has_witness = false;
        return None;
    }
    candidate.served_wait_ms = 0;
    let attempts = candidate.get_attempts();
    (attempts.timers, attempts.deferral_cause) = (Default::default(), Some(cause));
    Some((State::Deferred(cause), None))
}

impl Decider {
    /// Queues a masked or deferred candidate for another search.
    pub(super) fn retry_candidate(&mut self, context: &Context, key: CandidateKey) {
        let Some(mut candidate) = self.take_candidate(&key) else {
            return;
        };
        candidate.created_ms = context.clock_ms;
        let due_ms = context.clock_ms + super::get_first_wait_ms(context, key.0);
        self.put_candidate(key, candidate, (State::Queued, Some(due_ms)));
    }

    /// Retries the next masked or deferred candidate, if one is due.
    pub(super) fn retry_next_candidate(&mut self, context: &Context) {
        let deferrals = &mut self.deferrals;
        if context.clock_ms < deferrals.next_retry_ms {
            return;
        }
        let start = (deferrals.cursor.take()).map_or(Bound::Unbounded, Bound::Excluded);
        deferrals.cursor = self.masked.range((start, Bound::Unbounded)).next().cloned();
        match deferrals.cursor.clone() {
            Some(key) => {
                deferrals.next_retry_ms = context.clock_ms + RETRY_INTERVAL_MS;
                self.retry_candidate(context, key);
            }
            None => deferrals.next_retry_ms = context.clock_ms + PASS_INTERVAL_MS,
        }
    }

    /// Returns a decider with the refutations of the last run.
    pub fn load(context: &mut Context) -> Self {
        let mut decider = Self::default();
        decider.deferrals.stored = context.load_state(STATE_NAME);
        decider.deferrals.recovered = decider.deferrals.stored.clone();
        decider
    }

    /// Returns a new candidate for `key`, with the refutations that it had in the last run.
    pub(super) fn create_candidate(
        &self,
        context: &Context,
        (tier, episode): &CandidateKey,
    ) -> Candidate {
        let mut candidate = Candidate {
            created_ms: context.clock_ms,
            ..Default::default()
        };
        if let (Tier::Site, Some(refutations)) = (tier, self.deferrals.recovered.get(episode)) {
            candidate.get_attempts().refutations = refutations.clone();
        }
        candidate
    }

    /// Stores the refutations of the site's candidates, whose episodes the index's checkpoint has.
    pub fn store_refutations(&mut self, context: &mut Context) {
        let deferrals = &mut self.deferrals;
        deferrals.recovered.retain(|episode, _| {
            episode.get_time_range().end > context.logs.get_retention_start_ms()
                && !self.candidates.contains_key(&(Tier::Site, episode.clone()))
        });
        let mut refuted = deferrals.recovered.clone();
        refuted.extend(self.candidates.iter().filter_map(|(key, candidate)| {
            let refutations = &candidate.attempts.as_ref()?.refutations;
            (key.0 == Tier::Site && !refutations.witness_hashes.is_empty())
                .then(|| (key.1.clone(), refutations.clone()))
        }));
        if deferrals.stored != refuted {
            context.store_state(STATE_NAME, &refuted);
            deferrals.stored = refuted;
        }
    }

    /// Whether a candidate has ended without a verdict, although its episode may exist.
    pub fn has_dropped_candidate(&self) -> bool {
        self.deferrals.has_dropped_candidate
    }
}
