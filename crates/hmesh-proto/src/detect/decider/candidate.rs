//! The undecided episodes of a node, queued by the time of their next step.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use hmesh_api::RequestId;
use hmesh_correlate::{Episode, EventId, Fact, FactUse, RuleId, Source, Surplus, Witness};
use hmesh_identity::SiteId;
use serde::{Deserialize, Serialize};

use super::audit::Audits;
use super::cancellation::SampleCheck;
use super::deferral::Deferrals;
use super::findings::FindingQueue;
use super::gaps::GapCause;
use super::prover::Proving;
use super::rule_changes::PackRequests;
use super::search::GapSearch;
use super::standbys::Standbys;
use super::waits::{WaitReason, WaitTimers};
use crate::encoding::compute_hash;

/// The most candidates of one rule that hold a witness or a search, of about 10 KB each.
pub(super) const MAX_STARTED_CANDIDATES: usize = 256;

/// The maximum length of [`Refutations::witness_hashes`].
pub(super) const MAX_REFUTED_WITNESSES: usize = 8;

/// Which evidence a decision uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Site,
    Ring,
}

pub type CandidateKey = (Tier, Episode);

/// What a candidate waits for. Only the *started* states hold more than a few bytes.
#[derive(Default)]
pub(super) enum State {
    /// Its first search, or the next after a change.
    #[default]
    Queued,
    /// A change of the view: the episode exists only with evidence that does not count now.
    Masked,
    Waiting(WaitReason),
    /// New facts: another site has copies of the whole witness, so the ring decides.
    LeftToRing,
    /// New facts or its next retry: its witness lies in a gap whose end this node does not await.
    Deferred(GapCause),
    /// Started: the next slice of a search.
    Searching(Box<GapSearch>),
    /// Started: the proofs of its witness, and its turn.
    Proving(Box<Proving>),
    /// Started: the answer to the request for the copies of its witness, sent at this time.
    AwaitingCopies(Box<Proving>, RequestId, i64),
}

impl State {
    fn is_started(&self) -> bool {
        matches!(
            self,
            Self::Searching(_) | Self::Proving(_) | Self::AwaitingCopies(..)
        )
    }

    fn list_request_ids(&self) -> Vec<u64> {
        match self {
            Self::Proving(proving) => proving.iter_request_ids().collect(),
            Self::AwaitingCopies(_, request, _) => vec![request.0],
            _ => Vec::new(),
        }
    }
}

impl fmt::Display for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Queued => "queued",
            Self::Masked => "masked",
            Self::Waiting(reason) => return write!(formatter, "waiting:{reason:?}"),
            Self::LeftToRing => "left_to_ring",
            Self::Deferred(cause) => return write!(formatter, "deferred:{cause:?}"),
            Self::Searching(_) => "searching",
            Self::Proving(proving) if proving.has_sent_requests() => "awaiting_proofs",
            Self::Proving(_) => "awaiting_turn",
            Self::AwaitingCopies(..) => "awaiting_copies",
        })
    }
}

/// The witnesses that the last requests for copies have refuted.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Refutations {
    /// The newest first.
    pub witness_hashes: Vec<u64>,
    /// The hash of the revocations at that time. A later revocation may void the copies.
    pub revocations_hash: u64,
}

/// What the earlier steps of a candidate have found out. Most candidates need none of it.
#[derive(Default)]
pub(super) struct Attempts {
    pub timers: WaitTimers,
    pub sample_check: SampleCheck,
    /// Evidence whose proof could not be had in this round.
    pub unproven_sources: BTreeSet<Source>,
    pub unproven_sites: BTreeSet<SiteId>,
    /// The entries that count an event a second time.
    pub surplus: Surplus,
    /// The sites whose unproven copies are ignored, because they failed an audit.
    pub suspect_sites: BTreeSet<SiteId>,
    /// When the last attempt to prove a witness began, if it failed.
    pub attempted_ms: i64,
    pub refutations: Refutations,
    /// Why the candidate was deferred, until a search no longer meets that gap.
    pub deferral_cause: Option<GapCause>,
    /// That attempt, if it has sent a request that may yet be answered.
    pub overdue_proving: Option<Box<Proving>>,
    /// The events of which a node may have had a copy that no longer exists.
    pub presumed_copies: BTreeSet<EventId>,
}

impl Attempts {
    fn has_failed_proof(&self, source: &Source) -> bool {
        self.unproven_sources.contains(source) || self.unproven_sites.contains(&SiteId(source.site))
    }
}

#[derive(Default)]
pub(super) struct Candidate {
    pub state: State,
    pub attempts: Option<Box<Attempts>>,
    pub created_ms: i64,
    /// The part of the wait by rank that has preceded the search.
    pub served_wait_ms: i64,
    /// Whether the episode has got facts since the last search began.
    pub has_new_facts: bool,
    /// The time by which evidence expires minus the protocol's clock, when the last search began.
    pub expiry_offset_ms: i64,
    /// Whether the last search has found a witness, in a gap or not, and nothing has settled the episode since.
    pub has_witness: bool,
    /// `None` in [`State::Masked`] and [`State::Deferred`].
    pub due_ms: Option<i64>,
}

