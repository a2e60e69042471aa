//! The layer below QUIC, which counts every datagram and applies the link emulation, if any.

use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use bytes::BytesMut;
use hmesh_api::Scope;

use crate::emulation::Shaper;
use crate::{NetworkConfig, TransportError, TransportMetrics};

/// A site has at most 1,000 nodes, but the source address of a probe is not authenticated.
const MAX_SITE_ADDRESSES: usize = 4096;

/// One UDP datagram, sent or received.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    /// The peer's address.
    pub remote: SocketAddr,
    /// The local address that the peer knows, which matters on a host with several.
    pub local_ip: Option<IpAddr>,
    /// The UDP payload.
    pub payload: BytesMut,
}

impl Datagram {
    pub(crate) fn from_transmit(transmit: &quinn_proto::Transmit, payload: BytesMut) -> Self {
        Self {
            remote: transmit.destination,
            local_ip: transmit.src_ip,
            payload,
        }
    }

    /// Returns the size with the IP and UDP headers.
    pub(crate) fn get_wire_bytes(&self) -> u64 {
        self.payload.len() as u64 + if self.remote.is_ipv4() { 28 } else { 48 }
    }
}

/// Datagrams in the order of their release times, and of their insertion among equal times.
#[derive(Default)]
struct DelayQueue(VecDeque<(Instant, Datagram)>);

impl DelayQueue {
    fn insert(&mut self, release_time: Instant, datagram: Datagram) {
        let index = self.0.partition_point(|entry| entry.0 <= release_time);
        self.0.insert(index, (release_time, datagram));
    }

    fn pop_due(&mut self, now: Instant) -> Option<Datagram> {
        self.0
            .pop_front_if(|entry| entry.0 <= now)
            .map(|entry| entry.1)
    }
}

pub(crate) struct Link {
    pub(crate) metrics: TransportMetrics,
    site_addresses: BTreeSet<SocketAddr>,
    shaper: Option<Shaper>,
    outbound: DelayQueue,
    inbound: DelayQueue,
}

impl Link {
    pub(crate) fn new(config: &NetworkConfig) -> Result<Self, TransportError> {
        Ok(Self {
            metrics: TransportMetrics::default(),
            site_addresses: BTreeSet::new(),
            shaper: config
                .emulation_file
                .as_ref()
                .map(|path| Shaper::open(path, config.listen))
                .transpose()?,
            outbound: DelayQueue::default(),
            inbound: DelayQueue::default(),
        })
    }

    /// Sets the scope under which the traffic of `address` is counted; the default is `Wan`.
    pub(crate) fn set_scope(&mut self, address: SocketAddr, scope: Scope) {
        if self.site_addresses.len() >= MAX_SITE_ADDRESSES {
            self.site_addresses.clear();
        }
        match scope {
            Scope::Site => self.site_addresses.insert(address),
            Scope::Wan => self.site_addresses.remove(&address),
        };
    }

    fn get_counters(&mut self, address: SocketAddr) -> &mut crate::ScopeMetrics {
        if self.site_addresses.contains(&address) {
            &mut self.metrics.site
        } else {
            &mut self.metrics.wan
        }
    }

    pub(crate) fn count_received(&mut self, address: SocketAddr, wire_bytes: u64) {
        let counters = self.get_counters(address);
        counters.received_packets += 1;
        counters.received_bytes += wire_bytes;
    }

    pub(crate) fn send_datagram(&mut self, now: Instant, datagram: Datagram) {
        let counters = self.get_counters(datagram.remote);
        counters.sent_packets += 1;
        counters.sent_bytes += datagram.get_wire_bytes();
        let departure = self
            .shaper
            .as_mut()
            .map_or(Ok(now), |shaper| shaper.schedule_departure(now, &datagram));
        match departure {
            Ok(release_time) => self.outbound.insert(release_time, datagram),
            Err(reason) => _ = self.metrics.count_drop(reason),
        }
    }

    /// Returns `datagram` unless the emulation delays or drops it.
    pub(crate) fn admit_datagram(&mut self, now: Instant, datagram: Datagram) -> Option<Datagram> {
        match self
            .shaper
            .as_mut()
            .map_or(Ok(now), |shaper| shaper.schedule_arrival(now, &datagram))
        {
            Ok(release_time) if release_time <= now => return Some(datagram),
            Ok(release_time) => self.inbound.insert(release_time, datagram),
            Err(reason) => self.drop_inbound(&datagram, reason),
        }
        None
    }

    fn drop_inbound(&mut self, datagram: &Datagram, reason: &'static str) {
        self.count_received(datagram.remote, datagram.get_wire_bytes());
        self.metrics.count_drop(reason);
    }

    pub(crate) fn poll_outbound(&mut self, now: Instant) -> Option<Datagram> {
        self.outbound.pop_due(now)
    }

    /// Returns a delayed datagram. A network partition also drops those that were under way.
    pub(crate) fn poll_inbound(&mut self, now: Instant) -> Option<Datagram> {
        loop {
            let datagram = self.inbound.pop_due(now)?;
            match self.shaper.as_mut()?.find_remote_site(datagram.remote) {
                Ok(_) => return Some(datagram),
                Err(reason) => self.drop_inbound(&datagram, reason),
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        [&self.outbound, &self.inbound]
            .iter()
            .filter_map(|queue| Some(queue.0.front()?.0))
            .min()
    }
}
