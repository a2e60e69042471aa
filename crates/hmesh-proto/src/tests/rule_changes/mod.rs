//! Publications between the events of one episode, and site-local entities.

mod dates;
mod derivation;
mod identity;
mod scope;
mod wrong_clocks;

use hmesh_correlate::{Extractor, RuleSet, RuleSource};
use hmesh_event::Parser;

use super::*;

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
    /// Publishes `documents` at the console, as `rules publish` does. Returns the stamped file.
    fn publish_documents(&mut self, documents: &[&str]) -> String {
        self.publish_documents_at(self.console, documents)
    }

    fn publish_documents_at(&mut self, server: HostIndex, documents: &[&str]) -> String {
        let mut pack = self.build_pack(server, documents, self.now.unix_ms);
        self.submit_command(server, ControlCommand::PublishRules(pack.sources))
            .unwrap();
        self.run_for(TIMELY_MS);
        pack.stamped_sources.remove(0).text
    }

    /// Returns `documents` as the successor of the pack of `server`, dated `date_ms`.
    fn build_pack(
        &mut self,
        server: HostIndex,
        documents: &[&str],
        date_ms: i64,
    ) -> hmesh_rules::Continuation {
        let source = RuleSource {
            path: "rules.yml".into(),
            text: documents.join("\n---\n"),
        };
        let min_time_ms = self.get_mesh(server).get_confirmed_ms();
        let previous = self.get_pack(server);
        hmesh_rules::continue_pack_since(previous.sources(), &[source], date_ms, min_time_ms)
            .unwrap()
    }

    /// Like [`Self::publish_documents_at`], with the lineage that release 0.2 writes.
    fn publish_as_release_0_2(&mut self, server: HostIndex, documents: &[&str]) {
        let mut sources = self.build_pack(server, documents, self.now.unix_ms).sources;
        let text = &mut sources.last_mut().unwrap().text;
        let mut lineage: serde_json::Map<_, _> = serde_json::from_str(text).unwrap();
        lineage
            .retain(|key, _| !["earlier_packs", "histories", "initial_digests"].contains(&&**key));
        let names = lineage["original_names"].as_object_mut().unwrap();
        names.retain(|name, original_name| name != original_name);
        *text = serde_json::to_string(&lineage).unwrap();
        (self.submit_command(server, ControlCommand::PublishRules(sources))).unwrap();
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
fn a_new_correlation_counts_old_evidence_and_that_of_a_cut_off_vessel() {
    let strict = format_count("strict", "login", 50);
    let mut fleet = start_fleet(&[LOGIN, &strict]);
    fleet.submit_logins(&[0, 2], "ring");
    fleet.submit_logins(&[0, 1], "site");
    fleet.submit_logins(&[0, 1, 0], "earlier");
    fleet.run_for(SWEEP_MS);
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

#[test]
fn a_new_correlation_scores_all_recorded_events() {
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
        assert_eq!(scores, [Some(1.0), Some(1.0)]);
    }
}

#[test]
fn an_archive_tells_a_node_a_score_that_precedes_its_rule() {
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
    assert!(matches!(answer, Some(crate::LookupAnswer::Score(score)) if score.score == 1.0));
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
fn evidence_that_was_evaluated_under_a_losing_pack_is_evaluated_under_the_winning_one() {
    let count = format_count("count", "login", 3).replace("6h", "1m");
    let mut fleet = start_fleet(&[LOGIN, &count]);
    fleet.network.isolated = [3, 4].into();
    fleet.publish_documents(&[LOGIN, &count.replace("gte: 3", "gte: 9")]);
    fleet.publish_documents_at(3, &[LOGIN, &count.replace("title: t", "title: other")]);
    fleet.submit_logins(&[0, 2, 0], "target");
    fleet.run_for(SWEEP_MS);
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
    let new = format_count("new", "login", 3);
    let pack = fleet.build_pack(0, &[LOGIN, &strict, &new], fleet.now.unix_ms);
    for host in 1..=fleet.console {
        fleet
            .submit_command(host, ControlCommand::PublishRules(pack.sources.clone()))
            .unwrap();
    }
    fleet.submit_logins(&[1, 2, 1], "target");
    fleet.assert_alerts(3 * HOUR_MS, &[]);
    assert!(fleet.get_pack(0).find_rule("new").is_none());
    is_blocked.set(false);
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

#[test]
fn a_longer_timespan_raises_only_retroactive_alerts_of_its_last_timespan() {
    let count = format_count("count", "login", 3);
    let mut fleet = start_fleet(&[LOGIN, &count]);
    for user in ["old", "recent"] {
        restart_fleet_after(&mut fleet, 12 * HOUR_MS);
        fleet.submit_logins(&[0, 1, 0], user);
        fleet.run_for(SWEEP_MS);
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
fn a_publication_loads_only_the_facts_of_the_keys_that_may_cross() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    fleet.submit_logins(&[0, 2, 3], "target");
    fleet.run_for(TIMELY_MS);
    let other_ms = fleet.now.unix_ms;
    fleet.submit_login(2, "other", other_ms, "machine");
    fleet.run_for(REPAIR_MS);
    fleet.add_filter(2, move |_, payload| {
        if let Payload::Facts(_, facts) = payload {
            assert!(
                facts
                    .iter()
                    .all(|fact| fact.contribution.time_ms < other_ms)
            );
        }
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
