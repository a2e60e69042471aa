//! Decoding a peer's messages, authorizing them and routing them to their handlers.

use hmesh_identity::Role;

use super::Mesh;
use crate::api::{ConnectionId, Now};
use crate::fleet::is_shore_node;
use crate::link::LinkKind;
use crate::wire::{Message, Priority, SiteMessage};

impl Mesh {
    /// Passes a message that arrived on any channel of `connection`.
    pub fn handle_message(&mut self, now: Now, connection: ConnectionId, payload: &[u8]) {
        self.advance_clock(now);
        self.dispatch_message(connection, payload);
    }

    pub(super) fn dispatch_message(&mut self, connection: ConnectionId, payload: &[u8]) {
        let Some(peer) = self.links.get_peer(connection).cloned() else {
            return;
        };
        let Some(message) = Message::decode(payload) else {
            // The stream's dictionaries and byte counts cannot skip a message.
            return self.reject_link(connection, "message_malformed");
        };
        tracing::trace!(connection = connection.0, peer = peer.name, ?message);
        self.links
            .record_receipt(connection, &message, payload.len());
        if let Some(site) = self
            .directory
            .sites
            .get_mut(&peer.site)
            .filter(|_| is_shore_node(&peer))
        {
            site.suspected_since_ms = None;
        }
        if message.get_priority() != Some(Priority::Backlog) {
            self.route_message(connection, message);
        } else if !self.links.defer_message(connection, message, payload.len()) {
            self.reject_link(connection, "window_exceeded");
        }
    }

    pub(super) fn route_message(&mut self, connection: ConnectionId, message: Message) {
        let Some(peer) = self.links.get_peer(connection).cloned() else {
            return;
        };
        let is_shore_link = is_shore_node(&peer) && is_shore_node(&self.identity);
        match message {
            Message::Heartbeat { .. } => {}
            Message::Pieces(priority, batch) => self.handle_pieces(connection, priority, &batch),
            Message::Sync(site, message) => self.handle_sync_message((site, connection), message),
            Message::Site(message) => self.handle_site_message(connection, message),
            Message::Digests { control, sites } => self.handle_digests(connection, control, sites),
            Message::RequestSites { known } => self.handle_sites_request(connection, known),
            Message::Sites(records) => self.handle_sites(connection, records),
            Message::Delegates {
                delegates,
                contacts,
            } => self.handle_delegates(connection, delegates, contacts),
            Message::Presence {
                site,
                presence,
                age_ms,
            } => self.handle_presence(connection, site, presence, age_ms),
            Message::RequestLines(request, query) => {
                self.route_lines_query(Some((connection, request)), query);
            }
            Message::Lines(request, lines) => self.handle_lines(connection, request, lines),
            Message::RequestRelease(site, request) => {
                self.handle_release_request((site, connection), request)
            }
            Message::MirrorSilent(mirror) if is_shore_node(&peer) => {
                self.handle_silent_mirror(mirror)
            }
            Message::Proof {
                id,
                priority: Priority::Backlog,
                proof,
            } => self.handle_page(id, &proof),
            Message::RequestProof { id, site, query }
                if is_shore_link || peer.role == Role::Console =>
            {
                self.handle_proof_request(connection, id, site, query);
            }
            Message::Proof { id, proof, .. } if is_shore_link => {
                self.handle_proof(connection, id, proof)
            }
            Message::Facts(priority, batch) if is_shore_link => {
                self.handle_facts(connection, priority, &batch)
            }
            Message::FeedRequest(site, request) if is_shore_link => {
                self.handle_feed_request((site, connection), request)
            }
            Message::FeedReply(site, reply) if is_shore_link => {
                self.handle_feed_reply(connection, site, reply)
            }
            Message::Notice { site, verdict } if is_shore_link => {
                self.handle_notice(site, verdict.into_vec())
            }
            Message::RequestSettlement {
                id,
                site,
                proposed,
                oldest_ms,
            } if is_shore_link => {
                self.handle_settlement_request((site, connection), id, proposed, oldest_ms);
            }
            Message::ConfirmSettlement {
                id,
                site,
                partitions,
            } if is_shore_link => {
                self.handle_confirmation((site, connection), id, partitions);
            }
            _ => self.reject_link(connection, "message_unauthorized"),
        }
    }

    fn handle_site_message(&mut self, connection: ConnectionId, message: SiteMessage) {
        let link = self.links.get(connection);
        if link.is_none_or(|link| link.kind != LinkKind::Site) {
            return self.reject_link(connection, "message_unauthorized");
        }
        match message {
            SiteMessage::Suspect { suspect, accuser } => {
                self.broadcast_suspicion(suspect, accuser, Some(connection))
            }
            SiteMessage::RequestMembers { known } => self.handle_members_request(connection, known),
            SiteMessage::Members(members) => {
                self.membership.merge_members(members, &mut self.logs.trust)
            }
            SiteMessage::RequestSummary => self.handle_summary_request(connection),
            SiteMessage::Summary(summary) => self.handle_summary(connection, summary),
            SiteMessage::RequestCopies {
                id,
                contributions,
                positions,
            } => self.handle_copy_request(connection, id, &contributions, positions),
            SiteMessage::Copies {
                id,
                batch,
                searched,
            } => self.handle_copies(connection, id, &batch, &searched),
            SiteMessage::CopiesRefused { id, is_over_rate } => {
                self.handle_copy_refusal(connection, id, is_over_rate)
            }
        }
    }
}
