//! Verdicts of a site that others reach only through a node whose budget deletes them.

use super::retention::count_stored_entries;
use super::*;

const ARCHIVE: HostIndex = 0;
const SMALL: HostIndex = 3;
const BUDGET_BYTES: u64 = 1 << 20;

/// Starts a fleet in which only [`SMALL`] connects the first site to others.
fn start_fleet(sites: &[(&str, usize)]) -> Fleet {
    let mut fleet = Fleet::create(sites);
    for host in &mut fleet.hosts[..SMALL] {
        host.interface.is_open = false;
        host.interface.has_route = sites[0].0 != "vessel";
    }
    fleet.configure_hosts();
    fleet.hosts[SMALL].config.disk_budget_mib = Some((BUDGET_BYTES >> 20) as u32);
    fleet.start_hosts();
    fleet.run_for(REPAIR_MS);
    fleet
}

fn set_usage_percent(fleet: &mut Fleet, percent: u64) {
    (fleet.get_mesh(SMALL)).set_external_bytes(BUDGET_BYTES / 100 * percent);
}

/// Raises `alert_count` alerts in the first site, and returns their keys.
fn raise_alerts(fleet: &mut Fleet, alert_count: usize) -> Vec<Key> {
    let keys = (0..alert_count).map(|index| build_key(SMALL_RULE, &format!("target-{index}")));
    let keys = Vec::from_iter(keys);
    for key in &keys {
        fleet.submit_events(0, key, 0..2);
        fleet.submit_events(1, key, 2..3);
    }
    fleet.run_for(REPAIR_MS);
    assert!(
        keys.iter()
            .all(|key| fleet.has_verified_alert(ARCHIVE, key))
    );
    keys
}

/// Makes [`SMALL`] delete all verdicts, now and every few seconds.
fn delete_verdicts(fleet: &mut Fleet) {
    set_usage_percent(fleet, 85);
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(count_stored_entries(fleet, SMALL, Stream::Verdict), 0);
}

fn expect_alerts(fleet: &mut Fleet, keys: &[Key]) {
    keys.iter().for_each(|key| fleet.expect_alert(key, 30_000));
}

#[test]
fn a_small_server_delivers_the_alerts_of_a_console_outage() {
    let mut fleet = start_fleet(&[("port", 4)]);
    fleet.stop_host(fleet.console);
    let keys = raise_alerts(&mut fleet, 10);
    delete_verdicts(&mut fleet);
    fleet.restart_host(fleet.console);
    expect_alerts(&mut fleet, &keys);
}

#[test]
fn a_small_server_refills_a_console_without_storing_the_verdicts() {
    let mut fleet = start_fleet(&[("port", 4)]);
    let (keys, console) = (raise_alerts(&mut fleet, 10), fleet.console);
    delete_verdicts(&mut fleet);
    set_usage_percent(&mut fleet, 95);
    fleet.stop_host(console);
    fleet.hosts[console].storage = MemoryStorage::default();
    fleet.hosts[console].outcomes.clear();
    fleet.run_for(TIMELY_MS);
    fleet.restart_host(console);
    expect_alerts(&mut fleet, &keys);
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_stored_entries(&fleet, SMALL, Stream::Verdict), 0);
}

/// The port of [`start_isolated_vessel`].
const PORT: HostIndex = 4;

/// Returns a fleet whose vessel has raised `alert_count` alerts without an uplink.
fn start_isolated_vessel(alert_count: usize) -> Fleet {
    let mut fleet = start_fleet(&[("vessel", 4), ("port", 1)]);
    fleet.network.isolated = (0..PORT).collect();
    raise_alerts(&mut fleet, alert_count);
    fleet
}

/// Whether the port has all the vessel's own verdicts. It may also decide the episodes itself.
fn has_uploaded_verdicts(fleet: &mut Fleet) -> bool {
    let site = fleet.get_identity(ARCHIVE).site;
    let [archived, mirrored] = [ARCHIVE, PORT].map(|host| {
        (fleet.get_mesh(host).context.logs).select_held(site, |log| log.stream == Stream::Verdict)
    });
    mirrored.is_superset(&archived)
}

