//! When ring owners request the release of withheld events, and how the requests are relayed.

use std::cell::Cell;
use std::rc::Rc;

use hmesh_correlate::Demand;

use super::*;
use crate::wire::ReleaseRequest;

const SITES: [(&str, usize); 4] = [("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel", 3)];
const GATEWAY: HostIndex = 3;
const FLOODED: HostIndex = 5;
/// The first event id of the next window.
const BOUNDARY_EVENT_ID: u32 = 40 * 60_000;

/// Counts the release requests that `senders` send, and drops the first `lost_count`.
fn count_requests(
    fleet: &mut Fleet,
    senders: std::ops::Range<HostIndex>,
    lost_count: u32,
) -> Rc<Cell<u32>> {
    let request_count = Rc::new(Cell::new(0));
    for host in senders {
        let count = request_count.clone();
        fleet.add_filter(host, move |_, payload| {
            !matches!(payload, Payload::Message(Message::RequestRelease(..)))
                || count.replace(count.get() + 1) >= lost_count
        });
    }
    request_count
}

/// Submits 50 distinct events/s to each of `hosts`, starting with `first_event_id`.
fn run_flood(
    fleet: &mut Fleet,
    hosts: &[HostIndex],
    key: &Key,
    first_event_id: u32,
    duration_s: u32,
) {
    for start_id in (first_event_id..).step_by(1000).take(duration_s as usize) {
        for &host in hosts {
            let event_ids = (start_id + host as u32..start_id + 1000).step_by(20);
            fleet.submit_contributions(host, build_contributions(key, event_ids));
        }
        fleet.run_for(1000);
    }
}

#[test]
fn a_request_is_repeated_if_those_of_all_owners_are_lost() {
    let mut fleet = Fleet::start(&SITES);
    let key = build_key(SMALL_RULE, "target");
    // The gateway relays each of the three owners' requests to two nodes.
    count_requests(&mut fleet, GATEWAY..GATEWAY + 1, 6);
    run_flood(&mut fleet, &[FLOODED], &key, 0, 10);
    let event_id = HOUR_MS as u32 + 5000;
    fleet.submit_events(0, &key, event_id..event_id + 1);
    run_flood(&mut fleet, &[FLOODED], &key, 10_000, 5);
    let mut outcomes = fleet.hosts[fleet.console].outcomes.values();
    assert!(outcomes.any(|outcome| matches!(outcome, VerdictOutcome::Accepted { .. })));
}

#[test]
fn a_flood_of_one_node_causes_no_request_at_a_window_boundary() {
    let mut fleet = Fleet::start(&SITES);
    let request_count = count_requests(&mut fleet, 0..FLOODED + 1, 0);
    let key = build_key(SMALL_RULE, "target");
    run_flood(&mut fleet, &[FLOODED], &key, BOUNDARY_EVENT_ID - 10_000, 20);
    assert_eq!(request_count.get(), 0);
}

#[test]
fn a_scanner_with_decided_episodes_causes_no_request() {
    let mut fleet = Fleet::start(&SITES);
    let (key, hosts) = (build_key(SMALL_RULE, "scanner"), [0, 1, 2, 3, 4, 5]);
    run_flood(&mut fleet, &hosts, &key, BOUNDARY_EVENT_ID - 10_000, 13);
    let request_count = count_requests(&mut fleet, 0..FLOODED + 1, 0);
    run_flood(&mut fleet, &hosts, &key, BOUNDARY_EVENT_ID + 3000, 60);
    assert_eq!(request_count.get(), 0);
}

fn inject_request(fleet: &mut Fleet, sender: HostIndex, recipient: HostIndex, nonce: u32) {
    let request = ReleaseRequest {
        nonce,
        key_hash: 0,
        window: 0,
        demand: Demand {
            first_start_ms: i64::MIN,
            last_start_ms: i64::MAX,
            has_copies: true,
        },
    };
    let message = Message::RequestRelease(fleet.get_identity(recipient).site, request);
    fleet.inject_payload(sender, recipient, Payload::Message(message));
}

#[test]
fn a_relay_drops_duplicate_requests_and_those_over_its_rate_limit() {
    let mut fleet = Fleet::start(&SITES);
    let relayed_count = count_requests(&mut fleet, GATEWAY..GATEWAY + 1, 0);
    for nonce in (0..100).chain(0..300) {
        inject_request(&mut fleet, FLOODED, GATEWAY, nonce);
    }
    fleet.run_for(1000);
    assert_eq!(relayed_count.get(), 256);
    assert!(fleet.count_drops(GATEWAY, "release_request_over_limit") >= 44);
}

#[test]
fn a_vessel_cannot_request_a_release_from_another_site() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    inject_request(&mut fleet, 1, 0, 0);
    fleet.run_for(1000);
    assert_eq!(fleet.count_drops(0, "message_unauthorized"), 1);
}
