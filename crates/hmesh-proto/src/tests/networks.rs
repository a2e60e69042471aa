//! Missing routes, firewalls, NAT, changing addresses and expiring certificates.

use std::net::SocketAddr;
use std::ops::Range;

use hmesh_identity::Identity;

use super::*;
use crate::Address;

/// The time after which a node counts as connected (P2), less the wait of `start_hosts`.
const CONNECTION_MS: i64 = 2000;
const PORT_SIZE: usize = 20;
/// Two ports, then a vessel.
const SITES: [(&str, usize); 3] = [("port-a", PORT_SIZE), ("port-b", PORT_SIZE), ("vessel", 4)];
const VESSEL: Range<HostIndex> = 2 * PORT_SIZE..2 * PORT_SIZE + 4;

/// Spreads attacks over every ordered pair of `hosts`. Each must alert within P2's deadline.
#[track_caller]
pub(super) fn expect_timely_alerts(fleet: &mut Fleet, hosts: &[HostIndex]) {
    let mut keys = Vec::new();
    for (left, right) in
        (hosts.iter()).flat_map(|left| hosts.iter().map(move |right| (left, right)))
    {
        for index in (0..4).filter(|_| left != right) {
            let user = format!("{left}-{right}-{index}-{}", fleet.now.monotonic_ms);
            keys.push(build_key(SMALL_RULE, &user));
            fleet.submit_events(*left, keys.last().unwrap(), 0..2);
            fleet.submit_events(*right, keys.last().unwrap(), 2..3);
        }
    }
    fleet.run_for(TIMELY_MS);
    keys.retain(|key| !fleet.has_verified_alert(fleet.console, key));
    assert_eq!(
        keys.len(),
        0,
        "alerts of hosts {hosts:?} are missing at {} ms",
        fleet.now.monotonic_ms
    );
}

/// Starts a fleet of [`SITES`] after `prepare` has changed the interface of each port's node, which
/// it receives with its index in the role order. Alerts must be timely then and after a restart.
#[track_caller]
fn check_ports(prepare: impl Fn(usize, &mut Interface), has_advertise: bool, seeds: Range<usize>) {
    let mut fleet = Fleet::create(&SITES);
    for host in 0..VESSEL.start {
        prepare(host % PORT_SIZE, &mut fleet.hosts[host].interface);
    }
    fleet.configure_hosts();
    for (index, host) in fleet.hosts.iter_mut().enumerate() {
        for (node, site) in host.config.sites.iter_mut().enumerate() {
            site.seeds.retain(|_| seeds.contains(&(node % PORT_SIZE)));
        }
        let is_advertised = has_advertise && index < VESSEL.start && host.interface.is_open;
        host.config.advertise = is_advertised.then_some(host.interface.public_address);
    }
    for _ in 0..2 {
        fleet.start_hosts();
        for wait_ms in [CONNECTION_MS, REPAIR_MS] {
            fleet.run_for(wait_ms);
            expect_timely_alerts(&mut fleet, &[0, 9, PORT_SIZE, PORT_SIZE + 9, VESSEL.start]);
        }
    }
}

/// Both ports use the same private addresses.
fn get_private_address(index: usize) -> SocketAddr {
    ([10, 0, 0, index as u8], 7400).into()
}

/// These nodes rank last, so none of them is a delegate.
const SEEDS: Range<usize> = PORT_SIZE - 3..PORT_SIZE;

#[test]
fn a_firewall_may_admit_only_three_seeds() {
    check_ports(
        |index, interface| interface.is_open = SEEDS.contains(&index),
        false,
        SEEDS,
    );
}

#[test]
fn a_nat_may_forward_ports_to_only_three_nodes() {
    for has_advertise in [true, false] {
        let prepare = |index, interface: &mut Interface| {
            interface.site_address = get_private_address(index);
            interface.is_open = SEEDS.contains(&index);
        };
        check_ports(prepare, has_advertise, SEEDS);
    }
}

