//! A feed server that lies to the ring owners.

use hmesh_correlate::{Fact, Source};

use super::*;

/// The only node of its site, so every owner takes that site's feed from it.
const SERVER: HostIndex = 0;

fn start_fleet() -> Fleet {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
    fleet.suppress_own_verdicts(SERVER);
    fleet
}

/// Asserts that the two facts which `forge` makes of each authentic one raise no alert, and do not
/// keep later evidence from raising it.
#[track_caller]
fn assert_forged_facts_are_harmless(forge: fn(&mut Fact, u32)) {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(SERVER, &build_key(SMALL_RULE, "other"), 0..2);
    fleet.run_for(1000);
    fleet.add_filter(SERVER, move |_, payload| {
        if let Payload::Facts(_, facts) = payload {
            for index in 0..2 {
                let mut fact = facts[0].clone();
                fact.contribution.fingerprint = 100 + index;
                forge(&mut fact, index);
                facts.push(fact);
            }
        }
        true
    });
    fleet.submit_events(SERVER, &key, 10..11);
    fleet.submit_events(1, &key, 20..21);
    fleet.expect_no_alert(&key, REPAIR_MS);
    assert!(fleet.get_mesh(2).context.counters.evaluations > 0);

    fleet.submit_events(2, &key, 30..31);
    fleet.expect_alert(&key, TIMELY_MS);
    assert!(
        fleet
            .list_alerts(fleet.console, &key)
            .iter()
            .all(|alert| alert.score == 3.0)
    );
}

#[test]
fn facts_at_positions_that_hold_other_entries_are_harmless() {
    assert_forged_facts_are_harmless(|fact, index| fact.source.sequence = index.into());
}

#[test]
fn facts_at_positions_that_do_not_exist_are_harmless() {
    assert_forged_facts_are_harmless(|fact, index| fact.source.node = index.into());
}

#[test]
fn facts_that_share_the_position_of_an_authentic_one_are_harmless() {
    assert_forged_facts_are_harmless(|fact, _| fact.contribution.time_ms -= 1);
    assert_forged_facts_are_harmless(|fact, _| fact.contribution.time_ms += 1);
}

/// Makes the server add the events of `key` from the third up to `event_count` to its summaries and pages.
fn feed_invented_facts(fleet: &mut Fleet, key: &Key, event_count: u32) {
    let invented = build_contributions(key, 2..event_count);
    let build_facts = move |source: Source| {
        Vec::from_iter(
            (invented.iter().cloned().zip(1000..)).map(|(contribution, sequence)| Fact {
                contribution,
                source: Source { sequence, ..source },
            }),
        )
    };
    let log = build_log_id(&fleet.get_credentials(SERVER), Stream::Evidence, 1);
    let facts = build_facts(Position { log, sequence: 0 }.into());
    fleet.apply_input(SERVER, |mesh, _| {
        let urgency = crate::link::Urgency::Immediate;
        (mesh.feed_server).feed_facts(&mut mesh.context, log, &facts, Priority::Live, urgency)
    });
    fleet.add_filter(SERVER, move |_, payload| {
        if let Payload::Facts(_, facts) = payload {
            facts.extend(build_facts(facts[0].source));
        }
        true
    });
}

#[test]
fn a_huge_alert_from_invented_facts_stays_unverified() {
    let (mut fleet, key) = (start_fleet(), build_key(HUGE_RULE, "forged"));
    feed_invented_facts(&mut fleet, &key, 900);
    fleet.submit_events(SERVER, &key, 0..1);
    fleet.submit_events(1, &key, 1..2);
    fleet.run_for(10 * REPAIR_MS);
    let alerts = fleet.list_alerts(fleet.console, &key);
    assert!(!alerts.is_empty() && alerts.iter().all(|alert| !alert.verified));
}

