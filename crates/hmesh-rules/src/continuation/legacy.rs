//! Reads a pack that release 0.2 published at a server which had missed earlier publications.
//!
//! That release gave such a pack their renames, and the stored evidence and alert ids have the
//! resulting original names. A pack of a later release inherits nothing.

use std::collections::{BTreeMap, BTreeSet};

use super::Definition;
use super::lineage::{LINEAGE_PATH, Lineage, PackHeader};
use crate::{RulePack, RuleSource};

impl PackHeader {
    /// Iterates over the publications whose renames the pack includes.
    fn iter_included_ms(&self) -> impl Iterator<Item = i64> {
        (self.0.publications_ms.iter().chain(&self.0.inherited_ms)).copied()
    }

    /// Whether release 0.2 published this pack without `other`, which records a rename.
    pub fn lacks_renames_of(&self, other: &Self) -> bool {
        self.0.is_legacy()
            && !other.0.original_names.is_empty()
            && (other.get_published_ms())
                .is_some_and(|time_ms| self.iter_included_ms().all(|own_ms| own_ms != time_ms))
    }
}

/// Returns `sources`, which `pack` was compiled from, with the original names of the `missed` packs
/// for the rules that have none. The last of `missed` takes precedence. Returns `None` if no rule
/// gets another name.
pub fn inherit_renames(
    pack: &RulePack,
    sources: &[RuleSource],
    missed: &[&PackHeader],
) -> Option<Vec<RuleSource>> {
    let mut lineage = pack.lineage.clone();
    let mut inherited: BTreeMap<_, _> = (missed.iter())
        .flat_map(|header| &header.0.original_names)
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
    (lineage.inherited_ms).extend(missed.iter().flat_map(|header| header.iter_included_ms()));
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
    files.cloned().chain([lineage.to_source()]).collect()
}
