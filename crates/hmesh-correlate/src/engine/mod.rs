//! Stores facts, and finds the episodes in them.
//!
//! An insert updates the [`record`] of its entity, and passes two filters, [`bounds`] and [`watch`],
//! which never hide an episode. What passes both is a candidate, which [`search`] evaluates exactly
//! from the index when the caller asks.

mod abandoned;
mod backfill;
mod bounds;
mod bulk;
mod copies;
mod entities;
mod eviction;
mod findings;
mod flooded_repeats;
mod insert;
mod layout;
mod lifecycle;
mod lookback;
mod newest_entry;
mod other_identities;
mod page_writer;
mod partial;
mod reader;
mod record;
mod repeats;
mod scan;
mod scope;
mod score;
mod search;
mod shortfall;
mod sketch;
mod snapshot;
mod surplus;
mod top_keys;
mod watch;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

use backfill::Backfill;
use bounds::{Assessment, Bounds, BoundsTable};
use entities::EntityTable;
pub use other_identities::select_marks_of_events;
use reader::{FactStore, select_key};
pub use repeats::RepeatQuery;
pub use scan::{ScanCursor, ScanQuery};
pub use scope::{FactUse, ScopedSearch};
pub use score::ScoreQuery;
pub use surplus::SurplusSearch;
pub use top_keys::TopKeysQuery;
use watch::{Watch, WatchStatus};

use crate::{Direction, Episode, Fact, Key, RuleId};

/// Beyond this many, candidates are emitted without waiting for their bounds to be rebuilt.
const MAX_WAITING_CANDIDATES: usize = 1 << 16;
/// The search of each window reads the whole horizon, so more windows are evaluated in one pass first.
const MAX_SEARCHED_WINDOWS: i64 = 4;
/// If a rule's horizon has more windows, the inserts of a key are merged into a range.
const MAX_UNMERGED_HORIZON_WINDOWS: i64 = 16;
/// Each such pass holds an evaluator.
const MAX_RANGE_PASSES: usize = 16;
const MAX_PASS_COUNT_KEYS: usize = 4096;

/// The limits of an engine's caches and of its work per call. None of them changes a result.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The memory for the records of entities. An address that the built-in pack matches takes 150 to
    /// 400 bytes. The counts of evicted records move to sketches, which are less exact.
    pub record_bytes: usize,
    /// The memory for the cached searches of undecided episodes.
    pub partial_bytes: usize,
    /// The facts that one call of [`Engine::find_witness`] or [`Engine::continue_score`] reads before it
    /// defers the rest.
    pub search_facts: u64,
    /// A commit saves the records after this many inserts, or as few as a sixteenth if there are few
    /// records. A restart reads those inserted since.
    pub unsaved_facts: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            record_bytes: 128 << 20,
            partial_bytes: 4 << 20,
            search_facts: 1 << 16,
            unsaved_facts: 1 << 25,
        }
    }
}

/// Counters since the engine was created, and its current size.
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    /// Calls of [`Engine::insert`] that stored a fact.
    pub inserted_facts: u64,
    /// Facts dropped because their entity, value or time exceeded its limit.
    pub rejected_facts: u64,
    /// Episodes returned by [`Engine::poll_candidate`].
    pub candidates: u64,
    /// Exact evaluations that found no cached partial.
    pub partial_loads: u64,
    /// Facts read from the index.
    pub read_facts: u64,
    /// An estimate of the heap memory, including that of the index.
    pub memory_bytes: u64,
    /// The length of the index files.
    pub disk_bytes: u64,
}

