//! An owner's summaries of all sites, and the candidates in them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::bound::{Bound, Item, compute_share};
use super::encoding::{Period, visit_entries, visit_records};
use super::open_previews::{OpenPreviews, add_default_items};
use super::plan::{StageBound, SummaryPlan};
use super::record::{Content, Entry, Record, Slice, get_day};
use super::record_store::{
    FeedRecord, PartLevels, RecordId, RecordStore, get_shard, iter_levels, visit_parts,
    visit_selected,
};
use super::totals_cache::{Totals, TotalsCache, add_to_totals};
use crate::entity_map::LOOKUPS_PER_PREFETCH;
use crate::{CompactBytes, Episode, EvidenceIndex, Key, hash_entity};

/// A queued change takes about 100 bytes, so with this much of the memory limit for each they add a tenth.
const HEAP_BYTES_PER_CHANGE: usize = 1024;
/// Cached totals take about 250 bytes, which adds an eighth.
const HEAP_BYTES_PER_CACHED_ENTITY: usize = 2048;
const MIN_CACHED_ENTITIES: usize = 16;
/// The levels of a rule whose parts are whole days. Only such a rule reads more records as the fleet ages.
const DAILY_LEVELS: PartLevels = 1;
/// While memory is short, each merged record pays for the visits of this many entities.
const VISITS_PER_RECORD: usize = 32;

/// Names what one holder has sent on one subscription. Records of one feed and generation are states of
/// the same counters, and merge by maximum. Others may count disjoint events, and are added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedId(pub(super) u32);

/// What a candidate's bound needs to meet its condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CandidateBasis {
    /// The records suffice.
    Records,
    /// The records and one more event.
    NextEvent,
    /// The default of a preview too.
    Default,
}

/// An episode that the summaries do not rule out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SummaryCandidate {
    /// The key and the window.
    pub episode: Episode,
    /// The feeds that may have its evidence. It is returned again when another starts to.
    pub feeds: Vec<FeedId>,
    /// Those of `feeds` whose previews have a default for it.
    pub default_feeds: Vec<FeedId>,
    /// It is returned again when it needs less.
    pub basis: CandidateBasis,
}

/// An entity, and the level of some of its parts. A change of a daily counter then causes no evaluation
/// of a rule of seconds over the whole day.
type ChangeKey = (CompactBytes, u8);

/// The levels of the parts of a rule, and its index.
type SelectedRule = (PartLevels, usize);

/// The cells of a [`ChangeKey`] that have changed since its last evaluation.
#[derive(Clone)]
struct PendingChange {
    times: Range<i64>,
    /// Has bit `index % 64` of each counter.
    counter_mask: u64,
    is_live: bool,
}

impl PendingChange {
    fn include_change(&mut self, other: &Self) {
        self.times = self.times.start.min(other.times.start)..self.times.end.max(other.times.end);
        self.counter_mask |= other.counter_mask;
    }
}

/// The summaries of an owner's partitions. After [`merge_batch`](Self::merge_batch), call
/// [`evaluate_entity`](Self::evaluate_entity) and [`requeue_shard`](Self::requeue_shard) until both
/// have nothing left.
pub struct FleetTable {
    pub(super) plan: Arc<SummaryPlan>,
    pub(super) store: RecordStore,
    pub(super) open_feeds: BTreeSet<FeedId>,
    next_feed: u32,
    pub(super) previews: OpenPreviews,
    changes: FxHashMap<ChangeKey, PendingChange>,
    /// The keys of `changes`, by [`PendingChange::is_live`]. Some may have been evaluated.
    queues: [VecDeque<ChangeKey>; 2],
    /// With this many changes of the backlog queued, further ones are deferred.
    max_queued_changes: usize,
    /// For a shard and a level of parts, the union of the deferred changes of its entities.
    deferred_changes: BTreeMap<(u16, u8), PendingChange>,
    last_requeued: (u16, u8),
    /// Live events read no earlier day.
    first_live_day: i32,
    totals_cache: TotalsCache,
    /// The number of times that an evaluation has read the records of an entity.
    read_count: u64,
    /// Buffers of the evaluation.
    items: Vec<Item>,
    totals: Vec<Option<f64>>,
}

fn get_counter_bit(counter: usize) -> u64 {
    1 << (counter % u64::BITS as usize)
}

pub(super) fn build_item(day: i32, entry: Entry) -> Item {
    let times = entry.slice.get_times(day);
    Item {
        counter: entry.counter as usize,
        start_ms: times.start,
        end_ms: times.end,
        content: entry.content,
    }
}

