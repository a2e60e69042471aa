//! An [`AdaptiveTransport`] behaves the same with and without its thread.

use std::time::{Duration, Instant};

use hmesh_api::{Channel, ConnectionId, NetworkCommand, Scope};
use hmesh_net::{AdaptiveTransport, NetworkConfig, Transport, TransportEvent};

use crate::connections::ACCEPTED;
use crate::virtual_network::{DIALLED, PORT, issue_credentials};

const TIMEOUT: Duration = Duration::from_secs(60);

struct Pair {
    subject: AdaptiveTransport,
    peer: Transport,
    dial: NetworkCommand,
    /// The clocks of the measurements of the load, which only the tests advance.
    load_time: Instant,
    cpu_time: Duration,
}

impl Pair {
    async fn connect() -> Self {
        let config = NetworkConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            ..NetworkConfig::default()
        };
        let [subject, mut peer] = [PORT, PORT + 1]
            .map(|host| Transport::bind(&config, &issue_credentials(host)).unwrap());
        let dial = NetworkCommand::Dial {
            is_slow: false,
            connection: DIALLED,
            address: subject.local_address(),
            scope: Scope::Site,
        };
        peer.execute(dial.clone());
        let mut pair = Self {
            subject: AdaptiveTransport::new(subject),
            peer,
            dial,
            load_time: Instant::now() + Duration::from_secs(2),
            cpu_time: Duration::ZERO,
        };
        pair.measure_load(0, 0);
        let event = pair.receive_event().await;
        assert!(matches!(event, TransportEvent::Connected { .. }));
        pair
    }

    async fn receive_event(&mut self) -> TransportEvent {
        loop {
            tokio::select! {
                _ = self.peer.next_event() => {}
                event = self.subject.next_event() => return event,
                () = tokio::time::sleep(TIMEOUT) => panic!("no event within {TIMEOUT:?}"),
            }
        }
    }

    /// Drives only the peer for `duration`, and returns its events.
    async fn run_peer(&mut self, duration: Duration) -> Vec<TransportEvent> {
        let (deadline, mut events) = (tokio::time::Instant::now() + duration, Vec::new());
        while let Ok(event) = tokio::time::timeout_at(deadline, self.peer.next_event()).await {
            events.push(event);
        }
        events
    }

    /// Sends `packet_count` packets, and ends a measurement of 2.5 s in which the caller has used `cpu_percent`.
    fn measure_load(&mut self, packet_count: usize, cpu_percent: u64) {
        for _ in 0..packet_count {
            self.subject.execute(NetworkCommand::Probe {
                address: self.peer.local_address(),
                scope: Scope::Site,
                payload: vec![0],
            });
        }
        self.load_time += Duration::from_millis(2500);
        self.cpu_time += Duration::from_millis(25 * cpu_percent);
        self.subject.review_load(self.load_time, || self.cpu_time);
    }

    fn send_to_subject(&mut self, payload: Vec<u8>) {
        self.peer.execute(build_send(DIALLED, payload));
    }
}

fn build_send(connection: ConnectionId, payload: Vec<u8>) -> NetworkCommand {
    NetworkCommand::Send {
        connection,
        channel: Channel::Live,
        payload,
    }
}

fn get_payload(event: TransportEvent) -> Option<Vec<u8>> {
    match event {
        TransportEvent::Message { payload, .. } => Some(payload),
        _ => None,
    }
}

#[tokio::test]
async fn messages_keep_their_order_while_the_thread_follows_the_load() {
    let mut pair = Pair::connect().await;
    let expected = Vec::from_iter((0..240).map(|index| vec![index; 100]));
    let (mut received, mut echoed) = (Vec::new(), Vec::new());
    let phases = [
        (1500, 90, false),
        (9000, 15, false),
        (3000, 25, true),
        (0, 90, false),
        (3000, 25, true),
        (3000, 5, false),
    ];
    for (payloads, (packet_count, cpu_percent, has_worker)) in expected.chunks(40).zip(phases) {
        for payload in payloads {
            pair.send_to_subject(payload.clone());
            pair.subject.execute(build_send(ACCEPTED, payload.clone()));
        }
        let events = pair.run_peer(Duration::from_millis(10)).await;
        echoed.extend(events.into_iter().filter_map(get_payload));
        pair.measure_load(packet_count, cpu_percent);
        assert_eq!(pair.subject.has_worker(), has_worker);
    }
    while received.len() < expected.len() || echoed.len() < expected.len() {
        tokio::select! {
            event = pair.peer.next_event() => echoed.extend(get_payload(event)),
            event = pair.subject.next_event() => received.extend(get_payload(event)),
            () = tokio::time::sleep(TIMEOUT) => panic!("no event within {TIMEOUT:?}"),
        }
    }
    assert!(received == expected && echoed == expected);
}

#[tokio::test]
async fn the_thread_stops_reading_when_its_queue_is_full_and_a_close_discards_that() {
    let mut pair = Pair::connect().await;
    pair.measure_load(3000, 50);
    (0..1000).for_each(|_| pair.send_to_subject(vec![0; 10_000]));
    pair.run_peer(Duration::from_millis(190)).await;
    assert!(pair.subject.get_metrics().site.received_bytes < 1 << 20);
    assert!(get_payload(pair.receive_event().await).is_some());
    pair.subject.prepare_turn().await;
    let connection = ACCEPTED;
    pair.subject.execute(NetworkCommand::Close { connection });
    for _ in 0..5 {
        pair.run_peer(Duration::from_millis(25)).await;
        pair.subject.prepare_turn().await;
        assert_eq!(pair.subject.try_next_event(), None);
    }
}

#[tokio::test]
async fn a_stuck_caller_completes_no_handshake_and_then_gets_what_its_socket_holds() {
    let mut pair = Pair::connect().await;
    pair.measure_load(3000, 50);
    let NetworkCommand::Dial { address, scope, .. } = pair.dial else {
        unreachable!()
    };
    let build_probe = |byte| NetworkCommand::Probe {
        address,
        scope,
        payload: vec![byte; 777],
    };
    let former_bytes = pair.subject.get_metrics().site.received_bytes;
    pair.peer.execute(build_probe(1));
    while pair.subject.get_metrics().site.received_bytes < former_bytes + 777 {
        pair.peer.flush();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    pair.peer.execute(build_probe(2));
    pair.peer.execute(NetworkCommand::Dial {
        is_slow: false,
        connection: ConnectionId(DIALLED.0 + 2),
        address,
        scope,
    });
    let is_new = |event: &TransportEvent| matches!(event, TransportEvent::Connected { connection, .. } if *connection != DIALLED);
    let events = pair.run_peer(Duration::from_millis(200)).await;
    assert!(!events.iter().any(is_new));
    pair.subject.prepare_turn().await;
    let events = std::iter::from_fn(|| pair.subject.try_next_event());
    let probes = events.filter(|event| matches!(event, TransportEvent::Probe { .. }));
    assert_eq!(probes.count(), 2);
}
