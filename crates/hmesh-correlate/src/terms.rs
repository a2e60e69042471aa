//! Translates between facts and the terms of postings.
//!
//! A fact has one of four kinds of term:
//!
//! - A *shared* term names a detection rule and a projection, and no correlation. Every leaf that
//!   computes the same from the same detection rule reads it, including leaves of later packs.
//! - A *leaf* term belongs to one leaf of one derivation of one rule. It serves an index whose facts are
//!   selected by rule, as a ring owner's are.
//! - A *mark* term accompanies a shared or a leaf term, and holds the marks of its facts without their leaf.
//! - A *rule* term holds the rest: the facts of release 0.1, and those of an unknown rule or leaf. Its
//!   value starts with [`Contribution::matched_rule`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::serialize_value;
use crate::evidence::copy_bytes;
use crate::{
    CompactBytes, Contribution, Fact, MARK_RULE, Posting, Rule, RuleId, RuleSet, Term, TermId,
};

/// Accompanies each fact of release 0.1, so that an index can tell whether it has any. No rule reads it.
pub(crate) const VERSION_1_TERM: TermId = TermId(1);
/// Bounds the memory of [`TermTable::readers`] beyond one reader for each rule.
const MAX_MULTI_RULE_READERS: usize = 64;

fn hash_term(description: &impl serde::Serialize) -> TermId {
    TermId(xxh3_64(&serialize_value(description)))
}

fn get_mark_term(term: TermId) -> TermId {
    TermId(!term.0)
}

fn get_rule_term(id: RuleId, derivation_id: u32) -> TermId {
    TermId(u64::from(id.0) << u32::BITS | u64::from(derivation_id))
}

impl Rule {
    /// Returns the [`Contribution::matched_rule`] and the shared term of each leaf.
    pub fn iter_shared_terms(&self) -> impl Iterator<Item = (u32, TermId)> {
        (self.plan.leaves.iter().zip(self.projections.iter()))
            .map(|(leaf, projection)| (leaf.id, hash_term(&(leaf.detection_id, projection))))
    }

    /// Returns the id, the shared term and the leaf term of each leaf.
    fn iter_leaf_terms(&self) -> impl Iterator<Item = (u32, TermId, TermId)> {
        self.iter_shared_terms().map(|(leaf, shared)| {
            let own = hash_term(&(self.id(), self.derivation_id(), leaf));
            (leaf, shared, own)
        })
    }
}

/// What a term holds for one rule.
#[derive(Clone, Copy)]
enum TermUse {
    Leaf(u32),
    MarkOfLeaf(u32),
    Rule,
}

type Target = (RuleId, TermUse);

/// Turns postings into the facts of some rules.
#[derive(Default)]
pub(crate) struct TermReader {
    /// Sorted and distinct.
    pub terms: Vec<TermId>,
    /// The mark terms among `terms`, sorted and distinct.
    pub mark_terms: Vec<TermId>,
    /// For each of `terms`, the rules that read it.
    targets: Vec<SmallVec<[Target; 2]>>,
}

impl TermReader {
    fn new(rules: &RuleSet, ids: &[RuleId]) -> Self {
        let mut targets = BTreeMap::<_, SmallVec<_>>::new();
        let mut mark_terms = BTreeSet::new();
        for &id in ids {
            let rule = rules.get_rule(id);
            let rule_term = get_rule_term(id, rule.map_or(0, |rule| rule.derivation_id()));
            targets
                .entry(rule_term)
                .or_default()
                .push((id, TermUse::Rule));
            for (leaf, shared, own) in rule.into_iter().flat_map(|rule| rule.iter_leaf_terms()) {
                for term in [shared, own] {
                    targets
                        .entry(term)
                        .or_default()
                        .push((id, TermUse::Leaf(leaf)));
                    let mark_term = get_mark_term(term);
                    targets
                        .entry(mark_term)
                        .or_default()
                        .push((id, TermUse::MarkOfLeaf(leaf)));
                    mark_terms.insert(mark_term);
                }
            }
        }
        let (terms, targets) = targets.into_iter().unzip();
        Self {
            terms,
            mark_terms: Vec::from_iter(mark_terms),
            targets,
        }
    }

