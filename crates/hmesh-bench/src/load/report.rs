//! The result of a load, as text and as JSON.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::ensure;
use serde::Serialize;

use super::breakdown::Breakdown;
use super::options::LoadOptions;
use super::promises::PromiseCheck;
use super::resources::Resources;
use super::trend::Trend;

/// The class of all episodes that must be timely.
pub(super) const TIMELY_CLASS: &str = "all";
/// The promised 99th percentile of that class.
pub(super) const DETECTION_LIMIT_MS: i64 = 5_000;
/// The text form prints this many examples of each kind of failure.
const EXAMPLE_COUNT: usize = 8;

/// Nearest-rank percentiles. All are 0 if there is no sample.
#[derive(Debug, Serialize)]
pub(crate) struct Distribution {
    pub(crate) count: usize,
    pub(crate) p50: f64,
    pub(crate) p90: f64,
    pub(crate) p99: f64,
    pub(crate) max: f64,
}

impl Distribution {
    pub(crate) fn new(mut samples: Vec<f64>) -> Self {
        samples.sort_unstable_by(f64::total_cmp);
        let get_percentile = |percent: usize| {
            samples[..(samples.len() * percent).div_ceil(100)]
                .last()
                .copied()
                .unwrap_or(0.0)
        };
        Self {
            count: samples.len(),
            p50: get_percentile(50),
            p90: get_percentile(90),
            p99: get_percentile(99),
            max: get_percentile(100),
        }
    }

    fn write_row(
        &self,
        output: &mut fmt::Formatter<'_>,
        label: &str,
        precision: usize,
    ) -> fmt::Result {
        let Self {
            count,
            p50,
            p90,
            p99,
            max,
        } = self;
        writeln!(
            output,
            "{label:<44}{count:>9}{p50:>9.precision$}{p90:>9.precision$}{p99:>9.precision$}{max:>9.precision$}"
        )
    }
}

#[derive(Debug, Serialize)]
pub(super) struct Ingest {
    pub(super) event_count: u64,
    pub(super) matching_event_count: usize,
    /// Acknowledged events over the time until the last acknowledgement.
    pub(super) events_per_s: f64,
    pub(super) mean_event_bytes: u64,
    pub(super) request_count: u64,
    pub(super) refused_request_count: u64,
    pub(super) unanswered_request_count: u64,
    /// From the due time, for batches with a matching event, outside their node's faults.
    pub(super) acknowledgement_ms: Distribution,
}

#[derive(Debug, Default, Serialize)]
pub(super) struct Correctness {
    pub(super) required_episode_count: usize,
    pub(super) alert_count: usize,
    pub(super) crossing_background_percent: f64,
    pub(super) missed_episodes: Vec<String>,
    pub(super) false_alerts: Vec<String>,
    pub(super) duplicate_alerts: Vec<String>,
    /// Alerts that are permitted but not required, by kind of entity and cause.
    pub(super) optional_alerts: BTreeMap<String, Vec<String>>,
    /// Alerts with a delay of 5 to 30 s, in any class.
    pub(super) slow_alerts: Vec<String>,
    /// Alerts with a longer delay.
    pub(super) overdue_alerts: Vec<String>,
}

/// Times count from the heal.
#[derive(Debug, Serialize)]
pub(super) struct Heal {
    pub(super) cut_off_node_count: usize,
    pub(super) late_alert_count: usize,
    pub(super) membership_whole_ms: Option<i64>,
    pub(super) last_waiting_verdict_ms: Option<i64>,
    pub(super) last_late_alert_ms: Option<i64>,
}

/// The result of a load.
#[derive(Debug, Serialize)]
pub struct Report {
    pub(super) options: LoadOptions,
    pub(super) start_ms: i64,
    pub(super) node_count: usize,
    pub(super) site_count: usize,
    pub(super) machine_count: usize,
    pub(super) faults: Vec<String>,
    pub(super) resources: Resources,
    pub(super) trend: Trend,
    pub(super) breakdown: Breakdown,
    pub(super) ingest: Ingest,
    pub(super) detection_ms: BTreeMap<String, Distribution>,
    pub(super) heal: Option<Heal>,
    pub(super) correctness: Correctness,
    pub(super) promises: Vec<PromiseCheck>,
    pub(super) errors: Vec<String>,
}

impl Report {
    /// Fails on any error, and on any missed, false or duplicate alert.
    pub(super) fn ensure_correct(&self) -> anyhow::Result<()> {
        for (kind, failures) in self.list_failures() {
            ensure!(
                failures.is_empty(),
                "the check failed: {kind} count is {}",
                failures.len()
            );
        }
        Ok(())
    }

    /// Fails on any error, any missed, false or duplicate alert, or a p99 latency over 5 s.
    pub fn ensure_passed(&self) -> anyhow::Result<()> {
        self.ensure_correct()?;
        let p99_ms = self
            .detection_ms
            .get(TIMELY_CLASS)
            .map_or(0.0, |timely| timely.p99);
        ensure!(
            p99_ms <= DETECTION_LIMIT_MS as f64,
            "the check failed: p99 detection latency is {p99_ms} ms, above {DETECTION_LIMIT_MS} ms"
        );
        Ok(())
    }

