//! Logs every increase of `hmesh_drops_total`, so that no drop depends on a scraper to be noticed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio_util::sync::CancellationToken;

use crate::http::{Api, collect_metrics};

const LOG_INTERVAL: Duration = Duration::from_secs(60);

/// Logs one line for each reason with new drops, every [`LOG_INTERVAL`] and at `shutdown`.
pub(crate) async fn log_drops(api: Arc<Api>, shutdown: CancellationToken) -> anyhow::Result<()> {
    let mut logged_counts = BTreeMap::new();
    let mut is_stopping = false;
    while !is_stopping {
        is_stopping = (tokio::time::timeout(LOG_INTERVAL, shutdown.cancelled()).await).is_ok();
        for (component, reason, total_count) in collect_metrics(&api).await.drops {
            let logged_count = logged_counts.insert((component, reason), total_count);
            let count = total_count.saturating_sub(logged_count.unwrap_or(0));
            if count > 0 {
                tracing::warn!(component, reason, count, "dropped or refused input");
            }
        }
    }
    Ok(())
}
