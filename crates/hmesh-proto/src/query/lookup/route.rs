//! Where a lookup goes next.

use std::ops::Range;

use hmesh_api::{ConnectionId, Lookup};
use hmesh_correlate::Key;
use hmesh_identity::{NodeId, Role, SiteId};

use crate::context::{Context, is_site_status_fresh};
use crate::fleet::uplink::Gateway;
use crate::link::LinkKind;
use crate::routing::{list_complete_holders, list_other_archives};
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

/// Returns the keys that `lookup` reads, each with its event times.
pub fn list_read_ranges<'a>(context: &Context, lookup: &'a Lookup) -> Vec<(&'a Key, Range<i64>)> {
    match lookup {
        Lookup::Score(key, at_ms) => Vec::from_iter(context.rules.get_rule(key.rule).map(|rule| {
            (
                key,
                at_ms.saturating_sub(rule.horizon_ms())..at_ms.saturating_add(1),
            )
        })),
        Lookup::Evidence(lookup) => {
            let keys = lookup.keys.iter().take(super::evidence::MAX_KEYS);
            keys.map(|key| (key, lookup.times.clone())).collect()
        }
        Lookup::RepeatFacts(query) => {
            let ranges = query.copy_ranges.iter().take(1);
            ranges.map(|(key, times)| (key, times.clone())).collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the member that answers for this site, unless this node has as much of its recent evidence.
pub fn find_site_holder(context: &Context) -> Option<NodeId> {
    let (view, own_node) = (&context.membership.view, context.identity.node);
    if context.logs.has_history_from(context.unix_ms) {
        return None;
    }
    let fallback = || {
        view.rank_core(own_node.0)
            .into_iter()
            .find(|node| *node != own_node)
    };
    (list_complete_holders(context).first().copied())
        .or_else(|| fallback().filter(|_| context.is_leaf()))
}

/// Returns the process whose alert store answers this one's clients. A starting leaf has none. It keeps
/// the `former` holder unless another is in a better state, because each change makes clients read again.
pub fn find_alert_store(context: &Context, former: Option<NodeId>) -> Option<NodeId> {
    let (own_node, view) = (context.identity.node, &context.membership.view);
    if context.identity.role != Role::Node || context.lists_verdicts() {
        return Some(own_node);
    }
    match find_site_holder(context) {
        Some(holder) => (former
            .filter(|node| *node != own_node && view.have_equal_tiers(*node, holder)))
        .or(Some(holder)),
        None => context.membership.is_ready().then_some(own_node),
    }
}

/// Returns the event time from which `lookup` reads evidence, if it has one.
pub(super) fn get_oldest_selected_ms(context: &Context, lookup: &Lookup) -> Option<i64> {
    Some(match lookup {
        Lookup::Evidence(lookup) => lookup.times.start,
        Lookup::Scan(lookup) => lookup.times.start,
        Lookup::Values(lookup) => lookup.times.start,
        Lookup::Observations { since_ms, .. } => *since_ms,
        Lookup::Score(key, at_ms) => {
            at_ms.saturating_sub(context.rules.get_rule(key.rule)?.horizon_ms())
        }
        _ => return None,
    })
}

/// Returns the member that answers `lookup`, if this node lacks evidence that it selects.
pub fn find_holder(
    context: &Context,
    replicator: &Replicator,
    site: SiteId,
    lookup: &Lookup,
) -> Option<NodeId> {
    if !context.is_own_site(site) || context.identity.role != Role::Node {
        return None;
    }
    if matches!(
        lookup,
        Lookup::TopKeys { .. } | Lookup::Changes { .. } | Lookup::RepeatFacts(_)
    ) {
        return find_site_holder(context);
    }
    let oldest_ms = get_oldest_selected_ms(context, lookup)?;
    // A node never receives the part of a refill below its floor, so only an archive sees it end.
    let awaits_refill = !context.logs.has_history_from(i64::MIN)
        && replicator.lacks_refilled_evidence_from(context, oldest_ms);
    if context.logs.has_history_from(oldest_ms) && !awaits_refill {
        return None;
    }
    let archives = list_other_archives(context);
    // A leaf's first choice is its parent, which gets its entries first.
    let holder = find_site_holder(context);
    (holder.filter(|node| archives.is_empty() || archives.contains(node)))
        // A node that has never heard a dead archive takes a sixth member for one, which ranks last.
        .or(archives.first().copied())
}
