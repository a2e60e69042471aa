//! Scores and conditions of a set of events.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;

use crate::evidence::Event;
use crate::{Condition, FIELD_COUNT, Input, Kind, Rule, can_allocate_events};

/// The relative error by which a node's decayed weights may be too low.
const DECAY_ERROR: f64 = 1e-6;

/// An event that matches listed detection rules, or a time at which an inner rule's condition holds.
#[derive(Clone)]
struct Match<'a> {
    time_ms: i64,
    /// Bit `i` stands for listed rule `i`.
    inputs: u32,
    values: [u32; FIELD_COUNT],
    /// When the same group of the inner rule next matches in the same window. From then on, a sum
    /// counts that match instead.
    replaced_ms: i64,
    /// The event itself, unless this is a match of an inner rule.
    event: Option<Event<'a>>,
    demand: Option<Rc<Demand<'a>>>,
}

/// A match of `rule` that needs some of the `shared` events of its millisecond, which other steps of
/// an ordered rule could use.
struct Demand<'a> {
    rule: &'a Rule,
    shared: Vec<Event<'a>>,
    /// The other events of that millisecond.
    unshared: Vec<Event<'a>>,
    /// All events of the inner rule's group. Each may have a demand, so a copy would take quadratic memory.
    group: Rc<[Event<'a>]>,
}

/// Returns what identifies `event` among those of one evaluation.
fn get_address(event: &Event) -> usize {
    event.copies.as_ptr().addr()
}

impl Match<'_> {
    fn has_input(&self, index: usize) -> bool {
        self.inputs >> index & 1 == 1
    }
}

/// Evaluates rules under the least favourable errors of a given size.
#[derive(Clone, Copy)]
pub(crate) struct Evaluator {
    decay_error: f64,
    /// The amount by which the time between any two events may change.
    skew_ms: i64,
}

impl Evaluator {
    pub const EXACT: Self = Self {
        decay_error: 0.0,
        skew_ms: 0,
    };

    /// Gives the lowest results that a node may compute if each event moves by up to `tolerance_ms`.
    pub fn with_tolerance(tolerance_ms: i64) -> Self {
        Self {
            decay_error: DECAY_ERROR,
            skew_ms: 2 * tolerance_ms,
        }
    }

    /// Returns the time after which an event is evidence for `rule` at `time_ms`.
    pub fn get_start_ms(self, rule: &Rule, time_ms: i64) -> i64 {
        time_ms - rule.timespan_ms + self.skew_ms
    }

    /// Returns the score of `events`, and whether they meet the condition. If `times_ms` has more
    /// than one time, the results are upper bounds for each of them.
    pub fn evaluate_events(
        self,
        rule: &Rule,
        events: &[Event],
        times_ms: RangeInclusive<i64>,
    ) -> (f64, bool) {
        let (first_ms, last_ms) = times_ms.into_inner();
        let mut matches = self.find_matches(rule, events);
        matches.retain(|found| {
            self.get_start_ms(rule, first_ms) < found.time_ms
                && found.time_ms <= last_ms
                && found.replaced_ms > last_ms
        });
        (
            self.compute_score(rule, &matches, first_ms),
            self.meets_condition(rule, &matches, first_ms),
        )
    }

    fn find_matches<'a>(self, rule: &'a Rule, events: &[Event<'a>]) -> Vec<Match<'a>> {
        let build_match = |event: &Event<'a>, inputs: u32| Match {
            time_ms: event.time_ms,
            inputs,
            values: event.copies[0].delivery.values,
            replaced_ms: i64::MAX,
            event: (inputs == 0).then_some(*event),
            demand: None,
        };
        let (outer, is_ordered) = (rule, matches!(rule.kind, Kind::TemporalOrdered));
        let mut matches = Vec::from_iter(events.iter().map(|event| build_match(event, 0)));
        for (index, input) in rule.inputs.iter().enumerate() {
            match input {
                Input::Detection(bit) | Input::AlertEvidence(bit) => {
                    for (found, event) in matches.iter_mut().zip(events) {
                        found.inputs |= (event.matched_rules >> bit & 1) << index;
                    }
                }
                Input::Nested { rule, group_field } => {
                    let other_mask = (outer.inputs.iter().enumerate())
                        .filter(|(other, _)| is_ordered && *other != index)
                        .fold(0, |mask, (_, input)| mask | input.get_detection_mask());
                    for group in split_into_groups(rule, *group_field, events) {
                        let mut matching = group.clone();
                        self.retain_matching_times(rule, &mut matching);
                        let group = Rc::from(group);
                        for (position, event) in matching.iter().enumerate() {
                            let demand = self.find_demand(rule, &group, event.time_ms, other_mask);
                            let next_ms = (matching.get(position + 1))
                                .map(|next| next.time_ms)
                                .filter(|next_ms| {
                                    !is_ordered
                                        && rule.get_window(*next_ms)
                                            == rule.get_window(event.time_ms)
                                });
                            matches.push(Match {
                                demand: demand.map(Rc::new),
                                replaced_ms: next_ms.unwrap_or(i64::MAX),
                                ..build_match(event, 1 << index)
                            });
                        }
                    }
                }
            }
        }
        matches.retain(|found| found.inputs != 0);
        matches.sort_by_key(|found| found.time_ms);
        matches
    }

