//! The first filter on the insert path: whether a key can be at its rule's threshold at all.
//!
//! Each stored fact is accounted for in one of three ways, and possibly twice:
//!
//! 1. It is counted in its entity's record.
//! 2. That record was evicted, and the fact is counted in the rule's sketches.
//! 3. It is *uncounted*, as after a restart or a change of the rule. Then every key may be at the
//!    threshold. When that happens often enough, the counts are rebuilt from the index.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::Deserialize;

use super::entities::EntityTable;
use super::layout::{Channel, FULL_SHARE, Increment, Layout, SLICES_PER_HORIZON, StageTotals};
use super::page_writer::PageWriter;
use super::reader::FactStore;
use super::record::{Cell, Record, compute_channel_share, sum_cells};
use super::sketch::{BoundSketch, CellFormat};
use crate::{Contribution, Direction, Rule, RuleId, Selection, VALID_TIMES_MS};

/// Up to this many inserts that depend on uncounted facts, evaluating their keys is cheaper.
const MISSES_BEFORE_REBUILD: u32 = 64;
/// Each such insert pays for reading this many facts in rebuilds, which bounds cache thrashing.
const REBUILD_CREDIT_PER_MISS: u64 = 256;
const PAGES_PER_REBUILD_SLICE: u64 = 8;
/// Sketches are kept for this many periods of one horizon. A live insert reads two.
const MAX_SKETCH_PERIODS: usize = 3;

/// What the bounds say about the episodes of a key from some time on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Assessment {
    Impossible,
    /// It depends on facts that a rebuild in progress will count.
    Pending,
    /// It depends on uncounted facts.
    Unknown,
    Possible,
}

pub(super) struct Bound {
    pub assessment: Assessment,
    /// The share of the threshold that the counted facts can supply.
    pub share: u64,
    /// No fact of the key is later.
    pub newest_ms: i64,
}

/// The facts of one rule that no record counts.
#[derive(Deserialize)]
pub(super) struct Overflow {
    /// The sketch of each channel, by period. The buckets of a channel share one.
    sketches: BTreeMap<u32, BTreeMap<usize, BoundSketch>>,
    /// No fact in the sketches is later.
    newest_ms: i64,
    /// No uncounted fact is later, except those of a rebuild in progress.
    uncounted_ms: i64,
}

impl Overflow {
    fn new(uncounted_ms: i64) -> Self {
        Self {
            sketches: BTreeMap::new(),
            newest_ms: i64::MIN,
            uncounted_ms,
        }
    }

    /// Queues the encoding that [`Deserialize`] reads.
    pub fn write_page(&self, writer: &mut PageWriter) {
        writer.push_value(&self.sketches.len());
        for (period, sketches) in &self.sketches {
            writer.push_value(&(period, sketches.len()));
            for (channel, sketch) in sketches {
                writer.push_value(channel);
                sketch.write_page(writer);
            }
        }
        writer.push_value(&(self.newest_ms, self.uncounted_ms));
    }
}

/// Whether a bound reads a channel's sketches. Each read of a large one is a cache miss.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SketchUse {
    Small,
    /// Read only for an entity with evidence in a channel of another kind. All such channels together
    /// cannot meet the condition, as failed logins cannot meet one that needs a success.
    Insufficient,
    Large,
}

struct Rebuild {
    unread: Selection,
    fact_count: u64,
}

pub(super) struct Bounds {
    pub rule: Arc<Rule>,
    pub layout: Layout,
    /// Whether a key with one source can be a candidate.
    pub has_findings: bool,
    pub overflow: Overflow,
    /// One for each channel.
    sketch_uses: Vec<SketchUse>,
    rebuild: Option<Rebuild>,
    miss_count: u32,
    rebuild_credit: u64,
    /// The newest time inserted.
    pub newest_ms: i64,
}

fn get_cell_format(channel: &Channel) -> CellFormat {
    CellFormat::new(channel.step_limit)
}

/// Returns the first period with facts that can matter in `slice`.
fn get_first_period(slice: u32) -> u32 {
    (slice / SLICES_PER_HORIZON).saturating_sub(1)
}

impl Bounds {
    /// Creates bounds in which all facts of `store` are uncounted.
    pub fn new(rule: Arc<Rule>, store: &FactStore) -> Self {
        let extent = store.get_extent(rule.id(), &VALID_TIMES_MS);
        let layout = Layout::new(&rule.plan);
        Self {
            sketch_uses: vec![SketchUse::Small; layout.channels.len()],
            layout,
            has_findings: store.has_findings(rule.id()),
            rule,
            overflow: Overflow::new(extent.newest_ms),
            rebuild: None,
            miss_count: 0,
            rebuild_credit: extent.fact_count.saturating_mul(4),
            newest_ms: extent.newest_ms,
        }
    }

