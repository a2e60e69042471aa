//! Stores facts, and finds the episodes in them.
//!
//! An insert passes two filters, [`bounds`] and [`watch`], which never hide an episode. What passes
//! both is a candidate, which [`search`] evaluates exactly from the index when the caller asks.

mod backfill;
mod bounds;
mod bulk;
mod copies;
mod eviction;
mod flooded_repeats;
mod lifecycle;
mod partial;
mod reader;
mod repeats;
mod scan;
mod scope;
mod score;
mod search;
mod shortfall;
mod sketch;
mod summary;
mod top_keys;
mod watch;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

pub use self::repeats::MarkedRepeat;
use backfill::Backfill;
use bounds::{Assessment, Bounds, Insert};
use reader::{FactStore, select_key};
pub use scan::{ScanCursor, ScanQuery};
pub use scope::{FactUse, ScopedSearch};
pub use score::ScoreQuery;
use smallvec::SmallVec;
use watch::{Watch, WatchStatus, WatchTable, select_windows};

use crate::{Direction, Episode, Fact, Key, Rule, RuleId};

/// Beyond this many, candidates are emitted without waiting for their bounds to be rebuilt.
const MAX_WAITING_CANDIDATES: usize = 1 << 16;
/// The search of each window reads the whole horizon, so more windows are evaluated in one pass first.
const MAX_SEARCHED_WINDOWS: i64 = 4;
/// If a rule's horizon has more windows, the inserts of a key are merged into a range.
const MAX_UNMERGED_HORIZON_WINDOWS: i64 = 16;
/// Each such pass holds an evaluator.
const MAX_RANGE_PASSES: usize = 16;
const MAX_PASS_COUNT_KEYS: usize = 4096;
/// The number of inserts of one rule whose bounds are prefetched together.
const FACTS_PER_GROUP: usize = 32;
/// The number of inserts that are sorted by rule, between two checks of the memory budgets.
const FACTS_PER_BATCH: usize = 512;

