//! Which episodes from before a change alert, after rollbacks, rebuilds and late evidence.

use super::*;

/// Returns whether a late event completes a two-day-old episode of one host, after its rule was
/// out of the pack for `absence_ms`.
fn has_alert_after_rollback(absence_ms: i64) -> bool {
    let (strict, count) = (
        format_count("strict", "login", 50),
        format_count("count", "login", 2),
    );
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    let time_ms = fleet.now.unix_ms - 2 * DAY_MS;
    fleet.submit_login(0, "user", time_ms, "machine");
    fleet.run_for(TIMELY_MS);
    fleet.publish_documents(&[LOGIN, &strict]);
    restart_fleet_after(&mut fleet, absence_ms);
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    fleet.submit_login(1, "user", time_ms + 1, "machine");
    fleet.run_for(REPAIR_MS);
    !fleet.collect_alerts().is_empty()
}

/// Returns the users with an alert after a rule has left the pack and returned with a lower threshold.
/// The events that arrive during its absence are `delay_ms` old, and `interrupt` is called after them.
fn list_alerted_users_after_return(delay_ms: i64, interrupt: fn(&mut Fleet)) -> Vec<String> {
    let strict = format_count("strict", "login", 50);
    let mut fleet = Fleet::start(&[("port", 2)]);
    enable_saved_indexes(&mut fleet);
    fleet.publish_documents(&[LOGIN, &strict, &format_count("count", "login", 10)]);
    let submit_pair = |fleet: &mut Fleet, user, age_ms| {
        for host in [0, 1] {
            let time_ms = fleet.now.unix_ms - age_ms - host as i64;
            fleet.submit_login(host, user, time_ms, "machine");
        }
        fleet.run_for(TIMELY_MS);
    };
    submit_pair(&mut fleet, "earlier", 2 * DAY_MS);
    fleet.publish_documents(&[LOGIN, &strict]);
    submit_pair(&mut fleet, "absence", delay_ms);
    interrupt(&mut fleet);
    fleet.publish_documents(&[LOGIN, &strict, &format_count("count", "login", 2)]);
    fleet.run_for(REPAIR_MS);
    Vec::from_iter((fleet.collect_alerts().iter()).map(|alert| alert.entity["user.name"].clone()))
}

#[test]
fn a_rule_that_returns_evaluates_its_absence_and_no_earlier_episode() {
    assert_eq!(list_alerted_users_after_return(0, |_| {}), ["absence"]);
}

#[test]
fn a_rule_that_returns_evaluates_late_events_of_its_absence() {
    let users = list_alerted_users_after_return(2 * DAY_MS, |_| {});
    assert_eq!(users, ["absence"]);
}

#[test]
fn a_second_rollback_does_not_evaluate_the_first_absence_again() {
    let strict = format_count("strict", "login", 50);
    let [high, low] = [10, 2].map(|threshold| format_count("count", "login", threshold));
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.publish_documents(&[LOGIN, &strict, &high]);
    fleet.publish_documents(&[LOGIN, &strict]);
    for host in [0, 1] {
        let time_ms = fleet.now.unix_ms - 2 * DAY_MS - host as i64;
        fleet.submit_login(host, "absence", time_ms, "machine");
    }
    fleet.run_for(TIMELY_MS);
    for count in [Some(&high), Some(&low), None, Some(&low)] {
        let documents = [LOGIN, &strict]
            .into_iter()
            .chain(count.map(String::as_str));
        fleet.publish_documents(&Vec::from_iter(documents));
        fleet.assert_alerts(REPAIR_MS, &[]);
    }
}

#[test]
fn a_restart_keeps_the_positions_that_preceded_a_rule_s_removal() {
    let users = list_alerted_users_after_return(2 * DAY_MS, |fleet| {
        // An index is committed once a minute.
        fleet.run_for(120_000);
        restart_fleet_after(fleet, 1000);
    });
    assert_eq!(users, ["absence"]);
}

#[test]
fn an_index_that_was_rebuilt_during_a_rule_s_absence_evaluates_its_late_events() {
    let users = list_alerted_users_after_return(2 * DAY_MS, enable_saved_indexes);
    assert_eq!(users, ["absence"]);
}

