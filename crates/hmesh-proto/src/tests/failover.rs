//! A vessel's uplink while its gateway or its mirror changes.

use std::cell::RefCell;
use std::rc::Rc;

use super::*;
use crate::wire::{Purpose, Reach, SyncMessage};

const HISTORY_ENTRY_COUNT: u32 = 20_000;

fn find_uplink_host(fleet: &mut Fleet, gateway: HostIndex) -> Option<HostIndex> {
    let mesh = fleet.get_mesh(gateway);
    Some(
        mesh.context
            .links
            .get(mesh.gateway.get_uplink()?)?
            .address
            .port()
            .into(),
    )
}

fn submit_history(fleet: &mut Fleet, host: HostIndex) {
    let contributions = (0..HISTORY_ENTRY_COUNT)
        .flat_map(|index| build_contributions(&build_key(LARGE_RULE, &index.to_string()), [index]));
    fleet.submit_contributions(host, contributions.collect());
}

#[test]
fn a_standby_gateway_replaces_mirrors_that_fail_together() {
    let mut fleet = Fleet::start(&[("port", 8), ("vessel", 3)]);
    let (mirrors, gateway, standby) = (0..3, 8, 9);
    fleet.run_for(REPAIR_MS);
    mirrors.clone().for_each(|mirror| fleet.stop_host(mirror));
    fleet.run_for(TIMELY_MS);
    fleet.stop_host(gateway);
    fleet.run_until(TIMELY_MS, |fleet| {
        find_uplink_host(fleet, standby).is_some()
    });
    let mirror = find_uplink_host(&mut fleet, standby).unwrap();
    assert!(!mirrors.contains(&mirror), "host {mirror} is stopped");
}

#[test]
fn a_mirror_without_the_history_answers_once_and_omits_it() {
    let mut fleet = Fleet::start(&[("port", 5), ("vessel", 1)]);
    let (monitor, gateway) = (3, 5);
    submit_history(&mut fleet, gateway);
    fleet.run_for(REPAIR_MS);

    let covered_counts = Rc::new(RefCell::new(Vec::new()));
    let recorded_counts = covered_counts.clone();
    fleet.add_filter(monitor, move |_, payload| {
        if let Payload::Message(Message::Sync(_, message)) = payload
            && let SyncMessage::Subscribe { purpose, covered } = message
            && *purpose == Purpose::Uplink
        {
            recorded_counts.borrow_mut().push(covered.count_entries());
        }
        true
    });
    let site = fleet.get_identity(gateway).site;
    let (_, connection) = fleet.network.find_endpoints(gateway, monitor)[0];
    for _ in 0..5 {
        fleet.apply_input(gateway, |mesh, _| {
            mesh.replicator.require_subscription(
                &mut mesh.context,
                (site, connection),
                Purpose::Uplink,
            )
        });
        fleet.run_for(1000);
    }
    assert_eq!(*covered_counts.borrow(), [u64::from(HISTORY_ENTRY_COUNT)]);
}

/// Returns the list to which `sender` appends the priority of each piece of `stream` for host 0.
fn record_priorities(
    fleet: &mut Fleet,
    sender: HostIndex,
    stream: Stream,
) -> Rc<RefCell<Vec<Priority>>> {
    let priorities = Rc::new(RefCell::new(Vec::new()));
    let recorded = priorities.clone();
    fleet.add_filter(sender, move |recipient, payload| {
        if let (Payload::Pieces(priority, pieces), 0) = (payload, recipient) {
            let pieces = (pieces.iter()).filter(|piece| piece.chunk.log.stream == stream);
            recorded.borrow_mut().extend(pieces.map(|_| *priority));
        }
        true
    });
    priorities
}

fn count_live(priorities: &[Priority]) -> usize {
    let is_live = |priority: &&Priority| **priority == Priority::Live;
    priorities.iter().filter(is_live).count()
}

fn submit_aged_events(
    fleet: &mut Fleet,
    host: HostIndex,
    key: &Key,
    event_ids: std::ops::Range<u32>,
    age_ms: i64,
    has_host_name: bool,
) {
    let host_name = has_host_name.then(|| format!("host-{host}"));
    let mut events = build_named_events(key, host_name.as_deref(), event_ids);
    for event in &mut events {
        event.time_ms = fleet.now.unix_ms - age_ms;
    }
    fleet.submit_observations(host, &events);
}

