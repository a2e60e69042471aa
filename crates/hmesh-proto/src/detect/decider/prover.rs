//! Gathering the proofs of a witness.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_api::{ConnectionId, CopyCheck};
use hmesh_correlate::{Fact, Rule, SurplusSearch, Timing, Witness};
use hmesh_identity::SiteId;
use hmesh_verdict::MAX_PROVEN_FACTS;

use super::candidate::{Attempts, CandidateKey, Decider, State, Tier};
use super::get_engine;
use super::mask::build_mask;
use super::waits::WaitReason;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::fleet::ring::{ProofHandle, ProofPurpose, RingOwner};
use crate::log::{Position, Proof};
use crate::timing::{PROGRESS_TIMEOUT_MS, RANK_WAIT_MS};

const SAMPLE_NODES: usize = 4;

/// Returns all `facts` if they are few; otherwise the oldest fact of a few nodes, whose
/// heads are the likeliest to have arrived.
fn select_proven_facts(facts: &[Fact]) -> Vec<Fact> {
    if facts.len() <= MAX_PROVEN_FACTS {
        return facts.to_vec();
    }
    let mut sorted: Vec<&Fact> = facts.iter().collect();
    sorted.sort_by_key(|fact| fact.contribution.time_ms);
    // The sources of a witness with one node id are keys, which have logs of their own.
    let has_one_node = (facts.iter()).all(|fact| fact.source.node == facts[0].source.node);
    let mut origins = BTreeSet::new();
    sorted
        .into_iter()
        .filter(|fact| origins.insert((fact.source.node, has_one_node.then_some(fact.source.log))))
        .take(if has_one_node {
            MAX_PROVEN_FACTS
        } else {
            SAMPLE_NODES
        })
        .cloned()
        .collect()
}

pub struct Proving {
    pub rule: Arc<Rule>,
    pub witness: Witness,
    pub timing: Timing,
    pub proof: Proof,
    /// Whether the search for `witness` took gaps into account.
    pub has_avoided_gaps: bool,
    /// The answer to the request for copies, once that has arrived.
    pub copy_check: CopyCheck,
    /// This node's whole wait by rank.
    pub rank_wait_ms: i64,
    /// The part of that wait which follows the last proof.
    pub turn_delay_ms: i64,
    /// The part that follows only proofs which took over [`RANK_WAIT_MS`], since all ranks may have awaited one link.
    slow_turn_delay_ms: i64,
    /// The search for the entries that `witness` counts twice, while it is unfinished.
    pub surplus_search: Option<Box<SurplusSearch>>,
    /// What the holders have reported of the entries that reached them late, or at an unknown time.
    pub delays_seconds: BTreeMap<Position, Option<u32>>,
    unproven: BTreeSet<Fact>,
    /// The sites that have not answered, with the request sent to each.
    requests: BTreeMap<SiteId, Option<ProofHandle>>,
    /// When this attempt began, or was last resumed.
    started_ms: i64,
    /// Before this time no request is overdue.
    deadline_ms: i64,
    revocations_hash: u64,
}

impl Proving {
    pub fn new(rule: Arc<Rule>, witness: Witness, timing: Timing, context: &Context) -> Self {
        let facts = select_proven_facts(&witness.facts);
        Proving {
            rule,
            witness,
            timing,
            proof: Proof::default(),
            requests: facts
                .iter()
                .map(|fact| (SiteId(fact.source.site), None))
                .collect(),
            unproven: facts.into_iter().collect(),
            has_avoided_gaps: false,
            copy_check: CopyCheck::default(),
            rank_wait_ms: 0,
            turn_delay_ms: 0,
            slow_turn_delay_ms: 0,
            surplus_search: None,
            delays_seconds: BTreeMap::new(),
            started_ms: context.clock_ms,
            deadline_ms: context.clock_ms + PROGRESS_TIMEOUT_MS,
            revocations_hash: compute_hash(&context.logs.trust.revocations),
        }
    }

    /// Moves a wait by rank of `wait_ms` before the requests.
    pub fn postpone_requests(&mut self, wait_ms: i64) {
        self.started_ms += wait_ms;
        self.deadline_ms = self.started_ms;
        self.slow_turn_delay_ms = wait_ms.min(self.rank_wait_ms / 2);
    }

    pub fn is_finished(&self) -> bool {
        self.unproven.is_empty()
    }

    pub fn has_open_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn has_sent_requests(&self) -> bool {
        self.iter_request_ids().next().is_some()
    }

    /// Whether all of the witness still counts. The view or a revocation may have changed that.
    pub fn is_visible(&self, context: &Context, tier: Tier) -> bool {
        let mask = build_mask(context, tier);
        self.revocations_hash == compute_hash(&context.logs.trust.revocations)
            && (self.witness.facts.iter()).all(|fact| {
                mask.is_visible(&fact.source)
                    && !context.logs.is_invalid_or_revoked(fact.source.into())
            })
    }

    pub fn iter_request_ids(&self) -> impl Iterator<Item = u64> {
        self.requests.values().flatten().map(|handle| handle.id)
    }

