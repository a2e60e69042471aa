//! Which other sites' logs a mirror or a console subscribes to, and at which holders.

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

use super::exchange::finish_refill;
use super::mirror_pushes::{has_mirror_subscription, reconcile_pushes};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::summaries::SummaryServer;
use crate::link::{get_site_keys, is_dialled};
use crate::routing::{
    Peer, choose_link, find_mirrors, get_role_index, is_delegate, rank_holders, require_holder,
    require_peer_link, require_relay,
};
use crate::site::replication::{Inbound, Replicator};
use crate::wire::{Priority, Purpose};

/// With two holders, neither can withhold a verdict from a console.
const CONSOLE_HOLDER_COUNT: usize = 2;

pub fn reconcile_replicas(
    context: &mut Context,
    replicas: &mut Replicas,
    replicator: &mut Replicator,
    feed_server: &SummaryServer,
) {
    context.has_verdict_subscriber = (replicator
        .iter_outbound(get_site_keys(context.identity.site)))
    .any(|(_, outbound)| outbound.purpose == Purpose::Verdicts);
    let is_delegate = is_delegate(context);
    let sites = if is_delegate {
        context.directory.list_sites()
    } else {
        replicas.iter_replicas().map(|(site, _)| *site).collect()
    };
    for site in sites {
        if !context.is_own_site(site) {
            reconcile_mirror(context, replicas, replicator, feed_server, site);
            replicator.reconcile_expected(context, replicas, site);
        } else {
            let is_first = is_delegate && get_role_index(context) == 0;
            replicas.mark_needed(site, context.clock_ms);
            replicas.update_holder_state(site, context.membership.is_ready(), is_first);
            require_upload(context, replicator);
        }
    }
}

/// Uploads the logs of a shore site that its mirrors may be unable to dial, or of a minority or a retired
/// site, which they do not choose. Each of its first delegates serves one mirror.
fn require_upload(context: &mut Context, replicator: &mut Replicator) {
    let (site, role_index) = (context.identity.site, get_role_index(context));
    let view = &context.membership.view;
    let is_chosen = view.has_responsive_majority && !context.directory.is_retired(site);
    if !is_delegate(context) || !view.open.is_empty() && is_chosen {
        return;
    }
    let mut mirrors = find_mirrors(context, site);
    if role_index < mirrors.len() {
        mirrors.rotate_left(role_index);
        require_peer_link(context, mirrors[0]);
        if let Some(connection) =
            choose_link(context, mirrors.clone()).or_else(|| require_relay(context, &mirrors))
        {
            replicator.require_subscription(context, (site, connection), Purpose::Mirror);
        }
    }
}

/// Whether a gateway, an owner or a console relies on this node for `site`.
fn is_site_requested(replicator: &Replicator, feed_server: &SummaryServer, site: SiteId) -> bool {
    let mut subscriptions = replicator.iter_outbound(get_site_keys(site));
    feed_server.iter_site_feeds(site).next().is_some()
        || subscriptions.any(|(key, outbound)| {
            !is_dialled(key.1) && !matches!(outbound.purpose, Purpose::Handoff | Purpose::Archive)
        })
}

/// Whether the peer on `connection` has reported that it may refuse evidence for lack of space.
fn is_peer_exhausted(context: &Context, connection: ConnectionId) -> bool {
    context.links.get(connection).is_some_and(|link| {
        link.is_peer_exhausted
            || (link.peer.as_ref())
                .is_some_and(|peer| context.membership.is_member_exhausted(peer.node))
    })
}

/// Returns the link of a holder that is no mirror of `site` to one of `mirrors`, or no element if all of
/// those subscribe here. A mirror that does so may not reach the others, which this node then connects it with.
fn choose_partner(
    context: &mut Context,
    replicator: &Replicator,
    site: SiteId,
    mut mirrors: Vec<Peer>,
) -> Vec<Option<ConnectionId>> {
    let has_subscription =
        |node, is_incoming| has_mirror_subscription(context, replicator, (site, node), is_incoming);
    let has_mirrors = !mirrors.is_empty();
    mirrors.retain(|(node, _)| !has_subscription(*node, true));
    // Two holders that have chosen each other would otherwise return to each other together.
    mirrors.sort_by_key(|(node, _)| !has_subscription(*node, false));
    if has_mirrors && mirrors.is_empty() {
        return Vec::new();
    }
    vec![choose_link(context, mirrors)]
}

