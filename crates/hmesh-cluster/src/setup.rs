//! Creation of a cluster's directory: configuration files, link emulation and `cluster.json`.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, absolute};

use anyhow::{Context, ensure};
use hmesh_net::{EmulatedSite, LinkEmulation, LinkProfile, NetworkConfig};
use hmesh_node::config::NodeConfig;
use hmesh_proto::{MeshConfig, PeerConfig, SiteConfig};
use hmesh_rules::RulePack;
use hmesh_runtime::config::HttpConfig;
use serde_json::json;

use crate::bundle::{BUNDLE_FILE, Bundle, KEYS_DIRECTORY};
use crate::cluster::{Cluster, LEASE_DIRECTORY, SHARE_FILE, Share};
use crate::files::{write_json, write_private_file};
use crate::layout::Layout;
use crate::parallel::map_parallel;
use crate::ports::reserve_ports;
use crate::topology::Topology;

/// From this many processes on a machine, they can saturate its CPU and its disk.
const SHARED_HOST_PROCESS_COUNT: usize = 600;
/// The number of addresses of each shore site in a configuration file.
const SEED_COUNT: usize = 8;

impl Cluster {
    /// Prepares a cluster on this machine in `directory`, without starting it.
    ///
    /// A stopped cluster of the same nodes in `directory` keeps its keys and data.
    pub fn create(
        directory: &Path,
        topology: &Topology,
        rules_directory: Option<&Path>,
    ) -> anyhow::Result<Self> {
        if let Some(rules_directory) = rules_directory {
            RulePack::compile(&hmesh_rules::read_rule_directory(rules_directory)?)?;
        }
        let directory = &absolute(directory)?;
        ensure_unused(directory)?;
        let previous = directory
            .join(BUNDLE_FILE)
            .exists()
            .then(|| Bundle::read(directory))
            .transpose()?;
        let previous_port = previous
            .as_ref()
            .and_then(|bundle| Some(bundle.layout.members.last()?.port));
        let ports = reserve_ports(
            &directory.join(LEASE_DIRECTORY),
            topology.count_nodes() + 1,
            previous_port,
        )?;
        let layout = Layout::new(topology, vec![Ipv4Addr::LOCALHOST.into()], &ports, true)?;
        let mut bundle = match previous {
            Some(previous) => {
                let list_sites = |layout: &Layout| -> Vec<_> {
                    layout
                        .sites
                        .iter()
                        .map(|site| (site.name.clone(), site.node_count, site.uplink))
                        .collect()
                };
                ensure!(
                    list_sites(&previous.layout) == list_sites(&layout),
                    "{} holds a cluster with other sites; delete it or choose another directory",
                    directory.display()
                );
                Bundle { layout, ..previous }
            }
            None => Bundle::generate_keys(directory, layout)?,
        };
        bundle.rules_directory = rules_directory.map(absolute).transpose()?;
        bundle.write(directory)?;
        Self::write_share(directory, directory, 0)
    }

    /// Prepares, in `directory`, the share that `machine` has of the bundle in `bundle_directory`.
    pub fn join(directory: &Path, bundle_directory: &Path, machine: usize) -> anyhow::Result<Self> {
        ensure_unused(directory)?;
        Self::write_share(directory, bundle_directory, machine)
    }

    fn write_share(
        directory: &Path,
        bundle_directory: &Path,
        machine: usize,
    ) -> anyhow::Result<Self> {
        let machine_count = Bundle::read(bundle_directory)?.layout.machines.len();
        ensure!(
            machine < machine_count,
            "machine is {machine}, but must be below {machine_count}"
        );
        write_json(
            &directory.join(SHARE_FILE),
            Share {
                bundle_directory: absolute(bundle_directory)?,
                machine,
            },
        )?;
        for name in ["config", "logs", "run"] {
            fs::create_dir_all(directory.join(name))?;
        }
        let cluster = Self::open(directory)?;
        cluster.create_link_emulation()?;
        let results = map_parallel(&cluster.get_local_members(), |member| {
            cluster.write_config(member)
        });
        results.into_iter().collect::<anyhow::Result<()>>()?;
        cluster.write_manifest()?;
        Ok(cluster)
    }

    /// Writes the file through which the members share their emulated links.
    pub fn create_link_emulation(&self) -> anyhow::Result<()> {
        let layout = self.get_layout();
        let mut sites: Vec<_> = layout
            .sites
            .iter()
            .enumerate()
            .map(|(index, site)| EmulatedSite {
                link: LinkProfile {
                    rtt_ms: site.rtt_ms,
                    kbit_s: site.kbit_s,
                    loss_percent: site.loss_percent,
                    loss_burst_ms: site.loss_burst_ms,
                    inbound_count: site.inbound_nodes,
                },
                addresses: layout
                    .get_site_nodes(index)
                    .map(|node| layout.get_mesh_address(node))
                    .collect(),
            })
            .collect();
        sites.push(EmulatedSite {
            link: LinkProfile::default(),
            addresses: vec![layout.get_mesh_address(layout.get_console_index())],
        });
        LinkEmulation::create(&self.get_emulation_path(), &sites)?;
        Ok(())
    }

