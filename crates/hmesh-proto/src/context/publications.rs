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

    /// Returns the date of the pack with [`get_pack_id`]'s result. An unknown pack may be in transit, so it
    /// counts as later than all others.
    pub fn get_pack_date_ms(&self, pack_id: Option<u32>) -> i64 {
        match pack_id.map(|pack_id| self.0.get(&pack_id)) {
            Some(Some(Some(date_ms))) => *date_ms,
            Some(None) => i64::MAX,
            Some(Some(None)) | None => i64::MIN,
        }
    }

    pub fn has_pack(&self, pack_id: u32) -> bool {
        self.0.contains_key(&pack_id)
    }
}

/// Returns the pack that matched `observation`. An entry of release 0.1 names none.
pub fn get_pack_id(observation: Option<&Observation>) -> Option<u32> {
    let observation = observation.filter(|entry| entry.version_1_contribution.is_none())?;
    Some(observation.pack_id)
}

impl Context {
    /// Whether the alert of `verdict` is retroactive. Release 0.2 signed no flag, so there the packs of
    /// the proven entries decide. In doubt it is not, because such an alert may go to no output.
    pub fn is_retroactive(&self, verdict: &CheckedVerdict) -> bool {
        let body = &verdict.body;
        let median_ms = self.unix_ms.saturating_sub(self.clock_error_ms);
        let get_date_ms =
            |observation| self.publications.get_pack_date_ms(get_pack_id(observation));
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
