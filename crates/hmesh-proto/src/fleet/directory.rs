//! The set of sites, which only grows and spreads over every link, and each shore site's delegates.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use hmesh_identity::{MAX_NAME_BYTES, NodeId, Role, SiteId, Uplink};

use super::is_shore_node;
use crate::api::ConnectionId;
use crate::config::SiteConfig;
use crate::encoding::compute_digest;
use crate::link::{Distance, LOOPBACK};
use crate::log::FLEET_SCOPE;
use crate::mesh::Mesh;
use crate::wire::{Message, Presence};

const MAX_SITES: usize = 1024;
const MAX_CONTACTS: usize = 600;
const MAX_DELEGATES: usize = 128;
const GOSSIPED_CONTACTS: usize = 4;
const SITES_STATE: &str = "sites";

pub struct Site {
    /// `seeds` are all known addresses, the configured ones first.
    pub config: SiteConfig,
    pub delegates: Vec<(NodeId, SocketAddr)>,
    /// Since when a link to the site has failed with nothing heard from the site afterwards.
    pub doubted_ms: Option<i64>,
    pub next_search_ms: i64,
    pub search_cursor: usize,
    /// The latest report, its time, and the link that brought it.
    pub presence: Option<(Presence, i64, ConnectionId)>,
}

impl Site {
    /// Returns the next address to try, going round the delegates and then all contacts.
    pub fn take_search_address(&mut self) -> Option<SocketAddr> {
        let delegates = self.delegates.iter().map(|(_, address)| *address);
        let index = self
            .search_cursor
            .checked_rem(self.delegates.len() + self.config.seeds.len())?;
        self.search_cursor += 1;
        delegates
            .chain(self.config.seeds.iter().copied())
            .nth(index)
    }

    fn add_contacts(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let contacts = &mut self.config.seeds;
        for address in addresses.into_iter().take(MAX_CONTACTS) {
            if !contacts.contains(&address) {
                if contacts.len() >= MAX_CONTACTS {
                    contacts.remove(MAX_CONTACTS / 10);
                }
                contacts.push(address);
            }
        }
    }
}

#[derive(Default)]
pub struct Directory {
    pub sites: BTreeMap<SiteId, Site>,
    /// The `Digests` last sent on every link.
    announced_digests: (u64, u64),
    announced_delegates: Vec<NodeId>,
    stored_digest: u64,
}

impl Directory {
    pub fn add_site(&mut self, mut config: SiteConfig) {
        let id = SiteId::from_name(&config.name);
        let has_room = self.sites.len() < MAX_SITES || self.sites.contains_key(&id);
        if !has_room || id == FLEET_SCOPE || config.name.len() > MAX_NAME_BYTES {
            return;
        }
        let seeds = std::mem::take(&mut config.seeds);
        let site = self.sites.entry(id).or_insert(Site {
            config,
            delegates: Vec::new(),
            doubted_ms: None,
            next_search_ms: 0,
            search_cursor: 0,
            presence: None,
        });
        if site.config.uplink == Uplink::Terrestrial {
            site.add_contacts(seeds);
        }
    }

    pub fn is_vessel(&self, site: SiteId) -> bool {
        self.sites
            .get(&site)
            .is_some_and(|site| site.config.uplink == Uplink::Satellite)
    }

    pub fn list_sites(&self) -> Vec<SiteId> {
        self.sites.keys().copied().collect()
    }

    pub fn list_shore_sites(&self) -> Vec<SiteId> {
        self.sites
            .iter()
            .filter(|(_, site)| site.config.uplink == Uplink::Terrestrial)
            .map(|(id, _)| *id)
            .collect()
    }

    fn export_sites(&self, contact_count: usize) -> Vec<SiteConfig> {
        let export = |site: &Site| {
            let delegates = site.delegates.iter().map(|(_, address)| address);
            let seeds = delegates
                .chain(&site.config.seeds)
                .take(contact_count)
                .copied()
                .collect();
            SiteConfig {
                name: site.config.name.clone(),
                uplink: site.config.uplink,
                seeds,
            }
        };
        self.sites.values().map(export).collect()
    }
}

impl Mesh {
    pub(crate) fn load_directory(&mut self) {
        let own_site = (self.identity.role == Role::Node).then(|| SiteConfig {
            name: self.identity.site_name.clone(),
            uplink: self.identity.uplink,
            seeds: Vec::new(),
        });
        let stored: Vec<SiteConfig> = self.load_state(SITES_STATE);
        for site in own_site
            .into_iter()
            .chain(self.config.sites.clone())
            .chain(stored)
        {
            self.directory.add_site(site);
        }
    }

    pub(crate) fn store_directory(&mut self) {
        let sites = self.directory.export_sites(4 * GOSSIPED_CONTACTS);
        let digest = compute_digest(&sites);
        if std::mem::replace(&mut self.directory.stored_digest, digest) != digest {
            self.store_state(SITES_STATE, &sites);
        }
    }

