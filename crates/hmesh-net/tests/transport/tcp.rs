//! The fallback to TCP, on real sockets. The dialled UDP address is that of a relay that drops datagrams.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use hmesh_api::{Channel, NetworkCommand, Scope};
use hmesh_identity::{Authority, Credentials, NEVER_EXPIRES_MS, Role, Uplink};
use hmesh_net::{AdaptiveTransport, NetworkConfig, Transport, TransportEvent};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};

use crate::connections::ACCEPTED;
use crate::virtual_network::{DIALLED, PORT, issue_credentials};

const TIMEOUT: Duration = Duration::from_secs(30);
const LOOPBACK: ([u8; 4], u16) = ([127, 0, 0, 1], 0);

struct Peers {
    dialler: Transport,
    listener: Transport,
    relay_address: SocketAddr,
    /// The relay drops larger datagrams.
    max_udp_bytes: Arc<AtomicUsize>,
}

impl Peers {
    async fn start(dialler_credentials: &Credentials, max_udp_bytes: usize) -> Self {
        let config = NetworkConfig {
            listen: LOOPBACK.into(),
            tcp_listen: Some(LOOPBACK.into()),
            ..NetworkConfig::default()
        };
        let listener = Transport::bind(&config, &issue_credentials(PORT)).unwrap();
        let config = NetworkConfig {
            tcp_listen: None,
            tcp_fallback_port: listener.get_tcp_address().map(|address| address.port()),
            ..config
        };
        let dialler = Transport::bind(&config, dialler_credentials).unwrap();
        let relay = UdpSocket::bind(SocketAddr::from(LOOPBACK)).await.unwrap();
        let addresses = [dialler.local_address(), listener.local_address()];
        let peers = Self {
            dialler,
            listener,
            relay_address: relay.local_addr().unwrap(),
            max_udp_bytes: Arc::new(max_udp_bytes.into()),
        };
        let max_udp_bytes = peers.max_udp_bytes.clone();
        tokio::spawn(async move {
            let mut buffer = [0; 1500];
            while let Ok((length, source)) = relay.recv_from(&mut buffer).await {
                if length <= max_udp_bytes.load(Relaxed) {
                    let destination = addresses[usize::from(source == addresses[0])];
                    _ = relay.send_to(&buffer[..length], destination).await;
                }
            }
        });
        peers
    }

    fn dial_listener(&mut self) {
        self.dialler.execute(NetworkCommand::Dial {
            connection: DIALLED,
            address: self.relay_address,
            scope: Scope::Wan,
            is_slow: false,
        });
    }

    /// Drives both transports until `is_expected` holds for the peers and an event, which is absent every 20 ms.
    async fn wait_until(&mut self, is_expected: impl Fn(&Self, Option<TransportEvent>) -> bool) {
        let poll_peers = async {
            loop {
                let event = tokio::select! {
                    event = self.dialler.next_event() => Some(event),
                    event = self.listener.next_event() => Some(event),
                    () = tokio::time::sleep(Duration::from_millis(20)) => None,
                };
                if is_expected(self, event) {
                    return;
                }
            }
        };
        tokio::time::timeout(TIMEOUT, poll_peers).await.unwrap()
    }

    async fn connect_peers(&mut self) {
        self.dial_listener();
        self.wait_until(|_, event| {
            matches!(event, Some(TransportEvent::Connected { connection: ACCEPTED, address, .. }) if address.is_ipv4())
        })
        .await;
    }

    async fn exchange_messages(&mut self) {
        let payload = Vec::from_iter((0..1_000_000u32).map(|index| (index % 251) as u8));
        for (sender, recipient) in [(DIALLED, ACCEPTED), (ACCEPTED, DIALLED)] {
            let transport = match sender {
                DIALLED => &mut self.dialler,
                _ => &mut self.listener,
            };
            transport.execute(NetworkCommand::Send {
                connection: sender,
                channel: Channel::Backlog,
                payload: payload.clone(),
            });
            let expected = Some(TransportEvent::Message {
                connection: recipient,
                payload: payload.clone(),
            });
            self.wait_until(|_, event| event == expected).await;
        }
    }

    /// Returns the numbers of the dialler's and the listener's tunnels.
    fn count_tunnels(&self) -> [usize; 2] {
        [
            self.dialler.get_metrics().dialled_tunnel_count,
            self.listener.get_metrics().accepted_tunnel_count,
        ]
    }
}

