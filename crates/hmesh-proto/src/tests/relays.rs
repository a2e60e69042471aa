//! Nodes that alter, invent or echo the evidence that passes through them.

use super::*;

/// The root of a site of three: the other two exchange their entries through it.
const RELAY: HostIndex = 0;

#[test]
fn entries_that_a_tree_relay_moves_to_another_key_raise_no_alert() {
    for (rule, event_count) in [(SMALL_RULE, 1), (LARGE_RULE, 160)] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let (target, other) = (fleet.find_key_decided_by(1, rule), build_key(rule, "other"));
        (1..4).for_each(|host| fleet.submit_events(host, &build_key(rule, "first"), 0..1));
        fleet.run_for(1000);
        let (forged, original) = (target.clone(), other.clone());
        // Each origin's oldest entry is authentic and in a log of its own, so a sample is provable.
        for host in 1..3 {
            fleet.inject_piece(
                host,
                RELAY,
                &sign_events(
                    &fleet.get_credentials(host),
                    &target,
                    host as u32..host as u32 + 1,
                ),
            );
        }
        fleet.alter_relayed_evidence(RELAY, move |_, piece| {
            alter_contributions(piece, |contribution| {
                if contribution.key == original {
                    contribution.key = forged.clone();
                }
            })
        });
        for host in 1..4 {
            fleet.submit_events(
                host,
                &other,
                host as u32 * 10_000..host as u32 * 10_000 + event_count,
            );
        }
        let threshold = get_rule(&target).threshold() as u32;
        fleet.submit_events(RELAY, &target, 502..500 + threshold - event_count);
        fleet.expect_no_alert(&target, REPAIR_MS);
        assert!(fleet.get_mesh(1).context.logs.invalid_signature_count > 0);
        fleet.expect_alert(&other, 0);

        for host in 1..3 {
            fleet.submit_events(
                host,
                &target,
                host as u32 * 1000..host as u32 * 1000 + event_count,
            );
        }
        fleet.expect_alert(&target, REPAIR_MS);
    }
}

