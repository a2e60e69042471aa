//! Sites' reports on themselves, which travel with their logs and feeds.

use hmesh_api::ConnectionId;
use hmesh_identity::{NodeId, SiteId};

use crate::context::{
    Context, LAG_DURATION_MS, get_received_site_status, get_uplink_site_status,
    is_site_status_fresh, record_site_retention,
};
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::fleet::directory::is_vessel_node;
use crate::fleet::ring::RingOwner;
use crate::fleet::summaries::SummaryServer;
use crate::fleet::uplink::Gateway;
use crate::link::{LOOPBACK, LinkKind, TRANSIT_MS, is_dialled};
use crate::routing::is_dial_out;
use crate::site::replication::Replicator;
use crate::timing::STATUS_INTERVAL_MS;
use crate::wire::{Message, Purpose, SiteStatus};

/// A peer that has been silent this long gets no reports. A link outlasts a one-way cut by up to
/// 17 s, which with `STALE_MS` would exceed P3's limit. Subscribers send a heartbeat within 4 s.
const MAX_SILENCE_MS: i64 = 6000;
/// Smaller changes of a backlog wait for the refresh. On a busy uplink, every pass sees one.
const BACKLOG_RESOLUTION_ENTRIES: u64 = 1024;

/// Returns the latest report of `site` and its time.
fn get_site_status(
    context: &Context,
    replicator: &Replicator,
    site: SiteId,
) -> Option<(SiteStatus, i64)> {
    if !context.is_own_site(site) {
        return get_received_site_status(context, site);
    }
    let view = &context.membership.view;
    let site_status = SiteStatus {
        members_alive: view.alive_count,
        members_enrolled: view.enrolled_count,
        minority: view.get_minority().map(<[NodeId]>::to_vec),
        rule_version: context.rules.version(),
        retention_ms: context.config.get_retention_ms(),
        is_dial_out: is_dial_out(context),
        backlog_entries: (replicator.count_uplink_backlog())
            .max(context.is_site_lagging(site).into()),
        uplink_bytes_per_second: 0,
    };
    Some((site_status, context.clock_ms))
}

/// Returns the report of `site` for display, and the time of the last contact: with the site, or on a
/// vessel with the shore.
pub fn get_contact(
    context: &Context,
    replicator: &Replicator,
    site: SiteId,
) -> (Option<SiteStatus>, Option<i64>) {
    let (mut site_status, time_ms) = get_site_status(context, replicator, site).unzip();
    if !is_vessel_node(&context.identity) {
        return (site_status, time_ms);
    }
    let (uplink, last_received_ms) = get_uplink_site_status(context).unzip();
    if let Some((site_status, uplink)) = site_status.as_mut().zip(uplink) {
        site_status.backlog_entries = uplink.backlog_entries;
    }
    (site_status, last_received_ms)
}

fn send_status_message(
    context: &mut Context,
    (site, connection): (SiteId, ConnectionId),
    status: &SiteStatus,
    time_ms: i64,
) {
    let message = Message::SiteStatus {
        site,
        site_status: status.clone(),
        age_ms: u32::try_from(context.clock_ms - time_ms).unwrap_or(u32::MAX),
    };
    context.links.send(connection, message);
}

/// Spreads the gateway's report over the vessel's tree, so that every node can show the uplink.
pub fn send_uplink_site_status(
    context: &mut Context,
    replicator: &mut Replicator,
    gateway: &Gateway,
) {
    let site = context.identity.site;
    // While the tree changes, a demoted gateway's report would return to it as its successor's.
    if let Some(last_received_ms) = gateway.get_uplink_last_received_ms(context, replicator)
        && !gateway.is_demoted()
        && let Some((mut site_status, _)) = get_site_status(context, replicator, site)
        && let Some(link) = (gateway.get_uplink()).and_then(|uplink| context.links.get(uplink))
        && let Some(entry) = context.directory.sites.get_mut(&site)
    {
        site_status.uplink_bytes_per_second = link.get_delivered_bytes_per_second();
        entry.site_status = Some((site_status, last_received_ms, LOOPBACK));
    }
    let Some((site_status, time_ms)) = get_uplink_site_status(context) else {
        return;
    };
    let is_uploading = gateway
        .get_uplink_last_received_ms(context, replicator)
        .is_some();
    // The gateway is the root, so reports travel only toward children. The hash limits
    // them to the refresh interval, except for the first of a new gateway.
    for (connection, cursor) in replicator.iter_status_cursors(site, |_| true) {
        if !is_dialled(connection) && cursor.advance(time_ms, is_uploading.into()) {
            send_status_message(context, (site, connection), &site_status, time_ms);
        }
    }
}

