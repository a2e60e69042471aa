//! Cases that random seeds have found.

use hmesh_sim::scenarios::{Feature, generate_random};
use hmesh_sim::{
    Action, Command, Crash, CutDirection, DiskReplacement, Event, EventHost, Fault, HostFault,
    HostIndex, LineForm, Pack, PackChange, RuleKind, Scenario, Target, Topology, run_scenario,
};

fn build_event(id: u64) -> Event {
    Event {
        rule: RuleKind::EventCount,
        entity: 1,
        time_ms: 0,
        id,
        step: 0,
        value: 0,
        host: Default::default(),
    }
}

/// Sends five events of time 0, which together are exactly one episode, each to one of `nodes`.
fn send_episode(scenario: &mut Scenario, sent_ms: i64, nodes: [HostIndex; 5]) {
    for (id, node) in (0..).zip(nodes) {
        (scenario.actions).push((sent_ms, Action::Send(node, vec![build_event(id)])));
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

/// Both nodes get one stream in order, but node 0 gets its start while the pack lacks the rule. So that start is a
/// second source at node 1, until the rest of the stream arrives there after the decision.
#[test]
fn events_that_a_node_did_not_record_make_no_stream_ordered() {
    let mut scenario = Scenario::new(0, Topology::new(&[2], &[]));
    let without_rule = Pack::default().toggle_change(PackChange::RemoveRule);
    for (time_ms, pack) in [(12_000, without_rule), (20_000, Pack::default())] {
        let is_revocable = false;
        scenario.add_command(time_ms, 0, Command::PublishRules { pack, is_revocable });
    }
    let sends = [
        (16_000, 0, 0..3),
        (25_000, 0, 3..6),
        (26_000, 1, 0..3),
        (29_000, 1, 3..6),
    ];
    for (sent_ms, node, ids) in sends {
        let events = ids.map(|id| Event {
            rule: RuleKind::Removed,
            time_ms: 25_000,
            ..build_event(id)
        });
        (scenario.actions).push((sent_ms, Action::Send(node, events.collect())));
    }
    let report = run_scenario(&scenario);
    assert_eq!((report.violations, report.episode_count), (Vec::new(), 1));
}

/// The only site loses all its disks 0.7 s after a publication. The console has the verdicts by
/// then, but not their pack.
#[test]
fn an_alert_whose_pack_is_lost_is_listed_as_unverified() {
    let scenario = generate_random(1464, Feature::list_without_leaves());
    assert_eq!(run_scenario(&scenario).violations, []);
}

/// journal/bugs/detection/N242-failing-seeds-of-0.3.3.md. All nodes of a vessel restart, and one searches an expired
/// episode with a time that is minutes behind its gateway's.
#[test]
#[should_panic(expected = "first alerts at")]
fn a_restart_raises_no_episode_that_was_given_up_as_expired() {
    let scenario = generate_random(20_081, Feature::list_all());
    assert_eq!(run_scenario(&scenario).violations, []);
}

/// V125.
#[test]
fn an_episode_of_a_full_vessel_and_a_metered_one_raises_an_alert() {
    let violations = run_scenario(&generate_random(30_120, Feature::list_all())).violations;
    assert_eq!(violations, []);
}

/// An owner with a retention period of 60 s has evidence of a window that ended over 2 minutes earlier.
#[test]
fn an_owner_with_a_short_retention_period_breaks_no_promise() {
    let scenario = generate_random(5037, Feature::list_without_leaves());
    assert_eq!(run_scenario(&scenario).violations, []);
}

/// Node 1 has all five events, and the chunk with the first two expires during an outage. Node 2's copies of
/// those stay, because later events keep its chunk.
fn check_expired_originals(slow_hosts: &[HostIndex], offset_ms: i64) {
    use RuleKind::{Capped, EventCount, Nested, RiskScore, ValueCount, ValueSum};
    let mut scenario = Scenario::new(0, Topology::new(&[1], &[2]));
    scenario.omitted_rules = &[RiskScore, ValueCount, ValueSum, Capped, Nested];
    (scenario.topology.retentions_ms, scenario.queries_scores) = (vec![60_000; 4], false);
    scenario.add_fault(
        20_000,
        400_000,
        Fault::Cut([1, 2].into(), CutDirection::Both),
    );
    let step = HostFault::ClockOffset { offset_ms };
    for &host in slow_hosts {
        scenario.add_fault(100_000, 360_000, Fault::Host(Target::Host(host), step));
    }
    let mut send = |node, sent_ms, time_ms, entity, id| {
        let (rule, step, value, host) = (EventCount, 0, 0, Default::default());
        let event = Event {
            rule,
            entity,
            time_ms,
            id,
            step,
            value,
            host,
        };
        (scenario.actions).push((sent_ms, Action::Send(node, vec![event])));
    };
    (100..162).for_each(|entity| send(1, 29_000, 29_000, entity, 0));
    (0..5).for_each(|id| send(1, 30_000 + id as i64, 30_000, 1, id));
    (0..2).for_each(|id| send(2, 31_000, 30_000, 1, id));
    for time_ms in (40_000..430_000).step_by(20_000) {
        (1..=2).for_each(|node| send(node, time_ms, time_ms, time_ms as u32, 0));
    }
    let mut violations = run_scenario(&scenario).violations;
    violations.retain(|violation| violation.promise == "P1");
    assert!(
        violations.is_empty(),
        "a copy of an expired event counts: {violations:?}"
    );
}

#[test]
fn an_owner_with_a_slow_clock_counts_no_copy_of_an_expired_event() {
    check_expired_originals(&[0], -1_500_000);
}

/// Only the vessel has the right time.
#[test]
fn an_owner_whose_peers_are_slow_too_counts_no_copy_of_an_expired_event() {
    check_expired_originals(&[0, 3], -1_500_000);
}

/// N150, open. The vessel returns 390 s after the events.
#[test]
#[should_panic(expected = "a copy of an expired event counts")]
fn a_shore_that_is_slow_by_the_age_of_expired_events_counts_no_copy_of_them() {
    for offset_ms in [-330_000, -420_000, -600_000, -900_000] {
        check_expired_originals(&[0, 3], offset_ms);
    }
}

/// Host 0 is saturated and gets all events of 60 entities. Two hosts of another port get half of them each, 7 s later.
#[test]
fn a_saturated_port_is_awaited_while_its_links_reconnect() {
    use RuleKind::{Capped, EventCount, Nested, RiskScore, ValueCount, ValueSum};
    let mut scenario = Scenario::new(0, Topology::new(&[1, 2], &[]));
    scenario.omitted_rules = &[RiskScore, ValueCount, ValueSum, Capped, Nested];
    scenario.queries_scores = false;
    let fault = Fault::Saturate([0].into(), CutDirection::Outbound, 45_000);
    scenario.add_fault(8000, 80_000, fault);
    for entity in 0..60 {
        let time_ms = 10_000 + 1100 * i64::from(entity);
        for (delay_ms, node, ids) in [(0, 0, 0..8), (7000, 1, 0..4), (7000, 2, 4..8)] {
            let events = ids.map(|id| Event {
                rule: EventCount,
                entity,
                time_ms,
                id,
                step: 0,
                value: 0,
                host: Default::default(),
            });
            (scenario.actions).push((time_ms + delay_ms, Action::Send(node, events.collect())));
        }
    }
    let mut violations = run_scenario(&scenario).violations;
    violations.retain(|violation| violation.promise == "P1");
    assert_eq!(violations, []);
}

/// The owner has the facts of 12 events from a preview, whose entries are then lost with the vessel's disk.
#[test]
fn the_lost_entries_of_a_preview_do_not_block_a_witness_without_them() {
    let mut scenario = Scenario::new(0, Topology::new(&[1], &[1]));
    scenario.topology.metered_vessels.insert(1);
    let lost_events = (100..112).map(build_event).collect();
    (scenario.actions).push((12_000, Action::Send(1, lost_events)));
    let crash = HostFault::Crash(Crash::Kill, Some(DiskReplacement::Empty));
    scenario.add_fault(25_000, 1000, Fault::Host(Target::Host(1), crash));
    send_episode(&mut scenario, 45_000, [1, 1, 1, 1, 0]);
    assert_eq!(run_scenario(&scenario).violations, []);
}

/// Node 0 has all five lines without a host, and node 1 has four of them with a declared one.
#[test]
fn declared_copies_of_some_events_hide_no_finding() {
    let mut scenario = Scenario::new(0, Topology::new(&[2], &[]));
    for (node, ids, host) in [
        (0, 0..5, EventHost::Missing),
        (1, 1..5, EventHost::Declared(0)),
    ] {
        let events = ids.map(|id| Event {
            host,
            ..build_event(id)
        });
        (scenario.actions).push((
            12_000 + 100 * node as i64,
            Action::Send(node, events.collect()),
        ));
    }
    let report = run_scenario(&scenario);
    assert_eq!((report.violations, report.finding_count), (vec![], 1));
}

/// Node 0 has eight events in full. Node 1 has the first four as repeat summaries, which are dated like the others.
#[test]
fn repeat_summaries_at_another_node_hide_no_finding() {
    let mut scenario = Scenario::new(0, Topology::new(&[2], &[]));
    let build_events = |ids: std::ops::Range<u64>| {
        Vec::from_iter(ids.map(|id| Event {
            time_ms: 12_000 + id as i64 / 4 * 1000,
            host: EventHost::Name(0),
            ..build_event(id)
        }))
    };
    // Node 1 logs first, so it cannot give its repeats the identities of the full copies.
    for (sent_ms, node, ids, form) in [
        (12_000, 1, 0..4, LineForm::Summarized),
        (12_500, 0, 0..8, LineForm::Full),
    ] {
        let action = Action::SendLines(node, build_events(ids), form);
        scenario.actions.push((sent_ms, action));
    }
    let report = run_scenario(&scenario);
    assert_eq!((report.violations, report.finding_count), (vec![], 1));
}

/// The verdict outlasts its evidence until the console has signed a receipt, and expires beside newer evidence.
#[test]
fn the_audit_of_deletions_does_not_take_the_expiry_of_a_verdict_for_an_early_deletion() {
    use RuleKind::{Capped, Nested, RiskScore, ValueCount, ValueSum};
    let mut scenario = Scenario::new(0, Topology::new(&[2, 1], &[]));
    scenario.omitted_rules = &[RiskScore, ValueCount, ValueSum, Capped, Nested];
    (scenario.topology.retentions_ms, scenario.queries_scores) = (vec![60_000; 4], false);
    let console = scenario.topology.get_console();
    let cut = Fault::Cut([console].into(), CutDirection::Both);
    scenario.add_fault(10_000, 400_000, cut);
    send_episode(&mut scenario, 12_000, [0, 0, 0, 1, 1]);
    for time_ms in [400_000, 450_000] {
        let event = Event {
            time_ms,
            ..build_event(time_ms as u64)
        };
        (scenario.actions).push((time_ms, Action::Send(0, vec![event])));
    }
    assert_eq!(run_scenario(&scenario).violations, []);
}

/// Returns a scenario in which node 1 acknowledges an episode's events, and complete scores are checked.
fn build_score_scenario(topology: Topology) -> Scenario {
    let mut scenario = Scenario::new(0, topology);
    scenario.checks_complete_scores = true;
    send_episode(&mut scenario, 12_000, [1; 5]);
    scenario
}

#[test]
fn a_node_that_resumes_claims_no_complete_score_while_it_masks_its_members() {
    let mut scenario = build_score_scenario(Topology::new(&[3], &[]));
    scenario.add_fault(
        20_000,
        12_000,
        Fault::Host(Target::Host(0), HostFault::Pause),
    );
    for time_ms in (32_000..33_000).step_by(10) {
        (scenario.actions).push((time_ms, Action::QueryScore(0, build_event(0))));
    }
    assert_eq!(run_scenario(&scenario).violations, []);
}

/// V26, open. The vessel cannot tell the old copy of its disk from the disk that it had at its stop.
#[test]
#[should_panic(expected = "a restored site claims a complete score")]
fn a_cut_off_site_that_starts_from_an_old_copy_claims_no_complete_score() {
    let mut scenario = build_score_scenario(Topology::new(&[1], &[1]));
    scenario.actions.push((11_000, Action::BackUpDisks));
    let restore = HostFault::Crash(Crash::Kill, Some(DiskReplacement::Backup));
    scenario.add_fault(40_000, 1000, Fault::Host(Target::Host(1), restore));
    scenario.add_fault(40_000, 30_000, Fault::Cut([1].into(), CutDirection::Both));
    (scenario.actions).push((60_000, Action::QueryScore(1, build_event(0))));
    let violations = run_scenario(&scenario).violations;
    assert!(
        violations.is_empty(),
        "a restored site claims a complete score: {violations:?}"
    );
}
