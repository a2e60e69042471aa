//! All connections and probes of one UDP port, without I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use hmesh_api::{ConnectionId, NetworkCommand, Scope};
use hmesh_identity::{Credentials, Identity, Uplink};
use quinn_proto::{
    ClientConfig, ConnectionHandle, DatagramEvent, EndpointEvent, Incoming, ServerConfig, Transmit,
};

use crate::congestion::suggest_bandwidth;
use crate::connection::{Connection, Failure, LossProtection, SendPolicy};
use crate::handshakes::Handshakes;
use crate::link::{Datagram, Link};
use crate::pacer::Pacer;
use crate::packet_arena::PacketArena;
use crate::quic_settings::{
    PathHint, PathKind, QuicClock, build_endpoint_config, build_transport_config,
};
use crate::tls::{WIRE_VERSIONS, build_tls_configs};
use crate::{CongestionControl, NetworkConfig, TransportError, TransportMetrics};

/// The first byte of a probe is the index of its scope here. That of a QUIC packet is at least 0x40.
const PROBE_SCOPES: [Scope; 2] = [Scope::Site, Scope::Wan];
/// Above a site of 1,000 nodes and every delegate and gateway of the fleet dialling one seed at once.
const MAX_CONNECTIONS: usize = 2048;
/// The limit on [`Handshakes`], which do not count toward [`MAX_CONNECTIONS`].
const MAX_HANDSHAKES: usize = 2048;
/// From this many handshakes on, a caller must prove its address first, at the cost of a round trip.
const ADDRESS_VALIDATION_HANDSHAKES: usize = MAX_HANDSHAKES / 2;
/// One send with segmentation offload, whose packets are then joined without a copy.
const SEND_BLOCK_BYTES: usize = 1 << 16;

/// Something that the mesh must learn.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransportEvent {
    /// A dialled or accepted connection has completed its handshake.
    Connected {
        /// The identifier of the dial, or a new odd one.
        connection: ConnectionId,
        /// The authenticated peer.
        identity: Identity,
        /// The peer's address.
        address: SocketAddr,
    },
    /// A connection or a dial has ended, other than by a `Close` command.
    Closed {
        /// The connection.
        connection: ConnectionId,
    },
    /// A message has arrived on any channel.
    Message {
        /// The connection.
        connection: ConnectionId,
        /// The message.
        payload: Vec<u8>,
    },
    /// A probe has arrived. The transport has not authenticated it.
    Probe {
        /// The source address.
        address: SocketAddr,
        /// The probe.
        payload: Vec<u8>,
    },
}

/// The transport's state machine.
///
/// After a batch of [`Self::execute`] and [`Self::handle_datagram`] calls, and at [`Self::poll_timeout`],
/// call [`Self::advance`] and then drain [`Self::poll_datagram`] and [`Self::poll_event`]. The messages
/// of one batch share packets.
pub struct Endpoint {
    config: NetworkConfig,
    credentials: Credentials,
    clock: QuicClock,
    quic: quinn_proto::Endpoint,
    client_config: ClientConfig,
    /// Indexed by `PathKind`.
    server_configs: [Arc<ServerConfig>; PathKind::ALL.len()],
    connections: BTreeMap<ConnectionHandle, Box<Connection>>,
    /// The connections that have not been closed. The others only wait for late packets.
    handles: BTreeMap<ConnectionId, ConnectionHandle>,
    handshakes: Handshakes<ConnectionHandle>,
    next_accepted_id: u64,
    /// Connections that may have something to send.
    pending: BTreeSet<ConnectionHandle>,
    timers: BTreeSet<(Instant, ConnectionHandle)>,
    wan_pacer: Option<Pacer>,
    /// Where QUIC builds each packet, before it is copied to `arena`.
    packet_buffer: Vec<u8>,
    arena: PacketArena,
    events: VecDeque<TransportEvent>,
    pub(crate) link: Link,
}

fn build_quic_configs(
    config: &NetworkConfig,
    credentials: &Credentials,
) -> (ClientConfig, [Arc<ServerConfig>; PathKind::ALL.len()]) {
    let (client_tls, server_tls) = build_tls_configs(credentials, WIRE_VERSIONS)
        .expect("verified credentials are valid for TLS");
    let server_config = ServerConfig::with_crypto(Arc::new(server_tls));
    let server_configs = PathKind::ALL.map(|kind| {
        let mut server_config = server_config.clone();
        server_config.transport = Arc::new(build_transport_config(
            kind,
            config.satellite_congestion_control,
        ));
        Arc::new(server_config)
    });
    (ClientConfig::new(Arc::new(client_tls)), server_configs)
}

