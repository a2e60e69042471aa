//! What one node knows of another node of its site.

use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_identity::{Identity, NodeId};

/// Lifeguard's dynamic suspicion: the timeout falls from the longest to the shortest as
/// independent accusers confirm it.
const LONGEST_SUSPICION_MS: i64 = 12_000;
const SHORTEST_SUSPICION_MS: i64 = 6000;
pub const EXPECTED_ACCUSERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// Answers this node directly. Only such members have roles.
    Responsive,
    /// Silent, but alive as of this time: it went silent then, or answered an indirect ping.
    Suspect {
        since_ms: i64,
    },
    Dead,
}

/// Pings that are repeated until the member answers or the attempts run out.
pub struct Check {
    pub last_ping_ms: i64,
    pub next_ping_ms: i64,
    pub remaining_pings: u8,
    /// Whether a failure is announced to the site.
    pub is_announced: bool,
}

pub struct Member {
    pub name: String,
    pub address: SocketAddr,
    /// The address for other sites, if it differs.
    pub advertised: Option<SocketAddr>,
    /// The member's identity and the key of the probes exchanged with it.
    pub authentication: Option<(Arc<Identity>, [u8; 32])>,
    pub health: Health,
    pub is_ready: bool,
    pub last_ack_ms: i64,
    pub last_ping_ms: i64,
    /// The nonce of the pings since the last answer, or since the member was declared dead.
    pub nonce: u64,
    pub check: Option<Check>,
    /// Recent accusers, with the time of each accusation.
    pub accusers: Vec<(NodeId, i64)>,
    /// Requesters of an indirect ping, with their nonces.
    pub relay_requests: Vec<(NodeId, u64)>,
}

impl Member {
    pub fn new(name: String, address: SocketAddr, nonce: u64) -> Member {
        Member {
            name,
            address,
            advertised: None,
            authentication: None,
            health: Health::Dead,
            is_ready: false,
            last_ack_ms: i64::MIN / 2,
            last_ping_ms: i64::MIN / 2,
            nonce,
            check: None,
            accusers: Vec::new(),
            relay_requests: Vec::new(),
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.health == Health::Responsive
    }

    pub fn get_suspicion_timeout_ms(&self) -> i64 {
        let confirmation_level = i64::from((self.accusers.len() + 1).ilog2());
        let full_level = i64::from((EXPECTED_ACCUSERS + 1).ilog2());
        LONGEST_SUSPICION_MS
            - (LONGEST_SUSPICION_MS - SHORTEST_SUSPICION_MS) * confirmation_level / full_level
    }
}
