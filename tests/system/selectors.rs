//! The manual's example of selectors, offline and on a running fleet.

use hmesh_rules::RuleSource;
use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{Fleet, RECOVERY_TIMEOUT};
use crate::rules_commands::run_rules_test;

/// The level and the tags of each detection rule, whose index is the `event.code` that it matches.
const DETECTIONS: [(&str, &str); 6] = [
    ("low", "attack.execution, attack.t1059"),
    ("low", "attack.execution"),
    ("medium", "attack.credential_access"),
    ("medium", "attack.discovery, attack.execution"),
    ("high", "attack.t1003"),
    ("informational", "attack.execution"),
];

fn build_pack() -> Vec<RuleSource> {
    let (_, section) = include_str!("../../docs/rules.md")
        .split_once("### Selectors")
        .unwrap();
    let (_, example) = section.split_once("```yaml\n").unwrap();
    let detections = DETECTIONS
        .iter()
        .enumerate()
        .map(|(index, (level, tags))| RuleSource {
            path: format!("sigma/windows/{index}.yml"),
            text: format!(
                "title: Signal {index}\nid: id-{index}\nlevel: {level}\ntags: [{tags}]\n\
             detection: {{selection: {{event.code: {index}}}, condition: selection}}"
            ),
        });
    let correlations = RuleSource {
        path: "hosts.yml".into(),
        text: example.split_once("```").unwrap().0.into(),
    };
    detections.chain([correlations]).collect()
}

/// Returns an event of `host` for each of `codes`. Their claims about the derived fields must be ignored.
fn format_events(time: Timestamp, host: &str, codes: &[u32]) -> Vec<String> {
    let format_event = |(index, code)| {
        json!({"@timestamp": time, "host.name": host, "event.code": code,
            "hmesh.tactic": format!("tactic-{code}-{index}"), "hmesh.rule": format!("rule-{code}-{index}")})
        .to_string()
    };
    codes.iter().enumerate().map(format_event).collect()
}

#[test]
fn levels_give_weights_and_tactics_and_rules_are_counted() {
    let directory = tempfile::tempdir().unwrap();
    hmesh_cluster::write_rules(directory.path(), &build_pack()).unwrap();
    let time = Timestamp::now();
    let hosts: [(&str, [&[u32]; 2]); 4] = [
        ("both", [&[0, 1], &[2, 3]]),
        ("two-tactics", [&[0, 1, 1], &[3, 5]]),
        ("three-rules", [&[0, 0], &[2, 3, 3]]),
        ("risky", [&[2, 5], &[3, 4]]),
    ];
    let logs = [0, 1].map(|node| {
        Vec::from_iter(
            (hosts.iter()).flat_map(|(host, codes)| format_events(time, host, codes[node])),
        )
    });
    let alerts = run_rules_test(directory.path().to_str().unwrap(), &logs);
    let describe = |alert: &Value| {
        format!(
            "{} {} {}",
            alert["rule"], alert["entity"]["host.name"], alert["score"]
        )
    };
    let mut descriptions = Vec::from_iter(alerts.iter().map(describe));
    descriptions.sort();
    assert_eq!(
        descriptions,
        [
            r#""host_intrusion" "both" 2.0"#,
            r#""host_intrusion" "risky" 2.0"#,
            r#""host_risk" "risky" 100.0"#
        ]
    );
}

#[test]
fn an_alert_across_sites_is_verified_and_has_the_titles_of_its_rules() {
    let fleet = Fleet::start_with_rules(&[("port", 2, 1)], &build_pack());
    let time = Timestamp::now();
    for (node, codes) in [("port-01-001", [0, 1]), ("port-02-001", [2, 3])] {
        let events = format_events(time, "nav-1", &codes);
        fleet.get_client(node).post_events(&events).unwrap();
    }
    fleet.wait_for_alert("console", "nav-1", RECOVERY_TIMEOUT);
    let reply: Value = fleet.get_client("console").get_json("/v1/alerts").unwrap();
    let alert = &reply["alerts"][0];
    assert_eq!(
        (&alert["rule"], &alert["verified"]),
        (&json!("host_intrusion"), &json!(true))
    );
    assert_eq!(alert["rule_titles"]["id-2"], "Signal 2");
}
