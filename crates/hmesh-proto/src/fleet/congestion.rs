//! A shore site whose link delays live data hosts no ring partitions and no mirrors (journal/design/slow-roles.md).
//!
//! The site's first delegates time echoes on the live streams of their links. A site has the slow link
//! if it is not busy, and is slow toward most of the others while those are prompt toward each other. Any other
//! delay would move with the duties. Such a site says so, and still serves its own evidence.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::ConnectionId;
use hmesh_identity::{Role, SiteId};

use crate::context::Context;
use crate::fleet::directory::{is_shore_node, is_vessel_node};
use crate::link::{LinkKind, is_dialled};
use crate::placement::{REPLICA_COUNT, compute_rank_key};
use crate::routing::{get_role_index, is_delegate};
use crate::site::membership::Hold;
use crate::wire::{CongestionMessage, Message};

const ECHO_INTERVAL_MS: i64 = 500;
/// An alert that passes such a site makes up to two round trips there.
const SLOW_ROUND_TRIP_MS: i64 = 600;
/// A lost packet delays one echo. An open echo counts once for each slow round trip that it has lasted.
const SLOW_ECHO_COUNT: i64 = 2;
/// A link has spare capacity while its echoes take at most this much longer than its handshake.
const MAX_QUEUE_DELAY_MS: i64 = 200;
/// A full link's queue comes and goes, so the link must have had spare capacity for this long.
const SPARE_CAPACITY_MS: i64 = 5000;
/// A few congested sites are no majority of this many.
const MAX_MEASURED_SITES: usize = 7;
/// Without its duties the link looks healthy, so only time ends the state. Each return moves partitions.
const MIN_HOLD_MS: i64 = 600_000;
const MAX_HOLD_MS: i64 = 128 * MIN_HOLD_MS;
const MAX_REPORTED_SITES: usize = 1024;

#[derive(Default)]
struct EchoState {
    sent_ms: i64,
    is_open: bool,
    /// The latest answers that were all slow.
    slow_count: i64,
    /// The peer's site, unless it is a console.
    site: Option<SiteId>,
    delay: Option<Delay>,
    /// The latest time at which an echo had waited longer than [`MAX_QUEUE_DELAY_MS`] allows, or else the
    /// start of the measurement.
    queued_ms: i64,
}

impl EchoState {
    /// Checks the time that the last echo has taken so far.
    fn record_queue_delay(&mut self, context: &Context, connection: ConnectionId) {
        let handshake_ms = (context.links.get(connection)).map_or(0, |link| link.handshake_ms);
        let limit_ms = (handshake_ms + MAX_QUEUE_DELAY_MS).min(SLOW_ROUND_TRIP_MS);
        if context.clock_ms - self.sent_ms > limit_ms + context.links.slack_ms {
            self.queued_ms = context.clock_ms;
        }
    }
}

/// A period in which the echoes of one link are late.
struct Delay {
    start_ms: i64,
    /// When to ask for the peer's state again.
    request_due_ms: i64,
    is_peer_prompt: bool,
}

impl Delay {
    fn new(start_ms: i64) -> Self {
        Delay {
            start_ms,
            request_due_ms: start_ms,
            is_peer_prompt: false,
        }
    }

    fn request_link_state(&mut self, context: &mut Context, connection: ConnectionId) {
        if context.clock_ms >= self.request_due_ms {
            self.request_due_ms = context.clock_ms + ECHO_INTERVAL_MS;
            let request = Message::Congestion(CongestionMessage::RequestLinkState);
            context.links.send(connection, request);
        }
    }

    fn is_caused_by_own_link(&self, context: &Context) -> bool {
        let own_use = (context.membership.processor).measure_use(context.clock_ms - self.start_ms);
        self.is_peer_prompt && !own_use.is_busy()
    }
}

#[derive(Default)]
pub struct Congestion {
    echoes: BTreeMap<ConnectionId, EchoState>,
    hold: Hold,
    /// The congested sites that each link's peer has reported, and those that it has been told.
    received: BTreeMap<ConnectionId, Vec<SiteId>>,
    sent: BTreeMap<ConnectionId, Vec<SiteId>>,
}

/// An overloaded host answers late on any link.
fn get_slow_round_trip_ms(context: &Context) -> i64 {
    SLOW_ROUND_TRIP_MS + context.links.slack_ms
}

