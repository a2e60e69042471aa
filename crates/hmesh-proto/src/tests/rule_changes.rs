//! Publications between the events of one episode, and site-local entities.

use hmesh_correlate::{Extractor, RuleSet, RuleSource};
use hmesh_event::Parser;
use hmesh_identity::Role;

use super::revocation::build_revocation;
use super::*;
use crate::wire::ControlMessage;

const LOGIN: &str = "{title: t, id: 9f0d6f5e-3c1b-4a57-8f0e-111111111111, name: login, detection: {selection: {event.action: login}, condition: selection}}";
const ANY_ACTION: &str =
    "{title: t, name: action, detection: {selection: {event.action: '*'}, condition: selection}}";

fn format_detection(name: &str, action: &str) -> String {
    (ANY_ACTION.replace("'*'", action)).replace("name: action", &format!("name: {name}"))
}

fn format_count(name: &str, listed: &str, threshold: u32) -> String {
    format!(
        "{{title: t, name: {name}, correlation: {{type: event_count, rules: [{listed}], group-by: [user.name], timespan: 6h, condition: {{gte: {threshold}}}}}}}"
    )
}

impl Fleet {
    /// Publishes `documents` at the console, as `rules publish` does.
    fn publish_documents(&mut self, documents: &[&str]) {
        self.publish_documents_at(self.console, documents);
    }

    fn publish_documents_at(&mut self, server: HostIndex, documents: &[&str]) {
        let source = RuleSource {
            path: "rules.yml".into(),
            text: documents.join("\n---\n"),
        };
        let previous = self.get_mesh(server).get_rules();
        let pack =
            hmesh_rules::continue_pack(previous.sources(), &[source], self.now.unix_ms).unwrap();
        self.submit_command(server, ControlCommand::PublishRules(pack.sources))
            .unwrap();
        self.run_for(TIMELY_MS);
    }

    /// Makes `host` acknowledge a login under the pack that it has.
    fn submit_login(&mut self, host: HostIndex, user: &str, time_ms: i64, machine: &str) {
        let line = format!(
            r#"{{"@timestamp":{time_ms},"event.id":"1","event.action":"login","user.name":"{user}","host.name":"{machine}"}}"#
        );
        let mut parser = Parser::default();
        let event = parser
            .parse_line(line.as_bytes(), time_ms)
            .unwrap()
            .unwrap();
        let mut observations = Vec::new();
        Extractor::new(self.get_mesh(host).get_rules())
            .extract_observations(&event, &mut observations);
        self.submit_observations(host, &observations);
    }

    /// Sends one new login of `user`, from a machine of its own, to each of `hosts`.
    fn submit_logins(&mut self, hosts: &[HostIndex], user: &str) {
        for &host in hosts {
            self.submit_login(host, user, self.now.unix_ms, &format!("machine-{host}"));
            self.run_for(10);
        }
    }

    /// Returns the console's verified alerts: the first of each id.
    fn collect_alerts(&self) -> Vec<Alert> {
        let mut alerts = Vec::from_iter(self.hosts[self.console].outcomes.values().filter_map(
            |outcome| match outcome {
                VerdictOutcome::Accepted { alert, .. } => Some(Alert::clone(alert)),
                _ => None,
            },
        ));
        assert!(alerts.iter().all(|alert| alert.verified));
        alerts.sort_by_key(|alert| (alert.id.clone(), alert.detected_at.0));
        alerts.dedup_by(|left, right| left.id == right.id);
        alerts
    }

    /// Runs for `duration_ms`, and asserts the rule and the entity values of every alert.
    #[track_caller]
    fn assert_alerts(&mut self, duration_ms: i64, expected: &[&str]) {
        self.run_for(duration_ms);
        let mut described = Vec::from_iter(self.collect_alerts().iter().map(|alert| {
            let values = alert.entity.values().map(|value| format!(" {value}"));
            alert.rule.clone() + &String::from_iter(values)
        }));
        described.sort();
        assert_eq!(described, expected);
    }

    fn is_first_alert_retroactive(&self, host: HostIndex) -> bool {
        (self.hosts[host].outcomes.values())
            .find_map(|outcome| match outcome {
                VerdictOutcome::Accepted { alert, .. } => Some(alert.retroactive),
                _ => None,
            })
            .unwrap()
    }

    fn get_pack(&mut self, host: HostIndex) -> std::sync::Arc<RuleSet> {
        self.get_mesh(host).get_rules()
    }
}

/// Hosts 0 and 1 are one port, host 2 is another, and hosts 3 and 4 are a vessel.
fn start_fleet(documents: &[&str]) -> Fleet {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1), ("vessel", 2)]);
    fleet.publish_documents(documents);
    fleet
}

/// Restarts every node with new indexes, whose commits survive further restarts.
fn enable_saved_indexes(fleet: &mut Fleet) {
    for host in 0..fleet.console {
        fleet.hosts[host].storage.lock_content().indexes = Some(Default::default());
    }
    restart_fleet_after(fleet, 1000);
}

#[test]
fn renames_keep_every_episode_and_alert_id_although_a_vessel_is_cut_off() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 3)]);
    let (former, time_ms) = (fleet.get_pack(0), fleet.now.unix_ms);
    fleet.network.isolated = [3, 4].into();
    fleet.submit_logins(&[0, 1, 2], "decided");
    fleet.submit_logins(&[0, 1], "site");
    fleet.submit_logins(&[0, 2], "ring");
    fleet.assert_alerts(TIMELY_MS, &["count decided"]);
    fleet.publish_documents(&[
        &LOGIN.replace("name: login", "name: sign_in"),
        &format_count("total", "sign_in", 3),
    ]);
    for user in ["decided", "site", "ring", "split"] {
        fleet.submit_logins(&[1], user);
    }
    fleet.assert_alerts(TIMELY_MS, &["count decided", "total ring", "total site"]);
    fleet.submit_logins(&[3, 4], "split");
    fleet.submit_logins(&[3, 4, 3], "vessel");
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.assert_alerts(
        REPAIR_MS,
        &[
            "count decided",
            "count vessel",
            "total ring",
            "total site",
            "total split",
        ],
    );
    let rule = &former.rules()[0];
    for alert in fleet.collect_alerts() {
        let key = rule.build_key(&[&alert.entity["user.name"]]).unwrap();
        assert_eq!(
            alert.id,
            hex::encode(rule.get_episode(&key, time_ms).get_id())
        );
        assert!(!alert.retroactive);
    }
}

