//! The assignment of every process of a topology to a machine and a port.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::topology::{Site, Topology};

/// The target name of the console.
pub const CONSOLE_NAME: &str = "console";

/// A node or the console.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// For example `vessel-01-001`.
    pub name: String,
    /// An index into [`Layout::sites`]. `None` for the console.
    pub site: Option<usize>,
    /// An index into [`Layout::machines`].
    pub machine: usize,
    /// The UDP port of the mesh and the TCP port of the HTTP API.
    pub port: u16,
}

/// Where every process of a cluster runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// The address of each machine.
    pub machines: Vec<IpAddr>,
    /// The sites.
    pub sites: Vec<Site>,
    /// The nodes in the order of their sites, then the console.
    pub members: Vec<Member>,
}

impl Layout {
    /// Spreads `topology` evenly over `machines`, each of which uses `ports` in order.
    ///
    /// A site with a rate cap stays on one machine, because its processes share the cap through
    /// a local file. Other sites are split where needed, unless `keeps_sites_whole`.
    pub fn new(
        topology: &Topology,
        machines: Vec<IpAddr>,
        ports: &[u16],
        keeps_sites_whole: bool,
    ) -> anyhow::Result<Self> {
        ensure!(!machines.is_empty(), "the list of machines is empty");
        for (index, address) in machines.iter().enumerate() {
            ensure!(
                !machines[..index].contains(address),
                "machine {address} is listed twice"
            );
        }
        let sites = topology.sites.clone();
        let capacity = (topology.count_nodes() + 1).div_ceil(machines.len());
        let is_splittable = |site: &Site| !keeps_sites_whole && site.kbit_s.is_none();
        let mut order: Vec<usize> = (0..sites.len()).collect();
        order.sort_by_key(|&index| {
            (
                is_splittable(&sites[index]),
                std::cmp::Reverse(sites[index].node_count),
            )
        });

        let mut loads = vec![0; machines.len()];
        let mut members = Vec::new();
        let mut add_member = |name, site, machine: usize, loads: &mut [usize]| {
            let port = *ports.get(loads[machine]).with_context(|| {
                format!("machine {machine} needs more than {} ports", ports.len())
            })?;
            loads[machine] += 1;
            members.push(Member {
                name,
                site,
                machine,
                port,
            });
            anyhow::Ok(())
        };
        add_member(CONSOLE_NAME.to_owned(), None, 0, &mut loads)?;
        for site_index in order {
            let site = &sites[site_index];
            let mut machine = 0;
            for (node_index, name) in site.get_node_names().enumerate() {
                if node_index == 0 || (is_splittable(site) && loads[machine] >= capacity) {
                    machine = (0..loads.len())
                        .min_by_key(|&index| loads[index])
                        .unwrap_or(0);
                }
                add_member(name, Some(site_index), machine, &mut loads)?;
            }
        }
        members.sort_by_key(|member| member.site.unwrap_or(usize::MAX));
        Ok(Self {
            machines,
            sites,
            members,
        })
    }

    /// Returns the UDP address of `member`.
    pub fn get_mesh_address(&self, member: usize) -> SocketAddr {
        let member = &self.members[member];
        SocketAddr::new(self.machines[member.machine], member.port)
    }

    /// Returns the loopback address of the HTTP API of `member`.
    pub fn get_http_address(&self, member: usize) -> SocketAddr {
        let mut address = self.get_mesh_address(member);
        if !address.ip().is_loopback() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        address
    }

    /// Returns the base URL of the HTTP API of `member`.
    pub fn get_url(&self, member: usize) -> String {
        format!("http://{}", self.get_http_address(member))
    }

    /// Returns the member index of the console.
    pub fn get_console_index(&self) -> usize {
        self.members.len() - 1
    }

    /// Returns the member indexes of all nodes.
    pub fn get_nodes(&self) -> Range<usize> {
        0..self.get_console_index()
    }

    /// Returns the member indexes of the nodes of `site`.
    pub fn get_site_nodes(&self, site: usize) -> Range<usize> {
        let start = self
            .members
            .partition_point(|member| member.site.is_some_and(|own| own < site));
        start..start + self.sites[site].node_count
    }

