//! Notices steps of the system's clock and changes of its time zone.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hmesh_event::TimeZone;
use hmesh_runtime::driver::get_unix_ms;

use super::Ingestor;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller correction of the clock decides almost no event's admission.
const MIN_STEP_MS: u64 = 60_000;

impl Ingestor {
    /// Returns the zone of the inputs that state none.
    pub fn get_time_zone(&self) -> TimeZone {
        (self.time_zone.clone()).unwrap_or_else(|| self.system_zone.lock().clone())
    }

    /// Follows the system's zone, and replays the deferred lines at the start and after each step
    /// of the clock. Never returns.
    pub async fn follow_clock(self: Arc<Self>) {
        let started = Instant::now();
        let (mut replayed_offset_ms, mut zone_version) = (None, read_zone_version());
        loop {
            let offset_ms = get_unix_ms() - started.elapsed().as_millis() as i64;
            if replayed_offset_ms.is_none_or(|previous| offset_ms.abs_diff(previous) >= MIN_STEP_MS)
            {
                replayed_offset_ms = Some(offset_ms);
                self.replay_deferred_lines().await;
            }
            self.expire_deferred_lines();
            if std::mem::replace(&mut zone_version, read_zone_version()) != zone_version {
                // Jiff caches the system's zone for five minutes.
                jiff::tz::reset_system_time_zone_cache();
                let zone = TimeZone::system();
                tracing::info!(zone = zone.iana_name(), "the system's time zone changed");
                *self.system_zone.lock() = zone;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns the file that defines the system's zone, unless `TZ` is a name or a rule.
pub fn get_system_zone_path() -> PathBuf {
    let path = std::env::var("TZ").unwrap_or_else(|_| "/etc/localtime".into());
    path.trim_start_matches(':').into()
}

/// Returns the inode and the change time of the file that defines the system's zone.
fn read_zone_version() -> Option<(u64, i64, i64)> {
    let metadata = get_system_zone_path().metadata().ok()?;
    Some((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
}
