//! Keeps a vessel from uploading its history to a new mirror, which gets it from the other mirrors.
//!
//! The new mirror adds their coverage to its own when it answers the gateway, and names that of a later
//! transfer in an `Omit`. It answers again if a transfer ends incomplete, so the rest still comes from the
//! vessel. Each answer makes the gateway repeat what is in flight, so a mirror that is not synchronized
//! defers its first.

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

use super::{Inbound, Replicator};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{SubscriptionKey, get_site_keys};
use crate::log::Coverage;
use crate::wire::{Message, Purpose, SyncMessage};

/// Fewer entries cost the uplink less than a second answer.
const MIN_EXPECTED_ENTRIES: u64 = 1024;
const TRANSFER_TIMEOUT_MS: i64 = 10_000;
/// Covers a handshake and a subscription between two shore sites.
const MAX_ANSWER_DEFERRAL_MS: i64 = 300;

impl Replicator {
    fn iter_expected(&self, site: SiteId) -> impl Iterator<Item = (ConnectionId, &Coverage)> {
        let subscriptions = self.inbound.range(get_site_keys(site));
        subscriptions.filter_map(|(key, inbound)| Some((key.1, inbound.expected.as_ref()?)))
    }

    fn list_expected_senders(&self, site: SiteId) -> Vec<ConnectionId> {
        self.iter_expected(site)
            .map(|(connection, _)| connection)
            .collect()
    }

    /// Extends the answer to a gateway with what other mirrors are sending.
    pub(super) fn add_expected(&self, site: SiteId, covered: &mut Coverage) {
        // `reconcile_expected` notices the end of a transfer only if it has seen its start.
        let senders = self.backlog_senders.get(&site);
        for (sender, expected) in self.iter_expected(site) {
            if senders.is_some_and(|senders| senders.contains(&sender)) {
                covered.extend(expected.iter());
            }
        }
    }

    /// Records that the mirror of the subscription `key` holds `held`.
    pub(super) fn expect_backlog(
        &mut self,
        context: &Context,
        key: SubscriptionKey,
        mut held: Coverage,
    ) {
        context.logs.retain_missing(&mut held);
        if let Some(inbound) = self.inbound.get_mut(&key) {
            inbound.expected = Some(held).filter(|held| {
                held.count_entries() >= MIN_EXPECTED_ENTRIES && !inbound.is_caught_up()
            });
        }
    }

    /// Answers a gateway's `Subscribe`, or defers that until the other mirrors have sent their
    /// coverage.
    pub(super) fn answer_gateway(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        key: SubscriptionKey,
    ) {
        let is_current = (replicas.get_replica(&key.0))
            .is_some_and(|replica| replica.is_synchronized && !replica.is_idle(context.clock_ms));
        if is_current {
            return self.start_subscription(context, key, Purpose::Uplink);
        }
        let inbound = Inbound {
            is_answer_deferred: true,
            ..Inbound::new(Purpose::Uplink, context.clock_ms)
        };
        self.inbound.insert(key, inbound);
    }

    /// Sends the deferred answers to the gateways of `site`. Claims a transfer that has begun, and
    /// answers again if one has ended or stopped making progress while incomplete.
    pub fn reconcile_expected(&mut self, context: &mut Context, replicas: &Replicas, site: SiteId) {
        let active_ms = replicas
            .get_replica(&site)
            .map_or(0, |replica| replica.backlog_active_ms);
        for (_, inbound) in self.inbound.range_mut(get_site_keys(site)) {
            if context.clock_ms - active_ms.max(inbound.started_ms) > TRANSFER_TIMEOUT_MS {
                inbound.expected = None;
            }
        }
        let senders = self.list_expected_senders(site);
        let backlog_senders = self.backlog_senders.entry(site).or_default();
        let has_changed = *backlog_senders != senders;
        let is_coverage_known = !senders.is_empty()
            || (replicas.get_replica(&site)).is_some_and(|replica| replica.is_synchronized);
        *backlog_senders = senders;
        for uplink in self.find_inbound(site, Purpose::Uplink) {
            let inbound = &self.inbound[&(site, uplink)];
            let is_due = if inbound.is_answer_deferred {
                is_coverage_known || context.clock_ms - inbound.started_ms >= MAX_ANSWER_DEFERRAL_MS
            } else {
                has_changed && self.is_claim_unmet(context, site, &inbound.claimed)
            };
            if is_due {
                self.start_subscription(context, (site, uplink), Purpose::Uplink);
            } else if has_changed && !inbound.is_answer_deferred {
                self.extend_claim(context, (site, uplink));
            }
        }
    }

    /// Whether `claimed` has positions that have neither arrived nor are expected.
    fn is_claim_unmet(&self, context: &Context, site: SiteId, claimed: &Coverage) -> bool {
        let mut covered = context.logs.select_covered(site, |_| true);
        self.add_expected(site, &mut covered);
        !covered.is_superset(claimed)
    }

    /// Tells the gateway of the subscription `key` to omit what other mirrors have begun to send.
    fn extend_claim(&mut self, context: &mut Context, key: SubscriptionKey) {
        let mut expected = Coverage::default();
        self.add_expected(key.0, &mut expected);
        if let Some(inbound) = self.inbound.get_mut(&key) {
            expected.subtract(&inbound.claimed);
            inbound.claimed.extend(expected.iter());
            if !expected.is_empty() {
                (context.links).send(key.1, Message::Sync(key.0, SyncMessage::Omit(expected)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::{Fleet, build_log_id};
    use crate::log::Stream;

    #[test]
    fn a_gateway_omits_a_transfer_only_once_its_end_would_be_noticed() {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
        let log = build_log_id(&fleet.hosts[1].credentials, Stream::Evidence, 1);
        let mesh = fleet.get_mesh(0);
        let key = (log.site, ConnectionId(1001));
        mesh.replicator
            .start_subscription(&mut mesh.context, key, Purpose::Mirror);
        mesh.replicator.expect_backlog(
            &mesh.context,
            key,
            [(log, 0..MIN_EXPECTED_ENTRIES)].into_iter().collect(),
        );
        for expected_count in [0, MIN_EXPECTED_ENTRIES] {
            let mut covered = Coverage::default();
            mesh.replicator.add_expected(log.site, &mut covered);
            assert_eq!(covered.count_entries(), expected_count);
            mesh.replicator
                .reconcile_expected(&mut mesh.context, &mesh.replicas, log.site);
        }
    }
}
