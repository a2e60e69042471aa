//! The loaded form of a correlation rule.
//!
//! It is self-contained and serializable, because it travels inside verdicts. The invariants
//! documented here hold for the result of loading; a deserialized value guarantees only
//! [`MAX_NESTING_DEPTH`].
//!
//! Verdicts sign its JSON form, and name a rule by the hash of that. So no field may be renamed or
//! reordered, and a new field must be omitted while it has its default value.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};

use crate::SiteLocal;

/// The longest chain of correlations that list each other, the outermost included.
pub const MAX_NESTING_DEPTH: usize = 6;
/// The most rules that one correlation may list, those of its nested correlations included.
pub const MAX_LISTED_RULES: usize = 8192;
/// The most `group-by` fields of one correlation, and the most counted fields.
pub const MAX_GROUP_BY_FIELDS: usize = 8;
/// The most [`Correlation::alternatives`].
pub const MAX_ALTERNATIVES: usize = 64;
/// The longest `timespan` or `half-life`: 366 days.
pub const MAX_TIMESPAN_MS: i64 = 366 * 86_400_000;

/// The derived field whose value is the listed detection rule that an event matched.
pub const RULE_FIELD: &str = "hmesh.rule";
/// The derived field whose values are the ATT&CK tactics in the tags of that rule.
pub const TACTIC_FIELD: &str = "hmesh.tactic";
/// The derived field whose value is `user.name` without a `DOMAIN\` prefix or an `@domain` suffix.
pub const ACCOUNT_FIELD: &str = "hmesh.account";

/// A correlation rule with every reference resolved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Correlation {
    /// The rule's `name`, else its `id`, else its `title`. Unique in a pack.
    pub name: String,
    /// The name in the first of the packs through which the rule has continued. Ids hash this in
    /// place of `name`, so they survive renames. Unique in a pack.
    pub original_name: String,
    /// The rule's `title`, else its name.
    pub title: String,
    /// The rule's `description`. May be empty.
    pub description: String,
    /// The Sigma level in lower case; `medium` if the rule has none.
    pub level: String,
    /// Sigma tags, such as `attack.t1110`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<String>,
    /// When the pack was published that added the rule or last changed which episodes it has.
    /// `None` if it is unchanged since the fleet's initial pack.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changed_ms: Option<i64>,
    /// The `type` of the correlation.
    pub kind: CorrelationKind,
    /// The listed rules in order. Never empty. Only `temporal_ordered` repeats a rule.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rules: Vec<ListedRule>,
    /// The `group-by` names as written, which alerts print. May be empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub group_by: Vec<String>,
    /// Which entities belong to the site that acknowledged them. Equal in all nested correlations.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site_local: Option<SiteLocal>,
    /// `condition.field` as written: one name for `value_sum`, the names of the counted tuple for
    /// `value_count`, and otherwise none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub counted_fields: Vec<String>,
    /// The length of the sliding window. Positive.
    pub timespan_ms: i64,
    /// Present and positive exactly for `risk_score`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub half_life_ms: Option<i64>,
    /// The test on the score. For the temporal types it is `gte` the number of listed rules, or
    /// the length of the shortest of `alternatives`.
    pub condition: Condition,
    /// A temporal condition with `or`, in disjunctive normal form: it holds if all rules of one
    /// alternative are matched (for `temporal_ordered`, in order). Each alternative is a non-empty,
    /// ascending list of indexes into `rules`. Empty if all rules are required, and for other types.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub alternatives: Vec<Vec<usize>>,
    /// False if other correlations list this one and none of them has `generate: true`.
    pub is_alerting: bool,
}

impl Correlation {
    /// Adds the title of each listed rule that has one to `titles`, by name, if `is_needed` holds for the name.
    pub fn collect_titles(
        &self,
        is_needed: &impl Fn(&str) -> bool,
        titles: &mut BTreeMap<String, String>,
    ) {
        for rule in &self.rules {
            let title = rule.title.as_ref().filter(|_| is_needed(&rule.name));
            titles.extend(title.map(|title| (rule.name.clone(), title.clone())));
            (rule.nested.iter()).for_each(|nested| nested.collect_titles(is_needed, titles));
        }
    }

    /// Returns the names in its items `evidence-of`, and in those of its nested correlations.
    pub fn list_followed_rules(&self) -> Vec<&str> {
        let names = self.rules.iter().flat_map(|rule| match &rule.nested {
            Some(nested) => nested.list_followed_rules(),
            None => Vec::from_iter(rule.is_alert_evidence.then_some(&*rule.name)),
        });
        names.collect()
    }

