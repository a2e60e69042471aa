//! A syslog summary of repeated messages, beside the full copies of another path.

use hmesh_correlate::*;
use hmesh_event::{Parser, ParserOptions, RecentHostNames, RepeatSummaries, SourceSettings};

use crate::support::*;

pub const RULES: &str = "
title: failure
name: failure
logsource: {product: test}
detection: {selection: {event.outcome: failure}, condition: selection}
---
title: main
name: main
correlation: {type: event_count, rules: [failure], group-by: [source.ip], timespan: 1h, condition: {gte: 9}}
";
const MESSAGE: &str = "Failed password for ops from 203.0.113.9 port 4022 ssh2";

pub fn format_failure(second: u32) -> String {
    format!("Jan  8 00:00:{second:02} crane-7 sshd[41]: {MESSAGE}")
}

pub fn format_summary(second: u32, repeat_count: u32) -> String {
    let summary = format!("message repeated {repeat_count} times: [ {MESSAGE}]");
    format_failure(second).replace(MESSAGE, &summary)
}

/// Returns the score after each of `streams` has reached another node of one site, in order.
fn compute_score(streams: &[&[String]], is_file: bool) -> Score {
    compute_score_with(streams, is_file, RepeatSummaries::Match)
}

/// Like [`compute_score`], for inputs that declare `repeat_summaries`.
fn compute_score_with(
    streams: &[&[String]],
    is_file: bool,
    repeat_summaries: RepeatSummaries,
) -> Score {
    let (mut engine, key) = ingest_streams(streams, is_file, repeat_summaries);
    engine.get_score(&key, START_MS + 60_000, &|_| true)
}

/// Like [`compute_score`], without the entries that a decider excludes.
fn compute_paired_score(streams: &[&[String]], is_file: bool) -> Score {
    let (mut engine, key) = ingest_streams(streams, is_file, RepeatSummaries::Match);
    let facts = engine.load_marked_facts(&key, VALID_TIMES_MS, usize::MAX);
    let mut query = ScoreQuery::new(key, START_MS + 60_000);
    let mut slices = std::iter::repeat_with(|| engine.continue_paired_score(&mut query, &|_| true));
    let score = slices.find_map(|score| score).unwrap();
    let rules = try_compile_rules(RULES).unwrap();
    let listed = rules.rules()[0].compute_scores(&query.key, &facts, query.at_ms);
    assert_eq!(
        listed.score, score.score,
        "the entity page has another score"
    );
    score
}

fn ingest_streams(
    streams: &[&[String]],
    is_file: bool,
    repeat_summaries: RepeatSummaries,
) -> (Engine, Key) {
    let rules = try_compile_rules(RULES).unwrap();
    let (mut engine, mut extractor) = (create_engine(&rules, &[]), Extractor::new(rules.clone()));
    let mut busy_keys = BusyKeys::default();
    let mut origin = ObservationOrigin::default();
    for (node, lines) in (1..).zip(streams) {
        (origin.source.node, origin.source.log) = (node, node);
        let host_names = RecentHostNames::default();
        let mut parser = Parser::new(ParserOptions {
            count_equal_lines: is_file,
            ..ParserOptions::default()
        });
        let settings = SourceSettings {
            repeat_summaries,
            ..SourceSettings::default()
        };
        parser.set_settings(settings.into());
        for line in *lines {
            let event = parser
                .parse_line(line.as_bytes(), START_MS)
                .unwrap()
                .unwrap();
            let (mut observations, mut facts) = (Vec::new(), Vec::new());
            extractor.extract_observations(&event, &mut observations);
            if let Some(summary) = event.record_match() {
                let is_other_host = host_names.build_other_host_test(&event);
                engine.identify_repeats(
                    &summary,
                    &is_other_host,
                    &origin,
                    &[],
                    &mut busy_keys,
                    &mut observations,
                );
            }
            host_names.record_event(&event);
            for observation in &observations {
                origin.source.sequence += 1;
                rules.derive_indexed_facts(observation, &origin, &mut facts);
            }
            facts.into_iter().for_each(|fact| engine.insert(fact));
        }
    }
    let key = rules.rules()[0].build_key(&["203.0.113.9"]).unwrap();
    (engine, key)
}

