//! Limits the rate of a console's commits. Each writes about 25 pages and syncs them, however few
//! alerts it has, so under load the verdicts of one interval share a commit.

use std::time::{Duration, Instant};

/// The most that the limit adds to an alert's latency.
const COMMIT_INTERVAL: Duration = Duration::from_millis(40);
/// This many commits may follow each other at once, so that the limit delays nothing at a low rate.
const BURST_COUNT: u32 = 8;

/// A token bucket.
pub struct CommitRateLimiter {
    full_at: Instant,
}

impl CommitRateLimiter {
    pub fn new(now: Instant) -> Self {
        Self { full_at: now }
    }

    /// Returns the time until the next commit is permitted.
    pub fn get_delay(&self, now: Instant) -> Duration {
        (self.full_at.saturating_duration_since(now))
            .saturating_sub(COMMIT_INTERVAL * (BURST_COUNT - 1))
    }

    /// Takes a token. A full batch is committed without one, and delays no later commit further.
    pub fn record_commit(&mut self, now: Instant) {
        self.full_at =
            (self.full_at.max(now) + COMMIT_INTERVAL).min(now + COMMIT_INTERVAL * BURST_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_committed_at_once_and_a_stream_once_in_each_interval() {
        let mut now = Instant::now();
        let mut limiter = CommitRateLimiter::new(now);
        for _ in 0..2 {
            for index in 0..100 {
                let delay = limiter.get_delay(now);
                assert_eq!(delay, COMMIT_INTERVAL * u32::from(index >= BURST_COUNT));
                now += delay;
                limiter.record_commit(now);
            }
            (0..100).for_each(|_| limiter.record_commit(now));
            assert_eq!(limiter.get_delay(now), COMMIT_INTERVAL);
            now += COMMIT_INTERVAL * BURST_COUNT;
        }
    }
}
