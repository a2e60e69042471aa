//! Host 0 is flooded, and another node of its site has events whose host may be the same.

use std::ops::Range;

use hmesh_correlate::Value;

use super::*;

/// The deadline of P2 for an episode that depends on withheld events.
const WITHHELD_DEADLINE_MS: i64 = 30_000;
const FLOOD: Range<u32> = 0..1000;

fn submit_host_events(fleet: &mut Fleet, node: HostIndex, host: &str, event_ids: Range<u32>) {
    let contributions = build_contributions(&build_key(SMALL_RULE, "target"), event_ids);
    let mut observations = Vec::from_iter(contributions.iter().map(build_observation));
    for observation in &mut observations {
        observation.host = Some(Value::new(&hmesh_event::canonicalize_value("", host)));
    }
    fleet.submit_observations(node, &observations);
}

fn start_flooded_fleet() -> (Fleet, Key) {
    let mut fleet = Fleet::start(&[("port", 3)]);
    submit_host_events(&mut fleet, 0, "fw", FLOOD);
    fleet.run_for(TIMELY_MS);
    (fleet, build_key(SMALL_RULE, "target"))
}

#[test]
fn a_flood_hides_no_other_host_of_its_site() {
    for host in ["fw", "10.2.0.1"] {
        let (mut fleet, key) = start_flooded_fleet();
        submit_host_events(&mut fleet, 1, host, 5000..5003);
        fleet.expect_alert(&key, WITHHELD_DEADLINE_MS);
    }
}

#[test]
fn a_new_event_counts_after_copies_of_withheld_ones() {
    for delay_ms in [1000, REPAIR_MS] {
        let (mut fleet, key) = start_flooded_fleet();
        submit_host_events(&mut fleet, 1, "fw", 500..510);
        fleet.expect_no_alert(&key, delay_ms);
        submit_host_events(&mut fleet, 1, "fw", 5000..5001);
        fleet.expect_alert(&key, WITHHELD_DEADLINE_MS);
    }
}

#[test]
fn copies_of_published_or_withheld_events_are_no_second_source() {
    for host in ["fw", "10.2.0.1"] {
        for event_ids in [0..10, 60..70, 500..560, 990..1000, 500..1000] {
            for delay_ms in [0, 1_200_000] {
                let (mut fleet, key) = start_flooded_fleet();
                fleet.run_for(delay_ms);
                submit_host_events(&mut fleet, 1, host, event_ids.clone());
                fleet.expect_no_alert(&key, REPAIR_MS);
            }
        }
    }
}

#[test]
fn a_copy_is_no_second_source_if_the_flooded_node_lags() {
    let (mut fleet, key) = start_flooded_fleet();
    for second in 0..60 {
        let start = FLOOD.end + second;
        if second < 50 {
            submit_host_events(&mut fleet, 1, "fw", start..start + 1);
        }
        submit_host_events(&mut fleet, 0, "fw", start - 10..start - 9);
        fleet.run_for(1000);
    }
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
fn an_event_that_the_flooded_node_has_missed_is_no_second_source_if_another_has_all() {
    let (mut fleet, key) = start_flooded_fleet();
    submit_host_events(&mut fleet, 2, "fw", FLOOD.start..FLOOD.end + 20);
    submit_host_events(&mut fleet, 1, "fw", FLOOD.end..FLOOD.end + 3);
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
fn a_copy_is_no_second_source_after_the_withheld_log_is_lost() {
    let (mut fleet, key) = start_flooded_fleet();
    fleet.hosts[0].storage = MemoryStorage::default();
    fleet.restart_host(0);
    fleet.run_for(REPAIR_MS);
    submit_host_events(&mut fleet, 0, "fw", 2000..3000);
    submit_host_events(&mut fleet, 1, "fw", 500..510);
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
#[should_panic(expected = "two floods hide each other")]
fn two_floods_of_one_site_are_two_sources() {
    let has_alert = |host| {
        let (mut fleet, key) = start_flooded_fleet();
        submit_host_events(&mut fleet, 1, host, 5000..6000);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert("gate"));
    assert!(has_alert("10.2.0.1"), "two floods hide each other");
}