    fn list_failures(&self) -> impl Iterator<Item = (String, &[String])> {
        let promises = self
            .promises
            .iter()
            .map(|check| (format!("{} violation", check.name), &*check.violations));
        [
            ("error", &self.errors),
            ("false alert", &self.correctness.false_alerts),
            ("duplicate alert", &self.correctness.duplicate_alerts),
            ("missed episode", &self.correctness.missed_episodes),
        ]
        .into_iter()
        .map(|(kind, failures)| (kind.to_owned(), failures.as_slice()))
        .chain(promises)
    }

    fn write_table(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "\n{:>53}{:>9}{:>9}{:>9}{:>9}",
            "samples", "p50", "p90", "p99", "max"
        )?;
        for (class, distribution) in &self.detection_ms {
            distribution.write_row(output, &format!("detection, ms: {class}"), 0)?;
        }
        let resources = &self.resources;
        for (distribution, label, precision) in [
            (&self.ingest.acknowledgement_ms, "acknowledgement, ms", 0),
            (&resources.node_cpu_percent, "node CPU, % of a core", 2),
            (&resources.node_memory_mb, "node resident memory, MB", 1),
            (&resources.node_packets_per_s, "node sent packets/s", 1),
            (&resources.node_sent_kbit_s, "node sent kbit/s", 1),
            (&resources.vessel_up_kbit_s, "vessel uplink, kbit/s up", 1),
            (
                &resources.vessel_down_kbit_s,
                "vessel uplink, kbit/s down",
                1,
            ),
        ] {
            distribution.write_row(output, label, precision)?;
        }
        for (role, usage) in [("leaf", &resources.leaves), ("holder", &resources.holders)] {
            if usage.cpu_percent.count > 0 {
                (usage.cpu_percent).write_row(output, &format!("{role} CPU, % of a core"), 2)?;
                (usage.heap_mb).write_row(output, &format!("{role} heap, MB"), 1)?;
                (usage.disk_mb).write_row(output, &format!("{role} disk, MB"), 1)?;
            }
        }
        if resources.open_node_cpu_percent.count > 0 {
            (resources.open_node_cpu_percent).write_row(output, "open node CPU, % of a core", 2)?;
            (resources.open_node_sent_kbit_s).write_row(output, "open node sent kbit/s", 1)?;
        }
        writeln!(output)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            options,
            ingest,
            resources,
            correctness,
            ..
        } = self;
        writeln!(
            output,
            "{:?}: {} nodes, {} sites, {} machine(s), {} s, {} faults, seed {}",
            options.scenario,
            self.node_count,
            self.site_count,
            self.machine_count,
            options.duration_s,
            self.faults.len(),
            options.seed.unwrap_or_default()
        )?;
        writeln!(
            output,
            "events: {} acknowledged, {:.0} events/s, {} bytes each, {} matching",
            ingest.event_count,
            ingest.events_per_s,
            ingest.mean_event_bytes,
            ingest.matching_event_count
        )?;
        writeln!(
            output,
            "requests: {}, {} refused, {} unanswered",
            ingest.request_count, ingest.refused_request_count, ingest.unanswered_request_count
        )?;
        self.write_table(output)?;
        writeln!(
            output,
            "busiest node: {}; console: {:.1}% of a core, {:.0} MB; load generator: {:.0}% of a core",
            resources.busiest_node,
            resources.console_cpu_percent,
            resources.console_memory_mb,
            resources.generator_cpu_percent
        )?;
        writeln!(
            output,
            "sent to other sites: {:.0} kbit/s, {:.0} bytes for each matching event",
            resources.wan_bytes_per_s * 0.008,
            resources.wan_bytes_per_s * options.duration_s as f64
                / ingest.matching_event_count.max(1) as f64
        )?;
        write!(output, "{}{}", self.trend, self.breakdown)?;
        if let Some(ratio) = resources.scanner_packet_ratio {
            writeln!(
                output,
                "packets after the scanner's first minute: {ratio:.2} times those before its start"
            )?;
        }
        if let Some(heal) = &self.heal {
            let format_delay = |delay_ms: Option<i64>| {
                delay_ms.map_or("-".to_owned(), |delay_ms| format!("{delay_ms} ms"))
            };
            writeln!(
                output,
                "heal of {} nodes: membership whole {}, last waiting verdict {}, last of {} late alerts {}",
                heal.cut_off_node_count,
                format_delay(heal.membership_whole_ms),
                format_delay(heal.last_waiting_verdict_ms),
                heal.late_alert_count,
                format_delay(heal.last_late_alert_ms)
            )?;
        }
        for check in &self.promises {
            writeln!(
                output,
                "{:<38}{:>9} samples, {} violations",
                check.name,
                check.sample_count,
                check.violations.len()
            )?;
        }
        for (kind, failures) in self.list_failures() {
            for failure in failures.iter().take(EXAMPLE_COUNT) {
                writeln!(output, "{kind}: {failure}")?;
            }
        }
        for (class, alerts) in &correctness.optional_alerts {
            writeln!(output, "optional alerts ({class}): {}", alerts.len())?;
        }
        write!(
            output,
            "{} required episodes ({:.4}% of background entities), {} alerts: {} missed, {} false, {} duplicate",
            correctness.required_episode_count,
            correctness.crossing_background_percent,
            correctness.alert_count,
            correctness.missed_episodes.len(),
            correctness.false_alerts.len(),
            correctness.duplicate_alerts.len()
        )
    }
}
