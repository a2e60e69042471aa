//! `hmesh bench-uplink`: one vessel and three ports, with the satellite link under test.

mod outage;
mod probes;
mod traffic;

use std::ops::Range;
use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;

use self::outage::{ingest_backlog, print_drain};
use self::probes::{PROBE_RULE, check_probes, send_probes};
use self::traffic::{print_log_shipping, print_traffic, sample_traffic};
use super::faults::{Cut, Fault, FaultKind};
use super::{LoadOptions, Plan, RECONNECT_MS, build_rule_sources, check_records, run_load};
use crate::parallel::join_thread;
use crate::{Cluster, ScopedCluster, Topology, get_unix_ms};

const VESSEL_SITE: usize = 0;
const VESSEL_EVENTS_PER_S: f64 = 50.0 * 333.0;
/// How long after the load a probe may still wait in a backlog.
const PROBE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(120);
const FAULT_INTERVAL_MS: i64 = 30_000;
const FAULT_DURATION_MS: i64 = 8_000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scenario {
    /// No events
    Idle,
    /// The reference load, compared with shipping its logs
    Steady,
    /// The load starts at the heal of a cut, during which back-dated events were ingested
    Outage,
    /// The link is cut for 8 s in every 30 s
    Flapping,
    /// The gateway is killed for 8 s in every 30 s
    Restart,
    /// 20 scanners each cause 2 events a second on every node
    Flood,
}

/// The arguments of `hmesh bench-uplink`.
#[derive(clap::Args)]
pub struct UplinkOptions {
    /// What happens on the link
    scenario: Scenario,
    /// The length of the measurement
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(i64).range(10..=7_200))]
    duration_s: i64,
    /// The link's rate in each direction
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..))]
    kbit_s: u32,
    /// The vessel's node count. Together they always get the events of 50 nodes
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(2..=500))]
    nodes: u16,
    /// The share of events that match a rule
    #[arg(long, default_value_t = 1.0)]
    match_percent: f64,
    /// Attacks per second that a vessel's event completes ashore. Each sends its alert down the link
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(i64).range(0..=20))]
    probe_rate: i64,
    /// The length of the outage whose matching events are ingested
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(i64).range(1..=10_080))]
    outage_minutes: i64,
    /// The program that the nodes run [default: this one]
    #[arg(long)]
    executable: Option<PathBuf>,
}

impl UplinkOptions {
    fn build_load_options(&self) -> LoadOptions {
        let scenario = match self.scenario {
            Scenario::Flood => "scanner",
            _ => "steady",
        };
        LoadOptions {
            duration_s: self.duration_s,
            rate: match self.scenario {
                Scenario::Idle => 0.0,
                _ => VESSEL_EVENTS_PER_S / f64::from(self.nodes),
            },
            match_percent: self.match_percent,
            attack_rate: 0.0,
            scanner_count: 20,
            scanner_rate: 2.0,
            ..LoadOptions::parse_from(["load", scenario])
        }
    }
}

