//! A second holder's signed statement that its site's logs have a verdict.
//!
//! A feed server could sign a verdict and never log it, so an owner ignores a server's own verdict about other
//! sites' evidence. The server therefore asks a neighbour in its tree for an attestation, and sends the verdict
//! again with that. If none arrives, the owner decides in its turn.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_identity::{Identity, Role, SignedMessage, SiteId};
use hmesh_verdict::Verdict;

use crate::context::Context;
use crate::link::LOOPBACK;
use crate::log::{Extent, Position, Stream};
use crate::site::replication::Replicator;
use crate::wire::{Attestation, Message, Priority, Purpose, SiteMessage};

/// The limit of each table. An evicted request costs a second verdict.
const MAX_OPEN_REQUESTS: usize = 4096;

pub fn build_attested_message(verdict: &[u8]) -> Vec<u8> {
    [
        b"hmesh attestation 1",
        &blake3::hash(verdict).as_bytes()[..],
    ]
    .concat()
}

/// Whether `attestation` of `verdict` is by a node of `site` other than `decider`, whose key is not revoked.
pub fn is_attestation_valid(
    context: &mut Context,
    (site, decider): (SiteId, &Identity),
    verdict: &[u8],
    attestation: &Attestation,
) -> bool {
    let trust = &mut context.logs.trust;
    (trust.verify_certificate(&attestation.certificate)).is_some_and(|signer| {
        (signer.role, signer.site) == (Role::Node, site)
            && signer.node != decider.node
            && !trust.is_revoked(&signer)
            && trust.verify_signatures(vec![SignedMessage {
                key: signer.public_key,
                message: build_attested_message(verdict),
                signature: attestation.signature,
            }])
    })
}

fn evict_if_full<T>(requests: &mut BTreeMap<Position, T>) {
    if requests.len() >= MAX_OPEN_REQUESTS {
        requests.pop_first();
    }
}

#[derive(Default)]
pub struct Attester {
    /// This node's verdicts whose attestations are requested, with the owners' channels that await each.
    sent_requests: BTreeMap<Position, Vec<(ConnectionId, Priority)>>,
    /// The neighbours' requests that have overtaken their verdicts.
    received_requests: BTreeMap<Position, ConnectionId>,
}

impl Attester {
    /// Requests an attestation for the feeds on `connections`, if they would ignore the verdict at `position`.
    pub fn request_attestation(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        (position, priority): (Position, Priority),
        connections: impl IntoIterator<Item = ConnectionId>,
    ) -> Option<()> {
        let log = position.log;
        (log.stream == Stream::Verdict && log.origin == context.identity.node).then_some(())?;
        let remote = (connections.into_iter()).filter(|connection| *connection != LOOPBACK);
        let recipients = Vec::from_iter(remote.map(|connection| (connection, priority)));
        recipients.first()?;
        let verdict = Verdict::decode(&context.logs.read_entry(position)?).ok()?;
        verdict.body.sites.iter().find(|site| **site != log.site)?;
        let mut holders = replicator.find_inbound(log.site, Purpose::Tree);
        holders.retain(|connection| {
            (context.links.get(*connection))
                .is_some_and(|link| link.peer_filter.extent != Extent::OwnLogs)
        });
        let holder = holders[(position.sequence as usize).checked_rem(holders.len())?];
        let request = SiteMessage::RequestAttestation(position);
        context.links.send(holder, Message::Site(request));
        evict_if_full(&mut self.sent_requests);
        let awaiting = self.sent_requests.entry(position).or_default();
        awaiting.retain(|recipient| !recipients.contains(recipient));
        awaiting.extend(recipients);
        Some(())
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        position: Position,
    ) {
        if position.log.stream == Stream::Verdict && context.is_own_site(position.log.site) {
            evict_if_full(&mut self.received_requests);
            self.received_requests.insert(position, connection);
            if context.logs.held.contains(position) {
                self.answer_request(context, position);
            }
        }
    }

    /// Attests the held verdict at `position` if that is requested. A leaf passes no verdict on to a console.
    pub fn answer_request(&mut self, context: &mut Context, position: Position) -> Option<()> {
        let connection = self.received_requests.remove(&position)?;
        (!context.is_leaf() && !context.logs.is_invalid_or_revoked(position)).then_some(())?;
        let message = build_attested_message(&context.logs.read_entry(position)?);
        let attestation = Attestation {
            certificate: context.credentials.identity().certificate.clone(),
            signature: context.credentials.sign(&message),
        };
        let answer = SiteMessage::Attestation(position, attestation);
        context.links.send(connection, Message::Site(answer));
        Some(())
    }

    /// Sends the verdict at `position` with `attestation` to the owners that await it, and whose links have room.
    pub fn handle_attestation(
        &mut self,
        context: &mut Context,
        position: Position,
        attestation: Attestation,
    ) -> Option<()> {
        let recipients = self.sent_requests.remove(&position)?;
        let verdict = context.logs.read_entry(position)?;
        for (connection, priority) in recipients {
            if (context.links.get(connection)).is_some_and(|link| link.has_window(priority)) {
                let message =
                    Message::AttestedVerdict(priority, verdict.clone().into(), attestation.clone());
                context.links.send(connection, message);
            }
        }
        Some(())
    }
}
