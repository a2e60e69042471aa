//! What the summaries count under one rule pack, and how an owner weighs it.

use std::sync::Arc;

use hmesh_rules::CorrelationKind as Kind;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::record::{Content, DAY_MS, MAX_LEVEL, SLICES_PER_TIMESPAN, Slice};
use super::record_store::PartLevels;
use crate::decimal::{Decimal, convert_units_to_f64};
use crate::derivation::SITE_FIELD;
use crate::encoding::{get_token, serialize_value};
use crate::plan::{Leaf, Stage};
use crate::{Contribution, FLOOD_MARKER_RULE, Rule, RuleId, RuleSet, TermId};

/// From this timespan on, a counter has one slice a day.
const MIN_DAILY_TIMESPAN_MS: i64 = 8 * 3_600_000;
/// Each window that a cell overlaps may be a candidate, so a slice spans at most this many.
const MAX_WINDOWS_PER_SLICE: i64 = 32;
/// Further values of a cell count as distinct from all others.
const MAX_LISTED_VALUES: usize = 64;
/// Counts up to 8 are exported exactly, and other amounts at most 25% too high.
const SIGNIFICANT_BITS: u32 = 3;
/// The share of its threshold that the next event of a `value_sum` is assumed to add.
const SUM_STEP_SHARE: f64 = 0.25;

/// A hash of what a counter counts: a term of the index, how it is measured, and the length of its
/// slices. Weights and thresholds are no part of it, so most changes of a pack keep every summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CounterId(pub u64);

/// What one fact adds to its cell. The numbers are indexes of tokens.
#[derive(Clone, Copy, Debug, Serialize)]
enum Measure {
    Count,
    Sum(Option<usize>),
    Value(Option<usize>),
    /// A flood marker of release 0.1, whose time can be that of an episode.
    Presence,
}

/// One counter of a summary, shared by all leaves that have the same facts.
#[derive(Debug)]
pub(super) struct Counter {
    pub id: CounterId,
    /// The level of new cells.
    pub level: u32,
    /// The level into which old cells merge.
    pub coarse_level: u32,
    pub value_limit: usize,
    /// The amount that meets the condition of every leaf, without decay.
    threshold: f64,
    /// The amount that does so for a whole timespan.
    saturation: f64,
    /// The indexes of the rules that read it.
    pub rules: Vec<usize>,
}

impl Counter {
    /// Returns `content` as owners get it. Amounts are rounded up, so that a busy key rarely changes
    /// its summary, and then never.
    #[inline]
    pub fn export_content(&self, content: Content) -> Content {
        let Some(amount) = content.get_amount() else {
            return content;
        };
        let kept_bits = match amount {
            _ if amount >= self.saturation => return Content::from_amount(f64::INFINITY),
            _ if amount >= self.threshold => 1,
            _ => SIGNIFICANT_BITS,
        };
        let mask = (1 << (f64::MANTISSA_DIGITS - kept_bits)) - 1;
        Content::from_amount(f64::from_bits((amount.to_bits() + mask) & !mask))
    }
}

/// How the facts of one leaf enter the summaries.
#[derive(Clone, Copy, Debug)]
pub(super) struct LeafCounter {
    pub counter: usize,
    measure: Measure,
    /// Whether an earlier leaf has the same facts, and counts them.
    is_duplicate: bool,
    /// An entity with this many values is site-local.
    pub site_local_value_count: usize,
}

