//! The path from a batch of records to durable contributions, shared by all inputs.
//!
//! A small batch is parsed on the caller's thread, because two thread wake-ups cost more than
//! parsing it. Large batches, and small ones beyond a quarter of the event loop's time, go to worker
//! threads, so that overload cannot delay the mesh's timers.

mod batch;
mod job;
mod lines;
mod statistics;

use std::sync::Arc;
use std::time::{Duration, Instant};

use hmesh_correlate::{Contribution, Extractor, RuleSet};
use hmesh_event::{Parser, ParserOptions, TimeZone};
use hmesh_proto::SubmitError;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use self::batch::{Batch, BatchBuilder};
pub use self::job::Report;
use self::job::{Job, SUBMISSION_CONTRIBUTIONS, TimeCheck};
pub use self::lines::LineStore;
use self::statistics::Statistics;
use crate::config::IngestConfig;
use crate::driver::{MeshHandle, get_unix_ms};
use crate::metrics::MetricsWriter;

/// The size limit of a request body, before and after decompression.
pub const MAX_BATCH_BYTES: usize = 16 << 20;
/// A larger batch always goes to a worker.
const MAX_INLINE_BYTES: usize = 256 << 10;
const INLINE_STEP_TIME: Duration = Duration::from_millis(2);
/// Inline parsing may take one part in this many of the event loop's time.
const INLINE_TIME_DIVISOR: u32 = 4;
/// The period over which that share is measured.
const INLINE_BURST_TIME: Duration = Duration::from_millis(20);
/// After this time a worker lets the next batch in, so that a small one never waits for a large one.
const WORKER_STEP_TIME: Duration = Duration::from_millis(10);
/// Bounds what the mesh merges between two runs of its timers.
const MAX_UNSYNCED_CONTRIBUTIONS: usize = 4 * SUBMISSION_CONTRIBUTIONS;
const MAX_IDLE_PARSERS: usize = 8;
const DISK_RETRY_DELAY: Duration = Duration::from_secs(1);

/// How records arrive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Http,
    Relp,
    SyslogTcp,
    SyslogUdp,
    File,
}

impl Protocol {
    /// Returns the value of the metric label `input`.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Http => "http",
            Self::Relp => "relp",
            Self::SyslogTcp => "syslog_tcp",
            Self::SyslogUdp => "syslog_udp",
            Self::File => "file",
        }
    }

    /// Whether the client sends a batch again if it is not acknowledged.
    fn has_client_retries(self) -> bool {
        matches!(self, Self::Http | Self::Relp)
    }
}

/// The resources that all inputs of a node share.
pub struct Ingestor {
    mesh: MeshHandle,
    lines: Arc<LineStore>,
    retention_ms: i64,
    time_zone: TimeZone,
    free_bytes: Semaphore,
    free_workers: Arc<Semaphore>,
    free_contributions: Semaphore,
    /// Parsers of past requests, which have learned the JSON layouts of this node's clients.
    idle_parsers: Mutex<Vec<Parser>>,
    idle_extractors: Mutex<Vec<(Arc<RuleSet>, Box<Extractor>)>>,
    /// The time at which past inline work no longer exceeds its share.
    inline_charged_until: Mutex<Instant>,
    statistics: Mutex<Statistics>,
}

/// A share of `ingest.max_pending_mib`, released on drop.
pub struct Reservation<'a> {
    ingestor: &'a Ingestor,
    byte_count: usize,
}

impl Reservation<'_> {
    /// Returns false if the budget cannot cover `byte_count`, which is at most [`MAX_BATCH_BYTES`].
    pub fn try_grow_to(&mut self, byte_count: usize) -> bool {
        let missing_bytes = byte_count.saturating_sub(self.byte_count);
        let Ok(permit) = self
            .ingestor
            .free_bytes
            .try_acquire_many(missing_bytes as u32)
        else {
            self.ingestor.count_drop("over_capacity");
            return false;
        };
        permit.forget();
        self.byte_count += missing_bytes;
        true
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.ingestor.free_bytes.add_permits(self.byte_count);
    }
}

impl Ingestor {
    pub fn new(
        config: &IngestConfig,
        retention_ms: i64,
        mesh: MeshHandle,
        lines: Arc<LineStore>,
    ) -> anyhow::Result<Self> {
        let max_pending_bytes = (config.max_pending_mib as usize) << 20;
        anyhow::ensure!(
            max_pending_bytes >= MAX_BATCH_BYTES,
            "ingest.max_pending_mib = {} is below the size of one request, {} MiB",
            config.max_pending_mib,
            MAX_BATCH_BYTES >> 20
        );
        Ok(Self {
            mesh,
            lines,
            retention_ms,
            time_zone: config
                .time_zone
                .clone()
                .map_or_else(TimeZone::system, |name| name.0),
            free_bytes: Semaphore::new(max_pending_bytes),
            free_workers: Arc::new(Semaphore::new(config.max_workers.get().into())),
            free_contributions: Semaphore::new(MAX_UNSYNCED_CONTRIBUTIONS),
            idle_parsers: Mutex::default(),
            idle_extractors: Mutex::default(),
            inline_charged_until: Mutex::new(Instant::now()),
            statistics: Mutex::new(Statistics::new(&[
                "over_capacity",
                "disk",
                "udp_queue_full",
                "file_unreadable",
            ])),
        })
    }