#[test]
fn an_index_that_was_rebuilt_during_a_rule_s_absence_evaluates_entries_of_the_earlier_pack() {
    let [strict, count] =
        [("strict", 50), ("count", 2)].map(|(name, limit)| format_count(name, "login", limit));
    let has_alert = |is_rebuilt: bool| {
        let mut fleet = Fleet::start(&[("port", 2)]);
        enable_saved_indexes(&mut fleet);
        fleet.publish_documents(&[LOGIN, &strict, &count]);
        fleet.network.isolated = [1].into();
        let time_ms = fleet.now.unix_ms - 2 * DAY_MS;
        for host in [0, 1] {
            fleet.submit_login(host, "user", time_ms + host as i64, "machine");
        }
        fleet.publish_documents(&[LOGIN, &strict]);
        fleet.stop_host(0);
        fleet.network.isolated.clear();
        fleet.run_for(REPAIR_MS + 120_000);
        fleet.restart_host(0);
        fleet.run_for(REPAIR_MS);
        assert!(fleet.collect_alerts().is_empty());
        if is_rebuilt {
            enable_saved_indexes(&mut fleet);
        }
        fleet.publish_documents(&[LOGIN, &strict, &count]);
        fleet.run_for(REPAIR_MS);
        !fleet.collect_alerts().is_empty()
    };
    assert!(has_alert(false));
    assert!(
        has_alert(true),
        "entries of a cut-off node that arrived in the absence have no alert"
    );
}

#[test]
fn an_index_that_was_rebuilt_during_a_rule_s_absence_keeps_the_rule_s_old_evidence() {
    let [strict, count] =
        [("strict", 50), ("count", 2)].map(|(name, limit)| format_count(name, "login", limit));
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    let time_ms = fleet.now.unix_ms - 2 * DAY_MS;
    fleet.submit_login(0, "earlier", time_ms, "machine");
    fleet.publish_documents(&[LOGIN, &strict]);
    for host in [0, 1] {
        fleet.submit_login(host, "absence", fleet.now.unix_ms - host as i64, "machine");
    }
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, DAY_MS);
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    fleet.submit_login(1, "earlier", time_ms + 1, "machine");
    fleet.assert_alerts(REPAIR_MS, &["count absence", "count earlier"]);
}

#[test]
fn a_rule_that_returns_evaluates_the_cross_site_episodes_of_its_absence() {
    let [strict, count] =
        [("strict", 50), ("count", 2)].map(|(name, limit)| format_count(name, "login", limit));
    for (absence_ms, expected) in [(DAY_MS, &["count user"][..]), (4 * DAY_MS, &[])] {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
        fleet.publish_documents(&[LOGIN, &strict, &count]);
        fleet.publish_documents(&[LOGIN, &strict]);
        fleet.submit_logins(&[0, 1], "user");
        fleet.run_for(SWEEP_MS);
        restart_fleet_after(&mut fleet, absence_ms);
        fleet.publish_documents(&[LOGIN, &strict, &count]);
        fleet.assert_alerts(REPAIR_MS, expected);
    }
}

#[test]
fn a_new_timespan_does_not_evaluate_the_time_since_an_earlier_rollback() {
    let [strict, count] =
        [("strict", 50), ("count", 10)].map(|(name, limit)| format_count(name, "login", limit));
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    fleet.publish_documents(&[LOGIN, &strict]);
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    for host in [0, 1] {
        fleet.submit_login(host, "user", fleet.now.unix_ms - host as i64, "machine");
    }
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    let changed = format_count("count", "login", 2).replace("6h", "5h");
    fleet.publish_documents(&[LOGIN, &strict, &changed]);
    fleet.assert_alerts(REPAIR_MS, &[]);
}

/// Returns a fleet whose events of two days ago meet only the threshold of its last pack,
/// and the time of the last one.
fn start_fleet_with_lowered_threshold() -> (Fleet, i64) {
    let mut fleet = Fleet::start(&[("port", 3)]);
    enable_saved_indexes(&mut fleet);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 10)]);
    let time_ms = fleet.now.unix_ms;
    for host in [0, 1] {
        let machine = format!("machine-{host}");
        fleet.submit_login(host, "user", time_ms - host as i64, &machine);
    }
    fleet.run_for(SWEEP_MS);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.assert_alerts(REPAIR_MS, &[]);
    (fleet, time_ms)
}

