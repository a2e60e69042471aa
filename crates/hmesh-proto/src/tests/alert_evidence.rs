//! Rules that list `{evidence-of: NAME}`.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use hmesh_correlate::{AlertLink, Extractor, Observation, RuleSet, RuleSource};
use hmesh_event::{Parser, ParserOptions};
use hmesh_verdict::{UNCONFIRMED_REASON, Verdict, verify_proof};

use super::revocation::build_revocation;
use super::*;
use crate::Trust;

const FIRST_RULES: &str = "
{title: failure, name: failure, detection: {selection: {event.action: failure}, condition: selection}}
---
{title: login, name: login, detection: {selection: {event.action: login}, condition: selection}}
---
{title: spray, name: spray, correlation: {type: value_count, rules: [failure], group-by: [source.ip], timespan: 1h,
  condition: {field: user.name, gte: 3}}}
---
{title: logins, name: logins, correlation: {type: event_count, rules: [login], group-by: [user.name], timespan: 1h,
  condition: {gte: 99}}}
";
const FOLLOWERS: &str = "
{title: takeover, name: takeover, correlation: {type: temporal_ordered, rules: [{evidence-of: spray}, login],
  group-by: [user.name], timespan: 1h, site-local: {user.name: root}}}
---
{title: twice, name: twice, correlation: {type: event_count, rules: [{evidence-of: spray}], group-by: [user.name],
  timespan: 1h, condition: {gte: 2}}}
---
{title: hosts, name: hosts, correlation: {type: event_count, rules: [{evidence-of: takeover}], group-by: [host.name],
  timespan: 1h, condition: {gte: 1}}}
";
const SITES: [(&str, usize); 3] = [("port-a", 3), ("vessel", 2), ("port-b", 1)];

fn build_sources(texts: &[&str]) -> Vec<RuleSource> {
    let (path, text) = ("rules.yml".to_owned(), texts.join("---"));
    vec![RuleSource { path, text }]
}

impl Fleet {
    fn start_with_followers() -> Self {
        let mut fleet = Fleet::start(&SITES);
        fleet.publish_rule_texts(&[FIRST_RULES, FOLLOWERS]);
        fleet
    }

    fn publish_rule_texts(&mut self, texts: &[&str]) {
        let command = ControlCommand::PublishRules(build_sources(texts));
        self.submit_command(self.console, command).unwrap();
        self.run_for(TIMELY_MS);
    }

    fn submit_action(&mut self, host: HostIndex, action: &str, user: &str, time_ms: i64) {
        let observations = self.extract_action(host, action, user, time_ms);
        self.submit_observations(host, &observations);
    }

    fn extract_action(
        &mut self,
        host: HostIndex,
        action: &str,
        user: &str,
        time_ms: i64,
    ) -> Vec<Observation> {
        let line = format!(
            r#"{{"@timestamp":"{}","event.action":"{action}","user.name":"{user}","source.ip":"203.0.113.9","host.name":"host-{host}"}}"#,
            crate::Timestamp(time_ms)
        );
        let mut parser = Parser::new(ParserOptions::default());
        let event = parser
            .parse_line(line.as_bytes(), time_ms)
            .unwrap()
            .unwrap();
        let mut observations = Vec::new();
        Extractor::new(self.get_mesh(host).get_rules())
            .extract_observations(&event, &mut observations);
        observations
    }

    /// Fails a login for `root`, `anna` and `bert` at one of `hosts` each.
    fn submit_spray(&mut self, hosts: [HostIndex; 3]) {
        for (host, user) in hosts.into_iter().zip(["root", "anna", "bert"]) {
            self.submit_action(host, "failure", user, self.now.unix_ms);
        }
    }

    fn submit_success(&mut self, host: HostIndex, user: &str) {
        self.submit_action(host, "login", user, self.now.unix_ms + 1);
    }

    /// Returns the verified alerts of `rule` that `host` has been given, each with its proof.
    fn find_rule_alerts(&self, host: HostIndex, rule: &str) -> Vec<(Alert, Vec<u8>)> {
        let mut alerts = self.list_rule_outcomes(host, rule);
        alerts.retain(|(alert, _)| alert.verified);
        alerts
    }

