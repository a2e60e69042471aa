//! What clients observed in a run, and which faults were active. The checks read only this.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_alerts::StoredAlert;
use hmesh_proto::{Alert, Position};

use crate::timeline::Timeline;
use crate::workload::EventKey;
use crate::{Command, Event, HostIndex, LineForm, Pack};

/// One request that reached a process.
pub struct Submission {
    pub host: HostIndex,
    pub events: Vec<Event>,
    /// `None` for lines of JSON.
    pub line_form: Option<LineForm>,
    pub sent_ms: i64,
    /// The pack under which the node matched the events.
    pub pack: Pack,
    /// Its index in `History::publications`.
    pub publication_index: usize,
    /// The number of keys that the node had before this one.
    pub key_index: u32,
    pub acknowledged_ms: Option<i64>,
    /// Whether the node refused it because the archives of its site are full.
    pub is_site_full: bool,
    /// Whether the node refused it because its peers lacked too much of its evidence.
    pub is_throttled: bool,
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
    /// Whether it claims to be complete, and the scenario checks that.
    pub is_complete: bool,
}

/// An operator's command that reached a running server.
pub struct CommandRecord {
    pub command: Command,
    pub server: HostIndex,
    pub time_ms: i64,
    /// The index in `History::publications` of the pack that the server had.
    pub server_publication_index: usize,
    pub is_acknowledged: bool,
}

/// A rule pack.
pub struct Publication {
    pub pack: Pack,
    /// Its index in `History::commands`. The first pack has none.
    pub command_index: Option<usize>,
    /// Whether its server accepted it, though perhaps not durably.
    pub is_accepted: bool,
}

/// A host whose first key a command revokes.
pub struct RevokedHost {
    pub host: HostIndex,
    /// The index in `History::commands`.
    pub command_index: usize,
    pub revoked_ms: i64,
    pub is_history_void: bool,
    /// When the host got a new key, or `i64::MAX`.
    pub replaced_ms: i64,
}

/// The longest automatic block of one entity.
pub struct AutomaticBlock {
    pub alert_id: String,
    /// In Unix time.
    pub end_ms: i64,
}

/// What a host's response logs say at the end.
pub struct FinalResponses {
    /// Whether the host answers requests for blocks.
    pub is_served: bool,
    pub blocks: BTreeMap<EventKey, AutomaticBlock>,
    /// The indexes in `History::commands` of the annotations.
    pub annotation_indexes: BTreeSet<usize>,
}

#[derive(Default)]
pub struct History {
    pub submissions: Vec<Submission>,
    /// In order of time.
    pub alerts: Vec<ServedAlert>,
    /// What the console's alert store lists at the end.
    pub console_alerts: Vec<StoredAlert>,
    /// Like `alerts`, for findings.
    pub findings: Vec<ServedAlert>,
    /// Like `console_alerts`, for findings.
    pub console_findings: Vec<StoredAlert>,
    /// Whether the packs have the rules with `evidence-of`.
    pub has_followers: bool,
    /// The alerts of those rules, which are not in `alerts`.
    pub follower_alerts: Vec<ServedAlert>,
    /// Those that the console lists at the end, which are not in `console_alerts`.
    pub console_follower_alerts: Vec<StoredAlert>,
    /// The ids of the alerts that a client has read, which followed the console through the run.
    pub followed_ids: BTreeSet<String>,
    /// When the console first found that one node had all events of an alert, by its id.
    pub single_source_marks_ms: BTreeMap<String, i64>,
    pub quarantines: Vec<Quarantine>,
    pub scores: Vec<ScoreReply>,
    pub timeline: Timeline,
    /// The times at which a host's disk was emptied, replaced by an old copy or damaged.
    pub disk_losses: Vec<(i64, HostIndex)>,
    /// The times at which a byte of a host's log segments was inverted.
    pub corruptions: Vec<(i64, HostIndex)>,
    /// The faults that make a process slow: the index of each action, its host, and when it lasted.
    pub slow_periods: Vec<(usize, HostIndex, std::ops::Range<i64>)>,
    /// In order of time, like `publications`.
    pub commands: Vec<CommandRecord>,
    /// The first is the pack with which every process starts.
    pub publications: Vec<Publication>,
    /// For each healthy host, the index in `publications` of the pack that it has at the end.
    pub final_publication_indexes: BTreeMap<HostIndex, usize>,
    /// For each healthy node, the indexes in `alerts` of those that it lists at the end.
    pub final_alert_indexes: BTreeMap<HostIndex, Vec<usize>>,
    /// For each healthy host, the indexes in `commands` of the blocks that are in force at the end.
    pub final_block_indexes: BTreeMap<HostIndex, BTreeSet<usize>>,
    /// The certificate of each healthy host at the end, with whether it has its first key.
    pub final_identities: BTreeMap<HostIndex, (hmesh_identity::Identity, bool)>,
    /// For each healthy host, if the packs have `respond`.
    pub final_responses: BTreeMap<HostIndex, FinalResponses>,
    /// The sum of each counter over the processes that run at the end.
    pub final_counters: BTreeMap<&'static str, u64>,
    pub revocations: Vec<RevokedHost>,
    /// When each retired node was switched off.
    pub retirements: BTreeMap<HostIndex, i64>,
    /// For each invariant of `Mesh` that was broken, the first time and host.
    pub broken_invariants: BTreeMap<&'static str, (i64, HostIndex)>,
    pub end_ms: i64,
    /// A hash of every message and its arrival time.
    pub traffic_hash: u64,
}

impl History {
    pub fn iter_console_alerts(&self) -> impl Iterator<Item = &Alert> {
        self.console_alerts.iter().map(|stored| &stored.alert)
    }

    /// Whether a revocation may void something that `host` signed from `from_ms` to `until_ms`.
    pub fn may_be_void(&self, host: HostIndex, from_ms: i64, until_ms: i64) -> bool {
        self.revocations.iter().any(|revoked| {
            revoked.host == host
                && from_ms <= revoked.replaced_ms
                && (revoked.is_history_void || until_ms >= revoked.revoked_ms)
        })
    }

    /// Returns the time from which `host` may have counted as no longer enrolled, or `i64::MAX`.
    pub fn find_exclusion_ms(&self, host: HostIndex) -> i64 {
        (self
            .revocations
            .iter()
            .filter(|revoked| revoked.host == host))
        .map(|revoked| revoked.revoked_ms)
        .chain(self.retirements.get(&host).copied())
        .fold(i64::MAX, i64::min)
    }

    /// Iterates over the published packs that a server accepted, each with its index and its command.
    pub fn iter_publications(
        &self,
    ) -> impl DoubleEndedIterator<Item = (usize, Pack, &CommandRecord)> + Clone {
        (self.publications.iter().enumerate())
            .filter(|(_, publication)| publication.is_accepted)
            .filter_map(|(index, publication)| {
                Some((
                    index,
                    publication.pack,
                    &self.commands[publication.command_index?],
                ))
            })
    }

    pub fn is_disk_lost(&self, host: HostIndex, from_ms: i64, until_ms: i64) -> bool {
        self.may_be_void(host, from_ms, until_ms)
            || self
                .disk_losses
                .iter()
                .any(|loss| loss.1 == host && (from_ms..=until_ms).contains(&loss.0))
    }
}
