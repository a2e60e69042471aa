//! When each key last gained evidence, in fixed memory. Keys that share a slot seem to change together.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;

/// A requester that has not asked for this long is forgotten.
const REQUESTER_LIFETIME_MS: i64 = 600_000;
/// A port touches about 4% of these between two rounds of a console's follower.
const SLOT_COUNT: usize = 1 << 18;

pub struct ChangeTable {
    /// The protocol time of each slot's last change, in seconds, rounded up.
    change_seconds: Vec<u32>,
    /// When each link's requester last got an answer from this table. `None` is the driver.
    answered_ms: BTreeMap<Option<ConnectionId>, i64>,
}

fn convert_to_seconds(clock_ms: i64) -> u32 {
    (clock_ms / 1000 + 1) as u32
}

impl ChangeTable {
    /// Earlier changes are unknown, so every key counts as changed at `clock_ms`.
    pub fn new(clock_ms: i64) -> Self {
        Self {
            change_seconds: vec![convert_to_seconds(clock_ms); SLOT_COUNT],
            answered_ms: BTreeMap::new(),
        }
    }

    pub fn record_change(&mut self, key_hash: u32, clock_ms: i64) {
        self.change_seconds[key_hash as usize % SLOT_COUNT] = convert_to_seconds(clock_ms);
    }

    /// Keeps the keys that may have changed in the last `age_ms`, or since this table's last answer on `link`.
    /// The requester's later answers may have come from a holder that lacked those changes.
    pub fn retain_changed(
        &mut self,
        key_hashes: &mut Vec<u32>,
        link: Option<ConnectionId>,
        age_ms: i64,
        clock_ms: i64,
    ) {
        (self.answered_ms).retain(|_, time_ms| clock_ms - *time_ms < REQUESTER_LIFETIME_MS);
        if let Some(answered_ms) = self.answered_ms.insert(link, clock_ms) {
            let age_ms = age_ms.max(clock_ms - answered_ms);
            key_hashes.retain(|hash| self.get_age_ms(*hash, clock_ms) <= age_ms);
        }
    }

    /// Returns a lower bound of the time since the key's last change.
    fn get_age_ms(&self, key_hash: u32, clock_ms: i64) -> i64 {
        clock_ms - i64::from(self.change_seconds[key_hash as usize % SLOT_COUNT]) * 1000
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_requester_gets_the_changes_that_it_missed_while_it_asked_another_holder() {
        let mut table = ChangeTable::new(0);
        let list_changed = |table: &mut ChangeTable, link, clock_ms| {
            let mut key_hashes = vec![1, 2];
            table.retain_changed(&mut key_hashes, Some(ConnectionId(link)), 8000, clock_ms);
            key_hashes
        };
        assert_eq!(list_changed(&mut table, 7, 10_000), [1, 2]);
        table.record_change(1, 20_000);
        assert_eq!(list_changed(&mut table, 7, 60_000), [1]);
        assert!(list_changed(&mut table, 7, 68_000).is_empty());
        assert_eq!(list_changed(&mut table, 9, 68_000), [1, 2]);
    }
}
