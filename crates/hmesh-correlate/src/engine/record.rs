//! The state of one entity under all rules: counts for the bounds, decided windows, and watches.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::layout::{Channel, Increment, Layout, StageTotals};
use super::watch::Watch;
use crate::Source;
use crate::plan::IndexSet;

/// A rule has a channel for at most each of its 8,192 leaves, and one for flood markers.
const CHANNEL_BITS: u32 = 14;
/// Stands for the channel in a cell of decided windows.
const DECIDED_CHANNEL: usize = (1 << CHANNEL_BITS) - 1;
/// The number of counts in a cell. The last also has all older slices.
const SLICES_PER_CELL: u32 = 8;
const WINDOWS_PER_CELL: i64 = u32::BITS as i64;
/// The [`Record::strength`] of a bound that has reached its threshold.
pub(super) const MAX_STRENGTH: u8 = 16;

/// One of three things, by its channel:
///
/// | channel | `slice` | `payload` |
/// | --- | --- | --- |
/// | counts facts | the newest slice | one byte of steps for each slice, the newest in the lowest |
/// | counts values, one cell for each | the value's newest slice | its hash |
/// | [`DECIDED_CHANNEL`] | one bit for each of 32 windows | the first window, divided by 32 |
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Cell {
    /// The rule's slot, and then the channel.
    tag: u32,
    pub slice: u32,
    payload: u64,
}

fn build_tag(slot: usize, channel: usize) -> u32 {
    (slot << CHANNEL_BITS | channel) as u32
}

impl Cell {
    pub fn get_slot(&self) -> usize {
        (self.tag >> CHANNEL_BITS) as usize
    }

    pub fn set_slot(&mut self, slot: usize) {
        self.tag = build_tag(slot, self.tag as usize & DECIDED_CHANNEL);
    }

    /// Returns `None` for a cell of decided windows.
    #[inline]
    pub fn get_channel(&self) -> Option<usize> {
        Some(self.tag as usize & DECIDED_CHANNEL).filter(|channel| *channel != DECIDED_CHANNEL)
    }

    /// Returns a window that no decided one of this cell is later than.
    pub fn get_last_window(&self) -> i64 {
        self.payload.cast_signed() * WINDOWS_PER_CELL + WINDOWS_PER_CELL
            - 1
            - i64::from(self.slice.leading_zeros())
    }

    /// Iterates over the latest possible slice of some steps and their number, newest first.
    #[inline]
    pub fn iter_steps(&self, channel: &Channel) -> impl Iterator<Item = (u32, u64)> + use<> {
        let (newest, payload) = (self.slice, self.payload);
        let payload = if channel.counts_values { 1 } else { payload };
        let slice_count = SLICES_PER_CELL - payload.leading_zeros() / 8;
        (0..slice_count).map(move |age| (newest.saturating_sub(age), payload >> (8 * age) & 255))
    }

    #[inline]
    fn add_steps(&mut self, slice: u32, step_count: u64, step_limit: u64) {
        const LAST_SHIFT: u32 = 8 * (SLICES_PER_CELL - 1);
        if slice > self.slice {
            let shift = 8 * (slice - self.slice).min(SLICES_PER_CELL - 1);
            let older = (self.payload >> (LAST_SHIFT - shift)).to_le_bytes();
            let older_count: u64 = older.into_iter().map(u64::from).sum();
            self.payload =
                self.payload << shift & u64::MAX >> 8 | older_count.min(step_limit) << LAST_SHIFT;
            self.slice = slice;
        }
        let shift = 8 * (self.slice - slice).min(SLICES_PER_CELL - 1);
        self.payload += step_count.min(step_limit - (self.payload >> shift & 255)) << shift;
    }
}

/// Returns the capped share that the `cells` of `channel` can supply in `slice` or later.
#[inline]
pub(super) fn compute_channel_share(channel: &Channel, cells: &[Cell], slice: u32) -> u64 {
    let share = if channel.counts_values {
        let first_slice = slice.saturating_sub(channel.max_age);
        let values = cells.iter().filter(|cell| cell.slice >= first_slice);
        channel.compute_share(values.count() as u64, 0)
    } else {
        let steps = cells.iter().flat_map(|cell| cell.iter_steps(channel));
        (steps.map(|(step_slice, step_count)| (slice.saturating_sub(step_slice), step_count)))
            .take_while(|(age, _)| *age <= channel.max_age)
            .map(|(age, step_count)| channel.compute_share(step_count, age))
            .sum()
    };
    share.min(channel.get_max_share())
}

