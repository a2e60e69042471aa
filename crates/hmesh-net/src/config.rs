//! The `[network]` table of a configuration file.

use std::net::{Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

const DEFAULT_PORT: u16 = 7400;

/// Settings of the transport.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    /// The UDP address for all mesh traffic. `[::]` serves IPv4 too, and IPv4 alone on a host without IPv6.
    pub listen: SocketAddr,
    /// On a seed, the TCP address for processes whose UDP is blocked. Off by default because it opens another
    /// port; turn it on with `tcp_fallback_port`. See journal/design/tcp-fallback.md.
    pub tcp_listen: Option<SocketAddr>,
    /// The TCP port at which to reach a node of another site while UDP to it is unanswered. 0 stands for the
    /// number of that node's UDP port. Off by default because only the operator knows the port.
    pub tcp_fallback_port: Option<u16>,
    /// Caps what this node sends to other sites, headers included. On a vessel it also caps what each
    /// shore peer sends back. Without it, a backlog uses the whole link.
    pub max_wan_kbit_s: Option<NonZeroU32>,
    /// The congestion controller for connections over a satellite.
    pub satellite_congestion_control: CongestionControl,
    /// On a vessel, sends each packet of live data twice, so that a loss costs no round trip. Off by
    /// default because it doubles the live bytes; turn it on for an unmetered link. See
    /// journal/design/congestion-control.md.
    pub duplicate_live_packets: bool,
    /// The control file of [`crate::LinkEmulation`], for test clusters. Without it nothing is emulated.
    pub emulation_file: Option<PathBuf>,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv6Addr::UNSPECIFIED, DEFAULT_PORT).into(),
            tcp_listen: None,
            tcp_fallback_port: None,
            max_wan_kbit_s: None,
            satellite_congestion_control: CongestionControl::Paced,
            duplicate_live_packets: false,
            emulation_file: None,
        }
    }
}

/// A congestion controller. journal/design/congestion-control.md compares them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CongestionControl {
    /// Sends at the measured rate of the link, which fills it despite random loss and keeps its queue short.
    Paced,
    /// quinn's CUBIC. Random loss keeps it far below the link's rate; choose it to yield to TCP.
    Cubic,
    /// quinn's NewReno, which yields even more.
    NewReno,
    /// quinn's BBR. It fills the link, but also its queue, which delays live data.
    Bbr,
}