fn reconcile_mirror(
    context: &mut Context,
    replicas: &mut Replicas,
    replicator: &mut Replicator,
    feed_server: &SummaryServer,
    site: SiteId,
) {
    let mirrors = find_mirrors(context, site);
    let rank = mirrors
        .iter()
        .position(|(node, _)| *node == context.identity.node);
    if rank.is_some() {
        replicas.open_replica(context, site);
    }
    if rank.is_some() || is_site_requested(replicator, feed_server, site) {
        replicas.mark_needed(site, context.clock_ms);
    }
    let Some(replica) = replicas.get_replica(&site) else {
        return;
    };
    let purpose = if replica.is_idle(context.clock_ms) {
        Purpose::Handoff
    } else {
        Purpose::Mirror
    };
    let is_source_live = context.directory.live_shore_sites.contains(&site);
    let lower_mirrors = rank
        .filter(|_| !is_source_live)
        .map(|rank| &mirrors[rank + 1..]);
    reconcile_pushes(context, replicator, site, lower_mirrors.unwrap_or_default());
    // Each pair of mirrors has one link, dialled by the lower-ranked one. Any other holder
    // links to one mirror only, or they would all receive its backlog several times.
    let partners = if is_source_live {
        vec![require_holder(context, site)]
    } else if let Some(rank) = rank {
        mirrors
            .into_iter()
            .take(rank)
            .map(|peer| require_peer_link(context, peer))
            .collect()
    } else {
        choose_partner(context, replicator, site, mirrors)
    };
    let mut is_handed_off = !partners.is_empty() && purpose == Purpose::Handoff;
    for partner in &partners {
        if let Some(connection) = partner {
            replicator.require_subscription(context, (site, *connection), purpose);
        }
        let outbound = partner.and_then(|connection| replicator.get_outbound(&(site, connection)));
        is_handed_off &= outbound.is_some_and(|outbound| !outbound.has_pending(Priority::Backlog))
            && !partner.is_some_and(|connection| is_peer_exhausted(context, connection));
    }
    let is_synchronized = partners.iter().all(Option::is_some)
        && (replicator.iter_inbound(get_site_keys(site))).all(|(_, inbound)| {
            matches!(inbound.purpose, Purpose::Uplink | Purpose::Archive) || inbound.is_caught_up()
        });
    let is_first = rank == Some(0) && !is_source_live;
    replicas.update_holder_state(site, is_synchronized, is_first);
    if replicas.advance_handoff(site, is_handed_off, context.clock_ms) {
        let keys: Vec<_> = replicator
            .iter_inbound(get_site_keys(site))
            .map(|(key, _)| *key)
            .collect();
        keys.into_iter()
            .for_each(|key| replicator.end_subscription(context, key));
    }
}

/// Subscribes a console to the verdicts of every site.
pub fn reconcile_console(context: &mut Context, replicator: &mut Replicator) {
    for site in context.directory.list_sites() {
        let mut holders = rank_holders(context, site);
        for index in 0..CONSOLE_HOLDER_COUNT {
            let Some(connection) = choose_link(context, holders.clone()) else {
                if index == 0
                    && let Some(relay) = require_relay(context, &holders)
                {
                    replicator.require_subscription(context, (site, relay), Purpose::Verdicts);
                }
                break;
            };
            replicator.require_subscription(context, (site, connection), Purpose::Verdicts);
            let chosen = context.links.get(connection).map(|link| link.address);
            holders.retain(|(_, address)| *address != chosen);
        }
    }
    let mut subscriptions = (replicator.iter_inbound(..).map(|(_, inbound)| inbound))
        .filter(|inbound| inbound.purpose == Purpose::Verdicts)
        .peekable();
    if subscriptions.peek().is_some() && subscriptions.all(Inbound::is_caught_up) {
        finish_refill(context);
    }
}
