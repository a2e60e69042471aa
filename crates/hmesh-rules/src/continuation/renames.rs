//! Gives a pack the renames of earlier publications that its server had not received.

use std::collections::{BTreeMap, BTreeSet};

use super::Definition;
use super::lineage::{LINEAGE_PATH, Lineage};
use crate::{RulePack, RuleSource};

/// The original names that a published pack records, and the publications that it descends from.
#[derive(Clone, Debug, Default)]
pub struct RenameHistory {
    original_names: BTreeMap<String, String>,
    published_ms: Option<i64>,
    /// The publications whose renames `original_names` includes.
    included_ms: BTreeSet<i64>,
    last_changes_ms: BTreeSet<i64>,
    /// The original names of the correlations of earlier packs that this one lacks.
    removed_names: Vec<String>,
}

impl RenameHistory {
    /// Reads the history of the pack `sources` without compiling it.
    pub fn read(sources: &[RuleSource]) -> Self {
        let source = sources.iter().find(|source| source.path == LINEAGE_PATH);
        let lineage = source.and_then(|source| Lineage::parse(&source.text).ok());
        lineage.map_or_else(Self::default, |lineage| Self {
            original_names: lineage.original_names,
            last_changes_ms: lineage.changed_ms.into_values().collect(),
            removed_names: (lineage.removed_rules.into_iter())
                .filter_map(|rule| rule.is_correlation.then_some(rule.original_name))
                .collect(),
            published_ms: lineage.publications_ms.last().copied(),
            included_ms: lineage
                .publications_ms
                .into_iter()
                .chain(lineage.inherited_ms)
                .collect(),
        })
    }

    /// Iterates over the dates of the publications that the pack descends from, and its own.
    pub fn iter_publications(&self) -> impl Iterator<Item = i64> {
        self.included_ms.iter().copied()
    }

    /// Iterates over the dates of the last changes of the pack's correlations.
    pub fn iter_last_changes(&self) -> impl Iterator<Item = i64> {
        self.last_changes_ms.iter().copied()
    }

    /// Iterates over the original name of each removed correlation, with the date of this pack.
    pub fn iter_removed_correlations(&self) -> impl Iterator<Item = (&str, i64)> {
        (self.removed_names.iter()).filter_map(|name| Some((name.as_str(), self.published_ms?)))
    }

    /// Whether `other` records a rename, and this pack does not descend from it.
    pub fn lacks_renames_of(&self, other: &Self) -> bool {
        !other.original_names.is_empty()
            && (other.published_ms).is_some_and(|time_ms| !self.included_ms.contains(&time_ms))
    }
}

/// Returns `sources`, which `pack` was compiled from, with the original names of the `missed` packs
/// for the rules that have none. The last of `missed` takes precedence. Returns `None` if no rule
/// gets another name.
pub fn inherit_renames(
    pack: &RulePack,
    sources: &[RuleSource],
    missed: &[&RenameHistory],
) -> Option<Vec<RuleSource>> {
    let mut lineage = pack.lineage.clone();
    let mut inherited: BTreeMap<_, _> = (missed.iter())
        .flat_map(|history| &history.original_names)
        .filter(|(name, _)| !lineage.original_names.contains_key(*name))
        .collect();
    // Two rules cannot share an original name. Each withdrawn name may cause another collision.
    loop {
        let mut names_by_original = BTreeMap::<_, Vec<_>>::new();
        for rule in &pack.identities {
            let original_name = *inherited.get(&rule.name).unwrap_or(&&rule.original_name);
            (names_by_original.entry(original_name).or_default()).push(&rule.name);
        }
        let inherited_count = inherited.len();
        let collisions = names_by_original.values().filter(|names| names.len() > 1);
        for name in collisions.flatten() {
            inherited.remove(name);
        }
        if inherited.len() == inherited_count {
            let removed_rules = &mut lineage.removed_rules;
            removed_rules.retain(|rule| !names_by_original.contains_key(&rule.original_name));
            break;
        }
    }
    if !(pack.identities.iter()).any(|rule| inherited.contains_key(&rule.name)) {
        return None;
    }
    for (name, original_name) in inherited {
        lineage.set_original_name(name, original_name.clone());
    }
    (lineage.inherited_ms).extend(missed.iter().flat_map(|history| &history.included_ms));
    Some(replace_lineage(sources, &lineage))
}

/// Like [`inherit_renames`], for each detection rule that `missed` has never had under its name, but
/// has with the same `id` or definition.
pub fn inherit_by_definition(
    pack: &RulePack,
    sources: &[RuleSource],
    missed: &RulePack,
) -> Option<Vec<RuleSource>> {
    let removed_names = (missed.lineage.removed_rules.iter()).map(|rule| &rule.original_name);
    let known_names = BTreeSet::from_iter(
        missed
            .detection_original_names()
            .iter()
            .chain(removed_names),
    );
    let used_names = BTreeSet::from_iter(pack.identities.iter().map(|rule| &rule.original_name));
    let mut unpaired = Vec::from_iter(
        (missed.identities.iter()).filter(|rule| !used_names.contains(&rule.original_name)),
    );
    let mut lineage = pack.lineage.clone();
    for rule in (pack.identities.iter())
        .filter(|rule| rule.original_name == rule.name && !known_names.contains(&rule.name))
    {
        let index = unpaired
            .iter()
            .position(|other| match (&rule.definition, &other.definition) {
                (Definition::Detection(hash), Definition::Detection(other_hash)) => {
                    hash == other_hash || rule.id.is_some() && rule.id == other.id
                }
                _ => false,
            });
        if let Some(index) = index {
            let original_name = &unpaired.remove(index).original_name;
            (lineage.removed_rules).retain(|removed| removed.original_name != *original_name);
            lineage.set_original_name(&rule.name, original_name.clone());
        }
    }
    (lineage != pack.lineage).then(|| replace_lineage(sources, &lineage))
}

fn replace_lineage(sources: &[RuleSource], lineage: &Lineage) -> Vec<RuleSource> {
    let files = sources.iter().filter(|source| source.path != LINEAGE_PATH);
    files.cloned().chain(lineage.to_source()).collect()
}
