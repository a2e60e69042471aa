//! Connects an [`Endpoint`] to a UDP socket and a timer, inside the caller's task.

use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use hmesh_api::NetworkCommand;
use hmesh_identity::Credentials;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::Sleep;

use crate::packet_arena::PacketArena;
use crate::tcp::Tunnels;
use crate::{Datagram, Endpoint, NetworkConfig, TransportError, TransportEvent, TransportMetrics};

/// A limit, not an allocation: it absorbs bursts while the process waits for a core.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;
/// Receive offload may join datagrams up to this size.
const RECEIVE_BUFFER_BYTES: usize = 1 << 16;
/// A read that leaves a buffer unused has emptied the socket, so no further read must confirm that.
const RECEIVE_BUFFER_COUNT: usize = 2;
/// One packet, because QUIC retains those that arrive out of order.
const RECEIVE_BLOCK_BYTES: usize = 1500;
/// Bounds the work of one poll, so that inbound traffic cannot starve timers or the caller.
const MAX_DATAGRAMS_PER_POLL: usize = 256;
/// The limit of one send with segmentation offload: the largest UDP payload over IPv4 and IPv6.
const MAX_OFFLOAD_BYTES: usize = u16::MAX as usize - 48;

/// Appends the following datagrams to `first` while one send with segmentation offload (GSO) can
/// carry them: they have its addresses, and all but the last have its length. Returns the next one.
fn append_segments(
    first: &mut Datagram,
    max_segment_count: usize,
    mut poll_datagram: impl FnMut() -> Option<Datagram>,
) -> Option<Datagram> {
    let segment_bytes = first.payload.len();
    let max_bytes = MAX_OFFLOAD_BYTES.min(max_segment_count * segment_bytes);
    loop {
        let next = poll_datagram()?;
        if (next.remote, next.local_ip) != (first.remote, first.local_ip)
            || !(1..=segment_bytes).contains(&next.payload.len())
            || !first.payload.len().is_multiple_of(segment_bytes)
            || first.payload.len() + next.payload.len() > max_bytes
        {
            return Some(next);
        }
        first.payload.unsplit(next.payload);
    }
}

/// Binds `[::]` for both IP versions, whatever `net.ipv6.bindv6only` says.
fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    if address.ip() != Ipv6Addr::UNSPECIFIED {
        return UdpSocket::bind(address);
    }
    let Ok(socket) = Socket::new(Domain::IPV6, Type::DGRAM, None) else {
        return UdpSocket::bind((Ipv4Addr::UNSPECIFIED, address.port()));
    };
    socket.set_only_v6(false)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// The mesh's UDP port. It does its I/O only inside [`Self::next_event`], except that each TCP tunnel has a task.
pub struct Transport {
    endpoint: Endpoint,
    socket: Arc<UdpSocket>,
    /// `None` while a worker reads the socket.
    registration: Option<AsyncFd<Arc<UdpSocket>>>,
    socket_state: UdpSocketState,
    tunnels: Option<Tunnels>,
    local_address: SocketAddr,
    receive_buffers: [Vec<u8>; RECEIVE_BUFFER_COUNT],
    arena: PacketArena,
    /// Whether a command, or an acknowledgement that has waited once already, is queued.
    is_flush_due: bool,
    timer: Pin<Box<Sleep>>,
}

impl Transport {
    /// Opens the socket. Must be called inside a tokio runtime.
    pub fn bind(config: &NetworkConfig, credentials: &Credentials) -> Result<Self, TransportError> {
        let endpoint = Endpoint::new(Instant::now(), config, credentials, rand::random())?;
        let tunnels = Tunnels::bind(config)?;
        Self::open_socket(endpoint, tunnels, config.listen).map_err(|cause| TransportError::Bind {
            address: config.listen,
            cause,
        })
    }

    fn open_socket(
        endpoint: Endpoint,
        tunnels: Option<Tunnels>,
        address: SocketAddr,
    ) -> io::Result<Self> {
        let socket = bind_socket(address)?;
        let socket_state = UdpSocketState::new((&socket).into())?;
        socket_state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        socket_state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let mut transport = Self {
            endpoint,
            local_address: socket.local_addr()?,
            socket: Arc::new(socket),
            registration: None,
            socket_state,
            tunnels,
            receive_buffers: std::array::from_fn(|_| vec![0; RECEIVE_BUFFER_BYTES]),
            arena: PacketArena::new(RECEIVE_BLOCK_BYTES),
            is_flush_due: false,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        };
        transport.register_socket()?;
        Ok(transport)
    }

    /// Makes a received datagram wake the runtime. Interest in writing would wake it after every send.
    pub(crate) fn register_socket(&mut self) -> io::Result<()> {
        let socket = self.socket.clone();
        // SAFETY: `socket` owns its descriptor, and is never replaced inside the `AsyncFd`.
        let registration = unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?;
        self.registration = Some(registration);
        Ok(())
    }

