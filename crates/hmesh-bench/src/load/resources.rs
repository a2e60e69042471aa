//! Summaries of the resource samples of a load.

use std::collections::BTreeMap;

use serde::Serialize;

use super::plan::Plan;
use super::record::{Counter, Record, Sample};
use super::report::Distribution;

/// A scanner's packets are compared with the background's once it has run this long.
const SCANNER_WARM_UP_S: u32 = 60;
const PERCENT_PER_MS_PER_S: f64 = 0.1;
const KBIT_PER_BYTE: f64 = 0.008;

/// Rates are means over the load, memory is the highest sample, and distributions are over nodes
/// or vessels.
#[derive(Debug, Serialize)]
pub(super) struct Resources {
    pub(super) node_cpu_percent: Distribution,
    pub(super) node_memory_mb: Distribution,
    pub(super) node_packets_per_s: Distribution,
    pub(super) node_sent_kbit_s: Distribution,
    /// Over the nodes that were leaves in every sample.
    pub(super) leaves: RoleResources,
    /// Over the other nodes.
    pub(super) holders: RoleResources,
    /// Over the nodes that `inbound_nodes` leaves open in a site that has closed ones.
    pub(super) open_node_cpu_percent: Distribution,
    pub(super) open_node_sent_kbit_s: Distribution,
    pub(super) vessel_up_kbit_s: Distribution,
    pub(super) vessel_down_kbit_s: Distribution,
    /// What all nodes send to other sites and to the console, with the headers of UDP and IP.
    pub(super) wan_bytes_per_s: f64,
    pub(super) busiest_node: String,
    pub(super) console_cpu_percent: f64,
    pub(super) console_memory_mb: f64,
    pub(super) generator_cpu_percent: f64,
    /// Packets per second after the scanner's warm-up, divided by those before its start.
    pub(super) scanner_packet_ratio: Option<f64>,
    timeline: Vec<TimelinePoint>,
}

/// Heap is resident anonymous memory. It and the disk space are each node's highest sample.
#[derive(Debug, Serialize)]
pub(super) struct RoleResources {
    pub(super) cpu_percent: Distribution,
    pub(super) heap_mb: Distribution,
    pub(super) disk_mb: Distribution,
}

/// The mean over all nodes in one sampling interval.
#[derive(Debug, Serialize)]
struct TimelinePoint {
    offset_s: u32,
    cpu_percent: f64,
    memory_mb: f64,
    packets_per_s: f64,
    sent_kbit_s: f64,
}

/// Returns the increase of `counter` per second and process.
fn compute_rate(samples: &[&Sample], counter: Counter) -> f64 {
    let increase: u64 = samples
        .iter()
        .map(|sample| sample.increases[counter as usize])
        .sum();
    let elapsed_ms: u64 = samples
        .iter()
        .map(|sample| u64::from(sample.elapsed_ms))
        .sum();
    increase as f64 * 1_000.0 / elapsed_ms.max(1) as f64
}

fn get_memory_mb(sample: &&Sample) -> f64 {
    sample.resident_kib as f64 * 1_024.0 / 1e6
}

