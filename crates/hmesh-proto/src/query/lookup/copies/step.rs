//! One destination of a task, and how long it is awaited.
//!
//! Silence means "no copies" only if the destination is unreachable. A step follows its route through
//! failovers, and ends unanswered in three ways:
//!
//! - A failure detector gives the destination up: the membership, or the age of a site's report.
//! - Nothing suggests that it has a copy or is slow, and its link has been silent until the task's
//!   deadline. A side that has just been cut off must decide before any detector has noticed that.
//! - It has a backlog, and has answered nothing for 30 s (`unanswered`).

use hmesh_api::{ConnectionId, CopyQuery, Lookup, RequestId};

use super::route::Destination;
use crate::context::Context;
use crate::link::{LOOPBACK, LinkKind};
use crate::timing::SATELLITE_ROUND_TRIP_MS;
use crate::wire::Message;

/// Each hop shortens the timeout by this, so that its answer arrives in time.
const HOP_TIMEOUT_MS: i64 = 100;
/// A step is extended this long before its task's deadline, so that the requester learns of it before its own.
pub const EXTENSION_LEAD_MS: i64 = 500;
/// A link that has worked until the deadline may then fail for this long, which covers a failover.
const FAILOVER_MS: i64 = 8000;
/// A member that has not answered in this time is probed.
const SLOW_MEMBER_MS: i64 = 200;
/// The first message of a saturated peer arrives within this time of the dial.
const FIRST_MESSAGE_TIMEOUT_MS: i64 = 4500;
const MAX_CONNECTIONS: usize = 8;

pub struct Step {
    pub destination: Destination,
    /// The links on which the request has been sent, the latest first.
    pub connections: Vec<ConnectionId>,
    pub sent_ms: i64,
    /// Whether an index suggests that the destination has a copy, or a site on its route lags.
    pub is_required: bool,
    /// When a step that is not required ends, if it has outlasted its task's deadline.
    extended_until_ms: Option<i64>,
}

impl Step {
    pub fn new(destination: Destination, is_required: bool, clock_ms: i64) -> Self {
        Self {
            destination,
            connections: Vec::new(),
            sent_ms: clock_ms,
            is_required,
            extended_until_ms: None,
        }
    }

    /// Whether the step outlasts its task's deadline.
    pub fn is_awaited(&self, clock_ms: i64) -> bool {
        self.is_required || self.extended_until_ms > Some(clock_ms)
    }

    pub fn extend_timeout(&mut self, clock_ms: i64) {
        self.extended_until_ms = Some(clock_ms + FAILOVER_MS);
    }

    /// Extends the wait if overload in another site can explain silence. A saturated site's links fail
    /// and reconnect repeatedly, and a new link is silent until the peer has processed its queue.
    pub fn extend_for_overload(&mut self, context: &Context) {
        let next_hop = (self.connections.first())
            .and_then(|connection| context.links.get(*connection))
            .and_then(|link| Some((link.peer.as_ref()?.site, link.opened_ms)))
            .filter(|(site, _)| !context.is_own_site(*site));
        if let Some((_, opened_ms)) = next_hop {
            let until_ms = opened_ms + FIRST_MESSAGE_TIMEOUT_MS;
            self.extended_until_ms = self.extended_until_ms.max(Some(until_ms));
        }
        let destination_site = match self.destination {
            Destination::Holder(site) | Destination::Site(site) => Some(site),
            _ => None,
        };
        // A vessel reports a lag with every backlog and is often cut off, which would delay all alerts by node.
        self.is_required |= (destination_site.into_iter().chain(next_hop.unzip().0)).any(|site| {
            !context.is_own_site(site)
                && !context.directory.is_vessel(site)
                && context.is_site_lagging(site)
        });
    }

    /// Whether the next hop is alive. A link between sites must have delivered messages since the request
    /// for longer than it has then been silent. A link inside a site can be idle, so probes decide.
    pub fn is_link_working(&self, context: &Context) -> bool {
        self.connections.first().is_some_and(|connection| {
            context.links.get(*connection).is_some_and(|link| {
                let heard_ms = link.last_received_ms;
                let membership = &context.membership;
                match link.kind {
                    _ if *connection == LOOPBACK => true,
                    LinkKind::Site => match &link.peer {
                        Some(peer) => membership.is_reachable(peer.node),
                        None => (membership.list_reachable_members().into_iter())
                            .any(|node| membership.get_address(node) == Some(link.address)),
                    },
                    _ => context.clock_ms - heard_ms < (heard_ms - self.sent_ms).min(FAILOVER_MS),
                }
            })
        })
    }

    /// Sends the request on `connection`, unless it is under way there or on a working link to another site.
    pub fn follow_route(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        (request, query): (RequestId, &CopyQuery),
        deadline_ms: i64,
    ) {
        let Some(link) = context.links.get(connection) else {
            return;
        };
        let (kind, address) = (link.kind, link.address);
        if self.connections.first() == Some(&connection) {
            if kind == LinkKind::Site && context.clock_ms - self.sent_ms >= SLOW_MEMBER_MS {
                context.membership.check_silent_member(address);
            }
            return;
        }
        let former_link = (self.connections.first()).and_then(|id| context.links.get(*id));
        if former_link.is_some_and(|link| link.kind != LinkKind::Site)
            && self.is_link_working(context)
        {
            return;
        }
        let transit_ms = i64::from(kind == LinkKind::Satellite) * SATELLITE_ROUND_TRIP_MS;
        let remaining_ms = (deadline_ms.max(self.extended_until_ms.unwrap_or(0))
            - context.clock_ms)
            .max(query.timeout_ms.min(EXTENSION_LEAD_MS));
        let query = CopyQuery {
            scope: self.destination.get_scope(context.identity.site),
            timeout_ms: remaining_ms - HOP_TIMEOUT_MS - transit_ms,
            ..query.clone()
        };
        let message = Message::RequestLookup {
            request,
            site: context.identity.site,
            node: None,
            lookup: Box::new(Lookup::Copies(query)),
        };
        context.links.send(connection, message);
        self.connections.truncate(MAX_CONNECTIONS - 1);
        self.connections.insert(0, connection);
        self.sent_ms = context.clock_ms;
        // A new route shows that this side is not cut off, so its peer gets the time to answer.
        if self.connections.len() > 1 || deadline_ms - context.clock_ms < transit_ms {
            let until_ms = context.clock_ms + transit_ms + EXTENSION_LEAD_MS;
            self.extended_until_ms = self.extended_until_ms.max(Some(until_ms));
        }
    }
}
