//! Parses and matches the records of one batch, in steps of bounded size.

use std::time::{Duration, Instant};

use hmesh_correlate::{Contribution, Extractor};
use hmesh_event::{Event, MAX_JSON_DEPTH, ParseError, Parser, TimeError};
use serde::Serialize;

use super::Protocol;
use super::batch::Batch;
use super::lines::LineBuffer;

/// A step ends at this many contributions, which the mesh merges in a few milliseconds.
pub const SUBMISSION_CONTRIBUTIONS: usize = 2048;
/// The clock is read once for this many bytes of input.
const CLOCK_INTERVAL_BYTES: usize = 8 << 10;
/// An event this far from the node's clock shows in the clock skew metric.
const SKEW_THRESHOLD_MS: u64 = 300_000;
/// During a replay every event is skewed, so only one in this many is sampled.
const SKEW_SAMPLE_INTERVAL: u32 = 256;

/// The reply to `POST /v1/events`.
#[derive(Default, Serialize)]
pub struct Report {
    /// The number of accepted records.
    pub accepted: u64,
    /// The first rejected records: 1,024, and one more for each 64 bytes of the batch.
    pub rejected: Vec<Rejection>,
    /// The number of rejected records beyond those listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rejected_unlisted: Option<u64>,
    /// The number of contributions extracted.
    #[serde(skip)]
    pub contribution_count: u64,
    /// Samples of host name and clock offset in milliseconds.
    #[serde(skip)]
    pub skews: Vec<(String, i64)>,
}

/// A record that yields no event.
#[derive(Serialize)]
pub struct Rejection {
    /// The line or array element, from 1.
    pub line: u64,
    pub reason: Reason,
}

/// Why a record is rejected.
#[derive(Debug, thiserror::Error)]
pub enum Reason {
    #[error(transparent)]
    Parse(#[from] ParseError),
    #[error(transparent)]
    Time(#[from] TimeError),
}

impl Reason {
    /// Whether the record is too long or too deeply nested.
    pub fn is_limit(&self) -> bool {
        matches!(
            self,
            Self::Parse(ParseError::LineTooLong | ParseError::TooDeep)
        )
    }

    /// Returns the value of the metric label `reason`.
    pub fn get_label(&self) -> &'static str {
        match self {
            Self::Parse(ParseError::LineTooLong) => "too_long",
            Self::Parse(_) => "malformed",
            Self::Time(TimeError::TooFarAhead(_)) => "too_far_ahead",
            Self::Time(TimeError::TooOld(_)) => "too_old",
            Self::Time(_) => "no_timestamp",
        }
    }
}

impl Serialize for Reason {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// The progress of one batch. It moves to a worker thread and back.
pub struct Job {
    pub parser: Parser,
    pub report: Report,
    /// Extracted but not yet submitted.
    pub contributions: Vec<Contribution>,
    /// Matched but not yet stored.
    pub lines: LineBuffer,
    pub is_finished: bool,
    batch: Batch,
    time_check: TimeCheck,
    line_number: u64,
}

/// Fixes each event's time, and checks it against the clock.
pub struct TimeCheck {
    received_ms: i64,
    retention_ms: i64,
    shift_ms: i64,
    uses_receipt_time: bool,
    skewed_count: u32,
}

impl TimeCheck {
    pub fn new(protocol: Protocol, received_ms: i64, retention_ms: i64, shift_ms: i64) -> Self {
        let uses_receipt_time = matches!(protocol, Protocol::SyslogTcp | Protocol::SyslogUdp);
        Self {
            received_ms,
            retention_ms,
            shift_ms,
            uses_receipt_time,
            skewed_count: 0,
        }
    }

    fn validate_event(
        &mut self,
        event: &mut Event<'_>,
        skews: &mut Vec<(String, i64)>,
    ) -> Result<(), TimeError> {
        event.time_ms = event
            .time_ms
            .map(|time_ms| time_ms.saturating_add(self.shift_ms));
        if self.uses_receipt_time {
            event.time_ms.get_or_insert(self.received_ms);
        }
        let skew_ms = event.require_time()?.saturating_sub(self.received_ms);
        if skew_ms.unsigned_abs() > SKEW_THRESHOLD_MS {
            if self.skewed_count.is_multiple_of(SKEW_SAMPLE_INTERVAL) {
                let host = event.get("host.name").unwrap_or("unknown");
                skews.push((host.chars().take(64).collect(), skew_ms));
            }
            self.skewed_count += 1;
        }
        event
            .validate_time(self.received_ms, self.retention_ms)
            .map(drop)
    }
}

impl Job {
    pub fn new(batch: Batch, parser: Parser, time_check: TimeCheck) -> Self {
        Self {
            parser,
            report: Report::default(),
            contributions: Vec::new(),
            lines: LineBuffer::default(),
            is_finished: false,
            batch,
            time_check,
            line_number: 0,
        }
    }

    /// Processes records until the batch ends, a submission is full, or `time_limit` has passed.
    pub fn run_step(&mut self, extractor: &mut Extractor, time_limit: Duration) {
        let started = Instant::now();
        let mut unclocked_bytes = 0;
        while self.contributions.len() < SUBMISSION_CONTRIBUTIONS {
            let Some(record) = self.batch.next_record() else {
                self.is_finished = true;
                return;
            };
            self.line_number += 1;
            unclocked_bytes += record.len() + 1;
            let result = match self.parser.parse_line(record, self.time_check.received_ms) {
                Ok(None) => Ok(()),
                Ok(Some(mut event)) => match self
                    .time_check
                    .validate_event(&mut event, &mut self.report.skews)
                {
                    Ok(()) => {
                        let first_index = self.contributions.len();
                        extractor.extract(&event, &mut self.contributions);
                        if self.contributions.len() > first_index {
                            self.report.contribution_count +=
                                (self.contributions.len() - first_index) as u64;
                            self.lines
                                .push_line(event.line(), &self.contributions[first_index..]);
                        }
                        self.report.accepted += 1;
                        Ok(())
                    }
                    // The parser reads a line that starts with `[` as text.
                    Err(_) if record.starts_with(&[b'['; MAX_JSON_DEPTH + 1]) => {
                        Err(ParseError::TooDeep.into())
                    }
                    Err(error) => Err(error.into()),
                },
                Err(error) => Err(error.into()),
            };
            if let Err(reason) = result {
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
