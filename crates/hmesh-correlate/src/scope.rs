//! Which episodes from before a rule's last change raise an alert.
//!
//! Any node may evaluate any time again, after a rebuild, a handoff or late evidence. So the limit is in
//! the decision, and depends only on the signed pack and on the evidence.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hmesh_rules::{RulePack, Scope};

use crate::counter::Precision;
use crate::encoding::{decode_value, serialize_value};
use crate::evaluator::{Evaluator, split_by_time};
use crate::plan::Leaf;
use crate::{Fact, Key, ObservationOrigin, Rule, Source};

/// How an episode relates to the last change of its rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// It followed the change, or has an event that arrived only afterwards.
    Live,
    /// It preceded the change, and is recent or was an episode of an earlier version too.
    Retroactive,
    /// Only the changed rule makes this old activity an episode. It gets no verdict.
    OutOfScope,
}

/// The evidence of one key in [`RuleVersions::get_evidence_times`].
pub struct EpisodeEvidence<'a> {
    /// In any order.
    pub facts: &'a [Fact],
    /// Whether there are more facts, so that no version can be ruled out.
    pub is_truncated: bool,
    /// The date of the pack that matched each entry, as far as it is known.
    pub pack_dates_ms: &'a BTreeMap<Source, i64>,
}

impl EpisodeEvidence<'_> {
    /// Returns the date of the latest pack that was the first to match an event whose time `is_selected`.
    fn find_latest_pack_ms(&self, is_selected: impl Fn(i64) -> bool) -> i64 {
        let mut first_dates_ms = BTreeMap::new();
        for Fact {
            contribution,
            source,
        } in self.facts
        {
            if is_selected(contribution.time_ms)
                && let Some(&date_ms) = self.pack_dates_ms.get(source)
            {
                let event = (contribution.time_ms, contribution.fingerprint);
                let first_ms = first_dates_ms.entry(event).or_insert(date_ms);
                *first_ms = date_ms.min(*first_ms);
            }
        }
        first_dates_ms.into_values().max().unwrap_or(i64::MIN)
    }
}

#[derive(Debug)]
struct Version {
    /// `None` if the current version's facts do not suffice to evaluate it.
    rule: Option<Arc<Rule>>,
    /// `None` stands for all episodes.
    scope: Option<Scope>,
    until_ms: i64,
}

/// A rule, and its former versions that have the same episode ids.
#[derive(Debug)]
pub struct RuleVersions {
    rule: Arc<Rule>,
    /// Oldest first. The last one is `rule`.
    versions: Vec<Version>,
}

impl Rule {
    /// Whether this rule derives all facts of `former`, apart from `site-local`.
    fn has_facts_of(&self, former: &Rule) -> bool {
        let encode_leaf =
            |leaf: &Leaf| serialize_value(&(&leaf.fields, &leaf.entity, &leaf.tokens));
        let leaves = &self.plan.leaves;
        former.plan.leaves.iter().all(|leaf| {
            (leaves.binary_search_by_key(&leaf.id, |own| own.id))
                .is_ok_and(|index| encode_leaf(&leaves[index]) == encode_leaf(leaf))
        })
    }

    /// Whether this rule's `site-local` can give an entity the key `key`.
    fn may_have_key(&self, key: &Key) -> bool {
        let mut rest = &key.entity[..];
        let mut values = Vec::from_iter(std::iter::from_fn(|| {
            let value;
            (value, rest) = decode_value(rest)?;
            Some(value)
        }));
        let site = values.split_off(self.group_by().len().min(values.len()));
        let site_name = site.first().map(ToString::to_string);
        [false, true].into_iter().any(|is_satellite| {
            let origin = ObservationOrigin {
                site_name: site_name.as_deref().unwrap_or_default(),
                is_satellite,
                ..Default::default()
            };
            let is_local =
                self.has_site_keys() && self.is_site_local(&Vec::from_iter(&values), &origin);
            is_local == site_name.is_some()
        })
    }

    /// Returns those of `times` at which `facts` make an episode of `key`, in ascending order.
    fn list_episode_times(&self, key: &Key, times: &Range<i64>, facts: &[Fact]) -> Vec<i64> {
        if !self.may_have_key(key) {
            return Vec::new();
        }
        let mut evaluator = Evaluator::new(&self.plan, Precision::Condition);
        (split_by_time(&self.collect_entries(key, facts)))
            .filter(|entries| evaluator.add_entries(&self.plan, entries))
            .map(|entries| entries[0].time_ms)
            .filter(|time_ms| times.contains(time_ms))
            .collect()
    }
}

impl RuleVersions {
    pub(crate) fn compile(pack: &RulePack, rule: &Arc<Rule>) -> Self {
        let history = pack.get_history(&rule.definition().original_name);
        let mut versions = Vec::new();
        for version in history.iter().flat_map(|history| &history.former_versions) {
            let former = (version.decode_definition()).and_then(|former| Rule::new(former).ok());
            if former.as_ref().is_none_or(|former| {
                (former.id(), former.timespan_ms()) == (rule.id(), rule.timespan_ms())
            }) {
                versions.push(Version {
                    rule: (former.filter(|former| rule.has_facts_of(former))).map(Arc::new),
                    scope: version.scope,
                    until_ms: version.until_ms,
                });
            }
        }
        versions.push(Version {
            rule: Some(rule.clone()),
            scope: history.and_then(|history| history.scope),
            until_ms: i64::MAX,
        });
        let rule = rule.clone();
        Self { rule, versions }
    }

