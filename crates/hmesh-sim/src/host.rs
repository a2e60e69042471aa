//! One simulated machine: its disk, its clock and the process that runs on it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, mpsc};

use hmesh_correlate::RuleSet;
use hmesh_identity::Credentials;
use hmesh_proto::{Coverage, Mesh, MeshConfig, Now, ProcessorTime, SubmissionId, SyncToken};
use hmesh_store::file_system::Snapshot;
use hmesh_store::{MemoryFileSystem, Store, StoreOptions};

use crate::HostFault;
use crate::history::History;
use crate::network::{ProcessState, TransportEvent};
use crate::workload::EPOCH_MS;

/// How long a process with [`HostFault::Stutter`] runs between two stops.
const STUTTER_RUN_MS: i64 = 30;

type SyncResult = (SyncToken, Result<(), String>);

/// Something that wakes a process.
pub enum Input {
    Transport(TransportEvent),
    Synced(SyncResult),
    /// The index of a request in `History::submissions`.
    Submission(usize),
    /// The index of a command in `History::commands`, and its signed record.
    Control(usize, Vec<u8>),
    /// The index of a command in `History::commands`, which is its payload.
    Annotation(hmesh_proto::Audience, usize),
    Timeout,
}

/// An index in `History::submissions` or in `History::commands`.
pub enum Request {
    Events(usize),
    Command(usize),
}

pub struct Process {
    pub mesh: Mesh,
    pub started_ms: i64,
    pub retention_ms: i64,
    /// The number of inputs that it has handled.
    pub step_count: u64,
    pub sync_results: mpsc::Receiver<SyncResult>,
    /// The requests that wait for a reply.
    pub submissions: BTreeMap<SubmissionId, Request>,
    /// Inputs that arrived during a pause.
    pub deferred_inputs: Vec<Input>,
    /// Inputs that wait for a slow processor, and the end of its current work.
    pub queued_inputs: VecDeque<Input>,
    pub busy_until_ms: i64,
    /// The time that its inputs have taken.
    pub processor_time: ProcessorTime,
    /// The times of the current timer, sync and commit events. Others are obsolete.
    pub timer_ms: Option<i64>,
    pub sync_completion_ms: Option<i64>,
    pub commit_ms: Option<i64>,
}

pub struct Host {
    pub credentials: Credentials,
    /// The number of keys that the host had before `credentials`.
    pub key_index: u32,
    /// The retention period in the configuration file.
    pub retention_ms: i64,
    pub disk: Arc<MemoryFileSystem>,
    /// A node's alert store, as indexes in `History::alerts`.
    pub alert_indexes: Vec<usize>,
    pub backup: (Snapshot, Vec<usize>),
    pub process: Option<Process>,
    /// The active faults, by the index of their action.
    pub faults: BTreeMap<usize, HostFault>,
    /// Whether the disk has a corrupt byte, which any later start may be the first to read.
    pub is_corrupt: bool,
    /// When a process of this host last handled an input.
    pub last_step_ms: i64,
}

impl Host {
    pub fn new(credentials: Credentials, retention_ms: i64) -> Self {
        Host {
            credentials,
            key_index: 0,
            retention_ms,
            disk: Arc::default(),
            alert_indexes: Vec::new(),
            backup: Default::default(),
            process: None,
            faults: BTreeMap::new(),
            is_corrupt: false,
            last_step_ms: i64::MIN,
        }
    }

    pub fn has_fault(&self, predicate: impl Fn(&HostFault) -> bool) -> bool {
        self.faults.values().any(predicate)
    }

