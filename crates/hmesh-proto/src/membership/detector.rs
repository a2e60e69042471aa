//! The failure detector: sending probes, answering them, and acting on silence.

use std::net::SocketAddr;

use hmesh_identity::NodeId;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::member::{Check, EXPECTED_ACCUSERS, Health, Member};
use super::probe::{Probe, ProbeKind};
use super::{FANOUT, Membership};
use crate::placement::compute_role_key;
use crate::trust::Trust;

const PROBE_INTERVAL_MS: i64 = 1000;
const PING_INTERVAL_MS: i64 = 120;
/// Pings of a check that follows other evidence of failure.
const CONFIRMATION_PINGS: u8 = 3;
/// Pings of a periodic probe, which has no such evidence.
const PERIODIC_PINGS: u8 = 7;
const INDIRECT_PROBE_COUNT: usize = 3;
/// Unresponsive members pinged per interval.
const RETRY_COUNT: usize = 2;
const ACCUSATION_LIFETIME_MS: i64 = 5000;

impl Membership {
    /// Handles a datagram. Returns the reason if it is dropped.
    pub fn handle_probe(
        &mut self,
        address: SocketAddr,
        datagram: &[u8],
        trust: &mut Trust,
    ) -> Result<(), &'static str> {
        let Probe {
            sender,
            certificate,
            kind,
        } = Probe::decode(datagram).ok_or("probe_malformed")?;
        let known = self
            .members
            .get(&sender)
            .and_then(|member| member.authentication.clone());
        let offered = certificate.filter(|certificate| {
            known
                .as_ref()
                .is_none_or(|(identity, _)| identity.certificate != *certificate)
        });
        let authentication = match &offered {
            None => known,
            Some(certificate) => {
                let identity = self
                    .verify_member(certificate, trust)
                    .filter(|identity| identity.node == sender);
                let identity = identity.ok_or("probe_unauthorized")?;
                self.credentials
                    .derive_shared_key(&identity.public_key)
                    .map(|key| (identity, key))
            }
        };
        let is_hello = kind == ProbeKind::Hello;
        let Some((identity, key)) =
            authentication.filter(|(_, key)| is_hello || Probe::is_authentic(datagram, key))
        else {
            if matches!(kind, ProbeKind::Ping { .. }) {
                self.send_probe(address, &[0; 32], true, ProbeKind::Hello);
            }
            return Err("probe_unauthenticated");
        };
        // Anybody can replay a `Hello`, so it never replaces the key of a responsive member.
        if offered.is_some()
            && !(is_hello && self.members.get(&sender).is_some_and(Member::is_responsive))
        {
            self.enrol_member(identity, key, address);
        }
        let member = &self.members[&sender];
        let ping = ProbeKind::Ping {
            nonce: member.nonce,
            sent_ms: self.clock_ms,
            is_ready: self.is_ready,
        };
        match kind {
            ProbeKind::Hello => self.send_probe(address, &key, true, ping),
            ProbeKind::Ping {
                nonce,
                sent_ms,
                is_ready,
            } => {
                let is_news = !member.is_responsive()
                    || member.is_ready != is_ready
                    || member.address != address;
                let ack = ProbeKind::Ack {
                    nonce,
                    sent_ms,
                    is_ready: self.is_ready,
                    advertised: self.advertised,
                };
                self.send_probe(address, &key, false, ack);
                // The interval ends the exchange if only pings get through.
                if let Some(member) = self.members.get_mut(&sender)
                    && is_news
                    && (self.clock_ms - member.pinged_ms >= PING_INTERVAL_MS
                        || member.heard_ms >= member.pinged_ms)
                {
                    member.pinged_ms = self.clock_ms + 1;
                    self.send_probe(address, &key, false, ping);
                }
            }
            ProbeKind::Ack {
                nonce,
                sent_ms,
                is_ready,
                advertised,
            } if nonce == member.nonce => {
                self.awareness
                    .record_delay(self.clock_ms.saturating_sub(sent_ms).max(0));
                self.handle_ack(sender, address, is_ready, advertised);
            }
            ProbeKind::Ack { .. } => {}
            ProbeKind::IndirectPing { nonce, target } => {
                if let Some(member) = self.members.get_mut(&target) {
                    member.relay_requests.truncate(FANOUT);
                    member.relay_requests.insert(0, (sender, nonce));
                    self.ping_member(target);
                }
            }
            ProbeKind::IndirectAck { nonce, target } => {
                let member = self.members.get_mut(&target);
                if let Some(member) =
                    member.filter(|member| member.nonce == nonce && !member.is_responsive())
                    && std::mem::replace(
                        &mut member.health,
                        Health::Suspect {
                            since_ms: self.clock_ms,
                        },
                    ) == Health::Dead
                {
                    self.invalidate_view_lazily();
                }
            }
        }
        Ok(())
    }

    fn handle_ack(
        &mut self,
        node: NodeId,
        address: SocketAddr,
        is_ready: bool,
        advertised: Option<SocketAddr>,
    ) {
        let Some(member) = self.members.get_mut(&node) else {
            return;
        };
        let former_health = std::mem::replace(&mut member.health, Health::Responsive);
        self.is_roster_changed |= member.address != address;
        let is_view_changed = former_health != Health::Responsive || member.is_ready != is_ready;
        member.address = address;
        member.advertised = advertised;
        member.is_ready = is_ready;
        member.heard_ms = self.clock_ms.max(member.pinged_ms);
        member.nonce = self.random.random();
        member.check = None;
        self.checked.remove(&node);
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
            self.invalidate_view_lazily();
        }
        if former_health != Health::Responsive {
            let is_worth_retrying = |member: &Member| {
                !member.is_responsive() && self.clock_ms - member.pinged_ms > PING_INTERVAL_MS * 4
            };
            for other in self.select_by_role(is_worth_retrying) {
                self.ping_member(other);
            }
        }
    }

    fn select_members(&self, predicate: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        self.members
            .iter()
            .filter(|(_, member)| predicate(member))
            .map(|(node, _)| *node)
            .collect()
    }

    /// Returns the first [`FANOUT`] matching members in role order, where failures matter most.
    fn select_by_role(&self, predicate: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        let mut nodes = self.select_members(predicate);
        nodes.sort_by_cached_key(|node| compute_role_key(*node));
        nodes.truncate(FANOUT);
        nodes
    }

    fn select_at_random(
        &mut self,
        count: usize,
        predicate: impl Fn(&Member) -> bool,
    ) -> Vec<NodeId> {
        self.select_members(predicate)
            .choose_multiple(&mut self.random, count)
            .copied()
            .collect()
    }

    fn send_probe(
        &mut self,
        address: SocketAddr,
        key: &[u8; 32],
        with_certificate: bool,
        kind: ProbeKind,
    ) {
        let identity = self.credentials.identity();
        let certificate = with_certificate.then(|| identity.certificate.clone());
        self.datagrams.push((
            address,
            Probe {
                sender: identity.node,
                certificate,
                kind,
            }
            .encode(key),
        ));
    }

    fn send_to_member(&mut self, node: NodeId, kind: ProbeKind) {
        let Some(member) = self.members.get(&node) else {
            return;
        };
        match member.authentication {
            Some((_, key)) => self.send_probe(member.address, &key, false, kind),
            None => self.send_probe(member.address, &[0; 32], true, ProbeKind::Hello),
        }
    }

    pub(super) fn ping_member(&mut self, node: NodeId) {
        if let Some(member) = self.members.get_mut(&node) {
            member.pinged_ms = self.clock_ms;
            let ping = ProbeKind::Ping {
                nonce: member.nonce,
                sent_ms: self.clock_ms,
                is_ready: self.is_ready,
            };
            self.send_to_member(node, ping);
        }
    }

    pub fn ping_all(&mut self) {
        for node in self.select_members(|_| true) {
            self.ping_member(node);
        }
    }

    /// Checks a responsive member after second-hand or ambiguous evidence of its failure.
    pub fn check_member(&mut self, node: NodeId, is_announced: bool) {
        self.start_check(node, CONFIRMATION_PINGS, is_announced);
    }

    fn start_check(&mut self, node: NodeId, ping_count: u8, is_announced: bool) {
        let Some(member) = self
            .members
            .get_mut(&node)
            .filter(|member| member.is_responsive())
        else {
            return;
        };
        let remaining_pings = ping_count - 1;
        if let Some(check) = &mut member.check {
            check.remaining_pings = check.remaining_pings.min(remaining_pings);
            return;
        }
        member.check = Some(Check {
            pinged_ms: self.clock_ms,
            next_ping_ms: self.clock_ms + PING_INTERVAL_MS,
            remaining_pings,
            is_announced,
        });
        self.checked.insert(node);
        self.next_check_ms
            .get_or_insert(self.clock_ms + PING_INTERVAL_MS);
        self.ping_member(node);
    }

    /// Handles a gossiped suspicion. Returns whether it is news that the tree must forward.
    pub fn handle_accusation(&mut self, suspect: NodeId, accuser: NodeId) -> bool {
        let Some(member) = self.members.get_mut(&suspect) else {
            return false;
        };
        let is_news = member.accusers.len() < EXPECTED_ACCUSERS
            && member.accusers.iter().all(|(known, _)| *known != accuser);
        if is_news {
            member.accusers.push((accuser, self.clock_ms));
        }
        self.check_member(suspect, false);
        is_news
    }

    /// Marks a member as suspect because this node itself got no answer from it.
    pub fn suspect_member(&mut self, node: NodeId, is_announced: bool) {
        let Some(member) = self
            .members
            .get_mut(&node)
            .filter(|member| member.is_responsive())
        else {
            return;
        };
        member.health = Health::Suspect {
            since_ms: self.clock_ms,
        };
        member.check = None;
        self.checked.remove(&node);
        self.invalidate_view(0);
        self.suspicion_count += 1;
        self.accusations.extend(is_announced.then_some(node));
        self.ping_member(node);
        let is_unchecked = |member: &Member| {
            member.is_responsive()
                && member.check.is_none()
                && self.clock_ms - member.heard_ms > 800
        };
        for other in self.select_by_role(is_unchecked) {
            self.check_member(other, false);
        }
    }

    /// Returns the time of the next ping of a check. Periodic probes need no timer of their own.
    pub fn poll_timeout(&self) -> Option<i64> {
        self.next_check_ms
    }

    fn advance_checks(&mut self) {
        for node in self.checked.clone() {
            let check = self
                .members
                .get_mut(&node)
                .and_then(|member| member.check.as_mut());
            let Some(check) = check.filter(|check| check.next_ping_ms <= self.clock_ms) else {
                continue;
            };
            if check.remaining_pings == 0
                && self.clock_ms - check.pinged_ms < self.awareness.get_slack_ms()
            {
                check.next_ping_ms = self.clock_ms + 2 * PING_INTERVAL_MS;
            } else if check.remaining_pings == 0 {
                let is_announced = check.is_announced;
                self.suspect_member(node, is_announced);
            } else {
                check.remaining_pings -= 1;
                check.pinged_ms = self.clock_ms;
                check.next_ping_ms = self.clock_ms + PING_INTERVAL_MS;
                self.ping_member(node);
            }
        }
        self.next_check_ms = self
            .checked
            .iter()
            .filter_map(|node| Some(self.members.get(node)?.check.as_ref()?.next_ping_ms))
            .min();
    }

    pub fn handle_timeout(&mut self) {
        if self.checked.is_empty()
            || self
                .next_check_ms
                .is_some_and(|due_ms| due_ms <= self.clock_ms)
        {
            self.advance_checks();
        }
        if self.clock_ms >= self.next_probe_ms {
            self.next_probe_ms = self.clock_ms + PROBE_INTERVAL_MS;
            self.expire_suspicions();
            self.probe_members();
        }
    }

    fn expire_suspicions(&mut self) {
        for member in self.members.values_mut() {
            match member.health {
                Health::Suspect { since_ms }
                    if self.clock_ms - since_ms > member.get_suspicion_timeout_ms() =>
                {
                    member.health = Health::Dead;
                    // A relay answers an indirect ping whenever it next hears the member. By then
                    // this node may no longer reach the relay.
                    member.nonce = self.random.random();
                    self.view_due_ms = self.clock_ms;
                }
                Health::Suspect { .. } => {}
                _ => member
                    .accusers
                    .retain(|(_, time_ms)| self.clock_ms - time_ms < ACCUSATION_LIFETIME_MS),
            }
        }
    }

    fn probe_members(&mut self) {
        if self.probe_queue.is_empty() {
            self.probe_queue = self.select_members(Member::is_responsive);
            self.probe_queue.shuffle(&mut self.random);
        }
        if let Some(node) = self.probe_queue.pop() {
            self.start_check(node, PERIODIC_PINGS, true);
        } else {
            // With nobody to probe, no round trip would ever displace an old stall.
            self.awareness.record_delay(0);
        }
        // A member that is catching up is asked again, in case its announcement was lost.
        let mut retried =
            self.select_at_random(FANOUT, |member| member.is_responsive() && !member.is_ready);
        // The fewer nodes a side has, the more each must do to find the others after a heal.
        let retry_count =
            (RETRY_COUNT * self.view.enrolled_count / self.view.order.len().max(1)).min(4 * FANOUT);
        retried.extend(self.select_at_random(retry_count, |member| !member.is_responsive()));
        for node in retried {
            self.ping_member(node);
        }
        for target in self.select_at_random(RETRY_COUNT, |member| {
            matches!(member.health, Health::Suspect { .. })
        }) {
            self.ping_member(target);
            let nonce = self.members[&target].nonce;
            for relay in self.select_at_random(INDIRECT_PROBE_COUNT, Member::is_responsive) {
                self.send_to_member(relay, ProbeKind::IndirectPing { nonce, target });
            }
        }
    }
}