impl Candidate {
    pub fn get_attempts(&mut self) -> &mut Attempts {
        self.attempts.get_or_insert_default()
    }

    pub fn get_timers(&self) -> WaitTimers {
        (self.attempts.as_ref()).map_or_else(Default::default, |attempts| attempts.timers)
    }

    /// Whether no proof of `source` has failed in this round, and it is no surplus entry.
    pub fn is_provable(&self, source: &Source) -> bool {
        (self.attempts.as_ref()).is_none_or(|attempts| {
            !attempts.has_failed_proof(source) && !attempts.surplus.contains(source)
        })
    }

    /// Like [`Self::is_provable`], but admits the supplements of surplus entries.
    pub fn classify_fact(&self, fact: &Fact) -> FactUse {
        match &self.attempts {
            Some(attempts) if attempts.has_failed_proof(&fact.source) => FactUse::Ignored,
            Some(attempts) => attempts.surplus.classify_fact(fact),
            None => FactUse::Counted,
        }
    }

    pub fn is_refuted(&self, witness: &Witness) -> bool {
        (self
            .attempts
            .iter()
            .flat_map(|attempts| &attempts.refutations.witness_hashes))
        .any(|hash| *hash == compute_hash(witness))
    }

    fn list_request_ids(&self) -> Vec<u64> {
        let overdue = (self.attempts.iter()).flat_map(|attempts| &attempts.overdue_proving);
        let mut ids = self.state.list_request_ids();
        ids.extend(overdue.flat_map(|proving| proving.iter_request_ids()));
        ids
    }

    pub fn is_started(&self) -> bool {
        self.state.is_started()
    }
}

/// The candidates of one rule, by the time of their next step.
#[derive(Default)]
struct RuleQueue {
    started: BTreeSet<(i64, CandidateKey)>,
    unstarted: BTreeSet<(i64, CandidateKey)>,
}

impl RuleQueue {
    fn get_set(&mut self, candidate: &Candidate) -> &mut BTreeSet<(i64, CandidateKey)> {
        match candidate.is_started() {
            true => &mut self.started,
            false => &mut self.unstarted,
        }
    }

    fn count_candidates(&self) -> usize {
        self.started.len() + self.unstarted.len()
    }

    /// Iterates over the first started candidate, and the first other one if it may start.
    fn iter_next(&self) -> impl Iterator<Item = &(i64, CandidateKey)> {
        let has_room = self.started.len() < MAX_STARTED_CANDIDATES;
        (self.started.first().into_iter()).chain(self.unstarted.first().filter(|_| has_room))
    }
}

#[derive(Default)]
pub struct Decider {
    pub(super) candidates: BTreeMap<CandidateKey, Candidate>,
    /// The rules take turns, so that a storm of one delays no other.
    queues: BTreeMap<RuleId, RuleQueue>,
    last_rule: RuleId,
    /// The masked and the deferred candidates.
    pub(super) masked: BTreeSet<CandidateKey>,
    pub(super) deferrals: Deferrals,
    /// The candidates that wait for a proof or for copies, by request id.
    pub(super) requests: BTreeMap<u64, CandidateKey>,
    /// The earliest time of the next search of each episode whose last one read much and found nothing.
    pub(super) search_delays_ms: BTreeMap<CandidateKey, i64>,
    pub(super) mask_hash: u64,
    pub(super) audits: Audits,
    pub(super) standbys: Standbys,
    pub(super) pack_requests: PackRequests,
    pub findings: FindingQueue,
}

impl Decider {
    pub fn poll_timeout(&self) -> Option<i64> {
        let next = self.queues.values().flat_map(RuleQueue::iter_next);
        (next.map(|(due_ms, _)| *due_ms))
            .chain(self.findings.poll_timeout())
            .chain(self.standbys.poll_timeout())
            .min()
    }

    /// Like [`Self::count_candidates`], without the masked and deferred ones.
    pub fn count_queued_candidates(&self) -> usize {
        self.candidates.len() - self.masked.len()
    }

    pub(super) fn count_rule_candidates(&self, rule: RuleId) -> usize {
        (self.queues.get(&rule)).map_or(0, RuleQueue::count_candidates)
    }

    /// Iterates over the rules of which at least `min_count` candidates are started or due.
    pub(super) fn iter_busy_rules(
        &self,
        clock_ms: i64,
        min_count: usize,
    ) -> impl Iterator<Item = RuleId> {
        self.queues.iter().filter_map(move |(rule, queue)| {
            let due = (queue.unstarted.iter()).take_while(|(due_ms, _)| *due_ms <= clock_ms);
            (queue.started.len() + due.take(min_count).count() >= min_count).then_some(*rule)
        })
    }

