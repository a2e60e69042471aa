//! A holder's summaries of one site.
//!
//! Only *open* records are in memory. Sealing moves records into a *segment*, an immutable batch that
//! the caller stores. A later event of a sealed entity and day starts a record of a new *generation*, and
//! owners add the generations, so counting never reads a segment. Amounts are exact here, and rounded on
//! export.
//!
//! Invariant: the generation of a day is above that of each of its sealed records.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::encoding::{BatchWriter, Period, visit_entries, visit_records};
use super::partitioned_map::{PartitionedMap, get_partition};
use super::plan::{Counter, CounterId, SummaryPlan};
use super::record::{Change, Content, Entry, Record, Slice, get_day};
use crate::encoding::count_values;
use crate::entity_map::{LOOKUPS_PER_PREFETCH, prefetch_entries};
use crate::evidence::copy_bytes;
use crate::prefetch::prefetch_slice;
use crate::{CompactBytes, Fact, Rule, hash_entity, split_postings};

/// The length from which an exported batch takes no further record.
pub const FULL_BATCH_BYTES: usize = 16 << 10;
/// The length from which a segment takes no further partition. Encoding it takes a few milliseconds.
const FULL_SEGMENT_BYTES: usize = 256 << 10;
/// Bounds the work of a call that seals few of the records that it visits.
const MAX_VISITED_RECORDS: usize = 1 << 15;
/// A longer record is exported in parts, which the owner merges.
const MAX_EXPORTED_ENTRIES: usize = 16_384;
/// An entry of a [`PartitionedMap`] and its indexes, at their average load.
const RECORD_BYTES: usize = size_of::<(CompactBytes, OpenRecord)>() * 3 / 2;

struct OpenRecord {
    record: Record,
    generation: u32,
    /// Whether it has had a second event since its creation, or since sealing last spared it.
    is_recent: bool,
    /// See [`SiteTable::publish_all_events`].
    publishes_all_events: bool,
}

fn measure_entries(record: &Record) -> usize {
    usize::from(record.0.spilled()) * record.0.capacity() * size_of::<Entry>()
}

fn measure_slot(entity: &CompactBytes) -> usize {
    RECORD_BYTES + usize::from(entity.spilled()) * entity.len()
}

/// The open records of one day.
#[derive(Default)]
struct Day {
    records: PartitionedMap<OpenRecord>,
    generation: u32,
    heap_bytes: usize,
    /// The partition at which the next sealing starts.
    next_partition: u16,
    /// The value of [`SiteTable::change_count`] at its last change.
    changed_at: u64,
}

/// Which records of a day [`SiteTable::seal_records`] takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sealing {
    /// All, with their slices merged. For a day that no live timespan reaches.
    All,
    /// Those that have been idle for longest.
    Idle,
}

/// A new state of one entry of a record, for the owners of its partition.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SummaryUpdate {
    /// The partition of the entity.
    pub partition: u16,
    period: Period,
    entity: CompactBytes,
    entry: Entry,
}

impl Clone for SummaryUpdate {
    #[inline]
    fn clone(&self) -> Self {
        Self {
            entity: copy_bytes(&self.entity),
            ..*self
        }
    }
}

impl SummaryUpdate {
    /// Returns the day of the record.
    pub fn get_day(&self) -> i32 {
        self.period.day
    }

    /// Returns the slot of the counter.
    pub fn get_slot(&self) -> u32 {
        self.entry.counter
    }
}

/// For each slot of a [`SiteTable`], the index under which an owner knows its counter.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CounterMap(Vec<Option<u32>>);

impl CounterMap {
    fn translate_entry(&self, entry: Entry) -> Option<Entry> {
        let counter = (*self.0.get(entry.counter as usize)?)?;
        Some(Entry { counter, ..entry })
    }

    /// Returns the number of the owner's counters that the table has.
    pub fn count_counters(&self) -> usize {
        self.0.iter().flatten().count()
    }

