//! Derives the facts of new and changed rules from a site's stored entries, newest first.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{Engine, Fact, Rule, RuleId};
use hmesh_identity::SiteId;
use serde::{Deserialize, Serialize};

use crate::context::{Context, MAX_ROLLBACK_DELAY_MS};
use crate::log::{Coverage, Stream};

const CHUNKS_PER_SLICE: usize = 64;
/// The first period that is derived. Each further one doubles the age reached.
const FIRST_PERIOD_MS: i64 = 3_600_000;
/// The derivation id of a rule that is not in the pack.
const REMOVED_DERIVATION_ID: u32 = 0;

/// What an index holds of one rule.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct RuleProgress {
    derivation_id: u32,
    /// No required episode uses older entries, so they need not be derived.
    oldest_ms: i64,
    is_complete: bool,
}

impl RuleProgress {
    fn is_removed(&self) -> bool {
        self.derivation_id == REMOVED_DERIVATION_ID
    }
}

/// When this node started to derive a rule. Origins then start to thin their withheld logs again.
#[derive(Clone, Copy)]
pub struct DerivationStart {
    pub clock_ms: i64,
    pub unix_ms: i64,
    /// Whether the site has a flood log in the time that is derived, and so may have withheld events.
    pub has_flood: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IndexedRules {
    /// The publication of the pack that has these rules.
    published_ms: Option<i64>,
    progress: BTreeMap<RuleId, RuleProgress>,
    /// Whether this run started the index without any evidence.
    #[serde(skip)]
    has_started_empty: bool,
    /// The last start in this run of each rule's derivation.
    #[serde(skip)]
    starts: BTreeMap<RuleId, DerivationStart>,
    /// For a rule that left the pack, and is not derived again yet: its older events have been evaluated
    /// already. A checkpoint stores this separately, because version 2 has no such field.
    #[serde(skip)]
    pub(super) evaluated_until_ms: BTreeMap<RuleId, i64>,
    /// Limits `evaluated_until_ms` to the entries that preceded the removal. Stored separately too.
    #[serde(skip)]
    pub(super) removals: Vec<Removal>,
}

/// The rules that left the pack together, and the entries that the index had by then.
#[derive(Clone, Serialize, Deserialize)]
pub struct Removal {
    rules: BTreeSet<RuleId>,
    indexed: Coverage,
}

impl IndexedRules {
    /// Whether `fact` is only evidence for other events, because its own episodes need no evaluation.
    fn is_history(&self, fact: &Fact) -> bool {
        let rule = &fact.contribution.key.rule;
        (self.evaluated_until_ms.get(rule))
            .is_some_and(|until_ms| fact.contribution.time_ms < *until_ms)
            && (self.removals.iter()).all(|removal| {
                !removal.rules.contains(rule) || removal.indexed.contains(fact.source.into())
            })
    }

