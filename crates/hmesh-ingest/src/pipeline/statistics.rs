//! The counters of the ingest path.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hmesh_runtime::metrics::MetricsWriter;
use prometheus::{Histogram, HistogramOpts};

use super::health::SourceTracker;
use super::{Protocol, Report};

/// 0.25 s is the promised p99 of an acknowledgement.
const DURATION_BUCKETS_SECONDS: [f64; 10] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0, 5.0];
/// Each protocol logs at most one rejection in this interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Why input was refused or lost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DropReason {
    OverCapacity,
    Disk,
    UdpQueueFull,
    FileUnreadable,
    LineTooLong,
    ConnectionError,
    MatchedLinesWrite,
    DeferredLinesEvicted,
    RotatedFileMissing,
    PartialLine,
    ArrayLimit,
    RepeatLimit,
    RepeatTimeout,
    EqualLineLimit,
    EventShortened,
    AmbiguousTime,
    InvalidRecord,
    RequestRefused,
}

/// Every reason is exported from the start, so that Prometheus sees its first increase.
const DROP_LABELS: [(DropReason, &str); 18] = [
    (DropReason::OverCapacity, "over_capacity"),
    (DropReason::Disk, "disk"),
    (DropReason::UdpQueueFull, "udp_queue_full"),
    (DropReason::FileUnreadable, "file_unreadable"),
    (DropReason::LineTooLong, "line_too_long"),
    (DropReason::ConnectionError, "connection_error"),
    (DropReason::MatchedLinesWrite, "matched_lines_write"),
    (DropReason::DeferredLinesEvicted, "deferred_lines_evicted"),
    (DropReason::RotatedFileMissing, "rotated_file_missing"),
    (DropReason::PartialLine, "partial_line"),
    (DropReason::ArrayLimit, "array_limit"),
    (DropReason::RepeatLimit, "repeat_limit"),
    (DropReason::RepeatTimeout, "repeat_timeout"),
    (DropReason::EqualLineLimit, "equal_line_limit"),
    (DropReason::EventShortened, "event_shortened"),
    (DropReason::AmbiguousTime, "ambiguous_time"),
    (DropReason::InvalidRecord, "invalid_record"),
    (DropReason::RequestRefused, "request_refused"),
];

#[derive(Default)]
struct ProtocolCounters {
    byte_count: u64,
    accepted_count: u64,
    contribution_count: u64,
    rejected_counts: BTreeMap<&'static str, u64>,
    warned_at: Option<Instant>,
}

pub struct IngestStatistics {
    protocols: BTreeMap<&'static str, ProtocolCounters>,
    pub sources: SourceTracker,
    pub unterminated_bytes: i64,
    drops: BTreeMap<DropReason, u64>,
    durations: Histogram,
}

impl Default for IngestStatistics {
    fn default() -> Self {
        let options = HistogramOpts::new(
            "hmesh_ingest_duration_seconds",
            "Time from the last byte of a batch until its contributions are on disk.",
        );
        Self {
            // A Prometheus rule can notice that no event arrives only if a series exists.
            protocols: [(Protocol::Http.get_label(), ProtocolCounters::default())].into(),
            sources: SourceTracker::default(),
            unterminated_bytes: 0,
            drops: BTreeMap::new(),
            durations: Histogram::with_opts(options.buckets(DURATION_BUCKETS_SECONDS.into()))
                .expect("the buckets increase"),
        }
    }
}

impl IngestStatistics {
    pub fn count_drop(&mut self, reason: DropReason) {
        *self.drops.entry(reason).or_default() += 1;
    }

    pub fn record_batch(
        &mut self,
        protocol: Protocol,
        byte_count: usize,
        report: &Report,
        started: Instant,
    ) {
        self.durations.observe(started.elapsed().as_secs_f64());
        let input = protocol.get_label();
        let counters = self.protocols.entry(input).or_default();
        counters.byte_count += byte_count as u64;
        counters.accepted_count += report.accepted;
        counters.contribution_count += report.contribution_count;
        let listed = report
            .rejected
            .iter()
            .map(|rejection| (rejection.reason.get_label(), 1));
        for (label, count) in
            listed.chain(report.rejected_unlisted.map(|count| ("unlisted", count)))
        {
            *counters.rejected_counts.entry(label).or_default() += count;
        }
        if let Some(rejection) = report.rejected.first()
            && counters
                .warned_at
                .is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
        {
            counters.warned_at = Some(started);
            tracing::warn!(input, reason = %rejection.reason, "rejected an event");
        }
        if !matches!(protocol, Protocol::Deferred { .. }) {
            self.sources.add_samples(&report.sources, Instant::now());
        }
    }

    pub fn write_metrics(&self, writer: &mut MetricsWriter) {
        let mut write_inputs = |name, help, get_value: fn(&ProtocolCounters) -> u64| {
            writer.begin_counter(name, help);
            for (input, counters) in &self.protocols {
                writer.write_sample(&[("input", input)], get_value(counters));
            }
        };
        write_inputs("ingest_bytes", "Uncompressed bytes of input.", |counters| {
            counters.byte_count
        });
        write_inputs("ingest_accepted_events", "Events accepted.", |counters| {
            counters.accepted_count
        });
        write_inputs(
            "ingest_contributions",
            "Accepted events that matched a listed rule, each of which is one log entry.",
            |counters| counters.contribution_count,
        );
        writer.begin_counter("ingest_rejected_events", "Lines that yielded no event.");
        for (input, counters) in &self.protocols {
            for (reason, count) in &counters.rejected_counts {
                writer.write_sample(&[("input", input), ("reason", reason)], *count);
            }
        }
        let help = "Bytes after the last newline of the followed files, which give no event yet.";
        (writer.begin_gauge("file_unterminated_bytes", help))
            .write_sample(&[], self.unterminated_bytes);
        writer.write_collector(&self.durations);
        self.sources.write_metrics(writer);
        for (reason, label) in DROP_LABELS {
            writer.add_drops("ingest", label, *self.drops.get(&reason).unwrap_or(&0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepted_events_are_exported_before_the_first_one() {
        let mut writer = MetricsWriter::default();
        IngestStatistics::default().write_metrics(&mut writer);
        let sample = "hmesh_ingest_accepted_events_total{input=\"http\"} 0";
        assert!(writer.into_text().lines().any(|line| line == sample));
    }
}
