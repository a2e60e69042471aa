//! The engine against the naive evaluator, on random rules and events.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::generator::*;
use crate::naive::{Definition, Event, Listed};
use crate::support::*;

fn generate_case(random: &mut ChaCha8Rng) -> (Definition, Vec<Event>) {
    let max_depth = choose_one(random, &[0, 0, 1, 2]);
    let definition = generate_definition(random, "main", max_depth, false);
    let event_count = choose_one(random, &[20, 60, 120]);
    let duration_ms = definition.timespan_ms * choose_one(random, &[1, 3, 10]);
    (
        definition,
        generate_events(random, 0..event_count, duration_ms),
    )
}

/// Creates an engine whose limits may force evictions and suspended searches.
fn create_limited_engine(random: &mut ChaCha8Rng, rules: &std::sync::Arc<RuleSet>) -> Engine {
    let limits = Limits {
        bounds_bytes: choose_one(random, &[0, 1 << 20, 1 << 20]),
        watch_bytes: choose_one(random, &[0, 1 << 20, 1 << 20]),
        search_facts: choose_one(random, &[1, 32, 64, 1 << 16]),
    };
    Engine::with_limits(rules.clone(), Box::new(MemoryIndex::default()), limits)
}

fn find_expected_episodes(
    rules: &RuleSet,
    definition: &Definition,
    events: &[Event],
) -> BTreeMap<Episode, (u8, i64)> {
    let find_episodes = |address| {
        let times = definition
            .evaluate_address(events, address)
            .find_episodes()
            .into_values();
        times.map(move |time_ms| {
            (
                rules.rules()[0].get_episode(&build_key(rules, address), time_ms),
                (address, time_ms),
            )
        })
    };
    ADDRESSES.flat_map(find_episodes).collect()
}

/// Returns the deliveries of `events` in batches, with repeats, and removes the events' nodes.
fn schedule_deliveries(
    random: &mut ChaCha8Rng,
    rules: &std::sync::Arc<RuleSet>,
    events: &mut [Event],
) -> Vec<Vec<Delivery>> {
    let mut deliveries = deliver_events(rules, events);
    deliveries.extend_from_within(..deliveries.len() / 5);
    let (direction, jitter_ms) = (
        choose_one(random, &[1, 1, -1]),
        choose_one(random, &[1, 1500, 1 << 30]),
    );
    deliveries.sort_by_cached_key(|delivery| {
        direction * events[delivery.event_id].time_ms + random.random_range(0..jitter_ms)
    });
    events.iter_mut().for_each(|event| event.nodes.clear());
    deliveries
        .chunks(deliveries.len().div_ceil(choose_one(random, &[1, 8, 40])))
        .map(<[_]>::to_vec)
        .collect()
}

fn insert_batch(engine: &mut Engine, events: &mut [Event], batch: Vec<Delivery>) {
    for delivery in batch {
        events[delivery.event_id].nodes.insert(delivery.node);
        delivery
            .facts
            .into_iter()
            .for_each(|fact| engine.insert(fact));
    }
}

#[test]
fn each_batch_yields_exactly_the_episodes_that_it_completes() {
    let mut episode_counts = BTreeMap::<_, usize>::new();
    for (seed, mut random) in iterate_seeds(600) {
        let (definition, mut events) = generate_case(&mut random);
        let is_nested = definition
            .listed
            .iter()
            .any(|listed| matches!(listed, Listed::Nested(_)));
        let rules = compile_definition(&definition);
        let mut engine = create_limited_engine(&mut random, &rules);
        let mut decided = BTreeSet::new();
        for batch in schedule_deliveries(&mut random, &rules, &mut events) {
            insert_batch(&mut engine, &mut events, batch);
            let mut expected = find_expected_episodes(&rules, &definition, &events);
            for (episode, witness) in collect_witnesses(&mut engine) {
                let (address, time_ms) = expected
                    .remove(&episode)
                    .unwrap_or_else(|| panic!("seed {seed}: false episode"));
                assert_eq!(witness.time_ms, time_ms, "seed {seed}");
                assert_eq!(
                    rules.rules()[0].evaluate_at(&episode.key, time_ms, &witness.facts),
                    Some(witness.score),
                    "seed {seed}"
                );
                let evaluation = definition.evaluate_address(&events, address);
                assert!(
                    witness.score <= evaluation.get_score(time_ms) * (1.0 + 1e-15),
                    "seed {seed}"
                );
                if !is_nested && evaluation.get_evidence(time_ms).len() <= 32 {
                    assert!(
                        witness.score >= evaluation.get_score(time_ms) * (1.0 - 1e-6),
                        "seed {seed}"
                    );
                }
                *episode_counts
                    .entry((definition.kind, is_nested))
                    .or_default() += usize::from(decided.insert(episode));
            }
            assert!(
                expected.keys().all(|episode| decided.contains(episode)),
                "seed {seed}: missed episode"
            );
        }
    }
    assert_eq!(
        episode_counts
            .values()
            .filter(|&&count| count >= 10)
            .count(),
        11,
        "{episode_counts:?}"
    );
}

