//! From a candidate episode to a verdict.
//!
//! Every node that evaluates a key may decide it. The first in rank does so at once; the others
//! wait by rank, and stop when a verdict arrives that they have checked. A dead decider therefore
//! costs one rank's wait, and a second decider only a duplicate verdict. Every node finds its
//! witness before it waits, so that a later copy of the evidence cannot cancel the crossing.
//!
//! A backlog arrives newest first, so it can bring a copy of an event before the original, which
//! then looks like a second source. A decider asks nobody about that. It evaluates again while it
//! knows of a backlog, for a bounded time, and then uses what it holds. Sources by host get no
//! such wait: only a copy under another host name can refute them, and P2 must hold for attacks on
//! two hosts. A witness that names one host also waits briefly for live copies. The ring may leave
//! a witness without two hosts to its site, if it has only one. A witness that may lack copies takes
//! an event of another site, or gives way to a later one of the same window.

mod arrivals;
mod audit;
mod cancellation;
mod candidate;
mod copies;
mod mask;
mod prover;
mod rule_changes;
mod waits;
mod writer;

use std::collections::BTreeSet;
use std::task::Poll;

use hmesh_correlate::{Engine, Episode, Finding, Source, Timing, WiderWitnessSearch};
use hmesh_identity::SiteId;

use self::cancellation::poll_decided;
use self::candidate::{Candidate, CandidateKey};
pub use self::candidate::{Decider, Tier};
use self::mask::build_mask;
use self::prover::{Proving, request_proofs};
use self::rule_changes::PACK_POLL_MS;
use self::waits::{
    FEED_DELAY_MS, RANK_WAIT_MS, compute_ring_wait_ms, compute_site_wait_ms, follows_recent_upload,
    may_have_deleted_copies, may_lack_copies, may_lack_expired_originals, may_lack_mirrored_copies,
    may_lack_refilled_copies, must_await_backlog, must_await_copy, must_await_upload,
    needs_wider_witness,
};
use crate::context::Context;
use crate::encoding::compute_hash;
use crate::replicas::Replicas;
use crate::replication::{BACKOFF_DURATION_MS, Replicator};
use crate::ring::RingOwner;
use crate::timing::{BATCH_INTERVAL_MS, COPY_WAIT_MS};
use crate::tree::get_batch_delay_ms;

/// The interval between the starts of attempts to prove the same evidence.
const UNPROVEN_RETRY_MS: i64 = 2000;
const COPY_RETRY_MS: i64 = 300;
/// Below the time that a settlement round gives its candidates.
const UPLOAD_RETRY_MS: i64 = 5000;
/// An evaluation replaces a witness that may lack copies at most this often.
const MAX_LATER_SEARCHES: usize = 8;
const DECISIONS_PER_SLICE: usize = 32;
/// A slice also ends when its searches have read this many facts.
const READS_PER_SLICE: u64 = 1 << 16;
/// A search that reads this many facts and finds nothing delays the next one of its episode.
const MIN_FUTILE_READS: u64 = 1 << 14;
/// The facts for each millisecond of that delay: about a tenth of what a search reads in that time.
const FUTILE_READS_PER_MS: u64 = 80;
const MAX_FUTILE_DELAY_MS: i64 = 2000;

pub fn get_engine<'a>(
    context: &Context,
    replicas: &'a mut Replicas,
    ring: &'a mut RingOwner,
    tier: Tier,
) -> Option<&'a mut Engine> {
    match tier {
        Tier::Site => replicas.get_engine(&context.identity.site),
        Tier::Ring => ring.get_engine(),
    }
}

/// Calls `evaluate` with the engine of `tier` and the test of which evidence counts.
pub fn evaluate_visible<T>(
    context: &Context,
    replicas: &mut Replicas,
    ring: &mut RingOwner,
    tier: Tier,
    evaluate: impl FnOnce(&mut Engine, &dyn Fn(&Source) -> bool) -> T,
) -> Option<T> {
    let mask = build_mask(context, tier);
    let engine = get_engine(context, replicas, ring, tier)?;
    Some(evaluate(engine, &|source| {
        mask.is_visible(source) && !context.logs.is_invalid_or_revoked((*source).into())
    }))
}

/// Returns the wait before a new candidate's first evaluation.
fn get_first_wait_ms(context: &Context, tier: Tier) -> i64 {
    // Outside the core, the verdict nearly always arrives before an evaluation is needed.
    let is_peripheral = tier == Tier::Site && !context.membership.is_in_core();
    i64::from(is_peripheral) * (RANK_WAIT_MS + context.links.slack_ms)
}

