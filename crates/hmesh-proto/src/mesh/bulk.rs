//! Work that nobody waits for in real time: backlogs, scans and rebuilds.
//!
//! After a heal every node has such work at once. Done eagerly, it delays probes and heartbeats,
//! and each false failure adds more of it (journal/overload.md). So it runs in slices, with pauses
//! that grow when the host takes long over a slice.

use super::Mesh;

/// A slice on an idle core takes less than this.
const SLICE_MS: i64 = 8;
/// The pause for each further millisecond that a slice took.
const PAUSE_FACTOR: i64 = 4;
const MAX_PAUSE_MS: i64 = 400;
/// About 1,300 contributions.
const SLICE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct BulkPacer {
    /// The start of a slice whose end has not been observed yet.
    started_ms: Option<i64>,
    paused_until_ms: i64,
    /// Whether a slice should be tried when the pause ends.
    is_pending: bool,
    /// Rotates the slices through the kinds of work.
    task_index: usize,
}

impl BulkPacer {
    /// The first input after a slice tells how long that took, preemption included.
    pub fn observe_time(&mut self, clock_ms: i64) {
        if let Some(started_ms) = self.started_ms.take() {
            let excess_ms = (clock_ms - started_ms - SLICE_MS).max(0);
            self.paused_until_ms = clock_ms + (PAUSE_FACTOR * excess_ms).min(MAX_PAUSE_MS);
        }
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        self.is_pending.then_some(self.paused_until_ms)
    }
}

impl Mesh {
    /// Does one slice of one kind of work, unless a pause is in progress.
    pub(super) fn run_bulk_slice(&mut self) {
        const TASKS: [fn(&mut Mesh) -> bool; 3] = [
            Mesh::receive_backlog,
            Mesh::run_feed_work,
            Mesh::run_rebuild_work,
        ];
        if self.clock_ms < self.bulk.paused_until_ms {
            return;
        }
        self.bulk.is_pending = (0..TASKS.len()).any(|_| {
            self.bulk.task_index = (self.bulk.task_index + 1) % TASKS.len();
            TASKS[self.bulk.task_index](self)
        });
        self.bulk.started_ms = self.bulk.is_pending.then_some(self.clock_ms);
    }

    /// Handles some deferred messages. Returns whether there were any.
    fn receive_backlog(&mut self) -> bool {
        let mut total_bytes = 0;
        while total_bytes < SLICE_BYTES
            && let Some((connection, message, byte_count)) = self.links.take_deferred()
        {
            total_bytes += byte_count;
            self.route_message(connection, message);
        }
        total_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_grows_with_the_duration_of_a_slice() {
        for (duration_ms, pause_ms) in [(1, 0), (8, 0), (28, 80), (5000, MAX_PAUSE_MS)] {
            let mut pacer = BulkPacer {
                started_ms: Some(100),
                is_pending: true,
                ..Default::default()
            };
            pacer.observe_time(100 + duration_ms);
            pacer.observe_time(101 + duration_ms);
            assert_eq!(pacer.poll_timeout(), Some(100 + duration_ms + pause_ms));
        }
    }
}
