//! The continuation of rules from one pack to the next.

use hmesh_rules::{Continuation, RulePack, continue_pack};

use crate::{build_source, format_rule};

fn format_pack(detection: &str, inner: &str, outer: &str) -> String {
    format_rule(detection, "{event.action: login}")
        + &format!(
            "name: {inner}\ncorrelation: {{type: event_count, rules: {detection}, group-by: user.name, timespan: 1m, condition: {{gte: 3}}}}\n---\n\
         name: {outer}\ncorrelation: {{type: temporal, rules: {inner}, group-by: user.name, timespan: 1h}}\n---\n"
        )
}

/// Publishes each of `texts` after the first, at the times 1, 2 and so on.
fn publish_packs(texts: &[&str]) -> (RulePack, Continuation) {
    let mut continuation = Continuation {
        sources: vec![build_source("test.yml", texts[0])],
        stamped_sources: Vec::new(),
        unstamped_names: Vec::new(),
        report: Default::default(),
    };
    for (time_ms, text) in (1..).zip(&texts[1..]) {
        continuation = continue_pack(
            &continuation.sources,
            &[build_source("test.yml", text)],
            time_ms,
        )
        .unwrap();
    }
    (
        RulePack::compile(&continuation.sources).unwrap(),
        continuation,
    )
}

fn get_lineage(pack: &RulePack) -> Vec<(&str, Option<i64>)> {
    pack.correlations()
        .iter()
        .map(|rule| (rule.original_name.as_str(), rule.changed_ms))
        .collect()
}

#[test]
fn an_unchanged_pack_keeps_its_sources() {
    let text = format_pack("a", "b", "c");
    let (_, initial) = publish_packs(&[&text, &text]);
    assert_eq!(initial.sources, [build_source("test.yml", &text)]);
    let (_, first) = publish_packs(&[&format_pack("d", "b", "c"), &text]);
    let continuation = continue_pack(&first.sources, &first.stamped_sources, 2).unwrap();
    assert_eq!(continuation.sources, first.sources);
    assert_eq!(continuation.report.to_string(), "no changes\n");
}

#[test]
fn renaming_every_rule_twice_keeps_the_original_names() {
    let (pack, continuation) = publish_packs(&[
        &format_pack("a", "b", "c"),
        &format_pack("d", "e", "f"),
        &format_pack("g", "h", "i"),
    ]);
    assert_eq!(pack.detection_original_names(), ["a"]);
    assert_eq!(pack.correlations()[0].rules[0].original_name, "a");
    assert_eq!(get_lineage(&pack), [("b", None), ("c", None)]);
    assert_eq!(
        continuation.report.changes[0],
        "renamed correlation `h`: it continues `e`"
    );
    assert!(continuation.report.evidence_warnings.is_empty());
}

#[test]
fn an_id_precedes_a_name_and_a_reused_name_gets_no_evidence() {
    let first = format!("id: one\n{}", format_rule("a", "[x]"));
    let second = format!(
        "{}id: one\n{}",
        format_rule("a", "[x]"),
        format_rule("b", "[y]")
    );
    let (pack, _) = publish_packs(&[&first, &second, &second]);
    assert_eq!(pack.detection_original_names(), ["a@1", "a"]);
}

#[test]
fn a_change_time_reaches_outer_rules_and_survives_later_publications() {
    let first = format_pack("a", "b", "c");
    let second = first.replace("gte: 3", "gte: 4");
    let third = second.replace("name: c", "name: c\nlevel: high");
    let (pack, _) = publish_packs(&[&first, &second, &third]);
    assert_eq!(get_lineage(&pack), [("b", Some(1)), ("c", Some(1))]);
    let (pack, continuation) = publish_packs(&[&first, &first.replace("1h", "2h")]);
    assert_eq!(get_lineage(&pack), [("b", None), ("c", Some(1))]);
    assert_eq!(
        continuation.report.changes[0],
        "changed correlation `c`: its episodes get new ids"
    );
}

#[test]
fn the_report_names_evidence_that_stops_counting() {
    let first = format_pack("a", "b", "c");
    for (second, expected) in [
        (
            format_pack("d", "b", "c").replace("login", "logon"),
            &[
                "`b` cannot count earlier events of `d`, because that detection rule is new",
                "`b` stops counting the recorded events of `a`",
            ][..],
        ),
        (
            first.replace("login", "logon"),
            &["`b` counts earlier events of `a` as its previous definition matched them"],
        ),
        (
            first.replace("user.name", "user.id"),
            &["`b` cannot count earlier events of `a`, because their `user.id` was not recorded"],
        ),
    ] {
        assert_eq!(
            publish_packs(&[&first, &second]).1.report.evidence_warnings,
            expected
        );
    }
}

#[test]
fn a_change_time_in_the_future_does_not_outlast_the_next_publication() {
    let [first, second] = ["a", "d"].map(|name| format_pack(name, "b", "c"));
    let sources = [build_source(
        "test.yml",
        &second.replace("gte: 3", "gte: 4"),
    )];
    let future = continue_pack(&[build_source("test.yml", &first)], &sources, 1_000_000).unwrap();
    let next = continue_pack(&future.sources, &sources, 5).unwrap();
    let pack = RulePack::compile(&next.sources).unwrap();
    let times_ms = pack
        .correlations()
        .iter()
        .filter_map(|rule| rule.changed_ms);
    assert_eq!(times_ms.max(), Some(5));
}

#[test]
fn the_report_names_a_rule_that_starts_or_stops_blocking() {
    let plain = format_pack("login", "inner", "outer");
    let responding = plain.replace(
        "name: outer",
        "respond: {block: user.name, duration: 1h}\nname: outer",
    );
    for (texts, expected) in [
        (
            [&*plain, &responding],
            "`outer` blocks its `user.name` for 3600 s, also that of recent alerts",
        ),
        (
            [&responding, &plain],
            "`outer` stops blocking, and its blocks end",
        ),
    ] {
        assert_eq!(
            publish_packs(&texts).1.report.changes,
            [expected, "changed file test.yml"]
        );
    }
}
