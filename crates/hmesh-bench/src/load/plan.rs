//! Everything that a load does, as a pure function of its options, layout and start time.

use std::collections::HashMap;
use std::ops::Range;

use hmesh_cluster::Layout;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, LogNormal, Poisson, Zipf};
use rand_xoshiro::Xoshiro256PlusPlus;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::attacks::{PlantedCopy, plan_attacks};
use super::events::{EntityCodec, Event, FIRST_PLANTED_ENTITY, FIRST_SCANNER_ENTITY, Signal};
use super::faults::{Cut, Fault, plan_cut, plan_faults};
use super::options::{LoadOptions, Scenario};
use super::threshold_keys::ThresholdKeys;
use super::{Workload, production};

/// The standard deviation of the logarithm of a node's rate: the busiest of 250 nodes gets about
/// 4.5 times the mean.
const RATE_SIGMA: f64 = 0.6;
/// The duration of `--burst-percent`.
const BURST_MS: u64 = 10_000;
/// The share of a site's matching events that its heavy nodes get.
const HEAVY_SHARE: f64 = 0.9;
/// The share of batches that repeat the matching events of an earlier batch.
const DUPLICATE_PROBABILITY: f64 = 0.01;
const MAX_DUPLICATE_AGE_BATCHES: usize = 300;
/// After a heal, the matching events of the whole cut are sent again within this time.
const REPLAY_MS: i64 = 10_000;

/// Independent streams of random numbers.
#[derive(Clone, Copy)]
pub(super) enum Stream {
    Schedule,
    Background,
    Additions,
    Filler,
    History,
    Continuing,
}

/// The events and faults of one load. Each node gets one batch of events per interval.
pub struct Plan {
    pub(super) options: LoadOptions,
    pub(super) layout: Layout,
    pub(super) start_ms: i64,
    pub(super) codec: EntityCodec,
    pub(super) cut: Option<Cut>,
    pub(super) faults: Vec<Fault>,
    /// The mean number of background events in a batch of each node that match no rule, and that match one.
    filler_counts: Vec<f64>,
    pub(super) matching_counts: Vec<f64>,
    entity_ranks: Zipf<f64>,
    /// Further events of each shore node.
    pub(super) threshold_keys: Vec<ThresholdKeys>,
    /// By node and batch.
    planted_events: HashMap<(usize, usize), Vec<Event>>,
}

impl Plan {
    /// Plans a load that starts at Unix time `start_ms`.
    pub fn new(mut options: LoadOptions, layout: Layout, start_ms: i64) -> anyhow::Result<Self> {
        options.validate()?;
        anyhow::ensure!(
            options.continuing_keys == 0 || layout.sites.iter().any(|site| !site.is_vessel()),
            "--continuing-keys needs a shore site"
        );
        // No event may count before the start.
        let start_ms = start_ms + (-start_ms).rem_euclid(options.workload.get_resolution_ms());
        let seed = *options.seed.get_or_insert(start_ms.cast_unsigned());
        let random = &mut build_random(seed, Stream::Schedule, 0, 0);
        let (mut filler_counts, mut matching_counts) = (Vec::new(), Vec::new());
        for site in &layout.sites {
            let shares: Vec<f64> = LogNormal::new(0.0, RATE_SIGMA)?
                .sample_iter(&mut *random)
                .take(site.node_count)
                .collect();
            let site_batch_size =
                options.rate * options.batch_ms as f64 / 1_000.0 * site.node_count as f64;
            let scale = site_batch_size / shares.iter().sum::<f64>();
            let match_share = (options.vessel_match_percent.filter(|_| site.is_vessel()))
                .unwrap_or(options.match_percent)
                / 100.0;
            // The last nodes, because the first are the open ones of a firewalled site.
            let heavy_count = options.heavy_nodes.min(site.node_count);
            let heavy_share = if heavy_count > 0 { HEAVY_SHARE } else { 0.0 };
            for (index, share) in shares.iter().enumerate() {
                let heavy_size = match index >= site.node_count - heavy_count {
                    true => site_batch_size * heavy_share / heavy_count as f64,
                    false => 0.0,
                };
                filler_counts.push(share * scale * (1.0 - match_share));
                matching_counts
                    .push((share * scale * (1.0 - heavy_share) + heavy_size) * match_share);
            }
        }
        let copies = plan_attacks(
            options.workload,
            &layout,
            start_ms..start_ms + options.get_duration_ms(),
            FIRST_PLANTED_ENTITY,
            options.get_attack_count(),
            random,
        );
        let cut = (options.includes(Scenario::Heal) || options.history_millions.is_some())
            .then(|| plan_cut(&options, &layout, start_ms, random));
        let mut plan = Self {
            faults: plan_faults(&options, &layout, start_ms, cut.as_ref(), random),
            codec: EntityCodec::new(options.history_end_ms.unwrap_or(start_ms)),
            entity_ranks: Zipf::new(FIRST_SCANNER_ENTITY.into(), 1.0)?,
            threshold_keys: Vec::new(),
            planted_events: HashMap::new(),
            options,
            layout,
            start_ms,
            cut,
            filler_counts,
            matching_counts,
        };
        plan.add_copies(copies);
        let build_copy = |event: Event| PlantedCopy {
            node: event.host,
            send_ms: event.time_ms,
            event,
        };
        plan.add_copies(
            plan.draw_boundary_events()
                .into_iter()
                .map(build_copy)
                .collect(),
        );
        Ok(plan)
    }

