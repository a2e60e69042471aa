//! The virtual network. It decodes every message and encodes it again, so that a test can alter or
//! insert pieces and facts without breaking a stream's dictionaries.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use hmesh_api::{ConnectionId, NetworkCommand, Now};
use hmesh_correlate::Fact;
use hmesh_identity::SiteId;

use super::{Fleet, HostIndex};
use crate::fleet::directory::is_vessel_node;
use crate::link::UrgentFlow;
use crate::log::Piece;
use crate::mesh::Mesh;
use crate::wire::{Decoder, Encoder, Message, PageEnd, Priority, SummaryReply, Unpacker};

/// A message with its batch decoded.
#[derive(Clone, Debug)]
pub enum Payload {
    Pieces(Priority, Vec<Piece>),
    /// Not empty, unless a filter has made it so.
    Facts(FactsHeader, Vec<Fact>),
    Message(Message),
    Bytes(Vec<u8>),
}

/// The other fields of a [`SummaryReply::Facts`] and of its message.
#[derive(Clone, Copy, Debug)]
pub struct FactsHeader {
    pub site: SiteId,
    pub feed: u64,
    pub priority: Priority,
    pub page: Option<(u64, PageEnd)>,
}

/// Alters what a host sends to the given recipient. Returns false to drop it.
pub type Filter = Box<dyn FnMut(HostIndex, &mut Payload) -> bool>;

type Input = Box<dyn FnOnce(&mut Mesh, Now)>;

/// How a host is attached to the network.
pub struct Interface {
    /// The address inside its site. Other sites may use the same one.
    pub site_address: SocketAddr,
    /// The address that other sites see.
    pub public_address: SocketAddr,
    /// Whether other sites can send the first packet.
    pub is_open: bool,
    /// Whether it exchanges packets with other sites.
    pub has_route: bool,
    /// Whether handshakes with other sites fail although probes pass.
    pub drops_large_packets: bool,
    /// Whether dials from other sites fail even through a flow that it has opened.
    pub drops_inbound_dials: bool,
    /// The hosts whose replies its firewall admits.
    contacted: BTreeSet<HostIndex>,
}

impl Interface {
    pub(super) fn new(host: HostIndex) -> Self {
        Interface {
            site_address: get_address(host),
            public_address: get_address(host),
            is_open: true,
            has_route: true,
            drops_large_packets: false,
            drops_inbound_dials: false,
            contacted: BTreeSet::new(),
        }
    }
}

/// One end of a connection.
pub type Endpoint = (HostIndex, ConnectionId);

struct Route {
    remote: Endpoint,
    codecs: [(Decoder, Encoder); 2],
    feed_codecs: BTreeMap<u64, [(Decoder, Encoder); 2]>,
    unpackers: [Unpacker; 2],
    urgent_flow: UrgentFlow,
}

impl Route {
    /// Returns `None` for a part of a batch. Urgent datagrams are lost, so that filters see each
    /// piece once.
    fn decode_payload(&mut self, message: Message) -> Option<Payload> {
        Some(match message {
            Message::Urgent { is_copy: false, .. }
            | Message::UrgentParity(_)
            | Message::RepeatedSubscription(_) => return None,
            Message::Urgent { fragment, .. } => {
                let batch = self.urgent_flow.receive_fragment(fragment)?.pop()?;
                let (decoder, mut input) = (&mut self.urgent_flow.decoder, &batch[..]);
                let pieces = std::iter::from_fn(|| decoder.take_piece(&mut input));
                Payload::Pieces(Priority::Live, pieces.collect())
            }
            Message::Packed(priority, packed) => {
                let payload = self.unpackers[priority as usize].unpack_message(&packed, usize::MAX);
                let message = payload.and_then(|payload| Message::decode(&payload));
                return self.decode_payload(message.expect("a mesh packs well-formed messages"));
            }
            Message::Pieces(priority, batch) => {
                let (decoder, mut input) = (&mut self.codecs[priority as usize].0, &batch[..]);
                Payload::Pieces(
                    priority,
                    std::iter::from_fn(|| decoder.take_piece(&mut input)).collect(),
                )
            }
            Message::SummaryReply(
                site,
                feed,
                SummaryReply::Facts {
                    priority,
                    facts,
                    page,
                },
            ) if !facts.is_empty() => {
                let decoder = &mut self.feed_codecs.entry(feed).or_default()[priority as usize].0;
                let mut input = &facts[..];
                Payload::Facts(
                    FactsHeader {
                        site,
                        feed,
                        priority,
                        page,
                    },
                    std::iter::from_fn(|| decoder.take_fact(&mut input)).collect(),
                )
            }
            message => Payload::Message(message),
        })
    }

