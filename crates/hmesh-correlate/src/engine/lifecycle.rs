//! Creating an engine, changing its rules, checkpoints and expiry.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hmesh_event::MAX_FUTURE_MS;
use serde::{Deserialize, Serialize};

use super::backfill::{Backfill, BackfillScope};
use super::bounds::Bounds;
use super::reader::{FactStore, Retractions};
use super::record::{Activity, Cell, edit_slice};
use super::shortfall::Shortfall;
use super::snapshot::Snapshot;
use super::watch::Watch;
use super::{Engine, Limits};
use crate::encoding::serialize_value;
use crate::{Episode, EvidenceIndex, Key, Rule, RuleId, RuleSet, Source, VALID_TIMES_MS};

/// It also covers the layout of snapshots.
const CHECKPOINT_VERSION: u8 = 8;
/// The records of an index-only engine only nominate its top keys.
const INDEX_ONLY_RECORD_BYTES: usize = 2 << 20;

/// What the engine stores in the index at a commit. It includes the unfinished work, because the
/// caller does not insert the facts before its checkpoint again. The candidates that the caller has
/// taken belong in its own checkpoint.
#[derive(Default, Serialize, Deserialize)]
struct EngineCheckpoint {
    version: u8,
    caller_checkpoint: Vec<u8>,
    retractions: Retractions,
    rule_digests: BTreeMap<RuleId, [u8; 32]>,
    /// The publication of the pack that has these rules.
    published_ms: Option<i64>,
    snapshot: Snapshot,
    backfills: BTreeMap<RuleId, BackfillScope>,
    candidates: Vec<Episode>,
    /// These spare a restart the searches of the busiest undecided keys.
    shortfalls: Vec<(Episode, Shortfall)>,
    candidate_ranges: BTreeMap<Key, Range<i64>>,
}

