//! An owner's requests for the proofs of positions, with one [`RequestWindow`] for each link.
//!
//! A request stays open until it is answered or its link closes. Its requester may look for other
//! evidence once it is *overdue*, but does not repeat it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use hmesh_api::ConnectionId;
use hmesh_correlate::RuleId;
use hmesh_identity::SiteId;

use crate::context::Context;
use crate::link::{Links, RequestWindow};
use crate::log::{Position, Proof};
use crate::timing::{ANSWER_TIMEOUT_MS, PROGRESS_TIMEOUT_MS};
use crate::wire::{Message, ProofQuery};

/// A quarter of a link's live window, which the answers share with the facts of all rules.
const WINDOW_BYTES: usize = 128 << 10;
/// The approximate size of a certificate, and of a chunk's head with its Merkle path.
const CERTIFICATE_BYTES: usize = 160;
const CHUNK_BYTES: usize = 160;
const INITIAL_POSITION_BYTES: usize = 128;
/// A holder answers in order, except that it awaits heads and chunks for less than [`ANSWER_TIMEOUT_MS`].
/// So it has dropped a request if it answers one that was sent this much later, as release 0.3.3 does.
const MAX_REORDERING_MS: i64 = 2 * ANSWER_TIMEOUT_MS;

/// Why proofs are requested. Each purpose has its own share of a window.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProofPurpose {
    Witness,
    PackDates,
    Audit,
}

type FlowKey = (ProofPurpose, RuleId, SiteId);

/// Dropping this withdraws its request, unless that has been sent.
pub struct ProofHandle {
    pub id: u64,
    pub connection: ConnectionId,
    _reference: Arc<()>,
}

struct Request {
    site: SiteId,
    /// Empty once it is sent.
    positions: Vec<Position>,
    position_count: usize,
    handle: Weak<()>,
}

struct LinkRequests {
    window: RequestWindow<FlowKey>,
    requests: BTreeMap<u64, Request>,
    /// A moving average of the size of the answers, for each requested position.
    position_bytes: usize,
}

impl LinkRequests {
    fn remove_request(&mut self, id: u64) -> Option<Request> {
        self.window.remove_request(id);
        self.requests.remove(&id)
    }

    fn send_requests(&mut self, links: &mut Links, connection: ConnectionId) {
        while let Some(id) = self.window.find_ready_request() {
            let request = self.requests.get_mut(&id);
            let Some(request) = request.filter(|request| request.handle.strong_count() > 0) else {
                self.remove_request(id);
                continue;
            };
            let byte_count = CHUNK_BYTES + request.position_count * self.position_bytes;
            self.window.open_request(id, byte_count, links.clock_ms);
            let query = ProofQuery::Positions(std::mem::take(&mut request.positions));
            let site = request.site;
            links.send(connection, Message::RequestProof { id, site, query });
        }
    }
}

#[derive(Default)]
pub struct ProofRequests(BTreeMap<ConnectionId, LinkRequests>);

impl ProofRequests {
    /// Asks the holder on `connection` to prove `positions`, as soon as the link's window has room.
    pub fn request_proof(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        flow @ (_, _, site): FlowKey,
        positions: Vec<Position>,
    ) -> ProofHandle {
        let (id, reference) = (context.allocate_id(), Arc::new(()));
        let link = self.0.entry(connection).or_insert_with(|| LinkRequests {
            window: RequestWindow::new(WINDOW_BYTES),
            requests: BTreeMap::new(),
            position_bytes: INITIAL_POSITION_BYTES,
        });
        let request = Request {
            site,
            position_count: positions.len(),
            positions,
            handle: Arc::downgrade(&reference),
        };
        link.requests.insert(id, request);
        link.window.queue_request(flow, id);
        link.send_requests(&mut context.links, connection);
        ProofHandle {
            id,
            connection,
            _reference: reference,
        }
    }

    /// Frees the slot of the request `id`, which `proof` answers.
    pub fn handle_answer(
        &mut self,
        links: &mut Links,
        (id, connection): (u64, ConnectionId),
        proof: &Proof,
    ) -> Option<()> {
        let link = self.0.get_mut(&connection)?;
        let sent_ms = link.window.get_sent_ms(id)?;
        let position_count = link.remove_request(id)?.position_count.max(1);
        let byte_count = proof.count_entry_bytes()
            + proof.chunks.len() * CHUNK_BYTES
            + proof.certificates.len() * CERTIFICATE_BYTES;
        link.position_bytes = (7 * link.position_bytes + byte_count / position_count) / 8;
        let dropped = (link.window.iter_first_open())
            .filter(|(_, earlier_ms)| sent_ms - earlier_ms > MAX_REORDERING_MS);
        for (id, _) in Vec::from_iter(dropped) {
            link.remove_request(id);
        }
        link.send_requests(links, connection);
        Some(())
    }

    /// Whether the request of `handle` may still be answered.
    pub fn is_pending(&self, handle: &ProofHandle) -> bool {
        (self.0.get(&handle.connection)).is_some_and(|link| link.requests.contains_key(&handle.id))
    }

    pub fn is_sent(&self, handle: &ProofHandle) -> bool {
        (self.0.get(&handle.connection))
            .is_some_and(|link| link.window.get_sent_ms(handle.id).is_some())
    }

    /// Returns when a request that has been awaited since `since_ms` is overdue, unless its holder makes
    /// further progress. Progress can be feigned, so it counts for [`ANSWER_TIMEOUT_MS`] without an answer.
    pub fn find_overdue_ms(&self, links: &Links, handle: &ProofHandle, since_ms: i64) -> i64 {
        let window = self.0.get(&handle.connection).map(|link| &link.window);
        let sent_ms = window.and_then(|window| {
            (window.get_sent_ms(handle.id)).or_else(|| window.get_first_sent_ms(handle.id))
        });
        match sent_ms {
            Some(sent_ms) => (links.find_proof_timeout_ms(handle.connection, since_ms))
                .min(sent_ms.max(since_ms) + ANSWER_TIMEOUT_MS),
            None => since_ms + PROGRESS_TIMEOUT_MS,
        }
    }

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }

    /// Forgets the withdrawn requests, and closes the links that show no progress for [`ANSWER_TIMEOUT_MS`].
    pub fn reconcile_requests(&mut self, context: &mut Context) {
        for (connection, link) in &mut self.0 {
            link.requests.retain(|id, request| {
                request.handle.strong_count() > 0
                    || link.window.get_sent_ms(*id).is_some()
                    || link.window.remove_request(*id).is_none()
            });
            link.send_requests(&mut context.links, *connection);
            let sent_ms = link.window.iter_first_open().map(|open| open.1).min();
            if sent_ms.is_some_and(|sent_ms| {
                let timeout_ms = context.links.find_proof_timeout_ms(*connection, sent_ms);
                context.clock_ms >= timeout_ms - PROGRESS_TIMEOUT_MS + ANSWER_TIMEOUT_MS
            }) {
                context.reject_link(*connection, "proofs_unanswered");
            }
        }
        (self.0).retain(|connection, _| context.links.get(*connection).is_some());
    }
}
