//! A line that is sent again after a new parser or a new release has changed its time.

use std::sync::Arc;

use hmesh_correlate::*;
use hmesh_event::{Parser, ParserOptions};

use crate::support::*;

const RULES: &str = "
title: bad
name: bad
logsource: {product: test}
detection: {selection: {message|contains: [bad, denied]}, condition: selection}
---
title: main
name: main
correlation: {type: event_count, rules: [bad], group-by: [host.name], timespan: 1h, condition: {gte: 9}}
";

/// Returns the rules with a parser that reads the time in the message's word `time_index`, if given.
fn compile_pack(time_index: Option<usize>) -> Arc<RuleSet> {
    compile_rules_with_parser(RULES, time_index)
}

fn compile_rules_with_parser(rules: &str, time_index: Option<usize>) -> Arc<RuleSet> {
    let parser = time_index.map(|index| {
        let text = format!(
            "name: app\nselect: {{starts-with: ['2027-', 'at ']}}\n\
             match: {{message: '(?:at )?(?<t0>[^ ]+) (?<t1>[^ ]+) bad'}}\nfields: {{'@timestamp': '{{t{index}}}'}}\n\
             samples: [{{line: x, expected: {{event.dataset: null}}}}]"
        );
        ("parsers/app.yml", text)
    });
    let sources = [("rules.yml", rules.to_owned())].into_iter().chain(parser);
    let sources = sources.map(|(path, text)| RuleSource {
        path: path.into(),
        text,
    });
    Arc::new(RuleSet::compile(&Vec::from_iter(sources)).unwrap())
}

/// Returns the facts and marks that `node` logs for a file with `lines`.
fn derive_file(rules: &Arc<RuleSet>, node: u64, lines: &[String]) -> Vec<Fact> {
    let mut parser = Parser::new(ParserOptions {
        count_equal_lines: true,
        ..ParserOptions::default()
    });
    parser.set_pack_parsers(rules.pack().get_parsers());
    let (mut extractor, mut observations) = (Extractor::new(rules.clone()), Vec::new());
    for line in lines {
        let event = parser.parse_line(line.as_bytes(), START_MS);
        extractor.extract_observations(&event.unwrap().unwrap(), &mut observations);
    }
    assert_eq!(observations.len(), lines.len(), "{lines:?}");
    let (mut origin, mut facts) = (ObservationOrigin::default(), Vec::new());
    (origin.source.node, origin.source.log) = (node, rules.version());
    for observation in &observations {
        origin.source.sequence += 1;
        rules.derive_indexed_facts(observation, &origin, &mut facts);
    }
    facts
}

/// Returns the score and the number of sources, which the index and the entity page must agree on.
fn score_facts(facts: &[Fact]) -> (f64, usize) {
    score_facts_with_rules(&compile_pack(None), facts)
}

fn score_facts_with_rules(rules: &Arc<RuleSet>, facts: &[Fact]) -> (f64, usize) {
    let key = &facts[0].contribution.key;
    let mut engine = create_engine(rules, &[]);
    engine.insert_facts(facts);
    let mut query = ScoreQuery::new(key.clone(), START_MS + 60_000);
    let score = engine.continue_paired_score(&mut query, &|_| true).unwrap();
    let listed = rules.rules()[0].compute_scores(key, facts, query.at_ms);
    assert_eq!(listed.score, score.score);
    (score.score, score.sources.len())
}

fn format_time(second: u32) -> String {
    format!("2027-01-08T00:00:{second:02}Z")
}

fn format_message(second: u32) -> String {
    format!("{} {} bad", format_time(second), format_time(second + 20))
}

fn format_line(second: u32, header_second: u32) -> String {
    let (time, message) = (format_time(header_second), format_message(second));
    format!("{time} crane-7 app[1]: {message}")
}

