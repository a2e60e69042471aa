//! A new rule pack is evaluated over the evidence that nodes recorded under earlier ones.

use hmesh_cluster::{get_unix_ms, wait_until};
use hmesh_rules::RuleSource;
use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT, expect_failure, expect_success};

const PORT: [&str; 2] = ["port-01-001", "port-01-002"];
const VESSEL: [&str; 2] = ["vessel-01-001", "vessel-01-002"];

/// Returns a detection rule that matches the events of [`Fleet::send_failures`].
fn format_detection(name: &str) -> String {
    let selection = "{event.category: authentication, event.outcome: failure}";
    format!(
        "---\ntitle: Failed login\nname: {name}\nlogsource: {{product: any}}\n\
         detection: {{selection: {selection}, condition: selection}}\n"
    )
}

fn format_correlation(name: &str, settings: &str) -> String {
    format!(
        "---\ntitle: Attack\nname: {name}\nlevel: high\n\
         correlation: {{group-by: [source.ip], {settings}}}\n"
    )
}

/// Returns a pack that counts failed logins.
fn format_count_pack([detection, correlation]: [&str; 2], hours: u32, threshold: u32) -> String {
    let settings = format!(
        "type: event_count, rules: [{detection}], timespan: {hours}h, condition: {{gte: {threshold}}}"
    );
    format_detection(detection) + &format_correlation(correlation, &settings)
}

fn start_fleet(sizes: &[(&str, u16, usize)], text: String) -> Fleet {
    let path = "rules.yml".into();
    Fleet::start_with_rules(sizes, &[RuleSource { path, text }])
}

/// Publishes the pack `text` at the console, and waits until the nodes of [`PORT`] use it.
#[track_caller]
fn publish_pack(fleet: &Fleet, text: &str) {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("rules.yml"), text).unwrap();
    let get_rules = |name| fleet.get_client(name).get_text("/v1/control/rules").ok();
    let old_rules = get_rules("console");
    let mut command = fleet.build_api_command("console", "rules publish --operator keys/operator");
    expect_success(command.arg(directory.path()).output().unwrap());
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        let rules = get_rules("console");
        rules != old_rules && PORT.iter().all(|node| get_rules(node) == rules)
    }));
}

#[test]
fn renaming_rules_in_mid_window_and_during_a_cut_changes_no_episode() {
    let fleet = start_fleet(
        &[("port", 1, 2), ("vessel", 1, 2)],
        format_count_pack(["login_failure", "ten_failures"], 1, 10),
    );
    // One event time keeps every attack within one window.
    let time_ms = get_unix_ms();
    let send_failures =
        |node, address, count| fleet.send_failures_at(node, address, count, time_ms);
    send_failures(PORT[0], "192.0.2.1", 4);
    send_failures(PORT[1], "192.0.2.1", 6);
    let first_alert = fleet.wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT);
    fleet.run_action("partition vessel-01");

    send_failures(PORT[0], "192.0.2.2", 4);
    publish_pack(
        &fleet,
        &format_count_pack(["bad_login", "ten_failures"], 1, 10),
    );
    send_failures(PORT[1], "192.0.2.2", 6);
    send_failures(PORT[0], "192.0.2.3", 4);
    publish_pack(&fleet, &format_count_pack(["bad_login", "guessing"], 1, 10));
    send_failures(PORT[1], "192.0.2.3", 6);
    send_failures(PORT[1], "192.0.2.1", 1);
    send_failures(VESSEL[0], "192.0.2.4", 4);
    send_failures(PORT[1], "192.0.2.4", 6);
    send_failures(VESSEL[0], "192.0.2.5", 4);
    send_failures(VESSEL[1], "192.0.2.5", 6);
    fleet.run_action("heal");

    let addresses = [1, 2, 3, 4, 5].map(|index| format!("192.0.2.{index}"));
    let alerts = (addresses.each_ref())
        .map(|address| fleet.wait_for_alert("console", address, RECOVERY_TIMEOUT));
    assert_eq!(alerts[0].id, first_alert.id);
    fleet.assert_only_alerts("console", &addresses.each_ref().map(String::as_str));
}

