//! A holder's answers to the proof requests of ring owners and consoles.

pub mod pages;
mod scan;

use hmesh_api::{ConnectionId, MAX_MESSAGE_BYTES};
use hmesh_correlate::Source;
use hmesh_identity::{Role, SiteId};
use hmesh_verdict::MAX_PROVEN_FACTS;

use self::scan::{PageRequest, Scans};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::preview::PreviewRelay;
use crate::link::SubscriptionKey;
use crate::log::{ChunkId, Position, Proof};
use crate::site::replication::request_heads;
use crate::timing::SATELLITE_ROUND_TRIP_MS;
use crate::wire::{Message, Priority, ProofQuery};

pub const MAX_PAGE_FACTS: usize = 8192;
/// A page ends with the batch of facts whose entries make it this large.
pub const FULL_PAGE_BYTES: usize = 1 << 20;
const FACTS_PER_BATCH: usize = 256;
/// A holder waits this long for deferred heads: two satellite round trips and a retransmission.
pub const HEAD_WAIT_MS: i64 = 2 * SATELLITE_ROUND_TRIP_MS + 1200;
/// An unanswered request for a head serves the proofs that follow within this time.
const HEAD_REQUEST_INTERVAL_MS: i64 = 200;
const MAX_DEFERRED_PROOFS: usize = 4096;
/// The transport closes a connection that queues several times as much.
const MAX_QUEUED_PROOF_BYTES: u64 = 2 * MAX_MESSAGE_BYTES as u64;

/// A request that waits for deferred heads.
struct DeferredProof {
    connection: ConnectionId,
    id: u64,
    positions: Vec<Position>,
    /// Whether positions that are not held have been requested from a gateway.
    awaits_chunks: bool,
    /// The positions that a gateway is known to have.
    announced: Vec<Position>,
    /// The positions whose heads were requested for this proof.
    requested_heads: Vec<Position>,
    received_ms: i64,
    site: SiteId,
    /// The links that have been the source of the site's live evidence since `received_ms`.
    upstreams: Vec<ConnectionId>,
}

fn get_upstream(replicas: &Replicas, site: SiteId) -> Option<ConnectionId> {
    replicas.get_replica(&site)?.upstream
}

impl DeferredProof {
    /// Asks each new upstream for the missing heads, since a failed uplink loses its requests.
    fn repeat_head_request(&mut self, context: &mut Context, replicas: &Replicas) {
        let upstream = get_upstream(replicas, self.site);
        let Some(upstream) = upstream.filter(|link| !self.upstreams.contains(link)) else {
            return;
        };
        self.upstreams.push(upstream);
        let unsigned =
            (self.requested_heads.iter()).filter(|position| context.logs.is_unsigned(**position));
        let mut chunks = Vec::from_iter(unsigned.map(|position| position.get_chunk()));
        chunks.dedup();
        if !chunks.is_empty() {
            request_heads(context, replicas, self.site, chunks, 0);
        }
    }
}

fn send_proof(
    context: &mut Context,
    replicas: &Replicas,
    (connection, id): (ConnectionId, u64),
    positions: &[Position],
) {
    let priority = Priority::Live;
    let link = context.links.get(connection);
    if link.is_some_and(|link| !link.has_window_with_reserve(priority, MAX_QUEUED_PROOF_BYTES)) {
        // The owner repeats the request after its timeout.
        return context.count_drop("proof_request_over_limit");
    }
    let proof = context.logs.build_proof(positions.iter().copied());
    let delays_seconds = Vec::from_iter(
        (proof.iter_event_times())
            .map(|event| (event.0, replicas.get_delay_seconds(context, event)))
            .filter(|(_, delay_seconds)| *delay_seconds != Some(0)),
    );
    if !delays_seconds.is_empty() {
        (context.links).send(connection, Message::ProofDelays { id, delays_seconds });
    }
    (context.links).send(
        connection,
        Message::Proof {
            id,
            priority,
            proof,
        },
    );
}

fn can_send_page(context: &Context, connection: ConnectionId, limit: usize) -> bool {
    limit <= MAX_PAGE_FACTS
        && (context.links.get(connection)).is_some_and(|link| link.has_window(Priority::Backlog))
}

/// Sends the proof of `sources`, or of as many of the first as fill a page.
fn send_page(context: &mut Context, connection: ConnectionId, id: u64, sources: &[Source]) {
    let mut proof = Proof::default();
    for batch in sources.chunks(FACTS_PER_BATCH) {
        if proof.count_entry_bytes() < FULL_PAGE_BYTES {
            let positions = batch.iter().map(|source| (*source).into());
            proof.merge(context.logs.build_proof(positions));
        }
    }
    let priority = Priority::Backlog;
    (context.links).send(
        connection,
        Message::Proof {
            id,
            priority,
            proof,
        },
    );
}

