//! Measures contention for the host's CPU as the lateness of timers.
//!
//! A scheduler gives each process of a saturated host an equal share. That suffices for a node
//! outside the core, whose short slices are therefore rarely preempted, but it starves the core.

/// Timers on an idle host are late by up to this much.
const TOLERANCE_US: i64 = 2000;
/// Keeps one stall from dominating the average.
const MAX_SAMPLE_MS: i64 = 24;
const SMOOTHING_FACTOR: i64 = 8;
pub const MAX_YIELD_MS: i64 = 3000;
/// A backlog yields for at most this long, so that it also ends on a host that is always busy.
const YIELD_PERIOD_MS: i64 = 120_000;

#[derive(Default)]
pub struct Contention {
    average_lateness_us: i64,
    /// The first and the last slice of the current backlog.
    backlog_ms: Option<(i64, i64)>,
}

impl Contention {
    pub fn record_lateness(&mut self, lateness_ms: i64) {
        let sample_us = 1000 * lateness_ms.clamp(0, MAX_SAMPLE_MS);
        self.average_lateness_us += (sample_us - self.average_lateness_us) / SMOOTHING_FACTOR;
    }

    pub fn record_slice(&mut self, clock_ms: i64) {
        let running = (self.backlog_ms).filter(|(_, last_ms)| clock_ms - last_ms <= 2 * MAX_YIELD_MS);
        self.backlog_ms = Some((running.map_or(clock_ms, |(first_ms, _)| first_ms), clock_ms));
    }

    /// Returns the time until which a backlog for which no alert waits should yield the CPU: a second
    /// after its last slice for each millisecond of lateness beyond the tolerance.
    pub fn get_yield_end_ms(&self) -> i64 {
        let pause_ms = (self.average_lateness_us - TOLERANCE_US).min(MAX_YIELD_MS);
        (self.backlog_ms)
            .filter(|(first_ms, last_ms)| last_ms - first_ms < YIELD_PERIOD_MS)
            .map_or(0, |(_, last_ms)| last_ms + pause_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_yields_to_sustained_lateness_for_a_limited_period() {
        for (lateness_ms, duration_ms, expected_ms) in [
            (2, 0, 0..=0),
            (3, 0, 990..=1000),
            (900, 119_000, 3000..=3000),
            (900, 120_000, 0..=0),
        ] {
            let mut contention = Contention::default();
            (0..100).for_each(|_| contention.record_lateness(lateness_ms));
            for clock_ms in (0..=duration_ms).step_by(1000) {
                contention.record_slice(clock_ms);
            }
            let pause_ms = (contention.get_yield_end_ms() - duration_ms).max(0);
            assert!(expected_ms.contains(&pause_ms), "{lateness_ms}: {pause_ms}");
        }
    }
}
