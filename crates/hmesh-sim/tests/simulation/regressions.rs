//! Cases that random seeds have found.

use hmesh_sim::scenarios::{Feature, generate_random};
use hmesh_sim::{
    Action, CutDirection, Event, Fault, HostIndex, RuleKind, Scenario, Topology, run_scenario,
};

/// Sends five events of time 0, which together are exactly one episode, each to one of `nodes`.
fn send_episode(scenario: &mut Scenario, sent_ms: i64, nodes: [HostIndex; 5]) {
    for (id, node) in (0..).zip(nodes) {
        let event = Event {
            rule: RuleKind::EventCount,
            entity: 1,
            time_ms: 0,
            id,
            step: 0,
            value: 0,
            host: Default::default(),
        };
        (scenario.actions).push((sent_ms, Action::Send(node, vec![event])));
    }
}

/// The vessel returns between the console's second and third check in the whole fleet.
#[test]
fn an_alert_is_marked_when_a_site_first_reports_to_the_console() {
    let mut scenario = Scenario::new(0, Topology::new(&[2], &[1]));
    scenario.add_fault(0, 45_000, Fault::Cut([2].into(), CutDirection::Both));
    send_episode(&mut scenario, 8000, [2; 5]);
    send_episode(&mut scenario, 12_000, [0, 0, 0, 1, 1]);
    assert_eq!(run_scenario(&scenario).violations, []);
}

/// The only site loses all its disks 0.7 s after a publication. The console has the verdicts by
/// then, but not their pack.
#[test]
fn an_alert_whose_pack_is_lost_is_listed_as_unverified() {
    let scenario = generate_random(1464, Feature::list_without_leaves());
    assert_eq!(run_scenario(&scenario).violations, []);
}

/// An owner with a retention period of 60 s has evidence of a window that ended over 2 minutes earlier.
#[test]
fn an_owner_with_a_short_retention_period_breaks_no_promise() {
    let scenario = generate_random(5037, Feature::list_without_leaves());
    assert_eq!(run_scenario(&scenario).violations, []);
}
