//! `/v1/incidents`.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{ApiError, ApiState, compute_deadline, resolve_limit};
use crate::incident::{Incident, IncidentState, LEVELS, get_level_rank};
use crate::store::incidents::{self, StateChange};
use crate::store::quarantine;
use crate::store::search::{self, IncidentFilter};

const DEFAULT_LIMIT: u32 = 50;
/// Fits the longest domain name.
const MAX_SEARCH_CHARACTERS: usize = 256;
const MAX_SEARCH_WORDS: usize = 16;

#[derive(Deserialize)]
pub struct ListParameters {
    limit: Option<u64>,
    revision: Option<u32>,
    wait: Option<f64>,
}

pub async fn list_incidents(
    State(ApiState { store, .. }): State<ApiState>,
    filter: Result<Query<IncidentFilter>, QueryRejection>,
    parameters: Result<Query<ListParameters>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let (Query(filter), Query(parameters)) = (filter?, parameters?);
    validate_filter(&filter)?;
    let limit = resolve_limit(parameters.limit, DEFAULT_LIMIT);
    let deadline = compute_deadline(parameters.wait)?;
    let mut revisions = store.watch_revision();
    if parameters.revision == Some(*revisions.borrow_and_update()) {
        let _ = tokio::time::timeout_at(deadline, revisions.changed()).await;
    }
    let revision = *revisions.borrow();
    let body = store.read(move |connection| {
        Ok(json!({
            "revision": revision,
            "incidents": search::list_incidents(connection, &filter, limit)?,
            "counts": search::get_facet_counts(connection)?,
            "quarantined_count": quarantine::count_quarantined(connection)?,
        }))
    });
    Ok(Json(body.await?))
}

fn validate_filter(filter: &IncidentFilter) -> Result<(), ApiError> {
    let text = filter.search.as_deref().unwrap_or("");
    for (count, limit, unit) in [
        (text.chars().count(), MAX_SEARCH_CHARACTERS, "characters"),
        (search::split_words(text).count(), MAX_SEARCH_WORDS, "words"),
    ] {
        if count > limit {
            let message = format!("search has {count} {unit}, but the limit is {limit}");
            return Err(ApiError::bad_request(message));
        }
    }
    match &filter.level {
        Some(level) if get_level_rank(level).is_none() => Err(ApiError::bad_request(format!(
            "level must be one of {LEVELS:?}, but is {level:?}"
        ))),
        _ => Ok(()),
    }
}

#[derive(Deserialize)]
pub struct PageParameters {
    before: Option<i64>,
    limit: Option<u64>,
}

pub async fn get_incident(
    State(ApiState { store, .. }): State<ApiState>,
    id: Result<Path<i64>, PathRejection>,
    parameters: Result<Query<PageParameters>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let (Path(id), Query(parameters)) = (id?, parameters?);
    let before = parameters.before.unwrap_or(i64::MAX);
    let limit = resolve_limit(parameters.limit, DEFAULT_LIMIT);
    let body = store.read(move |connection| {
        let Some(incident) = incidents::find_incident(connection, id)? else {
            return Ok(None);
        };
        let alerts = incidents::list_incident_alerts(connection, incident.id, before, limit)?;
        Ok(Some(Json(json!({"incident": incident, "alerts": alerts}))))
    });
    body.await?.ok_or_else(|| build_not_found(id))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateRequest {
    state: IncidentState,
    last_sequence: Option<i64>,
}

pub async fn set_state(
    State(ApiState { store, .. }): State<ApiState>,
    id: Result<Path<i64>, PathRejection>,
    request: Result<Json<StateRequest>, JsonRejection>,
) -> Result<Json<Incident>, ApiError> {
    let (Path(id), Json(request)) = (id?, request?);
    let change = store.write(move |transaction| {
        incidents::set_state(transaction, id, request.state, request.last_sequence)
    });
    match change.await? {
        StateChange::Applied(incident) => {
            store.advance_revision();
            tracing::info!(
                incident = incident.id,
                state = incident.state.as_str(),
                "incident state changed"
            );
            Ok(Json(*incident))
        }
        StateChange::Outdated => Err(ApiError::new(
            StatusCode::CONFLICT,
            format!("incident {id} has an alert after last_sequence"),
        )),
        StateChange::NotFound => Err(build_not_found(id)),
    }
}

fn build_not_found(id: i64) -> ApiError {
    ApiError::not_found(format!("no incident has id {id}"))
}