    /// Returns `updates` as a batch for the owner.
    pub fn encode_updates(&self, updates: &mut [SummaryUpdate]) -> Vec<u8> {
        updates.sort_unstable_by(|left, right| {
            (left.period, &left.entity).cmp(&(right.period, &right.entity))
        });
        let mut writer = BatchWriter::default();
        for updates in updates
            .chunk_by(|left, right| (left.period, &left.entity) == (right.period, &right.entity))
        {
            let entries = updates
                .iter()
                .filter_map(|update| self.translate_entry(update.entry));
            let mut record = Record(entries.collect());
            record.normalize_entries();
            writer.put_record(updates[0].period, &updates[0].entity, &record);
        }
        writer.output
    }
}

/// Appends records to the last of some batches as an owner gets them, and starts another batch whenever
/// that one exceeds [`FULL_BATCH_BYTES`].
struct Exporter<'a> {
    table: &'a SiteTable,
    counters: &'a CounterMap,
    batches: &'a mut Vec<Vec<u8>>,
    writer: BatchWriter,
    exported: Record,
}

impl<'a> Exporter<'a> {
    fn new(table: &'a SiteTable, counters: &'a CounterMap, batches: &'a mut Vec<Vec<u8>>) -> Self {
        Self {
            table,
            counters,
            writer: BatchWriter::new(batches.pop().unwrap_or_default()),
            batches,
            exported: Record::default(),
        }
    }

    fn put_record(&mut self, period: Period, entity: &[u8], record: &Record) {
        for entries in record.0.chunks(MAX_EXPORTED_ENTRIES) {
            self.exported.0.clear();
            self.exported.0.extend(entries.iter().filter_map(|entry| {
                let content =
                    (self.table.get_counter(entry.counter)?).export_content(entry.content);
                self.counters.translate_entry(Entry { content, ..*entry })
            }));
            self.exported.normalize_entries();
            if self.writer.output.len() > FULL_BATCH_BYTES {
                self.batches.push(std::mem::take(&mut self.writer).output);
            }
            self.writer.put_record(period, entity, &self.exported);
        }
    }

    fn finish(self) {
        self.batches.push(self.writer.output);
    }
}

/// The open summaries of the facts that one holder has of one site.
///
/// Records name their counters by *slot*. A counter that leaves the pack gives up its slot for ever, so a
/// change of rules rewrites no record.
pub struct SiteTable {
    plan: Arc<SummaryPlan>,
    slots: Vec<Option<CounterId>>,
    /// For each slot, the index of its counter in `plan`.
    counters_by_slot: Vec<Option<usize>>,
    slots_by_counter: Vec<u32>,
    has_site_local_keys: bool,
    days: BTreeMap<i32, Day>,
    /// Earlier days have expired.
    first_day: i32,
    first_generation: u32,
    heap_bytes: usize,
    change_count: u64,
}

impl SiteTable {
    /// Creates an empty table. `slots` is empty, or from [`Self::list_slots`] if segments exist.
    pub fn new(
        plan: Arc<SummaryPlan>,
        slots: Vec<Option<CounterId>>,
        has_site_local_keys: bool,
    ) -> Self {
        let mut table = Self {
            plan: plan.clone(),
            slots,
            counters_by_slot: Vec::new(),
            slots_by_counter: Vec::new(),
            has_site_local_keys,
            days: BTreeMap::new(),
            first_day: i32::MIN + 1,
            first_generation: 0,
            heap_bytes: 0,
            change_count: 0,
        };
        table.set_plan(plan);
        table
    }

    /// Returns the counter of each slot.
    pub fn list_slots(&self) -> &[Option<CounterId>] {
        &self.slots
    }

    /// Replaces the plan. New counters are appended to the slots, and the caller adds the stored facts to
    /// those. Every owner then needs a new [`CounterMap`] and all records again.
    pub fn set_plan(&mut self, plan: Arc<SummaryPlan>) {
        let mut new_counters =
            FxHashMap::from_iter((plan.counters.iter().map(|counter| counter.id)).zip(0_usize..));
        self.counters_by_slot = (self.slots.iter_mut())
            .map(|slot| {
                let counter = slot.and_then(|id| new_counters.remove(&id));
                *slot = slot.filter(|_| counter.is_some());
                counter
            })
            .collect();
        for (index, counter) in plan.counters.iter().enumerate() {
            if new_counters.contains_key(&counter.id) {
                self.slots.push(Some(counter.id));
                self.counters_by_slot.push(Some(index));
            }
        }
        self.slots_by_counter = vec![0; plan.counters.len()];
        for (slot, counter) in (0..).zip(&self.counters_by_slot) {
            counter.inspect(|counter| self.slots_by_counter[*counter] = slot);
        }
        self.plan = plan;
    }

