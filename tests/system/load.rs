//! The demonstration, and short loads whose every alert is checked against the oracle.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use hmesh_cluster::{Cluster, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{EXECUTABLE, RECOVERY_TIMEOUT, expect_success, run_hmesh};

#[test]
fn the_demo_check_passes() {
    let output = expect_success(run_hmesh(&["demo", "--check"]));
    assert_eq!(output.matches("ALERT on console").count(), 3, "{output}");
    assert!(
        output.contains("noisy_address (low) 192.0.2.66"),
        "{output}"
    );
    assert!(output.contains("ip_risk (high) 203.0.113.9"), "{output}");
}

/// Ends a running demo with `signal`. Returns its `TMPDIR`, its cluster and the process ids.
fn signal_demo(signal: Signal) -> (tempfile::TempDir, Cluster, Vec<i32>) {
    let temporary = tempfile::tempdir().unwrap();
    let mut demo = Command::new(EXECUTABLE)
        .arg("demo")
        .env("TMPDIR", temporary.path())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("Console:")));
    let entry = temporary.path().read_dir().unwrap().next().unwrap();
    let cluster = Cluster::open(&entry.unwrap().path()).unwrap();
    let statuses = cluster.get_statuses(&cluster.get_local_members());
    kill_process(Pid::from_child(&demo), signal).unwrap();
    assert!(!demo.wait().unwrap().success());
    let pids = statuses.iter().map(|status| status.pid.unwrap()).collect();
    (temporary, cluster, pids)
}

#[test]
fn an_interrupted_demo_leaves_no_process_and_no_file() {
    let (_temporary, cluster, pids) = signal_demo(Signal::INT);
    assert!(!cluster.get_directory().exists());
    for pid in pids {
        assert!(!Path::new(&format!("/proc/{pid}")).exists(), "{pid}");
    }
}

#[test]
fn the_fleet_of_a_killed_demo_stops() {
    let (_temporary, cluster, pids) = signal_demo(Signal::KILL);
    let has_stopped = || (0..pids.len()).all(|member| cluster.get_process(member).is_none());
    assert!(wait_until(RECOVERY_TIMEOUT, has_stopped));
}

#[test]
fn a_scanner_a_cut_churn_and_a_console_crash_cause_no_wrong_alert() {
    let command = "bench all --topology 24 --duration-s 50 --cut-s 15 --rate 50 --match-percent 6 --churn-percent 15 --seed 1 --json";
    let report: Value = expect_success(run_hmesh(&Vec::from_iter(command.split(' '))))
        .parse()
        .unwrap();
    assert!(
        report["correctness"]["required_episode_count"]
            .as_u64()
            .unwrap()
            > 150
    );
    assert!(report["heal"]["late_alert_count"].as_u64().unwrap() > 0);
}

#[test]
fn an_aged_fleet_with_slow_role_holders_raises_exactly_the_required_alerts() {
    let command = "bench slow --workload production --topology 24 --aged-millions 0.02 --duration-s 30 --rate 50 --seed 1 --json";
    let report: Value = expect_success(run_hmesh(&Vec::from_iter(command.split(' '))))
        .parse()
        .unwrap();
    let get_count = |pointer| report.pointer(pointer).and_then(Value::as_u64).unwrap();
    // The others are episodes of the history.
    assert!(
        get_count("/correctness/required_episode_count") > get_count("/detection_ms/all/count")
    );
    assert!(get_count("/detection_ms/all_after_fault/count") > 0);
}

#[test]
fn every_episode_of_a_drained_outage_has_its_alert() {
    let command = "bench outage --nodes 2 --outage-minutes 3 --duration-s 70";
    let report = expect_success(run_hmesh(&Vec::from_iter(command.split(' '))));
    assert!(
        report.contains("late, decided ashore") && report.contains(": 0 missed"),
        "{report}"
    );
}
