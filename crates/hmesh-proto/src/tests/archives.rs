//! Archives, floors and the disk budget. Every evidence entry takes 1 MiB.

use hmesh_identity::Identity;

use super::partial_views::{ONE_HOST, submit_host_events};
use super::retention::*;
use super::slow_backlog::{ThrottledBacklog, is_backlog};
use super::*;
use crate::{EvidenceLookup, Lookup, LookupAnswer, SubmitError};

/// Starts a fleet whose hosts have the budgets that `get_budget_mib` returns.
fn start_fleet(sites: &[(&str, usize)], get_budget_mib: impl Fn(HostIndex) -> u32) -> Fleet {
    let mut fleet = Fleet::start(sites);
    for host in 0..fleet.console {
        fleet.hosts[host].storage.lock_content().bytes_per_entry = 1 << 20;
        fleet.hosts[host].config.disk_budget_mib = Some(get_budget_mib(host));
    }
    restart_fleet_after(&mut fleet, 0);
    fleet
}

/// Returns 128 contributions to new keys at `time_ms`.
fn build_filler(time_ms: i64) -> Vec<Contribution> {
    build_old_contributions(START_MS - time_ms)
}

fn try_submit_event(fleet: &mut Fleet, host: HostIndex) -> Result<(), SubmitError> {
    let observation =
        build_observation(&build_contributions(&build_key(SMALL_RULE, "probe"), [0])[0]);
    (fleet.apply_input(host, |mesh, now| {
        mesh.submit_observations(now, &[observation])
    }))
    .map(drop)
}

fn count_evidence(fleet: &Fleet, host: HostIndex) -> u64 {
    let (content, site) = (
        fleet.hosts[host].storage.lock_content(),
        fleet.get_identity(host).site,
    );
    (content.chunks.values())
        .filter(|record| record.log.site == site && record.log.stream.is_evidence())
        .map(|record| record.entries.count())
        .sum()
}

fn list_problem_kinds(fleet: &mut Fleet, site: &str) -> Vec<String> {
    let reports = fleet.get_mesh(fleet.console).get_fleet();
    let report = reports
        .into_iter()
        .find(|report| report.site == site)
        .unwrap();
    report.health.problem_counts.into_keys().collect()
}

/// Lets ten days pass, and waits until former holders have deleted their peers' evidence.
fn age_fleet(fleet: &mut Fleet) {
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(fleet, 10 * DAY_MS);
    corroborate_clocks(fleet);
    fleet.run_for(4 * REPAIR_MS);
}

