//! The SQLite alert store.
//!
//! Invariants:
//! - An episode id has at most one alert, and an alert keeps its sequence.
//! - A verdict's position enters the coverage in the transaction that stores its final outcome.
//! - A deleted alert leaves a tombstone, and no verdict of its episode is listed again.
//! - Every commit is synced before a reader sees it, so a sequence that was served is never
//!   assigned again under the same `store_id`.
//! - A read sees every verdict submitted before it, unless they exceed one batch or the disk
//!   refuses the commit. A console's long poll sees them as soon as the writer has committed them.
//! - Damage is an error, never a wrong answer. It makes the writer rebuild the database. A failed
//!   read is no damage.
//!
//! Modules import only from earlier layers: the tables' readers (`metadata`, `alerts`, `findings`, `annotations`, `incidents`),
//! what derives from them (`triage`, `search`, `requeue`), the writers (`incident_updates`, `verdicts`,
//! `annotation_updates`), and the outputs (`messages`, `outbox`).
//!
//! A node defers commits until somebody reads, because its verdict log already holds the verdicts
//! durably: after a crash the mesh reports again whatever the coverage lacks.

pub(crate) mod alerts;
pub(crate) mod annotation_signers;
pub(crate) mod annotation_updates;
pub(crate) mod annotations;
pub(crate) mod chains;
mod checkpoint;
pub(crate) mod closed_alerts;
pub(crate) mod columns;
mod commit_rate;
pub(crate) mod connection;
mod coverage;
pub(crate) mod database;
pub(crate) mod deliveries;
mod error;
mod expiry;
pub(crate) mod findings;
pub(crate) mod incident_updates;
pub(crate) mod incidents;
mod index_changes;
mod leaf_pages;
pub(crate) mod listings;
mod messages;
pub(crate) mod metadata;
mod migration;
pub(crate) mod mutes;
mod outbox;
mod page_checksums;
pub(crate) mod quarantine;
mod queue;
mod rebuild;
pub(crate) mod reports;
pub(crate) mod requeue;
mod rollback;
pub(crate) mod search;
mod search_terms;
mod stored_alert;
pub(crate) mod triage;
mod unchecked_pages;
pub(crate) mod verdicts;
pub(crate) mod watchlist;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::{Duration, Instant};

use hmesh_api::{Metric, Metrics, ReportPause};
use hmesh_log::{Coverage, Position};
use hmesh_verdict::alert::{Timestamp, VerdictOutcome};
use parking_lot::{Mutex, RwLock};
use rusqlite::Connection;
use tokio::sync::{Notify, watch};

use self::commit_rate::CommitRateLimiter;
use self::connection::{Transaction, build_corruption_error, run_transaction};
use self::database::Database;
pub use self::error::StoreError;
use self::expiry::ExpiryLimits;
use self::outbox::OutputHold;
pub use self::outbox::{Outbox, OutboxEntry};
use self::queue::{MAX_BATCH_VERDICTS, Queue};
use self::rollback::{ClockStepDetector, RUNTIME_DIRECTORY};
pub use self::stored_alert::{Reopening, StoredAlert};
use self::verdicts::PendingVerdict;

const FILE_NAME: &str = "alerts.sqlite";
/// This many pending verdicts are committed without further delay.
const COMMIT_THRESHOLD: usize = 32;
/// Further verdicts of a storm or a backlog wait in the mesh's logs, where they take no memory and
/// delay no new alert. It is the batch in progress and the next.
const CONGESTION_THRESHOLD: usize = 2 * MAX_BATCH_VERDICTS;
/// Reached only while the disk refuses commits.
const LIVE_CONGESTION_THRESHOLD: usize = 4096;
/// The most verdicts held in memory while the disk refuses commits.
const MAX_PENDING_VERDICTS: usize = 100_000;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// How a store trades resources against latency.
#[derive(Clone, Copy, Debug)]
pub struct AlertStoreOptions {
    commit_delay: Duration,
    cache_kib: i64,
    /// The length of the WAL at which a commit also runs a checkpoint.
    checkpoint_page_count: u32,
    /// With 0, reads use the write connection.
    max_idle_readers: usize,
    limits: Option<ExpiryLimits>,
    stores_proofs: bool,
    has_outputs: bool,
    /// Whether incidents are followed only while somebody reads them. Nobody reads most nodes.
    follows_on_demand: bool,
    pub(crate) read_clock: fn() -> Timestamp,
    /// A directory that a rollback of the data directory's file system does not affect.
    pub(crate) runtime_directory: Option<&'static Path>,
}

