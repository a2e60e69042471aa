//! `/v1/observations`: a site's recorded observations in pages, for `hmesh rules backtest`.

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use hmesh_api::{Lookup, LookupAnswer};
use hmesh_log::Position;
use serde::Deserialize;

use super::{ApiError, ApiState};

#[derive(Deserialize)]
pub(super) struct ObservationParameters {
    site: String,
    since_ms: i64,
    /// The previous page's `next`, in postcard and then hexadecimal.
    cursor: Option<String>,
}

fn parse_cursor(text: &str) -> Result<Position, ApiError> {
    let position = hex::decode(text)
        .ok()
        .and_then(|bytes| postcard::from_bytes(&bytes).ok());
    position.ok_or_else(|| ApiError::bad_request(format!("cursor {text:?} is no log position")))
}

/// Returns an [`hmesh_api::ObservationPage`] in postcard.
pub(super) async fn get_observations(
    State(ApiState { mesh, .. }): State<ApiState>,
    parameters: Result<Query<ObservationParameters>, QueryRejection>,
) -> Result<Vec<u8>, ApiError> {
    let Query(ObservationParameters {
        site,
        since_ms,
        cursor,
    }) = parameters?;
    let cursor = cursor.as_deref().map(parse_cursor).transpose()?;
    match mesh
        .send_lookup(&site, None, Lookup::Observations { since_ms, cursor })
        .await
    {
        Some(LookupAnswer::Observations(page)) => Ok(postcard::to_stdvec(&page)
            .expect("a page has no map and no sequence of unknown length")),
        _ => Err(ApiError::unavailable(format!(
            "no holder of site {site:?} answered"
        ))),
    }
}
