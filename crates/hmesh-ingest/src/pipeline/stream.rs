//! The parser state of one request, connection or file, and the steps of each of its batches.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hmesh_event::{Parser, ParserOptions, RepeatSummaries, SourceSettings, TimeZone};
use hmesh_proto::SubmitError;
use tokio_util::sync::CancellationToken;

use super::deferred::DeferredBuffer;
use super::job::{Job, SUBMISSION_OBSERVATIONS};
use super::repeat_fetcher::RepeatFetcher;
use super::time_check::TimeCheck;
use super::{
    Batch, DropReason, Ingestor, MAX_INLINE_BYTES, MAX_UNSYNCED_OBSERVATIONS, Protocol, Report,
};

const MAX_IDLE_PARSERS: usize = 8;
const DISK_RETRY_DELAY: Duration = Duration::from_secs(1);
const RESUMPTION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The records of one request, connection or file, in order.
pub struct EventStream {
    /// Added to the time of every event.
    pub shift_ms: i64,
    /// The declared host and formats of the next batch.
    pub settings: Arc<SourceSettings>,
    /// If set, a disk failure cancels this token and is retried, even if the client has retries.
    pub disk_failure: Option<CancellationToken>,
    ingestor: Arc<Ingestor>,
    protocol: Protocol,
    /// `None` while a job holds it.
    parser: Option<Parser>,
    deferred: Option<DeferredBuffer>,
    /// `None` follows the system's zone.
    time_zone: Option<TimeZone>,
}

impl Ingestor {
    /// Starts a request, connection or file. `time_zone` overrides `ingest.time_zone`.
    pub fn open_stream(
        self: &Arc<Self>,
        protocol: Protocol,
        time_zone: Option<TimeZone>,
    ) -> EventStream {
        let idle_parser = if protocol.is_request() {
            self.idle_parsers.lock().pop()
        } else {
            None
        };
        let mut parser = idle_parser.unwrap_or_else(|| {
            Parser::new(ParserOptions {
                count_equal_lines: protocol.counts_equal_lines(),
                ..ParserOptions::default()
            })
        });
        parser.set_shared_history(match protocol.counts_equal_lines() {
            true => Arc::new(self.history.shared.create_file_history()),
            false => self.history.shared.clone(),
        });
        EventStream {
            shift_ms: 0,
            settings: Arc::default(),
            disk_failure: None,
            ingestor: self.clone(),
            protocol,
            parser: Some(parser),
            deferred: protocol
                .defers_lines()
                .then(|| DeferredBuffer::new(protocol)),
            time_zone: time_zone.or_else(|| self.time_zone.clone()),
        }
    }
}

impl EventStream {
    fn get_time_zone(&self) -> TimeZone {
        (self.time_zone.clone()).unwrap_or_else(|| self.ingestor.system_zone.lock().clone())
    }

    /// Takes the parser, with `time_zone` and the stream's present settings.
    fn take_parser(&mut self, time_zone: TimeZone) -> Parser {
        let mut parser = self
            .parser
            .take()
            .expect("a stream is not used after a failed or cancelled batch");
        parser.set_time_zone(time_zone);
        parser.set_settings(self.settings.clone());
        parser
    }

    fn create_job(&mut self, batch: Batch, time_zone: &TimeZone) -> Box<Job> {
        let parser = self.take_parser(time_zone.clone());
        let time_check = TimeCheck::new(
            self.protocol,
            batch.received_ms,
            self.ingestor.retention_ms,
            self.shift_ms,
        );
        let lines = self.ingestor.lines.create_buffer();
        let mut job = Box::new(Job::new(batch, parser, time_check, lines));
        job.deferred = self.deferred.take();
        job.file_path.clone_from(&self.settings.file_path);
        job
    }

    /// Returns `error` if the client will send the batch again, and otherwise waits for a retry.
    async fn handle_disk_failure(&mut self, error: SubmitError) -> Result<(), SubmitError> {
        self.ingestor.count_drop(DropReason::Disk);
        if let Some(token) = &self.disk_failure {
            token.cancel();
        } else if self.protocol.has_client_retries() {
            return Err(error);
        }
        tokio::time::sleep(DISK_RETRY_DELAY).await;
        Ok(())
    }

