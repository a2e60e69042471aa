//! A holder's answers to the proof requests of ring owners and consoles.
//!
//! It queues requests, and builds a proof only when the link has room for it. Meanwhile it reports
//! progress, so that the requester neither repeats a request nor passes over this node.

mod client_queue;
pub mod pages;
mod scan;

use std::collections::{BTreeMap, VecDeque};

use hmesh_api::ConnectionId;
use hmesh_correlate::Source;
use hmesh_identity::{Role, SiteId};
use hmesh_verdict::MAX_PROVEN_FACTS;

use self::client_queue::ClientQueue;
use self::scan::{PageRequest, Scans};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::preview::PreviewRelay;
use crate::link::SubscriptionKey;
use crate::log::{ChunkId, Position, Proof};
use crate::site::replication::request_heads;
use crate::timing::{ANSWER_TIMEOUT_MS, SATELLITE_ROUND_TRIP_MS};
use crate::wire::{Message, Priority, ProofQuery};

pub const MAX_PAGE_FACTS: usize = 8192;
/// A page ends with the batch of facts whose entries make it this large.
pub const FULL_PAGE_BYTES: usize = 1 << 20;
const FACTS_PER_BATCH: usize = 256;
/// A holder waits this long for deferred heads: two satellite round trips and a retransmission.
pub const HEAD_WAIT_MS: i64 = 2 * SATELLITE_ROUND_TRIP_MS + 1200;
/// An unanswered request for a head serves the proofs that follow within this time.
const HEAD_REQUEST_INTERVAL_MS: i64 = 200;
/// Further requests that need heads or chunks start when one of these has ended.
const MAX_DEFERRED_PROOFS: usize = 4096;
/// The memory of one link's unanswered requests: many times what the windows of an owner admit.
const MAX_REQUEST_BYTES: usize = 4 << 20;
const REQUEST_OVERHEAD_BYTES: usize = 256;

/// A request that waits for deferred heads, or for chunks that are still on a vessel.
struct DeferredProof {
    connection: ConnectionId,
    id: u64,
    positions: Vec<Position>,
    /// Whether positions that are not held have been requested from a gateway.
    awaits_chunks: bool,
    /// The positions whose heads were requested for this proof.
    requested_heads: Vec<Position>,
    received_ms: i64,
    /// When the heads and chunks were last requested.
    requested_ms: i64,
    site: SiteId,
    /// The links that have been the source of the site's live evidence since `requested_ms`.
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

fn count_position_bytes(positions: &[Position]) -> usize {
    REQUEST_OVERHEAD_BYTES + size_of_val(positions)
}

fn count_query_bytes(query: &ProofQuery) -> usize {
    match query {
        ProofQuery::Positions(positions) => count_position_bytes(positions),
        ProofQuery::Key { key, .. } => REQUEST_OVERHEAD_BYTES + key.entity.len(),
        ProofQuery::FormerKey { rule, key, .. } => {
            REQUEST_OVERHEAD_BYTES + rule.len() + key.entity.len()
        }
    }
}

fn is_query_valid(context: &Context, connection: ConnectionId, query: &ProofQuery) -> bool {
    match query {
        ProofQuery::Positions(positions) => positions.len() <= MAX_PROVEN_FACTS,
        ProofQuery::Key { limit, .. } => *limit <= MAX_PAGE_FACTS,
        ProofQuery::FormerKey { limit, .. } => {
            *limit <= MAX_PAGE_FACTS
                && (context.links.get_peer(connection))
                    .is_some_and(|peer| peer.role == Role::Console)
        }
    }
}

/// Returns the messages that answer the request `id` for `positions`.
fn build_answer(
    context: &mut Context,
    replicas: &Replicas,
    id: u64,
    positions: &[Position],
) -> impl Iterator<Item = Message> + use<> {
    let proof = context.logs.build_proof(positions.iter().copied());
    let delays_seconds = Vec::from_iter(
        (proof.iter_event_times())
            .map(|event| (event.0, replicas.get_delay_seconds(context, event)))
            .filter(|(_, delay_seconds)| *delay_seconds != Some(0)),
    );
    let priority = Priority::Live;
    let delays =
        (!delays_seconds.is_empty()).then_some(Message::ProofDelays { id, delays_seconds });
    delays.into_iter().chain([Message::Proof {
        id,
        priority,
        proof,
    }])
}

/// Returns the proof of `sources`, or of as many of the first as fill a page.
fn build_page(context: &mut Context, id: u64, sources: &[Source]) -> Message {
    let mut proof = Proof::default();
    for batch in sources.chunks(FACTS_PER_BATCH) {
        if proof.count_entry_bytes() < FULL_PAGE_BYTES {
            let positions = batch.iter().map(|source| (*source).into());
            proof.merge(context.logs.build_proof(positions));
        }
    }
    let priority = Priority::Backlog;
    Message::Proof {
        id,
        priority,
        proof,
    }
}

#[derive(Default)]
pub struct ProofServer {
    scans: Scans,
    clients: BTreeMap<ConnectionId, ClientQueue>,
    deferred_proofs: Vec<DeferredProof>,
    /// The requests that wait for room in `deferred_proofs`.
    unstarted_proofs: VecDeque<DeferredProof>,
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
        context.counters.proof_requests += 1;
        let client =
            (self.clients.entry(connection)).or_insert_with(|| ClientQueue::new(context.clock_ms));
        if client.request_bytes >= MAX_REQUEST_BYTES || !is_query_valid(context, connection, &query)
        {
            return context.count_drop("proof_request_over_limit");
        }
        client.request_bytes += count_query_bytes(&query);
        let ProofQuery::Positions(positions) = query else {
            return client.pages.push_back((id, site, query));
        };
        let logs = &context.logs;
        if (positions.iter())
            .all(|position| logs.held.contains(*position) && !logs.is_unsigned(*position))
        {
            return client.proofs.push_back((id, positions));
        }
        self.unstarted_proofs.push_back(DeferredProof {
            connection,
            id,
            positions,
            awaits_chunks: false,
            requested_heads: Vec::new(),
            received_ms: context.clock_ms,
            requested_ms: context.clock_ms,
            site,
            upstreams: Vec::new(),
        });
        self.start_deferred_proofs(context, replicas, previews);
    }

