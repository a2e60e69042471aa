//! The exact, incremental search for the earliest time at which one episode exists.
//!
//! An evaluator only moves forward, but facts arrive in any order. So a partial keeps a snapshot of
//! the evaluator from a little before the recent inserts, and each search replays the index from
//! there. An insert behind the snapshot discards it, and makes the next one lag further.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::reader::KeyReader;
use crate::Direction;
use crate::counter::Precision;
use crate::evaluator::{Entry, Evaluator, split_by_time};
use crate::plan::{Plan, add_rounding_margin};

/// Covers batching and transit, so that live inserts land after the snapshot.
const INITIAL_LAG_MS: i64 = 3000;
/// A hot key usually crosses at the window's first event, on a fraction of its history. So its
/// lookback starts at `horizon >> 12`, and grows eightfold until that event is settled.
const INITIAL_LOOKBACK_SHIFT: u32 = 12;
const LOOKBACK_SHIFT_STEP: u32 = 3;

/// A time at which the episode exists.
#[derive(Clone, Debug)]
pub(super) struct Crossing {
    pub time_ms: i64,
    /// No earlier fact is needed to prove it.
    pub origin_ms: i64,
    /// The times of the root stage's sufficient matches, and of two sources.
    pub support_times: Vec<i64>,
}

/// What must be inserted before an absent episode can exist.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Shortfall {
    /// At least this many units.
    pub units: u128,
    /// A fact from another node than this one.
    pub sole_source: Option<u64>,
}

pub(super) enum Outcome {
    Found(Crossing),
    Absent(Shortfall),
    /// The budget ran out. The next search continues.
    Suspended,
}

/// An evaluator that has seen every fact in `origin_ms..next_ms`, and no episode.
#[derive(Clone, Debug)]
struct Sweep {
    evaluator: Evaluator,
    origin_ms: i64,
    next_ms: i64,
    /// The highest score at any time in the window, once the sweep has entered it.
    peak_units: Option<u128>,
    /// The site and the time of the last fact.
    last_site: (u32, i64),
    /// The newest time of a fact from another site than `last_site`.
    other_site_ms: i64,
}

impl Sweep {
    fn new(plan: &Plan, window: &Range<i64>, lookback_shift: u32) -> Box<Self> {
        let origin_ms = window.start - ((plan.root().horizon_ms - 1) >> lookback_shift);
        Box::new(Self {
            evaluator: Evaluator::new(plan, Precision::Condition),
            origin_ms,
            next_ms: origin_ms,
            peak_units: None,
            last_site: (0, i64::MIN),
            other_site_ms: i64::MIN,
        })
    }

    /// Adds the `entries` of one millisecond, and returns whether the episode exists at that time.
    fn add_entries(&mut self, plan: &Plan, entries: &[Entry]) -> bool {
        for entry in entries {
            if entry.source.site != self.last_site.0 {
                self.other_site_ms = self.last_site.1;
            }
            self.last_site = (entry.source.site, entry.time_ms);
        }
        self.evaluator.add_entries(plan, entries)
    }

