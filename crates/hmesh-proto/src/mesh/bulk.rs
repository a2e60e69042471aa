//! Work that nobody waits for in real time: backlogs, scans and rebuilds.
//!
//! After a heal every node has such work at once. Done eagerly, it delays probes and heartbeats,
//! and each false failure adds more of it (journal/design/overload.md). So it runs in slices, with pauses
//! that grow with the time for which the host has descheduled the process. The driver measures that,
//! and also decides how many slices fit one turn.

use hmesh_api::{Now, ReportPause};
use hmesh_identity::Role;

use super::Mesh;
use crate::log::Stream;
use crate::site::membership::SLACK_PER_DELAY;
use crate::wire::{Message, Priority};

/// A sync that takes this much more than twice the fastest one has waited for other work.
const SYNC_TOLERANCE_MS: i64 = 20;
/// About 1,300 contributions.
const SLICE_BYTES: usize = 16 << 10;
/// A feed's records and facts are neither hashed, checked nor logged, so a slice takes this many times as many.
const FEED_SLICE_FACTOR: usize = 6;

/// With this much waiting for the disk, a backlog starts a sync after [`SYNC_DELAY_MS`].
const SYNCED_BYTES: u64 = 4 << 20;
const SYNC_DELAY_MS: i64 = 10;
/// With this much, it waits for the disk. A link would be closed at three times as much.
const MAX_UNSYNCED_BYTES: u64 = 32 << 20;
/// A backlog's pause for each millisecond descheduled, on the nodes for which alerts or copies wait.
const HOLDER_PAUSE_FACTOR: i64 = 1;
/// The same on other nodes, which leave their share of a saturated host to those.
const PERIPHERAL_PAUSE_FACTOR: i64 = 4;

/// Spaces the slices of one kind of work.
struct SliceSchedule {
    /// The pause for each millisecond of delay.
    pause_factor: i64,
    min_pause_ms: i64,
    max_pause_ms: i64,
    /// The start of the running slice, or else the end of the last.
    slice_ms: i64,
    /// Whether the end of that slice has yet to be observed.
    is_running: bool,
    paused_until_ms: i64,
    /// Whether a slice should be tried when the pause ends.
    is_pending: bool,
}

impl SliceSchedule {
    fn new(pause_factor: i64, max_pause_ms: i64) -> Self {
        SliceSchedule {
            pause_factor,
            min_pause_ms: 0,
            max_pause_ms,
            slice_ms: 0,
            is_running: false,
            paused_until_ms: 0,
            is_pending: false,
        }
    }

    /// The pause starts at the first input after a slice.
    fn observe_time(&mut self, clock_ms: i64, descheduled_ms: i64) {
        if std::mem::take(&mut self.is_running) {
            self.slice_ms = clock_ms;
            self.extend_pause(descheduled_ms);
        }
    }

    /// The pause counts from the last slice, so no series of delays stops the work.
    fn extend_pause(&mut self, delay_ms: i64) {
        let pause_ms = (self.pause_factor * delay_ms).clamp(self.min_pause_ms, self.max_pause_ms);
        self.paused_until_ms = self.paused_until_ms.max(self.slice_ms + pause_ms);
    }

    fn is_due(&mut self, clock_ms: i64) -> bool {
        self.is_pending = clock_ms < self.paused_until_ms;
        !self.is_pending
    }

    fn record_slice(&mut self, clock_ms: i64) {
        (self.slice_ms, self.is_running, self.is_pending) = (clock_ms, true, true);
    }
}

pub struct BulkWork {
    backlog: SliceSchedule,
    /// A heal ends in hundreds of verdicts, which every holder checks and stores. Outside
    /// the core that can wait longer than the backlog, on which the late alerts depend.
    reports: SliceSchedule,
    /// What the driver has asked for.
    report_pause: ReportPause,
    /// Rotates the backlog's slices through its tasks.
    task_index: usize,
    /// For how long the process was descheduled since the last input.
    descheduled_ms: i64,
    /// By how much the last sync was delayed.
    sync_delay_ms: i64,
    fastest_sync_ms: i64,
}

