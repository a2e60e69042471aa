//! The counters of a `risk_score` with caps and of a temporal condition with `or`.

use hmesh_rules::CorrelationKind as Kind;
use smallvec::SmallVec;

use super::{Counter, Match, Precision};
use crate::decay::halve_units;
use crate::plan::Stage;

/// A counter and its current units for each of [`Stage::parts`].
#[derive(Clone, Debug)]
pub(crate) struct CompositeCounter(Vec<(Counter, u128)>);

impl CompositeCounter {
    pub fn new(stage: &Stage) -> Self {
        Self(
            stage
                .parts
                .iter()
                .map(|part| (Counter::new(&part.stage), 0))
                .collect(),
        )
    }

    pub fn advance(
        &mut self,
        stage: &Stage,
        precision: Precision,
        time_ms: i64,
        matches: &[Match],
    ) -> u128 {
        let (mut total_units, mut is_met) = (0, false);
        for (part, (counter, units)) in stage.parts.iter().zip(&mut self.0) {
            let own_matches: SmallVec<[Match; 2]> = matches
                .iter()
                .filter_map(|rule_match| {
                    let input = part.inputs.binary_search(&rule_match.input).ok()?;
                    Some(Match {
                        input,
                        ..*rule_match
                    })
                })
                .collect();
            *units = counter
                .advance(&part.stage, precision, time_ms, &own_matches)
                .min(part.cap_units);
            total_units += *units;
            is_met |= *units >= part.stage.required_units;
        }
        match stage.kind {
            Kind::RiskScore => total_units,
            _ if is_met => self.count_matched_rules(),
            // Enough rules may be matched, but not those of one alternative.
            _ => self
                .count_matched_rules()
                .min(stage.required_units.saturating_sub(1)),
        }
    }

    pub fn merge_chains(&mut self, other: Self) {
        for ((counter, units), (other, other_units)) in self.0.iter_mut().zip(other.0) {
            counter.merge_chains(other);
            *units = other_units.max(*units);
        }
    }

    /// Returns the sum of the parts with full relative precision, if all have decayed below their caps.
    pub fn get_decayed_value(&self, stage: &Stage, time_ms: i64) -> Option<(u128, i64)> {
        let mut values = SmallVec::<[_; 4]>::new();
        for (part, (counter, units)) in stage.parts.iter().zip(&self.0) {
            let value = counter.get_decayed_value(&part.stage, time_ms);
            values.extend(
                Some(value.filter(|_| *units < part.cap_units)?).filter(|value| value.0 > 0),
            );
        }
        // The extra halvings leave room for the sum.
        let exponent =
            values.iter().map(|value| value.1).min()? - i64::from(values.len().ilog2() + 1);
        let scaled = values
            .iter()
            .map(|value| halve_units(value.0, value.1 - exponent));
        Some((scaled.sum(), exponent))
    }

    pub fn iter_part_units(&self) -> impl Iterator<Item = u128> {
        self.0.iter().map(|(_, units)| *units)
    }

    /// Returns the score of a temporal stage.
    pub fn count_matched_rules(&self) -> u128 {
        self.0.iter().map(|(_, units)| *units).max().unwrap_or(0)
    }

    pub fn append_support(&self, stage: &Stage, time_ms: i64, times: &mut Vec<i64>) {
        for (part, (counter, units)) in stage.parts.iter().zip(&self.0) {
            if stage.kind == Kind::RiskScore || *units >= part.stage.required_units {
                counter.append_support(&part.stage, time_ms, times);
            }
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        size_of_val(&self.0[..])
            + self
                .0
                .iter()
                .map(|(counter, _)| counter.get_heap_bytes())
                .sum::<usize>()
    }
}
