//! Forwards the requests for a leaf's alert store to the holder that it relies on, and answers them there.
//!
//! A leaf receives no verdicts. It authorizes a request itself, and sends it over its link to the holder,
//! whose reply has the holder's `store_id`. A long poll is sent in slices, so that an abandoned one soon
//! ends. When the holder changes, a read is repeated at the new one without a wait, which shows the client
//! the new `store_id` at once.

use std::io::Read;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{FromRequest, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hmesh_alerts::{ApiError, UserName};
use hmesh_identity::NodeId;
use hmesh_proto::{ApiReply, ApiRequest, Lookup, LookupAnswer, MAX_MESSAGE_BYTES};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tokio::time::{Instant, sleep};

use crate::driver::{FAILOVER_TIMEOUT, MeshHandle, RETRY_INTERVAL};

/// These read no alert store. Their lookups wait for this node's last events, wherever they are answered.
const LOCAL_PATHS: [&str; 3] = ["/v1/entity", hmesh_alerts::VALUES_PATH, "/v1/observations"];
const MAX_WAIT_SLICE: Duration = Duration::from_secs(10);
const STORE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REPLY_BYTES: usize = 128 << 20;
/// Leaves room for the other fields of the message.
const MAX_COMPRESSED_BYTES: usize = MAX_MESSAGE_BYTES - 1024;
const COMPRESSION_LEVEL: i32 = 1;

fn get_content_type(headers: &HeaderMap) -> Option<String> {
    Some(headers.get(header::CONTENT_TYPE)?.to_str().ok()?.to_owned())
}

/// Returns the parameter `wait` of `uri` if it is valid, and the other parameters.
fn split_wait(uri: &Uri) -> Option<(Duration, Vec<&str>)> {
    let (waits, others): (Vec<_>, Vec<_>) =
        (uri.query()?.split('&')).partition(|pair| pair.starts_with("wait="));
    let [pair] = waits[..] else { return None };
    let seconds: f64 = pair.strip_prefix("wait=")?.parse().ok()?;
    let wait = (seconds >= 0.0).then(|| seconds.min(hmesh_alerts::MAX_WAIT_SECONDS))?;
    Some((Duration::from_secs_f64(wait), others))
}

/// Returns `uri` with its parameter `wait`, if any, replaced.
fn replace_wait(uri: &Uri, wait: Duration) -> Uri {
    let replaced = split_wait(uri).and_then(|(_, others)| {
        let others = String::from_iter(others.iter().flat_map(|pair| [*pair, "&"]));
        (format!("{}?{others}wait={}", uri.path(), wait.as_secs_f64()).parse()).ok()
    });
    replaced.unwrap_or_else(|| uri.clone())
}

async fn wait_for_other_store(mesh: &MeshHandle, store: NodeId) {
    while mesh.run_query(|mesh| mesh.find_alert_store()) == Some(store) {
        sleep(STORE_POLL_INTERVAL).await;
    }
}

fn decode_reply(reply: ApiReply) -> Option<Response> {
    let mut body = Vec::new();
    let decoder = zstd::Decoder::with_buffer(&reply.compressed_body[..]).ok()?;
    (decoder.take(MAX_REPLY_BYTES as u64).read_to_end(&mut body)).ok()?;
    let mut response = (StatusCode::from_u16(reply.status).ok()?, body).into_response();
    let is_unavailable = response.status() == StatusCode::SERVICE_UNAVAILABLE;
    let headers = response.headers_mut();
    // Another type could make a browser run the holder's text as a page of this node.
    if reply.content_type.as_deref() == Some("application/json") {
        headers.insert(
            header::CONTENT_TYPE,
            HeaderValue::from_static("application/json"),
        );
    }
    headers.extend(is_unavailable.then(|| (header::RETRY_AFTER, HeaderValue::from(1))));
    Some(response)
}

/// Returns `None` if `holder` does not answer.
async fn send_to_holder(
    mesh: &MeshHandle,
    holder: NodeId,
    parts: Parts,
    body: &Bytes,
) -> Option<Response> {
    let request = ApiRequest {
        method: parts.method.to_string(),
        target: parts.uri.path_and_query()?.to_string(),
        user: parts.extensions.get::<UserName>()?.0.clone(),
        content_type: get_content_type(&parts.headers),
        body: body.to_vec(),
    };
    let site = &mesh.run_query(|mesh| mesh.get_identity()).site_name;
    match mesh
        .request_lookup(site, Some(holder), Lookup::Api(request))
        .await?
    {
        LookupAnswer::Api(reply) => tokio::task::spawn_blocking(|| decode_reply(reply))
            .await
            .ok()?,
        _ => None,
    }
}

/// Middleware that passes a request to the alert store that answers for this node.
pub async fn route_to_store(
    State(mesh): State<MeshHandle>,
    request: Request,
    next: Next,
) -> Response {
    if LOCAL_PATHS.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    let (parts, body) = request.into_parts();
    let body = match Bytes::from_request(Request::new(body), &()).await {
        Ok(body) => body,
        Err(error) => return ApiError::new(error.status(), error.body_text()).into_response(),
    };
    let own_node = mesh.run_query(|mesh| mesh.get_identity()).node;
    let wait = split_wait(&parts.uri).map_or(Duration::ZERO, |(wait, _)| wait);
    let (mut wait_end, mut first_store) = (Instant::now() + wait, None);
    let mut failing_since = None;
    loop {
        let started = Instant::now();
        if let Some(store) = mesh.run_query(|mesh| mesh.find_alert_store()) {
            if *first_store.get_or_insert(store) != store {
                wait_end = started;
            }
            let remaining = wait_end.saturating_duration_since(started);
            let slice = if store == own_node {
                remaining
            } else {
                remaining.min(MAX_WAIT_SLICE)
            };
            let mut attempt = parts.clone();
            attempt.uri = replace_wait(&parts.uri, slice);
            let send_request = async {
                if store != own_node {
                    return send_to_holder(&mesh, store, attempt, &body).await;
                }
                let request = Request::from_parts(attempt, Body::from(body.clone()));
                Some(next.clone().run(request).await)
            };
            let response = tokio::select! {
                biased;
                response = send_request => response,
                () = wait_for_other_store(&mesh, store), if !slice.is_zero() => None,
            };
            match response {
                Some(_) if slice < remaining && started.elapsed() >= slice => {
                    failing_since = None;
                    continue;
                }
                Some(response) => return response,
                // The holder may have applied the change.
                None if !parts.method.is_safe() => break,
                None => {}
            }
        }
        if failing_since.get_or_insert_with(Instant::now).elapsed() >= FAILOVER_TIMEOUT {
            break;
        }
        sleep(RETRY_INTERVAL).await;
    }
    ApiError::unavailable("this node keeps no alerts, and no holder of its site has answered")
        .into_response()
}

async fn serve_request(
    router: Router,
    is_read_only: bool,
    request: ApiRequest,
) -> Result<Response, ApiError> {
    let mut builder = Request::builder()
        .method(request.method.as_str())
        .uri(request.target)
        .extension(UserName(
            request
                .user
                .chars()
                .take(UserName::MAX_CHARACTERS)
                .collect(),
        ));
    if let Some(content_type) = request.content_type {
        builder = builder.header(header::CONTENT_TYPE, content_type);
    }
    let mut request = (builder.body(Body::from(request.body))).map_err(ApiError::bad_request)?;
    // A mute would let any member silence the outputs.
    if is_read_only && !request.method().is_safe() {
        let message =
            "the holder of this node's alerts has outputs, so only its own users may change them";
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    if split_wait(request.uri()).is_some_and(|(wait, _)| wait > MAX_WAIT_SLICE) {
        *request.uri_mut() = replace_wait(request.uri(), MAX_WAIT_SLICE);
    }
    let Ok(response) = TowerToHyperService::new(router).call(request).await;
    Ok(response)
}

/// Returns `None` if `response` does not fit a message.
async fn encode_reply(response: Response) -> Option<ApiReply> {
    let (parts, body) = response.into_parts();
    let body = to_bytes(body, MAX_REPLY_BYTES).await.ok()?;
    let compress = move || zstd::bulk::compress(&body, COMPRESSION_LEVEL);
    let compressed_body = tokio::task::spawn_blocking(compress).await.ok()?.ok()?;
    (compressed_body.len() <= MAX_COMPRESSED_BYTES).then(|| ApiReply {
        status: parts.status.as_u16(),
        content_type: get_content_type(&parts.headers),
        compressed_body,
    })
}

/// Answers a member's `request` from `router`, which has the routes of this node's alert store.
pub async fn answer_member(
    router: Router,
    is_read_only: bool,
    request: ApiRequest,
) -> Option<ApiReply> {
    let response = serve_request(router, is_read_only, request).await;
    if let Some(reply) = encode_reply(response.into_response()).await {
        return Some(reply);
    }
    let message = format!(
        "the compressed reply exceeds the {MAX_COMPRESSED_BYTES} bytes that a holder can forward; lower `limit`"
    );
    encode_reply(ApiError::bad_request(message).into_response()).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_valid_wait_is_replaced() {
        for (target, expected) in [
            ("/v1/alerts?wait=inf&after=3", "/v1/alerts?after=3&wait=1.5"),
            ("/v1/alerts?wait=-1", "/v1/alerts?wait=-1"),
            ("/v1/alerts?wait=NaN", "/v1/alerts?wait=NaN"),
            ("/v1/alerts?wait=1&wait=2", "/v1/alerts?wait=1&wait=2"),
            ("/v1/alerts", "/v1/alerts"),
        ] {
            let uri = replace_wait(&target.parse().unwrap(), Duration::from_millis(1500));
            assert_eq!(uri, expected);
        }
    }

    #[test]
    fn a_holder_cannot_make_a_leaf_serve_a_page() {
        let response = decode_reply(ApiReply {
            status: 200,
            content_type: Some("text/html".into()),
            compressed_body: zstd::bulk::compress(b"<p>", COMPRESSION_LEVEL).unwrap(),
        });
        assert_eq!(
            response.unwrap().headers()[header::CONTENT_TYPE],
            "application/octet-stream"
        );
    }
}
