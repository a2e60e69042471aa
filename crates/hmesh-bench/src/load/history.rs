//! Three weeks of the production load, sent through the HTTP API before the load starts.
//!
//! The nodes thin, replicate and decide it as they would live evidence, so the load meets the
//! disks, the memory and the decided episodes of an aged fleet. The oracle checks its alerts too.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Cluster, get_unix_ms};
use rand::Rng;

use super::events::{Event, Signal};
use super::monitor::wait_until_idle;
use super::plan::{Plan, Stream, draw_count};
use super::production::{FIRST_PRIVATE_ENTITY, NOISY_EVENT_COUNT, WEEK_MS};
use super::{LoadOptions, RECONNECT_MS};

const STEP_MS: i64 = 3_600_000;
/// Half a day less than the default retention period, so that nothing expires during a run.
pub(super) const STEP_COUNT: usize = 492;
/// A continuing key has one event in every third of the last steps.
const CONTINUING_STEP_INTERVAL: usize = 3;
/// Each continuing key has an event within this time after the window boundary.
const CONTINUATION_MS: i64 = 60_000;
const MAX_BOUNDARY_WAIT_MS: i64 = 6 * STEP_MS;
const LINES_PER_REQUEST: usize = 5_000;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(600);

impl Plan {
    /// Returns the time of the oldest possible event.
    pub(super) fn get_first_event_ms(&self) -> i64 {
        (self.options.history_end_ms)
            .map_or(self.start_ms, |end_ms| end_ms - STEP_COUNT as i64 * STEP_MS)
    }

    /// Returns the addresses that `noisy_address` alerts on both before and after the window boundary.
    pub(super) fn get_continuing_entities(&self) -> std::ops::Range<u32> {
        FIRST_PRIVATE_ENTITY - self.options.continuing_keys..FIRST_PRIVATE_ENTITY
    }

    /// Returns one event of each of `entities`, at a random shore node and a time in `times_ms`.
    fn draw_continuing_events(
        &self,
        entities: impl Iterator<Item = u32>,
        times_ms: std::ops::Range<i64>,
        step: usize,
    ) -> Vec<Event> {
        let is_ashore = |node: &usize| !self.layout.get_site(*node).is_vessel();
        let nodes = Vec::from_iter(self.layout.get_nodes().filter(is_ashore));
        let random = &mut self.get_random(Stream::Continuing, 0, step);
        let draw_event = |entity| Event {
            id: random.random(),
            time_ms: random.random_range(times_ms.clone()),
            host: nodes[random.random_range(0..nodes.len())],
            signal: Signal::FirewallDenial,
            entity,
            value: 23,
        };
        entities.map(draw_event).collect()
    }

    /// Returns the first event of each continuing key after the boundary, which is the middle of the load.
    pub(super) fn draw_boundary_events(&self) -> Vec<Event> {
        let boundary_ms = self.start_ms + self.options.get_duration_ms() / 2;
        let end_ms = (self.get_end_ms() - self.options.batch_ms).min(boundary_ms + CONTINUATION_MS);
        let entities = self.get_continuing_entities();
        self.draw_continuing_events(entities, boundary_ms..end_ms, STEP_COUNT)
    }

    /// Returns the events of the history's hour `step`. Each goes to the node that is its host.
    pub(super) fn generate_history(&self, step: usize) -> Vec<Event> {
        let Some(millions) = self.options.aged_millions else {
            return Vec::new();
        };
        let start_ms = self.get_first_event_ms() + step as i64 * STEP_MS;
        let times_ms = start_ms..start_ms + STEP_MS;
        let scale = millions * 1e6 / STEP_COUNT as f64 / self.matching_counts.iter().sum::<f64>();
        let mut events = Vec::new();
        for node in self.layout.get_nodes() {
            let random = &mut self.get_random(Stream::History, node, step);
            for _ in 0..draw_count(self.matching_counts[node] * scale, random) {
                events.push(self.draw_background_event(node, times_ms.clone(), random));
            }
        }
        if step >= STEP_COUNT - NOISY_EVENT_COUNT * CONTINUING_STEP_INTERVAL {
            let entities = (self.get_continuing_entities()).filter(|&entity| {
                (entity as usize + step).is_multiple_of(CONTINUING_STEP_INTERVAL)
            });
            events.extend(self.draw_continuing_events(entities, times_ms, step));
        }
        events.sort_by_key(|event| (event.host, event.time_ms));
        events
    }
}

