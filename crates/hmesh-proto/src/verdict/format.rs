//! The signed verdict, which any holder of the fleet's CA certificate can check by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{Episode, Fact, Key, Rule, RuleSet, Source, Witness};
use hmesh_identity::{
    Certificate, Credentials, Identity, Role, Signature, SignedMessage, SiteId, TrustRoot,
};
use serde::{Deserialize, Serialize};

use crate::alert::{Alert, Timestamp};
use crate::encoding::{decode, decode_versioned, encode, encode_versioned};
use crate::log::{Proof, ProvenFact, is_valid_time};
use crate::trust::Trust;

/// Why a verdict is false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerdictError {
    /// The bytes are no verdict of a supported version.
    #[error("malformed verdict")]
    Malformed,
    /// The decider is no node of this fleet, or did not sign these bytes.
    #[error("the decider's certificate or signature is invalid")]
    FalseSignature,
    /// An entry is not in the signed log that it cites.
    #[error("the proof of a contribution is invalid")]
    FalseProof,
    /// The proven contributions do not make the claimed episode and score.
    #[error("the proven contributions do not support the verdict")]
    Unsupported,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct VerdictBody {
    pub rule: Rule,
    pub key: Key,
    pub time_ms: i64,
    pub score: f64,
    pub detected_ms: i64,
    /// The size of the witness. If it exceeds the facts in `proof`, those are a sample, and the
    /// rest can be fetched from `sites`, between `oldest_ms` and `time_ms`.
    pub fact_count: u64,
    pub oldest_ms: i64,
    pub sites: BTreeSet<SiteId>,
    pub proof: Proof,
    /// The decider's [`crate::AlertEvidence::late_by_seconds`] of each fact in `proof`.
    pub delays_seconds: Vec<Option<u32>>,
}

impl VerdictBody {
    fn encode_for_signing(&self) -> Vec<u8> {
        encode(&("hmesh verdict 1", self))
    }

    /// Returns the encoded, signed verdict.
    pub fn sign(self, credentials: &Credentials) -> Vec<u8> {
        let signature = credentials.sign(&self.encode_for_signing());
        encode_versioned(&Verdict {
            body: self,
            certificate: credentials.identity().certificate.clone(),
            signature,
        })
    }

    pub fn get_episode(&self) -> Episode {
        self.rule.get_episode(&self.key, self.time_ms)
    }