fn count_reads(context: &Context, replicas: &mut Replicas, ring: &mut RingOwner) -> u64 {
    let get_count = |tier| Some(get_engine(context, replicas, ring, tier)?.get_read_count());
    [Tier::Site, Tier::Ring]
        .into_iter()
        .filter_map(get_count)
        .sum()
}

impl Decider {
    pub fn collect_candidates(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
    ) {
        for tier in [Tier::Site, Tier::Ring] {
            while let Some(engine) = get_engine(context, replicas, ring, tier)
                && let Some(episode) = engine.poll_candidate()
            {
                let key = (tier, episode);
                let delay_ms = self.futile_searches.get(&key).map_or(0, |started_ms| {
                    let interval_ms = engine.get_futile_read_count(&key.1) / FUTILE_READS_PER_MS;
                    started_ms + MAX_FUTILE_DELAY_MS.min(interval_ms as i64) - context.clock_ms
                });
                let wait_ms = get_first_wait_ms(context, tier).max(delay_ms);
                self.schedule_candidate(context, tier, key.1, wait_ms);
            }
        }
    }

    /// Notes a costly search that has found nothing so far, so that a busy key cannot repeat it at once.
    fn record_futile_search(&mut self, context: &Context, engine: &mut Engine, key: CandidateKey) {
        if engine.get_futile_read_count(&key.1) >= MIN_FUTILE_READS {
            (self.futile_searches)
                .retain(|_, started_ms| context.clock_ms - *started_ms < MAX_FUTILE_DELAY_MS);
            self.futile_searches.insert(key, context.clock_ms);
        }
    }

    /// Collects the ring's candidates after old facts have arrived. Most of those episodes are
    /// decided, and their verdicts are on the way from other sites.
    pub fn collect_backlog_candidates(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
    ) {
        while let Some(episode) =
            get_engine(context, replicas, ring, Tier::Ring).and_then(Engine::poll_candidate)
        {
            self.schedule_candidate(
                context,
                Tier::Ring,
                episode,
                FEED_DELAY_MS + context.links.slack_ms,
            );
        }
    }

    pub fn add_candidate(&mut self, context: &Context, tier: Tier, episode: Episode) {
        self.schedule_candidate(context, tier, episode, get_first_wait_ms(context, tier));
    }

    /// Makes `episode` a candidate of this node's site, even if it was decided.
    pub fn reopen_site_episode(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        episode: Episode,
    ) {
        if let Some(engine) = replicas.get_engine(&context.identity.site) {
            engine.reopen_episode(&episode);
            self.add_candidate(context, Tier::Site, episode);
        }
    }

    fn schedule_candidate(
        &mut self,
        context: &Context,
        tier: Tier,
        episode: Episode,
        wait_ms: i64,
    ) {
        let due_ms = context.clock_ms + wait_ms;
        let key = (tier, episode);
        if let Some(candidate) = self.candidates.get_mut(&key)
            && candidate.wider_search.is_some()
        {
            candidate.changed_ms.get_or_insert(context.clock_ms);
        }
        let is_scheduled = |candidate: &Candidate| {
            candidate.due_ms.is_some_and(|scheduled_ms| {
                scheduled_ms <= due_ms || tier == Tier::Site || candidate.proving.is_some()
            })
        };
        if self.candidates.get(&key).is_some_and(is_scheduled) {
            return;
        }

        let mut candidate = self.take_candidate(&key).unwrap_or(Candidate {
            created_ms: context.clock_ms,
            ..Default::default()
        });
        if tier == Tier::Site {
            // The next batch may hold the original of a copy.
            candidate.prior_wait_ms = (get_batch_delay_ms(context) - RANK_WAIT_MS).max(0);
        }
        let due_ms = due_ms + candidate.prior_wait_ms;
        self.put_candidate(key, candidate, Some(due_ms));
    }

    /// Evaluates `episode` without the unproven copies from `suspect_sites`. For settlement, the
    /// candidate is as old as the audit that began at `started_ms`.
    fn add_audited_candidate(
        &mut self,
        context: &Context,
        episode: Episode,
        suspect_sites: BTreeSet<SiteId>,
        started_ms: i64,
    ) {
        self.add_candidate(context, Tier::Ring, episode.clone());
        if let Some(candidate) = self.candidates.get_mut(&(Tier::Ring, episode)) {
            candidate.suspect_sites = suspect_sites;
            candidate.created_ms = candidate.created_ms.min(started_ms);
        }
    }

