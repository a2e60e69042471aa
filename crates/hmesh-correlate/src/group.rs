//! The counter of one stage, and those of the groups that are nested in it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_rules::CorrelationKind as Kind;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::counter::{ContendedMatch, Counter, Match, Precision, Quota, find_allocations};
use crate::encoding::get_token;
use crate::evaluator::{KeyFact, split_by_event};
use crate::plan::{IndexSet, Plan, Stage};

/// The memory of further nested groups is extrapolated.
const MAX_MEASURED_CHILDREN: usize = 256;

/// What the groups of one evaluation record together.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trace {
    /// The nested stages whose condition has held for some group.
    pub held_stages: IndexSet,
    /// The number of entries evaluated, at every depth.
    cost: usize,
    /// Whether a search for an allocation has exhausted its budget.
    pub is_abandoned: bool,
}

/// The counter of one stage for one tuple of its `group-by` values.
#[derive(Clone, Debug)]
pub(crate) struct Group {
    pub counter: Counter,
    pub time_ms: i64,
    /// The score at `time_ms`.
    pub units: u128,
    /// The groups of nested stages, by stage and group token. Clones share the unchanged ones.
    children: BTreeMap<(usize, u128), Arc<Group>>,
    /// Expired children are removed when their number exceeds this.
    prune_above: usize,
    /// The nested stages of which a group matched at `time_ms`.
    pub matched_stages: SmallVec<[usize; 2]>,
    /// When the condition of this nested group last held.
    last_match_ms: Option<i64>,
    /// The states with only those events of `time_ms` that an ordered parent's other steps leave to this
    /// group. The condition holds in each. Empty if no other step can use one of its events.
    partial_states: Vec<Group>,
}

/// A nested group before a millisecond in which other steps of its ordered parent can use its events.
struct SharingGroup<'a> {
    key: (usize, u128),
    former: Group,
    entries: &'a [KeyFact],
    shared_events: SmallVec<[u32; 2]>,
}

impl SharingGroup<'_> {
    /// Returns the state with only the sorted `events` among the shared ones, and whether the group matches.
    fn apply_events(&self, plan: &Plan, events: &[u32], trace: &mut Trace) -> (Group, bool) {
        let is_available = |entry: &&KeyFact| {
            self.shared_events
                .binary_search(&entry.fingerprint)
                .is_err()
                || events.binary_search(&entry.fingerprint).is_ok()
        };
        let entries = Vec::from_iter(self.entries.iter().filter(is_available).cloned());
        let (stage, time_ms) = (&plan.stages[self.key.0], self.entries[0].time_ms);
        let mut state = self.former.clone();
        let holds = state.advance(plan, stage, Precision::Condition, time_ms, &entries, trace);
        (state, holds && !entries.is_empty())
    }

    /// Returns the state of [`Self::apply_events`] if the group matches.
    fn match_events(&self, plan: &Plan, events: &[u32], trace: &mut Trace) -> Option<Group> {
        let (state, is_match) = self.apply_events(plan, events, trace);
        is_match.then_some(state)
    }

    /// Returns a lower bound of the shared events that the group needs, if it needs any, and its
    /// condition over them if that is a count.
    fn compute_needs(&self, plan: &Plan) -> (usize, Option<Quota>) {
        let stage = &plan.stages[self.key.0];
        // In these stages, an event can add more than its own units.
        if stage.kind == Kind::TemporalOrdered
            || !stage.parts.is_empty()
            || (stage.inputs.iter()).any(|input| input.nested_stage.is_some())
        {
            return (1, None);
        }
        let (unshared, _) = self.apply_events(plan, &[], &mut Trace::default());
        let missing_units = stage.required_units.saturating_sub(unshared.units);
        if missing_units == 0 {
            // The condition holds already, and the group matches at any event.
            return (1, Some(Quota::from_events(1, &self.shared_events)));
        }
        // Each shared event that adds something, with its units and its first item.
        let supplies = Vec::from_iter(split_by_event(self.entries).filter_map(|event| {
            let fingerprint = event[0].fingerprint;
            self.shared_events.binary_search(&fingerprint).ok()?;
            let mut terms = BTreeSet::from_iter(event.iter().map(|entry| {
                let edge = &plan.leaves[entry.leaf as usize].path[stage.depth];
                let counts_inputs = matches!(stage.kind, Kind::RiskScore | Kind::Temporal);
                let input = if counts_inputs { edge.input } else { 0 };
                (input, get_token(&entry.value, edge.counted_token))
            }));
            let get_value = |&(input, token): &(usize, u128)| match stage.kind {
                Kind::Temporal => input as u128,
                Kind::ValueCount => token,
                _ => fingerprint.into(),
            };
            if let Counter::Distinct(counter) = &unshared.counter {
                terms.retain(|term| !counter.has_value(get_value(term)));
            }
            let units = terms
                .iter()
                .map(|(input, token)| stage.get_units(*input, *token));
            let item = get_value(terms.first()?);
            Some((fingerprint, item, units.sum::<u128>())).filter(|(.., units)| *units > 0)
        }));
        let max_units = supplies.iter().map(|(.., units)| *units).fold(1, u128::max);
        let item_count =
            (missing_units.div_ceil(max_units)).clamp(1, self.shared_events.len() as u128) as usize;
        // Sums of equal terms are counts too. Events with several values each would make a set cover.
        let is_count = supplies.iter().all(|(.., units)| *units == max_units)
            && (max_units == 1 || matches!(unshared.counter, Counter::Sum(_)));
        let quota = is_count.then(|| Quota {
            item_count,
            supplies: Vec::from_iter(supplies.iter().map(|&(event, item, _)| (event, item))),
        });
        (item_count, quota)
    }
}

