//! Standbys while the first decider reports progress.

use std::cell::Cell;
use std::rc::Rc;

use super::*;
use crate::timing::ANSWER_TIMEOUT_MS;
use crate::wire::{DeciderLoad, DeciderProgress};

const FIRST: HostIndex = 0;

/// Starts `sites`, and submits `count` episodes for which `is_first` selects [`FIRST`]. The others get
/// its reports, but none of its verdicts.
fn start_storm(
    sites: &[(&str, usize)],
    count: usize,
    is_first: fn(&mut Fleet, &Key) -> bool,
) -> (Fleet, Vec<Key>) {
    let mut fleet = Fleet::start(sites);
    fleet.run_for(REPAIR_MS);
    fleet.suppress_own_verdicts(FIRST);
    let keys = (0..).map(|index| build_key(SMALL_RULE, &format!("user-{index}")));
    let keys = Vec::from_iter(keys.filter(|key| is_first(&mut fleet, key)).take(count));
    report_progress(&mut fleet, 200);
    for (host, event_ids) in [(1, 0..2), (2, 2..3)] {
        let events = (keys.iter()).flat_map(|key| build_contributions(key, event_ids.clone()));
        fleet.submit_contributions(host, events.collect());
    }
    (fleet, keys)
}

fn start_site_storm(count: usize) -> (Fleet, Vec<Key>) {
    start_storm(&[("port", 3)], count, |fleet, key| {
        fleet.get_mesh(FIRST).get_owners(key).site_deciders[0] == fleet.get_identity(FIRST).name
    })
}

fn start_ring_storm(count: usize) -> (Fleet, Vec<Key>) {
    let sites = [("port-a", 1), ("port-b", 1), ("port-c", 1)];
    start_storm(&sites, count, |fleet, key| {
        fleet.get_mesh(FIRST).ring.get_ring_rank(key) == Some(0)
    })
}

fn report_progress(fleet: &mut Fleet, duration_ms: i64) {
    for _ in 0..duration_ms / 200 {
        let progress = DeciderProgress {
            node: fleet.get_identity(FIRST).node,
            sequence: (1 << 40) + fleet.now.monotonic_ms as u64,
            partitions: (0..hmesh_correlate::PARTITION_COUNT).collect(),
            queues: vec![(build_key(SMALL_RULE, "").rule, DeciderLoad::Queue)],
        };
        // A link is replaced now and then, since the suppressed verdicts are never acknowledged.
        let endpoints = (1..3).flat_map(|host| fleet.network.find_endpoints(FIRST, host));
        for endpoint in Vec::from_iter(endpoints) {
            let message = Message::DeciderProgress(progress.clone().into());
            fleet.send_payload(endpoint, Payload::Message(message));
        }
        fleet.run_for(200);
    }
}

fn count_standby_verdicts(fleet: &mut Fleet) -> usize {
    let counts = (1..3).map(|host| fleet.get_mesh(host).context.counters.verdicts);
    counts.sum::<u64>() as usize
}

#[test]
fn standbys_wait_while_the_first_decider_reports_progress_and_take_over_within_a_second() {
    for (mut fleet, keys) in [start_site_storm(100), start_ring_storm(100)] {
        report_progress(&mut fleet, 10_000);
        assert!(count_standby_verdicts(&mut fleet) < 10);
        // The last report was sent 200 ms ago.
        fleet.run_for(800);
        assert!(count_standby_verdicts(&mut fleet) >= keys.len());
    }
}

#[test]
fn standbys_decide_the_episodes_that_the_first_decider_has_passed_over_for_30_s() {
    for (mut fleet, keys) in [start_site_storm(100), start_ring_storm(100)] {
        report_progress(&mut fleet, ANSWER_TIMEOUT_MS + 2000);
        keys.iter().for_each(|key| fleet.expect_alert(key, 0));
    }
}

#[test]
fn a_false_report_of_progress_delays_no_episode_outside_a_storm() {
    for (mut fleet, keys) in [start_site_storm(1), start_ring_storm(1)] {
        report_progress(&mut fleet, 1400);
        fleet.expect_alert(&keys[0], 0);
    }
}

#[test]
fn a_decider_reports_progress_only_while_it_has_a_queue() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2)]);
    let report_count = Rc::new(Cell::new(0));
    for host in 0..4 {
        let count = report_count.clone();
        fleet.add_filter(host, move |_, payload| {
            let is_report = matches!(payload, Payload::Message(Message::DeciderProgress(_)));
            count.set(count.get() + usize::from(is_report));
            true
        });
    }
    for (episode_count, has_queue) in [(10, false), (2000, true), (0, false)] {
        let build_user = |index| build_key(SMALL_RULE, &format!("{episode_count}-{index}"));
        for (host, event_ids) in [(0, 0..2), (2, 2..3)] {
            let keys = (0..episode_count).map(build_user);
            let events = keys.flat_map(|key| build_contributions(&key, event_ids.clone()));
            fleet.submit_contributions(host, events.collect());
        }
        fleet.run_for(2 * TIMELY_MS);
        assert_eq!(report_count.take() > 0, has_queue, "{episode_count}");
    }
}
