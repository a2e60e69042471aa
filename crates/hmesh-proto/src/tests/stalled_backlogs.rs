//! Every decider learns of a stalled backlog, however long ago that was announced.

use std::cell::Cell;
use std::rc::Rc;

use super::copy_lookups::*;
use super::slow_backlog::*;
use super::*;
use crate::wire::{SiteMessage, SyncMessage};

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

#[test]
fn a_lookup_forgets_only_the_part_of_a_log_that_no_member_holds() {
    let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..3);
    let backlog = heal_with_throttled_backlog(&mut fleet, ORIGIN, 0);
    let log = (fleet.get_mesh(ORIGIN).logs.held.iter_logs())
        .find(|log| log.stream == Stream::Evidence)
        .unwrap();
    let lost = SyncMessage::EvidenceFollows([(log, 100_000..100_001)].into_iter().collect());
    fleet.inject_payload(ORIGIN, 0, Payload::Message(Message::Sync(log.site, lost)));
    // A subscription that is not caught up keeps the positions in transit at host 0, the parent.
    backlog.run_for(&mut fleet, 10_000);
    for index in 0..20 {
        let key = build_key(SMALL_RULE, &format!("episode-{index}"));
        measure_delay_ms(&mut fleet, 0, &key, |_| {});
    }
    submit_witnesses(&mut fleet, &keys[1..], 0);
    check_alerts(&mut fleet, &backlog, &keys[1..], false);
}

#[test]
fn a_member_that_lacked_an_entry_is_asked_again_by_the_next_lookup() {
    const NODE_COUNT: usize = 20;
    let (mut fleet, keys) = acknowledge_during_cut(NODE_COUNT, 3..4, 0..3);
    (1..NODE_COUNT).for_each(|host| fleet.suppress_own_verdicts(host));
    let backlog = heal_with_throttled_backlog(&mut fleet, ORIGIN, 0);
    // Simulates an empty disk, until a holder that is otherwise unreachable has refilled it.
    let is_empty = Rc::new(Cell::new(true));
    let flag = is_empty.clone();
    fleet.add_filter(ORIGIN, move |_, payload| {
        if let Payload::Message(Message::Site(SiteMessage::Copies {
            batch, searched, ..
        })) = payload
            && flag.get()
        {
            (*batch, *searched) = Default::default();
        }
        true
    });
    backlog.run_for(&mut fleet, 10_000);
    measure_delay_ms(&mut fleet, 0, &build_key(SMALL_RULE, "episode"), |_| {});
    is_empty.set(false);
    backlog.run_for(&mut fleet, 10_000);
    submit_witnesses(&mut fleet, &keys[..1], 0);
    check_alerts(&mut fleet, &backlog, &keys[..1], false);
}

/// Decides 30 episodes, one a second, while an entry that no member holds is announced, and runs
/// `disturb` before each. Returns the number of copy requests and the longest delay.
fn measure_unheld_entry(site_size: usize, disturb: impl Fn(&mut Fleet, usize)) -> (usize, i64) {
    let mut fleet = Fleet::start(&[("port", site_size)]);
    fleet.run_for(10_000);
    feign_backlog(&mut fleet, ORIGIN, 1);
    fleet.run_for(10_000);
    let request_count = count_requests(&mut fleet);
    let mut max_delay_ms = 0;
    for index in 0..30 {
        disturb(&mut fleet, index);
        let key = build_key(SMALL_RULE, &format!("episode-{index}"));
        max_delay_ms = max_delay_ms.max(measure_delay_ms(&mut fleet, 0, &key, |_| {}));
        fleet.run_for(1000);
    }
    (request_count.get(), max_delay_ms)
}

/// Stops a node outside the core, and starts the previous one with an empty disk.
fn wipe_next_host(fleet: &mut Fleet, index: usize) {
    let [previous, next] = [index, index + 1].map(|index| 9 + index % (fleet.console - 9));
    fleet.hosts[previous].storage = MemoryStorage::default();
    fleet.restart_host(previous);
    fleet.stop_host(next);
}

/// Stands for the long backlog after a heal, during which no announcement stalls.
fn keep_in_transit(fleet: &mut Fleet, _: usize) {
    feign_backlog(fleet, ORIGIN, 1);
    fleet.run_for(300);
    for host in 0..fleet.console {
        let mesh = fleet.get_mesh(host);
        (mesh.holdings.values_mut()).for_each(|holding| holding.backlog_active_ms = mesh.clock_ms);
    }
}

#[test]
fn an_entry_that_no_member_holds_makes_no_alert_late() {
    const NODE_COUNT: usize = 60;
    /// For each of 30 episodes, the first three deciders ask each member once.
    const MAX_REQUEST_COUNT: usize = 30 * 3 * NODE_COUNT;
    for disturb in [wipe_next_host, keep_in_transit] {
        let (request_count, delay_ms) = measure_unheld_entry(NODE_COUNT, disturb);
        assert!(
            request_count <= MAX_REQUEST_COUNT,
            "{request_count} requests"
        );
        assert!(delay_ms < TIMELY_MS, "{delay_ms} ms");
    }
}
