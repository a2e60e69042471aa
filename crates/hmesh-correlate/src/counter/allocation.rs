//! Divides the events of one millisecond among the steps of an ordered rule that lists correlations.
//!
//! Consecutive steps can share a millisecond if each gets events of its own: one for a detection rule,
//! and for a correlation enough to meet its condition. A further event never undoes such an allocation.
//! Counts are divided by a [maximum flow](super::flow). Two `value_sum` steps make this a partition
//! problem, so the other conditions are searched for, with a budget.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::Match;
use super::episodes::MAX_STEP_COUNT;
use super::flow::{Quota, allocate_quotas};
use crate::evaluator::{KeyFact, split_by_event};
use crate::plan::Stage;

/// The search for one run of steps may evaluate this many entries, and [`BUDGET_PER_ENTRY`] more for
/// each entry of the millisecond. After that, the run counts as not matched.
const BASE_BUDGET: usize = 1 << 18;
const BUDGET_PER_ENTRY: usize = 256;

/// A match of a nested group that needs some of the `shared_events`, which other steps could use.
pub(crate) struct ContendedMatch {
    pub rule_match: Match,
    /// Sorted fingerprints.
    pub shared_events: Vec<u32>,
    /// A lower bound of how many of them it needs.
    pub min_event_count: usize,
    /// Its condition over the `shared_events`, if that is a count.
    pub quota: Option<Quota>,
}

/// Returns whether the [`ContendedMatch`] at an index holds with only the given sorted shared events,
/// and the number of entries that were evaluated.
pub(crate) type ConditionTest<'a> = &'a dyn Fn(usize, &[u32]) -> (bool, usize);

#[derive(Default)]
pub(crate) struct Allocations {
    /// Sorted lists of matches that need no common event. A chain may use one of the lists.
    pub branches: BTreeSet<Vec<Match>>,
    /// The index of each [`ContendedMatch`] in `branches`, with each set of events that it was given.
    pub event_sets: BTreeSet<(usize, Vec<u32>)>,
    /// The number of entries that were evaluated.
    pub cost: usize,
    /// Whether a run counts as not matched only because the budget was spent.
    pub is_abandoned: bool,
}

#[derive(Clone, Copy)]
enum Requirement {
    /// One event for each step of a detection rule.
    EventCount(usize),
    /// The condition of the [`ContendedMatch`] at this index.
    Condition(usize),
}

#[derive(Clone)]
struct Demand {
    requirement: Requirement,
    /// The sorted fingerprints of the events that it may use.
    events: Vec<u32>,
}

fn remove_events(demands: &mut [Demand], events: &[u32]) {
    let events = BTreeSet::from_iter(events);
    for demand in demands {
        demand.events.retain(|event| !events.contains(event));
    }
}

/// The order in which a demand prefers events. It alternates between the classes, which gives a
/// `value_count` its values early. Large classes come first, since other steps are the least likely
/// to need all their events.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct EventRank {
    index_in_class: usize,
    class_size: Reverse<usize>,
    /// Events of one class have equal leaves and values, and so are interchangeable.
    class: usize,
}

fn rank_events(entries: &[KeyFact]) -> BTreeMap<u32, EventRank> {
    let mut classes = BTreeMap::<_, Vec<u32>>::new();
    for event in split_by_event(entries) {
        let mut content = Vec::from_iter(event.iter().map(|entry| (entry.leaf, &entry.value)));
        content.dedup();
        (classes.entry(content).or_default()).push(event[0].fingerprint);
    }
    let mut ranks = BTreeMap::new();
    for (class, events) in classes.values().enumerate() {
        for (index_in_class, event) in events.iter().enumerate() {
            let class_size = Reverse(events.len());
            ranks.insert(
                *event,
                EventRank {
                    index_in_class,
                    class_size,
                    class,
                },
            );
        }
    }
    ranks
}