    /// Whether `facts` prove the episode and the score.
    pub fn is_supported_by(&self, facts: &[Fact]) -> bool {
        self.rule
            .evaluate_at(&self.key, self.time_ms, facts)
            .is_some_and(|score| score >= self.score)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Verdict {
    pub body: VerdictBody,
    certificate: Certificate,
    signature: Signature,
}

/// A verdict whose signatures are valid.
pub struct CheckedVerdict {
    pub body: VerdictBody,
    pub decider: Arc<Identity>,
    pub facts: Vec<ProvenFact>,
    /// Whether signed facts prove the whole score.
    pub is_complete: bool,
    pub has_revoked_evidence: bool,
}

impl Verdict {
    pub fn decode(bytes: &[u8]) -> Option<Verdict> {
        decode_versioned(bytes).filter(|verdict: &Verdict| is_valid_time(verdict.body.time_ms))
    }

    pub fn check(bytes: &[u8], trust: &mut Trust) -> Result<CheckedVerdict, VerdictError> {
        let Verdict {
            body,
            certificate,
            signature,
        } = Verdict::decode(bytes).ok_or(VerdictError::Malformed)?;
        let decider = trust
            .verify_certificate(&certificate)
            .filter(|decider| decider.role == Role::Node)
            .ok_or(VerdictError::FalseSignature)?;
        let build_message = || SignedMessage {
            key: decider.public_key,
            message: body.encode_for_signing(),
            signature,
        };
        let Some(facts) = body.proof.verify_in_batch(trust, vec![build_message()]) else {
            return Err(if build_message().verify() {
                VerdictError::FalseProof
            } else {
                VerdictError::FalseSignature
            });
        };
        let plain_facts: Vec<Fact> = facts.iter().map(|proven| proven.fact.clone()).collect();
        let is_complete = body.is_supported_by(&plain_facts);
        let times_ms = body
            .time_ms
            .saturating_sub(body.rule.horizon_ms())
            .max(body.oldest_ms)..=body.time_ms;
        let is_sample = body.fact_count > facts.len() as u64
            && plain_facts
                .iter()
                .any(|fact| fact.source.node != plain_facts[0].source.node)
            && (plain_facts.iter().map(|fact| &fact.contribution)).all(|contribution| {
                contribution.key == body.key && times_ms.contains(&contribution.time_ms)
            });
        let is_plausible = body.score.is_finite()
            && body.score >= body.rule.threshold()
            && body.key.rule == body.rule.id();
        if !(is_plausible && (is_complete || is_sample)) {
            return Err(VerdictError::Unsupported);
        }
        let has_revoked_evidence = facts.iter().any(|proven| proven.is_revoked);
        Ok(CheckedVerdict {
            body,
            decider,
            facts,
            is_complete,
            has_revoked_evidence,
        })
    }
}

impl CheckedVerdict {
    /// Extends a sample. One copy of each contribution is kept, so that copies which the decider
    /// had not received cannot undo the two-source test.
    pub fn add_facts(&mut self, facts: Vec<ProvenFact>) {
        let body = &self.body;
        let times_ms = body.time_ms.saturating_sub(body.rule.horizon_ms()) + 1..=body.time_ms;
        let mut known = BTreeSet::new();
        self.facts.extend(facts);
        self.facts.retain(|proven| {
            let contribution = &proven.fact.contribution;
            contribution.key == body.key
                && times_ms.contains(&contribution.time_ms)
                && known.insert(contribution.clone())
        });
        let facts: Vec<Fact> = self
            .facts
            .iter()
            .map(|proven| proven.fact.clone())
            .collect();
        self.is_complete = body.is_supported_by(&facts);
    }

    pub fn build_alert(&self, is_rule_known: bool) -> Alert {
        let body = &self.body;
        let mut facts: Vec<&ProvenFact> = self.facts.iter().collect();
        facts.retain(|proven| proven.fact.contribution.key == body.key);
        // This is the order of `Alert::evidence`.
        facts.sort_by_key(|proven| proven.fact.contribution.time_ms);
        let witness = Witness {
            time_ms: body.time_ms,
            score: body.score,
            facts: facts.iter().map(|proven| proven.fact.clone()).collect(),
        };
        let get_names = |source: &Source| {
            let proven = self
                .facts
                .iter()
                .find(|proven| proven.fact.source == *source);
            proven
                .map(|proven| (proven.origin.name.clone(), proven.origin.site_name.clone()))
                .unwrap_or_default()
        };
        let unverified_reason = [
            (!is_rule_known, "the rule is in no rule pack known here"),
            (
                self.has_revoked_evidence,
                "some evidence comes from a revoked key",
            ),
            (
                !self.is_complete,
                "the verdict proves only a sample of its evidence",
            ),
        ]
        .into_iter()
        .find_map(|(applies, reason)| applies.then(|| reason.to_owned()));
        let mut alert = Alert {
            detected_at: Timestamp(body.detected_ms),
            detected_by: self.decider.name.clone(),
            detected_in: self.decider.site_name.clone(),
            evidence_count: body.fact_count.max(witness.facts.len() as u64),
            verified: unverified_reason.is_none(),
            unverified_reason,
            ..Alert::from_witness(&body.rule, &body.key, &witness, &get_names)
        };
        let positions = body.proof.iter_event_times().map(|(position, _)| position);
        let delays: BTreeMap<_, _> = positions.zip(&body.delays_seconds).collect();
        for (item, proven) in alert.evidence.iter_mut().zip(facts) {
            item.verified = !proven.is_revoked;
            item.late_by_seconds = delays
                .get(&proven.fact.source.into())
                .and_then(|delay| **delay);
        }
        alert
    }
}

/// Checks an exported proof offline and returns its alert. The proof is a verdict, followed by the
/// proof of the remaining evidence if the verdict carries a sample. With `rules`, the alert is verified
/// only if its rule is one of them; without, the rule inside the proof is taken as given.
pub fn verify_proof(
    root: &TrustRoot,
    proof: &[u8],
    rules: Option<&RuleSet>,
) -> Result<Alert, VerdictError> {
    let (_, remainder) =
        postcard::take_from_bytes::<(u8, Verdict)>(proof).map_err(|_| VerdictError::Malformed)?;
    let mut trust = Trust::new(root.clone());
    let mut verdict = Verdict::check(&proof[..proof.len() - remainder.len()], &mut trust)?;
    if !remainder.is_empty() {
        let pages: Proof = decode(remainder).ok_or(VerdictError::Malformed)?;
        verdict.add_facts(pages.verify(&mut trust).ok_or(VerdictError::FalseProof)?);
    }
    let digest = verdict.body.rule.get_digest();
    Ok(verdict.build_alert(
        rules.is_none_or(|rules| rules.rules().iter().any(|rule| rule.get_digest() == digest)),
    ))
}
