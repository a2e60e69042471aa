//! `hmesh bench outage`: vessels return from a long outage, and the oracle checks every late alert.
//!
//! The load is a [`Plan`] of matching events only, which started when the outage did. While the
//! vessels are cut off, the nodes get its past as fast as they accept it. It then continues in real
//! time, with the same entities.

mod check;
mod ingest;
mod progress;

use std::path::PathBuf;

use anyhow::ensure;
use clap::Parser;
use hmesh_cluster::parallel::join_thread;
use hmesh_cluster::{Alert, Cluster, Layout, ScopedCluster, Topology, get_unix_ms, sleep_until};

use self::check::check_alerts;
use self::ingest::{Ingest, REQUEST_TIMEOUT, wait_until_idle};
use self::progress::follow_drain;
use super::threshold_keys::ThresholdKeys;
use super::{LoadOptions, Plan, RECONNECT_MS, Workload};

const MATCHING_EVENTS_PER_NODE_S: f64 = 3.33;
/// Each vessel gets the events of this many nodes, however many it has.
const VESSEL_LOAD_NODES: f64 = 50.0;
/// For each vessel. A quarter of them lie within a vessel, and a quarter span the cut.
const OUTAGE_ATTACK_COUNT: u32 = 100;
const LIVE_ATTACKS_PER_S: i64 = 2;
/// Long enough for every connection over the satellite to time out.
const MIN_CUT_MS: i64 = 40_000;
/// The load runs in real time for at least this long before the heal.
const WARM_UP_MS: i64 = 10_000;

/// The arguments of `hmesh bench outage`.
#[derive(clap::Args)]
pub struct OutageOptions {
    /// The events and rules
    #[arg(long, value_enum, default_value_t)]
    workload: Workload,
    /// The length of the outage
    #[arg(long, default_value_t = 140, value_parser = clap::value_parser!(i64).range(1..=10_080))]
    outage_minutes: i64,
    /// The length of the measurement after the heal
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(i64).range(60..=86_400))]
    duration_s: i64,
    /// The shore gets the events of this many nodes
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u16).range(1..))]
    shore_load_nodes: u16,
    /// Of those events, send only the keys near their threshold. For one vessel and the reference load
    #[arg(long, conflicts_with_all = ["workload", "vessels"])]
    sample_shore: bool,
    /// Each link's rate in each direction
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..))]
    kbit_s: u32,
    /// The number of vessels
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=100))]
    vessels: u16,
    /// Each vessel's node count. Together they always get the events of 50 nodes
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(2..=500))]
    nodes: u16,
    /// The program that the nodes run [default: this one]
    #[arg(long)]
    executable: Option<PathBuf>,
    /// Use this machine's share of a running cluster. Each of its machines must run the command
    #[arg(long, conflicts_with_all = ["kbit_s", "vessels", "nodes", "executable"])]
    dir: Option<PathBuf>,
    /// The Unix time of the heal, which several machines need [default: when the nodes are idle]
    #[arg(long, value_parser = clap::value_parser!(i64).range(0..1 << 40))]
    heal_at_s: Option<i64>,
}

/// What the console listed at the end of a run.
struct Outcome {
    plan: Plan,
    heal_ms: i64,
    alerts: Vec<Alert>,
    is_drained: bool,
}

/// Runs the benchmark and prints its figures. Fails on a false or duplicate alert, and on a missed
/// one unless a backlog remains.
pub fn run_outage_benchmark(options: &OutageOptions) -> anyhow::Result<()> {
    let outcome = match &options.dir {
        Some(directory) => run_outage(&Cluster::open(directory)?, options)?,
        None => run_outage(&*start_cluster(options)?, options)?,
    };
    outcome.as_ref().map_or(Ok(()), check_alerts)
}

fn start_cluster(options: &OutageOptions) -> anyhow::Result<ScopedCluster> {
    let mut topology = Topology::from_sizes(&[
        ("vessel", options.vessels, options.nodes.into()),
        ("port", 3, 1),
    ])?;
    for site in topology.sites.iter_mut().filter(|site| site.is_vessel()) {
        site.kbit_s = Some(options.kbit_s);
    }
    let executable =
        (options.executable.clone()).map_or_else(std::env::current_exe, std::path::absolute)?;
    let rules = options.workload.build_rule_sources();
    let cluster = ScopedCluster::create(None, &topology, &rules, executable)?;
    cluster.destroy_on_signal()?;
    cluster.start_all()?;
    Ok(cluster)
}

