//! Short signed messages between the processes that have outputs, with which they agree on one sender.
//!
//! A node's announcement travels along its site's tree, and a console's along the links of the
//! annotations. Nothing stores or repeats one. The payload is opaque here.

use std::collections::VecDeque;

use hmesh_api::{ConnectionId, Output};
use hmesh_identity::{Role, SignedMessage};

use crate::context::{Context, MAX_CLOCK_SKEW_MS};
use crate::encoding::{compute_hash, encode};
use crate::log::ANNOTATION_SCOPE;
use crate::site::replication::Replicator;
use crate::wire::{Announcement, Message, Purpose};

const MAX_PAYLOAD_BYTES: usize = 16 << 10;
/// A cycle in the links ends within this time.
const MEMORY_MS: i64 = 5000;
/// The most announcements that a process relays in [`MEMORY_MS`].
const MAX_RECENT_COUNT: usize = 1000;

fn encode_signed_part(unix_ms: i64, payload: &[u8]) -> Vec<u8> {
    encode(&("hmesh announcement", unix_ms, payload))
}

/// The hashes of the recent announcements, each with its time of arrival.
#[derive(Default)]
pub struct Announcements(VecDeque<(u64, i64)>);

impl Announcements {
    /// Signs and spreads `payload`.
    pub fn send_announcement(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        payload: Vec<u8>,
    ) {
        let unix_ms = context.unix_ms.saturating_sub(context.clock_error_ms);
        let announcement = Announcement {
            is_from_console: context.identity.role == Role::Console,
            unix_ms,
            certificate: context.identity.certificate.clone(),
            signature: context
                .credentials
                .sign(&encode_signed_part(unix_ms, &payload)),
            payload: payload.into(),
        };
        self.relay_announcement(context, replicator, None, &announcement);
    }

    /// Returns whether `announcement` is new, and has come over a link of its kind.
    fn relay_announcement(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        source: Option<ConnectionId>,
        announcement: &Announcement,
    ) -> bool {
        let links = match announcement.is_from_console {
            true => replicator.find_inbound(ANNOTATION_SCOPE, Purpose::Annotations),
            false => replicator.find_inbound(context.identity.site, Purpose::Tree),
        };
        while (self
            .0
            .pop_front_if(|(_, time_ms)| context.clock_ms - *time_ms > MEMORY_MS))
        .is_some()
        {}
        let hash = compute_hash(announcement);
        if source.is_some_and(|source| !links.contains(&source))
            || self.0.iter().any(|(other, _)| *other == hash)
        {
            return false;
        }
        if self.0.len() >= MAX_RECENT_COUNT || announcement.payload.len() > MAX_PAYLOAD_BYTES {
            context.count_drop("announcement_over_limit");
            return false;
        }
        self.0.push_back((hash, context.clock_ms));
        for connection in links.into_iter().filter(|link| Some(*link) != source) {
            (context.links).send(
                connection,
                Message::Announcement(Box::new(announcement.clone())),
            );
        }
        true
    }

    /// Relays a peer's announcement, and gives it to this process's outputs if it is authentic and recent.
    pub fn handle_announcement(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        source: ConnectionId,
        announcement: Announcement,
    ) {
        if !self.relay_announcement(context, replicator, Some(source), &announcement)
            || !context.config.has_outputs
            || announcement.is_from_console != (context.identity.role == Role::Console)
        {
            return;
        }
        let now_ms = context.unix_ms.saturating_sub(context.clock_error_ms);
        let sender = context
            .logs
            .trust
            .verify_certificate(&announcement.certificate);
        let sender = sender.filter(|sender| {
            let signed = SignedMessage {
                key: sender.public_key,
                message: encode_signed_part(announcement.unix_ms, &announcement.payload),
                signature: announcement.signature,
            };
            sender.role == context.identity.role
                && (sender.role == Role::Console || context.is_own_site(sender.site))
                && sender.node != context.identity.node
                && !context.logs.trust.is_revoked(sender)
                && !context.is_expired(sender)
                && announcement.unix_ms.abs_diff(now_ms) <= MAX_CLOCK_SKEW_MS as u64
                && signed.verify()
        });
        match sender {
            Some(sender) => context.outputs.push_back(Output::Announcement {
                sender: sender.node,
                payload: announcement.payload.into_vec(),
            }),
            None => context.count_drop("announcement_invalid"),
        }
    }
}
