//! Validates a correlation and compiles it into a [`Plan`].

use hmesh_event::is_domain_field;
use hmesh_rules::{
    Correlation, CorrelationKind as Kind, FieldName, ListedRule, MAX_GROUP_BY_FIELDS,
    MAX_LISTED_RULES, MAX_NESTING_DEPTH, MAX_TIMESPAN_MS,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Edge, Field, Input, Leaf, Plan, Stage, Token, add_rounding_margin};
use crate::alert_evidence::hash_followed_name;
use crate::decay::HalfLife;
use crate::decimal::Decimal;
use crate::encoding::serialize_value;

/// The most steps of a `temporal_ordered` rule.
pub(super) const MAX_STEPS: usize = 64;
/// The largest weight is scaled to this many decimal digits, which leaves room for `2^38` events.
const WEIGHT_DIGITS: i32 = 25;
/// A smaller scaled weight would lose more than 1e-8 to rounding.
const MIN_WEIGHT_UNITS: u128 = 100_000_000;

/// Why a correlation cannot be evaluated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The definition breaks an invariant of [`Correlation`].
    #[error("invalid {0}")]
    Invalid(&'static str),
    /// A `temporal_ordered` rule is too long.
    #[error("temporal_ordered lists more than {MAX_STEPS} rules")]
    TooManySteps,
    /// No counter of such a rule is both exact and fast.
    #[error(
        "a temporal_ordered of over 5 steps cannot repeat a correlation that groups by more fields than it does; use fewer steps, or count that correlation with event_count"
    )]
    RepeatedGroups,
    /// The weights do not fit one fixed-point scale.
    #[error("the largest weight is more than 1e17 times the smallest")]
    WeightRange,
    /// Two names have the same 32-bit hash.
    #[error("the hash of `{0}` collides with that of another rule; rename it")]
    HashCollision(String),
}

/// A step on the way from the root to a leaf, during compilation.
struct Ancestor<'a> {
    correlation: &'a Correlation,
    listed: &'a ListedRule,
    stage: usize,
    input: usize,
}

/// Hashes what gives the contributions of `correlation` their meaning.
pub(crate) fn hash_semantics(correlation: &Correlation, seed: u64) -> u64 {
    let Correlation {
        original_name: name,
        kind,
        group_by,
        counted_fields,
        ..
    } = correlation;
    xxh3_64_with_seed(
        &serialize_value(&(name, kind.as_str(), group_by, counted_fields)),
        seed,
    )
}

pub(super) fn check_invariant(is_valid: bool, subject: &'static str) -> Result<(), PlanError> {
    is_valid.then_some(()).ok_or(PlanError::Invalid(subject))
}

impl Plan {
    pub fn compile(correlation: &Correlation) -> Result<Self, PlanError> {
        let mut plan = Self::default();
        plan.add_stage(correlation, &mut Vec::new())?;
        plan.leaves.sort_by_key(|leaf| leaf.id);
        for edge in plan.leaves.iter().flat_map(|leaf| &leaf.path) {
            plan.stages[edge.stage].inputs[edge.input].has_groups |= edge.group_token.is_some();
        }
        for stage in &mut plan.stages {
            for part in &mut stage.parts {
                for (input, &index) in part.stage.inputs.iter_mut().zip(&part.inputs) {
                    let whole = &stage.inputs[index];
                    (input.nested_stage, input.has_groups) = (whole.nested_stage, whole.has_groups);
                }
            }
        }
        plan.lists_alert_evidence = plan.leaves.iter().any(|leaf| leaf.is_alert_evidence);
        plan.pairs_events = (plan.stages.iter()).any(|stage| stage.kind == Kind::TemporalOrdered);
        let is_sum = |edge: &Edge| plan.stages[edge.stage].kind == Kind::ValueSum;
        plan.fixed_significances = (plan.leaves.iter())
            .filter(|leaf| !leaf.path.iter().any(is_sum))
            .map(|leaf| (leaf.id, plan.compute_significance(leaf, &[])))
            .collect();
        let has_amounts = plan.stages.iter().any(|stage| stage.kind == Kind::ValueSum);
        for leaf in &mut plan.leaves {
            leaf.is_verbatim = !has_amounts && crate::verbatim::is_verbatim_leaf(leaf);
        }
        plan.leaf_digests =
            Vec::from_iter(plan.leaves.iter().map(|leaf| plan.build_leaf_digest(leaf)));
        let mut groups = plan.leaves.chunk_by(|left, right| left.id == right.id);
        match groups.find(|leaves| leaves.len() > 1 || leaves[0].id >= crate::MARK_RULE) {
            Some(leaves) => Err(PlanError::HashCollision(leaves[0].detection_name.clone())),
            None => Ok(plan),
        }
    }

