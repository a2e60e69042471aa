//! Sites whose members learn of each other through the tree.

use std::ops::Range;

use super::*;
use crate::wire::{MemberRecord, MemberStatus, SiteMessage};

const NODE_COUNT: usize = 100;

fn has_members(fleet: &mut Fleet, mut hosts: Range<HostIndex>, expected_count: usize) -> bool {
    hosts.all(|host| {
        let view = &fleet.get_mesh(host).context.membership.view;
        (view.ready_count, view.alive_count) == (expected_count, expected_count)
    })
}

fn count_median_keys(fleet: &mut Fleet) -> usize {
    let count_keys = |host| fleet.get_mesh(host).context.membership.count_keys();
    let mut counts = Vec::from_iter((0..NODE_COUNT).map(count_keys));
    *counts.select_nth_unstable(NODE_COUNT / 2).1
}

#[test]
fn a_site_starts_with_few_keys_on_each_node_whether_its_members_or_only_seeds_are_configured() {
    for peer_count in [NODE_COUNT, 2] {
        let mut fleet = Fleet::create(&[("port", NODE_COUNT)]);
        for host in &mut fleet.hosts[..NODE_COUNT] {
            host.config.peers.drain(..NODE_COUNT - peer_count);
        }
        fleet.start_hosts();
        fleet.run_until(10_000, |fleet| {
            has_members(fleet, 0..NODE_COUNT, NODE_COUNT)
        });
        // The periodic probes add two a second.
        let key_count = count_median_keys(&mut fleet);
        assert!(
            key_count <= 50,
            "peer_count={peer_count} key_count={key_count}"
        );
    }
}

#[test]
fn members_that_know_each_other_from_hearsay_notice_a_failure_a_restart_and_a_cut() {
    let mut fleet = Fleet::start(&[("port", NODE_COUNT)]);
    let last = NODE_COUNT - 1;
    fleet.stop_host(last);
    fleet.run_until(20_000, |fleet| has_members(fleet, 0..last, last));
    fleet.restart_host(last);
    fleet.run_until(5000, |fleet| has_members(fleet, 0..NODE_COUNT, NODE_COUNT));
    fleet.network.cut_groups = [(0..90).collect(), (90..NODE_COUNT).collect()];
    fleet.run_until(25_000, |fleet| {
        has_members(fleet, 0..90, 90) && has_members(fleet, 90..NODE_COUNT, 10)
    });
    fleet.network.cut_groups = Default::default();
    fleet.run_until(10_000, |fleet| {
        has_members(fleet, 0..NODE_COUNT, NODE_COUNT)
    });
}

/// Cuts a started site in two until all nodes have noticed, and returns the bytes that a node has sent until the heal has ended.
fn run_short_cut(fleet: &mut Fleet) -> usize {
    let former_bytes = fleet.network.sent_bytes;
    fleet.network.sides = (0..NODE_COUNT).map(|host| (host, host % 2)).collect();
    fleet.run_until(TIMELY_MS, |fleet| {
        (0..NODE_COUNT)
            .all(|host| fleet.get_mesh(host).context.membership.view.ready_count <= NODE_COUNT / 2)
    });
    for host in 0..NODE_COUNT {
        let membership = &fleet.get_mesh(host).context.membership;
        let counts = (
            membership.view.ready_count,
            membership.suspicion_count as usize,
        );
        assert_eq!(counts, (NODE_COUNT / 2, NODE_COUNT / 2), "host={host}");
    }
    fleet.network.sides.clear();
    fleet.run_until(3000, |fleet| has_members(fleet, 0..NODE_COUNT, NODE_COUNT));
    (fleet.network.sent_bytes - former_bytes) / NODE_COUNT
}

#[test]
fn a_cut_and_its_heal_need_no_key_for_each_pair() {
    let mut fleet = Fleet::start(&[("port", NODE_COUNT)]);
    let sent_bytes = run_short_cut(&mut fleet);
    let key_count = count_median_keys(&mut fleet);
    assert!(
        key_count <= 65 && sent_bytes <= 125_000,
        "key_count={key_count} sent_bytes={sent_bytes}"
    );
}