/// The evidence of one site or one ring owner.
///
/// After a batch of [`insert`](Self::insert) calls, drain [`poll_candidate`](Self::poll_candidate),
/// and call [`find_witness`](Self::find_witness) or [`mark_decided`](Self::mark_decided) for each
/// candidate, at once or later. While [`has_work`](Self::has_work) is true, call
/// [`run_work`](Self::run_work) between other tasks, and drain the candidates again.
pub struct Engine {
    limits: Limits,
    is_index_only: bool,
    store: FactStore,
    bounds: BoundsTable,
    entities: EntityTable,
    eviction: eviction::EvictionState,
    snapshots: snapshot::Snapshots,
    /// Older facts need not be counted.
    expiry_ms: i64,
    /// The episodes whose watches may have partials.
    cached_episodes: BTreeSet<Episode>,
    /// The size of those partials after their last eviction, and the bytes allocated since.
    kept_partial_bytes: usize,
    added_partial_bytes: usize,
    /// The episodes whose shortfalls a checkpoint has, because their searches read many facts.
    costly_episodes: BTreeSet<Episode>,
    candidates: VecDeque<Episode>,
    /// Candidates that a rebuild of the bounds will probably refute.
    waiting_candidates: Vec<Episode>,
    /// Time ranges of many windows, of which those with an event of the key are candidates.
    candidate_ranges: BTreeMap<Key, Range<i64>>,
    /// The longer of those ranges. A key's next pass starts when its last one has ended.
    long_ranges: BTreeMap<Key, Range<i64>>,
    range_passes: VecDeque<(Key, Backfill)>,
    /// The number of such passes that each key has had.
    pass_counts: BTreeMap<Key, i64>,
    searches: VecDeque<Episode>,
    copied_episodes: BTreeSet<Episode>,
    single_source_episodes: BTreeSet<Episode>,
    finding_candidates: BTreeSet<Episode>,
    backfills: BTreeMap<RuleId, Backfill>,
    /// The times of the facts that bypassed the filters. Checkpoints omit them.
    unevaluated: BTreeMap<RuleId, crate::Extent>,
    /// Rotates `run_work` through the kinds of work.
    task_index: usize,
    statistics: Statistics,
}

fn get_windows(times: RangeInclusive<i64>, timespan_ms: i64) -> RangeInclusive<i64> {
    times.start().div_euclid(timespan_ms)..=times.end().div_euclid(timespan_ms)
}

fn merge_range(ranges: &mut BTreeMap<Key, Range<i64>>, key: Key, times: Range<i64>) {
    let range = ranges.entry(key).or_insert(times.clone());
    *range = range.start.min(times.start)..range.end.max(times.end);
}

impl Engine {
    /// Queues the episodes that a change at `time_ms` may have completed at one of `times`.
    fn enqueue_times(
        &mut self,
        key: &Key,
        time_ms: i64,
        times: RangeInclusive<i64>,
        timespan_ms: i64,
    ) {
        let windows = get_windows(times.clone(), timespan_ms);
        // A nested rule may have a far longer timespan than the outer one.
        let horizon_ms =
            (self.find_rule_bounds(key.rule)).map_or(0, |bounds| bounds.rule.horizon_ms());
        if windows.end() - windows.start() > 2
            || horizon_ms > MAX_UNMERGED_HORIZON_WINDOWS * timespan_ms
        {
            let times = *times.start()..times.end() + 1;
            return merge_range(&mut self.candidate_ranges, key.clone(), times);
        }
        for window in windows {
            let episode = Episode {
                key: key.clone(),
                window,
                timespan_ms,
            };
            self.enqueue_change(episode, time_ms);
        }
    }

    /// Returns the watch of `episode`, whose rule must be known, and creates it if there is none.
    fn get_watch(&mut self, episode: &Episode) -> &mut Watch {
        let insert_count = self.statistics.inserted_facts;
        let slot = (self.bounds.find_slot(episode.key.rule)).expect("the episode's rule is known");
        let index = self.entities.open_record(&episode.key.entity, insert_count);
        let watch_index =
            (self.entities).update_record(index, |record| record.open_watch(slot, episode.window));
        let watch = &mut self.entities.get_record_mut(index).watches[watch_index];
        watch.last_use = insert_count;
        watch
    }

    fn find_watch(&mut self, episode: &Episode) -> Option<&mut Watch> {
        let slot = self.bounds.find_slot(episode.key.rule)?;
        let index = self.entities.find_index(&episode.key.entity)?;
        (self.entities.get_record_mut(index)).get_watch(slot, episode.window)
    }

    /// Queues `episode`, which a change at `time_ms` may have completed.
    fn enqueue_change(&mut self, episode: Episode, time_ms: i64) {
        if !self.is_marked_decided(&episode) {
            self.get_watch(&episode).record_change(time_ms);
            self.enqueue_if_due(episode);
        }
    }

    /// Queues `episode`, which may exist at any time of its window.
    fn enqueue_candidate(&mut self, episode: Episode) {
        if !self.is_marked_decided(&episode) {
            self.get_watch(&episode).changed_ms = i64::MIN;
            self.enqueue_if_due(episode);
        }
    }

