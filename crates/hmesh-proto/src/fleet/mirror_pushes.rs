//! The links that a mirror dials to lower-ranked mirrors, which normally dial it.
//!
//! Each node computes a site's mirrors from the nodes that it reaches. If those differ between nodes, a
//! mirror in this node's view may be none in its own, or be unable to dial this node.

use std::collections::BTreeMap;

use hmesh_identity::{NodeId, SiteId};

use crate::context::Context;
use crate::fleet::directory::MirrorPush;
use crate::link::{get_site_keys, is_dialled};
use crate::routing::{Peer, require_peer_link};
use crate::site::replication::Replicator;
use crate::wire::Purpose;

/// A lower-ranked mirror subscribes within this time if it has the same view.
const PUSH_DELAY_MS: i64 = 3000;
/// A push ends once its recipient has been subscribed for this long. One that is no mirror in its own
/// view ends its subscription sooner.
const OVERLAP_MS: i64 = 5000;

/// Whether `node` has subscribed to `site` as a mirror, on a link that it dialled (`is_incoming`) or that this node did.
pub(super) fn has_mirror_subscription(
    context: &Context,
    replicator: &Replicator,
    (site, node): (SiteId, NodeId),
    is_incoming: bool,
) -> bool {
    (replicator.iter_outbound(get_site_keys(site))).any(|(key, outbound)| {
        outbound.purpose == Purpose::Mirror
            && is_dialled(key.1) != is_incoming
            && (context.links.get_peer(key.1)).is_some_and(|peer| peer.node == node)
    })
}

/// Subscribes to `site` at each of `lower_mirrors` that does not subscribe here.
pub(super) fn reconcile_pushes(
    context: &mut Context,
    replicator: &mut Replicator,
    site: SiteId,
    lower_mirrors: &[Peer],
) {
    let Some(entry) = context.directory.sites.get_mut(&site) else {
        return;
    };
    let mut former_pushes = std::mem::take(&mut entry.mirror_pushes);
    let (mut pushes, clock_ms) = (BTreeMap::new(), context.clock_ms);
    for &peer @ (node, _) in lower_mirrors {
        let mut push = former_pushes.remove(&node).unwrap_or(MirrorPush {
            is_active: false,
            consistent_ms: clock_ms,
        });
        let is_required = !has_mirror_subscription(context, replicator, (site, node), true);
        let delay_ms = context.links.slack_ms
            + match is_required {
                true => PUSH_DELAY_MS,
                false => OVERLAP_MS,
            };
        if push.is_active == is_required || clock_ms - push.consistent_ms >= delay_ms {
            (push.is_active, push.consistent_ms) = (is_required, clock_ms);
        }
        if push.is_active
            && let Some(connection) = require_peer_link(context, peer)
        {
            replicator.require_subscription(context, (site, connection), Purpose::Mirror);
        }
        pushes.insert(node, push);
    }
    if let Some(entry) = context.directory.sites.get_mut(&site) {
        entry.mirror_pushes = pushes;
    }
}
