//! The keys that have too many facts to be read for each repeat summary.

use std::collections::BTreeMap;

/// A read of this many facts makes its key busy.
pub(crate) const BUSY_FACT_COUNT: usize = 256;
/// A busy key is not read for summaries within this event time of the one that made it busy.
const BUSY_INTERVAL_MS: u64 = 60_000;
const MAX_BUSY_KEYS: usize = 1024;

/// The time of the last summary with a long read, by key hash. Without it, a flood of summaries
/// would take time in proportion to its square.
#[derive(Default)]
pub struct BusyKeys(BTreeMap<u64, i64>);

impl BusyKeys {
    pub(crate) fn contains(&self, key_hash: u64, time_ms: i64) -> bool {
        (self.0.get(&key_hash)).is_some_and(|busy_ms| busy_ms.abs_diff(time_ms) < BUSY_INTERVAL_MS)
    }

    pub(crate) fn insert(&mut self, key_hash: u64, time_ms: i64) {
        if self.0.len() == MAX_BUSY_KEYS {
            self.0.clear();
        }
        self.0.insert(key_hash, time_ms);
    }
}
