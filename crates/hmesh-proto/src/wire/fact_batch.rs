//! The encoding of a preview's facts. Most of its facts share their key, so each takes about 9 bytes, against 15
//! to 22 on a feed.

use std::collections::BTreeMap;

use hmesh_correlate::{CompactBytes, Contribution, Fact, Key, Provenance};
use hmesh_log::ContributionView;
use serde::{Deserialize, Serialize};

use crate::log::{ChunkId, LogId, Position};

/// About 20 kB, of which the names of 50 logs are 6%.
pub const MAX_BATCH_FACTS: usize = 2048;

/// Facts that differ only in their event and source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    /// `None` repeats the previous run's.
    key: Option<Key>,
    matched_rule: u32,
    value: CompactBytes,
    facts: Vec<PackedFact>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct PackedFact {
    log_index: u16,
    /// From the previous fact with this `log_index`.
    sequence_difference: i64,
    /// From the previous fact.
    time_difference_ms: i64,
    fingerprint: [u8; 4],
}

/// Facts that can be decoded without any earlier message.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FactBatch {
    logs: Vec<(LogId, Provenance)>,
    runs: Vec<Run>,
}

fn get_run_fields(Fact { contribution, .. }: &Fact) -> (&Key, u32, &CompactBytes) {
    (
        &contribution.key,
        contribution.matched_rule,
        &contribution.value,
    )
}

impl FactBatch {
    pub fn new(mut facts: Vec<Fact>) -> Self {
        facts.sort_by(|left, right| {
            (get_run_fields(left), left).cmp(&(get_run_fields(right), right))
        });
        let mut batch = Self::default();
        let mut log_states = BTreeMap::new();
        let (mut previous_key, mut previous_ms) = (None, 0);
        for facts in facts.chunk_by(|left, right| get_run_fields(left) == get_run_fields(right)) {
            let pack_fact = |Fact {
                                 contribution,
                                 source,
                             }: &Fact| {
                let Position { log, sequence } = (*source).into();
                let (log_index, previous_sequence) = (log_states
                    .entry((log, contribution.provenance)))
                .or_insert_with_key(|entry| {
                    batch.logs.push(*entry);
                    (batch.logs.len() as u16 - 1, 0)
                });
                PackedFact {
                    log_index: *log_index,
                    sequence_difference: sequence
                        .wrapping_sub(std::mem::replace(previous_sequence, sequence))
                        as i64,
                    time_difference_ms: (contribution.time_ms)
                        .wrapping_sub(std::mem::replace(&mut previous_ms, contribution.time_ms)),
                    fingerprint: contribution.fingerprint.to_le_bytes(),
                }
            };
            let (key, matched_rule, value) = get_run_fields(&facts[0]);
            batch.runs.push(Run {
                key: (previous_key.replace(key) != Some(key)).then(|| key.clone()),
                matched_rule,
                value: value.clone(),
                facts: facts.iter().map(pack_fact).collect(),
            });
        }
        batch
    }

    pub fn count_facts(&self) -> usize {
        self.runs.iter().map(|run| run.facts.len()).sum()
    }

    /// Returns `None` if the batch is too large, or has a fact that a feed could not carry.
    pub fn unpack_facts(&self) -> Option<Vec<Fact>> {
        let mut facts = Vec::new();
        let mut sequences = vec![0_u64; self.logs.len()];
        let (mut key, mut time_ms) = (None, 0_i64);
        for run in &self.runs {
            key = run.key.as_ref().or(key);
            for packed in &run.facts {
                let (log, provenance) = *self.logs.get(usize::from(packed.log_index))?;
                let sequence = &mut sequences[usize::from(packed.log_index)];
                *sequence = sequence.wrapping_add_signed(packed.sequence_difference);
                time_ms = time_ms.wrapping_add(packed.time_difference_ms);
                let contribution = Contribution {
                    key: key?.clone(),
                    matched_rule: run.matched_rule,
                    time_ms,
                    fingerprint: u32::from_le_bytes(packed.fingerprint),
                    value: run.value.clone(),
                    provenance,
                };
                let is_valid = facts.len() < MAX_BATCH_FACTS
                    && ContributionView::from(&contribution).is_valid()
                    && log.stream.is_evidence()
                    && log.epoch < LogId::EPOCH_LIMIT
                    && log.get_chunk_index(*sequence) < ChunkId::INDEX_LIMIT;
                let source = is_valid.then(|| {
                    Position {
                        log,
                        sequence: *sequence,
                    }
                    .into()
                })?;
                facts.push(Fact {
                    contribution,
                    source,
                });
            }
        }
        Some(facts)
    }
}

#[cfg(test)]
mod tests {
    use hmesh_identity::NodeId;

    use super::*;
    use crate::log::Stream;

    fn build_fact(index: u64) -> Fact {
        let log = LogId {
            site: Default::default(),
            stream: Stream::Evidence,
            origin: NodeId(u64::MAX - index % 50),
            epoch: 7,
        };
        let mut contribution = Contribution {
            time_ms: 1_800_000_000_000 + index as i64 * 1_500,
            fingerprint: u32::MAX - index as u32,
            provenance: Provenance(u32::MAX - index as u32 % 50),
            value: CompactBytes::from_slice(&[(index / 500) as u8]),
            ..Contribution::default()
        };
        contribution.key.entity = CompactBytes::from_slice(&[(index / 1000) as u8; 11]);
        let source = Position {
            log,
            sequence: 900_000 + index * 8,
        }
        .into();
        Fact {
            contribution,
            source,
        }
    }

    #[test]
    fn facts_of_fifty_logs_take_under_ten_bytes_and_are_restored() {
        let facts = Vec::from_iter((0..MAX_BATCH_FACTS as u64).map(build_fact));
        let batch = FactBatch::new(facts.iter().rev().cloned().collect());
        assert!(crate::encoding::encode(&batch).len() < 10 * facts.len());
        assert_eq!(batch.unpack_facts(), Some(facts));
    }

    #[test]
    fn a_malformed_batch_has_no_facts() {
        let corruptions: [fn(&mut FactBatch); 6] = [
            |batch| batch.logs.clear(),
            |batch| batch.logs[0].0.stream = Stream::Verdict,
            |batch| batch.runs[0].key = None,
            |batch| batch.runs[0].facts[0].sequence_difference = -1,
            |batch| batch.runs[0].facts[0].time_difference_ms = i64::MAX,
            |batch| *batch = FactBatch::new(vec![build_fact(0); MAX_BATCH_FACTS + 1]),
        ];
        for corrupt_batch in corruptions {
            let mut batch = FactBatch::new(vec![build_fact(0)]);
            corrupt_batch(&mut batch);
            assert_eq!(batch.unpack_facts(), None);
        }
    }
}
