//! The HTTP API over an alert store.

mod alerts;
mod error;
mod fleet;
mod incidents;
mod page;

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::{get, put};
use hmesh_proto::{LineKey, SiteReport};
use tokio::time::Instant;

pub use self::error::ApiError;
pub use self::fleet::{FleetReport, FleetSite};
pub use self::page::build_page_router;
use crate::store::AlertStore;

const MAX_LIMIT: u32 = 1000;
const MAX_WAIT_SECONDS: f64 = 3600.0;

/// The result of a query to the mesh.
pub type MeshFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// What the API needs from the running mesh.
pub trait MeshView: Send + Sync {
    /// Returns what is known of each site.
    fn get_fleet(&self) -> MeshFuture<'_, Vec<SiteReport>>;

    /// Asks `node` of `site` for at most 64 original log lines. Returns `None` if the node is
    /// unreachable, and otherwise one item per key, which is `None` if the line was not kept.
    fn fetch_lines(
        &self,
        site: String,
        node: String,
        keys: Vec<LineKey>,
    ) -> MeshFuture<'_, Option<Vec<Option<String>>>>;
}

#[derive(Clone)]
struct ApiState {
    store: AlertStore,
    mesh: Arc<dyn MeshView>,
}

/// Returns the routes for alerts, incidents, the quarantine and the fleet. The caller adds
/// authentication; only methods other than GET change anything.
pub fn build_router(store: AlertStore, mesh: Arc<dyn MeshView>) -> Router {
    Router::new()
        .route("/v1/alerts", get(alerts::list_alerts))
        .route("/v1/alerts/{id}", get(alerts::get_alert))
        .route("/v1/alerts/{id}/proof", get(alerts::get_proof))
        .route("/v1/alerts/{id}/lines", get(alerts::fetch_lines))
        .route("/v1/quarantine", get(alerts::list_quarantine))
        .route("/v1/incidents", get(incidents::list_incidents))
        .route("/v1/incidents/{id}", get(incidents::get_incident))
        .route("/v1/incidents/{id}/state", put(incidents::set_state))
        .route("/v1/fleet", get(fleet::get_fleet))
        .with_state(ApiState { store, mesh })
}

fn resolve_limit(limit: Option<u64>, default: u32) -> u32 {
    limit.map_or(default, |limit| limit.min(MAX_LIMIT.into()) as u32)
}

fn compute_deadline(wait_seconds: Option<f64>) -> Result<Instant, ApiError> {
    match wait_seconds.unwrap_or(0.0) {
        seconds @ 0.0.. => {
            Ok(Instant::now() + Duration::from_secs_f64(seconds.min(MAX_WAIT_SECONDS)))
        }
        seconds => Err(ApiError::bad_request(format!(
            "wait must be at least 0 seconds, but is {seconds}"
        ))),
    }
}
