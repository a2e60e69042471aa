//! Storing the directory, and exchanging it on every link.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hmesh_api::ConnectionId;
use hmesh_identity::{Role, SiteId};
use rand::seq::IndexedRandom;

use crate::context::Context;
use crate::encoding::compute_hash;
use crate::fleet::directory::{MAX_CONTACTS, is_shore_node, is_vessel_node};
use crate::link::{LOOPBACK, LinkKind, is_dialled};
use crate::routing::{get_own_servers, lacks_history};
use crate::wire::{Message, Reach, ServerList, SiteRecord};

const MAX_SERVERS: usize = 128;
const GOSSIPED_CONTACTS: usize = 4;
const SITES_STATE: &str = "sites";
/// True from a console's start without verdicts until it has caught up.
const REFILLING_STATE: &str = "refilling";

pub fn load_directory(context: &mut Context) {
    if context.identity.role == Role::Node {
        context
            .directory
            .certify_site(&context.identity, Vec::new());
    }
    for site in context.config.sites.clone() {
        context.directory.add_site(site);
    }
    for record in context.load_state::<Vec<SiteRecord>>(SITES_STATE) {
        accept_site(context, record);
    }
    if context.identity.role == Role::Console {
        let is_refilling = context.load_state::<bool>(REFILLING_STATE)
            || !(context.logs.held.iter_logs()).any(|log| log.stream.is_verdict());
        context.directory.is_console_ready = context.directory.sites.is_empty() || !is_refilling;
        if !context.directory.is_console_ready {
            context.store_state(REFILLING_STATE, &true);
        }
    }
}

/// Records that this console has caught up, so that it is also ready after a restart.
pub(super) fn finish_refill(context: &mut Context) {
    if !std::mem::replace(&mut context.directory.is_console_ready, true) {
        context.store_state_after_sync(REFILLING_STATE, &false);
    }
}

/// Returns false if the site is new and `record` does not certify it.
fn accept_site(context: &mut Context, record: SiteRecord) -> bool {
    if context.directory.is_certified(record.site) {
        return true;
    }
    let member = (context.logs.trust.verify_certificate(&record.certificate))
        .filter(|member| member.role == Role::Node && member.site == record.site);
    if let Some(member) = &member {
        context.directory.certify_site(member, record.contacts);
    }
    member.is_some()
}

pub fn handle_sites(context: &mut Context, connection: ConnectionId, records: Vec<SiteRecord>) {
    if !records
        .into_iter()
        .all(|record| accept_site(context, record))
    {
        context.reject_link(connection, "site_uncertified");
    }
    context.request_reconciliation();
}

pub fn handle_sites_request(context: &mut Context, connection: ConnectionId, known: Vec<SiteId>) {
    let Some(link) = context.links.get_mut(connection) else {
        return;
    };
    let known: BTreeSet<&SiteId> = known.iter().chain(&link.sent_sites).collect();
    // A vessel has no use for other vessels, whose certificates would load its downlink.
    let is_for_vessel = link.peer.as_ref().is_some_and(|peer| is_vessel_node(peer));
    let mut records = context.directory.export_sites(GOSSIPED_CONTACTS);
    records.retain(|record| {
        !(known.contains(&record.site) || is_for_vessel && context.directory.is_vessel(record.site))
    });
    if !records.is_empty() {
        link.sent_sites
            .extend(records.iter().map(|record| record.site));
        context.links.send(connection, Message::Sites(records));
    }
}

pub fn store_directory(context: &mut Context) {
    let sites = context.directory.export_sites(4 * GOSSIPED_CONTACTS);
    let hash = compute_hash(&sites);
    if std::mem::replace(&mut context.directory.stored_hash, hash) != hash {
        context.store_state(SITES_STATE, &sites);
    }
}

fn compute_hashes(context: &Context) -> (u64, u64) {
    (
        context.directory.control_hash,
        compute_hash(&context.directory.list_sites()),
    )
}

