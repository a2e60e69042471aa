//! Which roles this node has, and which node to ask for a site's logs.
//!
//! There is no fleet-wide membership. A delegate or console keeps a link to every shore site, and
//! each site announces which of its nodes to dial. Placement picks sites first and then a node in each,
//! so churn inside one site changes nothing in another.

use std::net::SocketAddr;

use hmesh_api::ConnectionId;
use hmesh_identity::{NodeId, SiteId};

use crate::context::Context;
use crate::fleet::directory::{Site, is_shore_node};
use crate::link::{LOOPBACK, LinkKind, is_dialled};
use crate::placement::{
    REPLICA_COUNT, compute_rank_key, get_mirror_subject, rank_nodes, rank_replicas,
};

/// A node and its address, which is `None` for this node.
pub type Peer = (NodeId, Option<SocketAddr>);

pub fn is_delegate(context: &Context) -> bool {
    is_shore_node(&context.identity)
        && context
            .membership
            .view
            .get_delegates()
            .contains(&context.identity.node)
}

/// Whether no outsider has dialled this shore site, although it reaches one that is open. Such a
/// site offers no owners and no mirrors.
pub fn is_dial_out(context: &Context) -> bool {
    let directory = &context.directory;
    is_shore_node(&context.identity)
        && context.membership.view.open.is_empty()
        && (directory.live_shore_sites.iter()).any(|site| directory.sites[site].is_open)
}

/// Returns the members that this site offers to others.
pub fn get_own_servers(context: &Context) -> &[NodeId] {
    let view = &context.membership.view;
    match is_dial_out(context) {
        true => &[],
        false => &view.offered_servers,
    }
}

/// Returns the other complete holders of this site, in the order in which this node relies on them.
pub fn list_complete_holders(context: &Context) -> Vec<NodeId> {
    let (view, own_node) = (&context.membership.view, context.identity.node);
    let mut holders = view.rank_core(own_node.0);
    holders.retain(|node| *node != own_node && view.complete_holders.contains(node));
    holders
}

/// Returns the ready archives of this site that keep everything, except this node: those that may refuse
/// evidence for lack of space, and the others.
pub fn partition_other_archives(context: &Context) -> (Vec<NodeId>, Vec<NodeId>) {
    let view = &context.membership.view;
    (view.archives.iter().copied())
        .filter(|node| *node != context.identity.node && view.get_ready().contains(node))
        .filter(|node| !context.membership.is_limited(*node))
        .filter(|node| {
            !context.membership.lacks_history(*node)
                || context.membership.is_member_exhausted(*node)
        })
        .partition(|node| context.membership.is_member_exhausted(*node))
}

/// Returns the other archives that have room, or else those that have none.
pub fn list_other_archives(context: &Context) -> Vec<NodeId> {
    let (exhausted, others) = partition_other_archives(context);
    if others.is_empty() { exhausted } else { others }
}

/// Whether other sites get this site's old evidence from this node: as a server, as a gateway or its
/// standby, or by an upload to a mirror. Archives have these roles if they can fill them.
pub fn serves_history(context: &Context) -> bool {
    let servers = &context.membership.view.possible_servers;
    get_role_index(context) < 2 || servers.contains(&context.identity.node)
}

pub fn list_member_peers(context: &Context, members: &[NodeId]) -> Vec<Peer> {
    members
        .iter()
        .map(|node| (*node, context.membership.get_address(*node)))
        .collect()
}

/// Returns the servers of a shore site, with substitutes for unreachable ones, in their rank order for `subject`.
pub fn rank_servers(context: &Context, site: SiteId, subject: u64) -> Vec<Peer> {
    let mut servers = if context.is_own_site(site) {
        list_member_peers(context, get_own_servers(context))
    } else {
        (context.directory.sites.get(&site).into_iter())
            .flat_map(Site::iter_usable_servers)
            .map(|(node, address)| (node, Some(address)))
            .collect()
    };
    servers.sort_by_cached_key(|(node, _)| compute_rank_key(subject, node.0));
    servers
}

/// Returns the mirrors of `site` in rank order. A shore site is one of its own replicas.
pub fn find_mirrors(context: &Context, site: SiteId) -> Vec<Peer> {
    let subject = get_mirror_subject(site);
    let directory = &context.directory;
    // A congested mirror is better than none.
    let hosts = ([&directory.hosting_sites, &directory.live_shore_sites].into_iter())
        .map(|hosts| Vec::from_iter(hosts.iter().copied().filter(|host| *host != site)))
        .find(|hosts| !hosts.is_empty())
        .unwrap_or_default();
    rank_replicas(subject, &hosts)
        .take(REPLICA_COUNT - usize::from(!context.directory.is_vessel(site)))
        .filter_map(|(host, rank)| rank_servers(context, host, subject).get(rank).copied())
        .collect()
}

/// Whether the peer on `connection` knows the same sites as this process.
fn shares_directory(context: &Context, connection: ConnectionId) -> bool {
    context
        .links
        .get(connection)
        .is_some_and(|link| link.sites_hash == context.directory.announced_hashes.1)
}

