//! Generates the events that clients send.

use std::ops::Range;

use rand::Rng;

use super::{DAY_MS, HOUR_MS, SECOND_MS, choose_one};
use crate::workload::STEP_COUNT;
use crate::{Action, Event, HostIndex, RuleKind, Scenario};

/// Adds the events of a new entity, sent to `nodes` during `send_times`. Their number is near the
/// threshold, so that one lost or doubled event changes whether there is an episode.
pub fn add_attack(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    rule: RuleKind,
    nodes: Range<HostIndex>,
    send_times: Range<i64>,
    time_shift_ms: i64,
) {
    let entity = scenario.actions.len() as u32;
    let sufficient_count = match rule {
        RuleKind::Temporal
        | RuleKind::TemporalOrdered
        | RuleKind::Nested
        | RuleKind::Alternatives
        | RuleKind::SiteLocal => 3,
        RuleKind::ValueCount => 4,
        RuleKind::RiskScore
        | RuleKind::EventCount
        | RuleKind::ValueSum
        | RuleKind::Capped
        | RuleKind::Published
        | RuleKind::Raised
        | RuleKind::Lowered
        | RuleKind::Lengthened
        | RuleKind::Removed => 5,
    };
    let event_count: u32 = sufficient_count + choose_one(rng, &[0, 1, 1, 1, 1, 2, 6]) - 1;
    let max_gap_ms = choose_one(
        rng,
        &[0, SECOND_MS, rule.build_oracle_rule().timespan_ms / 4],
    );
    let mut time_ms = send_times.start + time_shift_ms - max_gap_ms * i64::from(event_count);
    for index in 0..event_count {
        time_ms += rng.random_range(0..=max_gap_ms);
        let event = Event {
            rule,
            entity,
            time_ms,
            id: index.into(),
            step: index % STEP_COUNT,
            value: 3 + index,
            host: Default::default(),
        };
        let (node, sent_ms) = (
            rng.random_range(nodes.clone()),
            rng.random_range(send_times.clone()),
        );
        scenario
            .actions
            .push((sent_ms, Action::Send(node, vec![event])));
        let later_ms = sent_ms + rng.random_range(0..20 * SECOND_MS);
        match rng.random_range(0..12) {
            0 => scenario
                .actions
                .push((later_ms, Action::Send(node, vec![event]))),
            1 => scenario.actions.push((
                later_ms,
                Action::Send(rng.random_range(nodes.clone()), vec![event]),
            )),
            2..6 => scenario
                .actions
                .push((later_ms, Action::QueryScore(node, event))),
            _ => {}
        }
    }
}

/// Adds `attack_count` attacks on a node, a site or the fleet. Some are late or dated ahead.
pub fn add_attacks(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    rules: &[RuleKind],
    attack_count: usize,
    send_times: Range<i64>,
) {
    let longest_ms = ((send_times.end - send_times.start) * 3 / 8).max(60 * SECOND_MS);
    for _ in 0..attack_count {
        let topology = &scenario.topology;
        let node = rng.random_range(topology.get_nodes());
        let nodes = match rng.random_range(0..10) {
            0 => node..node + 1,
            1..5 => topology.get_peers(node),
            _ => topology.get_nodes(),
        };
        let time_shift_ms = match rng.random_range(0..20) {
            0 => rng.random_range(0..20 * HOUR_MS),
            1 => -rng.random_range(0..3 * DAY_MS),
            2 => -rng.random_range(0..2 * HOUR_MS),
            _ => 0,
        };
        let start_ms = rng.random_range(send_times.clone());
        let end_ms = send_times
            .end
            .min(start_ms + choose_one(rng, &[10, SECOND_MS, 5 * SECOND_MS, longest_ms]));
        let rule = choose_one(rng, rules);
        add_attack(scenario, rng, rule, nodes, start_ms..end_ms, time_shift_ms);
    }
}

/// Adds requests of many events each, within 20 s from `start_ms`. With few entities they are a
/// flood that the origins thin; with many they fill whole chunks.
pub fn add_burst(scenario: &mut Scenario, rng: &mut impl Rng, start_ms: i64, entity_count: u32) {
    let rule = choose_one(rng, RuleKind::BASIC);
    let first_entity = (scenario.actions.len() as u32 + 1) * 100_000;
    let nodes = [(); 2].map(|()| rng.random_range(scenario.topology.get_nodes()));
    for _ in 0..rng.random_range(2..6) {
        let sent_ms = start_ms + rng.random_range(0..20 * SECOND_MS);
        let node = choose_one(rng, &nodes);
        let events = (0..rng.random_range(1..100)).map(|_| Event {
            rule,
            entity: first_entity + rng.random_range(0..entity_count),
            time_ms: sent_ms - rng.random_range(0..5 * SECOND_MS),
            id: rng.random(),
            step: rng.random_range(0..STEP_COUNT),
            value: rng.random_range(1..8),
            host: Default::default(),
        });
        scenario
            .actions
            .push((sent_ms, Action::Send(node, events.collect())));
    }
}

/// Adds a request of 1,000 events of the last three hours, each of a new entity.
pub fn add_distinct_entities(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    node: HostIndex,
    sent_ms: i64,
) {
    let first_entity = (scenario.actions.len() as u32 + 1) * 100_000;
    let events = (first_entity..first_entity + 1000).map(|entity| Event {
        rule: choose_one(rng, RuleKind::BASIC),
        entity,
        time_ms: sent_ms - rng.random_range(0..3 * HOUR_MS),
        id: 0,
        step: 0,
        value: 1,
        host: Default::default(),
    });
    (scenario.actions).push((sent_ms, Action::Send(node, events.collect())));
}

/// Adds a steady flood of one entity at one node during `send_times`, mostly of one step, and a few
/// events of that entity at another node, which may come long after it.
pub fn add_flood(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    rule: RuleKind,
    send_times: Range<i64>,
) {
    let entity = scenario.actions.len() as u32;
    let nodes = [(); 2].map(|()| rng.random_range(scenario.topology.get_nodes()));
    let usual_step = rng.random_range(0..STEP_COUNT);
    let other_step_probability = choose_one(rng, &[0.0, 0.01, 0.5]);
    let flood_times = send_times
        .clone()
        .step_by(500)
        .take(rng.random_range(10..80));
    let mut requests = Vec::from_iter(flood_times.map(|sent_ms| (sent_ms, nodes[0], 10)));
    requests.extend(
        (0..rng.random_range(0..4)).map(|_| (rng.random_range(send_times.clone()), nodes[1], 1)),
    );
    for (sent_ms, node, event_count) in requests {
        let events = (0..event_count).rev().map(|age| Event {
            rule,
            entity,
            time_ms: sent_ms - 50 * age,
            id: rng.random(),
            step: if event_count == 1 || rng.random_bool(other_step_probability) {
                rng.random_range(0..STEP_COUNT)
            } else {
                usual_step
            },
            value: rng.random_range(1..8),
            host: Default::default(),
        });
        scenario
            .actions
            .push((sent_ms, Action::Send(node, events.collect())));
    }
}
