//! Recognises the contributions that this process has logged recently.
//!
//! A repeat never changes a score, but logging it costs every node of the site and the uplink.
//! Shippers repeat most after an outage, when both are busiest.

use hmesh_correlate::Contribution;
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::log::ContributionView;

/// Fills a table of 295 kB, in over two hours at the reference load.
const GENERATION_SIZE: usize = 28_672;

/// Holds 64-bit hashes, which collide far less often than the fingerprints of events.
pub struct RepeatFilter {
    /// Random, so that collisions differ between nodes and runs.
    seed: u64,
    entry: Vec<u8>,
    /// The current generation and the one before.
    generations: [FxHashSet<u64>; 2],
    corrupt_record_count: u64,
}

impl RepeatFilter {
    pub fn new(seed: u64) -> Self {
        RepeatFilter {
            seed,
            entry: Vec::new(),
            generations: Default::default(),
            corrupt_record_count: 0,
        }
    }

    /// Forgets everything when storage finds new damage, which may have destroyed a first copy.
    pub fn record_damage(&mut self, corrupt_record_count: u64) {
        if std::mem::replace(&mut self.corrupt_record_count, corrupt_record_count)
            != corrupt_record_count
        {
            self.generations = Default::default();
        }
    }

    /// Records `contribution`, and returns whether it is new.
    pub fn insert(&mut self, contribution: &Contribution) -> bool {
        ContributionView::from(contribution).encode(&mut self.entry);
        let hash = xxh3_64_with_seed(&self.entry, self.seed);
        let [current, previous] = &mut self.generations;
        if current.len() == GENERATION_SIZE {
            std::mem::swap(current, previous);
            current.clear();
        }
        !previous.contains(&hash) && current.insert(hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_new(filter: &mut RepeatFilter, times_ms: std::ops::Range<usize>) -> usize {
        let build_contribution = |time_ms| Contribution {
            time_ms: time_ms as i64,
            ..Default::default()
        };
        times_ms
            .filter(|time_ms| filter.insert(&build_contribution(*time_ms)))
            .count()
    }

    #[test]
    fn repeats_are_recognised_for_two_generations_or_until_damage() {
        let mut filter = RepeatFilter::new(7);
        assert_eq!(
            count_new(&mut filter, 0..3 * GENERATION_SIZE - 20),
            3 * GENERATION_SIZE - 20
        );
        assert_eq!(
            count_new(&mut filter, GENERATION_SIZE..3 * GENERATION_SIZE - 20),
            0
        );
        assert_eq!(count_new(&mut filter, 0..10), 10);
        filter.record_damage(0);
        assert_eq!(count_new(&mut filter, 0..10), 0);
        filter.record_damage(1);
        assert_eq!(count_new(&mut filter, 0..10), 10);
    }
}
