//! Finds the members whose evidence replication has not delivered although they answer probes.
//!
//! Nothing in a log shows that its end is missing. So every ping and ack carries the ranges of its
//! sender's evidence logs, and takes another path than those. A node that still lacks them after
//! [`MAX_DELAY_MS`] tells the whole site, which then reports a backlog to the others. So does a node whose
//! live messages are late, that has no parent in the tree, or that a member refuses.
//!
//! If a probe has no room for all ranges, it also has a hash of them. A holder then fetches the list, and takes no
//! report for complete before it has that.
//!
//! The report of a backlog tells owners which vessels to ask, and how long to await a site. A site's own answer rests on no absence of a signal:
//! [`LagMonitor::poll_lagging_members`] has each member confirm its log ends.
//! journal/design/awaiting-copies.md has the alternatives.

use std::collections::BTreeMap;
use std::ops::Range;

use hmesh_api::ConnectionId;
use hmesh_identity::{NodeId, Role};
use serde::{Deserialize, Serialize};

use crate::context::{Context, LAG_DURATION_MS};
use crate::encoding::{compute_hash, encode, take_value};
use crate::link::{LinkKind, is_dialled};
use crate::log::{Coverage, LogId, Position, Stream};
use crate::site::membership::ProbeTrailer;
use crate::site::replication::Replicator;
use crate::site::tree::select_parent;
use crate::wire::{Message, Priority, Purpose, SiteMessage};

/// Longer than the tree needs to replace a dead node.
const MAX_DELAY_MS: i64 = 1750;
/// The longest normal delay of the acknowledgement of a live message, which a peer may defer by 1.5 s.
const MAX_LINK_DELAY_MS: i64 = 3000;
/// Entries that a later one has overtaken for this long have expired or are lost.
const HOLE_TIMEOUT_MS: i64 = 120_000;
/// A node broadcasts a lag, or forwards that, at most this often.
const BROADCAST_INTERVAL_MS: i64 = 2000;
/// A missing range shows a lag only for this long after its origin has reported it. It may have lost it since.
const REPORT_LIFETIME_MS: i64 = 10_000;
const POLL_INTERVAL_MS: i64 = 1000;
/// A member normally answers a poll, and its entries arrive, within this time.
pub const REPORT_TIMEOUT_MS: i64 = 100;
/// Several round trips inside a site.
const RETURN_TIMEOUT_MS: i64 = 20;
/// The ranges in one probe. A node starts a log at each start.
const MAX_RANGES: usize = 8;
/// The interval at which the reported ranges are read from the logs again.
const REFRESH_INTERVAL_MS: i64 = 30_000;
/// A stand-in or a node with a floor has an entry that is newer than this, whatever its event time.
const RECENT_ENTRY_MS: i64 = 120_000;

/// Ranges of one node's evidence logs, each with the epoch of its log.
type LogRanges = Vec<(u64, Range<u64>)>;

/// The evidence that a node has acknowledged. If it omits ranges, their hash follows it in a probe.
#[derive(Default, Serialize, Deserialize)]
struct LogReport {
    /// The epochs and held ranges of its evidence logs, those of the open log first.
    ranges: LogRanges,
    /// Whether the first range has grown within [`RECENT_ENTRY_MS`].
    is_recent: bool,
}

/// The part of a member's report that has yet to arrive.
struct MissingEntries {
    positions: Coverage,
    /// The newest entry of that report.
    newest: Option<Position>,
    received_ms: i64,
    /// As [`ProbeTrailer::requested_ms`].
    requested_ms: Option<i64>,
}

/// What this node still lacks of a member's [`SiteMessage::LogRanges`].
struct FetchedRanges {
    hash: u64,
    missing: Coverage,
    received_ms: i64,
}

#[derive(Default)]
struct MemberProgress {
    /// This node has the evidence that the member had acknowledged at this time.
    complete_ms: Option<i64>,
    /// Of the oldest report that is incomplete. A later one would never be complete under a steady lag.
    missing: Option<MissingEntries>,
    /// The reported entries that have not arrived within [`HOLE_TIMEOUT_MS`].
    holes: Coverage,
    reported_ms: i64,
    polled_ms: Option<i64>,
    fetched: Option<FetchedRanges>,
    /// When its ranges were last requested.
    fetch_started_ms: Option<i64>,
}

