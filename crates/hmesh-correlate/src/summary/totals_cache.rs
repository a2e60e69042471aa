//! The sums of the counters of recently evaluated entities (journal/design/summary-costs.md).
//!
//! An evaluation reads an entity's records of all feeds and of several days. A sum that is kept up to date
//! rules out most changes without that. Invariant: a cached total is never below that of the records.

use std::ops::Range;

use super::encoding::visit_entries;
use super::record::{DAY_MS, Entry, get_day};
use crate::CompactBytes;
use crate::entity_map::{EntityMap, prefetch_entries};
use crate::prefetch::prefetch_slice;

/// A longer entity would exceed the memory that [`TotalsCache::max_entity_count`] stands for.
const MAX_CACHED_ENTITY_BYTES: usize = 256;

/// For each counter that has a cell, the sum of its amounts and its number of values.
pub(super) type Totals = [Option<f64>];

pub(super) fn add_to_totals(totals: &mut Totals, entry: Entry) {
    *totals[entry.counter as usize].get_or_insert(0.0) += entry.content.get_amount().unwrap_or(1.0);
}

/// The totals of the records of one entity whose part is a whole day.
pub(super) struct CachedTotals {
    days: Range<i32>,
    /// The latest of `days` that has a record.
    last_day: i32,
    totals: Vec<(u32, f64)>,
}

impl CachedTotals {
    /// Returns the end of the cells in the cached days.
    pub fn get_end_ms(&self) -> i64 {
        (i64::from(self.last_day) + 1) * DAY_MS
    }

    /// Overwrites `totals` with the cached ones.
    pub fn copy_totals(&self, totals: &mut Totals) {
        totals.fill(None);
        for &(counter, total) in &self.totals {
            totals[counter as usize] = Some(total);
        }
    }
}

fn get_days(times: &Range<i64>) -> Range<i32> {
    get_day(times.start)..get_day(times.end - 1).saturating_add(1)
}

pub(super) struct TotalsCache {
    entities: EntityMap<CachedTotals>,
    /// The cache is emptied at this size.
    pub max_entity_count: usize,
}

impl TotalsCache {
    pub fn new(max_entity_count: usize) -> Self {
        Self {
            entities: EntityMap::default(),
            max_entity_count,
        }
    }

    /// Starts to load the totals of `entities`.
    pub fn prefetch_totals(&self, entities: &[&[u8]]) {
        for cached in prefetch_entries(entities.iter().map(|entity| (&self.entities, *entity))) {
            prefetch_slice(&cached.totals);
        }
    }

    /// Returns the totals of `entity` if they cover `times`.
    pub fn find_totals(&self, entity: &CompactBytes, times: &Range<i64>) -> Option<&CachedTotals> {
        let days = get_days(times);
        (self.entities.find_value(entity))
            .filter(|cached| cached.days.start <= days.start && days.end <= cached.days.end)
    }

    /// Stores the `totals` of the days that `times` overlaps. No later one than `last_day` has a record.
    pub fn store_totals(
        &mut self,
        entity: &CompactBytes,
        (times, last_day): (&Range<i64>, i32),
        totals: &Totals,
    ) {
        if entity.len() > MAX_CACHED_ENTITY_BYTES {
            return;
        }
        let totals = (0..).zip(totals);
        let cached = CachedTotals {
            days: get_days(times),
            last_day,
            totals: Vec::from_iter(
                totals.filter_map(|(counter, total)| Some((counter, (*total)?))),
            ),
        };
        if let Some(former) = self.entities.find_value_mut(entity) {
            return *former = cached;
        }
        if self.entities.count_entries() >= self.max_entity_count {
            self.entities = EntityMap::default();
        }
        (self.entities).push_entry(self.entities.compute_hash(entity), entity.clone(), cached);
    }

    /// Adds a checked `body` of `day`. Its amounts replace earlier states, which stay counted until the
    /// next [`Self::store_totals`].
    pub fn add_body(&mut self, entity: &CompactBytes, day: i32, body: &[u8]) {
        let Some(cached) =
            (self.entities.find_value_mut(entity)).filter(|cached| cached.days.contains(&day))
        else {
            return;
        };
        cached.last_day = cached.last_day.max(day);
        visit_entries(body, |entry| {
            let amount = entry.content.get_amount().unwrap_or(1.0);
            match (cached.totals.iter_mut()).find(|(counter, _)| *counter == entry.counter) {
                Some((_, total)) => *total += amount,
                None => cached.totals.push((entry.counter, amount)),
            }
        });
    }
}