    #[track_caller]
    fn wait_for_rule_alert(&mut self, host: HostIndex, rule: &str, timeout_ms: i64) -> Alert {
        self.run_until(timeout_ms, |fleet| {
            !fleet.find_rule_alerts(host, rule).is_empty()
        });
        self.find_rule_alerts(host, rule).remove(0).0
    }

    /// Returns the number of evidence entries of its own site that `host` holds.
    fn count_site_entries(&mut self, host: HostIndex) -> u64 {
        let context = &self.get_mesh(host).context;
        let held =
            (context.logs).select_held(context.identity.site, |log| log.stream.is_evidence());
        held.iter().map(|(_, range)| range.end - range.start).sum()
    }
}

#[test]
fn an_intruder_is_followed_over_two_hops_in_and_between_sites() {
    for (hosts, login_host) in [
        ([1, 0, 1], 0),
        ([3, 4, 3], 5),
        ([0, 3, 5], 3),
        ([0, 5, 0], 4),
    ] {
        let mut fleet = Fleet::start_with_followers();
        let console = fleet.console;
        fleet.submit_spray(hosts);
        fleet.submit_success(login_host, "anna");
        fleet.submit_success(login_host, "carl");
        let takeover = fleet.wait_for_rule_alert(console, "takeover", TIMELY_MS);
        let spray = fleet.wait_for_rule_alert(console, "spray", TIMELY_MS);
        assert_eq!(takeover.entity["user.name"], "anna");
        let (followed, own) = (&takeover.evidence[0], &takeover.evidence[1]);
        assert_eq!(followed.node, fleet.get_identity(hosts[1]).name);
        assert_eq!(
            (&followed.evidence_of[..], &own.attested_by),
            (&[spray.id][..], &None)
        );
        assert!(followed.attested_by.is_some() && takeover.sources.len() >= 2);
        fleet.run_for(REPAIR_MS);
        let alerts = fleet.find_rule_alerts(console, "hosts");
        assert_eq!(
            BTreeSet::from_iter(
                alerts
                    .iter()
                    .map(|(alert, _)| alert.entity["host.name"].clone())
            ),
            [hosts[1], login_host]
                .map(|host| format!("host-{host}"))
                .into()
        );
        let rules = RuleSet::compile(&build_sources(&[FIRST_RULES, FOLLOWERS])).unwrap();
        for (alert, proof) in alerts {
            let trust = Trust::new(AUTHORITY.trust_root().clone());
            let checked = verify_proof(trust, &proof, Some(&rules)).unwrap();
            assert!(
                checked.verified && checked.sources.len() >= 2,
                "{checked:?}"
            );
            assert_eq!(checked.evidence, alert.evidence);
        }
        assert_eq!(fleet.find_rule_alerts(console, "twice"), []);
    }
}

/// Returns the rules with a spray of `user_count` accounts, and with an alert of `twice` for each followed one.
fn build_large_spray_rules(user_count: usize) -> [String; 2] {
    [
        FIRST_RULES.replace("gte: 3", &format!("gte: {user_count}")),
        FOLLOWERS.replace("gte: 2", "gte: 1"),
    ]
}

impl Fleet {
    fn submit_large_spray(&mut self, hosts: &[HostIndex], user_count: usize) {
        for (index, host) in hosts.iter().cycle().take(user_count).enumerate() {
            self.submit_action(*host, "failure", &format!("user-{index}"), self.now.unix_ms);
        }
    }

    fn count_followed_accounts(&self) -> usize {
        let alerts = self.find_rule_alerts(self.console, "twice");
        BTreeSet::from_iter(alerts.iter().map(|(alert, _)| &alert.id)).len()
    }
}

#[test]
fn every_event_of_a_large_witness_is_followed_in_and_between_sites() {
    for (hosts, user_count) in [(&[0, 1][..], 300), (&[3, 4], 500), (&[0, 3, 5], 600)] {
        let mut fleet = Fleet::start(&SITES);
        let [first_rules, followers] = build_large_spray_rules(user_count);
        fleet.publish_rule_texts(&[&first_rules, &followers]);
        fleet.submit_large_spray(hosts, user_count);
        fleet.run_for(2 * REPAIR_MS);
        assert_eq!(fleet.count_followed_accounts(), user_count);
    }
}

