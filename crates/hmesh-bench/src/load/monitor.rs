//! Observation of a cluster under load: resource usage, alerts and membership.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::ensure;
use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Cluster, Process, get_unix_ms, sleep_until, sum_metric};

use super::breakdown::{MachineSample, read_core_times_ms};
use super::faults::FaultKind;
use super::plan::Plan;
use super::record::{Counter, ObservedAlert, Sample};
use super::schedule::Schedule;

pub(super) const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MEMBERSHIP_TIMEOUT_MS: i64 = 120_000;
const CONSOLE_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// After the load, the console is followed until it has listed nothing new for this long.
const SILENCE_MS: i64 = 10_000;
/// The deadline for late alerts after the last fault has ended.
pub(super) const COMPLETENESS_MS: i64 = 30_000;

const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// A quarter of a core, and half of a satellite link.
const IDLE_LIMITS: [(Counter, u64); 2] =
    [(Counter::CpuMs, 1_250), (Counter::WanSentBytes, 160_000)];

/// An alert that arrives later than this after the last acknowledgement counts as missed.
const FOLLOW_TIMEOUT_MS: i64 = 180_000;

/// The counters of one process at one time.
struct Reading {
    process: Process,
    time_ms: i64,
    resident_kib: u64,
    heap_kib: u64,
    is_leaf: bool,
    disk_bytes: u64,
    descriptor_count: usize,
    counters: [u64; 6],
}

fn read_counters(cluster: &Cluster, member: usize) -> Option<Reading> {
    let process = cluster
        .get_process(member)
        .filter(|process| !process.is_paused())?;
    let text = cluster
        .get_client(member)
        .with_timeout(POLL_TIMEOUT)
        .get_text("/metrics")
        .ok()?;
    let usage = process.get_usage()?;
    let get_total =
        |name, label| sum_metric(&text, &format!("hmesh_network_{name}_total"), label) as u64;
    let wan = r#"scope="wan""#;
    // In the order of `Counter`.
    let counters = [
        usage.cpu_ms,
        get_total("sent_packets", ""),
        get_total("sent_bytes", ""),
        get_total("sent_bytes", wan),
        get_total("received_bytes", wan),
        process.sum_run_queue_ms()?,
    ];
    Some(Reading {
        process,
        time_ms: get_unix_ms(),
        resident_kib: usage.resident_kib,
        heap_kib: process.get_heap_kib()?,
        is_leaf: sum_metric(&text, "hmesh_leaf", "") > 0.0,
        disk_bytes: hmesh_runtime::disk_budget::measure_directory(
            &cluster.get_data_directory(member),
            None,
        ),
        descriptor_count: process.count_descriptors()?,
        counters,
    })
}

/// Samples every local process and the machine until the end of the load. Intervals with a restart are left out.
pub(super) fn sample_resources(
    cluster: &Cluster,
    plan: &Plan,
) -> (Vec<Sample>, Vec<MachineSample>) {
    let members = cluster.get_local_members();
    let interval_s = (plan.options.duration_s / 10).clamp(1, 10);
    let take_readings = |offset_s: i64| {
        let round_ms = plan.start_ms + offset_s * 1_000;
        sleep_until(round_ms);
        // Overloaded nodes must not make a round outlast its interval, or the load would not end.
        let deadline_ms = round_ms + interval_s * 1_000;
        map_parallel(&members, |member| {
            (get_unix_ms() < deadline_ms).then(|| read_counters(cluster, member))?
        })
    };
    let (mut samples, mut machine_samples) = (Vec::new(), Vec::new());
    let mut previous = take_readings(0);
    let mut core_ms = read_core_times_ms();
    for offset_s in (0..=plan.options.duration_s - interval_s).step_by(interval_s as usize) {
        let current = take_readings(offset_s + interval_s);
        let previous_ms = std::mem::replace(&mut core_ms, read_core_times_ms());
        machine_samples.push(MachineSample {
            machine: cluster.get_machine(),
            offset_s: offset_s as u32,
            core_ms: std::array::from_fn(|state| core_ms[state].saturating_sub(previous_ms[state])),
        });
        for (&member, pair) in members.iter().zip(previous.iter().zip(&current)) {
            if let (Some(before), Some(after)) = pair
                && before.process == after.process
            {
                samples.push(Sample {
                    member,
                    offset_s: offset_s as u32,
                    elapsed_ms: (after.time_ms - before.time_ms).max(1) as u32,
                    resident_kib: after.resident_kib,
                    heap_kib: after.heap_kib,
                    is_leaf: before.is_leaf && after.is_leaf,
                    disk_bytes: after.disk_bytes,
                    descriptor_count: after.descriptor_count,
                    increases: std::array::from_fn(|index| {
                        after.counters[index].saturating_sub(before.counters[index])
                    }),
                });
            }
        }
        previous = current;
    }
    (samples, machine_samples)
}

