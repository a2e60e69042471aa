//! An owner's summaries of all sites, and the candidates in them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::bound::{Bound, Item, compute_share};
use super::encoding::{put_body, visit_entries, visit_records};
use super::plan::{StageBound, SummaryPlan};
use super::record::{Content, Entry, Record, get_day};
use crate::{CompactBytes, Episode, Key, PARTITION_BITS, hash_entity};

/// A partition has `2^SHARD_BITS` hash maps, so that growing or sweeping one takes about a millisecond.
const SHARD_BITS: u32 = 5;

/// Names what one holder has sent on one subscription. Records of one feed are states of the same
/// counters, and merge by maximum. Those of different feeds may count disjoint events, and are added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedId(u32);

/// An episode that the summaries do not rule out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SummaryCandidate {
    /// The key and the window.
    pub episode: Episode,
    /// The feeds that may have its evidence. It is returned again when another starts to.
    pub feeds: Vec<FeedId>,
}

struct FeedRecord {
    day: i32,
    feed: FeedId,
    body: CompactBytes,
}

/// The newest day first, which is the order of a handoff, and then by feed.
type EntityRecords = SmallVec<[FeedRecord; 1]>;

/// The cells of an entity that have changed since its last evaluation.
struct PendingChange {
    times: Range<i64>,
    /// Has bit `index % 64` of each counter.
    counter_mask: u64,
    is_live: bool,
}

/// The summaries of an owner's partitions. After [`merge_batch`](Self::merge_batch), call
/// [`evaluate_entity`](Self::evaluate_entity) until it returns false.
pub struct FleetTable {
    plan: Arc<SummaryPlan>,
    partitions: BTreeSet<u16>,
    shards: BTreeMap<u16, FxHashMap<CompactBytes, EntityRecords>>,
    open_feeds: BTreeSet<FeedId>,
    next_feed: u32,
    changes: FxHashMap<CompactBytes, PendingChange>,
    /// The keys of `changes`, by [`PendingChange::is_live`]. Some may have been evaluated.
    queues: [VecDeque<CompactBytes>; 2],
    /// The shard that the next sweep starts from.
    next_shard: u16,
    /// A buffer of the evaluation.
    items: Vec<Item>,
}

fn get_shard(entity: &[u8]) -> u16 {
    (hash_entity(entity) >> (u64::BITS - PARTITION_BITS - SHARD_BITS)) as u16
}

fn get_counter_bit(counter: usize) -> u64 {
    1 << (counter % u64::BITS as usize)
}

impl FeedRecord {
    fn visit_entries(&self, visit: impl FnMut(Entry)) {
        visit_entries(&self.body, visit).expect("a body is checked before it is stored");
    }

    fn update_body(&mut self, update: impl FnOnce(&mut Record)) {
        let (mut record, mut body) = (Record::default(), Vec::new());
        self.visit_entries(|entry| record.0.push(entry));
        update(&mut record);
        put_body(&record, &mut body);
        self.body = CompactBytes::from_slice(&body);
    }
}

/// Returns the records of the days that overlap `times`.
fn select_records<'a>(records: &'a [FeedRecord], times: &Range<i64>) -> &'a [FeedRecord] {
    let (first_day, last_day) = (get_day(times.start), get_day(times.end - 1));
    let records = &records[records.partition_point(|record| record.day > last_day)..];
    &records[..records.partition_point(|record| record.day >= first_day)]
}

fn build_item(day: i32, entry: Entry) -> Item {
    let times = entry.slice.get_times(day);
    Item {
        counter: entry.counter as usize,
        start_ms: times.start,
        end_ms: times.end,
        content: entry.content,
    }
}

/// Returns the change that a record of `day` with `body` makes, unless that is malformed.
fn check_body(plan: &SummaryPlan, day: i32, body: &[u8], is_live: bool) -> Option<PendingChange> {
    let (mut start_ms, mut end_ms, mut counter_mask) = (i64::MAX, i64::MIN, 0);
    let (mut previous, mut is_valid) = (None::<Entry>, !body.is_empty());
    visit_entries(body, |entry| {
        let (item, level) = (build_item(day, entry), entry.slice.get_level());
        (start_ms, end_ms) = (start_ms.min(item.start_ms), end_ms.max(item.end_ms));
        counter_mask |= get_counter_bit(item.counter);
        is_valid &= (plan.counters.get(item.counter))
            .is_some_and(|counter| level == counter.level || level == counter.coarse_level)
            && previous.replace(entry).is_none_or(|previous| {
                previous < entry
                    && (previous.get_cell() != entry.get_cell()
                        || entry.content.get_value().is_some())
            });
    })?;
    is_valid.then_some(PendingChange {
        times: start_ms..end_ms,
        counter_mask,
        is_live,
    })
}