#[test]
fn the_published_pack_verifies_a_proof_from_before_its_renames() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.submit_logins(&[0, 1], "user");
    fleet.assert_alerts(TIMELY_MS, &["count user"]);
    let outcome = fleet.hosts[fleet.console].outcomes.values().next().cloned();
    let Some(VerdictOutcome::Accepted { proof, .. }) = outcome else {
        panic!("the verdict is quarantined")
    };
    for (threshold, expected) in [(2, true), (3, false)] {
        fleet.publish_documents(&[
            &LOGIN.replace("name: login", "name: sign_in"),
            &format_count("total", "sign_in", threshold),
        ]);
        let trust = crate::Trust::new(AUTHORITY.trust_root().clone());
        let alert = crate::verify_proof(trust, &proof, Some(&fleet.get_pack(0))).unwrap();
        assert_eq!(alert.verified, expected);
    }
}

#[test]
fn a_new_correlation_counts_settled_evidence_and_that_of_a_cut_off_vessel() {
    let strict = format_count("strict", "login", 50);
    let mut fleet = start_fleet(&[LOGIN, &strict]);
    fleet.submit_logins(&[0, 2], "ring");
    fleet.submit_logins(&[0, 1], "site");
    fleet.submit_logins(&[0, 1, 0], "earlier");
    fleet.run_for(SETTLEMENT_MS);
    fleet.network.isolated = [3, 4].into();
    fleet.publish_documents(&[LOGIN, &strict, &format_count("new", "login", 3)]);
    fleet.submit_logins(&[1], "ring");
    fleet.submit_logins(&[1], "site");
    fleet.assert_alerts(TIMELY_MS, &["new earlier", "new ring", "new site"]);
    fleet.submit_logins(&[3, 4, 3], "vessel");
    fleet.submit_logins(&[3, 4, 2], "split");
    fleet.run_for(3 * HOUR_MS);
    fleet.network.isolated.clear();
    fleet.assert_alerts(
        REPAIR_MS,
        &[
            "new earlier",
            "new ring",
            "new site",
            "new split",
            "new vessel",
        ],
    );
    for alert in fleet.collect_alerts() {
        assert_eq!(
            alert.retroactive,
            alert.entity.iter().any(|(_, user)| user == "earlier")
        );
    }
}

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
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &strict].join("\n---\n"),
    };
    let removed_ms = fleet.now.unix_ms - absence_ms;
    let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], removed_ms);
    let command = ControlCommand::PublishRules(pack.unwrap().sources);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(TIMELY_MS);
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
#[should_panic(expected = "entries of a cut-off node that arrived in the absence have no alert")]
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
fn a_rule_that_returns_evaluates_the_settled_cross_site_episodes_of_its_absence() {
    let [strict, count] =
        [("strict", 50), ("count", 2)].map(|(name, limit)| format_count(name, "login", limit));
    for (absence_ms, expected) in [(DAY_MS, &["count user"][..]), (4 * DAY_MS, &[])] {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
        fleet.publish_documents(&[LOGIN, &strict, &count]);
        fleet.publish_documents(&[LOGIN, &strict]);
        fleet.submit_logins(&[0, 1], "user");
        fleet.run_for(SETTLEMENT_MS);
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

/// Returns a fleet whose settled events of two days ago meet only the threshold of its last pack,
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
    fleet.run_for(SETTLEMENT_MS);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.assert_alerts(REPAIR_MS, &[]);
    (fleet, time_ms)
}

#[test]
#[should_panic(expected = "an empty disk has evaluated an old episode")]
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
#[should_panic(expected = "a resend has raised a live alert")]
fn events_that_are_sent_again_after_a_change_raise_no_live_alert() {
    let (mut fleet, time_ms) = start_fleet_with_lowered_threshold();
    for index in [0, 1] {
        fleet.submit_login(2, "user", time_ms - index, &format!("machine-{index}"));
    }
    fleet.run_for(REPAIR_MS);
    assert!(
        fleet.collect_alerts().iter().all(|alert| alert.retroactive),
        "a resend has raised a live alert"
    );
}

#[test]
fn a_peer_whose_clock_has_stepped_back_does_not_delay_a_pack_that_is_dated_ahead() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    fleet.network.isolated = [3, 4].into();
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &format_count("count", "login", 2)].join("\n---\n"),
    };
    let published_ms = fleet.now.unix_ms;
    let future_ms = published_ms + 30 * DAY_MS;
    let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], future_ms);
    let command = ControlCommand::PublishRules(pack.unwrap().sources);
    fleet.submit_command(fleet.console, command).unwrap();
    for host in [3, 4] {
        fleet.submit_login(host, "user", published_ms + host as i64, "machine");
    }
    fleet.run_for(TIMELY_MS);
    enable_saved_indexes(&mut fleet);
    fleet.run_for(120_000);
    for host in [0, 1, 2] {
        fleet.hosts[host].clock_offset_ms = -DAY_MS;
    }
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    assert!(!fleet.hosts[3].outcomes.is_empty());
    assert!(!fleet.is_first_alert_retroactive(3));
}

#[test]
fn a_rollback_raises_no_alert_for_a_settled_episode_of_two_hosts() {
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
#[should_panic(expected = "the rollback has evaluated another rule's old episode")]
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

/// Removes a rule for two weeks, during which other rules change. With `has_restart`, the nodes restart
/// after the first of those changes.
fn assert_no_alert_after_long_absence(has_restart: bool) {
    let count = format_count("count", "login", 2);
    let [strict, stricter] = [50, 51].map(|threshold| format_count("strict", "login", threshold));
    let mut fleet = Fleet::start(&[("port", 2)]);
    if has_restart {
        enable_saved_indexes(&mut fleet);
    }
    fleet.publish_documents(&[LOGIN, &strict, &count]);
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &strict].join("\n---\n"),
    };
    let removed_ms = fleet.now.unix_ms - 14 * DAY_MS;
    let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], removed_ms);
    let command = ControlCommand::PublishRules(pack.unwrap().sources);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(TIMELY_MS);
    // No two publications are over three days apart.
    for age_days in [12, 10, 8, 6, 4, 2] {
        let source = RuleSource {
            path: "rules.yml".into(),
            text: [LOGIN, &format_count("strict", "login", 60 + age_days)].join("\n---\n"),
        };
        let time_ms = fleet.now.unix_ms - i64::from(age_days) * DAY_MS;
        let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], time_ms);
        let command = ControlCommand::PublishRules(pack.unwrap().sources);
        fleet.submit_command(fleet.console, command).unwrap();
        fleet.run_for(TIMELY_MS);
        if has_restart && age_days == 12 {
            // An index is committed once a minute.
            fleet.run_for(120_000);
            restart_fleet_after(&mut fleet, 1000);
        }
    }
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
#[should_panic(expected = "the rule has lost its old evidence")]
fn a_rule_that_returns_after_four_days_keeps_its_old_evidence() {
    let has_alert = has_alert_after_rollback(4 * DAY_MS);
    assert!(has_alert, "the rule has lost its old evidence");
}