    /// Returns when the candidate must be looked at next.
    pub fn get_due_ms(&self, clock_ms: i64) -> i64 {
        match (self.is_finished(), self.requests.is_empty()) {
            (true, _) => {
                let is_slow = clock_ms - self.started_ms > RANK_WAIT_MS;
                clock_ms + self.turn_delay_ms + i64::from(is_slow) * self.slow_turn_delay_ms
            }
            (false, true) => clock_ms,
            (false, false) => self.deadline_ms,
        }
    }

    /// Returns the site that was sent `request`, if that is unanswered.
    fn find_asked_site(&self, request: (u64, ConnectionId)) -> Option<SiteId> {
        self.requests.iter().find_map(|(site, handle)| {
            let handle = handle.as_ref()?;
            ((handle.id, handle.connection) == request).then_some(*site)
        })
    }

    fn iter_overdue_times(
        &self,
        context: &Context,
        ring: &RingOwner,
    ) -> impl Iterator<Item = (SiteId, i64)> {
        self.requests.iter().map(|(site, handle)| {
            let overdue_ms = match handle {
                Some(handle) => {
                    (ring.proof_requests).find_overdue_ms(&context.links, handle, self.started_ms)
                }
                None => self.started_ms + PROGRESS_TIMEOUT_MS,
            };
            (*site, overdue_ms)
        })
    }

    /// Follows the progress of the holders. Returns whether proofs are awaited, and none is overdue.
    pub fn extend_deadline(&mut self, context: &Context, ring: &RingOwner) -> bool {
        let overdue_times = self.iter_overdue_times(context, ring);
        self.deadline_ms = (overdue_times.map(|(_, ms)| ms).min()).unwrap_or(context.clock_ms);
        self.deadline_ms > context.clock_ms
    }

    /// Excludes what could not be proven from the candidate's next witness. If that is the same, it
    /// continues with the requests that have been sent.
    pub(super) fn record_failure(
        self,
        context: &Context,
        ring: &RingOwner,
        attempts: &mut Attempts,
    ) {
        // An entry may be surplus only because of one that is now unproven.
        attempts.surplus = Default::default();
        attempts.attempted_ms = self.started_ms;
        let sources = self.unproven.iter().map(|fact| fact.source);
        let refused = Vec::from_iter(
            sources.filter(|source| !self.requests.contains_key(&SiteId(source.site))),
        );
        let overdue_times = self.iter_overdue_times(context, ring);
        (attempts.unproven_sites).extend(
            overdue_times.filter_map(|(site, ms)| (ms <= context.clock_ms).then_some(site)),
        );
        let mut handles = self.requests.values().flatten();
        if refused.is_empty() && handles.any(|handle| ring.proof_requests.is_sent(handle)) {
            attempts.overdue_proving = Some(Box::new(self));
        }
        attempts.unproven_sources.extend(refused);
    }

    /// Takes over the requests and the proofs of an overdue attempt with the same witness.
    pub(super) fn resume_attempt(&mut self, attempts: &mut Attempts) {
        if let Some(former) = attempts.overdue_proving.take()
            && (&former.witness, &former.rule) == (&self.witness, &self.rule)
            && former.revocations_hash == self.revocations_hash
        {
            (self.proof, self.delays_seconds) = (former.proof, former.delays_seconds);
            (self.unproven, self.requests) = (former.unproven, former.requests);
        }
    }
}

/// Returns the link to the feed server of `site`, unless `handle` is a pending request on it.
pub(super) fn find_unasked_link(
    ring: &RingOwner,
    site: SiteId,
    handle: Option<&ProofHandle>,
) -> Option<ConnectionId> {
    ring.get_feed_link(site).filter(|connection| {
        handle.is_none_or(|handle| {
            handle.connection != *connection || !ring.proof_requests.is_pending(handle)
        })
    })
}

/// Proves from local logs, or asks each site's current feed server if it has not been asked.
pub(super) fn request_proofs(
    context: &mut Context,
    replicas: &mut Replicas,
    ring: &mut RingOwner,
    tier: Tier,
    proving: &mut Proving,
) {
    for site in Vec::from_iter(proving.requests.keys().copied()) {
        let positions = (proving.unproven.iter())
            .filter(|fact| fact.source.site == site.0)
            .map(|fact| Position::from(fact.source));
        if tier == Tier::Site {
            let proof = context.logs.build_proof(Vec::from_iter(positions));
            apply_proof(context, replicas, ring, tier, proving, site, proof);
        } else if let Some(connection) =
            find_unasked_link(ring, site, proving.requests[&site].as_ref())
        {
            let flow = (ProofPurpose::Witness, proving.rule.id(), site);
            let handle =
                (ring.proof_requests).request_proof(context, connection, flow, positions.collect());
            proving.requests.insert(site, Some(handle));
        }
    }
}

