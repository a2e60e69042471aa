//! A bounded table of the keys of each rule that have recently come closest to its threshold.
//!
//! The bounds are sketches without keys, so they cannot name these. The table only nominates keys
//! by an estimate; callers evaluate them exactly.

use std::collections::BTreeMap;

use hmesh_rules::CorrelationKind;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::{Engine, ScanCursor, ScanQuery};
use crate::{CompactBytes, Contribution, Fact, Key, PARTITION_COUNT, Rule, RuleId};

/// A table that has twice this many keys is cut back to it.
const KEPT_KEY_COUNT: usize = 512;
/// The most stored facts of one rule that are read to fill its table after a restart.
const MAX_RESTORED_FACTS: usize = 1 << 17;
const RESTORED_FACTS_PER_CALL: usize = 4096;

#[derive(Default)]
struct Estimate {
    entity: CompactBytes,
    /// The share of the threshold that each listed rule supplies at `time_ms`.
    shares: SmallVec<[f32; 4]>,
    time_ms: i64,
    /// One bit for the hash of each counted value.
    value_bits: u64,
    /// The logarithm of the peak share, plus its time in timespans.
    rank: f64,
}

#[derive(Default)]
pub(super) struct KeyTable {
    estimates: FxHashMap<u64, Estimate>,
    restoration: Option<Box<Restoration>>,
    is_restored: bool,
}

/// Estimates from the stored facts. They are kept apart, because some of those have been counted.
struct Restoration {
    query: ScanQuery,
    cursor: ScanCursor,
    call_count: usize,
    table: KeyTable,
}

pub(super) type KeyTables = BTreeMap<RuleId, KeyTable>;

impl KeyTable {
    fn add_contribution(&mut self, rule: &Rule, key_hash: u64, contribution: &Contribution) {
        let Some(leaf) = rule.plan.find_leaf(contribution) else {
            return;
        };
        if self.estimates.len() >= 2 * KEPT_KEY_COUNT {
            for (_, key_hash) in self.rank_keys().split_off(KEPT_KEY_COUNT) {
                self.estimates.remove(&key_hash);
            }
        }
        let estimate = self.estimates.entry(key_hash).or_insert_with(|| Estimate {
            entity: contribution.key.entity.clone(),
            time_ms: contribution.time_ms,
            rank: f64::MIN,
            ..Estimate::default()
        });
        estimate.add_contribution(rule, rule.plan.leaves[leaf].path[0].input, contribution);
    }

    /// Returns each key's rank and hash, the highest rank first.
    fn rank_keys(&self) -> Vec<(f64, u64)> {
        let mut ranks = Vec::from_iter(
            (self.estimates.iter()).map(|(key_hash, estimate)| (estimate.rank, *key_hash)),
        );
        ranks.sort_unstable_by(|left, right| right.0.total_cmp(&left.0).then(left.1.cmp(&right.1)));
        ranks
    }
}

impl Estimate {
    fn add_contribution(&mut self, rule: &Rule, input: usize, contribution: &Contribution) {
        let mut share = rule.get_significance(contribution) as f32;
        let max_share = match rule.plan.root().kind {
            CorrelationKind::Temporal | CorrelationKind::TemporalOrdered => {
                1.0 / rule.plan.root().inputs.len() as f32
            }
            CorrelationKind::ValueCount => {
                let bit = 1 << (xxh3_64(&contribution.value) % 64);
                // Once half the bits are set, most values are taken to be new.
                if self.value_bits & bit != 0 && self.value_bits.count_ones() < 32 {
                    share = (share - self.shares.iter().sum::<f32>()).max(0.0);
                }
                self.value_bits |= bit;
                f32::MAX
            }
            _ => (rule.definition().rules[input].cap)
                .map_or(f32::MAX, |cap| (cap / rule.threshold()) as f32),
        };
        let half_life_ms = rule.half_life_ms().unwrap_or(rule.timespan_ms());
        let decay =
            (-((contribution.time_ms - self.time_ms).abs() as f32) / half_life_ms as f32).exp2();
        if contribution.time_ms < self.time_ms {
            share *= decay;
        } else {
            self.shares.iter_mut().for_each(|share| *share *= decay);
            self.time_ms = contribution.time_ms;
        }
        self.shares.resize(self.shares.len().max(input + 1), 0.0);
        self.shares[input] = (self.shares[input] + share).min(max_share);
        // With this limit, a key loses its rank soon after its evidence has left the timespan.
        let total_share = self.shares.iter().sum::<f32>().min(2.0);
        let rank = f64::from(total_share.log2()) + self.time_ms as f64 / rule.timespan_ms() as f64;
        self.rank = self.rank.max(rank);
    }
}

impl Engine {
    /// Also runs in an index-only engine, because a vessel's mirror answers for its watchlist.
    pub(super) fn update_top_keys(&mut self, id: RuleId, facts: &[(u64, &Fact)]) {
        if let Some(rule) = self.store.rules.get_rule(id) {
            let table = self.top_keys.entry(id).or_default();
            for (key_hash, fact) in facts {
                table.add_contribution(rule, *key_hash, &fact.contribution);
            }
        }
    }

    /// Returns up to `limit` keys of `rule` with evidence since `since_ms`, by their estimated peak.
    /// Each has its estimated share of the threshold at its newest event.
    /// Returns `None` while it must be called again to read more of the facts stored before the start.
    pub fn poll_top_keys(
        &mut self,
        rule: &Rule,
        since_ms: i64,
        limit: usize,
    ) -> Option<Vec<(Key, f32)>> {
        let mut table = self.top_keys.remove(&rule.id()).unwrap_or_default();
        if !table.is_restored {
            let mut restoration = table.restoration.take().unwrap_or_else(|| {
                let query = ScanQuery {
                    partitions: (0..PARTITION_COUNT).collect(),
                    ranges: vec![(rule.id(), since_ms..i64::MAX)],
                };
                Box::new(Restoration {
                    query,
                    cursor: ScanCursor::default(),
                    call_count: 0,
                    table: KeyTable::default(),
                })
            });
            restoration.call_count += 1;
            if restoration.call_count * RESTORED_FACTS_PER_CALL <= MAX_RESTORED_FACTS
                && let Some(facts) = self.scan_facts(
                    &restoration.query,
                    &mut restoration.cursor,
                    RESTORED_FACTS_PER_CALL,
                )
            {
                for Fact { contribution, .. } in &facts {
                    restoration.table.add_contribution(
                        rule,
                        contribution.key.get_entity_hash(),
                        contribution,
                    );
                }
                table.restoration = Some(restoration);
            } else {
                for (key_hash, restored) in restoration.table.estimates {
                    if table
                        .estimates
                        .get(&key_hash)
                        .is_none_or(|live| live.rank < restored.rank)
                    {
                        table.estimates.insert(key_hash, restored);
                    }
                }
                table.is_restored = true;
            }
        }
        let keys = table.is_restored.then(|| {
            let estimates =
                (table.rank_keys().into_iter()).map(|(_, key_hash)| &table.estimates[&key_hash]);
            let recent = estimates
                .filter(|estimate| estimate.time_ms >= since_ms)
                .take(limit);
            recent
                .map(|estimate| {
                    let key = Key {
                        rule: rule.id(),
                        entity: estimate.entity.clone(),
                    };
                    (key, estimate.shares.iter().sum())
                })
                .collect()
        });
        self.top_keys.insert(rule.id(), table);
        keys
    }
}
