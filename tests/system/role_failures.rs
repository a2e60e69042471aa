//! Detection stays timely in the first seconds after any role or site fails (P2, P8).

use std::collections::BTreeSet;
use std::thread::sleep;

use serde_json::Value;

use crate::harness::{DETECTION_TIMEOUT, Fleet};

/// Returns the nodes that have a role, and the others.
fn split_by_role(fleet: &Fleet, has_role: impl Fn(&Value) -> bool) -> (Vec<String>, Vec<String>) {
    let nodes = fleet.list_nodes().into_iter();
    nodes.partition(|node| has_role(&fleet.get_client(node).get_json("/v1/roles").unwrap()))
}

#[test]
fn a_half_built_window_survives_the_loss_of_all_three_ring_owners() {
    let fleet = Fleet::start(&[("port", 4, 3)]);
    fleet.wait_until_connected();
    let get_owners = |node: String| {
        let reply: Value = fleet
            .get_client(&node)
            .get_json("/v1/owners?rule=ten_failures&value=192.0.2.1")
            .unwrap();
        serde_json::from_value::<Vec<String>>(reply["ring_owners"].clone()).unwrap()
    };
    let owners: BTreeSet<String> = fleet
        .list_nodes()
        .into_iter()
        .flat_map(get_owners)
        .collect();
    assert_eq!(owners.len(), 3, "{owners:?}");
    let mut survivors = fleet.list_nodes();
    survivors.retain(|node| !owners.contains(node));
    fleet.send_failures(&survivors[0], "192.0.2.1", 5);
    sleep(DETECTION_TIMEOUT);

    let targets = Vec::from_iter(owners).join(" ");
    fleet.run_action(&format!("kill {targets}"));
    fleet.send_failures(survivors.last().unwrap(), "192.0.2.1", 5);
    assert_eq!(
        fleet
            .wait_for_alert("console", "192.0.2.1", DETECTION_TIMEOUT)
            .score,
        10.0
    );
    fleet.run_action(&format!("start {targets}"));
    fleet.assert_only_alerts("console", &["192.0.2.1"]);
}

#[test]
fn a_paused_tree_root_delays_no_alert_and_repeats_none_when_it_resumes() {
    let fleet = Fleet::start(&[("port", 1, 6)]);
    fleet.wait_until_connected();
    let (roots, others) = split_by_role(&fleet, |roles| roles["tree_root"] == true);
    assert_eq!(roots.len(), 1);
    fleet.run_action(&format!("pause {}", roots[0]));
    fleet.send_attack([&others[0], &others[1]], "192.0.2.1");
    fleet.wait_for_alert("console", "192.0.2.1", DETECTION_TIMEOUT);
    fleet.run_action(&format!("resume {}", roots[0]));
    fleet.assert_only_alerts("console", &["192.0.2.1"]);
}

/// Kills a node that has a role in the vessel's uplink, then attacks the vessel.
fn check_uplink_failover(has_role: impl Fn(&Value) -> bool) {
    let fleet = Fleet::start(&[("vessel", 1, 3), ("port", 2, 3)]);
    fleet.wait_until_connected();
    let (victims, _) = split_by_role(&fleet, has_role);
    let mut survivors = fleet.list_nodes();
    survivors.retain(|node| *node != victims[0]);
    fleet.run_action(&format!("kill {}", victims[0]));
    fleet.send_attack([survivors.last().unwrap(), &survivors[0]], "192.0.2.1");
    fleet.send_attack([&survivors[0], &survivors[1]], "192.0.2.2");
    fleet.assert_only_alerts("console", &["192.0.2.1", "192.0.2.2"]);
}

#[test]
fn a_vessel_stays_connected_when_its_gateway_is_killed() {
    check_uplink_failover(|roles| roles["gateway"] == true);
}

#[test]
fn a_vessel_stays_connected_when_its_mirror_is_killed() {
    check_uplink_failover(|roles| roles["uplink_sites"][0] == "vessel-01");
}

#[test]
fn detection_across_sites_continues_without_any_one_site() {
    let fleet = Fleet::start(&[("port", 3, 2)]);
    let rounds = [
        ("port-01", ["port-02-001", "port-03-001"], "192.0.2.1"),
        ("port-02", ["port-01-001", "port-03-002"], "192.0.2.2"),
        ("port-03", ["port-01-002", "port-02-002"], "192.0.2.3"),
    ];
    for (site, nodes, address) in rounds {
        fleet.wait_until_connected();
        fleet.run_action(&format!("kill {site}"));
        fleet.send_attack(nodes, address);
        fleet.wait_for_alert("console", address, DETECTION_TIMEOUT);
        fleet.run_action(&format!("start {site}"));
    }
    fleet.assert_only_alerts("console", &rounds.map(|(_, _, address)| address));
}
