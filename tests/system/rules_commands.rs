//! `hmesh rules check`, `test` and `export`.

use serde_json::{Value, json};

use crate::harness::{RULES_DIRECTORY, expect_failure, expect_success, run_hmesh};

/// Returns the alerts of `hmesh rules test` for one file per element of `logs`.
pub fn run_rules_test(rules_directory: &str, logs: &[Vec<String>]) -> Vec<Value> {
    let directory = tempfile::tempdir().unwrap();
    let mut paths = Vec::new();
    for (index, lines) in logs.iter().enumerate() {
        paths.push(format!("{}/{index}.log", directory.path().display()));
        std::fs::write(&paths[index], lines.join("\n")).unwrap();
    }
    let arguments = ["rules", "test", rules_directory]
        .into_iter()
        .chain(paths.iter().map(String::as_str));
    let output = expect_success(run_hmesh(&Vec::from_iter(arguments)));
    output.lines().map(|line| line.parse().unwrap()).collect()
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
                "2009-02-13T23:31:30Z {host} sshd[7]: Failed password for ops from 203.0.113.9 port 4000 ssh2"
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