#[test]
fn a_repeat_summary_adds_nothing_to_earlier_full_copies() {
    let full = Vec::from_iter((0..6).map(format_failure));
    let bsd_summary = "Jan  8 00:00:30 crane-7 last message repeated 5 times".to_owned();
    for summaries in [
        vec![format_summary(5, 5)],
        vec![format_summary(2, 2), format_summary(5, 3)],
        vec![bsd_summary],
    ] {
        let reduced = [&full[..1], &summaries].concat();
        for is_file in [false, true] {
            for copy_count in 0..=full.len() {
                let score = compute_score(&[&full[..copy_count], &reduced, &reduced], is_file);
                assert_eq!(score.score, 6.0, "{copy_count} copies of {reduced:?}");
                assert_eq!(score.sources.len(), 1, "{copy_count} copies of {reduced:?}");
            }
        }
    }
}

#[test]
fn a_repeat_summary_that_is_sent_again_adds_nothing() {
    let full = Vec::from_iter((0..6).map(format_failure));
    let reduced = [
        format_failure(0),
        format_summary(5, 5),
        format_summary(5, 5),
    ];
    for copy_count in 0..=full.len() {
        let score = compute_score(&[&full[..copy_count], &reduced, &reduced[2..]], false);
        assert_eq!(score.score, 6.0, "{copy_count} copies");
    }
    assert_eq!(compute_score(&[&full, &reduced[2..]], false).score, 6.0);
}

#[test]
fn a_repeat_summary_matches_the_equal_lines_of_a_file() {
    let full = [0, 0, 1, 1, 1, 2].map(format_failure);
    let reduced = [format_failure(0), format_summary(2, 5)];
    assert_eq!(compute_score(&[&full, &reduced], true).score, 6.0);
}

#[test]
fn a_repeat_summary_stands_for_no_other_event() {
    let reduced = [format_failure(10), format_summary(15, 5)];
    for other in [
        format_failure(9),
        format_failure(16),
        format_failure(12).replace("crane-7", "crane-8"),
        format_failure(12).replace("4022", "4023"),
    ] {
        let score = compute_score(&[std::slice::from_ref(&other), &reduced], false);
        assert_eq!(score.score, 7.0, "{other}");
    }
    // Without the previous line in its stream, the interval of a summary is unknown.
    let score = compute_score(&[&reduced[..1], &reduced[1..]], false);
    assert_eq!(score.score, 6.0);
    let two_runs = [format_failure(9), format_failure(15), format_summary(15, 5)];
    assert_eq!(compute_score(&[&two_runs], true).score, 7.0);
    // Over the network, the first repeat equals the line before it.
    assert_eq!(compute_score(&[&two_runs], false).score, 6.0);
}

#[test]
fn a_busy_key_is_read_for_one_summary_of_a_minute() {
    let format_run = |port: &str| {
        let full = Vec::from_iter((0..6).map(format_failure));
        let lines = [full, vec![format_failure(0), format_summary(5, 5)]].concat();
        Vec::from_iter(lines.iter().map(|line| line.replace("4022", port)))
    };
    for (other_count, surplus_count) in [(200, 0), (300, 4)] {
        let format_other = |port: u32| format_failure(2).replace("4022", &port.to_string());
        let others = Vec::from_iter((10..10 + other_count).map(format_other));
        let score = compute_score(&[&others, &format_run("1"), &format_run("2")], false);
        assert_eq!(score.score, f64::from(other_count + 12 + surplus_count));
    }
}

#[test]
fn full_copies_add_nothing_to_an_earlier_repeat_summary_that_its_input_ignores() {
    let full = Vec::from_iter((0..6).map(format_failure));
    let bsd_summary = "Jan  8 00:00:30 crane-7 last message repeated 5 times".to_owned();
    for (summary, is_file) in [(format_summary(5, 5), false), (bsd_summary, true)] {
        let reduced = [format_failure(0), summary];
        for streams in [[&full[..], &reduced], [&reduced, &full]] {
            let score = compute_score_with(&streams, is_file, RepeatSummaries::Ignore);
            assert_eq!(score.score, 6.0);
        }
    }
}

