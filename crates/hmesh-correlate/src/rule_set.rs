//! A rule pack together with its compiled alerting correlations.

use std::sync::Arc;

use hmesh_rules::{RuleError, RulePack, RuleSource, compute_pack_version};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::counter::Counter;
use crate::derivation::derive_leaves;
use crate::plan::{Leaf, PlanError};
use crate::versions::derive_version_1_fact;
use crate::{Fact, Observation, ObservationOrigin, Rule, RuleId, RuleVersions};

/// Why a rule set was refused: the file, line, rule and reason.
pub type RuleSetError = RuleError;

/// Everything that a node derives from a rule directory.
#[derive(Debug, Default)]
pub struct RuleSet {
    pack: RulePack,
    sources: Vec<RuleSource>,
    rules: Vec<Arc<Rule>>,
    rules_by_id: FxHashMap<RuleId, Arc<Rule>>,
    versions_by_id: FxHashMap<RuleId, RuleVersions>,
    version: u64,
    /// The index of each rule with that of each of its leaves, sorted by their projections.
    leaves: Vec<(usize, usize)>,
    /// For each detection id, the indexes into `leaves` of those that list it.
    leaves_by_detection: FxHashMap<u32, Vec<u32>>,
}

impl RuleSet {
    /// Loads `sources`, and returns the first error if any rule is refused.
    pub fn compile(sources: &[RuleSource]) -> Result<Self, RuleSetError> {
        let rules = Self::from_pack(RulePack::compile(sources)?, sources)?;
        let is_inexact = |rule: &&Arc<Rule>| rule.plan.stages.iter().any(Counter::reuses_episodes);
        match rules.rules.iter().find(is_inexact) {
            Some(rule) => Err((rules.pack)
                .build_correlation_error(rule.name(), PlanError::RepeatedGroups.to_string())),
            None => Ok(rules),
        }
    }

    /// Loads a pack that is already published; see [`RulePack::compile_published`].
    pub fn compile_published(sources: &[RuleSource]) -> Result<Self, RuleSetError> {
        Self::from_pack(RulePack::compile_published(sources)?, sources)
    }

    fn from_pack(pack: RulePack, sources: &[RuleSource]) -> Result<Self, RuleSetError> {
        let mut rules = Vec::new();
        let mut rules_by_id = FxHashMap::default();
        let mut leaves = Vec::new();
        let mut detection_names = FxHashMap::default();
        for correlation in pack
            .correlations()
            .iter()
            .filter(|correlation| correlation.is_alerting)
        {
            let name = &correlation.name;
            let rule = Arc::new(
                Rule::new(correlation.clone())
                    .map_err(|error| pack.build_correlation_error(name, error.to_string()))?,
            );
            if rules_by_id.insert(rule.id(), rule.clone()).is_some() {
                return Err(pack.build_correlation_error(
                    name,
                    PlanError::HashCollision(name.clone()).to_string(),
                ));
            }
            rules.push(rule.clone());
            for (leaf_index, leaf) in rule.plan.leaves.iter().enumerate() {
                leaves.push((rules.len() - 1, leaf_index));
                let known_name = (detection_names.entry(leaf.detection_id))
                    .or_insert_with(|| leaf.detection_name.clone());
                if *known_name != leaf.detection_name {
                    let error = PlanError::HashCollision(leaf.detection_name.clone());
                    return Err(pack.build_correlation_error(name, error.to_string()));
                }
            }
        }
        leaves.sort_by_key(|&(rule, leaf)| rules[rule].projections[leaf]);
        let mut leaves_by_detection = FxHashMap::<_, Vec<_>>::default();
        for (&(rule, leaf), index) in leaves.iter().zip(0..) {
            let detection_id = rules[rule].plan.leaves[leaf].detection_id;
            leaves_by_detection
                .entry(detection_id)
                .or_default()
                .push(index);
        }
        let compile_versions = |rule: &Arc<Rule>| (rule.id(), RuleVersions::compile(&pack, rule));
        Ok(Self {
            versions_by_id: rules.iter().map(compile_versions).collect(),
            pack,
            sources: sources.to_vec(),
            rules,
            rules_by_id,
            leaves,
            leaves_by_detection,
            version: compute_pack_version(sources),
        })
    }

    /// The detection rules and their matcher.
    pub fn pack(&self) -> &RulePack {
        &self.pack
    }

    /// Returns the versions of the alerting correlation with `id`.
    pub fn get_versions(&self, id: RuleId) -> Option<&RuleVersions> {
        self.versions_by_id.get(&id)
    }

    /// Returns the event time from which the rule `id` may have episodes that were not found under the pack
    /// dated `applied_ms`, in evidence that is no older than `oldest_ms`. `None` means that it has none.
    pub fn find_evaluation_start_ms(
        &self,
        id: RuleId,
        applied_ms: Option<i64>,
        oldest_ms: i64,
    ) -> Option<i64> {
        (self.get_versions(id)?).find_evaluation_start_ms(&self.pack, applied_ms, oldest_ms)
    }

