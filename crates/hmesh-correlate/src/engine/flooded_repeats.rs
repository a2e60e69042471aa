//! Applies [`crate::floods`] at the origin of a syslog summary.

use super::Engine;
use crate::floods::is_withheld_by_peer;
use crate::{Fact, Observation, ObservationOrigin};

impl Engine {
    /// Removes the detections of those `repeats` that are still dated `summary_ms`, if another node
    /// than `origin` is withholding events of their host for all their keys.
    pub fn void_flooded_repeats(
        &mut self,
        summary_ms: i64,
        origin: &ObservationOrigin<'_>,
        fetched: &[Fact],
        repeats: &mut [Observation],
    ) {
        let mut repeats = (repeats.iter_mut())
            .filter(|repeat| repeat.time_ms == summary_ms)
            .peekable();
        let Some(repeat) = repeats.peek() else {
            return;
        };
        let mut facts = Vec::new();
        (self.store.rules).derive_facts(repeat, origin, &mut facts);
        let is_withheld = |fact: &Fact| {
            let key = &fact.contribution.key;
            (self.store.rules.get_rule(key.rule).cloned()).is_some_and(|rule| {
                let window = rule.get_episode(key, summary_ms).get_time_range();
                is_withheld_by_peer(&rule, fact, &self.load_site_facts(key, window, fetched))
            })
        };
        if !facts.is_empty() && facts.iter().all(is_withheld) {
            repeats.for_each(|repeat| repeat.detections.clear());
        }
    }
}
