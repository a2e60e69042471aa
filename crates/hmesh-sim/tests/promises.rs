//! The quick, fixed subset of the simulations. The `simulate` example runs the rest.

use hmesh_sim::scenarios::{
    generate_churn, generate_loaded, generate_random, generate_vessel_outage,
};
use hmesh_sim::{
    Action, Crash, CutDirection, DiskReplacement, Event, Fault, HostFault, HostIndex, Report,
    RuleKind, Scenario, TIMELY_MS, Target, Topology, run_scenario, summarize_latencies,
};
use rayon::prelude::*;

fn run_without_violations(scenario: &Scenario) -> Report {
    let report = run_scenario(scenario);
    assert_eq!(report.violations, [], "seed {}", scenario.seed);
    report
}

/// Sends each of five events, which together are exactly one episode, at a time to a node.
fn add_episode(scenario: &mut Scenario, deliveries: [(i64, HostIndex); 5]) {
    for (id, (sent_ms, node)) in (0..).zip(deliveries) {
        let event = Event {
            rule: RuleKind::EventCount,
            entity: 1,
            time_ms: 0,
            id,
            step: 0,
            value: 0,
        };
        scenario
            .actions
            .push((sent_ms, Action::Send(node, vec![event])));
    }
}

#[test]
fn random_faults_break_no_promise() {
    let reports = (0..60)
        .into_par_iter()
        .map(|seed| run_without_violations(&generate_random(seed)));
    let samples: Vec<_> = reports.flat_map(|report| report.latencies).collect();
    let summaries = summarize_latencies(&samples);
    assert_eq!(summaries.len(), 4, "every latency class has samples");
    for (class, (_, [_, p99_ms, _])) in summaries {
        assert!(p99_ms <= TIMELY_MS, "{class:?}: p99 is {p99_ms} ms");
    }
}

#[test]
fn a_seed_replays_every_message() {
    for seed in 0..4 {
        assert_eq!(
            run_scenario(&generate_random(seed)),
            run_scenario(&generate_random(seed))
        );
    }
}

#[test]
fn a_vessel_catches_up_after_an_outage_with_restarts_and_lost_disks() {
    assert!(run_without_violations(&generate_vessel_outage(0, 3_600_000)).episode_count > 20);
}

#[test]
fn churn_loses_no_episode() {
    assert!(run_without_violations(&generate_churn(0, 1_800_000)).episode_count > 10);
}

#[test]
fn detection_continues_without_the_console_and_any_one_site() {
    for failed_site in 0..3 {
        let mut scenario = Scenario::new(0, Topology::new(&[3, 3, 3], &[]));
        for host in scenario
            .topology
            .get_site_hosts(failed_site)
            .chain([scenario.topology.get_console()])
        {
            scenario.add_fault(
                20_000,
                30_000,
                Fault::Host(Target::Host(host), HostFault::Crash(Crash::Kill, None)),
            );
        }
        let [left, right] = [1, 2].map(|offset| (20_100, (failed_site + offset) % 3 * 3));
        add_episode(&mut scenario, [left, left, left, right, right]);
        let sample = &run_without_violations(&scenario).latencies[0];
        assert!(
            !sample.is_due_at_console && sample.latency_ms <= TIMELY_MS,
            "{sample:?}"
        );
    }
}

#[test]
fn the_halves_of_an_attack_meet_after_a_cut_although_one_source_lost_its_disk() {
    let mut scenario = Scenario::new(0, Topology::new(&[2], &[3]));
    scenario.add_fault(
        15_000,
        200_000,
        Fault::Cut([2, 3, 4].into(), CutDirection::Both),
    );
    add_episode(
        &mut scenario,
        [
            (30_000, 0),
            (30_000, 1),
            (30_000, 2),
            (30_000, 2),
            (30_000, 2),
        ],
    );
    let crash = HostFault::Crash(Crash::DropWrites, Some(DiskReplacement::Empty));
    scenario.add_fault(36_000, 1000, Fault::Host(Target::Host(2), crash));
    assert_eq!(run_without_violations(&scenario).episode_count, 1);
}

#[test]
fn an_alert_that_only_a_vessel_still_holds_reaches_the_console() {
    let mut scenario = Scenario::new(0, Topology::new(&[1], &[1]));
    scenario.add_fault(
        15_000,
        30_000,
        Fault::Cut([scenario.topology.get_console()].into(), CutDirection::Both),
    );
    add_episode(&mut scenario, [0, 0, 0, 1, 1].map(|node| (20_000, node)));
    let crash = HostFault::Crash(Crash::Kill, Some(DiskReplacement::Empty));
    scenario.add_fault(30_000, 1000, Fault::Host(Target::Host(0), crash));
    assert_eq!(run_without_violations(&scenario).episode_count, 1);
}

#[test]
fn a_minority_does_not_count_what_it_received_before_the_cut() {
    let mut scenario = Scenario::new(0, Topology::new(&[3], &[]));
    scenario.add_fault(15_000, 60_000, Fault::Cut([0].into(), CutDirection::Both));
    add_episode(
        &mut scenario,
        [
            (12_000, 1),
            (12_000, 1),
            (12_000, 2),
            (12_000, 2),
            (46_000, 0),
        ],
    );
    assert_eq!(run_without_violations(&scenario).episode_count, 1);
}

#[test]
fn a_minority_of_shore_sites_does_not_count_what_it_received_before_the_cut() {
    for direction in [
        CutDirection::Both,
        CutDirection::Inbound,
        CutDirection::Outbound,
    ] {
        let mut scenario = Scenario::new(0, Topology::new(&[1, 1, 1], &[]));
        scenario.add_fault(15_000, 60_000, Fault::Cut([0].into(), direction));
        let [before, after] = [(12_000, 1), (45_000, 0)];
        add_episode(&mut scenario, [before, before, before, before, after]);
        assert_eq!(run_without_violations(&scenario).episode_count, 1);
    }
}

#[test]
fn a_minority_that_only_receives_from_a_vessel_stops_counting_its_evidence() {
    for seed in 0..8 {
        // The vessel can upload only to node 0, and then loses that node's replies.
        let mut scenario = Scenario::new(seed, Topology::new(&[1, 1], &[1]));
        let cut_ms = 30_000 + 700 * seed as i64;
        scenario.add_fault(10_000, 100_000, Fault::Cut([1].into(), CutDirection::Both));
        scenario.add_fault(
            cut_ms,
            60_000,
            Fault::Cut([0].into(), CutDirection::Outbound),
        );
        let [before, after] = [(25_000, 2), (cut_ms + 30_000, 0)];
        add_episode(&mut scenario, [before, before, before, before, after]);
        assert_eq!(run_without_violations(&scenario).episode_count, 1);
    }
}

#[test]
fn interrupted_backlogs_leave_no_gap() {
    (0..24)
        .into_par_iter()
        .for_each(|seed| drop(run_without_violations(&generate_loaded(seed))));
}