    /// Drops the removals of the rules that have no `evaluated_until_ms`.
    fn prune_removals(&mut self) {
        self.removals.retain_mut(|removal| {
            (removal.rules).retain(|id| self.evaluated_until_ms.contains_key(id));
            !removal.rules.is_empty()
        });
    }
}

#[derive(Default)]
pub struct Derivation {
    pub rules: IndexedRules,
    incomplete: Vec<Arc<Rule>>,
    /// The incomplete rules have all their facts from this time on.
    derived_ms: i64,
    /// `derived_ms` falls to this when `current` is empty.
    period_start_ms: i64,
    current: Coverage,
    /// Entries older than `period_start_ms`.
    older: Coverage,
}

impl Derivation {
    /// Starts deriving the current rules for an index that holds `indexed`. `None` stands for an
    /// index into which every entry has yet to be inserted anyway. The index lacks `unindexed`.
    pub fn start(
        context: &Context,
        site: SiteId,
        indexed: Option<&IndexedRules>,
        unindexed: &Coverage,
    ) -> Self {
        let mut derivation = Derivation {
            derived_ms: i64::MAX,
            period_start_ms: i64::MAX,
            ..Derivation::default()
        };
        let pack = context.rules.pack();
        derivation.rules.published_ms = pack.get_published_ms();
        let held = (context.logs).select_held(site, |log| log.stream.is_evidence());
        derivation.rules.has_started_empty =
            indexed.map_or(held.is_empty(), |rules| rules.has_started_empty);
        // The evidence of an empty disk counts in full, whether it arrives before the pack or after it.
        let is_catching_up = derivation.rules.has_started_empty
            && (pack.get_published_ms())
                .is_some_and(|time_ms| time_ms < context.unix_ms - context.clock_ms);
        let get_evaluated_until = |id| indexed?.evaluated_until_ms.get(&id).copied();
        let is_rollback_late = |id| {
            (pack.get_published_ms())
                .zip(get_evaluated_until(id).or(indexed.and_then(|rules| rules.published_ms)))
                .is_some_and(|(new_ms, old_ms)| {
                    new_ms.saturating_sub(old_ms) > MAX_ROLLBACK_DELAY_MS
                })
        };
        let mut former_progress =
            indexed.map_or_else(BTreeMap::new, |rules| rules.progress.clone());
        former_progress.retain(|id, state| !(state.is_removed() && is_rollback_late(*id)));
        derivation.rules.removals = indexed.map_or_else(Vec::new, |rules| rules.removals.clone());
        derivation.rules.starts = indexed.map_or_else(BTreeMap::new, |rules| rules.starts.clone());
        for removal in &mut derivation.rules.removals {
            removal.rules.retain(|id| former_progress.contains_key(id));
        }
        for rule in context.rules.rules() {
            let former = former_progress.remove(&rule.id());
            // The witness of a required episode may lie anywhere in the window of the change.
            let required_ms = indexed
                .filter(|_| !is_catching_up)
                .and_then(|rules| pack.find_first_change_ms(rule.name(), rules.published_ms))
                .map(|time_ms| time_ms.saturating_sub(time_ms.rem_euclid(rule.timespan_ms())))
                .map(|time_ms| time_ms.saturating_sub(rule.horizon_ms()));
            // The index may have been built during the rule's absence. A rule that returns late is derived
            // like a new one, since the ring evaluates all the facts that it loads.
            let absence = (indexed.and_then(|rules| rules.published_ms))
                .filter(|_| former.is_none() && required_ms.is_some())
                .and_then(|date_ms| {
                    (context
                        .publications
                        .list_absences(&context.rules, rule)
                        .into_iter())
                    .find(|absence| absence.is_rolled_back && absence.dates_ms.contains(&date_ms))
                });
            let former_ms =
                (former.map(|former| former.oldest_ms)).or(absence.as_ref().map(|_| i64::MIN));
            let mut state = RuleProgress {
                derivation_id: rule.derivation_id(),
                oldest_ms: (former_ms.into_iter().chain(required_ms).min()).unwrap_or(i64::MIN),
                is_complete: true,
            };
            state.is_complete = indexed.is_none() || former == Some(state);
            if !state.is_complete {
                // Entries that arrive later are derived whatever their age, as onto an empty disk.
                let mut omitted = held.clone();
                omitted.subtract(&context.logs.storage.select_newer(state.oldest_ms));
                if omitted.is_empty() {
                    state.oldest_ms = i64::MIN;
                }
                derivation.incomplete.push(rule.clone());
                let mut floods =
                    (context.logs).select_held(site, |log| log.stream == Stream::Flood);
                floods.subtract(&context.logs.storage.select_older(state.oldest_ms));
                let start = DerivationStart {
                    clock_ms: context.clock_ms,
                    unix_ms: context.unix_ms,
                    has_flood: !floods.is_empty(),
                };
                derivation.rules.starts.insert(rule.id(), start);
                let until_ms = match absence {
                    Some(absence) => Some(absence.dates_ms[0]),
                    None => get_evaluated_until(rule.id()).filter(|_| {
                        former.is_some_and(|former| former.is_removed() || !former.is_complete)
                    }),
                };
                if let Some(time_ms) = until_ms {
                    // An episode of the absence may have events from one horizon before it.
                    let time_ms = (time_ms.saturating_sub(rule.horizon_ms()))
                        .min(required_ms.unwrap_or(i64::MAX));
                    (derivation.rules.evaluated_until_ms).insert(rule.id(), time_ms);
                }
            }
            derivation.rules.progress.insert(rule.id(), state);
        }
        let mut removed_rules = BTreeSet::new();
        for (id, mut state) in former_progress {
            let until_ms = if state.is_complete && !state.is_removed() {
                removed_rules.insert(id);
                (pack.get_published_ms()).map(|time_ms| time_ms.min(context.unix_ms))
            } else {
                get_evaluated_until(id)
            };
            (derivation.rules.evaluated_until_ms).extend(until_ms.map(|time_ms| (id, time_ms)));
            state.derivation_id = REMOVED_DERIVATION_ID;
            derivation.rules.progress.insert(id, state);
        }
        let mut removal = Removal {
            rules: removed_rules,
            indexed: held.clone(),
        };
        removal.indexed.subtract(unindexed);
        derivation.rules.removals.push(removal);
        derivation.rules.prune_removals();
        if !derivation.incomplete.is_empty() {
            derivation.older = held;
        }
        derivation
    }

