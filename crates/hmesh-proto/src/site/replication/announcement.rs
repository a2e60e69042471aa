//! Tells a whole site that a backlog has entered its tree.
//!
//! A new subscription sends the last chunk of each log on the live channel. Nodes beyond the
//! subscriber would otherwise take those chunks for complete logs until the backlog reaches them.
//!
//! `EvidenceFollows` names the positions, since no gap reveals a log of which a node has received
//! nothing. It also bounds their event times, so that later events need not wait. They stay known
//! until they arrive, or their backlog has stopped for too long.

use hmesh_identity::SiteId;

use super::expired::extract_positions;
use super::{Replicator, is_within_range_limit};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{SubscriptionKey, Urgency, get_site_keys, is_dialled};
use crate::log::{Coverage, Stream};
use crate::timing::{BACKLOG_PAUSE_MS, COPY_WAIT_MS};
use crate::wire::{Purpose, SyncMessage};

/// The most chunks that are read for the event times of one announcement.
const MAX_DATED_CHUNKS: usize = 2048;

/// The evidence of this node's site that tree neighbours have announced.
#[derive(Default)]
pub struct AnnouncedEvidence {
    /// Includes the positions that have arrived since the last pruning.
    positions: Coverage,
    /// An upper bound of their event times.
    newest_ms: i64,
    /// Whether their backlog has stopped.
    is_stalled: bool,
}

impl AnnouncedEvidence {
    /// Returns the announcement of `positions` of `site`, which this node holds or awaits.
    pub(super) fn build_message(
        &self,
        context: &mut Context,
        site: SiteId,
        positions: Coverage,
    ) -> SyncMessage {
        let logs = &mut context.logs;
        let is_relayed = context.identity.site == site && !logs.held.is_superset(&positions);
        let mut newest_ms = if is_relayed { self.newest_ms } else { i64::MIN };
        let mut unread = logs.held.select_common(&positions);
        // Storage knows the times of whole segments. Only the rest needs a read.
        let held_count = unread.count_entries();
        if held_count > MAX_DATED_CHUNKS as u64 {
            unread.subtract(&logs.storage.select_older(context.unix_ms));
        }
        if unread.count_entries() < held_count {
            newest_ms = newest_ms.max(context.unix_ms);
        }
        for (chunk, _) in std::iter::from_fn(|| unread.pop_chunk()).take(MAX_DATED_CHUNKS) {
            newest_ms = newest_ms.max(logs.read_chunk(chunk, |chunk| chunk.times.newest_ms));
        }
        if !unread.is_empty() {
            newest_ms = i64::MAX;
        }
        SyncMessage::EvidenceFollows(positions, newest_ms)
    }
}

impl Replicator {
    /// Whether any announced evidence has yet to arrive.
    pub fn lacks_announced_evidence(&self) -> bool {
        !self.announced.positions.is_empty()
    }

    /// Returns the number of announced entries that were missing at the last pruning.
    pub fn count_announced_entries(&self) -> u64 {
        self.announced.positions.count_entries()
    }

    /// Returns an upper bound of the event times of the announced evidence, if any has yet to arrive.
    pub fn get_announced_newest_ms(&self) -> Option<i64> {
        (self.lacks_announced_evidence()).then_some(self.announced.newest_ms)
    }

    /// Whether tree neighbours have announced all unflooded evidence of `positions`.
    pub fn is_evidence_announced(&self, positions: &Coverage) -> bool {
        let evidence = (positions.iter()).filter(|(log, _)| log.stream == Stream::Evidence);
        (self.announced.positions).is_superset(&evidence.collect())
    }

    /// Whether announced evidence is arriving.
    pub fn is_any_evidence_in_transit(&self) -> bool {
        self.lacks_announced_evidence() && !self.announced.is_stalled
    }

    /// The same, without the positions that have arrived since the last pruning.
    pub fn is_awaiting_evidence(&self, context: &Context) -> bool {
        self.is_any_evidence_in_transit()
            && context.logs.count_missing(&self.announced.positions) > 0
    }