/// Learns the peer's site from its certificate, and sends the initial messages of a link.
pub fn send_initial_messages(context: &mut Context, connection: ConnectionId) {
    let Some(link) = context.links.get(connection) else {
        return;
    };
    let address = (link.kind != LinkKind::Site).then_some(link.address);
    let dialled = address.filter(|_| is_dialled(connection));
    if let Some(peer) = link.peer.as_ref().filter(|peer| peer.role == Role::Node) {
        context
            .directory
            .certify_site(peer, Vec::from_iter(address));
        if let Some(site) = context.directory.sites.get_mut(&peer.site) {
            site.reached
                .extend(dialled.map(|address| (peer.node, address)));
        }
    }
    if let Some(address) = dialled {
        let is_seed = (context.directory.sites.values()).any(|site| site.seeds.contains(&address));
        context
            .links
            .send(connection, Message::Dialled { address, is_seed });
    }
    if context.directory.awaits_shore_blocks {
        crate::control::responses::send_refill_state(context, connection);
    }
    let (control, sites) = compute_hashes(context);
    context
        .links
        .send(connection, Message::StateHashes { control, sites });
    send_first_server_list(context, connection);
}

fn get_reach(context: &Context) -> Reach {
    if !context.membership.view.has_responsive_majority {
        return Reach::SiteMinority;
    }
    let directory = &context.directory;
    let mut sites = directory.list_shore_sites();
    sites.retain(|site| !directory.sites[site].is_dial_out());
    if directory.live_shore_sites.len() * 2 > sites.len() {
        Reach::Shore
    } else {
        Reach::Site
    }
}

fn build_server_list(context: &Context) -> Option<ServerList> {
    let (membership, view) = (&context.membership, &context.membership.view);
    let untested = view
        .get_delegates()
        .iter()
        .filter(|node| !view.open.contains(node));
    (is_shore_node(&context.identity) && view.ready_count > 0).then(|| ServerList {
        servers: get_own_servers(context)
            .iter()
            .map(|node| (*node, membership.get_public_address(*node)))
            .collect(),
        is_open: !view.open.is_empty(),
        untested: untested
            .filter_map(|node| membership.get_public_address(*node))
            .collect(),
        contacts: Vec::new(),
        is_sender_exhausted: membership.is_exhausted()
            || membership.is_slow() && !get_own_servers(context).contains(&context.identity.node)
            || (context.directory.avoided_sites).contains(&context.identity.site),
        sender_reach: get_reach(context),
        lacks_history: lacks_history(context, context.identity.site),
        has_sender_console: !(context
            .links
            .find_links(|_, peer| peer.role == Role::Console))
        .is_empty(),
    })
}

fn send_first_server_list(context: &mut Context, connection: ConnectionId) {
    let contact_count = match context.links.get(connection).map(|link| link.kind) {
        Some(LinkKind::Shore) => MAX_CONTACTS,
        Some(LinkKind::Satellite) => GOSSIPED_CONTACTS,
        _ => return,
    };
    if let Some(mut list) = build_server_list(context) {
        let members = context
            .membership
            .view
            .order
            .iter()
            .rev()
            .filter(|node| **node != context.identity.node);
        list.contacts = members
            .filter_map(|node| context.membership.get_public_address(*node))
            .take(contact_count)
            .collect();
        context.links.send(connection, Message::Servers(list));
    }
}

/// Tells the vessels of the announced servers that have gone silent. Their mirrors do so too, but
/// may have failed together.
fn report_silent_servers(context: &mut Context) {
    for (node, _) in &context.directory.announced_servers.servers {
        if context.membership.is_silent(*node) {
            for vessel in context
                .links
                .find_links(|link, _| link.kind == LinkKind::Satellite)
            {
                context.links.send(vessel, Message::MirrorSilent(*node));
            }
        }
    }
}

/// Tells every peer of a change in the hashes or in this site's servers.
pub fn announce_changes(context: &mut Context) {
    let hashes = compute_hashes(context);
    let has_new_hashes =
        std::mem::replace(&mut context.directory.announced_hashes, hashes) != hashes;
    let new_servers =
        build_server_list(context).filter(|list| *list != context.directory.announced_servers);
    if let Some(list) = &new_servers {
        report_silent_servers(context);
        context.directory.announced_servers = list.clone();
    } else if !has_new_hashes {
        return;
    }
    for connection in context
        .links
        .find_links(|_, _| true)
        .into_iter()
        .filter(|link| *link != LOOPBACK)
    {
        if has_new_hashes {
            context.links.send(
                connection,
                Message::StateHashes {
                    control: hashes.0,
                    sites: hashes.1,
                },
            );
        }
        if let Some(list) = &new_servers
            && context
                .links
                .get(connection)
                .is_some_and(|link| link.kind != LinkKind::Site)
        {
            context
                .links
                .send(connection, Message::Servers(list.clone()));
        }
    }
    if has_new_hashes {
        store_directory(context);
    }
}