#[test]
fn a_new_rule_follows_what_a_sample_omits_once_its_site_is_reachable() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("vessel", 2)]);
    let [first_rules, followers] = build_large_spray_rules(300);
    fleet.publish_rule_texts(&[&first_rules]);
    fleet.submit_large_spray(&[0, 1, 2, 3], 300);
    fleet.run_for(REPAIR_MS);
    [2, 3].into_iter().for_each(|host| fleet.stop_host(host));
    let is_answering = Rc::new(Cell::new(false));
    for host in 0..2 {
        let is_answering = is_answering.clone();
        fleet.add_filter(host, move |_, payload| {
            is_answering.get() || !matches!(payload, Payload::Message(Message::RequestProof { .. }))
        });
    }
    fleet.publish_rule_texts(&[&first_rules, &followers]);
    fleet.run_for(REPAIR_MS);
    is_answering.set(true);
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(fleet.count_followed_accounts(), 300);
}

#[test]
fn a_shore_site_follows_its_site_local_entities_despite_a_lost_notice_or_a_firewall() {
    for is_open in [true, false] {
        let mut fleet = Fleet::create(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
        fleet.hosts[2].interface.is_open = is_open;
        fleet.start_hosts();
        fleet.publish_rule_texts(&[FIRST_RULES, FOLLOWERS]);
        let is_lossy = Rc::new(Cell::new(is_open));
        for host in 0..3 {
            let is_lossy = is_lossy.clone();
            fleet.add_filter(host, move |_, payload| {
                !(is_lossy.get() && matches!(payload, Payload::Message(Message::Notice { .. })))
            });
        }
        // `root` fails at a site that does not decide the spray.
        let rules = fleet.get_mesh(0).get_rules().clone();
        let key = rules
            .find_rule("spray")
            .unwrap()
            .build_key(&["203.0.113.9"]);
        let ring_sites = fleet.get_mesh(0).get_owners(&key.unwrap()).ring_sites;
        let host = if ring_sites[0] == "port-c" { 1 } else { 2 };
        fleet.submit_spray([host, 0, 0]);
        let spray = fleet.wait_for_rule_alert(fleet.console, "spray", TIMELY_MS);
        assert_ne!(spray.detected_by, fleet.get_identity(host).name);
        is_lossy.set(false);
        fleet.submit_success(host, "root");
        fleet.wait_for_rule_alert(fleet.console, "takeover", REPAIR_MS);
    }
}

#[test]
fn a_mirror_follows_the_alerts_of_a_vessel_of_release_0_2() {
    let mut fleet = Fleet::start(&SITES);
    for host in 3..5 {
        fleet.add_filter(host, |_, payload| {
            if let Payload::Message(Message::Health(_, health)) = payload {
                health.releases = [("0.2.3".to_owned(), 2)].into();
            }
            true
        });
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    fleet.publish_rule_texts(&[FIRST_RULES]);
    fleet.submit_spray([3, 4, 3]);
    let spray = fleet.wait_for_rule_alert(fleet.console, "spray", REPAIR_MS);
    assert_eq!(spray.detected_in, "vessel");
    // The vessel never gets the followers, like one that cannot load them.
    fleet.network.isolated.extend([3, 4]);
    fleet.publish_rule_texts(&[FIRST_RULES, FOLLOWERS]);
    fleet.submit_success(5, "anna");
    fleet.wait_for_rule_alert(fleet.console, "takeover", TIMELY_MS);
}

#[test]
fn a_condition_on_one_source_is_not_followed() {
    let mut fleet = Fleet::start_with_followers();
    fleet.submit_spray([0; 3]);
    fleet.submit_success(1, "anna");
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.find_rule_alerts(fleet.console, "takeover"), []);
}

#[test]
fn a_site_local_entity_belongs_to_the_site_that_acknowledged_the_followed_event() {
    for host in [0, 3, 5] {
        let mut fleet = Fleet::start_with_followers();
        fleet.submit_spray([host, 1, 4]);
        for login_host in [0, 3, 5] {
            fleet.submit_success(login_host, "root");
        }
        fleet.run_for(REPAIR_MS);
        let alerts = fleet.find_rule_alerts(fleet.console, "takeover");
        let sites =
            BTreeSet::from_iter(alerts.iter().map(|(alert, _)| &alert.entity["hmesh.site"]));
        assert_eq!(sites, [&fleet.get_identity(host).site_name].into());
    }
}

#[test]
fn the_evidence_is_logged_once_and_a_restart_adds_nothing() {
    let mut fleet = Fleet::start_with_followers();
    fleet.submit_spray([0, 1, 2]);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.count_site_entries(0), 6);
    restart_fleet_after(&mut fleet, 0);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.count_site_entries(0), 6);
}

