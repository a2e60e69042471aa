//! Detection without faults: no false alert (P1), timely (P2), exactly once (P5).

use std::time::{Duration, Instant};

use hmesh_cluster::get_unix_ms;

use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn four_events_on_one_node_and_six_on_another_make_ten_on_every_path() {
    let fleet = Fleet::start(&[("vessel", 2, 2), ("port", 2, 2)]);
    fleet.wait_until_connected();
    let attacks = [
        ("192.0.2.1", ["port-01-001", "port-01-002"]),
        ("192.0.2.2", ["port-01-001", "port-02-002"]),
        ("192.0.2.3", ["vessel-01-001", "vessel-01-002"]),
        ("192.0.2.4", ["port-02-001", "vessel-01-002"]),
        ("192.0.2.5", ["vessel-01-001", "vessel-02-002"]),
    ];
    for (address, nodes) in attacks {
        fleet.send_attack(nodes, address);
        let alert = fleet.wait_for_alert("console", address, DETECTION_TIMEOUT);
        assert_eq!((alert.rule.as_str(), alert.score), ("ten_failures", 10.0));
        assert_eq!(alert.sources, nodes);
    }
    fleet.assert_only_alerts("console", &attacks.map(|(address, _)| address));
}

#[test]
fn copies_add_neither_score_nor_a_source_nor_an_alert() {
    let fleet = Fleet::start(&[("port", 1, 3)]);
    fleet.wait_until_connected();
    let nine_events = [
        fleet.send_failures("port-01-001", "192.0.2.1", 4),
        fleet.send_failures("port-01-002", "192.0.2.1", 5),
    ]
    .concat();
    let single_source = fleet.send_failures("port-01-001", "192.0.2.2", 20);
    let attack = fleet.send_attack(["port-01-001", "port-01-002"], "192.0.2.3");
    fleet.assert_only_alerts("console", &["192.0.2.3"]);

    for node in fleet.list_nodes() {
        let copies = [&nine_events[1..], &single_source[..3], &attack].concat();
        fleet.get_client(&node).post_events(&copies).unwrap();
    }
    fleet.assert_only_alerts("console", &["192.0.2.3"]);
    assert_eq!(fleet.get_score("port-01-003", "192.0.2.1"), 9.0);
    assert_eq!(fleet.get_score("port-01-003", "192.0.2.2"), 20.0);
}

#[test]
fn evidence_slides_over_a_window_boundary_but_not_beyond_the_timespan() {
    let fleet = Fleet::start(&[("port", 2, 1)]);
    let boundary_ms = (get_unix_ms() / HOUR_MS - 30) * HOUR_MS;
    for (address, age_ms) in [("192.0.2.1", HOUR_MS - 1), ("192.0.2.2", HOUR_MS)] {
        fleet.send_failures_at("port-01-001", address, 6, boundary_ms);
        fleet.send_failures_at("port-02-001", address, 4, boundary_ms - age_ms);
    }
    let alert = fleet.wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT);
    assert_eq!(alert.event_time.as_millisecond(), boundary_ms);
    fleet.assert_only_alerts("console", &["192.0.2.1"]);
}

/// Returns ten failed logins from `address` that name one host.
fn build_host_stream(address: &str, time_ms: i64) -> Vec<String> {
    let build_line = |index: i64| {
        let event = serde_json::json!({
            "@timestamp": jiff::Timestamp::from_millisecond(time_ms + index).unwrap().to_string(),
            "host": {"name": "crane-7"},
            "event": {"category": "authentication", "outcome": "failure"},
            "source": {"ip": address},
        });
        event.to_string()
    };
    (0..10).map(build_line).collect()
}

#[test]
fn a_collector_in_another_site_with_every_event_prevents_the_alert_or_marks_it_on_its_return() {
    let fleet = Fleet::start(&[("vessel", 1, 2), ("port", 2, 2)]);
    fleet.wait_until_connected();
    let send_stream = |address: &str, age_ms: i64, site: &str, full_node: &str| {
        let lines = build_host_stream(address, get_unix_ms() - age_ms);
        let [first, second] = ["001", "002"].map(|number| format!("{site}-{number}"));
        for (node, range) in [(full_node, 0..10), (&first, 0..5), (&second, 5..10)] {
            fleet.get_client(node).post_events(&lines[range]).unwrap();
        }
    };
    send_stream("192.0.2.1", 0, "port-01", "port-02-002");
    send_stream("192.0.2.2", 0, "vessel-01", "port-02-002");
    send_stream("192.0.2.3", 48 * HOUR_MS, "port-01", "port-02-002");
    fleet.assert_only_alerts("console", &[]);

    fleet.run_action("partition vessel-01");
    send_stream("192.0.2.4", 0, "port-01", "vessel-01-002");
    let alert = fleet.wait_for_alert("console", "192.0.2.4", DETECTION_TIMEOUT);
    fleet.run_action("heal");
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    let path = format!("/v1/alerts/{}", alert.id);
    while fleet
        .get_client("console")
        .get_json::<serde_json::Value>(&path)
        .unwrap()["single_source"]
        != true
    {
        assert!(Instant::now() < deadline, "the alert is not marked");
        std::thread::sleep(Duration::from_millis(250));
    }
    fleet.assert_only_alerts("console", &["192.0.2.4"]);
}
