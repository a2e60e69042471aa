//! The set of sites, which only grows and spreads over every link, and each shore site's servers.
//!
//! A site is *certified* by the certificate of one of its nodes, even an expired or revoked one.
//! Only certified sites spread and have logs. A site that is merely configured is dialled, and
//! counts in this process's shore majority.

mod substitutes;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use hmesh_api::ConnectionId;
use hmesh_identity::{Certificate, Identity, MAX_NAME_BYTES, NodeId, Role, SiteId, Uplink};
use rand::Rng;
use rand::seq::IteratorRandom;

pub use self::substitutes::{SUBSTITUTE_LEASE_MS, Substitutes};
use crate::Address;
use crate::config::SiteConfig;
use crate::log::{ANNOTATION_SCOPE, FLEET_SCOPE, RESPONSE_SCOPE};
use crate::wire::{ServerList, SiteRecord, SiteStatus};

const LIKELY_SEEDS: usize = 8;
const MAX_SITES: usize = 1024;
pub const MAX_CONTACTS: usize = 600;

pub fn is_shore_node(identity: &Identity) -> bool {
    identity.role == Role::Node && identity.uplink == Uplink::Terrestrial
}

pub fn is_vessel_node(identity: &Identity) -> bool {
    identity.role == Role::Node && identity.uplink == Uplink::Satellite
}

/// Whether a mirror dials a lower-ranked one, because that one does not subscribe.
pub struct MirrorPush {
    pub is_active: bool,
    /// The last time at which `is_active` was the opposite of whether the recipient was subscribed.
    pub consistent_ms: i64,
}

pub struct Site {
    pub config: SiteConfig,
    /// The configured addresses.
    pub seeds: Vec<SocketAddr>,
    /// All known addresses, the seeds first.
    pub contacts: Vec<SocketAddr>,
    certificate: Option<Certificate>,
    pub servers: Vec<(NodeId, SocketAddr)>,
    pub substitutes: Substitutes,
    /// On a mirror of this site, the state of each lower-ranked one.
    pub mirror_pushes: BTreeMap<NodeId, MirrorPush>,
    /// Whether `servers` are those of a minority of the site, so that the rest must be searched for.
    pub has_minority_servers: bool,
    /// The `ServerList::lacks_history` that came with `servers`.
    pub has_incomplete_servers: bool,
    /// The last `ServerList::is_open`. A minority's list does not clear it.
    pub is_open: bool,
    /// The address at which this process last reached each node. It overrides an announced one.
    pub reached: BTreeMap<NodeId, SocketAddr>,
    /// Since when a link to the site has failed with nothing heard from the site afterwards.
    pub suspected_since_ms: Option<i64>,
    pub next_search_ms: i64,
    pub search_cursor: usize,
    /// The latest report, its time, and the link that brought it.
    pub site_status: Option<(SiteStatus, i64, ConnectionId)>,
    /// The time of the last report that followed a stale one.
    pub reconnected_ms: Option<i64>,
}

impl Site {
    /// Whether the site has answered, and offers no servers.
    pub fn is_dial_out(&self) -> bool {
        self.servers.is_empty() && !self.reached.is_empty()
    }

    /// Iterates over the servers and the configured seeds, which are the likeliest to answer.
    pub fn iter_likely_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let seeds = self.contacts.iter().take(LIKELY_SEEDS);
        self.servers
            .iter()
            .map(|(_, address)| address)
            .chain(seeds)
            .copied()
    }

    /// Returns the next address to try, going round the servers and then all contacts.
    pub fn take_search_address(&mut self) -> Option<SocketAddr> {
        let servers = self.servers.iter().map(|(_, address)| *address);
        let index = self
            .search_cursor
            .checked_rem(self.servers.len() + self.contacts.len())?;
        self.search_cursor += 1;
        servers.chain(self.contacts.iter().copied()).nth(index)
    }

    /// Returns a random contact that is no server. Half of the draws are among the seeds, which may be
    /// the only nodes that a firewall admits.
    pub fn choose_other_contact(&self, random: &mut impl Rng) -> Option<SocketAddr> {
        let count = if random.random() {
            LIKELY_SEEDS
        } else {
            MAX_CONTACTS
        };
        (self.contacts.iter().copied())
            .filter(|address| !self.has_server_at(*address))
            .take(count)
            .choose(random)
    }

    pub fn has_server_at(&self, address: SocketAddr) -> bool {
        (self.servers.iter()).any(|(_, server)| *server == address)
    }

    pub fn replace_seeds(&mut self, former: &[SocketAddr], current: &[SocketAddr]) {
        let is_replaced =
            |address: &SocketAddr| former.contains(address) || current.contains(address);
        self.seeds.retain(|address| !is_replaced(address));
        self.contacts.retain(|address| !is_replaced(address));
        self.seeds.extend(current);
        let index = (self.seeds.len() - current.len()).min(self.contacts.len());
        self.contacts.splice(index..index, current.iter().copied());
    }

    pub fn add_contacts(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let contacts = &mut self.contacts;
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
    /// Sorted.
    pub live_shore_sites: Vec<SiteId>,
    /// The shore sites that take ring partitions and mirrors, sorted: those that are live and not avoided.
    pub hosting_sites: Vec<SiteId>,
    /// The shore sites with a congested link, up to half of the live ones.
    pub avoided_sites: Vec<SiteId>,
    /// The hash of the held control logs.
    pub control_hash: u64,
    retired: BTreeSet<SiteId>,
    /// The `StateHashes` last sent on every link.
    pub announced_hashes: (u64, u64),
    pub announced_servers: ServerList,
    pub stored_hash: u64,
    /// Whether this console started with verdicts, or has since caught up with the sites in reach.
    pub is_console_ready: bool,
    /// Whether this process started with an empty disk, and may still lack blocks of the shore.
    pub awaits_shore_blocks: bool,
    /// The shore sites in which most nodes have been seen to wait for them too.
    pub empty_shore_sites: BTreeSet<SiteId>,
    /// The last addresses of each configured host name.
    pub resolved: BTreeMap<String, Vec<SocketAddr>>,
    /// The names whose last lookup failed.
    pub unresolved: BTreeSet<String>,
}