    fn get_counter(&self, slot: u32) -> Option<&Counter> {
        Some(&self.plan.counters[(*self.counters_by_slot.get(slot as usize)?)?])
    }

    /// Whether the facts of `rules` are all that the counters in `slots` count.
    pub fn is_counted_from(&self, slots: &Range<usize>, rules: &[Arc<Rule>]) -> bool {
        let counters = self
            .counters_by_slot
            .iter()
            .take(slots.end)
            .skip(slots.start);
        (counters
            .flatten()
            .flat_map(|index| &self.plan.counters[*index].rules))
        .all(|index| {
            let id = self.plan.rules.rules()[*index].id();
            rules.iter().any(|rule| rule.id() == id)
        })
    }

    /// Returns the map for an owner whose plan lists `counters`.
    pub fn map_counters(&self, counters: &[CounterId]) -> CounterMap {
        let indexes = FxHashMap::from_iter(counters.iter().zip(0..));
        let find_index = |slot: &Option<CounterId>| indexes.get(slot.as_ref()?).copied();
        CounterMap(self.slots.iter().map(find_index).collect())
    }

    /// Counts `facts` for the counters in `slots`, and appends what owners must learn of that. Each
    /// observation must come with its facts for all rules of the plan.
    pub fn add_facts(
        &mut self,
        facts: &[Fact],
        slots: &Range<usize>,
        updates: &mut Vec<SummaryUpdate>,
    ) {
        self.change_count += 1;
        let mut postings = split_postings(facts).map(|(hash, facts)| (get_partition(hash), facts));
        loop {
            let batch = postings.by_ref().take(LOOKUPS_PER_PREFETCH);
            let batch = SmallVec::<[_; LOOKUPS_PER_PREFETCH]>::from_iter(batch);
            if batch.is_empty() {
                return;
            }
            self.prefetch_records(&batch);
            for (partition, posting) in batch {
                self.add_posting(partition, posting, slots, updates);
            }
        }
    }

    /// Starts to load the records of `postings`, on the day of the first.
    fn prefetch_records(&self, postings: &[(u16, &[Fact])]) {
        let day = get_day(postings[0].1[0].contribution.time_ms);
        let Some(state) = self.days.get(&day) else {
            return;
        };
        let entities = postings
            .iter()
            .map(|(_, facts)| &facts[0].contribution.key.entity[..]);
        let lookups = entities.map(|entity| (state.records.get_entries(), entity));
        for open in prefetch_entries(lookups) {
            prefetch_slice(&open.record.0);
        }
    }

    #[inline]
    fn add_posting(
        &mut self,
        partition: u16,
        facts: &[Fact],
        slots: &Range<usize>,
        updates: &mut Vec<SummaryUpdate>,
    ) {
        let first = &facts[0].contribution;
        let (key, day) = (&first.key, get_day(first.time_ms));
        let value_count = (!self.has_site_local_keys).then(|| count_values(&key.entity));
        let mut counted = (facts.iter())
            .filter_map(|Fact { contribution, .. }| {
                let leaf = self.plan.find_leaf(contribution)?;
                let slot = self.slots_by_counter[leaf.counter];
                (slots.contains(&(slot as usize))
                    && value_count.is_none_or(|count| count < leaf.site_local_value_count)
                    && contribution.is_within_limits())
                .then_some((contribution, leaf, slot))
            })
            .peekable();
        if counted.peek().is_none() || !(self.first_day..i32::MAX).contains(&day) {
            return;
        }
        let state = self.days.entry(day).or_default();
        state.changed_at = self.change_count;
        let (open, is_new) = state
            .records
            .open_value((partition, &key.entity), || OpenRecord {
                record: Record::default(),
                generation: state.generation.saturating_add(self.first_generation),
                is_recent: false,
                publishes_all_events: false,
            });
        open.is_recent = !is_new;
        let mut added_bytes = usize::from(is_new) * measure_slot(&key.entity);
        let (former_bytes, generation) = (measure_entries(&open.record), open.generation);
        for (contribution, leaf, slot) in counted {
            let counter = &self.plan.counters[leaf.counter];
            let entry = Entry {
                counter: slot,
                slice: Slice::from_time(first.time_ms, counter.level),
                content: leaf.measure_contribution(contribution),
            };
            let export_amount = |amount| counter.export_content(Content::from_amount(amount));
            let (entry, change) = open.record.add_entry(entry, counter.value_limit);
            let is_changed = match change {
                Change::None => false,
                Change::Inserted => true,
                Change::Raised(former, amount) => export_amount(former) != export_amount(amount),
            };
            if is_changed || open.publishes_all_events {
                let content = counter.export_content(entry.content);
                updates.push(SummaryUpdate {
                    partition,
                    period: Period { day, generation },
                    entity: copy_bytes(&key.entity),
                    entry: Entry { content, ..entry },
                });
            }
        }
        added_bytes += measure_entries(&open.record) - former_bytes;
        state.heap_bytes += added_bytes;
        self.heap_bytes += added_bytes;
    }

