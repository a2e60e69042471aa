//! What a revocation keeps and undoes when its server does not hold the key's logs.

use hmesh_identity::{Identity, Role};

use super::control::{is_version_everywhere, publish_threshold};
use super::*;

pub(super) fn build_revocation(identity: &Identity, keeps_history: bool) -> ControlCommand {
    ControlCommand::RevokeKeepingHistory {
        node: identity.node,
        public_key: identity.public_key,
        retained: Vec::new(),
        site: identity.site,
        origins: Vec::from_iter(keeps_history.then_some(identity.node)),
    }
}

/// Returns the signed record.
fn revoke_at_console(fleet: &mut Fleet, host: HostIndex, keeps_history: bool) -> Vec<u8> {
    let command = build_revocation(fleet.get_identity(host), keeps_history);
    let record = sign_control(&OPERATOR, fleet.now.unix_ms, command.clone());
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
    record
}

#[test]
fn a_shore_node_s_earlier_evidence_counts_unless_its_history_is_voided() {
    for keeps_history in [true, false] {
        let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 1)]);
        let [local, remote, later] =
            ["local", "remote", "later"].map(|name| build_key(SMALL_RULE, name));
        fleet.submit_events(2, &local, 0..2);
        fleet.submit_events(2, &remote, 0..2);
        fleet.run_for(TIMELY_MS);
        revoke_at_console(&mut fleet, 2, keeps_history);
        fleet.submit_events(2, &later, 0..2);
        (0..=fleet.console).for_each(|host| fleet.restart_host(host));
        for (host, key, is_expected) in [
            (0, local, keeps_history),
            (3, remote, keeps_history),
            (0, later, false),
        ] {
            fleet.submit_events(host, &key, 2..3);
            if is_expected {
                fleet.expect_alert(&key, REPAIR_MS);
                assert!(fleet.list_alerts(fleet.console, &key)[0].revoked);
            } else {
                fleet.expect_no_alert(&key, REPAIR_MS);
            }
        }
    }
}

#[test]
fn a_cut_off_vessel_delivers_the_alerts_and_evidence_of_its_revoked_node() {
    for revoked in 1..4 {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
        let mut keys: Vec<_> = (1..4)
            .map(|host| fleet.find_key_decided_by(host, SMALL_RULE))
            .collect();
        keys.push(build_key(SMALL_RULE, "split"));
        fleet.network.isolated = [1, 2, 3].into();
        for (index, key) in keys.iter().enumerate() {
            fleet.submit_events(revoked, key, 0..2);
            fleet.submit_events(if index == 3 { 0 } else { revoked % 3 + 1 }, key, 2..3);
        }
        revoke_at_console(&mut fleet, revoked, true);
        fleet.network.isolated.clear();
        fleet.run_until(30_000, |fleet| {
            keys.iter()
                .all(|key| fleet.has_verified_alert(fleet.console, key))
        });
    }
}

#[test]
fn revoking_an_operator_undoes_its_pack_and_retirement_on_a_cut_off_vessel() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let version = publish_threshold(&mut fleet, 0, 2);
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated = [1, 2, 3].into();
    let stolen = issue_credentials(&AUTHORITY, "second-operator", "office", Role::Operator);
    let revocation = ControlCommand::Revoke {
        node: stolen.identity().node,
        public_key: stolen.identity().public_key,
        retained: Vec::new(),
    };
    fleet.submit_command(0, revocation).unwrap();
    for command in [
        ControlCommand::PublishRules(build_rule_pack(&[(SMALL_RULE, 99)])),
        ControlCommand::Retire {
            node: fleet.get_identity(3).node,
        },
    ] {
        let record = sign_control(&stolen, fleet.now.unix_ms, command);
        fleet
            .apply_input(1, |mesh, now| mesh.submit_control(now, &record))
            .unwrap();
        fleet.run_for(TIMELY_MS);
    }
    assert_ne!(fleet.get_mesh(2).get_rules().version(), version);
    fleet.run_until(30_000, |fleet| {
        fleet.get_mesh(2).get_status().members_enrolled == 2
    });

    fleet.network.isolated.clear();
    fleet.run_until(30_000, |fleet| {
        is_version_everywhere(fleet, version)
            && fleet.get_mesh(2).get_status().members_enrolled == 3
    });
    fleet.run_for(TIMELY_MS);
    fleet.restart_host(1);
    assert!(is_version_everywhere(&mut fleet, version));
}

