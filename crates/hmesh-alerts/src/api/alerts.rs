//! `/v1/alerts`, `/v1/findings` and `/v1/quarantine`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use hmesh_api::LineKey;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::incidents::validate_search;
use super::line_fetcher::LineRequest;
use super::{ApiError, ApiState, LineFetcher, MAX_LIMIT, compute_deadline, resolve_limit};
use crate::store::alerts::ProofLocation;
use crate::store::listings::{Cursor, find_cursor};
use crate::store::{StoredAlert, alerts, findings, quarantine};

/// Limits the wait of a client whose `after` this store has not reached. It has read another store, and
/// learns that only from the reply's `store_id`.
const FOREIGN_SEQUENCE_WAIT: Duration = Duration::from_secs(1);

type AlertId = Result<Path<String>, PathRejection>;

#[derive(Deserialize)]
pub struct AlertParameters {
    after: Option<u64>,
    cursor: Option<String>,
    limit: Option<u64>,
    wait: Option<f64>,
}

type FindById<T> = fn(&Connection, &str) -> rusqlite::Result<Option<T>>;
/// The sequence and the JSON of each item.
type Page = Vec<(i64, Box<RawValue>)>;

/// How to read the alerts, or the findings.
pub struct Collection {
    /// The last segment of its path, and the key of its items in a reply.
    pub name: &'static str,
    item_name: &'static str,
    find_cursor: fn(&Connection, i64) -> rusqlite::Result<Cursor>,
    list_items: fn(&Connection, i64, u32) -> rusqlite::Result<Page>,
    find_item: FindById<StoredAlert>,
    find_proof: FindById<ProofLocation>,
}

pub const ALERTS: Collection = Collection {
    name: "alerts",
    item_name: "alert",
    find_cursor,
    list_items: alerts::list_alerts,
    find_item: alerts::find_alert,
    find_proof: alerts::find_proof,
};

pub const FINDINGS: Collection = Collection {
    name: "findings",
    item_name: "finding",
    find_cursor: findings::find_cursor,
    list_items: |connection, after, limit| {
        let encode = |stored| to_raw_value(stored).expect("a finding has only text keys");
        let page = findings::list_findings(connection, after, limit)?;
        Ok(page
            .iter()
            .map(|stored| (stored.sequence, encode(stored)))
            .collect())
    },
    find_item: findings::find_finding,
    find_proof: findings::find_proof,
};

type RouteCollection = Extension<&'static Collection>;

#[derive(Serialize)]
pub struct AlertList {
    store_id: String,
    cursor: String,
    /// By [`Collection::name`].
    #[serde(flatten)]
    items: BTreeMap<&'static str, Vec<Box<RawValue>>>,
}

#[derive(Deserialize)]
pub struct NewestParameters {
    before: Option<i64>,
    #[serde(default)]
    include_superseded: bool,
    search: Option<String>,
    limit: Option<u64>,
}

impl AlertParameters {
    fn parse_cursor(&self) -> Result<Option<Cursor>, ApiError> {
        let Some(text) = &self.cursor else {
            return Ok(None);
        };
        if self.after.is_some() {
            return Err(ApiError::bad_request(
                "expected `after` or `cursor`, but got both",
            ));
        }
        text.parse().map(Some).map_err(|_| {
            ApiError::bad_request(format!(
                "cursor must be a reply's `cursor`, but is {text:?}"
            ))
        })
    }
}

