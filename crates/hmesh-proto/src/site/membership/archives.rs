//! The members' disk budgets, and the archives that follow from them.

use hmesh_identity::NodeId;

use super::Membership;
use super::probe::MemberStatus;
use crate::placement::{REPLICA_COUNT, choose_archives};

impl Membership {
    pub fn is_archive(&self) -> bool {
        (self.view.archives).contains(&self.credentials.identity().node)
    }

    /// Whether this node must refuse events instead of deleting anything early.
    pub fn is_required_archive(&self) -> bool {
        self.has_archive_budget()
            && (self.is_archive()
                || self
                    .view
                    .get_servers()
                    .contains(&self.credentials.identity().node))
    }

    pub fn has_archive_budget(&self) -> bool {
        self.status.budget_mib >= self.view.archive_budget_mib
    }

    /// Whether the budget has made `node`, which may be this node, delete evidence that has not expired.
    pub fn is_limited(&self, node: NodeId) -> bool {
        self.members
            .get(&node)
            .map_or(self.status, |member| member.status)
            .is_limited
    }

    pub fn is_exhausted(&self) -> bool {
        self.status.is_exhausted()
    }

    /// Whether the member `node` has reported that it may refuse its peers' evidence.
    pub fn is_member_exhausted(&self, node: NodeId) -> bool {
        (self.members.get(&node)).is_some_and(|member| member.status.is_exhausted())
    }

    pub fn announce_limit(&mut self, is_limited: bool) {
        self.announce_status(MemberStatus {
            is_limited,
            ..self.status
        });
    }

    pub fn announce_fullness(&mut self, is_full: bool) {
        self.announce_status(MemberStatus {
            is_full,
            ..self.status
        });
    }

    /// Iterates over the other members, each with the budget that it reported last.
    pub fn list_budgets(&self) -> impl Iterator<Item = (NodeId, u32)> {
        (self.members.iter()).map(|(node, member)| (*node, member.status.budget_mib))
    }

    /// Restores the result of [`Self::list_budgets`], so that a dead archive stays one.
    pub fn restore_budgets(&mut self, budgets: Vec<(NodeId, u32)>) {
        for (node, budget_mib) in budgets {
            if let Some(member) = self.members.get_mut(&node) {
                member.status.budget_mib = budget_mib;
            }
        }
    }

    pub(super) fn refresh_archives(&mut self) {
        let own = (self.credentials.identity().node, self.status.budget_mib);
        let archives = choose_archives(self.list_budgets().chain([own]), self.archive_count);
        let (_, third_mib) = archives[archives.len().min(REPLICA_COUNT) - 1];
        let required =
            &archives[..archives.partition_point(|(_, budget_mib)| *budget_mib >= third_mib)];
        let is_full = |node: &NodeId| {
            self.members
                .get(node)
                .map_or(self.status, |member| member.status)
                .is_full
        };
        // A dead member cannot report that it has room again.
        let full_count = (required.iter())
            .filter(|(node, _)| self.view.alive.contains(node) && is_full(node))
            .count();
        let open = &self.view.open;
        self.view.are_archives_full =
            2 * full_count > required.len() || !open.is_empty() && open.iter().all(is_full);
        let required = Vec::from_iter(required.iter().map(|(node, _)| *node));
        let mut complete_archives = self.view.order.clone();
        complete_archives
            .retain(|node| required.contains(node) && self.get_status(*node).is_complete());
        self.view.complete_archives = complete_archives;
        let peers = self.view.order.iter().filter(|node| **node != own.0);
        let (exhausted, with_room): (Vec<NodeId>, Vec<NodeId>) =
            peers.partition(|node| self.is_member_exhausted(**node));
        self.view.are_stand_ins_full = self.view.lacks_archives()
            && with_room.len() < REPLICA_COUNT - 1
            && exhausted.iter().any(|node| !required.contains(node));
        self.view.archive_budget_mib = third_mib;
        self.view.archives = archives.into_iter().map(|(node, _)| node).collect();
    }
}
