//! A rule compiled for its upper bound.
//!
//! The rule's leaves are assigned to *channels*, each of which counts facts or distinct values. The
//! bound at a time takes every fact that is late enough to matter then or at any later time, and
//! ignores their order. The groups of a nested stage are hashed to *buckets*, each with its own copy of
//! the stage and its channels. All scores are shares of a stage's threshold, rounded up.

use std::ops::Range;

use hmesh_rules::CorrelationKind as Kind;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::get_token;
use crate::plan::{Leaf, Plan, Stage};

/// The share that meets a condition.
pub(super) const FULL_SHARE: u64 = 1 << 40;
/// A rule's horizon is this many slices of event time.
pub(super) const SLICES_PER_HORIZON: u32 = 5;
/// The most steps that a channel counts in one slice, and the most values that it keeps.
const MAX_STEPS: u64 = u8::MAX as u64;
/// With this, a slice's number fits 32 bits until the year 2106.
const MIN_SLICE_MS: i64 = 1000;
/// The buckets of a nested stage that groups by more fields than the root.
const GROUP_BUCKET_COUNT: usize = 16;
/// A rule with more leaves has no buckets, which would exceed the number of channels in a record.
const MAX_BUCKETED_LEAVES: usize = 64;
/// The channel of flood markers, which add a source and a time, and no score.
const MARKER_CHANNEL: usize = 0;

/// Where a stage lists a channel or a nested stage.
#[derive(Clone, Copy, Default)]
struct Operand {
    /// The index in [`StageTotals`] of the stage, or of one of its buckets.
    totals_index: usize,
    /// The bit of its input, for a stage with alternatives.
    input_bit: u64,
    /// The most that it supplies.
    max_share: u64,
}

#[derive(Clone)]
pub(super) struct Channel {
    /// The channels that differ from this one only in their bucket, and itself.
    pub buckets: Range<usize>,
    operand: Operand,
    pub counts_values: bool,
    /// This many steps stand for any number.
    pub step_limit: u64,
    /// The greatest age, in slices, at which a fact can matter.
    pub max_age: u32,
    /// The share of one step, by its age in slices.
    pub step_shares: [u64; SLICES_PER_HORIZON as usize + 1],
    /// For `value_sum`, the units that one step stands for.
    step_units: Option<u128>,
}

impl Channel {
    pub fn get_max_share(&self) -> u64 {
        self.operand.max_share
    }

    /// Returns the share of `step_count` steps of `age`, which is at most `max_age`.
    #[inline]
    pub fn compute_share(&self, step_count: u64, age: u32) -> u64 {
        match step_count >= self.step_limit {
            true => self.operand.max_share,
            false => step_count * self.step_shares[age as usize],
        }
    }
}

#[derive(Default)]
struct StageLayout {
    /// The indexes of its buckets in [`StageTotals`].
    buckets: Range<usize>,
    /// `None` for the root.
    operand: Option<Operand>,
    /// Whether each bucket is an operand of the parent's bucket of the same number.
    has_bucketed_parent: bool,
    /// Whether the condition holds without evidence.
    is_trivial: bool,
    /// The sets of inputs that meet the condition, each with the share of one input. Without any, the
    /// shares of the operands are summed.
    alternatives: Vec<(u64, u64)>,
    /// The inputs without which an ordered stage has no score.
    leading_inputs: Option<u64>,
}

/// What a fact adds to its channel.
#[derive(Clone, Copy)]
pub(super) struct Increment {
    pub channel: usize,
    pub slice: u32,
    /// The number of steps, or the hash of the counted value.
    pub amount: u64,
}

/// The sum of the shares of a bucket's operands, and the bits of the inputs that have any.
type BucketTotal = (u64, u64);

/// The totals of the buckets of all stages. Most keys have evidence in one or two of them, so it omits the others.
#[derive(Default)]
pub(super) struct StageTotals {
    /// The root has one bucket, whose index is 0.
    root: BucketTotal,
    /// Sorted by the bucket's index.
    nested: SmallVec<[(usize, BucketTotal); 8]>,
}

