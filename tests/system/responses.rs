//! Automatic blocks, and annotations between a vessel and the shore, on real processes.

use std::time::Duration;

use hmesh_cluster::{get_unix_ms, wait_until};
use jiff::Timestamp;
use reqwest::Method;
use serde_json::{Value, json};

use crate::blocks::{run_operator, wait_for_list};
use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT, expect_success, read_test_rules};

const HOUR_MS: i64 = 3_600_000;
const CREW: [&str; 2] = ["vessel-01-001", "vessel-01-002"];
const PORT: [&str; 2] = ["port-01-001", "port-01-002"];

fn start_responding_fleet(sizes: &[(&str, u16, usize)]) -> Fleet {
    let mut rules = read_test_rules();
    rules[0].text += "respond: {block: source.ip, duration: 4h}\n";
    let fleet = Fleet::start_with_rules(sizes, &rules);
    fleet.wait_until_connected();
    fleet
}

#[track_caller]
fn wait_for_lists(fleet: &Fleet, expected: &str, timeout: Duration) {
    for server in fleet.list_nodes().into_iter().chain(["console".to_owned()]) {
        wait_for_list(fleet, &server, expected, timeout);
    }
}

/// Sends the request `path` about the incident of the alert `id` to `server`.
#[track_caller]
fn annotate_incident(fleet: &Fleet, server: &str, id: &str, path: &str, body: Value) {
    let method = if path == "notes" {
        Method::POST
    } else {
        Method::PUT
    };
    let request =
        (fleet.get_client(server)).build_request(method, &format!("/v1/incidents/{id}/{path}"));
    assert_eq!(request.json(&body).send().unwrap().status(), 200);
}

fn build_mute() -> Value {
    let until = Timestamp::from_millisecond(get_unix_ms() + 24 * HOUR_MS).unwrap();
    json!({"rule": "ten_failures", "until": until.to_string()})
}

/// Sends an attack that is dated `age_ms` ago, and returns its alert's id once `nodes[0]` lists it.
#[track_caller]
fn send_dated_attack(fleet: &Fleet, nodes: [&str; 2], address: &str, age_ms: i64) -> String {
    let (time_ms, client) = (get_unix_ms() - age_ms, fleet.get_client(nodes[0]));
    let former_count = client.list_alerts().unwrap().len();
    for node in nodes {
        fleet.send_failures_at(node, address, 5, time_ms);
    }
    let find_alert = || {
        let mut alerts = client.list_alerts().unwrap().into_iter().skip(former_count);
        alerts.find(|alert| alert.format_entity() == address)
    };
    assert!(wait_until(DETECTION_TIMEOUT, || find_alert().is_some()));
    find_alert().unwrap().id
}

