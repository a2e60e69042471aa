//! The definitions of scores and episodes, transcribed without regard to cost.

use std::collections::{BTreeMap, BTreeSet};

/// A correlation that groups by `source.ip`, and perhaps by `user.name`.
#[derive(Clone, Debug)]
pub struct Definition {
    pub name: String,
    pub kind: &'static str,
    pub listed: Vec<Listed>,
    pub weight_tenths: Vec<u32>,
    pub groups_by_user: bool,
    pub timespan_ms: i64,
    pub half_life_ms: i64,
    pub threshold_tenths: u32,
    pub is_inclusive: bool,
}

#[derive(Clone, Debug)]
pub enum Listed {
    Detection(char),
    Nested(Definition),
}

/// A distinct event.
#[derive(Clone, Debug)]
pub struct Event {
    pub id: usize,
    pub time_ms: i64,
    /// The names of the detection rules that it matches.
    pub kinds: String,
    pub address: u8,
    pub user: u32,
    pub amount_tenths: u32,
    /// The nodes that acknowledged it.
    pub nodes: BTreeSet<u64>,
}

/// An event, or a match of a nested rule, with the positions of the listed rules that it matches.
type Match<'a> = (&'a Event, Vec<usize>);

/// The evaluation of one rule and one address.
pub struct Evaluation<'a> {
    definition: &'a Definition,
    events: Vec<&'a Event>,
    matches: Vec<Match<'a>>,
}

impl Definition {
    fn is_matched_by(&self, event: &Event) -> bool {
        self.listed.iter().any(|listed| match listed {
            Listed::Detection(name) => event.kinds.contains(*name),
            Listed::Nested(nested) => nested.is_matched_by(event),
        })
    }

    pub fn evaluate_address<'a>(&'a self, events: &'a [Event], address: u8) -> Evaluation<'a> {
        self.evaluate_events(
            events
                .iter()
                .filter(|event| event.address == address && !event.nodes.is_empty())
                .collect(),
        )
    }

    fn evaluate_events<'a>(&'a self, mut events: Vec<&'a Event>) -> Evaluation<'a> {
        events.retain(|event| self.is_matched_by(event));
        let mut matches = BTreeMap::<(&str, i64, usize), Match<'a>>::new();
        for (position, listed) in self.listed.iter().enumerate() {
            let mut add_match = |identity, event| {
                matches
                    .entry(identity)
                    .or_insert((event, Vec::new()))
                    .1
                    .push(position)
            };
            match listed {
                Listed::Detection(name) => {
                    events
                        .iter()
                        .filter(|event| event.kinds.contains(*name))
                        .for_each(|event| add_match(("", 0, event.id), event));
                }
                Listed::Nested(nested) => {
                    let get_group = |event: &Event| {
                        if nested.groups_by_user {
                            event.user as usize
                        } else {
                            0
                        }
                    };
                    for group in events
                        .iter()
                        .map(|event| get_group(event))
                        .collect::<BTreeSet<_>>()
                    {
                        let inner = nested.evaluate_events(
                            events
                                .iter()
                                .copied()
                                .filter(|event| get_group(event) == group)
                                .collect(),
                        );
                        for event in inner
                            .events
                            .iter()
                            .filter(|event| inner.is_condition_met(event.time_ms))
                        {
                            add_match((&nested.name, event.time_ms, group), event);
                        }
                    }
                }
            }
        }
        Evaluation {
            definition: self,
            events,
            matches: matches.into_values().collect(),
        }
    }
}

/// Returns the most steps that extend `chain` with unused matches in time order.
fn count_steps(matches: &[&Match<'_>], chain: &[usize], step_count: usize) -> usize {
    let mut longest = chain.len();
    for (index, (event, positions)) in matches.iter().enumerate() {
        let is_in_order = chain
            .last()
            .is_none_or(|&last| matches[last].0.time_ms <= event.time_ms);
        if longest < step_count
            && is_in_order
            && positions.contains(&chain.len())
            && !chain.contains(&index)
        {
            longest = longest.max(count_steps(
                matches,
                &[chain, &[index]].concat(),
                step_count,
            ));
        }
    }
    longest
}

impl Evaluation<'_> {
    fn is_evidence(&self, event: &Event, time_ms: i64) -> bool {
        time_ms - self.definition.timespan_ms < event.time_ms && event.time_ms <= time_ms
    }

    pub fn get_evidence(&self, time_ms: i64) -> Vec<&Event> {
        self.events
            .iter()
            .copied()
            .filter(|event| self.is_evidence(event, time_ms))
            .collect()
    }

    pub fn get_score(&self, time_ms: i64) -> f64 {
        let definition = self.definition;
        let matches: Vec<_> = self
            .matches
            .iter()
            .filter(|(event, _)| self.is_evidence(event, time_ms))
            .collect();
        let decay_weights = |(event, positions): &&Match<'_>| {
            let weight: u32 = BTreeSet::from_iter(positions)
                .iter()
                .map(|&&position| definition.weight_tenths[position])
                .sum();
            f64::from(weight)
                * ((event.time_ms - time_ms) as f64 / definition.half_life_ms as f64).exp2()
        };
        match definition.kind {
            "risk_score" => matches.iter().map(decay_weights).sum::<f64>() / 10.0,
            "event_count" => matches.len() as f64,
            "value_count" => {
                BTreeSet::from_iter(matches.iter().map(|(event, _)| event.user)).len() as f64
            }
            "value_sum" => {
                f64::from(
                    matches
                        .iter()
                        .map(|(event, _)| event.amount_tenths)
                        .sum::<u32>(),
                ) / 10.0
            }
            "temporal" => BTreeSet::from_iter(matches.iter().flat_map(|(_, positions)| positions))
                .len() as f64,
            _ => count_steps(&matches, &[], definition.listed.len()) as f64,
        }
    }

    fn is_condition_met(&self, time_ms: i64) -> bool {
        let (score, threshold) = (
            self.get_score(time_ms),
            f64::from(self.definition.threshold_tenths) / 10.0,
        );
        score > threshold || (score == threshold && self.definition.is_inclusive)
    }

    pub fn is_episode(&self, time_ms: i64) -> bool {
        let evidence = self.get_evidence(time_ms);
        evidence.iter().any(|event| event.time_ms == time_ms)
            && !evidence[0]
                .nodes
                .iter()
                .any(|node| evidence.iter().all(|event| event.nodes.contains(node)))
            && self.is_condition_met(time_ms)
    }

    /// Returns the earliest time of the episode in each window.
    pub fn find_episodes(&self) -> BTreeMap<i64, i64> {
        let times = BTreeSet::from_iter(self.events.iter().map(|event| event.time_ms));
        let times = times
            .into_iter()
            .rev()
            .filter(|&time_ms| self.is_episode(time_ms));
        times
            .map(|time_ms| (time_ms / self.definition.timespan_ms, time_ms))
            .collect()
    }
}