/// Adds to `totals` what the `cells` of one rule can supply in `slice` or later.
#[inline]
pub(super) fn sum_cells(layout: &Layout, cells: &[Cell], slice: u32, totals: &mut StageTotals) {
    for cells in cells.chunk_by(|left, right| left.tag == right.tag) {
        if let Some(channel) = cells[0].get_channel().map(|index| &layout.channels[index]) {
            totals.add_share(channel, compute_channel_share(channel, cells, slice));
        }
    }
}

/// The newest time of an entity's facts, and since when they have one origin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Activity {
    pub newest_ms: i64,
    /// All later facts are in one log.
    pub other_log_ms: i64,
    /// A hash of that log.
    log_hash: u64,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            newest_ms: i64::MIN,
            other_log_ms: i64::MIN,
            log_hash: 0,
        }
    }
}

impl Activity {
    /// It compares logs and not nodes, because the logs of a node with two keys are two sources.
    #[inline]
    pub fn add_fact(&mut self, source: &Source, time_ms: i64) {
        let log_hash = (source.node.wrapping_mul(0x9E37_79B9_7F4A_7C15)).wrapping_add(source.log);
        if log_hash != self.log_hash {
            self.other_log_ms = self.other_log_ms.max(time_ms.min(self.newest_ms));
        }
        if time_ms >= self.newest_ms {
            (self.newest_ms, self.log_hash) = (time_ms, log_hash);
        }
    }
}

/// The slices are exactly as long as their content, because most records never change again.
#[derive(Default)]
pub(super) struct Record {
    /// Sorted by tag.
    pub cells: Box<[Cell]>,
    /// Sorted by slot and window.
    pub watches: Box<[Watch]>,
    pub activity: Activity,
    /// The slots whose sketches were found to have nothing of the entity, which lasts while it has a record.
    pub unevicted_slots: IndexSet,
    /// The low bits of the engine's insert count at the last use.
    pub last_use: u32,
    /// The highest bound so far, in sixteenths of its threshold, up to [`MAX_STRENGTH`].
    pub strength: u8,
}

/// Changes the length of a boxed slice.
pub(super) fn edit_slice<T, R>(slice: &mut Box<[T]>, edit: impl FnOnce(&mut Vec<T>) -> R) -> R {
    let mut items = std::mem::take(slice).into_vec();
    let result = edit(&mut items);
    *slice = items.into_boxed_slice();
    result
}

fn insert_item<T>(slice: &mut Box<[T]>, index: usize, item: T) {
    edit_slice(slice, |items| {
        items.reserve_exact(1);
        items.insert(index, item);
    });
}

#[inline]
fn find_cells(cells: &[Cell], tags: RangeInclusive<u32>) -> Range<usize> {
    let start = cells.partition_point(|cell| cell.tag < *tags.start());
    let selected = (cells[start..].iter()).take_while(|cell| cell.tag <= *tags.end());
    start..start + selected.count()
}

/// Adds `increment` to one of a record's `cells`, or returns the cell to insert and its index.
#[inline]
fn update_cells(
    cells: &mut [Cell],
    slot: usize,
    layout: &Layout,
    increment: Increment,
) -> Option<(usize, Cell)> {
    let Increment { slice, amount, .. } = increment;
    let (tag, channel) = (
        build_tag(slot, increment.channel),
        &layout.channels[increment.channel],
    );
    let range = find_cells(cells, tag..=tag);
    let cells = &mut cells[range.clone()];
    let mut added = Cell {
        tag,
        slice,
        payload: amount,
    };
    if !channel.counts_values {
        if let Some(cell) = cells.first_mut() {
            cell.add_steps(slice, amount, channel.step_limit);
            return None;
        }
        added.payload = amount.min(channel.step_limit);
    } else if let Some(cell) = cells.iter_mut().find(|cell| cell.payload == amount) {
        cell.slice = cell.slice.max(slice);
        return None;
    } else if cells.len() as u64 >= channel.step_limit {
        // Wherever the oldest value would count, the others fill the channel.
        let oldest = cells.iter_mut().min_by_key(|cell| cell.slice);
        if let Some(oldest) = oldest.filter(|oldest| oldest.slice < slice) {
            *oldest = added;
        }
        return None;
    }
    Some((range.end, added))
}

impl Record {
    #[inline]
    pub fn get_heap_bytes(&self) -> usize {
        size_of_val(&*self.cells) + size_of_val(&*self.watches)
    }

