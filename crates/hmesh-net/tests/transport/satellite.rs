use std::num::NonZeroU32;

use hmesh_net::NetworkConfig;
use hmesh_proto::Channel;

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
