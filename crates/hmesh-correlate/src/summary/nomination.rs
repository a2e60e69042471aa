//! Nominates the keys with evidence in several sites whose bounds have recently come closest to their
//! rules' thresholds. Callers fetch the facts of the nominees, and evaluate those exactly.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;

use super::bound::{Item, compute_share};
use super::fleet_table::{EntityView, FeedId, FleetTable, build_item};
use super::plan::{StageBound, SummaryPlan};
use crate::ranking::Ranking;
use crate::{Key, Rule, RuleId};

type RuleStages<'a> = (&'a Arc<Rule>, &'a Vec<StageBound>);

/// A key of the fleet's watchlist.
#[derive(Clone, Debug, PartialEq)]
pub struct SummaryNominee {
    /// The key.
    pub key: Key,
    /// The bound of its share of the threshold.
    pub share: f32,
    /// The feeds that may have evidence for a score in the last timespan.
    pub feeds: Vec<FeedId>,
}

/// The progress of [`FleetTable::continue_nomination`].
pub struct Nomination {
    at_ms: i64,
    rankings: BTreeMap<RuleId, Ranking>,
    unvisited_partitions: Vec<u16>,
}

impl Nomination {
    /// Selects, in `partitions`, up to `limit` keys of each of `rules` that have evidence in the timespan
    /// before `at_ms`.
    pub fn new(rules: &[RuleId], partitions: Vec<u16>, at_ms: i64, limit: usize) -> Self {
        Self {
            at_ms,
            rankings: rules.iter().map(|id| (*id, Ranking::new(limit))).collect(),
            unvisited_partitions: partitions,
        }
    }
}

impl FleetTable {
    /// Does one slice of `nomination`. After the last, returns each rule's keys that `is_excluded` does
    /// not select, the strongest first. It passes over spilled records.
    pub fn continue_nomination(
        &mut self,
        nomination: &mut Nomination,
        is_excluded: &dyn Fn(&Key) -> bool,
    ) -> Option<BTreeMap<RuleId, Vec<SummaryNominee>>> {
        const ENTITIES_PER_CALL: usize = 2048;
        let (plan, at_ms) = (self.plan.clone(), nomination.at_ms);
        let mut rules = Vec::from_iter(plan.rules.rules().iter().zip(&plan.stages));
        rules.retain(|(rule, _)| nomination.rankings.contains_key(&rule.id()));
        rules.sort_by_key(|(_, stages)| stages[0].part_levels);
        let (mut items, mut entity_count) = (Vec::new(), 0);
        while let Some(partition) = nomination.unvisited_partitions.pop() {
            for (entity, records) in self.store.iter_entities(partition) {
                entity_count += 1;
                let open_feeds = &self.open_feeds;
                let is_same_levels = |left: &RuleStages<'_>, right: &RuleStages<'_>| {
                    left.1[0].part_levels == right.1[0].part_levels
                };
                for rules in rules.chunk_by(is_same_levels).filter(|_| records.len() > 1) {
                    let horizon_ms = rules.iter().map(|(rule, _)| rule.horizon_ms()).max();
                    let times = at_ms - horizon_ms.unwrap_or(0)..at_ms + 1;
                    items.clear();
                    let view = EntityView {
                        records,
                        open_feeds,
                    };
                    view.visit_entries((&times, rules[0].1[0].part_levels), |id, entry| {
                        items.push((build_item(id.get_day(), entry), id.feed))
                    });
                    for (rule, stages) in rules {
                        if let Some(share) = find_share(&plan, (rule, stages), &items, at_ms)
                            && let Some(ranking) = nomination.rankings.get_mut(&rule.id())
                        {
                            ranking.add_key(rule, entity, share, is_excluded);
                        }
                    }
                }
            }
            if entity_count >= ENTITIES_PER_CALL {
                return None;
            }
        }
        let rankings = std::mem::take(&mut nomination.rankings).into_iter();
        let list_nominees = |(id, ranking): (RuleId, Ranking)| {
            let rule = plan.rules.get_rule(id)?;
            let times = at_ms - rule.timespan_ms() - rule.horizon_ms()..at_ms + rule.timespan_ms();
            let nominees = ranking.into_keys().into_iter().map(|(key, share)| {
                let feeds = self.list_feeds(&key, &times);
                SummaryNominee { key, share, feeds }
            });
            Some((id, nominees.collect()))
        };
        Some(rankings.filter_map(list_nominees).collect())
    }
}

/// Returns the bound of the share that the `items` of an entity give `rule` at `at_ms`, and the time of
/// the newest, if several feeds have some and one is in the last timespan.
fn find_share(
    plan: &SummaryPlan,
    (rule, stages): RuleStages<'_>,
    items: &[(Item, FeedId)],
    at_ms: i64,
) -> Option<(f64, i64)> {
    let times = at_ms - rule.horizon_ms()..at_ms + 1;
    let selected = (items.iter())
        .filter(|(item, _)| item.overlaps(&times) && stages[0].counters.contains(&item.counter));
    let selected = SmallVec::<[_; 16]>::from_iter(selected);
    let newest_ms = (selected.iter().map(|(item, _)| item.end_ms.min(at_ms))).max()?;
    let is_shared = selected.iter().any(|(_, feed)| *feed != selected[0].1);
    (is_shared && newest_ms >= at_ms - rule.timespan_ms()).then(|| {
        let totals = sum_items(plan.counters.len(), selected.iter().map(|(item, _)| item));
        (compute_share(stages, 0, &totals, false), newest_ms)
    })
}

/// Returns for each counter that has one of `items` the sum of its amounts and its distinct values.
fn sum_items<'a>(
    counter_count: usize,
    items: impl Iterator<Item = &'a Item>,
) -> SmallVec<[Option<f64>; 64]> {
    let mut totals = SmallVec::<[_; 64]>::from_elem(None, counter_count);
    let mut values = SmallVec::<[_; 16]>::new();
    for item in items {
        *totals[item.counter].get_or_insert(0.0) += item.content.get_amount().unwrap_or(0.0);
        values.extend((item.content.get_value()).map(|value| (value, item.counter)));
    }
    values.sort_unstable();
    values.dedup_by_key(|(value, _)| *value);
    for (_, counter) in values {
        *totals[counter].get_or_insert(0.0) += 1.0;
    }
    totals
}
