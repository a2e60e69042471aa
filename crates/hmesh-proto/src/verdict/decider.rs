//! From a candidate episode to a verdict.
//!
//! Every node that evaluates a key may decide it. The first in rank does so at once; the others
//! wait by rank, and stop when a verdict arrives that they have checked. A dead decider therefore
//! costs one rank's wait, and a second decider only a duplicate verdict. Every node finds its
//! witness before it waits, so that a later copy of the evidence cannot cancel the crossing.
//! Only a witness that meets a backlog is checked for a sole source again before its verdict.

use std::collections::BTreeSet;

use hmesh_correlate::{Engine, Episode, Fact, Finding, Source};
use hmesh_identity::SiteId;

use super::candidate::{Candidate, CandidateKey, Level};
use super::prover::Proving;
use super::sole_source::SourceCheck;
use crate::encoding::compute_digest;
use crate::mesh::{BACKOFF_DURATION_MS, Mesh};

/// The wait of each of the next two deciders; several times a verdict's way through the site.
const RANK_WAIT_MS: i64 = 300;
/// The wait of the last node of a site.
const LAST_RANK_WAIT_MS: i64 = 2000;
/// The ring's extra wait when one site has all the evidence and normally decides by itself.
const SINGLE_SITE_WAIT_MS: i64 = 600;
/// The interval between the starts of attempts to prove the same evidence.
const UNPROVEN_RETRY_MS: i64 = 2000;
const SOLE_SOURCE_RETRY_MS: i64 = 300;
/// Aligned, so that one wake-up serves all candidates.
const PERIPHERAL_RETRY_MS: i64 = 1000;
const BACKLOG_WAIT_MS: i64 = 800;
const DECISIONS_PER_SLICE: usize = 32;

/// Returns the wait of the ring owner of `rank` after it has proven `facts`.
fn compute_ring_wait_ms(rank: usize, facts: &[Fact]) -> i64 {
    let is_single_site = (facts.iter()).all(|fact| fact.source.site == facts[0].source.site);
    rank as i64 * RANK_WAIT_MS + i64::from(is_single_site) * SINGLE_SITE_WAIT_MS
}

impl Mesh {
    pub(crate) fn get_engine(&mut self, level: Level) -> Option<&mut Engine> {
        match level {
            Level::Site => self
                .holdings
                .get_mut(&self.identity.site)
                .map(|holding| &mut holding.engine),
            Level::Ring => self.owner.as_mut().map(|owner| &mut owner.engine),
        }
    }

    pub(crate) fn collect_candidates(&mut self) {
        for level in [Level::Site, Level::Ring] {
            while let Some(episode) = self.get_engine(level).and_then(Engine::poll_candidate) {
                self.add_candidate(level, episode);
            }
        }
    }

    /// Collects the ring's candidates after old facts have arrived. Most of those episodes are
    /// decided, and their verdicts are on the way from other sites.
    pub(crate) fn collect_backlog_candidates(&mut self) {
        while let Some(episode) = self
            .get_engine(Level::Ring)
            .and_then(Engine::poll_candidate)
        {
            self.schedule_candidate(Level::Ring, episode, BACKLOG_WAIT_MS + self.links.slack_ms);
        }
    }

    fn compute_site_wait_ms(&self, episode: &Episode) -> i64 {
        let deciders = self.membership.view.rank_deciders(episode.key.get_hash());
        let rank = deciders
            .iter()
            .take_while(|node| **node != self.identity.node)
            .count() as i64;
        let spread_ms = LAST_RANK_WAIT_MS - 3 * RANK_WAIT_MS;
        rank.min(3) * RANK_WAIT_MS + (rank - 3).max(0) * spread_ms / deciders.len().max(1) as i64
    }

    pub(crate) fn add_candidate(&mut self, level: Level, episode: Episode) {
        // Outside the core, the verdict nearly always arrives before an evaluation is needed.
        let is_peripheral = level == Level::Site && !self.membership.is_in_core();
        self.schedule_candidate(
            level,
            episode,
            if is_peripheral {
                RANK_WAIT_MS + self.links.slack_ms
            } else {
                0
            },
        );
    }

