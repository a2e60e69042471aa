//! `hmesh rules check`, `test` and `export`.

use serde_json::{Value, json};

use crate::harness::{RULES_DIRECTORY, expect_failure, expect_success, run_hmesh};

/// Returns the alerts of `hmesh rules test` for one file per element of `logs`.
pub fn run_rules_test(rules_directory: &str, logs: &[Vec<String>]) -> Vec<Value> {
    let names = Vec::from_iter((0..logs.len()).map(|index| index.to_string()));
    replay_logs(
        &[rules_directory],
        names.iter().map(String::as_str).zip(logs),
    )
}

/// Runs `hmesh rules test` with `options` on the logs of named nodes of two vessels and two ports.
pub fn run_rules_test_on_sites<'a>(
    options: &[&str],
    logs: impl Iterator<Item = (&'a str, &'a Vec<String>)>,
) -> Vec<Value> {
    let topology = tempfile::NamedTempFile::new().unwrap();
    let sites = [("vessel", "satellite"), ("port", "terrestrial")].map(|(name, uplink)| {
        format!("[[site]]\nname = '{name}'\ncount = 2\nnodes = 3\nuplink = '{uplink}'\n")
    });
    std::fs::write(&topology, sites.concat()).unwrap();
    replay_logs(
        &[&["--topology", topology.path().to_str().unwrap()], options].concat(),
        logs,
    )
}

fn replay_logs<'a>(
    options: &[&str],
    logs: impl Iterator<Item = (&'a str, &'a Vec<String>)>,
) -> Vec<Value> {
    let directory = tempfile::tempdir().unwrap();
    let paths = Vec::from_iter(logs.map(|(name, lines)| {
        let path = format!("{}/{name}.log", directory.path().display());
        std::fs::write(&path, lines.join("\n")).unwrap();
        path
    }));
    let arguments = ["rules", "test"]
        .into_iter()
        .chain(options.iter().copied())
        .chain(paths.iter().map(String::as_str));
    let output = expect_success(run_hmesh(&Vec::from_iter(arguments)));
    output.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn parse_and_test_escape_the_control_characters_of_a_log() {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, text: &str| {
        let path = directory.path().join(name);
        std::fs::write(&path, text).unwrap();
        path.to_str().unwrap().to_owned()
    };
    write_file(
        "rules.yml",
        "name: any\ndetection: {s: {user.name: '*'}, condition: s}\n---\nname: count\n\
         correlation: {type: event_count, rules: [any], group-by: [user.name], timespan: 1h, condition: {gte: 2}}",
    );
    let [first, second] = ["first", "second"].map(|host| {
        let event = json!({"@timestamp": "2026-01-01T00:00:00Z", "user.name": "\u{9b}2j", "host.name": host, "event.id": host});
        write_file(&format!("{host}.log"), &event.to_string())
    });
    let rules = directory.path().to_str().unwrap();
    for arguments in [
        &["parse", &first][..],
        &["rules", "test", rules, &first, &second],
    ] {
        let output = expect_success(run_hmesh(arguments));
        assert!(
            output.contains(r"\u009b2j") && !output.contains('\u{9b}'),
            "{output:?}"
        );
    }
}

#[test]
fn check_reports_warnings_and_every_refused_rule() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    expect_success(run_hmesh(&["rules", "export", path]));
    expect_failure(run_hmesh(&["rules", "export", path]), "already exists");
    expect_success(run_hmesh(&["rules", "check", "--strict", path]));

    let write_file =
        |name: &str, text: &str| std::fs::write(directory.path().join(name), text).unwrap();
    write_file(
        "cloud.yml",
        "name: cloud\ndetection: {s: {eventName: x}, condition: s}",
    );
    let report = expect_success(run_hmesh(&["rules", "check", path]));
    assert!(
        report.contains("cloud.yml:2: rule `cloud`: can never match"),
        "{report}"
    );
    expect_failure(
        run_hmesh(&["rules", "check", "--strict", path]),
        "no warnings",
    );

    write_file("broken.yml", "a: [");
    write_file(
        "rare.yml",
        "name: rare\ncorrelation:\n  type: event_count\n  condition:\n    lt: 3",
    );
    let output = run_hmesh(&["rules", "check", path]);
    assert_eq!(output.status.code(), Some(1));
    expect_failure(output.clone(), "broken.yml:");
    expect_failure(
        output,
        "rare.yml:5: rule `rare`: condition `lt` is not monotone",
    );
}

