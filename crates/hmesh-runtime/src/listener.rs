//! A TCP listener with optional TLS and a connection limit, for HTTP and the other inputs.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::config::TlsConfig;
use crate::descriptors::{DescriptorPermit, DescriptorUse};
use crate::tls::ServerTls;

/// Holds the clients that reconnect together after a restart. It is Linux's default maximum.
const ACCEPT_QUEUE_LENGTH: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Keep-alive probes free the connections of clients that lost power.
const KEEPALIVE_TIME: Duration = Duration::from_secs(120);
/// The delay after a failed `accept`, which usually means that no descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);

static REFUSED_COUNT: AtomicU64 = AtomicU64::new(0);
static FAILED_HANDSHAKE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns the number of TLS handshakes that failed at all listeners, unless their clients only closed.
pub fn count_failed_handshakes() -> u64 {
    FAILED_HANDSHAKE_COUNT.load(Relaxed)
}

/// Returns the number of connections that all listeners closed for lack of descriptors.
pub fn count_refused_connections() -> u64 {
    REFUSED_COUNT.load(Relaxed)
}

/// A byte stream, with or without TLS.
pub trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}

/// An accepted connection.
pub type Connection = Box<dyn Duplex>;

/// A bound TCP port.
pub struct Listener {
    socket: TcpListener,
    purpose: DescriptorUse,
    /// `None` for plain TCP.
    pub tls: Option<ServerTls>,
    /// Converts each accepted socket to the stream below TLS. The default leaves it in the runtime's reactor.
    pub wrap_socket: Box<dyn Fn(TcpStream) -> std::io::Result<Connection> + Send + Sync>,
}

impl Listener {
    /// Binds `address`, and reads the TLS files.
    pub fn bind(
        address: SocketAddr,
        tls: Option<&TlsConfig>,
        purpose: DescriptorUse,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            purpose,
            wrap_socket: Box::new(|socket| Ok(Box::new(socket))),
            tls: tls.map(ServerTls::load).transpose()?,
            socket: open_socket(address)
                .with_context(|| format!("cannot listen on TCP {address}"))?,
        })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Runs `handler` in a task for each connection. After `shutdown`, closes the port and returns
    /// once every handler has returned.
    pub async fn serve_connections<F>(
        self,
        shutdown: CancellationToken,
        handler: impl FnOnce(Connection, SocketAddr) -> F + Clone + Send + 'static,
    ) where
        F: Future<Output = ()> + Send,
    {
        let tasks = &TaskTracker::new();
        let accept_loop = async move {
            loop {
                let (socket, peer) = match self.socket.accept().await {
                    Ok(accepted) => accepted,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    }
                };
                // A client that is left in the accept queue would send, and never be read.
                let permit = match DescriptorPermit::acquire(self.purpose) {
                    Ok(permit) => permit,
                    Err(error) => {
                        let refused_count = REFUSED_COUNT.fetch_add(1, Relaxed) + 1;
                        if refused_count.is_power_of_two() {
                            tracing::warn!(%peer, %error, refused_count, "refused a connection");
                        }
                        continue;
                    }
                };
                let tls = self.tls.as_ref().map(ServerTls::get_acceptor);
                let handler = handler.clone();
                let stream = set_socket_options(&socket).and_then(|()| (self.wrap_socket)(socket));
                tasks.spawn(async move {
                    match establish_connection(stream, tls).await {
                        Ok(connection) => handler(connection, peer).await,
                        Err(error) => report_failed_handshake(peer, &error),
                    }
                    drop(permit);
                });
            }
        };
        shutdown.run_until_cancelled(accept_loop).await;
        tasks.close();
        tasks.wait().await;
    }
}

fn report_failed_handshake(peer: SocketAddr, error: &std::io::Error) {
    // rustls reports a refusal by either side as invalid data. A health check only connects and closes.
    let is_refusal = error.kind() == std::io::ErrorKind::InvalidData;
    match is_refusal.then(|| FAILED_HANDSHAKE_COUNT.fetch_add(1, Relaxed) + 1) {
        Some(failed_count) if failed_count.is_power_of_two() => {
            tracing::warn!(%peer, %error, failed_count, "handshake failed")
        }
        _ => tracing::info!(%peer, %error, "handshake failed"),
    }
}

fn open_socket(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(ACCEPT_QUEUE_LENGTH)
}

fn set_socket_options(socket: &TcpStream) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))
}

async fn establish_connection(
    stream: std::io::Result<Connection>,
    tls: Option<TlsAcceptor>,
) -> std::io::Result<Connection> {
    Ok(match tls {
        Some(tls) => Box::new(tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(stream?)).await??),
        None => stream?,
    })
}
