//! How much slower than VSAT a vessel's link is.
//!
//! Timeouts over the satellite are tuned for a round trip of 700 ms. On a slower link they would
//! expire before any answer, and the handshakes that follow would fill it (journal/design/slow-links.md).

/// A round trip that exceeds each of these adds 1 to the scale. A queue counts too.
const THRESHOLDS_MS: [i64; 4] = [1300, 1900, 3000, 4000];
pub const MAX_TIME_SCALE: u8 = 1 + THRESHOLDS_MS.len() as u8;

/// The last round trips of route tests, the newest first.
#[derive(Default)]
pub struct TimeScale([Option<i64>; 3]);

impl TimeScale {
    pub fn record_round_trip(&mut self, round_trip_ms: i64) {
        self.0.rotate_right(1);
        self.0[0] = Some(round_trip_ms);
    }

    /// Returns the factor of all timeouts and dial intervals over the satellite.
    pub fn get_factor(&self) -> u8 {
        let round_trip_ms = self.0.iter().flatten().min().unwrap_or(&0);
        1 + THRESHOLDS_MS.partition_point(|threshold_ms| threshold_ms < round_trip_ms) as u8
    }
}
