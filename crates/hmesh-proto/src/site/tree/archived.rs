//! Finds out which entries are on three archives. A stand-in does not need those. This permits no deletion.
//!
//! A holder asks every archive. A leaf asks one holder, which answers from what it has learned that way.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

use super::{Tree, require_member_link};
use crate::context::Context;
use crate::log::{Coverage, LogId};
use crate::placement::REPLICA_COUNT;
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose, SiteMessage};

/// The answers are applied at the next poll, by which time the archives have synced those entries.
const POLL_INTERVAL_MS: i64 = 4000;

#[derive(Default)]
pub(super) struct ArchivePoll {
    /// The positions of the present round.
    requested: Coverage,
    /// The archives that have been asked in this round, with the part of `requested` that each holds.
    answers: BTreeMap<NodeId, Coverage>,
    next_round_ms: i64,
}

/// Whether `log` is evidence of another member.
pub(super) fn is_peer_evidence(context: &Context, log: LogId) -> bool {
    log.stream.is_evidence() && log.origin != context.identity.node
}

/// Returns the entries of the selected logs that the tree carries and that are not known to be archived.
pub(super) fn select_unarchived(
    context: &Context,
    is_selected: impl Fn(LogId) -> bool,
) -> Coverage {
    let mut positions = context.logs.select_signed(context.identity.site, |log| {
        Purpose::Tree.carries_stream(log.stream, true) && is_selected(log)
    });
    positions.subtract(&context.logs.history.archived);
    if !positions.is_empty() {
        context.logs.subtract_known_expired(&mut positions);
    }
    positions
}

/// Returns the positions that are in at least [`REPLICA_COUNT`] of `coverages`.
pub fn select_replicated<'a>(coverages: impl Iterator<Item = &'a Coverage>) -> Coverage {
    // The element at index `n` has the positions that were in `n + 1` or more of the coverages so far.
    let mut by_count: [Coverage; REPLICA_COUNT] = Default::default();
    for coverage in coverages {
        for index in (1..REPLICA_COUNT).rev() {
            let common = by_count[index - 1].select_common(coverage);
            by_count[index].extend(common.iter());
        }
        by_count[0].extend(coverage.iter());
    }
    std::mem::take(&mut by_count[REPLICA_COUNT - 1])
}

pub fn handle_archived_request(
    context: &mut Context,
    replicator: &Replicator,
    connection: ConnectionId,
    positions: &Coverage,
) {
    let answer = SiteMessage::Archived {
        held: context.select_stored(positions).unwrap_or_default(),
        archived: context.logs.history.archived.select_common(positions),
        is_receiving_backlog: replicator.is_any_evidence_in_transit(),
    };
    context.links.send(connection, Message::Site(answer));
}

impl ArchivePoll {
    fn start_round(&mut self, context: &mut Context) {
        let replicated = select_replicated(std::mem::take(&mut self.answers).values());
        context.logs.history.archived.extend(replicated.iter());
        self.next_round_ms = context.clock_ms + POLL_INTERVAL_MS;
        // A leaf asks its lazy peer about its own logs.
        self.requested = select_unarchived(context, |log| {
            !context.is_leaf() || is_peer_evidence(context, log)
        });
        if context.membership.is_archive()
            && let Some(held) = context.select_stored(&self.requested)
        {
            self.answers.insert(context.identity.node, held);
        }
    }

    pub(super) fn poll_archives(&mut self, context: &mut Context) {
        let view = &context.membership.view;
        if view.enrolled_count <= view.archives.len() {
            return;
        }
        if context.clock_ms >= self.next_round_ms {
            self.start_round(context);
        }
        if self.requested.is_empty() {
            return;
        }
        for archive in context.membership.view.archives.clone() {
            if context.membership.is_responsive(archive)
                && let Some(connection) = require_member_link(context, archive)
                && !self.answers.contains_key(&archive)
            {
                self.answers.insert(archive, Coverage::default());
                let request = SiteMessage::RequestArchived(self.requested.clone());
                context.links.send(connection, Message::Site(request));
            }
        }
    }
}

impl Tree {
    /// Records that `node` holds the positions `held`, if it is an archive that this round has asked.
    pub fn handle_archive_answer(&mut self, node: NodeId, held: &Coverage) {
        let poll = &mut self.archive_poll;
        if let Some(answer) = poll.answers.get_mut(&node) {
            answer.extend(poll.requested.select_common(held).iter());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Stream;

    #[test]
    fn a_position_is_replicated_if_any_three_coverages_have_it() {
        let log = LogId {
            site: Default::default(),
            stream: Stream::Evidence,
            origin: NodeId(1),
            epoch: 0,
        };
        let coverages =
            [0..10, 0..4, 2..8, 7..12, 9..20].map(|range| Coverage::from_iter([(log, range)]));
        let expected = Coverage::from_iter([2..4, 7..8, 9..10].map(|range| (log, range)));
        assert_eq!(select_replicated(coverages.iter()), expected);
    }
}
