//! Episodes that a decider leaves to another, or finds in a gap that it does not await.

use std::cell::RefCell;
use std::rc::Rc;

use super::partial_views::{ONE_HOST, submit_host_events};
use super::revocation::build_revocation;
use super::*;

/// Exceeds the interval of checkpoints, and a pass of retries.
const CHECKPOINT_MS: i64 = 120_000;

#[test]
fn the_ring_decides_an_episode_whose_newest_facts_are_all_of_one_site() {
    let (mut fleet, other) = (Fleet::start(&[("port-a", 5), ("port-b", 1)]), 5);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_observations(other, &build_named_events(&key, ONE_HOST, 0..3));
    fleet.run_for(TIMELY_MS);
    // Two nodes each have a fourth event of one time, so the ring's witness needs no copy of the other site.
    for (host, event_ids) in [(0, &[0, 1, 3][..]), (1, &[2, 4])] {
        let mut events = build_named_events(&key, ONE_HOST, event_ids.iter().copied());
        events.last_mut().unwrap().time_ms = START_MS + 3;
        fleet.submit_observations(host, &events);
    }
    for (host, first_id) in (0..5).zip((5..).step_by(60)) {
        submit_host_events(&mut fleet, host, ONE_HOST, first_id..first_id + 60);
    }
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn the_ring_decides_an_episode_of_one_host_that_its_connected_site_does_not() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1), ("port-c", 1)]);
    (0..2).for_each(|host| fleet.suppress_own_verdicts(host));
    submit_host_events(&mut fleet, 0, ONE_HOST, 0..2);
    submit_host_events(&mut fleet, 1, ONE_HOST, 2..3);
    let timeout_ms = crate::timing::COPY_WAIT_MS + TIMELY_MS;
    fleet.expect_alert(&build_key(SMALL_RULE, "target"), timeout_ms);
}

/// Hosts 0 and 1 of a vessel share three events, all of which host 2 has ashore.
fn start_with_refuted_witness() -> (Fleet, Key) {
    let mut fleet = Fleet::start(&[("vessel", 2), ("port-a", 1), ("port-b", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(2, &key, 0..3);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_no_alert(&key, CHECKPOINT_MS);
    (fleet, key)
}

#[test]
fn a_site_decides_a_deferred_episode_when_the_refuting_copies_are_void() {
    for has_restarted in [false, true] {
        let (mut fleet, key) = start_with_refuted_witness();
        if has_restarted {
            restart_fleet_after(&mut fleet, 1000);
        }
        fleet.suppress_own_verdicts(3);
        let command = build_revocation(fleet.get_identity(2), false);
        fleet.submit_command(fleet.console, command).unwrap();
        fleet.run_until(REPAIR_MS, |fleet| fleet.has_verified_alert(0, &key));
    }
}

#[test]
fn a_refutation_outlasts_a_cut_and_a_restart() {
    let (mut fleet, key) = start_with_refuted_witness();
    fleet.network.isolated = [0, 1].into();
    fleet.expect_no_alert(&key, CHECKPOINT_MS);
    (0..2).for_each(|host| fleet.restart_host(host));
    fleet.expect_no_alert(&key, CHECKPOINT_MS);
    assert_eq!(fleet.get_mesh(0).decider.count_candidates(), 1);
}

#[test]
fn a_decider_that_learns_the_time_during_its_request_for_copies_applies_the_expiry() {
    for (offset_ms, expected_count) in [(0, 1), (30 * DAY_MS, 0)] {
        let (mut fleet, mirror) = (Fleet::start(&[("vessel", 2), ("port", 1)]), 2);
        fleet.suppress_own_verdicts(mirror);
        let answers = Rc::new(RefCell::new(Some(Vec::new())));
        let captured = answers.clone();
        fleet.add_filter(mirror, move |recipient, payload| {
            let is_answer = matches!(payload, Payload::Message(Message::LookupAnswer(..)));
            let mut captured = captured.borrow_mut();
            let captured = captured
                .as_mut()
                .filter(|_| is_answer && recipient != mirror);
            (captured.map(|captured| captured.push((recipient, payload.clone())))).is_none()
        });
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(0, &key, 0..2);
        fleet.submit_events(1, &key, 2..3);
        fleet.run_for(1000);
        (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms = offset_ms);
        fleet.run_for(TIMELY_MS);
        for (recipient, answer) in answers.take().unwrap() {
            fleet.inject_payload(mirror, recipient, answer);
        }
        fleet.run_for(TIMELY_MS);
        assert_eq!(fleet.list_alerts(0, &key).len().min(1), expected_count);
    }
}
