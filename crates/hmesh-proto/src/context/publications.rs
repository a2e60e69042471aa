//! The dates of the rule packs that observations name.

use std::collections::BTreeMap;

use hmesh_correlate::{Observation, RuleSet};
use hmesh_verdict::CheckedVerdict;

use super::Context;

/// How far a pack's date may be from the clock of the server that accepts it.
pub const MAX_CLOCK_SKEW_MS: i64 = 60_000;

/// The date of each known pack, by id. It is `None` for a pack from before the first publication.
#[derive(Default)]
pub struct Publications(BTreeMap<u32, Option<i64>>);

impl Publications {
    /// Registers a held or configured pack.
    pub fn insert_pack(&mut self, pack_id: u32, published_ms: Option<i64>) {
        self.0.entry(pack_id).or_insert(published_ms);
    }

    /// Registers `rules`, and the packs that it descends from, which this process may never hold.
    pub fn insert_ancestry(&mut self, rules: &RuleSet) {
        self.0
            .extend(rules.pack().get_earlier_packs().iter().copied());
        (self.0).insert(rules.pack_id(), rules.pack().get_published_ms());
    }

    /// Returns the date of the pack that matched `observation`, or `None` if that pack is unknown.
    fn find_pack_date_ms(&self, observation: Option<&Observation>) -> Option<i64> {
        // An entry of release 0.1 names no pack.
        match observation.filter(|entry| entry.version_1_contribution.is_none()) {
            Some(entry) => Some(self.0.get(&entry.pack_id)?.unwrap_or(i64::MIN)),
            None => Some(i64::MIN),
        }
    }

    /// Returns the date of the pack that matched `observation`. A pack can be in transit, void or lost,
    /// and the result is then the entry's own upper bound.
    pub fn get_pack_date_ms(&self, observation: Option<&Observation>) -> i64 {
        (self.find_pack_date_ms(observation))
            .or_else(|| observation.map(Observation::get_max_pack_date_ms))
            .unwrap_or(i64::MIN)
    }
}

impl Context {
    /// Whether the alert of `verdict` is retroactive. Release 0.2 signed no flag, so there the packs of
    /// the proven entries decide. In doubt it is not, because such an alert may go to no output.
    pub fn is_retroactive(&self, verdict: &CheckedVerdict) -> bool {
        let body = &verdict.body;
        let median_ms = self.unix_ms.saturating_sub(self.clock_error_ms);
        let get_date_ms =
            |observation| (self.publications.find_pack_date_ms(observation)).unwrap_or(i64::MAX);
        body.is_retroactive.unwrap_or_else(|| {
            (body.rule.definition().changed_ms).is_some_and(|changed_ms| {
                body.time_ms < changed_ms
                    && changed_ms.saturating_sub(body.detected_ms.max(median_ms))
                        <= MAX_CLOCK_SKEW_MS
                    && (verdict.facts.iter())
                        .all(|proven| get_date_ms(proven.observation.as_deref()) < changed_ms)
            })
        })
    }
}