    /// Returns the site index of `node`. Panics for the console.
    pub fn get_site_index(&self, node: usize) -> usize {
        self.members[node].site.expect("the console is in no site")
    }

    /// Returns the site of `node`. Panics for the console.
    pub fn get_site(&self, node: usize) -> &Site {
        &self.sites[self.get_site_index(node)]
    }

    /// Returns the index of the member called `name`.
    pub fn find_member(&self, name: &str) -> Option<usize> {
        self.members.iter().position(|member| member.name == name)
    }

    /// Returns the members that `targets` name, sorted. A target is a node, a site or `console`.
    pub fn resolve_targets(&self, targets: &[impl AsRef<str>]) -> anyhow::Result<Vec<usize>> {
        let mut members = Vec::new();
        for target in targets.iter().map(AsRef::as_ref) {
            if let Some(member) = self.find_member(target) {
                members.push(member);
            } else if let Some(site) = self.sites.iter().position(|site| site.name == target) {
                members.extend(self.get_site_nodes(site));
            } else {
                bail!(
                    "unknown target {target:?}: expected a node name, a site name or {CONSOLE_NAME:?}"
                );
            }
        }
        members.sort_unstable();
        members.dedup();
        Ok(members)
    }

    /// Returns each member's side of a network partition. Each of `sides` is a comma-separated
    /// list of targets, all other members are on side 0, and a node's name overrides its site's.
    pub fn resolve_sides(&self, sides: &[impl AsRef<str>]) -> anyhow::Result<Vec<u16>> {
        let mut assignments = std::collections::BTreeMap::new();
        for (targets, side) in sides.iter().zip(1..=u16::MAX) {
            for target in targets.as_ref().split(',').map(str::trim) {
                // Sites sort before members, so that members override them below.
                let previous =
                    assignments.insert((self.find_member(target).is_some(), target), side);
                ensure!(
                    previous.is_none_or(|previous| previous == side),
                    "target {target:?} is on two sides"
                );
            }
        }
        let mut member_sides = vec![0; self.members.len()];
        for ((_, target), side) in assignments {
            for member in self.resolve_targets(&[target])? {
                member_sides[member] = side;
            }
        }
        Ok(member_sides)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn build_layout(preset: &str, machine_count: u8) -> Layout {
        let topology = Topology::resolve(preset.as_ref()).unwrap();
        let machines = (1..=machine_count)
            .map(|host| [127, 0, 0, host].into())
            .collect();
        Layout::new(&topology, machines, &Vec::from_iter(9_000..16_000), false).unwrap()
    }

    #[test]
    fn machines_get_equal_shares_and_whole_vessels() {
        let layout = build_layout("6000", 40);
        let sockets: BTreeSet<_> = layout
            .members
            .iter()
            .map(|member| (member.port, member.machine))
            .collect();
        assert_eq!(sockets.len(), 6_001);
        assert_eq!(sockets.last().unwrap().0, 9_150);
        for vessel in 0..40 {
            let nodes = &layout.members[layout.get_site_nodes(vessel)];
            assert!(
                nodes
                    .iter()
                    .all(|node| (node.site, node.machine) == (Some(vessel), nodes[0].machine))
            );
        }
    }

    #[test]
    fn a_node_name_overrides_its_site_in_either_order() {
        let layout = build_layout("24", 1);
        let sides = layout
            .resolve_sides(&["vessel-01-002,console", "vessel-01"])
            .unwrap();
        assert_eq!((&sides[..5], sides[24]), (&[2, 1, 2, 2, 0][..], 1));
        let sides = layout
            .resolve_sides(&["vessel-01", "vessel-01-002"])
            .unwrap();
        assert_eq!(sides[..5], [1, 2, 1, 1, 0]);
        assert!(layout.resolve_sides(&["port-01", "port-01"]).is_err());
        assert!(layout.resolve_sides(&["port-09"]).is_err());
    }
}
