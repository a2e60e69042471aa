//! The SQLite alert store.
//!
//! Invariants:
//! - An episode id has at most one alert, and an alert keeps its sequence.
//! - A verdict's position enters the coverage in the transaction that stores its outcome.
//! - Every commit is synced before a reader sees it, so a sequence that was served is never
//!   assigned again under the same `store_id`.
//! - A read sees every verdict submitted before it, unless the disk refuses the commit.
//!
//! A node defers commits until somebody reads, because its verdict log already holds the verdicts
//! durably: after a crash the mesh reports again whatever the coverage lacks.

mod checkpoint;
mod corruption;
mod coverage;
mod database;
mod error;
pub(crate) mod incidents;
mod outbox;
pub(crate) mod quarantine;
pub(crate) mod search;
pub(crate) mod verdicts;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use hmesh_proto::{Coverage, Metric, Metrics, Position, Timestamp, VerdictOutcome};
use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::sync::watch;

pub use self::error::StoreError;
pub use self::outbox::{Outbox, OutboxEntry};
use self::verdicts::PendingVerdict;
pub use self::verdicts::StoredAlert;

const FILE_NAME: &str = "alerts.sqlite";
/// This many pending verdicts are committed without further delay.
const COMMIT_THRESHOLD: usize = 32;
/// The most verdicts held in memory while the disk refuses commits.
const MAX_PENDING_VERDICTS: usize = 100_000;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// How a store trades resources against latency.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    commit_delay: Duration,
    cache_kib: i64,
    /// The length of the WAL at which a commit also runs a checkpoint.
    checkpoint_page_count: u32,
    /// With 0, reads use the write connection.
    max_idle_readers: usize,
    retention_ms: Option<i64>,
}

impl StoreOptions {
    /// A small cache, deferred commits, and deletion of incidents older than `retention_ms`.
    pub fn for_node(retention_ms: i64) -> Self {
        Self {
            commit_delay: Duration::from_secs(60),
            cache_kib: 256,
            // All nodes of a site store the same verdicts, and may share a disk.
            checkpoint_page_count: rand::random_range(500..2000),
            max_idle_readers: 0,
            retention_ms: Some(retention_ms),
        }
    }

    /// Immediate commits, concurrent reads, and no deletion.
    pub fn for_console() -> Self {
        Self {
            commit_delay: Duration::ZERO,
            cache_kib: 32 * 1024,
            // Reached only if no background checkpoint ends between two commits.
            checkpoint_page_count: 16_384,
            max_idle_readers: 4,
            retention_ms: None,
        }
    }
}

/// A cheaply cloned handle to the alerts of one node or console.
///
/// Pass [`get_coverage`](Self::get_coverage) to the mesh, [`submit`](Self::submit) each verdict
/// that it reports, and keep [`run_writer`](Self::run_writer) running.
#[derive(Clone)]
pub struct AlertStore(Arc<Shared>);

struct Shared {
    path: PathBuf,
    options: StoreOptions,
    store_id: String,
    writer: Mutex<Connection>,
    idle_readers: Mutex<Vec<Connection>>,
    queue: Mutex<Queue>,
    /// Changes with every submission and state change.
    revision: watch::Sender<u32>,
    alert_count: AtomicI64,
    quarantined_count: AtomicI64,
    commit_failure_count: AtomicI64,
}

#[derive(Default)]
struct Queue {
    verdicts: Vec<PendingVerdict>,
    /// Includes the verdicts of a commit in progress.
    uncommitted_count: usize,
    has_overflowed: bool,
}

impl AlertStore {
    /// Opens or creates the store in `data_directory`. A corrupt file is renamed to
    /// `alerts.sqlite.corrupt-TIME`, and the mesh refills the new one.
    pub fn open(data_directory: &Path, options: StoreOptions) -> Result<Self, StoreError> {
        let path = data_directory.join(FILE_NAME);
        let open_or_replace = || {
            std::fs::create_dir_all(data_directory)?;
            corruption::rename_if_marked(&path)?;
            match Shared::open(&path, options) {
                Err(error) if error.is_corruption() => {
                    corruption::rename_database(&path)?;
                    Shared::open(&path, options)
                }
                result => result,
            }
        };
        match open_or_replace() {
            Ok(shared) => Ok(Self(Arc::new(shared))),
            Err(cause) => Err(StoreError::Open {
                path,
                cause: Box::new(cause),
            }),
        }
    }

