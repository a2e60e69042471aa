//! How quinn is configured for each kind of path, and the clock it runs on.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hmesh_api::Scope;
use hmesh_identity::Credentials;
use quinn_proto::congestion::{BbrConfig, ControllerFactory, CubicConfig, NewRenoConfig};
use quinn_proto::{
    AckFrequencyConfig, EndpointConfig, MtuDiscoveryConfig, RandomConnectionIdGenerator,
    TransportConfig,
};

use crate::CongestionControl;
use crate::congestion::{PacedFactory, TerrestrialFactory};

/// The UDP payload of a full packet: QUIC's minimum, which also fits the tunnels of satellite providers.
pub(crate) const PACKET_BYTES: u64 = 1200;
/// The same inside a site, once a probe of this size has passed: Ethernet's limit over IPv6.
const SITE_PACKET_BYTES: u16 = 1452;
/// An acknowledgement waits this long for a packet in the other direction before it travels alone.
pub(crate) const ACK_DELAY: Duration = Duration::from_millis(600);
/// This many packets are acknowledged without delay, and so is a gap.
pub(crate) const PACKETS_PER_ACK: u32 = 10;
/// The same over a satellite, where each packet that the sender must allow for is 150 ms of queue.
pub(crate) const SATELLITE_PACKETS_PER_ACK: u32 = 4;
/// [`ACK_DELAY`] on the [`QuicClock`]: quinn's default, and its limit on a path with a shorter round trip.
const QUIC_ACK_DELAY: Duration = Duration::from_millis(25);
/// One stream each for `Control`, `Live` and `Backlog`.
pub(crate) const STREAM_COUNT: usize = 3;

const CLOCK_DIVISOR: u32 = (ACK_DELAY.as_millis() / QUIC_ACK_DELAY.as_millis()) as u32;
/// A backstop: the mesh sends heartbeats at least every 10 s and closes silent connections itself.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Allows 12 Mbit/s at a round trip of 700 ms, and 200 Mbit/s at 40 ms.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const DATAGRAM_BUFFER_BYTES: usize = 16 << 10;
const CONNECTION_ID_BYTES: usize = 4;

/// The time that quinn sees, which runs `CLOCK_DIVISOR` times slower than real time.
///
/// quinn delays an acknowledgement by at most 25 ms on a LAN, so each of the mesh's sparse messages would
/// cost a timer wake-up and a second packet. The slower clock turns that constant into [`ACK_DELAY`], at
/// the receiver and in the sender's probe timeout alike. quinn's other constants stretch too: its timer
/// granularity, the minimum delay before a gap of one packet counts as a loss, becomes 24 ms, and CUBIC's
/// curve flattens, so its window mostly grows at the Reno-friendly rate. Timeouts are set here.
#[derive(Clone, Copy)]
pub(crate) struct QuicClock {
    pub(crate) origin: Instant,
}

impl QuicClock {
    pub(crate) fn to_quic(self, real_time: Instant) -> Instant {
        self.origin + (real_time - self.origin) / CLOCK_DIVISOR
    }

    pub(crate) fn to_real(self, quic_time: Instant) -> Instant {
        self.origin + (quic_time - self.origin) * CLOCK_DIVISOR
    }
}

/// What lies between the two ends of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PathKind {
    Site,
    Terrestrial,
    Satellite,
    /// Such as an L-band fallback.
    SlowSatellite,
}

impl PathKind {
    pub(crate) const ALL: [Self; 4] = [
        Self::Site,
        Self::Terrestrial,
        Self::Satellite,
        Self::SlowSatellite,
    ];

    pub(crate) fn is_satellite(self) -> bool {
        matches!(self, Self::Satellite | Self::SlowSatellite)
    }

    pub(crate) fn get_scope(self) -> Scope {
        if self == Self::Site {
            Scope::Site
        } else {
            Scope::Wan
        }
    }
}