/// Runs one scenario and prints its figures. Fails on a missed, false or duplicate alert.
pub fn run_uplink_benchmark(options: &UplinkOptions) -> anyhow::Result<()> {
    let load_options = options.build_load_options();
    load_options.validate()?;
    let node_count = usize::from(options.nodes);
    let mut topology = Topology::from_sizes(&[
        ("vessel", 1, node_count),
        ("port", 3, node_count.div_ceil(20)),
    ])?;
    topology.sites[VESSEL_SITE].kbit_s = Some(options.kbit_s);
    let executable = options
        .executable
        .clone()
        .map_or_else(std::env::current_exe, std::path::absolute)?;
    let cluster = ScopedCluster::create(None, &topology, &build_rule_sources(), executable)?;
    cluster.destroy_on_signal()?;
    cluster.start_all()?;
    crate::sleep_until(get_unix_ms() + RECONNECT_MS);
    if options.scenario == Scenario::Outage {
        let sides: Vec<u16> = select_vessel(&cluster).into_iter().map(u16::from).collect();
        cluster.set_partition(&sides)?;
        ingest_backlog(&cluster, &load_options, options.outage_minutes * 60)?;
    }

    let start_ms = get_unix_ms() + 1_000;
    let period_ms = start_ms..start_ms + load_options.get_duration_ms();
    let build_plan = || Plan::new(load_options.clone(), cluster.get_layout().clone(), start_ms);
    let plan = build_plan()?;
    let (record, samples, probes, outages_ms) = std::thread::scope(|scope| {
        let samples = scope.spawn(|| sample_traffic(&cluster, &period_ms));
        let probes = scope.spawn(|| send_probes(&cluster, &period_ms, options.probe_rate));
        let outages_ms = scope.spawn(|| cause_faults(&cluster, options.scenario, &period_ms));
        (
            run_load(&cluster, plan),
            join_thread(samples),
            join_thread(probes),
            join_thread(outages_ms),
        )
    });
    let (mut record, outages_ms) = (record?, outages_ms?);
    let console = cluster.get_client(cluster.get_layout().get_console_index());
    crate::wait_until(PROBE_TIMEOUT, || {
        console
            .list_alerts()
            .iter()
            .flatten()
            .filter(|alert| alert.rule == PROBE_RULE)
            .count()
            >= probes.len()
    });
    let alerts = console.list_alerts()?;
    let plan = build_plan()?;
    drop(cluster);

    print_traffic(&samples);
    match options.scenario {
        Scenario::Steady => print_log_shipping(plan)?,
        Scenario::Outage => print_drain(&samples, &alerts, options.kbit_s),
        _ => {}
    }
    check_probes(&probes, &alerts, &outages_ms)?;
    record
        .alerts
        .retain(|observed| observed.alert.rule != PROBE_RULE);
    check_records(vec![record])?.ensure_correct()
}

/// Returns for each member whether it is on the vessel.
fn select_vessel(cluster: &Cluster) -> Vec<bool> {
    let layout = cluster.get_layout();
    let nodes = layout.get_site_nodes(VESSEL_SITE);
    (0..layout.members.len())
        .map(|member| nodes.contains(&member))
        .collect()
}

fn find_gateway(cluster: &Cluster) -> anyhow::Result<usize> {
    let is_gateway = |node: &usize| {
        let roles = cluster
            .get_client(*node)
            .get_json::<serde_json::Value>("/v1/roles");
        roles.is_ok_and(|roles| roles["gateway"] == true)
    };
    cluster
        .get_layout()
        .get_site_nodes(VESSEL_SITE)
        .find(is_gateway)
        .context("the vessel has no gateway")
}

/// Causes the faults of `scenario`, and returns the periods in which the link was cut.
fn cause_faults(
    cluster: &Cluster,
    scenario: Scenario,
    period_ms: &Range<i64>,
) -> anyhow::Result<Vec<Range<i64>>> {
    let mut outages_ms = Vec::new();
    if scenario == Scenario::Outage {
        crate::sleep_until(period_ms.start);
        cluster.set_partition(&[])?;
        outages_ms.push(0..period_ms.start);
    }
    let starts_ms = period_ms.start + 2_000..period_ms.end - FAULT_DURATION_MS - RECONNECT_MS;
    for start_ms in starts_ms.step_by(FAULT_INTERVAL_MS as usize) {
        let period_ms = start_ms..start_ms + FAULT_DURATION_MS;
        if scenario == Scenario::Flapping {
            let is_cut_off = select_vessel(cluster);
            outages_ms.push(
                Cut {
                    is_cut_off,
                    period_ms,
                }
                .execute(cluster)?,
            );
        } else if scenario == Scenario::Restart {
            crate::sleep_until(start_ms);
            let member = find_gateway(cluster)?;
            Fault {
                role: None,
                member,
                kind: FaultKind::Kill,
                period_ms,
            }
            .execute(cluster)?;
        }
    }
    Ok(outages_ms)
}