fn select_measured_sites(context: &Context) -> Vec<SiteId> {
    if !is_delegate(context) || get_role_index(context) >= REPLICA_COUNT {
        return Vec::new();
    }
    let mut sites = context.directory.hosting_sites.clone();
    sites.retain(|site| *site != context.identity.site);
    sites.sort_by_key(|site| compute_rank_key(context.identity.node.0, site.0.into()));
    sites.truncate(MAX_MEASURED_SITES);
    sites
}

/// Returns the links to measure, each with the site of its peer. A console stands in for a second site.
fn select_measured_links(context: &Context) -> Vec<(ConnectionId, Option<SiteId>)> {
    let sites = select_measured_sites(context);
    if sites.is_empty() {
        return Vec::new();
    }
    let links = (context.links).find_links(|link, _| link.kind == LinkKind::Shore);
    let select_link = |connection: ConnectionId| {
        let peer = context.links.get_peer(connection)?;
        match peer.role {
            Role::Console => (sites.len() == 1).then_some((connection, None)),
            _ => (is_dialled(connection) && sites.contains(&peer.site))
                .then_some((connection, Some(peer.site))),
        }
    };
    links.into_iter().filter_map(select_link).collect()
}

/// Removes the `congested` sites from the sorted `sites`, and returns them in order. It removes at most half
/// of `sites`, so that the others' duties at most double when a common cause congests nearly all.
fn remove_congested_sites(sites: &mut Vec<SiteId>, congested: &BTreeSet<SiteId>) -> Vec<SiteId> {
    let max_count = sites.len() / 2;
    (sites.extract_if(.., |site| congested.contains(site)))
        .take(max_count)
        .collect()
}