#[test]
fn an_episode_that_two_sites_decide_counts_its_events_once() {
    let mut fleet = Fleet::start_with_followers();
    // The vessel and the ring both decide, and neither learns of the other's verdict.
    (0..fleet.console).for_each(|host| fleet.suppress_own_verdicts(host));
    fleet.submit_spray([3, 4, 3]);
    fleet.run_for(REPAIR_MS);
    let entry_counts = [0, 3, 5].map(|host| fleet.count_site_entries(host));
    assert!(entry_counts.iter().sum::<u64>() >= 9, "{entry_counts:?}");
    let count_alerts = |fleet: &Fleet| {
        (0..fleet.console)
            .map(|host| fleet.find_rule_alerts(host, "twice").len())
            .sum::<usize>()
    };
    assert_eq!(count_alerts(&fleet), 0);
}

#[test]
fn a_holder_logs_the_evidence_that_was_lost_with_the_decider() {
    let mut fleet = Fleet::start_with_followers();
    let key =
        (fleet.get_mesh(0).get_rules().find_rule("spray").unwrap()).build_key(&["203.0.113.9"]);
    let first_name = fleet.get_mesh(0).get_owners(&key.unwrap()).site_deciders[0].clone();
    let decider = (0..3)
        .find(|host| fleet.get_identity(*host).name == first_name)
        .unwrap();
    let node = fleet.get_identity(decider).node;
    fleet.add_filter(decider, move |_, payload| {
        if let Payload::Pieces(_, pieces) = payload {
            pieces.retain(|piece| {
                !piece.chunk.log.stream.is_evidence() || piece.chunk.log.origin != node
            });
        }
        true
    });
    let [first, second] = [1, 2].map(|offset| (decider + offset) % 3);
    fleet.submit_spray([first, second, first]);
    assert_eq!(
        fleet
            .wait_for_rule_alert(first, "spray", TIMELY_MS)
            .detected_by,
        first_name
    );
    fleet.stop_host(decider);
    assert_eq!(fleet.count_site_entries(first), 3);
    fleet.submit_success(5, "anna");
    fleet.wait_for_rule_alert(fleet.console, "takeover", REPAIR_MS);
    let attester = fleet.find_rule_alerts(fleet.console, "takeover")[0]
        .0
        .evidence[0]
        .attested_by
        .clone();
    assert_ne!(attester, Some(first_name));
}

#[test]
fn the_evidence_of_a_voided_decider_is_logged_again() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    fleet.publish_rule_texts(&[FIRST_RULES, FOLLOWERS]);
    let key =
        (fleet.get_mesh(0).get_rules().find_rule("spray").unwrap()).build_key(&["203.0.113.9"]);
    let first_name = fleet.get_mesh(0).get_owners(&key.unwrap()).site_deciders[0].clone();
    let decider = (0..4)
        .find(|host| fleet.get_identity(*host).name == first_name)
        .unwrap();
    let [first, second] = [1, 2].map(|offset| (decider + offset) % 4);
    fleet.submit_spray([first, second, first]);
    fleet.run_for(TIMELY_MS);
    let command = build_revocation(fleet.get_identity(decider), false);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.submit_success(first, "anna");
    let alert = fleet.wait_for_rule_alert(fleet.console, "takeover", TIMELY_MS);
    assert!(!alert.revoked);
}

#[test]
fn a_new_rule_follows_the_alerts_from_before_its_pack() {
    let mut fleet = Fleet::start(&SITES);
    fleet.publish_rule_texts(&[FIRST_RULES]);
    fleet.submit_spray([0, 3, 5]);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.count_site_entries(0), 1);
    fleet.publish_rule_texts(&[FIRST_RULES, FOLLOWERS]);
    fleet.submit_success(1, "bert");
    fleet.wait_for_rule_alert(fleet.console, "takeover", REPAIR_MS);
}

