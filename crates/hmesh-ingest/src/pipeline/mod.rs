//! The path from a batch of records to durable observations, shared by all inputs.
//!
//! A small batch is parsed on the caller's thread, because two thread wake-ups cost more than
//! parsing it. Large batches, and small ones beyond half of the event loop's time, go to worker
//! threads, so that overload cannot delay the mesh's timers.

mod batch;
mod clock;
mod deferred;
mod gate;
mod health;
mod history;
mod hosts;
mod job;
mod protocol;
mod queue;
mod repeat_fetcher;
mod report;
mod reservation;
mod statistics;
mod stream;
mod time_check;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use hmesh_correlate::{Extractor, Observation, RuleSet};
use hmesh_event::{Parser, RecentHostNames, TimeZone};
use hmesh_proto::SubmitError;
use hmesh_runtime::driver::MeshHandle;
use hmesh_runtime::line_store::{LineBuffer, LineStore};
use hmesh_runtime::metrics::MetricsWriter;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use self::batch::{Batch, BatchBuilder};
pub use self::clock::get_system_zone_path;
use self::deferred::DeferredStore;
use self::gate::InputGate;
pub use self::health::{InputHealth, InputProblem, InputProblemKind};
use self::history::HistoryStore;
use self::hosts::HostTable;
use self::job::{Job, SUBMISSION_OBSERVATIONS};
pub use self::protocol::Protocol;
use self::queue::BatchQueues;
pub use self::queue::SMALL_BATCH_BYTES;
pub use self::report::Report;
pub use self::reservation::{MemoryBudget, Reservation};
pub use self::statistics::DropReason;
use self::statistics::IngestStatistics;
pub use self::stream::EventStream;
use crate::config::IngestConfig;

/// The size limit of a request body, before and after decompression.
pub const MAX_BATCH_BYTES: usize = 16 << 20;
/// A larger batch always goes to a worker.
const MAX_INLINE_BYTES: usize = 1 << 20;
const INLINE_STEP_TIME: Duration = Duration::from_millis(2);
/// Inline parsing may take one part in this many of the event loop's time.
const INLINE_TIME_DIVISOR: u32 = 2;
/// The period over which that share is measured.
const INLINE_BURST_TIME: Duration = Duration::from_millis(10);
/// After this time a worker lets the next batch in, so that a small one never waits for a large one.
const WORKER_STEP_TIME: Duration = Duration::from_millis(10);
/// Bounds what the mesh merges between two runs of its timers.
const MAX_UNSYNCED_OBSERVATIONS: usize = 4 * SUBMISSION_OBSERVATIONS;
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// After this time, an acknowledgement stops waiting for the original lines.
const LINES_SYNC_TIMEOUT: Duration = Duration::from_secs(10);

/// The resources that all inputs of a node share.
pub struct Ingestor {
    /// Holds inputs back until the node can match their events.
    pub gate: InputGate,
    /// Bounds the memory of unparsed input.
    pub budget: MemoryBudget,
    /// Orders the batches that wait for a parser.
    pub queues: BatchQueues,
    /// `ingest.max_read_delay_ms`.
    pub max_read_delay: Duration,
    mesh: MeshHandle,
    lines: Arc<LineStore>,
    /// Whether the last submission failed. Lines then wait in their job, because those of refused
    /// events would evict those of acknowledged ones.
    is_refusing: AtomicBool,
    retention_ms: i64,
    /// `ingest.time_zone`.
    time_zone: Option<TimeZone>,
    system_zone: Mutex<TimeZone>,
    deferred: Arc<tokio::sync::Mutex<DeferredStore>>,
    history: HistoryStore,
    host_names: RecentHostNames,
    free_workers: Arc<Semaphore>,
    free_observations: Semaphore,
    /// Orders the submissions that wait for replication.
    submission_lock: tokio::sync::Mutex<()>,
    /// The total time that they have waited, in milliseconds.
    replication_wait_ms: AtomicU64,
    /// Parsers of past requests, which have learned the JSON layouts of this node's clients.
    idle_parsers: Mutex<Vec<Parser>>,
    /// Extractors hold caches, so they are reused until the rules change.
    idle_extractors: Mutex<Vec<Extractor>>,
    /// The time at which past inline work no longer exceeds its share.
    inline_charged_until: Mutex<Instant>,
    statistics: Mutex<IngestStatistics>,
}

