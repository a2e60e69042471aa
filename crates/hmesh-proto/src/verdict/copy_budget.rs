//! Limits the work of the copy requests between two nodes.
//!
//! A server refuses the requests that exceed a peer's budget, and the decider repeats them. The
//! decider keeps the same budget for each server, and charges it the most that a request can cost.
//! While that is exhausted, a refusal may be honest and restarts the timeout. So the limit only
//! delays an honest answer, and a compromised server cannot refuse for ever.

use std::collections::BTreeMap;

use hmesh_correlate::{Contribution, Rate, TokenBucket};
use hmesh_identity::NodeId;

use super::sole_source::MAX_FACTS_PER_MS;
use crate::log::Coverage;

/// A unit of work is one index query, one chunk, or this many contributions, facts or ranges.
pub(super) const ITEMS_PER_UNIT: usize = 128;
/// The ordinary chunks in an answer of the maximum size.
const MAX_CHUNK_UNITS: usize = 256;
const UNITS_PER_MS: i64 = 4;
/// A bucket's clock counts units, because its shortest interval is 1.
const RATE: Rate = Rate {
    interval_ms: 1,
    burst: 4000 * UNITS_PER_MS,
};

/// Returns the cost of decoding a request.
pub(super) fn count_request_units(contributions: &[Contribution], positions: &Coverage) -> usize {
    1 + (contributions.len() + positions.iter().count()) / ITEMS_PER_UNIT
}

/// Returns the most that a server charges for a request.
pub(super) fn count_max_units(contributions: &[Contribution], positions: &Coverage) -> usize {
    // A share of the range query, its facts, and a query for one millisecond with its facts.
    let search_units = contributions.len() * (3 + MAX_FACTS_PER_MS / ITEMS_PER_UNIT);
    count_request_units(contributions, positions) + search_units + MAX_CHUNK_UNITS
}

/// One bucket for each node, so that further connections gain nothing.
#[derive(Default)]
pub struct CopyBudgets(BTreeMap<NodeId, TokenBucket>);

impl CopyBudgets {
    pub(super) fn has_units(&self, node: NodeId, clock_ms: i64) -> bool {
        (self.0.get(&node)).is_none_or(|bucket| bucket.has_tokens(RATE, clock_ms * UNITS_PER_MS))
    }

    /// May overdraw the budget of `node`.
    pub(super) fn charge_units(&mut self, node: NodeId, unit_count: usize, clock_ms: i64) {
        let clock_units = clock_ms * UNITS_PER_MS;
        self.0.retain(|_, bucket| !bucket.is_full(clock_units));
        (self.0.entry(node).or_default()).overdraw_tokens(RATE, unit_count, clock_units);
    }
}
