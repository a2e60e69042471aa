//! The HTTP server of a node or a console.

mod audited_requests;
mod auth;
mod blocks;
mod discard;
mod forwarding;
mod idle_timer;
mod parameters;
mod routes;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::response::Response;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio_util::sync::CancellationToken;

pub use self::auth::{ConnectionAuthorization, Permission, Tokens};
pub use self::discard::{discard_body, discard_request};
pub(crate) use self::forwarding::answer_member;
use self::idle_timer::IdleTimer;
pub use self::parameters::Parameters;
pub(crate) use self::routes::{Api, MetricsSource, collect_metrics};
use crate::audit::AuditTrail;
use crate::config::{HttpConfig, TlsConfig};
use crate::descriptors::DescriptorUse;
use crate::listener::{Connection, Listener};

/// Longer than the idle timeout of common clients, so that the client closes first and no request
/// races with a close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(900);
/// A connection without an authorized request accepts no more requests after this time, and is
/// closed after twice this time, so that clients without a token cannot retain connection slots.
const AUTHORIZATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the request head, and the memory of a connection.
const MAX_READ_BUFFER_BYTES: usize = 128 << 10;

/// The reply to an ingest request.
pub type ResponseFuture<'a> = Pin<Box<dyn Future<Output = Response> + Send + 'a>>;

/// What a node adds to the HTTP API.
pub trait IngestApi: Send + Sync {
    /// Returns whether events are accepted.
    fn is_ready(&self) -> bool;

    /// Returns the routes that need a reader's token.
    fn build_router(&self) -> Router;

    /// Returns whether [`Self::ingest_request`] serves `path`.
    fn is_ingest_path(&self, path: &str) -> bool;

    /// Authorizes and ingests `request`.
    fn ingest_request<'a>(
        &'a self,
        request: Request<Body>,
        tokens: &'a Tokens,
        authorization: &'a ConnectionAuthorization,
    ) -> ResponseFuture<'a>;
}

/// A bound HTTP port and its tokens.
pub(crate) struct Server {
    pub listener: Listener,
    pub tokens: Tokens,
}

impl Server {
    pub fn bind(config: &HttpConfig, data_directory: &Path) -> anyhow::Result<Self> {
        check_address(config)?;
        Ok(Self {
            tokens: Tokens::load(config, data_directory)?,
            listener: Listener::bind(config.listen, config.tls.as_ref(), DescriptorUse::Http)?,
        })
    }

    pub fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.get_address()
    }

    /// Serves until `shutdown`, and then until the requests in progress are answered.
    pub async fn serve_api(self, api: Arc<Api>, audit: AuditTrail, shutdown: CancellationToken) {
        let ingest_api = api.ingest_api.clone();
        let router = routes::build_router(api, self.tokens.clone(), &shutdown);
        let handlers = Arc::new(Handlers {
            router: TowerToHyperService::new(router),
            tokens: self.tokens,
            audit,
            ingest_api,
        });
        self.listener
            .serve_connections(shutdown.clone(), |connection, peer| {
                serve_connection(connection, ClientAddress(peer.ip()), handlers, shutdown)
            })
            .await;
    }
}

fn check_address(config: &HttpConfig) -> anyhow::Result<()> {
    anyhow::ensure!(
        config.tls.is_some() || config.listen.ip().to_canonical().is_loopback(),
        "http.listen = \"{}\" is not a loopback address, so http.tls is required",
        config.listen
    );
    Ok(())
}

/// Fails if [`Server::bind`] would refuse `config`. It binds no port, and creates no token.
pub(crate) fn check_http_config(config: &HttpConfig) -> anyhow::Result<()> {
    check_address(config)?;
    config.get_page_url()?;
    config.tls.iter().try_for_each(TlsConfig::check_files)?;
    auth::check_accounts(config)
}

/// A request extension with the address of the connection's other end.
#[derive(Clone, Copy)]
struct ClientAddress(std::net::IpAddr);

/// What all connections share.
struct Handlers {
    router: TowerToHyperService<Router>,
    tokens: Tokens,
    audit: AuditTrail,
    ingest_api: Option<Arc<dyn IngestApi>>,
}

impl Handlers {
    /// Events bypass the router and its layers, because they are nearly all of a node's requests.
    async fn handle_request(
        &self,
        mut request: Request<Incoming>,
        address: ClientAddress,
        authorization: &ConnectionAuthorization,
    ) -> Result<Response, Infallible> {
        if let Some(api) = &self.ingest_api
            && api.is_ingest_path(request.uri().path())
        {
            let request = request.map(Body::new);
            return Ok(api
                .ingest_request(request, &self.tokens, authorization)
                .await);
        }
        request.extensions_mut().insert(authorization.clone());
        request.extensions_mut().insert(address);
        self.router.call(request).await
    }
}

async fn serve_connection(
    connection: Connection,
    address: ClientAddress,
    handlers: Arc<Handlers>,
    shutdown: CancellationToken,
) {
    let authorization = ConnectionAuthorization::new(address.0, handlers.audit.clone());
    let idle_timer = IdleTimer::new(IDLE_TIMEOUT);
    let service = service_fn(|request| {
        idle_timer.suspend_during(handlers.handle_request(request, address, &authorization))
    });
    let wait_for_timeout = async || {
        tokio::time::sleep(AUTHORIZATION_TIMEOUT).await;
        if authorization.is_granted() {
            idle_timer.wait_until_expired().await
        }
    };
    let connection = hyper::server::conn::http1::Builder::new()
        .header_read_timeout(None)
        // Most responses are tiny, and copying them is cheaper than a vectored write.
        .writev(false)
        .max_buf_size(MAX_READ_BUFFER_BYTES)
        .serve_connection(TokioIo::new(connection), service);
    let mut connection = pin!(connection);
    tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        () = shutdown.cancelled() => {}
        () = wait_for_timeout() => {}
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = connection => {}
        () = wait_for_timeout() => {}
    }
}
