//! How resource usage and latency change over a load.

use std::fmt;

use serde::Serialize;

use super::plan::Plan;
use super::record::{Record, Sample};
use super::report::Distribution;

const INTERVAL_COUNT: i64 = 10;

/// One tenth of a load. Resource distributions are over the samples of all nodes.
#[derive(Debug, Serialize)]
struct Interval {
    start_s: i64,
    memory_mb: Distribution,
    disk_mb: Distribution,
    descriptor_count: Distribution,
    detection_ms: Distribution,
}

#[derive(Debug, Serialize)]
pub(super) struct Trend(Vec<Interval>);

impl Trend {
    /// `detections` has the completion time and the latency of each episode that must be timely.
    pub(super) fn new(plan: &Plan, record: &Record, detections: &[(i64, i64)]) -> Self {
        let duration_ms = plan.options.get_duration_ms();
        let get_index =
            |offset_ms: i64| (offset_ms * INTERVAL_COUNT / duration_ms).min(INTERVAL_COUNT - 1);
        let build_interval = |index| {
            let summarize_samples = |get_value: fn(&Sample) -> f64| {
                let samples = record.samples.iter().filter(|sample| {
                    sample.member != plan.layout.get_console_index()
                        && get_index(i64::from(sample.offset_s) * 1_000) == index
                });
                Distribution::new(samples.map(get_value).collect())
            };
            let latencies_ms = (detections.iter())
                .filter(|(completed_ms, _)| get_index(completed_ms - plan.start_ms) == index)
                .map(|(_, latency_ms)| *latency_ms as f64);
            Interval {
                start_s: plan.options.duration_s * index / INTERVAL_COUNT,
                memory_mb: summarize_samples(|sample| sample.resident_kib as f64 * 1_024.0 / 1e6),
                disk_mb: summarize_samples(|sample| sample.disk_bytes as f64 / 1e6),
                descriptor_count: summarize_samples(|sample| sample.descriptor_count as f64),
                detection_ms: Distribution::new(latencies_ms.collect()),
            }
        };
        Self((0..INTERVAL_COUNT).map(build_interval).collect())
    }
}

impl fmt::Display for Trend {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "from, s   memory MB p50/max     disk MB p50/max descriptors p50/max detection ms p50/p99"
        )?;
        for interval in &self.0 {
            write!(output, "{:>7}", interval.start_s)?;
            for values in [
                &interval.memory_mb,
                &interval.disk_mb,
                &interval.descriptor_count,
            ] {
                write!(output, "{:>11.0}{:>9.0}", values.p50, values.max)?;
            }
            let detection_ms = &interval.detection_ms;
            writeln!(
                output,
                "{:>12.0}{:>9.0}",
                detection_ms.p50, detection_ms.p99
            )?;
        }
        Ok(())
    }
}
