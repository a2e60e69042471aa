//! A vessel's uplink.
//!
//! The first node in role order is the gateway. It keeps links to the vessel's three mirrors and
//! subscribes on one, so each entry crosses the satellite once. The second node keeps warm links
//! to two. Heartbeats over the satellite are too rare for a quick failover, so each end's failure
//! is detected by its neighbours: the gateway's by the tree, and a mirror's by the other mirrors.

mod budget;
mod contact;
mod dial_schedule;
mod links;
mod reach;
mod search;
mod side_uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use hmesh_api::ConnectionId;
use hmesh_identity::{NodeId, SiteId};

pub use self::budget::UplinkBudget;
pub use self::contact::ShoreContact;
use self::dial_schedule::{DialSchedule, STARTING_RANK};
use self::links::SiteFailures;
use self::reach::{UplinkReach, select_best_reach};
use self::side_uploads::SideUploads;
pub use self::side_uploads::{announce_reached_sites, handle_reached_sites};
use crate::context::Context;
use crate::fleet::directory::is_vessel_node;
use crate::fleet::route_check::RouteCheck;
use crate::link::LinkKind;
use crate::routing::get_role_index;
use crate::site::replication::{EarlyUpload, Replicator};
use crate::timing::SATELLITE_ROUND_TRIP_MS;
use crate::wire::{Message, Purpose};

/// Without an uplink for this long, any shore node will do until a mirror answers.
const FALLBACK_MS: i64 = 2000;
/// A working uplink is kept this long even if a better mirror answers, because each change repeats
/// the entries that are unsigned or in flight.
const MIN_UPLINK_LIFETIME_MS: i64 = 60_000;
/// How long a gateway waits for a mirror's answer before it changes mirrors or searches. At
/// 64 kbit/s, the packets that its predecessor left in the link's queue add up to 0.9 s.
const ANSWER_TIMEOUT_MS: i64 = SATELLITE_ROUND_TRIP_MS + 900;
/// The same while the shore is heard. That allows for a lost answer, but must end: a peer beyond a
/// one-way cut sends heartbeats too.
const LATE_ANSWER_TIMEOUT_MS: i64 = 4 * SATELLITE_ROUND_TRIP_MS;
/// A mirror that receives data is heard at least this often.
const SILENCE_MARGIN_MS: i64 = 650;
/// While a vessel starts, each node that becomes ready may rank first for a moment. It dials only
/// once it has been ready this long, or all live members are ready.
const STARTING_RANK_MS: i64 = 1500;
/// From the last entry that a failed uplink has delivered until this node knows of the failure.
const UNNOTICED_LOSS_MS: i64 = 2200;
/// A demoted gateway uploads at most this long while its successor connects.
const HANDOVER_TIMEOUT_MS: i64 = 15_000;
/// A slow gateway may not notice its successor, and would then send everything a second time.
const SLOW_HANDOVER_TIMEOUT_MS: i64 = 3 * SATELLITE_ROUND_TRIP_MS;
/// A report that has crossed the tree looks up to this much newer than it is.
const TREE_TRANSIT_MS: i64 = 200;

#[derive(Default)]
pub struct Gateway {
    /// The address that last answered a route test, until the search has dialled it.
    answered_address: Option<SocketAddr>,
    uplink: Option<ConnectionId>,
    /// An uplink that has stalled. It continues where it stopped if it is heard again before
    /// another mirror has answered.
    suspended_uplink: Option<ConnectionId>,
    /// Since when another node has ranked first while this one uploads.
    demoted_ms: Option<i64>,
    /// Whether that node has reported an uplink of its own.
    has_successor: bool,
    /// When this node was last not ready.
    starting_ms: i64,
    dial_schedule: DialSchedule,
    reach: UplinkReach,
    /// Set until the mirror has answered.
    early_upload: Option<EarlyUpload>,
    side_uploads: SideUploads,
    /// When this node last had an uplink or needed none.
    outage_start_ms: i64,
    reconciled_ms: i64,
    /// A link that has been heard since this time has outlived the last failed uplink.
    failed_ms: Option<i64>,
    next_search_ms: i64,
    next_revoked_dial_ms: i64,
    search_cursor: usize,
    /// The dials of the search since the shore has answered route tests.
    search_dial_count: usize,
    /// The dials of the search that have not completed.
    search_dials: BTreeSet<ConnectionId>,
    failures: BTreeMap<SiteId, SiteFailures>,
}

