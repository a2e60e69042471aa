//! What members tell each other of third members, so that a start costs each node a constant number of
//! key exchanges (journal/design/linear-membership.md).
//!
//! A node contacts only the first [`FANOUT`] members in role order, and learns of the others from its
//! neighbours in the tree. Such *hearsay* can only say that a member runs, and with which status. It counts
//! until this node has checked that member itself. From then on, it only prompts a ping.

use std::net::SocketAddr;

use hmesh_identity::NodeId;

use super::detector::select_by_role;
use super::member::{Knowledge, Liveness, Member};
use super::{FANOUT, MAX_MEMBERS, Membership};
use crate::encoding::compute_hash;
use crate::placement::compute_role_key;
use crate::wire::MemberRecord;

/// A starting node searches the whole site if none of the first members has answered after this long.
const CONTACT_TIMEOUT_MS: i64 = 1900;

impl Membership {
    /// Returns a number that rises whenever [`Self::list_records`] has something new.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Whether some members do not contact each other at their start.
    pub fn needs_roster(&self) -> bool {
        self.members.len() >= FANOUT
    }

    /// Returns the records of the responsive members that satisfy `is_selected`, given their ids and revisions.
    pub fn list_records(&self, is_selected: impl Fn(NodeId, u64) -> bool) -> Vec<MemberRecord> {
        let own = MemberRecord {
            node: self.credentials.identity().node,
            instance: self.instance,
            status: self.status,
            address: None,
            advertised: self.advertised,
            roster_secret: Some(self.roster_secret),
        };
        let selected = (self.members.iter()).filter(|(node, member)| {
            member.is_responsive() && is_selected(**node, member.revision)
        });
        let records = selected.filter_map(|(node, member)| {
            Some(MemberRecord {
                node: *node,
                instance: member.instances[0]?,
                status: member.status,
                address: Some(member.address?),
                advertised: member.advertised,
                roster_secret: member.get_roster_secret(),
            })
        });
        let own = is_selected(own.node, self.own_revision).then_some(own);
        records.chain(own).collect()
    }

    /// Whether `node` is this node, or answers it under the key of this pair.
    pub fn is_first_hand(&self, node: NodeId) -> bool {
        self.members.get(&node).is_none_or(Member::is_confirmed)
    }

    /// Merges the `records` that the member at `sender_address` has sent.
    pub fn merge_records(&mut self, sender_address: SocketAddr, records: Vec<MemberRecord>) {
        for record in records.into_iter().take(MAX_MEMBERS) {
            let Some(member) = self.members.get_mut(&record.node) else {
                continue;
            };
            let is_same_process = member.instances[0] == Some(record.instance);
            let address = record.address.unwrap_or(sender_address);
            if let Some(secret) = record.roster_secret
                && (member.roster_secret).is_none_or(|(instance, _)| instance != record.instance)
                && (member.get_roster_secret().is_none() || record.address.is_none())
            {
                member.roster_secret = Some((record.instance, secret));
                if is_same_process {
                    self.revision += 1;
                    member.revision = self.revision;
                }
            }
            if is_same_process
                && member.is_responsive()
                && record.status.version <= member.status.version
            {
                continue;
            }
            let is_believed = match member.knowledge {
                Knowledge::None => true,
                Knowledge::Hearsay => is_same_process,
                Knowledge::FirstHand => false,
            };
            if !is_believed || member.is_unconfirmed {
                match is_same_process
                    && member.address == Some(address)
                    && member.get_probe_secret().is_some()
                {
                    true => self.probe_member(record.node),
                    false => self.ping_at_address(record.node, address),
                }
                continue;
            }
            self.is_member_list_changed |= member.status.budget_mib != record.status.budget_mib;
            let has_become_slow = record.status.is_slow() && !member.status.is_slow();
            self.revision += 1;
            (member.knowledge, member.revision) = (Knowledge::Hearsay, self.revision);
            (member.liveness, member.status) = (Liveness::Responsive, record.status);
            (member.address, member.advertised) = (Some(address), record.advertised);
            member.instances[0] = Some(record.instance);
            if member
                .check
                .take_if(|check| check.awaits_refutation)
                .is_some()
            {
                self.pending_checks.remove(&record.node);
            }
            self.invalidate_view_after_change(has_become_slow);
        }
    }

    /// Gives this node a newer record, which ends the checks of those that know it from hearsay.
    pub(super) fn refute_accusation(&mut self) {
        if self.needs_roster() {
            self.advance_version();
        }
    }

    pub(super) fn advance_version(&mut self) {
        self.status.version = self.status.version.wrapping_add(1);
        self.revision += 1;
        self.own_revision = self.revision;
    }

    /// Whether this node knows many members, or one of the first members answers or may yet do so. All
    /// that reach such a member hear of each other.
    pub(super) fn is_roster_expected(&self) -> bool {
        let own_node = self.credentials.identity().node;
        self.clock_ms < CONTACT_TIMEOUT_MS + self.awareness.get_slack_ms()
            || self.members.len().saturating_sub(self.list_unheard().len()) >= 2 * FANOUT
            || (self.first_members.last())
                .is_none_or(|last| compute_role_key(own_node) < compute_role_key(*last))
            || (self.first_members.iter()).any(|node| self.is_responsive(*node))
    }

    fn list_unheard(&self) -> Vec<NodeId> {
        self.select_unsettled(|_, member| member.knowledge == Knowledge::None)
    }

    /// Chooses the members that this node contacts without having heard of them.
    pub(super) fn refresh_enrolment(&mut self) {
        self.enrolment_hash =
            (self.iter_enrolled()).fold(0, |sum, node| sum.wrapping_add(compute_hash(&node)));
        self.first_members = select_by_role(self.members.keys().copied().collect());
    }

    /// Whether news of a start, a heal or a status goes to `member` directly, and not through the tree.
    pub(super) fn is_contact(&self, node: NodeId, member: &Member) -> bool {
        member.knowledge == Knowledge::FirstHand || self.first_members.contains(&node)
    }

    pub fn ping_contacts(&mut self) {
        let contacts =
            (self.members.iter()).filter(|(node, member)| self.is_contact(**node, member));
        for node in Vec::from_iter(contacts.map(|(node, _)| *node)) {
            self.probe_member(node);
        }
    }

    /// Checks up to [`FANOUT`] of `nodes` that this node knows only from hearsay.
    pub fn check_hearsay(&mut self, nodes: &[NodeId]) {
        let is_unchecked = |node: &NodeId| {
            (self.members.get(node)).is_some_and(|member| {
                member.knowledge == Knowledge::Hearsay
                    && (member.check.is_none() || member.get_probe_secret().is_some())
            })
        };
        for node in Vec::from_iter(nodes.iter().copied().filter(is_unchecked).take(FANOUT)) {
            self.check_member(node, false);
        }
    }

    /// Iterates over the enrolled members and this node.
    pub fn iter_enrolled(&self) -> impl Iterator<Item = NodeId> {
        (self.members.keys().copied()).chain([self.credentials.identity().node])
    }

    /// Returns a hash of [`Self::iter_enrolled`], as of the last view.
    pub fn get_enrolment_hash(&self) -> u64 {
        self.enrolment_hash
    }
}
