//! Group commit. An acknowledgement or an alert is released only by a completed sync that began
//! after its entries were written.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::{ConnectionId, Output, SubmissionId, SubmitError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Context;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::log::{Coverage, Position};
use crate::storage::SyncToken;
use crate::wire::{Message, Priority, Purpose, SiteMessage, SyncedReport};

/// The delay before peers' entries are synced. P4 allows 5 s.
pub const REPLICA_SYNC_MS: i64 = 2000;
/// The version of the stored state values. A value whose type changes gets a new name instead, and
/// is converted from the old one.
const STATE_VERSION: u8 = 1;
const RETRY_SYNC_MS: i64 = 500;
/// The requests for a [`SyncedReport`] that arrive within this time share one sync.
const REPORT_SYNC_MS: i64 = 250;
/// A sync that takes longer counts as failed until it completes.
const SYNC_TIMEOUT_MS: i64 = 30_000;
/// How long a node ranks last after a failed sync.
const DEMOTION_MS: i64 = 600_000;

/// The queues of the verdicts that the driver has yet to be given, the most urgent first.
#[derive(Clone, Copy, PartialEq)]
pub enum ReportQueue {
    Live,
    /// On a console, the verdicts of a storm or a backlog whose events are recent.
    Recent,
    Backlog,
    /// Reported verdicts that a revocation may have changed.
    Revocation,
    /// Verdicts that the driver already has under the current revocations. They only reopen the
    /// episodes of voided evidence, because the driver may have deleted their alerts.
    Reopening,
}

impl ReportQueue {
    pub const ALL: [Self; 5] = [
        Self::Live,
        Self::Recent,
        Self::Backlog,
        Self::Revocation,
        Self::Reopening,
    ];
}

impl From<Priority> for ReportQueue {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Live => Self::Live,
            Priority::Backlog => Self::Backlog,
        }
    }
}

/// What waits for one sync.
#[derive(Default)]
pub struct SyncBatch {
    pub submissions: Vec<SubmissionId>,
    /// Verdicts to report, by [`ReportQueue`].
    pub verdicts: [Coverage; ReportQueue::ALL.len()],
    /// State values that may be stored only after this sync.
    states: BTreeMap<&'static str, Vec<u8>>,
    /// The links that get `report`, which describes the disk after this sync.
    report_recipients: BTreeSet<ConnectionId>,
    report: SyncedReport,
}

#[derive(Default)]
pub struct Durability {
    pub next_batch: SyncBatch,
    /// The error of the last sync, if it failed.
    pub failure: Option<String>,
    running: Option<(SyncToken, SyncBatch)>,
    started_ms: i64,
    failed_ms: Option<i64>,
    due_ms: Option<i64>,
    /// When peers' evidence was last passed to storage.
    replicas_stored_ms: i64,
}

impl Durability {
    pub fn has_failed_recently(&self, clock_ms: i64) -> bool {
        self.failed_ms
            .is_some_and(|failed_ms| clock_ms - failed_ms < DEMOTION_MS)
    }

    /// Whether the verdict at `position` waits for its first sync.
    pub fn is_unsynced(&self, position: Position) -> bool {
        let running = self.running.iter().map(|(_, batch)| batch);
        running.chain([&self.next_batch]).any(|batch| {
            [ReportQueue::Live, ReportQueue::Backlog]
                .into_iter()
                .any(|queue| batch.verdicts[queue as usize].contains(position))
        })
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        self.due_ms.filter(|_| self.running.is_none())
    }
}

impl Context {
    pub fn schedule_sync(&mut self, delay_ms: i64) {
        let due_ms = self.clock_ms + delay_ms;
        self.durability.due_ms = Some(
            self.durability
                .due_ms
                .map_or(due_ms, |earlier_ms| earlier_ms.min(due_ms)),
        );
    }

    /// Returns a submission that the next sync acknowledges.
    pub fn acknowledge_after_sync(&mut self) -> SubmissionId {
        let submission = SubmissionId(self.allocate_id());
        self.durability.next_batch.submissions.push(submission);
        self.schedule_sync(0);
        submission
    }

    /// Returns those of `positions` that this node holds, or need not hold because they have expired.
    /// Returns `None` if it cannot store entries.
    pub fn select_stored(&self, positions: &Coverage) -> Option<Coverage> {
        (self.durability.failure.is_none() && !self.logs.history.is_exhausted).then(|| {
            let (mut stored, mut missing) = (positions.clone(), positions.clone());
            self.logs.retain_missing(&mut missing);
            stored.subtract(&missing);
            stored
        })
    }

    /// Sends a [`SyncedReport`] on `connection` if the next sync succeeds.
    pub fn report_after_sync(&mut self, connection: ConnectionId) {
        (self.durability.next_batch.report_recipients).insert(connection);
        self.schedule_sync(REPORT_SYNC_MS);
    }

    /// Passes all signed entries to storage, and returns the report that holds once they are synced.
    fn prepare_synced_report(&mut self) -> SyncedReport {
        self.logs.store_replicas();
        self.logs.storage.persist_replaceable();
        let (logs, membership, site) = (&self.logs, &self.membership, self.identity.site);
        let is_complete_archive = membership
            .view
            .complete_archives
            .contains(&self.identity.node)
            && logs.has_history_from(i64::MIN)
            && !logs.is_awaiting_reads();
        let mut positions =
            logs.select_signed(site, |log| Purpose::Tree.carries_stream(log.stream, true));
        if is_complete_archive {
            positions.extend(logs.get_deleted().iter_site(site));
        }
        SyncedReport {
            positions,
            is_complete_archive,
            is_short_of_space: logs.history.is_short_of_space,
            is_exhausted: logs.history.is_exhausted,
        }
    }

