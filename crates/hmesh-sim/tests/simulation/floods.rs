//! P2 for episodes that need events which a node withholds during a continuing flood.

use hmesh_oracle::Host;
use hmesh_sim::{
    Action, Crash, Event, Fault, HostFault, HostIndex, LatencyClass, RuleKind, Scenario, TIMELY_MS,
    Target, Topology, run_scenario,
};
use rayon::prelude::*;

const TIMESPAN_MS: i64 = 60_000;
/// P2 allows 30 s more for withheld events.
const WITHHELD_TIMELY_MS: i64 = TIMELY_MS + 30_000;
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
        host: Host::Name(0),
    }
}

/// Sends an event of a host that is named after `node`, and is not host 0.
fn add_event(scenario: &mut Scenario, node: HostIndex, sent_ms: i64, time_ms: i64) {
    let event = Event {
        host: Host::Name(100 + node as u32),
        ..build_event(time_ms)
    };
    let action = Action::Send(node, vec![event]);
    scenario.actions.push((sent_ms, action));
}

/// Sends the events of host 0 that are dated 12 s to 48 s, all in the window that ends at 50 s. They
/// arrive without a pause until 125 s, after every deadline, so only a timer can release them.
fn add_flood(scenario: &mut Scenario, node: HostIndex) {
    for (index, sent_ms) in (0..).zip((12_000..125_000).step_by(314)) {
        let first_ms = 12_000 + 100 * index;
        let times_ms = (first_ms..first_ms + 100).step_by(50);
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
            let sample = report.latencies.first()?;
            assert_eq!(sample.classes, [LatencyClass::Withheld]);
            Some(sample.latency_ms)
        };
        let seeds = (0..SEED_COUNT).into_par_iter();
        seeds.filter_map(measure_latency).max().unwrap()
    });
    assert!(
        latencies_ms
            .iter()
            .all(|max_ms| *max_ms <= WITHHELD_TIMELY_MS),
        "highest latency of each node pair: {latencies_ms:?} ms"
    );
}

/// The same with two sources by host, and then by node alone.
fn assert_timely_alerts_by_host_and_node(
    add_actions: impl Fn(&mut Scenario, [HostIndex; 2]) + Sync,
) {
    assert_timely_alerts(&add_actions);
    assert_timely_alerts(|scenario, nodes| {
        add_actions(scenario, nodes);
        for (_, action) in &mut scenario.actions {
            if let Action::Send(_, events) = action {
                events
                    .iter_mut()
                    .for_each(|event| event.host = Host::Missing);
            }
        }
    });
}

#[test]
fn an_event_dated_ahead_gets_the_withheld_events_that_it_needs() {
    assert_timely_alerts_by_host_and_node(|scenario, [flooded, other]| {
        add_flood(scenario, flooded);
        add_event(scenario, other, 25_000, 23_000 + TIMESPAN_MS);
    });
}

#[test]
fn a_flood_that_reaches_the_timespan_of_a_stored_event_is_released() {
    assert_timely_alerts_by_host_and_node(|scenario, [flooded, other]| {
        add_event(scenario, other, 11_500, 25_000 + TIMESPAN_MS);
        add_flood(scenario, flooded);
    });
}

#[test]
fn the_end_of_a_slow_flood_is_released_at_its_pause() {
    assert_timely_alerts_by_host_and_node(|scenario, [flooded, other]| {
        // The gap of 8 s raises the pause to its limit. The flood arrives 55 s late.
        for sent_ms in (12_000..13_000).step_by(10).chain(21_000..21_005) {
            add_event(scenario, flooded, sent_ms, sent_ms - 55_000);
        }
        add_event(scenario, other, 22_000, 22_000);
    });
}

#[test]
fn a_second_host_in_a_flood_at_two_collectors_is_published() {
    assert_timely_alerts(|scenario, nodes| {
        for node in nodes {
            add_flood(scenario, node);
            let event = Event {
                host: Host::Name(1),
                ..build_event(20_005)
            };
            let action = Action::Send(node, vec![event]);
            scenario.actions.push((40_000, action));
        }
    });
}

#[test]
fn a_release_survives_the_failure_of_a_node_on_its_path() {
    for target in [Target::RingOwner, Target::UplinkPeer, Target::TreeRoot] {
        // The needed release is at the window's end, and the node stays down beyond the deadline.
        assert_timely_alerts(|scenario, [flooded, other]| {
            add_flood(scenario, flooded);
            add_event(scenario, other, 25_000, 23_000 + TIMESPAN_MS);
            let crash = Fault::Host(target, HostFault::Crash(Crash::Kill, None));
            scenario.add_fault(49_900, 70_000, crash);
        });
    }
}
