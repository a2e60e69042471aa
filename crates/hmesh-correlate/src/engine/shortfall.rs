//! What a search that found no episode can tell about later inserts.
//!
//! Most inserts of a busy key are of a listed rule that is at its cap, or whose sequence lacks
//! another step. Such a leaf is *inert*: any number of its facts leaves the condition false.

use std::cmp::Reverse;

use hmesh_rules::CorrelationKind as Kind;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::evaluator::{Evaluator, KeyFact};
use crate::plan::{IndexSet, Plan, Stage, add_rounding_margin};

/// What must be inserted before an absent episode can exist.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Shortfall {
    /// At least this many units, not counting inert facts.
    units: u128,
    inert_leaves: IndexSet,
    /// `units` says nothing about a fact at or before this time.
    after_ms: i64,
    /// A fact from another node than this one.
    sole_source: Option<u64>,
}

impl Shortfall {
    /// `leaf` is `None` for a flood marker.
    #[inline]
    pub fn record_insert(&mut self, leaf: Option<usize>, time_ms: i64, units: u128, node: u64) {
        if time_ms <= self.after_ms {
            self.units = 0;
        } else if !leaf.is_some_and(|leaf| self.inert_leaves.contains(leaf)) {
            self.units = self.units.saturating_sub(units);
        }
        self.sole_source.take_if(|sole_source| *sole_source != node);
    }

    pub fn is_met(&self) -> bool {
        self.units == 0 && self.sole_source.is_none()
    }
}

/// What a sweep has seen of each leaf, and its highest scores in the window.
#[derive(Clone, Debug)]
pub(super) struct SweepProfile {
    /// The number of facts and the newest time of each leaf.
    leaves: SmallVec<[(u32, i64); 4]>,
    peaks: SweepPeaks,
    /// A time shortly before the recent inserts, and the peaks after it.
    recent: Option<(i64, SweepPeaks)>,
}

#[derive(Clone, Debug)]
struct SweepPeaks {
    units: u128,
    /// The peak of each part of a capped `risk_score`.
    parts: SmallVec<[u128; 1]>,
}

impl SweepPeaks {
    fn new(root: &Stage) -> Self {
        Self {
            units: 0,
            parts: smallvec![0; if root.has_caps() { root.parts.len() } else { 0 }],
        }
    }

    #[inline]
    fn record_score(&mut self, evaluator: &Evaluator) {
        self.units = self.units.max(evaluator.get_units());
        for (peak, units) in self.parts.iter_mut().zip(evaluator.iter_part_units()) {
            *peak = units.max(*peak);
        }
    }

    fn get_missing_units(&self, root: &Stage) -> u128 {
        (root.required_units).saturating_sub(add_rounding_margin(self.units))
    }
}

impl SweepProfile {
    pub fn new(plan: &Plan) -> Self {
        Self {
            leaves: smallvec![(0, i64::MIN); plan.leaves.len()],
            peaks: SweepPeaks::new(plan.root()),
            recent: None,
        }
    }

    /// Starts the recent peaks at `time_ms`, which `evaluator` has reached.
    pub fn start_recent_peaks(&mut self, plan: &Plan, time_ms: i64, evaluator: &Evaluator) {
        let (_, peaks) = self.recent.insert((time_ms, SweepPeaks::new(plan.root())));
        peaks.record_score(evaluator);
    }

    #[inline]
    pub fn record_entry(&mut self, entry: &KeyFact) {
        if let Some((count, newest_ms)) = self.leaves.get_mut(entry.leaf as usize) {
            (*count, *newest_ms) = (count.saturating_add(1), entry.time_ms);
        }
    }

    #[inline]
    pub fn record_score(&mut self, evaluator: &Evaluator) {
        self.peaks.record_score(evaluator);
        if let Some((_, peaks)) = &mut self.recent {
            peaks.record_score(evaluator);
        }
    }

    /// `held_stages` are the nested stages whose condition has held in the sweep.
    pub fn compute_shortfall(
        &self,
        plan: &Plan,
        held_stages: IndexSet,
        sole_source: Option<u64>,
    ) -> Shortfall {
        let missing_units = self.peaks.get_missing_units(plan.root());
        let mut shortfall = Shortfall {
            units: if plan.is_additive() { missing_units } else { 0 },
            inert_leaves: IndexSet::default(),
            after_ms: i64::MIN,
            sole_source,
        };
        if missing_units == 0 {
            return shortfall;
        }
        let recent = (self.recent.as_ref()).filter(|_| plan.is_additive());
        let (recent_ms, recent_peaks) = recent
            .map_or((i64::MIN, &self.peaks), |(time_ms, peaks)| {
                (*time_ms, peaks)
            });
        let mut leaves: SmallVec<[usize; 8]> =
            (0..plan.leaves.len().min(IndexSet::CAPACITY)).collect();
        leaves.sort_by_key(|&leaf| Reverse(self.leaves[leaf].0));
        let count_inert_facts = |shortfall: &Shortfall| -> u64 {
            let inert = (leaves.iter()).filter(|leaf| shortfall.inert_leaves.contains(**leaf));
            inert.map(|leaf| u64::from(self.leaves[*leaf].0)).sum()
        };
        // The second bound holds only for later times, so it must mute more facts to be chosen.
        for (after_ms, peaks, uses_times) in [
            (i64::MIN, &self.peaks, false),
            (recent_ms, recent_peaks, true),
        ] {
            let mut bound = Bound {
                plan,
                profile: self,
                peaks,
                held_stages,
                uses_times,
                inert_leaves: IndexSet::default(),
                after_ms,
            };
            let mut muting = shortfall;
            for &leaf in &leaves {
                let mut trial = Bound {
                    inert_leaves: bound.inert_leaves.with(leaf),
                    after_ms,
                    ..bound
                };
                let units = trial.compute_missing_units(0);
                if units > 0 {
                    bound = trial;
                    muting.units = if plan.is_additive() { units } else { 1 };
                    (muting.inert_leaves, muting.after_ms) = (bound.inert_leaves, bound.after_ms);
                } else if leaf == leaves[0] {
                    break;
                }
            }
            if !shortfall.inert_leaves.contains(leaves[0])
                || count_inert_facts(&muting) > count_inert_facts(&shortfall)
            {
                shortfall = muting;
            }
        }
        if shortfall.inert_leaves.contains(leaves[0]) {
            return shortfall;
        }
        if recent_peaks.get_missing_units(plan.root()) / 2 > missing_units {
            (shortfall.units, shortfall.after_ms) =
                (recent_peaks.get_missing_units(plan.root()), recent_ms);
        }
        shortfall
    }

