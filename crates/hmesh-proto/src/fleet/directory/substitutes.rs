//! The nodes that this process uses in place of the servers of a shore site that it cannot dial.
//!
//! A site chooses its servers among the nodes that any outsider has dialled, and firewalls or routes may
//! differ between outsiders. So each dialler verifies the choice for itself. A *substitute* is another node
//! of the site that it has reached. That node holds the site's logs while the dialler renews its request.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hmesh_api::ConnectionId;
use hmesh_identity::{NodeId, SiteId};

use super::{LIKELY_SEEDS, Site, is_shore_node};
use crate::link::{LinkKind, Links, is_dialled};
use crate::placement::{REPLICA_COUNT, compute_role_key};
use crate::wire::Message;

/// The interval between the requests to a substitute.
const REQUEST_INTERVAL_MS: i64 = 3000;
/// A node is a substitute for this long after a request.
pub const SUBSTITUTE_LEASE_MS: i64 = 3 * REQUEST_INTERVAL_MS;
/// The interval between the dials of an unreachable server, and of the candidates while too few have answered.
const REDIAL_INTERVAL_MS: i64 = 15_000;
/// The time in which all candidates can answer, so that diallers choose the same ones.
const SELECTION_DELAY_MS: i64 = 400;
/// The number of members, from the start of the role order, that are dialled as candidates besides the seeds.
const CANDIDATE_COUNT: usize = 8;

#[derive(Default)]
pub struct Substitutes {
    /// The announced servers whose dial has timed out while other nodes of the site answered.
    unreachable_servers: BTreeSet<SocketAddr>,
    /// The substitutes in use, each with the link that this process has dialled.
    nodes: Vec<(NodeId, SocketAddr, ConnectionId)>,
    /// The first members in role order, which are the likeliest to hold the site's logs already.
    first_members: Vec<SocketAddr>,
    /// Since when the site has been live without interruption.
    live_since_ms: Option<i64>,
    /// The number of substitutes that were missing after the last reconciliation.
    missing_count: usize,
    next_redial_ms: i64,
    next_request_ms: i64,
    selection_ms: i64,
}

impl Substitutes {
    /// Records the `contacts` of a `ServerList`, which are in reverse role order.
    pub fn record_members(&mut self, contacts: &[SocketAddr]) {
        if !contacts.is_empty() {
            self.first_members = (contacts.iter().rev().take(CANDIDATE_COUNT).copied()).collect();
        }
    }

    /// Updates `unreachable_servers`. A dial counts only if the site was live before it began and has been
    /// heard since it timed out, so that neither a network partition nor its heal replaces a server.
    fn review_servers(&mut self, links: &Links, id: SiteId, site: &Site) {
        let dial_timeout_ms = LinkKind::Shore.get_dial_timeout_ms();
        let has_timed_out = |address: &SocketAddr| {
            let failure = links.dial_failures.get(address);
            (failure.zip(self.live_since_ms)).is_some_and(|(failure, live_since_ms)| {
                !failure.is_refused
                    && failure.last_ms - dial_timeout_ms >= live_since_ms
                    && !links
                        .find_links(|link, peer| {
                            peer.site == id && link.last_received_ms > failure.last_ms
                        })
                        .is_empty()
            })
        };
        self.unreachable_servers = (site.servers.iter().map(|(_, address)| *address))
            .filter(|address| links.find_dialled(*address).is_none())
            .filter(|address| self.unreachable_servers.contains(address) || has_timed_out(address))
            .collect();
    }

    /// Adds up to `count` substitutes from the established links to `site`.
    fn select_nodes(&mut self, links: &Links, id: SiteId, site: &Site, count: usize) {
        let connections = links.find_links(|link, peer| {
            peer.site == id
                && is_shore_node(peer)
                && link.peer_reach.is_some()
                && !link.is_peer_exhausted
                && (site.has_minority_servers || !link.is_peer_in_minority())
        });
        let mut candidates: Vec<_> = (connections.into_iter().filter(|link| is_dialled(*link)))
            .filter_map(|connection| {
                let node = links.get_peer(connection)?.node;
                Some((node, links.get(connection)?.address, connection))
            })
            .filter(|(node, ..)| !site.servers.iter().any(|(server, _)| server == node))
            .filter(|(node, ..)| !self.nodes.iter().any(|(used, ..)| used == node))
            .collect();
        candidates.sort_by_key(|(node, ..)| compute_role_key(*node));
        candidates.dedup_by_key(|(node, ..)| *node);
        self.nodes.extend(candidates.into_iter().take(count));
    }

    fn reconcile_nodes(&mut self, links: &mut Links, id: SiteId, site: &Site) {
        let clock_ms = links.clock_ms;
        let reachable_count = site.servers.len() - self.unreachable_servers.len();
        let required_count =
            (REPLICA_COUNT.min(site.servers.len())).saturating_sub(reachable_count);
        self.nodes.retain(|(node, _, connection)| {
            links.get(*connection).is_some()
                && !site.servers.iter().any(|(server, _)| server == node)
        });
        self.nodes.truncate(required_count);
        let missing_count = required_count - self.nodes.len();
        let is_dial_due = missing_count > self.missing_count || clock_ms >= self.next_redial_ms;
        if is_dial_due && self.live_since_ms.is_some() && !self.unreachable_servers.is_empty() {
            self.next_redial_ms = clock_ms + REDIAL_INTERVAL_MS;
            self.selection_ms = clock_ms + SELECTION_DELAY_MS;
            let candidates = (self.first_members.iter())
                .chain(site.seeds.iter().take(LIKELY_SEEDS))
                .filter(|_| missing_count > 0);
            for address in candidates.chain(&self.unreachable_servers) {
                links.require_link(*address, LinkKind::Shore);
            }
        }
        if missing_count > 0 && clock_ms >= self.selection_ms {
            self.select_nodes(links, id, site, missing_count);
        }
        self.missing_count = required_count - self.nodes.len();
        let is_request_due = self.missing_count < missing_count || clock_ms >= self.next_request_ms;
        if is_request_due {
            self.next_request_ms = clock_ms + REQUEST_INTERVAL_MS;
        }
        for (.., connection) in &self.nodes {
            links.keep_link(*connection);
            if is_request_due {
                links.send(*connection, Message::RequestSubstitute);
            }
        }
    }
}

impl Site {
    /// Iterates over the announced servers that this process is not known to be unable to dial, and
    /// the substitutes for the others.
    pub fn iter_usable_servers(&self) -> impl Iterator<Item = (NodeId, SocketAddr)> {
        let substitutes = &self.substitutes;
        (self.servers.iter().copied())
            .filter(|(_, address)| !substitutes.unreachable_servers.contains(address))
            .chain((substitutes.nodes.iter()).map(|(node, address, _)| (*node, *address)))
    }

    /// Keeps a substitute for each unreachable server of this site, whose id is `id`, until three nodes are usable.
    pub fn reconcile_substitutes(&mut self, links: &mut Links, id: SiteId, is_live: bool) {
        let mut substitutes = std::mem::take(&mut self.substitutes);
        substitutes.live_since_ms =
            is_live.then(|| substitutes.live_since_ms.unwrap_or(links.clock_ms));
        substitutes.review_servers(links, id, self);
        substitutes.reconcile_nodes(links, id, self);
        self.substitutes = substitutes;
    }
}
