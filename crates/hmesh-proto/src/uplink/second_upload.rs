//! While the shore is split, a gateway also uploads to a mirror on the other side, so that both detect.

use crate::api::ConnectionId;
use crate::context::Context;
use crate::replication::Replicator;
use crate::wire::{Purpose, Reach};

/// A mirror that has just started or rejoined reports a smaller reach for less than this.
const SPLIT_CONFIRMATION_MS: i64 = 3000;
/// The second upload ends when the first has been behind for this long.
const OVERLOAD_TIMEOUT_MS: i64 = 3000;
/// The pause after that. Each attempt delays the first upload on a link that cannot carry both.
const OVERLOAD_BACKOFF_MS: i64 = 300_000;

#[derive(Default)]
pub(super) struct SecondUpload {
    connection: Option<ConnectionId>,
    earliest_start_ms: i64,
    /// When the first upload was last not behind.
    caught_up_ms: i64,
}

/// Whether the reports of the peers on `uplink` and `mirror` show that they do not reach each other.
fn is_on_other_side(context: &Context, uplink: ConnectionId, mirror: ConnectionId) -> bool {
    let get_report = |connection| {
        let link = context.links.get(connection)?;
        Some((link.peer.as_ref()?.site, link.peer_reach?))
    };
    match get_report(uplink).zip(get_report(mirror)) {
        None | Some((_, (_, Reach::SiteMinority))) => false,
        // Among at most three sites, one without a majority is alone.
        Some(((uplink_site, Reach::Site), (mirror_site, Reach::Site))) => {
            uplink_site != mirror_site && context.directory.list_shore_sites().len() <= 3
        }
        Some(((_, uplink_reach), (_, mirror_reach))) => uplink_reach != mirror_reach,
    }
}

fn is_upload_behind(context: &Context, replicator: &Replicator, uplink: ConnectionId) -> bool {
    (replicator.get_outbound(&(context.identity.site, uplink)))
        .is_some_and(|outbound| outbound.count_backlog_entries() > 0)
        || (context.links.get(uplink)).is_some_and(|link| link.is_live_congested())
}

impl SecondUpload {
    /// Keeps a subscription on one of `mirrors` that the peer on the working `uplink` does not reach.
    pub(super) fn reconcile_upload(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        uplink: Option<ConnectionId>,
        mirrors: &[ConnectionId],
    ) {
        if !uplink.is_some_and(|uplink| is_upload_behind(context, replicator, uplink)) {
            self.caught_up_ms = context.clock_ms;
        }
        let is_overloaded = context.clock_ms - self.caught_up_ms > OVERLOAD_TIMEOUT_MS;
        let former = self.connection.take();
        let candidate = (mirrors.iter().copied())
            .filter(|mirror| {
                uplink.is_some_and(|uplink| is_on_other_side(context, uplink, *mirror))
            })
            .max_by_key(|mirror| {
                let reach = context.links.get(*mirror).map(|link| link.peer_reach);
                (reach, former == Some(*mirror))
            });
        if candidate.is_none() || is_overloaded {
            let delay_ms = match is_overloaded && former.is_some() {
                true => OVERLOAD_BACKOFF_MS,
                false => SPLIT_CONFIRMATION_MS,
            };
            self.earliest_start_ms = self.earliest_start_ms.max(context.clock_ms + delay_ms);
        }
        self.connection = candidate.filter(|_| context.clock_ms >= self.earliest_start_ms);
        if let Some(connection) = self.connection {
            let key = (context.identity.site, connection);
            replicator.require_subscription(context, key, Purpose::Uplink);
        }
    }
}
