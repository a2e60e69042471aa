//! The counter of a `temporal_ordered` that lists a correlation several times. Each of those steps
//! needs another inner episode.
//!
//! The chain that starts latest may have used the episode that a later step needs. So a chain is
//! kept if some choice of the remaining steps conflicts with every chain that starts later, but not
//! with it. Their number is exponential in the steps, and independent of the events.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::Match;
use crate::plan::Stage;

/// A longer rule is counted by [`super::WindowCounter`] if possible, and else refused. One that release
/// 0.2 has published is counted by [`super::OrderedCounter`].
pub(super) const MAX_STEP_COUNT: u32 = 5;

/// What only one step of a chain may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Resource {
    /// An event of the current millisecond.
    Event(u64),
    Episode(u64),
}

impl Resource {
    /// Returns the index into [`Budgets`].
    fn get_kind(self) -> usize {
        usize::from(matches!(self, Self::Episode(_)))
    }
}

/// The most events and episodes that the remaining steps use.
type Budgets = [u32; 2];
type Resources = SmallVec<[Resource; 4]>;

#[derive(Clone, Debug, Default)]
struct Chain {
    times_ms: SmallVec<[i64; 4]>,
    resources: Resources,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct EpisodeCounter {
    /// Element `n` has chains of `n + 1` steps, the latest start first.
    chains: Vec<Vec<Chain>>,
}

/// Returns the steps of the correlations that `stage` lists several times.
pub(super) fn get_repeated_steps(stage: &Stage) -> u64 {
    (stage.inputs.iter())
        .filter(|input| input.nested_stage.is_some() && input.step_mask.count_ones() > 1)
        .fold(0, |mask, input| mask | input.step_mask)
}

pub(super) fn count_steps(stage: &Stage) -> u32 {
    (stage.inputs.iter())
        .map(|input| input.step_mask.count_ones())
        .sum()
}

/// Returns whether `chosen` can grow within `budgets`, and without a resource of `chain`, until it
/// has one of each of `others`.
fn can_block_others(
    chain: &Chain,
    others: &[Chain],
    chosen: &mut Resources,
    budgets: Budgets,
) -> bool {
    let is_free = |other: &Chain| !other.resources.iter().any(|used| chosen.contains(used));
    let Some(index) = others.iter().position(is_free) else {
        return true;
    };
    (others[index].resources.iter())
        .filter(|used| budgets[used.get_kind()] > 0 && !chain.resources.contains(used))
        .any(|used| {
            let mut budgets = budgets;
            budgets[used.get_kind()] -= 1;
            chosen.push(*used);
            let can_block = can_block_others(chain, &others[index + 1..], chosen, budgets);
            chosen.pop();
            can_block
        })
}

impl EpisodeCounter {
    /// Whether this is the counter of the ordered `stage`.
    pub fn is_applicable(stage: &Stage) -> bool {
        get_repeated_steps(stage) != 0 && count_steps(stage) <= MAX_STEP_COUNT
    }

    pub fn advance(&mut self, stage: &Stage, time_ms: i64, matches: &[Match]) -> u128 {
        let (step_count, repeated_steps) = (count_steps(stage), get_repeated_steps(stage));
        self.chains.resize(step_count as usize, Vec::new());
        let empty = [Chain::default()];
        for step in 0..step_count {
            let mut chains = std::mem::take(&mut self.chains[step as usize]);
            chains.retain(|chain| chain.times_ms[0] > time_ms - stage.timespan_ms);
            for chain in &mut chains {
                (chain.resources).retain(|used| matches!(used, Resource::Episode(_)));
            }
            let prefixes =
                (step.checked_sub(1)).map_or(&empty[..], |last| &self.chains[last as usize]);
            let is_of_step = |found: &&Match| stage.inputs[found.input].step_mask >> step & 1 == 1;
            for found in matches.iter().filter(is_of_step) {
                let episode =
                    (found.episode.map(|(id, _)| id)).filter(|_| repeated_steps >> step & 1 == 1);
                // The episode of a nested match implies its event number.
                let event = (episode.is_none() || !found.is_nested()).then_some(found.event);
                let resources = Resources::from_iter(
                    (event.map(Resource::Event).into_iter()).chain(episode.map(Resource::Episode)),
                );
                for prefix in prefixes {
                    if !resources.iter().any(|used| prefix.resources.contains(used)) {
                        let mut chain = prefix.clone();
                        chain.times_ms.push(time_ms);
                        chain.resources.extend_from_slice(&resources);
                        chains.push(chain);
                    }
                }
            }
            chains.sort_by_key(|chain| (Reverse(chain.times_ms[0]), chain.resources.len()));
            let budgets = [
                step_count - step - 1,
                (repeated_steps >> (step + 1)).count_ones(),
            ];
            let kept = &mut self.chains[step as usize];
            for chain in chains {
                if can_block_others(&chain, kept, &mut Resources::new(), budgets) {
                    kept.push(chain);
                }
            }
        }
        self.get_longest_chain().len() as u128
    }

    /// The next [`Self::advance`] drops the redundant chains.
    pub fn merge_chains(&mut self, other: Self) {
        for (chains, others) in self.chains.iter_mut().zip(other.chains) {
            chains.extend(others);
            chains.sort_by_key(|chain| Reverse(chain.times_ms[0]));
        }
    }

    fn get_longest_chain(&self) -> &[i64] {
        let longest = self.chains.iter().rev().find_map(|chains| chains.first());
        longest.map_or(&[], |chain| &chain.times_ms)
    }

    pub fn append_support(&self, times: &mut Vec<i64>) {
        times.extend(self.get_longest_chain());
    }

    pub fn get_heap_bytes(&self) -> usize {
        let chain_count: usize = self.chains.iter().map(Vec::capacity).sum();
        size_of_val(&self.chains[..]) + chain_count * size_of::<Chain>()
    }
}
