//! Works out which rule of a new pack continues which rule of the earlier ones.
//!
//! A rule continues at most one rule of its kind: the one with its `id`, else its name, else its
//! whole definition, else the one that last had its name. It inherits that rule's *original name*,
//! which evidence and alert ids hash, so neither a rename nor a rollback changes them.

pub(crate) mod lineage;
mod renames;
mod report;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lineage::{LINEAGE_PATH, Lineage, RemovedRule};
pub use renames::{RenameHistory, inherit_by_definition, inherit_renames};
pub use report::ChangeReport;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Correlation, CorrelationKind, ListedRule, MAX_NESTING_DEPTH, RuleError, RulePack, RuleSource,
};

/// Bounds the generated file. It is more than the largest public rule collection has.
const MAX_REMOVED_RULES: usize = 4096;

/// A pack that is ready to be published.
#[derive(Debug)]
pub struct Continuation {
    /// The new sources, and a generated one with their original names and change times.
    pub sources: Vec<RuleSource>,
    /// What the publication changes.
    pub report: ChangeReport,
}

/// What identifies a detection rule or correlation across packs.
#[derive(Debug)]
pub(crate) struct RuleIdentity {
    pub name: String,
    pub id: Option<String>,
    pub original_name: String,
    /// The publications that added or changed a correlation, oldest first.
    pub change_times_ms: Vec<i64>,
    pub definition: Definition,
}

#[derive(Debug)]
pub(crate) enum Definition {
    /// A hash of the `logsource` and `detection` sections.
    Detection(u128),
    /// An index into [`RulePack::correlations`].
    Correlation(usize),
    /// A rule that only an earlier pack has, with the result of [`hash_definition`].
    Removed { is_correlation: bool, hash: u64 },
}

impl RuleIdentity {
    fn is_correlation(&self) -> bool {
        match self.definition {
            Definition::Detection(_) => false,
            Definition::Correlation(_) => true,
            Definition::Removed { is_correlation, .. } => is_correlation,
        }
    }

    fn is_removed(&self) -> bool {
        matches!(self.definition, Definition::Removed { .. })
    }
}

/// Returns `sources` as the successor of the pack `previous`, published at `published_ms`.
pub fn continue_pack(
    previous: &[RuleSource],
    sources: &[RuleSource],
    published_ms: i64,
) -> Result<Continuation, RuleError> {
    let mut sources = sources.to_vec();
    sources.retain(|source| source.path != LINEAGE_PATH);
    let (old, new) = (
        RulePack::compile_published(previous)?,
        RulePack::compile(&sources)?,
    );
    let removed_rules = old.lineage.removed_rules.iter();
    let removed_rules = Vec::from_iter(removed_rules.map(RemovedRule::to_identity));
    let pairing = Pairing::compute(&old, &removed_rules, &new);
    let report = ChangeReport::build(&pairing, previous, &sources);
    sources.extend(build_lineage(&pairing, published_ms).to_source());
    Ok(Continuation { sources, report })
}

fn build_lineage(pairing: &Pairing, published_ms: i64) -> Lineage {
    let Pairing { old, new, .. } = pairing;
    let mut lineage = Lineage {
        original_names: old.lineage.original_names.clone(),
        publications_ms: old.lineage.publications_ms.clone(),
        inherited_ms: old.lineage.inherited_ms.clone(),
        ..Lineage::default()
    };
    let old_names = (pairing.iter_old_rules().map(|rule| &rule.original_name))
        .chain(old.lineage.original_names.values());
    let mut used_names: BTreeSet<_> = old_names.cloned().collect();
    for rule in &new.identities {
        let predecessor = pairing.get_predecessor(&rule.name);
        let original_name = match predecessor {
            Some(predecessor) => predecessor.original_name.clone(),
            // The evidence under a used name belongs to another rule. The suffix is no time, so that
            // two servers give the same directory the same names.
            None => std::iter::once(rule.name.clone())
                .chain((1..).map(|number| format!("{}@{number}", rule.name)))
                .find(|name| used_names.insert(name.clone()))
                .expect("the sequence is infinite"),
        };
        lineage.set_original_name(&rule.name, original_name);
        if rule.is_correlation() {
            let mut times_ms = predecessor.map_or(Vec::new(), |old| old.change_times_ms.clone());
            if predecessor
                .is_none_or(|old| old.is_removed() || !pairing.has_same_definition(old, rule))
            {
                times_ms.push(published_ms);
            }
            // An earlier publisher's clock may have been ahead.
            (times_ms.iter_mut()).for_each(|time_ms| *time_ms = published_ms.min(*time_ms));
            times_ms.dedup();
            lineage.set_change_times(&rule.name, times_ms);
        }
    }
    for rule in pairing.iter_unpaired_rules().take(MAX_REMOVED_RULES) {
        lineage.removed_rules.push(RemovedRule {
            name: rule.name.clone(),
            id: rule.id.clone(),
            original_name: rule.original_name.clone(),
            is_correlation: rule.is_correlation(),
            definition_hash: pairing.hash_old_definition(rule).unwrap_or_default(),
            change_times_ms: rule.change_times_ms.clone(),
        });
    }
    if lineage != old.lineage {
        lineage.publications_ms.push(published_ms);
    }
    lineage
}

struct Pairing<'a> {
    old: &'a RulePack,
    /// The rules that were removed before `old`.
    removed_rules: &'a [RuleIdentity],
    new: &'a RulePack,
    /// By name in the new pack.
    predecessors: BTreeMap<&'a str, &'a RuleIdentity>,
}

