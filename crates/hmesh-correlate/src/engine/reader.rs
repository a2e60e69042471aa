//! Reads facts from the index, without the retracted ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::Engine;
use super::abandoned::AbandonedEpisodes;
use super::scope::{FactClassifier, FactUse};
use crate::encoding::serialize_value;
use crate::evaluator::{KeyFact, has_several_nodes, split_by_time};
use crate::plan::Plan;
use crate::terms::{TermTable, VERSION_1_TERM};
use crate::{
    Direction, EvidenceIndex, Extent, Fact, Key, MAX_POSTING_TERMS, PostedEvent, Posting, RuleId,
    RuleSet, Selection, Source, Term, VALID_TIMES_MS,
};

/// Skipping this many postings of other rules costs about as much as reading one fact.
const SKIPPED_POSTINGS_PER_FACT: u64 = 8;

/// A key with more facts in the times of a search is read from the index each time.
const MAX_CACHED_ENTRIES: usize = 4096;

/// Names one fact by its time, its position in its log, and a hash of its content. Facts that share a
/// term have the same id.
type FactId = (i64, Source, [u8; 32]);
/// The retracted facts and their rules.
pub(super) type Retractions = BTreeMap<FactId, RuleId>;

pub(super) type SourceFilter = Box<dyn Fn(&Source) -> bool + Send>;

/// The ids that the two-source tests use in place of [`Source::node`].
#[derive(Default)]
pub(super) struct NodeAliases {
    by_log: BTreeMap<(u64, u64), u64>,
    nodes: BTreeMap<u64, u64>,
}

impl NodeAliases {
    pub fn insert(&mut self, source: &Source, alias: u64) {
        self.by_log.insert((source.node, source.log), alias);
        self.nodes.insert(alias, source.node);
    }

    /// Returns the alias of the log of `source`, or else its node.
    #[inline]
    pub fn get_alias(&self, source: &Source) -> u64 {
        *(self.by_log.get(&(source.node, source.log))).unwrap_or(&source.node)
    }

    /// Reverses [`Self::get_alias`].
    pub fn get_node(&self, alias: u64) -> u64 {
        *self.nodes.get(&alias).unwrap_or(&alias)
    }
}

pub(super) struct FactStore {
    pub index: Box<dyn EvidenceIndex>,
    /// Change it with [`Self::set_rules`].
    pub rules: Arc<RuleSet>,
    terms: TermTable,
    /// See [`Engine::share_terms`].
    is_sharing_terms: bool,
    /// The terms of the posting being inserted.
    posting_terms: Vec<Term>,
    /// See [`Engine::enable_findings`].
    pub is_reporting_findings: bool,
    pub retractions: Retractions,
    /// Selects the facts that no evaluation reads. Bounds and scans still do.
    pub exclusion: Option<SourceFilter>,
    pub aliases: NodeAliases,
    /// The facts to hold in memory at once: by default about 300 KB of entries.
    pub page_size: usize,
    /// The number of facts read so far, which is also the clock of work budgets.
    pub read_count: u64,
    pub abandoned_episodes: AbandonedEpisodes,
}

fn identify_fact(terms: &TermTable, is_shared: bool, fact: &Fact) -> FactId {
    let contribution = &fact.contribution;
    let Term { id, value } = terms.build_term(contribution, is_shared);
    let event = (contribution.fingerprint, contribution.provenance);
    let content = serialize_value(&(id, value, &contribution.key.entity, event));
    (
        contribution.time_ms,
        fact.source,
        blake3::hash(&content).into(),
    )
}

#[inline]
fn is_retracted(
    retractions: &Retractions,
    fact: &Fact,
    identify: impl Fn(&Fact) -> FactId,
) -> bool {
    let (time_ms, source) = (fact.contribution.time_ms, fact.source);
    // The range lookup avoids hashing every fact.
    !retractions.is_empty()
        && retractions
            .range((time_ms, source, [0; 32])..=(time_ms, source, [u8::MAX; 32]))
            .any(|(retracted, _)| *retracted == identify(fact))
}

impl Engine {
    /// Declares that the caller inserts the facts of each log entry for all rules. They are then stored
    /// once for all leaves with the same [`crate::Rule::iter_shared_terms`], those of later rules too.
    /// It must be called before the first insert or retraction.
    pub fn share_terms(&mut self) {
        self.store.is_sharing_terms = true;
    }

    /// Returns whether the index may hold facts of release 0.1, which no other rule can share.
    pub fn has_version_1_facts(&self) -> bool {
        let extent = (self.store.index).get_extent(&[VERSION_1_TERM], &VALID_TIMES_MS);
        extent.fact_count > 0
    }
}

