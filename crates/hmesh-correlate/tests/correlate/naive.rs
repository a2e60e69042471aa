//! The definitions of scores and episodes, transcribed without regard to cost.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use hmesh_oracle::can_allocate_events;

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
    /// By position in `listed`.
    pub cap_tenths: BTreeMap<usize, u32>,
    /// If not empty, the positions in `listed` of each operand of an `or`.
    pub alternatives: Vec<Vec<usize>>,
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
    /// The host that each node's copy names, if any.
    pub hosts: BTreeMap<u64, &'static str>,
    /// The nodes whose copy is in their flood log.
    pub flooded_nodes: BTreeSet<u64>,
}

impl Event {
    fn list_hosts(&self) -> impl Iterator<Item = (u64, &'static str)> {
        (self.nodes.iter()).filter_map(|node| Some((*node, *self.hosts.get(node)?)))
    }
}

fn are_different_hosts(left: &str, right: &str) -> bool {
    let is_address = |host: &str| host.parse::<std::net::IpAddr>().is_ok();
    left != right && is_address(left) == is_address(right)
}

fn has_two_hosts(evidence: &[&Event]) -> bool {
    let copies =
        || (evidence.iter()).flat_map(|event| event.list_hosts().map(move |copy| (event, copy)));
    let has_own_host = |event: &Event, other: &Event| {
        (event.list_hosts()).any(|(_, host)| other.list_hosts().all(|copy| copy.1 != host))
    };
    copies().any(|(event, (node, host))| {
        copies().any(|(other, (other_node, other_host))| {
            node != other_node
                && are_different_hosts(host, other_host)
                && has_own_host(event, other)
                && has_own_host(other, event)
        })
    })
}

/// Whether no single node acknowledged all `evidence`.
fn has_two_nodes(evidence: &[&Event]) -> bool {
    evidence.first().is_some_and(|first| {
        (first.nodes.iter()).all(|node| evidence.iter().any(|event| !event.nodes.contains(node)))
    })
}

/// The name, the group and the window of a nested rule.
type NestedEpisode<'a> = (&'a str, usize, i64);

/// An event, or a match of a nested rule, with the positions of the listed rules that it matches,
/// the episode by which it matches each position of a nested rule, and what it needs of the events
/// that other steps could use.
type Match<'a> = (
    &'a Event,
    Vec<usize>,
    BTreeMap<usize, NestedEpisode<'a>>,
    Option<Demand<'a>>,
);

/// A match of `nested` that fails with the `others` alone, and so needs some of the `shared` events.
struct Demand<'a> {
    nested: &'a Definition,
    shared: Vec<&'a Event>,
    others: Vec<&'a Event>,
}

impl Demand<'_> {
    fn is_met(&self, time_ms: i64, ids: &[usize]) -> bool {
        let mut events = self.others.clone();
        events.extend(self.shared.iter().filter(|event| ids.contains(&event.id)));
        events.iter().any(|event| event.time_ms == time_ms)
            && (self.nested.evaluate_events(events)).is_condition_met(time_ms)
    }
}

/// A millisecond, and the position and episode of each step that a chain has in it.
type Run<'a> = (i64, Vec<(usize, Option<NestedEpisode<'a>>)>);

/// The evaluation of one rule and one address.
pub struct Evaluation<'a> {
    definition: &'a Definition,
    events: Vec<&'a Event>,
    matches: Vec<Match<'a>>,
    /// For each of `matches` that is of a nested rule: its name, its group and its window.
    episodes: Vec<Option<NestedEpisode<'a>>>,
    /// The time of each match of a nested rule, and that rule's events within its horizon.
    nested_evidence: Vec<(i64, Vec<&'a Event>)>,
    /// The results of [`Self::has_distinct_events`].
    checked_runs: RefCell<BTreeMap<Run<'a>, bool>>,
}

impl Definition {
    fn get_horizon_ms(&self) -> i64 {
        let horizons_ms = self.listed.iter().map(|listed| match listed {
            Listed::Detection(_) => 0,
            Listed::Nested(nested) => nested.get_horizon_ms(),
        });
        self.timespan_ms + horizons_ms.max().unwrap()
    }