impl<'a> Pairing<'a> {
    fn compute(old: &'a RulePack, removed_rules: &'a [RuleIdentity], new: &'a RulePack) -> Self {
        let mut pairing = Self {
            old,
            removed_rules,
            new,
            predecessors: BTreeMap::new(),
        };
        pairing.pair_rules(|_, rule| rule.id.as_ref(), |_, rule| rule.id.as_ref());
        pairing.pair_rules(
            |_, rule| (!rule.is_removed()).then_some(&rule.name),
            |_, rule| Some(&rule.name),
        );
        pairing.pair_definitions(|rule| !rule.is_removed());
        pairing.pair_rules(
            |_, rule| Some(rule.original_name.as_str()),
            |_, rule| Some(old.lineage.get_original_name(&rule.name)),
        );
        pairing.pair_definitions(|_| true);
        pairing
    }

    fn pair_definitions(&mut self, is_candidate: impl Fn(&RuleIdentity) -> bool) {
        // A correlation's definition depends on the pairs of its rules, so each round adds a level.
        for _ in 0..=MAX_NESTING_DEPTH {
            self.pair_rules(
                |pairing, rule| (pairing.hash_old_definition(rule)).filter(|_| is_candidate(rule)),
                Self::hash_new_definition,
            );
        }
    }

    /// Pairs the unpaired rules that have the same kind and key, in file order.
    fn pair_rules<Key: Ord>(
        &mut self,
        get_old_key: impl Fn(&Self, &'a RuleIdentity) -> Option<Key>,
        get_new_key: impl Fn(&Self, &'a RuleIdentity) -> Option<Key>,
    ) {
        let mut candidates = BTreeMap::<_, VecDeque<_>>::new();
        for rule in self.iter_unpaired_rules() {
            if let Some(key) = get_old_key(self, rule) {
                candidates
                    .entry((rule.is_correlation(), key))
                    .or_default()
                    .push_back(rule);
            }
        }
        for rule in &self.new.identities {
            if self.get_predecessor(&rule.name).is_none()
                && let Some(key) = get_new_key(self, rule)
                && let Some(old_rule) = candidates
                    .get_mut(&(rule.is_correlation(), key))
                    .and_then(VecDeque::pop_front)
            {
                self.predecessors.insert(&rule.name, old_rule);
            }
        }
    }

    fn get_predecessor(&self, name: &str) -> Option<&'a RuleIdentity> {
        self.predecessors.get(name).copied()
    }

    fn iter_old_rules(&self) -> impl Iterator<Item = &'a RuleIdentity> + use<'a> {
        self.old.identities.iter().chain(self.removed_rules)
    }

    /// Iterates over the rules of earlier packs that no rule continues, those of `old` first.
    fn iter_unpaired_rules(&self) -> impl Iterator<Item = &'a RuleIdentity> + use<'a> {
        let predecessors = self.predecessors.values();
        let continued = BTreeSet::from_iter(predecessors.map(|&rule| &rule.original_name));
        (self.iter_old_rules()).filter(move |rule| !continued.contains(&rule.original_name))
    }

    fn hash_old_definition(&self, rule: &RuleIdentity) -> Option<u64> {
        hash_definition(self.old, rule, &|listed| Some(&listed.original_name))
    }

    fn hash_new_definition(&self, rule: &RuleIdentity) -> Option<u64> {
        hash_definition(self.new, rule, &|listed| {
            Some(&self.get_predecessor(&listed.name)?.original_name)
        })
    }

    fn has_same_definition(&self, old_rule: &RuleIdentity, new_rule: &RuleIdentity) -> bool {
        self.hash_old_definition(old_rule) == self.hash_new_definition(new_rule)
    }
}

/// Returns the original name of a listed rule. `None` makes a definition equal to no other.
type Rename<'a, 'f> = &'f dyn Fn(&'a ListedRule) -> Option<&'a str>;

/// Returns a hash that is equal for rules that have the same matches or episodes.
fn hash_definition<'a>(
    pack: &'a RulePack,
    rule: &RuleIdentity,
    rename: Rename<'a, '_>,
) -> Option<u64> {
    match rule.definition {
        Definition::Detection(hash) => Some(hash as u64),
        Definition::Correlation(index) => {
            let correlation = &pack.correlations()[index];
            let text = encode_correlation(correlation, rename)?;
            Some(xxh3_64(
                format!("{} {text}", correlation.is_alerting).as_bytes(),
            ))
        }
        Definition::Removed { hash, .. } => Some(hash),
    }
}

fn encode_correlation<'a>(correlation: &'a Correlation, rename: Rename<'a, '_>) -> Option<String> {
    let mut rules = Vec::new();
    for rule in &correlation.rules {
        let nested = match &rule.nested {
            Some(nested) => encode_correlation(nested, rename)?,
            None => String::new(),
        };
        let fields = (&rule.group_by_fields, &rule.counted_fields);
        let own = serde_json::json!([rename(rule)?, rule.weight, rule.cap, fields]);
        rules.push(format!("{own}{nested}"));
    }
    if correlation.kind != CorrelationKind::TemporalOrdered && correlation.alternatives.is_empty() {
        rules.sort();
    }
    let own = serde_json::json!([
        correlation.kind,
        correlation.group_by,
        correlation.site_local,
        correlation.counted_fields,
        correlation.timespan_ms,
        correlation.half_life_ms,
        correlation.condition,
        correlation.alternatives,
    ]);
    Some(format!("{own}({})", rules.join(",")))
}
