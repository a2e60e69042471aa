//! The signed verdict, which any holder of the fleet's CA certificate can check by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{
    Contribution, Episode, Fact, Observation, ObservationOrigin, RuleSet, Source, Witness,
};
use hmesh_identity::{Identity, Role, SignedMessage, SiteId};

use super::signed_rule::{
    RuleDigest, compute_directory_digest, compute_renamed_digest, compute_undated_digest,
    is_former_builtin_rule, list_rule_digests, restore_original_name,
};
use super::{Verdict, VerdictBody, is_finding, take_pack};
use crate::alert::{Alert, Timestamp};
use crate::export::decode_appendix;
use crate::followed::UNCONFIRMED_REASON;
use crate::proof::{Proof, ProvenFact, extract_surplus_facts};
use crate::trust::{NodeKeys, Trust};

/// The [`Alert::unverified_reason`] of a verdict whose rule is unknown.
pub const UNKNOWN_RULE_REASON: &str = "the rule is in no rule pack known here";

/// Why a verdict was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerdictError {
    /// The bytes are no verdict.
    #[error("malformed verdict")]
    Malformed,
    /// The verdict may be true, but only a later release can check it.
    #[error("the verdict has the format of a later release")]
    LaterVersion,
    /// The decider is no node of this fleet, or did not sign these bytes.
    #[error("the decider's certificate or signature is invalid")]
    InvalidSignature,
    /// An entry is not in the signed log that it cites.
    #[error("the proof of a contribution is invalid")]
    InvalidProof,
    /// The proven contributions do not make the claimed episode and score.
    #[error("the proven contributions do not support the verdict")]
    Unsupported,
    /// The verdict is a finding, and the caller accepts only alerts.
    #[error("the verdict is a finding, and no alert")]
    Finding,
}

impl VerdictBody {
    /// Returns the decided episode.
    pub fn get_episode(&self) -> Episode {
        self.rule.get_episode(&self.key, self.time_ms)
    }

    /// Returns the site of the witness, if the verdict names only one.
    pub fn find_single_site(&self) -> Option<SiteId> {
        self.sites
            .first()
            .copied()
            .filter(|_| self.sites.len() == 1)
    }

    /// Returns a fact that stands for `observation` while the rule's listed rules are unknown.
    fn build_placeholder_fact(
        &self,
        observation: &Observation,
        origin: &ObservationOrigin,
    ) -> Fact {
        let contribution = Contribution {
            key: self.key.clone(),
            matched_rule: observation.detections.first().copied().unwrap_or(0),
            time_ms: observation.time_ms,
            fingerprint: observation.fingerprint,
            ..Contribution::default()
        };
        Fact {
            contribution,
            source: origin.source,
        }
    }

    /// Whether `facts` prove the episode and the score.
    pub(crate) fn is_supported_by<'a>(
        &self,
        facts: impl IntoIterator<Item = &'a ProvenFact>,
    ) -> bool {
        let mut keys = NodeKeys::default();
        let facts = Vec::from_iter(facts.into_iter().map(|proven| {
            let mut fact = proven.fact.clone();
            fact.source.node = (keys.assign_alias(&proven.origin)).unwrap_or(fact.source.node);
            fact
        }));
        let finding_rule = self.is_finding.then(|| self.rule.to_finding_rule());
        (finding_rule.as_ref().unwrap_or(&self.rule)).supports_score(
            &self.key,
            self.time_ms,
            &facts,
            self.score,
        )
    }
}

/// A verdict whose signatures are valid.
#[derive(Clone)]
pub struct CheckedVerdict {
    /// The signed content.
    pub body: VerdictBody,
    /// Identifies the encoding of the rule.
    pub rule_digest: RuleDigest,
    /// Whether `body.rule` is only the summary of a large rule, so that `facts` prove no score.
    pub has_rule_summary: bool,
    /// The node that signed the verdict.
    pub decider: Arc<Identity>,
    /// The proven facts of the verdict's key.
    pub facts: Vec<ProvenFact>,
    /// Whether signed facts prove the whole score.
    pub is_complete: bool,
    /// Proven facts of the episode that `facts` does not list.
    pub other_facts: Vec<ProvenFact>,
    /// The evidence of other alerts that [`Self::confirm_evidence`] has confirmed.
    pub(crate) confirmed_sources: BTreeSet<Source>,
    /// Whether the score needs no other such evidence.
    pub is_confirmed: bool,
    /// Whether a followed verdict has a void entry.
    pub follows_revoked_evidence: bool,
    /// Whether a proven entry is void.
    pub has_revoked_evidence: bool,
    /// Whether the key of the decider or of a source has been revoked, even if its entries stay valid.
    has_revoked_key: bool,
}

