//! A rule pack together with its compiled alerting correlations.

use std::sync::Arc;

use hmesh_rules::{RuleError, RulePack, RuleSource};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::serialize_value;
use crate::plan::PlanError;
use crate::{Rule, RuleId};

/// Why a rule set was refused: the file, line, rule and reason.
pub type RuleSetError = RuleError;

/// Everything that a node derives from a rule directory.
#[derive(Debug, Default)]
pub struct RuleSet {
    pack: RulePack,
    sources: Vec<RuleSource>,
    rules: Vec<Arc<Rule>>,
    rules_by_id: FxHashMap<RuleId, Arc<Rule>>,
    version: u64,
}

impl RuleSet {
    /// Loads `sources`, and returns the first error if any rule is refused.
    pub fn compile(sources: &[RuleSource]) -> Result<Self, RuleSetError> {
        let pack = RulePack::compile(sources)?;
        let mut rules = Vec::new();
        let mut rules_by_id = FxHashMap::default();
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
            rules.push(rule);
        }
        Ok(Self {
            pack,
            sources: sources.to_vec(),
            rules,
            rules_by_id,
            version: xxh3_64(&serialize_value(&sources)),
        })
    }

    /// The detection rules and their matcher.
    pub fn pack(&self) -> &RulePack {
        &self.pack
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

    /// Returns the alerting correlation with `id`.
    pub fn get_rule(&self, id: RuleId) -> Option<&Arc<Rule>> {
        self.rules_by_id.get(&id)
    }

    /// Returns the alerting correlation called `name`.
    pub fn find_rule(&self, name: &str) -> Option<&Arc<Rule>> {
        self.rules.iter().find(|rule| rule.name() == name)
    }
}
