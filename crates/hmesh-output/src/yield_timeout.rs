//! How long an attempt without a connection keeps its claim.

use std::time::Duration;

/// The timeout doubles with each takeover, by or from any process. Otherwise processes that all connect
/// slowly would yield to each other for ever.
pub const MIN_YIELD_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Default)]
pub struct YieldTimeout {
    /// The doublings that this process's own attempts have needed.
    own_doubling_count: u32,
    /// The further doublings for peers that have stalled since the outbox was empty.
    peer_doubling_count: u32,
    /// Whether a peer has taken over since this process's last delivery.
    has_yielded: bool,
}

impl YieldTimeout {
    pub fn get_duration(&self) -> Duration {
        let count = self.own_doubling_count + self.peer_doubling_count;
        MIN_YIELD_TIMEOUT * (1 << count.min(MAX_DOUBLING_COUNT))
    }

    pub fn record_peer_stall(&mut self) {
        self.peer_doubling_count = MAX_DOUBLING_COUNT.min(self.peer_doubling_count + 1);
    }

    /// Keeps a doubling for later messages if the attempt in progress needs it after `connecting_time`.
    pub fn record_connecting_time(&mut self, connecting_time: Duration) {
        if self.peer_doubling_count > 0
            && self.own_doubling_count < MAX_DOUBLING_COUNT
            && connecting_time >= MIN_YIELD_TIMEOUT * (1 << self.own_doubling_count)
        {
            self.peer_doubling_count -= 1;
            self.own_doubling_count += 1;
        }
    }

    /// Keeps the doublings that a peer has needed for its first delivery, which took `sending_time`.
    pub fn record_peer_delivery(&mut self, sending_time: Duration) {
        let is_exceeded = |count: &u32| sending_time >= MIN_YIELD_TIMEOUT * (1 << count);
        let needed_count = (0..MAX_DOUBLING_COUNT).take_while(is_exceeded).count() as u32;
        *self = Self {
            own_doubling_count: needed_count
                .min(self.own_doubling_count + self.peer_doubling_count),
            ..Self::default()
        };
    }

    pub fn record_takeover(&mut self) {
        self.has_yielded = true;
    }

    pub fn finish_batch(&mut self, has_delivered: bool) {
        self.has_yielded &= !has_delivered;
        if self.has_yielded {
            self.own_doubling_count = MAX_DOUBLING_COUNT.min(self.own_doubling_count + 1);
        }
    }

    /// Call it when the outbox is empty. If a peer has emptied it, the next attempt yields promptly again.
    pub fn reset_doublings(&mut self) {
        self.peer_doubling_count = 0;
        if std::mem::take(&mut self.has_yielded) {
            self.own_doubling_count = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peers_delivery_keeps_only_the_doublings_that_it_has_needed() {
        for (stall_count, sending_time_s, expected_s) in [(3, 0, 1), (3, 5, 8), (0, 5, 1)] {
            let mut timeout = YieldTimeout::default();
            (0..stall_count).for_each(|_| timeout.record_peer_stall());
            timeout.record_peer_delivery(Duration::from_secs(sending_time_s));
            timeout.reset_doublings();
            assert_eq!(timeout.get_duration().as_secs(), expected_s);
        }
    }

    #[test]
    fn stalls_of_peers_double_the_timeout_and_only_needed_doublings_remain() {
        for (connecting_time_s, expected_s) in [(0, 1), (3, 4), (5, 8)] {
            let mut timeout = YieldTimeout::default();
            (0..3).for_each(|_| timeout.record_peer_stall());
            for second in 0..=connecting_time_s {
                timeout.record_connecting_time(Duration::from_secs(second));
                assert_eq!(timeout.get_duration().as_secs(), 8);
            }
            timeout.finish_batch(true);
            timeout.reset_doublings();
            assert_eq!(timeout.get_duration().as_secs(), expected_s);
        }
    }
}
