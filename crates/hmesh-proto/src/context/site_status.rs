//! The latest reports of sites on themselves.

use hmesh_identity::SiteId;

use crate::context::Context;
use crate::fleet::directory::is_shore_node;
use crate::link::TRANSIT_MS;
use crate::timing::STATUS_INTERVAL_MS;
use crate::wire::SiteStatus;

/// A site whose latest report is older than this is cut off. P3 allows 30 s.
const STALE_MS: i64 = 3 * (STATUS_INTERVAL_MS + TRANSIT_MS);

pub fn get_received_site_status(context: &Context, site: SiteId) -> Option<(SiteStatus, i64)> {
    let (site_status, time_ms, _) = context.directory.sites.get(&site)?.site_status.clone()?;
    Some((site_status, time_ms))
}

/// On a vessel, returns its gateway's report, dated when the gateway last heard the shore.
pub fn get_uplink_site_status(context: &Context) -> Option<(SiteStatus, i64)> {
    get_received_site_status(context, context.identity.site)
}

pub fn is_site_status_fresh(context: &Context, time_ms: i64) -> bool {
    context.clock_ms - time_ms < STALE_MS
}

/// Whether most nodes of the shore site `site` are uploading to its mirrors because nobody can dial it.
pub fn is_served_by_mirrors(context: &Context, site: SiteId) -> bool {
    get_received_site_status(context, site).is_some_and(|(site_status, time_ms)| {
        site_status.is_dial_out
            && site_status.minority.is_none()
            && is_site_status_fresh(context, time_ms)
    })
}

/// Records the period that `site` has reported, on a link or through one of its holders.
pub fn record_site_retention(context: &mut Context, site: SiteId, retention_ms: i64) {
    if is_shore_node(&context.identity) && !context.is_own_site(site) {
        (context.logs.history.site_retentions_ms).insert(site, retention_ms.clamp(0, i64::MAX / 8));
    }
}
