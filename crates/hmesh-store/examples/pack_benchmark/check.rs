//! Compares the episodes of a sample of addresses with the oracle, which shares no code with the engine.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::{Correlation, Episode, Observation, Rule, RuleSet, hash_name};
use hmesh_oracle::{Condition, Delivery, History, Host, Input, Kind};
use hmesh_rules::CorrelationKind;

use crate::workload::{Line, LineKind, get_address};

/// One address in this many is checked.
const SAMPLING_INTERVAL: u32 = 101;
/// The oracle's time is quadratic in the lines of an address, so busier ones are not checked.
const MAX_LINES_PER_ADDRESS: f64 = 3000.0;

/// Returns the index in [`Delivery::values`] of a counted or grouped field.
fn get_field_index(name: &str) -> usize {
    match name {
        "user.name" => 0,
        "destination.ip" => 1,
        _ => 2,
    }
}

/// Appends the ids of the listed detection rules to `detections`, whose indexes the result uses.
fn convert_rule(correlation: &Correlation, detections: &mut Vec<u32>) -> hmesh_oracle::Rule {
    let inputs = correlation.rules.iter().map(|listed| match &listed.nested {
        Some(nested) => Input::Nested {
            rule: convert_rule(nested, detections),
            group_field: (nested.group_by.iter())
                .find(|name| !correlation.group_by.contains(name))
                .map(|name| get_field_index(name)),
        },
        None => {
            detections.push(hash_name(&listed.original_name));
            Input::Detection(detections.len() as u32 - 1)
        }
    });
    let get_counted_index = || get_field_index(&correlation.counted_fields[0]);
    let kind = match correlation.kind {
        CorrelationKind::RiskScore => Kind::RiskScore {
            terms: (correlation.rules.iter())
                .map(|listed| (listed.weight, listed.cap))
                .collect(),
            half_life_ms: correlation.half_life_ms.unwrap_or_default(),
        },
        CorrelationKind::EventCount => Kind::EventCount,
        CorrelationKind::ValueCount => Kind::ValueCount(get_counted_index()),
        CorrelationKind::ValueSum => Kind::ValueSum(get_counted_index()),
        CorrelationKind::Temporal => Kind::Temporal,
        CorrelationKind::TemporalOrdered => Kind::TemporalOrdered,
    };
    let threshold = correlation.condition.threshold;
    hmesh_oracle::Rule {
        condition: match kind {
            _ if !correlation.alternatives.is_empty() => {
                Condition::AnyOf(correlation.alternatives.clone())
            }
            _ if correlation.condition.is_inclusive => Condition::Gte(threshold),
            _ => Condition::Gt(threshold),
        },
        kind,
        inputs: inputs.collect(),
        timespan_ms: correlation.timespan_ms,
    }
}

pub struct Checker {
    /// The rules that group by address, each with its detection ids.
    rules: Vec<(Arc<Rule>, Vec<u32>)>,
    history: History<u32>,
    first_rank: u32,
    ranks: BTreeSet<u32>,
}

impl Checker {
    pub fn new(rules: &RuleSet, line_count: f64, entity_count: u32) -> Self {
        let selected = (rules.rules().iter()).filter(|rule| rule.group_by() == ["source.ip"]);
        let (rules, converted) = selected
            .map(|rule| {
                let mut detections = Vec::new();
                let converted = convert_rule(rule.definition(), &mut detections);
                ((rule.clone(), detections), converted)
            })
            .unzip();
        let first_line_count = line_count / (2.0 * f64::from(entity_count)).ln();
        Self {
            rules,
            history: History::new(converted),
            first_rank: (first_line_count / MAX_LINES_PER_ADDRESS) as u32 + 1,
            ranks: BTreeSet::new(),
        }
    }

    pub fn record_line(&mut self, line: &Line, observation: &Observation) {
        // The sample is dense among the busiest addresses, which have the most kinds of episodes.
        let offset = line.rank.checked_sub(self.first_rank);
        if !offset.is_some_and(|offset| offset < 32 || offset % SAMPLING_INTERVAL == 0) {
            return;
        }
        self.ranks.insert(line.rank);
        let port = match line.kind {
            LineKind::PortTouch(port) => port,
            _ => 0,
        };
        for (index, (_, detections)) in self.rules.iter().enumerate() {
            let bits = (detections.iter().enumerate())
                .map(|(bit, id)| u32::from(observation.detections.contains(id)) << bit);
            let delivery = Delivery {
                event_id: observation.fingerprint.into(),
                time_ms: line.time_ms,
                matched_rules: bits.sum(),
                values: [line.user, port, 0],
                host: Host::Name(line.node as u32),
                node: line.node as u32,
                site: 0,
                acknowledged_ms: Some(0),
            };
            self.history.add_delivery(index, line.rank, delivery);
        }
    }

    /// Returns the numbers of expected, missed and false episodes of the sample.
    pub fn compare_episodes(self, decided: &BTreeSet<Episode>) -> [usize; 3] {
        let build_key = |rule: usize, rank: u32| {
            let key = (self.rules[rule].0).build_key(&[&get_address(rank).to_string()]);
            key.expect("the rule groups by one field")
        };
        let keys: BTreeSet<_> = (0..self.rules.len())
            .flat_map(|rule| self.ranks.iter().map(move |rank| (rule, *rank)))
            .map(|(rule, rank)| build_key(rule, rank))
            .collect();
        let required = self.history.into_oracle().find_required_episodes();
        let expected: BTreeSet<_> = (required.into_iter().map(|required| required.episode))
            .map(|episode| (build_key(episode.rule, episode.entity), episode.window))
            .collect();
        let found: BTreeSet<_> = (decided.iter())
            .filter(|episode| keys.contains(&episode.key))
            .map(|episode| (episode.key.clone(), episode.window))
            .collect();
        [
            expected.len(),
            expected.difference(&found).count(),
            found.difference(&expected).count(),
        ]
    }
}