impl FactStore {
    pub fn new(
        index: Box<dyn EvidenceIndex>,
        rules: Arc<RuleSet>,
        retractions: Retractions,
        page_size: usize,
    ) -> Self {
        Self {
            index,
            terms: TermTable::new(rules.clone()),
            rules,
            is_sharing_terms: false,
            is_reporting_findings: false,
            posting_terms: Vec::new(),
            retractions,
            exclusion: None,
            aliases: NodeAliases::default(),
            page_size,
            read_count: 0,
            abandoned_episodes: AbandonedEpisodes::default(),
        }
    }

    /// Replaces the rules. Facts that were derived in another way than theirs are no longer read.
    pub fn set_rules(&mut self, rules: Arc<RuleSet>) {
        self.terms = TermTable::new(rules.clone());
        self.rules = rules;
    }

    /// Whether the engine reports finding candidates of `rule`.
    pub fn has_findings(&self, rule: RuleId) -> bool {
        self.is_reporting_findings && self.rules.has_findings(rule)
    }

    /// Stores one result of [`crate::split_postings`], without the facts that exceed their limits.
    #[inline]
    pub fn insert_posting(&mut self, entity_hash: u64, facts: &[Fact]) {
        let Fact {
            contribution,
            source,
        } = &facts[0];
        let event = PostedEvent {
            time_ms: contribution.time_ms,
            fingerprint: contribution.fingerprint,
            provenance: contribution.provenance,
            source: *source,
        };
        // One term is reserved for `VERSION_1_TERM`.
        for facts in facts.chunks(MAX_POSTING_TERMS - 1) {
            let terms = &mut self.posting_terms;
            terms.clear();
            for fact in facts
                .iter()
                .filter(|fact| fact.contribution.is_within_limits())
            {
                let term = (self.terms).build_term(&fact.contribution, self.is_sharing_terms);
                if !terms.contains(&term) {
                    terms.push(term);
                }
            }
            if terms.is_empty() {
                continue;
            }
            if self.is_sharing_terms && event.provenance.is_version_1() {
                let (id, value) = (VERSION_1_TERM, Default::default());
                terms.push(Term { id, value });
            }
            self.index.insert(&Posting {
                entity: &contribution.key.entity,
                entity_hash,
                event,
                terms,
            });
        }
    }

    pub fn get_extent(&self, rule: RuleId, times: &Range<i64>) -> Extent {
        self.get_joint_extent(&[rule], times)
    }

    /// Returns the extent of the postings that have a fact of one of `rules`.
    pub fn get_joint_extent(&self, rules: &[RuleId], times: &Range<i64>) -> Extent {
        (self.index).get_extent(&self.terms.get_reader(rules).terms, times)
    }

    /// Returns false only if no key of `rule` has a mark in `times`.
    pub fn may_have_marks(&self, rule: RuleId, times: &Range<i64>) -> bool {
        let reader = self.terms.get_reader(&[rule]);
        self.index.get_extent(&reader.mark_terms, times).fact_count > 0
    }

    pub fn retract_fact(&mut self, fact: &Fact) {
        let id = identify_fact(&self.terms, self.is_sharing_terms, fact);
        self.retractions.insert(id, fact.contribution.key.rule);
    }

    pub fn cancel_retraction(&mut self, fact: &Fact) {
        let identify = |fact: &Fact| identify_fact(&self.terms, self.is_sharing_terms, fact);
        if is_retracted(&self.retractions, fact, identify) {
            self.retractions.remove(&identify(fact));
        }
    }

    /// Like [`EvidenceIndex::read_page`], but visits the facts of `selection.rules`, each after its
    /// entity's hash, and `selection` may be empty.
    pub fn read_page(
        &mut self,
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        mut visit: impl FnMut(u64, &Fact),
    ) {
        if selection.is_empty() {
            return;
        }
        let (reader, mut fact) = (self.terms.cache_reader(&selection.rules), Fact::default());
        let identify = |fact: &Fact| identify_fact(&self.terms, self.is_sharing_terms, fact);
        let mut visit_posting = |posting: &Posting<'_>| {
            reader.visit_facts(posting, &mut fact, |fact| {
                self.read_count += 1;
                if !is_retracted(&self.retractions, fact, identify) {
                    visit(posting.entity_hash, fact);
                }
            })
        };
        let skipped_count = (self.index).read_page(
            &reader.terms,
            selection,
            direction,
            page_size,
            &mut visit_posting,
        );
        self.read_count += skipped_count / SKIPPED_POSTINGS_PER_FACT;
    }

    /// Like [`Self::read_page`], without the excluded facts.
    pub fn read_evidence(
        &mut self,
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        mut visit: impl FnMut(&Fact),
    ) {
        let exclusion = self.exclusion.take();
        self.read_page(selection, direction, page_size, |_, fact| {
            if !exclusion
                .as_ref()
                .is_some_and(|is_excluded| is_excluded(&fact.source))
            {
                visit(fact);
            }
        });
        self.exclusion = exclusion;
    }
}

