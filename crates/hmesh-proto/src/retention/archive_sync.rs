//! Direct subscriptions to archives, for the evidence that the tree does not carry.
//!
//! Nodes with a floor relay nothing older. So a node whose history is incomplete takes the rest from
//! every live archive, and an origin checks that one has its old entries. A node that may hold the
//! only copy of its peers' old entries hands them to an archive before it raises its floor.

use std::collections::BTreeSet;

use hmesh_identity::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::api::ConnectionId;
use crate::context::Context;
use crate::replication::{Outbound, Replicator};
use crate::routing::partition_other_archives;
use crate::tree::require_member_link;
use crate::wire::{Priority, Purpose};

const HANDOFF_STATE_NAME: &str = "history-handoff";
/// The mean interval between checks without a cause. Each costs an exchange of coverage.
const CHECK_INTERVAL_MS: i64 = 600_000;
/// Spreads the checks of all nodes after the archives have returned.
const MAX_CHECK_DELAY_MS: i64 = 5000;
/// An archive that has refused the end of a handoff reports its exhausted budget within this time.
const CONFIRMATION_DELAY_MS: i64 = 3000;

#[derive(Default)]
pub struct ArchiveSync {
    /// The archives that have supplied everything above the current floor.
    finished: BTreeSet<NodeId>,
    checked_archive: Option<NodeId>,
    /// Since when that archive has been sent all that it lacked.
    sent_ms: Option<i64>,
    next_check_ms: i64,
    /// Whether this node has served history, or had no archive, since it last sent one what it lacked.
    is_handoff_pending: bool,
}

/// Whether `outbound` on `connection` has backlog queued or in flight.
fn is_sending_backlog(context: &Context, connection: ConnectionId, outbound: &Outbound) -> bool {
    outbound.has_pending(Priority::Backlog)
        || (context.links.get(connection))
            .is_none_or(|link| link.count_bytes_in_flight(Priority::Backlog) > 0)
}

/// Whether `archive` has been sent what it lacks, and no other node of the site awaits a backlog. An
/// archive omits what another node is sending it, so that node must wait too.
fn has_sent_history(context: &mut Context, replicator: &Replicator, archive: NodeId) -> bool {
    let site = context.identity.site;
    require_member_link(context, archive)
        .is_some_and(|connection| replicator.get_outbound(&(site, connection)).is_some())
        && (replicator.find_inbound(site, Purpose::Tree).into_iter()).all(|connection| {
            (replicator.get_outbound(&(site, connection)))
                .is_none_or(|outbound| !is_sending_backlog(context, connection, outbound))
        })
}

/// Keeps a subscription with `archive`. Returns whether both directions have caught up.
fn exchange_logs(context: &mut Context, replicator: &mut Replicator, archive: NodeId) -> bool {
    let Some(connection) = require_member_link(context, archive) else {
        return false;
    };
    let key = (context.identity.site, connection);
    replicator.require_subscription(context, key, Purpose::Tree);
    (replicator.get_inbound(&key)).is_some_and(|inbound| inbound.is_caught_up())
        && (replicator.get_outbound(&key))
            .is_some_and(|outbound| !is_sending_backlog(context, connection, outbound))
}

impl ArchiveSync {
    pub fn load(context: &mut Context) -> Self {
        ArchiveSync {
            is_handoff_pending: context.load_state(HANDOFF_STATE_NAME),
            ..ArchiveSync::default()
        }
    }

    pub fn is_handoff_pending(&self) -> bool {
        self.is_handoff_pending
    }

    pub fn set_handoff_pending(&mut self, context: &mut Context, is_pending: bool) {
        if std::mem::replace(&mut self.is_handoff_pending, is_pending) != is_pending {
            context.store_state(HANDOFF_STATE_NAME, &is_pending);
        }
    }

    pub fn restart_backfill(&mut self) {
        self.finished.clear();
    }

    /// Returns whether this node has all that the live archives can supply.
    pub fn continue_backfill(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
    ) -> bool {
        // An exhausted archive may have the only copy of the history.
        let (exhausted, mut archives) = partition_other_archives(context);
        archives.extend(exhausted);
        // One at a time, or each would send everything.
        match archives
            .iter()
            .find(|archive| !self.finished.contains(archive))
        {
            Some(&archive) => {
                if exchange_logs(context, replicator, archive) {
                    self.finished.insert(archive);
                }
                false
            }
            None => !archives.is_empty() || context.membership.is_archive(),
        }
    }

    pub fn schedule_check(&mut self, context: &mut Context) {
        if self.next_check_ms > context.clock_ms + MAX_CHECK_DELAY_MS {
            self.next_check_ms =
                context.clock_ms + context.random.random_range(0..MAX_CHECK_DELAY_MS);
        }
    }

    /// Sends an archive what it lacks, if a check is due. Returns whether that allows a handoff to end.
    pub fn continue_check(&mut self, context: &mut Context, replicator: &mut Replicator) -> bool {
        let (_, archives) = partition_other_archives(context);
        if (self.checked_archive).is_none_or(|archive| !archives.contains(&archive)) {
            (self.checked_archive, self.sent_ms) = (None, None);
        }
        if archives.is_empty() {
            self.next_check_ms = i64::MAX;
            self.schedule_check(context);
            return false;
        }
        if context.clock_ms < self.next_check_ms {
            return false;
        }
        self.checked_archive =
            (self.checked_archive).or_else(|| archives.choose(&mut context.random).copied());
        let Some(archive) = self.checked_archive else {
            return false;
        };
        let is_exchanged = exchange_logs(context, replicator, archive);
        self.sent_ms = has_sent_history(context, replicator, archive)
            .then(|| self.sent_ms.unwrap_or(context.clock_ms));
        let delay_ms = i64::from(self.is_handoff_pending) * CONFIRMATION_DELAY_MS;
        let is_confirmed =
            (self.sent_ms).is_some_and(|sent_ms| context.clock_ms - sent_ms >= delay_ms);
        if is_exchanged && (is_confirmed || self.sent_ms.is_none()) {
            self.checked_archive = None;
            self.next_check_ms = context.clock_ms
                + context
                    .random
                    .random_range(CHECK_INTERVAL_MS / 2..CHECK_INTERVAL_MS * 3 / 2);
        }
        is_confirmed
    }
}
