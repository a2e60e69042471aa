//! Conditions that hold without two sources.

use std::collections::BTreeSet;

use hmesh_verdict::{Verdict, VerdictHeader, verify_proof};

use super::revocation::build_revocation;
use super::*;
use crate::Trust;

/// The deadline of a finding.
const FINDING_MS: i64 = 10_000;

impl Fleet {
    fn start_with_findings(sites: &[(&str, usize)]) -> Self {
        let mut fleet = Fleet::start(sites);
        fleet.publish_single_source("finding");
        fleet
    }

    /// Publishes the usual rules with this value of `single-source`.
    fn publish_single_source(&mut self, value: &str) {
        let mut sources = RULES.sources().to_vec();
        let section = format!("correlation: {{single-source: {value}, ");
        sources[0].text = sources[0].text.replace("correlation: {", &section);
        (self.submit_command(self.console, ControlCommand::PublishRules(sources))).unwrap();
        self.run_for(REPAIR_MS);
    }

    /// Iterates over the findings that `host` has been given, each with its proof.
    fn iter_findings(&self, host: HostIndex) -> impl Iterator<Item = (&Alert, &Vec<u8>)> {
        (self.hosts[host].outcomes.values()).filter_map(|outcome| match outcome {
            VerdictOutcome::Finding { finding, proof } => Some((finding, proof)),
            _ => None,
        })
    }

    fn count_findings(&self, host: HostIndex) -> usize {
        self.iter_findings(host).count()
    }
}

fn list_keys(count: usize) -> impl Iterator<Item = Key> {
    (0..count).map(|index| build_key(SMALL_RULE, &index.to_string()))
}