#[test]
fn order_duplication_and_batching_never_change_a_score() {
    for (seed, mut random) in iterate_seeds(300) {
        let (definition, events) = generate_case(&mut random);
        let rules = compile_definition(&definition);
        let mut facts = extract_facts(&rules, &events);
        let mut first = create_engine(&rules, &facts);
        let mut second = create_limited_engine(&mut random, &rules);
        facts.extend_from_within(..facts.len() / 2);
        facts.shuffle(&mut random);
        for (sequence, fact) in (0..).zip(facts) {
            second.insert(Fact {
                source: Source {
                    sequence,
                    ..fact.source
                },
                ..fact
            });
            if random.random_bool(0.05) {
                collect_witnesses(&mut second);
            }
        }
        for event in events.iter().take(20) {
            let (key, time_ms) = (
                build_key(&rules, event.address),
                event.time_ms
                    + choose_one(
                        &mut random,
                        &[
                            0,
                            0,
                            777,
                            definition.timespan_ms - 1,
                            definition.timespan_ms,
                        ],
                    ),
            );
            let score = first.get_score(&key, time_ms, &|_| true);
            assert_eq!(
                score,
                second.get_score(&key, time_ms, &|_| true),
                "seed {seed}"
            );
            let evaluation = definition.evaluate_address(&events, event.address);
            let exact = evaluation.get_score(time_ms);
            // The upper margin is the rounding error of the naive floating-point sum.
            let permitted = if definition.kind == "risk_score" {
                exact * (1.0 - 1e-7)..=exact * (1.0 + 1e-13)
            } else {
                exact..=exact
            };
            assert!(
                permitted.contains(&score.score),
                "seed {seed}: {} is not {exact}",
                score.score
            );
            assert_eq!(
                score.is_episode,
                evaluation.is_episode(time_ms),
                "seed {seed}"
            );
            let evidence = evaluation.get_evidence(time_ms);
            assert!(
                evidence
                    .iter()
                    .all(|event| score.sources.iter().any(|node| event.nodes.contains(node))),
                "seed {seed}"
            );
            assert!(
                score
                    .sources
                    .iter()
                    .all(|node| evidence.iter().any(|event| event.nodes.contains(node))),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn hidden_facts_count_only_after_they_become_visible() {
    let mut unmasked_count = 0;
    for (seed, mut random) in iterate_seeds(300) {
        let (definition, mut events) = generate_case(&mut random);
        // Without copies, more evidence never removes an episode.
        events
            .iter_mut()
            .for_each(|event| event.nodes = event.nodes.pop_last().into_iter().collect());
        let rules = compile_definition(&definition);
        let mut engine = create_limited_engine(&mut random, &rules);
        let mut findings = BTreeMap::new();
        let mut expected_found = BTreeSet::new();
        let mut hidden_node = 2;
        for batch in schedule_deliveries(&mut random, &rules, &mut events) {
            insert_batch(&mut engine, &mut events, batch);
            if random.random_bool(0.2) {
                hidden_node = random.random_range(0..4);
                findings
                    .iter()
                    .filter(|(_, is_found): &(_, &bool)| !**is_found)
                    .for_each(|(episode, _)| engine.reopen_episode(episode));
            }
            for (episode, finding) in
                collect_findings(&mut engine, &|source| source.node != hidden_node)
            {
                if let Finding::Found(witness) = finding {
                    assert!(
                        witness
                            .facts
                            .iter()
                            .all(|fact| fact.source.node != hidden_node),
                        "seed {seed}"
                    );
                    unmasked_count += usize::from(findings.insert(episode, true) == Some(false));
                } else {
                    findings.entry(episode).or_insert(false);
                }
            }
            let visible: Vec<_> = events
                .iter()
                .filter(|event| !event.nodes.contains(&hidden_node))
                .cloned()
                .collect();
            expected_found
                .extend(find_expected_episodes(&rules, &definition, &visible).into_keys());
            let expected = find_expected_episodes(&rules, &definition, &events).into_keys();
            assert_eq!(
                findings,
                expected
                    .map(|episode| (episode.clone(), expected_found.contains(&episode)))
                    .collect(),
                "seed {seed}"
            );
        }
    }
    assert!(unmasked_count > 100, "{unmasked_count}");
}

#[test]
fn facts_of_an_unknown_rule_count_once_it_is_known() {
    for (seed, mut random) in iterate_seeds(200) {
        let (definition, events) = generate_case(&mut random);
        let rules = compile_definition(&definition);
        let mut early_facts = extract_facts(&rules, &events);
        let late_facts =
            early_facts.split_off(early_facts.len() / choose_one(&mut random, &[1, 2]));
        let mut engine = create_engine(&Default::default(), &early_facts);
        assert!(collect_witnesses(&mut engine).is_empty());
        engine.set_rules(rules.clone());
        late_facts.into_iter().for_each(|fact| engine.insert(fact));
        let expected = find_expected_episodes(&rules, &definition, &events);
        assert!(
            collect_witnesses(&mut engine).keys().eq(expected.keys()),
            "seed {seed}"
        );
    }
}
