//! Incidents: the alerts of one entity whose windows overlap or touch, of any rule.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_proto::{Timestamp, Window};
use serde::{Deserialize, Serialize};

use crate::StoredAlert;

/// Sigma's levels in ascending order.
pub const LEVELS: [&str; 5] = ["informational", "low", "medium", "high", "critical"];

/// The most values in each of an incident's lists. A scanner reaches every node.
const MAX_LIST_LENGTH: usize = 128;

/// Returns the index of `level` in [`LEVELS`].
pub fn get_level_rank(level: &str) -> Option<usize> {
    LEVELS.iter().position(|known| *known == level)
}

/// The triage state of an incident, ordered from the most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IncidentState {
    /// Nobody is working on it.
    Open,
    /// An analyst is working on it. New alerts leave it in this state.
    Acknowledged,
    /// Resolved. A new alert opens it again.
    Closed,
}

impl IncidentState {
    /// Returns the name that the API uses.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Acknowledged => "acknowledged",
            Self::Closed => "closed",
        }
    }
}

/// A summary of related alerts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Incident {
    /// The sequence of its first alert.
    pub id: i64,
    /// The sequence of its last alert.
    pub last_sequence: i64,
    /// The triage state.
    pub state: IncidentState,
    /// The `group-by` fields and their values.
    pub entity: BTreeMap<String, String>,
    /// The highest level among its alerts.
    pub level: String,
    /// The title of a rule with that level.
    pub title: String,
    /// The number of alerts.
    pub alert_count: u64,
    /// The union of the alerts' windows.
    pub window: Window,
    /// The earliest `event_time`.
    pub first_event_time: Timestamp,
    /// The latest `event_time`.
    pub last_event_time: Timestamp,
    /// The latest `received_at`.
    pub received_at: Timestamp,
    /// The names of the correlation rules.
    pub rules: BTreeSet<String>,
    /// The rules' tags.
    pub tags: BTreeSet<String>,
    /// The sites that supplied evidence.
    pub sites: BTreeSet<String>,
    /// The nodes that supplied evidence.
    pub sources: BTreeSet<String>,
}

impl Incident {
    /// Returns an open incident that holds `alert` alone.
    pub(crate) fn from_alert(stored: &StoredAlert) -> Self {
        let alert = &stored.alert;
        let collect_list =
            |values: &[String]| values.iter().take(MAX_LIST_LENGTH).cloned().collect();
        Self {
            id: stored.sequence,
            last_sequence: stored.sequence,
            state: IncidentState::Open,
            entity: alert.entity.clone(),
            level: alert.level.clone(),
            title: alert.title.clone(),
            alert_count: 1,
            window: alert.window,
            first_event_time: alert.event_time,
            last_event_time: alert.event_time,
            received_at: stored.received_at,
            rules: BTreeSet::from([alert.rule.clone()]),
            tags: collect_list(&alert.tags),
            sites: collect_list(&stored.list_sites()),
            sources: collect_list(&alert.sources),
        }
    }

    /// Adds the alerts of `other`, which has the same entity.
    pub(crate) fn merge(&mut self, other: Self) {
        self.id = self.id.min(other.id);
        self.last_sequence = self.last_sequence.max(other.last_sequence);
        if get_level_rank(&other.level) >= get_level_rank(&self.level) {
            self.level = other.level;
            self.title = other.title;
        }
        self.alert_count += other.alert_count;
        self.window.start = self.window.start.min(other.window.start);
        self.window.end = self.window.end.max(other.window.end);
        self.first_event_time = self.first_event_time.min(other.first_event_time);
        self.last_event_time = self.last_event_time.max(other.last_event_time);
        self.received_at = self.received_at.max(other.received_at);
        for (list, mut merged) in [
            (&mut self.rules, other.rules),
            (&mut self.tags, other.tags),
            (&mut self.sites, other.sites),
            (&mut self.sources, other.sources),
        ] {
            while merged.len() < MAX_LIST_LENGTH
                && let Some(value) = list.pop_first()
            {
                merged.insert(value);
            }
            *list = merged;
        }
    }
}