pub async fn list_alerts(
    State(ApiState { store, .. }): State<ApiState>,
    Extension(collection): RouteCollection,
    parameters: Result<Query<AlertParameters>, QueryRejection>,
) -> Result<Json<AlertList>, ApiError> {
    let Query(parameters) = parameters?;
    let start = parameters.parse_cursor()?;
    let after = i64::try_from(parameters.after.unwrap_or(0)).unwrap_or(i64::MAX);
    let after = start.map_or(after, |start| start.sequence);
    let limit = resolve_limit(parameters.limit, MAX_LIMIT);
    let mut deadline = compute_deadline(parameters.wait)?;
    let read_page = move |connection: &Connection| {
        let stored_start = (collection.find_cursor)(connection, after)?;
        if start.is_some_and(|start| start != stored_start) {
            return Ok(None);
        }
        let (sequences, alerts): (Vec<_>, Vec<_>) =
            (collection.list_items)(connection, after, limit)?
                .into_iter()
                .unzip();
        let end = (collection.find_cursor)(connection, sequences.last().copied().unwrap_or(after))?;
        Ok(Some((end, alerts)))
    };
    let mut revision = store.watch_revision();
    let mut first_store_id = None;
    loop {
        let (store_id, page) = match Instant::now() < deadline {
            true => store.read_for_long_poll(read_page).await?,
            false => store.read_with_store_id(read_page).await?,
        };
        let (end, alerts) = page.ok_or_else(|| {
            let message = format!(
                "this store does not have the {} that precede cursor; \
                 read again without it, and deduplicate by id",
                collection.name
            );
            ApiError::new(StatusCode::GONE, message)
        })?;
        if end.sequence < after {
            deadline = deadline.min(Instant::now() + FOREIGN_SEQUENCE_WAIT);
        }
        if !alerts.is_empty()
            || *first_store_id.get_or_insert_with(|| store_id.clone()) != store_id
            || Instant::now() >= deadline
            || timeout_at(deadline, revision.changed()).await.is_err()
        {
            let cursor = end.to_string();
            return Ok(Json(AlertList {
                store_id,
                cursor,
                items: [(collection.name, alerts)].into(),
            }));
        }
    }
}

pub async fn list_newest_findings(
    State(ApiState { store, .. }): State<ApiState>,
    parameters: Result<Query<NewestParameters>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let Query(NewestParameters {
        before,
        include_superseded,
        search,
        limit,
    }) = parameters?;
    let (before, limit) = (before.unwrap_or(i64::MAX), resolve_limit(limit, MAX_LIMIT));
    search.as_deref().map(validate_search).transpose()?;
    let body = store.read(move |connection| {
        let Some(search) = search else {
            let page =
                findings::list_newest_findings(connection, before, include_superseded, limit)?;
            return Ok(json!({"findings": page}));
        };
        let (page, unsearched_before) =
            findings::search_findings(connection, &search, before, include_superseded, limit)?;
        Ok(json!({"findings": page, "unsearched_before": unsearched_before}))
    });
    Ok(Json(body.await?))
}

async fn find_by_id<T: Send + 'static>(
    state: &ApiState,
    collection: &Collection,
    id: AlertId,
    find: FindById<T>,
) -> Result<T, ApiError> {
    let Path(id) = id?;
    let not_found = ApiError::not_found(format!("no {} has id {id:?}", collection.item_name));
    let found = state.store.read(move |connection| find(connection, &id));
    found.await?.ok_or(not_found)
}

pub async fn get_alert(
    State(state): State<ApiState>,
    Extension(collection): RouteCollection,
    id: AlertId,
) -> Result<Json<StoredAlert>, ApiError> {
    find_by_id(&state, collection, id, collection.find_item)
        .await
        .map(Json)
}

pub async fn get_proof(
    State(state): State<ApiState>,
    Extension(collection): RouteCollection,
    id: AlertId,
) -> Result<Vec<u8>, ApiError> {
    let proof = match find_by_id(&state, collection, id, collection.find_proof).await? {
        ProofLocation::Stored(proof) => proof,
        ProofLocation::Logged(position) => state.mesh.read_verdict(position).ok_or_else(|| {
            ApiError::not_found("this node no longer holds the verdict; export it from the console")
        })?,
    };
    Ok(state.mesh.export_proof(proof))
}

/// Returns one item per item of the alert's `evidence`.
pub async fn fetch_lines(
    State(state): State<ApiState>,
    Extension(fetcher): Extension<Arc<LineFetcher>>,
    Extension(collection): RouteCollection,
    id: AlertId,
) -> Result<Json<Value>, ApiError> {
    let stored = find_by_id(&state, collection, id, collection.find_item).await?;
    let requests = Vec::from_iter(stored.alert.evidence.iter().map(|item| LineRequest {
        origin: (&item.site, &item.node),
        key: LineKey {
            time_ms: item.time.0,
            fingerprint: item.fingerprint,
        },
        line_fingerprint: item.line_fingerprint,
    }));
    let lines = fetcher.fetch_lines(&*state.mesh, &requests).await?;
    Ok(Json(json!({"lines": lines})))
}

pub async fn list_quarantine(State(state): State<ApiState>) -> Result<Json<Value>, ApiError> {
    let body = state.store.read(|connection| {
        Ok(json!({
            "quarantined_count": quarantine::count_quarantined(connection)?,
            "verdicts": quarantine::list_quarantined(connection, MAX_LIMIT)?,
        }))
    });
    Ok(Json(body.await?))
}