#[test]
fn nodes_behind_one_to_one_nat_need_no_advertised_address() {
    for seeds in [SEEDS, 0..1] {
        check_ports(
            |index, interface| interface.site_address = get_private_address(index),
            false,
            seeds,
        );
    }
}

#[test]
fn the_first_ranked_nodes_may_have_no_route() {
    let mut fleet = Fleet::create(&SITES);
    for host in [0, 1, 2, PORT_SIZE, VESSEL.start] {
        fleet.hosts[host].interface.has_route = false;
    }
    fleet.start_hosts();
    fleet.run_for(CONNECTION_MS);
    expect_timely_alerts(&mut fleet, &[0, PORT_SIZE, VESSEL.start, VESSEL.start + 1]);
}

#[test]
fn a_node_whose_disk_has_failed_ranks_before_one_without_a_route() {
    for (failed, unrouted) in [(1, 2), (2, 1)] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
        fleet.hosts[failed].is_disk_stalled = true;
        fleet.submit_events(unrouted, &build_key(SMALL_RULE, "other"), 0..1);
        fleet.run_until(REPAIR_MS, |fleet| {
            fleet.hosts[failed]
                .storage
                .lock_content()
                .pending_sync
                .is_some()
        });
        let token = fleet.hosts[failed]
            .storage
            .lock_content()
            .pending_sync
            .take();
        fleet.hosts[failed].is_disk_stalled = false;
        fleet.apply_input(failed, |mesh, now| {
            mesh.handle_synced(now, token.unwrap(), Err("disk full".into()))
        });
        fleet.hosts[unrouted].interface.has_route = false;
        fleet.run_for(20_000);
        expect_problem(&mut fleet, 3, "disk_failed", failed, "");
        expect_timely_alerts(&mut fleet, &[0, unrouted]);
    }
}

#[test]
fn annotations_reach_three_nodes_of_a_site_with_one_open_node() {
    let mut fleet = Fleet::create(&[("port", 6)]);
    (0..5).for_each(|host| fleet.hosts[host].interface.is_open = false);
    fleet.configure_hosts();
    fleet.start_hosts();
    fleet.apply_input(fleet.console, |mesh, now| {
        mesh.append_annotations(now, vec![vec![1]])
    });
    fleet.run_for(TIMELY_MS);
    let console_key = fleet.get_identity(fleet.console).public_key;
    for host in [0, 1, 2, 5] {
        assert_eq!(
            fleet
                .get_mesh(host)
                .read_annotations(&mut Default::default()),
            [(vec![1], vec![console_key])]
        );
    }
}

#[test]
fn annotations_are_voided_only_with_their_console_s_history() {
    for keeps_history in [true, false] {
        let mut fleet = Fleet::start(&[("port", 1)]);
        let console = fleet.console;
        fleet.apply_input(console, |mesh, now| {
            mesh.append_annotations(now, vec![vec![1]])
        });
        fleet.run_for(TIMELY_MS);
        // This one reaches no holder before the revocation, which therefore does not retain it.
        fleet.network.isolated = [console].into();
        fleet.apply_input(console, |mesh, now| {
            mesh.append_annotations(now, vec![vec![2]])
        });
        let identity = fleet.get_identity(console);
        let command = super::revocation::build_revocation(identity, keeps_history);
        fleet.submit_command(0, command.clone()).unwrap();
        fleet.submit_command(console, command).unwrap();
        fleet.run_for(TIMELY_MS);
        for (host, voided_count) in [(0, 1), (console, 2)] {
            fleet.restart_host(host);
            let (mesh, mut read) = (fleet.get_mesh(host), Default::default());
            let expected_count = if keeps_history { 0 } else { voided_count };
            assert_eq!(
                mesh.read_voided_annotations(&mut read).len(),
                expected_count
            );
            assert!(mesh.read_voided_annotations(&mut read).is_empty());
        }
    }
}