impl Directory {
    /// Lets announcements replace `address`, at which a dial has failed.
    pub fn forget_reached_address(&mut self, address: SocketAddr) {
        for site in self.sites.values_mut() {
            site.reached.retain(|_, reached| *reached != address);
        }
    }

    pub fn find_site_at(&self, address: SocketAddr) -> Option<SiteId> {
        (self.sites.iter())
            .find(|(_, site)| site.contacts.contains(&address) || site.has_server_at(address))
            .map(|(id, _)| *id)
    }

    pub fn add_site(&mut self, mut config: SiteConfig) {
        let id = SiteId::from_name(&config.name);
        let has_room = self.sites.len() < MAX_SITES || self.sites.contains_key(&id);
        if !has_room
            || [FLEET_SCOPE, ANNOTATION_SCOPE, RESPONSE_SCOPE].contains(&id)
            || config.name.len() > MAX_NAME_BYTES
        {
            return;
        }
        let seeds = std::mem::take(&mut config.seeds);
        let site = self.sites.entry(id).or_insert(Site {
            config,
            seeds: Vec::new(),
            contacts: Vec::new(),
            certificate: None,
            servers: Vec::new(),
            substitutes: Substitutes::default(),
            mirror_pushes: BTreeMap::new(),
            has_minority_servers: false,
            has_incomplete_servers: false,
            is_open: false,
            reached: BTreeMap::new(),
            suspected_since_ms: None,
            next_search_ms: 0,
            search_cursor: 0,
            site_status: None,
            reconnected_ms: None,
        });
        if site.config.uplink == Uplink::Terrestrial {
            let seeds = Vec::from_iter(seeds.iter().filter_map(Address::get_socket_address));
            site.replace_seeds(&[], &seeds);
        }
    }

    /// Adds the site of the node `member`, whose certificate overrides a configured uplink.
    pub fn certify_site(&mut self, member: &Identity, contacts: Vec<SocketAddr>) {
        self.add_site(SiteConfig {
            name: member.site_name.clone(),
            uplink: member.uplink,
            seeds: Vec::new(),
        });
        let Some(site) = self.sites.get_mut(&member.site) else {
            return;
        };
        if site.certificate.is_none() {
            site.certificate = Some(member.certificate.clone());
            site.config.uplink = member.uplink;
        }
        if site.config.uplink == Uplink::Terrestrial {
            site.add_contacts(contacts);
        }
    }

    /// The protocol's clock omits a stall, but reports age meanwhile, and peers rely on their ages.
    pub fn age_site_statuses(&mut self, stall_ms: i64) {
        for site in self.sites.values_mut() {
            if let Some((_, time_ms, _)) = &mut site.site_status {
                *time_ms -= stall_ms;
            }
        }
    }

    pub fn set_retired(&mut self, sites: BTreeSet<SiteId>) {
        self.retired = sites;
    }

    pub fn is_retired(&self, site: SiteId) -> bool {
        self.retired.contains(&site)
    }

    pub fn is_certified(&self, site: SiteId) -> bool {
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

    pub fn export_sites(&self, contact_count: usize) -> Vec<SiteRecord> {
        let export = |(id, site): (&SiteId, &Site)| {
            let servers = site.servers.iter().map(|(_, address)| address);
            let contacts = servers.chain(&site.contacts).take(contact_count);
            Some(SiteRecord {
                site: *id,
                certificate: site.certificate.clone()?,
                contacts: contacts.copied().collect(),
            })
        };
        self.sites.iter().filter_map(export).collect()
    }
}
