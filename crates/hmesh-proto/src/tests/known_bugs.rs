//! Expected failures. Each test asserts the correct behaviour, after a control that holds.

use super::*;

#[test]
#[should_panic(expected = "the vessel lacks the alert")]
fn an_emptied_vessel_lists_the_alert_of_its_own_evidence() {
    let is_listed_on_board = |second_source| {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(1, &key, 0..2);
        fleet.run_for(REPAIR_MS);
        (1..3).for_each(|host| fleet.stop_host(host));
        for host in 1..3 {
            fleet.hosts[host].storage = MemoryStorage::default();
            fleet.restart_host(host);
        }
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(second_source, &key, 2..3);
        fleet.expect_alert(&key, REPAIR_MS);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(1, &key)
    };
    assert!(is_listed_on_board(0));
    assert!(is_listed_on_board(2), "the vessel lacks the alert");
}

#[test]
#[should_panic(expected = "the vessel detects nothing with the shore's majority")]
fn a_vessel_detects_with_both_sides_of_a_split_shore() {
    let has_alert = |is_console_cut_off: bool| {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel", 1)]);
        let minority = [0]
            .into_iter()
            .chain(is_console_cut_off.then_some(fleet.console));
        fleet.network.cut_groups = [[1, 2].into(), minority.collect()];
        fleet.run_for(REPAIR_MS);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(3, &key, 0..2);
        fleet.submit_events(1, &key, 2..3);
        fleet.run_for(REPAIR_MS);
        (0..4).any(|host| fleet.has_verified_alert(host, &key))
    };
    assert!(has_alert(false));
    assert!(
        has_alert(true),
        "the vessel detects nothing with the shore's majority"
    );
}

#[test]
#[should_panic(expected = "the end of the flood was lost with its disk")]
fn the_end_of_a_running_flood_survives_the_loss_of_its_disk() {
    let is_detected = |pause_ms| {
        let mut fleet = Fleet::start(&[("port", 3)]);
        let key = build_key(SMALL_RULE, "target");
        // Event times are milliseconds after `START_MS`. The last 6 s of the flood need not survive.
        for batch_index in 0..40 {
            fleet.submit_events(0, &key, batch_index * 100..(batch_index + 1) * 100);
            fleet.run_for(500);
        }
        fleet.run_for(pause_ms);
        fleet.stop_host(0);
        fleet.hosts[0].storage = MemoryStorage::default();
        fleet.restart_host(0);
        let mut contributions = build_contributions(&key, 0..1);
        contributions[0].time_ms += HOUR_MS + 1000;
        fleet.submit_contributions(1, contributions);
        fleet.run_for(REPAIR_MS);
        fleet.hosts[fleet.console].outcomes.values().count() > 0
    };
    assert!(is_detected(TIMELY_MS));
    assert!(
        is_detected(0),
        "the end of the flood was lost with its disk"
    );
}
