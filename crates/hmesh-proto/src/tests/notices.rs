//! Verdicts that other sites must serve.

use super::*;

fn submit_split_attacks(fleet: &mut Fleet, first: HostIndex, second: HostIndex) -> Vec<Key> {
    let keys = Vec::from_iter((0..12).map(|index| build_key(SMALL_RULE, &index.to_string())));
    for key in &keys {
        fleet.submit_events(first, key, 0..2);
        fleet.submit_events(second, key, 2..3);
    }
    keys
}

#[test]
fn a_vessel_lists_the_alerts_whose_notices_were_lost_with_its_mirrors() {
    let ports = ["port-a", "port-b", "port-c", "port-d", "port-e"].map(|name| (name, 1));
    let mut fleet = Fleet::start(&[&ports[..], &[("vessel", 1)]].concat());
    let vessel = ports.len();
    // Until their handoffs end, all ports own every key, so a mirror decides each and needs no notice.
    fleet.run_for(REPAIR_MS);
    for host in 0..vessel {
        fleet.add_filter(host, |_, payload| {
            !matches!(payload, Payload::Message(Message::Notice { .. }))
        });
    }
    let keys = submit_split_attacks(&mut fleet, vessel, 0);
    (keys.iter()).for_each(|key| fleet.expect_alert(key, TIMELY_MS));
    fleet.run_for(TIMELY_MS);
    let is_listed =
        |fleet: &mut Fleet| keys.iter().all(|key| fleet.has_verified_alert(vessel, key));
    assert!(!is_listed(&mut fleet));
    for host in 0..vessel {
        fleet.hosts[host].filters.clear();
        fleet.restart_host(host);
    }
    fleet.run_until(30_000, is_listed);
    fleet.run_for(REPAIR_MS);
    let notice_count = super::retention::count_stored_entries(&fleet, vessel, Stream::Notice);
    assert!(notice_count <= 2 * keys.len() as u64, "{notice_count}");
}

#[test]
fn a_vessel_lists_the_alerts_that_have_survived_only_as_the_notices_of_another_vessel() {
    let mut fleet = Fleet::start(&[("port", 2), ("vessel-a", 1), ("vessel-b", 1)]);
    let vessel = 3;
    let keys = submit_split_attacks(&mut fleet, 2, vessel);
    fleet.run_for(REPAIR_MS);
    let site = fleet.get_identity(vessel).site;
    // As if each decider had lost its disk during a cut that let only one notice pass.
    for host in 0..=vessel {
        fleet.stop_host(host);
        (fleet.hosts[host].storage.lock_content().chunks).retain(|(log, _), _| {
            log.stream != Stream::Verdict && (log.site, log.stream) != (site, Stream::Notice)
        });
    }
    fleet.hosts[vessel].outcomes.clear();
    (0..=vessel).for_each(|host| fleet.restart_host(host));
    fleet.run_until(30_000, |fleet| {
        keys.iter().all(|key| fleet.has_verified_alert(vessel, key))
    });
}

#[test]
fn the_sites_of_an_episode_serve_it_if_its_decider_cannot_sync() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
    fleet.stop_host(fleet.console);
    fleet.hosts[2].is_disk_stalled = true;
    let keys = submit_split_attacks(&mut fleet, 0, 1);
    fleet.run_until(TIMELY_MS, |fleet| {
        (keys.iter()).all(|key| (0..2).any(|host| fleet.has_verified_alert(host, key)))
    });
}
