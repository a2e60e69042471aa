//! Sends each certificate and each verdict's rule once on a channel between shore processes.
//!
//! They are over half of a sampled verdict, and a third of a proof.

use hmesh_api::{ConnectionId, MAX_MESSAGE_BYTES};
use hmesh_verdict::list_repeated_strings;

use super::{Link, Links};
use crate::wire::{Message, Priority, SummaryReply};

impl Link {
    /// Returns `payload`, which encodes `message`, as a [`Message::Packed`] if the peer accepts that and it has
    /// repeated strings. `strings` are those of a [`Message::Pieces`].
    pub(super) fn pack_payload(
        &mut self,
        (message, payload): (&Message, Vec<u8>),
        mut strings: Vec<Vec<u8>>,
    ) -> Vec<u8> {
        let Some(priority) = message.get_priority().filter(|_| self.accepts_packed) else {
            return payload;
        };
        match message {
            Message::Proof { proof, .. } => {
                strings.extend((proof.certificates.iter()).map(|one| one.as_bytes().to_vec()))
            }
            Message::SummaryReply(_, _, SummaryReply::Verdict(_, verdict)) => {
                strings = list_repeated_strings(verdict)
            }
            Message::AttestedVerdict(_, verdict, attestation) => {
                strings = list_repeated_strings(verdict);
                strings.push(attestation.certificate.as_bytes().to_vec());
            }
            _ => {}
        }
        // New strings make a message a few bytes longer.
        if strings.is_empty() || payload.len() > MAX_MESSAGE_BYTES / 2 {
            return payload;
        }
        let packer = self.flows[priority as usize].packer.get_or_insert_default();
        Message::Packed(priority, packer.pack_message(&payload, &strings).into()).encode()
    }
}

impl Links {
    /// Returns the message in a [`Message::Packed`], or `None` if that is malformed.
    pub fn unpack_message(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        packed: &[u8],
    ) -> Option<Message> {
        let link = self.links.get_mut(&connection)?;
        let unpacker = link.flows[priority as usize]
            .unpacker
            .get_or_insert_default();
        let payload = unpacker.unpack_message(packed, MAX_MESSAGE_BYTES)?;
        let (message, _) = Message::decode_known_part(&payload)?;
        link.record_proof_progress(&message, self.clock_ms);
        (message.get_priority() == Some(priority) && !matches!(message, Message::Packed(..)))
            .then_some(message)
    }
}