impl Verdict {
    /// Decodes and verifies the alert in `bytes`. It refuses a finding.
    pub fn check(bytes: &[u8], trust: &mut Trust) -> Result<CheckedVerdict, VerdictError> {
        if is_finding(bytes) {
            return Err(VerdictError::Finding);
        }
        Verdict::decode(bytes)?.verify(trust)
    }

    /// Whether the decider or an origin in the proof has been revoked.
    pub fn cites_revoked_key(&self, trust: &mut Trust) -> bool {
        let mut certificates = self
            .body
            .proof
            .certificates
            .iter()
            .chain([&self.certificate]);
        certificates.any(|certificate| {
            (trust.verify_certificate(certificate)).is_some_and(|signer| trust.is_revoked(&signer))
        })
    }

    /// Checks the signatures, the proof and the witness.
    pub fn verify(self, trust: &mut Trust) -> Result<CheckedVerdict, VerdictError> {
        let has_rule_summary = self.has_rule_summary();
        let Verdict {
            body,
            rule_digest,
            undated_rule_digest: _,
            signed_message,
            certificate,
            signature,
        } = self;
        let decider = trust
            .verify_certificate(&certificate)
            .filter(|decider| decider.role == Role::Node)
            .ok_or(VerdictError::InvalidSignature)?;
        let build_message = || SignedMessage {
            key: decider.public_key,
            message: signed_message.clone(),
            signature,
        };
        let derive = |observation: &Observation, origin: &ObservationOrigin, facts: &mut Vec<_>| {
            match has_rule_summary {
                true => facts.push(body.build_placeholder_fact(observation, origin)),
                false => body.rule.derive_facts(observation, origin, facts),
            }
        };
        let Some(mut facts) = (body.proof).verify_in_batch(trust, derive, vec![build_message()])
        else {
            return Err(if build_message().verify() {
                VerdictError::InvalidProof
            } else {
                VerdictError::InvalidSignature
            });
        };
        facts.retain(|proven| proven.fact.contribution.key == body.key);
        let is_complete = !has_rule_summary && body.is_supported_by(&facts);
        let times_ms = body
            .time_ms
            .saturating_sub(body.rule.horizon_ms())
            .max(body.oldest_ms)..=body.time_ms;
        let is_sample = body.fact_count > facts.len() as u64
            && (facts.iter()).all(|proven| times_ms.contains(&proven.fact.contribution.time_ms));
        let get_signer = |proven: &ProvenFact| (proven.origin.node, proven.origin.public_key);
        let is_plausible = body.score.is_finite()
            && body.score >= body.rule.threshold()
            && (facts.iter()).any(|proven| {
                body.is_finding
                    || body.rule.lists_alert_evidence()
                    || get_signer(proven) != get_signer(&facts[0])
            });
        let fits_rule = body.key.rule == body.rule.id() && (is_complete || is_sample);
        if !(is_plausible && (fits_rule || has_rule_summary)) {
            return Err(VerdictError::Unsupported);
        }
        let has_revoked_evidence = facts.iter().any(|proven| proven.is_revoked);
        let has_revoked_key = (facts.iter().map(|proven| &proven.origin).chain([&decider]))
            .any(|identity| trust.is_revoked(identity));
        let mut verdict = CheckedVerdict {
            other_facts: Vec::new(),
            confirmed_sources: BTreeSet::new(),
            is_confirmed: false,
            follows_revoked_evidence: false,
            body,
            rule_digest,
            has_rule_summary,
            has_revoked_key,
            decider,
            facts,
            is_complete,
            has_revoked_evidence,
        };
        verdict.update_confirmation();
        Ok(verdict)
    }
}

