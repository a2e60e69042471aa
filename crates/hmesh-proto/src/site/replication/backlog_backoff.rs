//! Slows a backlog outside the core while a neighbour is overloaded.
//!
//! A saturated host gives each process an equal share of its CPU. That starves the core, for which
//! alerts wait, whereas other nodes stay within their share and see no delay in their own slices.

use crate::timing::BACKLOG_PAUSE_MS;

const PAUSE_PER_SLACK: i64 = 2;
/// The longest pause falls to 0 in this time, so that a backlog also ends on a host that is always
/// busy. By then the deadline of P6 has passed.
pub const BACKOFF_DURATION_MS: i64 = 50_000;

#[derive(Default)]
pub struct BacklogBackoff {
    started_ms: i64,
    pause_ms: i64,
    pub paused_until_ms: i64,
}

impl BacklogBackoff {
    /// Starts the pause after a slice. It shrinks gradually, or all nodes would resume at once.
    pub fn start_pause(&mut self, slack_ms: i64, clock_ms: i64) {
        if clock_ms - self.paused_until_ms > BACKLOG_PAUSE_MS {
            (self.started_ms, self.pause_ms) = (clock_ms, 0);
        }
        let remaining_ms = (self.started_ms + BACKOFF_DURATION_MS - clock_ms).max(0);
        self.pause_ms = (PAUSE_PER_SLACK * slack_ms)
            .max(self.pause_ms * 3 / 4)
            .min(BACKLOG_PAUSE_MS * remaining_ms / BACKOFF_DURATION_MS);
        self.paused_until_ms = clock_ms + self.pause_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_follows_the_slack_and_ends_after_a_limited_time() {
        let mut backoff = BacklogBackoff::default();
        for (slack_ms, expected_ms) in [(0, 0), (200, 400), (0, 300), (9000, 2958)] {
            backoff.start_pause(slack_ms, backoff.paused_until_ms);
            assert_eq!(backoff.pause_ms, expected_ms);
        }
        (0..200).for_each(|_| backoff.start_pause(9000, backoff.paused_until_ms));
        assert_eq!(backoff.pause_ms, 0);
        assert!((49_000..=BACKOFF_DURATION_MS).contains(&backoff.paused_until_ms));
    }
}
