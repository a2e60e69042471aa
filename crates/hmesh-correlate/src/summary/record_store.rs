//! An owner's records, in memory up to a limit and beyond that in an index on disk.
//!
//! The states of a record merge by maximum, so spilling moves them to the index without a lookup, and a
//! read merges what is in both places.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use smallvec::SmallVec;

use super::encoding::{Period, put_body, visit_entries};
use super::fleet_table::FeedId;
use super::plan::SummaryPlan;
use super::record::{DAY_MS, Entry, Record, Slice, get_day};
use crate::entity_map::{EntityMap, prefetch_entries};
use crate::prefetch::prefetch_slice;
use crate::{
    CompactBytes, Direction, EvidenceIndex, PARTITION_BITS, PostedEvent, Posting, Selection,
    Source, Term, TermId, hash_entity,
};

/// A partition has `2^SHARD_BITS` hash maps, so that growing or sweeping one takes about a millisecond.
const SHARD_BITS: u32 = 5;
/// An entry has at most 19 bytes, so these fit the value of a posting.
const ENTRIES_PER_POSTING: usize = 6;
/// An entry of an [`EntityMap`] and its buckets, at their average load.
const ENTITY_BYTES: usize = size_of::<(CompactBytes, EntityRecords)>() * 7 / 4;
/// Below this number, the postings of closed feeds are not worth a reload.
const MIN_RECLAIMED_POSTINGS: u64 = 1 << 22;

/// A set of levels of parts, with bit `level` for each.
pub(super) type PartLevels = u32;

/// Names a [`FeedRecord`] of an entity. The newest day comes first, which is the order of a handoff.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RecordId {
    day: Reverse<i32>,
    /// See [`Slice::get_part`].
    part: Slice,
    pub feed: FeedId,
    generation: u32,
}

impl RecordId {
    pub fn new(period: Period, part: Slice, feed: FeedId) -> Self {
        Self {
            day: Reverse(period.day),
            part,
            feed,
            generation: period.generation,
        }
    }

    pub fn get_part_level(&self) -> u8 {
        self.part.get_level() as u8
    }

    pub fn get_day(&self) -> i32 {
        self.day.0
    }
}

#[derive(Clone)]
pub(super) struct FeedRecord {
    pub id: RecordId,
    body: CompactBytes,
}

impl FeedRecord {
    #[inline]
    pub fn visit_entries(&self, visit: impl FnMut(Entry)) {
        visit_entries(&self.body, visit).expect("a body is checked before it is stored");
    }

    fn decode_into(&self, record: &mut Record) {
        self.visit_entries(|entry| record.0.push(entry));
    }
}

/// Sorted by id.
type EntityRecords = SmallVec<[FeedRecord; 1]>;
type Shard = EntityMap<EntityRecords>;

pub(super) fn get_shard(entity_hash: u64) -> u16 {
    (entity_hash >> (u64::BITS - PARTITION_BITS - SHARD_BITS)) as u16
}

fn measure_bytes(bytes: &CompactBytes) -> usize {
    usize::from(bytes.spilled()) * bytes.capacity()
}

fn measure_list(records: &EntityRecords) -> usize {
    usize::from(records.spilled()) * records.capacity() * size_of::<FeedRecord>()
}

fn measure_shard(shard: &Shard) -> usize {
    let measure_entity = |(entity, records): &(_, EntityRecords)| {
        let bodies = records.iter().map(|record| measure_bytes(&record.body));
        ENTITY_BYTES + measure_bytes(entity) + measure_list(records) + bodies.sum::<usize>()
    };
    shard.iter_entries().map(measure_entity).sum()
}

pub(super) fn iter_levels(levels: PartLevels) -> impl Iterator<Item = u32> {
    (0..PartLevels::BITS - levels.leading_zeros()).filter(move |level| levels >> level & 1 == 1)
}

