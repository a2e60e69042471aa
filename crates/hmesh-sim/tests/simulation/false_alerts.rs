//! Requests for copies under faults, and the seeds in which a copy has counted as a second source by node.

use std::ops::Range;

use hmesh_sim::scenarios::{Feature, generate_copies, generate_identities, generate_random};
use hmesh_sim::{
    Action, Crash, CutDirection, Event, Fault, HostFault, HostIndex, RuleKind, Scenario, TIMELY_MS,
    Target, Topology, run_scenario,
};

fn assert_no_false_alert(scenario: Scenario) {
    let (seed, mut violations) = (scenario.seed, run_scenario(&scenario).violations);
    violations.retain(|violation| violation.promise == "P1");
    assert_eq!(violations, [], "seed {seed} breaks P1");
}

/// A lagging vessel changes its uplink, and the new link delivers a report without a backlog 8 s late.
#[test]
fn a_late_report_on_a_new_uplink_does_not_end_the_lag_of_a_vessel() {
    assert_no_false_alert(generate_random(5375, Feature::list_without_leaves()));
}

#[test]
fn a_port_is_asked_before_it_reports_its_saturation() {
    assert_no_false_alert(generate_copies(37));
}

#[test]
fn a_holder_pings_its_unreachable_members_after_a_heal() {
    assert_no_false_alert(generate_copies(39));
}

#[test]
fn a_saturated_member_keeps_its_links_until_it_has_answered() {
    assert_no_false_alert(generate_copies(65));
}

#[test]
fn a_saturated_vessel_is_awaited_while_it_changes_its_mirror() {
    assert_no_false_alert(generate_copies(70));
}

#[test]
fn a_saturated_gateway_awaits_an_owner_that_answers_pings() {
    assert_no_false_alert(generate_copies(95));
}

#[test]
fn a_gateway_that_has_just_returned_asks_the_shore() {
    assert_no_false_alert(generate_copies(112));
}

#[test]
fn an_answer_from_beyond_a_one_way_cut_is_partial() {
    assert_no_false_alert(generate_copies(207));
}

#[test]
fn a_request_that_loops_between_members_is_repeated() {
    assert_no_false_alert(generate_copies(28));
}

#[test]
fn a_lagging_member_is_asked_for_the_full_copies_of_a_summary() {
    assert_no_false_alert(generate_identities(4));
}

/// journal/bugs/detection/N242-failing-seeds-of-0.3.3.md. In seed 1050, the shore answers for a vessel whose mirror has
/// just failed (N161). Any change of timing can hide one seed, so the test expects only one of them to fail.
#[test]
#[should_panic(expected = "breaks P1")]
fn no_site_is_left_out_of_a_request_for_copies_in_a_failover() {
    for seed in [1050, 1058, 1077] {
        assert_no_false_alert(generate_copies(seed));
    }
}

/// Returns a scenario in which the two `nodes` get half of eight events each at `time_ms`.
fn build_witness_scenario(topology: Topology, nodes: [HostIndex; 2], time_ms: i64) -> Scenario {
    use RuleKind::{Capped, Nested, RiskScore, ValueCount, ValueSum};
    let mut scenario = Scenario::new(0, topology);
    scenario.omitted_rules = &[RiskScore, ValueCount, ValueSum, Capped, Nested];
    scenario.queries_scores = false;
    send_events(&mut scenario, time_ms, nodes[0], 0..4);
    send_events(&mut scenario, time_ms, nodes[1], 4..8);
    scenario
}

fn send_events(scenario: &mut Scenario, sent_ms: i64, node: HostIndex, ids: Range<u64>) {
    let events = ids.map(|id| Event {
        rule: RuleKind::EventCount,
        entity: 1,
        time_ms: 0,
        id,
        step: 0,
        value: 0,
        host: Default::default(),
    });
    (scenario.actions).push((sent_ms, Action::Send(node, events.collect())));
}

/// Node 2 starts a log at each of 20 restarts, and its backlog is slow after the last one.
#[test]
fn a_member_with_more_logs_than_a_probe_lists_is_not_confirmed_by_it() {
    for seed in 0..4 {
        let mut scenario = build_witness_scenario(Topology::new(&[3], &[]), [0, 1], 244_000);
        scenario.seed = seed;
        let crash = Fault::Host(Target::Host(2), HostFault::Crash(Crash::Kill, None));
        for index in 0..20 {
            let time_ms = 15_000 + index * 10_000;
            send_events(
                &mut scenario,
                time_ms,
                2,
                8 + index as u64..9 + index as u64,
            );
            scenario.add_fault(time_ms + 1000, 500, crash.clone());
        }
        let saturation = Fault::Saturate([2].into(), CutDirection::Outbound, 45_000);
        scenario.add_fault(230_000, 70_000, saturation);
        send_events(&mut scenario, 231_000, 2, 0..8);
        scenario.add_fault(232_000, 500, crash);
        assert_no_false_alert(scenario);
    }
}

/// journal/bugs/detection/N160-new-route-found-after-the-probe-timeout.md. A cut leaves two nodes of a vessel with
/// one port, which has every event.
#[test]
#[should_panic(expected = "breaks P1")]
fn a_side_of_a_vessel_finds_the_only_port_that_it_reaches() {
    for (port, nodes) in (0..5).flat_map(|port| [(port, [5, 6]), (port, [7, 8])]) {
        let mut scenario = build_witness_scenario(Topology::new(&[1; 5], &[5]), nodes, 25_000);
        send_events(&mut scenario, 15_000, port, 0..8);
        let side = [port, nodes[0], nodes[1]].into();
        scenario.add_fault(24_900, 15_000, Fault::Cut(side, CutDirection::Both));
        assert_no_false_alert(scenario);
    }
}

/// Returns the latency of an alert by node 1 s after the pause, at `pause_ms`, of a member that has stuttered.
fn measure_latency_after_pause_ms(pause_ms: i64) -> i64 {
    let topology = Topology::new(&[1, 2], &[]);
    let mut scenario = build_witness_scenario(topology, [0, 2], pause_ms + 1000);
    let build_fault = |fault| Fault::Host(Target::Host(1), fault);
    scenario.add_fault(
        10_000,
        50_000,
        build_fault(HostFault::Stutter { stop_ms: 400 }),
    );
    scenario.add_fault(pause_ms, 20_000, build_fault(HostFault::Pause));
    run_scenario(&scenario).latencies[0].latency_ms
}

/// journal/bugs/detection/N65-simulated-p99-near-faults.md. The delay that its peers have measured keeps the paused
/// member reachable until it is declared dead. That time depends on the phase of the probes, so any change of
/// timing can hide the bug for one `pause_ms`.
#[test]
#[should_panic(expected = "an alert by node is late")]
fn an_alert_by_node_is_timely_after_a_slow_member_has_stopped() {
    let pause_times_ms = (40_000..45_000).step_by(500);
    let latencies_ms = Vec::from_iter(pause_times_ms.map(measure_latency_after_pause_ms));
    assert!(
        (latencies_ms.iter()).all(|latency_ms| *latency_ms <= TIMELY_MS),
        "an alert by node is late: {latencies_ms:?} ms"
    );
}
