//! A correlation compiled for evaluation: a tree of stages, whose leaves are detection rules.

use hmesh_event::is_domain_field;
use hmesh_rules::{
    Correlation, CorrelationKind as Kind, FieldName, ListedRule, MAX_GROUP_BY_FIELDS,
    MAX_LISTED_RULES, MAX_NESTING_DEPTH, MAX_TIMESPAN_MS,
};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Contribution;
use crate::decay::HalfLife;
use crate::decimal::Decimal;
use crate::encoding::decode_tokens;

/// The most steps of a `temporal_ordered` rule.
const MAX_STEPS: usize = 64;
/// The largest weight is scaled to this many decimal digits, which leaves room for `2^38` events.
const WEIGHT_DIGITS: i32 = 25;
/// A smaller scaled weight would lose more than 1e-8 to rounding.
const MIN_WEIGHT_UNITS: u128 = 100_000_000;
/// One summed value saturates here, which is above every threshold and leaves room for `2^32` events.
const MAX_AMOUNT_UNITS: u128 = 1 << 95;

/// Why a correlation cannot be evaluated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The definition breaks an invariant of [`Correlation`].
    #[error("invalid {0}")]
    Invalid(&'static str),
    /// A `temporal_ordered` rule is too long.
    #[error("temporal_ordered lists more than {MAX_STEPS} rules")]
    TooManySteps,
    /// The weights do not fit one fixed-point scale.
    #[error("the largest weight is more than 1e17 times the smallest")]
    WeightRange,
    /// Two names have the same 32-bit hash.
    #[error("the hash of `{0}` collides with that of another rule; rename it")]
    HashCollision(String),
}

/// One correlation of the tree.
#[derive(Debug)]
pub(crate) struct Stage {
    pub kind: Kind,
    /// The distance from the root, and so the index into [`Leaf::path`].
    pub depth: usize,
    pub timespan_ms: i64,
    /// The timespans summed along the deepest path down from here.
    pub horizon_ms: i64,
    pub half_life: Option<HalfLife>,
    /// A score of 1 is `10^scale` units.
    pub scale: i32,
    /// The fewest units that meet the condition.
    pub required_units: u128,
    /// The undecayed units that meet the condition for a whole timespan.
    pub sufficient_units: u128,
    /// The distinct listed rules.
    pub inputs: Vec<Input>,
}

/// One distinct listed rule of a stage.
#[derive(Debug)]
pub(crate) struct Input {
    pub name: String,
    pub weight: f64,
    pub weight_units: u128,
    /// For `temporal_ordered`, bit `n` is set if this rule is step `n`.
    pub step_mask: u64,
    /// The index into [`Plan::stages`], if the listed rule is a correlation.
    pub nested_stage: Option<usize>,
}

/// One detection rule at one position in the tree.
#[derive(Clone, Debug, Default)]
pub(crate) struct Leaf {
    /// The value of [`Contribution::matched_rule`].
    pub id: u32,
    pub detection_name: String,
    /// How each stage from the root down lists this leaf.
    pub path: Vec<Edge>,
    /// The distinct event fields that the leaf needs. `entity` and `tokens` index into it.
    pub fields: Vec<Field>,
    pub entity: Vec<usize>,
    pub tokens: Vec<Token>,
}

#[derive(Clone, Debug)]
pub(crate) struct Edge {
    pub stage: usize,
    pub input: usize,
    /// The index of the token that holds the stage's counted value.
    pub counted_token: Option<usize>,
    /// The index of the token that names the group of the nested stage.
    pub group_token: Option<usize>,
}

#[derive(Clone, Debug)]
pub(crate) struct Field {
    pub name: FieldName,
    pub is_domain: bool,
}

#[derive(Clone, Debug)]
pub(crate) enum Token {
    Tuple(Vec<usize>),
    Amount(usize),
}