impl MemberProgress {
    /// Returns what this node lacks of the ranges of `node` that have `hash`, or `None` until it has fetched them.
    fn poll_fetched_ranges(
        &mut self,
        context: &mut Context,
        node: NodeId,
        hash: u64,
    ) -> Option<&Coverage> {
        let clock_ms = context.clock_ms;
        let mut fetched = self.fetched.as_mut().filter(|fetched| fetched.hash == hash);
        // The member may have deleted the missing entries since.
        let is_current = fetched.as_mut().is_some_and(|fetched| {
            context.logs.retain_missing(&mut fetched.missing);
            fetched.missing.is_empty() || clock_ms - fetched.received_ms < REFRESH_INTERVAL_MS
        });
        if !is_current
            && self.fetch_started_ms <= Some(clock_ms - POLL_INTERVAL_MS - context.links.slack_ms)
            && let Some(address) = context.membership.get_address(node)
        {
            self.fetch_started_ms = Some(clock_ms);
            let connection = context.links.dial_link(address, LinkKind::Site);
            (context.links).send(connection, Message::Site(SiteMessage::RequestLogRanges));
        }
        fetched.map(|fetched| &fetched.missing)
    }

    fn remove_received(&mut self, context: &Context) {
        let complete = self.missing.take_if(|missing| {
            context.logs.retain_missing(&mut missing.positions);
            if context.clock_ms - missing.received_ms >= HOLE_TIMEOUT_MS
                && !(missing.newest).is_some_and(|newest| missing.positions.contains(newest))
            {
                self.holes
                    .extend(std::mem::take(&mut missing.positions).iter());
            }
            missing.positions.is_empty()
        });
        self.complete_ms =
            (self.complete_ms).max(complete.and_then(|missing| missing.requested_ms));
    }
}

#[derive(Default)]
pub struct LagMonitor {
    members: BTreeMap<NodeId, MemberProgress>,
    report: LogReport,
    /// If `report` has only some of the ranges: the hash of the ends of the closed logs, and all ranges.
    all_ranges: Option<(u64, LogRanges)>,
    next_refresh_ms: i64,
    recent_until_ms: i64,
    /// The number of responsive members at the last reconciliation.
    view_size: usize,
    unreachable_polled_ms: Option<i64>,
    /// Since when this node has needed a parent in the tree and had none.
    detached_since_ms: Option<i64>,
    /// For each link with unacknowledged live messages, a time and the bytes that had been sent by then.
    link_samples: BTreeMap<ConnectionId, (i64, u64)>,
}

fn get_evidence_log(context: &Context, origin: NodeId, epoch: u64) -> LogId {
    LogId {
        site: context.identity.site,
        stream: Stream::Evidence,
        origin,
        epoch,
    }
}

/// Records that this site lags, and tells the tree neighbours except `source`.
pub fn broadcast_lag(context: &mut Context, replicator: &Replicator, source: Option<ConnectionId>) {
    let until_ms = context.clock_ms + LAG_DURATION_MS + context.links.slack_ms;
    let former_ms = (context.lag.sites_until_ms.entry(context.identity.site)).or_default();
    if until_ms - *former_ms < BROADCAST_INTERVAL_MS {
        return;
    }
    *former_ms = until_ms;
    for connection in replicator.find_inbound(context.identity.site, Purpose::Tree) {
        if Some(connection) != source {
            (context.links).send(connection, Message::Site(SiteMessage::Lagging));
        }
    }
}

impl LagMonitor {
    /// Updates this node's report, and compares the members' reports with the logs.
    pub fn reconcile_lag(&mut self, context: &mut Context, replicator: &Replicator) {
        self.update_report(context);
        self.update_lagging_links(context);
        let view_size = context.membership.view.order.len();
        if view_size >= 2 * std::mem::replace(&mut self.view_size, view_size) {
            context.lag.reconnected_ms = context.clock_ms;
        }
        let trailers = std::mem::take(&mut context.membership.received_trailers);
        if context.is_leaf() {
            // It gets no member's evidence, so none can lag.
            self.members.clear();
        } else {
            trailers
                .into_iter()
                .for_each(|trailer| self.handle_report(context, trailer));
        }
        let clock_ms = context.clock_ms;
        let overdue_ms = clock_ms - MAX_DELAY_MS;
        let is_detached = select_parent(context).is_some()
            && !(replicator.find_inbound(context.identity.site, Purpose::Tree))
                .into_iter()
                .any(is_dialled);
        self.detached_since_ms = is_detached.then(|| self.detached_since_ms.unwrap_or(clock_ms));
        let mut links = (context.lag.links.iter()).filter_map(|link| context.links.get(*link));
        let mut is_lagging = replicator.lacks_announced_evidence()
            || links.any(|link| link.kind == LinkKind::Site)
            || (self.detached_since_ms).is_some_and(|since_ms| clock_ms - since_ms >= MAX_DELAY_MS)
            || context.membership.is_refused();
        for (node, member) in &mut self.members {
            member.remove_received(context);
            is_lagging |= (member.missing.as_ref())
                .is_some_and(|missing| missing.received_ms <= overdue_ms)
                && clock_ms - member.reported_ms < REPORT_LIFETIME_MS
                && context.membership.is_reachable(*node);
        }
        // Such a node decides nothing, or lacks entries for a reason that concerns no other.
        let has_failed = context.durability.failure.is_some() || context.logs.history.is_exhausted;
        if is_lagging && context.membership.is_ready() && !has_failed {
            broadcast_lag(context, replicator, None);
        }
    }

