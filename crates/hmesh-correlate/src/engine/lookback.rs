//! Which facts from before its window a search evaluates.
//!
//! A busy key usually crosses at the window's first event, and part of its history proves that. So a
//! search tries growing parts on that event, and evaluates the whole horizon only if they all fail.

use std::ops::Range;

use hmesh_rules::CorrelationKind as Kind;
use smallvec::SmallVec;

use super::reader::KeyReader;
use crate::Direction;
use crate::evaluator::KeyFact;
use crate::plan::Plan;
use crate::versions::round_down_to_second;

/// The first attempt has about this many facts.
const INITIAL_FACT_COUNT: usize = 80;
const GROWTH_FACTOR: i64 = 8;
/// A thinned page has this many more facts of each leaf than the condition can use, for two sources.
const SPARE_FACT_COUNT: u128 = 4;

#[derive(Debug, Default)]
pub(super) struct Lookback {
    /// `None` before the first search.
    duration_ms: Option<i64>,
    /// Whether it omits the facts of a leaf that has enough later ones.
    is_thinned: bool,
}

fn get_full_duration_ms(plan: &Plan) -> i64 {
    plan.root().horizon_ms - 1
}

/// Whether a frequent leaf cannot replace a rare one, so that the lookback may have to be long.
fn can_thin(plan: &Plan) -> bool {
    !plan.is_nested() && (plan.root().has_caps() || plan.root().kind == Kind::Temporal)
}

/// Returns the number of facts of `leaf` beyond which more add nothing, under a rule that [`can_thin`].
fn count_sufficient_facts(plan: &Plan, leaf: usize) -> u128 {
    let (root, input) = (plan.root(), plan.leaves[leaf].path[0].input);
    let part = (root.parts.iter()).find(|part| root.has_caps() && part.inputs.contains(&input));
    part.map_or(1, |part| {
        (part.stage.sufficient_units).div_ceil(root.get_units(input, 0).max(1))
    })
}

impl Lookback {
    /// Chooses the first attempt, unless there has been one. For a key with few facts, this is the only
    /// read of the index that its search needs.
    pub fn initialize(&mut self, reader: &mut KeyReader<'_>, window: &Range<i64>) {
        if self.duration_ms.is_some() {
            return;
        }
        let (plan, fact_count) = (reader.plan, INITIAL_FACT_COUNT.min(reader.store.page_size));
        let mut unread = self.get_origin_ms(plan, window)..window.end;
        let mut missing_count = fact_count.max(1);
        // Hidden facts are read and not returned, so the pages are limited too.
        for _ in 0..3 {
            let page = reader.read_entries(&mut unread, Direction::Descending, fact_count);
            let earlier_count = page.partition_point(|entry| entry.time_ms < window.start);
            if let Some(index) = earlier_count.checked_sub(missing_count) {
                unread.end = page[index].time_ms;
                break;
            }
            missing_count -= earlier_count;
            unread.end = unread.end.min(window.start);
            if unread.is_empty() {
                return self.duration_ms = Some(get_full_duration_ms(plan));
            }
        }
        self.is_thinned = can_thin(plan);
        self.set_duration(plan, window.start - unread.end);
    }

    /// An attempt may be wasted, so it must cost far less than the next.
    fn set_duration(&mut self, plan: &Plan, duration_ms: i64) {
        let full_ms = get_full_duration_ms(plan);
        self.duration_ms = Some(if duration_ms > full_ms / 2 {
            full_ms
        } else {
            duration_ms
        });
    }

    fn get_duration_ms(&self, plan: &Plan) -> i64 {
        self.duration_ms.unwrap_or(get_full_duration_ms(plan))
    }

    pub fn get_origin_ms(&self, plan: &Plan, window: &Range<i64>) -> i64 {
        round_down_to_second(window.start - self.get_duration_ms(plan))
    }

    /// Whether it has every fact that can matter in the window.
    pub fn is_complete(&self, plan: &Plan) -> bool {
        self.get_duration_ms(plan) == get_full_duration_ms(plan) && !self.is_thinned
    }

    /// Moves to the next attempt.
    pub fn extend(&mut self, plan: &Plan) {
        let duration_ms = self.get_duration_ms(plan);
        self.is_thinned &= duration_ms < get_full_duration_ms(plan);
        self.set_duration(plan, duration_ms.max(1) * GROWTH_FACTOR);
    }

    /// Returns those of the sorted entries of `page` that take part. It drops only whole seconds, because
    /// the copies of an event may have different times in one.
    pub fn thin_entries(
        &self,
        plan: &Plan,
        window: &Range<i64>,
        page: Vec<KeyFact>,
    ) -> Vec<KeyFact> {
        if !self.is_thinned || page.is_empty() {
            return page;
        }
        let get_second = |entry: &KeyFact| round_down_to_second(entry.time_ms);
        // The first and the last second may continue on other pages.
        let first_ms = get_second(&page[0]);
        let last_ms = get_second(&page[page.len() - 1]).min(round_down_to_second(window.start));
        let mut missing_counts: SmallVec<[u128; 16]> = (0..plan.leaves.len())
            .map(|leaf| count_sufficient_facts(plan, leaf).saturating_add(SPARE_FACT_COUNT))
            .collect();
        let seconds = page.chunk_by(|left, right| get_second(left) == get_second(right));
        let kept = Vec::from_iter(seconds.rev().filter(|entries| {
            let second_ms = get_second(&entries[0]);
            let mut is_kept = second_ms == first_ms || second_ms >= last_ms;
            for entry in entries.iter().filter(|_| second_ms < last_ms) {
                if let Some(count @ 1..) = missing_counts.get_mut(entry.leaf as usize) {
                    (*count, is_kept) = (*count - 1, true);
                }
            }
            is_kept
        }));
        kept.into_iter().rev().flatten().cloned().collect()
    }
}
