//! A model of the transport: QUIC connections and raw probes.

mod path;
mod stream;

use std::collections::{BTreeMap, VecDeque};

use hmesh_proto::{Channel, ConnectionId, MAX_MESSAGE_BYTES, NetworkCommand};
use path::Paths;
pub use path::{Cut, CutDirection, Impairment, SATELLITE_KBIT_S, Saturation};
use rand_chacha::ChaCha8Rng;
use stream::{SatelliteLink, Stream};

use crate::scheduler::Scheduler;
use crate::{HostIndex, Topology};

const IDLE_TIMEOUT_MS: i64 = 60_000;
/// A firewall admits replies to a probe for this long.
const FLOW_TIMEOUT_MS: i64 = 30_000;
const HANDSHAKE_PACKET_BYTES: usize = 1200;
const MAX_PROBE_BYTES: usize = 1350;
const MAX_DATAGRAM_BYTES: usize = 1150;
const CLIENT: usize = 0;
const SERVER: usize = 1;

/// What the transport reports to a process.
#[derive(Debug)]
pub enum TransportEvent {
    Connected {
        connection: ConnectionId,
        peer: HostIndex,
    },
    Closed(ConnectionId),
    Message(ConnectionId, Vec<u8>),
    Probe {
        peer: HostIndex,
        payload: Vec<u8>,
    },
}

/// One end of a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct EndpointId {
    connection_index: u64,
    role: usize,
}

impl EndpointId {
    fn get_remote(self) -> Self {
        EndpointId {
            role: 1 - self.role,
            ..self
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Handshaking,
    Open,
    Closed,
}

struct Endpoint {
    host: HostIndex,
    peer: HostIndex,
    connection: ConnectionId,
    state: State,
    last_received_ms: i64,
    /// Outgoing streams, in order of falling priority.
    streams: [Stream; 3],
    /// Bytes that arrived while the reverse path was cut.
    unacknowledged_bytes: usize,
}

/// A packet that is not retransmitted.
enum Packet {
    Datagram(Vec<u8>),
    /// A connection close or a stateless reset.
    Close,
}

/// Each `EndpointId` is the sender's.
enum NetworkEvent {
    Handshake {
        sender: EndpointId,
        retry_count: u32,
    },
    HandshakeFinished(EndpointId),
    Packet(EndpointId, Packet),
    StreamData(EndpointId, usize),
    Probe {
        from: HostIndex,
        to: HostIndex,
        payload: Vec<u8>,
    },
    LinkIdle(usize),
    IdleTimeout(EndpointId),
}

/// Whether a host's process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    Stopped,
    Running,
    Paused,
}

pub struct Network {
    pub now_ms: i64,
    pub paths: Paths,
    /// See [`crate::Scenario::coalesces_messages`].
    pub coalesces_messages: bool,
    pub delivered: VecDeque<(HostIndex, TransportEvent)>,
    scheduler: Scheduler<NetworkEvent>,
    processes: Vec<ProcessState>,
    endpoints: BTreeMap<EndpointId, Endpoint>,
    endpoint_ids: BTreeMap<(HostIndex, ConnectionId), EndpointId>,
    links: BTreeMap<usize, SatelliteLink>,
    connection_count: u64,
    /// When a host last sent a probe to a host of another site.
    probe_flows_ms: BTreeMap<(HostIndex, HostIndex), i64>,
}

impl Network {
    pub fn new(topology: Topology, rng: ChaCha8Rng) -> Self {
        Network {
            now_ms: 0,
            processes: vec![ProcessState::Stopped; topology.get_hosts().len()],
            paths: Paths {
                topology,
                cuts: BTreeMap::new(),
                impairments: BTreeMap::new(),
                saturations: BTreeMap::new(),
                thin_links: BTreeMap::new(),
                rng,
            },
            delivered: VecDeque::new(),
            scheduler: Scheduler::default(),
            endpoints: BTreeMap::new(),
            endpoint_ids: BTreeMap::new(),
            links: BTreeMap::new(),
            coalesces_messages: false,
            connection_count: 0,
            probe_flows_ms: BTreeMap::new(),
        }
    }

    pub fn set_process_state(&mut self, host: HostIndex, state: ProcessState) {
        self.processes[host] = state;
        if state == ProcessState::Stopped {
            let ids = self.endpoint_ids.iter().filter(|(key, _)| key.0 == host);
            for id in ids.map(|(_, &id)| id).collect::<Vec<_>>() {
                self.close_endpoint(id, self.now_ms);
            }
        }
    }

