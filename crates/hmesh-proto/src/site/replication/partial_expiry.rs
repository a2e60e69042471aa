//! Records the evidence that has survived a deletion which the present retention period would not make.
//!
//! After a raise of the period or the correction of a clock, a surviving entry may be a copy whose
//! original is gone. The record names positions, so it never covers a later event, whatever its time.
//! A subscriber adopts it only for the entries that it lacks, since it may have the others' originals.
//! A sender has no record until its own period is raised, so the receiver of an expired entry makes one.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_identity::SiteId;

use super::{Replicator, is_within_range_limit};
use crate::context::{Context, get_longest_horizon_ms};
use crate::link::{SubscriptionKey, get_site_keys, is_dialled};
use crate::log::{Appended, Coverage, PartialExpiry, Stream};
use crate::wire::{Message, SyncMessage};

const STATE_NAME: &str = "partial-expiries";
/// Holds `RetainedHistory::expired_ms`.
pub const EXPIRED_STATE_NAME: &str = "expired";

fn raise_expired_time(context: &mut Context, expired_ms: i64) {
    if expired_ms > context.logs.history.expired_ms {
        context.logs.history.expired_ms = expired_ms;
        context.store_state(EXPIRED_STATE_NAME, &Some(expired_ms));
    }
}

/// Returns the time of the oldest evidence that an episode of the retention period can need.
pub(super) fn get_oldest_needed_ms(context: &Context) -> i64 {
    context.logs.history.get_guaranteed_ms() - get_longest_horizon_ms(context)
}

pub(super) fn load_partial_expiries(context: &mut Context) {
    context.logs.history.partial_expiries = context.load_state(STATE_NAME);
}

fn store_partial_expiries(context: &mut Context) {
    context.store_state(STATE_NAME, &context.logs.history.partial_expiries.clone());
}

/// Adds `added` to the record of `site`. Returns whether that has changed.
fn merge_partial_expiry(context: &mut Context, site: SiteId, added: &PartialExpiry) -> bool {
    let expiries = &mut context.logs.history.partial_expiries;
    let mut merged = expiries.get(&site).cloned().unwrap_or_default();
    merged.before_ms = merged.before_ms.max(added.before_ms);
    merged.positions.extend(added.positions.iter());
    let has_changed = expiries.get(&site) != Some(&merged);
    if has_changed {
        expiries.insert(site, merged);
        store_partial_expiries(context);
    }
    has_changed
}

/// Removes the records whose time has expired again, and records this node's own deletions for every
/// site that it holds.
pub fn review_partial_expiries(context: &mut Context) {
    let (site, needed_ms) = (context.identity.site, get_oldest_needed_ms(context));
    let expiries = &mut context.logs.history.partial_expiries;
    let expired = expiries.extract_if(.., |_, expiry| expiry.before_ms <= needed_ms);
    if expired.count() > 0 {
        store_partial_expiries(context);
    }
    let history = &context.logs.history;
    let recorded_ms = (history.partial_expiries.get(&site)).map(|expiry| expiry.before_ms);
    let before_ms = history.expired_ms;
    if before_ms <= recorded_ms.unwrap_or(needed_ms) {
        return;
    }
    let held = context.logs.held.iter_logs().map(|log| log.site);
    for site in BTreeSet::from_iter(held.chain([site])) {
        let positions = (context.logs).select_held(site, |log| log.stream.is_evidence());
        if context.is_own_site(site) || !positions.is_empty() {
            let expiry = PartialExpiry {
                before_ms,
                positions,
            };
            merge_partial_expiry(context, site, &expiry);
        }
    }
}

/// The entries of one batch that had expired in their site when they arrived, perhaps without their originals.
#[derive(Default)]
pub struct ExpiredArrivals {
    sites: BTreeMap<SiteId, PartialExpiry>,
    /// Those that have expired on this node too precede this time.
    expired_ms: Option<i64>,
}

