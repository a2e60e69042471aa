//! A busy decider's report to its standbys.

use hmesh_correlate::RuleId;
use hmesh_identity::NodeId;
use serde::{Deserialize, Serialize};

/// One bit for each partition of the ring.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartitionSet([u64; hmesh_correlate::PARTITION_COUNT as usize / 64]);

impl PartitionSet {
    pub fn contains(&self, partition: u16) -> bool {
        self.0[usize::from(partition / 64)] >> (partition % 64) & 1 == 1
    }
}

impl FromIterator<u16> for PartitionSet {
    fn from_iter<T: IntoIterator<Item = u16>>(partitions: T) -> Self {
        let mut set = Self::default();
        for partition in partitions {
            set.0[usize::from(partition / 64)] |= 1 << (partition % 64);
        }
        set
    }
}

/// Why a decider is late with the episodes of a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeciderLoad {
    /// All of its inputs are delayed.
    Overloaded,
    /// Many of them wait for their turn or for answers.
    Queue,
}

/// Repeated while `node` is late, and makes progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeciderProgress {
    pub node: NodeId,
    /// Rises with each report of one process.
    pub sequence: u64,
    /// Those of which it is the first owner.
    pub partitions: PartitionSet,
    pub queues: Vec<(RuleId, DeciderLoad)>,
}
