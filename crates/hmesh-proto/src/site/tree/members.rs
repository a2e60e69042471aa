//! Membership messages on a site's links: suspicions, member lists and rosters.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

use crate::context::Context;
use crate::link::is_dialled;
use crate::site::replication::Replicator;
use crate::wire::{MemberRecord, Message, Purpose, SiteMessage};

/// Sends each neighbour in the tree the records of the members that have changed.
#[derive(Default)]
pub(super) struct RosterRelay {
    /// The revision of the membership that each link has got.
    revisions: BTreeMap<ConnectionId, u64>,
}

impl RosterRelay {
    pub fn send_changes(&mut self, context: &mut Context, replicator: &Replicator) {
        if !context.membership.needs_roster() {
            return;
        }
        (self.revisions).retain(|connection, _| context.links.get(*connection).is_some());
        let revision = context.membership.get_revision();
        for connection in replicator.find_inbound(context.identity.site, Purpose::Tree) {
            let sent_revision = self.revisions.insert(connection, revision).unwrap_or(0);
            if sent_revision < revision {
                // A leaf has nearly all its hearsay from its parent.
                let skips_hearsay = context.is_leaf() && is_dialled(connection);
                let membership = &context.membership;
                let records = membership.list_records(|node, changed| {
                    changed > sent_revision && (!skips_hearsay || membership.is_first_hand(node))
                });
                send_roster(context, connection, records);
            }
        }
    }
}

fn send_roster(context: &mut Context, connection: ConnectionId, records: Vec<MemberRecord>) {
    if !records.is_empty() {
        (context.links).send(connection, Message::Site(SiteMessage::Roster(records)));
    }
}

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

/// Asks whether the peer on `connection` knows other members than this node.
pub(super) fn compare_members(context: &mut Context, connection: ConnectionId) {
    let request = SiteMessage::CompareMembers(context.membership.get_enrolment_hash());
    context.links.send(connection, Message::Site(request));
}

pub fn handle_members_hash(context: &mut Context, connection: ConnectionId, hash: u64) {
    // Each new choice of this node as a lazy peer starts with a whole summary.
    if let Some(link) = context.links.get_mut(connection) {
        link.summary_cursor = 0;
    }
    if hash != context.membership.get_enrolment_hash() {
        (context.links).send(connection, Message::Site(SiteMessage::MembersDiffer));
    }
}

/// Requests the members that the peer on `connection` knows, and this node does not.
pub fn request_members(context: &mut Context, connection: ConnectionId) {
    let known = context.membership.iter_enrolled().collect();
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
    known.sort();
    let is_unknown = |node: &NodeId| known.binary_search(node).is_err();
    send_members(context, connection, is_unknown);
    // The requester has discarded their records, and will not contact them.
    if context.membership.needs_roster() {
        let records = context.membership.list_records(|node, _| is_unknown(&node));
        send_roster(context, connection, records);
    }
}

/// Sends the members of `silent` that answer this node.
pub fn handle_addresses_request(
    context: &mut Context,
    connection: ConnectionId,
    mut silent: Vec<NodeId>,
) {
    context.membership.check_hearsay(&silent);
    silent.retain(|node| !context.membership.is_silent(*node));
    silent.sort();
    send_members(context, connection, |node| {
        silent.binary_search(node).is_ok()
    });
    if context.membership.needs_roster() && !silent.is_empty() {
        let records =
            (context.membership).list_records(|node, _| silent.binary_search(&node).is_ok());
        send_roster(context, connection, records);
    }
}