/// Makes hosts 3 and 4 complete 40 episodes of an hour ago, and then a current one.
fn submit_late_and_current_episodes(fleet: &mut Fleet, has_host_names: bool) {
    for index in 0..=40 {
        let key = build_key(SMALL_RULE, &index.to_string());
        let age_ms = i64::from(index < 40) * HOUR_MS;
        submit_aged_events(fleet, 3, &key, 0..2, age_ms, has_host_names);
        submit_aged_events(fleet, 4, &key, 2..3, age_ms, has_host_names);
    }
}

#[test]
fn a_burst_of_late_verdicts_leaves_the_live_channel_free() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 4)]);
    let priorities = record_priorities(&mut fleet, 1, Stream::Verdict);
    submit_late_and_current_episodes(&mut fleet, false);
    fleet.run_for(2000);
    let priorities = priorities.borrow();
    assert_eq!(priorities.len(), 41);
    let live_count = count_live(&priorities);
    assert!((2..=10).contains(&live_count), "{live_count} are live");
}

#[test]
fn a_new_gateway_sends_recent_chunks_ahead_of_late_verdicts() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 4)]);
    let verdicts = record_priorities(&mut fleet, 2, Stream::Verdict);
    let evidence = record_priorities(&mut fleet, 2, Stream::Evidence);
    fleet.add_filter(1, |recipient, _| recipient != 0);
    // This also seals the first evidence chunk of host 3. Two host names need no request for copies,
    // so the verdicts exist before the gateway stops.
    submit_late_and_current_episodes(&mut fleet, true);
    fleet.run_for(1000);
    fleet.stop_host(1);
    fleet.run_for(TIMELY_MS);
    // The current episode's two chunks and its verdict are also sent before the mirror has answered.
    assert_eq!(*evidence.borrow(), [Priority::Live; 3 + 2]);
    let verdicts = verdicts.borrow();
    assert_eq!((verdicts.len(), count_live(&verdicts)), (41 + 1, 1 + 1));
}

#[test]
fn a_request_for_copies_over_a_failed_gateway_leaves_the_current_alert_timely() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 4)]);
    fleet.add_filter(1, |recipient, _| recipient != 0);
    submit_late_and_current_episodes(&mut fleet, false);
    fleet.run_for(1000);
    fleet.stop_host(1);
    fleet.expect_alert(&build_key(SMALL_RULE, "40"), TIMELY_MS - 1000);
    fleet.run_until(TIMELY_MS, |fleet| {
        let outcomes = fleet.hosts[fleet.console].outcomes.values();
        let ids = outcomes.filter_map(|outcome| match outcome {
            VerdictOutcome::Accepted { alert, .. } if alert.verified => Some(&alert.id),
            _ => None,
        });
        std::collections::BTreeSet::from_iter(ids).len() == 41
    });
}

#[test]
fn a_gateway_waits_for_an_answer_although_a_better_mirror_is_connected() {
    let mut fleet = Fleet::start(&[("port", 5), ("vessel", 1)]);
    let (monitor, gateway) = (3, 5);
    let site = fleet.get_identity(gateway).site;
    let (_, connection) = fleet.network.find_endpoints(gateway, monitor)[0];
    // Until a gateway knows the delegates, it subscribes at any seed.
    fleet.apply_input(gateway, |mesh, _| {
        mesh.gateway.force_uplink(connection);
        mesh.replicator.require_subscription(
            &mut mesh.context,
            (site, connection),
            Purpose::Uplink,
        );
    });
    fleet.run_for(TIMELY_MS);
    assert_eq!(find_uplink_host(&mut fleet, gateway), Some(monitor));
}

#[test]
fn a_demoted_gateway_uploads_without_reporting_until_its_successor_has_an_uplink() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 12)]);
    let (gateway, standby) = (1, 2);
    fleet.stop_host(gateway);
    fleet.run_for(8000);
    fleet.restart_host(gateway);
    fleet.add_filter(gateway, |recipient, _| recipient != 0);
    fleet.run_until(REPAIR_MS, |fleet| {
        fleet.get_mesh(standby).gateway.is_demoted()
    });
    let site = fleet.get_identity(standby).site;
    let demoted_ms = fleet.get_mesh(standby).context.clock_ms;
    fleet.run_for(8000);
    assert_eq!(find_uplink_host(&mut fleet, standby), Some(0));
    let mesh = fleet.get_mesh(standby);
    let (_, report_ms) =
        crate::fleet::site_status::get_contact(&mesh.context, &mesh.replicator, site);
    assert!(report_ms.unwrap() <= demoted_ms);
}

