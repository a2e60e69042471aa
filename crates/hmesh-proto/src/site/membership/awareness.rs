//! Lifeguard's local health, measured as delay.
//!
//! When a host or a network is overloaded, fixed timeouts expire on live peers. Each false failure
//! causes handshakes and handoffs, which add load, and the mesh never recovers. So every timeout
//! grows with the delay that this node sees (journal/design/overload.md).

const SAMPLE_COUNT: usize = 16;
/// A few slow samples say more about a few paused peers than about this node.
const IGNORED_OUTLIERS: usize = 3;
/// A longer delay is a pause.
const MAX_SAMPLE_MS: i64 = 2500;
/// The base timeouts already allow for this delay.
const ORDINARY_DELAY_MS: i64 = 25;
pub const SLACK_PER_DELAY: i64 = 8;
pub const MAX_SLACK_MS: i64 = 10_000;

#[derive(Default)]
pub struct Awareness {
    delays_ms: [i64; SAMPLE_COUNT],
    slack_ms: i64,
}

impl Awareness {
    /// Records the round trip of a probe, or a stall of this process.
    pub fn record_delay(&mut self, delay_ms: i64) {
        if delay_ms > MAX_SAMPLE_MS + self.slack_ms {
            return;
        }
        self.delays_ms.rotate_right(1);
        self.delays_ms[0] = delay_ms;
        let mut sorted = self.delays_ms;
        let (_, typical_ms, _) = sorted.select_nth_unstable(SAMPLE_COUNT - 1 - IGNORED_OUTLIERS);
        self.slack_ms =
            ((*typical_ms - ORDINARY_DELAY_MS) * SLACK_PER_DELAY).clamp(0, MAX_SLACK_MS);
    }

    /// Returns the time to add to a failure timeout; 0 on a healthy node.
    pub fn get_slack_ms(&self) -> i64 {
        self.slack_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_follows_sustained_delay_and_ignores_outliers() {
        let mut awareness = Awareness::default();
        for delay_ms in [2000, 1, 2000, 60_000, 2000, 60_000] {
            awareness.record_delay(delay_ms);
        }
        assert_eq!(awareness.get_slack_ms(), 0);
        awareness.record_delay(225);
        assert_eq!(awareness.get_slack_ms(), 1600);
        (0..SAMPLE_COUNT).for_each(|_| awareness.record_delay(1));
        assert_eq!(awareness.get_slack_ms(), 0);
    }
}
