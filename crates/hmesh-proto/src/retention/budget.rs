//! The disk budget: what a node gives up as it fills, and when an archive will be full.

use std::collections::VecDeque;

use crate::api::{Problem, SubmitError};
use crate::context::Context;
use crate::timing::DAY_MS;

/// From this share of its budget, a node deletes the sites that it no longer mirrors.
pub(super) const RELEASE_PERCENT: u64 = 50;
/// From this share, a node that may do so raises its floor.
pub(super) const PRESSURE_PERCENT: u64 = 80;
/// From this share an archive is full. The rest is for the backlogs of other sites.
pub(super) const FULL_PERCENT: u64 = 90;
/// A state ends this far below the share at which it began.
const HYSTERESIS_PERCENT: u64 = 3;
/// About twice the space of a contribution in the logs and the index.
const CONTRIBUTION_BYTES: u64 = 128;
const SAMPLE_INTERVAL_MS: i64 = 600_000;
/// A day, so that the estimate covers the daily cycle of a load.
const MAX_SAMPLES: usize = 144;
const WARNING_MS: i64 = 14 * DAY_MS;

#[derive(Default)]
pub struct Budget {
    pub(super) used_bytes: u64,
    /// Whether this node refuses events for its own lack of space.
    is_full: bool,
    /// The number of contributions that had been submitted at the last review.
    reviewed_count: u64,
    /// Protocol times, and `used_bytes` without the ring's index.
    samples: VecDeque<(i64, u64)>,
}

pub(super) fn get_share_bytes(context: &Context, percent: u64) -> u64 {
    let budget_bytes = context.config.get_disk_budget_bytes();
    budget_bytes / 100 * percent
}

impl Budget {
    /// Reviews the usage if submissions may have taken 1% of the budget since the last review. Otherwise
    /// a burst could take the space above [`FULL_PERCENT`] within the interval of the timer.
    pub(super) fn review_submissions(&mut self, context: &mut Context) {
        let new_count = context.counters.submitted_contributions - self.reviewed_count;
        if new_count * CONTRIBUTION_BYTES >= get_share_bytes(context, 1) {
            self.review_usage(context);
        }
    }

    /// Measures the disk, and starts or stops refusing events and peers' evidence.
    pub(super) fn review_usage(&mut self, context: &mut Context) {
        self.reviewed_count = context.counters.submitted_contributions;
        context.logs.storage.refresh_status();
        let status = context.logs.storage.get_status();
        self.used_bytes = status.used_bytes + context.logs.history.external_bytes;
        // The ring's index shrinks when a backlog has been evaluated, so it must not stop one.
        let lasting_bytes = self.used_bytes - status.ring_index_bytes;
        let exceeds = |bytes, percent: u64, is_active: bool| {
            bytes >= get_share_bytes(context, percent - u64::from(is_active) * HYSTERESIS_PERCENT)
        };
        let is_exhausted = exceeds(lasting_bytes, 100, context.logs.history.is_exhausted);
        let is_full = is_exhausted
            || context.membership.is_required_archive()
                && exceeds(lasting_bytes, FULL_PERCENT, self.is_full);
        let (used_mib, budget_mib) = (self.used_bytes >> 20, context.config.disk_budget_mib);
        match (std::mem::replace(&mut self.is_full, is_full), is_full) {
            (false, true) => tracing::error!(
                used_mib,
                budget_mib,
                "disk_budget_mib is used up by data that must be kept; refusing events"
            ),
            (true, false) => tracing::info!(used_mib, budget_mib, "disk_budget_mib has room again"),
            _ => {}
        }
        if is_exhausted && !context.logs.history.is_exhausted {
            tracing::error!(
                used_mib,
                budget_mib,
                "disk_budget_mib is exceeded; refusing the evidence of peers"
            );
        }
        context.logs.history.is_exhausted = is_exhausted;
        context.membership.announce_fullness(is_full);
        if (self.samples.back())
            .is_none_or(|(time_ms, _)| context.clock_ms - time_ms >= SAMPLE_INTERVAL_MS)
        {
            self.samples.push_back((context.clock_ms, lasting_bytes));
            if self.samples.len() > MAX_SAMPLES {
                self.samples.pop_front();
            }
        }
    }

    /// Returns why this node refuses events, if it does.
    pub fn check_space(&self, context: &Context) -> Result<(), SubmitError> {
        if self.is_full {
            Err(SubmitError::DiskBudget {
                used_mib: self.used_bytes >> 20,
                budget_mib: context.config.get_disk_budget_bytes() >> 20,
            })
        } else if context.membership.view.are_archives_full {
            Err(SubmitError::ArchivesFull)
        } else {
            Ok(())
        }
    }

    /// Returns the time until this archive is full, if that is soon and precedes the time at which
    /// expiry starts to free space, `growth_ms` from now.
    pub(super) fn predict_full_ms(&self, context: &Context, growth_ms: i64) -> Option<i64> {
        // The first interval includes the catch-up after a start.
        let (&(first_ms, first_bytes), &(last_ms, last_bytes)) =
            (self.samples.get(1)?, self.samples.back()?);
        let free_bytes = get_share_bytes(context, FULL_PERCENT).saturating_sub(last_bytes);
        let grown_bytes = last_bytes
            .checked_sub(first_bytes)
            .filter(|bytes| *bytes > 0)?;
        let full_ms = (free_bytes as f64 / grown_bytes as f64 * (last_ms - first_ms) as f64) as i64;
        // Once data expires, only a rising load makes an archive grow.
        let limit_ms = if growth_ms > 0 {
            growth_ms.min(WARNING_MS)
        } else {
            WARNING_MS
        };
        (context.membership.is_required_archive() && full_ms < limit_ms).then_some(full_ms)
    }

    pub(super) fn find_problem(&self, context: &Context, growth_ms: i64) -> Option<Problem> {
        let (kind, value) = if self.is_full {
            ("disk_full", (self.used_bytes >> 20) as i64)
        } else {
            (
                "archive_filling",
                self.predict_full_ms(context, growth_ms)? / 1000,
            )
        };
        Some(Problem {
            kind: kind.to_owned(),
            node: context.identity.name.clone(),
            value,
            ..Problem::default()
        })
    }
}
