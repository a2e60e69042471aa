//! Nodes and sites that have lost their neighbours, but still reach others.

use super::networks::expect_timely_alerts;
use super::*;

/// The time after which a node counts as connected (P2).
const CONNECTION_MS: i64 = 10_000;
const SITES: [(&str, usize); 3] = [("port-a", 3), ("port-b", 3), ("vessel", 3)];

/// Checks the alerts of `hosts` until the console and the vessel have restarted and dialled anew.
#[track_caller]
fn expect_alerts_across_restarts(fleet: &mut Fleet, hosts: &[HostIndex]) {
    for restarted in [6..6, 6..6, 9..10, 6..10] {
        restarted.for_each(|host| fleet.restart_host(host));
        fleet.run_for(CONNECTION_MS);
        expect_timely_alerts(fleet, hosts);
    }
}

#[test]
fn a_node_that_has_lost_its_site_hides_no_alert_of_the_others() {
    for isolated in 0..9 {
        let mut fleet = Fleet::start(&SITES);
        let first = isolated / 3 * 3;
        let others = (first..first + 3).filter(|host| *host != isolated);
        fleet.network.cut_groups = [[isolated].into(), others.clone().collect()];
        let hosts = Vec::from_iter(others.chain([(first + 3) % 9, (first + 6) % 9]));
        expect_alerts_across_restarts(&mut fleet, &hosts);
    }
}

#[test]
fn a_site_that_is_split_in_half_hides_no_alert_of_other_sites() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2), ("port-c", 2), ("vessel", 3)]);
    fleet.network.cut_groups = [[0].into(), [1].into()];
    expect_alerts_across_restarts(&mut fleet, &[2, 4, 6, 7]);
}

#[test]
fn a_minority_without_an_open_node_is_served_by_its_mirrors() {
    for is_split_first in [false, true] {
        let mut fleet = Fleet::create(&[("port-a", 1), ("port-b", 1), ("plant", 2)]);
        let (open_host, closed_host) = (2, 3);
        fleet.hosts[closed_host].interface.is_open = false;
        fleet.hosts[closed_host].interface.drops_inbound_dials = true;
        fleet.configure_hosts();
        fleet.start_hosts();
        if is_split_first {
            fleet.network.cut_pair = Some([open_host, closed_host]);
            fleet.run_for(CONNECTION_MS);
        }
        fleet.stop_host(open_host);
        for _ in 0..2 {
            fleet.run_for(CONNECTION_MS);
            expect_timely_alerts(&mut fleet, &[0, 1, closed_host]);
        }
    }
}

#[test]
fn a_retired_node_that_still_runs_delivers_its_events_and_hides_no_others() {
    for retired in [0, 6] {
        let mut fleet = Fleet::start(&SITES);
        let node = fleet.get_identity(retired).node;
        fleet
            .submit_command(fleet.console, ControlCommand::Retire { node })
            .unwrap();
        expect_alerts_across_restarts(&mut fleet, &[0, 1, 2, 3, 6, 7]);

        fleet.stop_host(retired);
        fleet.run_until(30_000, |fleet| {
            fleet.get_mesh(retired + 1).get_status().members_enrolled == 2
        });
        fleet.restart_host(retired);
        expect_alerts_across_restarts(&mut fleet, &[0, 1, 2, 3, 6, 7]);
    }
}

#[test]
fn a_vessel_leaves_a_port_that_has_lost_the_rest_of_the_shore() {
    let ports = [("port-a", 2), ("port-b", 2), ("port-c", 2)];
    for (port_count, isolated) in [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)] {
        let mut fleet = Fleet::start(&[&ports[..port_count], &[("vessel", 2)]].concat());
        let vessel = 2 * port_count;
        let others = (0..vessel).filter(|host| host / 2 != isolated);
        fleet.network.cut_groups = [
            [2 * isolated, 2 * isolated + 1].into(),
            others.clone().chain([fleet.console]).collect(),
        ];
        for _ in 0..2 {
            fleet.run_for(CONNECTION_MS);
            let hosts = Vec::from_iter(others.clone().take(1).chain([vessel, vessel + 1]));
            expect_timely_alerts(&mut fleet, &hosts);
            fleet.restart_host(vessel);
        }
    }
}

