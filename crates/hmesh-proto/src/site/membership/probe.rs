//! Probe datagrams: a versioned body and a 16-byte tag under the key that the two nodes derive
//! from their certificates.

use std::net::SocketAddr;

use hmesh_identity::{Certificate, NodeId};
use serde::{Deserialize, Serialize};

use crate::encoding::{encode_versioned, take_value};
pub use crate::wire::{Demotion, MemberStatus};

/// Probes are not negotiated. A later release keeps this version, and appends fields, which are ignored.
const VERSION: u8 = 2;
const TAG_BYTES: usize = 16;

/// What a member says of its host. Releases before 0.3.4 read all 16 bits as the lag, so they too take no
/// contended host for prompt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostReport(u16);

impl HostReport {
    const LAG_BITS: u32 = 11;
    const MAX_LAG_MS: i64 = (1 << Self::LAG_BITS) - 1;
    const MAX_SLOWDOWN: i64 = 1 << (u16::BITS - Self::LAG_BITS);

    pub fn new(lag_ms: i64, slowdown: i64) -> Self {
        let excess = slowdown.clamp(1, Self::MAX_SLOWDOWN) - 1;
        HostReport((excess << Self::LAG_BITS | lag_ms.clamp(0, Self::MAX_LAG_MS)) as u16)
    }

    /// Returns the time that the member has lately lost.
    pub fn get_lag_ms(self) -> i64 {
        i64::from(self.0) & Self::MAX_LAG_MS
    }

    /// Returns the factor by which other threads of its host prolong its work.
    pub fn get_slowdown(self) -> i64 {
        1 + i64::from(self.0 >> Self::LAG_BITS)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ProbeKind {
    /// The sender cannot authenticate the receiver, and asks for a `Ping` with its certificate.
    /// Its own tag is therefore void.
    Hello,
    Ping {
        nonce: u64,
        sent_ms: i64,
        status: MemberStatus,
    },
    /// Only an `Ack` changes a member's state: its nonce shows that it is no replay.
    Ack {
        nonce: u64,
        sent_ms: i64,
        status: MemberStatus,
        advertised: Option<SocketAddr>,
        /// Random at each start, to tell apart two processes that share a key.
        instance: u32,
        /// The source address of the ping.
        observed: SocketAddr,
        host: HostReport,
    },
    /// Asks the receiver to ping `target`.
    IndirectPing {
        nonce: u64,
        target: NodeId,
    },
    IndirectAck {
        nonce: u64,
        target: NodeId,
    },
    /// Tests the route to a node of another site, at a fiftieth of a handshake's cost. Its tag is void.
    RouteTest {
        nonce: u64,
    },
    /// The answer, which is no larger. Its tag is void too.
    RouteAck {
        nonce: u64,
    },
    /// Asks a member to test its own route, because the sender's tests get no answer.
    RequestRoute,
    /// The sender has just had an answer from this address.
    RouteFound(SocketAddr),
    /// The answer to a `Ping` under a revoked key. Without it, the sender would seem to have failed.
    Refusal {
        nonce: u64,
    },
    /// A ping that needs no key exchange. It and its answer are tagged with the receiver's roster secret.
    RosterPing {
        nonce: u64,
        sent_ms: i64,
    },
    RosterAck {
        nonce: u64,
        sent_ms: i64,
        status: MemberStatus,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    pub sender: NodeId,
    pub certificate: Option<Certificate>,
    pub kind: ProbeKind,
}

fn compute_tag(key: &[u8; 32], body: &[u8]) -> u128 {
    let hash = blake3::keyed_hash(key, body);
    u128::from_le_bytes(
        *hash
            .as_bytes()
            .first_chunk()
            .expect("a hash is longer than a tag"),
    )
}

impl Probe {
    /// Encodes a probe for a receiver with which `sender` shares no key.
    pub fn encode_unauthenticated(sender: NodeId, kind: ProbeKind) -> Vec<u8> {
        Probe {
            sender,
            certificate: None,
            kind,
        }
        .encode(&[0; 32])
    }

    pub fn encode(&self, key: &[u8; 32]) -> Vec<u8> {
        self.encode_with_trailer(key, &[])
    }

    pub fn encode_with_trailer(&self, key: &[u8; 32], trailer: &[u8]) -> Vec<u8> {
        let mut datagram = encode_versioned(VERSION, self);
        datagram.extend_from_slice(trailer);
        datagram.extend_from_slice(&compute_tag(key, &datagram).to_le_bytes());
        datagram
    }

    /// Decodes a datagram without authenticating it. Returns the probe and its trailer.
    pub fn decode(datagram: &[u8]) -> Option<(Probe, &[u8])> {
        let (body, _) = datagram.split_last_chunk::<TAG_BYTES>()?;
        let mut trailer = body.strip_prefix(&[VERSION])?;
        Some((take_value(&mut trailer)?, trailer))
    }

    pub fn is_authentic(datagram: &[u8], key: &[u8; 32]) -> bool {
        datagram
            .split_last_chunk::<TAG_BYTES>()
            .is_some_and(|(body, tag)| u128::from_le_bytes(*tag) == compute_tag(key, body))
    }
}
