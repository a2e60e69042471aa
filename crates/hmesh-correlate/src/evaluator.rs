//! Evaluates one key over its facts in time order. Every score in the system comes from here.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::counter::{Counter, Match, Precision};
use crate::encoding::get_token;
use crate::plan::{Plan, Stage};
use crate::{CompactBytes, Contribution, DIGEST_MATCHED_RULE, Fact, Key, Source};

/// The [`Entry::leaf`] of a digest of withheld events.
const DIGEST_LEAF: u32 = u32::MAX;

/// A well-formed fact without its key. The order groups milliseconds, then events, then copies.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    pub time_ms: i64,
    pub fingerprint: u32,
    pub leaf: u32,
    pub value: CompactBytes,
    pub source: Source,
}

impl Entry {
    #[inline]
    pub fn new(plan: &Plan, fact: &Fact) -> Option<Self> {
        let Contribution {
            time_ms,
            fingerprint,
            ref value,
            ..
        } = fact.contribution;
        let leaf = match plan.find_leaf(&fact.contribution) {
            Some(leaf) => leaf as u32,
            None if fact.contribution.is_digest() => DIGEST_LEAF,
            None => return None,
        };
        Some(Self {
            time_ms,
            fingerprint,
            leaf,
            value: CompactBytes::from_slice(value),
            source: fact.source,
        })
    }

    pub fn is_digest(&self) -> bool {
        self.leaf == DIGEST_LEAF
    }

    pub fn to_fact(&self, plan: &Plan, key: &Key) -> Fact {
        let contribution = Contribution {
            key: key.clone(),
            matched_rule: (plan.leaves.get(self.leaf as usize))
                .map_or(DIGEST_MATCHED_RULE, |leaf| leaf.id),
            time_ms: self.time_ms,
            fingerprint: self.fingerprint,
            value: self.value.clone(),
        };
        Fact {
            contribution,
            source: self.source,
        }
    }
}

/// Splits sorted entries by millisecond.
pub(crate) fn split_by_time(entries: &[Entry]) -> impl DoubleEndedIterator<Item = &[Entry]> {
    entries.chunk_by(|left, right| left.time_ms == right.time_ms)
}

/// Splits sorted entries by event.
pub(crate) fn split_by_event(entries: &[Entry]) -> impl DoubleEndedIterator<Item = &[Entry]> {
    entries.chunk_by(|left, right| {
        (left.time_ms, left.fingerprint) == (right.time_ms, right.fingerprint)
    })
}

/// Returns the score if the sorted `entries` prove an episode at `time_ms`.
pub(crate) fn evaluate_entries(plan: &Plan, time_ms: i64, entries: &[Entry]) -> Option<f64> {
    let mut evaluator = Evaluator::new(plan, Precision::Score);
    let mut is_episode = false;
    for entries in split_by_time(entries).take_while(|entries| entries[0].time_ms <= time_ms) {
        is_episode = evaluator.add_entries(plan, entries) && entries[0].time_ms == time_ms;
    }
    is_episode.then(|| evaluator.get_score(plan))
}

/// The state of one key after all facts up to some time.
#[derive(Clone, Debug)]
pub(crate) struct Evaluator {
    precision: Precision,
    root: Group,
    /// The nodes that hold the newest event, each with the time of the newest event that it lacks.
    /// Only such a node can hold all the evidence. Sorted.
    holders: SmallVec<[(u64, i64); 2]>,
    newest_event_ms: i64,
}

impl Evaluator {
    pub fn new(plan: &Plan, precision: Precision) -> Self {
        Self {
            precision,
            root: Group::new(plan.root()),
            holders: SmallVec::new(),
            newest_event_ms: i64::MIN,
        }
    }

    /// Adds all the sorted `entries` of the next millisecond, and returns whether an episode exists
    /// at that time.
    pub fn add_entries(&mut self, plan: &Plan, entries: &[Entry]) -> bool {
        let time_ms = entries[0].time_ms;
        for event in split_by_event(entries) {
            let get_holder = |entry: &Entry| match self
                .holders
                .binary_search_by_key(&entry.source.node, |holder| holder.0)
            {
                Ok(index) => self.holders[index],
                Err(_) => (entry.source.node, self.newest_event_ms),
            };
            if let ([entry], 1) = (event, self.holders.len()) {
                self.holders[0] = get_holder(entry);
            } else {
                self.holders = event.iter().map(get_holder).collect();
                self.holders.sort_unstable();
                self.holders.dedup();
            }
            self.newest_event_ms = time_ms;
        }
        self.root
            .advance(plan, plan.root(), self.precision, time_ms, entries)
            && self
                .find_sole_source(time_ms - plan.root().timespan_ms)
                .is_none()
    }

    /// Moves to `time_ms` without adding evidence.
    pub fn advance_to(&mut self, plan: &Plan, time_ms: i64) {
        if time_ms > self.root.time_ms {
            self.root
                .advance(plan, plan.root(), self.precision, time_ms, &[]);
        }
    }

