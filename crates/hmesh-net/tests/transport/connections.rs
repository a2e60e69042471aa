use hmesh_api::{Channel, ConnectionId, MAX_MESSAGE_BYTES, NetworkCommand, Scope};
use hmesh_identity::{Authority, NEVER_EXPIRES_MS, PrivateKey, Role, Uplink};
use hmesh_net::{Datagram, LinkProfile, NetworkConfig, TransportEvent};
use rand::{Rng, SeedableRng};

use crate::virtual_network::{DIALLED, PORT, VESSEL, VirtualNetwork, issue_credentials};

/// The identifier of a host's first accepted connection.
pub const ACCEPTED: ConnectionId = ConnectionId(1);
pub const LOSSLESS_LINK: LinkProfile = LinkProfile {
    rtt_ms: 700,
    kbit_s: None,
    loss_percent: 0.0,
    loss_burst_ms: 0,
    inbound_count: None,
};

impl VirtualNetwork {
    fn lossless() -> Self {
        Self::new(LOSSLESS_LINK, &NetworkConfig::default(), 0)
    }

    pub fn connect_hosts(mut self, source: usize, destination: usize) -> Self {
        self.dial_host(source, destination);
        self.advance_ms(10_000);
        for host in [source, destination] {
            assert!(matches!(
                self.take_events(host)[..],
                [TransportEvent::Connected { .. }]
            ));
        }
        self
    }

    pub fn take_events(&mut self, host: usize) -> Vec<TransportEvent> {
        self.hosts[host]
            .events
            .drain(..)
            .map(|entry| entry.1)
            .collect()
    }

    pub fn take_messages(&mut self, host: usize) -> Vec<Vec<u8>> {
        let get_payload = |event| match event {
            TransportEvent::Message { payload, .. } => payload,
            other => panic!("expected a message, got {other:?}"),
        };
        self.take_events(host)
            .into_iter()
            .map(get_payload)
            .collect()
    }
}

#[test]
fn handshake_takes_one_round_trip_and_reports_both_identities() {
    let mut network = VirtualNetwork::lossless();
    network.dial_host(VESSEL, PORT);
    for (elapsed_ms, host, peer, connection) in
        [(701, VESSEL, PORT, DIALLED), (350, PORT, VESSEL, ACCEPTED)]
    {
        network.advance_ms(elapsed_ms);
        let (identity, address) = (
            issue_credentials(peer).identity().clone(),
            network.hosts[peer].config.listen,
        );
        assert_eq!(
            network.take_events(host),
            [TransportEvent::Connected {
                connection,
                identity,
                address
            }]
        );
    }
    network.advance_ms(10_000);
    let traffic = network.hosts[VESSEL].endpoint.get_metrics().wan;
    assert!(
        traffic.sent_bytes + traffic.received_bytes < 6000,
        "{traffic:?}"
    );
}

#[test]
fn node_enrolled_by_a_site_authority_connects() {
    let site_authority = Authority::from_seed([9; 32], "fleet")
        .delegate_site(
            "vessel-01",
            Uplink::Satellite,
            PrivateKey::from_seed([8; 32]),
            NEVER_EXPIRES_MS,
        )
        .unwrap();
    let mut network = VirtualNetwork::lossless();
    network.restart_host(
        VESSEL,
        &site_authority.issue_credentials(
            "spare",
            "vessel-01",
            Role::Node,
            Uplink::Satellite,
            [7; 32],
            NEVER_EXPIRES_MS,
        ),
    );
    network.dial_host(VESSEL, PORT);
    network.advance_ms(1051);
    assert!(
        matches!(&network.take_events(PORT)[..], [TransportEvent::Connected { identity, .. }] if identity.name == "spare")
    );
}

