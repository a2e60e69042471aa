//! One host logs to one node in full, which may be a flood, and to a second node with repeat summaries.

use hmesh_correlate::{BusyKeys, Extractor, RuleSet};
use hmesh_event::{Parser, ParserOptions};

use super::*;

/// Formats the line at `second` of connection `index`, which has 6 failed attempts.
fn format_line(index: u32, second: u32, is_summary: bool) -> String {
    let mut message = format!("Failed password for target from 203.0.113.9 port 40{index:03} ssh2");
    if is_summary {
        message = format!("message repeated 5 times: [ {message}]");
    }
    format!("Jan  8 10:{index:02}:{second:02} crane-7 sshd[41]: {message}")
}

pub(super) fn submit_lines(
    fleet: &mut Fleet,
    host: HostIndex,
    lines: impl Iterator<Item = String>,
) {
    let mut sources = build_rule_pack(&[(SMALL_RULE, 3)]);
    sources[0].text = (sources[0].text).replace("event.action: small", "event.outcome: failure");
    let mut extractor = Extractor::new(RuleSet::compile(&sources).unwrap().into());
    let (mut parser, mut busy_keys) = (Parser::new(ParserOptions::default()), BusyKeys::default());
    for line in lines {
        let event = parser.parse_line(line.as_bytes(), START_MS);
        let (event, mut observations) = (event.unwrap().unwrap(), Vec::new());
        extractor.extract_observations(&event, &mut observations);
        if let Some(summary) = event.record_match() {
            let mesh = fleet.get_mesh(host);
            mesh.identify_repeats(
                &summary,
                &|_, _| false,
                &[],
                &mut busy_keys,
                &mut observations,
            );
        }
        fleet.submit_observations(host, &observations);
    }
}

/// Returns a fleet whose host 0 has acknowledged 19 connections in full, and withheld some.
fn start_flooded_fleet() -> Fleet {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let full = (0..19 * 6).map(|attempt| format_line(attempt / 6, attempt % 6, false));
    submit_lines(&mut fleet, 0, full);
    fleet.run_for(TIMELY_MS);
    assert!(fleet.get_mesh(0).context.counters.withheld_contributions > 0);
    fleet
}

#[test]
fn a_repeat_summary_of_withheld_events_is_no_second_source() {
    // The first line is in the summary's stream, or in an earlier one.
    for lines_per_stream in [2, 1] {
        let mut fleet = start_flooded_fleet();
        let reduced = [format_line(15, 0, false), format_line(15, 5, true)];
        for lines in reduced.chunks(lines_per_stream) {
            submit_lines(&mut fleet, 1, lines.iter().cloned());
        }
        assert_eq!(
            fleet.get_mesh(1).context.counters.submitted_contributions,
            6
        );
        fleet.expect_no_alert(&build_key(SMALL_RULE, "target"), REPAIR_MS);
    }
}

/// The summary's node is cut off, so it has no more evidence than a leaf whose request times out.
#[test]
fn a_repeat_summary_that_was_logged_without_the_sites_evidence_counts_once() {
    let key = build_key(SMALL_RULE, "target");
    // The copies are withheld by a flood, or not.
    for (connection_count, lines_per_stream) in [(19, 2), (19, 1), (1, 1)] {
        let mut fleet = Fleet::start(&[("port", 3)]);
        fleet.network.isolated = [1].into();
        let attempts = 0..connection_count * 6;
        let full = attempts.map(|attempt| format_line(attempt / 6, attempt % 6, false));
        submit_lines(&mut fleet, 0, full);
        fleet.run_for(TIMELY_MS);
        let index = connection_count.saturating_sub(4);
        let reduced = [format_line(index, 0, false), format_line(index, 5, true)];
        for lines in reduced.chunks(lines_per_stream) {
            submit_lines(&mut fleet, 1, lines.iter().cloned());
        }
        fleet.network.isolated.clear();
        fleet.expect_no_alert(&key, 2 * REPAIR_MS);
    }
}

#[test]
fn a_flood_voids_no_repeats_of_another_host_or_of_a_much_later_time() {
    for summary in [
        format_line(15, 5, true).replace("crane-7", "crane-8"),
        format_line(45, 5, true),
    ] {
        let mut fleet = start_flooded_fleet();
        submit_lines(&mut fleet, 1, [summary].into_iter());
        fleet.expect_alert(&build_key(SMALL_RULE, "target"), TIMELY_MS);
    }
}

/// Has `hosts` acknowledge connection 0 in order: `None` stands for its first line and a summary, and a
/// number for that many of its full lines. The rule's threshold is 9, and the connection has 6 attempts.
fn deliver_connection(sites: &[(&str, usize)], paths: &[(HostIndex, Option<u32>)]) -> Fleet {
    let mut fleet = Fleet::start(sites);
    let sources = build_rule_pack(&[(SMALL_RULE, 9)]);
    (fleet.submit_command(fleet.console, ControlCommand::PublishRules(sources))).unwrap();
    fleet.run_for(TIMELY_MS);
    for &(host, line_count) in paths {
        let lines = match line_count {
            Some(count) => Vec::from_iter((0..count).map(|second| format_line(0, second, false))),
            None => vec![format_line(0, 0, false), format_line(0, 5, true)],
        };
        submit_lines(&mut fleet, host, lines.into_iter());
        fleet.run_for(TIMELY_MS);
    }
    fleet
}