    fn add_stage<'a>(
        &mut self,
        correlation: &'a Correlation,
        ancestors: &mut Vec<Ancestor<'a>>,
    ) -> Result<usize, PlanError> {
        let stage = self.stages.len();
        self.stages
            .push(Stage::compile(correlation, ancestors.len())?);
        for input in 0..self.stages[stage].inputs.len() {
            let name = &self.stages[stage].inputs[input].name;
            let listed = correlation.rules[input..]
                .iter()
                .find(|listed| listed.name == *name)
                .expect("inputs keep the order of the listed rules");
            ancestors.push(Ancestor {
                correlation,
                listed,
                stage,
                input,
            });
            if let Some(nested) = &listed.nested {
                let nested_stage = self.add_stage(nested, ancestors)?;
                let horizon_ms = self.stages[nested_stage].horizon_ms + correlation.timespan_ms;
                let stage = &mut self.stages[stage];
                stage.horizon_ms = stage.horizon_ms.max(horizon_ms);
                stage.inputs[input].nested_stage = Some(nested_stage);
            } else {
                check_invariant(self.leaves.len() < MAX_LISTED_RULES, "number of rules")?;
                self.leaves.push(Leaf::compile(ancestors));
            }
            ancestors.pop();
        }
        Ok(stage)
    }
}

impl Stage {
    pub(super) fn compile(correlation: &Correlation, depth: usize) -> Result<Self, PlanError> {
        let Correlation {
            kind,
            timespan_ms,
            half_life_ms,
            condition,
            ..
        } = *correlation;
        let is_duration = |duration_ms| (1..=MAX_TIMESPAN_MS).contains(&duration_ms);
        check_invariant(depth < MAX_NESTING_DEPTH, "nesting depth")?;
        check_invariant(is_duration(timespan_ms), "timespan")?;
        check_invariant(
            half_life_ms.is_some() == (kind == Kind::RiskScore)
                && half_life_ms.is_none_or(is_duration),
            "half-life",
        )?;
        check_invariant(
            (1..=MAX_LISTED_RULES).contains(&correlation.rules.len()),
            "number of rules",
        )?;
        check_invariant(
            correlation.group_by.len() <= MAX_GROUP_BY_FIELDS,
            "group-by",
        )?;
        if kind == Kind::TemporalOrdered && correlation.rules.len() > MAX_STEPS {
            return Err(PlanError::TooManySteps);
        }
        let threshold =
            Decimal::from_f64(condition.threshold).ok_or(PlanError::Invalid("threshold"))?;
        let scale = match kind {
            Kind::RiskScore => {
                let largest = correlation
                    .rules
                    .iter()
                    .map(|listed| listed.weight)
                    .fold(0.0, f64::max);
                WEIGHT_DIGITS
                    - Decimal::from_f64(largest)
                        .unwrap_or_default()
                        .get_magnitude()
            }
            // Nine decimal places, adjusted so that the threshold has 18 to 27 digits.
            Kind::ValueSum => 9.clamp(
                17 - threshold.get_magnitude(),
                26 - threshold.get_magnitude(),
            ),
            _ => 0,
        };
        let (threshold_units, is_exact) = threshold.to_units(scale);
        let required_units =
            threshold_units.saturating_add((!(is_exact && condition.is_inclusive)).into());
        let half_life = half_life_ms.map(HalfLife::new);
        let sufficient_units = compute_sufficient_units(required_units, half_life, timespan_ms);
        let inputs = compile_inputs(correlation, scale)?;
        let mut stage = Self {
            kind,
            depth,
            timespan_ms,
            horizon_ms: timespan_ms,
            half_life,
            scale,
            required_units,
            sufficient_units,
            inputs,
            parts: Vec::new(),
        };
        stage.parts = super::parts::compile_parts(correlation, &stage)?;
        Ok(stage)
    }
}

/// Returns the undecayed units that are still worth `required_units` after `age_ms`.
pub(crate) fn compute_sufficient_units(
    required_units: u128,
    half_life: Option<HalfLife>,
    age_ms: i64,
) -> u128 {
    const PROBE_UNITS: u128 = 1 << 40;
    half_life.map_or(required_units, |half_life| {
        let remaining = half_life.decay_units(PROBE_UNITS, age_ms);
        let probe_count = add_rounding_margin(required_units).checked_div(remaining);
        probe_count.map_or(u128::MAX, |count| {
            count.saturating_add(1).saturating_mul(PROBE_UNITS)
        })
    })
}