    async fn store_deferred_lines(
        &mut self,
        job: &mut Job,
        time_zone: &TimeZone,
    ) -> Result<(), SubmitError> {
        while let Some(deferred) = &mut job.deferred
            && let Some((direction, record)) = deferred.take_record(time_zone, &self.settings)
        {
            while let Err(error) = self
                .ingestor
                .store_deferred_record(direction, record.clone())
                .await
            {
                self.handle_disk_failure(SubmitError::DiskFailure(error.to_string()))
                    .await?;
            }
        }
        Ok(())
    }

    /// A repeat summary is matched with the site's evidence once, so after a pause it waits for the
    /// node to catch up. Plain syslog does not wait, because its senders could lose lines.
    /// Returns what a leaf needs to fetch that evidence.
    async fn prepare_repeat_summaries(&mut self, batch: &Batch) -> Option<RepeatFetcher> {
        (self.settings.repeat_summaries == RepeatSummaries::Match).then_some(())?;
        memchr::memmem::find(batch.get_bytes(), b"message repeated ")?;
        let mesh = &self.ingestor.mesh;
        let may_wait = self.protocol == Protocol::File || self.protocol.has_client_retries();
        while may_wait && mesh.is_resuming() {
            tokio::time::sleep(RESUMPTION_POLL_INTERVAL).await;
        }
        (mesh.run_query(|mesh| mesh.lacks_site_evidence())).then(RepeatFetcher::default)
    }

    /// Returns `Ok` once all observations of `batch` are on disk. If the disk fails and the client
    /// cannot send the batch again, this retries until the disk works. An error ends the stream.
    pub async fn ingest_batch(&mut self, batch: Batch) -> Result<Report, SubmitError> {
        let byte_count = batch.get_byte_count();
        if byte_count == 0 {
            return Ok(Report::default());
        }
        self.ingestor.gate.wait_until_open(self.protocol).await;
        let repeat_fetcher = self.prepare_repeat_summaries(&batch).await;
        let started = Instant::now();
        // A request was admitted as a whole.
        let _permit = match self.protocol.is_request() {
            true => None,
            false => self.ingestor.queues.admit_stream_batch(byte_count).await,
        };
        let time_zone = self.get_time_zone();
        let mut job = self.create_job(batch, &time_zone);
        let mut prefers_inline = byte_count <= MAX_INLINE_BYTES && repeat_fetcher.is_none();
        job.repeat_fetcher = repeat_fetcher;
        while !job.is_finished {
            job = self
                .ingestor
                .schedule_step(job, std::mem::take(&mut prefers_inline))
                .await;
            self.store_deferred_lines(&mut job, &time_zone).await?;
            if job.is_finished || job.observations.len() >= SUBMISSION_OBSERVATIONS {
                // One line with a repeat count can exceed a submission by itself.
                for observations in job.observations.chunks(MAX_UNSYNCED_OBSERVATIONS / 2) {
                    while let Err(error) = self
                        .ingestor
                        .store_observations(observations, &mut job.lines)
                        .await
                    {
                        self.handle_disk_failure(error).await?;
                    }
                }
                job.observations.clear();
            }
        }
        self.ingestor.history.save_zeek_headers().await;
        self.ingestor.statistics.lock().record_batch(
            self.protocol,
            byte_count,
            &job.report,
            started,
        );
        (self.parser, self.deferred) = (Some(job.parser), job.deferred);
        Ok(job.report)
    }

    /// Restores the parser's state (column headers, counts of equal lines) from `lines`, which were
    /// ingested before a restart.
    pub fn replay_lines(&mut self, lines: &[u8]) {
        let batch = Batch::from_lines(lines.to_vec().into());
        let mut parser = self.take_parser(self.get_time_zone());
        parser.set_pack_parsers(self.ingestor.mesh.get_rules().pack().get_parsers());
        batch.preview_records(&parser);
        batch.replay_records(&mut parser);
        self.parser = Some(parser);
    }
}

impl Drop for EventStream {
    fn drop(&mut self) {
        let mut idle_parsers = self.ingestor.idle_parsers.lock();
        if self.protocol.is_request()
            && idle_parsers.len() < MAX_IDLE_PARSERS
            && let Some(mut parser) = self.parser.take()
        {
            parser.reset_stream();
            idle_parsers.push(parser);
        }
    }
}
