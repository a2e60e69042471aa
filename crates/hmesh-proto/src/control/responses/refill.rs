//! Whether a vessel's node that started with an empty disk has the shore's blocks.
//!
//! Its peers on board may be empty too. On a response scope, a node's `CaughtUp` therefore has `is_ready`
//! only once that node has them, so that the state spreads from the gateway.

use hmesh_identity::Uplink;

use super::{Responses, has_responding_rule};
use crate::context::Context;
use crate::log::{RESPONSE_SCOPE, toggle_vessel_scope};
use crate::site::replication::Replicator;
use crate::wire::Purpose;

const STATE_NAME: &str = "awaits-shore-blocks";

fn set_awaits_shore_blocks(context: &mut Context, is_awaiting: bool) {
    context.directory.awaits_shore_blocks = is_awaiting;
    // The next sync makes this durable, together with the entries that it describes.
    (context.logs.storage).store_state(STATE_NAME, vec![u8::from(is_awaiting)]);
}

impl Responses {
    /// Called at the start of a vessel's node.
    pub fn load_refill_state(&mut self, context: &mut Context) {
        let has_shore = (context.config.sites.iter()).any(|site| site.uplink != Uplink::Satellite);
        let is_stored = context.logs.storage.load_state(STATE_NAME) == Some(vec![1]);
        if has_shore && (is_stored || context.logs.held.iter().next().is_none()) {
            set_awaits_shore_blocks(context, true);
            self.is_refill_unannounced = true;
        }
    }

    /// Ends the wait for the shore's blocks, and tells the peers. `has_commands` tells whether this node
    /// holds a block or an unblock.
    pub fn reconcile_refill(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        has_met_mirror: bool,
        has_commands: impl FnOnce(&Context) -> bool,
    ) {
        if !self.is_refill_unannounced {
            return;
        }
        let has_rule = has_responding_rule(context);
        let scope = match has_rule {
            true => RESPONSE_SCOPE,
            false => toggle_vessel_scope(context.identity.site),
        };
        if context.directory.awaits_shore_blocks {
            let sources = context
                .links
                .find_links(|link, _| link.control_hash == Some(context.directory.control_hash));
            let shore_links =
                (context.links).find_links(|_, peer| peer.uplink != Uplink::Satellite);
            let has_source = (replicator.find_inbound(scope, Purpose::Responses).iter())
                .filter(|connection| sources.contains(connection))
                .any(|connection| {
                    replicator
                        .get_inbound(&(scope, *connection))
                        .is_some_and(|inbound| {
                            inbound.is_caught_up()
                                && (inbound.is_server_ready || shore_links.contains(connection))
                        })
                });
            // A fleet without blocks announces nothing, so there the duration of the uplink decides.
            if !(has_source && self.unread.is_empty() || !has_rule && has_met_mirror) {
                return;
            }
            set_awaits_shore_blocks(context, false);
        }
        if has_rule || has_commands(context) {
            self.is_refill_unannounced = false;
            for scope in [RESPONSE_SCOPE, toggle_vessel_scope(context.identity.site)] {
                replicator.repeat_caught_up(context, scope);
            }
        }
    }
}