/// Finds the runs of steps of `stage` that need one of `contended`. `matches` are the other matches,
/// sorted, and `entries` are all those of the millisecond.
pub(crate) fn find_allocations(
    stage: &Stage,
    entries: &[KeyFact],
    matches: &[Match],
    contended: &[ContendedMatch],
    test_condition: ConditionTest<'_>,
) -> Allocations {
    let independent = matches.iter().filter(|found| found.is_nested());
    let mut candidates = Vec::from_iter(independent.map(|found| (*found, None)));
    let indexed = contended.iter().enumerate();
    candidates.extend(indexed.map(|(index, found)| (found.rule_match, Some(index))));
    candidates.sort_by_key(|(found, _)| found.input);
    let mut search = Search {
        stage,
        matches,
        contended,
        test_condition,
        candidates,
        ranks: rank_events(entries),
        budget: BASE_BUDGET + BUDGET_PER_ENTRY * entries.len(),
        cost_limit: 0,
        has_hit_limit: false,
        result: Allocations::default(),
    };
    let contended_inputs = BTreeSet::from_iter(contended.iter().map(|one| one.rule_match.input));
    for steps in list_step_sequences(stage) {
        for first in 0..steps.len() {
            for last in first..steps.len() {
                let run = &steps[first..=last];
                let other_steps = [&steps[..first], &steps[last + 1..]].concat();
                if run.iter().any(|input| contended_inputs.contains(input))
                    && !search.add_branches(run, &other_steps, &mut Vec::new())
                {
                    break;
                }
            }
        }
    }
    search.result
}

/// Returns the input of each step, for `stage` or for each of its alternatives.
fn list_step_sequences(stage: &Stage) -> Vec<Vec<usize>> {
    let list_inputs = |stage: &Stage| {
        Vec::from_iter((0..u64::BITS).map_while(|step| {
            (stage.inputs.iter()).position(|input| input.step_mask >> step & 1 == 1)
        }))
    };
    if stage.parts.is_empty() {
        return vec![list_inputs(stage)];
    }
    let sequences = stage.parts.iter().map(|part| {
        let inputs = list_inputs(&part.stage).into_iter();
        inputs.map(|input| part.inputs[input]).collect()
    });
    sequences.collect()
}

struct Search<'a> {
    stage: &'a Stage,
    matches: &'a [Match],
    contended: &'a [ContendedMatch],
    test_condition: ConditionTest<'a>,
    /// The nested matches by input, the independent ones first, with their indexes in `contended`.
    candidates: Vec<(Match, Option<usize>)>,
    ranks: BTreeMap<u32, EventRank>,
    budget: usize,
    cost_limit: usize,
    /// Whether the search for the current run has stopped at `cost_limit`.
    has_hit_limit: bool,
    result: Allocations,
}