#[tokio::test]
async fn a_connection_takes_tcp_while_udp_is_blocked_or_its_mtu_is_small_and_then_returns() {
    let run_case = async |max_udp_bytes| {
        let mut peers = Peers::start(&issue_credentials(PORT + 1), max_udp_bytes).await;
        peers.connect_peers().await;
        peers.exchange_messages().await;
        assert_eq!(peers.count_tunnels(), [1, 1]);
        peers.max_udp_bytes.store(usize::MAX, Relaxed);
        (peers.wait_until(|peers, _| peers.count_tunnels() == [0, 0])).await;
        peers.exchange_messages().await;
    };
    tokio::join!(run_case(0), run_case(1100));
}

#[tokio::test]
async fn transports_on_their_own_threads_open_and_use_a_tunnel() {
    let mut peers = Peers::start(&issue_credentials(PORT + 1), 0).await;
    peers.dial_listener();
    let [mut dialler, mut listener] = [peers.dialler, peers.listener].map(|transport| {
        let mut transport = AdaptiveTransport::new(transport);
        for _ in 0..10_000 {
            transport.execute(NetworkCommand::Probe {
                address: peers.relay_address,
                scope: Scope::Site,
                payload: vec![0],
            });
        }
        let interval = Duration::from_secs(2);
        transport.review_load(std::time::Instant::now() + interval, || interval);
        assert!(transport.has_worker());
        transport
    });
    dialler.execute(NetworkCommand::Send {
        connection: DIALLED,
        channel: Channel::Live,
        payload: vec![7; 100_000],
    });
    let receive_message =
        async { while !matches!(listener.next_event().await, TransportEvent::Message { .. }) {} };
    (tokio::time::timeout(TIMEOUT, receive_message).await).unwrap();
    assert_eq!(listener.get_metrics().accepted_tunnel_count, 1);
}

#[tokio::test]
async fn a_probe_opens_a_tunnel_that_carries_its_reply() {
    let mut peers = Peers::start(&issue_credentials(PORT + 1), 0).await;
    let build_probe = |address, byte| NetworkCommand::Probe {
        address,
        scope: Scope::Wan,
        payload: vec![byte],
    };
    peers.dialler.execute(build_probe(peers.relay_address, 1));
    (peers.wait_until(|peers, _| peers.count_tunnels() == [1, 1])).await;
    peers.dialler.execute(build_probe(peers.relay_address, 2));
    let source = std::cell::Cell::new(None);
    peers
        .wait_until(|_, event| {
            if let Some(TransportEvent::Probe { address, .. }) = event {
                source.set(Some(address));
            }
            source.get().is_some()
        })
        .await;
    (peers.listener).execute(build_probe(source.get().unwrap(), 3));
    let expected = Some(TransportEvent::Probe {
        address: peers.relay_address,
        payload: vec![3],
    });
    peers.wait_until(|_, event| event == expected).await;
}

#[tokio::test]
async fn a_tunnel_admits_no_certificate_of_another_fleet() {
    let credentials = Authority::from_seed([99; 32], "other").issue_credentials(
        "node",
        "port",
        Role::Node,
        Uplink::Terrestrial,
        [98; 32],
        NEVER_EXPIRES_MS,
    );
    let mut peers = Peers::start(&credentials, 0).await;
    peers.dial_listener();
    peers
        .wait_until(|_, event| {
            assert!(!matches!(event, Some(TransportEvent::Connected { .. })));
            event.is_some()
        })
        .await;
    assert_eq!(peers.dialler.get_metrics().drops["peer_refused"], 1);
}

#[tokio::test]
async fn a_client_with_another_protocol_or_an_oversized_datagram_is_closed() {
    let mut peers = Peers::start(&issue_credentials(PORT + 1), 0).await;
    let address = peers.listener.get_tcp_address().unwrap();
    let clients = tokio::spawn(async move {
        for request in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"hmesh/t1\xff\xff"] {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(request).await.unwrap();
            let mut reply = Vec::new();
            let read_reply =
                tokio::time::timeout(Duration::from_secs(7), stream.read_to_end(&mut reply));
            assert!(read_reply.await.is_ok() && reply.len() <= 8);
        }
    });
    peers.wait_until(|_, _| clients.is_finished()).await;
    clients.await.unwrap();
    peers.connect_peers().await;
}
