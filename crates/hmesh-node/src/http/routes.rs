//! The route table, and the handlers that query the mesh.

use std::sync::Arc;

use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use hmesh_alerts::{AlertStore, ApiError};
use hmesh_proto::{MAX_MESSAGE_BYTES, Owners, Position, Roles, SiteScore, Status};
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use super::auth::{Tokens, authorize_request};
use super::parameters::Parameters;
use crate::driver::{MeshHandle, get_unix_ms};
use crate::metrics::MetricsWriter;

/// Adds a component's metrics to a scrape.
pub type MetricsSource = Box<dyn Fn(&mut MetricsWriter) + Send + Sync>;

/// What the handlers read.
pub struct Api {
    pub mesh: MeshHandle,
    pub alerts: AlertStore,
    pub metrics_sources: Vec<MetricsSource>,
}

type ApiState = State<Arc<Api>>;

/// Returns all routes except `/v1/events`. `has_scores` is false for a console.
pub fn build_router(
    api: Api,
    has_scores: bool,
    tokens: Tokens,
    shutdown: &CancellationToken,
) -> Router {
    let alert_routes = hmesh_alerts::build_router(api.alerts.clone(), Arc::new(api.mesh.clone()))
        .route_layer(from_fn_with_state(shutdown.clone(), cancel_on_shutdown));
    let mut router = Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/roles", get(get_roles))
        .route("/v1/owners", get(get_owners))
        .route(
            "/v1/control",
            post(post_control).layer(DefaultBodyLimit::max(MAX_MESSAGE_BYTES)),
        )
        .route("/v1/control/positions", get(get_positions))
        .route("/metrics", get(get_metrics));
    if has_scores {
        router = router.route("/v1/score", get(get_score));
    }
    let api = Arc::new(api);
    router
        .with_state(api.clone())
        .merge(alert_routes)
        .route_layer(from_fn_with_state(tokens, authorize_request))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(get_readiness).with_state(api))
        .merge(hmesh_alerts::build_page_router())
        .fallback(async || ApiError::not_found("no such endpoint; see /openapi.json"))
}

/// Ends long polls, which would otherwise delay the shutdown.
async fn cancel_on_shutdown(
    State(shutdown): State<CancellationToken>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let response = shutdown.run_until_cancelled(next.run(request)).await;
    response.ok_or_else(|| ApiError::unavailable("the process is stopping"))
}

fn build_not_ready_error() -> ApiError {
    ApiError::unavailable("the node is catching up")
}

async fn get_status(State(api): ApiState) -> Json<Status> {
    Json(api.mesh.run_query(|mesh| mesh.get_status()))
}

async fn get_readiness(state: ApiState) -> Result<&'static str, ApiError> {
    get_status(state)
        .await
        .ready
        .then_some("ready\n")
        .ok_or_else(build_not_ready_error)
}

async fn get_roles(State(api): ApiState) -> Json<Roles> {
    Json(api.mesh.run_query(|mesh| mesh.get_roles()))
}

async fn get_owners(
    State(api): ApiState,
    parameters: Parameters,
) -> Result<Json<Owners>, ApiError> {
    let key = parameters.build_key(&api.mesh)?;
    Ok(Json(api.mesh.run_query(|mesh| mesh.get_owners(&key))))
}

async fn get_score(
    State(api): ApiState,
    parameters: Parameters,
) -> Result<Json<SiteScore>, ApiError> {
    let key = parameters.build_key(&api.mesh)?;
    let at_ms = match parameters.get_optional("at") {
        None => get_unix_ms(),
        // The unescaped `+` of an offset decodes to a space.
        Some(text) => text
            .replace(' ', "+")
            .parse()
            .map(jiff::Timestamp::as_millisecond)
            .map_err(|error| {
                ApiError::bad_request(format!("at={text:?} is not an RFC 3339 time: {error}"))
            })?,
    };
    let score = api.mesh.run_query(|mesh| mesh.get_score(&key, at_ms));
    score.map(Json).ok_or_else(build_not_ready_error)
}

async fn get_positions(
    State(api): ApiState,
    parameters: Parameters,
) -> Result<Json<Vec<Position>>, ApiError> {
    let (site, node) = (
        parameters.get_required("site")?,
        parameters.get_required("node")?,
    );
    Ok(Json(
        api.mesh
            .run_query(|mesh| mesh.get_log_positions(site, node)),
    ))
}

async fn post_control(
    State(api): ApiState,
    record: Result<Bytes, BytesRejection>,
) -> Result<Json<Value>, ApiError> {
    let record = record.map_err(|error| ApiError::new(error.status(), error.body_text()))?;
    api.mesh
        .submit_control(&record)
        .map_err(ApiError::bad_request)?
        .wait_until_durable()
        .await
        .map_err(ApiError::unavailable)?;
    Ok(Json(json!({"accepted": true})))
}

async fn get_metrics(State(api): ApiState) -> impl IntoResponse {
    let mut writer = MetricsWriter::default();
    if let Some(metrics) = api.mesh.get_transport_metrics().await {
        writer.write_transport(&metrics);
    }
    writer.write_snapshot("mesh", &api.mesh.run_query(|mesh| mesh.get_metrics()));
    writer.write_snapshot("alerts", &api.alerts.get_metrics());
    for write_metrics in &api.metrics_sources {
        write_metrics(&mut writer);
    }
    (
        [(
            header::CONTENT_TYPE,
            "text/plain; version=0.0.4; charset=utf-8",
        )],
        writer.into_text(),
    )
}
