//! One destination of a task, and how long it is awaited.
//!
//! A late answer proves nothing, so a step ends unanswered only if its destination is unreachable. A member
//! is unreachable if it fails its probes. Another site is unreachable if no round trip toward it succeeds:
//! the step pings every link that can lead there. Pings are datagrams, so no queue of a stream delays them.
//! `unanswered` bounds the wait for a reachable node that is stuck.

use hmesh_api::{ConnectionId, CopyQuery, Lookup, RequestId};
use hmesh_identity::SiteId;

use super::route::Destination;
use crate::context::{Context, get_received_site_status};
use crate::fleet::liveness::has_untried_server;
use crate::link::{LOOPBACK, Link, LinkKind};
use crate::timing::SATELLITE_ROUND_TRIP_MS;
use crate::wire::Message;

/// Each hop shortens the timeout by this, which ends loops.
const HOP_TIMEOUT_MS: i64 = 100;
/// A requester is told this long before its deadline that the answer is late.
pub const EXTENSION_LEAD_MS: i64 = 500;
/// The time in which a first round trip must succeed. A side that has just been cut off has 5 s to alert.
pub const PROBE_TIMEOUT_MS: i64 = 2000;
/// After a round trip, the next one may take this long, which covers a failover.
const FAILOVER_MS: i64 = 8000;
/// The pause after the failure of a link between shore sites, and the next dial.
const REDIAL_MS: i64 = 2400;
/// A next hop that has not answered in this time is probed.
const SLOW_ANSWER_MS: i64 = 200;
/// A link is pinged again this long after its last pong.
const PING_PAUSE_MS: i64 = 250;
/// A requester that awaits an answer is heard more often than this. No destination is given up sooner after a cut.
const REQUESTER_SILENCE_MS: i64 = 1400;
/// Exceeds the interval of heartbeats on a link that carries a subscription.
pub const MAX_SILENCE_MS: i64 = 2000;
const MAX_CONNECTIONS: usize = 8;

pub struct Step {
    pub destination: Destination,
    /// The links on which the request has been sent, the latest first.
    pub connections: Vec<ConnectionId>,
    pub sent_ms: i64,
    /// Whether an index suggests that the destination has a copy. It is then awaited until its report is stale.
    pub is_required: bool,
    /// Whether the destination's feed seemed to have everything, so that the step only confirms that.
    pub is_feed_current: bool,
    /// Whether the next hop has said that its answer is late.
    pub is_extended: bool,
    opened_ms: i64,
    /// When the step was opened, or last had a member as its next hop, or no link that it could probe.
    probed_since_ms: i64,
    /// The start of the last round trip toward the destination since `opened_ms`.
    confirmed_ms: Option<i64>,
}

impl Step {
    pub fn new(destination: Destination, is_required: bool, clock_ms: i64) -> Self {
        Self {
            destination,
            connections: Vec::new(),
            sent_ms: clock_ms,
            is_required,
            is_feed_current: false,
            is_extended: false,
            opened_ms: clock_ms,
            probed_since_ms: clock_ms,
            confirmed_ms: None,
        }
    }

    /// Logs the `outcome` of a step that has delayed its task.
    pub fn log_end(&self, clock_ms: i64, query: &CopyQuery, outcome: &str) {
        let age_ms = clock_ms - self.opened_ms;
        if age_ms >= PROBE_TIMEOUT_MS || outcome != "answered" {
            tracing::debug!(
                destination = ?self.destination,
                age_ms,
                link_count = self.connections.len(),
                is_required = self.is_required,
                confirmed_ms = self.confirmed_ms.map(|time_ms| time_ms - self.opened_ms),
                outcome,
                key = ?query.key.entity,
                "a step of a request for copies has ended"
            );
        }
    }

    /// Records a round trip toward the destination that began at `time_ms`.
    pub fn confirm_route(&mut self, time_ms: i64) {
        self.confirmed_ms =
            (self.confirmed_ms).max(Some(time_ms).filter(|ms| *ms >= self.opened_ms));
    }