#[test]
fn a_new_correlation_has_no_score_from_before_the_events_that_it_counts() {
    let strict = format_count("strict", "login", 50);
    let mut fleet = start_fleet(&[LOGIN, &strict]);
    let times_ms = [fleet.now.unix_ms - 24 * HOUR_MS, fleet.now.unix_ms];
    for time_ms in times_ms {
        fleet.submit_login(0, "user", time_ms, "machine");
        fleet.run_for(TIMELY_MS);
    }
    fleet.publish_documents(&[LOGIN, &strict, &format_count("new", "login", 3)]);
    for rule in fleet.get_pack(0).rules() {
        let key = rule.build_key(&["user"]).unwrap();
        let mesh = fleet.get_mesh(0);
        let scores = times_ms.map(|time_ms| Some(mesh.get_score(&key, time_ms)?.score));
        let is_old_rule = rule.name() == "strict";
        assert_eq!(scores, [is_old_rule.then_some(1.0), Some(1.0)]);
    }
}

#[test]
fn an_archive_tells_a_node_that_a_score_precedes_its_rule() {
    let strict = format_count("strict", "login", 50);
    let mut fleet = Fleet::start(&[("port", 7)]);
    fleet.publish_documents(&[LOGIN, &strict]);
    let time_ms = fleet.now.unix_ms;
    fleet.submit_login(0, "user", time_ms, "machine");
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    fleet.publish_documents(&[LOGIN, &strict, &format_count("new", "login", 3)]);
    fleet.hosts[6].storage = MemoryStorage::default();
    fleet.restart_host(6);
    fleet.run_for(REPAIR_MS);
    let key = (fleet.get_pack(6).find_rule("new").unwrap()).build_key(&["user"]);
    let lookup = crate::Lookup::Score(key.unwrap(), time_ms);
    fleet.apply_input(6, |mesh, now| {
        mesh.request_lookup(now, "port", None, lookup)
    });
    fleet.run_for(1000);
    let (_, answer) = fleet.hosts[6].lookup_answers.pop_last().unwrap();
    assert_eq!(answer, Some(crate::LookupAnswer::ScoreBeforeRule));
}

#[test]
fn a_node_with_an_empty_disk_scores_the_old_events_that_arrive_before_the_pack() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 3)]);
    let time_ms = fleet.now.unix_ms - 3 * DAY_MS;
    fleet.submit_login(0, "user", time_ms, "machine");
    fleet.run_for(TIMELY_MS);
    let is_pack_delayed = std::rc::Rc::new(std::cell::Cell::new(true));
    for host in (0..=fleet.console).filter(|host| *host != 1) {
        let is_pack_delayed = is_pack_delayed.clone();
        fleet.add_filter(host, move |_, payload| {
            !(is_pack_delayed.get() && matches!(payload, Payload::Message(Message::Control(_))))
        });
    }
    fleet.hosts[1].storage = MemoryStorage::default();
    fleet.restart_host(1);
    fleet.run_for(TIMELY_MS);
    assert_ne!(fleet.get_pack(1).version(), fleet.get_pack(0).version());
    is_pack_delayed.set(false);
    fleet.restart_host(0);
    fleet.run_for(REPAIR_MS);
    let key = fleet.get_pack(1).rules()[0].build_key(&["user"]).unwrap();
    let score = fleet.get_mesh(1).get_score(&key, time_ms);
    assert_eq!(score.map(|score| score.score), Some(1.0));
}

#[test]
fn a_vessel_applies_a_late_pack_to_site_local_evidence_since_its_publication() {
    let format_local = |threshold| {
        format_count("count", "login", threshold)
            .replace("type:", "site-local: {user.name: root}, type:")
    };
    let mut fleet = start_fleet(&[LOGIN, &format_local(50)]);
    fleet.network.isolated = [3, 4].into();
    fleet.publish_documents(&[LOGIN, &format_local(3)]);
    fleet.submit_logins(&[3, 4, 3], "root");
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    fleet.submit_logins(&[3], "root");
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["count vessel root"]);
}

#[test]
fn a_port_that_skips_a_pack_applies_its_changes_since_that_publication() {
    let format_local = |name, threshold| {
        format_count(name, "login", threshold)
            .replace("type:", "site-local: {user.name: root}, type:")
    };
    let mut fleet = start_fleet(&[LOGIN, &format_local("lowered", 5000)]);
    fleet.network.isolated = [0, 1].into();
    for threshold in [4, 3] {
        let [lowered, added] = ["lowered", "added"].map(|name| format_local(name, threshold));
        fleet.publish_documents(&[LOGIN, &lowered, &added]);
        if threshold == 4 {
            fleet.submit_logins(&[0, 1, 0, 1], "root");
            fleet.run_for(TIMELY_MS);
            restart_fleet_after(&mut fleet, 3 * DAY_MS);
        }
    }
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["added port-a root", "lowered port-a root"]);
}

#[test]
fn owners_with_new_disks_decide_episodes_by_node_from_before_the_last_change() {
    let mut fleet = Fleet::start(&[("port", 2), ("vessel", 1)]);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 3)]);
    fleet.network.isolated = [2].into();
    for host in [0, 2, 2] {
        fleet.submit_login(host, "target", fleet.now.unix_ms, "machine");
        fleet.run_for(TIMELY_MS);
    }
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    for host in [0, 1] {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.restart_host(host);
        fleet.run_for(REPAIR_MS);
    }
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["count target"]);
}

#[test]
fn a_pack_from_a_server_that_missed_renames_keeps_their_evidence_and_alert_ids() {
    let mut fleet = start_fleet(&[
        &format_detection("probe", "login"),
        &format_count("count", "probe", 3),
    ]);
    fleet.network.isolated = [3, 4].into();
    let documents = [
        &*format_detection("login", "login"),
        &format_count("total", "login", 3),
        &format_detection("probe", "probe"),
        &format_count("probes", "probe", 2),
    ];
    fleet.publish_documents(&documents[..2]);
    fleet.publish_documents(&documents);
    fleet.submit_logins(&[0, 1, 2], "decided");
    fleet.submit_logins(&[0, 2], "open");
    fleet.publish_documents_at(3, &documents);
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["total decided"]);
    fleet.restart_host(0);
    for user in ["decided", "open"] {
        fleet.submit_logins(&[3], user);
    }
    fleet.assert_alerts(REPAIR_MS, &["total decided", "total open"]);
    assert_eq!(fleet.get_pack(0).version(), fleet.get_pack(3).version());
}

