//! `/v1/incidents`.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{ApiError, ApiState, check_length, compute_deadline, parse_level, resolve_limit};
use crate::incident::Incident;
use crate::store::search::{self, IncidentFilter, STATES};
use crate::store::{annotations, chains, incidents, quarantine, read_clock};

const DEFAULT_LIMIT: u32 = 50;
/// Fits the longest domain name.
const MAX_SEARCH_CHARACTERS: usize = 256;
const MAX_SEARCH_WORDS: usize = 16;

#[derive(Deserialize)]
pub struct IncidentParameters {
    limit: Option<u64>,
    revision: Option<u32>,
    wait: Option<f64>,
    state: Option<String>,
}

pub async fn list_incidents(
    State(ApiState { store, .. }): State<ApiState>,
    filter: Result<Query<IncidentFilter>, QueryRejection>,
    parameters: Result<Query<IncidentParameters>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let Query(parameters) = parameters?;
    if let Some(state) = (parameters.state).filter(|state| !STATES.contains(&state.as_str())) {
        let message = format!("state must be one of {STATES:?}, but is {state:?}");
        return Err(ApiError::bad_request(message));
    }
    let Query(filter) = filter?;
    validate_filter(&filter)?;
    store.record_reader();
    let limit = resolve_limit(parameters.limit, DEFAULT_LIMIT);
    let deadline = compute_deadline(parameters.wait)?;
    let mut revisions = store.watch_revision();
    if parameters.revision == Some(*revisions.borrow_and_update()) {
        let _ = tokio::time::timeout_at(deadline, revisions.changed()).await;
    }
    let revision = *revisions.borrow();
    let body = store.read(move |connection| {
        let incidents = search::list_incidents(connection, &filter, limit)?;
        Ok(json!({
            "revision": revision,
            "incidents": Vec::from_iter(incidents.into_iter().map(Incident::into_json)),
            "counts": search::get_facet_counts(connection)?,
            "quarantined_count": quarantine::count_quarantined(connection)?,
        }))
    });
    Ok(Json(body.await?))
}

pub(super) fn validate_search(text: &str) -> Result<(), ApiError> {
    let word_count = search::split_words(text).count();
    check_length("search", word_count, MAX_SEARCH_WORDS, "words")?;
    check_length(
        "search",
        text.chars().count(),
        MAX_SEARCH_CHARACTERS,
        "characters",
    )
}

fn validate_filter(filter: &IncidentFilter) -> Result<(), ApiError> {
    validate_search(filter.search.as_deref().unwrap_or(""))?;
    let value_length = filter
        .value
        .as_ref()
        .map_or(0, |value| value.chars().count());
    check_length("value", value_length, MAX_SEARCH_CHARACTERS, "characters")?;
    filter.level.as_deref().map(parse_level).transpose()?;
    Ok(())
}

/// Names an incident by any of its alerts.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum IncidentId {
    /// See [`Incident::id`].
    Number(i64),
    AlertId(String),
}

pub type IdPath = Result<Path<String>, PathRejection>;

impl IncidentId {
    pub fn from_path(path: IdPath) -> Result<Self, ApiError> {
        let Path(text) = path?;
        Ok(text.parse().map_or(Self::AlertId(text), Self::Number))
    }

    pub fn find_incident(&self, connection: &Connection) -> rusqlite::Result<Option<Incident>> {
        match self {
            Self::Number(id) => incidents::find_incident(connection, *id),
            Self::AlertId(id) => incidents::find_incident_by_alert(connection, id),
        }
    }

    pub fn build_not_found(&self) -> ApiError {
        ApiError::not_found(format!("no incident has id {}", json!(self)))
    }
}

#[derive(Deserialize)]
pub struct PageParameters {
    before: Option<i64>,
    limit: Option<u64>,
}

pub async fn get_incident(
    State(ApiState { store, .. }): State<ApiState>,
    id: IdPath,
    parameters: Result<Query<PageParameters>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let (id, Query(parameters)) = (IncidentId::from_path(id)?, parameters?);
    store.record_reader();
    let before = parameters.before.unwrap_or(i64::MAX);
    let limit = resolve_limit(parameters.limit, DEFAULT_LIMIT);
    let body = store.read(move |connection| {
        let Some(incident) = id.find_incident(connection)? else {
            return Ok(Err(id.build_not_found()));
        };
        let mut alerts =
            incidents::list_incident_alerts(connection, incident.id, before, limit + 1)?;
        let has_older_alerts = alerts.len() > limit as usize;
        alerts.truncate(limit as usize);
        let mutes = annotations::list_entity_mutes(connection, &incident.entity)?;
        Ok(Ok(Json(json!({
            "alerts": alerts,
            "chain": chains::list_chain(connection, incident.id)?,
            "has_older_alerts": has_older_alerts,
            "history": annotations::list_history(connection, incident.id)?,
            "mutes": annotations::select_active_mutes(mutes, read_clock()),
            "incident": incident.into_json(),
        }))))
    });
    body.await?
}
