//! Loads old facts at the speed of the index, and finds their episodes afterwards.
//!
//! The bound of an old fact includes all later ones, so it lets many candidates pass. One pass over
//! the index evaluates them at less cost than a search for each.

use super::Engine;
use super::backfill::{Backfill, BackfillScope};
use super::insert::Evaluation;
use crate::Fact;

impl Engine {
    /// Stores `facts`, and evaluates only those that reach `recent_ms`. Returns whether any was left for
    /// [`Self::start_evaluation`].
    pub fn insert_deferring(&mut self, facts: &[Fact], recent_ms: i64) -> bool {
        let count_unevaluated = |engine: &Self| -> u64 {
            (engine.unevaluated.values().map(|extent| extent.fact_count)).sum()
        };
        let former_count = count_unevaluated(self);
        self.store_facts(facts, Evaluation::DeferredBefore(recent_ms));
        count_unevaluated(self) > former_count
    }

    /// Stores `facts` without looking for their episodes. [`Self::start_evaluation`] must follow.
    pub fn insert_unevaluated(&mut self, facts: &[Fact]) {
        self.store_facts(facts, Evaluation::Deferred);
    }

    /// Stores `facts` as evidence for the episodes that other inserts complete, and schedules no evaluation.
    pub fn insert_history(&mut self, facts: &[Fact]) {
        self.store_facts(facts, Evaluation::Never);
    }

    /// Whether some facts of [`Self::insert_unevaluated`] still need [`Self::start_evaluation`].
    pub fn has_unevaluated_facts(&self) -> bool {
        !self.unevaluated.is_empty()
    }

    /// Starts to evaluate the unevaluated facts in the background, except those of the rules whose last
    /// evaluation is still running.
    pub fn start_evaluation(&mut self) {
        let idle = (self.unevaluated).extract_if(.., |rule, _| !self.backfills.contains_key(rule));
        for (id, extent) in Vec::from_iter(idle) {
            if let Some(bounds) = self.find_rule_bounds(id) {
                let scope = BackfillScope {
                    first_key_hash: 0,
                    times: extent.oldest_ms..extent.newest_ms + bounds.rule.horizon_ms(),
                };
                self.backfills
                    .insert(id, Backfill::new(&bounds.rule, scope));
            }
        }
    }
}