#[test]
fn a_small_gateway_uploads_the_verdicts_of_an_outage() {
    let mut fleet = start_isolated_vessel(30);
    delete_verdicts(&mut fleet);
    fleet.network.isolated.clear();
    fleet.run_until(5 * REPAIR_MS, has_uploaded_verdicts);
}

#[test]
fn a_small_gateway_uploads_the_verdicts_that_it_deletes_while_they_await_the_link() {
    let mut fleet = start_isolated_vessel(400);
    // Without acknowledgements, the window of the backlog fills.
    fleet.add_filter(PORT, |_, payload| {
        if let Payload::Message(Message::Heartbeat { received_bytes, .. }) = payload {
            received_bytes[Priority::Backlog as usize] = 0;
        }
        true
    });
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    delete_verdicts(&mut fleet);
    assert!(!has_uploaded_verdicts(&mut fleet));
    fleet.hosts[PORT].filters.clear();
    fleet.run_until(5 * REPAIR_MS, has_uploaded_verdicts);
}

#[test]
fn a_small_mirror_refills_a_console_with_the_alerts_of_a_vessel() {
    let (mut fleet, key) = (
        start_fleet(&[("port", 4), ("vessel", 2)]),
        build_key(SMALL_RULE, "target"),
    );
    let console = fleet.console;
    fleet.network.isolated = [4, 5].into();
    fleet.submit_events(4, &key, 0..2);
    fleet.submit_events(5, &key, 2..3);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, REPAIR_MS);
    fleet.run_for(REPAIR_MS);
    delete_verdicts(&mut fleet);
    fleet.stop_host(console);
    fleet.hosts[console].storage = MemoryStorage::default();
    fleet.hosts[console].outcomes.clear();
    fleet.restart_host(console);
    fleet.run_for(2 * REPAIR_MS);
    let has_alert = fleet.has_verified_alert(console, &key);
    assert!(has_alert, "the refill omits the vessel's alerts");
}

#[test]
fn a_small_server_delivers_many_deleted_verdicts_in_time() {
    let mut fleet = start_fleet(&[("port", 4)]);
    fleet.stop_host(fleet.console);
    let keys = raise_alerts(&mut fleet, 100);
    delete_verdicts(&mut fleet);
    fleet.restart_host(fleet.console);
    fleet.run_for(30_000);
    let alert_count = (keys.iter())
        .filter(|key| fleet.has_verified_alert(fleet.console, key))
        .count();
    assert!(alert_count > 0);
    assert_eq!(
        alert_count,
        keys.len(),
        "deleted verdicts take over 30 s to reach the console"
    );
}

#[test]
fn a_small_server_leaves_a_request_for_deleted_copies_to_an_archive() {
    use super::partial_views::{ONE_HOST, submit_host_events};
    let key = build_key(SMALL_RULE, "target");
    for copied_host in [ONE_HOST, Some("relay")] {
        let mut fleet = start_fleet(&[("port-a", 4), ("port-b", 2)]);
        submit_host_events(&mut fleet, ARCHIVE, ONE_HOST, 0..3);
        fleet.submit_events(ARCHIVE, &build_key(LARGE_RULE, "filler"), 0..61);
        fleet.run_for(REPAIR_MS);
        set_usage_percent(&mut fleet, 85);
        fleet.run_for(2 * REPAIR_MS);
        let index = &mut fleet.get_mesh(SMALL).replicas;
        let site = hmesh_identity::SiteId::from_name("port-a");
        let facts = (index.get_engine(&site).unwrap()).load_facts(&key, 0..i64::MAX >> 4, 3);
        assert_eq!(facts, []);
        submit_host_events(&mut fleet, 4, copied_host, 0..2);
        submit_host_events(&mut fleet, 5, ONE_HOST, 2..3);
        fleet.expect_no_alert(&key, REPAIR_MS);
    }
}
