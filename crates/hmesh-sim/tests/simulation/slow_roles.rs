//! The latency of alerts while role holders are slow but alive, or a shore site's link is congested.

use std::ops::Range;

use hmesh_sim::{
    Action, Event, EventHost, Fault, HostFault, HostIndex, RuleKind, Scenario, TIMELY_MS, Target,
    Topology, run_scenario,
};
use rayon::prelude::*;

const FAULT_MS: Range<i64> = 20_000..40_000;
const FIRST_LOAD_ENTITY: u32 = 1_000_000;
const GOAL_MS: i64 = 2000;
/// The time in which a role moves. Until then, P2 is the limit.
const REACTION_MS: i64 = 4000;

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

/// Adds five attacks a second during the fault, each on a node of one of `groups` and then of another or the same.
fn add_attacks(scenario: &mut Scenario, groups: &[Range<HostIndex>]) {
    for (index, start_ms) in FAULT_MS.step_by(200).enumerate() {
        let group_indexes = [index % groups.len(), index / groups.len() % groups.len()];
        for (step, group) in (0..).zip(group_indexes.map(|index| &groups[index])) {
            let node = group.start + (index / 3 + step) % group.len();
            let time_ms = start_ms + 700 * (step as i64 - 1);
            let (entity, step) = (index as u32, 2 * step as u32);
            let event = build_event(RuleKind::Alternatives, entity, node, time_ms, step);
            (scenario.actions).push((time_ms, Action::Send(node, vec![event])));
        }
    }
}

/// Sends each of `nodes` `event_rate` events a second that complete no episode.
fn add_load(scenario: &mut Scenario, nodes: Range<HostIndex>, event_rate: u32) {
    let mut entities = FIRST_LOAD_ENTITY * (1 + nodes.start as u32)..;
    for time_ms in (FAULT_MS.start - 5000..FAULT_MS.end).step_by(200) {
        for node in nodes.clone() {
            let events = (entities.by_ref().take(event_rate as usize / 5))
                .map(|entity| build_event(RuleKind::Temporal, entity, node, time_ms, 0));
            (scenario.actions).push((time_ms, Action::Send(node, events.collect())));
        }
    }
}

/// Returns the latencies of the episodes that have no event on a slow node: the 99th percentile of those
/// that are completed [`REACTION_MS`] into the fault or later, and that of all.
fn measure_latencies_ms(build_scenario: impl Fn(u64) -> Scenario + Sync) -> (i64, i64) {
    let measure_seed = |seed| {
        let report = run_scenario(&build_scenario(seed));
        assert_eq!(report.violations, [], "seed {seed}");
        let is_prompt = |node| !report.slow_hosts.contains(node);
        let samples = report.latencies.iter();
        let samples = samples.filter(|sample| sample.sources.iter().all(is_prompt));
        Vec::from_iter(samples.map(|sample| (sample.latency_ms, sample.completed_ms)))
    };
    let mut samples: Vec<_> = (0..3).into_par_iter().flat_map(measure_seed).collect();
    samples.sort_unstable();
    let (max_ms, all_p99_ms) = (
        samples[samples.len() - 1].0,
        samples[samples.len() * 99 / 100].0,
    );
    samples.retain(|(_, completed_ms)| *completed_ms >= FAULT_MS.start + REACTION_MS);
    let p99_ms = samples[samples.len() * 99 / 100].0;
    println!("p99 {all_p99_ms} ms, after the reaction {p99_ms} ms, maximum {max_ms} ms");
    (p99_ms, all_p99_ms)
}

#[track_caller]
fn assert_timely(build_scenario: impl Fn(u64) -> Scenario + Sync) {
    let (p99_ms, all_p99_ms) = measure_latencies_ms(build_scenario);
    assert!(
        p99_ms <= GOAL_MS && all_p99_ms <= TIMELY_MS,
        "p99_ms={p99_ms} all_p99_ms={all_p99_ms}"
    );
}

/// Gives the holders of `targets` the `fault`, in a fleet of three ports and a vessel.
fn build_slow_scenario(seed: u64, targets: &[Target], fault: HostFault) -> Scenario {
    let mut scenario = Scenario::new(seed, Topology::new(&[6; 3], &[12]));
    scenario.queries_scores = false;
    add_attacks(&mut scenario, &[0..18, 18..30]);
    add_load(&mut scenario, 0..30, 5);
    for target in targets {
        let duration_ms = FAULT_MS.end - FAULT_MS.start;
        scenario.add_fault(FAULT_MS.start, duration_ms, Fault::Host(*target, fault));
    }
    scenario
}

#[test]
fn a_stuttering_mirror_loses_the_uplink() {
    let fault = HostFault::Stutter { stop_ms: 800 };
    assert_timely(|seed| build_slow_scenario(seed, &[Target::UplinkPeer], fault));
}

#[test]
fn a_stuttering_gateway_loses_its_role() {
    let fault = HostFault::Stutter { stop_ms: 800 };
    assert_timely(|seed| build_slow_scenario(seed, &[Target::Gateway], fault));
}

#[test]
fn tree_roots_with_slow_processors_lose_their_roles() {
    let fault = HostFault::SlowProcessor { bytes_per_ms: 1 };
    assert_timely(|seed| build_slow_scenario(seed, &[Target::TreeRoot; 4], fault));
}

#[test]
fn a_congested_shore_site_delays_no_alert_that_does_not_involve_it() {
    assert_timely(|seed| {
        let mut scenario = Scenario::new(seed, Topology::new(&[2; 3], &[2; 3]));
        scenario.queries_scores = false;
        add_attacks(&mut scenario, &[0..4, 6..8, 8..10, 10..12]);
        add_load(&mut scenario, 0..4, 250);
        let fault = Fault::ThinLink {
            site: 2,
            kbit_s: 128,
        };
        scenario.add_fault(FAULT_MS.start, FAULT_MS.end - FAULT_MS.start, fault);
        scenario
    });
}

/// Asserts that no node or site gives up a role in three seeds. Alerts may be late.
#[track_caller]
fn assert_roles_stay(build_scenario: impl Fn(u64) -> Scenario + Sync) {
    (0..3).into_par_iter().for_each(|seed| {
        let report = run_scenario(&build_scenario(seed));
        let mut violations = report.violations.iter();
        assert_eq!(violations.find(|violation| violation.promise != "P2"), None);
        assert_eq!(report.counters["demotions"], 0, "seed {seed}");
    });
}

#[test]
fn holders_that_their_own_work_delays_keep_their_roles() {
    assert_roles_stay(|seed| {
        let mut scenario = Scenario::new(seed, Topology::new(&[12; 3], &[]));
        scenario.queries_scores = false;
        scenario.processor_bytes_per_ms = Some(50);
        add_attacks(&mut scenario, &[0..12, 12..36]);
        add_load(&mut scenario, 0..36, 20);
        scenario
    });
}

#[test]
fn sites_whose_links_are_all_congested_keep_their_duties() {
    assert_roles_stay(|seed| {
        let mut scenario = Scenario::new(seed, Topology::new(&[2; 4], &[]));
        scenario.queries_scores = false;
        add_attacks(&mut scenario, &[0..4, 4..8]);
        add_load(&mut scenario, 0..8, 250);
        for site in 0..4 {
            let fault = Fault::ThinLink { site, kbit_s: 64 };
            scenario.add_fault(FAULT_MS.start, FAULT_MS.end - FAULT_MS.start, fault);
        }
        scenario
    });
}