/// The limits of an engine's caches and of its work per call. None of them changes a result.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The memory for upper bounds, beyond those that each rule's last insert used. Below a sixteenth
    /// of it, unused bounds are kept too.
    pub bounds_bytes: usize,
    /// The memory for muted episodes and cached partials. Unused ones of past windows are kept only
    /// below a sixteenth of it.
    pub watch_bytes: usize,
    /// The facts that one call of [`Engine::find_witness`] or [`Engine::continue_score`] reads before it
    /// defers the rest.
    pub search_facts: u64,
    /// A commit saves a rule's bounds after this many inserts. A restart reads those inserted since.
    pub unsaved_facts: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            bounds_bytes: 32 << 20,
            watch_bytes: 16 << 20,
            search_facts: 1 << 16,
            unsaved_facts: 1 << 21,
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
    bounds: BTreeMap<RuleId, Bounds>,
    watches: WatchTable,
    top_keys: top_keys::KeyTables,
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
    /// Stores `fact`. Facts may come in any order, late, and repeatedly.
    pub fn insert(&mut self, fact: Fact) {
        self.insert_facts(&[fact]);
    }

    /// Like [`insert`](Self::insert) for each of `facts`, but faster.
    pub fn insert_facts(&mut self, facts: &[Fact]) {
        for batch in facts.chunks(FACTS_PER_BATCH) {
            self.insert_batch(batch);
        }
    }

    fn insert_batch(&mut self, facts: &[Fact]) {
        let valid = facts
            .iter()
            .filter(|fact| fact.contribution.is_within_limits());
        let mut hashed = Vec::with_capacity(facts.len());
        hashed.extend(valid.map(|fact| (fact.contribution.key.get_entity_hash(), fact)));
        self.statistics.inserted_facts += hashed.len() as u64;
        self.statistics.rejected_facts += (facts.len() - hashed.len()) as u64;
        // The facts of one rule share their lookups in the filters, and take the same branches.
        let mut by_rule = hashed;
        let get_rule = |(_, fact): &(u64, &Fact)| fact.contribution.key.rule;
        by_rule.sort_by_key(get_rule);
        let mut is_eviction_due = false;
        for group in by_rule.chunk_by(|left, right| get_rule(left) == get_rule(right)) {
            for group in group.chunks(FACTS_PER_GROUP) {
                is_eviction_due |= self.update_filters(get_rule(&group[0]), group);
            }
        }
        // Consecutive facts of one log share their lookups in the index.
        for (entity_hash, posting) in crate::split_postings(facts) {
            self.store.insert_posting(entity_hash, posting);
        }
        if is_eviction_due {
            self.evict_bounds();
        }
        self.evict_watches_if_due();
    }

    /// Passes `facts` of `rule`, each after its key hash, through the filters. Returns whether the
    /// bounds have grown enough to check their budget.
    fn update_filters(&mut self, rule: RuleId, facts: &[(u64, &Fact)]) -> bool {
        self.update_top_keys(rule, facts);
        let Some(bounds) = self.bounds.get_mut(&rule) else {
            return false;
        };
        let key_hashes: SmallVec<[u64; FACTS_PER_GROUP]> =
            facts.iter().map(|(key_hash, _)| *key_hash).collect();
        bounds.prefetch_cells(facts[0].1.contribution.time_ms, &key_hashes);
        let mut inserts = SmallVec::<[Insert<'_>; FACTS_PER_GROUP]>::new();
        for &(key_hash, fact) in facts {
            if let Some(insert) = bounds.prepare_insert(key_hash, fact) {
                inserts.push(insert);
            }
        }
        for group in inserts.chunk_by_mut(|left, right| left.period_index == right.period_index) {
            bounds.add_inserts(&mut self.store, self.statistics.inserted_facts, group);
        }
        let is_eviction_due = bounds.allocation_count > bounds.list_usage().len() / 8;
        let rule = bounds.rule.clone();
        for insert in &inserts {
            self.update_watches(&rule, insert);
        }
        is_eviction_due
    }

    #[inline]
    fn update_watches(&mut self, rule: &Rule, insert: &Insert<'_>) {
        let &Insert { fact, leaf, .. } = insert;
        let contribution = &fact.contribution;
        let (key, time_ms) = (&contribution.key, contribution.time_ms);
        let (plan, timespan_ms) = (&rule.plan, rule.timespan_ms());
        let watches = self.watches.get_watches(key);
        if !watches.is_empty() {
            let units = leaf.map_or(0, |leaf| {
                plan.get_units(&plan.leaves[leaf].path[0], &contribution.value)
            });
            for watch in select_windows(
                watches,
                &get_windows(time_ms..=time_ms + plan.root().horizon_ms - 1, timespan_ms),
            ) {
                watch.last_use = self.statistics.inserted_facts;
                let node = self.store.aliases.get_alias(&fact.source);
                watch.record_insert(leaf, time_ms, units, node);
            }
        }
        if let Some(times) = insert.times.clone() {
            let windows = get_windows(times.clone(), timespan_ms);
            let watches = select_windows(watches, &windows);
            if watches.len() as i64 <= windows.end() - windows.start()
                || watches.iter().any(Watch::is_due)
            {
                self.enqueue_times(key, time_ms, times, timespan_ms);
            }
        }
    }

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
        let horizon_ms = self.bounds[&key.rule].rule.horizon_ms();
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
            self.get_watch(&episode)
                .earliest_insert_ms
                .get_or_insert(time_ms);
            self.enqueue_candidate(episode);
        }
    }

    fn get_watch(&mut self, episode: &Episode) -> &mut Watch {
        self.watches
            .get_or_create(&episode.key, episode.window, self.statistics.inserted_facts)
    }

    fn enqueue_candidate(&mut self, episode: Episode) {
        let watch = self.get_watch(&episode);
        if watch.is_due() {
            watch.status = WatchStatus::Queued;
            self.candidates.push_back(episode);
        }
    }

    /// Returns the bounds of the episode's rule, unless the episode cannot exist under it.
    fn find_bounds(&self, episode: &Episode) -> Option<&Bounds> {
        let bounds = self
            .bounds
            .get(&episode.key.rule)
            .filter(|bounds| bounds.rule.timespan_ms() == episode.timespan_ms)?;
        let valid_times = crate::VALID_TIMES_MS;
        get_windows(valid_times.start..=valid_times.end, episode.timespan_ms)
            .contains(&episode.window)
            .then_some(bounds)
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
            let Some(bounds) = self.find_bounds(&episode) else {
                continue;
            };
            let assessment =
                bounds.assess_window(episode.key.get_entity_hash(), &episode.get_time_range());
            let can_wait = self.waiting_candidates.len() < MAX_WAITING_CANDIDATES;
            let watch = self.get_watch(&episode);
            match assessment {
                _ if watch.status != WatchStatus::Queued => {}
                Assessment::Impossible => self.watches.remove(&episode.key, episode.window),
                Assessment::Pending if can_wait => self.waiting_candidates.push(episode),
                _ => {
                    watch.status = WatchStatus::Open;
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
        let Some(timespan_ms) = self
            .bounds
            .get(&key.rule)
            .map(|bounds| bounds.rule.timespan_ms())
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
        if self.find_bounds(episode).is_some() {
            let watch = self.get_watch(episode);
            watch.status = WatchStatus::Decided;
            watch.reset_search();
            self.evict_watches_if_due();
        }
    }

    /// Whether [`mark_decided`](Self::mark_decided) was called for `episode`, and is remembered.
    pub fn is_marked_decided(&mut self, episode: &Episode) -> bool {
        let mut watches = self.watches.get_watches(&episode.key).iter();
        watches.any(|watch| watch.window == episode.window && watch.status == WatchStatus::Decided)
    }

    /// Reverses [`mark_decided`](Self::mark_decided), and makes `episode` a candidate if it may exist.
    pub fn reopen_episode(&mut self, episode: &Episode) {
        if self.find_bounds(episode).is_some() {
            let watch = self.get_watch(episode);
            if watch.status == WatchStatus::Decided {
                watch.status = WatchStatus::Idle;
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
        if let Some(bounds) = self.bounds.get(&key.rule) {
            // The copy may have hidden a second source, so its removal can complete an episode.
            let (times, timespan_ms) = (
                time_ms..=time_ms + bounds.rule.horizon_ms() - 1,
                bounds.rule.timespan_ms(),
            );
            select_windows(
                self.watches.get_watches(key),
                &get_windows(times.clone(), timespan_ms),
            )
            .iter_mut()
            .for_each(Watch::reset_search);
            self.enqueue_times(key, time_ms, times, timespan_ms);
        }
    }

    /// Returns whether [`run_work`](Self::run_work) can make progress.
    pub fn has_work(&self) -> bool {
        !self.searches.is_empty()
            || !self.backfills.is_empty()
            || !self.long_ranges.is_empty()
            || !self.range_passes.is_empty()
            || self
                .bounds
                .values()
                .any(|bounds| bounds.get_next_rebuild().is_some())
            || self.store.index.has_work()
    }

    /// Does a few milliseconds of deferred work, which may produce candidates.
    pub fn run_work(&mut self) {
        let tasks = [
            Self::continue_search,
            Self::continue_rebuild,
            Self::continue_backfill,
            Self::continue_range_passes,
            Self::continue_index_work,
        ];
        for _ in tasks {
            self.task_index = (self.task_index + 1) % tasks.len();
            if tasks[self.task_index](self).is_some() {
                break;
            }
        }
    }

    fn continue_rebuild(&mut self) -> Option<()> {
        let rebuilding = self
            .bounds
            .values_mut()
            .filter(|bounds| bounds.get_next_rebuild().is_some());
        if rebuilding
            .min_by_key(|bounds| bounds.get_next_rebuild())?
            .continue_rebuild(&mut self.store)
        {
            self.release_waiting_candidates();
        }
        Some(())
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
        for episode in backfill.evaluate_page(&self.bounds.get(&rule_id)?.rule, &mut self.store) {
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
            if let Some(bounds) = self.bounds.get(&key.rule) {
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
            let rule = &self.bounds[&key.rule].rule;
            for episode in pass.evaluate_page(rule, &mut self.store) {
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
        let bounds_bytes: usize = self
            .bounds
            .values()
            .flat_map(Bounds::list_usage)
            .map(|(_, bytes)| bytes)
            .sum();
        Statistics {
            read_facts: self.store.read_count,
            memory_bytes: usage.memory_bytes
                + (bounds_bytes + self.watches.retained_bytes + self.watches.allocated_bytes)
                    as u64,
            disk_bytes: usage.disk_bytes,
            ..self.statistics
        }
    }
}