impl LeafCounter {
    /// Returns what `contribution` adds.
    #[inline]
    pub fn measure_contribution(&self, contribution: &Contribution) -> Content {
        match self.measure {
            Measure::Count => Content::from_amount(1.0),
            Measure::Presence => Content::from_amount(0.0),
            Measure::Sum(token) => Content::from_amount(
                Decimal::from_token(get_token(&contribution.value, token)).to_f64(),
            ),
            // No derivation gives a larger token.
            Measure::Value(token) => i64::try_from(get_token(&contribution.value, token))
                .map_or(Content::from_amount(1.0), |token| {
                    Content::from_value(token as u64)
                }),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum InputSource {
    Counter(usize),
    /// A nested stage, and whether it adds at most 1 for each of its windows.
    Stage(usize, bool),
}

/// A listed rule, which adds its amount times `weight`, up to `cap`.
#[derive(Debug)]
pub(super) struct InputBound {
    pub source: InputSource,
    pub weight: f64,
    pub cap: f64,
}

/// A stage as a sum of its inputs, without order and groups.
#[derive(Debug)]
pub(super) struct StageBound {
    pub timespan_ms: i64,
    pub half_life_ms: Option<f64>,
    pub inputs: Vec<InputBound>,
    /// The stage holds if the inputs of one element add up to its number. `None` selects all.
    pub conditions: Vec<(Option<Vec<usize>>, f64)>,
    /// The amount that another event of an input adds.
    pub step: f64,
    /// The counters of all leaves below this stage, sorted.
    pub counters: Vec<usize>,
    /// The levels of the parts that have their cells.
    pub part_levels: PartLevels,
}

impl StageBound {
    fn new(stage: &Stage) -> Self {
        let required = match stage.kind {
            Kind::ValueSum => convert_units_to_f64(stage.required_units, stage.scale),
            _ => stage.required_units as f64,
        };
        let inputs = stage.inputs.iter().enumerate().map(|(index, input)| {
            let step_count = f64::from(input.step_mask.count_ones().max(1));
            let (weight, cap) = match stage.kind {
                Kind::RiskScore => (input.weight_units as f64, stage.get_cap_units(index) as f64),
                Kind::Temporal => (step_count, step_count),
                Kind::TemporalOrdered => (1.0, step_count),
                _ => (1.0, f64::INFINITY),
            };
            let counts_windows =
                !input.has_groups && matches!(stage.kind, Kind::EventCount | Kind::RiskScore);
            InputBound {
                source: (input.nested_stage).map_or(InputSource::Counter(0), |nested| {
                    InputSource::Stage(nested, counts_windows)
                }),
                weight,
                cap,
            }
        });
        let conditions = match stage.kind == Kind::RiskScore || stage.parts.is_empty() {
            true => vec![(None, required)],
            false => (stage.parts.iter())
                .map(|part| (Some(part.inputs.clone()), part.stage.required_units as f64))
                .collect(),
        };
        Self {
            timespan_ms: stage.timespan_ms,
            half_life_ms: (stage.half_life).map(|half_life| half_life.get_duration_ms() as f64),
            inputs: inputs.collect(),
            conditions,
            step: match stage.kind {
                Kind::ValueSum => required * SUM_STEP_SHARE,
                _ => 1.0,
            },
            counters: Vec::new(),
            part_levels: 0,
        }
    }

    /// Returns the amount of `input` beyond which the condition gains nothing, without decay.
    fn compute_threshold(&self, input: usize) -> f64 {
        let InputBound { weight, cap, .. } = self.inputs[input];
        let required = self.conditions.iter().map(|condition| condition.1);
        required.fold(0.0, f64::max).min(cap) / weight
    }
}

/// The counters of a rule pack, and its rules as bounds over them.
#[derive(Debug)]
pub struct SummaryPlan {
    pub(super) rules: Arc<RuleSet>,
    pub(super) counters: Vec<Counter>,
    /// The stages of each rule, the root first.
    pub(super) stages: Vec<Vec<StageBound>>,
    leaves: FxHashMap<(RuleId, u32), LeafCounter>,
}

/// Returns the level of the new and of the old cells of a leaf whose stage has `timespan_ms`.
///
/// A short stage inside a long rule gets the slices of the rule. Each new slice is a change to send,
/// whereas the rule's other conditions rule out most keys anyway.
fn choose_levels(rule: &Rule, timespan_ms: i64) -> (u32, u32) {
    let timespan_ms = timespan_ms.max(rule.timespan_ms());
    let slice_count = (DAY_MS as u64).div_ceil((MAX_WINDOWS_PER_SLICE * rule.timespan_ms()) as u64);
    let coarse_level = slice_count.next_power_of_two().ilog2();
    let level = match timespan_ms < MIN_DAILY_TIMESPAN_MS {
        true => (i64::from(SLICES_PER_TIMESPAN) * DAY_MS / timespan_ms).ilog2(),
        false => 0,
    };
    (level.clamp(coarse_level, MAX_LEVEL), coarse_level)
}

impl SummaryPlan {
    /// Compiles the plan of `rules`.
    pub fn new(rules: Arc<RuleSet>) -> Self {
        let mut plan = Self {
            rules: rules.clone(),
            counters: Vec::new(),
            stages: Vec::new(),
            leaves: FxHashMap::default(),
        };
        let mut counter_indexes = FxHashMap::default();
        for rule in rules.rules() {
            let mut stages = Vec::from_iter(rule.plan.stages.iter().map(StageBound::new));
            for (leaf, (_, term)) in rule.plan.leaves.iter().zip(rule.iter_shared_terms()) {
                let leaf_counter =
                    plan.add_leaf(rule, (leaf, term), &mut stages, &mut counter_indexes);
                plan.leaves.insert((rule.id(), leaf.id), leaf_counter);
                let marker = LeafCounter {
                    measure: Measure::Presence,
                    is_duplicate: false,
                    ..leaf_counter
                };
                plan.leaves.insert((rule.id(), FLOOD_MARKER_RULE), marker);
            }
            for stage in &mut stages {
                stage.counters.sort_unstable();
                stage.counters.dedup();
            }
            plan.stages.push(stages);
        }
        plan
    }

    fn add_leaf(
        &mut self,
        rule: &Rule,
        (leaf, term): (&Leaf, TermId),
        stages: &mut [StageBound],
        counter_indexes: &mut FxHashMap<CounterId, usize>,
    ) -> LeafCounter {
        let edge = &leaf.path[leaf.path.len() - 1];
        let stage = &rule.plan.stages[edge.stage];
        let measure = match stage.kind {
            Kind::ValueCount => Measure::Value(edge.counted_token),
            Kind::ValueSum => Measure::Sum(edge.counted_token),
            _ => Measure::Count,
        };
        let (level, coarse_level) = choose_levels(rule, stage.timespan_ms);
        let id = CounterId(xxh3_64(&serialize_value(&(
            term,
            measure,
            level,
            coarse_level,
        ))));
        let index = *counter_indexes.entry(id).or_insert(self.counters.len());
        let is_duplicate = index < self.counters.len();
        if !is_duplicate {
            self.counters.push(Counter {
                id,
                level,
                coarse_level,
                value_limit: 0,
                threshold: 0.0,
                saturation: 0.0,
                rules: Vec::new(),
            });
        }
        let (counter, bound) = (&mut self.counters[index], &mut stages[edge.stage]);
        bound.inputs[edge.input].source = InputSource::Counter(index);
        let mut threshold = bound.compute_threshold(edge.input);
        if stage.kind == Kind::ValueCount {
            // The value that meets the condition saturates the cell.
            let value_limit = ((threshold - 1.0) as usize).min(MAX_LISTED_VALUES);
            counter.value_limit = counter.value_limit.max(value_limit);
            threshold -= value_limit as f64;
        }
        let half_lives = (bound.half_life_ms).map_or(0.0, |ms| stage.timespan_ms as f64 / ms);
        counter.threshold = counter.threshold.max(threshold);
        counter.saturation = counter.saturation.max(threshold * half_lives.exp2());
        if counter.rules.last() != Some(&self.stages.len()) {
            counter.rules.push(self.stages.len());
        }
        for edge in &leaf.path {
            stages[edge.stage].counters.push(index);
            for level in [level, coarse_level] {
                stages[edge.stage].part_levels |= 1 << Slice(1 << level).get_part().get_level();
            }
        }
        let is_always_local = rule.group_by().iter().any(|name| name == SITE_FIELD);
        LeafCounter {
            counter: index,
            measure,
            is_duplicate,
            site_local_value_count: usize::from(!is_always_local) * (rule.group_by().len() + 1),
        }
    }

    /// Returns the counters in the order in which an owner with this plan numbers them.
    pub fn list_counters(&self) -> Vec<CounterId> {
        self.counters.iter().map(|counter| counter.id).collect()
    }

    pub(super) fn find_root(&self, rule: RuleId) -> Option<&StageBound> {
        let index = (self.rules.rules().iter()).position(|other| other.id() == rule)?;
        self.stages[index].first()
    }

    /// Returns how `contribution` is counted, unless another fact of its observation stands for it.
    #[inline]
    pub(super) fn find_leaf(&self, contribution: &Contribution) -> Option<&LeafCounter> {
        // Release 0.1 logged an entry for each rule, so the other fact need not exist.
        (self
            .leaves
            .get(&(contribution.key.rule, contribution.matched_rule)))
        .filter(|leaf| !leaf.is_duplicate || contribution.provenance.is_version_1())
    }
}
