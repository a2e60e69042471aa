//! One QUIC connection: its channels, and the pacing of what they send.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hmesh_api::{Channel, ConnectionId, MAX_MESSAGE_BYTES, Scope};
use hmesh_identity::TrustRoot;
use quinn_proto::{ConnectionError, Dir, Event, StreamEvent, StreamId};

use crate::framing::{MessageDecoder, SendQueue};
use crate::pacer::Pacer;
use crate::packet_arena::PacketArena;
use crate::quic_settings::{PACKET_BYTES, QuicClock, STREAM_COUNT};
use crate::tls::get_peer_identity;
use crate::{Datagram, TransportEvent};

/// The channel of each stream index, in order of falling priority.
const STREAM_CHANNELS: [Channel; STREAM_COUNT] =
    [Channel::Control, Channel::Live, Channel::Backlog];
/// How far each stream may run ahead of a pacer. `Backlog` then waits until that is made up for.
const BURST_BYTES: [u64; STREAM_COUNT] = [4 * PACKET_BYTES, 4 * PACKET_BYTES, 0];
/// The stream data that fits in one packet, beside its header, two frame headers and an acknowledgement.
const PACKET_CONTENT_BYTES: usize = PACKET_BYTES as usize - 48;
/// Far above what the mesh's flow control queues for a peer that reads.
const MAX_QUEUED_BYTES: usize = 8 * MAX_MESSAGE_BYTES;

/// Bursts of one packet that follow each other within this time are steady traffic.
const STEADY_INTERVAL: Duration = Duration::from_millis(500);

/// Set in the first byte of a handshake packet (RFC 9000, 17.2).
const LONG_HEADER_BIT: u8 = 0x80;

/// Why a connection ended without a `Close` command.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Quic(ConnectionError),
    #[error("peer presented no valid certificate, or allows fewer than {STREAM_COUNT} streams")]
    InvalidHandshake,
    #[error("message exceeds {MAX_MESSAGE_BYTES} bytes, or a datagram exceeds one packet")]
    OversizedMessage,
    #[error("send queue exceeds {MAX_QUEUED_BYTES} bytes")]
    SendQueueFull,
}

impl Failure {
    /// Returns the label under which this is counted, unless it is an ordinary end of a connection.
    pub(crate) fn get_drop_reason(&self) -> Option<&'static str> {
        match self {
            Self::Quic(ConnectionError::TransportError(_)) | Self::InvalidHandshake => {
                Some("peer_refused")
            }
            Self::Quic(ConnectionError::ConnectionClosed(close))
                if close.error_code != quinn_proto::TransportErrorCode::APPLICATION_ERROR =>
            {
                Some("refused_by_peer")
            }
            Self::Quic(_) => None,
            Self::OversizedMessage => Some("oversized_message"),
            Self::SendQueueFull => Some("send_queue_full"),
        }
    }
}

/// What shortens the repair of a lost `Control` or `Live` packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LossProtection {
    None,
    /// A PING follows the data, except steady `Live` data, so that the receiver reports a gap at once.
    TrailingPing,
    /// The same for `Control` data alone, such as the answer that a new uplink waits for.
    ControlPing,
    /// The packet is sent twice, and the receiver discards the second copy.
    Duplicate,
}

/// How a connection sends.
pub(crate) struct SendPolicy {
    /// Follows the rate of the paced congestion controller.
    pub(crate) link_pacer: Option<Pacer>,
    /// Enforces the cap that the peer asked for.
    pub(crate) peer_pacer: Option<Pacer>,
    pub(crate) loss_protection: LossProtection,
}

pub(crate) struct Connection {
    pub(crate) quic: quinn_proto::Connection,
    pub(crate) id: ConnectionId,
    pub(crate) scope: Scope,
    /// The entry of this connection in the endpoint's timer table.
    pub(crate) deadline: Option<Instant>,
    clock: QuicClock,
    policy: SendPolicy,
    is_established: bool,
    send_queues: [SendQueue; STREAM_COUNT],
    decoders: [MessageDecoder; STREAM_COUNT],
    /// Stream data that QUIC has taken but not yet put in a packet.
    unsent_bytes: usize,
    /// When `Live` data was last sent.
    last_live_send: Option<Instant>,
}