#[test]
fn a_node_with_an_empty_disk_raises_no_old_alert_under_a_lowered_threshold() {
    let (mut fleet, _) = start_fleet_with_lowered_threshold();
    fleet.restart_host(1);
    fleet.assert_alerts(REPAIR_MS, &[]);
    fleet.hosts[1].storage = MemoryStorage::default();
    fleet.restart_host(1);
    fleet.run_for(REPAIR_MS);
    assert!(
        fleet.collect_alerts().is_empty(),
        "an empty disk has evaluated an old episode"
    );
}

#[test]
fn events_that_are_sent_again_after_a_change_raise_no_live_alert() {
    let (mut fleet, time_ms) = start_fleet_with_lowered_threshold();
    for index in [0, 1] {
        fleet.submit_login(2, "user", time_ms - index, &format!("machine-{index}"));
    }
    fleet.assert_alerts(REPAIR_MS, &[]);
}

#[test]
fn a_rollback_raises_no_alert_for_an_old_episode_of_two_hosts() {
    let strict = format_count("strict", "login", 50);
    let [high, low] = [10, 2].map(|threshold| format_count("count", "login", threshold));
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.publish_documents(&[LOGIN, &strict, &high]);
    for host in [0, 1] {
        let time_ms = fleet.now.unix_ms - 2 * DAY_MS - host as i64;
        fleet.submit_login(host, "user", time_ms, &format!("machine-{host}"));
    }
    fleet.run_for(HOUR_MS / 3);
    fleet.publish_documents(&[LOGIN, &strict, &low]);
    fleet.assert_alerts(REPAIR_MS, &[]);
    fleet.publish_documents(&[LOGIN, &strict]);
    fleet.publish_documents(&[LOGIN, &strict, &low]);
    fleet.run_for(REPAIR_MS);
    assert!(
        fleet.collect_alerts().is_empty(),
        "the rollback has evaluated an old episode"
    );
}

#[test]
fn a_rule_that_returns_after_weeks_raises_no_old_alert_although_the_pack_changed_meanwhile() {
    assert_no_alert_after_long_absence(false);
}

#[test]
fn a_late_event_after_a_rule_s_late_return_raises_no_alert_of_its_absence() {
    let [strict, count] =
        [("strict", 50), ("count", 2)].map(|(name, limit)| format_count(name, "login", limit));
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    enable_saved_indexes(&mut fleet);
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    fleet.publish_documents(&[LOGIN, &strict]);
    let time_ms = fleet.now.unix_ms;
    for host in [0, 1] {
        fleet.submit_login(host, "absence", time_ms, &format!("machine-{host}"));
    }
    fleet.run_for(HOUR_MS / 3);
    restart_fleet_after(&mut fleet, 5 * DAY_MS);
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    fleet.submit_login(0, "late", time_ms - 1, "machine-0");
    fleet.assert_alerts(2 * REPAIR_MS, &[]);
}

#[test]
fn a_rollback_raises_no_old_alert_of_another_rule_whose_threshold_was_lowered() {
    let unused = format_count("unused", "login", 50);
    let [high, low] = [10, 2].map(|threshold| format_count("count", "login", threshold));
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    fleet.publish_documents(&[LOGIN, &unused, &high]);
    fleet.publish_documents(&[LOGIN, &high]);
    for host in [0, 1] {
        let time_ms = fleet.now.unix_ms - 2 * DAY_MS;
        fleet.submit_login(host, "user", time_ms, &format!("machine-{host}"));
    }
    fleet.run_for(3 * HOUR_MS);
    fleet.publish_documents(&[LOGIN, &low]);
    fleet.assert_alerts(REPAIR_MS, &[]);
    fleet.publish_documents(&[LOGIN, &unused, &low]);
    fleet.run_for(2 * REPAIR_MS);
    assert!(
        fleet.collect_alerts().is_empty(),
        "the rollback has evaluated another rule's old episode"
    );
}

#[test]
fn a_restart_keeps_the_time_of_a_rule_s_removal() {
    assert_no_alert_after_long_absence(true);
}

