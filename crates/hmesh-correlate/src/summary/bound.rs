//! The event times at which a rule's condition may hold, given the cells of one entity.
//!
//! A cell counts whole if any of its times is in the sliding window, and decays from its last
//! millisecond. The order of steps, the groups of nested rules and the test for two sources are
//! ignored. All of that can only raise a score.

use std::borrow::Cow;
use std::ops::Range;

use smallvec::SmallVec;

use super::plan::{InputSource, StageBound};
use super::record::Content;

/// Covers the rounding errors of `f64`, also in a sum of billions of amounts.
const ROUNDING_FACTOR: f64 = 1.0 + 1e-6;
/// A key below this share of a threshold is not expected to cross it, even if one event could.
const MIN_EARLY_SHARE: f64 = 0.6;

/// The amount or one value of a cell, or a period in which a nested stage may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Item {
    pub counter: usize,
    pub start_ms: i64,
    pub end_ms: i64,
    pub content: Content,
}

impl Item {
    pub fn overlaps(&self, times: &Range<i64>) -> bool {
        self.start_ms < times.end && self.end_ms > times.start
    }
}

/// The amounts of the inputs that have any, by the index of the input.
type Amounts = SmallVec<[(usize, f64); 4]>;

/// Returns the highest share of a condition of `stage` that `amounts` and `value_count` listed values may
/// supply. With `looks_ahead`, that includes one more event like those that it has.
fn compute_stage_share(
    stage: &StageBound,
    amounts: &Amounts,
    value_count: usize,
    looks_ahead: bool,
) -> f64 {
    let shares = stage.conditions.iter().map(|(selected, required)| {
        let (mut score, mut step) = (value_count as f64, 0.0_f64);
        for &(index, amount) in amounts {
            if (selected.as_ref()).is_none_or(|inputs| inputs.binary_search(&index).is_ok()) {
                let input = &stage.inputs[index];
                let units = (amount * input.weight).min(input.cap);
                score += units;
                step = step.max((stage.step * input.weight).min(input.cap - units));
            }
        }
        if looks_ahead && score >= MIN_EARLY_SHARE * required {
            score += step;
        }
        match *required > 0.0 {
            true => score * ROUNDING_FACTOR / required,
            false => f64::INFINITY,
        }
    });
    shares.fold(0.0, f64::max)
}

/// Returns a bound of the share of its threshold that a stage ever has. It ignores time, so it is cheap,
/// and below 1 for most entities. `totals` has for each counter the sum of its amounts and its number of
/// values, if it has a cell.
pub(super) fn compute_share(
    stages: &[StageBound],
    stage_index: usize,
    totals: &[Option<f64>],
    looks_ahead: bool,
) -> f64 {
    let stage = &stages[stage_index];
    let get_total = |source| match source {
        InputSource::Counter(counter) => totals[counter],
        InputSource::Stage(nested, _) => {
            (compute_share(stages, nested, totals, looks_ahead) >= 1.0).then_some(f64::INFINITY)
        }
    };
    let amounts = (stage.inputs.iter().enumerate())
        .filter_map(|(index, input)| Some((index, get_total(input.source)?)));
    compute_stage_share(stage, &amounts.collect(), 0, looks_ahead)
}

/// One rule and the cells of one entity.
pub(super) struct Bound<'a> {
    pub stages: &'a [StageBound],
    /// Sorted.
    pub items: &'a [Item],
    /// Times from here on also count if one more event can meet the condition.
    pub early_from_ms: i64,
}