pub(super) fn hash_definition(rule: &Rule) -> [u8; 32] {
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
        engine.limits.record_bytes = INDEX_ONLY_RECORD_BYTES;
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
            bounds: Default::default(),
            entities: Default::default(),
            eviction: Default::default(),
            snapshots: Default::default(),
            expiry_ms: i64::MIN,
            cached_episodes: Default::default(),
            kept_partial_bytes: 0,
            added_partial_bytes: 0,
            costly_episodes: Default::default(),
            candidates: Default::default(),
            waiting_candidates: Vec::new(),
            candidate_ranges: checkpoint.candidate_ranges,
            long_ranges: BTreeMap::new(),
            range_passes: Default::default(),
            pass_counts: BTreeMap::new(),
            searches: Default::default(),
            copied_episodes: Default::default(),
            single_source_episodes: Default::default(),
            finding_candidates: Default::default(),
            backfills: BTreeMap::new(),
            unevaluated: BTreeMap::new(),
            task_index: 0,
            statistics: Default::default(),
        };
        for rule in rules.rules() {
            (engine.bounds).push(Bounds::new(rule.clone(), &engine.store));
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
            }
        }
        if engine.restore_snapshot(&checkpoint.snapshot).is_some() {
            engine.snapshots.complete = checkpoint.snapshot;
        }
        for (episode, shortfall) in checkpoint.shortfalls {
            if engine.find_bounds(&episode).is_some() {
                engine.get_watch(&episode).shortfall = shortfall;
                engine.costly_episodes.insert(episode);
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
        // The evaluator of a pass belongs to one definition.
        self.candidate_ranges = self.collect_ranges();
        self.range_passes.clear();
        self.backfills.retain(|id, _| rules.get_rule(*id).is_some());
        self.snapshots.cancel_write();
        let previous_bounds = std::mem::take(&mut self.bounds).into_bounds();
        let mut changes = vec![None; previous_bounds.len()];
        let mut previous_bounds = BTreeMap::from_iter(
            (previous_bounds.into_iter().enumerate()).map(|item| (item.1.rule.id(), item)),
        );
        for (slot, rule) in rules.rules().iter().enumerate() {
            let previous = previous_bounds.remove(&rule.id());
            if let Some((previous_slot, bounds)) = &previous
                && bounds.rule.timespan_ms() == rule.timespan_ms()
            {
                changes[*previous_slot] = Some((slot, bounds.rule != *rule));
            }
            let bounds = match previous.map(|(_, bounds)| bounds) {
                Some(bounds) if bounds.rule == *rule => bounds,
                previous => {
                    self.apply_definition(rule, previous.map(|bounds| bounds.rule), applied_ms);
                    Bounds::new(rule.clone(), &self.store)
                }
            };
            self.bounds.push(bounds);
        }
        self.move_slots(&changes);
        self.update_finding_rules();
        self.release_waiting_candidates();
    }

    /// Starts the evaluation that the replacement of the `previous` definition by `rule` needs.
    fn apply_definition(
        &mut self,
        rule: &Rule,
        previous: Option<Arc<Rule>>,
        applied_ms: Option<i64>,
    ) {
        let previous_ms = previous
            .as_ref()
            .and_then(|rule| rule.definition().changed_ms);
        match (rule.definition().changed_ms, previous_ms) {
            // Only names and descriptions differ, so the episodes are the same.
            (Some(changed_ms), Some(previous_ms)) if changed_ms == previous_ms => {
                if let Some(backfill) = self.backfills.get_mut(&rule.id()) {
                    *backfill = Backfill::new(rule, backfill.get_scope());
                }
            }
            _ => self.evaluate_change(rule, applied_ms, previous.is_some()),
        }
    }

    /// Updates all records. For each former slot, `changes` has the new one and whether the rule's
    /// definition differs, or `None` if the rule's windows no longer exist.
    fn move_slots(&mut self, changes: &[Option<(usize, bool)>]) {
        if (changes.iter().enumerate()).all(|(slot, change)| *change == Some((slot, false))) {
            return;
        }
        self.entities.update_records(|record| {
            record.unevicted_slots = Default::default();
            edit_slice(&mut record.cells, |cells| {
                cells.retain_mut(|cell| {
                    let change = changes[cell.get_slot()]
                        .filter(|(_, is_changed)| !is_changed || cell.get_channel().is_none());
                    change.map(|(slot, _)| cell.set_slot(slot)).is_some()
                });
                cells.sort_by_key(Cell::get_slot);
            });
            edit_slice(&mut record.watches, |watches| {
                watches.retain_mut(|watch| {
                    let Some((slot, is_changed)) = changes[watch.slot] else {
                        return false;
                    };
                    watch.slot = slot;
                    if is_changed {
                        watch.reset_search();
                        watch.changed_ms = i64::MIN;
                    }
                    true
                });
                watches.sort_by_key(|watch| watch.slot);
            });
        });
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
        self.entities.update_records(|record| {
            edit_slice(&mut record.cells, |cells| {
                cells.retain(|cell| cell.get_channel().is_some())
            });
            record.watches.iter_mut().for_each(Watch::reset_search);
        });
        for rule in Vec::from_iter(self.bounds.iter().map(|bounds| bounds.rule.clone())) {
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
    pub(super) fn start_backfill(&mut self, rule: &Rule, start_ms: i64) {
        let extent = self.store.get_extent(rule.id(), &VALID_TIMES_MS);
        if extent.fact_count == 0 || self.is_index_only {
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
        let queues = (self.candidates.iter().chain(&self.searches)).chain(&self.waiting_candidates);
        let mut candidates = Vec::from_iter(queues.cloned());
        candidates.retain(|episode| {
            self.find_watch(episode)
                .is_some_and(|watch| watch.is_in_queue())
        });
        let mut shortfalls = Vec::new();
        for episode in std::mem::take(&mut self.costly_episodes) {
            if let Some(watch) = self.find_watch(&episode) {
                if !watch.is_in_queue() && !watch.shortfall.is_met() {
                    shortfalls.push((episode.clone(), watch.shortfall));
                }
                self.costly_episodes.insert(episode);
            }
        }
        let evaluated = self.bounds.iter().filter(|_| !self.is_index_only);
        let checkpoint = EngineCheckpoint {
            version: CHECKPOINT_VERSION,
            caller_checkpoint: checkpoint,
            retractions: self.store.retractions.clone(),
            rule_digests: evaluated
                .map(|bounds| (bounds.rule.id(), hash_definition(&bounds.rule)))
                .collect(),
            published_ms: self.store.rules.pack().get_published_ms(),
            snapshot: self.snapshots.complete.clone(),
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
        self.start_snapshot_if_due();
    }

    /// Returns a checkpoint such that the index holds every fact inserted before its commit.
    pub fn get_checkpoint(&self) -> Option<Vec<u8>> {
        read_checkpoint(&*self.store.index).map(|checkpoint| checkpoint.caller_checkpoint)
    }

    /// Ends the engine, and returns its index, over which another can be created.
    pub fn into_index(self) -> Box<dyn EvidenceIndex> {
        self.store.index
    }

    /// Returns whether the index lost facts. The caller then clears it and inserts everything again.
    pub fn is_damaged(&self) -> bool {
        self.store.index.is_damaged()
    }

    /// Removes all facts and the checkpoint. Retractions and decided episodes stay.
    pub fn clear(&mut self) {
        self.store.index.clear();
        for bounds in self.bounds.iter_mut() {
            *bounds = Bounds::new(bounds.rule.clone(), &self.store);
        }
        self.entities.update_records(|record| {
            edit_slice(&mut record.cells, |cells| {
                cells.retain(|cell| cell.get_channel().is_none())
            });
            (record.watches, record.activity) = (Box::default(), Activity::default());
        });
        self.snapshots = Default::default();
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
        self.expiry_ms = before_ms;
        self.bounds
            .iter_mut()
            .for_each(|bounds| bounds.expire(before_ms));
        self.clean_expired_records();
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
