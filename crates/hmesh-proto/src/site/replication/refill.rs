//! Refills a vessel that has lost entries from all its disks.
//!
//! A mirror's answer to a subscription shows the gateway what the shore holds and the vessel lacks. The
//! gateway requests that once its own site can supply nothing more. The mirror announces what it will
//! send, so the vessel treats the transfer like the backlog of a heal.
//!
//! A refill can last for hours and be interrupted for days. Every node therefore stores its positions
//! until all have arrived or expired, for its decider and its scores.

use hmesh_identity::{SiteId, Uplink};

use super::expired::{extract_positions, send_expired_positions};
use super::partial_expiry::{get_oldest_needed_ms, load_partial_expiries, send_refill_expiry};
use super::{Replicator, is_within_range_limit};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{SubscriptionKey, Urgency, get_site_keys, is_dialled};
use crate::log::{ChunkId, Completeness, Coverage, LogStore, Piece, Position, Stream};
use crate::timing::DAY_MS;
use crate::wire::{Message, Purpose, SyncMessage};

const STATE_NAME: &str = "refill-positions";
const EXPIRED_STATE_NAME: &str = "refill-expired";
const NEWEST_STATE_NAME: &str = "refill-newest";

/// Whether a refill carries `stream`. Notices and settlements reach a vessel anyway.
fn is_refilled_stream(stream: Stream) -> bool {
    stream.is_evidence() || stream == Stream::Verdict
}

/// Returns the signed positions of `requested` without those that are known to precede `since_ms`, and
/// the positions that are left out for their age.
fn select_offer(
    logs: &mut LogStore,
    site: SiteId,
    requested: &Coverage,
    since_ms: i64,
) -> (Coverage, Coverage) {
    let signed = logs.select_signed(site, |log| is_refilled_stream(log.stream));
    let mut offer = signed.select_common(requested);
    let mut expired = offer.clone();
    // What a disk budget has deleted has not expired, and another mirror may have it.
    if logs.has_history_from(i64::MIN) {
        expired.extend(logs.get_deleted().select_common(requested).iter());
    }
    // After a raise of the retention period, another mirror may have what had expired here.
    if logs.history.expired_ms <= since_ms {
        let deleted = &logs.history.expired_vessel_evidence;
        expired.extend(deleted.select_common(requested).iter());
    }
    offer.subtract(&logs.storage.select_older(since_ms));
    // A restarted gateway also requests the prefixes of logs that it has expired. A log is not ordered
    // by event time, so an old chunk says nothing about those before it.
    for log in Vec::from_iter(offer.iter_logs()) {
        while let Some(range) = offer.get_last_range(log) {
            let sequence = range.end - 1;
            let last_chunk = Position { log, sequence }.get_chunk();
            if !logs.read_chunk(last_chunk, |chunk| chunk.times.newest_ms < since_ms) {
                break;
            }
            offer.remove(log, last_chunk.get_range_from(0));
        }
    }
    // A vessel that holds nothing of a log lacks its certificate, and cannot tell that it is revoked.
    expired.extend(logs.revoked.select_common(requested).iter());
    expired.subtract(&offer);
    (offer, expired)
}

/// Whether this node holds, or has refused as expired, all of `positions` that are not revoked.
fn is_complete(logs: &LogStore, positions: &Coverage) -> bool {
    let mut missing = positions.clone();
    logs.retain_missing(&mut missing);
    missing.subtract(&logs.revoked);
    // A member may have learned of a revocation just before the gateway, which then refuses nothing.
    missing.subtract(&logs.select_refused(positions));
    missing.is_empty()
}

/// Whether all that this node lacks of `positions` is revoked. [`LogStore::revoked`] has only held logs.
fn is_remainder_revoked(logs: &mut LogStore, positions: &Coverage) -> bool {
    if !logs.trust.has_revocations() {
        return false;
    }
    let mut missing = positions.clone();
    logs.retain_missing(&mut missing);
    missing.iter().all(|(log, range)| {
        // The key of a log that has not begun to arrive is one of those of its origin's other logs.
        let origins: Vec<_> = match logs.get_origin(log) {
            Some(origin) => vec![origin],
            None => (positions.iter_logs())
                .filter(|other| other.origin == log.origin)
                .filter_map(|other| logs.get_origin(other))
                .collect(),
        };
        !origins.is_empty()
            && origins.iter().all(|origin| {
                (logs.trust.find_revoked_start(origin, log))
                    .is_some_and(|start| start <= range.start)
            })
    })
}

