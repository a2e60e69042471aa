//! The counter of `temporal_ordered`. Its score is the number of leading steps matched in order.

use smallvec::{SmallVec, smallvec};

use super::Match;
use crate::plan::Stage;

/// The times of the events that match the leading steps.
type Chain = SmallVec<[i64; 4]>;

#[derive(Clone, Debug, Default)]
pub(crate) struct OrderedCounter {
    /// Element `n` is the chain of `n + 1` steps that starts latest, and so expires last.
    chains: Vec<Chain>,
}

impl OrderedCounter {
    pub fn advance(&mut self, stage: &Stage, time_ms: i64, matches: &[Match]) -> u128 {
        let live_count = self
            .chains
            .partition_point(|chain| chain[0] > time_ms - stage.timespan_ms);
        self.chains.truncate(live_count);
        // Events of one millisecond may be taken in any order, but each serves one step only.
        // `extensions` holds the longest run of steps `first..=last` that they match, for each `last`.
        let mut matching = Matching::new(stage, matches);
        let mut extensions = SmallVec::<[(usize, usize); 4]>::new();
        let mut first = 0;
        for last in 0..matching.get_step_count() {
            while first <= last && !matching.assign_step(last, &mut 0) {
                matching.release_step(first);
                first += 1;
            }
            if first <= last.min(live_count) {
                extensions.push((first, last));
            }
        }
        // Longest first, so that each extension reads a chain from before this millisecond.
        for &(first, last) in extensions.iter().rev() {
            let mut chain = first
                .checked_sub(1)
                .map_or_else(Chain::new, |index| self.chains[index].clone());
            chain.resize(last + 1, time_ms);
            self.chains
                .resize(self.chains.len().max(last + 1), Chain::new());
            self.chains[last] = chain;
        }
        self.chains.len() as u128
    }

    pub fn merge_chains(&mut self, other: Self) {
        for (index, chain) in other.chains.into_iter().enumerate() {
            match self.chains.get_mut(index) {
                Some(own) if own[0] < chain[0] => *own = chain,
                Some(_) => {}
                None => self.chains.push(chain),
            }
        }
    }

    pub fn append_support(&self, times: &mut Vec<i64>) {
        times.extend(self.chains.last().into_iter().flatten());
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.chains
            .iter()
            .map(|chain| size_of::<Chain>() + size_of_val(&chain[..]))
            .sum()
    }
}

/// A bipartite matching of steps to the events of one millisecond.
#[derive(Clone)]
pub(super) struct Matching {
    /// For each event, the steps that it matches.
    step_masks: SmallVec<[u64; 4]>,
    /// For each event, the step that it serves.
    assigned_steps: SmallVec<[Option<usize>; 4]>,
}

impl Matching {
    pub fn new(stage: &Stage, matches: &[Match]) -> Self {
        let events = matches.chunk_by(|left, right| left.event == right.event);
        let step_masks: SmallVec<_> = events
            .map(|event| {
                event.iter().fold(0, |mask, rule_match| {
                    mask | stage.inputs[rule_match.input].step_mask
                })
            })
            .collect();
        Self {
            assigned_steps: smallvec![None; step_masks.len()],
            step_masks,
        }
    }

    /// Returns one more than the last step that any event matches.
    fn get_step_count(&self) -> usize {
        self.step_masks
            .iter()
            .max()
            .map_or(0, |mask| (u64::BITS - mask.leading_zeros()) as usize)
    }

    /// Looks for an augmenting path from `step` that avoids `visited_steps`.
    pub fn assign_step(&mut self, step: usize, visited_steps: &mut u64) -> bool {
        *visited_steps |= 1 << step;
        for event in 0..self.step_masks.len() {
            if self.step_masks[event] >> step & 1 == 1
                && self.assigned_steps[event].is_none_or(|other| {
                    *visited_steps >> other & 1 == 0 && self.assign_step(other, visited_steps)
                })
            {
                self.assigned_steps[event] = Some(step);
                return true;
            }
        }
        false
    }

    fn release_step(&mut self, step: usize) {
        for assigned in &mut self.assigned_steps {
            assigned.take_if(|assigned| *assigned == step);
        }
    }
}
