//! The next hop of a request for copies. `None` means that its destination is not connected.

use hmesh_api::{ConnectionId, CopyScope};
use hmesh_correlate::Key;
use hmesh_identity::{NodeId, SiteId};

use crate::context::{
    Context, get_received_site_status, get_uplink_site_status, is_site_status_fresh,
};
use crate::detect::replicas::Replicas;
use crate::fleet::directory::is_vessel_node;
use crate::fleet::uplink::Gateway;
use crate::link::LinkKind;
use crate::routing::{choose_link, find_owners, is_delegate, rank_servers};
use crate::timing::BACKLOG_PAUSE_MS;

/// Returns a link to the member `node`, if that is another one and answers probes.
pub fn find_member_link(context: &mut Context, node: NodeId) -> Option<ConnectionId> {
    let membership = &context.membership;
    let address = membership
        .get_address(node)
        .filter(|_| node != context.identity.node && membership.view.order.contains(&node))?;
    Some(context.links.dial_link(address, LinkKind::Site))
}

/// Returns the next hop toward `node` of `site`.
pub fn find_origin_link(context: &mut Context, site: SiteId, node: NodeId) -> Option<ConnectionId> {
    match context.is_own_site(site) {
        true => find_member_link(context, node),
        false => find_site_link(context, site),
    }
}

/// Whether `site` is a vessel that has entries which this mirror has yet to receive.
pub fn is_uploading_backlog(context: &Context, replicas: &Replicas, site: SiteId) -> bool {
    let backlog_ms = (replicas.get_replica(&site)).map(|replica| replica.backlog_active_ms);
    !context.is_own_site(site)
        && context.directory.is_vessel(site)
        && (get_received_site_status(context, site)
            .is_some_and(|(status, _)| status.backlog_entries > 0)
            || backlog_ms.is_some_and(|time_ms| context.clock_ms - time_ms < BACKLOG_PAUSE_MS))
}

/// Returns the next hop toward another `site`: against the flow of its status.
pub fn find_site_link(context: &Context, site: SiteId) -> Option<ConnectionId> {
    let (_, time_ms, connection) = context.directory.sites.get(&site)?.site_status.as_ref()?;
    (is_site_status_fresh(context, *time_ms) && context.links.get(*connection).is_some())
        .then_some(*connection)
}

/// Whether `scope` is in another site that has reported recently, so that a failover may explain a missing link.
pub fn may_reconnect(context: &Context, scope: CopyScope) -> bool {
    let (CopyScope::Site(site) | CopyScope::Node(site, _)) = scope else {
        return false;
    };
    !context.is_own_site(site)
        && get_received_site_status(context, site)
            .is_some_and(|(_, time_ms)| is_site_status_fresh(context, time_ms))
}

/// Returns the next hop toward an owner of `key`, from a node that is none.
pub fn find_owner_link(
    context: &mut Context,
    gateway: &Gateway,
    key: &Key,
) -> Option<ConnectionId> {
    let first_member = *context.membership.view.order.first()?;
    if is_vessel_node(&context.identity) {
        get_uplink_site_status(context)
            .filter(|(_, time_ms)| is_site_status_fresh(context, *time_ms))?;
        return (gateway.get_uplink()).or_else(|| find_member_link(context, first_member));
    }
    let owners = Vec::from_iter(find_owners(context, key.get_partition()));
    if let Some(node) = owners.iter().find_map(|(_, node)| *node) {
        return find_member_link(context, node);
    }
    // Only delegates have a link to every shore site.
    if !is_delegate(context) {
        return find_member_link(context, first_member);
    }
    owners.into_iter().find_map(|(site, _)| {
        choose_link(
            context,
            rank_servers(context, site, context.identity.node.0),
        )
    })
}
