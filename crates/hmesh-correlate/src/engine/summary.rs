//! Upper bounds of every key of one rule in one period of time.

use std::collections::HashSet;

use hmesh_rules::CorrelationKind as Kind;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::sketch::{CellFormat, Sketch};
use crate::plan::{Plan, Stage};

/// The filter of repeated values is emptied at this size (4.5 MiB), after which they count again.
const MAX_SEEN_VALUES: usize = 450_000;

/// Assigns a rule's leaves to sketches, called channels. A temporal stage has one for each listed
/// detection rule; any other stage has one for all of them.
pub(super) struct Layout {
    formats: Vec<CellFormat>,
    leaves: Vec<LeafLayout>,
    stages: Vec<StageLayout>,
}

/// The channels that bound a period's facts at times in that period, and in the next one. They
/// differ only for `value_count`, whose own channel omits the values carried in.
#[derive(Clone, Copy)]
struct Channels {
    own: usize,
    carried: usize,
}

struct LeafLayout {
    channels: Channels,
    /// The steps of one contribution, unless they depend on its value.
    steps: u64,
}

#[derive(Default)]
struct StageLayout {
    channels: Vec<Channels>,
    nested_stages: Vec<usize>,
    /// Whether the condition needs all of the above, or any.
    needs_all: bool,
}

fn is_temporal(stage: &Stage) -> bool {
    matches!(stage.kind, Kind::Temporal | Kind::TemporalOrdered)
}

fn choose_format(stage: &Stage) -> CellFormat {
    let required_units = stage.required_units;
    match stage.kind {
        Kind::Temporal | Kind::TemporalOrdered => CellFormat::new(1, 1),
        Kind::EventCount | Kind::ValueCount => CellFormat::new(required_units, required_units),
        Kind::ValueSum => CellFormat::new(required_units, u16::MAX.into()),
        Kind::RiskScore => {
            // Rounding up adds at most an eighth to a weight.
            let smallest_weight = stage
                .inputs
                .iter()
                .map(|input| input.weight_units)
                .min()
                .unwrap_or(1);
            CellFormat::new(
                required_units,
                required_units.div_ceil(smallest_weight).saturating_mul(8),
            )
        }
    }
}

impl Layout {
    pub fn new(plan: &Plan) -> Self {
        let describe_stage = |stage: &Stage| StageLayout {
            channels: Vec::new(),
            nested_stages: stage
                .inputs
                .iter()
                .filter_map(|input| input.nested_stage)
                .collect(),
            needs_all: stage.needs_every_input(),
        };
        let mut layout = Self {
            formats: Vec::new(),
            leaves: Vec::new(),
            stages: plan.stages.iter().map(describe_stage).collect(),
        };
        for edge in plan.leaves.iter().filter_map(|leaf| leaf.path.last()) {
            let stage = &plan.stages[edge.stage];
            let channels = &mut layout.stages[edge.stage].channels;
            if channels.is_empty() || is_temporal(stage) {
                let own = layout.formats.len();
                let carried = own + usize::from(stage.kind == Kind::ValueCount);
                channels.push(Channels { own, carried });
                layout.formats.resize(carried + 1, choose_format(stage));
            }
            let channels = channels[channels.len() - 1];
            let steps = layout.formats[channels.own].count_steps(stage.get_units(edge.input, 0));
            layout.leaves.push(LeafLayout { channels, steps });
        }
        layout
    }

    /// Returns whether the facts of two adjacent periods may meet the condition of `stage`.
    pub fn may_hold(&self, stage: usize, summaries: [&Summary; 2], key_hash: u64) -> bool {
        let stage = &self.stages[stage];
        let channels = stage.channels.iter().map(|&Channels { own, carried }| {
            let format = &self.formats[own];
            let steps = summaries[1].estimate(own, format, key_hash);
            steps >= format.limit
                || steps + summaries[0].estimate(carried, format, key_hash) >= format.limit
        });
        let mut results = channels.chain(
            stage
                .nested_stages
                .iter()
                .map(|&nested| self.may_hold(nested, summaries, key_hash)),
        );
        if stage.needs_all {
            results.all(|may_hold| may_hold)
        } else {
            results.any(|may_hold| may_hold)
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    /// One for each channel, or none while the period is empty.
    sketches: Vec<Sketch>,
    /// Hashes of the keys and values that a `value_count` channel has counted.
    seen_values: HashSet<u64, FxBuildHasher>,
}

impl Summary {
    /// Counts a contribution with `value` to `leaf`, and returns whether memory was allocated.
    #[inline]
    pub fn add(
        &mut self,
        plan: &Plan,
        layout: &Layout,
        previous: &Self,
        key_hash: u64,
        leaf: usize,
        value: &[u8],
    ) -> bool {
        let LeafLayout {
            channels: Channels { own, carried },
            mut steps,
        } = layout.leaves[leaf];
        let (format, path) = (&layout.formats[own], &plan.leaves[leaf].path);
        let edge = &path[path.len() - 1];
        if self.sketches.is_empty() {
            self.sketches = previous
                .sketches
                .iter()
                .map(Sketch::create_successor)
                .collect();
            self.sketches
                .resize(layout.formats.len(), Sketch::default());
        }
        let mut has_allocated = false;
        match plan.stages[edge.stage].kind {
            Kind::ValueSum => steps = format.count_steps(plan.get_units(edge, value)),
            Kind::ValueCount => {
                if self.seen_values.len() >= MAX_SEEN_VALUES {
                    self.seen_values.clear();
                }
                has_allocated = self.seen_values.len() == self.seen_values.capacity();
                let value_hash = xxh3_64_with_seed(value, key_hash.wrapping_add(own as u64));
                if self
                    .estimate(own, format, key_hash)
                    .min(self.estimate(carried, format, key_hash))
                    >= format.limit
                    || !self.seen_values.insert(value_hash)
                {
                    return false;
                }
                has_allocated |= self.sketches[carried].add(format, key_hash, steps);
                if previous.seen_values.contains(&value_hash) {
                    return has_allocated;
                }
            }
            _ => {}
        }
        self.sketches[own].add(format, key_hash, steps) || has_allocated
    }

    pub fn prefetch_cells(&self, layout: &Layout, key_hashes: &[u64]) {
        for (sketch, format) in self.sketches.iter().zip(&layout.formats) {
            sketch.prefetch_cells(format, key_hashes);
        }
    }

    /// Returns whether more facts of the key would change nothing.
    pub fn is_saturated(&self, layout: &Layout, key_hash: u64) -> bool {
        layout
            .formats
            .iter()
            .enumerate()
            .all(|(channel, format)| self.estimate(channel, format, key_hash) >= format.limit)
    }

    #[inline]
    pub fn may_contain(&self, layout: &Layout, key_hash: u64) -> bool {
        self.sketches
            .iter()
            .zip(&layout.formats)
            .any(|(sketch, format)| sketch.estimate(format, key_hash) > 0)
    }

    #[inline]
    fn estimate(&self, channel: usize, format: &CellFormat, key_hash: u64) -> u64 {
        self.sketches
            .get(channel)
            .map_or(0, |sketch| sketch.estimate(format, key_hash))
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.sketches
            .iter()
            .map(Sketch::get_memory_bytes)
            .sum::<usize>()
            + self.seen_values.capacity() * 10
    }
}
