//! Joins the trees of holders that do not reach each other, through members that reach both.
//!
//! Indirect probes keep such holders alive in each other's views, and each group has its own root. The root
//! that ranks later asks two members to *bridge*: each takes all new entries like a stand-in, and subscribes
//! to both roots.

use std::collections::BTreeMap;

use hmesh_identity::NodeId;

use super::require_member_link;
use crate::context::Context;
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose, SiteMessage};

const BRIDGE_COUNT: usize = 2;
/// The other members have noticed the failure of a root within this time.
const REQUEST_DELAY_MS: i64 = 2000;
const REQUEST_INTERVAL_MS: i64 = 1000;
const REQUEST_LIFETIME_MS: i64 = 5 * REQUEST_INTERVAL_MS;

#[derive(Default)]
pub struct Bridge {
    /// Set while this node is a root, and a live member that it does not reach would precede it.
    next_request_ms: Option<i64>,
    /// The roots that have asked this node to bridge, each with the time of its last request.
    requests: BTreeMap<NodeId, i64>,
}

impl Bridge {
    pub fn handle_request(&mut self, context: &mut Context, root: NodeId) {
        self.requests.insert(root, context.clock_ms);
        context.request_reconciliation();
    }

    pub(super) fn reconcile_bridge(&mut self, context: &mut Context, replicator: &mut Replicator) {
        self.send_due_requests(context);
        let own_root = context.membership.view.order.first().copied();
        self.requests.retain(|root, requested_ms| {
            context.clock_ms - *requested_ms < REQUEST_LIFETIME_MS && Some(*root) != own_root
        });
        context.logs.history.is_bridge = !self.requests.is_empty();
        if context.is_leaf() {
            return;
        }
        for root in self.requests.keys() {
            if let Some(connection) = require_member_link(context, *root) {
                let key = (context.identity.site, connection);
                replicator.require_subscription(context, key, Purpose::Tree);
            }
        }
    }

    fn send_due_requests(&mut self, context: &mut Context) {
        let (membership, clock_ms) = (&context.membership, context.clock_ms);
        let view = &membership.view;
        if view.own_index > 0 || !view.is_first_suspected || !membership.is_ready() {
            self.next_request_ms = None;
            return;
        }
        if clock_ms
            < *self
                .next_request_ms
                .get_or_insert(clock_ms + REQUEST_DELAY_MS + context.links.slack_ms)
        {
            return;
        }
        self.next_request_ms = Some(clock_ms + REQUEST_INTERVAL_MS);
        // The root subscribes by itself to a holder that follows another root.
        let leaves =
            (view.get_ready().iter().skip(1)).filter(|node| membership.lacks_history(**node));
        for node in Vec::from_iter(leaves.copied().take(BRIDGE_COUNT)) {
            if let Some(connection) = require_member_link(context, node) {
                (context.links).send(connection, Message::Site(SiteMessage::RequestBridge));
            }
        }
    }
}
