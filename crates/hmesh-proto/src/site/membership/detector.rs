//! The failure detector: whom to ping and when, and how an answer or a timeout changes a member's
//! health.

use std::net::SocketAddr;

use hmesh_identity::{NodeId, Uplink};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::member::{Check, EXPECTED_ACCUSERS, Knowledge, Liveness, Member};
use super::probe::{HostReport, MemberStatus, ProbeKind};
use super::{FANOUT, Membership};
use crate::placement::compute_role_key;
use crate::timing::PROBE_INTERVAL_MS;

pub(super) const PING_INTERVAL_MS: i64 = 120;
/// Pings of a check that follows other evidence of failure.
const CONFIRMATION_PINGS: u8 = 3;
/// Pings of a periodic probe, which has no such evidence.
const PERIODIC_PINGS: u8 = 7;
const FIRST_CONTACT_PINGS: u8 = 3;
/// The most members that it has never heard of, which a node pings in an interval while it gets no roster.
const MAX_SEARCH_COUNT: usize = 16 * FANOUT;
const SEARCH_GROWTH: usize = 4;
/// The time in which a live member's refutation crosses the tree.
const REFUTATION_TIMEOUT_MS: i64 = 1500;
const INDIRECT_PROBE_COUNT: usize = 3;
/// Unresponsive members pinged per interval.
const RETRY_COUNT: usize = 2;
const ACCUSATION_LIFETIME_MS: i64 = 5 * PROBE_INTERVAL_MS;
/// A member that answered within this time is not checked when another one goes silent.
const RECENT_ACK_MS: i64 = 800;
/// A member that was pinged within this time is not pinged again when another one returns.
const RECENT_PING_MS: i64 = 4 * PING_INTERVAL_MS;
/// With the time that noticing a cut takes, a longer stall could exceed P3's limit of 30 s.
const LONG_STALL_MS: i64 = 10_000;
/// A live member answers the ping that follows a suspicion in this time.
const REFUTATION_MS: i64 = 3 * PING_INTERVAL_MS;
/// A member whose host stops it for a second is slow, and not unreachable.
const MIN_SILENCE_MS: i64 = 1500;
/// A member that has refused a ping counts as running for this long. Silent members are pinged more often.
const REFUSAL_LIFETIME_MS: i64 = 10 * PROBE_INTERVAL_MS;
/// The timeout extension at which probes typically take 150 ms.
const OVERLOAD_SLACK_MS: i64 = 1000;

/// Returns the first [`FANOUT`] of `nodes` in role order, where failures matter most.
pub(super) fn select_by_role(nodes: Vec<NodeId>) -> Vec<NodeId> {
    let mut keyed = Vec::from_iter(nodes.into_iter().map(|node| (compute_role_key(node), node)));
    if keyed.len() > FANOUT {
        keyed.select_nth_unstable(FANOUT);
        keyed.truncate(FANOUT);
    }
    keyed.sort_unstable();
    keyed.into_iter().map(|(_, node)| node).collect()
}

