//! A vessel's uplink carries a backlog, in either direction, while faults occur or attacks go on.

use hmesh_sim::scenarios::add_attack;
use hmesh_sim::{
    Action, Crash, CutDirection, DiskReplacement, Event, EventHost, Fault, HostFault, RuleKind,
    Scenario, TIMELY_MS, Target, Topology, run_scenario,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const LOAD_START_MS: i64 = 15_000;
const LOAD_END_MS: i64 = 75_000;

fn build_event(entity: u32, id: u64, time_ms: i64) -> Event {
    Event {
        rule: RuleKind::EventCount,
        entity,
        time_ms,
        id,
        step: 0,
        value: 0,
        host: Default::default(),
    }
}

/// Sends 60,000 harmless entities to the vessel `site`. They take about 20 s of its link.
fn add_load(scenario: &mut Scenario, site: usize) {
    let vessel = scenario.topology.get_site_hosts(site);
    for index in 0..400 {
        let sent_ms = LOAD_START_MS + 140 * i64::from(index);
        let entities = (0..150).map(|number| (1 << 24) + 150 * index + number);
        let events = entities.map(|entity| build_event(entity, 0, sent_ms));
        let node = vessel.start + index as usize % vessel.len();
        (scenario.actions).push((sent_ms, Action::Send(node, events.collect())));
    }
}

/// Returns the time from the heal to the last alert, if the gateway pauses during the backlog.
fn measure_late_alerts_ms() -> i64 {
    const SEED: u64 = 20;
    const GATEWAY: usize = 19;
    let rng = &mut ChaCha8Rng::seed_from_u64(SEED);
    let mut scenario = Scenario::new(SEED, Topology::new(&[6, 6], &[4, 8]));
    scenario.queries_scores = false;
    let vessel = scenario.topology.get_site_hosts(3);
    let cut = Fault::Cut(vessel.clone().collect(), CutDirection::Both);
    scenario.add_fault(LOAD_START_MS, LOAD_END_MS - LOAD_START_MS, cut);
    let rules = [
        RuleKind::EventCount,
        RuleKind::RiskScore,
        RuleKind::ValueCount,
        RuleKind::Temporal,
    ];
    for index in 0..600 {
        let nodes = [6, 6, vessel.start][index % 3]..vessel.end;
        let start_ms = rng.random_range(20_000..50_000);
        add_attack(
            &mut scenario,
            rng,
            rules[index % 4],
            nodes,
            start_ms..start_ms + 3000,
            0,
        );
    }
    add_load(&mut scenario, 3);
    // The gateway pauses for too short a time to lose its connection.
    let pause = Fault::Host(Target::Host(GATEWAY), HostFault::Pause);
    scenario.add_fault(LOAD_END_MS + 3000, 16_000, pause);
    let report = run_scenario(&scenario);
    assert_eq!(report.violations, []);
    report.last_episode_ms - LOAD_END_MS
}

/// P6 allows 30 s and the backlog's 20 s. A repeated upload would exceed that.
#[test]
fn a_gateway_that_resumes_does_not_repeat_the_upload_of_its_successor() {
    let delay_ms = measure_late_alerts_ms();
    assert!(delay_ms < 46_000, "{delay_ms} ms");
}

#[test]
fn alerts_stay_timely_while_a_vessel_is_refilled() {
    let mut scenario = Scenario::new(1, Topology::new(&[2, 2], &[3]));
    scenario.queries_scores = false;
    add_load(&mut scenario, 2);
    let vessel = scenario.topology.get_site_hosts(2);
    for host in vessel.clone() {
        let wipe = HostFault::Crash(Crash::Kill, Some(DiskReplacement::Empty));
        scenario.add_fault(LOAD_END_MS, 1000, Fault::Host(Target::Host(host), wipe));
    }
    for entity in 0..50 {
        let sent_ms = LOAD_END_MS + 12_000 + 200 * i64::from(entity);
        let last = vessel.start + entity as usize % vessel.len();
        for (id, node) in (0..).zip([0, 0, 0, last, last]) {
            let event = build_event(entity, id, sent_ms);
            (scenario.actions).push((sent_ms, Action::Send(node, vec![event])));
        }
    }
    let report = run_scenario(&scenario);
    assert_eq!(report.violations, []);
    assert_eq!(report.latencies.len(), 50);
    assert!((report.latencies.iter()).all(|sample| sample.latency_ms <= TIMELY_MS));
}

/// Returns the latencies of attacks on the side that keeps the console, in the 10 s after the heal of a cut
/// through the shore and a busy vessel. Each side of the vessel has uploaded to its own side of the shore.
fn measure_split_heal_ms(seed: u64) -> Vec<i64> {
    const HEAL_MS: i64 = 45_000;
    const ATTACK_COUNT: u32 = 40;
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut scenario = Scenario::new(seed, Topology::new(&[4, 4], &[10]));
    scenario.queries_scores = false;
    let (port, vessel, cut_off_count) = (0..4, scenario.topology.get_site_hosts(2), 4);
    let cut_off = (4..vessel.start + cut_off_count).collect();
    scenario.add_fault(
        HEAL_MS - 25_000,
        25_000,
        Fault::Cut(cut_off, CutDirection::Both),
    );
    // About a third of the link.
    for (index, sent_ms) in (0..).zip((LOAD_START_MS..HEAL_MS + 12_000).step_by(20)) {
        let entities = (0..20).map(|number| (1 << 24) + 20 * index + number);
        let events = entities.map(|entity| build_event(entity, 0, sent_ms));
        let node = rng.random_range(vessel.clone());
        (scenario.actions).push((sent_ms, Action::Send(node, events.collect())));
    }
    for entity in 0..ATTACK_COUNT {
        let mut sent_ms = HEAL_MS - 3000 + 250 * i64::from(entity);
        for id in 0..5 {
            let node = match (id + u64::from(entity)) % 2 {
                0 => rng.random_range(port.clone()),
                _ => rng.random_range(vessel.start + cut_off_count..vessel.end),
            };
            let event = Event {
                host: EventHost::Name(node as u32),
                ..build_event(entity, id, sent_ms)
            };
            (scenario.actions).push((sent_ms, Action::Send(node, vec![event])));
            sent_ms += 750;
        }
    }
    let report = run_scenario(&scenario);
    assert_eq!(report.violations, [], "seed {seed}");
    assert_eq!(report.latencies.len(), ATTACK_COUNT as usize);
    Vec::from_iter(report.latencies.iter().map(|sample| sample.latency_ms))
}

#[test]
fn the_heal_of_a_split_vessel_delays_no_alert_of_its_connected_side() {
    let latencies_ms: Vec<i64> = (0..2)
        .into_par_iter()
        .flat_map(measure_split_heal_ms)
        .collect();
    let max_ms = latencies_ms.into_iter().max().unwrap();
    println!("maximum {max_ms} ms");
    assert!(max_ms <= TIMELY_MS, "an alert took {max_ms} ms");
}
