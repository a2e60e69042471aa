//! The mesh's network layer: QUIC with mutual TLS on one UDP port, a fallback to TCP, and link emulation.
//!
//! [`Endpoint`] holds all the logic and does no I/O, so tests and benchmarks run it in virtual time.
//! [`Transport`] connects it to a socket and a timer, and [`AdaptiveTransport`] runs that on a thread while it is busy.

mod config;
mod congestion;
mod connection;
mod emulation;
mod endpoint;
mod framing;
mod handshakes;
mod link;
mod metrics;
mod pacer;
mod packet_arena;
mod quic_settings;
mod tcp;
mod tls;
mod transport;
mod worker;

pub use config::{CongestionControl, NetworkConfig};
pub use emulation::{EmulatedSite, LinkEmulation, LinkProfile};
pub use endpoint::{Endpoint, TransportEvent};
pub use link::Datagram;
pub use metrics::{ScopeMetrics, TransportMetrics};
pub use transport::Transport;
pub use worker::AdaptiveTransport;

/// Why the transport could not start.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The UDP socket could not be opened.
    #[error("cannot listen on UDP {address}: {cause}")]
    Bind {
        /// The value of `network.listen`.
        address: std::net::SocketAddr,
        /// The operating system's error.
        cause: std::io::Error,
    },
    /// The TCP socket could not be opened.
    #[error("cannot listen on TCP {address}: {cause}")]
    BindTcp {
        /// The value of `network.tcp_listen`.
        address: std::net::SocketAddr,
        /// The operating system's error.
        cause: std::io::Error,
    },
    /// The control file of the link emulation is unusable.
    #[error("link emulation file {}: {cause}", path.display())]
    Emulation {
        /// The control file.
        path: std::path::PathBuf,
        /// What is wrong with it.
        cause: std::io::Error,
    },
}
