//! What travels from the shore to a vessel: notices and requests for original lines.

use super::*;
use crate::LineKey;
use crate::wire::SyncMessage;

fn start_fleet() -> Fleet {
    Fleet::start(&[("port", 5), ("vessel-a", 3), ("vessel-b", 2)])
}

fn fetch_line(
    fleet: &mut Fleet,
    requester: HostIndex,
    origin: HostIndex,
) -> Option<Vec<Option<String>>> {
    let identity = fleet.get_identity(origin).clone();
    let keys = vec![LineKey {
        time_ms: START_MS,
        fingerprint: 42,
    }];
    let request = fleet.apply_input(requester, |mesh, now| {
        mesh.request_lines(now, &identity.site_name, &identity.name, keys)
    });
    fleet.run_until(10_000, |fleet| {
        fleet.hosts[requester].lookup_answers.contains_key(&request)
    });
    match fleet.hosts[requester].lookup_answers[&request].clone()? {
        crate::LookupAnswer::Lines(lines) => Some(lines),
        answer => panic!("expected lines, got {answer:?}"),
    }
}

#[test]
fn every_host_fetches_original_lines_from_every_node() {
    let mut fleet = start_fleet();
    for requester in 0..=fleet.console {
        for origin in 0..fleet.console {
            let expected_lines = vec![Some(format!("host {origin} line 42"))];
            assert_eq!(
                fetch_line(&mut fleet, requester, origin),
                Some(expected_lines),
                "requester {requester}"
            );
        }
    }
}

#[test]
fn a_vessel_fetches_lines_from_a_vessel_that_it_does_not_list() {
    let mut fleet = Fleet::create(&[("port", 2), ("vessel-a", 2), ("vessel-b", 2)]);
    for host in &mut fleet.hosts {
        host.config.sites.retain(|site| site.name == "port");
    }
    fleet.start_hosts();
    for requester in [2, 3] {
        assert!(fetch_line(&mut fleet, requester, 5).is_some());
    }
}

#[test]
fn lines_cross_an_uplink_behind_live_traffic_and_may_take_long() {
    let mut fleet = start_fleet();
    let held = std::rc::Rc::new(std::cell::RefCell::new(None));
    let recorded = held.clone();
    fleet.add_filter(5, move |recipient, payload| {
        let Payload::Message(message @ Message::LookupAnswer(..)) = payload else {
            return true;
        };
        assert_eq!(message.get_priority(), Some(Priority::Backlog));
        *recorded.borrow_mut() = Some((recipient, payload.clone()));
        false
    });
    let (console, origin) = (fleet.console, fleet.get_identity(7).clone());
    let request = fleet.apply_input(console, |mesh, now| {
        mesh.request_lines(now, &origin.site_name, &origin.name, Vec::new())
    });
    fleet.run_for(20_000);
    let (mirror, answer) = held.take().unwrap();
    fleet.inject_payload(5, mirror, answer);
    fleet.run_for(1000);
    assert!(fleet.hosts[console].lookup_answers[&request].is_some());
}

#[test]
fn an_empty_console_is_ready_only_once_it_has_caught_up() {
    let mut fleet = start_fleet();
    let (console, key) = (fleet.console, build_key(SMALL_RULE, "target"));
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = [console].into();
    for is_wiped in [false, true] {
        if is_wiped {
            fleet.hosts[console].storage = MemoryStorage::default();
        }
        fleet.restart_host(console);
        fleet.run_for(10_000);
        assert_eq!(fleet.get_mesh(console).get_status().ready, !is_wiped);
    }
    fleet.network.isolated.clear();
    fleet.run_until(10_000, |fleet| fleet.get_mesh(console).get_status().ready);
    assert_eq!(fleet.get_mesh(console).context.logs.held.iter().count(), 1);
}

#[test]
fn a_console_that_restarts_during_its_refill_is_not_ready() {
    let mut fleet = start_fleet();
    let console = fleet.console;
    // The port and a vessel decide one episode each.
    for host in [0, 5] {
        let key = build_key(SMALL_RULE, &format!("user-{host}"));
        fleet.submit_events(host, &key, 0..2);
        fleet.submit_events(host + 1, &key, 2..3);
    }
    fleet.run_for(REPAIR_MS);
    fleet.stop_host(console);
    fleet.hosts[console].storage = MemoryStorage::default();
    let is_stalled = std::rc::Rc::new(std::cell::Cell::new(true));
    let vessel = fleet.get_identity(5).site;
    for host in 0..5 {
        let is_stalled = is_stalled.clone();
        fleet.add_filter(host, move |recipient, payload| {
            let is_delayed = match payload {
                Payload::Pieces(_, pieces) => pieces[0].chunk.log.site == vessel,
                Payload::Message(Message::Sync(_, SyncMessage::CaughtUp { .. })) => true,
                _ => false,
            };
            !(is_stalled.get() && recipient == console && is_delayed)
        });
    }
    fleet.restart_host(console);
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated = [console].into();
    fleet.restart_host(console);
    fleet.run_for(10_000);
    assert_eq!(fleet.get_mesh(console).context.logs.held.count_entries(), 1);
    assert!(!fleet.get_mesh(console).get_status().ready);

    is_stalled.set(false);
    fleet.network.isolated.clear();
    fleet.run_until(30_000, |fleet| fleet.get_mesh(console).get_status().ready);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = [console].into();
    fleet.restart_host(console);
    assert!(fleet.get_mesh(console).get_status().ready);
}

#[test]
fn a_request_for_lines_fails_while_the_vessel_is_cut_off() {
    let mut fleet = start_fleet();
    let console = fleet.console;
    fleet.network.isolated = (5..8).collect();
    assert_eq!(fetch_line(&mut fleet, console, 7), None);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fetch_line(&mut fleet, console, 7), None);
    fleet.network.isolated.clear();
    fleet.run_for(10_000);
    assert!(fetch_line(&mut fleet, console, 7).is_some());
    assert!((0..=console).all(|host| fleet.get_mesh(host).lookups.is_idle()));
}

#[test]
fn a_ring_verdict_reaches_only_the_vessel_that_it_involves() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(7, &key, 0..2);
    fleet.submit_events(4, &key, 2..3);
    fleet.run_for(TIMELY_MS);
    assert!((5..8).all(|host| fleet.has_verified_alert(host, &key)));
    assert!((8..10).all(|host| fleet.hosts[host].outcomes.is_empty()));
}

#[test]
fn a_notice_waits_for_a_vessel_that_is_cut_off() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(7, &key, 0..2);
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated = (5..8).collect();
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(4, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    assert!(!fleet.has_verified_alert(7, &key));

    fleet.network.isolated.clear();
    fleet.run_until(30_000, |fleet| fleet.has_verified_alert(7, &key));
}

#[test]
fn a_report_ages_while_its_holder_is_paused() {
    let mut fleet = start_fleet();
    let site = fleet.get_identity(5).site;
    for (pause_ms, is_fresh) in [(1000, true), (60_000, false)] {
        let mut now = fleet.now;
        now.monotonic_ms += pause_ms;
        let mirror = fleet.get_mesh(0);
        mirror.handle_timeout(now);
        let (_, time_ms) = crate::context::get_received_site_status(&mirror.context, site).unwrap();
        assert_eq!(
            crate::context::is_site_status_fresh(&mirror.context, time_ms),
            is_fresh
        );
    }
}