#[test]
#[should_panic(expected = "the episode is listed twice")]
fn an_episode_that_a_site_decided_under_a_missed_rename_is_listed_once() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 3)]);
    fleet.network.isolated = [3, 4].into();
    let documents = [3, 2].map(|threshold| format_count("total", "login", threshold));
    for document in &documents {
        fleet.publish_documents(&[LOGIN, document]);
    }
    fleet.publish_documents_at(3, &[LOGIN, &documents[1]]);
    fleet.submit_logins(&[3, 4], "user");
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    let alerts = fleet.collect_alerts();
    assert!(!alerts.is_empty());
    assert!(alerts.len() == 1, "the episode is listed twice");
}

/// Returns a fleet whose cut-off vessel has missed a rename and an edit of the detection rule, and
/// has then published the edited rule as `name`. Host 0 has logged one login of `earlier` before.
fn publish_after_missed_rename(name: &str) -> Fleet {
    let mut fleet = start_fleet(&[
        &format_detection("old", "login"),
        &format_count("count", "old", 3),
    ]);
    fleet.submit_logins(&[0], "earlier");
    fleet.network.isolated = [3, 4].into();
    let console = fleet.console;
    for (server, name, action) in [
        (console, "new", "login"),
        (console, "new", "[login, logon]"),
        (3, name, "[login, logon]"),
    ] {
        let count = format_count("count", name, 3);
        fleet.publish_documents_at(server, &[&format_detection(name, action), &count]);
    }
    fleet
}

#[test]
fn a_site_whose_pack_missed_a_rename_keeps_its_events_of_that_rule() {
    for name in ["new", "newer"] {
        let mut fleet = publish_after_missed_rename(name);
        fleet.submit_logins(&[3, 4], "target");
        fleet.submit_logins(&[3, 4, 3], "decided");
        let time_ms = fleet.now.unix_ms;
        let submit_resent = |fleet: &mut Fleet| {
            (3..5)
                .for_each(|host| fleet.submit_login(host, "resent", time_ms, &format!("m{host}")));
        };
        submit_resent(&mut fleet);
        fleet.run_for(TIMELY_MS);
        fleet.stop_host(4);
        fleet.network.isolated.clear();
        fleet.run_for(REPAIR_MS);
        fleet.restart_host(4);
        fleet.assert_alerts(REPAIR_MS, &["count decided"]);
        (3..5).for_each(|host| fleet.restart_host(host));
        submit_resent(&mut fleet);
        fleet.submit_logins(&[0], "target");
        fleet.submit_logins(&[1, 2], "earlier");
        let expected = ["count decided", "count earlier", "count target"];
        fleet.assert_alerts(REPAIR_MS, &expected);
    }
}

#[test]
fn an_event_that_was_matched_before_its_pack_inherited_a_rename_counts() {
    let mut fleet = publish_after_missed_rename("new");
    let line = format!(
        r#"{{"@timestamp":{},"event.action":"login","user.name":"target"}}"#,
        fleet.now.unix_ms
    );
    let (mut parser, mut observations) = (Parser::default(), Vec::new());
    let event = parser.parse_line(line.as_bytes(), fleet.now.unix_ms);
    Extractor::new(fleet.get_pack(3))
        .extract_observations(&event.unwrap().unwrap(), &mut observations);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    fleet.submit_observations(3, &observations);
    fleet.submit_logins(&[0, 2], "target");
    fleet.assert_alerts(REPAIR_MS, &["count target"]);
}

/// Returns a fleet whose cut-off vessel has taken the login rule for the probe rule, which had its
/// name before, and has logged logins of `target` at `hosts`. The vessel has returned.
fn submit_under_reused_name(hosts: &[HostIndex]) -> Fleet {
    let mut fleet = start_fleet(&[
        &format_detection("first", "probe"),
        &format_count("probes", "first", 3),
    ]);
    fleet.network.isolated = [3, 4].into();
    let documents = [
        &*format_detection("second", "probe"),
        &format_count("probes", "second", 3),
        &format_detection("first", "login"),
        &format_count("logins", "first", 4),
    ];
    fleet.publish_documents(&documents[..2]);
    fleet.publish_documents(&documents);
    fleet.publish_documents_at(3, &documents);
    fleet.submit_logins(hosts, "target");
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    fleet
}

#[test]
fn events_under_a_reused_name_count_for_their_own_rule() {
    let mut fleet = submit_under_reused_name(&[3, 4]);
    fleet.submit_logins(&[0, 2], "target");
    fleet.assert_alerts(REPAIR_MS, &["logins target"]);
}

/// Returns a fleet with three logins, whose cut-off vessel has published its pack again after the login
/// rule's name went to a probe rule. Also returns the documents with that rule.
fn republish_old_pack() -> (Fleet, [String; 4]) {
    let old_documents = [
        &*format_detection("first", "login"),
        &format_count("logins", "first", 4),
    ];
    let mut fleet = start_fleet(&old_documents);
    fleet.submit_logins(&[0, 2, 0], "target");
    fleet.network.isolated = [3, 4].into();
    let documents = [
        format_detection("second", "login"),
        format_count("logins", "second", 4),
        format_detection("first", "probe"),
        format_count("probes", "first", 3),
    ];
    let texts = documents.each_ref().map(String::as_str);
    fleet.publish_documents(&texts[..2]);
    fleet.publish_documents(&texts);
    fleet.publish_documents_at(3, &old_documents);
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &[]);
    (fleet, documents)
}

#[test]
#[should_panic(expected = "the old logins do not count")]
fn an_old_pack_that_a_stale_server_publishes_again_keeps_its_history() {
    let (mut fleet, _) = republish_old_pack();
    fleet.submit_logins(&[2], "target");
    fleet.run_for(REPAIR_MS);
    assert!(
        !fleet.collect_alerts().is_empty(),
        "the old logins do not count"
    );
}

#[test]
fn the_history_of_an_old_pack_that_was_published_again_counts_for_no_other_rule() {
    let (mut fleet, documents) = republish_old_pack();
    fleet.publish_documents(&documents.each_ref().map(String::as_str));
    fleet.run_for(REPAIR_MS);
    assert!(
        fleet.collect_alerts().is_empty(),
        "the old logins count as probes"
    );
}

