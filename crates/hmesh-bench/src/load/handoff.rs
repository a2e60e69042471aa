//! The time in which a restarted ring owner loads the summaries of an aged fleet, and decides them.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hmesh_cluster::{Cluster, sum_metric};

use super::aged::read_metric;
use super::monitor::wait_until_idle;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(900);
const PARTITIONS_METRIC: &str = "hmesh_owned_partitions";

/// Kills and restarts the node with the most partitions, and prints its cost from when it owns them again
/// until it has nothing left to load or to decide.
pub(super) fn time_handoff(cluster: &Cluster) -> anyhow::Result<()> {
    let layout = cluster.get_layout();
    let count_partitions =
        |node: &usize| read_metric(cluster, *node, PARTITIONS_METRIC).unwrap_or(0.0) as u32;
    let node =
        (layout.get_nodes().max_by_key(count_partitions)).context("the fleet has no node")?;
    cluster.kill(&[node])?;
    cluster.start(&[node])?;
    let (restart, mut owning) = (Instant::now(), None);
    loop {
        ensure!(
            restart.elapsed() < TIMEOUT,
            "the restarted owner has not finished its load after {TIMEOUT:?}"
        );
        std::thread::sleep(POLL_INTERVAL);
        let Ok(text) = cluster.get_client(node).get_text("/metrics") else {
            continue;
        };
        ensure!(
            text.contains("hmesh_ring_loading"),
            "--handoff needs nodes whose ring runs on summaries"
        );
        let get_metric = |name| sum_metric(&text, name, "");
        let usage = (cluster.require_process(node)?.get_usage())
            .context("the restarted owner has exited")?;
        if get_metric(PARTITIONS_METRIC) == 0.0 {
            continue;
        }
        let (start, start_cpu_ms) = *owning.get_or_insert((Instant::now(), usage.cpu_ms));
        if get_metric("hmesh_ring_loading") == 0.0 {
            eprintln!(
                "the restarted owner {} got {} partitions after {:.1?}, and had decided them {:.1?} later, with {} ms of CPU: \
                 {} records, {} watches, {} facts, {:.0} MB resident",
                layout.members[node].name,
                get_metric(PARTITIONS_METRIC),
                start - restart,
                start.elapsed(),
                usage.cpu_ms - start_cpu_ms,
                get_metric("hmesh_feed_records_total"),
                get_metric("hmesh_watches_started_total"),
                get_metric("hmesh_feed_live_facts_total")
                    + get_metric("hmesh_feed_backlog_facts_total"),
                usage.resident_kib as f64 * 1024.0 / 1e6,
            );
            return wait_until_idle(cluster);
        }
    }
}
