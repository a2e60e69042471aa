//! A rule compiled for its upper bound.
//!
//! The rule's leaves are assigned to *channels*, each of which counts facts or distinct values. The
//! bound at a time takes every fact that is late enough to matter then or at any later time, and
//! ignores their order and their nested groups. All scores are shares of a stage's threshold, rounded up.

use hmesh_rules::CorrelationKind as Kind;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::plan::{Plan, Stage};

/// The share that meets a condition.
pub(super) const FULL_SHARE: u64 = 1 << 40;
/// A rule's horizon is this many slices of event time.
pub(super) const SLICES_PER_HORIZON: u32 = 5;
/// The most steps that a channel counts in one slice, and the most values that it keeps.
const MAX_STEPS: u64 = u8::MAX as u64;
/// With this, a slice's number fits 32 bits until the year 2106.
const MIN_SLICE_MS: i64 = 1000;
/// The channel of flood markers, which add a source and a time, and no score.
const MARKER_CHANNEL: usize = 0;

/// Where a stage lists a channel or a nested stage.
#[derive(Clone, Copy, Default)]
struct Operand {
    stage: usize,
    /// The bit of its input, for a stage with alternatives.
    input_bit: u64,
    /// The most that it supplies.
    max_share: u64,
}

pub(super) struct Channel {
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
    /// `None` for the root.
    operand: Option<Operand>,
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

/// For each stage, the sum of its operands' shares, and the bits of the inputs that have any.
pub(super) struct StageTotals(SmallVec<[(u64, u64); 8]>);

impl StageTotals {
    #[inline]
    fn add_operand(&mut self, operand: &Operand, share: u64) {
        let (total_share, inputs) = &mut self.0[operand.stage];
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
    leaf_channels: Vec<usize>,
    stages: Vec<StageLayout>,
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

fn compile_operand(plan: &Plan, stage_index: usize, input: usize) -> Operand {
    let stage = &plan.stages[stage_index];
    Operand {
        stage: stage_index,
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
        operand: None,
        is_trivial: stage.required_units == 0,
        alternatives: alternatives.collect(),
        leading_inputs: (is_ordered && stage.parts.is_empty())
            .then(|| select_steps(stage, &all_inputs, 1)),
    }
}

impl Layout {
    pub fn new(plan: &Plan) -> Self {
        let count_slices =
            |duration_ms: i64, slice_ms: i64| (duration_ms + slice_ms - 1) / slice_ms;
        let slice_ms = count_slices(plan.root().horizon_ms, SLICES_PER_HORIZON.into());
        let slice_ms = slice_ms.max(MIN_SLICE_MS);
        let mut stages = Vec::from_iter(plan.stages.iter().map(compile_stage));
        for (index, stage) in plan.stages.iter().enumerate() {
            for (input, listed) in stage.inputs.iter().enumerate() {
                if let Some(nested) = listed.nested_stage {
                    stages[nested].operand = Some(compile_operand(plan, index, input));
                }
            }
        }
        let mut channels = vec![Channel {
            operand: Operand::default(),
            counts_values: false,
            step_limit: 1,
            max_age: SLICES_PER_HORIZON,
            step_shares: Default::default(),
            step_units: None,
        }];
        // The leaves of a count or a plain sum share one channel.
        let mut shared_channels = vec![None; plan.stages.len()];
        let leaf_channels = plan.leaves.iter().map(|leaf| {
            let edge = &leaf.path[leaf.path.len() - 1];
            let stage = &plan.stages[edge.stage];
            if let Some(channel) = shared_channels[edge.stage] {
                return channel;
            }
            if matches!(
                stage.kind,
                Kind::EventCount | Kind::ValueCount | Kind::ValueSum
            ) {
                shared_channels[edge.stage] = Some(channels.len());
            }
            let timespans_ms = (leaf.path.iter()).map(|edge| plan.stages[edge.stage].timespan_ms);
            let max_age = count_slices(timespans_ms.sum(), slice_ms) as u32;
            let step_units = (stage.kind == Kind::ValueSum)
                .then(|| stage.required_units.div_ceil(MAX_STEPS.into()).max(1));
            let units = step_units.unwrap_or_else(|| stage.get_units(edge.input, 0)) as f64;
            // A nested stage may have held at an earlier time, when its facts had not decayed.
            let half_life = stage.half_life.filter(|_| stage.depth == 0);
            let step_shares = std::array::from_fn(|age| {
                let half_lives = half_life.map_or(0.0, |half_life| {
                    (age.saturating_sub(1) as i64 * slice_ms) as f64
                        / half_life.get_duration_ms() as f64
                });
                compute_share(units * (-half_lives).exp2(), stage)
            });
            let operand = compile_operand(plan, edge.stage, edge.input);
            channels.push(Channel {
                operand,
                counts_values: stage.kind == Kind::ValueCount,
                step_limit: (operand.max_share.div_ceil(step_shares[max_age as usize]))
                    .min(MAX_STEPS),
                max_age,
                step_shares,
                step_units,
            });
            channels.len() - 1
        });
        Self {
            slice_ms,
            leaf_channels: leaf_channels.collect(),
            channels,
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
        let channel = leaf.map_or(MARKER_CHANNEL, |leaf| self.leaf_channels[leaf]);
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

    #[inline]
    pub fn create_totals(&self) -> StageTotals {
        StageTotals(SmallVec::from_elem((0, 0), self.stages.len()))
    }

    /// Returns the bound of the root's share. Below [`FULL_SHARE`], the condition cannot hold.
    #[inline]
    pub fn compute_root_share(&self, totals: &mut StageTotals) -> u64 {
        let mut share = 0;
        // A nested stage follows its parent.
        for (index, stage) in self.stages.iter().enumerate().rev() {
            let (total_share, inputs) = totals.0[index];
            let alternatives = (stage.alternatives.iter())
                .map(|(bits, input_share)| u64::from((inputs & bits).count_ones()) * input_share);
            share = match stage {
                _ if stage.is_trivial => FULL_SHARE,
                _ if stage.leading_inputs.is_some_and(|bits| inputs & bits == 0) => 0,
                _ => alternatives.max().unwrap_or(total_share),
            };
            if let Some(operand) = stage.operand.as_ref().filter(|_| share >= FULL_SHARE) {
                totals.add_operand(operand, operand.max_share);
            }
        }
        share
    }
}
