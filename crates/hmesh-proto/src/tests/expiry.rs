//! What may and may not make data expire: clocks, retention periods and receipts.

use hmesh_identity::Role;

use super::retention::{build_old_contributions, corroborate_clocks, count_stored_entries};
use super::*;
use crate::log::{Evaluation, SettlementKind};

#[test]
fn a_cut_off_vessel_whose_clocks_are_a_month_ahead_keeps_its_evidence() {
    expect_evidence_to_survive_wrong_vessel_clocks(Fleet::start(&[("port", 1), ("vessel", 3)]));
}

#[test]
fn a_corrected_error_of_all_clocks_does_not_confirm_a_later_error_of_one_site() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    step_clocks_and_return(&mut fleet, &[0, 1, 2, 3], 30 * DAY_MS);
    expect_evidence_to_survive_wrong_vessel_clocks(fleet);
}

fn expect_evidence_to_survive_wrong_vessel_clocks(mut fleet: Fleet) {
    let (key, vessel) = (build_key(SMALL_RULE, "target"), 1..4);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = vessel.clone().collect();
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(0, &key, 2..3);
    fleet.run_for(TIMELY_MS);
    for offset_ms in [30 * DAY_MS, 0] {
        for host in vessel.clone() {
            fleet.hosts[host].clock_offset_ms = offset_ms;
            fleet.restart_host(host);
        }
        fleet.run_for(TIMELY_MS);
        for host in vessel.clone() {
            let mut current = build_contributions(&build_key(SMALL_RULE, "current"), [0]);
            current[0].time_ms = fleet.now.unix_ms + offset_ms;
            fleet.submit_contributions(host, current);
        }
        fleet.run_for(3 * REPAIR_MS);
    }
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn a_node_whose_clock_is_set_after_its_start_expires_evidence() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.submit_events(0, &build_key(SMALL_RULE, "target"), 0..2);
    fleet.run_for(TIMELY_MS);
    fleet.hosts[1].clock_offset_ms = -365 * DAY_MS;
    restart_fleet_after(&mut fleet, 30 * DAY_MS);
    assert_eq!(count_stored_entries(&fleet, 1, Stream::Evidence), 2);
    fleet.hosts[1].clock_offset_ms = 0;
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(count_stored_entries(&fleet, 1, Stream::Evidence), 0);
}

#[test]
fn a_port_with_a_short_retention_period_relays_and_evaluates_the_backlogs_of_other_sites() {
    // Each port is the first mirror in one of the two runs.
    for (short_port, other_port) in [(0, 1), (1, 0)] {
        let mut fleet = Fleet::create(&[("port-a", 1), ("port-b", 1), ("vessel", 1)]);
        let (key, vessel) = (build_key(SMALL_RULE, "target"), 2);
        fleet.hosts[short_port].config.retention_days = 3.0;
        fleet.start_hosts();
        fleet.network.isolated = [vessel].into();
        fleet.submit_events(vessel, &key, 0..2);
        fleet.submit_events(other_port, &key, 2..3);
        restart_fleet_after(&mut fleet, 7 * DAY_MS);
        fleet.network.cut_pair = Some([vessel, other_port]);
        corroborate_clocks(&mut fleet);
        fleet.network.isolated.clear();
        fleet.expect_alert(&key, REPAIR_MS);
    }
}