/// Returns the change that a record of `day` with `body` makes, and its part if it has only one. Returns
/// `None` if `body` is malformed.
fn check_body(
    plan: &SummaryPlan,
    (day, body): (i32, &[u8]),
    is_live: bool,
) -> Option<(PendingChange, Option<Slice>)> {
    let (mut start_ms, mut end_ms, mut counter_mask) = (i64::MAX, i64::MIN, 0);
    let (mut previous, mut is_valid, mut has_one_part) = (None::<Entry>, true, true);
    visit_entries(body, |entry| {
        let (item, level) = (build_item(day, entry), entry.slice.get_level());
        (start_ms, end_ms) = (start_ms.min(item.start_ms), end_ms.max(item.end_ms));
        counter_mask |= get_counter_bit(item.counter);
        is_valid &= (plan.counters.get(item.counter))
            .is_some_and(|counter| level == counter.level || level == counter.coarse_level);
        if let Some(previous) = previous.replace(entry) {
            is_valid &= previous < entry
                && (previous.get_cell() != entry.get_cell() || entry.content.get_value().is_some());
            has_one_part &= previous.slice.get_part() == entry.slice.get_part();
        }
    })?;
    let change = PendingChange {
        times: start_ms..end_ms,
        counter_mask,
        is_live,
    };
    let part = previous.filter(|_| is_valid)?.slice.get_part();
    Some((change, has_one_part.then_some(part)))
}

/// Whether an owner with `plan` accepts `body`.
pub(super) fn is_valid_body(plan: &SummaryPlan, day: i32, body: &[u8]) -> bool {
    check_body(plan, (day, body), false).is_some()
}

/// Whether an entity with `totals` may meet the condition of a rule, together with the `defaults` of previews.
fn may_hold(stages: &[StageBound], totals: &Totals, defaults: &[Item], looks_ahead: bool) -> bool {
    let mut totals = Cow::Borrowed(totals);
    for item in defaults {
        *totals.to_mut()[item.counter].get_or_insert(0.0) +=
            item.content.get_amount().unwrap_or(0.0);
    }
    compute_share(stages, 0, &totals, looks_ahead) >= 1.0
}

/// The records of one entity.
pub(super) struct EntityView<'a> {
    pub records: &'a [FeedRecord],
    pub open_feeds: &'a BTreeSet<FeedId>,
}

impl EntityView<'_> {
    /// Visits the entries that the open feeds have in the parts of `levels` that overlap `times`.
    #[inline]
    pub fn visit_entries(
        &self,
        selection: (&Range<i64>, PartLevels),
        mut visit: impl FnMut(RecordId, Entry),
    ) {
        visit_selected(self.records, selection, |record| {
            if self.open_feeds.contains(&record.id.feed) {
                record.visit_entries(|entry| visit(record.id, entry));
            }
        });
    }

    /// Visits the items that the open feeds have for `stage` in `times`.
    fn visit_items(
        &self,
        stage: &StageBound,
        times: &Range<i64>,
        mut visit: impl FnMut(FeedId, Item),
    ) {
        self.visit_entries((times, stage.part_levels), |id, entry| {
            if (stage.counters.binary_search(&(entry.counter as usize))).is_ok()
                && let item = build_item(id.get_day(), entry)
                && item.overlaps(times)
            {
                visit(id.feed, item);
            }
        });
    }

    fn list_feeds(
        &self,
        previews: &OpenPreviews,
        stage: &StageBound,
        times: &Range<i64>,
    ) -> Vec<FeedId> {
        let mut feeds = Vec::new();
        self.visit_items(stage, times, |feed, _| {
            feeds.extend((feeds.last() != Some(&feed)).then_some(feed));
        });
        (feeds.iter_mut()).for_each(|feed| *feed = previews.find_carrier(*feed));
        feeds.extend(previews.iter_items(stage, times).map(|(feed, _)| feed));
        feeds.sort_unstable();
        feeds.dedup();
        feeds
    }

    /// Replaces `items` with the sum of all feeds' items for `stage` in `times`.
    fn collect_items(&self, stage: &StageBound, times: &Range<i64>, items: &mut Vec<Item>) {
        items.clear();
        self.visit_items(stage, times, |_, item| items.push(item));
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
}