impl StageTotals {
    #[inline]
    fn open_bucket(&mut self, totals_index: usize) -> &mut BucketTotal {
        if totals_index == 0 {
            return &mut self.root;
        }
        let position = (self.nested).binary_search_by_key(&totals_index, |(index, _)| *index);
        let position = position.unwrap_or_else(|position| {
            self.nested.insert(position, (totals_index, (0, 0)));
            position
        });
        &mut self.nested[position].1
    }

    #[inline]
    fn add_operand(&mut self, operand: &Operand, share: u64) {
        let (total_share, inputs) = self.open_bucket(operand.totals_index);
        *total_share += share;
        *inputs |= if share > 0 { operand.input_bit } else { 0 };
    }

    /// Adds `share`, which the caller has capped.
    #[inline]
    pub fn add_share(&mut self, channel: &Channel, share: u64) {
        self.add_operand(&channel.operand, share);
    }
}

pub(super) struct Layout {
    pub slice_ms: i64,
    pub channels: Vec<Channel>,
    /// For each leaf, its first channel, and the index of the token that selects a bucket.
    leaf_channels: Vec<(usize, Option<usize>)>,
    stages: Vec<StageLayout>,
    /// For each index in [`StageTotals`], that of its stage.
    bucket_stages: Vec<usize>,
    /// The indexes in [`StageTotals`] of the stages whose condition holds without evidence.
    trivial_buckets: Vec<usize>,
}

/// Returns an upper bound of the share that `units` are of the condition of `stage`.
fn compute_share(units: f64, stage: &Stage) -> u64 {
    // The margin exceeds the rounding errors of this division and of a decay factor.
    let share = units / stage.required_units as f64 * (1.0 + 1e-9);
    ((share.min(1.0) * FULL_SHARE as f64).ceil() as u64).max(1)
}

fn get_input_bit(input: usize) -> u64 {
    1u64.unbounded_shl(input as u32)
}

fn compile_operand(stage: &Stage, layout: &StageLayout, input: usize) -> Operand {
    Operand {
        totals_index: layout.buckets.start,
        input_bit: get_input_bit(input),
        max_share: match stage.kind {
            Kind::Temporal | Kind::TemporalOrdered => compute_share(1.0, stage),
            _ => compute_share(stage.get_cap_units(input) as f64, stage),
        },
    }
}

fn compile_stage(stage: &Stage) -> StageLayout {
    let collect_bits = |inputs: &mut dyn Iterator<Item = usize>| -> u64 {
        inputs.map(get_input_bit).fold(0, |bits, bit| bits | bit)
    };
    // Returns the inputs of `part` that are one of its first `step_count` steps.
    let select_steps = |part: &Stage, inputs: &[usize], step_count: u128| {
        let steps = (part.inputs.iter().zip(inputs))
            .filter(|(input, _)| u128::from(input.step_mask.trailing_zeros()) < step_count);
        collect_bits(&mut steps.map(|(_, input)| *input))
    };
    let all_inputs = Vec::from_iter(0..stage.inputs.len());
    let parts = (stage.parts.iter()).map(|part| (&part.stage, &part.inputs[..]));
    let mut parts = Vec::from_iter(parts.filter(|_| stage.kind != Kind::RiskScore));
    let is_ordered = stage.kind == Kind::TemporalOrdered;
    if is_ordered && parts.is_empty() {
        parts.push((stage, &all_inputs));
    }
    let alternatives = parts.iter().map(|(part, inputs)| {
        let bits = select_steps(part, inputs, part.required_units);
        (bits, FULL_SHARE.div_ceil(bits.count_ones().max(1).into()))
    });
    StageLayout {
        is_trivial: stage.required_units == 0,
        alternatives: alternatives.collect(),
        leading_inputs: (is_ordered && stage.parts.is_empty())
            .then(|| select_steps(stage, &all_inputs, 1)),
        ..StageLayout::default()
    }
}