/// Removes a rule for two weeks, during which other rules change. With `has_restart`, the indexes
/// survive the restarts in between.
fn assert_no_alert_after_long_absence(has_restart: bool) {
    let count = format_count("count", "login", 2);
    let [strict, stricter] = [50, 51].map(|threshold| format_count("strict", "login", threshold));
    let mut fleet = Fleet::start(&[("port", 2)]);
    if has_restart {
        enable_saved_indexes(&mut fleet);
    }
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    fleet.publish_documents(&[LOGIN, &strict]);
    // No two publications are over three days apart.
    for day in [2, 4, 6, 8, 10, 12] {
        restart_fleet_after(&mut fleet, 2 * DAY_MS);
        fleet.publish_documents(&[LOGIN, &format_count("strict", "login", 60 + day)]);
        if has_restart {
            // An index is committed once a minute.
            fleet.run_for(120_000);
        }
    }
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    for host in [0, 1] {
        let time_ms = fleet.now.unix_ms - 5 * DAY_MS - host as i64;
        fleet.submit_login(host, "user", time_ms, "machine");
    }
    fleet.run_for(TIMELY_MS);
    fleet.publish_documents(&[LOGIN, &stricter, &count]);
    fleet.assert_alerts(REPAIR_MS, &[]);
}

#[test]
fn a_rollback_of_a_rule_s_removal_keeps_its_old_evidence() {
    assert!(has_alert_after_rollback(0));
}

#[test]
fn a_rule_that_returns_after_four_days_keeps_its_old_evidence() {
    let has_alert = has_alert_after_rollback(4 * DAY_MS);
    assert!(has_alert, "the rule has lost its old evidence");
}

impl Fleet {
    /// Sends one login of `user` to each of `hosts`, from its own machine, dated from `time_ms` on.
    pub(super) fn submit_dated_logins(&mut self, hosts: &[HostIndex], user: &str, time_ms: i64) {
        for (&host, time_ms) in hosts.iter().zip(time_ms..) {
            self.submit_login(host, user, time_ms, &format!("machine-{host}"));
        }
    }

    /// Gives each node an empty disk in turn, and expects the same alerts before and afterwards.
    #[track_caller]
    fn assert_alerts_survive_wipes(&mut self, expected: &[&str]) {
        self.assert_alerts(REPAIR_MS, expected);
        for host in 0..self.console {
            self.hosts[host].storage = MemoryStorage::default();
            self.restart_host(host);
            self.assert_alerts(REPAIR_MS, expected);
        }
    }
}

/// Returns a fleet that has published each of `correlations`, two days after its vessel was cut off. Each
/// user has as many logins from the start of the outage as its name says: on board, ashore, or on both.
fn publish_during_outage(correlations: &[&str]) -> Fleet {
    let mut fleet = start_fleet(&[LOGIN, ANY_ACTION, correlations[0]]);
    fleet.network.isolated = [3, 4].into();
    for (place, hosts) in [
        ("vessel", [3, 4, 3]),
        ("split", [0, 3, 2]),
        ("shore", [0, 2, 1]),
    ] {
        for count in [2, 3] {
            fleet.submit_dated_logins(
                &hosts[..count],
                &format!("{place}-{count}"),
                fleet.now.unix_ms,
            );
        }
    }
    fleet.run_for(SWEEP_MS);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    for correlation in &correlations[1..] {
        fleet.publish_documents(&[LOGIN, ANY_ACTION, correlation]);
    }
    fleet.network.isolated.clear();
    fleet
}

#[test]
fn late_evidence_raises_the_old_episodes_that_an_earlier_version_has_too() {
    let [low, middle, high] = [2, 3, 50].map(|threshold| format_count("count", "login", threshold));
    let wider = format_count("count", "login, action", 2);
    let other = format_count("other", "login", 50);
    for versions in [
        &[&*middle, &low][..],
        &[&middle, &wider],
        &[&middle, &high, &low],
        &[&middle, &other, &low],
    ] {
        let mut fleet = publish_during_outage(versions);
        fleet.assert_alerts_survive_wipes(&["count shore-3", "count split-3", "count vessel-3"]);
        for alert in fleet.collect_alerts() {
            assert_eq!(alert.retroactive, alert.entity["user.name"] == "split-3");
        }
    }
}

#[test]
fn late_evidence_that_arrived_under_a_stricter_version_alerts_after_the_rollback() {
    let [middle, high] = [3, 50].map(|threshold| format_count("count", "login", threshold));
    let mut fleet = publish_during_outage(&[&middle, &high]);
    fleet.assert_alerts(SWEEP_MS, &["count shore-3", "count vessel-3"]);
    restart_fleet_after(&mut fleet, DAY_MS);
    fleet.publish_documents(&[LOGIN, &middle]);
    fleet.assert_alerts_survive_wipes(&["count shore-3", "count split-3", "count vessel-3"]);
}

