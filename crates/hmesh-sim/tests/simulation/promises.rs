//! The quick, fixed subset of the simulations. The `simulate` example runs the rest.

use std::sync::atomic::{AtomicUsize, Ordering};

use std::collections::BTreeMap;
use std::sync::LazyLock;

use hmesh_sim::scenarios::{
    Feature, generate_churn, generate_loaded, generate_random, generate_vessel_outage,
};
use hmesh_sim::{
    Action, Command, Crash, CutDirection, DiskReplacement, Event, Fault, HostFault, HostIndex,
    Impairment, LatencyClass, Pack, PackChange, Report, RevokedKey, RuleKind, Scenario, TIMELY_MS,
    Target, Topology, run_scenario, summarize_latencies,
};
use rayon::prelude::*;

/// These are drawn only by their own tests below.
const SEPARATE_FEATURES: &[Feature] = &[
    Feature::CopiedFloods,
    Feature::CopiedBursts,
    Feature::Handoffs,
];

fn list_default_features() -> Vec<Feature> {
    let features = Feature::list_without_leaves().iter().copied();
    (features.filter(|feature| !SEPARATE_FEATURES.contains(feature))).collect()
}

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
            host: Default::default(),
        };
        scenario
            .actions
            .push((sent_ms, Action::Send(node, vec![event])));
    }
}

/// Publishes a pack with [`RuleKind::Published`] at node 0.
fn publish_new_rule(scenario: &mut Scenario, time_ms: i64) {
    let command = Command::PublishRules {
        pack: Pack::default().toggle_change(PackChange::AddRule),
        is_revocable: false,
    };
    scenario.add_command(time_ms, 0, command);
}

#[test]
fn the_loss_of_a_key_s_owners_breaks_no_promise() {
    let features = [
        Feature::Handoffs,
        Feature::Revocation,
        Feature::PackSequences,
    ];
    let scenarios = (0..).map(|seed| generate_random(seed, &features));
    let scenarios = scenarios.filter(|scenario| scenario.features.contains(&Feature::Handoffs));
    (Vec::from_iter(scenarios.take(6)).par_iter())
        .for_each(|scenario| drop(run_without_violations(scenario)));
}

#[test]
fn rules_with_evidence_of_keep_every_promise_under_random_faults() {
    let reports = (0..8).into_par_iter().map(|seed| {
        run_without_violations(&Scenario {
            has_followers: true,
            ..generate_random(seed, &list_default_features())
        })
    });
    assert!(reports.map(|report| report.follower_count).sum::<usize>() > 20);
}

/// The p99 latency of each class in 60 seeds, all of which keep every promise.
static RANDOM_FAULTS_P99_MS: LazyLock<BTreeMap<LatencyClass, i64>> = LazyLock::new(|| {
    let reports = (0..60)
        .into_par_iter()
        .map(|seed| run_without_violations(&generate_random(seed, &list_default_features())));
    let samples: Vec<_> = reports.flat_map(|report| report.latencies).collect();
    let summaries = summarize_latencies(&samples).into_iter();
    (summaries.map(|(class, (_, [_, p99_ms, _]))| (class, p99_ms))).collect()
});

#[test]
fn random_faults_break_no_promise() {
    let usual_classes = RANDOM_FAULTS_P99_MS.range(..LatencyClass::Withheld);
    assert_eq!(usual_classes.count(), 4, "every usual class has samples");
    for class in [LatencyClass::Shore, LatencyClass::Withheld] {
        let p99_ms = RANDOM_FAULTS_P99_MS.get(&class).copied();
        assert!(
            p99_ms <= Some(class.get_limit_ms()),
            "{class:?}: p99 is {p99_ms:?} ms"
        );
    }
}

#[test]
fn the_p99_under_random_faults_is_within_its_limit() {
    for (class, p99_ms) in RANDOM_FAULTS_P99_MS.iter() {
        assert!(
            *p99_ms <= class.get_limit_ms(),
            "N65: {class:?}: p99 is {p99_ms} ms"
        );
    }
}

