//! Sending probes, and authenticating and answering the received ones.

use std::net::SocketAddr;

use hmesh_identity::NodeId;

use super::detector::PING_INTERVAL_MS;
use super::member::Member;
use super::probe::{Probe, ProbeKind};
use super::{FANOUT, Membership};
use crate::trust::Trust;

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
                self.send_hello(address);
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
                let is_state_stale = !member.is_responsive()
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
                    && is_state_stale
                    && (self.clock_ms - member.last_ping_ms >= PING_INTERVAL_MS
                        || member.last_ack_ms >= member.last_ping_ms)
                {
                    member.last_ping_ms = self.clock_ms + 1;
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
            ProbeKind::IndirectAck { nonce, target } => self.handle_indirect_ack(target, nonce),
        }
        Ok(())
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

    /// A `Hello` is sent when no shared key is known, so its tag uses the zero key.
    fn send_hello(&mut self, address: SocketAddr) {
        self.send_probe(address, &[0; 32], true, ProbeKind::Hello);
    }

    pub(super) fn send_to_member(&mut self, node: NodeId, kind: ProbeKind) {
        let Some(member) = self.members.get(&node) else {
            return;
        };
        match member.authentication {
            Some((_, key)) => self.send_probe(member.address, &key, false, kind),
            None => self.send_hello(member.address),
        }
    }

    pub(super) fn ping_member(&mut self, node: NodeId) {
        if let Some(member) = self.members.get_mut(&node) {
            member.last_ping_ms = self.clock_ms;
            let ping = ProbeKind::Ping {
                nonce: member.nonce,
                sent_ms: self.clock_ms,
                is_ready: self.is_ready,
            };
            self.send_to_member(node, ping);
        }
    }
}