#[test]
fn a_wiped_console_lists_the_voided_keys_only_after_it_has_reached_a_peer() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    for (host, keeps_history) in [(1, true), (2, false)] {
        let command = super::revocation::build_revocation(fleet.get_identity(host), keeps_history);
        fleet.submit_command(0, command).unwrap();
    }
    let (console, voided_key) = (fleet.console, fleet.get_identity(2).public_key);
    fleet.stop_host(console);
    fleet.hosts[console].storage = Default::default();
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = [console].into();
    fleet.restart_host(console);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.get_mesh(console).list_voided_keys(), None);
    fleet.network.isolated.clear();
    fleet.run_until(30_000, |fleet| {
        fleet.get_mesh(console).list_voided_keys().is_some()
    });
    assert_eq!(
        fleet.get_mesh(console).list_voided_keys(),
        Some([voided_key].into())
    );
}

#[test]
fn plants_may_only_dial_out() {
    let mut fleet = Fleet::create(&[("port", 4), ("plant-a", 4), ("plant-b", 4), ("vessel", 2)]);
    (4..12).for_each(|host| fleet.hosts[host].interface.is_open = false);
    fleet.configure_hosts();
    fleet.start_hosts();
    for wait_ms in [CONNECTION_MS, REPAIR_MS] {
        fleet.run_for(wait_ms);
        expect_timely_alerts(&mut fleet, &[3, 4, 7, 11, 13]);
    }
}

#[test]
fn a_flow_that_outlives_its_last_dial_is_not_taken_for_an_inbound_port() {
    let mut fleet = Fleet::create(&[("port-a", 4), ("port-b", 4), ("plant-a", 2), ("plant-b", 2)]);
    let closed_hosts = [0, 4, 8, 9, 10, 11];
    for host in closed_hosts {
        fleet.hosts[host].interface.is_open = false;
    }
    fleet.configure_hosts();
    fleet.start_hosts();
    fleet.run_for(320_000);
    // A restarted node dials every address that it has stored.
    for host in [1, 2, 3, 8] {
        fleet.restart_host(host);
    }
    fleet.run_for(60_000);
    for host in closed_hosts {
        let node = fleet.get_identity(host).node;
        let view = &fleet.get_mesh(host).context.membership.view;
        assert!(!view.open.contains(&node), "host {host} counts as open");
    }
    expect_timely_alerts(&mut fleet, &[0, 4, 8, 9, 10]);
}

#[test]
fn a_site_stays_whole_when_its_nodes_change_addresses_and_restart() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 6)]);
    // Each node takes the configured address of its predecessor, as after a change of DHCP leases.
    for host in 1..7 {
        let address = get_address(if host == 1 { 100 } else { host - 1 });
        fleet.hosts[host].interface.site_address = address;
        fleet.restart_host(host);
        fleet.run_for(10_000);
    }
    for host in 1..7 {
        fleet.hosts[host].interface.site_address = get_address(200 + host);
        fleet.restart_host(host);
        fleet.run_for(10_000);
    }
    for _ in 0..2 {
        fleet.start_hosts();
        fleet.run_for(CONNECTION_MS);
        for host in 1..7 {
            assert_eq!(fleet.get_mesh(host).get_status().members_alive, 6);
            assert_eq!(fleet.get_mesh(host).get_roles().gateway, host == 1);
        }
        expect_timely_alerts(&mut fleet, &[0, 1, 6]);
    }
}

#[test]
fn nodes_that_change_their_addresses_together_find_each_other_through_a_third() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 6)]);
    fleet.run_for(5000);
    for host in 1..4 {
        fleet.hosts[host].interface.site_address = get_address(200 + host);
        fleet.restart_host(host);
    }
    fleet.run_for(CONNECTION_MS);
    for host in 1..7 {
        assert_eq!(fleet.get_mesh(host).get_status().members_alive, 6);
        assert_eq!(fleet.get_mesh(host).get_roles().gateway, host == 1);
    }
}

