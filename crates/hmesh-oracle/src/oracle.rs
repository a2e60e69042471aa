//! The episodes that a history requires, and the alerts that it permits.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::evidence::{
    EventCopy, annotate_floods, merge_copies, select_interval, separate_declared_hosts,
};
use crate::score::Evaluator;
use crate::search::find_completion;
use crate::sources::{find_single_source, has_two_hosts};
use crate::{Delivery, Rule};

/// A decider need not know a copy that was acknowledged less than this long before its decision.
const PROPAGATION_MS: i64 = 5_000;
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
    /// Whether that evidence is insufficient without events that a flooded node may withhold.
    pub needs_withheld_events: bool,
    /// Whether it has two sources only because one node lacks events that the others may withhold.
    pub needs_flood_comparison: bool,
    /// Whether it lacks two sources by host.
    pub is_only_by_node: bool,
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
    /// A node is flooded, and thinning may hide the episode.
    Flood,
    /// A risk score is within the permitted rounding error of its threshold.
    ScoreAtThreshold,
}

/// Everything that was sent, by rule index and entity. A site-local entity includes the site of
/// the node. Each version of a changed rule has its own index.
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

    /// Adds a copy of an event that carries `entity`, if it gives evidence to `rule`. Order is irrelevant.
    pub fn add_delivery(&mut self, rule: usize, entity: E, delivery: Delivery) {
        if delivery.matched_rules & self.rules[rule].get_detection_mask() != 0 {
            self.deliveries
                .entry((rule, entity))
                .or_default()
                .push(delivery);
        }
    }

    /// Ends the history.
    pub fn into_oracle(self) -> Oracle<E> {
        let copies = self.deliveries.into_iter().map(|(key, mut deliveries)| {
            separate_declared_hosts(&mut deliveries);
            let timespan_ms = self.rules[key.0].timespan_ms;
            (key, annotate_floods(deliveries, timespan_ms))
        });
        Oracle {
            copies: copies.collect(),
            rules: self.rules,
            needs_two_sources: true,
        }
    }
}

/// Answers questions about a complete [`History`].
#[derive(Clone, Debug)]
pub struct Oracle<E> {
    rules: Vec<Rule>,
    copies: BTreeMap<(usize, E), Vec<EventCopy>>,
    needs_two_sources: bool,
}

impl<E: Ord + Clone> Oracle<E> {
    /// Returns the oracle of findings, for which the condition alone makes an episode.
    pub fn into_finding_oracle(self) -> Self {
        Self {
            needs_two_sources: false,
            ..self
        }
    }

    /// Returns the episodes that exist whichever of the unacknowledged copies were stored, sorted.
    pub fn find_required_episodes(&self) -> Vec<RequiredEpisode<E>> {
        self.find_required_episodes_after(i64::MIN)
    }

    /// Returns those required episodes that hold at an event time after `after_ms`.
    pub fn find_required_episodes_after(&self, after_ms: i64) -> Vec<RequiredEpisode<E>> {
        let mut required = Vec::new();
        for ((rule_index, entity), copies) in &self.copies {
            let rule = &self.rules[*rule_index];
            let get_window = |copy: &EventCopy| rule.get_window(copy.delivery.time_ms);
            let later = select_interval(copies, after_ms, i64::MAX);
            for candidates in later.chunk_by(|left, right| get_window(left) == get_window(right)) {
                let episode = Episode {
                    rule: *rule_index,
                    entity: entity.clone(),
                    window: get_window(&candidates[0]),
                };
                required.extend(find_completion(
                    episode,
                    rule,
                    copies,
                    candidates,
                    self.needs_two_sources,
                ));
            }
        }
        required
    }

    /// Returns the exact score at `time_ms` of everything that was sent.
    pub fn get_score(&self, rule: usize, entity: &E, time_ms: i64) -> f64 {
        let events = merge_copies(self.get_recent_copies(rule, entity, time_ms), |_| true);
        Evaluator::EXACT
            .evaluate_events(&self.rules[rule], &events, time_ms..=time_ms)
            .0
    }

