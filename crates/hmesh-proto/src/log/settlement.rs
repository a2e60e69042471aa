//! The entries of settlement logs.

use hmesh_correlate::RuleSet;
use hmesh_identity::{Certificate, Signature, SiteId};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_versioned, encode_versioned};
use crate::log::Coverage;
use crate::timing::DAY_MS;

const VERSION: u8 = 2;
/// Keeps a settlement entry under the entry size limit.
pub const RANGES_PER_SETTLEMENT: usize = 1500;
/// A settlement outlives the evidence that it names, which may be dated a day ahead.
const SETTLEMENT_MARGIN_MS: i64 = 2 * DAY_MS;

/// An entry of a settlement log.
#[derive(Serialize, Deserialize)]
pub struct Settlement {
    /// The start of this entry's retention period, later than that of the evidence it names.
    pub retained_from_ms: i64,
    pub settled: Coverage,
    pub kind: SettlementKind,
}

/// What an entry states about the positions in [`Settlement::settled`].
#[derive(Clone, Serialize, Deserialize)]
pub enum SettlementKind {
    /// The ring has evaluated this evidence. Positions of settlement logs name the inventories that the writer held.
    Evaluation(Evaluation),
    /// A holder has served the site in a settlement round, with the evidence of only these settlement entries.
    Inventory(Inventory),
    /// The console with this certificate has stored these verdicts, and signed their positions.
    Receipt {
        certificate: Certificate,
        signature: Signature,
    },
    /// An evaluation without the history of the keys that this [`crate::Trust::voided_keys_hash`] identifies.
    EvaluationWithoutKeys(Evaluation, u64),
}

impl SettlementKind {
    pub fn from_evaluation(evaluation: Evaluation, voided_keys_hash: u64) -> Self {
        match voided_keys_hash {
            0 => Self::Evaluation(evaluation),
            _ => Self::EvaluationWithoutKeys(evaluation, voided_keys_hash),
        }
    }

    pub fn get_voided_keys_hash(&self) -> u64 {
        match self {
            Self::EvaluationWithoutKeys(_, voided_keys_hash) => *voided_keys_hash,
            _ => 0,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Evaluation {
    /// The writer's wall clock, but no earlier than any inventory that it holds.
    pub time_ms: i64,
    /// The lowest time of the evaluated entries.
    pub oldest_ms: i64,
    /// Names the pack of the evaluation, by the last publication that changed one of its rules.
    pub pack_changed_ms: Option<i64>,
    /// The shore sites that took part. Release 0.1 did not record them.
    pub shore_sites: Option<Vec<SiteId>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Inventory {
    /// The writer's wall clock, but later than any evaluation that it holds.
    pub time_ms: i64,
    /// The writer may have deleted entries from before this time.
    pub complete_ms: i64,
}

impl Evaluation {
    /// Returns the time from which `rules` may have episodes that the evaluated pack lacks.
    pub fn find_outdated_ms(&self, rules: &RuleSet) -> Option<i64> {
        // Rounding bounds the number of distinct results.
        let oldest_ms = self.oldest_ms.max(0) / DAY_MS * DAY_MS;
        (rules.rules().iter())
            .filter_map(|rule| {
                rules.find_evaluation_start_ms(rule.id(), self.pack_changed_ms, oldest_ms)
            })
            .min()
    }
}

/// Returns how much later than its writing the retention period of an entry starts.
pub fn get_settlement_margin_ms(retention_ms: i64) -> i64 {
    SETTLEMENT_MARGIN_MS.min(2 * retention_ms)
}

impl Settlement {
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(VERSION, self)
    }

    pub fn decode(entry: &[u8]) -> Option<Settlement> {
        decode_versioned(VERSION, entry).or_else(|| {
            let (retained_from_ms, settled): (i64, _) = decode_versioned(1, entry)?;
            Some(Settlement {
                retained_from_ms,
                settled,
                kind: SettlementKind::Evaluation(Evaluation {
                    time_ms: retained_from_ms.saturating_sub(SETTLEMENT_MARGIN_MS),
                    oldest_ms: i64::MIN,
                    pack_changed_ms: None,
                    shore_sites: None,
                }),
            })
        })
    }
}
