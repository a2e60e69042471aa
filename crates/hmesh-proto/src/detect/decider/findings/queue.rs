//! The undecided findings of a node, by rule and by the time of their next step.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Episode, RuleId, ScopedSearch};
use hmesh_verdict::CheckedVerdict;

use crate::context::Context;
use crate::detect::decider::cancellation::{SampleCheck, is_verdict_acceptable};
use crate::detect::decider::candidate::{Candidate, Tier};
use crate::detect::decider::prover::Proving;
use crate::detect::decider::waits::compute_rank_wait_ms;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;

/// The time that a second source has to make a finding unnecessary. It covers an alert of the ring and
/// its notice to a vessel, and is below the 5 s after which a finding is required.
const SECOND_SOURCE_WAIT_MS: i64 = 3000;
/// About 300 MB.
const MAX_CANDIDATES: usize = 1 << 20;
/// Forgetting a decision costs one check of its finding.
const MAX_REMEMBERED_DECISIONS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct FindingCandidate {
    /// Its age, its timers and the evidence that it must not use. The state is unused.
    pub common: Candidate,
    pub alert_check: Option<Box<SampleCheck>>,
    pub search: Option<Box<ScopedSearch>>,
    /// A proven witness whose surplus entries are being searched.
    pub proving: Option<Box<Proving>>,
    /// Whether its wait by rank has been stretched for a storm.
    pub has_awaited_storm: bool,
}

#[derive(Default)]
pub struct FindingQueue {
    candidates: BTreeMap<Episode, Box<FindingCandidate>>,
    /// None is empty.
    queues: BTreeMap<RuleId, BTreeSet<(i64, Episode)>>,
    last_rule: RuleId,
    /// The candidates whose condition holds only with evidence that does not count now.
    masked: BTreeSet<Episode>,
    /// The ids of the episodes that have a checked finding. A key that several nodes receive is
    /// searched, and so reported, after every insert.
    decided: BTreeSet<[u8; 16]>,
    /// The candidates that found no room, and are not counted as drops yet.
    pub(super) dropped_count: usize,
}

impl FindingQueue {
    pub fn poll_timeout(&self) -> Option<i64> {
        self.queues
            .values()
            .filter_map(|queue| Some(queue.first()?.0))
            .min()
    }

    pub fn iter_undecided(&self) -> impl Iterator<Item = &Episode> {
        self.candidates.keys()
    }

    /// Queues the finding candidates of the site's engine.
    pub fn collect_candidates(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        ring: &RingOwner,
    ) {
        while let Some(engine) = replicas.get_engine(&context.identity.site)
            && let Some(episode) = engine.poll_finding_candidate()
        {
            if self.decided.contains(&episode.get_id())
                || self.candidates.contains_key(&episode) && !self.masked.contains(&episode)
            {
                continue;
            }
            let mut candidate = self.take_candidate(&episode).unwrap_or_default();
            candidate.common.created_ms = context.clock_ms;
            let wait_ms = compute_rank_wait_ms(context, ring, Tier::Site, &episode);
            let due_ms = context.clock_ms + SECOND_SOURCE_WAIT_MS + wait_ms;
            if self.candidates.len() < MAX_CANDIDATES {
                self.put_candidate(episode, candidate, Some(due_ms));
            } else {
                self.dropped_count += 1;
            }
        }
    }

    /// Ends the candidate of the checked `finding`, if that proves itself.
    pub fn handle_finding(&mut self, context: &Context, finding: &CheckedVerdict) {
        if finding.is_complete
            && is_verdict_acceptable(context, finding)
            && !context.logs.trust.is_revoked(&finding.decider)
        {
            let episode = finding.body.get_episode();
            self.take_candidate(&episode);
            self.record_decision(&episode);
        }
    }

    /// Must be called after a revocation, which may have voided findings.
    pub fn forget_decisions(&mut self) {
        self.decided.clear();
    }

    /// Must be called when the evidence that counts has changed.
    pub fn retry_masked_candidates(&mut self, context: &Context, ring: &RingOwner) {
        for episode in std::mem::take(&mut self.masked) {
            if let Some(candidate) = self.take_candidate(&episode) {
                let wait_ms = compute_rank_wait_ms(context, ring, Tier::Site, &episode);
                let due_ms = context.clock_ms + SECOND_SOURCE_WAIT_MS + wait_ms;
                self.put_candidate(episode, candidate, Some(due_ms));
            }
        }
    }

    pub(super) fn record_decision(&mut self, episode: &Episode) {
        if self.decided.len() >= MAX_REMEMBERED_DECISIONS {
            self.decided.clear();
        }
        self.decided.insert(episode.get_id());
    }

    pub(super) fn count_rule_candidates(&self, rule: RuleId) -> usize {
        self.queues.get(&rule).map_or(0, BTreeSet::len)
    }

    fn take_candidate(&mut self, episode: &Episode) -> Option<Box<FindingCandidate>> {
        let (episode, candidate) = self.candidates.remove_entry(episode)?;
        self.masked.remove(&episode);
        let rule = episode.key.rule;
        if let Some((due_ms, queue)) = candidate.common.due_ms.zip(self.queues.get_mut(&rule)) {
            queue.remove(&(due_ms, episode));
            if queue.is_empty() {
                self.queues.remove(&rule);
            }
        }
        Some(candidate)
    }

    /// Removes a due candidate. The rules take turns, so that a storm of one delays no other.
    pub(super) fn take_due_candidate(
        &mut self,
        clock_ms: i64,
    ) -> Option<(Episode, Box<FindingCandidate>)> {
        let episode = (self.queues.values().filter_map(BTreeSet::first))
            .filter(|(due_ms, _)| *due_ms <= clock_ms)
            .map(|(_, episode)| episode)
            .min_by_key(|episode| episode.key.rule <= self.last_rule)?
            .clone();
        self.last_rule = episode.key.rule;
        let candidate = self.take_candidate(&episode)?;
        Some((episode, candidate))
    }

    /// Adds `candidate`, which is masked if it has no `due_ms`.
    pub(super) fn put_candidate(
        &mut self,
        episode: Episode,
        mut candidate: Box<FindingCandidate>,
        due_ms: Option<i64>,
    ) {
        candidate.common.due_ms = due_ms;
        match due_ms {
            Some(due_ms) => {
                let queue = self.queues.entry(episode.key.rule).or_default();
                queue.insert((due_ms, episode.clone()))
            }
            None => self.masked.insert(episode.clone()),
        };
        self.candidates.insert(episode, candidate);
    }
}
