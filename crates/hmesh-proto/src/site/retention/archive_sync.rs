//! Direct subscriptions to archives, for the evidence that the tree does not carry.
//!
//! Nodes with a floor relay nothing older. So a node whose history is incomplete takes the rest from
//! every live archive, and an origin checks that one has its old entries. A node that may hold the
//! only copy of its peers' old entries hands them to an archive before it raises its floor.

use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::context::Context;
use crate::log::Coverage;
use crate::routing::partition_other_archives;
use crate::site::replication::{Outbound, Replicator};
use crate::site::tree::require_member_link;
use crate::wire::{Message, Priority, Purpose, SiteMessage};

const HANDOFF_STATE_NAME: &str = "history-handoff";
/// The mean interval between checks without a cause. Each costs an exchange of coverage.
const CHECK_INTERVAL_MS: i64 = 600_000;
/// Spreads the checks of all nodes after the archives have returned.
const MAX_CHECK_DELAY_MS: i64 = 5000;
const REQUEST_INTERVAL_MS: i64 = 1000;
/// After this time, an archive that has been sent everything and still lacks entries is given up.
const HANDOFF_TIMEOUT_MS: i64 = 30_000;
/// An archive syncs what it holds within this time.
const CONFIRMATION_DELAY_MS: i64 = 3000;

/// A subscription with one archive, until that has what this node held at its start.
struct Check {
    archive: NodeId,
    started_ms: i64,
    /// In a handoff, the evidence that the archive has not confirmed yet.
    unconfirmed: Option<Coverage>,
    next_request_ms: i64,
    /// When `unconfirmed` became empty.
    confirmed_ms: Option<i64>,
}

#[derive(Default)]
pub struct ArchiveSync {
    /// The archives that have supplied everything above the current floor.
    finished: BTreeSet<NodeId>,
    check: Option<Check>,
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

impl Check {
    fn start(context: &mut Context, archive: NodeId, is_handoff: bool) -> Self {
        let unconfirmed = is_handoff.then(|| {
            let mut evidence =
                (context.logs).select_signed(context.identity.site, |log| log.stream.is_evidence());
            context.logs.subtract_expired(&mut evidence);
            evidence
        });
        Check {
            archive,
            started_ms: context.clock_ms,
            unconfirmed,
            next_request_ms: 0,
            confirmed_ms: None,
        }
    }

    /// Asks the archive what it holds of a handoff. Returns whether it has had time to sync all of it.
    fn confirm_handoff(&mut self, context: &mut Context) -> bool {
        let Some(unconfirmed) = &self.unconfirmed else {
            return false;
        };
        if unconfirmed.is_empty() {
            let confirmed_ms = *self.confirmed_ms.get_or_insert(context.clock_ms);
            return context.clock_ms - confirmed_ms >= CONFIRMATION_DELAY_MS;
        }
        if context.clock_ms >= self.next_request_ms
            && let Some(connection) = require_member_link(context, self.archive)
        {
            self.next_request_ms = context.clock_ms + REQUEST_INTERVAL_MS;
            let request = SiteMessage::RequestHeld(unconfirmed.clone());
            context.links.send(connection, Message::Site(request));
        }
        false
    }
}

/// Keeps a subscription with `archive`. Returns whether both directions have caught up.
pub(super) fn exchange_logs(
    context: &mut Context,
    replicator: &mut Replicator,
    archive: NodeId,
) -> bool {
    let site = context.identity.site;
    // A second subscription with a child would bring its backlog twice.
    let child = (replicator.find_inbound(site, Purpose::Tree).into_iter()).find(|connection| {
        context.config.has_leaves
            && !crate::link::is_dialled(*connection)
            && (context.links.get_peer(*connection)).is_some_and(|peer| peer.node == archive)
    });
    let Some(connection) = child.or_else(|| require_member_link(context, archive)) else {
        return false;
    };
    let key = (site, connection);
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

    pub fn handle_held(&mut self, node: NodeId, held: &Coverage) {
        let check = self.check.as_mut().filter(|check| check.archive == node);
        if let Some(unconfirmed) = check.and_then(|check| check.unconfirmed.as_mut()) {
            unconfirmed.subtract(held);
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
        self.check
            .take_if(|check| !archives.contains(&check.archive));
        if archives.is_empty() {
            self.next_check_ms = i64::MAX;
            self.schedule_check(context);
            return false;
        }
        if context.clock_ms < self.next_check_ms {
            return false;
        }
        let check = self.check.get_or_insert_with(|| {
            let archive = *archives
                .choose(&mut context.random)
                .expect("there is an archive");
            Check::start(context, archive, self.is_handoff_pending)
        });
        let is_exchanged = exchange_logs(context, replicator, check.archive);
        let is_confirmed = check.confirm_handoff(context);
        let is_awaiting = check.unconfirmed.is_some()
            && (check.confirmed_ms.is_some()
                || context.clock_ms - check.started_ms < HANDOFF_TIMEOUT_MS);
        if is_confirmed || is_exchanged && !is_awaiting {
            self.check = None;
            self.next_check_ms = context.clock_ms
                + context
                    .random
                    .random_range(CHECK_INTERVAL_MS / 2..CHECK_INTERVAL_MS * 3 / 2);
        }
        is_confirmed
    }
}