/// Plans the events from the start of the outage until `end_ms`.
fn plan_outage(layout: &Layout, options: &OutageOptions, end_ms: i64) -> anyhow::Result<Plan> {
    let load_options = LoadOptions {
        workload: options.workload,
        duration_s: options.outage_minutes * 60,
        rate: MATCHING_EVENTS_PER_NODE_S,
        match_percent: 100.0,
        batch_ms: 1_000,
        attack_rate: 0.0,
        ..LoadOptions::parse_from(["load", "steady"])
    };
    let start_ms = end_ms - load_options.get_duration_ms();
    let mut plan = Plan::new(load_options, layout.clone(), start_ms)?;
    let (vessels, shore): (Vec<_>, Vec<_>) = layout.sites.iter().partition(|site| site.is_vessel());
    let shore_node_count: usize = shore.iter().map(|site| site.node_count).sum();
    plan.scale_rates(|node| match layout.get_site(node) {
        site if site.is_vessel() => VESSEL_LOAD_NODES / site.node_count as f64,
        _ if options.sample_shore => 0.0,
        _ => f64::from(options.shore_load_nodes) / shore_node_count as f64,
    });
    if options.sample_shore {
        let events_per_s = f64::from(options.shore_load_nodes) * MATCHING_EVENTS_PER_NODE_S;
        plan.threshold_keys = ThresholdKeys::sample_shore(events_per_s, shore_node_count).into();
    }
    plan.add_attacks(
        plan.start_ms..end_ms - MIN_CUT_MS,
        OUTAGE_ATTACK_COUNT * vessels.len() as u32,
    );
    Ok(plan)
}

/// Returns the outcome if the console runs on this machine.
fn run_outage(cluster: &Cluster, options: &OutageOptions) -> anyhow::Result<Option<Outcome>> {
    let layout = cluster.get_layout();
    ensure!(
        layout.machines.len() == 1 || options.heal_at_s.is_some(),
        "a cluster of {} machines needs --heal-at-s",
        layout.machines.len()
    );
    sleep_until(get_unix_ms() + RECONNECT_MS);
    let sites = layout.members.iter().map(|member| member.site);
    let sides = sites.map(|site| site.is_some_and(|site| layout.sites[site].is_vessel()));
    cluster.set_partition(&Vec::from_iter(sides.map(u16::from)))?;
    let cut_ms = get_unix_ms();
    let fixed_heal_ms = options.heal_at_s.map(|time_s| time_s * 1_000);
    let plan = plan_outage(layout, options, fixed_heal_ms.unwrap_or(cut_ms))?;

    let mut ingest = Ingest::new(cluster, plan);
    ingest.send_events_until(cut_ms)?;
    let ingest_ms = get_unix_ms() - cut_ms;
    wait_until_idle(cluster)?;
    println!(
        "ingested {} minutes of events in {} s; the nodes were idle after {} s",
        options.outage_minutes,
        ingest_ms / 1_000,
        (get_unix_ms() - cut_ms) / 1_000
    );

    let earliest_ms = (cut_ms + MIN_CUT_MS).max(get_unix_ms() + WARM_UP_MS);
    let heal_ms = fixed_heal_ms.unwrap_or(earliest_ms);
    ensure!(
        heal_ms >= earliest_ms,
        "--heal-at-s is {} ms too early for this machine",
        earliest_ms - heal_ms
    );
    let end_ms = heal_ms + options.duration_s * 1_000;
    let plan = &mut ingest.sender.plan;
    plan.options.duration_s = (end_ms - plan.start_ms) / 1_000;
    plan.add_attacks(
        heal_ms + RECONNECT_MS..end_ms,
        (options.duration_s * LIVE_ATTACKS_PER_S) as u32,
    );
    let is_drained = std::thread::scope(|scope| {
        let load = scope.spawn(|| ingest.send_events_until(i64::MAX));
        sleep_until(heal_ms);
        cluster.set_partition(&[])?;
        let is_drained = follow_drain(cluster, heal_ms..end_ms);
        join_thread(load).and(is_drained)
    })?;
    let console = layout.get_console_index();
    if !cluster.is_local(console) {
        return Ok(None);
    }
    Ok(Some(Outcome {
        alerts: cluster
            .get_client(console)
            .with_timeout(REQUEST_TIMEOUT)
            .list_alerts()?,
        plan: ingest.sender.plan,
        heal_ms,
        is_drained: is_drained && layout.machines.len() == 1,
    }))
}
