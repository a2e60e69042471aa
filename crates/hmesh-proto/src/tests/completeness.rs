//! An answer that claims to be complete has every acknowledged event.

use std::ops::Range;

use hmesh_identity::Role;

use super::*;
use crate::wire::SyncMessage;
use crate::{EvidenceLookup, Lookup, LookupAnswer};

/// Returns the score of `key` at `host` if that claims to be complete.
fn get_complete_score(fleet: &mut Fleet, host: HostIndex, key: &Key) -> Option<f64> {
    let reply = fleet.get_mesh(host).get_score(key, START_MS + 999)?;
    reply.complete.then_some(reply.score)
}

/// Returns the number of events of `key` in `site` that `host` looks up, if that claims to be complete.
fn get_complete_count(fleet: &mut Fleet, host: HostIndex, site: &str, key: &Key) -> Option<u64> {
    let lookup = Lookup::Evidence(EvidenceLookup {
        keys: vec![key.clone()],
        times: 0..i64::MAX,
        max_facts: 1000,
        returns_facts: false,
        before: None,
        max_events: 0,
    });
    match run_lookup(fleet, host, site, lookup)? {
        LookupAnswer::Evidence(evidence) => (!evidence.is_partial).then_some(evidence.event_count),
        answer => panic!("unexpected answer {answer:?}"),
    }
}

pub(super) fn run_lookup(
    fleet: &mut Fleet,
    host: HostIndex,
    site: &str,
    lookup: Lookup,
) -> Option<LookupAnswer> {
    let request = fleet.apply_input(host, |mesh, now| {
        mesh.request_lookup(now, site, None, lookup)
    });
    fleet.run_until(REPAIR_MS, |fleet| {
        fleet.hosts[host].lookup_answers.contains_key(&request)
    });
    fleet.hosts[host].lookup_answers.remove(&request).flatten()
}

/// Checks for `duration_ms` that `host` claims no other score or count than `event_count` to be complete.
fn expect_exact_or_partial(
    fleet: &mut Fleet,
    host: HostIndex,
    key: &Key,
    event_count: u64,
    duration_ms: i64,
) {
    let (site, end_ms) = (
        fleet.get_identity(host).site_name.clone(),
        fleet.now.unix_ms + duration_ms,
    );
    while fleet.now.unix_ms < end_ms {
        let score = get_complete_score(fleet, host, key);
        assert!(
            score.is_none_or(|score| score == event_count as f64),
            "complete score {score:?}"
        );
        let count = get_complete_count(fleet, host, &site, key);
        assert!(
            count.is_none_or(|count| count == event_count),
            "complete count {count:?}"
        );
        fleet.run_for(100);
    }
}

/// Checks that `host` is never wrong within P6's deadline, and is complete at its end.
fn expect_recovery(fleet: &mut Fleet, host: HostIndex, key: &Key, event_count: u64) {
    expect_exact_or_partial(fleet, host, key, event_count, 30_000);
    let site = fleet.get_identity(host).site_name.clone();
    assert_eq!(
        get_complete_score(fleet, host, key),
        Some(event_count as f64)
    );
    assert_eq!(
        get_complete_count(fleet, host, &site, key),
        Some(event_count)
    );
}

fn wipe_hosts(fleet: &mut Fleet, hosts: Range<HostIndex>) {
    hosts.clone().for_each(|host| fleet.stop_host(host));
    hosts.for_each(|host| fleet.hosts[host].storage = MemoryStorage::default());
}

#[test]
fn neither_side_of_a_split_site_claims_to_have_the_events_of_the_other() {
    for (origin, reader) in [(1, 0), (0, 1), (11, 0)] {
        let (mut fleet, key) = (
            Fleet::start(&[("port", 12)]),
            build_key(LARGE_RULE, "target"),
        );
        expect_recovery(&mut fleet, reader, &key, 0);
        fleet.network.isolated = [if origin == 11 { 11 } else { 0 }].into();
        fleet.submit_events(origin, &key, 0..4);
        fleet.run_for(TIMELY_MS);
        expect_exact_or_partial(&mut fleet, reader, &key, 4, REPAIR_MS);
        fleet.network.isolated.clear();
        expect_recovery(&mut fleet, reader, &key, 4);
    }
}