    /// Whether `event` also matches a listed rule other than `nested`, in an ordered rule.
    fn is_shared(&self, nested: &Definition, event: &Event) -> bool {
        self.kind == "temporal_ordered"
            && self.listed.iter().any(|listed| match listed {
                Listed::Detection(name) => event.kinds.contains(*name),
                Listed::Nested(other) => other.name != nested.name && other.is_matched_by(event),
            })
    }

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
        let (mut windows, mut nested_evidence) = (BTreeMap::new(), Vec::new());
        for (position, listed) in self.listed.iter().enumerate() {
            let mut add_match = |identity, event, episode: Option<NestedEpisode<'a>>, demand| {
                let found = (matches.entry(identity)).or_insert((
                    event,
                    Vec::new(),
                    BTreeMap::new(),
                    demand,
                ));
                found.1.push(position);
                found.2.extend(episode.map(|episode| (position, episode)));
            };
            match listed {
                Listed::Detection(name) => {
                    events
                        .iter()
                        .filter(|event| event.kinds.contains(*name))
                        .for_each(|event| add_match(("", 0, event.id), event, None, None));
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
                            let time_ms = event.time_ms;
                            let episode =
                                Some((nested.name.as_str(), group, time_ms / nested.timespan_ms));
                            let (shared, others): (Vec<&Event>, _) =
                                inner.events.iter().partition(|other| {
                                    other.time_ms == time_ms && self.is_shared(nested, other)
                                });
                            let demand = Some(Demand {
                                nested,
                                shared,
                                others,
                            })
                            .filter(|demand| {
                                !demand.shared.is_empty() && !demand.is_met(time_ms, &[])
                            });
                            let identity = (nested.name.as_str(), time_ms, group);
                            add_match(identity, event, episode, demand);
                            windows.insert(identity, time_ms / nested.timespan_ms);
                            let times_ms = time_ms + 1 - nested.get_horizon_ms()..=time_ms;
                            let evidence = events.iter().copied().filter(|other| {
                                times_ms.contains(&other.time_ms) && nested.is_matched_by(other)
                            });
                            nested_evidence.push((time_ms, evidence.collect()));
                        }
                    }
                }
            }
        }
        Evaluation {
            definition: self,
            events,
            episodes: (matches.keys())
                .map(|identity| Some((identity.0, identity.2, *windows.get(identity)?)))
                .collect(),
            matches: matches.into_values().collect(),
            nested_evidence,
            checked_runs: RefCell::default(),
        }
    }
}