#[test]
fn foreign_or_expired_certificate_is_refused_in_both_directions() {
    for (authority_seed, expires_ms) in [([1; 32], NEVER_EXPIRES_MS), ([9; 32], 1_000_000)] {
        let refused = Authority::from_seed(authority_seed, "fleet").issue_credentials(
            "refused",
            "port-01",
            Role::Node,
            Uplink::Terrestrial,
            [7; 32],
            expires_ms,
        );
        for (source, destination) in [(PORT, PORT + 1), (PORT + 1, PORT)] {
            let mut network = VirtualNetwork::lossless();
            network.restart_host(PORT + 1, &refused);
            network.dial_host(source, destination);
            network.send_message(source, DIALLED, Channel::Live, vec![1]);
            network.advance_ms(100);
            assert_eq!(network.take_events(destination), []);
            assert_eq!(
                network.take_events(source).pop(),
                Some(TransportEvent::Closed {
                    connection: DIALLED
                })
            );
            let drops = network.hosts[PORT].endpoint.get_metrics().drops;
            assert_eq!(
                drops.get("peer_refused").xor(drops.get("refused_by_peer")),
                Some(&1)
            );
        }
    }
}

#[test]
fn each_stream_is_complete_and_ordered_under_heavy_loss() {
    let link = LinkProfile {
        rtt_ms: 40,
        kbit_s: None,
        loss_percent: 10.0,
        ..LOSSLESS_LINK
    };
    let mut network =
        VirtualNetwork::new(link, &NetworkConfig::default(), 1).connect_hosts(VESSEL, PORT);
    let mut expected = Vec::new();
    for channel in [Channel::Control, Channel::Live, Channel::Backlog] {
        for length in (1..8000).step_by(131) {
            expected.push(vec![channel as u8; length]);
            network.send_message(VESSEL, DIALLED, channel, vec![channel as u8; length]);
            network.send_message(PORT, ACCEPTED, channel, vec![channel as u8; length]);
        }
    }
    network.advance_ms(50_000);
    for host in [VESSEL, PORT] {
        let mut received = network.take_messages(host);
        received.sort_by_key(|message| message[0]);
        assert!(
            received == expected,
            "host {host} received {} of {} messages",
            received.len(),
            expected.len()
        );
    }
}

#[test]
fn live_message_overtakes_the_largest_backlog_message() {
    let mut network = VirtualNetwork::lossless().connect_hosts(PORT, PORT + 1);
    network.send_message(PORT, DIALLED, Channel::Backlog, vec![1; MAX_MESSAGE_BYTES]);
    network.hosts[PORT].endpoint.advance(network.now);
    network.send_message(PORT, DIALLED, Channel::Live, vec![2]);
    network.advance_ms(100);
    let lengths: Vec<_> = network
        .take_messages(PORT + 1)
        .iter()
        .map(Vec::len)
        .collect();
    assert_eq!(lengths, [1, MAX_MESSAGE_BYTES]);

    network.send_message(
        PORT,
        DIALLED,
        Channel::Backlog,
        vec![1; MAX_MESSAGE_BYTES + 1],
    );
    network.advance_ms(100);
    assert_eq!(
        network.take_events(PORT),
        [TransportEvent::Closed {
            connection: DIALLED
        }]
    );
}

#[test]
fn messages_of_one_batch_and_acknowledgements_share_a_packet() {
    let mut network = VirtualNetwork::lossless().connect_hosts(PORT, PORT + 1);
    let packets_before = network.hosts[PORT].endpoint.get_metrics().site.sent_packets;
    for _ in 0..200 {
        for channel in [
            Channel::Datagram,
            Channel::Control,
            Channel::Live,
            Channel::Live,
        ] {
            network.send_message(PORT, DIALLED, channel, vec![0; 80]);
        }
        network.advance_ms(130);
        network.send_message(PORT + 1, ACCEPTED, Channel::Datagram, vec![0; 8]);
        network.advance_ms(370);
    }
    assert_eq!(network.take_messages(PORT + 1).len(), 800);
    let packet_count =
        network.hosts[PORT].endpoint.get_metrics().site.sent_packets - packets_before;
    assert!(
        packet_count <= 210,
        "200 batches took {packet_count} packets"
    );
}

