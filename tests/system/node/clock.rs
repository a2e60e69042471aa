//! A wrong clock, and a change of the system's time zone.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use hmesh_cluster::{sleep_until, wait_until};
use hmesh_ingest::config::InputKind;
use jiff::Timestamp;
use serde_json::Value;

use super::{
    ADDRESS, NODE, build_file_input, build_listener, format_failure, format_failure_at,
    start_single_node,
};
use crate::harness::{Fleet, RECOVERY_TIMEOUT};

fn configure_inputs(fleet: &Fleet, file_text: &str) {
    let path = fleet.cluster.get_directory().join("auth.log");
    fs::write(&path, file_text).unwrap();
    fleet.edit_config(|config| {
        config.inputs = vec![build_listener(InputKind::Relp), build_file_input(&path)]
    });
}

fn send_over_relp(fleet: &Fleet, line: &str) {
    let mut client = TcpStream::connect(fleet.get_input_address(InputKind::Relp)).unwrap();
    write!(
        client,
        "1 open 14 relp_version=1\n2 syslog {} {line}\n3 close 0\n",
        line.len()
    )
    .unwrap();
    assert!(
        std::io::read_to_string(client)
            .unwrap()
            .contains("2 rsp 6 200 OK")
    );
}

#[track_caller]
fn wait_for_rejections(fleet: &Fleet, expected_count: f64) {
    let get_count = || fleet.get_metric("hmesh_ingest_rejected_events_total", "");
    assert!(wait_until(RECOVERY_TIMEOUT, || get_count() >= expected_count));
}

#[test]
fn lines_that_were_too_far_ahead_survive_a_kill_and_count_once() {
    let fleet = start_single_node();
    let acceptable_at = Timestamp::now() + Duration::from_secs(10);
    let time = format!("{:.3}", acceptable_at + Duration::from_secs(86_400));
    configure_inputs(&fleet, &(format_failure_at(&time, 1) + "\n").repeat(2));
    fleet.restart_node(|_| {});
    send_over_relp(&fleet, &format_failure_at(&time, 2));
    // This line stays unacceptable, so each start replays all four.
    send_over_relp(&fleet, &format_failure_at("2099-01-01T00:00:00Z", 3));
    wait_for_rejections(&fleet, 4.0);
    sleep_until(acceptable_at.as_millisecond() + 1);
    for _ in 0..2 {
        fleet.restart_node(|config| config.inputs.clear());
        let get_count = || fleet.get_metric("hmesh_ingest_accepted_events_total", "deferred");
        assert!(wait_until(RECOVERY_TIMEOUT, || get_count() == 3.0));
        fleet.wait_for_score(0);
        let path = format!("/v1/score?rule=ten_failures&value={ADDRESS}&at={time}");
        let reply: Value = fleet.get_client(NODE).get_json(&path).unwrap();
        assert_eq!(reply["score"], 3.0);
    }
}

#[test]
#[ignore = "needs libfaketime"]
fn lines_that_a_wrong_clock_rejected_count_once_it_is_corrected() {
    for clock_error in ["-3d", "-100d", "+30d"] {
        let fleet = start_single_node();
        let without_year = format_failure_at(Timestamp::now().strftime("%b %e %T"), 1);
        configure_inputs(&fleet, &format!("{without_year}\n{}\n", format_failure(2)));
        let offset_path = fleet.cluster.get_directory().join("clock-offset");
        fs::write(&offset_path, clock_error).unwrap();
        let mut command = fleet.build_node_command("true");
        command.env("FAKETIME_TIMESTAMP_FILE", &offset_path).envs([
            ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1"),
            ("FAKETIME_NO_CACHE", "1"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
            ("TZ", "UTC"),
        ]);
        let _node = crate::harness::ChildGuard(command.spawn().unwrap());
        fleet.wait_for_score(0);
        send_over_relp(&fleet, &format_failure(3));
        wait_for_rejections(&fleet, 3.0);
        fs::write(&offset_path, "+0").unwrap();
        fleet.wait_for_score(3);
    }
}

#[test]
fn an_open_connection_follows_a_change_of_the_system_time_zone() {
    let fleet = start_single_node();
    fleet.edit_config(|config| config.inputs = vec![build_listener(InputKind::SyslogTcp)]);
    let zone_path = fleet.cluster.get_directory().join("localtime");
    let set_zone = |name| fs::copy(format!("/usr/share/zoneinfo/{name}"), &zone_path).unwrap();
    set_zone("Asia/Tokyo");
    let _node = fleet.spawn_node(&format!("export TZ=':{}'", zone_path.display()));
    fleet.wait_for_score(0);
    let mut client = TcpStream::connect(fleet.get_input_address(InputKind::SyslogTcp)).unwrap();
    let mut send_failure = |zone_name, port| {
        let time = Timestamp::now().in_tz(zone_name).unwrap();
        writeln!(
            client,
            "{}",
            format_failure_at(time.strftime("%b %e %T"), port)
        )
        .unwrap();
    };
    send_failure("Asia/Tokyo", 1);
    fleet.wait_for_score(1);
    set_zone("America/Panama");
    fleet.wait_for_log("time zone changed");
    send_failure("America/Panama", 2);
    fleet.wait_for_score(2);
}
