//! The ingest requests, and `POST /v1/events` in particular.

use std::sync::Arc;

use anyhow::Context;
use axum::Json;
use axum::extract::Request;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hmesh_alerts::ApiError;
use hmesh_event::{SourceSettings, TimeZone};
use hmesh_runtime::http::{Parameters, discard_request};

use super::body::read_body;
use super::jobs::RequestJobs;
use super::otlp::post_logs;
use crate::pipeline::{
    Batch, DropReason, EventStream, Ingestor, Protocol, Report, SMALL_BATCH_BYTES,
};

/// Returns the protocol of `path`, if that is an ingest endpoint.
pub fn find_protocol(path: &str) -> Option<Protocol> {
    match path {
        "/v1/events" => Some(Protocol::Http),
        "/v1/logs" => Some(Protocol::Otlp),
        _ => None,
    }
}

/// Counts a reply after which a client does not send its events again.
pub fn count_refusal(ingestor: &Ingestor, status: StatusCode) {
    let retried = [StatusCode::TOO_MANY_REQUESTS, StatusCode::REQUEST_TIMEOUT];
    if status.is_client_error() && !retried.contains(&status) {
        ingestor.count_drop(DropReason::RequestRefused);
    }
}

pub async fn ingest_request(
    ingestor: &Arc<Ingestor>,
    jobs: &RequestJobs,
    protocol: Protocol,
    request: Request,
) -> Result<Response, ApiError> {
    if request.method() != Method::POST {
        discard_request(request).await;
        return Ok((StatusCode::METHOD_NOT_ALLOWED, [(header::ALLOW, "POST")]).into_response());
    }
    let stream = match open_stream(ingestor, protocol, &Parameters::from_uri(request.uri())) {
        Ok(stream) => stream,
        Err(error) => {
            discard_request(request).await;
            return Err(ApiError::bad_request(format!("{error:#}")));
        }
    };
    let uri = request.uri().clone();
    let content_type = request.headers().get(header::CONTENT_TYPE).cloned();
    let (body, reservation) = read_body(ingestor, protocol, request).await?;
    let byte_count = body.len();
    let key =
        (byte_count > SMALL_BATCH_BYTES).then(|| jobs.compute_key((uri, &content_type), &body));
    if let Some(job) = key.and_then(|key| jobs.resume_job(key)) {
        drop((body, reservation));
        return Ok(job.wait_for_response().await);
    }
    let permit = (ingestor.queues.admit_request(byte_count).await).map_err(|error| {
        ingestor.count_drop(DropReason::OverCapacity);
        ApiError::new(StatusCode::TOO_MANY_REQUESTS, error)
    })?;
    let ingestor = ingestor.clone();
    let job = async move {
        let result = match protocol {
            Protocol::Otlp => Box::pin(post_logs(&ingestor, stream, content_type, body)).await,
            _ => post_events(stream, body).await,
        };
        drop((permit, reservation));
        result.into_response()
    };
    Ok(match key {
        Some(key) => jobs.start_job(key, job).wait_for_response().await,
        None => job.await,
    })
}

/// Replies 200 only after every observation of the request is on disk.
async fn post_events(mut stream: EventStream, body: Bytes) -> Result<Response, ApiError> {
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
        return Ok((
            StatusCode::BAD_REQUEST,
            Json(BatchRefusal { error, report }),
        )
            .into_response());
    }
    Ok(Json(report).into_response())
}

#[derive(serde::Serialize)]
struct BatchRefusal {
    error: String,
    #[serde(flatten)]
    report: Report,
}

fn open_stream(
    ingestor: &Arc<Ingestor>,
    protocol: Protocol,
    parameters: &Parameters,
) -> anyhow::Result<EventStream> {
    let time_zone = parameters
        .get_optional("time_zone")
        .map(TimeZone::get)
        .transpose();
    let mut stream = ingestor.open_stream(protocol, time_zone.context("invalid time_zone")?);
    if let Some(text) = parameters.get_optional("shift_ms") {
        stream.shift_ms = text.parse().context("invalid shift_ms")?;
    }
    let format = parameters.get_optional("format").map(str::parse);
    let repeat_summaries = parameters.get_optional("repeat_summaries").map(str::parse);
    stream.settings = Arc::new(SourceSettings {
        host: (parameters.get_optional("host").map(str::parse)).transpose()?,
        format: format.transpose()?.unwrap_or_default(),
        repeat_summaries: repeat_summaries.transpose()?.unwrap_or_default(),
        ..SourceSettings::default()
    });
    Ok(stream)
}
