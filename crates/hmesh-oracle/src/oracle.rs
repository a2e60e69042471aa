//! The episodes that a history requires, and the alerts that it permits.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::evidence::{
    find_common_nodes, group_acknowledged_copies, group_copies, select_interval,
};
use crate::{Delivery, Rule};

/// A decider need not know a copy that was acknowledged less than this long before its decision.
const PROPAGATION_MS: i64 = 5_000;
/// A node with more events than this of one key in a timespan may withhold some of them.
const FLOOD_EVENT_COUNT: usize = 64;
/// The relative rounding error allowed for the oracle's own floating-point sums.
const ROUNDING_ERROR: f64 = 1e-9;

/// The name of an episode. `E` is the caller's representation of an entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Episode<E> {
    /// The index of the rule in the list given to [`History::new`].
    pub rule: usize,
    /// The entity.
    pub entity: E,
    /// The window is `[window × timespan, (window + 1) × timespan)`.
    pub window: i64,
}

/// An episode for which the mesh must raise an alert.
#[derive(Clone, Debug, PartialEq)]
pub struct RequiredEpisode<E> {
    /// The episode.
    pub episode: Episode<E>,
    /// The time of the last necessary acknowledgement.
    pub completed_ms: i64,
    /// The earliest event time that proves the episode from what was acknowledged by `completed_ms`.
    pub event_time_ms: i64,
    /// Each node that had acknowledged a part of that evidence by `completed_ms`, with the time
    /// of its first such acknowledgement.
    pub sources: BTreeMap<u32, i64>,
}

/// The claims of an alert.
#[derive(Clone, Debug)]
pub struct Alert<E> {
    /// The episode.
    pub episode: Episode<E>,
    /// The event time at which the condition is said to hold.
    pub event_time_ms: i64,
    /// The score at that time.
    pub score: f64,
    /// The time of the decision, on the clock of [`Delivery::acknowledged_ms`].
    pub detected_ms: i64,
}

/// The reason why an alert is false.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Violation {
    /// The event time is outside the window.
    #[error("the event time is outside the window")]
    WrongWindow,
    /// No matching event has the alert's event time.
    #[error("no matching event has the alert's event time")]
    NoEventAtTime,
    /// The exact score, given here, does not meet the condition.
    #[error("the exact score {0} does not meet the condition")]
    ConditionNotMet(f64),
    /// The alert's score exceeds the exact score, given here.
    #[error("the score exceeds the exact score {0}")]
    ScoreTooHigh(f64),
    /// This node is the source of all the evidence.
    #[error("node {0} is the source of all the evidence")]
    SingleSource(u32),
}

/// The reason why an alert is permitted but not required.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OptionalCause {
    /// One node was sent all of the evidence, but the decider could not know one of its copies.
    CopyAsSecondSource,
    /// Part of the evidence has no [`Delivery::acknowledged_ms`].
    UnacknowledgedOrWiped,
    /// A risk score is within the permitted rounding error of its threshold.
    ScoreAtThreshold,
}

/// Everything that was sent, by rule index and entity.
#[derive(Clone, Debug)]
pub struct History<E> {
    rules: Vec<Rule>,
    deliveries: BTreeMap<(usize, E), Vec<Delivery>>,
}

impl<E: Ord + Clone> History<E> {
    /// Creates an empty history. Other methods name a rule by its index in `rules`.
    pub fn new(rules: Vec<Rule>) -> Self {
        Self {
            rules,
            deliveries: BTreeMap::new(),
        }
    }

    /// Adds a copy of an event that gives evidence to `rule` for `entity`. Order is irrelevant.
    pub fn add_delivery(&mut self, rule: usize, entity: E, delivery: Delivery) {
        self.deliveries
            .entry((rule, entity))
            .or_default()
            .push(delivery);
    }

    /// Ends the history.
    pub fn into_oracle(mut self) -> Oracle<E> {
        for deliveries in self.deliveries.values_mut() {
            deliveries.sort_unstable_by_key(Delivery::get_identity);
        }
        Oracle { history: self }
    }
}

/// Answers questions about a complete [`History`].
#[derive(Clone, Debug)]
pub struct Oracle<E> {
    history: History<E>,
}