impl Membership {
    pub(super) fn handle_ack(
        &mut self,
        node: NodeId,
        address: SocketAddr,
        status: MemberStatus,
        (advertised, host): (Option<SocketAddr>, HostReport),
        knowledge: Knowledge,
    ) {
        let Some(member) = self.members.get_mut(&node) else {
            return;
        };
        let former_liveness = std::mem::replace(&mut member.liveness, Liveness::Responsive);
        self.is_member_list_changed |= member.address != Some(address);
        let is_view_changed = std::mem::take(&mut member.is_unconfirmed)
            || former_liveness != Liveness::Responsive
            || member.status != status;
        member.knowledge = knowledge;
        if is_view_changed || member.address != Some(address) {
            self.revision += 1;
            member.revision = self.revision;
        }
        member.address = Some(address);
        member.advertised = advertised;
        member.host = host;
        let has_become_slow = status.is_slow() && !member.status.is_slow();
        self.is_member_list_changed |= member.status.budget_mib != status.budget_mib;
        member.status = status;
        self.unsettled
            .extend((!member.is_settled()).then_some(node));
        member.last_ack_ms = self.clock_ms.max(member.last_ping_ms);
        member.nonce = self.random.random();
        (member.check, member.refused_ms) = (None, None);
        self.pending_checks.remove(&node);
        for (requester, nonce) in std::mem::take(&mut member.relay_requests) {
            self.send_to_member(
                requester,
                ProbeKind::IndirectAck {
                    nonce,
                    target: node,
                },
            );
        }
        if is_view_changed {
            self.invalidate_view_after_change(has_become_slow);
        }
        if former_liveness != Liveness::Responsive {
            let is_retry_due = |node, member: &Member| {
                !member.is_responsive()
                    && self.clock_ms - member.last_ping_ms > RECENT_PING_MS
                    && self.is_contact(node, member)
            };
            for other in select_by_role(self.select_unsettled(is_retry_due)) {
                self.probe_member(other);
            }
        }
    }

    /// A member that only a relay reaches is suspect: it has no role, but does not count as dead.
    pub(super) fn handle_indirect_ack(&mut self, node: NodeId, nonce: u64) {
        if let Some(member) = self.members.get_mut(&node)
            && member.nonce == nonce
            && !member.is_responsive()
        {
            let was_dead =
                std::mem::take(&mut member.is_unconfirmed) || member.liveness == Liveness::Dead;
            member.knowledge = Knowledge::FirstHand;
            member.liveness = Liveness::Suspect {
                since_ms: self.clock_ms,
            };
            if was_dead {
                self.invalidate_view_lazily();
            }
        }
    }

    pub(super) fn select_members(&self, predicate: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        self.members
            .iter()
            .filter(|(_, member)| predicate(member))
            .map(|(node, _)| *node)
            .collect()
    }

    /// Like [`Self::select_members`], for a `predicate` that no settled member satisfies.
    pub(super) fn select_unsettled(
        &self,
        predicate: impl Fn(NodeId, &Member) -> bool,
    ) -> Vec<NodeId> {
        (self.unsettled.iter().copied())
            .filter(|node| (self.members.get(node)).is_some_and(|member| predicate(*node, member)))
            .collect()
    }

    fn draw_unsettled(&mut self, count: usize, predicate: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        let nodes = self.select_unsettled(|_, member| predicate(member));
        nodes
            .choose_multiple(&mut self.random, count)
            .copied()
            .collect()
    }

    pub(super) fn select_at_random(
        &mut self,
        count: usize,
        predicate: impl Fn(&Member) -> bool,
    ) -> Vec<NodeId> {
        self.select_members(predicate)
            .choose_multiple(&mut self.random, count)
            .copied()
            .collect()
    }

    /// After a long stall, counts each member as alive again only when it has answered a new ping.
    pub fn handle_stall(&mut self, stall_ms: i64) {
        self.awareness.record_delay(stall_ms);
        if stall_ms < LONG_STALL_MS {
            return;
        }
        for member in self.members.values_mut() {
            (member.is_unconfirmed, member.nonce) = (true, self.random.random());
        }
        for node in self.select_members(Member::is_responsive) {
            self.start_check(node, CONFIRMATION_PINGS, false);
        }
        self.invalidate_view(0);
        self.refresh_view();
    }

    /// Checks a responsive member after second-hand or ambiguous evidence of its failure.
    pub fn check_member(&mut self, node: NodeId, is_announced: bool) {
        self.require_key(node);
        self.start_check(node, CONFIRMATION_PINGS, is_announced);
    }

    fn require_key(&mut self, node: NodeId) {
        if let Some(member) = self.members.get_mut(&node) {
            let was_keyless = member.get_probe_secret().is_some();
            member.is_key_required = true;
            // The answers to its earlier pings no longer count.
            (member.check).take_if(|check| was_keyless && !check.awaits_refutation);
        }
    }