#[test]
fn every_member_learns_a_new_address_before_the_next_node_moves() {
    let mut fleet = Fleet::start(&[("vessel", 12)]);
    for host in 0..12 {
        let (node, address) = (fleet.get_identity(host).node, get_address(200 + host));
        fleet.hosts[host].interface.site_address = address;
        fleet.run_for(1500);
        for peer in (0..12).filter(|peer| *peer != host) {
            let membership = &fleet.get_mesh(peer).context.membership;
            assert_eq!(membership.get_address(node), Some(address));
        }
    }
}

#[test]
fn running_nodes_that_move_together_find_each_other_and_store_the_addresses() {
    for delay_ms in [0, 3000, 6000] {
        let mut fleet = Fleet::start(&[("vessel", 3)]);
        fleet.run_for(delay_ms);
        for host in 0..2 {
            fleet.hosts[host].interface.site_address = get_address(200 + host);
        }
        fleet.run_for(10_000);
        fleet.stop_host(2);
        (0..2).for_each(|host| fleet.restart_host(host));
        fleet.run_for(CONNECTION_MS);
        assert_eq!(fleet.get_mesh(0).get_status().members_alive, 2);
    }
}

/// Gives `host` a certificate for its present key that expires after `lifetime_ms`, and restarts it.
fn renew_certificate(fleet: &mut Fleet, host: HostIndex, lifetime_ms: i64) {
    let Identity {
        name,
        site_name,
        role,
        uplink,
        ..
    } = fleet.get_identity(host).clone();
    let key_seed = blake3::keyed_hash(&AUTHORITY.trust_root().public_key().0, name.as_bytes());
    let expires_ms = fleet.now.unix_ms + lifetime_ms;
    fleet.hosts[host].credentials =
        AUTHORITY.issue_credentials(&name, &site_name, role, uplink, key_seed.into(), expires_ms);
    fleet.restart_host(host);
}

/// Returns the problems that `host` knows of, each as its kind, node and subject.
fn list_problems(fleet: &mut Fleet, host: HostIndex) -> Vec<String> {
    let mesh = fleet.get_mesh(host);
    let site_problems = mesh
        .get_fleet()
        .into_iter()
        .flat_map(|site| site.health.problems);
    (site_problems.chain(mesh.get_status().problems))
        .map(|problem| format!("{} {} {}", problem.kind, problem.node, problem.subject))
        .collect()
}

#[track_caller]
fn expect_problem(fleet: &mut Fleet, host: HostIndex, kind: &str, node: HostIndex, subject: &str) {
    let expected = format!("{kind} {} {subject}", fleet.get_identity(node).name);
    let problems = list_problems(fleet, host);
    assert!(
        problems.contains(&expected),
        "{expected} is not in {problems:?}"
    );
}

#[test]
fn a_gateway_whose_certificate_expires_is_replaced_until_it_is_renewed() {
    for is_cut_off in [true, false] {
        let mut fleet = Fleet::create(&[("port", 1), ("vessel", 4)]);
        renew_certificate(&mut fleet, 1, 30_000);
        fleet.start_hosts();
        fleet.network.isolated = (1..5).filter(|_| is_cut_off).collect();
        assert!(fleet.get_mesh(1).get_roles().gateway);
        fleet.run_for(50_000);
        fleet.network.isolated.clear();
        fleet.run_for(10_000);
        expect_timely_alerts(&mut fleet, &[0, 2, 3]);
        assert!(!fleet.get_mesh(1).get_status().ready);
        for peer in [0, 2, 3, 4] {
            assert_eq!(fleet.network.find_endpoints(peer, 1), []);
        }
        for host in [1, 2, fleet.console] {
            expect_problem(&mut fleet, host, "certificate_expired", 1, "");
        }

        renew_certificate(&mut fleet, 1, 365 * DAY_MS);
        fleet.run_for(10_000);
        expect_timely_alerts(&mut fleet, &[0, 1, 3]);
        assert_eq!(list_problems(&mut fleet, 5), [""; 0]);
    }
}