#[test]
#[should_panic(expected = "logins count as probes")]
fn events_under_a_reused_name_count_for_no_other_rule() {
    let fleet = submit_under_reused_name(&[3, 4, 3]);
    assert!(fleet.collect_alerts().is_empty(), "logins count as probes");
}

/// Returns a fleet whose console has listed an alert of late events, and lacks the pack under which they
/// were acknowledged. That pack is withheld until the flag is cleared.
fn list_alert_before_later_pack() -> (Fleet, std::rc::Rc<std::cell::Cell<bool>>) {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (console, count) = (fleet.console, format_count("count", "login", 2));
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 50)]);
    let time_ms = fleet.now.unix_ms - 1000;
    fleet.publish_documents(&[LOGIN, &count]);
    let is_withheld = std::rc::Rc::new(std::cell::Cell::new(true));
    for host in 0..console {
        let is_withheld = is_withheld.clone();
        fleet.add_filter(host, move |recipient, payload| {
            let is_control = match payload {
                Payload::Pieces(_, pieces) => {
                    (pieces.iter()).any(|piece| piece.chunk.log.stream == Stream::Control)
                }
                _ => matches!(payload, Payload::Message(Message::Control(_))),
            };
            !(is_withheld.get() && recipient == console && is_control)
        });
    }
    fleet.publish_documents_at(0, &[LOGIN, &format!("{count}\n# a comment")]);
    for host in 0..console {
        fleet.submit_login(host, "late", time_ms, &format!("machine-{host}"));
    }
    fleet.run_for(REPAIR_MS);
    assert!(fleet.collect_alerts()[0].retroactive);
    (fleet, is_withheld)
}

#[test]
fn an_alert_is_reported_again_when_the_pack_of_its_events_arrives() {
    let (mut fleet, is_withheld) = list_alert_before_later_pack();
    is_withheld.set(false);
    fleet.run_until(120_000, |fleet| !fleet.collect_alerts()[0].retroactive);
}

#[test]
#[should_panic(expected = "the alert stays retroactive")]
fn an_alert_is_reported_again_when_the_pack_of_its_events_arrives_after_a_restart() {
    let (mut fleet, is_withheld) = list_alert_before_later_pack();
    let console = fleet.console;
    // The verdict is verified, so the alert store's coverage has it.
    let reported = fleet.get_mesh(console).context.logs.held.clone();
    fleet.apply_input(console, |mesh, _| {
        mesh.replicas.verdicts = Default::default();
        mesh.report_stored(&reported);
    });
    is_withheld.set(false);
    fleet.run_for(120_000);
    assert!(
        !fleet.collect_alerts()[0].retroactive,
        "the alert stays retroactive"
    );
}

#[test]
fn a_pack_from_a_clock_that_is_ahead_applies_from_its_arrival() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("lowered", "login", 50)]);
    fleet.submit_login(0, "old", fleet.now.unix_ms - 2 * DAY_MS, "machine");
    fleet.submit_logins(&[0, 1, 0], "before");
    fleet.submit_logins(&[0, 0], "across");
    fleet.run_for(TIMELY_MS);
    let [lowered, added] = ["lowered", "added"].map(|name| format_count(name, "login", 3));
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &lowered, &added].join("\n---\n"),
    };
    let future_ms = fleet.now.unix_ms + 30 * DAY_MS;
    let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], future_ms);
    let command = ControlCommand::PublishRules(pack.unwrap().sources);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(TIMELY_MS);
    fleet.submit_logins(&[1], "across");
    for host in [0, 1, 0] {
        fleet.submit_login(host, "one-host", fleet.now.unix_ms, "machine");
        fleet.run_for(TIMELY_MS);
    }
    let expected = ["added", "lowered"]
        .map(|rule| ["across", "before", "one-host"].map(|user| format!("{rule} {user}")));
    let expected = Vec::from_iter(expected.iter().flatten().map(String::as_str));
    fleet.assert_alerts(REPAIR_MS, &expected);
    for alert in fleet.collect_alerts() {
        assert!(!alert.retroactive || alert.entity["user.name"] == "before");
    }
}

#[test]
fn a_live_alert_is_not_retroactive_at_a_console_that_shares_the_publishers_wrong_clock() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    let console = fleet.console;
    fleet.hosts[console].clock_offset_ms = 2 * HOUR_MS;
    fleet.restart_host(console);
    fleet.run_for(REPAIR_MS);
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &format_count("count", "login", 3)].join("\n---\n"),
    };
    let future_ms = fleet.now.unix_ms + 2 * HOUR_MS;
    let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], future_ms);
    let command = ControlCommand::PublishRules(pack.unwrap().sources);
    fleet.submit_command(console, command).unwrap();
    fleet.run_for(TIMELY_MS);
    fleet.submit_logins(&[0, 1, 0], "user");
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    assert!(!fleet.collect_alerts()[0].retroactive);
}

/// Returns a fleet in which `hosts` had an episode during an outage that began before a pack from a
/// clock that is ahead by `offset_ms`.
fn run_outage(hosts: [HostIndex; 2], offset_ms: i64) -> Fleet {
    run_outage_with(hosts, offset_ms, |_| {})
}

/// Like [`run_outage`], and calls `prepare` at the start of the outage.
fn run_outage_with(hosts: [HostIndex; 2], offset_ms: i64, prepare: fn(&mut Fleet)) -> Fleet {
    let format_local = |threshold| {
        format_count("local", "login", threshold)
            .replace("type:", "site-local: {user.name: root}, type:")
    };
    let mut fleet = start_fleet(&[LOGIN, &format_local(50)]);
    fleet.network.isolated = hosts.into();
    prepare(&mut fleet);
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &format_local(3)].join("\n---\n"),
    };
    let future_ms = fleet.now.unix_ms + offset_ms;
    let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], future_ms);
    let command = ControlCommand::PublishRules(pack.unwrap().sources);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.submit_logins(&[hosts[0], hosts[1], hosts[0]], "root");
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    fleet
}

fn has_alert_after_outage(hosts: [HostIndex; 2], offset_ms: i64) -> bool {
    !run_outage(hosts, offset_ms).collect_alerts().is_empty()
}

#[test]
fn a_vessel_that_was_cut_off_lists_its_episode_under_a_pack_from_a_clock_that_is_ahead() {
    let is_listed = |offset_ms| !run_outage([3, 4], offset_ms).hosts[3].outcomes.is_empty();
    assert!(is_listed(0));
    assert!(
        is_listed(30 * DAY_MS),
        "the vessel does not list its episode"
    );
}