/// Asserts that an episode of hosts 1 and 2 is found although the relay between them applies
/// `alter` to its evidence and decides nothing.
#[track_caller]
fn assert_alert_despite_relay(alter: fn(&mut Piece)) {
    // The first head of a log is checked on arrival, and later ones lazily.
    for unaltered_count in [0, 1] {
        let mut fleet = Fleet::start(&[("vessel", 3)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(1, &key, 0..unaltered_count);
        fleet.run_for(1000);
        fleet.suppress_own_verdicts(RELAY);
        fleet.alter_relayed_evidence(RELAY, move |_, piece| alter(piece));
        fleet.submit_events(1, &key, unaltered_count..2);
        fleet.submit_events(2, &key, 2..3);
        fleet.run_until(REPAIR_MS, |fleet| {
            (1..3).all(|host| {
                let score = fleet.get_mesh(host).get_score(&key, START_MS + 2);
                let stored = &fleet.hosts[host].storage.lock_content().chunks;
                let evidence = stored
                    .values()
                    .filter(|record| record.log.stream.is_evidence());
                let stored_count: u64 = evidence.map(|record| record.entries.count()).sum();
                fleet.has_verified_alert(host, &key)
                    && score.is_some_and(|score| score.score == 3.0)
                    && stored_count == 3
            })
        });
    }
}

#[test]
fn entries_that_a_tree_relay_alters_are_repaired() {
    assert_alert_despite_relay(|piece| {
        alter_contributions(piece, |contribution| {
            contribution.key = build_key(SMALL_RULE, "other")
        })
    });
}

#[test]
fn entries_that_a_tree_relay_dates_as_expired_are_repaired() {
    assert_alert_despite_relay(|piece| {
        alter_contributions(piece, |contribution| contribution.time_ms = 0)
    });
}

#[test]
fn heads_that_a_tree_relay_removes_are_repaired() {
    assert_alert_despite_relay(|piece| piece.head = None);
}

#[test]
fn signatures_that_a_tree_relay_corrupts_are_repaired() {
    assert_alert_despite_relay(|piece| piece.head.as_mut().unwrap().signature.0[0] ^= 1);
}

#[test]
fn entries_that_a_gateway_alters_raise_no_alert_and_its_successor_repairs_them() {
    // Only the forgery that completes an episode is noticed before the gateway is replaced.
    for shore_event_count in [1, 2] {
        let mut fleet = Fleet::start(&[("vessel", 3), ("port", 3)]);
        let (target, hidden) = (
            build_key(SMALL_RULE, "target"),
            build_key(SMALL_RULE, "hidden"),
        );
        fleet.submit_events(3, &target, 10..10 + shore_event_count);
        fleet.submit_events(3, &hidden, 0..1);
        fleet.submit_events(2, &hidden, 1..2);
        fleet.run_for(2000);
        let forged = target.clone();
        fleet.alter_relayed_evidence(RELAY, move |recipient, piece| {
            if recipient >= 3 {
                alter_contributions(piece, |contribution| contribution.key = forged.clone());
            }
        });
        fleet.submit_events(2, &hidden, 2..3);
        fleet.expect_no_alert(&hidden, 1000);

        fleet.stop_host(RELAY);
        fleet.expect_alert(&hidden, REPAIR_MS);
        fleet.expect_no_alert(&target, REPAIR_MS);
    }
}

#[test]
fn an_echo_adds_neither_score_nor_a_source() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let keys = [("below-threshold", 2), ("one-source", 3)]
        .map(|(user, count)| (build_key(SMALL_RULE, user), count));
    for (key, event_count) in keys {
        fleet.submit_events(1, &key, 0..event_count);
        fleet.run_for(1000);
        fleet.submit_events(RELAY, &key, 0..event_count);
        fleet.expect_no_alert(&key, TIMELY_MS);

        fleet.submit_events(2, &key, 10..11);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

#[test]
fn an_echo_by_a_silent_first_decider_cancels_only_a_crossing_without_two_hosts() {
    for hosts in [[Some("web"), Some("mail")], [None, None]] {
        let mut fleet = Fleet::start(&[("vessel", 3)]);
        let key = fleet.find_key_decided_by(RELAY, SMALL_RULE);
        fleet.suppress_own_verdicts(RELAY);
        let first = build_named_events(&key, hosts[0], 0..2);
        let second = build_named_events(&key, hosts[1], 2..3);
        fleet.submit_observations(1, &first);
        fleet.submit_observations(2, &second);
        fleet.run_for(50);
        // The standby cannot tell this from originals that arrive late.
        fleet.submit_observations(RELAY, &[first, second].concat());
        fleet.run_for(TIMELY_MS);
        assert_eq!(fleet.has_verified_alert(1, &key), hosts[0].is_some());
    }
}

#[test]
fn an_episode_that_forged_copies_hide_is_found_when_they_are_discarded() {
    let mut fleet = Fleet::start(&[("vessel", 4)]);
    let [key, other_key] = ["target", "other"].map(|user| build_key(SMALL_RULE, user));
    // These origins append nothing later, so no authentic entry replaces a forged one.
    for origin in [RELAY, 3] {
        fleet.submit_events(origin, &other_key, 0..1);
    }
    fleet.run_for(1000);
    fleet.suppress_own_verdicts(RELAY);
    let mut contributions = build_contributions(&other_key, 0..1);
    contributions.extend(build_contributions(&key, 0..3));
    for (recipient, origin) in [(1, 3), (2, 3), (3, RELAY)] {
        let node = fleet.get_identity(origin).node;
        let log = (fleet.get_mesh(RELAY).context.logs.held.iter_logs())
            .find(|log| log.origin == node && log.stream == Stream::Evidence)
            .unwrap();
        let entries = encode_contributions(&contributions);
        let mut piece = sign_piece(&fleet.get_credentials(RELAY), log, entries);
        piece.head.as_mut().unwrap().signature.0[0] ^= 1;
        fleet.inject_piece(RELAY, recipient, &piece);
    }
    fleet.run_for(10);
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    fleet.run_until(REPAIR_MS, |fleet| {
        (1..4).all(|host| fleet.get_mesh(host).context.logs.invalid_signature_count > 0)
    });
    fleet.run_until(TIMELY_MS, |fleet| {
        (1..4).all(|host| fleet.has_verified_alert(host, &key))
    });
}

#[test]
fn two_evidence_entries_at_one_position_count_as_one() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    let origin = fleet.get_credentials(RELAY);
    fleet.submit_events(1, &key, 0..1);
    for event_id in [1, 2] {
        let entries = encode_contributions(&build_contributions(&key, [event_id]));
        let piece = sign_piece(&origin, build_log_id(&origin, Stream::Evidence, 1), entries);
        fleet.inject_piece(RELAY, 1, &piece);
    }
    fleet.expect_no_alert(&key, REPAIR_MS);
    assert_eq!(fleet.count_drops(1, "record_conflict"), 1);

    fleet.inject_piece(RELAY, 1, &sign_events(&origin, &key, 2..3));
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_forged_own_log_does_not_suppress_an_event_after_a_restart() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let key = build_key(SMALL_RULE, "target");
    let (victim, forger) = (3, 0);
    fleet.submit_events(victim, &build_key(LARGE_RULE, "other"), 0..1);
    fleet.run_for(1000);
    fleet.restart_host(victim);
    fleet.run_for(REPAIR_MS);
    let logs = Vec::from_iter(fleet.get_mesh(victim).context.logs.held.iter_logs());
    let log = *(logs.iter().find(|log| log.stream == Stream::Evidence)).unwrap();
    let mut contributions = build_contributions(&build_key(LARGE_RULE, "other"), 0..1);
    contributions.extend(build_contributions(&key, 0..2));
    let entries = encode_contributions(&contributions);
    let piece = sign_piece(&fleet.get_credentials(forger), log, entries);
    fleet.inject_piece(forger, victim, &piece);
    fleet.run_for(200);
    fleet.submit_events(victim, &build_key(LARGE_RULE, "other"), 1..2);
    fleet.run_for(200);
    fleet.restart_host(victim);
    fleet.run_for(2 * REPAIR_MS);
    fleet.submit_events(victim, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, REPAIR_MS);
}