/// Tells the gateways of the vessels that this node mirrored together with `mirror`, whose
/// link `connection` has failed.
pub fn report_silent_mirror(
    context: &mut Context,
    replicator: &Replicator,
    connection: ConnectionId,
    mirror: NodeId,
) {
    let gateways = context.links.find_links(|link, peer| {
        let inbound = replicator.get_inbound(&(peer.site, connection));
        link.kind == LinkKind::Satellite
            && inbound.is_some_and(|inbound| inbound.purpose == Purpose::Mirror)
    });
    for gateway in gateways {
        context.links.send(gateway, Message::MirrorSilent(mirror));
    }
}

pub fn handle_silent_mirror(context: &mut Context, mirror: NodeId) {
    if is_vessel_node(&context.identity) {
        for connection in context
            .links
            .find_links(|link, peer| link.kind == LinkKind::Satellite && peer.node == mirror)
        {
            if let Some(link) = context.links.get_mut(connection) {
                link.is_reported_silent = true;
            }
            context.close_link(connection, true);
        }
    }
}

impl Gateway {
    #[cfg(test)]
    pub fn force_uplink(&mut self, connection: ConnectionId) {
        self.uplink = Some(connection);
    }

    /// Returns the link on which this node uploads.
    pub fn get_uplink(&self) -> Option<ConnectionId> {
        self.uplink
    }

    /// Records a report that the tree's root heard the shore at `last_received_ms`. One from before
    /// the demotion is this node's own.
    pub fn record_successor(&mut self, last_received_ms: i64) {
        self.has_successor |= (self.demoted_ms)
            .is_some_and(|demoted_ms| last_received_ms > demoted_ms + TREE_TRANSIT_MS);
    }

    /// Returns how long this node has been the gateway without an uplink.
    pub fn get_outage_ms(&self) -> i64 {
        self.reconciled_ms - self.outage_start_ms
    }

    /// Whether this node uploads only until its successor does.
    pub fn is_demoted(&self) -> bool {
        self.demoted_ms.is_some()
    }

    /// Whether this node must go on uploading although its `rank` is no longer the first. A gateway
    /// that returns after a failure has no warm connection, and needs seconds to take over.
    fn is_handing_over(&mut self, context: &Context, replicator: &Replicator, rank: usize) -> bool {
        let is_uploading = self
            .get_uplink_last_received_ms(context, replicator)
            .is_some();
        // If its mirror fails meanwhile, its warm links are still the quickest way to another.
        let has_warm_link = || {
            !(context
                .links
                .find_links(|link, _| link.kind == LinkKind::Satellite))
            .is_empty()
        };
        let is_demoted =
            rank > 0 && (is_uploading || self.dial_schedule.is_gateway() && has_warm_link());
        if !is_demoted {
            (self.demoted_ms, self.has_successor) = (None, false);
            return false;
        }
        let demoted_ms = *self.demoted_ms.get_or_insert(context.clock_ms);
        let timeout_ms = match context.membership.is_slow() {
            true => SLOW_HANDOVER_TIMEOUT_MS,
            false => HANDOVER_TIMEOUT_MS,
        };
        context.clock_ms - demoted_ms < context.links.scale_delay(timeout_ms) && !self.has_successor
    }

    /// Suspends a stalled uplink or resumes a suspended one, and returns the uplink that works.
    fn review_uplink(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        is_gateway: bool,
    ) -> Option<ConnectionId> {
        let site = context.identity.site;
        let is_uploading = self
            .get_uplink_last_received_ms(context, replicator)
            .is_some();
        if let Some(replaced) = self
            .suspended_uplink
            .take_if(|_| is_uploading || !is_gateway)
        {
            context.close_link(replaced, true);
        }
        if let Some(failed) = self
            .uplink
            .take_if(|uplink| !context.links.is_active(*uplink))
        {
            tracing::info!("the uplink has failed");
            let link = context.links.get(failed);
            let silent_ms = link.map(|link| link.last_received_ms + SILENCE_MARGIN_MS);
            self.failed_ms = Some(silent_ms.unwrap_or(i64::MAX).min(self.reconciled_ms));
            if is_uploading {
                self.suspended_uplink = Some(failed);
            } else {
                replicator.end_subscription(context, (site, failed));
            }
        }
        self.suspended_uplink
            .take_if(|uplink| context.links.get(*uplink).is_none());
        if let Some(suspended) = self.suspended_uplink {
            replicator.require_subscription(context, (site, suspended), Purpose::Uplink);
            if context.links.is_active(suspended) {
                let resumed = self.suspended_uplink.take();
                if let Some(unanswered) = std::mem::replace(&mut self.uplink, resumed) {
                    replicator.end_subscription(context, (site, unanswered));
                }
            }
        }
        self.uplink
    }

