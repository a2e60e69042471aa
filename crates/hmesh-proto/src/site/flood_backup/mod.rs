//! Copies of a flood's unreleased observations on two other disks of the site.
//!
//! A *backup* is a flood log that its origin signs but does not publish. Two *holders* store it outside
//! their logs. The origin ends it once those observations are released, or are in a later backup. If
//! the origin falls silent instead, the holders publish it. It has only acknowledged observations, so a
//! needless publication, as in a network partition, changes no episode. A large flood has many
//! backups, which together hold every unreleased observation.

mod filters;
mod holder;
mod writer;

use hmesh_identity::NodeId;

pub use self::filters::{FilterMatch, FilterRecovery, FilterStore};
pub use self::holder::BackupHolder;
pub use self::writer::{BackupWriter, handle_decided_request};
use crate::context::Context;

/// The interval between an origin's updates. With a holder's sync, it is below the 5 s of P4.
const UPDATE_INTERVAL_MS: i64 = 2000;
/// The delay before a holder syncs an update.
const SYNC_DELAY_MS: i64 = 1000;

/// Returns the other live members in the order of their ids after this node's, which spreads the
/// backups evenly. With `prefers_capable`, the capable members come first.
fn rank_holders(context: &Context, prefers_capable: bool) -> Vec<NodeId> {
    let (view, own_node) = (&context.membership.view, context.identity.node);
    let mut members = Vec::from_iter(
        view.order
            .iter()
            .enumerate()
            .filter(|(_, node)| **node != own_node),
    );
    members.sort_by_key(|(index, node)| {
        (
            prefers_capable && *index >= view.capable_count,
            node.0.wrapping_sub(own_node.0),
        )
    });
    members.into_iter().map(|(_, node)| *node).collect()
}