    fn update_lagging_links(&mut self, context: &mut Context) {
        let (links, clock_ms) = (&context.links, context.clock_ms);
        let former_samples = std::mem::take(&mut self.link_samples);
        let former_links = std::mem::take(&mut context.lag.links);
        for connection in links.find_links(|_, peer| peer.role == Role::Node) {
            if let Some((link, peer)) = links.get(connection).zip(links.get_peer(connection)) {
                let heard_ms = context.lag.heard_ms.entry(peer.site).or_default();
                if link.last_received_ms - *heard_ms >= LAG_DURATION_MS
                    && link.kind == LinkKind::Shore
                {
                    context.lag.reconnected_ms = clock_ms;
                }
                *heard_ms = link.last_received_ms.max(*heard_ms);
            }
            let Some(flow) = (links.get(connection))
                .map(|link| &link.flows[Priority::Live as usize])
                .filter(|flow| flow.get_acknowledged_bytes() < flow.get_sent_bytes())
            else {
                continue;
            };
            let former = former_samples.get(&connection).copied();
            let sample = (former.filter(|(_, bytes)| flow.get_acknowledged_bytes() < *bytes))
                .unwrap_or((clock_ms, flow.get_sent_bytes()));
            self.link_samples.insert(connection, sample);
            // Under a steady lag, a link stays lagging until a sample is acknowledged in time.
            if former.is_some_and(|(time_ms, _)| clock_ms - time_ms >= MAX_LINK_DELAY_MS)
                || former == Some(sample) && former_links.contains(&connection)
            {
                context.lag.links.insert(connection);
            }
        }
    }

    fn update_report(&mut self, context: &mut Context) {
        let (site, node) = (context.identity.site, context.identity.node);
        let end = context.get_log_end(site, Stream::Evidence);
        let end = end.map(|end| (end.log.epoch, end.sequence));
        let ranges = &mut self.report.ranges;
        let former_end = ranges.first().map(|(epoch, range)| (*epoch, range.end));
        if context.clock_ms >= self.next_refresh_ms
            || end.is_some() && former_end.unzip().0 != end.unzip().0
        {
            self.next_refresh_ms = context.clock_ms + REFRESH_INTERVAL_MS;
            let logs = &context.logs;
            let mut held = logs.select_signed(site, |log| {
                (log.stream, log.origin) == (Stream::Evidence, node)
            });
            logs.subtract_known_expired(&mut held);
            *ranges = Vec::from_iter(held.iter().map(|(log, range)| (log.epoch, range)));
            // The open log leads even if all of it has expired.
            if let Some((epoch, sequence)) = end {
                let last = ranges.iter().rposition(|(other, _)| *other == epoch);
                let range = last.map_or(sequence..sequence, |index| ranges.remove(index).1);
                ranges.insert(0, (epoch, range));
            }
            // Expiry moves the starts all the time, and adds no entry.
            let mut ends =
                BTreeMap::from_iter(ranges.iter().map(|(epoch, range)| (*epoch, range.end)));
            ends.retain(|epoch, _| Some(*epoch) != end.unzip().0);
            self.all_ranges =
                (ranges.len() > MAX_RANGES).then(|| (compute_hash(&ends), ranges.clone()));
            ranges.truncate(MAX_RANGES);
        }
        if let Some(((_, range), (_, sequence))) = ranges.first_mut().zip(end) {
            range.end = sequence;
            if former_end != end {
                self.recent_until_ms = context.clock_ms + RECENT_ENTRY_MS;
            }
        }
        self.report.is_recent = context.clock_ms < self.recent_until_ms;
        context.membership.trailer = match &self.all_ranges {
            Some((hash, _)) => encode(&(&self.report, hash)),
            None => encode(&self.report),
        };
    }

    pub fn send_log_ranges(&self, context: &mut Context, connection: ConnectionId) {
        if let Some((hash, ranges)) = self.all_ranges.clone() {
            let message = SiteMessage::LogRanges { hash, ranges };
            context.links.send(connection, Message::Site(message));
        }
    }

