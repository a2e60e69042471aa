//! Reads the body of a refused request.

use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header;
use http_body_util::BodyExt;

/// How long the body of a refused request is read and discarded.
const DISCARD_TIMEOUT: Duration = Duration::from_millis(500);

/// Consumes the body of a refused request. Closing a socket with unread input resets the
/// connection, and a client that is still writing would never see the status.
pub async fn discard_request(request: Request) {
    // With `Expect: 100-continue`, reading would ask the client to send the body.
    if !request.headers().contains_key(header::EXPECT) {
        discard_body(request.into_body()).await;
    }
}

/// Reads and drops `body`, for half a second at most.
pub async fn discard_body(mut body: Body) {
    let read_frames = async { while let Some(Ok(_)) = body.frame().await {} };
    _ = tokio::time::timeout(DISCARD_TIMEOUT, read_frames).await;
}
