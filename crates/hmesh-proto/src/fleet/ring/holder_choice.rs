//! The holder from which an owner takes the feed of one site.

use std::collections::BTreeMap;
use std::ops::Range;

use hmesh_api::ConnectionId;
use hmesh_identity::{NodeId, SiteId};
use rand::Rng;

use crate::context::Context;
use crate::routing::{
    Peer, choose_link, find_mirrors, is_current_holder, lacks_history, rank_holders, require_holder,
};
use crate::timing::{BACKLOG_PAUSE_MS, RECENT_EVENT_MS};

/// A feed leaves a node that is no longer a holder at two reviews in a row.
const MIRROR_REVIEW_MS: Range<i64> = 5000..25_000;
/// The interval of the reviews for a live shore site. Its servers need not catch up, and a former one
/// may be far from the root of its tree.
const SERVER_REVIEW_MS: Range<i64> = 1000..4000;
/// The interval while the holder may be far behind, as after a heal: it receives a backlog, or has stood in
/// for a shore site for over [`RECENT_EVENT_MS`], and that is live again.
const LAGGING_REVIEW_MS: Range<i64> = 300..1000;
/// A feed leaves a holder that has been degraded for this long. A new feed loads all records again.
const DEGRADED_TIMEOUT_MS: i64 = 1500;
/// If all holders are degraded, a feed tries each of them once in this time.
const DEGRADED_RETRY_MS: i64 = 300_000;

#[derive(Default)]
pub struct HolderChoice {
    pub connection: Option<ConnectionId>,
    /// When `connection` was chosen.
    pub chosen_ms: i64,
    review_ms: i64,
    is_outdated: bool,
    /// The holders that were degraded, each with the time at which it may be tried again.
    degraded_holders: BTreeMap<NodeId, i64>,
}

impl HolderChoice {
    /// Updates `connection`. `degraded_ms` is the time since which its holder has been degraded, and
    /// `backlog_ms` when that last reported a backlog.
    pub fn review_holder(
        &mut self,
        context: &mut Context,
        site: SiteId,
        degraded_ms: Option<i64>,
        backlog_ms: Option<i64>,
    ) {
        let clock_ms = context.clock_ms;
        (self.degraded_holders).retain(|_, retry_ms| *retry_ms > clock_ms);
        let degraded_holder = (self.connection)
            .filter(|_| degraded_ms.is_some_and(|ms| clock_ms - ms >= DEGRADED_TIMEOUT_MS))
            .and_then(|current| Some(context.links.get_peer(current)?.node));
        (self.degraded_holders)
            .extend(degraded_holder.map(|node| (node, clock_ms + DEGRADED_RETRY_MS)));
        if let Some(current) = self.connection {
            context.links.keep_link(current);
        }
        // Stand-ins pass the new evidence on to the mirrors, which also have the old.
        let mirror = lacks_history(context, site)
            .then(|| self.choose_untried_link(context, find_mirrors(context, site)));
        let connection = mirror.flatten().or_else(|| match self.connection {
            None => require_holder(context, site),
            Some(current) => degraded_holder
                .and_then(|_| self.choose_untried_link(context, rank_holders(context, site)))
                .or_else(|| self.find_successor(context, (site, current), backlog_ms))
                .or(Some(current)),
        });
        if std::mem::replace(&mut self.connection, connection) != connection {
            (self.chosen_ms, self.is_outdated) = (context.clock_ms, false);
        }
    }

    fn choose_untried_link(
        &self,
        context: &mut Context,
        mut holders: Vec<Peer>,
    ) -> Option<ConnectionId> {
        holders.retain(|(node, _)| !self.degraded_holders.contains_key(node));
        choose_link(context, holders)
    }

    /// A former holder stays synchronized for as long as it serves a feed. So leaving it can wait until
    /// its successor has caught up, and the owners leave at different times.
    fn find_successor(
        &mut self,
        context: &mut Context,
        (site, current): (SiteId, ConnectionId),
        backlog_ms: Option<i64>,
    ) -> Option<ConnectionId> {
        if (context.links.get(current)).is_some_and(|link| {
            link.is_peer_exhausted
                || link.is_peer_in_minority() && !is_current_holder(context, site, current)
        }) {
            return require_holder(context, site);
        }
        let (clock_ms, is_live) = (
            context.clock_ms,
            context.directory.live_shore_sites.contains(&site),
        );
        let may_lag = backlog_ms.is_some_and(|ms| clock_ms - ms < BACKLOG_PAUSE_MS)
            || is_live
                && clock_ms - self.chosen_ms > RECENT_EVENT_MS
                && (context.links.get_peer(current)).is_some_and(|peer| peer.site != site);
        let review_ms = match (may_lag, is_live) {
            (true, _) => LAGGING_REVIEW_MS,
            (false, true) => SERVER_REVIEW_MS,
            (false, false) => MIRROR_REVIEW_MS,
        };
        // A review that was scheduled under a longer interval is due now.
        if (clock_ms + 1..clock_ms + review_ms.end).contains(&self.review_ms) {
            return None;
        }
        let is_outdated = !is_current_holder(context, site, current);
        if std::mem::replace(&mut self.is_outdated, is_outdated) && is_outdated {
            return require_holder(context, site);
        }
        self.review_ms = clock_ms + context.random.random_range(review_ms);
        None
    }
}
