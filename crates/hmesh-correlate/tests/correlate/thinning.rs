//! Thinning publishes less, and changes no episode.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::*;
use rand::prelude::*;

use crate::generator::*;
use crate::support::*;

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
        match self.thinner.offer(&fact.contribution, self.now_ms) {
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
        let mut origins = [10, 11].map(|node| Origin::new(&rules, node));
        for fact in &acknowledged {
            let origin = &mut origins[fact.source.node as usize - 10];
            origin.offer_fact(fact);
            match random.random_range(0..1500) {
                0 => origin.restart(&rules),
                1 => origin.advance_clock(100_000),
                2 => origin.advance_clock(1000),
                _ => origin.advance_clock(10),
            }
        }
        origins
            .iter_mut()
            .for_each(|origin| origin.advance_clock(2500));
        let published = origins.map(|origin| origin.published).concat();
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
fn the_first_64_events_are_always_published() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1m, condition: {gte: 2}");
    assert_eq!(flood_origin(&rules, 70, 1, |_| {}).published.len(), 64);
}

#[test]
fn a_scanner_costs_three_sufficient_sets_a_window_at_any_rate() {
    let rules = compile_rule(
        "type: risk_score, rules: [a], weights: {a: 25}, half-life: 15m, timespan: 1h, condition: {gte: 100}",
    );
    for interval_ms in [1000, 100, 10] {
        let mut origin = flood_origin(&rules, 3_600_000 / interval_ms, interval_ms, |_| {});
        origin.advance_clock(2500);
        assert_eq!(origin.published.len(), 4 + 3 * 65);
    }
}