    /// Returns the input to handle now that `input` has arrived. A slow processor handles one at a time.
    /// `normal_bytes_per_ms` is [`crate::Scenario::processor_bytes_per_ms`].
    pub fn take_due_input(
        &mut self,
        input: Input,
        now_ms: i64,
        normal_bytes_per_ms: Option<usize>,
    ) -> Option<Input> {
        let bytes_per_ms = self.faults.values().find_map(|fault| match fault {
            HostFault::SlowProcessor { bytes_per_ms } => Some(*bytes_per_ms),
            _ => None,
        });
        let resumed_ms = self.faults.values().find_map(|fault| match fault {
            HostFault::Stutter { stop_ms } => {
                let phase_ms = now_ms % (stop_ms + STUTTER_RUN_MS);
                (phase_ms < *stop_ms).then_some(now_ms - phase_ms + stop_ms)
            }
            _ => None,
        });
        let is_running = self.get_process_state() == ProcessState::Running;
        let Some(process) = self.process.as_mut().filter(|_| is_running) else {
            return Some(input);
        };
        process.busy_until_ms = process.busy_until_ms.max(resumed_ms.unwrap_or(0));
        if !matches!(input, Input::Timeout) {
            process.queued_inputs.push_back(input);
        }
        if now_ms < process.busy_until_ms {
            return None;
        }
        let input = process.queued_inputs.pop_front().unwrap_or(Input::Timeout);
        let now = Now {
            monotonic_ms: now_ms - process.started_ms,
            ..Now::default()
        };
        (process.mesh).record_processor_time(now, process.processor_time);
        if let Input::Transport(TransportEvent::Message(_, payload)) = &input {
            let compute_ms =
                |speed: Option<usize>| speed.map_or(0, |speed| (payload.len() / speed) as i64);
            let running_ms = compute_ms(normal_bytes_per_ms);
            let elapsed_ms = compute_ms(bytes_per_ms).max(running_ms);
            process.processor_time.running_us += 1000 * running_ms;
            process.processor_time.waiting_us += 1000 * (elapsed_ms - running_ms);
            process.busy_until_ms = now_ms + elapsed_ms;
        }
        Some(input)
    }

    pub fn get_process_state(&self) -> ProcessState {
        match self.process {
            None => ProcessState::Stopped,
            Some(_) if self.has_fault(|fault| matches!(fault, HostFault::Pause)) => {
                ProcessState::Paused
            }
            Some(_) => ProcessState::Running,
        }
    }

    pub fn is_healthy(&self) -> bool {
        self.get_process_state() == ProcessState::Running
            && !self.is_over_budget()
            && !self.has_fault(|fault| {
                matches!(
                    fault,
                    HostFault::FullDisk
                        | HostFault::FailingSync
                        | HostFault::SlowDisk
                        | HostFault::Revoked
                )
            })
    }

    pub fn get_used_budget_percent(&self) -> u64 {
        let get_percent = |fault: &HostFault| match fault {
            HostFault::UsedBudget { percent } => *percent,
            _ => 0,
        };
        self.faults.values().map(get_percent).fold(0, u64::max)
    }

    pub fn is_over_budget(&self) -> bool {
        self.get_used_budget_percent() >= 90
    }

    pub fn get_clock_offset_ms(&self) -> i64 {
        let get_offset_ms = |fault: &HostFault| match fault {
            HostFault::ClockOffset { offset_ms } => *offset_ms,
            _ => 0,
        };
        self.faults.values().map(get_offset_ms).sum()
    }

    pub fn read_clocks(&self, now_ms: i64) -> Now {
        let started_ms = self
            .process
            .as_ref()
            .map_or(now_ms, |process| process.started_ms);
        Now {
            monotonic_ms: now_ms - started_ms,
            unix_ms: EPOCH_MS + now_ms + self.get_clock_offset_ms(),
        }
    }

    /// Returns the positions of the verdicts that a node's alert store needs no report of.
    pub fn list_reported(&self, history: &History) -> Coverage {
        let mut reported = Coverage::default();
        (self
            .alert_indexes
            .iter()
            .map(|&index| &history.alerts[index]))
        .filter(|served| served.alert.verified)
        .for_each(|served| reported.insert_position(served.position));
        reported
    }

    pub fn start_process(
        &mut self,
        now_ms: i64,
        config: MeshConfig,
        rules: Arc<RuleSet>,
        store_options: StoreOptions,
        reported: Coverage,
        seed: [u8; 32],
    ) {
        let (sender, sync_results) = mpsc::channel();
        let on_synced = move |token, result| {
            sender
                .send((token, result))
                .expect("a crash cancels pending syncs")
        };
        let store = Store::open(self.disk.clone(), store_options, on_synced)
            .expect("the store recovers from every fault");
        let mesh = Mesh::new(
            config,
            self.credentials.clone(),
            rules,
            Box::new(store),
            reported,
            seed,
            self.read_clocks(now_ms),
        );
        self.process = Some(Process {
            mesh,
            started_ms: now_ms,
            retention_ms: self.retention_ms,
            step_count: 0,
            sync_results,
            submissions: BTreeMap::new(),
            deferred_inputs: vec![Input::Timeout],
            queued_inputs: VecDeque::new(),
            busy_until_ms: 0,
            processor_time: ProcessorTime::default(),
            timer_ms: None,
            sync_completion_ms: None,
            commit_ms: None,
        });
    }
}