/// What the dialling side knows about the path. The accepting side needs it before the handshake, so it
/// travels in the first destination connection ID, which the handshake authenticates (RFC 9000, 7.3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PathHint {
    pub(crate) kind: PathKind,
    /// The cap on what the accepting side sends.
    pub(crate) max_kbit_s: Option<NonZeroU32>,
}

impl PathHint {
    pub(crate) fn encode(self) -> quinn_proto::ConnectionId {
        let mut bytes: [u8; 16] = rand::random();
        bytes[0] = self.kind as u8;
        bytes[1..5].copy_from_slice(&self.max_kbit_s.map_or(0, NonZeroU32::get).to_be_bytes());
        quinn_proto::ConnectionId::new(&bytes)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (&kind, remaining) = bytes.split_first()?;
        Some(Self {
            kind: *PathKind::ALL.get(usize::from(kind))?,
            max_kbit_s: NonZeroU32::new(u32::from_be_bytes(*remaining.first_chunk()?)),
        })
    }
}

pub(crate) fn build_endpoint_config(credentials: &Credentials) -> EndpointConfig {
    // The key survives a restart, so the first packet of an old connection gets a valid stateless reset.
    let reset_key = ring::hmac::Key::new(
        ring::hmac::HMAC_SHA256,
        &credentials.derive_secret("hmesh 1 stateless reset"),
    );
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config
        .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)))
        // All peers of a restarted delegate need a reset at once. A reset is smaller than its trigger.
        .min_reset_interval(Duration::ZERO)
        // The fixed bit distinguishes QUIC from probes.
        .grease_quic_bit(false);
    config
}

pub(crate) fn build_transport_config(
    kind: PathKind,
    satellite_control: CongestionControl,
) -> TransportConfig {
    let controller: Arc<dyn ControllerFactory + Send + Sync> = match (kind, satellite_control) {
        (PathKind::Site | PathKind::Terrestrial, _) => Arc::new(TerrestrialFactory),
        (_, CongestionControl::Paced) => Arc::new(PacedFactory {
            is_slow: kind == PathKind::SlowSatellite,
        }),
        (_, CongestionControl::Cubic) => Arc::new(CubicConfig::default()),
        (_, CongestionControl::NewReno) => Arc::new(NewRenoConfig::default()),
        (_, CongestionControl::Bbr) => Arc::new(BbrConfig::default()),
    };
    // The first packet is repeated after three initial round trips. Its answer needs 1,010 ms at 64 kbit/s.
    let (initial_rtt_ms, packets_per_ack) = match kind {
        PathKind::Satellite => (360, SATELLITE_PACKETS_PER_ACK),
        PathKind::SlowSatellite => (1300, SATELLITE_PACKETS_PER_ACK),
        _ => (100, PACKETS_PER_ACK),
    };
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold((packets_per_ack - 1).into())
        .max_ack_delay(Some(QUIC_ACK_DELAY))
        .reordering_threshold(1u32.into());
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(controller)
        .initial_rtt(Duration::from_millis(initial_rtt_ms) / CLOCK_DIVISOR)
        .ack_frequency_config(Some(ack_frequency))
        .max_idle_timeout((IDLE_TIMEOUT / CLOCK_DIVISOR).try_into().ok())
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams((STREAM_COUNT as u32).into())
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        // A full `Backlog` window must leave room for the other streams.
        .send_window(u64::from(STREAM_WINDOW_BYTES) * STREAM_COUNT as u64)
        .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
        .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES)
        .mtu_discovery_config(None);
    if kind == PathKind::Site {
        let mut discovery = MtuDiscoveryConfig::default();
        // A single probe instead of a binary search, because most connections last only 20 s.
        discovery
            .upper_bound(SITE_PACKET_BYTES)
            .minimum_change(SITE_PACKET_BYTES - PACKET_BYTES as u16);
        config.mtu_discovery_config(Some(discovery));
    }
    if kind.is_satellite() {
        // Tolerates 20 ms of reordering at 700 ms; the default of 9/8 delays every repair by 90 ms.
        config.time_threshold(1.03);
    }
    config
}