    pub(crate) fn deregister_socket(&mut self) {
        self.registration = None;
    }

    /// Returns the number of datagrams sent and received.
    pub(crate) fn count_packets(&self) -> u64 {
        let TransportMetrics { site, wan, .. } = &self.endpoint.link.metrics;
        site.sent_packets + site.received_packets + wan.sent_packets + wan.received_packets
    }

    /// The bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the bound address of `network.tcp_listen`.
    pub fn get_tcp_address(&self) -> Option<SocketAddr> {
        self.tunnels.as_ref()?.get_local_address()
    }

    /// Queues `command`. Messages queued before the next [`Self::next_event`] share packets.
    pub fn execute(&mut self, command: NetworkCommand) {
        let now = Instant::now();
        if let Some(tunnels) = &mut self.tunnels {
            tunnels.observe_command(now, &command);
        }
        self.endpoint.execute(now, command);
        self.is_flush_due = true;
    }

    /// Sends, receives and runs timers until there is an event. Cancelling it loses nothing.
    pub async fn next_event(&mut self) -> TransportEvent {
        poll_fn(|context| self.poll_next_event(context)).await
    }

    /// Returns an event that has already been received, without I/O.
    pub fn try_next_event(&mut self) -> Option<TransportEvent> {
        let mut event = self.endpoint.poll_event()?;
        if let Some(tunnels) = &mut self.tunnels {
            tunnels.observe_event(&mut event);
        }
        Some(event)
    }

    /// Returns the bytes sent to other sites and received from them, including IP and UDP headers.
    pub fn count_wan_bytes(&self) -> u64 {
        self.endpoint.count_wan_bytes()
    }

    /// Returns the traffic counters.
    pub fn get_metrics(&self) -> TransportMetrics {
        let mut metrics = self.endpoint.get_metrics();
        if let Some(tunnels) = &self.tunnels {
            [metrics.dialled_tunnel_count, metrics.accepted_tunnel_count] = tunnels.count_tunnels();
        }
        metrics
    }

    /// Tells every peer that its connection is closed, without waiting for an answer.
    pub fn shut_down(&mut self) {
        self.endpoint.close_all(Instant::now());
        self.flush();
    }

    /// Sends what is queued now, instead of in the next [`Self::next_event`].
    pub fn flush(&mut self) {
        let now = Instant::now();
        self.is_flush_due = false;
        if let Some(tunnels) = &mut self.tunnels {
            tunnels.advance(now, &mut self.endpoint);
        }
        self.endpoint.advance(now);
        let mut next = self.poll_udp_datagram(now);
        while let Some(mut datagram) = next {
            let segment_bytes = datagram.payload.len();
            next = append_segments(&mut datagram, self.socket_state.max_gso_segments(), || {
                self.poll_udp_datagram(now)
            });
            let destination = match datagram.remote.ip() {
                IpAddr::V4(ip) if self.local_address.is_ipv6() => {
                    (ip.to_ipv6_mapped(), datagram.remote.port()).into()
                }
                _ => datagram.remote,
            };
            let transmit = Transmit {
                destination,
                ecn: None,
                contents: &datagram.payload,
                segment_size: (datagram.payload.len() > segment_bytes).then_some(segment_bytes),
                src_ip: datagram.local_ip,
            };
            // A full buffer or a missing route is a loss, which QUIC and the probes recover from.
            // An MTU probe may exceed the interface's limit.
            if let Err(error) = self
                .socket_state
                .try_send((&*self.socket).into(), &transmit)
                && Errno::from_io_error(&error) != Some(Errno::MSGSIZE)
            {
                let count = self.endpoint.link.metrics.count_drop("send_error");
                if count.is_power_of_two() {
                    let (address, listen) = (datagram.remote, self.local_address);
                    tracing::warn!(%address, %listen, count, %error, "cannot send");
                }
            }
        }
    }

    /// Returns the next datagram that no tunnel takes.
    fn poll_udp_datagram(&mut self, now: Instant) -> Option<Datagram> {
        let Some(tunnels) = &self.tunnels else {
            return self.endpoint.poll_datagram(now);
        };
        loop {
            let (datagram, link) = (self.endpoint.poll_datagram(now)?, &mut self.endpoint.link);
            if let Some(datagram) = tunnels.filter_outbound(now, &mut link.metrics, datagram) {
                return Some(datagram);
            }
        }
    }

