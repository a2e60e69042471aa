//! What members say of themselves and of each other.

use std::net::SocketAddr;

use hmesh_identity::NodeId;
use serde::{Deserialize, Serialize};

use crate::log::{Coverage, Extent};

/// Why a node ranks after the others for every role. A later variant ranks later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Demotion {
    /// It handles its inputs much later than its peers do.
    Slow,
    /// Its disk has failed lately or is full, but it can still relay.
    Disk,
    /// It cannot connect to other sites.
    Route,
}

/// How much of its site's past evidence a node has. A later variant has more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HistoryState {
    /// It is a leaf or a stand-in, and does not ask for the history.
    #[default]
    Partial,
    Copying,
    /// It has everything above its floor.
    Complete,
}

/// Selects the logs that a node takes from a neighbour in the tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TreeFilter {
    pub extent: Extent,
    /// Whether it needs the site's verdicts and notices even with [`Extent::OwnLogs`].
    pub needs_verdicts: bool,
}

/// What a node says of itself. Only its budget can raise its rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Counts the changes since the start of the process.
    pub version: u32,
    pub is_ready: bool,
    pub demotion: Option<Demotion>,
    /// Whether a process outside the site has dialled the node.
    pub is_open: bool,
    /// `disk_budget_mib`, by which nodes rank. Unlimited is `u32::MAX`, and unknown 0.
    pub budget_mib: u32,
    /// Whether the node has no room for further events.
    pub is_full: bool,
    /// Whether the budget has made the node delete evidence that has not expired.
    pub is_limited: bool,
    /// Whether the node has found its site's link to other sites congested.
    pub is_congested: bool,
    pub history: HistoryState,
}

impl MemberStatus {
    /// Whether the node may lack the room for its peers' evidence too.
    pub fn is_exhausted(&self) -> bool {
        self.is_full && self.demotion >= Some(Demotion::Disk)
    }

    pub fn is_slow(&self) -> bool {
        self.demotion == Some(Demotion::Slow)
    }

    /// Whether the node has all of its site's evidence that has not expired.
    pub fn is_complete(&self) -> bool {
        self.is_ready && self.history == HistoryState::Complete && !self.is_limited
    }

    pub fn can_serve(&self) -> bool {
        self.is_ready && self.is_open && !self.is_exhausted()
    }
}

/// What a member has on disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SyncedReport {
    /// The signed entries of its site. A complete archive adds those that have expired there.
    pub positions: Coverage,
    /// Whether it has the whole history, and deletes nothing early.
    pub is_complete_archive: bool,
    /// Whether it will soon refuse its peers' evidence unless it can delete some.
    pub is_short_of_space: bool,
    pub is_exhausted: bool,
}

/// One running member.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberRecord {
    pub node: NodeId,
    /// Random at each start.
    pub instance: u32,
    pub status: MemberStatus,
    /// `None` for the sender.
    pub address: Option<SocketAddr>,
    pub advertised: Option<SocketAddr>,
    /// `None` if the sender has yet to learn that of this `instance`.
    pub roster_secret: Option<RosterSecret>,
}

/// Random at each start, and known to the whole site. It authenticates a node's answers as well as hearsay does.
pub type RosterSecret = [u8; 16];