#[test]
fn a_false_roster_secret_makes_no_member_suspect() {
    let mut fleet = Fleet::create(&[("port", NODE_COUNT)]);
    for host in 0..NODE_COUNT {
        fleet.add_filter(host, |_, payload| {
            if let Payload::Message(Message::Site(SiteMessage::Roster(records))) = payload {
                (records.iter_mut()).for_each(|record| record.roster_secret = Some([0; 16]));
            }
            true
        });
    }
    fleet.start_hosts();
    run_short_cut(&mut fleet);
}

#[test]
fn two_nodes_find_each_other_without_any_of_the_first_members() {
    let mut fleet = Fleet::create(&[("port", NODE_COUNT)]);
    (70..72).for_each(|host| fleet.restart_host(host));
    fleet.run_until(10_000, |fleet| has_members(fleet, 70..72, 2));
}

#[test]
fn a_false_record_gives_no_role_and_changes_no_member_that_was_checked() {
    let mut fleet = Fleet::create(&[("port", 20)]);
    (0..19).for_each(|host| fleet.restart_host(host));
    fleet.run_for(8000);
    let order = fleet.get_mesh(1).context.membership.view.order.clone();
    let build_record = |host, is_ready| MemberRecord {
        node: fleet.get_identity(host).node,
        instance: 1,
        status: MemberStatus {
            version: u32::MAX,
            is_ready,
            budget_mib: u32::MAX,
            ..Default::default()
        },
        address: Some(get_address(host)),
        advertised: None,
        roster_secret: None,
    };
    let roster = SiteMessage::Roster(vec![build_record(2, false), build_record(19, true)]);
    fleet.inject_payload(0, 1, Payload::Message(Message::Site(roster)));
    for _ in 0..10 {
        fleet.run_for(1000);
        assert_eq!(fleet.get_mesh(1).context.membership.view.order[..19], order);
    }
    fleet.run_until(REPAIR_MS, |fleet| has_members(fleet, 0..19, 19));
}

#[test]
fn a_site_whose_first_members_are_silent_starts_without_a_key_for_each_pair() {
    let mut fleet = Fleet::create(&[("port", NODE_COUNT + 16)]);
    (16..NODE_COUNT + 16).for_each(|host| fleet.restart_host(host));
    fleet.run_until(15_000, |fleet| {
        has_members(fleet, 16..NODE_COUNT + 16, NODE_COUNT)
    });
    let key_count = fleet.get_mesh(NODE_COUNT).context.membership.count_keys();
    assert!(key_count <= 60, "key_count={key_count}");
}

/// Runs for `duration_ms` while each of `node_count` nodes acknowledges two events a second.
fn run_under_load(fleet: &mut Fleet, node_count: usize, duration_ms: i64) {
    for _ in 0..duration_ms / 100 {
        let tick = fleet.now.monotonic_ms as usize / 100;
        for host in (tick % 5..node_count).step_by(5) {
            fleet.submit_events(
                host,
                &build_key(LARGE_RULE, &format!("{tick}-{host}")),
                0..1,
            );
        }
        fleet.run_for(100);
    }
}

#[test]
fn every_holder_of_a_small_side_lists_its_alert_in_time() {
    for (side_count, delay_ms) in [(4, 1000), (10, 0)] {
        let mut fleet = Fleet::start(&[("port", 60)]);
        run_under_load(&mut fleet, 60, 3000);
        fleet.network.sides = (0..60).map(|host| (host, host % side_count)).collect();
        run_under_load(&mut fleet, 60, delay_ms);
        let get_key = |host: usize| build_key(SMALL_RULE, &format!("user-{}", host % side_count));
        for host in 60 - side_count..60 {
            fleet.submit_events(host, &get_key(host), 0..2);
            fleet.submit_events(host - side_count, &get_key(host), 2..3);
        }
        run_under_load(&mut fleet, 60, TIMELY_MS);
        let holders =
            Vec::from_iter((0..60).filter(|host| !fleet.get_mesh(*host).context.is_leaf()));
        assert_eq!(holders, Vec::from_iter(0..3 * side_count));
        let late_hosts = (holders.into_iter())
            .filter(|host| fleet.list_alerts(*host, &get_key(*host)).is_empty());
        assert_eq!(
            Vec::from_iter(late_hosts),
            [0; 0],
            "side_count={side_count} delay_ms={delay_ms}"
        );
    }
}