#[test]
fn a_node_that_was_renewed_in_time_outlasts_its_old_certificate() {
    let mut fleet = Fleet::create(&[("port", 4)]);
    renew_certificate(&mut fleet, 0, 30_000);
    fleet.start_hosts();
    renew_certificate(&mut fleet, 0, 365 * DAY_MS);
    fleet.run_for(15_000);
    for _ in 0..300 {
        fleet.run_for(100);
        assert_eq!(fleet.get_mesh(3).context.membership.view.order.len(), 4);
    }
}

#[test]
fn a_revoked_node_learns_it_and_is_not_ready() {
    for was_running in [true, false] {
        let mut fleet = Fleet::start(&[("port", 2), ("vessel", 2)]);
        let Identity {
            public_key, node, ..
        } = *fleet.get_identity(3);
        if !was_running {
            fleet.stop_host(3);
        }
        let retained = Vec::new();
        let command = ControlCommand::Revoke {
            public_key,
            node,
            retained,
        };
        fleet.submit_command(0, command).unwrap();
        fleet.run_for(TIMELY_MS);
        if !was_running {
            fleet.restart_host(3);
        }
        fleet.run_for(15_000);
        assert!(!fleet.get_mesh(3).get_status().ready);
        expect_problem(&mut fleet, 3, "key_revoked", 3, "");
    }
}

#[test]
fn a_node_that_was_revoked_while_down_learns_it_from_its_own_site() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let command = super::revocation::build_revocation(fleet.get_identity(2), true);
    fleet.stop_host(2);
    fleet.submit_command(0, command).unwrap();
    fleet.run_for(TIMELY_MS);
    fleet.restart_host(2);
    fleet.run_for(20_000);
    let is_ready = fleet.get_mesh(2).get_status().ready;
    assert!(!is_ready, "the revoked node is ready");
    let events = build_named_events(&build_key(SMALL_RULE, "target"), None, 0..1);
    let result = fleet.apply_input(2, |mesh, now| mesh.submit_observations(now, &events));
    assert_eq!(result, Err(crate::SubmitError::KeyRevoked));
}

#[test]
fn the_cause_of_an_outage_is_named_with_its_address() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let (console, subject) = (fleet.console, "port at 192.0.2.1:0");
    for kind in ["dial_unanswered", "path_mtu"] {
        fleet.hosts[0].interface.has_route = kind == "path_mtu";
        fleet.hosts[0].interface.drops_large_packets = true;
        fleet.restart_host(0);
        fleet.run_for(60_000);
        expect_problem(&mut fleet, 3, kind, 1, subject);
        expect_problem(&mut fleet, console, kind, console, subject);
    }
    fleet.hosts[0].interface.drops_large_packets = false;
    fleet.hosts[1].interface.has_route = false;
    fleet.run_for(30_000);
    expect_problem(&mut fleet, console, "no_route", 1, "");
    assert_eq!(list_problems(&mut fleet, console).len(), 1);
}

#[test]
fn two_processes_with_one_key_are_reported_and_a_moved_node_is_not() {
    for is_cloned in [true, false] {
        let mut fleet = Fleet::create(&[("port", 5)]);
        fleet.hosts[4].credentials = fleet.get_credentials(3);
        fleet
            .hosts
            .iter_mut()
            .for_each(|host| host.config.peers.truncate(4));
        (0..4).chain([5]).for_each(|host| fleet.restart_host(host));
        fleet.run_for(10_000);
        if !is_cloned {
            fleet.stop_host(3);
        }
        fleet.restart_host(4);
        fleet.run_for(30_000);
        if is_cloned {
            expect_problem(
                &mut fleet,
                5,
                "cloned_key",
                3,
                "192.0.2.1:3 and 192.0.2.1:4",
            );
        }
        assert_eq!(list_problems(&mut fleet, 5).len(), usize::from(is_cloned));
    }
}