impl FleetTable {
    /// Creates a table without partitions, which keeps all records in memory.
    pub fn new(plan: Arc<SummaryPlan>) -> Self {
        Self {
            totals: vec![None; plan.counters.len()],
            plan,
            store: RecordStore::default(),
            open_feeds: BTreeSet::new(),
            next_feed: 0,
            previews: OpenPreviews::default(),
            changes: FxHashMap::default(),
            queues: Default::default(),
            max_queued_changes: usize::MAX,
            deferred_changes: BTreeMap::new(),
            last_requeued: (0, 0),
            first_live_day: i32::MIN,
            totals_cache: TotalsCache::new(usize::MAX),
            read_count: 0,
            items: Vec::new(),
        }
    }

    /// Clears `index`, and moves records to it whenever they take more than `max_heap_bytes`.
    pub fn set_spill(&mut self, index: Box<dyn EvidenceIndex>, max_heap_bytes: usize) {
        self.store.set_spill(index, max_heap_bytes);
        self.max_queued_changes = max_heap_bytes / HEAP_BYTES_PER_CHANGE;
        self.totals_cache.max_entity_count =
            (max_heap_bytes / HEAP_BYTES_PER_CACHED_ENTITY).max(MIN_CACHED_ENTITIES);
    }

    /// Drops all partitions, feeds and records, and replaces the plan.
    pub fn reset(&mut self, plan: Arc<SummaryPlan>) {
        let former = std::mem::replace(self, Self::new(plan));
        (self.store, self.max_queued_changes) = (former.store, former.max_queued_changes);
        self.totals_cache.max_entity_count = former.totals_cache.max_entity_count;
        self.store.clear();
    }

    /// Whether the caller must [`reset`](Self::reset) the table and load it again: spilled records have
    /// been lost, or most of them belong to closed feeds.
    pub fn needs_reload(&self) -> bool {
        self.store.needs_reload(&self.open_feeds)
    }

    /// Sets the time of live events. The days that those cannot read are spilled first.
    pub fn set_time(&mut self, unix_ms: i64) {
        let horizons_ms = self.plan.rules.rules().iter().map(|rule| rule.horizon_ms());
        self.first_live_day = get_day(unix_ms - horizons_ms.max().unwrap_or(0)).saturating_sub(1);
    }

    /// Drops the records of all other partitions, and ignores them from now on.
    pub fn set_partitions(&mut self, partitions: &[u16]) {
        self.store.set_partitions(partitions);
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
        for id in self.previews.list_previews(feed) {
            self.end_preview(id);
        }
    }

    /// Merges the records of `batch`. Batches of one feed may come in any order, and repeatedly. Those
    /// with `is_live` are evaluated first. Returns the number of records, or `None` at a malformed one.
    pub fn merge_batch(&mut self, feed: FeedId, batch: &[u8], is_live: bool) -> Option<usize> {
        self.insert_batch(feed, batch, is_live, None)
    }

    /// With `first_generation`, each record gets the next generation, and so is added to all others.
    pub(super) fn insert_batch(
        &mut self,
        feed: FeedId,
        batch: &[u8],
        is_live: bool,
        first_generation: Option<u32>,
    ) -> Option<usize> {
        let mut records = Vec::new();
        visit_records(batch, |mut period, entity, body| {
            if let Some(first) = first_generation {
                period.generation = first.wrapping_add(records.len() as u32);
            }
            records.push((period, entity, body));
            Some(())
        })?;
        for records in records.chunks(LOOKUPS_PER_PREFETCH) {
            let entities = records.iter().map(|(_, entity, _)| *entity);
            let entities = SmallVec::<[_; LOOKUPS_PER_PREFETCH]>::from_iter(entities);
            self.store.prefetch_records(&entities);
            self.totals_cache.prefetch_totals(&entities);
            for record in records {
                self.insert_record(feed, *record, is_live)?;
            }
        }
        self.store
            .spill_records(records.len() * VISITS_PER_RECORD, self.first_live_day);
        Some(records.len())
    }

    /// Returns `None` if `body` is malformed.
    fn insert_record(
        &mut self,
        feed: FeedId,
        (period, entity, body): (Period, &[u8], &[u8]),
        is_live: bool,
    ) -> Option<()> {
        let (change, part) = check_body(&self.plan, (period.day, body), is_live)?;
        if let Some(part) = part {
            self.merge_part(entity, RecordId::new(period, part, feed), body, change);
            return Some(());
        }
        let mut record = Record::default();
        visit_entries(body, |entry| record.0.push(entry));
        visit_parts(record, |part, body| {
            let (change, _) = check_body(&self.plan, (period.day, body), is_live)
                .expect("a part of a valid body is valid");
            self.merge_part(entity, RecordId::new(period, part, feed), body, change);
        });
        Some(())
    }

