//! Reads the scheduler's statistics of the driver's thread (`Documentation/scheduler/sched-stats.rst` of Linux).

use std::fs::File;
use std::os::unix::fs::FileExt;

use hmesh_proto::ProcessorTime;

const STATISTICS_PATH: &str = "/proc/thread-self/schedstat";
/// Half of the shortest delay that the mesh has to explain.
const READ_INTERVAL_MS: i64 = 50;

pub(crate) struct ProcessorTimer {
    file: Option<File>,
    due_ms: i64,
}

impl ProcessorTimer {
    /// Measures the calling thread.
    pub fn start() -> Self {
        let file = File::open(STATISTICS_PATH).inspect_err(|error| {
            tracing::warn!(%error, "cannot open {STATISTICS_PATH}, so a busy node counts as slow")
        });
        ProcessorTimer {
            file: file.ok(),
            due_ms: 0,
        }
    }

    /// Returns a reading, unless the last one is recent at `monotonic_ms`.
    pub fn read_if_due(&mut self, monotonic_ms: i64) -> Option<ProcessorTime> {
        let file = self.file.as_ref().filter(|_| monotonic_ms >= self.due_ms)?;
        self.due_ms = monotonic_ms + READ_INTERVAL_MS;
        let mut buffer = [0; 64];
        let byte_count = file.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..byte_count]).ok()?.split(' ');
        let mut read_us = || Some(fields.next()?.parse::<i64>().ok()? / 1000);
        Some(ProcessorTime {
            running_us: read_us()?,
            waiting_us: read_us()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_includes_the_work_of_the_thread() {
        let mut timer = ProcessorTimer::start();
        let first = timer.read_if_due(0).unwrap();
        assert_eq!(timer.read_if_due(READ_INTERVAL_MS - 1), None);
        let start = crate::driver::get_thread_cpu_time();
        while (crate::driver::get_thread_cpu_time() - start).as_millis() < 40 {}
        let second = timer.read_if_due(READ_INTERVAL_MS).unwrap();
        assert!(second.running_us - first.running_us >= 20_000, "{second:?}");
    }
}