/// Returns a fleet whose hosts 3 and 4 have one name and two keys.
fn start_fleet_with_repeated_name() -> Fleet {
    let mut fleet = Fleet::create(&[("port", 5)]);
    let name = fleet.get_identity(3).name.clone();
    fleet.hosts[4].credentials = AUTHORITY.issue_credentials(
        &name,
        "port",
        hmesh_identity::Role::Node,
        hmesh_identity::Uplink::Terrestrial,
        [7; 32],
        hmesh_identity::NEVER_EXPIRES_MS,
    );
    fleet.start_hosts();
    fleet
}

#[test]
fn two_keys_with_one_name_are_two_sources() {
    for (rule, event_count) in [(SMALL_RULE, 3), (LARGE_RULE, 480), (HUGE_RULE, 900)] {
        for is_restarted in [false, true] {
            let mut fleet = start_fleet_with_repeated_name();
            let key = build_key(rule, "target");
            fleet.submit_events(3, &key, 0..1);
            fleet.submit_events(4, &key, 1..event_count - 1);
            fleet.run_for(REPAIR_MS);
            if is_restarted {
                restart_fleet_after(&mut fleet, 1000);
            }
            fleet.submit_events(4, &key, event_count - 1..event_count);
            fleet.expect_alert(&key, REPAIR_MS);
            let name = fleet.get_identity(3).name.clone();
            for alert in fleet.list_alerts(fleet.console, &key) {
                assert_eq!(alert.sources, [name.clone(), name.clone()]);
            }
        }
    }
}

#[test]
fn each_of_two_keys_with_one_name_is_one_source_across_restarts_and_copies() {
    for (origin, other) in [(3, 4), (4, 3)] {
        let mut fleet = start_fleet_with_repeated_name();
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(3, &build_key(LARGE_RULE, "filler"), 0..1);
        fleet.submit_events(origin, &key, 0..2);
        fleet.submit_events(other, &key, 0..1);
        fleet.run_for(REPAIR_MS);
        fleet.restart_host(origin);
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(origin, &key, 2..3);
        fleet.run_for(REPAIR_MS);
        restart_fleet_after(&mut fleet, 1000);
        fleet.submit_events(origin, &key, 3..4);
        fleet.run_for(REPAIR_MS);
        assert!(fleet.hosts.iter().all(|host| host.outcomes.is_empty()));
        fleet.submit_events(other, &key, 4..5);
        fleet.expect_alert(&key, REPAIR_MS);
    }
}

#[test]
fn two_processes_with_one_key_are_one_source() {
    let mut fleet = Fleet::create(&[("port", 5)]);
    fleet.hosts[4].credentials = fleet.get_credentials(3);
    fleet.start_hosts();
    let [control, key] = ["control", "target"].map(|user| build_key(SMALL_RULE, user));
    for (key, second_host) in [(&control, 2), (&key, 4)] {
        fleet.submit_events(3, key, 0..2);
        fleet.submit_events(second_host, key, 2..3);
    }
    fleet.run_for(REPAIR_MS);
    assert!(fleet.has_verified_alert(fleet.console, &control));
    fleet.expect_no_alert(&key, 0);
    let problems = list_problems(&mut fleet, 5);
    assert!(
        problems
            .iter()
            .any(|problem| problem.contains("cloned_key"))
    );
}

