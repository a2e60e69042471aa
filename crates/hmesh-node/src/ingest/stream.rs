//! The parser state of one request, connection or file, and the steps of each of its batches.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hmesh_event::{Parser, ParserOptions, TimeZone};
use hmesh_proto::SubmitError;

use super::job::{Job, SUBMISSION_CONTRIBUTIONS};
use super::time_check::TimeCheck;
use super::{
    Batch, DropReason, Ingestor, MAX_INLINE_BYTES, MAX_UNSYNCED_CONTRIBUTIONS, Protocol, Report,
};
use crate::driver::get_unix_ms;

const MAX_IDLE_PARSERS: usize = 8;
const DISK_RETRY_DELAY: Duration = Duration::from_secs(1);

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

impl Ingestor {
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
                        self.ingestor.count_drop(DropReason::Disk);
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
