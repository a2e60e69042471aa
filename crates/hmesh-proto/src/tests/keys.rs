//! Foreign keys, revoked keys, and keys used under another name.

use hmesh_identity::{Authority, Role};
use hmesh_verdict::Verdict;

use super::*;

const FORGER: HostIndex = 2;

#[test]
fn a_node_cannot_pose_as_a_second_source() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    let (forger, victim) = (fleet.get_credentials(FORGER), fleet.get_credentials(1));
    let authentic = sign_events(&victim, &key, 2..3);
    let forged = sign_piece(&forger, authentic.chunk.log, authentic.entries.clone());
    let foreign_authority = Authority::from_seed([2; 32], "fleet");
    let foreign = issue_credentials(
        &foreign_authority,
        &victim.identity().name,
        "port",
        Role::Node,
    );
    let console = issue_credentials(&AUTHORITY, "second-console", "port", Role::Console);
    fleet.submit_events(FORGER, &key, 0..2);

    for (piece, expected_reason) in [
        (
            Piece {
                head: forged.head,
                ..authentic.clone()
            },
            "record_false_signature",
        ),
        (
            Piece {
                head: None,
                ..authentic.clone()
            },
            "record_unsigned",
        ),
        (
            Piece {
                certificate: None,
                ..forged.clone()
            },
            "record_missing_certificate",
        ),
        (forged, "record_unauthorized"),
        (sign_events(&foreign, &key, 2..3), "record_unauthorized"),
        (sign_events(&console, &key, 2..3), "record_unauthorized"),
    ] {
        let drop_count = fleet.count_drops(0, expected_reason);
        fleet.inject_piece(FORGER, 0, &piece);
        fleet.expect_no_alert(&key, TIMELY_MS);
        assert_eq!(
            fleet.count_drops(0, expected_reason),
            drop_count + 1,
            "{expected_reason}"
        );
    }

    // A second log of the same node adds score, but no source.
    fleet.inject_piece(FORGER, 0, &sign_events(&forger, &key, 3..4));
    fleet.expect_no_alert(&key, TIMELY_MS);
    let score = fleet.get_mesh(0).get_score(&key, START_MS + 3).unwrap();
    assert_eq!((score.score, score.sources.len()), (3.0, 1));

    fleet.inject_piece(FORGER, 0, &authentic);
    fleet.expect_alert(&key, TIMELY_MS);
}

fn revoke_host(fleet: &mut Fleet, host: HostIndex) {
    let identity = fleet.get_identity(host).clone();
    let command = ControlCommand::Revoke {
        node: identity.node,
        public_key: identity.public_key,
        retained: fleet
            .get_mesh(0)
            .get_log_positions(&identity.site_name, &identity.name),
    };
    fleet.submit_command(0, command).unwrap();
    fleet.run_for(TIMELY_MS);
}

#[test]
fn a_revoked_node_is_disconnected_and_stays_excluded_after_restarts() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    revoke_host(&mut fleet, FORGER);
    assert!(fleet.count_drops(0, "peer_revoked") > 0);
    (0..3).for_each(|host| fleet.restart_host(host));
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(FORGER, &key, 2..3);
    fleet.expect_no_alert(&key, REPAIR_MS);
    let status = fleet.get_mesh(1).get_status();
    assert_eq!((status.members_alive, status.members_enrolled), (2, 2));

    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_revocation_keeps_earlier_evidence_and_refuses_later_evidence_from_any_relay() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let (earlier, later) = (
        build_key(SMALL_RULE, "earlier"),
        build_key(SMALL_RULE, "later"),
    );
    let revoked = fleet.get_credentials(FORGER);
    let mut retained = sign_events(&revoked, &earlier, 0..1);
    fleet.inject_piece(FORGER, 0, &retained);
    fleet.run_for(1000);
    revoke_host(&mut fleet, FORGER);

    fleet.submit_events(0, &later, 10..12);
    let new_log = sign_events(&revoked, &later, 1..2);
    retained.entries.append(&new_log.entries);
    fleet.inject_piece(1, 0, &new_log);
    fleet.inject_piece(
        1,
        0,
        &sign_piece(&revoked, retained.chunk.log, retained.entries),
    );
    fleet.expect_no_alert(&later, TIMELY_MS);
    assert_eq!(fleet.count_drops(0, "record_revoked"), 1);
    fleet.restart_host(0);
    fleet.expect_no_alert(&later, REPAIR_MS);
    assert_eq!(
        fleet
            .get_mesh(0)
            .get_score(&later, START_MS + 12)
            .unwrap()
            .score,
        2.0
    );

    fleet.submit_events(0, &earlier, 10..12);
    fleet.expect_alert(&earlier, TIMELY_MS);
}

#[test]
fn an_episode_is_decided_again_when_its_verdict_is_revoked() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = fleet.find_key_decided_by(FORGER, SMALL_RULE);
    let identity = fleet.get_identity(FORGER).clone();
    fleet.stop_host(fleet.console);
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.run_for(TIMELY_MS);
    let deciders: Vec<_> = fleet
        .list_alerts(0, &key)
        .iter()
        .map(|alert| &alert.detected_by)
        .collect();
    assert_eq!(deciders, [&identity.name]);

    let command = ControlCommand::Revoke {
        node: identity.node,
        public_key: identity.public_key,
        retained: Vec::new(),
    };
    fleet.submit_command(0, command.clone()).unwrap();
    fleet.restart_host(fleet.console);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.expect_alert(&key, REPAIR_MS);
    assert_ne!(
        fleet.list_alerts(fleet.console, &key)[0].detected_by,
        identity.name
    );
}

#[test]
fn an_alert_marks_only_the_contributions_of_a_revoked_key() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    let (honest, revoked) = (fleet.get_credentials(0), fleet.get_credentials(FORGER));
    let proof = build_proof(&[
        sign_events(&honest, &key, 1..3),
        sign_events(&revoked, &key, 0..1),
    ]);
    let verdict = build_verdict(&key, proof).sign(&honest);
    revoke_host(&mut fleet, FORGER);
    let checked = Verdict::check(&verdict, &mut fleet.get_mesh(0).context.logs.trust).unwrap();
    let alert = checked.build_alert(true);
    let flags: Vec<_> = alert.evidence.iter().map(|item| item.verified).collect();
    assert_eq!((alert.verified, flags), (false, vec![false, true, true]));
}
