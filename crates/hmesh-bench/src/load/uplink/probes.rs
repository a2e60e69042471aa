//! Timed attacks whose evidence or verdict must cross the satellite link.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, ensure};
use hmesh_cluster::parallel::join_thread;
use hmesh_cluster::{Alert, Cluster, get_unix_ms, sleep_until};

use super::{VESSEL_SITE, find_gateway};
use crate::load::events::{Event, FIRST_PLANTED_ENTITY};
use crate::load::faults::is_disturbed;
use crate::load::report::DETECTION_LIMIT_MS;
use crate::load::workload::Recipe;
use crate::load::{Distribution, Plan};

/// The sites of a probe's steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub(super) enum ProbePath {
    /// The last step is on the vessel, and the others are ashore
    EndsOnVessel,
    /// The last step is ashore, and the others are on the vessel
    EndsAshore,
    /// All steps are on the vessel
    InsideVessel,
}

/// The probe arguments of `hmesh bench uplink`.
#[derive(clap::Args)]
pub(super) struct ProbeOptions {
    /// Timed attacks per second
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(i64).range(0..=20))]
    probe_rate: i64,
    /// Their paths (comma-separated), which take turns
    #[arg(long, value_delimiter = ',', default_value = "ends-on-vessel")]
    probe_paths: Vec<ProbePath>,
    /// Use all of the workload's attacks in turn, instead of its shortest
    #[arg(long)]
    pub(super) all_attacks: bool,
}

pub(super) struct Probe {
    entity: u32,
    path: ProbePath,
    acknowledged_ms: i64,
}

/// Posts `events` to the node with the index `node`, and waits for their acknowledgement.
pub(super) fn post_events(
    cluster: &Cluster,
    plan: &Plan,
    node: usize,
    events: &[Event],
) -> anyhow::Result<()> {
    let mut body = Vec::new();
    for event in events {
        let host_name = &plan.layout.members[event.host].name;
        (plan.options.workload).render_line(&mut body, plan.codec, event, host_name);
    }
    let lines = Vec::from_iter(str::from_utf8(&body)?.lines().map(str::to_owned));
    cluster.get_client(node).post_events(&lines)
}

/// Starts probes on schedule. Each step is sent when the previous one has been acknowledged. They
/// avoid the gateway, which a scenario may kill.
pub(super) fn send_probes(
    cluster: &Cluster,
    plan: &Plan,
    options: &ProbeOptions,
    recipes: &[Recipe],
) -> anyhow::Result<Vec<Probe>> {
    let gateway = find_gateway(cluster).ok();
    let (vessel, shore): (Vec<usize>, Vec<usize>) = (plan.layout.get_nodes())
        .filter(|node| Some(*node) != gateway)
        .partition(|node| plan.layout.get_site_index(*node) == VESSEL_SITE);
    let paths = &options.probe_paths;
    let send_probe = &|index: usize| {
        let path = paths[index % paths.len()];
        let recipe = recipes[index / paths.len() % recipes.len()];
        let entity = FIRST_PLANTED_ENTITY + index as u32;
        let first_node = usize::from(rand::random::<u16>());
        for (step, &(signal, value)) in recipe.iter().enumerate() {
            let nodes = match (path, step + 1 == recipe.len()) {
                (ProbePath::EndsOnVessel, false) | (ProbePath::EndsAshore, true) => &shore,
                _ => &vessel,
            };
            let host = nodes[(first_node + step) % nodes.len()];
            let event = Event {
                id: rand::random(),
                time_ms: get_unix_ms(),
                host,
                signal,
                entity,
                value,
            };
            post_events(cluster, plan, host, &[event]).with_context(|| format!("probe {index}"))?;
        }
        Ok(Probe {
            entity,
            path,
            acknowledged_ms: get_unix_ms(),
        })
    };
    std::thread::scope(|scope| {
        let start_probe = |index: i64| {
            sleep_until(plan.start_ms + index * 1_000 / options.probe_rate);
            scope.spawn(move || send_probe(index as usize))
        };
        let threads =
            Vec::from_iter((0..plan.options.duration_s * options.probe_rate).map(start_probe));
        threads.into_iter().map(join_thread).collect()
    })
}

/// Prints the detection latency of the probes, and fails unless each has exactly one alert.
/// Removes their entities from `alerts`.
pub(super) fn check_probes(
    probes: &[Probe],
    alerts: &mut BTreeMap<u32, Vec<&Alert>>,
    outages_ms: &[Range<i64>],
) -> anyhow::Result<()> {
    let mut latencies_ms = BTreeMap::<_, BTreeMap<&str, Vec<f64>>>::new();
    let mut failed_count = 0;
    for probe in probes {
        let Some(&[alert]) = alerts.remove(&probe.entity).as_deref() else {
            failed_count += 1;
            continue;
        };
        let (sent_ms, received_ms) = (probe.acknowledged_ms, alert.received_at.as_millisecond());
        let interval_ms = sent_ms..received_ms.min(sent_ms + DETECTION_LIMIT_MS);
        let (class, start_ms) = match outages_ms
            .iter()
            .rfind(|outage_ms| is_disturbed(&interval_ms, outage_ms))
        {
            Some(outage_ms) => (
                "during a cut or within 10 s, from the heal",
                sent_ms.max(outage_ms.end),
            ),
            None => ("connected", sent_ms),
        };
        let by_rule = latencies_ms.entry((probe.path, class)).or_default();
        (by_rule.entry(&alert.rule).or_default()).push((received_ms - start_ms).max(0) as f64);
    }
    for ((path, class), by_rule) in latencies_ms {
        let samples = by_rule.values().flatten().copied().collect();
        print_latency(&format!("{path:?}, {class}"), samples);
        if by_rule.len() > 1 {
            for (rule, samples) in by_rule {
                print_latency(&format!("  {rule}"), samples);
            }
        }
    }
    ensure!(
        failed_count == 0,
        "{failed_count} of {} probes had no alert, or several, when the run ended",
        probes.len()
    );
    Ok(())
}

fn print_latency(label: &str, samples_ms: Vec<f64>) {
    let Distribution {
        count,
        p50,
        p99,
        max,
        ..
    } = Distribution::new(samples_ms);
    println!("{label}: {count} probes, p50 {p50} ms, p99 {p99} ms, max {max} ms");
}
