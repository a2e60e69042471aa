//! Refusing a revoked peer, which may know that its revocation is void.
//!
//! The two ends compare no control records. So the connection stays open briefly, without a link, and
//! the peer may answer its revocation with that of the signer.

use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_identity::{Identity, PublicKey};

use super::revocation::{is_known_ashore, is_signed_under, read_revocations};
use super::{Control, decode_record};
use crate::context::Context;
use crate::fleet::directory::{is_shore_node, is_vessel_node};
use crate::link::{LinkKind, is_dialled};
use crate::site::flood_backup::BackupHolder;
use crate::wire::Message;

/// How long a revoked peer may take to answer, on VSAT.
const ANSWER_TIMEOUT_MS: i64 = 5000;
/// The most revocations in one answer.
const MAX_ANSWER_RECORDS: usize = 4;
/// The most messages of a revoked peer that are read. Its initial messages precede its answer.
const MAX_MESSAGE_COUNT: usize = 64;

/// An open connection to a revoked peer.
pub struct Rejection {
    peer: Arc<Identity>,
    /// The signer of the revocation that the peer was sent.
    signer: Arc<Identity>,
    deadline_ms: i64,
    message_count: usize,
}

/// Returns the key that `record` revokes, and the signer that it names. The signature is not checked.
fn decode_revocation(context: &mut Context, record: &[u8]) -> Option<(PublicKey, Arc<Identity>)> {
    let (piece, entry) = decode_record(record).ok()?;
    let public_key = entry.command.get_revoked_key()?;
    let signer = (context.logs.trust).verify_certificate(piece.certificate.as_ref()?)?;
    Some((public_key, signer))
}

fn send_revocation(context: &mut Context, connection: ConnectionId, record: Vec<u8>) {
    (context.links).send_last(connection, &Message::Revocation(record.into()));
}

/// Dials a member that refuses this node's pings. It answers with the revocation, which a refusal lacks.
pub(super) fn request_own_revocation(context: &mut Context) {
    if !context.logs.trust.is_revoked(&context.identity)
        && let Some(address) = context.membership.find_refusing_address()
    {
        context.links.require_link(address, LinkKind::Site);
    }
}

impl Control {
    /// Removes the link on `connection`, and sends `peer` its revocation, which it could not fetch any more.
    pub fn reject_revoked_peer(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        peer: &Identity,
    ) {
        let record = read_revocations(context, &self.records, peer, 1).pop();
        let revocation = (record.as_ref()).and_then(|record| decode_revocation(context, record));
        let (Some(record), Some((_, signer)), false) =
            (record, revocation, peer.node == context.identity.node)
        else {
            return context.reject_link(connection, "peer_revoked");
        };
        send_revocation(context, connection, record);
        context.count_drop("peer_revoked");
        context.remove_link(connection, true);
        let rejection = Rejection {
            peer: Arc::new(peer.clone()),
            signer,
            deadline_ms: context.clock_ms + context.links.scale_delay(ANSWER_TIMEOUT_MS),
            message_count: 0,
        };
        self.rejections.insert(connection, rejection);
    }

    /// If `record` revokes this process, closes `connection`, or sends the revocations that void `record`.
    pub(super) fn answer_revocation(
        &self,
        context: &mut Context,
        connection: ConnectionId,
        record: &[u8],
    ) {
        let Some((_, signer)) = decode_revocation(context, record)
            .filter(|(key, _)| is_signed_under(&context.identity, *key))
        else {
            return;
        };
        for answer in read_revocations(context, &self.records, &signer, MAX_ANSWER_RECORDS) {
            send_revocation(context, connection, answer);
        }
        if context.logs.trust.is_revoked(&context.identity) {
            if (context.links.get_peer(connection)).is_some_and(|peer| is_shore_node(peer)) {
                context.links.shore_rejection_ms = Some(context.clock_ms);
            }
            context.close_link(connection, is_dialled(connection));
        }
    }

    /// Handles a message on a connection without a link. Of a revoked peer's messages, only a valid
    /// operator's revocation of the signer of the peer's own revocation is applied.
    ///
    /// A stolen key may have revoked that operator on board too. So a vessel also accepts a revoked
    /// operator from a shore node that it has dialled, until the shore has applied that node's revocation.
    pub fn handle_rejected_message(
        &mut self,
        context: &mut Context,
        backups: &mut BackupHolder,
        connection: ConnectionId,
        payload: &[u8],
    ) {
        let Some(rejection) = (self.rejections.get_mut(&connection))
            .filter(|rejection| rejection.message_count < MAX_MESSAGE_COUNT)
        else {
            return;
        };
        rejection.message_count += 1;
        let Some((Message::Revocation(record), _)) = Message::decode_known_part(payload) else {
            return;
        };
        let peer = rejection.peer.clone();
        let accepts_revoked_signer = is_vessel_node(&context.identity)
            && is_shore_node(&peer)
            && is_dialled(connection)
            && !is_known_ashore(&self.records, |key| is_signed_under(&peer, key));
        let is_answer = decode_revocation(context, &record).is_some_and(|(key, signer)| {
            is_signed_under(&rejection.signer, key)
                && (accepts_revoked_signer || !context.logs.trust.is_revoked(&signer))
                && !context.is_expired(&signer)
        });
        if is_answer {
            self.apply_revocation_record(context, backups, Some(peer), &record);
        }
        // Each end may take the other for revoked.
        self.answer_revocation(context, connection, &record);
    }

    /// Closes the connections whose peers have had their time to answer, or are valid again.
    pub(super) fn close_rejected_connections(&mut self, context: &mut Context) {
        self.rejections.retain(|connection, rejection| {
            let is_waiting = context.clock_ms < rejection.deadline_ms
                && context.logs.trust.is_revoked(&rejection.peer);
            if !is_waiting {
                context.close_link(*connection, true);
            }
            is_waiting
        });
    }
}
