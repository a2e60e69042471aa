//! Pauses between syncs while a disk that many nodes share is congested.
//!
//! Linux completes fewer syncs a second once its write throttle has a queue. Nodes that start the
//! next sync at once keep that queue full indefinitely (journal/shared-disk.md).

use rand::Rng;

/// A sync that takes this much more than twice the fastest one has waited in a queue.
const TOLERANCE_MS: i64 = 6;
/// The pause for each millisecond beyond the tolerance.
const PAUSE_FACTOR: i64 = 20;
/// Gave the lowest acknowledgement p99 of the values from 90 to 400 ms.
const MAX_PAUSE_MS: i64 = 200;

pub struct SyncBackoff {
    fastest_sync_ms: i64,
    pub paused_until_ms: i64,
}

impl Default for SyncBackoff {
    fn default() -> Self {
        SyncBackoff {
            fastest_sync_ms: i64::MAX,
            paused_until_ms: 0,
        }
    }
}

impl SyncBackoff {
    /// Returns by how much a sync of `duration_ms` exceeds twice the fastest one.
    pub fn measure_delay_ms(&mut self, duration_ms: i64) -> i64 {
        self.fastest_sync_ms = self.fastest_sync_ms.min(duration_ms);
        duration_ms - 2 * self.fastest_sync_ms
    }

    /// Starts a pause if `delay_ms` is above the tolerance. Jitter keeps the nodes from resuming together.
    pub fn start_pause(&mut self, delay_ms: i64, clock_ms: i64, random: &mut impl Rng) {
        let pause_ms = (PAUSE_FACTOR * (delay_ms - TOLERANCE_MS)).clamp(0, MAX_PAUSE_MS);
        self.paused_until_ms = clock_ms + random.random_range(pause_ms / 2..=pause_ms);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_delayed_sync_starts_a_bounded_pause_but_a_slow_disk_does_not() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (durations_ms, expected_ms) in [
            ([80, 90], 0..=0),
            ([1, 10], 20..=40),
            ([1, 900], 100..=200),
            ([900, 1], 0..=0),
        ] {
            let mut backoff = SyncBackoff::default();
            for duration_ms in durations_ms {
                let delay_ms = backoff.measure_delay_ms(duration_ms);
                backoff.start_pause(delay_ms, 1000, random);
            }
            assert!(
                expected_ms.contains(&(backoff.paused_until_ms - 1000)),
                "{durations_ms:?}"
            );
        }
    }
}
