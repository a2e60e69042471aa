//! The summaries of the evidence that waits for a vessel's uplink, in the order of their sending.
//!
//! Counters take turns, and each sends its strongest records first. A counter with too many drops the
//! weakest, and one *default* bounds all of those. Unlike a feed's records, these are increments: an owner
//! adds them up. An error here only changes the order in which evidence travels.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::encoding::{BatchWriter, Period, visit_entries, visit_records};
use super::fleet_table::is_valid_body;
use super::plan::SummaryPlan;
use super::record::{Change, Content, Entry, Record, Slice, compute_peak, get_day};
use crate::encoding::count_values;
use crate::{CompactBytes, Fact, Key, PARTITION_BITS, hash_entity};

/// With the longest records of the built-in pack, these take 13 s at 512 kbit/s.
const MAX_COUNTER_RECORDS: usize = 1 << 14;
/// For all counters of one queue, and for the totals: about 12 MB each.
const MAX_RECORDS: usize = 1 << 17;
/// A default can make thousands of the fleet's keys candidates, so it replaces no fewer records than this.
/// They take under a second at a quarter of a 64 kbit/s link.
const MIN_SHED_RECORDS: usize = 128;

/// Bounds what one timespan contains of each entity that a preview does not list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PreviewDefaults {
    /// The days of those entities' records.
    pub days: Range<i32>,
    /// By the index of the counter. One that lists all of its entities has none.
    pub amounts: BTreeMap<usize, f64>,
}

impl PreviewDefaults {
    fn include_record(&mut self, counter: usize, day: i32, peak: Content) {
        self.days = match self.days.is_empty() {
            true => day..day + 1,
            false => self.days.start.min(day)..self.days.end.max(day + 1),
        };
        let amount = self.amounts.entry(counter).or_default();
        *amount = amount.max(peak.get_amount().unwrap_or(0.0));
    }
}

/// A day, an entity and the index of a counter.
type RecordKey = (i32, CompactBytes, u32);

#[derive(Default)]
struct CounterQueue {
    /// The peak of each record in `RecordQueue::increments`, the weakest first.
    order: BTreeSet<(Content, i32, CompactBytes)>,
    /// A record with at most this peak is left to the default.
    dropped_peak: Option<Content>,
}

struct RecordQueue {
    /// The peak and the unsent part of each record.
    increments: FxHashMap<RecordKey, (Content, Record)>,
    counters: Vec<CounterQueue>,
    next_counter: usize,
}

impl RecordQueue {
    /// Adds `entries` to the unsent part of a record, which has risen to `peak`.
    fn add_increment(
        &mut self,
        key: RecordKey,
        (peak, entries): (f64, &[Entry]),
        defaults: &mut PreviewDefaults,
    ) {
        let (day, entity, index) = (key.0, key.1.clone(), key.2 as usize);
        let (queue, peak) = (&mut self.counters[index], Content::from_amount(peak));
        if Some(peak) <= queue.dropped_peak {
            return defaults.include_record(index, day, peak);
        }
        let (queued_peak, record) =
            (self.increments.entry(key)).or_insert((peak, Record::default()));
        let mut position = (*queued_peak, day, entity);
        queue.order.remove(&position);
        position.0 = position.0.max(peak);
        *queued_peak = position.0;
        queue.order.insert(position);
        record.add_increments(entries.iter().copied());
        if queue.order.len() > MAX_COUNTER_RECORDS {
            self.drop_weakest_records(index, defaults);
        } else if self.increments.len() > MAX_RECORDS {
            self.drop_weakest_records(self.find_longest_counter(), defaults);
        }
    }

    fn find_longest_counter(&self) -> usize {
        let indexes = 0..self.counters.len();
        (indexes.max_by_key(|index| self.counters[*index].order.len())).unwrap_or(0)
    }

    /// Drops all records of `counter` that have its lowest peak.
    fn drop_weakest_records(
        &mut self,
        counter: usize,
        defaults: &mut PreviewDefaults,
    ) -> Option<()> {
        let queue = self.counters.get_mut(counter)?;
        let peak = queue.order.first()?.0;
        queue.dropped_peak = queue.dropped_peak.max(Some(peak));
        while queue.order.first()?.0 == peak {
            let (_, day, entity) = queue.order.pop_first()?;
            defaults.include_record(counter, day, peak);
            self.increments.remove(&(day, entity, counter as u32));
        }
        Some(())
    }

    fn pop_record(&mut self) -> Option<(RecordKey, Record)> {
        while !self.increments.is_empty() {
            self.next_counter = (self.next_counter + 1) % self.counters.len();
            if let Some((_, day, entity)) = self.counters[self.next_counter].order.pop_last() {
                let key = (day, entity, self.next_counter as u32);
                return (self.increments.remove_entry(&key))
                    .map(|(key, (_, record))| (key, record));
            }
        }
        self.increments.shrink_to(64);
        None
    }
}

/// The records that a gateway has yet to send on one uplink. Those of new evidence have a queue of
/// their own, which `is_live` selects. Site-local keys have none, since the vessel decides them alone.
pub struct PreviewQueue {
    plan: Arc<SummaryPlan>,
    /// The exact counts of the added facts. They round the increments, so that a busy key falls silent.
    totals: FxHashMap<RecordKey, Record>,
    queues: [RecordQueue; 2],
    defaults: PreviewDefaults,
}

impl PreviewQueue {
    /// Creates an empty queue, whose batches number the counters as `plan` does.
    pub fn new(plan: Arc<SummaryPlan>) -> Self {
        let create_queue = |_| RecordQueue {
            increments: FxHashMap::default(),
            counters: Vec::from_iter(plan.counters.iter().map(|_| CounterQueue::default())),
            next_counter: 0,
        };
        Self {
            queues: std::array::from_fn(create_queue),
            plan,
            totals: FxHashMap::default(),
            defaults: PreviewDefaults::default(),
        }
    }

