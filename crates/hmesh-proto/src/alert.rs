//! Alerts: verdicts as users see them.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Unix milliseconds, written as RFC 3339 UTC with milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp(pub i64);

impl std::fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let time = jiff::Timestamp::from_millisecond(self.0).unwrap_or(jiff::Timestamp::UNIX_EPOCH);
        write!(formatter, "{time:.3}")
    }
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let time: jiff::Timestamp = String::deserialize(deserializer)?
            .parse()
            .map_err(serde::de::Error::custom)?;
        Ok(Timestamp(time.as_millisecond()))
    }
}

/// The window that names an episode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// Inclusive.
    pub start: Timestamp,
    /// Exclusive.
    pub end: Timestamp,
}

/// One contribution to an alert.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AlertEvidence {
    /// The node that acknowledged the event.
    pub node: String,
    /// That node's site.
    pub site: String,
    /// The listed rule that the event matched.
    pub rule: String,
    /// The event's time.
    pub time: Timestamp,
    /// The weight before decay.
    pub weight: f64,
    /// With `time`, identifies the original line at `node`.
    pub fingerprint: u32,
}

/// One episode. The alert store adds `sequence` and `received_at`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// The hash of the episode, in hexadecimal.
    pub id: String,
    /// The correlation rule's name.
    pub rule: String,
    /// The rule's title.
    pub title: String,
    /// The rule's level.
    pub level: String,
    /// The rule's tags.
    pub tags: Vec<String>,
    /// The rule's correlation type.
    pub correlation_type: String,
    /// The half-life of a `risk_score` rule.
    pub half_life_ms: Option<i64>,
    /// The canonical `group-by` values, by field.
    pub entity: BTreeMap<String, String>,
    /// The episode's window.
    pub window: Window,
    /// The event time at which the condition held.
    pub event_time: Timestamp,
    /// The decider's clock at the decision.
    pub detected_at: Timestamp,
    /// The decider.
    pub detected_by: String,
    /// The decider's site.
    pub detected_in: String,
    /// A lower bound of the score at `event_time`.
    pub score: f64,
    /// The rule's threshold.
    pub threshold: f64,
    /// The nodes in `evidence`, sorted.
    pub sources: Vec<String>,
    /// Proven contributions, oldest first. A sample if `evidence_count` is larger.
    pub evidence: Vec<AlertEvidence>,
    /// The number of contributions behind `score`.
    pub evidence_count: u64,
    /// Whether signed evidence proves the whole score under a rule that this fleet has used.
    pub verified: bool,
    /// Why `verified` is false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unverified_reason: Option<String>,
}

/// The result of checking a verdict.
#[derive(Clone, Debug, PartialEq)]
#[expect(
    clippy::large_enum_variant,
    reason = "it is boxed in `Output`, and nearly always `Accepted`"
)]
pub enum VerdictOutcome {
    /// The verdict is an alert, verified or not yet.
    Accepted {
        /// The alert.
        alert: Alert,
        /// The self-contained signed verdict, which `verify_proof` checks offline.
        proof: Vec<u8>,
    },
    /// The verdict failed its check. An unverified alert from the same position is withdrawn.
    Quarantined {
        /// The name of the node whose log holds the verdict.
        origin: String,
        /// Why the check failed.
        reason: String,
    },
}

impl VerdictOutcome {
    /// Whether the verdict needs no further check after a restart.
    pub fn is_final(&self) -> bool {
        !matches!(self, VerdictOutcome::Accepted { alert, .. } if !alert.verified)
    }
}
