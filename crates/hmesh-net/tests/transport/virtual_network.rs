//! Endpoints that exchange datagrams in virtual time, through the real link emulation.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hmesh_api::{Channel, ConnectionId, NetworkCommand, Scope};
use hmesh_identity::{Authority, Credentials, NEVER_EXPIRES_MS, Role, Uplink};
use hmesh_net::{
    Datagram, EmulatedSite, Endpoint, LinkEmulation, LinkProfile, NetworkConfig, TransportEvent,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Hosts 0 and 1 are on a vessel.
pub const VESSEL: usize = 0;
/// Hosts 2 and 3 are in a port.
pub const PORT: usize = 2;
/// The identifier of every dial.
pub const DIALLED: ConnectionId = ConnectionId(0);

pub struct Host {
    pub config: NetworkConfig,
    pub endpoint: Endpoint,
    pub events: Vec<(Instant, TransportEvent)>,
    /// Sent datagrams that jitter holds back, in order.
    in_transit: VecDeque<(Instant, Datagram)>,
}

pub struct VirtualNetwork {
    pub now: Instant,
    pub hosts: Vec<Host>,
    /// The largest random delay that is added to a datagram.
    pub jitter: Duration,
    /// Larger UDP payloads are dropped.
    pub max_payload_bytes: usize,
    random: SmallRng,
    _directory: tempfile::TempDir,
}

pub fn issue_credentials(host: usize) -> Credentials {
    let (site_name, uplink) = if host < PORT {
        ("vessel-01", Uplink::Satellite)
    } else {
        ("port-01", Uplink::Terrestrial)
    };
    Authority::from_seed([9; 32], "fleet").issue_credentials(
        &format!("{site_name}-{host:03}"),
        site_name,
        Role::Node,
        uplink,
        [host as u8; 32],
        NEVER_EXPIRES_MS,
    )
}

impl VirtualNetwork {
    /// `seed` selects the pattern of loss and jitter. The port's hosts take only the congestion
    /// controller from `vessel_config`.
    pub fn new(vessel_link: LinkProfile, vessel_config: &NetworkConfig, seed: u16) -> Self {
        let now = Instant::now();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("links");
        let addresses =
            [1, 2, 3, 4].map(|octet| SocketAddr::from(([127, 0, 0, octet], 1000 + seed)));
        let sites = [
            EmulatedSite {
                link: vessel_link,
                addresses: addresses[..PORT].to_vec(),
            },
            EmulatedSite {
                link: LinkProfile::default(),
                addresses: addresses[PORT..].to_vec(),
            },
        ];
        LinkEmulation::create(&path, &sites).unwrap();
        let build_host = |index| {
            let config = NetworkConfig {
                listen: addresses[index],
                emulation_file: Some(path.clone()),
                satellite_congestion_control: vessel_config.satellite_congestion_control,
                ..if index < PORT {
                    vessel_config.clone()
                } else {
                    NetworkConfig::default()
                }
            };
            let endpoint =
                Endpoint::new(now, &config, &issue_credentials(index), [index as u8; 32]).unwrap();
            Host {
                config,
                endpoint,
                events: Vec::new(),
                in_transit: VecDeque::new(),
            }
        };
        Self {
            now,
            hosts: (0..addresses.len()).map(build_host).collect(),
            jitter: Duration::ZERO,
            max_payload_bytes: usize::MAX,
            random: SmallRng::seed_from_u64(seed.into()),
            _directory: directory,
        }
    }

    pub fn restart_host(&mut self, host: usize, credentials: &Credentials) {
        self.hosts[host].endpoint = Endpoint::new(
            self.now,
            &self.hosts[host].config,
            credentials,
            self.random.random(),
        )
        .unwrap();
    }

    pub fn dial_host(&mut self, source: usize, destination: usize) {
        let (address, scope) = self.get_route(source, destination);
        self.hosts[source].endpoint.execute(
            self.now,
            NetworkCommand::Dial {
                is_slow: false,
                connection: DIALLED,
                address,
                scope,
            },
        );
    }

    pub fn send_message(
        &mut self,
        source: usize,
        connection: ConnectionId,
        channel: Channel,
        payload: Vec<u8>,
    ) {
        self.hosts[source].endpoint.execute(
            self.now,
            NetworkCommand::Send {
                connection,
                channel,
                payload,
            },
        );
    }

    pub fn send_probe(&mut self, source: usize, destination: usize, payload: Vec<u8>) {
        let (address, scope) = self.get_route(source, destination);
        self.hosts[source].endpoint.execute(
            self.now,
            NetworkCommand::Probe {
                address,
                scope,
                payload,
            },
        );
    }

    fn get_route(&self, source: usize, destination: usize) -> (SocketAddr, Scope) {
        let scope = if (source < PORT) == (destination < PORT) {
            Scope::Site
        } else {
            Scope::Wan
        };
        (self.hosts[destination].config.listen, scope)
    }

    pub fn advance_ms(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        loop {
            for index in 0..self.hosts.len() {
                self.deliver_datagrams(index);
            }
            for host in &mut self.hosts {
                host.endpoint.advance(self.now);
                while let Some(datagram) = host.endpoint.poll_datagram(self.now) {
                    assert!(
                        datagram.payload.len() + 28 <= 1500,
                        "datagram exceeds the Ethernet MTU"
                    );
                    host.in_transit.push_back((
                        self.now + self.jitter.mul_f64(self.random.random()),
                        datagram,
                    ));
                }
                host.events.extend(std::iter::from_fn(|| {
                    Some((self.now, host.endpoint.poll_event()?))
                }));
            }
            let deadlines = self.hosts.iter().flat_map(|host| {
                [
                    host.endpoint.poll_timeout(),
                    host.in_transit.front().map(|entry| entry.0),
                ]
            });
            match deadlines.flatten().min() {
                Some(deadline) if deadline <= end => self.now = self.now.max(deadline),
                _ => break,
            }
        }
        self.now = end;
    }

    fn deliver_datagrams(&mut self, source: usize) {
        let remote = self.hosts[source].config.listen;
        while let Some((_, datagram)) = self.hosts[source]
            .in_transit
            .pop_front_if(|entry| entry.0 <= self.now)
        {
            if let Some(host) = self
                .hosts
                .iter_mut()
                .find(|host| host.config.listen == datagram.remote)
                && datagram.payload.len() <= self.max_payload_bytes
            {
                host.endpoint
                    .handle_datagram(self.now, Datagram { remote, ..datagram });
            }
        }
    }

    /// Separates `hosts` from all others; an empty list heals the network.
    pub fn isolate_hosts(&self, hosts: &[usize]) {
        let side = hosts
            .iter()
            .map(|&index| self.hosts[index].config.listen)
            .collect();
        LinkEmulation::open(self.hosts[0].config.emulation_file.as_ref().unwrap())
            .unwrap()
            .set_partition(&[side]);
    }
}
