//! Derives the facts of new and changed rules from all of a site's stored entries, newest first.

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_correlate::{Engine, Fact, Rule, RuleId};
use hmesh_identity::SiteId;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::log::Coverage;

const CHUNKS_PER_SLICE: usize = 64;
/// The first period that is derived. Each further one doubles the age reached.
const FIRST_PERIOD_MS: i64 = 3_600_000;

/// What an index holds of one rule.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct RuleProgress {
    derivation_id: u32,
    /// Older facts are stored without an evaluation, if the pack does not limit the rule's episodes
    /// itself. Release 0.2 left them out, and took that for complete.
    evaluated_from_ms: i64,
    is_complete: bool,
}

impl RuleProgress {
    fn has_all_facts(&self) -> bool {
        self.is_complete && self.evaluated_from_ms == i64::MIN
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IndexedRules {
    /// The publication of the pack that has these rules.
    published_ms: Option<i64>,
    progress: BTreeMap<RuleId, RuleProgress>,
}

impl IndexedRules {
    /// Returns the progress from which this index continues with the current `rule`.
    fn resume_rule(&self, context: &Context, rule: &Rule) -> RuleProgress {
        let stored = self.progress.get(&rule.id());
        let resumed = stored.filter(|stored| stored.derivation_id == rule.derivation_id());
        if let Some(resumed) = resumed.filter(|resumed| resumed.has_all_facts()) {
            return *resumed;
        }
        let rules = &context.rules;
        let start_ms = (rules.find_evaluation_start_ms(rule.id(), self.published_ms, i64::MIN))
            .map(|start_ms| start_ms.saturating_sub(rule.horizon_ms()));
        let has_scope = (rules.get_versions(rule.id())).is_some_and(|all| all.has_scope());
        let starts_ms = resumed.map(|resumed| resumed.evaluated_from_ms).into_iter();
        RuleProgress {
            derivation_id: rule.derivation_id(),
            evaluated_from_ms: (starts_ms.chain(start_ms).min())
                .filter(|_| !has_scope)
                .unwrap_or(i64::MIN),
            is_complete: false,
        }
    }
}

#[derive(Default)]
pub struct Derivation {
    pub rules: IndexedRules,
    incomplete: Vec<Arc<Rule>>,
    /// The incomplete rules have all their facts from this time on.
    derived_ms: i64,
    /// `derived_ms` falls to this when `current` is empty.
    period_start_ms: i64,
    current: Coverage,
    /// Entries older than `period_start_ms`.
    older: Coverage,
}

impl Derivation {
    /// Starts deriving the current rules for an index that holds `indexed`. `None` stands for an
    /// index into which every entry has yet to be inserted anyway.
    pub fn start(context: &Context, site: SiteId, indexed: Option<&IndexedRules>) -> Self {
        let mut derivation = Derivation {
            derived_ms: i64::MAX,
            period_start_ms: i64::MAX,
            ..Derivation::default()
        };
        derivation.rules.published_ms = context.rules.pack().get_published_ms();
        for rule in context.rules.rules() {
            let complete = RuleProgress {
                derivation_id: rule.derivation_id(),
                evaluated_from_ms: i64::MIN,
                is_complete: true,
            };
            let progress = indexed.map_or(complete, |indexed| indexed.resume_rule(context, rule));
            (derivation.incomplete).extend((!progress.is_complete).then(|| rule.clone()));
            derivation.rules.progress.insert(rule.id(), progress);
        }
        if !derivation.incomplete.is_empty() {
            derivation.older = (context.logs).select_held(site, |log| log.stream.is_evidence());
        }
        derivation
    }

    /// Whether the index has the facts of `rule` from `time_ms` on.
    pub fn is_derived(&self, rule: RuleId, time_ms: i64) -> bool {
        (self.rules.progress.get(&rule))
            .is_some_and(|progress| progress.is_complete || self.derived_ms <= time_ms)
    }

    /// Inserts the facts of some chunks into `engine`. Returns whether any work remained.
    pub fn run_slice(&mut self, context: &mut Context, engine: &mut Engine) -> bool {
        if self.incomplete.is_empty() {
            return false;
        }
        let mut facts = Vec::new();
        for (chunk, offsets) in
            std::iter::from_fn(|| self.current.pop_chunk()).take(CHUNKS_PER_SLICE)
        {
            context
                .logs
                .derive_facts(chunk, offsets, &mut facts, |observation, origin, facts| {
                    for rule in &self.incomplete {
                        rule.derive_facts(observation, origin, facts);
                    }
                });
        }
        let history = Vec::from_iter(facts.extract_if(.., |Fact { contribution, .. }| {
            (self.rules.progress.get(&contribution.key.rule))
                .is_some_and(|progress| contribution.time_ms < progress.evaluated_from_ms)
        }));
        engine.cancel_retractions(&history);
        engine.insert_history(&history);
        engine.insert_or_restore(&facts);
        if self.current.is_empty() {
            self.start_next_period(context);
        }
        true
    }

    fn start_next_period(&mut self, context: &Context) {
        if self.older.is_empty() {
            for progress in self.rules.progress.values_mut() {
                (progress.evaluated_from_ms, progress.is_complete) = (i64::MIN, true);
            }
            return self.incomplete.clear();
        }
        self.derived_ms = self.period_start_ms;
        let age_ms = context.unix_ms.saturating_sub(self.period_start_ms);
        self.period_start_ms =
            (context.unix_ms).saturating_sub(age_ms.saturating_mul(2).max(FIRST_PERIOD_MS));
        self.current = self.older.clone();
        self.current
            .subtract(&context.logs.storage.select_older(self.period_start_ms));
        self.older.subtract(&self.current);
    }
}