    /// Queues the announcement of what the new tree neighbour of `key` lacks beyond `covered`.
    pub(super) fn queue_missing_positions(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        covered: &Coverage,
    ) {
        if let Some(outbound) = self.outbound.get_mut(&key) {
            let mut positions = context
                .logs
                .select_held(key.0, |log| log.stream.is_evidence());
            let announced = &self.announced;
            positions.extend(announced.positions.iter());
            positions.subtract(covered);
            positions.subtract(&context.logs.revoked);
            context.logs.subtract_expired(&mut positions);
            // This includes flood logs, since only they show that a node holds the events that it withholds.
            outbound.unannounced = positions;
        }
    }

    /// Records those of `positions` that are new to this node, and relays them except to `source`.
    pub(super) fn handle_announced_positions(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        (site, source): SubscriptionKey,
        mut positions: Coverage,
        newest_ms: i64,
    ) {
        let key = (site, source);
        if let Some(evidence) = self.accept_refill_offer(context, key, &positions) {
            self.record_refill_positions(context, key, evidence.clone(), newest_ms);
            positions = evidence;
        } else if (self.inbound.get(&key)).is_none_or(|inbound| inbound.purpose != Purpose::Tree) {
            return;
        }
        let announced = &mut self.announced;
        context.logs.retain_missing(&mut positions);
        positions.subtract(&announced.positions);
        if positions.is_empty() {
            return;
        }
        if !is_within_range_limit(&announced.positions, &positions) {
            return context.count_drop("announcement_over_limit");
        }
        if announced.positions.is_empty() || announced.newest_ms < newest_ms {
            announced.newest_ms = newest_ms;
        }
        announced.positions.extend(positions.iter());
        announced.is_stalled = false;
        replicas.record_backlog(site, context.clock_ms);
        for (key, outbound) in self.outbound.range_mut(get_site_keys(site)) {
            if key.1 != source && outbound.is_to_holder() {
                outbound.unannounced.extend(positions.iter());
                context.links.schedule_flush(key.1, Urgency::Routine);
            }
        }
    }

    /// Stops awaiting `positions`, and returns those that were announced.
    pub(super) fn withdraw_announcement(&mut self, positions: &Coverage) -> Coverage {
        extract_positions(&mut self.announced.positions, positions)
    }

    /// Whether no backlog of this node's site has arrived for `timeout_ms`.
    fn has_backlog_stopped(&self, context: &Context, replicas: &Replicas, timeout_ms: i64) -> bool {
        let timeout_ms = timeout_ms + context.links.slack_ms;
        !self.is_receiving_backlog(context, replicas, context.identity.site, timeout_ms)
    }

    pub(super) fn detect_stalled_announcement(&mut self, context: &Context, replicas: &Replicas) {
        self.announced.is_stalled = self.lacks_announced_evidence()
            && self.has_backlog_stopped(context, replicas, BACKLOG_PAUSE_MS);
    }

    /// Forgets the announced positions that have arrived, or are no longer expected to.
    pub fn prune_announced_positions(&mut self, context: &Context, replicas: &Replicas) {
        context.logs.retain_missing(&mut self.announced.positions);
        if self.announced.is_stalled {
            let is_expired = self.has_backlog_stopped(context, replicas, COPY_WAIT_MS);
            let responsive = &context.membership.view.order;
            self.announced.positions = (self.announced.positions.iter())
                .filter(|(log, _)| !is_expired && responsive.contains(&log.origin))
                .collect();
        }
    }

    /// Whether evidence of `site` is arriving in a backlog that has paused for less than `pause_ms`.
    pub fn is_receiving_backlog(
        &self,
        context: &Context,
        replicas: &Replicas,
        site: SiteId,
        pause_ms: i64,
    ) -> bool {
        let mut subscriptions = self.inbound.range(get_site_keys(site));
        subscriptions.any(|(key, inbound)| {
            !inbound.is_caught_up()
                && inbound
                    .purpose
                    .carries_stream(Stream::Evidence, is_dialled(key.1))
        }) || (replicas.get_replica(&site))
            .is_some_and(|replica| context.clock_ms - replica.backlog_active_ms < pause_ms)
    }
}