    /// Whether the pack limits the rule's episodes. It does not if release 0.2 made the last change.
    pub fn has_scope(&self) -> bool {
        (self.versions.last()).is_some_and(|version| version.scope.is_some())
    }

    /// Returns the event times whose facts [`Self::classify_episode`] needs for an episode that begins
    /// at `time_ms`, or `None` if that is [`Timing::Live`] whatever they are.
    pub fn get_evidence_times(&self, key: &Key, time_ms: i64) -> Option<Range<i64>> {
        (self.rule.definition().changed_ms).filter(|changed_ms| time_ms < *changed_ms)?;
        let scope = self.versions.last()?.scope;
        if scope.is_none_or(|scope| time_ms >= scope.since_ms) {
            return Some(time_ms - self.rule.horizon_ms() + 1..time_ms + 1);
        }
        let window = self.rule.get_episode(key, time_ms).get_time_range();
        Some(window.start - self.get_longest_horizon_ms() + 1..window.end)
    }

    fn get_longest_horizon_ms(&self) -> i64 {
        let rules = self.versions.iter().flat_map(|version| &version.rule);
        rules.map(|rule| rule.horizon_ms()).max().unwrap_or(0)
    }

    /// Classifies the episode of `key` that the current version has at `time_ms`.
    pub fn classify_episode(&self, key: &Key, time_ms: i64, evidence: &EpisodeEvidence) -> Timing {
        self.classify_time(key, time_ms, evidence, |rule, times| {
            rule.list_episode_times(key, times, evidence.facts)
        })
    }

    /// Classifies the finding of `key` that the current version has at `time_ms`.
    pub fn classify_finding(&self, key: &Key, time_ms: i64, evidence: &EpisodeEvidence) -> Timing {
        self.classify_time(key, time_ms, evidence, |rule, times| {
            (rule.to_finding_rule()).list_episode_times(key, times, evidence.facts)
        })
    }

    /// `list_met_times` returns those of some times at which a version is met, in ascending order.
    fn classify_time(
        &self,
        key: &Key,
        time_ms: i64,
        evidence: &EpisodeEvidence,
        list_met_times: impl Fn(&Rule, &Range<i64>) -> Vec<i64>,
    ) -> Timing {
        let Some(evidence_times) = self.get_evidence_times(key, time_ms) else {
            return Timing::Live;
        };
        let window = self.rule.get_episode(key, time_ms).get_time_range();
        // Only an event in the horizon of a time at which the version is met belongs to its episode. The ring
        // need not have loaded any other, so that must not change the result.
        let find_latest_pack_ms = |rule: Option<&Rule>| {
            let met = (rule.filter(|_| !evidence.is_truncated))
                .map(|rule| (list_met_times(rule, &window), rule.horizon_ms()));
            evidence.find_latest_pack_ms(|event_ms| {
                let is_in_horizon = |(times_ms, horizon_ms): &(Vec<i64>, i64)| {
                    let next_ms = times_ms.get(times_ms.partition_point(|ms| *ms < event_ms));
                    (next_ms.into_iter().chain([&time_ms]))
                        .any(|met_ms| (0..*horizon_ms).contains(&(met_ms - event_ms)))
                };
                evidence_times.contains(&event_ms) && met.as_ref().is_none_or(is_in_horizon)
            })
        };
        if Some(find_latest_pack_ms(Some(&self.rule))) >= self.rule.definition().changed_ms {
            return Timing::Live;
        }
        let has_episode = |version: &Version| {
            let rule = version.rule.as_deref().filter(|_| !evidence.is_truncated);
            let since_ms = (version.scope)
                .filter(|scope| find_latest_pack_ms(rule) < scope.first_pack_ms)
                .map_or(i64::MIN, |scope| scope.since_ms);
            let times = since_ms.max(window.start)..version.until_ms.min(window.end);
            let is_proven = version.until_ms == i64::MAX && times.contains(&time_ms);
            is_proven
                || !times.is_empty()
                    && rule.is_none_or(|rule| !list_met_times(rule, &times).is_empty())
        };
        match self.versions.iter().rev().any(has_episode) {
            true => Timing::Retroactive,
            false => Timing::OutOfScope,
        }
    }

    /// Returns the event time from which evidence must be evaluated again, if that was last done under the
    /// pack dated `applied_ms`, and none of it is older than `oldest_ms`. `None` means not at all.
    pub(crate) fn find_evaluation_start_ms(
        &self,
        pack: &RulePack,
        applied_ms: Option<i64>,
        oldest_ms: i64,
    ) -> Option<i64> {
        if applied_ms.is_some_and(|applied_ms| !pack.descends_from(applied_ms)) {
            return Some(oldest_ms);
        }
        let changed_ms = pack.find_unapplied_change_ms(self.rule.name(), applied_ms)?;
        let has_old_episodes = |version: &Version| {
            // Late evidence for this version may have arrived while it was not in the pack.
            let was_skipped = version.until_ms < changed_ms || version.rule.is_none();
            let is_rollback = |scope: Scope| {
                scope.changed_ms >= changed_ms && scope.first_pack_ms < scope.changed_ms
            };
            was_skipped && version.until_ms > oldest_ms || version.scope.is_some_and(is_rollback)
        };
        let scopes = self.versions.iter().filter_map(|version| version.scope);
        let start_ms = (scopes.filter(|scope| scope.changed_ms >= changed_ms))
            .map(|scope| scope.since_ms)
            .fold(changed_ms.saturating_sub(self.rule.timespan_ms()), i64::min);
        Some(match self.versions.iter().any(has_old_episodes) {
            true => oldest_ms,
            false => start_ms.max(oldest_ms),
        })
    }
}
