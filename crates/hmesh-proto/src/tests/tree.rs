//! The delay of the tree, and its repair.

use super::*;

const SITE_SIZE: usize = 12;
const HOLDER_COUNT: usize = 5;

/// Returns a fleet, the root of its tree and a leaf.
fn start_site() -> (Fleet, HostIndex, HostIndex) {
    let mut fleet = Fleet::start(&[("port", SITE_SIZE)]);
    let [root, leaf] = [0, SITE_SIZE - 1].map(|index| find_host(&mut fleet, index));
    (fleet, root, leaf)
}

fn find_host(fleet: &mut Fleet, role_index: usize) -> HostIndex {
    (0..SITE_SIZE)
        .find(|host| crate::routing::get_role_index(&fleet.get_mesh(*host).context) == role_index)
        .unwrap()
}

#[test]
fn steady_evidence_of_a_leaf_reaches_every_holder_at_once_and_causes_no_graft() {
    let (mut fleet, _, leaf) = start_site();
    for count in 1..=300 {
        fleet.submit_events(leaf, &build_key(LARGE_RULE, &format!("user-{count}")), 0..1);
        fleet.run_for(100);
        for host in 0..HOLDER_COUNT {
            assert_eq!(
                fleet.get_mesh(host).context.counters.merged_contributions,
                count
            );
        }
    }
    for host in 0..SITE_SIZE {
        assert_eq!(
            fleet.get_mesh(host).context.counters.grafts,
            0,
            "host {host}"
        );
    }
}

#[test]
fn a_copy_at_a_leaf_is_no_second_source() {
    let (mut fleet, root, leaf) = start_site();
    let keys = Vec::from_iter((0..60).map(|index| build_key(SMALL_RULE, &format!("user-{index}"))));
    for key in &keys {
        fleet.submit_events(root, key, 0..2);
    }
    for index in 0..keys.len() {
        fleet.submit_events(root, &keys[index], 2..3);
        fleet.run_for(100);
        fleet.submit_events(leaf, &keys[index.saturating_sub(2)], 2..3);
    }
    for key in &keys {
        fleet.expect_no_alert(key, 100);
    }
}

#[test]
fn stand_ins_decide_in_time_what_the_holders_had_received_before_they_all_failed() {
    const NODE_COUNT: usize = 100;
    for failure_delay_ms in [0, 500] {
        let mut fleet = Fleet::start(&[("port", NODE_COUNT)]);
        fleet.run_for(10_000);
        (0..HOLDER_COUNT).for_each(|host| fleet.suppress_own_verdicts(host));
        let mut event_count = 0;
        let mut submit_load = |fleet: &mut Fleet| {
            event_count += 1;
            fleet.submit_events(50, &build_key(SMALL_RULE, &event_count.to_string()), 0..1);
        };
        for _ in 0..40 {
            submit_load(&mut fleet);
            fleet.run_for(50);
        }
        let key = build_key(SMALL_RULE, "episode");
        fleet.submit_events(NODE_COUNT - 1, &key, 0..2);
        fleet.submit_events(NODE_COUNT - 2, &key, 2..3);
        let start_ms = fleet.now.monotonic_ms;
        fleet.run_for(failure_delay_ms);
        for host in 0..HOLDER_COUNT {
            assert!(fleet.get_mesh(host).context.membership.is_in_core());
            fleet.stop_host(host);
        }
        fleet.run_until(REPAIR_MS, |fleet| {
            submit_load(fleet);
            fleet.has_verified_alert(HOLDER_COUNT, &key)
        });
        let delay_ms = fleet.now.monotonic_ms - start_ms;
        assert!(delay_ms < TIMELY_MS, "{delay_ms} ms");
    }
}

#[test]
fn evidence_reaches_every_holder_in_time_although_one_link_of_the_tree_is_cut() {
    for indexes in [[0, 1], [0, 2], [1, SITE_SIZE - 1]] {
        let (mut fleet, ..) = start_site();
        let hosts = indexes.map(|index| find_host(&mut fleet, index));
        fleet.network.cut_pair = Some(hosts);
        fleet.run_for(20_000);
        for round in 1..=12 {
            let origin = hosts[round % 2];
            fleet.submit_events(origin, &build_key(LARGE_RULE, &round.to_string()), 0..1);
            fleet.run_for(5000);
            for host in 0..HOLDER_COUNT {
                let merged_count = fleet.get_mesh(host).context.counters.merged_contributions;
                assert_eq!(merged_count, round as u64, "host {host}, cut {indexes:?}");
            }
            fleet.run_for(10_000);
        }
    }
}

#[test]
fn a_paused_node_is_resuming_until_it_has_the_evidence_of_its_site() {
    for (paused, pause_ms) in (0..3).flat_map(|host| [(host, 2000), (host, 15_000)]) {
        let mut fleet = Fleet::start(&[("port", 3)]);
        assert!(!fleet.apply_input(paused, crate::Mesh::is_resuming));
        let origin = (paused + 1) % 3;
        let node = fleet.get_identity(origin).node;
        let has_evidence = |fleet: &mut Fleet| {
            (fleet.get_mesh(paused).context.logs.held.iter_logs())
                .any(|log| log.origin == node && log.stream.is_evidence())
        };
        fleet.pause_host(paused, |fleet| {
            fleet.submit_events(origin, &build_key(LARGE_RULE, "ops"), 0..6);
            fleet.run_for(pause_ms);
        });
        assert!(!has_evidence(&mut fleet));
        fleet.run_until(10_000, |fleet| {
            !fleet.apply_input(paused, crate::Mesh::is_resuming)
        });
        assert!(has_evidence(&mut fleet), "host {paused}, {pause_ms} ms");
    }
}

#[test]
fn frequent_short_pauses_start_one_resumption() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    for (pause_ms, expected) in [(500, false), (2000, true), (2000, false), (6000, true)] {
        fleet.pause_host(0, |fleet| fleet.run_for(pause_ms));
        assert_eq!(fleet.apply_input(0, crate::Mesh::is_resuming), expected);
        fleet.run_for(4000);
    }
}

#[test]
fn evidence_reaches_every_holder_in_time_although_the_root_is_cut_from_its_successors() {
    for successor_count in [2, 3] {
        let (mut fleet, root, _) = start_site();
        let hosts = Vec::from_iter((1..=successor_count).map(|index| find_host(&mut fleet, index)));
        fleet.network.cut_groups = [[root].into(), hosts.iter().copied().collect()];
        fleet.run_for(20_000);
        for round in 1..=12 {
            let origin = hosts[round % successor_count];
            fleet.submit_events(origin, &build_key(LARGE_RULE, &round.to_string()), 0..1);
            fleet.run_for(5000);
            for host in 0..HOLDER_COUNT {
                let merged_count = fleet.get_mesh(host).context.counters.merged_contributions;
                assert_eq!(merged_count, round as u64, "host {host}, cut {hosts:?}");
            }
            fleet.run_for(10_000);
        }
    }
}
