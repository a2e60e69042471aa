use std::num::NonZeroU32;

use hmesh_api::{Channel, NetworkCommand};
use hmesh_net::NetworkConfig;

use crate::connections::{ACCEPTED, LOSSLESS_LINK};
use crate::uplink_scenario::UplinkScenario;
use crate::virtual_network::{DIALLED, PORT, VESSEL, VirtualNetwork};

#[test]
fn backlog_fills_the_link_while_live_messages_stay_fast() {
    for kbit_s in [64, 512] {
        let result = UplinkScenario::new(kbit_s).run_with_seed(1);
        assert!(
            result.goodput_percent >= 80.0 && result.live_delay_ms[1] < 2000,
            "{kbit_s} kbit/s: {result:?}"
        );
    }
}

#[test]
fn live_messages_alone_cost_little_beyond_their_16_kbit_s() {
    let result = UplinkScenario {
        has_backlog: false,
        ..UplinkScenario::new(512)
    }
    .run_with_seed(1);
    assert!(
        result.uplink_kbit_s < 21.0
            && result.downlink_kbit_s < 1.5
            && result.live_delay_ms[1] < 1200,
        "{result:?}"
    );
}

#[test]
fn transfer_resumes_promptly_after_each_outage() {
    let result = UplinkScenario {
        outage_ms: 8000,
        ..UplinkScenario::new(512)
    }
    .run_with_seed(1);
    assert!(result.goodput_percent >= 70.0, "{result:?}");
}

/// Returns the time in which a new connection delivers 100 kB at 512 kbit/s.
fn measure_first_transfer_ms(bytes_per_second: u64) -> u128 {
    let link = hmesh_net::LinkProfile {
        loss_percent: 0.0,
        ..UplinkScenario::new(512).link
    };
    let mut network =
        VirtualNetwork::new(link, &NetworkConfig::default(), 0).connect_hosts(VESSEL, PORT);
    let started_at = network.now;
    let suggestion = NetworkCommand::SuggestRate {
        connection: DIALLED,
        bytes_per_second,
    };
    network.hosts[VESSEL]
        .endpoint
        .execute(started_at, suggestion);
    network.send_message(VESSEL, DIALLED, Channel::Live, vec![0; 100_000]);
    network.advance_ms(10_000);
    (network.hosts[PORT].events[0].0 - started_at).as_millis()
}

#[test]
fn start_up_doubles_the_rate_each_round_trip_and_a_suggested_rate_shortens_it() {
    let [unaided_ms, aided_ms] = [0, 25_000].map(measure_first_transfer_ms);
    assert!(
        unaided_ms < 3500 && aided_ms < 2400,
        "{unaided_ms} ms, and {aided_ms} ms with a suggestion"
    );
}

#[test]
fn cap_of_a_vessel_limits_both_directions() {
    let config = NetworkConfig {
        max_wan_kbit_s: NonZeroU32::new(80),
        ..NetworkConfig::default()
    };
    let mut network = VirtualNetwork::new(LOSSLESS_LINK, &config, 0).connect_hosts(VESSEL, PORT);
    network.send_message(VESSEL, DIALLED, Channel::Live, vec![0; 1 << 20]);
    network.send_message(PORT, ACCEPTED, Channel::Backlog, vec![0; 1 << 20]);
    network.advance_ms(50_000);
    let traffic = network.hosts[VESSEL].endpoint.get_metrics().wan;
    for wire_bytes in [traffic.sent_bytes, traffic.received_bytes] {
        assert!((480_000..510_000).contains(&wire_bytes), "{traffic:?}");
    }
}
