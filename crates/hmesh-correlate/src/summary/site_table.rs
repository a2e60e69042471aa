//! A holder's summaries of one site.
//!
//! The records of a day and a partition are a *bucket*. Those of old days are packed into about 20
//! bytes each, and a late event unpacks its bucket. Amounts are exact here, and rounded on export.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::encoding::{BatchWriter, visit_entries, visit_records};
use super::plan::{Counter, CounterId, SummaryPlan};
use super::record::{Change, Content, Entry, Record, Slice, get_day};
use crate::encoding::{count_values, serialize_value};
use crate::{CompactBytes, Fact, PARTITION_BITS, split_postings};

/// The length from which an exported batch takes no further record.
pub const FULL_BATCH_BYTES: usize = 16 << 10;
/// A longer record is exported in parts, which the owner merges.
const MAX_EXPORTED_ENTRIES: usize = 16_384;

type Records = FxHashMap<CompactBytes, Record>;

enum Bucket {
    Open(Records),
    Packed(Box<[u8]>),
}

impl Bucket {
    fn visit_records(&self, mut visit: impl FnMut(&[u8], &Record)) {
        match self {
            Self::Open(records) => {
                (records.iter()).for_each(|(entity, record)| visit(entity, record))
            }
            Self::Packed(batch) => {
                let mut record = Record::default();
                visit_records(batch, |_, entity, body| {
                    record.0.clear();
                    visit_entries(body, |entry| record.0.push(entry))?;
                    visit(entity, &record);
                    Some(())
                })
                .expect("this table has encoded the batch");
            }
        }
    }

    #[inline]
    fn open_records(&mut self) -> &mut Records {
        if let Self::Packed(_) = self {
            let mut records = Records::default();
            self.visit_records(|entity, record| {
                records.insert(CompactBytes::from_slice(entity), record.clone());
            });
            *self = Self::Open(records);
        }
        match self {
            Self::Open(records) => records,
            Self::Packed(_) => unreachable!("the bucket was unpacked above"),
        }
    }

    fn encode_records(&self, day: i32) -> Box<[u8]> {
        if let Self::Packed(batch) = self {
            return batch.clone();
        }
        let mut writer = BatchWriter::default();
        self.visit_records(|entity, record| writer.put_record(day, entity, record));
        writer.output.into()
    }
}

#[derive(Default)]
struct Day {
    buckets: FxHashMap<u16, Bucket>,
    /// Whether a bucket may be open.
    is_open: bool,
    /// Whether it has changed since [`SiteTable::save_day`].
    is_unsaved: bool,
}

#[derive(Serialize, Deserialize)]
struct SavedBucket<'a> {
    partition: u16,
    is_open: bool,
    #[serde(with = "serde_bytes")]
    batch: &'a [u8],
}

/// A new state of one entry of a record, for the owners of its partition.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SummaryUpdate {
    /// The partition of the entity.
    pub partition: u16,
    day: i32,
    entity: CompactBytes,
    entry: Entry,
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
            (left.day, &left.entity).cmp(&(right.day, &right.entity))
        });
        let mut writer = BatchWriter::default();
        for updates in
            updates.chunk_by(|left, right| (left.day, &left.entity) == (right.day, &right.entity))
        {
            let entries = updates
                .iter()
                .filter_map(|update| self.translate_entry(update.entry));
            let mut record = Record(entries.collect());
            record.normalize_entries();
            writer.put_record(updates[0].day, &updates[0].entity, &record);
        }
        writer.output
    }
}

/// The summaries of the facts that one holder has of one site.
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
}

impl SiteTable {
    /// Creates an empty table. `slots` is empty, or from [`Self::list_slots`] if saved days follow.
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
        for (entity_hash, posting) in split_postings(facts) {
            let partition = (entity_hash >> (u64::BITS - PARTITION_BITS)) as u16;
            self.add_posting(partition, posting, slots, updates);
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
        (state.is_open, state.is_unsaved) = (true, true);
        let bucket =
            (state.buckets.entry(partition)).or_insert_with(|| Bucket::Open(Records::default()));
        let records = bucket.open_records();
        let record = match records.get_mut(&key.entity) {
            Some(record) => record,
            None => records.entry(key.entity.clone()).or_default(),
        };
        for (contribution, leaf, slot) in counted {
            let counter = &self.plan.counters[leaf.counter];
            let mut publish_entry = |entry: Entry| {
                let content = counter.export_content(entry.content);
                updates.push(SummaryUpdate {
                    partition,
                    day,
                    entity: key.entity.clone(),
                    entry: Entry { content, ..entry },
                });
            };
            let fine = Slice::from_time(first.time_ms, counter.level);
            let coarse = fine.get_ancestor(counter.coarse_level);
            let is_merged = coarse != fine && !record.find_cell((slot, coarse)).is_empty();
            let entry = Entry {
                counter: slot,
                slice: if is_merged { coarse } else { fine },
                content: leaf.measure_contribution(contribution),
            };
            let export_amount = |amount| counter.export_content(Content::from_amount(amount));
            match record.add_entry(entry, counter.value_limit) {
                // An owner may still have the cells from before the merge.
                _ if is_merged => (record.0[record.find_cell((slot, coarse))].iter())
                    .for_each(|entry| publish_entry(*entry)),
                (_, Change::None) => {}
                (_, Change::Raised(former, amount))
                    if export_amount(former) == export_amount(amount) => {}
                (entry, _) => publish_entry(entry),
            }
        }
    }