impl Bound<'_> {
    fn get_items(&self, counter: usize) -> &[Item] {
        let items = &self.items[self.items.partition_point(|item| item.counter < counter)..];
        &items[..items.partition_point(|item| item.counter == counter)]
    }

    /// Returns the sorted windows of `timespan_ms` that have a time in `times` at which the rule may hold.
    pub fn find_windows(&self, times: &Range<i64>, timespan_ms: i64) -> Vec<i64> {
        let mut windows = Vec::from_iter(self.find_periods(0, times).iter().flat_map(|period| {
            period.start.div_euclid(timespan_ms)..=(period.end - 1).div_euclid(timespan_ms)
        }));
        windows.dedup();
        windows
    }

    /// Returns the periods in which the stage may have an event and hold, as far as they overlap `times`.
    fn find_periods(&self, stage_index: usize, times: &Range<i64>) -> Vec<Range<i64>> {
        let stage = &self.stages[stage_index];
        let mut periods = self.split_event_times(stage, times);
        let (Some(first), Some(last)) = (periods.first(), periods.last()) else {
            return periods;
        };
        let evidence_times = first.start - stage.timespan_ms + 1..last.end;
        let mut inputs = SmallVec::<[_; 4]>::new();
        for (index, input) in stage.inputs.iter().enumerate() {
            let items = match input.source {
                InputSource::Counter(counter) => Cow::Borrowed(self.get_items(counter)),
                InputSource::Stage(nested, counts_windows) => {
                    Cow::Owned(self.find_matches(nested, counts_windows, &evidence_times))
                }
            };
            let longest_ms = items.iter().map(|item| item.end_ms - item.start_ms).max();
            inputs.extend(longest_ms.map(|longest_ms| (index, items, longest_ms)));
        }
        let mut values = Vec::new();
        periods.retain(|period| {
            let evidence_times = period.start - stage.timespan_ms + 1..period.end;
            let mut amounts = Amounts::new();
            values.clear();
            for (index, items, longest_ms) in &inputs {
                let first = items
                    .partition_point(|item| item.start_ms + longest_ms <= evidence_times.start);
                let amount = (items[first..].iter())
                    .take_while(|item| item.start_ms < period.end)
                    .filter(|item| item.overlaps(&evidence_times))
                    .map(|item| {
                        values.extend(item.content.get_value());
                        let age_ms = (period.start - item.end_ms + 1).max(0) as f64;
                        // Infinity times zero would not be a number.
                        let decay = (stage.half_life_ms)
                            .map_or(1.0, |ms| (-age_ms / ms).exp2().max(f64::MIN_POSITIVE));
                        item.content.get_amount().unwrap_or(0.0) * decay
                    })
                    .reduce(|sum, amount| sum + amount);
                amounts.extend(amount.map(|amount| (*index, amount)));
            }
            values.sort_unstable();
            values.dedup();
            let looks_ahead = period.end > self.early_from_ms;
            compute_stage_share(stage, &amounts, values.len(), looks_ahead) >= 1.0
        });
        periods
    }

    /// Returns the matches of a nested stage as items of its parent.
    fn find_matches(&self, nested: usize, counts_windows: bool, times: &Range<i64>) -> Vec<Item> {
        let timespan_ms = self.stages[nested].timespan_ms;
        let get_window = |time_ms: i64| time_ms.div_euclid(timespan_ms);
        let mut periods = self.find_periods(nested, times);
        periods.dedup_by(|next, period| {
            let is_merged = counts_windows && get_window(period.start) == get_window(next.end - 1);
            period.end = if is_merged { next.end } else { period.end };
            is_merged
        });
        let build_item = |period: Range<i64>| Item {
            counter: 0,
            start_ms: period.start,
            end_ms: period.end,
            content: Content::from_amount(match counts_windows {
                true => (get_window(period.end - 1) - get_window(period.start) + 1) as f64,
                false => f64::INFINITY,
            }),
        };
        periods.into_iter().map(build_item).collect()
    }

    /// Returns the times of the stage's cells that overlap `times`, cut at every cell's start and end.
    fn split_event_times(&self, stage: &StageBound, times: &Range<i64>) -> Vec<Range<i64>> {
        let mut edges = Vec::new();
        for item in (stage.counters.iter()).flat_map(|counter| self.get_items(*counter)) {
            if item.overlaps(times) && edges.last() != Some(&(item.end_ms, -1)) {
                edges.extend([(item.start_ms, 1), (item.end_ms, -1)]);
            }
        }
        edges.sort_unstable();
        let mut depth = 0;
        let periods = edges.windows(2).filter_map(|pair| {
            depth += pair[0].1;
            let period = pair[0].0.max(times.start)..pair[1].0.min(times.end);
            (depth > 0 && !period.is_empty()).then_some(period)
        });
        periods.collect()
    }
}
