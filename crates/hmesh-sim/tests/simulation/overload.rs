//! P2 for quiet attacks during a storm of another rule's alerts, P9 for a flood of distinct
//! entities, and P4 with peers that are slower than an origin.

use std::ops::Range;

use hmesh_sim::{
    Action, Crash, DiskReplacement, Event, EventHost, Fault, HostFault, HostIndex, Report,
    RuleKind, Scenario, TIMELY_MS, Target, Topology, run_scenario,
};

const PORT_NODES: [HostIndex; 2] = [1, 4];
const VESSEL_NODES: Range<HostIndex> = 9..13;
const LOAD_MS: Range<i64> = 15_000..35_000;
const REQUEST_INTERVAL_MS: usize = 100;
const FIRST_LOAD_ENTITY: u32 = 1_000_000;

fn build_scenario() -> Scenario {
    Scenario::new(1, Topology::new(&[3, 3, 3], &[4, 2]))
}

fn build_event(rule: RuleKind, entity: u32, node: HostIndex, time_ms: i64, step: u32) -> Event {
    Event {
        rule,
        entity,
        time_ms,
        id: step.into(),
        step,
        value: 0,
        host: EventHost::Name(node as u32),
    }
}

/// Sends each of `nodes` the same `entity_rate` new entities a second, each with its `steps`.
fn add_load(
    scenario: &mut Scenario,
    rule: RuleKind,
    nodes: &[(HostIndex, Range<u32>)],
    entity_rate: u32,
    duration_ms: i64,
) {
    let times_ms = LOAD_MS.start..LOAD_MS.start + duration_ms;
    let entity_count = entity_rate * REQUEST_INTERVAL_MS as u32 / 1000;
    for (index, time_ms) in times_ms.step_by(REQUEST_INTERVAL_MS).enumerate() {
        let first_entity = FIRST_LOAD_ENTITY + index as u32 * entity_count;
        for (node, steps) in nodes {
            let events = (first_entity..first_entity + entity_count).flat_map(|entity| {
                (steps.clone()).map(move |step| build_event(rule, entity, *node, time_ms, step))
            });
            let action = Action::Send(*node, events.collect());
            scenario.actions.push((time_ms, action));
        }
    }
}

/// Runs `scenario` with one attack a second on each pair of nodes, and asserts P2 for those.
fn assert_timely_attacks(mut scenario: Scenario, node_pairs: &[[HostIndex; 2]]) -> Report {
    let mut entity = 0;
    for start_ms in LOAD_MS.step_by(1000) {
        for nodes in node_pairs {
            entity += 1;
            for (index, node) in nodes.iter().copied().enumerate() {
                let time_ms = start_ms + 700 * index as i64;
                let step = 2 * index as u32;
                let event = build_event(RuleKind::Alternatives, entity, node, time_ms, step);
                (scenario.actions).push((time_ms, Action::Send(node, vec![event])));
            }
        }
    }
    let mut report = run_scenario(&scenario);
    (report.latencies).retain(|sample| sample.episode.entity.0 < FIRST_LOAD_ENTITY);
    assert_eq!(report.latencies.len(), entity as usize);
    let mut max_latencies_ms = vec![0; node_pairs.len()];
    for sample in &report.latencies {
        let pair_index = (sample.episode.entity.0 as usize - 1) % node_pairs.len();
        max_latencies_ms[pair_index] = sample.latency_ms.max(max_latencies_ms[pair_index]);
    }
    println!("highest latency of each of {node_pairs:?}: {max_latencies_ms:?} ms");
    assert!(max_latencies_ms.iter().all(|max_ms| *max_ms <= TIMELY_MS));
    report
}

#[test]
fn a_storm_of_ten_times_the_link_leaves_other_rules_timely() {
    let mut scenario = build_scenario();
    let node = VESSEL_NODES.start;
    // A compressed verdict takes about 500 bytes, so 1,300 a second need over 5 Mbit/s.
    add_load(
        &mut scenario,
        RuleKind::Temporal,
        &[(node, 0..2), (node + 1, 2..3)],
        1300,
        5000,
    );
    let node_pairs = [
        [node, node + 1],
        [node + 2, node + 3],
        [PORT_NODES[0], node + 2],
        [node + 3, PORT_NODES[0]],
        PORT_NODES,
    ];
    assert_correct_storm(assert_timely_attacks(scenario, &node_pairs));
}

#[test]
fn routine_evidence_of_a_storms_node_precedes_its_verdicts() {
    let mut scenario = build_scenario();
    let node = VESSEL_NODES.start;
    add_load(
        &mut scenario,
        RuleKind::Temporal,
        &[(node, 0..2), (node + 1, 2..3)],
        600,
        10_000,
    );
    // These never alert, and keep the attacks' last step from being urgent.
    add_load(
        &mut scenario,
        RuleKind::Alternatives,
        &[(node, 2..3)],
        100,
        20_000,
    );
    assert_correct_storm(assert_timely_attacks(scenario, &[[PORT_NODES[0], node]]));
}

fn assert_correct_storm(report: Report) {
    // The checks expect P2 of the storm's own alerts too.
    let mut violations = report.violations;
    violations.retain(|violation| !["P2", "P8"].contains(&violation.promise));
    assert_eq!(violations, []);
}

#[test]
fn a_flood_of_distinct_entities_leaves_other_attacks_timely() {
    let mut scenario = build_scenario();
    let node = VESSEL_NODES.start;
    add_load(
        &mut scenario,
        RuleKind::Temporal,
        &[(node, 0..1)],
        10_000,
        15_000,
    );
    let node_pairs = [
        [node + 1, node],
        [PORT_NODES[0], node],
        [node + 2, node + 3],
        [PORT_NODES[0], node + 2],
        [node + 3, PORT_NODES[0]],
        [PORT_NODES[0], VESSEL_NODES.end],
        PORT_NODES,
    ];
    assert_eq!(assert_timely_attacks(scenario, &node_pairs).violations, []);
}

#[test]
fn acknowledged_events_survive_two_disks_although_the_peers_are_much_slower() {
    for (seed, node_count) in [(1, 3), (2, 3), (3, 6)] {
        let mut scenario = Scenario::new(seed, Topology::new(&[node_count], &[]));
        add_load(
            &mut scenario,
            RuleKind::Temporal,
            &[(0, 0..1)],
            10_000,
            15_000,
        );
        let loss_ms = LOAD_MS.start + 15_000;
        for peer in 1..node_count {
            let fault = HostFault::SlowProcessor { bytes_per_ms: 40 };
            scenario.add_fault(
                LOAD_MS.start,
                15_000,
                Fault::Host(Target::Host(peer), fault),
            );
        }
        for host in [0, 1] {
            let fault = HostFault::Crash(Crash::DropWrites, Some(DiskReplacement::Empty));
            scenario.add_fault(loss_ms, 2000, Fault::Host(Target::Host(host), fault));
        }
        assert_eq!(run_scenario(&scenario).violations, [], "seed {seed}");
    }
}
