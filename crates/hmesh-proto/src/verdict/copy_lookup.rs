//! Fetches the copies of a witness's contributions ahead of the backlog that holds them.
//!
//! A decider that lacks announced evidence of its site cannot tell whether one node acknowledged all
//! of a witness. So it asks an origin of that evidence directly, because a tree neighbour may still
//! be receiving it too. After a heal, one origin holds the logs of its whole side, and one request
//! suffices. Each further round doubles the number of nodes asked.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Contribution, Fact};
use hmesh_identity::NodeId;

use super::copy_budget::count_max_units;
use super::copy_server::MAX_ANSWER_BYTES;
use crate::api::ConnectionId;
use crate::link::LinkKind;
use crate::log::{Chunk, Coverage, LogId, Piece};
use crate::mesh::Mesh;
use crate::placement::rank_nodes;
use crate::replication::get_retention_time;
use crate::trust::may_write_log;
use crate::wire::{Decoder, Message, Priority, SiteMessage};

/// A node that completes no handshake or answers no ping in this time is unreachable, so P1 lets its
/// copies be ignored.
const CONNECT_TIMEOUT_MS: i64 = 2000;
/// The same for a connected node, which refuses requests while it rebuilds its index.
const ANSWER_TIMEOUT_MS: i64 = 10_000;
/// The interval between rounds while a request is unanswered.
const ROUND_INTERVAL_MS: i64 = 500;
/// How soon a lookup notices that the backlog itself has arrived.
const POLL_INTERVAL_MS: i64 = 200;

/// A request that a node has yet to answer in full.
struct PendingRequest {
    /// The start of the timeout.
    asked_ms: i64,
    /// The established link on which a reply is due. Without one, the next round repeats the request.
    connection: Option<ConnectionId>,
}

pub struct CopyLookup {
    id: u64,
    contributions: Vec<Contribution>,
    /// The missing positions that no node has searched.
    unsearched: Coverage,
    /// This node, and those that have been sent a request.
    asked: BTreeSet<NodeId>,
    pending: BTreeMap<NodeId, PendingRequest>,
    /// Whether a request has timed out.
    is_incomplete: bool,
    started_ms: i64,
    next_round_ms: i64,
}

impl Mesh {
    /// Returns a lookup for the copies of `facts`, unless all announced evidence has arrived.
    pub(super) fn start_copy_lookup(&mut self, facts: &[Fact]) -> Option<CopyLookup> {
        self.lacks_announced_evidence().then(|| CopyLookup {
            id: self.allocate_id(),
            contributions: facts.iter().map(|fact| fact.contribution.clone()).collect(),
            unsearched: self.select_announced_evidence(),
            asked: [self.identity.node].into(),
            pending: BTreeMap::new(),
            is_incomplete: false,
            started_ms: self.clock_ms,
            next_round_ms: self.clock_ms,
        })
    }

    /// Sends the requests that are due. Returns the time of the next step, or `None` at the end.
    pub(super) fn advance_copy_lookup(&mut self, lookup: &mut CopyLookup) -> Option<i64> {
        self.logs.retain_missing(&mut lookup.unsearched);
        self.exclude_unreachable_origins(lookup);
        if lookup.unsearched.is_empty() {
            return None;
        }
        if lookup.pending.is_empty() || lookup.next_round_ms <= self.clock_ms {
            lookup.next_round_ms = self.clock_ms + ROUND_INTERVAL_MS + self.links.slack_ms;
            for node in lookup.pending.keys() {
                self.membership.check_member(*node, false);
            }
            let nodes = self.choose_lookup_peers(lookup);
            if nodes.is_empty() && lookup.pending.is_empty() {
                if !lookup.is_incomplete {
                    // No live member holds these positions.
                    self.forget_stalled_evidence(&lookup.unsearched);
                }
                return None;
            }
            let unit_count = count_max_units(&lookup.contributions, &lookup.unsearched);
            let budgets = &mut self.decider.request_budgets;
            for node in nodes {
                budgets.charge_units(node, unit_count, self.clock_ms);
                lookup.asked.insert(node);
                let request = PendingRequest {
                    asked_ms: self.clock_ms,
                    connection: None,
                };
                lookup.pending.insert(node, request);
            }
            self.send_copy_requests(lookup);
        }
        Some(self.clock_ms + POLL_INTERVAL_MS)
    }

