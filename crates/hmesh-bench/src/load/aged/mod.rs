//! A fleet that starts with 20 days on its disks, an absent vessel and an unreachable shore site.
//!
//! Every new ring owner loads the summaries of all of its history.

mod history;
mod writer;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Cluster, Layout, get_unix_ms, sleep_until, sum_metric};
use hmesh_correlate::RuleSet;
use hmesh_proto::Roles;

use self::history::{History, LATE_ENTITIES};
use super::{LoadOptions, RECONNECT_MS, Record, Workload};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node is idle when it has received no summary for this long, and used less than [`MAX_IDLE_CPU_MS`].
const IDLE_INTERVAL: Duration = Duration::from_secs(8);
const MAX_IDLE_CPU_MS: u64 = 1600;
const LOADED_RECORDS_METRIC: &str = "hmesh_feed_records_total";

/// Returns the absent vessel, and the unreachable site if another shore site remains.
fn find_absent_sites(layout: &Layout) -> (Option<usize>, Option<usize>) {
    let (vessels, shore): (Vec<usize>, Vec<usize>) =
        (0..layout.sites.len()).partition(|&site| layout.sites[site].is_vessel());
    (
        vessels.last().copied(),
        shore.into_iter().skip(1).next_back(),
    )
}

/// Returns, for each member, whether it is cut off from the start.
pub(super) fn mark_absent_members(layout: &Layout) -> Vec<bool> {
    let sites = <[_; 2]>::from(find_absent_sites(layout));
    let is_absent =
        |member: &hmesh_cluster::Member| member.site.is_some() && sites.contains(&member.site);
    layout.members.iter().map(is_absent).collect()
}

pub(super) fn read_metric(cluster: &Cluster, node: usize, name: &str) -> anyhow::Result<f64> {
    Ok(sum_metric(
        &cluster.get_client(node).get_text("/metrics")?,
        name,
        "",
    ))
}

/// Adds each node to the keepers of the sites whose whole history it keeps now.
fn record_keepers(cluster: &Cluster, keepers: &mut [Vec<usize>]) -> anyhow::Result<()> {
    let layout = cluster.get_layout();
    for node in layout.get_nodes() {
        let roles: Roles = cluster.get_client(node).get_json("/v1/roles")?;
        let is_archive = read_metric(cluster, node, "hmesh_archive")? > 0.0;
        for (index, site) in layout.sites.iter().enumerate() {
            if roles.mirrored_sites.contains(&site.name)
                || is_archive && layout.get_site_index(node) == index
            {
                keepers[index].push(node);
            }
        }
    }
    Ok(())
}

/// Waits until `nodes` are idle. Returns the summaries that they have loaded, and the time from first to last.
fn wait_for_loads(cluster: &Cluster, nodes: &[usize]) -> anyhow::Result<(f64, Duration)> {
    let (mut first, mut last, mut record_count) = (None, Instant::now(), 0.0);
    let mut polled = Instant::now();
    let get_cpu_ms = |node| {
        let usage = cluster
            .get_process(node)
            .and_then(|process| process.get_usage());
        usage.map_or(0, |usage| usage.cpu_ms)
    };
    loop {
        let (start, start_cpu_ms) = (Instant::now(), map_parallel(nodes, get_cpu_ms));
        while start.elapsed() < IDLE_INTERVAL {
            let counts = map_parallel(nodes, |node| {
                read_metric(cluster, node, LOADED_RECORDS_METRIC)
            });
            let total_count = counts.into_iter().sum::<anyhow::Result<f64>>()?;
            if total_count > record_count {
                (record_count, last) = (total_count, Instant::now());
                first.get_or_insert(polled);
            }
            polled = Instant::now();
            std::thread::sleep(POLL_INTERVAL * nodes.len().div_ceil(10) as u32);
        }
        let is_idle = |(&node, start_ms)| get_cpu_ms(node) < start_ms + MAX_IDLE_CPU_MS;
        if last < start && nodes.iter().zip(start_cpu_ms).all(is_idle) {
            return Ok((record_count, last - first.unwrap_or(last)));
        }
    }
}

