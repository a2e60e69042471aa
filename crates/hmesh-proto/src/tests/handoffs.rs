//! Episodes whose parts reach the ring far apart in time, with restarts of the owners in between.

use super::*;
use crate::log::{Evaluation, SettlementKind};

#[test]
fn an_episode_is_found_when_the_only_mirrors_with_its_other_part_return() {
    let mut fleet = Fleet::start(&[("port", 7), ("vessel", 1)]);
    let (key, vessel, mirrors) = (build_key(SMALL_RULE, "target"), 7, 0..3);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.run_for(5 * REPAIR_MS);
    fleet.submit_events(vessel, &key, 0..2);
    fleet.run_for(SWEEP_MS);
    fleet.stop_host(vessel);
    mirrors.clone().for_each(|host| fleet.stop_host(host));
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(3, &key, 2..3);
    fleet.run_for(SWEEP_MS);
    (3..7).for_each(|host| fleet.restart_host(host));
    fleet.expect_no_alert(&key, REPAIR_MS);
    mirrors.for_each(|host| fleet.restart_host(host));
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn an_episode_is_found_when_the_only_disk_with_its_other_part_returns() {
    let mut fleet = Fleet::start(&[("port", 3), ("vessel", 1)]);
    let (key, vessel) = (build_key(SMALL_RULE, "target"), 3);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.submit_events(2, &key, 0..2);
    fleet.run_for(SWEEP_MS);
    (0..3).for_each(|host| fleet.stop_host(host));
    for host in 0..2 {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.restart_host(host);
    }
    fleet.submit_events(vessel, &key, 2..3);
    fleet.run_for(SWEEP_MS);
    (0..2).for_each(|host| fleet.restart_host(host));
    fleet.expect_no_alert(&key, REPAIR_MS);
    fleet.restart_host(2);
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn two_ports_that_first_meet_find_their_shared_old_episode() {
    let mut fleet = Fleet::create(&[("port-a", 1), ("port-b", 1)]);
    let key = build_key(SMALL_RULE, "target");
    (0..2).for_each(|host| fleet.hosts[host].config.sites.clear());
    fleet.network.isolated = [1].into();
    fleet.run_for(2 * DAY_MS);
    fleet.start_hosts();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.run_for(SWEEP_MS);
    restart_fleet_after(&mut fleet, 0);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn an_owner_whose_clock_is_a_year_ahead_finds_an_old_episode() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.run_for(SWEEP_MS);
    fleet.hosts[0].clock_offset_ms = 365 * DAY_MS;
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn a_port_that_is_retired_while_cut_off_delivers_its_alerts_and_evidence() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2)]);
    let [served, split] = ["served", "split"].map(|name| build_key(SMALL_RULE, name));
    fleet.network.isolated = [2, 3].into();
    fleet.run_for(REPAIR_MS);
    for (key, second_host) in [(&served, 3), (&split, 0)] {
        fleet.submit_events(2, key, 0..2);
        fleet.submit_events(second_host, key, 2..3);
    }
    let site = fleet.get_identity(2).site;
    fleet
        .submit_command(0, ControlCommand::RetireSite { site })
        .unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.expect_alert(&served, 30_000);
    fleet.expect_alert(&split, 30_000);
}

/// Releases up to 0.3.1 did not load evidence that any shore node had logged as evaluated.
#[test]
fn a_false_settlement_of_one_shore_node_hides_no_late_episode() {
    let has_alert = |is_compromised: bool| {
        let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 1)]);
        let (key, compromised) = (build_key(SMALL_RULE, "target"), 2);
        fleet.submit_events(3, &key, 0..2);
        fleet.run_for(SWEEP_MS);
        fleet.run_for(TIMELY_MS);
        restart_fleet_after(&mut fleet, DAY_MS);
        let piece = sign_events(&fleet.get_credentials(0), &key, 2..3);
        let (site, settled) = (piece.chunk.log.site, [(piece.chunk.log, 0..1)]);
        if is_compromised {
            fleet.apply_input(compromised, |mesh, _| {
                let evaluation = SettlementKind::Evaluation(Evaluation {
                    time_ms: mesh.context.unix_ms,
                    oldest_ms: START_MS,
                    pack_changed_ms: None,
                    shore_sites: Some(mesh.context.directory.list_shore_sites()),
                });
                (mesh.context).append_settlement(site, settled.into_iter().collect(), evaluation)
            });
        }
        fleet.run_for(TIMELY_MS);
        fleet.inject_piece(compromised, 0, &piece);
        fleet.run_for(30_000);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert(false));
    assert!(has_alert(true), "a false settlement hides the episode");
}

#[test]
fn an_unsigned_entry_of_a_departed_vessel_completes_its_episode_at_the_return() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let (key, vessel) = (build_key(SMALL_RULE, "target"), 1);
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(vessel, &build_key(SMALL_RULE, "first"), 0..1);
    fleet.run_for(REPAIR_MS);
    fleet.add_filter(vessel, |_, payload| {
        if let Payload::Pieces(_, pieces) = payload {
            pieces.retain(|piece| piece.entries.count() > 0);
            pieces.iter_mut().for_each(|piece| piece.head = None);
        }
        true
    });
    fleet.submit_events(vessel, &key, 2..3);
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.get_mesh(0).decider.count_candidates() > 0
    });
    fleet.network.isolated = [vessel].into();
    fleet.hosts[vessel].filters.clear();
    fleet.run_for(SWEEP_MS);
    assert!(fleet.list_alerts(0, &key).is_empty());
    restart_fleet_after(&mut fleet, DAY_MS);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, REPAIR_MS);
}

/// Stores one part of an episode on mirrors with `clock_offset_ms`, and submits the other while they are down.
fn has_alert_after_mirror_outage(clock_offset_ms: i64) -> bool {
    let mut fleet = Fleet::start(&[("port", 7), ("vessel", 1)]);
    let (key, vessel, mirrors) = (build_key(SMALL_RULE, "target"), 7, 0..3);
    for host in mirrors.clone() {
        fleet.hosts[host].clock_offset_ms = clock_offset_ms;
    }
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.run_for(5 * REPAIR_MS);
    fleet.submit_events(vessel, &key, 0..2);
    fleet.run_for(SWEEP_MS);
    fleet.stop_host(vessel);
    mirrors.clone().for_each(|host| fleet.stop_host(host));
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(3, &key, 2..3);
    fleet.run_for(SWEEP_MS);
    (3..7).for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    for host in mirrors {
        fleet.hosts[host].clock_offset_ms = 0;
        fleet.restart_host(host);
    }
    fleet.run_for(2 * REPAIR_MS);
    fleet.has_verified_alert(fleet.console, &key)
}

#[test]
fn an_episode_is_found_after_an_outage_of_mirrors_whose_clocks_were_ahead() {
    assert!(has_alert_after_mirror_outage(0));
    assert!(
        has_alert_after_mirror_outage(2 * HOUR_MS),
        "the clocks of the absent mirrors hide the episode"
    );
}

#[test]
fn an_episode_is_found_after_an_outage_of_mirrors_whose_clocks_were_a_month_ahead() {
    assert!(has_alert_after_mirror_outage(10 * DAY_MS));
    assert!(
        has_alert_after_mirror_outage(30 * DAY_MS),
        "a clock offset beyond the retention period hides the episode"
    );
}