#[test]
fn revoking_an_operator_undoes_its_revocations_of_every_peer_of_a_cut_off_vessel() {
    for targets in [&[0][..], &[1, 2, 3]] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
        fleet.network.isolated = [1, 2, 3].into();
        let stolen = issue_credentials(&AUTHORITY, "second-operator", "office", Role::Operator);
        let revocation = build_revocation(stolen.identity(), true);
        fleet.submit_command(0, revocation).unwrap();
        for target in targets {
            let command = build_revocation(fleet.get_identity(*target), true);
            let record = sign_control(&stolen, fleet.now.unix_ms, command);
            (fleet.apply_input(3, |mesh, now| mesh.submit_control(now, &record))).unwrap();
            fleet.run_for(TIMELY_MS);
        }
        fleet.network.isolated.clear();
        fleet.run_for(30_000);
        for host in 1..4 {
            let trust = &fleet.get_mesh(host).context.logs.trust;
            assert!(trust.is_revoked(stolen.identity()), "{targets:?}: {host}");
        }
        let key = build_key(SMALL_RULE, "target");
        (1..4).for_each(|host| fleet.submit_events(host, &key, host as u32..host as u32 + 1));
        fleet.expect_alert(&key, REPAIR_MS);
    }
}

#[test]
fn a_node_s_key_cannot_publish_rules_through_a_peer() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let command = ControlCommand::PublishRules(build_rule_pack(&[(SMALL_RULE, 99)]));
    let record = sign_control(&fleet.get_credentials(0), fleet.now.unix_ms, command);
    let piece = crate::control::decode_record(&record).unwrap().0;
    fleet
        .get_mesh(0)
        .context
        .logs
        .accept_piece(&piece, |_, _| i64::MAX)
        .unwrap();
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.count_drops(1, "control_unauthorized") == 1
    });
    assert!(is_version_everywhere(&mut fleet, RULES.version()));
}

#[test]
fn a_revoked_gateway_that_keeps_running_does_not_silence_its_vessel() {
    for outage_ms in [0, 30_000] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
        let (gateways, others): (Vec<_>, Vec<_>) =
            (1..4).partition(|host| fleet.get_mesh(*host).get_roles().gateway);
        fleet
            .network
            .isolated
            .extend((1..4).filter(|_| outage_ms > 0));
        fleet.run_for(outage_ms);
        revoke_at_console(&mut fleet, gateways[0], true);
        fleet.network.isolated.clear();
        fleet.run_for(10_000);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(others[0], &key, 0..2);
        fleet.submit_events(others[1], &key, 2..3);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

#[test]
fn an_empty_node_that_learns_a_revocation_from_the_revoked_node_retains_nothing() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let (emptied, revoked, key) = (1, 2, build_key(SMALL_RULE, "target"));
    let record = revoke_at_console(&mut fleet, revoked, true);
    fleet.submit_events(revoked, &key, 0..2);
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated = [emptied, revoked].into();
    fleet.stop_host(emptied);
    fleet.hosts[emptied].storage = Default::default();
    // The revoked node sends its evidence first.
    fleet.add_filter(revoked, |_, payload| {
        !matches!(payload, Payload::Message(Message::Control(_)))
    });
    fleet.restart_host(emptied);
    fleet.run_until(REPAIR_MS, |fleet| {
        let score = fleet.get_mesh(emptied).get_score(&key, START_MS + 9);
        score.is_some_and(|reply| reply.score == 2.0)
    });
    let identity = fleet.get_identity(revoked).clone();
    let message = Payload::Message(Message::Revocation(record.into()));
    fleet.inject_payload(revoked, emptied, message);
    fleet.run_until(TIMELY_MS, |fleet| {
        (fleet.get_mesh(emptied).context.logs.trust).is_revoked(&identity)
    });

    fleet.network.isolated.clear();
    fleet.submit_events(3, &key, 2..3);
    fleet.expect_no_alert(&key, 30_000);
}

#[test]
fn owners_reload_one_site_at_a_time_unless_history_is_voided() {
    for (keeps_history, expected_min_gap_ms) in [(true, 15_000..25_000), (false, 0..1000)] {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel", 2)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(4, &key, 0..1);
        fleet.run_for(REPAIR_MS);
        let list_load_times = |fleet: &mut Fleet| {
            [0, 1, 2].map(|host| {
                let owner = fleet.get_mesh(host).ring.get_owner().unwrap();
                owner.iter_feed_links().map(|link| link.1).min().unwrap()
            })
        };
        let former_ms = list_load_times(&mut fleet).into_iter().max().unwrap();
        revoke_at_console(&mut fleet, 4, keeps_history);
        fleet.run_for(65_000);
        let mut times_ms = list_load_times(&mut fleet);
        times_ms.sort();
        let min_gap_ms = (times_ms[1] - times_ms[0]).min(times_ms[2] - times_ms[1]);
        assert!(
            times_ms[0] > former_ms && expected_min_gap_ms.contains(&min_gap_ms),
            "{times_ms:?}"
        );
    }
}

