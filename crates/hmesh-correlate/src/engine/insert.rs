//! The insert path: one update of the entity's record for each posting, and one bound for each fact.

use smallvec::SmallVec;

use super::bounds::Assessment;
use super::layout::{FULL_SHARE, Increment};
use super::record::MAX_STRENGTH;
use super::{Engine, get_windows};
use crate::{Extent, Fact, split_postings};

/// The records of this many postings are prefetched together, and then the memory budgets are checked.
pub(super) const POSTINGS_PER_BATCH: usize = 32;

/// A fact that gives evidence to its rule.
struct CountedFact<'a> {
    fact: &'a Fact,
    slot: usize,
    /// `None` for a flood marker.
    leaf: Option<usize>,
    increment: Increment,
}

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
        let (mut postings, mut extent) = (split_postings(facts), Extent::default());
        let mut batch = SmallVec::<[_; POSTINGS_PER_BATCH]>::new();
        loop {
            batch.clear();
            batch.extend(postings.by_ref().take(POSTINGS_PER_BATCH));
            let entities = batch
                .iter()
                .map(|(_, posting)| &posting[0].contribution.key.entity[..]);
            self.entities.prefetch_records(entities);
            for &(entity_hash, posting) in &batch {
                self.store.insert_posting(entity_hash, posting);
            }
            for &(entity_hash, posting) in &batch {
                self.count_posting(entity_hash, posting, evaluation, &mut extent);
            }
            self.enforce_budgets();
            if batch.len() < POSTINGS_PER_BATCH {
                break;
            }
        }
        self.snapshots.record_inserts(extent);
    }

    /// Adds `posting` to the record of its entity and to `extent`, and evaluates its facts.
    #[inline]
    fn count_posting(
        &mut self,
        entity_hash: u64,
        posting: &[Fact],
        evaluation: Evaluation,
        extent: &mut Extent,
    ) {
        let mut counted = SmallVec::<[CountedFact; 16]>::new();
        for fact in posting {
            let contribution = &fact.contribution;
            if !contribution.is_within_limits() {
                self.statistics.rejected_facts += 1;
                continue;
            }
            self.statistics.inserted_facts += 1;
            extent.add_fact(contribution.time_ms);
            if let Some(slot) = self.bounds.find_slot(contribution.key.rule)
                && let bounds = &mut self.bounds[slot]
                && let Some((leaf, increment)) = bounds.prepare_insert(contribution)
            {
                bounds.newest_ms = bounds.newest_ms.max(contribution.time_ms);
                counted.push(CountedFact {
                    fact,
                    slot,
                    leaf,
                    increment,
                });
            }
        }
        let Some(CountedFact { fact, .. }) = counted.first() else {
            return;
        };
        let insert_count = self.statistics.inserted_facts;
        let index = (self.entities).open_record(&fact.contribution.key.entity, insert_count);
        self.entities.update_record(index, |record| {
            (record.activity).add_fact(&fact.source, fact.contribution.time_ms);
            record.add_increments(
                (counted.iter())
                    .map(|item| (item.slot, &self.bounds[item.slot].layout, item.increment)),
            );
        });
        // An index-only engine needs a bound only for the record's strength.
        if self.is_index_only && self.entities.get_entry(index).1.strength == MAX_STRENGTH {
            return;
        }
        for item in &counted {
            self.evaluate_fact(item, entity_hash, index, evaluation);
        }
    }

    /// Queues the episodes that a fact may complete, which the record at `index` has counted.
    #[inline]
    fn evaluate_fact(
        &mut self,
        &CountedFact {
            fact,
            slot,
            leaf,
            increment,
        }: &CountedFact,
        entity_hash: u64,
        index: usize,
        evaluation: Evaluation,
    ) -> Option<()> {
        let (contribution, insert_count) = (&fact.contribution, self.statistics.inserted_facts);
        let (key, time_ms) = (&contribution.key, contribution.time_ms);
        let bounds = &mut self.bounds[slot];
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
        let strength = bound.share.min(FULL_SHARE) / (FULL_SHARE / u64::from(MAX_STRENGTH));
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