impl Search<'_> {
    /// Returns whether the inputs of `run` can be matched without the `excluded` candidates. The
    /// `other_steps` of a chain may need an episode of that branch, so this also adds branches without it.
    fn add_branches(
        &mut self,
        run: &[usize],
        other_steps: &[usize],
        excluded: &mut Vec<usize>,
    ) -> bool {
        let (mut nested, mut plain): (Vec<usize>, Vec<usize>) =
            (run.iter()).partition(|input| self.stage.inputs[**input].nested_stage.is_some());
        nested.sort_unstable();
        plain.sort_unstable();
        let mut demands = Vec::from_iter(plain.chunk_by(PartialEq::eq).map(|steps| {
            let matches = self.matches.iter().filter(|found| found.input == steps[0]);
            Demand {
                requirement: Requirement::EventCount(steps.len()),
                events: matches.map(|found| found.event as u32).collect(),
            }
        }));
        (self.cost_limit, self.has_hit_limit) = (self.result.cost + self.budget, false);
        let mut selected = Vec::new();
        let Some(allocated) = self.select_matches(&nested, excluded, &mut selected, &mut demands)
        else {
            self.result.is_abandoned |= self.has_hit_limit;
            return false;
        };
        let plain_matches = (0..).zip(plain).map(|(event, input)| Match {
            event,
            input,
            token: 0,
            replaced_ms: None,
            episode: None,
        });
        let mut branch = Vec::from_iter(plain_matches);
        branch.extend(selected.iter().map(|index| self.candidates[*index].0));
        branch.sort_unstable();
        self.result.branches.insert(branch);
        for demand in allocated {
            if let Requirement::Condition(index) = demand.requirement {
                self.result.event_sets.insert((index, demand.events));
            }
        }
        let rival_count = (other_steps.iter()).filter(|input| nested.contains(input));
        if excluded.len() < rival_count.count().min(MAX_STEP_COUNT as usize - 1) {
            for index in selected {
                if other_steps.contains(&self.candidates[index].0.input) {
                    excluded.push(index);
                    self.add_branches(run, other_steps, excluded);
                    excluded.pop();
                }
            }
        }
        true
    }

    /// Extends `selected` by a candidate for each of the sorted `inputs`, and allocates their events.
    fn select_matches(
        &mut self,
        inputs: &[usize],
        excluded: &[usize],
        selected: &mut Vec<usize>,
        demands: &mut Vec<Demand>,
    ) -> Option<Vec<Demand>> {
        // The search ends where only counts remain, so those come last.
        let mut sorted = demands.clone();
        sorted.sort_by_key(|demand| self.is_count(demand));
        let allocated = self.allocate_events(&sorted)?;
        let Some((&input, other_inputs)) = inputs.split_first() else {
            return Some(allocated);
        };
        for index in selected.last().map_or(0, |last| last + 1)..self.candidates.len() {
            let (found, contended_index) = self.candidates[index];
            if found.input != input || excluded.contains(&index) {
                continue;
            }
            selected.push(index);
            demands.extend(contended_index.map(|index| Demand {
                requirement: Requirement::Condition(index),
                events: self.contended[index].shared_events.clone(),
            }));
            let allocated = self.select_matches(other_inputs, excluded, selected, demands);
            if allocated.is_some() {
                return allocated;
            }
            selected.pop();
            // No other candidate can succeed where an independent one has failed.
            contended_index?;
            demands.pop();
            self.check_budget()?;
        }
        None
    }

    fn get_min_event_count(&self, demand: &Demand) -> usize {
        match demand.requirement {
            Requirement::EventCount(count) => count,
            Requirement::Condition(index) => self.contended[index].min_event_count,
        }
    }

    fn check_budget(&mut self) -> Option<()> {
        self.has_hit_limit = self.result.cost >= self.cost_limit;
        (!self.has_hit_limit).then_some(())
    }

    /// Returns whether the union of `event_lists` meets `requirement`, unless the budget is spent.
    fn test_events(&mut self, requirement: Requirement, event_lists: &[&[u32]]) -> Option<bool> {
        self.check_budget()?;
        let mut events = event_lists.concat();
        let (is_met, cost) = match requirement {
            Requirement::EventCount(count) => (events.len() >= count, events.len()),
            Requirement::Condition(index) => {
                events.sort_unstable();
                (self.test_condition)(index, &events)
            }
        };
        self.result.cost += cost + 1;
        Some(is_met)
    }

    /// Returns `None` unless each of `demands` is met by all of its events, and each suffix of `demands`
    /// has enough events in total.
    fn check_demands(&mut self, demands: &[Demand]) -> Option<()> {
        let (mut events, mut min_event_count) = (Vec::new(), 0);
        demands.iter().rev().try_for_each(|demand| {
            min_event_count += self.get_min_event_count(demand);
            events.extend_from_slice(&demand.events);
            events.sort();
            events.dedup();
            (self.test_events(demand.requirement, &[&demand.events])?
                && events.len() >= min_event_count)
                .then_some(())
        })
    }

    fn is_count(&self, demand: &Demand) -> bool {
        match demand.requirement {
            Requirement::EventCount(_) => true,
            Requirement::Condition(index) => self.contended[index].quota.is_some(),
        }
    }

    /// Like [`Self::allocate_events`] for `demands` that are all counts. It ignores the budget.
    fn allocate_counts(&mut self, demands: &[Demand]) -> Option<Vec<Demand>> {
        let build_quota = |Demand {
                               requirement,
                               events,
                           }: &Demand| {
            self.result.cost += events.len() + 1;
            match *requirement {
                Requirement::EventCount(count) => Some(Quota::from_events(count, events)),
                Requirement::Condition(index) => {
                    let mut quota = self.contended[index].quota.clone()?;
                    (quota.supplies).retain(|(event, _)| events.binary_search(event).is_ok());
                    Some(quota)
                }
            }
        };
        let quotas: Option<Vec<Quota>> = demands.iter().map(build_quota).collect();
        let allocated = demands.iter().zip(allocate_quotas(&quotas?)?);
        Some(Vec::from_iter(
            allocated.map(|(demand, events)| Demand { events, ..*demand }),
        ))
    }

    /// Returns `demands` in any order, with disjoint events that meet them.
    fn allocate_events(&mut self, demands: &[Demand]) -> Option<Vec<Demand>> {
        if demands.iter().all(|demand| self.is_count(demand)) {
            return self.allocate_counts(demands);
        }
        self.check_demands(demands)?;
        let (first, others) = demands.split_first()?;
        let iter_rivals = |event: u32| {
            (others.iter()).filter(move |one| one.events.binary_search(&event).is_ok())
        };
        let (mut contested, events): (Vec<u32>, _) =
            (first.events.iter()).partition(|event| iter_rivals(**event).next().is_some());
        contested.sort_by_cached_key(|event| {
            let is_nested =
                |rival: &&Demand| matches!(rival.requirement, Requirement::Condition(_));
            let nested_count = iter_rivals(*event).filter(is_nested).count();
            (nested_count, self.ranks[event])
        });
        let demand = Demand { events, ..*first };
        self.complete_demand(demand, contested, others.to_vec())
    }

    /// Gives `demand` some of the `contested` events, with all of which it is met, so that the
    /// remaining events meet `others`.
    fn complete_demand(
        &mut self,
        mut demand: Demand,
        mut contested: Vec<u32>,
        mut others: Vec<Demand>,
    ) -> Option<Vec<Demand>> {
        let needed = self.find_minimal_events(&demand, &contested)?;
        let mut remaining = others.clone();
        remove_events(&mut remaining, &needed);
        if let Some(mut allocated) = self.allocate_events(&remaining) {
            demand.events.extend(needed);
            demand.events.sort_unstable();
            allocated.push(demand);
            return Some(allocated);
        }
        // Any other solution has some prefix of `needed`, and no further event of the next one's class.
        for event in needed {
            let mut substitutes = contested.clone();
            substitutes.retain(|other| self.ranks[other].class != self.ranks[&event].class);
            if self.test_events(demand.requirement, &[&demand.events, &substitutes])?
                && let Some(allocated) =
                    self.complete_demand(demand.clone(), substitutes, others.clone())
            {
                return Some(allocated);
            }
            demand.events.push(event);
            contested.retain(|other| *other != event);
            remove_events(&mut others, &[event]);
            self.check_demands(&others)?;
        }
        None
    }

    /// Returns a minimal subset of `contested` with which `demand` is met. It prefers the first events.
    fn find_minimal_events(&mut self, demand: &Demand, mut contested: &[u32]) -> Option<Vec<u32>> {
        let min_count = (self.get_min_event_count(demand)).saturating_sub(demand.events.len());
        let first_events = contested.get(..min_count)?;
        if self.test_events(demand.requirement, &[&demand.events, first_events])? {
            return Some(first_events.to_vec());
        }
        let (mut needed, mut run_length) = (Vec::new(), contested.len());
        while !contested.is_empty() {
            run_length = run_length.min(contested.len());
            let (kept, dropped) = contested.split_at(contested.len() - run_length);
            if self.test_events(demand.requirement, &[&demand.events, &needed, kept])? {
                (contested, run_length) = (kept, 2 * run_length);
            } else if let [event] = dropped {
                needed.push(*event);
                contested = kept;
            } else {
                run_length /= 2;
            }
        }
        Some(needed)
    }
}