#[test]
fn an_operator_s_revocation_of_its_own_key_reaches_every_host() {
    let mut fleet = Fleet::start(&[("port", 2), ("vessel", 2)]);
    let command = build_revocation(OPERATOR.identity(), true);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
    for host in 0..=fleet.console {
        let command = ControlCommand::PublishRules(build_rule_pack(&[(SMALL_RULE, 99)]));
        let result = fleet.submit_command(host, command);
        assert_eq!(result, Err(ControlError::Unauthorized), "host {host}");
    }
}

#[test]
fn a_revoked_server_refuses_commands() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    for server in [2, fleet.console] {
        revoke_at_console(&mut fleet, server, true);
        let command = build_revocation(fleet.get_identity(1), true);
        let result = fleet.submit_command(server, command);
        assert_eq!(result, Err(ControlError::ServerExcluded));
    }
}

#[test]
fn a_wiped_console_has_the_fleet_s_records_only_after_it_has_reached_a_peer() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let console = fleet.console;
    fleet.stop_host(console);
    fleet.hosts[console].storage = Default::default();
    fleet.network.isolated = [console].into();
    fleet.restart_host(console);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.get_mesh(console).has_newest_pack());
    assert!(!fleet.get_mesh(console).has_fleet_records());
    fleet.network.isolated.clear();
    fleet.run_until(30_000, |fleet| fleet.get_mesh(console).has_fleet_records());
}

#[test]
fn revoking_the_holder_that_retained_a_history_does_not_void_that_history() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let (holder, first, key) = (0, 3, build_key(SMALL_RULE, "target"));
    fleet.submit_events(first, &key, 0..2);
    fleet.run_for(TIMELY_MS);
    // The others get the holder's answer with the revocation, so they have nothing to add.
    let command = build_revocation(fleet.get_identity(first), true);
    fleet.submit_command(holder, command).unwrap();
    fleet.run_for(REPAIR_MS);
    revoke_at_console(&mut fleet, holder, false);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn a_vessel_whose_gateway_and_standby_are_revoked_excludes_both_and_delivers_alerts() {
    for outage_ms in [0, 30_000] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 4)]);
        let mut hosts = Vec::from_iter(1..5);
        hosts.sort_by_key(|host| crate::routing::get_role_index(&fleet.get_mesh(*host).context));
        (fleet.network.isolated).extend((1..5).filter(|_| outage_ms > 0));
        fleet.run_for(outage_ms);
        for host in &hosts[..2] {
            let command = build_revocation(fleet.get_identity(*host), true);
            fleet.submit_command(fleet.console, command).unwrap();
        }
        fleet.run_for(outage_ms);
        fleet.network.isolated.clear();
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(hosts[2], &key, 0..2);
        fleet.submit_events(hosts[3], &key, 2..3);
        fleet.expect_alert(&key, 30_000);
        fleet.run_until(TIMELY_MS, |fleet| {
            fleet.get_mesh(hosts[2]).get_status().members_enrolled == 2
        });
    }
}

#[test]
fn a_reconnect_does_not_upload_voided_evidence_again() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(3, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    revoke_at_console(&mut fleet, 3, false);
    fleet.stop_host(3);
    fleet.network.isolated = [1, 2].into();
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.submit_events(1, &key, 2..4);
    fleet.submit_events(2, &key, 4..5);
    fleet.expect_alert(&key, 30_000);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.count_drops(0, "record_revoked"), 0);
}

