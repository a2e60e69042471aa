//! Settings of the protocol.

use std::net::SocketAddr;

use hmesh_identity::Uplink;
use serde::{Deserialize, Serialize};

use crate::Address;

/// After the loss of any two disks, three archives remain, and no leaf has to stand in.
const DEFAULT_ARCHIVE_COUNT: usize = 5;

fn is_default_archive_count(archive_count: &usize) -> bool {
    *archive_count == DEFAULT_ARCHIVE_COUNT
}

/// A node of the same site to contact at the start. It counts as enrolled until it is retired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    /// The name in the node's certificate.
    pub name: String,
    /// The node's mesh address.
    pub address: Address,
}

/// A site of the fleet. Sites that are not listed are learned from peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    /// The site name in its nodes' certificates.
    pub name: String,
    /// How the site reaches the others.
    pub uplink: Uplink,
    /// Mesh addresses of some nodes that other sites can dial. A site that only dials out has none.
    #[serde(default)]
    pub seeds: Vec<Address>,
}

/// Enough for the 3 million records that an owner has after three weeks at the largest planned load.
const DEFAULT_SUMMARY_MEMORY_MIB: f64 = 256.0;

fn is_default_summary_memory(size_mib: &f64) -> bool {
    *size_mib == DEFAULT_SUMMARY_MEMORY_MIB
}

/// Settings of one node or console.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MeshConfig {
    /// The address at which other sites reach this node. If it is unset, the node uses the address
    /// at which it was dialled.
    pub advertise: Option<SocketAddr>,
    /// Nodes of the same site. The list may include this node.
    pub peers: Vec<PeerConfig>,
    /// Sites of the fleet. The list may include this node's site.
    pub sites: Vec<SiteConfig>,
    /// How long evidence and verdicts are kept. It bounds the longest outage that loses nothing.
    pub retention_days: f64,
    /// The size of the whole data directory. A site's nodes with the largest budgets are its archives.
    /// `None` is unlimited; the driver replaces it with a share of the disk.
    pub disk_budget_mib: Option<u32>,
    /// The longest time for which a gateway defers a 64-byte signature over the satellite.
    /// With 0, every record carries one.
    pub uplink_signature_interval_ms: u32,
    /// Whether this process has outputs. It then needs its site's alerts even as a leaf, and its peers' announcements.
    #[serde(skip)]
    pub has_outputs: bool,
    /// The number of archives in a site, at least three. All nodes of a site need the same value. Tests
    /// lower it, so that small sites have leaves.
    #[serde(skip_serializing_if = "is_default_archive_count")]
    pub archive_count: usize,
    /// The memory of a ring owner's summaries. A holder's take up to half as much. Beyond that, both use
    /// the disk, and an owner's evaluations become slower.
    #[serde(skip_serializing_if = "is_default_summary_memory")]
    pub summary_memory_mib: f64,
    /// What a vessel may send and receive over its satellite link in one UTC day. Beyond it, evidence waits
    /// on board unless the shore requests it. `None` is unlimited.
    pub uplink_daily_budget_mib: Option<u32>,
}

impl Default for MeshConfig {
    fn default() -> Self {
        MeshConfig {
            advertise: None,
            peers: Vec::new(),
            sites: Vec::new(),
            retention_days: 21.0,
            disk_budget_mib: None,
            uplink_signature_interval_ms: 8000,
            has_outputs: false,
            archive_count: DEFAULT_ARCHIVE_COUNT,
            summary_memory_mib: DEFAULT_SUMMARY_MEMORY_MIB,
            uplink_daily_budget_mib: None,
        }
    }
}

impl MeshConfig {
    /// Whether a peer or a seed is given by its host name.
    pub fn has_host_names(&self) -> bool {
        let seeds = self.sites.iter().flat_map(|site| &site.seeds);
        (self.peers.iter().map(|peer| &peer.address).chain(seeds))
            .any(|address| address.get_name().is_some())
    }

    /// Returns the disk budget in bytes.
    pub fn get_disk_budget_bytes(&self) -> u64 {
        u64::from(self.disk_budget_mib.unwrap_or(u32::MAX)) << 20
    }

    /// Returns [`Self::summary_memory_mib`] in bytes.
    pub fn get_summary_memory_bytes(&self) -> usize {
        (self.summary_memory_mib * f64::from(1 << 20)) as usize
    }

    /// Returns the daily budget of a vessel's uplink in bytes.
    pub fn get_uplink_budget_bytes(&self) -> Option<u64> {
        (self.uplink_daily_budget_mib).map(|budget_mib| u64::from(budget_mib) << 20)
    }

    /// Returns the retention period in milliseconds.
    pub fn get_retention_ms(&self) -> i64 {
        (self.retention_days.clamp(0.0, u32::MAX.into()) * 86_400_000.0) as i64
    }
}