impl AlertStoreOptions {
    /// A small cache and deferred commits. Incidents are deleted after `retention_ms`, or earlier
    /// if they exceed `max_bytes`. Proofs stay in the verdict logs.
    pub fn for_node(retention_ms: i64, max_bytes: u64) -> Self {
        Self {
            commit_delay: Duration::from_secs(60),
            cache_kib: 256,
            // All nodes of a site store the same verdicts, and may share a disk.
            checkpoint_page_count: rand::random_range(500..2000),
            max_idle_readers: 0,
            limits: Some(ExpiryLimits {
                retention_ms,
                max_bytes,
            }),
            stores_proofs: false,
            has_outputs: false,
            follows_on_demand: true,
            read_clock,
            runtime_directory: RUNTIME_DIRECTORY.as_deref(),
        }
    }

    /// Immediate commits, concurrent reads, and no deletion.
    pub fn for_console() -> Self {
        Self {
            commit_delay: Duration::ZERO,
            cache_kib: 32 * 1024,
            // Such a checkpoint stalls the commits for seconds. `run_checkpoints` normally stays far below it.
            checkpoint_page_count: 262_144,
            max_idle_readers: 4,
            limits: None,
            stores_proofs: true,
            has_outputs: true,
            follows_on_demand: false,
            read_clock,
            runtime_directory: RUNTIME_DIRECTORY.as_deref(),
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
    options: AlertStoreOptions,
    /// Locked exclusively during a repair, and `None` after one that failed.
    database: RwLock<Option<Database>>,
    is_damaged: AtomicBool,
    /// Whether a checkpoint needs a pause in the commits.
    is_wal_draining: AtomicBool,
    /// When the stored uptime last advanced.
    uptime_updated_at: Mutex<Instant>,
    clock_steps: Mutex<ClockStepDetector>,
    queue: Mutex<Queue>,
    /// Whether [`AlertStore::run_writer`] commits each verdict without waiting for a reader.
    has_eager_writer: AtomicBool,
    writer_wakeups: Notify,
    /// Notified when the result of [`AlertStore::get_report_pause`] may have become lower.
    pause_changes: Notify,
    incident_reads: Notify,
    new_annotations: watch::Sender<()>,
    /// See [`AlertStore::record_followed_incidents`].
    followed_ids: Mutex<BTreeSet<i64>>,
    /// Changes with every state change, and with every submission unless `has_eager_writer`.
    revision: watch::Sender<u32>,
    alert_count: AtomicI64,
    finding_count: AtomicI64,
    output_hold: Mutex<OutputHold>,
    finding_outboxes: Mutex<outbox::FindingOutboxes>,
    quarantined_count: AtomicI64,
    commit_failure_count: AtomicI64,
    evicted_count: AtomicI64,
}

impl AlertStore {
    /// Opens or creates the store in `data_directory`. Migrates an older schema, and repairs damage.
    pub fn open(data_directory: &Path, options: AlertStoreOptions) -> Result<Self, StoreError> {
        let path = data_directory.join(FILE_NAME);
        let open_shared = || {
            std::fs::create_dir_all(data_directory)?;
            Shared::open(&path, options)
        };
        match open_shared() {
            Ok(shared) => Ok(Self(Arc::new(shared))),
            Err(cause) => Err(StoreError::Open {
                path,
                cause: Box::new(cause),
            }),
        }
    }

    /// Reads the positions of the stored verdicts. It blocks, so call it at the start only.
    /// It omits those that another release has quarantined.
    pub fn get_coverage(&self) -> Coverage {
        let coverage = self.0.use_database(|database| {
            let writer = database.writer.lock();
            let retention_ms = (self.0.options.limits).map_or(0, |limits| limits.retention_ms);
            coverage::delete_inactive_coverage(&writer, retention_ms)?;
            let mut coverage = coverage::load_coverage(&writer)?;
            coverage.subtract(&quarantine::load_unchecked_positions(&writer)?);
            Ok(coverage)
        });
        coverage
            .inspect_err(
                |error| tracing::warn!(%error, "no coverage; every verdict is checked again"),
            )
            .unwrap_or_default()
    }

    /// Returns the disk space that the store's files take.
    pub fn get_used_bytes(&self) -> u64 {
        let paths = database::list_files(&self.0.path);
        (paths.iter().flat_map(std::fs::metadata))
            .map(|metadata| metadata.len())
            .sum()
    }

    /// Returns which verdicts should wait in the mesh's logs, because the store is behind.
    pub fn get_report_pause(&self) -> ReportPause {
        match self.0.count_uncommitted() {
            LIVE_CONGESTION_THRESHOLD.. => ReportPause::All,
            CONGESTION_THRESHOLD.. => ReportPause::Backlog,
            _ if self.0.is_wal_draining.load(Relaxed) => ReportPause::Backlog,
            _ => ReportPause::None,
        }
    }

    /// Returns once [`Self::get_report_pause`] differs from `pause`. It may miss a higher pause.
    pub async fn wait_for_pause_change(&self, pause: ReportPause) {
        while self.get_report_pause() == pause {
            self.0.pause_changes.notified().await;
        }
    }

    /// Queues a checked verdict. Does no I/O.
    pub fn submit(&self, position: Position, outcome: Box<VerdictOutcome>) {
        let mut queue = self.0.queue.lock();
        if queue.uncommitted_count < MAX_PENDING_VERDICTS {
            queue.uncommitted_count += 1;
            queue.verdicts.push(PendingVerdict {
                position,
                outcome,
                received_at: (self.0.options.read_clock)(),
            });
        } else {
            queue.has_overflowed = true;
        }
        let is_awaited = matches!(queue.uncommitted_count, 1 | COMMIT_THRESHOLD..);
        drop(queue);
        if !self.0.has_eager_writer.load(Relaxed) {
            self.advance_revision();
        } else if is_awaited {
            self.0.writer_wakeups.notify_one();
        }
    }

    /// Returns a future that commits submitted verdicts, retries failed commits, and repairs damage.
    /// After a repair it calls `request_refill`, which must make the mesh report everything again.
    /// It completes only with an error after which the process must restart.
    pub fn run_writer<F: Fn() + Send>(
        &self,
        request_refill: F,
    ) -> impl Future<Output = StoreError> + Send + use<F> {
        let store = self.clone();
        async move {
            let commit_delay = store.0.options.commit_delay;
            (store.0.has_eager_writer).store(commit_delay.is_zero(), Relaxed);
            let mut rate_limiter = CommitRateLimiter::new(Instant::now());
            loop {
                store.wait_for_work(1).await;
                let delay = commit_delay.max(rate_limiter.get_delay(Instant::now()));
                if !delay.is_zero() {
                    _ = tokio::time::timeout(delay, store.wait_for_work(COMMIT_THRESHOLD)).await;
                }
                rate_limiter.record_commit(Instant::now());
                let result = match store.is_damaged() {
                    true => {
                        (store.spawn_job(Shared::repair_database).await).map(|()| request_refill())
                    }
                    false => store.flush().await,
                };
                if let Err(error) = result {
                    tracing::error!(%error, path = ?store.0.path, "cannot commit alerts; retrying");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                if store.0.queue.lock().has_overflowed {
                    return StoreError::Overflow;
                }
            }
        }
    }

    /// Waits for `verdict_count` uncommitted verdicts, for verdicts that a commit has left, or for damage.
    async fn wait_for_work(&self, verdict_count: usize) {
        while self.0.count_uncommitted() < verdict_count
            && !self.0.queue.lock().is_behind
            && !self.is_damaged()
        {
            self.0.writer_wakeups.notified().await;
        }
    }

    /// Whether every submitted verdict is durable.
    pub fn is_committed(&self) -> bool {
        let queue = self.0.queue.lock();
        queue.uncommitted_count == 0 && !queue.has_overflowed && !self.is_damaged()
    }

    /// Whether damage has been found, and not yet repaired.
    pub fn is_damaged(&self) -> bool {
        self.0.is_damaged.load(Relaxed)
    }

    /// Commits at least as many verdicts as are pending now.
    pub async fn flush(&self) -> Result<(), StoreError> {
        for _ in 0..=self.0.count_uncommitted() / MAX_BATCH_VERDICTS {
            self.run_blocking(Shared::commit_pending).await?;
        }
        Ok(())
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
            value: value.load(Relaxed) as f64,
        };
        Metrics {
            counters: vec![
                build_counter(
                    "alerts_stored",
                    "The highest sequence of an alert in this store",
                    &self.0.alert_count,
                ),
                build_counter(
                    "findings_stored",
                    "The highest sequence of a finding in this store",
                    &self.0.finding_count,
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
            gauges: vec![
                Metric {
                    name: "alerts_pending_verdicts",
                    help: "Verdicts that wait for a commit to the alert store",
                    value: self.0.count_uncommitted() as f64,
                },
                Metric {
                    name: "alerts_used_bytes",
                    help: "Disk space of the alert store",
                    value: self.get_used_bytes() as f64,
                },
            ],
            drops: [(
                "alert_store_full",
                self.0.evicted_count.load(Relaxed) as u64,
            )]
            .into(),
        }
    }

    pub(crate) fn record_annotation(&self) {
        self.advance_revision();
        self.0.new_annotations.send_replace(());
    }

    /// Records that the incidents with `ids` have gained events, which changes none of their sequences.
    pub(crate) fn record_followed_incidents(&self, ids: Vec<i64>) {
        self.0.followed_ids.lock().extend(ids);
        self.advance_revision();
    }

    /// Returns the ids that [`Self::record_followed_incidents`] has recorded since the last call.
    pub(crate) fn take_followed_incidents(&self) -> BTreeSet<i64> {
        std::mem::take(&mut self.0.followed_ids.lock())
    }

    /// Returns a receiver that changes at each [`Self::record_annotation`].
    pub(crate) fn subscribe_annotations(&self) -> watch::Receiver<()> {
        self.0.new_annotations.subscribe()
    }

    /// Returns the `store_id` without a commit, or `None` while the database is being replaced.
    pub(crate) fn poll_store_id(&self) -> Option<String> {
        Some(self.0.database.try_read()?.as_ref()?.store_id.clone())
    }

    pub(crate) fn record_reader(&self) {
        self.0.incident_reads.notify_one();
    }

    /// Returns at once on a console, and on a node after the next [`Self::record_reader`].
    pub(crate) async fn wait_for_reader(&self) {
        if self.0.options.follows_on_demand {
            self.0.incident_reads.notified().await;
        }
    }

    pub(crate) fn advance_revision(&self) {
        self.0.advance_revision();
    }

    /// Runs `query` on a snapshot, off the event loop.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        Ok(self.read_with_store_id(query).await?.1)
    }

    /// Like [`Self::read`], and also returns the `store_id` under which the result's sequences are valid.
    pub(crate) async fn read_with_store_id<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<(String, T), StoreError> {
        // In a storm the writer commits without a pause and wakes the readers, and one that joined
        // it would get a page for every two commits.
        let is_storm = {
            let queue = self.0.queue.lock();
            queue.is_behind && queue.uncommitted_count >= COMMIT_THRESHOLD
        };
        self.read_snapshot(!is_storm, query).await
    }

    /// Like [`Self::read_with_store_id`], for a caller that waits for the next revision if the result is
    /// empty. It leaves the pending verdicts to an eager writer.
    pub(crate) async fn read_for_long_poll<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<(String, T), StoreError> {
        match self.0.has_eager_writer.load(Relaxed) {
            true => self.read_snapshot(false, query).await,
            false => self.read_with_store_id(query).await,
        }
    }

    async fn read_snapshot<T: Send + 'static>(
        &self,
        should_commit: bool,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<(String, T), StoreError> {
        self.spawn_job(move |shared| {
            shared.check_clock_step();
            shared.use_database(|database| {
                // Stored alerts stay readable on a full disk. The writer logs the failure.
                if should_commit {
                    let _ = shared.commit_pending(database);
                }
                Ok((database.store_id.clone(), database.read(query)?))
            })
        })
        .await
    }

    /// Runs `update` in a transaction after the pending verdicts, off the event loop.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        update: impl FnOnce(&Transaction) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.run_blocking(|shared, database| {
            shared.commit_pending(database)?;
            run_transaction(&mut database.writer.lock(), update)
        })
        .await
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Shared, &Database) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.spawn_job(|shared| shared.use_database(|database| job(shared, database)))
            .await
    }

    async fn spawn_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Shared) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let shared = self.0.clone();
        let result = tokio::task::spawn_blocking(move || job(&shared)).await;
        result.map_err(std::io::Error::from)?
    }
}