    pub fn get_heap_bytes(&self) -> usize {
        size_of_val(&self.leaves[..]) + 2 * size_of_val(&self.peaks.parts[..])
    }
}

/// Bounds the stages on the assumption that `inert_leaves` get any facts after `after_ms`.
#[derive(Clone, Copy)]
struct Bound<'a> {
    plan: &'a Plan,
    profile: &'a SweepProfile,
    peaks: &'a SweepPeaks,
    held_stages: IndexSet,
    /// Whether `after_ms` may be raised.
    uses_times: bool,
    inert_leaves: IndexSet,
    after_ms: i64,
}

/// What one listed rule can supply.
#[derive(Clone, Copy)]
struct InputBound {
    may_match: bool,
    /// Whether it may get new matches.
    may_change: bool,
    newest_ms: i64,
}

impl Bound<'_> {
    /// Returns, for each input of a stage, whether it has an inert leaf, and its newest time.
    fn summarize_inputs(&self, stage_index: usize) -> SmallVec<[(bool, i64); 8]> {
        let stage = &self.plan.stages[stage_index];
        let mut inputs: SmallVec<[_; 8]> = smallvec![(false, i64::MIN); stage.inputs.len()];
        for (index, leaf) in self.plan.leaves.iter().enumerate() {
            if let Some(edge) =
                (leaf.path.get(stage.depth)).filter(|edge| edge.stage == stage_index)
            {
                let (has_inert_leaf, newest_ms) = &mut inputs[edge.input];
                *has_inert_leaf |= self.inert_leaves.contains(index);
                *newest_ms = self.profile.leaves[index].1.max(*newest_ms);
            }
        }
        inputs
    }

    fn bound_input(
        &mut self,
        stage: &Stage,
        input: usize,
        (has_inert_leaf, newest_ms): (bool, i64),
    ) -> InputBound {
        let expiry_ms = newest_ms.saturating_add(stage.timespan_ms);
        let is_expired = (self.profile.recent.as_ref()).is_some_and(|recent| expiry_ms <= recent.0);
        let may_match = match stage.inputs[input].nested_stage {
            _ if self.uses_times && is_expired && !has_inert_leaf => {
                self.after_ms = self.after_ms.max(expiry_ms);
                false
            }
            None => has_inert_leaf || newest_ms > i64::MIN,
            Some(nested) => {
                nested >= IndexSet::CAPACITY
                    || self.held_stages.contains(nested)
                    || has_inert_leaf && self.compute_missing_units(nested) == 0
            }
        };
        InputBound {
            may_match,
            may_change: may_match && has_inert_leaf,
            newest_ms,
        }
    }

    /// Returns a lower bound of what a stage lacks, given that its condition has not held.
    fn compute_missing_units(&mut self, stage_index: usize) -> u128 {
        let stage = &self.plan.stages[stage_index];
        let inputs: SmallVec<[_; 8]> = (self.summarize_inputs(stage_index).into_iter().enumerate())
            .map(|(input, summary)| self.bound_input(stage, input, summary))
            .collect();
        if stage.has_caps() {
            let part_units = stage.parts.iter().enumerate().map(|(index, part)| {
                let mut own_inputs = part.inputs.iter().map(|&input| inputs[input]);
                match stage_index {
                    0 if !own_inputs.clone().any(|input| input.may_change) => {
                        add_rounding_margin(self.peaks.parts[index]).min(part.cap_units)
                    }
                    _ if own_inputs.any(|input| input.may_match) => part.cap_units,
                    _ => 0,
                }
            });
            return part_units.fold(stage.required_units, u128::saturating_sub);
        }
        let may_hold = match &stage.parts[..] {
            [] => self.may_complete(stage, &inputs),
            parts => parts.iter().any(|part| {
                let own_inputs: SmallVec<[_; 8]> =
                    part.inputs.iter().map(|&input| inputs[input]).collect();
                self.may_complete(&part.stage, &own_inputs)
            }),
        };
        u128::from(!may_hold)
    }

    /// Returns whether the condition of a `stage` without parts may begin to hold.
    fn may_complete(&mut self, stage: &Stage, inputs: &[InputBound]) -> bool {
        if !inputs.iter().any(|input| input.may_change)
            || stage.needs_every_input() && !inputs.iter().all(|input| input.may_match)
        {
            return false;
        }
        let last_step = (stage.inputs.iter().zip(inputs)).find(|(input, _)| {
            input
                .step_mask
                .unbounded_shr(stage.required_units.saturating_sub(1) as u32)
                & 1
                == 1
        });
        match last_step.filter(|_| self.uses_times && stage.kind == Kind::TemporalOrdered) {
            // A new match of an earlier step needs a match of the last step that is no older.
            Some((_, last)) if !last.may_change => {
                self.after_ms = self.after_ms.max(last.newest_ms);
                false
            }
            _ => true,
        }
    }
}
