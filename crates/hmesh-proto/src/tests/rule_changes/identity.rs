//! Renames, also at a server that is cut off, and proofs under earlier packs.

use hmesh_identity::Role;

use super::*;
use crate::tests::revocation::build_revocation;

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

/// A cut-off vessel publishes a pack whose renames it has missed, with `publish_stale`.
fn assert_missed_renames_apply(publish_stale: fn(&mut Fleet, &[&str], &str)) {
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
    let stamped = fleet.publish_documents(&documents);
    fleet.submit_logins(&[0, 1, 2], "decided");
    fleet.submit_logins(&[0, 2], "open");
    publish_stale(&mut fleet, &documents, &stamped);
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
fn a_pack_from_a_server_that_missed_renames_keeps_their_evidence_and_alert_ids() {
    assert_missed_renames_apply(|fleet, _, stamped| {
        drop(fleet.publish_documents_at(3, &[stamped]))
    });
}

#[test]
fn a_pack_of_release_0_2_still_inherits_the_renames_that_its_server_had_missed() {
    assert_missed_renames_apply(|fleet, documents, _| fleet.publish_as_release_0_2(3, documents));
}

#[test]
fn an_episode_that_a_site_decided_under_a_missed_rename_is_listed_once() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 3)]);
    fleet.network.isolated = [3, 4].into();
    let documents = [3, 2].map(|threshold| format_count("total", "login", threshold));
    let stamped = documents.map(|document| fleet.publish_documents(&[LOGIN, &document]));
    fleet.publish_documents_at(3, &[&stamped[1]]);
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
    let count = format_count("count", "new", 3);
    let stamped = fleet.publish_documents(&[&format_detection("new", "login"), &count]);
    let edited = stamped.replace("action: login", "action: [login, logon]");
    fleet.publish_documents(&[&edited]);
    fleet.publish_documents_at(3, &[&edited.replace("new", name)]);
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
fn an_event_that_was_matched_under_a_pack_that_missed_a_rename_counts() {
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

/// Returns a fleet whose cut-off vessel has published a login rule with the name that it knows
/// as the probe rule's, and has logged logins of `target` at `hosts`. The vessel has returned.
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
    let stamped = fleet.publish_documents(&documents);
    fleet.publish_documents_at(3, &[&stamped]);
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
/// rule's name went to a probe rule. Also returns the stamped file with that rule.
fn republish_old_pack() -> (Fleet, String) {
    let old_documents = [
        &*format_detection("first", "login"),
        &format_count("logins", "first", 4),
    ];
    let mut fleet = start_fleet(&old_documents);
    let old_stamped = fleet.publish_documents(&old_documents);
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
    let stamped = fleet.publish_documents(&texts);
    fleet.publish_documents_at(3, &[&old_stamped]);
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &[]);
    (fleet, stamped)
}

#[test]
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
    let (mut fleet, stamped) = republish_old_pack();
    fleet.publish_documents(&[&stamped]);
    fleet.run_for(REPAIR_MS);
    assert!(
        fleet.collect_alerts().is_empty(),
        "the old logins count as probes"
    );
}

#[test]
fn events_under_a_reused_name_count_for_no_other_rule() {
    let fleet = submit_under_reused_name(&[3, 4, 3]);
    assert!(fleet.collect_alerts().is_empty(), "logins count as probes");
}

#[test]
fn a_pack_that_is_published_again_after_a_voided_rename_keeps_its_evidence() {
    let (login, count) = (
        LOGIN.replace("name: login", "name: sign_in"),
        format_count("count", "sign_in", 2),
    );
    let run_republication = |is_voided: bool| {
        let mut fleet = Fleet::start(&[("port", 2)]);
        fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
        let stamped = fleet.publish_documents(&[&login, &count]);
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
        let pack = fleet.build_pack(0, &[&stamped], fleet.now.unix_ms);
        submit_as_second(&mut fleet, ControlCommand::PublishRules(pack.sources));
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

#[test]
fn an_exported_proof_has_a_pack_that_verifies_it_until_its_operator_is_voided() {
    let count = format_count("count", "login", 2);
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.publish_documents(&[LOGIN, &count]);
    fleet.submit_logins(&[0, 1], "user");
    fleet.run_for(TIMELY_MS);
    fleet.publish_documents(&[LOGIN, &count.replace("6h", "1h")]);
    let console = fleet.console;
    let Some(VerdictOutcome::Accepted { proof, .. }) =
        fleet.hosts[console].outcomes.values().next().cloned()
    else {
        panic!("the verdict is quarantined")
    };
    fleet.hosts[console].storage = MemoryStorage::default();
    fleet.restart_host(console);
    fleet.run_for(REPAIR_MS);
    let mut exported = fleet.get_mesh(console).export_proof(proof.clone());
    let build_trust = || crate::Trust::new(AUTHORITY.trust_root().clone());
    let pack = crate::import_pack(&mut build_trust(), &exported)
        .unwrap()
        .unwrap();
    for (rules, expected) in [(&pack.rules, true), (&fleet.get_pack(console), false)] {
        let alert = crate::verify_proof(build_trust(), &exported, Some(rules)).unwrap();
        assert_eq!(alert.verified, expected);
    }

    let command = build_revocation(OPERATOR.identity(), false);
    fleet.submit_command(console, command).unwrap();
    assert_eq!(fleet.get_mesh(console).export_proof(proof.clone()), proof);
    let revocations = fleet.get_mesh(console).export_revocations();
    let mut trust = crate::import_revocations(AUTHORITY.trust_root(), &revocations).unwrap();
    assert!(crate::import_pack(&mut trust, &exported).unwrap().is_none());
    let index = (exported.len() - proof.len()) / 2;
    exported[index] ^= 1;
    assert!(crate::import_pack(&mut build_trust(), &exported).is_err());
}

#[test]
fn a_server_knows_within_five_seconds_whether_it_is_cut_off() {
    let mut fleet = Fleet::start(&[("port-a", 5), ("port-b", 1), ("vessel", 3)]);
    let mut list_cut_off_hosts = |isolated: &[HostIndex]| {
        fleet.network.isolated = isolated.iter().copied().collect();
        fleet.run_for(REPAIR_MS);
        let mut hosts = Vec::from_iter(0..=fleet.console);
        for _ in 0..50 {
            hosts.retain(|host| fleet.get_mesh(*host).poll_control_status().is_cut_off);
            fleet.run_for(100);
        }
        hosts
    };
    for isolated in [&[][..], &[6, 7, 8], &[0, 1, 2, 3, 4], &[9], &[1]] {
        assert_eq!(list_cut_off_hosts(isolated), isolated);
    }
}