/// Reads the visible entries of one key.
pub(super) struct KeyReader<'a> {
    pub store: &'a mut FactStore,
    pub plan: &'a Plan,
    pub key: &'a Key,
    pub is_visible: &'a mut dyn FnMut(&Source) -> bool,
    /// Applies to the visible facts.
    pub classify: Option<FactClassifier<'a>>,
    pub cache: EntryCache,
}

/// The entries of the times that a [`KeyReader`] has read last. One search reads them up to four times.
#[derive(Default)]
pub(super) struct EntryCache {
    times: Range<i64>,
    entries: Vec<KeyFact>,
}

impl EntryCache {
    /// Removes the cached times from the end of `times` that `direction` reads first, and returns
    /// their entries. Returns `None` if that end is not cached.
    fn take_times(&self, times: &mut Range<i64>, direction: Direction) -> Option<Vec<KeyFact>> {
        let common = times.start.max(self.times.start)..times.end.min(self.times.end);
        match direction {
            _ if common.is_empty() => return None,
            Direction::Ascending if common.start == times.start => times.start = common.end,
            Direction::Descending if common.end == times.end => times.end = common.start,
            _ => return None,
        }
        let find_index = |time_ms| (self.entries).partition_point(|entry| entry.time_ms < time_ms);
        Some(self.entries[find_index(common.start)..find_index(common.end)].to_vec())
    }

    fn insert(&mut self, times: Range<i64>, entries: &[KeyFact]) {
        let has_room = self.entries.len() + entries.len() <= MAX_CACHED_ENTRIES;
        if has_room && times.start == self.times.end {
            self.entries.extend_from_slice(entries);
            self.times.end = times.end;
        } else if has_room && times.end == self.times.start {
            self.entries.splice(..0, entries.iter().cloned());
            self.times.start = times.start;
        } else if entries.len() <= MAX_CACHED_ENTRIES {
            (self.times, self.entries) = (times, entries.to_vec());
        }
    }
}

pub(super) fn select_key(key: &Key, times: Range<i64>) -> Selection {
    let key_hash = key.get_entity_hash();
    Selection::new(key.rule, key_hash..=key_hash, times)
}

impl KeyReader<'_> {
    /// Returns the stored fact of an entry from [`Self::read_entries`].
    pub fn build_fact(&self, entry: &KeyFact) -> Fact {
        let mut fact = entry.to_fact(self.plan, self.key);
        fact.source.node = self.store.aliases.get_node(entry.source.node);
        fact
    }

    /// Removes some milliseconds from one end of `times`, and returns their entries, sorted.
    pub fn read_entries(
        &mut self,
        times: &mut Range<i64>,
        direction: Direction,
        page_size: usize,
    ) -> Vec<KeyFact> {
        if let Some(entries) = self.cache.take_times(times, direction) {
            return entries;
        }
        let Range { start, end } = *times;
        let entries = self.read_index(times, direction, page_size);
        let read_times = match direction {
            _ if times.is_empty() => start..end,
            Direction::Ascending => start..times.start,
            Direction::Descending => times.end..end,
        };
        self.cache.insert(read_times, &entries);
        entries
    }

    fn read_index(
        &mut self,
        times: &mut Range<i64>,
        direction: Direction,
        page_size: usize,
    ) -> Vec<KeyFact> {
        let mut selection = select_key(self.key, times.clone());
        let mut entries = Vec::new();
        self.store
            .read_evidence(&mut selection, direction, page_size, |fact| {
                if fact.contribution.key == *self.key && (self.is_visible)(&fact.source) {
                    entries.extend(KeyFact::new(self.plan, fact));
                }
            });
        *times = selection.positions.start.time_ms..selection.positions.end.time_ms;
        for entry in &mut entries {
            entry.source.node = self.store.aliases.get_alias(&entry.source);
        }
        // The stable sort merges the sorted runs of the index.
        entries.sort();
        let Some(classify) = self.classify.take() else {
            return entries;
        };
        let mut used = Vec::with_capacity(entries.len());
        for entries in split_by_time(&entries) {
            let has_copies = has_several_nodes(entries);
            for entry in entries {
                let fact_use = classify(&self.build_fact(entry), has_copies);
                used.extend((fact_use != FactUse::Ignored).then(|| KeyFact {
                    is_in_gap: matches!(fact_use, FactUse::InGap | FactUse::Aliased),
                    is_aliased: fact_use == FactUse::Aliased,
                    is_supplement: fact_use == FactUse::Supplement,
                    ..entry.clone()
                }));
            }
        }
        self.classify = Some(classify);
        used
    }
}
