//! The time that an archive with a history needs after a crash, and after the loss of its disk.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hmesh_cluster::Cluster;

use super::aged::read_metric;
use super::monitor::wait_until_idle;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(3600);
/// Every node commits its index within this time. Without that, a restart would rebuild it.
const CHECKPOINT_TIME: Duration = Duration::from_secs(61);
const ENTRIES_METRIC: &str = "hmesh_storage_entries";

/// Starts `node`, and prints when it held its last entry and when it was ready.
fn time_start(cluster: &Cluster, node: usize, label: &str) -> anyhow::Result<()> {
    let start = Instant::now();
    cluster.start(&[node])?;
    let mut samples = Vec::new();
    while !(cluster.get_client(node).get_status()).is_ok_and(|status| status.ready) {
        ensure!(
            start.elapsed() < TIMEOUT,
            "the {label} archive is not ready after {TIMEOUT:?}"
        );
        samples
            .extend((read_metric(cluster, node, ENTRIES_METRIC).ok()).zip(Some(start.elapsed())));
        std::thread::sleep(POLL_INTERVAL);
    }
    let (ready_time, entry_count) = (start.elapsed(), read_metric(cluster, node, ENTRIES_METRIC)?);
    let usage = cluster.require_process(node)?.get_usage();
    eprint!(
        "the {label} archive was ready after {ready_time:.1?} and {} ms of CPU",
        usage.map_or(0, |usage| usage.cpu_ms)
    );
    // Earlier releases lack the metric. A few entries are written meanwhile.
    match (samples.iter()).find(|(count, _)| *count > 0.999 * entry_count) {
        Some((count, time)) => eprintln!("; it held {count} entries after {time:.1?}"),
        None => eprintln!(),
    }
    wait_until_idle(cluster)
}

/// Kills and restarts the last archive of the first site, and then does so again with an empty disk.
pub(super) fn time_recovery(cluster: &Cluster, history_end: Instant) -> anyhow::Result<()> {
    let layout = cluster.get_layout();
    let is_archive = |node: &usize| {
        layout.get_site_index(*node) == 0
            && read_metric(cluster, *node, "hmesh_archive").is_ok_and(|value| value > 0.0)
    };
    let node = layout
        .get_nodes()
        .rfind(is_archive)
        .context("the first site has no archive")?;
    std::thread::sleep(CHECKPOINT_TIME.saturating_sub(history_end.elapsed()));
    cluster.kill(&[node])?;
    time_start(cluster, node, "restarted")?;
    cluster.kill(&[node])?;
    cluster.wipe(&[node])?;
    time_start(cluster, node, "wiped")
}