    fn enqueue_if_due(&mut self, episode: Episode) {
        if let Some(watch) = self.find_watch(&episode).filter(|watch| watch.is_due()) {
            watch.status = WatchStatus::Queued;
            self.candidates.push_back(episode);
        }
    }

    /// Returns the bounds of the rule `id`, unless the engine finds no episodes of it.
    fn find_rule_bounds(&self, id: RuleId) -> Option<&Bounds> {
        let slot = self.bounds.find_slot(id).filter(|_| !self.is_index_only)?;
        Some(&self.bounds[slot])
    }

    /// Returns the bounds of the episode's rule, unless the episode cannot exist under it.
    fn find_bounds(&self, episode: &Episode) -> Option<&Bounds> {
        let bounds = (self.find_rule_bounds(episode.key.rule))
            .filter(|bounds| bounds.rule.timespan_ms() == episode.timespan_ms)?;
        let valid_times = crate::VALID_TIMES_MS;
        get_windows(valid_times.start..=valid_times.end, episode.timespan_ms)
            .contains(&episode.window)
            .then_some(bounds)
    }

    /// Returns the slot of the episode's rule, unless the episode cannot exist under it.
    fn find_slot(&self, episode: &Episode) -> Option<usize> {
        self.find_bounds(episode)?;
        self.bounds.find_slot(episode.key.rule)
    }

    /// Returns an episode that may exist. Every episode is returned after the insert that completes
    /// it, until it is marked as decided.
    pub fn poll_candidate(&mut self) -> Option<Episode> {
        loop {
            let Some(episode) = self.candidates.pop_front() else {
                self.candidates.shrink_to(64);
                self.expand_candidate_range()?;
                continue;
            };
            let (Some(slot), Some(index)) = (
                self.find_slot(&episode),
                self.entities.find_index(&episode.key.entity),
            ) else {
                continue;
            };
            let can_wait = self.waiting_candidates.len() < MAX_WAITING_CANDIDATES;
            let bounds = &self.bounds[slot];
            let assessment = self.entities.update_record(index, |record| {
                let watch = record.get_watch(slot, episode.window);
                let watch = watch.filter(|watch| watch.status == WatchStatus::Queued)?;
                let time_ms = watch.changed_ms.max(episode.get_time_range().start);
                let time = (time_ms, bounds.layout.get_slice(time_ms));
                let bound =
                    bounds.compute_bound((slot, record), episode.key.get_entity_hash(), time);
                let watch = record.get_watch(slot, episode.window)?;
                match bound.assessment {
                    Assessment::Impossible => record.remove_watch(slot, episode.window),
                    Assessment::Pending if can_wait => {}
                    _ => (watch.status, watch.changed_ms) = (WatchStatus::Idle, i64::MAX),
                }
                Some(bound.assessment)
            });
            match assessment {
                None | Some(Assessment::Impossible) => {}
                Some(Assessment::Pending) if can_wait => self.waiting_candidates.push(episode),
                Some(_) => {
                    self.statistics.candidates += 1;
                    return Some(episode);
                }
            }
        }
    }

    /// Returns the number of candidates that wait for a rebuild of their bounds.
    pub fn count_waiting_candidates(&self) -> usize {
        self.waiting_candidates.len()
    }

    /// Queues the first windows of one candidate range. Returns `None` if there is no range.
    fn expand_candidate_range(&mut self) -> Option<()> {
        let (key, times) = self.candidate_ranges.pop_first()?;
        let Some(timespan_ms) =
            (self.find_rule_bounds(key.rule)).map(|bounds| bounds.rule.timespan_ms())
        else {
            return Some(());
        };
        // A search leaves a shortfall, which mutes a lagging source. So searches take over once the
        // passes have cost as much.
        let pass_count = self.pass_counts.get(&key).copied().unwrap_or(0);
        if (times.end - times.start) / timespan_ms > MAX_SEARCHED_WINDOWS.max(pass_count) {
            merge_range(&mut self.long_ranges, key, times);
            return Some(());
        }
        let mut unread = select_key(&key, times.clone());
        let mut windows = BTreeSet::new();
        self.store
            .read_page(&mut unread, Direction::Ascending, 1, |_, fact| {
                windows.insert(fact.contribution.time_ms.div_euclid(timespan_ms));
            });
        let mut next_ms = unread.positions.start.time_ms;
        for window in windows {
            next_ms = next_ms.max((window + 1) * timespan_ms);
            self.enqueue_candidate(Episode {
                key: key.clone(),
                window,
                timespan_ms,
            });
        }
        if next_ms < times.end {
            self.candidate_ranges.insert(key, next_ms..times.end);
        }
        Some(())
    }

