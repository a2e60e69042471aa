//! Sliding counters, one for each family of correlation types. They only move forward in time.

mod allocation;
mod composite;
mod distinct;
mod episodes;
mod flow;
mod ordered;
mod sum;
mod windows;

pub(crate) use allocation::{ContendedMatch, find_allocations};
use composite::CompositeCounter;
use distinct::DistinctCounter;
use episodes::EpisodeCounter;
pub(crate) use flow::Quota;
use hmesh_rules::CorrelationKind as Kind;
use ordered::OrderedCounter;
use sum::SumCounter;
use windows::WindowCounter;

use crate::decimal::convert_units_to_f64;
use crate::plan::Stage;

/// One match of a listed rule. Counters take them sorted and without duplicates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Match {
    /// Distinguishes the events of one millisecond.
    pub event: u64,
    pub input: usize,
    /// The counted value, or 0.
    pub token: u128,
    /// The time of the former match of the same nested group in the same window of its rule. A sum
    /// counts only the newest match of such an episode.
    pub replaced_ms: Option<i64>,
    /// In an ordered rule, a hash of a nested match's rule, group and window, and that window's end.
    pub episode: Option<(u64, i64)>,
}

impl Match {
    fn is_nested(&self) -> bool {
        self.event > u32::MAX.into()
    }
}

/// How much a counter remembers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Precision {
    /// The score is exact.
    Score,
    /// The score is exact while it is below the threshold, so memory is bounded by the threshold.
    Condition,
}

#[derive(Clone, Debug)]
pub(crate) enum Counter {
    Composite(CompositeCounter),
    Sum(SumCounter),
    Distinct(DistinctCounter),
    Ordered(OrderedCounter),
    Episodes(EpisodeCounter),
    Windows(WindowCounter),
}

impl Counter {
    pub fn new(stage: &Stage) -> Self {
        match stage.kind {
            _ if !stage.parts.is_empty() => Self::Composite(CompositeCounter::new(stage)),
            Kind::RiskScore | Kind::EventCount | Kind::ValueSum => Self::Sum(SumCounter::default()),
            Kind::ValueCount | Kind::Temporal => Self::Distinct(DistinctCounter::default()),
            Kind::TemporalOrdered if EpisodeCounter::is_applicable(stage) => {
                Self::Episodes(EpisodeCounter::default())
            }
            Kind::TemporalOrdered if WindowCounter::is_applicable(stage) => {
                Self::Windows(WindowCounter::default())
            }
            Kind::TemporalOrdered => Self::Ordered(OrderedCounter::default()),
        }
    }

    /// Moves to `time_ms`, adds all the `matches` of that millisecond, and returns the score in units.
    #[inline]
    pub fn advance(
        &mut self,
        stage: &Stage,
        precision: Precision,
        time_ms: i64,
        matches: &[Match],
    ) -> u128 {
        let retained_units = match precision {
            Precision::Score => u128::MAX,
            Precision::Condition => stage.sufficient_units,
        };
        match self {
            Self::Composite(counter) => counter.advance(stage, precision, time_ms, matches),
            Self::Sum(counter) => counter.advance(stage, retained_units, time_ms, matches),
            Self::Distinct(counter) => counter.advance(stage, retained_units, time_ms, matches),
            Self::Ordered(counter) => counter.advance(stage, time_ms, matches),
            Self::Episodes(counter) => counter.advance(stage, time_ms, matches),
            Self::Windows(counter) => counter.advance(stage, time_ms, matches),
        }
    }

    /// Like [`Self::advance`] for an ordered stage. A chain may use one of `branches` in place of `matches`.
    pub fn advance_with_branches(
        &mut self,
        stage: &Stage,
        precision: Precision,
        time_ms: i64,
        matches: &[Match],
        branches: impl IntoIterator<Item = Vec<Match>>,
    ) -> u128 {
        let former = self.clone();
        let mut units = self.advance(stage, precision, time_ms, matches);
        for matches in branches {
            let mut branch = former.clone();
            units = units.max(branch.advance(stage, precision, time_ms, &matches));
            self.merge_chains(branch);
        }
        units
    }

    /// Adds the chains of `other`, which counts the same ordered stage at the same time.
    fn merge_chains(&mut self, other: Self) {
        match (self, other) {
            (Self::Composite(counter), Self::Composite(other)) => counter.merge_chains(other),
            (Self::Ordered(counter), Self::Ordered(other)) => counter.merge_chains(other),
            (Self::Episodes(counter), Self::Episodes(other)) => counter.merge_chains(other),
            (Self::Windows(counter), Self::Windows(other)) => counter.merge_chains(other),
            _ => {}
        }
    }

    /// Whether the counter of `stage` or of one of its parts would take one inner episode for several steps.
    pub fn reuses_episodes(stage: &Stage) -> bool {
        match Self::new(stage) {
            Self::Composite(_) => {
                (stage.parts.iter()).any(|part| Self::reuses_episodes(&part.stage))
            }
            Self::Ordered(_) => episodes::get_repeated_steps(stage) != 0,
            _ => false,
        }
    }

    /// Converts `units`, which the last `advance` to `time_ms` returned, to a score.
    pub fn get_score(&self, stage: &Stage, time_ms: i64, units: u128) -> f64 {
        let (units, exponent) = match self {
            Self::Composite(counter) if stage.kind != Kind::RiskScore => {
                (counter.count_matched_rules(), 0)
            }
            _ => self.get_decayed_value(stage, time_ms).unwrap_or((units, 0)),
        };
        // This builds `2^-exponent` exactly, or zero if that is not a normal number.
        let factor = f64::from_bits(((1023 - exponent).max(0) as u64) << 52);
        convert_units_to_f64(units, stage.scale).min(f64::MAX) * factor
    }

    /// Returns a `risk_score` as units and a number of halvings, if every term has decayed.
    fn get_decayed_value(&self, stage: &Stage, time_ms: i64) -> Option<(u128, i64)> {
        match self {
            Self::Sum(counter) => counter.get_decayed_value(stage, time_ms),
            Self::Composite(counter) => counter.get_decayed_value(stage, time_ms),
            _ => None,
        }
    }

    /// Appends the times of matches that suffice for the condition, which holds at `time_ms`.
    pub fn append_support(&self, stage: &Stage, time_ms: i64, times: &mut Vec<i64>) {
        match self {
            Self::Composite(counter) => counter.append_support(stage, time_ms, times),
            Self::Sum(counter) => counter.append_support(stage, time_ms, times),
            Self::Distinct(counter) => counter.append_support(times),
            Self::Ordered(counter) => counter.append_support(times),
            Self::Episodes(counter) => counter.append_support(times),
            Self::Windows(counter) => counter.append_support(times),
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Composite(counter) => counter.get_heap_bytes(),
            Self::Sum(counter) => counter.get_heap_bytes(),
            Self::Distinct(counter) => counter.get_heap_bytes(),
            Self::Ordered(counter) => counter.get_heap_bytes(),
            Self::Episodes(counter) => counter.get_heap_bytes(),
            Self::Windows(counter) => counter.get_heap_bytes(),
        }
    }
}
