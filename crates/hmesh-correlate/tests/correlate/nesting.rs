//! What an outer correlation counts of an inner one.

use std::sync::Arc;

use hmesh_correlate::*;
use rand::prelude::*;

use crate::generator::*;
use crate::naive::Listed;
use crate::properties::generate_case;
use crate::support::*;

const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 60 * MINUTE_MS;
const SCAN: &str = "type: value_count, rules: [a], timespan: 1h, condition: {gte: 3, field: port}";

/// The node, the milliseconds since the start, the matched detection rules and the port.
type PortEvent = (u64, i64, &'static str, u16);

fn has_episode(outer: &str, events: &[PortEvent]) -> bool {
    let text = format_rule("main", outer) + &format_rule("scan", SCAN);
    let rules = try_compile_rules(&text).unwrap();
    let mut origins = Origins::new(&rules);
    let facts = events.iter().flat_map(|(node, offset_ms, kinds, port)| {
        let fields = format!(r#""kind":"{kinds}","port":{port}"#);
        origins.acknowledge_event(*node, START_MS + offset_ms, &fields)
    });
    !collect_witnesses(&mut create_engine(&rules, &Vec::from_iter(facts))).is_empty()
}

fn build_scan(offset_ms: i64) -> Vec<PortEvent> {
    Vec::from_iter((0..3).map(|index| (index as u64, offset_ms + index, "a", index as u16)))
}

#[test]
fn repeated_events_of_one_inner_episode_count_once() {
    for outer in [
        "type: event_count, rules: [scan], timespan: 6h, condition: {gte: 3}",
        "type: risk_score, rules: [scan], weights: {scan: 40}, half-life: 1d, timespan: 6h, condition: {gte: 100}",
    ] {
        assert!(!has_episode(outer, &[0, 10, 20].map(build_scan).concat()));
        let offsets_ms = [0, 2 * HOUR_MS, 4 * HOUR_MS];
        assert!(has_episode(outer, &offsets_ms.map(build_scan).concat()));
    }
}

#[test]
fn the_event_that_completes_an_inner_rule_serves_no_later_step() {
    let outer = "type: temporal_ordered, rules: [scan, b], timespan: 1h";
    for step_ms in [1000, 0] {
        let mut events = vec![(1, 0, "a", 21), (2, step_ms, "a", 22)];
        events.push((2, 2 * step_ms, "ab", 3389));
        assert!(!has_episode(outer, &events));
        events.push((2, 2 * step_ms, "a", 23));
        assert!(has_episode(outer, &events));
    }
}

#[test]
fn no_event_that_an_inner_match_needs_serves_a_later_step_of_its_millisecond() {
    let outer = "type: temporal_ordered, rules: [scan, b], timespan: 1h";
    let has_episode_with_step = |step_ms| {
        let events = [
            (1, 0, "a", 21),
            (2, step_ms, "ab", 22),
            (2, 2 * step_ms, "ab", 23),
        ];
        has_episode(outer, &events)
    };
    assert!(!has_episode_with_step(1000));
    assert!(
        !has_episode_with_step(0),
        "a necessary event of the inner match serves a later step"
    );
}

#[test]
fn the_events_of_an_inner_match_serve_a_chain_that_does_not_use_it() {
    let burst = [21, 22, 23].map(|port| (2, 2 * HOUR_MS, "ab", port));
    let outer = "type: temporal_ordered, rules: [scan, b, b], timespan: 6h";
    assert!(has_episode(outer, &[&build_scan(0)[..], &burst].concat()));
    let later = [(1, 2 * HOUR_MS, "b", 80), (1, 2 * HOUR_MS + 1, "b", 80)];
    assert!(has_episode(outer, &[&burst[..], &later].concat()));
    assert!(!has_episode(outer, &[&burst[..], &later[1..]].concat()));
}

#[test]
fn a_further_event_in_the_millisecond_of_two_inner_matches_removes_no_episode() {
    let outer = "type: temporal_ordered, rules: [probe, probe, b], timespan: 1h";
    let inner =
        "type: event_count, rules: [a], group-by: [port], timespan: 1h, condition: {gte: 1}";
    let text = format_rule("main", outer) + &format_rule("probe", inner);
    let rules = try_compile_rules(&text).unwrap();
    let count_episodes = |ports: &[u16]| {
        let mut origins = Origins::new(&rules);
        let mut facts = origins.acknowledge_event(2, START_MS + 1000, r#""kind":"b""#);
        for (id, port) in ports.iter().enumerate() {
            let fields = format!(r#""kind":"ab","port":{port},"event.id":"{id}""#);
            facts.extend(origins.acknowledge_event(1, START_MS, &fields));
        }
        collect_witnesses(&mut create_engine(&rules, &facts)).len()
    };
    assert_eq!(count_episodes(&[21, 21, 22]), 1);
    let episode_count = count_episodes(&[21, 21, 22, 22]);
    assert_eq!(episode_count, 1, "a further event removes the episode");
}

#[test]
fn an_inner_match_leaves_the_events_that_it_does_not_need_to_other_steps() {
    let outer = "type: temporal_ordered, rules: [scan, b], timespan: 1h";
    let has_episode_with_ports = |ports: &[u16]| {
        let events = (0..).zip(ports).map(|(node, port)| (node, 0, "ab", *port));
        has_episode(outer, &Vec::from_iter(events))
    };
    assert!(!has_episode_with_ports(&[21, 22, 23]));
    assert!(has_episode_with_ports(&[21, 22, 23, 24]));
}

#[test]
fn two_inner_rules_divide_a_burst_of_one_millisecond() {
    let inner = "type: value_count, rules: [a], timespan: 1h, condition: {gte: 100, field: port}";
    let outer = "type: temporal_ordered, rules: [first, second, a], timespan: 1h";
    let text =
        format_rule("main", outer) + &format_rule("first", inner) + &format_rule("second", inner);
    let rules = try_compile_rules(&text).unwrap();
    for (event_count, port_count, expected) in [
        (200, 200, 0),
        (201, 201, 1),
        (200, 100, 0),
        (201, 100, 1),
        (2000, 100, 1),
        (2000, 2000, 1),
    ] {
        let mut origins = Origins::new(&rules);
        let facts = (0..event_count).flat_map(|id| {
            let fields = format!(r#""kind":"a","port":{},"event.id":"{id}""#, id % port_count);
            origins.acknowledge_event(id % 2, START_MS, &fields)
        });
        let witnesses = collect_witnesses(&mut create_engine(&rules, &Vec::from_iter(facts)));
        assert_eq!(
            witnesses.len(),
            expected,
            "{event_count} events, {port_count} ports"
        );
    }
}

/// The even events have every port, and the odd ones every amount. Their other field is random.
#[test]
fn two_inner_counts_divide_a_millisecond_that_has_no_event_to_spare() {
    for (seed, mut random) in iterate_seeds(3) {
        for value_count in [40, 1000] {
            let format_inner = |field| {
                format!(
                    "type: value_count, rules: [a], timespan: 1h, condition: {{gte: {value_count}, field: {field}}}"
                )
            };
            let outer = "type: temporal_ordered, rules: [first, second], timespan: 1h";
            let text = format_rule("main", outer)
                + &format_rule("first", &format_inner("port"))
                + &format_rule("second", &format_inner("amount"));
            let rules = try_compile_rules(&text).unwrap();
            let mut origins = Origins::new(&rules);
            let mut facts = Vec::new();
            for id in 0..2 * value_count {
                let (own, other) = (id / 2, random.random_range(0..value_count));
                let (port, amount) = if id % 2 == 0 {
                    (own, other)
                } else {
                    (other, own)
                };
                let fields =
                    format!(r#""kind":"a","port":{port},"amount":{amount},"event.id":"{id}""#);
                facts.push(origins.acknowledge_event(id % 2, START_MS, &fields));
            }
            for (skipped_count, expected) in [(0, true), (1, false)] {
                let facts = facts[skipped_count..].concat();
                let key = &facts[0].contribution.key;
                let reply = create_engine(&rules, &facts).get_score(key, START_MS, &|_| true);
                assert_eq!(
                    reply.is_episode, expected,
                    "seed {seed}, {value_count} values"
                );
            }
        }
    }
}

/// Returns two ordered sums over one detection rule, and 40 simultaneous events that meet both exactly.
fn build_exact_partition() -> (Arc<RuleSet>, Vec<Fact>) {
    let (_, mut random) = iterate_seeds(1).next().unwrap();
    let mut amounts = Vec::from_iter((0..38).map(|_| random.random_range(1..1u64 << 40)));
    let threshold = 20u64 << 40;
    let sums = [&amounts[..19], &amounts[19..]].map(|half| half.iter().sum::<u64>());
    amounts.extend(sums.map(|sum| threshold - sum));
    let inner = format!(
        "type: value_sum, rules: [a], timespan: 1h, condition: {{gte: {threshold}, field: amount}}"
    );
    let outer = "type: temporal_ordered, rules: [first, second], timespan: 1h";
    let text =
        format_rule("main", outer) + &format_rule("first", &inner) + &format_rule("second", &inner);
    let rules = try_compile_rules(&text).unwrap();
    let mut origins = Origins::new(&rules);
    let facts = Vec::from_iter((0..).zip(amounts).flat_map(|(node, amount)| {
        origins.acknowledge_event(node, START_MS, &format!(r#""kind":"a","amount":{amount}"#))
    }));
    (rules, facts)
}

#[test]
fn only_a_search_that_exhausts_its_budget_is_reported() {
    let (rules, facts) = build_exact_partition();
    let rule = rules.find_rule("main").unwrap();
    assert!(
        rule.explain_costly_search()
            .unwrap()
            .contains("both read `a`")
    );
    let episode = rule.get_episode(&facts[0].contribution.key, START_MS);
    // The first 12 events meet no sum.
    for (facts, expected_count) in [(&facts[..], 1), (&facts[..12], 0)] {
        let mut engine = create_engine(&rules, facts);
        engine.find_witness(&episode, &|_| true);
        assert_eq!(engine.take_abandoned_episodes().len(), expected_count);
    }
}

/// Bug N90.
#[test]
#[should_panic(expected = "the search misses the equal halves")]
fn two_inner_sums_divide_a_millisecond_that_has_no_amount_to_spare() {
    let (rules, facts) = build_exact_partition();
    let key = &facts[0].contribution.key;
    let reply = create_engine(&rules, &facts).get_score(key, START_MS, &|_| true);
    assert!(reply.score >= 1.0);
    assert!(reply.is_episode, "the search misses the equal halves");
}

#[test]
fn the_score_of_a_nested_ordered_rule_is_exact_and_monotone_in_simultaneous_events() {
    let mut complete_count = 0;
    for (seed, mut random) in iterate_seeds(150) {
        let definition = std::iter::repeat_with(|| generate_case(&mut random).0)
            .find(|definition| {
                let is_nested = |listed: &Listed| matches!(listed, Listed::Nested(_));
                definition.kind == "temporal_ordered" && definition.listed.iter().any(is_nested)
            })
            .unwrap();
        let mut events = generate_events(&mut random, 0..16, 1);
        for event in &mut events {
            event.address = 1;
            event.time_ms = START_MS + choose_one(&mut random, &[0, 1000, 1000, 1000]);
        }
        let rules = compile_definition(&definition);
        let (key, time_ms) = (build_key(&rules, 1), START_MS + 1000);
        let (mut engine, mut former_score) = (create_engine(&rules, &[]), 0.0);
        for index in 0..events.len() {
            engine.insert_facts(&extract_facts(&rules, &events[index..=index]));
            let score = engine.get_score(&key, time_ms, &|_| true).score;
            let evaluation = definition.evaluate_address(&events[..=index], 1);
            assert_eq!(score, evaluation.get_score(time_ms), "seed {seed}");
            assert!(score >= former_score, "seed {seed}");
            former_score = score;
        }
        complete_count += usize::from(former_score == definition.listed.len() as f64);
    }
    assert!(complete_count >= 30, "{complete_count} complete chains");
}

#[test]
fn the_sources_of_an_inner_match_count_beyond_the_outer_timespan() {
    let outer = "type: temporal_ordered, rules: [scan, b], timespan: 10m";
    let build_events = |first_event: PortEvent| {
        let later = [(5, "a", 21), (15, "a", 22), (30, "a", 23), (31, "b", 22)];
        let later = later.map(|(minutes, kinds, port)| (1, minutes * MINUTE_MS, kinds, port));
        [&[first_event][..], &later].concat()
    };
    assert!(has_episode(outer, &build_events((2, 0, "a", 20))));
    // These events of the second node are no evidence of either rule.
    assert!(!has_episode(outer, &build_events((2, 0, "b", 20))));
    let early_event = (2, -31 * MINUTE_MS, "a", 21);
    assert!(!has_episode(outer, &build_events(early_event)));
}

#[test]
fn a_loopback_address_forms_no_inner_group() {
    let text = format_rule(
        "main",
        "type: event_count, rules: [pair], group-by: [user.name], timespan: 1h, condition: {gte: 1}",
    ) + &format_rule(
        "pair",
        "type: event_count, rules: [a], group-by: [user.name, source.ip], timespan: 1h, condition: {gte: 2}",
    );
    let rules = try_compile_rules(&text).unwrap();
    for is_entity in [true, false] {
        let fields = [
            ("user.name", "ops", true),
            ("source.ip", "127.0.0.1", is_entity),
        ];
        let fields = fields.map(|(name, value, is_entity)| ObservedField {
            tag: hash_name(name),
            is_entity,
            value: Value::new(&hmesh_event::canonicalize_value(name, value)),
        });
        let observation = Observation {
            detections: [hash_name("a")][..].into(),
            fields: fields.into_iter().collect(),
            ..Observation::default()
        };
        let mut facts = Vec::new();
        rules.derive_facts(&observation, &Default::default(), &mut facts);
        assert_eq!(facts.len(), usize::from(is_entity));
    }
}

#[test]
fn an_outer_threshold_of_zero_misses_no_episode() {
    for (seed, mut random) in iterate_seeds(400) {
        let (mut definition, events) = generate_case(&mut random);
        if definition.kind.starts_with("temporal") {
            continue;
        }
        (definition.threshold_tenths, definition.is_inclusive) = (0, true);
        let rules = compile_definition(&definition);
        let mut engine = create_engine(&rules, &extract_facts(&rules, &events));
        let count_episodes = |address| {
            let evaluation = definition.evaluate_address(&events, address);
            evaluation.find_episodes().len()
        };
        assert_eq!(
            collect_witnesses(&mut engine).len(),
            ADDRESSES.map(count_episodes).sum::<usize>(),
            "seed {seed}"
        );
    }
}

#[test]
fn an_ordered_rule_that_lists_an_inner_one_twice_needs_two_of_its_episodes() {
    let outer = "type: temporal_ordered, rules: [scan, scan], timespan: 6h";
    assert!(has_episode(
        outer,
        &[0, 2 * HOUR_MS].map(build_scan).concat()
    ));
    let is_found = has_episode(outer, &[0, 10].map(build_scan).concat());
    assert!(!is_found, "one inner episode serves two steps");
}

#[test]
fn a_proof_that_takes_one_inner_episode_twice_stays_valid() {
    let text = format_rule(
        "main",
        "type: temporal_ordered, rules: [scan, scan], timespan: 6h",
    );
    let rules = try_compile_rules(&(text + &format_rule("scan", SCAN))).unwrap();
    let mut origins = Origins::new(&rules);
    let facts = Vec::from_iter((0..4).flat_map(|index| {
        let fields = format!(r#""kind":"a","port":{index}"#);
        origins.acknowledge_event(index as u64, START_MS + index, &fields)
    }));
    let (rule, key) = (&rules.rules()[0], &facts[0].contribution.key);
    assert_eq!(rule.evaluate_at(key, START_MS + 3, &facts), None);
    assert!(rule.supports_score(key, START_MS + 3, &facts, 2.0));
    assert!(!rule.supports_score(key, START_MS + 3, &facts, 3.0));
    assert!(!rule.supports_score(key, START_MS + 3, &facts[1..], 2.0));
}

#[test]
fn a_step_may_use_an_earlier_episode_so_that_a_later_step_has_one() {
    let outer = "type: temporal_ordered, rules: [scan, b, scan], timespan: 6h";
    let later = [
        build_scan(2 * HOUR_MS),
        vec![(1, 2 * HOUR_MS + 5, "b", 22)],
        build_scan(2 * HOUR_MS + 10),
    ]
    .concat();
    assert!(!has_episode(outer, &later));
    assert!(has_episode(outer, &[build_scan(0), later].concat()));
}

#[test]
fn an_ordered_rule_of_six_steps_needs_an_episode_for_each() {
    let outer =
        "type: temporal_ordered, rules: [scan, scan, scan, scan, scan, scan], timespan: 24h";
    let build_scans = |step_ms| {
        [0, 1, 2, 3, 4, 5]
            .map(|index| build_scan(index * step_ms))
            .concat()
    };
    assert!(has_episode(outer, &build_scans(2 * HOUR_MS)));
    assert!(
        !has_episode(outer, &build_scans(10)),
        "one inner episode serves six steps"
    );
}

#[test]
fn long_ordered_rules_have_the_naive_score() {
    let mut long_chain_count = 0;
    for (seed, mut random) in iterate_seeds(150) {
        let mut definition = generate_definition(&mut random, "main", 0, false);
        let inner = generate_definition(&mut random, "inner", 0, false);
        definition.listed = vec![Listed::Nested(inner); random.random_range(2..=6)];
        while definition.listed.len() < 7 {
            let name = choose_one(&mut random, &['a', 'b', 'c']);
            definition.listed.push(Listed::Detection(name));
        }
        definition.listed.shuffle(&mut random);
        (definition.kind, definition.timespan_ms) = ("temporal_ordered", 300_000);
        (definition.threshold_tenths, definition.is_inclusive) = (70, true);
        let duration_ms = choose_one(&mut random, &[15_000, 100_000, 600_000]);
        let events = generate_events(&mut random, 0..30, duration_ms);
        let rules = compile_definition(&definition);
        let mut engine = create_engine(&rules, &extract_facts(&rules, &events));
        for event in &events[..5] {
            let key = build_key(&rules, event.address);
            let score = engine.get_score(&key, event.time_ms, &|_| true).score;
            let evaluation = definition.evaluate_address(&events, event.address);
            assert_eq!(score, evaluation.get_score(event.time_ms), "seed {seed}");
            long_chain_count += usize::from(score > 5.0);
        }
    }
    assert!(long_chain_count >= 10, "{long_chain_count} long chains");
}

#[test]
fn an_ordered_rule_of_six_steps_that_repeats_an_inner_rule_with_groups_is_refused() {
    let inner =
        "type: event_count, rules: [a], group-by: [port], timespan: 1h, condition: {gte: 1}";
    let compile_steps = |steps: &str| {
        let outer =
            format!("type: temporal_ordered, timespan: 1h, rules: [probe, probe, a, a, {steps}");
        try_compile_rules(&(format_rule("main", &outer) + &format_rule("probe", inner)))
    };
    assert!(compile_steps("probe]").is_ok());
    for steps in ["probe, b]", "probe, a, b], condition: (probe and a) or b"] {
        let error = compile_steps(steps).unwrap_err().to_string();
        assert!(error.contains("over 5 steps cannot repeat"), "{error}");
    }
}

#[test]
fn an_alternative_that_lists_an_inner_rule_twice_needs_two_of_its_episodes() {
    let outer =
        "type: temporal_ordered, rules: [scan, scan, b], condition: scan or b, timespan: 6h";
    assert!(has_episode(
        outer,
        &[0, 2 * HOUR_MS].map(build_scan).concat()
    ));
    assert!(!has_episode(outer, &[0, 10].map(build_scan).concat()));
}