#[test]
fn a_stale_or_emptied_archive_that_starts_first_claims_no_complete_answer() {
    for is_wiped in [false, true] {
        let (mut fleet, key) = (
            Fleet::start(&[("port", 12)]),
            build_key(LARGE_RULE, "target"),
        );
        fleet.run_for(REPAIR_MS);
        fleet.stop_host(0);
        fleet.submit_events(1, &key, 0..4);
        fleet.run_for(TIMELY_MS);
        (1..12).for_each(|host| fleet.stop_host(host));
        if is_wiped {
            fleet.hosts[0].storage = MemoryStorage::default();
        }
        (5..12).chain([0]).for_each(|host| fleet.restart_host(host));
        expect_exact_or_partial(&mut fleet, 0, &key, 4, REPAIR_MS);
        (1..5).for_each(|host| fleet.restart_host(host));
        expect_recovery(&mut fleet, 0, &key, 4);
    }
}

/// Returns a port of four nodes with four events. All list only the first in `mesh.peers`, which has lost its disk
/// and is stopped, as the others are.
fn stop_port_and_wipe_seed(key: &Key) -> Fleet {
    let mut fleet = Fleet::create(&[("port", 4)]);
    (fleet.hosts.iter_mut()).for_each(|host| host.config.peers.truncate(1));
    fleet.start_hosts();
    fleet.submit_events(0, key, 0..2);
    fleet.submit_events(1, key, 2..4);
    fleet.run_for(REPAIR_MS);
    assert_eq!(get_complete_score(&mut fleet, 0, key), Some(4.0));
    (1..4).for_each(|host| fleet.stop_host(host));
    wipe_hosts(&mut fleet, 0..1);
    fleet
}

#[test]
fn a_wiped_seed_that_meets_no_member_claims_no_complete_answer_once_a_console_has_reached_it() {
    let key = build_key(LARGE_RULE, "target");
    let mut fleet = stop_port_and_wipe_seed(&key);
    let console = fleet.console;
    [0, console]
        .into_iter()
        .for_each(|host| fleet.restart_host(host));
    fleet.run_for(TIMELY_MS);
    expect_exact_or_partial(&mut fleet, 0, &key, 4, REPAIR_MS);
    assert_eq!(get_complete_count(&mut fleet, console, "port", &key), None);
    (1..4).for_each(|host| fleet.restart_host(host));
    expect_recovery(&mut fleet, 0, &key, 4);
}

#[test]
fn a_site_rebuilt_with_new_nodes_enrols_no_former_node_and_replaces_the_copy_of_its_members() {
    for node_count in [3, 4] {
        let key = build_key(LARGE_RULE, "target");
        let mut fleet = stop_port_and_wipe_seed(&key);
        wipe_hosts(&mut fleet, 0..4);
        for host in 0..4 {
            let name = format!("new-{host}");
            fleet.hosts[host].credentials =
                issue_credentials(&AUTHORITY, &name, "port", Role::Node);
        }
        fleet.configure_hosts();
        (fleet.hosts.iter_mut()).for_each(|host| host.config.peers.truncate(1));
        let count_enrolled =
            |fleet: &mut Fleet| fleet.get_mesh(0).context.membership.iter_enrolled().count();
        (0..node_count).for_each(|host| fleet.restart_host(host));
        fleet.run_for(REPAIR_MS);
        assert_eq!(count_enrolled(&mut fleet), node_count, "after the rebuild");
        expect_recovery(&mut fleet, 0, &key, 0);

        wipe_hosts(&mut fleet, 0..node_count);
        fleet.restart_host(0);
        fleet.run_for(REPAIR_MS);
        assert_eq!(
            count_enrolled(&mut fleet),
            node_count,
            "after the second wipe"
        );
    }
}

/// V138, open. The node has the inputs of a new site of one node.
#[test]
#[should_panic(expected = "the wiped seed claims a complete score")]
fn a_wiped_seed_that_meets_no_member_claims_no_complete_score() {
    let key = build_key(LARGE_RULE, "target");
    let mut fleet = stop_port_and_wipe_seed(&key);
    fleet.stop_host(fleet.console);
    fleet.restart_host(0);
    fleet.run_for(REPAIR_MS);
    let score = get_complete_score(&mut fleet, 0, &key);
    assert_eq!(score, None, "the wiped seed claims a complete score");
}

#[test]
fn an_emptied_shore_site_is_complete_only_after_its_mirrors_have_answered() {
    let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 3)]);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(1, &key, 0..4);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = (0..3).collect();
    (0..3).for_each(|host| fleet.restart_host(host));
    expect_recovery(&mut fleet, 2, &key, 4);
    wipe_hosts(&mut fleet, 0..3);
    // The second start finds a disk that is not empty.
    for _ in 0..2 {
        (0..3).for_each(|host| fleet.restart_host(host));
        fleet.submit_events(2, &build_key(LARGE_RULE, "other"), 0..1);
        expect_exact_or_partial(&mut fleet, 2, &key, 4, REPAIR_MS);
    }
    fleet.network.isolated.clear();
    expect_recovery(&mut fleet, 2, &key, 4);
}

