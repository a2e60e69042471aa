//! Settlements that rest on less than the fleet's evidence.

use super::retention::{count_evaluations, wait_for_settlement};
use super::*;

/// Runs until `host` stores a further evaluation of the site of `origin`.
#[track_caller]
fn wait_for_evaluation(fleet: &mut Fleet, host: HostIndex, origin: HostIndex) {
    let site = fleet.get_identity(origin).site;
    let former_count = count_evaluations(fleet, host, site);
    fleet.run_until(2 * SETTLEMENT_MS, |fleet| {
        count_evaluations(fleet, host, site) > former_count
    });
    fleet.run_for(TIMELY_MS);
}

#[test]
fn an_episode_is_found_after_its_other_part_settled_without_the_mirrors_of_a_vessel() {
    let mut fleet = Fleet::start(&[("port", 7), ("vessel", 1)]);
    let (key, vessel, mirrors) = (build_key(SMALL_RULE, "target"), 7, 0..3);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.run_for(5 * REPAIR_MS);
    fleet.submit_events(vessel, &key, 0..2);
    wait_for_settlement(&mut fleet, vessel);
    fleet.stop_host(vessel);
    mirrors.clone().for_each(|host| fleet.stop_host(host));
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(3, &key, 2..3);
    wait_for_evaluation(&mut fleet, 3, 3);
    (3..7).for_each(|host| fleet.restart_host(host));
    fleet.expect_no_alert(&key, REPAIR_MS);
    mirrors.for_each(|host| fleet.restart_host(host));
    fleet.expect_alert(&key, 30_000);
    // Host 0 gets the void settlement from its peers, and then the one that replaces it.
    fleet.run_for(TIMELY_MS);
    wait_for_evaluation(&mut fleet, 0, vessel);
    restart_fleet_after(&mut fleet, 0);
    assert_eq!(fleet.get_mesh(0).context.counters.feed_facts, [0; 2]);
}

