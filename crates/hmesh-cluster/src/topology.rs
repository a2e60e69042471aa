//! Topology files: the sites of a cluster and their emulated uplinks.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};
use hmesh_identity::Uplink;
use serde::{Deserialize, Serialize};

const MAX_SITE_NODE_COUNT: usize = 1000;
const MAX_NODE_COUNT: usize = 20_000;
/// Leaves room for the site and node numbers in a certificate's 64-byte name.
const MAX_NAME_BYTES: usize = 48;

/// One site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// For example `vessel-01`.
    pub name: String,
    /// The number of nodes.
    pub node_count: usize,
    /// The kind of uplink.
    pub uplink: Uplink,
    /// The emulated round-trip time to a shore site.
    pub rtt_ms: u32,
    /// The emulated rate cap in each direction.
    pub kbit_s: Option<u32>,
    /// The emulated packet loss in each direction.
    pub loss_percent: f64,
    /// The length of each burst of losses. With 0, packets are lost independently.
    #[serde(default)]
    pub loss_burst_ms: u32,
    /// Other sites can dial only this many of its first nodes. `None` opens all of them.
    pub inbound_nodes: Option<usize>,
    /// The `mesh.uplink_daily_budget_mib` of a vessel's nodes.
    pub daily_budget_mib: Option<u32>,
}

impl Site {
    /// Returns how many of its first nodes other sites can dial.
    pub fn count_open_nodes(&self) -> usize {
        if self.is_vessel() {
            0
        } else {
            self.node_count
                .min(self.inbound_nodes.unwrap_or(usize::MAX))
        }
    }

    /// Whether the site has a satellite uplink.
    pub fn is_vessel(&self) -> bool {
        self.uplink == Uplink::Satellite
    }

    /// Returns the names of the site's nodes.
    pub fn get_node_names(&self) -> impl Iterator<Item = String> {
        (1..=self.node_count).map(|number| format!("{}-{number:03}", self.name))
    }
}

/// The sites of a cluster.
#[derive(Clone, Debug, PartialEq)]
pub struct Topology {
    /// In the order of the file.
    pub sites: Vec<Site>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    site: Vec<SiteGroup>,
}

/// One `[[site]]` table.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct SiteGroup {
    name: String,
    count: Option<u16>,
    nodes: usize,
    uplink: Option<Uplink>,
    rtt_ms: Option<u32>,
    kbit_s: Option<u32>,
    loss_percent: Option<f64>,
    loss_burst_ms: Option<u32>,
    inbound_nodes: Option<usize>,
    daily_budget_mib: Option<u32>,
}

impl Topology {
    /// Reads a topology file.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let file: TopologyFile = hmesh_runtime::config::read_toml(path)?;
        Self::expand_groups(&file.site).with_context(|| path.display().to_string())
    }

    /// Builds a topology with default links from `(name, site count, nodes per site)`. Sites
    /// named `vessel` have a satellite uplink.
    pub fn from_sizes(sizes: &[(&str, u16, usize)]) -> anyhow::Result<Self> {
        let build_group = |&(name, count, nodes): &(&str, u16, usize)| SiteGroup {
            name: name.to_owned(),
            count: Some(count),
            nodes,
            uplink: (name == "vessel").then_some(Uplink::Satellite),
            ..SiteGroup::default()
        };
        Self::expand_groups(&sizes.iter().map(build_group).collect::<Vec<_>>())
    }

    /// Returns the preset with `name_or_path` nodes, or else reads the file at that path.
    pub fn resolve(name_or_path: &Path) -> anyhow::Result<Self> {
        match name_or_path.to_str().filter(|_| !name_or_path.is_file()) {
            Some("24") => Self::from_sizes(&[("vessel", 2, 4), ("port", 3, 4), ("plant", 1, 4)]),
            Some("100") => Self::from_sizes(&[("vessel", 1, 50), ("port", 1, 50)]),
            Some("200") => Self::from_sizes(&[("vessel", 2, 50), ("port", 2, 50)]),
            Some("1000") => Self::from_sizes(&[("vessel", 5, 50), ("port", 3, 250)]),
            Some("6000") => Self::from_sizes(&[
                ("vessel", 40, 50),
                ("port", 12, 250),
                ("plant", 2, 333),
                ("plant", 1, 334),
            ]),
            _ => Self::read(name_or_path),
        }
    }

    /// Returns the number of nodes in all sites.
    pub fn count_nodes(&self) -> usize {
        self.sites.iter().map(|site| site.node_count).sum()
    }

    fn expand_groups(groups: &[SiteGroup]) -> anyhow::Result<Self> {
        let mut topology = Self { sites: Vec::new() };
        for (index, group) in groups.iter().enumerate() {
            group
                .validate()
                .with_context(|| format!("site {:?}", group.name))?;
            // Tables with the same name continue the numbering.
            let namesakes = groups[..index]
                .iter()
                .filter(|other| other.name == group.name);
            let first_number = 1 + namesakes.map(SiteGroup::get_count).sum::<usize>();
            let numbers = first_number..first_number + group.get_count();
            topology
                .sites
                .extend(numbers.map(|number| group.build_site(number)));
            ensure!(
                topology.count_nodes() <= MAX_NODE_COUNT,
                "a topology has at most {MAX_NODE_COUNT} nodes"
            );
        }
        ensure!(!topology.sites.is_empty(), "the topology has no site");
        let mut names = BTreeSet::new();
        for site in &topology.sites {
            for name in site.get_node_names().chain([site.name.clone()]) {
                ensure!(names.insert(name.clone()), "the name {name} occurs twice");
            }
        }
        Ok(topology)
    }
}