    fn compute_digests(&self) -> (u64, u64) {
        (
            self.control.digest,
            compute_digest(&self.directory.list_sites()),
        )
    }

    /// Learns the peer's site from its certificate, and sends the opening messages of a link.
    pub(crate) fn greet_peer(&mut self, connection: ConnectionId) {
        let Some(link) = self.links.get(connection) else {
            return;
        };
        if let Some(peer) = link.peer.as_ref().filter(|peer| peer.role == Role::Node) {
            let seeds = Vec::from_iter((link.distance != Distance::Site).then_some(link.address));
            self.directory.add_site(SiteConfig {
                name: peer.site_name.clone(),
                uplink: peer.uplink,
                seeds,
            });
        }
        let (control, sites) = self.compute_digests();
        self.links
            .send(connection, Message::Digests { control, sites });
        self.send_delegates(connection, true);
    }

    fn send_delegates(&mut self, connection: ConnectionId, with_contacts: bool) {
        let view = &self.membership.view;
        let distance = self
            .links
            .get(connection)
            .map_or(Distance::Site, |link| link.distance);
        if distance == Distance::Site || !is_shore_node(&self.identity) || view.ready_count == 0 {
            return;
        }
        let get_address = |node: &NodeId| {
            self.membership
                .get_public_address(*node)
                .filter(|_| *node != self.identity.node)
        };
        let delegates = view
            .get_delegates()
            .iter()
            .map(|node| (*node, get_address(node)))
            .collect();
        let contact_count = match distance {
            _ if !with_contacts => 0,
            Distance::Shore => MAX_CONTACTS,
            _ => GOSSIPED_CONTACTS,
        };
        let contacts = view
            .order
            .iter()
            .rev()
            .filter_map(get_address)
            .take(contact_count)
            .collect();
        self.links.send(
            connection,
            Message::Delegates {
                delegates,
                contacts,
            },
        );
    }

    /// Tells every peer of a change in the digests or in this site's delegates.
    pub(crate) fn announce_changes(&mut self) {
        let digests = self.compute_digests();
        let has_new_digests =
            std::mem::replace(&mut self.directory.announced_digests, digests) != digests;
        let has_new_delegates =
            self.directory.announced_delegates != self.membership.view.get_delegates();
        if !has_new_digests && !has_new_delegates {
            return;
        }
        self.directory.announced_delegates = self.membership.view.get_delegates().to_vec();
        for connection in self
            .links
            .find_links(|_, _| true)
            .into_iter()
            .filter(|link| *link != LOOPBACK)
        {
            if has_new_digests {
                self.links.send(
                    connection,
                    Message::Digests {
                        control: digests.0,
                        sites: digests.1,
                    },
                );
            }
            if has_new_delegates {
                self.send_delegates(connection, false);
            }
        }
        if has_new_digests {
            self.store_directory();
        }
    }

    pub(crate) fn handle_digests(&mut self, connection: ConnectionId, control: u64, sites: u64) {
        if let Some(link) = self.links.get_mut(connection) {
            link.control_digest = Some(control);
            link.sites_digest = sites;
        }
        if sites != self.compute_digests().1 {
            self.links.send(
                connection,
                Message::Sites(self.directory.export_sites(GOSSIPED_CONTACTS)),
            );
        }
        self.request_reconciliation();
    }

    /// Whether the peer on `connection` knows the same sites as this process.
    pub(crate) fn shares_directory(&self, connection: ConnectionId) -> bool {
        self.links
            .get(connection)
            .is_some_and(|link| link.sites_digest == self.directory.announced_digests.1)
    }

    pub(crate) fn handle_delegates(
        &mut self,
        connection: ConnectionId,
        delegates: Vec<(NodeId, Option<SocketAddr>)>,
        contacts: Vec<SocketAddr>,
    ) {
        let Some(link) = self.links.get_mut(connection) else {
            return;
        };
        let peer = link.peer.as_ref().filter(|peer| is_shore_node(peer));
        let Some(site) = peer.and_then(|peer| self.directory.sites.get_mut(&peer.site)) else {
            return;
        };
        let delegates = delegates.into_iter().take(MAX_DELEGATES);
        site.delegates = delegates
            .map(|(node, address)| (node, address.unwrap_or(link.address)))
            .collect();
        link.delegates = site.delegates.clone();
        site.add_contacts(contacts);
        self.request_reconciliation();
    }

    /// Takes the delegates of `site` from a remaining link after one has failed. The failed peer may
    /// have announced its own side of a network partition, and the others announce only changes.
    pub(crate) fn restore_delegates(&mut self, site: SiteId) {
        let connections = self
            .links
            .find_links(|link, peer| peer.site == site && !link.delegates.is_empty());
        let links = connections
            .into_iter()
            .filter_map(|connection| self.links.get(connection));
        if let Some(link) = links.max_by_key(|link| link.heard_ms)
            && let Some(site) = self.directory.sites.get_mut(&site)
        {
            site.delegates = link.delegates.clone();
        }
    }
}