#[test]
fn full_copies_add_nothing_to_an_earlier_repeat_summary() {
    let full = Vec::from_iter((0..6).map(format_failure));
    let bsd_summary = "Jan  8 00:00:30 crane-7 last message repeated 5 times".to_owned();
    for summaries in [
        vec![format_summary(5, 5)],
        vec![format_summary(2, 2), format_summary(5, 3)],
        vec![bsd_summary],
    ] {
        let reduced = [&full[..1], &summaries].concat();
        let other_split = [format_failure(0), format_summary(5, 5)];
        for (is_file, copy_count) in [false, true]
            .into_iter()
            .flat_map(|is_file| (0..=6).map(move |count| (is_file, count)))
        {
            let streams = [
                &full[..copy_count / 2],
                &reduced,
                &reduced,
                &full[..copy_count],
            ];
            let score = compute_paired_score(&streams, is_file).score;
            assert_eq!(score, 6.0, "{copy_count} copies of {reduced:?}");
            let score =
                compute_paired_score(&[&other_split, &reduced, &full[..copy_count]], is_file).score;
            assert_eq!(
                score, 6.0,
                "{copy_count} copies of two splits, one {reduced:?}"
            );
        }
    }
}

#[test]
fn full_copies_add_nothing_to_an_earlier_repeat_summary_without_its_previous_line() {
    let full = Vec::from_iter((0..6).map(format_failure));
    let reduced = [format_failure(0), format_summary(5, 5)];
    let (first_line, summary) = reduced.split_at(1);
    for streams in [
        &[summary, &full][..],
        &[first_line, summary, summary, &full],
        &[summary, &full[1..], first_line],
        &[&full[..3], &reduced, summary, &full],
        &[summary, &full[..3], &reduced],
        &[&full[4..], summary, &full],
    ] {
        for is_file in [false, true] {
            let score = compute_paired_score(streams, is_file).score;
            assert_eq!(score, 6.0, "{streams:?}");
        }
    }
    // While copies are missing, the first line cannot be told from a repeat.
    let score = compute_paired_score(&[summary, &full[3..], first_line], false);
    assert_eq!(score.score, 5.0);
    // No copy in the summary's second shows that the earlier lines are its repeats.
    assert_eq!(
        compute_paired_score(&[summary, &full[..5]], false).score,
        10.0
    );
}

/// Release 0.3.0 logged a summary without marks, like equal lines in the summary's second. Those are
/// other events than the lines of earlier seconds.
#[test]
fn a_repeat_summary_without_marks_counts_beside_later_full_copies() {
    let load_facts = |lines: &[String]| {
        let (mut engine, key) = ingest_streams(&[lines], true, RepeatSummaries::Count);
        engine.load_marked_facts(&key, VALID_TIMES_MS, usize::MAX)
    };
    let reduced = [format_failure(0), format_summary(5, 5)];
    let equal_lines = [0, 5, 5, 5, 5, 5].map(format_failure);
    assert_eq!(load_facts(&reduced), load_facts(&equal_lines));
    let full = Vec::from_iter((0..6).map(format_failure));
    assert_eq!(
        compute_paired_score(&[&equal_lines, &full], true).score,
        10.0
    );
}

#[test]
fn full_copies_add_nothing_to_the_earlier_summaries_of_a_large_key() {
    let format_connections = |lines: &[String]| {
        let ports = (10_000..11_000).map(|port: u32| port.to_string());
        let connections =
            ports.map(|port| Vec::from_iter(lines.iter().map(|line| line.replace("4022", &port))));
        Vec::from_iter(connections.flatten())
    };
    let reduced = format_connections(&[format_failure(0), format_summary(5, 5)]);
    let full = format_connections(&Vec::from_iter((0..6).map(format_failure)));
    assert_eq!(
        compute_paired_score(&[&reduced, &full], false).score,
        6000.0
    );
}

#[test]
fn a_repeat_summary_stands_for_no_other_event_that_arrives_later() {
    let reduced = [format_failure(10), format_summary(15, 5)];
    for other in [
        format_failure(9),
        format_failure(16),
        format_failure(12).replace("crane-7", "crane-8"),
        format_failure(12).replace("4022", "4023"),
    ] {
        let score = compute_paired_score(&[&reduced, std::slice::from_ref(&other)], false);
        assert_eq!(score.score, 7.0, "{other}");
    }
    // The interval has more lines than the summary stands for.
    let full = Vec::from_iter((10..20).map(format_failure));
    let reduced = [format_failure(10), format_summary(19, 3)];
    assert_eq!(compute_paired_score(&[&reduced, &full], false).score, 10.0);
}