fn compile_inputs(correlation: &Correlation, scale: i32) -> Result<Vec<Input>, PlanError> {
    let counted_field_count = correlation.counted_fields.len();
    let valid_counts = match correlation.kind {
        Kind::ValueCount => 1..=MAX_GROUP_BY_FIELDS,
        Kind::ValueSum => 1..=1,
        _ => 0..=0,
    };
    check_invariant(valid_counts.contains(&counted_field_count), "counted field")?;
    let mut inputs = Vec::<Input>::new();
    let mut indexes = std::collections::BTreeMap::new();
    for (step, listed) in correlation.rules.iter().enumerate() {
        check_invariant(
            listed.group_by_fields.len() == correlation.group_by.len(),
            "group-by",
        )?;
        check_invariant(
            listed.counted_fields.len() == counted_field_count,
            "counted field",
        )?;
        let weight_units = Decimal::from_f64(listed.weight)
            .ok_or(PlanError::Invalid("weight"))?
            .to_units(scale)
            .0;
        if correlation.kind == Kind::RiskScore && weight_units < MIN_WEIGHT_UNITS {
            return Err(PlanError::WeightRange);
        }
        let index = *indexes.entry(&listed.name).or_insert_with(|| {
            inputs.push(Input {
                has_groups: false,
                name: listed.name.clone(),
                weight: listed.weight,
                weight_units,
                step_mask: 0,
                nested_stage: None,
            });
            inputs.len() - 1
        });
        inputs[index].step_mask |= 1u64.unbounded_shl(step as u32);
    }
    Ok(inputs)
}

impl Leaf {
    fn compile(ancestors: &[Ancestor<'_>]) -> Self {
        let mut leaf = Self::default();
        let mut hash = 0;
        let mut group = leaf.add_group_fields(ancestors);
        leaf.entity = group.clone();
        for (depth, ancestor) in ancestors.iter().enumerate() {
            let Ancestor {
                correlation,
                listed,
                stage,
                input,
            } = *ancestor;
            let below = &ancestors[depth + 1..];
            let names = correlation
                .counted_fields
                .iter()
                .zip(&listed.counted_fields);
            let fields =
                Vec::from_iter(names.map(|(alias, name)| leaf.add_field(alias, name, below)));
            let counted_token = fields.first().copied().map(|first_field| {
                leaf.add_token(match correlation.kind {
                    Kind::ValueSum => Token::Amount(first_field),
                    _ => Token::Tuple(fields),
                })
            });
            let mut group_token = None;
            if let Some(nested) = &listed.nested {
                let mut extra_fields = leaf.add_group_fields(below);
                extra_fields.retain(|field| !group.contains(field));
                group.extend(&extra_fields);
                group_token =
                    (!extra_fields.is_empty()).then(|| leaf.add_token(Token::Tuple(extra_fields)));
                hash = hash_semantics(nested, hash);
            } else {
                leaf.detection_name = listed.name.clone();
                leaf.is_alert_evidence = listed.is_alert_evidence;
                let (detection_id, seed) = match listed.is_alert_evidence {
                    true => (hash_followed_name(&listed.original_name), !hash),
                    false => (crate::hash_name(&listed.original_name), hash),
                };
                leaf.detection_id = detection_id;
                leaf.id = xxh3_64_with_seed(listed.original_name.as_bytes(), seed) as u32;
            }
            leaf.path.push(Edge {
                stage,
                input,
                counted_token,
                group_token,
            });
        }
        leaf.group_fields = group;
        leaf
    }

    fn add_token(&mut self, token: Token) -> usize {
        self.tokens.push(token);
        self.tokens.len() - 1
    }

    /// Adds the fields that supply the `group-by` values of `ancestors[0]`.
    fn add_group_fields(&mut self, ancestors: &[Ancestor<'_>]) -> Vec<usize> {
        let names = ancestors[0]
            .correlation
            .group_by
            .iter()
            .zip(&ancestors[0].listed.group_by_fields);
        names
            .map(|(alias, name)| self.add_field(alias, name, &ancestors[1..]))
            .collect()
    }

    /// Resolves `name` through the aliases of the correlations `below`, and returns its index.
    fn add_field(&mut self, alias: &str, name: &FieldName, below: &[Ancestor<'_>]) -> usize {
        let name = below.iter().fold(name, |name, ancestor| {
            let position = ancestor
                .correlation
                .group_by
                .iter()
                .position(|alias| *alias == name.name);
            position.map_or(name, |position| &ancestor.listed.group_by_fields[position])
        });
        self.fields
            .iter()
            .position(|field| field.name == *name)
            .unwrap_or_else(|| {
                let is_domain = is_domain_field(alias) || name.candidates().any(is_domain_field);
                self.fields.push(Field {
                    name: name.clone(),
                    is_domain,
                    tags: name
                        .candidates()
                        .map(|name| (crate::hash_name(name), is_domain_field(name)))
                        .collect(),
                });
                self.fields.len() - 1
            })
    }
}
