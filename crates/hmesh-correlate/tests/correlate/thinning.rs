//! Thinning publishes less, and changes no episode.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::*;
use rand::prelude::*;

use crate::generator::*;
use crate::support::*;

/// Every flood has paused after this long.
const MAX_PAUSE_MS: i64 = 20_000;

/// One node's thinner, and what it has published and withheld.
struct Origin {
    thinner: Thinner,
    node: u64,
    now_ms: i64,
    published: Vec<Fact>,
    withheld: Vec<Fact>,
}

impl Origin {
    fn new(rules: &Arc<RuleSet>, node: u64) -> Self {
        Self {
            thinner: Thinner::new(rules.clone()),
            node,
            now_ms: 0,
            published: Vec::new(),
            withheld: Vec::new(),
        }
    }

    fn offer_fact(&mut self, fact: &Fact) {
        match self
            .thinner
            .offer_contribution(&fact.contribution, self.now_ms)
        {
            Admission::Withhold => self.withheld.push(fact.clone()),
            _ => self.published.push(fact.clone()),
        }
    }

    fn publish_released(&mut self, release: impl FnOnce(&mut Thinner) -> Vec<Contribution>) {
        let source = Source {
            node: self.node,
            ..Source::default()
        };
        self.published.extend(
            release(&mut self.thinner)
                .into_iter()
                .map(|contribution| Fact {
                    contribution,
                    source,
                }),
        );
    }

    fn advance_clock(&mut self, duration_ms: i64) {
        self.now_ms += duration_ms;
        let now_ms = self.now_ms;
        self.publish_released(|thinner| thinner.poll_release(now_ms));
    }

    /// Records the demands that `facts` imply, and waits for one demanded release.
    fn release_demanded(&mut self, rules: &Arc<RuleSet>, facts: &[Fact]) {
        let mut engine = create_engine(rules, facts);
        for episode in self.thinner.poll_demand_checks(usize::MAX, self.now_ms) {
            if let Some(demand) = engine.find_demand(&episode, None, &|_| true) {
                self.record_demand(&episode, demand);
            }
        }
        self.advance_clock(1000);
    }

    fn record_demand(&mut self, episode: &Episode, demand: Demand) {
        let key_hash = episode.key.get_hash();
        assert!((self.thinner).record_demand(key_hash, episode.window, demand, self.now_ms));
    }

    fn restart(&mut self, rules: &Arc<RuleSet>) {
        self.thinner = Thinner::new(rules.clone());
        std::mem::take(&mut self.withheld)
            .iter()
            .for_each(|fact| self.offer_fact(fact));
        self.publish_released(Thinner::release_all);
        self.withheld.clear();
    }
}

/// Returns each episode with its earliest time.
fn find_episodes(rules: &Arc<RuleSet>, facts: &[&[Fact]]) -> BTreeSet<(Episode, i64)> {
    let witnesses = collect_witnesses(&mut create_engine(rules, &facts.concat()));
    witnesses
        .into_iter()
        .map(|(episode, witness)| (episode, witness.time_ms))
        .collect()
}

/// Returns what nodes 10 and 11 publish of `acknowledged`, with random pauses and restarts.
fn thin_facts(rules: &Arc<RuleSet>, acknowledged: &[Fact], random: &mut impl Rng) -> Vec<Fact> {
    let mut origins = [10, 11].map(|node| Origin::new(rules, node));
    for fact in acknowledged {
        let origin = &mut origins[fact.source.node as usize - 10];
        origin.offer_fact(fact);
        match random.random_range(0..1500) {
            0 => origin.restart(rules),
            1 => origin.advance_clock(100_000),
            2 => origin.advance_clock(1000),
            _ => origin.advance_clock(10),
        }
    }
    origins
        .iter_mut()
        .for_each(|origin| origin.advance_clock(MAX_PAUSE_MS));
    origins.map(|origin| origin.published).concat()
}