    /// Whether each of `nodes` other than this one has answered since `time_ms`. Pings the others, and
    /// checks those whose answer is late.
    pub fn poll_answers(&mut self, nodes: &[NodeId], time_ms: i64) -> bool {
        let is_late = self.clock_ms - time_ms >= PING_INTERVAL_MS;
        let mut have_answered = true;
        for &node in nodes {
            if let Some(member) = self.members.get(&node)
                && member.last_ack_ms < time_ms
            {
                have_answered = false;
                if member.last_ping_ms < time_ms {
                    self.ping_member(node);
                } else if is_late && member.check.is_none() {
                    self.start_check(node, PERIODIC_PINGS, true);
                }
            }
        }
        have_answered
    }

    fn is_refusing(&self, member: &Member) -> bool {
        member.refused_ms > Some(self.clock_ms - REFUSAL_LIFETIME_MS)
    }

    /// Whether a member that has stopped answering says that this node's key is revoked.
    pub fn is_refused(&self) -> bool {
        let refusing = self.select_unsettled(|_, member| self.is_refusing(member));
        !refusing.is_empty()
    }

    /// Returns the address of a member that says so.
    pub fn find_refusing_address(&self) -> Option<std::net::SocketAddr> {
        let refusing = self.select_unsettled(|_, member| self.is_refusing(member));
        let members = refusing.iter().map(|node| &self.members[node]);
        members.max_by_key(|member| member.refused_ms)?.address
    }

