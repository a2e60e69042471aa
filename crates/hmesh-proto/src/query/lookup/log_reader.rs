//! Reads a site's observations for a limited time, the newest first.
//!
//! The storage knows only each segment's range of event times. So the reader works in rounds that reach
//! ever further back, and after the last one that fits reports from which time it has read everything.

use std::ops::Range;

use hmesh_correlate::Observation;
use hmesh_identity::SiteId;
use hmesh_log::decode_observation;

use crate::context::Context;
use crate::log::{Coverage, Position};

const CHUNKS_PER_SLICE: usize = 8;
const FIRST_ROUND_MS: i64 = 60_000;

/// How long a [`LogReader`] may take.
#[derive(Clone, Copy)]
pub struct ReadBudget {
    /// No round starts after this time.
    pub target_ms: i64,
    /// A round is abandoned at this time. It may have to read several whole segments.
    pub max_ms: i64,
    /// Each round adds this fraction of the event times read so far: 1 doubles them.
    pub growth_divisor: i64,
}

pub struct LogReader {
    times: Range<i64>,
    budget: ReadBudget,
    started_ms: i64,
    /// The entries of the present round, and those of later rounds.
    unread: [Coverage; 2],
    /// The present round reads the events from this time.
    round_start_ms: i64,
    /// The end of the first round.
    end_ms: i64,
    /// All events from this time have been read.
    complete_since_ms: i64,
    /// Whether a held entry could not be read.
    pub has_skipped_entries: bool,
}

impl LogReader {
    pub fn new(context: &Context, site: SiteId, times: Range<i64>, budget: ReadBudget) -> Self {
        let mut unread = (context.logs).select_held(site, |log| log.stream.is_evidence());
        unread.subtract(&context.logs.revoked);
        unread.subtract(&context.logs.storage.select_older(times.start));
        unread.subtract(&context.logs.storage.select_newer(times.end));
        let end_ms = times.end.min(context.unix_ms);
        Self {
            times,
            budget,
            started_ms: context.clock_ms,
            unread: [Coverage::default(), unread],
            round_start_ms: end_ms,
            end_ms,
            complete_since_ms: end_ms,
            has_skipped_entries: false,
        }
    }

    /// Visits some of the observations in the reader's times. Returns whether the reader has finished.
    pub fn read_slice(
        &mut self,
        context: &mut Context,
        mut visit: impl FnMut(Position, Observation),
    ) -> bool {
        if self.unread[0].is_empty() {
            self.start_round(context);
        }
        for _ in 0..CHUNKS_PER_SLICE {
            let Some((chunk, offsets)) = self.unread[0].pop_chunk() else {
                break;
            };
            let mut unvisited_count = offsets.len();
            (context.logs).visit_entries(chunk, offsets, |position, entry| {
                unvisited_count -= 1;
                if let Some(observation) = decode_observation(entry)
                    && observation.get_alert_link().is_none()
                    && self.times.contains(&observation.time_ms)
                {
                    visit(position, observation);
                }
            });
            self.has_skipped_entries |= unvisited_count > 0;
        }
        let is_round_complete = self.unread[0].is_empty();
        let max_duration_ms = match is_round_complete {
            true => self.budget.target_ms,
            false => self.budget.max_ms,
        };
        if self.is_complete() {
            return true;
        }
        let is_late = context.clock_ms - self.started_ms >= max_duration_ms;
        if is_late && is_round_complete {
            self.complete_since_ms = self.find_unread_end_ms(context);
        }
        is_late
    }

    fn is_complete(&self) -> bool {
        self.unread.iter().all(Coverage::is_empty)
    }

    /// Returns the event time from which all observations have been visited, if others remain.
    pub fn get_complete_since_ms(&self) -> Option<i64> {
        (!self.is_complete()).then_some(self.complete_since_ms)
    }

    /// Returns a time after all unread events, and so near the newest that the first round of a reader
    /// until that time reads it.
    fn find_unread_end_ms(&self, context: &Context) -> i64 {
        let mut times_ms = self.times.start.max(0)..self.round_start_ms;
        while times_ms.end.saturating_sub(times_ms.start) > FIRST_ROUND_MS {
            let middle_ms = times_ms.start.midpoint(times_ms.end);
            let mut newer = self.unread[1].clone();
            newer.subtract(&context.logs.storage.select_older(middle_ms));
            match newer.is_empty() {
                true => times_ms.end = middle_ms,
                false => times_ms.start = middle_ms,
            }
        }
        times_ms.end
    }

    fn start_round(&mut self, context: &Context) {
        self.complete_since_ms = self.round_start_ms;
        let read_ms = self.end_ms.saturating_sub(self.round_start_ms);
        let duration_ms =
            (read_ms.saturating_add(read_ms / self.budget.growth_divisor)).max(FIRST_ROUND_MS);
        self.round_start_ms = self.end_ms.saturating_sub(duration_ms);
        let mut round = std::mem::take(&mut self.unread[1]);
        if duration_ms < i64::MAX {
            self.unread[1] =
                round.select_common(&context.logs.storage.select_older(self.round_start_ms));
            round.subtract(&self.unread[1]);
        }
        self.unread[0] = round;
    }
}
