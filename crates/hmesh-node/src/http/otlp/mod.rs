//! `POST /v1/logs`: OpenTelemetry logs (OTLP/HTTP), as Protocol Buffers or JSON.

mod decode;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hmesh_alerts::ApiError;
use hmesh_event::ParseError;
use opentelemetry_proto::tonic::collector::logs::v1::{
    ExportLogsPartialSuccess, ExportLogsServiceResponse,
};
use prost::Message;

use self::decode::{Encoding, Item, RequestDecoder};
use crate::ingest::{Batch, BatchBuilder, DropReason, EventStream, Ingestor};

const PROTOBUF_TYPE: &str = "application/x-protobuf";
const JSON_TYPE: &str = "application/json";
/// Every envelope repeats its resource's attributes, so a request is converted in parts of this size.
const BATCH_BYTES: usize = 1 << 20;

/// Replies 200 only after every contribution of the request is on disk.
pub async fn post_logs(
    ingestor: &Arc<Ingestor>,
    mut stream: EventStream,
    content_type: Option<HeaderValue>,
    body: Bytes,
) -> Result<Response, ApiError> {
    let content_type = content_type
        .map(|value| value.as_bytes().to_ascii_lowercase())
        .unwrap_or_default();
    let encoding = if content_type.starts_with(JSON_TYPE.as_bytes()) {
        Encoding::Json
    } else if content_type.starts_with(PROTOBUF_TYPE.as_bytes()) {
        Encoding::Protobuf
    } else {
        let message = format!("Content-Type must be {PROTOBUF_TYPE} or {JSON_TYPE}");
        return Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
    };
    let convert_error = |error| ApiError::bad_request(format!("invalid OTLP request: {error}"));
    let create_decoder = move || RequestDecoder::new(encoding, body);
    let mut decoder = (ingestor.run_on_worker(create_decoder).await).map_err(convert_error)?;
    let mut rejections = ExportLogsPartialSuccess::default();
    loop {
        let result;
        (result, decoder, rejections) = ingestor
            .run_on_worker(move || {
                (
                    decode_batch(&mut decoder, &mut rejections),
                    decoder,
                    rejections,
                )
            })
            .await;
        let (batch, oversized_count) = result.map_err(convert_error)?;
        for _ in 0..oversized_count {
            ingestor.count_drop(DropReason::LineTooLong);
        }
        if batch.get_byte_count() == 0 {
            break;
        }
        let report = stream
            .ingest_batch(batch)
            .await
            .map_err(ApiError::unavailable)?;
        if let Some(rejection) = report.rejected.first() {
            rejections.rejected_log_records +=
                report.rejected.len() as i64 + report.rejected_unlisted.unwrap_or(0) as i64;
            rejections.error_message = rejection.reason.to_string();
        }
    }
    let reply = ExportLogsServiceResponse {
        partial_success: (rejections.rejected_log_records > 0).then_some(rejections),
    };
    Ok(match encoding {
        Encoding::Json => Json(reply).into_response(),
        Encoding::Protobuf => (
            [(header::CONTENT_TYPE, PROTOBUF_TYPE)],
            reply.encode_to_vec(),
        )
            .into_response(),
    })
}

/// Returns the next lines, none at the end of the request, and the number of oversized records skipped.
/// Adds every skipped record to `rejections`.
fn decode_batch(
    decoder: &mut RequestDecoder,
    rejections: &mut ExportLogsPartialSuccess,
) -> anyhow::Result<(Batch, usize)> {
    let (mut builder, mut oversized_count) = (BatchBuilder::default(), 0);
    while builder.get_byte_count() < BATCH_BYTES
        && let Some(item) = decoder.decode_record()?
    {
        rejections.error_message = match item {
            Item::Line(line) => {
                builder.push_record(line.as_bytes());
                continue;
            }
            Item::TooLong => {
                oversized_count += 1;
                ParseError::LineTooLong.to_string()
            }
            Item::Invalid(message) => message,
        };
        rejections.rejected_log_records += 1;
    }
    Ok((builder.take_batch(), oversized_count))
}
