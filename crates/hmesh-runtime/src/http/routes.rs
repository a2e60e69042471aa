//! The route table, and the handlers that query the mesh.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use hmesh_alerts::{AlertStore, ApiError};
use hmesh_proto::{
    ControlCommand, ControlStatus, Lookup, LookupAnswer, MAX_MESSAGE_BYTES, Owners, Position,
    Roles, SiteScore, Status,
};
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use super::IngestApi;
use super::auth::{Tokens, authorize_request, get_proxy_user, list_users};
use super::forwarding::route_to_store;
use super::parameters::Parameters;
use crate::driver::{FAILOVER_TIMEOUT, MeshHandle, RETRY_INTERVAL, get_unix_ms};
use crate::metrics::MetricsWriter;

const CONTROL_POLL_INTERVAL: Duration = Duration::from_millis(50);
const SCORE_SLICE_INTERVAL: Duration = Duration::from_millis(1);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(15);

/// Adds a component's metrics to a scrape.
pub type MetricsSource = Box<dyn Fn(&mut MetricsWriter) + Send + Sync>;

/// What the handlers read.
pub struct Api {
    pub mesh: MeshHandle,
    pub alerts: AlertStore,
    /// The routes of `alerts`.
    pub alert_router: Router,
    pub metrics_sources: Vec<MetricsSource>,
    /// `None` for a console.
    pub ingest_api: Option<Arc<dyn IngestApi>>,
}

type NodeApiState = State<Arc<Api>>;

/// Returns all routes except those that ingest.
pub fn build_router(api: Arc<Api>, tokens: Tokens, shutdown: &CancellationToken) -> Router {
    let mut alert_routes = api.alert_router.clone();
    if api.ingest_api.is_some() {
        alert_routes =
            alert_routes.route_layer(from_fn_with_state(api.mesh.clone(), route_to_store));
    }
    let alert_routes =
        alert_routes.route_layer(from_fn_with_state(shutdown.clone(), cancel_on_shutdown));
    let mut router = Router::new()
        .route("/v1/status", get(get_status))
        .route(
            "/v1/users",
            get(list_users).with_state((tokens.clone(), api.ingest_api.is_none())),
        )
        .route("/v1/roles", get(get_roles))
        .route("/v1/owners", get(get_owners))
        .route(
            "/v1/control",
            post(post_control).layer(DefaultBodyLimit::max(MAX_MESSAGE_BYTES)),
        )
        .route("/v1/control/status", get(get_control_status))
        .route("/v1/control/rules", get(get_rules))
        .route("/v1/control/positions", get(get_positions))
        .route("/v1/control/revocations", get(get_revocations))
        .route("/metrics", get(get_metrics));
    if let Some(ingest_api) = &api.ingest_api {
        router = router.merge(ingest_api.build_router().with_state(()));
        router = router.route("/v1/score", get(get_score));
    }
    router
        .with_state(api.clone())
        .merge(alert_routes)
        .merge(super::blocks::build_router(api.mesh.clone()))
        .route_layer(from_fn_with_state(tokens.clone(), authorize_request))
        .route("/v1/proxy-user", get(get_proxy_user).with_state(tokens))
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

async fn get_status(State(api): NodeApiState) -> Json<Status> {
    let mut status = api.mesh.run_query(|mesh| mesh.get_status());
    status.ready &= !api.mesh.run_query(|mesh| mesh.is_copying_history());
    status.ready &= api.ingest_api.as_ref().is_none_or(|api| api.is_ready());
    Json(status)
}

async fn get_readiness(state: NodeApiState) -> Result<&'static str, ApiError> {
    if state.alerts.is_damaged() {
        return Err(hmesh_alerts::StoreError::Damaged.into());
    }
    if let Err(error) = state.mesh.run_query(|mesh| mesh.check_space()) {
        return Err(ApiError::unavailable(error.to_string()));
    }
    get_status(state)
        .await
        .ready
        .then_some("ready\n")
        .ok_or_else(build_not_ready_error)
}

async fn get_roles(State(api): NodeApiState) -> Json<Roles> {
    Json(api.mesh.run_query(|mesh| mesh.get_roles()))
}

async fn get_owners(
    State(api): NodeApiState,
    parameters: Parameters,
) -> Result<Json<Owners>, ApiError> {
    let keys = parameters.build_keys(&api.mesh)?;
    Ok(Json(api.mesh.run_query(|mesh| mesh.get_owners(&keys[0]))))
}

async fn get_score(
    State(api): NodeApiState,
    parameters: Parameters,
) -> Result<Json<SiteScore>, ApiError> {
    let keys = parameters.build_keys(&api.mesh)?;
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
    let mut scores = Vec::new();
    for key in keys {
        scores.push(fetch_score(&api.mesh, key, at_ms).await?);
    }
    let highest = (scores.into_iter()).max_by(|left, right| left.score.total_cmp(&right.score));
    highest.map(Json).ok_or_else(build_not_ready_error)
}