    /// Returns this node's rank for the uplink: 0 while it must upload.
    fn update_gateway_rank(&mut self, context: &Context, replicator: &Replicator) -> usize {
        if !context.membership.is_ready() {
            self.starting_ms = context.clock_ms;
        }
        let view = &context.membership.view;
        let is_rank_stable = view.ready_count == view.order.len()
            || context.clock_ms - self.starting_ms > STARTING_RANK_MS;
        let rank = if context.membership.is_ready() && is_rank_stable && !context.is_excluded() {
            get_role_index(context)
        } else {
            STARTING_RANK
        };
        if self.is_handing_over(context, replicator, rank) {
            0
        } else {
            rank
        }
    }

    /// Whether `connection` was dialled during this outage. Unlike a heartbeat, its handshake proves
    /// that the peer hears this node.
    fn is_dialled_since_outage(&self, context: &Context, connection: ConnectionId) -> bool {
        (context.links.get(connection)).is_some_and(|link| link.opened_ms >= self.outage_start_ms)
    }

    /// Whether the subscription on the uplink `connection` is too young to be replaced.
    fn is_uplink_recent(
        &self,
        context: &Context,
        replicator: &Replicator,
        connection: ConnectionId,
    ) -> bool {
        let inbound = replicator.get_inbound(&(context.identity.site, connection));
        inbound
            .zip(context.links.get(connection))
            .is_some_and(|(inbound, link)| {
                let min_lifetime_ms = match self.get_uplink_last_received_ms(context, replicator) {
                    Some(_) if link.is_peer_exhausted => 0,
                    Some(_) => MIN_UPLINK_LIFETIME_MS,
                    None if link.last_received_ms > inbound.started_ms => {
                        context.links.scale_delay(LATE_ANSWER_TIMEOUT_MS)
                    }
                    None => context.links.scale_delay(ANSWER_TIMEOUT_MS),
                };
                context.clock_ms - inbound.started_ms < min_lifetime_ms
            })
    }

    /// Returns the best link for the uplink, and whether it has been heard since the last failure. `current`
    /// is the present one.
    fn select_uplink(
        &self,
        context: &Context,
        replicator: &Replicator,
        (current, is_reach_sufficient): (Option<ConnectionId>, bool),
        all_mirrors: &[ConnectionId],
        shore_links: &[ConnectionId],
    ) -> Option<(ConnectionId, bool)> {
        let outage_ms = context.clock_ms - self.outage_start_ms;
        let get_last_received_ms = |connection: &ConnectionId| {
            context
                .links
                .get(*connection)
                .map(|link| link.last_received_ms)
        };
        let may_fall_back =
            outage_ms > context.links.scale_delay(FALLBACK_MS) || self.failed_ms.is_some();
        let needs_handshake = outage_ms > context.links.scale_delay(LATE_ANSWER_TIMEOUT_MS)
            && self
                .get_uplink_last_received_ms(context, replicator)
                .is_none()
            && current.is_some_and(|current| !self.is_dialled_since_outage(context, current));
        let mirrors = select_best_reach(context, all_mirrors);
        let choices = [
            (shore_links.iter().copied()).find(|connection| {
                needs_handshake && self.is_dialled_since_outage(context, *connection)
            }),
            current.filter(|connection| {
                is_reach_sufficient
                    && (all_mirrors.contains(connection)
                        || self.is_uplink_recent(context, replicator, *connection))
            }),
            mirrors
                .iter()
                .copied()
                .rev()
                .max_by_key(get_last_received_ms),
            current,
            (shore_links.iter().copied().max_by_key(get_last_received_ms))
                .filter(|_| may_fall_back),
        ];
        let mut choices = choices.into_iter().flatten();
        // What broke the uplink may have broken the warm links too, so a link that has been heard
        // since comes first, even if its peer is no mirror.
        let responsive =
            (choices.clone()).find(|connection| get_last_received_ms(connection) >= self.failed_ms);
        Some((responsive.or(choices.next())?, responsive.is_some()))
    }