    pub fn execute_command(&mut self, host: HostIndex, command: NetworkCommand) {
        match command {
            NetworkCommand::Dial {
                connection,
                address,
                ..
            } => match self.paths.topology.resolve_address(address) {
                Some(peer) => self.dial_peer(host, connection, peer),
                None => self
                    .delivered
                    .push_back((host, TransportEvent::Closed(connection))),
            },
            NetworkCommand::Send {
                connection,
                channel,
                payload,
            } => {
                let Some(&id) = self.endpoint_ids.get(&(host, connection)) else {
                    return;
                };
                assert!(
                    self.endpoints[&id].state == State::Open,
                    "send on {connection:?} before it is established"
                );
                let limit = if channel == Channel::Datagram {
                    MAX_DATAGRAM_BYTES
                } else {
                    MAX_MESSAGE_BYTES
                };
                assert!(
                    payload.len() <= limit,
                    "{} bytes on {channel:?} exceed {limit}",
                    payload.len()
                );
                match channel {
                    Channel::Datagram => {
                        self.send_packet(id, payload.len(), Packet::Datagram(payload))
                    }
                    _ => {
                        self.send_message(id, channel as usize - Channel::Control as usize, payload)
                    }
                }
            }
            NetworkCommand::SuggestRate { .. } | NetworkCommand::SetCertificate(_) => {}
            NetworkCommand::Close { connection } => {
                let Some(&id) = self.endpoint_ids.get(&(host, connection)) else {
                    return;
                };
                // As in the real transport, what is queued before the close gets one transmission.
                let sent_ms = self.send_stream_packet(id).unwrap_or(self.now_ms);
                self.send_packet(id, 0, Packet::Close);
                self.close_endpoint(id, sent_ms + 1);
            }
            NetworkCommand::Probe {
                address, payload, ..
            } => {
                assert!(
                    payload.len() <= MAX_PROBE_BYTES,
                    "a probe of {} bytes exceeds {MAX_PROBE_BYTES}",
                    payload.len()
                );
                let Some(to) = self
                    .paths
                    .topology
                    .resolve_address(address)
                    .filter(|&to| self.admit_probe(host, to))
                else {
                    return;
                };
                for payload in
                    std::iter::repeat_n(payload, 1 + usize::from(self.paths.draw_duplication()))
                {
                    self.send_datagram(
                        host,
                        to,
                        payload.len(),
                        NetworkEvent::Probe {
                            from: host,
                            to,
                            payload,
                        },
                    );
                }
            }
        }
    }

    /// Opens the firewall of `from` for replies, and returns whether that of `to` admits the probe.
    fn admit_probe(&mut self, from: HostIndex, to: HostIndex) -> bool {
        if !self.paths.is_dialable(to, from) {
            self.probe_flows_ms.insert((from, to), self.now_ms);
        }
        self.paths.is_dialable(from, to)
            || self.probe_flows_ms.get(&(to, from)) > Some(&(self.now_ms - FLOW_TIMEOUT_MS))
    }

    fn dial_peer(&mut self, host: HostIndex, connection: ConnectionId, peer: HostIndex) {
        self.connection_count += 1;
        let client = EndpointId {
            connection_index: self.connection_count,
            role: CLIENT,
        };
        let accepted = ConnectionId(2 * self.connection_count + 1);
        for (id, host, peer, connection) in [
            (client, host, peer, connection),
            (client.get_remote(), peer, host, accepted),
        ] {
            let endpoint = Endpoint {
                host,
                peer,
                connection,
                state: State::Handshaking,
                last_received_ms: self.now_ms,
                streams: Default::default(),
                unacknowledged_bytes: 0,
            };
            self.endpoints.insert(id, endpoint);
            self.scheduler
                .schedule_event(self.now_ms + IDLE_TIMEOUT_MS, NetworkEvent::IdleTimeout(id));
        }
        self.endpoint_ids.insert((host, connection), client);
        if self.paths.is_dialable(host, peer) {
            self.send_handshake(
                client,
                NetworkEvent::Handshake {
                    sender: client,
                    retry_count: 0,
                },
            );
        }
    }

    fn send_handshake(&mut self, sender: EndpointId, event: NetworkEvent) {
        let Endpoint { host, peer, .. } = self.endpoints[&sender];
        let sent_ms = self.occupy_link(host, peer, HANDSHAKE_PACKET_BYTES);
        self.scheduler.schedule_event(
            sent_ms + self.paths.draw_reliable_delay_ms(host, peer),
            event,
        );
    }

    fn send_packet(&mut self, sender: EndpointId, length: usize, packet: Packet) {
        let Endpoint { host, peer, .. } = self.endpoints[&sender];
        self.send_datagram(host, peer, length, NetworkEvent::Packet(sender, packet));
    }

    fn send_datagram(
        &mut self,
        from: HostIndex,
        to: HostIndex,
        length: usize,
        event: NetworkEvent,
    ) {
        let sent_ms = self.occupy_link(from, to, length);
        if !self.paths.is_cut(from, to) && !self.paths.draw_loss(from, to) {
            self.scheduler
                .schedule_event(sent_ms + self.paths.draw_delay_ms(from, to), event);
        }
    }

    /// Closes an endpoint without telling its process. What it has not sent by `end_ms` is lost.
    fn close_endpoint(&mut self, id: EndpointId, end_ms: i64) {
        let Some(endpoint) = self.endpoints.get_mut(&id) else {
            return;
        };
        // After a restart, the identifier of an endpoint that is closed already may be in use again.
        if std::mem::replace(&mut endpoint.state, State::Closed) != State::Closed {
            self.endpoint_ids
                .remove(&(endpoint.host, endpoint.connection));
        }
        let deadline_ms = end_ms + self.paths.get_round_trip_ms(endpoint.host, endpoint.peer) / 2;
        endpoint
            .streams
            .iter_mut()
            .for_each(|stream| stream.discard_after(deadline_ms));
        if self.endpoints[&id.get_remote()].state == State::Closed {
            self.endpoints.remove(&id);
            self.endpoints.remove(&id.get_remote());
        }
    }

