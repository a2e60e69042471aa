//! `hmesh bench uplink`: one vessel and three ports, with the satellite link under test.

mod flood;
mod probes;
mod traffic;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Parser;
use hmesh_cluster::parallel::join_thread;
use hmesh_cluster::{Alert, Cluster, ScopedCluster, Topology, get_unix_ms};

use self::flood::Flood;
use self::probes::{ProbeOptions, check_probes, send_probes};
use self::traffic::{print_log_shipping, print_traffic, sample_traffic};
use super::events::{FIRST_PLANTED_ENTITY, Signal};
use super::faults::{Cut, Fault, FaultKind};
use super::workload::Recipe;
use super::{LoadOptions, Plan, RECONNECT_MS, Workload, check_records, run_load};

const VESSEL_SITE: usize = 0;
const VESSEL_EVENTS_PER_S: f64 = 50.0 * 333.0;
/// After the load, the wait for outstanding alerts ends when none has arrived for this long.
const ALERT_TIMEOUT_MS: i64 = 120_000;
const FAULT_INTERVAL_MS: i64 = 30_000;
const FAULT_DURATION_MS: i64 = 8_000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scenario {
    /// No events
    Idle,
    /// The load alone, compared with shipping its logs
    Steady,
    /// The link is cut for 8 s in every 30 s
    Flapping,
    /// The gateway is killed for 8 s in every 30 s
    Restart,
    /// 20 scanners each cause 2 events a second on every node
    Flood,
    /// One node of the vessel logs distinct addresses, 5,000 a second by default
    Spoofing,
    /// Addresses cross one rule's threshold inside the vessel, 750 a second by default
    Storm,
}

