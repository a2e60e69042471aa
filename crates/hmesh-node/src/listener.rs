//! A TCP listener with optional TLS and a connection limit, for HTTP, RELP and syslog.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::config::TlsConfig;
use crate::tls::build_acceptor;

/// Further clients wait in the kernel's accept queue.
const MAX_CONNECTIONS: u32 = 2048;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Keep-alive probes free the connections of clients that lost power.
const KEEPALIVE_TIME: Duration = Duration::from_secs(120);
/// The delay after a failed `accept`, which usually means that no descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);

/// A byte stream, with or without TLS.
pub trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}

/// An accepted connection.
pub type Connection = Box<dyn Duplex>;

/// A bound TCP port.
pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<&TlsConfig>) -> anyhow::Result<Self> {
        Ok(Self {
            tls: tls.map(build_acceptor).transpose()?,
            socket: open_socket(address)
                .with_context(|| format!("cannot listen on TCP {address}"))?,
        })
    }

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
        let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS as usize));
        let accept_slots = slots.clone();
        let accept_loop = async move {
            while let Ok(slot) = accept_slots.clone().acquire_owned().await {
                let (socket, peer) = match self.socket.accept().await {
                    Ok(accepted) => accepted,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    }
                };
                let (tls, handler) = (self.tls.clone(), handler.clone());
                tokio::spawn(async move {
                    match establish_connection(socket, tls).await {
                        Ok(connection) => handler(connection, peer).await,
                        Err(error) => tracing::info!(%peer, %error, "handshake failed"),
                    }
                    drop(slot);
                });
            }
        };
        shutdown.run_until_cancelled(accept_loop).await;
        _ = slots.acquire_many(MAX_CONNECTIONS).await;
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
    socket.listen(MAX_CONNECTIONS)
}

async fn establish_connection(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
) -> std::io::Result<Connection> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
    Ok(match tls {
        Some(tls) => Box::new(tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??),
        None => Box::new(socket),
    })
}