    /// Writes each fact of `posting` into `fact`, and visits it.
    #[inline]
    pub fn visit_facts(
        &self,
        posting: &Posting<'_>,
        fact: &mut Fact,
        mut visit: impl FnMut(&Fact),
    ) {
        fact.source = posting.event.source;
        let contribution = &mut fact.contribution;
        contribution.key.entity = CompactBytes::from_slice(posting.entity);
        contribution.time_ms = posting.event.time_ms;
        contribution.fingerprint = posting.event.fingerprint;
        contribution.provenance = posting.event.provenance;
        for Term { id, value } in posting.terms {
            let targets =
                (self.terms.binary_search(id)).map_or(&[][..], |index| &self.targets[index]);
            for &(rule, term_use) in targets {
                let contribution = &mut fact.contribution;
                contribution.key.rule = rule;
                (contribution.matched_rule, contribution.value) = match term_use {
                    TermUse::Leaf(leaf) => (leaf, copy_bytes(value)),
                    TermUse::MarkOfLeaf(leaf) => {
                        (MARK_RULE, [&leaf.to_le_bytes(), &value[..]].concat().into())
                    }
                    TermUse::Rule => match value.split_first_chunk() {
                        Some((prefix, value)) => {
                            (u32::from_le_bytes(*prefix), CompactBytes::from_slice(value))
                        }
                        None => continue,
                    },
                };
                visit(fact);
            }
        }
    }
}

/// The terms of one rule set.
#[derive(Default)]
pub(crate) struct TermTable {
    rules: Arc<RuleSet>,
    /// The shared term and the leaf term, by rule and leaf.
    leaves: FxHashMap<(RuleId, u32), (TermId, TermId)>,
    readers: FxHashMap<SmallVec<[RuleId; 4]>, Arc<TermReader>>,
}

impl TermTable {
    pub fn new(rules: Arc<RuleSet>) -> Self {
        let mut table = Self::default();
        for rule in rules.rules() {
            let leaves = rule.iter_leaf_terms();
            (table.leaves)
                .extend(leaves.map(|(leaf, shared, own)| ((rule.id(), leaf), (shared, own))));
            let reader = Arc::new(TermReader::new(&rules, &[rule.id()]));
            table.readers.insert([rule.id()][..].into(), reader);
        }
        Self { rules, ..table }
    }

    /// Returns the term under which `contribution` is stored.
    #[inline]
    pub fn build_term(&self, contribution: &Contribution, is_shared: bool) -> Term {
        let (id, matched_rule) = (contribution.key.rule, contribution.matched_rule);
        if matched_rule == MARK_RULE
            && let Some((leaf, value)) = contribution.value.split_first_chunk()
            && let Some(&(shared, own)) = self.leaves.get(&(id, u32::from_le_bytes(*leaf)))
        {
            return Term {
                id: get_mark_term(if is_shared { shared } else { own }),
                value: CompactBytes::from_slice(value),
            };
        }
        match self.leaves.get(&(id, matched_rule)) {
            Some(&(shared, own)) if !contribution.provenance.is_version_1() => Term {
                id: if is_shared { shared } else { own },
                value: copy_bytes(&contribution.value),
            },
            _ => {
                let derivation_id =
                    (self.rules.get_rule(id)).map_or(0, |rule| rule.derivation_id());
                let mut value = CompactBytes::from_slice(&matched_rule.to_le_bytes());
                value.extend_from_slice(&contribution.value);
                Term {
                    id: get_rule_term(id, derivation_id),
                    value,
                }
            }
        }
    }

    /// Returns the reader of the rules `ids`.
    pub fn get_reader(&self, ids: &[RuleId]) -> Arc<TermReader> {
        let cached = self.readers.get(ids).cloned();
        cached.unwrap_or_else(|| Arc::new(TermReader::new(&self.rules, ids)))
    }

    /// Like [`Self::get_reader`], and keeps the reader for the next call.
    pub fn cache_reader(&mut self, ids: &[RuleId]) -> Arc<TermReader> {
        if let Some(reader) = self.readers.get(ids) {
            return reader.clone();
        }
        if self.readers.len() >= self.rules.rules().len() + MAX_MULTI_RULE_READERS {
            (self.readers)
                .retain(|ids, _| matches!(ids[..], [id] if self.rules.get_rule(id).is_some()));
        }
        let reader = self.get_reader(ids);
        self.readers.insert(ids.into(), reader.clone());
        reader
    }
}