/// Returns the first `seed_count` seeds that use `feature`, without other features.
fn draw_scenarios(feature: Feature, seed_count: usize) -> Vec<Scenario> {
    let scenarios = (0..).map(|seed| generate_random(seed, &[feature]));
    let scenarios = scenarios.filter(|scenario| !scenario.features.is_empty());
    scenarios.take(seed_count).collect()
}

fn assert_promises_with(feature: Feature, seed_count: usize) {
    (draw_scenarios(feature, seed_count).par_iter())
        .for_each(|scenario| drop(run_without_violations(scenario)));
}

/// Both nodes are flooded. Node 1 lacks events that node 0 has published, and node 0 lacks only one
/// that node 1 has withheld.
#[test]
fn two_floods_are_two_sources_if_each_has_an_event_that_the_other_lacks() {
    let mut scenario = Scenario::new(0, Topology::new(&[2], &[]));
    for (node, lost_ids) in [(0, 150..151), (1, 10..20)] {
        for id in (0..300).filter(|id| !lost_ids.contains(id)) {
            let time_ms = 12_000 + 10 * id as i64;
            let event = Event {
                rule: RuleKind::EventCount,
                entity: 1,
                time_ms,
                id,
                step: 0,
                value: 0,
                host: Default::default(),
            };
            (scenario.actions).push((time_ms, Action::Send(node, vec![event])));
        }
    }
    run_without_violations(&scenario);
}

#[test]
fn copies_of_floods_break_no_promise() {
    assert_promises_with(Feature::CopiedFloods, 30);
}

/// The mirror of a flooded vessel crashes while it relays a request for copies.
#[test]
fn a_failover_during_a_request_for_copies_raises_no_alert() {
    use Feature::{CopiedFloods, CopiedStreams, DeclaredHosts, Floods, SharedIds};
    let features = [
        CopiedFloods,
        Floods,
        CopiedStreams,
        SharedIds,
        DeclaredHosts,
    ];
    run_without_violations(&generate_random(200, &features));
}

#[test]
fn copies_of_many_entities_at_once_break_no_promise() {
    assert_promises_with(Feature::CopiedBursts, 16);
}

#[test]
fn replication_that_lags_makes_no_copy_a_second_source() {
    assert_promises_with(Feature::Saturation, 12);
}

#[test]
fn events_that_share_their_id_break_no_promise() {
    assert_promises_with(Feature::SharedIds, 6);
}

#[test]
fn slow_role_holders_and_thin_links_break_no_promise() {
    assert_promises_with(Feature::SlowRoles, 8);
    assert_promises_with(Feature::ThinLink, 3);
}

#[test]
fn thin_and_metered_uplinks_break_no_promise() {
    assert_promises_with(Feature::ThinUplink, 2);
    assert_promises_with(Feature::MeteredUplink, 8);
}

#[test]
fn sequences_of_packs_break_no_promise() {
    assert_promises_with(Feature::PackSequences, 40);
}

#[test]
fn equal_lines_of_declared_hosts_break_no_promise() {
    assert_promises_with(Feature::DeclaredHosts, 8);
}