    /// Returns the newest day before `end_day` that has records.
    pub fn find_day_before(&self, end_day: i32) -> Option<i32> {
        Some(*self.days.range(..end_day).next_back()?.0)
    }

    /// Appends the records of `day` and `partition` to the last of `batches`, for the owner that has
    /// `counters`. It starts another batch whenever that one exceeds [`FULL_BATCH_BYTES`].
    pub fn export_bucket(
        &self,
        (day, partition): (i32, u16),
        counters: &CounterMap,
        batches: &mut Vec<Vec<u8>>,
    ) {
        let Some(bucket) = (self.days.get(&day)).and_then(|day| day.buckets.get(&partition)) else {
            return;
        };
        let mut writer = BatchWriter::new(batches.pop().unwrap_or_default());
        let mut exported = Record::default();
        bucket.visit_records(|entity, record| {
            for entries in record.0.chunks(MAX_EXPORTED_ENTRIES) {
                exported.0.clear();
                exported.0.extend(entries.iter().filter_map(|entry| {
                    let content = self
                        .get_counter(entry.counter)?
                        .export_content(entry.content);
                    counters.translate_entry(Entry { content, ..*entry })
                }));
                exported.normalize_entries();
                if writer.output.len() > FULL_BATCH_BYTES {
                    batches.push(std::mem::take(&mut writer).output);
                }
                writer.put_record(day, entity, &exported);
            }
        });
        batches.push(writer.output);
    }

    /// Drops the days before `first_day`, and ignores their facts from now on. A lower value than the
    /// last restores nothing.
    pub fn expire_days(&mut self, first_day: i32) {
        self.first_day = first_day.max(i32::MIN + 1);
        self.days = self.days.split_off(&self.first_day);
    }

    /// Merges the slices of some open buckets before `end_day`, and packs them. Returns whether there were any.
    pub fn pack_buckets(&mut self, end_day: i32) -> bool {
        /// A few milliseconds.
        const RECORDS_PER_CALL: usize = 4096;
        let get_counter =
            |slot: u32| Some(&self.plan.counters[self.counters_by_slot[slot as usize]?]);
        let mut record_count = 0;
        for (day, state) in (self.days.range_mut(..end_day)).filter(|(_, state)| state.is_open) {
            for bucket in state.buckets.values_mut() {
                if record_count >= RECORDS_PER_CALL {
                    return true;
                } else if let Bucket::Open(records) = bucket {
                    record_count += records.len();
                    (records.values_mut()).for_each(|record| record.merge_slices(get_counter));
                    *bucket = Bucket::Packed(bucket.encode_records(*day));
                    state.is_unsaved = true;
                }
            }
            state.is_open = false;
        }
        record_count > 0
    }

    /// Returns the days that have changed since they were saved or restored.
    pub fn list_unsaved_days(&self) -> Vec<i32> {
        let unsaved = self.days.iter().filter(|(_, state)| state.is_unsaved);
        unsaved.map(|(day, _)| *day).collect()
    }

    /// Returns the records of `day`, for [`Self::restore_day`].
    pub fn save_day(&mut self, day: i32) -> Vec<u8> {
        let state = self.days.entry(day).or_default();
        state.is_unsaved = false;
        let batches = Vec::from_iter(
            state
                .buckets
                .values()
                .map(|bucket| bucket.encode_records(day)),
        );
        let buckets =
            (state.buckets.iter().zip(&batches)).map(|((partition, bucket), batch)| SavedBucket {
                partition: *partition,
                is_open: matches!(bucket, Bucket::Open(_)),
                batch,
            });
        serialize_value(&Vec::from_iter(buckets))
    }

    /// Replaces `day`. The caller has checked that `bytes` are from [`Self::save_day`] of a table whose
    /// slots it has passed to [`Self::new`].
    pub fn restore_day(&mut self, day: i32, bytes: &[u8]) -> Option<()> {
        let mut state = Day::default();
        for saved in postcard::from_bytes::<Vec<SavedBucket<'_>>>(bytes).ok()? {
            let mut bucket = Bucket::Packed(saved.batch.into());
            if saved.is_open {
                bucket.open_records();
                state.is_open = true;
            }
            state.buckets.insert(saved.partition, bucket);
        }
        self.days.insert(day, state);
        Some(())
    }

    /// Returns an estimate of the heap memory. It reads all open records.
    pub fn measure_heap_bytes(&self) -> usize {
        let measure_record = |record: &Record| {
            usize::from(record.0.spilled()) * record.0.capacity() * size_of::<Entry>()
        };
        let measure_bucket = |bucket: &Bucket| match bucket {
            Bucket::Packed(batch) => batch.len(),
            Bucket::Open(records) => {
                records.capacity() * 8 / 7 * (size_of::<(CompactBytes, Record)>() + 1)
                    + records.values().map(measure_record).sum::<usize>()
            }
        };
        let buckets = self.days.values().flat_map(|day| day.buckets.values());
        buckets
            .map(|bucket| 2 * size_of::<Bucket>() + measure_bucket(bucket))
            .sum()
    }
}