#[test]
fn entries_that_are_retained_after_a_subscription_has_left_them_out_are_uploaded() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = [1, 2].into();
    fleet.submit_events(2, &key, 0..2);
    fleet.run_for(TIMELY_MS);
    fleet.stop_host(2);
    // An operator's void revocation is in force until that operator's own revocation voids it.
    let stolen = issue_credentials(&AUTHORITY, "stolen", "office", Role::Operator);
    let command = build_revocation(fleet.get_identity(2), false);
    let record = sign_control(&stolen, fleet.now.unix_ms, command);
    (fleet.apply_input(1, |mesh, now| mesh.submit_control(now, &record))).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.submit_events(0, &key, 2..3);
    fleet.expect_no_alert(&key, REPAIR_MS);
    let command = build_revocation(stolen.identity(), true);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn a_server_that_was_revoked_while_cut_off_never_reports_a_peer_with_its_command() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (console, target) = (fleet.console, fleet.get_identity(1).clone());
    fleet.network.isolated = [console].into();
    let command = build_revocation(fleet.get_identity(console), true);
    fleet.submit_command(0, command).unwrap();
    fleet.run_for(REPAIR_MS);
    (fleet.submit_command(console, build_revocation(&target, true))).unwrap();
    fleet.network.isolated.clear();
    for _ in 0..REPAIR_MS / 100 {
        let status = fleet.get_mesh(console).poll_control_status();
        assert_eq!(status.synchronized_peer_count, 0);
        fleet.run_for(100);
    }
    assert!(!fleet.get_mesh(0).context.logs.trust.is_revoked(&target));
    assert_eq!(
        fleet
            .get_mesh(0)
            .poll_control_status()
            .synchronized_peer_count,
        1
    );
}

#[test]
fn copies_at_a_voided_node_hide_no_attack() {
    // The second source is in the same site, or in another.
    for (second_source, is_sent_before) in [(3, false), (3, true), (1, false), (1, true)] {
        let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 1)]);
        let (copier, key) = (2, build_key(SMALL_RULE, "target"));
        let submit_attack = |fleet: &mut Fleet| {
            fleet.submit_events(0, &key, 0..2);
            fleet.submit_events(second_source, &key, 2..3);
        };
        fleet.submit_events(copier, &key, 0..3);
        fleet.run_for(TIMELY_MS);
        if is_sent_before {
            submit_attack(&mut fleet);
            fleet.expect_no_alert(&key, REPAIR_MS);
        }
        revoke_at_console(&mut fleet, copier, false);
        if !is_sent_before {
            submit_attack(&mut fleet);
        }
        fleet.expect_alert(&key, 30_000);
    }
}

#[test]
fn a_restart_does_not_skip_the_evaluation_without_a_voided_node_s_copies() {
    let mut fleet = Fleet::start(&[("vessel", 3)]);
    let (copier, key) = (2, build_key(SMALL_RULE, "target"));
    fleet.submit_events(copier, &key, 0..3);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.run_for(HOUR_MS);
    assert!(!fleet.has_verified_alert(0, &key));
    // The record is stored, and the node stops before it applies it.
    let command = build_revocation(fleet.get_identity(copier), false);
    let record = sign_control(&OPERATOR, fleet.now.unix_ms, command);
    let piece = crate::control::decode_record(&record).unwrap().0;
    let logs = &mut fleet.get_mesh(0).context.logs;
    logs.accept_piece(&piece, |_, _| i64::MAX).unwrap();
    (1..3).for_each(|host| fleet.stop_host(host));
    fleet.submit_events(0, &build_key(SMALL_RULE, "other"), 0..1);
    fleet.run_for(1000);
    fleet.restart_host(0);
    fleet.restart_host(1);
    fleet.run_until(REPAIR_MS, |fleet| fleet.has_verified_alert(0, &key));
}

#[test]
fn an_episode_of_one_host_is_decided_again_without_a_voided_source() {
    // A reevaluation omits the events that precede the rule's change.
    for precedes_rule_change in [false, true] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        if precedes_rule_change {
            fleet.run_for(TIMELY_MS);
            restart_fleet_after(&mut fleet, 3 * DAY_MS);
            let (previous, sources) = (
                fleet.get_mesh(0).get_rules(),
                build_rule_pack(&[(SMALL_RULE, 4)]),
            );
            let pack = hmesh_rules::continue_pack(previous.sources(), &sources, fleet.now.unix_ms);
            let command = ControlCommand::PublishRules(pack.unwrap().sources);
            fleet.submit_command(0, command).unwrap();
            fleet.run_for(REPAIR_MS);
        }
        let (voided, console) = (3, fleet.console);
        let keys =
            Vec::from_iter((0..12).map(|index| build_key(SMALL_RULE, &format!("user-{index}"))));
        fleet.stop_host(console);
        for (host, event_ids) in [(voided, 0..2), (0, 2..4), (1, 4..6)] {
            let mut observations = Vec::new();
            for key in &keys {
                let contributions = build_contributions(key, event_ids.clone());
                observations.extend(contributions.iter().map(build_observation));
            }
            for observation in &mut observations {
                let name = hmesh_event::canonicalize_value("host.name", "crane");
                observation.host = Some(hmesh_correlate::Value::new(&name));
            }
            fleet.submit_observations(host, &observations);
            fleet.run_for(REPAIR_MS);
        }
        assert!(keys.iter().all(|key| fleet.has_verified_alert(0, key)));
        fleet.stop_host(voided);
        let command = build_revocation(fleet.get_identity(voided), false);
        fleet.submit_command(0, command).unwrap();
        fleet.run_for(REPAIR_MS);
        fleet.restart_host(console);
        fleet.run_for(REPAIR_MS);
        assert!(
            (keys.iter()).all(|key| fleet.has_verified_alert(console, key)),
            "precedes_rule_change = {precedes_rule_change}"
        );
    }
}