#[test]
fn a_seed_replays_every_message() {
    for seed in 0..4 {
        assert_eq!(
            run_scenario(&generate_random(seed, &list_default_features())),
            run_scenario(&generate_random(seed, &list_default_features()))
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
    (0..24).into_par_iter().for_each(|seed| {
        drop(run_without_violations(&generate_loaded(
            seed,
            &list_default_features(),
        )))
    });
}

#[test]
fn a_revoked_node_s_history_stays_valid_if_its_only_holder_is_stopped_or_has_a_wrong_clock() {
    let stop = HostFault::Crash(Crash::Kill, None);
    let offset = HostFault::ClockOffset { offset_ms: 300_000 };
    for fault in [stop, offset] {
        // Node 2 is revoked, and only node 1 has its events.
        let mut scenario = Scenario::new(0, Topology::new(&[3], &[]));
        scenario.add_fault(5000, 70_000, Fault::Cut([1, 2].into(), CutDirection::Both));
        let [before, after] = [(20_000, 2), (90_000, 0)];
        add_episode(&mut scenario, [before, before, before, before, after]);
        scenario.add_fault(30_000, 50_000, Fault::Host(Target::Host(1), fault));
        let revocation = Command::Revoke {
            key: RevokedKey::RemovedHost(2),
            is_history_void: false,
        };
        scenario.add_command(40_000, 0, revocation);
        assert_eq!(run_without_violations(&scenario).episode_count, 1);
    }
}

#[test]
fn an_episode_that_a_vessel_s_copies_had_hidden_meets_the_deadline_once_they_are_void() {
    let mut scenario = Scenario::new(0, Topology::new(&[1, 1], &[3]));
    add_episode(&mut scenario, [(12_000, 3); 5]);
    add_episode(&mut scenario, [0, 0, 0, 1, 1].map(|node| (20_000, node)));
    let revocation = Command::Revoke {
        key: RevokedKey::Host(3),
        is_history_void: true,
    };
    scenario.add_command(60_000, 0, revocation);
    assert_eq!(run_without_violations(&scenario).episode_count, 1);
}

#[test]
fn a_refill_ends_although_a_revocation_on_board_voids_what_the_mirror_has_offered() {
    let mut scenario = Scenario::new(0, Topology::new(&[1], &[3]));
    add_episode(&mut scenario, [1, 1, 2, 3, 3].map(|node| (12_000, node)));
    for (node, duration_ms) in [(1, 1000), (2, 1000), (3, 20_000)] {
        let wipe = HostFault::Crash(Crash::Kill, Some(DiskReplacement::Empty));
        scenario.add_fault(30_000, duration_ms, Fault::Host(Target::Host(node), wipe));
    }
    let revocation = Command::Revoke {
        key: RevokedKey::RemovedHost(3),
        is_history_void: true,
    };
    // The command must fall between the gateway's request and the arrival of the entries.
    (0..40).into_par_iter().for_each(|index| {
        let mut scenario = scenario.clone();
        scenario.add_command(33_000 + 300 * index, 1, revocation);
        run_without_violations(&scenario);
    });
}

#[test]
fn an_interrupted_refill_ends_although_its_mirror_has_since_learned_of_a_revocation() {
    let mut scenario = Scenario::new(0, Topology::new(&[1], &[3]));
    add_episode(&mut scenario, [1, 1, 1, 2, 2].map(|node| (12_000, node)));
    let events = (100..6000).map(|entity| Event {
        rule: RuleKind::EventCount,
        entity,
        time_ms: 0,
        id: 0,
        step: 0,
        value: 0,
        host: Default::default(),
    });
    (scenario.actions).push((12_000, Action::Send(3, events.collect())));
    for (node, duration_ms) in [(1, 1000), (2, 1000), (3, 20_000)] {
        let wipe = HostFault::Crash(Crash::Kill, Some(DiskReplacement::Empty));
        scenario.add_fault(30_000, duration_ms, Fault::Host(Target::Host(node), wipe));
    }
    let revocation = Command::Revoke {
        key: RevokedKey::RemovedHost(3),
        is_history_void: true,
    };
    // The command must fall between the gateway's request and the arrival of the entries.
    (0..40).into_par_iter().for_each(|index| {
        let (mut scenario, time_ms) = (scenario.clone(), 33_000 + 300 * index);
        scenario.add_command(time_ms, 1, revocation);
        let crash = Fault::Host(Target::Host(0), HostFault::Crash(Crash::Kill, None));
        scenario.add_fault(time_ms + 700, 1000, crash);
        run_without_violations(&scenario);
    });
}

#[test]
fn a_node_that_resumes_in_a_minority_does_not_count_what_it_received_before_its_pause() {
    let mut scenario = Scenario::new(0, Topology::new(&[3], &[]));
    scenario.add_fault(
        15_000,
        45_000,
        Fault::Host(Target::Host(0), HostFault::Pause),
    );
    scenario.add_fault(16_000, 90_000, Fault::Cut([0].into(), CutDirection::Both));
    let [before, after] = [(12_000, 1), (60_001, 0)];
    add_episode(&mut scenario, [before, before, before, before, after]);
    assert_eq!(run_without_violations(&scenario).episode_count, 1);
}

#[test]
fn a_score_that_claims_to_be_complete_is_exact_under_random_faults() {
    let complete_count = AtomicUsize::new(0);
    let list_violations = |seed| {
        let mut scenario = generate_random(seed, &list_default_features());
        scenario.checks_complete_scores = true;
        let mut queries = Vec::new();
        for (index, (sent_ms, action)) in scenario.actions.iter().enumerate() {
            if let Action::Send(host, events) = action
                && let Some(event) = events.first()
            {
                let mut sites = scenario.topology.get_sites();
                let site =
                    sites.find(|site| scenario.topology.get_site_hosts(*site).contains(host));
                let peers = scenario.topology.get_site_hosts(site.unwrap());
                let query = Action::QueryScore(peers.start + index % peers.len(), *event);
                queries.push((sent_ms + 5500 + index as i64 % 16 * 1000, query));
            }
        }
        scenario.actions.extend(queries);
        let mut report = run_scenario(&scenario);
        complete_count.fetch_add(report.complete_score_count, Ordering::Relaxed);
        (report.violations).retain(|violation| violation.promise == "P4");
        report.violations
    };
    let violations: Vec<_> = (0..60).into_par_iter().flat_map(list_violations).collect();
    let complete_count = complete_count.into_inner();
    println!("complete_count={complete_count}");
    assert!(complete_count >= 60 * 10);
    assert!(
        violations.is_empty(),
        "complete scores lack events: {violations:?}"
    );
}

#[test]
fn a_node_accepts_events_although_the_archives_were_full_when_it_last_heard_them() {
    let mut scenario = Scenario::new(0, Topology::new(&[5], &[]));
    scenario.topology.disk_budgets_mib = vec![128, 128, 128, 64, 64];
    for archive in 0..3 {
        let fault = HostFault::UsedBudget { percent: 95 };
        scenario.add_fault(10_000, 10_000, Fault::Host(Target::Host(archive), fault));
    }
    scenario.add_fault(
        15_000,
        60_000,
        Fault::Cut([3, 4].into(), CutDirection::Both),
    );
    add_episode(&mut scenario, [3, 3, 3, 4, 4].map(|node| (55_000, node)));
    assert_eq!(run_without_violations(&scenario).episode_count, 1);
}

#[test]
fn a_minority_whose_timeouts_are_stretched_notices_a_cut_in_time() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::new(seed, Topology::new(&[30], &[]));
        let impairment = Impairment {
            jitter_ms: 1500,
            ..Impairment::default()
        };
        scenario.add_fault(5000, 65_000, Fault::Impair(impairment));
        scenario.add_fault(30_000, 40_000, Fault::Cut([0].into(), CutDirection::Both));
        let [before, after] = [(12_000, 1), (60_000, 0)];
        add_episode(&mut scenario, [before, before, before, before, after]);
        assert_eq!(run_without_violations(&scenario).episode_count, 1);
    });
}