    /// Whether the index has the facts of `rule` from `time_ms` on, as far as it ever will.
    pub fn is_derived(&self, rule: RuleId, time_ms: i64) -> bool {
        (self.rules.progress.get(&rule))
            .filter(|state| !state.is_removed())
            .is_some_and(|state| state.is_complete || self.derived_ms <= time_ms)
    }

    pub fn get_start(&self, rule: RuleId) -> Option<DerivationStart> {
        self.rules.starts.get(&rule).copied()
    }

    /// Whether the index has the facts of `rule` at `time_ms` only from entries that followed the pack.
    pub fn is_omitted(&self, rule: RuleId, time_ms: i64) -> bool {
        (self.rules.progress.get(&rule)).is_some_and(|state| time_ms < state.oldest_ms)
    }

    /// Inserts the facts of some chunks into `engine`. Returns whether any work remained.
    pub fn run_slice(&mut self, context: &mut Context, engine: &mut Engine) -> bool {
        if self.incomplete.is_empty() {
            return false;
        }
        let mut facts = Vec::new();
        // An index without a `Removal` knows an entry of the absence only by the pack that matched it.
        let absence_entries = RefCell::new(BTreeSet::new());
        for (chunk, offsets) in
            std::iter::from_fn(|| self.current.pop_chunk()).take(CHUNKS_PER_SLICE)
        {
            context
                .logs
                .derive_facts(chunk, offsets, &mut facts, |observation, origin, facts| {
                    for rule in &self.incomplete {
                        rule.derive_facts(observation, origin, facts);
                        if let Some(&until_ms) = self.rules.evaluated_until_ms.get(&rule.id())
                            && !(self.rules.removals.iter())
                                .any(|removal| removal.rules.contains(&rule.id()))
                            && (context.publications).is_rule_absent(
                                rule,
                                observation.pack_id,
                                until_ms,
                            )
                        {
                            absence_entries
                                .borrow_mut()
                                .insert((rule.id(), origin.source));
                        }
                    }
                });
        }
        // Older events are not derived from every log, so some of their copies would be missing.
        facts.retain(|Fact { contribution, .. }| {
            (self.rules.progress.get(&contribution.key.rule))
                .is_some_and(|state| !state.is_complete && contribution.time_ms >= state.oldest_ms)
        });
        let absence_entries = absence_entries.into_inner();
        let history = Vec::from_iter(facts.extract_if(.., |fact| {
            self.rules.is_history(fact)
                && !absence_entries.contains(&(fact.contribution.key.rule, fact.source))
        }));
        engine.cancel_retractions(&history);
        engine.insert_history(&history);
        engine.insert_or_restore(&facts);
        if self.current.is_empty() {
            self.start_next_period(context);
        }
        true
    }

    fn start_next_period(&mut self, context: &Context) {
        self.derived_ms = if self.older.is_empty() {
            i64::MIN
        } else {
            self.period_start_ms
        };
        for state in self.rules.progress.values_mut() {
            state.is_complete |= self.derived_ms <= state.oldest_ms;
        }
        self.incomplete
            .retain(|rule| !self.rules.progress[&rule.id()].is_complete);
        (self.rules.evaluated_until_ms).retain(|id, _| {
            (self.rules.progress.get(id))
                .is_some_and(|state| state.is_removed() || !state.is_complete)
        });
        self.rules.prune_removals();
        let age_ms = context.unix_ms.saturating_sub(self.period_start_ms);
        self.period_start_ms =
            (context.unix_ms).saturating_sub(age_ms.saturating_mul(2).max(FIRST_PERIOD_MS));
        self.current = self.older.clone();
        self.current
            .subtract(&context.logs.storage.select_older(self.period_start_ms));
        self.older.subtract(&self.current);
    }
}