/// Voids a vessel's node that is a source of sampled verdicts, whose episodes hold without it. Each of `ports` has
/// one node.
fn check_voided_samples(ports: &[&str]) {
    let sites = ports.iter().map(|port| (*port, 1)).chain([("vessel", 2)]);
    let mut fleet = Fleet::start(&Vec::from_iter(sites));
    let (voided, console) = (ports.len() + 1, fleet.console);
    let keys = (0..2 * ports.len()).map(|index| build_key(LARGE_RULE, &format!("user-{index}")));
    let keys = Vec::from_iter(keys);
    fleet.stop_host(console);
    for (host, event_ids) in [(voided, 0..160), (0, 160..400), (1, 400..720)] {
        for key in &keys {
            fleet.submit_events(host, key, event_ids.clone());
        }
        fleet.run_for(REPAIR_MS);
    }
    fleet.stop_host(voided);
    let command = build_revocation(fleet.get_identity(voided), false);
    fleet.submit_command(0, command).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.restart_host(console);
    fleet.run_for(3 * REPAIR_MS);
    let unverified_count = (keys.iter())
        .filter(|key| !fleet.has_verified_alert(console, key))
        .count();
    assert_eq!(unverified_count, 0, "a voided sample stays unverified");
}

#[test]
fn void_facts_confirm_no_sampled_verdict() {
    check_voided_samples(&["port-a", "port-b", "port-c"]);
}

/// journal/bugs/detection/V151-voided-sample-stays-unverified.md
#[test]
#[should_panic(expected = "a voided sample stays unverified")]
fn void_facts_confirm_no_sampled_verdict_at_an_owner_without_their_log() {
    check_voided_samples(&["port-a", "port-b", "port-c", "port-d", "port-e", "port-f"]);
}

#[test]
fn a_voided_owner_s_old_episodes_are_decided_again() {
    assert_old_episodes_are_decided_again(|identity| build_revocation(identity, false));
}

#[test]
fn old_episodes_are_decided_again_if_a_revocation_keeps_only_other_nodes_history() {
    // `hmesh revoke` of a site authority has this form.
    assert_old_episodes_are_decided_again(|identity| ControlCommand::RevokeKeepingHistory {
        node: identity.node,
        public_key: identity.public_key,
        retained: Vec::new(),
        site: identity.site,
        origins: vec![hmesh_identity::NodeId::from_names("port-c", "other")],
    });
}

fn assert_old_episodes_are_decided_again(build_command: fn(&Identity) -> ControlCommand) {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 3)]);
    let keys = Vec::from_iter((0..20).map(|index| build_key(SMALL_RULE, &format!("user-{index}"))));
    let console = fleet.console;
    fleet.stop_host(console);
    for key in &keys {
        fleet.submit_events(0, key, 0..2);
        fleet.submit_events(1, key, 2..3);
    }
    fleet.run_for(2 * SWEEP_MS);
    (0..console).for_each(|host| fleet.stop_host(host));
    fleet.run_for(2 * DAY_MS);
    (0..console).for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    let decider = (2..5)
        .find(|host| {
            let context = &fleet.get_mesh(*host).context;
            let mut logs = context.logs.held.iter_logs();
            crate::routing::get_role_index(context) > 0
                && logs
                    .any(|log| log.stream == Stream::Verdict && log.origin == context.identity.node)
        })
        .unwrap();
    fleet.stop_host(decider);
    let command = build_command(fleet.get_identity(decider));
    fleet.submit_command(0, command).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.restart_host(console);
    fleet.run_until(REPAIR_MS, |fleet| {
        keys.iter()
            .all(|key| fleet.has_verified_alert(console, key))
    });
}

