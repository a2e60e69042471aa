//! Which node to ask for a site's logs.
//!
//! There is no fleet-wide membership. A delegate or console keeps a link to every shore site, and
//! each site announces its own delegates. Placement picks sites first and then a delegate in each,
//! so churn inside one site changes nothing in another.

use std::net::SocketAddr;

use hmesh_identity::{NodeId, Role, SiteId};

use super::is_shore_node;
use crate::api::ConnectionId;
use crate::link::{LOOPBACK, LinkKind};
use crate::mesh::Mesh;
use crate::placement::{REPLICA_COUNT, compute_rank_key, get_mirror_subject, rank_replicas};
use crate::wire::Purpose;

/// With two holders, neither can withhold a verdict from a console.
const CONSOLE_HOLDER_COUNT: usize = 2;

/// A node and its address, which is `None` for this node.
pub type Peer = (NodeId, Option<SocketAddr>);

impl Mesh {
    pub(crate) fn is_delegate(&self) -> bool {
        is_shore_node(&self.identity)
            && self
                .membership
                .view
                .get_delegates()
                .contains(&self.identity.node)
    }

    pub(crate) fn is_own_site(&self, site: SiteId) -> bool {
        self.identity.role == Role::Node && site == self.identity.site
    }

    /// Returns the delegates of a shore site in their rank order for `subject`.
    pub(crate) fn rank_delegates(&self, site: SiteId, subject: u64) -> Vec<Peer> {
        let mut delegates: Vec<Peer> = if self.is_own_site(site) {
            let delegates = self.membership.view.get_delegates().iter();
            delegates
                .map(|node| (*node, self.membership.get_address(*node)))
                .collect()
        } else {
            let delegates = self
                .directory
                .sites
                .get(&site)
                .into_iter()
                .flat_map(|site| &site.delegates);
            delegates
                .map(|(node, address)| (*node, Some(*address)))
                .collect()
        };
        delegates.sort_by_cached_key(|(node, _)| compute_rank_key(subject, node.0));
        delegates
    }

    /// Returns the mirrors of `site` in rank order. A shore site is one of its own replicas.
    pub(crate) fn find_mirrors(&self, site: SiteId) -> Vec<Peer> {
        let subject = get_mirror_subject(site);
        let hosts: Vec<SiteId> = self
            .live_shore_sites
            .iter()
            .copied()
            .filter(|host| *host != site)
            .collect();
        rank_replicas(subject, &hosts)
            .take(REPLICA_COUNT - usize::from(!self.directory.is_vessel(site)))
            .filter_map(|(host, rank)| self.rank_delegates(host, subject).get(rank).copied())
            .collect()
    }

    pub(crate) fn require_peer_link(&mut self, (node, address): Peer) -> Option<ConnectionId> {
        let Some(address) = address else {
            self.links.open_loopback(self.identity.clone());
            return Some(LOOPBACK);
        };
        let is_member = self.membership.get_address(node).is_some();
        let connection = self.links.require_link(
            address,
            if is_member {
                LinkKind::Site
            } else {
                LinkKind::Shore
            },
        )?;
        // Until the directories agree, the peer would refuse a site that it does not know.
        self.shares_directory(connection).then_some(connection)
    }

    /// Returns an established link to the best of `peers` that has one. Without any, it dials them
    /// in order, each after the one before has proved slow or down.
    pub(super) fn choose_link(&mut self, peers: Vec<Peer>) -> Option<ConnectionId> {
        let is_linked = |(_, address): &&Peer| {
            address.is_none_or(|address| self.links.find_dialled(address).is_some())
        };
        let linked: Vec<Peer> = peers.iter().filter(is_linked).copied().collect();
        if let Some(connection) = linked
            .into_iter()
            .find_map(|peer| self.require_peer_link(peer))
        {
            return Some(connection);
        }
        for peer in peers.into_iter().take(REPLICA_COUNT) {
            self.require_peer_link(peer);
            if peer
                .1
                .is_some_and(|address| self.links.is_dial_recent(address))
            {
                break;
            }
        }
        None
    }

    /// Whether the peer on `connection` is one that [`Mesh::require_holder`] chooses from.
    pub(crate) fn is_current_holder(&self, site: SiteId, connection: ConnectionId) -> bool {
        let peer = self.links.get_peer(connection);
        peer.is_some_and(|peer| {
            self.rank_holders(site)
                .iter()
                .any(|(node, _)| *node == peer.node)
        })
    }

    /// Returns a link to a node that holds the logs of `site`. Each asker ranks the holders
    /// differently, so the owners of one partition rarely share a server.
    pub(crate) fn require_holder(&mut self, site: SiteId) -> Option<ConnectionId> {
        self.choose_link(self.rank_holders(site))
    }

    fn rank_holders(&self, site: SiteId) -> Vec<Peer> {
        let subject = self.identity.node.0;
        let mut holders = if self.is_own_site(site) {
            vec![(self.identity.node, None)]
        } else if self.live_shore_sites.contains(&site) {
            self.rank_delegates(site, subject)
        } else {
            self.find_mirrors(site)
        };
        holders
            .sort_by_key(|(node, address)| (address.is_some(), compute_rank_key(subject, node.0)));
        holders
    }

    /// Subscribes a console to the verdicts of every site.
    pub(crate) fn reconcile_console(&mut self) {
        for site in self.directory.list_sites() {
            let mut holders = self.rank_holders(site);
            for _ in 0..CONSOLE_HOLDER_COUNT {
                let Some(connection) = self.choose_link(holders.clone()) else {
                    break;
                };
                self.require_subscription((site, connection), Purpose::Verdicts);
                let chosen = self.links.get(connection).map(|link| link.address);
                holders.retain(|(_, address)| *address != chosen);
            }
        }
    }
}
