//! What happens to one packet between two hosts: delay, loss and cuts.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::{HostIndex, Topology};

/// The rate of a vessel's link in each direction.
pub const SATELLITE_KBIT_S: i64 = 512;
const SATELLITE_LOSS_PROBABILITY: f64 = 0.01;

/// Which packets a cut drops, seen from the hosts that it lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutDirection {
    /// All packets that cross the cut.
    Both,
    /// Packets that they send.
    Outbound,
    /// Packets that are sent to them.
    Inbound,
}

/// A network partition between `hosts` and `peers`.
#[derive(Clone)]
pub struct Cut {
    pub hosts: BTreeSet<HostIndex>,
    /// `None` stands for all other hosts.
    pub peers: Option<BTreeSet<HostIndex>>,
    pub direction: CutDirection,
}

impl Cut {
    pub fn drops_packets(&self, from: HostIndex, to: HostIndex) -> bool {
        if (self.peers.as_ref()).is_some_and(|peers| !peers.contains(&from) && !peers.contains(&to))
        {
            return false;
        }
        match (self.hosts.contains(&from), self.hosts.contains(&to)) {
            (true, false) => self.direction != CutDirection::Inbound,
            (false, true) => self.direction != CutDirection::Outbound,
            _ => false,
        }
    }
}

/// Degrades all paths.
#[derive(Clone, Copy, Debug, Default)]
pub struct Impairment {
    /// The probability that a packet is lost. On a stream, that delays the message.
    pub loss_probability: f64,
    /// The probability that a probe arrives twice. QUIC discards duplicates of other packets.
    pub duplication_probability: f64,
    /// The maximum random delay, which reorders datagrams, channels and connections.
    pub jitter_ms: i64,
}

/// Hosts whose streams are late.
pub struct Saturation {
    pub hosts: BTreeSet<HostIndex>,
    pub direction: CutDirection,
    pub delay_ms: i64,
}

pub struct Paths {
    pub topology: Topology,
    /// The active faults, by the index of their action.
    pub cuts: BTreeMap<usize, Cut>,
    pub impairments: BTreeMap<usize, Impairment>,
    pub saturations: BTreeMap<usize, Saturation>,
    /// The shore sites with a limited link, and its rate in kbit/s.
    pub thin_links: BTreeMap<usize, (usize, i64)>,
    pub rng: ChaCha8Rng,
}

impl Paths {
    pub fn is_cut(&self, from: HostIndex, to: HostIndex) -> bool {
        !self.topology.has_route(from, to)
            || self.cuts.values().any(|cut| cut.drops_packets(from, to))
    }

    /// Whether `from` may send the first packet.
    pub fn is_dialable(&self, from: HostIndex, to: HostIndex) -> bool {
        let topology = &self.topology;
        topology.has_inbound_port(to)
            || topology.get_peers(to).contains(&from)
            || topology.is_console_admitted
                && from == topology.get_console()
                && topology.closed_nodes.contains(&to)
    }

    /// Returns the index of the satellite link on the path. Each vessel has one per direction.
    pub fn find_satellite_link(&self, from: HostIndex, to: HostIndex) -> Option<usize> {
        let sites = [from, to].map(|host| self.topology.get_site(host));
        let direction = [from, to]
            .iter()
            .position(|&host| self.topology.is_on_vessel(host))?;
        (sites[0] != sites[1]).then_some(2 * sites[direction] + direction)
    }

    /// Returns the index of the slowest link on the path and its rate in kbit/s, if any has a limit.
    pub fn find_limited_link(&self, from: HostIndex, to: HostIndex) -> Option<(usize, i64)> {
        let sites = [from, to].map(|host| self.topology.get_site(host));
        let thin_links = self.thin_links.values().filter_map(|(site, kbit_s)| {
            let direction = sites.iter().position(|end| end == site)?;
            (sites[0] != sites[1]).then_some((2 * site + direction, *kbit_s))
        });
        let satellite = (self.find_satellite_link(from, to)).map(|index| (index, SATELLITE_KBIT_S));
        (satellite.into_iter().chain(thin_links)).min_by_key(|(_, kbit_s)| *kbit_s)
    }

    pub fn get_round_trip_ms(&self, from: HostIndex, to: HostIndex) -> i64 {
        if self.topology.get_peers(from).contains(&to) {
            2
        } else if self.find_satellite_link(from, to).is_some() {
            700
        } else {
            40
        }
    }

    /// Returns the time after which a packet that was lost `retry_count` times before is sent again.
    pub fn get_retransmission_timeout_ms(
        &self,
        from: HostIndex,
        to: HostIndex,
        retry_count: u32,
    ) -> i64 {
        (self.get_round_trip_ms(from, to) * 5 / 4 + 100) << retry_count.min(8)
    }

    /// Returns the time that a message waits for a saturated CPU. `is_control` selects its channel.
    pub fn get_queue_delay_ms(&self, from: HostIndex, to: HostIndex, is_control: bool) -> i64 {
        let saturations = self.saturations.values().filter(|saturation| {
            saturation.direction != CutDirection::Inbound && saturation.hosts.contains(&from)
                || saturation.direction != CutDirection::Outbound && saturation.hosts.contains(&to)
        });
        let delay_ms = saturations.map(|saturation| saturation.delay_ms).max();
        delay_ms.unwrap_or(0) / if is_control { 20 } else { 1 }
    }

    fn get_impairment(&self) -> Impairment {
        self.impairments
            .values()
            .next_back()
            .copied()
            .unwrap_or_default()
    }

    pub fn draw_delay_ms(&mut self, from: HostIndex, to: HostIndex) -> i64 {
        let jitter_ms = self.get_impairment().jitter_ms + 1;
        self.get_round_trip_ms(from, to) / 2 + self.rng.random_range(0..=jitter_ms)
    }

    pub fn draw_loss(&mut self, from: HostIndex, to: HostIndex) -> bool {
        let satellite_loss = self
            .find_satellite_link(from, to)
            .map_or(0.0, |_| SATELLITE_LOSS_PROBABILITY);
        let probability = satellite_loss + self.get_impairment().loss_probability;
        self.rng.random_bool(probability)
    }

    pub fn draw_duplication(&mut self) -> bool {
        let probability = self.get_impairment().duplication_probability;
        self.rng.random_bool(probability)
    }

    /// Returns the delay of a packet that is retransmitted until it arrives.
    pub fn draw_reliable_delay_ms(&mut self, from: HostIndex, to: HostIndex) -> i64 {
        let (mut delay_ms, mut retry_count) = (self.draw_delay_ms(from, to), 0);
        while self.draw_loss(from, to) {
            delay_ms += self.get_retransmission_timeout_ms(from, to, retry_count);
            retry_count += 1;
        }
        delay_ms
    }
}
