//! The cost and the delay of the broadcast outside a site's core.

use std::cell::Cell;
use std::rc::Rc;

use super::*;

const SITE_SIZE: usize = 12;

/// Returns a fleet, the root of its tree and a node outside the core.
fn start_site() -> (Fleet, HostIndex, HostIndex) {
    let mut fleet = Fleet::start(&[("port", SITE_SIZE)]);
    let [root, leaf] = [0, SITE_SIZE - 1].map(|index| {
        (0..SITE_SIZE)
            .find(|host| fleet.get_mesh(*host).get_role_index() == index)
            .unwrap()
    });
    (fleet, root, leaf)
}

#[test]
fn routine_evidence_leaves_the_core_once_a_second_and_causes_no_graft() {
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
        fleet.submit_events(root, &build_key(LARGE_RULE, &format!("user-{index}")), 0..1);
        fleet.run_for(50);
    }
    fleet.run_until(1500, |fleet| {
        fleet.get_mesh(leaf).counters.merged_contributions == 600
    });
    assert!(
        (29..=33).contains(&message_count.get()),
        "{message_count:?}"
    );
    for host in 0..SITE_SIZE {
        assert_eq!(fleet.get_mesh(host).counters.grafts, 0, "host {host}");
    }
}

#[test]
fn a_significant_contribution_does_not_wait_for_a_batch() {
    let (mut fleet, root, leaf) = start_site();
    for count in 1..=4 {
        fleet.submit_events(root, &build_key(SMALL_RULE, &format!("user-{count}")), 0..1);
        fleet.run_until(100, |fleet| {
            fleet.get_mesh(leaf).counters.merged_contributions == count
        });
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
            let change = mesh.logs.accept_piece(&piece, |_, _| now.unix_ms).unwrap();
            mesh.handle_change(&change, None, Priority::Backlog);
        });
        fleet.run_until(500, |fleet| {
            fleet.get_mesh(leaf).counters.merged_contributions == 2 * count - 1
        });
        // The next piece follows a batch immediately.
        fleet.submit_events(root, &key, 1..2);
        fleet.run_until(1500, |fleet| {
            fleet.get_mesh(leaf).counters.merged_contributions == 2 * count
        });
    }
}
