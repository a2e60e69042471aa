//! What the nodes of one site do together: membership, logging, replication and retention.

pub mod backpressure;
pub mod completeness;
pub mod flood_backup;
pub mod lag;
pub mod membership;
pub mod origin;
pub mod replication;
pub mod retention;
pub mod tree;
