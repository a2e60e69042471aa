//! Which members take the site's evidence, and in which order others rely on them.

use std::cmp::Reverse;

use hmesh_identity::NodeId;

use super::probe::{Demotion, MemberStatus};
use super::{Membership, View};
use crate::placement::{REPLICA_COUNT, compute_rank_key};
use crate::wire::HistoryState;

/// A holder of a lower tier is preferred as a decider and as a parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tier {
    is_starting: bool,
    is_impaired: bool,
    is_incomplete: bool,
    history: Reverse<HistoryState>,
}

impl Tier {
    fn from_status(status: MemberStatus) -> Self {
        Tier {
            is_starting: !status.is_ready,
            is_impaired: status.is_exhausted()
                || matches!(status.demotion, Some(Demotion::Slow | Demotion::Disk)),
            is_incomplete: !status.is_complete(),
            history: Reverse(status.history),
        }
    }
}

impl View {
    /// Returns the holders on which alerts and durability rely.
    pub fn get_core(&self) -> &[NodeId] {
        &self.core
    }

    /// Returns the core in its order of preference for `subject`.
    pub fn rank_core(&self, subject: u64) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.core_tiers.iter().zip(&self.core));
        nodes.sort_by_cached_key(|(tier, node)| (**tier, compute_rank_key(subject, node.0)));
        nodes.into_iter().map(|(_, node)| *node).collect()
    }

    /// Whether both nodes are in the core, and only a hash decides which of them is preferred.
    pub fn have_equal_tiers(&self, left: NodeId, right: NodeId) -> bool {
        let find_tier =
            |node| Some(self.core_tiers[self.core.iter().position(|other| *other == node)?]);
        find_tier(left).is_some_and(|tier| find_tier(right) == Some(tier))
    }

    /// Returns the ready holders in their rank order for the key that has `key_hash`.
    pub fn rank_deciders(&self, key_hash: u64) -> Vec<NodeId> {
        let mut deciders = self.rank_core(key_hash);
        deciders.truncate(self.ready_count);
        deciders
    }
}

impl Membership {
    /// Returns the last status of `node`, which may be this node.
    pub(super) fn get_status(&self, node: NodeId) -> MemberStatus {
        (self.members.get(&node)).map_or(self.status, |member| member.status)
    }

    /// Whether `node` has reported that it lacks a part of the history for another reason than its budget.
    pub fn lacks_history(&self, node: NodeId) -> bool {
        self.get_status(node).history != HistoryState::Complete
    }

    /// Whether this node is a holder or owns partitions of the ring.
    pub fn has_role(&self) -> bool {
        self.is_in_core() || self.view.own_index < self.view.get_delegates().len()
    }

    /// Tells the members how much history this node has. A starting node does so when it becomes ready.
    pub fn announce_history(&mut self, history: HistoryState) {
        match self.is_ready() {
            true => self.announce_status(MemberStatus {
                history,
                ..self.status
            }),
            false => self.status.history = history,
        }
    }

    /// Whether a process outside the site uses this node in place of a server that it cannot dial.
    pub fn is_substitute(&self) -> bool {
        self.clock_ms < self.substitute_until_ms
    }

    /// Makes this node a substitute for the next `lease_ms`.
    pub fn renew_substitute_lease(&mut self, lease_ms: i64) {
        if !self.is_substitute() {
            self.invalidate_view(0);
        }
        self.substitute_until_ms = self.clock_ms + lease_ms;
    }

    pub(super) fn refresh_holders(&mut self) {
        let substitute = (self.is_substitute()).then(|| self.credentials.identity().node);
        if substitute.is_some() {
            self.invalidate_view(self.substitute_until_ms - self.clock_ms);
        }
        let view = &self.view;
        // A small one that became a leaf would have room again, and copy the history over and over.
        let open = (view.order.iter().copied()).filter(|node| self.get_status(*node).can_serve());
        let mut possible_servers = Vec::from_iter(open.take(REPLICA_COUNT));
        possible_servers.extend(view.get_servers().iter().chain(&substitute));
        let has_role =
            |node: &NodeId| view.archives.contains(node) || possible_servers.contains(node);
        let (mut holders, mut core, mut stand_ins) = (Vec::new(), Vec::new(), Vec::new());
        for (index, node) in view.order.iter().enumerate() {
            let (status, is_first) = (self.get_status(*node), index < REPLICA_COUNT);
            // A node keeps the history for a while after it has lost its role.
            if is_first
                || has_role(node)
                || status.is_ready && status.history != HistoryState::Partial
            {
                holders.push(*node);
                core.extend((is_first || status.is_ready).then_some(*node));
                stand_ins.extend((is_first && !has_role(node)).then_some(*node));
            }
        }
        let core_tiers =
            Vec::from_iter((core.iter()).map(|node| Tier::from_status(self.get_status(*node))));
        let delegates = view.get_delegates();
        let mut offered_servers = match view.open.is_empty() {
            true => delegates.to_vec(),
            false => view.get_servers().to_vec(),
        };
        offered_servers.retain(|node| holders.contains(node));
        if !offered_servers.iter().all(|node| self.lacks_history(*node)) {
            offered_servers.retain(|node| !self.lacks_history(*node));
        }
        let mut complete_holders = holders.clone();
        complete_holders.retain(|node| self.get_status(*node).is_complete());
        let view = &mut self.view;
        view.possible_servers = possible_servers;
        (view.holders, view.stand_ins, view.complete_holders) =
            (holders, stand_ins, complete_holders);
        (view.core, view.core_tiers, view.offered_servers) = (core, core_tiers, offered_servers);
    }
}
