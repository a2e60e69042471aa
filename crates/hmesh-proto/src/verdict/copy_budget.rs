//! Limits the work of the copy requests between two nodes.
//!
//! A server drops the requests that exceed a peer's budget. A decider that gets no answer ends by
//! ignoring the server's copies, so it paces itself to half of that budget. The other half covers
//! what it does not count: repeated requests, and the facts that the server reads. The wait for the
//! pace has no timeout, so the decider caps what a peer can add to a charge: ranges and chunks.

use std::collections::BTreeMap;

use hmesh_correlate::{Contribution, Rate, TokenBucket};
use hmesh_identity::NodeId;

use crate::log::Coverage;

/// A unit of work is one index query, one chunk, or this many facts or ranges.
pub(super) const ITEMS_PER_UNIT: usize = 128;
/// Four ranges for each node of the largest site.
const MAX_PACED_RANGES: usize = 2000;
const BURST_MS: i64 = 4000;

pub type ServerBudgets = CopyBudgets<4>;
pub type DeciderBudgets = CopyBudgets<2>;

/// Returns what a decider charges itself for a request.
pub(super) fn count_request_units(contributions: &[Contribution], positions: &Coverage) -> usize {
    1 + contributions.len() + positions.iter().take(MAX_PACED_RANGES).count() / ITEMS_PER_UNIT
}

/// One bucket for each node, so that further connections gain nothing. A bucket's clock counts
/// units, because its shortest interval is 1.
#[derive(Default)]
pub struct CopyBudgets<const UNITS_PER_MS: i64>(BTreeMap<NodeId, TokenBucket>);

impl<const UNITS_PER_MS: i64> CopyBudgets<UNITS_PER_MS> {
    const RATE: Rate = Rate {
        interval_ms: 1,
        burst: BURST_MS * UNITS_PER_MS,
    };

    pub(super) fn has_units(&self, node: NodeId, clock_ms: i64) -> bool {
        (self.0.get(&node))
            .is_none_or(|bucket| bucket.has_tokens(Self::RATE, clock_ms * UNITS_PER_MS))
    }

    /// May overdraw the budget of `node`.
    pub(super) fn charge_units(&mut self, node: NodeId, unit_count: usize, clock_ms: i64) {
        let clock_units = clock_ms * UNITS_PER_MS;
        self.0.retain(|_, bucket| !bucket.is_full(clock_units));
        (self.0.entry(node).or_default()).overdraw_tokens(Self::RATE, unit_count, clock_units);
    }
}