    /// Whether `node` answers or refuses probes, or may yet refute a suspicion. A failed link makes a member suspect
    /// at once, and while this node sees overload, a suspicion may mean only that.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        let slack_ms = self.awareness.get_slack_ms();
        self.members
            .get(&node)
            .is_some_and(|member| match member.liveness {
                Liveness::Responsive => true,
                _ if self.is_refusing(member) => true,
                Liveness::Suspect { since_ms } => {
                    slack_ms >= OVERLOAD_SLACK_MS
                        || self.clock_ms - since_ms < REFUTATION_MS + slack_ms
                        || self.clock_ms - member.silent_since_ms < MIN_SILENCE_MS
                }
                Liveness::Dead => false,
            })
    }

    pub fn list_reachable_members(&self) -> Vec<NodeId> {
        let nodes = self.members.keys().copied();
        nodes.filter(|node| self.is_reachable(*node)).collect()
    }

    /// Checks the member at `address`, unless it has just answered.
    pub fn check_silent_member(&mut self, address: SocketAddr) {
        let is_silent = |member: &Member| {
            member.address == Some(address)
                && member.check.is_none()
                && self.clock_ms - member.last_ack_ms > RECENT_ACK_MS
        };
        for node in self.select_members(is_silent) {
            self.check_member(node, false);
        }
    }

    fn start_check(&mut self, node: NodeId, ping_count: u8, is_announced: bool) {
        let Some(member) = self
            .members
            .get_mut(&node)
            .filter(|member| member.is_responsive())
        else {
            return;
        };
        // A first contact takes two round trips, and a key exchange at both ends.
        let is_first_contact = !member.is_confirmed() && member.get_probe_secret().is_none();
        let remaining_pings = ping_count - 1 + u8::from(is_first_contact) * FIRST_CONTACT_PINGS;
        if let Some(check) = (member.check.as_mut()).filter(|check| !check.awaits_refutation) {
            check.remaining_pings = check.remaining_pings.min(remaining_pings);
            return;
        }
        member.check = Some(Check {
            started_ms: self.clock_ms,
            last_ping_ms: self.clock_ms,
            next_ping_ms: self.clock_ms + PING_INTERVAL_MS,
            remaining_pings,
            is_announced,
            awaits_refutation: false,
        });
        self.schedule_check(node, self.clock_ms + PING_INTERVAL_MS);
        self.probe_member(node);
    }

    fn schedule_check(&mut self, node: NodeId, due_ms: i64) {
        self.pending_checks.insert(node);
        self.next_check_ms = Some(
            self.next_check_ms
                .map_or(due_ms, |next_ms| next_ms.min(due_ms)),
        );
    }

    /// Handles a gossiped suspicion. Returns whether it is new, so that the tree must forward it.
    pub fn handle_accusation(&mut self, suspect: NodeId, accuser: NodeId) -> bool {
        let Some(member) = self.members.get_mut(&suspect) else {
            if suspect == self.credentials.identity().node {
                self.refute_accusation();
            }
            return false;
        };
        let is_new_accuser = member.accusers.len() < EXPECTED_ACCUSERS
            && member.accusers.iter().all(|(known, _)| *known != accuser);
        if is_new_accuser {
            member.accusers.push((accuser, self.clock_ms));
            self.unsettled.insert(suspect);
        }
        // If all members checked a live suspect at once, each would exchange a key with it.
        if member.knowledge == Knowledge::Hearsay && member.check.is_none() {
            let due_ms = self.clock_ms + REFUTATION_TIMEOUT_MS + self.awareness.get_slack_ms() / 2;
            member.check = Some(Check {
                started_ms: due_ms,
                last_ping_ms: due_ms,
                next_ping_ms: due_ms,
                remaining_pings: CONFIRMATION_PINGS + FIRST_CONTACT_PINGS,
                is_announced: false,
                awaits_refutation: true,
            });
            self.schedule_check(suspect, due_ms);
        } else if member.knowledge != Knowledge::Hearsay {
            self.start_check(suspect, CONFIRMATION_PINGS, false);
        }
        is_new_accuser
    }

    /// Marks a member as suspect because this node itself has got no answer from it since `silent_since_ms`.
    pub fn suspect_member(&mut self, node: NodeId, is_announced: bool, silent_since_ms: i64) {
        let Some(member) = self
            .members
            .get_mut(&node)
            .filter(|member| member.is_responsive())
        else {
            return;
        };
        // The slack that a check has waited is part of the suspicion, or overload would exceed P3's 30 s.
        let since_ms = (member.check.take())
            .map_or(self.clock_ms, |check| check.last_ping_ms.min(self.clock_ms));
        member.silent_since_ms = silent_since_ms;
        (member.liveness, member.knowledge) =
            (Liveness::Suspect { since_ms }, Knowledge::FirstHand);
        self.unsettled.insert(node);
        self.pending_checks.remove(&node);
        self.invalidate_view(0);
        self.suspicion_count += 1;
        self.accusations.extend(is_announced.then_some(node));
        self.probe_member(node);
        let is_unchecked = |member: &Member| {
            member.is_responsive()
                && member.check.is_none()
                && self.clock_ms - member.last_ack_ms > RECENT_ACK_MS
        };
        for other in select_by_role(self.select_members(is_unchecked)) {
            self.start_check(other, CONFIRMATION_PINGS, false);
        }
    }

    /// Returns the time of the next ping of a check. Periodic probes need no timer of their own.
    pub fn poll_timeout(&self) -> Option<i64> {
        self.next_check_ms
    }

    fn advance_checks(&mut self) {
        for node in self.pending_checks.clone() {
            let check = self
                .members
                .get_mut(&node)
                .and_then(|member| member.check.as_mut());
            let Some(check) = check.filter(|check| check.next_ping_ms <= self.clock_ms) else {
                continue;
            };
            if check.remaining_pings == 0
                && self.clock_ms - check.last_ping_ms < self.awareness.get_slack_ms()
            {
                check.next_ping_ms = self.clock_ms + 2 * PING_INTERVAL_MS;
            } else if check.remaining_pings == 0 {
                let (is_announced, started_ms) = (check.is_announced, check.started_ms);
                self.suspect_member(node, is_announced, started_ms);
            } else {
                check.remaining_pings -= 1;
                check.awaits_refutation = false;
                check.last_ping_ms = self.clock_ms;
                check.next_ping_ms = self.clock_ms + PING_INTERVAL_MS;
                self.probe_member(node);
            }
        }
        self.next_check_ms = self
            .pending_checks
            .iter()
            .filter_map(|node| Some(self.members.get(node)?.check.as_ref()?.next_ping_ms))
            .min();
    }

    pub fn handle_timeout(&mut self) {
        if self.pending_checks.is_empty()
            || self
                .next_check_ms
                .is_some_and(|due_ms| due_ms <= self.clock_ms)
        {
            self.advance_checks();
        }
        if self.clock_ms >= self.next_probe_ms {
            self.next_probe_ms = self.clock_ms + PROBE_INTERVAL_MS;
            self.expire_suspicions();
            self.remove_dead_retired_members();
            self.probe_members();
        }
    }

    fn expire_suspicions(&mut self) {
        self.unsettled.retain(|node| {
            let Some(member) = self.members.get_mut(node) else {
                return false;
            };
            match member.liveness {
                Liveness::Suspect { since_ms }
                    if self.clock_ms - since_ms > member.get_suspicion_timeout_ms() =>
                {
                    member.liveness = Liveness::Dead;
                    // A relay answers an indirect ping whenever it next hears the member. By then
                    // this node may no longer reach the relay.
                    member.nonce = self.random.random();
                    self.view_due_ms = self.clock_ms;
                }
                Liveness::Suspect { .. } => {}
                _ => member
                    .accusers
                    .retain(|(_, time_ms)| self.clock_ms - time_ms < ACCUSATION_LIFETIME_MS),
            }
            !member.is_settled()
        });
    }

    fn probe_members(&mut self) {
        if self.probe_queue.is_empty() {
            self.probe_queue = self.select_members(Member::is_responsive);
            self.probe_queue.shuffle(&mut self.random);
        }
        if let Some(node) = self.probe_queue.pop() {
            self.require_key(node);
            self.start_check(node, PERIODIC_PINGS, true);
        } else {
            // With nobody to probe, no round trip would ever displace an old stall.
            self.awareness.record_delay(0);
        }
        // A node whose inputs queue up still sends heartbeats, so only a probe shows that it is late. A
        // vessel has one gateway, which its standby probes in every interval (journal/design/slow-roles.md).
        let identity = self.credentials.identity();
        if let [gateway, standby, ..] = self.view.order[..]
            && standby == identity.node
            && identity.uplink == Uplink::Satellite
        {
            self.require_key(gateway);
            self.start_check(gateway, PERIODIC_PINGS, true);
        }
        // A member that is catching up is asked again, in case its announcement was lost.
        let mut retried = self.draw_unsettled(FANOUT, |member| {
            member.is_confirmed() && !member.status.is_ready
        });
        // The fewer nodes a side has, the more each must do to find the others after a heal.
        let retry_count =
            (RETRY_COUNT * (self.members.len() + 1) / self.view.order.len().max(1)).min(4 * FANOUT);
        let (contacts, strangers): (Vec<_>, Vec<_>) = (self
            .select_unsettled(|_, member| !member.is_responsive())
            .into_iter())
        .partition(|node| self.is_contact(*node, &self.members[node]));
        retried.extend(contacts.choose_multiple(&mut self.random, retry_count));
        // Each live one costs a key exchange, so the search speeds up only while it finds few.
        self.search_count = match self.is_roster_expected() {
            true => 1,
            false => (SEARCH_GROWTH * self.search_count).clamp(FANOUT, MAX_SEARCH_COUNT),
        };
        retried.extend(strangers.choose_multiple(&mut self.random, self.search_count));
        for node in retried {
            self.probe_member(node);
        }
        for target in self.draw_unsettled(RETRY_COUNT, |member| {
            matches!(member.liveness, Liveness::Suspect { .. })
        }) {
            self.probe_member(target);
            let nonce = self.members[&target].nonce;
            for relay in self.select_at_random(INDIRECT_PROBE_COUNT, Member::is_confirmed) {
                self.send_to_member(relay, ProbeKind::IndirectPing { nonce, target });
            }
        }
    }
}
