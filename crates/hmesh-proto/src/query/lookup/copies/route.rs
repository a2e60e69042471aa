//! The destinations of a request for copies, the next hop toward each, and whether it is reachable.

use hmesh_api::{ConnectionId, CopyQuery, CopyScope};
use hmesh_correlate::Key;
use hmesh_identity::{NodeId, Role, SiteId};

use super::CopyParts;
use super::step::{MAX_SILENCE_MS, PROBE_TIMEOUT_MS, have_dials_failed};
use crate::context::{Context, get_received_site_status, is_site_status_fresh};
use crate::fleet::directory::{is_shore_node, is_vessel_node};
use crate::link::LinkKind;
use crate::routing::{choose_link, find_owners, is_delegate, rank_servers};
use crate::timing::{BACKLOG_PAUSE_MS, RECENT_EVENT_MS};

/// For this long after its start, a node takes a missing link for one that is still being established.
pub const STARTUP_MS: i64 = 7000;
/// Exceeds the usual skew of clocks.
const MAX_EVENT_DISTANCE_MS: u64 = 600_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Destination {
    /// This node's withheld logs.
    Search,
    /// The reports of the members of this node's site, which show whose evidence it lacks.
    Members,
    /// An owner of the key, for a decider of this site.
    Owner(SiteId),
    /// The holder that feeds this owner the site's facts.
    Holder(SiteId),
    /// The [`Self::Holder`] of the decider's own site, if that is a mirror.
    Mirror(SiteId),
    /// The site itself, from one of its mirrors.
    Site(SiteId),
    /// An archive of this node's site.
    Archive,
    Origin(SiteId, NodeId),
    /// An owner of the key, which asks only the indexes of other sites than this one.
    OwnerIndexes(Option<SiteId>),
    /// The [`Self::Holder`], which answers from its index.
    HolderIndex(SiteId),
    /// The [`Self::Archive`], which answers from its index.
    ArchiveIndex,
}

pub enum Route {
    Link(ConnectionId),
    /// The destination is this node.
    Local,
    /// There is no link, which a failover may explain.
    Missing,
    /// A failure detector has given the destination up.
    Unreachable,
}

impl Destination {
    pub fn get_scope(self, own_site: SiteId) -> CopyScope {
        match self {
            Self::OwnerIndexes(site) => CopyScope::FleetIndexes(site),
            Self::HolderIndex(site) => CopyScope::SiteIndex(site),
            Self::ArchiveIndex => CopyScope::SiteIndex(own_site),
            Self::Owner(site) => CopyScope::Fleet(site),
            Self::Holder(site) | Self::Site(site) => CopyScope::Site(site),
            Self::Mirror(site) => CopyScope::Mirror(site),
            Self::Search | Self::Members | Self::Archive => CopyScope::Site(own_site),
            Self::Origin(site, node) => CopyScope::Node(site, node),
        }
    }

    /// Whether the destination answers from indexes alone, and so is not awaited beyond a deadline.
    pub fn is_index(self) -> bool {
        matches!(
            self,
            Self::OwnerIndexes(_) | Self::HolderIndex(_) | Self::ArchiveIndex
        )
    }

    /// Returns the site of the destination, unless that is this node's own or any shore site.
    pub fn get_site(self) -> Option<SiteId> {
        match self {
            Self::Holder(site)
            | Self::HolderIndex(site)
            | Self::Mirror(site)
            | Self::Site(site)
            | Self::Origin(site, _) => Some(site),
            Self::Search
            | Self::Members
            | Self::Archive
            | Self::ArchiveIndex
            | Self::Owner(_)
            | Self::OwnerIndexes(_) => None,
        }
    }

    /// Returns the links to the nodes of other sites that can answer for the destination, or take its role.
    pub fn list_direct_links(self, context: &Context) -> Vec<ConnectionId> {
        context.links.find_links(|link, peer| {
            link.kind != LinkKind::Site
                && peer.role == Role::Node
                && (self.get_site()).map_or(is_shore_node(peer), |site| site == peer.site)
        })
    }

