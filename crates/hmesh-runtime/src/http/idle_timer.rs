//! The idle timeout of a connection. hyper's own registers a new timer for every request.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Expires when no request has been in progress for `timeout`.
pub struct IdleTimer {
    timeout: Duration,
    /// `None` during a request.
    idle_since: Mutex<Option<Instant>>,
}

impl IdleTimer {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            idle_since: Mutex::new(Some(Instant::now())),
        }
    }

    /// Runs `request`, and then restarts the timer.
    pub async fn suspend_during<T>(&self, request: impl Future<Output = T>) -> T {
        *self.idle_since.lock() = None;
        let response = request.await;
        *self.idle_since.lock() = Some(Instant::now());
        response
    }

    pub async fn wait_until_expired(&self) {
        let get_idle_time = || {
            self.idle_since
                .lock()
                .map_or(Duration::ZERO, |start| start.elapsed())
        };
        while let Some(remaining) = self.timeout.checked_sub(get_idle_time()) {
            tokio::time::sleep(remaining).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_timeout_counts_from_the_end_of_a_longer_request() {
        let (start, timeout) = (Instant::now(), Duration::from_millis(20));
        let timer = IdleTimer::new(timeout);
        let wait_until_expired = async {
            timer.wait_until_expired().await;
            assert!(start.elapsed() >= 4 * timeout);
        };
        tokio::join!(
            timer.suspend_during(tokio::time::sleep(3 * timeout)),
            wait_until_expired
        );
    }
}