    /// Requests the missing heads and chunks of the unstarted proofs for which there is room.
    fn start_deferred_proofs(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        previews: &PreviewRelay,
    ) {
        while self.deferred_proofs.len() < MAX_DEFERRED_PROOFS
            && let Some(mut request) = self.unstarted_proofs.pop_front()
        {
            let (site, mut unsigned) = (request.site, request.positions.clone());
            request.awaits_chunks = previews.request_chunks(context, site, &request.positions);
            unsigned.retain(|position| {
                context.logs.is_unsigned(*position)
                    && !self.is_head_in_transit(context, position.get_chunk())
            });
            let mut chunks = Vec::from_iter(unsigned.iter().map(|position| position.get_chunk()));
            chunks.dedup();
            if !chunks.is_empty() {
                context.counters.head_requests += 1;
                request_heads(context, replicas, site, chunks, 0);
            }
            (request.requested_heads, request.requested_ms) = (unsigned, context.clock_ms);
            request.upstreams = Vec::from_iter(get_upstream(replicas, site));
            self.deferred_proofs.push(request);
        }
    }

    /// Answers the oldest request for a page of each link that has room for it. Returns whether there was any.
    fn answer_page_requests(&mut self, context: &mut Context, replicas: &mut Replicas) -> bool {
        let mut has_answered = false;
        for (&connection, client) in &mut self.clients {
            let is_ready = |(_, _, query): &mut (u64, SiteId, ProofQuery)| {
                (context.links.get(connection))
                    .is_some_and(|link| link.has_window(Priority::Backlog))
                    && (self.scans.has_room() || !matches!(query, ProofQuery::FormerKey { .. }))
            };
            let Some((id, site, query)) = client.pages.pop_front_if(is_ready) else {
                continue;
            };
            has_answered = true;
            client.request_bytes -= count_query_bytes(&query);
            let mut sources = Vec::new();
            match query {
                ProofQuery::Key {
                    key,
                    times_ms,
                    end_source,
                    limit,
                } => {
                    let engine = replicas.get_engine(&site).filter(|_| !times_ms.is_empty());
                    let facts = engine
                        .map(|engine| engine.load_facts_before(&key, times_ms, end_source, limit));
                    sources.extend(facts.iter().flatten().map(|fact| fact.source));
                }
                ProofQuery::FormerKey {
                    rule,
                    key,
                    times_ms,
                    end_source,
                    limit,
                } => {
                    if let Some(rule) = context.decode_former_rule(&rule) {
                        let request = PageRequest {
                            connection,
                            id,
                            times_ms,
                            end_source,
                            limit,
                        };
                        client.request_bytes += REQUEST_OVERHEAD_BYTES;
                        self.scans.add_request(context, (site, rule, key), request);
                        continue;
                    }
                }
                ProofQuery::Positions(_) => {}
            }
            let page = build_page(context, id, &sources);
            client.send_answer(&mut context.links, (connection, Priority::Backlog), [page]);
        }
        has_answered
    }