fn send_events(cluster: &Cluster, plan: &Plan, events: &[Event]) -> anyhow::Result<()> {
    let node = events[0].host;
    let (name, mut body) = (&plan.layout.members[node].name, Vec::new());
    for event in events {
        (plan.options.workload).render_line(&mut body, plan.codec, event, name);
    }
    let lines = Vec::from_iter(String::from_utf8(body)?.lines().map(String::from));
    let start = Instant::now();
    while let Err(error) = cluster.get_client(node).post_events(&lines) {
        ensure!(start.elapsed() < REFUSAL_TIMEOUT, "{name}: {error:#}");
        std::thread::sleep(RETRY_INTERVAL);
    }
    Ok(())
}

/// Returns the start of a load of `options` whose middle is the next boundary of the weekly windows.
fn find_boundary_start_ms(options: &LoadOptions, history_end_ms: i64) -> anyhow::Result<i64> {
    let boundary_ms = history_end_ms + (-history_end_ms).rem_euclid(WEEK_MS);
    let start_ms = boundary_ms - options.get_duration_ms() / 2;
    ensure!(
        (0..MAX_BOUNDARY_WAIT_MS).contains(&(start_ms - get_unix_ms())),
        "--continuing-keys needs the load to start at {}, up to 6 hours from now and after the history; \
         run the command under `faketime` with an earlier time on that Wednesday",
        hmesh_proto::Timestamp(start_ms)
    );
    Ok(start_ms)
}

fn send_local_history(cluster: &Cluster, plan: &Plan) -> anyhow::Result<()> {
    let (start, mut event_count) = (Instant::now(), 0);
    for step in 0..STEP_COUNT {
        let mut events = plan.generate_history(step);
        events.retain(|event| cluster.is_local(event.host));
        let requests = Vec::from_iter(
            (events.chunk_by(|left, right| left.host == right.host))
                .flat_map(|events| events.chunks(LINES_PER_REQUEST)),
        );
        let indexes = Vec::from_iter(0..requests.len());
        map_parallel(&indexes, |index| {
            send_events(cluster, plan, requests[index])
        })
        .into_iter()
        .collect::<anyhow::Result<()>>()?;
        event_count += events.len();
        if (step + 1).is_multiple_of(STEP_COUNT / 4) {
            let day = (step + 1) as f64 / 24.0;
            eprintln!(
                "day {day:.1}: {event_count} events after {:.1?}",
                start.elapsed()
            );
        }
    }
    Ok(())
}

/// Sends this machine's share of the history that `options` ask for, before a load at the agreed `start_ms`.
/// All machines derive its end from that time.
pub fn send_history_share(
    cluster: &Cluster,
    options: &mut LoadOptions,
    start_ms: i64,
) -> anyhow::Result<()> {
    if options.aged_millions.is_none() {
        return Ok(());
    }
    let end_ms = *options.history_end_ms.insert(start_ms - STEP_MS);
    ensure!(
        (end_ms..start_ms - RECONNECT_MS).contains(&get_unix_ms()),
        "--aged-millions needs a --start-at within the next hour that leaves time to send the history"
    );
    ensure!(
        !options.handoff && !options.recovery,
        "only `hmesh bench` supports --handoff and --recovery"
    );
    let middle_ms = start_ms + options.get_duration_ms() / 2;
    ensure!(
        options.continuing_keys == 0 || middle_ms % WEEK_MS == 0,
        "--continuing-keys needs the middle of the load on a Thursday at 00:00 UTC, but it is {}",
        hmesh_proto::Timestamp(middle_ms)
    );
    let plan = Plan::new(options.clone(), cluster.get_layout().clone(), start_ms)?;
    send_local_history(cluster, &plan)
}

/// Sends the history that `options` ask for, waits until the fleet is idle, and returns the start time of the load.
pub fn send_history(cluster: &Cluster, options: &mut LoadOptions) -> anyhow::Result<i64> {
    if options.aged_millions.is_none() {
        return Ok(get_unix_ms() + RECONNECT_MS);
    }
    let end_ms = *options.history_end_ms.insert(get_unix_ms() / 1_000 * 1_000);
    options.seed.get_or_insert(end_ms.cast_unsigned());
    let find_start_ms = || match options.continuing_keys {
        0 => Ok(get_unix_ms() + RECONNECT_MS),
        _ => find_boundary_start_ms(options, end_ms),
    };
    let plan = Plan::new(
        options.clone(),
        cluster.get_layout().clone(),
        find_start_ms()?,
    )?;
    let start = Instant::now();
    send_local_history(cluster, &plan)?;
    let history_end = Instant::now();
    wait_until_idle(cluster).context("after the history")?;
    eprintln!("the fleet was idle after {:.1?}", start.elapsed());
    if options.handoff {
        super::handoff::time_handoff(cluster)?;
    }
    if options.recovery {
        super::recovery::time_recovery(cluster, history_end)?;
    }
    find_start_ms()
}