#[test]
fn restarted_peer_resets_the_old_connection_within_a_round_trip() {
    for (restarted, survivor, connection) in [(PORT, VESSEL, DIALLED), (VESSEL, PORT, ACCEPTED)] {
        let mut network = VirtualNetwork::lossless().connect_hosts(VESSEL, PORT);
        network.restart_host(restarted, &issue_credentials(restarted));
        network.send_message(survivor, connection, Channel::Datagram, vec![0]);
        network.advance_ms(701);
        assert_eq!(
            network.take_events(survivor),
            [TransportEvent::Closed { connection }]
        );
    }
}

#[test]
fn connection_survives_a_change_of_the_dialling_address() {
    let mut network = VirtualNetwork::lossless().connect_hosts(VESSEL, PORT);
    network.send_message(VESSEL, DIALLED, Channel::Backlog, vec![1; 200_000]);
    network.advance_ms(1000);
    let [first, second, ..] = &mut network.hosts[..] else {
        unreachable!()
    };
    std::mem::swap(&mut first.config.listen, &mut second.config.listen);
    second.config.listen.set_port(9);
    network.send_message(PORT, ACCEPTED, Channel::Control, vec![2]);
    network.advance_ms(15_000);
    assert!(network.take_messages(PORT) == [vec![1; 200_000]]);
    assert_eq!(network.take_messages(VESSEL), [[2]]);
}

#[test]
fn close_is_reported_only_to_the_peer_and_frees_all_timers() {
    let mut network = VirtualNetwork::lossless().connect_hosts(VESSEL, PORT);
    network.send_message(VESSEL, DIALLED, Channel::Control, vec![1]);
    network.hosts[VESSEL].endpoint.execute(
        network.now,
        NetworkCommand::Close {
            connection: DIALLED,
        },
    );
    network.advance_ms(20_000);
    assert_eq!(network.take_events(VESSEL), []);
    assert_eq!(
        network.take_events(PORT),
        [
            TransportEvent::Message {
                connection: ACCEPTED,
                payload: vec![1]
            },
            TransportEvent::Closed {
                connection: ACCEPTED
            }
        ]
    );
    assert!(
        network
            .hosts
            .iter()
            .all(|host| host.endpoint.poll_timeout().is_none())
    );
}

#[test]
fn unanswered_dial_is_closed() {
    let mut network = VirtualNetwork::lossless();
    network.isolate_hosts(&[PORT]);
    network.dial_host(VESSEL, PORT);
    network.advance_ms(61_000);
    assert_eq!(
        network.take_events(VESSEL),
        [TransportEvent::Closed {
            connection: DIALLED
        }]
    );
}

#[test]
fn site_packets_exceed_1200_bytes_only_while_the_path_carries_them() {
    for limits_bytes in [[1472, 1372], [1372, 1372]] {
        let mut network = VirtualNetwork::lossless();
        network.max_payload_bytes = limits_bytes[0];
        network = network.connect_hosts(PORT, PORT + 1);
        for limit_bytes in limits_bytes {
            network.max_payload_bytes = limit_bytes;
            let before = network.hosts[PORT + 1].endpoint.get_metrics().site;
            network.send_message(PORT, DIALLED, Channel::Live, vec![1; 100 * 1200]);
            network.advance_ms(3000);
            assert_eq!(network.take_messages(PORT + 1).len(), 1);
            let after = network.hosts[PORT + 1].endpoint.get_metrics().site;
            let packet_count = after.received_packets - before.received_packets;
            assert_eq!(packet_count < 100, limit_bytes == 1472, "{packet_count}");
        }
    }
}

#[test]
fn a_message_of_any_size_arrives_after_the_path_mtu_shrinks() {
    for message_bytes in [
        1400, 2830, 3000, 5000, 8000, 12_000, 20_000, 50_000, 500_000,
    ] {
        let mut network = VirtualNetwork::lossless().connect_hosts(PORT, PORT + 1);
        network.max_payload_bytes = 1372;
        network.send_message(PORT, DIALLED, Channel::Live, vec![1; message_bytes]);
        network.advance_ms(3000);
        assert_eq!(network.take_messages(PORT + 1).len(), 1, "{message_bytes}");
    }
}