    /// Starts a request, connection or file. `time_zone` overrides `ingest.time_zone`.
    pub fn open_stream(
        self: &Arc<Self>,
        protocol: Protocol,
        time_zone: Option<TimeZone>,
    ) -> EventStream {
        let is_pooled = protocol == Protocol::Http && time_zone.is_none();
        let idle_parser = if is_pooled {
            self.idle_parsers.lock().pop()
        } else {
            None
        };
        let parser = idle_parser.unwrap_or_else(|| {
            Parser::new(ParserOptions {
                time_zone: time_zone.unwrap_or_else(|| self.time_zone.clone()),
                count_equal_lines: protocol == Protocol::File,
            })
        });
        EventStream {
            shift_ms: 0,
            ingestor: self.clone(),
            protocol,
            parser: Some(parser),
            is_pooled,
        }
    }

    pub fn create_reservation(&self) -> Reservation<'_> {
        Reservation {
            ingestor: self,
            byte_count: 0,
        }
    }

    pub fn count_drop(&self, reason: &'static str) {
        self.statistics.lock().count_drop(reason);
    }

    pub fn write_metrics(&self, writer: &mut MetricsWriter) {
        self.statistics.lock().write_metrics(writer);
        writer
            .begin_gauge(
                "matched_lines_bytes",
                "Disk space of the original lines of matched events.",
            )
            .write_sample(&[], self.lines.get_used_bytes());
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

    /// Calls `work` with an extractor for `rules`. Extractors hold caches, so they are reused.
    fn use_extractor(&self, rules: Arc<RuleSet>, work: impl FnOnce(&mut Extractor)) {
        let idle = {
            let mut extractors = self.idle_extractors.lock();
            extractors.retain(|(other, _)| Arc::ptr_eq(other, &rules));
            extractors.pop()
        };
        let mut entry = idle.unwrap_or_else(|| (rules.clone(), Box::new(Extractor::new(rules))));
        work(&mut entry.1);
        self.idle_extractors.lock().push(entry);
    }

    fn run_step(&self, job: &mut Job, rules: Arc<RuleSet>, time_limit: Duration) {
        self.use_extractor(rules, |extractor| job.run_step(extractor, time_limit));
        if self
            .lines
            .append_lines(std::mem::take(&mut job.lines))
            .is_err()
        {
            self.count_drop("matched_lines_write");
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
            job
        })
        .await
    }

    /// Returns `Ok` once `contributions`, at most [`MAX_UNSYNCED_CONTRIBUTIONS`], are on disk.
    async fn store_contributions(&self, contributions: &[Contribution]) -> Result<(), SubmitError> {
        let _permit = self
            .free_contributions
            .acquire_many(contributions.len() as u32)
            .await;
        self.mesh
            .submit_contributions(contributions.to_vec())?
            .wait_until_durable()
            .await
    }
}

/// The records of one request, connection or file, in order.
pub struct EventStream {
    /// Added to the time of every event.
    pub shift_ms: i64,
    ingestor: Arc<Ingestor>,
    protocol: Protocol,
    /// `None` while a job holds it.
    parser: Option<Parser>,
    is_pooled: bool,
}

impl EventStream {
    fn create_job(&mut self, batch: Batch) -> Box<Job> {
        let parser = self
            .parser
            .take()
            .expect("a stream is not used after a failed or cancelled batch");
        let time_check = TimeCheck::new(
            self.protocol,
            get_unix_ms(),
            self.ingestor.retention_ms,
            self.shift_ms,
        );
        Box::new(Job::new(batch, parser, time_check))
    }

    /// Returns `Ok` once all contributions of `batch` are on disk. If the disk fails and the client
    /// cannot send the batch again, this retries until the disk works. An error ends the stream.
    pub async fn ingest_batch(&mut self, batch: Batch) -> Result<Report, SubmitError> {
        let (started, byte_count) = (Instant::now(), batch.get_byte_count());
        if byte_count == 0 {
            return Ok(Report::default());
        }
        let mut job = self.create_job(batch);
        let mut prefers_inline = byte_count <= MAX_INLINE_BYTES;
        while !job.is_finished {
            job = self
                .ingestor
                .schedule_step(job, std::mem::take(&mut prefers_inline))
                .await;
            if job.is_finished || job.contributions.len() >= SUBMISSION_CONTRIBUTIONS {
                // One line with a repeat count can exceed a submission by itself.
                for contributions in job.contributions.chunks(MAX_UNSYNCED_CONTRIBUTIONS / 2) {
                    while let Err(error) = self.ingestor.store_contributions(contributions).await {
                        self.ingestor.count_drop("disk");
                        if self.protocol.has_client_retries() {
                            return Err(error);
                        }
                        tokio::time::sleep(DISK_RETRY_DELAY).await;
                    }
                }
                job.contributions.clear();
            }
        }
        self.ingestor.statistics.lock().record_batch(
            self.protocol,
            byte_count,
            &mut job.report,
            started,
        );
        self.parser = Some(job.parser);
        Ok(job.report)
    }

    /// Restores the parser's state (column headers, counts of equal lines) from `lines`, which were
    /// ingested before a restart.
    pub fn replay_lines(&mut self, lines: &[u8]) {
        if let Some(parser) = &mut self.parser {
            lines
                .split(|byte| *byte == b'\n')
                .for_each(|line| parser.replay_line(line));
        }
    }
}

impl Drop for EventStream {
    fn drop(&mut self) {
        let mut idle_parsers = self.ingestor.idle_parsers.lock();
        if self.is_pooled
            && idle_parsers.len() < MAX_IDLE_PARSERS
            && let Some(mut parser) = self.parser.take()
        {
            parser.reset_stream();
            idle_parsers.push(parser);
        }
    }
}
