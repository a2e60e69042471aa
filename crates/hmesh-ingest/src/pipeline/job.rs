//! Parses and matches the records of one batch, in steps of bounded size.

use std::time::{Duration, Instant};

use hmesh_correlate::{Extractor, Observation};
use hmesh_event::Parser;
use hmesh_runtime::line_store::LineBuffer;

use super::batch::Batch;
use super::deferred::{DeferredBuffer, SkewDirection};
use super::repeat_fetcher::RepeatFetcher;
use super::report::{Reason, Rejection, Report};
use super::time_check::TimeCheck;
use super::{DropReason, Ingestor};

/// A step ends at this many observations, which the mesh merges in a few milliseconds.
pub const SUBMISSION_OBSERVATIONS: usize = 2048;
/// The clock is read once for this many bytes of input.
const CLOCK_INTERVAL_BYTES: usize = 8 << 10;

/// The progress of one batch. It moves to a worker thread and back.
pub struct Job {
    pub parser: Parser,
    pub report: Report,
    /// Extracted but not yet submitted.
    pub observations: Vec<Observation>,
    /// The original lines of `observations`, unless they are in the store already.
    pub lines: LineBuffer,
    /// Matched, but rejected for their time. `None` if the input defers no lines.
    pub deferred: Option<DeferredBuffer>,
    pub is_finished: bool,
    /// The file that the batch is from.
    pub file_path: Option<String>,
    /// Set on a leaf if the batch has a repeat summary.
    pub repeat_fetcher: Option<RepeatFetcher>,
    batch: Batch,
    time_check: TimeCheck,
    line_number: u64,
}

impl Job {
    pub fn new(batch: Batch, parser: Parser, time_check: TimeCheck, lines: LineBuffer) -> Self {
        Self {
            parser,
            report: Report::default(),
            observations: Vec::new(),
            lines,
            deferred: None,
            is_finished: false,
            file_path: None,
            repeat_fetcher: None,
            batch,
            time_check,
            line_number: 0,
        }
    }

    /// Processes records until the batch ends, a submission is full, or `time_limit` has passed.
    pub fn run_step(
        &mut self,
        ingestor: &Ingestor,
        extractor: &mut Extractor,
        time_limit: Duration,
    ) {
        let started = Instant::now();
        (self.parser).set_pack_parsers(extractor.rules().pack().get_parsers());
        if self.line_number == 0 {
            self.batch.preview_records(&self.parser);
        }
        let mut unclocked_bytes = 0;
        while self.observations.len() < SUBMISSION_OBSERVATIONS {
            let Some(record) = self.batch.read_record(&mut self.parser) else {
                self.is_finished = true;
                return;
            };
            self.line_number += 1;
            unclocked_bytes += record.len() + 1;
            let mut extract_record = || {
                let Some(mut event) = self
                    .parser
                    .parse_line(record, self.time_check.get_unshifted_now_ms())?
                else {
                    if let Some(deferred) = &mut self.deferred {
                        deferred.push_header(record);
                    }
                    return Ok(());
                };
                let first_index = self.observations.len();
                if let Err(error) = self
                    .time_check
                    .validate_event(&mut event, &mut self.report.sources)
                {
                    if let Some(deferred) = &mut self.deferred
                        && let Some(direction) = SkewDirection::from_error(&error)
                    {
                        extractor.extract_observations(&event, &mut self.observations);
                        if self.observations.drain(first_index..).len() > 0 {
                            deferred.push_line(direction, event.line());
                        }
                    }
                    return Err(error.into());
                }
                self.report.accepted += 1;
                extractor.extract_observations(&event, &mut self.observations);
                if let extracted @ [_, ..] = &mut self.observations[first_index..] {
                    self.report.contribution_count += extracted.len() as u64;
                    if let (Some(path), None) = (&self.file_path, &extracted[0].host) {
                        self.report.sources.add_hostless_line(path);
                    }
                    if event.exceeds_repeat_limit {
                        ingestor.count_drop(DropReason::RepeatLimit);
                    }
                    if event.has_ambiguous_time {
                        ingestor.count_drop(DropReason::AmbiguousTime);
                    }
                    if event.follows_eviction() {
                        ingestor.count_drop(DropReason::EqualLineLimit);
                    }
                    if let Some(summary) = event.record_match() {
                        let is_other_host = ingestor.host_names.build_other_host_test(&event);
                        let busy_keys = &mut extractor.busy_keys;
                        let mut fetched = Vec::new();
                        if let Some(fetcher) = &mut self.repeat_fetcher
                            && let Some(lookup) = (ingestor.mesh).run_query(|mesh| {
                                mesh.build_repeat_lookup(&summary, busy_keys, &extracted[0])
                            })
                        {
                            match fetcher.fetch_facts(&ingestor.mesh, lookup) {
                                Some(facts) => fetched = facts,
                                None => ingestor.count_drop(DropReason::RepeatTimeout),
                            }
                        }
                        (ingestor.mesh).run_query(|mesh| {
                            mesh.identify_repeats(
                                &summary,
                                &is_other_host,
                                &fetched,
                                busy_keys,
                                extracted,
                            )
                        });
                        unclocked_bytes += CLOCK_INTERVAL_BYTES;
                    }
                    ingestor.host_names.record_event(&event);
                    for simultaneous in
                        extracted.chunk_by(|left, right| left.time_ms == right.time_ms)
                    {
                        self.lines.push_line(event.line(), simultaneous);
                    }
                }
                Ok(())
            };
            if let Err(reason) = extract_record() {
                self.reject_record(reason);
            }
            if unclocked_bytes >= CLOCK_INTERVAL_BYTES {
                unclocked_bytes = 0;
                if started.elapsed() >= time_limit {
                    return;
                }
            }
        }
    }

    fn reject_record(&mut self, reason: Reason) {
        let report = &mut self.report;
        // The reply stays proportional to the request, even if each line is one byte.
        if report.rejected.len() < 1024 + self.batch.get_byte_count() / 64 {
            report.rejected.push(Rejection {
                line: self.line_number,
                reason,
            });
        } else {
            *report.rejected_unlisted.get_or_insert(0) += 1;
        }
    }
}