    #[inline]
    fn merge_part(&mut self, entity: &[u8], id: RecordId, body: &[u8], change: PendingChange) {
        let entity = CompactBytes::from_slice(entity);
        if !self.store.merge_record(&entity, id, body) {
            return;
        }
        if id.get_part_level() == 0 {
            self.totals_cache.add_body(&entity, id.get_day(), body);
        }
        let key = (entity, id.get_part_level());
        if change.is_live
            || self.queues[0].len() < self.max_queued_changes
            || self.changes.contains_key(&key)
        {
            self.queue_change(key, change);
        } else {
            self.defer_change(&key.0, key.1, change);
        }
    }

    fn queue_change(&mut self, key: ChangeKey, change: PendingChange) {
        let queue = &mut self.queues[usize::from(change.is_live)];
        let Some(pending) = self.changes.get_mut(&key) else {
            queue.push_back(key.clone());
            self.changes.insert(key, change);
            return;
        };
        pending.include_change(&change);
        if change.is_live && !std::mem::replace(&mut pending.is_live, true) {
            queue.push_back(key);
        }
    }

    fn defer_change(&mut self, entity: &[u8], level: u8, change: PendingChange) {
        (self
            .deferred_changes
            .entry((get_shard(hash_entity(entity)), level)))
        .and_modify(|deferred| deferred.include_change(&change))
        .or_insert(change);
    }

    /// Returns the levels of the parts of the rule of `key`, and a change of all its counters in `times`.
    fn build_change(&self, key: &Key, times: Range<i64>) -> Option<(PartLevels, PendingChange)> {
        let stage = self.plan.find_root(key.rule)?;
        let bits = stage
            .counters
            .iter()
            .map(|counter| get_counter_bit(*counter));
        let change = PendingChange {
            times,
            counter_mask: bits.fold(0, |mask, bit| mask | bit),
            is_live: false,
        };
        Some((stage.part_levels, change))
    }

    /// Makes the table return the candidate `episode` again, after a [`Self::requeue_shard`].
    pub fn defer_episode(&mut self, episode: &Episode) {
        let Some((levels, change)) = self.build_change(&episode.key, episode.get_time_range())
        else {
            return;
        };
        for level in iter_levels(levels) {
            self.defer_change(&episode.key.entity, level as u8, change.clone());
        }
    }

    /// Makes the table evaluate every entity again under the rules that read `counter`, as if that had
    /// changed in `times`.
    pub(super) fn defer_counter(&mut self, counter: usize, times: &Range<i64>) -> Option<()> {
        for index in &self.plan.counters.get(counter)?.rules {
            let horizon_ms = self.plan.rules.rules()[*index].horizon_ms();
            let change = PendingChange {
                times: times.start - horizon_ms..times.end + horizon_ms,
                counter_mask: get_counter_bit(counter),
                is_live: false,
            };
            for level in iter_levels(self.plan.stages[*index][0].part_levels) {
                for shard in self.store.iter_shards() {
                    (self.deferred_changes.entry((shard, level as u8)))
                        .and_modify(|deferred| deferred.include_change(&change))
                        .or_insert_with(|| change.clone());
                }
            }
        }
        Some(())
    }

    /// Evaluates `key` as if a live batch had changed it at `time_ms`.
    pub fn queue_key(&mut self, key: &Key, time_ms: i64) {
        if let Some((levels, change)) = self.build_change(key, time_ms..time_ms + 1) {
            let change = PendingChange {
                is_live: true,
                ..change
            };
            self.queue_change((key.entity.clone(), levels.ilog2() as u8), change);
        }
    }

    /// Queues the entities of the next shard that has deferred changes. Returns their number.
    pub fn requeue_shard(&mut self) -> Option<usize> {
        let later = (Excluded(self.last_requeued), Unbounded);
        let next = (self.deferred_changes.range(later).next())
            .or(self.deferred_changes.first_key_value())
            .map(|(key, _)| *key);
        let (key @ (shard, level), change) = self.deferred_changes.remove_entry(&next?)?;
        self.last_requeued = key;
        let entities = (self.store).list_entities(shard, (&change.times, level.into()));
        for entity in &entities {
            self.queue_change((entity.clone(), level), change.clone());
        }
        Some(entities.len())
    }