    /// Probes the routes to the destination, and returns whether it may be reachable.
    pub fn probe_routes(&mut self, context: &mut Context, next_hop: Option<ConnectionId>) -> bool {
        let (clock_ms, hop) = (
            context.clock_ms,
            next_hop.and_then(|id| context.links.get(id)),
        );
        let age_ms = clock_ms - self.probed_since_ms;
        if let Some(link) = hop.filter(|link| link.kind == LinkKind::Site) {
            // The route leads to this member only while it answers its probes.
            if next_hop != Some(LOOPBACK) && clock_ms - self.sent_ms >= SLOW_ANSWER_MS {
                context.membership.check_silent_member(link.address);
            }
            self.probed_since_ms = clock_ms;
            return true;
        }
        // A saturated site closes its links, and pauses before it dials again. A vessel reports a lag with every
        // backlog and is often cut off, which would delay all alerts by node.
        let hop_site = next_hop.and_then(|id| Some(context.links.get_peer(id)?.site));
        self.is_required |= (self.destination.get_site().into_iter().chain(hop_site)).any(|site| {
            !context.is_own_site(site)
                && !context.directory.is_vessel(site)
                && context.is_site_lagging(site)
        });
        if next_hop.is_none()
            && (self.destination.get_site()).is_some_and(|site| have_dials_failed(context, site))
        {
            return self.is_required || self.confirmed_ms > Some(clock_ms - FAILOVER_MS);
        } else if age_ms < SLOW_ANSWER_MS {
            return true;
        }
        let mut routes = Vec::from_iter(next_hop);
        if hop.is_none_or(|link| age_ms >= SLOW_ANSWER_MS + get_transit_ms(link.kind)) {
            routes.extend(self.destination.list_direct_links(context));
        }
        // A vessel cannot be dialled. Its links outlast a cut, so one that has closed them is changing its mirror.
        let is_moving = |site| context.directory.is_vessel(site) && context.is_site_heard(site);
        if routes.is_empty() && self.destination.get_site().is_some_and(is_moving) {
            self.probed_since_ms = clock_ms;
        }
        let mut time_scale = context.links.scale_delay(1);
        for &connection in &routes {
            let Some(link) = context.links.get(connection) else {
                continue;
            };
            time_scale = time_scale.max(link.time_scale);
            let started_ms = link.round_trip_started_ms;
            started_ms.inspect(|time_ms| self.confirm_route(*time_ms));
            let due_ms = clock_ms - PING_PAUSE_MS - get_transit_ms(link.kind);
            if started_ms < Some(due_ms.max(self.opened_ms)) {
                context.links.ping_link(connection);
            }
        }
        let started_ms = self.probed_since_ms.max(context.lag.reconnected_ms);
        clock_ms < started_ms + PROBE_TIMEOUT_MS * time_scale
            || self.confirmed_ms > Some(clock_ms - FAILOVER_MS)
            || self.is_required
    }

    /// Sends the request on `connection`, unless it is under way there or on a working link to another site.
    pub fn follow_route(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        (request, query): (RequestId, &CopyQuery),
        deadline_ms: i64,
    ) {
        let Some(new_link) = context.links.get(connection) else {
            return;
        };
        let is_direct = |link: &Link| {
            (link.peer.as_ref()).is_some_and(|peer| Some(peer.site) == self.destination.get_site())
        };
        let former_link = (self.connections.first()).and_then(|id| context.links.get(*id));
        // No request is sent twice on one link, so it waits here while the link would drop it.
        if self.connections.first() == Some(&connection)
            || !context.links.has_queue_room(connection)
            || former_link.is_some_and(|link| {
                let heard_ms = link.last_received_ms;
                link.kind != LinkKind::Site
                    && (is_direct(link) || !is_direct(new_link))
                    && context.clock_ms - heard_ms < (heard_ms - self.sent_ms).min(MAX_SILENCE_MS)
            })
        {
            return;
        }
        // A relay may give the destination up, which this node can now ask itself.
        if is_direct(new_link) {
            (self.connections).retain(|id| context.links.get(*id).is_some_and(is_direct));
        }
        let remaining_ms =
            (deadline_ms - context.clock_ms).max(query.timeout_ms.min(EXTENSION_LEAD_MS));
        let query = CopyQuery {
            scope: (self.destination).get_scope(context.identity.site),
            timeout_ms: remaining_ms - HOP_TIMEOUT_MS - get_transit_ms(new_link.kind),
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
    }
}

/// Whether the requester on `connection` has gone silent since `started_ms`. Beyond a one-way cut it still gets
/// answers, and may reach the destinations that this node has given up.
pub fn is_requester_cut_off(context: &Context, connection: ConnectionId, started_ms: i64) -> bool {
    let silent_since_ms = context.clock_ms - REQUESTER_SILENCE_MS;
    let link = context
        .links
        .get(connection)
        .filter(|_| connection != LOOPBACK);
    started_ms < silent_since_ms
        && link.is_some_and(|link| match link.kind {
            LinkKind::Site => {
                (link.peer.as_ref()).is_some_and(|peer| context.membership.is_silent(peer.node))
            }
            _ => link.last_received_ms < silent_since_ms,
        })
}

/// Whether `site` is ashore and has been silent for [`REDIAL_MS`]. Its links are dialled again all the time, so
/// a step need not probe it. In a storm, each step would hold one of a rule's few candidates meanwhile.
/// Silence alone does not show that a delegate has dialled: a standby link fails long after its last message.
pub fn have_dials_failed(context: &Context, site: SiteId) -> bool {
    let heard_ms = context.lag.heard_ms.get(&site).copied();
    let reported_ms = get_received_site_status(context, site).map(|(_, time_ms)| time_ms);
    let last_ms = heard_ms
        .max(reported_ms)
        .max(Some(context.lag.reconnected_ms));
    !context.directory.is_vessel(site)
        && last_ms <= Some(context.clock_ms - REDIAL_MS)
        && (context.is_own_site(site) || !has_untried_server(context, site, heard_ms.unwrap_or(0)))
}

fn get_transit_ms(kind: LinkKind) -> i64 {
    i64::from(kind == LinkKind::Satellite) * SATELLITE_ROUND_TRIP_MS
}
