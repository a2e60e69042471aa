//! The cost and the delay of the broadcast outside a site's core.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use super::*;

const SITE_SIZE: usize = 12;

/// Returns a fleet, the root of its tree and a node outside the core.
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
fn routine_evidence_leaves_the_core_once_a_second_and_causes_no_graft() {
    assert_message_count(|entity| build_key(LARGE_RULE, entity), 29..=33);
}

#[test]
fn frequent_significant_evidence_adds_one_burst_and_one_message_a_second() {
    assert_message_count(|entity| build_key(SMALL_RULE, entity), 29..=33 + 16 + 30);
}

/// Submits 20 contributions a second for 30 s, and counts the messages to a node outside the core.
fn assert_message_count(build_key: fn(&str) -> Key, expected: RangeInclusive<usize>) {
    let (mut fleet, root, leaf) = start_site();
    let message_count = Rc::new(Cell::new(0));
    for host in 0..SITE_SIZE {
        let message_count = message_count.clone();
        fleet.add_filter(host, move |recipient, payload| {
            if recipient == leaf && matches!(payload, Payload::Pieces(..)) {
                message_count.update(|count| count + 1);
            }
            true
        });
    }
    for index in 0..600 {
        fleet.submit_events(root, &build_key(&format!("user-{index}")), 0..1);
        fleet.run_for(50);
    }
    fleet.run_until(1500, |fleet| {
        fleet.get_mesh(leaf).context.counters.merged_contributions == 600
    });
    assert!(expected.contains(&message_count.get()), "{message_count:?}");
    for host in 0..SITE_SIZE {
        assert_eq!(
            fleet.get_mesh(host).context.counters.grafts,
            0,
            "host {host}"
        );
    }
}

#[test]
fn a_significant_contribution_does_not_wait_for_a_batch() {
    let (mut fleet, root, leaf) = start_site();
    for count in 1..=4 {
        fleet.submit_events(root, &build_key(SMALL_RULE, &format!("user-{count}")), 0..1);
        fleet.run_until(100, |fleet| {
            fleet.get_mesh(leaf).context.counters.merged_contributions == count
        });
    }
}

#[test]
fn a_copy_is_no_second_source_while_its_original_waits_for_a_batch() {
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
fn batched_significant_evidence_is_decided_in_time_when_the_whole_core_fails() {
    const NODE_COUNT: usize = 100;
    const CORE_SIZE: usize = 9;
    for failure_delay_ms in [0, 500] {
        let mut fleet = Fleet::start(&[("port", NODE_COUNT)]);
        fleet.run_for(10_000);
        (0..CORE_SIZE).for_each(|host| fleet.suppress_own_verdicts(host));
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
        for host in 0..CORE_SIZE {
            assert!(fleet.get_mesh(host).context.membership.is_in_core());
            fleet.stop_host(host);
        }
        fleet.run_until(REPAIR_MS, |fleet| {
            submit_load(fleet);
            fleet.has_verified_alert(NODE_COUNT - 1, &key)
        });
        let delay_ms = fleet.now.monotonic_ms - start_ms;
        assert!(delay_ms < TIMELY_MS, "{delay_ms} ms");
    }
}

/// A longer pause would end a decider's wait for the originals of copies.
#[test]
fn a_backlog_does_not_wait_for_a_batch() {
    let (mut fleet, root, leaf) = start_site();
    let origin = fleet.get_credentials(root);
    for count in 1..=4 {
        let key = build_key(LARGE_RULE, &format!("user-{count}"));
        let log = build_log_id(&origin, Stream::Evidence, count);
        let piece = sign_piece(&origin, log, sign_events(&origin, &key, 0..1).entries);
        fleet.apply_input(root, |mesh, now| {
            mesh.handle_timeout(now);
            let change = mesh
                .context
                .logs
                .accept_piece(&piece, |_, _| now.unix_ms)
                .unwrap();
            mesh.handle_change(&change, None, Priority::Backlog);
        });
        fleet.run_until(500, |fleet| {
            fleet.get_mesh(leaf).context.counters.merged_contributions == 2 * count - 1
        });
        // The next piece follows a batch immediately.
        fleet.submit_events(root, &key, 1..2);
        fleet.run_until(1500, |fleet| {
            fleet.get_mesh(leaf).context.counters.merged_contributions == 2 * count
        });
    }
}

#[test]
fn evidence_reaches_every_node_in_time_although_one_link_of_the_tree_is_cut() {
    for indexes in [[0, 1], [0, 2], [1, SITE_SIZE - 1]] {
        let (mut fleet, ..) = start_site();
        let hosts = indexes.map(|index| find_host(&mut fleet, index));
        fleet.network.cut_pair = Some(hosts);
        fleet.run_for(20_000);
        for round in 1..=12 {
            let origin = hosts[round % 2];
            fleet.submit_events(origin, &build_key(LARGE_RULE, &round.to_string()), 0..1);
            fleet.run_for(5000);
            for host in 0..SITE_SIZE {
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
fn evidence_reaches_every_node_in_time_although_the_root_is_cut_from_its_successors() {
    for successor_count in [2, 3] {
        let (mut fleet, root, _) = start_site();
        let hosts = Vec::from_iter((1..=successor_count).map(|index| find_host(&mut fleet, index)));
        fleet.network.cut_groups = [[root].into(), hosts.iter().copied().collect()];
        fleet.run_for(20_000);
        for round in 1..=12 {
            let origin = hosts[round % successor_count];
            fleet.submit_events(origin, &build_key(LARGE_RULE, &round.to_string()), 0..1);
            fleet.run_for(5000);
            for host in 0..SITE_SIZE {
                let merged_count = fleet.get_mesh(host).context.counters.merged_contributions;
                assert_eq!(merged_count, round as u64, "host {host}, cut {hosts:?}");
            }
            fleet.run_for(10_000);
        }
    }
}