#[test]
fn copies_that_outlive_their_originals_are_no_second_source() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..3);
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, 20 * DAY_MS);
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    // These share a chunk with the copies.
    corroborate_clocks(&mut fleet);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    corroborate_clocks(&mut fleet);
    fleet.hosts[3].storage = MemoryStorage::default();
    fleet.restart_host(3);
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
fn expired_evidence_that_a_peer_still_stores_is_not_awaited() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.hosts[0].storage.lock_content().has_mixed_segments = true;
    // Expired chunks precede and follow retained ones in one log.
    for age_ms in [20 * DAY_MS, 0, 20 * DAY_MS + 1] {
        fleet.submit_contributions(0, build_old_contributions(age_ms));
    }
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    corroborate_clocks(&mut fleet);
    let counts = [0, 1].map(|host| count_stored_entries(&fleet, host, Stream::Evidence));
    assert_eq!(counts[0] - counts[1], 256);
    for host in 0..4 {
        fleet.restart_host(host);
        fleet.run_for(3 * TIMELY_MS);
    }
    let count_grafts = |fleet: &mut Fleet| -> u64 {
        ((0..4).map(|host| fleet.get_mesh(host).context.counters.grafts)).sum()
    };
    let mut graft_counts = Vec::new();
    for _ in 0..2 {
        for _ in 0..3 * REPAIR_MS / 500 {
            fleet.run_for(500);
            let now_ms = fleet.now.unix_ms;
            for host in 0..4 {
                let mesh = fleet.get_mesh(host);
                assert!(!mesh.replicator.lacks_announced_evidence(), "host {host}");
                assert!(mesh.get_score(&key, now_ms).is_some(), "host {host}");
            }
        }
        graft_counts.push(count_grafts(&mut fleet));
    }
    assert_eq!(graft_counts[0], graft_counts[1]);
}

#[test]
fn an_emptied_node_awaits_no_expired_evidence_and_its_peer_reads_that_in_slices() {
    use crate::log::MAX_EXPIRED_READS;
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.stop_host(1);
    fleet.hosts[0].storage.lock_content().has_mixed_segments = true;
    // Each batch has two chunks. Its keys are new, so that none is thinned.
    for batch_index in 0..MAX_EXPIRED_READS + 8 {
        let mut contributions = build_old_contributions(20 * DAY_MS);
        for (index, contribution) in contributions.iter_mut().enumerate() {
            contribution.key = build_key(SMALL_RULE, &format!("{batch_index}-{index}"));
        }
        fleet.submit_contributions(0, contributions);
    }
    fleet.submit_contributions(0, build_old_contributions(0));
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    corroborate_clocks(&mut fleet);
    fleet.stop_host(1);
    fleet.restart_host(0);
    fleet.run_for(REPAIR_MS);
    let logs = &mut fleet.get_mesh(0).context.logs;
    let mut positions = logs.held.clone();
    logs.subtract_expired(&mut positions);
    let read_count = logs.held.count_entries() - positions.count_entries();
    assert_eq!(read_count, MAX_EXPIRED_READS as u64 * crate::CHUNK_ENTRIES);

    fleet.restart_host(0);
    fleet.hosts[1].storage = MemoryStorage::default();
    fleet.restart_host(1);
    fleet.run_until(REPAIR_MS, |fleet| {
        fleet.get_mesh(1).context.counters.merged_contributions >= 128
    });
    fleet.run_for(2000);
    assert!(!fleet.get_mesh(1).replicator.lacks_announced_evidence());
}

