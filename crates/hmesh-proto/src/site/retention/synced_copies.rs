//! Which entries other members have on disk, and therefore which ones this node may delete before their expiry.
//!
//! [`SyncedCopies::select_deletable`] is the only source of [`crate::storage::Floors::deletable`], without which
//! storage deletes nothing early. No confirmation is stored or accumulated: each answer replaces its sender's
//! previous one, and counts only while that sender is a complete archive.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

use crate::context::Context;
use crate::log::Coverage;
use crate::placement::REPLICA_COUNT;
use crate::site::tree::{require_member_link, select_replicated};
use crate::wire::{Message, SiteMessage, SyncedReport};

const REQUEST_INTERVAL_MS: i64 = 2000;
/// An unanswered request is repeated after this time, and an answer is void this long after its request.
const REPORT_LIFETIME_MS: i64 = 15_000;

#[derive(Default)]
pub struct SyncedCopies {
    /// The link and the time of each member's unanswered request.
    requests: BTreeMap<NodeId, (ConnectionId, i64)>,
    /// Each member's last answer, with the time of its request.
    reports: BTreeMap<NodeId, (SyncedReport, i64)>,
}

impl SyncedCopies {
    /// Keeps the reports of `members` current, and discards those of all other nodes.
    pub fn poll_members(&mut self, context: &mut Context, members: &[NodeId]) {
        self.reports.retain(|node, _| members.contains(node));
        self.requests.retain(|node, (connection, requested_ms)| {
            members.contains(node)
                && context.links.get(*connection).is_some()
                && context.clock_ms - *requested_ms < REPORT_LIFETIME_MS
        });
        for &node in members {
            // A member without room gets no further entries from its peers.
            let is_current = self
                .reports
                .get(&node)
                .is_some_and(|(report, requested_ms)| {
                    context.clock_ms - requested_ms < REQUEST_INTERVAL_MS
                        || report.is_exhausted && context.membership.is_member_exhausted(node)
                });
            if !is_current
                && node != context.identity.node
                && !self.requests.contains_key(&node)
                && let Some(connection) = require_member_link(context, node)
            {
                self.requests.insert(node, (connection, context.clock_ms));
                (context.links).send(connection, Message::Site(SiteMessage::RequestSynced));
            }
        }
    }

    pub fn handle_report(&mut self, node: NodeId, report: SyncedReport) {
        if let Some((_, requested_ms)) = self.requests.remove(&node) {
            self.reports.insert(node, (report, requested_ms));
        }
    }

    fn iter_confirmations(&self, context: &Context) -> impl Iterator<Item = &Coverage> {
        let archives = context.membership.view.complete_archives.iter();
        (archives.filter_map(|node| self.reports.get(node)))
            .filter(|(report, requested_ms)| {
                report.is_complete_archive && context.clock_ms - requested_ms < REPORT_LIFETIME_MS
            })
            .map(|(report, _)| &report.positions)
    }

    /// Whether [`REPLICA_COUNT`] complete archives have reported what they have.
    pub fn has_confirmations(&self, context: &Context) -> bool {
        self.iter_confirmations(context).count() >= REPLICA_COUNT
    }

    /// Returns the held positions that this node may delete before their expiry.
    pub fn select_deletable(&self, context: &Context) -> Coverage {
        let logs = &context.logs;
        let mut deletable = select_replicated(self.iter_confirmations(context));
        // A mirror's copy is in addition to those on the archives of the log's own site.
        deletable.extend((logs.held.iter()).filter(|(log, _)| !context.is_own_site(log.site)));
        deletable.extend(logs.revoked.iter());
        deletable.select_common(&logs.held)
    }

    /// Returns the whole chunks of peers' evidence that are on [`REPLICA_COUNT`] members, if one of those is
    /// short of space. A further stand-in omits them, so that its room goes to the entries that follow.
    pub fn select_stand_in_copies(&self, context: &Context) -> Coverage {
        let reports = self.reports.values().map(|(report, _)| report);
        if !reports.clone().any(|report| report.is_short_of_space) {
            return Coverage::default();
        }
        (select_replicated(reports.map(|report| &report.positions)).iter())
            .filter(|(log, _)| log.stream.is_evidence() && log.origin != context.identity.node)
            .map(|(log, range)| (log, range.start..log.get_chunk_range(range.end).start))
            .filter(|(_, range)| !range.is_empty())
            .collect()
    }
}
