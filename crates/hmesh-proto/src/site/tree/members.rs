//! Membership messages on a site's links: suspicions and member lists.

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

use crate::context::Context;
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose, SiteMessage};

/// Sends a suspicion along the tree, except back to `source`.
pub fn broadcast_suspicion(
    context: &mut Context,
    replicator: &Replicator,
    suspect: NodeId,
    accuser: NodeId,
    source: Option<ConnectionId>,
) {
    if !context.membership.handle_accusation(suspect, accuser) {
        return;
    }
    for connection in replicator.find_inbound(context.identity.site, Purpose::Tree) {
        if Some(connection) != source {
            context.links.send(
                connection,
                Message::Site(SiteMessage::Suspect { suspect, accuser }),
            );
        }
    }
}

/// Requests the members that the peer on `connection` knows, and this node does not.
pub(super) fn request_members(context: &mut Context, connection: ConnectionId) {
    let members = context.membership.list_members().map(|(node, _)| node);
    let known = members.chain([context.identity.node]).collect();
    let request = SiteMessage::RequestMembers { known };
    context.links.send(connection, Message::Site(request));
}

/// Requests the addresses of the silent members. Two nodes that have both changed their addresses
/// can find each other only that way.
pub(super) fn request_addresses(context: &mut Context, connection: ConnectionId) {
    let silent = context.membership.list_silent_members();
    if !silent.is_empty() {
        let request = SiteMessage::RequestAddresses { silent };
        context.links.send(connection, Message::Site(request));
    }
}

fn send_members(
    context: &mut Context,
    connection: ConnectionId,
    is_requested: impl Fn(&NodeId) -> bool,
) {
    let members: Vec<_> = (context.membership.list_members())
        .filter_map(|(node, member)| is_requested(&node).then_some(member))
        .collect();
    if !members.is_empty() {
        context
            .links
            .send(connection, Message::Site(SiteMessage::Members(members)));
    }
}

/// Sends the members that are not in `known`.
pub fn handle_members_request(
    context: &mut Context,
    connection: ConnectionId,
    mut known: Vec<NodeId>,
) {
    let Some(link) = context.links.get_mut(connection) else {
        return;
    };
    // Each new choice of this node as a lazy peer starts with a whole summary.
    link.summary_cursor = 0;
    known.sort();
    send_members(context, connection, |node| {
        known.binary_search(node).is_err()
    });
}

/// Sends the members of `silent` that answer this node.
pub fn handle_addresses_request(
    context: &mut Context,
    connection: ConnectionId,
    mut silent: Vec<NodeId>,
) {
    silent.retain(|node| !context.membership.is_silent(*node));
    silent.sort();
    send_members(context, connection, |node| {
        silent.binary_search(node).is_ok()
    });
}
