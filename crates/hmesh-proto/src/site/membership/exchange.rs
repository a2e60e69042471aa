//! Sending probes, and authenticating and answering the received ones.

use std::net::SocketAddr;

use hmesh_correlate::Rate;
use hmesh_identity::{Certificate, NodeId, Role};
use hmesh_verdict::trust::Trust;

use super::detector::PING_INTERVAL_MS;
use super::member::{Knowledge, Member};
use super::probe::{Probe, ProbeKind};
use super::{FANOUT, MAX_MEMBERS, Membership, ProbeTrailer};

/// A later answer comes from a member that was paused, and does not show that it is reachable now.
pub(super) const MAX_ROUND_TRIP_MS: i64 = super::MAX_SLACK_MS + 5000;
/// Every member's answer to the announcement of a new address reports that address again.
const MOVE_ANNOUNCEMENT_INTERVAL_MS: i64 = 3000;
/// A `Hello` is twelve times as large as a ping, whose source address may be forged. The burst is
/// the largest site.
const HELLO_ANSWER_RATE: Rate = Rate {
    interval_ms: 100,
    burst: 1024,
};

impl Membership {
    /// Handles a datagram. Returns a probe about routes with its sender, or the reason for a drop.
    pub fn handle_probe(
        &mut self,
        address: SocketAddr,
        datagram: &[u8],
        trust: &mut Trust,
    ) -> Result<Option<(NodeId, ProbeKind)>, &'static str> {
        let (
            Probe {
                sender,
                certificate,
                kind,
            },
            trailer,
        ) = Probe::decode(datagram).ok_or("probe_malformed")?;
        if matches!(
            kind,
            ProbeKind::RouteTest { .. } | ProbeKind::RouteAck { .. }
        ) {
            // Two sites may use the same private addresses.
            return Ok((!self.members.contains_key(&sender)).then_some((sender, kind)));
        }
        if self.credentials.identity().role != Role::Node {
            return Err("probe_unauthorized");
        }
        if let ProbeKind::RosterPing { nonce, sent_ms } = kind {
            return (self.handle_roster_ping((sender, address), datagram, (nonce, sent_ms)))
                .map(|()| None);
        }
        if let ProbeKind::RosterAck {
            nonce,
            sent_ms,
            status,
        } = kind
        {
            return (self.handle_roster_ack(sender, datagram, (nonce, sent_ms), status))
                .map(|()| None);
        }
        let known = (self.derive_key(sender))
            .and_then(|key| Some((self.members[&sender].identity.clone()?, key)));
        let has_certificate = certificate.is_some();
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
                let Some(identity) = identity else {
                    if let ProbeKind::Ping { nonce, .. } = kind {
                        self.refuse_revoked_ping(address, certificate, datagram, nonce, trust);
                    }
                    return Err("probe_unauthorized");
                };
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
                self.answer_unauthenticated_ping(address);
            }
            return Err("probe_unauthenticated");
        };
        if identity.expires_ms < self.unix_ms {
            // The sender may have a renewed certificate for the same key.
            if !has_certificate {
                self.send_hello(address);
            }
            return Err("probe_expired");
        }
        let enrolled = (self.members.get(&sender)).and_then(|member| member.identity.as_ref());
        // Anybody can replay a probe, so none undoes a renewal, and no `Hello` replaces the key of a responsive member.
        if offered.is_some()
            && !enrolled.is_some_and(|enrolled| enrolled.is_renewal_of(&identity))
            && !(is_hello && self.members.get(&sender).is_some_and(Member::is_confirmed))
        {
            self.enrol_member(identity, Some(key), address);
        }
        let member = &self.members[&sender];
        let ping = self.build_ping(sender);
        match kind {
            ProbeKind::Hello => self.send_probe(address, &key, true, ping),
            ProbeKind::Ping {
                nonce,
                sent_ms,
                status,
            } => {
                let is_state_stale = !member.is_confirmed()
                    || member.status != status
                    || member.address != Some(address);
                let ack = ProbeKind::Ack {
                    nonce,
                    sent_ms,
                    status: self.status,
                    advertised: self.advertised,
                    instance: self.instance,
                    observed: address,
                    host: self.build_host_report(),
                };
                self.send_probe(address, &key, false, ack);
                self.record_trailer(sender, None, trailer);
                self.accept_slowness(sender, sent_ms, status);
                // The interval ends the exchange if only pings get through. Other pings do not
                // count, since they may have gone to a former address.
                if let Some(member) = self.members.get_mut(&sender)
                    && is_state_stale
                    && (self.clock_ms - member.last_return_ping_ms >= PING_INTERVAL_MS
                        || member.last_ack_ms >= member.last_return_ping_ms)
                {
                    member.last_ping_ms = self.clock_ms + 1;
                    member.last_return_ping_ms = member.last_ping_ms;
                    let lacks_renewal = member.answered_ping_ms <= self.renewed_ms;
                    self.send_probe(address, &key, lacks_renewal, ping);
                }
            }
            ProbeKind::Ack {
                nonce,
                sent_ms,
                status,
                advertised,
                instance,
                observed,
                host,
            } if nonce == member.nonce
                && self.clock_ms.saturating_sub(sent_ms) <= MAX_ROUND_TRIP_MS =>
            {
                let round_trip_ms = self.clock_ms.saturating_sub(sent_ms).max(0);
                self.awareness.record_delay(round_trip_ms);
                self.record_round_trip(sender, round_trip_ms, host);
                if let Some(member) = self.members.get_mut(&sender) {
                    member.answered_ping_ms = member.answered_ping_ms.max(sent_ms);
                }
                let former_address = self.record_instance(sender, address, instance);
                self.handle_ack(
                    sender,
                    address,
                    status,
                    (advertised, host),
                    Knowledge::FirstHand,
                );
                self.record_own_address(sender, observed);
                self.record_trailer(sender, Some(sent_ms.min(self.clock_ms)), trailer);
                if let Some(former_address) = former_address {
                    self.send_probe(former_address, &key, false, self.build_ping(sender));
                }
            }
            ProbeKind::Ack { .. }
            | ProbeKind::RosterPing { .. }
            | ProbeKind::RosterAck { .. }
            | ProbeKind::RouteTest { .. }
            | ProbeKind::RouteAck { .. } => {}
            ProbeKind::Refusal { nonce } => {
                if let Some(member) = self.members.get_mut(&sender)
                    && member.nonce == nonce
                {
                    member.refused_ms = Some(self.clock_ms);
                }
            }
            ProbeKind::RequestRoute | ProbeKind::RouteFound(_) => return Ok(Some((sender, kind))),
            ProbeKind::IndirectPing { nonce, target } => {
                if let Some(member) = self.members.get_mut(&target) {
                    member.relay_requests.truncate(FANOUT);
                    member.relay_requests.insert(0, (sender, nonce));
                    self.probe_member(target);
                }
            }
            ProbeKind::IndirectAck { nonce, target } => self.handle_indirect_ack(target, nonce),
        }
        Ok(None)
    }

    pub(super) fn answer_unauthenticated_ping(&mut self, address: SocketAddr) {
        if (self.hello_answers).take_token(HELLO_ANSWER_RATE, self.clock_ms) {
            self.send_hello(address);
        }
    }

    /// Answers the ping `datagram` with a refusal, if it is authentic and `certificate` is a revoked member's.
    fn refuse_revoked_ping(
        &mut self,
        address: SocketAddr,
        certificate: &Certificate,
        datagram: &[u8],
        nonce: u64,
        trust: &mut Trust,
    ) {
        if let Some(identity) = trust.verify_certificate(certificate)
            && identity.site == self.credentials.identity().site
            && trust.is_revoked(&identity)
            && (self.hello_answers).take_token(HELLO_ANSWER_RATE, self.clock_ms)
            && let Some(key) = self.credentials.derive_shared_key(&identity.public_key)
            && Probe::is_authentic(datagram, &key)
        {
            self.send_probe(address, &key, false, ProbeKind::Refusal { nonce });
        }
    }

    fn record_trailer(&mut self, sender: NodeId, requested_ms: Option<i64>, bytes: &[u8]) {
        if self.received_trailers.len() < 2 * MAX_MEMBERS {
            self.received_trailers.push(ProbeTrailer {
                sender,
                requested_ms,
                bytes: bytes.to_vec(),
            });
        }
    }

    /// Pings every contact if `observer` sees this node at a new address. The periodic probes would
    /// take a whole round, and miss each member that moves meanwhile.
    fn record_own_address(&mut self, observer: NodeId, observed: SocketAddr) {
        let has_moved = (self.members.get_mut(&observer))
            .and_then(|member| member.observed.replace(observed))
            .is_some_and(|former| former != observed);
        if has_moved && self.clock_ms >= self.next_move_announcement_ms {
            tracing::info!(address = %observed, "this node has a new address");
            self.next_move_announcement_ms = self.clock_ms + MOVE_ANNOUNCEMENT_INTERVAL_MS;
            self.ping_contacts();
        }
    }

    pub(super) fn send_probe(
        &mut self,
        address: SocketAddr,
        key: &[u8; 32],
        with_certificate: bool,
        kind: ProbeKind,
    ) {
        let identity = self.credentials.identity();
        let certificate = with_certificate.then(|| identity.certificate.clone());
        let trailer = match kind {
            ProbeKind::Ping { .. } | ProbeKind::Ack { .. } => &self.trailer[..],
            _ => &[],
        };
        self.datagrams.push((
            address,
            Probe {
                sender: identity.node,
                certificate,
                kind,
            }
            .encode_with_trailer(key, trailer),
        ));
    }

    /// A `Hello` is sent when no shared key is known, so its tag uses the zero key.
    fn send_hello(&mut self, address: SocketAddr) {
        self.send_probe(address, &[0; 32], true, ProbeKind::Hello);
    }

    /// Returns the key that this node shares with the member `node`, if its certificate is known.
    fn derive_key(&mut self, node: NodeId) -> Option<[u8; 32]> {
        let member = self.members.get_mut(&node)?;
        let public_key = &member.identity.as_ref()?.public_key;
        member.key = (member.key).or_else(|| self.credentials.derive_shared_key(public_key));
        member.key
    }

    pub fn send_to_member(&mut self, node: NodeId, kind: ProbeKind) {
        self.send_to_addresses(node, None, kind);
    }

    /// Sends a probe to the known addresses of the member `node`, and to `reported`.
    fn send_to_addresses(&mut self, node: NodeId, reported: Option<SocketAddr>, kind: ProbeKind) {
        let key = self.derive_key(node);
        let Some(member) = self.members.get(&node) else {
            return;
        };
        // A renewal keeps the key, so only this tells the member of it.
        let with_certificate = !member.is_confirmed()
            || reported.is_some()
            || member.answered_ping_ms <= self.renewed_ms;
        let alternatives = (member.candidates.iter().copied())
            .filter(|_| !member.is_responsive())
            .chain(reported)
            .filter(|address| Some(*address) != member.address);
        for address in Vec::from_iter(member.address.into_iter().chain(alternatives)) {
            match key {
                Some(key) => self.send_probe(address, &key, with_certificate, kind.clone()),
                None => self.send_hello(address),
            }
        }
    }

    /// Pings `node` under the key of this pair.
    pub fn ping_member(&mut self, node: NodeId) {
        if let Some(member) = self.members.get_mut(&node) {
            (member.last_ping_ms, member.is_key_required) = (self.clock_ms, true);
            self.send_to_member(node, self.build_ping(node));
        }
    }

    /// Pings the member `node`, also at the `address` that another has reported.
    pub(super) fn ping_at_address(&mut self, node: NodeId, address: SocketAddr) {
        self.send_to_addresses(node, Some(address), self.build_ping(node));
    }

    fn build_ping(&self, member: NodeId) -> ProbeKind {
        ProbeKind::Ping {
            nonce: self.members[&member].nonce,
            sent_ms: self.clock_ms,
            status: self.status,
        }
    }
}
