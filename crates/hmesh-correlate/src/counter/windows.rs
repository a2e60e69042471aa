//! The counter of a `temporal_ordered` of any length that lists correlations several times, if each of
//! them has one group. Their episodes are then their windows, and only the current one can match again.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::Match;
use super::episodes::{count_steps, get_repeated_steps};
use super::ordered::Matching;
use crate::plan::Stage;

#[derive(Clone, Debug, Default)]
struct Chain {
    times_ms: SmallVec<[i64; 4]>,
    /// The [`Match::episode`]s that it has used, while their windows last.
    episodes: SmallVec<[(u64, i64); 2]>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct WindowCounter {
    /// The longest first, and of those the latest start. A chain is kept only if each one of its length
    /// that starts later has used an episode that it has not.
    chains: Vec<Chain>,
}

impl WindowCounter {
    /// Whether this can count the ordered `stage`.
    pub fn is_applicable(stage: &Stage) -> bool {
        let repeated_steps = get_repeated_steps(stage);
        repeated_steps != 0
            && (stage.inputs.iter())
                .all(|input| !input.has_groups || input.step_mask & repeated_steps == 0)
    }

    pub fn advance(&mut self, stage: &Stage, time_ms: i64, matches: &[Match]) -> u128 {
        let (step_count, repeated_steps) = (count_steps(stage), get_repeated_steps(stage));
        let mut chains = std::mem::take(&mut self.chains);
        chains.retain(|chain| chain.times_ms[0] > time_ms - stage.timespan_ms);
        for chain in &mut chains {
            chain.episodes.retain(|(_, end_ms)| *end_ms > time_ms);
        }
        let unassigned = Matching::new(stage, matches);
        for index in 0..=chains.len() {
            let mut chain = match index.checked_sub(1) {
                Some(index) => chains[index].clone(),
                None => Chain::default(),
            };
            let mut matching = unassigned.clone();
            for step in chain.times_ms.len()..step_count as usize {
                let episode = (matches.iter())
                    .find(|found| {
                        (stage.inputs[found.input].step_mask & repeated_steps) >> step & 1 == 1
                    })
                    .and_then(|found| found.episode);
                if episode.is_some_and(|episode| chain.episodes.contains(&episode))
                    || !matching.assign_step(step, &mut 0)
                {
                    break;
                }
                chain.times_ms.push(time_ms);
                chain.episodes.extend(episode);
                chains.push(chain.clone());
            }
        }
        self.keep_best_chains(chains);
        self.chains.first().map_or(0, |chain| chain.times_ms.len()) as u128
    }

    pub fn merge_chains(&mut self, mut other: Self) {
        other.chains.append(&mut self.chains);
        self.keep_best_chains(other.chains);
    }

    /// Adds those of `chains` that are not redundant to a counter that has none.
    fn keep_best_chains(&mut self, mut chains: Vec<Chain>) {
        chains.sort_by_key(|Chain { times_ms, episodes }| {
            (Reverse((times_ms.len(), times_ms[0])), episodes.len())
        });
        for chain in chains {
            let is_redundant = (self.chains.iter().rev())
                .take_while(|kept| kept.times_ms.len() == chain.times_ms.len())
                .any(|kept| {
                    kept.episodes
                        .iter()
                        .all(|used| chain.episodes.contains(used))
                });
            self.chains.extend((!is_redundant).then_some(chain));
        }
    }

    pub fn append_support(&self, times: &mut Vec<i64>) {
        times.extend(
            self.chains
                .first()
                .into_iter()
                .flat_map(|chain| &chain.times_ms),
        );
    }

    pub fn get_heap_bytes(&self) -> usize {
        (self.chains.iter())
            .map(|chain| size_of::<Chain>() + size_of_val(&chain.times_ms[..]))
            .sum()
    }
}
