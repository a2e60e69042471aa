//! `/v1/fleet`.

use axum::Json;
use axum::extract::State;
use hmesh_api::Health;
use hmesh_identity::Uplink;
use hmesh_verdict::alert::Timestamp;
use serde::{Deserialize, Serialize};

use super::ApiState;
use crate::store::read_clock;

/// The body of `GET /v1/fleet`.
#[derive(Debug, Serialize, Deserialize)]
pub struct FleetReport {
    /// The server's clock.
    pub time: Timestamp,
    /// The sites that the server knows.
    pub sites: Vec<FleetSite>,
    /// The names of the retired sites, whose mirrors keep their evidence.
    #[serde(default)]
    pub retired_sites: Vec<String>,
}

/// A [`hmesh_api::SiteReport`] with its time in the API's format.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`SiteReport` documents the fields")]
pub struct FleetSite {
    pub site: String,
    pub uplink: Uplink,
    pub connected: bool,
    pub last_heard_at: Option<Timestamp>,
    pub members_alive: usize,
    pub members_enrolled: usize,
    pub backlog_entries: u64,
    #[serde(default)]
    pub uplink_budget: Option<UplinkBudget>,
    pub rule_version: Option<String>,
    #[serde(default)]
    pub health: Health,
}

/// The satellite traffic of a metered vessel on the day of its last report.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UplinkBudget {
    /// The configured budget.
    pub daily_bytes: u64,
    /// Both directions. It continues to rise beyond the budget.
    pub used_bytes: u64,
    /// Whether the backlog waits for the next day.
    pub exhausted: bool,
}

pub(super) async fn get_fleet(State(state): State<ApiState>) -> Json<FleetReport> {
    let (retired, reports): (Vec<_>, Vec<_>) =
        (state.mesh.get_fleet().await.into_iter()).partition(|report| report.is_retired);
    let sites = reports.into_iter().map(|report| FleetSite {
        site: report.site,
        uplink: report.uplink,
        connected: report.connected,
        last_heard_at: report.last_heard_ms.map(Timestamp),
        members_alive: report.members_alive,
        members_enrolled: report.members_enrolled,
        backlog_entries: report.backlog_entries,
        uplink_budget: report.uplink_usage.map(|usage| UplinkBudget {
            daily_bytes: usage.budget_bytes,
            used_bytes: usage.used_bytes,
            exhausted: usage.is_exhausted(),
        }),
        rule_version: report.rule_version,
        health: report.health,
    });
    Json(FleetReport {
        time: read_clock(),
        sites: sites.collect(),
        retired_sites: retired.into_iter().map(|report| report.site).collect(),
    })
}