impl Congestion {
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: CongestionMessage,
    ) {
        match message {
            CongestionMessage::RequestEcho => {
                let echo = CongestionMessage::Echo {
                    slack_ms: context.links.slack_ms as u16,
                };
                context.links.send(connection, Message::Congestion(echo));
            }
            CongestionMessage::Echo { slack_ms } => {
                if let Some(state) = self.echoes.get_mut(&connection)
                    && std::mem::take(&mut state.is_open)
                {
                    let limit_ms = get_slow_round_trip_ms(context) + i64::from(slack_ms);
                    let is_slow = context.clock_ms - state.sent_ms > limit_ms;
                    state.record_queue_delay(context, connection);
                    state.slow_count = i64::from(is_slow) * (state.slow_count + 1);
                }
            }
            CongestionMessage::RequestLinkState => {
                let asker = context.links.get_peer(connection).map(|peer| peer.site);
                let is_prompt = self.is_prompt(context, asker);
                let reply = CongestionMessage::LinkState { is_prompt };
                context.links.send(connection, Message::Congestion(reply));
            }
            CongestionMessage::LinkState { is_prompt } => {
                let state = self.echoes.get_mut(&connection);
                if let Some(delay) = state.and_then(|state| state.delay.as_mut()) {
                    delay.is_peer_prompt = is_prompt;
                }
            }
            CongestionMessage::Sites(mut sites) => {
                let peer = (context.links.get_peer(connection)).filter(|peer| is_shore_node(peer));
                // Ashore, a site speaks only for itself. A vessel has links to few sites.
                sites.retain(|site| {
                    peer.is_some_and(|peer| peer.site == *site || is_vessel_node(&context.identity))
                });
                sites.truncate(MAX_REPORTED_SITES);
                self.received.insert(connection, sites);
                context.request_reconciliation();
            }
        }
    }

    /// Whether this process is in a state to take over the duties of `asker`.
    fn is_prompt(&self, context: &Context, asker: Option<SiteId>) -> bool {
        // A failed link has no spare capacity either.
        let sites = select_measured_sites(context).into_iter();
        let mut have_capacity = BTreeMap::from_iter(sites.map(|site| (Some(site), false)));
        for state in self.echoes.values() {
            *have_capacity.entry(state.site).or_default() |=
                context.clock_ms - state.queued_ms >= SPARE_CAPACITY_MS;
        }
        have_capacity.remove(&asker);
        let spare_count = have_capacity
            .values()
            .filter(|has_capacity| **has_capacity)
            .count();
        let recent_use =
            (context.membership.processor).measure_use(SLOW_ECHO_COUNT * SLOW_ROUND_TRIP_MS);
        2 * spare_count >= have_capacity.len()
            && !recent_use.is_busy()
            && !context.membership.view.is_congested
    }

    /// Sends the due requests. Returns whether this site's own link delays the echoes of most of the measured
    /// sites, and of at least two.
    fn measure_links(&mut self, context: &mut Context) -> bool {
        let (clock_ms, limit_ms) = (context.clock_ms, get_slow_round_trip_ms(context));
        let mut former = std::mem::take(&mut self.echoes);
        let mut are_sites_slow = BTreeMap::<_, bool>::new();
        for (connection, site) in select_measured_links(context) {
            let mut state = former.remove(&connection).unwrap_or(EchoState {
                site,
                queued_ms: clock_ms,
                ..EchoState::default()
            });
            if state.is_open {
                state.record_queue_delay(context, connection);
            }
            // A link that delivers nothing else has failed, which is no congestion.
            let overdue_count = (context.links.get(connection))
                .filter(|_| state.is_open)
                .map_or(0, |link| (link.last_received_ms - state.sent_ms) / limit_ms);
            let late_count = state.slow_count + overdue_count;
            let is_slow = are_sites_slow.entry(site).or_default();
            if late_count > 0 {
                let delay = state.delay.get_or_insert(Delay::new(state.sent_ms));
                delay.request_link_state(context, connection);
                *is_slow |= late_count >= SLOW_ECHO_COUNT && delay.is_caused_by_own_link(context);
            } else {
                state.delay = None;
            }
            if !state.is_open && clock_ms - state.sent_ms >= ECHO_INTERVAL_MS {
                (state.sent_ms, state.is_open) = (clock_ms, true);
                let request = Message::Congestion(CongestionMessage::RequestEcho);
                context.links.send(connection, request);
            }
            self.echoes.insert(connection, state);
        }
        let slow_count = are_sites_slow.values().filter(|is_slow| **is_slow).count();
        slow_count >= 2 && 2 * slow_count > are_sites_slow.len()
    }

    /// Updates this site's state and `hosting_sites`, and tells the peers in other sites of a change.
    pub fn reconcile_congestion(&mut self, context: &mut Context) {
        if self.measure_links(context) {
            if !self.hold.is_active(context.clock_ms) {
                tracing::warn!(
                    "the link to other sites is congested, so this site leaves its mirrors and ring partitions to them"
                );
            }
            (self.hold).renew(context.clock_ms, MIN_HOLD_MS, MAX_HOLD_MS);
        }
        (context.membership).announce_congestion(self.hold.is_active(context.clock_ms));
        for reports in [&mut self.received, &mut self.sent] {
            reports.retain(|connection, _| context.links.get(*connection).is_some());
        }
        let own_site = (context.membership.view.is_congested).then_some(context.identity.site);
        let congested =
            BTreeSet::from_iter(self.received.values().flatten().copied().chain(own_site));
        let directory = &mut context.directory;
        directory.hosting_sites = match is_vessel_node(&context.identity) {
            true => directory.list_shore_sites(),
            false => directory.live_shore_sites.clone(),
        };
        directory.avoided_sites = remove_congested_sites(&mut directory.hosting_sites, &congested);
        if is_shore_node(&context.identity) {
            self.send_reports(context, own_site);
        }
    }

    fn send_reports(&mut self, context: &mut Context, own_site: Option<SiteId>) {
        if own_site.is_none() && context.directory.avoided_sites.is_empty() && self.sent.is_empty()
        {
            return;
        }
        for connection in context
            .links
            .find_links(|link, _| link.kind != LinkKind::Site)
        {
            let sites = match context.links.get(connection).map(|link| link.kind) {
                Some(LinkKind::Satellite) => context.directory.avoided_sites.clone(),
                _ => Vec::from_iter(own_site),
            };
            if self.sent.remove(&connection).unwrap_or_default() != sites {
                let report = CongestionMessage::Sites(sites.clone());
                context.links.send(connection, Message::Congestion(report));
            }
            (self.sent).extend((!sites.is_empty()).then_some((connection, sites)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congestion_removes_at_most_half_of_the_hosting_sites() {
        for (site_count, congested_count, expected_count) in [
            (1, 1, 1),
            (2, 1, 1),
            (76, 3, 73),
            (76, 75, 38),
            (76, 76, 38),
        ] {
            let mut sites = Vec::from_iter((0..site_count).map(SiteId));
            let congested = BTreeSet::from_iter((0..congested_count).map(SiteId));
            let avoided = remove_congested_sites(&mut sites, &congested);
            assert_eq!(sites.len(), expected_count);
            assert_eq!(avoided.len(), site_count as usize - expected_count);
            assert!(avoided.iter().all(|site| congested.contains(site)));
        }
    }
}
