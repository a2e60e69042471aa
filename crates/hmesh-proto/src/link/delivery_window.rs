//! A flow-control window that follows the rate of the link.
//!
//! A stream is first in, first out, so nothing overtakes what has been sent. With this window the
//! excess of an overloaded uplink waits in `Outbound` instead, which sends by priority.

use std::collections::VecDeque;

/// 1.5 s of a 64 kbit/s link, and twice what the reference load keeps in flight.
const MIN_WINDOW_BYTES: u64 = 12 << 10;
/// Bounds the memory that a peer's heartbeats can occupy.
const MAX_SAMPLES: usize = 64;
/// Acknowledgements pause while a lost packet is repaired, which must not shrink the window.
const PEAK_LIFETIME_MS: i64 = 5000;

#[derive(Default)]
pub struct DeliveryWindow {
    /// The time of each recent acknowledgement, and the total of acknowledged bytes.
    samples: VecDeque<(i64, u64)>,
    peak_bytes: u64,
    peak_ms: i64,
}

impl DeliveryWindow {
    pub fn record_acknowledgement(&mut self, total_bytes: u64, clock_ms: i64, period_ms: i64) {
        let samples = &mut self.samples;
        samples.push_back((clock_ms, total_bytes));
        while samples.len() > MAX_SAMPLES
            || samples
                .get(1)
                .is_some_and(|(time_ms, _)| clock_ms - time_ms >= period_ms)
        {
            samples.pop_front();
        }
        let delivered_bytes = total_bytes - samples[0].1;
        if delivered_bytes >= self.peak_bytes || clock_ms - self.peak_ms > PEAK_LIFETIME_MS {
            (self.peak_bytes, self.peak_ms) = (delivered_bytes, clock_ms);
        }
    }

    /// Returns the most bytes that were recently acknowledged within one period.
    pub fn get_window_bytes(&self) -> u64 {
        self.peak_bytes.max(MIN_WINDOW_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_acknowledged_rate() {
        let mut window = DeliveryWindow::default();
        for second in 0..10 {
            window.record_acknowledgement(second * 50_000, second as i64 * 1000, 2000);
        }
        assert_eq!(window.get_window_bytes(), 100_000);
        window.record_acknowledgement(450_100, 11_000, 2000);
        assert_eq!(window.get_window_bytes(), 100_000);
        window.record_acknowledgement(450_200, 15_000, 2000);
        assert_eq!(window.get_window_bytes(), MIN_WINDOW_BYTES);
    }
}
