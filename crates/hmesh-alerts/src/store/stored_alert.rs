//! An alert with what a store adds to it.

use std::collections::BTreeSet;
use std::ops::Not;

use hmesh_verdict::alert::{Alert, Timestamp};
use serde::{Deserialize, Serialize};

/// An alert or a finding as the API serves it, and as outputs send it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredAlert {
    /// The alert's number in this store, from 1. Findings have numbers of their own.
    pub sequence: i64,
    /// The episode and its evidence.
    #[serde(flatten)]
    pub alert: Alert,
    /// When this server first held the alert durably.
    pub received_at: Timestamp,
    /// The `detected_at` of the episode's earliest verified verdict, if that precedes this verdict's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_detected_at: Option<Timestamp>,
    /// Whether the alert's verdict failed its check after it was listed as unverified.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub withdrawn: bool,
    /// Whether one node has turned out to have acknowledged all of the evidence.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub single_source: bool,
    /// Whether further evidence has cleared `single_source`.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub single_source_cleared: bool,
    /// Whether this is a finding whose episode has an alert in the same store.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub superseded: bool,
    /// Set only in an output's message that the alert's incident is open again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reopened: Option<Reopening>,
}

/// Why an incident is open although a user has closed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reopening {
    /// The incident's `reopen_reason`.
    pub reason: String,
    /// The time of the close.
    pub closed_at: Timestamp,
}

impl StoredAlert {
    /// Returns a listed alert without marks.
    pub fn new(sequence: i64, alert: Alert, received_at: Timestamp) -> Self {
        Self {
            sequence,
            alert,
            received_at,
            first_detected_at: None,
            withdrawn: false,
            single_source: false,
            single_source_cleared: false,
            superseded: false,
            reopened: None,
        }
    }

    /// Returns when the episode was first decided.
    pub fn get_first_decision(&self) -> Timestamp {
        self.first_detected_at.unwrap_or(self.alert.detected_at)
    }

    /// Returns the sites that supplied evidence, sorted.
    pub fn list_sites(&self) -> Vec<String> {
        let sites: BTreeSet<_> = self.alert.evidence.iter().map(|item| &item.site).collect();
        sites.into_iter().cloned().collect()
    }

    /// Returns the key by which a receiver recognizes a repeated message. It starts with the alert's id,
    /// and is the same on every console. An episode can have several unverified alerts and withdrawals
    /// before its verified alert, and none is a repeat of another.
    pub fn format_message_key(&self) -> String {
        let (id, detected_at_ms) = (&self.alert.id, self.alert.detected_at.0);
        match &self.reopened {
            Some(reopening) => format!("{id}-reopened-{}", reopening.closed_at.0),
            None if self.alert.finding => format!("{id}-finding"),
            None if self.withdrawn => format!("{id}-withdrawn-{detected_at_ms}"),
            None if self.single_source_cleared => self.format_cleared_key(),
            None if self.single_source => self.format_single_source_key(),
            None if self.alert.verified => id.clone(),
            None => self.format_unverified_key(),
        }
    }

    pub(super) fn format_unverified_key(&self) -> String {
        format!("{}-unverified-{}", self.alert.id, self.alert.detected_at.0)
    }

    pub(super) fn format_cleared_key(&self) -> String {
        format!("{}-single-source-cleared", self.alert.id)
    }

    pub(super) fn format_single_source_key(&self) -> String {
        format!("{}-single-source", self.alert.id)
    }
}