#[test]
fn a_cut_off_vessel_follows_its_own_events_of_a_notice() {
    let mut fleet = Fleet::start_with_followers();
    fleet.submit_spray([0, 3, 5]);
    fleet.run_for(REPAIR_MS);
    [0, 1, 2, 5]
        .into_iter()
        .for_each(|host| fleet.stop_host(host));
    fleet.submit_success(4, "anna");
    fleet.submit_success(4, "bert");
    fleet.run_for(TIMELY_MS);
    let alerts = fleet.find_rule_alerts(3, "takeover");
    let users = Vec::from_iter(alerts.iter().map(|(alert, _)| &alert.entity["user.name"]));
    assert_eq!(users, ["anna"]);
    [0, 1, 2, 5]
        .into_iter()
        .for_each(|host| fleet.restart_host(host));
    fleet.run_until(2 * REPAIR_MS, |fleet| {
        let alerts = fleet.find_rule_alerts(fleet.console, "takeover");
        BTreeSet::from_iter(alerts.iter().map(|(alert, _)| &alert.id)).len() == 2
    });
}

impl Fleet {
    /// Makes `attester` log a failure for `user` at `origin` as the evidence of the spray `alert_id`.
    fn attest_failure(
        &mut self,
        [attester, origin]: [HostIndex; 2],
        alert_id: &str,
        user: &str,
        time_ms: i64,
    ) {
        let observation = self
            .extract_action(origin, "failure", user, time_ms)
            .remove(0);
        let origin = self.get_identity(origin).clone();
        let link = AlertLink {
            alert_id,
            node: &origin.name,
            site: &origin.site_name,
            is_satellite: false,
            other_node: "other",
        };
        self.apply_input(attester, |mesh, _| {
            let context = &mut mesh.context;
            let spray = context.rules.find_rule("spray").unwrap();
            let evidence = observation.to_alert_evidence(spray, link).unwrap();
            let entry = crate::log::encode_observation(&evidence);
            context.append_entries(context.identity.site, Stream::Evidence, [entry]);
        });
    }

    /// Returns the last report of each verdict of `rule` at `host`, verified or not.
    fn list_rule_outcomes(&self, host: HostIndex, rule: &str) -> Vec<(Alert, Vec<u8>)> {
        let alerts = (self.hosts[host].outcomes.values()).filter_map(|outcome| match outcome {
            VerdictOutcome::Accepted { alert, proof } => Some((alert.clone(), proof.clone())),
            _ => None,
        });
        Vec::from_iter(alerts.filter(|(alert, _)| alert.rule == rule))
    }
}

fn verify_export(proof: &[u8]) -> Alert {
    verify_proof(Trust::new(AUTHORITY.trust_root().clone()), proof, None).unwrap()
}

#[test]
fn invented_evidence_of_an_alert_verifies_no_alert() {
    // The named alert does not exist; it lacks the event; or the event has another account.
    for (is_named, offset_ms) in [(false, 0), (true, -1), (true, 0)] {
        let mut fleet = Fleet::start_with_followers();
        let time_ms = fleet.now.unix_ms + offset_ms;
        fleet.submit_spray([0, 1, 2]);
        let mut id = fleet
            .wait_for_rule_alert(fleet.console, "spray", TIMELY_MS)
            .id;
        if !is_named {
            id = hex::encode([7; 16]);
        }
        fleet.attest_failure([2, 1], &id, "victim", time_ms);
        fleet.submit_success(2, "victim");
        fleet.run_for(REPAIR_MS);
        for host in [0, fleet.console] {
            let alerts = fleet.list_rule_outcomes(host, "takeover");
            assert!(!alerts.is_empty());
            for (alert, proof) in alerts {
                assert_eq!(alert.unverified_reason.as_deref(), Some(UNCONFIRMED_REASON));
                assert!(!alert.evidence[0].verified && !verify_export(&proof).verified);
            }
            assert_eq!(fleet.find_rule_alerts(host, "hosts"), []);
        }
    }
}

#[test]
fn a_followed_event_that_no_verdict_lists_is_confirmed_by_its_original() {
    let mut fleet = Fleet::start_with_followers();
    fleet.submit_spray([0, 1, 2]);
    let id = fleet
        .wait_for_rule_alert(fleet.console, "spray", TIMELY_MS)
        .id;
    // A decider whose verdict was lost had this event in its witness.
    let time_ms = fleet.now.unix_ms;
    fleet.submit_action(5, "failure", "dora", time_ms);
    fleet.attest_failure([2, 5], &id, "dora", time_ms);
    fleet.submit_success(2, "dora");
    fleet.wait_for_rule_alert(fleet.console, "takeover", REPAIR_MS);
    fleet.wait_for_rule_alert(fleet.console, "hosts", REPAIR_MS);
    let (_, proof) = fleet.find_rule_alerts(fleet.console, "takeover").remove(0);
    assert!(verify_export(&proof).verified);
    let mut appendix = &proof[..];
    Verdict::take(&mut appendix).unwrap();
    assert!(!verify_export(&proof[..proof.len() - appendix.len()]).verified);
}