#[test]
fn the_backlog_and_the_age_of_the_last_contact_grow_during_an_outage() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let read_gauges = |fleet: &mut Fleet| {
        let gauges = fleet.get_mesh(1).get_metrics().gauges;
        ["uplink_backlog_entries", "uplink_contact_age_seconds"].map(|name| {
            gauges
                .iter()
                .find(|gauge| gauge.name == name)
                .unwrap()
                .value as u64
        })
    };
    fleet.network.isolated = (1..4).collect();
    fleet.run_for(20_000);
    for index in 0..50 {
        fleet.submit_events(3, &build_key(LARGE_RULE, &index.to_string()), 0..2);
    }
    fleet.run_for(70_000);
    fleet.start_hosts();
    let [entry_count, age_seconds] = read_gauges(&mut fleet);
    assert_eq!(entry_count, 100);
    assert!((95..105).contains(&age_seconds), "{age_seconds}");
    assert_eq!(fleet.get_mesh(2).get_fleet()[0].backlog_entries, 100);

    fleet.network.isolated.clear();
    fleet.run_for(20_000);
    assert!(matches!(read_gauges(&mut fleet), [0, 0..3]));
}

#[test]
fn host_names_are_resolved_late_and_again_when_their_address_fails() {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", 2)]);
    let build_name = |host: usize| Address::Name(format!("host-{host}:7400"));
    for host in &mut fleet.hosts {
        host.config.sites[0].seeds = vec![build_name(0)];
        for peer in &mut host.config.peers {
            peer.address = build_name(peer.address.get_socket_address().unwrap().port().into());
        }
    }
    fleet.start_hosts();
    assert_eq!(fleet.get_mesh(1).get_status().members_enrolled, 2);
    fleet.apply_input(1, |mesh, now| {
        mesh.handle_resolved_name(now, "host-0:7400", Vec::new())
    });
    fleet.run_for(3000);
    expect_problem(&mut fleet, 1, "name_unresolved", 1, "host-0:7400");
    for first_port in [100, 200] {
        for host in 0..3 {
            let interface = &mut fleet.hosts[host].interface;
            interface.site_address = get_address(first_port + host);
            interface.public_address = interface.site_address;
            fleet.stop_host(host);
        }
        (0..3).for_each(|host| fleet.restart_host(host));
        for host in (0..4).cycle().take(4 * 15) {
            for name in fleet.get_mesh(host).list_names_to_resolve() {
                let addresses = vec![get_address(
                    first_port + name[5..6].parse::<usize>().unwrap(),
                )];
                fleet.apply_input(host, |mesh, now| {
                    mesh.handle_resolved_name(now, &name, addresses)
                });
            }
            fleet.run_for(250);
        }
        expect_timely_alerts(&mut fleet, &[0, 1, 2]);
        assert!((0..4).all(|host| fleet.get_mesh(host).list_names_to_resolve().is_empty()));
    }
}

#[test]
fn nodes_become_ready_after_the_root_of_their_port_has_expired() {
    let mut fleet = Fleet::create(&[("port", 4)]);
    renew_certificate(&mut fleet, 0, 15_000);
    fleet.start_hosts();
    fleet.run_for(10_000);
    for host in 1..4 {
        fleet.restart_host(host);
        fleet.run_until(10_000, |fleet| fleet.get_mesh(host).get_status().ready);
    }
    fleet.run_for(CONNECTION_MS);
    expect_timely_alerts(&mut fleet, &[1, 2, 3]);
}

#[test]
fn a_console_or_a_plant_that_reaches_only_a_seed_that_is_no_server_gets_and_delivers_alerts() {
    for is_console in [true, false] {
        let mut fleet = Fleet::create_with_leaves(&[("port", 5), ("plant", 2)]);
        (5..7).for_each(|host| fleet.hosts[host].interface.is_open = false);
        fleet.start_hosts();
        fleet.run_for(REPAIR_MS);
        let blocked = if is_console {
            vec![fleet.console]
        } else {
            vec![5, 6]
        };
        fleet.network.cut_groups = [(0..4).collect(), blocked.into_iter().collect()];
        fleet.run_for(REPAIR_MS);
        for (name, hosts) in [("port", [0, 1]), ("plant", [5, 6]), ("both", [0, 5])] {
            let key = build_key(SMALL_RULE, name);
            fleet.submit_events(hosts[0], &key, 0..2);
            fleet.submit_events(hosts[1], &key, 2..3);
            fleet.expect_alert(&key, 45_000);
        }
    }
}
