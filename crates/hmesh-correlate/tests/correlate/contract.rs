//! Examples of identity, entities, exactness and malformed input.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::*;
use rand::prelude::*;

use crate::generator::*;
use crate::support::*;

const COUNT_RULE: &str = "type: event_count, rules: [a, b], timespan: 1h, condition: {gte: 2}";

/// Returns the facts of events at `START_MS`, each acknowledged by another node.
fn acknowledge_events(rules: &Arc<RuleSet>, events: &[impl AsRef<str>]) -> Vec<Fact> {
    let mut origins = Origins::new(rules);
    (1..)
        .zip(events)
        .flat_map(|(node, fields)| origins.acknowledge_event(node, START_MS, fields.as_ref()))
        .collect()
}

fn evaluate_events(correlation: &str, events: &[impl AsRef<str>]) -> Option<f64> {
    let rules = compile_rule(correlation);
    let facts = acknowledge_events(&rules, events);
    rules.rules()[0].evaluate_at(&facts[0].contribution.key, START_MS, &facts)
}

fn number_events(count: usize, fields: &str) -> Vec<String> {
    (0..count)
        .map(|number| format!(r#""number":{number},{fields}"#))
        .collect()
}

#[test]
fn weights_at_the_same_time_count_exactly() {
    for (weight, count, threshold) in [
        (25.0, 4, 100.0),
        (0.1, 10, 1.0),
        (0.7, 3, 2.1),
        (1e-30, 3, 3e-30),
        (1e30, 2, 2e30),
    ] {
        let events = number_events(count, r#""kind":"a""#);
        let evaluate = |test| {
            evaluate_events(
                &format!(
                    "type: risk_score, rules: [a], weights: {{a: {weight:e}}}, half-life: 7m, timespan: 1h, condition: {{{test}: {threshold:e}}}"
                ),
                &events,
            )
        };
        assert_eq!((evaluate("gte"), evaluate("gt")), (Some(threshold), None));
    }
}

#[test]
fn sums_take_numeric_strings_and_ignore_other_values() {
    let events = [
        "0.1",
        r#""0.2""#,
        "-5",
        "true",
        "null",
        r#""many""#,
        r#"[-1,"many"]"#,
    ]
    .map(|value| format!(r#""kind":"ab","bytes":{value}"#));
    assert_eq!(
        evaluate_events(
            "type: value_sum, rules: [a, b], timespan: 1h, condition: {gte: 0.3, field: bytes}",
            &events
        ),
        Some(0.3)
    );
}

#[test]
fn a_sum_takes_the_numbers_in_an_array() {
    let compute_sum = |values: [&str; 2]| {
        evaluate_events(
            "type: value_sum, rules: [a], timespan: 1h, condition: {gte: 3, field: bytes}",
            &values.map(|value| format!(r#""kind":"a","bytes":{value}"#)),
        )
    };
    assert_eq!(compute_sum(["1", "2"]), Some(3.0));
    let long_array = format!("{:?}", [0.002; 1000]);
    for array in [
        "[1,1]",
        r#"[0.1,"1.9",-4,true,0]"#,
        "[2,1e-40]",
        &long_array,
    ] {
        assert_eq!(compute_sum(["1", array]), Some(3.0), "{array}");
    }
    assert_eq!(compute_sum(["1", r#"[1,"0.99999999999999999999"]"#]), None);
    assert!(compute_sum(["0", "[1e308,1e308]"]).is_some());
}

#[test]
fn an_array_changes_no_fingerprint_of_a_fact_without_its_amount() {
    let rules = [
        format_rule(
            "inner",
            "type: value_sum, rules: [b], timespan: 1h, condition: {gte: 9, field: bytes}",
        ),
        format_rule(
            "outer",
            "type: event_count, rules: [a, inner], timespan: 1h, condition: {gte: 6}",
        ),
    ];
    let rules = try_compile_rules(&rules.concat()).unwrap();
    let line = r#"{"@timestamp":"2027-01-08T00:00:00Z","kind":"ab","bytes":[1,2]}"#;
    let mut parser = hmesh_event::Parser::default();
    let event = parser
        .parse_line(line.as_bytes(), START_MS)
        .unwrap()
        .unwrap();
    let mut contributions = Vec::new();
    Extractor::new(rules).extract_contributions(&event, &mut contributions);
    // Release 0.2.0 hashes no array into a fingerprint.
    assert_eq!(
        contributions.first().map(|fact| fact.fingerprint),
        event.get_fingerprints().next()
    );
}

#[test]
fn an_event_with_an_array_counts_once_across_the_publication_of_an_outer_rule() {
    let inner = format_rule(
        "inner",
        "type: value_sum, rules: [b], timespan: 1h, condition: {gte: 9, field: bytes}",
    );
    let outer = "type: event_count, rules: [a, inner], timespan: 1h, condition: {gte: 6}";
    let packs = [("other", COUNT_RULE), ("outer", outer)].map(|(name, rule)| {
        try_compile_rules(&(inner.clone() + &format_rule(name, rule))).unwrap()
    });
    let count_fingerprints = |bytes: &str| {
        let line = format!(r#"{{"@timestamp":{START_MS},"kind":"ab","bytes":{bytes}}}"#);
        let mut parser = hmesh_event::Parser::default();
        let event = parser
            .parse_line(line.as_bytes(), START_MS)
            .unwrap()
            .unwrap();
        let (mut observations, mut facts) = (Vec::new(), Vec::new());
        for rules in &packs {
            Extractor::new(rules.clone()).extract_observations(&event, &mut observations);
        }
        assert_eq!(observations.len(), 2);
        for observation in &observations {
            packs[1].derive_facts(observation, &Default::default(), &mut facts);
        }
        BTreeSet::from_iter(facts.iter().map(|fact| fact.contribution.fingerprint)).len()
    };
    assert_eq!(count_fingerprints("3"), 1);
    assert!(
        count_fingerprints("[1,2]") < 2,
        "copies from before and after the publication have two fingerprints"
    );
}

/// Returns the scores of a count and a sum of `bytes`, for the events `[1,2]` and `3`.
fn count_and_sum_array() -> [f64; 2] {
    let rules = ["value_count", "value_sum"].map(|kind| {
        let condition = "condition: {gte: 9, field: bytes}";
        format_rule(
            kind,
            &format!("type: {kind}, rules: [a], timespan: 1h, {condition}"),
        )
    });
    let rules = try_compile_rules(&rules.concat()).unwrap();
    let events = [r#""kind":"a","bytes":[1,2]"#, r#""kind":"a","bytes":3"#];
    let mut engine = create_engine(&rules, &acknowledge_events(&rules, &events));
    [0, 1].map(|index| {
        let key = rules.rules()[index].build_key(&[]).unwrap();
        engine.get_score(&key, START_MS, &|_| true).score
    })
}

#[test]
fn a_sum_takes_an_array_whose_values_another_rule_counts() {
    let [value_count, sum] = count_and_sum_array();
    assert_eq!(value_count, 3.0);
    assert_eq!(sum, 6.0, "a counted array adds nothing to a sum");
}

const SUM_RULE: &str =
    "type: value_sum, rules: [a], timespan: 1h, condition: {gte: 3, field: bytes}";

#[test]
fn an_array_has_one_sum_fact_whether_or_not_its_elements_are_recorded() {
    let count = "type: value_count, rules: [a], timespan: 1h, condition: {gte: 9, field: bytes}";
    let fields = format!(r#""kind":"a","bytes":{:?}"#, Vec::from_iter(0..1000));
    let [alone, counted] = [String::new(), format_rule("count", count)].map(|other| {
        let rules = try_compile_rules(&(format_rule("sum", SUM_RULE) + &other)).unwrap();
        let mut facts = Origins::new(&rules).acknowledge_event(1, START_MS, &fields);
        facts.retain(|fact| fact.contribution.key.rule == rules.find_rule("sum").unwrap().id());
        Vec::from_iter(facts.into_iter().map(|fact| fact.contribution))
    });
    assert_eq!(alone.len(), 1);
    assert_eq!(alone, counted);
}

#[test]
fn a_sum_takes_an_array_although_an_outer_rule_has_another_input() {
    let outer = "type: temporal, rules: [b, inner], timespan: 1h";
    let text = format_rule("outer", outer) + &format_rule("inner", SUM_RULE);
    let rules = try_compile_rules(&text).unwrap();
    let events = [r#""kind":"a","bytes":[1,2]"#, r#""kind":"b""#];
    let mut engine = create_engine(&rules, &acknowledge_events(&rules, &events));
    let key = rules.find_rule("outer").unwrap().build_key(&[]).unwrap();
    assert_eq!(engine.get_score(&key, START_MS, &|_| true).score, 2.0);
}

#[test]
fn a_copy_adds_neither_score_nor_a_source() {
    let rules = compile_rule(COUNT_RULE);
    let mut origins = Origins::new(&rules);
    let facts = [
        (1, r#""kind":"a""#),
        (2, r#" "kind" : "a" "#),
        (2, r#""kind":"b""#),
    ]
    .map(|(node, fields)| origins.acknowledge_event(node, START_MS, fields))
    .concat();
    let mut engine = create_engine(&rules, &facts);
    assert_eq!(
        engine.get_score(&facts[0].contribution.key, START_MS, &|_| true),
        Score {
            score: 2.0,
            sources: vec![2],
            is_episode: false
        }
    );
    assert!(collect_witnesses(&mut engine).is_empty());

    // Without node 2's copy, no node holds both events.
    engine.retract_fact(&facts[1]);
    engine.insert(facts[1].clone());
    let witnesses: Vec<_> = collect_witnesses(&mut engine).into_values().collect();
    assert_eq!(witnesses.len(), 1);
    assert!(!witnesses[0].facts.contains(&facts[1]));
}

#[test]
fn events_with_one_id_differ_only_by_counted_value() {
    let evaluate = |correlation, events: [&str; 2]| {
        evaluate_events(
            correlation,
            &events.map(|fields| format!(r#""event.id":"7",{fields}"#)),
        )
    };
    let sizes = [r#""kind":"a","bytes":1"#, r#""kind":"a","bytes":2"#];
    assert_eq!(evaluate(COUNT_RULE, sizes), None);
    assert_eq!(
        evaluate(COUNT_RULE, [r#""kind":"a""#, r#""kind":"ab""#]),
        None
    );
    assert_eq!(
        evaluate(
            "type: value_sum, rules: [a], timespan: 1h, condition: {gt: 2, field: bytes}",
            sizes
        ),
        Some(3.0)
    );
}

#[test]
fn entities_are_canonical_through_aliases() {
    let rules = compile_rule(
        "type: temporal, rules: [a, b], timespan: 1h, group-by: [address, name], aliases: {address: {a: source.ip, b: client.ip}, name: {a: dns.question.name, b: url.domain}}",
    );
    let facts = acknowledge_events(
        &rules,
        &[
            r#""kind":"a","source.ip":"::FFFF:203.0.113.9","dns.question.name":"Example.ORG.""#,
            r#""kind":"b","client":{"ip":"203.0.113.9"},"url.domain":"example.org""#,
            r#""kind":"b","source.ip":"203.0.113.9","url.domain":"example.org""#,
        ],
    );
    let rule = &rules.rules()[0];
    let key = rule
        .build_key(&["::ffff:cb00:7109", "EXAMPLE.org."])
        .unwrap();
    assert_eq!(
        (facts.len(), rule.evaluate_at(&key, START_MS, &facts)),
        (2, Some(2.0))
    );
    assert_eq!(
        rule.describe_entity(&key),
        [
            ("address".into(), "203.0.113.9".into()),
            ("name".into(), "example.org".into())
        ]
    );
    assert!(rule.build_key(&["203.0.113.9"]).is_err());
}

#[test]
fn long_values_stay_distinct_within_the_limits() {
    let rules = compile_rule(
        "type: value_count, rules: [a], timespan: 1h, group-by: [url.path], condition: {gte: 2, field: port}",
    );
    let facts = acknowledge_events(
        &rules,
        &[1, 2].map(|last| {
            format!(
                r#""kind":"a","port":[22,443],"url.path":"{}{last}""#,
                "é".repeat(5000)
            )
        }),
    );
    let values: Vec<_> = facts
        .iter()
        .filter_map(|fact| rules.rules()[0].describe_counted_value(&fact.contribution))
        .collect();
    assert_eq!(values, ["22", "443", "22", "443"]);
    assert_ne!(facts[0].contribution.key, facts[2].contribution.key);
}

#[test]
fn a_lower_threshold_keeps_the_evidence_and_the_episode_id() {
    let strict_rules = compile_rule(&COUNT_RULE.replace("gte", "gt"));
    let facts = acknowledge_events(&strict_rules, &number_events(2, r#""kind":"a""#));
    let mut engine = create_engine(&strict_rules, &facts);
    assert!(collect_witnesses(&mut engine).is_empty());
    engine.set_rules(compile_rule(COUNT_RULE));
    let ids: Vec<_> = collect_witnesses(&mut engine)
        .keys()
        .map(Episode::get_id)
        .collect();
    assert_eq!(
        ids,
        [strict_rules.rules()[0]
            .get_episode(&facts[0].contribution.key, START_MS)
            .get_id()]
    );
}

#[test]
fn a_rule_that_cannot_be_evaluated_is_refused_with_its_line() {
    let rule = format_rule(
        "main",
        "type: risk_score, rules: [a, b], weights: {a: 1, b: 1e-20}, half-life: 1m, timespan: 1h, condition: {gte: 2}",
    );
    assert_eq!(
        try_compile_rules(&rule).unwrap_err().to_string(),
        "rules.yml:2: rule `main`: the largest weight is more than 1e17 times the smallest"
    );
}

#[test]
fn mutated_rules_and_facts_are_refused_or_evaluated_consistently() {
    let extremes = [
        i64::MIN,
        VALID_TIMES_MS.start,
        -1,
        0,
        VALID_TIMES_MS.end - 1,
        i64::MAX,
    ];
    for (seed, mut random) in iterate_seeds(150) {
        let rules = compile_definition(&generate_definition(&mut random, "main", 1, false));
        let rule = &rules.rules()[0];
        let mut facts = extract_facts(&rules, &generate_events(&mut random, 0..60, 5000));
        for Fact { contribution, .. } in &mut facts {
            match random.random_range(0..4) {
                0 => contribution.time_ms = choose_one(&mut random, &extremes),
                1 => {
                    contribution.value = (0..choose_one(&mut random, &[0, 3, 19, 200]))
                        .map(|index| random.random::<u8>() >> (index % 19 / 18 * 7))
                        .collect()
                }
                _ => {}
            }
        }
        let (key, mut engine) = (build_key(&rules, 1), create_engine(&rules, &facts));
        for (episode, witness) in collect_witnesses(&mut engine) {
            assert!(
                rule.evaluate_at(&episode.key, witness.time_ms, &facts) >= Some(witness.score),
                "seed {seed}"
            );
        }
        for time_ms in extremes {
            engine.find_witness(
                &Episode {
                    window: time_ms,
                    ..rule.get_episode(&key, 0)
                },
                &|_| true,
            );
            assert_eq!(
                engine.get_score(&key, time_ms, &|_| true).is_episode,
                rule.evaluate_at(&key, time_ms, &facts).is_some(),
                "seed {seed}"
            );
        }
        for _ in 0..100 {
            let mut bytes = postcard::to_stdvec(rule).unwrap();
            *bytes.choose_mut(&mut random).unwrap() =
                choose_one(&mut random, &[0, 1, 2, 5, 0x7F, 0xFF]);
            if let Ok(mutated) = postcard::from_bytes::<Rule>(&bytes) {
                let contribution = &facts[0].contribution;
                assert!(
                    mutated
                        .evaluate_at(&contribution.key, contribution.time_ms, &facts)
                        .is_none_or(|score| score >= mutated.threshold()),
                    "seed {seed}"
                );
                assert!(
                    (0.0..=1.0).contains(&mutated.get_significance(contribution))
                        && mutated.describe_contribution(contribution).1 >= 0.0
                );
            }
        }
    }
}

#[test]
fn one_fact_of_a_hidden_log_can_become_visible() {
    let rules = compile_rule(COUNT_RULE);
    let mut origins = Origins::new(&rules);
    let mut acknowledge = |node, minute: i64| {
        origins.acknowledge_event(node, START_MS + minute * 60_000, r#""kind":"a""#)
    };
    let facts = [acknowledge(1, 1), acknowledge(1, 2), acknowledge(1, 3)].concat();
    let mut engine = create_engine(&rules, &facts);
    let episode = rules.rules()[0].get_episode(&facts[0].contribution.key, START_MS);
    assert_eq!(engine.find_witness(&episode, &|_| false), Finding::Absent);
    for minute in [10, 20] {
        engine.insert(acknowledge(2, minute).remove(0));
        assert_eq!(
            engine.find_witness(&episode, &|source| source.node == 2),
            Finding::Masked
        );
    }
    let finding = engine.find_witness(&episode, &|source| source.node == 2 || source.sequence == 2);
    assert!(matches!(
        finding,
        Finding::Found(Witness { score: 2.0, .. })
    ));
}

/// Whether two events are an episode. Each copy is an event number, a node that is also its site, a
/// host, and whether it is in a flood log.
fn is_episode_of_copies(copies: &[(i64, u64, &str, bool)]) -> bool {
    let rules = compile_rule(COUNT_RULE);
    let mut origins = Origins::new(&rules);
    let facts = Vec::from_iter(copies.iter().map(|&(number, node, host, is_flooded)| {
        let mut fact =
            (origins.acknowledge_event(node, START_MS + number, r#""kind":"a""#)).remove(0);
        let host = Value::new(&hmesh_event::canonicalize_value("host.name", host));
        fact.contribution.provenance = Provenance::new(Some(&host), is_flooded);
        fact.source.site = node as u32;
        fact
    }));
    !collect_witnesses(&mut create_engine(&rules, &facts)).is_empty()
}

#[test]
fn a_flood_stands_for_no_later_event_of_another_site() {
    let is_episode =
        |is_flooded| is_episode_of_copies(&[(0, 1, "fw", is_flooded), (60_000, 2, "fw", false)]);
    assert!(is_episode(false));
    assert!(is_episode(true), "a flood hides the event of another site");
}

#[test]
fn copies_of_the_same_events_under_two_host_names_are_one_source() {
    let is_episode = |alias| {
        let build_copies = |number| [(number, 1, "crane", false), (number, 2, alias, false)];
        is_episode_of_copies(&[0, 1].map(build_copies).concat())
    };
    assert!(!is_episode("crane"));
    assert!(
        !is_episode("relay"),
        "two names of one host are two sources"
    );
}

#[test]
fn a_reevaluation_returns_a_decided_episode_again() {
    let rules = compile_rule(COUNT_RULE);
    let events = number_events(3, r#""kind":"a""#);
    let mut engine = create_engine(&rules, &acknowledge_events(&rules, &events));
    assert_eq!(collect_witnesses(&mut engine).len(), 1);
    engine.set_exclusion(|source| source.node == 1);
    engine.reevaluate_facts();
    assert_eq!(collect_witnesses(&mut engine).len(), 1);
}
