//! Whether this node has a route to other sites.
//!
//! A node that has not heard another site lately sends small tests. While those get no answer, it
//! also asks members to test. If theirs succeed and its own still fail, it has no route and demotes
//! itself. If all fail, the site's link is down, and the roles stay.

use std::net::SocketAddr;

use hmesh_identity::NodeId;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::context::{Context, get_uplink_site_status, is_site_status_fresh};
use crate::fleet::directory::{Site, is_shore_node, is_vessel_node};
use crate::routing::{get_role_index, is_delegate};
use crate::site::membership::probe::{Probe, ProbeKind};

/// How long a contact proves the route of a gateway or delegate, and of any other node.
const PROOF_LIFETIMES_MS: (i64, i64) = (3000, 300_000);
/// The interval between the tests of the same two after [`FAST_PERIOD_MS`].
const SLOW_INTERVALS_MS: (i64, i64) = (1000, 60_000);
const FAST_INTERVAL_MS: i64 = 300;
const FAST_PERIOD_MS: i64 = 6000;
/// While the link is slow, a node that uses it measures it this often.
const MEASUREMENT_INTERVAL_MS: i64 = 5000;
const MAX_ROUND_TRIP_MS: i64 = 15_000;
const MAX_REQUESTERS: usize = 16;
/// A member's request is answered only by a test that succeeds within this time.
const REQUEST_LIFETIME_MS: i64 = 3000;

/// A member's report that its test succeeded while those of this node failed.
struct PeerRoute {
    member: NodeId,
    address: SocketAddr,
    first_report_ms: i64,
}

#[derive(Default)]
pub struct RouteCheck {
    /// The nonce of a test is this plus its time.
    secret: Option<u64>,
    contact_ms: Option<i64>,
    /// The address that last answered a test, until the gateway takes it.
    answered: Option<SocketAddr>,
    /// The time of the first test since the last contact.
    failing_since_ms: Option<i64>,
    tested_ms: i64,
    fast_until_ms: i64,
    /// Until then, this node tests its route as often as one with a role.
    polled_until_ms: i64,
    unrouted_count: usize,
    peer_route: Option<PeerRoute>,
    requesters: Vec<(NodeId, i64)>,
    is_unrouted: bool,
}

/// Returns the time within which a test is normally answered.
fn get_answer_timeout_ms(context: &Context) -> i64 {
    context.links.slack_ms
        + if is_vessel_node(&context.identity) {
            context.links.scale_delay(900)
        } else {
            500
        }
}

/// Returns a random address of another shore site, usually that of a server or a seed.
fn choose_target(context: &mut Context) -> Option<SocketAddr> {
    let mut sites = context.directory.list_shore_sites();
    sites.retain(|site| !context.is_own_site(*site));
    let sites = sites.iter().map(|site| &context.directory.sites[site]);
    if context.random.random_ratio(1, 4) {
        sites
            .flat_map(|site| site.contacts.iter().copied())
            .choose(&mut context.random)
    } else {
        sites
            .flat_map(Site::iter_likely_addresses)
            .choose(&mut context.random)
    }
}

impl RouteCheck {
    /// Whether members reach other sites and this node does not.
    pub fn is_unrouted(&self) -> bool {
        self.is_unrouted
    }

    /// Whether this node or a member has just heard another site, or there is none to hear. The next
    /// reconciliation tests that if needed.
    pub fn poll_contact(&mut self, context: &Context) -> bool {
        self.polled_until_ms = context.clock_ms + FAST_PERIOD_MS;
        let lifetime_ms = context.links.scale_delay(PROOF_LIFETIMES_MS.0);
        self.is_unrouted
            || (self.contact_ms).is_some_and(|time_ms| context.clock_ms - time_ms < lifetime_ms)
            || (context.directory.list_shore_sites().iter()).all(|site| context.is_own_site(*site))
    }

    /// Removes the address that last answered a test.
    pub fn take_answered_address(&mut self) -> Option<SocketAddr> {
        self.answered.take()
    }

    fn record_contact(&mut self, time_ms: i64) {
        if self.contact_ms < Some(time_ms) {
            self.contact_ms = Some(time_ms);
            (self.failing_since_ms, self.peer_route, self.is_unrouted) = (None, None, false);
        }
    }

    fn send_test(&mut self, context: &mut Context, address: SocketAddr) {
        let secret = *self.secret.get_or_insert_with(|| context.random.random());
        let nonce = secret.wrapping_add_signed(context.clock_ms);
        let probe =
            Probe::encode_unauthenticated(context.identity.node, ProbeKind::RouteTest { nonce });
        context.links.record_outbound(address);
        context.links.send_wan_probe(address, probe);
    }

    /// Follows each unanswered dial with a test, which shows whether small packets pass.
    pub fn test_failed_addresses(&mut self, context: &mut Context) {
        let addresses: Vec<SocketAddr> = (context.links.dial_failures.iter_mut())
            .filter_map(|(address, failure)| {
                std::mem::take(&mut failure.needs_test).then_some(*address)
            })
            .collect();
        for address in addresses {
            self.send_test(context, address);
        }
    }

