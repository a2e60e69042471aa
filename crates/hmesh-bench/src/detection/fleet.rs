//! The sites, hosts, accounts and address plan of the generated fleet.

use std::net::IpAddr;
use std::ops::Range;

pub const PORTS: Range<usize> = 0..12;
pub const PLANTS: Range<usize> = 12..15;
pub const VESSELS: Range<usize> = 15..55;
pub const SHORE: Range<usize> = PORTS.start..PLANTS.end;
pub const SITES: Range<usize> = PORTS.start..VESSELS.end;
const SITE_GROUPS: [(&str, Range<usize>, &str); 3] = [
    ("port", PORTS, "terrestrial"),
    ("plant", PLANTS, "terrestrial"),
    ("vessel", VESSELS, "satellite"),
];

/// Each host of a site logs to a collector of its own.
const HOST_ROLES: [&str; 9] = [
    "fw", "dns", "edge1", "edge2", "app1", "app2", "app3", "win1", "win2",
];
pub const FIREWALL: usize = 0;
pub const RESOLVER: usize = 1;
/// SSH and web servers. In a port they are exposed to the internet.
pub const EDGE_SERVERS: Range<usize> = 2..4;
pub const LINUX_SERVERS: Range<usize> = 4..7;
pub const WINDOWS_SERVERS: Range<usize> = 7..9;
pub const INTERNAL_SERVERS: Range<usize> = LINUX_SERVERS.start..WINDOWS_SERVERS.end;

/// Accounts that exist on every Linux host.
pub const LOCAL_ACCOUNTS: [&str; 5] = ["root", "admin", "ubuntu", "postgres", "backup"];
/// The addresses of the operator's vulnerability scanners.
pub const OWN_SCANNERS: [[u8; 4]; 2] = [[10, 1, 250, 10], [10, 7, 250, 10]];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host {
    pub site: Site,
    pub role: usize,
}

impl Site {
    pub fn get_name(self) -> String {
        let (name, sites, _) = SITE_GROUPS
            .iter()
            .rfind(|group| group.1.start <= self.0)
            .expect("the first group starts at 0");
        format!("{name}-{:02}", self.0 - sites.start + 1)
    }

    pub fn is_vessel(self) -> bool {
        VESSELS.contains(&self.0)
    }

    pub fn get_host(self, role: usize) -> Host {
        Host { site: self, role }
    }

    /// Returns a private address. All vessels share one address plan.
    pub fn get_address(self, subnet: u8, index: usize) -> IpAddr {
        if self.is_vessel() {
            [192, 168, subnet, index as u8].into()
        } else {
            [10, self.0 as u8 + 1, subnet, index as u8].into()
        }
    }

    pub fn count_employees(self) -> usize {
        if self.is_vessel() { 20 } else { 120 }
    }

    pub fn get_workstation(self, employee: usize) -> IpAddr {
        self.get_address(1, 20 + employee)
    }

    /// Returns a personal account, which is unique in the fleet.
    pub fn get_account(self, employee: usize) -> String {
        const SURNAMES: [&str; 5] = ["berg", "okafor", "silva", "tanaka", "novak"];
        let initial = char::from(b'a' + (employee % 26) as u8);
        format!("{initial}{}{}", SURNAMES[employee / 26], self.0 + 1)
    }
}

impl Host {
    pub fn get_name(self) -> String {
        format!("{}-{}", self.site.get_name(), HOST_ROLES[self.role])
    }

    pub fn get_collector_name(self) -> String {
        format!("{}-{:03}", self.site.get_name(), self.role + 1)
    }

    pub fn get_address(self) -> IpAddr {
        self.site.get_address(0, self.role + 1)
    }
}

/// Returns the fleet as a topology file.
pub fn format_topology() -> String {
    let format_group = |(name, sites, uplink): (&str, Range<usize>, &str)| {
        let (site_count, node_count) = (sites.len(), HOST_ROLES.len());
        format!(
            "[[site]]\nname = \"{name}\"\ncount = {site_count}\nnodes = {node_count}\nuplink = \"{uplink}\"\n"
        )
    };
    SITE_GROUPS.map(format_group).join("\n")
}
