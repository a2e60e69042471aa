//! The results of queries to `Mesh`.

use std::collections::BTreeMap;

use hmesh_identity::Uplink;
use serde::{Deserialize, Serialize};

/// The state of one node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The node's name.
    pub node: String,
    /// The site's name.
    pub site: String,
    /// False while the node catches up, and if its certificate has expired or is revoked.
    pub ready: bool,
    /// Members of the site that are not known to be dead, this node included.
    pub members_alive: usize,
    /// Enrolled members of the site, this node included.
    pub members_enrolled: usize,
    /// The version of the rules in use, in hexadecimal.
    pub rule_version: String,
    /// What keeps this process from its peers or from a role.
    #[serde(default)]
    pub problems: Vec<super::Problem>,
}

/// The score of one key from the evidence of the node's site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteScore {
    /// The sum or count.
    pub score: f64,
    /// The names of the nodes that acknowledged the evidence, sorted.
    pub sources: Vec<String>,
    /// False if the score may lack acknowledged evidence: on a minority or without an archive, while
    /// a member's entries are late, or on a vessel that has yet to hear from its mirrors.
    pub complete: bool,
}

/// The roles that a node has in its own view.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roles {
    /// Whether the node is the root of its site's broadcast tree.
    pub tree_root: bool,
    /// Whether the node keeps only its own logs.
    #[serde(default)]
    pub leaf: bool,
    /// Whether the node is a delegate of a shore site.
    pub delegate: bool,
    /// Whether the node is the gateway of a vessel.
    pub gateway: bool,
    /// The sites whose logs the node mirrors.
    pub mirrored_sites: Vec<String>,
    /// The vessels whose uplink ends at this node.
    pub uplink_sites: Vec<String>,
    /// The number of ring partitions that the node owns.
    pub owned_partition_count: usize,
}

/// The nodes that decide a key, in one node's view.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Owners {
    /// The key's ring partition.
    pub partition: u16,
    /// The first three deciders of this site, in rank order.
    pub site_deciders: Vec<String>,
    /// The shore sites of the ring owners, in rank order.
    pub ring_sites: Vec<String>,
    /// The ring owners that are in this node's site.
    pub ring_owners: Vec<String>,
}

/// What is known of one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteReport {
    /// The site's name.
    pub site: String,
    /// How the site reaches the others.
    pub uplink: Uplink,
    /// Whether the site is retired.
    pub is_retired: bool,
    /// Whether news from the site is arriving; on a vessel, whether news from the shore is.
    pub connected: bool,
    /// The Unix time of the last news, if any arrived. The fields below are as of that time.
    pub last_heard_ms: Option<i64>,
    /// Live members.
    pub members_alive: usize,
    /// Enrolled members.
    pub members_enrolled: usize,
    /// Entries that wait for the site's uplink.
    pub backlog_entries: u64,
    /// `None` unless the site is a vessel with a daily budget.
    pub uplink_usage: Option<UplinkUsage>,
    /// The version of the site's rules, in hexadecimal.
    pub rule_version: Option<String>,
    /// Its blind spots and releases.
    pub health: super::Health,
}

/// A vessel's satellite traffic of one day, in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkUsage {
    /// The number of UTC days since 1970, by the vessel's clock.
    pub day: i32,
    /// The daily budget.
    pub budget_bytes: u64,
    /// It continues to rise beyond the budget, with the traffic that detection needs.
    pub used_bytes: u64,
}

impl UplinkUsage {
    /// Whether evidence waits on board for the next day.
    pub fn is_exhausted(&self) -> bool {
        self.used_bytes >= self.budget_bytes
    }
}

/// One metric without labels.
#[derive(Clone, Debug, PartialEq)]
pub struct Metric {
    /// The name, without the `hmesh_` prefix or the `_total` suffix.
    pub name: &'static str,
    /// The description.
    pub help: &'static str,
    /// The current value.
    pub value: f64,
}

/// A snapshot of the protocol's metrics.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Metrics {
    /// Values that only grow.
    pub counters: Vec<Metric>,
    /// Values that rise and fall.
    pub gauges: Vec<Metric>,
    /// Counts of dropped input, by reason.
    pub drops: BTreeMap<&'static str, u64>,
}