/// Merges the state `body` into `records`. Returns the change of their heap memory.
fn merge_body(records: &mut EntityRecords, id: RecordId, body: &[u8]) -> isize {
    match records.binary_search_by_key(&id, |record| record.id) {
        Ok(index) => {
            let stored = &mut records[index];
            // Most entries take two bytes or more.
            let mut record = Record(SmallVec::with_capacity(
                (stored.body.len() + body.len()) / 2,
            ));
            stored.decode_into(&mut record);
            visit_entries(body, |entry| record.0.push(entry));
            record.normalize_entries();
            let mut merged = Vec::with_capacity(stored.body.len() + body.len());
            put_body(&record.0, &mut merged);
            let former = std::mem::replace(&mut stored.body, CompactBytes::from_slice(&merged));
            measure_bytes(&stored.body) as isize - measure_bytes(&former) as isize
        }
        Err(index) => {
            let (former_bytes, body) = (measure_list(records), CompactBytes::from_slice(body));
            if records.len() == records.capacity() {
                records.reserve_exact(records.len() / 4 + 1);
            }
            let added_bytes = measure_list(records) - former_bytes + measure_bytes(&body);
            records.insert(index, FeedRecord { id, body });
            added_bytes as isize
        }
    }
}

/// Visits the body of each part of the sorted `record`.
pub(super) fn visit_parts(mut record: Record, mut visit: impl FnMut(Slice, &[u8])) {
    let mut body = Vec::new();
    record.0.sort_by_key(|entry| entry.slice.get_part());
    for entries in
        (record.0).chunk_by(|left, right| left.slice.get_part() == right.slice.get_part())
    {
        body.clear();
        put_body(entries, &mut body);
        visit(entries[0].slice.get_part(), &body);
    }
}

/// Visits the records whose parts have one of `levels` and overlap `times`, which is not empty.
#[inline]
pub(super) fn visit_selected<'a>(
    records: &'a [FeedRecord],
    (times, levels): (&Range<i64>, PartLevels),
    mut visit: impl FnMut(&'a FeedRecord),
) {
    let (first_day, last_day) = (get_day(times.start), get_day(times.end - 1));
    let mut rest = &records[records.partition_point(|record| record.id.day.0 > last_day)..];
    while let Some(day) =
        (rest.first().map(|record| record.id.day.0)).filter(|day| *day >= first_day)
    {
        let of_day;
        (of_day, rest) = rest.split_at(rest.partition_point(|record| record.id.day.0 == day));
        let day_ms = i64::from(day) * DAY_MS;
        for level in iter_levels(levels) {
            let [first, last] = [times.start, times.end - 1]
                .map(|time_ms| Slice::from_time(time_ms.clamp(day_ms, day_ms + DAY_MS - 1), level));
            let selected = &of_day[of_day.partition_point(|record| record.id.part < first)..];
            (selected.iter().take_while(|record| record.id.part <= last)).for_each(&mut visit);
        }
    }
}

/// Merges the slices of the records of the days for which `is_merged` holds.
fn merge_slices(records: &mut EntityRecords, plan: &SummaryPlan, is_merged: impl Fn(i32) -> bool) {
    let mut whole_records = BTreeMap::<RecordId, Record>::new();
    records.retain(|record| {
        // A single inline body would free no memory.
        let is_kept = !is_merged(record.id.day.0)
            || record.id.part == Slice::WHOLE_DAY && !record.body.spilled();
        if !is_kept {
            let part = Slice::WHOLE_DAY;
            record.decode_into(
                whole_records
                    .entry(RecordId { part, ..record.id })
                    .or_default(),
            );
        }
        is_kept
    });
    for (id, mut record) in whole_records {
        // The merged cells add to those of a kept body.
        if let Ok(index) = records.binary_search_by_key(&id, |record| record.id) {
            records.remove(index).decode_into(&mut record);
        }
        record.0.sort_unstable();
        record.merge_slices(|index| plan.counters.get(index as usize));
        visit_parts(record, |part, body| {
            merge_body(records, RecordId { part, ..id }, body);
        });
    }
}

/// Which records a pass over the shards spills. Each includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SpillLevel {
    /// Only late events read these.
    OldDays,
    /// The entities of a flood of distinct keys.
    SingleRecords,
    All,
}

struct Spill {
    index: Box<dyn EvidenceIndex>,
    max_heap_bytes: usize,
    /// The days that have postings.
    days: BTreeSet<i32>,
    /// By day and feed.
    posting_counts: BTreeMap<(i32, FeedId), u64>,
    /// Set from when the limit is exceeded until a quarter of it is free.
    level: Option<SpillLevel>,
    /// The shard to spill next, and the number of shards that `level` has had.
    next_shard: u16,
    visited_count: usize,
}

