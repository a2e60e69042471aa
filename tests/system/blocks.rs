//! Blocks on real processes. `tests/operations/responding` has real firewalls.

use hmesh_cluster::wait_until;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT, expect_failure, expect_success};

pub const PLAIN_PATH: &str = "/v1/blocks?field=source.ip&format=plain";

pub fn run_operator(fleet: &Fleet, server: &str, command: &str) -> std::process::Output {
    let arguments = format!("{command} --operator keys/operator");
    fleet
        .build_api_command(server, &arguments)
        .output()
        .unwrap()
}

#[track_caller]
pub fn wait_for_list(fleet: &Fleet, node: &str, expected: &str, timeout: std::time::Duration) {
    let fetch_list = || fleet.get_client(node).get_text(PLAIN_PATH).ok();
    let is_listed = wait_until(timeout, || fetch_list().as_deref() == Some(expected));
    assert!(is_listed, "{node} lists {:?}", fetch_list());
}

#[test]
fn a_block_reaches_every_site_and_an_unblock_outlasts_a_cut_and_a_wipe() {
    let fleet = Fleet::start(&[("port", 1, 2), ("vessel", 1, 2)]);
    fleet.wait_until_connected();
    let block = |server, arguments: &str| {
        expect_success(run_operator(&fleet, server, &format!("block {arguments}")))
    };
    block("console", "source.ip ::ffff:203.0.113.9 --for 1h");
    block(
        "port-01-002",
        "source.network 198.51.100.0/24 --for 2d --site vessel-01",
    );
    let both = "198.51.100.0/24\n203.0.113.9\n";
    wait_for_list(&fleet, "port-01-001", "203.0.113.9\n", DETECTION_TIMEOUT);
    wait_for_list(&fleet, "vessel-01-002", both, DETECTION_TIMEOUT);

    fleet.run_action("partition vessel-01");
    let unblock = json!({"action": "unblock", "field": "source.ip", "value": "203.0.113.9"});
    let console = fleet.get_client("console");
    let request = console.build_request(Method::POST, "/v1/blocks/commands");
    assert_eq!(
        request.json(&unblock).send().unwrap().status(),
        StatusCode::OK
    );
    wait_for_list(&fleet, "port-01-002", "", DETECTION_TIMEOUT);
    let is_lacked_at_sea = || {
        let newest = &console.get_json::<Value>("/v1/blocks/commands").unwrap()["commands"][0];
        newest["action"] == "unblock" && newest["lacking_sites"] == json!(["vessel-01"])
    };
    assert!(wait_until(RECOVERY_TIMEOUT, is_lacked_at_sea));
    block("vessel-01-001", "source.ip 192.0.2.7 --for 1h");
    block("vessel-01-001", "source.ip 192.0.2.8 --for 2s");
    for action in ["kill", "wipe", "start"] {
        fleet.run_action(&format!("{action} port-01-001 vessel-01-002"));
    }
    fleet.run_action("heal");
    for node in fleet.list_nodes() {
        let expected = match node.starts_with("port") {
            true => "192.0.2.7\n",
            false => "192.0.2.7\n198.51.100.0/24\n",
        };
        wait_for_list(&fleet, &node, expected, RECOVERY_TIMEOUT);
    }
    wait_for_list(&fleet, "console", "192.0.2.7\n", RECOVERY_TIMEOUT);
    let listed: Value = console.get_json("/v1/blocks").unwrap();
    assert_eq!(listed["blocks"][0]["created_by"], "operator");
}

