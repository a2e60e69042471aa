//! Which rule pack and which peers a node trusts after a new disk, a revocation or an expiry.

use std::fs;
use std::time::Duration;

use hmesh_cluster::{get_unix_ms, sleep_until, wait_until};
use hmesh_identity::{Authority, NEVER_EXPIRES_MS, Role, Uplink};

use super::{ADDRESS, NODE, build_file_input, format_failure};
use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_success, read_test_rules};

const PEER: &str = "port-01-002";

/// Publishes `text` through `server` with the credentials in `keys/operator`. A server that has noticed
/// a network partition needs `--force`, because the rules have no `hmesh-id`.
fn publish_rules(fleet: &Fleet, server: &str, text: &str) {
    let directory = fleet.cluster.get_directory().join("published");
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("rules.yml"), text).unwrap();
    let arguments = "rules publish published --operator keys/operator --force";
    expect_success(fleet.build_api_command(server, arguments).output().unwrap());
}

/// Replaces the credentials of each `(name, site, role, expiry time)` with those of one new fleet.
fn enrol_members(fleet: &Fleet, members: &[(&str, &str, Role, i64)]) {
    let authority = Authority::from_seed([0; 32], "rule-packs");
    for (&(name, site, role, expires_ms), seed) in members.iter().zip(1..) {
        let uplink = if site.starts_with("vessel") {
            Uplink::Satellite
        } else {
            Uplink::Terrestrial
        };
        let credentials =
            authority.issue_credentials(name, site, role, uplink, [seed; 32], expires_ms);
        let directory = fleet.cluster.get_directory().join("keys").join(name);
        hmesh_credentials::write_credentials(&directory, &credentials).unwrap();
    }
}

#[test]
fn a_node_with_an_empty_disk_reads_its_file_under_the_published_pack() {
    const FILTERED_ADDRESS: &str = "198.51.100.7";
    let fleet = Fleet::start(&[("port", 1, 2)]);
    let additions = format!(
        "---
title: Own scanner
filter: {{rules: [login_failure], scanner: {{source.ip: {FILTERED_ADDRESS}}}, condition: not scanner}}
---
title: Ten failed logins of one user
name: user_failures
correlation: {{type: event_count, rules: [login_failure], group-by: [user.name], timespan: 1h, condition: {{gte: 10}}}}
"
    );
    publish_rules(
        &fleet,
        PEER,
        &(read_test_rules().remove(0).text + &additions),
    );
    let format_lines = |ports: std::ops::Range<usize>| {
        let lines = ports.map(format_failure);
        Vec::from_iter(lines.flat_map(|line| [line.replace(ADDRESS, FILTERED_ADDRESS), line]))
    };
    let path = fleet.cluster.get_directory().join("auth.log");
    fs::write(&path, format_lines(0..5).join("\n") + "\n").unwrap();
    fleet.restart_node(|config| {
        fleet.run_action(&format!("wipe {NODE}"));
        config.inputs = vec![build_file_input(&path)];
    });
    fleet
        .get_client(PEER)
        .post_events(&format_lines(5..10))
        .unwrap();
    fleet.wait_for_alert("console", "ops", RECOVERY_TIMEOUT);
    fleet.assert_only_alerts("console", &[ADDRESS, "ops"]);
    assert_eq!(fleet.get_score(NODE, FILTERED_ADDRESS), 0.0);
}

#[test]
fn a_pack_that_a_revoked_operator_published_on_a_cut_off_vessel_is_undone_at_the_heal() {
    const VESSEL_NODES: [&str; 2] = ["vessel-01-001", "vessel-01-002"];
    let fleet = Fleet::create(&[("port", 1, 1), ("vessel", 1, 2)], &read_test_rules());
    let members = [
        (NODE, "port-01", Role::Node),
        (VESSEL_NODES[0], "vessel-01", Role::Node),
        (VESSEL_NODES[1], "vessel-01", Role::Node),
        ("console", "console", Role::Console),
        ("operator", "office", Role::Operator),
        ("second-operator", "office", Role::Operator),
    ];
    enrol_members(
        &fleet,
        &members.map(|(name, site, role)| (name, site, role, NEVER_EXPIRES_MS)),
    );
    fleet.cluster.start_all().unwrap();
    let text = read_test_rules().remove(0).text;
    publish_rules(&fleet, NODE, &text.replace("gte: 10", "gte: 8"));
    fleet.run_action("partition vessel-01");
    let arguments = "revoke keys/operator/certificate.pem --operator keys/second-operator";
    expect_success(fleet.build_api_command(NODE, arguments).output().unwrap());
    publish_rules(
        &fleet,
        VESSEL_NODES[0],
        &text.replace("gte: 10", "gte: 1000"),
    );
    fleet.send_failures(VESSEL_NODES[0], ADDRESS, 4);
    fleet.run_action("heal");
    fleet.wait_until_connected();

    // Only the operator's retained pack has a threshold this low.
    fleet.send_failures(VESSEL_NODES[1], ADDRESS, 4);
    for name in [VESSEL_NODES[0], VESSEL_NODES[1], "console"] {
        assert_eq!(
            fleet.wait_for_alert(name, ADDRESS, RECOVERY_TIMEOUT).score,
            8.0
        );
    }
}

#[test]
fn the_open_connections_of_a_node_end_when_its_certificate_expires() {
    let fleet = Fleet::create(&[("port", 1, 2)], &read_test_rules());
    let expires_ms = get_unix_ms() + 20_000;
    enrol_members(
        &fleet,
        &[
            (NODE, "port-01", Role::Node, NEVER_EXPIRES_MS),
            (PEER, "port-01", Role::Node, expires_ms),
            ("console", "console", Role::Console, NEVER_EXPIRES_MS),
        ],
    );
    fleet.cluster.start_all().unwrap();
    fleet.send_failures(PEER, ADDRESS, 1);
    fleet.wait_for_score(1);
    sleep_until(expires_ms + 2000);
    assert!(wait_until(RECOVERY_TIMEOUT, || fleet
        .get_metric("hmesh_drops_total", "peer_expired")
        > 0.0));
    fleet.send_failures(PEER, ADDRESS, 1);
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(fleet.get_score(NODE, ADDRESS), 1.0);
}
