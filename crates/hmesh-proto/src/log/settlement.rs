//! The entries of settlement logs: consoles' receipts, and what earlier releases recorded for their ring.

use hmesh_identity::{Certificate, Signature, SiteId};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_versioned, encode_versioned};
use crate::log::Coverage;
use crate::timing::DAY_MS;

const VERSION: u8 = 2;
/// Keeps a settlement entry under the entry size limit.
pub const RANGES_PER_SETTLEMENT: usize = 1500;
/// A receipt outlives the verdicts that it names, which may be dated a day ahead.
const SETTLEMENT_MARGIN_MS: i64 = 2 * DAY_MS;

/// An entry of a settlement log.
#[derive(Serialize, Deserialize)]
pub struct Settlement {
    /// The start of this entry's retention period, later than that of the entries it names.
    pub retained_from_ms: i64,
    pub settled: Coverage,
    pub kind: SettlementKind,
}

/// What an entry states about the positions in [`Settlement::settled`]. Only releases up to 0.3.1
/// write other kinds than `Receipt`. Those are decoded so that they expire, and are otherwise ignored.
#[derive(Clone, Serialize, Deserialize)]
pub enum SettlementKind {
    Evaluation(Evaluation),
    Inventory(Inventory),
    /// The console with this certificate has stored these verdicts, and signed their positions.
    Receipt {
        certificate: Certificate,
        signature: Signature,
    },
    EvaluationWithoutKeys(Evaluation, u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Evaluation {
    pub time_ms: i64,
    pub oldest_ms: i64,
    pub pack_changed_ms: Option<i64>,
    pub shore_sites: Option<Vec<SiteId>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Inventory {
    pub time_ms: i64,
    pub complete_ms: i64,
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
