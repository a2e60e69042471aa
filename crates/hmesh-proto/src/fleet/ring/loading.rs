//! The order in which an owner loads stored facts: the newest timespan first, so that it decides
//! live episodes, and then ever longer periods before it, one at a time.

use hmesh_correlate::Fact;

use super::owner::Owner;
use crate::context::Context;
use crate::wire::Selector;

/// A low watermark is set this much lower than required, plus a quarter of its age, so that a backlog that
/// arrives newest first causes few loads.
const LOW_WATERMARK_SLACK_MS: i64 = 120_000;
/// The first load reaches this far back at most, which is all that a settled fleet requires.
const FIRST_AGE_MS: i64 = 1_200_000;
/// Each further load multiplies the age by this. An index run that spans two loads is read twice.
const AGE_FACTOR: i64 = 8;
/// A slow feed holds up the next load and the evaluation of the others' facts this long.
const STEP_TIMEOUT_MS: i64 = 20_000;
const MIN_SCANNED_FACTS_PER_MS: i64 = 250;
/// Old facts stay at least this long after they were required, because late events come in series.
const LINGER_MS: i64 = 3_600_000;
/// Periods that were loaded in bulk have no bounds, so each late fact of theirs is a candidate. A holder
/// that catches up relays such facts many times faster than they can be evaluated.
const MAX_BACKLOG_CANDIDATES: usize = 1024;

#[derive(Default)]
pub struct Loading {
    /// Every partition needs the facts that reach this time.
    required_ms: i64,
    /// The lowest low watermark that was needed in this period of [`LINGER_MS`], and in the previous one.
    recent_low_watermarks_ms: [Option<i64>; 2],
    period_index: i64,
    step_deadline_ms: i64,
}

fn add_slack(context: &Context, required_ms: i64) -> i64 {
    required_ms - LOW_WATERMARK_SLACK_MS - (context.unix_ms - required_ms) / 4
}

impl Owner {
    fn get_longest_horizon_ms(&self) -> i64 {
        self.rules
            .iter()
            .map(|rule| rule.horizon_ms)
            .max()
            .unwrap_or(0)
    }

    fn find_required_ms(&self, context: &Context) -> i64 {
        let reported = self
            .feeds
            .values()
            .filter_map(|feed| feed.oldest_unsettled_ms);
        let proposed = self
            .confirmations
            .values()
            .map(|confirmation| confirmation.request.oldest_ms);
        let retained_ms = context.logs.history.get_guaranteed_ms() - LOW_WATERMARK_SLACK_MS;
        reported
            .chain(proposed)
            .fold(context.unix_ms, i64::min)
            .max(retained_ms)
    }

    /// Whether all required facts have been requested, and those received are evaluated or in the engine's
    /// work.
    pub(super) fn has_requested_everything(&self) -> bool {
        !self.engine.has_unevaluated_facts()
            && (self.partitions.values())
                .all(|state| state.low_watermark_ms <= self.loading.required_ms)
    }

    /// Lowers the low watermarks by one step if one is due, and returns the loads that this needs.
    pub(super) fn plan_loads(&mut self, context: &Context) -> Vec<Selector> {
        let required_ms = self.find_required_ms(context);
        let target_ms = add_slack(context, required_ms);
        let loading = &mut self.loading;
        loading.required_ms = required_ms;
        let period_index = context.clock_ms / LINGER_MS;
        if std::mem::replace(&mut loading.period_index, period_index) != period_index {
            loading.recent_low_watermarks_ms = [None, loading.recent_low_watermarks_ms[0]];
        }
        loading.recent_low_watermarks_ms[0] = Some(
            loading.recent_low_watermarks_ms[0].map_or(target_ms, |low_watermark_ms| {
                low_watermark_ms.min(target_ms)
            }),
        );
        let is_step_due = context.clock_ms >= loading.step_deadline_ms
            || !self.feeds.values().any(|feed| feed.is_scanning());
        let mut loads = Vec::new();
        for (former_ms, partitions) in self.group_by_low_watermark(required_ms).into_iter().rev() {
            let age_ms = context.unix_ms.saturating_sub(former_ms);
            // New partitions never wait.
            if is_step_due || age_ms <= 0 {
                let low_watermark_ms = target_ms
                    .max(context.unix_ms - FIRST_AGE_MS.max(age_ms.saturating_mul(AGE_FACTOR)));
                for partition in &partitions {
                    self.partitions
                        .entry(*partition)
                        .and_modify(|state| state.low_watermark_ms = low_watermark_ms);
                }
                loads.push(self.build_selector(partitions, low_watermark_ms..former_ms));
            }
        }
        if is_step_due {
            self.engine.start_evaluation();
        }
        if is_step_due || !loads.is_empty() {
            self.loading.step_deadline_ms = context.clock_ms + STEP_TIMEOUT_MS;
        }
        if !loads.is_empty() {
            self.expire_unselected_facts();
        }
        loads
    }