impl FleetTable {
    /// Creates a table without partitions.
    pub fn new(plan: Arc<SummaryPlan>) -> Self {
        Self {
            plan,
            partitions: BTreeSet::new(),
            shards: BTreeMap::new(),
            open_feeds: BTreeSet::new(),
            next_feed: 0,
            changes: FxHashMap::default(),
            queues: Default::default(),
            next_shard: 0,
            items: Vec::new(),
        }
    }

    /// Drops the records of all other partitions, and ignores them from now on.
    pub fn set_partitions(&mut self, partitions: &[u16]) {
        self.partitions = partitions.iter().copied().collect();
        (self.shards).retain(|shard, _| self.partitions.contains(&(shard >> SHARD_BITS)));
    }

    /// Starts a feed, whose records are added to those of all others.
    pub fn open_feed(&mut self) -> FeedId {
        let feed = FeedId(self.next_feed);
        self.next_feed = self.next_feed.wrapping_add(1);
        self.open_feeds.insert(feed);
        feed
    }

    /// Stops counting the records of `feed`. A sweep frees them.
    pub fn close_feed(&mut self, feed: FeedId) {
        self.open_feeds.remove(&feed);
    }

    /// Merges the records of `batch`. Batches of one feed may come in any order, and repeatedly. Those
    /// with `is_live` are evaluated first. Returns the number of records, or `None` at a malformed one.
    pub fn merge_batch(&mut self, feed: FeedId, batch: &[u8], is_live: bool) -> Option<usize> {
        let mut record_count = 0;
        visit_records(batch, |day, entity, body| {
            let change = check_body(&self.plan, day, body, is_live)?;
            let shard = get_shard(entity);
            record_count += 1;
            if !self.partitions.contains(&(shard >> SHARD_BITS)) {
                return Some(());
            }
            let entity = CompactBytes::from_slice(entity);
            let shard = self.shards.entry(shard).or_default();
            let records = shard.entry(entity.clone()).or_default();
            let get_order = |record: &FeedRecord| (Reverse(record.day), record.feed);
            match records.binary_search_by_key(&(Reverse(day), feed), get_order) {
                Ok(index) => records[index].update_body(|record| {
                    visit_entries(body, |entry| record.0.push(entry));
                    record.normalize_entries();
                }),
                Err(index) => {
                    if records.len() == records.capacity() {
                        records.reserve_exact(records.len() / 4 + 1);
                    }
                    let body = CompactBytes::from_slice(body);
                    records.insert(index, FeedRecord { day, feed, body });
                }
            }
            self.queue_change(entity, change);
            Some(())
        })?;
        Some(record_count)
    }

    fn queue_change(&mut self, entity: CompactBytes, change: PendingChange) {
        let queue = &mut self.queues[usize::from(change.is_live)];
        let Some(pending) = self.changes.get_mut(&entity) else {
            queue.push_back(entity.clone());
            self.changes.insert(entity, change);
            return;
        };
        let times = &mut pending.times;
        *times = times.start.min(change.times.start)..times.end.max(change.times.end);
        pending.counter_mask |= change.counter_mask;
        if change.is_live && !std::mem::replace(&mut pending.is_live, true) {
            queue.push_back(entity);
        }
    }

    /// Appends the candidates that the changes of one entity affect, and returns whether there was
    /// an entity. With `is_live`, it takes only those of live batches. A window from `early_from_ms`
    /// on is also a candidate if its key is one event short.
    pub fn evaluate_entity(
        &mut self,
        is_live: bool,
        early_from_ms: i64,
        candidates: &mut Vec<SummaryCandidate>,
    ) -> bool {
        let [backlog, live] = &mut self.queues;
        let Some(entity) = (live.pop_front()).or_else(|| backlog.pop_front_if(|_| !is_live)) else {
            if backlog.is_empty() {
                backlog.shrink_to(64);
                self.changes.shrink_to(64);
            }
            return false;
        };
        if let Some(change) = self.changes.remove(&entity) {
            let mut items = std::mem::take(&mut self.items);
            self.find_candidates(&entity, &change, early_from_ms, &mut items, candidates);
            self.items = items;
        }
        true
    }

