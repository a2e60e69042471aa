//! Detects a RELP client with a small window, which would send only one window in each pause of the input.
//!
//! RELP does not announce the window. Several batches in a row of a client's largest size suggest that it
//! is full, but so does an even rate. A trial without pauses decides: only a blocked client gets faster.

use std::time::Duration;

use tokio::time::Instant;

/// The batches of the largest size that start a trial. Each failed trial doubles their number, up to 64.
const MIN_FULL_BATCH_COUNT: u32 = 4;
const MAX_DOUBLING_COUNT: u32 = 4;
/// A trial lasts as long as this many pauses. It is repeated if it brings twice their messages.
const TRIAL_PAUSE_COUNT: u32 = 2;

#[derive(Default)]
pub struct WindowDetector {
    max_message_count: usize,
    full_batch_count: u32,
    failed_trial_count: u32,
    last_batch_at: Option<Instant>,
    /// The end of the current trial, and its messages so far.
    trial: Option<(Instant, usize)>,
}

impl WindowDetector {
    /// Records a batch of `message_count`. Returns whether the input must not pause after it.
    pub fn record_batch(
        &mut self,
        message_count: usize,
        now: Instant,
        max_pause: Duration,
    ) -> bool {
        let gap = self.last_batch_at.replace(now).map(|last| now - last);
        let was_paused = gap.is_some_and(|gap| (max_pause / 2..max_pause * 3 / 2).contains(&gap));
        self.full_batch_count = match was_paused && message_count == self.max_message_count {
            true => self.full_batch_count + 1,
            false => 0,
        };
        self.max_message_count = self.max_message_count.max(message_count);
        let new_trial = Some((now + max_pause * TRIAL_PAUSE_COUNT, 0));
        match &mut self.trial {
            Some((end, trial_count)) if now < *end => *trial_count += message_count,
            Some((_, trial_count))
                if *trial_count > 2 * TRIAL_PAUSE_COUNT as usize * self.max_message_count =>
            {
                (self.trial, self.failed_trial_count) = (new_trial, 0);
            }
            Some(_) => {
                (self.trial, self.full_batch_count) = (None, 0);
                self.failed_trial_count = MAX_DOUBLING_COUNT.min(self.failed_trial_count + 1);
            }
            None if self.full_batch_count >= MIN_FULL_BATCH_COUNT << self.failed_trial_count => {
                self.trial = new_trial
            }
            None => {}
        }
        self.trial.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulates a minute of a client that has a message every `interval_us`, and a round trip of 1 ms.
    /// Returns the number of messages and of batches.
    fn simulate_client(window_size: usize, interval_us: u64) -> (usize, usize) {
        let (mut detector, start) = (WindowDetector::default(), Instant::now());
        let (mut time_us, mut sent_count, mut batch_count) = (0, 0, 0);
        while time_us < 60_000_000 {
            let count = window_size.min((time_us / interval_us) as usize - sent_count);
            (sent_count, batch_count) = (sent_count + count, batch_count + usize::from(count > 0));
            let now = start + Duration::from_micros(time_us);
            let is_unpaused =
                count == 0 || detector.record_batch(count, now, Duration::from_millis(40));
            time_us += if is_unpaused { 1000 } else { 40_000 };
        }
        (sent_count, batch_count)
    }

    #[test]
    fn a_client_with_a_small_window_keeps_its_rate() {
        for (window_size, interval_us) in [(1, 1), (8, 1), (1, 3000), (1, 25_000), (8, 3000)] {
            let expected = (60_000_000 / interval_us as usize).min(60_000 * window_size);
            let (sent_count, _) = simulate_client(window_size, interval_us);
            assert!(
                sent_count * 100 >= expected * 97,
                "window {window_size}: {sent_count} of {expected}"
            );
        }
    }

    #[test]
    fn a_client_with_an_even_rate_is_still_read_in_batches() {
        for interval_us in [1000, 2500, 3000, 4000] {
            let (_, batch_count) = simulate_client(128, interval_us);
            assert!(
                batch_count < 3500,
                "{interval_us} µs: {batch_count} batches"
            );
        }
    }
}
