//! The upper bounds hide no episode of the naive evaluator, whatever happens to the records.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::*;
use rand::prelude::*;

use crate::generator::*;
use crate::naive::Definition;
use crate::properties::*;
use crate::support::*;

/// Compiles `definition`, after another rule if `has_other_rule`, which changes its slot.
fn compile_pack(definition: &Definition, has_other_rule: bool) -> Arc<RuleSet> {
    let other = "type: event_count, rules: [a], timespan: 1s, condition: {gte: 2}";
    let other = has_other_rule.then(|| format_rule("other", other));
    try_compile_rules(&(other.unwrap_or_default() + &format_definition(definition))).unwrap()
}

#[test]
fn evictions_restarts_and_rule_changes_hide_no_episode() {
    let mut required_count = 0;
    for (seed, mut random) in iterate_seeds(600) {
        let (mut definition, mut events) = generate_case(&mut random);
        skew_kinds(&mut random, &mut events);
        let limits = Limits {
            record_bytes: choose_one(&mut random, &[0, 300, 500, 1 << 20]),
            partial_bytes: choose_one(&mut random, &[0, 1 << 20]),
            search_facts: choose_one(&mut random, &[1, 32, 1 << 16]),
            unsaved_facts: choose_one(&mut random, &[0, 0, 40, u64::MAX]),
        };
        let (plain, mut pack) = (
            compile_definition(&definition),
            compile_pack(&definition, false),
        );
        let mut engine =
            Engine::with_limits(pack.clone(), Box::new(MemoryIndex::default()), limits);
        let (mut decided, mut required) = (BTreeSet::new(), BTreeSet::new());
        let mut existing = find_expected_episodes(&plain, &definition, &[]);
        let first_threshold = definition.threshold_tenths;
        for batch in schedule_deliveries(&mut random, &plain, &mut events) {
            let time_ms = events[batch[0].event_id].time_ms;
            insert_batch(&mut engine, &mut events, batch);
            let mut expected = find_expected_episodes(&plain, &definition, &events);
            // An episode that existed before a change of the rule is left to its backfill.
            required.extend(
                expected
                    .keys()
                    .filter(|episode| !existing.contains_key(episode))
                    .cloned(),
            );
            required.retain(|episode| expected.contains_key(episode));
            match random.random_range(0..10) {
                0..3 => engine.commit(Vec::new()),
                3 | 4 => {
                    engine.commit(Vec::new());
                    engine = Engine::with_limits(pack.clone(), engine.into_index(), limits);
                }
                5 => {
                    if !definition.kind.starts_with("temporal") && random.random() {
                        decided.extend(collect_witnesses(&mut engine).into_keys());
                        assert!(required.is_subset(&decided), "seed {seed}: missed episode");
                        definition.threshold_tenths =
                            first_threshold + 10 * random.random_range(0..3);
                        expected = find_expected_episodes(&plain, &definition, &events);
                    }
                    pack = compile_pack(&definition, random.random());
                    engine.set_rules(pack.clone());
                }
                // This starts a rebuild of the counts, which the next inserts interrupt.
                6 => {
                    let mut query = TopKeysQuery::new(&[plain.rules()[0].id()], time_ms, 1);
                    engine.continue_top_keys(&mut query, &|_| false);
                }
                _ => {
                    decided.extend(collect_witnesses(&mut engine).into_keys());
                    assert!(required.is_subset(&decided), "seed {seed}: missed episode");
                }
            }
            (0..random.random_range(0..3)).for_each(|_| engine.run_work());
            existing = expected;
        }
        decided.extend(collect_witnesses(&mut engine).into_keys());
        assert!(required.is_subset(&decided), "seed {seed}: missed episode");
        required_count += required.len();
    }
    assert!(required_count > 1000, "{required_count}");
}

/// Returns the facts of one event of the entity `number`.
fn acknowledge_entity(origins: &mut Origins, node: u64, time_ms: i64, number: i64) -> Vec<Fact> {
    origins.acknowledge_event(node, time_ms, &format!(r#""kind":"a","port":{number}"#))
}

const WEEKLY_RULE: &str =
    "type: event_count, rules: [a], group-by: [port], timespan: 7d, condition: {gte: 6}";

#[test]
fn the_events_of_40_000_decided_keys_cause_no_candidate() {
    let rules = compile_rule(WEEKLY_RULE);
    let (mut origins, mut engine) = (Origins::new(&rules), create_engine(&rules, &[]));
    let mut facts = Vec::from_iter(
        (0..40_000).flat_map(|number| acknowledge_entity(&mut origins, 0, START_MS, number)),
    );
    for round in 0..8 {
        for Fact {
            contribution,
            source,
        } in &mut facts
        {
            (contribution.time_ms, source.node) = (START_MS + round, round as u64);
        }
        engine.insert_facts(&facts);
        while let Some(episode) = engine.poll_candidate() {
            assert_eq!(round, 5);
            engine.mark_decided(&episode);
        }
        engine.commit(Vec::new());
    }
    assert_eq!(engine.get_statistics().candidates, 40_000);
}

#[test]
fn a_flood_of_entities_stays_within_the_budget_and_hides_no_slow_key() {
    let rules = compile_rule(WEEKLY_RULE);
    let limits = Limits {
        record_bytes: 100_000,
        ..Limits::default()
    };
    let mut engine = Engine::with_limits(rules.clone(), Box::new(MemoryIndex::default()), limits);
    let mut origins = Origins::new(&rules);
    for number in 0..30_000 {
        // Entity 0 has six events, and the table is replaced several times between two of them.
        let entity = if number % 5000 == 0 { 0 } else { number };
        let facts = acknowledge_entity(&mut origins, number as u64 % 3, START_MS + number, entity);
        engine.insert_facts(&facts);
    }
    assert_eq!(collect_witnesses(&mut engine).len(), 1);
    let statistics = engine.get_statistics();
    let engine_bytes = statistics.memory_bytes - engine.into_index().get_usage().memory_bytes;
    assert!(
        statistics.candidates < 10 && engine_bytes < 600_000,
        "{statistics:?}, {engine_bytes}"
    );
}

#[test]
fn expiry_frees_the_records_of_expired_entities_and_keeps_the_others() {
    const WEEK_MS: i64 = 7 * 86_400_000;
    let rules = compile_rule(WEEKLY_RULE);
    let mut engine = Engine::new(rules.clone(), Box::new(MemoryIndex::default()));
    let mut origins = Origins::new(&rules);
    for week in 0..8 {
        let time_ms = START_MS + 2 * week * WEEK_MS;
        for entity in 1..=2000 {
            let facts = acknowledge_entity(&mut origins, 0, time_ms, week * 2000 + entity);
            engine.insert_facts(&facts);
        }
        // The six events of entity 0 lie on both sides of an expiry.
        for number in 0..6 {
            let facts = acknowledge_entity(&mut origins, number as u64 % 3, time_ms + number, 0);
            engine.insert_facts(&facts);
            engine.expire(time_ms);
        }
        let episodes = collect_witnesses(&mut engine);
        assert_eq!(episodes.len(), 1, "week {week}");
    }
    let memory_bytes = engine.get_statistics().memory_bytes;
    let engine_bytes = memory_bytes - engine.into_index().get_usage().memory_bytes;
    assert!(engine_bytes < 2000 * 200, "{engine_bytes}");
}