fn compile_stages(plan: &Plan) -> Vec<StageLayout> {
    let mut stages = Vec::from_iter(plan.stages.iter().map(compile_stage));
    let mut bucket_counts = vec![1; stages.len()];
    let mut totals_count = 0;
    for (index, stage) in plan.stages.iter().enumerate() {
        stages[index].buckets = totals_count..totals_count + bucket_counts[index];
        totals_count += bucket_counts[index];
        for (input, listed) in stage.inputs.iter().enumerate() {
            if let Some(nested) = listed.nested_stage {
                stages[nested].operand = Some(compile_operand(stage, &stages[index], input));
                stages[nested].has_bucketed_parent = bucket_counts[index] > 1;
                let has_buckets = listed.has_groups && plan.leaves.len() <= MAX_BUCKETED_LEAVES;
                bucket_counts[nested] = match has_buckets {
                    true => GROUP_BUCKET_COUNT,
                    false => bucket_counts[index],
                };
            }
        }
    }
    stages
}

fn count_slices(duration_ms: i64, slice_ms: i64) -> i64 {
    (duration_ms + slice_ms - 1) / slice_ms
}

/// Appends the channel of `leaf` in each bucket of its stage to `channels`.
fn compile_channels(
    (plan, stages): (&Plan, &[StageLayout]),
    leaf: &Leaf,
    slice_ms: i64,
    channels: &mut Vec<Channel>,
) {
    let edge = &leaf.path[leaf.path.len() - 1];
    let (stage, layout) = (&plan.stages[edge.stage], &stages[edge.stage]);
    let timespans_ms = (leaf.path.iter()).map(|edge| plan.stages[edge.stage].timespan_ms);
    let max_age = count_slices(timespans_ms.sum(), slice_ms) as u32;
    let step_units = (stage.kind == Kind::ValueSum)
        .then(|| stage.required_units.div_ceil(MAX_STEPS.into()).max(1));
    let units = step_units.unwrap_or_else(|| stage.get_units(edge.input, 0)) as f64;
    // A nested stage may have held at an earlier time, when its facts had not decayed.
    let half_life = stage.half_life.filter(|_| stage.depth == 0);
    let step_shares = std::array::from_fn(|age| {
        let half_lives = half_life.map_or(0.0, |half_life| {
            (age.saturating_sub(1) as i64 * slice_ms) as f64 / half_life.get_duration_ms() as f64
        });
        compute_share(units * (-half_lives).exp2(), stage)
    });
    let operand = compile_operand(stage, layout, edge.input);
    let buckets = channels.len()..channels.len() + layout.buckets.len();
    channels.extend(layout.buckets.clone().map(|totals_index| Channel {
        buckets: buckets.clone(),
        operand: Operand {
            totals_index,
            ..operand
        },
        counts_values: stage.kind == Kind::ValueCount,
        step_limit: (operand.max_share.div_ceil(step_shares[max_age as usize])).min(MAX_STEPS),
        max_age,
        step_shares,
        step_units,
    }));
}

impl StageLayout {
    #[inline]
    fn compute_share(&self, (total_share, inputs): BucketTotal) -> u64 {
        if self.is_trivial {
            return FULL_SHARE;
        }
        if total_share == 0 || self.leading_inputs.is_some_and(|bits| inputs & bits == 0) {
            return 0;
        }
        let alternatives = (self.alternatives.iter())
            .map(|(bits, input_share)| u64::from((inputs & bits).count_ones()) * input_share);
        alternatives.max().unwrap_or(total_share)
    }
}

