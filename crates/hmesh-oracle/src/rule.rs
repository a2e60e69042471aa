//! Correlation rules and their scores.

use std::collections::BTreeSet;

use crate::Delivery;

/// A correlation rule.
#[derive(Clone, Debug)]
pub struct Rule {
    /// How the score is computed.
    pub kind: Kind,
    /// The length of the sliding interval, and of a window.
    pub timespan_ms: i64,
    /// The test on the score. For the temporal types: `Gte` of the number of listed rules.
    pub condition: Condition,
}

/// The correlation type.
#[derive(Clone, Debug)]
pub enum Kind {
    /// The sum of exponentially decaying weights.
    RiskScore {
        /// The weight of each listed rule.
        weights: Vec<f64>,
        /// The time in which a weight halves.
        half_life_ms: i64,
    },
    /// The number of events.
    EventCount,
    /// The number of distinct values.
    ValueCount,
    /// The sum of values.
    ValueSum,
    /// The number of listed rules matched.
    Temporal,
    /// The length of the longest prefix of the listed rules that distinct events match in order.
    TemporalOrdered,
}

/// A comparison of the score with a threshold.
#[derive(Clone, Copy, Debug)]
pub enum Condition {
    /// The score is greater than the threshold.
    Gt(f64),
    /// The score is greater than or equal to the threshold.
    Gte(f64),
}

impl Condition {
    pub(crate) fn is_met_by(self, score: f64) -> bool {
        match self {
            Self::Gt(threshold) => score > threshold,
            Self::Gte(threshold) => score >= threshold,
        }
    }
}

impl Rule {
    /// Returns the index of the window that contains `time_ms`.
    pub fn get_window(&self, time_ms: i64) -> i64 {
        time_ms.div_euclid(self.timespan_ms)
    }

    /// Scores distinct `events`, sorted by time. Events after `time_ms` count without decay.
    pub(crate) fn compute_score(&self, events: &[&Delivery], time_ms: i64) -> f64 {
        match &self.kind {
            Kind::RiskScore {
                weights,
                half_life_ms,
            } => events
                .iter()
                .map(|event| {
                    let matched = (0..weights.len()).filter(|&index| event.matches(index));
                    let weight: f64 = matched.map(|index| weights[index]).sum();
                    let age_ms = (time_ms - event.time_ms).max(0);
                    weight * (-(age_ms as f64) / *half_life_ms as f64).exp2()
                })
                .sum(),
            Kind::EventCount => events.len() as f64,
            Kind::ValueCount => {
                let values: BTreeSet<_> =
                    events.iter().map(|event| event.value.to_bits()).collect();
                values.len() as f64
            }
            Kind::ValueSum => events.iter().map(|event| event.value).sum(),
            Kind::Temporal => {
                let matched = events
                    .iter()
                    .fold(0, |mask, event| mask | event.matched_rules);
                f64::from(matched.count_ones())
            }
            Kind::TemporalOrdered => events
                .chunk_by(|left, right| left.time_ms == right.time_ms)
                .fold(0, |length, simultaneous| {
                    extend_prefix(length, simultaneous, &mut Vec::new())
                }) as f64,
        }
    }

    /// Returns the lowest score that a node may compute for `events`: a risk score may be 1e-6
    /// too low (relative), except that events at `time_ms` count exactly.
    pub(crate) fn compute_lowest_score(&self, events: &[&Delivery], time_ms: i64) -> f64 {
        let score = self.compute_score(events, time_ms);
        if !matches!(self.kind, Kind::RiskScore { .. }) {
            return score;
        }
        let undecayed = &events[events.partition_point(|event| event.time_ms < time_ms)..];
        (score * (1.0 - 1e-6)).max(self.compute_score(undecayed, time_ms))
    }
}

/// Extends a matched prefix of `length` listed rules with `events` of one millisecond, which may
/// be used in any order, each once.
fn extend_prefix(length: usize, events: &[&Delivery], used: &mut Vec<usize>) -> usize {
    let mut longest = length;
    let mut tried_masks = BTreeSet::new();
    for (index, event) in events.iter().enumerate() {
        if event.matches(length)
            && !used.contains(&index)
            && tried_masks.insert(event.matched_rules)
        {
            used.push(index);
            longest = longest.max(extend_prefix(length + 1, events, used));
            used.pop();
        }
    }
    longest
}