    /// Returns a node that holds every event after `after_ms`.
    pub fn find_sole_source(&self, after_ms: i64) -> Option<u64> {
        self.holders
            .iter()
            .find(|(_, lacked_ms)| *lacked_ms <= after_ms)
            .map(|(node, _)| *node)
    }

    pub fn get_units(&self) -> u128 {
        self.root.units
    }

    pub fn get_score(&self, plan: &Plan) -> f64 {
        self.root
            .counter
            .get_score(plan.root(), self.root.time_ms, self.root.units)
    }

    /// Appends the times of the matches on which the conditions at `depth` currently rest. At depth
    /// 0 that includes the times of events that establish two sources.
    pub fn append_support(&self, plan: &Plan, depth: usize, times: &mut Vec<i64>) {
        if depth == 0 {
            times.push(self.newest_event_ms);
            times.extend(self.holders.iter().map(|(_, lacked_ms)| lacked_ms));
        }
        self.root.append_support(plan, plan.root(), depth, times);
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.root.get_heap_bytes()
    }
}

/// The counter of one stage for one tuple of its `group-by` values.
#[derive(Clone, Debug)]
struct Group {
    counter: Counter,
    time_ms: i64,
    /// The score at `time_ms`.
    units: u128,
    /// The groups of nested stages, by stage and group token.
    children: BTreeMap<(usize, u128), Box<Group>>,
    /// Expired children are removed when their number exceeds this.
    prune_above: usize,
}

impl Group {
    fn new(stage: &Stage) -> Self {
        Self {
            counter: Counter::new(stage),
            time_ms: i64::MIN,
            units: 0,
            children: BTreeMap::new(),
            prune_above: 0,
        }
    }

    /// Adds the `entries` of `time_ms`, and returns whether the condition holds.
    fn advance(
        &mut self,
        plan: &Plan,
        stage: &Stage,
        precision: Precision,
        time_ms: i64,
        entries: &[Entry],
    ) -> bool {
        let get_edge = |entry: &Entry| &plan.leaves[entry.leaf as usize].path[stage.depth];
        let build_match = |event, entry: &Entry| {
            let edge = get_edge(entry);
            Match {
                event,
                input: edge.input,
                token: get_token(&entry.value, edge.counted_token),
            }
        };
        let get_child_key = |entry: &Entry| {
            let edge = get_edge(entry);
            Some((
                stage.inputs[edge.input].nested_stage?,
                get_token(&entry.value, edge.group_token),
            ))
        };
        let mut matches = SmallVec::<[Match; 2]>::new();
        let mut nested_entries = SmallVec::<[Entry; 1]>::new();
        for entry in entries.iter().filter(|entry| !entry.is_digest()) {
            match get_child_key(entry) {
                None => matches.push(build_match(entry.fingerprint.into(), entry)),
                Some(_) => nested_entries.push(entry.clone()),
            }
        }
        if !nested_entries.is_empty() {
            nested_entries.sort_by_key(get_child_key);
            let groups =
                nested_entries.chunk_by(|left, right| get_child_key(left) == get_child_key(right));
            // A group matches once per millisecond. Its event number is above every fingerprint.
            for (event, entries) in (1 << u32::BITS..).zip(groups) {
                let child_key =
                    get_child_key(&entries[0]).expect("the entry belongs to a nested stage");
                let child_stage = &plan.stages[child_key.0];
                let child = self
                    .children
                    .entry(child_key)
                    .or_insert_with(|| Box::new(Self::new(child_stage)));
                if child.advance(plan, child_stage, Precision::Condition, time_ms, entries) {
                    matches.extend(entries.iter().map(|entry| build_match(event, entry)));
                }
            }
            if self.children.len() > self.prune_above {
                self.children.retain(|&(stage, _), child| {
                    child.time_ms > time_ms - plan.stages[stage].horizon_ms
                });
                self.prune_above = 2 * self.children.len();
            }
        }
        if matches.len() > 1 {
            matches.sort_unstable();
            matches.dedup();
        }
        self.time_ms = time_ms;
        self.units = self.counter.advance(stage, precision, time_ms, &matches);
        self.units >= stage.required_units
    }

    fn append_support(&self, plan: &Plan, stage: &Stage, depth: usize, times: &mut Vec<i64>) {
        if stage.depth < depth {
            for (&(stage, _), child) in self
                .children
                .iter()
                .filter(|(_, child)| child.time_ms == self.time_ms)
            {
                child.append_support(plan, &plan.stages[stage], depth, times);
            }
        } else if self.units >= stage.required_units {
            self.counter.append_support(stage, self.time_ms, times);
        }
    }

    fn get_heap_bytes(&self) -> usize {
        let children = self
            .children
            .values()
            .map(|child| 2 * size_of::<Self>() + child.get_heap_bytes());
        self.counter.get_heap_bytes() + children.sum::<usize>()
    }
}