impl Spill {
    fn insert_record(&mut self, entity: &[u8], stored: &FeedRecord) {
        let (RecordId { part, feed, .. }, day) = (stored.id, stored.id.day.0);
        let (mut record, mut body) = (Record::default(), Vec::new());
        stored.decode_into(&mut record);
        self.days.insert(day);
        for entries in record.0.chunks(ENTRIES_PER_POSTING) {
            body.clear();
            put_body(entries, &mut body);
            *self.posting_counts.entry((day, feed)).or_default() += 1;
            self.index.insert(&Posting {
                entity,
                entity_hash: hash_entity(entity),
                event: PostedEvent {
                    time_ms: part.get_times(day).start,
                    fingerprint: stored.id.generation,
                    source: Source {
                        sequence: feed.0.into(),
                        ..Source::default()
                    },
                    ..PostedEvent::default()
                },
                terms: &[Term {
                    id: TermId(part.get_level().into()),
                    value: CompactBytes::from_slice(&body),
                }],
            });
        }
    }

    /// Visits the postings in `hashes` whose parts have `level` and overlap `times`.
    fn visit_postings(
        &mut self,
        hashes: RangeInclusive<u64>,
        (times, level): (&Range<i64>, u32),
        visit: &mut dyn FnMut(&Posting<'_>),
    ) {
        const PAGE_SIZE: usize = 4096;
        let first_part = Slice::from_time(times.start, level).get_times(get_day(times.start));
        let mut selection = Selection::for_rules([], hashes, first_part.start..times.end);
        while !selection.is_empty() {
            let terms = [TermId(level.into())];
            (self.index).read_page(
                &terms,
                &mut selection,
                Direction::Descending,
                PAGE_SIZE,
                visit,
            );
        }
    }

    /// Merges the spilled records of `entity` whose parts have `level` and overlap `times` into `records`.
    fn load_records(
        &mut self,
        entity: &[u8],
        (times, level): (&Range<i64>, u32),
        records: &mut EntityRecords,
    ) {
        let hash = hash_entity(entity);
        let mut merge_posting = |posting: &Posting<'_>| {
            let event = posting.event;
            let id = RecordId {
                day: Reverse(get_day(event.time_ms)),
                part: Slice::from_time(event.time_ms, level),
                feed: FeedId(event.source.sequence as u32),
                generation: event.fingerprint,
            };
            for term in posting.terms.iter().filter(|_| posting.entity == entity) {
                merge_body(records, id, &term.value);
            }
        };
        self.visit_postings(hash..=hash, (times, level), &mut merge_posting);
    }
}

#[derive(Default)]
pub(super) struct RecordStore {
    partitions: BTreeSet<u16>,
    shards: BTreeMap<u16, Shard>,
    heap_bytes: usize,
    spill: Option<Spill>,
    /// The shard that the next sweep starts from.
    next_shard: u16,
}

impl RecordStore {
    /// Clears `index`, and uses it for the records beyond `max_heap_bytes`.
    pub fn set_spill(&mut self, mut index: Box<dyn EvidenceIndex>, max_heap_bytes: usize) {
        index.clear();
        self.spill = Some(Spill {
            index,
            max_heap_bytes,
            days: BTreeSet::new(),
            posting_counts: BTreeMap::new(),
            level: None,
            next_shard: 0,
            visited_count: 0,
        });
    }

    pub fn clear(&mut self) {
        if let Some(spill) = std::mem::take(self).spill {
            self.set_spill(spill.index, spill.max_heap_bytes);
        }
    }

    pub fn set_partitions(&mut self, partitions: &[u16]) {
        self.partitions = partitions.iter().copied().collect();
        let is_lost = |shard: &u16, _: &mut _| !self.partitions.contains(&(shard >> SHARD_BITS));
        for (_, shard) in self.shards.extract_if(.., is_lost) {
            self.heap_bytes -= measure_shard(&shard);
        }
    }

    /// Starts to load the lists of records of `entities`.
    pub fn prefetch_records(&self, entities: &[&[u8]]) {
        let find_shard = |entity| self.shards.get(&get_shard(hash_entity(entity)));
        let lookups = (entities.iter()).filter_map(|&entity| Some((find_shard(entity)?, entity)));
        for records in prefetch_entries(lookups) {
            prefetch_slice(records);
        }
    }