    /// Returns the leaf, which is `None` for a flood marker, and the increment of `contribution`.
    /// Returns `None` if it gives no evidence to the rule.
    #[inline]
    pub fn prepare_insert(
        &self,
        contribution: &Contribution,
    ) -> Option<(Option<usize>, Increment)> {
        let (plan, time_ms) = (&*self.rule.plan, contribution.time_ms);
        let leaf = plan.find_leaf(contribution);
        (leaf.is_some() || contribution.is_flood_marker()).then(|| {
            let increment =
                (self.layout).compute_increment(plan, leaf, time_ms, &contribution.value);
            (leaf, increment)
        })
    }

    /// Bounds the episodes at or after `time_ms`, which is in `slice`.
    #[inline]
    pub fn compute_bound(
        &self,
        (slot, record): (usize, &mut Record),
        entity_hash: u64,
        (time_ms, slice): (i64, u32),
    ) -> Bound {
        let (layout, overflow) = (&self.layout, &self.overflow);
        let after_ms = time_ms - self.rule.horizon_ms();
        let mut totals = StageTotals::default();
        sum_cells(layout, record.get_rule_cells(slot), slice, &mut totals);
        let mut newest_ms = record.activity.newest_ms;
        let mut may_have_two_sources =
            record.activity.other_log_ms > after_ms || self.rule.lists_alert_evidence();
        let may_be_evicted =
            overflow.newest_ms > after_ms && !record.unevicted_slots.contains(slot);
        if may_be_evicted
            && self.has_only_insufficient_channels(record.get_rule_cells(slot), entity_hash, slice)
        {
            newest_ms = newest_ms.max(overflow.newest_ms);
        } else if may_be_evicted {
            let is_evicted = self.visit_evicted_steps(entity_hash, slice, |index, step_count| {
                let channel = &layout.channels[index];
                let share =
                    compute_channel_share(channel, record.get_channel_cells(slot, index), slice);
                let evicted_share = channel.compute_share(step_count, 0);
                totals.add_share(channel, evicted_share.min(channel.get_max_share() - share));
                (newest_ms, may_have_two_sources) = (newest_ms.max(overflow.newest_ms), true);
            });
            if !is_evicted {
                record.unevicted_slots = record.unevicted_slots.with(slot);
            }
        }
        let share = layout.compute_root_share(&mut totals);
        let mut assessment = Assessment::Impossible;
        if let Some(Rebuild { unread, .. }) = &self.rebuild
            && entity_hash >= unread.positions.start.key_hash
            && unread.times.end > after_ms
        {
            (assessment, newest_ms) = (Assessment::Pending, newest_ms.max(unread.times.end - 1));
        }
        if overflow.uncounted_ms > after_ms {
            (assessment, newest_ms) = (Assessment::Unknown, newest_ms.max(overflow.uncounted_ms));
        }
        if share >= FULL_SHARE && (may_have_two_sources || self.has_findings) {
            assessment = Assessment::Possible;
        }
        if newest_ms < time_ms {
            assessment = Assessment::Impossible;
        }
        Bound {
            assessment,
            share,
            newest_ms,
        }
    }

    /// Returns true only if all the evidence of the entity with `cells`, from a horizon before `slice` on, is
    /// in the channels of [`SketchUse::Insufficient`].
    #[inline]
    fn has_only_insufficient_channels(&self, cells: &[Cell], entity_hash: u64, slice: u32) -> bool {
        let is_insufficient = |index: usize| self.sketch_uses[index] == SketchUse::Insufficient;
        let periods = self.overflow.sketches.range(get_first_period(slice)..);
        (cells.iter().filter_map(Cell::get_channel)).all(is_insufficient)
            && (periods.flat_map(|(_, sketches)| sketches)).all(|(&index, sketch)| {
                is_insufficient(index)
                    || sketch.estimate(&get_cell_format(&self.layout.channels[index]), entity_hash)
                        == 0
            })
    }

    /// Chooses the use of the large sketches of the channels `buckets`.
    fn classify_large_sketches(&mut self, buckets: Range<usize>) {
        self.sketch_uses[buckets.clone()].fill(SketchUse::Insufficient);
        let mut totals = StageTotals::default();
        for (channel, sketch_use) in self.layout.channels.iter().zip(&self.sketch_uses) {
            if *sketch_use == SketchUse::Insufficient {
                totals.add_share(channel, channel.get_max_share());
            }
        }
        if self.layout.compute_root_share(&mut totals) >= FULL_SHARE {
            self.sketch_uses[buckets].fill(SketchUse::Large);
        }
    }