#[test]
fn a_line_that_a_new_parser_dates_counts_once() {
    let ship_line = |second: u32| {
        let time = format_time(second + 7).replace('Z', ".250Z");
        let log = format!(r#""log.offset":{second},"log.file.path":"/app.log""#);
        let message = format_message(second);
        format!(r#"{{"@timestamp":"{time}","host.name":"crane-7",{log},"message":"{message}"}}"#)
    };
    let packs = [None, Some(0), Some(1)].map(compile_pack);
    for lines in [
        [0, 1, 2].map(|second| format_line(second, second + 7)),
        // Equal messages, of which only two have equal headers.
        [7, 7, 8].map(|header_second| format_line(0, header_second)),
        [0, 1, 2].map(ship_line),
    ] {
        for (first, second) in [(0, 1), (1, 0), (1, 2)] {
            for resent_count in 1..=lines.len() {
                let mut facts = derive_file(&packs[first], 1, &lines);
                facts.extend(derive_file(&packs[second], 2, &lines[..resent_count]));
                let case = format!("packs {first} and {second}, {resent_count} of {lines:?}");
                assert_eq!(score_facts(&facts), (3.0, 1), "{case}");
            }
        }
    }
}

#[test]
fn a_line_without_a_header_counts_once_after_its_parsers_time_is_corrected() {
    let rules = RULES.replace("host.name", "event.dataset");
    let packs = [0, 1].map(|index| compile_rules_with_parser(&rules, Some(index)));
    let lines = [0, 0, 1].map(|second| format!("at {}", format_message(second)));
    let mut facts = derive_file(&packs[0], 1, &lines);
    facts.extend(derive_file(&packs[1], 2, &lines));
    assert_eq!(score_facts_with_rules(&packs[1], &facts), (3.0, 1));
}

/// Returns a pack in which `main` lists `one`, `two` and `three`, and only `matched` match the lines.
fn compile_listing_pack(
    correlation: &str,
    matched: &[&str],
    time_index: Option<usize>,
) -> Arc<RuleSet> {
    let detections = ["one", "two", "three"].map(|name| {
        let word = if matched.contains(&name) {
            "bad"
        } else {
            "absent"
        };
        format!(
            "title: {name}\nname: {name}\nlogsource: {{product: test}}\n\
             detection: {{selection: {{message|contains: {word}}}, condition: selection}}\n---\n"
        )
    });
    let main = format!(
        "title: main\nname: main\ncorrelation: {{{correlation}, rules: [one, two, three], group-by: [host.name], timespan: 1h}}"
    );
    compile_rules_with_parser(&(detections.concat() + &main), time_index)
}

#[test]
fn copies_that_matched_different_rules_are_one_event() {
    let count = "type: event_count, condition: {gte: 9}";
    let lines = [7, 7, 8].map(|header_second| format_line(0, header_second));
    for (correlation, old_rules, new_rules, new_node, expected) in [
        (count, &["one"][..], &["two"][..], 2, 3.0),
        (count, &["one", "three"], &["two", "three"], 2, 3.0),
        (count, &["one"], &["two", "three"], 1, 3.0),
        ("type: temporal", &["one"], &["two"], 1, 2.0),
    ] {
        for old_time_index in [None, Some(1)] {
            for resent_count in 1..=lines.len() {
                let old_pack = compile_listing_pack(correlation, old_rules, old_time_index);
                let new_pack = compile_listing_pack(correlation, new_rules, Some(0));
                let mut facts = derive_file(&old_pack, 1, &lines);
                facts.extend(derive_file(&new_pack, new_node, &lines[..resent_count]));
                assert_eq!(
                    score_facts_with_rules(&new_pack, &facts),
                    (expected, 1),
                    "{correlation}: {old_rules:?} at {old_time_index:?}, {resent_count} as {new_rules:?}"
                );
            }
        }
    }
}

#[test]
fn copies_with_overlapping_rules_match_all_of_them() {
    let risk = "type: risk_score, weights: {one: 1, two: 2, three: 4}, half-life: 1h, condition: {gte: 99}";
    let lines = [format_line(0, 7)];
    for (correlation, expected) in [("type: temporal", 3.0), (risk, 7.0)] {
        let packs = [
            (&["one", "three"], None),
            (&["two", "three"], Some(0)),
            (&["one", "two"], Some(1)),
        ]
        .map(|(matched, time_index)| compile_listing_pack(correlation, matched, time_index));
        for nodes in [&[1, 1][..], &[1, 2], &[1, 2, 3]] {
            let copies =
                (packs.iter().zip(nodes)).map(|(pack, node)| derive_file(pack, *node, &lines));
            let facts = Vec::from_iter(copies.flatten());
            let (score, source_count) = score_facts_with_rules(&packs[1], &facts);
            let case = format!("{correlation} at nodes {nodes:?}");
            assert_eq!((score.round(), source_count), (expected, 1), "{case}");
        }
    }
}

/// Bug N60.
#[test]
#[should_panic(expected = "the step that only the surplus copy matched is lost")]
fn copies_with_different_rules_serve_either_step_of_an_ordered_rule() {
    let compile =
        |matched, index| compile_listing_pack("type: temporal_ordered", &[matched], index);
    // The line of second 2 is the first step under the old pack, and the last one under the new pack.
    let line = [format_line(2, 3)];
    let facts = [
        derive_file(&compile("one", None), 1, &line),
        derive_file(&compile("three", Some(0)), 1, &line),
        derive_file(&compile("two", None), 1, &[format_line(10, 10)]),
    ];
    let (score, _) = score_facts_with_rules(&compile("one", None), &facts.concat());
    assert!(
        score == 2.0,
        "the step that only the surplus copy matched is lost"
    );
}

/// Release 0.3.1 logged a dated line without a mark, like an equal line that an old pack dated by its
/// header at that time. Those are two events.
#[test]
fn a_dated_line_without_a_mark_counts_beside_its_undated_copy() {
    let undated = derive_file(&compile_pack(None), 1, &[format_line(0, 7)]);
    let mut dated = derive_file(&compile_pack(Some(0)), 2, &[format_line(0, 7)]);
    dated.retain(|fact| !fact.contribution.is_mark());
    let other_line = derive_file(&compile_pack(None), 2, &[format_line(0, 0)]);
    assert_eq!(dated[0].contribution, other_line[0].contribution);
    assert_eq!(score_facts(&[undated, dated].concat()), (2.0, 2));
}

#[test]
fn a_former_time_stands_for_no_other_line() {
    let mut facts = derive_file(&compile_pack(None), 1, &[format_line(1, 7)]);
    facts.extend(derive_file(&compile_pack(Some(0)), 2, &[format_line(0, 7)]));
    assert_eq!(score_facts(&facts), (2.0, 2));
}

/// Returns the rules for the lines of FortiGate and BIND.
fn compile_device_rules() -> Arc<RuleSet> {
    let selection =
        "event.dataset: cef}, other: {message|contains: denied}, condition: selection or other";
    let text = RULES.replace(
        "message|contains: [bad, denied]}, condition: selection",
        selection,
    );
    try_compile_rules(&text).unwrap()
}

#[test]
fn a_line_that_release_0_1_dated_differently_counts_once() {
    let rules = compile_device_rules();
    let (header_time, event_ns) = (format_time(1), START_MS * 1_000_000);
    let cef = format!(
        "{header_time} fw CEF:0|Fortinet|Fortigate|v7|00013|deny|3|FTNTFGTeventtime={event_ns}"
    );
    let client = "ns named[1]: client @0x7f 203.0.113.9#4022 (denied.example):";
    let query = format!(
        "{} {client} query: denied.example IN A + (10.0.0.53)",
        format_time(0)
    );
    let denied = format!("{header_time} {client} query (cache) 'denied.example/A/IN' denied");
    for lines in [vec![cef], vec![query, denied]] {
        let facts = derive_file(&rules, 1, &lines);
        assert_eq!(facts[0].contribution.time_ms, START_MS);
        let build_old_fact = |index: u32, offset_ms| {
            let mut fact = facts[0].clone();
            let old = &mut fact.contribution;
            (old.fingerprint, old.provenance) = (index, Provenance::default());
            old.time_ms += offset_ms;
            (fact.source.log, fact.source.sequence) = (0, index.into());
            fact
        };
        // One event in the header's second is the line. A second one there, or one later, is another.
        for (offsets_ms, expected) in [(&[1250][..], 1.0), (&[1250, 1500], 2.0), (&[2000], 2.0)] {
            let old_facts = (0..)
                .zip(offsets_ms)
                .map(|(index, ms)| build_old_fact(index, *ms));
            let all = Vec::from_iter(old_facts.chain(facts.iter().cloned()));
            let key = &all[0].contribution.key;
            let score = rules.rules()[0].compute_scores(key, &all, START_MS + 60_000);
            assert_eq!(score.score, expected, "{offsets_ms:?} and {lines:?}");
        }
    }
}
