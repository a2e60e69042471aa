//! The sites and hosts of a simulated fleet, with their names, addresses, keys and configuration.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use hmesh_identity::{Authority, Credentials, NEVER_EXPIRES_MS, NodeId, Role, Uplink};
use hmesh_proto::{MeshConfig, PeerConfig, SiteConfig};

/// Identifies a node or the console, which has the highest index.
pub type HostIndex = usize;

/// The number of addresses of each shore site in a configuration, as `hmesh cluster` writes it.
const SEED_COUNT: usize = 8;

/// Shore sites, then vessels, then a site that holds only the console.
#[derive(Clone, Debug)]
pub struct Topology {
    shore_site_count: usize,
    site_hosts: Vec<Range<HostIndex>>,
    /// Part of every name. Roles follow from hashes of names, so this varies them between seeds.
    pub(crate) name_salt: u64,
    /// Nodes that exchange packets only with their own site.
    pub unrouted_nodes: BTreeSet<HostIndex>,
    /// Shore nodes that other sites cannot dial.
    pub closed_nodes: BTreeSet<HostIndex>,
    /// Whether the console can dial `closed_nodes` nevertheless.
    pub is_console_admitted: bool,
    /// Nodes that an authority of their own site has enrolled.
    pub delegated_nodes: BTreeSet<HostIndex>,
    /// The `disk_budget_mib` of each node. Empty if no node has a budget.
    pub disk_budgets_mib: Vec<u32>,
    /// The retention period of each host at the start. Empty if all have the default.
    pub retentions_ms: Vec<i64>,
    /// The setting of every node.
    pub summary_memory_mib: f64,
    /// The number of archives in each site.
    pub archive_count: usize,
    /// The sites whose `uplink_daily_budget_mib` is 0.
    pub metered_vessels: BTreeSet<usize>,
    /// The expiry of the hosts' certificates before any renewal.
    pub certificate_expiry_ms: i64,
}

impl Topology {
    /// Creates a fleet from the node counts of its shore sites and of its vessels.
    pub fn new(shore_sizes: &[usize], vessel_sizes: &[usize]) -> Self {
        let mut site_hosts: Vec<Range<HostIndex>> = Vec::new();
        for size in [shore_sizes, vessel_sizes, &[1]].concat() {
            let start = site_hosts.last().map_or(0, |hosts| hosts.end);
            site_hosts.push(start..start + size);
        }
        Topology {
            shore_site_count: shore_sizes.len(),
            site_hosts,
            name_salt: 0,
            unrouted_nodes: BTreeSet::new(),
            closed_nodes: BTreeSet::new(),
            is_console_admitted: false,
            delegated_nodes: BTreeSet::new(),
            disk_budgets_mib: Vec::new(),
            retentions_ms: Vec::new(),
            summary_memory_mib: MeshConfig::default().summary_memory_mib,
            archive_count: MeshConfig::default().archive_count,
            metered_vessels: BTreeSet::new(),
            certificate_expiry_ms: NEVER_EXPIRES_MS,
        }
    }

    /// Returns the console. All lower indexes are nodes.
    pub fn get_console(&self) -> HostIndex {
        self.site_hosts[self.get_sites().end].start
    }

    /// Returns the indexes of the sites that have nodes.
    pub fn get_sites(&self) -> Range<usize> {
        0..self.site_hosts.len() - 1
    }

    /// Returns the hosts of `site`.
    pub fn get_site_hosts(&self, site: usize) -> Range<HostIndex> {
        self.site_hosts[site].clone()
    }

    /// Returns the archives of `site`, and its other nodes.
    pub fn partition_archives(&self, site: usize) -> [Vec<HostIndex>; 2] {
        let site_name = self.format_site_name(site);
        let get_node = |host| NodeId::from_names(&site_name, &Self::format_host_name(host));
        let get_budget_mib = |host| self.disk_budgets_mib.get(host).copied().unwrap_or(u32::MAX);
        let hosts = self.get_site_hosts(site);
        let enrolled = (hosts.clone()).map(|host| (get_node(host), get_budget_mib(host)));
        let archives = hmesh_proto::choose_archives(enrolled, self.archive_count);
        let is_archive =
            |host: &HostIndex| archives.iter().any(|(node, _)| *node == get_node(*host));
        <(Vec<_>, Vec<_>)>::into(hosts.partition(is_archive))
    }

    pub(crate) fn get_hosts(&self) -> Range<HostIndex> {
        0..self.get_console() + 1
    }

    pub(crate) fn get_nodes(&self) -> Range<HostIndex> {
        0..self.get_console()
    }

    pub(crate) fn get_shore_sites(&self) -> Range<usize> {
        0..self.shore_site_count
    }