/// Returns a fleet whose console is stopped, and the key of a verdict that only the nodes hold.
fn start_with_undelivered_verdict() -> (Fleet, Key) {
    let mut fleet = Fleet::start(&[("port", 2), ("vessel", 2)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.stop_host(fleet.console);
    fleet.submit_events(2, &key, 0..2);
    fleet.submit_events(3, &key, 2..3);
    fleet.run_until(TIMELY_MS, |fleet| fleet.has_verified_alert(2, &key));
    fleet.run_for(TIMELY_MS);
    (fleet, key)
}

/// Lets expiry run, and asserts that an empty console then receives the verdict of `key`.
fn expect_verdict_to_survive(fleet: &mut Fleet, key: &Key) {
    corroborate_clocks(fleet);
    fleet.run_for(5 * REPAIR_MS);
    let console = fleet.console;
    fleet.network.isolated.clear();
    fleet.hosts[console].storage = MemoryStorage::default();
    fleet.hosts[console].is_disk_stalled = false;
    fleet.hosts[console].outcomes.clear();
    fleet.restart_host(console);
    fleet.expect_alert(key, 30_000);
    fleet.run_for(5 * REPAIR_MS);
    assert!((0..=console).all(|host| count_stored_entries(fleet, host, Stream::Verdict) == 0));
}

#[test]
fn a_verdict_that_a_console_has_not_committed_does_not_expire() {
    let (mut fleet, key) = start_with_undelivered_verdict();
    fleet.hosts[fleet.console].is_disk_stalled = true;
    restart_fleet_after(&mut fleet, 25 * DAY_MS);
    assert!(fleet.has_verified_alert(fleet.console, &key));
    expect_verdict_to_survive(&mut fleet, &key);
}

#[test]
fn a_delivered_verdict_expires_although_a_storm_s_verdicts_lack_a_receipt() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.run_for(5 * REPAIR_MS);
    restart_fleet_after(&mut fleet, 20 * DAY_MS);
    corroborate_clocks(&mut fleet);
    let count_verdicts = |fleet: &Fleet| count_stored_entries(fleet, 0, Stream::Verdict);
    let delivered_count = count_verdicts(&fleet);
    fleet.hosts[fleet.console].is_disk_stalled = true;
    for (host, event_ids) in [(0, 0..2), (1, 2..3)] {
        let keys = (0..1100).map(|index| build_key(SMALL_RULE, &index.to_string()));
        let mut events =
            Vec::from_iter(keys.flat_map(|key| build_contributions(&key, event_ids.clone())));
        (events.iter_mut()).for_each(|event| event.time_ms += 20 * DAY_MS);
        fleet.submit_contributions(host, events);
    }
    fleet.run_for(REPAIR_MS);
    let storm_count = count_verdicts(&fleet) - delivered_count;
    assert!(delivered_count > 0 && storm_count >= 1100);
    restart_fleet_after(&mut fleet, 5 * DAY_MS);
    corroborate_clocks(&mut fleet);
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(count_verdicts(&fleet), storm_count);
}

#[test]
fn an_expired_verdict_with_a_receipt_returns_to_no_node_and_no_mirror() {
    let (mut fleet, key) = start_with_undelivered_verdict();
    let (keeper, others) = (2, [0, 1, 3]);
    fleet.restart_host(fleet.console);
    fleet.expect_alert(&key, 30_000);
    fleet.run_for(5 * REPAIR_MS);
    fleet.hosts[keeper]
        .storage
        .lock_content()
        .has_mixed_segments = true;
    restart_fleet_after(&mut fleet, 25 * DAY_MS);
    corroborate_clocks(&mut fleet);
    fleet.run_for(5 * REPAIR_MS);
    let count_verdicts = |fleet: &Fleet, host| count_stored_entries(fleet, host, Stream::Verdict);
    let count_grafts = |fleet: &mut Fleet| fleet.get_mesh(3).context.counters.grafts;
    fleet.hosts[3].storage = MemoryStorage::default();
    // A verdict that returns would share a segment with newer ones.
    (fleet.hosts.iter()).for_each(|host| host.storage.lock_content().has_mixed_segments = true);
    restart_fleet_after(&mut fleet, 0);
    assert_eq!(others.map(|host| count_verdicts(&fleet, host)), [0; 3]);
    assert!(count_verdicts(&fleet, keeper) > 0);
    // The emptied node does not keep asking for them.
    let graft_count = count_grafts(&mut fleet);
    fleet.run_for(5 * REPAIR_MS);
    assert_eq!(count_grafts(&mut fleet), graft_count);
}

#[test]
fn a_shore_node_cannot_record_a_delivery_without_a_receipt() {
    let (mut fleet, key) = start_with_undelivered_verdict();
    let (site, console) = (fleet.get_identity(2).site, fleet.console);
    let console_certificate = fleet.get_identity(console).certificate.clone();
    fleet.apply_input(0, |mesh, _| {
        let context = &mut mesh.context;
        let verdicts = context
            .logs
            .select_held(site, |log| log.stream.is_verdict());
        let signature = (context.credentials).sign(&crate::encoding::encode(&(
            "hmesh receipt, version 1",
            &verdicts,
        )));
        let receipts =
            [console_certificate, context.identity.certificate.clone()].map(|certificate| {
                SettlementKind::Receipt {
                    certificate,
                    signature,
                }
            });
        let evaluation = SettlementKind::Evaluation(Evaluation {
            time_ms: START_MS,
            oldest_ms: START_MS,
            pack_changed_ms: None,
            shore_sites: None,
        });
        for kind in receipts.into_iter().chain([evaluation]) {
            context.append_settlement(site, verdicts.clone(), kind);
        }
    });
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated = [console].into();
    restart_fleet_after(&mut fleet, 25 * DAY_MS);
    expect_verdict_to_survive(&mut fleet, &key);
}

#[test]
fn a_restarted_mirror_does_not_ask_again_for_what_its_budget_has_deleted() {
    let mut fleet = Fleet::create(&[("port", 6), ("vessel", 1)]);
    let (mirror, vessel) = (5, 6);
    (0..mirror).for_each(|host| fleet.hosts[host].interface.is_open = false);
    fleet.configure_hosts();
    fleet.hosts[mirror].storage.lock_content().bytes_per_entry = 1 << 20;
    fleet.hosts[mirror].config.disk_budget_mib = Some(150);
    fleet.start_hosts();
    fleet.run_for(5 * REPAIR_MS);
    for age_ms in [DAY_MS, 0] {
        fleet.submit_contributions(vessel, build_old_contributions(age_ms)[..64].to_vec());
    }
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(
        fleet.get_mesh(mirror).context.counters.merged_contributions,
        128
    );
    assert_eq!(count_stored_entries(&fleet, mirror, Stream::Evidence), 64);
    fleet.restart_host(mirror);
    fleet.run_for(2 * REPAIR_MS);
    let site = fleet.get_identity(vessel).site;
    let mesh = fleet.get_mesh(mirror);
    assert!(
        !mesh
            .replicator
            .find_inbound(site, crate::wire::Purpose::Uplink)
            .is_empty()
    );
    assert_eq!(mesh.context.counters.merged_contributions, 0);
}

#[test]
fn ports_with_a_short_retention_period_evaluate_the_backlogs_of_two_vessels() {
    let has_all_alerts = |port_retention_days| {
        let ports = [("port-a", 3), ("port-b", 3), ("port-c", 3)];
        let mut fleet = Fleet::create(&[&ports[..], &[("vessel-a", 1), ("vessel-b", 1)]].concat());
        for host in &mut fleet.hosts[..9] {
            host.config.retention_days = port_retention_days;
        }
        fleet.start_hosts();
        fleet.network.isolated = [10].into();
        let keys = Vec::from_iter((0..20).map(|index| build_key(SMALL_RULE, &index.to_string())));
        for key in &keys {
            fleet.submit_events(9, key, 0..2);
            fleet.submit_events(10, key, 2..3);
        }
        fleet.run_for(REPAIR_MS);
        restart_fleet_after(&mut fleet, 7 * DAY_MS);
        corroborate_clocks(&mut fleet);
        fleet.network.isolated.clear();
        fleet.run_for(2 * REPAIR_MS);
        (keys.iter()).all(|key| fleet.has_verified_alert(fleet.console, key))
    };
    assert!(has_all_alerts(21.0));
    assert!(
        has_all_alerts(3.0),
        "ports with a short retention period lose episodes of vessels"
    );
}

#[test]
fn a_console_does_not_confirm_the_clock_of_its_own_site() {
    let count_kept_entries = |wrong_hosts: &[HostIndex]| {
        let mut fleet = Fleet::create(&[("port", 2)]);
        fleet.hosts[2].credentials =
            issue_credentials(&AUTHORITY, "console", "port", Role::Console);
        fleet.configure_hosts();
        fleet.start_hosts();
        fleet.submit_events(0, &build_key(SMALL_RULE, "target"), 0..2);
        fleet.run_for(REPAIR_MS);
        for &host in wrong_hosts {
            fleet.hosts[host].clock_offset_ms = 30 * DAY_MS;
        }
        restart_fleet_after(&mut fleet, 0);
        corroborate_clocks(&mut fleet);
        fleet.run_for(3 * REPAIR_MS);
        let content = fleet.hosts[0].storage.lock_content();
        let expected =
            encode_contributions(&build_contributions(&build_key(SMALL_RULE, "target"), 0..2));
        content
            .chunks
            .values()
            .filter(|record| record.entries == expected)
            .count()
    };
    assert_eq!(count_kept_entries(&[0, 1]), 1);
    assert_eq!(
        count_kept_entries(&[0, 1, 2]),
        1,
        "the clocks of one site expire its evidence"
    );
}

#[test]
fn a_mirror_fetches_what_it_refused_before_it_learned_of_a_longer_retention_period() {
    for ports in [
        &[("port-a", 3), ("port-b", 3), ("port-c", 3)][..],
        &[("port", 8)],
    ] {
        let mut fleet = Fleet::create(&[ports, &[("vessel-a", 1), ("vessel-b", 1)]].concat());
        let (first_vessel, second_vessel) = (fleet.console - 2, fleet.console - 1);
        for host in &mut fleet.hosts[..first_vessel] {
            host.config.retention_days = 3.0;
        }
        fleet.network.isolated = [second_vessel].into();
        fleet.run_for(7 * DAY_MS);
        fleet.start_hosts();
        fleet.run_for(2 * REPAIR_MS);
        let keys = Vec::from_iter((0..20).map(|index| build_key(SMALL_RULE, &index.to_string())));
        for key in &keys {
            fleet.submit_events(first_vessel, key, 0..2);
            fleet.submit_events(second_vessel, key, 2..3);
        }
        fleet.run_for(REPAIR_MS);
        // The end of the first vessel's uplink learns the second vessel's period only from its feed.
        let mesh = fleet.get_mesh(first_vessel);
        let uplink = mesh.gateway.get_uplink().unwrap();
        let node = mesh.context.links.get_peer(uplink).unwrap().node;
        let mirror = (0..first_vessel).find(|host| fleet.get_identity(*host).node == node);
        fleet.network.cut_pair = Some([mirror.unwrap(), second_vessel]);
        fleet.network.isolated.clear();
        (keys.iter()).for_each(|key| fleet.expect_alert(key, 30_000));
    }
}

#[test]
fn retired_sites_do_not_extend_the_retention_period_of_a_port() {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel-a", 1), ("vessel-b", 1)]);
    fleet.hosts[0].config.retention_days = 2.0;
    fleet.start_hosts();
    fleet.submit_contributions(0, build_old_contributions(10 * DAY_MS));
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(count_stored_entries(&fleet, 0, Stream::Evidence), 128);
    for vessel in 1..3 {
        fleet.stop_host(vessel);
        let site = fleet.get_identity(vessel).site;
        (fleet.submit_command(0, ControlCommand::RetireSite { site })).unwrap();
    }
    fleet.run_for(TIMELY_MS);
    fleet.restart_host(0);
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(count_stored_entries(&fleet, 0, Stream::Evidence), 0);
}

#[test]
fn stored_evidence_counts_again_after_a_restart_with_a_longer_retention_period() {
    let mut fleet = Fleet::create(&[("vessel", 1), ("port", 1)]);
    for host in &fleet.hosts {
        let mut content = host.storage.lock_content();
        (content.has_mixed_segments, content.indexes) = (true, Some(Default::default()));
    }
    fleet.start_hosts();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    for (retention_days, downtime_ms) in [(2.0, 10 * DAY_MS), (21.0, 0)] {
        (fleet.hosts.iter_mut()).for_each(|host| host.config.retention_days = retention_days);
        restart_fleet_after(&mut fleet, downtime_ms);
        fleet.run_for(4 * REPAIR_MS);
    }
    let score = fleet.get_mesh(0).get_score(&key, START_MS + 10);
    assert_eq!(score.map(|score| score.score), Some(2.0));
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, REPAIR_MS);
}