    /// Stops returning `episode` as a candidate. The engine may forget this.
    pub fn mark_decided(&mut self, episode: &Episode) {
        if let Some(slot) = self.find_slot(episode) {
            let insert_count = self.statistics.inserted_facts;
            let index = self.entities.open_record(&episode.key.entity, insert_count);
            self.entities.update_record(index, |record| {
                record.remove_watch(slot, episode.window);
                record.set_decided(slot, episode.window, true);
            });
            self.enforce_budgets();
        }
    }

    /// Whether [`mark_decided`](Self::mark_decided) was called for `episode`, and is remembered.
    pub fn is_marked_decided(&self, episode: &Episode) -> bool {
        (self.find_slot(episode))
            .zip(self.entities.find_record(&episode.key.entity))
            .is_some_and(|(slot, record)| record.is_decided(slot, episode.window))
    }

    /// Reverses [`mark_decided`](Self::mark_decided), and makes `episode` a candidate if it may exist.
    pub fn reopen_episode(&mut self, episode: &Episode) {
        if let Some(slot) = self.find_slot(episode) {
            if let Some(index) = self.entities.find_index(&episode.key.entity) {
                (self.entities.get_record_mut(index)).set_decided(slot, episode.window, false);
            }
            self.enqueue_candidate(episode.clone());
        }
    }

    /// Like [`insert_facts`](Self::insert_facts), but also reverses [`retract_fact`](Self::retract_fact).
    pub fn insert_or_restore(&mut self, facts: &[Fact]) {
        self.cancel_retractions(facts);
        self.insert_facts(facts);
    }

    /// Reverses [`retract_fact`](Self::retract_fact) for `facts`, which must be inserted next.
    pub fn cancel_retractions(&mut self, facts: &[Fact]) {
        for fact in facts {
            self.store.cancel_retraction(fact);
        }
    }

    /// Removes `fact`, and queues the windows from its time to the rule's horizon as candidates.
    /// A later [`insert`](Self::insert) of it has no effect.
    pub fn retract_fact(&mut self, fact: &Fact) {
        let (key, time_ms) = (&fact.contribution.key, fact.contribution.time_ms);
        if !fact.contribution.is_within_limits() {
            return;
        }
        self.store.retract_fact(fact);
        if let Some(bounds) = self.find_rule_bounds(key.rule) {
            // The copy may have hidden a second source, so its removal can complete an episode.
            let (times, timespan_ms) = (
                time_ms..=time_ms + bounds.rule.horizon_ms() - 1,
                bounds.rule.timespan_ms(),
            );
            if let Some(slot) = self.bounds.find_slot(key.rule)
                && let Some(index) = self.entities.find_index(&key.entity)
            {
                let windows = get_windows(times.clone(), timespan_ms);
                let watches = (self.entities.get_record_mut(index)).select_watches(slot, windows);
                watches.iter_mut().for_each(Watch::reset_search);
            }
            self.enqueue_times(key, time_ms, times, timespan_ms);
        }
    }

    /// Returns whether [`run_work`](Self::run_work) can make progress.
    pub fn has_work(&self) -> bool {
        !self.searches.is_empty()
            || !self.backfills.is_empty()
            || !self.long_ranges.is_empty()
            || !self.range_passes.is_empty()
            || self.is_rebuilding()
            || self.snapshots.is_writing()
            || self.store.index.has_work()
    }

    /// Does a few milliseconds of deferred work, which may produce candidates.
    pub fn run_work(&mut self) {
        let tasks = [
            Self::continue_search,
            Self::continue_rebuild,
            Self::continue_backfill,
            Self::continue_range_passes,
            Self::continue_snapshot,
            Self::continue_index_work,
        ];
        for _ in tasks {
            self.task_index = (self.task_index + 1) % tasks.len();
            if tasks[self.task_index](self).is_some() {
                break;
            }
        }
    }

    /// An index-only engine rebuilds counts only within a query of its top keys.
    fn is_rebuilding(&self) -> bool {
        !self.is_index_only
            && (self.bounds.iter()).any(|bounds| bounds.get_rebuild_size().is_some())
    }

