//! What clients observed in a run, and which faults were active. The checks read only this.

use std::collections::BTreeMap;

use hmesh_proto::{Alert, Position};

use crate::timeline::Timeline;
use crate::{Event, HostIndex, Revocation};

/// One request that reached a process.
pub struct Submission {
    pub host: HostIndex,
    pub events: Vec<Event>,
    pub sent_ms: i64,
    /// Whether the node matched the events under the published pack.
    pub has_second_pack: bool,
    pub acknowledged_ms: Option<i64>,
    /// Whether the node refused it because the archives of its site are full.
    pub is_site_full: bool,
}

/// An alert that a node or the console began to serve.
pub struct ServedAlert {
    pub host: HostIndex,
    pub time_ms: i64,
    pub position: Position,
    pub alert: Alert,
}

/// A verdict that a host refused.
#[derive(Debug)]
pub struct Quarantine {
    pub host: HostIndex,
    pub origin: String,
    pub reason: String,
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
    pub quarantines: Vec<Quarantine>,
    pub scores: Vec<ScoreReply>,
    pub timeline: Timeline,
    /// The times at which a host's disk was emptied, replaced by an old copy or damaged.
    pub disk_losses: Vec<(i64, HostIndex)>,
    /// The times at which a byte of a host's log segments was inverted.
    pub corruptions: Vec<(i64, HostIndex)>,
    /// The issue time of the second rule pack.
    pub published_ms: Option<i64>,
    /// The revocation, and when it was submitted.
    pub revocation: Option<(i64, Revocation)>,
    /// For each invariant of `Mesh` that was broken, the first time and host.
    pub broken_invariants: BTreeMap<&'static str, (i64, HostIndex)>,
    pub end_ms: i64,
    /// A hash of every message and its arrival time.
    pub traffic_hash: u64,
}

impl History {
    pub fn iter_console_alerts(&self) -> impl Iterator<Item = &Alert> {
        self.console_alert_indexes
            .iter()
            .map(|&index| &self.alerts[index].alert)
    }

    /// Whether the revocation may void what `host` signed at `time_ms`.
    pub fn is_void(&self, host: HostIndex, time_ms: i64) -> bool {
        self.revocation.is_some_and(|(revoked_ms, revocation)| {
            revocation.node == host && (revocation.is_history_void || time_ms >= revoked_ms)
        })
    }

    pub fn is_disk_lost(&self, host: HostIndex, from_ms: i64, until_ms: i64) -> bool {
        self.is_void(host, until_ms)
            || self
                .disk_losses
                .iter()
                .any(|loss| loss.1 == host && (from_ms..=until_ms).contains(&loss.0))
    }
}