    pub fn find_route(self, parts: &mut CopyParts<'_>, key: &Key) -> Route {
        let context = &mut *parts.context;
        match self {
            Self::Search | Self::Members => Route::Local,
            Self::Owner(_) | Self::OwnerIndexes(_) => find_owner_route(parts, key),
            Self::Holder(site) | Self::HolderIndex(site) | Self::Mirror(site) => {
                match parts.ring.get_feed_link(site) {
                    Some(connection) => Route::Link(connection),
                    None if context.is_own_site(site) => Route::Local,
                    None => find_direct_route(context, site),
                }
            }
            Self::Archive | Self::ArchiveIndex => (find_archive(context))
                .map_or(Route::Local, |node| find_member_route(context, node)),
            Self::Origin(site, node) if context.is_own_site(site) => {
                find_member_route(context, node)
            }
            Self::Site(site) | Self::Origin(site, _) => find_site_route(context, site),
        }
    }
}

/// Returns the archive that this node asks in its site's place.
pub fn find_archive(context: &Context) -> Option<NodeId> {
    crate::routing::list_other_archives(context)
        .first()
        .copied()
}

/// Whether an archive must answer `query` for this node's site, because only it has the evidence of those times.
pub fn needs_archive(context: &Context, query: &CopyQuery) -> bool {
    !has_history_of(context, query)
        && find_archive(context)
            .is_some_and(|node| context.membership.view.complete_holders.contains(&node))
}

fn has_history_of(context: &Context, query: &CopyQuery) -> bool {
    (query.events.first()).is_none_or(|event| context.logs.has_history_from(event.time_ms))
}

fn find_member_route(context: &mut Context, node: NodeId) -> Route {
    let is_reachable = context.membership.is_reachable(node);
    match context.membership.get_address(node) {
        _ if node == context.identity.node => Route::Missing,
        Some(address) if is_reachable => {
            Route::Link(context.links.dial_link(address, LinkKind::Site))
        }
        _ => Route::Unreachable,
    }
}

/// Whether the report of `site` is fresh. On a vessel, its own report is dated by its uplink.
pub fn is_reporting(context: &Context, site: SiteId) -> bool {
    get_received_site_status(context, site)
        .is_some_and(|(_, time_ms)| is_site_status_fresh(context, time_ms))
}

/// Whether this node has started so recently that its first link to `site`, or the site's first report, may still
/// come. A delegate dials the servers of a shore site itself, so it need not wait once those dials have failed.
fn is_first_link_pending(context: &Context, site: SiteId) -> bool {
    let is_dialled = is_delegate(context)
        && !context.is_own_site(site)
        && (context.directory.sites.get(&site)).is_some_and(|site| !site.is_dial_out());
    context.clock_ms < STARTUP_MS && !(is_dialled && have_dials_failed(context, site))
}

fn classify_missing_link(context: &Context, site: SiteId) -> Route {
    let is_live = !context.is_own_site(site) && context.directory.live_shore_sites.contains(&site);
    match is_live
        || context.is_site_heard(site)
        || is_reporting(context, site)
        || context.clock_ms < context.lag.reconnected_ms + PROBE_TIMEOUT_MS
        || is_first_link_pending(context, site)
    {
        true => Route::Missing,
        false => Route::Unreachable,
    }
}

fn find_heard_link(context: &Context, destination: Destination) -> Option<ConnectionId> {
    (destination.list_direct_links(context).into_iter()).find(|connection| {
        (context.links.get(*connection))
            .is_some_and(|link| context.clock_ms - link.last_received_ms < MAX_SILENCE_MS)
    })
}

/// Returns any working link to a node of another `site`. An overloaded site may keep no subscription.
fn find_direct_route(context: &Context, site: SiteId) -> Route {
    find_heard_link(context, Destination::Site(site))
        .map_or_else(|| classify_missing_link(context, site), Route::Link)
}