    /// Returns the scores at `time_ms` that may be computed from the evidence of the nodes for which
    /// `is_included` holds. Unacknowledged copies and those that may be withheld are optional.
    pub fn get_score_range(
        &self,
        rule: usize,
        entity: &E,
        time_ms: i64,
        is_included: impl Fn(u32) -> bool,
    ) -> RangeInclusive<f64> {
        let copies = self.get_recent_copies(rule, entity, time_ms);
        let sent = merge_copies(copies, |copy| is_included(copy.delivery.node));
        let required = merge_copies(copies, |copy| {
            is_included(copy.delivery.node)
                && copy.delivery.acknowledged_ms.is_some()
                && !copy.may_be_withheld
        });
        let [lowest, highest] = [
            (Evaluator::with_tolerance(0), required),
            (Evaluator::EXACT, sent),
        ]
        .map(|(evaluator, events)| {
            evaluator
                .evaluate_events(&self.rules[rule], &events, time_ms..=time_ms)
                .0
        });
        lowest * (1.0 - ROUNDING_ERROR)..=highest * (1.0 + ROUNDING_ERROR)
    }

    /// Checks that the history permits `alert`.
    ///
    /// `is_reachable(copy)` says whether the copy's node was connected with the decider.
    /// `|_| false` is the lenient answer.
    pub fn check_alert(
        &self,
        alert: &Alert<E>,
        is_reachable: impl Fn(&Delivery) -> bool,
    ) -> Result<(), Violation> {
        let Episode {
            rule: rule_index,
            entity,
            window,
        } = &alert.episode;
        let rule = &self.rules[*rule_index];
        let time_ms = alert.event_time_ms;
        if rule.get_window(time_ms) != *window {
            return Err(Violation::WrongWindow);
        }
        let events = merge_copies(self.get_recent_copies(*rule_index, entity, time_ms), |_| {
            true
        });
        if events.last().is_none_or(|last| last.time_ms != time_ms) {
            return Err(Violation::NoEventAtTime);
        }
        let (exact_score, is_met) =
            Evaluator::EXACT.evaluate_events(rule, &events, time_ms..=time_ms);
        if !is_met {
            return Err(Violation::ConditionNotMet(exact_score));
        }
        if alert.score > exact_score * (1.0 + ROUNDING_ERROR) {
            return Err(Violation::ScoreTooHigh(exact_score));
        }
        let is_known = |copy: &Delivery| {
            copy.is_acknowledged_by(alert.detected_ms - PROPAGATION_MS) && is_reachable(copy)
        };
        let is_alias_known = |copy: &EventCopy| !copy.may_be_withheld && is_known(&copy.delivery);
        if !self.needs_two_sources
            || (events.iter()).any(|event| rule.has_alert_evidence(event.matched_rules))
            || has_two_hosts(&events, |_| true, is_alias_known)
        {
            return Ok(());
        }
        find_single_source(&events, is_known)
            .map_or(Ok(()), |node| Err(Violation::SingleSource(node)))
    }

    /// Returns why a permitted alert of `episode` at the event time `time_ms` is not required.
    pub fn find_optional_cause(&self, episode: &Episode<E>, time_ms: i64) -> OptionalCause {
        let copies = self.get_recent_copies(episode.rule, &episode.entity, time_ms);
        let events = merge_copies(copies, |_| true);
        if !has_two_hosts(&events, |_| true, |_| true)
            && find_single_source(&events, |_| true).is_some()
        {
            OptionalCause::CopyAsSecondSource
        } else if copies
            .iter()
            .any(|copy| copy.delivery.acknowledged_ms.is_none())
        {
            OptionalCause::UnacknowledgedOrWiped
        } else if copies.iter().any(|copy| copy.is_flooded) {
            OptionalCause::Flood
        } else {
            OptionalCause::ScoreAtThreshold
        }
    }

    /// Returns the copies that can matter to `rule` at `time_ms`.
    fn get_recent_copies(&self, rule: usize, entity: &E, time_ms: i64) -> &[EventCopy] {
        let copies = self
            .copies
            .get(&(rule, entity.clone()))
            .map_or(&[][..], Vec::as_slice);
        select_interval(copies, time_ms - self.rules[rule].get_horizon_ms(), time_ms)
    }
}
