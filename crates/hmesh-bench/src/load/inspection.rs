//! What the nodes themselves serve: their alerts during a load, and their scores after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::ensure;
use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Alert, Cluster};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::faults::Fault;
use super::monitor::POLL_TIMEOUT;
use super::plan::Plan;

const ALERT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Away from faults, the keys of one batch in this many are queried.
const SAMPLED_BATCH_INTERVAL: usize = 20;
/// From this long before a fault until its end, the keys of every batch are queried.
const BEFORE_FAULT_MS: i64 = 10_000;

/// A node's reply to `GET /v1/score` for the time at which the load ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ObservedScore {
    pub(super) node: usize,
    pub(super) rule: usize,
    pub(super) entity: u32,
    pub(super) score: f64,
}

/// One node's copy of an alert.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct NodeAlert {
    /// The `received_at` that `node` reported.
    pub(super) received_ms: i64,
    pub(super) node: usize,
}

#[derive(Deserialize)]
struct ScoreReply {
    score: f64,
}

/// What has been read from one alert store.
#[derive(Clone, Default)]
struct AlertCursor {
    store_id: String,
    after: u64,
    alert_ids: BTreeSet<String>,
}

/// The copies of each alert by id, and one alert for each verdict.
type ServedAlerts = (BTreeMap<String, Vec<NodeAlert>>, Vec<Alert>);

/// Returns what identifies the verdict behind `alert`. An episode can have several.
pub(super) fn get_verdict_id(alert: &Alert) -> (String, String, Timestamp) {
    (
        alert.id.clone(),
        alert.detected_by.clone(),
        alert.detected_at,
    )
}

/// Polls every node until `drained_ms` is set. Returns the alerts of this load.
pub(super) fn collect_node_alerts(
    cluster: &Cluster,
    plan: &Plan,
    drained_ms: &OnceLock<i64>,
) -> anyhow::Result<ServedAlerts> {
    let nodes = Vec::from_iter(plan.layout.get_nodes());
    let mut cursors = vec![AlertCursor::default(); nodes.len()];
    let mut served = BTreeMap::<_, Vec<_>>::new();
    let mut verdicts = BTreeMap::new();
    while drained_ms.get().is_none() {
        std::thread::sleep(ALERT_POLL_INTERVAL);
        let pages = map_parallel(&nodes, |node| {
            cluster
                .get_process(node)
                .filter(|process| !process.is_paused())?;
            let client = cluster.get_client(node).with_timeout(POLL_TIMEOUT);
            Some((node, client.get_alert_page(cursors[node].after, 0).ok()?))
        });
        for (node, page) in pages.into_iter().flatten() {
            let cursor = &mut cursors[node];
            if cursor.store_id != page.store_id {
                *cursor = AlertCursor {
                    store_id: page.store_id,
                    ..AlertCursor::default()
                };
                continue;
            }
            for alert in page.alerts {
                ensure!(
                    alert.sequence > cursor.after && cursor.alert_ids.insert(alert.id.clone()),
                    "{} lists alert {} twice or out of order",
                    plan.layout.members[node].name,
                    alert.id
                );
                cursor.after = alert.sequence;
                if alert.event_time.as_millisecond() >= plan.start_ms {
                    served.entry(alert.id.clone()).or_default().push(NodeAlert {
                        received_ms: alert.received_at.as_millisecond(),
                        node,
                    });
                    verdicts.entry(get_verdict_id(&alert)).or_insert(alert);
                }
            }
        }
    }
    Ok((served, verdicts.into_values().collect()))
}

/// Returns the keys, as rule and entity, for which `node` is queried: those of its own events
/// and of one peer's, sampled, but complete around the faults of either node.
pub(super) fn select_keys(plan: &Plan, faults: &[Fault], node: usize) -> BTreeSet<(usize, u32)> {
    let site_nodes = plan.layout.get_site_nodes(plan.layout.get_site_index(node));
    let origins = [
        node,
        if site_nodes.contains(&(node + 1)) {
            node + 1
        } else {
            site_nodes.start
        },
    ];
    let faults = faults
        .iter()
        .filter(|fault| origins.contains(&fault.member));
    faults
        .flat_map(|fault| {
            plan.count_due_batches(node, fault.period_ms.start - BEFORE_FAULT_MS)
                ..plan.count_due_batches(node, fault.period_ms.end)
        })
        .chain((0..plan.get_batch_count()).step_by(SAMPLED_BATCH_INTERVAL))
        .flat_map(|batch| origins.map(|origin| plan.generate_events(origin, batch)))
        .flatten()
        .flat_map(|event| {
            plan.options
                .workload
                .find_rules(&event)
                .map(move |rule| (rule, event.entity))
        })
        .collect()
}

/// Queries every node for the keys of [`select_keys`].
pub(super) fn collect_scores(
    cluster: &Cluster,
    plan: &Plan,
    faults: &[Fault],
) -> anyhow::Result<Vec<ObservedScore>> {
    if plan.options.history_millions.is_some() {
        // A wiped archive answers no score until it has copied the history.
        cluster.wait_until_ready()?;
    }
    let end_time = Timestamp::from_millisecond(plan.get_end_ms())?;
    let replies = map_parallel(&Vec::from_iter(plan.layout.get_nodes()), |node| {
        let fetch_score = |(rule, entity): (usize, u32)| {
            let value = plan
                .options
                .workload
                .format_entity(plan.codec, rule, entity);
            let path = format!(
                "/v1/score?rule={}&value={value}&at={end_time:.3}",
                plan.options.workload.get_rules()[rule].0
            );
            let ScoreReply { score } = cluster.get_client(node).get_json(&path)?;
            Ok(ObservedScore {
                node,
                rule,
                entity,
                score,
            })
        };
        select_keys(plan, faults, node)
            .into_iter()
            .map(fetch_score)
            .collect::<anyhow::Result<Vec<_>>>()
    });
    Ok(replies
        .into_iter()
        .collect::<anyhow::Result<Vec<_>>>()?
        .concat())
}
