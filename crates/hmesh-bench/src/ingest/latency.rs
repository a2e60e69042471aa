//! Acknowledgement latency at fixed rates, from idle to twice the node's capacity.

use std::fs::File;
use std::io::Write;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hmesh_cluster::parallel::join_thread;

use super::IngestOptions;
use super::comparison::BULK_HTTP;
use super::node::{Node, SITE_NODE_COUNT};
use super::workload::{USUAL_BATCH_SIZE, USUAL_EVENTS_PER_S, USUAL_RULE_COUNT, Workload};
use crate::load::Distribution;

/// Enough concurrent requests of 3 MB to exceed the node's default budget of 64 MiB.
const CLIENT_THREAD_COUNT: usize = 64;
/// Longer than SWIM takes to declare a silent node dead.
const PHASE_DURATION: Duration = Duration::from_secs(20);

/// An open-loop load. Latency counts from the time at which a request was due.
struct Schedule<'a> {
    /// Sent in rotation.
    bodies: &'a [Bytes],
    batch_size: usize,
    events_per_s: f64,
}

impl Schedule<'_> {
    /// Sends requests for [`PHASE_DURATION`], calls `observe` in a loop meanwhile, and prints a row.
    fn run(
        &self,
        label: &str,
        node: &Node,
        mut observe: impl FnMut() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let interval = Duration::from_secs_f64(self.batch_size as f64 / self.events_per_s);
        let (start, next_index) = (
            Instant::now() + Duration::from_millis(100),
            AtomicU32::new(0),
        );
        let end = start + PHASE_DURATION;
        let send_requests = || {
            let mut latencies_ms = Vec::new();
            loop {
                let index = next_index.fetch_add(1, Ordering::Relaxed);
                let due = start + interval * index;
                if due.max(Instant::now()) >= end {
                    return anyhow::Ok(latencies_ms);
                }
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let is_acknowledged =
                    node.post_body(self.bodies[index as usize % self.bodies.len()].clone())?;
                latencies_ms.push(is_acknowledged.then(|| get_elapsed_ms(due)));
            }
        };
        let results = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..CLIENT_THREAD_COUNT)
                .map(|_| scope.spawn(send_requests))
                .collect();
            while Instant::now() < end {
                observe()?;
                std::thread::sleep(Duration::from_millis(23));
            }
            threads
                .into_iter()
                .map(join_thread)
                .collect::<anyhow::Result<Vec<_>>>()
        })?
        .concat();
        let latency = Distribution::new(results.iter().flatten().copied().collect());
        let to_rate = |request_count: usize| {
            (request_count * self.batch_size) as f64 / start.elapsed().as_secs_f64()
        };
        println!(
            "{label}: {:.0} events/s due, {:.0} sent, {:.0} acknowledged; {} of {} requests refused with 429",
            self.events_per_s,
            to_rate(results.len()),
            to_rate(latency.count),
            results.len() - latency.count,
            results.len(),
        );
        print_latency("acknowledgement", &latency);
        Ok(())
    }
}

fn get_elapsed_ms(start: Instant) -> f64 {
    start.elapsed().as_secs_f64() * 1000.0
}

fn print_latency(
    label: &str,
    Distribution {
        count,
        p50,
        p99,
        max,
        ..
    }: &Distribution,
) {
    println!("  {label}: p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.2} ms, {count} samples");
}

fn generate_bodies(workload: &mut Workload, body_count: usize, batch_size: usize) -> Vec<Bytes> {
    (0..body_count)
        .map(|_| {
            workload
                .generate_events(batch_size)
                .json_lines
                .join("\n")
                .into()
        })
        .collect()
}

pub(super) fn measure_latency(options: &IngestOptions) -> anyhow::Result<()> {
    let mut workload = Workload::new(options.seed, USUAL_RULE_COUNT);
    let node = Node::start(
        &options.get_executable()?,
        &workload.build_rules(),
        BULK_HTTP,
        "",
    )?;

    // Only a matching event has to be synced.
    let matching_events = std::iter::repeat_with(|| workload.generate_events(1))
        .filter(|events| events.matching_indexes == [0]);
    let bodies: Vec<Bytes> = matching_events
        .take(1000)
        .map(|events| events.json_lines.concat().into())
        .collect();
    let mut probe_file = File::create(node.cluster.get_directory().join("fsync.probe"))?;
    let mut sync_times_ms = Vec::new();
    Schedule {
        bodies: &bodies,
        batch_size: 1,
        events_per_s: 50.0,
    }
    .run("Idle node", &node, || {
        let start = Instant::now();
        probe_file.write_all(&[0; 64])?;
        probe_file.sync_data()?;
        sync_times_ms.push(get_elapsed_ms(start));
        Ok(())
    })?;
    print_latency(
        "append and fdatasync meanwhile",
        &Distribution::new(sync_times_ms),
    );

    let bodies = generate_bodies(&mut workload, 4100, USUAL_BATCH_SIZE);
    Schedule {
        bodies: &bodies,
        batch_size: USUAL_BATCH_SIZE,
        events_per_s: 20.0 * USUAL_EVENTS_PER_S,
    }
    .run("20 times the usual rate", &node, || Ok(()))
}

pub(super) fn measure_overload(options: &IngestOptions) -> anyhow::Result<()> {
    let mut workload = Workload::new(options.seed, USUAL_RULE_COUNT);
    let node = Node::start(
        &options.get_executable()?,
        &workload.build_rules(),
        BULK_HTTP,
        "",
    )?;
    let batch_size = 10_000;
    let bodies = generate_bodies(&mut workload, 200, batch_size);

    let start = Instant::now();
    let indexes = Vec::from_iter(0..bodies.len());
    let results = hmesh_cluster::parallel::map_parallel(&indexes, |index| {
        node.post_body(bodies[index].clone()).map(usize::from)
    });
    let acknowledged_count = results.into_iter().sum::<anyhow::Result<usize>>()?;
    let capacity = (acknowledged_count * batch_size) as f64 / start.elapsed().as_secs_f64();
    println!("Capacity with the default workers: {capacity:.0} events/s");

    let (mut max_resident_kib, mut min_members_alive) = (0, SITE_NODE_COUNT);
    Schedule {
        bodies: &bodies,
        batch_size,
        events_per_s: 2.0 * capacity,
    }
    .run("Twice the capacity", &node, || {
        max_resident_kib = max_resident_kib.max(node.get_usage()?.resident_kib);
        min_members_alive =
            min_members_alive.min(node.cluster.get_client(1).get_status()?.members_alive);
        Ok(())
    })?;
    println!(
        "  peak resident memory {} MiB; a peer always saw at least {min_members_alive} of {SITE_NODE_COUNT} nodes alive",
        max_resident_kib / 1024
    );
    Ok(())
}
