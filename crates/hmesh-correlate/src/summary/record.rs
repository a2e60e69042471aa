//! The counters of one site, entity and day.
//!
//! A *cell* is one counter in one slice of the day. It has at most one amount, followed by its values.

use std::ops::Range;

use smallvec::SmallVec;

use super::plan::Counter;

/// The length of the period of one record.
pub const DAY_MS: i64 = 86_400_000;
/// A slice of this level lasts 1.3 ms.
pub(super) const MAX_LEVEL: u32 = 26;
/// A counter's slice is at least this fraction of its timespan.
pub(super) const SLICES_PER_TIMESPAN: u32 = 16;
/// Up to this many cells of a coarse slice are not merged, because that would save little.
const MAX_UNMERGED_CELLS: usize = 2;
/// A part has at most `2^PART_BITS` cells of each counter.
const PART_BITS: u32 = 6;
const VALUE_FLAG: u64 = 1 << 63;

/// Returns the number of days from 1970 to `time_ms`, saturating.
pub fn get_day(time_ms: i64) -> i32 {
    (time_ms.div_euclid(DAY_MS)).clamp(i32::MIN.into(), i32::MAX.into()) as i32
}

/// One of the `2^level` equal parts of a day, as `2^level + index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slice(pub u32);

impl Slice {
    pub const WHOLE_DAY: Self = Self(1);

    /// Returns the slice of `level` that contains `time_ms`.
    #[inline]
    pub fn from_time(time_ms: i64, level: u32) -> Self {
        Self(1 << level | ((time_ms.rem_euclid(DAY_MS) << level) / DAY_MS) as u32)
    }

    pub fn get_level(self) -> u32 {
        self.0.ilog2()
    }

    /// Returns the slice of `level`, which is at most its own, that contains this one.
    #[inline]
    pub fn get_ancestor(self, level: u32) -> Self {
        Self(self.0 >> (self.get_level() - level))
    }

    /// Returns the *part* of the day in which an owner keeps the cells of this slice. A change then costs it
    /// one part, although a busy entity has thousands of cells a day under a rule of seconds.
    #[inline]
    pub fn get_part(self) -> Self {
        Self((self.0 >> PART_BITS).max(Self::WHOLE_DAY.0))
    }

    /// Returns the event times of this slice of `day`.
    pub fn get_times(self, day: i32) -> Range<i64> {
        let level = self.get_level();
        let get_start_ms = |index: u32| {
            let offset_ms = (u64::from(index) * DAY_MS as u64).div_ceil(1 << level);
            i64::from(day) * DAY_MS + offset_ms as i64
        };
        let index = self.0 - (1 << level);
        get_start_ms(index)..get_start_ms(index + 1)
    }
}

/// An amount or a counted value. Amounts sort first, and in their numeric order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Content(u64);

impl Content {
    /// `amount` is not negative. It is a count, a sum, or a bound of the values that a cell does not
    /// list. Infinity means that the cell is saturated.
    #[inline]
    pub fn from_amount(amount: f64) -> Self {
        Self(amount.to_bits())
    }

    /// `token` is below `2^63`.
    #[inline]
    pub fn from_value(token: u64) -> Self {
        Self(token | VALUE_FLAG)
    }

    #[inline]
    pub fn get_amount(self) -> Option<f64> {
        (self.0 < VALUE_FLAG).then(|| f64::from_bits(self.0))
    }

    #[inline]
    pub fn get_value(self) -> Option<u64> {
        self.0.checked_sub(VALUE_FLAG)
    }
}

/// The amount or one value of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    pub counter: u32,
    pub slice: Slice,
    pub content: Content,
}

impl Entry {
    #[inline]
    pub fn get_cell(&self) -> (u32, Slice) {
        (self.counter, self.slice)
    }
}

/// What [`Record::add_entry`] has changed.
pub(super) enum Change {
    None,
    Inserted,
    /// The cell's amount has risen from the first number to the second.
    Raised(f64, f64),
}

/// Sorted entries.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Record(pub SmallVec<[Entry; 2]>);

impl Record {
    /// Returns the indexes of the entries of `cell`.
    #[inline]
    pub fn find_cell(&self, cell: (u32, Slice)) -> Range<usize> {
        let start = self.0.partition_point(|entry| entry.get_cell() < cell);
        let entries = self.0[start..].iter();
        start..start + entries.take_while(|entry| entry.get_cell() == cell).count()
    }

    /// Adds one fact. A value that exceeds `value_limit` adds 1 to the amount instead.
    #[inline]
    pub fn add_entry(&mut self, mut entry: Entry, value_limit: usize) -> (Entry, Change) {
        let cell = self.find_cell(entry.get_cell());
        let entries = &self.0[cell.clone()];
        let former = entries.first().and_then(|first| first.content.get_amount());
        if entry.content.get_value().is_some() {
            let Err(index) = entries.binary_search(&entry) else {
                return (entry, Change::None);
            };
            if entries.len() - usize::from(former.is_some()) < value_limit {
                self.0.insert(cell.start + index, entry);
                return (entry, Change::Inserted);
            }
            entry.content = Content::from_amount(1.0);
        }
        let Some(former) = former else {
            self.0.insert(cell.start, entry);
            return (entry, Change::Inserted);
        };
        let amount = former + entry.content.get_amount().unwrap_or(0.0);
        entry.content = Content::from_amount(amount);
        self.0[cell.start] = entry;
        (entry, Change::Raised(former, amount))
    }

