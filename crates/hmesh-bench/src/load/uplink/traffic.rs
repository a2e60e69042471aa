//! The bytes on the satellite link, and what shipping the logs would take instead.

use std::io::Write;
use std::ops::Range;

use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Cluster, sleep_until, sum_metric};

use super::{VESSEL_SITE, select_vessel};
use crate::load::Plan;
use crate::load::record::SenderRecord;
use crate::load::sender::Sender;

/// Totals since the cluster's start, except for `backlog_entries`.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub(super) time_ms: i64,
    pub(super) up_bytes: f64,
    down_bytes: f64,
    pub(super) backlog_entries: f64,
    pub(super) shore_wan_bytes: f64,
    pub(super) shore_cpu_ms: f64,
}

pub(super) fn compute_kbit_s(byte_count: f64, elapsed_ms: i64) -> f64 {
    byte_count * 8.0 / elapsed_ms as f64
}

/// Returns the WAN bytes sent and received, the CPU time and the uplink backlog of `member`.
fn read_metrics(cluster: &Cluster, member: usize) -> Option<[f64; 4]> {
    let text = cluster.get_client(member).get_text("/metrics").ok()?;
    Some([
        sum_metric(&text, "hmesh_network_sent_bytes_total", "wan"),
        sum_metric(&text, "hmesh_network_received_bytes_total", "wan"),
        cluster.get_process(member)?.get_usage()?.cpu_ms as f64,
        sum_metric(&text, "hmesh_uplink_backlog_entries", ""),
    ])
}

/// Takes one sample a second, at both ends of `period_ms` too.
pub(super) fn sample_traffic(cluster: &Cluster, period_ms: &Range<i64>) -> Vec<Sample> {
    let members = cluster.get_local_members();
    let is_on_vessel = select_vessel(cluster);
    let mut previous = vec![[0.0; 4]; members.len()];
    let mut total = Sample::default();
    let take_sample = |time_ms| {
        sleep_until(time_ms);
        total.time_ms = time_ms;
        total.backlog_entries = 0.0;
        let readings = map_parallel(&members, |member| {
            Some((member, read_metrics(cluster, member)?))
        });
        for (member, current) in readings.into_iter().flatten() {
            let before = std::mem::replace(&mut previous[member], current);
            // A counter that fell belongs to a restarted process.
            let get_increase = |index: usize| {
                if current[index] < before[index] {
                    current[index]
                } else {
                    current[index] - before[index]
                }
            };
            if is_on_vessel[member] {
                total.up_bytes += get_increase(0);
                total.down_bytes += get_increase(1);
                total.backlog_entries = total.backlog_entries.max(current[3]);
            } else {
                total.shore_wan_bytes += get_increase(0);
                total.shore_cpu_ms += get_increase(2);
            }
        }
        total
    };
    (period_ms.start..=period_ms.end)
        .step_by(1_000)
        .map(take_sample)
        .collect()
}

pub(super) fn print_traffic(samples: &[Sample]) {
    let [first, .., last] = samples else { return };
    let elapsed_ms = last.time_ms - first.time_ms;
    println!(
        "before the load: {:.0} kB up, {:.0} kB down",
        first.up_bytes / 1e3,
        first.down_bytes / 1e3
    );
    println!(
        "uplink: {:.1} kbit/s up, {:.1} kbit/s down; backlog at most {} entries, {} at the end",
        compute_kbit_s(last.up_bytes - first.up_bytes, elapsed_ms),
        compute_kbit_s(last.down_bytes - first.down_bytes, elapsed_ms),
        samples
            .iter()
            .map(|sample| sample.backlog_entries)
            .fold(0.0, f64::max),
        last.backlog_entries
    );
    let middle = &samples[(samples.len() - 1) / 2];
    println!(
        "in the second half: {:.1} kbit/s up",
        compute_kbit_s(
            last.up_bytes - middle.up_bytes,
            last.time_ms - middle.time_ms
        )
    );
    println!(
        "shore: {:.1} MB sent between sites, {:.1} CPU seconds",
        (last.shore_wan_bytes - first.shore_wan_bytes) / 1e6,
        (last.shore_cpu_ms - first.shore_cpu_ms) / 1e3
    );
}

/// Prints the size of the vessel's first 10 s of logs as one zstd stream that is flushed every
/// second, without any headers.
pub(super) fn print_log_shipping(plan: Plan) -> anyhow::Result<()> {
    const DURATION_S: usize = 10;
    let sender = Sender::new(plan, "");
    let plan = &sender.plan;
    let batches_per_s = (1_000 / plan.options.batch_ms) as usize;
    for (label, includes_filler) in [("all logs", true), ("matching events", false)] {
        let mut encoder = zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
        let mut raw_bytes = 0;
        for batch in 0..DURATION_S * batches_per_s {
            for node in plan.layout.get_site_nodes(VESSEL_SITE) {
                let mut record = SenderRecord {
                    node,
                    ..SenderRecord::default()
                };
                let body = sender.build_request(batch..batch + 1, &mut record).body;
                let filler_count = plan.count_filler_events(node, batch + 1)
                    - plan.count_filler_events(node, batch);
                let lines = body.split_inclusive(|byte| *byte == b'\n');
                for line in lines.skip(if includes_filler { 0 } else { filler_count }) {
                    raw_bytes += line.len();
                    encoder.write_all(line)?;
                }
            }
            if (batch + 1) % batches_per_s == 0 {
                encoder.flush()?;
            }
        }
        let [raw, compressed] = [raw_bytes, encoder.finish()?.len()]
            .map(|byte_count| compute_kbit_s(byte_count as f64, DURATION_S as i64 * 1_000));
        println!("shipping {label}: {raw:.0} kbit/s, {compressed:.1} kbit/s with zstd");
    }
    Ok(())
}
