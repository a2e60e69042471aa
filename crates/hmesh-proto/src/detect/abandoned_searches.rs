//! Reports the rules whose search has exhausted its budget, and so may have missed an episode.

use std::collections::BTreeMap;

use hmesh_api::Problem;
use hmesh_correlate::Engine;

use crate::context::Context;

const PROBLEM_DURATION_MS: i64 = 24 * 3_600_000;

/// When each such rule was last reported, by name.
#[derive(Default)]
pub struct AbandonedSearches(BTreeMap<String, i64>);

impl AbandonedSearches {
    /// Logs and records the searches that `engine` has abandoned since the last call.
    pub fn record_searches(&mut self, context: &Context, engine: &mut Engine) {
        for episode in engine.take_abandoned_episodes() {
            if let Some(rule) = context.rules.get_rule(episode.key.rule) {
                tracing::warn!("{}", rule.describe_abandoned_episode(&episode));
                self.0.insert(rule.name().to_owned(), context.clock_ms);
            }
        }
    }

    pub fn list_problems(&mut self, context: &Context) -> Vec<Problem> {
        (self.0).retain(|_, time_ms| context.clock_ms - *time_ms < PROBLEM_DURATION_MS);
        Vec::from_iter(self.0.keys().map(|name| Problem {
            kind: "search_abandoned".to_owned(),
            node: context.identity.name.clone(),
            subject: name.clone(),
            value: 0,
        }))
    }
}
