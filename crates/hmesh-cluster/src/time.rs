//! The wall clock, and polling with a timeout.

use std::time::{Duration, Instant};

/// Returns the Unix time in milliseconds.
pub fn get_unix_ms() -> i64 {
    jiff::Timestamp::now().as_millisecond()
}

/// Returns the time until `unix_ms`, or zero if it has passed.
pub fn get_remaining_time(unix_ms: i64) -> Duration {
    Duration::from_millis((unix_ms - get_unix_ms()).try_into().unwrap_or(0))
}

/// Blocks until `unix_ms`.
pub fn sleep_until(unix_ms: i64) {
    std::thread::sleep(get_remaining_time(unix_ms));
}

/// Polls `condition` until it holds or `timeout` has passed, and returns whether it held.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() > timeout {
            return false;
        }
        std::thread::sleep(
            (start.elapsed() / 8).clamp(Duration::from_millis(1), Duration::from_millis(250)),
        );
    }
    true
}