impl Replicator {
    pub fn load(context: &mut Context) -> Self {
        load_partial_expiries(context);
        Self {
            refill_positions: context.load_state(STATE_NAME),
            expired_positions: context.load_state(EXPIRED_STATE_NAME),
            refill_newest_ms: context.load_state(NEWEST_STATE_NAME),
            ..Self::default()
        }
    }

    /// Whether `position` belongs to a refill of which a part has yet to arrive.
    #[cfg(test)]
    pub fn is_in_incomplete_refill(&self, position: Position) -> bool {
        self.refill_positions.contains(position)
    }

    /// Returns all positions of the refill if it lacks some. Flood logs count only with `includes_floods`.
    pub fn find_incomplete_refill(
        &self,
        context: &Context,
        includes_floods: bool,
    ) -> Option<&Coverage> {
        let needed = (self.refill_positions.iter())
            .filter(|(log, _)| includes_floods || log.stream == Stream::Evidence);
        (!is_complete(&context.logs, &needed.collect())).then_some(&self.refill_positions)
    }

    /// Whether a refill has yet to bring evidence that may be dated `start_ms` or later.
    pub fn lacks_refilled_evidence_from(&self, context: &Context, start_ms: i64) -> bool {
        (self.refill_newest_ms).is_some_and(|newest_ms| start_ms <= newest_ms)
            && !is_complete(&context.logs, &self.refill_positions)
    }

    /// Stores the evidence `positions` of a refill if they are new, and relays them except to `source`.
    pub(super) fn record_refill_positions(
        &mut self,
        context: &mut Context,
        (site, source): SubscriptionKey,
        mut positions: Coverage,
        newest_ms: i64,
    ) {
        positions.subtract(&self.expired_positions);
        if self.refill_positions.is_superset(&positions) || is_complete(&context.logs, &positions) {
            return;
        }
        if !is_within_range_limit(&self.refill_positions, &positions) {
            return context.count_drop("announcement_over_limit");
        }
        // Inputs accept events up to a day ahead.
        self.refill_newest_ms = (self.refill_newest_ms)
            .filter(|_| !self.refill_positions.is_empty())
            .max(Some(newest_ms.min(context.unix_ms + DAY_MS)));
        self.refill_positions.extend(positions.iter_site(site));
        context.store_state(NEWEST_STATE_NAME, &self.refill_newest_ms);
        context.store_state(STATE_NAME, &self.refill_positions);
        for (key, outbound) in self.outbound.range(get_site_keys(site)) {
            if key.1 != source && outbound.is_to_holder() {
                self.send_refill_positions(context, *key);
            }
        }
    }

    /// Records that `positions` have expired, and returns those that the refill awaited. They are stored,
    /// since a node that was down may name them again at any time.
    pub(super) fn record_expired_refill(
        &mut self,
        context: &mut Context,
        positions: &Coverage,
    ) -> Coverage {
        if !is_within_range_limit(&self.expired_positions, positions) {
            self.expired_positions = Coverage::default();
        }
        if is_within_range_limit(&self.expired_positions, positions) {
            self.expired_positions.extend(positions.iter());
        }
        let withdrawn = extract_positions(&mut self.refill_positions, positions);
        if !withdrawn.is_empty() {
            context.store_state(STATE_NAME, &self.refill_positions);
            context.store_state(EXPIRED_STATE_NAME, &self.expired_positions);
        }
        withdrawn
    }

    pub(super) fn send_refill_positions(&self, context: &mut Context, key: SubscriptionKey) {
        if !self.refill_positions.is_empty() {
            let newest_ms = self.refill_newest_ms.unwrap_or(i64::MAX);
            let message = SyncMessage::RefillFollows(self.refill_positions.clone(), newest_ms);
            context.links.send(key.1, Message::Sync(key.0, message));
        }
    }

    pub(super) fn handle_refill_positions(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        positions: &Coverage,
        newest_ms: i64,
    ) {
        if context.identity.uplink == Uplink::Satellite
            && (self.inbound.get(&key)).is_some_and(|inbound| inbound.purpose == Purpose::Tree)
        {
            send_expired_positions(
                context,
                key,
                self.expired_positions.select_common(positions),
            );
            self.record_refill_positions(
                context,
                key,
                positions.iter_site(key.0).collect(),
                newest_ms,
            );
        }
    }

