//! The engine against the naive evaluator, on random rules and events.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::generator::*;
use crate::naive::{Definition, Event, Listed};
use crate::support::*;

pub fn generate_case(random: &mut ChaCha8Rng) -> (Definition, Vec<Event>) {
    let max_depth = choose_one(random, &[0, 0, 1, 2]);
    let mut definition = generate_definition(random, "main", max_depth, false);
    add_caps_and_alternatives(random, &mut definition);
    let event_count = choose_one(random, &[20, 60, 120]);
    let duration_ms = definition.timespan_ms * choose_one(random, &[1, 3, 10]);
    let mut events = generate_events(random, 0..event_count, duration_ms);
    add_hosts(random, &mut events);
    (definition, events)
}

/// Sometimes makes one detection rule dominate, which leaves most episodes one rare event short.
pub fn skew_kinds(random: &mut ChaCha8Rng, events: &mut [Event]) {
    let dominant_kind = choose_one(random, &["a", "b"]);
    let dominant_share = choose_one(random, &[0.0, 0.0, 0.85]);
    for event in events
        .iter_mut()
        .filter(|_| random.random_bool(dominant_share))
    {
        event.kinds = dominant_kind.into();
    }
}

/// Creates an engine whose limits may force evictions and suspended searches.
fn create_limited_engine(random: &mut ChaCha8Rng, rules: &std::sync::Arc<RuleSet>) -> Engine {
    let limits = Limits {
        record_bytes: choose_one(random, &[0, 400, 1 << 20, 1 << 20]),
        partial_bytes: choose_one(random, &[0, 1 << 20, 1 << 20]),
        search_facts: choose_one(random, &[1, 32, 64, 1 << 16]),
        ..Limits::default()
    };
    Engine::with_limits(rules.clone(), Box::new(MemoryIndex::default()), limits)
}

