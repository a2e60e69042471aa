//! Carries a ring owner's release request to every node of a site, along the links that replicate
//! the site's logs. Nothing is acknowledged: the owners repeat their requests, and a link that
//! replaces a failed one gets the latest again.

use std::collections::VecDeque;

use hmesh_correlate::{Rate, TokenBucket};
use hmesh_identity::{Role, SiteId};

use super::is_shore_node;
use crate::mesh::Mesh;
use crate::replication::{SubscriptionKey, get_site_keys};
use crate::wire::{Message, Purpose, ReleaseRequest};

/// The requests that a node accepts for one site.
const REQUEST_RATE: Rate = Rate {
    interval_ms: 125,
    burst: 256,
};
/// At least the last 30 s at [`REQUEST_RATE`].
const MAX_RECENT_REQUESTS: usize = 512;
/// Covers the failover of an uplink.
const REPLAY_PERIOD_MS: i64 = 5000;
const MAX_REPLAYED_REQUESTS: usize = 16;

#[derive(Default)]
pub struct ReleaseRelay {
    /// The last requests, newest first, with their arrival times. Grafts and the links between mirrors form cycles.
    recent_requests: VecDeque<(ReleaseRequest, i64)>,
    tokens: TokenBucket,
}

impl ReleaseRelay {
    /// Iterates over the requests whose release may be yet to come.
    pub fn iter_open_requests(&self, clock_ms: i64) -> impl Iterator<Item = ReleaseRequest> {
        (self.recent_requests.iter())
            .take_while(move |(_, arrived_ms)| clock_ms - arrived_ms < REPLAY_PERIOD_MS)
            .map(|(request, _)| *request)
    }
}

impl Mesh {
    /// Whether a subscription of `purpose` leads toward the origins of `site`.
    fn carries_release_requests(&self, site: SiteId, purpose: Purpose) -> bool {
        match self.is_own_site(site) {
            true => purpose == Purpose::Tree,
            false => matches!(purpose, Purpose::Mirror | Purpose::Uplink),
        }
    }

    pub(crate) fn replay_release_requests(
        &mut self,
        (site, connection): SubscriptionKey,
        purpose: Purpose,
    ) {
        if self.carries_release_requests(site, purpose)
            && let Some(holding) = self.holdings.get(&site)
        {
            let requests = holding.release_relay.iter_open_requests(self.clock_ms);
            for request in requests.take(MAX_REPLAYED_REQUESTS) {
                self.links
                    .send(connection, Message::RequestRelease(site, request));
            }
        }
    }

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
        let relay = &mut holding.release_relay;
        if (relay.recent_requests.iter()).any(|(known, _)| *known == request) {
            return;
        }
        if !relay.tokens.take_token(REQUEST_RATE, self.clock_ms) {
            return self.count_drop("release_request_over_limit");
        }
        relay.recent_requests.truncate(MAX_RECENT_REQUESTS - 1);
        relay.recent_requests.push_front((request, self.clock_ms));
        for (&(_, connection), inbound) in self.subscriptions.inbound.range(get_site_keys(site)) {
            if connection != source && self.carries_release_requests(site, inbound.purpose) {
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
