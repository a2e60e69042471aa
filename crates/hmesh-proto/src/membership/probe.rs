//! Probe datagrams: a versioned body and a 16-byte tag under the key that the two nodes derive
//! from their certificates.

use std::net::SocketAddr;

use hmesh_identity::{Certificate, NodeId};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_versioned, encode_versioned};

const TAG_BYTES: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ProbeKind {
    /// The sender cannot authenticate the receiver, and asks for a `Ping` with its certificate.
    /// Its own tag is therefore void.
    Hello,
    Ping {
        nonce: u64,
        sent_ms: i64,
        is_ready: bool,
    },
    /// Only an `Ack` changes a member's state: its nonce shows that it is no replay.
    Ack {
        nonce: u64,
        sent_ms: i64,
        is_ready: bool,
        advertised: Option<SocketAddr>,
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
    pub fn encode(&self, key: &[u8; 32]) -> Vec<u8> {
        let mut datagram = encode_versioned(self);
        datagram.extend_from_slice(&compute_tag(key, &datagram).to_le_bytes());
        datagram
    }

    /// Decodes a datagram without authenticating it.
    pub fn decode(datagram: &[u8]) -> Option<Probe> {
        decode_versioned(datagram.split_last_chunk::<TAG_BYTES>()?.0)
    }

    pub fn is_authentic(datagram: &[u8], key: &[u8; 32]) -> bool {
        datagram
            .split_last_chunk::<TAG_BYTES>()
            .is_some_and(|(body, tag)| u128::from_le_bytes(*tag) == compute_tag(key, body))
    }
}
