//! One host logs to a flooded node in full, and to a second node with repeat summaries.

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

fn submit_lines(fleet: &mut Fleet, host: HostIndex, lines: impl Iterator<Item = String>) {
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
            mesh.identify_repeats(&summary, &|_, _| false, &mut busy_keys, &mut observations);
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