impl<E: Ord + Clone> Oracle<E> {
    /// Returns the episodes that exist whichever of the unacknowledged copies were stored, sorted.
    pub fn find_required_episodes(&self) -> Vec<RequiredEpisode<E>> {
        let mut required = Vec::new();
        for ((rule_index, entity), deliveries) in &self.history.deliveries {
            let rule = &self.history.rules[*rule_index];
            let get_window = |delivery: &Delivery| rule.get_window(delivery.time_ms);
            for candidates in
                deliveries.chunk_by(|left, right| get_window(left) == get_window(right))
            {
                let Some((completed_ms, event_time_ms)) =
                    find_completion(rule, deliveries, candidates)
                else {
                    continue;
                };
                let mut sources = BTreeMap::new();
                for copy in
                    select_interval(deliveries, event_time_ms - rule.timespan_ms, event_time_ms)
                {
                    if let Some(time_ms) = copy
                        .acknowledged_ms
                        .filter(|&time_ms| time_ms <= completed_ms)
                    {
                        let first_ms = sources.entry(copy.node).or_insert(time_ms);
                        *first_ms = time_ms.min(*first_ms);
                    }
                }
                let episode = Episode {
                    rule: *rule_index,
                    entity: entity.clone(),
                    window: get_window(&candidates[0]),
                };
                required.push(RequiredEpisode {
                    episode,
                    completed_ms,
                    event_time_ms,
                    sources,
                });
            }
        }
        required
    }

    /// Returns the exact score at `time_ms` of everything that was sent.
    pub fn get_score(&self, rule: usize, entity: &E, time_ms: i64) -> f64 {
        let deliveries = self.get_deliveries(rule, entity);
        let rule = &self.history.rules[rule];
        let evidence = select_interval(deliveries, time_ms - rule.timespan_ms, time_ms);
        let events: Vec<_> = group_copies(evidence).map(|copies| &copies[0]).collect();
        rule.compute_score(&events, time_ms)
    }

    /// Returns the scores at `time_ms` that may be computed from the evidence of the nodes for which
    /// `is_included` holds. Unacknowledged copies and those of a flooded node are optional.
    pub fn get_score_range(
        &self,
        rule: usize,
        entity: &E,
        time_ms: i64,
        is_included: impl Fn(u32) -> bool,
    ) -> RangeInclusive<f64> {
        let mut deliveries = self.get_deliveries(rule, entity).to_vec();
        deliveries.retain(|copy| is_included(copy.node));
        let rule = &self.history.rules[rule];
        let mut flooded_nodes: BTreeSet<u32> = deliveries.iter().map(|copy| copy.node).collect();
        flooded_nodes.retain(|&node| is_flooded(rule, &deliveries, node));
        let is_required = |copy: &&Delivery| {
            copy.acknowledged_ms.is_some() && !flooded_nodes.contains(&copy.node)
        };
        let evidence = select_interval(&deliveries, time_ms - rule.timespan_ms, time_ms);
        let required: Vec<_> = group_copies(evidence)
            .filter_map(|copies| copies.iter().find(is_required))
            .collect();
        let sent: Vec<_> = group_copies(evidence).map(|copies| &copies[0]).collect();
        rule.compute_lowest_score(&required, time_ms) * (1.0 - ROUNDING_ERROR)
            ..=rule.compute_score(&sent, time_ms) * (1.0 + ROUNDING_ERROR)
    }

    /// Checks that the history permits `alert`.
    ///
    /// `is_known_to_decider(node)` says whether that node was in the decider's site and reachable
    /// from it, so that the decider had to know its copies. `|_| false` is the lenient answer.
    pub fn check_alert(
        &self,
        alert: &Alert<E>,
        is_known_to_decider: impl Fn(u32) -> bool,
    ) -> Result<(), Violation> {
        let Episode {
            rule: rule_index,
            entity,
            window,
        } = &alert.episode;
        let rule = &self.history.rules[*rule_index];
        let time_ms = alert.event_time_ms;
        if rule.get_window(time_ms) != *window {
            return Err(Violation::WrongWindow);
        }
        let deliveries = self.get_deliveries(*rule_index, entity);
        let evidence = select_interval(deliveries, time_ms - rule.timespan_ms, time_ms);
        if evidence.last().is_none_or(|last| last.time_ms != time_ms) {
            return Err(Violation::NoEventAtTime);
        }
        let exact_score = self.get_score(*rule_index, entity, time_ms);
        if !rule.condition.is_met_by(exact_score) {
            return Err(Violation::ConditionNotMet(exact_score));
        }
        if alert.score > exact_score * (1.0 + ROUNDING_ERROR) {
            return Err(Violation::ScoreTooHigh(exact_score));
        }
        for node in find_common_nodes(group_copies(evidence)) {
            let is_exempt = !is_known_to_decider(node) || is_flooded(rule, deliveries, node);
            let is_known = |copy: &Delivery| {
                !is_exempt
                    && copy.node == node
                    && copy.is_acknowledged_by(alert.detected_ms - PROPAGATION_MS)
            };
            let has_second_source = group_copies(evidence).any(|copies| {
                copies.iter().any(|copy| copy.node != node) && !copies.iter().any(is_known)
            });
            if !has_second_source || group_copies(evidence).count() == 1 {
                return Err(Violation::SingleSource(node));
            }
        }
        Ok(())
    }