/// Returns the next hop toward another `site`: against the flow of its status.
fn find_site_route(context: &Context, site: SiteId) -> Route {
    let status = (context.directory.sites.get(&site)).and_then(|site| site.site_status.as_ref());
    let source = (status.map(|(.., connection)| *connection)).filter(|connection| {
        is_reporting(context, site) && context.links.get(*connection).is_some()
    });
    // After a change of uplink, two mirrors can each have the vessel's latest status from the other.
    let is_relayed = |connection: &ConnectionId| {
        context.directory.is_vessel(site)
            && (context.links.get_peer(*connection)).is_some_and(|peer| peer.site != site)
    };
    match (
        source,
        source
            .filter(is_relayed)
            .map(|_| find_direct_route(context, site)),
    ) {
        (_, Some(direct @ Route::Link(_))) => direct,
        (Some(connection), _) => Route::Link(connection),
        (None, _) => find_direct_route(context, site),
    }
}

fn find_owner_route(parts: &mut CopyParts<'_>, key: &Key) -> Route {
    let context = &mut *parts.context;
    let site = context.identity.site;
    let Some(&first_member) = context.membership.view.order.first() else {
        return Route::Missing;
    };
    if is_vessel_node(&context.identity) {
        return match parts.gateway.get_uplink() {
            Some(uplink) if is_reporting(context, site) => Route::Link(uplink),
            None if is_reporting(context, site) && first_member != context.identity.node => {
                find_member_route(context, first_member)
            }
            // Any shore node passes the request on.
            _ => find_heard_link(context, Destination::Owner(site))
                .map_or_else(|| classify_missing_link(context, site), Route::Link),
        };
    } else if parts.ring.get_ring_rank(key).is_some()
        && (is_delegate(context) || first_member == context.identity.node)
    {
        // A former delegate keeps its partitions for a while, although it may have no route to other sites.
        return Route::Local;
    }
    let owners = Vec::from_iter(find_owners(context, key.get_partition()));
    if let Some(node) = owners.iter().find_map(|(_, node)| *node) {
        return find_member_route(context, node);
    } else if owners.is_empty() {
        return Route::Unreachable;
    }
    // Only delegates have a link to every shore site.
    if !is_delegate(context) {
        return find_member_route(context, first_member);
    }
    let node = context.identity.node;
    (owners.into_iter())
        .find_map(|(site, _)| choose_link(context, rank_servers(context, site, node.0)))
        .map_or(Route::Missing, Route::Link)
}

/// Whether `site` has evidence that has yet to reach its holders, or this owner.
pub fn is_site_lagging(context: &Context, site: SiteId) -> bool {
    context.is_site_lagging(site)
        || context.is_site_heard(site) && !is_reporting(context, site)
        || !context.is_own_site(site)
            && get_received_site_status(context, site).is_some_and(|(status, time_ms)| {
                status.backlog_entries > 0 && is_site_status_fresh(context, time_ms)
            })
}

/// Whether this mirror of `site` can answer `query` without a satellite round trip. A new mirror may have yet to
/// learn of its backlog, and only the vessel knows whether it has expired events that are not recent.
pub fn is_mirror_current(parts: &CopyParts<'_>, site: SiteId, query: &CopyQuery) -> bool {
    let context = &*parts.context;
    context.directory.is_vessel(site)
        && !is_site_lagging(context, site)
        && has_history_of(context, query)
        && (query.events.last())
            .is_some_and(|event| event.time_ms.abs_diff(context.unix_ms) < MAX_EVENT_DISTANCE_MS)
        && parts.replicas.get_replica(&site).is_some_and(|replica| {
            context.clock_ms - replica.opened_ms >= RECENT_EVENT_MS
                && context.clock_ms - replica.backlog_active_ms >= BACKLOG_PAUSE_MS
        })
}
