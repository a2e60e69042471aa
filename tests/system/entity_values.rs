//! `hmesh entity` with a typed value, with original lines, and with a file of indicators.

use hmesh_cluster::wait_until;
use serde_json::{Value, json};

use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_failure, expect_success};

fn run_entity_command(fleet: &Fleet, name: &str, options: &str) -> String {
    let mut command = fleet.build_api_command(name, &format!("entity {options}"));
    expect_success(command.output().unwrap())
}

/// Waits until the values of `list.txt` have the `expected` sites, and the missing and unanswered sites.
#[track_caller]
fn wait_for_check(fleet: &Fleet, name: &str, expected: Value) {
    let mut summary = Value::Null;
    let has_matched = wait_until(RECOVERY_TIMEOUT, || {
        let output = run_entity_command(fleet, name, "--values list.txt --json");
        let report: Value = output.parse().unwrap();
        let list_items = |field: &str| report[field].as_array().unwrap().iter();
        let sites = list_items("matches").map(|found| {
            (
                found["value"].as_str().unwrap().to_owned(),
                found["sites"].clone(),
            )
        });
        let missing = list_items("missing_sites").map(|missing| missing["site"].clone());
        summary = json!([
            Value::from_iter(sites),
            Value::from_iter(missing),
            report["unanswered_sites"]
        ]);
        summary == expected
    });
    assert!(has_matched, "{summary}");
}

#[test]
fn a_file_of_indicators_is_checked_across_a_cut_and_names_the_sites_that_did_not_answer() {
    let fleet = Fleet::start(&[("port", 2, 2), ("vessel", 1, 2)]);
    let absent = (0..10_000).map(|index| format!("10.1.{}.{}\r\n", index / 256, index % 256));
    let text = "\u{feff}# feed\r\n203[.]0[.]113[.]9\r\n\"198.51.100.0/24\"\r\nPORT-02-002 \r\nhxxp://192.0.2.7/a\r\n"
        .to_owned()
        + &String::from_iter(absent);
    let bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    std::fs::write(fleet.cluster.get_directory().join("list.txt"), bytes).unwrap();
    let old_ms = jiff::Timestamp::now().as_millisecond() - 20 * 86_400_000;
    fleet.send_failures_at("port-01-001", "203.0.113.9", 2, old_ms);
    fleet.send_failures_at("port-02-002", "198.51.100.77", 1, old_ms);
    fleet.send_failures("vessel-01-002", "203.0.113.9", 1);
    fleet.send_failures("port-01-002", "203.0.113.90", 1);
    let mut sites = json!({
        "203.0.113.9": ["port-01", "vessel-01"],
        "198.51.100.0/24": ["port-02"],
        "port-02-002": ["port-02"],
    });
    wait_for_check(&fleet, "console", json!([sites, [], []]));

    fleet.run_action("partition vessel-01");
    let line = fleet
        .send_failures("vessel-01-001", "192.0.2.7", 1)
        .remove(0);
    let on_board = json!({"203.0.113.9": ["vessel-01"], "192.0.2.7": ["vessel-01"]});
    wait_for_check(&fleet, "vessel-01-002", json!([on_board, [], []]));
    wait_for_check(&fleet, "console", json!([sites, ["vessel-01"], []]));
    let output = run_entity_command(&fleet, "console", "203.0.113.9:22 --lines");
    assert!(output.contains("  (the node is unreachable)\n"), "{output}");

    fleet.run_action("heal");
    sites["192.0.2.7"] = json!(["vessel-01"]);
    wait_for_check(&fleet, "console", json!([sites, [], []]));
    let output = run_entity_command(&fleet, "console", "192[.]0[.]2[.]7 --lines");
    assert!(output.contains(&format!("  {line}\n")), "{output}");

    // The ports mirror each other and the vessel.
    fleet.run_action("kill port-01 port-02");
    let mut command = fleet.build_api_command("console", "entity --values list.txt");
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    for expected in [
        "values: 10004 (addresses: 10002,",
        "did not answer: port-02",
    ] {
        assert!(text.contains(expected), "{text}");
    }
    expect_failure(output, "no site answered");
}

#[test]
fn events_with_one_id_have_their_own_lines_and_bad_values_are_refused() {
    let fleet = Fleet::start(&[("port", 1, 1)]);
    let first = fleet
        .send_failures("port-01-001", "203.0.113.1", 1)
        .remove(0);
    let second = first.replace("203.0.113.1", "203.0.113.2");
    let client = fleet.get_client("port-01-001");
    client.post_events(std::slice::from_ref(&second)).unwrap();
    for (address, line) in [("203.0.113.1", first), ("203.0.113.2", second)] {
        let path = format!("/v1/entity?field=source.ip&value={address}&lines=true");
        let report: Value = client.get_json(&path).unwrap();
        let expected =
            json!({"status": "found", "line": line, "truncated": false, "verified": true});
        assert_eq!(report["events"][0]["original"], expected);
    }
    for (values, expected) in [
        (
            vec!["a", "10.0.0.300"],
            "values[1]: \"10.0.0.300\" is not an IP address",
        ),
        (
            vec!["a"; 10_001],
            "values has 10001 items, but the limit is 10000",
        ),
    ] {
        let request = client.build_request(reqwest::Method::POST, "/v1/entity/values");
        let response = request.json(&json!({"values": values})).send().unwrap();
        assert_eq!(response.status(), 400);
        let reply: Value = response.json().unwrap();
        assert!(
            reply["error"].as_str().unwrap().starts_with(expected),
            "{reply}"
        );
    }
    let mut command = fleet.build_api_command("port-01-001", "entity --values absent.txt");
    expect_failure(command.output().unwrap(), "cannot read absent.txt");
}
