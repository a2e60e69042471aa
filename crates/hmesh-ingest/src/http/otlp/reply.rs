//! The replies of OTLP/HTTP, which have the encoding of their request.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use prost::Message;
use serde::Serialize;

use super::decode::Encoding;

pub const PROTOBUF_TYPE: &str = "application/x-protobuf";
pub const JSON_TYPE: &str = "application/json";
const MAX_ERROR_BYTES: usize = 64 << 10;

#[derive(Message, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ExportLogsServiceResponse {
    #[prost(message, optional, tag = "1")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partial_success: Option<ExportLogsPartialSuccess>,
}

#[derive(Message, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ExportLogsPartialSuccess {
    #[prost(int64, tag = "1")]
    pub rejected_log_records: i64,
    #[prost(string, tag = "2")]
    pub error_message: String,
}

/// `google.rpc.Status`, whose `code` OTLP does not use.
#[derive(Message, Serialize)]
struct Status {
    #[prost(string, tag = "2")]
    message: String,
}

pub fn find_encoding(content_type: Option<&HeaderValue>) -> Option<Encoding> {
    let content_type = content_type?.as_bytes().to_ascii_lowercase();
    [
        (JSON_TYPE, Encoding::Json),
        (PROTOBUF_TYPE, Encoding::Protobuf),
    ]
    .into_iter()
    .find_map(|(name, encoding)| {
        content_type
            .starts_with(name.as_bytes())
            .then_some(encoding)
    })
}

pub fn encode_reply(encoding: Encoding, reply: impl Message + Serialize) -> Response {
    match encoding {
        Encoding::Json => Json(reply).into_response(),
        Encoding::Protobuf => (
            [(header::CONTENT_TYPE, PROTOBUF_TYPE)],
            reply.encode_to_vec(),
        )
            .into_response(),
    }
}

/// Gives the API's error `response` a `Status` as its body, and a status code after which an OTLP
/// client retries if that can help.
pub async fn convert_error(content_type: Option<&HeaderValue>, response: Response) -> Response {
    let (mut parts, body) = response.into_parts();
    let body = axum::body::to_bytes(body, MAX_ERROR_BYTES).await;
    let error: serde_json::Value =
        serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
    let message = (error["error"].as_str()).map_or_else(|| parts.status.to_string(), str::to_owned);
    if parts.status == StatusCode::REQUEST_TIMEOUT {
        parts.status = StatusCode::SERVICE_UNAVAILABLE;
    }
    let encoding = find_encoding(content_type).unwrap_or(Encoding::Json);
    let (status_parts, body) = encode_reply(encoding, Status { message }).into_parts();
    parts.headers.remove(header::CONTENT_LENGTH);
    parts.headers.extend(status_parts.headers);
    Response::from_parts(parts, body)
}
