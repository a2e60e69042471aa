//! Carries the datagrams between two sites over TCP where UDP is blocked (journal/design/tcp-fallback.md).
//!
//! It lies below the [`Endpoint`], so the handshake, the certificates and the channels are those of UDP. The
//! dialling end keeps the peer's UDP address for a tunnel. The accepting end sees a peer that has moved.

mod acceptor;
mod fallback;
mod tunnel;

use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::BytesMut;
use hmesh_api::{NetworkCommand, Scope};
use tokio::sync::mpsc;

use self::acceptor::{Acceptor, is_marked_address};
use self::fallback::{Fallback, Path, Request};
use self::tunnel::{TunnelEvent, TunnelReport};
use crate::quic_settings::PACKET_BYTES;
use crate::{Datagram, Endpoint, NetworkConfig, TransportError, TransportEvent, TransportMetrics};

/// The first bytes of a UDP test and of its answer. A probe starts with 0 or 1, and QUIC with at least 0x40.
const TEST_MARKER: u8 = 2;
const ANSWER_MARKER: u8 = 3;
/// What a tunnel adds to a UDP datagram: 26 bytes of longer headers, and at most one acknowledgement of 52.
const TUNNEL_OVERHEAD_BYTES: u64 = 78;
/// When this many wait for the endpoint, the tunnels stop reading.
const MAX_QUEUED_REPORTS: usize = 256;

/// A test is as large as a handshake's packets, and so is its answer.
fn encode_test(marker: u8, nonce: u64) -> BytesMut {
    let mut payload = BytesMut::zeroed(PACKET_BYTES as usize);
    payload[0] = marker;
    payload[1..9].copy_from_slice(&nonce.to_be_bytes());
    payload
}

fn decode_test(payload: &[u8]) -> Option<(u8, u64)> {
    let (&marker, rest) = payload.split_first()?;
    let nonce = u64::from_be_bytes(*rest.first_chunk()?);
    (matches!(marker, TEST_MARKER | ANSWER_MARKER) && payload.len() == PACKET_BYTES as usize)
        .then_some((marker, nonce))
}

/// The tunnels of one [`crate::Transport`].
pub(crate) struct Tunnels {
    acceptor: Option<Acceptor>,
    fallback: Option<Fallback>,
    report_sender: mpsc::Sender<TunnelReport>,
    reports: mpsc::Receiver<TunnelReport>,
}

impl Tunnels {
    /// Returns `None` if `config` uses no TCP.
    pub(crate) fn bind(config: &NetworkConfig) -> Result<Option<Self>, TransportError> {
        if config.tcp_listen.is_none() && config.tcp_fallback_port.is_none() {
            return Ok(None);
        }
        let bind_acceptor = |address| {
            Acceptor::bind(address).map_err(|cause| TransportError::BindTcp { address, cause })
        };
        let (report_sender, reports) = mpsc::channel(MAX_QUEUED_REPORTS);
        Ok(Some(Self {
            acceptor: config.tcp_listen.map(bind_acceptor).transpose()?,
            fallback: (config.tcp_fallback_port)
                .map(|port| Fallback::new(port, report_sender.clone())),
            report_sender,
            reports,
        }))
    }

    pub(crate) fn get_local_address(&self) -> Option<SocketAddr> {
        Some(self.acceptor.as_ref()?.local_address)
    }

    pub(crate) fn observe_command(&mut self, now: Instant, command: &NetworkCommand) {
        let (address, scope, request) = match *command {
            NetworkCommand::Dial { address, scope, .. } => (address, scope, Request::Dial),
            NetworkCommand::Probe { address, scope, .. } => (address, scope, Request::Probe),
            _ => return,
        };
        if let Some(fallback) = &mut self.fallback
            && scope == Scope::Wan
            && !is_marked_address(address)
        {
            fallback.record_request(now, address, request);
        }
    }

