//! Thinning publishes less, and changes no episode.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::*;
use hmesh_event::{Parser, SourceSettings};
use rand::prelude::*;

use crate::generator::*;
use crate::naive::Event;
use crate::summaries::assert_episodes_are_candidates;
use crate::support::*;

/// Every flood has paused after this long.
const MAX_PAUSE_MS: i64 = 20_000;

/// One node's thinner, and what it has acknowledged and published.
struct Origin {
    parser: Parser,
    extractor: Extractor,
    thinner: ObservationThinner,
    source: Source,
    now_ms: i64,
    published_count: usize,
    published: Vec<Fact>,
    acknowledged: Vec<Fact>,
    withheld: Vec<Observation>,
}

impl Origin {
    fn new(rules: &Arc<RuleSet>, node: u64) -> Self {
        Self {
            parser: Parser::default(),
            extractor: Extractor::new(rules.clone()),
            thinner: ObservationThinner::new(rules.clone(), "", false),
            source: Source {
                site: 1,
                node,
                log: node,
                sequence: 0,
            },
            now_ms: 0,
            published_count: 0,
            published: Vec::new(),
            acknowledged: Vec::new(),
            withheld: Vec::new(),
        }
    }

    fn derive_facts(&mut self, observation: &Observation, is_flooded: bool) -> Vec<Fact> {
        self.source.sequence += 1;
        let origin = ObservationOrigin {
            source: self.source,
            is_flooded,
            ..Default::default()
        };
        let mut facts = Vec::new();
        self.extractor
            .rules()
            .derive_facts(observation, &origin, &mut facts);
        facts
    }

