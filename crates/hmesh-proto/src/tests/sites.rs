//! Which sites exist, and which of them count for the shore majority.

use hmesh_identity::{Authority, Role, SiteId};

use super::*;
use crate::wire::SiteRecord;

const SITES: [(&str, usize); 3] = [("port-a", 1), ("port-b", 1), ("port-c", 1)];

fn list_shore_sites(fleet: &mut Fleet, host: HostIndex) -> Vec<SiteId> {
    fleet.get_mesh(host).context.directory.list_shore_sites()
}

#[test]
fn an_announced_site_exists_only_with_a_node_certificate_of_this_fleet() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 2), ("vessel", 2)]);
    let foreign_authority = Authority::from_seed([2; 32], "fleet");
    let announced = SiteId::from_name("port-x");
    for (authority, site_name, role, is_accepted) in [
        (&foreign_authority, "port-x", Role::Node, false),
        (&*AUTHORITY, "port-x", Role::Console, false),
        (&*AUTHORITY, "port-a", Role::Node, false),
        (&*AUTHORITY, "port-x", Role::Node, true),
    ] {
        let credentials = issue_credentials(authority, "node", site_name, role);
        let record = SiteRecord {
            site: announced,
            certificate: credentials.identity().certificate.clone(),
            contacts: Vec::new(),
        };
        fleet.inject_payload(0, 1, Payload::Message(Message::Sites(vec![record])));
        fleet.run_for(REPAIR_MS);
        for host in 0..=fleet.console {
            let sites = list_shore_sites(&mut fleet, host);
            assert_eq!(sites.contains(&announced), is_accepted, "host {host}");
        }
    }
    assert!(fleet.count_drops(1, "site_uncertified") >= 3);
    fleet.restart_host(1);
    assert!(list_shore_sites(&mut fleet, 1).contains(&announced));
}

#[test]
fn a_site_that_only_one_node_has_configured_does_not_spread_or_stop_detection() {
    let mut fleet = Fleet::start(&SITES);
    fleet
        .get_mesh(0)
        .context
        .directory
        .add_site(crate::SiteConfig {
            name: "port-x".to_owned(),
            uplink: hmesh_identity::Uplink::Terrestrial,
            seeds: Vec::new(),
        });
    fleet.restart_host(1);
    fleet.run_for(REPAIR_MS);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    assert_eq!(list_shore_sites(&mut fleet, 1).len(), SITES.len());
    assert_eq!(fleet.count_drops(1, "feed_refused"), 0);
}

#[test]
fn an_episode_split_by_a_long_cut_between_shore_sites_is_found_after_the_heal() {
    let mut fleet = Fleet::start(&SITES);
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = [0].into();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.run_for(2 * SWEEP_MS);
    // The restart empties the owners' caches.
    restart_fleet_after(&mut fleet, DAY_MS);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn retiring_a_destroyed_site_restores_the_majority_and_keeps_its_evidence() {
    let mut fleet = Fleet::start(&SITES[..2]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(1, &key, 0..2);
    fleet.run_for(TIMELY_MS);
    fleet.stop_host(1);
    fleet.run_for(30_000);
    fleet.submit_events(0, &key, 2..3);
    fleet.expect_no_alert(&key, SWEEP_MS);

    let site = fleet.get_identity(1).site;
    fleet
        .submit_command(fleet.console, ControlCommand::RetireSite { site })
        .unwrap();
    fleet.expect_alert(&key, TIMELY_MS);
    restart_fleet_after(&mut fleet, 0);
    fleet.stop_host(1);
    fleet.run_for(SWEEP_MS);
    assert_eq!(fleet.get_mesh(fleet.console).get_fleet().len(), 1);
}
