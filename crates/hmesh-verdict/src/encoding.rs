//! The bytes of a verdict, in every version.
//!
//! From version 2 on, a verdict starts with its version and a [`VerdictHeader`], so that a release
//! can store, order and expire verdicts that it cannot read. Version 3 is version 2 with a
//! length-prefixed block of [`Attributes`] before the certificate. A verdict that needs none has
//! version 2, which release 0.2 can read.
//!
//! A finding is a verdict of version 3 and kind 1. Its header has the lowest level and the complement of
//! its rule's id. So no reader of headers, in any release, takes it for the episode's alert, and findings
//! have queues and rates of their own.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::{Episode, Key, Rule, RuleId};
use hmesh_identity::{Certificate, Credentials, Signature, SiteId};
use hmesh_log::encoding::{encode, encode_into, take_value};
use hmesh_log::is_valid_time;
use hmesh_rules::CorrelationV1;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::VerdictError;
use super::signed_rule::{
    DecodedRule, RuleDigest, compute_version_1_digest, decode_rule, encode_rule,
};
use crate::proof::Proof;

/// The newest version that this release reads.
const VERSION: u8 = 3;
const ALERT_KIND: u8 = 0;
const FINDING_KIND: u8 = 1;
/// Sigma's levels, in the order of [`VerdictHeader::level`].
const LEVELS: [&str; 5] = ["informational", "low", "medium", "high", "critical"];

/// Returns the [`VerdictHeader::level`] of a Sigma level.
pub fn encode_level(level: &str) -> u8 {
    let index = LEVELS.iter().position(|known| *known == level);
    index.unwrap_or(LEVELS.len() / 2) as u8
}

/// Converts between the key of a finding and the key in its header.
pub fn toggle_finding_key(key: &mut Key) {
    key.rule = RuleId(!key.rule.0);
}

/// What every release can read of a verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VerdictHeader {
    /// The event time at which the condition held.
    #[serde(with = "postcard::fixint::le")]
    pub time_ms: i64,
    /// From 0 for `informational` to 4 for `critical`.
    pub level: u8,
    /// The rule and entity. For a finding, it is the result of [`toggle_finding_key`].
    pub key: Key,
    /// The rule's timespan.
    pub timespan_ms: i64,
}

impl VerdictHeader {
    /// Decodes the header of a verdict of any version, without checking the verdict.
    pub fn decode(verdict: &[u8]) -> Option<Self> {
        match verdict.split_first()? {
            (1, _) => Verdict::decode(verdict)
                .ok()
                .map(|verdict| verdict.body.build_header()),
            (_, mut input) => Self::take(&mut input),
        }
    }

    fn take(input: &mut &[u8]) -> Option<Self> {
        take_value(input)
            .filter(|header: &Self| is_valid_time(header.time_ms) && header.timespan_ms > 0)
    }

    /// Returns the episode that the verdict claims.
    pub fn into_episode(self) -> Episode {
        Episode {
            key: self.key,
            window: self.time_ms.div_euclid(self.timespan_ms),
            timespan_ms: self.timespan_ms,
        }
    }
}

/// A later release may append fields, which this one ignores.
#[derive(Serialize, Deserialize)]
struct Attributes {
    kind: u8,
    is_retroactive: bool,
}

/// The fields from `score` on, which are the same in every version.
type Remainder = (
    (f64, i64, u64, i64),
    (BTreeSet<SiteId>, Proof, Vec<Option<u32>>),
);

/// Returns the kind of a verdict of version 3, without decoding its rule.
fn read_kind(mut input: &[u8]) -> Option<u8> {
    let (_, _, _, _, attributes): (u8, VerdictHeader, &[u8], Remainder, &[u8]) =
        take_value(&mut input)?;
    attributes.first().copied()
}

/// Returns the parts that an unchecked `verdict` of version 2 or 3 shares with others, in their order: its rule
/// and its certificates.
pub fn list_repeated_strings(verdict: &[u8]) -> Vec<Vec<u8>> {
    let take_strings = |input: &mut &[u8]| {
        let version: u8 = take_value(input).filter(|version| (2..=VERSION).contains(version))?;
        let (_, rule, (_, (_, proof, _))): (VerdictHeader, &[u8], Remainder) = take_value(input)?;
        if version == 3 {
            take_value::<&[u8]>(input)?;
        }
        let origins = proof.certificates.iter().map(Certificate::as_bytes);
        let strings = [rule].into_iter().chain(origins).chain(take_value(input));
        Some(strings.map(<[u8]>::to_vec).collect())
    };
    take_strings(&mut &*verdict).unwrap_or_default()
}