fn apply_proof(
    context: &mut Context,
    replicas: &mut Replicas,
    ring: &mut RingOwner,
    tier: Tier,
    proving: &mut Proving,
    site: SiteId,
    proof: Proof,
) {
    proving.requests.remove(&site);
    let requested: BTreeSet<_> = (proving.unproven.iter().map(|fact| fact.source))
        .filter(|source| source.site == site.0)
        .collect();
    let answered: BTreeSet<_> = proof
        .iter_event_times()
        .map(|(position, _)| position.into())
        .collect();
    let facts = (proof.chunks.len() <= requested.len() && answered.is_subset(&requested))
        .then(|| proof.verify(&mut context.logs.trust, &proving.rule));
    let Some(mut facts) = facts.flatten() else {
        return context.count_drop("proof_false");
    };
    if tier == Tier::Ring && facts.iter().any(|proven| proven.is_revoked) {
        ring.record_revoked_fact();
    }
    facts.retain(|proven| !proven.is_revoked);
    for proven in &facts {
        proving.unproven.remove(&proven.fact);
    }
    // One entry may have several true facts, so only those that remain are refuted.
    let is_rule_current = context.rules.get_rule(proving.rule.id()) == Some(&proving.rule);
    for refuted in proving
        .unproven
        .iter()
        .filter(|fact| answered.contains(&fact.source))
    {
        if let Some(engine) = get_engine(context, replicas, ring, tier).filter(|_| is_rule_current)
        {
            engine.retract_fact(refuted);
            for proven in facts
                .iter()
                .filter(|proven| proven.fact.source == refuted.source)
            {
                engine.insert(proven.fact.clone());
            }
        }
        context.count_drop("fact_retracted");
    }
    proving.proof.merge(proof);
}

impl Decider {
    /// Repeats the requests whose server has been replaced.
    pub fn redirect_proof_requests(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
    ) {
        let is_stale = |(site, handle): (&SiteId, &Option<ProofHandle>)| {
            find_unasked_link(ring, *site, handle.as_ref()).is_some()
        };
        let clock_ms = context.clock_ms;
        for key in self.find_proving(|proving| {
            proving.started_ms <= clock_ms && proving.requests.iter().any(is_stale)
        }) {
            self.update_proving(key, context.clock_ms, |proving| {
                request_proofs(context, replicas, ring, Tier::Ring, proving)
            });
        }
    }

    /// Applies `update` to the present or the overdue attempt of a candidate, and schedules its next step.
    fn update_proving(
        &mut self,
        key: CandidateKey,
        clock_ms: i64,
        update: impl FnOnce(&mut Proving),
    ) {
        let Some(mut candidate) = self.take_candidate(&key) else {
            return;
        };
        let (mut state, mut due_ms) = (std::mem::take(&mut candidate.state), candidate.due_ms);
        if let State::Proving(proving) = &mut state {
            update(proving);
            due_ms = Some(proving.get_due_ms(clock_ms));
        } else if let Some(attempts) = &mut candidate.attempts
            && let Some(proving) = &mut attempts.overdue_proving
        {
            update(proving);
            (attempts.unproven_sites).retain(|site| proving.requests.contains_key(site));
            // It goes before the queue of its rule, so that few candidates hold such proofs.
            if matches!(
                state,
                State::Queued | State::Waiting(WaitReason::ProofRetry)
            ) {
                (state, due_ms) = (State::Queued, Some(candidate.created_ms));
            }
        }
        self.put_candidate(key, candidate, (state, due_ms));
    }

    /// Returns the candidate that has sent `request`, its attempt, and the site that was asked.
    fn find_requester(
        &mut self,
        request: (u64, ConnectionId),
    ) -> Option<(&CandidateKey, &mut Proving, SiteId)> {
        let key = self.requests.get(&request.0)?;
        let candidate = self.candidates.get_mut(key)?;
        let proving = match &mut candidate.state {
            State::Proving(proving) => proving,
            _ => candidate.attempts.as_mut()?.overdue_proving.as_mut()?,
        };
        let site = proving.find_asked_site(request)?;
        Some((key, proving, site))
    }

    pub fn handle_proof_delays(
        &mut self,
        request: (u64, ConnectionId),
        mut delays_seconds: Vec<(Position, Option<u32>)>,
    ) {
        if let Some((_, proving, site)) = self.find_requester(request) {
            delays_seconds.retain(|(position, _)| {
                position.log.site == site
                    && (proving.unproven.iter()).any(|fact| fact.source == (*position).into())
            });
            proving.delays_seconds.extend(delays_seconds);
        }
    }

    pub fn handle_proof(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        connection: ConnectionId,
        id: u64,
        proof: Proof,
    ) {
        (ring.proof_requests).handle_answer(&mut context.links, (id, connection), &proof);
        if let Some((key, _, site)) = self.find_requester((id, connection)) {
            let key = key.clone();
            (self.standbys.progress_ms).insert(key.1.key.rule, context.clock_ms);
            self.update_proving(key, context.clock_ms, |proving| {
                apply_proof(context, replicas, ring, Tier::Ring, proving, site, proof)
            });
        } else if !(self.pack_requests).handle_proof(context, connection, id, &proof) {
            self.handle_audit_proof(context, connection, id, &proof);
        }
    }
}
