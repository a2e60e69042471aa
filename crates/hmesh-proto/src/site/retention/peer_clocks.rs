//! The time and the period by which data expires. Neither rests on one site alone.
//!
//! The *confirmed time* is one that the wall clocks of two sites have reached; a console belongs to the
//! site in its certificate. It spreads inside a site, and between confirmations it advances only with the running time.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_identity::{Identity, Role, SiteId};
use serde::{Deserialize, Serialize};

use super::get_lifetime_ms;
use crate::context::{Context, record_site_retention};
use crate::link::LOOPBACK;
use crate::wire::{ClockReport, Message};

const STATE_NAME: &str = "clock";
/// A smaller change is neither reported nor stored. It only delays expiry.
const RESOLUTION_MS: i64 = 600_000;

#[derive(Clone, Default, Serialize, Deserialize)]
struct StoredClock {
    confirmed_ms: Option<i64>,
    /// The running time without a step of the wall clock.
    steady_ms: i64,
    site_retentions_ms: BTreeMap<SiteId, i64>,
}

/// Times are kept as offsets from this process's uptime.
pub struct PeerClocks {
    confirmed_offset_ms: Option<i64>,
    /// The offset of the wall clock, and the uptime since which it has had that.
    wall_offset_ms: i64,
    steady_since_ms: i64,
    /// For each link, the offset of the peer's wall clock, or of its confirmed time if it is in this site.
    peer_offsets_ms: BTreeMap<ConnectionId, i64>,
    /// For each link, the offset of the peer's wall clock.
    peer_wall_offsets_ms: BTreeMap<ConnectionId, i64>,
    /// The last median, once two peers have entered one.
    voted_offset_ms: Option<i64>,
    reported_offsets_ms: (i64, Option<i64>),
    stored: StoredClock,
}

fn is_close(left_ms: Option<i64>, right_ms: Option<i64>) -> bool {
    match (left_ms, right_ms) {
        (Some(left_ms), Some(right_ms)) => left_ms.abs_diff(right_ms) < RESOLUTION_MS as u64,
        _ => left_ms == right_ms,
    }
}

/// Returns this node's retention period. A shore node extends it to the longest that two sites share,
/// because it relays and evaluates their evidence. A retired site can no longer lower its period, and does not count.
fn choose_retention_ms(context: &Context) -> i64 {
    let own_ms = context.config.get_retention_ms();
    let mut periods_ms: Vec<i64> = (context.logs.history.site_retentions_ms.iter())
        .filter_map(|(site, period_ms)| {
            (!context.directory.is_retired(*site)).then_some(*period_ms)
        })
        .collect();
    periods_ms.sort_unstable();
    own_ms.max(periods_ms.iter().nth_back(1).copied().unwrap_or(0))
}

impl PeerClocks {
    pub fn load(context: &mut Context) -> Self {
        let stored: StoredClock = context.load_state(STATE_NAME);
        let uptime_ms = context.clock.get_uptime_ms();
        let wall_offset_ms = context.unix_ms - uptime_ms;
        let confirmed_offset_ms = stored.confirmed_ms.map(|time_ms| time_ms - uptime_ms);
        context.logs.history.site_retentions_ms = stored.site_retentions_ms.clone();
        // The clock may have been set between two runs. They add up only where nothing else confirms it.
        let steady_ms = confirmed_offset_ms.map_or(stored.steady_ms, |_| 0);
        let mut clocks = PeerClocks {
            confirmed_offset_ms,
            wall_offset_ms,
            steady_since_ms: uptime_ms - steady_ms,
            peer_offsets_ms: BTreeMap::new(),
            peer_wall_offsets_ms: BTreeMap::new(),
            voted_offset_ms: None,
            reported_offsets_ms: (wall_offset_ms, confirmed_offset_ms),
            stored,
        };
        clocks.update_time(context);
        clocks
    }

    pub fn send_report(&self, context: &mut Context, connection: ConnectionId) {
        let report = ClockReport {
            unix_ms: context.unix_ms,
            confirmed_ms: context.logs.history.confirmed_ms,
            retention_ms: context.config.get_retention_ms(),
        };
        context.links.send(connection, Message::Clock(report));
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        peer: &Identity,
        report: ClockReport,
    ) {
        let is_member = peer.site == context.identity.site;
        let time_ms = if is_member {
            report.confirmed_ms
        } else {
            Some(report.unix_ms)
        };
        let uptime_ms = context.clock.get_uptime_ms();
        (self.peer_offsets_ms)
            .extend(time_ms.map(|time_ms| (connection, time_ms.saturating_sub(uptime_ms).max(0))));
        if peer.role == Role::Node {
            record_site_retention(context, peer.site, report.retention_ms);
        }
        (self.peer_wall_offsets_ms).insert(connection, report.unix_ms.saturating_sub(uptime_ms));
        self.update_clock_error(context);
    }

