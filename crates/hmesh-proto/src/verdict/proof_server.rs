//! A holder's answers to the proof requests of ring owners and consoles.

use hmesh_identity::SiteId;

use super::MAX_PROVEN_FACTS;
use crate::api::ConnectionId;
use crate::log::Position;
use crate::mesh::Mesh;
use crate::wire::{Message, Priority, ProofQuery};

pub const MAX_PAGE_FACTS: usize = 8192;
/// A holder waits this long for deferred heads: two satellite round trips and a retransmission.
pub const HEAD_WAIT_MS: i64 = 2600;
const MAX_DEFERRED_PROOFS: usize = 4096;

/// A request that waits for deferred heads.
pub struct DeferredProof {
    connection: ConnectionId,
    id: u64,
    positions: Vec<Position>,
    deadline_ms: i64,
}

impl Mesh {
    pub(crate) fn handle_proof_request(
        &mut self,
        connection: ConnectionId,
        id: u64,
        site: SiteId,
        query: ProofQuery,
    ) {
        let is_witness = matches!(query, ProofQuery::Witness(_));
        match query {
            ProofQuery::Positions(mut positions) | ProofQuery::Witness(mut positions)
                if positions.len() <= MAX_PROVEN_FACTS
                    && self.deferred_proofs.len() < MAX_DEFERRED_PROOFS =>
            {
                if is_witness {
                    let facts = self.read_facts_at(&positions);
                    if facts.len() == positions.len() && self.may_have_sole_source(site, &facts) {
                        positions.clear();
                    }
                }
                let unsigned = positions
                    .iter()
                    .filter(|position| self.logs.is_unsigned(**position));
                let mut chunks: Vec<_> = unsigned.map(|position| position.get_chunk()).collect();
                chunks.dedup();
                if !chunks.is_empty() {
                    self.counters.head_requests += 1;
                    self.request_heads(site, chunks, 0);
                }
                self.deferred_proofs.push(DeferredProof {
                    connection,
                    id,
                    positions,
                    deadline_ms: self.clock_ms + HEAD_WAIT_MS,
                });
            }
            ProofQuery::Key {
                key,
                times_ms,
                limit,
            } if limit <= MAX_PAGE_FACTS
                && self
                    .links
                    .get(connection)
                    .is_some_and(|link| link.has_window(Priority::Backlog)) =>
            {
                let holding = self
                    .holdings
                    .get_mut(&site)
                    .filter(|_| !times_ms.is_empty());
                let facts = holding
                    .map(|holding| holding.engine.load_facts(&key, times_ms, limit))
                    .unwrap_or_default();
                let proof = self
                    .logs
                    .build_proof(facts.iter().map(|fact| fact.source.into()));
                self.links.send(
                    connection,
                    Message::Proof {
                        id,
                        priority: Priority::Backlog,
                        proof,
                    },
                );
            }
            _ => self.count_drop("proof_request_over_limit"),
        }
    }

    /// Answers the requests whose heads have arrived or whose time is up.
    pub(crate) fn answer_proof_requests(&mut self) {
        self.deferred_proofs.retain(|request| {
            let is_waiting = request.deadline_ms > self.clock_ms
                && request
                    .positions
                    .iter()
                    .any(|position| self.logs.is_unsigned(*position));
            if !is_waiting {
                let proof = self.logs.build_proof(request.positions.iter().copied());
                self.links.send(
                    request.connection,
                    Message::Proof {
                        id: request.id,
                        priority: Priority::Live,
                        proof,
                    },
                );
            }
            is_waiting
        });
    }
}