impl Shared {
    fn open(path: &Path, options: AlertStoreOptions) -> Result<Self, StoreError> {
        let mut database = rebuild::open_database(path, options)?;
        let writer = database.writer.get_mut();
        Ok(Self {
            path: path.to_owned(),
            options,
            alert_count: metadata::get_last_sequence(writer)?.into(),
            finding_count: findings::get_last_sequence(writer)?.into(),
            quarantined_count: quarantine::count_quarantined(writer)?.into(),
            output_hold: Mutex::default(),
            finding_outboxes: Mutex::default(),
            commit_failure_count: 0.into(),
            evicted_count: 0.into(),
            database: RwLock::new(Some(database)),
            is_damaged: false.into(),
            is_wal_draining: false.into(),
            uptime_updated_at: Mutex::new(Instant::now()),
            clock_steps: Mutex::new(ClockStepDetector::new(options.read_clock)),
            queue: Mutex::default(),
            has_eager_writer: false.into(),
            writer_wakeups: Notify::new(),
            pause_changes: Notify::new(),
            incident_reads: Notify::new(),
            new_annotations: watch::Sender::new(()),
            followed_ids: Mutex::default(),
            // A client's revision from before a restart must not equal the current one.
            revision: watch::Sender::new(rand::random()),
        })
    }

