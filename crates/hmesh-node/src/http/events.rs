//! `POST /v1/events`.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use hmesh_alerts::ApiError;
use hmesh_event::TimeZone;

use super::body::{discard_request, read_body};
use super::routes::Parameters;
use crate::ingest::{Batch, Ingestor, Protocol, Report};

/// Replies 200 only after every contribution of the request is on disk.
pub async fn post_events(
    State(ingestor): State<Arc<Ingestor>>,
    parameters: Parameters,
    request: Request,
) -> Result<(StatusCode, Json<Report>), ApiError> {
    let time_zone = match parameters
        .get_optional("time_zone")
        .map(TimeZone::get)
        .transpose()
    {
        Ok(time_zone) => time_zone,
        Err(error) => {
            discard_request(request).await;
            return Err(ApiError::bad_request(format!("invalid time_zone: {error}")));
        }
    };
    let (body, _reservation) = read_body(&ingestor, request).await?;
    let report = ingestor
        .open_stream(Protocol::Http, time_zone)
        .ingest_batch(Batch::from_request_body(body))
        .await
        .map_err(ApiError::unavailable)?;
    // A line over a limit fails the request only if that loses no other line.
    let status = if report.exceeds_limit && report.accepted == 0 {
        StatusCode::BAD_REQUEST
    } else {
        StatusCode::OK
    };
    Ok((status, Json(report)))
}
