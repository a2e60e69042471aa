//! The Prometheus text format.
//!
//! The crates without I/O return snapshots of their counters, so there is no registry: each scrape
//! writes the snapshots out.

use std::fmt::{Display, Write};
use std::time::Duration;

use hmesh_net::{ScopeMetrics, TransportMetrics};
use hmesh_proto::Metrics;

/// The upper bounds of a [`Histogram`]. 0.25 s is the promised p99 of an acknowledgement.
const BUCKET_BOUNDS_SECONDS: [f64; 10] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0, 5.0];

/// A distribution of durations.
#[derive(Default)]
pub(crate) struct Histogram {
    bucket_counts: [u64; BUCKET_BOUNDS_SECONDS.len() + 1],
    sum_seconds: f64,
}

impl Histogram {
    pub fn record_duration(&mut self, duration: Duration) {
        let seconds = duration.as_secs_f64();
        self.bucket_counts[BUCKET_BOUNDS_SECONDS.partition_point(|bound| *bound < seconds)] += 1;
        self.sum_seconds += seconds;
    }
}

/// Collects the body of `GET /metrics`. Names get the prefix `hmesh_`.
#[derive(Default)]
pub struct MetricsWriter {
    text: String,
    family_name: String,
    /// Component, reason and count. All components share one family, which must be contiguous.
    drops: Vec<(&'static str, &'static str, u64)>,
}

impl MetricsWriter {
    /// Starts a counter family. `name` gets the suffix `_total`.
    pub fn begin_counter(&mut self, name: &str, help: &str) -> &mut Self {
        self.begin_family(format!("hmesh_{name}_total"), "counter", help)
    }

    /// Starts a gauge family.
    pub fn begin_gauge(&mut self, name: &str, help: &str) -> &mut Self {
        self.begin_family(format!("hmesh_{name}"), "gauge", help)
    }

    fn begin_family(&mut self, name: String, kind: &str, help: &str) -> &mut Self {
        _ = writeln!(self.text, "# HELP {name} {help}\n# TYPE {name} {kind}");
        self.family_name = name;
        self
    }

    /// Adds a sample to the family that was started last.
    pub fn write_sample(&mut self, labels: &[(&str, &str)], value: impl Display) {
        self.write_series("", labels, value);
    }

    fn write_series(&mut self, suffix: &str, labels: &[(&str, &str)], value: impl Display) {
        _ = write!(self.text, "{}{suffix}", self.family_name);
        for (index, (name, text)) in labels.iter().enumerate() {
            let separator = if index == 0 { '{' } else { ',' };
            let text = text
                .replace('\\', r"\\")
                .replace('"', "\\\"")
                .replace('\n', r"\n");
            _ = write!(self.text, "{separator}{name}=\"{text}\"");
        }
        let terminator = if labels.is_empty() { "" } else { "}" };
        _ = writeln!(self.text, "{terminator} {value}");
    }

    /// Writes a snapshot. Its drops become `hmesh_drops_total` with the label `component`.
    pub fn write_snapshot(&mut self, component: &'static str, metrics: &Metrics) {
        for metric in &metrics.counters {
            self.begin_counter(metric.name, metric.help)
                .write_sample(&[], metric.value);
        }
        for metric in &metrics.gauges {
            self.begin_gauge(metric.name, metric.help)
                .write_sample(&[], metric.value);
        }
        for (reason, count) in &metrics.drops {
            self.add_drops(component, reason, *count);
        }
    }

    pub(crate) fn add_drops(&mut self, component: &'static str, reason: &'static str, count: u64) {
        self.drops.push((component, reason, count));
    }

    pub(crate) fn write_histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.begin_family(format!("hmesh_{name}"), "histogram", help);
        let bounds = BUCKET_BOUNDS_SECONDS.iter().map(f64::to_string);
        let mut total_count = 0;
        for (bound, count) in bounds.chain(["+Inf".into()]).zip(histogram.bucket_counts) {
            total_count += count;
            self.write_series("_bucket", &[("le", &bound)], total_count);
        }
        self.write_series("_sum", &[], histogram.sum_seconds);
        self.write_series("_count", &[], total_count);
    }

    pub(crate) fn write_transport(&mut self, metrics: &TransportMetrics) {
        let mut write_scopes = |name, help, get_value: fn(&ScopeMetrics) -> u64| {
            self.begin_counter(name, help);
            self.write_sample(&[("scope", "site")], get_value(&metrics.site));
            self.write_sample(&[("scope", "wan")], get_value(&metrics.wan));
        };
        write_scopes("network_sent_packets", "Mesh packets sent.", |scope| {
            scope.sent_packets
        });
        write_scopes(
            "network_sent_bytes",
            "Mesh bytes sent, IP headers included.",
            |scope| scope.sent_bytes,
        );
        write_scopes(
            "network_received_packets",
            "Mesh packets received.",
            |scope| scope.received_packets,
        );
        write_scopes(
            "network_received_bytes",
            "Mesh bytes received, IP headers included.",
            |scope| scope.received_bytes,
        );
        self.begin_gauge("network_connections", "Open QUIC connections.")
            .write_sample(&[], metrics.connection_count);
        for (reason, count) in &metrics.drops {
            self.add_drops("network", reason, *count);
        }
    }

    pub(crate) fn into_text(mut self) -> String {
        self.begin_counter("drops", "Input that was dropped or refused.");
        for (component, reason, count) in std::mem::take(&mut self.drops) {
            self.write_sample(&[("component", component), ("reason", reason)], count);
        }
        self.text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_text_in_a_label_stays_one_value() {
        let mut writer = MetricsWriter::default();
        writer
            .begin_gauge("skew", "Help.")
            .write_sample(&[("host", "a\"} 1\nb\\")], 2);
        assert!(
            writer
                .into_text()
                .contains(r#"hmesh_skew{host="a\"} 1\nb\\"} 2"#)
        );
    }

    #[test]
    fn histogram_buckets_are_cumulative_and_include_their_bound() {
        let mut histogram = Histogram::default();
        for milliseconds in [1, 250, 9000] {
            histogram.record_duration(Duration::from_millis(milliseconds));
        }
        let mut writer = MetricsWriter::default();
        writer.write_histogram("delay", "Help.", &histogram);
        let text = writer.into_text();
        for expected in [
            r#""0.001"} 1"#,
            r#""0.25"} 2"#,
            r#""5"} 2"#,
            r#""+Inf"} 3"#,
            "_count 3",
        ] {
            assert!(text.contains(expected), "{expected} is missing from {text}");
        }
    }
}