#[test]
fn a_large_file_is_one_command_and_a_dangerous_block_is_refused() {
    let mut rules = crate::harness::read_test_rules();
    rules.push(hmesh_rules::RuleSource {
        path: "lists/never_block.txt".into(),
        text: "9.9.9.9 # DNS\n".into(),
    });
    let (fleet, node) = (
        Fleet::start_with_rules(&[("port", 1, 2)], &rules),
        "port-01-001",
    );
    let addresses = (0..100_000).map(|index| std::net::Ipv4Addr::from_bits((100 << 24) + index));
    let text = String::from_iter(addresses.map(|address| format!("{address}\r\n")));
    let directory = fleet.cluster.get_directory();
    std::fs::write(
        directory.join("list.txt"),
        format!("\u{feff}# feed\r\n{text}"),
    )
    .unwrap();
    std::fs::write(directory.join("bad.txt"), "192.0.2.1\n192.0.2.256\n").unwrap();
    for (arguments, expected) in [
        ("9.9.9.0/24 --for 1h", "never_block"),
        ("127.0.0.0/16 --for 1h", "an address of the fleet"),
        ("0.0.0.0/0 --for 1h", "larger than"),
        ("192.0.2.1 --for 400d", "within 366 days"),
        (
            "192.0.2.1 --for 1h --site vessel-09",
            "no site \"vessel-09\"",
        ),
        ("--file bad.txt --for 1h", "bad.txt:2"),
    ] {
        let command = format!("block source.ip {arguments}");
        expect_failure(run_operator(&fleet, node, &command), expected);
    }
    expect_success(run_operator(
        &fleet,
        node,
        "block source.ip --file list.txt --for 1h",
    ));
    let client = fleet.get_client("port-01-002");
    let count_lines = || client.get_text(PLAIN_PATH).unwrap().lines().count();
    assert!(wait_until(RECOVERY_TIMEOUT, || count_lines() == 100_000));

    let poll_stream = || client.get_json::<Value>("/v1/decisions/stream").unwrap();
    assert_eq!(poll_stream()["new"].as_array().unwrap().len(), 100_000);
    assert_eq!(poll_stream(), json!({"new": [], "deleted": []}));
    for command in [
        "unblock source.ip 100.0.0.1",
        "block source.ip 100.0.0.2 --for 2h",
    ] {
        expect_success(run_operator(&fleet, "port-01-002", command));
    }
    let head = client.build_request(Method::HEAD, "/v1/decisions/stream");
    assert_eq!(head.send().unwrap().status(), StatusCode::OK);
    let changes = poll_stream();
    assert!(i32::try_from(changes["new"][0]["id"].as_i64().unwrap()).is_ok());
    let list_values = |name: &str| {
        let decisions = changes[name].as_array().unwrap().iter();
        Vec::from_iter(decisions.map(|decision| decision["value"].as_str().unwrap()))
    };
    assert_eq!(list_values("deleted"), ["100.0.0.1"]);
    assert_eq!(list_values("new"), ["100.0.0.2"]);
    let find_decisions = |ip| {
        client
            .get_json::<Value>(&format!("/v1/decisions?ip={ip}"))
            .unwrap()
    };
    assert_eq!(find_decisions("100.0.0.1"), Value::Null);
    assert_eq!(find_decisions("100.0.0.3")[0]["type"], "ban");
}

#[test]
fn an_extended_block_is_sent_again_after_its_former_end_and_a_covered_unblock_fails() {
    let (fleet, node) = (Fleet::start(&[("port", 1, 1)]), "port-01-001");
    wait_for_list(&fleet, node, "", RECOVERY_TIMEOUT);
    let client = fleet.get_client(node);
    let poll_stream = || client.get_json::<Value>("/v1/decisions/stream").unwrap();
    for duration in ["1h", "5s"] {
        let command = format!("block source.ip 198.51.100.5 --for {duration}");
        expect_success(run_operator(&fleet, node, &command));
        if duration == "1h" {
            assert_eq!(poll_stream()["new"][0]["value"], "198.51.100.5");
        }
    }
    // A bouncer that has taken the shorter block drops the value at its end.
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        let changes = poll_stream();
        assert_eq!(changes["deleted"], json!([]));
        changes["new"][0]["value"] == "198.51.100.5"
    }));

    expect_success(run_operator(
        &fleet,
        node,
        "block source.ip 198.51.100.0/24 --for 1h",
    ));
    let unblock = |values: &str| run_operator(&fleet, node, &format!("unblock source.ip {values}"));
    expect_failure(
        unblock("198.51.100.5"),
        "still blocked as part of 198.51.100.0/24",
    );
    expect_success(unblock("198.51.100.5 198.51.100.0/24"));
    wait_for_list(&fleet, node, "", DETECTION_TIMEOUT);
}

#[test]
fn an_error_for_a_bouncer_has_the_message_field_that_crowdsec_requires() {
    let (fleet, node) = (Fleet::start(&[("port", 1, 3)]), "port-01-001");
    fleet.run_action("kill console port-01-001 port-01-002 port-01-003");
    fleet.run_action(&format!("wipe {node}"));
    fleet.run_action(&format!("start {node}"));
    let client = fleet.get_client(node);
    for path in ["/v1/decisions/stream", "/v1/decisions?ip=192.0.2.1"] {
        let send_request = || client.build_request(Method::GET, path).send();
        assert!(wait_until(RECOVERY_TIMEOUT, || send_request().is_ok()));
        let response = send_request().unwrap();
        assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE, "{path}");
        let body: Value = response.json().unwrap();
        assert!(body["message"].is_string(), "{path}: {body}");
    }
}