    fn finish_candidate(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        tier: Tier,
        episode: &Episode,
    ) {
        self.take_candidate(&(tier, episode.clone()));
        if let Some(engine) = get_engine(context, replicas, ring, tier) {
            engine.mark_decided(episode);
        }
    }

    /// Evaluates the masked candidates again if the view has changed.
    pub fn retry_masked_candidates(&mut self, context: &Context, ring: &RingOwner) {
        let ring_mask = ring.get_owner().map(|_| build_mask(context, Tier::Ring));
        let owned = ring.get_owner().map(|owner| {
            (
                owner.list_connected_sites(),
                owner.iter_partitions().count(),
            )
        });
        let hash = compute_hash(&(
            build_mask(context, Tier::Site),
            ring_mask,
            owned,
            &context.logs.revoked,
        ));
        if std::mem::replace(&mut self.mask_hash, hash) == hash {
            return;
        }
        let masked = self
            .candidates
            .iter()
            .filter(|(_, candidate)| candidate.due_ms.is_none());
        for (tier, episode) in masked.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.add_candidate(context, tier, episode);
        }
    }

    pub fn run_due_decisions(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
        ring: &mut RingOwner,
    ) {
        let mut read_limit = None;
        for _ in 0..DECISIONS_PER_SLICE {
            let Some((key, candidate)) = self.take_due_candidate(context.clock_ms) else {
                return;
            };
            let read_limit = *read_limit
                .get_or_insert_with(|| count_reads(context, replicas, ring) + READS_PER_SLICE);
            self.advance_candidate(context, replicas, replicator, ring, key, candidate);
            if count_reads(context, replicas, ring) >= read_limit {
                return;
            }
        }
    }

    /// Takes the next step with a candidate, and puts it back unless it is finished.
    fn advance_candidate(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
        ring: &mut RingOwner,
        key: CandidateKey,
        mut candidate: Candidate,
    ) {
        let (tier, episode) = &key;
        let prior_wait_ms = std::mem::take(&mut candidate.prior_wait_ms);
        let ring_rank = ring.get_ring_rank(&episode.key);
        let rule = context
            .rules
            .get_rule(episode.key.rule)
            .filter(|rule| rule.timespan_ms() == episode.timespan_ms);
        let Some(rule) = rule
            .filter(|_| *tier == Tier::Site || ring_rank.is_some())
            .cloned()
        else {
            return;
        };
        // The core receives a backlog first, and a node replaces it only by joining it.
        if *tier == Tier::Site
            && !context.membership.is_in_core()
            && replicator.is_any_evidence_in_transit()
            && context.clock_ms - candidate.created_ms < BACKOFF_DURATION_MS
        {
            (candidate.backlog_deadline_ms).get_or_insert(context.clock_ms + COPY_WAIT_MS);
            // Aligned, so that one wake-up serves all candidates.
            let due_ms = (context.clock_ms / BATCH_INTERVAL_MS + 1) * BATCH_INTERVAL_MS;
            return self.put_candidate(key, candidate, Some(due_ms));
        }
        let check = &mut candidate.sample_check;
        match poll_decided(context, replicas, ring, (*tier, episode), check) {
            Poll::Ready(true) => {
                return self.finish_candidate(context, replicas, ring, *tier, episode);
            }
            Poll::Pending => return self.put_candidate(key, candidate, Some(context.clock_ms)),
            Poll::Ready(false) => {}
        }
        // The view may have changed during the wait.
        let mask = candidate
            .proving
            .as_ref()
            .map(|_| build_mask(context, *tier))
            .unwrap_or_default();
        let is_visible = |proving: &Proving| {
            proving
                .witness
                .facts
                .iter()
                .all(|fact| mask.is_visible(&fact.source))
        };
        match candidate.proving.take().filter(is_visible) {
            Some(proving)
                if proving.is_finished()
                    && !must_await_backlog(
                        context,
                        replicas,
                        replicator,
                        ring,
                        &key,
                        &proving.witness,
                        &mut candidate,
                    ) =>
            {
                if !proving.has_checked_copies {
                    candidate.proving = Some(proving);
                    return self.request_copies(context, key, candidate);
                }
                return self.write_verdict(context, replicas, ring, &key, proving);
            }
            Some(mut proving) if *tier == Tier::Site && proving.has_open_requests() => {
                request_proofs(context, replicas, ring, *tier, &mut proving);
                candidate.proving = Some(proving);
                return self.put_candidate(key, candidate, Some(context.clock_ms));
            }
            Some(mut proving) if proving.awaits_backlog(context, ring) => {
                proving.reset_requests(context.clock_ms);
                request_proofs(context, replicas, ring, *tier, &mut proving);
                let due_ms = candidate
                    .proving
                    .insert(proving)
                    .get_due_ms(context.clock_ms);
                return self.put_candidate(key, candidate, Some(due_ms));
            }
            Some(proving) => proving.record_failure(&mut candidate),
            None => {}
        }
        if *tier == Tier::Ring
            && let Some(delay_ms) = self.find_request_delay_ms(&episode.key)
        {
            return self.put_candidate(key, candidate, Some(context.clock_ms + delay_ms));
        }
        context.counters.evaluations += 1;
        let Poll::Ready(finding) =
            self.poll_witness(context, replicas, replicator, ring, &key, &mut candidate)
        else {
            return self.put_candidate(key, candidate, Some(context.clock_ms));
        };
        // A search in several slices that has found no usable witness is repeated for new facts.
        let changed_ms = candidate.changed_ms.take().filter(|_| {
            matches!(&finding, Finding::Found(witness)
                if needs_wider_witness(context, replicas, ring, *tier, witness))
        });
        let due_ms = match finding {
            Finding::Absent => {
                if let Some(engine) = get_engine(context, replicas, ring, *tier) {
                    self.record_futile_search(context, engine, key);
                }
                return;
            }
            Finding::Masked => {
                // A site without a feed is tried again when the feed returns.
                let has_feed = |site: &SiteId| ring.get_feed_link(*site).is_some();
                let may_succeed = !candidate.unproven_sources.is_empty()
                    || candidate.unproven_sites.iter().any(has_feed);
                // An entry that its holder has no head for is unsettled, and is evaluated when that arrives.
                if candidate.unproven_sites.is_empty()
                    && !candidate.unproven_sources.is_empty()
                    && (candidate.unproven_sources.iter())
                        .all(|source| ring.is_uncovered((*source).into()))
                {
                    candidate.created_ms = context.clock_ms;
                }
                candidate.unproven_sources.clear();
                candidate.unproven_sites.clear();
                may_succeed.then_some(
                    context
                        .clock_ms
                        .max(candidate.attempted_ms + UNPROVEN_RETRY_MS),
                )
            }
            Finding::Found(witness) if may_lack_refilled_copies(context, replicator, &witness) => {
                // This may last for days, so the candidate stays too young to hold up a settlement.
                candidate.created_ms = context.clock_ms;
                (candidate.one_host_witness_ms, candidate.backlog_deadline_ms) = (None, None);
                Some(context.clock_ms + UPLOAD_RETRY_MS)
            }
            Finding::Found(witness)
                if follows_recent_upload(
                    context,
                    replicas,
                    replicator,
                    ring,
                    &witness,
                    &mut candidate,
                ) || may_lack_copies(context, replicas, *tier, &witness) =>
            {
                if !must_await_upload(context, replicas, &witness) && changed_ms.is_none() {
                    return;
                }
                // This may last for days, so the candidate stays too young to hold up a settlement.
                candidate.created_ms = context.clock_ms;
                candidate.one_host_witness_ms = None;
                Some(context.clock_ms + UPLOAD_RETRY_MS)
            }
            Finding::Found(witness) if may_lack_mirrored_copies(context, ring, &witness) => {
                // This may last for days, so the candidate stays too young to hold up a settlement.
                candidate.created_ms = context.clock_ms;
                Some(context.clock_ms + UPLOAD_RETRY_MS)
            }
            // The archives decide. A node that is fetching its history tries again.
            Finding::Found(witness)
                if *tier == Tier::Site && may_have_deleted_copies(context, &witness) =>
            {
                let history = &context.logs.history;
                if history.complete_ms <= history.floor_ms {
                    return;
                }
                Some(context.clock_ms + UNPROVEN_RETRY_MS)
            }
            Finding::Found(witness)
                if must_await_copy(context, &witness, &mut candidate)
                    | must_await_backlog(
                        context,
                        replicas,
                        replicator,
                        ring,
                        &key,
                        &witness,
                        &mut candidate,
                    ) =>
            {
                Some(context.clock_ms + COPY_RETRY_MS)
            }
            Finding::Found(witness) => {
                match (self.pack_requests).poll_timing(
                    context,
                    replicas,
                    ring,
                    &key,
                    witness.time_ms,
                ) {
                    Poll::Pending => Some(context.clock_ms + PACK_POLL_MS),
                    Poll::Ready(Timing::OutOfScope) => return,
                    // A site has hundreds of standbys, so each keeps its witness and proves it only in turn.
                    Poll::Ready(timing) if *tier == Tier::Site => {
                        candidate.proving =
                            Some(Proving::new(rule, witness, timing, 0, context.clock_ms));
                        Some(
                            context.clock_ms
                                + (compute_site_wait_ms(context, episode) - prior_wait_ms).max(0),
                        )
                    }
                    // Ring owners all fetch their proofs at once, and wait by rank afterwards.
                    Poll::Ready(timing) => {
                        let wait_ms = ring_rank.map_or(0, |rank| {
                            compute_ring_wait_ms(context, rank, &witness.facts)
                        });
                        let proving = candidate.proving.insert(Proving::new(
                            rule,
                            witness,
                            timing,
                            wait_ms,
                            context.clock_ms,
                        ));
                        request_proofs(context, replicas, ring, *tier, proving);
                        Some(proving.get_due_ms(context.clock_ms))
                    }
                }
            }
        };
        if let Some(changed_ms) = changed_ms {
            candidate.created_ms = changed_ms;
            return self.put_candidate(key, candidate, Some(context.clock_ms));
        }
        self.put_candidate(key, candidate, due_ms);
    }

    /// Returns the earliest witness that lacks no copies, or else the last one that was found.
    fn poll_witness(
        &self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
        ring: &mut RingOwner,
        key @ (tier, episode): &CandidateKey,
        candidate: &mut Candidate,
    ) -> Poll<Finding> {
        // The witness of a suspended search is never decided, since copies may have refuted it meanwhile.
        let suspended = candidate.wider_search.take().filter(|(search, _)| {
            needs_wider_witness(context, replicas, ring, *tier, &search.witness)
        });
        let (mut search, first_index) = match suspended {
            Some(suspended) => suspended,
            None => match self.find_witness(context, replicas, replicator, ring, key, candidate) {
                Finding::Found(witness) => (WiderWitnessSearch::new(witness), 0),
                finding => return Poll::Ready(finding),
            },
        };
        for index in first_index..MAX_LATER_SEARCHES {
            if !needs_wider_witness(context, replicas, ring, *tier, &search.witness) {
                break;
            }
            let wider = evaluate_visible(context, replicas, ring, *tier, |engine, is_visible| {
                let is_usable =
                    |source: &Source| is_visible(source) && candidate.is_provable(source);
                engine.poll_wider_witness(episode, &mut search, &is_usable)
            });
            match wider {
                Some(Poll::Ready(Some(witness))) => search = WiderWitnessSearch::new(witness),
                Some(Poll::Pending) => {
                    candidate.wider_search = Some((search, index));
                    return Poll::Pending;
                }
                _ => break,
            }
        }
        Poll::Ready(Finding::Found(search.witness))
    }

    /// Returns the earliest witness, without the evidence whose originals may be missing if that suffices.
    fn find_witness(
        &self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
        ring: &mut RingOwner,
        (tier, episode): &CandidateKey,
        candidate: &Candidate,
    ) -> Finding {
        let excluded = (!candidate.suspect_sites.is_empty())
            .then(|| self.find_unproven_copies(context, ring, episode, &candidate.suspect_sites));
        let is_provable = |source: &Source| candidate.is_provable(source);
        let finding = evaluate_visible(context, replicas, ring, *tier, |engine, is_visible| {
            let is_usable = |source: &Source| is_visible(source) && is_provable(source);
            match (engine.find_witness(episode, &is_usable), &excluded) {
                (finding @ Finding::Found(_), _) | (finding, None) => finding,
                (finding, Some(excluded)) => {
                    match engine.find_witness_without(episode, excluded, &is_usable) {
                        Finding::Absent => finding,
                        audited => audited,
                    }
                }
            }
        });
        let Some(Finding::Found(mut witness)) = finding else {
            return finding.unwrap_or(Finding::Absent);
        };
        // The evidence since the loss of the disks, or since an expiry, may suffice without the earlier.
        let lacks_originals = may_lack_expired_originals(context, &witness);
        let has_survived_expiry = |source: &Source| {
            (context
                .logs
                .history
                .find_partial_expiry_ms((*source).into()))
            .is_some()
        };
        if (lacks_originals || may_lack_refilled_copies(context, replicator, &witness))
            && let Some(Finding::Found(recent)) =
                evaluate_visible(context, replicas, ring, *tier, |engine, is_visible| {
                    engine.find_witness(episode, &|source: &Source| {
                        is_visible(source)
                            && is_provable(source)
                            && !replicator.is_in_incomplete_refill((*source).into())
                            && !(lacks_originals && has_survived_expiry(source))
                    })
                })
        {
            witness = recent;
        }
        Finding::Found(witness)
    }
}
