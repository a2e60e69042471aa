//! Creating an engine, changing its rules, checkpoints and expiry.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hmesh_event::MAX_FUTURE_MS;
use serde::{Deserialize, Serialize};

use super::backfill::{Backfill, BackfillScope};
use super::bounds::{Bounds, SavedSummaries};
use super::reader::{FactStore, Retractions};
use super::shortfall::Shortfall;
use super::watch::WatchStatus;
use super::{Engine, Limits};
use crate::encoding::serialize_value;
use crate::{Episode, EvidenceIndex, Key, Rule, RuleId, RuleSet, Source, VALID_TIMES_MS};

/// It also covers the layout of saved summaries.
const CHECKPOINT_VERSION: u8 = 5;
const MAX_CHECKPOINT_SHORTFALLS: usize = 4096;

/// What the engine stores in the index at a commit. It includes the unfinished work, because the
/// caller does not insert the facts before its checkpoint again.
#[derive(Default, Serialize, Deserialize)]
struct EngineCheckpoint {
    version: u8,
    caller_checkpoint: Vec<u8>,
    retractions: Retractions,
    rule_digests: BTreeMap<RuleId, [u8; 32]>,
    /// The publication of the pack that has these rules.
    published_ms: Option<i64>,
    saved_summaries: BTreeMap<RuleId, SavedSummaries>,
    backfills: BTreeMap<RuleId, BackfillScope>,
    candidates: Vec<Episode>,
    /// These spare a restart the searches of the busiest undecided keys.
    shortfalls: Vec<(Episode, Shortfall)>,
    candidate_ranges: BTreeMap<Key, Range<i64>>,
}

fn hash_definition(rule: &Rule) -> [u8; 32] {
    blake3::hash(&serialize_value(rule.definition())).into()
}

fn read_checkpoint(index: &dyn EvidenceIndex) -> Option<EngineCheckpoint> {
    postcard::from_bytes(&index.get_checkpoint()?)
        .ok()
        .filter(|checkpoint: &EngineCheckpoint| checkpoint.version == CHECKPOINT_VERSION)
}

impl Engine {
    /// Creates an engine over `index`, which may already hold facts.
    pub fn new(rules: Arc<RuleSet>, index: Box<dyn EvidenceIndex>) -> Self {
        Self::with_limits(rules, index, Limits::default())
    }

    /// Creates an engine that stores and serves the facts of `rules`, and finds no episodes.
    pub fn new_index_only(rules: Arc<RuleSet>, index: Box<dyn EvidenceIndex>) -> Self {
        let mut engine = Self::new(Arc::default(), index);
        engine.is_index_only = true;
        engine.set_rules(rules);
        engine
    }

    /// Like [`new`](Self::new), with other than the default limits.
    pub fn with_limits(rules: Arc<RuleSet>, index: Box<dyn EvidenceIndex>, limits: Limits) -> Self {
        let mut checkpoint = read_checkpoint(&*index).unwrap_or_default();
        let mut engine = Self {
            limits,
            is_index_only: false,
            store: FactStore::new(
                index,
                rules.clone(),
                checkpoint.retractions,
                (limits.search_facts / 16) as usize,
            ),
            bounds: BTreeMap::new(),
            watches: Default::default(),
            top_keys: Default::default(),
            candidates: Default::default(),
            waiting_candidates: Vec::new(),
            candidate_ranges: checkpoint.candidate_ranges,
            long_ranges: BTreeMap::new(),
            range_passes: Default::default(),
            pass_counts: BTreeMap::new(),
            searches: Default::default(),
            copied_episodes: Default::default(),
            single_source_episodes: Default::default(),
            backfills: BTreeMap::new(),
            unevaluated: BTreeMap::new(),
            task_index: 0,
            statistics: Default::default(),
        };
        for rule in rules.rules() {
            let mut bounds = Bounds::new(rule.clone(), &engine.store);
            engine.backfills.extend(
                checkpoint
                    .backfills
                    .remove(&rule.id())
                    .map(|scope| (rule.id(), Backfill::new(rule, scope))),
            );
            let digest = checkpoint.rule_digests.get(&rule.id());
            if digest != Some(&hash_definition(rule)) {
                engine.evaluate_change(rule, checkpoint.published_ms, digest.is_some());
                checkpoint
                    .shortfalls
                    .retain(|(episode, _)| episode.key.rule != rule.id());
            } else if let Some(saved) = checkpoint.saved_summaries.get(&rule.id()) {
                bounds.restore_summaries(&engine.store, *saved);
            }
            engine.bounds.insert(rule.id(), bounds);
        }
        for (episode, shortfall) in checkpoint.shortfalls {
            if engine.find_bounds(&episode).is_some() {
                engine.get_watch(&episode).shortfall = shortfall;
            }
        }
        checkpoint
            .candidates
            .iter()
            .for_each(|episode| engine.reopen_episode(episode));
        engine
    }