#[test]
fn test_counts_equal_lines_of_a_file_but_not_copies_in_another() {
    let repeat_failure = |host: &str, count: usize| {
        vec![
            format!(
                "2009-02-13T23:31:30Z {host} sshd[7]: Failed password for {host} from 203.0.113.9 port 4000 ssh2"
            );
            count
        ]
    };
    let malformed_lines = vec!["{broken".to_owned(), "no timestamp".to_owned()];
    let logs = [
        [malformed_lines, repeat_failure("a", 4)].concat(),
        repeat_failure("b", 6),
    ];
    let alerts = run_rules_test(RULES_DIRECTORY, &logs);
    let [alert] = &alerts[..] else {
        panic!("expected one alert: {alerts:?}")
    };
    assert_eq!(alert["entity"], json!({"source.ip": "203.0.113.9"}));
    assert_eq!(alert["window"]["start"], "2009-02-13T23:00:00.000Z");
    assert_eq!(alert["score"], 10.0);
    assert_eq!(alert["sources"].as_array().unwrap().len(), 2);

    assert!(
        run_rules_test(
            RULES_DIRECTORY,
            &[repeat_failure("a", 10), repeat_failure("a", 10)]
        )
        .is_empty()
    );
}

#[test]
fn value_count_over_several_fields_counts_distinct_tuples() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(
        directory.path().join("rules.yml"),
        "name: login\ndetection: {s: {user.name: '*'}, condition: s}\n---\nname: spray\n\
         correlation: {type: value_count, rules: login, timespan: 1h,\n  \
         condition: {field: [user.name, user.domain], gte: 3}}",
    )
    .unwrap();
    let count_alerts = |last_user: Value| {
        let users = [
            json!({"name": "a", "domain": "x"}),
            json!({"name": "b", "domain": "y"}),
            last_user,
        ];
        let logs = users.map(|user| {
            vec![json!({"@timestamp": "2009-02-13T23:31:30Z", "user": user}).to_string()]
        });
        run_rules_test(directory.path().to_str().unwrap(), &logs).len()
    };
    assert_eq!(count_alerts(json!({"name": "a", "domain": "y"})), 1);
    assert_eq!(count_alerts(json!({"name": "A", "domain": "X."})), 0);
    assert_eq!(count_alerts(json!({"name": "c"})), 0);
}

#[test]
fn a_topology_scopes_private_addresses_and_one_source_reaches_the_watchlist() {
    let replay = |nodes: [&str; 2]| {
        let logs = [("Failed", 10), ("Accepted", 1)].map(|(result, count)| vec![format!("2009-02-13T23:31:30Z {result}-host sshd[7]: {result} password for ops from 10.0.0.9 port 4000 ssh2"); count]);
        let logs = if nodes[0] == nodes[1] {
            vec![logs.concat()]
        } else {
            logs.to_vec()
        };
        let objects =
            run_rules_test_on_sites(&["builtin", "--watchlist"], nodes.into_iter().zip(&logs));
        Value::from_iter(
            objects
                .iter()
                .map(|object| json!([object["entity"], object["watchlist"]])),
        )
    };
    let (fleet_entity, site_entity) = (
        json!({"source.ip": "10.0.0.9"}),
        json!({"source.ip": "10.0.0.9", "hmesh.site": "vessel-02"}),
    );
    assert_eq!(
        replay(["port-01-001", "port-02-001"]),
        json!([[fleet_entity, null]])
    );
    assert_eq!(replay(["vessel-01-001", "vessel-02-001"]), json!([]));
    assert_eq!(
        replay(["vessel-02-001", "vessel-02-002"]),
        json!([[site_entity, null]])
    );
    assert_eq!(
        replay(["vessel-02-001", "vessel-02-001"]),
        json!([[site_entity, true]])
    );
}

#[test]
fn bench_detection_finds_most_intruders_of_one_day() {
    let report: Value = expect_success(run_hmesh(&["bench", "detection", "--days", "1", "--json"]))
        .parse()
        .unwrap();
    let sum_counts = |key: &str| -> u64 {
        report["recall_by_class"]
            .as_object()
            .unwrap()
            .values()
            .map(|recall| recall[key].as_u64().unwrap())
            .sum()
    };
    assert!(
        sum_counts("found_count") * 10 > sum_counts("intruder_count") * 8,
        "{report}"
    );
}