#[test]
fn repeating_a_revocation_of_release_0_1_voids_nothing_more() {
    let has_alert = |is_repeated| {
        let mut fleet = Fleet::start(&[("port", 2), ("vessel", 1)]);
        let key = build_key(SMALL_RULE, "target");
        // The record revokes host 1, and retains the first of these two events.
        let piece = sign_events(&fleet.get_credentials(1), &key, 0..2);
        fleet.inject_piece(1, 0, &piece);
        fleet.run_for(TIMELY_MS);
        let record = include_bytes!("version_1/revoke.record");
        (fleet.apply_input(0, |mesh, now| mesh.submit_control(now, record))).unwrap();
        fleet.run_for(REPAIR_MS);
        if is_repeated {
            let command = build_revocation(fleet.get_identity(1), true);
            fleet.submit_command(fleet.console, command).unwrap();
        }
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(0, &key, 2..4);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert(false));
    assert!(has_alert(true), "the repeated revocation voids the history");
}

#[test]
fn a_revoked_operator_s_revocations_on_a_vessel_are_undone_at_the_heal() {
    let has_alert = |revoked_hosts: &[HostIndex]| {
        let mut fleet = Fleet::start(&[("port", 2), ("vessel", 2)]);
        let operator = issue_credentials(&AUTHORITY, "other", "office", Role::Operator);
        fleet.network.isolated = [2, 3].into();
        fleet.run_for(REPAIR_MS);
        let command = build_revocation(operator.identity(), true);
        fleet.submit_command(fleet.console, command).unwrap();
        for &host in revoked_hosts {
            let command = build_revocation(fleet.get_identity(host), true);
            let record = sign_control(&operator, fleet.now.unix_ms, command);
            (fleet.apply_input(2, |mesh, now| mesh.submit_control(now, &record))).unwrap();
        }
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated.clear();
        fleet.run_for(REPAIR_MS);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(2, &key, 0..2);
        fleet.submit_events(3, &key, 2..3);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert(&[0]));
    assert!(
        has_alert(&[0, 1]),
        "a revoked operator's revocations keep the vessel cut off"
    );
}

#[test]
fn a_revoked_vessel_node_pauses_its_dials_once_the_shore_has_refused_it() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    revoke_at_console(&mut fleet, 1, true);
    fleet.run_for(30_000);
    let rejection_count = fleet.count_drops(0, "peer_revoked");
    fleet.run_for(120_000);
    assert_eq!(fleet.count_drops(0, "peer_revoked"), rejection_count);
}

#[test]
fn a_vessel_returns_after_a_stolen_key_has_revoked_the_operator_and_its_peers_on_board() {
    for targets in [&[0, 1][..], &[2, 3], &[0, 1, 2, 3]] {
        let mut fleet = Fleet::start(&[("port", 2), ("vessel", 2)]);
        let stolen = issue_credentials(&AUTHORITY, "stolen", "office", Role::Operator);
        fleet.network.isolated = [2, 3].into();
        fleet.run_for(REPAIR_MS);
        let command = build_revocation(stolen.identity(), true);
        fleet.submit_command(fleet.console, command).unwrap();
        let mut identities = vec![OPERATOR.identity().clone()];
        identities.extend(targets.iter().map(|host| fleet.get_identity(*host).clone()));
        for identity in &identities {
            let command = build_revocation(identity, true);
            let record = sign_control(&stolen, fleet.now.unix_ms, command);
            (fleet.apply_input(3, |mesh, now| mesh.submit_control(now, &record))).unwrap();
            fleet.run_for(TIMELY_MS);
        }
        fleet.network.isolated.clear();
        fleet.run_for(30_000);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(2, &key, 0..2);
        fleet.submit_events(3, &key, 2..3);
        fleet.run_for(REPAIR_MS);
        assert!(
            fleet.has_verified_alert(fleet.console, &key),
            "the vessel stays cut off after the revocation of {targets:?}"
        );
    }
}

#[test]
fn a_vessel_accepts_no_counter_revocation_from_a_node_that_was_revoked_ashore() {
    // The revoked node is alone in its site, and nothing of it is retained.
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("vessel", 1)]);
    let stolen = issue_credentials(&AUTHORITY, "stolen", "office", Role::Operator);
    let command = build_revocation(stolen.identity(), true);
    fleet.submit_command(fleet.console, command).unwrap();
    revoke_at_console(&mut fleet, 0, false);
    let command = build_revocation(OPERATOR.identity(), true);
    let record = sign_control(&stolen, fleet.now.unix_ms, command);
    let piece = crate::control::decode_record(&record).unwrap().0;
    let logs = &mut fleet.get_mesh(0).context.logs;
    logs.accept_revoked_record(&piece).unwrap();
    // The event's sync stores the record.
    fleet.submit_events(0, &build_key(SMALL_RULE, "other"), 0..1);
    fleet.run_for(1000);
    fleet.restart_host(0);
    assert!((fleet.get_mesh(0).context.logs.trust).is_revoked(OPERATOR.identity()));
    fleet.stop_host(1);
    let rejection_count = fleet.count_drops(2, "peer_revoked");
    fleet.run_for(60_000);
    assert!(fleet.count_drops(2, "peer_revoked") > rejection_count);
    assert!(!(fleet.get_mesh(2).context.logs.trust).is_revoked(OPERATOR.identity()));
}

