//! The tunnels that other processes open to `network.tcp_listen`.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::tunnel::{Tunnel, TunnelReport};
use crate::handshakes::Handshakes;

/// Anyone can open a tunnel, so at this number the source that has the most loses its oldest.
const MAX_TUNNELS: u64 = 2048;
/// The inputs and the HTTP API may take all but an eighth of the descriptors, and the storage needs some.
const DESCRIPTOR_SHARE_DIVISOR: u64 = 16;
/// No interface has this index. It keeps a TCP port apart from the UDP port with the same number.
const TUNNEL_SCOPE_ID: u32 = u32::MAX;
const BACKLOG_LENGTH: i32 = 1024;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the address under which the endpoint knows the tunnel from `peer`.
fn mark_address(peer: SocketAddr) -> SocketAddr {
    let ip = match peer.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    SocketAddrV6::new(ip, peer.port(), 0, TUNNEL_SCOPE_ID).into()
}

pub(super) fn is_marked_address(address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V6(address) if address.scope_id() == TUNNEL_SCOPE_ID)
}

/// Binds `[::]` for both IP versions, like the UDP socket.
fn bind_listener(mut address: SocketAddr) -> io::Result<TcpListener> {
    let is_dual_stack = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match Socket::new(Domain::for_address(address), Type::STREAM, None) {
        Ok(socket) if is_dual_stack => socket.set_only_v6(false).map(|()| socket),
        Err(_) if is_dual_stack => {
            address.set_ip(Ipv4Addr::UNSPECIFIED.into());
            Socket::new(Domain::IPV4, Type::STREAM, None)
        }
        result => result,
    }?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG_LENGTH)?;
    TcpListener::from_std(socket.into())
}

async fn accept_streams(listener: TcpListener, streams: mpsc::Sender<(TcpStream, SocketAddr)>) {
    loop {
        tokio::select! {
            () = streams.closed() => return,
            result = listener.accept() => match result {
                Ok(accepted) => drop(streams.send(accepted).await),
                // The descriptors may be used up.
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await,
            },
        }
    }
}

pub(super) struct Acceptor {
    pub(super) local_address: SocketAddr,
    streams: mpsc::Receiver<(TcpStream, SocketAddr)>,
    tunnels: BTreeMap<SocketAddr, Tunnel>,
    sources: Handshakes<SocketAddr>,
    max_tunnel_count: usize,
}

impl Acceptor {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        let (listener, (sender, streams)) = (bind_listener(address)?, mpsc::channel(1));
        let local_address = listener.local_addr()?;
        tokio::spawn(accept_streams(listener, sender));
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Ok(Self {
            local_address,
            streams,
            tunnels: BTreeMap::new(),
            sources: Handshakes::default(),
            max_tunnel_count: MAX_TUNNELS.min(descriptor_limit / DESCRIPTOR_SHARE_DIVISOR) as usize,
        })
    }

    /// Starts the tunnels of new connections. Returns the number of those that it has evicted.
    pub(super) fn accept_tunnels(
        &mut self,
        context: &mut Context<'_>,
        reports: &mpsc::Sender<TunnelReport>,
    ) -> usize {
        let mut evicted_count = 0;
        while let Poll::Ready(Some((stream, peer))) = self.streams.poll_recv(context) {
            let remote = mark_address(peer);
            for (address, _) in (self.tunnels).extract_if(.., |address, tunnel| {
                tunnel.is_closed() || *address == remote
            }) {
                self.sources.remove(address);
            }
            (self.tunnels).insert(remote, Tunnel::accept(stream, remote, reports.clone()));
            self.sources.insert(remote, peer);
            if self.tunnels.len() > self.max_tunnel_count
                && let Some(evicted) = self.sources.select_evicted()
                && let Some(tunnel) = self.tunnels.remove(&evicted)
            {
                self.sources.remove(evicted);
                tunnel.abort();
                evicted_count += 1;
            }
        }
        evicted_count
    }

    /// Returns false if the datagram is dropped.
    pub(super) fn send_datagram(&self, now: Instant, datagram: crate::Datagram) -> bool {
        (self.tunnels.get(&datagram.remote))
            .is_some_and(|tunnel| tunnel.send_datagram(now, datagram.payload))
    }

    pub(super) fn count_tunnels(&self) -> usize {
        let tunnels = self.tunnels.values();
        tunnels.filter(|tunnel| !tunnel.is_closed()).count()
    }
}
