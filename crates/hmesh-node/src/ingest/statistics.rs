//! The counters of the ingest path.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::{Protocol, Report};
use crate::metrics::{Histogram, MetricsWriter};

/// Host names come from log text, so their number is bounded.
const MAX_SKEWED_HOSTS: usize = 100;
/// A host leaves the clock skew metric this long after its last skewed event.
const SKEW_LIFETIME: Duration = Duration::from_secs(900);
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
}

/// Every reason is exported from the start, so that Prometheus sees its first increase.
const DROP_LABELS: [(DropReason, &str); 7] = [
    (DropReason::OverCapacity, "over_capacity"),
    (DropReason::Disk, "disk"),
    (DropReason::UdpQueueFull, "udp_queue_full"),
    (DropReason::FileUnreadable, "file_unreadable"),
    (DropReason::LineTooLong, "line_too_long"),
    (DropReason::ConnectionError, "connection_error"),
    (DropReason::MatchedLinesWrite, "matched_lines_write"),
];

#[derive(Default)]
struct ProtocolCounters {
    byte_count: u64,
    accepted_count: u64,
    contribution_count: u64,
    rejected_counts: BTreeMap<&'static str, u64>,
    warned_at: Option<Instant>,
}

#[derive(Default)]
pub struct Statistics {
    protocols: BTreeMap<&'static str, ProtocolCounters>,
    skews: BTreeMap<String, (i64, Instant)>,
    drops: BTreeMap<DropReason, u64>,
    durations: Histogram,
}

impl Statistics {
    pub fn count_drop(&mut self, reason: DropReason) {
        *self.drops.entry(reason).or_default() += 1;
    }

    pub fn record_batch(
        &mut self,
        protocol: Protocol,
        byte_count: usize,
        report: &mut Report,
        started: Instant,
    ) {
        self.durations.record_duration(started.elapsed());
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
        for (host, skew_ms) in report.skews.drain(..) {
            if self.skews.len() < MAX_SKEWED_HOSTS || self.skews.contains_key(&host) {
                self.skews.insert(host, (skew_ms, started));
            }
        }
    }

    pub fn write_metrics(&mut self, writer: &mut MetricsWriter) {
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
            "Contributions extracted from accepted events.",
            |counters| counters.contribution_count,
        );
        writer.begin_counter("ingest_rejected_events", "Lines that yielded no event.");
        for (input, counters) in &self.protocols {
            for (reason, count) in &counters.rejected_counts {
                writer.write_sample(&[("input", input), ("reason", reason)], count);
            }
        }
        writer.write_histogram(
            "ingest_duration_seconds",
            "Time from the last byte of a batch until its contributions are on disk.",
            &self.durations,
        );
        self.skews
            .retain(|_, (_, seen_at)| seen_at.elapsed() < SKEW_LIFETIME);
        writer.begin_gauge(
            "source_clock_skew_seconds",
            "Event time minus receipt time, for hosts that were recently over 5 minutes off.",
        );
        for (host, (skew_ms, _)) in &self.skews {
            writer.write_sample(&[("host", host)], skew_ms / 1000);
        }
        for (reason, label) in DROP_LABELS {
            writer.add_drops("ingest", label, *self.drops.get(&reason).unwrap_or(&0));
        }
    }
}