    fn advance_revision(&self) {
        (self.revision).send_modify(|revision| *revision = revision.wrapping_add(1));
        self.writer_wakeups.notify_one();
    }

    /// Runs `job`, and schedules a repair if it finds damage.
    fn use_database<T>(
        &self,
        job: impl FnOnce(&Database) -> rusqlite::Result<T>,
    ) -> Result<T, StoreError> {
        let database = self.database.read();
        let database = database.as_ref().ok_or(StoreError::Damaged)?;
        let result = page_checksums::classify_errors(|| job(database));
        if let Err(error) = &result
            && error.is_corruption()
            && !self.is_damaged.swap(true, Relaxed)
        {
            tracing::error!(%error, path = ?self.path, "the alert store is damaged");
            self.advance_revision();
        }
        result
    }

    /// Changes the `store_id` if this process may have been resumed from a snapshot of its machine.
    fn check_clock_step(&self) {
        let mut detector = self.clock_steps.lock();
        if detector.detect_step(self.options.read_clock)
            && let Some(database) = self.database.write().as_mut()
        {
            database.replace_store_id([0; 2]);
            self.advance_revision();
        }
    }

    fn repair_database(&self) -> Result<(), StoreError> {
        let mut database = self.database.write();
        *database = None;
        let repaired = database.insert(rebuild::repair_database(&self.path, self.options)?);
        let last_sequence = metadata::get_last_sequence(repaired.writer.get_mut())?;
        self.alert_count.store(last_sequence, Relaxed);
        let last_sequence = findings::get_last_sequence(repaired.writer.get_mut())?;
        self.finding_count.store(last_sequence, Relaxed);
        self.is_damaged.store(false, Relaxed);
        self.advance_revision();
        Ok(())
    }