#[test]
fn random_datagrams_do_not_disturb_a_connection() {
    let mut network = VirtualNetwork::lossless().connect_hosts(PORT, PORT + 1);
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    let remote = network.hosts[PORT].config.listen;
    for length in 0..1400 {
        let payload = (0..length)
            .map(|_| random.random_range(2..=u8::MAX))
            .collect();
        network.hosts[PORT + 1].endpoint.handle_datagram(
            network.now,
            Datagram {
                remote,
                local_ip: None,
                payload,
            },
        );
    }
    network.send_message(PORT, DIALLED, Channel::Live, vec![1]);
    network.advance_ms(100);
    assert_eq!(network.take_messages(PORT + 1), [[1]]);
    assert_eq!(network.take_events(PORT), []);
}

/// Sends `count` handshakes from the port's second host to its first. Each proves its address, and
/// then continues no further.
fn send_incomplete_handshakes(network: &mut VirtualNetwork, count: u64) {
    let (now, [server, client]) = (network.now, &mut network.hosts[PORT..]) else {
        unreachable!("the port has two hosts");
    };
    for index in 0..count {
        let dial = NetworkCommand::Dial {
            is_slow: false,
            connection: ConnectionId(2 * index),
            address: server.config.listen,
            scope: Scope::Wan,
        };
        client.endpoint.execute(now, dial);
        for _ in 0..2 {
            client.endpoint.advance(now);
            while let Some(datagram) = client.endpoint.poll_datagram(now) {
                let remote = client.config.listen;
                (server.endpoint).handle_datagram(now, Datagram { remote, ..datagram });
            }
            server.endpoint.advance(now);
            while let Some(datagram) = server.endpoint.poll_datagram(now) {
                // The first four bits of a Retry packet (RFC 9000, 17.2.5).
                if datagram.payload[0] >> 4 == 0xf {
                    let remote = server.config.listen;
                    (client.endpoint).handle_datagram(now, Datagram { remote, ..datagram });
                }
            }
        }
    }
    network.restart_host(PORT + 1, &issue_credentials(PORT + 1));
}

#[test]
fn incomplete_handshakes_neither_exclude_nor_evict_a_peer_nor_use_its_rate_cap() {
    let mut network = VirtualNetwork::lossless();
    network.hosts[PORT].config.max_wan_kbit_s = std::num::NonZeroU32::new(64);
    network.restart_host(PORT, &issue_credentials(PORT));
    send_incomplete_handshakes(&mut network, 2100);
    network.isolate_hosts(&[PORT + 1]);
    network.dial_host(VESSEL, PORT);
    // The vessel has proven its address, and its handshake is half done.
    network.advance_ms(1100);
    network.isolate_hosts(&[]);
    send_incomplete_handshakes(&mut network, 2100);
    network.isolate_hosts(&[PORT + 1]);
    network.advance_ms(1000);
    let [TransportEvent::Connected { connection, .. }] = network.take_events(PORT)[..] else {
        panic!("the port has not accepted the vessel");
    };
    network.take_events(VESSEL);
    network.send_message(PORT, connection, Channel::Live, vec![1]);
    network.advance_ms(1000);
    assert_eq!(network.take_messages(VESSEL), [[1]]);
    let metrics = network.hosts[PORT].endpoint.get_metrics();
    assert!(metrics.connection_count <= 2049, "{metrics:?}");
}

#[test]
fn unanswered_dials_above_the_rate_cap_do_not_block_the_link_after_an_outage() {
    let config = NetworkConfig {
        max_wan_kbit_s: std::num::NonZeroU32::new(24),
        ..NetworkConfig::default()
    };
    let mut network = VirtualNetwork::new(LOSSLESS_LINK, &config, 0);
    network.isolate_hosts(&[VESSEL]);
    for _ in 0..300 {
        network.dial_host(VESSEL, PORT);
        network.advance_ms(200);
        let close = NetworkCommand::Close {
            connection: DIALLED,
        };
        network.hosts[VESSEL].endpoint.execute(network.now, close);
    }
    network.isolate_hosts(&[]);
    let mut network = network.connect_hosts(VESSEL, PORT);
    network.send_message(VESSEL, DIALLED, Channel::Backlog, vec![1]);
    network.advance_ms(1000);
    assert_eq!(network.take_messages(PORT), [[1]]);
}
