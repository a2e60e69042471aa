//! Events per CPU second for each input of a node, and for rsigma.

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use hmesh_cluster::wait_until;

use super::IngestOptions;
use super::node::{Node, write_lines};
use super::workload::{Events, Workload};
use crate::load::Distribution;

const COMPLETION_TIMEOUT: Duration = Duration::from_secs(120);
const COUNTERS: [&str; 2] = [
    "hmesh_ingest_accepted_events_total",
    "hmesh_ingest_contributions_total",
];
/// rsigma's time grows with the rule count, so with many rules it gets only the first events.
const MAX_RSIGMA_EVALUATIONS: usize = 40_000_000;

type SendEvents = fn(&Node, &Events) -> anyhow::Result<()>;

pub(super) const INPUTS: [(&str, SendEvents); 7] = [
    ("JSON, HTTP, 1000 a request", |node, events| {
        node.post_batches(&events.json_lines, 1000)
    }),
    ("JSON, HTTP, 128 a request", |node, events| {
        node.post_batches(&events.json_lines, 128)
    }),
    ("JSON, HTTP, 33 a request", |node, events| {
        node.post_batches(&events.json_lines, 33)
    }),
    ("syslog, HTTP, 1000 a request", |node, events| {
        node.post_batches(&events.syslog_lines, 1000)
    }),
    ("syslog, RELP, 128 a window", |node, events| {
        node.send_relp(&events.syslog_lines)
    }),
    ("syslog, TCP", |node, events| {
        node.send_syslog(&events.syslog_lines)
    }),
    ("syslog, file", |node, events| {
        node.append_to_file(&events.syslog_lines)
    }),
];

pub(super) fn measure_inputs(options: &IngestOptions, rule_count: usize) -> anyhow::Result<()> {
    println!(
        "Events per CPU second with {rule_count} rules: median (range) of {} runs",
        options.runs
    );
    let mut workload = Workload::new(options.seed, rule_count);
    let node = Node::start(&options.get_executable()?, &workload.build_rules())?;
    let inputs = Vec::from_iter(
        INPUTS
            .into_iter()
            .filter(|(label, _)| label.contains(&options.input)),
    );
    let (mut node_rates, mut rsigma_rates) = (vec![Vec::new(); inputs.len()], Vec::new());
    for _ in 0..options.runs.get() {
        for (index, (_, send_events)) in inputs.iter().copied().enumerate() {
            // Each input gets new events, because a node does less work for a repeat.
            let events = workload.generate_events(options.events as usize);
            node_rates[index].push(measure_node(&node, &events, send_events)?);
            if index == 0
                && let Some(executable) = &options.rsigma
            {
                rsigma_rates.push(measure_rsigma(executable, &node, &events, rule_count)?);
            }
        }
    }
    let baseline = Distribution::new(rsigma_rates.clone()).p50;
    let rows = inputs.iter().map(|(label, _)| *label).zip(node_rates);
    for (label, rates) in rows.chain(
        options
            .rsigma
            .as_ref()
            .map(|_| ("JSON, rsigma engine eval", rsigma_rates)),
    ) {
        let p50 = Distribution::new(rates.clone()).p50;
        let ratio = options
            .rsigma
            .as_ref()
            .map(|_| format!("  {:.1}x rsigma", p50 / baseline));
        println!(
            "  {label:30}{}{}",
            format_rates(rates),
            ratio.unwrap_or_default()
        );
    }
    Ok(())
}

/// Formats the median and the range of `rates`.
pub(super) fn format_rates(rates: Vec<f64>) -> String {
    let min = rates.iter().copied().fold(f64::INFINITY, f64::min);
    let Distribution { p50, max, .. } = Distribution::new(rates);
    format!("{p50:9.0} ({min:.0} to {max:.0})")
}

/// Returns the events per CPU second of the node's whole process, until it has stored `events`.
pub(super) fn measure_node(
    node: &Node,
    events: &Events,
    send_events: SendEvents,
) -> anyhow::Result<f64> {
    let read_counters = || {
        anyhow::Ok([
            node.get_counter(COUNTERS[0])?,
            node.get_counter(COUNTERS[1])?,
        ])
    };
    let [event_count, contribution_count] = read_counters()?;
    let expected = [
        event_count + events.syslog_lines.len(),
        contribution_count + events.matching_indexes.len(),
    ];
    let start_ms = node.get_usage()?.cpu_ms;
    send_events(node, events)?;
    wait_until(COMPLETION_TIMEOUT, || {
        // Serving metrics costs CPU too, so poll rarely. The pause also covers the last broadcast.
        std::thread::sleep(Duration::from_millis(300));
        node.get_counter(COUNTERS[0])
            .is_ok_and(|count| count >= expected[0])
    });
    let cpu_ms = node.get_usage()?.cpu_ms - start_ms;
    let mut actual = read_counters()?;
    if node.may_count_each_rule {
        actual[1] = actual[1].min(expected[1]);
    }
    ensure!(
        actual == expected,
        "{COUNTERS:?} are {actual:?}, expected {expected:?}"
    );
    Ok(events.syslog_lines.len() as f64 * 1000.0 / cpu_ms as f64)
}

/// Returns rsigma's events per CPU second on the detection rules, without its start-up.
fn measure_rsigma(
    executable: &Path,
    node: &Node,
    events: &Events,
    rule_count: usize,
) -> anyhow::Result<f64> {
    let rules_path = node
        .cluster
        .get_rules_directory()
        .context("the cluster has no rules")?
        .join("detections.yml");
    let events_path = node.cluster.get_directory().join("events.ndjson");
    let run_rsigma = |lines: &[String], expected_count: usize| {
        write_lines(File::create(&events_path)?, lines)?;
        let start_ms = get_children_cpu_ms()?;
        let output = Command::new(executable)
            .args(
                "engine eval --quiet --input-format json --output-format ndjson --rules".split(' '),
            )
            .arg(&rules_path)
            .args(["--event", &format!("@{}", events_path.display())])
            .env("RAYON_NUM_THREADS", "1")
            .output()
            .with_context(|| format!("cannot run {}", executable.display()))?;
        let match_count = output.stdout.iter().filter(|&&byte| byte == b'\n').count();
        ensure!(
            output.status.success() && match_count == expected_count,
            "rsigma found {match_count} matches, expected {expected_count}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(get_children_cpu_ms()? - start_ms)
    };
    let event_count = events
        .json_lines
        .len()
        .min(MAX_RSIGMA_EVALUATIONS / rule_count);
    let match_count = events
        .matching_indexes
        .partition_point(|&index| index < event_count);
    let cpu_ms = run_rsigma(&events.json_lines[..event_count], match_count)?
        .saturating_sub(run_rsigma(&[], 0)?);
    Ok(event_count as f64 * 1000.0 / cpu_ms as f64)
}

/// Returns the user and system time of this process's exited children.
fn get_children_cpu_ms() -> anyhow::Result<u64> {
    let stat = procfs::process::Process::myself()?.stat()?;
    Ok((stat.cutime + stat.cstime).unsigned_abs() * 1000 / procfs::ticks_per_second())
}
