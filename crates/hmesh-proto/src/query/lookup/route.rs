//! Where a lookup goes next.

use hmesh_api::{ConnectionId, Lookup};
use hmesh_identity::{NodeId, Role, SiteId};

use crate::context::{Context, is_site_status_fresh};
use crate::fleet::uplink::Gateway;
use crate::link::LinkKind;
use crate::routing::list_other_archives;
use crate::site::replication::Replicator;
use crate::wire::Purpose;

/// The longest path: node, gateway, mirror, two mirrors of another vessel, its gateway, origin.
pub const LINES_HOP_LIMIT: u8 = 7;

/// Returns the link to the holder of `site` that was heard last, or to the member `node`.
pub(super) fn find_holder_link(
    context: &mut Context,
    replicator: &Replicator,
    site: SiteId,
    node: Option<NodeId>,
) -> Option<ConnectionId> {
    if context.identity.role == Role::Console {
        let holders = replicator.find_inbound(site, Purpose::Verdicts).into_iter();
        return holders.max_by_key(|connection| {
            context
                .links
                .get(*connection)
                .map(|link| link.last_received_ms)
        });
    }
    let address = context.membership.get_address(node?)?;
    Some(context.links.dial_link(address, LinkKind::Site))
}

/// Returns the next hop toward `node` of `site`: against the flow of that site's status.
pub(super) fn find_link_toward_origin(
    context: &mut Context,
    gateway: &Gateway,
    site: SiteId,
    node: NodeId,
) -> Option<ConnectionId> {
    let member = if context.is_own_site(site) {
        node
    } else {
        // A vessel need not know other vessels.
        let site_status =
            (context.directory.sites.get(&site)).and_then(|site| site.site_status.as_ref());
        let source = site_status
            .filter(|(_, time_ms, _)| is_site_status_fresh(context, *time_ms))
            .map(|(.., connection)| *connection);
        if let Some(connection) = source.or(gateway.get_uplink()) {
            return Some(connection);
        }
        *context.membership.view.order.first()?
    };
    let address = context
        .membership
        .get_address(member)
        .filter(|_| context.membership.view.order.contains(&member))?;
    Some(context.links.dial_link(address, LinkKind::Site))
}

/// Returns the archive that answers `lookup`, if this node lacks evidence that it selects.
pub fn find_archive(
    context: &Context,
    replicator: &Replicator,
    site: SiteId,
    lookup: &Lookup,
) -> Option<NodeId> {
    let oldest_ms = match lookup {
        Lookup::Evidence(lookup) => lookup.times.start,
        Lookup::Scan(lookup) => lookup.times.start,
        Lookup::Score(key, at_ms) => {
            at_ms.saturating_sub(context.rules.get_rule(key.rule)?.horizon_ms())
        }
        _ => return None,
    };
    // A node never receives the part of a refill below its floor, so only an archive sees it end.
    let awaits_refill = !context.logs.has_history_from(i64::MIN)
        && replicator.lacks_refilled_evidence_from(context, oldest_ms);
    if !context.is_own_site(site) || context.logs.has_history_from(oldest_ms) && !awaits_refill {
        return None;
    }
    // A node that has never heard a dead archive takes a sixth member for one, which ranks last.
    list_other_archives(context).first().copied()
}