    pub fn handle_log_ranges(
        &mut self,
        context: &Context,
        node: NodeId,
        hash: u64,
        ranges: LogRanges,
    ) {
        if let Some(member) = self.members.get_mut(&node) {
            let ranges = ranges.into_iter().filter(|(_, range)| !range.is_empty());
            let ranges =
                ranges.map(|(epoch, range)| (get_evidence_log(context, node, epoch), range));
            member.fetched = Some(FetchedRanges {
                hash,
                missing: ranges.collect(),
                received_ms: context.clock_ms,
            });
        }
    }

    fn handle_report(&mut self, context: &mut Context, mut trailer: ProbeTrailer) {
        let mut bytes = &trailer.bytes[..];
        // Release 0.2 sends no report.
        let report = match bytes.is_empty() {
            true => Some(LogReport::default()),
            false => take_value::<LogReport>(&mut bytes),
        };
        let Some(report) = report else {
            return;
        };
        let member = self.members.entry(trailer.sender).or_default();
        let mut fetched = Coverage::default();
        if let Some(hash) =
            take_value(&mut bytes).filter(|_| context.logs.has_history_from(i64::MIN))
        {
            match member.poll_fetched_ranges(context, trailer.sender, hash) {
                Some(missing) => fetched = missing.clone(),
                // Such a report confirms nothing, and what was missing stays so.
                None => {
                    trailer.requested_ms = None;
                    fetched.extend(
                        member
                            .fetched
                            .iter()
                            .flat_map(|former| former.missing.iter()),
                    );
                }
            }
        }
        let ranges = (report.ranges.into_iter().take(MAX_RANGES))
            .map(|(epoch, range)| (get_evidence_log(context, trailer.sender, epoch), range))
            .filter(|(_, range)| !range.is_empty());
        let mut reported: Coverage = ranges.clone().chain(fetched.iter()).collect();
        reported.subtract(&context.logs.revoked);
        let newest = (ranges.take(report.is_recent.into()).next()).map(|(log, range)| Position {
            log,
            sequence: range.end - 1,
        });
        member.holes = member.holes.select_common(&reported);
        reported.subtract(&member.holes);
        let mut positions = reported.clone();
        // A stand-in or a node with a floor can be sure to get only the newest entry.
        if !context.logs.has_history_from(i64::MIN) {
            positions = Coverage::default();
            match newest.filter(|newest| reported.contains(*newest)) {
                Some(newest) => positions.insert_position(newest),
                None => reported = Coverage::default(),
            }
        }
        member.reported_ms = context.clock_ms;
        if let Some(missing) = &mut member.missing {
            missing.positions = missing.positions.select_common(&reported);
            member.remove_received(context);
        }
        member.missing.get_or_insert(MissingEntries {
            positions,
            newest,
            received_ms: context.clock_ms,
            requested_ms: trailer.requested_ms,
        });
    }

    /// Returns the reachable members that may have acknowledged evidence by `time_ms` which this node
    /// lacks, and pings them for their reports.
    pub fn poll_lagging_members(&mut self, context: &mut Context, time_ms: i64) -> Vec<NodeId> {
        let mut nodes = context.membership.list_reachable_members();
        nodes.retain(|node| self.members.entry(*node).or_default().complete_ms < Some(time_ms));
        let (clock_ms, slack_ms) = (context.clock_ms, context.links.slack_ms);
        for node in &nodes {
            let member = self.members.entry(*node).or_default();
            let is_unanswered = member.polled_ms > Some(member.reported_ms);
            let interval_ms = POLL_INTERVAL_MS + i64::from(is_unanswered) * slack_ms;
            if member.polled_ms <= Some(clock_ms - interval_ms) {
                member.polled_ms = Some(clock_ms);
                context.membership.ping_member(*node);
            } else if is_unanswered
                && member.polled_ms <= Some(clock_ms - REPORT_TIMEOUT_MS - slack_ms)
            {
                context.membership.check_member(*node, false);
            }
        }
        nodes
    }

    /// Pings the unreachable members that have not been pinged since `time_ms`, because a network partition
    /// may have just healed. Returns whether an answer may still be under way.
    pub fn poll_unreachable_members(&mut self, context: &mut Context, time_ms: i64) -> bool {
        if self.unreachable_polled_ms < Some(time_ms) {
            let mut nodes = context.membership.list_silent_members();
            nodes.retain(|node| !context.membership.is_reachable(*node));
            for node in nodes {
                self.unreachable_polled_ms = Some(context.clock_ms);
                context.membership.ping_member(node);
            }
        }
        self.unreachable_polled_ms > Some(context.clock_ms - RETURN_TIMEOUT_MS)
    }
}