#[test]
fn a_full_shore_refuses_events_and_keeps_the_evidence_that_an_absent_vessel_needs() {
    let mut fleet = start_fleet(&[("port", 2), ("vessel", 1)], |_| 140);
    let (vessel, key) = (2, build_key(SMALL_RULE, "target"));
    fleet.network.isolated = [vessel].into();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(vessel, &key, 2..3);
    fleet.run_for(SWEEP_MS);
    restart_fleet_after(&mut fleet, 10 * DAY_MS);
    fleet.submit_contributions(1, build_filler(fleet.now.unix_ms));
    fleet.run_for(2 * SWEEP_MS);
    let refusal = SubmitError::DiskBudget {
        used_mib: 130,
        budget_mib: 140,
    };
    assert_eq!(try_submit_event(&mut fleet, 0), Err(refusal));
    assert_eq!(list_problem_kinds(&mut fleet, "port"), ["disk_full"]);

    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn only_the_largest_five_keep_old_evidence_and_they_serve_it_to_a_late_vessel() {
    // The archives are last in hash order.
    let mut fleet = start_fleet(&[("port-a", 8), ("port-b", 1), ("vessel", 1)], |host| {
        if host < 3 { 1000 } else { 2000 }
    });
    let (vessel, key) = (9, build_key(SMALL_RULE, "target"));
    fleet.network.isolated = [vessel].into();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_contributions(3, build_filler(START_MS));
    fleet.submit_events(vessel, &key, 2..3);
    fleet.run_for(SWEEP_MS);
    age_fleet(&mut fleet);
    let counts = Vec::from_iter((0..8).map(|host| count_evidence(&fleet, host)));
    assert_eq!(counts, [3, 1, 1, 138, 138, 138, 138, 138]);

    // A node with an empty disk gets only its own logs back.
    fleet.hosts[1].storage = MemoryStorage::default();
    fleet.restart_host(1);
    corroborate_clocks(&mut fleet);
    assert_eq!(count_evidence(&fleet, 1), 2);

    [0, 3, 4, 5, 6]
        .into_iter()
        .for_each(|host| fleet.stop_host(host));
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn an_old_episode_is_found_when_the_archives_of_its_site_return() {
    let mut fleet = start_fleet(&[("port", 11), ("vessel", 1)], |_| 1000);
    let (vessel, key) = (11, build_key(SMALL_RULE, "target"));
    fleet.network.isolated = [vessel].into();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(vessel, &key, 2..3);
    fleet.run_for(SWEEP_MS);
    age_fleet(&mut fleet);
    (0..5).for_each(|host| fleet.stop_host(host));
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.expect_no_alert(&key, 2 * SWEEP_MS);
    (5..11).for_each(|host| fleet.restart_host(host));
    fleet.restart_host(3);
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn an_emptied_archive_reports_that_it_copies_the_history_until_it_has_it() {
    let mut fleet = start_fleet(&[("port", 14)], |_| 1000);
    fleet.submit_contributions(13, build_filler(START_MS));
    age_fleet(&mut fleet);
    for archive in 0..5 {
        fleet.stop_host(archive);
        fleet.hosts[archive].storage = MemoryStorage::default();
        fleet.restart_host(archive);
        fleet.run_until(REPAIR_MS, |fleet| {
            let mesh = fleet.get_mesh(archive);
            mesh.get_status().ready && !mesh.is_copying_history()
        });
        let counters = &fleet.get_mesh(archive).context.counters;
        assert!(counters.merged_contributions >= 128, "host {archive}");
        fleet.run_for(REPAIR_MS);
    }
    assert!((0..14).all(|host| !fleet.get_mesh(host).is_copying_history()));
}

#[test]
fn a_node_answers_old_lookups_through_an_archive() {
    let mut fleet = start_fleet(&[("port", 7)], |_| 1000);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(5, &key, 0..3);
    age_fleet(&mut fleet);
    assert!(fleet.get_mesh(6).get_score(&key, START_MS + 9).is_none());
    let mut run_lookup = |lookup| {
        fleet.apply_input(6, |mesh, now| {
            mesh.request_lookup(now, "port", None, lookup)
        });
        fleet.run_for(1000);
        fleet.hosts[6].lookup_answers.pop_last().unwrap().1.unwrap()
    };
    let answer = run_lookup(Lookup::Score(key.clone(), START_MS + 9));
    assert!(matches!(answer, LookupAnswer::Score(score) if score.score == 3.0));
    let answer = run_lookup(Lookup::Evidence(EvidenceLookup {
        keys: vec![key],
        times: 0..i64::MAX,
        max_facts: 10,
        returns_facts: false,
        before: None,
        max_events: 10,
    }));
    assert!(
        matches!(answer, LookupAnswer::Evidence(evidence) if evidence.event_count == 3 && !evidence.is_partial)
    );
}

#[test]
fn a_page_of_events_is_filled_beyond_the_limit_of_facts() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(0, &key, 0..20);
    fleet.run_for(TIMELY_MS);
    let mut before = None;
    for expected_count in [8, 8, 4] {
        let lookup = Lookup::Evidence(EvidenceLookup {
            keys: vec![key.clone()],
            times: 0..i64::MAX,
            max_facts: 3,
            returns_facts: true,
            before,
            max_events: 8,
        });
        fleet.apply_input(0, |mesh, now| {
            mesh.request_lookup(now, "port", None, lookup)
        });
        fleet.run_for(1000);
        let answer = fleet.hosts[0].lookup_answers.pop_last().unwrap().1;
        let Some(LookupAnswer::Evidence(evidence)) = answer else {
            panic!("{answer:?}");
        };
        assert_eq!(
            (evidence.events.len(), evidence.facts.len()),
            (expected_count, 3)
        );
        before = evidence.events.last().map(|event| event.key);
    }
}

#[test]
fn a_small_node_stays_within_its_budget_and_accepts_events_while_a_shore_site_is_unreachable() {
    let small = 0;
    let mut fleet = start_fleet(&[("port-a", 5), ("port-b", 1)], |host| {
        if host == small { 400 } else { 9000 }
    });
    fleet.network.isolated = [5].into();
    for _ in 0..20 {
        fleet.submit_contributions(1, build_filler(fleet.now.unix_ms));
        fleet.run_for(REPAIR_MS + TIMELY_MS);
        assert!(count_evidence(&fleet, small) < 400);
        try_submit_event(&mut fleet, small).unwrap();
    }
    assert!(count_evidence(&fleet, 1) > 20 * 128);
    assert!(list_problem_kinds(&mut fleet, "port-a").contains(&"disk_small".to_owned()));
    let node = fleet.get_identity(small).node;
    let view = &fleet.get_mesh(1).context.membership.view;
    assert_eq!(view.order[view.capable_count..], [node]);
}

#[test]
fn full_archives_stop_their_site_after_a_warning_and_larger_budgets_resume_it() {
    let mut fleet = start_fleet(&[("port", 6)], |host| if host < 5 { 1000 } else { 900 });
    for round in 0..8 {
        try_submit_event(&mut fleet, 5).unwrap();
        let is_predicted =
            list_problem_kinds(&mut fleet, "port").contains(&"archive_filling".to_owned());
        assert!(is_predicted || round < 3);
        fleet.submit_contributions(0, build_filler(fleet.now.unix_ms));
        fleet.run_for(10 * REPAIR_MS);
    }
    assert_eq!(
        try_submit_event(&mut fleet, 5),
        Err(SubmitError::ArchivesFull)
    );
    for host in 0..3 {
        fleet.hosts[host].config.disk_budget_mib = Some(5000);
        fleet.restart_host(host);
    }
    fleet.run_for(20_000);
    (0..3)
        .chain([5])
        .for_each(|host| try_submit_event(&mut fleet, host).unwrap());
}

#[test]
fn an_exhausted_node_refuses_the_evidence_of_peers_until_it_has_room() {
    let mut fleet = start_fleet(&[("port", 3)], |host| if host == 2 { 100 } else { 1000 });
    for _ in 0..3 {
        fleet.submit_contributions(0, build_filler(fleet.now.unix_ms));
        fleet.run_for(TIMELY_MS);
    }
    assert_eq!(count_evidence(&fleet, 2), 128);
    assert!(fleet.count_drops(2, "record_over_budget") > 0);
    fleet.hosts[2].storage.lock_content().bytes_per_entry = 1;
    fleet.run_until(10_000, |fleet| count_evidence(fleet, 2) == 384);
}

#[test]
fn a_new_archive_fetches_the_history_and_indexes_its_own_old_entries_again() {
    let mut fleet = start_fleet(&[("port", 7)], |_| 1000);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(5, &key, 0..2);
    fleet.submit_events(6, &key, 2..3);
    age_fleet(&mut fleet);
    fleet.hosts[6].config.disk_budget_mib = Some(2000);
    fleet.restart_host(6);
    fleet.run_for(20_000);
    assert_eq!(
        fleet
            .get_mesh(6)
            .get_score(&key, START_MS + 9)
            .unwrap()
            .score,
        3.0
    );
}

#[test]
fn old_entries_of_a_returned_leaf_reach_the_archives() {
    let mut fleet = start_fleet(&[("port", 20)], |_| 1000);
    let key = build_key(SMALL_RULE, "target");
    let origin = 19;
    fleet.network.isolated = [origin].into();
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(origin, &key, 2..3);
    age_fleet(&mut fleet);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn a_node_does_not_take_its_own_copy_for_a_second_source_after_deleting_the_other() {
    let mut fleet = start_fleet(&[("port", 7)], |_| 1000);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(5, &key, 0..2);
    fleet.submit_events(6, &key, 0..2);
    age_fleet(&mut fleet);
    // Host 5 acknowledged everything. Host 6 has only its own copies and the late event.
    let site = fleet.get_identity(6).site;
    fleet
        .get_mesh(6)
        .replicas
        .get_engine(&site)
        .unwrap()
        .clear();
    fleet.restart_host(6);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(5, &key, 2..3);
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
fn a_small_node_feeds_the_ring_no_copy_whose_original_it_has_deleted() {
    let mut fleet = start_fleet(&[("port", 5)], |host| if host < 3 { 1000 } else { 100 });
    let (copied, attack) = (
        build_key(SMALL_RULE, "copied"),
        build_key(SMALL_RULE, "attack"),
    );
    fleet.submit_events(3, &copied, 0..2);
    fleet.submit_events(3, &attack, 0..2);
    fleet.run_for(SWEEP_MS);
    for count in [96, 30] {
        fleet.submit_contributions(0, build_filler(fleet.now.unix_ms)[..count].to_vec());
        fleet.run_for(5 * REPAIR_MS);
    }
    (0..3).for_each(|host| fleet.stop_host(host));
    fleet.run_for(REPAIR_MS);
    // Host 3 acknowledges every event of `copied`.
    fleet.submit_events(4, &copied, 0..2);
    fleet.submit_events(3, &copied, 2..3);
    fleet.submit_events(4, &attack, 2..3);
    fleet.expect_no_alert(&copied, REPAIR_MS);
    (0..3).for_each(|host| fleet.restart_host(host));
    fleet.expect_alert(&attack, REPAIR_MS);
    fleet.expect_no_alert(&copied, REPAIR_MS);
}

/// The hosts of the vessel in [`start_fleet_with_small_mirror`].
const VESSEL_HOSTS: [HostIndex; 2] = [4, 5];

/// Starts a port with three archives, whose only open node is small and mirrors a vessel.
fn start_fleet_with_small_mirror() -> Fleet {
    let mut fleet = Fleet::create(&[("port", 4), ("vessel", 2)]);
    (0..3).for_each(|host| fleet.hosts[host].interface.is_open = false);
    fleet.configure_hosts();
    fleet.hosts[3].storage.lock_content().bytes_per_entry = 1 << 20;
    fleet.hosts[3].config.disk_budget_mib = Some(100);
    fleet.start_hosts();
    fleet.run_for(REPAIR_MS);
    fleet
}

/// Makes the mirror delete the evidence so far, and restarts the ring owners, which then lack it too.
fn overfill_small_mirror(fleet: &mut Fleet) {
    fleet.run_for(SWEEP_MS);
    for count in [96, 30] {
        let filler = build_filler(fleet.now.unix_ms)[..count].to_vec();
        fleet.submit_contributions(VESSEL_HOSTS[1], filler);
        fleet.run_for(5 * REPAIR_MS);
    }
    assert!(!fleet.get_mesh(3).context.logs.has_history_from(START_MS));
    (0..3).for_each(|host| fleet.restart_host(host));
    fleet.run_for(4 * REPAIR_MS);
}

#[test]
fn a_small_mirror_feeds_the_ring_no_copy_whose_original_it_has_deleted() {
    let [first, second] = VESSEL_HOSTS;
    let mut fleet = start_fleet_with_small_mirror();
    let [copied, attack] = ["copied", "attack"].map(|name| build_key(SMALL_RULE, name));
    fleet.submit_events(first, &copied, 0..2);
    fleet.submit_events(first, &attack, 0..2);
    overfill_small_mirror(&mut fleet);
    // The first node acknowledges every event of `copied`.
    fleet.submit_events(second, &copied, 0..2);
    fleet.submit_events(first, &copied, 2..3);
    fleet.submit_events(second, &attack, 2..3);
    fleet.expect_no_alert(&copied, 6 * REPAIR_MS);
    assert!(fleet.has_verified_alert(fleet.console, &attack));
}

#[test]
fn a_small_mirror_feeds_the_ring_a_late_event_that_completes_an_episode_of_the_port() {
    let mut fleet = start_fleet_with_small_mirror();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    for host in VESSEL_HOSTS {
        fleet.submit_events(host, &build_key(SMALL_RULE, "other"), 0..1);
    }
    overfill_small_mirror(&mut fleet);
    fleet.submit_events(VESSEL_HOSTS[0], &key, 2..3);
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn copies_from_a_small_mirror_hide_no_episode_with_later_events_of_the_port() {
    let [first, second] = VESSEL_HOSTS;
    let mut fleet = start_fleet_with_small_mirror();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(first, &key, 0..2);
    overfill_small_mirror(&mut fleet);
    fleet.submit_events(second, &key, 0..2);
    fleet.submit_events(first, &key, 2..3);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(0, &key, 3..6);
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn a_small_mirror_causes_no_false_alert_with_copies_that_name_one_host() {
    let [first, second] = VESSEL_HOSTS;
    let mut fleet = start_fleet_with_small_mirror();
    let key = build_key(SMALL_RULE, "target");
    submit_host_events(&mut fleet, first, ONE_HOST, 0..2);
    overfill_small_mirror(&mut fleet);
    submit_host_events(&mut fleet, second, ONE_HOST, 0..2);
    submit_host_events(&mut fleet, first, ONE_HOST, 2..3);
    fleet.expect_no_alert(&key, 6 * REPAIR_MS);
}

#[test]
fn behind_a_firewall_the_open_nodes_keep_the_history_unless_they_are_small() {
    for budgets_mib in [[150; 3], [100, 100, 150]] {
        let mut fleet = Fleet::create(&[("port", 8), ("vessel", 1)]);
        (0..5).for_each(|host| fleet.hosts[host].interface.is_open = false);
        fleet.configure_hosts();
        for (host, budget_mib) in
            (fleet.hosts.iter_mut()).zip([150; 5].into_iter().chain(budgets_mib))
        {
            host.storage.lock_content().bytes_per_entry = 1 << 20;
            host.config.disk_budget_mib = Some(budget_mib);
        }
        fleet.start_hosts();
        fleet.run_for(REPAIR_MS);
        let (vessel, key) = (8, build_key(SMALL_RULE, "target"));
        fleet.network.isolated = [vessel].into();
        fleet.submit_events(0, &key, 0..2);
        fleet.submit_events(vessel, &key, 2..3);
        fleet.run_for(SWEEP_MS);
        fleet.submit_contributions(1, build_filler(fleet.now.unix_ms)[..96].to_vec());
        fleet.run_for(5 * REPAIR_MS);
        fleet.submit_contributions(1, build_filler(fleet.now.unix_ms)[..30].to_vec());
        fleet.run_for(5 * REPAIR_MS);
        let counts = [5, 6, 7].map(|host| count_evidence(&fleet, host) == 128);
        assert_eq!(counts, budgets_mib.map(|budget_mib| budget_mib == 150));
        fleet.network.isolated.clear();
        fleet.expect_alert(&key, 30_000);
    }
}

#[test]
fn a_former_mirror_deletes_its_copy_when_it_needs_the_space_and_fetches_it_again() {
    let mut fleet = start_fleet(&[("port", 4), ("vessel", 1)], |_| 200);
    fleet.submit_contributions(4, build_filler(fleet.now.unix_ms));
    for _ in 0..2 {
        fleet.stop_host(0);
        fleet.run_for(REPAIR_MS);
        assert_eq!(count_stored_entries(&fleet, 3, Stream::Evidence), 128);
        fleet.restart_host(0);
        fleet.run_for(5 * REPAIR_MS);
        assert_eq!(count_stored_entries(&fleet, 3, Stream::Evidence), 0);
    }
}

#[test]
fn a_small_archive_fetches_its_history_as_soon_as_other_files_are_deleted() {
    let mut fleet = start_fleet(&[("port", 4)], |host| if host == 3 { 100 } else { 1000 });
    fleet.submit_events(0, &build_key(LARGE_RULE, "target"), 0..2);
    fleet.get_mesh(3).set_external_bytes(85 << 20);
    fleet.run_until(60_000, |fleet| {
        !fleet.get_mesh(3).context.logs.has_history_from(START_MS)
    });
    fleet.get_mesh(3).set_external_bytes(0);
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.get_mesh(3).context.logs.has_history_from(i64::MIN)
    });
}

#[test]
fn a_node_that_has_never_heard_a_dead_archive_forwards_old_lookups_to_a_true_one() {
    let mut fleet = start_fleet(&[("port", 16)], |_| 1000);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(0, &key, 0..3);
    age_fleet(&mut fleet);
    fleet.stop_host(4);
    for host in 6..16 {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.restart_host(host);
        fleet.run_for(REPAIR_MS);
        let lookup = Lookup::Score(key.clone(), START_MS + 9);
        let archive = fleet.get_mesh(host).find_holder(&lookup).unwrap();
        assert!((0..4).any(|index| fleet.get_identity(index).node == archive));
    }
}

#[test]
fn former_archives_keep_the_history_until_their_successors_have_it() {
    let mut fleet = start_fleet(&[("port", 11)], |host| if host < 5 { 2000 } else { 1000 });
    for index in 0..4 {
        fleet.submit_contributions(10, build_filler(START_MS - index));
    }
    age_fleet(&mut fleet);
    fleet.stop_host(10);
    for host in 0..5 {
        // The backlog channel to each peer stalls at its first piece, so the successors become ready.
        let mut stalled = std::collections::BTreeSet::new();
        fleet.add_filter(host, move |recipient, payload| {
            if matches!(payload, Payload::Pieces(Priority::Backlog, _)) {
                stalled.insert(recipient);
            }
            !(is_backlog(payload) && stalled.contains(&recipient))
        });
    }
    for host in 5..10 {
        fleet.hosts[host].config.disk_budget_mib = Some(3000);
        fleet.restart_host(host);
    }
    fleet.run_for(5 * REPAIR_MS);
    for host in 0..5 {
        fleet.hosts[host].filters.clear();
        fleet.restart_host(host);
    }
    fleet.run_for(5 * REPAIR_MS);
    let has_history = Vec::from_iter((0..10).map(|host| count_evidence(&fleet, host) >= 512));
    assert_eq!(has_history, [[false; 5], [true; 5]].concat());
}

#[test]
fn a_node_keeps_old_evidence_until_it_has_sent_it_to_a_returned_archive() {
    let mut fleet = start_fleet(&[("port", 9)], |host| if host < 5 { 2000 } else { 1000 });
    let (holder, origin) = (7, 8);
    fleet.network.isolated = (5..9).collect();
    fleet.run_for(REPAIR_MS);
    fleet.submit_contributions(origin, build_filler(START_MS));
    age_fleet(&mut fleet);
    for host in [5, 6, origin] {
        fleet.stop_host(host);
    }
    ThrottledBacklog::install(&mut fleet, holder, 0);
    fleet.network.isolated.clear();
    fleet.run_for(5 * REPAIR_MS);
    fleet.hosts[holder].filters.clear();
    fleet.restart_host(holder);
    fleet.run_for(5 * REPAIR_MS);
    let has_history = [0, 4, holder].map(|host| count_evidence(&fleet, host) >= 128);
    assert_eq!(has_history, [true, true, false]);
}

#[test]
fn a_backlog_toward_another_node_does_not_delay_a_handoff() {
    let mut fleet = start_fleet(&[("port", 8)], |host| if host < 5 { 2000 } else { 1000 });
    let (holder, origin, stalled) = (6, 7, 5);
    fleet.network.isolated = (5..8).collect();
    fleet.run_for(REPAIR_MS);
    fleet.submit_contributions(origin, build_filler(START_MS));
    age_fleet(&mut fleet);
    fleet.stop_host(origin);
    // This node subscribes to the holder, which keeps a backlog in flight toward it.
    fleet.hosts[stalled].storage = MemoryStorage::default();
    fleet.add_filter(stalled, |_, payload| {
        if let Payload::Message(Message::Heartbeat { received_bytes, .. }) = payload {
            received_bytes[Priority::Backlog as usize] = 0;
        }
        true
    });
    fleet.restart_host(stalled);
    fleet.network.isolated.clear();
    let Identity { site, node, .. } = *fleet.get_identity(holder);
    for _ in 0..5 * REPAIR_MS / 500 {
        fleet.apply_input(stalled, |mesh, _| {
            if let Some(connection) =
                crate::site::tree::require_member_link(&mut mesh.context, node)
            {
                let purpose = crate::wire::Purpose::Tree;
                (mesh.replicator).require_subscription(
                    &mut mesh.context,
                    (site, connection),
                    purpose,
                );
            }
        });
        fleet.run_for(500);
    }
    let has_history = [0, 4, holder].map(|host| count_evidence(&fleet, host) >= 128);
    assert_eq!(has_history, [true, true, false]);
}

#[test]
fn shore_sites_with_room_decide_the_episodes_of_one_that_exceeds_its_budget() {
    let names = ["port-a", "port-b", "port-c", "port-d", "port-e"];
    for (port_count, exhausted) in [(2, 0), (2, 1), (5, 0), (5, 1), (5, 2)] {
        let mut sites = Vec::from_iter(names[..port_count].iter().map(|name| (*name, 1)));
        sites.push(("vessel", 1));
        let mut fleet = start_fleet(&sites, |_| 1000);
        let vessel = port_count;
        let keys =
            Vec::from_iter((0..20).map(|index| build_key(SMALL_RULE, &format!("target-{index}"))));
        fleet.network.isolated = [vessel].into();
        for (index, key) in keys.iter().enumerate() {
            fleet.submit_events(index % port_count, key, 0..2);
            fleet.submit_events(vessel, key, 2..3);
        }
        fleet.run_for(TIMELY_MS);
        fleet.get_mesh(exhausted).set_external_bytes(1000 << 20);
        fleet.run_for(TIMELY_MS);
        fleet.network.isolated.clear();
        keys.iter().for_each(|key| fleet.expect_alert(key, 30_000));
    }
}

#[test]
fn a_shore_that_exceeds_every_budget_decides_the_refused_evidence_once_it_has_room() {
    for sites in [
        &[("port", 1), ("vessel", 1)][..],
        &[("port", 3), ("vessel", 1)],
        &[("port-a", 1), ("port-b", 1), ("vessel", 1)],
    ] {
        let mut fleet = start_fleet(sites, |_| 1000);
        let (vessel, key) = (fleet.console - 1, build_key(SMALL_RULE, "target"));
        fleet.submit_events(0, &key, 0..2);
        fleet.run_for(TIMELY_MS);
        (0..vessel).for_each(|host| fleet.get_mesh(host).set_external_bytes(1000 << 20));
        fleet.run_for(TIMELY_MS);
        fleet.submit_events(vessel, &key, 2..3);
        fleet.expect_no_alert(&key, 2 * SWEEP_MS);
        fleet.get_mesh(vessel - 1).set_external_bytes(0);
        fleet.expect_alert(&key, 30_000);
    }
}

#[test]
fn a_burst_of_events_leaves_a_full_archive_room_for_the_backlog_of_a_vessel() {
    let mut fleet = start_fleet(&[("port", 1), ("vessel", 1)], |_| 1);
    (fleet.hosts.iter()).for_each(|host| host.storage.lock_content().bytes_per_entry = 128);
    let (vessel, key) = (1, build_key(SMALL_RULE, "target"));
    fleet.network.isolated = [vessel].into();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(vessel, &key, 2..3);
    // 100 batches exceed the budget, and take less than the interval of its timer.
    for index in 0..100 {
        let observations =
            Vec::from_iter(build_filler(START_MS - index).iter().map(build_observation));
        _ = fleet.apply_input(0, |mesh, now| mesh.submit_observations(now, &observations));
        fleet.run_for(2);
    }
    fleet.run_for(TIMELY_MS);
    assert!(try_submit_event(&mut fleet, 0).is_err());
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn a_node_keeps_old_evidence_while_the_returned_archives_exceed_their_budgets() {
    let mut fleet = start_fleet(&[("port", 24)], |host| if host < 5 { 2000 } else { 1000 });
    let (holder, origin) = (22, 23);
    fleet.network.isolated = [holder, origin].into();
    fleet.run_for(REPAIR_MS);
    fleet.submit_contributions(origin, build_filler(START_MS));
    age_fleet(&mut fleet);
    fleet.stop_host(origin);
    (0..5).for_each(|host| fleet.get_mesh(host).set_external_bytes(2000 << 20));
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated.clear();
    fleet.run_for(4 * REPAIR_MS);
    (0..5).for_each(|host| fleet.get_mesh(host).set_external_bytes(0));
    fleet.run_for(4 * REPAIR_MS);
    let has_history = [0, 4, holder].map(|host| count_evidence(&fleet, host) >= 128);
    assert_eq!(has_history, [true, true, false]);
}

#[test]
fn a_former_mirror_keeps_its_copy_while_the_mirrors_exceed_their_budgets() {
    let mut fleet = start_fleet(&[("port", 4), ("vessel", 1)], |_| 200);
    let (former_mirror, vessel) = (3, 4);
    (0..3).for_each(|host| fleet.stop_host(host));
    fleet.run_for(REPAIR_MS);
    fleet.submit_contributions(vessel, build_filler(fleet.now.unix_ms));
    fleet.run_for(REPAIR_MS);
    fleet.stop_host(vessel);
    (0..3).for_each(|host| fleet.restart_host(host));
    (0..4).for_each(|host| fleet.get_mesh(host).set_external_bytes(200 << 20));
    fleet.run_for(10 * REPAIR_MS);
    (0..3).for_each(|host| fleet.get_mesh(host).set_external_bytes(0));
    fleet.run_for(10 * REPAIR_MS);
    let counts =
        [0, former_mirror].map(|host| count_stored_entries(&fleet, host, Stream::Evidence));
    assert_eq!(counts, [128, 0]);
}

#[test]
fn a_small_node_accepts_events_although_some_of_its_peers_evidence_is_dated_ahead() {
    let (archive, small) = (0, 3);
    let mut fleet = start_fleet(
        &[("port", 4)],
        |host| if host == small { 2000 } else { 9000 },
    );
    for round in 0..32 {
        let mut contributions = build_filler(fleet.now.unix_ms);
        // One event in each chunk.
        for index in [0, 64] {
            contributions[index].time_ms += DAY_MS / 3;
        }
        fleet.submit_contributions(archive, contributions);
        fleet.run_for(REPAIR_MS);
        assert_eq!(try_submit_event(&mut fleet, small), Ok(()), "round {round}");
    }
    assert!(count_evidence(&fleet, archive) > 32 * 128);
    let key = build_key(SMALL_RULE, "target");
    let contributions = build_contributions(&key, 0..3).into_iter();
    let time_ms = fleet.now.unix_ms;
    for (host, contribution) in [small, small, archive].into_iter().zip(contributions) {
        fleet.submit_contributions(
            host,
            vec![Contribution {
                time_ms,
                ..contribution
            }],
        );
    }
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn old_lookups_avoid_an_archive_that_exceeds_its_budget() {
    let mut fleet = start_fleet(&[("port", 7)], |_| 1000);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(5, &key, 0..3);
    age_fleet(&mut fleet);
    fleet.get_mesh(0).set_external_bytes(1000 << 20);
    fleet.run_for(TIMELY_MS);
    let archive = fleet
        .get_mesh(6)
        .find_holder(&Lookup::Score(key, START_MS + 9));
    assert_eq!(archive, Some(fleet.get_identity(1).node));
}

#[test]
fn a_node_that_exceeds_its_budget_ranks_after_those_that_are_only_small() {
    let mut fleet = start_fleet(&[("port", 6)], |host| if host < 3 { 1000 } else { 100 });
    for (host, used_mib) in [(3, 100), (4, 85), (5, 85)] {
        fleet.get_mesh(host).set_external_bytes(used_mib << 20);
    }
    fleet.run_for(REPAIR_MS);
    let expected = [4, 5, 3].map(|host| fleet.get_identity(host).node);
    let view = &fleet.get_mesh(0).context.membership.view;
    assert_eq!(view.order[view.capable_count..], expected);
}

#[test]
fn a_peer_gets_a_score_that_takes_several_slices() {
    const EVENT_COUNT: u32 = 70_000;
    let mut fleet = Fleet::start(&[("port", 2)]);
    // No flood of this rule is thinned.
    let pack = ControlCommand::PublishRules(build_rule_pack(&[(SMALL_RULE, 2 * EVENT_COUNT)]));
    fleet.submit_command(0, pack).unwrap();
    fleet.run_for(TIMELY_MS);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..EVENT_COUNT);
    fleet.run_for(TIMELY_MS);
    let (archive, at_ms) = (
        fleet.get_identity(0).node,
        START_MS + i64::from(EVENT_COUNT),
    );
    let mut query = hmesh_correlate::ScoreQuery::new(key.clone(), at_ms);
    assert!(fleet.get_mesh(0).poll_score(&mut query).is_pending());
    fleet.apply_input(1, |mesh, now| {
        mesh.request_lookup(now, "port", Some(archive), Lookup::Score(key, at_ms))
    });
    fleet.run_for(1000);
    let (_, answer) = fleet.hosts[1].lookup_answers.pop_last().unwrap();
    assert!(
        matches!(&answer, Some(LookupAnswer::Score(reply)) if reply.score == f64::from(EVENT_COUNT)),
        "{answer:?}"
    );
}

#[test]
fn a_site_that_retires_one_of_three_large_archives_refuses_events_until_it_has_a_third_again() {
    let mut fleet = start_fleet(&[("port", 6)], |host| if host < 3 { 5000 } else { 400 });
    for _ in 0..4 {
        fleet.submit_contributions(0, build_filler(fleet.now.unix_ms));
        fleet.run_for(REPAIR_MS);
    }
    fleet.stop_host(2);
    fleet.run_for(2 * REPAIR_MS);
    try_submit_event(&mut fleet, 0).unwrap();
    let node = fleet.get_identity(2).node;
    (fleet.submit_command(fleet.console, ControlCommand::Retire { node })).unwrap();
    fleet.run_for(2 * REPAIR_MS);
    let result = try_submit_event(&mut fleet, 0);
    assert_eq!(result, Err(SubmitError::ArchivesFull));
    fleet.hosts[3].config.disk_budget_mib = Some(5000);
    fleet.restart_host(3);
    fleet.run_for(REPAIR_MS);
    try_submit_event(&mut fleet, 0).unwrap();
}

/// Returns a port whose small holders 3 to 6 have a floor in the future. Hosts 0 to 2 are its large
/// archives, and host 0 has acknowledged three events of the user `archived`.
fn start_port_with_future_floors() -> Fleet {
    let mut fleet = start_fleet(&[("port", 7)], |host| if host < 3 { 9000 } else { 400 });
    (0..7).for_each(|host| fleet.hosts[host].config.archive_count = 7);
    restart_fleet_after(&mut fleet, 0);
    fleet.submit_events(0, &build_key(SMALL_RULE, "archived"), 0..3);
    for _ in 0..4 {
        let mut contributions = build_filler(fleet.now.unix_ms)[..96].to_vec();
        for contribution in contributions.iter_mut().step_by(16) {
            contribution.time_ms += DAY_MS / 3;
        }
        fleet.submit_contributions(0, contributions);
        fleet.run_for(REPAIR_MS);
    }
    fleet.run_for(6 * REPAIR_MS);
    let now_ms = fleet.now.unix_ms;
    assert!((3..7).all(|host| fleet.get_mesh(host).context.logs.history.floor_ms > now_ms));
    fleet
}

/// Submits the events `indexes` of `key`, dated from `start_ms` on.
fn submit_events_from(
    fleet: &mut Fleet,
    host: HostIndex,
    key: &Key,
    start_ms: i64,
    indexes: std::ops::Range<u32>,
) {
    let mut contributions = build_contributions(key, indexes);
    (contributions.iter_mut()).for_each(|event| event.time_ms += start_ms - START_MS);
    fleet.submit_contributions(host, contributions);
}

#[test]
fn a_cut_off_side_with_future_floors_detects_an_attack_without_hosts() {
    let mut fleet = start_port_with_future_floors();
    fleet.network.isolated = [0, 1, 2].into();
    fleet.run_for(REPAIR_MS);
    let (key, start_ms) = (build_key(SMALL_RULE, "attack"), fleet.now.unix_ms);
    submit_events_from(&mut fleet, 3, &key, start_ms, 0..2);
    fleet.run_for(5 * REPAIR_MS);
    submit_events_from(&mut fleet, 4, &key, start_ms, 2..3);
    fleet.run_for(REPAIR_MS);
    assert!(
        (3..7).any(|host| fleet.has_verified_alert(host, &key)),
        "the side with future floors has no alert"
    );
}

#[test]
fn future_floors_cause_no_false_alert_and_the_archives_decide_after_the_heal() {
    let mut fleet = start_port_with_future_floors();
    fleet.network.isolated = [0, 1, 2].into();
    fleet.run_for(REPAIR_MS);
    let start_ms = fleet.now.unix_ms;
    let [copied, attack] = ["copied", "attack"].map(|name| build_key(SMALL_RULE, name));
    submit_events_from(&mut fleet, 3, &copied, start_ms, 0..2);
    submit_events_from(&mut fleet, 3, &attack, start_ms, 0..2);
    fleet.run_for(5 * REPAIR_MS);
    // Host 3 acknowledges every event of `copied`.
    submit_events_from(&mut fleet, 4, &copied, start_ms, 0..2);
    submit_events_from(&mut fleet, 3, &copied, start_ms, 2..3);
    submit_events_from(&mut fleet, 4, &attack, start_ms, 2..3);
    fleet.expect_no_alert(&copied, REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.expect_alert(&attack, 30_000);
    fleet.expect_no_alert(&copied, REPAIR_MS);
}

#[test]
fn a_cut_off_side_with_future_floors_takes_no_copy_of_an_archive_s_event_for_a_second_source() {
    let mut fleet = start_port_with_future_floors();
    let key = build_key(SMALL_RULE, "archived");
    fleet.network.isolated = [0, 1, 2].into();
    fleet.run_for(5 * REPAIR_MS);
    fleet.submit_events(3, &key, 0..2);
    fleet.submit_events(4, &key, 2..3);
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
fn emptied_archives_copy_the_history_from_one_that_exceeds_its_budget() {
    let mut fleet = start_fleet(&[("port", 20)], |host| if host < 3 { 2000 } else { 100 });
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(0, &key, 0..3);
    (0..6).for_each(|index| fleet.submit_contributions(0, build_filler(START_MS - index)));
    age_fleet(&mut fleet);
    fleet.get_mesh(0).set_external_bytes(2000 << 20);
    fleet.run_for(TIMELY_MS);
    let backlog = ThrottledBacklog::install(&mut fleet, 0, 1);
    for host in 1..3 {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.restart_host(host);
    }
    // The backlog has 13 chunks of host 0 and one of each other host, and two pass in a second.
    for _ in 0..REPAIR_MS / 1500 {
        backlog.run_for(&mut fleet, 500);
        for host in 1..3 {
            let mesh = fleet.get_mesh(host);
            if mesh.get_status().ready && !mesh.is_copying_history() {
                let entry_count = mesh.context.counters.merged_contributions;
                assert!(
                    entry_count >= 6 * 128,
                    "host {host} has {entry_count} entries"
                );
            }
        }
    }
    for host in 1..3 {
        let reply = fleet.get_mesh(host).get_score(&key, START_MS + 9);
        assert_eq!(reply.map(|reply| reply.score), Some(3.0));
    }
}

#[test]
fn a_floor_that_a_wrong_clock_has_set_ends_with_the_correction_of_that_clock() {
    let small = 3;
    let mut fleet = start_fleet(
        &[("port", 4)],
        |host| if host == small { 100 } else { 1000 },
    );
    fleet.hosts[small].clock_offset_ms = 30 * DAY_MS;
    fleet.get_mesh(small).set_external_bytes(85 << 20);
    fleet.run_for(REPAIR_MS);
    // The usage stays above the share at which any floor ends.
    fleet.get_mesh(small).set_external_bytes(50 << 20);
    fleet.run_for(TIMELY_MS);
    fleet.hosts[small].clock_offset_ms = 0;
    fleet.run_for(REPAIR_MS);
    let (key, start_ms) = (build_key(SMALL_RULE, "target"), fleet.now.unix_ms);
    submit_events_from(&mut fleet, 0, &key, start_ms, 0..2);
    fleet.run_for(2 * REPAIR_MS);
    let reply = fleet.get_mesh(small).get_score(&key, start_ms + 9);
    let reply = reply.expect("the node has kept the floor of its wrong clock");
    assert_eq!(reply.score, 2.0);
}

#[test]
fn a_clock_that_steps_back_does_not_lower_the_floor() {
    let small = 3;
    let mut fleet = start_fleet(
        &[("port", 4)],
        |host| if host == small { 100 } else { 1000 },
    );
    fleet.get_mesh(small).set_external_bytes(85 << 20);
    fleet.run_for(REPAIR_MS);
    fleet.get_mesh(small).set_external_bytes(50 << 20);
    fleet.run_for(TIMELY_MS);
    let floor_ms = fleet.get_mesh(small).context.logs.history.floor_ms;
    assert!(floor_ms > START_MS - DAY_MS);
    fleet.hosts[small].clock_offset_ms = -5 * DAY_MS;
    fleet.run_for(REPAIR_MS);
    assert!(fleet.get_mesh(small).context.logs.history.floor_ms >= floor_ms);
    fleet.get_mesh(small).set_external_bytes(85 << 20);
    fleet.run_for(TIMELY_MS);
    assert!(fleet.get_mesh(small).context.logs.history.floor_ms >= floor_ms);
}

/// Returns the score that the API of `host` serves: its own, or else an archive's.
pub(super) fn fetch_score(
    fleet: &mut Fleet,
    host: HostIndex,
    key: &Key,
    at_ms: i64,
) -> Option<f64> {
    if let Some(reply) = fleet.get_mesh(host).get_score(key, at_ms) {
        return Some(reply.score);
    }
    let site = fleet.get_identity(host).site_name.clone();
    fleet.hosts[host].lookup_answers.clear();
    fleet.apply_input(host, |mesh, now| {
        mesh.request_lookup(now, &site, None, Lookup::Score(key.clone(), at_ms))
    });
    fleet.run_until(TIMELY_MS, |fleet| {
        !fleet.hosts[host].lookup_answers.is_empty()
    });
    match fleet.hosts[host].lookup_answers.pop_last()?.1? {
        LookupAnswer::Score(reply) => Some(reply.score),
        _ => None,
    }
}

#[test]
fn a_score_that_an_archive_answers_includes_the_last_event_of_the_asking_node() {
    let small = 15;
    let mut fleet = start_fleet(&[("port", 16)], |host| if host < 5 { 1000 } else { 100 });
    fleet.get_mesh(small).set_external_bytes(85 << 20);
    fleet.run_for(REPAIR_MS);
    // Otherwise its own 20 events would use up its budget.
    fleet.hosts[small].storage.lock_content().bytes_per_entry = 1 << 10;
    for index in 0..20 {
        let (key, start_ms) = (build_key(LARGE_RULE, &index.to_string()), fleet.now.unix_ms);
        submit_events_from(&mut fleet, small, &key, start_ms, 0..1);
        assert!(fleet.get_mesh(small).get_score(&key, start_ms).is_none());
        let score = fetch_score(&mut fleet, small, &key, start_ms);
        assert_eq!(score, Some(1.0), "the archive's score omits the event");
        fleet.run_for(130);
    }
}

#[test]
fn a_split_vessel_whose_mirror_lacks_history_decides_after_its_heal() {
    let mut fleet = Fleet::create(&[("port", 6), ("vessel", 2)]);
    let (mirror, key) = (5, build_key(SMALL_RULE, "target"));
    (0..mirror).for_each(|host| fleet.hosts[host].interface.is_open = false);
    fleet.configure_hosts();
    fleet.hosts[mirror].config.disk_budget_mib = Some(100);
    fleet.start_hosts();
    fleet.get_mesh(mirror).set_external_bytes(85 << 20);
    fleet.run_for(5 * REPAIR_MS);
    fleet.network.cut_pair = Some([6, 7]);
    fleet.run_for(REPAIR_MS);
    let start_ms = fleet.now.unix_ms;
    submit_events_from(&mut fleet, 6, &key, start_ms, 0..2);
    submit_events_from(&mut fleet, 7, &key, start_ms, 2..3);
    fleet.run_for(SWEEP_MS);
    fleet.network.cut_pair = None;
    fleet.expect_alert(&key, 30_000);
}

/// Returns how many of `hosts` store each evidence entry of `origin`, at least.
fn count_copies(fleet: &Fleet, origin: HostIndex, hosts: std::ops::Range<HostIndex>) -> usize {
    let node = fleet.get_identity(origin).node;
    let content = fleet.hosts[origin].storage.lock_content();
    let own_chunks = Vec::from_iter(
        (content.chunks.iter())
            .filter(|((log, _), _)| log.origin == node && log.stream.is_evidence())
            .map(|(id, record)| (*id, record.entries.count())),
    );
    drop(content);
    let count_hosts = |(id, entry_count): &(_, u64)| {
        let has_chunk = |host: &HostIndex| {
            let content = fleet.hosts[*host].storage.lock_content();
            (content.chunks.get(id)).is_some_and(|record| record.entries.count() == *entry_count)
        };
        hosts.clone().filter(has_chunk).count()
    };
    own_chunks.iter().map(count_hosts).min().unwrap()
}

#[test]
fn stand_ins_without_archives_delete_nothing_and_the_site_refuses_events_once_none_has_room() {
    let mut fleet = start_fleet(&[("port", 14)], |host| if host < 5 { 90_000 } else { 2000 });
    fleet.run_for(4 * REPAIR_MS);
    (0..5).for_each(|host| fleet.stop_host(host));
    fleet.run_for(REPAIR_MS);
    let mut entry_count = 0;
    let refusal = loop {
        let origin = 5 + entry_count / 64 % 9;
        if let Err(refusal) = fleet.get_mesh(origin).check_space() {
            break refusal;
        }
        let filler = build_filler(fleet.now.unix_ms)[..64].to_vec();
        fleet.submit_contributions(origin, filler);
        fleet.run_for(TIMELY_MS);
        entry_count += 64;
        assert!(
            entry_count < 9 * 2000,
            "the site accepts more than it can store"
        );
    };
    assert!(entry_count > 3500, "{refusal} after {entry_count} entries");
    fleet.run_for(REPAIR_MS);
    for origin in 5..14 {
        assert!(count_copies(&fleet, origin, 5..14) >= 3, "host {origin}");
    }

    (0..5).for_each(|host| fleet.restart_host(host));
    fleet.run_for(5 * REPAIR_MS);
    for origin in 5..14 {
        assert_eq!(count_copies(&fleet, origin, 0..5), 5);
        assert!(count_evidence(&fleet, origin) < 1600);
        assert_eq!(try_submit_event(&mut fleet, origin), Ok(()));
    }
}

#[test]
fn nearly_full_archives_delete_nothing_until_their_three_larger_successors_are_complete() {
    let mut fleet = start_fleet(&[("port", 9)], |host| if host < 5 { 610 } else { 600 });
    for index in 0..4 {
        fleet.submit_contributions(8, build_filler(START_MS - index));
    }
    age_fleet(&mut fleet);
    fleet.stop_host(8);
    for host in 0..5 {
        let mut stalled = std::collections::BTreeSet::new();
        fleet.add_filter(host, move |recipient, payload| {
            if matches!(payload, Payload::Pieces(Priority::Backlog, _)) {
                stalled.insert(recipient);
            }
            !(is_backlog(payload) && stalled.contains(&recipient))
        });
    }
    for host in 5..8 {
        fleet.hosts[host].config.disk_budget_mib = Some(3000);
        fleet.restart_host(host);
    }
    fleet.run_for(5 * REPAIR_MS);
    assert!((0..5).all(|host| count_evidence(&fleet, host) >= 512));
    for host in 0..5 {
        fleet.hosts[host].filters.clear();
        fleet.restart_host(host);
    }
    fleet.run_for(6 * REPAIR_MS);
    let has_history = Vec::from_iter((0..8).map(|host| count_evidence(&fleet, host) >= 512));
    assert_eq!(has_history, [&[false; 5][..], &[true; 3]].concat());
}

#[test]
fn a_side_of_leaves_that_cannot_store_its_history_keeps_detecting_with_old_evidence() {
    let mut fleet = start_fleet(&[("port", 12)], |host| if host < 5 { 900_000 } else { 1 });
    (5..12).for_each(|host| fleet.hosts[host].storage.lock_content().bytes_per_entry = 0);
    let keys = Vec::from_iter((5..12).map(|host| build_key(SMALL_RULE, &format!("old-{host}"))));
    for (host, key) in (5..12).zip(&keys) {
        fleet.submit_events(host, key, 0..2);
        for index in 0..32 {
            fleet.submit_contributions(host, build_filler(START_MS - 64 * host as i64 - index));
        }
    }
    fleet.run_for(6 * REPAIR_MS);
    (5..12).for_each(|host| fleet.hosts[host].storage.lock_content().bytes_per_entry = 40);
    fleet.network.isolated = (0..5).collect();
    fleet.run_for(3 * REPAIR_MS);
    for (index, key) in keys.iter().enumerate() {
        fleet.submit_events(5 + (index + 1) % 7, key, 2..3);
    }
    fleet.run_for(REPAIR_MS);
    for key in &keys {
        assert!((5..12).any(|host| fleet.has_verified_alert(host, key)));
    }
}

/// V3, open.
#[test]
#[should_panic(expected = "the side ignores its own events below its floors")]
fn a_side_without_archives_counts_its_own_events_below_an_earlier_floor() {
    let mut fleet = start_fleet(&[("port", 5)], |host| if host < 3 { 1000 } else { 100 });
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_observations(3, &build_named_events(&key, Some("first"), 0..2));
    fleet.run_for(SWEEP_MS);
    for count in [96, 30] {
        fleet.submit_contributions(0, build_filler(fleet.now.unix_ms)[..count].to_vec());
        fleet.run_for(5 * REPAIR_MS);
    }
    assert!(!fleet.get_mesh(3).context.logs.has_history_from(START_MS));
    let node = fleet.get_identity(3).node;
    let has_own_evidence = (fleet.hosts[3].storage.lock_content().chunks.values())
        .any(|record| record.log.origin == node && record.log.stream.is_evidence());
    assert!(has_own_evidence);
    fleet.network.isolated = [3, 4].into();
    fleet.run_for(REPAIR_MS);
    fleet.submit_observations(4, &build_named_events(&key, Some("second"), 2..3));
    fleet.run_for(REPAIR_MS);
    let has_side_alerted = (3..5).any(|host| fleet.has_verified_alert(host, &key));
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 60_000);
    assert!(
        has_side_alerted,
        "the side ignores its own events below its floors"
    );
}
