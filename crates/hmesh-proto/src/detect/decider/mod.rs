//! From a candidate episode to a verdict.
//!
//! Every node that evaluates a key may decide it. The first in rank does so at once; the others
//! wait by rank, and stop when a verdict arrives that they have checked. A dead decider therefore
//! costs one rank's wait, and a second decider only a duplicate verdict. A busy one holds its
//! `standbys` back for as long as it makes progress. Except in a storm, every node
//! finds its witness before it waits, so that a later copy of the evidence cannot cancel the crossing.
//!
//! A candidate passes these steps, which `steps` connects:
//!
//! 1. `cancellation`: a checked verdict of another node ends it.
//! 2. `search`: the earliest witness, or another if copies of that one may lie in `gaps`.
//! 3. `waits`, `rule_changes`: whether to decide now, and this node's turn.
//! 4. `entries`, `prover`, `repeats`: the proofs of the witness, and whether they show an event twice.
//! 5. `copies`: the copies that flooded nodes and other sites hold.
//! 6. `writer`: the verdict.
//!
//! If a search finds the condition met without two sources, `findings` takes the episode up too.
//! A candidate that this node cannot decide now goes to `deferral`.
//!
//! Each change of a candidate's state is logged at debug level, with the id that its alert will have.

mod audit;
mod cancellation;
mod candidate;
mod copies;
mod deferral;
mod entries;
mod findings;
mod gaps;
mod mask;
mod prover;
mod repeats;
mod rule_changes;
mod search;
mod standbys;
mod steps;
mod waits;
mod writer;

use std::collections::BTreeSet;

use hmesh_correlate::{Engine, Episode, Source};
use hmesh_identity::SiteId;

use self::candidate::{CandidateKey, State};
pub use self::candidate::{Decider, Tier};
pub use self::mask::build_mask;
use self::steps::Parts;
use self::waits::WaitReason;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::fleet::ring::RingOwner;
use crate::site::replication::Replicator;
use crate::timing::VERDICT_TRANSIT_MS;

/// A verdict takes four steps.
const STEPS_PER_SLICE: usize = 64;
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
    i64::from(tier == Tier::Site && context.is_leaf()) * steps::LEAF_RETRY_MS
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
                let delay_ms =
                    (self.search_delays_ms.get(&key)).map_or(0, |end_ms| end_ms - context.clock_ms);
                let wait_ms = get_first_wait_ms(context, tier).max(delay_ms);
                self.schedule_candidate(context, tier, key.1, wait_ms);
            }
        }
        self.findings.collect_candidates(context, replicas, ring);
    }

    /// Keeps a busy key from repeating at once a costly search that has found nothing. Returns the
    /// earliest time of the next one.
    fn delay_next_search(&mut self, parts: &mut Parts<'_>, key: &CandidateKey) -> i64 {
        let clock_ms = parts.context.clock_ms;
        let read_count = get_engine(parts.context, parts.replicas, parts.ring, key.0)
            .map_or(0, |engine| engine.get_futile_read_count(&key.1));
        if read_count < MIN_FUTILE_READS {
            return clock_ms;
        }
        let end_ms = clock_ms + MAX_FUTILE_DELAY_MS.min((read_count / FUTILE_READS_PER_MS) as i64);
        self.search_delays_ms.retain(|_, end_ms| *end_ms > clock_ms);
        self.search_delays_ms.insert(key.clone(), end_ms);
        end_ms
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
                VERDICT_TRANSIT_MS + context.links.slack_ms,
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
        if let Some(candidate) = self.candidates.get_mut(&key) {
            candidate.has_new_facts = true;
            // New facts can give the ring a witness that needs no wait, such as one with two hosts.
            let is_advanced = match candidate.state {
                State::Masked => true,
                // New facts outdate what its attempts have found.
                State::Deferred(_) => {
                    (candidate.attempts, candidate.created_ms) = (None, context.clock_ms);
                    true
                }
                State::Waiting(WaitReason::Storm | WaitReason::Held(_)) => false,
                State::Queued | State::Waiting(_) => {
                    tier == Tier::Ring && candidate.due_ms > Some(due_ms)
                }
                _ => false,
            };
            if !is_advanced {
                return;
            }
        }
        let candidate =
            (self.take_candidate(&key)).unwrap_or_else(|| self.create_candidate(context, &key));
        self.put_candidate(key, candidate, (State::Queued, Some(due_ms)));
    }

    /// Evaluates `episode` without the unproven copies from `suspect_sites`.
    fn add_audited_candidate(
        &mut self,
        context: &Context,
        episode: Episode,
        suspect_sites: BTreeSet<SiteId>,
    ) {
        self.add_candidate(context, Tier::Ring, episode.clone());
        if let Some(candidate) = self.candidates.get_mut(&(Tier::Ring, episode)) {
            candidate.get_attempts().suspect_sites = suspect_sites;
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
        if let Some(candidate) = self.take_candidate(&(tier, episode.clone())) {
            if let State::Waiting(WaitReason::Held(queue)) = candidate.state {
                (self.standbys.held_verdicts).push((queue, candidate.created_ms));
            }
            tracing::debug!(
                alert_id = hex::encode(episode.get_id()),
                ?tier,
                age_ms = context.clock_ms - candidate.created_ms,
                state = %candidate.state,
                "another node has decided the candidate"
            );
        }
        if let Some(engine) = get_engine(context, replicas, ring, tier) {
            engine.mark_decided(episode);
        }
        if let Some(summaries) = ring.get_summaries().filter(|_| tier == Tier::Ring) {
            summaries.mark_decided(episode);
        }
    }

    /// Evaluates the masked and deferred candidates again: all if the view has changed, and otherwise in turn.
    pub fn retry_masked_candidates(&mut self, context: &Context, ring: &RingOwner) {
        self.retry_next_candidate(context);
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
        self.findings.retry_masked_candidates(context, ring);
        for key in self.masked.clone() {
            self.retry_candidate(context, key);
        }
    }

    pub fn run_due_decisions(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
        ring: &mut RingOwner,
    ) {
        self.run_due_findings(&mut Parts {
            context,
            replicas,
            replicator,
            ring,
        });
        let mut read_limit = None;
        for _ in 0..STEPS_PER_SLICE {
            let Some((key, candidate)) = self.take_due_candidate(context.clock_ms) else {
                return;
            };
            let read_limit = *read_limit
                .get_or_insert_with(|| count_reads(context, replicas, ring) + READS_PER_SLICE);
            let parts = &mut Parts {
                context,
                replicas,
                replicator,
                ring,
            };
            self.advance_candidate(parts, key, candidate);
            if count_reads(context, replicas, ring) >= read_limit {
                return;
            }
        }
    }
}
