//! The time of an ingested event.

use hmesh_event::{Event, TimeError};

use super::Protocol;

/// An event this far from the node's clock shows in the clock skew metric.
const SKEW_THRESHOLD_MS: u64 = 300_000;
/// During a replay every event is skewed, so only one in this many is sampled.
const SKEW_SAMPLE_INTERVAL: u32 = 256;

/// Fixes each event's time, and checks it against the clock.
pub struct TimeCheck {
    pub received_ms: i64,
    retention_ms: i64,
    shift_ms: i64,
    uses_receipt_time: bool,
    skewed_count: u32,
}

impl TimeCheck {
    pub fn new(protocol: Protocol, received_ms: i64, retention_ms: i64, shift_ms: i64) -> Self {
        Self {
            received_ms,
            retention_ms,
            shift_ms,
            uses_receipt_time: protocol.uses_receipt_time(),
            skewed_count: 0,
        }
    }

    pub fn validate_event(
        &mut self,
        event: &mut Event<'_>,
        skews: &mut Vec<(String, i64)>,
    ) -> Result<(), TimeError> {
        event.time_ms = event
            .time_ms
            .map(|time_ms| time_ms.saturating_add(self.shift_ms));
        if self.uses_receipt_time {
            event.time_ms.get_or_insert(self.received_ms);
        }
        let skew_ms = event.require_time()?.saturating_sub(self.received_ms);
        if skew_ms.unsigned_abs() > SKEW_THRESHOLD_MS {
            if self.skewed_count.is_multiple_of(SKEW_SAMPLE_INTERVAL) {
                let host = event.get("host.name").unwrap_or("unknown");
                skews.push((host.chars().take(64).collect(), skew_ms));
            }
            self.skewed_count += 1;
        }
        event
            .validate_time(self.received_ms, self.retention_ms)
            .map(drop)
    }
}