/// Lets a shorter period delete the originals of surviving copies in `sites[0]`, and raises it again.
fn expire_originals(sites: &[(&str, usize)], key: &Key) -> Fleet {
    expire_earlier_originals(sites, key, 0..0)
}

/// Like [`expire_originals`]. The origin also acknowledges `surviving_ids`, which are not deleted.
fn expire_earlier_originals(
    sites: &[(&str, usize)],
    key: &Key,
    surviving_ids: std::ops::Range<u32>,
) -> Fleet {
    let mut fleet = Fleet::create(sites);
    for host in &fleet.hosts {
        host.storage.lock_content().indexes = Some(Default::default());
    }
    fleet.start_hosts();
    fleet.submit_events(0, key, 0..3);
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, 10 * DAY_MS);
    if !surviving_ids.is_empty() {
        fleet.submit_events(0, key, surviving_ids);
        let mut current = build_contributions(&build_key(SMALL_RULE, "current"), [0]);
        current[0].time_ms = fleet.now.unix_ms;
        fleet.submit_contributions(0, current);
    }
    fleet.submit_events(1, key, 0..2);
    fleet.submit_events(2, key, 2..3);
    // These share a chunk with the copies.
    corroborate_clocks(&mut fleet);
    for retention_days in [2.0, 21.0] {
        (fleet.hosts.iter_mut()).for_each(|host| host.config.retention_days = retention_days);
        restart_fleet_after(&mut fleet, 0);
        fleet.expect_no_alert(key, 2 * REPAIR_MS);
    }
    fleet
}