#[test]
fn a_restarted_console_confirms_the_evidence_of_an_earlier_sample() {
    let mut fleet = Fleet::start(&SITES);
    let [first_rules, _] = build_large_spray_rules(300);
    fleet.publish_rule_texts(&[&first_rules, FOLLOWERS]);
    fleet.submit_large_spray(&[0, 5], 300);
    fleet.wait_for_rule_alert(fleet.console, "spray", REPAIR_MS);
    fleet.restart_host(fleet.console);
    fleet.run_for(TIMELY_MS);
    fleet.submit_success(1, "user-200");
    fleet.wait_for_rule_alert(fleet.console, "takeover", REPAIR_MS);
    let (_, proof) = fleet.find_rule_alerts(fleet.console, "takeover").remove(0);
    assert!(verify_export(&proof).verified);
}

#[test]
fn the_evidence_of_an_alert_with_a_voided_source_verifies_no_alert() {
    let mut fleet = Fleet::start_with_followers();
    let rules = fleet.get_mesh(0).get_rules().clone();
    let key = rules
        .find_rule("spray")
        .unwrap()
        .build_key(&["203.0.113.9"]);
    let first_name = fleet.get_mesh(0).get_owners(&key.unwrap()).site_deciders[0].clone();
    let source = usize::from(fleet.get_identity(0).name == first_name);
    fleet.submit_spray([2, source, 2]);
    fleet.run_for(TIMELY_MS);
    let command = build_revocation(fleet.get_identity(source), false);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.submit_success(2, "anna");
    fleet.run_for(REPAIR_MS);
    let alerts = fleet.list_rule_outcomes(fleet.console, "takeover");
    assert!(!alerts.is_empty());
    assert!(
        alerts
            .iter()
            .all(|(alert, _)| alert.revoked && !alert.verified)
    );
}

#[test]
fn an_alert_that_needs_a_marked_alert_is_marked_and_cleared_with_it() {
    for is_marked_first in [true, false] {
        let mut fleet = Fleet::start_with_followers();
        let count_marks = |fleet: &Fleet, rule: &str| {
            let marks = &fleet.hosts[fleet.console].single_sources;
            let alerts = fleet.find_rule_alerts(fleet.console, rule).into_iter();
            let ids = BTreeSet::from_iter(alerts.map(|(alert, _)| alert.id));
            ids.iter().filter(|id| marks.contains_key(*id)).count()
        };
        let failures = ["root", "anna", "bert"]
            .map(|user| fleet.extract_action(0, "failure", user, fleet.now.unix_ms));
        for (host, observations) in [0, 0, 1].into_iter().zip(&failures) {
            fleet.submit_observations(host, observations);
        }
        fleet.wait_for_rule_alert(fleet.console, "spray", TIMELY_MS);
        if !is_marked_first {
            fleet.submit_success(0, "anna");
            fleet.wait_for_rule_alert(fleet.console, "takeover", TIMELY_MS);
            fleet.run_for(30_000);
        }
        fleet.submit_observations(0, &failures[2]);
        fleet.run_until(REPAIR_MS, |fleet| count_marks(fleet, "spray") == 1);
        if is_marked_first {
            fleet.submit_success(0, "anna");
        }
        fleet.run_until(REPAIR_MS, |fleet| {
            ["takeover", "hosts"].map(|rule| count_marks(fleet, rule)) == [1, 1]
        });
        fleet.run_for(REPAIR_MS);
        fleet.restart_host(fleet.console);
        fleet.run_for(REPAIR_MS);
        assert_eq!(count_marks(&fleet, "takeover"), 1);
        fleet.submit_action(1, "failure", "carl", fleet.now.unix_ms);
        fleet.run_until(REPAIR_MS, |fleet| {
            fleet.hosts[fleet.console].single_sources.is_empty()
        });
    }
}
