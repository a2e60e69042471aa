//! The script of one run.

use hmesh_store::StoreOptions;

use crate::network::SATELLITE_KBIT_S;
use crate::scenarios::Feature;
use crate::{Command, Event, Fault, HostIndex, LineForm, RuleKind, Topology};

/// The deadline of P5 and P6, without the time that the backlog needs.
const CONVERGENCE_MS: i64 = 30_000;
/// The uplink traffic allowed per event: its entry and signature, and its share of a verdict.
const BACKLOG_BYTES_PER_EVENT: i64 = 400;
/// Larger requests fill whole chunks and raise no alert, so their events get a tenth of that.
const MAX_SMALL_REQUEST_EVENTS: i64 = 100;

/// Something that a client or the environment does.
#[derive(Clone, Debug)]
pub enum Action {
    /// Sends events to a node in one request.
    Send(HostIndex, Vec<Event>),
    /// Like [`Self::Send`], as syslog lines. They are no copies of the events that `Send` delivers.
    SendLines(HostIndex, Vec<Event>, LineForm),
    /// Asks a node for the score of an event's key at the event's time.
    QueryScore(HostIndex, Event),
    /// Sends an operator's command to a host. It has no effect unless that host runs.
    Command(HostIndex, Command),
    /// Restarts a host that runs with a revoked key, with a new key under the same name.
    Reenrol {
        /// The node or console.
        host: HostIndex,
        /// Whether it keeps its data directory.
        keeps_disk: bool,
    },
    /// Changes the retention period of a host from its next start on.
    SetRetention(HostIndex, i64),
    /// Copies every disk, for [`DiskReplacement::Backup`](crate::DiskReplacement::Backup).
    BackUpDisks,
    /// Injects a fault and ends it later.
    Inject {
        /// The fault.
        fault: Fault,
        /// The time until it ends.
        duration_ms: i64,
    },
}

/// A fleet and what happens to it. All processes start within the first second.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Determines keys, delays, packet loss and torn writes.
    pub seed: u64,
    /// The fleet.
    pub topology: Topology,
    /// The thresholds of every store.
    pub store_options: StoreOptions,
    /// The correlations that no pack has. No event may give evidence to them.
    pub omitted_rules: &'static [RuleKind],
    /// Whether every pack has the rules with `evidence-of`.
    pub has_followers: bool,
    /// Whether some rules of every pack have `respond`.
    pub has_responses: bool,
    /// Whether the run ends with score queries at every node, which check P4 and are slow.
    pub queries_scores: bool,
    /// Whether a score that claims to be complete must be exact during the run too. It is off because seeds that
    /// restore a cut-off site from old copies break that (journal/bugs/storage/V26-empty-score-claims-completeness.md).
    pub checks_complete_scores: bool,
    /// The bytes of messages that every host's processor handles in a millisecond. By default work takes no time.
    pub processor_bytes_per_ms: Option<usize>,
    /// Whether small messages share a turn on a thin shore link, as QUIC puts them in one packet.
    pub coalesces_messages: bool,
    /// The optional parts that a generator has added.
    pub features: Vec<Feature>,
    /// The actions with their virtual times, in any order.
    pub actions: Vec<(i64, Action)>,
}

impl Scenario {
    /// Creates a scenario without actions.
    pub fn new(seed: u64, mut topology: Topology) -> Self {
        topology.name_salt = seed;
        Scenario {
            seed,
            topology,
            store_options: StoreOptions::default(),
            omitted_rules: &[],
            has_followers: false,
            has_responses: false,
            queries_scores: true,
            checks_complete_scores: false,
            processor_bytes_per_ms: None,
            coalesces_messages: false,
            features: Vec::new(),
            actions: Vec::new(),
        }
    }

    /// Injects `fault` at `start_ms` for `duration_ms`.
    pub fn add_fault(&mut self, start_ms: i64, duration_ms: i64, fault: Fault) {
        self.actions
            .push((start_ms, Action::Inject { fault, duration_ms }));
    }

    /// Sends `command` to `server` at `time_ms`.
    pub fn add_command(&mut self, time_ms: i64, server: HostIndex, command: Command) {
        (self.actions).push((time_ms, Action::Command(server, command)));
    }

    /// Removes the events, and the queries of their scores, for which `predicate` is false.
    pub fn retain_events(&mut self, predicate: impl Fn(&Event) -> bool) {
        self.actions.retain_mut(|(_, action)| match action {
            Action::Send(_, events) | Action::SendLines(_, events, _) => {
                events.retain(&predicate);
                !events.is_empty()
            }
            Action::QueryScore(_, event) => predicate(event),
            _ => true,
        });
    }

    pub(crate) fn remove_events_of_omitted_rules(&mut self) {
        let omitted_rules = self.omitted_rules;
        self.retain_events(|event| !omitted_rules.contains(&event.rule));
    }

    /// Returns the time by which the fleet must have converged, at which the run ends.
    pub(crate) fn compute_deadline_ms(&self) -> i64 {
        let get_end_ms = |(time_ms, action): &(i64, Action)| match action {
            Action::Inject { duration_ms, .. } => time_ms + duration_ms,
            _ => *time_ms,
        };
        self.actions.iter().map(get_end_ms).fold(0, i64::max) + self.compute_convergence_ms()
    }

    /// Returns the time that P5 and P6 allow after the last fault.
    pub(crate) fn compute_convergence_ms(&self) -> i64 {
        CONVERGENCE_MS + self.compute_backlog_ms()
    }

    /// Returns the time that the busiest vessel needs to upload all its events.
    pub(crate) fn compute_backlog_ms(&self) -> i64 {
        let mut byte_counts = vec![0; self.topology.get_sites().len()];
        for (_, action) in &self.actions {
            if let Action::Send(host, events) | Action::SendLines(host, events, _) = action
                && self.topology.is_on_vessel(*host)
            {
                let event_count = events.len() as i64;
                let divisor = if event_count > MAX_SMALL_REQUEST_EVENTS {
                    10
                } else {
                    1
                };
                byte_counts[self.topology.get_site(*host)] +=
                    event_count * BACKLOG_BYTES_PER_EVENT / divisor;
            }
        }
        byte_counts.into_iter().max().unwrap_or(0) * 8 / SATELLITE_KBIT_S
    }
}