#[derive(Default)]
pub struct ProofServer {
    scans: Scans,
    deferred_proofs: Vec<DeferredProof>,
}

impl ProofServer {
    pub fn handle_proof_request(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        previews: &PreviewRelay,
        (site, connection): SubscriptionKey,
        id: u64,
        query: ProofQuery,
    ) {
        match query {
            ProofQuery::Positions(positions) if positions.len() <= MAX_PROVEN_FACTS => {
                let mut unsigned = positions.clone();
                unsigned.retain(|position| context.logs.is_unsigned(*position));
                let awaits_chunks = previews.request_chunks(context, site, &positions);
                if unsigned.is_empty() && !awaits_chunks {
                    return send_proof(context, replicas, (connection, id), &positions);
                } else if self.deferred_proofs.len() >= MAX_DEFERRED_PROOFS {
                    return context.count_drop("proof_request_over_limit");
                }
                unsigned.retain(|position| !self.is_head_in_transit(context, position.get_chunk()));
                let mut chunks =
                    Vec::from_iter(unsigned.iter().map(|position| position.get_chunk()));
                chunks.dedup();
                if !chunks.is_empty() {
                    context.counters.head_requests += 1;
                    request_heads(context, replicas, site, chunks, 0);
                }
                self.deferred_proofs.push(DeferredProof {
                    connection,
                    id,
                    awaits_chunks,
                    announced: (positions.iter().copied())
                        .filter(|position| awaits_chunks && previews.is_announced(*position))
                        .collect(),
                    positions,
                    requested_heads: unsigned,
                    received_ms: context.clock_ms,
                    site,
                    upstreams: Vec::from_iter(get_upstream(replicas, site)),
                });
            }
            ProofQuery::Key {
                key,
                times_ms,
                end_source,
                limit,
            } if can_send_page(context, connection, limit) => {
                let engine = replicas.get_engine(&site).filter(|_| !times_ms.is_empty());
                let facts = engine
                    .map(|engine| engine.load_facts_before(&key, times_ms, end_source, limit))
                    .unwrap_or_default();
                let sources = Vec::from_iter(facts.iter().map(|fact| fact.source));
                send_page(context, connection, id, &sources);
            }
            ProofQuery::FormerKey {
                rule,
                key,
                times_ms,
                end_source,
                limit,
            } if can_send_page(context, connection, limit)
                && (context.links.get_peer(connection))
                    .is_some_and(|peer| peer.role == Role::Console) =>
            {
                let Some(rule) = context.decode_former_rule(&rule) else {
                    return send_page(context, connection, id, &[]);
                };
                let request = PageRequest {
                    connection,
                    id,
                    times_ms,
                    end_source,
                    limit,
                };
                self.scans.add_request(context, (site, rule, key), request);
            }
            _ => context.count_drop("proof_request_over_limit"),
        }
    }

    /// Reads some chunks for a [`ProofQuery::FormerKey`]. Returns whether one was waiting.
    pub fn run_scan_slice(&mut self, context: &mut Context) -> bool {
        self.scans.run_slice(context)
    }

    /// Whether a recent request for the head of `chunk` is unanswered. Its answer will cover every
    /// entry that has arrived before it.
    fn is_head_in_transit(&self, context: &Context, chunk: ChunkId) -> bool {
        (self.deferred_proofs.iter().rev())
            .take_while(|proof| context.clock_ms - proof.received_ms < HEAD_REQUEST_INTERVAL_MS)
            .flat_map(|proof| &proof.requested_heads)
            .any(|position| position.get_chunk() == chunk && context.logs.is_unsigned(*position))
    }

    /// Answers the requests whose heads have arrived or whose time is up.
    ///
    /// One whose announced chunks are still in transit gets no answer. The owner then repeats it, whereas after a
    /// partial proof it would choose other facts, and so request further chunks.
    pub fn answer_proof_requests(&mut self, context: &mut Context, replicas: &Replicas) {
        self.deferred_proofs.retain_mut(|request| {
            let mut positions = request.positions.iter().copied();
            let lacks_chunks = request.awaits_chunks
                && !(positions.clone()).all(|position| context.logs.held.contains(position));
            let is_waiting = request.received_ms + HEAD_WAIT_MS > context.clock_ms
                && (lacks_chunks || positions.any(|position| context.logs.is_unsigned(position)));
            if is_waiting {
                request.repeat_head_request(context, replicas);
            } else if (request.announced.iter())
                .all(|position| context.logs.held.contains(*position))
            {
                send_proof(
                    context,
                    replicas,
                    (request.connection, request.id),
                    &request.positions,
                );
            }
            is_waiting
        });
    }
}