    /// Counts `facts`. Each observation must come with its facts for all rules of the plan.
    pub fn add_facts(&mut self, facts: &[Fact], is_live: bool) {
        if self.totals.len() >= MAX_RECORDS {
            self.totals.clear();
        }
        for Fact { contribution, .. } in facts {
            let entity = &contribution.key.entity;
            let Some(leaf) = self.plan.find_leaf(contribution).filter(|leaf| {
                contribution.is_within_limits()
                    && count_values(entity) < leaf.site_local_value_count
            }) else {
                continue;
            };
            let counter = &self.plan.counters[leaf.counter];
            let key = (
                get_day(contribution.time_ms),
                entity.clone(),
                leaf.counter as u32,
            );
            let mut entry = Entry {
                counter: key.2,
                slice: Slice::from_time(contribution.time_ms, counter.level),
                content: leaf.measure_contribution(contribution),
            };
            let total = self.totals.entry(key.clone()).or_default();
            let export_amount = |amount| counter.export_content(Content::from_amount(amount));
            entry.content = match total.add_entry(entry, counter.value_limit) {
                (_, Change::None) => continue,
                (entry, Change::Inserted) => counter.export_content(entry.content),
                (_, Change::Raised(former, amount)) => {
                    let [former, amount] =
                        [former, amount].map(|value| export_amount(value).get_amount());
                    match former
                        .zip(amount)
                        .filter(|(former, amount)| former < amount)
                    {
                        Some((former, amount)) => Content::from_amount(amount - former),
                        None => continue,
                    }
                }
            };
            let increment = (compute_peak(&total.0, counter), &[entry][..]);
            self.queues[usize::from(is_live)].add_increment(key, increment, &mut self.defaults);
        }
    }

    /// Queues a `batch` that this node has exported for an owner with the same plan.
    pub fn add_stored_batch(&mut self, batch: &[u8]) {
        let mut record = Record::default();
        visit_records(batch, |Period { day, .. }, entity, body| {
            record.0.clear();
            visit_entries(body, |entry| record.0.push(entry))?;
            for entries in (record.0).chunk_by(|left, right| left.counter == right.counter) {
                let counter = self.plan.counters.get(entries[0].counter as usize)?;
                let rule = &self.plan.rules.rules()[counter.rules[0]];
                let key = Key {
                    rule: rule.id(),
                    entity: CompactBytes::from_slice(entity),
                };
                if !rule.is_site_local_key(&key) {
                    let increment = (compute_peak(entries, counter), entries);
                    let key = (day, key.entity, entries[0].counter);
                    self.queues[0].add_increment(key, increment, &mut self.defaults);
                }
            }
            Some(())
        });
    }

    /// Whether the selected queue has a record.
    pub fn has_records(&self, is_live: bool) -> bool {
        !self.queues[usize::from(is_live)].increments.is_empty()
    }

    /// Removes records until they fill about `byte_count`, and returns them as a batch for
    /// [`super::FleetTable::add_preview_batch`].
    pub fn pop_batch(&mut self, is_live: bool, byte_count: usize) -> Vec<u8> {
        let (mut records, mut estimated_bytes) = (BTreeMap::<_, Record>::new(), 0);
        while estimated_bytes < byte_count
            && let Some(((day, entity, _), record)) = self.queues[usize::from(is_live)].pop_record()
        {
            estimated_bytes += entity.len() + 6 * record.0.len();
            (records.entry((day, entity)).or_default()).add_increments(record.0);
        }
        let mut writer = BatchWriter::default();
        for ((day, entity), record) in records {
            writer.put_record(Period { day, generation: 0 }, &entity, &record);
        }
        writer.output
    }

    /// Leaves the weakest live records of the busiest counter to its default, and such records that follow.
    /// Does nothing if that counter has few records, as when the link has only stalled.
    pub fn shed_live_records(&mut self) {
        let [_, live] = &mut self.queues;
        let counter = live.find_longest_counter();
        if (live.counters.get(counter)).is_some_and(|queue| queue.order.len() >= MIN_SHED_RECORDS) {
            live.drop_weakest_records(counter, &mut self.defaults);
        }
    }

    /// Lists all live records again, for a flood that may have ended. The defaults stay.
    pub fn resume_live_records(&mut self) {
        let [_, live] = &mut self.queues;
        (live.counters.iter_mut()).for_each(|queue| queue.dropped_peak = None);
    }

    /// Returns the bounds of the records that were dropped.
    pub fn get_defaults(&self) -> &PreviewDefaults {
        &self.defaults
    }
}

impl SummaryPlan {
    /// Returns the records of a gateway's `batch` that lie in the sorted `partitions`, or `None` if an
    /// owner with this plan would refuse one.
    pub fn select_records(&self, batch: &[u8], partitions: &[u16]) -> Option<Vec<u8>> {
        let (mut writer, mut record) = (BatchWriter::default(), Record::default());
        visit_records(batch, |Period { day, .. }, entity, body| {
            let partition = (hash_entity(entity) >> (u64::BITS - PARTITION_BITS)) as u16;
            if partitions.binary_search(&partition).is_ok() {
                is_valid_body(self, day, body).then(|| record.0.clear())?;
                visit_entries(body, |entry| record.0.push(entry))?;
                writer.put_record(Period { day, generation: 0 }, entity, &record);
            }
            Some(())
        })?;
        Some(writer.output)
    }
}
