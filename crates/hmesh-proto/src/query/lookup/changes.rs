//! When each key last gained evidence, in fixed memory. Keys that share a slot seem to change together.

/// A port touches about 4% of these between two rounds of a console's follower.
const SLOT_COUNT: usize = 1 << 18;

pub struct ChangeTable {
    /// The protocol time of each slot's last change, in seconds, rounded up.
    change_seconds: Vec<u32>,
}

fn convert_to_seconds(clock_ms: i64) -> u32 {
    (clock_ms / 1000 + 1) as u32
}

impl ChangeTable {
    /// Earlier changes are unknown, so every key counts as changed at `clock_ms`.
    pub fn new(clock_ms: i64) -> Self {
        Self {
            change_seconds: vec![convert_to_seconds(clock_ms); SLOT_COUNT],
        }
    }

    pub fn record_change(&mut self, key_hash: u32, clock_ms: i64) {
        self.change_seconds[key_hash as usize % SLOT_COUNT] = convert_to_seconds(clock_ms);
    }

    /// Returns a lower bound of the time since the key's last change.
    pub fn get_age_ms(&self, key_hash: u32, clock_ms: i64) -> i64 {
        clock_ms - i64::from(self.change_seconds[key_hash as usize % SLOT_COUNT]) * 1000
    }
}