    /// Replaces the rules. In the background, a new or changed rule is evaluated as far back as
    /// [`RuleSet::find_evaluation_start_ms`] requires.
    pub fn set_rules(&mut self, rules: Arc<RuleSet>) {
        let applied_ms = self.store.rules.pack().get_published_ms();
        self.store.set_rules(rules.clone());
        if self.is_index_only {
            return;
        }
        // The evaluator of a pass belongs to one definition.
        self.candidate_ranges = self.collect_ranges();
        self.range_passes.clear();
        let mut previous_bounds = std::mem::take(&mut self.bounds);
        self.backfills.retain(|id, _| rules.get_rule(*id).is_some());
        self.bounds.extend(
            previous_bounds.extract_if(.., |id, bounds| rules.get_rule(*id) == Some(&bounds.rule)),
        );
        for id in previous_bounds.keys() {
            self.store.index.store_cache(*id, &[]);
        }
        self.watches.retain(|key, watch| {
            let Some(previous) = previous_bounds.get(&key.rule) else {
                return true;
            };
            watch.reset_search();
            rules
                .get_rule(key.rule)
                .is_some_and(|rule| rule.timespan_ms() == previous.rule.timespan_ms())
        });
        for rule in rules.rules() {
            if !self.bounds.contains_key(&rule.id()) {
                let previous = previous_bounds.get(&rule.id());
                let previous_ms = previous.and_then(|bounds| bounds.rule.definition().changed_ms);
                match (rule.definition().changed_ms, previous_ms) {
                    // Only names and descriptions differ, so the episodes are the same.
                    (Some(changed_ms), Some(previous_ms)) if changed_ms == previous_ms => {
                        if let Some(backfill) = self.backfills.get_mut(&rule.id()) {
                            *backfill = Backfill::new(rule, backfill.get_scope());
                        }
                    }
                    _ => self.evaluate_change(rule, applied_ms, previous.is_some()),
                }
                self.bounds
                    .insert(rule.id(), Bounds::new(rule.clone(), &self.store));
            }
        }
        self.release_waiting_candidates();
    }

    /// Evaluates as if the facts that `is_excluded` selects were not stored. Unlike masked facts, they
    /// take no part in the two-source test. Only [`Self::reevaluate_facts`] applies it to the past.
    pub fn set_exclusion(&mut self, is_excluded: impl Fn(&Source) -> bool + Send + 'static) {
        self.store.exclusion = Some(Box::new(is_excluded));
    }

    /// Makes the two-source tests take the log of `source` for one of the node `alias`. It must be
    /// called before a fact of that log is inserted or evaluated. Results name the log's own node.
    pub fn set_node_alias(&mut self, source: &Source, alias: u64) {
        self.store.aliases.insert(source, alias);
    }

    /// Evaluates all stored facts again in the background.
    /// Decided episodes are returned again, since their decisions may have used excluded facts.
    pub fn reevaluate_facts(&mut self) {
        self.watches.retain(|_, watch| {
            if watch.status == WatchStatus::Decided {
                watch.status = WatchStatus::Idle;
            }
            watch.reset_search();
            true
        });
        for rule in Vec::from_iter(self.bounds.values().map(|bounds| bounds.rule.clone())) {
            self.start_backfill(&rule, i64::MIN);
        }
    }

    /// Evaluates a new or changed `rule`, whose facts were last evaluated under the pack dated `applied_ms`.
    /// If no publication explains the change, that covers all facts of a new rule and the recent ones of a known one.
    fn evaluate_change(&mut self, rule: &Rule, applied_ms: Option<i64>, was_known: bool) {
        let extent = self.store.get_extent(rule.id(), &VALID_TIMES_MS);
        // The engine has no clock, and the newest fact may be dated ahead.
        let recent_ms = (extent.newest_ms).saturating_sub(MAX_FUTURE_MS + rule.timespan_ms());
        let start_ms = (self.store.rules)
            .find_evaluation_start_ms(rule.id(), applied_ms, extent.oldest_ms)
            .unwrap_or(if was_known { recent_ms } else { i64::MIN });
        self.start_backfill(rule, start_ms);
    }