    fn encode_payload(&mut self, payload: Payload) -> Vec<u8> {
        let mut batch = Vec::new();
        match payload {
            Payload::Pieces(priority, pieces) => {
                let encoder = &mut self.codecs[priority as usize].1;
                pieces
                    .iter()
                    .for_each(|piece| encoder.put_piece(piece, &mut batch));
                Message::Pieces(priority, batch.into()).encode()
            }
            Payload::Facts(
                FactsHeader {
                    site,
                    feed,
                    priority,
                    page,
                },
                facts,
            ) => {
                let encoder = &mut self.feed_codecs.entry(feed).or_default()[priority as usize].1;
                facts
                    .iter()
                    .for_each(|fact| encoder.put_fact(fact, &mut batch));
                let facts = batch.into();
                Message::SummaryReply(
                    site,
                    feed,
                    SummaryReply::Facts {
                        priority,
                        facts,
                        page,
                    },
                )
                .encode()
            }
            Payload::Message(message) => message.encode(),
            Payload::Bytes(bytes) => bytes,
        }
    }
}

#[derive(Default)]
pub struct Network {
    /// One side of a network partition.
    pub isolated: BTreeSet<HostIndex>,
    /// Two hosts that reach all others, but not each other.
    pub cut_pair: Option<[HostIndex; 2]>,
    /// Two groups of hosts that reach all others, but not each other.
    pub cut_groups: [BTreeSet<HostIndex>; 2],
    /// Pairs of hosts that do not reach each other, in either order.
    pub cut_links: BTreeSet<[HostIndex; 2]>,
    /// The hosts whose firewalls let them send the first packet to another site only at a configured seed.
    pub seed_only_hosts: BTreeSet<HostIndex>,
    /// The side of each host in a network partition. Those that are not listed form one more side.
    pub sides: BTreeMap<HostIndex, usize>,
    /// The last probes, each with its sender and recipient.
    pub recent_probes: Vec<(HostIndex, HostIndex, Vec<u8>)>,
    /// The size of all probes and messages so far.
    pub sent_bytes: usize,
    /// Inputs in flight, by arrival time and sending order.
    pub(super) inputs: BTreeMap<(i64, u64), (HostIndex, Input)>,
    routes: BTreeMap<Endpoint, Route>,
    input_count: u64,
}

impl Network {
    /// Returns the ends at `sender` of its connections with `recipient`.
    pub fn find_endpoints(&self, sender: HostIndex, recipient: HostIndex) -> Vec<Endpoint> {
        let routes = self.routes.iter();
        routes
            .filter(|(local, route)| (local.0, route.remote.0) == (sender, recipient))
            .map(|(local, _)| *local)
            .collect()
    }

    pub(super) fn remove_routes(&mut self, host: HostIndex) {
        self.routes
            .retain(|local, route| local.0 != host && route.remote.0 != host);
        self.inputs.retain(|_, (recipient, _)| *recipient != host);
    }
}

/// Returns a documentation address whose port is `host`. No socket is ever opened.
pub fn get_address(host: HostIndex) -> SocketAddr {
    (Ipv4Addr::new(192, 0, 2, 1), host as u16).into()
}

impl Fleet {
    fn is_same_site(&self, left: HostIndex, right: HostIndex) -> bool {
        self.get_identity(left).site == self.get_identity(right).site
    }

    /// Returns the address of `host` as `observer` sees it.
    fn get_visible_address(&self, host: HostIndex, observer: HostIndex) -> SocketAddr {
        let interface = &self.hosts[host].interface;
        match self.is_same_site(host, observer) {
            true => interface.site_address,
            false => interface.public_address,
        }
    }

    /// Returns the host that a packet from `sender` to `address` reaches through the firewalls.
    fn route_packet(&mut self, sender: HostIndex, address: SocketAddr) -> Option<HostIndex> {
        let recipient = (0..self.hosts.len())
            .find(|host| self.get_visible_address(*host, sender) == address)?;
        let is_seed = (self.hosts[sender].config.sites.iter())
            .any(|site| site.seeds.contains(&address.into()));
        if self.network.seed_only_hosts.contains(&sender)
            && !(is_seed || self.is_same_site(sender, recipient))
            && !self.hosts[recipient].interface.contacted.contains(&sender)
        {
            return None;
        }
        self.hosts[sender].interface.contacted.insert(recipient);
        let Interface {
            is_open, contacted, ..
        } = &self.hosts[recipient].interface;
        (*is_open || contacted.contains(&sender) || self.is_same_site(sender, recipient))
            .then_some(recipient)
    }

    fn is_reachable(&self, sender: HostIndex, recipient: HostIndex) -> bool {
        let (isolated, [left, right]) = (&self.network.isolated, &self.network.cut_groups);
        self.hosts
            .get(recipient)
            .is_some_and(|host| host.mesh.is_some())
            && self.network.sides.get(&sender) == self.network.sides.get(&recipient)
            && (self.is_same_site(sender, recipient)
                || self.hosts[sender].interface.has_route
                    && self.hosts[recipient].interface.has_route)
            && !self.network.cut_links.contains(&[sender, recipient])
            && !self.network.cut_links.contains(&[recipient, sender])
            && isolated.contains(&sender) == isolated.contains(&recipient)
            && !(left.contains(&sender) && right.contains(&recipient))
            && !(right.contains(&sender) && left.contains(&recipient))
            && self
                .network
                .cut_pair
                .is_none_or(|pair| pair != [sender, recipient] && pair != [recipient, sender])
    }

