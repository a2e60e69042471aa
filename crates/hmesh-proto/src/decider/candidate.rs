//! The undecided episodes of a node, queued by the time of their next step.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Episode, Fact, Key, RuleId, Source, WiderWitnessSearch};
use hmesh_identity::SiteId;

use super::arrivals::LateArrivals;
use super::audit::Audits;
use super::cancellation::SampleCheck;
use super::prover::Proving;
use crate::wire::Priority;

/// A rule with this many candidates adds no proof request to this many open ones. The replies share
/// a link's live window with the facts of all rules.
const MAX_STORM_REQUESTS: usize = 256;
const STORM_ATTEMPTS_PER_MS: usize = 8;

/// Which evidence a decision uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Site,
    Ring,
}

pub type CandidateKey = (Tier, Episode);

#[derive(Default)]
pub struct Candidate {
    pub proving: Option<Proving>,
    pub refuted_witness: Option<hmesh_correlate::Witness>,
    pub sample_check: SampleCheck,
    /// The suspended replacement of a witness that may lack copies, and the number of earlier ones.
    pub wider_search: Option<(WiderWitnessSearch, usize)>,
    /// When the episode first got new facts during `wider_search`, which may have missed them.
    pub changed_ms: Option<i64>,
    /// Evidence whose proof could not be had in this round.
    pub unproven_sources: BTreeSet<Source>,
    pub unproven_sites: BTreeSet<SiteId>,
    /// The sites whose unproven copies are ignored, because they failed an audit.
    pub suspect_sites: BTreeSet<SiteId>,
    pub created_ms: i64,
    /// The part of the wait by rank that precedes the next evaluation.
    pub prior_wait_ms: i64,
    /// When the wait for a backlog ends, once that has begun.
    pub backlog_deadline_ms: Option<i64>,
    /// When an evaluation last knew of a backlog.
    pub backlog_seen_ms: Option<i64>,
    /// The time of the latest witness that has awaited copies, and when it was first found.
    pub one_host_witness_ms: Option<(i64, i64)>,
    /// When an evaluation last knew of a backlog of the vessel that has all of the witness.
    pub upload_seen_ms: Option<i64>,
    /// When the last attempt that failed began.
    pub attempted_ms: i64,
    /// `None` while the episode exists only with masked evidence.
    pub due_ms: Option<i64>,
}

impl Candidate {
    /// Whether no proof of `source` has failed in this round.
    pub fn is_provable(&self, source: &Source) -> bool {
        !self.unproven_sources.contains(source)
            && !self.unproven_sites.contains(&SiteId(source.site))
    }
}

#[derive(Default)]
pub struct Decider {
    pub(super) candidates: BTreeMap<CandidateKey, Candidate>,
    /// The rules take turns, so that a storm of one delays no other.
    queues: BTreeMap<RuleId, BTreeSet<(i64, CandidateKey)>>,
    last_rule: RuleId,
    /// The candidates that wait for a proof, by request id.
    pub(super) proof_requests: BTreeMap<u64, CandidateKey>,
    /// When the recent searches began that read much and found nothing.
    pub(super) futile_searches: BTreeMap<CandidateKey, i64>,
    pub(super) copy_requests: BTreeMap<crate::api::RequestId, CandidateKey>,
    pub(super) mask_hash: u64,
    pub(super) late_arrivals: LateArrivals,
    pub(super) audits: Audits,
    pub(super) pack_requests: super::rule_changes::PackRequests,
}

impl Decider {
    pub fn poll_timeout(&self) -> Option<i64> {
        let firsts = self.queues.values().filter_map(BTreeSet::first);
        firsts.map(|(due_ms, _)| *due_ms).min()
    }

    pub fn record_arrival(&mut self, fact: &Fact, priority: Priority, unix_ms: i64) {
        self.late_arrivals.record_arrival(fact, priority, unix_ms);
    }

    /// Returns the ring partitions whose candidates of `time_ms` are undecided, or `None` while an
    /// audit of that time may yet add one.
    pub fn find_undecided_partitions(&self, time_ms: i64) -> Option<BTreeSet<u16>> {
        let episodes = self.iter_candidates(Tier::Ring, time_ms);
        (self.audits.is_finished_until(time_ms)).then(|| {
            episodes
                .map(|episode| episode.key.get_partition())
                .collect()
        })
    }

    /// Like [`Self::count_candidates`], without the masked ones.
    pub fn count_queued_candidates(&self) -> usize {
        self.queues.values().map(BTreeSet::len).sum()
    }

    /// Returns how long a candidate of `key` must wait before it may request proofs, if at all. The
    /// delays spread a storm's candidates evenly.
    pub(super) fn find_request_delay_ms(&self, key: &Key) -> Option<i64> {
        let queue_length = self.queues.get(&key.rule)?.len();
        (self.proof_requests.len().min(queue_length) >= MAX_STORM_REQUESTS)
            .then(|| 1 + (key.get_hash() % (queue_length / STORM_ATTEMPTS_PER_MS) as u64) as i64)
    }

    pub fn count_candidates(&self) -> usize {
        self.candidates.len()
    }

    /// Iterates over the undecided candidates that existed at `time_ms`.
    pub fn iter_candidates(&self, tier: Tier, time_ms: i64) -> impl Iterator<Item = &Episode> {
        let candidates = self.candidates.iter();
        candidates
            .filter(move |(key, candidate)| key.0 == tier && candidate.created_ms <= time_ms)
            .map(|(key, _)| &key.1)
    }

    pub(super) fn take_candidate(&mut self, key: &CandidateKey) -> Option<Candidate> {
        let (key, candidate) = self.candidates.remove_entry(key)?;
        for id in candidate.proving.iter().flat_map(Proving::iter_request_ids) {
            self.proof_requests.remove(&id);
        }
        let rule = key.1.key.rule;
        if let Some((due_ms, queue)) = candidate.due_ms.zip(self.queues.get_mut(&rule)) {
            queue.remove(&(due_ms, key));
            if queue.is_empty() {
                self.queues.remove(&rule);
            }
        }
        Some(candidate)
    }

    pub(super) fn take_due_candidate(
        &mut self,
        clock_ms: i64,
    ) -> Option<(CandidateKey, Candidate)> {
        let due = self.queues.values().filter_map(BTreeSet::first);
        let key = (due.filter(|(due_ms, _)| *due_ms <= clock_ms))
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
        due_ms: Option<i64>,
    ) {
        candidate.due_ms = due_ms;
        if let Some(due_ms) = due_ms {
            let queue = self.queues.entry(key.1.key.rule).or_default();
            queue.insert((due_ms, key.clone()));
        }
        let request_ids = candidate.proving.iter().flat_map(Proving::iter_request_ids);
        (self.proof_requests).extend(request_ids.map(|id| (id, key.clone())));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_due_candidate_overtakes_the_earlier_ones_of_another_rule() {
        let mut decider = Decider::default();
        for due_ms in 0..=1001 {
            let episode = Episode {
                key: Key {
                    rule: RuleId(1 + u32::from(due_ms >= 1000)),
                    ..Default::default()
                },
                window: due_ms,
                timespan_ms: 1,
            };
            decider.put_candidate((Tier::Site, episode), Candidate::default(), Some(due_ms));
        }
        let due_times_ms = [(); 4].map(|()| decider.take_due_candidate(1000).unwrap().1.due_ms);
        assert_eq!(due_times_ms, [0, 1000, 1, 2].map(Some));
    }
}