#[test]
fn old_events_that_are_sent_again_after_a_new_rule_have_no_second_source() {
    // The copy goes to a peer, or to another site.
    for other in [1, 2] {
        let mut scenario = Scenario::new(0, Topology::new(&[2, 1], &[]));
        add_episode(&mut scenario, [(12_000, 0); 5]);
        add_episode(
            &mut scenario,
            [0, 0, other, other, other].map(|node| (110_000, node)),
        );
        for (_, action) in &mut scenario.actions {
            if let Action::Send(_, events) = action {
                events[0].rule = RuleKind::Published;
            }
        }
        publish_new_rule(&mut scenario, 90_000);
        assert_eq!(run_without_violations(&scenario).episode_count, 0);
    }
}

#[test]
fn a_loading_owner_awaits_the_copies_of_its_own_site() {
    let build_action = |node, entities: std::ops::Range<u32>, ids: std::ops::Range<u64>| {
        let build_event = |entity, id| Event {
            rule: RuleKind::EventCount,
            entity,
            time_ms: 0,
            id,
            step: 0,
            value: 0,
            host: Default::default(),
        };
        let events = entities.flat_map(|entity| ids.clone().map(move |id| build_event(entity, id)));
        Action::Send(node, events.collect())
    };
    let mut scenario = Scenario::new(0, Topology::new(&[1], &[1, 3]));
    scenario.queries_scores = false;
    // Node 0 has every event. The vessels get halves of them while a revocation makes it load again.
    scenario
        .actions
        .push((12_000, build_action(0, 0..200, 0..5)));
    // These only lengthen the load. A fifth event would give each a finding.
    scenario
        .actions
        .push((12_000, build_action(0, 200..25_000, 0..4)));
    for entity in 0..200 {
        for (node, ids) in [(1, 0..2), (2, 2..5)] {
            let action = build_action(node, entity..entity + 1, ids);
            scenario
                .actions
                .push((34_000 + 10 * i64::from(entity), action));
        }
    }
    let revocation = Command::Revoke {
        key: RevokedKey::RemovedHost(4),
        is_history_void: true,
    };
    // The load takes about 40 ms, and must coincide with one of the uplinks' batches.
    (0..10).into_par_iter().for_each(|index| {
        let mut scenario = scenario.clone();
        scenario.add_command(35_000 + 30 * index, 0, revocation);
        assert_eq!(run_without_violations(&scenario).episode_count, 0);
    });
}

