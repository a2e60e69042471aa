//! P2 ashore during a storm of another rule's alerts.

use std::time::Duration;

use hmesh_cluster::{get_unix_ms, wait_until};
use hmesh_rules::RuleSource;
use jiff::Timestamp;
use serde_json::json;

use crate::harness::{DETECTION_TIMEOUT, Fleet, read_test_rules};

const STORM_ALERT_COUNT: usize = 100_000;
const ATTACK_COUNT: usize = 12;
const STORM_RULES: &str = "
title: Port touch
name: port_touch
logsource: {product: any}
detection: {selection: {event.action: deny}, condition: selection}
---
title: Two port touches
name: two_touches
level: high
correlation: {type: event_count, rules: [port_touch], group-by: [source.ip], timespan: 1h, condition: {gte: 2}}
";

#[test]
fn a_storm_of_alerts_ashore_delays_no_alert_of_another_rule() {
    let mut rules = read_test_rules();
    rules.push(RuleSource {
        path: "storm.yml".into(),
        text: STORM_RULES.into(),
    });
    let fleet = Fleet::start_with_rules(&[("port", 2, 2)], &rules);
    fleet.wait_until_connected();
    let time = Timestamp::now().to_string();
    // Half of the storm lies in one site, and half in both.
    let half = STORM_ALERT_COUNT / 2;
    for (node, indexes) in [
        ("port-01-001", 0..2 * half),
        ("port-01-002", 0..half),
        ("port-02-001", half..2 * half),
    ] {
        let lines = Vec::from_iter(indexes.map(|index| {
            let address = std::net::Ipv4Addr::from_bits(10 << 24 | index as u32);
            json!({"@timestamp": time, "host.name": node, "event.action": "deny", "source.ip": address})
                .to_string()
        }));
        for request in lines.chunks(5000) {
            fleet.get_client(node).post_events(request).unwrap();
        }
    }
    let mut sent_times_ms = Vec::new();
    for index in 0..ATTACK_COUNT {
        let nodes = ["port-01-001", ["port-01-002", "port-02-001"][index % 2]];
        fleet.send_attack(nodes, &format!("192.0.2.{index}"));
        sent_times_ms.push((format!("192.0.2.{index}"), get_unix_ms()));
        std::thread::sleep(Duration::from_millis(500));
    }
    let (mut sequence, mut latencies_ms) = (0, Vec::new());
    wait_until(Duration::from_secs(60), || {
        let page = fleet
            .get_client("console")
            .get_alert_page(sequence, 1)
            .unwrap();
        for alert in page.alerts {
            sequence = alert.sequence;
            let attack =
                (sent_times_ms.iter()).find(|(address, _)| *address == alert.format_entity());
            latencies_ms
                .extend(attack.map(|(_, sent_ms)| alert.received_at.as_millisecond() - sent_ms));
        }
        latencies_ms.len() == ATTACK_COUNT
    });
    println!("latencies of the first {sequence} alerts' attacks: {latencies_ms:?} ms");
    latencies_ms.retain(|latency_ms| *latency_ms <= DETECTION_TIMEOUT.as_millis() as i64);
    assert_eq!(latencies_ms.len(), ATTACK_COUNT);
}