impl SiteGroup {
    fn get_count(&self) -> usize {
        self.count.map_or(1, usize::from)
    }

    fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.name.len() <= MAX_NAME_BYTES
                && self
                    .name
                    .starts_with(|first: char| first.is_ascii_alphanumeric())
                && self
                    .name
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)),
            "name must be 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-' or '_', and start with a letter or digit"
        );
        ensure!(
            (1..=MAX_SITE_NODE_COUNT).contains(&self.nodes),
            "nodes is {}, but must be from 1 to {MAX_SITE_NODE_COUNT}",
            self.nodes
        );
        ensure!(
            self.daily_budget_mib.is_none() || self.uplink == Some(Uplink::Satellite),
            "daily_budget_mib needs uplink = \"satellite\""
        );
        let loss_percent = self.loss_percent.unwrap_or(0.0);
        ensure!(
            (0.0..=100.0).contains(&loss_percent),
            "loss_percent is {loss_percent}, but must be from 0 to 100"
        );
        Ok(())
    }

    fn build_site(&self, number: usize) -> Site {
        let uplink = self.uplink.unwrap_or(Uplink::Terrestrial);
        let (rtt_ms, kbit_s, loss_percent) = match uplink {
            Uplink::Satellite => (700, Some(512), 1.0),
            Uplink::Terrestrial => (40, None, 0.0),
        };
        Site {
            name: format!("{}-{number:02}", self.name),
            node_count: self.nodes,
            uplink,
            rtt_ms: self.rtt_ms.unwrap_or(rtt_ms),
            kbit_s: self.kbit_s.or(kbit_s).filter(|&kbit_s| kbit_s > 0),
            loss_percent: self.loss_percent.unwrap_or(loss_percent),
            loss_burst_ms: self.loss_burst_ms.unwrap_or(0),
            inbound_nodes: self.inbound_nodes,
            daily_budget_mib: self.daily_budget_mib,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_text(text: &str) -> anyhow::Result<Topology> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("topology.toml");
        std::fs::write(&path, text).unwrap();
        Topology::read(&path)
    }

    #[test]
    fn keys_override_the_profile_in_a_file_saved_on_windows() {
        let text = "\u{feff}[[site]]\r\nname = 'ship'\r\ncount = 2\r\n\r\nnodes = 3\r\nuplink = 'satellite'\r\nloss_percent = 5";
        let site = read_text(text).unwrap().sites.remove(1);
        assert_eq!(site.get_node_names().last().unwrap(), "ship-02-003");
        assert_eq!(
            (site.rtt_ms, site.kbit_s, site.loss_percent),
            (700, Some(512), 5.0)
        );
    }

    #[test]
    fn errors_name_the_file_and_the_cause() {
        for (keys, expected) in [
            (
                "name = 'a'\nnode = 3",
                "topology.toml:3: unknown field `node`",
            ),
            (
                "name = 'a'\nnodes = 1001",
                "topology.toml: site \"a\": nodes is 1001",
            ),
            (
                "name = 'a'\nnodes = 1\ndaily_budget_mib = 5",
                "daily_budget_mib needs uplink",
            ),
            ("name = '../a'\nnodes = 1", "name must be"),
            ("name = 'a'\nnodes = 1\ncount = 0", "has no site"),
            (
                "name = 'a'\nnodes = 500\ncount = 999",
                "at most 20000 nodes",
            ),
            (
                "name = 'a'\nnodes = 1\nloss_percent = nan",
                "loss_percent is NaN",
            ),
        ] {
            let error = read_text(&format!("[[site]]\n{keys}")).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }

    #[test]
    fn a_preset_is_named_after_its_node_count() {
        for name in ["24", "100", "200", "1000", "6000"] {
            let topology = Topology::resolve(Path::new(name)).unwrap();
            assert_eq!(topology.count_nodes().to_string(), name);
        }
    }
}