    /// Returns the identifier of this store's numbering.
    pub fn store_id(&self) -> &str {
        &self.0.store_id
    }

    /// Reads the positions of the stored verdicts. It blocks, so call it at the start only.
    pub fn get_coverage(&self) -> Coverage {
        let writer = self.0.writer.lock();
        coverage::delete_inactive_coverage(&writer)
            .and_then(|_| coverage::load_coverage(&writer))
            .inspect_err(
                |error| tracing::warn!(%error, "no coverage; every verdict is checked again"),
            )
            .unwrap_or_default()
    }

    /// Queues a checked verdict. Does no I/O.
    pub fn submit(&self, position: Position, outcome: Box<VerdictOutcome>) {
        let mut queue = self.0.queue.lock();
        if queue.uncommitted_count < MAX_PENDING_VERDICTS {
            queue.uncommitted_count += 1;
            queue.verdicts.push(PendingVerdict {
                position,
                outcome,
                received_at: read_clock(),
            });
        } else {
            queue.has_overflowed = true;
        }
        drop(queue);
        self.advance_revision();
    }

    /// Returns a future that commits submitted verdicts, and retries failed commits. It completes
    /// only with an error after which the process must restart.
    pub fn run_writer(&self) -> impl Future<Output = StoreError> + Send + use<> {
        let store = self.clone();
        async move {
            let mut revision = store.watch_revision();
            loop {
                store.wait_for_verdicts(&mut revision, 1).await;
                let full_batch = store.wait_for_verdicts(&mut revision, COMMIT_THRESHOLD);
                let _ = tokio::time::timeout(store.0.options.commit_delay, full_batch).await;
                if let Err(error) = store.flush().await {
                    if error.is_corruption() && corruption::mark_database(&store.0.path).is_ok() {
                        return error;
                    }
                    tracing::error!(%error, path = ?store.0.path, "cannot commit alerts; retrying");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                if store.0.queue.lock().has_overflowed {
                    return StoreError::Overflow;
                }
            }
        }
    }

    async fn wait_for_verdicts(&self, revision: &mut watch::Receiver<u32>, count: usize) {
        while self.0.count_uncommitted() < count {
            revision.changed().await.expect("self owns the sender");
        }
    }

    /// Commits every verdict submitted so far.
    pub async fn flush(&self) -> Result<(), StoreError> {
        self.run_blocking(Shared::commit_pending).await
    }

    /// Returns a receiver whose value changes whenever a read may have a new result.
    pub fn watch_revision(&self) -> watch::Receiver<u32> {
        self.0.revision.subscribe()
    }

    /// Returns the store's metrics.
    pub fn get_metrics(&self) -> Metrics {
        let build_counter = |name, help, value: &AtomicI64| Metric {
            name,
            help,
            value: value.load(Ordering::Relaxed) as f64,
        };
        Metrics {
            counters: vec![
                build_counter(
                    "alerts_stored",
                    "Alerts ever stored under this store_id",
                    &self.0.alert_count,
                ),
                build_counter(
                    "alerts_quarantined",
                    "Verdicts ever quarantined under this store_id",
                    &self.0.quarantined_count,
                ),
                build_counter(
                    "alerts_commit_failures",
                    "Failed commits to the alert store",
                    &self.0.commit_failure_count,
                ),
            ],
            gauges: vec![Metric {
                name: "alerts_pending_verdicts",
                help: "Verdicts that wait for a commit to the alert store",
                value: self.0.count_uncommitted() as f64,
            }],
            ..Metrics::default()
        }
    }

    pub(crate) fn advance_revision(&self) {
        self.0
            .revision
            .send_modify(|revision| *revision = revision.wrapping_add(1));
    }

    /// Runs `query` on a snapshot, off the event loop.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.run_blocking(|shared| {
            // Stored alerts stay readable on a full disk. The writer logs the failure.
            let _ = shared.commit_pending();
            if shared.options.max_idle_readers == 0 {
                return query(&shared.writer.lock());
            }
            let idle_reader = shared.idle_readers.lock().pop();
            let mut reader = match idle_reader {
                Some(reader) => reader,
                None => database::open_connection(&shared.path, shared.options.cache_kib)?,
            };
            let result = run_transaction(&mut reader, query);
            let mut idle_readers = shared.idle_readers.lock();
            if idle_readers.len() < shared.options.max_idle_readers {
                idle_readers.push(reader);
            }
            result
        })
        .await
    }

    /// Runs `update` in a transaction after the pending verdicts, off the event loop.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        update: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.run_blocking(|shared| {
            shared.commit_pending()?;
            run_transaction(&mut shared.writer.lock(), update)
        })
        .await
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Shared) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let shared = self.0.clone();
        let result = tokio::task::spawn_blocking(move || job(&shared)).await;
        Ok(result.map_err(std::io::Error::from)??)
    }
}

