//! The repeats of a syslog summary whose full copies a flooded node may have withheld.
//!
//! No stored event gives them their identities, and with new ones they would pass for a second source.
//! The flood meets the condition without them, so they give no evidence.

use std::collections::BTreeMap;

use super::Engine;
use crate::{Contribution, Fact, Observation, ObservationOrigin};

/// A flood that continues has a release within this time.
const MAX_RELEASE_INTERVAL_MS: i64 = 660_000;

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
        if !facts.is_empty()
            && (facts.iter()).all(|fact| {
                self.is_withheld_by_peer(&fact.contribution, origin.source.node, fetched)
            })
        {
            repeats.for_each(|repeat| repeat.detections.clear());
        }
    }

    /// Whether a node other than `own_node` has a sufficient flood of events like `own` at its time.
    fn is_withheld_by_peer(&mut self, own: &Contribution, own_node: u64, fetched: &[Fact]) -> bool {
        let Some(rule) = self.store.rules.get_rule(own.key.rule).cloned() else {
            return false;
        };
        let window = rule.get_episode(&own.key, own.time_ms).get_time_range();
        // For each node: the significance of its earlier events, and the times of its flood entries.
        let mut floods = BTreeMap::<u64, (f64, Vec<i64>)>::new();
        for fact in self.load_site_facts(&own.key, window, fetched) {
            let other = &fact.contribution;
            if fact.source.node != own_node
                && other.matched_rule == own.matched_rule
                && other.provenance.get_host() == own.provenance.get_host()
            {
                let (significance, times_ms) = floods.entry(fact.source.node).or_default();
                if other.time_ms <= own.time_ms {
                    *significance += rule.get_significance(other);
                }
                times_ms.extend(other.provenance.is_flooded().then_some(other.time_ms));
            }
        }
        floods.values().any(|(significance, times_ms)| {
            *significance >= rule.get_share_limit(own).min(1.0)
                && times_ms.iter().any(|time_ms| *time_ms <= own.time_ms)
                && (times_ms.iter())
                    .any(|time_ms| *time_ms >= own.time_ms - MAX_RELEASE_INTERVAL_MS)
        })
    }
}
