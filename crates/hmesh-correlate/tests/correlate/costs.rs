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
