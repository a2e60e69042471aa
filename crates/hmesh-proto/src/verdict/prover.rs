//! Gathering the proofs of a witness.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{Fact, Rule, Witness};
use hmesh_identity::SiteId;

use super::Level;
use super::candidate::{Candidate, CandidateKey};
use super::copy_lookup::CopyLookup;
use super::proof_server::HEAD_WAIT_MS;
use crate::api::ConnectionId;
use crate::log::{Position, Proof};
use crate::mesh::Mesh;
use crate::wire::{Message, ProofQuery};

/// A decider checks the proof of every fact of a witness up to this size, in about 60 ms at most.
pub const MAX_PROVEN_FACTS: usize = 512;
const SAMPLE_NODES: usize = 4;
pub(super) const PROOF_TIMEOUT_MS: i64 = HEAD_WAIT_MS + 500;

/// Returns all `facts` if they are few; otherwise the oldest fact of a few nodes, whose
/// heads are the likeliest to have arrived.
fn select_proven_facts(facts: &[Fact]) -> Vec<Fact> {
    if facts.len() <= MAX_PROVEN_FACTS {
        return facts.to_vec();
    }
    let mut sorted: Vec<&Fact> = facts.iter().collect();
    sorted.sort_by_key(|fact| fact.contribution.time_ms);
    let mut nodes = BTreeSet::new();
    sorted
        .into_iter()
        .filter(|fact| nodes.insert(fact.source.node))
        .take(SAMPLE_NODES)
        .cloned()
        .collect()
}

pub struct Proving {
    pub rule: Arc<Rule>,
    pub witness: Witness,
    pub proof: Proof,
    /// Whether announced evidence was missing when the witness was found.
    pub is_from_partial_view: bool,
    /// Starts after the proofs and the wait by rank.
    pub copy_lookup: Option<CopyLookup>,
    /// A feed server may claim several facts for one position.
    unproven: BTreeSet<Fact>,
    /// The sites that have not answered, with the request sent to each.
    requests: BTreeMap<SiteId, Option<(u64, ConnectionId)>>,
    rank_wait_ms: i64,
    deadline_ms: i64,
}

impl Proving {
    pub fn new(rule: Arc<Rule>, witness: Witness, rank_wait_ms: i64, clock_ms: i64) -> Self {
        let facts = select_proven_facts(&witness.facts);
        Proving {
            rule,
            witness,
            proof: Proof::default(),
            is_from_partial_view: false,
            copy_lookup: None,
            requests: facts
                .iter()
                .map(|fact| (SiteId(fact.source.site), None))
                .collect(),
            unproven: facts.into_iter().collect(),
            rank_wait_ms,
            deadline_ms: clock_ms + PROOF_TIMEOUT_MS,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unproven.is_empty()
    }

    pub fn has_open_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns when the candidate must be looked at next.
    pub fn get_due_ms(&self, clock_ms: i64) -> i64 {
        match (self.is_finished(), self.requests.is_empty()) {
            (true, _) if self.copy_lookup.is_some() => clock_ms,
            (true, _) => clock_ms + self.rank_wait_ms,
            (false, true) => clock_ms,
            (false, false) => self.deadline_ms,
        }
    }

    /// Excludes what could not be proven from the candidate's next witness.
    pub fn record_failure(self, candidate: &mut Candidate) {
        candidate.attempted_ms = self.deadline_ms - PROOF_TIMEOUT_MS;
        let sources = self.unproven.into_iter().map(|fact| fact.source);
        candidate
            .unproven_sources
            .extend(sources.filter(|source| !self.requests.contains_key(&SiteId(source.site))));
        candidate.unproven_sites.extend(self.requests.into_keys());
    }
}

impl Mesh {
    /// Proves from local logs, or asks each site's current feed server if it has not been asked.
    pub(super) fn request_proofs(&mut self, level: Level, proving: &mut Proving) {
        for (site, request) in proving.requests.clone() {
            let sources = proving
                .unproven
                .iter()
                .map(|fact| fact.source)
                .filter(|source| source.site == site.0);
            let positions: Vec<Position> = sources.map(Position::from).collect();
            if level == Level::Site {
                let proof = self.logs.build_proof(positions);
                self.apply_proof(level, proving, site, proof);
            } else if let Some(connection) = self.get_feed_link(site)
                && request.is_none_or(|(_, asked)| asked != connection)
            {
                let query = if positions.len() == proving.witness.facts.len() {
                    ProofQuery::Witness(positions)
                } else {
                    ProofQuery::Positions(positions)
                };
                let id = self.allocate_id();
                proving.requests.insert(site, Some((id, connection)));
                self.links
                    .send(connection, Message::RequestProof { id, site, query });
            }
        }
    }

    /// Repeats the requests whose server has been replaced.
    pub(crate) fn redirect_proof_requests(&mut self) {
        let is_stale = |(site, request): (&SiteId, &Option<(u64, ConnectionId)>)| {
            self.get_feed_link(*site)
                .is_some_and(|connection| request.is_none_or(|(_, asked)| asked != connection))
        };
        for key in self
            .decider
            .find_proving(|proving| proving.requests.iter().any(is_stale))
        {
            self.update_proving(key, |mesh, proving| {
                mesh.request_proofs(Level::Ring, proving)
            });
        }
    }

    pub(super) fn update_proving(
        &mut self,
        key: CandidateKey,
        update: impl FnOnce(&mut Mesh, &mut Proving),
    ) {
        let Some(mut candidate) = self.decider.take_candidate(&key) else {
            return;
        };
        let due_ms = candidate.proving.as_mut().map_or(self.clock_ms, |proving| {
            update(self, proving);
            proving.get_due_ms(self.clock_ms)
        });
        self.decider.put_candidate(key, candidate, Some(due_ms));
    }

    pub(crate) fn handle_proof(&mut self, connection: ConnectionId, id: u64, proof: Proof) {
        let find_site = |proving: &Proving| {
            proving
                .requests
                .iter()
                .find(|(_, request)| **request == Some((id, connection)))
                .map(|(site, _)| *site)
        };
        if let Some(key) = self
            .decider
            .find_proving(|proving| find_site(proving).is_some())
            .pop()
        {
            self.update_proving(key, |mesh, proving| {
                if let Some(site) = find_site(proving) {
                    mesh.apply_proof(Level::Ring, proving, site, proof);
                }
            });
        } else {
            self.handle_audit_proof(connection, id, &proof);
        }
    }

    fn apply_proof(&mut self, level: Level, proving: &mut Proving, site: SiteId, proof: Proof) {
        proving.requests.remove(&site);
        let facts = (proof.chunks.len() <= proving.unproven.len())
            .then(|| proof.verify(&mut self.logs.trust))
            .flatten();
        let requested: BTreeSet<_> = (proving.unproven.iter().map(|fact| fact.source))
            .filter(|source| source.site == site.0)
            .collect();
        let Some(facts) = facts.filter(|facts| {
            facts
                .iter()
                .all(|proven| requested.contains(&proven.fact.source))
        }) else {
            return self.count_drop("proof_false");
        };
        for proven in facts {
            let source = proven.fact.source;
            if !proven.is_revoked {
                proving.unproven.remove(&proven.fact);
            }
            for refuted in proving.unproven.iter().filter(|fact| fact.source == source) {
                if let Some(engine) = self.get_engine(level) {
                    engine.retract_fact(refuted);
                    if *refuted != proven.fact {
                        engine.insert(proven.fact.clone());
                    }
                }
                self.count_drop("fact_retracted");
            }
        }
        proving.proof.merge(proof);
    }
}