    /// Whether no live peer could replace a damaged entry.
    fn is_sole_holder(&self) -> bool {
        (self.membership.view.alive.iter()).all(|node| *node == self.identity.node)
    }

    /// Fails the submissions that wait for a sync that hangs, so that their senders can use another node.
    fn check_sync_timeout(&mut self) {
        let durability = &mut self.durability;
        let Some((_, batch)) = (durability.running.as_mut())
            .filter(|_| self.clock_ms - durability.started_ms >= SYNC_TIMEOUT_MS)
        else {
            return;
        };
        let error = durability.failure.get_or_insert_with(|| {
            tracing::error!("a sync hangs; events are refused until the disk recovers");
            format!("a sync has not completed within {SYNC_TIMEOUT_MS} ms")
        });
        durability.failed_ms = Some(self.clock_ms);
        let waiting = batch.submissions.drain(..);
        for submission in waiting.chain(durability.next_batch.submissions.drain(..)) {
            let result = Err(SubmitError::DiskFailure(error.clone()));
            (self.outputs).push_back(Output::Acknowledged { submission, result });
        }
    }

    pub fn start_due_sync(&mut self) {
        self.check_sync_timeout();
        if self
            .durability
            .poll_timeout()
            .is_none_or(|due_ms| due_ms > self.clock_ms)
        {
            return;
        }
        // Peers' evidence is written on its own schedule: each write stores one head per origin.
        let own_node = self.identity.node;
        let is_peripheral = !self.membership.is_in_core();
        if !is_peripheral && self.logs.peripheral_node.is_some() {
            self.logs.storage.persist_replaceable();
        }
        self.logs.peripheral_node = is_peripheral.then_some((self.identity.site, own_node));
        // The core has the durable replicas. A holder that is catching up stores a chunk when it leaves
        // the cache, usually whole, or else at the next checkpoint.
        let replicas_due_ms = self.durability.replicas_stored_ms + REPLICA_SYNC_MS;
        let includes_replicas = !is_peripheral && self.clock_ms >= replicas_due_ms;
        self.logs.store_pending(self.is_sole_holder());
        if includes_replicas {
            self.logs.store_replicas();
            self.durability.replicas_stored_ms = self.clock_ms;
        }
        if !self.durability.next_batch.report_recipients.is_empty() {
            self.durability.next_batch.report = self.prepare_synced_report();
        }
        // The slack lets the next acknowledgement's sync serve both purposes.
        self.durability.due_ms = (self.logs.has_unstored_replicas && !is_peripheral)
            .then_some(replicas_due_ms + REPLICA_SYNC_MS / 4);
        let token = SyncToken(self.allocate_id());
        self.durability.running = Some((token, std::mem::take(&mut self.durability.next_batch)));
        self.durability.started_ms = self.clock_ms;
        self.logs.storage.begin_sync(token);
    }

    /// Handles the result of the sync `token`. Returns its duration, and the verdicts that it has
    /// made durable.
    pub fn complete_sync(
        &mut self,
        token: SyncToken,
        result: Result<(), String>,
    ) -> Option<(i64, [Coverage; ReportQueue::ALL.len()])> {
        let (_, mut batch) = self
            .durability
            .running
            .take_if(|(running, _)| *running == token)?;
        for submission in batch.submissions {
            let result = result.clone().map_err(SubmitError::DiskFailure);
            self.outputs
                .push_back(Output::Acknowledged { submission, result });
        }
        match &result {
            Ok(()) => {
                for connection in batch.report_recipients {
                    let report = SiteMessage::Synced(batch.report.clone());
                    self.links.send(connection, Message::Site(report));
                }
                for (name, value) in batch.states {
                    self.logs.storage.store_state(name, value);
                    self.schedule_sync(REPLICA_SYNC_MS);
                }
            }
            Err(error) => {
                if self.durability.failure.is_none() {
                    tracing::error!(%error, "sync failed; events are refused until the disk recovers");
                }
                self.durability.failed_ms = Some(self.clock_ms);
                self.schedule_sync(RETRY_SYNC_MS);
                for (name, value) in batch.states {
                    self.durability
                        .next_batch
                        .states
                        .entry(name)
                        .or_insert(value);
                }
                for (retried, failed) in (self.durability.next_batch.verdicts.iter_mut())
                    .zip(std::mem::take(&mut batch.verdicts))
                {
                    retried.extend(failed.iter());
                }
            }
        }
        self.durability.failure = result.err();
        Some((self.clock_ms - self.durability.started_ms, batch.verdicts))
    }

    pub fn store_state(&mut self, name: &str, value: &impl Serialize) {
        self.logs
            .storage
            .store_state(name, encode_versioned(STATE_VERSION, value));
        self.schedule_sync(REPLICA_SYNC_MS);
    }

    /// Like [`Self::store_state`], once the entries appended so far are durable.
    pub fn store_state_after_sync(&mut self, name: &'static str, value: &impl Serialize) {
        self.durability
            .next_batch
            .states
            .insert(name, encode_versioned(STATE_VERSION, value));
        self.schedule_sync(REPLICA_SYNC_MS);
    }

    pub fn load_state<T: DeserializeOwned + Default>(&mut self, name: &str) -> T {
        let Some(bytes) = self.logs.storage.load_state(name) else {
            return T::default();
        };
        decode_versioned(STATE_VERSION, &bytes).unwrap_or_else(|| {
            tracing::error!(name, "a stored state value is unreadable, and starts empty");
            self.count_drop("state_unreadable");
            T::default()
        })
    }
}