    fn queue_input(
        &mut self,
        sender: HostIndex,
        recipient: HostIndex,
        input: impl FnOnce(&mut Mesh, Now) + 'static,
    ) {
        let ends = [sender, recipient].map(|host| self.get_identity(host));
        let latency_ms = if ends[0].site == ends[1].site {
            1
        } else if ends.into_iter().any(is_vessel_node) {
            350
        } else {
            20
        };
        self.network.input_count += 1;
        let order = (self.now.monotonic_ms + latency_ms, self.network.input_count);
        self.network
            .inputs
            .insert(order, (recipient, Box::new(input)));
    }

    pub(super) fn execute_command(&mut self, sender: HostIndex, command: NetworkCommand) {
        if let NetworkCommand::Send { payload, .. } | NetworkCommand::Probe { payload, .. } =
            &command
        {
            self.network.sent_bytes += payload.len();
        }
        match command {
            NetworkCommand::Dial {
                connection,
                address,
                ..
            } => {
                if let Some(recipient) = self.route_packet(sender, address) {
                    self.open_connection((sender, connection), recipient);
                }
            }
            NetworkCommand::Send {
                connection,
                payload,
                ..
            } => {
                let Some(route) = self.network.routes.get_mut(&(sender, connection)) else {
                    return;
                };
                let message = Message::decode(&payload).expect("a mesh sends well-formed messages");
                let is_urgent = matches!(message, Message::Urgent { .. });
                let Some(mut payload) = route.decode_payload(message) else {
                    return;
                };
                let filters = &mut self.hosts[sender].filters;
                if filters
                    .iter_mut()
                    .all(|filter| filter(route.remote.0, &mut payload))
                {
                    let (Payload::Pieces(_, pieces), true) = (&payload, is_urgent) else {
                        return self.send_payload((sender, connection), payload);
                    };
                    for fragment in route.urgent_flow.encode_pieces(pieces) {
                        let message = Message::Urgent {
                            is_copy: true,
                            fragment,
                        };
                        self.send_payload((sender, connection), Payload::Message(message));
                    }
                }
            }
            NetworkCommand::SuggestRate { .. } => {}
            NetworkCommand::SetCertificate(certificate) => {
                let credentials = &mut self.hosts[sender].credentials;
                *credentials = credentials.renew(&certificate).unwrap();
            }
            NetworkCommand::Close { connection } => {
                if let Some(Route { remote, .. }) =
                    self.network.routes.remove(&(sender, connection))
                {
                    self.network.routes.remove(&remote);
                    if self.is_reachable(sender, remote.0) {
                        self.queue_input(sender, remote.0, move |mesh, now| {
                            mesh.handle_closed(now, remote.1)
                        });
                    }
                }
            }
            NetworkCommand::Probe {
                address, payload, ..
            } => {
                if let Some(recipient) = self.route_packet(sender, address) {
                    self.send_probe(sender, recipient, payload);
                }
            }
        }
    }

    fn open_connection(&mut self, dialler: Endpoint, recipient: HostIndex) {
        let is_too_large = [dialler.0, recipient]
            .iter()
            .any(|host| self.hosts[*host].interface.drops_large_packets);
        let is_dropped = !self.is_same_site(dialler.0, recipient)
            && (is_too_large || self.hosts[recipient].interface.drops_inbound_dials);
        if is_dropped || !self.is_reachable(dialler.0, recipient) {
            return;
        }
        let acceptor = (recipient, ConnectionId(self.network.input_count * 2 + 1));
        for (local, remote) in [(dialler, acceptor), (acceptor, dialler)] {
            let codecs = Default::default();
            self.network.routes.insert(
                local,
                Route {
                    remote,
                    codecs,
                    feed_codecs: BTreeMap::new(),
                    unpackers: Default::default(),
                    urgent_flow: UrgentFlow::default(),
                },
            );
            let identity = self.get_identity(local.0).clone();
            let address = self.get_visible_address(local.0, remote.0);
            self.queue_input(local.0, remote.0, move |mesh, now| {
                mesh.handle_connected(now, remote.1, identity, address)
            });
        }
    }

    /// Sends `payload` without filtering it. A stream that meets a network partition stays silent.
    pub fn send_payload(&mut self, local: Endpoint, payload: Payload) {
        let Some(route) = self.network.routes.get_mut(&local) else {
            return;
        };
        let (bytes, remote) = (route.encode_payload(payload), route.remote);
        if self.is_reachable(local.0, remote.0) {
            self.queue_input(local.0, remote.0, move |mesh, now| {
                mesh.handle_message(now, remote.1, &bytes)
            });
        } else {
            self.network
                .routes
                .retain(|end, _| ![local, remote].contains(end));
        }
    }

    pub fn send_probe(&mut self, sender: HostIndex, recipient: HostIndex, datagram: Vec<u8>) {
        if self.is_reachable(sender, recipient) {
            self.network.recent_probes.truncate(63);
            self.network
                .recent_probes
                .insert(0, (sender, recipient, datagram.clone()));
            let address = self.get_visible_address(sender, recipient);
            self.queue_input(sender, recipient, move |mesh, now| {
                mesh.handle_probe(now, address, &datagram)
            });
        }
    }
}
