//! Group commit. An acknowledgement or an alert is released only by a completed sync that began
//! after its entries were written.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::api::{Now, Output, SubmissionId, SubmitError};
use crate::encoding::{decode_versioned, encode_versioned};
use crate::log::{Coverage, LogId};
use crate::mesh::Mesh;
use crate::storage::SyncToken;

/// The delay before peers' entries are synced. P4 allows 5 s.
pub const REPLICA_SYNC_MS: i64 = 2000;
const RETRY_SYNC_MS: i64 = 500;

/// What waits for one sync.
#[derive(Default)]
pub struct SyncBatch {
    pub submissions: Vec<SubmissionId>,
    /// Verdicts to report, by [`Priority`].
    pub verdicts: [Coverage; 2],
    /// Withheld logs whose necessary entries this sync publishes.
    pub released_logs: Vec<LogId>,
}

#[derive(Default)]
pub struct Durability {
    pub next_batch: SyncBatch,
    /// The error of the last sync, if it failed.
    pub failure: Option<String>,
    running: Option<(SyncToken, SyncBatch)>,
    started_ms: i64,
    due_ms: Option<i64>,
    /// When peers' evidence was last passed to storage.
    replicas_stored_ms: i64,
}

impl Durability {
    pub fn poll_timeout(&self) -> Option<i64> {
        self.due_ms.filter(|_| self.running.is_none())
    }
}

impl Mesh {
    pub(crate) fn schedule_sync(&mut self, delay_ms: i64) {
        let due_ms = self.clock_ms + delay_ms;
        self.durability.due_ms = Some(
            self.durability
                .due_ms
                .map_or(due_ms, |earlier_ms| earlier_ms.min(due_ms)),
        );
    }

    /// Returns a submission that the next sync acknowledges.
    pub(crate) fn acknowledge_after_sync(&mut self) -> SubmissionId {
        let submission = SubmissionId(self.allocate_id());
        self.durability.next_batch.submissions.push(submission);
        self.schedule_sync(0);
        submission
    }

    pub(crate) fn start_due_sync(&mut self) {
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
        // The core has nine or more replicas. Other nodes store a chunk when it leaves the cache,
        // usually whole, or else at the next checkpoint.
        let replicas_due_ms = self.durability.replicas_stored_ms + REPLICA_SYNC_MS;
        let includes_replicas = !is_peripheral && self.clock_ms >= replicas_due_ms;
        self.logs.store_pending();
        if includes_replicas {
            self.logs.store_replicas();
            self.durability.replicas_stored_ms = self.clock_ms;
        }
        // The slack lets the next acknowledgement's sync serve both purposes.
        self.durability.due_ms = (self.logs.has_unstored_replicas && !is_peripheral)
            .then_some(replicas_due_ms + REPLICA_SYNC_MS / 4);
        let token = SyncToken(self.allocate_id());
        self.durability.running = Some((token, std::mem::take(&mut self.durability.next_batch)));
        self.durability.started_ms = self.clock_ms;
        self.logs.storage.begin_sync(token);
    }

    /// Reports the result of the [`crate::Storage::begin_sync`] call that had `token`.
    pub fn handle_synced(&mut self, now: Now, token: SyncToken, result: Result<(), String>) {
        self.advance_clock(now);
        let Some((_, batch)) = self
            .durability
            .running
            .take_if(|(running, _)| *running == token)
        else {
            return;
        };
        self.bulk
            .observe_sync(self.clock_ms - self.durability.started_ms);
        for submission in batch.submissions {
            let result = result.clone().map_err(SubmitError::DiskFailure);
            self.outputs
                .push_back(Output::Acknowledged { submission, result });
        }
        let verdicts = match &result {
            Ok(()) => {
                batch
                    .released_logs
                    .into_iter()
                    .for_each(|log| self.logs.remove_log(log));
                &mut self.verdicts.unreported
            }
            Err(error) => {
                if self.durability.failure.is_none() {
                    tracing::error!(%error, "sync failed; events are refused until the disk recovers");
                }
                self.schedule_sync(RETRY_SYNC_MS);
                self.durability
                    .next_batch
                    .released_logs
                    .extend(batch.released_logs);
                &mut self.durability.next_batch.verdicts
            }
        };
        for (destination, source) in verdicts.iter_mut().zip(&batch.verdicts) {
            destination.extend(source.iter());
        }
        self.durability.failure = result.err();
    }

    pub(crate) fn store_state(&mut self, name: &str, value: &impl Serialize) {
        self.logs.storage.store_state(name, encode_versioned(value));
        self.schedule_sync(REPLICA_SYNC_MS);
    }

    pub(crate) fn load_state<T: DeserializeOwned + Default>(&mut self, name: &str) -> T {
        self.logs
            .storage
            .load_state(name)
            .and_then(|bytes| decode_versioned(&bytes))
            .unwrap_or_default()
    }
}