impl Shared {
    fn open(path: &Path, options: StoreOptions) -> Result<Self, StoreError> {
        database::create_private_file(path)?;
        let mut writer = database::open_connection(path, options.cache_kib)?;
        writer.pragma_update(None, "wal_autocheckpoint", options.checkpoint_page_count)?;
        // SQLite recovers a commit that a killed process wrote but did not sync. A checkpoint syncs
        // the WAL first, so it has that effect even if it then fails on a full disk.
        if let Err(error) = writer.pragma_update(None, "wal_checkpoint", "PASSIVE") {
            tracing::warn!(%error, ?path, "cannot checkpoint the alert store");
        }
        Ok(Self {
            path: path.to_owned(),
            options,
            store_id: database::initialize_schema(&mut writer)?,
            alert_count: verdicts::get_last_sequence(&writer)?.into(),
            quarantined_count: quarantine::count_quarantined(&writer)?.into(),
            commit_failure_count: 0.into(),
            writer: Mutex::new(writer),
            idle_readers: Mutex::default(),
            queue: Mutex::default(),
            // A client's revision from before a restart must not equal the current one.
            revision: watch::Sender::new(rand::random()),
        })
    }

    fn count_uncommitted(&self) -> usize {
        self.queue.lock().uncommitted_count
    }

    fn commit_pending(&self) -> rusqlite::Result<()> {
        if self.count_uncommitted() == 0 {
            return Ok(());
        }
        let mut writer = self.writer.lock();
        let mut batch = std::mem::take(&mut self.queue.lock().verdicts);
        if batch.is_empty() {
            return Ok(());
        }
        let result = self.commit_batch(&mut writer, &mut batch);
        let mut queue = self.queue.lock();
        if result.is_ok() {
            queue.uncommitted_count -= batch.len();
        } else {
            self.commit_failure_count.fetch_add(1, Ordering::Relaxed);
            queue.verdicts.splice(..0, batch);
        }
        result
    }

    fn commit_batch(
        &self,
        writer: &mut Connection,
        batch: &mut [PendingVerdict],
    ) -> rusqlite::Result<()> {
        let now = read_clock();
        // With deferred commits, `received_at` remains the time at which the verdict log was synced.
        if self.options.commit_delay.is_zero() {
            for verdict in &mut *batch {
                verdict.received_at = now;
            }
        }
        let (alert_count, quarantined_count) = run_transaction(writer, |transaction| {
            verdicts::store_verdicts(transaction, batch)?;
            if let Some(retention_ms) = self.options.retention_ms {
                let cutoff = Timestamp(now.0 - retention_ms);
                incidents::delete_expired(transaction, cutoff, 2 * batch.len())?;
            }
            Ok((
                verdicts::get_last_sequence(transaction)?,
                quarantine::count_quarantined(transaction)?,
            ))
        })?;
        self.alert_count.store(alert_count, Ordering::Relaxed);
        self.quarantined_count
            .store(quarantined_count, Ordering::Relaxed);
        Ok(())
    }
}

fn run_transaction<T>(
    connection: &mut Connection,
    body: impl FnOnce(&Connection) -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    let transaction = connection.transaction()?;
    let result = body(&transaction)?;
    transaction.commit()?;
    Ok(result)
}

pub(crate) fn read_clock() -> Timestamp {
    Timestamp(jiff::Timestamp::now().as_millisecond())
}