/// Releases the mesh between the slices of a large key.
async fn compute_local_score(
    mesh: &MeshHandle,
    key: &hmesh_correlate::Key,
    at_ms: i64,
) -> Option<SiteScore> {
    /// A large query may hold a counter of millions of values, so those take turns.
    static LARGE_QUERY_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let create_query = || hmesh_correlate::ScoreQuery::new(key.clone(), at_ms);
    if let Poll::Ready(answer) = mesh.run_query(|mesh| mesh.poll_score(&mut create_query())) {
        return answer;
    }
    let _guard = LARGE_QUERY_LOCK.lock().await;
    let mut query = create_query();
    loop {
        tokio::time::sleep(SCORE_SLICE_INTERVAL).await;
        if let Poll::Ready(answer) = mesh.run_query(|mesh| mesh.poll_score(&mut query)) {
            return answer;
        }
    }
}

/// Asks a holder if this node lacks the evidence, and its successor if that fails.
async fn fetch_score(
    mesh: &MeshHandle,
    key: hmesh_correlate::Key,
    at_ms: i64,
) -> Result<SiteScore, ApiError> {
    let (lookup, started) = (
        Lookup::Score(key.clone(), at_ms),
        tokio::time::Instant::now(),
    );
    let mut has_forwarded = false;
    while started.elapsed() < FAILOVER_TIMEOUT {
        let status = mesh.run_query(|mesh| mesh.get_status());
        if status.ready && mesh.run_query(|mesh| mesh.find_holder(&lookup)).is_some() {
            has_forwarded = true;
            let answer = mesh
                .request_lookup(&status.site, None, lookup.clone())
                .await;
            if let Some(LookupAnswer::Score(score)) = answer {
                return Ok(score);
            }
        } else {
            let has_arrived = !status.ready || mesh.wait_for_evidence(&lookup).await;
            if let Some(mut score) = compute_local_score(mesh, &key, at_ms).await {
                score.complete &= has_arrived;
                return Ok(score);
            } else if !has_forwarded {
                return Err(build_not_ready_error());
            }
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    Err(ApiError::unavailable("no holder of this site has answered"))
}

/// An operator's command is built from the answers of the server, which lacks the earlier commands
/// in the first seconds after a start.
async fn wait_for_control_records(mesh: &MeshHandle) -> Result<(), ApiError> {
    let poll_mesh = async {
        while !mesh.run_query(|mesh| mesh.has_newest_pack()) {
            tokio::time::sleep(CONTROL_POLL_INTERVAL).await;
        }
    };
    (tokio::time::timeout(CONTROL_TIMEOUT, poll_mesh).await).map_err(|_| build_not_ready_error())
}

async fn get_rules(State(api): NodeApiState) -> Result<Response, ApiError> {
    wait_for_control_records(&api.mesh).await?;
    let (rules, min_issue_ms) =
        (api.mesh).run_query(|mesh| (mesh.get_rules(), mesh.find_min_issue_ms()));
    let headers =
        min_issue_ms.map(|time_ms| [(ControlCommand::MIN_ISSUE_TIME_HEADER, time_ms.to_string())]);
    Ok((headers, Json(rules.sources())).into_response())
}

async fn get_control_status(State(api): NodeApiState) -> Json<ControlStatus> {
    Json(api.mesh.run_query(|mesh| mesh.poll_control_status()))
}

async fn get_positions(
    State(api): NodeApiState,
    parameters: Parameters,
) -> Result<Json<Vec<Position>>, ApiError> {
    let (site, node) = (
        parameters.get_required("site")?,
        parameters.get_required("node")?,
    );
    wait_for_control_records(&api.mesh).await?;
    Ok(Json(
        api.mesh
            .run_query(|mesh| mesh.get_log_positions(site, node)),
    ))
}

/// Also fails on an empty disk, until a peer has answered.
pub(super) async fn wait_for_fleet_records(mesh: &MeshHandle) -> Result<(), ApiError> {
    wait_for_control_records(mesh).await?;
    (mesh
        .run_query(|mesh| mesh.has_fleet_records())
        .then_some(()))
    .ok_or_else(|| {
        ApiError::unavailable("the server holds no control record, and has reached no peer")
    })
}

async fn get_revocations(State(api): NodeApiState) -> Result<Vec<u8>, ApiError> {
    wait_for_fleet_records(&api.mesh).await?;
    Ok(api.mesh.run_query(|mesh| mesh.export_revocations()))
}

async fn post_control(
    State(api): NodeApiState,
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

pub async fn collect_metrics(api: &Api) -> MetricsWriter {
    let mut writer = MetricsWriter::default();
    if let Some(metrics) = api.mesh.get_transport_metrics().await {
        writer.write_transport(&metrics);
    }
    writer.write_snapshot("mesh", &api.mesh.run_query(|mesh| mesh.get_metrics()));
    writer.write_snapshot("alerts", &api.alerts.get_metrics());
    for write_metrics in &api.metrics_sources {
        write_metrics(&mut writer);
    }
    writer
}

async fn get_metrics(State(api): NodeApiState) -> impl IntoResponse {
    (
        [(
            header::CONTENT_TYPE,
            "text/plain; version=0.0.4; charset=utf-8",
        )],
        collect_metrics(&api).await.into_text(),
    )
}