    pub(crate) fn get_shore_nodes(&self) -> Range<HostIndex> {
        0..self.site_hosts[self.shore_site_count].start
    }

    pub(crate) fn get_site(&self, host: HostIndex) -> usize {
        self.site_hosts.partition_point(|hosts| hosts.end <= host)
    }

    /// Returns the hosts of the site of `host`, including `host`.
    pub(crate) fn get_peers(&self, host: HostIndex) -> Range<HostIndex> {
        self.get_site_hosts(self.get_site(host))
    }

    pub(crate) fn is_on_vessel(&self, host: HostIndex) -> bool {
        (self.get_shore_nodes().end..self.get_console()).contains(&host)
    }

    pub(crate) fn has_route(&self, from: HostIndex, to: HostIndex) -> bool {
        !(self.unrouted_nodes.contains(&from) || self.unrouted_nodes.contains(&to))
            || self.get_peers(from).contains(&to)
    }

    /// Whether the firewall of `host` admits dials from other sites.
    pub(crate) fn has_inbound_port(&self, host: HostIndex) -> bool {
        self.get_shore_nodes().contains(&host) && !self.closed_nodes.contains(&host)
    }

    pub(crate) fn get_uplink(&self, host: HostIndex) -> Uplink {
        if self.is_on_vessel(host) {
            Uplink::Satellite
        } else {
            Uplink::Terrestrial
        }
    }

    pub(crate) fn format_site_name(&self, site: usize) -> String {
        format!("site{}-{site}", self.name_salt)
    }

    pub(crate) fn parse_site_name(name: &str) -> Option<usize> {
        name.split_once('-')?.1.parse().ok()
    }

    fn format_host_name(host: HostIndex) -> String {
        format!("host-{host}")
    }

    pub(crate) fn find_host(&self, name: &str) -> Option<HostIndex> {
        let host = name.strip_prefix("host-")?.parse().ok()?;
        self.get_hosts().contains(&host).then_some(host)
    }

    /// Returns a documentation address whose port is `host + 1`. No socket is ever opened.
    pub(crate) fn get_address(host: HostIndex) -> SocketAddr {
        (Ipv4Addr::new(192, 0, 2, host as u8), host as u16 + 1).into()
    }

    pub(crate) fn resolve_address(&self, address: SocketAddr) -> Option<HostIndex> {
        let host = usize::from(address.port()).checked_sub(1)?;
        (host <= self.get_console() && Self::get_address(host) == address).then_some(host)
    }

    pub(crate) fn issue_credentials(
        &self,
        authority: &Authority,
        host: HostIndex,
        key_seed: [u8; 32],
    ) -> Credentials {
        let role = if host == self.get_console() {
            Role::Console
        } else {
            Role::Node
        };
        let site_name = self.format_site_name(self.get_site(host));
        authority.issue_credentials(
            &Self::format_host_name(host),
            &site_name,
            role,
            self.get_uplink(host),
            key_seed,
            self.certificate_expiry_ms,
        )
    }

    pub(crate) fn get_retention_ms(&self, host: HostIndex) -> i64 {
        let configured_ms = self.retentions_ms.get(host).copied();
        configured_ms.unwrap_or_else(|| MeshConfig::default().get_retention_ms())
    }

    pub(crate) fn is_metered(&self, host: HostIndex) -> bool {
        self.metered_vessels.contains(&self.get_site(host))
    }

    pub(crate) fn build_config(&self, host: HostIndex, retention_ms: i64) -> MeshConfig {
        let peers = self
            .get_peers(host)
            .filter(|&peer| peer != self.get_console());
        let sites = self.get_sites().map(|site| {
            let hosts = self.get_site_hosts(site);
            let open_hosts = hosts.clone().filter(|&seed| self.has_inbound_port(seed));
            let seed_count = SEED_COUNT.min(open_hosts.clone().count());
            let seeds = open_hosts.cycle().skip(host).take(seed_count);
            SiteConfig {
                name: self.format_site_name(site),
                uplink: self.get_uplink(hosts.start),
                seeds: seeds.map(|seed| Self::get_address(seed).into()).collect(),
            }
        });
        MeshConfig {
            advertise: Some(Self::get_address(host)),
            peers: peers
                .map(|peer| PeerConfig {
                    name: Self::format_host_name(peer),
                    address: Self::get_address(peer).into(),
                })
                .collect(),
            sites: sites.collect(),
            // The half millisecond survives the rounding down.
            retention_days: (retention_ms as f64 + 0.5) / 86_400_000.0,
            disk_budget_mib: self.disk_budgets_mib.get(host).copied(),
            archive_count: self.archive_count,
            summary_memory_mib: self.summary_memory_mib,
            uplink_daily_budget_mib: self.is_metered(host).then_some(0),
            ..MeshConfig::default()
        }
    }
}
