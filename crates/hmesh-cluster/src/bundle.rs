//! The relocatable part of a cluster: its layout, token, keys and rules.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use hmesh_identity::{Authority, NEVER_EXPIRES_MS, Role, Uplink};
use hmesh_rules::{RulePack, RuleSource};
use serde::{Deserialize, Serialize};

use crate::files::{read_json, write_json};
use crate::layout::{CONSOLE_NAME, Layout};
use crate::parallel::map_parallel;
use crate::topology::Topology;

pub(crate) const BUNDLE_FILE: &str = "bundle.json";
/// The subdirectory of a bundle that has the members' credentials.
pub const KEYS_DIRECTORY: &str = "keys";
const OPERATOR_NAME: &str = "operator";

/// What all machines of a cluster have in common.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bundle {
    pub(crate) token: String,
    pub(crate) layout: Layout,
    /// Absolute, or relative to the bundle's directory. `None` selects the built-in rules.
    pub(crate) rules_directory: Option<PathBuf>,
}

/// How a topology is spread over several machines.
#[derive(Clone, Debug, clap::Args)]
pub struct Placement {
    /// The machines' IP addresses, comma-separated. The console runs on the first
    #[arg(long, value_delimiter = ',', required = true)]
    pub machines: Vec<IpAddr>,
    /// The first port on each machine. Each process takes one number, for both UDP and TCP
    #[arg(long, default_value_t = 9000, value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// Never split a site over machines. Sites with a rate cap are never split
    #[arg(long)]
    pub whole_sites: bool,
}

impl Bundle {
    /// Writes a bundle with a copy of `rules` to `directory`, for [`crate::Cluster::join`].
    pub fn create(
        directory: &Path,
        topology: &Topology,
        rules: &[RuleSource],
        placement: Placement,
    ) -> anyhow::Result<()> {
        anyhow::ensure!(
            !directory.join(BUNDLE_FILE).exists(),
            "{} already holds a cluster",
            directory.display()
        );
        RulePack::compile(rules)?;
        let ports: Vec<u16> = (placement.base_port..=u16::MAX).collect();
        let layout = Layout::new(topology, placement.machines, &ports, placement.whole_sites)?;
        let mut bundle = Self::generate_keys(directory, layout)?;
        write_rules(&directory.join("rules"), rules)?;
        bundle.rules_directory = Some("rules".into());
        bundle.write(directory)
    }

    /// Creates a fleet with a new token, and writes the keys of its members and of one operator.
    pub(crate) fn generate_keys(directory: &Path, layout: Layout) -> anyhow::Result<Self> {
        let authority = Authority::from_seed(rand::random(), "local");
        let write_keys = |name: &str, site_name: &str, role, uplink| {
            let credentials = authority.issue_credentials(
                name,
                site_name,
                role,
                uplink,
                rand::random(),
                NEVER_EXPIRES_MS,
            );
            hmesh_credentials::write_credentials(
                &directory.join(KEYS_DIRECTORY).join(name),
                &credentials,
            )
        };
        let results = map_parallel(&Vec::from_iter(layout.get_nodes()), |node| {
            let site = layout.get_site(node);
            write_keys(
                &layout.members[node].name,
                &site.name,
                Role::Node,
                site.uplink,
            )
        });
        results.into_iter().collect::<Result<(), _>>()?;
        for (name, role) in [
            (CONSOLE_NAME, Role::Console),
            (OPERATOR_NAME, Role::Operator),
        ] {
            write_keys(name, name, role, Uplink::Terrestrial)?;
        }
        Ok(Self {
            token: hex::encode(rand::random::<[u8; 16]>()),
            layout,
            rules_directory: None,
        })
    }

    pub(crate) fn read(directory: &Path) -> anyhow::Result<Self> {
        read_json(&directory.join(BUNDLE_FILE))
    }

    pub(crate) fn write(&self, directory: &Path) -> anyhow::Result<()> {
        write_json(&directory.join(BUNDLE_FILE), self)
    }
}

/// Writes each of `rules` to its path relative to `directory`.
pub fn write_rules(directory: &Path, rules: &[RuleSource]) -> anyhow::Result<()> {
    for source in rules {
        let path = directory.join(&source.path);
        fs::create_dir_all(path.parent().unwrap_or(directory))?;
        fs::write(path, &source.text)?;
    }
    Ok(())
}
