//! Detection while cut off (P3), and completeness after the heal (P6).

use std::thread::sleep;

use hmesh_cluster::get_unix_ms;

use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT};

#[test]
fn attacks_with_halves_on_both_sides_of_a_cut_alert_once_after_the_heal() {
    let fleet = Fleet::start(&[("vessel", 1, 2), ("port", 2, 3)]);
    fleet.run_action("partition vessel-01 port-02 port-01-003");
    fleet.send_attack(["port-01-001", "vessel-01-001"], "192.0.2.1");
    fleet.send_attack(["port-01-001", "port-02-001"], "192.0.2.2");
    fleet.send_attack(["port-01-001", "port-01-003"], "192.0.2.3");
    let three_days_ago_ms = get_unix_ms() - 3 * 86_400_000;
    for node in ["port-01-002", "vessel-01-002"] {
        fleet.send_failures_at(node, "192.0.2.4", 5, three_days_ago_ms);
    }
    fleet.assert_only_alerts("console", &[]);

    fleet.run_action("heal");
    let addresses = ["192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"];
    for address in addresses {
        fleet.wait_for_alert("console", address, RECOVERY_TIMEOUT);
    }
    fleet.assert_only_alerts("console", &addresses);
}

#[test]
fn a_cut_off_vessel_detects_and_its_alert_survives_on_one_disk() {
    let fleet = Fleet::start(&[("vessel", 1, 3), ("port", 1, 2)]);
    fleet.wait_until_connected();
    fleet.run_action("partition vessel-01");
    fleet.send_attack(["vessel-01-001", "vessel-01-002"], "192.0.2.1");
    let aboard = fleet.wait_for_alert("vessel-01-003", "192.0.2.1", DETECTION_TIMEOUT);
    fleet.run_action("kill vessel-01");
    fleet.run_action("wipe vessel-01-001 vessel-01-002");
    fleet.run_action("start vessel-01");
    fleet.assert_only_alerts("console", &[]);

    fleet.run_action("heal");
    assert_eq!(
        fleet
            .wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT)
            .id,
        aboard.id
    );
    fleet.assert_only_alerts("console", &["192.0.2.1"]);
}

/// Cuts off `minority`, which holds `minority_nodes`, from `origin` and `majority_node`.
fn check_only_the_majority_counts_unreachable_evidence(
    fleet: &Fleet,
    minority: &str,
    minority_nodes: [&str; 2],
    [origin, majority_node]: [&str; 2],
) {
    fleet.wait_until_connected();
    fleet.send_failures(origin, "192.0.2.1", 4);
    fleet.send_failures(minority_nodes[0], "192.0.2.2", 4);
    sleep(DETECTION_TIMEOUT);
    fleet.run_action(&format!("partition {minority}"));
    fleet.send_attack(minority_nodes, "192.0.2.3");
    fleet.wait_for_alert(minority_nodes[1], "192.0.2.3", DETECTION_TIMEOUT);
    sleep(RECOVERY_TIMEOUT);

    fleet.send_failures(minority_nodes[0], "192.0.2.1", 6);
    fleet.send_failures(majority_node, "192.0.2.2", 6);
    fleet.wait_for_alert("console", "192.0.2.2", DETECTION_TIMEOUT);
    fleet.assert_only_alerts(minority_nodes[1], &["192.0.2.3"]);

    fleet.run_action("heal");
    fleet.wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT);
    fleet.wait_for_alert("console", "192.0.2.3", RECOVERY_TIMEOUT);
    fleet.assert_only_alerts("console", &["192.0.2.1", "192.0.2.2", "192.0.2.3"]);
}

#[test]
fn only_the_majority_of_a_site_counts_unreachable_evidence() {
    let fleet = Fleet::start(&[("port", 1, 5)]);
    check_only_the_majority_counts_unreachable_evidence(
        &fleet,
        "port-01-004,port-01-005",
        ["port-01-004", "port-01-005"],
        ["port-01-001", "port-01-002"],
    );
}

#[test]
fn only_the_majority_of_shore_sites_counts_unreachable_evidence() {
    let fleet = Fleet::start(&[("port", 3, 2)]);
    check_only_the_majority_counts_unreachable_evidence(
        &fleet,
        "port-03",
        ["port-03-001", "port-03-002"],
        ["port-01-001", "port-02-001"],
    );
}
