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
/// A gateway keeps the live data of one round trip and this much more in flight, which covers the
/// interval between acknowledgements and lets the window grow (journal/design/uplink.md).
const LIVE_QUEUE_MS: i64 = 1500;
/// Data that is unacknowledged after a round trip and this much more has waited in a queue.
const QUEUE_TOLERANCE_MS: i64 = 500;
/// Without a queue, the acknowledged rate is the window's and not the link's. The window then
/// triples, by at most this: half a second of a 512 kbit/s link.
const MAX_GROWTH_BYTES: u64 = 32 << 10;

/// The totals of a link at the arrival of an acknowledgement.
#[derive(Clone, Copy)]
pub struct DeliverySample {
    pub time_ms: i64,
    pub sent_bytes: u64,
    pub acknowledged_bytes: u64,
}

#[derive(Default)]
pub struct DeliveryWindow {
    samples: VecDeque<DeliverySample>,
    peak_bytes: u64,
    peak_ms: i64,
    growth_bytes: u64,
    /// When the last sign of a queue expires.
    queue_expiry_ms: i64,
}

impl DeliveryWindow {
    pub fn record_acknowledgement(&mut self, sample: DeliverySample, round_trip_ms: i64) {
        let clock_ms = sample.time_ms;
        let get_excess_ms = |earlier: &DeliverySample| clock_ms - earlier.time_ms - round_trip_ms;
        let samples = &mut self.samples;
        samples.push_back(sample);
        while samples.len() > MAX_SAMPLES
            || (samples.get(1)).is_some_and(|earlier| get_excess_ms(earlier) >= LIVE_QUEUE_MS)
        {
            samples.pop_front();
        }
        let delivered_bytes = sample.acknowledged_bytes - samples[0].acknowledged_bytes;
        if delivered_bytes >= self.peak_bytes || clock_ms - self.peak_ms > PEAK_LIFETIME_MS {
            (self.peak_bytes, self.peak_ms) = (delivered_bytes, clock_ms);
        }
        if samples.iter().any(|earlier| {
            get_excess_ms(earlier) > QUEUE_TOLERANCE_MS
                && earlier.sent_bytes > sample.acknowledged_bytes
        }) {
            self.queue_expiry_ms = clock_ms + PEAK_LIFETIME_MS;
        }
        self.update_growth(clock_ms);
    }

    /// Continues as if this link had just delivered `bytes_per_second`.
    pub fn inherit_rate(&mut self, bytes_per_second: u64, round_trip_ms: i64, clock_ms: i64) {
        let delivered_bytes = bytes_per_second * (round_trip_ms + LIVE_QUEUE_MS) as u64 / 1000;
        if delivered_bytes > self.get_measured_bytes() {
            (self.peak_bytes, self.peak_ms) = (delivered_bytes, clock_ms);
            self.update_growth(clock_ms);
        }
    }

    pub fn get_bytes_per_second(&self, round_trip_ms: i64) -> u32 {
        let rate = self.peak_bytes * 1000 / (round_trip_ms + LIVE_QUEUE_MS) as u64;
        rate.try_into().unwrap_or(u32::MAX)
    }

    fn update_growth(&mut self, clock_ms: i64) {
        self.growth_bytes = match clock_ms < self.queue_expiry_ms {
            true => 0,
            false => (2 * self.peak_bytes).min(MAX_GROWTH_BYTES),
        };
    }

    /// Returns the most bytes that were recently acknowledged within one period.
    pub fn get_measured_bytes(&self) -> u64 {
        self.peak_bytes.max(MIN_WINDOW_BYTES)
    }

    pub fn get_window_bytes(&self) -> u64 {
        (self.peak_bytes + self.growth_bytes).max(MIN_WINDOW_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acknowledge_bytes(
        window: &mut DeliveryWindow,
        time_ms: i64,
        acknowledged_bytes: u64,
        sent_bytes: u64,
    ) {
        window.record_acknowledgement(
            DeliverySample {
                time_ms,
                sent_bytes,
                acknowledged_bytes,
            },
            500,
        );
    }

    #[test]
    fn window_follows_the_acknowledged_rate() {
        let (mut window, sent_bytes) = (DeliveryWindow::default(), 500_000);
        for second in 0..10 {
            acknowledge_bytes(
                &mut window,
                second as i64 * 1000,
                second * 50_000,
                sent_bytes,
            );
        }
        assert_eq!(window.get_window_bytes(), 100_000);
        acknowledge_bytes(&mut window, 11_000, 450_100, sent_bytes);
        assert_eq!(window.get_window_bytes(), 100_000);
        acknowledge_bytes(&mut window, 15_000, 450_200, sent_bytes);
        assert_eq!(window.get_window_bytes(), MIN_WINDOW_BYTES);
    }

    #[test]
    fn window_triples_until_data_waits_in_a_queue() {
        let mut window = DeliveryWindow::default();
        acknowledge_bytes(&mut window, 0, 0, 12_000);
        acknowledge_bytes(&mut window, 800, 12_000, 24_000);
        assert_eq!(window.get_window_bytes(), 36_000);
        acknowledge_bytes(&mut window, 1900, 20_000, 48_000);
        assert_eq!(window.get_window_bytes(), 20_000);
    }
}