    /// Whether a change has yet to be evaluated.
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty() || !self.deferred_changes.is_empty()
    }

    /// Appends the candidates that the changes of one entity affect, and returns whether there was
    /// an entity. With `is_live`, it takes only those of live batches. A window from `early_from_ms`
    /// on is also a candidate if its key is one event short. Episodes that `is_decided` selects may be omitted.
    pub fn evaluate_entity(
        &mut self,
        is_live: bool,
        early_from_ms: i64,
        is_decided: impl Fn(&Episode) -> bool,
        candidates: &mut Vec<SummaryCandidate>,
    ) -> bool {
        let [backlog, live] = &mut self.queues;
        let Some(key) = (live.pop_front()).or_else(|| backlog.pop_front_if(|_| !is_live)) else {
            if backlog.is_empty() {
                backlog.shrink_to(64);
                self.changes.shrink_to(64);
            }
            return false;
        };
        let Some(change) = self.changes.remove(&key) else {
            return true;
        };
        // Each with the levels of its parts, so that a long rule does not read the cells of a short one.
        let mut rules = SmallVec::<[SelectedRule; 16]>::new();
        let mut mask = change.counter_mask;
        while mask != 0 {
            let counters = self.plan.counters[mask.trailing_zeros() as usize..].iter();
            let indexes = (counters.step_by(u64::BITS as usize)).flat_map(|counter| &counter.rules);
            rules.extend(indexes.map(|index| (self.plan.stages[*index][0].part_levels, *index)));
            mask &= mask - 1;
        }
        rules.sort_unstable();
        rules.dedup();
        for rules in rules.chunk_by(|left, right| left.0 == right.0) {
            let changed = (&key.0, &change.times);
            let remaining = self.filter_rules(changed, rules, early_from_ms, &is_decided);
            if !remaining.is_empty() {
                let times = self.get_read_times(&change.times, rules);
                self.find_candidates(changed, (&remaining, times), early_from_ms, candidates);
            }
        }
        true
    }

    /// Returns the times of the cells that `selected` rules read after a change in `changed_times`.
    fn get_read_times(&self, changed_times: &Range<i64>, selected: &[SelectedRule]) -> Range<i64> {
        let rules = self.plan.rules.rules();
        let horizons_ms = selected.iter().map(|(_, index)| rules[*index].horizon_ms());
        let horizon_ms = horizons_ms.max().unwrap_or(0);
        changed_times.start - horizon_ms..changed_times.end + horizon_ms
    }

    /// Returns the `selected` rules for which the cached totals do not rule out an undecided episode.
    fn filter_rules(
        &mut self,
        (entity, changed_times): (&CompactBytes, &Range<i64>),
        selected: &[SelectedRule],
        early_from_ms: i64,
        is_decided: impl Fn(&Episode) -> bool,
    ) -> SmallVec<[SelectedRule; 16]> {
        let mut remaining = SmallVec::from_slice(selected);
        let read_times = self.get_read_times(changed_times, selected);
        let cached = self.totals_cache.find_totals(entity, &read_times);
        let Some(cached) = cached.filter(|_| selected[0].0 == DAILY_LEVELS) else {
            return remaining;
        };
        cached.copy_totals(&mut self.totals);
        remaining.retain(|&mut (_, index)| {
            let (rule, stages) = (&self.plan.rules.rules()[index], &self.plan.stages[index]);
            let end_ms = changed_times.end + rule.horizon_ms() - 1;
            let evidence_times = changed_times.start - rule.horizon_ms()..end_ms;
            let defaults = self.previews.select_items(stages, &evidence_times);
            if !may_hold(stages, &self.totals, &defaults, end_ms > early_from_ms) {
                return false;
            }
            let key = Key {
                rule: rule.id(),
                entity: entity.clone(),
            };
            let timespan_ms = rule.timespan_ms();
            let ends_ms = defaults.iter().map(|item| item.end_ms);
            let last_ms = end_ms.min(ends_ms.fold(cached.get_end_ms(), i64::max)) - 1;
            !(changed_times.start.div_euclid(timespan_ms)..=last_ms.div_euclid(timespan_ms))
                .all(|window| is_decided(&rule.get_episode(&key, window * timespan_ms)))
        });
        remaining
    }

    /// Evaluates `selected` rules, whose parts have the same levels, after a change in `changed_times`. They read
    /// no cell outside `times`.
    fn find_candidates(
        &mut self,
        (entity, changed_times): (&CompactBytes, &Range<i64>),
        (selected, times): (&[SelectedRule], Range<i64>),
        early_from_ms: i64,
        candidates: &mut Vec<SummaryCandidate>,
    ) {
        let (plan, rules, levels) = (&*self.plan, self.plan.rules.rules(), selected[0].0);
        let horizons_ms = selected.iter().map(|(_, index)| rules[*index].horizon_ms());
        let horizon_ms = horizons_ms.max().unwrap_or(0);
        // A window extends by up to a timespan beyond the times that make it a candidate.
        let window_times = times.start - horizon_ms..times.end + horizon_ms;
        let view = EntityView {
            records: &self.store.load_records(entity, (&window_times, levels)),
            open_feeds: &self.open_feeds,
        };
        let (totals, mut last_day) = (&mut self.totals[..], i32::MIN);
        totals.fill(None);
        view.visit_entries((&times, levels), |id, entry| {
            last_day = last_day.max(id.get_day());
            add_to_totals(totals, entry);
        });
        self.read_count += 1;
        // A flood of distinct keys would only displace the others.
        if levels == DAILY_LEVELS && view.records.len() > 1 {
            (self.totals_cache).store_totals(entity, (&times, last_day), totals);
        }
        for &(_, index) in selected {
            let (rule, stages) = (&rules[index], &plan.stages[index]);
            let times = changed_times.start..changed_times.end + rule.horizon_ms() - 1;
            let evidence_times = times.start - rule.horizon_ms()..times.end;
            let defaults = self.previews.select_items(stages, &evidence_times);
            if !may_hold(stages, totals, &defaults, times.end > early_from_ms) {
                continue;
            }
            view.collect_items(&stages[0], &evidence_times, &mut self.items);
            let timespan_ms = rule.timespan_ms();
            let find_windows = |items: &[Item], early_from_ms| {
                let bound = Bound {
                    stages,
                    items,
                    early_from_ms,
                };
                bound.find_windows(&times, timespan_ms)
            };
            let early_windows = find_windows(&self.items, early_from_ms);
            let met_windows = match early_windows.is_empty() {
                true => Vec::new(),
                false => find_windows(&self.items, i64::MAX),
            };
            let mut windows = early_windows.clone();
            if !defaults.is_empty() {
                add_default_items(&mut self.items, &defaults, rule.horizon_ms());
                windows = find_windows(&self.items, early_from_ms);
            }
            for window in windows {
                let key = Key {
                    rule: rule.id(),
                    entity: entity.clone(),
                };
                let episode = rule.get_episode(&key, window * timespan_ms);
                let times = rule.get_evidence_times(&episode);
                let basis = match [&met_windows, &early_windows]
                    .map(|windows| windows.binary_search(&window).is_ok())
                {
                    [true, _] => CandidateBasis::Records,
                    [false, true] => CandidateBasis::NextEvent,
                    [false, false] => CandidateBasis::Default,
                };
                let default_items = self.previews.iter_items(&stages[0], &times);
                let mut default_feeds = Vec::from_iter(default_items.map(|(feed, _)| feed));
                default_feeds.dedup();
                candidates.push(SummaryCandidate {
                    episode,
                    feeds: view.list_feeds(&self.previews, &stages[0], &times),
                    default_feeds,
                    basis,
                });
            }
        }
    }

    /// Returns the feeds that may have facts of `key` in `times`, sorted.
    pub fn list_feeds(&mut self, key: &Key, times: &Range<i64>) -> Vec<FeedId> {
        let Some(stage) = self.plan.find_root(key.rule).filter(|_| !times.is_empty()) else {
            return Vec::new();
        };
        let view = EntityView {
            records: &(self.store).load_records(&key.entity, (times, stage.part_levels)),
            open_feeds: &self.open_feeds,
        };
        view.list_feeds(&self.previews, stage, times)
    }

    /// Frees the records of closed feeds and of the days before `days` in one shard, and merges the
    /// slices of those in `days`. Returns false at the end of a pass over all shards.
    pub fn sweep_shard(&mut self, days: Range<i32>) -> bool {
        self.store.sweep_shard(&self.plan, &self.open_feeds, days)
    }

    /// Does one slice of the deferred work on spilled records. Returns whether there was any.
    pub fn run_index_work(&mut self) -> bool {
        self.store.run_index_work()
    }

    /// Returns how often an evaluation has read the records of an entity.
    pub fn get_read_count(&self) -> u64 {
        self.read_count
    }

    /// Returns the number of records in memory, which it counts, and an estimate of their heap memory.
    pub fn measure_usage(&self) -> (usize, usize) {
        (self.store.count_records(), self.store.get_heap_bytes())
    }
}
