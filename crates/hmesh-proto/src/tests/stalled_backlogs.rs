//! Every decider learns of a stalled backlog, however long ago that was announced.

use super::copy_lookups::*;
use super::slow_backlog::*;
use super::*;
use crate::wire::SiteMessage;

const SITE_SIZE: usize = 11;
/// Outside the core, so only its parent has a subscription that is not caught up.
const PERIPHERAL_ORIGIN: HostIndex = 10;
const DECIDER: HostIndex = 4;

/// Applies `interrupt` to `DECIDER` after a stall of `stall_ms`, and then submits copies.
fn check_interrupted_decider(stall_ms: i64, interrupt: impl Fn(&mut Fleet)) {
    for (origin_event_count, is_episode) in CASES {
        let mut fleet = Fleet::start(&[("port", SITE_SIZE)]);
        let keys = [fleet.find_key_decided_by(DECIDER, SMALL_RULE)];
        fleet.network.isolated = [PERIPHERAL_ORIGIN].into();
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(PERIPHERAL_ORIGIN, &keys[0], 0..origin_event_count);
        submit_fillers(&mut fleet, PERIPHERAL_ORIGIN, FILLER_COUNT);
        fleet.run_for(REPAIR_MS);
        // During a long stall, a graft to the origin would announce the backlog again.
        if stall_ms > REPAIR_MS {
            fleet.add_filter(PERIPHERAL_ORIGIN, |_, payload| {
                !matches!(
                    payload,
                    Payload::Message(Message::Site(SiteMessage::Summary(_)))
                )
            });
        }
        let backlog = heal_with_throttled_backlog(&mut fleet, PERIPHERAL_ORIGIN, 0);
        backlog.run_for(&mut fleet, stall_ms);
        interrupt(&mut fleet);
        backlog.run_for(&mut fleet, 10_000);
        submit_witnesses(&mut fleet, &keys, 0);
        check_alerts(&mut fleet, &backlog, &keys, is_episode);
    }
}

#[test]
fn a_node_that_starts_during_a_stalled_backlog_looks_up_copies() {
    for stall_ms in [25_000, 10 * REPAIR_MS] {
        check_interrupted_decider(stall_ms, |fleet| fleet.restart_host(DECIDER));
    }
}

#[test]
fn a_node_that_reconnects_during_a_stalled_backlog_looks_up_copies() {
    check_interrupted_decider(10 * REPAIR_MS, |fleet| {
        fleet.network.isolated = [DECIDER].into();
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated.clear();
    });
}

#[test]
fn a_node_that_reaches_the_origin_again_without_a_new_tree_link_looks_up_copies() {
    check_interrupted_decider(2 * REPAIR_MS, |fleet| {
        fleet.network.cut_pair = Some([DECIDER, PERIPHERAL_ORIGIN]);
        fleet.restart_host(DECIDER);
        fleet.run_for(REPAIR_MS);
        assert_eq!(
            fleet.get_mesh(DECIDER).get_status().members_alive,
            SITE_SIZE - 1
        );
        fleet.network.cut_pair = None;
    });
}

#[test]
fn stalled_evidence_that_no_member_holds_is_looked_up_once() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let request_count = count_requests(&mut fleet);
    feign_backlog(&mut fleet, ORIGIN, 1);
    fleet.run_for(REPAIR_MS);
    let key = fleet.find_key_decided_by(0, SMALL_RULE);
    assert!(measure_delay_ms(&mut fleet, 0, &key, |_| {}) < 100);
    assert_eq!(request_count.get(), 3);
    assert!(!fleet.get_mesh(0).lacks_announced_evidence());
}

#[test]
fn stalled_evidence_outlasts_a_lookup_that_a_member_does_not_answer() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    fleet.suppress_own_verdicts(ORIGIN);
    drop_answers(&mut fleet);
    feign_backlog(&mut fleet, 1, 1);
    fleet.run_for(REPAIR_MS);
    let key = fleet.find_key_decided_by(0, SMALL_RULE);
    measure_delay_ms(&mut fleet, 0, &key, |_| {});
    assert!(fleet.get_mesh(0).lacks_announced_evidence());
}

#[test]
fn a_new_link_does_not_put_stalled_evidence_in_transit() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    feign_backlog(&mut fleet, ORIGIN, 1);
    fleet.run_for(REPAIR_MS);
    fleet.restart_host(1);
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.get_mesh(1).lacks_announced_evidence()
    });
    assert!((0..4).all(|host| !fleet.get_mesh(host).is_any_evidence_in_transit()));
}

#[test]
fn the_stalled_evidence_of_a_dead_origin_is_dropped() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    feign_backlog(&mut fleet, ORIGIN, 1);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.get_mesh(0).lacks_announced_evidence());
    fleet.stop_host(ORIGIN);
    fleet.run_for(REPAIR_MS);
    fleet.restart_host(ORIGIN);
    fleet.run_for(TIMELY_MS);
    assert!((0..4).all(|host| !fleet.get_mesh(host).lacks_announced_evidence()));
}