/// Whether `verdict` claims to be a finding.
pub fn is_finding(verdict: &[u8]) -> bool {
    verdict.first() == Some(&VERSION) && read_kind(verdict) == Some(FINDING_KIND)
}

/// Returns the episode of which the unchecked `verdict` is the alert or the finding.
pub fn read_episode(verdict: &[u8]) -> Option<Episode> {
    let mut episode = VerdictHeader::decode(verdict)?.into_episode();
    if is_finding(verdict) {
        toggle_finding_key(&mut episode.key);
    }
    Some(episode)
}

/// Whether only a later release can read `verdict`.
pub fn has_later_version(verdict: &[u8]) -> bool {
    let is_later = match verdict.first() {
        Some(&VERSION) => read_kind(verdict).is_some_and(|kind| kind > FINDING_KIND),
        version => version > Some(&VERSION),
    };
    is_later && VerdictHeader::decode(verdict).is_some()
}

/// Returns the certificate of the decider of the verdict at the start of `proof`, unchecked.
pub fn find_decider_certificate(mut proof: &[u8]) -> Option<Certificate> {
    Some(Verdict::take(&mut proof).ok()?.certificate)
}

/// Returns the digest of the rule of the verdict at the start of `proof`.
pub fn read_rule_digest(mut proof: &[u8]) -> Option<RuleDigest> {
    Some(Verdict::take(&mut proof).ok()?.rule_digest)
}

/// What a decider signs.
#[derive(Clone)]
pub struct VerdictBody {
    /// The rule that the witness meets.
    pub rule: Arc<Rule>,
    /// The rule and entity.
    pub key: Key,
    /// The event time at which the condition holds.
    pub time_ms: i64,
    /// The witness's score at `time_ms`.
    pub score: f64,
    /// The decider's wall clock at the decision.
    pub detected_ms: i64,
    /// The size of the witness. If it exceeds the facts in `proof`, those are a sample, and the
    /// rest can be fetched from `sites`, between `oldest_ms` and `time_ms`.
    pub fact_count: u64,
    /// The time of the witness's oldest event.
    pub oldest_ms: i64,
    /// The sites of the witness's events.
    pub sites: BTreeSet<SiteId>,
    /// Proves the witness's entries, or a sample of them.
    pub proof: Proof,
    /// The decider's [`crate::alert::AlertEvidence::late_by_seconds`] of each entry in `proof`.
    pub delays_seconds: Vec<Option<u32>>,
    /// The decider's [`crate::alert::Alert::retroactive`]. Without it, a reader infers that from `proof`.
    pub is_retroactive: Option<bool>,
    /// Whether the witness meets only the condition, and need not have two sources.
    pub is_finding: bool,
}

impl VerdictBody {
    /// Returns the fields that are read without a check.
    pub fn build_header(&self) -> VerdictHeader {
        let mut header = VerdictHeader {
            time_ms: self.time_ms,
            level: encode_level(self.rule.level()),
            key: self.key.clone(),
            timespan_ms: self.rule.timespan_ms(),
        };
        if self.is_finding {
            header.level = 0;
            toggle_finding_key(&mut header.key);
        }
        header
    }

    /// Returns the encoded, signed verdict.
    pub fn sign(self, credentials: &Credentials) -> Vec<u8> {
        append_signature(self.encode_unsigned(), credentials)
    }

    /// Returns the encoding without the decider's certificate and signature.
    pub fn encode_unsigned(&self) -> Vec<u8> {
        let attributes = (self.is_finding || self.is_retroactive.is_some()).then(|| Attributes {
            kind: if self.is_finding {
                FINDING_KIND
            } else {
                ALERT_KIND
            },
            is_retroactive: self.is_retroactive == Some(true),
        });
        let mut bytes = encode(&(
            (
                if attributes.is_some() { VERSION } else { 2 },
                self.build_header(),
                Bytes::new(&encode_rule(&self.rule)),
            ),
            (
                self.score,
                self.detected_ms,
                self.fact_count,
                self.oldest_ms,
            ),
            (&self.sites, &self.proof, &self.delays_seconds),
        ));
        if let Some(attributes) = attributes {
            encode_into(&Bytes::new(&encode(&attributes)), &mut bytes);
        }
        bytes
    }

    fn take_remainder(rule: Arc<Rule>, key: Key, time_ms: i64, input: &mut &[u8]) -> Option<Self> {
        let ((score, detected_ms, fact_count, oldest_ms), (sites, proof, delays_seconds)): Remainder =
            take_value(input)?;
        Some(VerdictBody {
            rule,
            key,
            time_ms,
            score,
            detected_ms,
            fact_count,
            oldest_ms,
            sites,
            proof,
            delays_seconds,
            is_retroactive: None,
            is_finding: false,
        })
    }