    /// Returns the times at which a group of the correlation `rule` matches, ascending within each group.
    pub fn list_inner_match_times(
        self,
        rule: &Rule,
        group_field: Option<usize>,
        events: &[Event],
    ) -> Vec<i64> {
        let groups = split_into_groups(rule, group_field, events).flat_map(|mut group| {
            self.retain_matching_times(rule, &mut group);
            group
        });
        groups.map(|event| event.time_ms).collect()
    }

    /// Returns the demand of the match of `rule` at `time_ms`, if it needs some of the events in `group` of
    /// that time that match a detection rule in `other_mask`.
    fn find_demand<'a>(
        self,
        rule: &'a Rule,
        group: &Rc<[Event<'a>]>,
        time_ms: i64,
        other_mask: u32,
    ) -> Option<Demand<'a>> {
        let later = &group[group.partition_point(|event| event.time_ms < time_ms)..];
        let (shared, unshared) = (later.iter().copied())
            .take_while(|event| event.time_ms == time_ms)
            .partition(|event| event.matched_rules & other_mask != 0);
        Some(Demand {
            rule,
            shared,
            unshared,
            group: group.clone(),
        })
        .filter(|demand| !demand.shared.is_empty() && !self.meets_demand(demand, &[]))
    }

    /// Returns whether `demand` is met if it gets only the shared events with `addresses`.
    fn meets_demand(self, demand: &Demand, addresses: &[usize]) -> bool {
        let (time_ms, group) = (demand.shared[0].time_ms, &demand.group);
        let is_given = |event: &&Event| addresses.contains(&get_address(event));
        let mut simultaneous = demand.unshared.clone();
        simultaneous.extend(demand.shared.iter().filter(is_given));
        !simultaneous.is_empty() && {
            let earlier = &group[..group.partition_point(|event| event.time_ms < time_ms)];
            let events = [earlier, &simultaneous].concat();
            self.evaluate_events(demand.rule, &events, time_ms..=time_ms)
                .1
        }
    }

    /// Keeps one of `events` for each of their times at which they meet the condition of `rule`.
    fn retain_matching_times(self, rule: &Rule, events: &mut Vec<Event>) {
        let matches = self.find_matches(rule, events);
        let is_possible = self.meets_condition(rule, &matches, events[0].time_ms);
        let find_end = |time_ms| matches.partition_point(|found| found.time_ms <= time_ms);
        events.dedup_by_key(|event| event.time_ms);
        events.retain(|&Event { time_ms, .. }| {
            let end = find_end(time_ms);
            let count = end.saturating_sub(find_end(self.get_start_ms(rule, time_ms)));
            // Conditions are monotone, and for a hot key the newest few matches suffice.
            is_possible
                && [32, 1024, count].iter().any(|&limit| {
                    let mut newest = matches[end - count.min(limit)..end].to_vec();
                    newest.retain(|found| found.replaced_ms > time_ms);
                    self.meets_condition(rule, &newest, time_ms)
                })
        });
    }

    /// Matches after `time_ms` count without decay.
    fn compute_score(self, rule: &Rule, matches: &[Match], time_ms: i64) -> f64 {
        let iter_values = |field: usize| matches.iter().map(move |found| found.values[field]);
        match rule.kind {
            Kind::RiskScore {
                ref terms,
                half_life_ms,
            } => {
                let get_decay = |found: &Match| match time_ms + self.skew_ms - found.time_ms {
                    ..=0 => 1.0,
                    age_ms => {
                        (-(age_ms as f64) / half_life_ms as f64).exp2() * (1.0 - self.decay_error)
                    }
                };
                let sum_term = |(index, &(weight, cap)): (usize, &(f64, Option<f64>))| {
                    let listed = matches.iter().filter(|found| found.has_input(index));
                    (weight * listed.map(get_decay).sum::<f64>()).min(cap.unwrap_or(f64::INFINITY))
                };
                terms.iter().enumerate().map(sum_term).sum()
            }
            Kind::EventCount => matches.len() as f64,
            Kind::ValueCount(field) => BTreeSet::from_iter(iter_values(field)).len() as f64,
            Kind::ValueSum(field) => iter_values(field).map(f64::from).sum(),
            Kind::TemporalOrdered => {
                let all_inputs = [Vec::from_iter(0..rule.inputs.len())];
                let sequences = match &rule.condition {
                    Condition::AnyOf(alternatives) => &alternatives[..],
                    _ => &all_inputs,
                };
                let counts = sequences
                    .iter()
                    .map(|indexes| self.count_ordered_matches(indexes, matches));
                counts.max().unwrap_or(0) as f64
            }
            Kind::Temporal => matches
                .iter()
                .fold(0, |mask, found| mask | found.inputs)
                .count_ones()
                .into(),
        }
    }

    fn meets_condition(self, rule: &Rule, matches: &[Match], time_ms: i64) -> bool {
        let has_inputs = |indexes: &Vec<usize>| match rule.kind {
            Kind::TemporalOrdered => self.count_ordered_matches(indexes, matches) == indexes.len(),
            _ => (indexes.iter()).all(|&index| matches.iter().any(|found| found.has_input(index))),
        };
        match &rule.condition {
            Condition::Gt(threshold) => self.compute_score(rule, matches, time_ms) > *threshold,
            Condition::Gte(threshold) => self.compute_score(rule, matches, time_ms) >= *threshold,
            Condition::All => has_inputs(&(0..rule.inputs.len()).collect()),
            Condition::AnyOf(alternatives) => alternatives.iter().any(has_inputs),
        }
    }

    /// Returns the length of the longest prefix of the listed rules `indexes` that is matched in order.
    fn count_ordered_matches(self, indexes: &[usize], matches: &[Match]) -> usize {
        let mut count = 0;
        let mut earliest_ms = i64::MIN;
        for simultaneous in matches.chunk_by(|left, right| left.time_ms == right.time_ms) {
            let time_ms = simultaneous[0].time_ms;
            let length = self.measure_prefix(&indexes[count..], simultaneous, &mut Vec::new());
            if length > 0 && time_ms >= earliest_ms {
                count += if self.skew_ms == 0 { length } else { 1 };
                earliest_ms = time_ms + self.skew_ms;
            }
        }
        count
    }

    /// Returns how many of the listed rules `indexes` are matched in order by `simultaneous` matches,
    /// which may be used in any order, each once. `used` has the match of each of the first ones.
    fn measure_prefix(
        self,
        indexes: &[usize],
        simultaneous: &[Match],
        used: &mut Vec<usize>,
    ) -> usize {
        let (mut longest, mut tried_kinds) = (used.len(), BTreeSet::new());
        for (index, found) in simultaneous.iter().enumerate() {
            if longest < indexes.len()
                && found.has_input(indexes[used.len()])
                && !used.contains(&index)
                && tried_kinds.insert((found.inputs, found.demand.as_ref().map(Rc::as_ptr)))
            {
                used.push(index);
                if self.has_distinct_events(indexes, simultaneous, used) {
                    longest = longest.max(self.measure_prefix(indexes, simultaneous, used));
                }
                used.pop();
            }
        }
        longest
    }

    /// Returns whether each `used` match can have events that no other one has. In place of a used event,
    /// any other may serve the same one of the listed rules `indexes`.
    fn has_distinct_events(
        self,
        indexes: &[usize],
        simultaneous: &[Match],
        used: &[usize],
    ) -> bool {
        let get_demand = |step: usize| simultaneous[used[step]].demand.as_deref();
        let list_addresses = |step: usize| match get_demand(step) {
            Some(demand) => Some(demand.shared.iter().map(get_address).collect()),
            None => simultaneous[used[step]].event.map(|_| {
                let matches = simultaneous
                    .iter()
                    .filter(|found| found.has_input(indexes[step]));
                Vec::from_iter(matches.filter_map(|found| found.event.as_ref().map(get_address)))
            }),
        };
        let is_met = |step, addresses: &[usize]| {
            get_demand(step).map_or(!addresses.is_empty(), |one| {
                self.meets_demand(one, addresses)
            })
        };
        let demands = (0..used.len()).filter_map(|step| Some((step, list_addresses(step)?)));
        (0..used.len()).all(|step| get_demand(step).is_none())
            || can_allocate_events(&Vec::from_iter(demands), &is_met)
    }
}

/// Returns the events of the inner correlation `rule`, by their value of `group_field`.
fn split_into_groups<'a>(
    rule: &Rule,
    group_field: Option<usize>,
    events: &[Event<'a>],
) -> impl Iterator<Item = Vec<Event<'a>>> {
    let (mask, mut groups) = (rule.get_detection_mask(), BTreeMap::<_, Vec<_>>::new());
    for event in (events.iter()).filter(|event| event.matched_rules & mask != 0) {
        let group = group_field.map(|field| event.copies[0].delivery.values[field]);
        groups.entry(group).or_default().push(*event);
    }
    groups.into_values()
}