/// Returns the fingerprints of those events of `group` that also match another input of `stage`.
/// `entries` are all those of one millisecond, sorted.
fn find_shared_events(
    plan: &Plan,
    stage: &Stage,
    entries: &[KeyFact],
    group: &[KeyFact],
) -> SmallVec<[u32; 2]> {
    let get_input = |entry: &KeyFact| {
        let leaf = plan.leaves.get(entry.leaf as usize)?;
        Some(leaf.path[stage.depth].input)
    };
    let is_shared = |fingerprint: &u32| {
        let start = entries.partition_point(|entry| entry.fingerprint < *fingerprint);
        (entries[start..].iter())
            .take_while(|entry| entry.fingerprint == *fingerprint)
            .filter_map(get_input)
            .any(|input| Some(input) != get_input(&group[0]))
    };
    let fingerprints = split_by_event(group).map(|event| event[0].fingerprint);
    fingerprints.filter(is_shared).collect()
}

impl Group {
    pub fn new(stage: &Stage) -> Self {
        Self {
            counter: Counter::new(stage),
            time_ms: i64::MIN,
            units: 0,
            children: BTreeMap::new(),
            prune_above: 0,
            matched_stages: SmallVec::new(),
            last_match_ms: None,
            partial_states: Vec::new(),
        }
    }