#[test]
fn a_vessel_redials_a_port_that_an_isolated_mirror_has_reported_silent() {
    for cut_delay_ms in (0..3000).step_by(430) {
        let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2), ("vessel", 2)]);
        fleet.run_for(cut_delay_ms);
        fleet.network.cut_groups = [[2, 3].into(), [0, 1, fleet.console].into()];
        fleet.run_for(CONNECTION_MS);
        expect_timely_alerts(&mut fleet, &[0, 4, 5]);
    }
}

#[test]
fn a_vessel_keeps_the_only_port_that_reaches_the_console() {
    let has_alert = |unreachable_from_ports: &[HostIndex]| {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel", 2)]);
        let hosts = (unreachable_from_ports.iter().copied()).chain([0, fleet.console]);
        fleet.network.cut_groups = [[1, 2].into(), hosts.collect()];
        fleet.run_for(REPAIR_MS);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(3, &key, 0..2);
        fleet.submit_events(4, &key, 2..3);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert(&[3, 4]));
    assert!(
        has_alert(&[]),
        "the vessel's alert does not reach the console"
    );
}

#[test]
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
fn a_vessel_uploads_twice_only_while_the_shore_is_split() {
    let ports = [("port-a", 2), ("port-b", 2), ("port-c", 2)];
    for (port_count, isolated) in [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)] {
        let mut fleet = Fleet::start(&[&ports[..port_count], &[("vessel", 1)]].concat());
        let (vessel, isolated) = (2 * port_count, [2 * isolated, 2 * isolated + 1]);
        let count_uploads = |fleet: &mut Fleet| {
            fleet.run_for(3 * CONNECTION_MS);
            let subscriptions = fleet.get_mesh(vessel).replicator.iter_outbound(..);
            (subscriptions.filter(|(_, outbound)| outbound.is_satellite_upload())).count()
        };
        assert_eq!(count_uploads(&mut fleet), 1);
        let others = (0..vessel).filter(|host| !isolated.contains(host));
        fleet.network.cut_groups = [isolated.into(), others.chain([fleet.console]).collect()];
        fleet.run_for(REPAIR_MS);
        assert_eq!(count_uploads(&mut fleet), 2);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(vessel, &key, 0..2);
        fleet.submit_events(isolated[0], &key, 2..3);
        fleet.run_until(TIMELY_MS, |fleet| {
            fleet.has_verified_alert(isolated[0], &key)
        });
        fleet.network.cut_groups = Default::default();
        assert_eq!(count_uploads(&mut fleet), 1);
        isolated.into_iter().for_each(|host| fleet.stop_host(host));
        assert_eq!(count_uploads(&mut fleet), 1);
    }
}

#[test]
fn a_vessel_detects_with_every_side_of_a_split_shore() {
    let ports = ["port-a", "port-b", "port-c", "port-d", "port-e", "port-f"].map(|name| (name, 1));
    // The vessel has three mirrors, so some of these sides have none.
    let single_ports = (0..6).map(|port| (6, vec![port]));
    for (port_count, side) in [(4, vec![2, 3])].into_iter().chain(single_ports) {
        let mut fleet = Fleet::start(&[&ports[..port_count], &[("vessel", 1)]].concat());
        let vessel = port_count;
        let others = Vec::from_iter((0..port_count).filter(|port| !side.contains(port)));
        fleet.network.cut_groups = [
            others.iter().copied().chain([fleet.console]).collect(),
            side.iter().copied().collect(),
        ];
        fleet.run_for(CONNECTION_MS + TIMELY_MS);
        for port in [others[0], side[0]] {
            let key = build_key(SMALL_RULE, &port.to_string());
            fleet.submit_events(vessel, &key, 0..2);
            fleet.submit_events(port, &key, 2..3);
            fleet.run_until(TIMELY_MS, |fleet| {
                (0..port_count).any(|host| fleet.has_verified_alert(host, &key))
            });
        }
        let subscriptions = fleet.get_mesh(vessel).replicator.iter_outbound(..);
        assert_eq!(
            subscriptions
                .filter(|(_, outbound)| outbound.is_satellite_upload())
                .count(),
            2
        );
    }
}
