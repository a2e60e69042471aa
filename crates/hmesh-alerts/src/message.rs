//! What outputs send.

use hmesh_verdict::alert::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::StoredAlert;

/// The kinds of messages that an output may include. Each has its own queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageKind {
    /// Alerts, with their withdrawals, marks and reopenings.
    Alerts,
    /// Conditions that one source has met.
    Findings,
    /// Analysts' actions.
    IncidentUpdates,
    /// The start and the end of a site's silence, or of one of its problems.
    FleetProblems,
    /// Failed authentication, commands, and analysts' lookups.
    Audit,
}

/// What a [`Report`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReportType {
    /// See [`MessageKind::IncidentUpdates`].
    IncidentUpdate,
    /// See [`MessageKind::FleetProblems`].
    FleetProblem,
    /// See [`MessageKind::Audit`].
    Audit,
}

/// A message that is no alert or finding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// What it is about.
    pub r#type: ReportType,
    /// Its message key.
    pub id: String,
    /// One line for people.
    pub title: String,
    /// One of [`crate::LEVELS`].
    pub level: String,
    /// When it happened.
    pub time: Timestamp,
    /// The fields of its type.
    #[serde(flatten)]
    pub details: Map<String, Value>,
}

/// One message to a receiver. Its JSON is that of its content.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Message {
    /// An alert or a finding.
    Alert(Box<StoredAlert>),
    /// Anything else.
    Report(Report),
}

impl From<StoredAlert> for Message {
    fn from(stored: StoredAlert) -> Self {
        Self::Alert(Box::new(stored))
    }
}

impl Message {
    /// Returns the alert or finding.
    pub fn as_alert(&self) -> Option<&StoredAlert> {
        match self {
            Self::Alert(stored) => Some(stored),
            Self::Report(_) => None,
        }
    }

    /// Returns the key by which a receiver recognizes a repeat. It is the same on every server.
    pub fn format_key(&self) -> String {
        match self {
            Self::Alert(stored) => stored.format_message_key(),
            Self::Report(report) => report.id.clone(),
        }
    }

    /// Returns its level.
    pub fn get_level(&self) -> &str {
        match self {
            Self::Alert(stored) => &stored.alert.level,
            Self::Report(report) => &report.level,
        }
    }

    /// Returns when this server stored the alert, or else the time of the report.
    pub fn get_time(&self) -> Timestamp {
        match self {
            Self::Alert(stored) => stored.received_at,
            Self::Report(report) => report.time,
        }
    }

    /// Returns the fragment of the page's address that shows its subject.
    pub fn format_route(&self) -> String {
        match self {
            Self::Alert(stored) if stored.alert.finding => {
                format!("findings?id={}", stored.alert.id)
            }
            Self::Alert(stored) => format!("incidents/{}", stored.alert.id),
            Self::Report(report) => match report.details.get("alert_id").and_then(Value::as_str) {
                Some(alert_id) => format!("incidents/{alert_id}"),
                None => "fleet".to_owned(),
            },
        }
    }
}