/// Sends each held site's report along with its logs and feeds, where they leave the site.
pub fn send_site_status(
    context: &mut Context,
    replicas: &Replicas,
    replicator: &mut Replicator,
    feed_server: &mut SummaryServer,
) {
    for (&site, _) in replicas.iter_replicas() {
        let Some((site_status, time_ms)) = get_site_status(context, replicator, site) else {
            continue;
        };
        // Requests follow the reports back to a vessel, so the first report on a new uplink is relayed at once.
        let uplink = (context.directory.sites.get(&site))
            .and_then(|entry| Some(entry.site_status.as_ref()?.2))
            .filter(|source| {
                (context.links.get(*source)).is_some_and(|link| link.kind == LinkKind::Satellite)
            })
            .map(|source| source.0);
        // On a link that lags, the report overtakes the evidence that it accompanies.
        let reports = [0, 1].map(|min_entries| {
            let backlog_entries = site_status.backlog_entries.max(min_entries);
            let status = SiteStatus {
                backlog_entries,
                ..site_status.clone()
            };
            let rounded = SiteStatus {
                backlog_entries: backlog_entries.div_ceil(BACKLOG_RESOLUTION_ENTRIES),
                ..status.clone()
            };
            (status, compute_hash(&(rounded, uplink)))
        });
        let subscriptions = replicator.iter_status_cursors(site, |outbound| {
            outbound.is_satellite_upload()
                || matches!(outbound.purpose, Purpose::Mirror | Purpose::Verdicts)
        });
        let feeds = feed_server.iter_status_cursors(site);
        for (connection, cursor) in subscriptions.chain(feeds) {
            let has_received_recently = (context.links.get(connection))
                .is_some_and(|link| context.clock_ms - link.last_received_ms < MAX_SILENCE_MS);
            let (site_status, hash) =
                &reports[usize::from(context.lag.links.contains(&connection))];
            if connection != LOOPBACK && has_received_recently && cursor.advance(time_ms, *hash) {
                send_status_message(context, (site, connection), site_status, time_ms);
            }
        }
    }
}

pub fn handle_site_status(
    context: &mut Context,
    replicator: &Replicator,
    gateway: &mut Gateway,
    ring: &RingOwner,
    (id, connection): (SiteId, ConnectionId),
    site_status: SiteStatus,
    age_ms: u32,
) {
    let is_subscribed = replicator.get_inbound(&(id, connection)).is_some()
        || ring.get_feed_link(id) == Some(connection);
    let known = get_received_site_status(context, id);
    let was_stale =
        (known.as_ref()).is_some_and(|(_, known_ms)| !is_site_status_fresh(context, *known_ms));
    let had_backlog = known.is_some_and(|(known, _)| known.backlog_entries > 0);
    let Some(site) = context
        .directory
        .sites
        .get_mut(&id)
        .filter(|_| is_subscribed)
    else {
        return;
    };
    // The message may have waited in the socket while this process was paused.
    let time_ms = context.clock_ms - i64::from(age_ms) - context.clock.get_recent_stall_ms();
    gateway.record_successor(time_ms);
    // A new link reports no lag until it has measured one, and that report can itself be late. So the
    // lag lasts for `LAG_DURATION_MS` after the first report without a backlog.
    if (site_status.backlog_entries > 0 || had_backlog) && id != context.identity.site {
        let until_ms = context.lag.sites_until_ms.entry(id).or_default();
        *until_ms = (time_ms + LAG_DURATION_MS).max(*until_ms);
    }
    let is_newer = site
        .site_status
        .as_ref()
        .is_none_or(|(known, known_ms, known_connection)| {
            // Both sides of a split site may report, and the majority's report stands while it is repeated.
            let is_outvoted = site_status.minority.is_some()
                && known.minority.is_none()
                && *known_connection != connection;
            let margin_ms = if is_outvoted {
                STATUS_INTERVAL_MS + TRANSIT_MS
            } else if *known == site_status {
                TRANSIT_MS
            } else {
                0
            };
            time_ms > known_ms + margin_ms
        });
    if is_newer {
        let retention_ms = site_status.retention_ms;
        site.site_status = Some((site_status, time_ms, connection));
        site.reconnected_ms = was_stale.then_some(time_ms).or(site.reconnected_ms);
        record_site_retention(context, id, retention_ms);
    }
}