    fn exclude_unreachable_origins(&mut self, lookup: &mut CopyLookup) {
        let has_elapsed =
            |start_ms, timeout_ms| self.clock_ms - start_ms >= timeout_ms + self.links.slack_ms;
        let (responsive, started_ms) = (&self.membership.view.order, lookup.started_ms);
        // A link without a subscription stays open for 15 s after its peer has failed.
        let is_connected = |node| {
            (self.membership.get_address(node))
                .and_then(|address| self.links.get(self.links.find_dialled(address)?))
                .is_some_and(|link| {
                    link.last_received_ms > started_ms || responsive.contains(&node)
                })
        };
        let silent_nodes = &mut self.decider.silent_nodes;
        let is_overdue = |node: &NodeId, request: &mut PendingRequest| {
            if !is_connected(*node) {
                return has_elapsed(request.asked_ms, CONNECT_TIMEOUT_MS);
            }
            let timeout_ms = if silent_nodes.is_silent(*node, self.clock_ms) {
                CONNECT_TIMEOUT_MS
            } else {
                ANSWER_TIMEOUT_MS
            };
            let has_timed_out = has_elapsed(request.asked_ms, timeout_ms);
            if has_timed_out {
                silent_nodes.record_timeout(*node, request.asked_ms, self.clock_ms);
            }
            has_timed_out
        };
        let overdue: BTreeMap<_, _> = lookup.pending.extract_if(.., is_overdue).collect();
        lookup.is_incomplete |= !overdue.is_empty();
        // Just after a heal, the view lacks nodes that are reachable.
        let may_view_lag = !has_elapsed(started_ms, CONNECT_TIMEOUT_MS);
        lookup.unsearched = (lookup.unsearched.iter())
            .filter(|(LogId { origin, .. }, _)| {
                !overdue.contains_key(origin)
                    && (may_view_lag || is_connected(*origin) || responsive.contains(origin))
            })
            .collect();
    }

    /// Prefers responsive origins, then other origins. The remaining members may hold the logs of an
    /// origin that has lost its disk. Each decider has its own order, which spreads the requests.
    fn choose_lookup_peers(&self, lookup: &CopyLookup) -> Vec<NodeId> {
        let origins: BTreeSet<_> = (lookup.unsearched.iter_logs().map(|log| log.origin)).collect();
        let responsive: BTreeSet<_> = self.membership.view.order.iter().copied().collect();
        let unasked = (origins.union(&responsive)).filter(|node| !lookup.asked.contains(node));
        let mut nodes = rank_nodes(self.identity.node.0, unasked.copied());
        nodes.sort_by_cached_key(|node| (!origins.contains(node), !responsive.contains(node)));
        nodes.truncate((lookup.asked.len() - 1).max(1));
        nodes
    }

    /// Sends each pending request unless a reply to it is due on the current link.
    fn send_copy_requests(&mut self, lookup: &mut CopyLookup) {
        for (node, pending) in &mut lookup.pending {
            let Some(address) = self.membership.get_address(*node) else {
                continue;
            };
            let connection = self.links.dial_link(address, LinkKind::Site);
            if pending.connection != Some(connection) {
                // During a handshake, the link's queue may overflow.
                pending.connection = self.links.get_peer(connection).map(|_| connection);
                let request = SiteMessage::RequestCopies {
                    id: lookup.id,
                    contributions: lookup.contributions.clone(),
                    positions: lookup.unsearched.clone(),
                };
                self.links.send(connection, Message::Site(request));
            }
        }
    }