impl CheckedVerdict {
    /// Extends a sample. Copies that the decider had not received must not undo the test by node,
    /// so one copy of each event is tried first. The test by host may need the others.
    /// The episode's facts that it does not use become [`Self::other_facts`].
    pub fn add_facts(&mut self, mut facts: Vec<ProvenFact>) {
        let (body, horizon_ms) = (&self.body, self.body.rule.horizon_ms());
        let window_ms = body.get_episode().get_time_range();
        let episode_ms = window_ms.start.saturating_sub(horizon_ms)..window_ms.end;
        facts.retain(|ProvenFact { fact, .. }| {
            fact.contribution.key == body.key && episode_ms.contains(&fact.contribution.time_ms)
        });
        if self.is_complete {
            return self.other_facts.extend(facts);
        }
        let times_ms = body.time_ms.saturating_sub(horizon_ms) + 1..=body.time_ms;
        self.facts.extend(facts);
        self.other_facts.extend(self.facts.extract_if(.., |proven| {
            !times_ms.contains(&proven.fact.contribution.time_ms)
        }));
        let surplus = extract_surplus_facts(&body.rule, &mut self.facts);
        let mut events = BTreeSet::new();
        let is_copy = |proven: &mut ProvenFact| {
            !events.insert(Contribution {
                provenance: Default::default(),
                ..proven.fact.contribution.clone()
            })
        };
        let copies: Vec<_> = self.facts.extract_if(.., is_copy).collect();
        // The decider may have kept the other side of a pair, or have known no mark.
        let mut additions = [Vec::new(), copies, surplus].into_iter();
        self.is_complete = additions.any(|facts| {
            self.facts.extend(facts);
            body.is_supported_by(&self.facts)
        });
        self.other_facts.extend(additions.flatten());
        self.update_confirmation();
    }

    /// Returns the alert as users see it.
    pub fn build_alert(&self, is_rule_known: bool) -> Alert {
        let body = &self.body;
        let mut facts: Vec<&ProvenFact> = self.facts.iter().collect();
        // This is the order of `Alert::evidence`.
        facts.sort_by_key(|proven| proven.fact.contribution.time_ms);
        let witness = Witness {
            time_ms: body.time_ms,
            score: body.score,
            facts: facts.iter().map(|proven| proven.fact.clone()).collect(),
        };
        let origins: BTreeMap<u64, &Identity> = (self.facts.iter())
            .map(|proven| (proven.fact.source.node, &*proven.origin))
            .collect();
        let get_names = |source: &Source| {
            let origin = origins[&source.node];
            (origin.name.clone(), origin.site_name.clone())
        };
        let unverified_reason = [
            (!is_rule_known || self.has_rule_summary, UNKNOWN_RULE_REASON),
            (
                self.has_revoked_evidence,
                "some evidence comes from a revoked key",
            ),
            (
                !self.is_complete,
                "the verdict proves only a sample of its evidence",
            ),
            (!self.is_confirmed, UNCONFIRMED_REASON),
        ]
        .into_iter()
        .find_map(|(applies, reason)| applies.then(|| reason.to_owned()));
        let signers = (facts.iter()).map(|proven| (&proven.origin.name, proven.origin.public_key));
        let mut alert = Alert {
            sources: (BTreeSet::from_iter(signers).into_iter())
                .map(|(name, _)| name.clone())
                .collect(),
            detected_at: Timestamp(body.detected_ms),
            detected_by: self.decider.name.clone(),
            detected_in: self.decider.site_name.clone(),
            evidence_count: body.fact_count.max(witness.facts.len() as u64),
            revoked: self.has_revoked_key || self.follows_revoked_evidence,
            finding: body.is_finding,
            verified: unverified_reason.is_none(),
            unverified_reason,
            ..Alert::from_witness(&body.rule, &body.key, &witness, &get_names)
        };
        alert.retroactive = body.is_retroactive.unwrap_or(alert.retroactive);
        let positions = body.proof.iter_event_times().map(|(position, _)| position);
        let delays: BTreeMap<_, _> = positions.zip(&body.delays_seconds).collect();
        let links = Vec::from_iter(facts.iter().map(|proven| {
            let is_linked = body.rule.is_alert_evidence(&proven.fact.contribution);
            proven
                .observation
                .as_ref()
                .filter(|_| is_linked)?
                .get_alert_link()
        }));
        for (item, proven) in alert.evidence.iter_mut().zip(&facts) {
            if let Some(observation) = &proven.observation {
                item.describe_observation(&body.rule, observation);
            }
            item.verified = !proven.is_revoked && !self.is_unconfirmed(proven);
            item.late_by_seconds = delays
                .get(&proven.fact.source.into())
                .and_then(|delay| **delay);
        }
        alert.resolve_sources(&links).group_evidence()
    }
}