#[test]
fn a_demoted_gateway_replaces_a_failed_mirror_while_its_successor_connects() {
    let mut fleet = Fleet::start(&[("port", 5), ("vessel", 3)]);
    let (gateway, standby) = (5, 6);
    fleet.stop_host(gateway);
    fleet.run_for(REPAIR_MS);
    fleet.hosts[gateway].interface.drops_large_packets = true;
    fleet.restart_host(gateway);
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.get_mesh(standby).gateway.is_demoted()
    });
    let mirror = find_uplink_host(&mut fleet, standby).unwrap();
    fleet.stop_host(mirror);
    fleet.run_for(3000);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(standby, &key, 0..2);
    fleet.submit_events(standby + 1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_new_gateway_starts_at_the_rate_of_its_predecessor() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let get_rate = |fleet: &mut Fleet, host| {
        let mesh = fleet.get_mesh(host);
        let link = mesh.context.links.get(mesh.gateway.get_uplink()?)?;
        Some(link.get_delivered_bytes_per_second())
    };
    for round in 0..60 {
        let contributions = (0..250).flat_map(|index| {
            build_contributions(&build_key(LARGE_RULE, &format!("{round}-{index}")), [index])
        });
        fleet.submit_contributions(3, contributions.collect());
        fleet.run_for(250);
    }
    let former_rate = get_rate(&mut fleet, 1).unwrap();
    // Without an answer, the new uplink cannot measure a rate itself.
    fleet.add_filter(0, |recipient, _| recipient != 2);
    fleet.stop_host(1);
    fleet.run_until(TIMELY_MS, |fleet| get_rate(fleet, 2).is_some());
    assert!(get_rate(&mut fleet, 2).unwrap() > former_rate / 2);
}

#[test]
fn a_gateway_keeps_its_mirror_while_the_console_restarts() {
    let mut fleet = Fleet::start(&[("port", 3), ("vessel", 1)]);
    let gateway = 3;
    fleet.run_for(REPAIR_MS);
    let mirror = find_uplink_host(&mut fleet, gateway).unwrap();
    fleet.stop_host(fleet.console);
    fleet.run_for(REPAIR_MS);
    // Only the other mirrors learn of its return.
    fleet.add_filter(mirror, |recipient, payload| {
        recipient != 3 || !matches!(payload, Payload::Message(Message::Servers(_)))
    });
    fleet.restart_host(fleet.console);
    fleet.run_for(REPAIR_MS);
    assert_eq!(find_uplink_host(&mut fleet, gateway), Some(mirror));
}

#[test]
fn a_gateway_keeps_its_mirror_if_that_reports_a_heal_after_the_others() {
    let mut fleet = Fleet::start(&[("port", 3), ("vessel", 1)]);
    let gateway = 3;
    fleet.run_for(REPAIR_MS);
    let mirror = find_uplink_host(&mut fleet, gateway).unwrap();
    let report_reach = |fleet: &mut Fleet, reach, includes_uplink: bool| {
        let mesh = fleet.get_mesh(gateway);
        let (uplink, links) = (mesh.gateway.get_uplink(), &mut mesh.context.links);
        for connection in links.find_links(|_, _| true) {
            if includes_uplink || Some(connection) != uplink {
                links.get_mut(connection).unwrap().peer_reach = Some(reach);
            }
        }
    };
    for host in 0..gateway {
        fleet.add_filter(host, |recipient, payload| {
            recipient != 3 || !matches!(payload, Payload::Message(Message::Servers(_)))
        });
    }
    report_reach(&mut fleet, Reach::Site, true);
    fleet.run_for(1000);
    report_reach(&mut fleet, Reach::Shore, false);
    fleet.run_for(3000);
    assert_eq!(find_uplink_host(&mut fleet, gateway), Some(mirror));
    fleet.run_for(2000);
    assert_ne!(find_uplink_host(&mut fleet, gateway), Some(mirror));
}