pub(super) fn summarize_resources(plan: &Plan, record: &Record) -> Resources {
    let layout = &plan.layout;
    let console = layout.get_console_index();
    let mut by_member = vec![Vec::new(); layout.members.len()];
    let mut by_offset: BTreeMap<u32, Vec<&Sample>> = BTreeMap::new();
    for sample in &record.samples {
        by_member[sample.member].push(sample);
        if sample.member != console {
            by_offset.entry(sample.offset_s).or_default().push(sample);
        }
    }
    let get_rate = |member: usize, counter| compute_rate(&by_member[member], counter);
    let get_cpu_percent = |member| get_rate(member, Counter::CpuMs) * PERCENT_PER_MS_PER_S;
    let get_peak_mb = |member: usize| {
        by_member[member]
            .iter()
            .map(get_memory_mb)
            .fold(0.0, f64::max)
    };
    let sampled_nodes = layout
        .get_nodes()
        .filter(|&node| !by_member[node].is_empty());
    let summarize_nodes = |get_value: &dyn Fn(usize) -> f64| {
        Distribution::new(sampled_nodes.clone().map(get_value).collect())
    };
    let summarize_role = |is_leaf: bool| {
        let nodes = (sampled_nodes.clone())
            .filter(|&node| by_member[node].iter().all(|sample| sample.is_leaf) == is_leaf);
        let summarize_peaks = |get_bytes: fn(&&Sample) -> u64| {
            let peaks =
                (nodes.clone()).filter_map(|node| by_member[node].iter().map(get_bytes).max());
            Distribution::new(peaks.map(|bytes| bytes as f64 / 1e6).collect())
        };
        RoleResources {
            cpu_percent: Distribution::new(nodes.clone().map(get_cpu_percent).collect()),
            heap_mb: summarize_peaks(|sample| sample.heap_kib * 1_024),
            disk_mb: summarize_peaks(|sample| sample.disk_bytes),
        }
    };
    let summarize_open_nodes = |get_value: &dyn Fn(usize) -> f64| {
        let nodes = (layout.sites.iter().enumerate())
            .filter(|(_, site)| site.count_open_nodes() < site.node_count)
            .flat_map(|(index, site)| layout.get_site_nodes(index).take(site.count_open_nodes()));
        Distribution::new(nodes.map(get_value).collect())
    };
    let get_sent_kbit_s = |node| get_rate(node, Counter::SentBytes) * KBIT_PER_BYTE;
    let summarize_vessels = |counter| {
        let vessels = (0..layout.sites.len()).filter(|&site| layout.sites[site].is_vessel());
        let sum_site = |site| {
            layout
                .get_site_nodes(site)
                .map(|node| get_rate(node, counter) * KBIT_PER_BYTE)
                .sum()
        };
        Distribution::new(vessels.map(sum_site).collect())
    };
    let busiest_node = layout
        .get_nodes()
        .max_by(|&left, &right| get_cpu_percent(left).total_cmp(&get_cpu_percent(right)));
    Resources {
        node_cpu_percent: summarize_nodes(&get_cpu_percent),
        node_memory_mb: summarize_nodes(&get_peak_mb),
        node_packets_per_s: summarize_nodes(&|node| get_rate(node, Counter::SentPackets)),
        node_sent_kbit_s: summarize_nodes(&get_sent_kbit_s),
        leaves: summarize_role(true),
        holders: summarize_role(false),
        open_node_cpu_percent: summarize_open_nodes(&get_cpu_percent),
        open_node_sent_kbit_s: summarize_open_nodes(&get_sent_kbit_s),
        vessel_up_kbit_s: summarize_vessels(Counter::WanSentBytes),
        vessel_down_kbit_s: summarize_vessels(Counter::WanReceivedBytes),
        wan_bytes_per_s: (sampled_nodes
            .clone()
            .map(|node| get_rate(node, Counter::WanSentBytes)))
        .sum(),
        busiest_node: layout.members[busiest_node.unwrap_or(console)].name.clone(),
        console_cpu_percent: get_cpu_percent(console),
        console_memory_mb: get_peak_mb(console),
        generator_cpu_percent: record.generator_cpu_ms as f64 / plan.options.duration_s as f64
            * PERCENT_PER_MS_PER_S,
        scanner_packet_ratio: compute_scanner_ratio(plan, &by_offset),
        timeline: by_offset
            .iter()
            .map(|(&offset_s, samples)| TimelinePoint {
                offset_s,
                cpu_percent: compute_rate(samples, Counter::CpuMs) * PERCENT_PER_MS_PER_S,
                memory_mb: samples.iter().map(get_memory_mb).sum::<f64>() / samples.len() as f64,
                packets_per_s: compute_rate(samples, Counter::SentPackets),
                sent_kbit_s: compute_rate(samples, Counter::SentBytes) * KBIT_PER_BYTE,
            })
            .collect(),
    }
}

fn compute_scanner_ratio(plan: &Plan, by_offset: &BTreeMap<u32, Vec<&Sample>>) -> Option<f64> {
    let start_s = ((plan.get_scanner_start_ms()? - plan.start_ms) / 1_000) as u32;
    let (&first_scanned_offset_s, _) = by_offset.range(..=start_s).next_back()?;
    let get_packet_rate = |offsets_s: std::ops::Range<u32>| {
        let samples: Vec<&Sample> = by_offset
            .range(offsets_s)
            .flat_map(|(_, samples)| samples)
            .copied()
            .collect();
        Some(compute_rate(&samples, Counter::SentPackets)).filter(|&rate| rate > 0.0)
    };
    // An aged fleet is cut from its start, and its baseline lacks the links that the heal adds.
    let heal = (plan.cut.as_ref()).filter(|_| plan.options.history_millions.is_some());
    let first_s = start_s + SCANNER_WARM_UP_S;
    let end_s = heal.map_or(u32::MAX, |cut| {
        ((cut.period_ms.end - plan.start_ms) / 1_000) as u32
    });
    Some(
        get_packet_rate(first_s..end_s.max(first_s))? / get_packet_rate(0..first_scanned_offset_s)?,
    )
}
