//! Works out which rule of a new pack continues which rule of the earlier ones.
//!
//! A rule continues at most one rule of its kind: the one whose *original name* is its `hmesh-id`. Without
//! that key, it is the one with its `id`, else its name, else its whole definition, else the one that last
//! had its name. Evidence and alert ids hash the original name, so neither a rename nor a rollback changes them.

mod history;
mod legacy;
pub(crate) mod lineage;
mod report;
pub(crate) mod stamps;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use history::{FormerVersion, RuleHistory, Scope};
pub use legacy::{inherit_by_definition, inherit_renames};
pub use lineage::PackHeader;
use lineage::{LINEAGE_PATH, Lineage, RemovedRule};
pub use report::ChangeReport;
pub use stamps::stamp_sources;
use stamps::{reserve_unused_name, stamp_files};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Correlation, CorrelationKind, ListedRule, MAX_NESTING_DEPTH, RULE_FIELD, RuleError, RulePack,
    RuleSource, compute_pack_version,
};

/// A publisher whose clock is at most this far behind the previous one's dates its pack after that one.
const MAX_DATE_ADVANCE_MS: i64 = 120_000;
const MAX_EARLIER_PACKS: usize = 1024;
/// Bounds the generated file. It is more than the largest public rule collection has.
const MAX_REMOVED_RULES: usize = 4096;

/// A pack that is ready to be published.
#[derive(Debug)]
pub struct Continuation {
    /// The new sources, and a generated one with their original names and histories.
    pub sources: Vec<RuleSource>,
    /// The new sources as the operator should keep them: each rule with its `hmesh-id`.
    pub stamped_sources: Vec<RuleSource>,
    /// The rules without an `hmesh-id`, whose identity therefore depends on the previous pack.
    pub unstamped_names: Vec<String>,
    /// What the publication changes.
    pub report: ChangeReport,
}

/// What identifies a detection rule or correlation across packs.
#[derive(Debug)]
pub(crate) struct RuleIdentity {
    pub name: String,
    pub id: Option<String>,
    pub original_name: String,
    /// Whether the rule has an `hmesh-id`.
    pub is_stamped: bool,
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
    continue_pack_since(previous, sources, published_ms, None)
}

/// Like [`continue_pack`], if `published_ms` may be ahead of the true time, which is at least
/// `min_time_ms`. The episodes of the changed rules are in scope from `min_time_ms` on.
pub fn continue_pack_since(
    previous: &[RuleSource],
    sources: &[RuleSource],
    published_ms: i64,
    min_time_ms: Option<i64>,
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
    let next_ms = old
        .get_published_ms()
        .map(|time_ms| time_ms.saturating_add(1));
    let published_ms = next_ms
        .filter(|time_ms| time_ms.saturating_sub(published_ms) <= MAX_DATE_ADVANCE_MS)
        .map_or(published_ms, |time_ms| time_ms.max(published_ms));
    let mut lineage = build_lineage(&pairing, published_ms, min_time_ms);
    let stamp_pack = |sources, pack: &RulePack, lineage: &Lineage| {
        let names = pack.identities.iter().map(|rule| rule.name.as_str());
        let names = names.map(|name| (name, lineage.get_original_name(name)));
        stamp_files(sources, &names.collect())
    };
    let stamped_sources = stamp_pack(&sources, &new, &lineage);
    let stamped_previous = stamp_pack(previous, &old, &old.lineage);
    let report = ChangeReport::build(&pairing, &stamped_previous, &stamped_sources);
    let unstamped = new.identities.iter().filter(|rule| !rule.is_stamped);
    let unstamped_names = unstamped.map(|rule| rule.name.clone()).collect();
    let is_unchanged = match lineage.is_legacy() {
        // The initial pack keeps its version, unless it needs a lineage to inherit no renames.
        true => sources == previous && new.identities.iter().all(|rule| !rule.is_stamped),
        false => stamped_sources == stamped_previous && lineage == old.lineage,
    };
    if is_unchanged {
        sources = previous.to_vec();
    } else {
        record_previous_pack(&mut lineage, previous, &old);
        sources.push(lineage.to_source());
    }
    Ok(Continuation {
        sources,
        stamped_sources,
        unstamped_names,
        report,
    })
}