    /// Calls `update` with the lookup `id` and the peer of `connection`, if that owes it an answer.
    fn handle_copy_reply(
        &mut self,
        connection: ConnectionId,
        id: u64,
        update: impl FnOnce(&mut Mesh, &mut CopyLookup, NodeId),
    ) {
        let Some(node) = self.links.get_peer(connection).map(|peer| peer.node) else {
            return;
        };
        self.decider.silent_nodes.record_answer(node, self.clock_ms);
        let is_awaiting =
            |lookup: &CopyLookup| lookup.id == id && lookup.pending.contains_key(&node);
        let mut keys = (self.decider)
            .find_proving(|proving| proving.copy_lookup.as_ref().is_some_and(is_awaiting));
        if let Some(key) = keys.pop() {
            self.update_proving(key, |mesh, proving| {
                if let Some(lookup) = &mut proving.copy_lookup {
                    update(mesh, lookup, node);
                }
            });
        }
    }

    pub(crate) fn handle_copy_refusal(
        &mut self,
        connection: ConnectionId,
        id: u64,
        is_over_rate: bool,
    ) {
        self.handle_copy_reply(connection, id, |mesh, lookup, node| {
            lookup.pending.entry(node).and_modify(|request| {
                request.connection = None;
                if is_over_rate && !mesh.decider.request_budgets.has_units(node, mesh.clock_ms) {
                    request.asked_ms = mesh.clock_ms;
                }
            });
        });
    }

    pub(crate) fn handle_copies(
        &mut self,
        connection: ConnectionId,
        id: u64,
        batch: &[u8],
        searched: &Coverage,
    ) {
        self.handle_copy_reply(connection, id, |mesh, lookup, node| {
            if mesh.accept_copies(connection, batch).is_none() {
                mesh.count_drop("copies_false");
            }
            lookup.unsearched.subtract(searched);
            if batch.len() < MAX_ANSWER_BYTES {
                lookup.pending.remove(&node);
            } else if let Some(request) = lookup.pending.get_mut(&node) {
                // The size limit cut the answer, so the next round asks for the remaining copies.
                request.connection = None;
            }
        });
    }

    /// Logs, indexes and relays the pieces of `batch`. Returns `None` at a malformed or forged one.
    fn accept_copies(&mut self, connection: ConnectionId, mut batch: &[u8]) -> Option<()> {
        let (mut decoder, unix_ms) = (Decoder::default(), self.unix_ms);
        while !batch.is_empty() {
            let piece = decoder
                .take_piece(&mut batch)
                .filter(|piece| self.is_signed_site_evidence(piece))?;
            let get_time = |stream, entry: &[u8]| get_retention_time(stream, entry, unix_ms);
            match self.logs.accept_piece(&piece, get_time) {
                Ok(change) if change.offsets.is_empty() && !change.has_new_head => {}
                Ok(change) => self.handle_change(&change, Some(connection), Priority::Live),
                Err(refusal) => self.count_drop(refusal.get_reason()),
            }
        }
        Some(())
    }

    /// Whether `piece` starts an evidence chunk of this node's site, and a valid head covers all of it.
    fn is_signed_site_evidence(&mut self, piece: &Piece) -> bool {
        let (log, entry_count) = (piece.chunk.log, piece.entries.count());
        let certificate = piece.certificate.as_ref();
        self.is_own_site(log.site)
            && log.stream.is_evidence()
            && piece.offset == 0
            && entry_count > 0
            && piece
                .head
                .is_some_and(|head| u64::from(head.entry_count) == entry_count)
            && certificate
                .and_then(|certificate| self.logs.trust.verify_certificate(certificate))
                .is_some_and(|origin| {
                    may_write_log(&origin, log)
                        && Chunk::from_piece(piece).verify_head(piece.chunk, &origin.public_key)
                })
    }
}