    /// Merges a checked `body`, unless `entity` is in another partition. Returns whether it has.
    #[inline]
    pub fn merge_record(&mut self, entity: &CompactBytes, id: RecordId, body: &[u8]) -> bool {
        let shard = get_shard(hash_entity(entity));
        if !self.partitions.contains(&(shard >> SHARD_BITS)) {
            return false;
        }
        let shard = self.shards.entry(shard).or_default();
        let hash = shard.compute_hash(entity);
        let index = shard.find_index(hash, entity).unwrap_or_else(|| {
            let entity = CompactBytes::from_slice(entity);
            self.heap_bytes += ENTITY_BYTES + measure_bytes(&entity);
            shard.push_entry(hash, entity, EntityRecords::new())
        });
        let records = &mut shard[index].1;
        self.heap_bytes = (self.heap_bytes).saturating_add_signed(merge_body(records, id, body));
        true
    }

    /// Returns records of `entity` that include those which [`visit_selected`] selects with `times` and `levels`.
    pub fn load_records(
        &mut self,
        entity: &[u8],
        (times, levels): (&Range<i64>, PartLevels),
    ) -> Cow<'_, [FeedRecord]> {
        let shard = self.shards.get(&get_shard(hash_entity(entity)));
        let resident =
            (shard.and_then(|shard| shard.find_value(entity))).map_or(&[][..], |list| &list[..]);
        let days = get_day(times.start)..=get_day(times.end - 1);
        let Some(spill) =
            (self.spill.as_mut()).filter(|spill| spill.days.range(days).next().is_some())
        else {
            return Cow::Borrowed(resident);
        };
        let mut records = EntityRecords::new();
        visit_selected(resident, (times, levels), |record| {
            records.push(record.clone())
        });
        for level in iter_levels(levels) {
            spill.load_records(entity, (times, level), &mut records);
        }
        Cow::Owned(records.into_vec())
    }

    /// Iterates over the shards that may have records.
    pub fn iter_shards(&self) -> impl Iterator<Item = u16> {
        let has_spilled = (self.spill.as_ref()).is_some_and(|spill| !spill.days.is_empty());
        (self.partitions.iter())
            .flat_map(|partition| partition << SHARD_BITS..(partition + 1) << SHARD_BITS)
            .filter(move |shard| has_spilled || self.shards.contains_key(shard))
    }

    /// Iterates over the entities of `partition`, with those of their records that are in memory.
    pub fn iter_entities(&self, partition: u16) -> impl Iterator<Item = (&[u8], &[FeedRecord])> {
        (self.shards.range(partition << SHARD_BITS..))
            .take_while(move |(shard, _)| *shard >> SHARD_BITS == partition)
            .flat_map(|(_, entities)| entities.iter_entries())
            .map(|(entity, records)| (&entity[..], &records[..]))
    }

    /// Returns the entities of `shard` that may have records whose parts have `level` and overlap `times`.
    pub fn list_entities(
        &mut self,
        shard: u16,
        (times, level): (&Range<i64>, u32),
    ) -> BTreeSet<CompactBytes> {
        const SHIFT: u32 = u64::BITS - PARTITION_BITS - SHARD_BITS;
        let resident = self
            .shards
            .get(&shard)
            .into_iter()
            .flat_map(Shard::iter_entries);
        let mut entities = BTreeSet::from_iter(resident.map(|(entity, _)| entity.clone()));
        if let Some(spill) = &mut self.spill
            && self.partitions.contains(&(shard >> SHARD_BITS))
        {
            let first_hash = u64::from(shard) << SHIFT;
            let hashes = first_hash..=first_hash + ((1 << SHIFT) - 1);
            spill.visit_postings(hashes, (times, level), &mut |posting| {
                entities.insert(CompactBytes::from_slice(posting.entity));
            });
        }
        entities
    }

    /// Calls `update` with the records of each entity of the first shard from `first` on, and frees what
    /// it removes. Returns the shard.
    fn update_shard(
        (shards, heap_bytes): (&mut BTreeMap<u16, Shard>, &mut usize),
        first: u16,
        mut update: impl FnMut(&[u8], &mut EntityRecords),
    ) -> Option<u16> {
        let (&number, shard) = shards.range_mut(first..).next()?;
        *heap_bytes -= measure_shard(shard);
        shard.retain_entries(|entity, records| {
            let former_count = records.len();
            update(entity, records);
            if records.len() < former_count {
                records.shrink_to_fit();
            }
            !records.is_empty()
        });
        *heap_bytes += measure_shard(shard);
        if shard.count_entries() == 0 {
            shards.remove(&number);
        }
        Some(number)
    }

    /// If memory is short, visits about `entity_count` entities and spills records. Live events read no day before
    /// `first_live_day`.
    pub fn spill_records(&mut self, entity_count: usize, first_live_day: i32) {
        let Some(spill) = &mut self.spill else { return };
        let mut visited_count = 0;
        while visited_count < entity_count {
            if self.heap_bytes > spill.max_heap_bytes && spill.level.is_none() {
                (spill.level, spill.visited_count) = (Some(SpillLevel::OldDays), 0);
            }
            spill
                .level
                .take_if(|_| self.heap_bytes <= spill.max_heap_bytes / 4 * 3);
            let Some(level) = spill.level else { return };
            let table = (&mut self.shards, &mut self.heap_bytes);
            let shard = Self::update_shard(table, spill.next_shard, |entity, records| {
                visited_count += 1;
                let is_single = level == SpillLevel::SingleRecords && records.len() == 1;
                records.retain(|record| {
                    let is_spilled =
                        is_single || level == SpillLevel::All || record.id.day.0 < first_live_day;
                    is_spilled
                        .then(|| spill.insert_record(entity, record))
                        .is_none()
                });
            });
            spill.next_shard = shard.map_or(0, |shard| shard + 1);
            spill.visited_count +=
                usize::from(shard.is_some_and(|id| self.shards.contains_key(&id)));
            if spill.visited_count >= self.shards.len() {
                spill.visited_count = 0;
                spill.level = Some(match level {
                    SpillLevel::OldDays => SpillLevel::SingleRecords,
                    _ => SpillLevel::All,
                });
            }
        }
    }

    /// See [`super::FleetTable::sweep_shard`].
    pub fn sweep_shard(
        &mut self,
        plan: &SummaryPlan,
        open_feeds: &BTreeSet<FeedId>,
        days: Range<i32>,
    ) -> bool {
        // The peak of some cells of a day can be below their share of the peak of all.
        let is_merged = |day| {
            day < days.end && (self.spill.as_ref()).is_none_or(|spill| !spill.days.contains(&day))
        };
        let has_fine_cells = (plan.counters.iter()).any(|item| item.level > item.coarse_level);
        let table = (&mut self.shards, &mut self.heap_bytes);
        let shard = Self::update_shard(table, self.next_shard, |_, records| {
            records.retain(|FeedRecord { id, .. }| {
                id.day.0 >= days.start && open_feeds.contains(&id.feed)
            });
            if has_fine_cells {
                merge_slices(records, plan, is_merged);
            }
        });
        self.next_shard = shard.map_or(0, |shard| shard + 1);
        if let Some(spill) = self.spill.as_mut().filter(|_| shard.is_none()) {
            spill.index.expire(i64::from(days.start) * DAY_MS);
            spill.days.retain(|day| *day >= days.start);
            spill
                .posting_counts
                .retain(|(day, _), _| *day >= days.start);
        }
        shard.is_some()
    }

    /// Does one slice of the index's deferred work. Returns whether there was any.
    pub fn run_index_work(&mut self) -> bool {
        let index = self.spill.as_mut().map(|spill| &mut spill.index);
        (index.filter(|index| index.has_work()))
            .map(|index| index.run_work())
            .is_some()
    }

    /// See [`super::FleetTable::needs_reload`].
    pub fn needs_reload(&self, open_feeds: &BTreeSet<FeedId>) -> bool {
        self.spill.as_ref().is_some_and(|spill| {
            let mut counts = [0, 0];
            for ((_, feed), count) in &spill.posting_counts {
                counts[usize::from(open_feeds.contains(feed))] += count;
            }
            spill.index.is_damaged() || counts[0] > counts[1].max(MIN_RECLAIMED_POSTINGS)
        })
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.heap_bytes
    }

    /// Returns the number of records in memory. It reads all entities.
    pub fn count_records(&self) -> usize {
        let lists = self.shards.values().flat_map(Shard::iter_entries);
        lists.map(|(_, records)| records.len()).sum()
    }
}