    /// Forgets the positions of a refill once all have arrived or expired.
    pub fn finish_complete_refill(&mut self, context: &mut Context) {
        let positions = &self.refill_positions;
        if !positions.is_empty()
            && (context.is_leaf()
                || is_complete(&context.logs, positions)
                || (self.refill_newest_ms).is_some_and(|ms| ms < get_oldest_needed_ms(context))
                || is_remainder_revoked(&mut context.logs, positions))
        {
            self.refill_positions = Coverage::default();
            context.store_state(STATE_NAME, &self.refill_positions);
        }
    }

    /// Whether this node has all that its site holds, and keeps all of the retention period.
    fn has_whole_site(&self, context: &Context) -> bool {
        let subscriptions = self.inbound.range(get_site_keys(context.identity.site));
        context.membership.is_ready()
            && context.membership.view.has_responsive_majority
            && context.logs.has_history_from(i64::MIN)
            && !context.logs.is_awaiting_reads()
            && !self.is_any_evidence_in_transit()
            && (subscriptions.map(|(_, inbound)| inbound))
                .all(|inbound| inbound.purpose != Purpose::Tree || inbound.is_caught_up())
    }

    /// On a gateway, makes the site stop awaiting what it has refused as revoked. No member gets the
    /// certificate of such a log, so none could tell that by itself.
    fn withdraw_refused_positions(&mut self, context: &mut Context) {
        let mut subscriptions = self.inbound.range(get_site_keys(context.identity.site));
        if !self.refill_positions.is_empty()
            && let Some((&key, _)) = subscriptions.find(|(_, inbound)| inbound.refill.is_some())
        {
            let refused = context.logs.select_refused(&self.refill_positions);
            if !refused.is_empty() {
                self.handle_expired_positions(context, key, &refused);
            }
        }
    }

    /// On a gateway, requests what the mirror has named and the vessel lacks, and withdraws what the tree has supplied since.
    pub fn reconcile_refill(&mut self, context: &mut Context) {
        self.withdraw_refused_positions(context);
        let site = context.identity.site;
        let mut subscriptions = self.inbound.range_mut(get_site_keys(site));
        if let Some((key, is_outdated, awaited)) = subscriptions.find_map(|(key, inbound)| {
            Some((key, inbound.is_refill_outdated, inbound.refill.as_mut()?))
        }) {
            let mut supplied = awaited.clone();
            context.logs.retain_missing(awaited);
            supplied.subtract(awaited);
            if !supplied.is_empty() {
                let message = Message::Sync(site, SyncMessage::Omit(supplied));
                context.links.send(key.1, message);
            }
            if !is_outdated || !awaited.is_empty() {
                return;
            }
        }
        // Only the answer to a request shows that the mirror has compared its copy with the other mirrors'.
        let needs_answer = context.logs.history.completeness == Completeness::Unknown;
        let upload = (self.outbound.range(get_site_keys(site))).find(|(key, outbound)| {
            outbound.is_satellite_upload()
                && (needs_answer
                    || !outbound.get_held_by_peer().is_empty()
                    || !self.refill_positions.is_empty())
                && (self.inbound.get(key)).is_some_and(|inbound| inbound.is_caught_up())
        });
        let Some((&key, outbound)) = upload.filter(|_| self.has_whole_site(context)) else {
            return;
        };
        let mut positions: Coverage = (outbound.get_held_by_peer().iter_site(site))
            .filter(|(log, _)| is_refilled_stream(log.stream))
            .collect();
        // A restarted mirror names its deletions only in the answer to a request.
        positions.extend(self.refill_positions.iter());
        context.logs.retain_missing(&mut positions);
        if needs_answer || !positions.is_empty() {
            let request = SyncMessage::RequestRefill {
                positions,
                since_ms: get_oldest_needed_ms(context),
            };
            context.links.send(key.1, Message::Sync(site, request));
        }
        (self.inbound.entry(key)).and_modify(|inbound| {
            inbound.refill = Some(Coverage::default());
            (inbound.is_refill_outdated, inbound.is_refill_answered) = (false, false);
        });
    }