#[test]
fn check_warns_of_an_impossible_group_and_of_a_rule_that_cannot_be_thinned() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("rules.yml");
    let check_rule = |field: &str, threshold: u32| {
        let text = format!(
            "name: login\ndetection: {{s: {{event.action: login}}, condition: s}}\n---\nname: logins\n\
             correlation: {{type: event_count, rules: [login], group-by: [{field}], timespan: 1h, condition: {{gte: {threshold}}}}}"
        );
        std::fs::write(&path, text).unwrap();
        expect_success(run_hmesh(&["rules", "check", path.to_str().unwrap()]))
    };
    assert!(check_rule("source.network", 10).contains("warnings: 0"));
    assert!(check_rule("source.ip/24", 10).contains("`source.ip/24`"));
    assert!(check_rule("source.ip", 1_000_000).contains("a flood of `login` cannot be thinned"));
}

#[test]
fn check_refuses_a_pack_that_is_too_large_to_publish() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    expect_success(run_hmesh(&["rules", "export", path]));
    let comments = "# a line of 32 bytes, or nearly\n".repeat(6 << 15);
    std::fs::write(directory.path().join("lists/large.txt"), comments).unwrap();
    let expected = "too large to publish; its largest file is lists/large.txt";
    expect_failure(run_hmesh(&["rules", "check", path]), expected);
}

#[test]
fn a_closed_pipe_changes_no_exit_code() {
    for (pack, expected) in [("builtin", 0), ("missing", 1)] {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = std::process::Command::new(crate::harness::EXECUTABLE);
        command
            .args(["rules", "check", pack])
            .stdout(writer.try_clone().unwrap());
        assert_eq!(
            command.stderr(writer).status().unwrap().code(),
            Some(expected)
        );
    }
}

#[test]
fn a_takeover_of_one_host_is_a_finding_until_a_second_node_has_evidence() {
    let format_command = |(second, command): (u32, &str)| {
        let event_data = json!({"CommandLine": command});
        let winlog = json!({"channel": "Security", "event_id": 4688, "computer_name": "ecdis", "event_data": event_data});
        json!({"@timestamp": format!("2009-02-13T12:00:{second:02}Z"), "winlog": winlog})
            .to_string()
    };
    let replay = |option: &str, logs: [&[(u32, &str)]; 2]| {
        let logs =
            logs.map(|commands| Vec::from_iter(commands.iter().copied().map(format_command)));
        let objects = replay_logs(&["builtin", option], ["a", "b"].into_iter().zip(&logs));
        Value::from_iter(
            objects
                .iter()
                .map(|object| json!([object["rule"], object["finding"], object["superseded"]])),
        )
    };
    let steps = [
        (0, "vssadmin delete shadows /all"),
        (10, "wevtutil cl Security"),
    ];
    let finding = json!([["host_takeover", true, null]]);
    assert_eq!(replay("--findings", [&steps, &[]]), finding);
    assert_eq!(replay("--findings", [&steps, &steps]), finding);
    assert_eq!(replay("--findings", [&steps[..1], &[]]), json!([]));
    assert_eq!(replay("--time-zone=UTC", [&steps, &[]]), json!([]));
    let alert = json!(["host_takeover", null, null]);
    assert_eq!(
        replay("--findings", [&steps, &[(15, "sc stop WinDefend")]]),
        json!([alert])
    );
    assert_eq!(
        replay("--findings", [&steps, &[(16, "sc stop WinDefend")]]),
        json!([alert, ["host_takeover", true, true]])
    );
}

#[test]
fn test_counts_a_repeat_summary_once_beside_its_full_copies() {
    let directory = tempfile::tempdir().unwrap();
    let rules = "name: failure\ndetection: {s: {event.outcome: failure}, condition: s}\n---\nname: count\n\
        correlation: {type: event_count, rules: [failure], group-by: [source.ip], timespan: 1h, condition: {gte: 7}}";
    std::fs::write(directory.path().join("rules.yml"), rules).unwrap();
    let message = "Failed password for root from 203.0.113.9 port 40000 ssh2";
    let format_line = |second: u32, host: &str, message: &str| {
        format!("2026-01-01T00:00:{second:02}Z {host} sshd[41]: {message}")
    };
    let full = Vec::from_iter((0..6).map(|second| format_line(second, "crane-7", message)));
    let summary = format!("message repeated 5 times: [ {message}]");
    let reduced = vec![full[0].clone(), format_line(30, "crane-7", &summary)];
    let logs = [full, reduced, vec![format_line(40, "gate-2", message)]];
    let alerts = run_rules_test(directory.path().to_str().unwrap(), &logs);
    let results =
        (alerts.iter()).map(|alert| (alert["score"].as_f64(), alert["event_time"].as_str()));
    assert_eq!(
        Vec::from_iter(results),
        [(Some(7.0), Some("2026-01-01T00:00:40.000Z"))]
    );
}