    /// Closes an endpoint, and tells its process if that knows the connection.
    fn fail_endpoint(&mut self, id: EndpointId) {
        let Some(&Endpoint {
            host,
            connection,
            state,
            ..
        }) = self.endpoints.get(&id)
        else {
            return;
        };
        if matches!(
            (state, id.role),
            (State::Open, _) | (State::Handshaking, CLIENT)
        ) {
            self.delivered
                .push_back((host, TransportEvent::Closed(connection)));
        }
        self.close_endpoint(id, self.now_ms);
    }

    /// Handles a packet that arrives at `id`. Returns false if no process has that connection.
    fn accept_packet(&mut self, id: EndpointId) -> bool {
        let Some(endpoint) = self.endpoints.get_mut(&id) else {
            return false;
        };
        let Endpoint {
            host,
            peer,
            connection,
            ..
        } = *endpoint;
        match endpoint.state {
            State::Closed => {
                if self.processes[host] == ProcessState::Running {
                    self.send_packet(id, 0, Packet::Close);
                }
                return false;
            }
            State::Handshaking => self
                .delivered
                .push_back((host, TransportEvent::Connected { connection, peer })),
            State::Open => {}
        }
        (endpoint.state, endpoint.last_received_ms) = (State::Open, self.now_ms);
        true
    }

    fn deliver_message(&mut self, receiver: EndpointId, payload: Vec<u8>) {
        let Endpoint {
            host, connection, ..
        } = self.endpoints[&receiver];
        self.delivered
            .push_back((host, TransportEvent::Message(connection, payload)));
    }

    fn receive_handshake(&mut self, sender: EndpointId, retry_count: u32) {
        let receiver = sender.get_remote();
        let Some(&Endpoint {
            host,
            peer,
            state: State::Handshaking,
            ..
        }) = self.endpoints.get(&sender)
        else {
            return;
        };
        if self.paths.is_cut(host, peer) || self.processes[peer] != ProcessState::Running {
            let retry_ms = self.now_ms
                + self
                    .paths
                    .get_retransmission_timeout_ms(host, peer, retry_count);
            self.scheduler.schedule_event(
                retry_ms,
                NetworkEvent::Handshake {
                    sender,
                    retry_count: retry_count + 1,
                },
            );
        } else if receiver.role == SERVER {
            self.endpoint_ids
                .insert((peer, self.endpoints[&receiver].connection), receiver);
            self.send_handshake(
                receiver,
                NetworkEvent::Handshake {
                    sender: receiver,
                    retry_count: 0,
                },
            );
        } else if self.accept_packet(receiver) {
            self.send_handshake(receiver, NetworkEvent::HandshakeFinished(receiver));
        }
    }

    pub fn peek_time(&self) -> i64 {
        self.scheduler.peek_time()
    }

    /// Runs the next event, whose time `now_ms` must be.
    pub fn run_event(&mut self) {
        match self.scheduler.pop_event() {
            Some(NetworkEvent::Handshake {
                sender,
                retry_count,
            }) => self.receive_handshake(sender, retry_count),
            Some(NetworkEvent::HandshakeFinished(sender)) => {
                if self
                    .endpoints
                    .get(&sender)
                    .is_some_and(|endpoint| !self.paths.is_cut(endpoint.host, endpoint.peer))
                {
                    self.accept_packet(sender.get_remote());
                }
            }
            Some(NetworkEvent::Packet(sender, Packet::Datagram(payload)))
                if self.accept_packet(sender.get_remote()) =>
            {
                self.deliver_message(sender.get_remote(), payload);
                self.resume_streams(sender);
            }
            Some(NetworkEvent::Packet(sender, Packet::Close)) => {
                self.fail_endpoint(sender.get_remote())
            }
            Some(NetworkEvent::StreamData(sender, stream_index)) => {
                self.receive_stream_data(sender, stream_index)
            }
            Some(NetworkEvent::Probe { from, to, payload }) => self.delivered.push_back((
                to,
                TransportEvent::Probe {
                    peer: from,
                    payload,
                },
            )),
            Some(NetworkEvent::LinkIdle(link_index)) => self.transmit_packet(link_index),
            Some(NetworkEvent::IdleTimeout(id)) => match self
                .endpoints
                .get(&id)
                .map(|endpoint| endpoint.last_received_ms + IDLE_TIMEOUT_MS)
            {
                Some(deadline_ms) if deadline_ms > self.now_ms => self
                    .scheduler
                    .schedule_event(deadline_ms, NetworkEvent::IdleTimeout(id)),
                _ => self.fail_endpoint(id),
            },
            Some(NetworkEvent::Packet(_, Packet::Datagram(_))) | None => {}
        }
    }
}
