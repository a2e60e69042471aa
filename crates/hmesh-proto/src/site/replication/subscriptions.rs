//! What other parts may read and change of the subscriptions.

use std::ops::RangeBounds;

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

use super::{Inbound, Outbound, Replicator};
use crate::context::Context;
use crate::link::{SiteStatusCursor, SubscriptionKey, Urgency, get_site_keys};
use crate::wire::Purpose;

impl Replicator {
    pub fn get_inbound(&self, key: &SubscriptionKey) -> Option<&Inbound> {
        self.inbound.get(key)
    }

    pub fn get_outbound(&self, key: &SubscriptionKey) -> Option<&Outbound> {
        self.outbound.get(key)
    }

    pub fn iter_inbound(
        &self,
        keys: impl RangeBounds<SubscriptionKey>,
    ) -> impl Iterator<Item = (&SubscriptionKey, &Inbound)> {
        self.inbound.range(keys)
    }

    pub fn iter_outbound(
        &self,
        keys: impl RangeBounds<SubscriptionKey>,
    ) -> impl Iterator<Item = (&SubscriptionKey, &Outbound)> {
        self.outbound.range(keys)
    }

    /// Returns the connections on which this process subscribes to `site` for `purpose`.
    pub fn find_inbound(&self, site: SiteId, purpose: Purpose) -> Vec<ConnectionId> {
        let subscriptions = self.inbound.range(get_site_keys(site));
        subscriptions
            .filter(|(_, inbound)| inbound.purpose == purpose)
            .map(|(key, _)| key.1)
            .collect()
    }

    /// Iterates over the status cursors of the subscribers to `site` that satisfy `predicate`.
    pub fn iter_status_cursors(
        &mut self,
        site: SiteId,
        predicate: impl Fn(&Outbound) -> bool,
    ) -> impl Iterator<Item = (ConnectionId, &mut SiteStatusCursor)> {
        (self.outbound.range_mut(get_site_keys(site)))
            .filter(move |(_, outbound)| predicate(outbound))
            .map(|(key, outbound)| (key.1, &mut outbound.site_status))
    }

    /// Sends `CaughtUp` again to every subscriber to this node's site.
    pub fn repeat_caught_up(&mut self, context: &mut Context, site: SiteId) {
        for (key, outbound) in self.outbound.range_mut(get_site_keys(site)) {
            outbound.is_caught_up = [false; 2];
            context.links.schedule_flush(key.1, Urgency::Immediate);
        }
    }
}