#[test]
fn a_pack_from_a_clock_that_is_ahead_applies_at_a_vessel_that_was_cut_off() {
    assert!(has_alert_after_outage([3, 4], 30 * DAY_MS));
}

#[test]
fn a_pack_from_a_clock_that_is_ahead_applies_at_a_port_that_was_cut_off() {
    assert!(has_alert_after_outage([0, 1], 0));
    let has_alert = has_alert_after_outage([0, 1], 2 * DAY_MS);
    assert!(has_alert, "the episode during the outage is missed");
}

#[test]
fn a_pack_that_is_still_dated_ahead_at_the_heal_applies_from_the_start_of_a_port_s_outage() {
    assert!(has_alert_after_outage([0, 1], 30 * DAY_MS));
}

#[test]
fn a_pack_from_a_clock_that_is_ahead_applies_at_a_port_that_was_cut_off_with_a_vessel() {
    let fleet = run_outage_with([0, 1], 30 * DAY_MS, |fleet| {
        fleet.network.isolated.extend([3, 4])
    });
    assert_eq!(fleet.collect_alerts().len(), 1);
}

#[test]
fn an_episode_of_an_outage_is_not_retroactive_under_a_pack_from_a_clock_that_is_ahead() {
    for offset_ms in [2 * DAY_MS, 30 * DAY_MS] {
        let fleet = run_outage([3, 4], offset_ms);
        for host in [3, 4, fleet.console] {
            assert!(!fleet.is_first_alert_retroactive(host));
        }
    }
}

#[test]
fn a_port_s_outage_is_evaluated_under_a_future_pack_from_a_peer_that_reports_no_time() {
    let fleet = run_outage_with([0, 1], 30 * DAY_MS, |fleet| {
        for host in 0..=fleet.console {
            fleet.add_filter(host, |_, payload| {
                if let Payload::Message(
                    message @ Message::Control(ControlMessage::PublicationTimes(..)),
                ) = payload
                {
                    *message = Message::Unknown(message.get_priority());
                }
                true
            });
        }
    });
    assert!(!fleet.collect_alerts()[0].retroactive);
}

#[test]
fn a_voided_node_s_copies_hide_no_attack_under_a_pack_that_is_dated_ahead() {
    let (mut fleet, copier) = (Fleet::start(&[("port", 3)]), 2);
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &format_count("count", "login", 3)].join("\n---\n"),
    };
    let future_ms = fleet.now.unix_ms + 30 * DAY_MS;
    let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], future_ms);
    let command = ControlCommand::PublishRules(pack.unwrap().sources);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(TIMELY_MS);
    let time_ms = fleet.now.unix_ms;
    for hosts in [[copier; 3], [0, 1, 0]] {
        for (host, offset_ms) in hosts.into_iter().zip(0..) {
            fleet.submit_login(host, "target", time_ms + offset_ms, "machine");
        }
        fleet.assert_alerts(REPAIR_MS, &[]);
    }
    let command = build_revocation(fleet.get_identity(copier), false);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.assert_alerts(REPAIR_MS, &["count target"]);
}

#[test]
fn evidence_that_settled_under_a_losing_pack_is_evaluated_under_the_winning_one() {
    let count = format_count("count", "login", 3).replace("6h", "1m");
    let mut fleet = start_fleet(&[LOGIN, &count]);
    fleet.network.isolated = [3, 4].into();
    fleet.publish_documents(&[LOGIN, &count.replace("gte: 3", "gte: 9")]);
    fleet.publish_documents_at(3, &[LOGIN, &count.replace("title: t", "title: other")]);
    fleet.submit_logins(&[0, 2, 0], "target");
    fleet.run_for(SETTLEMENT_MS);
    restart_fleet_after(&mut fleet, HOUR_MS);
    fleet.assert_alerts(0, &[]);
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["count target"]);
}

#[test]
fn an_owner_that_gets_a_rule_three_hours_late_finds_its_episodes() {
    let strict = format_count("strict", "login", 50);
    let mut fleet = Fleet::start(&[("port", 1), ("vessel-a", 1), ("vessel-b", 1)]);
    fleet.publish_documents(&[LOGIN, &strict]);
    let is_blocked = std::rc::Rc::new(std::cell::Cell::new(true));
    for host in 1..=fleet.console {
        let is_blocked = is_blocked.clone();
        fleet.add_filter(host, move |_, payload| {
            !(is_blocked.get() && matches!(payload, Payload::Message(Message::Control(..))))
        });
    }
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &strict, &format_count("new", "login", 3)].join("\n---\n"),
    };
    let pack =
        hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], fleet.now.unix_ms)
            .unwrap();
    for host in 1..=fleet.console {
        fleet
            .submit_command(host, ControlCommand::PublishRules(pack.sources.clone()))
            .unwrap();
    }
    fleet.submit_logins(&[1, 2, 1], "target");
    fleet.assert_alerts(3 * HOUR_MS, &[]);
    assert!(fleet.get_pack(0).find_rule("new").is_none());
    is_blocked.set(false);
    fleet
        .submit_command(0, ControlCommand::PublishRules(pack.sources))
        .unwrap();
    fleet.assert_alerts(30_000, &["new target"]);
}

#[test]
fn events_sent_again_after_an_overlapping_detection_rule_count_once() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 3)]);
    let time_ms = fleet.now.unix_ms;
    let submit_pair = |fleet: &mut Fleet| {
        fleet.submit_login(0, "target", time_ms, "first");
        fleet.submit_login(2, "target", time_ms, "second");
    };
    submit_pair(&mut fleet);
    fleet.publish_documents(&[
        LOGIN,
        ANY_ACTION,
        &format_count("count", "login, action", 3),
    ]);
    submit_pair(&mut fleet);
    fleet.assert_alerts(REPAIR_MS, &[]);
    fleet.submit_logins(&[1], "target");
    fleet.assert_alerts(TIMELY_MS, &["count target"]);
    assert_eq!(fleet.collect_alerts()[0].score, 3.0);
}

const PORT_AND_VESSEL: &[(&str, usize)] = &[("port", 1), ("vessel", 2)];

/// Returns a fleet in which the clocks of the site of hosts 1 and 2 are 3 minutes slow.
fn start_fleet_with_slow_clocks(sites: &[(&str, usize)]) -> Fleet {
    let mut fleet = Fleet::start(sites);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 50)]);
    let slow_site = fleet.get_identity(1).site;
    for host in 0..fleet.console {
        if fleet.get_identity(host).site != slow_site {
            continue;
        }
        fleet.hosts[host].clock_offset_ms = -180_000;
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    fleet
}