#[test]
fn a_cut_off_vessel_blocks_and_every_node_ends_with_the_same_blocks() {
    let fleet = start_responding_fleet(&[("port", 1, 2), ("vessel", 2, 7)]);
    fleet.send_attack(PORT, "203.0.113.1");
    fleet.send_failures(PORT[0], "203.0.113.99", 10);
    wait_for_lists(&fleet, "203.0.113.1\n", DETECTION_TIMEOUT);

    fleet.run_action("partition vessel-01");
    let lines = ["203.0.113.2", "203.0.113.3"].map(|address| fleet.send_attack(CREW, address));
    for node in fleet
        .list_nodes()
        .iter()
        .filter(|name| name.starts_with("vessel-01"))
    {
        wait_for_list(
            &fleet,
            node,
            "203.0.113.1\n203.0.113.2\n203.0.113.3\n",
            DETECTION_TIMEOUT,
        );
    }
    expect_success(run_operator(
        &fleet,
        "console",
        "unblock source.ip 203.0.113.3",
    ));
    expect_success(run_operator(
        &fleet,
        CREW[1],
        "unblock source.ip 203.0.113.1",
    ));
    wait_for_list(
        &fleet,
        CREW[0],
        "203.0.113.2\n203.0.113.3\n",
        DETECTION_TIMEOUT,
    );
    for action in ["kill", "wipe", "start"] {
        fleet.run_action(&format!(
            "{action} console {} {} vessel-02-007",
            PORT[0], CREW[0]
        ));
    }
    fleet.run_action("heal");
    wait_for_lists(&fleet, "203.0.113.2\n", RECOVERY_TIMEOUT);

    for (node, lines) in PORT.iter().zip(lines[1].chunks(5)) {
        fleet.get_client(node).post_events(lines).unwrap();
    }
    fleet.send_attack(["vessel-02-001", "vessel-02-002"], "203.0.113.3");
    fleet.send_attack(["vessel-02-001", "vessel-02-002"], "203.0.113.4");
    wait_for_lists(&fleet, "203.0.113.2\n203.0.113.4\n", RECOVERY_TIMEOUT);
    let id = fleet
        .wait_for_alert("console", "203.0.113.4", DETECTION_TIMEOUT)
        .id;
    let is_applied = || {
        let reply: Value = fleet
            .get_client("console")
            .get_json("/v1/blocks/commands")
            .unwrap();
        let newest = &reply["commands"][0];
        newest["alert_id"] == id
            && newest["applied_sites"] == json!(["port-01", "vessel-01", "vessel-02"])
    };
    assert!(wait_until(RECOVERY_TIMEOUT, is_applied));
}

#[test]
fn a_mute_ashore_prevents_a_block_everywhere_and_a_mute_on_board_only_there() {
    let fleet = start_responding_fleet(&[("port", 1, 2), ("vessel", 1, 2)]);
    // The blocks of these alerts have ended.
    let id = send_dated_attack(&fleet, PORT, "203.0.113.1", 5 * HOUR_MS);
    fleet.wait_for_alert("console", "203.0.113.1", DETECTION_TIMEOUT);
    annotate_incident(&fleet, "console", &id, "mute", build_mute());
    let id = send_dated_attack(&fleet, CREW, "203.0.113.2", 5 * HOUR_MS);
    annotate_incident(&fleet, CREW[0], &id, "mute", build_mute());
    // A mute precedes this block on the same links.
    fleet.send_attack(PORT, "203.0.113.3");
    wait_for_lists(&fleet, "203.0.113.3\n", DETECTION_TIMEOUT);

    fleet.run_action("partition vessel-01");
    for address in ["203.0.113.1", "203.0.113.2", "203.0.113.4"] {
        send_dated_attack(&fleet, CREW, address, 0);
    }
    for node in CREW {
        wait_for_list(
            &fleet,
            node,
            "203.0.113.3\n203.0.113.4\n",
            DETECTION_TIMEOUT,
        );
    }
    fleet.run_action("heal");
    wait_for_list(
        &fleet,
        PORT[0],
        "203.0.113.2\n203.0.113.3\n203.0.113.4\n",
        RECOVERY_TIMEOUT,
    );
}

#[test]
fn a_single_source_mark_lifts_a_block() {
    let fleet = start_responding_fleet(&[("port", 1, 3)]);
    let time = Timestamp::now().to_string();
    let lines = Vec::from_iter((0..10).map(|id| {
        let event = json!({"id": id.to_string(), "category": "authentication", "outcome": "failure"});
        json!({"@timestamp": time, "host.name": "server", "event": event, "source.ip": "203.0.113.1"}).to_string()
    }));
    for (node, lines) in PORT.iter().zip(lines.chunks(5)) {
        fleet.get_client(node).post_events(lines).unwrap();
    }
    wait_for_lists(&fleet, "203.0.113.1\n", DETECTION_TIMEOUT);
    fleet.get_client("port-01-003").post_events(&lines).unwrap();
    // The console checks again when a site regains a node.
    fleet.run_action(&format!("kill {}", PORT[1]));
    fleet.run_action(&format!("start {}", PORT[1]));
    wait_for_lists(&fleet, "", 2 * RECOVERY_TIMEOUT);
}

