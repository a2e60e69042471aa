//! Finds the episodes that a new or changed rule has in facts that were stored before.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::partial::{LastSeen, is_refuted_across_sites};
use super::reader::{FactStore, select_key};
use crate::counter::Precision;
use crate::evaluator::{Evaluator, KeyFact, split_by_time};
use crate::{Direction, Episode, Key, Rule, Selection};

/// What a backfill still has to do. It is stored in checkpoints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BackfillScope {
    pub first_key_hash: u64,
    /// The event times at which to look for episodes.
    pub times: Range<i64>,
}

/// One pass over all keys of a rule, or over one.
pub(super) struct Backfill {
    times: Range<i64>,
    unread: Selection,
    /// The keys whose facts continue on the next page.
    evaluators: BTreeMap<Key, (Evaluator, LastSeen)>,
}

impl Backfill {
    pub fn new(rule: &Rule, scope: BackfillScope) -> Self {
        let evidence_times = scope.times.start - rule.horizon_ms()..scope.times.end;
        let unread = Selection::new(rule.id(), scope.first_key_hash..=u64::MAX, evidence_times);
        Self {
            times: scope.times,
            unread,
            evaluators: BTreeMap::new(),
        }
    }

    pub fn for_key(rule: &Rule, key: &Key, times: Range<i64>) -> Self {
        Self {
            unread: select_key(key, times.start - rule.horizon_ms()..times.end),
            times,
            evaluators: BTreeMap::new(),
        }
    }

    pub fn get_scope(&self) -> BackfillScope {
        BackfillScope {
            first_key_hash: self.unread.positions.start.key_hash,
            times: self.times.clone(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unread.is_empty()
    }

    /// Evaluates one page, and returns its episodes and findings, and the episodes that only copies in several sites
    /// refute, which the caller may want to audit.
    pub fn evaluate_page(&mut self, rule: &Rule, store: &mut FactStore) -> Vec<Episode> {
        // Each run of the index returns the facts of a key together.
        let mut groups = Vec::<(Key, Vec<KeyFact>)>::new();
        store.read_evidence(
            &mut self.unread,
            Direction::Ascending,
            2 * store.page_size,
            |fact| {
                let (key, entry) = (&fact.contribution.key, KeyFact::new(&rule.plan, fact));
                match groups.last_mut() {
                    Some((last_key, group)) if last_key == key => group.extend(entry),
                    _ => groups.push((key.clone(), Vec::from_iter(entry))),
                }
            },
        );
        let mut pages = BTreeMap::<Key, Vec<KeyFact>>::new();
        for (key, mut group) in groups {
            (pages.entry(key))
                .and_modify(|page| page.append(&mut group))
                .or_insert(group);
        }
        let (mut episodes, has_findings) = (Vec::new(), store.has_findings(rule.id()));
        for (key, mut page) in pages {
            page.sort();
            let plan = &*rule.plan;
            let (evaluator, sites) = (self.evaluators.entry(key.clone()))
                .or_insert_with(|| (Evaluator::new(plan, Precision::Condition), LastSeen::NONE));
            let mut from_ms = self.times.start;
            for entries in split_by_time(&page) {
                let time_ms = entries[0].time_ms;
                for entry in entries {
                    sites.update(entry.source.site.into(), time_ms);
                }
                let is_candidate = evaluator.add_entries(plan, entries)
                    || has_findings && evaluator.get_units() >= plan.root().required_units
                    || is_refuted_across_sites(plan, evaluator, sites, time_ms);
                if is_candidate && time_ms >= from_ms {
                    let episode = rule.get_episode(&key, time_ms);
                    from_ms = episode.get_time_range().end;
                    episodes.push(episode);
                }
            }
        }
        self.evaluators
            .retain(|key, _| key.get_entity_hash() == self.unread.positions.start.key_hash);
        episodes
    }
}