    /// The files that the set was compiled from.
    pub fn sources(&self) -> &[RuleSource] {
        &self.sources
    }

    /// The alerting correlations, in file order.
    pub fn rules(&self) -> &[Arc<Rule>] {
        &self.rules
    }

    /// A hash of the sources.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The short form of [`Self::version`] that observations carry.
    pub fn pack_id(&self) -> u32 {
        self.version as u32
    }

    /// Returns the [`Self::pack_id`] of `sources` without compiling them.
    pub fn compute_pack_id(sources: &[RuleSource]) -> u32 {
        compute_pack_version(sources) as u32
    }

    /// Returns the leaves that list the detection rule `detection_id`.
    pub(crate) fn iter_leaves(&self, detection_id: u32) -> impl Iterator<Item = (&Rule, &Leaf)> {
        let indexes = self
            .leaves_by_detection
            .get(&detection_id)
            .into_iter()
            .flatten();
        (indexes.map(|&index| self.get_leaf(index)))
            .map(|(rule, leaf)| (rule, &rule.plan.leaves[leaf]))
    }

    #[inline]
    fn get_leaf(&self, index: u32) -> (&Rule, usize) {
        let (rule, leaf) = self.leaves[index as usize];
        (&self.rules[rule], leaf)
    }

    /// Appends the facts that `observation` gives to any rule. Those of one entity are adjacent.
    pub fn derive_facts(
        &self,
        observation: &Observation,
        origin: &ObservationOrigin<'_>,
        output: &mut Vec<Fact>,
    ) {
        if let Some(contribution) = &observation.version_1_contribution {
            let rule = self.get_rule(contribution.key.rule).map(Arc::as_ref);
            return output.push(derive_version_1_fact(rule, contribution, origin));
        }
        let mut indexes = SmallVec::<[u32; 32]>::new();
        for detection_id in &observation.detections {
            indexes.extend_from_slice(
                self.leaves_by_detection
                    .get(detection_id)
                    .map_or(&[], Vec::as_slice),
            );
        }
        if observation.detections.len() > 1 {
            indexes.sort_unstable();
        }
        let leaves = indexes.iter().map(|&index| self.get_leaf(index));
        derive_leaves(leaves, observation, origin, output);
    }

    /// Like [`Self::derive_facts`], with the marks that an index needs for [`crate::find_surplus_entries`].
    pub fn derive_indexed_facts(
        &self,
        observation: &Observation,
        origin: &ObservationOrigin<'_>,
        output: &mut Vec<Fact>,
    ) {
        let start = output.len();
        self.derive_facts(observation, origin, output);
        observation.insert_marks(output, start);
    }

    /// Returns the name and the value of each field of `observation` that any rule reads.
    pub fn describe_fields(&self, observation: &Observation) -> Vec<(String, String)> {
        crate::derivation::describe_fields(observation, |tag| {
            self.rules.iter().find_map(|rule| rule.find_field_name(tag))
        })
    }

    /// Returns the names of the listed detection rules that `observation` matched.
    pub fn describe_detections(&self, observation: &Observation) -> Vec<String> {
        (observation.detections.iter())
            .filter_map(|&id| Some(self.iter_leaves(id).next()?.1.detection_name.clone()))
            .collect()
    }

    /// Returns the alerting correlation with `id`.
    pub fn get_rule(&self, id: RuleId) -> Option<&Arc<Rule>> {
        self.rules_by_id.get(&id)
    }

    /// Whether the alerting correlation with `id` gives findings.
    pub fn has_findings(&self, id: RuleId) -> bool {
        (self.get_rule(id)).is_some_and(|rule| self.pack.has_findings(rule.name()))
    }

    /// Returns the `respond` of the alerting correlation with `id`.
    pub fn get_response(&self, id: RuleId) -> Option<&hmesh_rules::Response> {
        self.pack.get_responses().get(self.get_rule(id)?.name())
    }

    /// Whether an alerting correlation lists the evidence of the one with `id`.
    pub fn is_followed(&self, id: RuleId) -> bool {
        (self.get_rule(id)).is_some_and(|rule| {
            self.leaves_by_detection
                .contains_key(&rule.get_evidence_id())
        })
    }

    /// Returns the leaves that read the events of the detection rule `detection_id`, directly or as the
    /// evidence of alerts.
    pub(crate) fn list_reading_leaves(&self, detection_id: u32) -> Vec<&Leaf> {
        let (mut leaves, mut ids, mut index) = (Vec::new(), vec![detection_id], 0);
        while let Some(&id) = ids.get(index) {
            for (rule, leaf) in self.iter_leaves(id) {
                leaves.push(leaf);
                if !ids.contains(&rule.get_evidence_id()) {
                    ids.push(rule.get_evidence_id());
                }
            }
            index += 1;
        }
        leaves
    }

    /// Returns the alerting correlation called `name`.
    pub fn find_rule(&self, name: &str) -> Option<&Arc<Rule>> {
        self.rules.iter().find(|rule| rule.name() == name)
    }
}