#[test]
fn thinning_never_changes_the_episodes_or_their_times() {
    let mut thinned_kinds = BTreeSet::new();
    for (seed, mut random) in iterate_seeds(200) {
        let max_depth = choose_one(&mut random, &[0, 0, 0, 1]);
        let mut definition = generate_definition(&mut random, "main", max_depth, false);
        if definition.kind != "value_count" {
            definition.threshold_tenths *= choose_one(&mut random, &[1, 4, 20]);
        }
        definition.half_life_ms =
            (definition.timespan_ms / 1000 / choose_one(&mut random, &[1, 2, 3])).max(1) * 1000;
        let rules = compile_definition(&definition);
        let flood_ms = definition.timespan_ms * choose_one(&mut random, &[1, 3, 8]) / 4;
        let mut flood = generate_events(&mut random, 0..800, flood_ms);
        let (origin_count, direction, jitter_ms) = (
            random.random_range(1..=2),
            choose_one(&mut random, &[1, 1, 1, 1, 1, -1]),
            choose_one(&mut random, &[1, 1, 50, 500, 1 << 30]),
        );
        flood
            .iter_mut()
            .for_each(|event| event.nodes = [10 + event.id as u64 % origin_count].into());
        flood
            .iter_mut()
            .skip(50)
            .for_each(|event| event.address = 1);
        flood.extend_from_within(..100);
        flood.sort_by_cached_key(|event| {
            direction * event.time_ms + random.random_range(0..jitter_ms)
        });
        let acknowledged = extract_facts(&rules, &flood);
        let published = thin_facts(&rules, &acknowledged, &mut random);
        if 2 * published.len() < acknowledged.len() {
            thinned_kinds.insert(definition.kind);
        }
        // Other nodes' events are few, so that the episodes depend on exactly what was published.
        for _ in 0..6 {
            let event_count = random.random_range(1..4);
            let mut others = generate_events(
                &mut random,
                2000..2000 + event_count,
                flood_ms + definition.timespan_ms,
            );
            if random.random() {
                others[0].address = 1;
                others[0].time_ms = START_MS + flood_ms + definition.timespan_ms
                    - random.random_range(0..flood_ms / 20);
            }
            let others = extract_facts(&rules, &others);
            assert_eq!(
                find_episodes(&rules, &[&published, &others]),
                find_episodes(&rules, &[&acknowledged, &others]),
                "seed {seed}"
            );
        }
    }
    assert_eq!(thinned_kinds, KINDS[..5].iter().copied().collect());
}

/// Whether `acknowledged` permits an alert at `time_ms`. A copy may be a flooded node's second source.
fn is_alert_permitted(rule: &Rule, key: &Key, time_ms: i64, acknowledged: &[Fact]) -> bool {
    let times_ms = time_ms + 1 - rule.timespan_ms()..=time_ms;
    let mut evidence = acknowledged.to_vec();
    evidence.retain(|fact| {
        fact.contribution.key == *key && times_ms.contains(&fact.contribution.time_ms)
    });
    let get_event = |fact: &Fact| (fact.contribution.time_ms, fact.contribution.fingerprint);
    let events: BTreeSet<_> = evidence.iter().map(get_event).collect();
    let nodes: BTreeSet<_> = evidence.iter().map(|fact| fact.source.node).collect();
    if events.len() > 64 && nodes.len() > 1 {
        for fact in &mut evidence {
            fact.source.node = fact.contribution.fingerprint.into();
        }
    }
    rule.evaluate_at(key, time_ms, &evidence).is_some()
}

#[test]
fn thinning_a_flood_with_copies_loses_no_episode_and_adds_only_permitted_alerts() {
    let mut episode_count = 0;
    for (seed, mut random) in iterate_seeds(600) {
        let definition = generate_definition(&mut random, "main", 0, false);
        let rules = compile_definition(&definition);
        let flood_ms = definition.timespan_ms * choose_one(&mut random, &[1, 3, 8]) / 4;
        let event_count = choose_one(&mut random, &[70, 140, 600]);
        let mut events = generate_events(&mut random, 0..event_count, flood_ms);
        events.sort_by_key(|event| event.time_ms);
        // Node 11 lacks one event, or has only the oldest and the newest ones.
        let lacked_index = random.random_range(0..event_count);
        let lacked_indexes = if random.random() {
            lacked_index..lacked_index + 1
        } else {
            choose_one(&mut random, &[0, 64])..event_count - random.random_range(0..70)
        };
        for (index, event) in events.iter_mut().enumerate() {
            let copy_count = if lacked_indexes.contains(&index) {
                1
            } else {
                2
            };
            event.nodes = (10..10 + copy_count).collect();
        }
        let mut own_event = generate_events(&mut random, 2000..2001, 1).remove(0);
        own_event.nodes = [11].into();
        own_event.time_ms += match random.random() {
            true => random.random_range(-definition.timespan_ms..flood_ms),
            false => flood_ms + definition.timespan_ms - random.random_range(0..flood_ms / 4),
        };
        events.push(own_event);
        events.iter_mut().for_each(|event| event.address = 1);
        events.extend_from_within(..choose_one(&mut random, &[0, 0, 70]));
        let jitter_ms = choose_one(&mut random, &[1, 1, 500, 1 << 30]);
        events.sort_by_cached_key(|event| event.time_ms + random.random_range(0..jitter_ms));

        let acknowledged = extract_facts(&rules, &events);
        let found = find_episodes(&rules, &[&thin_facts(&rules, &acknowledged, &mut random)]);
        for (expected, _) in find_episodes(&rules, &[&acknowledged]) {
            episode_count += 1;
            assert!(
                found.iter().any(|(episode, _)| *episode == expected),
                "seed {seed}: missed {expected:?}"
            );
        }
        for (episode, time_ms) in found {
            assert!(
                is_alert_permitted(&rules.rules()[0], &episode.key, time_ms, &acknowledged),
                "seed {seed}: false {episode:?}"
            );
        }
    }
    assert!(episode_count > 100, "only {episode_count} episodes");
}

