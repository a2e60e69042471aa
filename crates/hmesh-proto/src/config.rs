//! Settings of the protocol.

use std::net::SocketAddr;

use hmesh_identity::Uplink;
use serde::{Deserialize, Serialize};

/// A node of the same site to contact at the start. It counts as enrolled until it is retired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    /// The name in the node's certificate.
    pub name: String,
    /// The node's mesh address.
    pub address: SocketAddr,
}

/// A site of the fleet. Sites that are not listed are learned from peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    /// The site name in its nodes' certificates.
    pub name: String,
    /// How the site reaches the others.
    pub uplink: Uplink,
    /// Mesh addresses of some of its nodes. Vessels are never dialled and need none.
    #[serde(default)]
    pub seeds: Vec<SocketAddr>,
}

/// Settings of one node or console.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MeshConfig {
    /// The address at which peers reach this process. The driver fills it in from its listening
    /// address. If it is unset, a node uses the address that its peers observe.
    pub advertise: Option<SocketAddr>,
    /// Nodes of the same site. The list may include this node.
    pub peers: Vec<PeerConfig>,
    /// Sites of the fleet. The list may include this node's site.
    pub sites: Vec<SiteConfig>,
    /// How long evidence and verdicts are kept. It bounds the longest outage that loses nothing.
    pub retention_days: u32,
    /// Disk space for logs and indexes. Above it, evidence that is no longer needed expires early,
    /// and if that is not enough, events are refused.
    pub disk_budget_mib: u64,
    /// The longest time for which a gateway defers a 64-byte signature over the satellite.
    /// With 0, every record carries one.
    pub uplink_signature_interval_ms: u32,
}

impl Default for MeshConfig {
    fn default() -> Self {
        MeshConfig {
            advertise: None,
            peers: Vec::new(),
            sites: Vec::new(),
            retention_days: 21,
            disk_budget_mib: 64 * 1024,
            uplink_signature_interval_ms: 8000,
        }
    }
}

impl MeshConfig {
    /// Returns the retention period in milliseconds.
    pub fn get_retention_ms(&self) -> i64 {
        i64::from(self.retention_days) * 86_400_000
    }
}
