//! One alerting correlation rule.

use std::sync::{Arc, OnceLock};

use hmesh_rules::{Correlation, CorrelationKind, CorrelationV1};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::counter::Precision;
use crate::decimal::convert_units_to_f64;
use crate::derivation::ProjectionId;
use crate::encoding::{decode_entity, describe_token, get_token, serialize_value};
use crate::evaluator::{Evaluator, KeyFact, evaluate_entries, find_host_pair, split_by_time};
use crate::extractor::canonicalize_field;
use crate::plan::{Plan, PlanError, hash_semantics};
use crate::{Contribution, Episode, Fact, Key, RuleId};

/// Part of [`Rule::derivation_id`], so that a node refuses the feeds of a release that
/// assigns keys to other partitions.
const DERIVATION_VERSION: u8 = 1;

/// The number of values does not match the rule's `group-by`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected one value for each group-by field ({}), but got {value_count}", group_by.join(", "))]
pub struct KeyError {
    group_by: Vec<String>,
    value_count: usize,
}

/// A self-contained correlation rule. It is cheap to clone, and deserialization validates it.
#[derive(Clone, Debug)]
pub struct Rule {
    id: RuleId,
    derivation_id: u32,
    /// A hash of `site-local` and `group-by`, unless the latter lists the site.
    pub(crate) site_local_id: Option<u64>,
    /// One for each leaf of the plan.
    pub(crate) projections: Arc<[ProjectionId]>,
    definition: Arc<Correlation>,
    pub(crate) plan: Arc<Plan>,
    /// The plan of [`Self::to_finding_rule`].
    finding_plan: OnceLock<Arc<Plan>>,
}

impl Rule {
    /// Compiles `definition`.
    pub fn new(definition: Correlation) -> Result<Self, PlanError> {
        Ok(Self::from_plan(Plan::compile(&definition)?, definition))
    }

    /// Compiles the rule of a verdict of release 0.1, to count nested matches as its decider did.
    pub fn from_version_1(definition: CorrelationV1) -> Result<Self, PlanError> {
        let definition = definition.into();
        let plan = Plan {
            counts_every_nested_match: true,
            ..Plan::compile(&definition)?
        };
        Ok(Self::from_plan(plan, definition))
    }

    fn from_plan(plan: Plan, definition: Correlation) -> Self {
        let semantics = hash_semantics(&definition, 0);
        let leaves = Vec::from_iter(
            plan.leaves
                .iter()
                .map(|leaf| (leaf.id, &leaf.fields, &leaf.entity, &leaf.tokens)),
        );
        let derivation = serialize_value(&(DERIVATION_VERSION, leaves, &definition.site_local));
        Self {
            projections: (plan.leaves.iter())
                .map(|leaf| ProjectionId::new(&definition, &plan, leaf))
                .collect(),
            id: RuleId(semantics as u32),
            derivation_id: xxhash_rust::xxh3::xxh3_64_with_seed(&derivation, semantics) as u32,
            site_local_id: (definition.site_local.as_ref())
                .filter(|_| {
                    !definition
                        .group_by
                        .iter()
                        .any(|name| name == crate::derivation::SITE_FIELD)
                })
                .map(|selection| {
                    xxhash_rust::xxh3::xxh3_64(&serialize_value(&(selection, &definition.group_by)))
                }),
            plan: Arc::new(plan),
            finding_plan: OnceLock::new(),
            definition: Arc::new(definition),
        }
    }

    /// Returns this rule without the test for two sources, so that its episodes are findings.
    pub fn to_finding_rule(&self) -> Self {
        let plan = self.finding_plan.get_or_init(|| {
            Arc::new(Plan {
                ignores_sources: true,
                ..Plan::compile(&self.definition).expect("the definition has compiled before")
            })
        });
        Self {
            plan: plan.clone(),
            ..self.clone()
        }
    }

    /// The hash of the name, type, `group-by` and counted field.
    pub fn id(&self) -> RuleId {
        self.id
    }