    /// Sorts entries that are states of one holder's record, and keeps the highest amount of each cell.
    /// A saturated cell needs no values.
    pub fn normalize_entries(&mut self) {
        self.0.sort_unstable();
        self.0.dedup_by(|entry, kept| {
            if entry.get_cell() != kept.get_cell() {
                return false;
            }
            let is_amount = entry.content.get_amount().is_some();
            if is_amount {
                kept.content = entry.content;
            }
            is_amount || entry == kept || kept.content.get_amount() == Some(f64::INFINITY)
        });
    }

    /// Adds `entries` that count other events. A saturated cell needs no values.
    pub fn add_increments(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            self.add_entry(entry, usize::MAX);
        }
        self.normalize_entries();
    }

    /// Replaces the cells of each coarse slice by one, and drops those for which `get_counter` has no counter.
    pub fn merge_slices<'a>(&mut self, get_counter: impl Fn(u32) -> Option<&'a Counter>) {
        let mut merged = SmallVec::new();
        for entries in self
            .0
            .chunk_by_mut(|left, right| left.counter == right.counter)
        {
            let Some(counter) = get_counter(entries[0].counter) else {
                continue;
            };
            let get_coarse = |entry: &Entry| entry.slice.get_ancestor(counter.coarse_level);
            entries.sort_by_key(get_coarse);
            for entries in entries.chunk_by(|left, right| get_coarse(left) == get_coarse(right)) {
                let slice = get_coarse(&entries[0]);
                let cell_count =
                    (entries.chunk_by(|left, right| left.slice == right.slice)).count();
                if cell_count == 1 || entries[0].slice != slice && cell_count <= MAX_UNMERGED_CELLS
                {
                    merged.extend_from_slice(entries);
                } else {
                    merged.extend(merge_cells(entries, slice, counter.value_limit));
                }
            }
        }
        merged.sort_unstable();
        self.0 = merged;
    }
}

/// Returns the most that one timespan contains of the sorted `entries` of `counter`. A value counts as 1.
pub(super) fn compute_peak(entries: &[Entry], counter: &Counter) -> f64 {
    let (mut first, mut sum, mut peak) = (0, 0.0, 0.0_f64);
    let get_amount = |entry: &Entry| entry.content.get_amount().unwrap_or(1.0);
    for entry in entries {
        let is_fine =
            counter.level > counter.coarse_level && entry.slice.get_level() == counter.level;
        let reach = if is_fine { SLICES_PER_TIMESPAN } else { 0 };
        while entry.slice.0 - entries[first].slice.0 > reach && sum < f64::INFINITY {
            sum -= get_amount(&entries[first]);
            first += 1;
        }
        sum += get_amount(entry);
        peak = peak.max(sum);
    }
    peak
}

/// Returns one cell for the sorted `entries`, which lie in `slice`. Its amount is not their sum, but
/// the most that one timespan can contain of them.
fn merge_cells(entries: &[Entry], slice: Slice, value_limit: usize) -> impl Iterator<Item = Entry> {
    let amounts = Vec::from_iter(
        (entries.iter()).filter_map(|entry| Some((entry.slice, entry.content.get_amount()?))),
    );
    let (coarse, fine) = amounts.split_at(amounts.partition_point(|cell| cell.0 == slice));
    let sum_timespan = |index: usize| {
        (fine[index..].iter())
            .take_while(|cell| cell.0.0 - fine[index].0.0 <= SLICES_PER_TIMESPAN)
            .map(|cell| cell.1)
            .sum::<f64>()
    };
    let peak = (0..fine.len()).map(sum_timespan).fold(0.0, f64::max);
    let mut values = Vec::from_iter(entries.iter().filter_map(|entry| entry.content.get_value()));
    values.sort_unstable();
    values.dedup();
    let unlisted_count = values.len().saturating_sub(value_limit);
    values.truncate(value_limit);
    let amount = coarse.first().map_or(0.0, |cell| cell.1) + peak + unlisted_count as f64;
    let has_amount = !amounts.is_empty() || unlisted_count > 0;
    let counter = entries[0].counter;
    (has_amount.then(|| Content::from_amount(amount)).into_iter())
        .chain(values.into_iter().map(Content::from_value))
        .map(move |content| Entry {
            counter,
            slice,
            content,
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_contains_exactly_the_times_that_map_to_it() {
        for level in 0..=MAX_LEVEL {
            for time_ms in [-1, 0, 1, 84_374, 84_375, DAY_MS - 1, 1_799_366_412_345] {
                let slice = Slice::from_time(time_ms, level);
                let times = slice.get_times(get_day(time_ms));
                assert!(times.contains(&time_ms), "{time_ms} at level {level}");
                for edge_ms in [times.start, times.end - 1] {
                    assert_eq!(Slice::from_time(edge_ms, level), slice);
                }
                assert_eq!(
                    slice.get_ancestor(level / 2),
                    Slice::from_time(time_ms, level / 2)
                );
            }
        }
    }
}