/// Waits for an interval in which no process uses much CPU or sends much to other sites.
pub(super) fn wait_until_idle(cluster: &Cluster) -> anyhow::Result<()> {
    let members = cluster.get_local_members();
    let take_readings = || map_parallel(&members, |member| read_counters(cluster, member));
    loop {
        let previous = take_readings();
        std::thread::sleep(IDLE_INTERVAL);
        for &member in &members {
            cluster.require_process(member)?;
        }
        let is_idle = |pair: (Option<Reading>, Option<Reading>)| {
            let (Some(before), Some(after)) = pair else {
                return false;
            };
            IDLE_LIMITS.iter().all(|&(counter, limit)| {
                after.counters[counter as usize] <= before.counters[counter as usize] + limit
            })
        };
        if previous.into_iter().zip(take_readings()).all(is_idle) {
            return Ok(());
        }
    }
}

/// Waits until each local node has seen its whole site, apart from nodes with a planned fault,
/// and returns that time.
pub(super) fn wait_for_membership(cluster: &Cluster, schedule: &Schedule) -> anyhow::Result<i64> {
    let layout = cluster.get_layout();
    let deadline_ms = get_unix_ms() + MEMBERSHIP_TIMEOUT_MS;
    let (mut pending, _) = cluster.split_console(cluster.get_local_members());
    loop {
        let now_ms = get_unix_ms();
        let absent = schedule.list_disturbed_members(now_ms);
        let is_whole = |node| {
            let site_nodes = layout.get_site_nodes(layout.get_site_index(node));
            let expected_count = site_nodes.filter(|peer| !absent.contains(peer)).count();
            let status = cluster
                .get_client(node)
                .with_timeout(POLL_TIMEOUT)
                .get_status();
            status.is_ok_and(|status| status.members_alive >= expected_count)
        };
        pending.retain(|node| !absent.contains(node));
        pending = map_parallel(&pending, |node| (!is_whole(node)).then_some(node))
            .into_iter()
            .flatten()
            .collect();
        let Some(&node) = pending.first() else {
            return Ok(get_unix_ms());
        };
        ensure!(
            now_ms < deadline_ms,
            "{} lacks members {MEMBERSHIP_TIMEOUT_MS} ms after the heal",
            layout.members[node].name
        );
        std::thread::sleep(MEMBERSHIP_POLL_INTERVAL);
    }
}

/// Follows the console's alerts until it falls silent after `drained_ms`, the time at which the
/// senders finished. Returns its final list, without the alerts of earlier loads.
pub(super) fn follow_alerts(
    cluster: &Cluster,
    plan: &Plan,
    drained_ms: &OnceLock<i64>,
) -> anyhow::Result<Vec<ObservedAlert>> {
    let client = cluster.get_client(plan.layout.get_console_index());
    let periods = plan
        .faults
        .iter()
        .map(|fault| &fault.period_ms)
        .chain(plan.cut.iter().map(|cut| &cut.period_ms));
    let mut end_ms = periods
        .map(|period_ms| period_ms.end + COMPLETENESS_MS)
        .max()
        .unwrap_or(0);
    let mut read_times_ms = HashMap::new();
    let mut store_ids = Vec::new();
    let mut served_positions = HashSet::new();
    let mut after = 0;
    while drained_ms.get().is_none_or(|drained_ms| {
        get_unix_ms() < end_ms.clamp(drained_ms + SILENCE_MS, drained_ms + FOLLOW_TIMEOUT_MS)
    }) {
        let Ok(page) = client.get_alert_page(after, 1) else {
            std::thread::sleep(CONSOLE_RETRY_INTERVAL);
            continue;
        };
        if store_ids.last() != Some(&page.store_id) {
            store_ids.push(page.store_id);
            served_positions.clear();
            after = 0;
            continue;
        }
        let now_ms = get_unix_ms();
        for alert in page.alerts {
            after = alert.sequence;
            end_ms = end_ms.max(now_ms + SILENCE_MS);
            served_positions.insert((alert.sequence, alert.id.clone()));
            read_times_ms.entry(alert.id).or_insert(now_ms);
        }
    }
    let mut alerts = Vec::new();
    for alert in client.list_alerts()? {
        served_positions.remove(&(alert.sequence, alert.id.clone()));
        let read_ms = read_times_ms.remove(&alert.id).unwrap_or_else(get_unix_ms);
        if alert.event_time.as_millisecond() >= plan.get_first_event_ms() {
            alerts.push(ObservedAlert { alert, read_ms });
        }
    }
    ensure!(
        read_times_ms.is_empty(),
        "the console no longer lists {} alerts that it served",
        read_times_ms.len()
    );
    let wipes = plan.faults.iter().filter(|fault| {
        fault.member == plan.layout.get_console_index() && fault.kind == FaultKind::Wipe
    });
    ensure!(
        served_positions.is_empty() && store_ids.len() <= 1 + wipes.count(),
        "the console renumbered its alerts without a wipe"
    );
    Ok(alerts)
}
