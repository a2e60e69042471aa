//! Size-tiered merges of runs, in slices. They also drop duplicates and expired facts.

use std::cmp::Ordering;
use std::io;
use std::ops::Range;

use super::Files;
use super::block::{Record, SortKey, iterate_groups};
use super::run::{Run, RunWriter};
use crate::FileSystem;

const FAN_IN: usize = 8;
/// A fact is copied this often, and then rests in a run of about 13 million facts.
const TIER_COUNT: u32 = 3;
/// An expired fact stays at most this long, whatever else its run holds.
const MAX_EXPIRY_DELAY_MS: i64 = 2 * 86_400_000;

pub(super) enum MergeError {
    Read(io::Error),
    Write(io::Error),
}

/// Returns `None` for a run that is too large to be merged again.
pub(super) fn get_tier(run: &Run, memtable_capacity: usize) -> Option<u32> {
    let relative_size = 2 * run.extents.get_total().fact_count / memtable_capacity as u64;
    Some(relative_size.max(1).ilog(FAN_IN as u64)).filter(|tier| *tier < TIER_COUNT)
}

/// Returns the oldest runs of a full tier, or else one whose time range is a quarter expired.
pub(super) fn choose_inputs(
    runs: &[Run],
    memtable_capacity: usize,
    expiry_ms: i64,
) -> Option<Vec<&Run>> {
    let select_tier = |tier| {
        runs.iter()
            .filter(|run| get_tier(run, memtable_capacity) == Some(tier))
            .take(FAN_IN)
            .collect()
    };
    let is_partly_expired = |run: &&Run| {
        let extent = run.extents.get_total();
        extent.oldest_ms + ((extent.newest_ms - extent.oldest_ms) / 4).min(MAX_EXPIRY_DELAY_MS)
            < expiry_ms
    };
    let full_tier = (0..TIER_COUNT)
        .map(select_tier)
        .find(|inputs: &Vec<_>| inputs.len() == FAN_IN);
    full_tier.or_else(|| Some(vec![runs.iter().find(is_partly_expired)?]))
}

/// Reads the records of one run in order.
struct Cursor {
    run: Run,
    next_block: usize,
    block: Vec<u8>,
    /// The sort key, the entity and the body of each record in `block`.
    records: Vec<(SortKey, Range<usize>, Range<usize>)>,
    index: usize,
}

impl Cursor {
    #[inline]
    fn get_record(&self) -> Option<Record<'_>> {
        let (sort_key, entity, body) = self.records.get(self.index)?.clone();
        Some(Record {
            sort_key,
            entity: &self.block[entity],
            body: &self.block[body],
        })
    }

    /// Compares the current records of two unfinished cursors.
    #[inline]
    fn compare(&self, other: &Self) -> Ordering {
        let by_key = self.records[self.index]
            .0
            .cmp(&other.records[other.index].0);
        by_key.then_with(|| self.get_record().cmp(&other.get_record()))
    }

    /// Moves to the next record, and returns whether there is one.
    #[inline]
    fn advance(&mut self, file_system: &dyn FileSystem) -> Result<bool, MergeError> {
        self.index += 1;
        if self.index == self.records.len() && self.next_block < self.run.block_count {
            self.read_next_block(file_system)?;
        }
        Ok(self.index < self.records.len())
    }

    fn read_next_block(&mut self, file_system: &dyn FileSystem) -> Result<(), MergeError> {
        let (first_key, block) = self
            .run
            .read_block(file_system, self.next_block)
            .map_err(MergeError::Read)?;
        let locate_slice = |slice: &[u8]| {
            let start = slice.as_ptr().addr() - block.as_ptr().addr();
            start..start + slice.len()
        };
        self.records.clear();
        for group in iterate_groups(first_key, &block) {
            self.records
                .extend(group.iterate_facts().map(|(position, body)| {
                    (
                        (first_key.0, position),
                        locate_slice(group.entity),
                        locate_slice(body),
                    )
                }));
        }
        (self.block, self.index) = (block, 0);
        self.next_block += 1;
        Ok(())
    }
}

pub(super) struct Merge {
    cursors: Vec<Cursor>,
    /// The indexes of the unfinished cursors, sorted by their current records.
    order: Vec<usize>,
    writer: RunWriter,
    expiry_ms: i64,
}

impl Merge {
    pub fn start(files: &mut Files, inputs: Vec<&Run>, expiry_ms: i64) -> Result<Self, MergeError> {
        let create_cursor = |run: &Run| Cursor {
            run: run.clone(),
            next_block: 0,
            block: Vec::new(),
            records: Vec::new(),
            index: 0,
        };
        let mut cursors: Vec<_> = inputs.into_iter().map(create_cursor).collect();
        cursors
            .iter_mut()
            .try_for_each(|cursor| cursor.read_next_block(&*files.file_system))?;
        let mut order: Vec<_> = (0..cursors.len()).collect();
        order.sort_by_key(|&index| cursors[index].get_record());
        Ok(Self {
            cursors,
            order,
            writer: RunWriter::create(files).map_err(MergeError::Write)?,
            expiry_ms,
        })
    }

    /// Copies about `record_count` records, and returns whether the inputs are exhausted.
    pub fn copy_records(
        &mut self,
        files: &mut Files,
        record_count: usize,
    ) -> Result<bool, MergeError> {
        for _ in 0..record_count {
            let Some(&first) = self.order.first() else {
                break;
            };
            let cursor = &self.cursors[first];
            let is_duplicate = self
                .order
                .get(1)
                .is_some_and(|&second| cursor.compare(&self.cursors[second]).is_eq());
            if let Some(record) = cursor.get_record()
                && record.sort_key.1.time_ms >= self.expiry_ms
                && !is_duplicate
            {
                self.writer.push_record(record);
            }
            if !self.cursors[first].advance(&*files.file_system)? {
                self.order.remove(0);
                continue;
            }
            for rank in 1..self.order.len() {
                if self.cursors[first]
                    .compare(&self.cursors[self.order[rank]])
                    .is_le()
                {
                    break;
                }
                self.order.swap(rank - 1, rank);
            }
        }
        self.writer.write_buffer(files).map_err(MergeError::Write)?;
        Ok(self.order.is_empty())
    }

    /// Completes the output, and substitutes it for the inputs in `runs`.
    pub fn replace_inputs(self, files: &mut Files, runs: &mut Vec<Run>) -> Result<(), MergeError> {
        let output = self.writer.finish(files).map_err(MergeError::Write)?;
        runs.retain(|run| {
            self.cursors
                .iter()
                .all(|cursor| cursor.run.name != run.name)
        });
        runs.extend(Some(output).filter(|output| output.block_count > 0));
        Ok(())
    }

    pub fn has_inputs_in(&self, runs: &[Run]) -> bool {
        self.cursors
            .iter()
            .all(|cursor| runs.iter().any(|run| run.name == cursor.run.name))
    }

    pub fn get_output_name(&self) -> &str {
        &self.writer.run.name
    }
}
