//! The CPU share of a node at its usual rate, where every request wakes a sleeping process.

use std::time::{Duration, Instant};

use super::IngestOptions;
use super::node::Node;
use super::workload::{USUAL_BATCH_SIZE, USUAL_EVENTS_PER_S, USUAL_RULE_COUNT, Workload};

const REQUEST_COUNT: u32 = 150;

pub(super) fn measure_usual_rate(options: &IngestOptions) -> anyhow::Result<()> {
    println!("Share of one core at {USUAL_EVENTS_PER_S} events/s, {USUAL_BATCH_SIZE} a request");
    let mut workload = Workload::new(options.seed, USUAL_RULE_COUNT);
    let node = Node::start(&options.get_executable()?, &workload.build_rules())?;
    for _ in 0..options.runs.get() {
        let mut events = workload.generate_events(REQUEST_COUNT as usize * USUAL_BATCH_SIZE);
        let usual_percent = measure_cpu_percent(&node, &events.json_lines)?;
        for &index in events.matching_indexes.iter().rev() {
            events.json_lines.remove(index);
        }
        let unmatched_percent = measure_cpu_percent(&node, &events.json_lines)?;
        let idle_percent = measure_cpu_percent(&node, &[])?;
        println!(
            "  {usual_percent:.3}%; without matching events {unmatched_percent:.3}%; idle {idle_percent:.3}%"
        );
    }
    Ok(())
}

/// Posts `lines` open-loop, and measures the node over [`REQUEST_COUNT`] request intervals.
fn measure_cpu_percent(node: &Node, lines: &[String]) -> anyhow::Result<f64> {
    let interval = Duration::from_secs_f64(USUAL_BATCH_SIZE as f64 / USUAL_EVENTS_PER_S);
    let mut batches = lines.chunks(USUAL_BATCH_SIZE);
    let (start, start_cpu_time) = (Instant::now(), node.get_thread_cpu_time()?);
    for index in 1..=REQUEST_COUNT {
        node.post_batches(batches.next().unwrap_or_default(), USUAL_BATCH_SIZE)?;
        std::thread::sleep((interval * index).saturating_sub(start.elapsed()));
    }
    let cpu_time = node.get_thread_cpu_time()?.saturating_sub(start_cpu_time);
    Ok(100.0 * cpu_time.div_duration_f64(start.elapsed()))
}