    /// A hash of all that [`Self::derive_facts`] depends on: the id, leaves, fields and `site-local`.
    pub fn derivation_id(&self) -> u32 {
        self.derivation_id
    }

    /// The correlation that the rule was compiled from.
    pub fn definition(&self) -> &Correlation {
        &self.definition
    }

    /// The rule's `name`, else its `id`.
    pub fn name(&self) -> &str {
        &self.definition.name
    }

    /// The rule's title.
    pub fn title(&self) -> &str {
        &self.definition.title
    }

    /// The Sigma level.
    pub fn level(&self) -> &str {
        &self.definition.level
    }

    /// The Sigma tags.
    pub fn tags(&self) -> &[String] {
        &self.definition.tags
    }

    /// The `group-by` names.
    pub fn group_by(&self) -> &[String] {
        &self.definition.group_by
    }

    /// The number in the rule's condition.
    pub fn threshold(&self) -> f64 {
        self.definition.condition.threshold
    }

    /// The length of the sliding window.
    pub fn timespan_ms(&self) -> i64 {
        self.definition.timespan_ms
    }

    /// The half-life of a `risk_score` rule.
    pub fn half_life_ms(&self) -> Option<i64> {
        self.definition.half_life_ms
    }

    /// The correlation type as rule files spell it.
    pub fn type_name(&self) -> &'static str {
        self.definition.kind.as_str()
    }

    /// How far back evidence can matter: the timespans summed over the nesting.
    pub fn horizon_ms(&self) -> i64 {
        self.plan.root().horizon_ms
    }

    /// Returns the episode whose window contains `time_ms`.
    pub fn get_episode(&self, key: &Key, time_ms: i64) -> Episode {
        let timespan_ms = self.timespan_ms();
        Episode {
            key: key.clone(),
            window: time_ms.div_euclid(timespan_ms),
            timespan_ms,
        }
    }

    /// Returns the event times that `episode` can use.
    pub fn get_evidence_times(&self, episode: &Episode) -> std::ops::Range<i64> {
        let window = episode.get_time_range();
        window.start.saturating_sub(self.horizon_ms())..window.end
    }

    /// Returns the share of the threshold that `contribution` supplies, from 0 to 1.
    pub fn get_significance(&self, contribution: &Contribution) -> f64 {
        let plan = &*self.plan;
        let fixed = plan
            .fixed_significances
            .get(&contribution.matched_rule)
            .copied();
        fixed.unwrap_or_else(|| {
            let leaf = plan.find_leaf(contribution);
            leaf.map_or(0.0, |leaf| {
                plan.compute_significance(&plan.leaves[leaf], &contribution.value)
            })
        })
    }

    /// Returns the share of the threshold that `contribution` and any number of others with its
    /// listed rule and counted value supply together, from 0 to 1.
    pub fn get_share_limit(&self, contribution: &Contribution) -> f64 {
        let plan = &*self.plan;
        (plan.find_leaf(contribution)).map_or(0.0, |leaf| plan.leaf_digests[leaf].share_limit)
    }

    /// Returns the score if `facts` alone prove an episode of `key` at `time_ms`: one of them has
    /// that time, the condition holds, and they have two sources, by host or by node.
    pub fn evaluate_at(&self, key: &Key, time_ms: i64, facts: &[Fact]) -> Option<f64> {
        evaluate_entries(&self.plan, time_ms, &self.collect_entries(key, facts))
    }

    /// Returns the names of the listed correlations that `facts` match in the timespan up to `time_ms`.
    pub fn list_matched_correlations(&self, key: &Key, time_ms: i64, facts: &[Fact]) -> Vec<&str> {
        if !self.plan.is_nested() {
            return Vec::new();
        }
        let mut entries = self.collect_entries(key, facts);
        entries.dedup();
        let mut evaluator = Evaluator::new(&self.plan, Precision::Condition);
        let mut is_matched = vec![false; self.plan.stages.len()];
        for entries in split_by_time(&entries).take_while(|entries| entries[0].time_ms <= time_ms) {
            evaluator.add_entries(&self.plan, entries);
            for &stage in evaluator.get_matched_stages() {
                is_matched[stage] |=
                    entries[0].time_ms > time_ms.saturating_sub(self.timespan_ms());
            }
        }
        (self.plan.root().inputs.iter())
            .filter(|input| input.nested_stage.is_some_and(|stage| is_matched[stage]))
            .map(|input| input.name.as_str())
            .collect()
    }

    /// Returns whether `facts` alone prove `episode` at any time of its window.
    pub fn has_episode(&self, episode: &Episode, facts: &[Fact]) -> bool {
        self.search_window(episode, facts, |_| true)
    }

    /// Like [`Self::has_episode`], but only with the test by host, which no missing copy can refute.
    pub fn has_episode_by_host(&self, episode: &Episode, facts: &[Fact]) -> bool {
        self.search_window(episode, facts, |evaluator| {
            evaluator.find_host_pair(&self.plan).is_some()
        })
    }

    fn search_window(
        &self,
        episode: &Episode,
        facts: &[Fact],
        is_accepted: impl Fn(&Evaluator) -> bool,
    ) -> bool {
        let mut entries = self.collect_entries(&episode.key, facts);
        entries.dedup();
        let mut evaluator = Evaluator::new(&self.plan, Precision::Condition);
        split_by_time(&entries).any(|entries| {
            evaluator.add_entries(&self.plan, entries)
                && episode.get_time_range().contains(&entries[0].time_ms)
                && is_accepted(&evaluator)
        })
    }

    /// Returns whether `facts` prove an episode with at least `score`, as this release counts or as
    /// release 0.3.1 or 0.2.0 did, whose verdicts have the same format.
    pub fn supports_score(&self, key: &Key, time_ms: i64, facts: &[Fact], score: f64) -> bool {
        let entries = self.collect_entries(key, facts);
        let is_proven = |plan: &Plan| evaluate_entries(plan, time_ms, &entries) >= Some(score);
        let was_proven = |reuses_nested_episodes| {
            Plan::compile(&self.definition).is_ok_and(|plan| {
                is_proven(&Plan {
                    reuses_nested_episodes,
                    pairs_events: false,
                    ..plan
                })
            })
        };
        is_proven(&self.plan)
            || self.plan.pairs_events && was_proven(false)
            || self.plan.is_nested() && was_proven(true)
    }

    /// Returns whether `facts` have two sources by host at `time_ms`, which only a copy under an alias can undo.
    pub fn has_two_hosts(&self, key: &Key, time_ms: i64, facts: &[Fact]) -> bool {
        find_host_pair(&self.plan, time_ms, &self.collect_entries(key, facts)).is_some()
    }

    /// Returns the time of the older of two events of `facts` that pass the test by host at `time_ms`, unless
    /// the evidence of an alert passes it, which no alias can undo.
    pub fn find_host_pair_start_ms(&self, key: &Key, time_ms: i64, facts: &[Fact]) -> Option<i64> {
        let [older, newer] =
            find_host_pair(&self.plan, time_ms, &self.collect_entries(key, facts))?;
        (older != newer).then_some(older.time_ms)
    }

    pub(crate) fn collect_entries(&self, key: &Key, facts: &[Fact]) -> Vec<KeyFact> {
        let facts = facts
            .iter()
            .filter(|fact| fact.contribution.key == *key && key.rule == self.id);
        let mut entries: Vec<_> = facts
            .filter_map(|fact| KeyFact::new(&self.plan, fact))
            .collect();
        entries.sort_unstable();
        entries
    }

    /// Returns the `group-by` names and their canonical values.
    pub fn describe_entity(&self, key: &Key) -> Vec<(String, String)> {
        self.group_by()
            .iter()
            .cloned()
            .chain([crate::derivation::SITE_FIELD.to_owned()])
            .zip(decode_entity(&key.entity))
            .collect()
    }

    /// Returns the name of the detection rule that `contribution` matched, and its weight: the
    /// `risk_score` weight, the summed value, or 1.
    pub fn describe_contribution(&self, contribution: &Contribution) -> (String, f64) {
        if contribution.is_flood_marker() {
            return ("withheld events".to_owned(), 0.0);
        }
        let plan = &*self.plan;
        let Some(leaf) = plan.find_leaf(contribution).map(|leaf| &plan.leaves[leaf]) else {
            return (
                format!("unknown rule {:08x}", contribution.matched_rule),
                0.0,
            );
        };
        let edge = &leaf.path[leaf.path.len() - 1];
        let stage = &plan.stages[edge.stage];
        let weight = match stage.kind {
            CorrelationKind::ValueSum => {
                convert_units_to_f64(plan.get_units(edge, &contribution.value), stage.scale)
            }
            _ => stage.inputs[edge.input].weight,
        };
        (leaf.detection_name.clone(), weight)
    }

    /// Returns the value that a `value_count` rule counts: its text if that is short, else its hash.
    pub fn describe_counted_value(&self, contribution: &Contribution) -> Option<String> {
        let edge = self.plan.leaves[self.plan.find_leaf(contribution)?]
            .path
            .last()?;
        let is_counted = self.plan.stages[edge.stage].kind == CorrelationKind::ValueCount;
        is_counted.then(|| describe_token(get_token(&contribution.value, edge.counted_token)))
    }

    /// Builds the key of the entity with one value for each `group-by` field.
    pub fn build_key(&self, values: &[&str]) -> Result<Key, KeyError> {
        self.build_key_in_site(values, None)
    }

    /// Returns every key that `values` can have in `site_name`: the fleet's, then the site-local one.
    pub fn build_site_keys(&self, values: &[&str], site_name: &str) -> Result<Vec<Key>, KeyError> {
        let sites = [None]
            .into_iter()
            .chain(self.has_site_keys().then_some(Some(site_name)));
        sites
            .map(|site_name| self.build_key_in_site(values, site_name))
            .collect()
    }

    /// Returns whether all the evidence of `key` comes from one site.
    pub fn is_site_local_key(&self, key: &Key) -> bool {
        self.group_by()
            .iter()
            .any(|name| name == crate::derivation::SITE_FIELD)
            || crate::encoding::count_values(&key.entity) > self.group_by().len()
    }

    fn build_key_in_site(&self, values: &[&str], site_name: Option<&str>) -> Result<Key, KeyError> {
        if values.len() != self.group_by().len() {
            return Err(KeyError {
                group_by: self.group_by().to_vec(),
                value_count: values.len(),
            });
        }
        let canonicalize = |(position, value): (usize, _)| {
            let is_domain = self
                .plan
                .leaves
                .iter()
                .any(|leaf| leaf.fields[leaf.entity[position]].is_domain);
            canonicalize_field(is_domain, value)
        };
        let values: Vec<_> = values
            .iter()
            .copied()
            .enumerate()
            .map(canonicalize)
            .collect();
        Ok(self.encode_key(&Vec::from_iter(&values), site_name))
    }

    /// Returns the [`Contribution::matched_rule`] of the listed detection rule `name`.
    pub fn find_matched_rule(&self, name: &str) -> Option<u32> {
        self.plan
            .leaves
            .iter()
            .find(|leaf| leaf.detection_name == name)
            .map(|leaf| leaf.id)
    }
}

impl PartialEq for Rule {
    fn eq(&self, other: &Self) -> bool {
        self.definition == other.definition
    }
}

impl Serialize for Rule {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        CorrelationV1::from((*self.definition).clone()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rule {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(CorrelationV1::deserialize(deserializer)?.into()).map_err(D::Error::custom)
    }
}