/// Checks an [exported proof](crate::build_export) offline and returns its alert. With `rules`, the alert is
/// verified only if its rule and the followed ones are among them; without, those in the proof are taken as given.
pub fn verify_proof(
    mut trust: Trust,
    mut proof: &[u8],
    rules: Option<&RuleSet>,
) -> Result<Alert, VerdictError> {
    take_pack(&mut proof)?;
    let verdict = Verdict::take(&mut proof)?;
    let (pages, parts) = decode_appendix(proof).ok_or(VerdictError::Malformed)?;
    let mut followed = Vec::new();
    for part in parts {
        let verdict = Verdict::decode(&part.verdict)?;
        let (verdict, is_rule_known) =
            verify_part(&mut trust, (verdict, &part.pages), &followed, rules)?;
        followed.extend((is_rule_known && !verdict.body.is_finding).then_some(verdict));
    }
    let (verdict, is_rule_known) = verify_part(&mut trust, (verdict, &pages), &followed, rules)?;
    Ok(verdict.build_alert(is_rule_known))
}

/// Returns `verdict` with what `pages` and `followed` prove, and whether its rule is known.
fn verify_part(
    trust: &mut Trust,
    (mut verdict, pages): (Verdict, &Proof),
    followed: &[CheckedVerdict],
    rules: Option<&RuleSet>,
) -> Result<(CheckedVerdict, bool), VerdictError> {
    let undated_digest =
        (verdict.undated_rule_digest).unwrap_or_else(|| compute_undated_digest(&verdict.body.rule));
    let directory_digest = (rules.filter(|_| !verdict.has_rule_summary()))
        .map(|rules| compute_directory_digest(&verdict.body.rule, rules));
    let renamed_digest = (rules.filter(|_| !verdict.has_rule_summary()))
        .map(|rules| compute_renamed_digest(&verdict.body.rule, rules));
    let renamed_rule = (rules.filter(|_| verdict.has_rule_summary()))
        .and_then(|rules| restore_original_name(&verdict.body.rule, rules));
    let mut candidates = (rules.iter().flat_map(|rules| rules.rules())).chain(&renamed_rule);
    let listed_rule = candidates.find(|rule| {
        [Some(undated_digest), directory_digest, renamed_digest]
            .contains(&Some(compute_undated_digest(rule)))
            || list_rule_digests(rule).any(|digest| digest == verdict.rule_digest)
    });
    if let Some(rule) = listed_rule.filter(|_| verdict.has_rule_summary()) {
        verdict.replace_rule_summary(rule.clone())?;
    }
    let mut verdict = verdict.verify(trust)?;
    if !pages.chunks.is_empty() && !verdict.has_rule_summary {
        let mut facts =
            (pages.verify(trust, &verdict.body.rule)).ok_or(VerdictError::InvalidProof)?;
        facts.retain(|proven| !proven.is_revoked);
        verdict.has_revoked_key |= facts.iter().any(|proven| trust.is_revoked(&proven.origin));
        verdict.add_facts(facts);
    }
    for other in followed {
        verdict.confirm_evidence(other);
    }
    let is_rule_known = listed_rule.is_some()
        || is_former_builtin_rule(&verdict.rule_digest)
        || rules.is_none_or(|rules| rules.pack().has_initial_digest(verdict.rule_digest));
    Ok((verdict, is_rule_known))
}