#[test]
fn full_copies_add_nothing_to_a_repeat_summary_in_any_order_or_site() {
    let key = build_key(SMALL_RULE, "target");
    let sites = [("port", 3), ("vessel", 2)];
    for paths in [
        &[(0, None), (1, Some(6))][..],
        &[(0, None), (1, Some(5))],
        &[(0, None), (2, None), (1, Some(6))],
        &[(1, Some(2)), (0, None), (1, Some(6))],
        &[(3, Some(6)), (0, None)],
        &[(3, None), (0, Some(6))],
    ] {
        let mut fleet = deliver_connection(&sites, paths);
        let score = fleet.get_mesh(2).get_score(&key, START_MS).unwrap();
        assert_eq!(score.score, 6.0, "paths={paths:?}");
        // Another host makes it 8 events of two hosts, and then 9.
        let format_other = |second| format_line(1, second, false).replace("crane-7", "crane-8");
        submit_lines(&mut fleet, 2, (0..2).map(format_other));
        fleet.expect_no_alert(&key, REPAIR_MS);
        assert_eq!(fleet.get_mesh(0).decider.count_candidates(), 0);
        submit_lines(&mut fleet, 2, (2..3).map(format_other));
        fleet.expect_alert(&key, TIMELY_MS);
        assert_eq!(fleet.list_alerts(fleet.console, &key)[0].score, 9.0);
    }
}

#[test]
fn full_copies_add_nothing_to_the_summaries_of_a_large_witness() {
    let key = build_key(SMALL_RULE, "target");
    let format_run = |index: u32, second: u32, is_summary| {
        format_line(index % 19, second, is_summary).replace("port 40", &format!("port {index}"))
    };
    // The copies are in the summaries' site, or in another.
    for full_host in [1, 3] {
        let mut fleet = Fleet::start(&[("port", 3), ("harbour", 1)]);
        let sources = build_rule_pack(&[(SMALL_RULE, 603)]);
        (fleet.submit_command(fleet.console, ControlCommand::PublishRules(sources))).unwrap();
        fleet.run_for(TIMELY_MS);
        let reduced =
            (0..100).flat_map(|index| [format_run(index, 0, false), format_run(index, 5, true)]);
        submit_lines(&mut fleet, 0, reduced);
        let full = (0..600).map(|attempt| format_run(attempt / 6, attempt % 6, false));
        submit_lines(&mut fleet, full_host, full);
        let format_other = |second| format_line(19, second, false).replace("crane-7", "crane-8");
        submit_lines(&mut fleet, 2, (0..2).map(format_other));
        fleet.expect_no_alert(&key, REPAIR_MS);
        let score = fleet.get_mesh(2).get_score(&key, START_MS).unwrap();
        assert_eq!(score.score, 602.0, "full_host={full_host}");
        submit_lines(&mut fleet, 2, (2..3).map(format_other));
        fleet.run_for(TIMELY_MS);
        assert_eq!(fleet.list_alerts(fleet.console, &key)[0].score, 603.0);
        // The verdict has only a sample, and the console fetches the other entries later.
        fleet.expect_alert(&key, REPAIR_MS);
        assert_eq!(
            fleet.list_alerts(fleet.console, &key)[0].evidence.len(),
            603
        );
    }
}

#[test]
fn later_full_copies_of_a_repeat_summary_are_no_second_source() {
    // The summaries' node has a second connection, or the full copies' node has it.
    for (line_count, host_with_all) in [(6, 0), (3, 0), (6, 1)] {
        let mut fleet = deliver_connection(&[("port", 3)], &[(0, None), (1, Some(line_count))]);
        let lines = (0..6).map(|second| format_line(1, second, false));
        submit_lines(&mut fleet, host_with_all, lines);
        fleet.expect_no_alert(&build_key(SMALL_RULE, "target"), REPAIR_MS);
    }
}

#[test]
fn a_repeat_summary_that_a_cut_off_node_acknowledged_counts_once_after_the_heal() {
    let mut fleet = deliver_connection(&[("port", 3)], &[]);
    fleet.network.isolated = [0].into();
    submit_lines(
        &mut fleet,
        1,
        (0..6).map(|second| format_line(0, second, false)),
    );
    fleet.run_for(TIMELY_MS);
    let reduced = [format_line(0, 0, false), format_line(0, 5, true)];
    submit_lines(&mut fleet, 0, reduced.into_iter());
    fleet.network.isolated.clear();
    fleet.expect_no_alert(&build_key(SMALL_RULE, "target"), 2 * REPAIR_MS);
}
