//! The counter of `value_count` and `temporal`.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_rules::CorrelationKind as Kind;

use super::Match;
use crate::plan::Stage;

/// Two half-full B-tree entries.
const BYTES_PER_VALUE: usize = 112;

/// The newest time of each distinct value. For `temporal`, the values are the listed rules.
#[derive(Clone, Debug, Default)]
pub(crate) struct DistinctCounter {
    newest_times: BTreeMap<u128, i64>,
    values_by_time: BTreeSet<(i64, u128)>,
}

impl DistinctCounter {
    pub fn advance(
        &mut self,
        stage: &Stage,
        retained_count: u128,
        time_ms: i64,
        matches: &[Match],
    ) -> u128 {
        for rule_match in matches {
            let value = if stage.kind == Kind::Temporal {
                rule_match.input as u128
            } else {
                rule_match.token
            };
            if let Some(previous_ms) = self.newest_times.insert(value, time_ms) {
                self.values_by_time.remove(&(previous_ms, value));
            }
            self.values_by_time.insert((time_ms, value));
        }
        while let Some(&(oldest_ms, value)) = self.values_by_time.first()
            && (oldest_ms <= time_ms - stage.timespan_ms
                || self.newest_times.len() as u128 > retained_count)
        {
            self.values_by_time.pop_first();
            self.newest_times.remove(&value);
        }
        self.newest_times.len() as u128
    }

    pub fn has_value(&self, value: u128) -> bool {
        self.newest_times.contains_key(&value)
    }

    pub fn append_support(&self, times: &mut Vec<i64>) {
        times.extend(self.newest_times.values());
    }

    pub fn get_heap_bytes(&self) -> usize {
        // A B-tree allocates whole nodes.
        self.newest_times.len().next_multiple_of(6) * BYTES_PER_VALUE
    }
}