/// Returns a fleet in which the site of hosts 1 and 2 has decided an earlier episode with slow clocks.
fn decide_earlier_episode_with_slow_clocks(sites: &[(&str, usize)]) -> Fleet {
    let mut fleet = start_fleet_with_slow_clocks(sites);
    for host in [1, 2] {
        fleet.submit_login(
            host,
            "user",
            fleet.now.unix_ms - HOUR_MS - host as i64,
            "machine",
        );
    }
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    fleet
}

#[test]
fn an_alert_of_earlier_events_is_retroactive_although_most_of_the_consoles_peers_are_slow() {
    let fleet = decide_earlier_episode_with_slow_clocks(&[("port", 3)]);
    let is_retroactive = fleet.collect_alerts()[0].retroactive;
    assert!(
        is_retroactive,
        "the console lists an earlier episode as live"
    );
}

#[test]
fn an_alert_of_earlier_events_is_retroactive_although_its_deciders_clock_is_slow() {
    assert!(
        decide_earlier_episode_with_slow_clocks(PORT_AND_VESSEL).collect_alerts()[0].retroactive
    );
}

#[test]
fn an_alert_of_earlier_events_is_retroactive_at_a_site_whose_clocks_are_slow() {
    let fleet = decide_earlier_episode_with_slow_clocks(PORT_AND_VESSEL);
    let flags = [1, 2].map(|host| fleet.is_first_alert_retroactive(host));
    assert_eq!(
        flags, [true; 2],
        "the slow site lists an earlier episode as live"
    );
}

#[test]
fn an_episode_just_before_a_change_is_retroactive_although_its_site_s_clocks_are_slow() {
    let mut fleet = start_fleet_with_slow_clocks(&[("port", 3)]);
    fleet.submit_logins(&[1, 2], "user");
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    for host in 0..=fleet.console {
        assert!(fleet.is_first_alert_retroactive(host));
    }
}

#[test]
fn an_episode_after_a_change_is_not_retroactive_although_its_sources_clocks_are_slow() {
    let mut fleet = start_fleet_with_slow_clocks(PORT_AND_VESSEL);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    for host in [1, 2] {
        let time_ms = fleet.now.unix_ms - 180_000 + host as i64;
        fleet.submit_login(host, "user", time_ms, "machine");
    }
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    assert!(!fleet.is_first_alert_retroactive(fleet.console));
}

#[test]
fn an_alert_of_earlier_events_is_retroactive_under_a_pack_from_a_clock_that_is_slow() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    fleet.submit_logins(&[0, 1], "earlier");
    let source = RuleSource {
        path: "rules.yml".into(),
        text: [LOGIN, &format_count("count", "login", 2)].join("\n---\n"),
    };
    let past_ms = fleet.now.unix_ms - 3 * DAY_MS;
    let pack = hmesh_rules::continue_pack(fleet.get_pack(0).sources(), &[source], past_ms);
    let command = ControlCommand::PublishRules(pack.unwrap().sources);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.assert_alerts(TIMELY_MS, &["count earlier"]);
    assert!(fleet.is_first_alert_retroactive(0));
    fleet.submit_logins(&[0, 1], "later");
    fleet.assert_alerts(TIMELY_MS, &["count earlier", "count later"]);
    for alert in fleet.collect_alerts() {
        assert_eq!(alert.retroactive, alert.entity["user.name"] == "earlier");
    }
}

#[test]
#[should_panic(expected = "the console lists an earlier episode as live")]
fn an_earlier_episode_of_a_cut_off_vessel_is_retroactive_under_a_pack_from_a_clock_that_is_slow() {
    let fleet = run_outage_with([3, 4], -3 * DAY_MS, |fleet| {
        fleet.submit_logins(&[3, 4, 3], "earlier");
    });
    let mut alerts = fleet.collect_alerts();
    alerts.retain(|alert| alert.entity["user.name"] == "earlier");
    assert!(
        alerts[0].retroactive,
        "the console lists an earlier episode as live"
    );
}

#[test]
fn an_episode_during_a_slow_transfer_of_its_pack_is_not_retroactive() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    fleet.network.isolated = [3, 4].into();
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.submit_logins(&[3, 4], "user");
    fleet.run_for(90_000);
    // The shore's reports are as old as after a transfer of that duration.
    for host in 0..=fleet.console {
        fleet.add_filter(host, |_, payload| {
            if let Payload::Message(Message::Control(ControlMessage::PublicationTimes(_, times))) =
                payload
            {
                times.unix_ms -= 90_000;
            }
            true
        });
    }
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    for host in [3, 4, fleet.console] {
        assert!(!fleet.is_first_alert_retroactive(host));
    }
}

#[test]
fn a_slow_clock_at_a_start_or_until_a_step_leaves_no_wrong_time_of_a_publication() {
    let mut fleet = start_fleet_with_slow_clocks(PORT_AND_VESSEL);
    let assert_change_time = |fleet: &mut Fleet| {
        fleet.restart_host(1);
        let rules = fleet.get_pack(1);
        let change_ms = rules.pack().find_first_change_ms("count", None);
        assert_eq!(change_ms, rules.pack().get_published_ms());
    };
    fleet.hosts[1].clock_offset_ms = 0;
    assert_change_time(&mut fleet);

    let mut fleet = Fleet::start(PORT_AND_VESSEL);
    fleet.hosts[1].clock_offset_ms = -HOUR_MS;
    fleet.restart_host(1);
    fleet.run_for(REPAIR_MS);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.hosts[1].clock_offset_ms = 0;
    fleet.run_for(REPAIR_MS);
    assert_change_time(&mut fleet);
}

#[test]
fn a_longer_timespan_raises_only_retroactive_alerts_of_its_last_timespan() {
    let count = format_count("count", "login", 3);
    let mut fleet = start_fleet(&[LOGIN, &count]);
    for user in ["old", "recent"] {
        restart_fleet_after(&mut fleet, 12 * HOUR_MS);
        fleet.submit_logins(&[0, 1, 0], user);
        fleet.run_for(SETTLEMENT_MS);
    }
    fleet.publish_documents(&[LOGIN, &count.replace("6h", "8h")]);
    fleet.assert_alerts(REPAIR_MS, &["count old", "count recent", "count recent"]);
    assert_eq!(
        fleet
            .collect_alerts()
            .iter()
            .filter(|alert| alert.retroactive)
            .count(),
        1
    );
}

#[test]
fn a_publication_loads_only_the_facts_of_rules_that_select_others() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    fleet.submit_logins(&[0, 2, 3], "target");
    fleet.run_for(REPAIR_MS);
    fleet.add_filter(2, |_, payload| {
        assert!(!matches!(payload, Payload::Facts(..)));
        true
    });
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 3)]);
    fleet.assert_alerts(TIMELY_MS, &["count target"]);
}