#[test]
fn all_old_episodes_alert_if_the_former_version_lists_a_rule_that_has_no_facts() {
    let former = format_count("count", "login, action", 3);
    let mut fleet = publish_during_outage(&[&former, &format_count("count", "login", 2)]);
    let expected = [
        "shore-2", "shore-3", "split-2", "split-3", "vessel-2", "vessel-3",
    ];
    let expected = expected.map(|user| format!("count {user}"));
    fleet.assert_alerts_survive_wipes(&expected.each_ref().map(String::as_str));
}

#[test]
fn a_new_rule_or_site_local_selection_raises_no_old_alert() {
    let count = format_count("count", "login", 3);
    let local = count.replace("type:", "site-local: {user.name: vessel-3}, type:");
    let mut fleet = publish_during_outage(&[
        &count,
        &format!(
            "{local}\n---\n{}",
            format_count("new", "login", 2).replace("6h", "5h")
        ),
    ]);
    fleet.assert_alerts_survive_wipes(&["count shore-3", "count split-3", "count vessel-3"]);
}

#[test]
fn an_old_episode_alerts_when_one_of_its_events_first_arrives_after_the_change() {
    let [high, low] = [50, 2].map(|threshold| format_count("count", "login", threshold));
    let mut fleet = start_fleet(&[LOGIN, &high]);
    let time_ms = (fleet.now.unix_ms / (6 * HOUR_MS) - 8) * 6 * HOUR_MS;
    for (user, hosts) in [("site", [0, 1]), ("ring", [0, 2]), ("resent", [0, 2])] {
        fleet.submit_dated_logins(&hosts, user, time_ms);
    }
    fleet.publish_documents(&[LOGIN, &low]);
    fleet.assert_alerts(SWEEP_MS, &[]);
    fleet.submit_login(1, "resent", time_ms, "machine-0");
    fleet.submit_login(2, "resent", time_ms + 1, "machine-2");
    fleet.submit_dated_logins(&[1], "site", time_ms + 1000);
    fleet.submit_dated_logins(&[3], "ring", time_ms + 1000);
    fleet.assert_alerts_survive_wipes(&["count ring", "count site"]);
    assert!(
        fleet
            .collect_alerts()
            .iter()
            .all(|alert| !alert.retroactive)
    );
}

#[test]
fn a_cut_off_site_alerts_on_old_events_whether_they_are_new_or_sent_again() {
    let [high, low] = [50, 2].map(|threshold| format_count("count", "login", threshold));
    let mut fleet = start_fleet(&[LOGIN, &high]);
    let time_ms = fleet.now.unix_ms - 2 * DAY_MS;
    let submit_logins = |fleet: &mut Fleet, hosts: [usize; 2], user: &str| {
        for (index, host) in hosts.into_iter().enumerate() {
            fleet.submit_login(host, user, time_ms, &format!("machine-{index}"));
        }
    };
    submit_logins(&mut fleet, [0, 1], "resent");
    fleet.publish_documents(&[LOGIN, &low]);
    fleet.network.isolated = [3, 4].into();
    for user in ["new", "resent"] {
        submit_logins(&mut fleet, [3, 4], user);
    }
    fleet.run_for(SWEEP_MS);
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["count new", "count resent"]);
    let alerts = fleet.collect_alerts();
    assert!(alerts.iter().all(|alert| !alert.retroactive));
}

#[test]
fn old_events_that_are_all_sent_again_to_another_connected_site_raise_no_alert() {
    let [high, low] = [50, 2].map(|threshold| format_count("count", "login", threshold));
    for (first_hosts, second_hosts) in [([0, 1], [3, 4]), ([3, 4], [0, 1]), ([2, 3], [0, 1])] {
        let mut fleet = start_fleet(&[LOGIN, &high]);
        let time_ms = fleet.now.unix_ms - 2 * DAY_MS;
        let submit_logins = |fleet: &mut Fleet, hosts: [HostIndex; 2], user| {
            for (index, host) in hosts.into_iter().enumerate() {
                fleet.submit_login(host, user, time_ms, &format!("machine-{index}"));
            }
        };
        submit_logins(&mut fleet, first_hosts, "resent");
        fleet.publish_documents(&[LOGIN, &low]);
        for user in ["resent", "new"] {
            submit_logins(&mut fleet, second_hosts, user);
        }
        fleet.assert_alerts(TIMELY_MS, &["count new"]);
        fleet.assert_alerts(REPAIR_MS, &["count new"]);
        assert!(!fleet.collect_alerts()[0].retroactive);
    }
}

