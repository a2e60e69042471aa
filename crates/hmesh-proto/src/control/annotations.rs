//! Replication of the annotation logs, in which consoles record what analysts did.
//!
//! A console exchanges them with the holders that send it verdicts, and each of those with the first
//! delegates of its site. So consoles that use different holders converge, and an empty console is
//! refilled. No other node subscribes, and no vessel may. The entries are opaque here.

use std::collections::BTreeSet;

use hmesh_identity::{Identity, PublicKey, Role};

use crate::context::Context;
use crate::log::{ANNOTATION_SCOPE, Coverage, LogId};
use crate::placement::REPLICA_COUNT;
use crate::routing::{list_member_peers, require_peer_link};
use crate::site::replication::Replicator;
use crate::wire::Purpose;

const ENTRIES_PER_READ: usize = 256;

/// Keeps the subscriptions that this process needs.
pub fn reconcile_annotations(context: &mut Context, replicator: &mut Replicator) {
    let is_console = |connection| {
        (context.links.get_peer(connection)).is_some_and(|peer| peer.role == Role::Console)
    };
    let connections: BTreeSet<_> = if context.identity.role == Role::Console {
        (replicator.iter_inbound(..))
            .filter(|(_, inbound)| inbound.purpose == Purpose::Verdicts)
            .map(|(key, _)| key.1)
            .collect()
    } else if (replicator
        .find_inbound(ANNOTATION_SCOPE, Purpose::Annotations)
        .into_iter())
    .any(is_console)
    {
        // A site may have a single server, so its servers are too few.
        let delegates = list_member_peers(context, context.membership.view.get_delegates());
        (delegates.into_iter().take(REPLICA_COUNT))
            .filter(|(_, address)| address.is_some())
            .filter_map(|peer| require_peer_link(context, peer))
            .collect()
    } else {
        return;
    };
    for connection in connections {
        replicator.require_subscription(
            context,
            (ANNOTATION_SCOPE, connection),
            Purpose::Annotations,
        );
    }
}

/// Whether some peer has sent all the annotations that it had.
pub fn has_annotations(replicator: &Replicator) -> bool {
    (replicator.iter_inbound(..))
        .any(|(_, inbound)| inbound.purpose == Purpose::Annotations && inbound.is_caught_up())
}

/// Returns some stored annotations that are not in `read`, and adds their positions to it.
pub fn read_annotations(
    context: &mut Context,
    read: &mut Coverage,
) -> Vec<(Vec<u8>, Vec<PublicKey>)> {
    let mut unread = context.logs.select_held(ANNOTATION_SCOPE, |_| true);
    unread.subtract(read);
    unread.subtract(&context.logs.revoked);
    (read_entries(context, unread, read).into_iter())
        .map(|(log, entry)| {
            let origin = context.logs.get_origin(log);
            let keys =
                (origin.iter()).flat_map(|origin| [Some(origin.public_key), origin.issuer_key]);
            (entry, keys.flatten().collect())
        })
        .collect()
}

/// Like [`read_annotations`], for the entries that `--void-history` has revoked. Another revocation
/// leaves an annotation in the stores that have it, so that a console can sign it with a new key.
pub fn read_voided_annotations(
    context: &mut Context,
    is_history_void: impl Fn(&Context, &Identity) -> bool,
    read: &mut Coverage,
) -> Vec<Vec<u8>> {
    let revoked = Coverage::from_iter(context.logs.revoked.iter_site(ANNOTATION_SCOPE));
    // A revocation may be undone, and then issued again.
    *read = (read.iter())
        .filter(|(log, range)| revoked.contains_range(*log, range))
        .collect();
    let mut unread = Coverage::default();
    for (log, range) in revoked.iter() {
        unread.extend((context.logs.held.intersect(log, range)).map(|held| (log, held)));
    }
    unread.subtract(read);
    let unread = (unread.iter())
        .filter(|(log, _)| {
            (context.logs.get_origin(*log)).is_some_and(|origin| is_history_void(context, &origin))
        })
        .collect();
    Vec::from_iter((read_entries(context, unread, read).into_iter()).map(|(_, entry)| entry))
}

fn read_entries(
    context: &mut Context,
    mut unread: Coverage,
    read: &mut Coverage,
) -> Vec<(LogId, Vec<u8>)> {
    std::iter::from_fn(|| unread.pop_position())
        .take(ENTRIES_PER_READ)
        .filter_map(|position| {
            let entry = context.logs.read_entry(position)?;
            read.insert_position(position);
            Some((position.log, entry))
        })
        .collect()
}