impl Endpoint {
    /// Creates the endpoint of the address `config.listen`. `seed` must be random outside tests.
    pub fn new(
        now: Instant,
        config: &NetworkConfig,
        credentials: &Credentials,
        seed: [u8; 32],
    ) -> Result<Self, TransportError> {
        let (client_config, server_configs) = build_quic_configs(config, credentials);
        Ok(Self {
            config: config.clone(),
            credentials: credentials.clone(),
            clock: QuicClock { origin: now },
            quic: quinn_proto::Endpoint::new(
                Arc::new(build_endpoint_config(credentials)),
                Some(server_configs[0].clone()),
                true,
                Some(seed),
            ),
            client_config,
            server_configs,
            connections: BTreeMap::new(),
            handles: BTreeMap::new(),
            handshakes: Handshakes::default(),
            next_accepted_id: 1,
            pending: BTreeSet::new(),
            timers: BTreeSet::new(),
            wan_pacer: config
                .max_wan_kbit_s
                .map(|kbit_s| Pacer::from_kbit_s(now, kbit_s)),
            packet_buffer: Vec::new(),
            arena: PacketArena::new(SEND_BLOCK_BYTES),
            events: VecDeque::new(),
            link: Link::new(config)?,
        })
    }

    /// Queues `command`. One that names a closed connection is ignored.
    pub fn execute(&mut self, now: Instant, command: NetworkCommand) {
        match command {
            NetworkCommand::Dial {
                connection,
                address,
                scope,
                is_slow,
            } => {
                let kind = match (scope, self.credentials.identity().uplink) {
                    (Scope::Site, _) => PathKind::Site,
                    (Scope::Wan, Uplink::Terrestrial) => PathKind::Terrestrial,
                    (Scope::Wan, Uplink::Satellite) if is_slow => PathKind::SlowSatellite,
                    (Scope::Wan, Uplink::Satellite) => PathKind::Satellite,
                };
                self.dial_peer(now, connection, address, kind)
            }
            NetworkCommand::Send {
                connection,
                channel,
                payload,
            } => {
                if let Some(&handle) = self.handles.get(&connection)
                    && let Some(connection) = self.connections.get_mut(&handle)
                {
                    self.pending.insert(handle);
                    if let Err(failure) = connection.queue_message(channel, payload) {
                        self.fail_connection(now, handle, &failure);
                    }
                }
            }
            NetworkCommand::SuggestRate {
                connection,
                bytes_per_second,
            } => {
                if let Some(handle) = self.handles.get(&connection)
                    && let Some(connection) = self.connections.get(handle)
                {
                    suggest_bandwidth(connection.quic.congestion_state(), bytes_per_second);
                }
            }
            NetworkCommand::Close { connection } => {
                if let Some(handle) = self.handles.remove(&connection) {
                    // Messages queued before the close get one transmission.
                    self.transmit_packets(now, handle);
                    self.close_connection(now, handle);
                }
                self.events
                    .retain(|event| event.get_connection() != Some(connection));
            }
            NetworkCommand::SetCertificate(certificate) => {
                if let Ok(credentials) = self.credentials.renew(&certificate) {
                    (self.client_config, self.server_configs) =
                        build_quic_configs(&self.config, &credentials);
                    (self.quic).set_server_config(Some(self.server_configs[0].clone()));
                    self.credentials = credentials;
                }
            }
            NetworkCommand::Probe {
                address,
                scope,
                mut payload,
            } => {
                payload.insert(0, u8::from(scope == PROBE_SCOPES[1]));
                self.link.set_scope(address, scope);
                self.link.send_datagram(
                    now,
                    Datagram {
                        remote: address,
                        local_ip: None,
                        payload: self.arena.copy_packet(&payload),
                    },
                );
            }
        }
    }

    /// Closes every connection.
    pub fn close_all(&mut self, now: Instant) {
        while let Some(&connection) = self.handles.keys().next() {
            self.execute(now, NetworkCommand::Close { connection });
        }
    }

    /// Processes a datagram from the socket.
    pub fn handle_datagram(&mut self, now: Instant, datagram: Datagram) {
        if let Some(datagram) = self.link.admit_datagram(now, datagram) {
            self.route_datagram(now, datagram);
        }
    }

    /// Fires the timers that are due, and builds the packets that may be sent.
    pub fn advance(&mut self, now: Instant) {
        while let Some(datagram) = self.link.poll_inbound(now) {
            self.route_datagram(now, datagram);
        }
        while let Some(&(_, handle)) = self.timers.first().filter(|timer| timer.0 <= now) {
            self.timers.pop_first();
            if let Some(connection) = self.connections.get_mut(&handle) {
                connection.quic.handle_timeout(self.clock.to_quic(now));
                self.collect_events(now, handle);
            }
        }
        while let Some(handle) = self.pending.pop_first() {
            self.transmit_packets(now, handle);
        }
        self.link.metrics.connection_count = self.handles.len();
    }