    fn count_uncommitted(&self) -> usize {
        self.queue.lock().uncommitted_count
    }

    fn commit_pending(&self, database: &Database) -> rusqlite::Result<()> {
        if self.count_uncommitted() == 0 {
            return Ok(());
        }
        let mut writer = database.writer.lock();
        let (mut batch, has_remainder) = {
            let mut queue = self.queue.lock();
            (queue.take_batch(), !queue.verdicts.is_empty())
        };
        if batch.is_empty() {
            return Ok(());
        }
        let load_sequences =
            || [&self.alert_count, &self.finding_count].map(|count| count.load(Relaxed));
        let former_sequences = load_sequences();
        let result = self.commit_batch(&mut writer, &mut batch);
        if load_sequences() != former_sequences {
            database.record_sequences(load_sequences());
        }
        let mut queue = self.queue.lock();
        if result.is_ok() {
            queue.uncommitted_count -= batch.len();
        } else {
            self.commit_failure_count.fetch_add(1, Relaxed);
            queue.verdicts.splice(..0, batch);
        }
        // A failure wakes the writer. A later commit wakes the readers that saw only a part.
        let was_behind = std::mem::replace(&mut queue.is_behind, result.is_err() || has_remainder);
        drop(queue);
        if was_behind == result.is_ok() || result.is_ok() && self.has_eager_writer.load(Relaxed) {
            self.advance_revision();
        } else if has_remainder {
            self.writer_wakeups.notify_one();
        }
        self.pause_changes.notify_one();
        result
    }

