//! The keys that are nominated for the watchlist, and their exact scores.

use hmesh_correlate::TopKeysQuery;

use crate::support::*;

#[test]
fn a_careful_key_outranks_many_weak_keys_and_noisy_ones_that_cannot_cross() {
    for correlation in [
        "type: value_count, condition: {gte: 4, field: port}",
        "type: temporal",
        "type: risk_score, weights: {a: 20, b: 20, c: 20}, caps: {a: 30}, half-life: 30m, condition: {gte: 100}",
    ] {
        let rules = compile_rule(&format!(
            "{correlation}, rules: [a, b, c], group-by: [user], timespan: 1h"
        ));
        let (mut origins, mut facts) = (Origins::new(&rules), Vec::new());
        for number in 0..6000 {
            let (user, kind, port) = match number {
                0..3 => ("careful".to_owned(), ["a", "b", "c"][number], number),
                _ if number % 2 == 0 => (format!("noisy-{}", number % 20), "a", 22),
                _ => (format!("weak-{number}"), "a", 22),
            };
            let fields = format!(r#""user":"{user}","kind":"{kind}","port":{port}"#);
            facts.extend(origins.acknowledge_event(1, START_MS + number as i64, &fields));
        }
        let (mut engine, rule) = (create_engine(&rules, &facts), &rules.rules()[0]);
        let mut query = TopKeysQuery::new(&[rule.id()], START_MS + 6000, 100);
        let keys = (0..100).find_map(|_| engine.continue_top_keys(&mut query, &|_| false));
        let keys = &keys.unwrap()[&rule.id()];
        assert_eq!(
            keys[0].0,
            rule.build_key(&["careful"]).unwrap(),
            "{correlation}"
        );
        assert_eq!(keys.len(), 100);
    }
}

#[test]
fn a_score_decays_from_its_peak_and_counts_a_copy_once() {
    let rules = compile_rule(
        "type: risk_score, rules: [a], weights: {a: 50}, half-life: 1m, timespan: 1h, condition: {gte: 100}",
    );
    let (mut origins, mut facts) = (Origins::new(&rules), Vec::new());
    for (node, offset_ms, port) in [(1, 0, 1), (1, 0, 2), (2, 0, 2), (1, 600_000, 3)] {
        let fields = format!(r#""kind":"a","port":{port}"#);
        facts.extend(origins.acknowledge_event(node, START_MS + offset_ms, &fields));
    }
    let score =
        rules.rules()[0].compute_scores(&facts[0].contribution.key, &facts, START_MS + 60_000);
    assert!((score.score - 50.0).abs() < 1e-3, "{score:?}");
    assert_eq!(
        (
            score.peak_score,
            score.has_met_condition,
            score.source_count
        ),
        (100.0, true, 1)
    );
}