impl Default for BulkWork {
    fn default() -> Self {
        BulkWork {
            backlog: SliceSchedule::new(PERIPHERAL_PAUSE_FACTOR, 400),
            reports: SliceSchedule::new(40, 1500),
            report_pause: ReportPause::None,
            task_index: 0,
            descheduled_ms: 0,
            sync_delay_ms: 0,
            fastest_sync_ms: i64::MAX,
        }
    }
}

impl BulkWork {
    pub fn observe_time(&mut self, clock_ms: i64) {
        let descheduled_ms = std::mem::take(&mut self.descheduled_ms);
        self.backlog.observe_time(clock_ms, descheduled_ms);
        self.reports.observe_time(clock_ms, descheduled_ms);
        self.reports.extend_pause(self.sync_delay_ms);
    }

    /// Records the duration of a sync, for which acknowledgements wait.
    pub fn observe_sync(&mut self, duration_ms: i64) {
        self.fastest_sync_ms = self.fastest_sync_ms.min(duration_ms);
        self.sync_delay_ms = duration_ms - 2 * self.fastest_sync_ms - SYNC_TOLERANCE_MS;
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        let pending = [&self.backlog, &self.reports]
            .into_iter()
            .filter(|pacer| pacer.is_pending);
        pending.map(|pacer| pacer.paused_until_ms).min()
    }
}

impl Mesh {
    /// Sets which stored verdicts wait for their [`crate::Output::Verdict`].
    pub fn set_report_pause(&mut self, pause: ReportPause) {
        self.bulk.report_pause = pause;
    }

    /// Whether backlogs, scans, rebuilds or reports are in progress.
    pub fn has_bulk_work(&self) -> bool {
        self.bulk.poll_timeout().is_some()
    }

    /// Reports that the host has descheduled this thread for `duration_ms` since the last input.
    /// Bulk work then pauses.
    pub fn record_preemption(&mut self, duration_ms: i64) {
        let membership = &self.context.membership;
        self.bulk.backlog.pause_factor = match membership.has_role() || membership.is_archive() {
            true => HOLDER_PAUSE_FACTOR,
            false => PERIPHERAL_PAUSE_FACTOR,
        };
        self.bulk.descheduled_ms += duration_ms;
    }

    /// Does one slice of a backlog, a scan or a rebuild, in addition to the one after each batch of
    /// inputs. Returns false if there is no such work, or if it pauses.
    pub fn continue_backlog(&mut self, now: Now) -> bool {
        self.advance_clock(now);
        self.run_backlog_slice()
    }

    /// Pauses the backlog for at least `pause_ms` after each slice, which takes no virtual time.
    #[cfg(test)]
    pub(crate) fn set_min_backlog_pause(&mut self, pause_ms: i64) {
        let backlog = &mut self.bulk.backlog;
        backlog.min_pause_ms = pause_ms;
        backlog.max_pause_ms = backlog.max_pause_ms.max(pause_ms);
    }

    fn run_backlog_slice(&mut self) -> bool {
        const TASK_COUNT: usize = 7;
        let is_copying = self.tree.is_receiving_history(&self.context);
        let has_run = self.bulk.backlog.is_due(self.context.clock_ms)
            && (0..TASK_COUNT).any(|_| {
                self.bulk.task_index = (self.bulk.task_index + 1) % TASK_COUNT;
                match self.bulk.task_index {
                    0 => self.receive_backlog(),
                    1 => self
                        .feed_server
                        .run_feed_slice(&mut self.context, &mut self.replicas),
                    2 if is_copying => false,
                    2 => {
                        (self.feed_server).run_rebuild_slice(&mut self.context, &mut self.replicas)
                    }
                    3 => self.origin.run_thinning_work(&mut self.context),
                    4 => self.retry_reads(),
                    5 => self.proof_server.run_scan_slice(&mut self.context),
                    _ => self.replicas.list_stored_verdicts(&mut self.context),
                }
            });
        if has_run {
            self.bulk.backlog.record_slice(self.context.clock_ms);
            self.route_signals();
        }
        has_run
    }

