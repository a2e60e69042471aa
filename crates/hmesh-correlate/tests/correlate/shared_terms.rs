//! A rule reads exactly its own facts from the postings that it shares with other rules.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::*;
use hmesh_event::Parser;

use crate::support::*;

/// Each differs from an earlier one in one thing on which its facts depend, or in nothing.
const CORRELATIONS: [&str; 14] = [
    "type: event_count, rules: [a, b], group-by: [x], condition: {gte: 9}",
    "type: temporal, rules: [b, a], group-by: [x]",
    "type: event_count, rules: [c], group-by: [x], condition: {gte: 9}",
    "type: event_count, rules: [a], group-by: [y], condition: {gte: 9}",
    "type: event_count, rules: [a], group-by: [x, y], condition: {gte: 9}",
    "type: event_count, rules: [a], group-by: [y, x], condition: {gte: 9}",
    "type: event_count, rules: [a], group-by: [x], site-local: {x: one}, condition: {gte: 9}",
    "type: event_count, rules: [a], group-by: [x], site-local: {x|cidr: 10.0.0.0/24}, condition: {gte: 9}",
    "type: temporal, rules: [a, b], group-by: [x], aliases: {x: {b: y}}",
    "type: temporal, rules: [a, b], group-by: [domain], aliases: {domain: {a: x, b: x}}",
    "type: value_count, rules: [a], group-by: [x], condition: {field: y, gte: 9}",
    "type: value_count, rules: [a], group-by: [x], condition: {field: [y, n], gte: 9}",
    "type: value_sum, rules: [a], group-by: [x], condition: {field: n, gte: 9}",
    "type: temporal, rules: [rule4, b], group-by: [x]",
];

fn compile_rules(indexes: impl IntoIterator<Item = usize>) -> Arc<RuleSet> {
    let format_index = |index: usize| {
        let correlation = format!("timespan: 1h, {}", CORRELATIONS[index]);
        format_rule(&format!("rule{index}"), &correlation)
    };
    try_compile_rules(&String::from_iter(indexes.into_iter().map(format_index))).unwrap()
}

fn build_entries(rules: &Arc<RuleSet>) -> Vec<(Observation, ObservationOrigin<'static>)> {
    let values = [
        r#""one""#,
        r#""one.""#,
        r#""10.0.0.7""#,
        r#""10.0.100.0""#,
        r#""127.0.0.1""#,
        r#"["one","two"]"#,
        "null",
    ];
    let (mut parser, mut extractor) = (Parser::default(), Extractor::new(rules.clone()));
    let mut observations = Vec::new();
    for kind in ["a", "b", "abc"] {
        for (x, y) in values.iter().flat_map(|x| values.map(|y| (x, y))) {
            for n in ["1", "[2,3]", "null"] {
                let line = format!(
                    r#"{{"@timestamp":{START_MS},"kind":"{kind}","x":{x},"y":{y},"n":{n}}}"#
                );
                let event = parser
                    .parse_line(line.as_bytes(), START_MS)
                    .unwrap()
                    .unwrap();
                extractor.extract_observations(&event, &mut observations);
            }
        }
    }
    let build_origin = |sequence| ObservationOrigin {
        source: Source {
            sequence,
            ..Source::default()
        },
        site_name: get_site_name(sequence % 5),
        ..ObservationOrigin::default()
    };
    observations
        .into_iter()
        .zip((0..).map(build_origin))
        .collect()
}

#[test]
fn a_rule_reads_its_own_facts_whichever_rules_stored_them() {
    let all_rules = compile_rules(0..CORRELATIONS.len());
    let entries = build_entries(&all_rules);
    let mut shared_names = BTreeSet::new();
    let subsets = (0..CORRELATIONS.len() - 1).map(|index| compile_rules([index]));
    for writers in subsets.chain([all_rules.clone(), compile_rules([4, 13])]) {
        let mut engine = Engine::new_index_only(writers.clone(), Box::new(MemoryIndex::default()));
        engine.share_terms();
        let mut facts = Vec::new();
        for (observation, origin) in &entries {
            writers.derive_facts(observation, origin, &mut facts);
        }
        engine.insert_facts(&facts);
        let written = BTreeSet::from_iter(
            (writers.rules().iter())
                .flat_map(|rule| rule.iter_shared_terms())
                .map(|(_, term)| term),
        );
        for readers in (0..CORRELATIONS.len() - 1)
            .map(|index| compile_rules([index]))
            .chain([all_rules.clone()])
        {
            engine.set_rules(readers.clone());
            for rule in readers.rules() {
                let mut expected = Vec::new();
                for (observation, origin) in &entries {
                    rule.derive_facts(observation, origin, &mut expected);
                }
                assert!(!expected.is_empty(), "{}", rule.name());
                let leaves = Vec::from_iter(
                    rule.iter_shared_terms()
                        .filter(|(_, term)| written.contains(term)),
                );
                expected.retain(|fact| {
                    leaves
                        .iter()
                        .any(|(leaf, _)| *leaf == fact.contribution.matched_rule)
                });
                let mut unread = Selection::new(rule.id(), 0..=u64::MAX, VALID_TIMES_MS);
                let stored = engine.read_sorted_page(&mut unread, 1 << 20).into_iter();
                assert!(
                    BTreeSet::from_iter(stored.map(|(_, fact)| fact))
                        == BTreeSet::from_iter(expected),
                    "{}",
                    rule.name()
                );
                if !leaves.is_empty()
                    && writers.rules().len() == 1
                    && writers.rules()[0].id() != rule.id()
                {
                    shared_names.insert(rule.name().to_owned());
                }
            }
        }
    }
    assert!(shared_names.contains("rule0") && shared_names.contains("rule1"));
}

#[test]
fn an_address_is_site_local_by_its_usual_text() {
    let rules = compile_rule(
        "type: event_count, rules: [a], group-by: [x], timespan: 1h, condition: {gte: 9}, site-local: {x: [0.9.10.99, 100.101.200.255]}",
    );
    let mut origins = Origins::new(&rules);
    for (address, is_local) in [
        ("0.9.10.99", true),
        ("100.101.200.255", true),
        ("100.101.20.255", false),
    ] {
        let facts =
            origins.acknowledge_event(0, START_MS, &format!(r#""kind":"a","x":"{address}""#));
        assert_eq!(
            rules.rules()[0].is_site_local_key(&facts[0].contribution.key),
            is_local
        );
    }
}