    /// Visits each channel that has evicted steps of the entity within a horizon before `slice`, or later.
    /// Returns whether the entity has any at all.
    fn visit_evicted_steps(
        &self,
        entity_hash: u64,
        slice: u32,
        mut visit: impl FnMut(usize, u64),
    ) -> bool {
        let first_period = get_first_period(slice);
        let mut estimates = smallvec::SmallVec::<[(usize, u64); 16]>::new();
        let mut is_evicted = false;
        for (&period, sketches) in self.overflow.sketches.iter().rev() {
            if is_evicted && period < first_period {
                break;
            }
            for (&index, sketch) in sketches {
                let format = get_cell_format(&self.layout.channels[index]);
                let step_count = sketch.estimate(&format, entity_hash);
                is_evicted |= step_count > 0;
                if step_count > 0 && period >= first_period {
                    estimates.push((index, step_count));
                }
            }
        }
        estimates.sort_unstable();
        for estimates in estimates.chunk_by(|left, right| left.0 == right.0) {
            let step_count = estimates.iter().map(|item| item.1).sum();
            let buckets = self.layout.channels[estimates[0].0].buckets.clone();
            buckets.for_each(|index| visit(index, step_count));
        }
        is_evicted
    }

    /// Moves `cell` of a record whose newest fact is at `newest_ms` to the sketches, which are large from
    /// `large_sketch_bytes` on.
    pub fn add_evicted_cell(
        &mut self,
        entity_hash: u64,
        cell: &Cell,
        newest_ms: i64,
        large_sketch_bytes: usize,
    ) {
        let (layout, overflow) = (&self.layout, &mut self.overflow);
        let Some(index) = cell.get_channel() else {
            return;
        };
        let channel = &layout.channels[index];
        let (index, mut has_become_large) = (channel.buckets.start, false);
        let newest_ms = newest_ms.min(layout.get_slice_end_ms(cell.slice));
        overflow.newest_ms = overflow.newest_ms.max(newest_ms);
        for (slice, step_count) in cell.iter_steps(channel).filter(|steps| steps.1 > 0) {
            let (period, periods) = (slice / SLICES_PER_HORIZON, &mut overflow.sketches);
            let oldest_period = periods.first_key_value().map(|(oldest, _)| *oldest);
            if periods.len() == MAX_SKETCH_PERIODS && Some(period) < oldest_period {
                overflow.uncounted_ms = overflow.uncounted_ms.max(layout.get_slice_end_ms(slice));
                continue;
            }
            if !periods.contains_key(&period) {
                let previous = periods.last_key_value().into_iter().flat_map(|last| last.1);
                let sketches = previous.map(|(index, sketch)| (*index, sketch.create_successor()));
                periods.insert(period, sketches.collect());
            }
            let sketch = periods.entry(period).or_default().entry(index).or_default();
            sketch.add(&get_cell_format(channel), entity_hash, step_count);
            has_become_large |= self.sketch_uses[index] == SketchUse::Small
                && sketch.get_memory_bytes() >= large_sketch_bytes;
            if periods.len() > MAX_SKETCH_PERIODS
                && let Some((oldest, _)) = periods.pop_first()
            {
                let end_ms = layout.get_slice_end_ms((oldest + 1) * SLICES_PER_HORIZON - 1);
                overflow.uncounted_ms = overflow.uncounted_ms.max(end_ms);
            }
        }
        if has_become_large {
            self.classify_large_sketches(channel.buckets.clone());
        }
    }

    /// Drops the sketches that end before `before_ms`.
    pub fn expire(&mut self, before_ms: i64) {
        let period = self.layout.get_slice(before_ms) / SLICES_PER_HORIZON;
        self.overflow.sketches = self.overflow.sketches.split_off(&period);
    }

    /// Notes that the bound at `time_ms` depended on uncounted facts. Returns whether a rebuild started.
    pub fn record_miss(&mut self, store: &FactStore, time_ms: i64) -> bool {
        self.rebuild_credit = self.rebuild_credit.saturating_add(REBUILD_CREDIT_PER_MISS);
        self.miss_count = (self.miss_count + 1) % MISSES_BEFORE_REBUILD;
        // One more slice serves the inserts that are a little late.
        let start_ms = time_ms - self.rule.horizon_ms() - self.layout.slice_ms;
        self.miss_count == 0 && self.count_facts_since(store, start_ms)
    }

