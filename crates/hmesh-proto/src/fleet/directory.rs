//! The set of sites, which only grows and spreads over every link, and each shore site's delegates.
//!
//! A site is *certified* by the certificate of one of its nodes, even an expired or revoked one.
//! Only certified sites spread and have logs. A site that is merely configured is dialled, and
//! counts in this process's shore majority.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use hmesh_identity::{Certificate, Identity, MAX_NAME_BYTES, NodeId, Role, SiteId, Uplink};

use super::{is_shore_node, is_vessel_node};
use crate::api::ConnectionId;
use crate::config::SiteConfig;
use crate::encoding::compute_digest;
use crate::link::{LOOPBACK, LinkKind};
use crate::log::FLEET_SCOPE;
use crate::mesh::Mesh;
use crate::wire::{Message, Presence, SiteRecord};

const MAX_SITES: usize = 1024;
const MAX_CONTACTS: usize = 600;
const MAX_DELEGATES: usize = 128;
const GOSSIPED_CONTACTS: usize = 4;
const SITES_STATE: &str = "sites";

pub struct Site {
    /// `seeds` are all known addresses, the configured ones first.
    pub config: SiteConfig,
    certificate: Option<Certificate>,
    pub delegates: Vec<(NodeId, SocketAddr)>,
    /// Since when a link to the site has failed with nothing heard from the site afterwards.
    pub suspected_since_ms: Option<i64>,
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

    pub fn has_delegate_at(&self, address: SocketAddr) -> bool {
        (self.delegates.iter()).any(|(_, delegate)| *delegate == address)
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
    retired: BTreeSet<SiteId>,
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
            certificate: None,
            delegates: Vec::new(),
            suspected_since_ms: None,
            next_search_ms: 0,
            search_cursor: 0,
            presence: None,
        });
        if site.config.uplink == Uplink::Terrestrial {
            site.add_contacts(seeds);
        }
    }

    /// Adds the site of the node `member`, whose certificate overrides a configured uplink.
    fn certify_site(&mut self, member: &Identity, seeds: Vec<SocketAddr>) {
        self.add_site(SiteConfig {
            name: member.site_name.clone(),
            uplink: member.uplink,
            seeds,
        });
        if let Some(site) = self.sites.get_mut(&member.site)
            && site.certificate.is_none()
        {
            site.certificate = Some(member.certificate.clone());
            site.config.uplink = member.uplink;
        }
    }

    pub fn retire_site(&mut self, site: SiteId) {
        self.retired.insert(site);
    }

    pub fn is_retired(&self, site: SiteId) -> bool {
        self.retired.contains(&site)
    }

    fn is_certified(&self, site: SiteId) -> bool {
        (self.sites.get(&site)).is_some_and(|site| site.certificate.is_some())
    }

    /// Whether `site` has a terrestrial uplink and is not retired.
    pub fn is_shore_site(&self, site: SiteId) -> bool {
        self.sites.contains_key(&site) && !self.is_vessel(site) && !self.is_retired(site)
    }

    pub fn is_vessel(&self, site: SiteId) -> bool {
        self.sites
            .get(&site)
            .is_some_and(|site| site.config.uplink == Uplink::Satellite)
    }

    /// Returns the certified sites, including the retired ones.
    pub fn list_sites(&self) -> Vec<SiteId> {
        (self.sites.iter())
            .filter(|(_, site)| site.certificate.is_some())
            .map(|(id, _)| *id)
            .collect()
    }

    /// Returns the certified or configured shore sites that are not retired.
    pub fn list_shore_sites(&self) -> Vec<SiteId> {
        self.sites
            .iter()
            .filter(|(id, site)| {
                site.config.uplink == Uplink::Terrestrial && !self.is_retired(**id)
            })
            .map(|(id, _)| *id)
            .collect()
    }

    fn export_sites(&self, contact_count: usize) -> Vec<SiteRecord> {
        let export = |(id, site): (&SiteId, &Site)| {
            let delegates = site.delegates.iter().map(|(_, address)| address);
            let contacts = delegates.chain(&site.config.seeds).take(contact_count);
            Some(SiteRecord {
                site: *id,
                certificate: site.certificate.clone()?,
                contacts: contacts.copied().collect(),
            })
        };
        self.sites.iter().filter_map(export).collect()
    }
}

impl Mesh {
    pub(crate) fn load_directory(&mut self) {
        if self.identity.role == Role::Node {
            self.directory.certify_site(&self.identity, Vec::new());
        }
        for site in self.config.sites.clone() {
            self.directory.add_site(site);
        }
        for record in self.load_state::<Vec<SiteRecord>>(SITES_STATE) {
            self.accept_site(record);
        }
    }

    /// Returns false if the site is new and `record` does not certify it.
    fn accept_site(&mut self, record: SiteRecord) -> bool {
        if self.directory.is_certified(record.site) {
            return true;
        }
        let member = (self.logs.trust.verify_certificate(&record.certificate))
            .filter(|member| member.role == Role::Node && member.site == record.site);
        if let Some(member) = &member {
            self.directory.certify_site(member, record.contacts);
        }
        member.is_some()
    }

    pub(crate) fn handle_sites(&mut self, connection: ConnectionId, records: Vec<SiteRecord>) {
        if !records.into_iter().all(|record| self.accept_site(record)) {
            self.reject_link(connection, "site_uncertified");
        }
        self.request_reconciliation();
    }

    pub(crate) fn handle_sites_request(&mut self, connection: ConnectionId, known: Vec<SiteId>) {
        let Some(link) = self.links.get_mut(connection) else {
            return;
        };
        let known: BTreeSet<&SiteId> = known.iter().chain(&link.sent_sites).collect();
        // A vessel has no use for other vessels, whose certificates would load its downlink.
        let is_for_vessel = link.peer.as_ref().is_some_and(|peer| is_vessel_node(peer));
        let mut records = self.directory.export_sites(GOSSIPED_CONTACTS);
        records.retain(|record| {
            !(known.contains(&record.site)
                || is_for_vessel && self.directory.is_vessel(record.site))
        });
        if !records.is_empty() {
            link.sent_sites
                .extend(records.iter().map(|record| record.site));
            self.links.send(connection, Message::Sites(records));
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

    /// Learns the peer's site from its certificate, and sends the initial messages of a link.
    pub(crate) fn send_initial_messages(&mut self, connection: ConnectionId) {
        let Some(link) = self.links.get(connection) else {
            return;
        };
        if let Some(peer) = link.peer.as_ref().filter(|peer| peer.role == Role::Node) {
            let seeds = Vec::from_iter((link.kind != LinkKind::Site).then_some(link.address));
            self.directory.certify_site(peer, seeds);
        }
        let (control, sites) = self.compute_digests();
        self.links
            .send(connection, Message::Digests { control, sites });
        self.send_delegates(connection, true);
    }

    fn send_delegates(&mut self, connection: ConnectionId, with_contacts: bool) {
        let view = &self.membership.view;
        let kind = self
            .links
            .get(connection)
            .map_or(LinkKind::Site, |link| link.kind);
        if kind == LinkKind::Site || !is_shore_node(&self.identity) || view.ready_count == 0 {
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
        let contact_count = match kind {
            _ if !with_contacts => 0,
            LinkKind::Shore => MAX_CONTACTS,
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
                Message::RequestSites {
                    known: self.directory.list_sites(),
                },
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
        if let Some(link) = links.max_by_key(|link| link.last_received_ms)
            && let Some(site) = self.directory.sites.get_mut(&site)
        {
            site.delegates = link.delegates.clone();
        }
    }
}
