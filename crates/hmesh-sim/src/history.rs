//! What clients observed in a run, and which faults were active. The checks read only this.

use hmesh_proto::{Alert, Position};

use crate::timeline::Timeline;
use crate::{Event, HostIndex};

/// One request that reached a process.
pub struct Submission {
    pub host: HostIndex,
    pub events: Vec<Event>,
    pub sent_ms: i64,
    pub acknowledged_ms: Option<i64>,
}

/// An alert that a node or the console began to serve.
pub struct ServedAlert {
    pub host: HostIndex,
    pub time_ms: i64,
    pub position: Position,
    pub alert: Alert,
}

/// The answer to `Action::QueryScore`.
pub struct ScoreReply {
    pub host: HostIndex,
    pub time_ms: i64,
    pub event: Event,
    /// `None` if the node was not ready.
    pub score: Option<f64>,
}

#[derive(Default)]
pub struct History {
    pub submissions: Vec<Submission>,
    /// In order of time.
    pub alerts: Vec<ServedAlert>,
    /// The indexes in `alerts` of those that the console lists at the end.
    pub console_alert_indexes: Vec<usize>,
    pub quarantine_reasons: Vec<String>,
    pub scores: Vec<ScoreReply>,
    pub timeline: Timeline,
    /// The times at which a host's disk was emptied, replaced by an old copy or damaged.
    pub disk_losses: Vec<(i64, HostIndex)>,
    pub end_ms: i64,
    /// A hash of every message and its arrival time.
    pub traffic_digest: u64,
}

impl History {
    pub fn iter_console_alerts(&self) -> impl Iterator<Item = &Alert> {
        self.console_alert_indexes
            .iter()
            .map(|&index| &self.alerts[index].alert)
    }

    pub fn is_disk_lost(&self, host: HostIndex, from_ms: i64, until_ms: i64) -> bool {
        self.disk_losses
            .iter()
            .any(|loss| loss.1 == host && (from_ms..=until_ms).contains(&loss.0))
    }
}