#[test]
fn the_uplink_of_a_minority_does_not_make_an_emptied_vessel_complete() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 12)]);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(12, &key, 0..4);
    fleet.run_for(REPAIR_MS);
    wipe_hosts(&mut fleet, 1..13);
    (1..6).for_each(|host| fleet.restart_host(host));
    expect_exact_or_partial(&mut fleet, 1, &key, 4, 20_000);
    fleet.network.isolated = (1..13).collect();
    (6..13).for_each(|host| fleet.restart_host(host));
    expect_exact_or_partial(&mut fleet, 1, &key, 4, REPAIR_MS);
    fleet.network.isolated.clear();
    expect_recovery(&mut fleet, 1, &key, 4);
}

#[test]
fn the_mirror_of_a_vessel_with_a_silent_member_claims_no_complete_answer() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 4)]);
    let (key, site) = (
        build_key(LARGE_RULE, "target"),
        fleet.get_identity(1).site_name.clone(),
    );
    fleet.network.isolated = [4].into();
    fleet.submit_events(4, &key, 0..4);
    fleet.run_for(REPAIR_MS);
    let console = fleet.console;
    assert_eq!(get_complete_count(&mut fleet, console, &site, &key), None);
    fleet.network.isolated.clear();
    fleet.run_for(30_000);
    assert_eq!(
        get_complete_count(&mut fleet, console, &site, &key),
        Some(4)
    );
}

#[test]
fn the_score_of_a_flooded_key_is_not_complete() {
    for event_count in [65, 66, 500] {
        let (mut fleet, key) = (
            Fleet::start(&[("port", 3)]),
            build_key(SMALL_RULE, "target"),
        );
        fleet.submit_events(1, &key, 0..64);
        fleet.run_for(200);
        expect_recovery(&mut fleet, 0, &key, 64);
        fleet.submit_events(1, &key, 64..event_count);
        fleet.run_for(200);
        expect_exact_or_partial(&mut fleet, 0, &key, event_count.into(), TIMELY_MS);
    }
}

#[test]
fn a_holder_whose_minority_omits_the_asking_member_answers_no_score() {
    let (mut fleet, key) = (
        Fleet::start(&[("port", 12)]),
        build_key(LARGE_RULE, "target"),
    );
    fleet.submit_events(11, &key, 0..4);
    fleet.run_for(4 * REPAIR_MS);
    let site = fleet.get_identity(11).site_name.clone();
    for host in 0..5 {
        // The view of a holder that has just resumed.
        let node = fleet.get_identity(host).node;
        let view = &mut fleet.get_mesh(host).context.membership.view;
        (view.alive, view.alive_count) = (vec![node], 1);
    }
    let answer = run_lookup(&mut fleet, 11, &site, Lookup::Score(key, START_MS + 999));
    assert!(
        !matches!(&answer, Some(LookupAnswer::Score(score)) if score.score < 4.0),
        "{answer:?}"
    );
}

/// Returns the score of `key` that the first holder gives to the leaf `host`.
fn request_score(fleet: &mut Fleet, host: HostIndex, key: &Key) -> (f64, bool) {
    let lookup = Lookup::Score(key.clone(), START_MS + 999);
    match run_lookup(fleet, host, "port", lookup) {
        Some(LookupAnswer::Score(score)) => (score.score, score.complete),
        answer => panic!("unexpected answer {answer:?}"),
    }
}

#[test]
fn no_answer_is_complete_while_the_entries_of_a_responsive_member_are_late() {
    let (mut fleet, key) = (
        Fleet::start(&[("port", 12)]),
        build_key(LARGE_RULE, "target"),
    );
    let (origin, reader, console) = (11, 10, fleet.console);
    fleet.run_for(REPAIR_MS);
    assert_eq!(request_score(&mut fleet, reader, &key), (0.0, true));
    fleet.add_filter(origin, |_, payload| {
        match payload {
            Payload::Pieces(_, pieces) => pieces.clear(),
            Payload::Message(Message::Sync(_, SyncMessage::EvidenceFollows(..))) => {
                replace_by_unknown_message(payload);
            }
            _ => {}
        }
        true
    });
    fleet.submit_events(origin, &key, 0..4);
    fleet.run_for(TIMELY_MS);
    assert_eq!(request_score(&mut fleet, reader, &key), (0.0, false));
    assert_eq!(get_complete_count(&mut fleet, console, "port", &key), None);
    fleet.hosts[origin].filters.clear();
    fleet.run_for(REPAIR_MS);
    assert_eq!(request_score(&mut fleet, reader, &key), (4.0, true));
    assert_eq!(
        get_complete_count(&mut fleet, console, "port", &key),
        Some(4)
    );
}
