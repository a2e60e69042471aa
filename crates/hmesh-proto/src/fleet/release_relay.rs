//! Carries a ring owner's release request to every node of a site, along the links that replicate
//! the site's logs. Nothing is acknowledged: the owners repeat their requests.

use std::collections::VecDeque;

use hmesh_identity::Role;

use super::is_shore_node;
use crate::encoding::compute_digest;
use crate::mesh::Mesh;
use crate::replication::{SubscriptionKey, get_site_keys};
use crate::token_bucket::{Rate, TokenBucket};
use crate::wire::{Message, Purpose, ReleaseRequest};

/// The requests that a node accepts for one site.
const REQUEST_RATE: Rate = Rate {
    interval_ms: 125,
    burst: 256,
};
/// At least the last 30 s at [`REQUEST_RATE`].
const MAX_RECENT_REQUESTS: usize = 512;

#[derive(Default)]
pub(super) struct ReleaseRelay {
    /// The digests of the last requests. Grafts and the links between mirrors form cycles.
    recent_digests: VecDeque<u64>,
    tokens: TokenBucket,
}

impl Mesh {
    pub(crate) fn handle_release_request(
        &mut self,
        (site, source): SubscriptionKey,
        request: ReleaseRequest,
    ) {
        let is_authorized = (self.links.get_peer(source)).is_some_and(|peer| {
            is_shore_node(peer) || peer.role == Role::Node && peer.site == site
        });
        if !is_authorized {
            return self.reject_link(source, "message_unauthorized");
        }
        let Some(holding) = self.holdings.get_mut(&site) else {
            return;
        };
        let (relay, digest) = (&mut holding.release_relay, compute_digest(&request));
        if relay.recent_digests.contains(&digest) {
            return;
        }
        if !relay.tokens.take_token(REQUEST_RATE, self.clock_ms) {
            return self.count_drop("release_request_over_limit");
        }
        relay.recent_digests.truncate(MAX_RECENT_REQUESTS - 1);
        relay.recent_digests.push_front(digest);
        let purposes: &[Purpose] = if self.is_own_site(site) {
            &[Purpose::Tree]
        } else {
            &[Purpose::Mirror, Purpose::Uplink]
        };
        for (&(_, connection), inbound) in self.subscriptions.inbound.range(get_site_keys(site)) {
            if connection != source && purposes.contains(&inbound.purpose) {
                self.links
                    .send(connection, Message::RequestRelease(site, request));
            }
        }
        if self.is_own_site(site) {
            self.record_demand(request.key_hash, request.window, request.demand);
            self.request_reconciliation();
        }
    }
}
