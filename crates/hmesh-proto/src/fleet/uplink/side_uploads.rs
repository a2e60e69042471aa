//! While the shore is split, a gateway also uploads to one node of each other side, so that all detect.
//!
//! A shore node tells its vessels which shore sites it reaches. The gateway dials the sites that none of
//! its uploads reaches, and uploads to a node whose reach is disjoint from all of theirs.

use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

use super::Gateway;
use crate::context::Context;
use crate::link::{Link, LinkKind};
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose, Reach};

/// A mirror that has just started or rejoined reports a smaller reach for less than this.
const SPLIT_CONFIRMATION_MS: i64 = 3000;
/// These uploads end when the first has been behind for this long.
const OVERLOAD_TIMEOUT_MS: i64 = 3000;
/// The pause after that. Each attempt delays the first upload on a link that cannot carry them all.
const OVERLOAD_BACKOFF_MS: i64 = 300_000;

#[derive(Default)]
pub(super) struct SideUploads {
    connections: Vec<ConnectionId>,
    /// When the first upload last reached every shore site, or the backoff ends.
    earliest_start_ms: i64,
    /// When the first upload was last not behind.
    caught_up_ms: i64,
}

/// On a shore node, tells each vessel the sites that it reaches, if those have changed.
pub fn announce_reached_sites(context: &mut Context) {
    let sites = &context.directory.live_shore_sites;
    let is_outdated = |link: &Link| {
        link.kind == LinkKind::Satellite && link.reached_sites.as_ref() != Some(sites)
    };
    for connection in context.links.find_links(|link, _| is_outdated(link)) {
        if let Some(link) = context.links.get_mut(connection) {
            link.reached_sites = Some(sites.clone());
        }
        context
            .links
            .send(connection, Message::ReachedSites(sites.clone()));
    }
}

pub fn handle_reached_sites(context: &mut Context, connection: ConnectionId, sites: Vec<SiteId>) {
    let sites = BTreeSet::from_iter(
        sites
            .into_iter()
            .filter(|site| context.directory.is_shore_site(*site)),
    );
    if let Some(link) = context.links.get_mut(connection) {
        link.reached_sites = Some(sites.into_iter().collect());
    }
}

/// Returns the shore sites whose majorities get what is uploaded on `connection`.
fn get_reached_sites(context: &Context, connection: ConnectionId) -> Option<&[SiteId]> {
    let link = context.links.get(connection)?;
    match link.peer_reach? {
        Reach::SiteMinority => Some(&[]),
        _ => link.reached_sites.as_deref(),
    }
}

fn is_upload_behind(context: &Context, replicator: &Replicator, uplink: ConnectionId) -> bool {
    (replicator.get_outbound(&(context.identity.site, uplink)))
        .is_some_and(|outbound| outbound.count_backlog_entries() > 0)
        || (context.links.get(uplink)).is_some_and(|link| link.is_live_congested())
}

impl SideUploads {
    /// Chooses a link to each side that the peer on `uplink` does not reach, and keeps the former choices.
    /// Returns them, and the open shore sites that remain unreached.
    fn select_links(
        &self,
        context: &Context,
        uplink: ConnectionId,
    ) -> Option<(Vec<ConnectionId>, Vec<SiteId>)> {
        let mut reached = BTreeSet::from_iter(get_reached_sites(context, uplink)?);
        let others = (context.links)
            .find_links(|link, _| link.kind == LinkKind::Satellite && !link.is_peer_exhausted);
        let mut links = Vec::new();
        for connection in self.connections.iter().chain(&others).copied() {
            if let Some(sites @ [_, ..]) = get_reached_sites(context, connection)
                && others.contains(&connection)
                && context.links.is_active(connection)
                && sites.iter().all(|site| !reached.contains(site))
            {
                reached.extend(sites);
                links.push(connection);
            }
        }
        let mut unreached = context.directory.list_shore_sites();
        unreached
            .retain(|site| !reached.contains(site) && !context.directory.sites[site].is_dial_out());
        Some((links, unreached))
    }
}

impl Gateway {
    /// Keeps the uploads to the sides that the peer on the working `uplink` does not reach.
    pub(super) fn reconcile_side_uploads(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        uplink: Option<ConnectionId>,
    ) {
        let uploads = &mut self.side_uploads;
        if !uplink.is_some_and(|uplink| is_upload_behind(context, replicator, uplink)) {
            uploads.caught_up_ms = context.clock_ms;
        }
        let is_overloaded = context.clock_ms - uploads.caught_up_ms > OVERLOAD_TIMEOUT_MS;
        let selection = uplink.and_then(|uplink| uploads.select_links(context, uplink));
        let (links, unreached) = selection.unwrap_or_default();
        if links.is_empty() && unreached.is_empty() || is_overloaded {
            let delay_ms = match is_overloaded && !uploads.connections.is_empty() {
                true => OVERLOAD_BACKOFF_MS,
                false => SPLIT_CONFIRMATION_MS,
            };
            uploads.earliest_start_ms = uploads.earliest_start_ms.max(context.clock_ms + delay_ms);
        }
        if context.clock_ms < uploads.earliest_start_ms {
            return uploads.connections.clear();
        }
        for connection in &links {
            replicator.require_subscription(
                context,
                (context.identity.site, *connection),
                Purpose::Uplink,
            );
        }
        uploads.connections = links;
        self.dial_any_site(context, unreached);
    }
}