pub fn handle_hashes(context: &mut Context, connection: ConnectionId, control: u64, sites: u64) {
    if let Some(link) = context.links.get_mut(connection) {
        link.control_hash = Some(control);
        link.sites_hash = sites;
    }
    if sites != compute_hashes(context).1 {
        context.links.send(
            connection,
            Message::RequestSites {
                known: context.directory.list_sites(),
            },
        );
    }
    context.request_reconciliation();
}

pub fn handle_servers(context: &mut Context, connection: ConnectionId, list: ServerList) {
    let Some(link) = context
        .links
        .get_mut(connection)
        .filter(|link| link.kind != LinkKind::Site)
    else {
        return;
    };
    let Some(peer) = link.peer.clone().filter(|peer| is_shore_node(peer)) else {
        return;
    };
    let Some(site) = context.directory.sites.get_mut(&peer.site) else {
        return;
    };
    link.servers = (list.servers.into_iter().take(MAX_SERVERS))
        .map(|(node, address)| {
            (
                node,
                site.reached
                    .get(&node)
                    .copied()
                    .or(address)
                    .unwrap_or(link.address),
            )
        })
        .collect();
    link.is_peer_exhausted = list.is_sender_exhausted;
    link.is_peer_side_closed = !list.is_open;
    link.peer_reach = Some(list.sender_reach);
    link.is_peer_side_incomplete = list.lacks_history;
    link.has_peer_console = list.has_sender_console;
    site.substitutes.record_members(&list.contacts);
    site.add_contacts(list.contacts);
    site.servers = link.servers.clone();
    site.has_minority_servers = link.is_peer_in_minority();
    site.has_incomplete_servers = link.is_peer_side_incomplete;
    site.is_open = list.is_open || site.is_open && site.has_minority_servers;
    if context.identity.role == Role::Console
        && let Some(address) = list.untested.choose(&mut context.random)
        && context.links.take_search_token()
    {
        context.links.dial_link(*address, LinkKind::Shore);
    }
    if site.servers.is_empty() || site.has_minority_servers {
        restore_servers(context, peer.site);
    }
    context.request_reconciliation();
}

/// Takes the servers of `site` from the link that was heard last, and from the site's majority if any
/// link leads there. A peer announces its own side of a network partition, and only when that changes.
pub fn restore_servers(context: &mut Context, site: SiteId) {
    let connections = context
        .links
        .find_links(|link, peer| peer.site == site && !link.servers.is_empty());
    let links = connections
        .into_iter()
        .filter_map(|connection| context.links.get(connection));
    if let Some(link) =
        links.max_by_key(|link| (!link.is_peer_in_minority(), link.last_received_ms))
        && let Some(site) = context.directory.sites.get_mut(&site)
    {
        site.servers = link.servers.clone();
        site.has_minority_servers = link.is_peer_in_minority();
        site.has_incomplete_servers = link.is_peer_side_incomplete;
    }
}

/// Handles the report of the peer on `connection` that it has dialled this node at `address`.
///
/// That shows an inbound port unless a firewall took the dial for a reply. Nothing dials a vessel or
/// a console. A shore node may have been dialled before a restart, so only a seed believes it.
pub fn handle_dialled(
    context: &mut Context,
    connection: ConnectionId,
    address: SocketAddr,
    is_seed: bool,
) {
    let links = &context.links;
    let Some(link) = links
        .get(connection)
        .filter(|link| link.kind != LinkKind::Site)
    else {
        return;
    };
    let may_be_reply = link.peer.as_ref().is_some_and(|peer| is_shore_node(peer))
        && (!is_seed || links.has_sent_to(link.address));
    if !is_dialled(connection) && !may_be_reply {
        context.membership.announce_open(address);
    }
}
