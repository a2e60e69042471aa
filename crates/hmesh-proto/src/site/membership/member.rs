//! What one node knows of another node of its site.

use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_identity::{Identity, NodeId};

use super::probe::MemberStatus;
use crate::timing::PROBE_INTERVAL_MS;
use crate::wire::RosterSecret;

/// Lifeguard's dynamic suspicion: the timeout falls from the longest to the shortest as
/// independent accusers confirm it.
const LONGEST_SUSPICION_MS: i64 = 12 * PROBE_INTERVAL_MS;
const SHORTEST_SUSPICION_MS: i64 = 6 * PROBE_INTERVAL_MS;
pub const EXPECTED_ACCUSERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    /// Answers this node directly, or is said to run and has not been asked. Only such members have roles.
    Responsive,
    /// Silent, but alive as of this time: it went silent then, or answered an indirect ping.
    Suspect {
        since_ms: i64,
    },
    Dead,
}

/// What a member's liveness and status rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Knowledge {
    /// This process has heard nothing of it, and takes it for dead.
    None,
    /// Another member's word, or an answer under the secret that came with it.
    Hearsay,
    /// It has answered this process, or failed to.
    FirstHand,
}

/// Pings that are repeated until the member answers or the attempts run out.
pub struct Check {
    pub started_ms: i64,
    pub last_ping_ms: i64,
    pub next_ping_ms: i64,
    pub remaining_pings: u8,
    /// Whether a failure is announced to the site.
    pub is_announced: bool,
    /// Whether no ping is sent yet, and a newer record of the member ends the check.
    pub awaits_refutation: bool,
}

pub struct Member {
    pub name: String,
    /// The address that last answered, or that a stored or received list gave.
    pub address: Option<SocketAddr>,
    /// The configured or first known addresses, which are tried too while the member is silent.
    pub candidates: Vec<SocketAddr>,
    /// The address for other sites, if it differs.
    pub advertised: Option<SocketAddr>,
    /// This node's address, as the member saw it last.
    pub observed: Option<SocketAddr>,
    pub identity: Option<Arc<Identity>>,
    /// The key of the probes exchanged with it. It is derived from `identity` for the first one.
    pub key: Option<[u8; 32]>,
    /// The roster secret of the process with this `instance`.
    pub roster_secret: Option<(u32, RosterSecret)>,
    /// Whether this node has sent it a ping that needs `key`. From then on, no other answer counts.
    pub is_key_required: bool,
    pub knowledge: Knowledge,
    /// The membership's revision at the last change of what the tree is told of it.
    pub revision: u64,
    pub liveness: Liveness,
    /// Whether it has not answered since a long stall of this process, during which it may have left.
    pub is_unconfirmed: bool,
    pub status: MemberStatus,
    /// The `instance` of the last answer, and that of the process that answered before.
    pub instances: [Option<u32>; 2],
    /// When an earlier process last answered after its successor, and the addresses of both.
    pub clone: Option<(i64, [SocketAddr; 2])>,
    /// The report in the last answer.
    pub host: super::probe::HostReport,
    /// The highest `sent_ms` of the pings of the member's present process.
    pub newest_ping_ms: i64,
    pub last_ack_ms: i64,
    /// When this node sent the newest ping that it has answered under `key`.
    pub answered_ping_ms: i64,
    /// The start of the silence that last made it suspect.
    pub silent_since_ms: i64,
    /// When it last refused a ping, unless it has answered one since.
    pub refused_ms: Option<i64>,
    pub last_ping_ms: i64,
    /// The time of the last ping that was sent to the source address of the member's own ping.
    pub last_return_ping_ms: i64,
    /// The nonce of the pings since the last answer, or since the member was declared dead.
    pub nonce: u64,
    pub check: Option<Check>,
    /// Recent accusers, with the time of each accusation.
    pub accusers: Vec<(NodeId, i64)>,
    /// Requesters of an indirect ping, with their nonces.
    pub relay_requests: Vec<(NodeId, u64)>,
}

impl Member {
    pub fn new(name: String, address: Option<SocketAddr>, nonce: u64) -> Member {
        Member {
            name,
            address,
            candidates: Vec::from_iter(address),
            advertised: None,
            observed: None,
            identity: None,
            key: None,
            roster_secret: None,
            is_key_required: false,
            knowledge: Knowledge::None,
            revision: 0,
            liveness: Liveness::Dead,
            is_unconfirmed: false,
            status: MemberStatus::default(),
            instances: [None; 2],
            clone: None,
            host: Default::default(),
            newest_ping_ms: 0,
            last_ack_ms: i64::MIN / 2,
            answered_ping_ms: i64::MIN / 2,
            silent_since_ms: i64::MIN / 2,
            refused_ms: None,
            last_ping_ms: i64::MIN / 2,
            last_return_ping_ms: i64::MIN / 2,
            nonce,
            check: None,
            accusers: Vec::new(),
            relay_requests: Vec::new(),
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.liveness == Liveness::Responsive
    }

    /// Whether it answers this node's own probes.
    pub fn is_confirmed(&self) -> bool {
        self.is_responsive() && self.knowledge == Knowledge::FirstHand
    }

    /// Returns the roster secret of its present process.
    pub fn get_roster_secret(&self) -> Option<RosterSecret> {
        let (instance, secret) = self.roster_secret?;
        (self.instances[0] == Some(instance)).then_some(secret)
    }

    /// Returns the secret with which it is probed, unless that takes `key`.
    pub fn get_probe_secret(&self) -> Option<RosterSecret> {
        (self.get_roster_secret()).filter(|_| self.key.is_none() && !self.is_key_required)
    }

    /// Whether only the periodic probe concerns it.
    pub fn is_settled(&self) -> bool {
        self.is_responsive() && self.status.is_ready && self.accusers.is_empty()
    }

    pub fn get_suspicion_timeout_ms(&self) -> i64 {
        let confirmation_level = i64::from((self.accusers.len() + 1).ilog2());
        let full_level = i64::from((EXPECTED_ACCUSERS + 1).ilog2());
        LONGEST_SUSPICION_MS
            - (LONGEST_SUSPICION_MS - SHORTEST_SUSPICION_MS) * confirmation_level / full_level
    }
}
