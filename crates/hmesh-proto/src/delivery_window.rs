//! A flow-control window that follows the rate of the link.
//!
//! A stream is first in, first out, so nothing overtakes what has been sent. With this window the
//! excess of an overloaded uplink waits in `Outbound` instead, which sends by priority.

use std::collections::VecDeque;

/// 1.5 s of a 64 kbit/s link, and twice what the reference load keeps in flight.
const MIN_WINDOW_BYTES: u64 = 12 << 10;
/// Bounds the memory that a peer's heartbeats can occupy.
const MAX_SAMPLES: usize = 64;

/// The total of acknowledged bytes at each recent acknowledgement.
#[derive(Default)]
pub struct DeliveryWindow(VecDeque<(i64, u64)>);

impl DeliveryWindow {
    pub fn record_acknowledgement(&mut self, total_bytes: u64, clock_ms: i64, period_ms: i64) {
        self.0.push_back((clock_ms, total_bytes));
        while self.0.len() > MAX_SAMPLES
            || self.0.get(1).is_some_and(|(time_ms, _)| clock_ms - time_ms >= period_ms)
        {
            self.0.pop_front();
        }
    }

    /// Returns the bytes acknowledged in the last period.
    pub fn get_window_bytes(&self) -> u64 {
        let ends = self.0.front().zip(self.0.back());
        ends.map_or(0, |(first, last)| last.1 - first.1).max(MIN_WINDOW_BYTES)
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
        assert_eq!(window.get_window_bytes(), MIN_WINDOW_BYTES);
    }
}