pub fn find_expected_episodes(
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
pub fn schedule_deliveries(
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
        .chunks(
            deliveries
                .len()
                .div_ceil(choose_one(random, &[1, 8, 40, 120])),
        )
        .map(<[_]>::to_vec)
        .collect()
}

pub fn insert_batch(engine: &mut Engine, events: &mut [Event], batch: Vec<Delivery>) {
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
    for (seed, mut random) in iterate_seeds(1000) {
        let (definition, mut events) = generate_case(&mut random);
        skew_kinds(&mut random, &mut events);
        let is_nested = definition
            .listed
            .iter()
            .any(|listed| matches!(listed, Listed::Nested(_)));
        let rules = compile_definition(&definition);
        let mut engine = create_limited_engine(&mut random, &rules);
        let mut decided = BTreeSet::new();
        for batch in schedule_deliveries(&mut random, &rules, &mut events) {
            if seed % 2 == 1 && random.random() {
                for delivery in batch {
                    events[delivery.event_id].nodes.insert(delivery.node);
                    engine.insert_unevaluated(&delivery.facts);
                }
                engine.start_evaluation();
            } else {
                insert_batch(&mut engine, &mut events, batch);
            }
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
                assert_eq!(
                    rules.rules()[0].has_two_hosts(&episode.key, time_ms, &witness.facts),
                    evaluation.has_two_hosts(time_ms),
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
                "seed {seed}: {} is not {exact} for {definition:?}",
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
        // A later copy could remove an episode's second source.
        for event in &mut events {
            event.nodes = event.nodes.pop_first().into_iter().collect();
            event.flooded_nodes.clear();
        }
        let rules = compile_definition(&definition);
        let mut engine = create_limited_engine(&mut random, &rules);
        let mut findings = BTreeMap::new();
        // A finding stays when its events are hidden later.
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
            let expected = find_expected_episodes(&rules, &definition, &events);
            assert_eq!(
                findings,
                (expected.keys())
                    .map(|episode| (episode.clone(), expected_found.contains(episode)))
                    .collect(),
                "seed {seed}"
            );
        }
    }
    assert!(unmasked_count > 100, "{unmasked_count}");
}

#[test]
fn stored_facts_count_when_their_rule_returns() {
    for (seed, mut random) in iterate_seeds(200) {
        let (definition, events) = generate_case(&mut random);
        let rules = compile_definition(&definition);
        let mut early_facts = extract_facts(&rules, &events);
        let late_facts =
            early_facts.split_off(early_facts.len() / choose_one(&mut random, &[1, 2]));
        let mut engine = create_engine(&rules, &early_facts);
        engine.set_rules(Default::default());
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

#[test]
fn a_site_local_entity_has_the_episodes_of_each_site_alone() {
    let mut local_count = 0;
    for (seed, mut random) in iterate_seeds(200) {
        let (definition, events) = generate_case(&mut random);
        let text = format_definition(&definition)
            .replace("type:", "site-local: {source.ip|cidr: 10.0.0.1/32}, type:");
        let rules = try_compile_rules(&text).unwrap();
        let rule = &rules.rules()[0];
        let mut expected = find_expected_episodes(&rules, &definition, &events);
        expected.retain(|_, (address, _)| *address != 1);
        for site_name in ["north", "south"] {
            let key = rule
                .build_site_keys(&["10.0.0.1"], site_name)
                .unwrap()
                .remove(1);
            assert_eq!(
                rule.describe_entity(&key)[1],
                ("hmesh.site".into(), site_name.into())
            );
            let mut site_events = events.clone();
            for event in &mut site_events {
                event.nodes.retain(|node| get_site_name(*node) == site_name);
            }
            for time_ms in definition
                .evaluate_address(&site_events, 1)
                .find_episodes()
                .into_values()
            {
                expected.insert(rule.get_episode(&key, time_ms), (1, time_ms));
                local_count += 1;
            }
        }
        let witnesses =
            collect_witnesses(&mut create_engine(&rules, &extract_facts(&rules, &events)));
        let found = witnesses
            .iter()
            .map(|(episode, witness)| (episode, witness.time_ms));
        assert!(
            found.eq(expected
                .iter()
                .map(|(episode, (_, time_ms))| (episode, *time_ms))),
            "seed {seed}"
        );
    }
    assert!(local_count > 200, "{local_count}");
}

/// Returns `facts` as release 0.1 would have logged them on `node`, `delay_ms` into their second.
fn convert_to_version_1(mut facts: Vec<Fact>, node: u64, delay_ms: i64) -> Vec<Fact> {
    for Fact {
        contribution,
        source,
    } in &mut facts
    {
        contribution.fingerprint = contribution.fingerprint.rotate_left(7);
        contribution.provenance = Provenance::default();
        contribution.time_ms += delay_ms;
        (source.node, source.log) = (node, node);
    }
    facts
}

#[test]
fn copies_that_release_0_1_acknowledged_add_neither_score_nor_a_source() {
    let mut episode_count = 0;
    for (seed, mut random) in iterate_seeds(300) {
        let (definition, mut events) = generate_case(&mut random);
        let rules = compile_definition(&definition);
        for event in &mut events {
            event.time_ms -= event.time_ms % 1000;
            event.kinds.truncate(1);
            (event.nodes, event.hosts) = ([1].into(), Default::default());
        }
        // Node 1 has every event. Node 2 runs release 0.1 and has some.
        let (copied_share, max_delay_ms) = (
            choose_one(&mut random, &[0.3, 1.0]),
            choose_one(&mut random, &[1, 1000]),
        );
        let mut facts = Vec::new();
        for delivery in deliver_events(&rules, &events) {
            if random.random_bool(copied_share) {
                facts.extend(convert_to_version_1(
                    delivery.facts.clone(),
                    2,
                    random.random_range(0..max_delay_ms),
                ));
            }
            facts.extend(delivery.facts);
        }
        let mut engine = create_engine(&rules, &facts);
        assert!(collect_witnesses(&mut engine).is_empty(), "seed {seed}");
        // Node 3's events have seconds of their own, so they count in either version.
        let mut others = generate_events(&mut random, 1000..1005, 2 * definition.timespan_ms);
        others.retain(|other| {
            events
                .iter()
                .all(|event| event.time_ms / 1000 != other.time_ms / 1000)
        });
        others.iter_mut().for_each(|other| other.nodes = [3].into());
        engine.insert_facts(&convert_to_version_1(extract_facts(&rules, &others), 3, 0));
        events.extend(others);
        let expected = find_expected_episodes(&rules, &definition, &events);
        let witnesses = collect_witnesses(&mut engine);
        assert!(
            expected
                .keys()
                .all(|episode| witnesses.contains_key(episode)),
            "seed {seed}"
        );
        // A delayed copy adds an event time at which a nested rule can match.
        if max_delay_ms == 1 || rules.rules()[0].horizon_ms() == definition.timespan_ms {
            assert!(witnesses.keys().eq(expected.keys()), "seed {seed}");
        }
        episode_count += witnesses.len();
    }
    assert!(episode_count > 100, "{episode_count}");
}

#[test]
fn copies_that_release_0_1_acknowledged_serve_no_further_step() {
    let rules = compile_rule("type: temporal_ordered, rules: [a, b, c, a], timespan: 1h");
    // The ids vary the order of the fingerprints.
    for id in 0..16 {
        let mut origins = Origins::new(&rules);
        let mut acknowledge = |node, offset_ms, kinds| {
            let fields = format!(r#""kind":"{kinds}","event.id":"{kinds}-{id}""#);
            origins.acknowledge_event(node, START_MS + offset_ms, &fields)
        };
        let originals = [acknowledge(1, 0, "ab"), acknowledge(1, 0, "ac")].concat();
        let mut engine = create_engine(&rules, &originals);
        engine.insert_facts(&acknowledge(3, 5000, "a"));
        assert!(collect_witnesses(&mut engine).is_empty(), "id {id}");
        engine.insert_facts(&convert_to_version_1(originals, 2, 0));
        if let Some((episode, witness)) = collect_witnesses(&mut engine).pop_first() {
            let score = rules.rules()[0].evaluate_at(&episode.key, witness.time_ms, &witness.facts);
            panic!("id {id}: two events serve three steps, with the verified score {score:?}");
        }
    }
}

#[test]
fn an_ordered_rule_counts_each_larger_group_of_a_second_and_no_event_twice() {
    for (seed, mut random) in iterate_seeds(500) {
        let steps = Vec::from_iter((0..5).map(|_| choose_one(&mut random, &["a", "b", "c"])));
        let steps = steps.join(", ");
        let rules = compile_rule(&format!(
            "type: temporal_ordered, rules: [{steps}], timespan: 1h"
        ));
        let mut origins = Origins::new(&rules);
        let max_delay_ms = choose_one(&mut random, &[1, 1000]);
        // All events once, and the copies of release 0.1 and of this release.
        let (mut originals, mut copies) = (Vec::new(), [Vec::new(), Vec::new()]);
        for id in 0..random.random_range(2..7) {
            let kind = choose_one(&mut random, &["a", "b", "c", "ab", "ac", "bc", "abc"]);
            let fields = format!(r#""kind":"{kind}","event.id":"{seed}-{id}""#);
            let facts = origins.acknowledge_event(1, START_MS, &fields);
            let delay_ms = random.random_range(0..max_delay_ms);
            let versions = [convert_to_version_1(facts.clone(), 2, delay_ms), facts];
            for &index in choose_one::<&[usize]>(&mut random, &[&[0], &[1], &[0, 1]]) {
                copies[index].extend_from_slice(&versions[index]);
            }
            originals.extend_from_slice(&versions[1]);
        }
        let get_score = |facts: &[Fact]| {
            facts.first().map_or(0.0, |first| {
                let (key, mut engine) = (&first.contribution.key, create_engine(&rules, facts));
                engine.get_score(key, START_MS + 999, &|_| true).score
            })
        };
        // A delayed event of release 0.1 fixes an order that its copy leaves open.
        let old_score = if max_delay_ms == 1 {
            get_score(&copies[0])
        } else {
            0.0
        };
        let permitted = get_score(&copies[1]).max(old_score)..=get_score(&originals);
        let score = get_score(&copies.concat());
        assert!(
            permitted.contains(&score),
            "seed {seed}: {score} is not in {permitted:?}"
        );
    }
}

#[test]
fn a_copy_for_which_release_0_1_recorded_fewer_rules_serves_no_further_step() {
    let rules = compile_rule("type: temporal_ordered, rules: [a, b], timespan: 1h");
    for id in 0..16 {
        let mut origins = Origins::new(&rules);
        let mut acknowledge = |kinds| {
            let fields = format!(r#""kind":"{kinds}","event.id":"{id}""#);
            origins.acknowledge_event(1, START_MS, &fields)
        };
        let facts = [
            acknowledge("ab"),
            convert_to_version_1(acknowledge("a"), 2, 0),
        ]
        .concat();
        let key = &facts[0].contribution.key;
        let reply = create_engine(&rules, &facts).get_score(key, START_MS, &|_| true);
        assert_eq!(reply.score, 1.0, "id {id}");
    }
}

#[test]
fn a_proof_of_release_0_3_1_with_events_that_may_be_copies_stays_valid() {
    let rules = compile_rule("type: temporal_ordered, rules: [a, b, c, a], timespan: 1h");
    let mut origins = Origins::new(&rules);
    // Four distinct events, in the order of fingerprints in which that release counted three.
    let events = [("ab", false), ("ac", true), ("ab", true), ("ac", false)];
    let mut facts = origins.acknowledge_event(3, START_MS + 5000, r#""kind":"a""#);
    for (id, (kinds, is_old)) in (0..).zip(events) {
        let fields = format!(r#""kind":"{kinds}","event.id":"{id}""#);
        let mut event = origins.acknowledge_event(1, START_MS, &fields);
        if is_old {
            event = convert_to_version_1(event, 2, 0);
        }
        for fact in &mut event {
            // The evaluator sorts the fingerprints of release 0.1 after applying this mask.
            fact.contribution.fingerprint = id ^ if is_old { 0x9e37_79b9 } else { 0 };
        }
        facts.extend(event);
    }
    let (rule, key) = (&rules.rules()[0], &facts[0].contribution.key);
    assert_eq!(rule.evaluate_at(key, START_MS + 5000, &facts), None);
    assert!(rule.supports_score(key, START_MS + 5000, &facts, 4.0));
}

#[test]
fn copies_with_one_fingerprint_in_both_releases_prove_their_episode() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 6}");
    let mut origins = Origins::new(&rules);
    let mut acknowledge = |node, time_ms, id| {
        let fields = format!(r#""kind":"a","host.name":"h{node}","id":{id}"#);
        origins.acknowledge_event(node, time_ms, &fields).remove(0)
    };
    // Node 1 acknowledged five JSON events under release 0.1, and then some of them again.
    for (old_log, resent_count) in [(0, 5), (9, 5), (0, 2), (9, 2)] {
        let mut facts = vec![acknowledge(2, START_MS + 5000, 9)];
        for id in 0..5 {
            let mut fact = acknowledge(1, START_MS, id);
            facts.extend((id < resent_count).then(|| fact.clone()));
            (fact.contribution.provenance, fact.source.log) = (Provenance::default(), old_log);
            facts.push(fact);
        }
        let witnesses = collect_witnesses(&mut create_engine(&rules, &facts));
        let (episode, witness) = witnesses.first_key_value().expect("an episode");
        let score = rules.rules()[0].evaluate_at(&episode.key, witness.time_ms, &witness.facts);
        assert_eq!(score, Some(6.0), "log {old_log}, {resent_count} sent again");
    }
}

#[test]
fn entries_of_release_0_1_that_may_be_other_events_hide_no_episode() {
    let has_episode = |is_upgraded: bool| {
        let rules =
            compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 8}");
        let (mut origins, mut facts) = (Origins::new(&rules), Vec::new());
        for id in 0..8 {
            let fields = format!(r#""kind":"a","event.id":"{id}""#);
            let mut originals = origins.acknowledge_event(1, START_MS, &fields);
            if id < 4 {
                facts.extend(origins.acknowledge_event(2, START_MS, &fields));
                if is_upgraded {
                    originals = convert_to_version_1(originals, 1, 0);
                }
            }
            facts.extend(originals);
        }
        !collect_witnesses(&mut create_engine(&rules, &facts)).is_empty()
    };
    assert!(!has_episode(false));
    assert!(has_episode(true));
}

#[test]
fn a_node_holds_the_events_to_which_release_0_1_gave_the_same_fingerprint() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 8}");
    // Node 1 acknowledges `old_ids` under release 0.1, and 4..8 later. Node 2 has 0..4.
    for (old_ids, is_episode) in [(0..4, false), (1..5, true), (4..8, true)] {
        let (mut origins, mut facts) = (Origins::new(&rules), Vec::new());
        let mut acknowledge = |node, id: u32| {
            origins.acknowledge_event(node, START_MS, &format!(r#""kind":"a","event.id":"{id}""#))
        };
        facts.extend(old_ids.clone().flat_map(|id| acknowledge(1, id)));
        for fact in &mut facts {
            fact.contribution.provenance = Provenance::default();
        }
        facts.extend((0..8).flat_map(|id| acknowledge(if id < 4 { 2 } else { 1 }, id)));
        let witnesses = collect_witnesses(&mut create_engine(&rules, &facts));
        assert_eq!(!witnesses.is_empty(), is_episode, "{old_ids:?}");
    }
}

#[test]
fn the_larger_group_of_a_second_counts_and_proves_its_episode() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 101}");
    let mut origins = Origins::new(&rules);
    let mut acknowledge = |node, second: i64, id| {
        origins.acknowledge_event(
            node,
            START_MS + 1000 * second,
            &format!(r#""kind":"a","event.id":"{id}""#),
        )
    };
    let mut facts = Vec::new();
    for id in 0..100 {
        let copy = acknowledge(1, 0, id);
        facts.extend(convert_to_version_1(copy.clone(), 2, 5 * id + 1));
        facts.extend(copy.into_iter().filter(|_| id < 60));
    }
    let mut engine = create_engine(&rules, &facts);
    let score = engine.get_score(&facts[0].contribution.key, START_MS + 999, &|_| true);
    assert_eq!(score.score, 100.0);
    engine.insert_facts(&acknowledge(1, 1, 100));
    let witnesses = Vec::from_iter(collect_witnesses(&mut engine).into_values());
    assert_eq!((witnesses.len(), witnesses[0].score), (1, 101.0));
}

#[test]
fn each_listed_rule_has_its_own_larger_group_and_no_event_counts_twice() {
    let correlations = [
        "type: event_count, rules: [a, b, c], timespan: 1h, condition: {gte: 100}",
        "type: value_sum, rules: [a, b, c], timespan: 1h, condition: {field: amount, gte: 100}",
    ];
    for (seed, mut random) in iterate_seeds(2000) {
        let rules = compile_rule(choose_one(&mut random, &correlations));
        let has_overlaps = random.random();
        let kinds = &["a", "b", "c", "ab", "bc", "abc"][..if has_overlaps { 6 } else { 3 }];
        let max_delay_ms = choose_one(&mut random, &[1, 1000]);
        let (mut origins, mut facts) = (Origins::new(&rules), Vec::new());
        // For each kind, the events that release 0.1 and that this release acknowledged.
        let mut group_sizes = BTreeMap::<_, [u32; 2]>::new();
        let event_count = random.random_range(2..10);
        for id in 0..event_count {
            let kind = choose_one(&mut random, kinds);
            let fields = format!(r#""kind":"{kind}","event.id":"{seed}-{id}","amount":1"#);
            let copy = origins.acknowledge_event(1, START_MS, &fields);
            let delay_ms = random.random_range(0..max_delay_ms);
            let copies = [convert_to_version_1(copy.clone(), 2, delay_ms), copy];
            for &index in choose_one::<&[usize]>(&mut random, &[&[0], &[1], &[0, 1]]) {
                facts.extend_from_slice(&copies[index]);
                group_sizes.entry(kind).or_default()[index] += 1;
            }
        }
        let sum_sizes = |get_size: fn(&[u32; 2]) -> u32| group_sizes.values().map(get_size).sum();
        let min_count: u32 = match has_overlaps {
            true => u32::max(sum_sizes(|sizes| sizes[0]), sum_sizes(|sizes| sizes[1])),
            false => sum_sizes(|sizes| sizes[0].max(sizes[1])),
        };
        let key = &facts[0].contribution.key;
        let reply = create_engine(&rules, &facts).get_score(key, START_MS + 999, &|_| true);
        assert!(
            (min_count..=event_count).contains(&(reply.score as u32)),
            "seed {seed}: score {} of {event_count} events in groups {group_sizes:?}",
            reply.score
        );
    }
}
