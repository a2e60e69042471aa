//! Measures what the transport costs an ordinary node, over loopback sockets.
//!
//! Run `cargo run --release -p hmesh-net --example measure_cpu`. Each node is a thread with its own
//! runtime and four connections, and sends 15 messages a second on randomly chosen ones.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use hmesh_api::{Channel, ConnectionId, NetworkCommand, Scope};
use hmesh_identity::{Authority, NEVER_EXPIRES_MS, Role, Uplink};
use hmesh_net::{NetworkConfig, Transport, TransportEvent};
use rand::seq::IndexedRandom;
use rustix::time::{ClockId, clock_gettime};

const ENDPOINT_COUNT: usize = 40;
const WARM_UP: Duration = Duration::from_secs(3);
const MEASUREMENT: Duration = Duration::from_secs(15);

static ADDRESSES: [OnceLock<SocketAddr>; ENDPOINT_COUNT] =
    [const { OnceLock::new() }; ENDPOINT_COUNT];

/// Returns the thread's CPU seconds, the packets sent and the messages received during `duration`.
async fn exchange_messages(
    transport: &mut Transport,
    connections: &mut Vec<ConnectionId>,
    duration: Duration,
) -> [f64; 3] {
    let get_cpu_seconds = || {
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))
            .unwrap()
            .as_secs_f64()
    };
    let (start, cpu_seconds_before) = (Instant::now(), get_cpu_seconds());
    let packets_before = transport.get_metrics().site.sent_packets;
    let mut message_count = 0.0;
    let mut interval = tokio::time::interval_at(
        (start + Duration::from_millis(rand::random_range(0..66))).into(),
        Duration::from_secs(1) / 15,
    );
    while start.elapsed() < duration {
        tokio::select! {
            event = transport.next_event() => match event {
                TransportEvent::Connected { connection, .. } => connections.push(connection),
                TransportEvent::Message { .. } => message_count += 1.0,
                other => panic!("unexpected {other:?}"),
            },
            _ = interval.tick() => if let Some(&connection) = connections.choose(&mut rand::rng()) {
                transport.execute(NetworkCommand::Send { connection, channel: Channel::Live, payload: vec![0; 200] });
            },
        }
    }
    let packet_count = transport.get_metrics().site.sent_packets - packets_before;
    [
        get_cpu_seconds() - cpu_seconds_before,
        packet_count as f64,
        message_count,
    ]
}

#[tokio::main(flavor = "current_thread")]
async fn run_node(index: usize) -> [f64; 3] {
    let credentials = Authority::from_seed([255; 32], "fleet").issue_credentials(
        &format!("node-{index}"),
        "port",
        Role::Node,
        Uplink::Terrestrial,
        [index as u8; 32],
        NEVER_EXPIRES_MS,
    );
    let config = NetworkConfig {
        listen: ([127, 0, 0, 1], 0).into(),
        ..NetworkConfig::default()
    };
    let mut transport = Transport::bind(&config, &credentials).unwrap();
    ADDRESSES[index].set(transport.local_address()).unwrap();
    for distance in [1, 2] {
        transport.execute(NetworkCommand::Dial {
            is_slow: false,
            connection: ConnectionId(2 * distance as u64),
            address: *ADDRESSES[(index + distance) % ENDPOINT_COUNT].wait(),
            scope: Scope::Site,
        });
    }
    let mut connections = Vec::new();
    exchange_messages(&mut transport, &mut connections, WARM_UP).await;
    exchange_messages(&mut transport, &mut connections, MEASUREMENT).await
}

fn main() {
    let threads: Vec<_> = (0..ENDPOINT_COUNT)
        .map(|index| std::thread::spawn(move || run_node(index)))
        .collect();
    let results: Vec<_> = threads
        .into_iter()
        .map(|thread| thread.join().unwrap())
        .collect();
    let [cpu_share, packet_rate, message_rate] = [0, 1, 2].map(|index| {
        results.iter().map(|result| result[index]).sum::<f64>()
            / ENDPOINT_COUNT as f64
            / MEASUREMENT.as_secs_f64()
    });
    println!(
        "per node: {:.3}% of a core, {message_rate:.1} messages/s received, {packet_rate:.1} packets/s sent",
        cpu_share * 100.0
    );
}
