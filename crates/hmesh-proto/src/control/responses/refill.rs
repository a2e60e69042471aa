//! Whether a process that started with an empty disk has the fleet's blocks.
//!
//! Its peers may be empty too, so it tells them that it waits, and stops waiting only once it has the commands
//! and the response logs of a peer that does not wait. An empty disk cannot tell a new fleet from a wipe, so
//! the shore also stops waiting once most nodes of every shore site have turned out to be empty.

use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_identity::{Identity, SiteId, Uplink};

use super::{Responses, has_responding_rule};
use crate::context::Context;
use crate::fleet::directory::{is_shore_node, is_vessel_node};
use crate::link::LOOPBACK;
use crate::log::RESPONSE_SCOPE;
use crate::site::replication::Replicator;
use crate::wire::{ControlMessage, Message, Purpose};

const STATE_NAME: &str = "awaits-shore-blocks";

fn set_awaits_shore_blocks(context: &mut Context, is_awaiting: bool) {
    context.directory.awaits_shore_blocks = is_awaiting;
    // The next sync makes this durable, together with the entries that it describes.
    (context.logs.storage).store_state(STATE_NAME, vec![u8::from(is_awaiting)]);
}

/// Tells the peer on `connection` whether this process waits. On a new link, it must precede `StateHashes`.
pub fn send_refill_state(context: &mut Context, connection: ConnectionId) {
    let directory = &context.directory;
    let empty_sites = (directory.awaits_shore_blocks).then(|| directory.empty_shore_sites.clone());
    let message = ControlMessage::BlocksAwaited(empty_sites);
    context.links.send(connection, Message::Control(message));
}

fn broadcast_refill_state(context: &mut Context) {
    for connection in context.links.find_links(|_, _| true) {
        if connection != LOOPBACK {
            send_refill_state(context, connection);
        }
    }
}

fn add_empty_sites(context: &mut Context, mut sites: BTreeSet<SiteId>) {
    let directory = &mut context.directory;
    sites.retain(|site| {
        directory.is_shore_site(*site) && !directory.empty_shore_sites.contains(site)
    });
    if directory.awaits_shore_blocks && is_shore_node(&context.identity) && !sites.is_empty() {
        directory.empty_shore_sites.append(&mut sites);
        broadcast_refill_state(context);
    }
}

pub fn handle_blocks_awaited(
    context: &mut Context,
    connection: ConnectionId,
    empty_sites: Option<BTreeSet<SiteId>>,
) {
    let Some(link) = context.links.get_mut(connection) else {
        return;
    };
    link.is_peer_awaiting_blocks = empty_sites.is_some();
    if link.peer.as_deref().is_some_and(is_shore_node) {
        add_empty_sites(context, empty_sites.unwrap_or_default());
    }
}

/// A vessel may have been away for weeks, so it completes only its own members.
fn may_be_source(context: &Context, peer: &Identity) -> bool {
    peer.node != context.identity.node && (!is_vessel_node(peer) || context.is_own_site(peer.site))
}

impl Responses {
    /// Called at the start, before anything is logged.
    pub fn load_refill_state(&mut self, context: &mut Context) {
        let has_shore = is_shore_node(&context.identity)
            || (context.config.sites.iter()).any(|site| site.uplink != Uplink::Satellite);
        let is_awaiting = match context.logs.storage.load_state(STATE_NAME) {
            Some(state) => state != [0],
            None => context.logs.held.iter().next().is_none(),
        };
        if has_shore && is_awaiting {
            set_awaits_shore_blocks(context, true);
        }
    }

    /// Whether this process has all commands and response logs of peers that do not wait.
    fn has_complete_source(&self, context: &Context, replicator: &Replicator) -> bool {
        let sources = context.links.find_links(|link, peer| {
            let has_commands = (link.control_hash).map_or(link.has_sent_all_records, |hash| {
                hash == context.directory.control_hash
            });
            has_commands && !link.is_peer_awaiting_blocks && may_be_source(context, peer)
        });
        let has_sent_logs = |connection: &ConnectionId| {
            (context.links.get_peer(*connection)).is_some_and(|peer| may_be_source(context, peer))
                && (replicator.get_inbound(&(RESPONSE_SCOPE, *connection)))
                    .is_some_and(|inbound| inbound.is_caught_up() && inbound.is_server_ready)
        };
        !sources.is_empty()
            && (!has_responding_rule(context)
                || self.unread.is_empty()
                    && (replicator
                        .find_inbound(RESPONSE_SCOPE, Purpose::Responses)
                        .iter())
                    .any(has_sent_logs))
    }

    fn is_shore_empty(&self, context: &mut Context) -> bool {
        let membership = &context.membership;
        if !is_shore_node(&context.identity)
            || !membership.is_ready()
            || membership.view.get_minority().is_some()
        {
            return false;
        }
        let own_hash = context.directory.control_hash;
        let informed_peers = context.links.find_links(|link, peer| {
            link.control_hash.is_some_and(|hash| hash != own_hash)
                || context.is_own_site(peer.site)
                    && is_shore_node(peer)
                    && may_be_source(context, peer)
                    && !link.is_peer_awaiting_blocks
        });
        if !informed_peers.is_empty() {
            return false;
        }
        add_empty_sites(context, [context.identity.site].into());
        let directory = &context.directory;
        self.has_blocks(context)
            && (directory.list_shore_sites().iter())
                .all(|site| directory.empty_shore_sites.contains(site))
    }

    /// Ends the wait for the fleet's blocks, and tells the peers.
    pub fn reconcile_refill(&mut self, context: &mut Context, replicator: &mut Replicator) {
        // A peer must not take an earlier hash for that of the complete records.
        if context.directory.awaits_shore_blocks
            && context.directory.announced_hashes.0 == context.directory.control_hash
            && (self.has_complete_source(context, replicator) || self.is_shore_empty(context))
        {
            set_awaits_shore_blocks(context, false);
            broadcast_refill_state(context);
            replicator.repeat_caught_up(context, RESPONSE_SCOPE);
        }
    }
}
