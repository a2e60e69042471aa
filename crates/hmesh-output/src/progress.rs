//! Whether an attempt has reached its receiver.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A sender updates it, and the lease reads it. While it is connecting, an attempt has sent no part of
/// a message, so another process can take over without a repeat. Its clones share the state.
#[derive(Clone, Default)]
pub struct ConnectionProgress(Arc<Mutex<Option<Instant>>>);

impl ConnectionProgress {
    pub fn start_connecting(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn finish_connecting(&self) {
        *self.0.lock() = None;
    }

    /// Returns for how long the attempt has been connecting, or zero.
    pub fn get_connecting_time(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }
}