#[test]
fn a_restarted_node_retains_the_history_of_its_revoked_gateway() {
    // A third node is enrolled but stopped, or the link returns right after the restart.
    for (node_count, delay_ms) in [(3, 30_000), (2, 3000), (3, 3000)] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", node_count)]);
        fleet.run_for(REPAIR_MS);
        let mut hosts = Vec::from_iter(1..=node_count);
        hosts.sort_by_key(|host| crate::routing::get_role_index(&fleet.get_mesh(*host).context));
        let (gateway, holder, key) = (hosts[0], hosts[1], build_key(SMALL_RULE, "target"));
        fleet.network.isolated.extend(&hosts);
        hosts[1..].iter().for_each(|host| fleet.stop_host(*host));
        revoke_at_console(&mut fleet, gateway, true);
        fleet.submit_events(gateway, &key, 0..2);
        // The holder gets the revocation only from the gateway.
        let record = {
            let command = build_revocation(fleet.get_identity(gateway), true);
            sign_control(&OPERATOR, fleet.now.unix_ms - 1000, command)
        };
        fleet.restart_host(holder);
        fleet.run_for(delay_ms);
        let message = Payload::Message(Message::Revocation(record.into()));
        fleet.inject_payload(gateway, holder, message);
        fleet.run_for(TIMELY_MS);
        fleet.network.isolated.clear();
        fleet.submit_events(holder, &key, 2..3);
        fleet.expect_alert(&key, 30_000);
    }
}

#[test]
fn a_node_that_missed_a_revocation_retains_nothing_that_the_key_sends_at_its_start() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let (stopped, revoked, key) = (1, 2, build_key(SMALL_RULE, "target"));
    fleet.run_for(REPAIR_MS);
    fleet.stop_host(stopped);
    let record = revoke_at_console(&mut fleet, revoked, true);
    fleet.submit_events(revoked, &key, 0..2);
    fleet.network.isolated = [stopped, revoked].into();
    fleet.add_filter(revoked, |_, payload| {
        !matches!(payload, Payload::Message(Message::Control(_)))
    });
    fleet.restart_host(stopped);
    fleet.run_until(REPAIR_MS, |fleet| {
        let score = fleet.get_mesh(stopped).get_score(&key, START_MS + 9);
        score.is_some_and(|reply| reply.score == 2.0)
    });
    let message = Payload::Message(Message::Revocation(record.into()));
    fleet.inject_payload(revoked, stopped, message);
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated.clear();
    fleet.submit_events(3, &key, 2..3);
    fleet.expect_no_alert(&key, 30_000);
}