    fn commit_batch(
        &self,
        writer: &mut Connection,
        batch: &mut [PendingVerdict],
    ) -> rusqlite::Result<()> {
        let now = (self.options.read_clock)();
        // With deferred commits, `received_at` remains the time at which the verdict log was synced.
        if self.options.commit_delay.is_zero() {
            for verdict in &mut *batch {
                verdict.received_at = now;
            }
        }
        let elapsed =
            std::mem::replace(&mut *self.uptime_updated_at.lock(), Instant::now()).elapsed();
        let (alert_count, finding_count, quarantined_count, evicted_count) =
            run_transaction(writer, |transaction| {
                if metadata::get_last_sequence(transaction)? < self.alert_count.load(Relaxed)
                    || findings::get_last_sequence(transaction)? < self.finding_count.load(Relaxed)
                {
                    return Err(build_corruption_error("the file was rolled back".into()));
                }
                expiry::advance_uptime(transaction, elapsed)?;
                let outboxes = self.finding_outboxes.lock().list_names();
                let max_count = 2 * batch.len();
                let delete_findings = |limits, is_full| {
                    findings::delete_old_findings(
                        transaction,
                        limits,
                        is_full,
                        &outboxes,
                        now,
                        max_count,
                    )
                };
                let mut evicted_count = 0;
                if let Some(limits) = self.options.limits
                    && expiry::is_full(transaction, limits, batch.len())?
                {
                    evicted_count += delete_findings(limits, true)?;
                    evicted_count += expiry::evict_oldest(transaction, limits, batch.len())?;
                }
                verdicts::store_verdicts(transaction, batch, &self.options)?;
                if let Some(limits) = self.options.limits {
                    reports::delete_old_records(
                        transaction,
                        now.0.saturating_sub(2 * limits.retention_ms),
                    )?;
                    expiry::delete_expired(transaction, limits, now, 2 * batch.len())?;
                    evicted_count += delete_findings(limits, false)?;
                }
                Ok((
                    metadata::get_last_sequence(transaction)?,
                    findings::get_last_sequence(transaction)?,
                    quarantine::count_quarantined(transaction)?,
                    evicted_count,
                ))
            })?;
        self.alert_count.store(alert_count, Relaxed);
        self.finding_count.store(finding_count, Relaxed);
        self.quarantined_count.store(quarantined_count, Relaxed);
        if evicted_count > 0 && self.evicted_count.fetch_add(evicted_count, Relaxed) == 0 {
            tracing::warn!(
                "the alert store is full; this node deletes its oldest incidents or undelivered findings early"
            );
        }
        Ok(())
    }
}

pub(crate) fn read_clock() -> Timestamp {
    Timestamp(jiff::Timestamp::now().as_millisecond())
}
