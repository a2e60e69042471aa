//! The undecided episodes of a node, queued by the time of their next step.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Episode, Source};
use hmesh_identity::SiteId;

use super::arrivals::LateArrivals;
use super::copy_budget::CopyBudgets;
use super::prover::Proving;
use super::silent_nodes::SilentNodes;

/// Which evidence a decision uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    Site,
    Ring,
}

pub type CandidateKey = (Level, Episode);

#[derive(Default)]
pub struct Candidate {
    pub proving: Option<Proving>,
    /// Evidence whose proof could not be had in this round.
    pub unproven_sources: BTreeSet<Source>,
    pub unproven_sites: BTreeSet<SiteId>,
    /// The sites whose unproven copies are ignored, because they failed an audit.
    pub suspect_sites: BTreeSet<SiteId>,
    pub created_ms: i64,
    /// The part of the wait by rank that precedes the next evaluation.
    pub prior_wait_ms: i64,
    /// When the last attempt that failed began.
    pub attempted_ms: i64,
    /// `None` while the episode exists only with masked evidence.
    pub due_ms: Option<i64>,
}

#[derive(Default)]
pub struct Decider {
    pub(super) candidates: BTreeMap<CandidateKey, Candidate>,
    queue: BTreeSet<(i64, CandidateKey)>,
    pub(super) mask_digest: u64,
    pub late_arrivals: LateArrivals,
    pub(super) request_budgets: CopyBudgets,
    pub(super) answer_budgets: CopyBudgets,
    pub(super) silent_nodes: SilentNodes,
}

impl Decider {
    pub fn poll_timeout(&self) -> Option<i64> {
        self.queue.first().map(|(due_ms, _)| *due_ms)
    }

    pub fn count_candidates(&self) -> usize {
        self.candidates.len()
    }

    /// Iterates over the undecided candidates that existed at `time_ms`.
    pub fn iter_candidates(&self, level: Level, time_ms: i64) -> impl Iterator<Item = &Episode> {
        let candidates = self.candidates.iter();
        candidates
            .filter(move |(key, candidate)| key.0 == level && candidate.created_ms <= time_ms)
            .map(|(key, _)| &key.1)
    }

    pub(super) fn take_candidate(&mut self, key: &CandidateKey) -> Option<Candidate> {
        let (key, candidate) = self.candidates.remove_entry(key)?;
        if let Some(due_ms) = candidate.due_ms {
            self.queue.remove(&(due_ms, key));
        }
        Some(candidate)
    }

    pub(super) fn take_due_candidate(
        &mut self,
        clock_ms: i64,
    ) -> Option<(CandidateKey, Candidate)> {
        let (_, key) = self
            .queue
            .first()
            .filter(|(due_ms, _)| *due_ms <= clock_ms)?
            .clone();
        let candidate = self.take_candidate(&key)?;
        Some((key, candidate))
    }

    pub(super) fn put_candidate(
        &mut self,
        key: CandidateKey,
        mut candidate: Candidate,
        due_ms: Option<i64>,
    ) {
        candidate.due_ms = due_ms;
        self.queue
            .extend(due_ms.map(|due_ms| (due_ms, key.clone())));
        self.candidates.insert(key, candidate);
    }

    /// Returns the candidates whose proof gathering satisfies `predicate`.
    pub(super) fn find_proving(&self, predicate: impl Fn(&Proving) -> bool) -> Vec<CandidateKey> {
        let candidates = self.candidates.iter();
        candidates
            .filter(|(_, candidate)| candidate.proving.as_ref().is_some_and(&predicate))
            .map(|(key, _)| key.clone())
            .collect()
    }
}
