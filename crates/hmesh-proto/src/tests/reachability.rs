//! Reachability between sites that is not transitive: firewalls and cuts between some of their nodes.

use std::ops::Range;

use super::networks::expect_timely_alerts;
use super::*;
use crate::routing::find_mirrors;

/// The time for dials to time out, and for other routes to be set up.
const REROUTING_MS: i64 = 15_000;

fn cut_links(
    fleet: &mut Fleet,
    left_hosts: impl IntoIterator<Item = HostIndex>,
    right_hosts: impl IntoIterator<Item = HostIndex> + Clone,
) {
    for left in left_hosts {
        let links = right_hosts.clone().into_iter().map(|right| [left, right]);
        fleet.network.cut_links.extend(links);
    }
}

fn find_mirror_hosts(fleet: &mut Fleet, observer: HostIndex, host: HostIndex) -> Vec<HostIndex> {
    let site = fleet.get_identity(host).site;
    let mirrors = find_mirrors(&fleet.get_mesh(observer).context, site);
    let find_host = |node| (0..fleet.console).find(|host| fleet.get_identity(*host).node == node);
    (mirrors.into_iter().filter_map(|(node, _)| find_host(node))).collect()
}

#[test]
fn ports_detect_together_if_only_the_console_reaches_more_than_their_seeds() {
    const PORT_SIZE: usize = 12;
    let names = ["port-a", "port-b", "port-c", "port-d"];
    for (port_count, seeds) in [(2, 9..12), (3, 9..12), (4, 2..5)] {
        let mut sites = Vec::from_iter(names[..port_count].iter().map(|name| (*name, PORT_SIZE)));
        sites.push(("vessel", 2));
        let mut fleet = Fleet::create(&sites);
        let vessel = port_count * PORT_SIZE;
        for host in 0..vessel {
            fleet.hosts[host].interface.is_open = seeds.contains(&(host % PORT_SIZE));
        }
        fleet.configure_hosts();
        for host in 0..vessel {
            fleet.hosts[host].interface.is_open = true;
        }
        fleet.network.seed_only_hosts = (0..fleet.console).collect();
        fleet.start_hosts();
        let attacked = Vec::from_iter((7..vessel).step_by(PORT_SIZE).chain([vessel]));
        for wait_ms in [REROUTING_MS, 70_000] {
            fleet.run_for(wait_ms);
            expect_timely_alerts(&mut fleet, &attacked);
        }
        for failed_host in [0, seeds.start] {
            fleet.stop_host(failed_host);
            fleet.run_for(TIMELY_MS);
            expect_timely_alerts(&mut fleet, &attacked);
        }
    }
}

#[test]
fn a_console_lists_the_alerts_of_a_port_whose_servers_it_does_not_reach() {
    // In the second case it reaches only leaves.
    for unreachable in [0..3, 0..7] {
        let mut fleet = Fleet::start(&[("port", 9), ("vessel", 2)]);
        let console = fleet.console;
        cut_links(&mut fleet, [console], unreachable);
        fleet.run_for(REROUTING_MS);
        expect_timely_alerts(&mut fleet, &[5, 8, 9, 10]);
    }
}

#[test]
fn a_console_lists_the_alerts_of_a_vessel_whose_mirrors_it_does_not_reach() {
    let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 3), ("port-c", 3), ("vessel", 2)]);
    let console = fleet.console;
    let mirrors = find_mirror_hosts(&mut fleet, console, 9);
    cut_links(&mut fleet, [console], mirrors);
    fleet.run_for(REROUTING_MS);
    expect_timely_alerts(&mut fleet, &[9, 10]);
}

#[test]
fn two_ports_detect_together_while_their_servers_do_not_reach_each_other() {
    let mut fleet = Fleet::start(&[("port-a", 9), ("port-b", 7), ("vessel", 2)]);
    cut_links(&mut fleet, 0..3, 9..12);
    fleet.run_for(REROUTING_MS);
    expect_timely_alerts(&mut fleet, &[4, 8, 13, 15, 16]);

    fleet.network.cut_links.clear();
    fleet.run_for(2 * REROUTING_MS);
    expect_timely_alerts(&mut fleet, &[4, 8, 13, 15, 16]);
    for host in 0..16 {
        let is_substitute = fleet.get_mesh(host).context.membership.is_substitute();
        assert!(!is_substitute, "host {host} is a substitute after the heal");
    }
}

#[test]
fn a_port_is_served_after_the_inbound_ports_of_its_servers_are_closed() {
    let mut fleet = Fleet::start(&[("port-a", 6), ("port-b", 3)]);
    (0..3).for_each(|host| fleet.hosts[host].interface.drops_inbound_dials = true);
    (6..=fleet.console).for_each(|host| fleet.restart_host(host));
    fleet.run_for(REROUTING_MS);
    expect_timely_alerts(&mut fleet, &[0, 5, 6]);
}

#[test]
fn a_vessel_s_episodes_alert_while_the_sites_of_its_mirrors_do_not_reach_each_other() {
    let names = ["port-a", "port-b", "port-c", "port-d", "port-e", "port-f"];
    let mut sites = Vec::from(names.map(|name| (name, 2)));
    sites.push(("vessel", 3));
    let get_site_hosts = |host: HostIndex| -> Range<HostIndex> { host / 2 * 2..host / 2 * 2 + 2 };
    let all_pairs = [(0, 1), (0, 2), (1, 2)];
    for rank_pairs in [&all_pairs[..], &all_pairs[..2], &all_pairs[1..]] {
        let mut fleet = Fleet::start(&sites);
        fleet.run_for(60_000);
        let mirrors = find_mirror_hosts(&mut fleet, 12 + 3, 12);
        for (left, right) in rank_pairs {
            let [left, right] = [left, right].map(|rank| get_site_hosts(mirrors[*rank]));
            cut_links(&mut fleet, left, right);
        }
        let has_no_mirror =
            |host: &HostIndex| !(mirrors.iter()).any(|mirror| mirror / 2 == host / 2);
        let attacked = Vec::from_iter((0..12).step_by(2).filter(has_no_mirror).chain([12, 13]));
        for _ in 0..4 {
            fleet.run_for(REROUTING_MS);
            expect_timely_alerts(&mut fleet, &attacked);
        }
    }
}

#[test]
fn the_successors_of_a_gateway_without_a_route_test_theirs_together() {
    let mut fleet = Fleet::start(&[("port", 3), ("vessel", 8)]);
    (3..8).for_each(|host| fleet.hosts[host].interface.has_route = false);
    let count_unrouted =
        |fleet: &mut Fleet| fleet.get_mesh(10).context.membership.view.unrouted.len();
    fleet.run_until(30_000, |fleet| count_unrouted(fleet) > 0);
    // One demotion takes at least 3.6 s, so the other four would take 14.4 s in sequence.
    fleet.run_until(10_000, |fleet| count_unrouted(fleet) == 5);
}