    #[inline]
    pub fn get_rule_cells(&self, slot: usize) -> &[Cell] {
        &self.cells[find_cells(
            &self.cells,
            build_tag(slot, 0)..=build_tag(slot, DECIDED_CHANNEL),
        )]
    }

    pub fn get_channel_cells(&self, slot: usize, channel: usize) -> &[Cell] {
        let tag = build_tag(slot, channel);
        &self.cells[find_cells(&self.cells, tag..=tag)]
    }

    /// Adds each increment under the rule with its slot and layout. It allocates at most once for a few cells.
    #[inline]
    pub fn add_increments<'a>(
        &mut self,
        increments: impl IntoIterator<Item = (usize, &'a Layout, Increment)>,
    ) {
        // Empty until a cell is inserted, and from then on all cells.
        let mut grown = SmallVec::<[Cell; 64]>::new();
        for (slot, layout, increment) in increments {
            let cells = match grown.is_empty() {
                true => &mut self.cells[..],
                false => &mut grown[..],
            };
            if let Some((index, cell)) = update_cells(cells, slot, layout, increment) {
                if grown.is_empty() {
                    grown.extend_from_slice(&self.cells);
                }
                grown.insert(index, cell);
            }
        }
        if !grown.is_empty() {
            self.cells = grown[..].into();
        }
    }

    /// Returns the index of the cell that has the bit of `window`, or where to insert it, and that bit.
    #[inline]
    fn find_window(&self, slot: usize, window: i64) -> (Result<usize, usize>, Cell) {
        let bit = Cell {
            tag: build_tag(slot, DECIDED_CHANNEL),
            slice: 1 << window.rem_euclid(WINDOWS_PER_CELL),
            payload: window.div_euclid(WINDOWS_PER_CELL).cast_unsigned(),
        };
        let get_key = |cell: &Cell| (cell.tag, cell.payload);
        (
            self.cells.binary_search_by_key(&get_key(&bit), get_key),
            bit,
        )
    }

    #[inline]
    pub fn is_decided(&self, slot: usize, window: i64) -> bool {
        let (index, bit) = self.find_window(slot, window);
        index.is_ok_and(|index| self.cells[index].slice & bit.slice != 0)
    }

    pub fn set_decided(&mut self, slot: usize, window: i64, is_decided: bool) {
        match (self.find_window(slot, window), is_decided) {
            ((Ok(index), bit), true) => self.cells[index].slice |= bit.slice,
            ((Ok(index), bit), false) => self.cells[index].slice &= !bit.slice,
            ((Err(index), bit), true) => insert_item(&mut self.cells, index, bit),
            ((Err(_), _), false) => {}
        }
    }

    /// Returns whether one of `windows` is not decided, and has no watch that mutes it.
    #[inline]
    pub fn has_due_window(&self, slot: usize, windows: RangeInclusive<i64>) -> bool {
        windows.into_iter().any(|window| {
            !self.is_decided(slot, window)
                && (self.find_watch(slot, window).ok())
                    .is_none_or(|index| self.watches[index].is_due())
        })
    }

    #[inline]
    fn find_watch(&self, slot: usize, window: i64) -> Result<usize, usize> {
        (self.watches).binary_search_by_key(&(slot, window), |watch| (watch.slot, watch.window))
    }

    pub fn get_watch(&mut self, slot: usize, window: i64) -> Option<&mut Watch> {
        let index = self.find_watch(slot, window).ok()?;
        Some(&mut self.watches[index])
    }

    /// Returns the index of the watch of `window`, which it creates if there is none.
    pub fn open_watch(&mut self, slot: usize, window: i64) -> usize {
        self.find_watch(slot, window).unwrap_or_else(|index| {
            insert_item(&mut self.watches, index, Watch::new(slot, window));
            index
        })
    }

    pub fn remove_watch(&mut self, slot: usize, window: i64) {
        if let Ok(index) = self.find_watch(slot, window) {
            edit_slice(&mut self.watches, |watches| watches.remove(index));
        }
    }

    /// Returns the existing watches of `windows`.
    #[inline]
    pub fn select_watches(&mut self, slot: usize, windows: RangeInclusive<i64>) -> &mut [Watch] {
        let find_start = |window| {
            let (Ok(index) | Err(index)) = self.find_watch(slot, window);
            index
        };
        let range = find_start(*windows.start())..find_start(windows.end() + 1);
        &mut self.watches[range]
    }
}