#[derive(Debug, Default)]
pub(crate) struct Plan {
    /// The root comes first.
    pub stages: Vec<Stage>,
    /// Sorted by id.
    pub leaves: Vec<Leaf>,
    /// The results of [`Plan::compute_share`] that do not depend on the value, by leaf id.
    pub fixed_shares: rustc_hash::FxHashMap<u32, f64>,
}

/// A step on the way from the root to a leaf, during compilation.
struct Ancestor<'a> {
    correlation: &'a Correlation,
    listed: &'a ListedRule,
    stage: usize,
    input: usize,
}

/// Hashes what gives the contributions of `correlation` their meaning.
pub(crate) fn hash_meaning(correlation: &Correlation, seed: u64) -> u64 {
    let Correlation {
        name,
        kind,
        group_by,
        counted_fields,
        ..
    } = correlation;
    xxh3_64_with_seed(
        &serialize(&(name, kind.as_str(), group_by, counted_fields)),
        seed,
    )
}

pub(crate) fn serialize(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("serializing plain data to a vector cannot fail")
}

fn require(is_valid: bool, subject: &'static str) -> Result<(), PlanError> {
    is_valid.then_some(()).ok_or(PlanError::Invalid(subject))
}

impl Plan {
    pub fn compile(correlation: &Correlation) -> Result<Self, PlanError> {
        let mut plan = Self::default();
        plan.add_stage(correlation, &mut Vec::new())?;
        plan.leaves.sort_by_key(|leaf| leaf.id);
        let is_sum = |edge: &Edge| plan.stages[edge.stage].kind == Kind::ValueSum;
        plan.fixed_shares = (plan.leaves.iter())
            .filter(|leaf| !leaf.path.iter().any(is_sum))
            .map(|leaf| (leaf.id, plan.compute_share(leaf, &[])))
            .collect();
        let mut groups = plan.leaves.chunk_by(|left, right| left.id == right.id);
        match groups.find(|leaves| leaves.len() > 1 || leaves[0].id == crate::DIGEST_MATCHED_RULE) {
            Some(leaves) => Err(PlanError::HashCollision(leaves[0].detection_name.clone())),
            None => Ok(plan),
        }
    }

    pub fn root(&self) -> &Stage {
        &self.stages[0]
    }

    /// Returns whether one contribution can raise the score by at most its own units. That is false
    /// for ordered and nested rules.
    pub fn is_additive(&self) -> bool {
        self.stages.len() == 1 && self.root().kind != Kind::TemporalOrdered
    }

    /// Returns the index of the leaf that `contribution` belongs to, if it is well-formed.
    #[inline]
    pub fn find_leaf(&self, contribution: &Contribution) -> Option<usize> {
        let index = self
            .leaves
            .binary_search_by_key(&contribution.matched_rule, |leaf| leaf.id)
            .ok()?;
        let has_tokens = match self.leaves[index].tokens.len() {
            0 => true,
            token_count => decode_tokens(&contribution.value).count() == token_count,
        };
        (has_tokens && contribution.is_within_limits()).then_some(index)
    }

    /// Returns the units that a contribution with `value` adds to the stage of `edge`.
    #[inline]
    pub fn get_units(&self, edge: &Edge, value: &[u8]) -> u128 {
        self.stages[edge.stage].get_units(edge.input, get_token(value, edge.counted_token))
    }

    /// Returns the share of the threshold that a contribution with `value` to `leaf` supplies.
    pub fn compute_share(&self, leaf: &Leaf, value: &[u8]) -> f64 {
        let shares = leaf.path.iter().map(|edge| {
            let required_units = self.stages[edge.stage].required_units.max(1);
            self.get_units(edge, value).min(required_units) as f64 / required_units as f64
        });
        shares.product()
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
                require(self.leaves.len() < MAX_LISTED_RULES, "number of rules")?;
                self.leaves.push(Leaf::compile(ancestors));
            }
            ancestors.pop();
        }
        Ok(stage)
    }
}