pub fn require_peer_link(context: &mut Context, (node, address): Peer) -> Option<ConnectionId> {
    let Some(address) = address else {
        context.links.open_loopback(context.identity.clone());
        return Some(LOOPBACK);
    };
    let is_member = context.membership.get_address(node).is_some();
    let connection = context.links.require_link(
        address,
        if is_member {
            LinkKind::Site
        } else {
            LinkKind::Shore
        },
    )?;
    // Until the directories agree, the peer would refuse a site that it does not know.
    shares_directory(context, connection).then_some(connection)
}

/// Returns an established link to the best of `peers` that has one. Without any, it dials them
/// in order, each after the one before has proved slow or down.
pub fn choose_link(context: &mut Context, peers: Vec<Peer>) -> Option<ConnectionId> {
    let is_linked = |(_, address): &&Peer| {
        address.is_none_or(|address| context.links.find_dialled(address).is_some())
    };
    let linked: Vec<Peer> = peers.iter().filter(is_linked).copied().collect();
    if let Some(connection) = linked
        .into_iter()
        .find_map(|peer| require_peer_link(context, peer))
    {
        return Some(connection);
    }
    for peer in peers.into_iter().take(REPLICA_COUNT) {
        require_peer_link(context, peer);
        if peer
            .1
            .is_some_and(|address| context.links.is_dial_recent(address))
        {
            break;
        }
    }
    None
}

/// If the dials to `holders` fail, returns a dialled link to another node of their sites, such as the only
/// one that accepts TCP. That node fetches or hands on the logs that it is asked for or given.
pub fn require_relay(context: &mut Context, holders: &[Peer]) -> Option<ConnectionId> {
    let mut sites = Vec::new();
    for (_, address) in holders.iter().take(REPLICA_COUNT) {
        let address =
            address.filter(|address| context.links.dial_failures.contains_key(address))?;
        sites.extend(context.directory.find_site_at(address));
    }
    let links =
        (context.links).find_links(|_, peer| is_shore_node(peer) && sites.contains(&peer.site));
    let connection = links
        .into_iter()
        .find(|link| is_dialled(*link) && shares_directory(context, *link))?;
    context.links.keep_link(connection);
    Some(connection)
}

/// Whether the peer on `connection` is one that [`require_holder`] chooses from.
pub fn is_current_holder(context: &Context, site: SiteId, connection: ConnectionId) -> bool {
    let peer = context.links.get_peer(connection);
    peer.is_some_and(|peer| {
        rank_holders(context, site)
            .iter()
            .any(|(node, _)| *node == peer.node)
    })
}

/// Returns a link to a node that holds the logs of `site`. Each asker ranks the holders
/// differently, so the owners of one partition rarely share a server.
pub fn require_holder(context: &mut Context, site: SiteId) -> Option<ConnectionId> {
    choose_link(context, rank_holders(context, site))
}

/// Returns the members, this node among them, that have the most of this site's evidence.
fn list_own_site_holders(context: &Context) -> Vec<NodeId> {
    let (view, own_node) = (&context.membership.view, context.identity.node);
    let complete_holders = list_complete_holders(context);
    if context.logs.has_history_from(i64::MIN) || complete_holders.is_empty() && !context.is_leaf()
    {
        vec![own_node]
    } else if complete_holders.is_empty() {
        view.get_core().to_vec()
    } else {
        complete_holders
    }
}

pub fn rank_holders(context: &Context, site: SiteId) -> Vec<Peer> {
    let subject = context.identity.node.0;
    let mut holders = if context.is_own_site(site) {
        list_member_peers(context, &list_own_site_holders(context))
    } else if context.directory.live_shore_sites.contains(&site) {
        rank_servers(context, site, subject)
    } else {
        find_mirrors(context, site)
    };
    holders.sort_by_key(|(node, address)| (address.is_some(), compute_rank_key(subject, node.0)));
    holders
}

/// Whether the part of the shore site `site` that this process reaches has no complete holder.
pub fn lacks_history(context: &Context, site: SiteId) -> bool {
    match context.is_own_site(site) {
        true => context.membership.view.complete_holders.is_empty(),
        false => {
            (context.directory.sites.get(&site)).is_some_and(|site| site.has_incomplete_servers)
        }
    }
}

pub fn get_role_index(context: &Context) -> usize {
    context.membership.view.own_index
}

/// Iterates over the owners of `partition` in rank order: each one's site, and the node if
/// that is this node's site.
pub fn find_owners(
    context: &Context,
    partition: u16,
) -> impl Iterator<Item = (SiteId, Option<NodeId>)> {
    rank_replicas(partition.into(), &context.directory.hosting_sites)
        .take(REPLICA_COUNT)
        .map(move |(site, rank)| {
            let delegates = if context.is_own_site(site) {
                context.membership.view.get_delegates()
            } else {
                &[]
            };
            (
                site,
                rank_nodes(partition.into(), delegates.iter().copied())
                    .get(rank)
                    .copied(),
            )
        })
}

/// Returns the queue that the first owner of `key` has reported for its rule.
pub fn find_first_owner_queue(
    context: &Context,
    key: &hmesh_correlate::Key,
) -> Option<crate::context::QueueId> {
    let mut queues = context.busy_deciders.iter_queues(key.rule);
    queues.find_map(|(queue, site, partitions)| {
        let partition = key.get_partition();
        (partitions.contains(partition) && find_owners(context, partition).next()?.0 == site)
            .then_some(queue)
    })
}
