//! Reads facts from the index, without the retracted ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::scope::{FactClassifier, FactUse};
use crate::encoding::serialize_value;
use crate::evaluator::{KeyFact, has_several_nodes, split_by_time};
use crate::plan::Plan;
use crate::{
    Direction, EvidenceIndex, Extent, Fact, IndexedRule, Key, RuleId, RuleSet, Selection, Source,
};

/// Names one fact by its time, its position in its log, and a hash of its content.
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
    /// The index holds the facts of these rules under their derivation ids, so that facts of
    /// another derivation are never read.
    pub rules: Arc<RuleSet>,
    pub retractions: Retractions,
    /// Selects the facts that no evaluation reads. Bounds and scans still do.
    pub exclusion: Option<SourceFilter>,
    pub aliases: NodeAliases,
    /// The facts to hold in memory at once: by default about 300 KB of entries.
    pub page_size: usize,
    /// The number of facts read so far, which is also the clock of work budgets.
    pub read_count: u64,
}

fn identify_fact(fact: &Fact) -> FactId {
    (
        fact.contribution.time_ms,
        fact.source,
        blake3::hash(&serialize_value(&fact.contribution)).into(),
    )
}

#[inline]
fn is_retracted(retractions: &Retractions, fact: &Fact) -> bool {
    let (time_ms, source) = (fact.contribution.time_ms, fact.source);
    // The range lookup avoids hashing every fact.
    !retractions.is_empty()
        && retractions
            .range((time_ms, source, [0; 32])..=(time_ms, source, [u8::MAX; 32]))
            .any(|(retracted, _)| *retracted == identify_fact(fact))
}

impl FactStore {
    fn get_stored_id(&self, id: RuleId) -> IndexedRule {
        self.rules
            .get_rule(id)
            .map_or(id.into(), |rule| IndexedRule {
                id,
                derivation_id: rule.derivation_id(),
            })
    }

    #[inline]
    fn insert(&mut self, key_hash: u64, fact: &Fact) {
        let stored_id = self.get_stored_id(fact.contribution.key.rule);
        self.index.insert(stored_id, key_hash, fact);
    }

    /// Stores one result of [`crate::split_postings`], without the facts that exceed their limits.
    #[inline]
    pub fn insert_posting(&mut self, entity_hash: u64, facts: &[Fact]) {
        for fact in facts
            .iter()
            .filter(|fact| fact.contribution.is_within_limits())
        {
            self.insert(entity_hash, fact);
        }
    }

    pub fn get_extent(&self, rule: RuleId, times: &Range<i64>) -> Extent {
        self.index.get_extent(self.get_stored_id(rule), times)
    }

    pub fn retract_fact(&mut self, fact: &Fact) {
        self.retractions
            .insert(identify_fact(fact), fact.contribution.key.rule);
    }

    pub fn cancel_retraction(&mut self, fact: &Fact) {
        if is_retracted(&self.retractions, fact) {
            self.retractions.remove(&identify_fact(fact));
        }
    }

    /// Like [`EvidenceIndex::read_page`], but `selection` may be empty.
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
        selection.rule = self.get_stored_id(selection.rule.id);
        self.index
            .read_page(selection, direction, page_size, &mut |key_hash, fact| {
                self.read_count += 1;
                if !is_retracted(&self.retractions, fact) {
                    visit(key_hash, fact);
                }
            });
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
                    is_in_gap: fact_use == FactUse::InGap,
                    ..entry.clone()
                }));
            }
        }
        self.classify = Some(classify);
        used
    }
}