    /// Adds the `entries` of `time_ms`, and returns whether the condition holds.
    pub fn advance(
        &mut self,
        plan: &Plan,
        stage: &Stage,
        precision: Precision,
        time_ms: i64,
        entries: &[KeyFact],
        trace: &mut Trace,
    ) -> bool {
        trace.cost += entries.len();
        let get_edge = |entry: &KeyFact| &plan.leaves[entry.leaf as usize].path[stage.depth];
        let build_match = |event, entry: &KeyFact| {
            let edge = get_edge(entry);
            Match {
                event,
                input: edge.input,
                token: get_token(&entry.value, edge.counted_token),
                replaced_ms: None,
                episode: None,
            }
        };
        let get_child_key = |entry: &KeyFact| {
            let edge = get_edge(entry);
            Some((
                stage.inputs[edge.input].nested_stage?,
                get_token(&entry.value, edge.group_token),
            ))
        };
        self.matched_stages.clear();
        let mut matches = SmallVec::<[Match; 2]>::new();
        let (mut contended, mut contended_groups) = (Vec::new(), Vec::new());
        let mut nested_entries = SmallVec::<[KeyFact; 1]>::new();
        for entry in entries.iter().filter(|entry| !entry.is_flood_marker()) {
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
            for (event, group) in (1 << u32::BITS..).zip(groups) {
                let child_key =
                    get_child_key(&group[0]).expect("the entry belongs to a nested stage");
                let child_stage = &plan.stages[child_key.0];
                let child = self
                    .children
                    .entry(child_key)
                    .or_insert_with(|| Arc::new(Self::new(child_stage)));
                let child = Arc::make_mut(child);
                let shared_events = match stage.kind {
                    Kind::TemporalOrdered if !plan.counts_every_nested_match => {
                        find_shared_events(plan, stage, entries, group)
                    }
                    _ => SmallVec::new(),
                };
                child.partial_states.clear();
                let sharing = (!shared_events.is_empty()).then(|| SharingGroup {
                    key: child_key,
                    former: child.clone(),
                    entries: group,
                    shared_events,
                });
                if !child.advance(
                    plan,
                    child_stage,
                    Precision::Condition,
                    time_ms,
                    group,
                    trace,
                ) {
                    continue;
                }
                let unshared =
                    (sharing.as_ref()).and_then(|one| one.match_events(plan, &[], trace));
                let sharing = sharing.filter(|_| unshared.is_none());
                child.partial_states.extend(unshared);
                trace.held_stages = trace.held_stages.with(child_key.0);
                if self.matched_stages.last() != Some(&child_key.0) {
                    self.matched_stages.push(child_key.0);
                }
                let get_window = |time_ms: i64| time_ms.div_euclid(child_stage.timespan_ms);
                let replaced_ms = (child.last_match_ms.replace(time_ms))
                    .filter(|last_ms| get_window(*last_ms) == get_window(time_ms))
                    .filter(|_| !plan.counts_every_nested_match);
                let episode = (stage.kind == Kind::TemporalOrdered
                    && !plan.counts_every_nested_match
                    && !plan.reuses_nested_episodes)
                    .then(|| {
                        let seed = get_window(time_ms).cast_unsigned() << 16 | child_key.0 as u64;
                        let end_ms = (get_window(time_ms) + 1) * child_stage.timespan_ms;
                        (xxh3_64_with_seed(&child_key.1.to_le_bytes(), seed), end_ms)
                    });
                let steps = stage.inputs[get_edge(&group[0]).input].step_mask;
                match sharing {
                    Some(sharing) if !plan.reuses_nested_episodes => {
                        let (min_event_count, quota) = sharing.compute_needs(plan);
                        contended.push(ContendedMatch {
                            rule_match: Match {
                                episode,
                                ..build_match(event, &group[0])
                            },
                            shared_events: sharing.shared_events.to_vec(),
                            min_event_count,
                            quota,
                        });
                        contended_groups.push(sharing);
                    }
                    // Release 0.2 let a match take one of several events, unless it could then serve several steps.
                    Some(sharing)
                        if sharing.shared_events.len() == 1 || steps.count_ones() == 1 =>
                    {
                        let events = sharing.shared_events.iter();
                        matches.extend(events.map(|&event| build_match(event.into(), &group[0])));
                    }
                    _ => matches.extend(group.iter().map(|entry| Match {
                        replaced_ms,
                        episode,
                        ..build_match(event, entry)
                    })),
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
        self.units = if contended.is_empty() {
            self.counter.advance(stage, precision, time_ms, &matches)
        } else {
            let test_condition = |index: usize, events: &[u32]| {
                let (group, mut trace) = (&contended_groups[index], Trace::default());
                let is_met = group.match_events(plan, events, &mut trace).is_some();
                (is_met, trace.cost.max(group.entries.len()))
            };
            let found = find_allocations(stage, entries, &matches, &contended, &test_condition);
            trace.cost += found.cost;
            trace.is_abandoned |= found.is_abandoned;
            for (index, events) in found.event_sets {
                let group = &contended_groups[index];
                let child =
                    (self.children.get_mut(&group.key)).expect("the group has just matched");
                let state = group.match_events(plan, &events, trace);
                Arc::make_mut(child).partial_states.extend(state);
            }
            (self.counter).advance_with_branches(
                stage,
                precision,
                time_ms,
                &matches,
                found.branches,
            )
        };
        self.units >= stage.required_units
    }

    pub fn append_support(&self, plan: &Plan, stage: &Stage, depth: usize, times: &mut Vec<i64>) {
        for state in &self.partial_states {
            state.append_support(plan, stage, depth, times);
        }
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

    pub fn get_heap_bytes(&self) -> usize {
        // Visiting all children of a busy key would take longer than a slice of its search.
        let get_bytes = |child: &Self| 2 * size_of::<Self>() + child.get_heap_bytes();
        let sample = self.children.values().take(MAX_MEASURED_CHILDREN);
        let sample_count = sample.len().max(1);
        let mean_bytes = sample.map(|child| get_bytes(child)).sum::<usize>() / sample_count;
        self.counter.get_heap_bytes()
            + mean_bytes * self.children.len()
            + self.partial_states.iter().map(get_bytes).sum::<usize>()
    }
}
