//! The protocol's clock: monotonic time without this process's own stalls.
//!
//! A node that was paused or starved has not been listening, so that time says nothing about its
//! peers. Leaving it out of every timeout keeps such a node from suspecting all of them.

use hmesh_api::Now;

/// Lateness up to this is ordinary scheduling delay.
const STALL_TOLERANCE_MS: i64 = 150;
/// After a stall of this length, evidence that the peers sent meanwhile may still be in transit.
const PAUSE_MS: i64 = 1000;
/// A pause of this length is always recorded.
const LONG_PAUSE_MS: i64 = 5000;
/// A shorter one within this time of the last is not, so that overload cannot keep an input waiting.
const PAUSE_SPACING_MS: i64 = 60_000;

pub struct Clock {
    start: Now,
    monotonic_ms: i64,
    stalled_ms: i64,
    /// The protocol time and the length of the last stall.
    last_stall_ms: (i64, i64),
    /// The protocol time at which the last recorded pause ended.
    resumed_ms: Option<i64>,
}

impl Clock {
    pub fn new(start: Now) -> Self {
        Clock {
            start,
            monotonic_ms: start.monotonic_ms,
            stalled_ms: 0,
            last_stall_ms: (0, 0),
            resumed_ms: None,
        }
    }

    /// Returns the protocol time, which starts at 0.
    pub fn get_time_ms(&self) -> i64 {
        self.monotonic_ms - self.start.monotonic_ms - self.stalled_ms
    }

    /// Advances to `now`, given that a call was due by `deadline_ms`. Returns the
    /// length of the stall, if there was one.
    pub fn advance(&mut self, now: Now, deadline_ms: i64) -> Option<i64> {
        let limit_ms = deadline_ms.max(self.get_time_ms()) + STALL_TOLERANCE_MS;
        self.monotonic_ms = self.monotonic_ms.max(now.monotonic_ms);
        let stall_ms = (self.get_time_ms() - limit_ms).max(0);
        self.stalled_ms += stall_ms;
        if stall_ms > 0 {
            self.last_stall_ms = (self.get_time_ms(), stall_ms);
        }
        let min_pause_ms = match self.get_time_since_pause_ms() {
            Some(..PAUSE_SPACING_MS) => LONG_PAUSE_MS,
            _ => PAUSE_MS,
        };
        if stall_ms >= min_pause_ms {
            self.resumed_ms = Some(self.get_time_ms());
        }
        (stall_ms > 0).then_some(stall_ms + STALL_TOLERANCE_MS)
    }

    /// Returns the length of a stall that has just ended, or 0.
    pub fn get_recent_stall_ms(&self) -> i64 {
        let (ended_ms, stall_ms) = self.last_stall_ms;
        if self.get_time_ms() - ended_ms < STALL_TOLERANCE_MS {
            stall_ms
        } else {
            0
        }
    }

    /// Returns the protocol time since the last recorded pause.
    pub fn get_time_since_pause_ms(&self) -> Option<i64> {
        Some(self.get_time_ms() - self.resumed_ms?)
    }

    pub fn convert_to_monotonic(&self, time_ms: i64) -> i64 {
        time_ms + self.start.monotonic_ms + self.stalled_ms
    }

    /// Returns the time since the start, stalls included.
    pub fn get_uptime_ms(&self) -> i64 {
        self.monotonic_ms - self.start.monotonic_ms
    }

    /// Returns the wall time as it would be had the wall clock not been set since the start.
    pub fn estimate_unix_ms(&self) -> i64 {
        self.start.unix_ms + self.get_uptime_ms()
    }
}
