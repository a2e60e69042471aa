//! Membership messages on a site's links: suspicions and member lists.

use hmesh_identity::NodeId;

use crate::api::ConnectionId;
use crate::mesh::Mesh;
use crate::wire::{Message, Purpose, SiteMessage};

impl Mesh {
    /// Sends a suspicion along the tree, except back to `source`.
    pub(crate) fn broadcast_suspicion(
        &mut self,
        suspect: NodeId,
        accuser: NodeId,
        source: Option<ConnectionId>,
    ) {
        if !self.membership.handle_accusation(suspect, accuser) {
            return;
        }
        for connection in self
            .subscriptions
            .find_inbound(self.identity.site, Purpose::Tree)
        {
            if Some(connection) != source {
                self.links.send(
                    connection,
                    Message::Site(SiteMessage::Suspect { suspect, accuser }),
                );
            }
        }
    }

    /// Requests the members that the peer on `connection` knows and this node does not.
    pub(crate) fn request_members(&mut self, connection: ConnectionId) {
        let known = self
            .membership
            .list_members()
            .map(|(node, _)| node)
            .chain([self.identity.node])
            .collect();
        self.links.send(
            connection,
            Message::Site(SiteMessage::RequestMembers { known }),
        );
    }

    /// Sends the members that are not in `known`.
    pub(crate) fn handle_members_request(
        &mut self,
        connection: ConnectionId,
        mut known: Vec<NodeId>,
    ) {
        let Some(link) = self.links.get_mut(connection) else {
            return;
        };
        // Each new choice of this node as a lazy peer starts with a whole summary.
        link.summary_cursor = 0;
        known.sort();
        let unknown = self
            .membership
            .list_members()
            .filter(|(node, _)| known.binary_search(node).is_err());
        let members: Vec<_> = unknown.map(|(_, member)| member).collect();
        if !members.is_empty() {
            self.links
                .send(connection, Message::Site(SiteMessage::Members(members)));
        }
    }
}
