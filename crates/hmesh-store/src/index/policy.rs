//! Which day a posting belongs to, and which runs are merged next.
//!
//! Runs of different days are never merged, so that expiry deletes whole files. The runs of a day that is
//! still written to are merged by size tier, which copies a posting once for each factor of 8. Afterwards
//! they are merged into one, so that a read of an old day costs one lookup.

use std::collections::BTreeMap;

use super::run::IndexRun;

const DAY_MS: i64 = 86_400_000;
/// Postings of further days share the runs of [`OVERFLOW_DAY`], which bounds the number of files.
const MAX_DAYS: usize = 400;
const OVERFLOW_DAY: i64 = i64::MIN;
const FAN_IN: usize = 8;
/// A day is closed when this many flushes have given it next to nothing.
const IDLE_FLUSH_COUNT: u64 = 8;
/// Each run of a closed day is this many times as long as the smaller ones together.
const CLOSED_SIZE_RATIO: u64 = 4;
/// A run is rewritten if its expired postings are about this fraction of the index, as under a disk budget.
const EXPIRED_FRACTION: f64 = 1.0 / 8.0;

#[inline]
pub(super) fn get_day(time_ms: i64) -> i64 {
    time_ms.div_euclid(DAY_MS)
}

/// When each day was written to.
#[derive(Default)]
pub(super) struct DayTable {
    flush_count: u64,
    /// The value of `flush_count` after the last substantial write.
    last_writes: BTreeMap<i64, u64>,
}

impl DayTable {
    /// Starts a flush into an index that has `runs`.
    pub fn start_flush(&mut self, runs: &[IndexRun]) {
        self.flush_count += 1;
        let get_last_write = |day| self.last_writes.get(&day).copied().unwrap_or(0);
        self.last_writes = (runs.iter().map(|run| (run.day, get_last_write(run.day)))).collect();
    }

    /// Returns the [`IndexRun::day`] for a posting at `time_ms`.
    pub fn assign_day(&mut self, time_ms: i64) -> i64 {
        let day = get_day(time_ms);
        if self.last_writes.len() >= MAX_DAYS && !self.last_writes.contains_key(&day) {
            return OVERFLOW_DAY;
        }
        self.last_writes.entry(day).or_insert(self.flush_count);
        day
    }

    pub fn record_write(&mut self, day: i64) {
        self.last_writes.insert(day, self.flush_count);
    }

    fn is_closed(&self, day: i64) -> bool {
        self.flush_count - self.last_writes.get(&day).unwrap_or(&0) >= IDLE_FLUSH_COUNT
    }
}

pub(super) struct MergePolicy<'a> {
    pub memtable_capacity: usize,
    pub max_merge_bytes: u64,
    pub expiry_ms: i64,
    pub days: &'a DayTable,
    /// The runs that are no input of a merge.
    pub runs: Vec<&'a IndexRun>,
}

pub(super) fn sum_lengths(runs: &[&IndexRun]) -> u64 {
    runs.iter().map(|run| run.get_length()).sum()
}

impl<'a> MergePolicy<'a> {
    /// Groups the runs by day and tier, without those that are too large to be merged again.
    fn group_tiers(&self) -> impl Iterator<Item = Vec<&'a IndexRun>> {
        let mut tiers = BTreeMap::<_, Vec<_>>::new();
        for &run in &self.runs {
            if run.get_length() <= self.max_merge_bytes / FAN_IN as u64 {
                // A full memtable is well inside tier 1.
                let relative_size = 16 * run.extent.fact_count / self.memtable_capacity as u64;
                let tier = relative_size.max(1).ilog(FAN_IN as u64);
                tiers.entry((run.day, tier)).or_default().push(run);
            }
        }
        tiers.into_values()
    }

    /// Returns the number of runs beyond two merges' worth in any tier.
    pub fn count_overdue_runs(&self) -> usize {
        (self
            .group_tiers()
            .map(|runs| runs.len().saturating_sub(2 * FAN_IN)))
        .sum()
    }

    /// Returns, for each closed day, its shortest runs up to the last that is not much longer than those before.
    fn group_closed_days(&self) -> Vec<Vec<&'a IndexRun>> {
        let mut runs = self.runs.clone();
        runs.retain(|run| self.days.is_closed(run.day));
        runs.sort_by_key(|run| (run.day, run.get_length()));
        let select_inputs = |runs: &[&'a IndexRun]| {
            let (mut total_bytes, mut input_count) = (0, 0);
            for (index, run) in runs.iter().enumerate() {
                if total_bytes + run.get_length() > self.max_merge_bytes {
                    break;
                }
                if run.get_length() <= CLOSED_SIZE_RATIO * total_bytes {
                    input_count = index + 1;
                }
                total_bytes += run.get_length();
            }
            (input_count > 1).then(|| runs[..input_count].to_vec())
        };
        (runs
            .chunk_by(|left, right| left.day == right.day)
            .filter_map(select_inputs))
        .collect()
    }

    fn find_expired_run(&self) -> Option<&'a IndexRun> {
        let estimate_expired_bytes = |run: &IndexRun| {
            let expired_ms = self.expiry_ms.saturating_sub(run.extent.oldest_ms).max(0);
            let span_ms = run.extent.newest_ms - run.extent.oldest_ms + 1;
            run.get_length() as f64 * expired_ms as f64 / span_ms as f64
        };
        let min_bytes = sum_lengths(&self.runs) as f64 * EXPIRED_FRACTION;
        (self.runs.iter().copied()).find(|run| estimate_expired_bytes(run) > min_bytes)
    }

    /// Returns the inputs of the shortest merge that is due.
    pub fn choose_inputs(&self) -> Option<Vec<&'a IndexRun>> {
        let full_tiers = (self.group_tiers()).filter_map(|runs| Some(runs.get(..FAN_IN)?.to_vec()));
        (full_tiers.chain(self.group_closed_days()))
            .chain(self.find_expired_run().map(|run| vec![run]))
            .min_by_key(|inputs| sum_lengths(inputs))
    }
}
