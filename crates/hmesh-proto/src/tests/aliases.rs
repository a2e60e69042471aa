//! A relay gives the copies of one host's events another host name.

use super::partial_views::{ONE_HOST, submit_host_events};
use super::single_source::{expect_single_source, list_single_sources};
use super::*;

const RELAY: Option<&str> = Some("relay");

/// Gives `origin` three events, and later `relayed` the first two under another name, and `direct` the third.
fn submit_relayed_copies(fleet: &mut Fleet, [origin, relayed, direct]: [HostIndex; 3]) {
    submit_host_events(fleet, origin, ONE_HOST, 0..3);
    fleet.run_for(2 * TIMELY_MS);
    submit_host_events(fleet, relayed, RELAY, 0..2);
    submit_host_events(fleet, direct, ONE_HOST, 2..3);
}

#[test]
fn a_new_owner_awaits_the_page_that_has_the_aliases() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
    let key = build_key(SMALL_RULE, "target");
    submit_host_events(&mut fleet, 0, ONE_HOST, 0..60);
    fleet.run_for(2 * TIMELY_MS);
    submit_host_events(&mut fleet, 1, RELAY, 0..3);
    fleet.expect_no_alert(&key, REPAIR_MS);
    fleet.restart_host(2);
    fleet.expect_no_alert(&key, REPAIR_MS);
    submit_host_events(&mut fleet, 1, Some("gate"), 60..61);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_new_owner_asks_a_site_whose_summaries_are_late() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("port-d", 1)]);
    let key = build_key(SMALL_RULE, "target");
    submit_relayed_copies(&mut fleet, [0, 1, 2]);
    fleet.expect_no_alert(&key, REPAIR_MS);
    fleet.add_filter(0, |_, payload| {
        !matches!(payload, Payload::Message(Message::SummaryReply(..)))
    });
    (1..4).for_each(|host| fleet.restart_host(host));
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
fn a_shore_site_asks_for_the_aliases_in_other_sites() {
    for origin_site in ["port-b", "vessel"] {
        let mut fleet = Fleet::start(&[("port-a", 2), (origin_site, 1), ("port-c", 1)]);
        let key = build_key(SMALL_RULE, "target");
        submit_relayed_copies(&mut fleet, [2, 0, 1]);
        fleet.expect_no_alert(&key, REPAIR_MS);
        submit_host_events(&mut fleet, 0, Some("gate"), 3..4);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

/// Stops the site that has the originals of the events, after it has refuted the copies at hosts 0 and 1.
fn start_with_unreachable_originals() -> (Fleet, Key) {
    let (mut fleet, origin) = (Fleet::start(&[("port-a", 2), ("port-b", 1)]), 2);
    let key = build_key(SMALL_RULE, "target");
    submit_host_events(&mut fleet, origin, ONE_HOST, 0..3);
    fleet.run_for(2 * TIMELY_MS);
    submit_host_events(&mut fleet, 1, ONE_HOST, 0..2);
    submit_host_events(&mut fleet, 0, RELAY, 2..3);
    fleet.expect_no_alert(&key, REPAIR_MS);
    fleet.stop_host(origin);
    fleet.expect_no_alert(&key, 2 * REPAIR_MS);
    (fleet, key)
}

/// journal/bugs/detection/V137-refuted-alias-hides-an-episode.md
#[test]
fn a_refuted_witness_hides_no_later_host_while_the_originals_are_unreachable() {
    for node in 0..2 {
        let (mut fleet, key) = start_with_unreachable_originals();
        submit_host_events(&mut fleet, node, Some("gate"), 20..23);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

/// journal/bugs/detection/V137-refuted-alias-hides-an-episode.md
#[test]
#[should_panic(expected = "a refuted witness hides new events of its hosts")]
fn a_refuted_witness_hides_no_new_events_of_its_hosts_while_the_originals_are_unreachable() {
    let (mut fleet, key) = start_with_unreachable_originals();
    submit_host_events(&mut fleet, 1, ONE_HOST, 20..23);
    fleet.run_for(TIMELY_MS);
    let has_alert = fleet.has_verified_alert(fleet.console, &key);
    assert!(has_alert, "a refuted witness hides new events of its hosts");
}

#[test]
fn the_alert_of_a_vessel_is_marked_if_its_hosts_are_aliases_and_until_it_has_a_second_host() {
    let mut fleet = Fleet::start(&[("vessel", 2), ("port-a", 1), ("port-b", 1)]);
    submit_relayed_copies(&mut fleet, [3, 0, 1]);
    expect_single_source(&mut fleet, 3);
    for _ in 0..REPAIR_MS / 100 {
        fleet.run_for(100);
        assert_eq!(list_single_sources(&fleet).len(), 1);
    }
    submit_host_events(&mut fleet, 0, Some("gate"), 3..4);
    fleet.run_until(2 * REPAIR_MS, |fleet| list_single_sources(fleet).is_empty());
}

#[test]
fn an_alert_of_two_hosts_is_not_marked_although_one_node_has_all_events() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1)]);
    for (hosts, name, event_ids) in [([0, 2], ONE_HOST, 0..2), ([1, 2], Some("gate"), 2..3)] {
        for host in hosts {
            submit_host_events(&mut fleet, host, name, event_ids.clone());
        }
    }
    fleet.expect_alert(&build_key(SMALL_RULE, "target"), TIMELY_MS);
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(list_single_sources(&fleet), [""; 0]);
}

/// journal/bugs/detection/V8-alias-in-another-site.md
#[test]
#[should_panic(expected = "an alias counts as a second host")]
fn a_vessel_raises_no_alert_from_the_aliases_of_one_host() {
    let mut fleet = Fleet::start(&[("vessel", 2), ("port-a", 1), ("port-b", 1)]);
    submit_relayed_copies(&mut fleet, [3, 0, 1]);
    fleet.run_for(TIMELY_MS);
    let has_alert = fleet.has_verified_alert(0, &build_key(SMALL_RULE, "target"));
    assert!(!has_alert, "an alias counts as a second host");
}

/// Node 0 has three events under `shared_name`. Nodes 1 and 2 each have a part of them under a name of their own.
fn has_alert_after_renamed_copies(shared_name: &str, [first_name, second_name]: [&str; 2]) -> bool {
    let mut fleet = Fleet::start(&[("port", 3)]);
    submit_host_events(&mut fleet, 0, Some(shared_name), 0..3);
    fleet.run_for(2 * TIMELY_MS);
    submit_host_events(&mut fleet, 1, Some(first_name), 0..2);
    submit_host_events(&mut fleet, 2, Some(second_name), 2..3);
    fleet.run_for(2 * TIMELY_MS);
    fleet.has_verified_alert(fleet.console, &build_key(SMALL_RULE, "target"))
}

#[test]
fn two_hosts_are_two_sources_although_one_relay_has_renamed_both() {
    assert!(has_alert_after_renamed_copies("relay", ["crane", "gate"]));
}

/// The evidence differs from that of two hosts behind one relay only in the names. See
/// journal/bugs/detection/V142-two-relay-names.md.
#[test]
#[should_panic(expected = "two relay names count as two hosts")]
fn one_host_is_one_source_although_two_relays_have_renamed_it() {
    let has_alert = has_alert_after_renamed_copies("crane", ["relay-a", "relay-b"]);
    assert!(!has_alert, "two relay names count as two hosts");
}
