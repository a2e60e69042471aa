//! The script of one run.

use hmesh_store::StoreOptions;

use crate::network::SATELLITE_KBIT_S;
use crate::scenarios::Feature;
use crate::{Event, Fault, HostIndex, Topology};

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
    /// Asks a node for the score of an event's key at the event's time.
    QueryScore(HostIndex, Event),
    /// Submits the second rule pack, with the given issue time, to a host.
    PublishRules(HostIndex, i64),
    /// Revokes a node's key for good.
    Revoke(Revocation),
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

/// One `hmesh revoke` command.
#[derive(Clone, Copy, Debug)]
pub struct Revocation {
    /// The revoked node.
    pub node: HostIndex,
    /// The host that receives the command.
    pub server: HostIndex,
    /// Whether `--void-history` is given.
    pub is_history_void: bool,
    /// Whether the node was removed with its disk. Otherwise it keeps running.
    pub is_removed: bool,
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
    /// Whether the run ends with score queries at every node, which check P4 and are slow.
    pub queries_scores: bool,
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
            queries_scores: true,
            features: Vec::new(),
            actions: Vec::new(),
        }
    }

    /// Injects `fault` at `start_ms` for `duration_ms`.
    pub fn add_fault(&mut self, start_ms: i64, duration_ms: i64, fault: Fault) {
        self.actions
            .push((start_ms, Action::Inject { fault, duration_ms }));
    }

    /// Returns the time by which the fleet must have converged, at which the run ends.
    pub(crate) fn compute_deadline_ms(&self) -> i64 {
        let mut byte_counts = vec![0; self.topology.get_sites().len()];
        let mut last_ms = 0;
        for (time_ms, action) in &self.actions {
            last_ms = last_ms.max(*time_ms);
            match action {
                Action::Inject { duration_ms, .. } => last_ms = last_ms.max(time_ms + duration_ms),
                Action::Send(host, events) if self.topology.is_on_vessel(*host) => {
                    let event_count = events.len() as i64;
                    let divisor = if event_count > MAX_SMALL_REQUEST_EVENTS {
                        10
                    } else {
                        1
                    };
                    byte_counts[self.topology.get_site(*host)] +=
                        event_count * BACKLOG_BYTES_PER_EVENT / divisor;
                }
                _ => {}
            }
        }
        let backlog_bytes = byte_counts.into_iter().max().unwrap_or(0);
        last_ms + CONVERGENCE_MS + backlog_bytes * 8 / SATELLITE_KBIT_S
    }
}
