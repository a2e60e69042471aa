//! `POST /v1/events`.

use std::sync::Arc;

use anyhow::Context;
use axum::Json;
use axum::extract::Request;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hmesh_alerts::ApiError;
use hmesh_event::TimeZone;

use super::body::{discard_request, read_body};
use super::parameters::Parameters;
use crate::ingest::{Batch, EventStream, Ingestor, Protocol, Report};

/// Replies 200 only after every contribution of the request is on disk.
pub async fn post_events(ingestor: &Arc<Ingestor>, request: Request) -> Result<Response, ApiError> {
    if request.method() != Method::POST {
        discard_request(request).await;
        return Ok((StatusCode::METHOD_NOT_ALLOWED, [(header::ALLOW, "POST")]).into_response());
    }
    let mut stream = match open_stream(ingestor, &Parameters::from_uri(request.uri())) {
        Ok(stream) => stream,
        Err(error) => {
            discard_request(request).await;
            return Err(ApiError::bad_request(format!("{error:#}")));
        }
    };
    let (body, _reservation) = read_body(ingestor, request).await?;
    let report = stream
        .ingest_batch(Batch::from_request_body(body))
        .await
        .map_err(ApiError::unavailable)?;
    // A line over a limit fails the request only if that loses no other line.
    if report.accepted == 0
        && let Some(rejection) = report
            .rejected
            .iter()
            .find(|rejection| rejection.reason.is_limit())
    {
        let error = format!("line {}: {}", rejection.line, rejection.reason);
        return Ok((StatusCode::BAD_REQUEST, Json(Refusal { error, report })).into_response());
    }
    Ok(Json(report).into_response())
}

#[derive(serde::Serialize)]
struct Refusal {
    error: String,
    #[serde(flatten)]
    report: Report,
}

fn open_stream(ingestor: &Arc<Ingestor>, parameters: &Parameters) -> anyhow::Result<EventStream> {
    let time_zone = parameters
        .get_optional("time_zone")
        .map(TimeZone::get)
        .transpose();
    let mut stream = ingestor.open_stream(Protocol::Http, time_zone.context("invalid time_zone")?);
    if let Some(text) = parameters.get_optional("shift_ms") {
        stream.shift_ms = text.parse().context("invalid shift_ms")?;
    }
    Ok(stream)
}