    /// Whether so many candidates wait, `candidate_count` of them in the decider, that old facts must add none.
    pub(super) fn is_overloaded(&self, candidate_count: usize) -> bool {
        candidate_count + self.engine.count_waiting_candidates() > MAX_BACKLOG_CANDIDATES
    }

    /// Indexes `facts`. Only those that live episodes can use are evaluated at once.
    pub(super) fn insert_in_bulk(&mut self, context: &Context, facts: &mut [Fact]) {
        self.engine
            .insert_deferring(facts, context.unix_ms - 2 * FIRST_AGE_MS);
    }

    /// Extends the current step for `fact_count` scanned facts, so that only a slow one times out. Each
    /// evaluation of an unfinished step would be repeated.
    pub(super) fn record_scan_progress(&mut self, context: &Context, fact_count: usize) {
        let extended_ms =
            self.loading.step_deadline_ms + fact_count as i64 / MIN_SCANNED_FACTS_PER_MS;
        self.loading.step_deadline_ms = extended_ms.min(context.clock_ms + STEP_TIMEOUT_MS);
    }

    /// Leaves in the scanned `facts` those of events since their partition was acquired, whose arrival was late.
    pub(super) fn retain_late_facts(&self, context: &Context, facts: &mut Vec<Fact>) {
        let start_ms = context.unix_ms - context.clock_ms;
        facts.retain(|Fact { contribution, .. }| {
            contribution.time_ms >= start_ms
                && self.has_owned_since(
                    contribution.key.get_partition(),
                    contribution.time_ms - start_ms,
                )
        });
    }

    /// Raises the low watermarks that have not been needed for a while, and drops the facts below them. They are
    /// loaded again if late evidence needs them.
    pub fn expire_facts(&mut self, expiry_ms: i64) {
        let needed_ms = self
            .loading
            .recent_low_watermarks_ms
            .into_iter()
            .flatten()
            .min();
        let low_watermark_ms =
            (expiry_ms + self.get_longest_horizon_ms()).max(needed_ms.unwrap_or(i64::MIN));
        self.raise_low_watermarks(low_watermark_ms);
    }

    /// Raises the low watermarks to what the unsettled entries and `oldest_ms` require. A load evaluates
    /// all that it brings, so that of a new rule must omit the periods that only [`LINGER_MS`] retains.
    pub(super) fn drop_settled_periods(&mut self, context: &Context, oldest_ms: i64) {
        let required_ms = self.find_required_ms(context).min(oldest_ms);
        self.raise_low_watermarks(add_slack(context, required_ms));
    }

    fn raise_low_watermarks(&mut self, low_watermark_ms: i64) {
        for state in self.partitions.values_mut() {
            state.low_watermark_ms = state.low_watermark_ms.max(low_watermark_ms);
        }
        self.expire_unselected_facts();
    }

    fn expire_unselected_facts(&mut self) {
        if let Some(low_watermark_ms) = self
            .partitions
            .values()
            .map(|state| state.low_watermark_ms)
            .min()
            .filter(|low_watermark_ms| *low_watermark_ms < i64::MAX)
        {
            self.engine
                .expire(low_watermark_ms - self.get_longest_horizon_ms());
        }
    }
}