impl<'a> Evaluation<'a> {
    /// Returns the most `steps` that extend `chain` with unused matches and episodes in time order.
    fn count_steps(&self, matches: &[&Match<'a>], chain: &[usize], steps: &[usize]) -> usize {
        let mut longest = chain.len();
        for (index, (event, positions, episodes, _)) in matches.iter().enumerate() {
            let is_used = |episode| {
                (chain.iter().zip(steps))
                    .any(|(used, step)| matches[*used].2.get(step) == Some(episode))
            };
            let is_in_order = chain
                .last()
                .is_none_or(|&last| matches[last].0.time_ms <= event.time_ms);
            if longest < steps.len()
                && is_in_order
                && positions.contains(&steps[chain.len()])
                && !chain.contains(&index)
                && !episodes.get(&steps[chain.len()]).is_some_and(is_used)
            {
                let chain = [chain, &[index]].concat();
                let mut run = Vec::from_iter(chain.iter().map(|used| matches[*used]).zip(steps));
                run.retain(|(found, _)| found.0.time_ms == event.time_ms);
                if self.has_distinct_events(event.time_ms, &run) {
                    longest = longest.max(self.count_steps(matches, &chain, steps));
                }
            }
        }
        longest
    }

    /// Whether each match and position of `run` can have events of `time_ms` that no other one has.
    fn has_distinct_events(&self, time_ms: i64, run: &[(&Match<'a>, &usize)]) -> bool {
        if run.iter().all(|(found, _)| found.3.is_none()) {
            return true;
        }
        let list_ids = |(found, position): &(&Match<'a>, &usize)| {
            let events = match self.definition.listed[**position] {
                Listed::Nested(_) => found.3.as_ref()?.shared.clone(),
                Listed::Detection(name) => (self.events.iter().copied())
                    .filter(|event| event.time_ms == time_ms && event.kinds.contains(name))
                    .collect(),
            };
            Some(Vec::from_iter(events.iter().map(|event| event.id)))
        };
        let is_met = |index: usize, ids: &[usize]| {
            (run[index].0.3.as_ref()).map_or(!ids.is_empty(), |demand| demand.is_met(time_ms, ids))
        };
        let steps = (run.iter()).map(|(found, step)| (**step, found.2.get(step).copied()));
        let mut checked_runs = self.checked_runs.borrow_mut();
        *(checked_runs.entry((time_ms, steps.collect()))).or_insert_with(|| {
            let demands = (0..run.len()).filter_map(|index| Some((index, list_ids(&run[index])?)));
            can_allocate_events(&Vec::from_iter(demands), &is_met)
        })
    }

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

    fn get_matches(&self, time_ms: i64) -> Vec<&Match<'a>> {
        // Of one episode of a nested rule, a sum counts only the newest match.
        let is_sum = !self.definition.kind.starts_with("temporal");
        let mut counted = BTreeSet::new();
        (self.matches.iter().zip(&self.episodes).rev())
            .filter(|((event, ..), _)| self.is_evidence(event, time_ms))
            .filter(|(_, episode)| !is_sum || episode.is_none() || counted.insert(**episode))
            .map(|(found, _)| found)
            .collect()
    }

    /// Returns how many of the listed rules at `positions` a temporal rule has matched.
    fn count_matched(&self, time_ms: i64, positions: &[usize]) -> usize {
        let matches = self.get_matches(time_ms);
        let is_matched = |position: &&usize| matches.iter().any(|other| other.1.contains(position));
        match self.definition.kind {
            "temporal" => positions.iter().filter(is_matched).count(),
            _ => self.count_steps(&matches, &[], positions),
        }
    }

    pub fn get_score(&self, time_ms: i64) -> f64 {
        let definition = self.definition;
        let matches = self.get_matches(time_ms);
        let positions = Vec::from_iter(0..definition.listed.len());
        let sum_weights = |position: &usize| {
            let decays =
                (matches.iter().filter(|other| other.1.contains(position))).map(|(event, ..)| {
                    ((event.time_ms - time_ms) as f64 / definition.half_life_ms as f64).exp2()
                });
            let cap = definition.cap_tenths.get(position).unwrap_or(&u32::MAX);
            (decays.sum::<f64>() * f64::from(definition.weight_tenths[*position]))
                .min(f64::from(*cap))
        };
        match definition.kind {
            "risk_score" => positions.iter().map(sum_weights).sum::<f64>() / 10.0,
            "event_count" => matches.len() as f64,
            "value_count" => {
                BTreeSet::from_iter(matches.iter().map(|(event, ..)| event.user)).len() as f64
            }
            "value_sum" => {
                f64::from(
                    matches
                        .iter()
                        .map(|(event, ..)| event.amount_tenths)
                        .sum::<u32>(),
                ) / 10.0
            }
            "temporal_ordered" if !definition.alternatives.is_empty() => {
                let counts = definition
                    .alternatives
                    .iter()
                    .map(|steps| self.count_matched(time_ms, steps));
                counts.max().unwrap() as f64
            }
            _ => self.count_matched(time_ms, &positions) as f64,
        }
    }

    fn is_condition_met(&self, time_ms: i64) -> bool {
        if !self.definition.alternatives.is_empty() {
            let mut alternatives = self.definition.alternatives.iter();
            return alternatives
                .any(|positions| self.count_matched(time_ms, positions) == positions.len());
        }
        let (score, threshold) = (
            self.get_score(time_ms),
            f64::from(self.definition.threshold_tenths) / 10.0,
        );
        score > threshold || (score == threshold && self.definition.is_inclusive)
    }

    fn iter_nested_evidence(&self, time_ms: i64) -> impl Iterator<Item = &Vec<&Event>> {
        let times_ms = time_ms + 1 - self.definition.timespan_ms..=time_ms;
        (self.nested_evidence.iter())
            .filter(move |(match_ms, _)| times_ms.contains(match_ms))
            .map(|(_, evidence)| evidence)
    }

    pub fn has_two_hosts(&self, time_ms: i64) -> bool {
        has_two_hosts(&self.get_evidence(time_ms))
            || (self.iter_nested_evidence(time_ms)).any(|evidence| has_two_hosts(evidence))
    }

    pub fn is_episode(&self, time_ms: i64) -> bool {
        let evidence = self.get_evidence(time_ms);
        evidence.iter().any(|event| event.time_ms == time_ms)
            && self.is_condition_met(time_ms)
            && (has_two_nodes(&evidence)
                || self.has_two_hosts(time_ms)
                || (self.iter_nested_evidence(time_ms)).any(|evidence| has_two_nodes(evidence)))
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
