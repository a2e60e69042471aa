//! A real sshd log gives the same alerts on a mesh as offline.

use hmesh_cluster::wait_until;
use jiff::{SignedDuration, Timestamp};
use serde_json::Value;

use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT, expect_success, run_hmesh};

/// The length of `Dec 10 06:55:46`.
const TIMESTAMP_BYTES: usize = 15;

/// Moves the lines of a log that covers one day so that the last one is dated now.
fn shift_to_present(log: &str) -> Vec<String> {
    let parse_time = |line: &str| line[7..TIMESTAMP_BYTES].parse::<SignedDuration>().unwrap();
    let midnight = Timestamp::now() - parse_time(log.lines().last().unwrap());
    log.lines()
        .map(|line| {
            format!(
                "{:.0}{}",
                midnight + parse_time(line),
                &line[TIMESTAMP_BYTES..]
            )
        })
        .collect()
}

#[test]
#[ignore = "needs the corpus in HMESH_CORPUS"]
fn an_sshd_log_spread_over_five_nodes_gives_the_alerts_of_rules_test() {
    let corpus = std::env::var("HMESH_CORPUS").unwrap();
    let lines = shift_to_present(
        &std::fs::read_to_string(format!("{corpus}/logs/syslog-auth/loghub-openssh.log")).unwrap(),
    );
    let fleet = Fleet::start_with_rules(
        &[("vessel", 1, 2), ("port", 1, 3)],
        &hmesh_rules::get_default_sources(),
    );
    let mut paths = vec![fleet.cluster.get_rules_directory().unwrap()];
    for (index, node) in fleet.list_nodes().iter().enumerate() {
        let share: Vec<String> = lines.iter().skip(index).step_by(5).cloned().collect();
        fleet.get_client(node).post_events(&share).unwrap();
        paths.push(fleet.cluster.get_directory().join(format!("{node}.log")));
        std::fs::write(&paths[index + 1], share.join("\n")).unwrap();
    }

    let arguments = ["rules", "test"]
        .into_iter()
        .chain(paths.iter().map(|path| path.to_str().unwrap()));
    let describe_alert = |alert: &Value| {
        format!(
            "{} {} {} {}",
            alert["rule"], alert["entity"], alert["window"], alert["id"]
        )
    };
    let offline_output = expect_success(run_hmesh(&Vec::from_iter(arguments)));
    let mut expected: Vec<String> = offline_output
        .lines()
        .map(|line| describe_alert(&line.parse().unwrap()))
        .collect();
    expected.sort();
    assert!(expected.len() >= 5, "{expected:?}");
    let list_alerts = || {
        let page: Value = fleet
            .get_client("console")
            .get_json("/v1/alerts?limit=1000")
            .unwrap();
        let mut listed: Vec<String> = page["alerts"]
            .as_array()
            .unwrap()
            .iter()
            .map(describe_alert)
            .collect();
        listed.sort();
        listed
    };
    wait_until(RECOVERY_TIMEOUT, || list_alerts() == expected);
    std::thread::sleep(DETECTION_TIMEOUT);
    assert_eq!(list_alerts(), expected);
}