impl Connection {
    pub(crate) fn new(
        quic: quinn_proto::Connection,
        id: ConnectionId,
        scope: Scope,
        clock: QuicClock,
        policy: SendPolicy,
    ) -> Self {
        Self {
            quic,
            id,
            scope,
            deadline: None,
            clock,
            policy,
            is_established: false,
            send_queues: Default::default(),
            decoders: Default::default(),
            unsent_bytes: 0,
            last_live_send: None,
        }
    }

    /// An accepted connection is reported only once its peer is authenticated.
    pub(crate) fn is_known_to_mesh(&self) -> bool {
        self.is_established || self.quic.side().is_client()
    }

    pub(crate) fn queue_message(
        &mut self,
        channel: Channel,
        payload: Vec<u8>,
    ) -> Result<(), Failure> {
        let Some(index) = STREAM_CHANNELS
            .iter()
            .position(|&candidate| candidate == channel)
        else {
            return match self.quic.datagrams().send(payload.into(), true) {
                Err(quinn_proto::SendDatagramError::TooLarge) => Err(Failure::OversizedMessage),
                // Before the handshake ends, a heartbeat is lost like any other datagram may be.
                _ => Ok(()),
            };
        };
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(Failure::OversizedMessage);
        }
        if self.send_queues[index].queued_bytes() > MAX_QUEUED_BYTES {
            return Err(Failure::SendQueueFull);
        }
        self.send_queues[index].push_message(&payload);
        Ok(())
    }

    pub(crate) fn close(&mut self, now: Instant) {
        self.quic
            .close(self.clock.to_quic(now), 0u32.into(), Bytes::new());
        self.is_established = false;
        self.send_queues = Default::default();
        self.decoders = Default::default();
    }

    /// Appends what has happened since the last call to `events`.
    pub(crate) fn collect_events(
        &mut self,
        trust_root: &TrustRoot,
        events: &mut VecDeque<TransportEvent>,
    ) -> Result<(), Failure> {
        while let Some(event) = self.quic.poll() {
            match event {
                Event::Connected => {
                    let identity = get_peer_identity(&self.quic, trust_root)
                        .ok_or(Failure::InvalidHandshake)?;
                    self.open_streams().ok_or(Failure::InvalidHandshake)?;
                    events.push_back(TransportEvent::Connected {
                        connection: self.id,
                        identity,
                        address: self.quic.remote_address(),
                    });
                }
                Event::Stream(StreamEvent::Opened { .. }) => {
                    while let Some(stream) = self.quic.streams().accept(Dir::Uni) {
                        self.read_stream(stream, events)?;
                    }
                }
                Event::Stream(StreamEvent::Readable { id }) => self.read_stream(id, events)?,
                Event::DatagramReceived => {
                    while let Some(payload) = self.quic.datagrams().recv() {
                        events.push_back(TransportEvent::Message {
                            connection: self.id,
                            payload: payload.into(),
                        });
                    }
                }
                Event::ConnectionLost { reason } => return Err(Failure::Quic(reason)),
                _ => {}
            }
        }
        Ok(())
    }

    fn open_streams(&mut self) -> Option<()> {
        for index in 0..STREAM_COUNT as i32 {
            let stream = self.quic.streams().open(Dir::Uni)?;
            self.quic.send_stream(stream).set_priority(-index).ok()?;
        }
        self.is_established = true;
        Some(())
    }

    fn read_stream(
        &mut self,
        stream: StreamId,
        events: &mut VecDeque<TransportEvent>,
    ) -> Result<(), Failure> {
        let mut receiver = self.quic.recv_stream(stream);
        let (Some(decoder), Ok(mut chunks)) = (
            self.decoders.get_mut(stream.index() as usize),
            receiver.read(true),
        ) else {
            return Ok(());
        };
        // Dropping `chunks` returns the flow control credit.
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            let mut input = &chunk.bytes[..];
            while let Some(payload) = decoder
                .decode_next(&mut input)
                .map_err(|_| Failure::OversizedMessage)?
            {
                events.push_back(TransportEvent::Message {
                    connection: self.id,
                    payload,
                });
            }
        }
        Ok(())
    }

    /// Passes every packet that may be sent now to `send_datagram`, and returns when to call again.
    /// `wan_pacer` enforces the cap that all connections to other sites share.
    pub(crate) fn transmit(
        &mut self,
        now: Instant,
        wan_pacer: &mut Option<Pacer>,
        buffer: &mut Vec<u8>,
        arena: &mut PacketArena,
        mut send_datagram: impl FnMut(Datagram),
    ) -> Option<Instant> {
        // Otherwise a caller without a certificate could use up the cap.
        let wan_pacer = if self.scope == Scope::Wan && self.is_known_to_mesh() {
            wan_pacer
        } else {
            &mut None
        };
        let mut needs_ping = false;
        loop {
            let (has_protected_data, release_time) = self.fill_packet(now, wan_pacer);
            buffer.clear();
            let Some(transmit) = self.quic.poll_transmit(self.clock.to_quic(now), 1, buffer) else {
                if std::mem::take(&mut needs_ping) {
                    self.quic.ping();
                    continue;
                }
                let timeout = self
                    .quic
                    .poll_timeout()
                    .map(|timeout| self.clock.to_real(timeout));
                return timeout.into_iter().chain(release_time).min();
            };
            self.unsent_bytes = self.unsent_bytes.saturating_sub(transmit.size);
            let datagram = Datagram::from_transmit(&transmit, arena.copy_packet(buffer));
            let is_last_handshake_flight =
                self.is_established && datagram.payload[0] & LONG_HEADER_BIT != 0;
            let protection = if is_last_handshake_flight
                && self.quic.side().is_client()
                && self.policy.loss_protection != LossProtection::None
            {
                // Its loss would void all data sent during the next three round trips.
                LossProtection::Duplicate
            } else if has_protected_data {
                self.policy.loss_protection
            } else {
                LossProtection::None
            };
            needs_ping = matches!(
                protection,
                LossProtection::TrailingPing | LossProtection::ControlPing
            ) && release_time.is_none();
            let copy_count = if protection == LossProtection::Duplicate {
                2
            } else {
                1
            };
            for copy in std::iter::repeat_n(datagram, copy_count) {
                for pacer in [
                    &mut self.policy.link_pacer,
                    &mut self.policy.peer_pacer,
                    wan_pacer,
                ]
                .into_iter()
                .flatten()
                {
                    pacer.charge_bytes(now, copy.get_wire_bytes());
                }
                send_datagram(copy);
            }
        }
    }

    /// Hands QUIC one packet of the stream data that the pacers allow, or all of it inside a site.
    /// Returns whether that includes data that the loss protection covers, and when the pacers will release more.
    fn fill_packet(&mut self, now: Instant, wan_pacer: &Option<Pacer>) -> (bool, Option<Instant>) {
        if let Some(pacer) = &mut self.policy.link_pacer
            && let Some(bits_per_second) = self.quic.congestion_state().metrics().pacing_rate
        {
            pacer.set_rate(now, bits_per_second as f64 / 8.0);
        }
        let mut has_protected_data = false;
        for (index, queue) in self.send_queues.iter_mut().enumerate() {
            if queue.queued_bytes() == 0 || !self.is_established {
                continue;
            }
            let pacers = [&self.policy.link_pacer, &self.policy.peer_pacer, wan_pacer];
            let release_time = pacers
                .into_iter()
                .flatten()
                .map(|pacer| pacer.get_release_time(BURST_BYTES[index]))
                .max();
            if release_time > Some(now) {
                return (has_protected_data, release_time);
            }
            let mut stream =
                self.quic
                    .send_stream(StreamId::new(self.quic.side(), Dir::Uni, index as u64));
            let limit_bytes = match self.scope {
                Scope::Site => usize::MAX,
                Scope::Wan => PACKET_CONTENT_BYTES.saturating_sub(self.unsent_bytes),
            };
            let written_bytes = queue.drain_into(limit_bytes, |chunk| {
                stream
                    .write_chunks(&mut [chunk])
                    .map_or(0, |written| written.bytes)
            });
            self.unsent_bytes += written_bytes;
            has_protected_data |= written_bytes > 0
                && match STREAM_CHANNELS[index] {
                    Channel::Control => true,
                    Channel::Live => match self.policy.loss_protection {
                        LossProtection::ControlPing => false,
                        // In steady traffic, the next packet reveals a gap soon enough.
                        LossProtection::TrailingPing => (self.last_live_send.replace(now))
                            .is_none_or(|earlier| {
                                now == earlier || now - earlier > STEADY_INTERVAL
                            }),
                        _ => true,
                    },
                    _ => false,
                };
        }
        (has_protected_data, None)
    }
}