    /// Reads some chunks for a [`ProofQuery::FormerKey`]. Returns whether one was waiting.
    pub fn run_scan_slice(&mut self, context: &mut Context) -> bool {
        let has_request = self.scans.has_request();
        if let Some((request, sources)) = self.scans.run_slice(context)
            && let Some(client) = self.clients.get_mut(&request.connection)
        {
            client.request_bytes -= REQUEST_OVERHEAD_BYTES;
            let page = build_page(context, request.id, &sources);
            let channel = (request.connection, Priority::Backlog);
            client.send_answer(&mut context.links, channel, [page]);
        }
        has_request
    }

    /// Whether a recent request for the head of `chunk` is unanswered. Its answer will cover every
    /// entry that has arrived before it.
    fn is_head_in_transit(&self, context: &Context, chunk: ChunkId) -> bool {
        (self.deferred_proofs.iter().rev())
            .take_while(|proof| context.clock_ms - proof.requested_ms < HEAD_REQUEST_INTERVAL_MS)
            .flat_map(|proof| &proof.requested_heads)
            .any(|position| position.get_chunk() == chunk && context.logs.is_unsigned(*position))
    }

    /// Queues the requests whose heads and chunks have arrived, or whose time is up.
    ///
    /// Announced chunks are awaited for longer, because after a partial proof the owner would choose other
    /// facts, and so request further chunks.
    fn review_deferred_proofs(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        previews: &PreviewRelay,
    ) {
        let clock_ms = context.clock_ms;
        let has_ended = |request: &mut DeferredProof| {
            let mut positions = request.positions.iter().copied();
            let lacks_chunks = request.awaits_chunks
                && !(positions.clone()).all(|position| context.logs.held.contains(position));
            let is_waiting = request.requested_ms + HEAD_WAIT_MS > clock_ms
                && (lacks_chunks || positions.any(|position| context.logs.is_unsigned(position)));
            if is_waiting {
                request.repeat_head_request(context, replicas);
            }
            !is_waiting
        };
        for request in Vec::from_iter(self.deferred_proofs.extract_if(.., has_ended)) {
            let Some(client) = self.clients.get_mut(&request.connection) else {
                continue;
            };
            let is_in_transit = |position: &Position| {
                !context.logs.held.contains(*position) && previews.is_announced(*position)
            };
            if clock_ms + HEAD_WAIT_MS < request.received_ms + ANSWER_TIMEOUT_MS
                && request.positions.iter().any(is_in_transit)
            {
                self.unstarted_proofs.push_back(request);
            } else {
                client.proofs.push_back((request.id, request.positions));
            }
        }
        self.start_deferred_proofs(context, replicas, previews);
    }

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        if self.clients.remove(&connection).is_some() {
            let is_kept = |request: &DeferredProof| request.connection != connection;
            self.deferred_proofs.retain(is_kept);
            self.unstarted_proofs.retain(is_kept);
            self.scans.remove_requests(connection);
        }
    }

    /// Answers the requests that are ready and that their links have room for. Returns whether more may be.
    pub fn answer_proof_requests(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        previews: &PreviewRelay,
    ) -> bool {
        self.review_deferred_proofs(context, replicas, previews);
        let has_answered_pages = self.answer_page_requests(context, replicas);
        self.clients.retain(|&connection, client| {
            while (context.links.get(connection)).is_some_and(|link| client.has_proof_window(link))
                && let Some((id, positions)) = client.proofs.pop_front()
            {
                client.request_bytes -= count_position_bytes(&positions);
                let answer = build_answer(context, replicas, id, &positions);
                client.send_answer(&mut context.links, (connection, Priority::Live), answer);
            }
            client.report_progress(&mut context.links, connection)
        });
        has_answered_pages
    }
}