#[test]
fn copies_that_outlive_their_originals_are_no_second_source_under_a_longer_retention_period() {
    let key = build_key(SMALL_RULE, "target");
    expire_originals(&[("port", 3)], &key);
}

#[test]
fn a_longer_retention_period_feeds_another_site_no_copy_without_its_original() {
    let key = build_key(SMALL_RULE, "target");
    expire_originals(&[("port-a", 3), ("port-b", 1)], &key);
}

#[test]
fn a_survivor_that_a_mirror_got_before_a_raise_of_the_retention_period_is_no_second_source() {
    // The mirror's period is raised before it gets the survivor, or together with the vessel's.
    for mirror_retention_days in [21.0, 2.0] {
        let mut fleet = Fleet::create(&[("port", 1), ("vessel", 1)]);
        let (key, mirror, vessel) = (build_key(SMALL_RULE, "target"), 0, 1);
        (fleet.hosts.iter_mut()).for_each(|host| host.config.retention_days = 2.0);
        fleet.start_hosts();
        fleet.submit_events(vessel, &key, 0..2);
        fleet.run_for(REPAIR_MS);
        restart_fleet_after(&mut fleet, DAY_MS);
        fleet.submit_events(vessel, &key, 2..3);
        // This shares a chunk with event 2, and keeps it from expiring.
        let mut later = build_contributions(&build_key(SMALL_RULE, "later"), [0]);
        later[0].time_ms = fleet.now.unix_ms + DAY_MS / 2;
        fleet.submit_contributions(vessel, later);
        fleet.run_for(REPAIR_MS);
        restart_fleet_after(&mut fleet, 5 * DAY_MS / 2);
        corroborate_clocks(&mut fleet);
        assert!(fleet.get_mesh(vessel).context.logs.history.expired_ms > START_MS);

        fleet.hosts[mirror].storage = MemoryStorage::default();
        fleet.hosts[mirror].config.retention_days = mirror_retention_days;
        restart_fleet_after(&mut fleet, 0);
        (fleet.hosts.iter_mut()).for_each(|host| host.config.retention_days = 21.0);
        restart_fleet_after(&mut fleet, 0);
        fleet.submit_events(mirror, &key, 0..2);
        fleet.expect_no_alert(&key, 2 * REPAIR_MS);
        fleet.submit_events(vessel, &key, 3..4);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

#[test]
fn an_emptied_node_takes_no_copy_for_a_source_in_the_time_that_had_expired() {
    let key = build_key(SMALL_RULE, "target");
    let mut fleet = expire_originals(&[("port", 3)], &key);
    fleet.hosts[0].storage = MemoryStorage::default();
    fleet.restart_host(0);
    fleet.run_for(2 * REPAIR_MS);
    assert!(
        fleet.list_alerts(0, &key).is_empty(),
        "the emptied node takes a copy for a second source"
    );
}

#[test]
fn a_rebuilt_index_takes_no_copy_for_a_source_in_the_time_that_had_expired() {
    let key = build_key(SMALL_RULE, "target");
    let mut fleet = expire_originals(&[("port", 3)], &key);
    (fleet.hosts.iter()).for_each(|host| host.storage.lock_content().indexes = None);
    restart_fleet_after(&mut fleet, 0);
    assert!(
        fleet.list_alerts(fleet.console, &key).is_empty(),
        "a rebuilt index takes a copy for a second source"
    );
}

#[test]
fn emptied_nodes_make_no_ring_owner_or_peer_take_a_copy_for_a_source_in_the_time_that_had_expired()
{
    let key = build_key(SMALL_RULE, "target");
    let mut fleet = expire_originals(&[("port-a", 3), ("port-b", 1)], &key);
    // In the end, no disk has been present at the deletion.
    for hosts in [&[0, 1][..], &[2, 3]] {
        for &host in hosts {
            fleet.hosts[host].storage = MemoryStorage::default();
            fleet.restart_host(host);
        }
        fleet.expect_no_alert(&key, 2 * REPAIR_MS);
    }
    restart_fleet_after(&mut fleet, 0);
    fleet.expect_no_alert(&key, 0);
}

#[test]
fn copies_whose_originals_had_expired_hide_no_episode_of_new_entries() {
    let key = build_key(SMALL_RULE, "target");
    let mut fleet = expire_originals(&[("port", 3)], &key);
    (fleet.hosts.iter()).for_each(|host| host.storage.lock_content().indexes = None);
    restart_fleet_after(&mut fleet, 0);
    fleet.submit_events(0, &key, 10..12);
    fleet.expect_no_alert(&key, TIMELY_MS);
    fleet.submit_events(1, &key, 12..13);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_survivor_that_is_newer_than_all_expired_originals_is_a_source() {
    let key = build_key(SMALL_RULE, "target");
    let mut fleet = expire_earlier_originals(&[("port", 3)], &key, 5..6);
    fleet.submit_events(1, &key, 6..7);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn one_node_whose_retention_period_was_too_short_hides_no_episode_that_its_peers_have_kept() {
    let mut fleet = Fleet::create(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.hosts[0].config.retention_days = 2.0;
    fleet.start_hosts();
    fleet.submit_events(1, &key, 0..1);
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, 10 * DAY_MS);
    fleet.submit_events(2, &key, 1..2);
    corroborate_clocks(&mut fleet);
    fleet.hosts[0].config.retention_days = 21.0;
    restart_fleet_after(&mut fleet, 0);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn entries_that_survive_a_shorter_retention_period_count_although_it_deleted_others() {
    let key = build_key(SMALL_RULE, "target");
    let mut fleet = expire_originals(&[("port", 3)], &key);
    let score = fleet.get_mesh(1).get_score(&key, START_MS + 10).unwrap();
    assert_eq!(score.score, 3.0, "the surviving entries count nothing");
}

#[test]
fn a_pack_with_shorter_timespans_expires_no_evidence_for_three_days() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let publish_timespan = |fleet: &mut Fleet, timespan: &str| {
        let mut sources = RULES.sources().to_vec();
        sources[0].text = (sources[0].text).replace("timespan: 1h", timespan);
        (fleet.submit_command(fleet.console, ControlCommand::PublishRules(sources))).unwrap();
        fleet.run_for(2 * REPAIR_MS);
    };
    publish_timespan(&mut fleet, "timespan: 7d");
    fleet.submit_contributions(0, build_old_contributions(0));
    fleet.run_for(REPAIR_MS);
    // A late event of the retention period can complete an episode of 7 days with this evidence.
    restart_fleet_after(&mut fleet, 23 * DAY_MS);
    publish_timespan(&mut fleet, "timespan: 1h");
    for (downtime_ms, expected_count) in [(2 * DAY_MS, 128), (DAY_MS, 0)] {
        restart_fleet_after(&mut fleet, downtime_ms);
        let entry_count = count_stored_entries(&fleet, 0, Stream::Evidence);
        assert_eq!(entry_count, expected_count);
    }
}

#[test]
fn new_events_without_a_host_alert_after_the_clocks_of_all_sites_were_a_month_ahead() {
    expect_alert_after_clock_step(HOUR_MS);
}

#[test]
fn new_events_without_a_host_alert_after_a_clock_step_has_expired_an_event_that_is_dated_ahead() {
    expect_alert_after_clock_step(-8 * HOUR_MS);
}

fn expect_alert_after_clock_step(expired_age_ms: i64) {
    let mut fleet = Fleet::start(&[("port", 3)]);
    fleet.submit_contributions(0, build_old_contributions(expired_age_ms));
    fleet.run_for(REPAIR_MS);
    for offset_ms in [30 * DAY_MS, 0] {
        (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms = offset_ms);
        restart_fleet_after(&mut fleet, 0);
        assert_eq!(count_stored_entries(&fleet, 0, Stream::Evidence), 0);
    }
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn events_count_right_after_a_clock_step_is_corrected_without_a_restart() {
    for expired_count in [0, 2] {
        let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2)]);
        fleet.submit_events(0, &build_key(SMALL_RULE, "expired"), 0..expired_count);
        step_clocks_and_return(&mut fleet, &[0, 1, 2, 3, 4], 30 * DAY_MS);
        for (user, other_host) in [("local", 1), ("remote", 2)] {
            let key = build_key(SMALL_RULE, user);
            fleet.submit_events(0, &key, 0..2);
            fleet.submit_events(other_host, &key, 2..3);
            fleet.expect_alert(&key, TIMELY_MS);
        }
    }
}

/// Moves the wall clocks of `hosts` ahead by `step_ms` for two expiry passes.
fn step_clocks_and_return(fleet: &mut Fleet, hosts: &[HostIndex], step_ms: i64) {
    for (offset_ms, duration_ms) in [(step_ms, 130_000), (0, 3000)] {
        (hosts.iter()).for_each(|host| fleet.hosts[*host].clock_offset_ms = offset_ms);
        fleet.run_for(duration_ms);
    }
}

/// A vessel's host 2 has three events, and hosts 3 and 4 have parts of them. The clocks of the shore,
/// and with `is_vessel_ahead` all, step ahead and return. That expires the events, except at the
/// origins `surviving_hosts`. Returns whether the port then raises an alert.
fn has_alert_after_clock_step(surviving_hosts: &[HostIndex], is_vessel_ahead: bool) -> bool {
    let mut fleet = Fleet::start(&[("port", 2), ("vessel", 3)]);
    for host in &fleet.hosts {
        host.storage.lock_content().indexes = Some(Default::default());
    }
    restart_fleet_after(&mut fleet, 10 * DAY_MS);
    let key = build_key(SMALL_RULE, "target");
    for (host, event_ids) in [(2, 0..3), (3, 0..2), (4, 2..3)] {
        fleet.submit_events(host, &key, event_ids);
        if surviving_hosts.contains(&host) {
            // This shares a chunk with the events, and keeps it from expiring.
            let mut current = build_contributions(&build_key(SMALL_RULE, &host.to_string()), [0]);
            current[0].time_ms = fleet.now.unix_ms;
            fleet.submit_contributions(host, current);
        }
        fleet.expect_no_alert(&key, REPAIR_MS);
    }
    fleet.run_for(HOUR_MS / 4);
    let hosts = (0..=fleet.console).filter(|host| is_vessel_ahead || !(2..5).contains(host));
    step_clocks_and_return(&mut fleet, &Vec::from_iter(hosts), 15 * DAY_MS);
    // A late event makes the ring load that period again.
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(0, &build_key(SMALL_RULE, "late"), 0..1);
    for host in [0, 1] {
        fleet.run_for(2 * REPAIR_MS);
        fleet.restart_host(host);
    }
    fleet.run_for(2 * REPAIR_MS);
    (0..=fleet.console).any(|host| !fleet.list_alerts(host, &key).is_empty())
}

#[test]
fn copies_that_a_mirror_kept_during_a_clock_step_are_no_second_source() {
    assert!(!has_alert_after_clock_step(&[3, 4], true));
}

#[test]
fn copies_that_a_mirror_fetches_again_after_a_clock_step_are_no_second_source() {
    let has_alert = has_alert_after_clock_step(&[2], false);
    assert!(
        !has_alert,
        "a copy that was fetched again passes for a second source"
    );
}
