//! The HTTP API over an alert store.

mod alerts;
mod entity;
mod error;
mod fleet;
mod incidents;
mod line_fetcher;
mod observations;
mod page;
mod spellings;
mod timeline;
mod triage;
mod values;
mod watchlist;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post, put};
use axum::{Extension, Router};
use tokio::time::Instant;

pub use self::entity::{EntityEvent, EntityReport};
pub use self::error::ApiError;
pub use self::fleet::{FleetReport, FleetSite};
use self::line_fetcher::LineFetcher;
pub use self::line_fetcher::{LineStatus, LogLine};
pub use self::page::build_page_router;
pub(crate) use self::triage::MAX_NOTE_CHARACTERS;
pub use self::triage::UserName;
pub use self::values::{VALUES_PATH, ValueMatch, ValuesReport, ValuesRequest};
use crate::incident::{LEVELS, get_level_rank};
use crate::mesh_view::MeshView;
use crate::store::AlertStore;

const MAX_LIMIT: u32 = 1000;
/// The longest wait of a long poll.
pub const MAX_WAIT_SECONDS: f64 = 3600.0;

#[derive(Clone)]
struct ApiState {
    store: AlertStore,
    mesh: Arc<dyn MeshView>,
}

/// Returns the routes for alerts, findings, incidents, the quarantine and the fleet. The caller adds
/// authentication and a [`UserName`]; only methods other than GET change anything, except at [`VALUES_PATH`].
pub fn build_router(store: AlertStore, mesh: Arc<dyn MeshView>) -> Router {
    let (mut router, fetcher) = (Router::new(), Arc::new(LineFetcher::default()));
    for collection in [&alerts::ALERTS, &alerts::FINDINGS] {
        for (suffix, handler) in [
            ("", get(alerts::list_alerts)),
            ("/{id}", get(alerts::get_alert)),
            ("/{id}/proof", get(alerts::get_proof)),
            (
                "/{id}/lines",
                get(alerts::fetch_lines).layer(Extension(fetcher.clone())),
            ),
        ] {
            let path = format!("/v1/{}{suffix}", collection.name);
            router = router.route(&path, handler.layer(Extension(collection)));
        }
    }
    router
        .route("/v1/findings/newest", get(alerts::list_newest_findings))
        .route("/v1/quarantine", get(alerts::list_quarantine))
        .route("/v1/incidents", get(incidents::list_incidents))
        .route("/v1/incidents/{id}", get(incidents::get_incident))
        .route("/v1/incidents/{id}/state", put(triage::set_state))
        .route("/v1/incidents/{id}/assignee", put(triage::set_assignee))
        .route("/v1/incidents/{id}/notes", post(triage::add_note))
        .route("/v1/incidents/{id}/mute", put(triage::set_mute))
        .route("/v1/incidents/close", post(triage::close_incidents))
        .route("/v1/mutes", get(triage::list_mutes))
        .route(
            "/v1/entity",
            get(entity::get_entity).layer(Extension(fetcher)),
        )
        .route(
            VALUES_PATH,
            post(values::check_values).layer((
                Extension(values::CheckSlots::default()),
                DefaultBodyLimit::max(values::MAX_BODY_BYTES),
            )),
        )
        .route(
            "/v1/watchlist",
            get(watchlist::get_watchlist).layer(Extension(watchlist::AnswerCache::default())),
        )
        .route("/v1/observations", get(observations::get_observations))
        .route("/v1/fleet", get(fleet::get_fleet))
        .with_state(ApiState { store, mesh })
}

fn resolve_limit(limit: Option<u64>, default: u32) -> u32 {
    limit.map_or(default, |limit| limit.min(MAX_LIMIT.into()) as u32)
}

/// Refuses a parameter `name` that has more than `limit` of `unit`.
fn check_length(name: &str, length: usize, limit: usize, unit: &str) -> Result<(), ApiError> {
    if length <= limit {
        return Ok(());
    }
    let message = format!("{name} has {length} {unit}, but the limit is {limit}");
    Err(ApiError::bad_request(message))
}

/// Returns the rank of the parameter `level`.
fn parse_level(level: &str) -> Result<usize, ApiError> {
    get_level_rank(level).ok_or_else(|| {
        ApiError::bad_request(format!("level must be one of {LEVELS:?}, but is {level:?}"))
    })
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