    pub(crate) fn poll_next_event(&mut self, context: &mut Context<'_>) -> Poll<TransportEvent> {
        if let Some(event) = self.try_next_event() {
            return Poll::Ready(event);
        }
        // Reading comes before the timers: after a stall, the socket holds what they were waiting for.
        self.receive_datagrams(context);
        if let Some(tunnels) = &mut self.tunnels {
            tunnels.receive_datagrams(context, &mut self.endpoint);
        }
        if !self.is_flush_due
            && let Some(event) = self.try_next_event()
        {
            // QUIC's acknowledgement shares a packet with the caller's reply.
            self.is_flush_due = true;
            return Poll::Ready(event);
        }
        self.flush();
        if let Some(event) = self.try_next_event() {
            return Poll::Ready(event);
        }
        let tunnel_deadline = self.tunnels.as_ref().and_then(Tunnels::poll_timeout);
        if let Some(deadline) = (self
            .endpoint
            .poll_timeout()
            .into_iter()
            .chain(tunnel_deadline))
        .min()
        {
            if self.timer.deadline() != deadline.into() {
                // After `Sleep::reset` to a later time, the runtime would still wake at the earlier one.
                self.timer.set(tokio::time::sleep_until(deadline.into()));
            }
            if self.timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Poll::Pending
    }

    fn receive_datagrams(&mut self, context: &mut Context<'_>) {
        let Some(registration) = self.registration.take() else {
            return;
        };
        if let Poll::Ready(Ok(mut readiness)) = registration.poll_read_ready(context) {
            if self.read_socket() {
                context.waker().wake_by_ref();
            } else {
                readiness.clear_ready();
                // Registers the waker, unless a datagram has arrived meanwhile.
                if let Poll::Ready(Ok(_)) = registration.poll_read_ready(context) {
                    context.waker().wake_by_ref();
                }
            }
        }
        self.registration = Some(registration);
    }

    /// Passes what the socket and the tunnels have received to the endpoint. Returns whether the socket has more.
    pub(crate) fn receive_without_waiting(&mut self) -> bool {
        if let Some(tunnels) = &mut self.tunnels {
            tunnels.receive_datagrams(&mut Context::from_waker(Waker::noop()), &mut self.endpoint);
        }
        self.read_socket()
    }

    /// Reads about [`MAX_DATAGRAMS_PER_POLL`] at most. Returns whether more may remain.
    fn read_socket(&mut self) -> bool {
        let mut datagram_count = 0;
        while datagram_count < MAX_DATAGRAMS_PER_POLL {
            datagram_count += 1;
            let mut metadata = [RecvMeta::default(); RECEIVE_BUFFER_COUNT];
            let mut buffers = self
                .receive_buffers
                .each_mut()
                .map(|buffer| IoSliceMut::new(buffer));
            let socket = (&*self.socket).into();
            let filled_count = match self.socket_state.recv(socket, &mut buffers, &mut metadata) {
                Ok(filled_count) => filled_count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(_) => {
                    self.endpoint.link.metrics.count_drop("receive_error");
                    continue;
                }
            };
            let now = Instant::now();
            for (buffer, metadata) in buffers.iter().zip(&metadata).take(filled_count) {
                let mut remote = metadata.addr;
                remote.set_ip(remote.ip().to_canonical());
                for packet in buffer[..metadata.len].chunks(metadata.stride.max(1)) {
                    datagram_count += 1;
                    let datagram = Datagram {
                        remote,
                        local_ip: metadata.dst_ip,
                        payload: self.arena.copy_packet(packet),
                    };
                    let datagram = match &mut self.tunnels {
                        Some(tunnels) => tunnels.filter_inbound(now, &mut self.endpoint, datagram),
                        None => Some(datagram),
                    };
                    if let Some(datagram) = datagram {
                        self.endpoint.handle_datagram(now, datagram);
                    }
                }
            }
            if filled_count < RECEIVE_BUFFER_COUNT.min(quinn_udp::BATCH_SIZE) {
                return false;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn segmentation_restores_every_joined_datagram() {
        let mut random = StdRng::seed_from_u64(1);
        let mut expected = Vec::new();
        for _ in 0..200 {
            let remote = ([192, 0, 2, 1], random.random_range(1..3)).into();
            let length = [0, 40, 600, 1200][random.random_range(0..4)];
            expected.extend((0..random.random_range(1..80)).map(|byte| Datagram {
                remote,
                local_ip: None,
                payload: vec![byte; length][..].into(),
            }));
        }
        for max_segment_count in [1, 64] {
            let (mut queue, mut restored) = (expected.iter().cloned(), Vec::new());
            let (mut next, mut largest_count) = (queue.next(), 0);
            while let Some(mut joined) = next {
                let segment_bytes = joined.payload.len();
                next = append_segments(&mut joined, max_segment_count, || queue.next());
                assert!(joined.payload.len() <= MAX_OFFLOAD_BYTES);
                if segment_bytes == 0 {
                    restored.push(joined);
                    continue;
                }
                let segments = joined.payload.chunks(segment_bytes);
                largest_count = largest_count.max(segments.len());
                restored.extend(segments.map(|payload| Datagram {
                    payload: payload.into(),
                    ..joined
                }));
            }
            assert!(restored == expected);
            assert_eq!(largest_count, max_segment_count);
        }
    }
}
