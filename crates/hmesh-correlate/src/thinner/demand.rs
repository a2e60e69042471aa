//! What undecided episodes need of a flooded window, and the budget for releasing it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A demand expires this long after it was last recorded.
pub const DEMAND_LEASE_MS: i64 = 150_000;
/// About 1 MB.
const MAX_DEMAND_COUNT: usize = 8192;

/// Selects the withheld events of one window that an undecided episode may need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// The earliest start of a timespan in which the episode may exist.
    pub first_start_ms: i64,
    /// The latest start of such a timespan.
    pub last_start_ms: i64,
    /// Whether a node with copies of the published events may pass for the sole source.
    pub has_copies: bool,
}

impl Demand {
    /// Returns the smallest demand that includes both.
    pub fn merge(self, other: Self) -> Self {
        Self {
            first_start_ms: self.first_start_ms.min(other.first_start_ms),
            last_start_ms: self.last_start_ms.max(other.last_start_ms),
            has_copies: self.has_copies || other.has_copies,
        }
    }
}

/// Each demand and its expiry, by key hash and window. Demands only grow, so no peer can cancel one.
#[derive(Default)]
pub(super) struct DemandTable(BTreeMap<(u64, i64), (Demand, i64)>);

impl DemandTable {
    /// Returns false if the table is full.
    pub fn insert(&mut self, window_id: (u64, i64), demand: Demand, now_ms: i64) -> bool {
        let former = self.get(window_id);
        let has_room = former.is_some() || self.0.len() < MAX_DEMAND_COUNT;
        if has_room {
            let merged = demand.merge(former.unwrap_or(demand));
            self.0.insert(window_id, (merged, now_ms + DEMAND_LEASE_MS));
        }
        has_room
    }

    pub fn get(&self, window_id: (u64, i64)) -> Option<Demand> {
        self.0.get(&window_id).map(|(demand, _)| *demand)
    }

    pub fn remove_expired(&mut self, now_ms: i64) {
        self.0.retain(|_, (_, expiry_ms)| *expiry_ms > now_ms);
    }
}