#[test]
fn a_gateway_leaves_an_exhausted_port_for_one_that_has_just_returned() {
    let mut scenario = Scenario::new(0, Topology::new(&[1, 1], &[1]));
    scenario.topology.disk_budgets_mib = vec![64; 3];
    scenario.add_fault(7000, 30_000, Fault::Cut([1, 2].into(), CutDirection::Both));
    let fault = HostFault::UsedBudget { percent: 105 };
    scenario.add_fault(26_000, 70_000, Fault::Host(Target::Host(1), fault));
    add_episode(&mut scenario, [0, 0, 0, 2, 2].map(|node| (48_000, node)));
    let sample = &run_without_violations(&scenario).latencies[0];
    assert!(sample.latency_ms <= TIMELY_MS, "{sample:?}");
}

#[test]
fn a_new_rule_finds_an_episode_that_also_holds_earlier_in_the_window_of_its_publication() {
    let mut scenario = Scenario::new(0, Topology::new(&[2], &[]));
    publish_new_rule(&mut scenario, 40_000);
    // The window begins at -10 s.
    for (index, time_s) in [-30, -15, -10, -5, 0, 41].into_iter().enumerate() {
        let event = Event {
            rule: RuleKind::Published,
            entity: 1,
            time_ms: time_s * 1000,
            id: 0,
            step: 0,
            value: 0,
            host: Default::default(),
        };
        scenario
            .actions
            .push((60_000, Action::Send(index % 2, vec![event])));
    }
    assert_eq!(run_without_violations(&scenario).episode_count, 1);
}

#[test]
fn a_paused_member_s_late_answer_makes_no_majority() {
    let mut scenario = Scenario::new(0, Topology::new(&[3], &[]));
    let crash = HostFault::Crash(Crash::Kill, None);
    scenario.add_fault(
        15_000,
        55_000,
        Fault::Host(Target::Host(1), HostFault::Pause),
    );
    scenario.add_fault(16_000, 1000, Fault::Host(Target::Host(0), crash));
    scenario.add_fault(
        20_000,
        70_000,
        Fault::Cut([0].into(), CutDirection::Outbound),
    );
    let [before, after] = [(12_000, 2), (71_500, 0)];
    add_episode(&mut scenario, [before, before, before, before, after]);
    assert_eq!(run_without_violations(&scenario).episode_count, 1);
}