/// Returns the lines of six failures of `hosts[0]`, and of six others of `hosts[1]` with a summary.
fn format_two_runs(hosts: [&str; 2]) -> [Vec<String>; 2] {
    let full = Vec::from_iter((1..7).map(format_failure));
    let reduced = vec![format_failure(0), format_summary(12, 5)];
    [(full, hosts[0]), (reduced, hosts[1])].map(|(lines, host)| {
        Vec::from_iter(lines.iter().map(|line| line.replace("crane-7 ", host)))
    })
}

#[test]
fn a_repeat_summary_with_an_ambiguous_host_needs_a_copy_of_its_first_line() {
    for hosts in [["ftp.dmz.example ", "ftp.ot.example "], ["", ""]] {
        let [mut full, reduced] = format_two_runs(hosts);
        assert_eq!(compute_paired_score(&[&full, &reduced], false).score, 12.0);
        full[5] = reduced[0].clone();
        assert_eq!(compute_paired_score(&[&full, &reduced], false).score, 6.0);
    }
    let [full, reduced] = format_two_runs(["ftp ", "ftp "]);
    assert_eq!(
        compute_paired_score(&[&full[..5], &reduced], false).score,
        6.0
    );
}

#[test]
fn a_later_repeat_summary_with_an_ambiguous_host_needs_that_copy_too() {
    for hosts in [["ftp.dmz.example ", "ftp.ot.example "], ["", ""]] {
        let set_host = |lines: &[String], host| {
            Vec::from_iter(lines.iter().map(|line| line.replace("crane-7 ", host)))
        };
        let full = [0, 1, 3, 4, 5, 6, 8, 9].map(format_failure);
        let reduced = [
            format_failure(0),
            format_summary(2, 1),
            format_summary(7, 4),
            format_summary(12, 2),
        ];
        let reduced = set_host(&reduced, hosts[1]);
        let other_host = set_host(&full[1..], hosts[0]);
        assert_eq!(
            compute_paired_score(&[&other_host, &reduced], false).score,
            15.0
        );
        // A relay may also give the copies another domain.
        for host in hosts {
            let copies = set_host(&full, host);
            assert_eq!(compute_paired_score(&[&copies, &reduced], false).score, 8.0);
        }
    }
}

#[test]
fn a_repeat_summary_takes_no_events_of_another_host_of_its_node() {
    let count_events =
        |hosts| compute_paired_score(&[&format_two_runs(hosts).concat()], false).score;
    assert_eq!(count_events(["ftp-1 ", "ftp-2 "]), 12.0);
    assert_eq!(
        count_events(["ftp.dmz.example ", "ftp.ot.example "]),
        12.0,
        "a summary takes the events of a host with its first label"
    );
}

#[test]
fn a_repeat_summary_matches_the_full_copies_of_its_host_in_any_spelling() {
    for host in ["ftp.ot.example ", "FTP.OT.example. ", "ftp "] {
        let [mut full, reduced] = format_two_runs([host, "ftp.ot.example "]);
        full[5] = format_failure(0).replace("crane-7 ", host);
        let score = compute_paired_score(&[&[full, reduced].concat()], false);
        assert_eq!(score.score, 6.0, "{host}");
    }
}

#[test]
fn a_summary_that_may_be_a_copy_of_another_hosts_lines_gets_the_lower_count_unless_declared() {
    let count_events = |hosts: [&str; 2], repeat_summaries| {
        let [mut full, reduced] = format_two_runs(hosts);
        full[5] = format_failure(0).replace("crane-7 ", hosts[0]);
        compute_score_with(&[&full, &reduced], false, repeat_summaries).score
    };
    assert_eq!(
        count_events(["ftp-1 ", "ftp-2 "], RepeatSummaries::Match),
        11.0
    );
    let hosts = ["ftp.dmz.example ", "ftp.ot.example "];
    assert_eq!(count_events(hosts, RepeatSummaries::Match), 6.0);
    assert_eq!(count_events(hosts, RepeatSummaries::Count), 11.0);
}
