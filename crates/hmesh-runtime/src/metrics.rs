//! The body of `GET /metrics`.
//!
//! The crates without I/O return snapshots of their counters, so there is no registry: each scrape
//! writes the snapshots out.

use hmesh_net::{ScopeMetrics, TransportMetrics};
use hmesh_proto::Metrics;
use num_traits::AsPrimitive;
use prometheus::TextEncoder;
use prometheus::core::Collector;
use prometheus::proto::{Counter, Gauge, LabelPair, Metric, MetricFamily, MetricType};

/// Collects the metrics of one scrape. Names get the prefix `hmesh_`.
#[derive(Default)]
pub struct MetricsWriter {
    families: Vec<MetricFamily>,
    /// Component, reason and count. All components share one family, which must be contiguous.
    pub(crate) drops: Vec<(&'static str, &'static str, u64)>,
}

impl MetricsWriter {
    /// Starts a counter family. `name` gets the suffix `_total`.
    pub fn begin_counter(&mut self, name: &str, help: &str) -> &mut Self {
        self.begin_family(format!("hmesh_{name}_total"), MetricType::COUNTER, help)
    }

    /// Starts a gauge family.
    pub fn begin_gauge(&mut self, name: &str, help: &str) -> &mut Self {
        self.begin_family(format!("hmesh_{name}"), MetricType::GAUGE, help)
    }

    fn begin_family(&mut self, name: String, kind: MetricType, help: &str) -> &mut Self {
        let mut family = MetricFamily::default();
        family.set_name(name);
        family.set_field_type(kind);
        family.set_help(help.into());
        self.families.push(family);
        self
    }

    /// Adds a sample to the family that was started last.
    pub fn write_sample(&mut self, labels: &[(&str, &str)], value: impl AsPrimitive<f64>) {
        let family = self.families.last_mut().expect("a family was started");
        let build_label = |&(name, text): &(&str, &str)| {
            let mut label = LabelPair::default();
            label.set_name(name.into());
            label.set_value(text.into());
            label
        };
        let mut metric = Metric::from_label(labels.iter().map(build_label).collect());
        if family.get_field_type() == MetricType::COUNTER {
            let mut counter = Counter::default();
            counter.set_value(value.as_());
            metric.set_counter(counter);
        } else {
            let mut gauge = Gauge::default();
            gauge.set_value(value.as_());
            metric.set_gauge(gauge);
        }
        family.mut_metric().push(metric);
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

    /// Adds a sample of `hmesh_drops_total`.
    pub fn add_drops(&mut self, component: &'static str, reason: &'static str, count: u64) {
        self.drops.push((component, reason, count));
    }

    /// Writes all metrics of `collector`.
    pub fn write_collector(&mut self, collector: &impl Collector) {
        self.families.extend(collector.collect());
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
        self.begin_gauge("network_tcp_tunnels", "TCP connections that replace UDP.");
        self.write_sample(&[("direction", "dialled")], metrics.dialled_tunnel_count);
        self.write_sample(&[("direction", "accepted")], metrics.accepted_tunnel_count);
        for (reason, count) in &metrics.drops {
            self.add_drops("network", reason, *count);
        }
    }

    /// Returns the body of a scrape.
    pub fn into_text(mut self) -> String {
        self.begin_counter("drops", "Input that was dropped or refused.");
        for (component, reason, count) in std::mem::take(&mut self.drops) {
            self.write_sample(&[("component", component), ("reason", reason)], count);
        }
        // The encoder refuses a family without samples, but its declaration tells that it exists.
        let mut text = String::new();
        for family in (self.families).extract_if(.., |family| family.get_metric().is_empty()) {
            let kind = format!("{:?}", family.get_field_type()).to_lowercase();
            text += &format!(
                "# HELP {0} {1}\n# TYPE {0} {kind}\n",
                family.name(),
                family.help()
            );
        }
        (TextEncoder.encode_utf8(&self.families, &mut text))
            .expect("each family has a name and a sample");
        text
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
}
