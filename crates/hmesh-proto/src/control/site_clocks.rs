//! A lower bound of the true time that holds while one site of the fleet has had a right clock.
//!
//! For each site, a process keeps a time that a clock of that site has reached. It advances with the
//! running time, so an absent site keeps its bound. Peers merge the bounds by maximum, and each process
//! caps them at its own clock. The scope of a rule change starts no later than the lowest one.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::ConnectionId;
use hmesh_identity::{Identity, Role, SiteId};

use crate::context::Context;
use crate::fleet::directory::is_vessel_node;
use crate::link::{LOOPBACK, LinkKind};
use crate::log::FLEET_SCOPE;
use crate::wire::{ControlMessage, Message};

const STATE_NAME: &str = "site-clocks";
/// A smaller change is neither sent nor stored. It only starts a scope earlier.
const RESOLUTION_MS: i64 = 600_000;
const UPDATE_INTERVAL_MS: i64 = 1000;
/// A new satellite link may serve a failover, whose first packets must not wait for these.
const SATELLITE_DELAY_MS: i64 = 10_000;

/// A time for each site. A vessel has only its own, and under [`FLEET_SCOPE`] the lowest that the shore has.
type SiteTimes = BTreeMap<SiteId, i64>;

#[derive(Default)]
pub struct SiteClocks {
    /// The bounds, less this process's uptime.
    offsets_ms: SiteTimes,
    announced_offsets_ms: SiteTimes,
    /// The links that have got `announced_offsets_ms`.
    informed_links: BTreeSet<ConnectionId>,
    stored_ms: SiteTimes,
    next_update_ms: i64,
}

fn differs(left: &SiteTimes, right: &SiteTimes) -> bool {
    left.keys().ne(right.keys())
        || (left.values().zip(right.values()))
            .any(|(left_ms, right_ms)| left_ms.abs_diff(*right_ms) >= RESOLUTION_MS as u64)
}

/// Whether this node's clock may raise the bound of its site. In a fleet of one site, the absent
/// members may have the only right clocks.
fn represents_site(context: &Context) -> bool {
    let view = &context.membership.view;
    context.identity.role == Role::Node
        && (view.alive_count >= view.enrolled_count || context.directory.list_sites().len() > 1)
}

impl SiteClocks {
    pub fn load_bounds(&mut self, context: &mut Context) {
        self.stored_ms = context.load_state(STATE_NAME);
        for (site, time_ms) in self.stored_ms.clone() {
            self.raise_bound(context, site, time_ms);
        }
    }

    fn raise_bound(&mut self, context: &Context, site: SiteId, time_ms: i64) {
        let offset_ms = time_ms.clamp(0, context.unix_ms.max(0)) - context.clock.get_uptime_ms();
        let bound_ms = self.offsets_ms.entry(site).or_insert(offset_ms);
        *bound_ms = offset_ms.max(*bound_ms);
    }

    fn collect_bounds(&self, context: &Context) -> SiteTimes {
        let uptime_ms = context.clock.get_uptime_ms();
        (self.offsets_ms.iter())
            .map(|(site, offset_ms)| (*site, offset_ms + uptime_ms))
            .collect()
    }

    /// Returns the lowest bound of a site that is not retired.
    pub fn find_min_time_ms(&self, context: &Context) -> Option<i64> {
        (self.collect_bounds(context).into_iter())
            .filter_map(|(site, time_ms)| (!context.directory.is_retired(site)).then_some(time_ms))
            .min()
    }

    /// Returns the bounds that a link to `peer` carries.
    fn select_bounds(&self, context: &Context, peer: &Identity) -> SiteTimes {
        match is_vessel_node(peer) && !context.is_own_site(peer.site) {
            true => {
                SiteTimes::from_iter(self.find_min_time_ms(context).map(|ms| (FLEET_SCOPE, ms)))
            }
            false => self.collect_bounds(context),
        }
    }

    /// Merges a peer's `bounds_ms`, and answers if they lag.
    pub fn handle_bounds(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        bounds_ms: SiteTimes,
    ) {
        let Some(peer) = context.links.get_peer(connection).cloned() else {
            return;
        };
        let lags = |(site, time_ms): (SiteId, i64)| {
            (bounds_ms.get(&site)).is_some_and(|peer_ms| *peer_ms < time_ms - RESOLUTION_MS)
        };
        if self.select_bounds(context, &peer).into_iter().any(lags) {
            self.informed_links.remove(&connection);
        }
        for (site, time_ms) in bounds_ms {
            let is_kept = match is_vessel_node(&context.identity) {
                true => site == FLEET_SCOPE || context.is_own_site(site),
                false => context.directory.sites.contains_key(&site),
            };
            if is_kept {
                self.raise_bound(context, site, time_ms);
            }
        }
    }

    /// Advances the own site's bound, and sends and stores what has changed.
    pub fn reconcile_bounds(&mut self, context: &mut Context) {
        if context.clock_ms < self.next_update_ms {
            return;
        }
        self.next_update_ms = context.clock_ms + UPDATE_INTERVAL_MS;
        if represents_site(context) {
            self.raise_bound(context, context.identity.site, context.unix_ms);
        }
        let wall_offset_ms = context.unix_ms - context.clock.get_uptime_ms();
        (self.offsets_ms.values_mut()).for_each(|ms| *ms = wall_offset_ms.min(*ms));
        if differs(&self.offsets_ms, &self.announced_offsets_ms) {
            self.announced_offsets_ms = self.offsets_ms.clone();
            self.informed_links.clear();
        }
        let links = BTreeSet::from_iter(context.links.find_links(|link, _| {
            link.kind != LinkKind::Satellite
                || context.clock_ms - link.opened_ms >= SATELLITE_DELAY_MS
        }));
        for &connection in links.difference(&self.informed_links) {
            if let Some(peer) = context.links.get_peer(connection)
                && connection != LOOPBACK
            {
                let message = ControlMessage::SiteClocks(self.select_bounds(context, peer));
                context.links.send(connection, Message::Control(message));
            }
        }
        self.informed_links = links;
        let bounds_ms = self.collect_bounds(context);
        if differs(&bounds_ms, &self.stored_ms) {
            context.store_state(STATE_NAME, &bounds_ms);
            self.stored_ms = bounds_ms;
        }
    }
}
