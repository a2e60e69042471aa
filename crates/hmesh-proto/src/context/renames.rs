//! How a pack's detection ids change when it inherits the renames that its server had missed.

use std::collections::BTreeMap;

use hmesh_correlate::{Observation, RuleSet, hash_name};
use hmesh_rules::Correlation;
use serde::{Deserialize, Serialize};

/// Translates the observations of one version of a pack into those of its final version.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct DetectionRenames {
    pack_id: u32,
    /// The new id by the former one.
    detection_ids: BTreeMap<u32, u32>,
}

fn lists_rule(correlation: &Correlation, original_name: &str) -> bool {
    correlation.rules.iter().any(|listed| match &listed.nested {
        Some(nested) => lists_rule(nested, original_name),
        None => listed.original_name == original_name,
    })
}

impl DetectionRenames {
    /// Compares two versions of one pack. Returns `None` if there is nothing to translate.
    pub fn compute(former: &RuleSet, rules: &RuleSet) -> Option<Self> {
        // The former id may now be another rule's, and no correlation may count an event under both.
        let are_listed_together = |names: [&String; 2]| {
            (rules.rules().iter())
                .any(|rule| names.iter().all(|name| lists_rule(rule.definition(), name)))
        };
        let names = (former.pack().detection_original_names().iter())
            .zip(rules.pack().detection_original_names())
            .filter(|&(old, new)| old != new && !are_listed_together([old, new]));
        let detection_ids =
            BTreeMap::from_iter(names.map(|(old, new)| (hash_name(old), hash_name(new))));
        (!detection_ids.is_empty()).then(|| Self {
            pack_id: rules.pack_id(),
            detection_ids,
        })
    }

    /// Returns what the final version records of the same event, if its detection ids differ.
    pub fn translate_observation(&self, observation: &Observation) -> Option<Observation> {
        let mut translated = observation.clone();
        translated.pack_id = self.pack_id;
        for id in &mut translated.detections {
            *id = *self.detection_ids.get(id).unwrap_or(id);
        }
        translated.detections.sort_unstable();
        translated.detections.dedup();
        (translated.detections != observation.detections).then_some(translated)
    }
}
