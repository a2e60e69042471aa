//! The disk budget bounds a node's whole data directory, and only full archives stop a site.

use std::net::Ipv6Addr;
use std::time::Duration;

use hmesh_cluster::{get_unix_ms, sum_metric, wait_until};
use hmesh_runtime::disk_budget::measure_directory;
use serde_json::json;

use crate::harness::{
    DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT, expect_success, read_test_rules, run_hmesh,
};

const SMALL_NODE: &str = "port-01-006";
const SMALL_BUDGET_MIB: u32 = 16;
const ARCHIVE_BUDGET_MIB: u32 = 40;

/// Returns 2,000 failed logins, each from its own address.
fn build_batch() -> Vec<String> {
    let time_ms = get_unix_ms();
    let build_line = |_| {
        let address = Ipv6Addr::from_bits(rand::random()).to_string();
        let event = json!({"category": "authentication", "outcome": "failure"});
        json!({"@timestamp": time_ms, "event": event, "source.ip": address}).to_string()
    };
    (0..2000).map(build_line).collect()
}

#[test]
fn a_small_node_accepts_events_within_its_budget_until_the_archives_are_full() {
    let fleet = Fleet::create(&[("port", 1, 6), ("plant", 1, 1)], &read_test_rules());
    let small_node = fleet.find_member(SMALL_NODE);
    for node in 0..=small_node {
        let budget_mib = if node == small_node {
            SMALL_BUDGET_MIB
        } else {
            ARCHIVE_BUDGET_MIB
        };
        (fleet.cluster)
            .set_mesh_setting(node, "disk_budget_mib", budget_mib)
            .unwrap();
    }
    fleet.cluster.start_all().unwrap();
    fleet.run_action("partition plant-01");
    let measure_mib = |node| measure_directory(&fleet.cluster.get_data_directory(node), None) >> 20;
    let (client, mut peak_mib) = (fleet.get_client(SMALL_NODE), 0);
    let is_refused = wait_until(Duration::from_secs(240), || {
        peak_mib = peak_mib.max(measure_mib(small_node));
        // A small node's own logs must fit, so it takes one event for each batch of a peer.
        let batch = build_batch();
        // A full archive refuses events before its site does, so the sender fails over.
        (1..=5).any(|number| {
            (fleet.get_client(&format!("port-01-00{number}")))
                .with_timeout(DETECTION_TIMEOUT)
                .build_request(reqwest::Method::POST, "/v1/events")
                .body(batch[1..].join("\n"))
                .send()
                .is_ok_and(|reply| reply.status() == 200)
        });
        std::thread::sleep(Duration::from_millis(200));
        let reply = client
            .build_request(reqwest::Method::POST, "/v1/events")
            .body(batch[0].clone())
            .send()
            .unwrap();
        reply.status() == 503 && reply.text().unwrap().contains("archives of this site")
    });
    assert!(is_refused);
    assert!(peak_mib <= u64::from(SMALL_BUDGET_MIB), "{peak_mib} MiB");
    assert!(measure_mib(1) > 2 * u64::from(SMALL_BUDGET_MIB));
    let metrics = client.get_text("/metrics").unwrap();
    // A leaf has never stored its peers' entries.
    assert_ne!(
        sum_metric(&metrics, "hmesh_storage_deleted_entries_total", "") > 0.0,
        sum_metric(&metrics, "hmesh_leaf", "") == 1.0
    );
    assert_eq!(sum_metric(&metrics, "hmesh_storage_full", ""), 1.0);
    assert!(client.get_text("/readyz").is_err());
    std::thread::sleep(DETECTION_TIMEOUT);
    let log = std::fs::read_to_string(fleet.cluster.get_log_path(small_node)).unwrap();
    assert!(
        log.contains("the archives of this site are full")
            && !log.contains("disk_budget_mib is used up"),
        "{log}"
    );

    fleet.run_action("kill port-01-002 port-01-003 port-01-004");
    for node in 1..4 {
        (fleet.cluster)
            .set_mesh_setting(node, "disk_budget_mib", 1024)
            .unwrap();
    }
    fleet.run_action("start port-01");
    assert!(wait_until(RECOVERY_TIMEOUT, || client
        .get_text("/readyz")
        .is_ok()));
    fleet.send_attack([SMALL_NODE, "port-01-002"], "192.0.2.1");
    fleet.wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT);
}

#[test]
fn a_fleet_with_aged_disks_finds_the_episodes_of_a_vessel_that_was_away() {
    let arguments = "bench steady --topology 24 --history-millions 0.05 --duration-s 10 --rate 20";
    expect_success(run_hmesh(&Vec::from_iter(arguments.split(' '))));
}
