//! One site has a run of equal lines in full, and another as its first line and a repeat summary.

use super::flood_summaries::submit_lines;
use super::single_source::expect_single_source;
use super::*;

const MESSAGE: &str = "Failed password for target from 203.0.113.9 port 40000 ssh2";

/// Returns two equal lines, the first at `first_time`, in full and with a summary.
fn build_runs(first_time: &str) -> [Vec<String>; 2] {
    let format_line =
        |time, message| format!("Jan  8 {time} crane-7.example.com sshd[41]: {message}");
    let summary = format!("message repeated 1 times: [ {MESSAGE}]");
    [("10:10:00", MESSAGE), ("10:10:05", &summary)]
        .map(|(time, message)| vec![format_line(first_time, MESSAGE), format_line(time, message)])
}

fn build_last_line(host_name: &str, second: u32) -> impl Iterator<Item = String> {
    std::iter::once(format!(
        "Jan  8 10:11:{second:02} {host_name} sshd[42]: {MESSAGE}"
    ))
}

/// Host 2 gets all three events of one host, and then hosts 0 and 1 share them. One side has the summary.
fn submit_shared_run(fleet: &mut Fleet, has_origin_summary: bool) {
    let mut runs = build_runs("10:09:00");
    runs.rotate_left(has_origin_summary.into());
    let [original, copied] = runs.map(Vec::into_iter);
    submit_lines(
        fleet,
        2,
        original.chain(build_last_line("crane-7.example.com", 0)),
    );
    fleet.run_for(2 * TIMELY_MS);
    submit_lines(fleet, 0, copied);
    submit_lines(fleet, 1, build_last_line("crane-7.example.com", 0));
}

#[test]
fn a_run_is_no_second_source_beside_its_other_form_in_another_site() {
    let key = build_key(SMALL_RULE, "target");
    for sites in [
        ["port-a", "port-b"],
        ["vessel", "port-b"],
        ["port-a", "vessel"],
    ] {
        for has_origin_summary in [false, true] {
            let mut fleet = Fleet::start(&[(sites[0], 2), (sites[1], 1), ("port-c", 1)]);
            submit_shared_run(&mut fleet, has_origin_summary);
            fleet.expect_no_alert(&key, REPAIR_MS);
            submit_lines(&mut fleet, 1, build_last_line("crane-7.example.com", 1));
            fleet.expect_alert(&key, TIMELY_MS);
        }
    }
}

#[test]
fn an_alert_is_marked_if_an_absent_node_has_its_run_in_the_other_form() {
    for has_origin_summary in [false, true] {
        let mut fleet = Fleet::start(&[("port-a", 2), ("vessel", 1)]);
        fleet.network.isolated = [2].into();
        fleet.run_for(REPAIR_MS);
        submit_shared_run(&mut fleet, has_origin_summary);
        fleet.expect_alert(&build_key(SMALL_RULE, "target"), TIMELY_MS);
        fleet.network.isolated.clear();
        expect_single_source(&mut fleet, 2);
    }
}

#[test]
fn the_ring_pairs_a_run_whose_first_line_precedes_its_watch() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
    let key = build_key(SMALL_RULE, "target");
    for (host, run) in build_runs("08:30:00").into_iter().enumerate() {
        submit_lines(&mut fleet, host, run.into_iter());
    }
    fleet.run_for(2 * TIMELY_MS);
    submit_lines(&mut fleet, 2, build_last_line("gate-2", 0));
    fleet.expect_no_alert(&key, REPAIR_MS);
    submit_lines(&mut fleet, 2, build_last_line("gate-2", 1));
    fleet.expect_alert(&key, TIMELY_MS);
    assert_eq!(fleet.list_alerts(fleet.console, &key)[0].score, 3.0);
}