    fn acknowledge_fields(&mut self, time_ms: i64, fields: &str) {
        let line = format!(r#"{{"@timestamp":{time_ms},{fields}}}"#);
        let event = self
            .parser
            .parse_line(line.as_bytes(), START_MS)
            .unwrap()
            .unwrap();
        let mut observations = Vec::new();
        self.extractor
            .extract_observations(&event, &mut observations);
        for observation in observations {
            let facts = self.derive_facts(&observation, false);
            self.acknowledged.extend(facts);
            self.offer_observation(observation);
        }
    }

    fn acknowledge_event(&mut self, event: &Event, host: usize) {
        let Event {
            id,
            kinds,
            user,
            amount_tenths,
            ..
        } = event;
        self.acknowledge_fields(event.time_ms, &format!(
            r#""event.id":"{id}","host.name":"h{host}","kind":"{kinds}","source.ip":"10.0.0.1","user.name":"u{user}","amount":{amount_tenths}e-1"#));
    }

    fn offer_observation(&mut self, observation: Observation) {
        match self.thinner.offer_observation(&observation, self.now_ms) {
            Admission::Withhold => self.withheld.push(observation),
            admission => {
                self.publish_observations(&[observation], admission == Admission::PublishFlood)
            }
        }
    }

    fn publish_observations(&mut self, observations: &[Observation], is_flooded: bool) {
        self.published_count += observations.len();
        for observation in observations {
            let facts = self.derive_facts(observation, is_flooded);
            self.published.extend(facts);
        }
    }

    fn advance_clock(&mut self, duration_ms: i64) {
        self.now_ms += duration_ms;
        let released = self
            .thinner
            .poll_release(self.now_ms, START_MS + self.now_ms);
        self.publish_observations(&released, true);
    }

    fn restart_thinner(&mut self) {
        self.thinner = ObservationThinner::new(self.extractor.rules().clone(), "", false);
        for observation in std::mem::take(&mut self.withheld) {
            self.offer_observation(observation);
        }
        let released = self.thinner.release_all();
        self.publish_observations(&released, true);
    }

    /// Acknowledges an event every `interval_ms`, dated `lag_ms` before the clock.
    fn run_flood(
        &mut self,
        duration_ms: i64,
        interval_ms: i64,
        lag_ms: i64,
        format_fields: fn(i64) -> String,
    ) {
        for index in 0..duration_ms / interval_ms {
            self.acknowledge_fields(START_MS + self.now_ms - lag_ms, &format_fields(index));
            self.advance_clock(interval_ms);
        }
    }
}

/// Makes each origin publish its withheld copies of what the other has published, as it does on a
/// decider's request.
fn publish_requested_copies(origins: &mut [Origin; 2]) {
    let facts = origins.iter().flat_map(|origin| &origin.published);
    let events = BTreeSet::from_iter(facts.map(|fact| fact.contribution.get_event_id()));
    for origin in origins {
        let mut copies = origin.acknowledged.clone();
        copies.retain(|fact| events.contains(&fact.contribution.get_event_id()));
        origin.published.append(&mut copies);
    }
}

fn format_kind_a(_index: i64) -> String {
    r#""kind":"a","host.name":"flooded""#.into()
}

fn find_episodes(rules: &Arc<RuleSet>, facts: [&[Fact]; 2]) -> BTreeSet<Episode> {
    collect_witnesses(&mut create_engine(rules, &facts.concat()))
        .into_keys()
        .collect()
}

/// Moves each dropped event to the last published one of its leaf and value, if that is at most
/// `max_shift_ms` earlier. An episode that this undoes is optional for ordered and nested rules.
fn move_dropped_events(origin: &Origin, max_shift_ms: i64) -> Vec<Fact> {
    let mut facts = origin.acknowledged.clone();
    for fact in &mut facts {
        let own = &mut fact.contribution;
        let times_ms = (origin.published.iter().map(|fact| &fact.contribution))
            .filter(|other| (other.matched_rule, &other.value) == (own.matched_rule, &own.value))
            .map(|other| other.time_ms)
            .filter(|time_ms| (own.time_ms - max_shift_ms..=own.time_ms).contains(time_ms));
        own.time_ms = times_ms.max().unwrap_or(own.time_ms);
    }
    facts
}

#[test]
fn thinning_loses_no_required_episode_and_adds_none() {
    let (mut thinned_cases, mut episode_count) = (BTreeSet::new(), 0);
    for (seed, mut random) in iterate_seeds(300) {
        let max_depth = choose_one(&mut random, &[0, 0, 1]);
        let mut definition = generate_definition(&mut random, "main", max_depth, false);
        if definition.kind != "value_count" {
            definition.threshold_tenths *= choose_one(&mut random, &[1, 4, 20]);
        }
        let timespan_ms = definition.timespan_ms;
        definition.half_life_ms =
            (timespan_ms / 1000 / choose_one(&mut random, &[1, 2, 3])).max(1) * 1000;
        let rules = compile_definition(&definition);
        let is_nested = rules.rules()[0].horizon_ms() > timespan_ms;
        let flood_ms = timespan_ms * choose_one(&mut random, &[1, 10, 30, 80]) / 40;
        let mut flood = generate_events(&mut random, 0..800, flood_ms);
        flood.extend_from_within(..100);
        let direction = choose_one(&mut random, &[1, 1, 1, 1, 1, -1]);
        let jitter_ms = choose_one(&mut random, &[1, 1, 50, 500, 1 << 30]);
        flood.sort_by_cached_key(|event| {
            direction * event.time_ms + random.random_range(0..jitter_ms)
        });
        let mut origin = Origin::new(&rules, 10);
        for event in &flood {
            origin.acknowledge_event(event, 0);
            match random.random_range(0..1500) {
                0 => origin.restart_thinner(),
                1 => origin.advance_clock(100_000),
                2 => origin.advance_clock(1000),
                _ => origin.advance_clock(10),
            }
        }
        origin.advance_clock(MAX_PAUSE_MS);
        if 2 * origin.published.len() < origin.acknowledged.len() {
            thinned_cases.insert(if is_nested { "nested" } else { definition.kind });
        }
        let timespans_ms = rules
            .pack()
            .correlations()
            .iter()
            .map(|rule| rule.timespan_ms);
        let max_shift_ms = if is_nested || definition.kind == "temporal_ordered" {
            timespans_ms.max().unwrap() / 100
        } else {
            0
        };
        let moved = move_dropped_events(&origin, max_shift_ms);
        // The other node's events are few, so that the episodes depend on exactly what was published.
        for _ in 0..6 {
            let event_count = random.random_range(1..4);
            let mut events = generate_events(
                &mut random,
                2000..2000 + event_count,
                flood_ms + timespan_ms,
            );
            if random.random() {
                events[0].time_ms =
                    START_MS + flood_ms + timespan_ms - random.random_range(0..flood_ms / 20);
            }
            let mut other = Origin::new(&rules, 11);
            events
                .iter()
                .for_each(|event| other.acknowledge_event(event, 1));
            let [found, exact, after_move] = [&origin.published, &origin.acknowledged, &moved]
                .map(|facts| find_episodes(&rules, [facts, &other.published]));
            assert!(
                found.is_subset(&exact) && found.is_superset(&(&exact & &after_move)),
                "seed {seed}"
            );
            episode_count += found.len();
            if !found.is_empty() && seed % 4 == 0 {
                let published = [&origin.published[..], &other.published].concat();
                assert_episodes_are_candidates(&rules, &published, (seed, &mut random.clone()));
            }
        }
    }
    assert_eq!(thinned_cases, KINDS.into_iter().chain(["nested"]).collect());
    assert!(episode_count > 1000, "only {episode_count} episodes");
}

#[test]
fn thinning_a_capped_risk_score_loses_only_what_needs_events_of_over_six_half_lives() {
    let (mut required_count, mut thinned_count) = (0, 0);
    for (seed, mut random) in iterate_seeds(150) {
        let half_life_s = choose_one(&mut random, &[2, 5, 20, 600]);
        let [a, b, c, cap_a, cap_b] = [(); 5].map(|()| random.random_range(1..40));
        let threshold = random.random_range(1..cap_a + cap_b + 2 * c);
        let rules = compile_rule(&format!(
            "type: risk_score, rules: [a, b, c], weights: {{a: {a}, b: {b}, c: {c}}}, caps: {{a: {cap_a}, b: {cap_b}}}, \
             half-life: {half_life_s}s, timespan: 1m, condition: {{gt: {threshold}}}"
        ));
        let mut origin = Origin::new(&rules, 1);
        let flood_ms = choose_one(&mut random, &[2000, 20_000, 90_000]);
        let jitter_ms = choose_one(&mut random, &[1, 1, 3000]);
        for index in 0..3000 {
            let kind = choose_one(&mut random, &["a", "a", "a", "b", "ab"]);
            let time_ms = START_MS + index * flood_ms / 3000 + random.random_range(0..jitter_ms);
            origin.acknowledge_fields(time_ms, &format!(r#""kind":"{kind}","id":{index}"#));
            origin.advance_clock(1);
        }
        origin.advance_clock(MAX_PAUSE_MS);
        thinned_count += usize::from(origin.published_count < 1500);
        for _ in 0..20 {
            let mut other = Origin::new(&rules, 2);
            let time_ms = START_MS + random.random_range(0..flood_ms + 60_000);
            other.acknowledge_fields(time_ms, r#""kind":"c""#);
            let mut required = origin.acknowledged.clone();
            required.retain(|fact| fact.contribution.time_ms > time_ms - 6000 * half_life_s);
            let [is_found, is_required] = [&origin.published, &required].map(|facts| {
                let (key, facts) = (
                    &other.published[0].contribution.key,
                    [&facts[..], &other.published].concat(),
                );
                rules.rules()[0].evaluate_at(key, time_ms, &facts).is_some()
            });
            assert!(is_found || !is_required, "seed {seed}");
            required_count += usize::from(is_required);
        }
    }
    assert!(
        required_count > 1000 && thinned_count > 75,
        "{required_count} {thinned_count}"
    );
}

#[test]
fn thinning_keeps_every_episode_whose_sources_are_two_hosts() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 10s, condition: {gte: 3}");
    let (mut episode_count, mut thinned_count) = (0, 0);
    for (seed, mut random) in iterate_seeds(200) {
        // Nodes 1 and 2 get the same flood, mostly of one host, in different orders.
        let duration_ms = choose_one(&mut random, &[5000, 40_000]);
        let rare_count = random.random_range(0..4);
        let mut events = Vec::from_iter((0..1500).map(|id| {
            let host = match id < rare_count {
                true => choose_one(&mut random, &["second", "third", "10.0.0.1", "10.0.0.2"]),
                false => "first",
            };
            let fields = format!(r#""kind":"a","host.name":"{host}","id":{id}"#);
            (START_MS + random.random_range(0..duration_ms), fields)
        }));
        let mut origins = [1, 2].map(|node| {
            let jitter_ms = choose_one(&mut random, &[1, 1, 500]);
            events.sort_by_cached_key(|(time_ms, _)| time_ms + random.random_range(0..jitter_ms));
            let mut origin = Origin::new(&rules, node);
            for (time_ms, fields) in &events {
                origin.acknowledge_fields(*time_ms, fields);
                origin.advance_clock(if random.random_bool(0.001) { 1000 } else { 1 });
            }
            origin.advance_clock(MAX_PAUSE_MS);
            thinned_count += usize::from(origin.published_count < 750);
            origin
        });
        publish_requested_copies(&mut origins);
        let [first, second] = &origins;
        let expected = find_episodes(&rules, [&first.acknowledged, &second.acknowledged]);
        let found = find_episodes(&rules, [&first.published, &second.published]);
        assert_eq!(found, expected, "seed {seed}");
        episode_count += found.len();
    }
    assert!(
        episode_count > 100 && thinned_count > 300,
        "{episode_count} {thinned_count}"
    );
}

#[test]
fn a_flood_at_two_collectors_is_an_episode_exactly_if_it_has_two_hosts() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1m, condition: {gte: 10}");
    for (seed, mut random) in iterate_seeds(40) {
        let second_host_index = random.random_range(0..2000);
        let mut origins = [1, 2].map(|node| {
            let mut origin = Origin::new(&rules, node);
            for index in 0..1000 {
                let host = index == second_host_index;
                origin.acknowledge_fields(
                    START_MS + index,
                    &format!(r#""kind":"a","host.name":"{host}""#),
                );
                // Pauses at different moments make the nodes release different events.
                origin.advance_clock(if random.random_bool(0.003) {
                    MAX_PAUSE_MS
                } else {
                    1
                });
            }
            origin.advance_clock(MAX_PAUSE_MS);
            origin
        });
        publish_requested_copies(&mut origins);
        let episodes = find_episodes(&rules, [&origins[0].published, &origins[1].published]);
        assert_eq!(
            episodes.len(),
            usize::from(second_host_index < 1000),
            "seed {seed}"
        );
    }
}

#[test]
fn a_lagging_flood_is_released_by_the_wall_clock() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 10}");
    let (mut origin, mut other) = (Origin::new(&rules, 1), Origin::new(&rules, 2));
    // The other node's event needs the events that the flood delivered in the second before it.
    origin.run_flood(100_000, 10, 3_599_000, format_kind_a);
    other.acknowledge_fields(START_MS + 100_000, r#""kind":"a","host.name":"other""#);
    assert!(find_episodes(&rules, [&origin.published, &other.published]).is_empty());
    origin.run_flood(MAX_PAUSE_MS, 10, 3_599_000, format_kind_a);
    assert_eq!(
        find_episodes(&rules, [&origin.published, &other.published]).len(),
        1
    );
}

/// Floods one node with events of `a` while another gets one of `b`. Returns the number of published
/// events, if those show an episode after the longest pause.
fn count_events_until_ordered_episode(rules: &Arc<RuleSet>) -> Option<usize> {
    let (mut origin, mut other) = (Origin::new(rules, 1), Origin::new(rules, 2));
    origin.run_flood(50_000, 100, 0, format_kind_a);
    other.acknowledge_fields(START_MS + 50_000, r#""kind":"b","host.name":"other""#);
    origin.run_flood(MAX_PAUSE_MS + 1000, 100, 0, format_kind_a);
    let episodes = find_episodes(rules, [&origin.published, &other.published]);
    (!episodes.is_empty()).then_some(origin.published_count)
}

#[test]
fn a_flood_of_a_later_step_completes_an_ordered_episode_within_the_longest_pause() {
    let rules = compile_rule("type: temporal_ordered, rules: [b, a], timespan: 1d");
    let event_count = count_events_until_ordered_episode(&rules).unwrap();
    assert!(event_count < 80, "{event_count}");
}

#[test]
fn a_flood_of_a_nested_later_step_completes_an_ordered_episode_within_the_longest_pause() {
    let outer = "type: temporal_ordered, rules: [b, burst], timespan: 1d";
    let inner = "type: event_count, rules: [a], timespan: 1h, condition: {gte: 10}";
    let text = format_rule("main", outer) + &format_rule("burst", inner);
    let rules = try_compile_rules(&text).unwrap();
    assert!(
        count_events_until_ordered_episode(&rules).is_some(),
        "the episode waits for the end of the slice"
    );
}

/// T661, open.
#[test]
#[should_panic(expected = "the middle step is withheld beyond the longest pause")]
fn a_flood_of_a_nested_middle_step_completes_an_ordered_episode_within_the_longest_pause() {
    let outer = "type: temporal_ordered, rules: [b, burst, c], timespan: 1d";
    let inner = "type: event_count, rules: [a], timespan: 1h, condition: {gte: 10}";
    let text = format_rule("main", outer) + &format_rule("burst", inner);
    let rules = try_compile_rules(&text).unwrap();
    let (mut origin, mut other) = (Origin::new(&rules, 1), Origin::new(&rules, 2));
    for (duration_ms, kind) in [(50_000, "b"), (MAX_PAUSE_MS + 1000, "c")] {
        origin.run_flood(duration_ms, 100, 0, format_kind_a);
        let fields = format!(r#""kind":"{kind}","host.name":"other""#);
        other.acknowledge_fields(START_MS + origin.now_ms, &fields);
    }
    origin.run_flood(MAX_PAUSE_MS + 1000, 100, 0, format_kind_a);
    assert!(!find_episodes(&rules, [&origin.acknowledged, &other.acknowledged]).is_empty());
    assert!(
        !find_episodes(&rules, [&origin.published, &other.published]).is_empty(),
        "the middle step is withheld beyond the longest pause"
    );
}

#[test]
fn a_scanner_costs_64_events_and_two_sufficient_sets_a_slice_at_any_rate() {
    let risk = "type: risk_score, weights: {a: 25}, condition: {gte: 100}";
    for (correlation, expected_count) in [
        ("type: event_count, condition: {gte: 10}".to_owned(), 2 * 10),
        (format!("{risk}, half-life: 15m"), 2 * 65),
        (format!("{risk}, half-life: 15m, caps: {{a: 5}}"), 2 * 4),
        (format!("{risk}, half-life: 5m"), 2 * 2 * 257),
    ] {
        let rules = compile_rule(&format!("{correlation}, rules: [a], timespan: 1h"));
        for interval_ms in [1000, 50] {
            let mut origin = Origin::new(&rules, 1);
            origin.run_flood(3_600_000, interval_ms, 0, format_kind_a);
            assert!(!origin.thinner.is_withholding());
            assert_eq!(origin.published_count, 64 + expected_count, "{correlation}");
        }
    }
}

#[test]
fn a_flood_is_thinned_although_one_of_its_hosts_lags() {
    let rules = Arc::new(RuleSet::compile(&hmesh_rules::get_default_sources()).unwrap());
    let mut origin = Origin::new(&rules, 1);
    for index in 0..60_000 {
        let (host, target) = (index % 2, index % 251);
        origin.acknowledge_fields(
            START_MS + origin.now_ms + 2_400_000 * (1 - host),
            &format!(
                r#""host.name":"h{host}","source.ip":"192.0.2.1","event.category":"network","event.type":"denied","destination.ip":"10.0.0.{target}","destination.port":22"#
            ),
        );
        origin.advance_clock(10);
    }
    let count = origin.published_count;
    assert!(count < 600, "{count} of 60,000 events");
}

#[test]
fn the_builtin_pack_thins_a_scanner_but_publishes_its_login_at_once() {
    let rules =
        Arc::new(RuleSet::compile(&hmesh_rules::get_builtin_sources("builtin").unwrap()).unwrap());
    assert_eq!(
        rules
            .rules()
            .iter()
            .find_map(|rule| rule.explain_unthinnable()),
        None
    );
    let mut origin = Origin::new(&rules, 1);
    origin.run_flood(3_600_000, 100, 0, |index| {
        let fields = match index % 3 {
            0 => format!(r#""event.category":"network","event.type":"denied","destination.ip":"10.0.0.1","destination.port":{}"#, index % 1000),
            1 => r#""event.category":"authentication","event.outcome":"failure","user.name":"ops","user.exists":true"#.into(),
            _ => r#""url.path":"/.env""#.into(),
        };
        format!(r#""source.ip":"192.0.2.1",{fields}"#)
    });
    let count = origin.published_count;
    assert!(count < 500, "{count} of 36,000 events");
    origin.acknowledge_fields(
        START_MS + origin.now_ms,
        r#""source.ip":"192.0.2.1","event.category":"authentication","event.outcome":"success""#,
    );
    assert_eq!(origin.published_count, count + 1);
}

#[test]
fn a_flood_with_long_gaps_is_thinned() {
    let rules = compile_rule("type: event_count, condition: {gte: 10}, rules: [a], timespan: 1h");
    let is_thinned = |interval_ms| {
        let mut origin = Origin::new(&rules, 1);
        origin.run_flood(3_600_000, interval_ms, 0, format_kind_a);
        origin.published_count <= 64 + 2 * 10
    };
    assert!(is_thinned(1000));
    assert!(
        is_thinned(25_000),
        "a flood with gaps of 25 s is not thinned"
    );
}

/// Returns the published share of `event_count` events, one every `interval_ms`, under a daily count of `threshold`.
fn measure_published_share(threshold: u32, event_count: i64, interval_ms: i64) -> f64 {
    let rules = compile_rule(&format!(
        "type: event_count, condition: {{gte: {threshold}}}, rules: [a], timespan: 1d"
    ));
    let mut origin = Origin::new(&rules, 1);
    origin.run_flood(event_count * interval_ms, interval_ms, 0, format_kind_a);
    origin.published_count as f64 / event_count as f64
}

/// J17, open.
#[test]
#[should_panic(expected = "a flood with gaps of 61 s is not thinned")]
fn a_flood_with_gaps_of_over_a_minute_is_thinned() {
    assert!(measure_published_share(10, 1000, 25_000) < 0.5);
    let share = measure_published_share(10, 1000, 61_000);
    assert!(
        share < 0.5,
        "a flood with gaps of 61 s is not thinned: {share} is published"
    );
}

/// J17, open.
#[test]
#[should_panic(expected = "a flood under a threshold of 5,000 is not thinned")]
fn a_flood_of_a_rule_that_needs_over_4096_events_is_thinned() {
    assert!(measure_published_share(4000, 30_000, 10) < 0.5);
    let share = measure_published_share(5000, 30_000, 10);
    assert!(
        share < 0.5,
        "a flood under a threshold of 5,000 is not thinned: {share} is published"
    );
}

#[test]
fn undeclared_copies_at_the_flooded_node_do_not_fill_a_sufficient_set() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 300}");
    for hosts in [[Some("web-1"), None], [None, Some("web-1")]] {
        let [mut flooded, mut other] = [1, 2].map(|node| Origin::new(&rules, node));
        for index in 0..1000 {
            for host in hosts {
                let host = host.map(|host| host.parse().unwrap());
                flooded.parser.set_settings(Arc::new(SourceSettings {
                    host,
                    ..SourceSettings::default()
                }));
                flooded.acknowledge_fields(START_MS + index, r#""kind":"a""#);
            }
        }
        flooded.advance_clock(MAX_PAUSE_MS);
        assert!(!flooded.withheld.is_empty());
        // Only the first sufficient set precedes this event.
        other.acknowledge_fields(START_MS + 500, r#""kind":"a","host.name":"web-2""#);
        let facts = [&flooded.published[..], &other.published[..]].concat();
        let key = &facts[0].contribution.key;
        let score = rules.rules()[0]
            .compute_scores(key, &facts, START_MS + 500)
            .score;
        assert!((300.0..=502.0).contains(&score), "{score}");
    }
}

/// Makes `address_count` addresses guess one account's password in turn, under the built-in pack.
/// Returns the withheld share of the attempts after the first 130 of each.
fn measure_withheld_share(address_count: usize) -> f64 {
    let rules = Arc::new(RuleSet::compile(&hmesh_rules::get_default_sources()).unwrap());
    let (mut parser, mut extractor) = (Parser::default(), Extractor::new(rules.clone()));
    let mut thinner = ObservationThinner::new(rules, "", false);
    let mut attempts = Vec::new();
    for index in 0..address_count {
        let (high, low) = (index / 256, index % 256);
        let line = format!(
            "2027-01-08T00:00:00Z gw sshd[7]: Failed password for ingrid from 51.{high}.{low}.1 port 22 ssh2"
        );
        let event = parser.parse_line(line.as_bytes(), START_MS);
        extractor.extract_observations(&event.unwrap().unwrap(), &mut attempts);
    }
    let mut withheld_count = 0;
    for round in 0..140 {
        let now_ms = 250 * round;
        for attempt in &mut attempts {
            attempt.time_ms = START_MS + now_ms;
            let admission = thinner.offer_observation(attempt, now_ms);
            withheld_count += usize::from(round >= 130 && admission == Admission::Withhold);
        }
        thinner.poll_release(now_ms, START_MS + now_ms);
    }
    withheld_count as f64 / (10 * address_count) as f64
}

#[test]
fn thousands_of_floods_are_thinned_and_more_do_not_stop_that() {
    let share = measure_withheld_share(2000);
    assert!(share > 0.99, "{share}");
    let share = measure_withheld_share(6000);
    assert!(share > 2000.0 / 6000.0, "{share}");
}

#[test]
fn a_line_and_its_undeclared_copy_are_one_of_the_64_events() {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1h, condition: {gte: 3}");
    let mut origin = Origin::new(&rules, 1);
    for (index, host) in (0..64).flat_map(|index| [(index, Some("web-1")), (index, None)]) {
        origin.parser.set_settings(Arc::new(SourceSettings {
            host: host.map(|host| host.parse().unwrap()),
            ..SourceSettings::default()
        }));
        origin.acknowledge_fields(START_MS + index, r#""kind":"a""#);
    }
    assert_eq!(origin.published_count, 128);
}