    /// Returns the next datagram for the socket.
    pub fn poll_datagram(&mut self, now: Instant) -> Option<Datagram> {
        self.link.poll_outbound(now)
    }

    /// Returns the next event for the mesh.
    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        self.events.pop_front()
    }

    /// Returns when [`Self::advance`] is due without further input.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timers
            .first()
            .map(|timer| timer.0)
            .into_iter()
            .chain(self.link.poll_timeout())
            .min()
    }

    /// Returns the bytes sent to other sites and received from them.
    pub fn count_wan_bytes(&self) -> u64 {
        self.link.metrics.wan.sent_bytes + self.link.metrics.wan.received_bytes
    }

    /// Returns the traffic counters.
    pub fn get_metrics(&self) -> TransportMetrics {
        self.link.metrics.clone()
    }

    fn route_datagram(&mut self, now: Instant, datagram: Datagram) {
        let wire_bytes = datagram.get_wire_bytes();
        let Datagram {
            remote,
            local_ip,
            payload,
        } = datagram;
        if let Some(&scope) = payload
            .first()
            .and_then(|&marker| PROBE_SCOPES.get(usize::from(marker)))
        {
            self.link.set_scope(remote, scope);
            self.events.push_back(TransportEvent::Probe {
                address: remote,
                payload: payload[1..].to_vec(),
            });
        } else {
            let mut response = Vec::new();
            let transmit = match self.quic.handle(
                self.clock.to_quic(now),
                remote,
                local_ip,
                None,
                payload,
                &mut response,
            ) {
                Some(DatagramEvent::ConnectionEvent(handle, packet)) => {
                    if let Some(connection) = self.connections.get_mut(&handle) {
                        connection.quic.handle_event(packet);
                        self.link.set_scope(remote, connection.scope);
                        self.collect_events(now, handle);
                    }
                    None
                }
                Some(DatagramEvent::NewConnection(incoming)) => {
                    self.accept_peer(now, incoming, &mut response)
                }
                Some(DatagramEvent::Response(transmit)) => Some(transmit),
                None => {
                    self.link.metrics.count_drop("unknown_packet");
                    None
                }
            };
            if let Some(transmit) = transmit {
                self.link
                    .send_datagram(now, Datagram::from_transmit(&transmit, response[..].into()));
            }
        }
        self.link.count_received(remote, wire_bytes);
    }

    fn dial_peer(&mut self, now: Instant, id: ConnectionId, address: SocketAddr, kind: PathKind) {
        let hint = PathHint {
            kind,
            max_kbit_s: self.config.max_wan_kbit_s.filter(|_| kind.is_satellite()),
        };
        let mut config = self.client_config.clone();
        config
            .transport_config(self.server_configs[kind as usize].transport.clone())
            .initial_dst_cid_provider(Arc::new(move || hint.encode()));
        match self
            .quic
            .connect(self.clock.to_quic(now), config, address, "hmesh")
        {
            Ok((handle, quic)) => self.add_connection(now, id, handle, quic, hint),
            Err(error) => {
                self.report_failure("invalid_dial", address, &error);
                self.events
                    .push_back(TransportEvent::Closed { connection: id });
            }
        }
    }

    /// Returns the answer in `response` if no connection is created.
    fn accept_peer(
        &mut self,
        now: Instant,
        incoming: Incoming,
        response: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let Some(hint) = PathHint::decode(incoming.orig_dst_cid()) else {
            self.link.metrics.count_drop("unknown_packet");
            return Some(self.quic.refuse(incoming, response));
        };
        if self.connections.len() - self.handshakes.len() >= MAX_CONNECTIONS {
            self.link.metrics.count_drop("connection_limit");
            return Some(self.quic.refuse(incoming, response));
        }
        if self.handshakes.len() >= ADDRESS_VALIDATION_HANDSHAKES && incoming.may_retry() {
            return self.quic.retry(incoming, response).ok();
        }
        let config = self.server_configs[hint.kind as usize].clone();
        match self
            .quic
            .accept(incoming, self.clock.to_quic(now), response, Some(config))
        {
            Ok((handle, quic)) => {
                let id = ConnectionId(self.next_accepted_id);
                self.next_accepted_id += 2;
                self.handshakes.insert(handle, quic.remote_address());
                self.add_connection(now, id, handle, quic, hint);
                if self.handshakes.len() > MAX_HANDSHAKES {
                    self.evict_handshake();
                }
                None
            }
            Err(error) => {
                self.link.metrics.count_drop("unknown_packet");
                error.response
            }
        }
    }

    /// Frees a handshake's state at once. A close would keep it for three more probe timeouts.
    fn evict_handshake(&mut self) {
        let Some(handle) = self.handshakes.select_evicted() else {
            return;
        };
        self.link.metrics.count_drop("handshake_limit");
        self.handshakes.remove(handle);
        self.pending.remove(&handle);
        if let Some(connection) = self.connections.remove(&handle) {
            self.handles.remove(&connection.id);
            if let Some(deadline) = connection.deadline {
                self.timers.remove(&(deadline, handle));
            }
            self.quic.handle_event(handle, EndpointEvent::drained());
        }
    }

    fn add_connection(
        &mut self,
        now: Instant,
        id: ConnectionId,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        hint: PathHint,
    ) {
        let is_satellite = hint.kind.is_satellite();
        let is_dialled = quic.side().is_client();
        let is_paced =
            is_satellite && self.config.satellite_congestion_control == CongestionControl::Paced;
        let policy = SendPolicy {
            // The connection sets the rate before it sends.
            link_pacer: is_paced.then(|| Pacer::new(now, 1.0)),
            peer_pacer: hint
                .max_kbit_s
                .filter(|_| !is_dialled)
                .map(|kbit_s| Pacer::from_kbit_s(now, kbit_s)),
            loss_protection: match is_dialled {
                _ if !is_satellite => LossProtection::None,
                false => LossProtection::ControlPing,
                true if self.config.duplicate_live_packets => LossProtection::Duplicate,
                true => LossProtection::TrailingPing,
            },
        };
        let scope = hint.kind.get_scope();
        self.link.set_scope(quic.remote_address(), scope);
        self.connections.insert(
            handle,
            Box::new(Connection::new(quic, id, scope, self.clock, policy)),
        );
        self.handles.insert(id, handle);
        self.pending.insert(handle);
    }

    fn collect_events(&mut self, now: Instant, handle: ConnectionHandle) {
        self.pending.insert(handle);
        if let Some(connection) = self.connections.get_mut(&handle)
            && self.handles.contains_key(&connection.id)
        {
            let result = connection.collect_events(self.credentials.trust_root(), &mut self.events);
            if connection.is_known_to_mesh() {
                self.handshakes.remove(handle);
            }
            if let Err(failure) = result {
                self.fail_connection(now, handle, &failure);
            }
        }
    }

    fn fail_connection(&mut self, now: Instant, handle: ConnectionHandle, failure: &Failure) {
        let connection = &self.connections[&handle];
        self.handles.remove(&connection.id);
        if connection.is_known_to_mesh() {
            self.events.push_back(TransportEvent::Closed {
                connection: connection.id,
            });
        }
        if let Some(reason) = failure.get_drop_reason() {
            self.report_failure(reason, connection.quic.remote_address(), failure);
        }
        self.close_connection(now, handle);
    }

    fn close_connection(&mut self, now: Instant, handle: ConnectionHandle) {
        if let Some(connection) = self.connections.get_mut(&handle) {
            connection.close(now);
            self.pending.insert(handle);
        }
    }

    /// Logs ever more rarely, because a misconfigured peer is dialled for ever.
    fn report_failure(
        &mut self,
        reason: &'static str,
        address: SocketAddr,
        error: &dyn std::fmt::Display,
    ) {
        let count = self.link.metrics.count_drop(reason);
        if count.is_power_of_two() {
            tracing::warn!(%address, reason, count, %error, "connection failed");
        }
    }

    fn transmit_packets(&mut self, now: Instant, handle: ConnectionHandle) {
        let Some(connection) = self.connections.get_mut(&handle) else {
            return;
        };
        if let Some(deadline) = connection.deadline.take() {
            self.timers.remove(&(deadline, handle));
        }
        while let Some(event) = connection.quic.poll_endpoint_events() {
            let is_drained = event.is_drained();
            if let Some(answer) = self.quic.handle_event(handle, event) {
                connection.quic.handle_event(answer);
            }
            if is_drained {
                self.connections.remove(&handle);
                self.handshakes.remove(handle);
                return;
            }
        }
        connection.deadline = connection.transmit(
            now,
            &mut self.wan_pacer,
            &mut self.packet_buffer,
            &mut self.arena,
            |datagram| self.link.send_datagram(now, datagram),
        );
        self.timers
            .extend(connection.deadline.map(|deadline| (deadline, handle)));
    }
}

impl TransportEvent {
    /// Returns the memory that the event takes in a queue.
    pub(crate) fn measure_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Message { payload, .. } | Self::Probe { payload, .. } => payload.capacity(),
                Self::Connected { .. } | Self::Closed { .. } => 0,
            }
    }

    pub(crate) fn get_connection(&self) -> Option<ConnectionId> {
        match self {
            Self::Connected { connection, .. }
            | Self::Closed { connection }
            | Self::Message { connection, .. } => Some(*connection),
            Self::Probe { .. } => None,
        }
    }
}
