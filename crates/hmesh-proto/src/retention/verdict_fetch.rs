//! Fetches from the archives the verdicts that the disk budget has deleted and a subscriber lacks.
//!
//! Consoles and mirrors reach a site only through its servers or its gateway, which may be small.
//! Keeping every undelivered verdict there could fill the disk, so they pass through in batches.

use std::collections::BTreeSet;

use hmesh_identity::NodeId;

use super::budget::{Budget, FULL_PERCENT, get_share_bytes};
use crate::context::Context;
use crate::replication::Replicator;
use crate::routing::list_other_archives;
use crate::tree::require_member_link;
use crate::wire::Purpose;

/// The assumed size of a verdict. A batch takes 1% of the budget at this size.
const VERDICT_BYTES: u64 = 4096;
/// The tree relays a batch to neighbours, whose budgets may be smaller.
const MAX_BATCH_VERDICTS: u64 = 512;
/// The budget is reviewed between two batches.
const BATCH_INTERVAL_MS: i64 = 1000;

#[derive(Default)]
pub struct VerdictFetch {
    /// Whether the budget has limited this node since its start. Otherwise only expiry has deleted verdicts.
    pub(super) was_limited: bool,
    batch_started_ms: i64,
    /// The archives that have answered the current batch, or `None` between batches.
    finished_archives: Option<BTreeSet<NodeId>>,
}

/// Keeps a subscription with `archive` that started after `since_ms`. Returns whether it has caught up.
fn renew_subscription(
    context: &mut Context,
    replicator: &mut Replicator,
    archive: NodeId,
    since_ms: i64,
) -> bool {
    let Some(connection) = require_member_link(context, archive) else {
        return false;
    };
    let key = (context.identity.site, connection);
    replicator.require_subscription(context, key, Purpose::Tree);
    // An earlier restart would take the former subscription's `CaughtUp` for its own.
    let Some(inbound) = (replicator.get_inbound(&key)).filter(|inbound| inbound.is_caught_up())
    else {
        return false;
    };
    let is_current = inbound.started_ms > since_ms;
    if !is_current {
        replicator.start_subscription(context, key, Purpose::Tree);
    }
    is_current
}

impl VerdictFetch {
    /// Starts a batch if a subscriber needs one and the budget has room, and asks each archive for it.
    pub fn continue_fetch(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        budget: &Budget,
    ) {
        if !self.was_limited || !context.membership.is_ready() {
            return;
        }
        let archives = list_other_archives(context);
        if archives.is_empty() {
            return;
        }
        let max_count = (get_share_bytes(context, 1) / VERDICT_BYTES).clamp(1, MAX_BATCH_VERDICTS);
        if self.finished_archives.is_none()
            && context.clock_ms - self.batch_started_ms >= BATCH_INTERVAL_MS
            && budget.used_bytes < get_share_bytes(context, FULL_PERCENT)
            && let Some(batch) = replicator.take_deleted_verdicts(context.identity.site, max_count)
        {
            context.logs.forget_deleted(&batch);
            self.batch_started_ms = context.clock_ms;
            self.finished_archives = Some(BTreeSet::new());
        } else if let Some(finished) = &mut self.finished_archives {
            // One at a time, or each would send the whole batch.
            match archives.iter().find(|node| !finished.contains(node)) {
                Some(&archive) => {
                    if renew_subscription(context, replicator, archive, self.batch_started_ms) {
                        finished.insert(archive);
                    }
                }
                None => self.finished_archives = None,
            }
        }
    }
}
