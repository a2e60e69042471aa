//! Which mirrors take an upload furthest: to a console, and then to most of the shore.
//!
//! Mirrors notice a heal or the return of a console at different times. A change of mirror repeats what
//! is in flight and restarts the congestion control, so a gateway does not follow the first report.

use hmesh_api::ConnectionId;

use crate::context::Context;
use crate::link::{Link, LinkKind};
use crate::wire::Reach;

/// The time in which all nodes of a side notice the same heal.
const IMPROVEMENT_SKEW_MS: i64 = 4000;

/// Whether the peer's side has a console, and how much of the shore it is. A higher one is better.
type ReachRank = (bool, Option<Reach>);

fn are_peers_on_same_side(left: &Link, right: &Link) -> bool {
    let get_site = |link: &Link| link.peer.as_ref().map(|peer| peer.site);
    match (left.peer_reach, right.peer_reach) {
        (Some(Reach::Shore), Some(Reach::Shore)) => true,
        (Some(Reach::Site | Reach::Shore), Some(Reach::Site | Reach::Shore)) => {
            get_site(left) == get_site(right)
        }
        _ => false,
    }
}

fn get_reach_rank(context: &Context, connection: ConnectionId) -> Option<ReachRank> {
    let link = context.links.get(connection)?;
    // A console has links to only some servers of a side.
    let consoles = context.links.find_links(|other, _| {
        other.kind == LinkKind::Satellite
            && other.has_peer_console
            && are_peers_on_same_side(link, other)
    });
    let has_console = link.has_peer_console
        || (consoles.into_iter()).any(|console| context.links.is_active(console));
    Some((has_console, link.peer_reach))
}

/// Returns those of `connections` that have the highest rank.
pub(super) fn select_best_reach(
    context: &Context,
    connections: &[ConnectionId],
) -> Vec<ConnectionId> {
    let get_rank = |connection: &ConnectionId| get_reach_rank(context, *connection);
    let best_rank = connections.iter().filter_map(get_rank).max();
    (connections.iter().copied())
        .filter(|connection| best_rank.is_some() && get_rank(connection) == best_rank)
        .collect()
}

/// The working uplink, and its rank and the time when no mirror last had a higher one.
#[derive(Default)]
pub(super) struct UplinkReach(Option<(ConnectionId, ReachRank, i64)>);

impl UplinkReach {
    /// Returns whether the working `uplink` is kept as far as reach is concerned: none of `mirrors`
    /// outranks it, or their ranks have only just risen and its own has not fallen.
    pub(super) fn review_uplink(
        &mut self,
        context: &Context,
        uplink: ConnectionId,
        mirrors: &[ConnectionId],
    ) -> bool {
        let Some(rank @ (_, Some(_))) = get_reach_rank(context, uplink) else {
            return true;
        };
        if (mirrors.iter()).all(|mirror| get_reach_rank(context, *mirror) <= Some(rank)) {
            self.0 = Some((uplink, rank, context.clock_ms));
        }
        self.0.is_some_and(|(connection, former_rank, best_ms)| {
            connection == uplink
                && rank >= former_rank
                && context.clock_ms - best_ms < IMPROVEMENT_SKEW_MS
        })
    }
}