impl Layout {
    pub fn new(plan: &Plan) -> Self {
        let slice_ms = count_slices(plan.root().horizon_ms, SLICES_PER_HORIZON.into());
        let (slice_ms, stages) = (slice_ms.max(MIN_SLICE_MS), compile_stages(plan));
        let mut channels = vec![Channel {
            buckets: MARKER_CHANNEL..MARKER_CHANNEL + 1,
            operand: Operand::default(),
            counts_values: false,
            step_limit: 1,
            max_age: SLICES_PER_HORIZON,
            step_shares: Default::default(),
            step_units: None,
        }];
        // The leaves of a count or a plain sum share their channels.
        let mut shared_channels = vec![None; stages.len()];
        let leaf_channels = plan.leaves.iter().map(|leaf| {
            let stage = leaf.path[leaf.path.len() - 1].stage;
            let channel = shared_channels[stage].unwrap_or(channels.len());
            if channel == channels.len() {
                compile_channels((plan, &stages), leaf, slice_ms, &mut channels);
            }
            if let Kind::EventCount | Kind::ValueCount | Kind::ValueSum = plan.stages[stage].kind {
                shared_channels[stage] = Some(channel);
            }
            // The outermost group selects the bucket of all stages below it.
            let mut edges = leaf.path.iter();
            let edge = edges.find(|edge| plan.stages[edge.stage].inputs[edge.input].has_groups);
            (channel, edge.and_then(|edge| edge.group_token))
        });
        Self {
            slice_ms,
            leaf_channels: leaf_channels.collect(),
            channels,
            bucket_stages: (stages.iter().enumerate())
                .flat_map(|(index, stage)| stage.buckets.clone().map(move |_| index))
                .collect(),
            trivial_buckets: (stages.iter().filter(|stage| stage.is_trivial))
                .flat_map(|stage| stage.buckets.clone())
                .collect(),
            stages,
        }
    }

    /// Returns the slice of `time_ms`. Clamping shortens no age to a greater one, so it keeps the bound.
    #[inline]
    pub fn get_slice(&self, time_ms: i64) -> u32 {
        (time_ms / self.slice_ms).clamp(0, u32::MAX.into()) as u32
    }

    /// Returns a time that no fact of `slice` is later than.
    pub fn get_slice_end_ms(&self, slice: u32) -> i64 {
        match slice {
            u32::MAX => i64::MAX,
            _ => (i64::from(slice) + 1).saturating_mul(self.slice_ms) - 1,
        }
    }

    /// `leaf` is `None` for a flood marker.
    #[inline]
    pub fn compute_increment(
        &self,
        plan: &Plan,
        leaf: Option<usize>,
        time_ms: i64,
        value: &[u8],
    ) -> Increment {
        let (mut channel, group_token) =
            leaf.map_or((MARKER_CHANNEL, None), |leaf| self.leaf_channels[leaf]);
        if self.channels[channel].buckets.len() > 1 {
            let group_hash = xxh3_64(&get_token(value, group_token).to_le_bytes());
            channel += group_hash as usize % GROUP_BUCKET_COUNT;
        }
        let amount = match (&self.channels[channel], leaf) {
            (channel, _) if channel.counts_values => xxh3_64(value),
            (
                Channel {
                    step_units: Some(step_units),
                    ..
                },
                Some(leaf),
            ) => {
                let path = &plan.leaves[leaf].path;
                let units = plan.get_units(&path[path.len() - 1], value);
                units.div_ceil(*step_units).clamp(1, MAX_STEPS.into()) as u64
            }
            _ => 1,
        };
        Increment {
            channel,
            slice: self.get_slice(time_ms),
            amount,
        }
    }

    /// Returns the bound of the root's share. Below [`FULL_SHARE`], the condition cannot hold.
    #[inline]
    pub fn compute_root_share(&self, totals: &mut StageTotals) -> u64 {
        for &index in &self.trivial_buckets {
            totals.open_bucket(index);
        }
        let mut last_met_stage = None;
        // A nested stage follows its parent.
        while let Some((index, total)) = totals.nested.pop() {
            let stage_index = self.bucket_stages[index];
            let stage = &self.stages[stage_index];
            if stage.compute_share(total) >= FULL_SHARE
                && let Some(mut operand) = stage.operand
            {
                if stage.has_bucketed_parent {
                    operand.totals_index += index - stage.buckets.start;
                } else if last_met_stage.replace(stage_index) == Some(stage_index) {
                    continue;
                }
                totals.add_operand(&operand, operand.max_share);
            }
        }
        self.stages[0].compute_share(totals.root)
    }
}