    /// Does one slice of each kind of work that is not paused.
    pub(super) fn run_bulk_slices(&mut self) {
        self.run_backlog_slice();
        self.replicas.verdicts.pause = match self.bulk.report_pause {
            ReportPause::None if self.tree.is_receiving_history(&self.context) => {
                ReportPause::Backlog
            }
            pause => pause,
        };
        self.has_unfinished_work |=
            (self.reporter).recheck_followers(&mut self.context, &mut self.replicas);
        if !self.replicas.verdicts.has_unreported() {
            self.bulk.reports.is_pending = false;
        } else if self.context.membership.is_in_core()
            || self.context.identity.role == Role::Console
        {
            self.bulk.reports.is_pending = false;
            self.has_unfinished_work |= self.reporter.report_verdicts(
                &mut self.context,
                &mut self.replicas,
                &mut self.ring,
                &mut self.decider,
            );
        } else if self.bulk.reports.is_due(self.context.clock_ms)
            && self.reporter.report_verdicts(
                &mut self.context,
                &mut self.replicas,
                &mut self.ring,
                &mut self.decider,
            )
        {
            self.bulk.reports.record_slice(self.context.clock_ms);
            self.bulk
                .reports
                .extend_pause(self.context.links.find_highest_slack_ms() / SLACK_PER_DELAY);
        }
    }

    /// Applies the unreadable chunks that storage can read again. Returns whether there were any.
    fn retry_reads(&mut self) -> bool {
        let changes = self.context.logs.retry_reads(self.context.clock_ms);
        for change in &changes {
            self.handle_change(change, None, Priority::Backlog);
        }
        if (changes.iter()).any(|change| change.chunk.log.stream == Stream::Withheld) {
            self.origin.restart_thinning(&mut self.context);
        }
        !changes.is_empty()
    }

    /// Handles some deferred messages. Returns whether there were any.
    fn receive_backlog(&mut self) -> bool {
        let unsynced_bytes = self.context.logs.storage.get_status().buffered_bytes;
        if self.context.links.has_deferred_messages() && self.context.durability.failure.is_none() {
            if unsynced_bytes >= SYNCED_BYTES {
                self.context.schedule_sync(SYNC_DELAY_MS);
            }
            if unsynced_bytes >= MAX_UNSYNCED_BYTES {
                return false;
            }
        }
        let mut total_bytes = 0;
        while total_bytes < SLICE_BYTES
            && let Some((connection, message, byte_count)) = self.context.links.take_deferred()
        {
            let is_feed = matches!(message, Message::SummaryReply(..));
            total_bytes += byte_count / if is_feed { FEED_SLICE_FACTOR } else { 1 };
            self.route_message(connection, message);
            self.route_signals();
        }
        total_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_grows_with_the_time_descheduled_and_not_with_the_duration_of_a_slice() {
        for (duration_ms, descheduled_ms, pause_ms) in
            [(1, 0, 0), (90, 0, 0), (28, 20, 80), (5000, 4990, 400)]
        {
            let mut work = BulkWork::default();
            work.backlog.record_slice(100);
            work.descheduled_ms = descheduled_ms;
            work.observe_time(100 + duration_ms);
            work.observe_time(101 + duration_ms);
            assert_eq!(work.poll_timeout(), Some(100 + duration_ms + pause_ms));
        }
    }

    #[test]
    fn a_delayed_sync_pauses_reports_but_a_slow_disk_does_not() {
        for (durations_ms, pause_ms) in [
            ([80, 90], 0),
            ([900, 1], 0),
            ([5, 30], 0),
            ([5, 40], 400),
            ([5, 910], 1500),
        ] {
            let mut work = BulkWork::default();
            for duration_ms in durations_ms {
                work.observe_sync(duration_ms);
            }
            work.reports.record_slice(100);
            work.observe_time(101);
            assert_eq!(work.poll_timeout(), Some(101 + pause_ms));
        }
    }
}
