//! A pack's parsers in the offline commands and on a running fleet.

use hmesh_cluster::wait_until;
use jiff::Timestamp;
use serde_json::Value;

use crate::harness::{
    Fleet, RECOVERY_TIMEOUT, expect_failure, expect_success, read_test_rules, run_hmesh,
};
use crate::rules_commands::run_rules_test;

/// Returns a rule directory with the test rules and the first example of the parsers' manual.
fn write_pack() -> tempfile::TempDir {
    let manual = include_str!("../../docs/parsers.md");
    let (_, example) = manual.split_once("```yaml\n").unwrap();
    let mut sources = read_test_rules();
    sources.push(hmesh_rules::RuleSource {
        path: "parsers/winch.yml".into(),
        text: example.split_once("```").unwrap().0.into(),
    });
    let directory = tempfile::tempdir().unwrap();
    hmesh_cluster::write_rules(directory.path(), &sources).unwrap();
    directory
}

/// Returns five failed logins that `host` has logged at `time`.
fn format_failures(time: Timestamp, host: &str, address: &str) -> Vec<String> {
    let format_line =
        |index| format!("{time} {host} winchd[7]: login refused for {host}-{index} from {address}");
    (0..5).map(format_line).collect()
}

#[test]
fn the_offline_commands_use_the_parsers_of_a_directory() {
    let directory = write_pack();
    let rules = directory.path().to_str().unwrap();
    let report = expect_success(run_hmesh(&["rules", "check", rules]));
    assert!(
        report.contains("parsers: 1") && report.contains("needs release 0.3"),
        "{report}"
    );
    let time = Timestamp::now();
    let logs = ["deck-1", "deck-2"].map(|host| format_failures(time, host, "192.0.2.7"));
    let alerts = run_rules_test(rules, &logs);
    assert!(alerts.iter().any(|alert| alert["rule"] == "ten_failures"));

    let log = format!("{rules}/winch.log");
    std::fs::write(&log, format!("{}\n", logs[0][0])).unwrap();
    let output = expect_success(run_hmesh(&["parse", "--rules", rules, &log]));
    assert_eq!(output.parse::<Value>().unwrap()["source.ip"], "192.0.2.7");
    let summary = String::from_utf8(run_hmesh(&["parse", &log]).stderr).unwrap();
    assert!(
        summary.contains(&format!("winchd: 1\n    {}", logs[0][0])),
        "{summary}"
    );
    let output = run_hmesh(&["parse", "--format", "parser:winch", &log]);
    expect_failure(output, "unknown format `parser:winch`");
}

#[test]
fn a_published_parser_reaches_a_vessel_after_a_cut_and_each_line_counts_once() {
    let fleet = Fleet::start(&[("port", 1, 2), ("vessel", 1, 2)]);
    let post_failures = |node, time, host, address| {
        let lines = format_failures(time, host, address);
        fleet.get_client(node).post_events(&lines).unwrap();
    };
    let time = Timestamp::now();
    post_failures("port-01-001", time, "deck-1", "192.0.2.1");
    let health = fleet
        .get_client("port-01-001")
        .get_json::<Value>("/v1/inputs/health");
    let sample = &health.unwrap()["problems"][0]["sample"];
    assert_eq!(*sample, format_failures(time, "deck-1", "192.0.2.1")[0]);

    let directory = write_pack();
    let run_publish = |options: &str| {
        let arguments = format!("rules publish --operator keys/operator{options}");
        let mut command = fleet.build_api_command("console", &arguments);
        command.arg(directory.path()).output().unwrap()
    };
    // The dry run waits until both sites have reported their release.
    expect_success(run_publish(" --dry-run"));
    fleet.run_action("partition vessel-01");
    expect_success(run_publish(""));
    fleet.run_action("heal");
    let has_parser = |node: &String| {
        let rules = fleet.get_client(node).get_text("/v1/control/rules");
        rules.is_ok_and(|rules| rules.contains("winchd"))
    };
    assert!(wait_until(RECOVERY_TIMEOUT, || fleet
        .list_nodes()
        .iter()
        .all(has_parser)));

    for node in ["port-01-001", "port-01-002", "port-01-002"] {
        post_failures(node, time, "deck-1", "192.0.2.1");
    }
    let time = Timestamp::now();
    post_failures("port-01-001", time, "deck-1", "192.0.2.2");
    post_failures("vessel-01-001", time, "deck-2", "192.0.2.2");
    fleet.wait_for_alert("console", "192.0.2.2", RECOVERY_TIMEOUT);
    assert_eq!(fleet.get_score("port-01-002", "192.0.2.1"), 5.0);
}
