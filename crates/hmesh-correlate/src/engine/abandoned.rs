//! The episodes that an ordered rule may miss, because dividing the events of one millisecond among its
//! steps has exhausted the budget. See journal/bugs/detection/N90-search-for-an-allocation-has-a-budget.md.

use std::collections::BTreeSet;
use std::ops::Range;

use hmesh_rules::CorrelationKind as Kind;

use super::Engine;
use crate::plan::{Plan, Stage};
use crate::{Episode, Key, Rule};

const MAX_EPISODES_PER_RULE: usize = 64;

#[derive(Default)]
pub(crate) struct AbandonedEpisodes(BTreeSet<Episode>);

impl AbandonedEpisodes {
    pub fn record_episode(&mut self, key: &Key, window: &Range<i64>) {
        let of_rule = self.0.iter().filter(|episode| episode.key.rule == key.rule);
        if of_rule.count() < MAX_EPISODES_PER_RULE {
            let timespan_ms = window.end - window.start;
            self.0.insert(Episode {
                key: key.clone(),
                window: window.start.div_euclid(timespan_ms),
                timespan_ms,
            });
        }
    }
}

impl Engine {
    /// Returns the episodes that were reported as absent since the last call, although their search was incomplete.
    pub fn take_abandoned_episodes(&mut self) -> BTreeSet<Episode> {
        std::mem::take(&mut self.store.abandoned_episodes.0)
    }
}

/// Returns a sum and another correlation among the steps of the stage at `index`, with a detection rule of both.
fn find_competing_steps(plan: &Plan, index: usize) -> Option<[&str; 3]> {
    let stage = &plan.stages[index];
    let nested_leaves = Vec::from_iter(plan.leaves.iter().filter_map(|leaf| {
        let input = leaf
            .path
            .get(stage.depth)
            .filter(|edge| edge.stage == index)?
            .input;
        Some((leaf, input, &plan.stages[stage.inputs[input].nested_stage?]))
    }));
    let is_sum = |nested: &Stage| matches!(nested.kind, Kind::ValueSum | Kind::RiskScore);
    let share_sequence = |inputs: [usize; 2]| {
        stage.parts.is_empty()
            || (stage.parts.iter())
                .any(|part| inputs.iter().all(|input| part.inputs.contains(input)))
    };
    let mut sums = nested_leaves.iter().filter(|(.., nested)| is_sum(nested));
    sums.find_map(|(leaf, input, _)| {
        let (_, other_input, _) = nested_leaves.iter().find(|(other, other_input, _)| {
            other.detection_id == leaf.detection_id
                && other_input != input
                && share_sequence([*input, *other_input])
        })?;
        let [first, second] = [input, other_input].map(|input| &*stage.inputs[*input].name);
        Some([first, second, &leaf.detection_name])
    })
}

impl Rule {
    /// Explains why the rule is prone to abandoned searches, if it is.
    pub fn explain_costly_search(&self) -> Option<String> {
        let plan = &*self.plan;
        let [sum, other, detection] = (0..plan.stages.len())
            .filter(|index| plan.stages[*index].kind == Kind::TemporalOrdered)
            .find_map(|index| find_competing_steps(plan, index))?;
        Some(format!(
            "the ordered steps `{sum}` and `{other}` both read `{detection}`, and `{sum}` is a sum. Dividing the \
             events of one millisecond between them can take exponential time, so an episode may be missed. \
             Give each step its own detection rule, and make those disjoint"
        ))
    }

    /// Returns the warning about a result of [`Engine::take_abandoned_episodes`].
    pub fn describe_abandoned_episode(&self, episode: &Episode) -> String {
        format!(
            "rule `{}` may have missed an episode of {:?} in the window from {} ms of Unix time: the search that \
             divides the events of one millisecond among its steps has exhausted its budget",
            self.name(),
            self.describe_entity(&episode.key),
            episode.get_time_range().start
        )
    }
}