    fn add_copies(&mut self, copies: Vec<PlantedCopy>) {
        for copy in copies {
            let batch = self.count_due_batches(copy.node, copy.send_ms);
            self.planted_events
                .entry((copy.node, batch))
                .or_default()
                .push(copy.event);
        }
    }

    /// Adds `attack_count` attacks and as many decoys, with new entities, which start in `period_ms`.
    pub(super) fn add_attacks(&mut self, period_ms: Range<i64>, attack_count: u32) {
        let first_entity = (self.planted_events.values().flatten())
            .fold(FIRST_PLANTED_ENTITY, |next, event| {
                next.max(event.entity + 1)
            });
        let random = &mut self.get_random(Stream::Schedule, 0, first_entity as usize);
        let workload = self.options.workload;
        self.add_copies(plan_attacks(
            workload,
            &self.layout,
            period_ms,
            first_entity,
            attack_count,
            random,
        ));
    }

    /// Multiplies the background rate of each node by `get_factor(node)`.
    pub(super) fn scale_rates(&mut self, get_factor: impl Fn(usize) -> f64) {
        for node in self.layout.get_nodes() {
            self.filler_counts[node] *= get_factor(node);
            self.matching_counts[node] *= get_factor(node);
        }
    }

    /// Returns the expected number of background events.
    pub(super) fn estimate_event_count(&self) -> f64 {
        let counts = self.filler_counts.iter().chain(&self.matching_counts);
        counts.sum::<f64>() * self.get_batch_count() as f64
    }

    pub(super) fn get_random(
        &self,
        stream: Stream,
        node: usize,
        batch: usize,
    ) -> Xoshiro256PlusPlus {
        build_random(self.options.seed.unwrap_or_default(), stream, node, batch)
    }

    pub(super) fn get_end_ms(&self) -> i64 {
        self.start_ms + self.options.get_duration_ms()
    }

    pub(super) fn get_scanner_start_ms(&self) -> Option<i64> {
        self.options
            .includes(Scenario::Scanner)
            .then(|| self.start_ms + self.options.get_duration_ms() / 5)
    }

    pub(super) fn get_batch_count(&self) -> usize {
        (self.options.get_duration_ms() / self.options.batch_ms) as usize
    }

    /// Returns when `batch` is to be sent to `node`. Nodes have different phases.
    pub(super) fn get_due_ms(&self, node: usize, batch: usize) -> i64 {
        let batch_ms = self.options.batch_ms;
        self.start_ms + (node as i64 * 37) % batch_ms + (batch as i64 + 1) * batch_ms
    }

    /// Returns the number of batches of `node` that are due at or before `time_ms`.
    pub(super) fn count_due_batches(&self, node: usize, time_ms: i64) -> usize {
        let count = (time_ms - self.get_due_ms(node, 0)).div_euclid(self.options.batch_ms) + 1;
        (count.max(0) as usize).min(self.get_batch_count())
    }

    /// Returns the number of events that match no rule in the first `batch_count` batches.
    pub(super) fn count_filler_events(&self, node: usize, batch_count: usize) -> usize {
        (self.filler_counts[node] * batch_count as f64) as usize
    }

    /// Returns the matching events that `batch` of `node` carries, copies included.
    pub(super) fn generate_events(&self, node: usize, batch: usize) -> Vec<Event> {
        let mut events = Vec::new();
        self.append_original_events(node, batch, &mut events);
        // A tenth of the hosts also send their matching events to the next node of their site.
        let members = &self.layout.members;
        if self.options.workload == Workload::Production
            && node % 10 == 1
            && members[node - 1].site == members[node].site
        {
            self.append_original_events(node - 1, batch, &mut events);
        }
        let random = &mut self.get_random(Stream::Additions, node, batch);
        if batch > 0 && random.random_bool(DUPLICATE_PROBABILITY) {
            // A shipper retries at the same node, or fails over from another node of the site.
            let site_nodes = self.layout.get_site_nodes(self.layout.get_site_index(node));
            let origin = if random.random() {
                node
            } else {
                random.random_range(site_nodes)
            };
            let earlier_batch =
                random.random_range(batch.saturating_sub(MAX_DUPLICATE_AGE_BATCHES)..batch);
            self.append_original_events(origin, earlier_batch, &mut events);
        }
        if let Some(cut) = self.cut.as_ref().filter(|cut| cut.is_cut_off[node]) {
            let heal_batch = self.count_due_batches(node, cut.period_ms.end);
            let replay_batch_count = (REPLAY_MS / self.options.batch_ms) as usize;
            if let Some(offset) = batch
                .checked_sub(heal_batch)
                .filter(|&offset| offset < replay_batch_count)
            {
                let first_batch = self.count_due_batches(node, cut.period_ms.start) + offset;
                for cut_batch in (first_batch..heal_batch).step_by(replay_batch_count) {
                    self.append_original_events(node, cut_batch, &mut events);
                }
            }
        }
        events
    }

