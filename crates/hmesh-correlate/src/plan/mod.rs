//! A correlation compiled for evaluation: a tree of stages, whose leaves are detection rules.

mod compile;
mod parts;

use hmesh_rules::{CorrelationKind as Kind, FieldName};

pub use self::compile::PlanError;
pub(crate) use self::compile::{compute_sufficient_units, hash_semantics};
use crate::Contribution;
use crate::decay::HalfLife;
use crate::decimal::Decimal;
use crate::encoding::{count_tokens, get_token};

/// One summed value saturates here, which is above every threshold and leaves room for `2^32` events.
const MAX_AMOUNT_UNITS: u128 = 1 << 95;

/// A set of leaves or stages. It cannot hold an index from [`Self::CAPACITY`] on.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct IndexSet(u64);

impl IndexSet {
    pub const CAPACITY: usize = u64::BITS as usize;

    pub fn with(self, index: usize) -> Self {
        Self(self.0 | 1u64.unbounded_shl(index as u32))
    }

    pub fn contains(self, index: usize) -> bool {
        self.0.unbounded_shr(index as u32) & 1 == 1
    }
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
    /// Empty unless the correlation has caps or alternatives.
    pub parts: Vec<parts::Part>,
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
    /// Whether that correlation groups by more fields than its parents.
    pub has_groups: bool,
}

/// One detection rule at one position in the tree.
#[derive(Clone, Debug, Default)]
pub(crate) struct Leaf {
    /// The value of [`Contribution::matched_rule`].
    pub id: u32,
    pub detection_name: String,
    /// The element of [`crate::Observation::detections`].
    pub detection_id: u32,
    /// Whether it is an item `evidence-of`, each of whose events has two sources by itself.
    pub is_alert_evidence: bool,
    /// How each stage from the root down lists this leaf.
    pub path: Vec<Edge>,
    /// The distinct event fields that the leaf needs. `entity` and `tokens` index into it.
    pub fields: Vec<Field>,
    pub entity: Vec<usize>,
    /// The fields that any stage on the path groups by.
    pub group_fields: Vec<usize>,
    pub tokens: Vec<Token>,
    /// The result of [`crate::verbatim::is_verbatim_leaf`].
    pub is_verbatim: bool,
}

impl Leaf {
    /// Whether a stage groups by or counts the field at `index`, and does not only sum it.
    pub fn needs_elements(&self, index: usize) -> bool {
        self.entity.contains(&index)
            || (self.tokens.iter())
                .any(|token| matches!(token, Token::Tuple(indexes) if indexes.contains(&index)))
    }

    pub fn sums_field(&self, field: &Field) -> bool {
        (self.tokens.iter()).any(
            |token| matches!(token, Token::Amount(index) if self.fields[*index].tags == field.tags),
        )
    }
}

/// What each fact needs of its leaf. Those of a rule fit a few cache lines.
#[derive(Debug)]
pub(crate) struct LeafDigest {
    id: u32,
    token_count: u32,
    /// The result of [`crate::Rule::get_share_limit`].
    pub share_limit: f64,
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

#[derive(Clone, Debug, serde::Serialize)]
pub(crate) struct Field {
    pub name: FieldName,
    pub is_domain: bool,
    /// The tag of each candidate name, and whether that name alone makes its values domain names.
    pub tags: Vec<(u32, bool)>,
}

#[derive(Clone, Debug, serde::Serialize)]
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
    /// One for each of `leaves`.
    pub leaf_digests: Vec<LeafDigest>,
    /// The results of [`Plan::compute_significance`] that do not depend on the value, by leaf id.
    pub fixed_significances: rustc_hash::FxHashMap<u32, f64>,
    /// As in release 0.1, every match of a nested group counts, and takes no event from another step.
    pub counts_every_nested_match: bool,
    /// As in release 0.2.0, one episode of a nested group may serve several ordered steps, and a match
    /// takes only one of its millisecond's events from the other steps.
    pub reuses_nested_episodes: bool,
    /// Whether [`crate::pairing`] finds the copies that release 0.1 acknowledged. That is so if a stage
    /// is ordered, except in the verdicts of releases up to 0.3.1.
    pub pairs_events: bool,
    /// Whether any leaf has [`Leaf::is_alert_evidence`].
    pub lists_alert_evidence: bool,
    /// The condition alone makes an episode, as for a finding.
    pub ignores_sources: bool,
}

impl Plan {
    pub fn root(&self) -> &Stage {
        &self.stages[0]
    }

    pub fn is_nested(&self) -> bool {
        self.stages.len() > 1
    }

    /// Whether every leaf sums `field`, and none groups by it. Then an observation without its amount
    /// gives no fact.
    pub fn always_sums_field(&self, field: &Field) -> bool {
        self.leaves.iter().all(|leaf| {
            leaf.sums_field(field)
                && !(leaf.group_fields.iter()).any(|index| leaf.fields[*index].tags == field.tags)
        })
    }

    /// Returns whether one contribution can raise the score by at most its own units. That is false
    /// for ordered and nested rules.
    pub fn is_additive(&self) -> bool {
        self.stages.len() == 1 && self.root().kind != Kind::TemporalOrdered
    }

    /// Returns the index of the leaf that `contribution` belongs to, if it is well-formed.
    #[inline]
    pub fn find_leaf(&self, contribution: &Contribution) -> Option<usize> {
        let index = (self.leaf_digests)
            .binary_search_by_key(&contribution.matched_rule, |leaf| leaf.id)
            .ok()?;
        let has_tokens = match self.leaf_digests[index].token_count {
            0 => true,
            token_count => count_tokens(&contribution.value) == token_count as usize,
        };
        (has_tokens && contribution.is_within_limits()).then_some(index)
    }

    fn build_leaf_digest(&self, leaf: &Leaf) -> LeafDigest {
        let shares = leaf.path.iter().map(|edge| {
            let stage = &self.stages[edge.stage];
            let units = match stage.kind {
                Kind::ValueCount | Kind::Temporal => 1,
                _ => stage.get_cap_units(edge.input),
            };
            (units as f64 / stage.required_units.max(1) as f64).min(1.0)
        });
        LeafDigest {
            id: leaf.id,
            token_count: leaf.tokens.len() as u32,
            share_limit: shares.product(),
        }
    }

    /// Returns the units that a contribution with `value` adds to the stage of `edge`.
    #[inline]
    pub fn get_units(&self, edge: &Edge, value: &[u8]) -> u128 {
        self.stages[edge.stage].get_units(edge.input, get_token(value, edge.counted_token))
    }

    /// Returns the share of the threshold that a contribution with `value` to `leaf` supplies.
    pub fn compute_significance(&self, leaf: &Leaf, value: &[u8]) -> f64 {
        let shares = leaf.path.iter().map(|edge| {
            let required_units = self.stages[edge.stage].required_units.max(1);
            self.get_units(edge, value).min(required_units) as f64 / required_units as f64
        });
        shares.product()
    }
}

impl Stage {
    /// Returns whether the score is the sum of the capped parts.
    pub fn has_caps(&self) -> bool {
        self.kind == Kind::RiskScore && !self.parts.is_empty()
    }

    /// Returns whether the condition fails unless every listed rule is matched.
    pub fn needs_every_input(&self) -> bool {
        match self.kind {
            _ if !self.parts.is_empty() => false,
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