#[test]
fn a_feed_server_can_withhold_only_the_evidence_of_its_own_site() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
    fleet.suppress_own_verdicts(0);
    fleet.add_filter(0, |_, payload| {
        if let Payload::Facts(_, facts) = payload {
            facts.clear();
        }
        true
    });
    let keys = ["withheld", "other"].map(|user| build_key(SMALL_RULE, user));
    for (key, origin) in keys.iter().zip([0, 2]) {
        fleet.submit_events(origin, key, 0..2);
        fleet.submit_events(1, key, 2..3);
    }
    fleet.expect_alert(&keys[1], TIMELY_MS);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.list_alerts(fleet.console, &keys[0]).is_empty());
}

#[test]
fn invented_facts_never_make_a_large_alert_or_a_verified_huge_one() {
    for (rule, event_count) in [(LARGE_RULE, 480), (HUGE_RULE, 900)] {
        let mut fleet = start_fleet();
        let (forged_key, true_key) = (build_key(rule, "forged"), build_key(rule, "true"));
        feed_invented_facts(&mut fleet, &forged_key, event_count);
        for key in [&forged_key, &true_key] {
            fleet.submit_events(SERVER, key, 0..1);
            fleet.submit_events(1, key, 1..2);
        }
        fleet.submit_events(SERVER, &true_key, 2..event_count);
        fleet.run_for(REPAIR_MS);
        assert!((0..=fleet.console).all(|host| !fleet.has_verified_alert(host, &forged_key)));
        if rule == LARGE_RULE {
            fleet.expect_no_alert(&forged_key, 0);
        }
        fleet.expect_alert(&true_key, 0);
    }
}

#[test]
fn an_altered_proof_is_refused_and_requested_again() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.add_filter(SERVER, |_, payload| {
        if let Payload::Message(Message::Proof { proof, .. }) = payload {
            proof.chunks[0].head.signature.0[0] ^= 1;
        }
        true
    });
    fleet.submit_events(SERVER, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.run_for(TIMELY_MS);
    assert!(fleet.hosts[fleet.console].outcomes.is_empty());
    assert!(fleet.count_drops(1, "proof_false") > 0);

    fleet.hosts[SERVER].filters.pop();
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn an_unlogged_sample_of_a_feed_servers_own_site_cancels_no_episode_of_other_sites() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1), ("port-c", 1)]);
    let key = build_key(SMALL_RULE, "target");
    for host in [0, 1] {
        fleet.suppress_own_verdicts(host);
        fleet.submit_events(host, &key, host as u32..host as u32 + 1);
    }
    fleet.run_for(1000);
    let body = build_verdict(&key, fleet.prove_own_evidence(&[0, 1]));
    fleet.submit_events(2, &key, 2..4);
    fleet.submit_events(3, &key, 4..5);
    for owner in [2, 3] {
        let (site, feed) = fleet.get_feed(SERVER, owner);
        let mesh = fleet.get_mesh(owner);
        let connection = mesh.ring.get_feed_link(site).unwrap();
        let node = mesh.context.links.get_peer(connection).unwrap().node;
        let server = usize::from(fleet.get_identity(1).node == node);
        let verdict = body.clone().sign(&fleet.get_credentials(server));
        let reply = SummaryReply::Verdict(Priority::Live, verdict.into());
        let message = Message::SummaryReply(site, feed, reply);
        fleet.inject_payload(server, owner, Payload::Message(message));
    }
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_valid_verdict_that_a_feed_server_signs_but_never_logs_cancels_nothing() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    let verdict =
        build_verdict(&key, fleet.prove_own_evidence(&[1, 2])).sign(&fleet.get_credentials(SERVER));
    let reply = SummaryReply::Verdict(Priority::Live, verdict.into());
    for owner in [1, 2] {
        let (site, feed) = fleet.get_feed(SERVER, owner);
        let message = Message::SummaryReply(site, feed, reply.clone());
        fleet.inject_payload(SERVER, owner, Payload::Message(message));
    }
    fleet.expect_alert(&key, TIMELY_MS);
    assert_eq!(fleet.count_drops(1, "verdict_false"), 0);
}
