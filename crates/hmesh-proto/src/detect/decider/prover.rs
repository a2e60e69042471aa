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
use crate::context::Context;
use crate::detect::proof_server::HEAD_WAIT_MS;
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::fleet::ring::RingOwner;
use crate::log::{Position, Proof};
use crate::wire::{Message, ProofQuery};

const SAMPLE_NODES: usize = 4;
/// About 30 s, after which other evidence may give a witness sooner.
const MAX_REPEAT_COUNT: u8 = 10;
pub(super) const PROOF_TIMEOUT_MS: i64 = HEAD_WAIT_MS + 500;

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
    /// The search for the entries that `witness` counts twice, while it is unfinished.
    pub surplus_search: Option<Box<SurplusSearch>>,
    /// What the holders have reported of the entries that reached them late, or at an unknown time.
    pub delays_seconds: BTreeMap<Position, Option<u32>>,
    unproven: BTreeSet<Fact>,
    /// The sites that have not answered, with the request sent to each.
    requests: BTreeMap<SiteId, Option<(u64, ConnectionId)>>,
    deadline_ms: i64,
    repeat_count: u8,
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
            surplus_search: None,
            delays_seconds: BTreeMap::new(),
            deadline_ms: context.clock_ms + PROOF_TIMEOUT_MS,
            repeat_count: 0,
            revocations_hash: compute_hash(&context.logs.trust.revocations),
        }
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
        self.requests.values().flatten().map(|(id, _)| *id)
    }

    /// Returns when the candidate must be looked at next.
    pub fn get_due_ms(&self, clock_ms: i64) -> i64 {
        match (self.is_finished(), self.requests.is_empty()) {
            (true, _) => clock_ms + self.turn_delay_ms,
            (false, true) => clock_ms,
            (false, false) => self.deadline_ms,
        }
    }

    /// Whether the open requests are for facts that may still wait on their vessels. Hundreds of
    /// candidates wait for those chunks at once, and finding each witness again would saturate the owner.
    pub fn awaits_backlog(&self, ring: &RingOwner) -> bool {
        self.has_open_requests()
            && self.repeat_count < MAX_REPEAT_COUNT
            && self.unproven.iter().all(|fact| {
                let site = SiteId(fact.source.site);
                self.requests.contains_key(&site)
                    && ring.check_summaries(|owner| owner.has_preview(site))
            })
    }

    /// Makes the next [`request_proofs`] repeat the open requests.
    pub fn reset_requests(&mut self, clock_ms: i64) {
        self.requests
            .values_mut()
            .for_each(|request| *request = None);
        self.deadline_ms = clock_ms + PROOF_TIMEOUT_MS;
        self.repeat_count += 1;
    }

    /// Excludes what could not be proven from the candidate's next witness.
    pub(super) fn record_failure(self, attempts: &mut Attempts) {
        // An entry may be surplus only because of one that is now unproven.
        attempts.surplus = Default::default();
        attempts.attempted_ms = self.deadline_ms - PROOF_TIMEOUT_MS;
        let sources = self.unproven.into_iter().map(|fact| fact.source);
        attempts
            .unproven_sources
            .extend(sources.filter(|source| !self.requests.contains_key(&SiteId(source.site))));
        attempts.unproven_sites.extend(self.requests.into_keys());
    }
}

/// Proves from local logs, or asks each site's current feed server if it has not been asked.
pub(super) fn request_proofs(
    context: &mut Context,
    replicas: &mut Replicas,
    ring: &mut RingOwner,
    tier: Tier,
    proving: &mut Proving,
) {
    for (site, request) in proving.requests.clone() {
        let sources = proving
            .unproven
            .iter()
            .map(|fact| fact.source)
            .filter(|source| source.site == site.0);
        let positions: Vec<Position> = sources.map(Position::from).collect();
        if tier == Tier::Site {
            let proof = context.logs.build_proof(positions);
            apply_proof(context, replicas, ring, tier, proving, site, proof);
        } else if let Some(connection) = ring.get_feed_link(site)
            && request.is_none_or(|(_, asked)| asked != connection)
        {
            let query = ProofQuery::Positions(positions);
            let id = context.allocate_id();
            proving.requests.insert(site, Some((id, connection)));
            context
                .links
                .send(connection, Message::RequestProof { id, site, query });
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
        let is_stale = |(site, request): (&SiteId, &Option<(u64, ConnectionId)>)| {
            ring.get_feed_link(*site)
                .is_some_and(|connection| request.is_none_or(|(_, asked)| asked != connection))
        };
        for key in self.find_proving(|proving| proving.requests.iter().any(is_stale)) {
            self.update_proving(key, context.clock_ms, |proving| {
                request_proofs(context, replicas, ring, Tier::Ring, proving)
            });
        }
    }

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
        }
        self.put_candidate(key, candidate, (state, due_ms));
    }

    pub fn handle_proof_delays(
        &mut self,
        request: (u64, ConnectionId),
        mut delays_seconds: Vec<(Position, Option<u32>)>,
    ) {
        let candidate =
            (self.requests.get(&request.0)).and_then(|key| self.candidates.get_mut(key));
        if let Some(State::Proving(proving)) = candidate.map(|candidate| &mut candidate.state) {
            delays_seconds.retain(|(position, _)| {
                proving.requests.get(&position.log.site) == Some(&Some(request))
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
        let find_site = |proving: &Proving| {
            proving
                .requests
                .iter()
                .find(|(_, request)| **request == Some((id, connection)))
                .map(|(site, _)| *site)
        };
        if let Some(key) = self.requests.get(&id).cloned().filter(|key| {
            matches!(&self.candidates[key].state, State::Proving(proving) if find_site(proving).is_some())
        }) {
            self.update_proving(key, context.clock_ms, |proving| {
                if let Some(site) = find_site(proving) {
                    apply_proof(context, replicas, ring, Tier::Ring, proving, site, proof);
                }
            });
        } else if !(self.pack_requests).handle_proof(context, connection, id, &proof) {
            self.handle_audit_proof(context, connection, id, &proof);
        }
    }
}
