//! The disk budget: what a node gives up as it fills, and when an archive will be full.

use std::collections::VecDeque;

use hmesh_api::{Problem, SubmitError};

use crate::context::Context;
use crate::timing::DAY_MS;

/// From this share of its budget, a node deletes the sites that it no longer mirrors.
pub(super) const RELEASE_PERCENT: u64 = 50;
/// From this share, a node that may delete early asks the archives what they have.
const SHORTAGE_PERCENT: u64 = 70;
/// From this share, a node that may do so raises its floor.
pub(super) const PRESSURE_PERCENT: u64 = 80;
/// From this share an archive is full. The rest is for the backlogs of other sites. A node that lacks the
/// archives to delete anything refuses its peers' evidence, and the rest is for its own.
pub(super) const FULL_PERCENT: u64 = 90;
/// A state ends this far below the share at which it began.
const HYSTERESIS_PERCENT: u64 = 3;
/// About twice the space of an observation in the logs, the indexes and the matched lines, with the built-in pack.
const CONTRIBUTION_BYTES: u64 = 192;
const SAMPLE_INTERVAL_MS: i64 = 600_000;
/// A day, so that the estimate covers the daily cycle of a load.
const MAX_SAMPLES: usize = 144;
const WARNING_MS: i64 = 14 * DAY_MS;
/// A prediction reaches at most this many times as far as its samples, so [`WARNING_MS`] needs most of a day.
const MAX_EXTRAPOLATION_FACTOR: i64 = 16;
/// Growth is steady if neither half of the samples is this many times slower than the whole.
const MAX_HALF_RATIO: i64 = 8;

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

/// Returns the time in which the growth of `samples` reaches `limit_bytes`, if they support a prediction.
fn extrapolate_growth_ms(samples: &VecDeque<(i64, u64)>, limit_bytes: u64) -> Option<i64> {
    // The first interval includes the catch-up after a start.
    let (first, middle, last) = (
        *samples.get(1)?,
        samples[samples.len() / 2],
        *samples.back()?,
    );
    let free_bytes = limit_bytes.saturating_sub(last.1);
    let extrapolate_ms = |(start_ms, start_bytes): (i64, u64), (end_ms, end_bytes): (i64, u64)| {
        let grown_bytes = end_bytes
            .checked_sub(start_bytes)
            .filter(|bytes| *bytes > 0)?;
        Some((free_bytes as f64 / grown_bytes as f64 * (end_ms - start_ms) as f64) as i64)
    };
    // A replay or a backlog makes only one half of the samples grow.
    let slower_half_ms = extrapolate_ms(first, middle)?.max(extrapolate_ms(middle, last)?);
    let full_ms = extrapolate_ms(first, last)?;
    (slower_half_ms / MAX_HALF_RATIO <= full_ms
        && full_ms / MAX_EXTRAPOLATION_FACTOR <= last.0 - first.0)
        .then_some(full_ms)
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
        let is_required = context.membership.is_required_archive();
        let is_standing_in = !is_required && context.membership.view.lacks_archives();
        let select_percent = |is_reduced| if is_reduced { FULL_PERCENT } else { 100 };
        let was_exhausted = context.logs.history.is_exhausted;
        let is_exhausted = exceeds(lasting_bytes, select_percent(is_standing_in), was_exhausted);
        let is_full = exceeds(lasting_bytes, select_percent(is_required), self.is_full);
        let is_short_of_space = !is_required && exceeds(self.used_bytes, SHORTAGE_PERCENT, false);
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
        if is_exhausted && !was_exhausted {
            tracing::error!(
                used_mib,
                budget_mib,
                "disk_budget_mib is used up; refusing the evidence of peers"
            );
        }
        context.logs.history.is_exhausted = is_exhausted;
        context.logs.history.is_short_of_space = is_short_of_space;
        context
            .membership
            .announce_fullness(is_full || is_exhausted);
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
        } else if context.membership.view.are_stand_ins_full {
            Err(SubmitError::StandInsFull)
        } else {
            Ok(())
        }
    }

    /// Returns the time until this archive is full, if that is soon and precedes the time at which
    /// expiry starts to free space, `growth_ms` from now.
    pub(super) fn predict_full_ms(&self, context: &Context, growth_ms: i64) -> Option<i64> {
        let full_ms = extrapolate_growth_ms(&self.samples, get_share_bytes(context, FULL_PERCENT))?;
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

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_BYTES: u64 = 1 << 40;

    fn predict_days(sample_count: u64, get_bytes: impl Fn(u64) -> u64) -> Option<i64> {
        let samples =
            (0..sample_count).map(|index| (index as i64 * SAMPLE_INTERVAL_MS, get_bytes(index)));
        extrapolate_growth_ms(&samples.collect(), LIMIT_BYTES).map(|full_ms| full_ms / DAY_MS)
    }

    #[test]
    fn only_steady_growth_of_a_sufficient_duration_predicts_a_full_archive() {
        let daily_samples = MAX_SAMPLES as u64;
        let fill_in_10_days = |index| index * LIMIT_BYTES / (10 * daily_samples);
        // After 40 minutes, 0.3% is used.
        assert_eq!(predict_days(5, fill_in_10_days), None);
        assert_eq!(predict_days(daily_samples, fill_in_10_days), Some(9));
        assert_eq!(predict_days(4, |index| index * LIMIT_BYTES / 20), Some(0));
        let replay_once = |index| index * 1000 + u64::from(index > 100) * LIMIT_BYTES / 5;
        assert_eq!(predict_days(daily_samples, replay_once), None);
    }
}