    fn start_early_upload(
        &self,
        context: &mut Context,
        connection: ConnectionId,
        mirrors: &[ConnectionId],
    ) -> Option<EarlyUpload> {
        // A slow link cannot afford the repetition, and a working uplink has lost nothing.
        if context.links.time_scale.get_factor() > 1
            || self.failed_ms.is_none() && self.dial_schedule.has_working_predecessor
        {
            return None;
        }
        let is_peer_empty =
            !mirrors.contains(&connection) || self.is_dialled_since_outage(context, connection);
        let since_ms = self.outage_start_ms - UNNOTICED_LOSS_MS;
        Some(EarlyUpload::start(
            context,
            connection,
            is_peer_empty,
            since_ms,
        ))
    }

    pub fn reconcile_gateway(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        route_check: &mut RouteCheck,
    ) {
        self.answered_address = route_check
            .take_answered_address()
            .or(self.answered_address);
        let rank = self.update_gateway_rank(context, replicator);
        let (mirrors, shore_links) = self.require_mirror_links(context, replicator, rank);
        self.dial_while_revoked(context);
        let current = self.review_uplink(context, replicator, rank == 0);
        self.reconciled_ms = context.clock_ms;
        let is_reach_sufficient =
            current.is_some_and(|current| self.reach.review_uplink(context, current, &mirrors));
        let reviewed = (current, is_reach_sufficient);
        let (uplink, is_responsive) =
            (self.select_uplink(context, replicator, reviewed, &mirrors, &shore_links))
                .filter(|_| rank == 0)
                .unzip();
        // An answered subscription runs until its lease ends, by when its successor is answered.
        let may_overlap = uplink.is_some()
            && self
                .get_uplink_last_received_ms(context, replicator)
                .is_some();
        if let Some(replaced) = current.filter(|_| current != uplink && !may_overlap) {
            replicator.end_subscription(context, (context.identity.site, replaced));
        }
        if current != uplink {
            let mirror = uplink.and_then(|uplink| context.links.get_peer(uplink));
            tracing::info!(
                mirror = mirror.map(|mirror| &mirror.name),
                "the uplink changes"
            );
        }
        self.uplink = uplink;
        if let Some(connection) = uplink {
            replicator.require_subscription(
                context,
                (context.identity.site, connection),
                Purpose::Uplink,
            );
            if current != uplink {
                self.early_upload = (!may_overlap && !replicator.is_evidence_paused())
                    .then(|| self.start_early_upload(context, connection, &mirrors))
                    .flatten();
            }
            if self
                .get_uplink_last_received_ms(context, replicator)
                .is_some()
            {
                self.early_upload = None;
            } else if let Some(upload) = &mut self.early_upload
                // During a cut, each silent link would queue a copy for the heal.
                && is_responsive == Some(true)
            {
                upload.send_changes(context, replicator, connection);
            }
            self.require_monitor_link(context, connection);
        }
        let working_uplink = uplink.filter(|_| {
            self.get_uplink_last_received_ms(context, replicator)
                .is_some()
        });
        self.reconcile_side_uploads(context, replicator, working_uplink);
        if working_uplink.is_some() {
            replicator.reconcile_refill(context);
        }
        let is_satisfied = rank != 0 || working_uplink.is_some();
        self.reconcile_search(
            context,
            is_satisfied,
            uplink.filter(|_| is_responsive == Some(true)),
            &shore_links,
        );
    }

    /// Returns when a gateway last heard the mirror that it uploads to.
    pub fn get_uplink_last_received_ms(
        &self,
        context: &Context,
        replicator: &Replicator,
    ) -> Option<i64> {
        let connection = self.uplink?;
        replicator.get_outbound(&(context.identity.site, connection))?;
        Some(context.links.get(connection)?.last_received_ms)
    }
}