    /// Also gives an accepted connection its plain address, which the mesh may store or pass on.
    pub(crate) fn observe_event(&mut self, event: &mut TransportEvent) {
        let (address, answered) = match event {
            TransportEvent::Connected { address, .. } if is_marked_address(*address) => {
                return *address = SocketAddr::new(address.ip().to_canonical(), address.port());
            }
            TransportEvent::Connected { address, .. } => (*address, Request::Dial),
            TransportEvent::Probe { address, .. } => (*address, Request::Probe),
            _ => return,
        };
        if let Some(fallback) = &mut self.fallback {
            fallback.record_answer(address, answered);
        }
    }

    /// Returns `datagram`, which the UDP socket has received, unless it is a test or an answer to one.
    pub(crate) fn filter_inbound(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        datagram: Datagram,
    ) -> Option<Datagram> {
        let Some((marker, nonce)) = decode_test(&datagram.payload) else {
            return Some(datagram);
        };
        (endpoint.link).count_received(datagram.remote, datagram.get_wire_bytes());
        if marker == TEST_MARKER && self.acceptor.is_some() {
            let payload = encode_test(ANSWER_MARKER, nonce);
            (endpoint.link).send_datagram(
                now,
                Datagram {
                    payload,
                    ..datagram
                },
            );
        } else if marker == ANSWER_MARKER {
            (self.fallback.as_mut()?).handle_test_answer(now, datagram.remote, nonce);
        }
        None
    }

    /// Passes what the tunnels have received to `endpoint`.
    pub(crate) fn receive_datagrams(&mut self, context: &mut Context<'_>, endpoint: &mut Endpoint) {
        if let Some(acceptor) = &mut self.acceptor {
            for _ in 0..acceptor.accept_tunnels(context, &self.report_sender) {
                endpoint.link.metrics.count_drop("tunnel_limit");
            }
        }
        let now = Instant::now();
        for _ in 0..MAX_QUEUED_REPORTS {
            let Poll::Ready(Some((remote, event))) = self.reports.poll_recv(context) else {
                return;
            };
            match (event, &mut self.fallback) {
                (TunnelEvent::Opened, Some(fallback)) => fallback.handle_opened(now, remote),
                (TunnelEvent::Opened, None) => {}
                (TunnelEvent::Received(payload), fallback) => {
                    if let Some(fallback) = fallback {
                        fallback.record_tunnel_datagram(now, remote);
                    }
                    endpoint.link.metrics.wan.received_bytes += TUNNEL_OVERHEAD_BYTES;
                    let datagram = Datagram {
                        remote,
                        local_ip: None,
                        payload,
                    };
                    endpoint.handle_datagram(now, datagram);
                }
            }
        }
        context.waker().wake_by_ref();
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.fallback.as_ref()?.poll_timeout()
    }

    /// Fires the timers that are due.
    pub(crate) fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) {
        for (remote, nonce) in self
            .fallback
            .iter_mut()
            .flat_map(|fallback| fallback.review_routes(now))
        {
            let datagram = Datagram {
                remote,
                local_ip: None,
                payload: encode_test(TEST_MARKER, nonce),
            };
            endpoint.link.send_datagram(now, datagram);
        }
    }

    /// Returns `datagram` if the UDP socket must send it.
    pub(crate) fn filter_outbound(
        &self,
        now: Instant,
        metrics: &mut TransportMetrics,
        datagram: Datagram,
    ) -> Option<Datagram> {
        if is_marked_address(datagram.remote) {
            metrics.wan.sent_bytes += TUNNEL_OVERHEAD_BYTES;
            if !self.acceptor.as_ref()?.send_datagram(now, datagram) {
                metrics.count_drop("tunnel_unavailable");
            }
            return None;
        }
        let path = (self.fallback.as_ref())
            .filter(|_| decode_test(&datagram.payload).is_none())
            .map_or(Path::Udp, |fallback| {
                fallback.route_datagram(now, &datagram)
            });
        if path == Path::Tunnel {
            metrics.wan.sent_bytes += TUNNEL_OVERHEAD_BYTES;
            return None;
        }
        Some(datagram)
    }

    /// Returns the numbers of the dialled tunnels in use, and of the accepted ones.
    pub(crate) fn count_tunnels(&self) -> [usize; 2] {
        [
            self.fallback.as_ref().map_or(0, Fallback::count_tunnels),
            self.acceptor.as_ref().map_or(0, Acceptor::count_tunnels),
        ]
    }
}
