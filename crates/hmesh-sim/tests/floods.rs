//! P2 for episodes that need events which a node withholds during a continuing flood.

use hmesh_sim::{
    Action, Crash, Event, Fault, HostFault, HostIndex, RuleKind, Scenario, TIMELY_MS, Target,
    Topology, run_scenario,
};
use rayon::prelude::*;

const TIMESPAN_MS: i64 = 60_000;
const SEED_COUNT: u64 = 4;
/// The flooded node and the other source: in one port, on one vessel, in two ports, in a port and
/// on a vessel both ways, and on two vessels.
const NODE_PAIRS: [[HostIndex; 2]; 6] = [[0, 1], [12, 13], [0, 4], [0, 12], [12, 0], [12, 16]];

fn build_event(time_ms: i64) -> Event {
    Event {
        rule: RuleKind::EventCount,
        entity: 1,
        time_ms,
        id: 0,
        step: 0,
        value: 0,
    }
}

fn add_event(scenario: &mut Scenario, node: HostIndex, sent_ms: i64, time_ms: i64) {
    let action = Action::Send(node, vec![build_event(time_ms)]);
    scenario.actions.push((sent_ms, action));
}

/// Sends 100 events/s within one window, except the one at `omitted_ms`. The first periodic release
/// is at 42 s.
fn add_flood(scenario: &mut Scenario, node: HostIndex, omitted_ms: Option<i64>) {
    for sent_ms in (12_000..48_000).step_by(100) {
        let times_ms = (sent_ms..sent_ms + 100).step_by(10);
        let times_ms = times_ms.filter(|time_ms| Some(*time_ms) != omitted_ms);
        let action = Action::Send(node, times_ms.map(build_event).collect());
        scenario.actions.push((sent_ms, action));
    }
}

/// Asserts that `add_actions` breaks no promise and causes a timely alert for each pair of nodes.
fn assert_timely_alerts(add_actions: impl Fn(&mut Scenario, [HostIndex; 2]) + Sync) {
    let latencies_ms = NODE_PAIRS.map(|nodes| {
        let measure_latency = |seed| {
            let mut scenario = Scenario::new(seed, Topology::new(&[4, 4, 4], &[4, 4]));
            add_actions(&mut scenario, nodes);
            let report = run_scenario(&scenario);
            assert_eq!(report.violations, [], "nodes {nodes:?}, seed {seed}");
            // P2 does not apply if a fault stops one of `nodes`.
            report.latencies.first().map(|sample| sample.latency_ms)
        };
        let seeds = (0..SEED_COUNT).into_par_iter();
        seeds.filter_map(measure_latency).max().unwrap()
    });
    assert!(
        latencies_ms.iter().all(|max_ms| *max_ms <= TIMELY_MS),
        "highest latency of each node pair: {latencies_ms:?} ms"
    );
}

#[test]
fn an_event_dated_ahead_gets_the_withheld_events_that_it_needs() {
    assert_timely_alerts(|scenario, [flooded, other]| {
        add_flood(scenario, flooded, None);
        add_event(scenario, other, 25_000, 23_000 + TIMESPAN_MS);
    });
}

#[test]
fn a_flood_that_reaches_the_timespan_of_a_stored_event_is_released() {
    assert_timely_alerts(|scenario, [flooded, other]| {
        add_event(scenario, other, 11_500, 25_000 + TIMESPAN_MS);
        add_flood(scenario, flooded, None);
    });
}

#[test]
fn the_end_of_a_slow_flood_is_released_before_its_pause() {
    assert_timely_alerts(|scenario, [flooded, other]| {
        // The gap of 8 s raises the pause to its limit. The flood arrives 55 s late.
        for sent_ms in (12_000..13_000).step_by(10).chain(21_000..21_005) {
            add_event(scenario, flooded, sent_ms, sent_ms - 55_000);
        }
        add_event(scenario, other, 22_000, 22_000);
    });
}

#[test]
fn two_floods_that_differ_only_in_withheld_events_are_released() {
    assert_timely_alerts(|scenario, [first, second]| {
        add_flood(scenario, first, Some(13_000));
        add_flood(scenario, second, Some(13_010));
    });
}

#[test]
fn a_release_request_survives_the_failure_of_a_node_on_its_path() {
    for target in [Target::RingOwner, Target::UplinkPeer, Target::TreeRoot] {
        assert_timely_alerts(|scenario, [flooded, other]| {
            add_flood(scenario, flooded, None);
            let crash = Fault::Host(target, HostFault::Crash(Crash::Kill, None));
            scenario.add_fault(24_900, 20_000, crash);
            add_event(scenario, other, 25_000, 23_000 + TIMESPAN_MS);
        });
    }
}
