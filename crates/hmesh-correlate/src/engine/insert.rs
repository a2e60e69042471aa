//! The insert path: one lookup of the entity's record for each posting, and one update for each fact.

use super::bounds::Assessment;
use super::layout::FULL_SHARE;
use super::{Engine, get_windows};
use crate::{Extent, Fact, split_postings};

/// The number of facts between two checks of the memory budgets.
const FACTS_PER_BATCH: usize = 512;

/// When the episodes that a fact may complete are looked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Evaluation {
    Immediate,
    /// After [`Engine::start_evaluation`].
    Deferred,
    /// Deferred for the facts that no episode from this time on can use, and otherwise immediate.
    DeferredBefore(i64),
    Never,
}

impl Engine {
    /// Stores `fact`. Facts may come in any order, late, and repeatedly.
    pub fn insert(&mut self, fact: Fact) {
        self.insert_facts(&[fact]);
    }

    /// Like [`insert`](Self::insert) for each of `facts`, but faster.
    pub fn insert_facts(&mut self, facts: &[Fact]) {
        self.store_facts(facts, Evaluation::Immediate);
    }

    pub(super) fn store_facts(&mut self, facts: &[Fact], evaluation: Evaluation) {
        let (mut extent, mut batch_start) = (Extent::default(), self.statistics.inserted_facts);
        for (entity_hash, posting) in split_postings(facts) {
            self.store.insert_posting(entity_hash, posting);
            let mut record_index = None;
            for fact in posting {
                if !fact.contribution.is_within_limits() {
                    self.statistics.rejected_facts += 1;
                    continue;
                }
                self.statistics.inserted_facts += 1;
                extent.add_fact(fact.contribution.time_ms);
                self.count_fact(fact, entity_hash, &mut record_index, evaluation);
            }
            if self.statistics.inserted_facts >= batch_start + FACTS_PER_BATCH as u64 {
                batch_start = self.statistics.inserted_facts;
                self.enforce_budgets();
            }
        }
        self.snapshots.record_inserts(extent);
        self.enforce_budgets();
    }

    /// Adds `fact` to the record of its entity, and queues the episodes that it may complete. The facts
    /// of one posting share `record_index`.
    #[inline]
    fn count_fact(
        &mut self,
        fact: &Fact,
        entity_hash: u64,
        record_index: &mut Option<usize>,
        evaluation: Evaluation,
    ) -> Option<()> {
        let (contribution, insert_count) = (&fact.contribution, self.statistics.inserted_facts);
        let (key, time_ms) = (&contribution.key, contribution.time_ms);
        let slot = self.bounds.find_slot(key.rule)?;
        let bounds = &mut self.bounds[slot];
        let (leaf, increment) = bounds.prepare_insert(contribution)?;
        bounds.newest_ms = bounds.newest_ms.max(time_ms);
        let index = *record_index.get_or_insert_with(|| {
            let index = self.entities.open_record(&key.entity, insert_count);
            (self.entities.get_record_mut(index).activity).add_fact(&fact.source, time_ms);
            index
        });
        (self.entities).update_record(index, |record| {
            record.add_increment(slot, &bounds.layout, increment);
        });
        let record = self.entities.get_record_mut(index);
        let (plan, timespan_ms) = (&*bounds.rule.plan, bounds.rule.timespan_ms());
        let last_ms = time_ms + plan.root().horizon_ms - 1;
        if record.watches.iter().any(|watch| watch.slot == slot) {
            let units = leaf.map_or(0, |leaf| {
                plan.get_units(&plan.leaves[leaf].path[0], &contribution.value)
            });
            let node = self.store.aliases.get_alias(&fact.source);
            for watch in record.select_watches(slot, get_windows(time_ms..=last_ms, timespan_ms)) {
                watch.last_use = insert_count;
                watch.record_change(time_ms);
                watch.shortfall.record_insert(leaf, time_ms, units, node);
            }
        }
        let evaluation = match evaluation {
            Evaluation::DeferredBefore(recent_ms) if last_ms + 1 < recent_ms => {
                Evaluation::Deferred
            }
            Evaluation::DeferredBefore(_) => Evaluation::Immediate,
            other => other,
        };
        if evaluation == Evaluation::Deferred && !self.is_index_only {
            (self.unevaluated.entry(key.rule).or_default()).add_fact(time_ms);
        }
        if evaluation != Evaluation::Immediate {
            return None;
        }
        let latest_ms = last_ms.min(bounds.newest_ms);
        let window = time_ms.div_euclid(timespan_ms);
        if latest_ms < (window + 1) * timespan_ms && record.is_decided(slot, window) {
            return None;
        }
        let bound = bounds.compute_bound((slot, record), entity_hash, (time_ms, increment.slice));
        let strength = bound.share.min(FULL_SHARE) / (FULL_SHARE / 16);
        record.strength = record.strength.max(strength as u8);
        if bound.assessment == Assessment::Impossible || self.is_index_only {
            return None;
        }
        if bound.assessment == Assessment::Unknown && bounds.record_miss(&self.store, time_ms) {
            self.snapshots.cancel_write();
        }
        let times = time_ms..=last_ms.min(bound.newest_ms);
        if record.has_due_window(slot, get_windows(times.clone(), timespan_ms)) {
            self.enqueue_times(key, time_ms, times, timespan_ms);
        }
        Some(())
    }
}
