//! Pings without a key exchange, for the members that this node knows only from the roster.
//!
//! A cut or a heal makes each node check every member. With a certificate check and a key exchange for each
//! pair, that saturates a shared host, whose delays cause further checks. So a member's record has a secret,
//! under which it answers any other member. That is no better than hearsay, because the whole site knows
//! the secret. Periodic probes and the first members in role order still take the pair's key.

use std::net::SocketAddr;

use hmesh_identity::NodeId;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::Membership;
use super::detector::PING_INTERVAL_MS;
use super::exchange::MAX_ROUND_TRIP_MS;
use super::member::Knowledge;
use super::probe::{MemberStatus, Probe, ProbeKind};
use crate::wire::RosterSecret;

/// Draws from another stream of `random`, so that a seed replays the same run as without a secret.
pub(super) fn derive_roster_secret(random: &ChaCha8Rng) -> RosterSecret {
    let mut random = random.clone();
    random.set_stream(!random.get_stream());
    random.random()
}

fn derive_key(secret: &RosterSecret) -> [u8; 32] {
    blake3::derive_key("hmesh roster ping", secret)
}

impl Membership {
    /// Pings `node`, without a key exchange if that is possible.
    pub(super) fn probe_member(&mut self, node: NodeId) {
        let Some(member) = self.members.get_mut(&node) else {
            return;
        };
        let Some((secret, address)) = member.get_probe_secret().zip(member.address) else {
            return self.ping_member(node);
        };
        member.last_ping_ms = self.clock_ms;
        let ping = ProbeKind::RosterPing {
            nonce: member.nonce,
            sent_ms: self.clock_ms,
        };
        self.send_probe(address, &derive_key(&secret), false, ping);
    }

    pub(super) fn handle_roster_ping(
        &mut self,
        (sender, address): (NodeId, SocketAddr),
        datagram: &[u8],
        (nonce, sent_ms): (u64, i64),
    ) -> Result<(), &'static str> {
        let key = derive_key(&self.roster_secret);
        if !Probe::is_authentic(datagram, &key) {
            // The sender has the secret of a former process, or a false one.
            self.answer_unauthenticated_ping(address);
            return Err("probe_unauthenticated");
        }
        let status = self.status;
        self.send_probe(
            address,
            &key,
            false,
            ProbeKind::RosterAck {
                nonce,
                sent_ms,
                status,
            },
        );
        if let Some(member) = self.members.get(&sender)
            && member.knowledge == Knowledge::FirstHand
            && !member.is_responsive()
            && self.clock_ms - member.last_ping_ms >= PING_INTERVAL_MS
        {
            self.probe_member(sender);
        }
        Ok(())
    }

    pub(super) fn handle_roster_ack(
        &mut self,
        sender: NodeId,
        datagram: &[u8],
        (nonce, sent_ms): (u64, i64),
        status: MemberStatus,
    ) -> Result<(), &'static str> {
        let member = self.members.get(&sender).ok_or("probe_unauthorized")?;
        let Some((secret, address)) = member.get_probe_secret().zip(member.address) else {
            return Ok(());
        };
        if !Probe::is_authentic(datagram, &derive_key(&secret)) {
            return Err("probe_unauthenticated");
        }
        let round_trip_ms = self.clock_ms.saturating_sub(sent_ms).max(0);
        if nonce == member.nonce && round_trip_ms <= MAX_ROUND_TRIP_MS {
            // A newer record may have overtaken the answer.
            let status = std::cmp::max_by_key(member.status, status, |status| status.version);
            let details = (member.advertised, member.host);
            self.awareness.record_delay(round_trip_ms);
            self.handle_ack(sender, address, status, details, Knowledge::Hearsay);
        }
        Ok(())
    }
}