    /// Compares this process's wall clock with the lower median of it, those of its peers, and the last median.
    /// So neither a step of two neighbours' clocks nor the loss of all peers advances the fleet's time.
    fn update_clock_error(&mut self, context: &mut Context) {
        let wall_offset_ms = context.unix_ms - context.clock.get_uptime_ms();
        (self.peer_wall_offsets_ms)
            .retain(|connection, _| context.links.get(*connection).is_some());
        // A peer with two links has one vote.
        let peer_offsets_ms = BTreeMap::from_iter((self.peer_wall_offsets_ms.iter()).map(
            |(connection, offset_ms)| {
                (
                    context.links.get_peer(*connection).map(|peer| peer.node),
                    *offset_ms,
                )
            },
        ));
        let mut offsets_ms = Vec::from_iter(peer_offsets_ms.into_values());
        context.logs.history.peer_clock_ms = (offsets_ms.iter().max())
            .map(|offset_ms| offset_ms.saturating_add(context.clock.get_uptime_ms()));
        let has_vote = offsets_ms.len() >= 2 || self.voted_offset_ms.is_some();
        offsets_ms.extend(self.voted_offset_ms);
        let median_index = offsets_ms.len() / 2;
        offsets_ms.push(wall_offset_ms);
        let median_ms = *offsets_ms.select_nth_unstable(median_index).1;
        if has_vote && median_index > 0 {
            self.voted_offset_ms = Some(median_ms);
        }
        context.fleet_offset_ms = has_vote.then_some(median_ms);
        context.clock_error_ms = wall_offset_ms.saturating_sub(median_ms);
        context.logs.history.consensus_clock_ms = (self.find_two_site_offset_ms(context))
            .map(|offset_ms| offset_ms.min(median_ms))
            .map(|offset_ms| offset_ms.saturating_add(context.clock.get_uptime_ms()));
    }

    /// Returns the highest offset that the wall clocks of peers in two sites have reached.
    fn find_two_site_offset_ms(&self, context: &Context) -> Option<i64> {
        let peers = (self.peer_wall_offsets_ms.iter()).filter_map(|(connection, offset_ms)| {
            Some((*offset_ms, context.links.get_peer(*connection)?.site))
        });
        let (_, leading_site) = peers.clone().max()?;
        (peers.filter(|(_, site)| *site != leading_site))
            .map(|(offset_ms, _)| offset_ms)
            .max()
    }

    /// Advances the confirmed time, and sets it and the retention period in the log store.
    pub fn update_time(&mut self, context: &mut Context) {
        let uptime_ms = context.clock.get_uptime_ms();
        let wall_offset_ms = context.unix_ms - uptime_ms;
        if !is_close(Some(wall_offset_ms), Some(self.wall_offset_ms)) {
            (self.wall_offset_ms, self.steady_since_ms) = (wall_offset_ms, uptime_ms);
        }
        self.update_clock_error(context);
        context.logs.history.retention_ms = choose_retention_ms(context);
        (self.peer_offsets_ms).retain(|connection, _| context.links.get(*connection).is_some());
        // What was stored before the clock's last step has expired by now, however wrong it is.
        let peer_offset_ms = if uptime_ms - self.steady_since_ms >= get_lifetime_ms(context) {
            Some(wall_offset_ms)
        } else {
            self.peer_offsets_ms.values().copied().max()
        };
        // A confirmed time ahead of a corrected clock would let this node's next wrong clock expire data.
        if uptime_ms - self.steady_since_ms >= RESOLUTION_MS
            || (self.peer_offsets_ms.values())
                .any(|offset_ms| is_close(Some(*offset_ms), Some(wall_offset_ms)))
        {
            self.confirmed_offset_ms =
                (self.confirmed_offset_ms).map(|offset_ms| offset_ms.min(wall_offset_ms));
        }
        self.confirmed_offset_ms = (self.confirmed_offset_ms)
            .max(peer_offset_ms.map(|offset_ms| offset_ms.min(wall_offset_ms)));
        context.logs.history.confirmed_ms =
            (self.confirmed_offset_ms).map(|offset_ms| uptime_ms + offset_ms.min(wall_offset_ms));
    }

    /// Tells every peer of a change of either time.
    pub fn announce_changes(&mut self, context: &mut Context) {
        let uptime_ms = context.clock.get_uptime_ms();
        let confirmed_offset_ms =
            (context.logs.history.confirmed_ms).map(|time_ms| time_ms - uptime_ms);
        if self.wall_offset_ms == self.reported_offsets_ms.0
            && is_close(confirmed_offset_ms, self.reported_offsets_ms.1)
        {
            return;
        }
        self.reported_offsets_ms = (self.wall_offset_ms, confirmed_offset_ms);
        for connection in context.links.find_links(|_, _| true) {
            if connection != LOOPBACK {
                self.send_report(context, connection);
            }
        }
    }

    pub fn store_changes(&mut self, context: &mut Context) {
        let uptime_ms = context.clock.get_uptime_ms();
        let confirmed_ms = (self.confirmed_offset_ms).map(|offset_ms| uptime_ms + offset_ms);
        let steady_ms = confirmed_ms.map_or(uptime_ms - self.steady_since_ms, |_| 0);
        let site_retentions_ms = &context.logs.history.site_retentions_ms;
        if !is_close(confirmed_ms, self.stored.confirmed_ms)
            || !is_close(Some(steady_ms), Some(self.stored.steady_ms))
            || *site_retentions_ms != self.stored.site_retentions_ms
        {
            self.stored = StoredClock {
                confirmed_ms,
                steady_ms,
                site_retentions_ms: site_retentions_ms.clone(),
            };
            context.store_state(STATE_NAME, &self.stored);
        }
    }
}
