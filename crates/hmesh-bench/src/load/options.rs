//! The command-line options of a load.

use anyhow::ensure;
use hmesh_cluster::Cluster;
use serde::{Deserialize, Serialize};

use super::failover::FailoverTarget;
use super::roles::{Role, fetch_fleet_roles};

/// What happens on top of the background load and the planted attacks.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Scenario {
    /// No faults
    Steady,
    /// One entity causes events on every node
    Scanner,
    /// A third of the nodes is cut off, healed, and sent its matching events again
    Heal,
    /// Random nodes are killed, paused or wiped, and return
    Churn,
    /// Every 45 s, the nodes that carry a vessel's uplink are killed for 15 s
    Failover,
    /// Role holders are stopped for 0.2 to 0.8 s at a time, or have slow syncs
    Slow,
    /// Scanner, heal and churn at once, and a crash of the console
    All,
    /// As `all`, with faults aimed at role holders, and a check of each promise
    Promises,
}

/// The parameters of a load. All machines of a cluster must use the same values.
#[derive(Clone, Debug, PartialEq, clap::Parser, Serialize, Deserialize)]
pub struct LoadOptions {
    /// What happens on top of the background load and the planted attacks
    pub(super) scenario: Scenario,
    /// The events, rules and network
    #[arg(long, value_enum, default_value_t)]
    pub workload: super::Workload,
    /// The length of the load
    #[arg(long, default_value_t = 180, value_parser = clap::value_parser!(i64).range(1..=86_400))]
    pub(super) duration_s: i64,
    /// Events per second and node, on average
    #[arg(long, default_value_t = 333.0)]
    pub(super) rate: f64,
    /// The share of events that match a rule
    #[arg(long, default_value_t = 1.0)]
    pub(super) match_percent: f64,
    /// The same share on vessels [default: --match-percent]
    #[arg(long)]
    pub(super) vessel_match_percent: Option<f64>,
    /// The share ashore for 10 s in the middle of the load, as further matching events
    #[arg(long)]
    pub(super) burst_percent: Option<f64>,
    /// This many nodes of each site get 90% of its matching events, as firewalls' collectors do
    #[arg(long, default_value_t = 0)]
    pub(super) heavy_nodes: usize,
    /// The interval between requests to one node
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(i64).range(10..=1_000))]
    pub(super) batch_ms: i64,
    /// Planted attacks per second in the whole fleet. There are as many decoys
    #[arg(long, default_value_t = 4.0)]
    pub(super) attack_rate: f64,
    /// The number of scanners
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub(super) scanner_count: u32,
    /// Events per second, node and scanner. Scanners start after a fifth of the duration
    #[arg(long, default_value_t = 1.0)]
    pub(super) scanner_rate: f64,
    /// The share of nodes that fail per minute
    #[arg(long, default_value_t = 5.0)]
    pub(super) churn_percent: f64,
    /// The nodes that the scenario `failover` kills
    #[arg(long, value_enum, default_value_t)]
    pub(super) failover_target: FailoverTarget,
    /// In the scenario `slow`, every second fault delays the node's syncs. Needs strace
    #[arg(long)]
    pub(super) slow_syncs: bool,
    /// The length of the cut, which is centred in the load [default: half the duration]
    #[arg(long)]
    pub(super) cut_s: Option<i64>,
    /// Cut off these machines (indexes, comma-separated) instead of a seeded third of the nodes
    #[arg(long, value_delimiter = ',')]
    pub(super) cut_machines: Vec<usize>,
    /// `bench` only: start with this many million contributions of 20 days on disk. The last vessel and
    /// the last shore site are cut off until the cut ends
    #[arg(long)]
    pub(super) history_millions: Option<f64>,
    /// First send this many million matching events of the last 20.5 days. Needs the production load
    #[arg(long, conflicts_with = "history_millions")]
    pub(super) aged_millions: Option<f64>,
    /// Put the next boundary of the weekly windows in the middle of the load. This many more addresses
    /// have an episode on both sides of it
    #[arg(long, default_value_t = 0, requires = "aged_millions", value_parser = clap::value_parser!(u32).range(..=200_000))]
    pub(super) continuing_keys: u32,
    /// After the history, time the restart of an archive, and its copy onto an empty disk
    #[arg(long, requires = "aged_millions", conflicts_with = "continuing_keys")]
    pub(super) recovery: bool,
    /// After the history, time how long a restarted ring owner takes to load and decide it
    #[arg(long, requires = "aged_millions", conflicts_with = "continuing_keys")]
    #[serde(default)]
    pub(super) handoff: bool,
    /// When the history of `aged_millions` ends.
    #[arg(skip)]
    pub(super) history_end_ms: Option<i64>,
    /// The seed of events and faults [default: the start time]
    #[arg(long)]
    pub(super) seed: Option<u64>,
    /// The roles of each node before the load. Empty unless the scenario needs them.
    #[arg(skip)]
    pub(super) node_roles: Vec<Vec<Role>>,
}

impl LoadOptions {
    /// Checks the ranges of the values.
    pub fn validate(&self) -> anyhow::Result<()> {
        for (flag, value, limit) in [
            ("rate", self.rate, 40_000_000.0 / self.batch_ms as f64),
            ("match-percent", self.match_percent, 100.0),
            (
                "attack-rate",
                self.attack_rate,
                300_000.0 / self.duration_s as f64,
            ),
            (
                "scanner-rate",
                self.scanner_rate,
                10_000.0 / f64::from(self.scanner_count),
            ),
            (
                "history-millions",
                self.history_millions.unwrap_or(0.0),
                100_000.0,
            ),
            (
                "vessel-match-percent",
                self.vessel_match_percent.unwrap_or(0.0),
                100.0,
            ),
            (
                "aged-millions",
                self.aged_millions.unwrap_or(0.0),
                100_000.0,
            ),
            ("burst-percent", self.burst_percent.unwrap_or(0.0), 100.0),
            ("churn-percent", self.churn_percent, 100.0),
            (
                "cut-s",
                self.cut_s.unwrap_or(0) as f64,
                self.duration_s as f64,
            ),
        ] {
            ensure!(
                (0.0..=limit).contains(&value),
                "--{flag} is {value}, but must be from 0 to {limit:.0}"
            );
        }
        ensure!(
            self.aged_millions.is_none() || self.workload == super::Workload::Production,
            "--aged-millions needs --workload production"
        );
        Ok(())
    }

    /// Reads the roles of the nodes of `cluster`, if the scenario aims faults at them.
    pub fn discover_roles(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        if matches!(
            self.scenario,
            Scenario::Failover | Scenario::Slow | Scenario::Promises
        ) {
            // Uplinks may be established only after the nodes are ready.
            hmesh_cluster::sleep_until(hmesh_cluster::get_unix_ms() + super::RECONNECT_MS);
            self.node_roles = fetch_fleet_roles(cluster)?;
        }
        Ok(())
    }

    pub(super) fn includes(&self, scenario: Scenario) -> bool {
        self.scenario == scenario || matches!(self.scenario, Scenario::All | Scenario::Promises)
    }

    pub(super) fn get_attack_count(&self) -> u32 {
        (self.attack_rate * self.duration_s as f64) as u32
    }

    pub(super) fn get_duration_ms(&self) -> i64 {
        self.duration_s * 1_000
    }
}