    fn schedule_candidate(&mut self, level: Level, episode: Episode, wait_ms: i64) {
        let due_ms = self.clock_ms + wait_ms;
        let key = (level, episode);
        let is_scheduled = |candidate: &Candidate| {
            candidate.due_ms.is_some_and(|scheduled_ms| {
                scheduled_ms <= due_ms || level == Level::Site || candidate.proving.is_some()
            })
        };
        if self.decider.candidates.get(&key).is_some_and(is_scheduled) {
            return;
        }

        let mut candidate = self.decider.take_candidate(&key).unwrap_or(Candidate {
            created_ms: self.clock_ms,
            ..Default::default()
        });
        if level == Level::Site {
            // The next batch may hold the original of a copy.
            candidate.prior_wait_ms = (self.get_batch_delay_ms() - RANK_WAIT_MS).max(0);
        }
        let due_ms = due_ms + candidate.prior_wait_ms;
        self.decider.put_candidate(key, candidate, Some(due_ms));
    }

    /// Evaluates `episode` without the unproven copies from `suspect_sites`. For settlement, the
    /// candidate is as old as the audit that began at `started_ms`.
    pub(super) fn add_audited_candidate(
        &mut self,
        episode: Episode,
        suspect_sites: BTreeSet<SiteId>,
        started_ms: i64,
    ) {
        self.add_candidate(Level::Ring, episode.clone());
        if let Some(candidate) = self.decider.candidates.get_mut(&(Level::Ring, episode)) {
            candidate.suspect_sites = suspect_sites;
            candidate.created_ms = candidate.created_ms.min(started_ms);
        }
    }

    pub(super) fn finish_candidate(&mut self, level: Level, episode: &Episode) {
        self.decider.take_candidate(&(level, episode.clone()));
        if let Some(engine) = self.get_engine(level) {
            engine.mark_decided(episode);
        }
    }

