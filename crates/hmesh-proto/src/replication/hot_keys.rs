//! Limits the urgency of one key's contributions, so that a hot key cannot use up the advance that
//! links give to quiet keys.

use hmesh_correlate::Key;
use rustc_hash::FxHashMap;

/// A key is hot once its contributions in one period add up to this many thresholds.
const HOT_KEY_SHARE: f64 = 2.0;
const PERIOD_MS: i64 = 60_000;
const MAX_TRACKED_KEYS: usize = 16_384;

#[derive(Default)]
pub struct HotKeys {
    /// The shares of their thresholds that keys have received in this period, by key hash.
    shares: FxHashMap<u64, f64>,
    period_end_ms: i64,
}

impl HotKeys {
    /// Returns whether a contribution with `share` of its threshold is urgent.
    pub fn admit_urgent_share(&mut self, key: &Key, share: f64, clock_ms: i64) -> bool {
        if clock_ms >= self.period_end_ms || self.shares.len() >= MAX_TRACKED_KEYS {
            self.period_end_ms = clock_ms + PERIOD_MS;
            self.shares.clear();
        }
        let total_share = self.shares.entry(key.get_hash()).or_default();
        std::mem::replace(total_share, *total_share + share) < HOT_KEY_SHARE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::{SMALL_RULE, build_key};

    #[test]
    fn a_hot_key_loses_its_urgency_until_the_next_period() {
        let mut hot_keys = HotKeys::default();
        for (entity, clock_ms, is_urgent) in [
            ("hot", 0, true),
            ("hot", 1, true),
            ("hot", 2, false),
            ("quiet", 3, true),
            ("hot", PERIOD_MS, true),
        ] {
            let key = build_key(SMALL_RULE, entity);
            assert_eq!(hot_keys.admit_urgent_share(&key, 1.0, clock_ms), is_urgent);
        }
    }
}
