//! Checks the entries that a rule with `evidence-of` reads. One node signs such an entry, so it counts
//! only beside a proven verdict of the alert that it names, and the event's original entry.

use std::collections::BTreeMap;

use hmesh_correlate::{AlertLink, Observation, Rule};
use hmesh_identity::Uplink;
use hmesh_log::encode_observation;

use crate::CheckedVerdict;
use crate::proof::ProvenFact;

/// The [`crate::alert::Alert::unverified_reason`] of a verdict that needs an unconfirmed entry.
pub const UNCONFIRMED_REASON: &str =
    "no verified alert is known to have the evidence that it follows";

impl ProvenFact {
    /// Returns the id of the alert whose evidence the entry claims to be.
    pub fn get_followed_id(&self) -> Option<[u8; 16]> {
        let link = self.observation.as_ref()?.get_alert_link()?;
        hex::FromHex::from_hex(link.alert_id).ok()
    }

    /// Returns the entry's event as evidence of the alert `alert_id` of `rule`, which also has the source `other_node`.
    pub fn to_alert_evidence(
        &self,
        (rule, alert_id): (&Rule, &str),
        other_node: &str,
    ) -> Option<Observation> {
        let link = AlertLink {
            alert_id,
            node: &self.origin.name,
            site: &self.origin.site_name,
            is_satellite: self.origin.uplink == Uplink::Satellite,
            other_node,
        };
        self.observation.as_ref()?.to_alert_evidence(rule, link)
    }
}

impl CheckedVerdict {
    /// Whether signed evidence proves the whole score, given the rule.
    pub fn is_proven(&self) -> bool {
        self.is_complete && self.is_confirmed && !self.has_revoked_evidence
    }

    pub(crate) fn is_unconfirmed(&self, proven: &ProvenFact) -> bool {
        self.body.rule.is_alert_evidence(&proven.fact.contribution)
            && !self.confirmed_sources.contains(&proven.fact.source)
    }

    /// Iterates over the evidence of other alerts that [`Self::confirm_evidence`] has not confirmed.
    pub fn iter_unconfirmed(&self) -> impl Iterator<Item = &ProvenFact> {
        (self.facts.iter().chain(&self.other_facts)).filter(|proven| self.is_unconfirmed(proven))
    }

    pub(crate) fn update_confirmation(&mut self) {
        let is_counted = |proven: &&ProvenFact| !self.is_unconfirmed(proven);
        self.is_confirmed = self.facts.iter().all(|proven| is_counted(&proven))
            || (self.body).is_supported_by(self.facts.iter().filter(is_counted));
    }

    /// Confirms the entries that repeat an event of `followed`, if that is proven. The caller must know
    /// the rule of `followed`. Returns whether it has confirmed any.
    pub fn confirm_evidence(&mut self, followed: &CheckedVerdict) -> bool {
        let followed_id = followed.body.get_episode().get_id();
        let alert = (&*followed.body.rule, &*hex::encode(followed_id));
        let mut originals = BTreeMap::<_, Vec<&ProvenFact>>::new();
        for proven in followed.facts.iter().chain(&followed.other_facts) {
            if let Some(observation) = &proven.observation {
                let event = (observation.time_ms, observation.fingerprint);
                originals.entry(event).or_default().push(proven);
            }
        }
        let find_original = |proven: &ProvenFact| {
            let claimed = (proven.observation.as_ref())
                .filter(|_| proven.get_followed_id() == Some(followed_id))?;
            let (other_node, entry) = (
                claimed.get_alert_link()?.other_node,
                encode_observation(claimed),
            );
            let copies = originals.get(&(claimed.time_ms, claimed.fingerprint))?;
            let equal_copies = copies.iter().filter(|copy| {
                (copy.to_alert_evidence(alert, other_node))
                    .is_some_and(|evidence| encode_observation(&evidence) == entry)
            });
            let is_valid = equal_copies
                .map(|copy| !followed.is_unconfirmed(copy))
                .max()?;
            Some((proven.fact.source, is_valid))
        };
        let mut matches = Vec::from_iter(self.iter_unconfirmed().filter_map(find_original));
        self.follows_revoked_evidence |= !matches.is_empty()
            && (followed.has_revoked_evidence || followed.follows_revoked_evidence);
        matches.retain(|(_, is_valid)| *is_valid && followed.is_proven());
        (self.confirmed_sources).extend(matches.iter().map(|(source, _)| source));
        if !matches.is_empty() {
            self.update_confirmation();
        }
        !matches.is_empty()
    }
}
