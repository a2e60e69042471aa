//! `POST /v1/logs`: OpenTelemetry logs (OTLP/HTTP), as Protocol Buffers or JSON.

mod decode;
mod messages;
mod reply;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use hmesh_alerts::ApiError;
use hmesh_event::ParseError;

use self::decode::{Encoding, Item, RequestDecoder};
pub use self::reply::convert_error;
use self::reply::{
    ExportLogsPartialSuccess, ExportLogsServiceResponse, JSON_TYPE, PROTOBUF_TYPE, encode_reply,
    find_encoding,
};
use crate::pipeline::{Batch, BatchBuilder, DropReason, EventStream, Ingestor};

/// Every envelope repeats its resource's attributes, so a request is converted in parts of this size.
const BATCH_BYTES: usize = 1 << 20;

/// Replies 200 only after every contribution of the request is on disk.
pub async fn post_logs(
    ingestor: &Arc<Ingestor>,
    mut stream: EventStream,
    content_type: Option<HeaderValue>,
    body: Bytes,
) -> Result<Response, ApiError> {
    let Some(encoding) = find_encoding(content_type.as_ref()) else {
        let message = format!("Content-Type must be {PROTOBUF_TYPE} or {JSON_TYPE}");
        return Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
    };
    let describe_error = |error| ApiError::bad_request(format!("invalid OTLP request: {error}"));
    let create_decoder = move || RequestDecoder::new(encoding, body);
    // Only JSON is scanned at once.
    let decoder = match encoding {
        Encoding::Protobuf => create_decoder(),
        Encoding::Json => ingestor.run_on_worker(create_decoder).await,
    };
    let mut decoder = decoder.map_err(describe_error)?;
    let mut rejections = ExportLogsPartialSuccess::default();
    let mut is_finished = false;
    while !is_finished {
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
        let (batch, drop_reasons) = result.map_err(describe_error)?;
        is_finished = batch.get_byte_count() + drop_reasons.len() < BATCH_BYTES;
        (drop_reasons.into_iter()).for_each(|reason| ingestor.count_drop(reason));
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
    Ok(encode_reply(encoding, reply))
}

/// Returns the next lines, and why each skipped record was skipped. They total less than
/// [`BATCH_BYTES`] only at the end of the request. Adds every skipped record to `rejections`.
fn decode_batch(
    decoder: &mut RequestDecoder,
    rejections: &mut ExportLogsPartialSuccess,
) -> anyhow::Result<(Batch, Vec<DropReason>)> {
    let (mut builder, mut drop_reasons) = (BatchBuilder::default(), Vec::new());
    while builder.get_byte_count() + drop_reasons.len() < BATCH_BYTES
        && let Some(item) = decoder.decode_record()?
    {
        let (reason, message) = match item {
            Item::Line(line) => {
                builder.push_record(line.as_bytes());
                continue;
            }
            Item::TooLong => (DropReason::LineTooLong, ParseError::LineTooLong.to_string()),
            Item::Invalid(message) => (DropReason::InvalidRecord, message),
        };
        drop_reasons.push(reason);
        rejections.error_message = message;
        rejections.rejected_log_records += 1;
    }
    Ok((builder.take_batch(), drop_reasons))
}