#[test]
fn a_correlation_published_during_a_cut_detects_the_attack_on_the_vessel() {
    let pack = format_count_pack(["login_failure", "ten_failures"], 1, 10);
    let fleet = start_fleet(&[("port", 1, 2), ("vessel", 1, 2)], pack.clone());
    fleet.run_action("partition vessel-01");
    let settings = "type: event_count, rules: [login_failure], timespan: 2h, condition: {gte: 3}";
    publish_pack(
        &fleet,
        &(pack + &format_correlation("three_failures", settings)),
    );
    fleet.send_failures(VESSEL[0], "192.0.2.1", 2);
    fleet.send_failures(VESSEL[1], "192.0.2.1", 1);
    fleet.send_failures(VESSEL[0], "192.0.2.2", 2);
    fleet.send_failures(PORT[0], "192.0.2.2", 1);
    fleet.run_action("heal");
    for address in ["192.0.2.1", "192.0.2.2"] {
        let alert = fleet.wait_for_alert("console", address, RECOVERY_TIMEOUT);
        assert_eq!((alert.rule.as_str(), alert.score), ("three_failures", 3.0));
    }
}

#[test]
fn events_sent_again_under_an_overlapping_detection_rule_count_once() {
    let format_risk = |terms: &str| {
        let settings = "type: risk_score, half-life: 2h, timespan: 6h, condition: {gte: 100}";
        format_detection("login_failure")
            + &format_correlation("risk", &format!("{settings}, {terms}"))
    };
    let fleet = start_fleet(
        &[("port", 1, 2)],
        format_risk("rules: [login_failure], weights: {login_failure: 16}"),
    );
    let time_ms = get_unix_ms();
    let batches = PORT.map(|node| fleet.send_failures_at(node, "192.0.2.1", 2, time_ms));
    let overlapping =
        format_detection("any_failure").replace("event.category: authentication, ", "");
    let terms = "rules: [login_failure, any_failure], weights: {login_failure: 16, any_failure: 1}";
    publish_pack(&fleet, &(format_risk(terms) + &overlapping));
    for (node, lines) in PORT.iter().zip(batches) {
        fleet.get_client(node).post_events(&lines).unwrap();
    }
    fleet.wait_until_connected();
    fleet.assert_only_alerts("console", &[]);
    let time = Timestamp::from_millisecond(time_ms).unwrap();
    for node in PORT {
        assert_eq!(fleet.get_rule_score(node, "risk", "192.0.2.1", time), 68.0);
    }
}

#[test]
fn a_longer_timespan_reopens_no_closed_incident() {
    let names = ["login_failure", "ten_failures"];
    let fleet = start_fleet(&[("port", 1, 2)], format_count_pack(names, 6, 10));
    let console = fleet.get_client("console");
    for (index, age_minutes) in (1..).zip([1, 100, 300, 420]) {
        let (address, time_ms) = (
            format!("192.0.2.{index}"),
            get_unix_ms() - age_minutes * 60_000,
        );
        for node in PORT {
            fleet.send_failures_at(node, &address, 5, time_ms);
        }
        let alert = fleet.wait_for_alert("console", &address, RECOVERY_TIMEOUT);
        let path = format!("/v1/incidents/{}/state", alert.id);
        let request = console.build_request(reqwest::Method::PUT, &path);
        let response = request.json(&json!({"state": "closed"})).send();
        response.unwrap().error_for_status().unwrap();
    }
    publish_pack(&fleet, &format_count_pack(names, 8, 10));
    // This alert shows that the new rule is being evaluated.
    fleet.send_attack(PORT, "192.0.2.9");
    fleet.wait_for_alert("console", "192.0.2.9", RECOVERY_TIMEOUT);
    std::thread::sleep(DETECTION_TIMEOUT);

    let reply: Value = console.get_json("/v1/incidents").unwrap();
    let incidents = reply["incidents"].as_array().unwrap();
    let closed = incidents.iter().filter(|item| item["state"] == "closed");
    assert_eq!((incidents.len(), closed.count()), (5, 4), "{reply}");
}

#[test]
fn a_raised_threshold_counts_the_withheld_events_of_a_flood() {
    let names = ["login_failure", "ten_failures"];
    let fleet = start_fleet(&[("port", 1, 2)], format_count_pack(names, 1, 5));
    fleet.send_failures(PORT[0], "192.0.2.1", 1000);
    fleet.wait_until_connected();
    assert!(fleet.get_score(PORT[1], "192.0.2.1") < 100.0);
    publish_pack(&fleet, &format_count_pack(names, 1, 500));
    fleet.send_failures(PORT[1], "192.0.2.1", 1);
    let alert = fleet.wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT);
    assert!((500.0..=1001.0).contains(&alert.score), "{alert:?}");
}

