//! Thousands of episodes of one rule at once.

use hmesh_api::ReportPause;

use super::*;

const EPISODE_COUNT: u64 = 2000;

fn submit_storm(fleet: &mut Fleet, origins: [HostIndex; 2]) {
    for (origin, event_ids) in origins.into_iter().zip([0..2, 2..3]) {
        let keys = (0..EPISODE_COUNT).map(|index| build_key(SMALL_RULE, &index.to_string()));
        let contributions = keys.flat_map(|key| build_contributions(&key, event_ids.clone()));
        fleet.submit_contributions(origin, contributions.collect());
    }
}

fn count_alerts(fleet: &Fleet) -> u64 {
    let outcomes = fleet.hosts[fleet.console].outcomes.values();
    let ids = outcomes.filter_map(|outcome| match outcome {
        VerdictOutcome::Accepted { alert, .. } => Some(&alert.id),
        _ => None,
    });
    std::collections::BTreeSet::from_iter(ids).len() as u64
}

#[test]
fn the_standbys_of_a_storm_search_for_few_witnesses() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    fleet.run_for(REPAIR_MS);
    submit_storm(&mut fleet, [0, 1]);
    fleet.run_for(TIMELY_MS);
    assert_eq!(count_alerts(&fleet), EPISODE_COUNT);
    let counters = (0..3).map(|host| fleet.get_mesh(host).context.counters.evaluations);
    // Three nodes and three ring owners would otherwise search for each.
    let search_count: u64 = counters.sum();
    assert!(search_count < 3 * EPISODE_COUNT, "{search_count} searches");
}

#[test]
fn a_storm_is_decided_although_the_first_decider_of_its_episodes_has_just_died() {
    let mut fleet = Fleet::start(&[("vessel", 3), ("port", 1)]);
    fleet.run_for(REPAIR_MS);
    fleet.stop_host(2);
    submit_storm(&mut fleet, [0, 1]);
    fleet.run_for(3 * TIMELY_MS);
    assert_eq!(count_alerts(&fleet), EPISODE_COUNT);
}

#[test]
fn a_congested_process_reports_another_rule_s_alert_before_most_of_a_storm() {
    for host in 0..3 {
        let mut fleet = Fleet::start(&[("port", 2)]);
        let key = fleet.find_key_decided_by(host % 2, LARGE_RULE);
        fleet.get_mesh(host).set_report_pause(ReportPause::All);
        submit_storm(&mut fleet, [0, 1]);
        fleet.run_for(TIMELY_MS);
        fleet.submit_events(0, &key, 0..240);
        fleet.submit_events(1, &key, 240..480);
        fleet.run_for(TIMELY_MS);
        fleet.get_mesh(host).set_report_pause(ReportPause::None);
        while fleet.list_alerts(host, &key).is_empty() {
            fleet.apply_input(host, |mesh, now| mesh.handle_timeout(now));
            let report_count = fleet.hosts[host].outcomes.len() as u64;
            assert!(report_count < EPISODE_COUNT / 4, "host {host}");
        }
    }
}

#[test]
fn a_storm_s_unacknowledged_verdicts_leave_room_for_another_rule() {
    for origins in [[0, 1], [0, 2]] {
        let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2)]);
        fleet.run_for(REPAIR_MS);
        // Each receiver is so slow that no window opens again.
        for host in &mut fleet.hosts {
            host.filters.push(Box::new(|_, payload| {
                if let Payload::Message(Message::Heartbeat { received_bytes, .. }) = payload {
                    received_bytes[Priority::Live as usize] = 0;
                }
                true
            }));
        }
        submit_storm(&mut fleet, [0, 1]);
        fleet.run_for(1500);
        let key = build_key(LARGE_RULE, "target");
        fleet.submit_events(origins[0], &key, 0..240);
        fleet.submit_events(origins[1], &key, 240..480);
        fleet.run_for(TIMELY_MS);
        assert!(!fleet.list_alerts(fleet.console, &key).is_empty());
    }
}

#[test]
fn a_pause_of_the_backlog_s_reports_holds_back_only_the_storm() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (console, key) = (fleet.console, build_key(LARGE_RULE, "target"));
    fleet
        .get_mesh(console)
        .set_report_pause(ReportPause::Backlog);
    submit_storm(&mut fleet, [0, 1]);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(0, &key, 0..240);
    fleet.submit_events(1, &key, 240..480);
    fleet.run_for(TIMELY_MS);
    assert!(!fleet.list_alerts(console, &key).is_empty());
    assert!(count_alerts(&fleet) < EPISODE_COUNT / 4);
    fleet.get_mesh(console).set_report_pause(ReportPause::None);
    fleet.run_for(TIMELY_MS);
    assert_eq!(count_alerts(&fleet), EPISODE_COUNT + 1);
}

#[test]
fn a_storm_across_sites_is_decided_although_one_of_its_first_owners_has_just_died() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
    fleet.run_for(REPAIR_MS);
    fleet.stop_host(2);
    submit_storm(&mut fleet, [0, 1]);
    fleet.run_for(2 * TIMELY_MS);
    assert_eq!(count_alerts(&fleet), EPISODE_COUNT);
}

#[test]
fn a_console_reports_a_storms_recent_verdict_before_the_old_ones_of_a_heal() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let credentials = fleet.get_credentials(0);
    let mut body = build_verdict(&build_key(SMALL_RULE, "target"), Proof::default());
    fleet.apply_input(fleet.console, |mesh, now| {
        for (epoch, age_ms) in [(1, 180_000), (2, 0), (3, 180_000)] {
            body.time_ms = now.unix_ms - age_ms;
            let log = build_log_id(&credentials, Stream::Verdict, epoch);
            let position = crate::Position { log, sequence: 0 };
            mesh.handle_verdict_entry(
                position,
                &body.clone().sign(&credentials),
                crate::wire::Priority::Backlog,
            );
        }
        let positions = std::iter::from_fn(|| mesh.replicas.verdicts.pop_unreported());
        let epochs = positions.map(|(_, position)| position.log.epoch);
        assert_eq!(Vec::from_iter(epochs), [2, 1, 3]);
    });
}