impl ExpiredArrivals {
    pub fn record_change(&mut self, context: &mut Context, change: &Appended) {
        let log = change.chunk.log;
        if !log.stream.is_evidence() || change.offsets.is_empty() {
            return;
        }
        let history = &context.logs.history;
        let retention_ms =
            (history.site_retentions_ms.get(&log.site)).map_or(history.retention_ms, |ms| *ms);
        let needed_ms = get_oldest_needed_ms(context);
        let expiry_ms =
            history.confirmed_ms.unwrap_or(0) - retention_ms - get_longest_horizon_ms(context);
        let times = context.logs.read_chunk(change.chunk, |chunk| chunk.times);
        if times.oldest_ms >= expiry_ms {
            return;
        }
        let before_ms = expiry_ms.min(times.newest_ms.saturating_add(1));
        let own_expiry_ms = before_ms.min(needed_ms);
        if times.oldest_ms < own_expiry_ms {
            self.expired_ms = self.expired_ms.max(Some(own_expiry_ms));
        }
        let expiry = self.sites.entry(log.site).or_default();
        expiry.before_ms = expiry.before_ms.max(before_ms);
        (expiry.positions).insert(log, change.chunk.get_range(change.offsets.clone()));
    }

    /// Returns the record for each site. Under a period that has expired them here too, the entries need
    /// none yet: their originals count as deleted by this node, which a raise of that period records.
    pub fn finish(self, context: &mut Context) -> BTreeMap<SiteId, PartialExpiry> {
        if let Some(expired_ms) = self.expired_ms {
            raise_expired_time(context, expired_ms);
        }
        self.sites
    }
}

/// Sends the record of the site of `key`, if there is one, without the positions in `covered`.
pub fn send_partial_expiry(context: &mut Context, key: SubscriptionKey, covered: &Coverage) {
    if let Some(mut expiry) = context.logs.history.partial_expiries.get(&key.0).cloned() {
        expiry.positions.subtract(covered);
        send_positions(context, key, expiry);
    }
}

/// Tells a vessel if this mirror has expired evidence from `since_ms` on, which `offer` therefore lacks.
pub(super) fn send_refill_expiry(
    context: &mut Context,
    key: SubscriptionKey,
    offer: &Coverage,
    since_ms: i64,
) {
    let logs = &context.logs;
    let before_ms = logs.history.expired_ms.max(logs.get_retention_start_ms());
    if before_ms > since_ms {
        let positions = offer.clone();
        send_positions(
            context,
            key,
            PartialExpiry {
                before_ms,
                positions,
            },
        );
    }
    // The vessel's own record was on the lost disks.
    send_partial_expiry(context, key, &Coverage::default());
}

fn send_positions(
    context: &mut Context,
    (site, connection): SubscriptionKey,
    expiry: PartialExpiry,
) {
    if !expiry.positions.is_empty() {
        let message = Message::Sync(site, SyncMessage::PartlyExpired(expiry));
        context.links.send(connection, message);
    }
}

impl Replicator {
    /// Adopts and relays a record from `key`. With `includes_held`, as for a feed or for entries that have just
    /// arrived, it also applies to held entries. Returns whether it has added anything.
    pub fn handle_partial_expiry(
        &self,
        context: &mut Context,
        key @ (site, source): SubscriptionKey,
        expiry: PartialExpiry,
        includes_held: bool,
    ) -> bool {
        let mut added = PartialExpiry {
            before_ms: expiry.before_ms.min(context.unix_ms),
            positions: (expiry.positions.iter_site(site))
                .filter(|(log, _)| log.stream.is_evidence())
                .collect(),
        };
        if !includes_held {
            context.logs.retain_missing(&mut added.positions);
        }
        if !(includes_held || self.inbound.contains_key(&key))
            || added.positions.is_empty()
            || added.before_ms <= get_oldest_needed_ms(context)
        {
            return false;
        }
        if (context.logs.history.partial_expiries.get(&site))
            .is_some_and(|known| !is_within_range_limit(&known.positions, &added.positions))
        {
            context.count_drop("announcement_over_limit");
            return false;
        }
        if !merge_partial_expiry(context, site, &added) {
            return false;
        }
        for (key, outbound) in self.outbound.range(get_site_keys(site)) {
            if key.1 != source
                && (outbound.purpose).carries_stream(Stream::Evidence, !is_dialled(key.1))
            {
                send_positions(context, *key, added.clone());
            }
        }
        true
    }
}
