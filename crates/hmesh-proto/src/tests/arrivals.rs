//! The arrival delays in the explanation of an alert.

use super::*;

#[test]
fn only_the_contributions_of_a_vessel_that_was_cut_off_are_late() {
    let mut fleet = Fleet::start(&[("port", 5), ("vessel-a", 3)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = (5..8).collect();
    let first_id = (fleet.now.unix_ms - START_MS) as u32;
    fleet.submit_events(7, &key, first_id..first_id + 1);
    fleet.submit_events(4, &key, first_id + 1..first_id + 2);
    fleet.submit_events(7, &key, first_id + 2..first_id + 3);
    fleet.run_for(300_000);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);

    let evidence = &fleet.list_alerts(fleet.console, &key)[0].evidence;
    let delays: Vec<_> = evidence.iter().map(|item| item.late_by_seconds).collect();
    assert!(
        matches!(delays[..], [Some(299..=330), Some(0), Some(299..=330)]),
        "{delays:?}"
    );
    assert!(evidence.iter().all(|item| item.verified));
}

#[test]
fn a_contribution_that_a_new_feed_repeats_is_not_late() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    let key = build_key(SMALL_RULE, "target");
    let first_id = (fleet.now.unix_ms - START_MS) as u32;
    fleet.submit_events(0, &key, first_id..first_id + 1);
    fleet.submit_events(1, &key, first_id + 1..first_id + 2);
    fleet.run_for(120_000);
    fleet.network.isolated = [0].into();
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    let last_id = (fleet.now.unix_ms - START_MS) as u32;
    fleet.submit_events(0, &key, last_id..last_id + 1);
    fleet.expect_alert(&key, TIMELY_MS);

    let evidence = &fleet.list_alerts(fleet.console, &key)[0].evidence;
    let delays: Vec<_> = evidence.iter().map(|item| item.late_by_seconds).collect();
    assert!(
        matches!(delays[..], [Some(0), Some(0), Some(0)]),
        "{delays:?}"
    );
}