    fn continue_rebuild(&mut self) -> Option<()> {
        let sizes = (self.bounds.iter().enumerate())
            .filter_map(|(slot, bounds)| Some((bounds.get_rebuild_size()?, slot)));
        let (_, slot) = sizes.min().filter(|_| !self.is_index_only)?;
        self.continue_rule_rebuild(slot);
        Some(())
    }

    fn continue_rule_rebuild(&mut self, slot: usize) {
        let (first_read, insert_count) = (self.store.read_count, self.statistics.inserted_facts);
        if (self.bounds).continue_rebuild(slot, &mut self.store, &mut self.entities, insert_count) {
            self.release_waiting_candidates();
        }
        (self.snapshots).record_rebuild(self.store.read_count - first_read);
        self.enforce_budgets();
    }

    fn release_waiting_candidates(&mut self) {
        self.candidates
            .extend(std::mem::take(&mut self.waiting_candidates));
    }

    fn continue_backfill(&mut self) -> Option<()> {
        // The smallest rule goes first, so that it does not wait for a pass over millions of facts.
        let count_facts = |id: &RuleId| {
            self.store
                .get_extent(*id, &crate::VALID_TIMES_MS)
                .fact_count
        };
        let rule_id = self.backfills.keys().copied().min_by_key(count_facts)?;
        let mut backfill = self.backfills.remove(&rule_id)?;
        let rule = self.find_rule_bounds(rule_id)?.rule.clone();
        for episode in backfill.evaluate_page(&rule, &mut self.store) {
            self.enqueue_candidate(episode);
        }
        if !backfill.is_finished() {
            self.backfills.insert(rule_id, backfill);
        }
        Some(())
    }

    fn continue_range_passes(&mut self) -> Option<()> {
        let passes = &self.range_passes;
        let idle = (self.long_ranges)
            .extract_if(.., |key, _| passes.iter().all(|pass| pass.0 != *key))
            .take(MAX_RANGE_PASSES - passes.len());
        for (key, times) in Vec::from_iter(idle) {
            if let Some(bounds) = self.find_rule_bounds(key.rule) {
                let pass = Backfill::for_key(&bounds.rule, &key, times);
                if self.pass_counts.len() >= MAX_PASS_COUNT_KEYS {
                    self.pass_counts.clear();
                }
                *self.pass_counts.entry(key.clone()).or_default() += 1;
                self.range_passes.push_back((key, pass));
            }
        }
        let read_limit = self.store.read_count + self.store.page_size as u64;
        for _ in 0..self.range_passes.len().max(1) {
            let (key, mut pass) = self.range_passes.pop_front()?;
            let rule = self.find_rule_bounds(key.rule)?.rule.clone();
            for episode in pass.evaluate_page(&rule, &mut self.store) {
                self.enqueue_candidate(episode);
            }
            if !pass.is_finished() {
                self.range_passes.push_back((key, pass));
            }
            if self.store.read_count > read_limit {
                break;
            }
        }
        Some(())
    }

    /// Returns every range that has yet to be expanded or evaluated.
    fn collect_ranges(&self) -> BTreeMap<Key, Range<i64>> {
        let mut ranges = self.candidate_ranges.clone();
        let passes = self.range_passes.iter();
        let passes = passes.map(|(key, pass)| (key.clone(), pass.get_scope().times));
        for (key, times) in passes.chain(self.long_ranges.clone()) {
            merge_range(&mut ranges, key, times);
        }
        ranges
    }

    fn continue_index_work(&mut self) -> Option<()> {
        self.store
            .index
            .has_work()
            .then(|| self.store.index.run_work())
    }

    /// Returns [`Statistics::read_facts`], cheaply.
    pub fn get_read_count(&self) -> u64 {
        self.store.read_count
    }

    /// Returns the length of the index files.
    pub fn get_disk_bytes(&self) -> u64 {
        self.store.index.get_usage().disk_bytes
    }

    /// Returns the counters and the current size.
    pub fn get_statistics(&self) -> Statistics {
        let usage = self.store.index.get_usage();
        let sketch_bytes: usize = self.bounds.iter().map(Bounds::get_memory_bytes).sum();
        let partial_bytes = self.kept_partial_bytes + self.added_partial_bytes;
        Statistics {
            read_facts: self.store.read_count,
            memory_bytes: usage.memory_bytes
                + (self.entities.get_memory_bytes() + sketch_bytes + partial_bytes) as u64,
            disk_bytes: usage.disk_bytes,
            ..self.statistics
        }
    }
}
