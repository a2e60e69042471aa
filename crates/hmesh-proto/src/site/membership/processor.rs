//! How this process's thread has lately used its processor, which tells its own work from a slow host.

use std::collections::VecDeque;

use hmesh_api::ProcessorTime;

use super::MAX_SLACK_MS;

/// Longer than the delays that it explains. Of a longer one, only the end counts.
const HISTORY_MS: i64 = 3000;
/// A thread that sleeps has no queued input. With this weight, one that sleeps for a tenth of the
/// time is not saturated.
const SLEEP_WEIGHT: i64 = 9;

/// The thread's use of its processor in an interval. The rest of the interval was sleep, or a stop.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ProcessorUse {
    pub elapsed_us: i64,
    pub running_us: i64,
    pub waiting_us: i64,
}

impl ProcessorUse {
    /// Adds `next`, and reduces the weight of the earlier intervals by a quarter.
    pub fn add_with_decay(&mut self, next: ProcessorUse) {
        self.elapsed_us += next.elapsed_us - self.elapsed_us / 4;
        self.running_us += next.running_us - self.running_us / 4;
        self.waiting_us += next.waiting_us - self.waiting_us / 4;
    }

    /// Returns the factor by which the host's other threads have prolonged the work: 1 on an idle host.
    pub fn compute_slowdown(self) -> i64 {
        1 + (self.waiting_us + self.running_us / 2) / self.running_us.max(1)
    }

    /// Whether the thread had work for most of the interval.
    pub fn is_busy(self) -> bool {
        2 * (self.running_us + self.waiting_us) > self.elapsed_us
    }

    /// Whether the same work would also fill most of the interval on a host with `slowdown`.
    pub fn is_busy_at_slowdown(self, slowdown: i64) -> bool {
        self.is_busy() && 2 * self.running_us * slowdown > self.elapsed_us
    }
}

#[derive(Default)]
pub struct ProcessorHistory {
    /// The monotonic time of each reading, oldest first.
    readings: VecDeque<(i64, ProcessorTime)>,
    /// The running time less [`SLEEP_WEIGHT`] times the sleep, kept within 0 and [`MAX_SLACK_MS`].
    saturation_us: i64,
}

impl ProcessorHistory {
    pub fn record_reading(&mut self, monotonic_ms: i64, time: ProcessorTime) {
        if let Some((previous_ms, previous)) = self.readings.back() {
            let running_us = time.running_us - previous.running_us;
            let waiting_us = time.waiting_us - previous.waiting_us;
            let sleep_us = (1000 * (monotonic_ms - previous_ms) - running_us - waiting_us).max(0);
            self.saturation_us = (self.saturation_us + running_us - SLEEP_WEIGHT * sleep_us)
                .clamp(0, 1000 * MAX_SLACK_MS);
        }
        self.readings.push_back((monotonic_ms, time));
        while (self.readings.get(1))
            .is_some_and(|(time_ms, _)| monotonic_ms - time_ms >= HISTORY_MS)
        {
            self.readings.pop_front();
        }
    }

    /// Returns how long the thread's own work has saturated it, and so may have delayed a queued input.
    pub fn get_saturation_ms(&self) -> i64 {
        self.saturation_us / 1000
    }

    /// Returns the use in the shortest recorded interval that covers the last `duration_ms`.
    pub fn measure_use(&self, duration_ms: i64) -> ProcessorUse {
        let Some((end_ms, end)) = self.readings.back() else {
            return ProcessorUse::default();
        };
        let earlier_count =
            (self.readings).partition_point(|(time_ms, _)| *time_ms <= end_ms - duration_ms);
        let (start_ms, start) = self.readings[earlier_count.saturating_sub(1)];
        ProcessorUse {
            elapsed_us: 1000 * (end_ms - start_ms),
            running_us: end.running_us - start.running_us,
            waiting_us: end.waiting_us - start.waiting_us,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturation_grows_with_uninterrupted_running_time_and_ends_with_sleep() {
        let mut history = ProcessorHistory::default();
        let (mut monotonic_ms, mut time) = (0, ProcessorTime::default());
        history.record_reading(monotonic_ms, time);
        for (elapsed_ms, running_ms, waiting_ms, expected_ms) in [
            (5000, 0, 5000, 0),
            (5000, 4000, 0, 0),
            (2000, 2000, 0, 2000),
            (2000, 500, 1500, 2500),
            (60_000, 60_000, 0, MAX_SLACK_MS),
            (1200, 0, 0, 0),
        ] {
            monotonic_ms += elapsed_ms;
            time.running_us += 1000 * running_ms;
            time.waiting_us += 1000 * waiting_ms;
            history.record_reading(monotonic_ms, time);
            assert_eq!(history.get_saturation_ms(), expected_ms, "{time:?}");
        }
    }

    #[test]
    fn only_work_that_would_also_occupy_the_other_host_counts_as_busy() {
        for (running_ms, waiting_ms, other_slowdown, expected) in [
            (900, 0, 1, true),
            (100, 900, 1, false),
            (100, 900, 8, true),
            (30, 0, 32, false),
        ] {
            let mut history = ProcessorHistory::default();
            history.record_reading(0, ProcessorTime::default());
            history.record_reading(5000, ProcessorTime::default());
            let time = ProcessorTime {
                running_us: 1000 * running_ms,
                waiting_us: 1000 * waiting_ms,
            };
            history.record_reading(6000, time);
            let is_busy = history.measure_use(800).is_busy_at_slowdown(other_slowdown);
            assert_eq!(is_busy, expected, "{time:?} at {other_slowdown}");
        }
    }
}