    /// Makes a gateway request its refill again on the subscription `key`, which the mirror has just answered. A
    /// mirror also answers a repeated `Subscribe`, and has then discarded the earlier request and its queue.
    pub(super) fn restart_refill(&mut self, key: SubscriptionKey) {
        if let Some(inbound) = self.inbound.get_mut(&key) {
            (inbound.refill, inbound.is_refill_answered) = (None, false);
        }
    }

    /// Whether a mirror has told this gateway of `site` all that it will send.
    pub fn has_refill_answer(&self, site: SiteId) -> bool {
        (self.inbound.range(get_site_keys(site)))
            .any(|(_, inbound)| inbound.is_refill_answered && !inbound.is_refill_outdated)
    }

    /// Makes a gateway consider another refill if its mirror holds `positions` that it lacks.
    pub(super) fn record_mirrored_positions(
        &mut self,
        context: &Context,
        key: SubscriptionKey,
        mut positions: Coverage,
    ) {
        if let Some(outbound) = self.outbound.get_mut(&key)
            && outbound.is_satellite_upload()
            && let Some(inbound) = self.inbound.get_mut(&key)
        {
            context.logs.retain_missing(&mut positions);
            inbound.is_refill_outdated |= outbound.extend_held_by_peer(&positions);
        }
    }

    /// Records a mirror's announcement of a refill, and returns the part that the site must await.
    pub(super) fn accept_refill_offer(
        &mut self,
        context: &Context,
        key: SubscriptionKey,
        offer: &Coverage,
    ) -> Option<Coverage> {
        let inbound = self.inbound.get_mut(&key)?;
        let awaited = inbound.refill.as_mut()?;
        inbound.is_refill_answered = true;
        *awaited = offer.iter_site(key.0).collect();
        context.logs.retain_missing(awaited);
        if !awaited.is_empty() {
            tracing::info!(
                entry_count = awaited.count_entries(),
                "a mirror refills this vessel"
            );
        }
        // An origin's flood log may hold the originals of another node's copies.
        let evidence = (awaited.iter()).filter(|(log, _)| log.stream.is_evidence());
        Some(evidence.collect())
    }

    /// Returns whether `piece` belongs to a refill on the subscription `key`, and stops awaiting it.
    pub(super) fn take_refilled_piece(&mut self, key: SubscriptionKey, piece: &Piece) -> bool {
        let chunk = piece.chunk;
        (self.inbound.get_mut(&key))
            .and_then(|inbound| inbound.refill.as_mut())
            .filter(|_| is_refilled_stream(chunk.log.stream) && chunk.index < ChunkId::INDEX_LIMIT)
            .map(|awaited| awaited.remove(chunk.log, chunk.get_range_from(0)))
            .is_some()
    }

    pub(super) fn handle_refill_request(
        &mut self,
        key: SubscriptionKey,
        positions: Coverage,
        since_ms: i64,
    ) {
        if let Some(outbound) = self.outbound.get_mut(&key)
            && outbound.purpose == Purpose::Uplink
            && !is_dialled(key.1)
            && is_within_range_limit(&positions, &Coverage::default())
        {
            outbound.refill_request = Some((positions, since_ms));
        }
    }

    /// Starts each requested refill once this mirror has what the others hold.
    pub fn serve_refills(&mut self, context: &mut Context, replicas: &Replicas) {
        self.report_mirrored_history(context, replicas);
        for (&(site, connection), outbound) in &mut self.outbound {
            let has_unreported_history = (self.inbound.get(&(site, connection)))
                .is_some_and(|inbound| inbound.has_unreported_history);
            if let Some((positions, since_ms)) =
                outbound.refill_request.take_if(|(positions, _)| {
                    (replicas.get_replica(&site)).is_some_and(|replica| replica.is_synchronized)
                        && !(positions.is_empty() && has_unreported_history)
                })
            {
                let (offer, expired) = select_offer(&mut context.logs, site, &positions, since_ms);
                send_expired_positions(context, (site, connection), expired);
                send_refill_expiry(context, (site, connection), &offer, since_ms);
                if offer.is_empty() {
                    let answer = SyncMessage::EvidenceFollows(Coverage::default(), i64::MIN);
                    context.links.send(connection, Message::Sync(site, answer));
                }
                outbound.queue_refill(offer);
                context.links.schedule_flush(connection, Urgency::Immediate);
            }
        }
    }
}
