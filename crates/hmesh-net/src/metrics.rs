//! Traffic counters.

use std::collections::BTreeMap;

/// The traffic of one scope. Bytes include IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScopeMetrics {
    /// Datagrams sent, including those that the network or its emulation then dropped.
    pub sent_packets: u64,
    /// The size of `sent_packets`.
    pub sent_bytes: u64,
    /// Datagrams that reached the socket, including those that the emulation then dropped.
    pub received_packets: u64,
    /// The size of `received_packets`.
    pub received_bytes: u64,
}

/// The counters of a transport since its start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransportMetrics {
    /// Traffic inside the site.
    pub site: ScopeMetrics,
    /// All other traffic.
    pub wan: ScopeMetrics,
    /// Open connections, including handshakes.
    pub connection_count: usize,
    /// Addresses of other sites that this process reaches over TCP.
    pub dialled_tunnel_count: usize,
    /// Open connections to `network.tcp_listen`.
    pub accepted_tunnel_count: usize,
    /// Dropped datagrams, messages and connections, by reason.
    pub drops: BTreeMap<&'static str, u64>,
}

impl TransportMetrics {
    /// Returns the new count of `reason`.
    pub(crate) fn count_drop(&mut self, reason: &'static str) -> u64 {
        *self
            .drops
            .entry(reason)
            .and_modify(|count| *count += 1)
            .or_insert(1)
    }
}