impl Ingestor {
    /// Opens the ingest path's files in `data_directory`.
    pub fn new(
        config: &IngestConfig,
        retention_ms: i64,
        mesh: MeshHandle,
        lines: Arc<LineStore>,
        data_directory: &Path,
        max_deferred_bytes: u64,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            gate: InputGate::default(),
            budget: MemoryBudget::new(config.max_pending_mib)?,
            queues: BatchQueues::new(config.max_workers.get().into()),
            max_read_delay: Duration::from_millis(config.max_read_delay_ms.into()),
            mesh,
            lines,
            is_refusing: AtomicBool::new(false),
            retention_ms,
            time_zone: config.time_zone.clone().map(|name| name.0),
            system_zone: Mutex::new(TimeZone::system()),
            deferred: Arc::new(DeferredStore::open(data_directory, max_deferred_bytes).into()),
            history: HistoryStore::open(data_directory),
            host_names: RecentHostNames::default(),
            free_workers: Arc::new(Semaphore::new(config.max_workers.get().into())),
            free_observations: Semaphore::new(MAX_UNSYNCED_OBSERVATIONS),
            submission_lock: Default::default(),
            replication_wait_ms: AtomicU64::new(0),
            idle_parsers: Mutex::default(),
            idle_extractors: Mutex::default(),
            inline_charged_until: Mutex::new(Instant::now()),
            statistics: Mutex::default(),
        })
    }

    /// Counts one dropped record, request or connection.
    pub fn count_drop(&self, reason: DropReason) {
        self.statistics.lock().count_drop(reason);
    }

    /// Changes the total length of the followed files' last lines that lack a newline.
    pub fn add_unterminated_bytes(&self, byte_count: i64) {
        self.statistics.lock().unterminated_bytes += byte_count;
    }

    /// Calls `action` with the hosts that send to this node.
    pub(crate) fn access_hosts<T>(&self, action: impl FnOnce(&mut HostTable) -> T) -> T {
        action(&mut self.statistics.lock().sources.hosts)
    }

    fn update_clock_error(&self) {
        let error_ms = self.mesh.run_query(|mesh| mesh.get_clock_error_ms());
        self.access_hosts(|hosts| hosts.set_clock_error(error_ms));
    }

    /// Returns the `max_count` worst problems of each kind.
    pub fn get_health(&self, max_count: usize) -> InputHealth {
        self.update_clock_error();
        self.statistics
            .lock()
            .sources
            .get_health(max_count, Instant::now())
    }

    /// Writes the metrics of all inputs.
    pub fn write_metrics(&self, writer: &mut MetricsWriter) {
        self.update_clock_error();
        self.statistics.lock().write_metrics(writer);
        writer
            .begin_gauge(
                "matched_lines_bytes",
                "Disk space of the original lines of matched events.",
            )
            .write_sample(&[], self.lines.get_used_bytes());
        writer
            .begin_gauge(
                "ingest_free_budget_bytes",
                "The unused part of ingest.max_pending_mib.",
            )
            .write_sample(&[], self.budget.get_free_bytes());
        let wait_ms = self.replication_wait_ms.load(Ordering::Relaxed);
        writer
            .begin_counter(
                "ingest_replication_wait_seconds",
                "Time for which inputs waited because the site's peers lacked this node's evidence.",
            )
            .write_sample(&[], wait_ms as f64 / 1000.0);
    }

    /// Runs `work` on one of at most `ingest.max_workers` threads, in order of arrival.
    pub async fn run_on_worker<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let permit = self.free_workers.clone().acquire_owned().await;
        // The permit returns with the result, when the thread is idle and can take the next job.
        let task = tokio::task::spawn_blocking(move || (work(), permit));
        task.await.expect("an ingest worker panicked").0
    }

    fn take_extractor(&self, rules: Arc<RuleSet>) -> Extractor {
        let idle = {
            let mut extractors = self.idle_extractors.lock();
            extractors.retain(|extractor| Arc::ptr_eq(extractor.rules(), &rules));
            extractors.pop()
        };
        idle.unwrap_or_else(|| {
            let identity = self.mesh.run_query(|mesh| mesh.get_identity());
            let mut extractor = Extractor::new(rules);
            extractor.set_site(
                &identity.site_name,
                identity.uplink == hmesh_identity::Uplink::Satellite,
            );
            extractor
        })
    }

    fn run_step(&self, job: &mut Job, rules: Arc<RuleSet>, time_limit: Duration) {
        let mut extractor = self.take_extractor(rules);
        job.run_step(self, &mut extractor, time_limit);
        for _ in 0..std::mem::take(&mut extractor.capped_event_count) {
            self.count_drop(DropReason::ArrayLimit);
        }
        self.idle_extractors.lock().push(extractor);
        if !self.is_refusing.load(Ordering::Relaxed) {
            self.append_lines(&mut job.lines);
        }
    }

    fn append_lines(&self, lines: &mut LineBuffer) {
        if self.lines.append_lines(lines).is_err() {
            self.count_drop(DropReason::MatchedLinesWrite);
        }
    }

    async fn schedule_step(self: &Arc<Self>, mut job: Box<Job>, prefers_inline: bool) -> Box<Job> {
        let rules = self.mesh.get_rules();
        let started = Instant::now();
        let charged_until = started.max(*self.inline_charged_until.lock());
        if prefers_inline && charged_until < started + INLINE_BURST_TIME {
            self.run_step(&mut job, rules, INLINE_STEP_TIME);
            // Time during which the process was descheduled or paused is not work.
            let elapsed = started.elapsed().min(2 * INLINE_STEP_TIME);
            *self.inline_charged_until.lock() = charged_until + elapsed * INLINE_TIME_DIVISOR;
            return job;
        }
        let ingestor = self.clone();
        self.run_on_worker(move || {
            ingestor.run_step(&mut job, rules, WORKER_STEP_TIME);
            if ingestor.lines.enforce_budget().is_err() {
                ingestor.count_drop(DropReason::MatchedLinesWrite);
            }
            job
        })
        .await
    }

    /// Returns an error if the node cannot store observations at present.
    pub async fn check_storage(&self) -> Result<(), SubmitError> {
        self.store_observations(&[], &mut self.lines.create_buffer())
            .await
    }

    /// Waits until the site's peers have enough of this node's evidence. Every input passes here, so
    /// requests queue up and get 429, and connections and files are no longer read.
    async fn wait_for_replication(&self) {
        let _guard = self.submission_lock.lock().await;
        while self.mesh.run_query(|mesh| mesh.is_replication_behind()) {
            let started = Instant::now();
            tokio::time::sleep(REPLICATION_POLL_INTERVAL).await;
            let elapsed_ms = started.elapsed().as_millis() as u64;
            (self.replication_wait_ms).fetch_add(elapsed_ms, Ordering::Relaxed);
        }
    }

    /// Returns `Ok` once `observations`, at most [`MAX_UNSYNCED_OBSERVATIONS`], are on disk. Takes
    /// `lines` unless the mesh refuses the submission.
    async fn store_observations(
        &self,
        observations: &[Observation],
        lines: &mut LineBuffer,
    ) -> Result<(), SubmitError> {
        let _permit = self
            .free_observations
            .acquire_many(observations.len() as u32)
            .await;
        if !observations.is_empty() {
            self.wait_for_replication().await;
        }
        let submission = self.mesh.submit_observations(observations);
        (self.is_refusing).store(submission.is_err(), Ordering::Relaxed);
        let submission = submission?;
        self.append_lines(lines);
        if observations.is_empty() {
            return submission.wait_until_durable().await;
        }
        let commit = self.lines.commit_lines();
        if let Some((name, value)) = commit.state {
            self.mesh.store_state(&name, value);
        }
        // The evidence counts without its lines, so their failure refuses no event.
        let sync_lines = async {
            let sync = self.lines.sync_lines(commit.append_count);
            if !matches!(
                tokio::time::timeout(LINES_SYNC_TIMEOUT, sync).await,
                Ok(Ok(()))
            ) {
                self.count_drop(DropReason::MatchedLinesWrite);
            }
            Ok(())
        };
        tokio::try_join!(submission.wait_until_durable(), sync_lines).map(|_| ())
    }
}
