//! Rules that list `{evidence-of: NAME}`.

use std::collections::BTreeSet;

use hmesh_correlate::{Extractor, RuleSet, RuleSource};
use hmesh_event::{Parser, ParserOptions};
use hmesh_verdict::verify_proof;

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
        self.submit_observations(host, &observations);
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
        let alerts = (self.hosts[host].outcomes.values()).filter_map(|outcome| match outcome {
            VerdictOutcome::Accepted { alert, proof } => Some((alert.clone(), proof.clone())),
            _ => None,
        });
        Vec::from_iter(alerts.filter(|(alert, _)| alert.rule == rule && alert.verified))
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

/// Returns the number of accounts of which an alert shows that they were followed, after a spray on `user_count`.
fn count_followed_accounts(user_count: usize) -> usize {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let first_rules = FIRST_RULES.replace("gte: 3", &format!("gte: {user_count}"));
    fleet.publish_rule_texts(&[&first_rules, &FOLLOWERS.replace("gte: 2", "gte: 1")]);
    for index in 0..user_count {
        fleet.submit_action(
            index % 2,
            "failure",
            &format!("user-{index}"),
            fleet.now.unix_ms,
        );
    }
    fleet.run_for(REPAIR_MS);
    let alerts = fleet.find_rule_alerts(fleet.console, "twice");
    BTreeSet::from_iter(alerts.iter().map(|(alert, _)| &alert.id)).len()
}

#[test]
fn every_event_of_a_verdict_that_carries_a_sample_is_followed() {
    assert_eq!(count_followed_accounts(300), 300);
}

/// Bug N136.
#[test]
#[should_panic(expected = "only a sample is followed")]
fn every_event_of_a_huge_witness_is_followed() {
    let followed_count = count_followed_accounts(600);
    assert!(followed_count > 0);
    assert!(followed_count == 600, "only a sample is followed");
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