    pub fn count_candidates(&self) -> usize {
        self.candidates.len()
    }

    pub fn iter_candidates(&self, tier: Tier) -> impl Iterator<Item = &Episode> {
        (self.candidates.keys()).filter_map(move |key| (key.0 == tier).then_some(&key.1))
    }

    pub(super) fn take_candidate(&mut self, key: &CandidateKey) -> Option<Candidate> {
        let (key, candidate) = self.candidates.remove_entry(key)?;
        for id in candidate.list_request_ids() {
            self.requests.remove(&id);
        }
        self.masked.remove(&key);
        if let State::Waiting(WaitReason::Held(queue)) = &candidate.state
            && let Some(held) = self.standbys.held.get_mut(queue)
        {
            held.remove(&key);
        }
        let rule = key.1.key.rule;
        if let Some((due_ms, queue)) = candidate.due_ms.zip(self.queues.get_mut(&rule)) {
            queue.get_set(&candidate).remove(&(due_ms, key));
            if queue.count_candidates() == 0 {
                self.queues.remove(&rule);
            }
        }
        Some(candidate)
    }

    pub(super) fn take_due_candidate(
        &mut self,
        clock_ms: i64,
    ) -> Option<(CandidateKey, Candidate)> {
        let next = self.queues.values().flat_map(RuleQueue::iter_next);
        let key = (next.filter(|(due_ms, _)| *due_ms <= clock_ms))
            .map(|(_, key)| key)
            .min_by_key(|key| key.1.key.rule <= self.last_rule)?
            .clone();
        self.last_rule = key.1.key.rule;
        let candidate = self.take_candidate(&key)?;
        Some((key, candidate))
    }

    pub(super) fn put_candidate(
        &mut self,
        key: CandidateKey,
        mut candidate: Candidate,
        (state, due_ms): (State, Option<i64>),
    ) {
        (candidate.state, candidate.due_ms) = (state, due_ms);
        match due_ms {
            Some(due_ms) => {
                let queue = self.queues.entry(key.1.key.rule).or_default();
                queue.get_set(&candidate).insert((due_ms, key.clone()))
            }
            None => self.masked.insert(key.clone()),
        };
        if let State::Waiting(WaitReason::Held(queue)) = candidate.state {
            (self.standbys.held.entry(queue).or_default()).insert(key.clone());
        }
        let request_ids = candidate.list_request_ids().into_iter();
        (self.requests).extend(request_ids.map(|id| (id, key.clone())));
        self.candidates.insert(key, candidate);
    }

    /// Returns the candidates whose proof gathering satisfies `predicate`.
    pub(super) fn find_proving(&self, predicate: impl Fn(&Proving) -> bool) -> Vec<CandidateKey> {
        let started = self.queues.values().flat_map(|queue| &queue.started);
        (started.map(|(_, key)| key))
            .filter(|key| matches!(&self.candidates[*key].state, State::Proving(proving) if predicate(proving)))
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use hmesh_correlate::Key;

    use super::*;

    fn put_candidate(decider: &mut Decider, rule: u32, state: State, due_ms: i64) {
        let episode = Episode {
            key: Key {
                rule: RuleId(rule),
                ..Default::default()
            },
            window: due_ms,
            timespan_ms: 1,
        };
        let next = (state, Some(due_ms));
        decider.put_candidate((Tier::Site, episode), Candidate::default(), next);
    }

    #[test]
    fn a_due_candidate_overtakes_the_earlier_ones_of_another_rule() {
        let mut decider = Decider::default();
        for due_ms in 0..=1001 {
            let rule = 1 + u32::from(due_ms >= 1000);
            put_candidate(&mut decider, rule, State::Queued, due_ms);
        }
        let due_times_ms = [(); 4].map(|()| decider.take_due_candidate(1000).unwrap().1.due_ms);
        assert_eq!(due_times_ms, [0, 1000, 1, 2].map(Some));
    }

    #[test]
    fn started_candidates_go_first_and_limit_only_the_starts_of_their_rule() {
        let mut decider = Decider::default();
        put_candidate(&mut decider, 1, State::Queued, 0);
        for index in 0..MAX_STARTED_CANDIDATES as i64 {
            let state = State::Searching(Box::default());
            put_candidate(&mut decider, 1, state, 100 + index);
        }
        assert_eq!(decider.poll_timeout(), Some(100));
        put_candidate(&mut decider, 2, State::Queued, 50);
        let due_times_ms =
            [99, 99, 101, 101, 101].map(|clock_ms| decider.take_due_candidate(clock_ms)?.1.due_ms);
        assert_eq!(
            due_times_ms,
            [Some(50), None, Some(100), Some(101), Some(0)]
        );
    }
}