    fn find_candidates(
        &self,
        entity: &CompactBytes,
        change: &PendingChange,
        early_from_ms: i64,
        items: &mut Vec<Item>,
        candidates: &mut Vec<SummaryCandidate>,
    ) -> Option<()> {
        let (plan, rules) = (&*self.plan, self.plan.rules.rules());
        let records = self.shards.get(&get_shard(entity))?.get(entity)?;
        let mut rule_indexes = SmallVec::<[usize; 16]>::new();
        let mut mask = change.counter_mask;
        while mask != 0 {
            let counters = plan.counters[mask.trailing_zeros() as usize..].iter();
            rule_indexes.extend(
                (counters.step_by(u64::BITS as usize))
                    .flat_map(|counter| &counter.rules)
                    .copied(),
            );
            mask &= mask - 1;
        }
        rule_indexes.sort_unstable();
        rule_indexes.dedup();
        let horizon_ms = (rule_indexes.iter().map(|index| rules[*index].horizon_ms())).max()?;
        let times = change.times.start - horizon_ms..change.times.end + horizon_ms;
        let mut totals = SmallVec::<[_; 128]>::from_elem(None, plan.counters.len());
        self.visit_open_entries(records, &times, |_, entry| {
            *totals[entry.counter as usize].get_or_insert(0.0) +=
                entry.content.get_amount().unwrap_or(1.0);
        });
        for index in rule_indexes {
            let (rule, stages) = (&rules[index], &plan.stages[index]);
            let times = change.times.start..change.times.end + rule.horizon_ms() - 1;
            if compute_share(stages, 0, &totals, times.end > early_from_ms) < 1.0 {
                continue;
            }
            let evidence_times = times.start - rule.horizon_ms()..times.end;
            self.collect_items(records, &stages[0], &evidence_times, items);
            let bound = Bound {
                stages,
                items,
                early_from_ms,
            };
            let timespan_ms = rule.timespan_ms();
            let mut windows =
                Vec::from_iter((bound.find_periods(0, &times).iter()).flat_map(|period| {
                    period.start.div_euclid(timespan_ms)..=(period.end - 1).div_euclid(timespan_ms)
                }));
            windows.dedup();
            for window in windows {
                let key = Key {
                    rule: rule.id(),
                    entity: entity.clone(),
                };
                let episode = rule.get_episode(&key, window * timespan_ms);
                let times = rule.get_evidence_times(&episode);
                let feeds = self.list_stage_feeds(records, &stages[0], &times);
                candidates.push(SummaryCandidate { episode, feeds });
            }
        }
        Some(())
    }

    pub(super) fn get_plan(&self) -> &SummaryPlan {
        &self.plan
    }

    /// Returns the feeds that may have facts of `key` in `times`, sorted.
    pub fn list_feeds(&self, key: &Key, times: &Range<i64>) -> Vec<FeedId> {
        let index = (self.plan.rules.rules().iter()).position(|rule| rule.id() == key.rule);
        let shard = self.shards.get(&get_shard(&key.entity));
        match index.zip(shard.and_then(|shard| shard.get(&key.entity))) {
            Some((index, records)) if !times.is_empty() => {
                self.list_stage_feeds(records, &self.plan.stages[index][0], times)
            }
            _ => Vec::new(),
        }
    }

    fn list_stage_feeds(
        &self,
        records: &[FeedRecord],
        stage: &StageBound,
        times: &Range<i64>,
    ) -> Vec<FeedId> {
        let mut feeds = Vec::new();
        self.visit_items(records, stage, times, |feed, _| {
            feeds.extend((feeds.last() != Some(&feed)).then_some(feed));
        });
        feeds.sort_unstable();
        feeds.dedup();
        feeds
    }