#[test]
fn a_cut_off_server_takes_stamped_rules_and_needs_force_for_commands_that_it_cannot_check() {
    let pack = format_count_pack(["login_failure", "ten_failures"], 1, 10);
    let fleet = start_fleet(&[("port", 1, 2), ("vessel", 1, 1)], pack);
    let run_command = |server, arguments: &str| {
        let arguments = format!("{arguments} --operator keys/operator");
        fleet
            .build_api_command(server, &arguments)
            .output()
            .unwrap()
    };
    let publish_at = |server| {
        let output = run_command(server, "rules publish renamed.yml");
        let notes = String::from_utf8_lossy(&output.stderr).into_owned();
        expect_success(output);
        notes
    };
    let path = fleet.cluster.get_directory().join("renamed.yml");
    let renamed = format_count_pack(["bad_login", "guessing"], 1, 10);
    std::fs::write(&path, &renamed).unwrap();
    let get_revocations = || (fleet.get_client(VESSEL[0])).get_text("/v1/control/revocations");
    assert!(wait_until(RECOVERY_TIMEOUT, || get_revocations().is_ok()));
    fleet.run_action("partition vessel-01");
    fleet.send_failures(PORT[0], "192.0.2.1", 4);
    std::thread::sleep(DETECTION_TIMEOUT);
    expect_failure(
        run_command(VESSEL[0], "rules publish renamed.yml"),
        "2 rules have no `hmesh-id`",
    );
    expect_failure(
        run_command(VESSEL[0], "revoke keys/operator/certificate.pem"),
        "pass --force",
    );

    let output = publish_at(PORT[1]);
    assert!(
        output.contains("Added `hmesh-id` to 1 files") && !output.contains("here only"),
        "{output}"
    );
    let stamped = std::fs::read_to_string(&path).unwrap();
    let expected = (renamed.replace("title: F", "hmesh-id: login_failure\ntitle: F"))
        .replace("title: A", "hmesh-id: ten_failures\ntitle: A");
    assert_eq!(stamped, expected);
    let mut export = fleet.build_api_command(PORT[1], "rules export --pack fleet exported");
    expect_success(export.output().unwrap());
    let exported = std::fs::read_to_string(path.with_file_name("exported/renamed.yml"));
    assert_eq!(exported.unwrap(), stamped);

    // The vessel can recognize neither rule by its name or definition.
    let edited = stamped
        .replace("event.category: authentication, ", "")
        .replace("gte: 10", "gte: 9");
    std::fs::write(&path, edited).unwrap();
    let output = publish_at(VESSEL[0]);
    assert!(output.contains("stored here only"), "{output}");
    fleet.send_failures(VESSEL[0], "192.0.2.1", 5);
    fleet.run_action("heal");
    let alert = fleet.wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT);
    assert_eq!((alert.rule.as_str(), alert.score), ("guessing", 9.0));
}

#[test]
fn proofs_verify_by_themselves_after_their_rules_have_changed() {
    let names = ["login_failure", "ten_failures"];
    let fleet = start_fleet(&[("port", 1, 2)], format_count_pack(names, 1, 10));
    let mut ids = Vec::new();
    for (address, hours) in [("192.0.2.1", 2), ("192.0.2.2", 3)] {
        fleet.send_attack(PORT, address);
        ids.push(
            fleet
                .wait_for_alert("console", address, RECOVERY_TIMEOUT)
                .id
                .clone(),
        );
        publish_pack(&fleet, &format_count_pack(names, hours, 10));
    }
    for (id, server) in ids.iter().flat_map(|id| [(id, "console"), (id, PORT[0])]) {
        let request = (fleet.get_client(server))
            .build_request(Default::default(), &format!("/v1/alerts/{id}/proof"));
        let proof = request.send().unwrap().bytes().unwrap();
        std::fs::write(fleet.cluster.get_directory().join("alert.proof"), proof).unwrap();
        let mut verify = fleet.build_api_command(
            server,
            "verify alert.proof --credentials-directory keys/console",
        );
        let output = expect_success(verify.output().unwrap());
        assert!(output.contains("the pack that operator signed"), "{output}");
    }
}
