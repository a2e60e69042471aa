//! Expected failures. Each test asserts the correct behaviour, after a control that holds.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use hmesh_cluster::wait_until;
use hmesh_event::MAX_LINE_BYTES;
use hmesh_node::config::InputKind;
use jiff::Timestamp;
use serde_json::json;

use super::inputs::send_beats_event;
use super::shippers::find_example;
use super::{ADDRESS, NODE, build_listener, start_single_node};
use crate::harness::{ChildGuard, Fleet, RECOVERY_TIMEOUT};

const CONTROL_ADDRESS: &str = "203.0.113.10";

fn build_failure(address: &str, event_id: usize, time: Timestamp) -> serde_json::Value {
    json!({
        "@timestamp": time.as_millisecond(), "event.id": event_id.to_string(), "source.ip": address,
        "event.category": "authentication", "event.outcome": "failure",
    })
}

#[track_caller]
fn wait_for_control_score(fleet: &Fleet, expected: f64) {
    let has_score = || fleet.get_score(NODE, CONTROL_ADDRESS) == expected;
    assert!(wait_until(2 * RECOVERY_TIMEOUT, has_score));
}

#[test]
#[should_panic(expected = "an oversized Beats event is acknowledged and discarded")]
fn a_beats_event_is_acknowledged_only_if_it_counts() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Beats)]);
    let is_acknowledged = |address, value_count| {
        let mut event = build_failure(address, value_count, Timestamp::now());
        event["padding"] = vec!["x".repeat(1024); value_count].into();
        send_beats_event(&fleet, &event)
    };
    let is_oversized_acknowledged = is_acknowledged(ADDRESS, MAX_LINE_BYTES / 1024);
    assert!(is_acknowledged(CONTROL_ADDRESS, 1));
    wait_for_control_score(&fleet, 1.0);
    assert!(
        !is_oversized_acknowledged || fleet.get_score(NODE, ADDRESS) == 1.0,
        "an oversized Beats event is acknowledged and discarded"
    );
}

/// Starts rsyslog with the documented action, which sends the file `input_name` to `port`.
fn start_rsyslog(directory: &Path, input_name: &str, port: u16) -> ChildGuard {
    let config = format!(
        r#"global(workDirectory="{0}")
        module(load="imfile")
        input(type="imfile" file="{0}/{input_name}" tag="sshd[812]:")
        {1}"#,
        directory.display(),
        find_example("omrelp").replace("2514", &port.to_string()),
    );
    let config_path = directory.join("rsyslog.conf");
    fs::write(&config_path, config).unwrap();
    let mut command = Command::new("rsyslogd");
    command.args(["-n", "-iNONE", "-f"]).arg(config_path);
    ChildGuard(command.spawn().unwrap())
}

#[test]
#[ignore = "needs rsyslog and rsyslog-relp"]
#[should_panic(expected = "the restart of rsyslog loses messages")]
fn rsyslog_keeps_the_messages_without_a_response_through_its_restart() {
    const LINE_COUNT: usize = 20;
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Relp)]);
    let directory = tempfile::tempdir().unwrap();
    let format_line =
        |address, port| format!("Failed password for ops from {address} port {port} ssh2\n");
    let mut input = File::create(directory.path().join("first.log")).unwrap();
    input.write_all(format_line(ADDRESS, 0).as_bytes()).unwrap();

    // The listener stands for a node that hangs after `open`, and is then killed.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let port = listener.local_addr().unwrap().port();
    let mut rsyslog = start_rsyslog(directory.path(), "first.log", port);
    let mut accepted = None;
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        accepted = listener.accept().ok();
        accepted.is_some()
    }));
    let mut session = accepted.unwrap().0;
    session.set_read_timeout(Some(RECOVERY_TIMEOUT)).unwrap();
    let mut lines = BufReader::new(session.try_clone().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().starts_with("1 open "));
    let offers = "200 OK\nrelp_version=0\ncommands=syslog";
    writeln!(session, "1 rsp {} {offers}", offers.len()).unwrap();
    // Each line is a batch of its own, so rsyslog has dequeued all but the last one for good.
    for index in 1..=LINE_COUNT {
        assert!(lines.any(|line| line.unwrap().contains(ADDRESS)));
        if index < LINE_COUNT {
            (input.write_all(format_line(ADDRESS, index).as_bytes())).unwrap();
        }
    }
    drop((lines, session));
    let mut kill = Command::new("kill");
    assert!(
        kill.arg(rsyslog.0.id().to_string())
            .status()
            .unwrap()
            .success()
    );
    assert!(wait_until(2 * RECOVERY_TIMEOUT, || {
        drop(listener.accept());
        rsyslog.0.try_wait().unwrap().is_some()
    }));

    // The control line enters the queue after the messages that rsyslog has kept.
    let control_line = format_line(CONTROL_ADDRESS, 0);
    fs::write(directory.path().join("second.log"), control_line).unwrap();
    let port = fleet.get_input_address(InputKind::Relp).port();
    let _rsyslog = start_rsyslog(directory.path(), "second.log", port);
    wait_for_control_score(&fleet, 1.0);
    let score = fleet.get_score(NODE, ADDRESS);
    assert!(score <= LINE_COUNT as f64, "score={score}");
    assert_eq!(
        score, LINE_COUNT as f64,
        "the restart of rsyslog loses messages"
    );
}