    /// Sends the test that is due, if any.
    pub fn reconcile_route(&mut self, context: &mut Context) {
        let clock_ms = context.clock_ms;
        if let Some(received_ms) = context.links.wan_received_ms {
            self.record_contact(received_ms);
        }
        // The shore may refuse a revoked gateway, and then only the standby can learn of that.
        let lacks_uplink = is_vessel_node(&context.identity)
            && get_uplink_site_status(context)
                .is_none_or(|(_, time_ms)| !is_site_status_fresh(context, time_ms));
        let has_role = clock_ms < self.polled_until_ms
            || is_delegate(context)
            || get_role_index(context) <= usize::from(lacks_uplink);
        let select_ms = |(role_ms, other_ms)| if has_role { role_ms } else { other_ms };
        // Each demotion makes it likelier that the next member asked has a route.
        let unrouted_count = context.membership.view.unrouted.len();
        if std::mem::replace(&mut self.unrouted_count, unrouted_count) < unrouted_count {
            self.fast_until_ms = clock_ms + FAST_PERIOD_MS;
            // The successors of a gateway may share its fault. They test together, not one after another.
            if is_vessel_node(&context.identity) {
                self.polled_until_ms = self.fast_until_ms;
            }
        }
        let interval_ms = if clock_ms < self.fast_until_ms && !self.is_unrouted {
            context.links.scale_delay(FAST_INTERVAL_MS)
        } else {
            select_ms(SLOW_INTERVALS_MS)
        };
        if context.links.time_scale.get_factor() > 1
            && get_role_index(context) <= 1
            && clock_ms - self.tested_ms >= MEASUREMENT_INTERVAL_MS
            && let Some(target) = choose_target(context)
        {
            self.tested_ms = clock_ms;
            self.send_test(context, target);
        }
        if self.contact_ms.is_some_and(|contact_ms| {
            clock_ms - contact_ms < context.links.scale_delay(select_ms(PROOF_LIFETIMES_MS))
        }) || self.failing_since_ms.is_some() && clock_ms - self.tested_ms < interval_ms
        {
            return;
        }
        let Some(target) = choose_target(context) else {
            return;
        };
        self.tested_ms = clock_ms;
        self.send_test(context, target);
        let failing_since_ms = *self.failing_since_ms.get_or_insert_with(|| {
            self.fast_until_ms = clock_ms + FAST_PERIOD_MS;
            clock_ms
        });
        self.peer_route.take_if(|_| clock_ms >= self.fast_until_ms);
        if self.is_unrouted || clock_ms - failing_since_ms < get_answer_timeout_ms(context) {
            return;
        }
        let member = if let Some(PeerRoute {
            member, address, ..
        }) = self.peer_route
        {
            self.send_test(context, address);
            Some(member)
        } else {
            let view = &context.membership.view;
            let mut members = view.order.clone();
            members.retain(|node| *node != context.identity.node && !view.unrouted.contains(node));
            members.choose(&mut context.random).copied()
        };
        if let Some(member) = member {
            context
                .membership
                .send_to_member(member, ProbeKind::RequestRoute);
        }
    }

    /// Handles a probe that `Membership::handle_probe` has returned.
    pub fn handle_probe(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        sender: NodeId,
        kind: ProbeKind,
    ) {
        let clock_ms = context.clock_ms;
        match kind {
            ProbeKind::RouteTest { nonce } if is_shore_node(&context.identity) => {
                let probe = Probe::encode_unauthenticated(
                    context.identity.node,
                    ProbeKind::RouteAck { nonce },
                );
                context.links.send_wan_probe(source, probe);
            }
            ProbeKind::RouteAck { nonce } => {
                let Some(round_trip_ms) = (self.secret)
                    .map(|secret| secret.wrapping_add_signed(clock_ms).wrapping_sub(nonce) as i64)
                    .filter(|round_trip_ms| (0..MAX_ROUND_TRIP_MS).contains(round_trip_ms))
                else {
                    return;
                };
                if is_vessel_node(&context.identity) {
                    context.links.time_scale.record_round_trip(round_trip_ms);
                }
                self.record_contact(clock_ms);
                self.answered = Some(source);
                if let Some(failure) = context.links.dial_failures.get_mut(&source) {
                    failure.answered_test_count +=
                        u32::from(std::mem::take(&mut failure.awaits_answer));
                }
                context.links.wan_received_ms = Some(clock_ms);
                for (requester, requested_ms) in self.requesters.drain(..) {
                    if clock_ms - requested_ms < REQUEST_LIFETIME_MS {
                        context
                            .membership
                            .send_to_member(requester, ProbeKind::RouteFound(source));
                    }
                }
            }
            ProbeKind::RequestRoute => {
                if let Some(target) = choose_target(context) {
                    self.requesters.truncate(MAX_REQUESTERS - 1);
                    self.requesters.insert(0, (sender, clock_ms));
                    self.send_test(context, target);
                }
            }
            // Two reports enclose the failed tests, so that a heal or a cut demotes nobody.
            ProbeKind::RouteFound(address)
                if self.failing_since_ms.is_some()
                    && context.directory.find_site_at(address).is_some() =>
            {
                self.fast_until_ms = clock_ms + FAST_PERIOD_MS;
                let route = self.peer_route.get_or_insert(PeerRoute {
                    member: sender,
                    address,
                    first_report_ms: clock_ms,
                });
                self.is_unrouted |=
                    clock_ms - route.first_report_ms >= 3 * get_answer_timeout_ms(context);
            }
            _ => {}
        }
    }
}