#[test]
fn a_site_local_entity_has_an_alert_in_each_site_and_that_of_a_port_reaches_no_ring_owner() {
    let selection =
        "site-local: [{user.name: root}, {user.name: crew, hmesh.uplink: satellite}], type:";
    let mut fleet = start_fleet(&[
        LOGIN,
        &format_count("count", "login", 3).replace("type:", selection),
    ]);
    let (rules, vessel) = (fleet.get_pack(0), fleet.get_identity(3).site);
    for host in 0..fleet.console {
        let rules = rules.clone();
        fleet.add_filter(host, move |_, payload| {
            if let Payload::Facts(_, facts) = payload {
                assert!(
                    !facts
                        .iter()
                        .filter(|fact| fact.source.site != vessel.0)
                        .any(|fact| rules.rules()[0].is_site_local_key(&fact.contribution.key))
                );
            }
            true
        });
    }
    fleet.submit_logins(&[0, 1, 2, 3, 4], "root");
    fleet.submit_logins(&[0, 2, 3, 4], "crew");
    fleet.assert_alerts(REPAIR_MS, &[]);
    fleet.submit_logins(&[0, 3], "root");
    fleet.submit_logins(&[1, 4], "crew");
    fleet.assert_alerts(
        TIMELY_MS,
        &[
            "count crew",
            "count port-a root",
            "count vessel crew",
            "count vessel root",
        ],
    );
    fleet.restart_host(2);
    fleet.run_for(REPAIR_MS);
}

#[test]
fn a_vessel_that_loses_every_disk_keeps_its_site_local_episodes() {
    let selection = "site-local: {user.name: root}, type:";
    let mut fleet = start_fleet(&[
        LOGIN,
        &format_count("count", "login", 3).replace("type:", selection),
    ]);
    fleet.submit_logins(&[3, 4], "root");
    fleet.run_for(REPAIR_MS);
    (3..5).for_each(|host| fleet.stop_host(host));
    for host in 3..5 {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    fleet.submit_logins(&[3], "root");
    fleet.assert_alerts(TIMELY_MS, &["count vessel root"]);
}

#[test]
fn evidence_of_release_0_1_follows_a_later_site_local() {
    let count = format_count("count", "login", 4).replace("6h", "1h");
    let mut fleet = start_fleet(&[LOGIN, &count.replace("gte: 4", "gte: 9")]);
    let rule = fleet.get_pack(0).rules()[0].clone();
    for (origin, recipient, user) in [(0, 1, "root"), (3, 4, "root"), (1, 0, "admin")] {
        let entries = (0..2).map(|index| {
            let key = rule.build_key(&[user]).unwrap();
            let view = hmesh_log::ContributionView {
                rule: key.rule,
                matched_rule: rule.find_matched_rule("login").unwrap(),
                fingerprint: (2 * origin + index) as u32,
                time_ms: START_MS + (2 * origin + index) as i64,
                value: &[],
                entity: &key.entity,
            };
            [&view.encode_fixed_fields(), view.entity].concat()
        });
        let credentials = fleet.get_credentials(origin);
        let log = build_log_id(&credentials, Stream::Evidence, 1);
        let piece = sign_piece(&credentials, log, entries.collect());
        fleet.inject_piece(origin, recipient, &piece);
    }
    fleet.run_for(REPAIR_MS);
    let selection = "site-local: {user.name: [root, admin]}, type:";
    fleet.publish_documents(&[LOGIN, &count.replace("type:", selection)]);
    fleet.submit_logins(&[0, 0], "admin");
    fleet.assert_alerts(REPAIR_MS, &["count port-a admin"]);
}

#[test]
fn redundant_collectors_are_two_sources_exactly_if_their_events_name_two_hosts() {
    for collectors in [[0, 1], [0, 2], [0, 3], [3, 4]] {
        let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 5)]);
        let start_ms = fleet.now.unix_ms;
        for (user, event_count) in [("hosts", 6), ("flood", 600), ("flooded_hosts", 600)] {
            for index in 0..event_count {
                let is_other = user == "hosts" || (user, index) == ("flooded_hosts", 300);
                let machine = format!("machine-{}", if is_other { index } else { 0 });
                for host in collectors {
                    fleet.submit_login(host, user, start_ms + 30 * index, &machine);
                    fleet.run_for(15);
                }
            }
        }
        fleet.assert_alerts(REPAIR_MS, &["count flooded_hosts", "count hosts"]);
    }
}

#[test]
#[should_panic(expected = "the republished rule has lost its evidence")]
fn a_pack_that_is_published_again_after_a_voided_rename_keeps_its_evidence() {
    let (login, count) = (
        LOGIN.replace("name: login", "name: sign_in"),
        format_count("count", "sign_in", 2),
    );
    let run_republication = |is_voided: bool| {
        let mut fleet = Fleet::start(&[("port", 2)]);
        fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
        fleet.publish_documents(&[&login, &count]);
        fleet.submit_logins(&[0], "user");
        let second = issue_credentials(&AUTHORITY, "second", "office", Role::Operator);
        let submit_as_second = |fleet: &mut Fleet, command| {
            let (record, console) = (
                sign_control(&second, fleet.now.unix_ms, command),
                fleet.console,
            );
            (fleet.apply_input(console, |mesh, now| mesh.submit_control(now, &record))).unwrap();
            fleet.run_for(TIMELY_MS);
        };
        if is_voided {
            submit_as_second(&mut fleet, build_revocation(OPERATOR.identity(), false));
        }
        let source = RuleSource {
            path: "rules.yml".into(),
            text: format!("{login}\n---\n{count}"),
        };
        let previous = fleet.get_pack(0);
        let pack = hmesh_rules::continue_pack(previous.sources(), &[source], fleet.now.unix_ms);
        submit_as_second(
            &mut fleet,
            ControlCommand::PublishRules(pack.unwrap().sources),
        );
        fleet.submit_logins(&[1], "user");
        fleet.run_for(TIMELY_MS);
        let has_alert = !fleet.collect_alerts().is_empty();
        fleet.hosts[1].storage = MemoryStorage::default();
        fleet.restart_host(1);
        fleet.run_for(REPAIR_MS);
        assert_eq!(fleet.get_pack(0).version(), fleet.get_pack(1).version());
        has_alert
    };
    assert!(run_republication(false));
    assert!(
        run_republication(true),
        "the republished rule has lost its evidence"
    );
}