    /// Starts to count the uncounted facts from `start_ms` on, unless a rebuild is in progress or
    /// their number exceeds the credit. Returns whether it did.
    pub fn count_facts_since(&mut self, store: &FactStore, start_ms: i64) -> bool {
        let times = start_ms..self.overflow.uncounted_ms.min(VALID_TIMES_MS.end) + 1;
        if times.is_empty() || self.rebuild.is_some() {
            return false;
        }
        let count_facts = |times| store.get_extent(self.rule.id(), &times).fact_count;
        let Some(credit) = self.rebuild_credit.checked_sub(count_facts(times.clone())) else {
            return false;
        };
        self.rebuild_credit = credit;
        self.overflow.uncounted_ms = match count_facts(i64::MIN..start_ms) {
            0 => i64::MIN,
            _ => start_ms - 1,
        };
        self.start_rebuild(store, times);
        true
    }

    /// Starts to add the facts in `times` to the records.
    pub fn start_rebuild(&mut self, store: &FactStore, times: Range<i64>) {
        let fact_count = store.get_extent(self.rule.id(), &times).fact_count;
        self.rebuild = (fact_count > 0).then(|| Rebuild {
            unread: Selection::new(self.rule.id(), 0..=u64::MAX, times),
            fact_count,
        });
    }

    /// Returns the number of facts of the rebuild in progress.
    pub fn get_rebuild_size(&self) -> Option<u64> {
        self.rebuild.as_ref().map(|rebuild| rebuild.fact_count)
    }

    /// Ends the rebuild in progress, and so breaks the bound. It is for an engine that finds no episodes.
    pub fn abandon_rebuild(&mut self) {
        self.rebuild = None;
    }

    pub fn get_memory_bytes(&self) -> usize {
        let sketches = self.overflow.sketches.values().flat_map(BTreeMap::values);
        sketches.map(BoundSketch::get_memory_bytes).sum()
    }
}

/// The bounds of all rules. Records name a rule by its *slot*, which is its index here.
#[derive(Default)]
pub(super) struct BoundsTable {
    bounds: Vec<Bounds>,
    slots: FxHashMap<RuleId, usize>,
}

impl BoundsTable {
    pub fn push(&mut self, bounds: Bounds) {
        self.slots.insert(bounds.rule.id(), self.bounds.len());
        self.bounds.push(bounds);
    }

    #[inline]
    pub fn find_slot(&self, rule: RuleId) -> Option<usize> {
        self.slots.get(&rule).copied()
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Bounds> {
        self.bounds.iter()
    }

    pub fn iter_mut(&mut self) -> std::slice::IterMut<'_, Bounds> {
        self.bounds.iter_mut()
    }

    /// Reads some facts of the rebuild of `slot`, together with those of the rules that have the same
    /// left to read, as after a restart. Returns whether it is finished.
    pub fn continue_rebuild(
        &mut self,
        slot: usize,
        store: &mut FactStore,
        entities: &mut EntityTable,
        insert_count: u64,
    ) -> bool {
        let Some(mut unread) = (self[slot].rebuild.as_ref()).map(|rebuild| rebuild.unread.clone())
        else {
            return true;
        };
        let is_joined = |bounds: &&Bounds| {
            (bounds.rebuild.as_ref()).is_some_and(|Rebuild { unread: other, .. }| {
                (&other.positions, &other.times) == (&unread.positions, &unread.times)
            })
        };
        let rules = (self.iter().filter(is_joined)).map(|bounds| bounds.rule.id());
        unread.rules = rules.collect();
        let read_limit = store.read_count + PAGES_PER_REBUILD_SLICE * store.page_size as u64;
        for _ in 0..PAGES_PER_REBUILD_SLICE {
            store.read_page(
                &mut unread,
                Direction::Ascending,
                store.page_size,
                |_, fact| {
                    let contribution = &fact.contribution;
                    let slot = self.slots[&contribution.key.rule];
                    if let Some((_, increment)) = self[slot].prepare_insert(contribution) {
                        let index = entities.open_record(&contribution.key.entity, insert_count);
                        entities.update_record(index, |record| {
                            record.activity.add_fact(&fact.source, contribution.time_ms);
                            record.add_increments([(slot, &self[slot].layout, increment)]);
                        });
                    }
                },
            );
            if store.read_count > read_limit {
                break;
            }
        }
        for id in &unread.rules {
            let rebuild = &mut self.bounds[self.slots[id]].rebuild;
            rebuild.take_if(|rebuild| {
                rebuild.unread.positions = unread.positions.clone();
                unread.is_empty()
            });
        }
        unread.is_empty()
    }

    pub fn into_bounds(self) -> Vec<Bounds> {
        self.bounds
    }
}

impl Index<usize> for BoundsTable {
    type Output = Bounds;

    fn index(&self, slot: usize) -> &Bounds {
        &self.bounds[slot]
    }
}

impl IndexMut<usize> for BoundsTable {
    fn index_mut(&mut self, slot: usize) -> &mut Bounds {
        &mut self.bounds[slot]
    }
}