#[test]
fn a_finding_is_written_once_and_its_alert_follows_in_time() {
    for (origin, second) in [(0, 1), (0, 2), (2, 3), (2, 0), (0, 4)] {
        let mut fleet = Fleet::start_with_findings(&[("port-a", 2), ("vessel", 2), ("port-b", 1)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(origin, &key, 0..3);
        fleet.expect_no_alert(&key, FINDING_MS);
        assert_eq!(
            [origin, origin + 1, fleet.console].map(|host| fleet.count_findings(host)),
            [1; 3]
        );
        fleet.submit_events(origin, &key, 3..5);
        fleet.expect_no_alert(&key, REPAIR_MS);
        fleet.submit_events(second, &key, 5..6);
        fleet.expect_alert(&key, TIMELY_MS);
        fleet.run_for(TIMELY_MS);
        // A site that has the finding learns that it is superseded.
        assert!(
            fleet.has_verified_alert(origin, &key),
            "origin {origin}, then {second}"
        );
        let [(finding, _)] = Vec::from_iter(fleet.iter_findings(fleet.console))[..] else {
            panic!("expected one finding");
        };
        assert!(finding.verified && finding.finding);
        assert_eq!(finding.id, fleet.list_alerts(fleet.console, &key)[0].id);
    }
}

#[test]
fn a_prompt_second_source_and_an_ignored_rule_give_no_finding() {
    let mut fleet = Fleet::start_with_findings(&[("port-a", 2), ("vessel", 2), ("port-b", 1)]);
    for (key, (origin, second)) in list_keys(3).zip([(0, 1), (2, 0), (0, 4)]) {
        fleet.submit_events(origin, &key, 0..3);
        fleet.run_for(500);
        fleet.submit_events(second, &key, 3..4);
        fleet.expect_alert(&key, TIMELY_MS);
    }
    fleet.publish_single_source("ignore");
    fleet.submit_events(0, &build_key(SMALL_RULE, "ignored"), 0..3);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.count_findings(fleet.console), 0);
    fleet.publish_single_source("finding");
    let entities =
        (fleet.iter_findings(fleet.console)).map(|(finding, _)| &finding.entity["user.name"]);
    assert_eq!(Vec::from_iter(entities), ["ignored"]);
}

#[test]
fn one_stream_to_collectors_of_two_sites_gives_findings_of_one_episode_and_no_alert() {
    let mut fleet = Fleet::start_with_findings(&[("port", 2), ("vessel", 2)]);
    let key = build_key(SMALL_RULE, "target");
    for event_id in 0..100 {
        for host in [0, 1, 2] {
            fleet.submit_events(host, &key, event_id..event_id + 1);
        }
        fleet.run_for(100);
    }
    assert_eq!(
        [0, 3, fleet.console].map(|host| fleet.count_findings(host)),
        [1, 1, 2]
    );
    fleet.expect_no_alert(&key, REPAIR_MS);
    let ids = (fleet.iter_findings(fleet.console))
        .map(|(finding, _)| (&finding.id, finding.sources.len()));
    assert_eq!(
        Vec::from_iter(BTreeSet::from_iter(ids).into_iter().map(|(_, count)| count)),
        [1]
    );
}

#[test]
fn a_finding_survives_a_restart_of_its_site_before_the_decision() {
    let mut fleet = Fleet::start_with_findings(&[("port", 2)]);
    // One of these waits through a commit of the index.
    for (index, key) in list_keys(40).enumerate() {
        fleet.submit_events(0, &key, 0..3);
        fleet.run_for(2000);
        if index % 20 == 19 {
            restart_fleet_after(&mut fleet, 0);
        }
    }
    let ids = (fleet.iter_findings(fleet.console)).map(|(finding, _)| &finding.id);
    assert_eq!(BTreeSet::from_iter(ids).len(), 40);
}

#[test]
fn the_console_completes_a_sampled_finding_whose_proof_verifies_offline() {
    for (rule, event_count) in [(LARGE_RULE, 480), (HUGE_RULE, 900)] {
        let mut fleet = Fleet::start_with_findings(&[("port", 1), ("vessel", 3)]);
        fleet.submit_events(1, &build_key(rule, "target"), 0..event_count);
        fleet.run_for(REPAIR_MS);
        let [(finding, proof)] = Vec::from_iter(fleet.iter_findings(fleet.console))[..] else {
            panic!("expected one finding");
        };
        let checked = verify_proof(
            Trust::new(AUTHORITY.trust_root().clone()),
            proof,
            Some(&RULES),
        )
        .unwrap();
        assert!(finding.verified && checked.verified && checked.finding);
        assert_eq!(checked.evidence_count, u64::from(event_count));
    }
}

#[test]
fn a_finding_passes_neither_for_an_alert_nor_for_a_notice() {
    let mut fleet = Fleet::start_with_findings(&[("port", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(1, &key, 0..3);
    fleet.run_for(FINDING_MS);
    let bytes = fleet.iter_findings(1).next().unwrap().1.clone();
    let mut body = Verdict::decode(&bytes).unwrap().body;
    // This is all that an earlier release reads.
    assert_ne!(
        VerdictHeader::decode(&bytes).unwrap().into_episode(),
        body.get_episode()
    );
    let site = fleet.get_identity(1).site;
    let mesh = fleet.get_mesh(0);
    mesh.replicas.handle_notice(&mut mesh.context, site, bytes);
    assert_eq!(fleet.count_drops(0, "verdict_false"), 1);
    body.is_finding = false;
    let bytes = body.sign(&fleet.get_credentials(1));
    let result = Verdict::check(&bytes, &mut Trust::new(AUTHORITY.trust_root().clone()));
    assert_eq!(result.err(), Some(crate::VerdictError::Unsupported));
}

#[test]
fn a_finding_is_decided_again_if_its_decider_s_history_is_voided() {
    let mut fleet = Fleet::start_with_findings(&[("port", 3)]);
    let key = fleet.find_key_decided_by(2, SMALL_RULE);
    fleet.submit_events(0, &key, 0..3);
    fleet.run_for(FINDING_MS);
    let command = build_revocation(fleet.get_identity(2), false);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
    let deciders = Vec::from_iter(
        fleet
            .iter_findings(fleet.console)
            .map(|(finding, _)| &finding.detected_by),
    );
    assert!(
        deciders.len() == 1 && *deciders[0] != fleet.get_identity(2).name,
        "{deciders:?}"
    );
}

#[test]
fn a_storm_of_findings_is_written_about_once_and_delays_no_alert_of_its_rule() {
    const COUNT: usize = 2000;
    let mut fleet = Fleet::start_with_findings(&[("port", 1), ("vessel", 3)]);
    let contributions = list_keys(COUNT).flat_map(|key| build_contributions(&key, 0..3));
    fleet.submit_contributions(1, contributions.collect());
    for index in 0..4 {
        fleet.run_for(3500);
        let key = build_key(SMALL_RULE, &format!("target-{index}"));
        fleet.submit_events(2, &key, 0..2);
        fleet.submit_events(3, &key, 2..3);
        fleet.expect_alert(&key, TIMELY_MS);
    }
    fleet.run_for(2 * REPAIR_MS);
    let ids = (fleet.iter_findings(fleet.console)).map(|(finding, _)| &finding.id);
    assert_eq!(BTreeSet::from_iter(ids).len(), COUNT);
    let written_count = fleet.count_findings(fleet.console);
    assert!(written_count < COUNT * 11 / 10, "{written_count} findings");
}

#[test]
fn a_storm_of_alerts_gives_no_findings() {
    let mut fleet = Fleet::start_with_findings(&[("vessel", 3), ("port", 1)]);
    fleet.stop_host(2);
    for (origin, event_ids) in [(0, 0..3), (1, 3..4)] {
        let contributions =
            list_keys(2000).flat_map(|key| build_contributions(&key, event_ids.clone()));
        fleet.submit_contributions(origin, contributions.collect());
        fleet.run_for(1000);
    }
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.count_findings(0), 0);
}
