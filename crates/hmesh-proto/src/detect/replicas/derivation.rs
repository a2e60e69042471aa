//! Derives facts from a site's stored entries, newest first, while detection goes on: those of all rules if
//! the index is rebuilt, and those of the leaves that a new pack adds. A leaf that computes the same as a
//! leaf of the previous pack needs nothing, because the index holds its term.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{
    Engine, Fact, Observation, ObservationOrigin, Rule, RuleId, RuleSet, TermId,
};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::log::{Coverage, LogId, LogStore};

/// A slice ends with the chunk that reaches this many entries, which take about 5 ms.
const ENTRIES_PER_SLICE: usize = 1024;
/// Reading a chunk costs as much as this many entries.
const ENTRIES_PER_CHUNK: usize = 16;
/// The first period that is derived. Each further one doubles the age reached, up to the longest.
const FIRST_PERIOD_MS: i64 = 3_600_000;
const MAX_PERIOD_MS: i64 = 86_400_000;
/// Bounds the number of periods whatever the event times are.
const MAX_PERIODIC_AGE_MS: i64 = 400 * MAX_PERIOD_MS;

/// Gets the entries that a slice has read, their facts, and the rules of those, so that the summaries need
/// no pass of their own.
pub type SliceObserver<'a> = &'a mut dyn FnMut(&Coverage, &[Fact], &[Arc<Rule>]);

/// Entries that are read back in time, all logs together, so that consecutive facts have similar times.
#[derive(Default)]
pub struct ReverseScan {
    pub unread: Coverage,
    /// For each log of `unread`, the event time down to which it has been read.
    times_ms: BTreeMap<LogId, i64>,
}

impl ReverseScan {
    pub fn new(unread: Coverage) -> Self {
        let times_ms = BTreeMap::new();
        Self { unread, times_ms }
    }

    /// Returns the next entries and the facts that `derive` gives them, or `None` if no entry is left.
    pub fn read_slice(
        &mut self,
        logs: &mut LogStore,
        derive: impl Fn(&Observation, &ObservationOrigin, &mut Vec<Fact>),
    ) -> Option<(Coverage, Vec<Fact>)> {
        let (mut entries, mut facts, mut cost) = (Coverage::default(), Vec::new(), 0);
        while cost < ENTRIES_PER_SLICE {
            let get_time_ms = |log: &LogId| *self.times_ms.get(log).unwrap_or(&i64::MAX);
            let Some(log) = self.unread.iter_logs().max_by_key(get_time_ms) else {
                break;
            };
            let mut last_chunk_start = facts.len();
            while cost < ENTRIES_PER_SLICE
                && let Some((chunk, offsets)) = self.unread.pop_chunk_of(log)
            {
                (last_chunk_start, cost) =
                    (facts.len(), cost + offsets.len().max(ENTRIES_PER_CHUNK));
                entries.insert(
                    log,
                    chunk.get_position(offsets.start).sequence
                        ..chunk.get_position(offsets.end - 1).sequence + 1,
                );
                logs.derive_facts(chunk, offsets, &mut facts, &derive);
            }
            let times_ms = (facts[last_chunk_start..].iter()).map(|fact| fact.contribution.time_ms);
            if self.unread.get_last_range(log).is_none() {
                self.times_ms.remove(&log);
            } else if let Some(newest_ms) = times_ms.max() {
                self.times_ms.insert(log, newest_ms);
            }
        }
        (cost > 0).then_some((entries, facts))
    }
}

/// What an index holds of one rule.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct RuleProgress {
    derivation_id: u32,
    /// Older facts are stored without an evaluation, if the pack does not limit the rule's episodes itself.
    evaluated_from_ms: i64,
    is_complete: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IndexedRules {
    /// The publication of the pack that has these rules.
    published_ms: Option<i64>,
    progress: BTreeMap<RuleId, RuleProgress>,
    /// The terms of these rules that the index holds for all entries.
    complete_terms: BTreeSet<TermId>,
    /// Whether the incomplete rules date from a start without an index.
    is_rebuilding: bool,
    /// The entries from which the incomplete rules have yet to be derived.
    underived: Coverage,
}

impl IndexedRules {
    /// Returns the progress of the current `rule`, if the index has derived it in the same way.
    fn find_progress(&self, rule: &Rule) -> Option<RuleProgress> {
        let stored = self.progress.get(&rule.id()).copied();
        stored.filter(|stored| stored.derivation_id == rule.derivation_id())
    }

    /// Returns [`RuleProgress::evaluated_from_ms`] for `rule`, which is one of `rules`.
    fn find_evaluation_start_ms(&self, rules: &RuleSet, rule: &Rule) -> i64 {
        let has_scope = (rules.get_versions(rule.id())).is_some_and(|all| all.has_scope());
        let start_ms = (rules.find_evaluation_start_ms(rule.id(), self.published_ms, i64::MIN))
            .map(|start_ms| start_ms.saturating_sub(rule.horizon_ms()));
        let resumed_ms = self
            .find_progress(rule)
            .map(|resumed| resumed.evaluated_from_ms);
        (resumed_ms.into_iter().chain(start_ms).min())
            .filter(|_| !has_scope)
            .unwrap_or(i64::MIN)
    }
}

#[derive(Default)]
pub struct Derivation {
    /// Its `underived` are the entries older than `period_start_ms`.
    rules: IndexedRules,
    incomplete: Vec<Arc<Rule>>,
    /// The leaves of the incomplete rules whose terms are complete.
    complete_leaves: BTreeSet<(RuleId, u32)>,
    /// The incomplete rules have all their facts from this time on.
    derived_ms: i64,
    /// `derived_ms` falls to this when `current` is finished.
    period_start_ms: i64,
    current: ReverseScan,
}

