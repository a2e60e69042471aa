//! The result of [`crate::find_surplus_entries`], and how readers apply it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Fact, FactUse, Provenance, Rule, Source, find_surplus_entries};

/// The entries that record an event a second time.
#[derive(Clone, Debug, Default)]
pub struct Surplus {
    pub(crate) entries: BTreeSet<Source>,
    /// The facts of `entries` whose rule the kept copies of their event did not match, by entry and
    /// [`crate::Contribution::matched_rule`]. Each has those copies.
    pub(crate) supplements: BTreeMap<(Source, u32), Vec<(Source, Provenance)>>,
}

impl Surplus {
    /// Whether every entry counts.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether the event of the entry `source` is counted under another identity.
    pub fn contains(&self, source: &Source) -> bool {
        self.entries.contains(source)
    }

    /// Whether no fact of the entry `source` counts.
    pub fn excludes(&self, source: &Source) -> bool {
        let mut supplements = self.supplements.range((*source, 0)..=(*source, u32::MAX));
        self.contains(source) && supplements.next().is_none()
    }

    /// Whether [`Self::classify_fact`] can return [`FactUse::Supplement`].
    pub fn has_supplements(&self) -> bool {
        !self.supplements.is_empty()
    }

    fn find_kept_copies(&self, fact: &Fact) -> Option<&Vec<(Source, Provenance)>> {
        (self.supplements).get(&(fact.source, fact.contribution.matched_rule))
    }

    /// Returns how `fact` takes part in an evaluation.
    pub fn classify_fact(&self, fact: &Fact) -> FactUse {
        match self.find_kept_copies(fact) {
            Some(_) => FactUse::Supplement,
            None if self.contains(&fact.source) => FactUse::Ignored,
            None => FactUse::Counted,
        }
    }

    /// Returns what replaces `fact` in an evaluation without [`FactUse`]: itself, nothing, or for a
    /// supplement one fact from each kept copy, so that it adds no source.
    pub fn resolve_fact(&self, fact: &Fact) -> impl Iterator<Item = Fact> {
        let copies = self.find_kept_copies(fact).into_iter().flatten();
        let supplements = copies.map(|&(source, provenance)| {
            let mut supplement = fact.clone();
            (supplement.source, supplement.contribution.provenance) = (source, provenance);
            supplement
        });
        supplements.chain((!self.contains(&fact.source)).then(|| fact.clone()))
    }

    /// Moves the content of `other` into `self`.
    pub fn append(&mut self, other: &mut Self) {
        self.entries.append(&mut other.entries);
        self.supplements.append(&mut other.supplements);
    }
}

/// Returns `facts`, which have one key of `rule`, without their marks and with each event under one identity.
pub fn remove_surplus_facts(rule: Option<&Rule>, facts: &[Fact]) -> Vec<Fact> {
    let surplus = find_surplus_entries(rule, facts);
    let events = facts.iter().filter(|fact| !fact.contribution.is_mark());
    events.flat_map(|fact| surplus.resolve_fact(fact)).collect()
}
