//! Bounds on candidates and index reads, which stand for CPU time.

use hmesh_correlate::*;

use crate::support::*;

/// Inserts 10 events a second for two hours, evaluates the candidates every 2 s, and expects no
/// episode. `describe_event` returns the node and the fields of the event with a given number.
fn measure_stream(correlation: &str, describe_event: impl Fn(u64) -> (u64, String)) -> Statistics {
    let rules = compile_rule(&format!("{correlation}, rules: [a, b], timespan: 1h"));
    let (mut origins, mut engine) = (Origins::new(&rules), create_engine(&rules, &[]));
    for number in 0..72_000 {
        let (node, fields) = describe_event(number);
        origins
            .acknowledge_event(node, START_MS + (number ^ 7) as i64 * 100, &fields)
            .into_iter()
            .for_each(|fact| engine.insert(fact));
        if number % 20 == 0 {
            assert!(collect_witnesses(&mut engine).is_empty());
        }
    }
    engine.get_statistics()
}

#[test]
fn a_key_just_under_a_large_threshold_is_evaluated_incrementally() {
    let statistics = measure_stream("type: event_count, condition: {gte: 36001}", |number| {
        (number % 5, r#""kind":"a""#.into())
    });
    assert!(
        statistics.candidates > 1000 && statistics.read_facts < 3 * statistics.inserted_facts,
        "{statistics:?}"
    );
}

#[test]
fn hot_keys_that_cannot_cross_are_rarely_candidates() {
    let cases = [
        ("type: event_count, condition: {gte: 5}", 1),
        ("type: event_count, condition: {gte: 50000}", 5),
        ("type: value_count, condition: {gte: 9, field: port}", 5),
        ("type: value_count, condition: {gte: 4, field: port}", 5),
        ("type: temporal", 5),
        ("type: temporal_ordered", 5),
    ];
    for (correlation, node_count) in cases {
        let statistics = measure_stream(correlation, |number| {
            (
                number % node_count,
                format!(r#""kind":"a","port":{}"#, number % 3),
            )
        });
        assert!(statistics.candidates < 10, "{correlation}: {statistics:?}");
    }
}

#[test]
fn quiet_keys_are_rarely_candidates() {
    let statistics = measure_stream(
        "type: event_count, group-by: [port], condition: {gte: 5}",
        |number| {
            (
                number % 7,
                format!(r#""kind":"a","port":{}"#, number % 24_000),
            )
        },
    );
    assert!(statistics.candidates < 240, "{statistics:?}");
}

#[test]
fn a_flood_that_cannot_complete_its_rule_is_not_searched_although_one_source_lags() {
    let inner = format_rule(
        "scan",
        "type: value_count, rules: [a], timespan: 1d, condition: {gte: 5, field: port}",
    );
    let correlations = [
        "type: temporal_ordered, rules: [scan, b]",
        "type: temporal_ordered, rules: [a, a, b]",
        "type: temporal_ordered, rules: [b, scan]",
        "type: temporal, rules: [b, a]",
        "type: temporal_ordered, rules: [scan, b, c], condition: (scan and b) or (scan and c)",
        "type: risk_score, rules: [a, b], weights: {a: 9, b: 60}, caps: {a: 45}, half-life: 1h, condition: {gte: 100}",
    ];
    for correlation in correlations {
        let nested = if correlation.contains("scan") {
            &inner[..]
        } else {
            ""
        };
        let rules = try_compile_rules(
            &(format_rule("main", &format!("{correlation}, timespan: 1d")) + nested),
        )
        .unwrap();
        let mut origins = Origins::new(&rules);
        // Where it is listed first, `b` leaves the timespan just before the flood starts.
        let offset_ms = if correlation.contains("[b") {
            600_000 - 86_400_000
        } else {
            0
        };
        let mut engine = create_engine(
            &rules,
            &origins.acknowledge_event(1, START_MS + offset_ms, r#""kind":"b""#),
        );
        for number in 0..20_000 {
            let (node, fields) = (number % 3, format!(r#""kind":"a","port":{number}"#));
            let time_ms =
                START_MS + 3_600_000 + 200 * number as i64 - if node == 0 { 2_400_000 } else { 0 };
            engine.insert_facts(&origins.acknowledge_event(node, time_ms, &fields));
            assert!(collect_witnesses(&mut engine).is_empty());
        }
        let statistics = engine.get_statistics();
        assert!(
            statistics.read_facts < 1000,
            "{correlation}: {statistics:?}"
        );
        engine.insert_facts(&origins.acknowledge_event(0, START_MS + 3_000_000, r#""kind":"b""#));
        assert_eq!(collect_witnesses(&mut engine).len(), 1, "{correlation}");
    }
}

#[test]
fn keys_that_lack_a_capped_rule_or_an_alternative_are_never_candidates() {
    for correlation in [
        "type: risk_score, weights: {a: 30, b: 60, c: 60}, caps: {a: 30}, half-life: 1d, condition: {gte: 100}",
        "type: temporal, condition: a and (b or c)",
    ] {
        let rules = compile_rule(&format!(
            "{correlation}, rules: [a, b, c], group-by: [port], timespan: 1h"
        ));
        let (mut origins, mut engine) = (Origins::new(&rules), create_engine(&rules, &[]));
        for number in 0..5000 {
            let fields = format!(r#""kind":"a","port":{}"#, number % 500);
            engine.insert_facts(&origins.acknowledge_event(
                number % 7,
                START_MS + number as i64,
                &fields,
            ));
        }
        assert_eq!(engine.poll_candidate(), None, "{correlation}");
    }
}

#[test]
fn steps_in_different_nested_groups_are_rarely_candidates() {
    let inner = "type: temporal_ordered, rules: [a, b], group-by: [port, user], timespan: 1h";
    let outer = "type: temporal, rules: [inner], group-by: [port], timespan: 1h";
    let text = format_rule("main", outer) + &format_rule("inner", inner);
    let rules = try_compile_rules(&text).unwrap();
    let (mut origins, mut engine) = (Origins::new(&rules), create_engine(&rules, &[]));
    for number in 0..2000 {
        let (port, kind) = (number / 2, ["a", "b"][number as usize % 2]);
        let fields = format!(r#""kind":"{kind}","port":{port},"user":"user-{number}""#);
        engine.insert_facts(&origins.acknowledge_event(
            number % 2,
            START_MS + number as i64,
            &fields,
        ));
    }
    assert!(collect_witnesses(&mut engine).is_empty());
    assert!(engine.get_statistics().candidates < 100);
}

#[test]
fn a_lagging_source_does_not_make_a_nested_rule_read_a_scan_again() {
    const TOUCH_COUNT: i64 = 200_000;
    const LAG_MS: i64 = 2_400_000;
    let sources = hmesh_rules::get_default_sources();
    let rules = std::sync::Arc::new(RuleSet::compile(&sources).unwrap());
    let (mut origins, mut engine) = (Origins::new(&rules), create_engine(&rules, &[]));
    // The login precedes the scan, so `scan_then_login` has both of its steps and no episode.
    let login = r#""event.category":"authentication","event.outcome":"success","user.name":"ops""#;
    for number in 0..=TOUCH_COUNT {
        let node = number as u64 % 5;
        let (time_ms, fields) = match number {
            0 => (START_MS - LAG_MS, login.to_owned()),
            _ => (
                START_MS + 30 * number - if node == 1 { LAG_MS } else { 0 },
                format!(
                    r#""event.category":"network","event.type":"denied","destination.ip":"10.0.0.{}","destination.port":22"#,
                    number % 251
                ),
            ),
        };
        let fields = format!(r#""source.ip":"203.0.113.9","host.name":"h{node}",{fields}"#);
        for fact in origins.acknowledge_event(node, time_ms, &fields) {
            engine.insert(fact);
        }
        if number % 64 == 0 {
            collect_witnesses(&mut engine);
        }
    }
    let statistics = engine.get_statistics();
    assert!(
        statistics.read_facts < 3 * statistics.inserted_facts,
        "{statistics:?}"
    );
}

#[test]
fn a_scan_of_many_rules_with_few_facts_needs_few_calls() {
    let correlation = "type: event_count, group-by: [port], timespan: 1h, condition: {gte: 2}";
    let format_numbered_rule = |index: usize| {
        let listed = if index < 100 { "a" } else { "b" };
        format_rule(
            &format!("rule_{index}"),
            &format!("{correlation}, rules: [{listed}]"),
        )
    };
    let rules = try_compile_rules(&String::from_iter((0..500).map(format_numbered_rule))).unwrap();
    let facts = Origins::new(&rules).acknowledge_event(1, START_MS, r#""kind":"a","port":1"#);
    let mut engine = create_engine(&rules, &facts);
    let query = ScanQuery {
        partitions: Vec::from_iter((0..PARTITION_COUNT).step_by(3)),
        ranges: Vec::from_iter((rules.rules().iter()).map(|rule| (rule.id(), 0..START_MS + 1))),
    };
    let mut cursor = ScanCursor::default();
    let pages = Vec::from_iter(std::iter::from_fn(|| {
        engine.scan_facts(&query, &mut cursor, 1000)
    }));
    assert!(pages.len() < 10, "{} calls", pages.len());
    let (mut scanned, mut expected) = (pages.concat(), facts);
    expected.retain(|fact| fact.contribution.key.get_partition() % 3 == 0);
    scanned.sort();
    expected.sort();
    assert_eq!(scanned, expected);
}

#[test]
fn a_backlog_under_a_short_outer_timespan_is_read_a_few_times() {
    const EVENT_COUNT: i64 = 10_000;
    let outer = "type: temporal_ordered, rules: [failures, b], timespan: 1m";
    let inner = "type: event_count, rules: [a], timespan: 1d, condition: {gte: 10}";
    let text = format_rule("main", outer) + &format_rule("failures", inner);
    let rules = try_compile_rules(&text).unwrap();
    let mut origins = Origins::new(&rules);
    let mut facts = origins.acknowledge_event(3, START_MS + 43_200_001, r#""kind":"b""#);
    for node in 0..2 {
        facts.extend((node..EVENT_COUNT).step_by(2).flat_map(|index| {
            origins.acknowledge_event(node as u64, START_MS + index * 8640, r#""kind":"a""#)
        }));
    }
    let mut engine = create_engine(&rules, &facts);
    assert_eq!(collect_witnesses(&mut engine).len(), 1);
    let statistics = engine.get_statistics();
    assert!(
        statistics.read_facts < 10 * statistics.inserted_facts,
        "{statistics:?}"
    );
    // A source that lags by ten windows does not cause a pass for each of its events.
    for index in 0..1000 {
        let time_ms = START_MS + 85_800_001 + index;
        engine.insert_facts(&origins.acknowledge_event(0, time_ms, r#""kind":"a""#));
        assert!(collect_witnesses(&mut engine).is_empty());
    }
    let statistics = engine.get_statistics();
    assert!(
        statistics.read_facts < 100 * statistics.inserted_facts,
        "{statistics:?}"
    );
}

fn create_small_budget_engine(rules: std::sync::Arc<RuleSet>) -> Engine {
    let limits = Limits {
        search_facts: 256,
        ..Limits::default()
    };
    Engine::with_limits(rules, Box::new(MemoryIndex::default()), limits)
}

#[test]
fn a_score_query_keeps_to_the_read_budget() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 5}");
    let mut origins = Origins::new(&rules);
    let facts = Vec::from_iter(
        (0..1000).flat_map(|index| origins.acknowledge_event(1, START_MS + index, r#""kind":"a""#)),
    );
    let mut engine = create_small_budget_engine(rules);
    engine.insert_facts(&facts);
    let mut query = ScoreQuery::new(facts[0].contribution.key.clone(), START_MS + 1000);
    let score = loop {
        let first_read = engine.get_read_count();
        let score = engine.continue_score(&mut query, &|_| true);
        let read_count = engine.get_read_count() - first_read;
        assert!(read_count < 512, "one call reads the whole key");
        if let Some(score) = score {
            break score;
        }
        // A repeat behind the query's position adds nothing.
        engine.insert(facts[0].clone());
    };
    assert_eq!(score.score, 1000.0);
}

#[test]
fn the_witness_of_a_nested_rule_keeps_to_the_read_budget() {
    let outer = "type: temporal_ordered, rules: [failures, b], timespan: 1h";
    let inner = "type: event_count, rules: [a], timespan: 1h, condition: {gte: 10}";
    let text = format_rule("main", outer) + &format_rule("failures", inner);
    let rules = try_compile_rules(&text).unwrap();
    let mut origins = Origins::new(&rules);
    let mut facts = Vec::from_iter(
        (0..3000).flat_map(|index| origins.acknowledge_event(1, START_MS + index, r#""kind":"a""#)),
    );
    facts.extend(origins.acknowledge_event(2, START_MS + 3000, r#""kind":"b""#));
    let mut engine = create_small_budget_engine(rules);
    engine.insert_facts(&facts);
    let (episode, witness) = loop {
        let first_read = engine.get_read_count();
        let episode = engine.poll_candidate();
        let finding = (episode.as_ref()).map(|episode| engine.find_witness(episode, &|_| true));
        if episode.is_none() {
            assert!(engine.has_work(), "the episode is not found");
            engine.run_work();
        }
        let read_count = engine.get_read_count() - first_read;
        assert!(read_count < 512, "one call reads {read_count} facts");
        if let (Some(episode), Some(Finding::Found(witness))) = (episode, finding) {
            break (episode, witness);
        }
    };
    // A decider that waits for copies asks again.
    engine.insert_facts(&origins.acknowledge_event(1, START_MS + 3001, r#""kind":"a""#));
    let repeated = engine.find_witness(&episode, &|_| true);
    assert_eq!(repeated, Finding::Found(witness));
}

/// Returns an engine with a small budget in which nodes 1 and 3 have a copy of each of 1,000 events.
fn create_engine_with_copies() -> (Engine, Episode) {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 5}");
    let mut origins = Origins::new(&rules);
    let facts = Vec::from_iter((0..2000).flat_map(|index| {
        origins.acknowledge_event(
            1 + 2 * (index % 2) as u64,
            START_MS + index / 2,
            r#""kind":"a""#,
        )
    }));
    let episode = rules.rules()[0].get_episode(&facts[0].contribution.key, START_MS);
    let mut engine = create_small_budget_engine(rules);
    engine.insert_facts(&facts);
    (engine, episode)
}

#[test]
fn a_check_of_copies_keeps_to_the_read_budget() {
    let (mut engine, episode) = create_engine_with_copies();
    let (mut copy_count, mut unread_ms) = (0, Some(i64::MIN));
    while let Some(start_ms) = unread_ms {
        let first_read = engine.get_read_count();
        unread_ms = engine.visit_copies(&episode, start_ms, |_| copy_count += 1);
        assert!(
            engine.get_read_count() - first_read < 512,
            "one call reads all copies of the key"
        );
    }
    assert_eq!(copy_count, 2000);
}

/// Runs a scoped search to its end, and asserts that each call keeps to the read budget.
fn find_scoped_witness(
    engine: &mut Engine,
    episode: &Episode,
    classify: fn(&Fact, bool) -> FactUse,
) -> Option<Witness> {
    let mut search = ScopedSearch::default();
    loop {
        let first_read = engine.get_read_count();
        let progress = engine.poll_scoped_witness(episode, &mut search, &mut { classify });
        assert!(engine.get_read_count() - first_read < 512);
        if let std::task::Poll::Ready(witness) = progress {
            return witness;
        }
    }
}

#[test]
fn a_search_without_unproven_copies_keeps_to_the_read_budget() {
    let (mut engine, episode) = create_engine_with_copies();
    let witness = find_scoped_witness(&mut engine, &episode, |_, _| FactUse::Counted);
    assert_eq!(witness, None);
    let witness = find_scoped_witness(&mut engine, &episode, |fact, has_copies| {
        match (fact.contribution.time_ms - START_MS, fact.source.node) {
            (900, 1) | (950, 3) if has_copies => FactUse::Ignored,
            _ => FactUse::Counted,
        }
    });
    assert_eq!(witness.unwrap().time_ms, START_MS + 950);
}

#[test]
fn a_search_for_a_witness_by_host_keeps_to_the_read_budget() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 5}");
    let mut origins = Origins::new(&rules);
    let mut acknowledge_event = |node, index, host: &str| {
        let fields = format!(r#""kind":"a","host.name":"{host}""#);
        origins.acknowledge_event(node, START_MS + index, &fields)
    };
    // The second node appears in the middle, and the second host at the end.
    let mut facts = Vec::from_iter(
        (0..4000).flat_map(|index| acknowledge_event(1 + u64::from(index == 2000), index, "one")),
    );
    facts.extend(acknowledge_event(2, 4000, "two"));
    let episode = rules.rules()[0].get_episode(&facts[0].contribution.key, START_MS);
    let mut engine = create_small_budget_engine(rules);
    engine.insert_facts(&facts);
    let witness = collect_witnesses(&mut engine).into_values().next().unwrap();
    assert_eq!(witness.time_ms, START_MS + 2000);
    let wider = find_scoped_witness(&mut engine, &episode, |_, _| FactUse::InGap);
    assert_eq!(wider.unwrap().time_ms, START_MS + 4000);
}

#[test]
fn the_witness_of_a_burst_is_minimized_in_a_few_evaluations() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 100}");
    let mut origins = Origins::new(&rules);
    for event_count in [100, 170] {
        let facts = Vec::from_iter((0..event_count).flat_map(|number| {
            let fields = format!(r#""kind":"a","port":{number}"#);
            origins.acknowledge_event(number % 2, START_MS, &fields)
        }));
        let mut engine = create_engine(&rules, &facts);
        let witnesses = collect_witnesses(&mut engine);
        assert_eq!(witnesses.values().next().unwrap().facts.len(), 100);
        let read_count = engine.get_read_count();
        assert!(read_count < 6 * event_count, "{read_count} reads");
    }
}
