//! The time of an ingested event.

use hmesh_event::{Event, TimeError};

use super::Protocol;
use super::health::SourceSamples;

/// Fixes each event's time, and checks it against the clock.
pub struct TimeCheck {
    pub received_ms: i64,
    retention_ms: i64,
    shift_ms: i64,
    uses_receipt_time: bool,
}

impl TimeCheck {
    pub fn new(protocol: Protocol, received_ms: i64, retention_ms: i64, shift_ms: i64) -> Self {
        Self {
            received_ms,
            retention_ms,
            shift_ms,
            uses_receipt_time: protocol.uses_receipt_time(),
        }
    }

    /// Returns the present in the log's own time, from which a missing year is inferred.
    pub fn get_unshifted_now_ms(&self) -> i64 {
        self.received_ms.saturating_sub(self.shift_ms)
    }

    pub fn validate_event(
        &mut self,
        event: &mut Event<'_>,
        sources: &mut SourceSamples,
    ) -> Result<(), TimeError> {
        event.time_ms = event
            .time_ms
            .map(|time_ms| time_ms.saturating_add(self.shift_ms));
        if self.uses_receipt_time {
            event.set_receipt_time(self.received_ms);
        }
        sources.add_event(event, self.received_ms);
        event
            .validate_time(self.received_ms, self.retention_ms)
            .map(drop)
    }
}