    fn take_version_1(input: &mut &[u8]) -> Option<(Self, DecodedRule)> {
        let (definition, key, time_ms): (CorrelationV1, _, _) = take_value(input)?;
        let decoded = DecodedRule {
            digest: compute_version_1_digest(&definition),
            undated_digest: None,
            rule: Rule::from_version_1(definition).ok()?.into(),
        };
        let body = Self::take_remainder(decoded.rule.clone(), key, time_ms, input)?;
        is_valid_time(time_ms).then_some((body, decoded))
    }

    /// Reads version 2, or version 3 if `has_attributes`.
    fn take_with_header(input: &mut &[u8], has_attributes: bool) -> Option<(Self, DecodedRule)> {
        let header = VerdictHeader::take(input)?;
        let decoded = decode_rule(take_value(input)?)?;
        let rule = decoded.rule.clone();
        let mut body = Self::take_remainder(rule, header.key.clone(), header.time_ms, input)?;
        if has_attributes {
            let attributes: Attributes = take_value(&mut take_value::<&[u8]>(input)?)?;
            body.is_retroactive = Some(attributes.is_retroactive);
            body.is_finding = attributes.kind == FINDING_KIND;
        }
        if body.is_finding {
            toggle_finding_key(&mut body.key);
        }
        (body.build_header() == header).then_some((body, decoded))
    }
}

/// Returns the message that a decider signs, given the verdict's bytes up to the certificate.
fn build_signed_message(unsigned: &[u8]) -> Vec<u8> {
    let (version, content) = unsigned.split_first().unwrap_or((&0, &[]));
    [&encode(&format!("hmesh verdict {version}")), content].concat()
}

/// Completes the result of [`VerdictBody::encode_unsigned`].
pub fn append_signature(mut unsigned: Vec<u8>, credentials: &Credentials) -> Vec<u8> {
    let signature = credentials.sign(&build_signed_message(&unsigned));
    encode_into(
        &(&credentials.identity().certificate, signature),
        &mut unsigned,
    );
    unsigned
}

/// A decoded verdict, not yet checked.
pub struct Verdict {
    /// The signed content.
    pub body: VerdictBody,
    /// Identifies the encoding of the rule.
    pub rule_digest: RuleDigest,
    /// See [`DecodedRule::undated_digest`].
    pub(super) undated_rule_digest: Option<RuleDigest>,
    pub(super) signed_message: Vec<u8>,
    pub(super) certificate: Certificate,
    pub(super) signature: Signature,
}

impl Verdict {
    /// Parses `bytes`, and checks no signature.
    pub fn decode(mut bytes: &[u8]) -> Result<Verdict, VerdictError> {
        let verdict = Self::take(&mut bytes)?;
        bytes
            .is_empty()
            .then_some(verdict)
            .ok_or(VerdictError::Malformed)
    }

    /// Whether `body.rule` is only the summary of a large rule.
    pub fn has_rule_summary(&self) -> bool {
        self.undated_rule_digest.is_some()
    }

    /// Makes [`Self::verify`] check the evidence against `rule`, in place of the signed one.
    pub fn replace_rule(&mut self, rule: Arc<Rule>) {
        (self.body.rule, self.undated_rule_digest) = (rule, None);
    }

    /// Replaces the summary with `rule`, which the caller has found by one of its digests.
    pub fn replace_rule_summary(&mut self, rule: Arc<Rule>) -> Result<(), VerdictError> {
        let header = self.body.build_header();
        self.replace_rule(rule);
        (self.body.build_header() == header)
            .then_some(())
            .ok_or(VerdictError::Malformed)
    }

    /// Decodes the verdict at the start of `input`, and advances `input`.
    pub fn take(input: &mut &[u8]) -> Result<Verdict, VerdictError> {
        if has_later_version(input) {
            return Err(VerdictError::LaterVersion);
        }
        let start = *input;
        let body = match input.split_off_first() {
            Some(1) => VerdictBody::take_version_1(input),
            Some(2) => VerdictBody::take_with_header(input, false),
            Some(3) => VerdictBody::take_with_header(input, true),
            _ => None,
        };
        let (body, rule) = body.ok_or(VerdictError::Malformed)?;
        let signed_message = build_signed_message(&start[..start.len() - input.len()]);
        let (certificate, signature) = take_value(input).ok_or(VerdictError::Malformed)?;
        Ok(Verdict {
            body,
            rule_digest: rule.digest,
            undated_rule_digest: rule.undated_digest,
            signed_message,
            certificate,
            signature,
        })
    }
}