    /// Returns why a permitted alert of `episode` at the event time `time_ms` is not required.
    pub fn find_optional_cause(&self, episode: &Episode<E>, time_ms: i64) -> OptionalCause {
        let deliveries = self.get_deliveries(episode.rule, &episode.entity);
        let timespan_ms = self.history.rules[episode.rule].timespan_ms;
        let evidence = select_interval(deliveries, time_ms - timespan_ms, time_ms);
        if !find_common_nodes(group_copies(evidence)).is_empty() {
            OptionalCause::CopyAsSecondSource
        } else if evidence.iter().any(|copy| copy.acknowledged_ms.is_none()) {
            OptionalCause::UnacknowledgedOrWiped
        } else {
            OptionalCause::ScoreAtThreshold
        }
    }

    fn get_deliveries(&self, rule: usize, entity: &E) -> &[Delivery] {
        self.history
            .deliveries
            .get(&(rule, entity.clone()))
            .map_or(&[], Vec::as_slice)
    }
}

fn is_flooded(rule: &Rule, deliveries: &[Delivery], node: u32) -> bool {
    let times_ms: Vec<i64> = group_copies(deliveries)
        .filter(|copies| copies.iter().any(|copy| copy.node == node))
        .map(|copies| copies[0].time_ms)
        .collect();
    times_ms
        .windows(FLOOD_EVENT_COUNT + 1)
        .any(|run| run[FLOOD_EVENT_COUNT] - run[0] < rule.timespan_ms)
}

/// Returns the earliest acknowledgement time by which the time of one of `candidates` proves an
/// episode, and that event time.
fn find_completion(
    rule: &Rule,
    deliveries: &[Delivery],
    candidates: &[Delivery],
) -> Option<(i64, i64)> {
    let find_by = |deadline_ms| find_event_time(rule, deliveries, candidates, deadline_ms);
    find_by(i64::MAX)?;
    let first_ms = candidates
        .iter()
        .filter_map(|copy| copy.acknowledged_ms)
        .min()?;
    let deadlines: BTreeSet<i64> = deliveries
        .iter()
        .filter_map(|copy| copy.acknowledged_ms)
        .collect();
    let deadlines: Vec<i64> = deadlines.range(first_ms..).copied().collect();
    // A hot key crosses after a few events, so an exponential search precedes the binary search.
    let mut end = 1;
    while end < deadlines.len() && find_by(deadlines[end - 1]).is_none() {
        end = deadlines.len().min(end * 8);
    }
    let completed_ms = deadlines
        [deadlines[..end - 1].partition_point(|&deadline_ms| find_by(deadline_ms).is_none())];
    Some((completed_ms, find_by(completed_ms)?))
}

/// Returns the earliest time of one of `candidates` at which the events acknowledged by
/// `deadline_ms` meet the condition with two sources.
///
/// Trying each time in turn would be quadratic. Both tests are monotone in the set of events, so a
/// range of times is skipped if even the union of their evidence fails, and bisected otherwise.
fn find_event_time(
    rule: &Rule,
    deliveries: &[Delivery],
    candidates: &[Delivery],
    deadline_ms: i64,
) -> Option<i64> {
    let is_acknowledged = |copy: &Delivery| copy.is_acknowledged_by(deadline_ms);
    let first = candidates.iter().position(is_acknowledged)?;
    let last = candidates.iter().rposition(is_acknowledged)?;
    let (first_ms, last_ms) = (candidates[first].time_ms, candidates[last].time_ms);
    let union = select_interval(deliveries, first_ms - rule.timespan_ms, last_ms);
    let events: Vec<_> = group_acknowledged_copies(union, deadline_ms)
        .map(|copies| &copies[0])
        .collect();
    let is_met = rule
        .condition
        .is_met_by(rule.compute_lowest_score(&events, first_ms));
    drop(events);
    if !is_met || !find_common_nodes(group_acknowledged_copies(union, deadline_ms)).is_empty() {
        return None;
    }
    if first_ms == last_ms {
        return Some(first_ms);
    }
    let (earlier, later) = candidates[first..=last].split_at((last - first).div_ceil(2));
    find_event_time(rule, deliveries, earlier, deadline_ms)
        .or_else(|| find_event_time(rule, deliveries, later, deadline_ms))
}