    /// Makes every later fact of `entity` in `times` cause an update, even if its counter is saturated. An
    /// entity and day without an open record needs nothing, because its next record starts empty.
    pub fn publish_all_events(&mut self, entity: &[u8], times: &Range<i64>) {
        let days = self.days.range_mut(get_day(times.start)..);
        for (_, state) in days.take_while(|(day, _)| **day <= get_day(times.end - 1)) {
            if let Some(open) = state.records.find_value_mut(entity) {
                open.publishes_all_events = true;
            }
        }
    }

    /// Whether `day` has open records.
    pub fn has_open_records(&self, day: i32) -> bool {
        self.days
            .get(&day)
            .is_some_and(|state| state.heap_bytes > 0)
    }

    /// Returns the newest day before `end_day` that has had records.
    pub fn find_day_before(&self, end_day: i32) -> Option<i32> {
        Some(*self.days.range(..end_day).next_back()?.0)
    }

    /// Appends the open records of `day` and `partition` to `batches`, for the owner that has `counters`.
    pub fn export_bucket(
        &self,
        (day, partition): (i32, u16),
        counters: &CounterMap,
        batches: &mut Vec<Vec<u8>>,
    ) {
        let Some(state) = self.days.get(&day) else {
            return;
        };
        let mut exporter = Exporter::new(self, counters, batches);
        for (entity, open) in state.records.iter_partition(partition) {
            let generation = open.generation;
            exporter.put_record(Period { day, generation }, entity, &open.record);
        }
        exporter.finish();
    }

    /// Appends the records of `segment` in the sorted `partitions` to `batches`, for the owner that has
    /// `counters`. Returns `None` if `segment` is malformed.
    pub fn export_segment(
        &self,
        (segment, partitions): (&[u8], &[u16]),
        counters: &CounterMap,
        batches: &mut Vec<Vec<u8>>,
    ) -> Option<()> {
        let (mut exporter, mut record) =
            (Exporter::new(self, counters, batches), Record::default());
        let result = visit_records(segment, |period, entity, body| {
            if (partitions.binary_search(&get_partition(hash_entity(entity)))).is_ok() {
                record.0.clear();
                visit_entries(body, |entry| record.0.push(entry))?;
                exporter.put_record(period, entity, &record);
            }
            Some(())
        });
        exporter.finish();
        result
    }

    /// Drops the days before `first_day`, and ignores their facts from now on. A lower value than the
    /// last restores nothing.
    pub fn expire_days(&mut self, first_day: i32) {
        self.first_day = first_day.max(i32::MIN + 1);
        while let Some(day) = self.find_day_before(self.first_day) {
            self.remove_day(day);
        }
    }

    /// Forgets `day`, whose segments the caller discards too.
    pub fn remove_day(&mut self, day: i32) {
        self.heap_bytes -= self.days.remove(&day).map_or(0, |state| state.heap_bytes);
    }