/// The arguments of `hmesh bench uplink`.
#[derive(clap::Args)]
pub struct UplinkOptions {
    /// What happens on the link
    scenario: Scenario,
    /// The events and rules
    #[arg(long, value_enum, default_value_t)]
    workload: Workload,
    /// The length of the measurement
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(i64).range(10..=7_200))]
    duration_s: i64,
    /// The link's rate in each direction
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..))]
    kbit_s: u32,
    /// The vessel's daily byte budget. With 0, only verdicts, summaries and requested evidence cross
    #[arg(long)]
    daily_budget_mib: Option<u32>,
    /// The link's loss in each direction
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..100))]
    loss_percent: u8,
    /// Lose that share of the time in bursts of this length, instead of single packets
    #[arg(long, default_value_t = 0)]
    loss_burst_ms: u32,
    /// The vessel's node count. Together they always get the events of 50 nodes
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(2..=500))]
    nodes: u16,
    /// The share of events that match a rule
    #[arg(long, default_value_t = 1.0)]
    match_percent: f64,
    #[command(flatten)]
    probes: ProbeOptions,
    /// The addresses per second of `spoofing` and `storm`
    #[arg(long, value_parser = clap::value_parser!(u32).range(10..=100_000))]
    address_rate: Option<u32>,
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
            workload: self.workload,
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

    fn build_flood(&self) -> Option<Flood> {
        let (recipe, default_rate): (Recipe, _) = match self.scenario {
            Scenario::Spoofing => (&[(Signal::PortTouch, 22)], 5_000),
            Scenario::Storm => (self.workload.get_recipes()[0], 750),
            _ => return None,
        };
        Some(Flood {
            recipe,
            entities_per_s: self.address_rate.unwrap_or(default_rate),
        })
    }

    /// Returns the attacks of the probes. During a storm, they are those of other rules.
    fn select_probe_recipes(&self) -> Vec<Recipe> {
        let mut recipes =
            self.workload.get_recipes()[usize::from(self.scenario == Scenario::Storm)..].to_vec();
        if !self.probes.all_attacks {
            recipes.sort_by_key(|recipe| recipe.len());
            recipes.truncate(1);
        }
        recipes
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
    let vessel = &mut topology.sites[VESSEL_SITE];
    vessel.kbit_s = Some(options.kbit_s);
    vessel.daily_budget_mib = options.daily_budget_mib;
    vessel.loss_percent = options.loss_percent.into();
    vessel.loss_burst_ms = options.loss_burst_ms;
    let executable = options
        .executable
        .clone()
        .map_or_else(std::env::current_exe, std::path::absolute)?;
    let cluster = ScopedCluster::create(
        None,
        &topology,
        &options.workload.build_rule_sources(),
        executable,
    )?;
    cluster.destroy_on_signal()?;
    cluster.start_all()?;
    hmesh_cluster::sleep_until(get_unix_ms() + RECONNECT_MS);

    let start_ms = get_unix_ms() + 1_000;
    let build_plan = || Plan::new(load_options.clone(), cluster.get_layout().clone(), start_ms);
    let (plan, load_plan) = (build_plan()?, build_plan()?);
    let period_ms = plan.start_ms..plan.get_end_ms();
    let (flood, recipes) = (options.build_flood(), options.select_probe_recipes());
    let (record, samples, probes, outages_ms, flood_result) = std::thread::scope(|scope| {
        let samples = scope.spawn(|| sample_traffic(&cluster, &period_ms));
        let probes = scope.spawn(|| send_probes(&cluster, &plan, &options.probes, &recipes));
        let outages_ms = scope.spawn(|| cause_faults(&cluster, options.scenario, &period_ms));
        let flood_result = scope.spawn(|| {
            let nodes = plan.layout.get_site_nodes(VESSEL_SITE);
            (flood.as_ref()).map_or(Ok(()), |flood| flood.send_events(&cluster, &plan, nodes))
        });
        (
            run_load(&cluster, load_plan),
            join_thread(samples),
            join_thread(probes),
            join_thread(outages_ms),
            join_thread(flood_result),
        )
    });
    let (mut record, probes, outages_ms) = (record?, probes?, outages_ms?);
    flood_result?;
    let storm_entities = (flood.filter(|_| options.scenario == Scenario::Storm))
        .map_or(0..0, |storm| {
            storm.get_entities(load_options.get_duration_ms())
        });
    let alerts = wait_for_alerts(&cluster, &plan, probes.len() + storm_entities.len())?;
    drop(cluster);

    let mut planted_alerts = BTreeMap::<_, Vec<_>>::new();
    for alert in &alerts {
        if let Some(entity) = find_planted_entity(&plan, alert) {
            planted_alerts.entry(entity).or_default().push(alert);
        }
    }
    (record.alerts).retain(|observed| find_planted_entity(&plan, &observed.alert).is_none());
    print_traffic(&samples);
    match options.scenario {
        Scenario::Steady => print_log_shipping(plan)?,
        Scenario::Storm => {
            let last_ms = alerts
                .last()
                .map_or(0, |alert| alert.received_at.as_millisecond());
            println!(
                "last alert: {} ms after the start",
                last_ms - period_ms.start
            );
        }
        _ => {}
    }
    check_probes(&probes, &mut planted_alerts, &outages_ms)?;
    let entities = (planted_alerts.iter()).flat_map(|(entity, alerts)| vec![*entity; alerts.len()]);
    ensure!(
        entities.clone().eq(storm_entities.clone()),
        "the flood has {} alerts; expected one for each of {} addresses",
        entities.count(),
        storm_entities.len()
    );
    check_records(vec![record])?.ensure_correct()
}

/// Returns the entity of `alert` if that belongs to a probe or a flood.
fn find_planted_entity(plan: &Plan, alert: &Alert) -> Option<u32> {
    let entity = plan.options.workload.parse_entity(plan.codec, alert)?;
    (entity >= FIRST_PLANTED_ENTITY && alert.event_time.as_millisecond() >= plan.start_ms)
        .then_some(entity)
}

/// Returns the console's alerts once `planted_count` of them have a planted entity, or at the timeout.
fn wait_for_alerts(
    cluster: &Cluster,
    plan: &Plan,
    mut planted_count: usize,
) -> anyhow::Result<Vec<Alert>> {
    let console = cluster.get_client(plan.layout.get_console_index());
    let (mut sequence, mut deadline_ms) = (0, get_unix_ms() + ALERT_TIMEOUT_MS);
    while planted_count > 0 && get_unix_ms() < deadline_ms {
        for alert in console.get_alert_page(sequence, 1)?.alerts {
            sequence = alert.sequence;
            if find_planted_entity(plan, &alert).is_some() {
                planted_count = planted_count.saturating_sub(1);
                deadline_ms = get_unix_ms() + ALERT_TIMEOUT_MS;
            }
        }
    }
    console.list_alerts()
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
            hmesh_cluster::sleep_until(start_ms);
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