fn record_previous_pack(lineage: &mut Lineage, sources: &[RuleSource], pack: &RulePack) {
    let last_ms = lineage.publications_ms.last().copied();
    let packs = &mut lineage.earlier_packs;
    packs.push((
        compute_pack_version(sources) as u32,
        pack.get_published_ms(),
    ));
    packs.drain(..packs.len().saturating_sub(MAX_EARLIER_PACKS));
    if last_ms != pack.get_published_ms() {
        // An earlier publisher's clock may have been far ahead.
        let limit_ms = last_ms.map(|time_ms| time_ms.saturating_sub(1));
        (packs.iter_mut()).for_each(|(_, date_ms)| *date_ms = limit_ms.min(*date_ms));
    }
    if sources.iter().all(|source| source.path != LINEAGE_PATH) {
        let alerting = pack.correlations().iter().filter(|rule| rule.is_alerting);
        let digests = alerting.map(|rule| blake3::hash(&rule.encode_json()).to_string());
        lineage.initial_digests = digests.collect();
    }
}

fn build_lineage(pairing: &Pairing, published_ms: i64, min_time_ms: Option<i64>) -> Lineage {
    let Pairing { old, new, .. } = pairing;
    let mut lineage = Lineage {
        original_names: old.lineage.original_names.clone(),
        publications_ms: old.lineage.publications_ms.clone(),
        inherited_ms: old.lineage.inherited_ms.clone(),
        earlier_packs: old.lineage.earlier_packs.clone(),
        initial_digests: old.lineage.initial_digests.clone(),
        ..Lineage::default()
    };
    let stamped = new.identities.iter().filter(|rule| rule.is_stamped);
    let known_names = (pairing.iter_old_rules().chain(stamped))
        .map(|rule| &rule.original_name)
        .chain(old.lineage.original_names.values());
    let mut used_names: BTreeSet<_> = known_names.cloned().collect();
    for rule in &new.identities {
        let predecessor = pairing.get_predecessor(&rule.name);
        let original_name = match predecessor {
            Some(predecessor) => predecessor.original_name.clone(),
            None if rule.is_stamped => rule.original_name.clone(),
            None => reserve_unused_name(&rule.name, &mut used_names),
        };
        (lineage.original_names).insert(rule.name.clone(), original_name);
        if rule.is_correlation() {
            let mut times_ms = predecessor.map_or(Vec::new(), |old| old.change_times_ms.clone());
            if !pairing.is_unchanged(rule) {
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
    lineage.histories = history::build_histories(pairing, &lineage, published_ms, min_time_ms);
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
    /// The `hmesh-id` of each new rule that has one.
    stamps: BTreeSet<&'a str>,
}

impl<'a> Pairing<'a> {
    fn compute(old: &'a RulePack, removed_rules: &'a [RuleIdentity], new: &'a RulePack) -> Self {
        let mut pairing = Self {
            old,
            removed_rules,
            new,
            predecessors: BTreeMap::new(),
            stamps: BTreeSet::new(),
        };
        let old_rules = pairing.iter_old_rules();
        let old_rules = BTreeMap::from_iter(
            old_rules.map(|rule| ((rule.is_correlation(), &rule.original_name), rule)),
        );
        for rule in new.identities.iter().filter(|rule| rule.is_stamped) {
            pairing.stamps.insert(&rule.original_name);
            let old_rule = old_rules.get(&(rule.is_correlation(), &rule.original_name));
            (pairing.predecessors).extend(old_rule.map(|old_rule| (rule.name.as_str(), *old_rule)));
        }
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

    /// Pairs the unpaired rules without an `hmesh-id` that have the same kind and key, in file order.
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
            if !rule.is_stamped
                && self.get_predecessor(&rule.name).is_none()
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
        let stamps = self.stamps.clone();
        self.iter_old_rules().filter(move |rule| {
            !continued.contains(&rule.original_name)
                && !stamps.contains(rule.original_name.as_str())
        })
    }

    fn hash_old_definition(&self, rule: &RuleIdentity) -> Option<u64> {
        hash_definition(self.old, rule, &|listed| Some(&listed.original_name))
    }

    fn hash_new_definition(&self, rule: &RuleIdentity) -> Option<u64> {
        hash_definition(self.new, rule, &|listed| {
            Some(&self.get_predecessor(&listed.name)?.original_name)
        })
    }

    /// Whether the new `rule` continues one of the previous pack that has the same matches or episodes.
    fn is_unchanged(&self, rule: &RuleIdentity) -> bool {
        (self.get_predecessor(&rule.name))
            .is_some_and(|old| !old.is_removed() && self.has_same_definition(old, rule))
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
            None if rule.is_alert_evidence => "evidence-of".to_owned(),
            None => String::new(),
        };
        // The value of `hmesh.rule` is the rule's name, which `rename` supplies.
        let fields = [&rule.group_by_fields, &rule.counted_fields].map(|fields| {
            Vec::from_iter((fields.iter()).map(|field| (field.name != RULE_FIELD).then_some(field)))
        });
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