    /// Returns an estimate of the memory of the open records.
    pub fn get_heap_bytes(&self) -> usize {
        self.heap_bytes
    }

    /// Returns a number that rises with each call that changes a record.
    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Iterates over the days with open records, and the change count of the last new fact of each.
    pub fn iter_open_days(&self) -> impl Iterator<Item = (i32, u64)> {
        let days = self.days.iter().filter(|(_, state)| state.heap_bytes > 0);
        days.map(|(day, state)| (*day, state.changed_at))
    }

    /// Returns the records to seal in order to free memory: the least recently changed of the large days
    /// before `first_open_day`, or else the idle records of the largest day.
    pub fn choose_sealing(&self, first_open_day: i32) -> Option<(i32, Sealing)> {
        const MIN_SHARE_DIVISOR: usize = 16;
        let closed = (self.days.range(..first_open_day))
            .filter(|(_, state)| state.heap_bytes > self.heap_bytes / MIN_SHARE_DIVISOR)
            .filter(|(_, state)| state.changed_at < self.change_count)
            .min_by_key(|(_, state)| state.changed_at);
        let largest = self.days.iter().max_by_key(|(_, state)| state.heap_bytes);
        (closed.map(|(day, _)| (*day, Sealing::All)))
            .or(largest.map(|(day, _)| (*day, Sealing::Idle)))
    }

    /// Removes some open records of `day`, and returns them as a segment, which may be empty.
    pub fn seal_records(&mut self, day: i32, sealing: Sealing) -> Vec<u8> {
        let Some(state) = self.days.get_mut(&day) else {
            return Vec::new();
        };
        let get_counter =
            |slot: u32| Some(&self.plan.counters[self.counters_by_slot[slot as usize]?]);
        let (mut writer, mut visited_count, mut freed_bytes) = (BatchWriter::default(), 0, 0);
        let first_partition = std::mem::take(&mut state.next_partition);
        for partition in state.records.list_partitions(first_partition) {
            if writer.output.len() >= FULL_SEGMENT_BYTES || visited_count >= MAX_VISITED_RECORDS {
                state.next_partition = partition;
                break;
            }
            state.records.retain_partition(partition, |entity, open| {
                visited_count += 1;
                if std::mem::take(&mut open.is_recent) && sealing == Sealing::Idle {
                    return true;
                }
                freed_bytes += measure_slot(entity) + measure_entries(&open.record);
                if sealing == Sealing::All {
                    open.record.merge_slices(get_counter);
                }
                let generation = open.generation;
                writer.put_record(Period { day, generation }, entity, &open.record);
                false
            });
        }
        state.generation += u32::from(freed_bytes > 0);
        state.heap_bytes -= freed_bytes;
        self.heap_bytes -= freed_bytes;
        writer.output
    }

    /// Returns the open records of `day` from `first_partition` on as a segment, without sealing them,
    /// and the partition from which another must follow.
    pub fn copy_records(&self, day: i32, first_partition: u16) -> (Vec<u8>, Option<u16>) {
        let Some(state) = self.days.get(&day) else {
            return (Vec::new(), None);
        };
        let mut writer = BatchWriter::default();
        for partition in state.records.list_partitions(first_partition) {
            if writer.output.len() >= FULL_SEGMENT_BYTES {
                return (writer.output, Some(partition));
            }
            for (entity, open) in state.records.iter_partition(partition) {
                let generation = open.generation;
                writer.put_record(Period { day, generation }, entity, &open.record);
            }
        }
        (writer.output, None)
    }

    /// Returns a generation of `day` that is above those of all its records.
    pub fn get_next_generation(&self, day: i32) -> u32 {
        self.days.get(&day).map_or(0, |state| state.generation + 1)
    }

    /// Notes that an earlier table has left segments of `day`, and returned `generation` from
    /// [`Self::get_next_generation`] after them.
    pub fn restore_day(&mut self, day: i32, generation: u32) {
        self.days.entry(day).or_default().generation = generation;
    }

    /// Numbers the generations from `generation`, so that an owner adds the records to those of another
    /// table on the same feed.
    pub fn set_first_generation(&mut self, generation: u32) {
        self.first_generation = generation;
    }
}