impl Derivation {
    /// Starts deriving all rules from `entries`, for an empty index.
    pub fn start_rebuild(context: &Context, engine: &Engine, entries: Coverage) -> Self {
        let mut derivation = Self::start(context, engine, entries, &IndexedRules::default());
        derivation.rules.is_rebuilding = !derivation.incomplete.is_empty();
        derivation
    }

    /// Starts deriving what the current rules lack of `entries`, for an index that holds `indexed`.
    pub fn start(
        context: &Context,
        engine: &Engine,
        entries: Coverage,
        indexed: &IndexedRules,
    ) -> Self {
        let mut derivation = Derivation {
            derived_ms: i64::MAX,
            period_start_ms: i64::MAX,
            ..Derivation::default()
        };
        derivation.rules.published_ms = context.rules.pack().get_published_ms();
        let (has_version_1_facts, mut is_resumed) = (engine.has_version_1_facts(), true);
        for rule in context.rules.rules() {
            let terms = Vec::from_iter(rule.iter_shared_terms());
            let stored = Vec::from_iter(
                (terms.iter()).filter(|(_, term)| indexed.complete_terms.contains(term)),
            );
            (derivation.rules.complete_terms).extend(stored.iter().map(|(_, term)| *term));
            let resumed = indexed.find_progress(rule);
            let is_shared = stored.len() == terms.len() && !has_version_1_facts;
            let progress = RuleProgress {
                derivation_id: rule.derivation_id(),
                evaluated_from_ms: indexed.find_evaluation_start_ms(&context.rules, rule),
                is_complete: resumed.map_or(is_shared, |resumed| resumed.is_complete),
            };
            derivation.rules.progress.insert(rule.id(), progress);
            if !progress.is_complete {
                is_resumed &= resumed.is_some();
                derivation.incomplete.push(rule.clone());
                (derivation.complete_leaves)
                    .extend(stored.iter().map(|(leaf, _)| (rule.id(), *leaf)));
            }
        }
        derivation.rules.is_rebuilding = indexed.is_rebuilding;
        derivation.rules.underived = match is_resumed {
            true => entries.select_common(&indexed.underived),
            false => entries,
        };
        if derivation.incomplete.is_empty() || derivation.rules.underived.is_empty() {
            derivation.finish();
        }
        derivation
    }

    /// Returns what a checkpoint records.
    pub fn get_indexed_rules(&self) -> IndexedRules {
        let mut rules = self.rules.clone();
        rules.underived.extend(self.current.unread.iter());
        rules
    }

    /// Whether the index has the facts of `rule` from `time_ms` on.
    pub fn is_derived(&self, rule: RuleId, time_ms: i64) -> bool {
        (self.rules.progress.get(&rule))
            .is_some_and(|progress| progress.is_complete || self.derived_ms <= time_ms)
    }

    /// Whether no rebuild of the whole index has yet to reach `time_ms`.
    pub fn is_rebuilt_from(&self, time_ms: i64) -> bool {
        !self.rules.is_rebuilding || self.derived_ms <= time_ms
    }

    /// Derives the facts of some chunks, if any work remains. It inserts those that need no evaluation into
    /// `engine`, and returns the others, which the caller must insert at once.
    pub fn derive_slice(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        observe_slice: SliceObserver<'_>,
    ) -> Option<Vec<Fact>> {
        if self.incomplete.is_empty() {
            return None;
        }
        let (rules, incomplete) = (&context.rules, &self.incomplete);
        let derive =
            |observation: &Observation, origin: &ObservationOrigin, facts: &mut Vec<Fact>| {
                if incomplete.len() == rules.rules().len() {
                    return rules.derive_indexed_facts(observation, origin, facts);
                }
                (incomplete.iter())
                    .for_each(|rule| rule.derive_indexed_facts(observation, origin, facts));
            };
        let (entries, mut facts) =
            (self.current.read_slice(&mut context.logs, derive)).unwrap_or_default();
        observe_slice(&entries, &facts, incomplete);
        facts.retain(|Fact { contribution, .. }| {
            !(self.complete_leaves).contains(&(contribution.key.rule, contribution.matched_rule))
                || contribution.provenance.is_version_1()
        });
        let history = Vec::from_iter(facts.extract_if(.., |Fact { contribution, .. }| {
            (self.rules.progress.get(&contribution.key.rule))
                .is_some_and(|progress| contribution.time_ms < progress.evaluated_from_ms)
        }));
        engine.cancel_retractions(&history);
        engine.insert_history(&history);
        while self.current.unread.is_empty() && !self.incomplete.is_empty() {
            self.start_next_period(context);
        }
        Some(facts)
    }

    fn finish(&mut self) {
        for rule in self.incomplete.drain(..) {
            (self.rules.complete_terms).extend(rule.iter_shared_terms().map(|(_, term)| term));
        }
        (self.rules.progress.values_mut()).for_each(|progress| progress.is_complete = true);
        (self.rules.is_rebuilding, self.rules.underived) = Default::default();
    }

    fn start_next_period(&mut self, context: &Context) {
        let older = &mut self.rules.underived;
        if older.is_empty() {
            return self.finish();
        }
        self.derived_ms = self.period_start_ms;
        let age_ms = context.unix_ms.saturating_sub(self.period_start_ms).max(0);
        self.period_start_ms = match age_ms < MAX_PERIODIC_AGE_MS {
            true => context.unix_ms - age_ms - age_ms.clamp(FIRST_PERIOD_MS, MAX_PERIOD_MS),
            false => i64::MIN,
        };
        let mut current = older.clone();
        current.subtract(&context.logs.storage.select_older(self.period_start_ms));
        older.subtract(&current);
        self.current = ReverseScan::new(current);
    }
}