#[test]
fn a_withheld_event_is_a_source_if_another_node_has_every_published_one() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1m, condition: {gte: 10}");
    let mut origin = flood_origin(&rules, 1000, 1, |_| {});
    origin.advance_clock(MAX_PAUSE_MS);
    let mut copies = origin.published.clone();
    copies.retain(|fact| !fact.contribution.is_digest());
    copies.iter_mut().for_each(|fact| fact.source.node = 2);
    // Node 2's own event is evidence until just before, or just after, the first withheld event.
    for (expiry_ms, expected_count) in [(65, 0), (66, 1)] {
        let time_ms = START_MS + expiry_ms - 60_000;
        let own = Origins::new(&rules).acknowledge_event(2, time_ms, r#""kind":"a""#);
        let episodes = find_episodes(&rules, &[&origin.published, &copies, &own]);
        assert_eq!(episodes.len(), expected_count);
    }
}

#[test]
fn the_same_flood_at_two_nodes_is_no_episode() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1m, condition: {gte: 10}");
    let mut origins = Origins::new(&rules);
    let published = [1, 2].map(|node| {
        let mut origin = Origin::new(&rules, node);
        for time_ms in START_MS..START_MS + 1000 {
            origin.offer_fact(&origins.acknowledge_event(node, time_ms, r#""kind":"a""#)[0]);
        }
        origin.advance_clock(MAX_PAUSE_MS);
        origin.published
    });
    assert!(published[0].len() < 200);
    assert_eq!(find_episodes(&rules, &[&published.concat()]), [].into());
}

/// Offers `count` events, one every `interval_ms` of event time and of the clock.
fn flood_origin(
    rules: &Arc<RuleSet>,
    count: i64,
    interval_ms: i64,
    mut inspect: impl FnMut(&Origin),
) -> Origin {
    let (mut origins, mut origin) = (Origins::new(rules), Origin::new(rules, 1));
    for index in 0..count {
        origin.offer_fact(
            &origins.acknowledge_event(1, START_MS + index * interval_ms, r#""kind":"a""#)[0],
        );
        origin.advance_clock(interval_ms);
        inspect(&origin);
    }
    origin
}

fn is_completed_at(rules: &Arc<RuleSet>, origin: &Origin, time_ms: i64) -> bool {
    let facts = [
        Origins::new(rules).acknowledge_event(2, time_ms, r#""kind":"ax""#),
        origin.published.clone(),
    ]
    .concat();
    rules.rules()[0]
        .evaluate_at(&facts[0].contribution.key, time_ms, &facts)
        .is_some()
}

#[test]
fn thinning_delays_no_episode_during_a_flood_or_a_second_after_it() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1m, condition: {gte: 10}");
    let mut origin = flood_origin(&rules, 1700, 100, |origin| {
        assert!(
            origin.now_ms < 900
                || is_completed_at(&rules, origin, START_MS + origin.now_ms + 25_000)
        );
    });
    let latest_ms = START_MS + origin.now_ms + 59_000;
    assert!(!is_completed_at(&rules, &origin, latest_ms));
    origin.advance_clock(900);
    assert!(is_completed_at(&rules, &origin, latest_ms));
    assert!(!origin.thinner.is_withholding());
}

#[test]
fn the_first_65_events_are_always_published() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1m, condition: {gte: 2}");
    assert_eq!(flood_origin(&rules, 70, 1, |_| {}).published.len(), 65);
}

#[test]
fn a_scanner_costs_three_sufficient_sets_a_window_at_any_rate() {
    // The first set has at least 65 events and a later one 64, and each of the two releases adds two digests.
    for (correlation, expected_count) in [
        (
            "type: event_count, rules: [a], timespan: 1h, condition: {gte: 10}",
            65 + 2 * 64 + 4,
        ),
        (
            "type: risk_score, rules: [a], weights: {a: 25}, half-life: 15m, timespan: 1h, condition: {gte: 100}",
            4 + 3 * 65 + 4,
        ),
    ] {
        let rules = compile_rule(correlation);
        for interval_ms in [1000, 100, 10] {
            let mut origin = flood_origin(&rules, 3_600_000 / interval_ms, interval_ms, |_| {});
            origin.advance_clock(MAX_PAUSE_MS);
            assert_eq!(origin.published.len(), expected_count);
        }
    }
}

#[test]
fn demands_find_every_episode_before_the_flood_pauses() {
    let list_episodes = |rules: &_, facts: &[&[Fact]]| -> BTreeSet<_> {
        find_episodes(rules, facts)
            .into_iter()
            .map(|(episode, _)| episode)
            .collect()
    };
    let mut demanding_cases = BTreeSet::new();
    for (seed, mut random) in iterate_seeds(600) {
        let mut definition = generate_definition(&mut random, "main", 0, false);
        definition.half_life_ms = definition.timespan_ms;
        let rules = compile_definition(&definition);
        let flood_ms = definition.timespan_ms / 4;
        let mut events = generate_events(&mut random, 0..400, flood_ms);
        events.sort_by_key(|event| event.time_ms);
        // Node 11 has no copies, or lacks only one event.
        let (has_copies, lacked_index) = (random.random(), random.random_range(0..400));
        for (index, event) in events.iter_mut().enumerate() {
            event.nodes = (10..11 + u64::from(has_copies && index != lacked_index)).collect();
        }
        let mut own_event = generate_events(&mut random, 2000..2001, flood_ms).remove(0);
        own_event.nodes = [11].into();
        own_event.time_ms += definition.timespan_ms * choose_one(&mut random, &[-1, 0, 1, 1]);
        events.push(own_event);
        events.iter_mut().for_each(|event| event.address = 1);
        let (flood, others): (Vec<_>, Vec<_>) =
            (extract_facts(&rules, &events).into_iter()).partition(|fact| fact.source.node == 10);

        let mut origin = Origin::new(&rules, 10);
        let split_index = random.random_range(0..=flood.len());
        for indexes in [0..split_index, split_index..flood.len()] {
            for fact in &flood[indexes.clone()] {
                origin.advance_clock(1000);
                origin.offer_fact(fact);
            }
            let expected = list_episodes(&rules, &[&flood[..indexes.end], &others]);
            let visible = [&origin.published[..], &others].concat();
            if !list_episodes(&rules, &[&visible]).is_superset(&expected) {
                demanding_cases.insert((definition.kind, has_copies));
            }
            origin.release_demanded(&rules, &visible);
            let found = list_episodes(&rules, &[&origin.published, &others]);
            assert!(found.is_superset(&expected), "seed {seed}");
        }
    }
    assert_eq!(demanding_cases.len(), 10, "{demanding_cases:?}");
}

/// Returns what 100 s of 100 events/s publish under a demand for the timespans that start at
/// `start_offsets_ms` into the flood.
fn count_demanded_contributions(
    correlation: &str,
    start_offsets_ms: [i64; 2],
    has_copies: bool,
) -> usize {
    let rules = compile_rule(correlation);
    let (mut origins, mut origin) = (Origins::new(&rules), Origin::new(&rules, 1));
    let [first_start_ms, last_start_ms] = start_offsets_ms.map(|offset_ms| START_MS + offset_ms);
    let demand = Demand {
        first_start_ms,
        last_start_ms,
        has_copies,
    };
    for time_ms in (START_MS..START_MS + 100_000).step_by(10) {
        let fact = &origins.acknowledge_event(1, time_ms, r#""kind":"a""#)[0];
        let episode = rules.rules()[0].get_episode(&fact.contribution.key, time_ms);
        origin.record_demand(&episode, demand);
        origin.offer_fact(fact);
        origin.advance_clock(10);
    }
    origin.published.len() - 65
}

#[test]
fn a_demand_releases_only_what_its_timespans_need() {
    let event_count = "type: event_count, rules: [a], timespan: 1h, condition: {gte: 10}";
    let temporal = "type: temporal, rules: [a, b], timespan: 1h";
    for (correlation, start_offset_ms, expected_count) in [
        (event_count, 100, 0),
        // The tail and its digests when the flood reaches the timespan, then a set that lies within it.
        (event_count, 50_000, 66 + 10),
        (event_count, 200_000, 0),
        (temporal, 100, 0),
        (temporal, 50_000, 66),
    ] {
        let count = count_demanded_contributions(correlation, [start_offset_ms; 2], false);
        assert_eq!(count, expected_count, "{correlation} at {start_offset_ms}");
    }
}

#[test]
fn an_unlimited_demand_releases_no_more_than_the_budgets() {
    let correlation = "type: event_count, rules: [a], timespan: 1h, condition: {gte: 10}";
    // A budget has a burst of 256, 2 contributions/s, and one overdraft of up to 66. Without
    // copies, the tail is released once in 33 s.
    for (has_copies, expected_counts) in [(false, 450..=466 + 4 * 66), (true, 900..=988)] {
        let count = count_demanded_contributions(correlation, [0, 200_000], has_copies);
        assert!(expected_counts.contains(&count), "{count} contributions");
    }
}