    fn enter_window(&mut self, plan: &Plan, window: &Range<i64>) -> u128 {
        *self.peak_units.get_or_insert_with(|| {
            self.evaluator.advance_to(plan, window.start - 1);
            self.evaluator.get_units()
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct Partial {
    snapshot: Option<Box<Sweep>>,
    suspended: Option<Box<Sweep>>,
    /// Where the current sweep is to take the next snapshot.
    snapshot_due_ms: Option<i64>,
    crossing: Option<Crossing>,
    /// The earliest time inserted since the current sweep started.
    earliest_insert_ms: Option<i64>,
    /// How often an insert fell behind the snapshot.
    invalidation_count: u32,
    /// `None` until the key turns out to have more than a page of history.
    lookback_shift: Option<u32>,
    /// Whether the condition has held on facts of several sites that had a sole source.
    is_copied: bool,
}

impl Partial {
    pub fn record_insert(&mut self, time_ms: i64) {
        self.earliest_insert_ms = Some(
            self.earliest_insert_ms
                .map_or(time_ms, |earliest_ms| earliest_ms.min(time_ms)),
        );
    }

    pub fn take_copied_flag(&mut self) -> bool {
        std::mem::take(&mut self.is_copied)
    }

    /// Keeps the result of a background search for the next call of [`Self::search`].
    pub fn keep_crossing(&mut self, crossing: Crossing) {
        self.crossing = Some(crossing);
    }

    /// Searches `window` until the store's read count reaches `read_limit`.
    pub fn search(
        &mut self,
        reader: &mut KeyReader<'_>,
        window: &Range<i64>,
        read_limit: u64,
    ) -> Outcome {
        if let Some(crossing) = self.crossing.take() {
            return Outcome::Found(crossing);
        }
        let plan = reader.plan;
        let mut sweep = self
            .suspended
            .take()
            .unwrap_or_else(|| self.start_sweep(plan, window));
        loop {
            if reader.store.read_count >= read_limit {
                self.suspended = Some(sweep);
                return Outcome::Suspended;
            }
            if let Some(crossing) = self.sweep_page(&mut sweep, reader, window) {
                return Outcome::Found(crossing);
            }
            let is_finished = sweep.next_ms == window.end;
            let next_shift = match self.lookback_shift {
                None if sweep.next_ms < window.start => Some(INITIAL_LOOKBACK_SHIFT),
                Some(shift @ 1..) if is_finished || sweep.peak_units.is_some() => {
                    Some(shift - LOOKBACK_SHIFT_STEP)
                }
                _ => None,
            };
            if let Some(shift) = next_shift {
                self.lookback_shift = next_shift;
                sweep = Sweep::new(plan, window, shift);
            } else if is_finished {
                self.lookback_shift = Some(0);
                self.take_snapshot_if_due(&sweep, window.end);
                if self.earliest_insert_ms.is_none() {
                    let peak_units = add_rounding_margin(sweep.enter_window(plan, window));
                    let after_ms = window.start - plan.root().timespan_ms;
                    return Outcome::Absent(Shortfall {
                        units: if plan.is_additive() {
                            plan.root().required_units.saturating_sub(peak_units)
                        } else {
                            0
                        },
                        // With several sites, a fact of the sole source can still set `is_copied`.
                        sole_source: (sweep.evaluator.find_sole_source(after_ms))
                            .filter(|_| sweep.other_site_ms <= after_ms),
                    });
                }
                sweep = self.start_sweep(plan, window);
            }
        }
    }

    fn start_sweep(&mut self, plan: &Plan, window: &Range<i64>) -> Box<Sweep> {
        let earliest_ms = self.earliest_insert_ms.take();
        if self
            .snapshot
            .take_if(|snapshot| earliest_ms.is_some_and(|time_ms| time_ms < snapshot.next_ms))
            .is_some()
        {
            self.invalidation_count = (self.invalidation_count + 1).min(12);
        }
        let lag_ms =
            (INITIAL_LAG_MS << (2 * self.invalidation_count)).min(plan.root().horizon_ms / 8);
        self.snapshot_due_ms = earliest_ms.map(|time_ms| time_ms - lag_ms);
        self.snapshot
            .clone()
            .unwrap_or_else(|| Sweep::new(plan, window, self.lookback_shift.unwrap_or(0)))
    }

    fn sweep_page(
        &mut self,
        sweep: &mut Sweep,
        reader: &mut KeyReader<'_>,
        window: &Range<i64>,
    ) -> Option<Crossing> {
        let plan = reader.plan;
        let has_full_lookback = self.lookback_shift.unwrap_or(0) == 0;
        let mut times = sweep.next_ms..window.end;
        let page = reader.read_entries(&mut times, Direction::Ascending, reader.store.page_size);
        for entries in split_by_time(&page) {
            let time_ms = entries[0].time_ms;
            if has_full_lookback {
                self.take_snapshot_if_due(sweep, time_ms);
            }
            if time_ms < window.start {
                sweep.add_entries(plan, entries);
                continue;
            }
            let peak_units = sweep.enter_window(plan, window);
            if sweep.add_entries(plan, entries) {
                let mut support_times = Vec::new();
                sweep.evaluator.append_support(plan, 0, &mut support_times);
                return Some(Crossing {
                    time_ms,
                    origin_ms: sweep.origin_ms,
                    support_times,
                });
            }
            self.is_copied |= sweep.other_site_ms > time_ms - plan.root().timespan_ms
                && sweep.evaluator.get_units() >= plan.root().required_units;
            sweep.peak_units = Some(peak_units.max(sweep.evaluator.get_units()));
            if !has_full_lookback {
                break;
            }
        }
        sweep.next_ms = times.start;
        None
    }

    /// `sweep` has seen exactly the facts before `reached_ms`.
    fn take_snapshot_if_due(&mut self, sweep: &Sweep, reached_ms: i64) {
        if let Some(due_ms) = self.snapshot_due_ms.take_if(|due_ms| *due_ms <= reached_ms) {
            self.snapshot = Some(Box::new(Sweep {
                next_ms: due_ms.max(sweep.next_ms),
                ..sweep.clone()
            }));
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        let sweeps = self.snapshot.iter().chain(&self.suspended);
        sweeps
            .map(|sweep| size_of::<Sweep>() + sweep.evaluator.get_heap_bytes())
            .sum()
    }
}
