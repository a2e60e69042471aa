//! A sample of a large shore under the reference load: only the keys that are near their threshold.
//!
//! Three days of 4,000 nodes are 3.4 billion events. The shore decides busier keys without a vessel,
//! and one vessel cannot complete rarer ones, so 1% of those events give the same late episodes.

use std::ops::Range;

use rand::Rng;

use super::events::{FIRST_SCANNER_ENTITY, Signal};

const THRESHOLD_EVENTS: f64 = 2_000.0;
/// The mean scores of the sampled keys, as shares of the threshold. A score's standard deviation is
/// up to 2.2%, and a vessel adds up to 2% to that of 4,000 nodes.
const SCORE_SHARES: Range<f64> = 0.91..1.05;
/// The mean weight over a timespan of four half-lives.
const MEAN_DECAY: f64 = (1.0 - 1.0 / 16.0) / (4.0 * std::f64::consts::LN_2);
/// Each background signal that can cross, its share of the events, and for how many seconds one counts.
const SIGNALS: [(Signal, f64, f64); 3] = [
    (Signal::FirewallDenial, 0.45, 3_600.0 * MEAN_DECAY),
    (Signal::WebError, 0.3, 3_600.0),
    (Signal::FileDenial, 0.2, 86_400.0 * MEAN_DECAY),
];

/// The sampled keys of one signal.
pub(super) struct ThresholdKeys {
    pub(super) signal: Signal,
    pub(super) events_per_s: f64,
    log_ranks: Range<f64>,
}

impl ThresholdKeys {
    /// Samples a shore that has `matching_events_per_s`, and gives each of `node_count` nodes a share.
    pub(super) fn sample_shore(matching_events_per_s: f64, node_count: usize) -> [Self; 3] {
        let harmonic_sum: f64 = (1..=FIRST_SCANNER_ENTITY)
            .map(|rank| 1.0 / f64::from(rank))
            .sum();
        SIGNALS.map(|(signal, share, duration_s)| {
            let first_rank_events_per_s = matching_events_per_s * share / harmonic_sum;
            let threshold_rank = first_rank_events_per_s * duration_s / THRESHOLD_EVENTS;
            let log_ranks = (threshold_rank / SCORE_SHARES.end).ln()
                ..(threshold_rank / SCORE_SHARES.start).ln();
            Self {
                signal,
                events_per_s: first_rank_events_per_s * (log_ranks.end - log_ranks.start)
                    / node_count as f64,
                log_ranks,
            }
        })
    }

    /// Draws an entity index. Under Zipf(1), the logarithm of the rank is uniform.
    pub(super) fn draw_entity(&self, random: &mut impl Rng) -> u32 {
        (random.random_range(self.log_ranks.clone()).exp() - 0.5) as u32
    }
}