    /// Evaluates the masked candidates again if the view has changed.
    pub(crate) fn retry_masked_candidates(&mut self) {
        let ring_mask = self.owner.as_ref().map(|_| self.build_mask(Level::Ring));
        let owned = self.owner.as_ref().map(|owner| {
            (
                owner.list_connected_sites(),
                owner.iter_partitions().count(),
            )
        });
        let digest = compute_digest(&(self.build_mask(Level::Site), ring_mask, owned));
        if std::mem::replace(&mut self.decider.mask_digest, digest) == digest {
            return;
        }
        let masked = self
            .decider
            .candidates
            .iter()
            .filter(|(_, candidate)| candidate.due_ms.is_none());
        for (level, episode) in masked.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.add_candidate(level, episode);
        }
    }

    pub(crate) fn run_due_decisions(&mut self) {
        for _ in 0..DECISIONS_PER_SLICE {
            let Some((key, candidate)) = self.decider.take_due_candidate(self.clock_ms) else {
                return;
            };
            self.advance_candidate(key, candidate);
        }
    }

    /// Takes the next step with a candidate, and puts it back unless it is finished.
    fn advance_candidate(&mut self, key: CandidateKey, mut candidate: Candidate) {
        let (level, episode) = &key;
        let prior_wait_ms = std::mem::take(&mut candidate.prior_wait_ms);
        let ring_rank = self.get_ring_rank(&episode.key);
        let rule = self
            .rules
            .get_rule(episode.key.rule)
            .filter(|rule| rule.timespan_ms() == episode.timespan_ms);
        let Some(rule) = rule
            .filter(|_| *level == Level::Site || ring_rank.is_some())
            .cloned()
        else {
            return;
        };
        // The core receives a backlog first, and a node replaces it only by joining it.
        if *level == Level::Site
            && !self.membership.is_in_core()
            && self.is_any_evidence_in_transit()
            && self.clock_ms - candidate.created_ms < BACKOFF_DURATION_MS
        {
            let due_ms = (self.clock_ms / PERIPHERAL_RETRY_MS + 1) * PERIPHERAL_RETRY_MS;
            return self.decider.put_candidate(key, candidate, Some(due_ms));
        }
        if self.is_decided(*level, episode) {
            return self.finish_candidate(*level, episode);
        }
        // The view may have changed during the wait.
        let mask = candidate
            .proving
            .as_ref()
            .map(|_| self.build_mask(*level))
            .unwrap_or_default();
        let is_visible = |proving: &Proving| {
            proving
                .witness
                .facts
                .iter()
                .all(|fact| mask.is_visible(&fact.source))
        };
        match candidate.proving.take().filter(is_visible) {
            Some(mut proving) if proving.is_finished() => {
                match self.confirm_sources(&mut proving) {
                    SourceCheck::Confirmed => return self.write_verdict(&key, proving),
                    SourceCheck::Pending { due_ms } => {
                        candidate.proving = Some(proving);
                        return self.decider.put_candidate(key, candidate, Some(due_ms));
                    }
                    SourceCheck::SoleSource => {}
                }
            }
            Some(mut proving) if *level == Level::Site && proving.has_open_requests() => {
                self.request_proofs(*level, &mut proving);
                candidate.proving = Some(proving);
                return self
                    .decider
                    .put_candidate(key, candidate, Some(self.clock_ms));
            }
            Some(proving) => proving.record_failure(&mut candidate),
            None => {}
        }
        self.counters.evaluations += 1;
        let due_ms = match self.find_witness(&key, &candidate) {
            Finding::Absent => return,
            Finding::Masked => {
                // A site without a feed is tried again when the feed returns.
                let has_feed = |site: &SiteId| self.get_feed_link(*site).is_some();
                let may_succeed = !candidate.unproven_sources.is_empty()
                    || candidate.unproven_sites.iter().any(has_feed);
                candidate.unproven_sources.clear();
                candidate.unproven_sites.clear();
                may_succeed.then_some(
                    self.clock_ms
                        .max(candidate.attempted_ms + UNPROVEN_RETRY_MS),
                )
            }
            Finding::Found(witness) if self.must_defer_witness(&witness.facts) => {
                Some(self.clock_ms + SOLE_SOURCE_RETRY_MS)
            }
            // A site has hundreds of standbys, so each keeps its witness and proves it only in turn.
            Finding::Found(witness) if *level == Level::Site => {
                candidate.proving = Some(Proving::new(rule, witness, 0, self.clock_ms));
                Some(self.clock_ms + (self.compute_site_wait_ms(episode) - prior_wait_ms).max(0))
            }
            // Ring owners all fetch their proofs at once, and wait by rank afterwards.
            Finding::Found(witness) => {
                let wait_ms =
                    ring_rank.map_or(0, |rank| compute_ring_wait_ms(rank, &witness.facts));
                let proving =
                    candidate
                        .proving
                        .insert(Proving::new(rule, witness, wait_ms, self.clock_ms));
                self.request_proofs(*level, proving);
                Some(proving.get_due_ms(self.clock_ms))
            }
        };
        if let Some(proving) = &mut candidate.proving {
            proving.is_from_partial_view = self.lacks_announced_evidence();
        }
        self.decider.put_candidate(key, candidate, due_ms);
    }

    fn find_witness(&mut self, (level, episode): &CandidateKey, candidate: &Candidate) -> Finding {
        let excluded = (!candidate.suspect_sites.is_empty())
            .then(|| self.find_unproven_copies(episode, &candidate.suspect_sites));
        self.evaluate_visible(*level, |engine, is_visible| {
            let is_usable = |source: &Source| {
                is_visible(source)
                    && !candidate.unproven_sources.contains(source)
                    && !candidate.unproven_sites.contains(&SiteId(source.site))
            };
            match (engine.find_witness(episode, &is_usable), &excluded) {
                (finding @ Finding::Found(_), _) | (finding, None) => finding,
                (finding, Some(excluded)) => {
                    match engine.find_witness_without(episode, excluded, &is_usable) {
                        Finding::Absent => finding,
                        audited => audited,
                    }
                }
            }
        })
        .unwrap_or(Finding::Absent)
    }

    /// Calls `evaluate` with the engine of `level` and the test of which evidence counts.
    pub(crate) fn evaluate_visible<T>(
        &mut self,
        level: Level,
        evaluate: impl FnOnce(&mut Engine, &dyn Fn(&Source) -> bool) -> T,
    ) -> Option<T> {
        let mask = self.build_mask(level);
        let engine = match level {
            Level::Site => &mut self.holdings.get_mut(&self.identity.site)?.engine,
            Level::Ring => &mut self.owner.as_mut()?.engine,
        };
        Some(evaluate(engine, &|source| {
            mask.is_visible(source) && !self.logs.is_discredited((*source).into())
        }))
    }
}
