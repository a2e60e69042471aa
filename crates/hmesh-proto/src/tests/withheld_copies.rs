//! A decider asks flooded nodes and other sites whether a second source has only copies.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use super::*;
use crate::timing::COPY_WAIT_MS;
use crate::wire::SiteMessage;
use crate::{CopyScope, Lookup, LookupAnswer};

const SITES: [(&str, usize); 4] = [
    ("port-a", 3),
    ("port-b", 2),
    ("vessel-a", 3),
    ("vessel-b", 2),
];
/// The flooded host and a second one: in one port, one vessel, and each pair of kinds of sites.
const HOST_PAIRS: [(HostIndex, HostIndex); 6] = [(0, 1), (5, 6), (0, 3), (0, 6), (6, 0), (6, 8)];

/// Gives `origin` the even events below 1,200.
fn submit_flood(fleet: &mut Fleet, origin: HostIndex, key: &Key, host: Option<&str>) {
    fleet.submit_observations(origin, &build_named_events(key, host, (0..1200).step_by(2)));
    fleet.run_for(TIMELY_MS);
    assert!(
        fleet
            .get_mesh(origin)
            .context
            .counters
            .withheld_contributions
            > 400
    );
}

fn count_flood_entries(fleet: &mut Fleet, origin: HostIndex) -> u64 {
    let context = &fleet.get_mesh(origin).context;
    let is_own_flood =
        |log: crate::LogId| log.stream == Stream::Flood && log.origin == context.identity.node;
    (context
        .logs
        .select_held(context.identity.site, is_own_flood))
    .count_entries()
}

#[test]
fn copies_of_withheld_events_are_no_second_source() {
    let replays = [0..400, 400..800, 800..1200];
    let replays = [&replays[..], &replays[1..], &[600..606, 700..702]];
    for (origin, other) in HOST_PAIRS {
        let mut fleet = Fleet::start(&SITES);
        for [host, alias] in [[None; 2], [Some("fw"); 2], [Some("fw"), Some("relay")]] {
            for (index, batches) in replays.iter().enumerate() {
                let key = build_key(SMALL_RULE, &format!("{origin} {other} {alias:?} {index}"));
                submit_flood(&mut fleet, origin, &key, host);
                for event_ids in batches.iter().cloned() {
                    let copies = build_named_events(&key, alias, event_ids.step_by(2));
                    fleet.submit_observations(other, &copies);
                    fleet.run_for(TIMELY_MS);
                }
                fleet.expect_no_alert(&key, COPY_WAIT_MS + TIMELY_MS);
            }
        }
    }
}

#[test]
fn a_flood_hides_no_event_of_another_node() {
    for (origin, other) in HOST_PAIRS {
        let mut fleet = Fleet::start(&SITES);
        for host in [None, Some("fw")] {
            for copy_count in [0, 20] {
                let key = build_key(SMALL_RULE, &format!("{host:?} {copy_count}"));
                submit_flood(&mut fleet, origin, &key, host);
                let copy_ids = (0..copy_count).map(|index| 500 + 2 * index);
                fleet.submit_observations(
                    other,
                    &build_named_events(&key, host, copy_ids.chain([601])),
                );
                fleet.expect_alert(&key, TIMELY_MS);
            }
        }
    }
}

#[test]
fn a_replay_that_two_nodes_share_is_no_second_source_even_after_a_restart() {
    for hosts in [[0, 1, 2], [0, 3, 4], [6, 0, 1], [6, 8, 9]] {
        let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
        submit_flood(&mut fleet, hosts[0], &key, None);
        fleet.restart_host(hosts[0]);
        fleet.run_for(REPAIR_MS);
        fleet.submit_observations(
            hosts[1],
            &build_named_events(&key, None, (300..900).step_by(4)),
        );
        fleet.submit_observations(
            hosts[2],
            &build_named_events(&key, None, (302..900).step_by(4)),
        );
        fleet.expect_no_alert(&key, REPAIR_MS);
    }
}