    fn build_mesh_config(&self, member: usize) -> MeshConfig {
        let layout = self.get_layout();
        let own_site = layout.members[member].site;
        let peers = own_site
            .into_iter()
            .flat_map(|site| layout.get_site_nodes(site))
            .map(|node| PeerConfig {
                name: layout.members[node].name.clone(),
                address: layout.get_mesh_address(node).into(),
            });
        let sites = layout.sites.iter().enumerate().map(|(index, site)| {
            // Members get different seeds, so that no node is dialled by the whole fleet.
            let open_count = site.count_open_nodes();
            let seed_count = SEED_COUNT.min(open_count);
            let offsets =
                (0..seed_count).map(|rank| (member + rank * open_count / seed_count) % open_count);
            let first_node = layout.get_site_nodes(index).start;
            SiteConfig {
                name: site.name.clone(),
                uplink: site.uplink,
                seeds: offsets
                    .map(|offset| layout.get_mesh_address(first_node + offset).into())
                    .collect(),
            }
        });
        MeshConfig {
            peers: peers.collect(),
            sites: sites.collect(),
            uplink_daily_budget_mib: own_site.and_then(|site| layout.sites[site].daily_budget_mib),
            ..MeshConfig::default()
        }
    }

    fn write_config(&self, index: usize) -> anyhow::Result<()> {
        let layout = self.get_layout();
        let member = &layout.members[index];
        let bundle_directory = &self.share.bundle_directory;
        let data_directory = self.get_data_directory(index);
        let credentials_directory = bundle_directory.join(KEYS_DIRECTORY).join(&member.name);
        let rules_directory = self.get_rules_directory();
        let mesh = self.build_mesh_config(index);
        let network = NetworkConfig {
            listen: layout.get_mesh_address(index),
            emulation_file: Some(self.get_emulation_path()),
            ..NetworkConfig::default()
        };
        let http = HttpConfig {
            listen: layout.get_http_address(index),
            admin_token: Some(self.bundle.token.clone().try_into()?),
            ..HttpConfig::default()
        };
        let mut table = toml::Table::try_from(NodeConfig {
            rules_directory,
            shared_host: layout.members.len() / layout.machines.len() >= SHARED_HOST_PROCESS_COUNT,
            mesh,
            network,
            http,
            ..NodeConfig::new(data_directory, credentials_directory)
        })?;
        // It has only defaults, some of which an earlier release would refuse.
        table.remove("ingest");
        if member.site.is_none() {
            // The console has all of a node's other settings.
            table.remove("shared_host");
        }
        write_private_file(&self.get_config_path(index), table.to_string().as_bytes())
    }

    /// Sets `mesh.NAME` in the configuration of `member`, for its next start.
    pub fn set_mesh_setting(
        &self,
        member: usize,
        name: &str,
        value: impl Into<toml::Value>,
    ) -> anyhow::Result<()> {
        let path = self.get_config_path(member);
        let mut table: toml::Table = fs::read_to_string(&path)?.parse()?;
        (table.get_mut("mesh").and_then(toml::Value::as_table_mut))
            .ok_or_else(|| anyhow::anyhow!("{} has no [mesh] table", path.display()))?
            .insert(name.to_owned(), value.into());
        write_private_file(&path, table.to_string().as_bytes())
    }

    fn write_manifest(&self) -> anyhow::Result<()> {
        let layout = self.get_layout();
        let descriptions = self.get_local_members().into_iter().map(|index| {
            let member = &layout.members[index];
            json!({
                "name": member.name,
                "site": member.site.map(|site| &layout.sites[site].name),
                "url": layout.get_url(index),
                "mesh_address": layout.get_mesh_address(index),
                "data_directory": self.get_data_directory(index),
                "config_file": self.get_config_path(index),
                "log_file": self.get_log_path(index),
            })
        });
        let (nodes, console) = self.split_console(descriptions.collect());
        let manifest = json!({"token": self.bundle.token, "console": console, "nodes": nodes});
        write_json(&self.get_directory().join("cluster.json"), manifest)
    }
}

/// Creates `directory`, refuses it if a cluster runs there, and frees a stopped cluster's ports.
fn ensure_unused(directory: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    if directory.join(SHARE_FILE).exists() {
        let cluster = Cluster::open(directory)?;
        ensure!(
            cluster
                .get_local_members()
                .into_iter()
                .all(|member| cluster.get_process(member).is_none()),
            "a cluster is running in {}; stop it with `hmesh cluster down`",
            directory.display()
        );
        cluster.shut_down()?;
    }
    Ok(())
}
