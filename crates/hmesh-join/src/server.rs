//! `hmesh ca serve`.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::post;
use hmesh_runtime::descriptors::DescriptorUse;
use hmesh_runtime::listener::{Connection, Listener};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::issuer::Issuer;
use crate::messages::{MAX_REQUEST_BYTES, PATH, Request, encode_message};

/// Includes the wait behind the other requests of a site that joins at once.
pub(crate) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);

/// Certifies the nodes that present a token of the authority in `directory`, until the process is
/// stopped. Call it inside [`hmesh_runtime::run_process`].
pub async fn serve_joins(directory: &Path, address: SocketAddr) -> anyhow::Result<()> {
    let issuer = Arc::new(Mutex::new(Issuer::open(directory)?));
    let listener = Listener::bind(address, None, DescriptorUse::Http)?;
    tracing::info!(address = %listener.get_address()?, "listening");
    let handler = move |connection, peer| serve_connection(issuer, connection, peer);
    (listener.serve_connections(CancellationToken::new(), handler)).await;
    Ok(())
}

async fn serve_connection(issuer: Arc<Mutex<Issuer>>, connection: Connection, peer: SocketAddr) {
    let handle_request = async move |body: Bytes| {
        let job = tokio::task::spawn_blocking(move || answer_request(&issuer, &body, peer));
        job.await
            .expect("a join request panicked")
            .map_err(|error| {
                let reason = format!("{error:#}");
                tracing::warn!(%peer, reason, "refused a node");
                (StatusCode::FORBIDDEN, reason)
            })
    };
    let route = post(handle_request).layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES));
    let service = TowerToHyperService::new(Router::new().route(PATH, route));
    let connection = hyper::server::conn::http1::Builder::new()
        .keep_alive(false)
        .serve_connection(TokioIo::new(connection), service);
    _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
}

fn answer_request(
    issuer: &Mutex<Issuer>,
    body: &[u8],
    peer: SocketAddr,
) -> anyhow::Result<Vec<u8>> {
    let request: Request = postcard::from_bytes(body).context("the request is malformed")?;
    let reply = issuer.lock().admit_node(&request)?;
    let application = request.application;
    tracing::info!(%peer, name = application.name, token = %application.token_key, "admitted a node");
    Ok(encode_message(&reply))
}