#[test]
fn a_site_does_not_alert_on_events_of_which_a_node_of_another_site_has_all() {
    for hosts in [[3, 0, 1], [3, 5, 6], [5, 0, 1], [8, 5, 6]] {
        let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
        fleet.submit_events(hosts[0], &key, 0..4);
        fleet.run_for(TIMELY_MS);
        fleet.submit_events(hosts[1], &key, 0..2);
        fleet.submit_events(hosts[2], &key, 2..4);
        fleet.expect_no_alert(&key, REPAIR_MS);
        fleet.submit_events(hosts[2], &key, 4..5);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

#[test]
fn an_origin_publishes_only_the_requested_copies_and_each_once() {
    let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
    submit_flood(&mut fleet, 0, &key, None);
    let former_count = count_flood_entries(&mut fleet, 0);
    for other in [1, 2, 3] {
        fleet.submit_observations(other, &build_named_events(&key, None, [600, 602, 604]));
        fleet.expect_no_alert(&key, TIMELY_MS);
    }
    assert_eq!(count_flood_entries(&mut fleet, 0), former_count + 3);
}

#[test]
fn an_answer_proves_no_entry_of_the_witness() {
    let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
    submit_flood(&mut fleet, 6, &key, None);
    let proven = Rc::new(RefCell::new(std::collections::BTreeSet::new()));
    let filter_proven = proven.clone();
    fleet.add_filter(6, move |_, payload| {
        if let Payload::Message(Message::LookupAnswer(_, Some(answer))) = payload
            && let LookupAnswer::Copies(answer) = &**answer
        {
            let entries = answer.proofs.iter().flat_map(|proof| proof.iter_entries());
            (filter_proven.borrow_mut()).extend(entries.map(|(position, _)| position));
        }
        true
    });
    fleet.submit_observations(0, &build_named_events(&key, None, [600]));
    fleet.expect_no_alert(&key, TIMELY_MS);
    assert_eq!(proven.borrow().len(), 1);
}

#[test]
fn a_flooded_node_that_is_down_delays_no_alert() {
    let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
    submit_flood(&mut fleet, 1, &key, Some("fw"));
    fleet.stop_host(1);
    fleet.run_for(REPAIR_MS);
    fleet.submit_observations(2, &build_named_events(&key, Some("fw"), [601]));
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_lost_request_is_repeated() {
    let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
    submit_flood(&mut fleet, 6, &key, None);
    let is_dropping = Rc::new(Cell::new(true));
    for host in 0..fleet.console {
        let is_dropping = is_dropping.clone();
        fleet.add_filter(host, move |recipient, payload| {
            !(is_dropping.get()
                && recipient == 6
                && matches!(payload, Payload::Message(Message::RequestLookup { lookup, .. })
                    if matches!(**lookup, Lookup::Copies(_))))
        });
    }
    fleet.submit_observations(0, &build_named_events(&key, None, [600]));
    fleet.expect_no_alert(&key, COPY_WAIT_MS / 2);
    is_dropping.set(false);
    fleet.expect_no_alert(&key, REPAIR_MS);
}

/// Returns a fleet in which a shore node has had four events of each returned key for a while.
fn start_fleet_with_originals() -> (Fleet, Vec<Key>) {
    let mut fleet = Fleet::start(&SITES);
    let keys = Vec::from_iter((0..8).map(|index| build_key(SMALL_RULE, &index.to_string())));
    for (index, key) in keys.iter().enumerate() {
        fleet.submit_events(index % 5, key, 0..4);
    }
    fleet.run_for(REPAIR_MS);
    (fleet, keys)
}

/// Gives two nodes of a vessel half of the four events of each of `keys`.
fn submit_split_copies(fleet: &mut Fleet, keys: &[Key]) {
    for key in keys {
        fleet.submit_events(5, key, 0..2);
        fleet.submit_events(6, key, 2..4);
    }
}

#[test]
fn a_vessel_waits_for_copies_that_are_delayed_on_a_working_uplink() {
    let (mut fleet, keys) = start_fleet_with_originals();
    let delayed = Rc::new(RefCell::new(Some(Vec::new())));
    for sender in 0..5 {
        let delayed = delayed.clone();
        fleet.add_filter(sender, move |recipient, payload| {
            let is_answer = matches!(payload, Payload::Message(Message::LookupAnswer(..)));
            (delayed.borrow_mut().as_mut())
                .filter(|_| is_answer && (5..8).contains(&recipient))
                .map(|delayed| delayed.push((sender, recipient, payload.clone())))
                .is_none()
        });
    }
    submit_split_copies(&mut fleet, &keys);
    fleet.run_for(TIMELY_MS);
    let answers = delayed.take().expect("the filters only append");
    assert!(!answers.is_empty());
    for (sender, recipient, payload) in answers {
        fleet.inject_payload(sender, recipient, payload);
    }
    fleet.run_for(COPY_WAIT_MS + REPAIR_MS);
    keys.iter().for_each(|key| fleet.expect_no_alert(key, 0));
}

#[test]
fn an_owner_that_knows_of_the_originals_requires_the_answer_of_their_site() {
    let (mut fleet, keys) = start_fleet_with_originals();
    let dropped_count = Rc::new(Cell::new(Some(0)));
    for sender in 0..5 {
        let dropped_count = dropped_count.clone();
        fleet.add_filter(sender, move |_, payload| {
            let is_for_site = matches!(payload, Payload::Message(Message::RequestLookup { lookup, .. })
                if matches!(&**lookup, Lookup::Copies(query) if matches!(query.scope, CopyScope::Site(_))));
            dropped_count.update(|count| Some(count? + usize::from(is_for_site)));
            !is_for_site || dropped_count.get().is_none()
        });
    }
    submit_split_copies(&mut fleet, &keys);
    fleet.run_for(2 * TIMELY_MS);
    assert!(dropped_count.take() > Some(0));
    fleet.run_for(COPY_WAIT_MS + REPAIR_MS);
    keys.iter().for_each(|key| fleet.expect_no_alert(key, 0));
}

#[test]
fn a_copy_that_its_origin_has_not_signed_hides_no_episode() {
    let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
    submit_flood(&mut fleet, 3, &key, None);
    let log = build_log_id(&fleet.get_credentials(0), Stream::Flood, 7);
    let entries = encode_contributions(&build_contributions(&key, [0, 1, 2, 3, 4]));
    let forged = build_proof([&sign_piece(&fleet.get_credentials(3), log, entries)]);
    fleet.add_filter(3, move |_, payload| {
        if let Payload::Message(Message::LookupAnswer(_, Some(answer))) = payload
            && let LookupAnswer::Copies(answer) = &mut **answer
        {
            answer.proofs.push(forged.clone());
        }
        true
    });
    fleet.suppress_own_verdicts(3);
    fleet.submit_events(0, &key, 1..2);
    fleet.expect_alert(&key, TIMELY_MS);
    assert!((0..5).any(|host| fleet.count_drops(host, "proof_false") > 0));
}

#[test]
fn a_node_that_keeps_no_history_asks_an_archive_which_nodes_were_flooded() {
    let (mut fleet, key) = (
        Fleet::start(&[("port", 8)]),
        build_key(SMALL_RULE, "target"),
    );
    let archives = fleet.get_mesh(0).context.membership.view.archives.clone();
    let small_hosts =
        Vec::from_iter((0..8).filter(|host| !archives.contains(&fleet.get_identity(*host).node)));
    let submit_slow_events = |fleet: &mut Fleet, host, event_ids| {
        let mut events = build_named_events(&key, None, event_ids);
        for event in &mut events {
            event.time_ms = START_MS + i64::from(event.fingerprint) * 4000;
        }
        fleet.submit_observations(host, &events);
    };
    // The flood lasts 40 minutes, and its first half then leaves the timespan.
    submit_slow_events(&mut fleet, small_hosts[0], 0..600);
    fleet.run_for(3 * HOUR_MS / 2);
    submit_slow_events(&mut fleet, small_hosts[1], 580..582);
    submit_slow_events(&mut fleet, small_hosts[2], 582..584);
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
fn a_deleted_flood_hides_no_late_episode_of_another_key() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let mesh = fleet.get_mesh(0);
    mesh.set_external_bytes(mesh.context.config.get_disk_budget_bytes() / 100 * 76);
    let [flooded, other] = ["flooded", "other"].map(|user| build_key(SMALL_RULE, user));
    submit_flood(&mut fleet, 0, &flooded, None);
    fleet.submit_events(0, &other, 0..2);
    fleet.run_for(HOUR_MS + HOUR_MS / 2);
    assert!(fleet.get_mesh(0).origin.get_deleted_until_ms().is_some());
    fleet.submit_events(1, &other, 2..3);
    fleet.submit_events(1, &flooded, 600..601);
    fleet.expect_alert(&other, TIMELY_MS);
    fleet.expect_no_alert(&flooded, REPAIR_MS);
}

#[test]
fn a_flooded_vessel_that_never_answers_delays_a_decision_by_one_wait() {
    let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
    submit_flood(&mut fleet, 6, &key, None);
    for host in 5..8 {
        fleet.add_filter(host, |_, payload| {
            !matches!(payload, Payload::Message(Message::LookupAnswer(..)))
        });
    }
    fleet.submit_events(0, &key, 601..602);
    fleet.expect_no_alert(&key, COPY_WAIT_MS - 1000);
    fleet.expect_alert(&key, TIMELY_MS + 1000);
}

/// Checks that only an event after the flood of `origin`, whose withheld events are unknown, is a second source.
fn check_unknown_flood(
    fleet: &mut Fleet,
    [replayed, later]: &[Key; 2],
    other: HostIndex,
    later_id: u32,
) {
    fleet.submit_observations(other, &build_named_events(replayed, None, [600, 602]));
    fleet.submit_observations(other, &build_named_events(later, None, [later_id]));
    fleet.expect_alert(later, TIMELY_MS);
    fleet.expect_no_alert(replayed, 2 * REPAIR_MS);
}

/// Returns a fleet whose hosts 5 to 7 report release 0.2.3, answer no lookup of the shore and decide nothing.
fn start_fleet_with_old_vessel() -> Fleet {
    let mut fleet = Fleet::start(&SITES);
    for host in 5..8 {
        fleet.add_filter(host, |recipient, payload| {
            if let Payload::Message(Message::Health(_, health)) = payload {
                health.releases = [("0.2.3".to_owned(), 3)].into();
            }
            (5..8).contains(&recipient)
                || !matches!(payload, Payload::Message(Message::LookupAnswer(..)))
        });
        fleet.restart_host(host);
    }
    // With partial answers from the shore, the vessel has no witness by node.
    for host in 0..5 {
        fleet.add_filter(host, |recipient, payload| {
            if let Payload::Message(Message::LookupAnswer(_, Some(answer))) = payload
                && let LookupAnswer::Copies(answer) = &mut **answer
            {
                answer.is_partial |= (5..8).contains(&recipient);
            }
            true
        });
    }
    fleet.run_for(REPAIR_MS);
    fleet
}

#[test]
fn the_ring_decides_an_event_that_follows_a_flood_and_its_replay_on_a_vessel_of_release_0_2() {
    for (event_id, timeout_ms) in [
        (700_000, 2 * COPY_WAIT_MS),
        (40_000, 13 * 60_000),
        (2000, 13 * 60_000),
    ] {
        let (mut fleet, key) = (
            start_fleet_with_old_vessel(),
            build_key(SMALL_RULE, "target"),
        );
        submit_flood(&mut fleet, 6, &key, Some("fw"));
        fleet.submit_observations(5, &build_named_events(&key, Some("fw"), [600, 602]));
        fleet.expect_no_alert(&key, 2 * REPAIR_MS);
        fleet.submit_observations(7, &build_named_events(&key, Some("fw"), [event_id]));
        fleet.expect_alert(&key, timeout_ms);
        let alerts = fleet.list_alerts(fleet.console, &key);
        assert!(
            alerts
                .iter()
                .all(|alert| alert.detected_by.starts_with("port"))
        );
    }
}

/// Replays the event of second `replayed_second` of a flood of an old vessel, which lasts for another minute.
fn replay_running_flood_of_old_vessel(replayed_second: u32) {
    let (mut fleet, key) = (
        start_fleet_with_old_vessel(),
        build_key(SMALL_RULE, "target"),
    );
    for second in 0..replayed_second + 60 {
        let events =
            build_named_events(&key, None, (second * 1000..(second + 1) * 1000).step_by(10));
        fleet.submit_observations(6, &events);
        if second == replayed_second {
            fleet.submit_observations(0, &events[..1]);
        }
        fleet.run_for(1000);
    }
    fleet.run_for(13 * 60_000);
    assert!(
        !fleet.has_verified_alert(fleet.console, &key),
        "a replay has raised an alert"
    );
}

#[test]
fn a_replay_of_the_start_of_a_running_flood_of_release_0_2_is_no_second_source() {
    replay_running_flood_of_old_vessel(20);
}

#[test]
fn a_replay_of_a_later_part_of_a_running_flood_of_release_0_2_is_no_second_source() {
    replay_running_flood_of_old_vessel(50);
}

#[test]
fn a_vessel_of_release_0_2_is_taken_to_have_every_event_of_the_time_of_its_flood() {
    let mut fleet = start_fleet_with_old_vessel();
    let keys = ["replayed", "later"].map(|user| build_key(SMALL_RULE, user));
    keys.iter()
        .for_each(|key| submit_flood(&mut fleet, 6, key, None));
    check_unknown_flood(&mut fleet, &keys, 0, 700_000);
}

fn wipe_and_restart(fleet: &mut Fleet, host: HostIndex) {
    fleet.stop_host(host);
    fleet.hosts[host].storage = MemoryStorage::default();
    for _ in 0..2 {
        fleet.restart_host(host);
        fleet.run_for(REPAIR_MS);
    }
}

#[test]
fn a_node_that_has_lost_its_withheld_events_and_their_filters_is_taken_to_have_had_every_event_of_their_time()
 {
    for (origin, other) in HOST_PAIRS {
        let mut fleet = Fleet::start(&SITES);
        fleet.add_filter(origin, |_, payload| {
            !matches!(
                payload,
                Payload::Message(Message::Site(SiteMessage::StoreFilters(_)))
            )
        });
        let keys = ["replayed", "later"].map(|user| build_key(SMALL_RULE, user));
        keys.iter()
            .for_each(|key| submit_flood(&mut fleet, origin, key, None));
        fleet.run_for(REPAIR_MS);
        wipe_and_restart(&mut fleet, origin);
        check_unknown_flood(&mut fleet, &keys, other, 40_000);
    }
}

#[test]
fn the_filters_of_a_lost_flood_tell_a_replay_from_a_second_source() {
    for (origin, other) in HOST_PAIRS {
        let mut fleet = Fleet::start(&SITES);
        let keys = ["replayed", "new", "both"].map(|user| build_key(SMALL_RULE, user));
        keys.iter()
            .for_each(|key| submit_flood(&mut fleet, origin, key, Some("fw")));
        // One of the two holders loses its disk too.
        let holder = if origin == 0 { 2 } else { 7 };
        fleet.stop_host(origin);
        wipe_and_restart(&mut fleet, holder);
        wipe_and_restart(&mut fleet, origin);
        let [replayed, new, both] = &keys;
        for key in [replayed, both] {
            let copies = build_named_events(key, Some("fw"), (200..1000).step_by(20));
            fleet.submit_observations(other, &copies);
        }
        fleet.expect_no_alert(both, REPAIR_MS);
        for key in [new, both] {
            fleet.submit_observations(other, &build_named_events(key, Some("fw"), [901]));
            fleet.expect_alert(key, COPY_WAIT_MS);
        }
        fleet.expect_no_alert(replayed, 2 * REPAIR_MS);
    }
}

#[test]
fn a_replay_is_no_second_source_if_a_filter_in_the_middle_of_a_lost_flood_is_missing() {
    let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
    fleet.add_filter(0, |_, payload| {
        if let Payload::Message(Message::Site(SiteMessage::StoreFilters(filters))) = payload {
            filters.retain(|filter| filter.id.1 != 2);
        }
        true
    });
    for index in 0..50 {
        fleet.submit_observations(
            0,
            &build_named_events(&key, None, index * 20..(index + 1) * 20),
        );
        fleet.run_for(250);
    }
    fleet.run_for(TIMELY_MS);
    wipe_and_restart(&mut fleet, 0);
    fleet.submit_observations(1, &build_named_events(&key, None, (100..900).step_by(20)));
    fleet.expect_no_alert(&key, 2 * REPAIR_MS);
}

#[test]
fn two_flooded_collectors_that_each_lack_events_are_two_sources() {
    // Host 0 lacks a published event, and host 1 lacks `missing_id`.
    let has_alert = |missing_id: u32| {
        let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
        for (host, missing_id) in [(0, 10), (1, missing_id)] {
            let event_ids = (0..600).filter(|event_id| *event_id != missing_id);
            fleet.submit_observations(host, &build_named_events(&key, Some("fw"), event_ids));
        }
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert(20));
    assert!(
        has_alert(300),
        "the collector that lacks only withheld events passes for the single source"
    );
}

#[test]
fn a_collector_that_takes_over_the_end_of_a_flood_is_a_second_source_in_the_next_window() {
    // Host 1 has the flood's events from `first_id` on, and one a timespan after its middle.
    let has_alert = |first_id: u32| {
        let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
        submit_flood(&mut fleet, 0, &key, None);
        let event_ids = (first_id..1200).step_by(2).chain([HOUR_MS as u32 + 600]);
        fleet.submit_observations(1, &build_named_events(&key, None, event_ids));
        fleet.run_for(REPAIR_MS);
        !fleet.hosts[fleet.console].outcomes.is_empty()
    };
    assert!(has_alert(1198));
    assert!(
        has_alert(1180),
        "the collector with the newest set passes for the single source"
    );
}

#[test]
fn collectors_in_any_two_sites_are_two_sources_only_if_each_lacks_an_event() {
    for (origin, other) in HOST_PAIRS {
        let mut fleet = Fleet::start(&SITES);
        for (missing_ids, is_episode) in [
            ([10, 1500], true),
            ([1400, 1500], true),
            ([10, 10], false),
            ([3000, 1500], false),
        ] {
            let key = build_key(SMALL_RULE, &format!("{missing_ids:?}"));
            for (host, missing_id) in [origin, other].into_iter().zip(missing_ids) {
                let event_ids = (0..3000).filter(|event_id| *event_id != missing_id);
                fleet.submit_observations(host, &build_named_events(&key, Some("fw"), event_ids));
            }
            match is_episode {
                true => fleet.expect_alert(&key, COPY_WAIT_MS + TIMELY_MS),
                false => fleet.expect_no_alert(&key, 2 * COPY_WAIT_MS),
            }
        }
    }
}

#[test]
fn equal_floods_are_compared_by_one_digest_request_each_until_they_end() {
    let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
    let routes = Rc::new(RefCell::new(Vec::new()));
    for host in 0..fleet.console {
        let routes = routes.clone();
        fleet.add_filter(host, move |recipient, payload| {
            if let Payload::Message(Message::RequestLookup { lookup, .. }) = payload
                && let Lookup::Copies(query) = &**lookup
                && let Some(summary) = &query.summary
            {
                assert!(!summary.is_listed);
                routes.borrow_mut().push((host, recipient));
            }
            true
        });
    }
    for second in 0..60 {
        let events = build_named_events(&key, Some("fw"), second * 100..(second + 1) * 100);
        for host in [0, 6] {
            fleet.submit_observations(host, &events);
            fleet.run_for(500);
        }
    }
    fleet.expect_no_alert(&key, 2 * COPY_WAIT_MS);
    let sent = routes.take();
    // A request that changes its route to the vessel is sent again, to the gateway 5 or straight to host 6.
    let to_port = sent.iter().filter(|(_, recipient)| *recipient == 0);
    let to_vessel = sent.iter().filter(|route| **route == (5, 6));
    for count in [to_port.count(), to_vessel.count()] {
        assert!((10..=20).contains(&count), "{count} requests");
    }
    fleet.run_for(COPY_WAIT_MS);
    assert_eq!(routes.take(), []);
}

#[test]
fn floods_are_compared_after_an_outage_of_a_collector_and_a_restart_of_all_deciders() {
    for is_restarted in [false, true] {
        let (mut fleet, key) = (Fleet::start(&SITES), build_key(SMALL_RULE, "target"));
        for (host, missing_id) in [(0, 10), (1, 300)] {
            let event_ids = (0..600).filter(|event_id| *event_id != missing_id);
            fleet.submit_observations(host, &build_named_events(&key, Some("fw"), event_ids));
        }
        fleet.run_for(3000);
        fleet.stop_host(0);
        fleet.expect_no_alert(&key, 5 * REPAIR_MS);
        (0..if is_restarted { fleet.console } else { 1 }).for_each(|host| fleet.restart_host(host));
        fleet.expect_alert(&key, REPAIR_MS);
    }
}

#[test]
fn the_floods_of_six_collectors_are_compared() {
    // Host 0 has every published event. Only host 5, which shares the fewest, has the one that it lacks.
    let (mut fleet, key) = (
        Fleet::start(&[("port", 6)]),
        build_key(SMALL_RULE, "target"),
    );
    for host in 0..6 {
        let event_ids = (0..600).filter(|event_id| match host {
            0 => *event_id != 300,
            5 => *event_id >= 20,
            _ => ![10, 300].contains(event_id),
        });
        fleet.submit_observations(host, &build_named_events(&key, Some("fw"), event_ids));
    }
    fleet.expect_alert(&key, COPY_WAIT_MS + TIMELY_MS);
}

#[test]
fn the_floods_of_twenty_collectors_are_compared() {
    // Only host 19, which shares the fewest events, has event 300.
    for is_episode in [true, false] {
        let (mut fleet, key) = (
            Fleet::start(&[("port", 20)]),
            build_key(SMALL_RULE, "target"),
        );
        for host in 0..20 {
            let event_ids = (0..600).filter(|event_id| match host {
                19 => *event_id >= 20 && (is_episode || *event_id != 300),
                _ => *event_id != 300,
            });
            fleet.submit_observations(host, &build_named_events(&key, Some("fw"), event_ids));
        }
        match is_episode {
            true => fleet.expect_alert(&key, COPY_WAIT_MS + TIMELY_MS),
            false => fleet.expect_no_alert(&key, 2 * COPY_WAIT_MS),
        }
    }
}

#[test]
fn floods_are_compared_although_one_collector_has_published_many_newer_events() {
    let (mut fleet, key) = (
        Fleet::start(&[("port", 3)]),
        build_key(SMALL_RULE, "target"),
    );
    fleet.log_unthinned_events(0, (&key, Some("fw")), 1000..18_000);
    for (host, missing_id) in [(0, 300), (1, 10)] {
        let event_ids = (0..600).filter(|event_id| *event_id != missing_id);
        fleet.submit_observations(host, &build_named_events(&key, Some("fw"), event_ids));
    }
    fleet.expect_alert(&key, COPY_WAIT_MS + TIMELY_MS);
}

#[test]
fn floods_that_differ_among_many_events_of_one_millisecond_are_two_sources() {
    for (missing_ids, is_episode) in [([5000, 7000], true), ([5000, 10_000], false)] {
        let (mut fleet, key) = (
            Fleet::start(&[("port", 3)]),
            build_key(SMALL_RULE, "target"),
        );
        for (host, missing_id) in missing_ids.into_iter().enumerate() {
            let event_ids = (0..10_000).filter(|event_id| *event_id != missing_id);
            let mut events = build_named_events(&key, Some("fw"), event_ids);
            for event in &mut events {
                event.time_ms =
                    event.time_ms.min(START_MS + 100) + i64::from(event.fingerprint >= 9900);
            }
            fleet.submit_observations(host, &events);
        }
        match is_episode {
            true => fleet.expect_alert(&key, COPY_WAIT_MS + TIMELY_MS),
            false => fleet.expect_no_alert(&key, 2 * COPY_WAIT_MS),
        }
    }
}
