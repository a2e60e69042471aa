//! Carries a busy decider's reports the way of its verdicts: through its site, and over that site's feeds.

use hmesh_api::ConnectionId;

use super::ring::RingOwner;
use super::summaries::SummaryServer;
use crate::context::Context;
use crate::site::replication::Replicator;
use crate::wire::{DeciderProgress, Message, Purpose};

/// Records a report of a node of this site, which has arrived on `source`, and passes it on.
pub fn broadcast_progress(
    context: &mut Context,
    (replicator, feeds): (&Replicator, &SummaryServer),
    source: Option<ConnectionId>,
    progress: Box<DeciderProgress>,
) {
    let (site, clock_ms) = (context.identity.site, context.clock_ms);
    if !(context.busy_deciders).register_broadcast(&progress, clock_ms) {
        return;
    }
    if progress.node != context.identity.node {
        (context.busy_deciders).record_progress(site, &progress, clock_ms);
    }
    let view = &context.membership.view;
    let mut connections = replicator.find_inbound(site, Purpose::Tree);
    // The nodes with a role are the top of the tree, and no other decides.
    connections.retain(|connection| {
        (context.links.get_peer(*connection)).is_some_and(|peer| {
            view.get_core().contains(&peer.node) || view.get_delegates().contains(&peer.node)
        })
    });
    connections.extend(
        feeds
            .iter_site_feeds(site)
            .map(|key| key.1)
            .filter(|connection| {
                (context.links.get_peer(*connection)).is_some_and(|peer| peer.site != site)
            }),
    );
    for connection in connections.into_iter().filter(|link| Some(*link) != source) {
        (context.links).send(connection, Message::DeciderProgress(progress.clone()));
    }
}

/// Handles a report from a member of this site, or from the server of another site's feed.
pub fn handle_progress(
    context: &mut Context,
    (replicator, feeds, ring): (&Replicator, &SummaryServer, &RingOwner),
    connection: ConnectionId,
    progress: Box<DeciderProgress>,
) {
    let Some(site) = context.links.get_peer(connection).map(|peer| peer.site) else {
        return;
    };
    if context.is_own_site(site) {
        broadcast_progress(context, (replicator, feeds), Some(connection), progress);
    } else if ring.get_feed_link(site) == Some(connection) {
        (context.busy_deciders).record_progress(site, &progress, context.clock_ms);
    }
}