    fn draw_event(
        &self,
        node: usize,
        (signal, entity): (Signal, u32),
        times_ms: Range<i64>,
        random: &mut impl Rng,
    ) -> Event {
        // The built-in pack ignores blocked web ports.
        let ports = match self.options.workload {
            Workload::Reference | Workload::Soak => [22, 443, 445],
            Workload::Production => [22, 23, 3389],
        };
        Event {
            value: ports[random.random_range(0..3)],
            id: random.random(),
            time_ms: times_ms.end - 1 - random.random_range(0..times_ms.end - times_ms.start),
            host: node,
            signal,
            entity,
        }
    }

    /// Returns a matching background event of `node`, with a time in `times_ms`.
    pub(super) fn draw_background_event(
        &self,
        node: usize,
        times_ms: Range<i64>,
        random: &mut impl Rng,
    ) -> Event {
        let signal_and_entity = if self.options.workload == Workload::Production {
            let rank = self.entity_ranks.sample(random) as u32 - 1;
            production::draw_background(
                &self.layout,
                self.layout.get_site_index(node),
                rank,
                random,
            )
        } else {
            let signal = match random.random_range(0..100) {
                0..45 => Signal::FirewallDenial,
                45..75 => Signal::WebError,
                75..95 => Signal::FileDenial,
                _ => Signal::UnansweredFlow,
            };
            (signal, self.entity_ranks.sample(random) as u32 - 1)
        };
        self.draw_event(node, signal_and_entity, times_ms, random)
    }

    fn append_original_events(&self, node: usize, batch: usize, events: &mut Vec<Event>) {
        let options = &self.options;
        let due_ms = self.get_due_ms(node, batch);
        let times_ms = due_ms - options.batch_ms + 1..due_ms + 1;
        let random = &mut self.get_random(Stream::Background, node, batch);
        let mut matching_count = self.matching_counts[node];
        let middle_ms = self.start_ms + options.get_duration_ms() / 2;
        if let Some(percent) = options.burst_percent
            && due_ms.abs_diff(middle_ms) <= BURST_MS / 2
            && !self.layout.get_site(node).is_vessel()
        {
            let burst_count = (matching_count + self.filler_counts[node]) * percent / 100.0;
            matching_count = matching_count.max(burst_count);
        }
        for _ in 0..draw_count(matching_count, random) {
            events.push(self.draw_background_event(node, times_ms.clone(), random));
        }
        let mut append_event = |signal, entity, random: &mut Xoshiro256PlusPlus| {
            events.push(self.draw_event(node, (signal, entity), times_ms.clone(), random));
        };
        for keys in (self.threshold_keys.iter()).filter(|_| !self.layout.get_site(node).is_vessel())
        {
            for _ in 0..draw_count(
                keys.events_per_s * options.batch_ms as f64 / 1_000.0,
                random,
            ) {
                append_event(keys.signal, keys.draw_entity(random), random);
            }
        }
        if self
            .get_scanner_start_ms()
            .is_some_and(|start_ms| due_ms >= start_ms)
        {
            let rate = options.scanner_rate * f64::from(options.scanner_count);
            for _ in 0..draw_count(rate * options.batch_ms as f64 / 1_000.0, random) {
                append_event(
                    Signal::PortTouch,
                    FIRST_SCANNER_ENTITY + random.random_range(0..options.scanner_count),
                    random,
                );
            }
        }
        events.extend(
            self.planted_events
                .get(&(node, batch))
                .into_iter()
                .flatten(),
        );
    }
}

fn build_random(seed: u64, stream: Stream, node: usize, batch: usize) -> Xoshiro256PlusPlus {
    let coordinates = (stream as u64) << 56 | (node as u64) << 32 | batch as u64;
    Xoshiro256PlusPlus::seed_from_u64(xxh3_64_with_seed(&coordinates.to_le_bytes(), seed))
}

/// Draws from the Poisson distribution. A `mean` of 0 gives 0.
pub(super) fn draw_count(mean: f64, random: &mut impl Rng) -> usize {
    Poisson::new(mean).map_or(0, |distribution| distribution.sample(random) as usize)
}