#[test]
fn holders_retain_a_history_after_300_earlier_revocations() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    for index in 0..300 {
        let former = issue_credentials(&AUTHORITY, &format!("former-{index}"), "port", Role::Node);
        let command = build_revocation(former.identity(), true);
        fleet.submit_command(0, command).unwrap();
    }
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(1, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    revoke_at_console(&mut fleet, 1, true);
    fleet.submit_events(0, &key, 2..3);
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn a_node_with_a_new_disk_retains_nothing_that_only_the_revoked_key_has_given_it() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
    let (holder, revoked, key) = (1, 2, build_key(SMALL_RULE, "target"));
    fleet.network.isolated = [holder, revoked].into();
    fleet.stop_host(holder);
    fleet.hosts[holder].storage = Default::default();
    let record = revoke_at_console(&mut fleet, revoked, true);
    fleet.restart_host(holder);
    fleet.submit_events(revoked, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    let message = Payload::Message(Message::Revocation(record.into()));
    fleet.inject_payload(revoked, holder, message);
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated.clear();
    fleet.submit_events(holder, &key, 2..3);
    fleet.run_for(REPAIR_MS);
    assert!(!fleet.has_verified_alert(fleet.console, &key));
    // The events count again when their shipper sends them to a valid node.
    fleet.submit_events(0, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.has_verified_alert(fleet.console, &key));
}

#[test]
fn alerts_from_a_backup_are_marked_for_a_later_revocation() {
    let (mut fleet, key) = (
        Fleet::start(&[("port", 3)]),
        build_key(SMALL_RULE, "target"),
    );
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    revoke_at_console(&mut fleet, 2, true);
    let console = fleet.console;
    let mut reported = crate::Coverage::default();
    (fleet.hosts[console].outcomes.keys()).for_each(|position| reported.insert_position(*position));
    let restore_alerts = |fleet: &mut Fleet, reported: &crate::Coverage| {
        fleet.hosts[console].outcomes.clear();
        fleet.apply_input(console, |mesh, _| mesh.report_stored(reported));
        fleet.run_for(TIMELY_MS);
        Vec::from_iter((fleet.list_alerts(console, &key).iter()).map(|alert| alert.revoked))
    };
    assert!(restore_alerts(&mut fleet, &reported).contains(&true));
    let marker = crate::detect::reporter::get_revocation_marker(&fleet.get_mesh(console).context);
    reported.insert_position(marker);
    assert!(restore_alerts(&mut fleet, &reported).is_empty());
}

#[test]
fn an_episode_that_voided_copies_hid_is_found_although_its_rule_has_changed_since() {
    for keeps_history in [false, true] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let (voided, console) = (3, fleet.console);
        let (hidden, weak) = (
            build_key(SMALL_RULE, "hidden"),
            build_key(SMALL_RULE, "weak"),
        );
        let submit_on_crane = |fleet: &mut Fleet, host, key, event_ids| {
            let contributions = build_contributions(key, event_ids);
            let mut observations = Vec::from_iter(contributions.iter().map(build_observation));
            for observation in &mut observations {
                let name = hmesh_event::canonicalize_value("host.name", "crane");
                observation.host = Some(hmesh_correlate::Value::new(&name));
            }
            fleet.submit_observations(host, &observations);
            fleet.run_for(REPAIR_MS);
        };
        for (host, event_ids) in [(voided, 0..4), (0, 0..2), (1, 2..4)] {
            submit_on_crane(&mut fleet, host, &hidden, event_ids);
        }
        for (host, event_ids) in [(0, 0..1), (1, 1..2)] {
            submit_on_crane(&mut fleet, host, &weak, event_ids);
        }
        restart_fleet_after(&mut fleet, 3 * DAY_MS);
        let (previous, sources) = (
            fleet.get_mesh(0).get_rules(),
            build_rule_pack(&[(SMALL_RULE, 2)]),
        );
        let pack = hmesh_rules::continue_pack(previous.sources(), &sources, fleet.now.unix_ms);
        (fleet.submit_command(0, ControlCommand::PublishRules(pack.unwrap().sources))).unwrap();
        fleet.run_for(REPAIR_MS);
        assert!(!fleet.has_verified_alert(console, &hidden));
        fleet.stop_host(voided);
        let command = build_revocation(fleet.get_identity(voided), keeps_history);
        fleet.submit_command(0, command).unwrap();
        fleet.run_for(2 * REPAIR_MS);
        assert_eq!(fleet.has_verified_alert(console, &hidden), !keeps_history);
        // A revocation that voids nothing does not apply the lower threshold to the past.
        assert!(!keeps_history || !fleet.has_verified_alert(console, &weak));
    }
}

#[test]
fn a_start_reopens_the_episodes_of_voided_evidence_whatever_has_been_reported() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = fleet.find_key_decided_by(0, SMALL_RULE);
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    revoke_at_console(&mut fleet, 2, false);
    let context = &fleet.get_mesh(0).context;
    let (mut reported, evaluation_count) =
        (context.logs.held.clone(), context.counters.evaluations);
    reported.insert_position(crate::detect::reporter::get_revocation_marker(context));
    fleet.apply_input(0, |mesh, _| mesh.report_stored(&reported));
    fleet.run_for(TIMELY_MS);
    assert!(fleet.get_mesh(0).context.counters.evaluations > evaluation_count);
}

#[test]
fn a_start_does_not_report_the_deleted_alerts_of_a_revoked_source_again() {
    for keeps_history in [true, false] {
        let mut fleet = Fleet::start(&[("port", 3)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        fleet.submit_events(1, &key, 0..2);
        fleet.submit_events(2, &key, 2..3);
        fleet.expect_alert(&key, TIMELY_MS);
        revoke_at_console(&mut fleet, 2, keeps_history);
        let context = &fleet.get_mesh(0).context;
        let mut reported = context.logs.held.clone();
        reported.insert_position(crate::detect::reporter::get_revocation_marker(context));
        fleet.hosts[0].outcomes.clear();
        fleet.apply_input(0, |mesh, _| mesh.report_stored(&reported));
        fleet.run_for(TIMELY_MS);
        assert!(fleet.list_alerts(0, &key).is_empty());
    }
}