    /// Returns the JSON that verdicts sign.
    pub fn encode_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a correlation has no map")
    }
}

/// The `type` of a correlation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CorrelationKind {
    /// The sum of exponentially decayed weights.
    RiskScore,
    /// The number of events.
    EventCount,
    /// The number of distinct value tuples of the counted fields.
    ValueCount,
    /// The sum of the counted field.
    ValueSum,
    /// Every listed rule is matched.
    Temporal,
    /// Distinct events match the listed rules in order.
    TemporalOrdered,
}

impl CorrelationKind {
    /// Every supported type.
    pub const ALL: [Self; 6] = [
        Self::RiskScore,
        Self::EventCount,
        Self::ValueCount,
        Self::ValueSum,
        Self::Temporal,
        Self::TemporalOrdered,
    ];

    /// Returns the name used in rule files.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::RiskScore => "risk_score",
            Self::EventCount => "event_count",
            Self::ValueCount => "value_count",
            Self::ValueSum => "value_sum",
            Self::Temporal => "temporal",
            Self::TemporalOrdered => "temporal_ordered",
        }
    }
}

/// A monotone test on a score.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Condition {
    /// Finite and not negative.
    pub threshold: f64,
    /// True for `gte`, false for `gt`.
    pub is_inclusive: bool,
}

impl Condition {
    /// Returns whether `score` meets the condition.
    pub fn is_met(self, score: f64) -> bool {
        score > self.threshold || (self.is_inclusive && score == self.threshold)
    }
}

/// One element of a correlation's `rules`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListedRule {
    /// The name of the detection rule or nested correlation, even if it was listed by `id`.
    pub name: String,
    /// The listed rule's original name; see [`Correlation::original_name`].
    pub original_name: String,
    /// The `title` of a rule that a selector lists, unless that is its name. Release 0.2 refuses the
    /// field, as it does selectors.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub title: Option<String>,
    /// Positive and finite; 1 unless the type is `risk_score`.
    pub weight: f64,
    /// The most that the decayed sum of this rule adds to a `risk_score`. Positive and finite.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cap: Option<f64>,
    /// For each `group-by` name of the listing correlation, the field that supplies it, with
    /// aliases resolved. For a nested correlation, each `name` is an element of its `group_by`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub group_by_fields: Vec<FieldName>,
    /// The fields that supply the counted value, resolved like `group_by_fields`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub counted_fields: Vec<FieldName>,
    /// The definition, if the listed rule is a correlation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_nested")]
    pub nested: Option<Box<Correlation>>,
    /// Whether this is `{evidence-of: name}`, which matches the events that the alerts of the correlation
    /// `name` list. Then `nested` is `None`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_alert_evidence: bool,
}

/// An event field as a rule names it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FieldName {
    /// The name in the rule.
    pub name: String,
    /// The names to try, in order, if the event lacks `name`: its ECS equivalents under the
    /// rule's `logsource`. Empty for rules written against ECS.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fallbacks: Vec<String>,
    /// The values of a field for which [`Self::is_constant`] holds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constants: Vec<String>,
}

impl FieldName {
    /// Returns whether the listed rule determines the values, so that no event needs to record them.
    pub fn is_constant(&self) -> bool {
        matches!(self.name.as_str(), RULE_FIELD | TACTIC_FIELD)
    }

    /// Returns the names to look up, in order. The first that the event has supplies the values.
    pub fn candidates(&self) -> impl Iterator<Item = &str> {
        // A sender's own value of a derived field is ignored.
        std::iter::once(&self.name)
            .filter(|name| *name != ACCOUNT_FIELD)
            .chain(&self.fallbacks)
            .map(String::as_str)
    }
}

impl From<&str> for FieldName {
    fn from(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            fallbacks: Vec::new(),
            constants: Vec::new(),
        }
    }
}

/// Bounds the recursion, which postcard does not, so that a peer cannot overflow the stack.
pub(crate) fn deserialize_nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<Box<T>>, D::Error> {
    thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
    let depth = DEPTH.get();
    let build_error = || D::Error::custom("correlations are nested too deeply");
    if depth >= MAX_NESTING_DEPTH {
        return Err(build_error());
    }
    DEPTH.set(depth + 1);
    let result = Option::deserialize(deserializer);
    DEPTH.set(depth);
    // JSON omits the field in the innermost correlation, which is therefore not counted above.
    if depth + 1 == MAX_NESTING_DEPTH && matches!(result, Ok(Some(_))) {
        return Err(build_error());
    }
    result
}