#[test]
fn an_episode_is_found_after_its_other_part_settled_with_the_only_full_disk_of_a_port_down() {
    let mut fleet = Fleet::start(&[("port", 3), ("vessel", 1)]);
    let (key, vessel) = (build_key(SMALL_RULE, "target"), 3);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.submit_events(2, &key, 0..2);
    wait_for_settlement(&mut fleet, 2);
    (0..3).for_each(|host| fleet.stop_host(host));
    for host in 0..2 {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.restart_host(host);
    }
    fleet.submit_events(vessel, &key, 2..3);
    wait_for_evaluation(&mut fleet, 0, vessel);
    (0..2).for_each(|host| fleet.restart_host(host));
    fleet.expect_no_alert(&key, REPAIR_MS);
    fleet.restart_host(2);
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn two_ports_that_settled_before_they_met_find_their_shared_episode() {
    let mut fleet = Fleet::create(&[("port-a", 1), ("port-b", 1)]);
    let key = build_key(SMALL_RULE, "target");
    (0..2).for_each(|host| fleet.hosts[host].config.sites.clear());
    fleet.network.isolated = [1].into();
    fleet.run_for(2 * DAY_MS);
    fleet.start_hosts();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    (0..2).for_each(|host| wait_for_settlement(&mut fleet, host));
    restart_fleet_after(&mut fleet, 0);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn a_replaced_mirror_and_a_third_port_void_no_settlement() {
    let mut fleet = Fleet::create(&[("port-a", 1), ("port-b", 1), ("vessel", 1), ("port-c", 1)]);
    let (vessel, new_port) = (2, 3);
    for host in 0..=fleet.console {
        (fleet.hosts[host].config.sites).retain(|site| site.name != "port-c");
    }
    fleet.run_for(2 * DAY_MS);
    fleet.network.isolated = [new_port].into();
    fleet.start_hosts();
    fleet.submit_events(vessel, &build_key(SMALL_RULE, "old"), 0..2);
    wait_for_settlement(&mut fleet, vessel);
    fleet.network.isolated.clear();
    fleet.hosts[0].storage = MemoryStorage::default();
    fleet.restart_host(0);
    super::retention::corroborate_clocks(&mut fleet);
    wait_for_evaluation(&mut fleet, 1, 1);
    let site = fleet.get_identity(vessel).site;
    for host in [0, 1, new_port] {
        let replica = fleet.get_mesh(host).replicas.get_replica(&site).unwrap();
        let state = replica.settlement_state.as_ref().unwrap();
        assert!(state.get_oldest_unsettled_ms() > Some(START_MS + DAY_MS));
    }
}

#[test]
fn an_inventory_before_the_first_expiry_pass_voids_no_partly_expired_settlement() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let site = fleet.get_identity(0).site;
    for age_ms in [20 * DAY_MS, 0] {
        fleet.submit_contributions(0, super::retention::build_old_contributions(age_ms));
    }
    wait_for_settlement(&mut fleet, 0);
    restart_fleet_after(&mut fleet, 4 * DAY_MS);
    fleet.restart_host(0);
    fleet.apply_input(0, |mesh, _| {
        mesh.replicas.require_inventory(&mut mesh.context, site)
    });
    fleet.run_for(TIMELY_MS);
    let replica = fleet.get_mesh(0).replicas.get_replica(&site).unwrap();
    let state = replica.settlement_state.as_ref().unwrap();
    assert_eq!(state.get_oldest_unsettled_ms(), Some(i64::MAX));
}

#[test]
fn a_restarted_holder_proposes_no_expired_entry_that_its_chunk_has_kept() {
    let mut fleet = Fleet::start(&[("port", 1), ("absent-port", 1)]);
    let site = fleet.get_identity(0).site;
    fleet.stop_host(1);
    let contributions =
        [20 * DAY_MS, 0].map(|age_ms| super::retention::build_old_contributions(age_ms).remove(0));
    fleet.submit_contributions(0, contributions.into());
    fleet.network.isolated = [1].into();
    restart_fleet_after(&mut fleet, 4 * DAY_MS);
    fleet.restart_host(0);
    fleet.run_for(2 * REPAIR_MS);
    let mesh = fleet.get_mesh(0);
    let replica = mesh.replicas.get_replica(&site).unwrap();
    let state = replica.settlement_state.as_ref().unwrap();
    assert_eq!(state.get_oldest_unsettled_ms(), Some(START_MS));
    assert_eq!(
        state.select_unsettled(&mesh.context.logs).count_entries(),
        1
    );
}

#[test]
fn an_owner_whose_clock_is_a_year_ahead_loads_old_evidence_before_it_confirms() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    wait_for_settlement(&mut fleet, 0);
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

/// A known bug: nothing but its writer's signature supports an evaluation.
#[test]
#[should_panic(expected = "a false settlement hides the episode")]
fn a_false_settlement_of_one_shore_node_hides_no_late_episode() {
    let has_alert = |is_compromised: bool| {
        let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 1)]);
        let (key, compromised) = (build_key(SMALL_RULE, "target"), 2);
        fleet.submit_events(3, &key, 0..2);
        wait_for_settlement(&mut fleet, 3);
        fleet.run_for(TIMELY_MS);
        restart_fleet_after(&mut fleet, DAY_MS);
        let piece = sign_events(&fleet.get_credentials(0), &key, 2..3);
        let (site, settled) = (piece.chunk.log.site, [(piece.chunk.log, 0..1)]);
        if is_compromised {
            fleet.apply_input(compromised, |mesh, _| {
                let shore_sites = mesh.context.directory.list_shore_sites();
                let settled = settled.into_iter().collect();
                (mesh.replicas).append_evaluation(
                    &mut mesh.context,
                    site,
                    &settled,
                    START_MS,
                    shore_sites,
                )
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
fn an_unsigned_entry_of_a_departed_vessel_holds_up_no_settlement() {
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
    wait_for_evaluation(&mut fleet, 0, 0);
    assert!(fleet.list_alerts(0, &key).is_empty());
    restart_fleet_after(&mut fleet, DAY_MS);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, REPAIR_MS);
}

/// Settles one part of an episode on mirrors with `clock_offset_ms`, and the other while they are down.
fn has_alert_after_mirror_outage(clock_offset_ms: i64) -> bool {
    let mut fleet = Fleet::start(&[("port", 7), ("vessel", 1)]);
    let (key, vessel, mirrors) = (build_key(SMALL_RULE, "target"), 7, 0..3);
    for host in mirrors.clone() {
        fleet.hosts[host].clock_offset_ms = clock_offset_ms;
    }
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.run_for(5 * REPAIR_MS);
    fleet.submit_events(vessel, &key, 0..2);
    wait_for_settlement(&mut fleet, vessel);
    fleet.stop_host(vessel);
    mirrors.clone().for_each(|host| fleet.stop_host(host));
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(3, &key, 2..3);
    wait_for_evaluation(&mut fleet, 3, 3);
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
fn an_episode_is_found_after_a_settlement_without_mirrors_whose_clocks_were_ahead() {
    assert!(has_alert_after_mirror_outage(0));
    assert!(
        has_alert_after_mirror_outage(2 * HOUR_MS),
        "the clocks of the absent mirrors hide the episode"
    );
}

#[test]
fn an_episode_is_found_after_a_settlement_without_mirrors_whose_clocks_were_a_month_ahead() {
    assert!(has_alert_after_mirror_outage(10 * DAY_MS));
    assert!(
        has_alert_after_mirror_outage(30 * DAY_MS),
        "a clock offset beyond the retention period hides the episode"
    );
}

#[test]
fn an_inventory_voids_a_later_dated_evaluation_whose_writer_held_no_inventory() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("vessel", 1)]);
    let site = fleet.get_identity(2).site;
    fleet.submit_events(2, &build_key(SMALL_RULE, "target"), 0..2);
    fleet.run_for(2 * TIMELY_MS);
    fleet.network.isolated = [0].into();
    fleet.hosts[0].clock_offset_ms = 2 * HOUR_MS;
    fleet.apply_input(0, |mesh, now| {
        mesh.handle_timeout(now);
        let shore_sites = mesh.context.directory.list_shore_sites();
        let settled = (mesh.context.logs).select_held(site, |log| log.stream.is_evidence());
        (mesh.replicas).append_evaluation(&mut mesh.context, site, &settled, START_MS, shore_sites)
    });
    fleet.apply_input(1, |mesh, _| {
        mesh.replicas.require_inventory(&mut mesh.context, site)
    });
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated.clear();
    fleet.run_for(3 * TIMELY_MS);
    assert_eq!(count_evaluations(&fleet, 1, site), 1);
    let replica = fleet.get_mesh(1).replicas.get_replica(&site).unwrap();
    let state = replica.settlement_state.as_ref().unwrap();
    assert_eq!(state.get_oldest_unsettled_ms(), Some(START_MS));
}