/// Waits until the incident of the alert `id` has `state` and `notes` at `server`.
#[track_caller]
fn wait_for_incident(
    fleet: &Fleet,
    server: &str,
    id: &str,
    (state, notes): (&str, &[&str]),
    timeout: Duration,
) {
    let read_incident = || {
        let reply: Value = fleet
            .get_client(server)
            .get_json(&format!("/v1/incidents/{id}"))
            .ok()?;
        let history = reply["history"].as_array()?.iter();
        let notes = history.filter_map(|item| {
            Some(format!(
                "{}: {}",
                item["user"].as_str()?,
                item["text"].as_str()?
            ))
        });
        Some((
            reply["incident"]["state"].as_str()?.to_owned(),
            Vec::from_iter(notes),
        ))
    };
    let is_expected =
        || read_incident().is_some_and(|actual| actual.0 == state && actual.1 == notes);
    assert!(
        wait_until(timeout, is_expected),
        "{server} has {:?}",
        read_incident()
    );
}

#[test]
fn annotations_travel_both_ways_through_a_cut_and_wipes() {
    let fleet = Fleet::start(&[("port", 1, 2), ("vessel", 2, 2)]);
    fleet.wait_until_connected();
    // The incident starts ashore, and its latest alert never involves the vessel.
    let shore_id = send_dated_attack(&fleet, PORT, "203.0.113.1", 0);
    fleet.wait_for_alert("console", "203.0.113.1", DETECTION_TIMEOUT);
    annotate_incident(
        &fleet,
        "console",
        &shore_id,
        "notes",
        json!({"text": "Known scanner"}),
    );
    let id = send_dated_attack(&fleet, CREW, "203.0.113.1", HOUR_MS + 1000);
    annotate_incident(
        &fleet,
        "console",
        &shore_id,
        "state",
        json!({"state": "acknowledged"}),
    );
    wait_for_incident(
        &fleet,
        CREW[1],
        &id,
        ("acknowledged", &["admin: Known scanner"]),
        DETECTION_TIMEOUT,
    );

    fleet.run_action("partition vessel-01");
    annotate_incident(&fleet, CREW[1], &id, "notes", json!({"text": "Unplugged"}));
    annotate_incident(
        &fleet,
        CREW[1],
        &id,
        "state",
        json!({"state": "closed", "reason": "solved"}),
    );
    annotate_incident(
        &fleet,
        "console",
        &id,
        "notes",
        json!({"text": "Check the bridge"}),
    );
    let on_board = [
        "admin: Known scanner",
        "admin: Unplugged",
        "admin: Check the bridge",
    ];
    wait_for_incident(
        &fleet,
        CREW[0],
        &id,
        ("closed", &on_board[..2]),
        DETECTION_TIMEOUT,
    );
    fleet.run_action("heal");
    let ashore = [
        on_board[0],
        "admin at vessel-01-002: Unplugged",
        "admin at vessel-01-002: Closed on board: solved",
        on_board[2],
    ];
    let wait_for_incidents = || {
        wait_for_incident(
            &fleet,
            "console",
            &id,
            ("acknowledged", &ashore),
            RECOVERY_TIMEOUT,
        );
        for node in CREW {
            wait_for_incident(&fleet, node, &id, ("closed", &on_board), RECOVERY_TIMEOUT);
        }
    };
    wait_for_incidents();
    for action in ["kill", "wipe", "start"] {
        fleet.run_action(&format!("{action} console {}", CREW[1]));
    }
    wait_for_incidents();
    annotate_incident(&fleet, CREW[0], &id, "state", json!({"state": "open"}));
    wait_for_incident(&fleet, "console", &id, ("open", &ashore), RECOVERY_TIMEOUT);
    annotate_incident(&fleet, "console", &id, "state", json!({"state": "closed"}));
    wait_for_incident(
        &fleet,
        CREW[1],
        &id,
        ("closed", &on_board),
        DETECTION_TIMEOUT,
    );
}