/// Restarts the running `cluster` from aged disks, if `options` ask for that, and prints how fast a
/// new ring owner loads them.
pub fn age_cluster(cluster: &Cluster, options: &LoadOptions) -> anyhow::Result<()> {
    let Some(millions) = options.history_millions else {
        return Ok(());
    };
    let layout = cluster.get_layout();
    let absent_vessel = find_absent_sites(layout)
        .0
        .context("--history-millions needs a vessel")?;
    let sides = Vec::from_iter(mark_absent_members(layout).into_iter().map(u16::from));
    let is_ashore = |node: &usize| sides[*node] == 0 && !layout.get_site(*node).is_vessel();
    let shore_nodes = Vec::from_iter(layout.get_nodes().filter(is_ashore));
    ensure!(
        options.workload == Workload::Reference
            && layout.machines.len() == 1
            && !shore_nodes.is_empty(),
        "--history-millions needs the reference workload, one machine and a shore site"
    );
    let mut keepers = vec![Vec::new(); layout.sites.len()];
    for sides in [&[][..], &sides] {
        cluster.set_partition(sides)?;
        sleep_until(get_unix_ms() + RECONNECT_MS);
        record_keepers(cluster, &mut keepers)?;
    }
    let members = cluster.get_local_members();
    cluster.kill(&members)?;
    let start = Instant::now();
    let history = History {
        cluster,
        rules: Arc::new(RuleSet::compile(&options.workload.build_rule_sources())?),
        end_ms: get_unix_ms(),
        contribution_count: (millions * 1e6) as u64,
        absent_vessel,
        keepers,
    };
    history.write_disks(shore_nodes[0])?;
    eprintln!(
        "wrote {millions} million contributions in {:.1?}",
        start.elapsed()
    );

    let start = Instant::now();
    cluster.start_all()?;
    let (record_count, _) = wait_for_loads(cluster, &Vec::from_iter(layout.get_nodes()))?;
    eprintln!(
        "the indexes were built, and the owners loaded {record_count} summaries, in {:.1?}",
        start.elapsed() - IDLE_INTERVAL
    );
    let count_partitions = |node: &&usize| {
        read_metric(cluster, **node, "hmesh_owned_partitions").unwrap_or(0.0) as u32
    };
    let owner = [*shore_nodes
        .iter()
        .max_by_key(count_partitions)
        .context("no ring owner")?];
    cluster.kill(&owner)?;
    cluster.start_all()?;
    let (record_count, duration) = wait_for_loads(cluster, &owner)?;
    let usage = cluster.require_process(owner[0])?.get_usage();
    eprintln!(
        "the restarted owner {} loaded {record_count} summaries in {duration:.1?}: {:.0} summaries/s; with their evaluation, {} ms of CPU",
        layout.members[owner[0]].name,
        record_count / duration.as_secs_f64(),
        usage.map_or(0, |usage| usage.cpu_ms)
    );
    wait_for_loads(cluster, &Vec::from_iter(layout.get_nodes())).map(drop)
}

/// Adds an error to `record` unless the console lists every episode that the absent vessel completed.
pub fn check_late_episodes(cluster: &Cluster, record: &mut Record) -> anyhow::Result<()> {
    let Some(cut_ms) = record
        .cut_ms
        .clone()
        .filter(|_| record.options.history_millions.is_some())
    else {
        return Ok(());
    };
    if let Err(summary) = report_late_episodes(cluster, cut_ms.end)? {
        record.errors.push(summary);
        // This tells a delay from a loss.
        wait_for_loads(cluster, &Vec::from_iter(cluster.get_layout().get_nodes()))?;
        _ = report_late_episodes(cluster, cut_ms.end)?;
    }
    Ok(())
}

/// Prints how many of those episodes are listed, and returns that text as an error unless all are.
fn report_late_episodes(cluster: &Cluster, heal_ms: i64) -> anyhow::Result<Result<(), String>> {
    let alerts = cluster
        .get_client(cluster.get_layout().get_console_index())
        .list_alerts()?;
    let find_delay_ms = |entity| {
        let address = writer::format_address(entity);
        let alert = alerts
            .iter()
            .find(|alert| alert.format_entity() == address)?;
        Some(alert.detected_at.as_millisecond() - heal_ms)
    };
    let delays_ms = Vec::from_iter(LATE_ENTITIES.filter_map(find_delay_ms));
    let summary = format!(
        "{} of {} episodes of the absent vessel were decided, the last {} ms after the heal",
        delays_ms.len(),
        LATE_ENTITIES.len(),
        delays_ms.iter().max().unwrap_or(&0)
    );
    eprintln!("{summary}");
    if delays_ms.len() < LATE_ENTITIES.len() {
        return Ok(Err(summary));
    }
    Ok(Ok(()))
}
