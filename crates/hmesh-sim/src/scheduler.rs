//! A queue of future events.

use std::collections::BTreeMap;

/// Yields events in order of time, and simultaneous ones in order of insertion.
pub struct Scheduler<E> {
    events: BTreeMap<(i64, u64), E>,
    insertion_count: u64,
}

impl<E> Default for Scheduler<E> {
    fn default() -> Self {
        Scheduler {
            events: BTreeMap::new(),
            insertion_count: 0,
        }
    }
}

impl<E> Scheduler<E> {
    pub fn schedule_event(&mut self, time_ms: i64, event: E) {
        self.insertion_count += 1;
        self.events.insert((time_ms, self.insertion_count), event);
    }

    /// Returns the time of the next event, or `i64::MAX`.
    pub fn peek_time(&self) -> i64 {
        self.events
            .first_key_value()
            .map_or(i64::MAX, |(key, _)| key.0)
    }

    pub fn pop_event(&mut self) -> Option<E> {
        self.events.pop_first().map(|(_, event)| event)
    }
}