    /// Looks for the episodes of `rule` from `start_ms` on.
    fn start_backfill(&mut self, rule: &Rule, start_ms: i64) {
        let extent = self.store.get_extent(rule.id(), &VALID_TIMES_MS);
        if extent.fact_count == 0 {
            return;
        }
        let unfinished_ms = self
            .backfills
            .get(&rule.id())
            .map_or(i64::MAX, |backfill| backfill.get_scope().times.start);
        let start_ms = start_ms
            .min(unfinished_ms)
            .clamp(extent.oldest_ms, extent.newest_ms + 1);
        let scope = BackfillScope {
            first_key_hash: 0,
            times: start_ms..extent.newest_ms + 1,
        };
        self.backfills.insert(rule.id(), Backfill::new(rule, scope));
    }

    /// Starts to make the facts inserted so far durable, together with `checkpoint`.
    pub fn commit(&mut self, checkpoint: Vec<u8>) {
        self.evict_bounds();
        self.evict_watches();
        // One rule at a time keeps a commit short.
        let get_unsaved_count = |bounds: &&mut Bounds| bounds.saved.unsaved.fact_count;
        let idle = (self.bounds.values_mut()).filter(|bounds| bounds.get_next_rebuild().is_none());
        if let Some(bounds) = idle.max_by_key(get_unsaved_count)
            && get_unsaved_count(&bounds) > self.limits.unsaved_facts
        {
            bounds.save_summaries(&mut self.store);
        }
        self.bounds
            .values_mut()
            .for_each(|bounds| bounds.reload_count /= 2);
        let (mut candidates, mut shortfalls) = (Vec::new(), Vec::new());
        for (key, watch) in self.watches.iter() {
            let Some(bounds) = self.bounds.get(&key.rule) else {
                continue;
            };
            let episode = Episode {
                key: key.clone(),
                window: watch.window,
                timespan_ms: bounds.rule.timespan_ms(),
            };
            match watch.status {
                WatchStatus::Decided => {}
                WatchStatus::Idle => {
                    shortfalls.push(((Reverse(watch.last_use), episode), watch.shortfall))
                }
                _ => candidates.push(episode),
            }
        }
        candidates.sort_unstable();
        shortfalls.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let shortfalls = shortfalls
            .into_iter()
            .take(MAX_CHECKPOINT_SHORTFALLS)
            .map(|((_, episode), shortfall)| (episode, shortfall))
            .collect();
        let checkpoint = EngineCheckpoint {
            version: CHECKPOINT_VERSION,
            caller_checkpoint: checkpoint,
            retractions: self.store.retractions.clone(),
            rule_digests: self
                .bounds
                .iter()
                .map(|(id, bounds)| (*id, hash_definition(&bounds.rule)))
                .collect(),
            published_ms: self.store.rules.pack().get_published_ms(),
            saved_summaries: self
                .bounds
                .iter()
                .map(|(id, bounds)| (*id, bounds.saved))
                .collect(),
            backfills: self
                .backfills
                .iter()
                .map(|(id, backfill)| (*id, backfill.get_scope()))
                .collect(),
            candidates,
            shortfalls,
            candidate_ranges: self.collect_ranges(),
        };
        self.store.index.commit(serialize_value(&checkpoint));
    }

    /// Returns a checkpoint such that the index holds every fact inserted before its commit.
    pub fn get_checkpoint(&self) -> Option<Vec<u8>> {
        read_checkpoint(&*self.store.index).map(|checkpoint| checkpoint.caller_checkpoint)
    }

    /// Returns whether the index lost facts. The caller then clears it and inserts everything again.
    pub fn is_damaged(&self) -> bool {
        self.store.index.is_damaged()
    }

    /// Removes all facts and the checkpoint. Retractions and decided episodes stay.
    pub fn clear(&mut self) {
        self.store.index.clear();
        for bounds in self.bounds.values_mut() {
            *bounds = Bounds::new(bounds.rule.clone(), &self.store);
        }
        self.watches.retain(|_, watch| {
            watch.reset_search();
            watch.status == WatchStatus::Decided
        });
        self.candidates.clear();
        self.waiting_candidates.clear();
        self.candidate_ranges.clear();
        self.long_ranges.clear();
        self.range_passes.clear();
        self.searches.clear();
        self.copied_episodes.clear();
        self.single_source_episodes.clear();
        self.backfills.clear();
        self.unevaluated.clear();
    }

    /// Permits the index to drop facts older than `before_ms`.
    pub fn expire(&mut self, before_ms: i64) {
        self.store.index.expire(before_ms);
        self.bounds
            .values_mut()
            .for_each(|bounds| bounds.expire(before_ms));
        let mut retractions = std::mem::take(&mut self.store.retractions);
        retractions.retain(|&(time_ms, _, _), rule| {
            time_ms >= before_ms
                || self
                    .store
                    .get_extent(*rule, &(time_ms..time_ms + 1))
                    .fact_count
                    > 0
        });
        self.store.retractions = retractions;
    }
}