    /// Visits the entities of `partition` that several feeds have in the days of `times`, with their
    /// items in `times`. Returns the number of entities that it has tested.
    pub(super) fn visit_shared_entities(
        &self,
        partition: u16,
        times: &Range<i64>,
        mut visit: impl FnMut(&[u8], &[(Item, FeedId)]),
    ) -> usize {
        let (mut items, mut entity_count) = (Vec::new(), 0);
        let shards = self.shards.range(partition << SHARD_BITS..);
        let shards = shards.take_while(|(shard, _)| *shard >> SHARD_BITS == partition);
        for (entity, records) in shards.flat_map(|(_, entities)| entities) {
            let records = select_records(records, times);
            entity_count += 1;
            if records.iter().any(|record| record.feed != records[0].feed) {
                items.clear();
                self.visit_open_entries(records, times, |record, entry| {
                    let item = build_item(record.day, entry);
                    items.extend(item.overlaps(times).then_some((item, record.feed)));
                });
                visit(entity, &items);
            }
        }
        entity_count
    }

    /// Visits the entries that the open feeds have for the days that overlap `times`.
    fn visit_open_entries(
        &self,
        records: &[FeedRecord],
        times: &Range<i64>,
        mut visit: impl FnMut(&FeedRecord, Entry),
    ) {
        for record in select_records(records, times) {
            if self.open_feeds.contains(&record.feed) {
                record.visit_entries(|entry| visit(record, entry));
            }
        }
    }

    /// Visits the items that the open feeds have for `stage` in `times`.
    fn visit_items(
        &self,
        records: &[FeedRecord],
        stage: &StageBound,
        times: &Range<i64>,
        mut visit: impl FnMut(FeedId, Item),
    ) {
        self.visit_open_entries(records, times, |record, entry| {
            if stage
                .counters
                .binary_search(&(entry.counter as usize))
                .is_ok()
                && let item = build_item(record.day, entry)
                && item.overlaps(times)
            {
                visit(record.feed, item);
            }
        });
    }

    /// Replaces `items` with the sum of all feeds' items for `stage` in `times`.
    fn collect_items(
        &self,
        records: &[FeedRecord],
        stage: &StageBound,
        times: &Range<i64>,
        items: &mut Vec<Item>,
    ) {
        items.clear();
        self.visit_items(records, stage, times, |_, item| items.push(item));
        items.sort_unstable();
        items.dedup_by(|item, kept| {
            let is_same_cell = Item {
                content: kept.content,
                ..*item
            } == *kept;
            match (kept.content.get_amount(), item.content.get_amount()) {
                (Some(sum), Some(amount)) if is_same_cell => {
                    kept.content = Content::from_amount(sum + amount);
                    true
                }
                _ => item == kept,
            }
        });
    }

    /// Frees the records of closed feeds and of the days before `days` in one shard, and merges the
    /// slices of those in `days`. Returns false at the end of a pass over all shards.
    pub fn sweep_shard(&mut self, days: Range<i32>) -> bool {
        let Some((&shard, entities)) = self.shards.range_mut(self.next_shard..).next() else {
            self.next_shard = 0;
            return false;
        };
        self.next_shard = shard + 1;
        let get_counter = |index: u32| self.plan.counters.get(index as usize);
        entities.retain(|_, records| {
            records.retain(|record| {
                record.day >= days.start && self.open_feeds.contains(&record.feed)
            });
            records.shrink_to_fit();
            // An inline body would free no memory.
            for record in
                (records.iter_mut()).filter(|record| record.day < days.end && record.body.spilled())
            {
                record.update_body(|record| record.merge_slices(get_counter));
            }
            !records.is_empty()
        });
        entities.shrink_to_fit();
        true
    }

    /// Returns the number of records, and an estimate of their heap memory. It reads them all.
    pub fn measure_usage(&self) -> (usize, usize) {
        let get_heap_bytes = |bytes: &CompactBytes| usize::from(bytes.spilled()) * bytes.capacity();
        let (mut record_count, mut byte_count) = (0, 0);
        for entities in self.shards.values() {
            byte_count +=
                entities.capacity() * 8 / 7 * (size_of::<(CompactBytes, EntityRecords)>() + 1);
            for (entity, records) in entities {
                record_count += records.len();
                byte_count += get_heap_bytes(entity)
                    + usize::from(records.spilled()) * records.capacity() * size_of::<FeedRecord>()
                    + (records.iter().map(|record| get_heap_bytes(&record.body))).sum::<usize>();
            }
        }
        (record_count, byte_count)
    }
}
