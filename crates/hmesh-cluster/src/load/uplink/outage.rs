//! The backlog of an outage: making one from back-dated events, and measuring its drain.

use std::time::Duration;

use anyhow::ensure;

use super::traffic::{Sample, compute_kbit_s};
use crate::load::record::SenderRecord;
use crate::load::sender::Sender;
use crate::load::{Distribution, LoadOptions, Plan};
use crate::parallel::map_parallel;
use crate::{Alert, Cluster, get_unix_ms, sleep_until, wait_until};

/// A quarter of them lie within the vessel, and a quarter span the cut.
const ATTACK_COUNT: f64 = 100.0;
/// Long enough for every connection over the satellite to time out.
const MIN_CUT_MS: i64 = 40_000;
/// Fewer waiting entries are live ones between two messages.
const MIN_BACKLOG_ENTRIES: f64 = 256.0;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Sends every node the matching events of the last `outage_s` seconds.
pub(super) fn ingest_backlog(
    cluster: &Cluster,
    live: &LoadOptions,
    outage_s: i64,
) -> anyhow::Result<()> {
    let cut_ms = get_unix_ms();
    let options = LoadOptions {
        duration_s: outage_s,
        rate: live.rate * live.match_percent / 100.0,
        match_percent: 100.0,
        batch_ms: 1_000,
        attack_rate: ATTACK_COUNT / outage_s as f64,
        ..live.clone()
    };
    let plan = Plan::new(
        options,
        cluster.get_layout().clone(),
        cut_ms - outage_s * 1_000,
    )?;
    let sender = Sender::new(plan, cluster.get_token());
    let send_events = |node| {
        let client = cluster.get_client(node).with_timeout(REQUEST_TIMEOUT);
        let mut record = SenderRecord {
            node,
            ..SenderRecord::default()
        };
        let batch_count = sender.plan.get_batch_count();
        while record.sent_batch_count < batch_count {
            let request = sender.build_request(record.sent_batch_count..batch_count, &mut record);
            let lines: Vec<String> = str::from_utf8(&request.body)?
                .lines()
                .map(str::to_owned)
                .collect();
            ensure!(
                wait_until(REQUEST_TIMEOUT, || client.post_events(&lines).is_ok()),
                "node {node} refused back-dated events for {REQUEST_TIMEOUT:?}"
            );
        }
        Ok(())
    };
    let nodes: Vec<usize> = cluster.get_layout().get_nodes().collect();
    map_parallel(&nodes, send_events)
        .into_iter()
        .collect::<anyhow::Result<()>>()?;
    println!(
        "ingested {outage_s} s of matching events in {} ms",
        get_unix_ms() - cut_ms
    );
    sleep_until((cut_ms + MIN_CUT_MS).max(get_unix_ms() + MIN_CUT_MS / 2));
    Ok(())
}

/// `samples` start at the heal.
pub(super) fn print_drain(samples: &[Sample], alerts: &[Alert], link_kbit_s: u32) {
    let heal_ms = samples[0].time_ms;
    let mut draining = samples
        .iter()
        .filter(|sample| sample.backlog_entries > MIN_BACKLOG_ENTRIES);
    // The backlog grows for as long as the gateway itself is still receiving it.
    let peak = draining
        .clone()
        .max_by(|left, right| left.backlog_entries.total_cmp(&right.backlog_entries));
    if let (Some(first), Some(last)) = (peak, draining.next_back()) {
        let up_bytes = last.up_bytes - first.up_bytes;
        let entry_count = first.backlog_entries - last.backlog_entries;
        println!(
            "drain from {} to {} ms: {entry_count} entries, {:.0}% of the link, {:.1} bytes an entry, live traffic included",
            first.time_ms - heal_ms,
            last.time_ms - heal_ms,
            compute_kbit_s(up_bytes, last.time_ms - first.time_ms) * 100.0 / f64::from(link_kbit_s),
            up_bytes / entry_count
        );
    }
    for (label, is_from_vessel) in [
        ("verdicts of the vessel", true),
        ("late episodes found ashore", false),
    ] {
        let delays_ms = alerts
            .iter()
            .filter(|alert| alert.event_time.as_millisecond() < heal_ms)
            .filter(|alert| alert.detected_by.starts_with("vessel") == is_from_vessel)
            .map(|alert| (alert.received_at.as_millisecond() - heal_ms) as f64)
            .filter(|delay_ms| *delay_ms >= 0.0);
        let Distribution {
            count, p50, max, ..
        } = Distribution::new(delays_ms.collect());
        println!("{count} {label}: median {p50} ms after the heal, last {max} ms");
    }
}
