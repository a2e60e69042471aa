//! Which facts a feed's selector names.

use hmesh_correlate::{Contribution, Fact, PARTITION_COUNT, RuleId, RuleSet, ScanQuery};
use hmesh_identity::SiteId;

use crate::context::Context;
use crate::detect::replicas::Replica;
use crate::wire::{SelectedRule, Selector};

impl SelectedRule {
    /// Whether `rules` derive the facts that the owner expects.
    pub(super) fn is_derived_by(&self, rules: &RuleSet) -> bool {
        (rules.get_rule(self.id)).is_some_and(|rule| rule.derivation_id() == self.derivation_id)
    }
}

/// Whether ring owners evaluate `fact`. A shore site decides its site-local keys alone. A vessel is
/// not refilled from its mirrors, so only the ring may have all of its evidence.
pub(super) fn is_ring_fact(context: &Context, fact: &Fact) -> bool {
    let key = &fact.contribution.key;
    context.rules.get_rule(key.rule).is_some_and(|rule| {
        !rule.is_site_local_key(key) || context.directory.is_vessel(SiteId(fact.source.site))
    })
}

impl Selector {
    pub(super) fn is_valid(&self) -> bool {
        self.partitions.is_sorted_by(|left, right| left < right)
            && self
                .partitions
                .last()
                .is_none_or(|last| *last < PARTITION_COUNT)
            && self.rules.is_sorted_by(|left, right| left.id < right.id)
    }

    pub(super) fn find_rule(&self, id: RuleId) -> Option<&SelectedRule> {
        self.rules
            .get(self.rules.binary_search_by_key(&id, |rule| rule.id).ok()?)
    }

    pub(super) fn selects(&self, partition: u16, contribution: &Contribution) -> bool {
        self.partitions.binary_search(&partition).is_ok()
            && self.find_rule(contribution.key.rule).is_some_and(|rule| {
                (self.reach_ms).contains(&contribution.time_ms.saturating_add(rule.horizon_ms))
            })
    }

    /// Moves the rules that meet `predicate`, if there are any, to a new selector.
    pub(super) fn split_off_rules(
        &mut self,
        predicate: impl Fn(&SelectedRule) -> bool,
    ) -> Option<Selector> {
        let rules: Vec<_> = self.rules.extract_if(.., |rule| predicate(rule)).collect();
        (!rules.is_empty()).then(|| Selector {
            rules,
            ..self.clone()
        })
    }

    /// Returns a test of whether the index of `replica` has all selected facts of a rule.
    pub(super) fn build_index_test<'a>(
        &self,
        rules: &'a RuleSet,
        replica: &'a Replica,
    ) -> impl Fn(&SelectedRule) -> bool + use<'a> {
        let start_ms = self.reach_ms.start;
        move |rule| {
            rule.is_derived_by(rules)
                && replica
                    .derivation
                    .is_derived(rule.id, start_ms.saturating_sub(rule.horizon_ms))
        }
    }

    pub(super) fn build_query(&self) -> ScanQuery {
        let ranges = self.rules.iter().map(|rule| {
            let [start_ms, end_ms] = [self.reach_ms.start, self.reach_ms.end]
                .map(|time_ms| time_ms.saturating_sub(rule.horizon_ms));
            (rule.id, start_ms..end_ms)
        });
        ScanQuery {
            partitions: self.partitions.clone(),
            ranges: ranges.collect(),
        }
    }
}