/// Returns the token at `index`, or 0 if there is none.
#[inline]
pub(crate) fn get_token(value: &[u8], index: Option<usize>) -> u128 {
    index
        .and_then(|index| decode_tokens(value).nth(index))
        .unwrap_or(0)
}

impl Stage {
    fn compile(correlation: &Correlation, depth: usize) -> Result<Self, PlanError> {
        let Correlation {
            kind,
            timespan_ms,
            half_life_ms,
            condition,
            ..
        } = *correlation;
        let is_duration = |duration_ms| (1..=MAX_TIMESPAN_MS).contains(&duration_ms);
        require(depth < MAX_NESTING_DEPTH, "nesting depth")?;
        require(is_duration(timespan_ms), "timespan")?;
        require(
            half_life_ms.is_some() == (kind == Kind::RiskScore)
                && half_life_ms.is_none_or(is_duration),
            "half-life",
        )?;
        require(
            (1..=MAX_LISTED_RULES).contains(&correlation.rules.len()),
            "number of rules",
        )?;
        require(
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
        let sufficient_units = half_life.map_or(required_units, |half_life| {
            const PROBE_UNITS: u128 = 1 << 40;
            let remaining = half_life.decay_units(PROBE_UNITS, timespan_ms);
            let probe_count = add_rounding_margin(required_units).checked_div(remaining);
            probe_count.map_or(u128::MAX, |count| {
                count.saturating_add(1).saturating_mul(PROBE_UNITS)
            })
        });
        let inputs = compile_inputs(correlation, scale)?;
        Ok(Self {
            kind,
            depth,
            timespan_ms,
            horizon_ms: timespan_ms,
            half_life,
            scale,
            required_units,
            sufficient_units,
            inputs,
        })
    }

    /// Returns whether the condition fails unless every listed rule is matched.
    pub fn needs_every_input(&self) -> bool {
        match self.kind {
            Kind::Temporal => self.required_units >= self.inputs.len() as u128,
            Kind::TemporalOrdered => self
                .inputs
                .iter()
                .all(|input| self.required_units > input.step_mask.trailing_zeros().into()),
            _ => false,
        }
    }

    /// Returns the undecayed units of one match of `input` whose counted value is `token`.
    #[inline]
    pub fn get_units(&self, input: usize, token: u128) -> u128 {
        match self.kind {
            Kind::RiskScore => self.inputs[input].weight_units,
            Kind::ValueSum => Decimal::from_token(token)
                .to_units(self.scale)
                .0
                .min(MAX_AMOUNT_UNITS),
            _ => 1,
        }
    }
}

/// Returns an upper bound of the exact value of a decayed sum that was computed as `units`.
pub(crate) fn add_rounding_margin(units: u128) -> u128 {
    units.saturating_add(units >> 20)
}

fn compile_inputs(correlation: &Correlation, scale: i32) -> Result<Vec<Input>, PlanError> {
    let counted_field_count = correlation.counted_fields.len();
    let valid_counts = match correlation.kind {
        Kind::ValueCount => 1..=MAX_GROUP_BY_FIELDS,
        Kind::ValueSum => 1..=1,
        _ => 0..=0,
    };
    require(valid_counts.contains(&counted_field_count), "counted field")?;
    let mut inputs = Vec::<Input>::new();
    let mut indexes = std::collections::BTreeMap::new();
    for (step, listed) in correlation.rules.iter().enumerate() {
        require(
            listed.group_by_fields.len() == correlation.group_by.len(),
            "group-by",
        )?;
        require(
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
                hash = hash_meaning(nested, hash);
            } else {
                leaf.detection_name = listed.name.clone();
                leaf.id = xxh3_64_with_seed(listed.name.as_bytes(), hash) as u32;
            }
            leaf.path.push(Edge {
                stage,
                input,
                counted_token,
                group_token,
            });
        }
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
                });
                self.fields.len() - 1
            })
    }
}