#[test]
fn a_restarted_ring_finds_an_episode_that_began_before_the_look_back_and_ended_within_it() {
    let [high, low] = [50, 2].map(|threshold| format_count("count", "login", threshold));
    let mut fleet = start_fleet(&[LOGIN, &high]);
    fleet.submit_logins(&[0], "user");
    restart_fleet_after(&mut fleet, 4 * HOUR_MS);
    fleet.submit_logins(&[2], "user");
    fleet.run_for(SWEEP_MS);
    restart_fleet_after(&mut fleet, 5 * HOUR_MS);
    fleet.publish_documents(&[LOGIN, &low]);
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    assert!(fleet.collect_alerts()[0].retroactive);
}

/// Its pack does not say which old episodes the former one had too, and those are required.
#[test]
fn a_new_rule_of_release_0_2_raises_its_retained_episodes_as_retroactive() {
    let strict = format_count("strict", "login", 50);
    let mut fleet = Fleet::start(&[("vessel", 2), ("port", 1)]);
    fleet.publish_as_release_0_2(fleet.console, &[LOGIN, &strict]);
    fleet.submit_dated_logins(&[0, 1], "old", fleet.now.unix_ms - 2 * DAY_MS);
    fleet.submit_dated_logins(&[0, 1], "recent", fleet.now.unix_ms - HOUR_MS);
    fleet.run_for(SWEEP_MS);
    restart_fleet_after(&mut fleet, HOUR_MS);
    fleet.publish_as_release_0_2(
        fleet.console,
        &[LOGIN, &strict, &format_count("new", "login", 2)],
    );
    fleet.assert_alerts(REPAIR_MS, &["new old", "new recent"]);
    assert!(fleet.collect_alerts().iter().all(|alert| alert.retroactive));
}

#[test]
fn an_old_finding_is_listed_when_one_of_its_events_first_arrives_after_the_change() {
    let [high, low] = [50, 2].map(|threshold| {
        format_count("count", "login", threshold).replace("{type", "{single-source: finding, type")
    });
    let mut fleet = start_fleet(&[LOGIN, &high]);
    let time_ms = (fleet.now.unix_ms / (6 * HOUR_MS) - 8) * 6 * HOUR_MS;
    let has_finding = |fleet: &mut Fleet| {
        (fleet.hosts[fleet.console].outcomes.values())
            .any(|outcome| matches!(outcome, VerdictOutcome::Finding { .. }))
    };
    fleet.submit_dated_logins(&[0, 0], "user", time_ms);
    fleet.publish_documents(&[LOGIN, &low]);
    // Sending an event again causes no live finding, but a search.
    fleet.submit_dated_logins(&[0], "user", time_ms);
    fleet.run_for(REPAIR_MS);
    assert!(!has_finding(&mut fleet));
    fleet.submit_dated_logins(&[0], "user", time_ms + 1000);
    fleet.run_until(REPAIR_MS, has_finding);
}

#[test]
fn a_late_event_raises_an_old_episode_only_if_it_is_in_its_timespan() {
    const TIMESPAN_MS: i64 = 6 * HOUR_MS;
    for (age_ms, expected) in [
        (TIMESPAN_MS + HOUR_MS / 2, &[][..]),
        (TIMESPAN_MS - 1, &["count user"]),
    ] {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
        fleet.publish_documents(&[LOGIN, &format_count("count", "login", 10)]);
        let time_ms = (fleet.now.unix_ms - 2 * DAY_MS) / TIMESPAN_MS * TIMESPAN_MS + HOUR_MS;
        fleet.submit_login(0, "user", time_ms - 2, "first");
        fleet.submit_login(0, "user", time_ms - 1, "first");
        fleet.submit_login(1, "user", time_ms, "second");
        fleet.run_for(TIMELY_MS);
        fleet.publish_documents(&[LOGIN, &format_count("count", "login", 3)]);
        fleet.submit_login(2, "user", time_ms - age_ms, "third");
        fleet.assert_alerts(REPAIR_MS, expected);
        fleet.restart_host(2);
        fleet.assert_alerts(REPAIR_MS, expected);
    }
}
