//! The traffic, backlog and resources of the local nodes after the heal.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Context;
use hmesh_cluster::{Cluster, sleep_until, sum_metric};

use crate::load::monitor::COMPLETENESS_MS;

const SAMPLE_INTERVAL_MS: usize = 10_000;
/// Fewer waiting entries are live ones between two messages.
const MIN_BACKLOG_ENTRIES: f64 = 256.0;

/// The nodes of either the vessels or the shore.
#[derive(Clone, Copy, Default)]
struct Totals {
    sent_bytes: f64,
    received_bytes: f64,
    backlog_entries: f64,
    cpu_ms: u64,
    max_resident_kib: u64,
}

/// Returns the totals of the shore and of the vessels.
fn read_totals(cluster: &Cluster) -> anyhow::Result<[Totals; 2]> {
    let layout = cluster.get_layout();
    let mut totals = [Totals::default(); 2];
    let mut backlogs = BTreeMap::<usize, f64>::new();
    for node in cluster.split_console(cluster.get_local_members()).0 {
        let usage = (cluster.require_process(node)?.get_usage()).context("a node has exited")?;
        let text = cluster.get_client(node).get_text("/metrics")?;
        let total = &mut totals[usize::from(layout.get_site(node).is_vessel())];
        total.sent_bytes += sum_metric(&text, "hmesh_network_sent_bytes_total", "wan");
        total.received_bytes += sum_metric(&text, "hmesh_network_received_bytes_total", "wan");
        total.cpu_ms += usage.cpu_ms;
        total.max_resident_kib = total.max_resident_kib.max(usage.resident_kib);
        let backlog = backlogs.entry(layout.get_site_index(node)).or_default();
        *backlog = backlog.max(sum_metric(&text, "hmesh_uplink_backlog_entries", ""));
    }
    totals[1].backlog_entries = backlogs.values().sum();
    Ok(totals)
}

/// Prints a table of the totals since the start of `period_ms`. Returns whether the backlogs had
/// drained early enough for every late alert to be due.
pub(super) fn follow_drain(cluster: &Cluster, period_ms: Range<i64>) -> anyhow::Result<bool> {
    let [initial_shore, initial_vessels] = read_totals(cluster)?;
    let mut drained_ms = period_ms.start;
    println!("    s     kB up   kB down     backlog  vessel CPU s  max MB  shore CPU s  max MB");
    for time_ms in (period_ms.start..=period_ms.end).step_by(SAMPLE_INTERVAL_MS) {
        sleep_until(time_ms);
        let [shore, vessels] = read_totals(cluster)?;
        println!(
            "{:5} {:9.0} {:9.0} {:11} {:13.1} {:7} {:12.1} {:7}",
            (time_ms - period_ms.start) / 1_000,
            (vessels.sent_bytes - initial_vessels.sent_bytes) / 1e3,
            (vessels.received_bytes - initial_vessels.received_bytes) / 1e3,
            vessels.backlog_entries,
            (vessels.cpu_ms - initial_vessels.cpu_ms) as f64 / 1e3,
            vessels.max_resident_kib * 1_024 / 1_000_000,
            (shore.cpu_ms - initial_shore.cpu_ms) as f64 / 1e3,
            shore.max_resident_kib * 1_024 / 1_000_000,
        );
        if vessels.backlog_entries > MIN_BACKLOG_ENTRIES {
            drained_ms = time_ms + SAMPLE_INTERVAL_MS as i64;
        }
    }
    Ok(drained_ms + COMPLETENESS_MS <= period_ms.end)
}
